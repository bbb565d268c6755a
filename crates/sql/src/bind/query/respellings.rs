//! Notes where a view's text would have to change, to mean the same with today's names.

use expression::Environment;
use itertools::Itertools;
use model::{Expr, FullName, View, ViewSource};
use sqlparser::{
    ast::{self, Spanned},
    tokenizer::Span,
};

use super::{QueryBinder, scope::Field};
use crate::{bind::resolve::Named, parse::quote_name};

/// A place in a view's text, and what should stand there.
pub type Respelling = (Span, String);

/// Two ways to give the tables of a view's text the columns that they had.
#[derive(Default)]
pub struct Respellings {
    pub by_subqueries: Vec<Respelling>,
    /// This leaves a whole row its present columns, but must write out each `*`.
    pub by_aliases: Vec<Respelling>,
    pub has_whole_row: bool,
    /// The text takes all other columns of a table where they cannot be written out, and so must not be shown new ones.
    pub implies_columns: bool,
}

impl QueryBinder<'_> {
    fn own_respellings(&mut self) -> Option<&mut Respellings> {
        self.notes.respellings.as_mut().filter(|_| self.resolver.open_views.len() == 1)
    }

    pub fn note_whole_row(&mut self) {
        self.own_respellings().into_iter().for_each(|it| it.has_whole_row = true);
    }

    pub fn note_implied_columns(&mut self) {
        self.own_respellings().into_iter().for_each(|it| it.implies_columns = true);
    }

    /// For each table or view that FROM names.
    pub fn respell(
        &mut self,
        written: &ast::ObjectName,
        alias: Option<&ast::TableAlias>,
        source: &ViewSource,
        named: &Named,
    ) {
        if self.notes.respellings.is_none() || still_serves(source, named, &self.environment) {
            return;
        }
        let Some(Respellings { by_subqueries, by_aliases, .. }) = self.own_respellings() else { return };
        let (FullName { schema, name }, visible) = (present_name(source, named), named.visible_columns());
        let table = format!("{}.{}", quote_name(&schema), quote_name(&name));
        let needs_alias = alias.is_none() && (!has_same_columns(source, named) || name != source.name.name);
        let label = if needs_alias { format!(" AS {}", quote_name(&source.name.name)) } else { String::new() };
        if has_same_columns(source, named) {
            return [by_subqueries, by_aliases]
                .into_iter()
                .for_each(|all| all.push((written.span(), format!("{table}{label}"))));
        }
        let selected = |&(at, new): &(usize, &model::TableColumn)| match source.columns.get(at)? {
            old if *old == new.name => Some(quote_name(old)),
            old => Some(format!("{} AS {}", quote_name(&new.name), quote_name(old))),
        };
        let list = visible.iter().filter_map(selected).join(", ");
        by_subqueries.push((written.span(), format!("(SELECT {list} FROM {table}){label}")));

        // No name in the text may come to mean a new column.
        let number = by_subqueries.len();
        let old_name = |&(at, _): &(usize, _)| {
            source.columns.get(at).cloned().unwrap_or_else(|| format!("added {number}.{}", at + 1))
        };
        let listed = alias.map_or(&[][..], |alias| &alias.columns);
        let mut rest = visible.iter().skip(listed.len()).map(|column| quote_name(&old_name(column)));
        match (alias, listed.last()) {
            (None, _) => return by_aliases.push((written.span(), format!("{table}{label} ({})", rest.join(", ")))),
            (Some(ast::TableAlias { name, .. }), None) => {
                by_aliases.push((name.span, format!("{name} ({})", rest.join(", "))))
            }
            (_, Some(last)) => {
                by_aliases.push((last.name.span, [last.name.to_string()].into_iter().chain(rest).join(", ")))
            }
        }
        by_aliases.push((written.span(), table));
    }

    /// For each call of a function in SQL.
    pub fn respell_call(&mut self, written: &ast::ObjectName, function: &View) {
        let name = format!("{}.{}", quote_name(&function.name.schema), quote_name(function.function_name()));
        for all in self.own_respellings().into_iter().flat_map(|it| [&mut it.by_subqueries, &mut it.by_aliases]) {
            all.push((written.span(), name.clone()));
        }
    }

    /// For each `*` of a select list, with what it stands for.
    pub fn respell_star(&mut self, star: &ast::SelectItem, outputs: &[(String, Expr)]) {
        if self.notes.respellings.is_none() {
            return;
        }
        let items = &self.block().scope.tables;
        let spelled = |(name, output): &(String, Expr)| {
            let is_it = |field: &Field| field.name == *name && *output == field.column.into();
            let item = items.iter().find(|item| item.fields.iter().any(is_it));
            item.map(|item| &item.name).into_iter().chain([name]).map(|part| quote_name(part)).join(".")
        };
        let list = outputs.iter().map(spelled).join(", ");
        self.own_respellings().into_iter().for_each(|it| it.by_aliases.push((star.span(), format!(" {list} "))));
    }
}

/// Whether the name that was written means what it did.
pub fn still_serves(source: &ViewSource, named: &Named, environment: &Environment) -> bool {
    let name = present_name(source, named);
    let is_found = || crate::pg_catalog::needs_no_schema(&name) && environment.search_path.contains(&name.schema);
    has_same_columns(source, named) && name == source.name && (source.is_qualified || is_found())
}

fn has_same_columns(source: &ViewSource, named: &Named) -> bool {
    named.columns().iter().map(|column| &column.name).eq(&source.columns)
}

fn present_name(source: &ViewSource, named: &Named) -> FullName {
    match named {
        Named::Table(table) => table.full_name(),
        Named::View(view) => view.name.clone(),
        Named::System(_) | Named::Catalog(_) => source.name.clone(),
    }
}
