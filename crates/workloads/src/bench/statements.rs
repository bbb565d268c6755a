//! A workload's writing statements, one after the other, each checked by a checksum of the table that it wrote.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use itertools::Itertools;
use tokio_postgres::Client;

use super::{
    Bench,
    alone::{MOVED_BYTES, connect_without_reuse, print_figures},
    judge::Verdict,
    outside::Usage,
};
use crate::{Statement, client::number, rows};

/// The nodes count as idle once they use less than this many cores each, for `IDLE_FOR`.
const IDLE_CORES: f64 = 0.02;
const IDLE_FOR: Duration = Duration::from_secs(2);
const MOST_IDLE_TRIES: usize = 30;

/// Prints a line for each, and says whether all were right. Their tables are dropped afterwards.
///
/// Our CPU time includes the compaction that follows a statement, and DuckDB's its checkpoint.
pub async fn statements(bench: &Bench) -> Result<bool> {
    let mut statements = bench.workload.statements();
    // Each needs those before it.
    statements.truncate(statements.iter().rposition(|it| it.name.contains(&bench.only)).map_or(0, |last| last + 1));
    if statements.is_empty() {
        return Ok(true);
    }
    let client = connect_without_reuse(bench).await?;
    let clean_up = statements.iter().map(|it| format!("DROP TABLE IF EXISTS {};", it.table)).unique().join(" ");
    client.batch_execute(&clean_up).await?;
    let mut runs = Vec::new();
    until_idle(bench).await;
    for statement in statements {
        let (before, started) = (Usage::so_far(&bench.processes), Instant::now());
        client.batch_execute(statement.sql).await.with_context(|| format!("{} failed", statement.name))?;
        let (wait, moved) = (started.elapsed().as_secs_f64(), number(&client, MOVED_BYTES).await?);
        let used = until_idle(bench).await - before;
        let checksum = checksum_query(&client, statement.table).await?;
        let figures = [wait, 0.0, used.cpu_seconds, moved as f64 / 1e6, used.loopback_bytes / 1e6, 0.0];
        runs.push((statement, figures, rows(&client, &checksum).await?, checksum));
    }
    client.batch_execute(&clean_up).await?;

    let judged = bench.with_oracle(move |oracle, _| {
        oracle.write(&format!("COMMIT; {clean_up}"))?;
        let mut lines = Vec::new();
        for (Statement { name, sql, .. }, mut figures, got, checksum) in runs {
            [figures[1], figures[5]] = oracle.write(sql.split_once("DISTRIBUTED").map_or(sql, |it| it.0))?;
            let verdict = oracle.answer(&checksum)?.check(&got).err().map(|why| Verdict::Wrong(why.to_string()));
            lines.push((name.to_owned(), figures, verdict.unwrap_or(Verdict::Right)));
        }
        oracle.write(&clean_up).map(|_| lines)
    });
    Ok(print_figures(&judged.await?))
}

/// Gives the usage from before the nodes' last, idle seconds.
async fn until_idle(bench: &Bench) -> Usage {
    let mut before = Usage::so_far(&bench.processes);
    // The CPU time of a cluster that somebody else started is not known.
    for _ in (0..MOST_IDLE_TRIES).filter(move |_| before.cpu_seconds > 0.0) {
        tokio::time::sleep(IDLE_FOR).await;
        let now = Usage::so_far(&bench.processes);
        if (now - before).cpu_seconds < IDLE_CORES * bench.dsns.len() as f64 * IDLE_FOR.as_secs_f64() {
            break;
        }
        before = now;
    }
    before
}

/// It covers every value of every row, in any order of the rows.
pub(super) async fn checksum_query(client: &Client, table: &str) -> Result<String> {
    let described = client.prepare(&format!("SELECT * FROM {table}")).await?;
    let values = described.columns().iter().map(|it| format!("coalesce(CAST({} AS text), '~')", it.name())).join(", ");
    let sums = (1..=6).map(|at| format!("sum(ascii(substr(digest, {at}, 1)) * copies)")).join(", ");
    Ok(format!(
        "SELECT sum(copies), min(digest), max(digest), {sums}
         FROM (SELECT md5(concat_ws('|', {values})) AS digest, count(*) AS copies FROM {table} GROUP BY 1) digests"
    ))
}
