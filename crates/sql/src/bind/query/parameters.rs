//! `$1` and its kin: values when a statement is run, and stand-ins that learn their types when it is described.

use std::{
    collections::{BTreeSet, HashMap},
    ops::ControlFlow,
};

use model::{Column, Error, Expr, Function, Result, SqlState, Table, Type, Value};
use sqlparser::ast;

use super::{QueryBinder, draws::calls_a_sequence, expr::unnested, fail};
use crate::{
    Call, Parameters,
    limits::MAX_PARAMETERS,
    lower::{Columns, tree},
    parse::Cell,
};

pub struct Inference<'a> {
    given: Parameters<'a>,
    /// Empty unless the statement stands for these.
    batch: &'a [Call],
    types: Vec<Option<Type>>,
    /// Each stand-in, with the position of its parameter.
    stand_ins: HashMap<Column, usize>,
    /// The stand-ins that have told their types.
    answered: Columns,
    /// Whether the body of a function is bound without a call, and so with NULL for each argument.
    pub lacks_arguments: bool,
}

impl<'a> QueryBinder<'a> {
    pub fn batch(&self) -> &'a [Call] {
        self.parameters.batch
    }

    /// Binds a row of an INSERT. In a batch, each has the parameters of its own statement.
    pub fn for_row<T>(&mut self, row: usize, bind: impl FnOnce(&mut Self) -> T) -> T {
        let Some((_, values)) = self.batch().get(row) else { return bind(self) };
        let others = std::mem::replace(&mut self.parameters.given, Parameters::Values(values));
        let bound = bind(self);
        self.parameters.given = others;
        bound
    }
}

impl<'a> Inference<'a> {
    pub fn new(given: Parameters<'a>) -> Self {
        let types = match given {
            Parameters::Declared(types) => types.iter().map(|ty| ty.filter(|ty| *ty != Type::Unknown)).collect(),
            Parameters::Values(values) => values.iter().map(|(_, ty)| Some(*ty)).collect(),
            Parameters::Batch(batch) => return Self { batch, ..Self::new(Parameters::NONE) },
        };
        Self { given, batch: &[], types, stand_ins: HashMap::new(), answered: Columns::new(), lacks_arguments: false }
    }

    /// Whether the values are still to come, so that nothing may be concluded from a NULL.
    pub fn describing(&self) -> bool {
        matches!(self.given, Parameters::Declared(_)) && !self.types.is_empty() || self.lacks_arguments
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
            let (at, asked) = (*self.stand_ins.get(column)?, ty.unmodified());
            let is_another_mention = self.answered.insert(*column);
            if self.types[at].is_none_or(|known| is_another_mention && would_cut(known, asked)) {
                self.types[at] = Some(asked);
            }
            Some(tree::null(*ty))
        })
    }

    /// As far as they are known, for the next part of the statement.
    pub fn types_so_far(&self) -> Vec<Option<Type>> {
        let is_used = |at| self.stand_ins.values().any(|used| *used == at);
        self.types.iter().enumerate().map(|(at, ty)| ty.or_else(|| is_used(at).then_some(Type::Text))).collect()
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

/// The positions of the parameters in it.
fn mentioned(expr: &ast::Expr) -> BTreeSet<usize> {
    let mut positions = BTreeSet::new();
    let _: ControlFlow<()> = ast::visit_expressions(expr, |part| {
        if let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = part {
            positions.extend(number_of(name).and_then(|number| number.checked_sub(1)));
        }
        ControlFlow::Continue(())
    });
    positions
}

fn number_of(name: &str) -> Option<usize> {
    name.strip_prefix('$')?.parse().ok()
}

/// Whether reading a value of `wide` as one of `narrow` drops a part of it without an error. If two mentions of a
/// parameter ask for both at once, PostgreSQL gives up. Here the wider serves both.
fn would_cut(narrow: Type, wide: Type) -> bool {
    use Type::{Date, Double, LongNumeric, Real, Time, Timestamp, TimestampTz};
    matches!(
        (narrow.scalar(), wide.scalar()),
        (Date | Time, Timestamp)
            | (Date | Time | Timestamp, TimestampTz)
            | (Real, Double)
            | (Real | Double, LongNumeric)
    )
}

impl QueryBinder<'_> {
    /// The cells of a row ask for their types at once. So a parameter that is a whole cell takes the type of that column
    /// only if this cuts nothing off its value in a later cell.
    pub fn widen_for_row<'c>(&mut self, table: &Table, cells: impl Iterator<Item = (&'c Cell, usize)>) {
        if self.parameters.will_run() {
            return;
        }
        let exprs =
            cells.filter_map(|(cell, at)| if let Cell::Expr(expr) = cell { Some((&**expr, cell, at)) } else { None });
        // For each parameter, the widest type so far, if it came first as a whole cell.
        let mut firsts = HashMap::<usize, Option<Type>>::new();
        let mut widened = HashMap::new();
        for (expr, cell, at) in exprs {
            for parameter in mentioned(expr) {
                let is_open = self.parameters.types.get(parameter).is_none_or(Option::is_none);
                let Some(&first) = firsts.get(&parameter) else {
                    let is_whole = matches!(unnested(expr), ast::Expr::Value(_));
                    firsts.insert(parameter, (is_open && is_whole).then(|| table.columns[at].ty.unmodified()));
                    continue;
                };
                let Some(narrow) = first.filter(|_| !calls_a_sequence(expr)) else { continue };
                let known = self.parameters.types.clone();
                let asked = self.cell(cell, table, at).ok().and_then(|_| *self.parameters.types.get(parameter)?);
                self.parameters.types.fill(None);
                self.parameters.types[..known.len()].copy_from_slice(&known);
                if asked.is_some_and(|asked| would_cut(narrow, asked)) {
                    firsts.insert(parameter, asked);
                    widened.insert(parameter, asked);
                }
            }
        }
        widened.into_iter().for_each(|(parameter, ty)| self.parameters.types[parameter] = ty);
    }

    pub fn parameter(&mut self, name: &str) -> Result<Expr> {
        let Some(number) = number_of(name) else {
            return fail(SqlState::SYNTAX_ERROR, format!("syntax error at or near \"{name}\""));
        };
        let missing = || Error::new(SqlState::UNDEFINED_PARAMETER, format!("there is no parameter {name}"));
        let at = number.checked_sub(1).filter(|at| *at < MAX_PARAMETERS).ok_or_else(missing)?;
        if let Some(arguments) = self.catalog.arguments.last() {
            return arguments.get(at).cloned().ok_or_else(missing);
        }
        if self.arguments.is_some() {
            return self.argument_at(at).ok_or_else(missing);
        }
        let Inference { given, types, stand_ins, .. } = &mut self.parameters;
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
