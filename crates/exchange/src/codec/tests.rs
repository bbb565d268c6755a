use model::{
    Float, Type, Value,
    form::{Form, map_columns},
    hash::remix,
    schema_of,
};
use proptest::{collection::vec, prelude::*, sample::select};

use super::*;

const TYPES: [Type; 15] = {
    use Type::*;
    let numeric = Type::numeric(38, 2);
    [
        Boolean,
        SmallInt,
        Integer,
        BigInt,
        numeric,
        Real,
        Double,
        Text,
        Bytea,
        Date,
        Timestamp,
        TimestampTz,
        Interval,
        Uuid,
        LongNumeric,
    ]
};

const VERSIONS: [ClusterVersion; 2] = [ClusterVersion::V6, ClusterVersion::NEWEST];

/// Shapes that between them reach every method: constant, even, skewed, stepped, rising, and the extremes.
fn number(shape: u8, seed: u64, row: usize) -> i64 {
    let random = remix(row as u64, seed);
    match shape {
        0 => seed as i64,
        1 => random as i64,
        2 => (random >> (seed % 64)) as i64,
        3 => (random >> (remix(random, 1) % 64)) as i64,
        4 => (random % 50) as i64 * 1000 - 7,
        5 => (seed as i64).wrapping_add(row as i64 * 9 + (random % 9) as i64),
        6 => [i64::MIN, i64::MAX, 0, -1][random as usize % 4],
        _ => random.trailing_zeros().into(),
    }
}

fn value(ty: Type, number: i64) -> Value {
    match ty {
        Type::Boolean => Value::Boolean(number % 7 == 3),
        Type::SmallInt => Value::Int((number as i16).into()),
        Type::Integer | Type::Date => Value::Int((number as i32).into()),
        Type::Numeric(_) => Value::Numeric(i128::from(number) * i128::from(number >> 32 | 1)),
        Type::LongNumeric => {
            let mut bytes = Vec::new();
            model::long_numeric::write_fixed(number.into(), number as usize % 30, &mut bytes);
            Value::LongNumeric(bytes)
        }
        Type::Real => Value::Float(Float(f32::from_bits(number as u32).into())),
        Type::Double => Value::Float(Float(f64::from_bits(number as u64))),
        Type::Text => Value::Text(format!("é{number}").repeat(number as usize % 3)),
        Type::Bytea => Value::Bytes(number.to_le_bytes()[..number as usize % 9].into()),
        Type::Uuid => Value::Bytes([number.to_le_bytes(), number.to_be_bytes()].concat()),
        Type::Interval => Value::Interval { months: number as i32, days: (number >> 8) as i32, nanos: number },
        _ => Value::Int(number),
    }
}

fn batch(types: &[Type], columns: Vec<ArrayRef>, rows: usize) -> RecordBatch {
    let options = RecordBatchOptions::new().with_row_count(Some(rows));
    RecordBatch::try_new_with_options(schema_of(types.iter().copied()), columns, &options).unwrap()
}

/// Slices, since their offsets are easy to forget.
fn batches() -> impl Strategy<Value = (Vec<Type>, RecordBatch)> {
    let column = (select(&TYPES[..]), 0..8_u8, any::<u64>(), select(&[0, 0, 2, 50, 98, 100][..]));
    (vec(column, 0..5), prop_oneof![0..40_usize, 0..3000_usize], 0..10_usize).prop_map(|(columns, rows, skipped)| {
        let array = |&(ty, shape, seed, null_percent): &(Type, u8, u64, u64)| {
            let is_null = |row| remix(row as u64, !seed) % 100 < null_percent;
            let at = |row| if is_null(row) { Value::Null } else { value(ty, number(shape, seed, row)) };
            Value::to_array(ty, &(0..rows + skipped).map(at).collect::<Vec<_>>())
        };
        let types: Vec<_> = columns.iter().map(|column| column.0).collect();
        let batch = batch(&types, columns.iter().map(array).collect(), rows + skipped).slice(skipped, rows);
        (types, batch)
    })
}

/// Each position has its own characters. Some texts end early, and a few may be near misses.
fn patterned() -> impl Strategy<Value = RecordBatch> {
    let alphabets =
        ["-", "x", "\0", "0123456789", "0123456789abcdef", "0123456789ABCDEF", "9:", "/z", "ab", "\0\x7f", "07"];
    let (pattern, rows) = (vec(select(alphabets.to_vec()), 0..100), prop_oneof![1..40_u64, 250..900_u64]);
    let percents = [(); 2].map(|()| select(&[0, 0, 3, 50][..]));
    let odd = select(&["", "", "", "é", "~"][..]);
    (pattern, rows, any::<u64>(), percents, select(&[7, 100, u64::MAX][..]), odd).prop_map(
        |(pattern, rows, seed, [null_percent, short_percent], distinct, odd)| {
            let text = |row: u64| {
                let own = remix(remix(row, seed) % distinct, seed);
                let length =
                    if own % 100 < short_percent { own as usize / 100 % (pattern.len() + 1) } else { pattern.len() };
                let character = |(at, all): (u64, &&str)| all.as_bytes()[remix(own, at) as usize % all.len()] as char;
                let text = String::from_iter((0..).zip(&pattern[..length]).map(character));
                (remix(row, !seed) % 100 >= null_percent).then(|| text + if row == rows - 1 { odd } else { "" })
            };
            let texts = Arc::new(StringArray::from_iter((0..=rows).map(text)));
            batch(&[Type::Text], vec![texts], rows as usize + 1).slice(1, rows as usize)
        },
    )
}

fn newest(batch: &RecordBatch, keeps_order: bool) -> Bytes {
    Encoder::new(ClusterVersion::NEWEST, keeps_order).encode(batch).unwrap()
}

fn sorted_rows(batch: &RecordBatch) -> Vec<Vec<Value>> {
    let row = |row| batch.columns().iter().map(|column| Value::from_array(column, row)).collect();
    let mut rows: Vec<_> = (0..batch.num_rows()).map(row).collect();
    rows.sort();
    rows
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn every_type_comes_back_bit_for_bit((types, batch) in batches()) {
        prop_assert_eq!(&decode(&encode(&batch), &schema_of(types.iter().copied())).unwrap(), &batch);
        let reordered = decode(&encode_in_any_order(&batch).unwrap(), &schema_of(types.iter().copied())).unwrap();
        prop_assert_eq!(sorted_rows(&reordered), sorted_rows(&batch));
    }

    #[test]
    fn a_frame_comes_back_after_choices_that_were_made_for_quite_other_values(
        ty in select(&TYPES[..]),
        frames in vec((0..8_u8, any::<u64>(), select(&[0, 0, 50, 100][..])), 2..5),
        rows in prop_oneof![1..40_usize, 250..600_usize],
    ) {
        let mut encoders = VERSIONS.map(|version| Encoder::new(version, false));
        for (shape, seed, null_percent) in frames {
            let is_null = |row| remix(row as u64, !seed) % 100 < null_percent;
            let at = |row| if is_null(row) { Value::Null } else { value(ty, number(shape, seed, row)) };
            let batch = batch(&[ty], vec![Value::to_array(ty, &Vec::from_iter((0..rows).map(at)))], rows);
            for encoder in &mut encoders {
                let decoded = decode(&encoder.encode(&batch).unwrap(), &schema_of([ty])).unwrap();
                prop_assert_eq!(sorted_rows(&decoded), sorted_rows(&batch));
            }
        }
    }

    #[test]
    fn the_newest_encodings_give_back_every_type_in_every_form((types, batch) in batches(), form in select(&Form::ALL[..])) {
        let (other, schema) = (map_columns(&batch, |array| form.example(array)), schema_of(types.iter().copied()));
        prop_assert_eq!(&decode(&newest(&other, true), &schema).unwrap(), &batch);
        prop_assert_eq!(sorted_rows(&decode(&newest(&other, false), &schema).unwrap()), sorted_rows(&batch));
    }

    #[test]
    fn texts_of_any_pattern_come_back(batch in patterned(), at: usize, byte: u8) {
        let mut frame = newest(&batch, true).to_vec();
        prop_assert_eq!(&decode(&frame, batch.schema_ref()).unwrap(), &batch);
        prop_assert_eq!(sorted_rows(&decode(&newest(&batch, false), batch.schema_ref()).unwrap()), sorted_rows(&batch));
        let at = at % frame.len();
        prop_assert!(decode(&frame[..at], batch.schema_ref()).is_err());
        frame[at] = byte;
        let _ = decode(&frame, batch.schema_ref());
    }

    #[test]
    fn every_form_gives_the_same_frame((_, batch) in batches(), form in select(&Form::ALL[..])) {
        let other = map_columns(&batch, |array| form.example(array));
        prop_assert_eq!(encode(&other), encode(&batch));
    }

    #[test]
    fn a_cut_frame_is_an_error_and_a_garbled_one_never_panics((types, batch) in batches(), at: usize, byte: u8) {
        for version in VERSIONS {
            let mut frame = Encoder::new(version, true).encode(&batch).unwrap().to_vec();
            let at = at % frame.len();
            prop_assert!(decode(&frame[..at], &schema_of(types.iter().copied())).is_err());
            frame[at] = byte;
            let _ = decode(&frame, &schema_of(types.iter().copied()));
        }
    }
}

fn bits_a_row(columns: Vec<Vec<i64>>) -> f64 {
    let (types, rows) = (vec![Type::BigInt; columns.len()], columns[0].len());
    let columns = columns.into_iter().map(|values| Arc::new(Int64Array::from(values)) as ArrayRef).collect();
    encode_in_any_order(&batch(&types, columns, rows)).unwrap().len() as f64 * 8.0 / rows as f64
}

#[test]
fn a_shuffled_set_of_keys_takes_little_more_than_its_entropy() {
    for percent in [1, 10, 50, 95] {
        let mut keys: Vec<_> = (0..200_000).filter(|&key| remix(key as u64, 1) % 100 < percent).collect();
        keys.sort_by_key(|&key| remix(key as u64, 2));
        let share = percent as f64 / 100.0;
        let entropy_bits = -(share * share.log2() + (1.0 - share) * (1.0 - share).log2()) / share;
        let bits = bits_a_row(vec![keys]);
        assert!(bits < entropy_bits * 1.1, "{bits} bits against {entropy_bits} at {percent}%");
    }
}

#[test]
fn an_order_that_serves_two_columns_is_not_given_up_for_a_third() {
    let rising = |step: i64| (0..4096_i64).map(|row| row * step + (remix(row as u64, 1) % 2) as i64).collect();
    let random = (0..4096).map(|row| (remix(row, 3) % 65536) as i64).collect();
    assert!(bits_a_row(vec![rising(3), rising(5), random]) < 20.5);
}

#[test]
fn a_tiny_frame_has_a_tiny_header() {
    assert_eq!(bits_a_row(vec![vec![42]]), 32.0);
}

#[test]
fn an_encoder_that_keeps_the_order_does_so_where_another_would_be_smaller() {
    let keys = arrow::array::Int64Array::from_iter_values((0..1000).map(|row| row * 7919 % 1009));
    let batch = RecordBatch::try_new(model::schema_of([model::Type::BigInt]), vec![Arc::new(keys)]).unwrap();
    for keeps_order in [false, true] {
        let frame = Encoder::new(ClusterVersion::NEWEST, keeps_order).encode(&batch).unwrap();
        assert_eq!(decode(&frame, batch.schema_ref()).unwrap() == batch, keeps_order);
    }
}

#[test]
fn a_key_that_repeats_now_and_then_is_sent_once() {
    const ROWS: u64 = 4096;
    for ty in [Type::Uuid, Type::Text] {
        let key = |row| match (remix(row, 3) % (3 * ROWS / 2), ty) {
            (..200, _) => Value::Null,
            (key, Type::Uuid) => Value::Bytes([1, 2].map(|seed| remix(key, seed).to_be_bytes()).concat()),
            (key, _) => Value::Text(format!("id-{:x}{:016x}", remix(key, 1), remix(key, 2))),
        };
        let columns = vec![
            Arc::new(Int64Array::from_iter_values((0..ROWS).map(|row| remix(row, 4) as i64))) as ArrayRef,
            Value::to_array(ty, &Vec::from_iter((0..ROWS).map(key))),
        ];
        let rows = batch(&[Type::BigInt, ty], columns, ROWS as usize);
        let frame = Encoder::new(ClusterVersion::V7, false).with_keys(&[1]).encode(&rows).unwrap();
        assert_eq!(sorted_rows(&decode(&frame, rows.schema_ref()).unwrap()), sorted_rows(&rows));
        // Seven rows in ten have a new key.
        let key_bits = frame.len() as f64 * 8.0 / ROWS as f64 - 64.0;
        assert!(key_bits < 100.0, "{key_bits}");
    }
}

#[test]
fn keys_take_little_more_than_their_entropy() {
    const ROWS: u64 = 4096;
    let wide = |row| u128::from(remix(row, 1)) << 64 | u128::from(remix(row, 2));
    let bits = |ty, value: &dyn Fn(u64) -> Value| {
        let rows = batch(&[ty], vec![Value::to_array(ty, &Vec::from_iter((0..ROWS).map(value)))], ROWS as usize);
        newest(&rows, false).len() as f64 * 8.0 / ROWS as f64
    };
    // The order of so many rows is worth 10.5 bits of each.
    assert!(bits(Type::Text, &|row| Value::Text(format!("{:032x}", wide(row)))) < 119.0);
    assert!(bits(Type::Text, &|row| Value::Text(format!("order-{:012}-EU", wide(row) % 10_u128.pow(12)))) < 33.0);
    assert!(bits(Type::Uuid, &|row| Value::Bytes(wide(row).to_be_bytes().into())) < 119.0);
    assert!(bits(Type::Uuid, &|row| Value::Bytes(wide(remix(row, 3) % 256).to_be_bytes().into())) < 10.0);
}
