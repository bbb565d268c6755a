use std::{io, path::Path, sync::Arc};

use redb::{Database, Durability, ReadTransaction, ReadableDatabase, WriteTransaction};

use super::log::{LOG, MARKS};
use crate::state::rows::{FrozenRows, ROWS};

/// redb's default is 1 GiB. The kernel caches the file too, and that does not count against the node's budget.
const CACHE_BYTES: usize = 2 << 20;

/// A voter's one file, with Raft's log and the state. Transactions reach the disk in order, so the state needs no
/// fsync of its own: the log entries that could replay it are purged only by a later, synced transaction.
#[derive(Clone)]
pub struct Disk(Arc<Database>);

impl Disk {
    pub fn open(path: &Path) -> io::Result<Self> {
        let disk =
            Self(Arc::new(Database::builder().set_cache_size(CACHE_BYTES).create(path).map_err(io::Error::other)?));
        disk.write(Durability::Immediate, |transaction| {
            transaction.open_table(ROWS)?;
            transaction.open_table(LOG)?;
            transaction.open_table(MARKS)?;
            Ok(())
        })?;
        crate::identity::sync_parent(path)?;
        Ok(disk)
    }

    pub fn read<T>(&self, work: impl FnOnce(&ReadTransaction) -> Result<T, redb::Error>) -> io::Result<T> {
        work(&self.0.begin_read().map_err(io::Error::other)?).map_err(io::Error::other)
    }

    pub fn write<T>(
        &self,
        durability: Durability,
        work: impl FnOnce(&WriteTransaction) -> Result<T, redb::Error>,
    ) -> io::Result<T> {
        let mut transaction = self.0.begin_write().map_err(io::Error::other)?;
        transaction.set_durability(durability).map_err(io::Error::other)?;
        let result = work(&transaction).map_err(io::Error::other)?;
        transaction.commit().map_err(io::Error::other)?;
        Ok(result)
    }

    pub fn rows(&self) -> io::Result<FrozenRows> {
        self.read(|transaction| Ok(FrozenRows(transaction.open_table(ROWS)?)))
    }
}

/// Runs disk work away from the thread that sends heartbeats.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}
