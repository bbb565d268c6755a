//! Files that nodes read and write: `read_parquet`, `read_csv` and `read_json` in FROM, and COPY from and to a path.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Error, Expr, Result, SqlState, Table, TableColumn, Value,
    files::{FileOptions, FileRequest, OtherColumns, Shape},
    logical::{Logical, Source},
};
use sqlparser::ast;

use super::{
    Binder, RowOrder, fail,
    from::{IN_FROM, Relation},
    refuse,
    scope::{Field, Scope},
    statements::check_unique,
    writes::Given,
};
use crate::{
    Statement,
    parse::{Syntax, identifier, sql_type},
};

impl Binder<'_> {
    /// None if `function` reads no files.
    pub fn files_in_from(
        &mut self,
        function: &str,
        args: &[ast::FunctionArg],
        alias: &Option<ast::TableAlias>,
    ) -> Result<Option<Relation>> {
        let Some(format @ ("parquet" | "csv" | "json")) = function.strip_prefix("read_") else { return Ok(None) };
        let listed = alias.as_ref().map(listed_columns).transpose()?.flatten();
        let mut request = self.file_arguments(function, args)?;
        if request.options.insert("format".into(), format.into()).is_some() {
            return fail(SqlState::SYNTAX_ERROR, format!("{function} has no option \"format\""));
        }
        request.shape = listed.clone().map(|columns| shape(columns, Vec::new(), OtherColumns::Ignored));
        // A view is defined, saved and restored without its files, which may come and go.
        let (found, columns) = match (&self.defined_view, &listed) {
            (Some(_), Some(columns)) => (None, columns.clone()),
            (Some(_), None) => {
                return Err(Error::unsupported(format!("{function} in a view without a list of its columns"))
                    .with_hint(format!("Write {function}(..) AS t (id bigint, name text).")));
            }
            (None, _) => match (self.schema.files(&request)?, &listed) {
                (Some(found), _) => (Some(found.clone()), found.set.shape.columns.clone()),
                (None, Some(columns)) => (None, columns.clone()),
                (None, None) => return Err(Error::unsupported(format!("{function} here"))),
            },
        };
        let label = alias.as_ref().map_or(function.into(), |alias| identifier(&alias.name));
        let field = |TableColumn { name, ty, .. }| Field {
            column: self.builder.names.column(format!("{label}.{name}"), ty),
            name,
        };
        let mut fields = columns.into_iter().map(field).collect_vec();
        let columns = fields.iter().map(|field| field.column).collect_vec();
        self.note_declared(columns.iter().copied());
        if let (Some(alias), None) = (alias, listed) {
            self.apply_column_aliases(&mut fields, alias)?;
        }
        let plan = match found {
            Some(found) => Logical::Scan {
                source: Source::Files(found),
                alias: label.clone(),
                columns: columns.into_iter().enumerate().collect(),
            },
            None => Logical::Values { columns, rows: Vec::new() },
        };
        Ok(Some(Relation { plan, scope: Scope::of_table(label, fields), order: RowOrder::default() }))
    }

    /// Paths, and then options as in `delimiter => ';'`.
    fn file_arguments(&mut self, function: &str, args: &[ast::FunctionArg]) -> Result<FileRequest> {
        let mut request = FileRequest { paths: Vec::new(), options: FileOptions::new(), shape: None };
        for arg in args {
            use ast::{FunctionArg::*, FunctionArgExpr::Expr as Given};
            let (name, value) = match arg {
                Unnamed(Given(value)) => (None, value),
                Named { name, arg: Given(value), .. }
                | ExprNamed { name: ast::Expr::Identifier(name), arg: Given(value), .. } => {
                    (Some(identifier(name)), value)
                }
                other => return Err(Error::unsupported(format!("the argument {other}"))),
            };
            let text = match self.within(Scope::default(), IN_FROM, |binder| binder.expr(value))? {
                Expr::Literal(Value::Text(text), _) => text,
                Expr::Literal(Value::Int(number), _) if name.is_some() => number.to_string(),
                Expr::Literal(Value::Boolean(is_on), _) if name.is_some() => is_on.to_string(),
                _ => return Err(Error::unsupported(format!("anything but a constant as an argument of {function}"))),
            };
            match name {
                Some(name) if request.options.contains_key(&name) => {
                    return fail(SqlState::SYNTAX_ERROR, "conflicting or redundant options");
                }
                Some(name) => drop(request.options.insert(name, text)),
                None => request.paths.push(text),
            }
        }
        refuse(&[(request.paths.is_empty(), &format!("{function} without a path"))])?;
        Ok(FileRequest { options: self.with_time_zone(&request.options), ..request })
    }

    /// As in any COPY, a time that names no zone is in the session's.
    fn with_time_zone(&self, given: &FileOptions) -> FileOptions {
        let mut options = given.clone();
        options.entry("time_zone".into()).or_insert_with(|| self.environment.use_zone().to_string());
        options
    }

    pub fn copy_from_files(
        &mut self,
        table: Arc<Table>,
        listed: Option<&[String]>,
        paths: &[String],
        options: &FileOptions,
    ) -> Result<Statement> {
        let (targets, properties) = (self.written_columns(&table, listed)?, &table.properties);
        let columns = targets.iter().map(|&at| super::enums::with_labels(&table.columns[at])).collect();
        let defaulted = targets
            .iter()
            .positions(|at| properties.defaults.contains_key(at) || properties.sequences.contains_key(at));
        let others =
            if listed.is_some() { OtherColumns::Ignored } else { OtherColumns::NotInTable(table.name.clone()) };
        let is_parquet = options.iter().any(|(name, value)| name == "format" && value == "parquet");
        let (shape, options) = (Some(shape(columns, defaulted.collect(), others)), self.with_time_zone(options));
        let found = self.schema.files(&FileRequest { paths: paths.into(), options, shape })?;
        let found = found.ok_or_else(|| Error::unsupported("COPY from files here"))?;

        let read = targets.iter().enumerate().filter(|(position, _)| !found.set.left_out.contains(position));
        let (positions, read): (Vec<_>, Vec<_>) = read.unzip();
        let (columns, values) = self.columns_from_outside(&table, &read)?;
        let columns = positions.into_iter().zip(columns).collect();
        let plan = Logical::Scan { alias: found.name.clone(), source: Source::Files(found), columns };
        let given = Given { plan, values, order: Vec::new() };
        let (steps, query) = self.numbered_rows(&self.as_copied(&table, is_parquet), given)?;
        let insert =
            crate::Write { tag: "INSERT", table, steps, query, keys: crate::KeyUse::Adds, returning: Vec::new() };
        Ok(Statement::Load(Box::new(Statement::Write(Box::new(insert)))))
    }

    pub fn copy_to_files(&mut self, query: &Syntax, path: &str, options: &FileOptions) -> Result<Statement> {
        let is_named_csv = || [".csv", ".tsv"].iter().any(|end| path.to_lowercase().ends_with(end));
        // Parquet has decimals only of one scale.
        self.environment.decimals =
            !options.get("format").map_or_else(is_named_csv, |it| it.eq_ignore_ascii_case("csv"));
        let Statement::Query { query, columns } = self.statement(query)? else {
            return Err(Error::unsupported("drawing from a sequence in a COPY to files"));
        };
        check_unique(columns.iter().map(|(name, _)| name))?;
        refuse(&[(columns.is_empty(), "COPY of no columns to a file")])?;
        let columns = columns.into_iter().map(|(name, ty)| TableColumn { name, ty, not_null: false }).collect();
        Ok(Statement::Export { query, columns, path: path.into(), options: options.clone() })
    }
}

fn shape(columns: Vec<TableColumn>, defaulted: Vec<usize>, others: OtherColumns) -> Shape {
    Shape { columns, defaulted, from_folders: Vec::new(), others }
}

/// Those of `AS t (id bigint, name text)`. None if the alias has no types.
fn listed_columns(alias: &ast::TableAlias) -> Result<Option<Vec<TableColumn>>> {
    if alias.columns.iter().all(|column| column.data_type.is_none()) {
        return Ok(None);
    }
    let column = |column: &ast::TableAliasColumnDef| {
        let name = identifier(&column.name);
        let Some(ty) = &column.data_type else {
            return fail(SqlState::SYNTAX_ERROR, format!("column \"{name}\" has no type"));
        };
        Ok(TableColumn { name, ty: sql_type(ty)?, not_null: false })
    };
    let columns: Vec<_> = alias.columns.iter().map(column).try_collect()?;
    check_unique(columns.iter().map(|column| &column.name)).map(|()| Some(columns))
}
