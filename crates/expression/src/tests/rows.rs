//! What a single value cannot show: rows that take different paths, and what the other crates rely on.

use arrow::{
    array::{AsArray, IntervalMonthDayNanoArray},
    compute::kernels::cmp,
    datatypes::IntervalMonthDayNano,
};
use model::{Function, SqlState};

use super::*;

fn integers(values: impl IntoIterator<Item = Option<i64>>) -> Vec<Value> {
    values.into_iter().map(|value| value.map_or(Value::Null, Value::Int)).collect()
}

/// Binds over the integers `a` and `b`, the `numeric(12, 2)` `price` and the date `day`.
fn bound(sql: &str) -> (Expr, Vec<Column>, model::logical::Names) {
    let environment = Environment::default();
    let mut reader = Reader::new(&environment, |_| false);
    let declared = [("a", Type::Integer), ("b", Type::Integer), ("price", Type::numeric(12, 2)), ("day", Type::Date)];
    let columns = declared.map(|(name, ty)| reader.declare(name, ty));
    (reader.read(sql).unwrap(), columns.into(), reader.names)
}

#[test]
fn each_row_of_a_batch_gets_the_answer_that_it_gets_alone() {
    let values = [None, Some(0), Some(1), Some(-7), Some(2), Some(30), Some(5), Some(9), Some(11), Some(12)];
    let rows: Vec<_> = values.iter().flat_map(|&a| values.map(|b| integers([a, b]))).collect();
    for sql in [
        "b <> 0 AND a / b > 1",
        "a / b > 1 AND b <> 0",
        "b = 0 OR a / b > 1 OR a IS NULL",
        "a = 30 AND b > 1 AND b IN (2, 5, NULL)",
        "NOT (a > 0 AND (b = 0 OR a % b = 0))",
        "CASE WHEN b = 0 THEN -1 WHEN a / b > 1 THEN CASE WHEN a <> 30 THEN 1 / (a - 30) END WHEN a > 1 THEN a ELSE b END",
        "CASE WHEN a > 99 THEN 1 / 0 ELSE 3 END",
        "coalesce(nullif(a, 0), CASE WHEN b <> 0 THEN 60 / b END, b, 4)",
        "coalesce(a, 1, 1 / 0)",
        "coalesce(nullif(a, 1)::text, NULL, b::text, 'neither')",
        "CASE WHEN a < b THEN a WHEN a >= 9 THEN b WHEN b <= 0 THEN a WHEN a::int8 <> b THEN b END",
        "a IN (0, 2, 9, 11, 30, 77) OR length(lpad('é', b, 'x')) = 5",
        "greatest(a, b, 1) + least(NULL, b, a) * nullif(2, a)",
        "concat(a, '-', b) || lpad(a::text, b, 'x')",
    ] {
        let (expr, columns, _) = bound(sql);
        let (compiled, batch) = (Compiled::new(&expr, &columns).unwrap(), batch_of(&columns[..2], &rows));
        let together = compiled.evaluate(&batch).expect(sql);
        let selected = (expr.ty() == Type::Boolean).then(|| compiled.select(&batch).unwrap());
        for row in 0..rows.len() {
            let alone = Value::from_array(&compiled.evaluate(&batch.slice(row, 1)).unwrap(), 0);
            assert_eq!(Value::from_array(&together, row), alone, "{sql} in row {row}");
            assert!(selected.as_ref().is_none_or(|selected| selected.value(row) == (alone == Value::Boolean(true))));
        }
        assert!(compiled.evaluate(&batch.slice(0, 0)).unwrap().is_empty());
    }
}

#[test]
fn the_bits_beneath_a_null_raise_no_error() {
    let (expr, columns, _) = bound("(10 / a) + (b + 2147483647 + 5)");
    let batch =
        batch_of(&columns[..2], &[integers([None, None]), integers([Some(5), Some(-9)]), integers([Some(1), None])]);
    let result = Compiled::new(&expr, &columns).unwrap().evaluate(&batch).unwrap();
    assert_eq!(&result, &Value::to_array(Type::Integer, &integers([None, Some(2_147_483_645), None])));
}

#[test]
fn a_volatile_function_differs_by_row_and_is_not_folded() {
    let (expr, ..) = bound("nullif(random() + 1, 0)");
    assert!(is_volatile(&fold(expr.clone())));
    let values = Compiled::new(&expr, &[]).unwrap().evaluate(&batch_of(&[], &[vec![], vec![]])).unwrap();
    assert_ne!(Value::from_array(&values, 0), Value::from_array(&values, 1));
}

#[test]
fn a_comparison_with_a_constant_leaves_the_column_bare() {
    for sql in ["price > 5", "a = 7.0", "day <= '1998-12-01'::date - '90 days'::interval", "price IN (1, 2.5, '3')"] {
        let Expr::Call { args, .. } = bound(sql).0 else { panic!("{sql}") };
        assert!(matches!(args[..], [Expr::Column(_), Expr::Literal(..), ..]), "{sql}");
    }
}

#[test]
fn only_what_can_fail_is_said_to() {
    for sql in ["a * price * (1 - price)", "a / 2", "a::int8 = b", "\"extract\"('year', day)", "a::text ~~ '1%'"] {
        assert!(!can_fail(&bound(sql).0), "{sql}");
    }
}

#[test]
fn folded_expressions_read_well() {
    for (sql, shown) in [
        ("a * price * (1 - price) > 1 + 1 AND (true OR a = 1)", "a * price * (1 - price) > 2.0000"),
        (
            "NOT (a < b) AND (NOT a IS NULL OR a - (b - 1) IN (1, 2))",
            "a >= b AND (a IS NOT NULL OR a - (b - 1) IN (1, 2))",
        ),
        ("CASE WHEN false THEN 1 WHEN a > 0 THEN 1 / 0 END", "CASE WHEN a > 0 THEN 1 / 0 END"),
        ("coalesce(NULL, a + NULL, b, 3, a)::text ~~ 'it''s'", "coalesce(b, 3)::text LIKE 'it''s'"),
    ] {
        let (expr, _, names) = bound(sql);
        assert_eq!(display(&fold(expr), &names), shown);
    }
}

#[test]
fn an_assignment_never_drops_what_the_user_did_not_agree_to() {
    let assign =
        |sql: &str, ty| evaluate_constant(&cast(bound(sql).0, ty, Coercion::Assignment, &Environment::default())?);
    let state = |sql, ty| assign(sql, ty).unwrap_err().state;
    assert_eq!(state("'abcd'", Type::Varchar(Some(3))), SqlState::STRING_TOO_LONG);
    assert_eq!(state("1234", Type::Varchar(Some(3))), SqlState::STRING_TOO_LONG);
    assert_eq!(assign("'äbc  '::text", Type::Varchar(Some(3))), Ok(Value::Text("äbc".into())));
    for tiny in ["0.0000000000000000001", "'0.0000000000000000001'"] {
        assert_eq!(assign(tiny, Type::LongNumeric), Long::new(1, 19).to_value());
    }
    assert_eq!(assign("2 / 3.0", Type::LongNumeric), Long::new(66_666_666_666_666_666_667_i128, 20).to_value());
    assert_eq!(state("'1'::text", Type::Integer), SqlState::DATATYPE_MISMATCH);
}

#[test]
fn aggregates_are_finished_from_their_parts() {
    let text =
        |expr: Result<Expr>| evaluate_constant(&cast(expr?, Type::Text, Coercion::Explicit, &Environment::default())?);
    let count = |count| Expr::Literal(Value::Int(count), Type::BigInt);
    let sum = Expr::Literal(Value::Numeric(i128::from(i64::MAX) * 2 - 1), sum_type(Type::BigInt).unwrap());
    assert_eq!(text(average(sum, count(2))), Ok(Value::Text("9223372036854775807".into())));
    assert_eq!(text(average(count(0), count(0))), Ok(Value::Null));

    let sums = |values: &[i128]| {
        let mut sums = PowerSums::default();
        values.iter().for_each(|&value| sums.add(&PowerSums::from_bytes(&PowerSums::of(value).to_bytes().unwrap())));
        Expr::Literal(Value::Bytes(sums.to_bytes().unwrap()), Type::Bytea)
    };
    let (least, widest) = (1 - 10_i128.pow(38), Type::numeric(38, 0));
    let deviation = spread(Spread::DeviationOfSample, sums(&[least, least + 2, least + 4]), widest);
    assert_eq!(text(deviation), Ok(Value::Text("2.0000000000000000".into())));
    let variance = spread(Spread::VarianceOfPopulation, sums(&[-128, 128, 0, -256]), Type::numeric(3, 1));
    assert_eq!(text(variance), Ok(Value::Text("204.8000000000000000".into())));
    let one_float = Expr::Literal(Value::Bytes(Moments::of(5.0).to_bytes().unwrap()), Type::Bytea);
    assert_eq!(text(spread(Spread::VarianceOfSample, one_float, Type::Real)), Ok(Value::Null));

    let only_row = |rows| evaluate_constant(&Expr::call(Function::OnlyRow, [Expr::TRUE, count(rows)], Type::Boolean));
    assert_eq!(
        (only_row(1), only_row(2).unwrap_err().state),
        (Ok(Value::Boolean(true)), SqlState::CARDINALITY_VIOLATION)
    );
}

#[test]
fn canonical_intervals_keep_their_order_to_the_ends_of_the_range() {
    let ascending = [
        (i32::MIN, 0, 0),
        (0, i32::MIN, -1),
        (-1, 0, 0),
        (0, 1, -1),
        (0, 29, 0),
        (1, 0, 1),
        (0, i32::MAX, 0),
        (71_582_789, 0, 0),
        (i32::MAX, 0, 0),
    ];
    let array =
        IntervalMonthDayNanoArray::from_iter_values(ascending.map(|(m, d, n)| IntervalMonthDayNano::new(m, d, n)));
    let array = canonical(&(std::sync::Arc::new(array) as ArrayRef));
    let pairs = array.len() - 1;
    assert_eq!(cmp::lt(&array.slice(0, pairs), &array.slice(1, pairs)).unwrap().true_count(), pairs);
    assert_eq!(canonical(&array).as_primitive::<arrow::datatypes::IntervalMonthDayNanoType>(), array.as_primitive());
}

/// The bytes are what PostgreSQL's `send` functions gave.
#[test]
fn binary_fields_are_those_of_postgresql() {
    for (sql, hex) in [
        ("0.00", "0000000000000002"),
        ("-12345.678", "0003000140000003000109291a7c"),
        ("0.00001", "0001fffe0000000503e8"),
        ("100000000000000000000", "00010005000000000001"),
        ("'1999-12-31'::date", "ffffffff"),
        ("'2024-03-09 17:05:00.25+02'::timestamptz", "0002b63a66aacf90"),
        ("'1 mon -2 days 3 sec'::interval", "00000000002dc6c0fffffffe00000001"),
        ("'-1.5'::real", "bfc00000"),
        ("'-2'::int2", "fffe"),
    ] {
        let Expr::Literal(value, ty) = fold(bound(sql).0) else { panic!("{sql}") };
        let mut bytes = Vec::new();
        ColumnWriter::new(&Value::to_array(ty, [&value]), ty, TimeZone::default()).write_binary(0, &mut bytes);
        assert_eq!(bytes, formats::read_hex(hex.as_bytes()).unwrap(), "{sql}");
        assert_eq!(parse_binary(&bytes, ty), Ok(value), "{sql}");
    }
}
