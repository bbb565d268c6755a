use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use anyhow::Result;
use itertools::Itertools;
use tokio_postgres::Client;

use super::{
    Bench,
    judge::{Reply, Verdict, judge},
    outside::loopback_bytes,
    percentile,
};
use crate::client::number;

/// Of the statement that ended last.
pub(super) const MOVED_BYTES: &str =
    "SELECT bytes_moved FROM shardline.queries WHERE state <> 'running' ORDER BY started_at DESC LIMIT 1";

/// Asks one query at a time, once in each variant, and prints a line for each. Says whether all were right.
///
/// Waits and CPU times are medians, and bytes are those of the first run. "moved" is the cluster's own count of rows,
/// plans and reports. "loopback" is the kernel's count, with headers, our own connection and whatever else the machine
/// sends. The means are of the queries that were right, and the others are named after them.
pub async fn alone(bench: &Bench) -> Result<bool> {
    let (client, additions) = (connect_without_reuse(bench).await?, bench.additions().await?);
    let variants = bench.variants as usize;
    let mut queries = bench.queries()?;
    queries.sort_by_cached_key(|query| query.name.clone());
    let (mut replies, mut figures) = (Vec::new(), Vec::new());
    for (at, query) in queries.iter().enumerate() {
        let (cpu_before, loopback_before, started) = (bench.processes.cpu_seconds(), loopback_bytes(), Instant::now());
        let messages = client.simple_query(&query.sql).await.map_err(Into::into);
        let (wait, loopback) = (started.elapsed().as_secs_f64(), loopback_bytes() - loopback_before);
        let cpu = bench.processes.cpu_seconds() - cpu_before;
        let moved = if at % variants == 0 { number(&client, MOVED_BYTES).await? } else { 0 };
        figures.push([wait, 0.0, cpu, moved as f64 / 1e6, loopback as f64 / 1e6, 0.0]);
        replies.push(Reply { query: query.clone(), additions: additions..=additions, messages });
    }
    let judged = bench.with_oracle(move |oracle, workload| {
        oracle.advance_to(workload, additions)?;
        let texts = replies.iter().map(|reply| &reply.query.sql);
        let seconds: HashMap<_, _> =
            texts.clone().unique().map(|sql| Ok((sql, oracle.seconds(sql)?))).collect::<Result<_>>()?;
        Ok((texts.map(|sql| seconds[sql]).collect_vec(), judge(oracle, workload, &replies)?))
    });
    let (oracle_seconds, verdicts) = judged.await?;
    figures.iter_mut().zip(oracle_seconds).for_each(|(figures, seconds)| [figures[1], figures[5]] = seconds);

    let shapes = queries.chunks(variants).zip(figures.chunks(variants)).zip(verdicts.chunks(variants));
    let lines = shapes.map(|((queries, runs), verdicts)| {
        let median = |at: usize| percentile(&mut runs.iter().map(|run| run[at]).collect::<Vec<_>>(), 0.5);
        let line = [median(0), median(1), median(2), runs[0][3], runs[0][4], median(5)];
        let verdict = verdicts.iter().find(|&verdict| *verdict != Verdict::Right).unwrap_or(&Verdict::Right);
        (queries[0].name.clone(), line, verdict.clone())
    });
    Ok(print_figures(&lines.collect_vec()))
}

/// DuckDB computes each query from its tables. Builds that lack the setting do so too.
pub(super) async fn connect_without_reuse(bench: &Bench) -> Result<Client> {
    let client = bench.connect(0).await?;
    if !bench.settings.iter().any(|setting| setting.starts_with("shardline.reuse")) {
        client.batch_execute("SET shardline.reuse = off").await.ok();
    }
    Ok(client)
}

/// Says whether all were right.
pub(super) fn print_figures(all: &[(String, [f64; 6], Verdict)]) -> bool {
    println!("{:26}   wait s  DuckDB s    CPU s   moved MB  loopback MB DuckDB CPU s", "");
    let (mut lines, mut others) = (Vec::new(), Vec::new());
    for (name, line, verdict) in all {
        print_line(name, *line, &verdict.to_string());
        match verdict {
            Verdict::Right => lines.push((name, *line)),
            Verdict::Wrong(_) => others.push(("WRONG", name)),
            Verdict::Refused(_) => others.push(("refused", name)),
            Verdict::Failed(_) => others.push(("failed", name)),
        }
    }
    print_summary(&lines, lines.len() + others.len());
    for (verdict, names) in others.iter().copied().into_group_map().into_iter().sorted() {
        println!("{verdict}, and in no mean: {}", names.iter().join(" "));
    }
    others.is_empty()
}

fn print_summary(right: &[(&String, [f64; 6])], asked: usize) {
    let column = |at: usize| right.iter().map(move |(_, line)| line[at].max(1e-6));
    let mean = |at| (column(at).map(f64::ln).sum::<f64>() / right.len() as f64).exp();
    let summary = format!("{} of {asked} right, {:.2} times DuckDB's wait", right.len(), mean(0) / mean(1));
    print_line("geometric mean", [0, 1, 2, 3, 4, 5].map(mean), &summary);
    print_line("sum", [0, 1, 2, 3, 4, 5].map(|at| column(at).sum()), "");
    // The CPU time of a cluster that somebody else started is not known.
    if right.iter().any(|(_, line)| line[2] > 0.0) {
        let ratios = right.iter().map(|(name, line)| (name, line[2] / line[5])).sorted_by(|a, b| b.1.total_cmp(&a.1));
        let worst = ratios.take(5).map(|(name, ratio)| format!("{name} {ratio:.1}")).join(", ");
        println!("{:.2} times DuckDB's CPU as a geometric mean; at worst {worst}", mean(2) / mean(5));
    }
}

/// Asks nothing for a while, and prints what the nodes cost meanwhile.
pub async fn idle(bench: &Bench, duration: Duration) {
    let (cpu_before, loopback_before) = (bench.processes.cpu_seconds(), loopback_bytes());
    tokio::time::sleep(duration).await;
    let node_seconds = bench.dsns.len() as f64 * duration.as_secs_f64();
    println!(
        "an idle node sends {:.0} bytes a second, uses {:.3}% of a core, and holds at most {:.1} MiB",
        (loopback_bytes() - loopback_before) as f64 / node_seconds,
        (bench.processes.cpu_seconds() - cpu_before) / node_seconds * 100.0,
        bench.processes.most_bytes() as f64 / f64::from(1 << 20),
    );
}

fn print_line(name: &str, [wait, oracle_wait, cpu, moved, loopback, oracle_cpu]: [f64; 6], verdict: &str) {
    println!(
        "{name:26} {wait:8.3} {oracle_wait:9.3} {cpu:8.3} {moved:10.3} {loopback:12.3} {oracle_cpu:12.3}  {verdict}"
    );
}
