//! A view's query in today's names, for those who would create it again.

use std::{ops::ControlFlow, sync::Arc};

use expression::Environment;
use itertools::Itertools;
use model::{FullName, Result, View, ViewSource};
use sqlparser::{
    ast::{self, Spanned, Visit, Visitor},
    tokenizer::Span,
};

use crate::{
    Parameters, Schema,
    bind::query::{QueryBinder, Respelling, Respellings, still_serves},
    limits::on_large_stack,
    parse::{identifier, parse, respelled},
};

/// Text that means what the view means, if `search_path` is `public` or stays empty. It is what was written, unless that would not.
pub fn definition(view: &Arc<View>, schema: &dyn Schema, environment: &Environment) -> Result<String> {
    on_large_stack(|| {
        let mut binder = QueryBinder::new(schema, environment, Parameters::NONE);
        let is_unchanged = |(written, source): (_, &ViewSource)| {
            binder
                .resolver
                .bound_to(source)
                .is_some_and(|named| still_serves(&source.called(written), &named, environment))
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
        binder.notes.respellings = Some(Respellings::default());
        binder.view(view.clone())?;
        let Respellings { by_subqueries, by_aliases, has_whole_row, implies_columns } =
            binder.notes.respellings.unwrap_or_default();
        // A subquery has no primary key to group by, and cannot be sampled.
        let needs_tables = has_whole_row || uses.has_sample || !binder.notes.grouped_keys.is_empty();
        let mut respellings = if needs_tables && !implies_columns { by_aliases } else { by_subqueries };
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
