//! Defining views, and writing them out where they are read.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use expression::{Environment, LiteralClock, TimeZone};
use itertools::Itertools;
use model::{Error, Properties, Result, SqlState, TableColumn, View, ViewClock, ViewSource};

use super::{
    Binder, Rows, fail,
    relations::Named,
    scope::Field,
    statements::{check_unique, rename_outputs},
    stored_types::declared_type,
};
use crate::{
    Parameters, Statement,
    parse::{Syntax, ViewDefinition, parse, quote_name},
};

impl Binder<'_> {
    pub fn create_view(&self, definition: &ViewDefinition) -> Result<Statement> {
        let qualified = self.with_qualified_constants(definition)?;
        let definition = qualified.as_ref().unwrap_or(definition);
        // A view may fail for this user, or have grown too large with those beneath it. It is restored all the same,
        // and fails its readers as it did. One that replaces none cannot be beneath itself.
        let may_outline = self.schema.is_being_restored() && !definition.or_replace;
        self.define_view(definition, false).or_else(|error| match may_outline {
            true => self.define_view(definition, true).or(Err(error)),
            false => Err(error),
        })
    }

    fn define_view(&self, definition: &ViewDefinition, is_outlining: bool) -> Result<Statement> {
        let ViewDefinition { columns: listed, query, text, .. } = definition;
        let (name, or_replace) = (self.new_name(&definition.name)?, definition.or_replace);
        self.check_permanent_schema(&name.schema, "a view in")?;
        if or_replace && self.schema.view(&name).is_some_and(|old| old.properties.partition_bound.is_some()) {
            return fail(SqlState::WRONG_OBJECT_TYPE, format!("\"{}\" is not a view", name.name));
        }
        let mut binder = Binder::new(self.schema, &self.environment, Parameters::NONE);
        binder.defined_view = Some((name.clone(), Vec::new()));
        binder.is_outlining = is_outlining;
        binder.listed_sources.clone_from(&definition.sources);
        let written = definition.written.clone().unwrap_or_else(|| self.clock());
        let clock = literal_clock(&written)?;
        // A restore makes the view as of its first day. On another, a constant such as a series up to now() may fail.
        let (now, time_zone, literal_clock) = (clock.now, clock.time_zone, Some(clock.clone()));
        binder.environment = Environment { now, statement_start: now, time_zone, literal_clock, ..binder.environment };
        let mut rows = binder.query(query)?;
        self.has_found_partitioned.set(binder.has_found_partitioned.get());
        rename_outputs(&mut rows, listed)?;
        let scales = rows.outputs.iter().map(|(_, output)| binder.scale_of(output)).collect_vec();
        let fields = binder.fields(rows)?.1;
        let column = |(field, scale): (&Field, _)| TableColumn {
            name: field.name.clone(),
            ty: declared_type(field.column.ty, scale),
            not_null: false,
        };
        let columns = fields.iter().zip(scales).map(column).collect_vec();
        check_unique(columns.iter().map(|column| &column.name))?;
        // Earlier builds recorded a computed numeric with its fixed scale, and a rounded time without its precision.
        let keeps = |(at, old): (usize, &TableColumn)| {
            columns
                .get(at)
                .is_some_and(|new| new.name == old.name && [new.ty, fields[at].column.ty.unrounded()].contains(&old.ty))
        };
        if or_replace
            && matches!(self.find(&name), Some(Named::View(old)) if !old.columns.iter().enumerate().all(keeps))
        {
            return fail(SqlState::INVALID_TABLE_DEFINITION, "cannot drop, rename or retype the columns of a view");
        }
        let sql = match listed.iter().map(|name| quote_name(name)).join(", ") {
            listed if listed.is_empty() => text.into(),
            listed => format!("SELECT * FROM ({text}\n) AS {} ({listed})", quote_name(&name.name)),
        };
        let sources = binder.defined_view.map(|(_, sources)| sources).unwrap_or_default();
        let written = (clock.was_read.load(Relaxed) || is_outlining && definition.written.is_some()).then_some(written);
        // The text is now a little longer and deeper.
        if !listed.is_empty() {
            parse(&sql)?;
        }
        let comments = self
            .schema
            .view(&name)
            .filter(|_| or_replace)
            .map(|replaced| replaced.properties.comments.clone())
            .unwrap_or_default();
        let mut view =
            View { name, sql, columns, sources, written, properties: Properties { comments, ..Default::default() } };
        if self.schema.records_needs() {
            view.properties.needs = &self.types_of_query(&view.columns, query) | &binder.grouped_keys;
        }
        // In a backup, a name in the text may stand for a view that has been renamed.
        for listed in &definition.sources {
            let is_listed = |it: &ViewSource| it.name == listed.name && it.is_qualified == listed.is_qualified;
            if let Some(at) = view.sources.iter().position(is_listed)
                && let Some((meant, Named::View(_))) = self.look_up(&listed.meant)
            {
                view.redirect(at, meant);
            }
        }
        Ok(Statement::CreateView { view: Arc::new(view), or_replace })
    }

    /// Such a text must bind even if a new one would be refused, since an earlier release has accepted it.
    pub fn is_in_stored_text(&self) -> bool {
        !self.open_views.is_empty() || self.is_in_formula || self.schema.is_being_restored()
    }

    pub fn clock(&self) -> ViewClock {
        ViewClock { now: self.environment.now, time_zone: self.environment.time_zone.to_string() }
    }

    pub fn view(&mut self, view: Arc<View>) -> Result<Rows> {
        self.check_not_closed(&view)?;
        self.within_view(view, Self::query)
    }

    /// A view sees none of the names of the query that uses it.
    pub fn within_view<T>(
        &mut self,
        view: Arc<View>,
        bind: impl FnOnce(&mut Self, &sqlparser::ast::Query) -> Result<T>,
    ) -> Result<T> {
        let name = &view.name;
        let defined = self.defined_view.iter().map(|(name, _)| name);
        if self.open_views.iter().map(|open| &open.name).chain(defined).contains(name) {
            return fail(SqlState::INVALID_OBJECT_DEFINITION, format!("view \"{name}\" is defined in terms of itself"));
        }
        self.write_out(crate::memory_needed(&view.sql) / crate::limits::BYTES_PER_WRITTEN_OUT_BYTE)?;
        let parsed = parse(&view.sql)?;
        let Some(Syntax::Query(query)) = parsed.first().map(|parsed| parsed.syntax()) else {
            return Err(Error::internal("a view's text is not a query"));
        };
        let clock = view.written.as_ref().map(literal_clock).transpose()?;
        if clock.is_some() {
            self.environment.note_clock_read();
        }
        let readers_clock = std::mem::replace(&mut self.environment.literal_clock, clock);
        self.open_views.push(view);
        let outside = (std::mem::take(&mut self.blocks), std::mem::take(&mut self.ctes));
        let rows = bind(self, query);
        (self.blocks, self.ctes) = outside;
        self.open_views.pop();
        self.environment.literal_clock = readers_clock;
        rows
    }
}

pub fn literal_clock(ViewClock { now, time_zone }: &ViewClock) -> Result<Arc<LiteralClock>> {
    Ok(clock_at(*now, TimeZone::parse(time_zone)?))
}

pub fn clock_at(now: i64, time_zone: TimeZone) -> Arc<LiteralClock> {
    Arc::new(LiteralClock { now, time_zone, was_read: false.into(), quoted: Default::default() })
}
