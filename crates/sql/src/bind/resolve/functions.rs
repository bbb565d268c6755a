//! The names of functions in SQL, and whose rights hold within one.

use std::sync::Arc;

use model::{FullName, Result, SqlState, View, ViewSource, temporary::is_temporary};

use super::{Named, Resolver};
use crate::parse::Name;

impl Resolver<'_> {
    /// `name` is as it is stored, here and below.
    pub fn find_function(&self, name: &FullName) -> Option<Arc<View>> {
        model::interrupt::poll();
        self.schema.view(name).filter(|view| view.is_function())
    }

    pub fn look_up_function(&self, name: &Name) -> Option<(FullName, Named)> {
        self.check_database(name).ok()?;
        let mut schemas = self.schemas_for(name).into_iter().filter(|schema| !is_temporary(schema));
        let function = schemas.find_map(|schema| self.find_function(&FullName::new(schema, &name.name)))?;
        Some((function.name.clone(), Named::View(function)))
    }

    /// For a call: the function, and how this text knows it. In a stored text, it is the one that was meant at first.
    pub fn called(&mut self, name: &Name) -> Result<Option<(ViewSource, Arc<View>)>> {
        match self.source_by(name, Self::look_up_function) {
            Ok((source, Named::View(view))) if view.is_function() => Ok(Some((source, view))),
            Err(error) if error.state != SqlState::UNDEFINED_TABLE => Err(error),
            _ => Ok(None),
        }
    }

    /// The view whose owner's rights and policies hold within `open`. As in PostgreSQL, those of a function are its
    /// invoker's, even if a view calls it.
    pub fn acting_for<'v>(&'v self, open: Option<&'v Arc<View>>) -> Option<&'v Arc<View>> {
        if open?.is_function() { self.refreshed_view() } else { open }
    }

    /// Its owner takes the place of the statement's role.
    pub(super) fn refreshed_view(&self) -> Option<&Arc<View>> {
        self.open_views.first().filter(|view| !view.is_plain())
    }
}
