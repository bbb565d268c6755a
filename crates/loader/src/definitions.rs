//! Whether a backup's statements would work, and how to do without those that would not.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::SystemTime,
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use expression::Environment;
use model::{FullName, PUBLIC, Table, TableId, View};
use sql::{Parameters, Schema, Statement, SystemTable};

use crate::{
    explained,
    manifest::{Manifest, SavedTable},
    partitions::{self, LeftOutRows},
};

#[derive(Args)]
pub struct Without {
    /// Leave out this table or view, named as in SQL. It may be given many times
    #[arg(long = "without", value_name = "NAME")]
    names: Vec<String>,
    // With `names`, gets the tables through when a view cannot be saved or restored; there is no gain to measure. Off
    // because the result is incomplete. Use them when an error names such an object (journal 502).
    /// Leave out all views
    #[arg(long)]
    without_views: bool,
    // No gain to measure. Off because the result is incomplete. Turn it on to copy tables to a cluster with other users
    // (journal 1620).
    /// Leave out all roles, owners and grants
    #[arg(long)]
    without_rights: bool,
}

impl Without {
    pub fn names_any(&self) -> bool {
        !self.names.is_empty()
    }

    pub fn apply(&self, manifest: &mut Manifest) -> Result<LeftOutRows> {
        let all_partitions = partitions::all_in(manifest);
        for written in &self.names {
            let name = name_in(written)?;
            let before = manifest.tables.len() + manifest.views.len();
            manifest.tables.retain(|table| table.full_name() != name);
            manifest.views.retain(|view| made_by(view) != Some(&sql::quote_full_name(&name)));
            manifest
                .rights
                .iter_mut()
                .for_each(|all| all.objects.retain(|it| it.relation != sql::quote_full_name(&name)));
            ensure!(
                manifest.tables.len() + manifest.views.len() < before,
                "there is no table or view {name} to leave out"
            );
        }
        if self.without_views {
            leave_out_unfilled(&mut manifest.tables, &manifest.views);
            manifest.views.retain(|statement| sql::partition_of(statement).is_some());
            forget_rights_of_others(manifest);
        }
        manifest.rights.take_if(|_| self.without_rights);
        partitions::left_out_rows(&all_partitions, manifest)
    }
}

/// Keeps the rights of schemas, of the database, and of what the manifest still makes.
pub fn forget_rights_of_others(manifest: &mut Manifest) {
    let kept = BTreeSet::from_iter(manifest.statements().filter_map(|it| anything_made_by(it)).map(String::from));
    manifest
        .rights
        .iter_mut()
        .for_each(|all| all.objects.retain(|it| it.relation.is_empty() || kept.contains(&it.relation)));
}

/// Without its view, a materialized one becomes a table with its rows. One that was never filled would pass for empty.
pub fn leave_out_unfilled(tables: &mut Vec<SavedTable>, views: &[String]) {
    let is_unfilled = |view: &&String| {
        view.starts_with("CREATE PREBUILT")
            && sql::statements_in(view)
                .next()
                .is_some_and(|it| it.trim_end_matches(['\n', ';']).ends_with("\nWITH NO DATA"))
    };
    let unfilled = BTreeSet::from_iter(views.iter().filter(is_unfilled).filter_map(|it| made_by(it)));
    tables.retain(|table| !unfilled.contains(&*sql::quote_full_name(&table.full_name())));
}

pub fn name_in(written: &str) -> Result<FullName> {
    // A function is stored under its name and a pair of brackets.
    if let Some(function) = written.strip_suffix("()") {
        return name_in(function).map(|it| FullName::new(&it.schema, &format!("{}()", it.name)));
    }
    match &sql::names_in_list(&dots_as_commas(written)).map_err(explained)?[..] {
        [name] => Ok(FullName::public(name)),
        [schema, name] => Ok(FullName::new(schema, name)),
        _ => bail!("{written} is not the name of a table or a view"),
    }
}

fn dots_as_commas(name: &str) -> String {
    let parts =
        name.split('"').enumerate().map(|(at, part)| if at % 2 == 0 { part.replace('.', ",") } else { part.into() });
    parts.collect::<Vec<_>>().join("\"")
}

/// The table or view that a manifest's statement makes, in its quotes. The statement need not be sound beyond that.
fn made_by(statement: &str) -> Option<&str> {
    name_after(&["CREATE TABLE ", "CREATE VIEW ", "CREATE PREBUILT MATERIALIZED VIEW ", "CREATE FUNCTION "], statement)
}

/// As `made_by`, for types and sequences too.
pub fn anything_made_by(statement: &str) -> Option<&str> {
    made_by(statement).or_else(|| name_after(&["CREATE TYPE ", "CREATE SEQUENCE "], statement))
}

pub fn name_after<'a>(starts: &[&str], statement: &'a str) -> Option<&'a str> {
    let rest = starts.iter().find_map(|start| statement.strip_prefix(start))?;
    let mut is_quoted = false;
    let ends_name = |letter| {
        is_quoted ^= letter == '"';
        letter == ' ' && !is_quoted
    };
    rest.split(ends_name).next()
}

/// Says which object a failure is about, and the way around it. The object may be sound, as when a node has failed.
pub fn cannot_restore(statement: &str) -> String {
    let Some(name) = made_by(statement) else { return statement.into() };
    let quoted = name.replace('\'', "'\\''");
    format!("cannot restore {name} (only if it fails there every time, go on without it: --without '{quoted}')")
}

/// Binds every statement as a node would, and gives the tables in their order.
pub fn check(manifest: &Manifest) -> Result<Vec<Arc<Table>>> {
    bind_all(manifest, |statement, error| Err(error.context(cannot_restore(statement))))
}

/// The names of those that `set_broken_views_aside` has found, in their quotes.
pub fn broken_views(manifest: &Manifest) -> impl Iterator<Item = &str> {
    manifest.broken_views.iter().filter(|it| it.starts_with("CREATE VIEW ")).filter_map(|it| made_by(it))
}

/// As `check`, but a view that has stopped working must not keep the tables from being saved.
pub fn set_broken_views_aside(manifest: &mut Manifest) -> Result<()> {
    let mut broken = BTreeSet::new();
    bind_all(manifest, |statement, error| {
        let name = made_by(statement).with_context(|| cannot_restore(statement))?;
        let effect = "Its text is saved, but a restore will not make it";
        crate::report(std::io::stderr(), format_args!("warning: the view {name} is broken: {error:#}\n{effect}."));
        broken.insert(name.to_owned());
        Ok(())
    })?;
    let is_broken = |view: &mut String| made_by(view).is_some_and(|name| broken.contains(name));
    manifest.broken_views = manifest.views.extract_if(.., is_broken).collect();
    leave_out_unfilled(&mut manifest.tables, &manifest.broken_views);
    // The rows of a materialized view come back as a table, with its grants.
    manifest.tables.iter().for_each(|table| _ = broken.remove(&sql::quote_full_name(&table.full_name())));
    manifest.rights.iter_mut().for_each(|rights| rights.objects.retain(|it| !broken.contains(&it.relation)));
    Ok(())
}

fn bind_all(
    manifest: &Manifest,
    mut on_broken_view: impl FnMut(&str, anyhow::Error) -> Result<()>,
) -> Result<Vec<Arc<Table>>> {
    // Constants are computed when a view is bound, and may read the clock.
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64;
    let (mut made, environment) =
        (Made::default(), Environment { now, search_path: vec![PUBLIC.into()], ..Default::default() });
    manifest.before_views().try_for_each(|it| made.add(it, &environment).with_context(|| cannot_restore(it)))?;
    manifest.views.iter().try_for_each(|it| made.add(it, &environment).or_else(|error| on_broken_view(it, error)))?;
    manifest.rights.iter().try_for_each(|rights| rights.check())?;
    made.tables.retain(|table| table.properties.is_of_table());
    Ok(made.tables)
}

#[derive(Default)]
struct Made {
    schemas: BTreeSet<String>,
    /// A table's id is its position.
    tables: Vec<Arc<Table>>,
    positions: BTreeMap<FullName, usize>,
    views: BTreeMap<FullName, Arc<View>>,
    /// Only a node knows the columns of its own views. So those that read them, even through others, cannot be bound here.
    unbound: BTreeSet<String>,
    needs_a_node: Cell<bool>,
}

impl Made {
    fn add(&mut self, statement: &str, environment: &Environment) -> Result<()> {
        let parts = sql::parse(statement).map_err(explained)?;
        let (parsed, additions) = parts.split_first().context("it is not a statement")?;
        self.needs_a_node.set(false);
        match sql::bind(parsed, self, environment, Parameters::NONE).map(|bound| bound.statement) {
            Ok(Statement::CreateSchema { name, .. }) => drop(self.schemas.insert(name)),
            Ok(Statement::CreateTable { table, query: None, .. }) => {
                self.check_free(&table.full_name())?;
                self.positions.insert(table.full_name(), self.tables.len());
                let id = TableId(self.tables.len() as u32);
                self.tables.push(Arc::new(Table { id, origin: id, ..table }));
            }
            Ok(Statement::CreateView { view, .. }) => {
                self.check_free(&view.name)?;
                self.views.insert(view.name.clone(), view);
            }
            // Other definitions read only the table of a materialized view, and only the view of a partition.
            Ok(Statement::Steps { mut steps, .. }) if made_by(statement).is_some() => {
                if let Some(Statement::AlterTable(Some(parent))) = steps.pop()
                    && let Some(view) = parent.dependents.new_partition
                {
                    self.views.insert(view.name.clone(), view);
                }
            }
            Ok(_) => bail!("it makes no schema, table or view"),
            Err(_) if self.needs_a_node.get() => self.unbound.extend(made_by(statement).map(String::from)),
            Err(error) => return Err(explained(error)),
        }
        // No other definition depends on what these add.
        for parsed in additions.iter().filter(|it| !self.needs_a_node.get() && it.referenced_table().is_none()) {
            use Statement::{AlterTable, Annotate, AnnotateView, CommentOnSchema, Drawing, Steps};
            let addition = sql::bind(parsed, self, environment, Parameters::NONE).map_err(explained)?.statement;
            ensure!(
                matches!(
                    addition,
                    AlterTable(_)
                        | Annotate { .. }
                        | CommentOnSchema { .. }
                        | AnnotateView { .. }
                        | Drawing { .. }
                        | Steps { tag: "ALTER TABLE", .. }
                ),
                "it is more than one definition"
            );
            // It may let a serial column be NULL.
            if let AlterTable(Some(alteration)) = addition {
                self.tables[alteration.old.id.0 as usize] = Arc::new(alteration.new);
            }
        }
        Ok(())
    }

    fn check_free(&self, name: &FullName) -> Result<()> {
        ensure!(!self.positions.contains_key(name) && !self.views.contains_key(name), "{name} is in the backup twice");
        Ok(())
    }
}

impl Schema for Made {
    fn is_being_restored(&self) -> bool {
        true
    }

    fn has_schema(&self, name: &str) -> bool {
        name == PUBLIC || self.schemas.contains(name)
    }

    fn tables(&self) -> Box<dyn Iterator<Item = Arc<Table>> + '_> {
        Box::new(self.tables.iter().cloned())
    }

    fn views(&self) -> Box<dyn Iterator<Item = Arc<View>> + '_> {
        Box::new(self.views.values().cloned())
    }

    fn table(&self, name: &FullName) -> Option<Arc<Table>> {
        self.positions.get(name).map(|&at| self.tables[at].clone())
    }

    fn table_by_origin(&self, origin: TableId) -> Option<Arc<Table>> {
        self.tables.get(origin.0 as usize).cloned()
    }

    fn view(&self, name: &FullName) -> Option<Arc<View>> {
        self.needs_a_node.update(|needs| needs || self.unbound.contains(&sql::quote_full_name(name)));
        self.views.get(name).cloned()
    }

    fn system_table(&self, name: &FullName) -> Option<SystemTable> {
        self.needs_a_node.update(|needs| needs || name.schema == "shardline" || name.name == sql::ACTIVITY_VIEW);
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn broken_views_are_set_aside_with_their_readers_and_grants() {
        let views = [("broken", "SELECT 'a'::missing"), ("above", "TABLE broken"), ("sound", "SELECT 1")]
            .map(|(name, query)| format!("CREATE VIEW \"public\".\"{name}\" AS {query}"));
        let grants = serde_json::json!({"relation": "\"public\".\"above\"", "statements": ""});
        let manifest = serde_json::json!({
            "format": 1, "taken_at": "", "schemas": [], "tables": [], "views": views, "rights": {"roles": [], "objects": [grants]}
        });
        let mut manifest: Manifest = serde_json::from_value(manifest).unwrap();
        assert!(check(&manifest).is_err());
        set_broken_views_aside(&mut manifest).unwrap();
        assert_eq!((&manifest.broken_views[..], &manifest.views[..]), views.split_at(2));
        assert!(check(&manifest).is_ok() && manifest.rights.unwrap().objects.is_empty());
    }
}
