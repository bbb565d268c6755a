//! Sorts by keys that are numbers, without making byte keys of them.
//!
//! A value's *ordinal* is 64 bits that never fall as the order goes on. The bits that vary among the first keys' ordinals are
//! packed into one word with the row's place, and those words are sorted. Only rows that still tie get byte keys.

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch},
    compute::SortOptions,
    datatypes::{DataType, Decimal64Type, Decimal128Type, Float64Type},
};
use model::{Physical, Place, Result, form, hash::canonical_float};

use super::{Order, packed};
use crate::cells::{map_integers, nulls_of};

const SIGN: u64 = 1 << 63;

/// Finding the ranges of so few rows' keys takes longer than comparing them.
const LEAST_ROWS: usize = 16;

pub struct Ordinals {
    /// Those of NULL rows mean nothing.
    pub values: Vec<u64>,
    /// Unequal values have unequal ordinals.
    is_exact: bool,
}

impl Ordinals {
    /// None for a type that has none. The array may have any form.
    pub fn of(array: &ArrayRef, options: SortOptions) -> Option<Self> {
        let physical = Physical::of(&form::flat_type(array.data_type()));
        let flipped = if options.descending { !SIGN } else { SIGN };
        let of_integer = move |value: i64| value as u64 ^ flipped;
        let (values, lost) = match physical {
            _ if let DataType::Decimal64(..) = array.data_type() => {
                (vectors::map(array.as_primitive::<Decimal64Type>().values(), of_integer), 0)
            }
            _ if physical.is_integer() => (map_integers(&form::flatten(array), of_integer), 0),
            Physical::Decimal(_) => {
                let wide = form::flatten(array).as_primitive::<Decimal128Type>().values().clone();
                vectors::zip_noting(&wide, &wide, move |value, _| {
                    let narrow = value.clamp(i64::MIN.into(), i64::MAX.into());
                    (of_integer(narrow as i64), u64::from(narrow != value))
                })
            }
            Physical::Float64 => {
                let bits = |value| canonical_float(value).to_bits() as i64;
                let of_float = move |value| of_integer(bits(value) ^ (bits(value) >> 63 & i64::MAX));
                (vectors::map(form::flatten(array).as_primitive::<Float64Type>().values(), of_float), 0)
            }
            Physical::Bytes16 => {
                let flat = form::flatten(array);
                let cells = &flat.as_fixed_size_binary().value_data().as_chunks().0[..flat.len()];
                (vectors::map(cells, move |cell| (u128::from_be_bytes(cell) >> 64) as u64 ^ SIGN ^ flipped), 1)
            }
            _ => return None,
        };
        Some(Self { values, is_exact: lost == 0 })
    }

    pub fn set_nulls(&mut self, array: &ArrayRef, ordinal: u64) {
        if let Some(nulls) = array.logical_nulls() {
            form::positions(&!nulls.inner()).into_iter().for_each(|row| self.values[row as usize] = ordinal);
        }
    }
}

/// The places of all rows of these flat batches, in `order`.
pub fn sorted_places(order: &Order, batches: &[RecordBatch]) -> Result<Vec<Place>> {
    let by_bytes = || packed::sorted_places(&batches.iter().map(|it| order.keys(it)).collect::<Result<Vec<_>>>()?);
    let layout = packed::Layout::new(batches.iter().map(RecordBatch::num_rows));
    let mut words = Words {
        entries: layout.entries(batches.iter().map(RecordBatch::num_rows)),
        free_bits: u64::BITS - layout.place_bits,
        layout,
    };
    let is_exact = words.entries.len() >= LEAST_ROWS
        && order
            .columns()
            .all(|(at, options)| words.add(&Vec::from_iter(batches.iter().map(|it| it.column(at))), options));
    let Words { mut entries, free_bits, .. } = words;
    if !is_exact && free_bits == u64::BITS - layout.place_bits {
        drop(entries);
        return by_bytes();
    }
    memory::check()?;
    entries.sort_unstable();
    if is_exact {
        return Ok(entries.into_iter().map(|entry| layout.place(entry)).collect());
    }

    let (mut tied, mut start) = (Vec::new(), 0);
    for ties in entries.chunk_by(|a, b| (a ^ b) >> layout.place_bits == 0) {
        tied.extend((start..start + ties.len() as u32).filter(|_| ties.len() > 1));
        start += ties.len() as u32;
    }
    if tied.len() > entries.len() / 2 {
        drop((entries, tied));
        return by_bytes();
    }
    // The words agree with the whole keys, so all tied rows can be sorted together and put back into the same gaps.
    let (mut places, mut rows): (Vec<_>, _) =
        (entries.into_iter().map(|entry| layout.place(entry)).collect(), vec![Vec::new(); batches.len()]);
    tied.iter().map(|&at| places[at as usize]).for_each(|place| rows[place.batch as usize].push(place.row));
    let rows = Vec::from_iter((0..).zip(rows).filter(|it| !it.1.is_empty()));
    let keys = rows.iter().map(|(batch, rows): &(u32, Vec<_>)| order.keys_of_rows(&batches[*batch as usize], rows));
    for (at, among_tied) in tied.into_iter().zip(packed::sorted_places(&keys.collect::<Result<Vec<_>>>()?)?) {
        let (batch, rows) = &rows[among_tied.batch as usize];
        places[at as usize] = Place { batch: *batch, row: rows[among_tied.row as usize] };
    }
    Ok(places)
}

/// A word for each row, which is filled from the top down.
struct Words {
    entries: Vec<u64>,
    layout: packed::Layout,
    free_bits: u32,
}

impl Words {
    /// Adds as much as fits of a key, given as an array for each batch. Says whether that tells all of its values apart.
    fn add(&mut self, arrays: &[&ArrayRef], options: SortOptions) -> bool {
        let Some(mut all) = arrays.iter().map(|it| Ordinals::of(it, options)).collect::<Option<Vec<_>>>() else {
            return false;
        };
        if arrays.iter().any(|array| array.null_count() > 0) {
            let first_valid = |(array, ordinals): (&&ArrayRef, &Ordinals)| {
                let row = nulls_of(array).map_or(Some(0), |nulls| nulls.valid_indices().next())?;
                ordinals.values.get(row).copied()
            };
            let some_ordinal = arrays.iter().zip(&all).find_map(first_valid).unwrap_or(0);
            all.iter_mut().zip(arrays).for_each(|(ordinals, array)| ordinals.set_nulls(array, some_ordinal));
            let mark = |array: &&ArrayRef| {
                let mut marks = Ordinals { values: vec![options.nulls_first.into(); array.len()], is_exact: true };
                marks.set_nulls(array, (!options.nulls_first).into());
                marks
            };
            if !self.add_bits(&Vec::from_iter(arrays.iter().map(mark))) {
                return false;
            }
        }
        self.add_bits(&all)
    }

    fn add_bits(&mut self, all: &[Ordinals]) -> bool {
        let first = all.iter().find_map(|it| it.values.first().copied()).unwrap_or(0);
        let widen =
            move |(least, most, varying): (u64, u64, u64), it: u64| (least.min(it), most.max(it), varying | it ^ first);
        let (least, most, varying) =
            all.iter().fold((first, first, 0), |range, it| vectors::fold(&it.values, range, widen));
        let equal_bits = varying.trailing_zeros() % u64::BITS;
        let bits = u64::BITS - ((most - least) >> equal_bits).leading_zeros();
        let kept_bits = bits.min(self.free_bits);
        if kept_bits > 0 {
            self.free_bits -= kept_bits;
            let (down, up) = (equal_bits + bits - kept_bits, self.layout.place_bits + self.free_bits);
            let mut rest = &mut self.entries[..];
            for Ordinals { values, .. } in all {
                let entries = rest.split_off_mut(..values.len()).expect("each row has an entry");
                vectors::update(entries, values, move |entry, it| entry | (it - least) >> down << up);
            }
        }
        kept_bits == bits && all.iter().all(|it| it.is_exact)
    }
}

#[cfg(test)]
mod tests {
    use model::{Column, ColumnId, Float, SortKey, Type, Value};
    use rand::prelude::*;

    use super::*;
    use crate::batch::{new_batch, schema_for};

    #[test]
    fn it_agrees_with_comparing_the_keys() {
        let types =
            [Type::Boolean, Type::Date, Type::BigInt, Type::numeric(38, 0), Type::Double, Type::Uuid, Type::Text];
        for seed in 0..1500 {
            let mut rng = StdRng::seed_from_u64(seed);
            let columns = Vec::from_iter(
                (0..1 + seed % 3).map(|id| Column { id: ColumnId(id as u32), ty: *types.choose(&mut rng).unwrap() }),
            );
            let keys = Vec::from_iter(columns.iter().map(|&column| SortKey {
                column,
                descending: rng.random(),
                nulls_first: rng.random(),
            }));
            let spreads = [(); 3]
                .map(|()| ([0, 30, 56, 62].choose(&mut rng).unwrap(), [0.0, 0.2, 1.0].choose(&mut rng).unwrap()));
            let batch = |_| {
                let rows = rng.random_range(0..150);
                let array = |(column, (&shift, &null_share)): (&Column, (&u32, &f64))| {
                    let value = |_| match (column.ty, rng.random::<i64>() >> shift) {
                        _ if rng.random_bool(null_share) => Value::Null,
                        (Type::Boolean, number) => Value::Boolean(number < 0),
                        (Type::Date, number) => Value::Int((number as i32).into()),
                        (Type::Numeric(_), number) => Value::Numeric(i128::from(number) * 3),
                        (Type::Double, -2) => {
                            Value::Float(Float(*[-0.0, f64::NAN, -f64::NAN].choose(&mut rng).unwrap()))
                        }
                        (Type::Double, number) => Value::Float(Float(number as f64 / 3.0)),
                        (Type::Uuid, number) => Value::Bytes([number, rng.random()].map(i64::to_be_bytes).concat()),
                        (Type::Text, number) => Value::Text(number.to_string()),
                        (_, number) => Value::Int(number << rng.random_range(0..2)),
                    };
                    Value::to_array(column.ty, &Vec::from_iter((0..=rows).map(value))).slice(1, rows)
                };
                new_batch(&schema_for(&columns), columns.iter().zip(spreads).map(array).collect(), rows).unwrap()
            };
            let (batches, order) = (Vec::from_iter((0..seed % 5).map(batch)), Order::new(&keys, &columns).unwrap());
            let keys = Vec::from_iter(batches.iter().map(|batch| order.keys(batch).unwrap()));
            let mut expected = Vec::from_iter(keys.iter().flatten());
            expected.sort();
            let places = sorted_places(&order, &batches).unwrap();
            assert!(places.iter().map(|it| keys[it.batch as usize].row(it.row as usize)).eq(expected), "seed {seed}");
        }
    }
}
