use std::fmt;

use model::NodeId;
use serde::{Deserialize, Serialize};

use crate::Resource;

/// Why statements should do without a node. A node that is well has no verdict.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// The leader cannot reach it.
    Down,
    /// It answers, but some of its work has stalled. It may be sick, or only overloaded.
    Unwell(Ailment),
    /// It is quarantined with its whole failure domain, whose link loses packets.
    LossyLink,
    /// It is quarantined, because queries have waited for it and not for its peers.
    Straggler,
    Starting,
    Stopping,
    /// Its replicas lack files that others have.
    Behind,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ailment {
    /// A probe of this resource does not end.
    Stalled(Resource),
    /// A probe of this resource ends with an error.
    Failing(Resource),
}

/// How much use a node still is, from the best to the worst. A verdict alone cannot tell an overload from a fault, so
/// work that has no way around a node goes by this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    Well,
    /// It is unwell, but what had stalled there has lately finished some work.
    Slow,
    /// It is unwell, and has shown no progress lately.
    Stalled,
    /// It has shown none for `DISK_HANGS_AFTER`. Nothing waits for it any longer.
    Stopped,
}

/// What the leader tells every node at once, because statements that are running may be waiting for these nodes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bulletin {
    /// Nodes that have just kept somebody waiting in vain, and have not answered the leader either.
    pub silent: Vec<NodeId>,
    /// Nodes whose link has just been found to lose packets.
    pub lossy: Vec<NodeId>,
    /// All that are unwell now.
    pub unwell: Vec<(NodeId, Ailment)>,
    /// Those of them that have made progress since the last bulletin.
    pub advancing: Vec<NodeId>,
}

impl Verdict {
    /// Whether work that is sent to the node might never end. Otherwise it would only end late.
    pub fn is_out_of_service(&self) -> bool {
        matches!(self, Self::Down | Self::Unwell(_))
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Down => "the catalog's leader cannot reach it",
            Self::Unwell(ailment) => return ailment.fmt(f),
            Self::LossyLink => "it is quarantined, because its link loses packets",
            Self::Straggler => "it is quarantined, because queries had to wait for it",
            Self::Starting => "it is starting",
            Self::Stopping => "it is stopping",
            Self::Behind => "it is catching up with writes that it missed",
        })
    }
}

impl Ailment {
    pub fn resource(&self) -> &Resource {
        let (Self::Stalled(resource) | Self::Failing(resource)) = self;
        resource
    }
}

impl fmt::Display for Ailment {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Stalled(Resource::Disk) => write!(f, "its disk hangs"),
            Self::Failing(Resource::Disk) => write!(f, "its disk gives errors"),
            Self::Stalled(Resource::Files) | Self::Failing(Resource::Files) => write!(f, "its disk hangs on some file"),
            Self::Stalled(Resource::Syncs) | Self::Failing(Resource::Syncs) => write!(f, "its disk hangs on some sync"),
            Self::Stalled(Resource::Cpu) | Self::Failing(Resource::Cpu) => write!(f, "it is starved of CPU"),
            Self::Stalled(Resource::Link) | Self::Failing(Resource::Link) => write!(f, "its link loses large packets"),
            Self::Stalled(Resource::Threads(pool)) => write!(f, "its {pool} threads are stuck"),
            Self::Failing(Resource::Threads(pool)) => write!(f, "its {pool} threads have ended"),
        }
    }
}
