//! `shardline.replication`, and the same figures for the metrics: which tables have lost data, or are close to it.

use std::{sync::Arc, time::Duration};

use catalog::Replication;
use model::{Type, Value};
use sql::SystemTable;
use tokio::{sync::Mutex, time::Instant};

use crate::{
    Coordinator,
    system::{Visible, table, text},
};

/// Anybody may ask for the metrics, and a report reads the catalog's whole list of segments. So one is kept this long.
const REPORT_KEPT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct LatestReport(Arc<Mutex<Option<(Instant, Report)>>>);

/// None if the catalog did not answer.
type Report = Option<Arc<Replication>>;

impl Coordinator {
    /// None unless this node leads the catalog, so that a cluster reports its figures once.
    pub async fn replication(&self) -> Option<Arc<Replication>> {
        if !self.catalog.is_leader() {
            return None;
        }
        let mut latest = self.replication.0.clone().lock_owned().await;
        if let Some((_, report)) = latest.as_ref().filter(|(made, _)| made.elapsed() < REPORT_KEPT) {
            return report.clone();
        }
        // A task of its own finishes a slow report even if the caller leaves, so that the next caller gets it.
        let catalog = self.catalog.clone();
        let refresh = tokio::spawn(async move {
            let report = async { catalog.replication(catalog.pin().await?.down()).await }.await.ok().map(Arc::new);
            *latest = Some((Instant::now(), report.clone()));
            report
        });
        refresh.await.ok()?
    }
}

impl Visible<'_> {
    /// One row for each table that falls short.
    pub fn replication(&self) -> SystemTable {
        let columns = [
            ("schema", Type::Text),
            ("name", Type::Text),
            ("table_id", Type::BigInt),
            ("state", Type::Text),
            ("lost_segments", Type::BigInt),
            ("unavailable_segments", Type::BigInt),
            ("under_replicated_segments", Type::BigInt),
        ];
        let rows = self.heard.replication.tables.iter().map(|(&id, shortfall)| {
            let (table, counts) = (self.view.snapshot.table_by_id(id), shortfall.by_state());
            let worst = counts.iter().find(|(_, segments)| *segments > 0);
            let [lost, unavailable, under_replicated] = counts.map(|(_, segments)| Value::Int(segments as i64));
            [
                table.as_ref().map_or(Value::Null, |table| text(&table.schema)),
                table.as_ref().map_or(Value::Null, |table| text(&table.name)),
                Value::Int(id.0.into()),
                worst.map_or(Value::Null, |(state, _)| text(state)),
                lost,
                unavailable,
                under_replicated,
            ]
        });
        table(columns, rows)
    }
}
