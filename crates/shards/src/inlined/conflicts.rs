//! Whether two transactions have deleted one row, where either did so without a file.
//!
//! The catalog compares inlined deletions with each other. It cannot read vectors, so that is left to the writer.

use std::{collections::BTreeSet, sync::Arc};

use catalog::{Deleted, Inlined, Segment, Snapshot, concurrent_update};
use futures::TryStreamExt;
use memory::Account;
use model::{Result, RowId, RowIds, Version};
use storage::row_ids;

use crate::{
    Shards,
    errand::{Done, Errand, other_answer},
};

/// So many deletion vectors are described and read at once.
pub(super) const VECTORS_AT_ONCE: usize = 128;

impl Shards {
    /// Fails if a commit after `checked`, through `latest`, has deleted a row that these delete too. It leaves out the
    /// comparison of vectors with vectors.
    pub(crate) async fn check_inlined_deletions(
        &self,
        (vectors, inlined): (&[Segment], &[Arc<Inlined>]),
        checked: Version,
        latest: &Arc<Snapshot>,
        account: &Account,
    ) -> Result<()> {
        let deleting = inlined.iter().filter(|ours| !ours.deleted.is_empty()).map(|ours| ours.table);
        let tables = BTreeSet::from_iter(deleting.chain(vectors.iter().map(|vector| vector.table)));
        for table in tables {
            let our_vectors = Vec::from_iter(vectors.iter().filter(|vector| vector.table == table).cloned());
            let our_rows = inlined.iter().find(|ours| ours.table == table).map_or(&[][..], |ours| &ours.deleted);
            let (our_ids, mut after) = (sorted_ids(our_rows), checked);
            while after < latest.version() {
                let page = self.0.catalog.log(table, after, latest.version()).await?;
                let (mut their_rows, mut their_vectors) = (Vec::new(), Vec::new());
                for (_, (logged, vectors)) in page.commits {
                    their_rows.extend(logged.deleted);
                    their_vectors.extend(vectors);
                }
                if their_rows.iter().any(|row| our_ids.binary_search(&row.id).is_ok())
                    || self.name_any(&their_vectors, our_rows, latest, account).await?
                    || self.name_any(&our_vectors, &their_rows, latest, account).await?
                {
                    return Err(concurrent_update());
                }
                after = page.through;
            }
        }
        Ok(())
    }

    async fn name_any(
        &self,
        vectors: &[Segment],
        rows: &[Deleted],
        latest: &Arc<Snapshot>,
        account: &Account,
    ) -> Result<bool> {
        let near = Vec::from_iter(vectors.iter().filter(|vector| rows.iter().any(|row| vector.may_have(row))).cloned());
        match self
            .here_or_elsewhere(Errand::NamedAmong { ids: sorted_ids(rows), vectors: near }, latest, account)
            .await?
        {
            Done::Named(named) => Ok(!named.is_empty()),
            _ => Err(other_answer()),
        }
    }

    /// Those of `ids`, which are in order, that the vectors name.
    pub(crate) async fn named_among(
        &self,
        ids: &[RowId],
        vectors: &[Segment],
        snapshot: &Snapshot,
        account: &Account,
    ) -> Result<Vec<RowId>> {
        let (Some(bounds), mut named) = (RowIds::of(ids.iter().copied()), Vec::new()) else { return Ok(Vec::new()) };
        for vectors in vectors.chunks(VECTORS_AT_ONCE) {
            let (files, repair) = self.files(self.placed(snapshot, vectors), 0);
            let mut within =
                self.0.scanner.ids_within(files.into_iter().enumerate().collect(), bounds, account, repair)?;
            while let Some(batch) = within.try_next().await? {
                named.extend(row_ids(&batch, 0).filter(|id| ids.binary_search(id).is_ok()));
            }
        }
        Ok(named)
    }
}

fn sorted_ids(rows: &[Deleted]) -> Vec<RowId> {
    let mut ids = Vec::from_iter(rows.iter().map(|row| row.id));
    ids.sort_unstable();
    ids
}
