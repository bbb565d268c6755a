//! Finding tables by the names of their parts, and by what they need.

use std::sync::Arc;

use catalog_state::state::objects::Kind;
use itertools::Either;
use model::{ClusterVersion, Table, dependencies::Mention, interrupt};

use super::Snapshot;

impl Snapshot {
    /// Among those that need another, it also finds the tables of stages and of other sessions.
    pub fn tables_mentioning(&self, mention: Mention) -> impl Iterator<Item = Arc<Table>> {
        let candidates = if self.cluster_version() >= ClusterVersion::V4 {
            let origins = self.read(|objects| objects.mentioning(&mention));
            Either::Left(origins.into_iter().filter_map(|origin| self.table_by_origin(origin)))
        } else {
            Either::Right(self.all(Kind::Table).filter_map(|(_, object)| object.into_table()))
        };
        candidates.inspect(|_| interrupt::poll()).filter(move |table| {
            table.mentions().contains(&mention)
                && (matches!(mention, Mention::Other(_)) || self.shows(&table.full_name()))
        })
    }
}
