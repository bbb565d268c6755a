//! The constants of stored text that name relations, such as `'orders'::regclass`.
//!
//! A definition spells each with its relation's present name and schema, and every rename writes the new name into it.

use std::{collections::BTreeSet, ops::ControlFlow};

use itertools::{Itertools, izip};
use model::{
    FullName, PUBLIC, Properties, Registry, Result, Table, Type, View,
    dependencies::may_name_relations,
    temporary::{ALIAS, is_temporary},
};
use sqlparser::{ast, tokenizer::Span};

use super::{built_in, plain_call, sequence_name_in, unnested};
use crate::{
    limits::on_large_stack,
    parse::{Name, Syntax, expr_in, parse, relation_name, respelled},
    pg_catalog,
};

/// Stored SQL, with the schema of the table or the view that has it.
#[derive(Clone, Copy)]
pub enum Text<'a> {
    Query(&'a str),
    Formula(&'a str, &'a str),
}

impl<'a> Text<'a> {
    fn sql(self) -> &'a str {
        let (Self::Query(sql) | Self::Formula(sql, _)) = self;
        sql
    }

    /// In their order. A text that can no longer be read has none, and so stands in no statement's way.
    fn constants(self) -> Vec<(Span, Name)> {
        let find = || match self {
            Self::Formula(sql, _) => Ok(constants_in(&expr_in(sql)?)),
            Self::Query(sql) => Ok(constants_in(&*query_in(sql)?)),
        };
        if may_name_relations(self.sql()) { on_large_stack(find).unwrap_or_default() } else { Vec::new() }
    }

    /// Texts of earlier releases may lack the schema. As in a dump, that means `public`.
    fn meaning(self, Name { schema, name, .. }: &Name) -> Option<FullName> {
        match (schema.as_deref(), self) {
            (Some(ALIAS), Self::Formula(_, own)) if is_temporary(own) => Some(FullName::new(own, name)),
            (None, _) if pg_catalog::relation(&FullName::new("pg_catalog", name)).is_some() => None,
            (schema, _) => Some(FullName::new(schema.unwrap_or(PUBLIC), name)),
        }
    }

    pub fn relations(self) -> impl Iterator<Item = FullName> {
        self.constants().into_iter().filter_map(move |(_, name)| self.meaning(&name))
    }

    /// With the names that `new_name` gives for those that are written.
    pub(crate) fn respelled(self, mut new_name: impl FnMut(&Name) -> Option<FullName>) -> String {
        let places = self.constants().into_iter();
        respelled(self.sql(), places.filter_map(|(span, name)| Some((span, spelling(&new_name(&name)?)))))
    }

    /// With the names that `new_name` gives for the relations that are meant.
    pub fn renamed(self, new_name: impl Fn(&FullName) -> Option<FullName>) -> String {
        self.respelled(|name| new_name(&self.meaning(name)?))
    }
}

/// As stored text has it.
pub fn spelling(name: &FullName) -> String {
    format!("{}{}'", beginning(&name.schema), expression::quote_ident(&name.name).replace('\'', "''"))
}

/// That of the spelling of every name in the schema.
pub fn beginning(schema: &str) -> String {
    format!("'{}.", expression::quote_ident(if is_temporary(schema) { ALIAS } else { schema }).replace('\'', "''"))
}

pub fn in_table(table: &Table) -> BTreeSet<FullName> {
    in_formulas(&table.properties, &table.schema)
}

/// For a partition, those in its own policies.
pub fn in_view(view: &View) -> BTreeSet<FullName> {
    match view.properties.partition_bound {
        Some(_) => in_formulas(&view.properties, &view.name.schema),
        None => Text::Query(&view.sql).relations().collect(),
    }
}

fn in_formulas(properties: &Properties, schema: &str) -> BTreeSet<FullName> {
    properties.formulas().flat_map(move |(_, formula)| Text::Formula(&formula.sql, schema).relations()).collect()
}

/// Without the sequence of a `nextval`, which a default knows by its id.
fn constants_in(syntax: &impl ast::Visit) -> Vec<(Span, Name)> {
    let (mut found, mut sequences) = (Vec::new(), BTreeSet::new());
    let _ = ast::visit_expressions(syntax, |expr| {
        let drawn = plain_call(expr, "nextval").into_iter().flatten().map(sequence_name_in);
        sequences.extend(drawn.filter_map(value).map(|it| it.span));
        let mut values = relation_operands(expr).into_iter().map(unnested).filter_map(value).collect_vec();
        if let ast::Expr::TypedString(typed) = expr {
            values.extend(is_regclass(&typed.data_type).then_some(&typed.value));
        }
        let named = |it: &ast::ValueWithSpan| Some((it.span, relation_name(&it.value.clone().into_string()?).ok()?));
        found.extend(values.into_iter().filter_map(named));
        ControlFlow::<()>::Continue(())
    });
    found.retain(|(span, _)| !sequences.contains(span));
    found.sort_by_key(|(span, _)| *span);
    found.dedup_by_key(|(span, _)| *span);
    found
}

fn value(expr: &ast::Expr) -> Option<&ast::ValueWithSpan> {
    if let ast::Expr::Value(value) = expr { Some(value) } else { None }
}

fn is_regclass(ty: &ast::DataType) -> bool {
    ["regclass", "pg_catalog.regclass"].contains(&&*ty.to_string().to_lowercase())
}

/// Those that the expression takes as a `regclass`.
fn relation_operands(expr: &ast::Expr) -> Vec<&ast::Expr> {
    match expr {
        ast::Expr::Cast { expr, data_type, .. } => Vec::from_iter(is_regclass(data_type).then_some(&**expr)),
        // In PostgreSQL, `has_table_privilege` and its kin take a text, and look it up at each call.
        ast::Expr::Function(function)
            if let Ok(name) = built_in(&function.name)
                && !name.starts_with("has_") =>
        {
            let args = plain_call(expr, &name).unwrap_or_default();
            let function = pg_catalog::functions(&name).find(|it| it.parameters.len() == args.len());
            let typed = izip!(args, function.iter().flat_map(|it| &it.parameters));
            typed.filter(|(_, ty)| **ty == Type::Reg(Registry::Class)).map(|(arg, _)| arg).collect()
        }
        _ => Vec::new(),
    }
}

pub(crate) fn query_in(text: &str) -> Result<Box<ast::Query>> {
    match parse(text)?.first().map(|parsed| parsed.syntax()) {
        Some(Syntax::Query(query)) => Ok(query.clone()),
        _ => Err(model::Error::internal("a view's text is not a query")),
    }
}
