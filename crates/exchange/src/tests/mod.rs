//! Exchanges between nodes with real sockets.

mod fewer_messages;

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use arrow::{
    array::{ArrayRef, AsArray, Int64Array, RecordBatch},
    datatypes::Int64Type,
};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use memory::{Account, Governor};
use model::{
    Assignment, AttemptId, Batches, Column, ColumnId, ExchangeId, NodeId, QueryId, Replica, Result, Shard, ShardId,
    ShardMap, SqlState, Type,
    hash::{key_hashes, remix},
    plan::{Exchange, Nodes, Route},
    schema_of,
};
use tokio::time::sleep;
use transport::Transport;

use crate::{Attempt, Deliveries, Exchanges, RowCounts};

const POOL_BYTES: usize = 16 << 20;
const KEY: Column = Column { id: ColumnId(0), ty: Type::BigInt };
const COLUMNS: [Column; 2] = [KEY, Column { id: ColumnId(1), ty: Type::BigInt }];
const ATTEMPT: AttemptId = AttemptId { query: QueryId(5), number: 0 };

/// Over 8 bytes each on the wire, so that this many cannot wait in memory.
const MANY_ROWS: i64 = 3_000_000;

struct TestNode {
    transport: Transport,
    governor: Arc<Governor>,
    exchanges: Exchanges,
    account: Account,
    assignment: Arc<Assignment>,
    _dir: tempfile::TempDir,
}

/// Node `i` has the id `i`, and one shard.
fn cluster(count: u32) -> Vec<TestNode> {
    let shard = |id| Shard {
        id: ShardId(id),
        start: u64::MAX / u64::from(count) * u64::from(id),
        replicas: vec![Replica { node: NodeId(id), generation: 0 }],
    };
    let assignment = Arc::new(Assignment::new(&ShardMap { shards: (0..count).map(shard).collect() }, &[]).unwrap());
    let node = |id| {
        let transport = Transport::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        transport.identify(1, NodeId(id));
        let dir = testing::scratch_dir();
        let governor = Governor::new(POOL_BYTES, dir.path().into()).unwrap();
        let (exchanges, account) = (Exchanges::new(transport.clone(), &governor), governor.account());
        TestNode { transport, governor, exchanges, account, assignment: assignment.clone(), _dir: dir }
    };
    let nodes: Vec<_> = (0..count).map(node).collect();
    for node in &nodes {
        nodes.iter().for_each(|peer| node.transport.set_address(peer.transport.me(), peer.transport.local_address()));
    }
    nodes
}

impl TestNode {
    fn attempt(&self) -> Attempt {
        self.exchanges.attempt(ATTEMPT, self.account.clone(), self.assignment.clone())
    }
}

fn attempts(nodes: &[TestNode]) -> Vec<Attempt> {
    nodes.iter().map(TestNode::attempt).collect()
}

fn among_all(id: u16, route: Route) -> Exchange {
    Exchange {
        id: ExchangeId(id),
        route,
        exceptions: Default::default(),
        senders: Nodes::Owners,
        receivers: Nodes::Owners,
    }
}

fn gather(id: u16, to: u32) -> Exchange {
    Exchange { receivers: Nodes::Listed(vec![NodeId(to)]), ..among_all(id, Route::Gather) }
}

/// These keys, each with a value that cannot be compressed.
fn rows(keys: Range<i64>) -> Batches {
    let end = keys.end;
    let batch = move |start: i64| {
        let keys = Int64Array::from_iter_values(start..end.min(start + 4096));
        let values: Int64Array = keys.unary(|key| remix(key as u64, 0) as i64);
        Ok(RecordBatch::try_new(schema_of([Type::BigInt; 2]), vec![Arc::new(keys), Arc::new(values)])?)
    };
    stream::iter(keys.step_by(4096).map(batch)).boxed()
}

/// Every node sends `each` keys of its own, in two streams, and then the receivers are told what to expect.
async fn send_all(attempts: &[Attempt], exchange: &Exchange, each: i64) -> Result<RowCounts> {
    let sends = attempts.iter().zip(0..).map(|(attempt, node)| {
        let (start, middle) = (node * each, node * each + each / 2);
        attempt.send(exchange, &COLUMNS, vec![rows(start..middle), rows(middle..start + each)], None)
    });
    let mut total = RowCounts::default();
    for sent in join_all(sends).await {
        total.merge(&sent?.counts);
    }
    attempts.iter().zip(0..).for_each(|(attempt, node)| {
        attempt.expect(exchange.id, total.of(NodeId(node)), &Deliveries::default()).unwrap()
    });
    Ok(total)
}

/// The keys in order, after checking that each still has its value.
async fn keys(batches: Batches) -> Result<Vec<i64>> {
    let mut keys = Vec::new();
    for batch in batches.try_collect::<Vec<_>>().await? {
        let [key, value] = [0, 1].map(|at| batch.column(at).as_primitive::<Int64Type>().values());
        assert!(key.iter().zip(value).all(|(&key, &value)| remix(key as u64, 0) as i64 == value));
        keys.extend(key);
    }
    keys.sort_unstable();
    Ok(keys)
}

async fn run(attempts: &[Attempt], exchange: &Exchange, each: i64) -> Vec<Vec<i64>> {
    let reads = join_all(attempts.iter().map(|attempt| keys(attempt.receive(exchange, &COLUMNS))));
    let (sent, reads) = tokio::join!(send_all(attempts, exchange, each), reads);
    sent.unwrap();
    reads.into_iter().map(Result::unwrap).collect()
}

fn is_all(keys: &[i64], count: i64) -> bool {
    keys.iter().copied().eq(0..count)
}

async fn until(condition: impl Fn() -> bool) {
    while !condition() {
        sleep(Duration::from_millis(5)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_shuffle_takes_each_row_to_its_shard_and_drops_those_with_no_receiver() {
    let nodes = cluster(4);
    let attempts = attempts(&nodes);
    for (id, each) in [0, 1, 100, 300_000].into_iter().enumerate() {
        let receivers = Nodes::Listed([0, 1, 3].map(NodeId).into());
        let exchange = Exchange { receivers, ..among_all(id as u16, Route::ToShards(vec![KEY])) };
        let all: ArrayRef = Arc::new(Int64Array::from_iter_values(0..4 * each));
        let mut expected = vec![Vec::new(); 4];
        for (hash, key) in key_hashes(&[all], 4 * each as usize).into_iter().zip(0..) {
            expected[nodes[0].assignment.position_of(hash)].push(key);
        }
        expected[2].clear();
        assert!(run(&attempts, &exchange, each).await == expected);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_broadcast_reaches_everyone_with_or_without_a_tree() {
    for count in [1, 3, 23] {
        let nodes = cluster(count);
        let attempts = attempts(&nodes);
        for (id, each) in [0, 3, 20_000].into_iter().enumerate() {
            let reads = run(&attempts, &among_all(id as u16, Route::Broadcast), each).await;
            assert!(reads.iter().all(|keys| is_all(keys, i64::from(count) * each)));
        }
        // Merged by the root, 69 rows come in one frame: 8 bytes of value each, and next to nothing for the keys.
        assert!(attempts.last().unwrap().received_bytes(ExchangeId(1)) < 69 * 8 + 30);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_relay_passes_rows_on_though_its_own_consumer_is_gone_or_idle() {
    let nodes = cluster(7);
    let (attempts, exchange) = (attempts(&nodes), among_all(3, Route::Broadcast));
    let mut streams: Vec<_> = attempts.iter().map(|attempt| attempt.receive(&exchange, &COLUMNS)).collect();
    let (leaf, idle_relay) = (streams.remove(6), streams.remove(1));
    drop(streams);
    let (sent, read) = tokio::join!(send_all(&attempts, &exchange, 100_000), keys(leaf));
    assert!(sent.is_ok() && is_all(&read.unwrap(), 700_000));
    assert!(is_all(&keys(idle_relay).await.unwrap(), 700_000));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_slow_receiver_keeps_nobody_over_budget_and_holds_up_no_other_exchange() {
    let nodes = cluster(3);
    let (attempts, exchange) = (attempts(&nodes), among_all(0, Route::Spread(vec![KEY])));
    let peak_bytes = Arc::new(AtomicUsize::new(0));
    let read = |(at, attempt): (usize, &Attempt)| {
        let (governors, peak_bytes) =
            (nodes.iter().map(|node| node.governor.clone()).collect::<Vec<_>>(), peak_bytes.clone());
        let batches = attempt.receive(&exchange, &COLUMNS).then(move |batch| {
            governors.iter().for_each(|governor| _ = peak_bytes.fetch_max(governor.used_bytes(), SeqCst));
            async move {
                if at == 0 {
                    sleep(Duration::from_millis(5)).await;
                }
                batch
            }
        });
        keys(batches.boxed())
    };
    let reads = join_all(attempts.iter().enumerate().map(read));
    let other = among_all(1, Route::Broadcast);
    let (sent, reads, others) =
        tokio::join!(send_all(&attempts, &exchange, MANY_ROWS), reads, run(&attempts, &other, 9));
    let mut all: Vec<_> = reads.into_iter().flat_map(Result::unwrap).collect();
    all.sort_unstable();
    assert!(sent.is_ok() && is_all(&all, 3 * MANY_ROWS) && others.iter().all(|keys| is_all(keys, 27)));
    assert!(peak_bytes.load(SeqCst) < POOL_BYTES / 2, "{peak_bytes:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn two_exchanges_can_be_read_in_the_opposite_order_of_their_sending() {
    let nodes = cluster(2);
    let (attempts, first, second) = (attempts(&nodes), gather(0, 0), gather(1, 0));
    let [first_rows, second_rows] = [&first, &second].map(|exchange| attempts[0].receive(exchange, &COLUMNS));
    let send = async {
        send_all(&attempts, &first, MANY_ROWS).await.unwrap();
        // Nobody has pulled, so the receiver has no more than the eager allowance, and both senders have spilled.
        assert!(attempts[0].received_bytes(first.id) <= 256 << 10);
        assert!(
            nodes.iter().all(|node| node.account.spilled_bytes() > 0 && node.governor.used_bytes() < POOL_BYTES / 4)
        );
        send_all(&attempts, &second, 1000).await.unwrap();
    };
    let ((), second_keys) = tokio::join!(send, keys(second_rows));
    assert!(is_all(&second_keys.unwrap(), 2000) && is_all(&keys(first_rows).await.unwrap(), 2 * MANY_ROWS));
    drop(attempts);
    until(|| nodes.iter().all(|node| node.governor.used_bytes() == 0 && node.governor.spill_bytes() == 0)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn what_is_sent_unasked_is_bounded_for_its_receiver_over_all_attempts() {
    const ROWS: i64 = 20_000;
    let (nodes, exchange) = (cluster(3), Exchange { senders: Nodes::Listed(vec![NodeId(1)]), ..gather(0, 0) });
    let start = async |query, sender: usize| {
        let id = AttemptId { query: QueryId(query), number: 0 };
        let attempt = |node: &TestNode| node.exchanges.attempt(id, node.account.clone(), node.assignment.clone());
        let exchange = Exchange { senders: Nodes::Listed(vec![NodeId(sender as u32)]), ..exchange.clone() };
        let (receiver, sender) = (attempt(&nodes[0]), attempt(&nodes[sender]));
        sender.send(&exchange, &COLUMNS, vec![rows(0..ROWS)], None).await.unwrap();
        receiver.expect(exchange.id, ROWS as u64, &Deliveries::default()).unwrap();
        (receiver, sender, exchange)
    };
    let mut started = Vec::new();
    for query in 0..100 {
        started.push(start(query, 1 + query as usize % 2).await);
    }
    // Frames on a link keep their order, so once the last of each sender have been read, all others have arrived.
    for (receiver, _sender, exchange) in started.split_off(98) {
        assert!(is_all(&keys(receiver.receive(&exchange, &COLUMNS)).await.unwrap(), ROWS));
    }
    assert!(nodes[0].governor.used_bytes() <= 8 << 20, "{}", nodes[0].governor.used_bytes());
    for (receiver, _sender, exchange) in started {
        assert!(is_all(&keys(receiver.receive(&exchange, &COLUMNS)).await.unwrap(), ROWS));
    }
    // The attempts have ended, and given their allowances back.
    let (receiver, _sender, exchange) = start(100, 1).await;
    until(|| receiver.received_bytes(exchange.id) > 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn consumers_that_stop_early_stop_endless_producers() {
    let nodes = cluster(6);
    let attempts = attempts(&nodes);
    for exchange in [among_all(0, Route::Spread(vec![KEY])), among_all(1, Route::Broadcast)] {
        let first_batch = async |attempt: &Attempt| attempt.receive(&exchange, &COLUMNS).next().await.unwrap().unwrap();
        let (sent, _) =
            tokio::join!(send_all(&attempts, &exchange, 1 << 50), join_all(attempts.iter().map(first_batch)));
        sent.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn frames_that_come_before_their_attempt_are_kept_and_those_after_it_are_not() {
    let (nodes, exchange) = (cluster(2), gather(0, 0));
    let sender = nodes[1].attempt();
    sender.send(&exchange, &COLUMNS, vec![rows(0..10)], None).await.unwrap();
    until(|| nodes[0].governor.used_bytes() > 0).await;
    let receiver = nodes[0].attempt();
    receiver.expect(exchange.id, 10, &Deliveries::default()).unwrap();
    assert!(is_all(&keys(receiver.receive(&exchange, &COLUMNS)).await.unwrap(), 10));
    drop(receiver);
    sender.send(&gather(1, 0), &COLUMNS, vec![rows(0..10), rows(0..1 << 50)], None).await.unwrap();
    assert_eq!(nodes[0].governor.used_bytes(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_plan_that_comes_after_its_attempt_was_given_up_names_its_node() {
    let nodes = cluster(2);
    drop(nodes[1].attempt());
    assert_eq!(nodes[1].attempt().failed().await.culprit, Some(NodeId(1)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_broken_connection_fails_both_ends_and_never_ends_the_stream() {
    for killed in [0, 1] {
        let (nodes, exchange) = (cluster(2), gather(0, 0));
        let attempts = attempts(&nodes);
        let mut batches = attempts[0].receive(&exchange, &COLUMNS);
        let read = async {
            batches.next().await.unwrap().unwrap();
            nodes[killed].transport.close();
            keys(batches).await
        };
        let (sent, read) = tokio::join!(attempts[1].send(&exchange, &COLUMNS, vec![rows(0..1 << 50)], None), read);
        assert_eq!((sent.unwrap_err().culprit, read.unwrap_err().culprit), (Some(NodeId(0)), Some(NodeId(1))));
        assert_eq!(attempts[0].failed().await.culprit, Some(NodeId(1)));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_paused_receiver_is_blamed_even_after_the_rows_were_queued() {
    let (nodes, paused) = (cluster(2), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    nodes[1].transport.set_address(NodeId(0), paused.local_addr().unwrap());
    let attempt = nodes[1].attempt();
    attempt.send(&gather(0, 0), &COLUMNS, vec![rows(0..40_000)], None).await.unwrap();
    assert_eq!(attempt.failed().await.culprit, Some(NodeId(0)));
}

#[tokio::test]
async fn a_count_that_does_not_agree_is_an_error() {
    for (expected_rows, state) in [(11, SqlState::NODE_UNAVAILABLE), (9, SqlState::INTERNAL_ERROR)] {
        let (nodes, exchange) = (cluster(1), gather(0, 0));
        let attempt = nodes[0].attempt();
        attempt.send(&exchange, &COLUMNS, vec![rows(0..10)], None).await.unwrap();
        attempt.expect(exchange.id, expected_rows, &Deliveries::default()).unwrap();
        assert_eq!(keys(attempt.receive(&exchange, &COLUMNS)).await.unwrap_err().state, state);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn rows_without_columns_keep_their_count() {
    let (nodes, exchange) = (cluster(2), gather(0, 0));
    let attempts = attempts(&nodes);
    let stream = rows(0..100_000).map(|batch| Ok(batch?.project(&[])?)).boxed();
    let sent = attempts[1].send(&exchange, &[], vec![stream], None).await.unwrap();
    attempts[0].expect(exchange.id, sent.counts.of(NodeId(0)), &Deliveries::default()).unwrap();
    let counts: Vec<_> =
        attempts[0].receive(&exchange, &[]).map_ok(|batch| batch.num_rows()).try_collect().await.unwrap();
    assert_eq!(counts.iter().sum::<usize>(), 100_000);
    assert!(counts.iter().all(|&rows| rows < 2 * model::BATCH_ROWS));
}

/// Each sender has every eighth key, so only a root that sorts them all together finds no gaps between them.
#[tokio::test(flavor = "multi_thread")]
async fn a_broadcast_of_several_frames_is_sorted_as_a_whole() {
    const KEYS: i64 = 400_000;
    let (nodes, exchange) = (cluster(8), among_all(1, Route::Broadcast));
    let roomy = |node: &TestNode| Governor::new(8 * POOL_BYTES, node._dir.path().into()).unwrap().account();
    let attempts: Vec<_> =
        nodes.iter().map(|it| it.exchanges.attempt(ATTEMPT, roomy(it), it.assignment.clone())).collect();
    let reads = join_all(attempts.iter().map(|attempt| attempt.receive(&exchange, &[KEY]).try_collect::<Vec<_>>()));
    let sends = async {
        for (attempt, node) in attempts.iter().zip(0..) {
            let keys = Int64Array::from_iter_values((0..KEYS).filter(|&key| remix(key as u64, 0) % 8 == node));
            let batch = RecordBatch::try_new(schema_of([Type::BigInt]), vec![Arc::new(keys)]).unwrap();
            attempt.send(&exchange, &[KEY], vec![stream::iter([Ok(batch)]).boxed()], None).await.unwrap();
        }
        attempts.iter().for_each(|attempt| attempt.expect(exchange.id, KEYS as u64, &Deliveries::default()).unwrap());
    };
    for batches in tokio::join!(sends, reads).1 {
        let batches = batches.unwrap();
        let keys = batches.iter().flat_map(|batch| batch.column(0).as_primitive::<Int64Type>().values().to_vec());
        assert!(is_all(&keys.collect::<Vec<_>>(), KEYS));
    }
    assert!(attempts.iter().filter(|attempt| attempt.received_bytes(exchange.id) < 1000).count() >= 7);
}
