//! A leader of the catalog that still works, but slowly. It gets no verdict, and nobody finds it silent.

use std::time::Duration;

use rand::Rng;
use timeouts::{PROMISED_AVOIDANCE, PROMISED_DELAY, PROMISED_ERROR};

use crate::{cluster::Cluster, history::History, known_bug, runner::Runner, scenarios::Scene};

/// Its packets leave 0.9 seconds late, or its disk takes 1.5 seconds for any work.
#[test]
fn a_leader_that_is_slow_is_replaced() {
    Runner::new(0..4).expect_no_failure(|seed, root| {
        let Scene { mut cluster, mut history } = Scene::new(seed, root, 5);
        let (struck, mut sent, is_disk_slow) = (cluster.now(), Vec::new(), seed % 2 == 1);
        cluster.network().late = (!is_disk_slow).then_some((1, Duration::from_millis(900)));
        for turn in 0..60 {
            if turn < 40 {
                let send = [History::read, History::write][turn / 4 % 2];
                sent.push((cluster.now(), send(&mut history, &mut cluster, 2 + turn % 4)));
            }
            cluster.set_disk_hung(1, is_disk_slow && turn % 3 != 0);
            cluster.run_for(Duration::from_millis(2));
            cluster.set_disk_hung(1, is_disk_slow);
            cluster.run_for(Duration::from_millis(500));
        }
        history.check();
        let were_prompt = sent.iter().all(|(sent, reply)| {
            let due = (struck + PROMISED_AVOIDANCE).max(*sent + PROMISED_DELAY);
            reply.get().is_some_and(|(ended, outcome)| outcome.is_ok() && *ended <= due)
        });
        assert!(were_prompt, "statements did not go around a slow leader in 10 seconds");
    });
}

/// It runs for 2 ms in every 700. Each of the others stands still for three quarters of the time, in stops of 100 to 700 ms.
#[test]
fn a_leader_that_is_starved_among_overloaded_peers_is_replaced() {
    Runner::new(11..12).expect_no_failure(|seed, root| {
        let Scene { mut cluster, mut history } = Scene::new(seed, root, 5);
        let (struck, others, mut sent) = (cluster.now() + PROMISED_AVOIDANCE, cluster.machines_but(&[1]), Vec::new());
        while cluster.now() < struck + PROMISED_ERROR {
            let is_starved = cluster.now() >= struck;
            if is_starved && cluster.now() < struck + PROMISED_AVOIDANCE {
                let send = [History::read, History::write][sent.len() / 4 % 2];
                sent.push((cluster.now(), send(&mut history, &mut cluster, others[sent.len() % 4])));
            }
            cluster.set_paused(1, is_starved);
            for _ in 0..7 {
                for &machine in &others {
                    let is_stopped = cluster.random.random_bool(0.75);
                    cluster.set_paused(machine, is_stopped);
                }
                cluster.run_for(Duration::from_millis(100));
            }
            cluster.machines().into_iter().for_each(|machine| cluster.set_paused(machine, false));
            cluster.run_for(Duration::from_millis(2));
        }
        cluster.run_for(PROMISED_ERROR);
        history.check();
        let ends = sent.iter().map(|(sent, reply)| reply.get().unwrap_or_else(|| panic!("no answer since {sent:?}")).0);
        let latest = ends.max().unwrap() - struck;
        cluster.note(format_args!("statements were held up until {latest:.2?} after the fault"));
        let has_succeeded = sent.iter().all(|(_, reply)| reply.get().is_some_and(|(_, outcome)| outcome.is_ok()));
        let were_prompt = has_succeeded && latest <= PROMISED_AVOIDANCE + PROMISED_DELAY;
        known_bug::may_show("statements go around a starved leader within 10 seconds under overload", were_prompt);
    });
}

/// Every disk takes a second for any work.
#[test]
fn a_cluster_on_slow_disks_is_founded_within_a_minute() {
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let mut cluster = Cluster::found(seed, root, 1);
        let others = [(); 4].map(|()| cluster.add_machine());
        others.into_iter().for_each(|machine| cluster.join(machine, [1]));
        for _ in 0..60 {
            for (is_hung, lasts) in [(true, Duration::from_secs(1)), (false, Duration::from_micros(100))] {
                cluster.machines().into_iter().for_each(|machine| cluster.set_disk_hung(machine, is_hung));
                cluster.run_for(lasts);
            }
        }
        known_bug::may_show("all nodes are up", others.into_iter().all(|machine| cluster.is_up(machine)));
    });
}

/// Every disk takes this long for any work. Says whether eight writes that are sent together all succeed.
fn writes_succeed_on_slow_disks(seed: u64, root: &std::path::Path, delay: Duration) -> bool {
    let Scene { mut cluster, .. } = Scene::new(seed, root, 3);
    let mut sent = Vec::new();
    for turn in 0..30 {
        let views = match turn {
            0 => 0..1,
            10 => 1..9,
            _ => 0..0,
        };
        sent.extend(views.map(|view| cluster.submit(1 + view % 3, &format!("CREATE VIEW v{view} AS SELECT 1"))));
        for (is_hung, lasts) in [(true, delay), (false, Duration::from_micros(100))] {
            cluster.machines().into_iter().for_each(|machine| cluster.set_disk_hung(machine, is_hung));
            cluster.run_for(lasts);
        }
    }
    cluster.run_for(PROMISED_ERROR);
    sent[1..].iter().all(|reply| reply.get().expect("it still waits").1.is_ok())
}

#[test]
fn writes_wait_for_voters_whose_disks_are_slow() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
        let delay = Duration::from_millis([1700, 6000][seed as usize % 2]);
        let have_succeeded = writes_succeed_on_slow_disks(seed, root, delay);
        known_bug::shows("writes succeed while a majority of voters makes progress", have_succeeded);
    });
}
