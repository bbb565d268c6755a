//! Holds background work back while it delays statements that somebody waits for (journal 4010).
//!
//! Niceness counts only within one control group or session, so not between the nodes of a machine, and the network has none.
//! But a queue for the machine's cores or for its link delays everybody alike. So background work measures what it waits
//! there, and then stays away for a multiple of that. The queues settle at a short length, whatever the machine's size and
//! however many nodes share it, and they need not know of each other. Without a queue, or without foreground work, nothing waits.

use std::{
    cell::Cell,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    runtime::{Handle, RuntimeFlavor},
    time::{Instant, Sleep, sleep_until},
};

use crate::{pace::waited_for_a_core, watch};

/// For so long after foreground work on a node, more of it is taken to run on the node's machine.
const FOREGROUND_LINGERS: Duration = Duration::from_secs(5);

/// A thread asks the kernel how long it has waited after this much work, which costs a hundredth of that.
const MEASURED_WORK: Duration = Duration::from_millis(1);

/// A thread that waits for no more than this part of its work has met only the short turns of threads that pass messages on.
const TOLERATED_WAIT_DIVISOR: u32 = 4;

/// For any longer wait it rests this many times as long. More costs too much where a hypervisor delays every thread.
const REST_PER_WAIT: u32 = 8;

/// Rests never leave a machine's background work less than this part of its cores.
const FLOOR_DIVISOR: u32 = 4;

/// Far below every timeout that a resting task may be running.
const LONGEST_REST: Duration = Duration::from_millis(100);

/// For each of its cores, a machine sends this much in the time by which its link's queue has lately been too long. So about
/// this much is in that queue.
const QUEUED_BYTES: usize = 128 << 10;

/// Round trips differ by this much even on an idle link, since they wake two threads, and perhaps two virtual cores.
const TOLERATED_DELAY: Duration = Duration::from_millis(4);

/// After one very long row.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

const AVERAGED_PROBES: u32 = 8;

/// A round trip is timed this often at most, and only while background work sends.
const PROBE_EVERY: Duration = Duration::from_millis(20);

/// One peer that was paused must not stop the sending to all others. It makes a floor of 5.2 MB a second for each core.
const LONGEST_COUNTED_DELAY: Duration = Duration::from_millis(25);

/// What is assumed of a link until it has been measured.
const FIRST_DELAY: Duration = Duration::from_millis(4);

/// A timer may be this late, and the next bytes make up for it.
const TIMER_SLACK: Duration = Duration::from_millis(2);

thread_local! {
    /// This thread's background work since it last asked how long it has waited for a core, and the answer then.
    static UNMEASURED: Cell<(Duration, Option<Duration>)> = const { Cell::new((Duration::ZERO, None)) };
}

/// One for the node.
#[derive(Debug)]
pub struct Throttle {
    state: Mutex<State>,
    /// Senders pass in the order of their arrival.
    senders: tokio::sync::Mutex<()>,
}

#[derive(Debug)]
struct State {
    foreground_at: Option<Instant>,
    works_from: Option<Instant>,
    sends_from: Option<Instant>,
    probed_at: Option<Instant>,
    /// The average of what round trips have lately taken too long.
    link_delay: Duration,
    threads: u32,
    threads_per_core: u32,
}

impl Default for Throttle {
    fn default() -> Self {
        let state = State {
            foreground_at: None,
            works_from: None,
            sends_from: None,
            probed_at: None,
            link_delay: FIRST_DELAY,
            threads: 1,
            threads_per_core: 1,
        };
        Self { state: Mutex::new(state), senders: tokio::sync::Mutex::default() }
    }
}

impl Throttle {
    /// The node's, if the statement that this thread works for is to give way just now.
    pub fn of_caller() -> Option<Arc<Self>> {
        watch::current()?.0.account.throttle()
    }

    /// The node has so many working `threads`, and all nodes of its machine have so many for each core. That is its part of
    /// the machine's floors.
    pub fn set_share(&self, threads: usize, threads_per_core: usize) {
        let mut state = self.state.lock();
        (state.threads, state.threads_per_core) = (threads.max(1) as u32, threads_per_core.max(1) as u32);
    }

    /// Somebody waits for work that this node is doing.
    pub fn note_foreground(&self) -> Instant {
        *self.state.lock().foreground_at.insert(Instant::now())
    }

    /// When it was last noted, if that was lately.
    pub(crate) fn foreground_at(&self) -> Option<Instant> {
        self.state.lock().foreground_at.filter(|at| at.elapsed() < FOREGROUND_LINGERS)
    }

    /// This thread has just done so much background work.
    pub(crate) fn add_turn(&self, cpu: Duration) {
        let (earlier, waited_before) = UNMEASURED.get();
        let cpu = earlier + cpu;
        if cpu < MEASURED_WORK {
            return UNMEASURED.set((cpu, waited_before));
        }
        // A node without threads of its own, as in the simulation, learns nothing from the real machine.
        let has_threads = Handle::try_current().is_ok_and(|pool| pool.runtime_flavor() == RuntimeFlavor::MultiThread);
        let waited = has_threads.then(waited_for_a_core).flatten();
        UNMEASURED.set((Duration::ZERO, waited));
        if let Some((before, waited)) = waited_before.zip(waited) {
            self.add_wait(cpu, waited.saturating_sub(before));
        }
    }

    /// A thread has worked for `cpu`, and meanwhile has `waited` for a core.
    fn add_wait(&self, cpu: Duration, waited: Duration) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let rest = rest_after(cpu, waited, state.threads_per_core) / state.threads;
        state.works_from = Some((state.works_from.map_or(now, |at| at.max(now)) + rest).min(now + LONGEST_REST));
    }

    /// Waits until background work may send so many bytes. Says whether it is to time a round trip for `note_link_delay`.
    pub async fn admit_bytes(&self, bytes: usize) -> bool {
        if self.foreground_at().is_none() {
            return false;
        }
        let _first = self.senders.lock().await;
        let sends_from = self.state.lock().sends_from;
        if let Some(at) = sends_from.filter(|&at| at > Instant::now()) {
            sleep_until(at).await;
        }
        let (mut state, now) = (self.state.lock(), Instant::now());
        let began = sends_from.filter(|&at| now.duration_since(at) < TIMER_SLACK).unwrap_or(now);
        let pause =
            state.link_delay.mul_f64(bytes as f64 / QUEUED_BYTES as f64) * state.threads_per_core / state.threads;
        state.sends_from = Some(began + pause.min(LONGEST_PAUSE));
        let is_due = state.probed_at.is_none_or(|at| now.duration_since(at) >= PROBE_EVERY);
        if is_due {
            state.probed_at = Some(now);
        }
        is_due
    }

    /// A round trip has taken this much longer than it does on an idle link.
    pub fn note_link_delay(&self, delay: Duration) {
        let delay = delay.saturating_sub(TOLERATED_DELAY).min(LONGEST_COUNTED_DELAY);
        let average = &mut self.state.lock().link_delay;
        *average = (*average * (AVERAGED_PROBES - 1) + delay) / AVERAGED_PROBES;
    }
}

fn rest_after(cpu: Duration, waited: Duration, threads_per_core: u32) -> Duration {
    let rest = waited.saturating_sub(cpu / TOLERATED_WAIT_DIVISOR) * REST_PER_WAIT;
    rest.min((cpu * FLOOR_DIVISOR * threads_per_core).saturating_sub(cpu + waited))
}

/// One task's wait before a turn.
#[derive(Default)]
pub(crate) struct Rest(Option<Pin<Box<Sleep>>>);

impl Rest {
    /// A task that has rested gets its turn, even if another's has meanwhile earned a new rest.
    pub fn poll(&mut self, throttle: &Throttle, context: &mut Context) -> Poll<()> {
        if self.0.is_none() {
            let until = throttle.state.lock().works_from.filter(|&at| at > Instant::now());
            self.0 = until.map(|at| Box::pin(sleep_until(at)));
        }
        if let Some(sleep) = &mut self.0 {
            ready!(sleep.as_mut().poll(context));
            self.0 = None;
            crate::start_time_slice();
        }
        Poll::Ready(())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use model::Tenant;

    use super::*;
    use crate::{Governor, Owner, Priority, spawn, thread_cpu_time};

    const MS: Duration = Duration::from_millis(1);

    /// A model of a machine whose cores all ready threads share equally, in steps of a tenth of a turn. Gives the part of the
    /// cores that the background gets, and how many times longer the `busy` foreground threads take than with a core each.
    fn machine(cores: u32, nodes: u32, busy: u32) -> (f64, f64) {
        const STEPS: u32 = 100_000;
        let (step, mut worked, mut slowdown) = (MS / 10, Duration::ZERO, 0.0);
        // For each node: its rest, and the work and the length of its turn so far.
        let mut threads = Vec::from_iter((0..nodes).map(|node| [MS * node * node / 7, Duration::ZERO, Duration::ZERO]));
        for _ in 0..STEPS {
            let ready = threads.iter().filter(|[rest, ..]| rest.is_zero()).count() as u32 + busy;
            let share = step * cores / ready.max(cores);
            slowdown += step.div_duration_f64(share);
            for [rest, cpu, took] in &mut threads {
                if !rest.is_zero() {
                    *rest = rest.saturating_sub(step);
                    continue;
                }
                (*cpu, *took, worked) = (*cpu + share, *took + step, worked + share);
                if *cpu >= MEASURED_WORK {
                    *rest = rest_after(*cpu, *took - *cpu, nodes.div_ceil(cores));
                    (*cpu, *took) = Default::default();
                }
            }
        }
        (worked.div_duration_f64(step * STEPS * cores), slowdown / f64::from(STEPS))
    }

    #[test]
    fn background_work_takes_idle_cores_leaves_busy_ones_and_keeps_its_floor() {
        assert!(matches!(machine(4, 2, 2), (0.499.., 1.0)));
        // Without rests these would be 4.5 and 8.
        let (beside_one, beside_eight) = (machine(2, 8, 1), machine(2, 8, 8));
        assert!(beside_one.0 > 0.25 && beside_one.1 < 2.0, "{beside_one:?}");
        assert!(beside_eight.0 > 0.24 && beside_eight.1 < 6.0, "{beside_eight:?}");
    }

    /// Later than any test ends.
    fn far_ahead() -> Option<Instant> {
        Some(Instant::now() + Duration::from_secs(3600))
    }

    #[tokio::test]
    async fn bytes_wait_only_beside_foreground_work_and_while_the_link_has_a_queue() {
        let pause_after_one_piece = |has_foreground: bool, delay| {
            let (throttle, start) = (Throttle::default(), Instant::now());
            throttle.state.lock().foreground_at = far_ahead().filter(|_| has_foreground);
            throttle.set_share(2, 4);
            (0..200).for_each(|_| throttle.note_link_delay(delay));
            assert_eq!(throttle.admit_bytes(QUEUED_BYTES / 2).now_or_never(), Some(has_foreground));
            let State { sends_from, probed_at, .. } = *throttle.state.lock();
            (sends_from.unwrap_or(start) - probed_at.unwrap_or(start)).as_secs_f64().mul_add(1000.0, 0.5) as u32
        };
        let delays = [TOLERATED_DELAY, TOLERATED_DELAY + 10 * MS, 60_000 * MS];
        assert_eq!(
            delays.map(|delay| pause_after_one_piece(true, delay)),
            [0, 10, LONGEST_COUNTED_DELAY.as_millis() as u32]
        );
        assert_eq!(pause_after_one_piece(false, 60_000 * MS), 0);
    }

    #[tokio::test]
    async fn a_long_write_and_upkeep_rest_but_no_query() {
        let governor = Governor::new(1 << 20, std::env::temp_dir()).unwrap();
        let throttle = governor.throttle();
        let rests = async |priority, work: Duration, has_foreground: bool| {
            let account = governor.account();
            let _tenancy = account.join(&Tenant::ungrouped("ann"), priority);
            let compute = async move {
                let before = thread_cpu_time();
                while thread_cpu_time() - before < work {}
                Ok(())
            };
            throttle.state.lock().works_from = None;
            spawn(account.watch(), compute).await.unwrap().unwrap();
            throttle.state.lock().foreground_at = far_ahead().filter(|_| has_foreground);
            throttle.state.lock().works_from = far_ahead();
            let is_paced = account.throttle().is_some();
            assert_eq!(account.watch().own(async { Ok(()) }).now_or_never().is_none(), is_paced);
            is_paced
        };
        assert!(!rests(Priority::Foreground, 50 * MS, true).await);
        assert!(!rests(Priority::Background, 50 * MS, false).await);
        assert!(rests(Priority::Background, 50 * MS, true).await);
    }
}
