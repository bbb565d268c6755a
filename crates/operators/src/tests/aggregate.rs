use std::collections::BTreeMap;

use model::{Aggregate, AggregateCall, SqlState, plan::Aggregation};
use proptest::proptest;

use super::*;

proptest! {
    #![proptest_config(cases(300))]

    #[test]
    fn an_aggregation_equals_aggregating_each_group(seed: u64) {
        let mut case = Case::new(seed);
        let key_types = case.types(3);
        let mut input = case.relation(&[&key_types[..], &TYPES].concat(), 400);
        let keys = input.columns[..key_types.len()].to_vec();
        let number = input.number_rows(&mut case);
        let mut calls: Vec<_> = (0..case.rng.random_range(0..4)).map(|_| any_call(&mut case, &input)).collect();
        for call in calls.iter_mut().filter(|call| call.function == Aggregate::StringAgg) {
            let first = case.pick(&input.columns);
            call.order = case.order(&[first, number]);
        }
        let expected = group_by(&input, &keys, &calls);
        let aggregation = |partial| Operator::Aggregate(Aggregation { keys: keys.clone(), calls: calls.clone(), partial });
        case.expect(aggregation(false), &[&input], &expected);

        let merging = |call: &AggregateCall| Some(AggregateCall { function: call.function.merge()?, args: vec![call.output], ..call.clone() });
        if let Some(merges) = calls.iter().map(merging).collect::<Option<Vec<_>>>() {
            let plan = plan(aggregation(true), [&input.columns[..]], &expected.columns);
            case.run(&plan, &[&input], &[1, 3], |rows| {
                let parts = Relation { columns: plan.columns.clone(), rows: rows.unwrap() };
                assert_eq!(parts.rows.is_empty(), input.rows.is_empty());
                assert_same(&group_by(&parts, &keys, &merges).project(&plan.columns), &expected.project(&plan.columns), &plan);
            });
        }
    }
}

proptest! {
    #![proptest_config(cases(20))]

    /// No single term is too large for 64 bits. Late keys leave the range of the array of groups, or are NULL.
    #[test]
    fn sums_outgrow_64_bits_and_keys_their_array_midway(seed: u64) {
        let mut case = Case::new(seed);
        let (columns, sign) = ([Type::Integer, Type::BigInt].map(|ty| case.column(ty)), case.pick(&[1_i64, -1]));
        let (stray, keys) = (case.pick(&[Value::Null, Value::Int(-400), Value::Int(1 << 30)]), case.pick(&[2, 300]));
        let row = |at| {
            let key = if at % 700 == 699 { stray.clone() } else { Value::Int(case.rng.random_range(0..keys)) };
            vec![key, if at % 500 == 499 { Value::Null } else { Value::Int(sign << (48 + at / 100)) }]
        };
        let input = Relation { columns: columns.into(), rows: (0..1500).map(row).collect() };
        let output = case.column(expression::sum_type(Type::BigInt).unwrap());
        let calls = vec![AggregateCall { function: Aggregate::Sum, args: vec![columns[1]], order: vec![], output }];
        let expected = group_by(&input, &columns[..1], &calls);
        case.expect(Operator::Aggregate(Aggregation { keys: vec![columns[0]], calls, partial: false }), &[&input], &expected);
    }
}

proptest! {
    #![proptest_config(cases(150))]

    /// These are merged by ranges.
    #[test]
    fn dense_keys_meet_in_one_partition_even_at_the_ends_of_their_type(seed: u64) {
        let mut case = Case::new(seed);
        let columns = [Type::BigInt, Type::SmallInt].map(|ty| case.column(ty));
        let (rows, values, null_odds) = (case.pick(&[190, 900]), case.pick(&[33, 95, 500]), case.pick(&[0.0, 0.02]));
        let (least, keys) = (case.pick(&[i64::MIN, -40, i64::MAX - (values - 1)]), &columns[..case.pick(&[1, 2])]);
        let row = |at: i64| {
            let key = if case.rng.random_bool(null_odds) { Value::Null } else { Value::Int(least + at * 7 % values) };
            vec![key, Value::Int(at % 2)]
        };
        let input = Relation { columns: columns.into(), rows: (0..rows).map(row).collect() };
        let output = case.column(Type::BigInt);
        let calls = vec![AggregateCall { function: Aggregate::Count, args: vec![], order: vec![], output }];
        let expected = group_by(&input, keys, &calls);
        case.expect(Operator::Aggregate(Aggregation { keys: keys.into(), calls, partial: false }), &[&input], &expected);
    }
}

/// Runs an aggregation by the first column on batches of the real size. Each worker gets the rows of one range.
async fn expect_in_full_batches(input: &Relation, calls: Vec<AggregateCall>, shares: &[std::ops::Range<usize>]) {
    let (keys, all) = (input.columns[..1].to_vec(), input.batch());
    let expected = group_by(input, &keys, &calls);
    let plan =
        plan(Operator::Aggregate(Aggregation { keys, calls, partial: false }), [&input.columns[..]], &expected.columns);
    let account = Governor::new(1 << 30, std::env::temp_dir()).unwrap().account();
    let limits = Limits::new(&crate::Context { account, workers: shares.len() });
    let streams = shares.iter().map(|rows| stream::iter([Ok(all.slice(rows.start, rows.len()))]).boxed()).collect();
    let outputs = crate::run_within(&plan, vec![streams], &limits, ProbeFilter::default()).unwrap();
    let batches: Vec<_> = flatten_stream(crate::merge(outputs)).try_collect().await.unwrap();
    assert_same(&sorted(batches.iter().flat_map(rows_of).collect()), &sorted(expected.project(&plan.columns)), &plan);
}

#[tokio::test]
async fn ordered_keys_and_unique_ones_are_summed_rightly_in_full_batches() {
    let mut case = Case::new(0);
    let columns = [Type::Integer; 2].map(|ty| case.column(ty));
    let call =
        |function| AggregateCall { function, args: vec![columns[1]], order: vec![], output: case.column(Type::BigInt) };
    let calls = [Aggregate::Count, Aggregate::Sum].map(call);
    let relation = |rows, key: fn(i64) -> i64| {
        let term = |at| if at % 13 == 0 || key(at) % 50 == 7 { Value::Null } else { Value::Int(at) };
        Relation { columns: columns.into(), rows: (0..rows).map(|at| vec![Value::Int(key(at)), term(at)]).collect() }
    };
    for key in [|at| at / 70, |at| at / 20 + at % 3, |at| at / 9000, |at| at / 2 % 29_000 * 9973] {
        expect_in_full_batches(&relation(70_000, key), calls.to_vec(), &[0..60_000, 60_000..70_000]).await;
    }
    // Both workers start with many keys that differ, though all groups fit into one batch.
    expect_in_full_batches(&relation(9000, |at| at % 2000), calls.to_vec(), &[0..4500, 4500..9000]).await;
}

/// Either worker may have no rows, or start with few keys and go on to many.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_workers_that_share_a_table_of_texts_lose_no_group_even_if_it_spills() {
    let mut case = Case::new(0);
    let columns = [Type::Text, Type::Integer].map(|ty| case.column(ty));
    let sum = AggregateCall {
        function: Aggregate::Sum,
        args: vec![columns[1]],
        order: vec![],
        output: case.column(Type::BigInt),
    };
    let merge = AggregateCall { function: sum.function.merge().unwrap(), args: vec![sum.output], ..sum.clone() };
    let row =
        |at: i64| vec![Value::Text(format!("{:030}", if at < 3000 { at % 3 } else { at % 19_001 })), Value::Int(at)];
    let input = Relation { columns: columns.into(), rows: (0..45_000).map(row).collect() };
    let (all, keys) = (input.batch(), columns[..1].to_vec());
    let expected = group_by(&input, &keys, std::slice::from_ref(&sum));
    for (shares, budget_bytes, partial) in [
        ([0..30_000, 30_000..45_000], 1 << 30, false),
        ([0..0, 0..45_000], 1 << 30, false),
        ([0..3000, 3000..45_000], 1 << 30, true),
        ([9000..45_000, 0..9000], 1 << 30, false),
        ([0..3000, 3000..45_000], 1 << 20, false),
        ([0..30_000, 30_000..45_000], 1 << 20, true),
    ] {
        let aggregation = Aggregation { keys: keys.clone(), calls: vec![sum.clone()], partial };
        let plan = plan(Operator::Aggregate(aggregation), [&input.columns[..]], &expected.columns);
        let account = Governor::new(budget_bytes, std::env::temp_dir()).unwrap().account();
        let batches =
            |rows: std::ops::Range<usize>| Vec::from_iter(rows.step_by(3000).map(|at| Ok(all.slice(at, 3000))));
        let streams = shares.map(|rows| stream::iter(batches(rows)).boxed()).into();
        let outputs = crate::run(&plan, vec![streams], &crate::Context { account, workers: 2 }).unwrap();
        let batches: Vec<_> = crate::merge(outputs).try_collect().await.unwrap();
        let mut found = Relation { columns: plan.columns.clone(), rows: batches.iter().flat_map(rows_of).collect() };
        if partial {
            found = group_by(&found, &keys, std::slice::from_ref(&merge));
        }
        assert_same(&sorted(found.project(&plan.columns)), &sorted(expected.project(&plan.columns)), &plan);
    }
}

/// `input` must have a column of every type.
pub(super) fn any_call(case: &mut Case, input: &Relation) -> AggregateCall {
    let any = case.pick(&input.columns);
    let text = input.columns.iter().copied().find(|column| column.ty == Type::Text).unwrap();
    let (function, args, ty) = match (case.rng.random_range(0..8), expression::sum_type(any.ty)) {
        (0, _) => (Aggregate::Count, vec![], Type::BigInt),
        (1, _) => (Aggregate::Count, vec![any], Type::BigInt),
        (2, _) => (Aggregate::StringAgg, vec![text, text], Type::Text),
        (3..6, Ok(ty)) => (Aggregate::Sum, vec![any], ty),
        _ => (case.pick(&[Aggregate::Min, Aggregate::Max]), vec![any], any.ty),
    };
    AggregateCall { function, args, order: Vec::new(), output: case.column(ty) }
}

fn group_by(input: &Relation, keys: &[Column], calls: &[AggregateCall]) -> Relation {
    let mut groups: BTreeMap<Row, Vec<&Row>> = keys.is_empty().then(Default::default).into_iter().collect();
    input.project(keys).into_iter().zip(&input.rows).for_each(|(key, row)| groups.entry(key).or_default().push(row));
    let row = |(key, rows): (Row, Vec<&Row>)| {
        key.into_iter().chain(calls.iter().map(|call| naive_aggregate(input, call, &rows))).collect()
    };
    let columns = keys.iter().copied().chain(calls.iter().map(|call| call.output)).collect();
    Relation { columns, rows: groups.into_iter().map(row).collect() }
}

pub(super) fn naive_aggregate(input: &Relation, call: &AggregateCall, rows: &[&Row]) -> Value {
    let Some(arg) = call.args.first().map(|&arg| input.at(arg)) else { return Value::Int(rows.len() as i64) };
    let mut rows: Vec<_> = rows.iter().filter(|row| row[arg] != Value::Null).collect();
    rows.sort_by(|a, b| input.compare(&call.order, a, b));
    let values = rows.iter().map(|row| normal(&row[arg]));
    let widen = |value| match (value, call.output.ty) {
        (Value::Int(number), Type::Numeric(_)) => Value::Numeric(number.into()),
        (value, _) => value,
    };
    let add = |a, b| match (a, b) {
        (Value::Int(a), Value::Int(b)) => Value::Int(a + b),
        (Value::Numeric(a), Value::Numeric(b)) => Value::Numeric(a + b),
        (Value::LongNumeric(a), Value::LongNumeric(b)) => {
            normal(&Long::read(&a).plus(&Long::read(&b)).to_value().unwrap())
        }
        (Value::Float(a), Value::Float(b)) => Value::Float(Float(a.0 + b.0)),
        (Value::Interval { days: a, .. }, Value::Interval { days: b, .. }) => {
            Value::Interval { months: 0, days: a + b, nanos: 0 }
        }
        // Each text is its own separator.
        (Value::Text(a), Value::Text(b)) => Value::Text(a + &b + &b),
        other => panic!("cannot add {other:?}"),
    };
    match call.function {
        Aggregate::Count => Some(Value::Int(values.count() as i64)),
        Aggregate::SumCounts => Some(values.fold(Value::Int(0), add)),
        Aggregate::Min => values.min(),
        Aggregate::Max => values.max(),
        _ => values.map(widen).reduce(add),
    }
    .unwrap_or(Value::Null)
}

fn aggregate_all(
    function: Aggregate,
    [from, to]: [Type; 2],
    values: &[Value],
    workers: &[usize],
    check: impl Fn(Result<Value>),
) {
    let mut case = Case::new(0);
    let input =
        Relation { columns: vec![case.column(from)], rows: values.iter().map(|value| vec![value.clone()]).collect() };
    let output = case.column(to);
    let calls = vec![AggregateCall { function, args: input.columns.clone(), order: Vec::new(), output }];
    let plan =
        plan(Operator::Aggregate(Aggregation { keys: vec![], calls, partial: false }), [&input.columns[..]], &[output]);
    case.run(&plan, &[&input], workers, |rows| check(rows.map(|rows| rows[0][0].clone())));
}

#[test]
fn a_sum_is_exact_or_an_error() {
    let (numeric, nines) = (Type::numeric(38, 0), 10_i128.pow(38) - 1);
    let overflows = |result: Result<Value>| assert_eq!(result.unwrap_err().state, SqlState::NUMERIC_OUT_OF_RANGE);
    aggregate_all(Aggregate::Sum, [Type::BigInt; 2], &[i64::MAX, 1].map(Value::Int), &[1, 3], overflows);
    aggregate_all(Aggregate::Sum, [numeric; 2], &[nines, 1].map(Value::Numeric), &[1, 3], overflows);
    // Four of these wrap around 128 bits to a number of 38 digits.
    aggregate_all(Aggregate::Sum, [numeric; 2], &[nines; 4].map(Value::Numeric), &[1, 3], overflows);
    aggregate_all(Aggregate::Sum, [Type::Double; 2], &[f64::MAX; 2].map(Float).map(Value::Float), &[1, 3], overflows);
    aggregate_all(Aggregate::Sum, [numeric; 2], &[nines, nines, -nines].map(Value::Numeric), &[1], |sum| {
        assert_eq!(sum, Ok(Value::Numeric(nines)));
    });
}

#[test]
fn moments_lose_no_digits_to_a_large_mean() {
    let values: Vec<_> = (0..1000).map(|n| Value::Float(Float(1e15 + f64::from(n % 2)))).chain([Value::Null]).collect();
    aggregate_all(Aggregate::Moments, [Type::Double, Type::Bytea], &values, &[1, 3], |state| {
        let Ok(Value::Bytes(state)) = state else { panic!("{state:?}") };
        assert!((expression::Moments::from_bytes(&state).variance(false).unwrap() - 0.25).abs() < 1e-12);
    });
}
