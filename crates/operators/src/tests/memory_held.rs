//! Large inputs under small pools, with memory as the allocator counts it.

use arrow::array::AsArray;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, StringArray};
use model::{
    Aggregate, AggregateCall, BATCH_BYTES, Expr,
    logical::{Bound, Frame, JoinKind, Window, WindowCall, WindowFunction},
    plan::{Aggregation, Join, JoinKey, Side},
};

use super::*;
use crate::Context;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Floors, and the batches in flight that the test itself makes and reads.
const SLACK_BYTES: usize = 2 << 20;

const ROWS: usize = 400_000;

/// A key and a text of `text_bytes`, made as they are read.
fn rows(count: usize, text_bytes: usize, key: fn(usize) -> usize) -> Vec<Batches> {
    let batch_rows = (64 << 10) / (text_bytes + 12) + 1;
    let batch = move |start: usize| {
        let numbers = start..count.min(start + batch_rows);
        let keys: ArrayRef = Arc::new(Int64Array::from_iter_values(numbers.clone().map(|n| key(n) as i64)));
        let texts =
            StringArray::from_iter_values(numbers.clone().map(|n| format!("{n:08}") + &"x".repeat(text_bytes - 8)));
        new_batch(&model::schema_of([Type::BigInt, Type::Text]), vec![keys, Arc::new(texts)], numbers.len())
    };
    vec![stream::iter((0..count).step_by(batch_rows).map(batch)).boxed()]
}

fn scattered(number: usize) -> usize {
    number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 1
}

fn columns<const N: usize>() -> [Column; N] {
    std::array::from_fn(|at| Column { id: ColumnId(at as u32), ty: [Type::BigInt, Type::Text][at % 2] })
}

#[expect(unsafe_code, reason = "sampling would miss brief peaks, and the allocator's own peak has no safe reader")]
fn thread_peak_bytes() -> usize {
    // SAFETY: jemalloc documents this key as a read-only 64-bit integer.
    unsafe { tikv_jemalloc_ctl::raw::read::<u64>(b"thread.peak.read\0") }.unwrap() as usize
}

fn assert_bounded(plan: &Plan, inputs: impl Fn() -> Vec<Vec<Batches>> + Sync, expected_rows: usize) {
    assert_runs_bounded(|context| crate::run(plan, inputs(), context), expected_rows);
}

fn assert_runs_bounded(start: impl Fn(&Context) -> Result<Vec<Batches>> + Sync, expected_rows: usize) {
    for pool_bytes in [0, 3 << 20, 16 << 20] {
        // The allocator keeps a peak for each thread, so each run has a new one.
        let measure = || {
            let account = Governor::new(pool_bytes, std::env::temp_dir()).unwrap().account();
            let outputs = start(&Context { account: account.clone(), workers: 1 }).unwrap();
            let count = crate::merge(outputs).try_fold(0, async |rows, batch| {
                assert!(memory::batch_bytes(&batch) <= 2 * BATCH_BYTES);
                Ok(rows + batch.num_rows())
            });
            assert_eq!(
                tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(count),
                Ok(expected_rows)
            );
            let peak_bytes = thread_peak_bytes();
            let reserved_bytes = account.peak_bytes();
            println!("pool {pool_bytes}: reserved {reserved_bytes}, held {peak_bytes}");
            assert!(
                peak_bytes <= reserved_bytes / 8 * 9 + SLACK_BYTES / 2,
                "{peak_bytes} held, {reserved_bytes} reserved"
            );
            assert!((1..=pool_bytes + SLACK_BYTES).contains(&peak_bytes), "{peak_bytes} held of {pool_bytes}");
        };
        std::thread::scope(|scope| scope.spawn(measure).join()).unwrap();
    }
}

fn join(kind: JoinKind, build: Side) -> Plan {
    let all @ [left, _, right, _] = columns();
    let join = Join {
        kind,
        build,
        keys: vec![JoinKey { left, right, nulls_match: false }],
        residual: Expr::TRUE,
        nearest: None,
    };
    plan(Operator::Join(join), [&all[..2], &all[2..]], if kind == JoinKind::Semi { &all[..2] } else { &all })
}

#[test]
fn a_join_of_many_keys() {
    let inputs = || vec![rows(ROWS, 100, scattered), rows(ROWS, 100, |n| scattered(2 * n))];
    assert_bounded(&join(JoinKind::Full, Side::Right), inputs, ROWS / 2 * 3);
}

#[test]
fn five_joins_that_share_the_pool() {
    let [key, _, _, text] = columns();
    let step = Plan { columns: vec![key, text], ..join(JoinKind::Inner, Side::Right) };
    let side = || rows(ROWS / 4, 100, scattered);
    let start = |context: &Context| (0..5).try_fold(side(), |below, _| crate::run(&step, vec![below, side()], context));
    assert_runs_bounded(start, ROWS / 4);
}

#[test]
fn a_join_of_one_key() {
    assert_bounded(&join(JoinKind::Inner, Side::Left), || vec![rows(ROWS, 100, |_| 7), rows(3, 8, |_| 7)], 3 * ROWS);
    let both_large = || vec![rows(ROWS / 2, 100, |_| 7), rows(ROWS / 2, 100, |_| 7)];
    assert_bounded(&join(JoinKind::Semi, Side::Right), both_large, ROWS / 2);
}

#[test]
fn a_join_that_repeats_one_huge_row() {
    assert_bounded(&join(JoinKind::Inner, Side::Right), || vec![rows(2000, 8, |_| 7), rows(1, 100_000, |_| 7)], 2000);
}

#[tokio::test]
async fn a_partial_aggregation_that_reduces_nothing_leaves_room_for_the_final_one() {
    const POOL_BYTES: usize = 32 << 20;
    let [key, text, _, least] = columns();
    let calls = vec![AggregateCall { function: Aggregate::Min, args: vec![text], order: vec![], output: least }];
    let operator = Operator::Aggregate(Aggregation { keys: vec![key], calls, partial: true });
    let account = Governor::new(POOL_BYTES, std::env::temp_dir()).unwrap().account();
    let (inputs, context) = (vec![rows(ROWS, 160, scattered)], Context { account: account.clone(), workers: 1 });
    let outputs = crate::run(&plan(operator, [&[key, text][..]], &[least]), inputs, &context).unwrap();
    assert_eq!(crate::merge(outputs).try_fold(0, async |rows, batch| Ok(rows + batch.num_rows())).await, Ok(ROWS));
    assert!(account.peak_bytes() < POOL_BYTES / 2, "{}", account.peak_bytes());
}

#[test]
fn the_first_rows_of_many_partitions() {
    let [key, text] = columns();
    let order = vec![model::SortKey { column: text, descending: true, nulls_first: false }];
    let top = model::plan::TopOfEach { partition: vec![key], order, count: 1 };
    let plan = plan(Operator::FirstOfEach(top), [&[key, text][..]], &[key, text]);
    assert_bounded(&plan, || vec![rows(ROWS, 100, |n| scattered(n % (ROWS / 2)))], ROWS / 2);
}

#[test]
fn an_aggregation_of_many_groups() {
    let [key, text, count, greatest] = columns();
    let call = |function, output| AggregateCall { function, args: vec![text], order: vec![], output };
    for (keys, partial) in [(vec![key], false), (vec![text, key], false), (vec![text], true)] {
        let calls = vec![call(Aggregate::Count, count), call(Aggregate::Max, greatest)];
        let plan =
            plan(Operator::Aggregate(Aggregation { keys, calls, partial }), [&[key, text][..]], &[count, greatest]);
        assert_bounded(&plan, || vec![rows(ROWS, 100, scattered)], ROWS);
    }
}

#[test]
fn an_aggregation_whose_sketches_outgrow_the_pool() {
    let ([key, text, value, _], groups) = (columns(), 600);
    let schema = model::schema_of([Type::BigInt, Type::Text, Type::BigInt]);
    let with_values = move |batch: RecordBatch| {
        let numbers = batch.column(1).as_string::<i32>().iter().flatten().map(|text| text.parse().unwrap());
        let values = Arc::new(Int64Array::from_iter_values(numbers.map(|number| scattered(number) as i64)));
        new_batch(&schema, [batch.columns(), &[values]].concat(), batch.num_rows()).unwrap()
    };
    let output = Column { id: ColumnId(9), ty: Type::Bytea };
    for function in [Aggregate::DistinctSketch, Aggregate::QuantileSketch] {
        let calls = vec![AggregateCall { function, args: vec![value], order: vec![], output }];
        let operator = Operator::Aggregate(Aggregation { keys: vec![key], calls, partial: false });
        let input = || rows(2 * ROWS, 8, |number| number % 600).remove(0).map_ok(with_values.clone()).boxed();
        assert_bounded(&plan(operator, [&[key, text, value][..]], &[output]), || vec![vec![input()]], groups);
    }
}

#[test]
fn a_sort_of_many_rows() {
    let all @ [key, _] = columns();
    for count in [None, Some(ROWS as u64 / 16)] {
        let order = vec![SortKey { column: key, descending: false, nulls_first: false }];
        let plan = plan(Operator::Sort { order, count }, [&all[..]], &all);
        assert_bounded(&plan, || vec![rows(ROWS, 100, scattered)], count.map_or(ROWS, |count| count as usize));
    }
}

#[test]
fn a_numbering_of_many_keys() {
    let all @ [key, text, _] = columns();
    for partition in [vec![key], vec![key, text]] {
        let plan = plan(Operator::Window(window::numbering(partition, all[2])), [&all[..2]], &all);
        assert_bounded(&plan, || vec![rows(ROWS, 100, scattered)], ROWS);
    }
}

/// The smallest pool holds no key, the next some of them, and the largest all.
#[tokio::test]
async fn a_numbering_goes_on_from_its_counts_when_it_has_to_sort() {
    use arrow::{array::AsArray, datatypes::Int64Type};
    const KEYS: usize = ROWS / 8;
    let all @ [key, _, number] = columns();
    let plan = plan(Operator::Window(window::numbering(vec![key], number)), [&all[..2]], &all);
    for (pool_bytes, workers) in [(0, 1), (2 << 20, 1), (2 << 20, 3), (64 << 20, 3)] {
        let account = Governor::new(pool_bytes, std::env::temp_dir()).unwrap().account();
        let input = vec![rows(ROWS, 8, |row| row / 2 % KEYS)];
        let outputs = crate::run(&plan, input, &Context { account, workers }).unwrap();
        let (mut numbered, mut texts) = (Vec::new(), Vec::new());
        for batch in crate::merge(outputs).try_collect::<Vec<_>>().await.unwrap() {
            let [keys, numbers] = [0, 2].map(|at| batch.column(at).as_primitive::<Int64Type>().values().clone());
            numbered.extend(keys.iter().copied().zip(numbers.iter().copied()));
            let own = batch.column(1).as_string::<i32>().iter().map(|text| text.unwrap().parse::<usize>().unwrap());
            texts.extend(own.zip(keys.iter().map(|&key| key as usize)));
        }
        numbered.sort_unstable();
        texts.sort_unstable();
        assert!(numbered.into_iter().eq((0..KEYS as i64).flat_map(|key| (1..=8).map(move |number| (key, number)))));
        assert!(texts.into_iter().eq((0..ROWS).map(|row| (row, row / 2 % KEYS))));
    }
}

#[test]
fn a_window_over_one_huge_partition() {
    let all @ [key, text, count, least] = columns();
    let call = |function, start, output| {
        let frame = Frame { start, end: Bound::Unbounded };
        WindowCall { function: WindowFunction::Aggregate(function), args: vec![text], frame, output }
    };
    let calls = vec![call(Aggregate::Count, Bound::Unbounded, count), call(Aggregate::Min, Bound::Rows(0), least)];
    let window = Window {
        peer_keys: 1,
        partition: vec![],
        order: vec![SortKey { column: key, descending: false, nulls_first: false }],
        calls,
    };
    assert_bounded(&plan(Operator::Window(window), [&all[..2]], &all), || vec![rows(ROWS, 100, scattered)], ROWS);
}
