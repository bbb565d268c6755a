//! Functions in SQL, as `pg_proc` and its helpers show them.

use std::{collections::BTreeSet, fmt::Display, sync::Arc};

use expression::quote_ident;
use itertools::Itertools;
use model::{
    FullName, Result, Type, View,
    dependencies::Needed,
    functions::{Returns, Signature},
};

use super::{
    Directory,
    directory::oid_of_origin,
    enums::type_oid,
    maps::{array_text, qualified},
    rows::{NO_VALUE, PG_CLASS, Rows},
};
use crate::function_script::{create_function, result, typed_names};

const PG_PROC: u32 = 1255;
const PG_TYPE: u32 = 1247;
const SQL_LANGUAGE: u32 = 14;
const RECORD: u32 = 2249;

/// PostgreSQL's defaults, which a dump leaves out.
const USUAL_COST: u32 = 100;
const USUAL_ROWS: u32 = 1000;

impl Directory<'_> {
    fn each_function(
        &self,
        only: Option<u32>,
        mut visit: impl FnMut(u32, &Arc<View>, &Signature) -> Result<()>,
    ) -> Result<()> {
        for (&oid, name) in self.names.functions.range(only.unwrap_or(0)..=only.unwrap_or(u32::MAX)) {
            model::interrupt::poll();
            let Some(function) = self.schema.view(name) else { continue };
            function.properties.signature.iter().try_for_each(|signature| visit(oid, &function, signature))?;
        }
        Ok(())
    }

    /// For `pg_proc`.
    pub(super) fn sql_functions(&self, rows: &mut Rows) -> Result<()> {
        self.each_function(None, |oid, function, Signature { parameters, returns, volatility, is_strict }| {
            let (acl, is_of_rows) = (function.properties.acl(), *returns != Returns::Value);
            let names = parameters.iter().map(|it| it.name.as_str());
            rows.add(&[
                &oid,
                &function.function_name(),
                self.schemas.get(&function.name.schema).unwrap_or(&0),
                &self.role_oid(acl.owner),
                &SQL_LANGUAGE,
                &USUAL_COST,
                &if is_of_rows { USUAL_ROWS } else { 0 },
                is_strict,
                &is_of_rows,
                &volatility.name()[..1].to_lowercase(),
                &'u',
                &parameters.len(),
                &if let [only] = &function.columns[..] { type_oid(only.ty) } else { RECORD },
                &parameters.iter().map(|it| type_oid(it.ty)).join(" "),
                &if names.clone().all(str::is_empty) { NO_VALUE.into() } else { array_text(names) },
                &self.body(function),
                &self.acl_text(acl.grants.as_ref()),
            ])
        })
    }

    /// In today's names, as the query of a view is shown.
    fn body(&self, function: &Arc<View>) -> String {
        let function = crate::bind::portable_view(function, self.schema, &self.environment);
        crate::definition(&function, self.schema, &self.environment).unwrap_or_else(|_| function.sql.clone())
    }

    /// The present name of the relation whose rows it returns.
    fn returned_relation(&self, function: &View) -> Option<String> {
        let (_, source) = function.returned_source()?;
        let table = source.table.and_then(|id| self.schema.table_by_origin(id)).map(|table| table.full_name());
        let name = table.or_else(|| Some(self.schema.view_read_by(source)?.name.clone()))?;
        let has_it = |schema: &&str| self.names.relations.contains_key(&FullName::new(schema, &name.name));
        let is_visible = self.lookup_path().find(has_it) == Some(&name.schema);
        Some(if is_visible { quote_ident(&name.name).into() } else { qualified(&name) })
    }

    /// The table of the catalog that has the relation or the function.
    pub(super) fn class_of(&self, oid: u32) -> u32 {
        if self.names.functions.contains_key(&oid) { PG_PROC } else { PG_CLASS }
    }

    /// From these rows of `pg_depend`, pg_dump learns to make a function after all that its body names.
    pub(super) fn function_dependencies(&self, rows: &mut Rows) -> Result<()> {
        self.each_function(None, |oid, function, _| {
            let named =
                crate::constants::in_view(function).into_iter().filter_map(|it| self.names.relations.get(&it).copied());
            let read = function.sources.iter().filter_map(|it| it.table.map(oid_of_origin)).chain(named);
            let types = function.properties.needs.iter().filter(|it| matches!(it, Needed::Type(_)));
            let all =
                read.map(|it| (self.class_of(it), it)).chain(types.map(|it| (PG_TYPE, oid_of_origin(it.origin()))));
            BTreeSet::from_iter(all)
                .iter()
                .try_for_each(|(class, other)| rows.add(&[&PG_PROC, &oid, class, other, &0, &'n']))
        })
    }

    /// Their entries of the maps that also have those of the built-in functions.
    pub(super) fn map_functions(
        &self,
        map: &str,
        only: Option<u32>,
        mut add: impl FnMut(&dyn Display, &dyn Display) -> Result<()>,
    ) -> Result<()> {
        let quote = &|name: &str| quote_ident(name).into();
        let ty = &|ty: Type| crate::script::type_text(ty, self.schema);
        self.each_function(only, |oid, function, signature| {
            let full = qualified(&FullName::new(&function.name.schema, function.function_name()));
            let has_it = |schema: &&str| self.schema.view(&FullName::new(schema, &function.name.name)).is_some();
            let is_visible = self.lookup_path().find(has_it) == Some(&function.name.schema);
            let shown = if is_visible { quote(function.function_name()) } else { full.clone() };
            let result = || result(function, self.returned_relation(function), quote, ty);
            match map {
                "function oid" => [full, shown].iter().dedup().try_for_each(|name| add(name, &oid)),
                "function name" => add(&oid, &shown),
                "function is visible" => add(&oid, &is_visible),
                "function result" => add(&oid, &result()),
                "function arguments" => add(&oid, &typed_names(&signature.parameters, quote, ty)),
                "function definition" => {
                    let text = create_function(function, (&full, &result(), "", &self.body(function)), quote, ty);
                    add(&oid, &text.replacen("CREATE", "CREATE OR REPLACE", 1))
                }
                _ => Ok(()),
            }
        })
    }
}
