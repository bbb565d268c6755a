//! Partitions as PostgreSQL shows them. There each is a table, with its own copy of its parent's defaults, checks and keys.

use std::{fmt::Display, sync::Arc};

use expression::quote_ident;
use itertools::Itertools;
use model::{
    CheckConstraint, Formula, Generated, KeyKind, Properties, Result, SequenceId, Table, UniqueKey, View,
    partitions::PartitionStrategy,
};

use super::{
    Directory,
    directory::{oid_of_origin, origin_of_oid},
    keys::{PG_CONSTRAINT, numbers},
    rows::{NO_VALUE, PG_CLASS, Rows},
};
use crate::bind::{free_name, positions_in_parent};

/// For the keys of `parent`, in their order. `is_taken` says whether the partition's schema has a relation of that name.
pub(super) fn key_names(partition: &str, parent: &Table, is_taken: impl Fn(&str) -> bool) -> Vec<String> {
    let mut names = Vec::new();
    for key in parent.properties.keys.values() {
        let columns = key.columns.iter().map(|&at| parent.columns[at].name.as_str()).join("_");
        let (columns, label) = match key.kind {
            KeyKind::Primary => ("", "pkey"),
            KeyKind::Unique => (&*columns, "key"),
            KeyKind::Index => (&*columns, "idx"),
        };
        names.push(free_name(partition, columns, label, |name| is_taken(name) || names.iter().any(|own| own == name)));
    }
    names
}

impl Directory<'_> {
    /// If it is a partition: the table that it seems to be, and its parent.
    pub(super) fn partition(&self, view: &View) -> Option<(Table, Arc<Table>)> {
        let (name, key_names) = (&view.name, self.names.partitions.get(&view.name)?);
        let (parent, order) = (self.parents.get(self.schema, view.sources.first()?.table?)?, positions_in_parent(view));
        let moved = |all: &[usize]| all.iter().filter_map(|at| order.iter().position(|own| own == at)).collect();
        let theirs = &parent.properties;
        let check = |it: &CheckConstraint| CheckConstraint { columns: moved(&it.columns), ..it.clone() };
        let key = |it: &UniqueKey| UniqueKey { columns: moved(&it.columns), ..*it };
        let mut properties = Properties {
            checks: theirs.checks.iter().map(|(name, it)| (name.clone(), check(it))).collect(),
            keys: key_names.iter().cloned().zip(theirs.keys.values().map(key)).collect(),
            ..view.properties.clone()
        };
        for (own, at) in order.iter().enumerate() {
            properties.in_c.extend(theirs.in_c.contains(at).then_some(own));
            properties.defaults.extend(theirs.defaults.get(at).map(|it| (own, it.clone())));
            properties.drawn_from.extend(theirs.drawn_from.get(at).map(|&it| (own, it)));
            if theirs.sequences.get(at).is_some_and(|it| it.generated == Generated::Serial) {
                properties.drawn_from.insert(own, SequenceId { origin: parent.origin, position: *at });
                properties.defaults.insert(own, Formula { sql: "nextval(''::regclass)".into(), written: None });
            }
        }
        let columns = order.iter().map(|&at| parent.columns[at].clone()).collect();
        let table =
            Table::new(origin_of_oid(self.names.relations[name]), name.clone(), columns, parent.distribution.clone());
        Some((Table { properties, ..table }, parent))
    }

    pub(super) fn all_partitions(&self) -> impl Iterator<Item = (Table, Arc<Table>)> {
        let all = || self.names.partitions.keys().filter_map(|name| self.schema.view(name));
        self.wanted(all, |it| self.view_of(it)).filter_map(|view| self.partition(&view))
    }

    /// The OIDs of a partition and its indexes, each with that of the parent's.
    fn inherited(&self, table: &Table, parent: &Table) -> Vec<(u32, u32)> {
        let keys = self.names.partitions[&table.full_name()]
            .iter()
            .zip(&parent.properties.keys)
            .filter(|it| it.1.1.is_enforced);
        let indexes = keys.map(|(own, (theirs, _))| (self.part_oid(table, own), self.part_oid(parent, theirs)));
        [(oid_of_origin(table.origin), oid_of_origin(parent.origin))].into_iter().chain(indexes).collect()
    }

    pub(super) fn inheritance(&self, rows: &mut Rows) -> Result<()> {
        let mut pairs = self.all_partitions().flat_map(|(table, parent)| self.inherited(&table, &parent));
        pairs.try_for_each(|(own, theirs)| rows.add(&[&own, &theirs, &1, &false]))
    }

    /// From these rows of `pg_depend`, pg_dump learns to give a parent its keys before its partitions.
    pub(super) fn partition_dependencies(&self, rows: &mut Rows) -> Result<()> {
        for (table, parent) in self.all_partitions() {
            for (at, (own, theirs)) in self.inherited(&table, &parent).into_iter().enumerate() {
                rows.add(&[&PG_CLASS, &own, &PG_CLASS, &theirs, &0, &if at == 0 { 'a' } else { 'P' }])?;
            }
            let keys = self.names.partitions[&table.full_name()].iter().zip(&parent.properties.keys);
            for (own, (theirs, _)) in keys.filter(|it| it.1.1.kind != KeyKind::Index) {
                let oid =
                    |table: &Table, name: &String| self.names.constraints[&(oid_of_origin(table.origin), name.clone())];
                rows.add(&[&PG_CONSTRAINT, &oid(&table, own), &PG_CONSTRAINT, &oid(&parent, theirs), &0, &'P'])?;
            }
        }
        Ok(())
    }

    pub(super) fn partitioned_tables(&self, rows: &mut Rows) -> Result<()> {
        let is_default = |table: &Table| {
            table.properties.partition_bound.as_deref() == Some(&model::partitions::PartitionBound::Default)
        };
        let defaults =
            self.all_partitions().filter(|it| is_default(&it.0)).map(|(table, parent)| (parent.origin, table.origin));
        let defaults = std::collections::HashMap::<_, _>::from_iter(defaults);
        self.each_relation(|it| {
            let Some(scheme) = &it.properties.partitioned else { return Ok(()) };
            let strategy = if scheme.strategy == PartitionStrategy::Range { 'r' } else { 'l' };
            let default = defaults.get(&origin_of_oid(it.oid)).map_or(0, |&origin| oid_of_origin(origin));
            let (count, zeros) = (scheme.columns.len(), format!("{{{}}}", scheme.columns.iter().map(|_| 0).join(",")));
            rows.add(&[&it.oid, &strategy, &count, &default, &numbers(&scheme.columns), &zeros, &zeros, &NO_VALUE])
        })
    }

    /// For `pg_partition_ancestors`, or else for `pg_partition_tree`. Each starts with the table or index itself.
    pub(super) fn partition_kin(
        &self,
        is_upwards: bool,
        add: &mut dyn FnMut(&dyn Display, &dyn Display) -> Result<()>,
    ) -> Result<()> {
        let mut kin = std::collections::BTreeMap::new();
        self.each_relation(|it| {
            kin.extend(it.properties.partitioned.is_some().then(|| (it.oid, vec![it.oid])));
            Ok(())
        })?;
        for (own, theirs) in self.all_partitions().flat_map(|(table, parent)| self.inherited(&table, &parent)) {
            kin.entry(own).or_insert_with(|| vec![own]).extend(is_upwards.then_some(theirs));
            kin.entry(theirs).or_insert_with(|| vec![theirs]).extend((!is_upwards).then_some(own));
        }
        kin.iter().try_for_each(|(oid, all)| add(oid, &format!("{{{}}}", all.iter().join(","))))
    }

    /// For `pg_get_partkeydef`.
    pub(super) fn partition_keys(&self, add: &mut dyn FnMut(&dyn Display, &dyn Display) -> Result<()>) -> Result<()> {
        self.each_relation(|it| {
            let Some(scheme) = &it.properties.partitioned else { return Ok(()) };
            let strategy = if scheme.strategy == PartitionStrategy::Range { "RANGE" } else { "LIST" };
            add(
                &it.oid,
                &format!(
                    "{strategy} ({})",
                    scheme.columns.iter().map(|&at| quote_ident(&it.columns[at].name)).join(", ")
                ),
            )
        })
    }
}
