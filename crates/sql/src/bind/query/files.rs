//! `read_parquet`, `read_csv`, `read_json`, `read_iceberg` and `read_delta` in FROM.

use itertools::Itertools;
use model::{
    Error, Expr, Result, SqlState, TableColumn, Value,
    files::{CATALOG_SCHEME, FileOptions, FileRequest, OtherColumns, Shape},
    logical::{Logical, Source},
};
use sqlparser::ast;

use super::{
    QueryBinder, fail,
    from::{IN_FROM, Relation},
    refuse,
    row_order::RowOrder,
    scope::{Field, Scope},
};
use crate::{
    bind::resolve::check_unique,
    parse::{Name, identifier, sql_type},
};

impl QueryBinder<'_> {
    /// None if `function` reads no files.
    pub fn files_in_from(
        &mut self,
        function: &str,
        args: &[ast::FunctionArg],
        alias: &Option<ast::TableAlias>,
    ) -> Result<Option<Relation>> {
        let Some(format @ ("parquet" | "csv" | "json" | "iceberg" | "delta")) = function.strip_prefix("read_") else {
            return Ok(None);
        };
        let mut request = self.file_arguments(function, args)?;
        if request.options.insert("format".into(), format.into()).is_some() {
            return fail(SqlState::SYNTAX_ERROR, format!("{function} has no option \"format\""));
        }
        self.files_as_relation(request, function, alias).map(Some)
    }

    /// None unless the name's schema is a location with an Iceberg catalog. A stored view has bound its names already.
    pub(super) fn table_of_lake(&mut self, name: &Name, alias: &Option<ast::TableAlias>) -> Result<Option<Relation>> {
        let is_in_view = !self.resolver.open_views.is_empty() || self.schema.is_being_restored();
        let is_catalog = |it: &&String| {
            !is_in_view && !model::SYSTEM_SCHEMAS.contains(&it.as_str()) && self.schema.is_lake_catalog(it)
        };
        let Some(schema) = name.schema.as_ref().filter(is_catalog) else { return Ok(None) };
        self.resolver.check_database(name)?;
        let path = format!("{CATALOG_SCHEME}{schema}/{}", name.name);
        let instead = format!("Write read_iceberg('{path}')");
        if self.schema.has_schema(schema) {
            // Whoever may make a schema could otherwise slip a table of their own into the queries of others.
            let message = format!("\"{schema}\" is both a schema and a location with a catalog");
            return Err(
                Error::new(SqlState::DUPLICATE_SCHEMA, message).with_hint(format!("{instead}, or rename the schema."))
            );
        } else if self.resolver.defined_view.is_some() {
            let error = Error::unsupported("the name of a catalog's table in a view");
            return Err(error.with_hint(format!("{instead} AS t (id bigint, name text).")));
        }
        let options = self.with_time_zone(&FileOptions::from([("format".into(), "iceberg".into())]));
        self.note_read_as_caller();
        self.files_as_relation(FileRequest { paths: vec![path], options, shape: None }, &name.name, alias).map(Some)
    }

    /// It is called `function` unless it has an alias.
    fn files_as_relation(
        &mut self,
        mut request: FileRequest,
        function: &str,
        alias: &Option<ast::TableAlias>,
    ) -> Result<Relation> {
        let listed = alias.as_ref().map(listed_columns).transpose()?.flatten();
        request.shape = listed.clone().map(|columns| shape(columns, Vec::new(), OtherColumns::Ignored));
        // A view is defined, saved and restored without its files, which may come and go.
        let (found, columns) = match (&self.resolver.defined_view, &listed) {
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
        Ok(Relation { plan, scope: Scope::of_table(label, fields), order: RowOrder::default() })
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
    pub fn with_time_zone(&self, given: &FileOptions) -> FileOptions {
        let mut options = given.clone();
        options.entry("time_zone".into()).or_insert_with(|| self.environment.use_zone().to_string());
        options
    }
}

pub fn shape(columns: Vec<TableColumn>, defaulted: Vec<usize>, others: OtherColumns) -> Shape {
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
