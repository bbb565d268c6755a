//! This node's figures, for Prometheus. They are read when they are asked for, and only the leader asks anything of other nodes.
//!
//! They need no password, so they hold no name and no SQL.

use std::{cmp::Reverse, fmt, sync::Arc, time::Duration};

use catalog::Replication;
use health::{Ailment, Reading};
use model::{Error, Result};
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, NoLabelSet, text::encode},
    metrics::MetricType,
    registry::Registry,
};
use session::{BUCKET_SECONDS, Engine};

use crate::Console;

pub const CONTENT_TYPE: &str = "text/plain; version=0.0.4; charset=utf-8";

/// A node that is down leaves every table under-replicated, and a series for each of thousands would swamp the monitor.
const TABLES_SHOWN: usize = 100;

/// The other figures are worth having without those on replication, which need a majority of the voters.
const REPLICATION_WAIT: Duration = Duration::from_secs(2);

pub async fn text(console: Arc<Console>) -> Result<String> {
    let report = async { console.serving().ok()?.engine.replication().await };
    let replication = tokio::time::timeout(REPLICATION_WAIT, report).await.ok().flatten();
    let (mut registry, mut text) = (Registry::with_prefix("shardline"), String::new());
    registry.register_collector(Box::new(Figures(console, replication)));
    encode(&mut text, &registry).map_err(Error::internal)?;
    // The library writes OpenMetrics, which describes a counter without its suffix. Every tool reads the older format.
    let counters = text.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.strip_suffix(" counter"));
    Ok(counters.fold(text.clone(), |text, name| text.replace(&format!(" {name} "), &format!(" {name}_total "))))
}

struct Figures(Arc<Console>, Option<Arc<Replication>>);

impl Collector for Figures {
    fn encode(&self, mut out: DescriptorEncoder) -> fmt::Result {
        let node = self.0.serving().ok().map(|serving| &*serving.engine);
        let is_serving = node.is_some() && !self.0.stopping.is_cancelled();
        gauge(&mut out, "serving", "1 once the node has caught up, until it is asked to stop.", is_serving.into())?;
        self.1.as_ref().map_or(Ok(()), |report| replication(&mut out, report))?;
        let Some(node) = node else { return Ok(()) };
        [statements, memory, catalog, health].iter().try_for_each(|figures| figures(&mut out, node))
    }
}

fn statements(out: &mut DescriptorEncoder, node: &Engine) -> fmt::Result {
    let counts = node.tally().counts();
    gauge(out, "statements_running", "Statements that this node runs or queues.", node.statements() as u64)?;
    let oldest = node.oldest_transaction().as_secs();
    gauge(out, "oldest_transaction_seconds", "How long the oldest transaction here has had its snapshot.", oldest)?;
    let mut ended = out.encode_descriptor("statements", "Statements that have ended.", None, MetricType::Counter)?;
    for (outcome, count) in [("done", counts.done), ("failed", counts.failed), ("canceled", counts.canceled)] {
        ended.encode_family(&[("outcome", outcome)])?.encode_counter::<NoLabelSet, _, u64>(&count, None)?;
    }
    for (name, help, count) in [
        ("statement_retries", "Attempts after a statement's first.", counts.retries),
        ("statement_moved_bytes", "What this node's statements sent between all nodes.", counts.wire_bytes),
        ("statement_spilled_bytes", "What this node's statements spilled on all nodes.", counts.spilled_bytes),
    ] {
        out.encode_descriptor(name, help, None, MetricType::Counter)?
            .encode_counter::<NoLabelSet, _, u64>(&count, None)?;
    }
    let buckets: Vec<_> = BUCKET_SECONDS.into_iter().chain([f64::INFINITY]).zip(counts.buckets).collect();
    let mut took =
        out.encode_descriptor("statement_seconds", "How long statements took.", None, MetricType::Histogram)?;
    took.encode_histogram::<NoLabelSet>(counts.seconds, counts.buckets.iter().sum(), &buckets, None)
}

fn memory(out: &mut DescriptorEncoder, node: &Engine) -> fmt::Result {
    let vitals = node.vitals();
    let figures = [
        ("memory_budget_bytes", "The most that the process may use.", vitals.budget_bytes),
        ("memory_resident_bytes", "The memory that the process uses, by the kernel's count.", vitals.resident_bytes),
        ("memory_pool_bytes", "The part of the budget that work may reserve.", Some(vitals.pool_bytes)),
        ("memory_reserved_bytes", "What work has reserved.", Some(vitals.reserved_bytes)),
        ("spill_bytes", "The size of the spill files that are open.", Some(vitals.spill_bytes)),
    ];
    figures.into_iter().try_for_each(|(name, help, bytes)| bytes.map_or(Ok(()), |bytes| gauge(out, name, help, bytes)))
}

fn catalog(out: &mut DescriptorEncoder, node: &Engine) -> fmt::Result {
    let (snapshot, me) = (node.catalog().latest(), node.catalog().me());
    let shards = &snapshot.shard_map().shards;
    let replicas = shards.iter().flat_map(|shard| &shard.replicas).filter(|replica| replica.node == me).count();
    let incoming = shards.iter().map(|shard| snapshot.incoming(shard.id).len()).sum::<usize>();
    let lost = snapshot.members().iter().filter(|member| member.state == catalog::MemberState::Lost).count();
    let figures = [
        ("catalog_version", "The latest version of the catalog on this node.", snapshot.version().0),
        ("catalog_leader", "1 if this node leads the catalog.", node.catalog().is_leader().into()),
        ("catalog_voter", "1 if this node votes.", snapshot.voters().contains(&me).into()),
        ("replicas", "The complete replicas on this node.", replicas as u64),
        ("cluster_nodes", "The nodes that the catalog lists.", snapshot.members().len() as u64),
        ("cluster_nodes_lost", "Nodes that were down so long that their replicas are made again.", lost as u64),
        ("cluster_shards", "The shards in the shard map.", shards.len() as u64),
        ("cluster_replicas_incoming", "Replicas that are being made.", incoming as u64),
    ];
    figures.into_iter().try_for_each(|(name, help, value)| gauge(out, name, help, value))?;
    let help = "The longest write and sync of the catalog's log since this node's voter started.";
    let mut longest = out.encode_descriptor("catalog_log_longest_sync_seconds", help, None, MetricType::Gauge)?;
    longest.encode_gauge(&node.catalog().longest_log_sync().as_secs_f64())
}

fn health(out: &mut DescriptorEncoder, node: &Engine) -> fmt::Result {
    let (vitals, unwell) = node.catalog().health().read(|monitor| (monitor.vitals(), monitor.unwell().clone()));
    let ours = node.catalog().health().read(|monitor| monitor.own_ailment(node.catalog().me()));
    let ours = ours.as_ref().map(Ailment::resource);
    gauge(out, "cluster_nodes_unwell", "Nodes that answer, but make no progress.", unwell.len() as u64)?;
    let help = "1 if statements avoid this node because of its disk, CPU or link, or of this pool of threads.";
    let mut is_unwell = out.encode_descriptor("unwell", help, None, MetricType::Gauge)?;
    for Reading { resource, .. } in &vitals {
        let value = u64::from(ours == Some(resource));
        is_unwell.encode_family(&[("resource", resource.to_string())])?.encode_gauge(&value)?;
    }
    let help = "For how long this resource has made no progress. For the CPU, how late a sleeping thread wakes.";
    let mut stalled = out.encode_descriptor("stalled_seconds", help, None, MetricType::Gauge)?;
    vitals.iter().try_for_each(|Reading { resource, waiting, .. }| {
        stalled.encode_family(&[("resource", resource.to_string())])?.encode_gauge(&waiting.as_secs_f64())
    })
}

fn replication(out: &mut DescriptorEncoder, report: &Replication) -> fmt::Result {
    let mut totals = catalog::Shortfall::default().by_state();
    for shortfall in report.tables.values() {
        totals.iter_mut().zip(shortfall.by_state()).for_each(|(total, (_, segments))| total.1 += segments);
    }
    let help = "Segments that have fewer replicas than they should.";
    let mut all = out.encode_descriptor("cluster_segments_at_risk", help, None, MetricType::Gauge)?;
    for (state, segments) in totals {
        all.encode_family(&[("state", state)])?.encode_gauge(&segments)?;
    }
    let mut worst: Vec<_> = report.tables.iter().collect();
    worst.sort_by_key(|(_, shortfall)| Reverse(**shortfall));
    let help = "The same for the tables that are worst off. shardline.replication has their names.";
    let mut each = out.encode_descriptor("table_segments_at_risk", help, None, MetricType::Gauge)?;
    for (table, shortfall) in worst.into_iter().take(TABLES_SHOWN) {
        for (state, segments) in shortfall.by_state() {
            each.encode_family(&[("table_id", table.0.to_string().as_str()), ("state", state)])?
                .encode_gauge(&segments)?;
        }
    }
    Ok(())
}

fn gauge(out: &mut DescriptorEncoder, name: &str, help: &str, value: u64) -> fmt::Result {
    out.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)
}

impl fmt::Debug for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Figures")
    }
}
