//! Writing views out where they are read.

use std::sync::Arc;

use expression::{LiteralClock, TimeZone};
use itertools::Itertools;
use model::{Error, Result, SqlState, View, ViewClock};

use super::{QueryBinder, Rows, fail, sql_functions::Arguments};
use crate::parse::{Syntax, parse};

impl QueryBinder<'_> {
    /// Such a text must bind even if a new one would be refused, since an earlier release has accepted it.
    pub fn is_in_stored_text(&self) -> bool {
        !self.resolver.open_views.is_empty() || self.is_in_formula || self.schema.is_being_restored()
    }

    pub fn clock(&self) -> ViewClock {
        ViewClock { now: self.environment.now, time_zone: self.environment.time_zone.to_string() }
    }

    pub fn view(&mut self, view: Arc<View>) -> Result<Rows> {
        self.check_not_closed(&view)?;
        let mut rows = self.within_view(view, Self::query)?;
        crate::lower::tree::add_barrier(&mut rows.plan);
        Ok(rows)
    }

    /// A view sees none of the names of the query that uses it.
    pub fn within_view<T>(
        &mut self,
        view: Arc<View>,
        bind: impl FnOnce(&mut Self, &sqlparser::ast::Query) -> Result<T>,
    ) -> Result<T> {
        let view = self.resolver.with_present_result(view);
        let arguments = view.properties.signature.as_ref().map(|signature| self.stand_ins_for(&view.name, signature));
        self.within_stored(view, arguments, bind)
    }

    /// With `arguments`, the view is a function.
    pub fn within_stored<T>(
        &mut self,
        view: Arc<View>,
        arguments: Option<Arguments>,
        bind: impl FnOnce(&mut Self, &sqlparser::ast::Query) -> Result<T>,
    ) -> Result<T> {
        let (name, kind) = (&view.name, if view.is_function() { "function" } else { "view" });
        let defined = self.resolver.defined_view.iter().map(|(name, _)| name);
        if self.resolver.open_views.iter().map(|open| &open.name).chain(defined).contains(name) {
            return fail(
                SqlState::INVALID_OBJECT_DEFINITION,
                format!("{kind} \"{name}\" is defined in terms of itself"),
            );
        }
        let sql = self.resolver.query_of(&view)?;
        self.write_out(crate::memory_needed(&sql) / crate::limits::BYTES_PER_WRITTEN_OUT_BYTE)?;
        let parsed = parse(&sql)?;
        let Some(Syntax::Query(query)) = parsed.first().map(|parsed| parsed.syntax()) else {
            return Err(Error::internal("a view's text is not a query"));
        };
        let clock = view.written.as_ref().map(literal_clock).transpose()?;
        if clock.is_some() {
            self.environment.note_clock_read();
        }
        let readers_clock = std::mem::replace(&mut self.environment.literal_clock, clock);
        self.reads.premises.views.push(view.name.clone());
        self.resolver.open_views.push(view);
        let outside = (std::mem::take(&mut self.blocks), std::mem::take(&mut self.ctes));
        let (callers, named) = (std::mem::replace(&mut self.arguments, arguments), self.named_ctes.len());
        let rows = bind(self, query);
        self.arguments = callers;
        self.named_ctes.truncate(named);
        (self.blocks, self.ctes) = outside;
        self.resolver.open_views.pop();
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
