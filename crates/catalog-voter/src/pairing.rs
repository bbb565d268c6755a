//! Opens a voter's two files, and makes sure that they belong together.
//!
//! The state names its log by a random id, and says how many writes the log had at the last checkpoint. The log has that
//! id in its label. Both name their node. An old state beside a later log catches up from it, if the entries are still
//! there. Any other mismatch shows that the disk has forgotten something, and counts as damage.
//!
//! A state that names no log is new, or is from a build that kept the log in the same database. It gets a log, with all
//! that it had of one, and then names that log and drops its own in one commit. Until that commit it is whole by itself.

use std::{
    error, fmt, fs, io,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use catalog_copy::identity::{Badge, sync_parent};
use catalog_state::state::rows::{ROWS, decode};
use model::format::CATALOG;
use redb::{Database, DatabaseError, ReadableDatabase, ReadableTable, StorageError, TableDefinition, WriteTransaction};
use serde::de::DeserializeOwned;

use crate::{
    file::{BeforeSync, damage},
    frame::{Label, Marks},
    log_file::{LogFile, read_label},
    state_file::StateFile,
};

pub const STATE_FILE: &str = "voter.redb";
pub const LOG_FILE: &str = "voter.wal";

/// Each file, and where it is set aside.
const FILES: [(&str, &str); 2] = [(LOG_FILE, "voter.wal.damaged"), (STATE_FILE, "voter.damaged")];

/// redb's default is 1 GiB. The kernel caches the file too, and that does not count against the node's budget.
const CACHE_BYTES: usize = 2 << 20;

/// An older build's log is moved in writes of about this size.
const MOVED_BYTES: usize = 2 << 20;

/// Has one row: the version of the format of all other tables, and of the log.
pub const FORMAT: TableDefinition<(), u64> = TableDefinition::new("format");
const MARKS: TableDefinition<&str, &[u8]> = TableDefinition::new("marks");

/// Among the marks: the node whose file this is, and the `LogFile::position` of its log.
const OWNER: &str = "owner";
const LOG_POSITION: &str = "log";

/// Where older builds kept the log, and the marks that they kept of it.
const OLD_LOG: TableDefinition<u64, &[u8]> = TableDefinition::new("log");
const OLD_MARKS: [&str; 3] = ["vote", "purged", "incarnations"];

/// Whether a voter has left anything in the directory.
pub fn has_files(dir: &Path) -> io::Result<bool> {
    let mut names = FILES.iter().flat_map(|&(name, aside)| [name, aside]);
    names.try_fold(false, |found, name| Ok(found || dir.join(name).try_exists()?))
}

pub fn set_aside(dir: &Path) -> io::Result<()> {
    FILES.into_iter().try_for_each(|names| set_one_aside(dir, names))
}

/// Renames the files of a history that a recovery has given up.
pub fn retire(dir: &Path) -> io::Result<()> {
    let mut names = FILES.iter().flat_map(|&(name, aside)| [name, aside]);
    names.try_for_each(|name| set_one_aside(dir, (name, &format!("before-recovery.{name}"))))
}

fn set_one_aside(dir: &Path, (name, aside): (&str, &str)) -> io::Result<()> {
    match dir.join(name).try_exists()? {
        true => fs::rename(dir.join(name), dir.join(aside)),
        false => Ok(()),
    }
}

/// Fails with `InvalidData` if a file is damaged or the two do not match, and with `Foreign` if one is not that of `me`.
/// Only tests open a voter's files without saying who they are.
pub fn open(dir: &Path, me: Option<Badge>, before_sync: BeforeSync) -> io::Result<(Database, StateFile, LogFile)> {
    let (path, log_path) = (dir.join(STATE_FILE), dir.join(LOG_FILE));
    let check_owner = |path: &Path, owner| match me {
        Some(me) if me != owner => Err(io::Error::other(Foreign { path: path.into(), owner, me })),
        _ => Ok(owner),
    };
    let label = read_label(&log_path, before_sync.clone())?;
    if let Some(label) = label {
        CATALOG.check(Some(label.format), log_path.display()).map_err(io::Error::other)?;
        check_owner(&log_path, label.owner)?;
        if !path.try_exists()? || path.metadata()?.len() == 0 {
            return Err(damage(format_args!("it is missing or empty, although {LOG_FILE} is there")));
        }
    }
    let (file, mut builder) = (StateFile::open(&path, before_sync.clone())?, Database::builder());
    builder.set_cache_size(CACHE_BYTES).set_check_integrity_on_open(true);
    let database = builder.create_with_backend(file.clone()).map_err(|error| match error {
        DatabaseError::Storage(error) if is_damage(&error) => damage(error),
        other => io::Error::other(other),
    })?;
    CATALOG.check(format(&database).map_err(io::Error::other)?, path.display()).map_err(io::Error::other)?;
    let nobody = Badge { cluster: 0, node: transport::UNIDENTIFIED };
    let owner = check_owner(&path, mark(&database, OWNER)?.or(me).unwrap_or(nobody))?;
    let log = match (mark::<(u128, u64)>(&database, LOG_POSITION)?, label) {
        (Some(_), None) => return Err(damage(format_args!("its log, {LOG_FILE}, is missing or damaged"))),
        (Some((id, _)), Some(label)) if id != label.id => {
            return Err(damage(format_args!("{LOG_FILE} is the log of another state")));
        }
        (Some(position), Some(label)) => Some(LogFile::open(&log_path, label, before_sync)?)
            .filter(|log| log.position() >= position)
            .ok_or_else(|| damage(format_args!("its log, {LOG_FILE}, is older than it is")))?,
        (None, _) => make_log(dir, &database, owner, before_sync)?,
    };
    // redb takes damage in its last commit for a torn write, and falls back to the one before. So the commit that names
    // the log must not be the last.
    commit(&database, |transaction| {
        Ok(transaction.open_table(FORMAT)?.insert((), u64::from(CATALOG.version)).map(drop)?)
    })?;
    sync_parent(&path)?;
    Ok((database, file, log))
}

/// For a checkpoint.
pub fn name_log(transaction: &WriteTransaction, log: &LogFile) -> Result<(), redb::Error> {
    Ok(transaction.open_table(MARKS)?.insert(LOG_POSITION, &model::encode(&log.position())[..]).map(drop)?)
}

fn make_log(dir: &Path, database: &Database, owner: Badge, before_sync: BeforeSync) -> io::Result<LogFile> {
    let path = dir.join(LOG_FILE);
    // It is from an earlier try, or is newer than a state that was put back beside it.
    set_one_aside(dir, FILES[0])?;
    // A log without a state would look like the loss of one.
    sync_parent(&path)?;
    let log = LogFile::create(&path, Label { format: CATALOG.version.into(), id: rand::random(), owner }, before_sync)?;
    let [vote, purged, incarnations] = OLD_MARKS;
    let incarnations = mark(database, incarnations)?.unwrap_or_default();
    let marks = Marks { vote: mark(database, vote)?, purged: mark(database, purged)?, applied: None, incarnations };
    log.note(|noted| *noted = marks);
    commit(database, |transaction| {
        let (mut start, mut entries, mut bytes) = (None, Vec::new(), 0);
        for row in transaction.open_table(OLD_LOG)?.iter()? {
            let (index, entry) = row?;
            start.get_or_insert(index.value());
            entries.push(Bytes::copy_from_slice(entry.value()));
            bytes += entry.value().len();
            if bytes > MOVED_BYTES {
                log.write(start.take(), &std::mem::take(&mut entries))?;
                bytes = 0;
            }
        }
        log.write(start, &entries)?;
        sync_parent(&path)?;
        transaction.delete_table(OLD_LOG)?;
        transaction.open_table(FORMAT)?.insert((), u64::from(CATALOG.version))?;
        transaction.open_table(ROWS)?;
        name_log(transaction, &log)?;
        let mut marks = transaction.open_table(MARKS)?;
        OLD_MARKS.into_iter().try_for_each(|name| marks.remove(name).map(drop))?;
        Ok(marks.insert(OWNER, &model::encode(&owner)[..]).map(drop)?)
    })?;
    Ok(log)
}

/// A durable one.
pub fn commit<T>(database: &Database, work: impl FnOnce(&WriteTransaction) -> Result<T, redb::Error>) -> io::Result<T> {
    let transaction = database.begin_write().map_err(io::Error::other)?;
    let result = work(&transaction).map_err(io::Error::other)?;
    transaction.commit().map_err(io::Error::other)?;
    Ok(result)
}

fn mark<T: DeserializeOwned>(database: &Database, name: &str) -> io::Result<Option<T>> {
    match database.begin_read().map_err(io::Error::other)?.open_table(MARKS) {
        Err(redb::TableError::TableDoesNotExist(_)) => Ok(None),
        marks => {
            let mark = marks.map_err(io::Error::other)?.get_owned(name).map_err(io::Error::other)?;
            mark.map(|mark| decode(mark.value())).transpose()
        }
    }
}

/// A file with no tables is new, and so in this build's version.
fn format(database: &Database) -> Result<Option<u64>, redb::Error> {
    let transaction = database.begin_read()?;
    match transaction.open_table(FORMAT) {
        Err(redb::TableError::TableDoesNotExist(_)) => {
            Ok(transaction.list_tables()?.next().is_none().then_some(CATALOG.version.into()))
        }
        table => Ok(table?.get(())?.map(|version| version.value())),
    }
}

fn is_damage(error: &StorageError) -> bool {
    match error {
        StorageError::Io(error) => matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof),
        other => matches!(other, StorageError::Corrupted(_)),
    }
}

/// A file of another node, or of another cluster.
#[derive(Debug)]
pub struct Foreign {
    path: PathBuf,
    owner: Badge,
    me: Badge,
}

impl fmt::Display for Foreign {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { path, owner, me } = self;
        write!(f, "{} belongs to {owner}, but the identity beside it is that of {me}", path.display())
    }
}

impl error::Error for Foreign {}
