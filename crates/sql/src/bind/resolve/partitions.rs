//! The names of declared partitions. Each is a view of the rows of its parent that lie within its bound.

use std::{borrow::Cow, collections::BTreeMap, sync::Arc};

use itertools::Itertools;
use model::{
    FullName, Result, Table, TableColumn, View,
    acl::{Kind, Privileges},
    dependencies::Reference,
    partitions::{PartitionBound, PartitionEvent, PartitionUse},
};

use super::{Resolver, condition, quick_condition, relations::Named};
use crate::{parse::Name, quote, quote_full_name};

pub struct Partition {
    pub view: Arc<View>,
    pub parent: Arc<Table>,
    pub bound: PartitionBound,
}

impl Resolver<'_> {
    pub fn partition_named(&self, name: &Name) -> Option<Partition> {
        let (_, Named::View(view)) = self.look_up(name)? else { return None };
        self.as_partition(view)
    }

    pub fn as_partition(&self, view: Arc<View>) -> Option<Partition> {
        let bound = view.properties.partition_bound.as_deref()?.clone();
        let Named::Table(parent) = self.bound_to(view.sources.first()?)? else { return None };
        Some(Partition { view, parent, bound })
    }

    /// The condition of a partition, or without a bound, of any of them, as this cluster best tests it.
    pub fn bound_condition(&self, parent: &Table, bound: Option<&PartitionBound>) -> Result<String> {
        if self.schema.has_view_ids() { quick_condition(parent, bound) } else { condition(parent, bound) }
    }

    /// The query that a view stands for. A partition's follows from its bound, or if it is the default one, from all others.
    pub fn query_of<'v>(&self, view: &'v Arc<View>) -> Result<Cow<'v, str>> {
        Ok(match self.as_partition(view.clone()) {
            Some(Partition { parent, bound, .. }) => {
                let (columns, from) = (&view.columns, &view.sources[0].name);
                partition_query(columns, from, &self.bound_condition(&parent, Some(&bound))?).into()
            }
            None => view.sql.as_str().into(),
        })
    }

    pub fn note_partition_use(&self, parent: &Table, it: PartitionUse) {
        self.partition_uses.borrow_mut().push((parent.origin, it));
    }

    /// For a statement that names the partition.
    pub fn note_partition_event(
        &self,
        Partition { parent, bound, .. }: &Partition,
        event: fn(PartitionBound) -> PartitionEvent,
    ) {
        self.note_partition_use(parent, PartitionUse::Names(bound.clone()));
        self.note_partition_use(parent, PartitionUse::Causes(event(bound.clone())));
    }

    pub fn partitions_of(&self, table: &Table) -> Vec<Arc<View>> {
        let parent = table.properties.partitioned.as_ref().map(|_| Reference::Id(table.origin));
        let readers = self.schema.views_referring(parent.into_iter().collect());
        readers.filter(|view| view.parent() == Some(table.origin)).collect()
    }

    /// For a statement that changes the rows within the bound, and so tells which those are. It takes SELECT on the partition,
    /// or else on the columns of the parent that the bound is about.
    pub fn need_to_choose_by_bound(&self, Partition { view, parent, .. }: &Partition) {
        let held = self.schema.identity().map(|it| it.actor.privileges(Kind::Table, &view.properties.acl()));
        match &parent.properties.partitioned {
            Some(scheme) if held.is_none_or(|it| !it.contains(Privileges::SELECT)) => {
                self.need_on_columns(parent, Privileges::SELECT, &scheme.columns)
            }
            _ => self.need_on_view(view, Some(Privileges::SELECT)),
        }
    }

    pub fn rely_on_name_of(&self, Partition { view, .. }: &Partition) {
        self.rely_on_usage(&crate::rights::Secured::View(view.name.clone()), &view.name.schema);
    }
}

/// Where the parent has each column of a partition. An attached table keeps its own order.
pub fn positions_in_parent(partition: &View) -> Vec<usize> {
    let known = BTreeMap::from_iter(partition.sources[0].columns.iter().zip(0..));
    partition.columns.iter().filter_map(|column| known.get(&column.name).copied()).collect()
}

pub fn partition_query(columns: &[TableColumn], parent: &FullName, condition: &str) -> String {
    let listed = columns.iter().map(|column| quote(&column.name)).join(", ");
    format!("SELECT {listed} FROM {} WHERE {condition}", quote_full_name(parent))
}
