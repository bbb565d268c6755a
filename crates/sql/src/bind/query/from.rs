//! The items of FROM: tables, views, WITH queries, subqueries and functions.

use itertools::izip;
use model::{
    Error, Expr, Result, SqlState,
    logical::{JoinKind, Logical},
};
use sqlparser::ast;

use super::{
    QueryBinder, Rows,
    column_rights::withheld,
    fail,
    function::{arguments, built_in},
    json::RECORD_FUNCTIONS,
    open::Purpose,
    refuse,
    row_order::RowOrder,
    scope::{Clause, Field, Scope},
    sql_functions::is_no_built_in,
};
use crate::{
    bind::resolve::Named,
    lower::tree,
    parse::{Name, identifier},
};

pub struct Relation {
    pub plan: Logical,
    pub scope: Scope,
    pub order: RowOrder,
}

/// What an aggregate hears if it reads the tables to its left.
pub const IN_FROM: Clause = Clause::Plain("the FROM clause of their own query level");

impl QueryBinder<'_> {
    pub fn tables(&mut self, items: &[ast::TableWithJoins]) -> Result<Relation> {
        let mut all = Relation { plan: tree::unit(), scope: Scope::default(), order: RowOrder::default() };
        for (at, item) in items.iter().enumerate() {
            let next = self.joins(item, &all.scope)?;
            all.plan = self.builder.lateral(JoinKind::Inner, all.plan, next.plan, Expr::TRUE)?;
            all.scope.append(next.scope)?;
            all.order = if at == 0 { next.order } else { all.order.joined(next.order) };
        }
        Ok(all)
    }

    /// `to_left` is what a LATERAL item can see.
    pub fn table_factor(&mut self, factor: &ast::TableFactor, to_left: &Scope) -> Result<Relation> {
        self.builder.count_relation()?;
        match factor {
            ast::TableFactor::Table {
                name,
                alias,
                args,
                with_hints,
                version,
                with_ordinality,
                partitions,
                json_path,
                sample,
                index_hints,
            } => {
                refuse(&[
                    (sample.is_some() && args.is_some(), "TABLESAMPLE of a function"),
                    (*with_ordinality && args.is_none(), "WITH ORDINALITY of a table"),
                    (!with_hints.is_empty() || !index_hints.is_empty(), "a hint on a table"),
                    (version.is_some() && args.is_some(), "FOR SYSTEM_TIME of a function"),
                    (!partitions.is_empty() || json_path.is_some(), "reading part of a table"),
                ])?;
                match args {
                    None if let Some(version) = version => {
                        self.past_relation(name, version, alias).and_then(|relation| self.sampled(relation, sample))
                    }
                    None => self.named_relation(name, alias).and_then(|relation| self.sampled(relation, sample)),
                    Some(ast::TableFunctionArgs { args, settings: _ }) => {
                        self.table_function(name, args, *with_ordinality, alias, to_left)
                    }
                }
            }
            ast::TableFactor::Function { lateral: _, name, args, with_ordinality, alias } => {
                self.table_function(name, args, *with_ordinality, alias, to_left)
            }
            ast::TableFactor::UNNEST {
                alias,
                array_exprs,
                with_offset: false,
                with_offset_alias: _,
                with_ordinality,
            } => {
                let args = self.within(to_left.clone(), IN_FROM, |binder| binder.exprs(array_exprs))?;
                let name = ast::ObjectName::from(vec![ast::Ident::new("unnest")]);
                if self.has_namesake(&name)
                    && !args.iter().all(|arg| arg.ty().is_array())
                    && let Some(relation) = self.rows_of_sql_function(&name, args.clone(), *with_ordinality, alias)?
                {
                    return Ok(relation);
                }
                self.set_function("unnest", args, *with_ordinality, alias)
            }
            ast::TableFactor::Derived { alias: None, .. } => {
                Err(Error::new(SqlState::SYNTAX_ERROR, "subquery in FROM must have an alias")
                    .with_hint("For example, FROM (SELECT ...) AS name."))
            }
            ast::TableFactor::Derived { lateral, subquery, alias, sample } => {
                refuse(&[(sample.is_some(), "TABLESAMPLE")])?;
                let visible = if *lateral { to_left.clone() } else { Scope::default() };
                self.pass_lock_on(&alias.as_ref().map(|alias| identifier(&alias.name)).unwrap_or_default());
                let rows = self.within(visible, IN_FROM, |binder| binder.query(subquery))?;
                self.relation(rows, "", alias)
            }
            ast::TableFactor::NestedJoin { table_with_joins, alias } => {
                let mut joined = self.joins(table_with_joins, to_left)?;
                if let Some(alias) = alias {
                    self.apply_column_aliases(&mut joined.scope.fields, alias)?;
                    joined.scope = Scope::of_table(identifier(&alias.name), joined.scope.fields);
                }
                Ok(joined)
            }
            ast::TableFactor::Pivot { .. } => self.pivot(factor, to_left),
            other => Err(Error::unsupported(format!("{other} in FROM"))),
        }
    }

    fn named_relation(&mut self, written: &ast::ObjectName, alias: &Option<ast::TableAlias>) -> Result<Relation> {
        let name = &Name::new(written)?;
        let label = alias.as_ref().map_or_else(|| name.name.clone(), |alias| identifier(&alias.name));
        let cte = self.ctes.iter().rposition(|(own, ..)| *own == name.name && name.schema.is_none());
        self.named_ctes.extend(cte);
        if let Some(&(_, Rows { ref plan, ref outputs, ref order }, number)) = cte.map(|at| &self.ctes[at]) {
            let (plan, renaming) = self.builder.copy(plan)?;
            let outputs = outputs.iter().map(|(name, expr)| (name.clone(), tree::renamed(expr, &renaming))).collect();
            let order = order.renamed(&renaming);
            number.into_iter().for_each(|number| self.read_with_query(number));
            return self.relation(Rows { plan, outputs, order }, &name.name, alias);
        }
        if let Some(relation) = self.table_of_lake(name, alias)? {
            return Ok(relation);
        }
        let (source, named) = self.resolver.source_or_sequence(name)?;
        let need = self.need_to_scan(&named);
        self.need_to_lock(&named, &label);
        self.note_source(&named);
        self.respell(written, alias.as_ref(), &source, &named);
        let visible = named.visible_columns();
        let known = visible.iter().filter(|(at, _)| *at < source.columns.len()).count();
        let names = Vec::from_iter(visible.iter().map(|(_, own)| own.name.clone()));
        let positions = Vec::from_iter(visible.iter().map(|(at, _)| *at));
        let mut fields_for = |columns: &[model::TableColumn]| -> Vec<_> {
            let field = |(name, own): (&String, &model::TableColumn)| Field {
                name: name.clone(),
                column: self.builder.names.column(format!("{label}.{name}"), own.ty),
            };
            let added = columns.iter().skip(source.columns.len()).map(|own| &own.name);
            izip!(source.columns.iter().chain(added), columns).map(field).collect()
        };
        let primary_key = named
            .properties()
            .enforced_keys()
            .next()
            .filter(|it| it.1.kind == model::KeyKind::Primary && matches!(named, Named::Table(_)))
            .map(|it| it.1.columns.clone());
        let mut relation = match named {
            Named::Table(table) => {
                self.note_if_incomplete(&table);
                let (plan, fields) = self.open(table, &label, Purpose::Present(&need, &source.columns))?;
                self.labelled(plan, fields, label, alias)?
            }
            Named::System(mut table) => {
                let fields = fields_for(&table.columns);
                self.note_declared(fields.iter().map(|field| field.column));
                table.rows.iter_mut().for_each(|row| row.truncate(fields.len()));
                let columns = fields.iter().map(|field| field.column).collect();
                self.labelled(Logical::Values { columns, rows: table.rows }, fields, label, alias)?
            }
            Named::Catalog(relation) => {
                let only = self.wanted_relation(&label);
                let rows = self.catalog_relation(relation, only)?;
                self.relation(rows, &name.name, alias).map(|bound| self.with_tableoid(bound, relation))?
            }
            Named::View(view) if self.is_outlining => {
                let fields = fields_for(&view.columns);
                let columns = fields.iter().map(|field| field.column).collect();
                self.labelled(Logical::Values { columns, rows: Vec::new() }, fields, label, alias)?
            }
            Named::View(view) => {
                self.pass_lock_on(&label);
                let mut rows = self.view(view)?;
                // A partition's columns may have been renamed since this text was written.
                izip!(&mut rows.outputs, &source.columns).for_each(|((now, _), then)| now.clone_from(then));
                for (_, (_, value)) in rows.outputs.iter_mut().enumerate().filter(|it| !self.may_scan(&need, it.0)) {
                    *value = withheld(value.ty(), &name.name);
                }
                self.relation(rows, &name.name, alias)?
            }
        };
        self.need_to_name(need, &positions, &relation.scope.fields);
        let Scope { fields, tables } = &mut relation.scope;
        tables[0].row = izip!(names, &*fields).map(|(name, field)| Field { name, ..*field }).collect();
        [fields, &mut tables[0].fields].into_iter().for_each(|fields| fields.truncate(known));
        relation.scope.tables[0].schema = alias.is_none().then_some(source.name.schema);
        if let (Some(key), Some(origin)) = (primary_key, source.table) {
            let item = &mut relation.scope.tables[0];
            let column = |at: &usize| positions.iter().position(|own| own == at).map(|place| item.row[place].column);
            item.primary_key = Some(origin).zip(key.iter().map(column).collect());
        }
        Ok(relation)
    }

    fn table_function(
        &mut self,
        name: &ast::ObjectName,
        args: &[ast::FunctionArg],
        with_ordinality: bool,
        alias: &Option<ast::TableAlias>,
        to_left: &Scope,
    ) -> Result<Relation> {
        let written = Name::new(name)?;
        let describes = written.schema.as_deref() == Some("shardline")
            && ["columns_of", "definition_of", "objects", "added_rows", "deleted_rows"]
                .contains(&written.name.as_str());
        let called = name;
        if !describes && let Err(error) = built_in(name) {
            let args = self.within(to_left.clone(), IN_FROM, |binder| binder.exprs(arguments(args)?))?;
            return self.rows_of_sql_function(called, args, with_ordinality, alias)?.ok_or(error);
        }
        if self.has_namesake(called)
            && let Ok(args) = arguments(args)
            && let Some(args) =
                self.within(to_left.clone(), IN_FROM, |binder| binder.arguments_of_namesake(called, args))?
            && let Some(relation) = self.rows_of_sql_function(called, args, with_ordinality, alias)?
        {
            return Ok(relation);
        }
        self.reads.premises.reads_definitions |= describes;
        let name = written.name;
        if let Some(files) = self.files_in_from(&name, args, alias)? {
            self.note_read_as_caller();
            return refuse(&[(with_ordinality, &format!("WITH ORDINALITY of {name}"))]).map(|()| files);
        }
        let is_of_records = RECORD_FUNCTIONS.contains(&name.as_str());
        refuse(&[(with_ordinality && (describes || is_of_records), &format!("WITH ORDINALITY of {name}"))])?;
        let args = self.within(to_left.clone(), IN_FROM, |binder| binder.exprs(arguments(args)?))?;
        let label = alias.as_ref().map_or(name.clone(), |alias| identifier(&alias.name));
        if let Some(relation) = Self::catalog_table_function(&name).filter(|_| args.is_empty() && !with_ordinality) {
            return self.catalog_relation(relation, None).and_then(|rows| self.relation(rows, &name, alias));
        }
        if name == "pg_options_to_table" && !with_ordinality {
            return self.options_to_table(args).and_then(|rows| self.relation(rows, &name, alias));
        }
        if name == "pg_partition_tree" && !with_ordinality {
            return self.partition_tree(&args).and_then(|rows| self.relation(rows, &name, alias));
        }
        if name == "pg_partition_ancestors" {
            return self.rows_of_ancestors(&args, with_ordinality).and_then(|rows| self.relation(rows, &name, alias));
        }
        if describes {
            let (plan, fields) = match name.as_str() {
                "columns_of" => self.columns_of(&label, &args)?,
                "definition_of" => self.definition_of(&label, &args)?,
                "added_rows" | "deleted_rows" => self.changed_rows(&name, &label, &args)?,
                _ => self.objects(&label, &args)?,
            };
            return self.labelled(plan, fields, label, alias);
        }
        if is_of_records {
            self.records(&name, args, alias)
        } else {
            match self.set_function(&name, args.clone(), with_ordinality, alias) {
                Err(error) if is_no_built_in(&error) => {
                    self.rows_of_sql_function(called, args, with_ordinality, alias)?.ok_or(error)
                }
                built_in => built_in,
            }
        }
    }

    pub fn relation(&mut self, rows: Rows, name: &str, alias: &Option<ast::TableAlias>) -> Result<Relation> {
        let order = rows.order.clone().inherited();
        let (plan, fields) = self.fields(rows)?;
        let label = alias.as_ref().map_or_else(|| name.into(), |alias| identifier(&alias.name));
        let mut relation = self.labelled(plan, fields, label.clone(), alias)?;
        // EXPLAIN should speak of `cur.revenue`, as the query does, and not of the expression behind it.
        for field in &relation.scope.fields {
            let name = self.builder.names.of(field.column);
            if matches!(relation.plan, Logical::Shared { .. }) || name.contains(['(', ' ']) {
                self.builder.names.rename(field.column, format!("{label}.{}", field.name));
            }
        }
        relation.order = order;
        Ok(relation)
    }

    pub fn labelled(
        &mut self,
        plan: Logical,
        mut fields: Vec<Field>,
        label: String,
        alias: &Option<ast::TableAlias>,
    ) -> Result<Relation> {
        alias.iter().try_for_each(|alias| self.apply_column_aliases(&mut fields, alias))?;
        Ok(Relation { plan, scope: Scope::of_table(label, fields), order: RowOrder::default() })
    }

    pub fn apply_column_aliases(&mut self, fields: &mut [Field], alias: &ast::TableAlias) -> Result<()> {
        let ast::TableAlias { explicit: _, name, columns, at } = alias;
        let typed = columns.iter().any(|column| column.data_type.is_some());
        refuse(&[(at.is_some(), "AT in an alias"), (typed, "a type in an alias")])?;
        if columns.len() > fields.len() {
            let (name, available, specified) = (identifier(name), fields.len(), columns.len());
            let message =
                format!("table \"{name}\" has {available} columns available but {specified} columns specified");
            return fail(SqlState::INVALID_COLUMN_REFERENCE, message);
        }
        fields.iter().take(columns.len()).for_each(|field| self.note_aliased(field.column));
        fields.iter_mut().zip(columns).for_each(|(field, column)| field.name = identifier(&column.name));
        Ok(())
    }
}
