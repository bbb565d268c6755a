//! What a name means at one place in a query.

use std::ops::Range;

use itertools::Itertools;
use model::{Column, Error, Expr, Result, SqlState};
use sqlparser::ast;

use super::{QueryBinder, aggregate::Part, aliases::Alias, fail, origins::Origins, series::Sets, window::WindowPart};

/// One level of a query: the names of its FROM, and what its expressions have asked of it so far.
pub struct Block {
    pub scope: Scope,
    pub clause: Clause,
    pub aggregates: Vec<Part>,
    /// Each call of GROUPING, with its arguments.
    pub groupings: Vec<(Column, Vec<Expr>)>,
    pub windows: Vec<WindowPart>,
    pub named_windows: Vec<(String, ast::WindowSpec)>,
    /// The subqueries of the select list, so that GROUP BY and ORDER BY can repeat them and mean the same.
    /// Each has its part of `QueryBinder::mentions`.
    pub subqueries: Vec<(ast::Expr, Expr, Range<usize>)>,
    /// The keys of its windows. Each is evaluated once, however many calls are ordered or partitioned by it.
    pub window_keys: Vec<(ast::Expr, Expr)>,
    pub sets: Sets,
    /// As `subqueries`, for the calls of functions that have become one.
    pub calls: Vec<((model::FullName, Vec<Expr>), Expr)>,
    /// Present only while the select list and QUALIFY are bound.
    pub aliases: Vec<Alias>,
    /// Present only under grouping sets, and filled only in a statement that has parameters.
    pub origins: Option<Origins>,
}

/// Where in its block an expression stands, which decides whether it may hold aggregates and window functions.
#[derive(Clone, Copy, PartialEq)]
pub enum Clause {
    /// The select list, DISTINCT ON and ORDER BY.
    Output,
    /// Aggregates only. The text names the place in an error.
    Grouped(&'static str),
    /// Neither.
    Plain(&'static str),
}

#[derive(Clone, Default)]
pub struct Scope {
    /// What `*` and a name with no table refer to.
    pub fields: Vec<Field>,
    pub tables: Vec<Item>,
}

/// An item of FROM.
#[derive(Clone)]
pub struct Item {
    /// Of a table or a view that has no alias.
    pub schema: Option<String>,
    pub name: String,
    pub fields: Vec<Field>,
    /// Columns that can be named, but that `*` leaves out.
    pub system_fields: Vec<Field>,
    /// What its name alone stands for. A table's row has its present columns and names, whatever a view or an alias knows.
    pub row: Vec<Field>,
    /// The columns that its table declares with the collation C.
    pub in_c: Vec<Column>,
    /// It is a function with one column, for which its own name stands too.
    pub is_scalar: bool,
    pub presence: Presence,
    /// Of a table that has one which is enforced, after that table's origin.
    pub primary_key: Option<(model::TableId, Vec<Column>)>,
}

/// How to tell whether an item has a row, or an outer join has put NULLs in its place.
#[derive(Clone, Copy)]
pub enum Presence {
    Always,
    UnlessNull(Column),
    Unknown,
}

#[derive(Clone, PartialEq)]
pub struct Field {
    pub name: String,
    pub column: Column,
}

impl Scope {
    pub fn of_table(name: String, fields: Vec<Field>) -> Self {
        Self {
            fields: fields.clone(),
            tables: vec![Item {
                schema: None,
                name,
                row: fields.clone(),
                fields,
                system_fields: Vec::new(),
                in_c: Vec::new(),
                is_scalar: false,
                presence: Presence::Always,
                primary_key: None,
            }],
        }
    }

    pub fn append(&mut self, other: Self) -> Result<()> {
        let clash = |one: &Item, other: &Item| {
            one.name == other.name && one.schema.as_ref().zip(other.schema.as_ref()).is_none_or(|(a, b)| a == b)
        };
        if let Some(Item { name, .. }) = other.tables.iter().find(|new| self.tables.iter().any(|old| clash(old, new))) {
            return fail(SqlState::DUPLICATE_ALIAS, format!("table name \"{name}\" specified more than once"));
        }
        self.fields.extend(other.fields);
        self.tables.extend(other.tables);
        Ok(())
    }

    pub fn has(&self, column: Column) -> bool {
        self.fields
            .iter()
            .chain(self.tables.iter().flat_map(|item| item.fields.iter().chain(&item.system_fields).chain(&item.row)))
            .any(|field| field.column == column)
    }
}

pub fn find(fields: &[Field], name: &str) -> Result<Option<Column>> {
    match fields.iter().filter(|field| field.name == name).at_most_one() {
        Ok(field) => Ok(field.map(|field| field.column)),
        Err(_) => fail(SqlState::AMBIGUOUS_COLUMN, format!("column reference \"{name}\" is ambiguous")),
    }
}

impl QueryBinder<'_> {
    pub fn within<T>(&mut self, scope: Scope, clause: Clause, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.enter(scope, clause);
        let result = bind(self);
        self.leave();
        result
    }

    /// The first half of `within`, for a binder that has this one as a part.
    pub fn enter(&mut self, scope: Scope, clause: Clause) {
        self.builder.in_c.extend(scope.tables.iter().flat_map(|item| &item.in_c));
        self.blocks.push(Block {
            scope,
            clause,
            aggregates: Vec::new(),
            groupings: Vec::new(),
            windows: Vec::new(),
            named_windows: Vec::new(),
            subqueries: Vec::new(),
            window_keys: Vec::new(),
            sets: Sets::default(),
            calls: Vec::new(),
            aliases: Vec::new(),
            origins: None,
        });
    }

    pub fn leave(&mut self) {
        self.blocks.pop();
    }

    pub fn in_clause<T>(&mut self, clause: Clause, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let outer = std::mem::replace(&mut self.block().clause, clause);
        let result = bind(self);
        self.block().clause = outer;
        result
    }

    pub fn block(&mut self) -> &mut Block {
        self.blocks.last_mut().expect("every expression is bound within a block")
    }

    /// The column that `name`, `table.name` or `schema.table.name` means, in the innermost block that has one.
    pub fn column(&self, parts: &[String]) -> Result<Column> {
        let (name, table) = parts.split_last().expect("a name has a part");
        if !table.is_empty() {
            let missing =
                || Error::new(SqlState::UNDEFINED_COLUMN, format!("column {} does not exist", parts.join(".")));
            let item = self.item(table)?;
            return find(&item.fields, name)?.or(find(&item.system_fields, name)?).ok_or_else(missing);
        }
        for block in self.blocks.iter().rev() {
            let system =
                || find(&block.scope.tables.iter().flat_map(|item| item.system_fields.clone()).collect_vec(), name);
            if let Some(column) = find(&block.scope.fields, name)?.map_or_else(system, |it| Ok(Some(it)))? {
                return Ok(column);
            }
        }
        if let Ok(item) = self.item(parts) {
            if item.is_scalar {
                return Ok(item.fields[0].column);
            }
            return Err(Error::unsupported(format!("using the whole row of \"{name}\" as a value")));
        }
        fail(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" does not exist"))
    }

    pub fn table_fields(&self, parts: &[String]) -> Result<&[Field]> {
        Ok(&self.item(parts)?.fields)
    }

    pub fn item(&self, parts: &[String]) -> Result<&Item> {
        let is_meant = |item: &&Item| match parts {
            [name] => item.name == *name,
            [schema, name] => {
                item.name == *name && item.schema.as_deref() == Some(self.resolver.resolve_schema(schema))
            }
            [database, schema, name] => {
                self.resolver.is_our_database(database)
                    && item.name == *name
                    && item.schema.as_deref() == Some(self.resolver.resolve_schema(schema))
            }
            _ => false,
        };
        let name = || parts.join(".");
        for block in self.blocks.iter().rev() {
            match block.scope.tables.iter().filter(is_meant).at_most_one() {
                Ok(Some(item)) => return Ok(item),
                Ok(None) => {}
                Err(_) => {
                    return fail(SqlState::AMBIGUOUS_ALIAS, format!("table reference \"{}\" is ambiguous", name()));
                }
            }
        }
        fail(SqlState::UNDEFINED_TABLE, format!("missing FROM-clause entry for table \"{}\"", name()))
    }
}
