//! Tells two histories of the catalog apart.
//!
//! A version is only a number. If every voter that had a commit forgets it, later commits get the same numbers again.
//! So each version also has a digest of the history up to it (the voter's `epochs`). A node sends the latest that it has seen
//! with its requests, and stops for good when the leader's history does not contain that.

use model::{Error, NodeId, SqlState, Version};
use serde::{Deserialize, Serialize};

/// One version of one history. The default is the empty catalog, with which every history begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HistoryMark {
    pub version: Version,
    /// Of two marks with the same digest, the later one's history contains the earlier one.
    pub digest: u64,
}

/// For one or two voters that have gone on from old disks, and meet a node of the cluster as it has since become.
pub fn outgrown(met: NodeId) -> Error {
    let message = format!("the cluster's catalog has another history than this node, as node {met} shows");
    Error::new(SqlState::DATA_CORRUPTED, message)
        .with_detail(
            "This disk is from before the cluster grew, and has been used without the later nodes. What was written here \
             since then is not in the cluster. This node has deleted nothing.",
        )
        .with_hint(
            "To save those writes, start the node out of the others' reach and back it up. Then start it with an empty \
             directory, and with --join.",
        )
}

/// For a node from whose directory two clusters have grown, and which both take for their own.
pub fn claimed(caller: NodeId) -> Error {
    let message = format!("this node is called by node {caller} of a cluster that has another history");
    Error::new(SqlState::DATA_CORRUPTED, message)
        .with_detail(
            "This node was once started on an old copy of its directory, and new nodes have joined it since. So there are \
             two clusters, each with writes that the other lacks. They keep apart. This node has deleted nothing.",
        )
        .with_hint(
            "Back up the cluster that you give up, out of the other's reach, and stop all of its nodes. Then start them \
             with empty directories, and with --join.",
        )
}

pub fn other_history(seen: HistoryMark) -> Error {
    let message =
        format!("the cluster's catalog has another history than this node, which has seen version {}", seen.version);
    Error::new(SqlState::DATA_CORRUPTED, message)
        .with_detail(
            "The voters have lost commits, as when all of them come back on old disks. This node has deleted nothing.",
        )
        .with_hint(
            "To get those commits back, stop all nodes and give the voters their latest disks. To give them up, keep a \
             copy of this directory, remove catalog/memo from it, and start the node again. If other voters have gone on, \
             remove any catalog/voter.redb too.",
        )
}
