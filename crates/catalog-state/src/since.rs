//! The cluster version that each command needs. No match here has a wildcard, so a new variant must name its version.
//!
//! The node that proposes a command checks it, before it is sent. The state machine would be too late, since the
//! leader or a voter may be the very member that cannot decode it. The version only rises, so a node's stale copy of
//! the catalog errs on the safe side.

use model::{ClusterVersion, Error, Result, Right, SqlState};

use crate::{Change, Premise, Segment, Step, UserChange, state::Command};

const V1: ClusterVersion = ClusterVersion::V1;
const V2: ClusterVersion = ClusterVersion::V2;
const V3: ClusterVersion = ClusterVersion::V3;

impl Command {
    /// Refuses the command unless a cluster of this version may be sent it.
    pub fn check_allowed_in(&self, version: ClusterVersion) -> Result<()> {
        let needed = self.since();
        if needed <= version {
            return Ok(());
        }
        let message = format!("this needs cluster version {needed}, and the cluster is still at version {version}");
        Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message).with_hint(
            "The version rises once every node has started on the new build. Start those that are down, or drain them.",
        ))
    }

    fn since(&self) -> ClusterVersion {
        match self {
            Self::Commit { changes, .. } => ClusterVersion::of_all(changes.last_part.iter().map(Change::since)),
            Self::KeepPart(part) => ClusterVersion::of_all(part.changes.iter().map(Change::since)),
            Self::Move(steps) => ClusterVersion::of_all(steps.iter().map(Step::since)),
            Self::Appoint(user) => right_since(user.right),
            Self::Join { .. }
            | Self::Return { .. }
            | Self::SetVoters(_)
            | Self::ReserveTableId
            | Self::BeginWrite
            | Self::Abort(_)
            | Self::Collect(_) => V1,
            // These raise the version, so they cannot wait for it. The builds that lack them speak another wire format.
            Self::JoinWith { .. } | Self::ReturnWith { .. } => V1,
            Self::Drain(_) | Self::Draw { .. } => V2,
            Self::BeginWrites(_) => V3,
            Self::DrawWithOffset { .. } => ClusterVersion::V5,
            Self::KeepReadable(_) => ClusterVersion::V7,
            Self::EndDrains(_) | Self::TookEffect(_) => ClusterVersion::V10,
        }
    }
}

impl Change {
    fn since(&self) -> ClusterVersion {
        match self {
            Self::CreateTable(table) => table.since(),
            Self::Expect(table)
            | Self::AlterTable(table)
            | Self::ReplaceTable { new: table, .. }
            | Self::ExpectToDrop(table) => table.since(),
            Self::CreateView { view, .. } | Self::ExpectView(view) => view.since(),
            Self::User(change) => change.since(),
            Self::SetAcl { .. } => V3,
            Self::Require { premise, .. } => premise.since(),
            Self::AddSegments(segments) | Self::DeleteRows { vectors: segments, .. }
                if segments.iter().any(Segment::is_narrow) =>
            {
                ClusterVersion::V6
            }
            Self::CreateSchema(_)
            | Self::DropSchema(_)
            | Self::DropTable(_)
            | Self::Truncate(_)
            | Self::DropView(_)
            | Self::AddSegments(_)
            | Self::DeleteRows { .. }
            | Self::RemoveSegments { .. }
            | Self::SetStatistics { .. }
            | Self::KeepThreeHolders
            | Self::ConfirmedAt(_)
            | Self::Stage(_)
            | Self::PublishStage => V1,
            Self::CommentOnSchema { .. }
            | Self::CreateCounter { .. }
            | Self::TemporarySchema(_)
            | Self::FollowRename(_)
            | Self::DropDependent { .. } => V2,
            Self::ClaimKeys(_) => V3,
            Self::ResourceGroup(_) => V3,
            Self::Location(_) | Self::Inline { .. } | Self::Flush { .. } | Self::Bookmark { .. } => V3,
            Self::Derived(_) => V3,
            Self::Partitions { .. } | Self::TakeTurn { .. } => ClusterVersion::V4,
            Self::SetCounter { .. } => ClusterVersion::V5,
            Self::HoldWriters { .. } | Self::Waited(_) => ClusterVersion::V6,
            Self::Decided(_) | Self::TookEffect(_) => ClusterVersion::V10,
            Self::Subscription(change) => change.since(),
            Self::Time(_) | Self::Clone { .. } | Self::Purge(_) | Self::Disown { .. } => ClusterVersion::V8,
        }
    }
}

impl Step {
    fn since(&self) -> ClusterVersion {
        match self {
            Self::Begin { .. }
            | Self::Hold { .. }
            | Self::Lose { .. }
            | Self::Complete { .. }
            | Self::MakeFirst { .. }
            | Self::Drop { .. }
            | Self::Cut { .. }
            | Self::Split(_)
            | Self::GiveUp(_)
            | Self::TakeBack(_)
            | Self::Drain(_)
            | Self::Remove(_)
            | Self::StandIn { .. }
            | Self::Retire { .. }
            | Self::Uncut(_)
            | Self::SetFull(..) => V1,
            Self::Release { .. } => V2,
        }
    }
}

impl Premise {
    fn since(&self) -> ClusterVersion {
        match self {
            Self::NotWritten(_)
            | Self::NotTruncated(_)
            | Self::NotRenamed(_)
            | Self::SameView(_)
            | Self::SameSchema(_) => V1,
            Self::SameColumns(_) | Self::SameReaders(_) => V2,
            Self::NotDropped(_) | Self::SameUsers(_) => V3,
            Self::SameActions(_) => ClusterVersion::V4,
            Self::NoViewQuotes(_) => ClusterVersion::V6,
            Self::UserHas(..) => ClusterVersion::V10,
            Self::NothingQuotes(_) => ClusterVersion::V7,
            Self::StillDropped(_) | Self::NothingBroughtBack(_) | Self::ReadableLater(_) => ClusterVersion::V10,
            Self::SameDefinitions => ClusterVersion::V10,
        }
    }
}

impl UserChange {
    fn since(&self) -> ClusterVersion {
        match self {
            Self::Create(user) if user.attributes.is_empty() => right_since(user.right),
            Self::Create(_) | Self::Redefine { .. } => V3,
            Self::Alter { right, .. } => right.map_or(V1, right_since),
            Self::Drop { .. } => V1,
        }
    }
}

fn right_since(right: Right) -> ClusterVersion {
    match right {
        Right::Read | Right::Write | Right::Admin => V1,
        Right::None => V3,
    }
}
