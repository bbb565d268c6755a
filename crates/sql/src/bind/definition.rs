//! A view's query in today's names, for those who would create it again.

use std::{ops::ControlFlow, sync::Arc};

use expression::Environment;
use itertools::Itertools;
use model::{Expr, FullName, Result, View, ViewSource};
use sqlparser::{
    ast::{self, Spanned, Visit, Visitor},
    tokenizer::Span,
};

use super::{Binder, relations::Named, scope::Field};
use crate::{
    Parameters, Schema,
    limits::on_large_stack,
    parse::{identifier, parse, quote_name, respelled},
};

/// Text that means what the view means, if `search_path` is `public` or stays empty. It is what was written, unless that would not.
pub fn definition(view: &Arc<View>, schema: &dyn Schema, environment: &Environment) -> Result<String> {
    on_large_stack(|| {
        let mut binder = Binder::new(schema, environment, Parameters::NONE);
        let is_unchanged = |(written, source): (_, &ViewSource)| {
            binder.bound_to(source).is_some_and(|named| still_serves(&source.called(written), &named, environment))
        };
        if view.sources_as_written().all(is_unchanged) {
            return Ok(view.sql.clone());
        }
        let changed = view.sources_as_written().filter(|&source| !is_unchanged(source));
        let name_of = |(written, source): (_, &ViewSource)| source.called(written).name.clone();
        // Without its schema, a name might come to mean a namesake.
        let is_alone =
            |name: &FullName| view.sources_as_written().map(name_of).all(|it| it == *name || it.name != name.name);
        let changed = changed.map(name_of).filter(is_alone).collect_vec();
        let mut uses = TableUses { changed, unqualified: Vec::new(), short_selects: Vec::new(), has_sample: false };
        let _ = parse(&view.sql)?[0].query().map(|query| query.visit(&mut uses));
        binder.respellings = Some(Respellings::default());
        binder.view(view.clone())?;
        let Respellings { by_subqueries, by_aliases, has_whole_row } = binder.respellings.unwrap_or_default();
        // A subquery has no primary key to group by, and cannot be sampled.
        let mut respellings = if has_whole_row || uses.has_sample || !binder.grouped_keys.is_empty() {
            by_aliases
        } else {
            by_subqueries
        };
        for keyword in uses.short_selects {
            match respellings.iter_mut().find(|(span, _)| *span == keyword) {
                Some((_, list)) => *list = format!("SELECT{list}FROM"),
                None => respellings.push((keyword, "SELECT * FROM".into())),
            }
        }
        Ok(respelled(&view.sql, respellings.into_iter().chain(uses.unqualified).sorted().dedup_by(|a, b| a.0 == b.0)))
    })
}

/// What a query's text does with its tables, beyond naming them in FROM.
struct TableUses {
    /// As the text calls them.
    changed: Vec<FullName>,
    /// Those get an alias or another schema, so `schema.table.column` must lose its schema.
    unqualified: Vec<Respelling>,
    /// The keyword of each `TABLE name`, which takes neither a subquery nor an alias.
    short_selects: Vec<Span>,
    has_sample: bool,
}

impl Visitor for TableUses {
    type Break = ();

    fn pre_visit_table_factor(&mut self, factor: &ast::TableFactor) -> ControlFlow<()> {
        self.has_sample |= matches!(factor, ast::TableFactor::Table { sample: Some(_), .. });
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<()> {
        self.short_selects
            .extend(select.projection.first().map(Spanned::span).filter(|&it| it == select.select_token.0.span));
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<()> {
        if let ast::Expr::CompoundIdentifier(parts) = expr
            && let [schema, table, _] = &parts[..]
            && self.changed.contains(&FullName::new(&identifier(schema), &identifier(table)))
        {
            self.unqualified.push((schema.span.union(&table.span), table.to_string()));
        }
        ControlFlow::Continue(())
    }
}

/// A place in a view's text, and what should stand there.
pub type Respelling = (Span, String);

/// Two ways to give the tables of a view's text the columns that they had.
#[derive(Default)]
pub struct Respellings {
    by_subqueries: Vec<Respelling>,
    /// This leaves a whole row its present columns, but must write out each `*`.
    by_aliases: Vec<Respelling>,
    has_whole_row: bool,
}

impl Binder<'_> {
    fn own_respellings(&mut self) -> Option<&mut Respellings> {
        self.respellings.as_mut().filter(|_| self.open_views.len() == 1)
    }

    pub fn note_whole_row(&mut self) {
        self.own_respellings().into_iter().for_each(|it| it.has_whole_row = true);
    }

    /// For each table or view that FROM names.
    pub fn respell(
        &mut self,
        written: &ast::ObjectName,
        alias: Option<&ast::TableAlias>,
        source: &ViewSource,
        named: &Named,
    ) {
        if self.respellings.is_none() || still_serves(source, named, &self.environment) {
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

    /// For each `*` of a select list, with what it stands for.
    pub fn respell_star(&mut self, star: &ast::SelectItem, outputs: &[(String, Expr)]) {
        if self.respellings.is_none() {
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
fn still_serves(source: &ViewSource, named: &Named, environment: &Environment) -> bool {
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
