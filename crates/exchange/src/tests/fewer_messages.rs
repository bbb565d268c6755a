//! Rows that travel with their counts, or through a grid.

use model::plan::{Exceptions, Hop};

use super::*;
use crate::{CountingTree, Sent};

const TREE: Option<CountingTree> = Some(CountingTree { root: NodeId(0), depth: 1 });

/// Node `i` sends `sizes[i]` keys of its own. Gives the bytes that were piggybacked, and each node's keys.
async fn run_with(
    tree: Option<CountingTree>,
    nodes: &[TestNode],
    attempts: &[Attempt],
    exchange: &Exchange,
    sizes: &[i64],
) -> (usize, Vec<Vec<i64>>) {
    let receivers =
        || exchange.receivers.resolve(&nodes[0].assignment).iter().map(|&node| (node, &attempts[node.0 as usize]));
    let reads = join_all(receivers().map(|(_, attempt)| keys(attempt.receive(exchange, &COLUMNS))));
    let send = async {
        let (mut sent, mut start) = (Sent::default(), 0);
        for (attempt, size) in attempts.iter().zip(sizes) {
            sent.merge(attempt.send(exchange, &COLUMNS, vec![rows(start..start + size)], tree).await.unwrap());
            start += size;
        }
        let bytes = sent.piggybacked_bytes();
        let (totals, deliveries) = attempts[0].totals(exchange, &COLUMNS, sent).unwrap();
        for (node, attempt) in receivers() {
            attempt.expect(exchange.id, totals.of(node), &deliveries.among(&[node])).unwrap();
        }
        bytes
    };
    let (bytes, reads) = tokio::join!(send, reads);
    let mut all = vec![Vec::new(); nodes.len()];
    receivers().zip(reads).for_each(|((node, _), keys)| all[node.0 as usize] = keys.unwrap());
    (bytes, all)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn piggybacked_rows_reach_the_same_receivers_as_others_and_take_no_message() {
    let nodes = cluster(8);
    let attempts = attempts(&nodes);
    let routes = [Route::Broadcast, Route::Spread(vec![KEY]), Route::ToShards(vec![KEY])];
    let exchanges = routes.map(|route| among_all(0, route)).into_iter().chain([gather(0, 0), gather(0, 5)]);
    for (exchange, first_id) in exchanges.zip((0_u16..).step_by(4)) {
        let numbered = |id| Exchange { id: ExchangeId(first_id + id), ..exchange.clone() };
        // In the second case some senders have too many.
        for (id, sizes) in [(0, [9, 0, 1, 30, 0, 0, 20, 20]), (2, [9, 49_960, 1, 30, 0, 0, 30_000, 0])] {
            let (bytes, reads) = run_with(TREE, &nodes, &attempts, &numbered(id), &sizes).await;
            assert!((100..1000).contains(&bytes), "{bytes} in {exchange:?}");
            assert!((0, reads) == run_with(None, &nodes, &attempts, &numbered(id + 1), &sizes).await, "{exchange:?}");
        }
        assert!(attempts.iter().all(|attempt| attempt.received_bytes(numbered(0).id) == 0));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_broadcast_that_is_large_once_merged_goes_through_the_relays() {
    let (nodes, exchange) = (cluster(8), among_all(0, Route::Broadcast));
    let attempts = attempts(&nodes);
    let (bytes, reads) = run_with(TREE, &nodes, &attempts, &exchange, &[800; 8]).await;
    assert!(bytes > 6400 * 8 && reads.iter().all(|keys| is_all(keys, 6400)));
    assert_eq!(attempts.iter().filter(|attempt| attempt.received_bytes(exchange.id) > 0).count(), 7);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn what_is_piggybacked_is_bounded_over_all_attempts_and_counted_at_the_root() {
    let (nodes, exchange) = (cluster(8), gather(0, 0));
    let send = async |query| {
        let id = AttemptId { query: QueryId(query), number: 0 };
        let attempt = nodes[1].exchanges.attempt(id, nodes[1].account.clone(), nodes[1].assignment.clone());
        (attempt.send(&exchange, &COLUMNS, vec![rows(0..800)], TREE).await.unwrap(), attempt)
    };
    let running = join_all((100..300).map(send)).await;
    let bytes: usize = running.iter().map(|(sent, _)| sent.piggybacked_bytes()).sum();
    assert!((3 << 20..=4 << 20).contains(&(bytes * nodes.len())), "{bytes}");
    drop(running);
    let (mut sent, _attempt) = send(300).await;
    sent.piggybacked.pop().expect("the allowance is back");
    assert_eq!(nodes[0].attempt().totals(&exchange, &COLUMNS, sent).unwrap_err().state, SqlState::INTERNAL_ERROR);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn two_hops_bring_rows_where_one_does_and_each_relay_has_rows_for_its_own_group_only() {
    // The last group is not full.
    let nodes = cluster(8);
    let attempts = attempts(&nodes);
    let hop = |id, hop| Exchange {
        exceptions: Exceptions { hop, ..Default::default() },
        ..among_all(id, Route::ToShards(vec![KEY]))
    };
    let direct = run(&attempts, &hop(0, Hop::Only), 5000).await;
    for (relay, keys) in run(&attempts, &hop(1, Hop::First { width: 3 }), 5000).await.iter().enumerate() {
        let group = direct.chunks(3).nth(relay / 3).unwrap();
        assert!(keys.len() > 2500 && keys.iter().all(|key| group.iter().any(|own| own.binary_search(key).is_ok())));
    }

    let (first, second) = (hop(2, Hop::First { width: 3 }), hop(3, Hop::Second { width: 3 }));
    let pass_on = async {
        let sends = attempts.iter().map(|it| it.send(&second, &COLUMNS, it.receive_in(&first, &COLUMNS, 2), None));
        let mut total = RowCounts::default();
        join_all(sends).await.into_iter().for_each(|sent| total.merge(&sent.unwrap().counts));
        for (attempt, node) in attempts.iter().zip(0..) {
            attempt.expect(second.id, total.of(NodeId(node)), &Deliveries::default()).unwrap();
        }
    };
    let reads = join_all(attempts.iter().map(|attempt| keys(attempt.receive(&second, &COLUMNS))));
    let (sent, (), reads) = tokio::join!(send_all(&attempts, &first, 5000), pass_on, reads);
    assert!(sent.is_ok() && reads.into_iter().map(Result::unwrap).eq(direct));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn workers_share_the_frames_and_one_that_pauses_holds_up_no_other() {
    let (nodes, exchange) = (cluster(2), gather(0, 0));
    let attempts = attempts(&nodes);
    let mut workers = attempts[0].receive_in(&exchange, &COLUMNS, 3);
    let read = async {
        let mut paused = workers.remove(0);
        let first = paused.next().await.unwrap();
        let mut parts = join_all(workers.drain(..).map(keys)).await;
        parts.push(keys(stream::iter([first]).chain(paused).boxed()).await);
        parts.into_iter().flat_map(Result::unwrap).collect::<Vec<_>>()
    };
    let (sent, mut all) = tokio::join!(send_all(&attempts, &exchange, 500_000), read);
    all.sort_unstable();
    assert!(sent.is_ok() && is_all(&all, 1_000_000));
}
