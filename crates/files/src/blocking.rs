//! Files are read and written by code that blocks, since a folder or a store may take any time to answer. It runs on
//! spare threads, so that none of a node's pools waits for a machine outside the cluster.

use std::{cell::RefCell, io, sync::LazyLock};

use anyhow::{Result, anyhow};
use memory::Caller;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio_util::sync::CancellationToken;

/// One thread moves about a gigabyte a second through TLS.
const CORES_PER_SOCKET_THREAD: usize = 8;

thread_local! {
    /// Cancelled once nobody waits for the work of this thread.
    static UNWANTED: RefCell<CancellationToken> = RefCell::default();
}

/// Starts `work` at once, for the caller's statement. If the future is dropped, it fails at its next `wait` or `check`.
pub fn blocking<T: Send + 'static, F: FnOnce() -> Result<T> + Send + 'static>(
    work: F,
) -> impl Future<Output = Result<T>> + use<T, F> {
    blocking_on(&Handle::current(), work)
}

pub fn blocking_on<T: Send + 'static, F: FnOnce() -> Result<T> + Send + 'static>(
    runtime: &Handle,
    work: F,
) -> impl Future<Output = Result<T>> + use<T, F> {
    let unwanted = CancellationToken::new();
    let wanted = unwanted.clone().drop_guard();
    let task = memory::spawn_blocking_on(runtime, Caller, move || {
        let _restored = Restored(UNWANTED.replace(unwanted));
        Ok(work())
    });
    async move {
        let _wanted = wanted;
        // Parquet's library panics on some damaged files.
        task.await.map_err(|error| anyhow!("a file could not be processed: {error}"))??
    }
}

struct Restored(CancellationToken);

impl Drop for Restored {
    fn drop(&mut self) {
        UNWANTED.set(self.0.clone());
    }
}

/// Blocks until `work` has ended.
pub fn wait<T, E: From<io::Error>>(work: impl Future<Output = Result<T, E>>) -> Result<T, E> {
    let unwanted = UNWANTED.with_borrow(Clone::clone);
    Handle::current().block_on(unwanted.run_until_cancelled(work)).ok_or_else(stopped)?
}

pub fn sleep(pause: std::time::Duration) -> io::Result<()> {
    wait(async {
        tokio::time::sleep(pause).await;
        Ok(())
    })
}

/// For loops that may run long without a `wait`.
pub fn check() -> Result<()> {
    memory::check()?;
    if UNWANTED.with_borrow(CancellationToken::is_cancelled) { Err(stopped().into()) } else { Ok(()) }
}

fn stopped() -> io::Error {
    io::Error::other("the work was stopped")
}

/// It has the sockets to S3, and the threads that list files. A process that reads no files never starts it.
pub fn own_runtime() -> io::Result<&'static Handle> {
    static RUNTIME: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
        let threads = std::thread::available_parallelism()?.get().div_ceil(CORES_PER_SOCKET_THREAD);
        Builder::new_multi_thread().worker_threads(threads).thread_name("files").enable_all().build()
    });
    RUNTIME.as_ref().map(Runtime::handle).map_err(|error| io::Error::other(error.to_string()))
}
