//! A statement's waits do not add up beyond the promise, and its time in the queue does not use up its retries.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
    time::Duration,
};

use catalog::Class;
use futures::future::join_all;
use model::{SqlState, Value};
use session::Engine;
use tokio::time::{sleep, timeout};

use crate::{cluster::Cluster, history::History, runner::Runner, scenarios::Scene};

/// That of the statements which are to queue. Another user's would be let past.
const USER: &str = "simulation";

/// A COMMIT whose rows another transaction has come near makes several calls to the catalog. Its node is cut off for
/// most of the deadline, gets through for a moment, and is cut off again. That moment ends after each call in turn.
#[test]
fn a_commit_whose_calls_each_wait_for_the_catalog_is_answered_in_time() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 5);
        cluster.execute(1, "CREATE TABLE t AS SELECT 1 AS k, n FROM generate_series(1, 1000) n").unwrap();
        cluster.network().longest_delay = Duration::from_millis(40);
        let (mut outcomes, mut longest) = (BTreeSet::new(), Duration::ZERO);
        for round in 0..12 {
            cluster.holds_commits.send_replace(true);
            let commit =
                cluster.submit(5, &format!("BEGIN; DELETE FROM t WHERE n IN ({round}, 900 + {round}); COMMIT"));
            cluster.run_for(Duration::from_secs(2));
            cluster.execute(1, &format!("DELETE FROM t WHERE n = 500 + {round}")).unwrap();

            cluster.isolate(&[5]);
            cluster.holds_commits.send_replace(false);
            let sent = cluster.now();
            cluster.run_for(Duration::from_secs(14));
            cluster.heal();
            cluster.run_for(Duration::from_millis(100 * round));
            cluster.isolate(&[5]);
            let outcome = cluster.await_reply(&commit).err().map(|error| error.state);
            let wait = cluster.now() - sent;
            assert!(wait < timeouts::PROMISED_ERROR, "{outcome:?} came after {wait:?}");
            assert!([None, Some(SqlState::COMPLETION_UNKNOWN)].contains(&outcome), "{outcome:?}");
            outcomes.insert(outcome.is_none());
            longest = longest.max(wait);
            cluster.heal();
            cluster.run_for(Duration::from_secs(12));
        }
        assert_eq!(outcomes.len(), 2, "the moments should span the whole commit");
        cluster.note(format_args!("the longest wait was {longest:.2?}"));
    });
}

/// The frontends commit at the end of a batch, after the statement has returned. Its node is cut off for most of the
/// statement's deadline, and again as soon as the statement has got through.
#[test]
fn a_commit_at_the_end_of_a_batch_shares_the_deadline_of_its_statement() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 5);
        let (has_run, has_ended) = (Arc::new(OnceLock::new()), Arc::new(OnceLock::new()));
        let (ran, ended, sent) = (has_run.clone(), has_ended.clone(), cluster.now());
        cluster.isolate(&[5]);
        cluster.spawn_on(5, async move |node| {
            let mut session = node.session(USER, "simulation");
            session.start_batch();
            session.execute(&sql::parse("CREATE VIEW v AS SELECT 1").unwrap()[0], &[]).await.unwrap();
            ran.set(()).unwrap();
            sleep(Duration::from_millis(10)).await;
            ended.set(session.end_batch().await).unwrap();
        });
        cluster.run_for(Duration::from_secs(14));
        cluster.heal();
        assert!(cluster.run_until(timeouts::STALL_LIMIT, |_| has_run.get().is_some()));
        cluster.isolate(&[5]);
        assert!(cluster.run_until(timeouts::PROMISED_ERROR, |_| has_ended.get().is_some()));
        assert_eq!(has_ended.get().unwrap().as_ref().unwrap_err().state, SqlState::COMPLETION_UNKNOWN);
        assert!(cluster.now() - sent < timeouts::PROMISED_ERROR, "it took {:?}", cluster.now() - sent);
    });
}

/// Claims more tickets of the class than there are, so that statements queue until `time` is over.
async fn fill_queue(node: &Engine, class: Class, time: Duration) {
    let hold = async || {
        let _ticket = node.catalog().ticket(catalog::Claim::new(USER, class, class == Class::Short)).await;
        sleep(time).await;
    };
    let _ = timeout(time, join_all((0..100).map(|_| hold()))).await;
}

/// Leaves one short ticket free for a moment. Whoever takes it is the latest holder, and must give way if it overstays.
async fn crowd_short_tickets(node: Arc<Engine>) {
    let mut held = Vec::new();
    while let Ok(ticket) =
        timeout(Duration::from_millis(100), node.catalog().ticket(catalog::Claim::new(USER, Class::Short, true))).await
    {
        held.push(ticket);
    }
    held.pop();
    sleep(Duration::from_secs(3)).await;
    fill_queue(&node, Class::Short, Duration::from_secs(10)).await;
}

#[test]
fn a_statement_that_fails_queues_and_fails_again_goes_on_while_replicas_remain() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let mut scene = Scene::new(seed, root, 7);
        let Scene { cluster, history } = &mut scene;
        cluster.spawn_on(1, async |node| fill_queue(&node, Class::Heavy, 3 * timeouts::STALL_LIMIT).await);
        cluster.spawn_on(1, crowd_short_tickets);
        cluster.run_for(Duration::from_secs(1));
        cluster.set_paused(6, true);
        let read = history.read(cluster, 2);
        assert!(cluster.run_until(timeouts::PROMISED_DELAY, |cluster| !cluster.suspected_by(2).is_empty()));
        // The second attempt waits for node 7, overstays among the short statements, and queues among the heavy ones.
        cluster.set_paused(7, true);

        cluster.await_reply(&read).unwrap();
        let queued = "SELECT attempts FROM shardline.queries WHERE queued_seconds > 40";
        assert_eq!(cluster.execute(2, queued).unwrap(), [[Value::Int(4)]], "it should fail before and after the queue");
        scene.succeeds(History::read, 3);
    });
}

/// One node has missed a commit, and no voter can read its disk to tell it. So no probe of its own stalls, and it answers
/// every ping. It must itself leave the stage to other replicas.
#[test]
fn a_node_that_cannot_get_a_stages_version_gives_way_to_other_replicas() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let Scene { mut cluster, mut history } = Scene::new(seed, root, 7);
        let others = cluster.execute(1, "SELECT substr(node, 2)::int FROM shardline.nodes WHERE NOT is_voter").unwrap();
        let [client, behind] = [0, 1].map(|at| if let Value::Int(n) = others[at][0] { n as usize } else { panic!() });
        cluster.set_paused(behind, true);
        cluster.execute(client, "CREATE VIEW v AS SELECT 1").unwrap();
        cluster.run_for(Duration::from_millis(100));
        cluster.machines_but(&[client, behind]).into_iter().for_each(|voter| cluster.set_disk_hung(voter, true));
        cluster.set_paused(behind, false);

        let (sent, read) = (cluster.now(), history.read(&mut cluster, client));
        cluster.await_reply(&read).unwrap();
        let wait = cluster.now() - sent;
        assert!(wait.abs_diff(timeouts::STAGE_CATCH_UP) < Duration::from_secs(1), "it took {wait:?}");
        history.check();
    });
}
