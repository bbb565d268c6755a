//! The probes by which a node shows that it makes progress. They are timed from the transport's thread, which never
//! waits for a disk or for another thread. If that one is stuck, the node falls silent, and its peers notice.

use std::convert::Infallible;

use health::Resource;
use shards::Shards;
use timeouts::{CONNECTION_TICK, PROBE_EVERY};
use tokio::{
    runtime::Handle,
    task::spawn_blocking,
    time::{sleep, timeout},
};
use transport::{Health, Transport};

/// A pool of threads, and what it is called in verdicts.
pub type Pool = (&'static str, Handle);

/// The disk is probed on one of the blocking threads of the caller's runtime.
pub fn start(transport: &Transport, shards: &Shards, pools: Vec<Pool>) {
    let (io, health) = (transport.io_runtime(), transport.health());
    io.spawn(probe_disk(health.clone(), shards.clone(), Handle::current()));
    io.spawn(probe_catalog(health.clone()));
    pools.into_iter().for_each(|pool| drop(io.spawn(probe_pool(health.clone(), pool))));
}

async fn probe_disk(health: Health, shards: Shards, runtime: Handle) -> Infallible {
    // Nodes that share a disk, and started together, must not all sync together.
    let mut pause = PROBE_EVERY.mul_f64(rand::random());
    loop {
        let shards = shards.clone();
        health.update_quietly(|monitor| monitor.probe_waits(&Resource::Disk));
        let works = runtime.spawn_blocking(move || shards.disk_works()).await.unwrap_or(false);
        health.update_quietly(|monitor| monitor.probe_ended(&Resource::Disk, !works));
        sleep(std::mem::replace(&mut pause, PROBE_EVERY)).await;
    }
}

/// The catalog's files are read and written on the blocking threads of the transport's runtime. Without them a node
/// learns of no new version, and every stage that it is sent waits for one.
async fn probe_catalog(health: Health) -> Infallible {
    let resource = Resource::Threads("catalog".into());
    loop {
        health.update_quietly(|monitor| monitor.probe_waits(&resource));
        let outcome = spawn_blocking(|| ()).await;
        health.update_quietly(|monitor| monitor.probe_ended(&resource, outcome.is_err()));
        sleep(PROBE_EVERY).await;
    }
}

async fn probe_pool(health: Health, (name, pool): Pool) -> Infallible {
    let (resource, metrics) = (Resource::Threads(name.into()), pool.metrics());
    // A thread adds to its busy time only between tasks. So while that grows, the probe merely stands in a long queue.
    let busy_time = || (0..metrics.num_workers()).map(|worker| metrics.worker_total_busy_duration(worker)).sum();
    loop {
        let (mut probe, mut last_seen) = (pool.spawn(async {}), None::<std::time::Duration>);
        let outcome = loop {
            if last_seen.replace(busy_time()) != last_seen {
                health.update_quietly(|monitor| monitor.probe_waits(&resource));
            }
            if let Ok(outcome) = timeout(CONNECTION_TICK, &mut probe).await {
                break outcome;
            }
        };
        health.update_quietly(|monitor| monitor.probe_ended(&resource, outcome.is_err()));
        sleep(PROBE_EVERY).await;
    }
}
