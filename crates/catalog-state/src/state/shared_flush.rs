//! Tables that have the same unflushed commits, since one is a clone of another, share the files of the first flush.

use std::io;

use model::{Distribution, TableId, Version};

use super::{
    Fault, derived,
    draft::Draft,
    inlined, loans,
    manifests::Edit,
    objects::{NEWEST, Object, ObjectKey, Overlay},
    rows::Rows,
};
use crate::{Segment, Tally, segment::ManifestId};

/// All commits wait while these are written. The tables that are left out share a later flush.
pub(super) const MOST_LISTINGS: usize = 8192;

/// A `Change::Flush`, and the segments of its commit, which does nothing else to rows.
#[derive(Default)]
pub(super) struct Flush {
    pub of: Option<(TableId, (Version, Version), Tally)>,
    pub segments: Vec<(ManifestId, Segment)>,
}

impl Flush {
    /// For a commit that has passed its checks.
    pub fn share(self, rows: &Rows, draft: &mut Draft) -> io::Result<()> {
        let (Some((id, (after, through), tally)), unchanged) = (self.of, Overlay::default()) else { return Ok(()) };
        let (before, mut listings) = (unchanged.over(rows, NEWEST), self.segments.len());
        for other in loans::with_same_commits(rows, id, after, through)? {
            let Some(unflushed) = before.unflushed(other)?.filter(|it| it.after == after) else { continue };
            let Some((table, sharer)) = before.table(id)?.zip(before.table(other)?) else { continue };
            // Each past state of a busy table would get a file for each earlier one. And its files lack the table's order.
            let is_worth_it = match (before.is_past(id)?, before.is_past(other)?) {
                (false, false) => true,
                (_, is_past) => is_past && unflushed.written == through,
            };
            if !is_worth_it || !sharer.reads_segments_as(&table) {
                continue;
            }
            listings += self.segments.len();
            if listings > MOST_LISTINGS {
                break;
            }
            if Fault::sort(inlined::flush(rows, draft, other, (after, through), tally))?.is_err() {
                continue;
            }
            derived::count(rows, &mut draft.objects, other, tally.into())?;
            let mut size = draft.objects.over(rows, NEWEST).size(other)?.unwrap_or_default();
            for (manifest, segment) in &self.segments {
                let shared = segment.clone().shared_with(other, table.distribution == Distribution::Replicated);
                size.count(&shared, 1);
                draft.edits.push(Edit::Add(*manifest, shared));
            }
            draft.objects.put(ObjectKey::Size(other), Object::Size(size));
        }
        Ok(())
    }
}
