//! When the cluster version rises, and whom it keeps out.

use model::{ClusterVersion, Incarnation};

use super::*;

impl Bench {
    fn join_with(&mut self, build: u16, port: u16) -> Outcome {
        self.apply(Command::JoinWith { build: ClusterVersion(build), token: port.into(), profile: profile(port) })
    }

    fn start_with(&mut self, build: u16, port: u16) -> Outcome {
        let (build, node, token) = (ClusterVersion(build), NodeId(port.into()), port.into());
        let incarnation = Incarnation { number: self.state.incarnation(node).number + 1, draw: 0 };
        self.apply(Command::ReturnWith { build, node, token, incarnation, profile: profile(port) })
    }

    /// As a running voter, a restarted voter and a follower all have it.
    fn cluster_version(&self) -> u16 {
        let version = self.state.cluster_version();
        assert_eq!(State::load(&self.rows(), Limits::SMALL).unwrap().cluster_version(), version);
        assert_eq!(self.followed().cluster_version(), version);
        version.0
    }
}

#[test]
fn the_cluster_version_rises_with_the_last_member_and_only_as_far_as_all_have_come() {
    let mut bench = Bench::new(3);
    for (node, build, expected) in [(1, 2, 1), (2, 4, 1), (3, 3, 2), (2, 2, 2), (1, 4, 2), (2, 4, 3), (3, 4, 4)] {
        bench.start_with(build, node).unwrap();
        assert_eq!(bench.cluster_version(), expected, "after node {node} with build {build}");
    }
}

#[test]
fn a_member_that_is_down_holds_the_version_back_until_the_cluster_does_without_it() {
    let replace = Command::JoinWith { build: ClusterVersion(2), token: 99, profile: profile(3) };
    let [give_up, drain] = [Step::GiveUp, Step::Drain].map(|step| Command::Move(vec![step(NodeId(3))]));
    for command in [give_up, drain, replace] {
        let mut bench = Bench::new(3);
        bench.start_with(2, 1).and(bench.start_with(2, 2)).and(bench.join_with(2, 4)).unwrap();
        assert_eq!(bench.cluster_version(), 1);
        bench.apply(command).unwrap();
        assert_eq!(bench.cluster_version(), 2);
        assert_eq!(refusal(bench.start_with(1, 3)), SqlState::NOT_IN_PREREQUISITE_STATE);
        bench.start_with(2, 3).unwrap();
    }
}

#[test]
fn a_member_that_serves_while_it_is_drained_holds_the_version_back_until_that_ends() {
    let mut bench = Bench::new(2);
    bench.start_with(3, 1).and(bench.start_with(2, 2)).unwrap();
    bench.step(Step::Drain(NodeId(2))).unwrap();
    assert_eq!(bench.cluster_version(), 2);
    bench.collect();
    assert_eq!(bench.snapshot().member(NodeId(2)).unwrap().state, MemberState::Drained);
    assert_eq!(bench.cluster_version(), 3);
    bench.step(Step::Remove(NodeId(2))).unwrap();
    assert_eq!(bench.state.records.latest(&catalog_state::records::Key::Build(NodeId(2))), None);
}

#[test]
fn an_older_build_neither_joins_nor_returns_and_leaves_no_trace() {
    let mut bench = Bench::new(1);
    let version = bench.start_with(3, 1).unwrap();
    assert_eq!(refusal(bench.join_with(2, 2)), SqlState::NOT_IN_PREREQUISITE_STATE);
    assert_eq!(refusal(bench.start_with(2, 1)), SqlState::NOT_IN_PREREQUISITE_STATE);
    assert_eq!((bench.state.records.version.0, bench.cluster_version()), (version, 3));
}

#[test]
fn a_late_duplicate_of_a_join_does_not_undo_an_upgrade() {
    let mut bench = Bench::new(1);
    bench.join_with(2, 2).and(bench.start_with(3, 2)).and(bench.join_with(2, 2)).unwrap();
    bench.start_with(3, 1).unwrap();
    assert_eq!(bench.cluster_version(), 3);
}

#[test]
fn a_command_is_refused_below_its_version() {
    for command in catalog_state::state::parts::commands(
        IntentId(1),
        vec![Change::CreateTable(table(ORDERS, "orders").into()); 20],
        Limits::SMALL,
    ) {
        assert_eq!(refusal(command.check_allowed_in(ClusterVersion(0))), SqlState::NOT_IN_PREREQUISITE_STATE);
        command.check_allowed_in(ClusterVersion::V1).unwrap();
    }
}

#[test]
fn a_column_of_a_newer_type_needs_its_version() {
    use model::{Temporal, Type};
    for ty in [Type::Char(2), Type::Bpchar, Type::Time, Type::Rounded(Temporal::Timestamp, 3)] {
        let mut table = table(ORDERS, "orders");
        table.columns.push(model::TableColumn { name: "c".into(), ty, not_null: false });
        for command in
            catalog_state::state::parts::commands(IntentId(1), vec![Change::CreateTable(table.into())], Limits::SMALL)
        {
            assert_eq!(refusal(command.check_allowed_in(ClusterVersion::V1)), SqlState::NOT_IN_PREREQUISITE_STATE);
            command.check_allowed_in(ClusterVersion::V2).unwrap();
        }
    }
}

#[test]
fn a_drain_from_before_the_upgrade_outlasts_a_start_without_the_disk_and_an_old_log_replays_as_it_did() {
    for (build, expected) in [(1, MemberState::Active), (2, MemberState::Draining)] {
        let mut bench = Bench::new(3);
        bench.step(Step::Drain(NodeId(2))).unwrap();
        (1..=3).for_each(|node| _ = bench.start_with(build, node).unwrap());
        bench.apply(Command::JoinWith { build: ClusterVersion(build), token: 99, profile: profile(2) }).unwrap();
        bench.start_with(build, 2).unwrap();
        assert_eq!(bench.snapshot().member(NodeId(2)).unwrap().state, expected);
    }
}
