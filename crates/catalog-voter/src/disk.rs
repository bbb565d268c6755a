use std::{
    io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use catalog_copy::identity::Badge;
use catalog_state::state::rows::{FrozenRows, ROWS, decode};
use memory::TheNode;
use model::{Error, SqlState, format::CATALOG};
use parking_lot::Mutex;
use redb::{
    Database, DatabaseError, Durability, ReadTransaction, ReadableDatabase, ReadableTable, StorageError,
    TableDefinition, WriteTransaction,
};
use serde::de::DeserializeOwned;
use tokio::time::sleep;

use crate::{appender::Appender, backoff::Backoff, file::CheckedFile, log_tail::LogTail, raft::Vote};

/// redb's default is 1 GiB. The kernel caches the file too, and that does not count against the node's budget.
const CACHE_BYTES: usize = 2 << 20;

pub const LOG: TableDefinition<u64, &[u8]> = TableDefinition::new("log");
pub const MARKS: TableDefinition<&str, &[u8]> = TableDefinition::new("marks");

/// Has one row: the version of the format of all other tables.
const FORMAT: TableDefinition<(), u64> = TableDefinition::new("format");

/// The scrub rests this long between two stretches of the file.
const SCRUB_PAUSE: Duration = Duration::from_millis(20);

/// Among the marks: the node whose file this is.
const OWNER: &str = "owner";

pub const VOTE: &str = "vote";

/// A voter's one file, with Raft's log and the state. Transactions reach the disk in order, so the state needs no
/// fsync of its own: the log entries that could replay it are purged only by a later, synced transaction.
#[derive(Clone)]
pub struct Disk {
    database: Arc<Database>,
    pub file: CheckedFile,
    pub backoff: Backoff,
    pub appender: Appender,
    /// Whether a commit may be on this disk alone.
    is_alone: Arc<AtomicBool>,
    pub log_tail: LogTail,
    /// It is set before a vote is written, and so before any candidate can count it.
    pub latest_vote: Arc<Mutex<Option<Vote>>>,
}

impl Disk {
    /// Fails with `InvalidData` if the file is damaged.
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::open_with(path, Duration::ZERO)
    }

    pub fn open_with(path: &Path, sync_delay: Duration) -> io::Result<Self> {
        let (file, mut builder) = (CheckedFile::open(path, sync_delay)?, Database::builder());
        builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
        let database = builder.create_with_backend(file.clone()).map_err(|error| match error {
            DatabaseError::Storage(error) if is_damage(&error) => io::Error::new(io::ErrorKind::InvalidData, error),
            other => io::Error::other(other),
        })?;
        let disk = Self {
            database: Arc::new(database),
            file,
            backoff: Backoff::default(),
            appender: Appender::default(),
            is_alone: Arc::default(),
            log_tail: LogTail::default(),
            latest_vote: Arc::default(),
        };
        CATALOG.check(disk.format()?, path.display()).map_err(io::Error::other)?;
        disk.write(Durability::Immediate, |transaction| {
            transaction.open_table(FORMAT)?.insert((), u64::from(CATALOG.version))?;
            transaction.open_table(ROWS)?;
            transaction.open_table(LOG)?;
            transaction.open_table(MARKS)?;
            Ok(())
        })?;
        catalog_copy::identity::sync_parent(path)?;
        *disk.latest_vote.lock() = disk.mark(VOTE)?;
        Ok(disk)
    }

    /// The node whose file it is, which for a new one is `me`.
    pub fn claim(&self, me: Badge) -> io::Result<Badge> {
        if let Some(owner) = self.mark(OWNER)? {
            return Ok(owner);
        }
        self.write(Durability::Immediate, |transaction| {
            Ok(transaction.open_table(MARKS)?.insert(OWNER, &model::encode(&me)[..]).map(|_| me)?)
        })
    }

    pub fn mark<T: DeserializeOwned>(&self, name: &str) -> io::Result<Option<T>> {
        self.read(|transaction| {
            Ok(transaction.open_table(MARKS)?.get(name)?.map(|mark| decode(mark.value())).transpose()?)
        })
    }

    /// Whether this voter is sure to have cast no vote since it took on this leader's.
    pub fn follows(&self, leader: Vote) -> bool {
        *self.latest_vote.lock() == Some(leader)
    }

    pub fn set_voters(&self, voters: &openraft::Membership<model::NodeId, openraft::EmptyNode>) {
        self.is_alone.store(voters.get_joint_config().iter().any(|voters| voters.len() == 1), SeqCst);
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
        work(&self.database.begin_read().map_err(io::Error::other)?).map_err(io::Error::other)
    }

    pub fn write<T>(
        &self,
        durability: Durability,
        work: impl FnOnce(&WriteTransaction) -> Result<T, redb::Error>,
    ) -> io::Result<T> {
        let is_synced = matches!(durability, Durability::Immediate);
        let result = self.commit(durability, work)?;
        // redb takes damage in the last transaction for a torn write, and falls back to the one before. Other voters make
        // up for that, as for any old disk. Without them, the transaction that matters must not be the last.
        if is_synced && self.is_alone.load(SeqCst) {
            self.commit(Durability::Immediate, |transaction| {
                Ok(transaction.open_table(FORMAT)?.insert((), u64::from(CATALOG.version)).map(drop)?)
            })?;
        }
        Ok(result)
    }

    fn commit<T>(
        &self,
        durability: Durability,
        work: impl FnOnce(&WriteTransaction) -> Result<T, redb::Error>,
    ) -> io::Result<T> {
        let mut transaction = self.database.begin_write().map_err(io::Error::other)?;
        transaction.set_durability(durability).map_err(io::Error::other)?;
        let result = work(&transaction).map_err(io::Error::other)?;
        transaction.commit().map_err(io::Error::other)?;
        Ok(result)
    }

    /// Damage in pages that nobody reads would otherwise add up, unseen, on one voter after another.
    pub async fn scrub(&self, every: Duration) -> model::Result<()> {
        loop {
            sleep(every).await;
            let mut next = Some(0);
            while let Some(offset) = next {
                let file = self.file.clone();
                next = blocking(move || file.scrub(offset)).await?;
                sleep(SCRUB_PAUSE).await;
            }
        }
    }

    pub fn rows(&self) -> io::Result<FrozenRows> {
        self.read(|transaction| Ok(FrozenRows(transaction.open_table(ROWS)?, None)))
    }
}

pub fn only_copy_lost(path: &Path, how: impl std::fmt::Display) -> Error {
    Error::new(SqlState::DATA_CORRUPTED, format!("{} {how}", path.display()))
        .with_detail("This node knows of no other voter from which to rebuild it, and has deleted nothing.")
        .with_hint(
            "If the cluster has other nodes, name them with --join. Otherwise restore a backup into a new cluster.",
        )
}

fn is_damage(error: &StorageError) -> bool {
    match error {
        StorageError::Io(error) => matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof),
        other => matches!(other, StorageError::Corrupted(_)),
    }
}

/// Runs disk work away from the thread that sends heartbeats.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<T> {
    memory::spawn_blocking(TheNode, work).await?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bit_that_flips_while_the_file_is_open_fails_the_read_and_the_scrub() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("voter.redb");
        let disk = Disk::open(&path).unwrap();
        let write = |key: u8| {
            let insert =
                |it: &WriteTransaction| Ok(it.open_table(ROWS)?.insert(&[key][..], &[key; 100_000][..]).map(drop)?);
            disk.write(Durability::Immediate, insert).unwrap()
        };
        let read =
            |key: u8| disk.read(|it| Ok(it.open_table(ROWS)?.get(&[key][..])?.unwrap().value() == [key; 100_000]));
        let scrub = || {
            let mut next = Some(0);
            while let Some(offset) = next {
                next = disk.file.scrub(offset)?;
            }
            io::Result::Ok(())
        };
        (1..100).for_each(write);
        scrub().unwrap();

        let mut bytes = std::fs::read(&path).unwrap();
        bytes.chunks_mut(4096).filter(|page| **page == [7; 4096]).for_each(|page| page[9] ^= 1);
        std::fs::write(&path, bytes).unwrap();
        assert!((8..100).all(|key| read(key).unwrap()) && !disk.file.has_failed());
        assert!(read(7).is_err() && disk.file.has_failed() && scrub().is_err());
    }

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
