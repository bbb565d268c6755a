use std::{
    fs::{self, File},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use model::Result;

/// The one count of what a node's queries, writes and buffers hold.
#[derive(Debug)]
pub struct Governor {
    pool_bytes: usize,
    used_bytes: AtomicUsize,
    spill_dir: PathBuf,
}

impl Governor {
    /// `pool_bytes` is the part of the budget that work may reserve.
    pub fn new(pool_bytes: usize, spill_dir: PathBuf) -> Result<Arc<Self>> {
        fs::create_dir_all(&spill_dir)?;
        Ok(Arc::new(Self { pool_bytes, used_bytes: AtomicUsize::new(0), spill_dir }))
    }

    /// Opens an account for one query, or for one lasting user such as a cache.
    pub fn account(self: &Arc<Self>) -> Account {
        Account(Arc::new(Ledger { governor: self.clone(), spilled_bytes: AtomicU64::new(0) }))
    }

    pub fn pool_bytes(&self) -> usize {
        self.pool_bytes
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }
}

/// What one query holds on one node.
#[derive(Clone, Debug)]
pub struct Account(Arc<Ledger>);

#[derive(Debug)]
struct Ledger {
    governor: Arc<Governor>,
    spilled_bytes: AtomicU64,
}

impl Account {
    pub fn reservation(&self) -> Reservation {
        Reservation { account: self.clone(), bytes: 0 }
    }

    /// The most that this account can hope to hold just now. Buffers size themselves by it.
    pub fn share_bytes(&self) -> usize {
        self.0.governor.pool_bytes
    }

    /// A file with no name, which goes away when it is closed, even by a crash.
    pub fn spill_file(&self) -> Result<File> {
        Ok(tempfile::tempfile_in(&self.0.governor.spill_dir)?)
    }

    /// To be called before writing `bytes` to a spill file.
    pub fn spilling(&self, bytes: usize) -> Result<()> {
        self.0.spilled_bytes.fetch_add(bytes as u64, Relaxed);
        Ok(())
    }

    pub fn spilled_bytes(&self) -> u64 {
        self.0.spilled_bytes.load(Relaxed)
    }
}

/// Memory that one holder has been given. Dropping it gives the memory back.
#[derive(Debug)]
pub struct Reservation {
    account: Account,
    bytes: usize,
}

impl Reservation {
    /// If the answer is no, the holder must spill or do without.
    #[must_use]
    pub fn try_grow(&mut self, bytes: usize) -> bool {
        let governor = &self.account.0.governor;
        let grown = |used: usize| Some(used + bytes).filter(|&used| used <= governor.pool_bytes);
        let granted = governor.used_bytes.fetch_update(Relaxed, Relaxed, grown).is_ok();
        if granted {
            self.bytes += bytes;
        }
        granted
    }

    /// Shrinking always succeeds.
    #[must_use]
    pub fn try_resize(&mut self, bytes: usize) -> bool {
        if bytes > self.bytes {
            return self.try_grow(bytes - self.bytes);
        }
        self.resize(bytes);
        true
    }

    /// Never refused. It is for the small, fixed amount without which the holder could not even spill.
    pub fn resize(&mut self, bytes: usize) {
        let used = &self.account.0.governor.used_bytes;
        match bytes.checked_sub(self.bytes) {
            Some(more) => used.fetch_add(more, Relaxed),
            None => used.fetch_sub(self.bytes - bytes, Relaxed),
        };
        self.bytes = bytes;
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn account(&self) -> &Account {
        &self.account
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.resize(0);
    }
}
