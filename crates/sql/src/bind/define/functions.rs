//! CREATE FUNCTION and DROP FUNCTION.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Error, Result, SqlState, TableColumn, Type, View,
    functions::{NAME_ENDING, Returns, Signature},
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
        let (returns, result) = self.result(name.name.trim_end_matches(NAME_ENDING), &definition.result)?;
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
            } else if old.properties.signature.as_ref().map(|it| it.returns) != Some(returns) || old.columns != result {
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
        self.create_view_or_function(&view, Some(&Head { signature, result, reads_times_anew }))
    }

    /// As in PostgreSQL, lengths and scales are dropped.
    fn typed_names(&self, written: &[(String, DataType)]) -> Result<Vec<TableColumn>> {
        written.iter().map(|(name, ty)| Ok(unmodified(name, self.queries.type_written(ty)?))).collect()
    }

    fn result(&self, function: &str, written: &FunctionResult) -> Result<(Returns, Vec<TableColumn>)> {
        let one = |ty: &DataType| self.typed_names(&[(function.into(), ty.clone())]);
        match written {
            FunctionResult::Value(ty) => Ok((Returns::Value, one(ty)?)),
            FunctionResult::Table(columns) => Ok((Returns::Table, self.typed_names(columns)?)),
            // The rows of a table, with the columns that it has now.
            FunctionResult::SetOf(ty @ DataType::Custom(name, _))
                if one(ty).is_err()
                    && let Some((_, named)) = self.resolver().look_up(&Name::new(name)?) =>
            {
                Ok((
                    Returns::Table,
                    named.visible_columns().iter().map(|(_, it)| unmodified(&it.name, it.ty)).collect(),
                ))
            }
            FunctionResult::SetOf(ty) => Ok((Returns::SetOfValues, one(ty)?)),
        }
    }
}

fn unmodified(name: &str, ty: Type) -> TableColumn {
    TableColumn { name: name.into(), ty: ty.unmodified(), not_null: false }
}

fn takes(function: &View, parameters: &[TableColumn]) -> bool {
    let own = function.properties.signature.iter().flat_map(|signature| &signature.parameters);
    own.map(|it| it.ty).eq(parameters.iter().map(|it| it.ty))
}
