//! What a voter tells a node that follows the catalog.

use std::{cmp::Reverse, collections::BTreeSet, io};

use model::{Error, NodeId, Result, SqlState, TableId, Version};
use serde::{Deserialize, Serialize};

use super::{State, manifests, rows::ReadRows};
use crate::{
    Segment,
    records::Entry,
    segment::{Listing, ManifestId, Stub, removed_kept_whole},
};

/// How far a node has come. It asks with this, so voters keep nothing for it and any of them can answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Position {
    pub version: Version,
    pub manifests: Vec<ManifestId>,
}

/// Everything that takes a node from its position to `version`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Update {
    pub version: Version,
    pub horizon: Version,
    /// The node was behind the horizon, so this replaces all that it has.
    pub afresh: bool,
    pub entries: Vec<Entry>,
    /// Every manifest that the node should follow, with the listings that it lacks.
    pub manifests: Vec<(ManifestId, Vec<Listing>)>,
    /// Instead of listings that were removed, if those are very many.
    pub stubs: Vec<(ManifestId, Vec<Stub>)>,
}

impl State {
    pub fn update(&self, rows: &impl ReadRows, node: NodeId, position: &Position) -> io::Result<Update> {
        let records = &self.records;
        let afresh = position.version < records.horizon;
        // Every node asks after every write, so the usual answer must not take a look at every shard.
        let mut followed: BTreeSet<_> = if !afresh && records.cluster_is_as_at(position.version) {
            let is_still_there =
                |it: &ManifestId| matches!(*it, ManifestId::Shard(shard) if records.has_copy(node, shard));
            position.manifests.iter().copied().filter(is_still_there).collect()
        } else {
            records.copies_on(node).map(|(shard, _)| ManifestId::Shard(shard)).collect()
        };
        followed.insert(ManifestId::Replicated);
        let (mut manifests, mut stubs, kept_whole) = (Vec::new(), Vec::new(), removed_kept_whole(followed.len()));
        for manifest in followed {
            let listings = match !afresh && position.manifests.contains(&manifest) {
                true => manifests::changed_after(rows, manifest, position.version)?,
                false => manifests::whole(rows, manifest)?,
            };
            let (mut listings, mut removed): (Vec<_>, Vec<_>) =
                listings.into_iter().partition(|it| it.removed.is_none());
            removed.sort_by_key(|listing| Reverse(listing.removed));
            if removed.len() > kept_whole {
                stubs.push((manifest, removed.drain(kept_whole..).filter_map(|listing| listing.stub()).collect()));
            }
            listings.extend(removed);
            manifests.push((manifest, listings));
        }
        let entries = records.after(if afresh { Version(0) } else { position.version }).collect();
        Ok(Update { version: records.version, horizon: records.horizon, afresh, entries, manifests, stubs })
    }

    /// For a node that does not follow the manifest, or has only stubs. The state must have reached `version`.
    pub fn segments(
        &self,
        rows: &impl ReadRows,
        version: Version,
        manifest: ManifestId,
        table: TableId,
    ) -> io::Result<Result<Vec<Segment>>> {
        if version < self.records.horizon {
            return Ok(Err(too_old(version)));
        }
        let listings = manifests::of_table(rows, manifest, table)?.into_iter();
        Ok(Ok(listings.filter(|listing| listing.is_seen_at(version)).map(|listing| listing.segment).collect()))
    }
}

pub fn too_old(version: Version) -> Error {
    Error::new(SqlState::SNAPSHOT_TOO_OLD, format!("snapshot {version} is too old"))
        .with_detail("Its lease ran out, because the coordinator could not reach the catalog for a long time.")
        .with_hint("Run the statement again.")
}
