//! A constant such as `'t'::regclass` in a view goes on meaning the relation that it meant when the view was made.
//!
//! The view's text has the relation's present name, with its schema. Each rename writes the new name into it.

use std::{collections::BTreeMap, ops::ControlFlow, sync::Arc};

use itertools::{Itertools, izip};
use model::{FullName, PUBLIC, Registry, Result, Table, Type, View, temporary::is_temporary};
use sqlparser::{ast, tokenizer::Span};

use super::DefinitionBinder;
use crate::{
    Statement,
    bind::query::{built_in, plain_call, unnested},
    limits::on_large_stack,
    parse::{Name, Syntax, ViewDefinition, parse, relation_name, respelled},
    pg_catalog,
};

/// The new names of relations, by their old ones.
type Renames = BTreeMap<FullName, FullName>;

impl DefinitionBinder<'_, '_> {
    /// The definition with each such constant as `relation_constant` spells it. None if it has none.
    pub fn with_qualified_constants(&self, definition: &ViewDefinition) -> Result<Option<ViewDefinition>> {
        if self.schema.is_being_restored() || constants_in(&definition.query).is_empty() {
            return Ok(None);
        }
        let text = with_names(&definition.text, |name| {
            let mut candidates =
                self.resolver().schemas_for(name).into_iter().map(|schema| FullName::new(schema, &name.name));
            let full =
                candidates.find(|full| self.resolver().find(full).is_some() || self.resolver().names_a_part(full))?;
            (!full.is_system() && !is_temporary(&full.schema)).then_some(full)
        })?;
        Ok(Some(ViewDefinition { query: query_in(&text)?, text, ..definition.clone() }))
    }

    /// The steps before and after a rename that give the new name to the constants of views.
    pub fn constants_following(&self, statement: &Statement) -> Result<(Vec<Statement>, Vec<Statement>)> {
        let (renames, renamed): (Renames, _) = match statement {
            Statement::AlterTable(Some(it)) => {
                // The sequences that its columns own move with it.
                let of_others = it.dependents.tables.values().flat_map(|(old, new)| renames_in(old, new));
                (renames_in(&it.old, &it.new).into_iter().chain(of_others).collect(), None)
            }
            Statement::RenameView { old, new, .. } => ([(old.name.clone(), new.name.clone())].into(), Some(new)),
            _ => return Ok(Default::default()),
        };
        let follow = |old: Arc<View>| following(old, &renames).transpose();
        let views = (!renames.is_empty()).then(|| self.schema.views()).into_iter().flatten();
        let others = views.filter(|view| !renames.contains_key(&view.name));
        Ok((others.filter_map(follow).try_collect()?, renamed.cloned().and_then(follow).into_iter().try_collect()?))
    }
}

/// As a view's text has it.
pub fn relation_constant(name: &FullName) -> String {
    let text = format!("{}.{}", expression::quote_ident(&name.schema), expression::quote_ident(&name.name));
    format!("'{}'", text.replace('\'', "''"))
}

/// The relations that the view names in constants.
pub fn relations_in_constants(view: &View) -> Vec<FullName> {
    let find = || Ok(constants_in(&*query_in(&view.sql)?).iter().filter_map(|(_, name)| meant_by(name)).collect());
    if may_have_constants(view) { on_large_stack(find).unwrap_or_default() } else { Vec::new() }
}

fn may_have_constants(view: &View) -> bool {
    view.properties.partition_bound.is_none() && view.sql.contains(['\'', '$'])
}

/// Views of earlier releases may lack the schema. As in a dump, that means `public`.
fn meant_by(Name { schema, name, .. }: &Name) -> Option<FullName> {
    let is_of_catalog = schema.is_none() && pg_catalog::relation(&FullName::new("pg_catalog", name)).is_some();
    (!is_of_catalog).then(|| FullName::new(schema.as_deref().unwrap_or(PUBLIC), name))
}

/// The table, its keys and its columns' sequences are all relations.
fn renames_in(old: &Table, new: &Table) -> Renames {
    let (before, after) = (&old.properties, &new.properties);
    let sequences = before.sequences.keys().filter(|at| after.sequences.contains_key(at));
    let sequences = sequences.map(|&at| (old.sequence_name(at), new.sequence_name(at)));
    let keys = before.keys.iter().filter_map(|(name, key)| {
        let has_its_place = |(other, it): &(&String, _)| *it == key && !before.keys.contains_key(*other);
        let (now, _) = after.keys.get_key_value(name).or_else(|| after.keys.iter().find(has_its_place))?;
        Some((name.clone(), now.clone()))
    });
    let own = before.labels.is_none().then(|| (old.name.clone(), new.name.clone()));
    let all = own.into_iter().chain(sequences).chain(keys);
    all.map(|(was, is)| (FullName::new(&old.schema, &was), FullName::new(&new.schema, &is)))
        .filter(|(was, is)| was != is)
        .collect()
}

/// The step that changes the view's text, if that names one of these relations.
fn following(old: Arc<View>, renames: &Renames) -> Result<Option<Statement>> {
    model::interrupt::poll();
    if !may_have_constants(&old) {
        return Ok(None);
    }
    let sql = match with_names(&old.sql, |name| renames.get(&meant_by(name)?).cloned()) {
        // A view that can no longer be read stands in no rename's way.
        Err(error) if error.state == model::SqlState::SYNTAX_ERROR => return Ok(None),
        sql => sql?,
    };
    Ok((sql != old.sql).then(|| Statement::AnnotateView { new: Arc::new(View { sql, ..View::clone(&old) }), old }))
}

/// The query's text, with the names that `new_name` gives in its constants.
fn with_names(text: &str, new_name: impl Fn(&Name) -> Option<FullName>) -> Result<String> {
    let constants = constants_in(&*query_in(text)?).into_iter();
    Ok(respelled(text, constants.filter_map(|(span, name)| Some((span, relation_constant(&new_name(&name)?))))))
}

/// In the order of the text.
fn constants_in(query: &ast::Query) -> Vec<(Span, Name)> {
    let mut found = Vec::new();
    let _ = ast::visit_expressions(query, |expr| {
        let operands = relation_operands(expr).into_iter().map(unnested);
        let mut values =
            operands.filter_map(|it| if let ast::Expr::Value(it) = it { Some(it) } else { None }).collect_vec();
        if let ast::Expr::TypedString(typed) = expr {
            values.extend(is_regclass(&typed.data_type).then_some(&typed.value));
        }
        let named = |it: &ast::ValueWithSpan| Some((it.span, relation_name(&it.value.clone().into_string()?).ok()?));
        found.extend(values.into_iter().filter_map(named));
        ControlFlow::<()>::Continue(())
    });
    found.sort_by_key(|(span, _)| *span);
    found.dedup_by_key(|(span, _)| *span);
    found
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

fn query_in(text: &str) -> Result<Box<ast::Query>> {
    match parse(text)?.first().map(|parsed| parsed.syntax()) {
        Some(Syntax::Query(query)) => Ok(query.clone()),
        _ => Err(model::Error::internal("a view's text is not a query")),
    }
}
