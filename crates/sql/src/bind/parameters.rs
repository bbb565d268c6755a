//! `$1` and its kin: values when a statement is run, and stand-ins that learn their types when it is described.

use std::collections::HashMap;

use model::{Column, Error, Expr, Function, Result, SqlState, Type, Value};

use super::{Binder, fail};
use crate::{Parameters, limits::MAX_PARAMETERS, lower::tree};

pub struct Inference<'a> {
    given: Parameters<'a>,
    types: Vec<Option<Type>>,
    /// Each stand-in, with the position of its parameter.
    stand_ins: HashMap<Column, usize>,
}

impl<'a> Inference<'a> {
    pub fn new(given: Parameters<'a>) -> Self {
        let types = match given {
            Parameters::Declared(types) => types.iter().map(|ty| ty.filter(|ty| *ty != Type::Unknown)).collect(),
            Parameters::Values(values) => values.iter().map(|(_, ty)| Some(*ty)).collect(),
        };
        Self { given, types, stand_ins: HashMap::new() }
    }

    /// Whether the values are still to come, so that nothing may be concluded from a NULL.
    pub fn describing(&self) -> bool {
        matches!(self.given, Parameters::Declared(_)) && !self.types.is_empty()
    }

    /// If not, the statement is only being described.
    pub fn will_run(&self) -> bool {
        matches!(self.given, Parameters::Values(_))
    }

    pub fn has_values(&self) -> bool {
        matches!(self.given, Parameters::Values([_, ..]))
    }

    /// A cast around a stand-in tells its type. From then on it is a NULL of that type.
    pub fn learn(&mut self, expr: Expr) -> Expr {
        if self.stand_ins.is_empty() {
            return expr;
        }
        expr.replace(&mut |part| {
            let Expr::Call { function: Function::Cast, args, ty } = part else { return None };
            let Some(Expr::Column(column)) = args.first() else { return None };
            // A length or a scale belongs to the place where the value goes, and not to the value.
            self.types[*self.stand_ins.get(column)?].get_or_insert(ty.unmodified());
            Some(tree::null(*ty))
        })
    }

    pub fn types(&self) -> Result<Vec<Type>> {
        let known = |(at, ty): (usize, &Option<Type>)| match ty {
            Some(ty) => Ok(*ty),
            None if self.stand_ins.values().any(|used| *used == at) => Ok(Type::Text),
            None => fail(
                SqlState::INDETERMINATE_DATATYPE,
                format!("could not determine data type of parameter ${}", at + 1),
            ),
        };
        self.types.iter().enumerate().map(known).collect()
    }
}

impl Binder<'_> {
    pub fn parameter(&mut self, name: &str) -> Result<Expr> {
        let Some(number) = name.strip_prefix('$').and_then(|digits| digits.parse::<usize>().ok()) else {
            return fail(SqlState::SYNTAX_ERROR, format!("syntax error at or near \"{name}\""));
        };
        let missing = || Error::new(SqlState::UNDEFINED_PARAMETER, format!("there is no parameter {name}"));
        let at = number.checked_sub(1).filter(|at| *at < MAX_PARAMETERS).ok_or_else(missing)?;
        if let Some(arguments) = self.catalog.arguments.last() {
            return arguments.get(at).cloned().ok_or_else(missing);
        }
        let Inference { given, types, stand_ins } = &mut self.parameters;
        if let Parameters::Values(values) = given {
            let (value, ty) = values.get(at).ok_or_else(missing)?;
            // A client's `regclass` has a name or an OID, and the other is still to be looked up.
            if let Type::Reg(_) = ty.scalar() {
                let (sent, ty) = (Expr::Literal(value.clone(), *ty), *ty);
                let text = self.cast(sent, Type::Text, expression::Coercion::Explicit)?;
                return self.cast(text, ty, expression::Coercion::Explicit);
            }
            let exponent_bytes = if let Value::Text(text) = value { expression::exponent_bytes(text) } else { 0 };
            return self
                .write_out(expression::text_bytes(value) + exponent_bytes)
                .map(|()| Expr::Literal(value.clone(), *ty));
        }
        types.resize(types.len().max(number), None);
        Ok(types[at].map(tree::null).unwrap_or_else(|| {
            let column = self.builder.names.column(name, Type::Unknown);
            stand_ins.insert(column, at);
            column.into()
        }))
    }
}
