use std::time::{Duration, Instant};

use anyhow::Result;

use super::{
    Bench,
    judge::{Reply, Verdict, judge},
    outside::loopback_bytes,
    percentile,
};
use crate::client::number;

/// Of the statement that ended last.
const MOVED_BYTES: &str =
    "SELECT bytes_moved FROM shardline.queries WHERE state <> 'running' ORDER BY started_at DESC LIMIT 1";

/// Asks one query at a time, once in each variant, and prints a line for each. Says whether all were right.
///
/// Waits and CPU times are medians, and bytes are those of the first run. "moved" is the cluster's own count of rows,
/// plans and reports. "loopback" is the kernel's count, with headers, our own connection and whatever else the machine
/// sends.
pub async fn alone(bench: &Bench) -> Result<bool> {
    let (client, additions, variants) = (bench.connect(0).await?, bench.additions().await?, bench.variants as usize);
    let mut queries = bench.queries()?;
    queries.sort_by_cached_key(|query| query.name.clone());
    let (mut replies, mut figures) = (Vec::new(), Vec::new());
    for (at, query) in queries.iter().enumerate() {
        let (cpu_before, loopback_before, started) = (bench.processes.cpu_seconds(), loopback_bytes(), Instant::now());
        let messages = client.simple_query(&query.sql).await.map_err(Into::into);
        let (wait, loopback) = (started.elapsed().as_secs_f64(), loopback_bytes() - loopback_before);
        let cpu = bench.processes.cpu_seconds() - cpu_before;
        let moved = if at % variants == 0 { number(&client, MOVED_BYTES).await? } else { 0 };
        figures.push([wait, 0.0, cpu, moved as f64 / 1e6, loopback as f64 / 1e6]);
        replies.push(Reply { query: query.clone(), additions: additions..=additions, messages });
    }
    let judged = bench.with_oracle(move |oracle, workload| {
        oracle.advance_to(workload, additions)?;
        let waits: Result<Vec<_>> = replies.iter().map(|reply| oracle.seconds(&reply.query.sql)).collect();
        Ok((waits?, judge(oracle, workload, &replies)?))
    });
    let (oracle_waits, verdicts) = judged.await?;
    figures.iter_mut().zip(oracle_waits).for_each(|(figures, wait)| figures[1] = wait);

    println!("{:26} {:>8} {:>9} {:>8} {:>10} {:>12}", "", "wait s", "DuckDB s", "CPU s", "moved MB", "loopback MB");
    let (mut lines, mut right) = (Vec::new(), 0);
    for ((queries, runs), verdicts) in
        queries.chunks(variants).zip(figures.chunks(variants)).zip(verdicts.chunks(variants))
    {
        let median = |at: usize| percentile(&mut runs.iter().map(|run| run[at]).collect::<Vec<_>>(), 0.5);
        let line = [median(0), median(1), median(2), runs[0][3], runs[0][4]];
        let verdict = verdicts.iter().find(|&verdict| *verdict != Verdict::Right).unwrap_or(&Verdict::Right);
        print_line(&queries[0].name, line, &verdict.to_string());
        right += usize::from(*verdict == Verdict::Right);
        lines.push(line);
    }
    let mean = |at: usize| (lines.iter().map(|line| line[at].max(1e-6).ln()).sum::<f64>() / lines.len() as f64).exp();
    let summary = format!("{right} of {} right, {:.2} times DuckDB's wait", lines.len(), mean(0) / mean(1));
    print_line("geometric mean", [0, 1, 2, 3, 4].map(mean), &summary);
    Ok(right == lines.len())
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

fn print_line(name: &str, [wait, oracle_wait, cpu, moved, loopback]: [f64; 5], verdict: &str) {
    println!("{name:26} {wait:8.3} {oracle_wait:9.3} {cpu:8.3} {moved:10.3} {loopback:12.3}  {verdict}");
}
