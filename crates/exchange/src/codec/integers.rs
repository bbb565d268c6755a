//! A series of integers in few bytes.
//!
//! The values, or their differences, are counted from the smallest in steps of their common divisor. What remains is
//! bit packed, which is ideal for evenly spread values, or Rice coded, which is ideal for the gaps between sorted keys.
//! Both have headers of a few bytes and run at memory speed. A long series of any other shape goes to `pco`.

use model::Result;
use pco::{ChunkConfig, DeltaSpec, ModeSpec, data_types::Number, standalone};

use super::{
    bits::{Input, Word, pack_unary, unpack, unpack_unary, write_piece, write_signed, write_varint},
    garbled,
};

/// The first byte has these flags, and below them the method.
const DIFFERENCES: u8 = 0x80;
const STEPPED: u8 = 0x40;
const CONSTANT: u8 = 0;
const PACKED: u8 = 1;
const RICE: u8 = 2;
const PCO: u8 = 3;
/// Of offsets that fit in 32 bits, which `pco` handles faster.
const NARROW_PCO: u8 = 4;

/// Below this, the header and the set-up time of `pco` outweigh what it can find.
const PCO_MIN_VALUES: usize = 256;
const PCO_MIN_FLOATS: usize = 32;
const PCO_HEADER_BITS: f64 = 400.0;

/// `pco` is several times slower, so it runs only where it promises to save a twentieth.
const PCO_WORTH: f64 = 0.95;

/// When `pco` is used, and how hard it tries.
#[derive(Clone, Copy)]
struct Effort {
    /// It must also promise to save this many bits of each value.
    saved_bits: f64,
    level: usize,
}

const THOROUGH: Effort = Effort { saved_bits: 0.0, level: pco::DEFAULT_COMPRESSION_LEVEL };

/// `pco` takes longer for a code than all else that is done to it, and most of that to choose among many ranges.
const QUICK: Effort = Effort { saved_bits: 1.5, level: 3 };

/// Values that are looked at to judge that, and how many of them make a range.
const SAMPLE_VALUES: usize = 256;
const RANGE_VALUES: usize = 8;

/// How a series was best written.
#[derive(Clone, Copy)]
pub struct Choice {
    as_differences: bool,
    by_pco: bool,
}

impl Choice {
    pub const DIFFERENCES: Self = Self { as_differences: true, by_pco: false };
}

pub fn write(values: &[i64], out: &mut Vec<u8>) {
    write_as(values, &mut None, out);
}

/// Follows the `choice` that was made for a similar series. If there is none, it weighs all ways and notes the best.
pub fn write_as(values: &[i64], choice: &mut Option<Choice>, out: &mut Vec<u8>) {
    write_with(THOROUGH, values, choice, out);
}

/// The same in less time, and a few more bytes.
pub fn write_quickly(values: &[i64], choice: &mut Option<Choice>, out: &mut Vec<u8>) {
    write_with(QUICK, values, choice, out);
}

fn write_with(effort: Effort, values: &[i64], choice: &mut Option<Choice>, out: &mut Vec<u8>) {
    let Some(&first) = values.first() else { return };
    let (best, as_differences, pco) = match choice.filter(|_| values.len() > 1) {
        Some(Choice { as_differences, by_pco }) => {
            let series = if as_differences { Series::of_differences(values) } else { Series::new(values) };
            let pco = (by_pco && series.method != CONSTANT).then(|| series.by_pco(series.bits, effort)).flatten();
            (series, as_differences, pco)
        }
        None => weigh(values, effort),
    };
    *choice = (best.method != CONSTANT).then_some(Choice { as_differences, by_pco: pco.is_some() });
    let flags = if as_differences { DIFFERENCES } else { 0 };
    let method = match pco {
        Some(_) if best.is_narrow => NARROW_PCO,
        Some(_) => PCO,
        None => best.method,
    };
    out.push(flags | method | if best.step > 1 { STEPPED } else { 0 });
    if flags == DIFFERENCES {
        write_signed(first, out);
    }
    write_signed(best.base, out);
    if best.step > 1 {
        write_varint(best.step, out);
    }
    if let Some(pco) = pco {
        write_piece(&pco, out);
    } else if method != CONSTANT {
        out.push(best.width as u8);
        vectors::pack(&best.offsets, best.width, out);
        if method == RICE {
            pack_unary(&best.offsets, best.width, out);
        }
    }
}

/// The shorter of the values and their differences, whether it is the latter, and its bytes if `pco` does better yet.
fn weigh(values: &[i64], effort: Effort) -> (Series, bool, Option<Vec<u8>>) {
    let plain = Series::new(values);
    if plain.method == CONSTANT {
        return (plain, false, None);
    }
    let differences = Series::of_differences(values);
    let (simple_bits, pco_bits) = (plain.bits.min(differences.bits), [plain.pco_bits(), differences.pco_bits()]);
    let (mut differ, mut pco) = (differences.bits < plain.bits, None);
    if pco_bits[0].min(pco_bits[1])
        < (simple_bits as f64 * PCO_WORTH).min(simple_bits as f64 - effort.saved_bits * values.len() as f64)
    {
        pco = if pco_bits[1] < pco_bits[0] { &differences } else { &plain }.by_pco(simple_bits, effort);
        differ = if pco.is_some() { pco_bits[1] < pco_bits[0] } else { differ };
    }
    (if differ { differences } else { plain }, differ, pco)
}

pub fn read(input: &mut Input, count: usize) -> Result<Vec<i64>> {
    read_low_bits(input, count)
}

/// As many low bits of each value as `T` has. Sums and products wrap, so the high bits never reach them.
pub fn read_low_bits<T: Word>(input: &mut Input, count: usize) -> Result<Vec<T>> {
    if count == 0 {
        return Ok(Vec::new());
    }
    let head = input.byte()?;
    let first = if head & DIFFERENCES != 0 { Some(T::low_bits_of(input.signed()? as u64)) } else { None };
    let count = count - usize::from(first.is_some());
    let base = T::low_bits_of(input.signed()? as u64);
    let step = T::low_bits_of(if head & STEPPED != 0 { input.varint()? } else { 1 });
    let mut values = match head & !(DIFFERENCES | STEPPED) {
        CONSTANT => vec![T::ZERO; count],
        PCO => vectors::map(&from_pco(input, count)?, T::low_bits_of),
        NARROW_PCO => T::all_of(from_pco(input, count)?),
        method @ (PACKED | RICE) => {
            let width = input.count(if method == RICE { 63 } else { 64 })? as u32;
            let mut offsets = unpack::<T>(input, count, width)?;
            if method == RICE {
                let unit = T::low_bits_of(1 << width);
                let add = move |low: T, high: u32| low.add_wrapping(T::low_bits_of(high.into()).mul_wrapping(unit));
                vectors::update(&mut offsets, &unpack_unary(input, count)?, add);
            }
            offsets
        }
        _ => return Err(garbled("a series has an unknown method")),
    };
    if base != T::ZERO || step != T::ONE {
        values = vectors::map(&values, move |offset| base.add_wrapping(offset.mul_wrapping(step)));
    }
    let Some(mut sum) = first else { return Ok(values) };
    let mut sums = Vec::with_capacity(count + 1);
    sums.push(sum);
    sums.extend(values.iter().map(move |&difference| {
        sum = sum.add_wrapping(difference);
        sum
    }));
    Ok(sums)
}

/// Each value is `base + offset * step`.
struct Series {
    base: i64,
    step: u64,
    offsets: Vec<u64>,
    /// Every offset fits in 32 bits.
    is_narrow: bool,
    method: u8,
    /// The bits that are packed. With `RICE`, the rest of each offset is in unary.
    width: u32,
    bits: u64,
}

impl Series {
    fn of_differences(values: &[i64]) -> Self {
        let difference = |next: i64, last| (next.wrapping_sub(last), 0);
        let mut series = Self::new(&vectors::zip_noting(&values[1..], &values[..values.len() - 1], difference).0);
        series.bits += u64::from(significant_bits(values[0].unsigned_abs())) + 8;
        series
    }

    fn new(values: &[i64]) -> Self {
        let (base, max) =
            vectors::fold(values, (i64::MAX, i64::MIN), |(min, max), value| (min.min(value), max.max(value)));
        if base == max {
            return Self { base, step: 1, offsets: Vec::new(), is_narrow: true, method: CONSTANT, width: 0, bits: 0 };
        }
        let mut offsets = vectors::map(values, move |value| value.wrapping_sub(base) as u64);
        let step = common_divisor(&offsets);
        if step > 1 {
            offsets.iter_mut().for_each(|offset| *offset /= step);
        }
        let (count, width) = (offsets.len() as u64, significant_bits(max.abs_diff(base) / step));
        let mut best = (count * u64::from(width), PACKED, width);

        // The best Rice width is next to that of the mean, and with it the unary parts come to a few bits a value.
        let (high, low) =
            vectors::fold(&offsets, (0_u64, 0_u64), |(high, low), it| (high + (it >> 32), low + (it & 0xffff_ffff)));
        let mean = ((u128::from(high) << 32) + u128::from(low)) / u128::from(count);
        let mean_width = significant_bits(mean as u64);
        for low in (mean_width.saturating_sub(2)..mean_width.max(1)).filter(|low| low + 1 < width) {
            let unary_bits = vectors::fold(&offsets, 0, move |bits, offset| bits + (offset >> low));
            best = best.min((count * u64::from(low + 1) + unary_bits + 4, RICE, low));
        }
        Self { base, step, offsets, is_narrow: width <= u32::BITS, bits: best.0, method: best.1, width: best.2 }
    }

    /// About what `pco` would take. It cuts the values into ranges by their frequency, and so does this, on a sample.
    fn pco_bits(&self) -> f64 {
        let count = self.offsets.len();
        if count < PCO_MIN_VALUES {
            return f64::INFINITY;
        }
        let mut sample: Vec<_> = self.offsets.iter().step_by((count / SAMPLE_VALUES) | 1).copied().collect();
        sample.sort_unstable();
        let (mut rest, mut bits) = (&sample[..], 0.0);
        while let Some(&low) = rest.first() {
            // A frequent value gets a range of its own.
            let last = rest[rest.len().min(RANGE_VALUES) - 1];
            let is_frequent = last != low && rest.get(2 * RANGE_VALUES) == Some(&last);
            let length = rest.partition_point(|&value| value < last || value == last && !is_frequent);
            let width = (rest[length - 1] - low) as f64 * (1.0 + 2.0 / length as f64) + 1.0;
            bits += length as f64 * (width * sample.len() as f64 / length as f64).log2();
            rest = &rest[length..];
        }
        bits / sample.len() as f64 * count as f64 + PCO_HEADER_BITS
    }

    /// None unless that takes fewer bits than these.
    fn by_pco(&self, bits: u64, effort: Effort) -> Option<Vec<u8>> {
        let config = ChunkConfig::default().with_mode_spec(ModeSpec::Classic).with_delta_spec(DeltaSpec::NoOp);
        let config = config.with_compression_level(effort.level);
        let bytes = match self.is_narrow {
            true => standalone::simple_compress(&vectors::map(&self.offsets, |offset| offset as u32), &config),
            false => standalone::simple_compress(&self.offsets, &config),
        };
        bytes.ok().filter(|bytes| bytes.len() as u64 * 8 < bits)
    }
}

fn common_divisor(values: &[u64]) -> u64 {
    let mut divisor = 0;
    for &value in values {
        let mut rest = value;
        while divisor != 0 && rest % divisor != 0 {
            (rest, divisor) = (divisor, rest % divisor);
        }
        divisor = if divisor == 0 { value } else { divisor };
        if divisor == 1 {
            break;
        }
    }
    divisor
}

pub fn significant_bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

/// Floats go to `pco` as they are, since it finds the decimals that most of them started as.
pub fn write_floats<T: Number, const BYTES: usize>(values: &[T], to_bytes: fn(T) -> [u8; BYTES], out: &mut Vec<u8>) {
    if values.len() < PCO_MIN_FLOATS {
        out.extend(values.iter().copied().flat_map(to_bytes));
    } else {
        write_piece(
            &standalone::simple_compress(values, &ChunkConfig::default()).expect("the defaults are valid"),
            out,
        );
    }
}

pub fn read_floats<T: Number, const BYTES: usize>(
    input: &mut Input,
    count: usize,
    from_bytes: fn([u8; BYTES]) -> T,
) -> Result<Vec<T>> {
    if count < PCO_MIN_FLOATS {
        Ok(input.take(count * BYTES)?.as_chunks().0.iter().copied().map(from_bytes).collect())
    } else {
        from_pco(input, count)
    }
}

fn from_pco<T: Number>(input: &mut Input, count: usize) -> Result<Vec<T>> {
    let mut values = vec![T::default(); count];
    let progress = standalone::simple_decompress_into(input.piece()?, &mut values).map_err(garbled)?;
    if progress.n_processed == count { Ok(values) } else { Err(garbled("a series is too short")) }
}
