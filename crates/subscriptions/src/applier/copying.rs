//! Copies the tables that are due, all from one snapshot of the source.

use catalog::subscription::{Lsn, SubscribedTable};
use model::{Error, Result, SqlState};
use system::FollowingState;

use super::Applier;
use crate::{drift, source::Connection};

/// A table may be rewritten between the snapshot and its lock. So many snapshots are tried before the turn is given up.
const SNAPSHOTS_PER_TURN: usize = 3;

impl Applier {
    /// Gives the position of the snapshot, and the tables that were copied.
    pub(super) async fn copy_new_tables(&mut self) -> Result<(Lsn, Vec<u32>)> {
        let due = Vec::from_iter(self.subscription.tables.iter().filter(|table| !table.is_copied).cloned());
        for table in due.iter().filter(|table| table.baseline.is_some()) {
            self.target.check_empty(&table.name).await?;
        }
        // The snapshot here must not grow old while the source keeps us waiting.
        self.target.restart(None);
        self.report(|it| it.state = FollowingState::Copying);
        let (turns, mut turn, mut tries) = (self.node.copies.clone(), None, 1);
        let (mut source, snapshot, order) = loop {
            let mut source = self.connect().await?;
            let tables = source.by_size(&due).await?;
            let snapshot = source.begin_snapshot().await?;
            // Only now, so that a source with a long transaction holds up no other subscription.
            if turn.is_none() {
                turn = Some(turns.acquire().await.map_err(Error::internal)?);
            }
            match source.lock_unchanged(&tables).await {
                Err(error) if error.state == SqlState::SERIALIZATION_FAILURE && tries < SNAPSHOTS_PER_TURN => {
                    tries += 1
                }
                locked => break (source, snapshot, locked?),
            }
        };
        self.copy_locked(&mut source, &due, &order).await?;
        self.has_changed_tables = true;
        Ok((snapshot, order))
    }

    async fn copy_locked(&mut self, source: &mut Connection, due: &[SubscribedTable], order: &[u32]) -> Result<()> {
        let published = source.published(&self.subscription.publications).await?;
        let find = |oid: u32| published.iter().find(|it| it.table.oid == oid);
        if let Some(table) = due.iter().find(|table| find(table.oid).is_none() || !order.contains(&table.oid)) {
            let message = format!("the source no longer publishes table \"{}\"", table.name);
            return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
                .with_hint("Run ALTER SUBSCRIPTION .. REFRESH PUBLICATION."));
        }
        let look = source.look(&self.subscription.publications, due.iter()).await?;
        for published in order.iter().filter_map(|&oid| find(oid)) {
            self.target.copy(source, published).await?;
            source.unlock_one().await?;
            let baseline = Some(drift::first_baseline(&published.table, &look, &*self.target.snapshot().await?)?);
            let copied = SubscribedTable { is_copied: true, baseline, ..published.table.clone() };
            self.subscription.tables.iter_mut().filter(|it| it.oid == copied.oid).for_each(|it| *it = copied.clone());
        }
        Ok(())
    }
}
