//! A leader of the catalog that still works, but slowly. None of its probes stalls, and nobody finds it silent.

use std::time::Duration;

use timeouts::{PROMISED_AVOIDANCE, PROMISED_DELAY};

use crate::{history::History, known_bug, runner::Runner, scenarios::Scene};

/// Its packets leave 0.9 seconds late, or its disk takes 1.5 seconds for any work.
#[test]
fn a_leader_that_is_slow_is_replaced() {
    Runner::new(0..2).expect_no_failure(|seed, root| {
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
        known_bug::may_show("statements go around a slow leader within 10 seconds", were_prompt);
    });
}
