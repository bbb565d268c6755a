//! Not a test: prints the times that the journal quotes. `cargo test --release -p operators speed -- --ignored --nocapture`

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, StringArray};
use model::{
    Aggregate, AggregateCall, BATCH_ROWS, Expr,
    hash::remix,
    logical::{Bound, Frame, JoinKind, Window, WindowCall, WindowFunction},
    plan::{Aggregation, Join, JoinKey, Side},
};

use super::*;
use crate::Context;

const ROWS: usize = 8_000_000;
const AMPLE_BYTES: usize = 8 << 30;

/// A key, a number and two short strings.
fn table(rows: usize, key: impl Fn(u64) -> u64) -> Vec<RecordBatch> {
    let batch = |start: usize| {
        let numbers = start as u64..rows.min(start + BATCH_ROWS) as u64;
        let integers =
            |of: &dyn Fn(u64) -> u64| Arc::new(Int64Array::from_iter_values(numbers.clone().map(|n| of(n) as i64)));
        let texts = |seed| {
            Arc::new(StringArray::from_iter_values(numbers.clone().map(|n| format!("kind {}", remix(n, seed) % 12))))
        };
        let arrays: Vec<ArrayRef> = vec![integers(&key), integers(&|n| n), texts(1), texts(2)];
        new_batch(&schema_for(&columns(0)), arrays, numbers.count()).unwrap()
    };
    (0..rows).step_by(BATCH_ROWS).map(batch).collect()
}

fn columns(first_id: u32) -> [Column; 4] {
    std::array::from_fn(|at| Column {
        id: ColumnId(first_id + at as u32),
        ty: if at < 2 { Type::BigInt } else { Type::Text },
    })
}

/// Processor time, which other work on the machine disturbs less than it does the clock. Linux only.
fn thread_seconds() -> f64 {
    let figures = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    figures.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e9
}

/// The best of three runs on one thread. Each input is cut down to the columns that the plan gives it.
async fn time(name: &str, plan: &Plan, inputs: &[&[RecordBatch]], pool_bytes: usize) {
    let mut best = f64::MAX;
    let account = Governor::new(pool_bytes, std::env::temp_dir()).unwrap().account();
    for _ in 0..3 {
        let worker = |(batches, input): (&&[RecordBatch], &Plan)| {
            let kept: Vec<_> = (0..input.columns.len()).collect();
            vec![stream::iter(batches.iter().map(|batch| Ok(batch.project(&kept)?)).collect::<Vec<_>>()).boxed()]
        };
        let streams = inputs.iter().zip(&plan.inputs).map(worker).collect();
        let started = thread_seconds();
        let outputs = crate::run(plan, streams, &Context { account: account.clone(), workers: 1 }).unwrap();
        crate::merge(outputs).try_for_each(async |_| Ok(())).await.unwrap();
        best = best.min(thread_seconds() - started);
    }
    println!("{name:44} {:6.0} ms {:6} MiB spilled", best * 1000.0, (account.spilled_bytes() / 3) >> 20);
}

#[tokio::test]
#[ignore = "measures, and asserts nothing"]
async fn of_joins() {
    let (left, right) = (columns(0), columns(4));
    let keys = vec![JoinKey { left: left[0], right: right[0], nulls_match: false }];
    let join = Join { kind: JoinKind::Inner, build: Side::Right, keys, residual: Expr::TRUE, nearest: None };
    let plan = plan(Operator::Join(join), [&left[..2], &right[..2]], &[left[1], right[1]]);
    let shapes = [
        ("dense", 100_000, 1, 1, 1),
        ("dense", 2_000_000, 1, 1, 1),
        ("1 in 16", 2_000_000, 16, 1, 1),
        ("sparse", 100_000, 1_000_003, 1, 1),
        ("sparse", 2_000_000, 1_000_003, 1, 1),
        ("sparse, 5% match", 100_000, 1_000_003, 20, 1),
        ("sparse, 5% match", 2_000_000, 1_000_003, 20, 1),
        ("sparse, 4 matches", 500_000, 1_000_003, 1, 4),
    ];
    for (name, keys, stride, rarity, copies) in shapes {
        let build = table((keys * copies) as usize, |n| n / copies * stride);
        let probe = table(ROWS, |n| remix(n, 0) % (keys * rarity) * stride);
        time(&format!("join, {keys} keys, {name}"), &plan, &[&probe, &build], AMPLE_BYTES).await;
        for pool_mib in [96, 24, 4, 0].into_iter().filter(|_| (name, keys) == ("sparse", 2_000_000)) {
            time(&format!("    in {pool_mib} MiB"), &plan, &[&probe, &build], pool_mib << 20).await;
        }
    }
}

#[tokio::test]
#[ignore = "measures, and asserts nothing"]
async fn of_aggregations() {
    let (input, sum) = (columns(0), Column { id: ColumnId(9), ty: Type::numeric(38, 0) });
    let calls = vec![AggregateCall { function: Aggregate::Sum, args: vec![input[1]], order: vec![], output: sum }];
    for (name, groups, keys) in [("integer", 100, 0..1), ("integer", 2_000_000, 0..1), ("two strings", 144, 2..4)] {
        let aggregation = Aggregation { keys: input[keys].to_vec(), calls: calls.clone(), partial: false };
        let plan = plan(Operator::Aggregate(aggregation), [&input[..]], &[sum]);
        let rows = table(ROWS, |n| remix(n, 0) % groups * 1_000_003);
        time(&format!("sum by {name}, {groups} groups"), &plan, &[&rows], AMPLE_BYTES).await;
        if groups > 1000 {
            time("    in 24 MiB", &plan, &[&rows], 24 << 20).await;
        }
    }
}

#[tokio::test]
#[ignore = "measures, and asserts nothing"]
async fn of_sorts_and_windows() {
    let (input, rows) = (&columns(0)[..2], table(ROWS / 4, |n| remix(n, 0)));
    let order = vec![SortKey { column: input[0], descending: true, nulls_first: true }];
    for (name, count, pool_bytes) in
        [("sort", None, AMPLE_BYTES), ("    in 24 MiB", None, 24 << 20), ("top 100", Some(100), AMPLE_BYTES)]
    {
        time(name, &plan(Operator::Sort { order: order.clone(), count }, [input], input), &[&rows], pool_bytes).await;
    }
    for width in [10, 1_000_000] {
        let (frame, output) = (Frame { start: Bound::Rows(-width), end: Bound::Rows(0) }, columns(4)[0]);
        let calls = vec![WindowCall {
            function: WindowFunction::Aggregate(Aggregate::Min),
            args: vec![input[1]],
            frame,
            output,
        }];
        let plan = plan(
            Operator::Window(Window { partition: vec![], order: order.clone(), peer_keys: order.len(), calls }),
            [input],
            &[output],
        );
        time(&format!("sort, and min over {width} rows"), &plan, &[&rows], AMPLE_BYTES).await;
    }
}
