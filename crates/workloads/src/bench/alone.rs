use std::time::Instant;

use anyhow::{Context, Result};
use tokio_postgres::Client;

use super::{Question, Target, Verdict, outside::loopback_bytes, percentile};
use crate::rows;

/// Asks one query at a time, once in each variant, and prints a line for each. Says whether all were right.
///
/// Waits are medians, and bytes are those of the first run. "moved" is the cluster's own count of rows, plans and
/// reports. "loopback" is the kernel's count, with headers, our own connection and whatever else the machine sends.
pub async fn alone(target: &Target, variants: &[Vec<Question>]) -> Result<bool> {
    let client = target.connect(0).await?;
    let (mut lines, mut right) = (Vec::new(), 0);
    println!("{:26} {:>8} {:>9} {:>10} {:>12}", "", "wait s", "DuckDB s", "moved MB", "loopback MB");
    for (at, first) in variants[0].iter().enumerate() {
        let (mut verdict, mut waits, mut oracle_waits, mut bytes) = (Verdict::Right, Vec::new(), Vec::new(), None);
        for question in variants.iter().map(|variant| &variant[at]) {
            let (loopback_before, started) = (loopback_bytes(), Instant::now());
            let (this_verdict, arrived) = question.ask(&client).await;
            if bytes.is_none() {
                let loopback = loopback_bytes() - loopback_before;
                bytes = Some((moved_bytes(&client).await?, loopback as f64));
            }
            waits.push((arrived - started).as_secs_f64());
            oracle_waits.push(question.answer.seconds);
            if verdict == Verdict::Right {
                verdict = this_verdict;
            }
        }
        let (moved, loopback) = bytes.unwrap_or_default();
        let line = [percentile(&mut waits, 0.5), percentile(&mut oracle_waits, 0.5), moved, loopback];
        print_line(&first.query.name, line, &verdict.to_string());
        right += usize::from(verdict == Verdict::Right);
        lines.push(line);
    }
    let mean = |at: usize| (lines.iter().map(|line| line[at].max(1e-9).ln()).sum::<f64>() / lines.len() as f64).exp();
    print_line("geometric mean", [0, 1, 2, 3].map(mean), &format!("{right} of {} right", lines.len()));
    Ok(right == lines.len())
}

fn print_line(name: &str, [wait, oracle_wait, moved, loopback]: [f64; 4], verdict: &str) {
    println!("{name:26} {wait:8.3} {oracle_wait:9.3} {:10.3} {:12.3}  {verdict}", moved / 1e6, loopback / 1e6);
}

/// Of the statement that ended last.
async fn moved_bytes(client: &Client) -> Result<f64> {
    let sql = "SELECT bytes_moved FROM shardline.queries WHERE state <> 'running' ORDER BY started_at DESC LIMIT 1";
    let bytes = rows(client, sql).await?.into_iter().flatten().flatten().next();
    Ok(bytes.context("the query is not in shardline.queries")?.parse()?)
}
