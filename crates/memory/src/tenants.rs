//! Shares a node's threads and memory among tenants, so that a user gains nothing by running many statements at once.
//!
//! The runtime gives each task a time slice in turn. On top of that, this is start-time fair queueing: each tenant has a virtual
//! time, which grows with the time that its tasks have run, divided by its weight. A task passes its turn while a tenant that
//! is behind has a task ready. So no thread idles while there is work. Long work also passes its turns as `background` says.

use std::{
    collections::BTreeMap,
    future::poll_fn,
    pin::pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Wake, Waker, ready},
    time::{Duration, Instant},
};

use fairness::fair_share;
use futures::task::AtomicWaker;
use model::{ResourceLimits, Tenant, TenantId};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::{
    PaceMeter, Priority, Throttle,
    background::{Age, Lead},
    cpu::estimated_cpu_time,
    pace::ShortStatements,
    slice::take_yielded,
    throttle::Rest,
};

/// A tenant that was idle may be this far behind, at a weight of 100. So a statement that often waits for other nodes goes
/// first when its rows come.
const CREDIT: Duration = Duration::from_millis(50);

/// The ready task may be stuck behind a thread that waits for a disk. So a task passes its turns only for this long.
const LONGEST_PASSING: Duration = Duration::from_millis(250);

/// Those that have heavy statements on this node.
#[derive(Debug, Default)]
pub(crate) struct Tenants {
    clocks: Mutex<BTreeMap<TenantId, Weak<Clock>>>,
    /// The latest virtual time at which a task has begun a turn.
    now: AtomicU64,
    ready_tasks: AtomicUsize,
    lead: Lead,
    pub short_statements: ShortStatements,
    pub throttle: Arc<Throttle>,
}

#[derive(Debug, Default)]
struct Clock {
    virtual_time: AtomicU64,
    ready_tasks: AtomicUsize,
}

/// An account counts as its tenant's for as long as this lives.
#[derive(Debug)]
pub struct Tenancy {
    tenants: Arc<Tenants>,
    clock: Arc<Clock>,
    limits: ResourceLimits,
    age: Age,
    /// Its latest turn as foreground work. A query that has become long work need not give way to its own past.
    foreground_at: Mutex<Option<tokio::time::Instant>>,
    pub pace: PaceMeter,
}

impl Tenants {
    pub fn join(self: &Arc<Self>, tenant: &Tenant, priority: Priority) -> Arc<Tenancy> {
        let mut clocks = self.clocks.lock();
        clocks.retain(|_, clock| clock.strong_count() > 0);
        let clock = clocks.get(&tenant.id).and_then(Weak::upgrade).unwrap_or_default();
        clocks.insert(tenant.id.clone(), Arc::downgrade(&clock));
        let (age, pace) = (Age::new(priority), PaceMeter::default());
        let foreground_at = Mutex::default();
        Arc::new(Tenancy { tenants: self.clone(), clock, limits: tenant.limits, age, foreground_at, pace })
    }
}

impl Tenancy {
    pub(crate) fn quota_bytes(&self) -> usize {
        self.limits.memory_mib.map_or(usize::MAX, |mib| (mib as usize) << 20)
    }

    /// The node's, if this is long work and there is other work to give way to.
    pub(crate) fn throttle(&self) -> Option<&Arc<Throttle>> {
        let throttle = &self.tenants.throttle;
        (self.age.is_throttled() && throttle.foreground_at() > *self.foreground_at.lock()).then_some(throttle)
    }

    fn is_ahead(&self) -> bool {
        if self.tenants.ready_tasks.load(Relaxed) <= self.clock.ready_tasks.load(Relaxed) {
            return false;
        }
        let own = self.caught_up();
        let is_behind =
            |other: Arc<Clock>| other.ready_tasks.load(Relaxed) > 0 && other.virtual_time.load(Relaxed) < own;
        self.tenants.clocks.lock().values().filter_map(Weak::upgrade).any(is_behind)
    }

    /// Its virtual time, once it has lost the credit beyond the limit.
    fn caught_up(&self) -> u64 {
        let credit = virtual_time(CREDIT, ResourceLimits::default().weight);
        let least = self.tenants.now.load(Relaxed).saturating_sub(credit);
        self.clock.virtual_time.fetch_max(least, Relaxed).max(least)
    }

    fn take_turn<T>(&self, turn: impl FnOnce() -> T) -> T {
        self.tenants.now.fetch_max(self.caught_up(), Relaxed);
        let (began, cpu_before) = (Instant::now(), estimated_cpu_time());
        let outcome = turn();
        let (took, cpu) = (began.elapsed(), estimated_cpu_time().saturating_sub(cpu_before));
        // A thread leaves its pool during a longer turn, and then keeps nobody waiting.
        let counted = virtual_time(cpu.min(LONGEST_PASSING), self.limits.weight);
        self.clock.virtual_time.fetch_add(counted, Relaxed);
        let threads = Handle::try_current().map_or(1, |pool| pool.metrics().num_workers() as u32);
        let weighted = Duration::from_nanos(counted) * ResourceLimits::default().weight.into();
        if self.age.priority() == Priority::Foreground {
            *self.foreground_at.lock() = Some(self.tenants.throttle.note_foreground());
        } else if let Some(throttle) = self.throttle() {
            throttle.add_turn(cpu);
        }
        self.tenants.lead.add_turn(&self.age, cpu / threads, weighted / threads);
        self.pace.add_turn(cpu, self.tenants.short_statements.without_them(cpu, took));
        outcome
    }
}

fn virtual_time(time: Duration, weight: u16) -> u64 {
    time.as_nanos() as u64 / u64::from(weight.max(1))
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// It is running, or waits for something else than a thread.
    Away,
    Ready(Priority),
    /// Long work that lets others go first. No tenant passes a turn for it meanwhile.
    HeldBack,
    /// Long work that waits for the throttle, whatever wakes it.
    Resting,
    /// Its wakers may outlive it.
    Ended,
}

/// Stands between a task and its waker, to count the tasks that are ready to run.
struct Readiness {
    tenants: Arc<Tenants>,
    clock: Arc<Clock>,
    /// With the priority of its latest turn.
    state: Mutex<(State, Priority)>,
    task: AtomicWaker,
}

impl Readiness {
    fn set(&self, new: impl FnOnce(State, &mut Priority) -> State) {
        let (state, priority) = &mut *self.state.lock();
        let new = new(*state, priority);
        if *state != State::Ended && *state != new {
            self.counts(new).for_each(|count| _ = count.fetch_add(1, Relaxed));
            self.counts(*state).for_each(|count| _ = count.fetch_sub(1, Relaxed));
            *state = new;
        }
    }

    fn counts(&self, state: State) -> impl Iterator<Item = &AtomicUsize> {
        let (priority, competes) = match state {
            State::Ready(priority) => (Some(priority), true),
            State::HeldBack => (Some(Priority::Background), false),
            State::Away | State::Resting | State::Ended => (None, false),
        };
        let of_tenants = [&self.tenants.ready_tasks, &self.clock.ready_tasks].into_iter().filter(move |_| competes);
        of_tenants.chain(priority.map(|priority| &self.tenants.lead.ready_tasks[priority as usize]))
    }

    fn set_ready(&self) {
        self.set(|state, priority| if state == State::Away { State::Ready(*priority) } else { state });
    }
}

impl Wake for Readiness {
    fn wake(self: Arc<Self>) {
        self.set_ready();
        self.task.wake();
    }
}

/// One task of a tenant.
struct Task {
    tenancy: Arc<Tenancy>,
    readiness: Arc<Readiness>,
    passes_since: Option<Instant>,
    rest: Rest,
}

impl Task {
    fn new(tenancy: Arc<Tenancy>) -> Self {
        let (tenants, clock) = (tenancy.tenants.clone(), tenancy.clock.clone());
        let state = Mutex::new((State::Away, tenancy.age.priority()));
        let readiness = Arc::new(Readiness { tenants, clock, state, task: AtomicWaker::new() });
        readiness.set_ready();
        Self { tenancy, readiness, passes_since: None, rest: Rest::default() }
    }

    fn poll<T>(&mut self, context: &mut Context, work: impl FnOnce(&mut Context) -> Poll<T>) -> Poll<T> {
        let Tenancy { tenants, age, .. } = &*self.tenancy;
        if let Some(throttle) = self.tenancy.throttle().filter(|_| self.passes_since.is_none()) {
            self.readiness.set(|_, _| State::Resting);
            ready!(self.rest.poll(throttle, context));
        }
        let is_held_back = tenants.lead.holds_back(age);
        if (is_held_back || self.tenancy.is_ahead())
            && self.passes_since.get_or_insert_with(Instant::now).elapsed() < LONGEST_PASSING
        {
            self.readiness.set(|_, _| if is_held_back { State::HeldBack } else { State::Ready(age.priority()) });
            _ = pin!(tokio::task::yield_now()).poll(context);
            return Poll::Pending;
        }
        self.passes_since = None;
        self.readiness.task.register(context.waker());
        self.readiness.set(|_, priority| {
            *priority = age.priority();
            State::Away
        });
        take_yielded();
        let polled = self.tenancy.take_turn(|| work(&mut Context::from_waker(&Waker::from(self.readiness.clone()))));
        // The runtime wakes a task that has yielded only after all others have had a turn.
        if take_yielded() {
            self.readiness.set_ready();
        }
        polled
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.readiness.set(|_, _| State::Ended);
    }
}

/// Runs a whole task in its tenant's turns.
pub(crate) fn in_turns<F: Future + Unpin>(
    tenancy: Option<Arc<Tenancy>>,
    mut work: F,
) -> impl Future<Output = F::Output> + Unpin {
    let mut task = tenancy.map(Task::new);
    poll_fn(move |context| {
        let mut work = |context: &mut Context| std::pin::Pin::new(&mut work).poll(context);
        match &mut task {
            Some(task) => task.poll(context, work),
            None => work(context),
        }
    })
}

/// What an account may have of `total_bytes`, given what the other accounts want and whose they are.
///
/// Tenants' accounts together weigh as much as so many others. That is divided among the tenants by weight, and then equally.
pub(crate) fn memory_share(
    total_bytes: usize,
    own: Option<Arc<Tenancy>>,
    others: impl Iterator<Item = (usize, Option<Arc<Tenancy>>)>,
) -> usize {
    let (mut parties, mut siblings, mut tenants) = (Vec::new(), Vec::new(), BTreeMap::<_, (usize, f64)>::new());
    let mut tenants_accounts = f64::from(own.is_some());
    for (bytes, tenancy) in others {
        tenants_accounts += f64::from(tenancy.is_some());
        match tenancy {
            None => parties.push((bytes, 1.0)),
            Some(it) if own.as_ref().is_some_and(|own| Arc::ptr_eq(&own.clock, &it.clock)) => {
                siblings.push((bytes, 1.0))
            }
            Some(it) => {
                let (wanted, _) = tenants.entry(Arc::as_ptr(&it.clock)).or_insert((0, it.limits.weight.into()));
                *wanted = wanted.saturating_add(bytes).min(it.quota_bytes());
            }
        }
    }
    let own_weight = own.as_ref().map(|own| f64::from(own.limits.weight));
    let scale = tenants_accounts / tenants.values().map(|it| it.1).chain(own_weight).sum::<f64>();
    parties.extend(tenants.into_values().map(|(bytes, weight)| (bytes, weight * scale)));
    let bytes = fair_share(total_bytes, own_weight.map_or(1.0, |weight| weight * scale), parties);
    fair_share(own.map_or(bytes, |own| bytes.min(own.quota_bytes())), 1.0, siblings)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Governor, Tasks, thread_cpu_time, yield_if_due};

    fn tenant(name: &str, weight: u16, memory_mib: Option<u32>) -> Tenant {
        Tenant { id: TenantId::Group(name.into()), limits: ResourceLimits { weight, concurrency: None, memory_mib } }
    }

    #[test]
    fn memory_is_divided_among_tenants_before_their_statements() {
        let tenants = Arc::<Tenants>::default();
        let share_mib = |own: &Tenant, others: &[&Tenant]| {
            let others = others.iter().map(|other| (usize::MAX, Some(tenants.join(other, Priority::Foreground))));
            (memory_share(1200 << 20, Some(tenants.join(own, Priority::Foreground)), others) + 10) >> 20
        };
        let (hog, ann, capped) = (tenant("hog", 100, None), tenant("ann", 100, None), tenant("etl", 100, Some(200)));
        assert_eq!(share_mib(&ann, &[&hog; 3]), 600);
        assert_eq!(share_mib(&hog, &[&hog, &hog, &ann]), 200);
        assert_eq!(share_mib(&tenant("boss", 300, None), &[&hog; 5]), 900);
        assert_eq!(share_mib(&capped, &[&capped]), 100);
        assert_eq!(share_mib(&ann, &[&capped; 2]), 1000);
    }

    #[tokio::test]
    async fn a_tenant_with_one_task_gets_as_much_of_a_thread_as_one_with_eight() {
        let (governor, mut tasks) = (Governor::new(1 << 20, std::env::temp_dir()).unwrap(), Tasks::default());
        let slices = Arc::new([const { AtomicUsize::new(0) }; 2]);
        for who in [0, 0, 0, 0, 0, 0, 0, 0, 1] {
            let (account, slices) = (governor.account(), slices.clone());
            let _tenancy = account.join(&tenant(&who.to_string(), 100, None), Priority::Foreground);
            tasks.spawn(account.watch(), async move {
                while slices[1].load(Relaxed) < 100 {
                    let before = thread_cpu_time();
                    while thread_cpu_time() - before < Duration::from_millis(1) {}
                    slices[who].fetch_add(1, Relaxed);
                    yield_if_due().await;
                }
                Ok(())
            });
        }
        while tasks.join_next().await.is_some() {}
        // Taking plain turns, it would have had 800.
        assert!((30..300).contains(&slices[0].load(Relaxed)), "{slices:?}");
    }
}
