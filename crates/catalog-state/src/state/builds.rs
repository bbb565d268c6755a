//! The members' builds, and the cluster version that follows from them.
//!
//! A node tells the newest cluster version of its build whenever it joins or starts. The cluster's version rises to the
//! lowest of those, in the step that takes the last obstacle away. A build below it is refused from then on.

use std::io;

use model::{ClusterVersion, Error, Incarnation, NodeId, Result, SqlState};

use super::{Fault, State, draft::Draft, rows::Rows};
use crate::{
    Member, MemberState,
    member::Profile,
    records::{Key, Record},
};

impl State {
    pub fn cluster_version(&self) -> ClusterVersion {
        Draft::default().cluster_version(&self.records).copied().unwrap_or_default()
    }

    pub(super) fn join_with(
        &mut self,
        rows: &mut Rows,
        build: ClusterVersion,
        token: u128,
        profile: Profile,
    ) -> Result<NodeId, Fault> {
        check_build(build, self.cluster_version())?;
        let node = self.join(rows, token, profile)?;
        // Otherwise this is a late duplicate, and the node may have another build by now.
        if self.incarnation(node) == Incarnation::default() {
            self.record_build(rows, node, build)?;
        }
        Ok(node)
    }

    pub(super) fn record_build(&mut self, rows: &mut Rows, node: NodeId, build: ClusterVersion) -> io::Result<()> {
        let mut draft = Draft::default();
        draft.put_if_new(&self.records, Key::Build(node), Record::Build(build));
        self.publish(rows, draft)
    }

    pub(super) fn raise_cluster_version(&self, draft: &mut Draft) {
        if !draft.keys().any(|key| matches!(key, Key::Member(_) | Key::Build(_))) {
            return;
        }
        let limit = |member: &Member| {
            let build = draft.build(&self.records, member.id).copied();
            match member.state {
                // Also while it is down, since it may come back as it was.
                MemberState::Active => Some(build.unwrap_or(ClusterVersion::V1)),
                // A build that tells of none cannot be serving beside this one, and its drain may need the new version.
                MemberState::Draining => build,
                // The cluster does without these, so they must upgrade before they return.
                MemberState::Drained | MemberState::Lost | MemberState::Superseded => None,
            }
        };
        let lowest = draft.members(&self.records).filter_map(limit).min();
        if let Some(version) = lowest.filter(|lowest| *lowest > self.cluster_version()) {
            draft.put(Key::ClusterVersion, Record::ClusterVersion(version));
        }
    }
}

/// Refuses a build whose newest cluster version the cluster has passed.
pub fn check_build(build: ClusterVersion, cluster: ClusterVersion) -> Result<()> {
    if build >= cluster {
        return Ok(());
    }
    let message = format!("the cluster is at version {cluster}, and this build of Shardline has none after {build}");
    Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("Start this node with the build that the others run."))
}
