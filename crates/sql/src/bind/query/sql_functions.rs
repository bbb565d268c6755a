//! Calls of functions in SQL. The body is written out where it is called: as an expression, a subquery or an item of FROM.

use std::{ops::ControlFlow, sync::Arc};

use expression::Coercion;
use itertools::{Itertools, izip};
use model::{
    Error, Expr, FullName, Result, SqlState, TableColumn, View,
    acl::Privileges,
    functions::{NAME_ENDING, Returns, Signature},
    logical::Logical,
};
use sqlparser::ast;

use super::{
    QueryBinder, Rows, aggregate,
    deferred::Work,
    expr::is_mismatch,
    fail,
    from::Relation,
    function::{arguments, built_in, no_such_function},
    refuse,
    scope::{Clause, Scope},
};
use crate::{
    limits::BYTES_PER_WRITTEN_OUT_BYTE,
    lower::{Question, Subquery, tree},
    parse::{Name, Syntax, identifier, parse, stored_name},
};

/// What the parameters of a function stand for.
pub struct Arguments {
    function: String,
    values: Vec<(String, Expr)>,
}

impl Arguments {
    fn new(function: &FullName, signature: &Signature, values: impl Iterator<Item = Expr>) -> Self {
        let values = signature.parameters.iter().map(|it| it.name.clone()).zip(values).collect();
        Self { function: function.name.trim_end_matches(NAME_ENDING).into(), values }
    }

    pub fn numbered(&self, at: usize) -> Option<Expr> {
        self.values.get(at).map(|(_, value)| value.clone())
    }
}

/// A function, with its arguments in the types of its parameters.
struct Called {
    function: Arc<View>,
    signature: Arc<Signature>,
    args: Vec<Expr>,
}

impl Called {
    /// Where it does not hold, there is no result.
    fn runs(&self) -> Expr {
        let checked = self.args.iter().filter(|_| self.signature.is_strict);
        Expr::all(checked.map(|arg| tree::not(tree::is_null(arg.clone()))))
    }

    fn arguments(&self) -> Option<Arguments> {
        Some(Arguments::new(&self.function.name, &self.signature, self.args.iter().cloned()))
    }
}

/// Whether a call has failed for lack of a built-in function that takes its arguments.
pub fn is_no_built_in(error: &Error) -> bool {
    [SqlState::UNDEFINED_FUNCTION, SqlState::FEATURE_NOT_SUPPORTED].contains(&error.state)
}

impl QueryBinder<'_> {
    /// As in PostgreSQL, a built-in function comes first. So no user's function can take a call from one.
    pub fn built_in_or_sql_function(&mut self, written: &ast::ObjectName, args: Vec<Expr>) -> Result<Expr> {
        match self.scalar_function(&built_in(written)?, args.clone()) {
            Err(error) if is_no_built_in(&error) => self.value_of_sql_function(written, args)?.ok_or(error),
            built_in => built_in,
        }
    }

    /// A call whose name has a user's schema.
    pub fn qualified_call(&mut self, call: &ast::Function) -> Result<Expr> {
        let name = Name::new(&call.name)?;
        let is_plain = call.over.is_none()
            && call.filter.is_none()
            && call.within_group.is_empty()
            && call.null_treatment.is_none();
        let args = match &call.args {
            ast::FunctionArguments::List(it)
                if is_plain && it.clauses.is_empty() && it.duplicate_treatment.is_none() =>
            {
                self.exprs(arguments(&it.args)?)?
            }
            _ => return fail(SqlState::UNDEFINED_FUNCTION, format!("no aggregate or window function {name} exists")),
        };
        self.value_of_sql_function(&call.name, args.clone())?
            .map_or_else(|| no_such_function(&name.to_string(), &args), Ok)
    }

    /// None if no function has the name, here and below.
    fn called(&mut self, written: &ast::ObjectName, args: Vec<Expr>) -> Result<Option<Called>> {
        let name = Name::new(written)?;
        let Some((_, function)) = self.resolver.called(&stored_name(name.clone()))? else { return Ok(None) };
        let Some(signature) = function.properties.signature.clone() else { return Ok(None) };
        // Nothing would keep the function from being dropped.
        refuse(&[(self.is_in_formula, "a function in SQL within a default, a CHECK or a policy")])?;
        self.resolver.need_on_view(&function, Some(Privileges::EXECUTE));
        [&signature.parameters, &function.columns].into_iter().for_each(|all| self.resolver.note_enums(all));
        self.respell_call(written, &function);
        let pass = |(arg, parameter): (&Expr, &TableColumn)| self.cast(arg.clone(), parameter.ty, Coercion::Implicit);
        match (args.len() == signature.parameters.len())
            .then(|| izip!(&args, &signature.parameters).map(pass).collect())
        {
            Some(Ok(args)) => Ok(Some(Called { function, signature, args })),
            Some(Err(error)) if !is_mismatch(&error) => Err(error),
            _ => no_such_function(&name.to_string(), &args),
        }
    }

    fn value_of_sql_function(&mut self, written: &ast::ObjectName, args: Vec<Expr>) -> Result<Option<Expr>> {
        let Some(mut call) = self.called(written, args)? else { return Ok(None) };
        let is_of_rows = call.signature.returns != Returns::Value;
        refuse(&[(is_of_rows, "calling a function in SQL that returns rows anywhere but in FROM")])?;
        let key = (call.function.name.clone(), call.args.clone());
        let block = self.block();
        if let Some((_, value)) = block.calls.iter().find(|it| it.0 == key && block.clause != Clause::Plain("WHERE")) {
            return Ok(Some(value.clone()));
        }
        // An argument is evaluated once, however often the body names it.
        call.args = call.args.into_iter().map(|arg| self.once(arg)).collect();
        let (value, is_subquery) = self.within_stored(call.function.clone(), call.arguments(), |binder, body| {
            let Some(expr) = sole_expression(body) else { return Ok((binder.first_value(&call, body)?, true)) };
            let value = binder.within(Scope::default(), Clause::Plain("a function"), |binder| binder.expr(expr))?;
            Ok((binder.cast(value, call.function.columns[0].ty, Coercion::Assignment)?, false))
        })?;
        let is_repeatable = !expression::is_volatile(&value) && !self.has_volatile_operand(&value);
        let value = tree::when(call.runs(), value);
        if (is_subquery || is_repeatable && !self.placeholders(&value).is_empty())
            && matches!(self.block().clause, Clause::Output | Clause::Grouped("HAVING"))
        {
            self.block().calls.push((key, value.clone()));
        }
        Ok(Some(value))
    }

    /// A subquery for the first row of the body. It is computed once for each distinct list of arguments.
    fn first_value(&mut self, call: &Called, body: &ast::Query) -> Result<Expr> {
        let rows = self.rows_of_body(call, body)?;
        refuse(&[(
            self.builder.draws(&rows.plan),
            "a volatile query as the body of a function that returns one value",
        )])?;
        let order = rows.order.breaking_ties_of(&[]);
        let (mut plan, fields) = self.fields(rows)?;
        if !has_one_row(&plan) {
            plan = Logical::Limit { input: Box::new(plan), order, offset: 0, count: Some(1) };
        }
        let question = Question::Value(fields[0].column);
        Ok(self.defer(call.function.function_name(), Work::Subquery(Subquery { plan, question })))
    }

    fn rows_of_body(&mut self, call: &Called, body: &ast::Query) -> Result<Rows> {
        // Within a query, each mention would draw anew for each row.
        let is_drawn = |arg: &Expr| {
            let is_of_sequence = self.reads(arg).iter().any(|read| self.draws.pending.iter().any(|it| it.0 == *read));
            is_of_sequence || expression::is_volatile(arg) || self.has_volatile_operand(arg) || self.has_series(arg)
        };
        let what = "a volatile or set-returning argument of a function whose body is a query";
        refuse(&[(call.args.iter().any(is_drawn), what)])?;
        let mut rows = self.query(body)?;
        self.as_result(&mut rows, &call.function.columns).map(|()| rows)
    }

    pub fn rows_of_sql_function(
        &mut self,
        written: &ast::ObjectName,
        args: Vec<Expr>,
        with_ordinality: bool,
        alias: &Option<ast::TableAlias>,
    ) -> Result<Option<Relation>> {
        let Some(call) = self.called(written, args.clone())? else { return Ok(None) };
        refuse(&[(with_ordinality, "WITH ORDINALITY of a function in SQL")])?;
        let name = call.function.function_name();
        let mut rows = if call.signature.returns == Returns::Value {
            let value = self.within(Scope::default(), Clause::Plain("FROM"), |binder| {
                binder.value_of_sql_function(written, args)
            })?;
            Rows {
                plan: tree::unit(),
                outputs: Vec::from_iter(value.map(|it| (name.into(), it))),
                order: Default::default(),
            }
        } else {
            let mut rows = self.within_stored(call.function.clone(), call.arguments(), |binder, body| {
                binder.rows_of_body(&call, body)
            })?;
            rows.plan = self.filter(rows.plan, call.runs())?;
            rows
        };
        // The alias of a function with one column names that column too.
        let is_scalar = call.signature.returns != Returns::Table;
        if let Some(alias) = alias.as_ref().filter(|_| is_scalar) {
            rows.outputs[0].0 = identifier(&alias.name);
        }
        let mut relation = self.relation(rows, name, alias)?;
        relation.scope.tables[0].is_scalar = relation.scope.fields.len() == 1;
        Ok(Some(relation))
    }

    /// Gives the rows of a body the names and the types that its function declares.
    pub fn as_result(&mut self, rows: &mut Rows, result: &[TableColumn]) -> Result<()> {
        let mismatch = |detail: String| {
            Error::new(SqlState::INVALID_FUNCTION_DEFINITION, "return type mismatch in function").with_detail(detail)
        };
        if rows.outputs.len() != result.len() {
            return Err(mismatch(format!(
                "Its query has {} columns, and its result {}.",
                rows.outputs.len(),
                result.len()
            )));
        }
        for (output, TableColumn { name, ty, .. }) in izip!(&mut rows.outputs, result) {
            let value =
                self.cast(output.1.clone(), *ty, Coercion::Assignment).map_err(|error| match is_mismatch(&error) {
                    true => mismatch(format!("Its query gives {} where its result has {ty}.", output.1.ty())),
                    false => error,
                })?;
            *output = (name.clone(), value);
        }
        Ok(())
    }

    /// For a name that no column has, as `error` says.
    pub fn argument_named(&self, parts: &[String], error: &Error) -> Option<Expr> {
        let Arguments { function, values } = self.arguments.as_ref().filter(|_| !self.is_in_formula)?;
        let name = match (parts, error.state) {
            ([name], SqlState::UNDEFINED_COLUMN | SqlState::FEATURE_NOT_SUPPORTED) => name,
            ([own, name], SqlState::UNDEFINED_TABLE | SqlState::UNDEFINED_COLUMN) if own == function => name,
            _ => return None,
        };
        values.iter().find(|(own, _)| own == name).map(|(_, value)| value.clone())
    }

    /// For a body that is only checked or described.
    pub fn stand_ins_for(&mut self, function: &FullName, signature: &Signature) -> Arguments {
        self.parameters.lacks_arguments = true;
        self.resolver.note_enums(&signature.parameters);
        Arguments::new(function, signature, signature.parameters.iter().map(|it| tree::null(it.ty)))
    }

    pub fn body_of_function(&mut self, text: &str) -> Result<Box<ast::Query>> {
        self.write_out(crate::memory_needed(text) / BYTES_PER_WRITTEN_OUT_BYTE)?;
        match parse(text)?.iter().exactly_one().map(|parsed| (parsed.is_plain_query(), parsed.syntax())) {
            Ok((true, Syntax::Query(query))) => Ok(query.clone()),
            _ => Err(Error::unsupported("a function whose body is no query")),
        }
    }
}

/// The body's one expression, if it has nothing else, and that needs no operator of its own.
fn sole_expression(body: &ast::Query) -> Option<&ast::Expr> {
    let [item @ (ast::SelectItem::UnnamedExpr(expr) | ast::SelectItem::ExprWithAlias { expr, .. })] =
        &body.body.as_select()?.projection[..]
    else {
        return None;
    };
    let is_of_rows = |name: String| aggregate::NAMES.contains(&name.as_str()) || expression::is_set_function(&name);
    let needs_operator = ast::visit_expressions(expr, |part| match part {
        ast::Expr::Subquery(_) | ast::Expr::Exists { .. } | ast::Expr::InSubquery { .. } => ControlFlow::Break(()),
        ast::Expr::Function(call)
            if call.over.is_some()
                || !call.within_group.is_empty()
                || matches!(call.args, ast::FunctionArguments::Subquery(_))
                || built_in(&call.name).is_ok_and(is_of_rows) =>
        {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    (needs_operator.is_continue() && body.to_string() == format!("SELECT {item}")).then_some(expr)
}

/// At most.
fn has_one_row(plan: &Logical) -> bool {
    match plan {
        Logical::Map { input, .. } | Logical::Filter { input, .. } => has_one_row(input),
        Logical::Limit { count, .. } => *count == Some(1),
        Logical::Aggregate { keys, .. } => keys.is_empty(),
        other => tree::is_unit(other),
    }
}
