use std::{io, path::Path, sync::Arc};

use model::format::CATALOG;
use redb::{
    Database, DatabaseError, Durability, ReadTransaction, ReadableDatabase, ReadableTable, StorageError,
    TableDefinition, WriteTransaction,
};

use super::log::{LOG, MARKS};
use crate::state::rows::{FrozenRows, ROWS};

/// redb's default is 1 GiB. The kernel caches the file too, and that does not count against the node's budget.
const CACHE_BYTES: usize = 2 << 20;

/// Has one row: the version of the format of all other tables.
const FORMAT: TableDefinition<(), u64> = TableDefinition::new("format");

/// A voter's one file, with Raft's log and the state. Transactions reach the disk in order, so the state needs no
/// fsync of its own: the log entries that could replay it are purged only by a later, synced transaction.
#[derive(Clone)]
pub struct Disk(Arc<Database>);

impl Disk {
    /// A damaged file is set aside. To start with none is no worse than to start with an old one, which is safe.
    pub fn open(path: &Path) -> io::Result<Self> {
        let open = || Database::builder().set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true).create(path);
        let database = match open() {
            Err(DatabaseError::Storage(error)) if is_damage(&error) => {
                tracing::error!("{} is damaged, and will be rebuilt from the other voters: {error}", path.display());
                std::fs::rename(path, path.with_extension("damaged"))?;
                open()
            }
            opened => opened,
        };
        let disk = Self(Arc::new(database.map_err(io::Error::other)?));
        CATALOG.check(disk.format()?, path.display()).map_err(io::Error::other)?;
        disk.write(Durability::Immediate, |transaction| {
            transaction.open_table(FORMAT)?.insert((), u64::from(CATALOG.version))?;
            transaction.open_table(ROWS)?;
            transaction.open_table(LOG)?;
            transaction.open_table(MARKS)?;
            Ok(())
        })?;
        crate::identity::sync_parent(path)?;
        Ok(disk)
    }

    /// A file with no tables is new, and so in this build's version.
    fn format(&self) -> io::Result<Option<u64>> {
        self.read(|transaction| match transaction.open_table(FORMAT) {
            Err(redb::TableError::TableDoesNotExist(_)) => {
                Ok(transaction.list_tables()?.next().is_none().then_some(CATALOG.version.into()))
            }
            table => Ok(table?.get(())?.map(|version| version.value())),
        })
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

fn is_damage(error: &StorageError) -> bool {
    match error {
        StorageError::Io(error) => matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof),
        other => matches!(other, StorageError::Corrupted(_)),
    }
}

/// Runs disk work away from the thread that sends heartbeats.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_another_version_is_refused_and_stays_where_it_is() {
        let dir = tempfile::tempdir().unwrap();
        for (version, complaint) in [(Some(9999), "version 9999 of the catalog format"), (None, "from before")] {
            let path = dir.path().join(format!("{version:?}"));
            let rewrite = |transaction: &WriteTransaction| match version {
                Some(version) => Ok(transaction.open_table(FORMAT)?.insert((), version).map(drop)?),
                None => Ok(transaction.delete_table(FORMAT).map(drop)?),
            };
            Disk::open(&path).unwrap().write(Durability::Immediate, rewrite).unwrap();
            for _ in 0..2 {
                let error = Disk::open(&path).err().unwrap().to_string();
                assert!(error.contains(complaint), "{error}");
            }
        }
    }
}
