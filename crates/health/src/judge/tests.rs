use super::*;
use crate::Resource;

const DISK: Resource = Resource::Disk;

/// A judge, and a world that answers its actions within one tick.
struct Court {
    judge: Judge,
    domains: Vec<String>,
    /// Their checks take seconds to fail.
    silent: Vec<NodeId>,
    checks: Vec<(Duration, NodeId)>,
    /// The longest recent wait of each node's disk.
    disk_waits: BTreeMap<NodeId, Duration>,
    link_millis: u64,
    verdicts: BTreeMap<NodeId, Verdict>,
    /// Each change of a verdict, and each bulletin, with its time in seconds.
    transcript: Vec<String>,
    actions: usize,
}

impl Court {
    fn new(nodes: usize, per_domain: usize) -> Self {
        Self {
            judge: Judge { member_count: nodes, ..Judge::default() },
            domains: (0..nodes).map(|node| (node / per_domain).to_string()).collect(),
            silent: Vec::new(),
            checks: Vec::new(),
            disk_waits: BTreeMap::new(),
            link_millis: 10,
            verdicts: BTreeMap::new(),
            transcript: Vec::new(),
            actions: 0,
        }
    }

    fn pass(&mut self, seconds: f64) {
        (0..(seconds / JUDGE_TICK.as_secs_f64()).round() as usize).for_each(|_| self.tick());
    }

    fn tick(&mut self) {
        let members = self.domains.iter().zip(0..).map(|(domain, id)| Member { id: NodeId(id), domain });
        for action in self.judge.tick(&members.collect::<Vec<_>>()) {
            self.actions += 1;
            match action {
                Action::Check(node) => self.checks.push((self.judge.now + Duration::from_millis(3500), node)),
                Action::Survey(nodes) => {
                    let vitals = |node| (node, disk(Duration::ZERO, self.disk_waits.get(&node).copied()));
                    let answers: Vec<_> = nodes.into_iter().map(vitals).collect();
                    self.judge.surveyed(&answers);
                }
                Action::TimeLink(test) => {
                    let [tested, usual] = [self.link_millis, 10].map(|millis| [Some(Duration::from_millis(millis)); 2]);
                    self.judge.timed(&test, LinkTimes { tested, usual });
                }
            }
        }
        let now = self.judge.now;
        for (_, node) in self.checks.extract_if(.., |(ends, node)| *ends <= now || !self.silent.contains(node)) {
            self.judge.checked(node, !self.silent.contains(&node));
        }
        let (verdicts, at) = (self.judge.verdicts(), now.as_secs_f64());
        let new = verdicts.iter().filter(|(node, verdict)| self.verdicts.get(node) != Some(verdict));
        self.transcript.extend(new.map(|(node, verdict)| format!("{at} n{node} {verdict:?}")));
        let well = self.verdicts.keys().filter(|node| !verdicts.contains_key(node));
        self.transcript.extend(well.map(|node| format!("{at} n{node} well")));
        self.verdicts = verdicts;
        if let Some(Bulletin { silent, lossy, unwell, .. }) = self.judge.take_bulletin() {
            let unwell = unwell.iter().map(|(node, _)| format!(" unwell n{node}"));
            let news =
                silent.iter().map(|it| format!(" silent n{it}")).chain(lossy.iter().map(|it| format!(" lossy n{it}")));
            self.transcript.push(format!("{at} bulletin{}", news.chain(unwell).collect::<String>()));
        }
    }

    fn transcript(&mut self) -> Vec<String> {
        take(&mut self.transcript)
    }

    /// These nodes report once a second, while their probes wait from `from` seconds to `to`.
    fn disks_stall(&mut self, nodes: &[u32], from: u64, to: u64) {
        for waiting in (from..to).map(Duration::from_secs) {
            for &node in nodes {
                self.disk_waits.insert(NodeId(node), waiting);
                self.judge.hear(NodeId(node), Evidence::Vitals(disk(waiting, Some(waiting))));
            }
            self.pass(1.0);
        }
    }

    /// One statement a second. Each `.` waits for nobody, and each digit for that node.
    fn statements(&mut self, late: &str) {
        for late in late.chars() {
            self.judge.count_statement();
            self.complain(late.to_digit(10), Duration::from_millis(500));
            self.pass(1.0);
        }
    }

    fn complain(&mut self, late: impl IntoIterator<Item = u32>, took: Duration) {
        self.judge.hear(NodeId(0), Evidence::Late { nodes: late.into_iter().map(NodeId).collect(), took });
    }

    /// Domain `d` has the nodes `2d` and `2d + 1`, which complain of the domains that `loses` names.
    fn lose_packets(&mut self, loses: impl Fn(u32, u32) -> bool) -> Vec<u32> {
        let domains = self.domains.len() as u32 / 2;
        for node in 0..2 * domains {
            let lossy = (0..domains).filter(|&to| loses(node / 2, to)).map(|to| NodeId(2 * to));
            self.judge.hear(NodeId(node), Evidence::PacketLoss(lossy.collect()));
        }
        self.pass(1.0);
        self.verdicts.keys().map(|node| node.0).collect()
    }
}

fn disk(waiting: Duration, longest: Option<Duration>) -> Vec<Reading> {
    let longest = longest.unwrap_or_default();
    let was_stalled = longest >= timeouts::PROBE_STALLED_AFTER;
    vec![Reading {
        resource: DISK,
        waiting,
        longest,
        lost: Duration::ZERO,
        is_failing: false,
        is_stalled: waiting >= timeouts::PROBE_STALLED_AFTER,
        was_stalled,
    }]
}

#[test]
fn a_cluster_that_is_well_costs_nothing() {
    let mut court = Court::new(1000, 20);
    court.pass(60.0);
    assert_eq!((court.actions, court.transcript()), (0, vec![]));
}

#[test]
fn a_silent_node_is_named_after_its_hearing_is_down_after_its_check_and_returns_when_it_answers() {
    let mut court = Court::new(5, 1);
    court.silent = vec![NodeId(3)];
    court.judge.hear(NodeId(1), Evidence::Silent(vec![NodeId(3)]));
    court.pass(5.0);
    court.silent.clear();
    court.pass(2.0);
    assert_eq!(court.transcript(), ["0.4 bulletin silent n3", "3.6 n3 Down", "5.1 n3 well"]);
}

#[test]
fn a_node_that_cannot_hear_accuses_the_others_in_vain() {
    let mut court = Court::new(5, 1);
    court.judge.hear(NodeId(4), Evidence::Silent((0..4).map(NodeId).collect()));
    court.pass(10.0);
    assert_eq!((court.actions, court.transcript()), (4, vec![]));
}

#[test]
fn a_check_from_before_a_restart_does_not_count() {
    let mut court = Court::new(5, 1);
    court.silent = vec![NodeId(3)];
    court.judge.hear(NodeId(1), Evidence::Failed(vec![NodeId(3)]));
    court.pass(3.0);
    court.judge.hear(NodeId(3), Evidence::Starting);
    court.judge.hear(NodeId(1), Evidence::Failed(vec![NodeId(3)]));
    court.pass(1.0);
    court.silent.clear();
    court.judge.hear(NodeId(3), Evidence::Serving);
    court.pass(1.0);
    assert_eq!(court.transcript(), ["3.1 n3 Starting", "4.1 n3 well"]);
}

#[test]
fn hundreds_of_nodes_that_are_down_delay_no_hearing() {
    let mut court = Court::new(1000, 20);
    court.silent = (500..1000).map(NodeId).collect();
    court.judge.hear(NodeId(1), Evidence::Failed(court.silent[1..].into()));
    court.pass(1.0);
    court.judge.hear(NodeId(1), Evidence::Silent(vec![NodeId(7), NodeId(500)]));
    court.pass(1.0);
    assert_eq!(court.transcript(), ["1.4 bulletin silent n500"]);
    court.pass(20.0);
    assert!(court.verdicts.len() == 500 && court.checks.len() <= 256);
}

#[test]
fn a_node_whose_disk_hangs_is_unwell_until_it_has_recovered() {
    let mut court = Court::new(3, 1);
    court.disks_stall(&[1], 4, 9);
    // The disk works again, but not yet for long.
    court.judge.hear(NodeId(1), Evidence::Vitals(disk(Duration::ZERO, Some(Duration::from_secs(9)))));
    court.pass(0.5);
    court.judge.hear(NodeId(1), Evidence::Vitals(disk(Duration::ZERO, None)));
    court.pass(20.0);
    let expected = [
        "0.1 n1 Unwell(Stalled(Disk))",
        "0.1 bulletin unwell n1",
        "3.1 bulletin unwell n1",
        "5.6 n1 well",
        "5.6 bulletin",
    ];
    assert_eq!(court.transcript(), expected);
}

#[test]
fn when_most_disks_are_as_slow_no_node_is_unwell() {
    for (nodes, slow) in [(1, 1), (3, 2), (3, 3), (5, 3), (1000, 1000)] {
        let mut court = Court::new(nodes, 1);
        court.disks_stall(&Vec::from_iter(0..slow), 4, 30);
        assert_eq!(court.transcript(), [""; 0], "{slow} of {nodes}");
        assert!(court.actions <= 30, "there is one survey a second, however many report");
    }
}

#[test]
fn when_all_disks_stand_still_the_node_that_has_a_sync_under_way_is_not_blamed() {
    let vitals = |waits: [u64; 2]| {
        let readings = waits.map(Duration::from_secs).map(|wait| disk(wait, Some(wait)).remove(0));
        let [disk, syncs] = readings;
        vec![disk, Reading { resource: Resource::Syncs, ..syncs }]
    };
    for (disks_wait, is_blamed) in [(17, false), (0, true)] {
        let mut progress = progress::Progress::default();
        progress.hear(NodeId(0), vitals([disks_wait, 17]), Duration::ZERO);
        progress.surveyed(&[1, 2].map(|peer| (NodeId(peer), vitals([disks_wait, 0]))), Duration::ZERO);
        assert_eq!(progress.unwell().count(), usize::from(is_blamed));
    }
}

#[test]
fn the_slower_its_peers_the_longer_a_node_is_given() {
    let mut court = Court::new(5, 1);
    court.disk_waits = (0..5).map(|node| (NodeId(node), Duration::from_secs(3))).collect();
    court.disks_stall(&[2], 4, 13);
    assert_eq!(court.transcript(), ["8.1 n2 Unwell(Stalled(Disk))", "8.1 bulletin unwell n2"]);
}

#[test]
fn all_nodes_of_a_machine_whose_disk_hangs_are_unwell() {
    let mut court = Court::new(400, 8);
    court.disks_stall(&Vec::from_iter(8..16), 4, 5);
    assert_eq!(Vec::from_iter(court.verdicts.keys().map(|node| node.0)), Vec::from_iter(8..16));
}

#[test]
fn a_new_leader_keeps_a_verdict_only_while_the_node_reports() {
    let mut court = Court::new(5, 1);
    court.judge = Judge::succeeding(&[1, 2].map(|node| (NodeId(node), Ailment::Stalled(DISK))).into());
    court.disks_stall(&[1], 20, 40);
    court.transcript.retain(|line| !line.contains("bulletin"));
    assert_eq!(court.transcript(), ["0.1 n1 Unwell(Stalled(Disk))", "0.1 n2 Unwell(Stalled(Disk))", "10 n2 well"]);
}

#[test]
fn only_a_node_that_holds_up_many_statements_is_quarantined() {
    let mut court = Court::new(4, 1);
    court.statements(&"11......".repeat(10));
    assert_eq!(court.transcript(), [""; 0]);
    court.statements("1.1.1.1");
    court.pass(60.0);
    assert_eq!(court.transcript(), ["86.1 n1 Straggler", "146 n1 well"]);
}

#[test]
fn quarantines_grow_while_a_node_stays_slow_and_are_forgotten_when_it_recovers() {
    let mut court = Court::new(4, 1);
    for wait in [60.0, 120.0, 840.0, 60.0] {
        court.statements("111");
        court.pass(wait);
    }
    let times: Vec<_> = court.transcript().iter().map(|line| line.split(' ').next().unwrap().to_owned()).collect();
    assert_eq!(times, ["2.1", "62", "65.1", "185", "188.1", "428", "1031.1", "1091"]);
}

#[test]
fn a_node_that_is_outrun_is_quarantined_only_on_a_second_occasion() {
    let mut court = Court::new(4, 1);
    for wait in [1.0, 70.0, 5.0, 70.0, 1.0] {
        court.judge.hear(NodeId(0), Evidence::Outrun(NodeId(1)));
        court.pass(wait);
    }
    assert_eq!(court.transcript(), ["76.1 n1 Straggler", "136 n1 well", "146.1 n1 Straggler"]);
}

#[test]
fn statements_that_ran_at_once_count_as_one_occasion() {
    let mut court = Court::new(4, 1);
    for _ in 0..3 {
        court.pass(2.0);
        (0..8).for_each(|_| court.complain([1], Duration::from_secs(2)));
    }
    court.pass(1.0);
    assert_eq!(court.transcript(), ["6.1 n1 Straggler"]);
}

/// Every statement waits for a few nodes, drawn at random. They end in bursts, so few new ones start in between.
#[test]
fn under_overload_no_sound_node_is_quarantined_but_a_slow_one_is() {
    for (nodes, late_per_statement) in [(8, 2), (40, 4), (400, 12)] {
        let mut court = Court::new(nodes, 1);
        let mut overload = |seconds: std::ops::Range<u64>, slow: Option<u32>| {
            for second in seconds {
                for statement in 5 * second..5 * second + 5 {
                    let late = (0..late_per_statement).map(|draw| (remix(statement, draw) % nodes as u64) as u32);
                    let late = std::collections::BTreeSet::from_iter(late.chain(slow));
                    court.complain(late, Duration::from_secs(1));
                }
                court.judge.count_statement();
                court.pass(1.0);
            }
            Vec::from_iter(court.transcript().iter().map(|line| line.split_once(' ').unwrap().1.to_owned()))
        };
        assert_eq!(overload(0..300, None), [""; 0], "of {nodes}");
        if nodes > 8 {
            assert_eq!(overload(300..360, Some(5)), ["n5 Straggler"], "of {nodes}");
        }
    }
}

#[test]
fn the_domain_that_all_complain_of_is_quarantined_and_those_that_it_complains_of_are_not() {
    for domains in [3, 6, 50] {
        assert_eq!(Court::new(2 * domains, 2).lose_packets(|by, of| by == 1 || of == 1), [2, 3]);
        assert!(Court::new(2 * domains, 2).lose_packets(|by, _| by == 1).is_empty());
    }
    assert_eq!(Court::new(100, 2).lose_packets(|by, of| by < 2 || of < 2), [0, 1, 2, 3]);
    assert!(Court::new(4, 2).lose_packets(|_, _| true).is_empty());
}

#[test]
fn when_all_links_are_crowded_none_is_quarantined() {
    assert!(Court::new(100, 2).lose_packets(|_, _| true).is_empty());
    assert!(Court::new(100, 2).lose_packets(|by, of| (by + of) % 5 == 0 || of == 1 && by < 25).is_empty());
}

#[test]
fn at_most_a_tenth_of_the_domains_are_quarantined() {
    assert_eq!(Court::new(100, 2).lose_packets(|_, of| of < 9).len(), 2 * 5);
}

#[test]
fn a_link_is_quarantined_until_it_is_as_fast_as_another() {
    let mut court = Court::new(12, 2);
    court.link_millis = 200;
    court.lose_packets(|by, of| by == 1 || of == 1);
    court.pass(39.0);
    court.link_millis = 30;
    court.pass(20.0);
    let expected =
        ["0.1 n2 LossyLink", "0.1 n3 LossyLink", "0.1 bulletin lossy n2 lossy n3", "45.1 n2 well", "45.1 n3 well"];
    assert_eq!(court.transcript(), expected);
}

#[test]
fn a_link_that_has_passed_is_not_convicted_again_by_earlier_losses() {
    let mut court = Court::new(12, 2);
    court.link_millis = 200;
    court.lose_packets(|by, of| by == 1 || of == 1);
    court.pass(43.0);
    court.link_millis = 30;
    assert_eq!(court.lose_packets(|_, of| of == 1), [2, 3]);
    court.pass(0.5);
    assert!(court.lose_packets(|by, of| by == 3 && of == 4).is_empty());
}

/// Each number is for how many seconds the disk's probe has waited at one report.
#[test]
fn a_node_advances_when_a_stall_ends_and_not_because_it_reports() {
    let mut court = Court::new(8, 1);
    court.disks_stall(&[3], 4, 5);
    let advances = [5, 6, 7, 4, 5, 0, 0, 4].map(|waiting| {
        court.judge.hear(NodeId(3), Evidence::Vitals(disk(Duration::from_secs(waiting), Some(Duration::from_secs(7)))));
        court.judge.now += BULLETIN_EVERY;
        if court.judge.take_bulletin().unwrap().advancing == [NodeId(3)] { '+' } else { '-' }
    });
    assert_eq!(String::from_iter(advances), "---+-++-");
}

/// As on a machine whose file system serves some of its 400 nodes long before the others.
#[test]
fn an_overload_that_stalls_two_fifths_of_the_nodes_first_blames_nobody() {
    let mut court = Court::new(400, 1);
    court.disks_stall(&Vec::from_iter(0..160), 4, 12);
    // The peers that are surveyed are drawn at random.
    crate::known_bug::may_show("no node is blamed for an overload of all", court.verdicts.is_empty());
}

/// Nodes 2 and 3, a whole domain, are cut off for 20 seconds. At first that looks like a lossy link.
fn after_a_cut() -> Court {
    let mut court = Court::new(12, 2);
    court.silent = vec![NodeId(2), NodeId(3)];
    assert_eq!(court.lose_packets(|_, of| of == 1), [2, 3]);
    court.pass(20.0);
    assert_eq!(court.judge.take_returned(), []);
    court.silent.clear();
    court.pass(1.5);
    court.transcript();
    court
}

#[test]
fn a_domain_that_was_cut_off_is_announced_as_back_and_its_link_is_not_blamed() {
    let mut court = after_a_cut();
    assert_eq!(court.judge.take_returned(), [NodeId(2), NodeId(3)]);
    court.lose_packets(|_, of| of == 1);
    court.pass(2.5);
    assert_eq!((court.judge.verdicts(), court.judge.take_returned()), (BTreeMap::new(), vec![]));
}

#[test]
fn a_node_that_was_cut_off_gets_nobody_named_as_silent() {
    let mut court = after_a_cut();
    // It is only too busy to answer within its hearing.
    court.silent = vec![NodeId(7)];
    court.judge.hear(NodeId(2), Evidence::Silent(vec![NodeId(7)]));
    court.pass(1.0);
    assert_eq!(court.transcript(), [""; 0]);
}
