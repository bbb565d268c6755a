//! The feed of a stream of small commits, from memory.
//!
//! Beside such a stream, every statement's snapshot is newer than most nodes' copies, so they pull before they read. An
//! answer from the rows takes a dozen searches of the B-tree, and waits behind the voter's writes and their syncs.

use std::{collections::VecDeque, sync::Arc};

use model::{NodeId, Version};

use super::{
    State,
    draft::Draft,
    feed::{Position, Update, part_for},
    objects::{Object, ObjectEntry},
};
use crate::{Inlined, Limits, records::Records};

/// What a commit takes for each table, beside its rows.
const TABLE_BYTES: usize = 512;

/// The latest versions, back to one that did more than inline rows. It is a cache, and no part of the state.
#[derive(Clone, Debug, Default)]
pub(super) struct SmallCommits {
    commits: VecDeque<Arc<SmallCommit>>,
    bytes: usize,
}

#[derive(Debug)]
struct SmallCommit {
    version: Version,
    objects: Vec<ObjectEntry>,
    inlined: Vec<Arc<Inlined>>,
    bytes: usize,
}

/// All that it takes to answer a node that lacks only small commits.
#[derive(Debug)]
pub struct SmallFeed {
    records: Records,
    commits: VecDeque<Arc<SmallCommit>>,
}

impl PartialEq for SmallCommits {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl SmallCommits {
    /// It must be told of every version.
    pub fn note(&mut self, version: Version, draft: &Draft, limits: &Limits) {
        let is_small = !draft.has_records()
            && draft.edits.is_empty()
            && draft.logged.values().all(|logged| !logged.has_vectors)
            && draft.objects.changes().all(|(_, object)| matches!(object, Some(Object::Unflushed(_))));
        let Some(inlined) = draft.inlined.only_added().filter(|_| is_small) else { return *self = Self::default() };
        let objects = draft.objects.changes().map(|(key, object)| (key.clone(), version, object.clone())).collect();
        let bytes = inlined.iter().map(|inlined| TABLE_BYTES + inlined.memory_bytes()).sum();
        self.commits.push_back(Arc::new(SmallCommit { version, objects, inlined, bytes }));
        self.bytes += bytes;
        while let Some(oldest) = self.commits.pop_front_if(|_| self.bytes > 4 * limits.piece_bytes) {
            self.bytes -= oldest.bytes;
        }
    }
}

impl State {
    pub fn small_feed(&self) -> Option<SmallFeed> {
        let commits = Some(&self.small_commits.commits).filter(|commits| !commits.is_empty())?;
        Some(SmallFeed { records: self.records.clone(), commits: commits.clone() })
    }
}

impl SmallFeed {
    /// As `State::update`, unless the node lacks more than these commits, or more than one piece.
    ///
    /// It goes on following the same manifests. One that only collected versions needed is dropped by a later update.
    pub fn update(&self, node: NodeId, position: &Position, piece_bytes: usize) -> Option<Update> {
        let Records { version, gc_watermark, .. } = self.records;
        let first = self.commits.len().checked_sub(version.0.checked_sub(position.version.0)? as usize)?;
        if position.cursor.is_some() || position.version < gc_watermark {
            return None;
        }
        let ranges = self.records.hashes_on(node, position.manifests.iter().copied());
        let (mut objects, mut inlined) = (Vec::new(), Vec::new());
        for commit in self.commits.range(first..) {
            objects.extend_from_slice(&commit.objects);
            inlined.extend(commit.inlined.iter().filter_map(|whole| Some((commit.version, part_for(whole, &ranges)?))));
        }
        let update = Update { version, gc_watermark, objects, inlined: Some(inlined), ..Update::default() };
        // Counting its bytes takes as long as encoding it.
        let is_tiny = self.commits.range(first..).map(|commit| commit.bytes).sum::<usize>() <= piece_bytes / 2;
        (is_tiny || model::encoded_len(&update) <= piece_bytes).then_some(update)
    }
}
