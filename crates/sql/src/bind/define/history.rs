//! CLONE and PURGE.

use std::collections::BTreeSet;

use model::{
    Error, FullName, Properties, Result, Right, Sequence, SqlState, Table, TableId, UniqueKey, acl::Privileges,
};

use super::{DefinitionBinder, fail, refuse};
use crate::{
    Cloning, Statement,
    bind::resolve::{Named, Then},
    parse::{HistoryCommand, KeyDefinition, Name, RelationKind, SequenceDefinition},
};

impl DefinitionBinder<'_, '_> {
    pub fn history_command(&mut self, command: &HistoryCommand) -> Result<Statement> {
        refuse(&[(self.schema.is_being_restored(), "CLONE, UNDROP or PURGE in a staged transaction")])?;
        match command {
            HistoryCommand::Clone { name, if_not_exists, lifetime, source, time } => {
                let name = self.resolver().new_table_name(name, *lifetime)?;
                let then = match time {
                    Some(time) => self.queries.table_as_of(source, time)?,
                    None => self.source_of_clone(source)?,
                };
                self.resolver().check_unrestricted(&then.today, "cloning")?;
                if *if_not_exists && (self.resolver().find(&name).is_some() || self.resolver().names_a_part(&name)) {
                    self.resolver().need_to_create_in(&name.schema);
                    return Ok(Statement::Steps { tag: "CREATE TABLE", steps: Vec::new() });
                }
                let table = self.defined_like(&then.definition, name, TableId::default())?;
                let (source, must_not_change, sequences, partitions) = (then.stored, time.is_some(), vec![], vec![]);
                Ok(Statement::Clone(Box::new(Cloning { source, table, must_not_change, sequences, partitions })))
            }
            HistoryCommand::Undrop(name) => self.undrop(name),
            HistoryCommand::Purge(names) => {
                let origins = names.iter().map(|name| match self.purged_by(name, false)? {
                    origins if origins.is_empty() => self.resolver().stored_relation(name).map(|_| origins),
                    origins => Ok(origins),
                });
                Ok(Statement::Purge(origins.collect::<Result<Vec<_>>>()?.concat()))
            }
            HistoryCommand::DropAndPurge { names, if_exists, cascade } => {
                let (mut origins, mut to_drop) = (Vec::new(), Vec::new());
                for name in names {
                    let purged = self.purged_by(name, true)?;
                    if purged.is_empty() || self.resolver().look_up(name).is_some() {
                        to_drop.push(name.clone());
                    }
                    origins.extend(purged);
                }
                let mut drop = self.drop(RelationKind::Table, &to_drop, *if_exists, *cascade)?;
                self.needs_of(&mut drop)?;
                let steps = vec![self.with_consequences(drop)?, Statement::Purge(origins)];
                Ok(Statement::Steps { tag: "DROP TABLE", steps })
            }
        }
    }

    fn source_of_clone(&mut self, name: &Name) -> Result<Then> {
        if matches!(self.resolver().look_up(name), Some((_, Named::View(_) | Named::System(_) | Named::Catalog(_)))) {
            return fail(SqlState::WRONG_OBJECT_TYPE, format!("\"{name}\" cannot be cloned: only a whole table can"));
        }
        let table = self.resolver().stored_relation(name)?;
        self.resolver().need(&table, Privileges::SELECT);
        self.queries.note_whole_read(&table);
        Ok(Then { stored: table.clone(), definition: table.clone(), today: table })
    }

    /// A new table that reads the segments of `source` as that does. It has no foreign keys, policies or partitions.
    /// If it has the same origin, its keys, hints and sequences have their old names, where those are still free.
    pub fn defined_like(&mut self, source: &Table, name: FullName, origin: TableId) -> Result<Table> {
        let theirs = source.properties.clone();
        let Properties { comments, defaults, checks, hidden, cluster_by, drawn_from, in_c, missing_values, .. } =
            theirs;
        let mut table = Table::new(TableId::default(), name, source.columns.clone(), source.distribution.clone());
        table.origin = origin;
        table.properties = Properties {
            comments,
            defaults,
            checks,
            hidden,
            cluster_by,
            drawn_from,
            in_c,
            missing_values,
            has_undeclared_distribution: source.properties.has_undeclared_distribution,
            ..Properties::default()
        };
        for (at, sequence) in &source.properties.drawn_from {
            let owner = self.schema.table_by_origin(sequence.origin);
            let is_there = owner.is_some_and(|it| it.properties.sequences.contains_key(&sequence.position));
            if !is_there && sequence.origin != origin {
                table.properties.drawn_from.remove(at);
                table.properties.defaults.remove(at);
            }
        }
        let old_name = |binder: &Self, table: &Table, name: &String| {
            (origin == source.origin).then(|| binder.index_name(table, Some(name.clone()), &[], "").ok()).flatten()
        };
        for (&at, sequence) in &source.properties.sequences {
            let (sequence, name) =
                (Sequence { counter: None, ..sequence.clone() }, old_name(self, &table, &source.sequence_name(at)));
            self.add_sequence(&mut table, at, &SequenceDefinition { sequence, name })?;
        }
        for (name, &UniqueKey { kind, ref columns, nulls_distinct, is_enforced, .. }) in &source.properties.keys {
            let columns = columns.iter().map(|&at| source.columns[at].name.clone()).collect();
            let name = old_name(self, &table, name);
            self.add_key(&mut table, &KeyDefinition { name, kind, columns, nulls_distinct, is_enforced })?;
        }
        for (name, hint) in &source.properties.indexes {
            let name = old_name(self, &table, name);
            self.add_index(&mut table, name, hint.clone())?;
        }
        self.record_needs(&mut table);
        let mut create =
            Statement::CreateTable { table, if_not_exists: false, query: None, on_commit: None, replaced: None };
        self.needs_of(&mut create)?;
        self.check_new_names(&mut create)?;
        match create {
            Statement::CreateTable { table, .. } => Ok(table),
            _ => Err(Error::internal("a clone is no new table")),
        }
    }

    /// The origins of the table with this name, and of the dropped ones that had it and were the role's own.
    /// A partition's rows are in the past states of its parent, and in its own from before its ATTACH.
    fn purged_by(&self, name: &Name, is_dropped_too: bool) -> Result<Vec<TableId>> {
        let resolver = self.resolver();
        let (mut origins, mut partitions, states) = (Vec::new(), Vec::new(), self.schema.past_states());
        for state in resolver.dropped_tables(name, &states)? {
            let Some((_, last)) = self.schema.past_tables(state.id) else { continue };
            let actor = self.schema.identity().map(|it| &it.actor);
            if actor.is_none_or(|it| it.role.right >= Right::Write || it.owns(&last.properties.acl())) {
                resolver.need(&last, None);
                origins.push(state.origin);
            }
        }
        if let Some(partition) = resolver.partition_named(name) {
            resolver.need(&partition.parent, None);
            origins.push(partition.parent.origin);
            partitions.push(partition.view);
        } else if let Some((_, Named::Table(table))) = resolver.look_up(name) {
            // A DROP has its own needs, which the owner of the schema meets too.
            if !is_dropped_too {
                resolver.need(&table, None);
            }
            origins.push(table.origin);
            partitions = resolver.partitions_of(&table);
        }
        let with_states = BTreeSet::from_iter(states.iter().map(|state| state.origin));
        origins.extend(partitions.iter().filter_map(|view| view.id).filter(|id| with_states.contains(id)));
        Ok(origins)
    }
}
