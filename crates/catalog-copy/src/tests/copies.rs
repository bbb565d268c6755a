//! Which copies of a segment count, and which may be given up.

use super::*;

impl Bench {
    fn lose(&mut self, replica: Replica, segment: &Segment) {
        self.step(Step::Lose { shard: segment.shard, replica, segments: vec![(segment.table, segment.id)] }).unwrap();
    }

    fn hold(&mut self, replica: Replica, segment: &Segment) {
        let (segments, confirmed) = (vec![(segment.table, segment.id)], self.state.records.version);
        self.step(Step::Hold { shard: segment.shard, replica, segments, confirmed }).unwrap();
    }

    /// The nodes that have no replica of the first shard.
    fn others(&self) -> Vec<NodeId> {
        let (snapshot, shard) = (self.snapshot(), self.shard());
        let nodes = snapshot.members().iter().map(|member| member.id);
        nodes.filter(|&node| snapshot.all_replicas(&shard).all(|replica| replica.node != node)).collect()
    }

    fn stand_in(&mut self) -> Replica {
        let (shard, node) = (self.shard().id, self.others()[0]);
        self.step(Step::StandIn { shard, node }).unwrap();
        *self.snapshot().stand_ins(shard).last().unwrap()
    }
}

#[test]
fn an_incoming_replica_is_not_dropped_while_it_has_a_file_that_the_others_lack() {
    let mut bench = Bench::new(4);
    let (loaded, shard) = (bench.load(ORDERS), bench.shard());
    let new = bench.begin_replica(NodeId(4));
    bench.hold(new, &loaded);
    shard.replicas.iter().for_each(|&replica| bench.lose(replica, &loaded));
    for &replica in &shard.replicas {
        assert_eq!(refusal(bench.step(Step::Drop { shard: shard.id, replica: new })), SqlState::STALE_HOLDERS);
        bench.hold(replica, &loaded);
    }
    bench.step(Step::Drop { shard: shard.id, replica: new }).unwrap();
}

#[test]
fn a_segment_that_only_lost_nodes_have_keeps_their_files_and_holds_up_no_other_table() {
    let mut bench = Bench::new(5);
    let (intent, shard) = (bench.begin(), bench.shard());
    let stranded = Segment { holders: shard.replicas[..2].to_vec(), ..segment(intent, ORDERS, &shard) };
    bench.commit(intent, add(&stranded)).unwrap();
    for (node, &old) in bench.others().into_iter().zip(&stranded.holders) {
        let new = bench.begin_replica(node);
        stranded.holders.iter().for_each(|holder| drop(bench.step(Step::GiveUp(holder.node))));
        bench.fill(new, &[]).unwrap();
        assert!(bench.step(Step::Drop { shard: shard.id, replica: old }).is_err());
    }
    for &replica in &stranded.holders {
        bench.step(Step::Retire { shard: shard.id, replica }).unwrap();
        assert_eq!(refusal(bench.step(Step::Drop { shard: shard.id, replica })), SqlState::STALE_HOLDERS);
    }
    let last = Step::Retire { shard: shard.id, replica: shard.replicas[2] };
    assert_eq!(refusal(bench.step(last)), SqlState::STALE_HOLDERS);
    bench.load(REGIONS);
    bench.collect();
    assert!(stranded.holders.iter().all(|&holder| bench.needs(holder, stranded.id)));
}

#[test]
fn stand_ins_make_up_for_replicas_until_those_have_caught_up() {
    let mut bench = Bench::new(5);
    let (intent, shard) = (bench.begin(), bench.shard());
    let stand_ins = [bench.stand_in(), bench.stand_in()];
    let mut staged = Segment { holders: vec![shard.replicas[0], stand_ins[0]], ..segment(intent, ORDERS, &shard) };
    assert_eq!(refusal(bench.commit(intent, add(&staged))), SqlState::STALE_HOLDERS);
    staged.holders.push(stand_ins[1]);
    bench.commit(intent, add(&staged)).unwrap();
    for (stand_in, &replica) in stand_ins.into_iter().zip(&shard.replicas[1..]) {
        let release = Step::Drop { shard: shard.id, replica: stand_in };
        assert_eq!(refusal(bench.step(release.clone())), SqlState::STALE_HOLDERS);
        bench.collect();
        assert!(bench.needs(stand_in, staged.id));
        bench.hold(replica, &staged);
        bench.step(release).unwrap();
        bench.collect();
        assert!(!bench.needs(stand_in, staged.id));
    }
}

#[test]
fn what_is_left_of_a_file_that_no_node_has_sound_is_given_up_only_by_a_drain_of_cluster_version_1() {
    let mut bench = Bench::new(4);
    let (loaded, shard) = (bench.load(ORDERS), bench.shard());
    shard.replicas.iter().for_each(|&replica| bench.lose(replica, &loaded));
    let (old, new) = (shard.replicas[0], bench.begin_replica(NodeId(4)));
    bench.fill(new, &[]).unwrap();
    bench.step(Step::Retire { shard: shard.id, replica: old }).unwrap();
    assert_eq!(refusal(bench.step(Step::Drop { shard: shard.id, replica: old })), SqlState::STALE_HOLDERS);
    bench.step(Step::Drain(old.node)).unwrap();
    assert_eq!(refusal(bench.step(Step::Release { shard: shard.id, replica: old })), SqlState::STALE_HOLDERS);
    bench.step(Step::Drop { shard: shard.id, replica: old }).unwrap();
}

#[test]
fn a_commit_is_refused_if_the_stand_in_with_its_third_copy_has_been_dropped() {
    let mut bench = Bench::new(4);
    let (intent, shard, stand_in) = (bench.begin(), bench.shard(), bench.stand_in());
    let holders = vec![shard.replicas[0], shard.replicas[1], stand_in];
    let mut staged = Segment { holders, ..segment(intent, ORDERS, &shard) };
    bench.step(Step::Drop { shard: shard.id, replica: stand_in }).unwrap();
    assert_eq!(refusal(bench.commit(intent, add(&staged))), SqlState::STALE_HOLDERS);
    staged.holders.push(bench.stand_in());
    bench.commit(intent, add(&staged)).unwrap();
}

#[test]
fn no_stand_in_is_released_while_only_a_lost_node_is_listed_for_a_file() {
    let mut bench = Bench::new(4);
    let (loaded, shard, stand_in) = (bench.load(ORDERS), bench.shard(), bench.stand_in());
    shard.replicas[1..].iter().for_each(|&replica| bench.lose(replica, &loaded));
    bench.step(Step::GiveUp(shard.replicas[0].node)).unwrap();
    let release = Step::Release { shard: shard.id, replica: stand_in };
    assert_eq!(refusal(bench.step(release.clone())), SqlState::STALE_HOLDERS);
    bench.hold(shard.replicas[1], &loaded);
    bench.step(release).unwrap();
}
