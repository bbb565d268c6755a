//! Clones and past states go on sharing a file's pieces, although each may have gained or widened columns since.

use std::sync::Arc;

use catalog::{Segment, Snapshot};
use model::{SegmentKind, Table, Type};

use crate::Shards;

impl Shards {
    /// The definition under which to cut the segment of `table`, and those of `listing` that can read the pieces.
    pub(super) async fn cut_for(
        &self,
        snapshot: &Snapshot,
        (table, segment): (&Table, &Segment),
        mut listing: Vec<Arc<Table>>,
    ) -> (Table, Vec<Arc<Table>>) {
        listing.retain(|other| other.distribution == table.distribution);
        if segment.kind == SegmentKind::Deletions || listing.iter().all(|other| other.reads_segments_as(table)) {
            return (table.clone(), listing);
        }
        let (files, repair) = self.files(self.placed(snapshot, [segment]), table.columns.len());
        match self.0.scanner.stored_columns(files, repair).await {
            Ok(width) if table.key().iter().all(|&at| at < width) => as_stored(table, width, listing),
            // A split must not wait for a file that only the other holders can read.
            _ => (table.clone(), listing.into_iter().filter(|other| other.reads_segments_as(table)).collect()),
        }
    }
}

/// For a file that stores the first `width` columns. Its pieces store no more, so each table goes on filling in the later
/// ones by itself. They have the narrowest of the tables' types, which all can read.
fn as_stored(table: &Table, width: usize, mut listing: Vec<Arc<Table>>) -> (Table, Vec<Arc<Table>>) {
    let mut common = table.clone();
    common.columns.truncate(width);
    common.properties.missing_values.clear();
    let is_text = |ty| matches!(ty, Type::Text | Type::Varchar(_));
    let are_akin =
        |a: Type, b: Type| a == b || a.is_narrower_than(b) || b.is_narrower_than(a) || is_text(a) && is_text(b);
    listing.retain(|other| {
        other.columns.len() >= width
            && table.columns.iter().zip(&other.columns).take(width).all(|(a, b)| are_akin(a.ty, b.ty))
    });
    for other in &listing {
        for (own, theirs) in common.columns.iter_mut().zip(&other.columns) {
            if theirs.ty.is_narrower_than(own.ty) {
                own.ty = theirs.ty;
            }
        }
        // These keep a column of NULLs from being left out, which would then read as its missing value.
        let missing = other.properties.missing_values.range(..width);
        common.properties.missing_values.extend(missing.map(|(&at, value)| (at, value.clone())));
    }
    (common, listing)
}
