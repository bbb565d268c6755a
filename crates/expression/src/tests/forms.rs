//! The shortcuts for arrays that are not flat change no value, no scale and no error.

use arrow::array::UInt32Array;
use model::form::{self, Form, map_columns};
use rand::prelude::*;

use super::*;

fn compiled(sql: &str, declared: &[(&str, Type)]) -> (Compiled, Vec<Column>) {
    let environment = Environment::default();
    let mut reader = Reader::new(&environment, |_| false);
    let columns: Vec<_> = declared.iter().map(|&(name, ty)| reader.declare(name, ty)).collect();
    (Compiled::new(&reader.read(sql).unwrap(), &columns).unwrap(), columns)
}

/// Of any length up to `most_bits`, and often next to a power of two or of ten.
fn digits(rng: &mut StdRng, most_bits: u32) -> i128 {
    let bits = rng.random_range(0..most_bits);
    let size = *[1 << bits, 10_i128.pow(bits * 3 / 10), rng.random_range(0..2 << bits)].choose(rng).unwrap();
    (size - rng.random_range(0..2)) * if rng.random() { 1 } else { -1 }
}

#[test]
fn scaled_numerics_have_the_digits_and_scales_of_long_ones() {
    type Reference = fn(Long, &Long) -> Result<Long>;
    let cases: [(&str, Reference); 9] = [
        ("a + b", |a, b| Ok(a.plus(b))),
        ("-a - b", |a, b| Ok(a.negated().minus(b))),
        ("a * b", |a, b| Ok(a.product(b))),
        ("a / b", |a, b| a.over(b)),
        ("a % b", |a, b| a.remainder(b)),
        ("round(a, 3)", |a, _| Ok(a.cut(3, true))),
        ("trunc(a)", |a, _| Ok(a.cut(0, false))),
        ("CASE WHEN a <= b THEN a ELSE b END", |a, b| Ok(if a.compare(b).is_le() { a } else { b.clone() })),
        ("round(a / b * 7, 2)", |a, b| Ok(a.over(b)?.product(&Long::new(7, 0)).cut(2, true))),
    ];
    let rng = &mut StdRng::seed_from_u64(1);
    for (sql, reference) in cases {
        let ((expr, columns), mut scaled) = (compiled(sql, &[("a", Type::LongNumeric), ("b", Type::LongNumeric)]), 0);
        for round in 0..20_000 {
            let (most_bits, most_scale) = [(20, 5), (64, 20), (126, 41)][round % 3];
            let [a, b] = [(); 2].map(|()| Long::new(digits(rng, most_bits), rng.random_range(0..most_scale)));
            let row = vec![a.to_value().unwrap(), b.to_value().unwrap()];
            let result = expr.evaluate_in_any_form(&batch_of(&columns, &[row, vec![Value::Null; 2]]));
            scaled += usize::from(result.as_ref().is_ok_and(|array| Form::of(array) == Form::Scaled));
            let expected = reference(a.clone(), &b).and_then(|it| it.to_value());
            assert_eq!(result.map(|array| Value::from_array(&array, 0)), expected, "{sql} of {a} and {b}");
        }
        assert!(scaled > 8000 || sql.starts_with("CASE"), "{sql} was scaled {scaled} times");
    }
}

#[test]
fn a_narrow_decimal_widens_when_it_overflows() {
    let rng = &mut StdRng::seed_from_u64(2);
    for sql in ["a + b", "b - a", "a * b", "a + a", "a - (0 - a)", "a * 3", "a::numeric(30, 9)", "coalesce(a, 1.5) * a"]
    {
        let (expr, columns) = compiled(sql, &[("a", Type::numeric(19, 1)), ("b", Type::numeric(19, 3))]);
        let mut forms = Vec::new();
        for _ in 0..5000 {
            let rows = [(); 2].map(|()| [(); 2].map(|()| Value::Numeric(digits(rng, 63))).into());
            let flat = batch_of(&columns, &rows);
            let result = expr.evaluate_in_any_form(&map_columns(&flat, |array| Form::Narrow.example(array))).unwrap();
            assert_eq!(&form::flatten(&result), &expr.evaluate(&flat).unwrap(), "{sql} of {rows:?}");
            forms.push(Form::of(&result));
        }
        assert!(forms.contains(&Form::Narrow) && forms.contains(&Form::Flat), "{sql}");
    }
}

#[test]
fn an_entry_that_no_row_has_raises_no_error() {
    let entries = ["7", "not a number", "0", "2000000000", "12"].map(|text| Value::Text(text.into()));
    let entries = Value::to_array(Type::Text, entries.iter().chain([&Value::Null]));
    let codes: UInt32Array = [Some(0), Some(4), None, Some(5)].into_iter().cycle().take(100).collect();
    let batch = form::batch(&schema_of([Type::Text]), vec![form::dictionary(codes, entries)], 100).unwrap();
    for sql in [
        "84 / t::int",
        "length(repeat('x', t::int))",
        "coalesce(upper(t), 'none')",
        "CASE WHEN t IS NULL THEN 'null' WHEN t > '2' THEN t END",
        "CASE WHEN t::int > 7 THEN t || 'x' ELSE t END",
        "t IN ('7', NULL) OR t ~~ '%0'",
    ] {
        let (expr, _) = compiled(sql, &[("t", Type::Text)]);
        assert_eq!(&expr.evaluate(&batch).expect(sql), &expr.evaluate(&form::flatten_batch(batch.clone())).unwrap());
    }
    let (upper, _) = compiled("upper(t)", &[("t", Type::Text)]);
    assert_eq!(Form::of(&upper.evaluate_in_any_form(&batch).unwrap()), Form::Dictionary);

    let volatile = compiled("concat(t, random())", &[("t", Type::Text)]).0.evaluate(&batch).unwrap();
    assert_ne!(Value::from_array(&volatile, 0), Value::from_array(&volatile, 4));
}
