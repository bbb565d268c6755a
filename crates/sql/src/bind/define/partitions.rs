//! The statements that make and remove declared partitions.
//!
//! A partitioned table is an ordinary table with all of the rows, so its plans and writes are those of any other. A partition
//! is a view of the rows within its bound (journal 1821). Each change of the partitions alters the table, so two conflict.

use std::{collections::BTreeMap, sync::Arc};

use expression::Constraint;
use itertools::Itertools;
use model::{
    Error, Expr, FullName, Properties, Result, SqlState, Table, TableId, UniqueKey, View, ViewSource,
    acl::Kind,
    dependencies::Reference,
    foreign_keys::ForeignKey,
    history::KeptPartition,
    interrupt,
    logical::{Logical, Source},
    partitions::{PartitionBound, PartitionEvent, PartitionScheme, PartitionStrategy, PartitionUse},
};

use super::{
    DefinitionBinder,
    create_table::positions,
    fail,
    policies::{follow_columns, kept_as_partition, kept_when_detached},
    refuse,
};
use crate::{
    Alteration, Dependents, OldRows, Statement,
    bind::{
        describe::grouped_keys,
        query::QueryBinder,
        resolve::{Partition, condition, partition_query, positions_in_parent, scheme_of},
        write::WriteBinder,
    },
    lower::tree,
    parse::{self, Action, Contents, Name, PartitionCommand, Syntax, parse},
    quote_full_name,
};

/// What a partition's view does not take from the parent.
struct Outline {
    id: Option<TableId>,
    name: FullName,
    /// The parent's positions of the columns that come first.
    order: Vec<usize>,
    properties: Properties,
}

impl DefinitionBinder<'_, '_> {
    pub fn partition_command(&mut self, command: &PartitionCommand) -> Result<Statement> {
        let (tag, steps) = match command {
            PartitionCommand::Create { name, if_not_exists, parent, columns, bound } => {
                let name = self.resolver().new_name(name)?;
                self.resolver().check_permanent_schema(&name.schema, "a partition in")?;
                self.resolver().need_to_create_in(&name.schema);
                let steps = match self.resolver().find(&name) {
                    None => self.create_partition(name, self.resolver().table(parent)?, columns, bound)?,
                    Some(_) if *if_not_exists => Vec::new(),
                    Some(_) => return fail(SqlState::DUPLICATE_TABLE, format!("relation \"{name}\" already exists")),
                };
                ("CREATE TABLE", steps)
            }
            PartitionCommand::Attach { name, parent, bound } => {
                ("ALTER TABLE", self.attach_partition(name, self.resolver().table(parent)?, bound)?)
            }
            PartitionCommand::Detach { name, parent } => {
                let parent = self.resolver().table(parent)?;
                let missing = self.do_without_partition(name, &parent);
                ("ALTER TABLE", missing.map_or_else(|| self.detach_partition(name, &parent), Ok)?)
            }
            PartitionCommand::Inherit { .. } => return Err(model::Error::unsupported("INHERITS in CREATE TABLE")),
            PartitionCommand::Miss { name, parents, inherits } => {
                let parents = parents.iter().filter_map(|parent| self.resolver().table(parent).ok());
                let parents = parents.filter(|parent| *inherits || parent.properties.partitioned.is_some());
                ("ALTER TABLE", parents.flat_map(|parent| self.miss_partition(name, parent)).collect())
            }
            PartitionCommand::AttachIndex => ("ALTER INDEX", Vec::new()),
        };
        Ok(Statement::Steps { tag, steps })
    }

    fn create_partition(
        &mut self,
        name: FullName,
        old: Arc<Table>,
        columns: &[String],
        bound: &PartitionBound,
    ) -> Result<Vec<Statement>> {
        let acl = self.acl_of_new(Kind::Table, Some(&name.schema), None);
        let validates = scheme_of(&old)?.has_default() && !self.schema.is_being_restored();
        // In PostgreSQL the list says nothing of the order.
        let order = positions(&old, columns, "PARTITION OF")?;
        let order = if self.schema.is_being_restored() { order } else { Vec::new() };
        let outline = Outline { id: None, name, order, properties: Properties { acl, ..Default::default() } };
        let (mut alteration, partition) = self.add_bound(old, outline, bound, validates)?;
        alteration.dependents.new_partition = Some(partition.view);
        Ok(vec![Statement::AlterTable(Some(alteration.into()))])
    }

    /// The table's rows are copied into its new parent.
    fn attach_partition(&mut self, name: &Name, old: Arc<Table>, bound: &PartitionBound) -> Result<Vec<Statement>> {
        if self.resolver().partition_named(name).is_some() {
            return fail(SqlState::WRONG_OBJECT_TYPE, format!("\"{}\" is already a partition", name.name));
        }
        let table = self.resolver().table(name)?;
        scheme_of(&old)?;
        let order = check_attachable(&table, &old)?;
        // Builds from before cluster version 4 would write to the partition in its parent's order.
        let is_too_new = !order.is_sorted() && !self.schema.records_needs();
        refuse(&[(is_too_new, "a partition with its own order of columns, before all nodes are upgraded,")])?;
        self.resolver().need(&table, None);
        refuse(&[(!table.properties.acl().columns.is_empty(), "attaching a table with privileges on single columns")])?;
        let place = |column: usize| table.visible().position(|(at, _)| at == column);
        let comments = table.properties.comments.iter().map(|(on, text)| (on.and_then(place), text.clone())).collect();
        let kept = Properties {
            acl: table.properties.acl.clone(),
            row_security: kept_as_partition(&table, &old),
            comments,
            ..Default::default()
        };
        let id = self.schema.has_view_ids().then_some(table.origin);
        let outline = Outline { id, name: table.full_name(), order, properties: kept };
        let (alteration, partition) = self.add_bound(old, outline, bound, true)?;
        let mut steps = vec![Statement::AlterTable(Some(alteration.into()))];
        let (view, parent) = (partition.view.clone(), partition.parent.clone());
        let [into, from] = [&parent, &table].map(|it| quote_full_name(&it.full_name()));
        let sql = format!("INSERT INTO {into} OVERRIDING SYSTEM VALUE SELECT * FROM {from}");
        steps.push(self.step(&sql, |binder, syntax| {
            let Syntax::Insert(insert) = syntax else { unreachable!("the text is an INSERT") };
            WriteBinder::through(binder, partition).insert_into(parent, insert)
        })?);
        let cascade = self.replacing(vec![table.clone()], Vec::new(), true)?;
        let is_needed = matches!(cascade, Statement::Drop { dependents, .. } if !dependents.tables.is_empty());
        refuse(&[(is_needed, "attaching a table that another table's definition needs")])?;
        let readers = self.readers_of_partition(&table);
        steps.push(match &readers[..] {
            [] => self.replacing(vec![table], Vec::new(), false).map_err(has_dependents)?,
            _ => Statement::Drop {
                tag: "",
                views: vec![],
                tables: vec![table],
                dependents: Default::default(),
                schemas: vec![],
            },
        });
        steps.push(Statement::CreateView { view, or_replace: false });
        steps.extend(readers.into_iter().map(|view| Statement::CreateView { view, or_replace: true }));
        Ok(steps)
    }

    /// The views that read the table, as they would read the partition that it becomes. A dump makes them before it attaches.
    /// None if anything needs what only a table has: a sample, or a key.
    fn readers_of_partition(&self, table: &Table) -> Vec<Arc<View>> {
        let is_read = |source: &ViewSource| source.table == Some(table.origin);
        let mut readers = self.schema.views_referring([Reference::Id(table.origin)].into()).collect_vec();
        let needs_table = |view: &Arc<View>| {
            view.sql.to_ascii_lowercase().contains("tablesample")
                || grouped_keys(view, self.schema, &self.queries.environment)
                    .iter()
                    .any(|key| key.origin() == table.origin)
        };
        let references =
            |other: Arc<Table>| other.properties.foreign_keys.values().any(|it| it.table == Some(table.origin));
        if readers.is_empty() || readers.iter().any(needs_table) || self.schema.tables().any(references) {
            return Vec::new();
        }
        for view in readers.iter_mut().map(Arc::make_mut) {
            for at in view.sources.iter().positions(is_read).collect_vec() {
                let source = &mut view.sources[at];
                source.columns =
                    table.visible().filter_map(|(position, _)| source.columns.get(position).cloned()).collect();
                if !self.schema.has_view_ids() {
                    source.table = None;
                    view.redirect(at, table.full_name());
                }
            }
        }
        readers
    }

    /// All but the making of the partition's view. With `validates`, it fails if rows lie within the bound already.
    fn add_bound(
        &mut self,
        old: Arc<Table>,
        mut outline: Outline,
        written: &PartitionBound,
        validates: bool,
    ) -> Result<(Alteration, Partition)> {
        let (bound, mut new) = (self.new_bound(&old, &outline.name.name, written)?, Table::clone(&old));
        new.properties.partitioned.iter_mut().for_each(|scheme| Arc::make_mut(scheme).bounds.push(bound.clone()));
        if scheme_of(&old)?.has_default() {
            self.resolver().note_partition_use(&old, PartitionUse::Causes(PartitionEvent::SplitOff(bound.clone())));
        }
        let rows = if validates { self.none_within(&old, &bound)? } else { OldRows::Keep };
        new.properties.missing_partitions.remove(&outline.name);
        outline.properties.partition_bound = Some(bound.clone().into());
        let view = view_of(&new, outline)?;
        Ok((self.repartition(old, new.clone(), rows)?, Partition { view, parent: new.into(), bound }))
    }

    fn none_within(&self, table: &Arc<Table>, bound: &PartitionBound) -> Result<OldRows> {
        let mut binder = self.queries.apart();
        binder.resolver.note_enums(&table.columns);
        let row = binder.row_of(table, &table.name);
        let (columns, is_within) =
            (table.visible().map(|(at, _)| (at, row[at])), binder.is_within(table, Some(bound), &row)?);
        let scan = Logical::Scan {
            source: Source::Table(table.clone()),
            alias: table.name.clone(),
            columns: columns.collect(),
        };
        let message = format!("relation \"{}\" has rows within the new partition's bound already", table.name);
        let never = expression::checked(Expr::FALSE, Constraint::Check, vec![(tree::not(is_within.clone()), message)]);
        let mut plan = tree::filter(scan, [is_within]);
        let never = binder.compute(&mut plan, vec![never])?;
        binder.builder.finish(tree::filter(plan, [never[0].into()]), never, Vec::new()).map(OldRows::Validate)
    }

    fn repartition(&self, old: Arc<Table>, new: Table, rows: OldRows) -> Result<Alteration> {
        self.resolver().need(&old, None);
        // The text of a default partition without an id has the others' bounds.
        let has_text = scheme_of(&new)?.has_default() && !self.schema.has_view_ids();
        let default = has_text.then(|| self.resolver().partitions_of(&new)).into_iter().flatten();
        let default = default.filter(|it| it.properties.partition_bound.as_deref() == Some(&PartitionBound::Default));
        let dependents = Dependents { partitions: following(default, &new)?, ..Default::default() };
        Ok(Alteration { tag: "", old, new, rows, dependents })
    }

    /// Those of the table's partitions that change with its new name or columns.
    pub fn partitions_following(&self, old: &Table, new: &Table) -> Result<Vec<Arc<View>>> {
        let is_due = !new.is_called(&old.full_name()) || new.columns != old.columns;
        following(is_due.then(|| self.resolver().partitions_of(new)).into_iter().flatten(), new)
    }

    fn detach_partition(&mut self, name: &Name, parent: &Table) -> Result<Vec<Statement>> {
        let Some(partition) = self.resolver().partition_named(name).filter(|it| it.parent.origin == parent.origin)
        else {
            let message = format!("relation \"{name}\" is not a partition of relation \"{}\"", parent.name);
            return fail(SqlState::UNDEFINED_TABLE, message);
        };
        let own = quote_full_name(&partition.view.name);
        let like =
            format!("CREATE TABLE {own} (LIKE {own} INCLUDING DEFAULTS INCLUDING CONSTRAINTS INCLUDING INDEXES)");
        let Statement::CreateTable { mut table, .. } =
            self.step(&like, |binder, syntax| DefinitionBinder::new(binder).statement(syntax))?
        else {
            unreachable!("the text makes a table")
        };
        table.properties.acl.clone_from(&partition.view.properties.acl);
        table.properties.row_security = kept_when_detached(&table, &partition);
        table.properties.comments.clone_from(&partition.view.properties.comments);
        table.properties.foreign_keys = partition.foreign_keys();
        self.record_needs(&mut table);
        let recounts = self.recounted(None, &table);
        let query = self.step(&self.resolver().query_of(&partition.view)?, |binder, syntax| {
            let Syntax::Query(query) = syntax else { unreachable!("the text is a query") };
            let rows = binder.query(query)?;
            WriteBinder::new(binder).finish_new_rows(&table, rows)
        })?;
        // Its readers go on by its id. But under row policies, the table could show them rows that the partition hides.
        let is_policed = table.properties.row_security.is_some();
        let (views, tables, dependents, schemas) =
            (vec![partition.view.name.clone()], vec![], Default::default(), vec![]);
        let drop = match partition.view.id {
            Some(_) if !is_policed => Statement::Drop { tag: "", views, tables, dependents, schemas },
            _ => self.replacing(tables, views, false).map_err(has_dependents)?,
        };
        table.origin = partition.view.id.unwrap_or_default();
        let create =
            Statement::CreateTable { table, if_not_exists: false, query: Some(query), on_commit: None, replaced: None };
        // A key that references the parent changes the parent's count.
        let recounted_parent = recounts.iter().find_map(|step| match step {
            Statement::Annotate { tables, .. } => tables.iter().find(|(old, _)| old.origin == parent.origin),
            _ => None,
        });
        let parent = recounted_parent.map_or(partition.parent, |(_, new)| Arc::new(new.clone()));
        Ok([vec![drop, create], recounts, self.remove_partitions(vec![Partition { parent, ..partition }])?].concat())
    }

    /// What must precede a DROP of these views and tables, since a partition takes its rows with it.
    pub fn before_dropping(&self, views: &[FullName], tables: &[Arc<Table>]) -> Result<Vec<Statement>> {
        let partitions = views.iter().filter_map(|name| self.resolver().as_partition(self.schema.view(name)?));
        let alone = partitions.filter(|it| tables.iter().all(|table| table.origin != it.parent.origin));
        let by_parent = alone.into_group_map_by(|partition| partition.parent.origin).into_values();
        by_parent
            .sorted_by_key(|all| all[0].parent.origin)
            .map(|all| self.remove_partitions(all))
            .flatten_ok()
            .collect()
    }

    /// Their rows and their bounds, from the one table that they belong to.
    fn remove_partitions(&self, partitions: Vec<Partition>) -> Result<Vec<Statement>> {
        let (old, mut new) = (partitions[0].parent.clone(), Table::clone(&partitions[0].parent));
        let stays = |bound: &PartitionBound| partitions.iter().all(|partition| partition.bound != *bound);
        new.properties.partitioned.iter_mut().for_each(|scheme| Arc::make_mut(scheme).bounds.retain(stays));
        let mut steps: Vec<_> = partitions.iter().map(|partition| self.emptying(partition)).try_collect()?;
        self.resolver().note_partition_use(&old, PartitionUse::Causes(PartitionEvent::Removed));
        // The commit of a validation fails if others have written meanwhile. Their rows might be in no partition.
        let rows = self.none_within(&old, &partitions[0].bound)?;
        steps.push(Statement::AlterTable(Some(self.repartition(old, new, rows)?.into())));
        Ok(steps)
    }

    pub fn emptying(&self, Partition { view, parent, .. }: &Partition) -> Result<Statement> {
        self.resolver().check_unrestricted(parent, "emptying a partition of")?;
        self.step(&format!("DELETE FROM {}", quote_full_name(&view.name)), |binder, syntax| {
            WriteBinder::new(binder).statement(syntax)
        })
    }

    /// Binds a part of the statement from text of our own. The caller asks for the privileges.
    fn step<T>(&self, sql: &str, bind: impl FnOnce(&mut QueryBinder, &Syntax) -> Result<T>) -> Result<T> {
        let mut binder = self.queries.apart();
        binder.resolver.moves_rows = true;
        bind(&mut binder, parse(sql)?[0].syntax())
    }

    pub fn partition_by(
        &self,
        table: &mut Table,
        (strategy, names): &(PartitionStrategy, Vec<String>),
        contents: &Contents,
    ) -> Result<()> {
        let is_temporary = model::temporary::is_temporary(&table.schema);
        refuse(&[(is_temporary || matches!(contents, Contents::Query { .. }), "PARTITION BY for such a table")])?;
        let columns = positions(table, names, "PARTITION BY")?;
        columns.iter().try_for_each(|&at| expression::require_order(table.columns[at].ty))?;
        if *strategy == PartitionStrategy::List && columns.len() > 1 {
            return fail(SqlState::INVALID_OBJECT_DEFINITION, "a list partition key has only one column");
        }
        table.properties.partitioned =
            Some(PartitionScheme { strategy: *strategy, columns, bounds: Vec::new() }.into());
        Ok(())
    }

    /// For a column that is to be dropped or retyped. Views find the columns of a partition by their places.
    pub fn check_partitions_can_follow(&self, table: &Table, position: usize) -> Result<()> {
        let Some(scheme) = &table.properties.partitioned else { return Ok(()) };
        if scheme.columns.contains(&position) {
            let message = format!("column \"{}\" is part of the partition key", table.columns[position].name);
            return fail(SqlState::INVALID_TABLE_DEFINITION, message);
        }
        let partitions = self.resolver().partitions_of(table);
        let is_read =
            self.schema.views_referring(partitions.iter().map(|it| it.reference()).collect()).next().is_some();
        let has_comments = partitions.iter().any(|it| it.properties.comments.keys().any(Option::is_some));
        refuse(&[
            (is_read, "dropping or retyping a column while a view reads one of the partitions"),
            (has_comments, "dropping or retyping a column while a partition's column has a comment"),
        ])
    }
}

impl Partition {
    /// The parent's, as a table with the partition's columns has them.
    fn foreign_keys(&self) -> BTreeMap<String, ForeignKey> {
        let (mut keys, order) = (self.parent.properties.foreign_keys.clone(), positions_in_parent(&self.view));
        for key in keys.values_mut() {
            key.table.get_or_insert(self.parent.origin);
            key.columns = key.columns.iter().filter_map(|at| order.iter().position(|own| own == at)).collect();
        }
        keys
    }

    /// Whether the action adds a key that the parent has, as a dump does for each partition.
    pub fn has_already(&self, action: &Action) -> bool {
        let Action::AddConstraint(parse::Constraint::Key(wanted)) = action else { return false };
        self.parent.properties.enforced_keys().any(|(_, key)| {
            let columns = key.columns.iter().map(|&at| &self.parent.columns[at].name);
            (key.kind, key.nulls_distinct) == (wanted.kind, wanted.nulls_distinct) && columns.eq(&wanted.columns)
        })
    }
}

/// Those of the partitions that change with their parent, as they become.
fn following(partitions: impl Iterator<Item = Arc<View>>, parent: &Table) -> Result<Vec<Arc<View>>> {
    let mut changed = Vec::new();
    for old in partitions.inspect(|_| interrupt::poll()) {
        let (name, properties) = (old.name.clone(), old.properties.clone());
        let mut view = view_of(parent, Outline { id: old.id, name, order: positions_in_parent(&old), properties })?;
        if old.properties.row_security.is_some() {
            follow_columns(&old, Arc::make_mut(&mut view), parent)?;
        }
        changed.extend((view != old).then_some(view));
    }
    Ok(changed)
}

/// A partition of a table that is brought back. It has no id yet.
pub fn view_like(parent: &Table, KeptPartition { name, columns, properties }: KeptPartition) -> Result<Arc<View>> {
    view_of(parent, Outline { id: None, name, order: positions(parent, &columns, "a partition")?, properties })
}

fn view_of(parent: &Table, Outline { id, name, order, properties }: Outline) -> Result<Arc<View>> {
    let order = order.into_iter().chain(0..parent.columns.len()).unique();
    let shown = order.filter(|at| !parent.properties.hidden.contains(at));
    let mut columns = shown.map(|at| parent.columns[at].clone()).collect_vec();
    columns.iter_mut().for_each(|column| column.not_null = false);
    let sql = match id {
        Some(_) => String::new(),
        None => {
            partition_query(&columns, &parent.full_name(), &condition(parent, properties.partition_bound.as_deref())?)
        }
    };
    let known = parent.columns.iter().map(|column| column.name.clone()).collect();
    let source =
        ViewSource { name: parent.full_name(), is_qualified: true, table: Some(parent.origin), columns: known };
    Ok(Arc::new(View { id, name, sql, columns, sources: vec![source], written: None, properties }))
}

/// A partition has only what its parent has, so whatever else the table has would be lost. Gives the parent's positions of
/// the table's columns.
fn check_attachable(table: &Table, parent: &Table) -> Result<Vec<usize>> {
    if model::temporary::is_temporary(&table.schema) {
        let message =
            format!("cannot attach a temporary relation as partition of permanent relation \"{}\"", parent.name);
        return fail(SqlState::WRONG_OBJECT_TYPE, message);
    }
    let twin = |(at, own)| parent.visible().find(|(_, column)| *column == own).map(|(there, _)| (at, there));
    let pairs = table.visible().filter_map(twin).collect_vec();
    if [table, parent].iter().any(|it| it.visible().count() != pairs.len()) {
        let message = format!("table \"{}\" does not have the columns of \"{}\"", table.name, parent.name);
        return Err(Error::new(SqlState::DATATYPE_MISMATCH, message)
            .with_detail("Their names, types and NOT NULL must be the same."));
    }
    let (own, theirs) = (&table.properties, &parent.properties);
    if let Some(&(at, _)) = pairs.iter().find(|(at, there)| own.in_c.contains(at) != theirs.in_c.contains(there)) {
        let column = &table.columns[at].name;
        let message = format!("child table \"{}\" has different collation for column \"{column}\"", table.name);
        return fail(SqlState::COLLATION_MISMATCH, message);
    }
    // A dump gives the parent the default of a serial column only later.
    let has_own_default = |at, there| match own.drawn_from.get(&at) {
        Some(sequence) if theirs.owned_sequences.get(&sequence.origin) == Some(&there) => false,
        Some(sequence) if (sequence.origin, sequence.position) == (parent.origin, there) => false,
        _ => own.defaults.get(&at).is_some_and(|own| theirs.defaults.get(&there).is_none_or(|it| it.sql != own.sql)),
    };
    let names = |table: &Table, key: &UniqueKey| {
        (key.columns.iter().map(|&at| table.columns[at].name.clone()).collect_vec(), key.nulls_distinct)
    };
    let is_own_key = |key| theirs.enforced_keys().all(|(_, other)| names(parent, other) != names(table, key));
    let is_own_check = |sql: &String| theirs.checks.values().all(|other| other.condition.sql != *sql);
    let in_parent = |at: &usize| pairs.iter().find(|(own, _)| own == at).map(|&(_, there)| there);
    let is_own_foreign_key = |key: &ForeignKey| {
        let columns = key.columns.iter().filter_map(in_parent).collect();
        let table = key.table.filter(|&origin| origin != parent.origin);
        !theirs.foreign_keys.values().contains(&ForeignKey { columns, table, ..key.clone() })
    };
    let extras = [
        (own.partitioned.is_some(), "partitions"),
        (own.sequences.len() + own.owned_sequences.len() > 0, "a sequence"),
        (own.acting_references > 0, "a foreign key's action"),
        (own.foreign_keys.values().any(is_own_foreign_key), "a foreign key"),
        (pairs.iter().any(|&(at, there)| has_own_default(at, there)), "a default"),
        (own.checks.values().any(|check| is_own_check(&check.condition.sql)), "a CHECK"),
        (own.enforced_keys().any(|(_, key)| is_own_key(key)), "a key"),
    ];
    match extras.iter().find(|(is_present, _)| *is_present) {
        Some((_, extra)) => Err(Error::unsupported(format!("a partition with {extra} of its own"))),
        None => Ok(pairs.into_iter().map(|(_, there)| there).collect()),
    }
}

fn has_dependents(error: Error) -> Error {
    Error::unsupported("attaching or detaching a table that a view reads")
        .with_detail(error.detail.clone().unwrap_or_default())
}

/// Keys contain the partition key, as in PostgreSQL, so that the rows of a conflict are in one partition.
pub fn check_partition_key(table: &Table) -> Result<()> {
    let Some(scheme) = &table.properties.partitioned else { return Ok(()) };
    let lacks_one = |(_, key): (_, &UniqueKey)| scheme.columns.iter().any(|at| !key.columns.contains(at));
    refuse(&[(table.properties.enforced_keys().any(lacks_one), "a key that lacks a column of the partition key")])
}
