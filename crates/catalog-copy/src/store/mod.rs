mod pages;

use std::{collections::BTreeMap, io, path::PathBuf, sync::Arc};

use catalog_state::state::rows::{FrozenRows, ROWS, Rows};
use memory::TheNode;
use model::Version;
use parking_lot::{Mutex, RwLock};
use redb::{Database, ReadableDatabase};

use self::pages::Pages;

/// For the pages that were read last. The kernel caches the file too, and that does not count against the node's budget.
const CACHE_BYTES: usize = 1 << 20;

/// The objects and listings that a node follows, laid out as among a voter's rows.
pub struct Store {
    /// As the last transaction left them.
    rows: RwLock<Arc<FrozenRows>>,
    /// Locked for each transaction.
    database: Mutex<Database>,
    pages: Pages,
    resident_bytes: usize,
    /// How many `Reader`s there are of each version.
    readers: Mutex<BTreeMap<Version, usize>>,
}

/// While it lasts, the store keeps what its version sees, even below the GC watermark. So a snapshot never changes.
pub struct Reader {
    store: Arc<Store>,
    version: Version,
}

impl Store {
    pub fn new(dir: PathBuf, resident_bytes: usize) -> Arc<Self> {
        let pages = Pages::new(dir);
        let create = || {
            let database = Database::builder().set_cache_size(CACHE_BYTES).create_with_backend(pages.clone())?;
            let rows = RwLock::new(transact(&database, |_| Ok(()))?);
            Ok::<_, redb::Error>((database, rows))
        };
        let (database, rows) = create().expect("an empty store is all in memory");
        Arc::new(Self { rows, database: Mutex::new(database), pages, resident_bytes, readers: Mutex::default() })
    }

    /// Keep it only for a moment: until it is dropped, no page that is freed can be used again.
    pub fn rows(&self) -> Arc<FrozenRows> {
        self.rows.read().clone()
    }

    /// It may wait for the disk.
    pub fn write(&self, work: impl FnOnce(&mut Rows) -> io::Result<()>) {
        self.write_to(&self.database.lock(), work);
    }

    fn write_to(&self, database: &Database, work: impl FnOnce(&mut Rows) -> io::Result<()>) {
        let rows = or_stop(transact(database, work).map_err(io::Error::other));
        let _earlier = std::mem::replace(&mut *self.rows.write(), rows);
        self.pages.use_disk_if_full(self.resident_bytes);
    }

    /// Writes at once if that cannot wait for the disk, and otherwise on a thread where waiting holds up nothing else.
    pub async fn write_aside(self: Arc<Self>, work: impl FnOnce(&mut Rows) -> io::Result<()> + Send + 'static) {
        if let Some(database) = self.database.try_lock().filter(|_| !self.pages.uses_disk()) {
            return self.write_to(&database, work);
        }
        match memory::spawn_blocking(TheNode, move || self.write(work)).await {
            Ok(()) => {}
            // The runtime is shutting down, and the caller must not go on as if the rows had been written.
            Err(error) if error.is_cancelled() => std::future::pending().await,
            Err(error) => or_stop(Err(io::Error::other(error))),
        }
    }

    pub fn reader(self: &Arc<Self>, version: Version) -> Reader {
        *self.readers.lock().entry(version).or_default() += 1;
        Reader { store: self.clone(), version }
    }

    pub fn oldest_reader(&self) -> Option<Version> {
        self.readers.lock().keys().next().copied()
    }
}

fn transact(
    database: &Database,
    work: impl FnOnce(&mut Rows) -> io::Result<()>,
) -> Result<Arc<FrozenRows>, redb::Error> {
    let transaction = database.begin_write()?;
    work(&mut Rows(transaction.open_table(ROWS)?))?;
    transaction.commit()?;
    Ok(Arc::new(FrozenRows(database.begin_read()?.open_table(ROWS)?, Some(Default::default()))))
}

impl Drop for Store {
    fn drop(&mut self) {
        self.pages.stop_using_disk();
    }
}

impl Reader {
    pub fn store(&self) -> &Arc<Store> {
        &self.store
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        let mut readers = self.store.readers.lock();
        let count = readers.get_mut(&self.version).expect("each reader is counted");
        *count -= 1;
        if *count == 0 {
            readers.remove(&self.version);
        }
    }
}

/// A node that cannot read back what it has written knows nothing of the catalog. It loses nothing by stopping, and its
/// next start copies the catalog again.
pub fn or_stop<T>(result: io::Result<T>) -> T {
    result.unwrap_or_else(|error| {
        tracing::error!("this node stops, because its copy of the catalog cannot be read: {error}");
        std::process::exit(1)
    })
}

#[cfg(test)]
mod tests {
    use std::{env, process::Command, thread};

    #[test]
    fn a_copy_that_cannot_be_read_ends_the_process_with_status_1() {
        const IN_CHILD: &str = "SHARDLINE_TEST_UNREADABLE_COPY";
        if env::var_os(IN_CHILD).is_some() {
            return super::or_stop(Err(std::io::Error::other("the disk has failed")));
        }
        let mut child = Command::new(env::current_exe().unwrap());
        child.args([thread::current().name().unwrap(), "--exact"]).env(IN_CHILD, "");
        assert_eq!(child.output().unwrap().status.code(), Some(1));
    }
}
