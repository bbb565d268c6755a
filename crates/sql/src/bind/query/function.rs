//! A call in SQL's syntax, which may be of a scalar function, an aggregate, a window function or a series.

use expression::Coercion;
use model::{Error, Expr, Result, SqlState, Type, Value};
use sqlparser::ast;

use super::{
    QueryBinder, aggregate,
    expr::{is_mismatch, unnested},
    fail, ordered_set, refuse,
    sql_functions::is_no_built_in,
    window,
};
use crate::parse::{Name, type_named};

pub struct Call<'e> {
    pub name: String,
    pub args: Vec<&'e ast::Expr>,
    /// The argument is `*`.
    pub star: bool,
    pub distinct: bool,
    pub order: &'e [ast::OrderByExpr],
    /// The order is written in WITHIN GROUP, and not among the arguments.
    pub within_group: bool,
    pub filter: Option<&'e ast::Expr>,
    pub over: Option<&'e ast::WindowType>,
    pub null_treatment: Option<ast::NullTreatment>,
}

/// PostgreSQL's aggregates that we lack. They are refused, where any other unknown name is undefined.
const OTHER_AGGREGATES: &[&str] = &["range_agg", "xmlagg"];

const EXPAND_ARRAY: &str = "_pg_expandarray";

impl<'e> Call<'e> {
    fn new(function: &'e ast::Function) -> Result<Self> {
        let ast::Function { name, uses_odbc_syntax, parameters, args, filter, null_treatment, over, within_group } =
            function;
        refuse(&[
            (*uses_odbc_syntax, "ODBC's syntax for calls"),
            (*parameters != ast::FunctionArguments::None, "a call with two lists of arguments"),
        ])?;
        let (name, filter, over) = (built_in(name)?, filter.as_deref(), over.as_ref());
        let (order, within_group) = (&within_group[..], !within_group.is_empty());
        let null_treatment = *null_treatment;
        let mut call = Self {
            name,
            args: Vec::new(),
            star: false,
            distinct: false,
            order,
            within_group,
            filter,
            over,
            null_treatment,
        };
        let ast::FunctionArgumentList { duplicate_treatment, args, clauses } = match args {
            ast::FunctionArguments::None => return Ok(call),
            ast::FunctionArguments::Subquery(_) => {
                return Err(Error::unsupported("a subquery as an argument, without brackets of its own,"));
            }
            ast::FunctionArguments::List(list) => list,
        };
        call.distinct = *duplicate_treatment == Some(ast::DuplicateTreatment::Distinct);
        call.star = matches!(args[..], [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Wildcard)]);
        if call.star && duplicate_treatment.is_some() {
            return fail(SqlState::SYNTAX_ERROR, "syntax error at or near \"*\"");
        }
        if within_group && (call.distinct || !clauses.is_empty()) {
            return fail(SqlState::SYNTAX_ERROR, "cannot use DISTINCT or a second ORDER BY with WITHIN GROUP");
        }
        call.args = if call.star { Vec::new() } else { arguments(args)? };
        for clause in clauses {
            match clause {
                ast::FunctionArgumentClause::OrderBy(order) => call.order = order,
                ast::FunctionArgumentClause::IgnoreOrRespectNulls(treatment) => call.null_treatment = Some(*treatment),
                other => return Err(Error::unsupported(format!("{other} in a call"))),
            }
        }
        Ok(call)
    }

    /// The first thing about it that only an aggregate may have.
    pub fn aggregate_syntax(&self) -> Option<&'static str> {
        let parts = [self.star, self.distinct, !self.order.is_empty(), self.filter.is_some()];
        parts
            .into_iter()
            .zip(["*", "DISTINCT", "ORDER BY", "FILTER"])
            .find(|(present, _)| *present)
            .map(|(_, name)| name)
    }
}

impl QueryBinder<'_> {
    pub fn function(&mut self, function: &ast::Function) -> Result<Expr> {
        if let ast::FunctionArguments::Subquery(query) = &function.args
            && built_in(&function.name)? == "array"
        {
            return self.array_of_query(query);
        }
        if built_in(&function.name).is_err() {
            return self.qualified_call(function);
        }
        let call = Call::new(function)?;
        let is_plain = call.over.is_none() && call.null_treatment.is_none() && call.aggregate_syntax().is_none();
        if !is_plain || function.args == ast::FunctionArguments::None || !self.has_namesake(&function.name) {
            return self.built_in_call(function, &call, None);
        }
        // A built-in function may take a whole row, which no user's does.
        let Some(args) = self.arguments_unless_rows(&call.args)? else {
            return self.built_in_call(function, &call, None);
        };
        if !self.prefers_namesake(&function.name, &args)? {
            match self.built_in_call(function, &call, Some(args.clone())) {
                Err(error)
                    if is_no_built_in(&error) || is_mismatch(&error) || error.state == SqlState::WRONG_OBJECT_TYPE =>
                {
                    if self.best_function(&Name::new(&function.name)?, &args).is_err() {
                        return Err(error);
                    }
                }
                built_in => return built_in,
            }
        }
        self.value_of_sql_function(&function.name, args.clone())?
            .map_or_else(|| no_such_function(&call.name, &args), Ok)
    }

    fn arguments_unless_rows(&mut self, args: &[&ast::Expr]) -> Result<Option<Vec<Expr>>> {
        (!args.iter().any(|arg| self.is_row(arg))).then(|| self.exprs(args.iter().copied())).transpose()
    }

    /// For a call in FROM. None if it goes to a built-in function.
    pub fn arguments_of_namesake(
        &mut self,
        name: &ast::ObjectName,
        args: Vec<&ast::Expr>,
    ) -> Result<Option<Vec<Expr>>> {
        let Some(args) = self.arguments_unless_rows(&args)? else { return Ok(None) };
        Ok(self.prefers_namesake(name, &args)?.then_some(args))
    }

    /// `bound` has the arguments, if they have been bound already. An aggregate binds them in its own way.
    fn built_in_call(&mut self, function: &ast::Function, call: &Call, bound: Option<Vec<Expr>>) -> Result<Expr> {
        let name = call.name.as_str();
        refuse(&[(OTHER_AGGREGATES.contains(&name), &format!("the aggregate {name}"))])?;
        ordered_set::check_syntax(call)?;
        if let Some(treatment) = call.null_treatment.filter(|_| !window::PICKING.contains(&name)) {
            return Err(Error::unsupported(format!("{treatment} in {name}")));
        }
        if let Some(over) = call.over {
            return self.window_function(call, over);
        }
        if call.within_group || aggregate::NAMES.contains(&name) {
            return self.without_origins(|binder| binder.aggregate(call));
        }
        if window::NAMES.contains(&name) {
            return fail(SqlState::WRONG_OBJECT_TYPE, format!("window function {name} requires an OVER clause"));
        }
        if let Some(syntax) = call.aggregate_syntax() {
            let message = format!("{syntax} specified, but {name} is not an aggregate function");
            return fail(SqlState::WRONG_OBJECT_TYPE, message);
        }
        if name == "grouping" {
            return self.grouping(call);
        } else if let Some(value) = self.sequence_function(call)? {
            return Ok(value);
        }
        let borrowed_type = call.args.first().filter(|_| name == "pg_typeof").and_then(|arg| catalog_type(arg));
        let args = bound.map_or_else(|| self.arguments(call), Ok)?;
        if let (Some(ty), [_]) = (borrowed_type, &args[..]) {
            return Ok(Expr::Literal(Value::Text(ty.into()), Type::Text));
        }
        match name {
            _ if expression::is_set_function(name) => self.set_in_select_list(name, args, None),
            "pg_partition_ancestors" => {
                let all = self.partition_kin(name, &args)?;
                let one = self.set_in_select_list("unnest", vec![all], None)?;
                self.scalar_function("regclass", vec![one])
            }
            EXPAND_ARRAY => self.expand_array(args),
            "row_to_json" if matches!(call.args[..], [row] if self.is_row(row)) => self.call("to_json", args),
            _ => self.built_in_or_sql_function(&function.name, args),
        }
    }

    pub fn scalar_function(&mut self, name: &str, mut args: Vec<Expr>) -> Result<Expr> {
        if let Some(value) = self.catalog_function(name, &args) {
            return value;
        }
        match (name, type_named(name)) {
            // Pools call it when they take a connection back. No session can have such a lock.
            ("pg_advisory_unlock_all", _) if args.is_empty() => Ok(Expr::Literal(Value::Text("".into()), Type::Text)),
            ("row", _) => Err(Error::unsupported("a row as a value, outside a comparison,")),
            // These mention an argument twice.
            ("nullif" | "greatest" | "least", _) => {
                let args = args.into_iter().map(|arg| self.once(arg)).collect();
                self.call(name, args)
            }
            // Of a parameter, this is no cast but the function that takes a timestamptz.
            ("date", _) if matches!(&args[..], [Expr::Column(stand_in)] if stand_in.ty == Type::Unknown) => {
                let instant = self.cast(args.remove(0), Type::TimestampTz, Coercion::Implicit)?;
                self.cast(instant, Type::Date, Coercion::Explicit)
            }
            (_, Some(ty)) if args.len() == 1 => self.cast(args.remove(0), ty, Coercion::Explicit),
            _ => self.call(name, args),
        }
    }
}

/// The type that PostgreSQL gives to a call, if it is one of its catalog's, for which we have text.
fn catalog_type(expr: &ast::Expr) -> Option<&'static str> {
    let ast::Expr::Function(function) = unnested(expr) else { return None };
    match built_in(&function.name).ok()?.as_str() {
        "pg_typeof" => Some("regtype"),
        "current_user" | "session_user" | "current_role" | "user" => Some("name"),
        "current_database" | "current_catalog" | "current_schema" => Some("name"),
        _ => None,
    }
}

/// The name of one of PostgreSQL's own functions. Any other is a function in SQL.
pub fn built_in(name: &ast::ObjectName) -> Result<String> {
    match Name::new(name)? {
        Name { database: None, schema, name } if schema.as_ref().is_none_or(|schema| schema == "pg_catalog") => {
            Ok(name)
        }
        Name { schema: Some(schema), name, .. } if schema == "information_schema" && name == EXPAND_ARRAY => Ok(name),
        name => fail(SqlState::UNDEFINED_FUNCTION, format!("function {name} does not exist")),
    }
}

pub fn arguments(args: &[ast::FunctionArg]) -> Result<Vec<&ast::Expr>> {
    let argument = |arg| match arg {
        &ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(ref expr)) => Ok(expr),
        other => Err(Error::unsupported(format!("the argument {other}"))),
    };
    args.iter().map(argument).collect()
}

/// The arguments, if `expr` is `name(..)` and no more. The parser takes ROW and a nested ROLLUP for functions.
pub fn plain_call<'e>(expr: &'e ast::Expr, name: &str) -> Option<Vec<&'e ast::Expr>> {
    let ast::Expr::Function(function) = expr else { return None };
    let call = Call::new(function).ok()?;
    (call.name == name && call.over.is_none() && call.aggregate_syntax().is_none()).then_some(call.args)
}

pub fn no_such_function<T>(name: &str, args: &[Expr]) -> Result<T> {
    let types = itertools::join(args.iter().map(Expr::ty), ", ");
    fail(SqlState::UNDEFINED_FUNCTION, format!("function {name}({types}) does not exist"))
}
