use std::{
    collections::VecDeque,
    fs,
    path::PathBuf,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use model::{Result, Tenant};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::{
    Allowance, Backstop, Priority, SpillFile, Spooled, Tenancy, Throttle, Watch, crowding,
    file_calls::await_lock,
    hot_cache::Spare,
    loans::Loans,
    spill_file::{Disk, Spilled},
    tenants::{Tenants, memory_share},
    watch,
};

/// An account that was refused counts as wanting a full share for this long. One that still needs memory asks again
/// far sooner, with its next batch.
const CLAIM_LASTS: Duration = Duration::from_millis(500);

/// Others are in a statement's way if they have reserved this part of the pool.
const CROWD_DIVISOR: usize = 4;

/// A heavy statement that holds this part of the pool makes others spill noticeably more.
const RIVAL_DIVISOR: usize = 32;

/// The one count of what a node's queries, writes and buffers hold.
///
/// Memory is shared max-min fairly: an account may have all that the others do not want, and when several want more
/// than there is, each may have the same. Those of heavy statements are first grouped by their tenants.
#[derive(Debug)]
pub struct Governor {
    pool_bytes: usize,
    used_bytes: AtomicUsize,
    /// Finished spools, oldest first. They are in no account: they keep only memory that nobody else asks for.
    resting: Mutex<VecDeque<Weak<Spooled>>>,
    pub(crate) resting_bytes: AtomicUsize,
    /// Held while they are written out, which may take as long as the disk hangs.
    pub(crate) evicting: Mutex<()>,
    /// Caches that are emptied when memory is short.
    spare: Mutex<Vec<Weak<dyn Spare>>>,
    pub(crate) loans: Loans,
    backstop: Mutex<Option<Backstop>>,
    withheld_bytes: AtomicUsize,
    admits: AtomicBool,
    demands: Mutex<Vec<Arc<Demand>>>,
    /// The latest of their refusals.
    refused_at: Mutex<Option<Instant>>,
    tenants: Arc<Tenants>,
    disk: Arc<Disk>,
}

#[derive(Debug, Default)]
struct Demand {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
    peak_bytes: AtomicUsize,
    refused_at: Mutex<Option<Instant>>,
    tenancy: Mutex<Weak<Tenancy>>,
    allowance: Mutex<Weak<Allowance>>,
    /// Its tenant has a quota, which holds even while memory is ample.
    has_quota: AtomicBool,
    /// Work that is running for the account, and would stop if it were told to.
    watches: Mutex<Vec<Weak<watch::State>>>,
}

impl Governor {
    /// `pool_bytes` is the part of the budget that work may reserve.
    pub fn new(pool_bytes: usize, spill_dir: PathBuf) -> Result<Arc<Self>> {
        fs::create_dir_all(&spill_dir)?;
        Ok(Arc::new(Self {
            pool_bytes,
            used_bytes: AtomicUsize::new(0),
            resting: Mutex::default(),
            resting_bytes: AtomicUsize::new(0),
            evicting: Mutex::default(),
            spare: Mutex::default(),
            loans: Loans::default(),
            backstop: Mutex::default(),
            withheld_bytes: AtomicUsize::new(0),
            admits: AtomicBool::new(true),
            demands: Mutex::default(),
            refused_at: Mutex::default(),
            tenants: Arc::default(),
            disk: Arc::new(Disk::new(spill_dir)),
        }))
    }

    /// Opens an account for one query, or for one lasting user such as a cache.
    pub fn account(self: &Arc<Self>) -> Account {
        self.account_within(None)
    }

    /// One whose share is never more than the limit.
    pub fn account_within(self: &Arc<Self>, limit_kib: Option<u32>) -> Account {
        let limit_bytes = limit_kib.map_or(usize::MAX, |kib| (kib as usize) << 10);
        let demand = Arc::new(Demand { limit_bytes, ..Demand::default() });
        self.demands.lock().push(demand.clone());
        Account(Arc::new(Ledger { governor: self.clone(), demand, spilled: Arc::default(), files: Arc::default() }))
    }

    pub fn pool_bytes(&self) -> usize {
        self.pool_bytes
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed) + self.resting_bytes.load(Relaxed)
    }

    /// The kernel's figure for the whole process, and what it must stay within, if there is a backstop.
    pub fn resident_and_budget_bytes(&self) -> Option<(usize, usize)> {
        self.backstop.lock().as_mut().map(|backstop| ((backstop.resident_bytes)(), backstop.budget_bytes))
    }

    pub fn set_backstop(&self, backstop: Backstop) {
        *self.backstop.lock() = Some(backstop);
    }

    /// Lets the backstop act. It is cheap enough to call for every batch.
    pub fn check(&self) {
        self.look();
        if self.used_bytes() > self.open_bytes() || !self.admits.load(Relaxed) {
            self.take_back_spare();
        }
        self.make_room();
    }

    pub(crate) fn add_spare(&self, cache: Weak<dyn Spare>) {
        let mut spare = self.spare.lock();
        spare.retain(|cache| cache.strong_count() > 0);
        spare.push(cache);
    }

    /// Says whether that has freed anything.
    fn take_back_spare(&self) -> bool {
        let caches: Vec<_> = self.spare.lock().iter().filter_map(Weak::upgrade).collect();
        caches.iter().filter(|cache| cache.give_back()).count() > 0
    }

    /// Whether half of the pool would still be free. While it is, nobody is short.
    pub(crate) fn is_ample(&self, more_bytes: usize) -> bool {
        self.used_bytes().saturating_add(more_bytes) <= self.open_bytes() / 2
    }

    /// Writes out nothing, so it may be called under a spool's lock.
    pub(crate) fn look(&self) {
        if let Some(mut backstop) = self.backstop.try_lock()
            && let Some(backstop) = backstop.as_mut().filter(|backstop| backstop.is_due())
        {
            let verdict = backstop.look(self.pool_bytes, self.used_bytes() + self.lent_bytes());
            self.withheld_bytes.store(verdict.withheld_bytes, Relaxed);
            self.admits.store(!verdict.stop_admitting, Relaxed);
            let has_recalled = self.recall_loans(if verdict.stop_admitting { usize::MAX } else { 0 });
            if verdict.cancel_largest && !has_recalled {
                self.cancel_largest();
            }
        }
    }

    /// Whether the process is far enough from its budget to start another statement.
    pub fn admits(&self) -> bool {
        self.check();
        self.is_admitting()
    }

    /// As of the last look.
    pub(crate) fn is_admitting(&self) -> bool {
        self.admits.load(Relaxed)
    }

    /// Whether the process could grow by this much before a statement would be canceled.
    pub fn has_headroom(&self, bytes: usize) -> bool {
        let fits = || self.backstop.lock().as_mut().is_none_or(|backstop| backstop.has_headroom(bytes));
        fits() || self.recall_loans(usize::MAX) && fits()
    }

    /// Heavy work gives way to it, and is not slow for that.
    pub fn note_short_statement(&self) {
        self.tenants.short_statements.note();
    }

    pub fn throttle(&self) -> &Arc<Throttle> {
        &self.tenants.throttle
    }

    /// Limits the size of all spill files together.
    pub fn set_spill_quota(&self, bytes: u64) {
        self.disk.quota_bytes.store(bytes, Relaxed);
    }

    /// Limits all spill files together to half of the space that the disk would have free without them, as that changes.
    pub fn limit_spill_by_free_space(&self) {
        self.disk.follows_free_space.store(true, Relaxed);
    }

    /// As of the last spill, if it follows the disk's free space.
    pub fn spill_quota_bytes(&self) -> u64 {
        self.disk.quota_bytes.load(Relaxed)
    }

    /// Whether the disk, and not just the quota, has no more room for spill files. Segments are refused a little later.
    pub fn is_disk_filling(&self) -> bool {
        self.disk.is_filling()
    }

    /// The size of all spill files that are open.
    pub fn spill_bytes(&self) -> u64 {
        self.disk.used_bytes.load(Relaxed)
    }

    pub(crate) fn add_resting(&self, spool: Weak<Spooled>, bytes: usize) {
        let mut resting = self.resting.lock();
        resting.retain(|spool| spool.strong_count() > 0);
        resting.push_back(spool);
        self.resting_bytes.fetch_add(bytes, Relaxed);
    }

    /// Recalls loans and writes out finished spools until the pool holds all that was granted. Others who need the room wait meanwhile.
    fn make_room(&self) {
        self.recall_loans(0);
        let is_over = || self.resting_bytes.load(Relaxed) > 0 && self.used_bytes() > self.open_bytes();
        if is_over()
            && let Ok(_turn) = await_lock(|patience| self.evicting.try_lock_for(patience))
        {
            let take_oldest = || self.resting.lock().pop_front();
            while is_over()
                && let Some(oldest) = take_oldest()
            {
                oldest.upgrade().inspect(|spool| spool.evict());
            }
        }
    }

    fn cancel_largest(&self) {
        let running = |demand: &Arc<Demand>| {
            let watches: Vec<_> = demand.watches.lock().iter().filter_map(Weak::upgrade).map(Watch).collect();
            let watches: Vec<_> = watches.into_iter().filter(|watch| !watch.is_stopped()).collect();
            // What is reserved has mostly been allocated, so the two are not added. Only the latest watch is at work:
            // what earlier stages left behind is reserved, or has been freed by others.
            let bytes = watches.last().map_or(0, Watch::held_bytes).max(demand.used_bytes.load(Relaxed));
            (!watches.is_empty()).then_some((bytes, watches))
        };
        // The last owner of a watch closes its account, which takes the lock.
        let demands = self.demands.lock().clone();
        let largest = demands.iter().filter_map(running).max_by_key(|(bytes, _)| *bytes);
        let detail = "A node came near its budget even after spilling, and this was its largest statement.";
        for (bytes, watch) in largest.iter().flat_map(|(bytes, watches)| watches.iter().map(move |it| (*bytes, it))) {
            watch.stop(crowding::marked(watch::out_of_memory(detail), watch.0.account.is_crowded(bytes)));
        }
    }

    pub(crate) fn open_bytes(&self) -> usize {
        self.pool_bytes.saturating_sub(self.withheld_bytes.load(Relaxed))
    }
}

/// What one query holds on one node.
#[derive(Clone, Debug)]
pub struct Account(Arc<Ledger>);

#[derive(Debug)]
struct Ledger {
    governor: Arc<Governor>,
    demand: Arc<Demand>,
    spilled: Arc<Spilled>,
    /// Each of its open files has a clone.
    files: Arc<()>,
}

impl Drop for Ledger {
    fn drop(&mut self) {
        self.governor.demands.lock().retain(|demand| !Arc::ptr_eq(demand, &self.demand));
    }
}

impl Account {
    pub fn reservation(&self) -> Reservation {
        Reservation { account: self.clone(), bytes: 0 }
    }

    pub fn governor(&self) -> &Arc<Governor> {
        &self.0.governor
    }

    pub(crate) fn add_watch(&self, watch: Weak<watch::State>) {
        let mut watches = self.0.demand.watches.lock();
        watches.retain(|earlier| earlier.strong_count() > 0);
        watches.push(watch);
    }

    pub fn used_bytes(&self) -> usize {
        self.0.demand.used_bytes.load(Relaxed)
    }

    /// The most that it has had reserved at once.
    pub fn peak_bytes(&self) -> usize {
        self.0.demand.peak_bytes.load(Relaxed)
    }

    /// The most that this account can hope to hold just now. Buffers size themselves by it.
    pub fn share_bytes(&self) -> usize {
        let wanted = |demand: &Arc<Demand>| match *demand.refused_at.lock() {
            Some(at) if at.elapsed() < CLAIM_LASTS => demand.limit_bytes,
            _ => demand.used_bytes.load(Relaxed),
        };
        let governor = &self.0.governor;
        // Every operator asks, so going through all accounts would slow each statement down the more of them there are.
        let (used_bytes, open_bytes) = (governor.used_bytes.load(Relaxed), governor.open_bytes());
        let is_claimed = governor.refused_at.lock().is_some_and(|at| at.elapsed() < CLAIM_LASTS);
        if !is_claimed && used_bytes <= open_bytes / 2 && self.tenancy().is_none() {
            return self.limit_bytes().min(open_bytes - used_bytes.saturating_sub(self.used_bytes()));
        }
        let demands = governor.demands.lock();
        let others = demands.iter().filter(|other| !Arc::ptr_eq(other, &self.0.demand));
        let others = others.map(|other| (wanted(other), other)).filter(|(bytes, _)| *bytes > 0);
        let others = Vec::from_iter(others.map(|(bytes, other)| (bytes, other.tenancy.lock().upgrade())));
        drop(demands);
        self.limit_bytes().min(memory_share(governor.open_bytes(), self.tenancy(), others.into_iter()))
    }

    /// Its memory, and the tasks that are spawned for it from now on, count as this tenant's.
    pub fn join(&self, tenant: &Tenant, priority: Priority) -> Arc<Tenancy> {
        let tenancy = self.0.governor.tenants.join(tenant, priority);
        self.spill_for(tenant);
        *self.0.demand.tenancy.lock() = Arc::downgrade(&tenancy);
        self.0.spilled.was_squeezed.store(false, Relaxed);
        self.0.demand.has_quota.store(tenant.limits.memory_mib.is_some(), Relaxed);
        tenancy
    }

    /// The tasks that are spawned for it from now on leave the first of these pools for the second, once they have run long.
    pub fn allow_as_short(&self, pools: (&Handle, &Handle), priority: Priority) -> Arc<Allowance> {
        let (tenants, tenant) = (self.0.governor.tenants.clone(), self.0.spilled.tenant.get().cloned());
        let allowance = Arc::new(Allowance::new(pools, priority, tenants, tenant));
        *self.0.demand.allowance.lock() = Arc::downgrade(&allowance);
        allowance
    }

    pub(crate) fn allowance(&self) -> Option<Arc<Allowance>> {
        self.0.demand.allowance.lock().upgrade()
    }

    /// Its spill files count as this tenant's. They can take room from a tenant who has more, and lose theirs to one who has less.
    pub fn spill_for(&self, tenant: &Tenant) {
        self.0.spilled.tenant.get_or_init(|| tenant.clone());
    }

    pub(crate) fn tenancy(&self) -> Option<Arc<Tenancy>> {
        self.0.demand.tenancy.lock().upgrade()
    }

    /// The node's, if this account's statement is to give way just now.
    pub fn throttle(&self) -> Option<Arc<Throttle>> {
        self.tenancy().or_else(|| self.allowance()?.overstayed())?.throttle().cloned()
    }

    /// Whether others have reserved a good part of the pool, while this one, with `held_bytes`, is within it.
    pub(crate) fn is_crowded(&self, held_bytes: usize) -> bool {
        let governor = &self.0.governor;
        let others_bytes = governor.used_bytes.load(Relaxed).saturating_sub(self.used_bytes());
        others_bytes > governor.pool_bytes / CROWD_DIVISOR && held_bytes < governor.pool_bytes
    }

    pub fn limit_bytes(&self) -> usize {
        self.0.demand.limit_bytes
    }

    /// How much more it would be granted just now.
    pub fn spare_bytes(&self) -> usize {
        let governor = &self.0.governor;
        let free_bytes = governor.open_bytes().saturating_sub(governor.used_bytes.load(Relaxed));
        free_bytes.min(self.share_bytes().saturating_sub(self.used_bytes()))
    }

    /// Says that it could use more than it has, so that accounts above their share stop growing and spill.
    pub fn claim_share(&self) {
        self.note_refusal(Instant::now());
        self.note_rivals();
    }

    fn note_refusal(&self, at: Instant) {
        *self.0.demand.refused_at.lock() = Some(at);
        let mut latest = self.0.governor.refused_at.lock();
        *latest = Some(at).max(*latest);
    }

    fn note_rivals(&self) {
        let Ledger { governor, demand, spilled, .. } = &*self.0;
        let is_rival = |it: &Arc<Demand>| {
            let holds_much = it.used_bytes.load(Relaxed) > governor.pool_bytes / RIVAL_DIVISOR;
            holds_much && !Arc::ptr_eq(it, demand) && it.tenancy.lock().strong_count() > 0
        };
        spilled.was_squeezed.fetch_or(governor.demands.lock().iter().any(is_rival), Relaxed);
    }

    pub fn spill_file(&self) -> Result<SpillFile> {
        self.note_rivals();
        SpillFile::new(self.0.governor.disk.clone(), self.0.spilled.clone(), self.descriptor()?)
    }

    /// For a file that may stay open as long as the statement runs.
    pub fn descriptor(&self) -> Result<crate::FileDescriptor> {
        crate::FileDescriptor::among(&self.0.files)
    }

    /// All that it ever wrote to spill files.
    pub fn spilled_bytes(&self) -> u64 {
        self.0.spilled.ever_bytes.load(Relaxed)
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
        let Ledger { governor, demand, .. } = &*self.account.0;
        governor.check();
        let open_bytes = governor.open_bytes();
        // While half of the pool is free nobody is short, and shares are not worth working out.
        let is_ample = governor.used_bytes().saturating_add(bytes) <= (open_bytes / 2).min(demand.limit_bytes);
        let fair = is_ample && !demand.has_quota.load(Relaxed) || bytes <= self.account.spare_bytes();
        let grown = |used: usize| used.checked_add(bytes).filter(|&used| used <= open_bytes);
        let granted = fair && governor.used_bytes.fetch_update(Relaxed, Relaxed, grown).is_ok();
        if granted {
            demand.peak_bytes.fetch_max(demand.used_bytes.fetch_add(bytes, Relaxed) + bytes, Relaxed);
            self.bytes += bytes;
            governor.make_room();
        } else if bytes <= demand.limit_bytes.saturating_sub(self.account.used_bytes()) && governor.take_back_spare() {
            return self.try_grow(bytes);
        } else {
            self.account.claim_share();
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
        let Ledger { governor, demand, .. } = &*self.account.0;
        for used in [&governor.used_bytes, &demand.used_bytes] {
            match bytes.checked_sub(self.bytes) {
                Some(more) => used.fetch_add(more, Relaxed),
                None => used.fetch_sub(self.bytes - bytes, Relaxed),
            };
        }
        demand.peak_bytes.fetch_max(demand.used_bytes.load(Relaxed), Relaxed);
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

#[cfg(test)]
mod tests;
