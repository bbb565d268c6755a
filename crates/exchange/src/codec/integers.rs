//! A series of integers in few bytes.
//!
//! The values, or their differences, are counted from the smallest in steps of their common divisor. What remains is
//! bit packed, which is ideal for evenly spread values, or Rice coded, which is ideal for the gaps between sorted keys.
//! Both have headers of a few bytes and run at memory speed. A long series of any other shape goes to `pco`.

use model::Result;
use pco::{ChunkConfig, DeltaSpec, ModeSpec, data_types::Number, standalone};

use super::{
    bits::{Input, pack_unary, unpack, unpack_unary, write_piece, write_signed, write_varint},
    garbled,
};

/// The first byte has these flags, and below them the method.
const DIFFERENCES: u8 = 0x80;
const STEPPED: u8 = 0x40;
const CONSTANT: u8 = 0;
const PACKED: u8 = 1;
const RICE: u8 = 2;
const PCO: u8 = 3;

/// Below this, the header and the set-up time of `pco` outweigh what it can find.
const PCO_MIN_VALUES: usize = 256;
const PCO_MIN_FLOATS: usize = 32;
const PCO_HEADER_BITS: f64 = 400.0;

/// `pco` is several times slower, so it runs only where it promises to save a twentieth.
const PCO_WORTH: f64 = 0.95;

/// Values that are looked at to judge that, and how many of them make a range.
const SAMPLE_VALUES: usize = 256;
const RANGE_VALUES: usize = 8;

pub fn write(values: &[i64], out: &mut Vec<u8>) {
    let Some(&first) = values.first() else { return };
    let mut best = Series::new(values);
    let (mut flags, mut pco) = (0, None);
    if best.method != CONSTANT {
        let mut differences = Series::new(
            &vectors::zip_noting(&values[1..], &values[..values.len() - 1], |next, last| (next.wrapping_sub(last), 0))
                .0,
        );
        differences.bits += u64::from(significant_bits(first.unsigned_abs())) + 8;
        let (simple_bits, pco_bits) = (best.bits.min(differences.bits), [best.pco_bits(), differences.pco_bits()]);
        let mut differ = differences.bits < best.bits;
        if pco_bits[0].min(pco_bits[1]) < simple_bits as f64 * PCO_WORTH {
            let series = if pco_bits[1] < pco_bits[0] { &differences } else { &best };
            pco = series.by_pco().filter(|bytes| bytes.len() as u64 * 8 < simple_bits);
            differ = if pco.is_some() { pco_bits[1] < pco_bits[0] } else { differ };
        }
        if differ {
            (best, flags) = (differences, DIFFERENCES);
        }
    }
    let method = if pco.is_some() { PCO } else { best.method };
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

pub fn read(input: &mut Input, count: usize) -> Result<Vec<i64>> {
    if count == 0 {
        return Ok(Vec::new());
    }
    let head = input.byte()?;
    let first = if head & DIFFERENCES != 0 { Some(input.signed()?) } else { None };
    let count = count - usize::from(first.is_some());
    let base = input.signed()?;
    let step = if head & STEPPED != 0 { input.varint()? } else { 1 };
    let offsets = match head & !(DIFFERENCES | STEPPED) {
        CONSTANT => vec![0; count],
        PCO => from_pco(input, count)?,
        method @ (PACKED | RICE) => {
            let width = input.count(64)? as u32;
            let mut offsets = unpack(input, count, width)?;
            if method == RICE {
                unpack_unary(input, width, &mut offsets)?;
            }
            offsets
        }
        _ => return Err(garbled("a series has an unknown method")),
    };
    let values = vectors::map(&offsets, move |offset: u64| base.wrapping_add(offset.wrapping_mul(step) as i64));
    let Some(mut sum) = first else { return Ok(values) };
    let add = |difference| {
        sum = sum.wrapping_add(difference);
        sum
    };
    Ok(std::iter::once(0).chain(values).map(add).collect())
}

/// Each value is `base + offset * step`.
struct Series {
    base: i64,
    step: u64,
    offsets: Vec<u64>,
    method: u8,
    /// The bits that are packed. With `RICE`, the rest of each offset is in unary.
    width: u32,
    bits: u64,
}

impl Series {
    fn new(values: &[i64]) -> Self {
        let (base, max) =
            vectors::fold(values, (i64::MAX, i64::MIN), |(min, max), value| (min.min(value), max.max(value)));
        if base == max {
            return Self { base, step: 1, offsets: Vec::new(), method: CONSTANT, width: 0, bits: 0 };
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
        Self { base, step, offsets, bits: best.0, method: best.1, width: best.2 }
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

    fn by_pco(&self) -> Option<Vec<u8>> {
        let config = ChunkConfig::default().with_mode_spec(ModeSpec::Classic).with_delta_spec(DeltaSpec::NoOp);
        standalone::simple_compress(&self.offsets, &config).ok()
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
