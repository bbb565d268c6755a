//! The probes by which a node shows that it makes progress. They are timed from the transport's thread, which never
//! waits for a disk or for another thread. If that one is stuck, the node falls silent, and its peers notice.

use std::{convert::Infallible, pin::pin, time::Duration};

use catalog::{Catalog, CoreGauge};
use health::{Monitor, Resource, Wake};
use memory::{FileCalls, TheNode};
use model::NodeId;
use nix::sys::{
    resource::{UsageWho, getrusage},
    time::TimeValLike,
};
use shards::Shards;
use timeouts::{
    BADLY_STARVED_DELAY, CONNECTION_TICK, PROBE_EVERY, SHORT_NAP, SLOW_DISK_PROBE_EVERY, STARVED_DELAY, VITALS_WINDOW,
    WAKE_EVERY,
};
use tokio::{
    runtime::Handle,
    time::{Instant, sleep, sleep_until, timeout},
};
use transport::{Health, Transport};

/// A process that runs for more than this part of the time is not starved, however late its threads wake. A container
/// with more threads than its quota has cores is stopped for most of each period, and still gets its work done.
const STARVED_CPU_ONE_IN: u32 = 10;

/// A wake that is less late ends the short naps. It is well below `STARVED_DELAY`, so that no node passes that by chance
/// while its peers, which fare alike, count nothing.
const NOTICEABLE_DELAY: Duration = Duration::from_millis(12);

/// Well under a tick, so that a call which was just ending does not count as a wait.
const FILE_CALLS_POLL: Duration = Duration::from_millis(50);

/// A pool of threads, and what it is called in verdicts.
pub type Pool = (&'static str, Handle);

/// The threads that are probed, and those that do the probing.
pub struct ProbedThreads {
    /// All of the node's pools. If one is stuck, the node is unwell.
    pub pools: Vec<Pool>,
    /// These have no other work, so what delays them is the disk or the CPU, and never a queue.
    pub idle: Handle,
    /// For the cores that all of them run on, if the system tells how busy those are.
    pub cores: Option<CoreGauge>,
}

/// Call it on the runtime that serves other nodes' calls.
pub fn start(transport: &Transport, catalog: &Catalog, shards: &Shards, probed: ProbedThreads) {
    let ProbedThreads { pools, idle, cores } = probed;
    cores.into_iter().for_each(|gauge| catalog.gauge_cores_with(gauge));
    let (io, health) = (transport.io_runtime(), transport.health());
    let threads = |name: &str| Resource::Threads(name.into());
    memory::spawn_on(&idle, TheNode, probe_cpu(health.clone()));

    let (shards, syncing) = (shards.clone(), shards.clone());
    let try_disk = move |works: fn(&Shards) -> bool| {
        let shards = shards.clone();
        let works = memory::spawn_blocking_on(&idle, TheNode, move || works(&shards));
        async { works.await.unwrap_or(false) }
    };
    let (try_journal, told) = (try_disk.clone(), health.clone());
    memory::spawn_on(&io, TheNode, probe(health.clone(), Resource::Disk, move || try_disk(Shards::disk_works), || ()));

    let oldest_sync = move || {
        let try_journal = try_journal.clone();
        await_oldest_sync(told.clone(), move || try_journal(Shards::journal_works))
    };
    memory::spawn_on(&io, TheNode, probe(health.clone(), Resource::Syncs, oldest_sync, || ()));

    memory::spawn_on(&io, TheNode, probe(health.clone(), Resource::Files, await_file_calls, || ()));
    memory::spawn_on(&io, TheNode, tell_of_hung_disk(health.clone(), catalog.me()));

    // Without these a node learns of no new version, and every stage that it is sent waits for one.
    let catalog = catalog.clone();
    let follow = move || {
        let catalog = catalog.clone();
        async move { catalog.probe().await }
    };
    memory::spawn_on(&io, TheNode, probe(health.clone(), threads("catalog"), follow, || ()));

    // These check and sync the segments that other nodes send.
    let files = Handle::current();
    let call = move || {
        let (task, shards) = (memory::spawn_blocking_on(&files, TheNode, || ()), syncing.clone());
        async move {
            shards.probe_sync_queue().await;
            ran(task).await
        }
    };
    memory::spawn_on(&io, TheNode, probe(health.clone(), threads("file"), call, || ()));

    for (name, runtime) in pools {
        let pool = runtime.clone();
        let task = move || ran(memory::spawn_on(&pool, TheNode, async {}));
        memory::spawn_on(&io, TheNode, probe(health.clone(), threads(name), task, move || busy_time(&runtime)));
    }
}

/// A thread adds to its busy time only between tasks. So while that grows, a probe merely stands in a long queue.
fn busy_time(pool: &Handle) -> Duration {
    let metrics = pool.metrics();
    (0..metrics.num_workers()).map(|worker| metrics.worker_total_busy_duration(worker)).sum()
}

/// Ends once the reads and writes that are under way have, whichever threads made them.
async fn await_file_calls() -> bool {
    let calls = FileCalls::under_way();
    while !calls.have_ended() {
        sleep(FILE_CALLS_POLL).await;
    }
    true
}

/// Ends with the oldest sync that is under way. Meanwhile it makes syncs of its own, to learn whether the disk is merely busy.
async fn await_oldest_sync<Sync: Future<Output = bool>>(health: Health, sync_new_file: impl Fn() -> Sync) -> bool {
    let Some(oldest) = memory::oldest_sync() else { return true };
    let end = async {
        while memory::oldest_sync() == Some(oldest) {
            sleep(FILE_CALLS_POLL).await;
        }
    };
    let overtake = async {
        loop {
            sleep(CONNECTION_TICK).await;
            if sync_new_file().await {
                health.update_quietly(Monitor::sync_was_overtaken);
            }
        }
    };
    tokio::select! {
        biased;
        () = end => true,
        never = overtake => never,
    }
}

/// A thread that waits for a file cannot ask the monitor.
async fn tell_of_hung_disk(health: Health, me: NodeId) {
    for hangs in [true, false].into_iter().cycle() {
        health.until(|monitor| (monitor.own_disk_hangs(me) == hangs).then_some(())).await;
        memory::set_disk_hangs(hangs);
    }
}

async fn ran(task: tokio::task::JoinHandle<()>) -> bool {
    task.await.is_ok()
}

/// Times one `task` after another. Each says whether it worked. Its wait starts again whenever `other_work` changes.
async fn probe<Task: Future<Output = bool>, Work: PartialEq + Copy>(
    health: Health,
    resource: Resource,
    task: impl Fn() -> Task,
    other_work: impl Fn() -> Work,
) -> Infallible {
    // Nodes that share a disk, and started together, must not all sync together. The others keep in step, however
    // long each takes, so that one wake-up of this thread starts them all.
    let (started, mut first_disk_pause) = (Instant::now(), Some(PROBE_EVERY.mul_f64(rand::random())));
    let mut is_slow_until = started;
    loop {
        let (mut task, mut last_seen) = (pin!(task()), None);
        let works = loop {
            if last_seen.replace(other_work()) != last_seen {
                health.update_quietly(|monitor| monitor.probe_waits(&resource));
            }
            if let Ok(works) = timeout(CONNECTION_TICK, &mut task).await {
                break works;
            }
            is_slow_until = Instant::now() + VITALS_WINDOW;
        };
        health.update_quietly(|monitor| monitor.probe_ended(&resource, !works));
        let into_period = Duration::from_nanos((started.elapsed().as_nanos() % PROBE_EVERY.as_nanos()) as u64);
        let pause = match resource {
            Resource::Disk if Instant::now() < is_slow_until => SLOW_DISK_PROBE_EVERY,
            Resource::Disk => first_disk_pause.take().unwrap_or(PROBE_EVERY),
            _ => PROBE_EVERY - into_period,
        };
        sleep(pause).await;
    }
}

/// The other probes are timed in the node's own ticks, which slow down with the node. So this one reads the clock.
async fn probe_cpu(health: Health) -> Infallible {
    let mut delay = Duration::ZERO;
    loop {
        // A quota is given out in periods, and a fixed sleep could keep step with them.
        let nap = WAKE_EVERY.mul_f64(rand::random_range(0.8..1.2)).saturating_sub(delay).max(STARVED_DELAY);
        let (began, cpu_before) = (Instant::now(), cpu_time());
        let (mut lost, mut stopped) = (Duration::ZERO, Duration::ZERO);
        while delay >= NOTICEABLE_DELAY && began.elapsed() + SHORT_NAP < nap {
            let due = Instant::now() + SHORT_NAP;
            sleep_until(due).await;
            // One pause of the process must count little.
            delay = due.elapsed().min(BADLY_STARVED_DELAY);
            lost += delay;
            if delay >= STARVED_DELAY {
                stopped += delay;
            }
        }
        sleep_until(began + nap).await;
        let had_cpu = cpu_time().saturating_sub(cpu_before) > began.elapsed() / STARVED_CPU_ONE_IN;
        delay = began.elapsed().saturating_sub(nap);
        let woke = |monitor: &mut Monitor| monitor.woke(Wake { delay, had_cpu, lost, stopped });
        // Those who wait for it may not get to see another tick for seconds.
        if delay.max(stopped) >= STARVED_DELAY { health.update(woke) } else { health.update_quietly(woke) }
    }
}

fn cpu_time() -> Duration {
    let used = getrusage(UsageWho::RUSAGE_SELF).map(|usage| usage.user_time() + usage.system_time());
    Duration::from_micros(used.map_or(0, |used| used.num_microseconds()) as u64)
}
