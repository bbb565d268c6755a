//! CREATE FUNCTION and DROP FUNCTION.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Error, Result, SqlState, TableColumn, Type, View,
    functions::{NAME_ENDING, Returns, Signature},
    temporary::is_temporary,
};
use sqlparser::ast::DataType;

use super::{DefinitionBinder, fail, refuse};
use crate::{
    Statement,
    bind::resolve::Named,
    parse::{FunctionCommand, FunctionDefinition, FunctionName, FunctionResult, Name, ViewDefinition},
};

/// As in PostgreSQL.
const MAX_FUNCTION_PARAMETERS: usize = 100;

/// What a function has beside its body.
pub struct Head {
    pub signature: Arc<Signature>,
    pub result: Vec<TableColumn>,
    /// The table or view whose rows it returns.
    pub source: Option<Name>,
    /// As in PostgreSQL, a quoted body reads a literal such as `'today'` at each call, and in the caller's time zone.
    pub reads_times_anew: bool,
}

impl DefinitionBinder<'_, '_> {
    pub fn function_command(&mut self, command: &FunctionCommand) -> Result<Statement> {
        let (functions, if_exists, cascade) = match command {
            FunctionCommand::Create(definition) => return self.create_function(definition),
            FunctionCommand::Drop { functions, if_exists, cascade } => (functions, *if_exists, *cascade),
        };
        let found = functions.iter().map(|name| self.function_named(name).map(|function| function.name.clone()));
        let is_missing =
            |error: &Error| [SqlState::UNDEFINED_FUNCTION, SqlState::UNDEFINED_OBJECT].contains(&error.state);
        let names: Vec<_> = found.filter(|it| !(if_exists && it.as_ref().is_err_and(is_missing))).try_collect()?;
        self.dropping(
            ("DROP FUNCTION", format!("function {}", names.iter().join(", "))),
            Vec::new(),
            names,
            Vec::new(),
            cascade,
        )
    }

    pub fn function_named(&self, FunctionName(name, parameters): &FunctionName) -> Result<Arc<View>> {
        self.resolver().check_database(name)?;
        let parameters = parameters.as_deref().map(|all| self.typed_names(all)).transpose()?;
        match self.resolver().look_up_function(name) {
            Some((_, Named::View(it))) if parameters.as_ref().is_none_or(|all| takes(&it, all)) => Ok(it),
            _ => {
                let (name, types) = (name.to_string(), parameters.iter().flatten().map(|it| it.ty).join(", "));
                fail(
                    SqlState::UNDEFINED_FUNCTION,
                    format!("function {}({types}) does not exist", name.trim_end_matches(NAME_ENDING)),
                )
            }
        }
    }

    fn create_function(&mut self, definition: &FunctionDefinition) -> Result<Statement> {
        let &FunctionDefinition { or_replace, volatility, is_strict, .. } = definition;
        let name = self.resolver().new_name(&definition.name)?;
        self.resolver().check_permanent_schema(&name.schema, "a function in")?;
        let parameters = self.typed_names(&definition.parameters)?;
        let (returns, result, source) = self.result(name.name.trim_end_matches(NAME_ENDING), definition)?;
        let invalid = |message: String| fail(SqlState::INVALID_FUNCTION_DEFINITION, message);
        if parameters.len() > MAX_FUNCTION_PARAMETERS {
            let message = format!("functions cannot have more than {MAX_FUNCTION_PARAMETERS} arguments");
            return fail(SqlState::TOO_MANY_ARGUMENTS, message);
        } else if let Some(twice) = parameters.iter().map(|it| &it.name).duplicates().find(|it| !it.is_empty()) {
            return invalid(format!("parameter name \"{twice}\" used more than once"));
        }
        let old = self.resolver().find_function(&name);
        if let Some(old) = &old {
            refuse(&[(!takes(old, &parameters), "a second function of one name in a schema")])?;
            if !or_replace {
                let message = format!("function \"{}\" already exists with same argument types", old.function_name());
                return fail(SqlState::DUPLICATE_FUNCTION, message);
            } else if !returns_the_same(&self.resolver().with_present_result(old.clone()), returns, &result) {
                return invalid("cannot change return type of existing function".into());
            }
        }
        let view = ViewDefinition {
            name: definition.name.clone(),
            or_replace: old.is_some(),
            is_temporary: false,
            columns: Vec::new(),
            sources: definition.sources.clone(),
            written: definition.written.clone(),
            query: self.queries.body_of_function(&definition.body)?,
            text: definition.body.clone(),
        };
        let signature = Arc::new(Signature { parameters, returns, volatility, is_strict });
        let reads_times_anew = definition.is_quoted && definition.written.is_none();
        self.create_view_or_function(&view, Some(&Head { signature, result, source, reads_times_anew }))
    }

    /// As in PostgreSQL, lengths and scales are dropped.
    fn typed_names(&self, written: &[(String, DataType)]) -> Result<Vec<TableColumn>> {
        written.iter().map(|(name, ty)| Ok(unmodified(name, self.queries.type_written(ty)?))).collect()
    }

    /// With the relation whose rows it returns, if it does.
    fn result(
        &self,
        function: &str,
        definition: &FunctionDefinition,
    ) -> Result<(Returns, Vec<TableColumn>, Option<Name>)> {
        let one = |ty: &DataType| self.typed_names(&[(function.into(), ty.clone())]);
        let ty = match &definition.result {
            FunctionResult::Value(ty) => return Ok((Returns::Value, one(ty)?, None)),
            FunctionResult::Table(columns) => return Ok((Returns::Table, self.typed_names(columns)?, None)),
            FunctionResult::SetOf(ty) => ty,
        };
        let mut resolver = self.queries.apart().resolver;
        resolver.listed_sources.clone_from(&definition.sources);
        if let DataType::Custom(written, _) = ty
            && one(ty).is_err()
            && let name = Name::new(written)?
            && let Ok((source, named)) = resolver.source(&name)
        {
            let known =
                named.visible_columns().into_iter().filter_map(|(at, it)| Some((source.columns.get(at)?, it.ty)));
            if source.name.is_system() || is_temporary(&source.name.schema) || !self.schema.follows_returned_rows() {
                return Ok((Returns::Table, known.map(|(name, ty)| unmodified(name, ty)).collect(), None));
            }
            let columns = known.map(|(name, ty)| TableColumn { name: name.clone(), ty, not_null: false });
            return Ok((Returns::RowsOfSource, columns.collect(), Some(name)));
        }
        Ok((Returns::SetOfValues, one(ty)?, None))
    }
}

/// Earlier releases stored `SETOF t` as a TABLE.
fn returns_the_same(old: &View, returns: Returns, result: &[TableColumn]) -> bool {
    let plain = |columns: &[TableColumn]| columns.iter().map(|it| unmodified(&it.name, it.ty)).collect_vec();
    let before = old.properties.signature.as_ref().map(|it| it.returns);
    (before == Some(returns) || (before, returns) == (Some(Returns::Table), Returns::RowsOfSource))
        && plain(&old.columns) == plain(result)
}

fn unmodified(name: &str, ty: Type) -> TableColumn {
    TableColumn { name: name.into(), ty: ty.unmodified(), not_null: false }
}

fn takes(function: &View, parameters: &[TableColumn]) -> bool {
    let own = function.properties.signature.iter().flat_map(|signature| &signature.parameters);
    own.map(|it| it.ty).eq(parameters.iter().map(|it| it.ty))
}
