//! What a holder confirmed before it restarted.

use model::Incarnation;

use super::*;

impl Bench {
    fn start(&mut self, node: NodeId, number: u64) -> Outcome {
        let incarnation = Incarnation { number, draw: 0 };
        self.apply(Command::Return { node, token: node.0.into(), incarnation, profile: profile(node.0 as u16) })
    }

    fn version(&self) -> Version {
        self.state.records.version
    }
}

fn confirmed_at(version: Version, segment: &Segment) -> Vec<Change> {
    [vec![Change::ConfirmedAt(version)], add(segment)].concat()
}

#[test]
fn a_holder_that_has_restarted_counts_only_once_it_has_looked_again() {
    let mut bench = Bench::new(3);
    let (intent, shard, before) = (bench.begin(), bench.shard(), bench.version());
    let staged = segment(intent, ORDERS, &shard);
    let between = Version(bench.start(shard.replicas[0].node, 1).unwrap());
    bench.start(shard.replicas[1].node, 1).unwrap();
    assert_eq!(refusal(bench.commit(intent, confirmed_at(before, &staged))), SqlState::STALE_HOLDERS);
    let version = Version(bench.commit(intent, confirmed_at(between, &staged)).unwrap());
    let listed = bench.segments(version, ManifestId::Shard(shard.id), ORDERS).unwrap();
    assert_eq!(listed[0].holders, [shard.replicas[0], shard.replicas[2]]);

    let hold = |confirmed| Step::Hold {
        shard: shard.id,
        replica: shard.replicas[1],
        segments: vec![(ORDERS, staged.id)],
        confirmed,
    };
    assert_eq!(refusal(bench.step(hold(between))), SqlState::STALE_HOLDERS);
    bench.step(hold(version)).unwrap();
}

#[test]
fn a_holder_whose_disk_was_emptied_does_not_count() {
    let mut bench = Bench::new(3);
    let staged = segment(bench.begin(), ORDERS, &bench.shard());
    for port in [1, 2] {
        bench.join(100 + u128::from(port), port).unwrap();
    }
    assert_eq!(
        refusal(bench.commit(staged.id.intent, confirmed_at(bench.version(), &staged))),
        SqlState::STALE_HOLDERS
    );
}

#[test]
fn a_rewrite_fails_if_any_of_its_holders_has_restarted() {
    let mut bench = Bench::new(3);
    let old = bench.load(ORDERS);
    let (new, before) = (segment(bench.begin(), ORDERS, &bench.shard()), bench.version());
    bench.start(NodeId(2), 1).unwrap();
    let removal = Change::RemoveSegments { table: ORDERS, shard: old.shard, ids: vec![old.id] };
    let changes = [vec![removal.clone()], confirmed_at(before, &new)].concat();
    assert_eq!(refusal(bench.commit(new.id.intent, changes)), SqlState::SERIALIZATION_FAILURE);

    // What passes the check must not be refused while it is written, which would stop every voter.
    let new = segment(bench.begin(), ORDERS, &bench.shard());
    bench.commit(new.id.intent, [confirmed_at(before, &new), vec![removal]].concat()).unwrap();
}

#[test]
fn only_a_later_incarnation_changes_a_member() {
    let mut bench = Bench::new(3);
    let started = bench.start(NodeId(2), 5).unwrap();
    assert_eq!(bench.start(NodeId(2), 5), Ok(started));
    assert_eq!(refusal(bench.start(NodeId(2), 4)), SqlState::OBJECT_IN_USE);
    assert_eq!(bench.join(2, 20), Ok(2));
    assert_eq!(bench.version().0, started);
}

#[test]
fn the_join_of_a_node_that_took_an_old_id_leaves_no_second_member() {
    for is_late in [false, true] {
        let mut bench = Bench::new(3);
        if !is_late {
            bench.join(99, 2).unwrap();
        }
        let incarnation = Incarnation { number: 1, draw: 0 };
        bench.apply(Command::Return { node: NodeId(2), token: 99, incarnation, profile: profile(2) }).unwrap();
        assert_eq!(bench.join(99, 2), Ok(2));
        let snapshot = bench.snapshot();
        let active = snapshot.members().iter().filter(|member| member.state == MemberState::Active);
        assert_eq!(Vec::from_iter(active.map(|member| member.id.0)), [1, 2, 3]);
    }
}

#[test]
fn a_writer_is_told_if_a_restart_leaves_its_segment_with_two_holders() {
    let mut bench = Bench::new(3);
    let (intent, shard, before) = (bench.begin(), bench.shard(), bench.version());
    let changes = |segment: &Segment| [vec![Change::KeepThreeHolders], confirmed_at(before, segment)].concat();
    let mut staged = segment(intent, ORDERS, &shard);
    bench.start(shard.replicas[2].node, 1).unwrap();
    assert_eq!(refusal(bench.commit(intent, changes(&staged))), SqlState::STALE_HOLDERS);
    staged.holders.truncate(2);
    bench.commit(intent, changes(&staged)).unwrap();
}
