//! A view's query in today's names, for those who would create it again.

use std::sync::Arc;

use expression::Environment;
use itertools::Itertools;
use model::{FullName, Result, View, ViewSource};
use sqlparser::{
    ast::{self, Spanned},
    tokenizer::Span,
};

use super::{Binder, relations::Named};
use crate::{
    Parameters, Schema,
    limits::on_large_stack,
    parse::{quote_name, respelled},
};

/// Text that means what the view means, if `search_path` is `public` or stays empty. It is what was written, unless that would not.
pub fn definition(view: &Arc<View>, schema: &dyn Schema, environment: &Environment) -> Result<String> {
    on_large_stack(|| {
        let mut binder = Binder::new(schema, environment, Parameters::NONE);
        let is_unchanged = |(written, source): (_, &ViewSource)| {
            binder
                .bound_to(source)
                .is_some_and(|named| today(&source.called(written), &named, true, environment).is_none())
        };
        if view.sources_as_written().all(is_unchanged) {
            return Ok(view.sql.clone());
        }
        binder.respellings = Some(Vec::new());
        binder.view(view.clone())?;
        Ok(respelled(&view.sql, binder.respellings.into_iter().flatten().sorted().dedup()))
    })
}

/// A place in a view's text, and what should stand there.
pub type Respelling = (Span, String);

impl Binder<'_> {
    /// For each table or view that FROM names.
    pub fn respell(&mut self, written: &ast::ObjectName, has_alias: bool, source: &ViewSource, named: &Named) {
        if let (Some(respellings), 1) = (&mut self.respellings, self.open_views.len()) {
            respellings.extend(today(source, named, has_alias, &self.environment).map(|new| (written.span(), new)));
        }
    }
}

/// None if the name that was written still serves.
fn today(source: &ViewSource, named: &Named, has_alias: bool, environment: &Environment) -> Option<String> {
    let name = match named {
        Named::Table(table) => table.full_name(),
        Named::View(view) => view.name.clone(),
        Named::System(_) | Named::Catalog(_) => source.name.clone(),
    };
    let has_same_columns = named.columns().iter().map(|column| &column.name).eq(&source.columns);
    if has_same_columns
        && name == source.name
        && (source.is_qualified
            || crate::pg_catalog::needs_no_schema(&name) && environment.search_path.contains(&name.schema))
    {
        return None;
    }
    let FullName { schema, name } = name;
    let mut item = format!("{}.{}", quote_name(&schema), quote_name(&name));
    if !has_same_columns {
        let column = |(old, new): (&String, &model::TableColumn)| match *old == new.name {
            true => quote_name(old),
            false => format!("{} AS {}", quote_name(&new.name), quote_name(old)),
        };
        let known = named.visible_columns().into_iter().filter_map(|(at, new)| Some((source.columns.get(at)?, new)));
        item = format!("(SELECT {} FROM {item})", known.map(column).join(", "));
    }
    let needs_alias = !has_alias && (!has_same_columns || name != source.name.name);
    Some(if needs_alias { format!("{item} AS {}", quote_name(&source.name.name)) } else { item })
}
