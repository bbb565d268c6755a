//! What a workload's writing statements and its queries cost each other, within one role.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use itertools::Itertools;
use tokio::time::sleep;
use tokio_postgres::Client;

use super::Trial;
use crate::{
    bench::{percentile, statements::checksum_query},
    rows,
};

/// So many run all of the workload's statements side by side, each into tables of its own.
const WRITERS: usize = 2;

/// After each query the analyst pauses this many times as long as it takes alone. That leaves the night two thirds of the time.
const PAUSE_FACTOR: f64 = 2.0;

impl Trial {
    pub(super) async fn night(&self, phase: Duration) -> Result<()> {
        ensure!(!self.bench.workload.statements().is_empty(), "this workload has no writing statements");
        let (clients, queries) = (self.clients(1 + WRITERS).await?, self.bench.queries()?);
        let (analyst, writers) = (&clients[0], &clients[1..]);
        self.ask_each(analyst, queries.iter()).await;
        let usual = self.ask_each(analyst, queries.iter()).await;
        let ask_while = async |goes_on: &dyn Fn() -> bool| {
            let mut waits = Vec::new();
            for (query, usual) in queries.iter().zip(&usual).cycle().take_while(|_| goes_on()) {
                waits.push(self.ask(analyst, query).await);
                sleep(Duration::from_secs_f64(PAUSE_FACTOR * usual)).await;
            }
            waits
        };
        let night = || try_join_all(writers.iter().enumerate().map(|(number, client)| self.write_all(client, number)));

        let end = Instant::now() + phase;
        let mut alone = ask_while(&|| Instant::now() < end).await;
        let (calm, expected) = (night().await?.into_iter().sum::<f64>(), self.check_and_drop(analyst).await?);
        let (end, is_over) = (Instant::now() + phase, Cell::new(false));
        let nights = async {
            let mut times = Vec::new();
            while times.is_empty() || Instant::now() < end {
                times.push(night().await?.into_iter().sum::<f64>());
            }
            is_over.set(true);
            anyhow::Ok(times.iter().sum::<f64>() / times.len() as f64)
        };
        let goes_on = || !is_over.get();
        let (mut beside, busy) = tokio::try_join!(async { Ok(ask_while(&goes_on).await) }, nights)?;
        ensure!(self.check_and_drop(analyst).await? == expected, "the night has written other rows beside the queries");

        // The same queries count on both sides.
        let count = alone.len().min(beside.len());
        for (name, share) in [("median", 0.5), ("slowest 1%", 0.99)] {
            let [alone, beside] = [&mut alone, &mut beside].map(|waits| percentile(&mut waits[..count], share));
            println!(
                "{name} of {count} queries beside {WRITERS} writers: {beside:.3} s, {:.2} times the {alone:.3} s alone",
                beside / alone
            );
        }
        println!("the writers keep {:.2} of their speed, which alone is {:.1} s", calm / busy, calm / WRITERS as f64);
        Ok(())
    }

    /// Gives the seconds that the statements took.
    async fn write_all(&self, client: &Client, writer: usize) -> Result<f64> {
        client.batch_execute(&self.dropping(writer)).await?;
        let started = Instant::now();
        for statement in self.bench.workload.statements() {
            let rename = |sql: String, table: &str| sql.replace(table, &format!("{table}_{writer}"));
            client.batch_execute(&self.written_tables().fold(statement.sql.to_owned(), rename)).await?;
        }
        Ok(started.elapsed().as_secs_f64())
    }

    /// Gives the checksums of all that was written.
    async fn check_and_drop(&self, client: &Client) -> Result<String> {
        let mut checksums = Vec::new();
        for writer in 0..WRITERS {
            for table in self.written_tables() {
                checksums.push(rows(client, &checksum_query(client, &format!("{table}_{writer}")).await?).await?);
            }
            client.batch_execute(&self.dropping(writer)).await?;
        }
        Ok(format!("{checksums:?}"))
    }

    fn dropping(&self, writer: usize) -> String {
        self.written_tables().map(|table| format!("DROP TABLE IF EXISTS {table}_{writer};")).join(" ")
    }

    fn written_tables(&self) -> impl Iterator<Item = &'static str> {
        self.bench.workload.statements().into_iter().map(|statement| statement.table).unique()
    }
}
