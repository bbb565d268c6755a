//! A drain waits for the snapshots that may read its node, and for no others.

use std::{sync::Arc, time::Duration};

use model::Value;
use parking_lot::Mutex;
use timeouts::LEASE;

use crate::{cluster::Cluster, runner::Runner, scenarios::Scene};

const SNAPSHOT_LASTS: Duration = Duration::from_secs(240);

/// A client that opens its next transaction as soon as the last has ended. Gives the count of those that have ended.
fn keep_a_snapshot_open(cluster: &mut Cluster, machine: usize) -> Arc<Mutex<usize>> {
    let ended = Arc::new(Mutex::new(0));
    let counted = ended.clone();
    cluster.spawn_on(machine, async move |engine| {
        let mut session = engine.session("simulation", "simulation");
        let [begin, read, commit] = &sql::parse("BEGIN; SELECT count(*) FROM a; COMMIT").unwrap()[..] else { panic!() };
        loop {
            for (statement, pause) in
                [(begin, Duration::ZERO), (read, SNAPSHOT_LASTS), (read, Duration::ZERO), (commit, Duration::ZERO)]
            {
                session.execute(statement, &[]).await.map(drop).unwrap();
                tokio::time::sleep(pause).await;
            }
            *counted.lock() += 1;
        }
    });
    ended
}

/// Meanwhile rows are written, and the catalog's leader restarts. With an odd seed, the snapshot ends with its node.
#[test]
fn a_drain_ends_soon_after_its_last_snapshot_although_some_snapshot_is_always_open() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let Scene { mut cluster, mut history } = Scene::new(seed, root, 5);
        let is_drained = |cluster: &mut Cluster| {
            let state = cluster.execute(3, "SELECT state FROM shardline.nodes WHERE node = 'n5'").unwrap();
            state == [[Value::Text("drained".into())]]
        };
        let ended = keep_a_snapshot_open(&mut cluster, 2);
        cluster.run_for(Duration::from_secs(1));
        cluster.execute(3, "DRAIN NODE 'n5'").unwrap();
        for step in 1..8 {
            history.write(&mut cluster, 3);
            cluster.run_for(SNAPSHOT_LASTS / 8);
            assert!(!is_drained(&mut cluster));
            if step == 4 {
                cluster.kill(1);
                cluster.start(1);
                keep_a_snapshot_open(&mut cluster, 4);
            }
        }
        if seed % 2 == 1 {
            cluster.kill(2);
            cluster.start(2);
        } else {
            assert!(cluster.run_until(SNAPSHOT_LASTS / 4, |_| *ended.lock() == 1));
        }
        cluster.run_for(2 * LEASE);
        assert!(is_drained(&mut cluster));
        cluster.kill(5);
        history.read(&mut cluster, 3);
        cluster.run_for(LEASE);
        history.check();
    });
}
