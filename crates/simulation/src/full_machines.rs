//! Machines whose cores are full of other work. No work takes virtual time, so the tests say how busy each is.

use std::{collections::BTreeMap, time::Duration};

use model::Value;
use parking_lot::Mutex;
use rand::Rng;
use server::CoreTimes;

use crate::{
    cluster::{Cluster, PATIENCE},
    runner::Runner,
};

/// Each of these machines has an IP address of its own, and tells how busy its cores are.
static BUSY_PERCENTS: Mutex<BTreeMap<usize, u64>> = Mutex::new(BTreeMap::new());

pub fn own_host(machine: usize) -> u8 {
    if BUSY_PERCENTS.lock().contains_key(&machine) { machine as u8 } else { 0 }
}

pub fn gauge(machine: usize) -> Option<Box<dyn Fn() -> Option<CoreTimes> + Send + Sync>> {
    let times = Mutex::new(CoreTimes::default());
    let read = move || {
        let (busy, mut times) = (BUSY_PERCENTS.lock()[&machine], times.lock());
        *times = CoreTimes { busy: times.busy + busy, idle: times.idle + 100 - busy };
        Some(*times)
    };
    (own_host(machine) > 0).then(|| Box::new(read) as _)
}

const JOIN: &str = "SELECT sum(s.id + c.id) FROM sales s JOIN customers c ON c.id = s.customer";
const SUM: i64 = 2000 * 2001 / 2 + 20 * 4950;

fn shop(seed: u64, root: &std::path::Path, machines: usize) -> Cluster {
    BUSY_PERCENTS.lock().extend((1..=machines).map(|machine| (machine, 40)));
    let mut cluster = Cluster::found(seed, root, machines);
    let tables =
        "CREATE TABLE sales AS SELECT n AS id, n % 100 AS customer FROM generate_series(1, 2000) n DISTRIBUTED BY (id);
        CREATE TABLE customers AS SELECT n AS id FROM generate_series(0, 99) n DISTRIBUTED BY (id)";
    cluster.execute(1, tables).unwrap();
    cluster
}

/// Checks the answer.
fn join(cluster: &mut Cluster, strategy: &str) {
    let settings = "SET shardline.reuse = off; SET shardline.without = point_lookups; SET shardline.join_strategy";
    let rows = cluster.execute(1, &format!("{settings} = {strategy}; {JOIN}")).unwrap();
    assert_eq!(rows, [[Value::Int(SUM)]]);
    cluster.run_for(Duration::from_millis(200));
}

/// Joins until one runs on so many nodes, in one attempt.
fn join_until_on(cluster: &mut Cluster, nodes: usize) {
    let last = format!(
        "SELECT nodes || '|' || attempts FROM shardline.queries WHERE query = '{JOIN}' ORDER BY started_at DESC LIMIT 1"
    );
    let end = cluster.now() + PATIENCE;
    while cluster.execute(1, &last).unwrap() != [[Value::Text(format!("{nodes}|1"))]] {
        assert!(cluster.now() < end, "no join runs on {nodes} nodes");
        join(cluster, "shuffle");
    }
}

#[test]
fn queries_leave_a_full_machine_and_come_back_when_it_has_room() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut cluster = shop(seed, root, 8);
        join_until_on(&mut cluster, 8);
        BUSY_PERCENTS.lock().insert(6, 100);
        join_until_on(&mut cluster, 7);
        let troubles = "SELECT node FROM shardline.nodes WHERE state <> 'up' OR reason IS NOT NULL";
        assert_eq!(cluster.execute(1, troubles).unwrap(), [[]; 0]);
        BUSY_PERCENTS.lock().insert(6, 40);
        join_until_on(&mut cluster, 8);
    });
}

/// On 24 machines the queries run within replica groups, whenever no node is avoided.
#[test]
fn joins_are_exact_while_machines_fill_and_nodes_die() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let machines = [9, 24][seed as usize % 2];
        let mut cluster = shop(seed, root, machines);
        for _ in 0..4 {
            let [full, other, victim] = [(); 3].map(|()| cluster.random.random_range(2..=machines));
            let busy = |machine| if [full, other].contains(&machine) { 100 } else { 40 };
            BUSY_PERCENTS.lock().extend((1..=machines).map(|machine| (machine, busy(machine))));
            for round in 0..60 {
                if round == 40 {
                    cluster.kill(victim);
                }
                join(&mut cluster, ["auto", "shuffle", "broadcast"][round % 3]);
            }
            cluster.start(victim);
        }
    });
}

#[test]
fn short_queries_in_replica_groups_get_the_tickets_of_all_three() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 27);
        let voters = cluster.machines_with_ids(&cluster.voters_known_to(1));
        let readers = Vec::from_iter((3..=27).filter(|machine| !voters.contains(machine)));
        let table = |name| format!("CREATE TABLE {name} AS SELECT n FROM generate_series(1, 3000) n");
        cluster.execute(1, &format!("{}; {}; ANALYZE", table("t1"), table("t2"))).unwrap();
        let [in_groups, on_all_nodes] = [(1, "point_lookups"), (2, "point_lookups, replica_groups")].map(|(client, without)| {
            let text = format!("SET shardline.reuse = off; SET shardline.without = '{without}'; SELECT max(n) FROM t{client}");
            // Queries wait for these nodes, for less time than it takes to blame them.
            readers.iter().for_each(|&machine| cluster.set_paused(machine, true));
            let replies = [(); 150].map(|()| cluster.submit(client, &text));
            cluster.run_for(Duration::from_millis(2300));
            readers.iter().for_each(|&machine| cluster.set_paused(machine, false));
            replies.iter().for_each(|reply| assert_eq!(cluster.await_reply(reply).unwrap(), [[Value::Int(3000)]]));
            cluster.run_for(Duration::from_secs(5));
            let admitted = format!(
                "SELECT 1 FROM shardline.queries WHERE node = 'n{client}' AND query LIKE 'SELECT max%' AND queued_seconds < 2.2"
            );
            cluster.execute(client, &admitted).unwrap().len()
        });
        assert!(on_all_nodes > 0 && in_groups >= 2 * on_all_nodes, "{in_groups} in groups, {on_all_nodes} on all nodes");
    });
}
