//! Finding tables by the names of their parts and by what they need, and views by what they refer to.

use std::{collections::BTreeSet, io, sync::Arc};

use catalog_state::state::{
    objects::{Kind, Objects},
    rows::FrozenRows,
};
use itertools::Either;
use model::{
    ClusterVersion, FullName, Table, TableId, View, ViewSource,
    dependencies::{Mention, Reference},
    interrupt,
};

use super::Snapshot;

impl Snapshot {
    /// Among those that need another, it also finds the tables of stages and of other sessions.
    pub fn tables_mentioning(&self, mention: Mention) -> impl Iterator<Item = Arc<Table>> {
        let wanted = mention.clone();
        self.indexed_since(ClusterVersion::V4, move |objects| objects.mentioning(&wanted)).filter(move |table| {
            table.mentions().contains(&mention)
                && (matches!(mention, Mention::Other(_)) || self.shows(&table.full_name()))
        })
    }

    /// Those that may name relations in constants, also of stages and of other sessions.
    pub fn tables_with_constants(&self) -> impl Iterator<Item = Arc<Table>> {
        self.indexed_since(ClusterVersion::V7, |objects| objects.with_constants())
            .filter(|table| table.properties.may_name_relations())
    }

    pub fn view_by_id(&self, id: TableId) -> Option<Arc<View>> {
        self.read(|objects| objects.view_by_id(id)).filter(|view| self.shows(&view.name))
    }

    /// None if the source is a table, or is gone.
    pub fn view_read_by(&self, source: &ViewSource) -> Option<Arc<View>> {
        self.read(|objects| objects.view_read_by(source)).filter(|view| self.shows(&view.name))
    }

    /// The views that have one of the references, in the order of their names. Other sessions' temporary ones are among them.
    pub fn views_referring(&self, references: BTreeSet<Reference>) -> impl Iterator<Item = Arc<View>> {
        let views = match self.cluster_version() >= ClusterVersion::V7 {
            _ if references.is_empty() => None,
            true => {
                let names = self.read(|objects| objects.referring(&references));
                let find = |name: FullName| match self.is_of_another_session(&name.schema) {
                    true => self.read(|objects| objects.view(&name)).filter(|view| view.parent().is_none()),
                    false => self.view(&name),
                };
                Some(Either::Left(names.into_iter().filter_map(find)))
            }
            false => Some(Either::Right(self.views())),
        };
        let views = views.into_iter().flatten().inspect(|_| interrupt::poll());
        views.filter(move |view| !view.references().is_disjoint(&references))
    }

    /// The tables that an index gives, or all of them if the cluster does not have it yet.
    fn indexed_since<F>(&self, version: ClusterVersion, look_up: F) -> impl Iterator<Item = Arc<Table>> + use<'_, F>
    where
        F: FnOnce(Objects<FrozenRows>) -> io::Result<BTreeSet<TableId>>,
    {
        let tables = if self.cluster_version() >= version {
            Either::Left(self.read(look_up).into_iter().filter_map(|origin| self.table_by_origin(origin)))
        } else {
            Either::Right(self.all(Kind::Table).filter_map(|(_, object)| object.into_table()))
        };
        tables.inspect(|_| interrupt::poll())
    }
}
