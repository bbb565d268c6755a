use std::ops::ControlFlow;

use model::{Error, Result};
use sql::Parsed;
use sqlparser::ast::{Expr, ObjectName, Query, TableFactor, Visit, Visitor};

use crate::engine::{is_catalog_function, is_catalog_relation, is_name_type, parts};

/// Says whether the clerk is to answer a statement that our own binder has refused. Asking only then costs other
/// statements nothing, and lets a user's table have any name. `is_ours` is given the parts of a relation's name.
pub fn is_for_clerk(parsed: &Parsed, is_ours: impl Fn(&[String]) -> bool) -> Result<bool> {
    let mut names = Names::default();
    let Some(query) = parsed.query() else { return Ok(false) };
    let _ = query.visit(&mut names);
    names.relations.retain(|name| !matches!(&name[..], [name] if names.with_queries.contains(name)));
    let (ours, others): (Vec<_>, Vec<_>) = names.relations.iter().partition(|name| is_ours(name));
    let hint = "Read the catalog with a SELECT of its own.";
    match others.iter().find(|name| is_catalog_relation(name)).map(|name| name.join(".")) {
        Some(name) if !parsed.is_query() => {
            Err(Error::unsupported(format_args!("reading {name} in this kind of statement")).with_hint(hint))
        }
        Some(name) if !ours.is_empty() => {
            Err(Error::unsupported(format_args!("reading {name} together with {}", ours[0].join("."))).with_hint(hint))
        }
        Some(_) => Ok(true),
        None => Ok(names.calls_catalog && names.relations.is_empty() && parsed.is_query()),
    }
}

#[derive(Default)]
struct Names {
    relations: Vec<Vec<String>>,
    with_queries: Vec<String>,
    calls_catalog: bool,
}

impl Names {
    fn call(&mut self, function: &ObjectName) {
        self.calls_catalog |= parts(function).last().is_some_and(|name| is_catalog_function(name));
    }
}

impl Visitor for Names {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let with_queries = query.with.iter().flat_map(|with| &with.cte_tables);
        self.with_queries.extend(with_queries.map(|named| sql::identifier(&named.alias.name)));
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        match factor {
            TableFactor::Table { name, args: None, .. } => self.relations.push(parts(name)),
            TableFactor::Table { name, .. } => self.call(name),
            _ => {}
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        match expr {
            Expr::Function(function) => self.call(&function.name),
            Expr::Cast { data_type, .. } => self.calls_catalog |= is_name_type(data_type),
            _ => {}
        }
        ControlFlow::Continue(())
    }
}
