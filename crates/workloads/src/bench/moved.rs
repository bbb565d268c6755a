//! The bytes that the mix's queries moved, by the cluster's own count, with recurring shapes and ad hoc ones apart.

use std::{collections::HashMap, convert::Infallible, time::Duration};

use anyhow::Result;
use itertools::Itertools;
use tokio_postgres::Client;

use crate::{Query, larkspur::AD_HOC, rows};

/// A node remembers only its last few hundred statements.
const LOOK_EVERY: Duration = Duration::from_secs(20);

/// The cluster keeps a statement's text without the comment before it, and cut short. This much tells the kinds apart.
const OPENING_CHARS: usize = 100;

/// So many fit into one reading of `shardline.queries` on the smallest node.
const MOST_STATEMENTS: usize = 1200;

pub struct Moved {
    client: Client,
    /// By the opening of each query of the run, whether it is ad hoc.
    openings: HashMap<String, bool>,
    /// By each statement's id, whether it was ad hoc and its bytes. Nothing for those from before the run.
    statements: HashMap<String, Option<(bool, f64)>>,
    /// Likewise, the bytes of the statements that built and refreshed derived tables.
    upkeep: HashMap<String, Option<f64>>,
}

impl Moved {
    pub async fn from_now(client: Client, queries: impl Iterator<Item = &Query>) -> Result<Self> {
        let opening = |query: &Query| {
            let text = query.sql.lines().skip_while(|line| line.starts_with("--")).join("\n");
            (text.chars().take(OPENING_CHARS).collect(), query.name == AD_HOC)
        };
        let mut moved = Self {
            client,
            openings: queries.map(opening).collect(),
            statements: HashMap::new(),
            upkeep: HashMap::new(),
        };
        moved.look().await?;
        moved.statements.values_mut().for_each(|earlier| *earlier = None);
        moved.upkeep.values_mut().for_each(|earlier| *earlier = None);
        Ok(moved)
    }

    /// Never ends. Under overload the cluster may refuse to say, and the report then counts fewer queries.
    pub async fn follow(&mut self) -> Infallible {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            self.look().await.ok();
        }
    }

    pub async fn report(mut self, asked: usize) -> String {
        self.look().await.ok();
        let [(recurring, recurring_megabytes), (ad_hoc, ad_hoc_megabytes)] = [false, true].map(|kind| {
            let bytes = self.statements.values().flatten().filter(|one| one.0 == kind).map(|one| one.1);
            let count = bytes.clone().count();
            (count, bytes.sum::<f64>() / 1e6 / count as f64)
        });
        let upkeep = self.upkeep.values().flatten();
        let (jobs, upkeep_megabytes) =
            (upkeep.clone().count(), upkeep.fold(0.0, |sum, bytes| sum + bytes) / 1e6 / recurring as f64);
        format!(
            "moved for each of {recurring} recurring queries {recurring_megabytes:.2} MB, and of {ad_hoc} ad hoc ones \
             {ad_hoc_megabytes:.2} MB; {} failed or were forgotten\n\
             {jobs} statements built and kept up derived tables, and moved {upkeep_megabytes:.2} MB for each recurring query",
            asked.saturating_sub(recurring + ad_hoc)
        )
    }

    async fn look(&mut self) -> Result<()> {
        let ended = format!(
            "SELECT id, left(query, {OPENING_CHARS}), bytes_moved FROM shardline.queries WHERE state = 'done' ORDER BY started_at DESC LIMIT {MOST_STATEMENTS}"
        );
        for row in rows(&self.client, &ended).await? {
            let [Some(id), Some(opening), Some(bytes)] = &row[..] else { continue };
            if let Some(&is_ad_hoc) = self.openings.get(opening) {
                self.statements.entry(id.clone()).or_insert(Some((is_ad_hoc, bytes.parse()?)));
            } else if opening.contains(" DERIVED TABLE ") {
                self.upkeep.entry(id.clone()).or_insert(Some(bytes.parse()?));
            }
        }
        Ok(())
    }
}
