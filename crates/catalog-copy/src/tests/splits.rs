//! Splits, and the members that replicas leave.

use super::*;

#[test]
fn a_shard_splits_only_when_no_segment_straddles_a_cut_and_every_version_keeps_its_files() {
    let mut bench = Bench::new(4);
    let (parent, cut) = (bench.shard(), 1000);
    let spanning = |intent, number, hashes| {
        let whole = segment(intent, ORDERS, &parent);
        Segment { id: SegmentId { number, ..whole.id }, hashes, ..whole }
    };
    let whole = spanning(bench.begin(), 0, (0, cut));
    bench.commit(whole.id.intent, add(&whole)).unwrap();
    let (late, replicated) = (spanning(bench.begin(), 0, (cut, cut + 1)), bench.load(REGIONS));
    for at in [vec![], vec![0], vec![cut, cut], vec![u64::MAX]] {
        assert!(bench.step(Step::Cut { shard: parent.id, at }).is_err());
    }
    bench.step(Step::Cut { shard: parent.id, at: vec![cut] }).unwrap();
    assert_eq!(refusal(bench.step(Step::Split(parent.id))), SqlState::STALE_HOLDERS);
    let intent = bench.begin();
    assert_eq!(refusal(bench.commit(intent, add(&spanning(intent, 0, (cut - 1, cut))))), SqlState::STALE_HOLDERS);

    let pieces = [spanning(intent, 1, (0, cut - 1)), spanning(intent, 2, (cut, cut))];
    let removal = Change::RemoveSegments { table: ORDERS, shard: parent.id, ids: vec![whole.id] };
    let before = Version(bench.commit(intent, vec![removal, Change::AddSegments(pieces.to_vec())]).unwrap());
    let after = Version(bench.step(Step::Split(parent.id)).unwrap());
    let children = bench.snapshot().shard_map().shards[..2].to_vec();
    assert_eq!(bench.segments(before, ManifestId::Shard(parent.id), ORDERS).unwrap(), pieces);
    for (child, piece) in children.iter().zip(&pieces) {
        assert_eq!((child.start, &child.replicas), (piece.hashes.0, &parent.replicas));
        let listed = bench.segments(after, ManifestId::Shard(child.id), ORDERS).unwrap();
        assert_eq!(listed, [Segment { shard: child.id, ..piece.clone() }]);
    }
    assert_eq!(bench.followed().rows(ORDERS), 2);
    let across = spanning(bench.begin(), 0, (cut - 1, cut));
    assert_eq!(refusal(bench.commit(across.id.intent, add(&across))), SqlState::STALE_HOLDERS);
    let astray = Segment { shard: children[0].id, ..spanning(bench.begin(), 0, (0, cut)) };
    assert!(bench.commit(astray.id.intent, add(&astray)).is_err());
    bench.commit(late.id.intent, add(&Segment { shard: children[1].id, ..late.clone() })).unwrap();

    // The first child leaves a node that keeps the second, under the same generation.
    let (old, new) = (parent.replicas[0], bench.begin_replica(NodeId(4)));
    assert_eq!(refusal(bench.fill(new, &[&pieces[0]])), SqlState::STALE_HOLDERS);
    bench.fill(new, &[&replicated]).unwrap();
    bench.step(Step::Drop { shard: children[0].id, replica: old }).unwrap();
    let files = [&whole, &pieces[0], &replicated, &pieces[1], &late];
    assert_eq!(files.map(|file| bench.needs(old, file.id)), [true; 5]);
    bench.collect();
    assert_eq!(files.map(|file| bench.needs(old, file.id)), [false, false, false, true, true]);
    assert_eq!(bench.state.listings(), 4);
}

#[test]
fn a_lost_node_keeps_its_replicas_while_no_other_can_take_them() {
    let mut bench = Bench::new(3);
    let (loaded, shard) = (bench.load(ORDERS), bench.shard());
    let drop_lost = Step::Drop { shard: shard.id, replica: shard.replicas[0] };
    bench.step(Step::GiveUp(shard.replicas[0].node)).unwrap();
    assert_eq!(refusal(bench.step(drop_lost.clone())), SqlState::STALE_HOLDERS);
    bench.join(4, 4).unwrap();
    let new = bench.begin_replica(NodeId(4));
    bench.fill(new, &[&loaded]).unwrap();
    bench.step(drop_lost).unwrap();
}

#[test]
fn a_drain_ends_only_when_no_snapshot_reads_the_node() {
    let mut bench = Bench::new(2);
    bench.load(ORDERS);
    let pinned = Version(bench.step(Step::Drain(NodeId(2))).unwrap());
    for shard in bench.snapshot().shard_map().shards.clone() {
        let replica = *shard.replicas.iter().find(|replica| replica.node == NodeId(2)).unwrap();
        bench.step(Step::Drop { shard: shard.id, replica }).unwrap();
    }
    bench.apply(Command::Collect(pinned)).unwrap();
    assert_eq!(bench.snapshot().member(NodeId(2)).unwrap().state, MemberState::Draining);
    bench.collect();
    assert_eq!(bench.snapshot().member(NodeId(2)).unwrap().state, MemberState::Drained);
}

#[test]
fn a_segment_that_names_a_shard_which_has_been_split_goes_to_the_piece_that_it_lies_in() {
    let mut bench = Bench::new(3);
    let (intent, parent) = (bench.begin(), bench.shard());
    let late = Segment { hashes: (1000, 1500), ..segment(intent, ORDERS, &parent) };
    bench.step(Step::Cut { shard: parent.id, at: vec![1000, 2000] }).unwrap();
    bench.step(Step::Split(parent.id)).unwrap();
    let version = Version(bench.commit(intent, add(&late)).unwrap());
    let child = bench.snapshot().shard_at(1000).id;
    assert_eq!(bench.segments(version, ManifestId::Shard(child), ORDERS).unwrap(), [Segment { shard: child, ..late }]);
}
