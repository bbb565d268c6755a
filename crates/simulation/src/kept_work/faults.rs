//! Kept work under other faults than a death, and in the builds of derived tables.

use std::time::Duration;

use super::{Scene, assert_little_is_repeated, bring_back, calm, kill_at_every_step, run, scene};
use crate::{cluster::Cluster, runner::Runner};

/// Each fault is met at so many moments of a statement.
const MOMENTS: u32 = 6;

#[derive(Clone, Copy, Debug)]
enum Fault {
    PowerLoss,
    Pause,
    /// The node runs a tenth of the time.
    Stutter,
    HungDisk,
    NoNewFiles,
    Sigterm,
}

impl Fault {
    /// It lasts until the statement has ended.
    fn inflict(self, cluster: &mut Cluster, machine: usize, has_ended: &dyn Fn() -> bool) {
        match self {
            Self::PowerLoss => cluster.cut_power(machine),
            Self::Pause => cluster.set_paused(machine, true),
            Self::HungDisk => cluster.set_disk_hung(machine, true),
            Self::NoNewFiles => cluster.refuse_new_files(machine),
            Self::Sigterm => cluster.give_notice(machine),
            Self::Stutter => {
                while !has_ended() {
                    for (is_paused, millis) in [(true, 450), (false, 50)] {
                        cluster.set_paused(machine, is_paused);
                        cluster.run_for(Duration::from_millis(millis));
                    }
                }
            }
        }
    }

    /// What it may add to a statement's time: the promised time until others go around such a node.
    fn most_delay(self) -> Duration {
        match self {
            Self::Sigterm | Self::NoNewFiles => Duration::from_secs(1),
            Self::PowerLoss | Self::Pause => timeouts::PROMISED_DELAY,
            Self::HungDisk | Self::Stutter => timeouts::PROMISED_AVOIDANCE,
        }
    }
}

fn meet(fault: Fault, seed: u64, root: &std::path::Path) {
    // A query, a CREATE TABLE AS, an UPDATE and a MERGE.
    let (mut cluster, scene) = (Cluster::found(seed, root, 7), scene(seed % 4));
    // A statement of under a second stays on a node that is stopping.
    if let Fault::Sigterm = fault {
        cluster.network().longest_delay = Duration::from_millis(50);
    }
    let calm = calm(&mut cluster, &scene);
    let with_fault = |moment: u32| {
        let machine = 2 + moment as usize;
        let ran = run(&mut cluster, &scene, |cluster, has_ended| {
            cluster.run_for(calm.took * moment / MOMENTS);
            fault.inflict(cluster, machine, has_ended);
        });
        assert_eq!(ran.rows, calm.rows, "{fault:?} at moment {moment}");
        cluster.note(format_args!(
            "{fault:?} at moment {moment}: {:?} for {:?}, {} attempts, {} waves for {}",
            ran.took, calm.took, ran.attempts, ran.waves, calm.waves
        ));
        cluster.kill(machine);
        if let Fault::NoNewFiles = fault {
            cluster.allow_new_files(machine);
        }
        bring_back(&mut cluster, &[machine]);
        ran
    };
    let runs = Vec::from_iter((0..MOMENTS).map(with_fault));
    assert_little_is_repeated(&calm, &runs);
    // In virtual time no turn is slow, so a node that stutters is waited for.
    let has_moved = runs.iter().filter(|ran| ran.attempts > 1).count() > runs.len() / 2;
    assert!(has_moved || matches!(fault, Fault::Stutter), "most faults were never met");
    let times = Vec::from_iter(runs.iter().map(|ran| ran.took));
    assert!(times.iter().all(|&took| took <= 2 * calm.took + fault.most_delay()), "{:?} became {times:?}", calm.took);
}

#[test]
fn a_node_that_falls_silent_costs_only_the_time_to_notice_it() {
    Runner::new(0..2)
        .expect_no_failure(|seed, root| meet([Fault::PowerLoss, Fault::Pause][seed as usize % 2], seed, root));
}

#[test]
fn a_node_that_runs_a_tenth_of_the_time_loses_no_work() {
    Runner::new(1..2).expect_no_failure(|seed, root| meet(Fault::Stutter, seed, root));
}

#[test]
fn a_disk_that_hangs_loses_no_work() {
    Runner::new(1..3).expect_no_failure(|seed, root| meet(Fault::HungDisk, seed, root));
}

#[test]
fn a_disk_that_refuses_segments_loses_no_work() {
    Runner::new(1..3).expect_no_failure(|seed, root| meet(Fault::NoNewFiles, seed, root));
}

#[test]
fn a_node_that_is_stopping_loses_no_work() {
    Runner::new(1..2).expect_no_failure(|seed, root| meet(Fault::Sigterm, seed, root));
}

#[test]
fn a_node_dies_at_every_step_of_the_build_of_a_derived_table() {
    const SUMS: &str = "SET shardline.reuse = always; SELECT c.region, i.qty, count(*), sum(i.id)
        FROM items i JOIN orders o ON o.code = i.code JOIN customers c ON c.id = o.customer GROUP BY 1, 2 ORDER BY 1, 2";
    Runner::new(0..1).expect_no_failure(|seed, root| {
        let (_, query) = SUMS.split_once("; ").unwrap();
        let statement = format!("CREATE DERIVED TABLE sums AS {}", query.trim_end_matches("ORDER BY 1, 2"));
        let (mut cluster, scene) = (
            Cluster::found(seed, root, 6),
            Scene { before: "DROP DERIVED TABLE IF EXISTS sums", statement, after: SUMS },
        );
        let (calm, runs) = kill_at_every_step(&mut cluster, &scene, |moment| vec![2 + moment as usize % 5]);
        assert_little_is_repeated(&calm, &runs);
        assert_eq!(cluster.execute(1, &format!("SET shardline.reuse = off; {query}")).unwrap(), calm.rows);
        let plan = cluster.execute(1, &format!("SET shardline.reuse = always; EXPLAIN {query}")).unwrap();
        assert!(format!("{plan:?}").contains("sums"), "{plan:?}");
    });
}
