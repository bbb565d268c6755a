//! The names of declared partitions. Each is a view of the rows of its parent that lie within its bound.

use std::{collections::BTreeMap, sync::Arc};

use model::{
    Table, View, interrupt,
    partitions::{PartitionBound, PartitionEvent, PartitionUse},
};

use super::{Resolver, relations::Named};
use crate::parse::Name;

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
        let views = table.properties.partitioned.iter().flat_map(|_| self.schema.views());
        let belongs =
            |it: &Arc<View>| it.properties.partition_bound.is_some() && it.sources[0].table == Some(table.origin);
        views.inspect(|_| interrupt::poll()).filter(belongs).collect()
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
