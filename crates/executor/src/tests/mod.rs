//! Runs of stages that are written by hand: their meters, and what a stop leaves.

mod cluster;

use std::{ops::RangeInclusive, sync::Arc, time::Duration};

use arrow::{
    array::{AsArray, Int64Array, RecordBatch},
    datatypes::Int64Type,
};
use futures::{StreamExt, TryStreamExt, stream};
use model::{
    logical::{JoinKind, Series},
    plan::*,
    *,
};

use self::cluster::{Cluster, eventually};
use crate::{Attempt, Ended};

const A: Column = Column { id: ColumnId(0), ty: Type::BigInt };
const B: Column = Column { id: ColumnId(1), ty: Type::BigInt };

fn leaf(operator: Operator, column: Column) -> Plan {
    Plan { operator, inputs: Vec::new(), columns: vec![column] }
}

fn series(column: Column, stop: i64) -> Plan {
    leaf(Operator::Series(Series { column, start: 1, stop, step: 1 }), column)
}

fn held(id: u16) -> Plan {
    leaf(Operator::Held { id: HeldId(id), positions: vec![0] }, A)
}

fn exchange(input: Plan, route: Route, senders: &Nodes, receivers: &Nodes) -> Plan {
    let (senders, receivers) = (senders.clone(), receivers.clone());
    let exchange = Exchange { id: ExchangeId(1), route, exceptions: Exceptions::default(), senders, receivers };
    Plan { operator: Operator::Exchange(exchange), columns: input.columns.clone(), inputs: vec![input] }
}

/// The values of `A` on the left, once for each equal `B` on the right.
fn join(left: Plan, right: Plan) -> Plan {
    let keys = vec![JoinKey { left: A, right: B, nulls_match: false }];
    let join = Join { kind: JoinKind::Inner, build: Side::Right, keys, residual: Expr::TRUE, nearest: None };
    Plan { operator: Operator::Join(join), inputs: vec![left, right], columns: vec![A] }
}

fn hold(id: u16, plan: Plan, nodes: &Nodes) -> Job {
    let sketched = plan.columns.clone();
    let hold = Hold { id: HeldId(id), sketched, inline_rows: 0, cap_bytes: None, is_sample: false };
    Job { plan, nodes: nodes.clone(), sink: Sink::Hold(hold) }
}

fn input(values: RangeInclusive<i64>) -> Batches {
    let batch = |values| Ok(RecordBatch::try_new(schema_of([Type::BigInt]), vec![Arc::new(Int64Array::from(values))])?);
    stream::iter(values).chunks(1000).map(batch).boxed()
}

fn endless(input: Batches) -> Batches {
    input.chain(stream::pending()).boxed()
}

/// What `plan` delivers on all of `nodes`, in order.
async fn rows_of(plan: Plan, nodes: &Nodes, cluster: &Cluster, attempt: &mut Attempt) -> Vec<i64> {
    let plan = exchange(plan, Route::Gather, nodes, &cluster.first(1));
    let stage = Stage { jobs: vec![Job { plan, nodes: cluster.first(1), sink: Sink::Answer }] };
    let finished = attempt.run(&stage).await.unwrap();
    let batches: Vec<_> = finished.answer.unwrap().read().try_collect().await.unwrap();
    let values = batches.iter().flat_map(|batch| batch.column(0).as_primitive::<Int64Type>().values());
    let mut values: Vec<_> = values.copied().collect();
    assert_eq!(finished.profile.operators[0].rows, values.len() as u64);
    values.sort_unstable();
    values
}

async fn stopped(attempt: &mut Attempt, stage: &Stage, when: impl Future) -> Profile {
    match attempt.run_until(stage, when).await.unwrap() {
        Ended::Stopped(_, profile) => profile,
        Ended::Finished(_) => panic!("an endless stage has ended"),
    }
}

fn counted(profile: &Profile) -> Vec<u64> {
    profile.operators.iter().map(|operator| operator.rows).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_run_counts_the_rows_of_each_operator_and_its_own_cpu() {
    let mut cluster = Cluster::start(3).await;
    let all = cluster.first(3);
    // It compares nine million pairs on each node, and the other operators see a few thousand rows.
    let residual = Expr::from(A).compare(Comparison::Equal, B.into());
    let loops = Join { kind: JoinKind::Inner, build: Side::Right, keys: Vec::new(), residual, nearest: None };
    let costly = Plan { operator: Operator::Join(loops), ..join(series(A, 4500), series(B, 2000)) };
    let passed_on = Plan { operator: Operator::Map(Vec::new()), inputs: vec![costly], columns: vec![A] };
    let job = hold(1, exchange(passed_on, Route::Spread(vec![A]), &all, &all), &all);
    let large = hold(2, exchange(series(A, 200_000), Route::Spread(vec![A]), &all, &all), &all);
    let profile = cluster.attempt(None).await.run(&Stage { jobs: vec![job, large] }).await.unwrap().profile;

    assert_eq!(counted(&profile), [6000, 6000, 6000, 13_500, 6000, 600_000, 600_000]);
    let [_, map, join, .., shuffle, _] = profile.operators[..] else { panic!() };
    assert!(join.cpu > 5 * map.cpu && !shuffle.cpu.is_zero() && !profile.sink_cpu.is_zero(), "{profile:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_workers_of_a_hold_measure_one_result_and_share_its_cap() {
    let mut cluster = Cluster::start(1).await;
    let (one, mut attempt) = (cluster.first(1), cluster.attempt(None).await);
    let three = |stop| Plan {
        operator: Operator::Union,
        inputs: [10, stop, 20].map(|stop| series(A, stop)).into(),
        columns: vec![A],
    };
    let mut capped = hold(2, three(i64::MAX), &one);
    if let Sink::Hold(hold) = &mut capped.sink {
        hold.cap_bytes = Some(1 << 20);
    }
    let finished = attempt.run(&Stage { jobs: vec![hold(1, three(50_000), &one), capped] }).await.unwrap();
    let [whole, cut] = &finished.measurements[..] else { panic!() };
    assert_eq!((whole.complete, whole.rows, whole.busiest_node_rows), (true, 50_030, 50_030));
    assert_eq!(whole.sketched[0].range, Some((Value::Int(1), Value::Int(50_000))));
    assert!(!cut.complete && cut.memory_bytes < 2 << 20 && cluster.holders(HeldId(2)) == 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stopped_run_leaves_only_lower_bounds_and_its_stage_can_run_again() {
    let mut cluster = Cluster::start(7).await;
    // Six receivers make a broadcast go through relays. The seventh node has only the job that ends.
    let [one, six, all] = [1, 6, 7].map(|count| cluster.first(count));
    for (route, copies) in [(Route::Broadcast, 6), (Route::Spread(vec![B]), 1)] {
        let mut attempt = cluster.attempt(None).await;
        let spilled = || cluster.sum_over_governors(|governor| governor.spill_bytes());
        let reserved = || cluster.sum_over_governors(|governor| governor.used_bytes() as u64);
        eventually("an earlier attempt is freed", async || reserved() == 0 && cluster.holders(HeldId(1)) == 0).await;
        attempt.run(&Stage { jobs: vec![hold(1, series(A, 1000), &all)] }).await.unwrap();
        let reserved_before = reserved();

        let joined = join(held(1), exchange(leaf(Operator::Input, B), route, &one, &six));
        // Nobody reads these rows while the join below is being built, so they pile up in an outbox and spill.
        let waiting = exchange(series(A, 300_000), Route::Broadcast, &one, &six);
        let renamed = Plan { operator: Operator::Map(vec![(B, A.into())]), inputs: vec![joined], columns: vec![B] };
        let stage = Stage { jobs: vec![hold(2, held(1), &all), hold(3, join(waiting, renamed), &six)] };
        attempt.set_input(Some(endless(input(501..=1_000_000))));
        let is_under_way = async || cluster.holders(HeldId(2)) == 1 && spilled() > 0;
        let profile = stopped(&mut attempt, &stage, eventually("the run spills", is_under_way)).await;

        let rows = counted(&profile);
        assert!((1000..=7000).contains(&rows[0]) && rows[2] == 0 && profile.spilled_bytes > 0, "{profile:?}");
        assert_eq!([1, 2, 3].map(|id| cluster.holders(HeldId(id))), [7, 0, 0]);
        eventually("the run is freed", async || (reserved(), spilled()) == (reserved_before, 0)).await;

        // A row that was left over would add a match.
        attempt.set_input(Some(input(1..=10)));
        let again = attempt.run(&stage).await.unwrap();
        assert_eq!([profile.run, again.profile.run], [RunId(2), RunId(3)]);
        let expected: Vec<_> = (1..=10).flat_map(|value| vec![value; copies]).collect();
        assert_eq!(rows_of(held(3), &six, &cluster, &mut attempt).await, expected);
        assert_eq!(rows_of(held(2), &all, &cluster, &mut attempt).await.len(), 7000);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn neither_the_result_of_a_stopped_run_nor_the_rest_of_its_input_can_be_read() {
    let mut cluster = Cluster::start(1).await;
    let one = cluster.first(1);
    let stage = Stage { jobs: vec![hold(1, leaf(Operator::Input, A), &one)] };
    for next in [stage.clone(), Stage { jobs: vec![hold(2, held(1), &one)] }] {
        let mut attempt = cluster.attempt(None).await;
        attempt.set_input(Some(input(1..=100_000)));
        stopped(&mut attempt, &stage, async {}).await;
        assert_eq!(attempt.run(&next).await.err().unwrap().state, SqlState::INTERNAL_ERROR);
    }
}

/// The node above the last one may hear of it later than the coordinator does.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_passes_a_stage_on_to_one_that_it_has_not_heard_of_yet() {
    let mut cluster = Cluster::start(18).await;
    for count in 19..=40 {
        cluster.add_node().await;
        let (all, mut attempt) = (cluster.first(count), cluster.attempt(None).await);
        attempt.run(&Stage { jobs: vec![hold(1, series(A, 1), &all)] }).await.unwrap();
        assert_eq!(rows_of(held(1), &all, &cluster, &mut attempt).await, vec![1; count]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_run_can_be_stopped_at_any_moment_in_a_tree_of_two_levels() {
    let mut cluster = Cluster::start(19).await;
    let (all, mut attempt) = (cluster.first(19), cluster.attempt(None).await);
    let spread = exchange(series(A, 5000), Route::Spread(vec![A]), &all, &all);
    let plan = join(spread, exchange(series(B, 100), Route::Broadcast, &all, &all));
    let (stage, mut stops) = (Stage { jobs: vec![hold(1, plan, &all)] }, Vec::new());
    let whole = loop {
        let patience = Duration::from_millis(1).mul_f64(1.3_f64.powi(stops.len() as i32) - 1.0);
        match attempt.run_until(&stage, tokio::time::sleep(patience)).await.unwrap() {
            Ended::Stopped((), profile) => stops.push(counted(&profile)),
            Ended::Finished(finished) => break counted(&finished.profile),
        }
    };
    let is_below = |stop: &Vec<u64>| stop.iter().zip(&whole).all(|(so_far, all)| so_far <= all);
    assert!(!stops.is_empty() && stops.iter().all(is_below), "{stops:?}, {whole:?}");
    let expected: Vec<_> = (1..=100).flat_map(|value| [value; 19 * 19]).collect();
    assert!(rows_of(held(1), &all, &cluster, &mut attempt).await == expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stopped_write_leaves_no_rows_or_files_and_a_stopped_join_no_filter() {
    let mut cluster = Cluster::start(3).await;
    let (table, one) = (cluster.create_table().await, cluster.first(1));
    let intent = cluster.coordinator().catalog.begin_write().await.unwrap();
    let mut attempt = cluster.attempt(Some((table.clone(), intent.id()))).await;
    let plan = exchange(series(A, 10_000), Route::ToShards(vec![A]), &one, &Nodes::Owners);
    let write = Job { plan, nodes: Nodes::Owners, sink: Sink::Write };
    let stage = Stage { jobs: vec![write, hold(1, leaf(Operator::Input, A), &one)] };
    attempt.set_input(Some(endless(input(1..=1))));
    stopped(&mut attempt, &stage, eventually("a file is written", async || cluster.files_after_sweep().await > 0))
        .await;

    attempt.set_input(Some(input(1..=1)));
    let written = attempt.run(&stage).await.unwrap().written;
    let (node, replicas) = (cluster.coordinator(), 3 * written.segments.len());
    let writes = vec![(Arc::new(table.clone()), written)];
    node.shards.commit(&intent, node.catalog.latest().version(), writes, Vec::new()).await.unwrap();
    drop(intent);
    eventually("the stopped run's files go", async || cluster.files_after_sweep().await <= replicas).await;

    let scan = Scan { source: Source::Table(table.id), columns: vec![(0, A)], filter: Expr::TRUE, splits: None };
    let mut attempt = cluster.attempt(None).await;
    let rows = rows_of(leaf(Operator::Scan(scan.clone()), A), &Nodes::Owners, &cluster, &mut attempt).await;
    assert!(rows == Vec::from_iter(1..=10_000));

    // The stopped join has told its scans of keys that the next one lacks. Their filter would drop all of its matches.
    let keys = exchange(leaf(Operator::Input, B), Route::Broadcast, &one, &Nodes::Owners);
    let filtered = hold(3, join(leaf(Operator::Scan(scan), A), keys), &Nodes::Owners);
    let unending =
        Plan { operator: Operator::Filter(Expr::FALSE), inputs: vec![series(A, i64::MAX)], columns: vec![A] };
    let stage = Stage { jobs: vec![filtered.clone(), hold(2, unending, &one)] };
    attempt.set_input(Some(input(1..=10)));
    stopped(&mut attempt, &stage, eventually("two nodes are done", async || cluster.holders(HeldId(3)) == 2)).await;
    attempt.set_input(Some(input(9001..=9010)));
    attempt.run(&Stage { jobs: vec![filtered] }).await.unwrap();
    assert_eq!(rows_of(held(3), &Nodes::Owners, &cluster, &mut attempt).await, Vec::from_iter(9001..=9010));
}
