//! CREATE VIEW, and the body of a CREATE FUNCTION.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use expression::Environment;
use itertools::Itertools;
use model::{Properties, Result, SqlState, TableColumn, View, ViewSource};

use super::{DefinitionBinder, fail, functions::Head};
use crate::{
    Statement,
    bind::{
        query::{Field, declared_type, literal_clock, rename_outputs},
        resolve::{Named, check_unique},
    },
    parse::{Lifetime, ViewDefinition, parse, quote_name},
};

impl DefinitionBinder<'_, '_> {
    pub fn create_view(&self, definition: &ViewDefinition) -> Result<Statement> {
        self.create_view_or_function(definition, None)
    }

    /// With a head, the view is the body of that function.
    pub fn create_view_or_function(&self, definition: &ViewDefinition, head: Option<&Head>) -> Result<Statement> {
        let qualified = self.with_qualified_constants(definition)?;
        let definition = qualified.as_ref().unwrap_or(definition);
        // A view may fail for this user, or have grown too large with those beneath it. It is restored all the same,
        // and fails its readers as it did. One that replaces none cannot be beneath itself.
        let may_outline = self.schema.is_being_restored() && !definition.or_replace;
        self.define_view(definition, head, false).or_else(|error| match may_outline {
            true => self.define_view(definition, head, true).or(Err(error)),
            false => Err(error),
        })
    }

    fn define_view(&self, definition: &ViewDefinition, head: Option<&Head>, is_outlining: bool) -> Result<Statement> {
        let ViewDefinition { columns: listed, query, text, .. } = definition;
        let lifetime = Lifetime { is_temporary: definition.is_temporary, ..Lifetime::default() };
        let (name, or_replace) = (self.resolver().new_table_name(&definition.name, lifetime)?, definition.or_replace);
        let is_other = |old: Arc<View>| old.properties.partition_bound.is_some() || old.is_function() != head.is_some();
        if or_replace && self.schema.view(&name).is_some_and(is_other) {
            return fail(SqlState::WRONG_OBJECT_TYPE, format!("\"{}\" is not a view", name.name));
        }
        let mut binder = self.queries.apart();
        binder.resolver.defined_view = Some((name.clone(), Vec::new()));
        binder.is_outlining = is_outlining;
        binder.resolver.listed_sources.clone_from(&definition.sources);
        let written = definition.written.clone().unwrap_or_else(|| self.queries.clock());
        let clock = literal_clock(&written)?;
        // A restore makes the view as of its first day. On another, a constant such as a series up to now() may fail.
        let (now, time_zone, literal_clock) = (clock.now, clock.time_zone, Some(clock.clone()));
        binder.environment = Environment { now, statement_start: now, time_zone, literal_clock, ..binder.environment };
        let signature = head.map(|head| head.signature.clone());
        binder.arguments = signature.as_ref().map(|signature| binder.stand_ins_for(&name, signature));
        if let Some(name) = head.and_then(|head| head.source.as_ref()) {
            binder.resolver.source(name)?;
        }
        let mut rows = binder.query(query)?;
        head.iter().try_for_each(|head| binder.as_result(&mut rows, &head.result))?;
        self.resolver().has_found_partitioned.set(binder.resolver.has_found_partitioned.get());
        rename_outputs(&mut rows, listed)?;
        let scales = rows.outputs.iter().map(|(_, output)| binder.scale_of(output)).collect_vec();
        let fields = binder.fields(rows)?.1;
        let column = |(field, scale): (&Field, _)| TableColumn {
            name: field.name.clone(),
            ty: declared_type(field.column.ty, scale),
            not_null: false,
        };
        let columns = head.map_or_else(|| fields.iter().zip(scales).map(column).collect(), |head| head.result.clone());
        check_unique(columns.iter().map(|column| &column.name))?;
        // Earlier builds recorded a computed numeric with its fixed scale, and a rounded time without its precision.
        let keeps = |(at, old): (usize, &TableColumn)| {
            columns
                .get(at)
                .is_some_and(|new| new.name == old.name && [new.ty, fields[at].column.ty.unrounded()].contains(&old.ty))
        };
        if or_replace
            && matches!(self.resolver().find(&name), Some(Named::View(old)) if !old.columns.iter().enumerate().all(keeps))
        {
            return fail(SqlState::INVALID_TABLE_DEFINITION, "cannot drop, rename or retype the columns of a view");
        }
        let sql = match listed.iter().map(|name| quote_name(name)).join(", ") {
            listed if listed.is_empty() => text.into(),
            listed => format!("SELECT * FROM ({text}\n) AS {} ({listed})", quote_name(&name.name)),
        };
        let sources = binder.resolver.defined_view.map(|(_, sources)| sources).unwrap_or_default();
        let written = (clock.was_read.load(Relaxed) || is_outlining && definition.written.is_some()).then_some(written);
        let written = written.filter(|_| !head.is_some_and(|head| head.reads_times_anew));
        // The text is now a little longer and deeper.
        if !listed.is_empty() {
            parse(&sql)?;
        }
        let replaced = self.schema.view(&name).filter(|_| or_replace);
        let (id, comments) = replaced.map(|old| (old.id, old.properties.comments.clone())).unwrap_or_default();
        let properties = Properties { comments, signature, ..Default::default() };
        let mut view = View { id, name, sql, columns, sources, written, properties };
        if self.schema.records_needs() {
            let parameters = head.map_or(&[][..], |head| &head.signature.parameters);
            view.properties.needs =
                &self.types_of_query(&[&view.columns, parameters].concat(), query) | &binder.notes.grouped_keys;
        }
        // In a backup, a name in the text may stand for a view that has been renamed, and has no id here.
        for listed in &definition.sources {
            let is_listed = |it: &ViewSource| it.name == listed.name && it.is_qualified == listed.is_qualified;
            if let Some(at) = view.sources.iter().position(is_listed)
                && view.sources[at].table.is_none()
                && let Some((meant, Named::View(_))) = self.resolver().look_up(&listed.meant)
            {
                view.redirect(at, meant);
            }
        }
        Ok(Statement::CreateView { view: Arc::new(view), or_replace })
    }
}
