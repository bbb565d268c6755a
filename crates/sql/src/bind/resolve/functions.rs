//! The names of functions in SQL, and whose rights hold within one.

use std::sync::Arc;

use model::{FullName, Result, SYSTEM_SCHEMAS, TableColumn, View, ViewSource, temporary::is_temporary};

use super::{
    Named, Resolver,
    relations::{is_written, no_such_relation},
};
use crate::parse::Name;

impl Resolver<'_> {
    /// `name` is as it is stored, here and below.
    pub fn find_function(&self, name: &FullName) -> Option<Arc<View>> {
        model::interrupt::poll();
        let found = self.schema.view(name).filter(|view| view.is_function());
        self.missed_functions.borrow_mut().extend(found.is_none().then(|| name.clone()));
        found
    }

    pub fn look_up_function(&self, name: &Name) -> Option<(FullName, Named)> {
        let function = self.functions_on_path(name).into_iter().next()?;
        Some((function.name.clone(), Named::View(function)))
    }

    fn functions_on_path(&self, name: &Name) -> Vec<Arc<View>> {
        let schemas = self.schemas_for(name).into_iter().filter(|it| !is_temporary(it) && !SYSTEM_SCHEMAS.contains(it));
        let found = schemas.filter_map(|schema| self.find_function(&FullName::new(schema, &name.name)));
        found.filter(|_| self.check_database(name).is_ok()).collect()
    }

    /// Those that a call may mean, in the order of the search path. In a stored text, those that it meant at first.
    pub fn functions_called(&self, name: &Name) -> Vec<Arc<View>> {
        if self.is_in_catalog_view {
            return Vec::new();
        } else if let Some(view) = self.open_views.last() {
            return self.functions_among_sources(view, name).map(|it| it.1).collect();
        }
        let listed = self.listed_functions(name);
        if listed.is_empty() { self.functions_on_path(name) } else { listed }
    }

    fn functions_among_sources(&self, view: &View, name: &Name) -> impl Iterator<Item = (ViewSource, Arc<View>)> {
        let sources = view.sources_as_written().filter(|(written, it)| is_written(name, written, it.is_qualified));
        sources.filter_map(|(written, source)| match self.bound_to(source)? {
            Named::View(function) if function.is_function() => Some((source.called(written), function)),
            _ => None,
        })
    }

    fn listed_functions(&self, name: &Name) -> Vec<Arc<View>> {
        let listed = self.listed_sources.iter().filter(|it| is_written(name, &it.name, it.is_qualified));
        listed.filter_map(|it| self.functions_on_path(&it.meant).into_iter().next()).collect()
    }

    /// Whether a user's function of this name competes with the built-in ones.
    pub fn may_hide_built_in(&self, name: &Name) -> bool {
        if !self.open_views.is_empty() || self.is_in_catalog_view {
            return !self.functions_called(name).is_empty();
        }
        // A backup lists all that a view calls. The view may be older than a function that would now take a call.
        if self.defined_view.is_some() && self.schema.is_being_restored() {
            return !self.listed_functions(name).is_empty();
        }
        let mut known = self.function_names.borrow_mut();
        *known.entry(name.name.clone()).or_insert_with(|| !self.functions_called(name).is_empty())
    }

    /// For a call of one of `functions_called`: how this text knows it, and the function `with_present_result`.
    pub fn called(&mut self, name: &Name, function: Arc<View>) -> Result<(ViewSource, Arc<View>)> {
        let (full, function) = (function.name.clone(), self.with_present_result(function));
        if let Some(view) = self.open_views.last() {
            let source = self.functions_among_sources(view, name).find(|it| it.1.name == full);
            return Ok((source.ok_or_else(|| no_such_relation(name))?.0, function));
        }
        let look_up = |resolver: &Self, name: &Name| {
            let is_meant = resolver.functions_on_path(name).iter().any(|it| it.name == full);
            is_meant.then(|| (full.clone(), Named::View(function.clone())))
        };
        let (source, _) = self.source_by(name, &look_up)?;
        Ok((source, function))
    }

    /// A function that returns the rows of a table has the columns that this has now. If it has gained some, a `*` in the
    /// body stands for the new columns too.
    pub fn with_present_result(&self, mut function: Arc<View>) -> Arc<View> {
        let Some((_, source)) = function.returned_source() else { return function };
        let Some(named) = self.bound_to(source) else { return function };
        let has_grown = named.columns().len() > source.columns.len();
        let View { columns, sources, .. } = Arc::make_mut(&mut function);
        *columns =
            named.visible_columns().into_iter().map(|it| TableColumn { not_null: false, ..it.1.clone() }).collect();
        for source in sources.iter_mut().filter(|_| has_grown) {
            model::interrupt::poll();
            let present = match self.bound_to(source) {
                Some(Named::View(view)) => Named::View(self.with_present_result(view)),
                Some(other) => other,
                None => continue,
            };
            source.columns.extend(present.columns().iter().skip(source.columns.len()).map(|it| it.name.clone()));
        }
        function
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
