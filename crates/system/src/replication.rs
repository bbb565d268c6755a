//! For the metrics: which tables have lost data, or are close to it.

use std::{sync::Arc, time::Duration};

use catalog::{Catalog, Replication};
use memory::TheNode;
use tokio::{sync::Mutex, time::Instant};

/// Anybody may ask for the metrics, and a report reads the catalog's whole list of segments. So one is kept this long.
const REPORT_KEPT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct LatestReport(Arc<Mutex<Option<(Instant, Report)>>>);

/// None if the catalog did not answer.
type Report = Option<Arc<Replication>>;

impl LatestReport {
    pub async fn get(&self, catalog: &Catalog) -> Option<Arc<Replication>> {
        if !catalog.is_leader() {
            return None;
        }
        let mut latest = self.0.clone().lock_owned().await;
        if let Some((_, report)) = latest.as_ref().filter(|(made, _)| made.elapsed() < REPORT_KEPT) {
            return report.clone();
        }
        // A task of its own finishes a slow report even if the caller leaves, so that the next caller gets it.
        let catalog = catalog.clone();
        let refresh = memory::spawn(TheNode, async move {
            let report = async { catalog.replication(catalog.pin().await?.down()).await }.await.ok().map(Arc::new);
            *latest = Some((Instant::now(), report.clone()));
            report
        });
        refresh.await.ok()?
    }
}
