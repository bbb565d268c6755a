use std::{
    io,
    path::Path,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use catalog_copy::identity::Badge;
use catalog_state::state::rows::{FrozenRows, ROWS, Rows};
use memory::TheNode;
use model::{Error, SqlState};
use parking_lot::{Mutex, RwLock};
use redb::{
    CompactionError, CompactionMode, Database, Durability, ReadableDatabase, ReadableTableMetadata, WriteTransaction,
};
use tokio::time::{Instant, sleep};

use crate::{
    appender::Appender,
    backoff::Backoff,
    file::{BeforeSync, damage},
    log::Log,
    log_file::LogFile,
    log_tail::LogTail,
    machine::progress,
    pairing::{self, LOG_FILE},
    raft::{LogId, Vote},
    state_file::StateFile,
};

/// The scrub rests this long between two stretches of a file.
const SCRUB_PAUSE: Duration = Duration::from_millis(20);

/// The frames of the log that the scrub takes for one stretch.
const SCRUBBED_FRAMES: usize = 64;

/// A voter that starts replays the entries of at most about this long.
pub const CHECKPOINT_EVERY: Duration = Duration::from_secs(5);

/// A voter's two files: Raft's log, and the state.
///
/// A commit waits only for the log. The state gets to the disk behind it, by checkpoints, and the log is purged only of
/// entries that a checkpoint has.
#[derive(Clone)]
pub struct Disk {
    /// Only `shrink` locks it for writing. Whoever has a transaction may wait for another reader, so none queues behind that.
    database: Arc<RwLock<Database>>,
    state_file: StateFile,
    pub log_file: Arc<LogFile>,
    /// Held for a whole checkpoint.
    checkpointing: Arc<tokio::sync::Mutex<()>>,
    /// The last entry of the state on the disk.
    checkpointed: Arc<Mutex<Option<LogId>>>,
    pub backoff: Backoff,
    pub appender: Appender,
    pub log_tail: LogTail,
    /// It is set before a vote is written, and so before any candidate can count it.
    pub latest_vote: Arc<Mutex<Option<Vote>>>,
}

impl Disk {
    /// For tests.
    pub fn open(dir: &Path) -> io::Result<Self> {
        Self::open_with(dir, None, Arc::new(|_| Ok(())))
    }

    /// Fails as `pairing::open` does.
    pub fn open_with(dir: &Path, me: Option<Badge>, before_sync: BeforeSync) -> io::Result<Self> {
        let (database, state_file, log_file) = pairing::open(dir, me, before_sync)?;
        state_file.defer_syncs()?;
        let (checkpointing, checkpointed, backoff, appender, log_tail) = Default::default();
        let latest_vote = Arc::new(Mutex::new(log_file.marks().vote));
        let (database, log_file) = (Arc::new(RwLock::new(database)), Arc::new(log_file));
        let disk = Self {
            database,
            state_file,
            log_file,
            checkpointing,
            checkpointed,
            backoff,
            appender,
            log_tail,
            latest_vote,
        };
        let applied = progress(&disk.rows()?)?.last_log_id;
        *disk.checkpointed.lock() = applied;
        if applied < disk.log_file.marks().purged {
            return Err(damage(format_args!("it is older than the first entry of {LOG_FILE}")));
        }
        // The log ends before the state if the process ended just after it was sent the whole state.
        match applied.map(|applied| Log(disk.clone()).id_at(applied.index)).transpose()?.flatten() {
            logged if logged.is_some() && logged != applied => {
                Err(damage(format_args!("{LOG_FILE} has another history")))
            }
            _ => Ok(disk),
        }
    }

    /// Whether this voter is sure to have cast no vote since it took on this leader's.
    pub fn follows(&self, leader: Vote) -> bool {
        *self.latest_vote.lock() == Some(leader)
    }

    /// Whether this voter has cast a later vote than this leader's, so that Raft turns the leader away.
    pub fn has_deposed(&self, leader: Vote) -> bool {
        self.latest_vote.lock().is_some_and(|latest| leader.leader_id < latest.leader_id)
    }

    pub fn set_voters(&self, voters: &openraft::Membership<model::NodeId, openraft::EmptyNode>) {
        self.log_file.is_alone.store(voters.get_joint_config().iter().any(|voters| voters.len() == 1), SeqCst);
    }

    /// Whether damage was found, or a call has failed that nobody waited for. The files must then be opened again.
    pub fn has_failed(&self) -> bool {
        self.state_file.has_failed() || self.log_file.has_failed()
    }

    pub fn rows(&self) -> io::Result<FrozenRows> {
        let transaction = self.database.read_recursive().begin_read().map_err(io::Error::other)?;
        Ok(FrozenRows(transaction.open_table(ROWS).map_err(io::Error::other)?, None))
    }

    /// Changes the state. That is durable after the next checkpoint.
    pub fn write<T>(&self, work: impl FnOnce(&WriteTransaction) -> Result<T, redb::Error>) -> io::Result<T> {
        let database = self.database.read_recursive();
        let mut transaction = database.begin_write().map_err(io::Error::other)?;
        transaction.set_durability(Durability::None).map_err(io::Error::other)?;
        let result = work(&transaction).map_err(io::Error::other)?;
        transaction.commit().map_err(io::Error::other)?;
        Ok(result)
    }

    /// Makes the present state durable. Commits go on meanwhile. It runs to its end even if its caller gives up.
    pub async fn checkpoint(&self) -> io::Result<()> {
        let (this, turn) = (self.clone(), self.checkpointing.clone().lock_owned().await);
        let checkpoint = async move {
            let (disk, began) = (this.clone(), Instant::now());
            let applied = blocking(move || {
                pairing::commit(&disk.database.read_recursive(), |transaction| {
                    pairing::name_log(transaction, &disk.log_file)?;
                    Ok(progress(&Rows(transaction.open_table(ROWS)?))?.last_log_id)
                })
            });
            let applied = applied.await?;
            let step = |file: StateFile| blocking(move || file.publish_step());
            while !step(this.state_file.clone()).await? {}
            *this.checkpointed.lock() = applied;
            if began.elapsed() > CHECKPOINT_EVERY {
                tracing::info!(took_ms = began.elapsed().as_millis(), "a checkpoint of the catalog was slow");
            }
            // This lets go of the files before anybody hears that the work is done.
            drop((this, turn));
            Ok(())
        };
        memory::spawn(TheNode, checkpoint).await?
    }

    pub fn file_bytes(&self) -> io::Result<u64> {
        self.state_file.allocated_bytes()
    }

    /// Those of the pages that hold rows. It reads all of them.
    pub fn used_bytes(&self) -> io::Result<u64> {
        let stats = self.rows()?.0.stats().map_err(io::Error::other)?;
        Ok(stats.stored_bytes() + stats.metadata_bytes() + stats.fragmented_bytes())
    }

    /// Moves the state to the start of its file, and cuts off the rest. Reads and commits wait meanwhile. False if some were
    /// under way.
    pub async fn shrink(&self) -> io::Result<bool> {
        self.checkpoint().await?;
        let (this, turn) = (self.clone(), self.checkpointing.clone().lock_owned().await);
        blocking(move || {
            let (_turn, Some(mut database)) = (turn, this.database.try_write()) else { return Ok(false) };
            this.state_file.with_plain_syncs(|| {
                // This is a checkpoint too, and so must name the log that leads to it.
                pairing::commit(&database, |transaction| pairing::name_log(transaction, &this.log_file))?;
                match database.compact(CompactionMode::Balanced) {
                    Err(CompactionError::TransactionInProgress) => Ok(false),
                    outcome => outcome.map(|_| true).map_err(io::Error::other),
                }
            })?
        })
        .await
    }

    /// Returns once the state on the disk has this entry, which must have been applied.
    pub async fn checkpoint_through(&self, index: u64) -> io::Result<()> {
        let has_it = || self.checkpointed.lock().is_some_and(|last| last.index >= index);
        if !has_it() {
            drop(self.checkpointing.lock().await);
        }
        if !has_it() {
            self.checkpoint().await?;
        }
        has_it().then_some(()).ok_or_else(|| io::Error::other(format!("entry {index} has not been applied")))
    }

    /// Damage in pages that nobody reads would otherwise add up, unseen, on one voter after another.
    pub async fn scrub(&self, every: Duration) -> model::Result<()> {
        loop {
            sleep(every).await;
            self.scrub_by(|disk, offset| disk.state_file.scrub(offset)).await?;
            self.scrub_by(Self::scrub_log).await?;
        }
    }

    async fn scrub_by(&self, scrub_stretch: fn(&Self, u64) -> io::Result<Option<u64>>) -> io::Result<()> {
        let mut next = Some(0);
        while let Some(start) = next {
            let disk = self.clone();
            next = blocking(move || scrub_stretch(&disk, start)).await?;
            sleep(SCRUB_PAUSE).await;
        }
        Ok(())
    }

    fn scrub_log(&self, first: u64) -> io::Result<Option<u64>> {
        (0..SCRUBBED_FRAMES).try_fold(Some(first), |next, _| next.map_or(Ok(None), |it| self.log_file.scrub(it)))
    }
}

pub fn only_copy_lost(path: &Path, how: impl std::fmt::Display) -> Error {
    Error::new(SqlState::DATA_CORRUPTED, format!("{} {how}", path.display()))
        .with_detail("This node knows of no other voter from which to rebuild it, and has deleted nothing.")
        .with_hint(
            "If the cluster has other nodes, name them with --join. Otherwise restore a backup into a new cluster.",
        )
}

/// Runs disk work away from the thread that sends heartbeats.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> io::Result<T> + Send + 'static) -> io::Result<T> {
    memory::spawn_blocking(TheNode, work).await?
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pairing::{FORMAT, STATE_FILE};

    #[tokio::test]
    async fn a_bit_that_flips_while_the_file_is_open_fails_the_read_and_the_scrub() {
        let dir = tempfile::tempdir().unwrap();
        let (path, disk) = (dir.path().join(STATE_FILE), Disk::open(dir.path()).unwrap());
        let read =
            |key: u8| disk.rows().unwrap().0.get_owned(&[key][..]).map(|it| it.unwrap().value() == [key; 100_000]);
        let scrub = || {
            let mut next = Some(0);
            while let Some(offset) = next {
                next = disk.state_file.scrub(offset)?;
            }
            io::Result::Ok(())
        };
        for key in 1..100 {
            disk.write(|it| Ok(it.open_table(ROWS)?.insert(&[key][..], &[key; 100_000][..]).map(drop)?)).unwrap();
            disk.checkpoint().await.unwrap();
        }
        scrub().unwrap();

        let mut bytes = std::fs::read(&path).unwrap();
        bytes.chunks_mut(4096).filter(|page| **page == [7; 4096]).for_each(|page| page[9] ^= 1);
        std::fs::write(&path, bytes).unwrap();
        assert!((8..100).all(|key| read(key).unwrap()) && !disk.has_failed());
        assert!(read(7).is_err() && disk.has_failed() && scrub().is_err());
    }

    #[tokio::test]
    async fn a_file_of_another_version_is_refused_and_stays_where_it_is() {
        for (version, complaint) in [(Some(9999), "version 9999 of the catalog format"), (None, "from before")] {
            let dir = tempfile::tempdir().unwrap();
            let rewrite = |transaction: &WriteTransaction| match version {
                Some(version) => Ok(transaction.open_table(FORMAT)?.insert((), version).map(drop)?),
                None => Ok(transaction.delete_table(FORMAT).map(drop)?),
            };
            let disk = Disk::open(dir.path()).unwrap();
            disk.write(rewrite).unwrap();
            disk.checkpoint().await.unwrap();
            drop(disk);
            for _ in 0..2 {
                let error = Disk::open(dir.path()).err().unwrap().to_string();
                assert!(error.contains(complaint), "{error}");
            }
        }
    }
}
