//! Segments that are scanned together, with what one scan has worked out for the next.
//!
//! A lookup by another key than the distribution key visits every segment of its table, and finds nothing in most. So
//! that visit must cost no more than a look at the bounds and one probe: no copy, no decoding and no search of a cache.

use std::{
    ops::Deref,
    sync::{Arc, Weak},
};

use arrow::buffer::BooleanBuffer;
use model::{Result, SegmentKind};
use parking_lot::Mutex;

use super::SegmentFile;
use crate::{
    index::{Index, Summary},
    key_index::KeyIndex,
};

/// Some segments of one table, and all deletion vectors that bear on them.
#[derive(Clone)]
pub struct Listing(pub(super) Arc<[Listed]>);

pub(super) struct Listed {
    pub file: SegmentFile,
    /// None for a deletion vector, and in a listing that serves one scan.
    pub summary: Option<Summary>,
    pub shortcuts: Mutex<Shortcuts>,
    /// Scans that read the segment at the same time work out its live rows once.
    working_out_live: tokio::sync::Mutex<()>,
}

/// The way to what the scanner's caches have of a segment. They keep nothing alive.
#[derive(Default)]
pub(super) struct Shortcuts {
    pub index: Weak<Index>,
    pub live: Weak<BooleanBuffer>,
    /// By the column's position.
    pub key_indexes: Vec<(usize, Weak<KeyIndex>)>,
}

/// One of a listing's files.
pub(super) struct ListedFile(pub Listing, pub usize);

impl Listing {
    /// For one scan.
    pub fn new(files: Vec<SegmentFile>) -> Self {
        Self(files.into_iter().map(|file| Listed::new(file, None)).collect())
    }

    /// For many scans. What they find through it does not count as used, so it should be made anew every few seconds.
    pub fn decoded(files: Vec<SegmentFile>) -> Result<Self> {
        let listed = |file: SegmentFile| {
            let summary = (file.kind != SegmentKind::Deletions).then(|| Summary::decode(&file.summary, &file.path));
            Ok(Listed::new(file, summary.transpose()?))
        };
        files.into_iter().map(listed).collect::<Result<_>>().map(Self)
    }

    pub fn files(&self) -> usize {
        self.0.len()
    }

    /// What its decoded summaries take.
    pub fn summary_bytes(&self) -> usize {
        let bytes = |it: &Listed| Some(size_of_val(&it.summary.as_ref()?.columns[..]) + it.file.summary.len());
        self.0.iter().filter_map(bytes).sum()
    }
}

impl Listed {
    fn new(file: SegmentFile, summary: Option<Summary>) -> Self {
        Self { file, summary, shortcuts: Mutex::default(), working_out_live: Default::default() }
    }
}

impl Shortcuts {
    pub fn key_index(&self, position: usize) -> Option<Arc<KeyIndex>> {
        self.key_indexes.iter().find(|(known, _)| *known == position)?.1.upgrade()
    }
}

impl ListedFile {
    pub fn shortcuts(&self) -> parking_lot::MutexGuard<'_, Shortcuts> {
        self.0.0[self.1].shortcuts.lock()
    }

    pub fn working_out_live(&self) -> &tokio::sync::Mutex<()> {
        &self.0.0[self.1].working_out_live
    }
}

impl Deref for ListedFile {
    type Target = SegmentFile;

    fn deref(&self) -> &SegmentFile {
        &self.0.0[self.1].file
    }
}
