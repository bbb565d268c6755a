//! Calls of functions in SQL. The body is written out where it is called: as an expression, a subquery or an item of FROM.

use std::{ops::ControlFlow, sync::Arc};

use expression::{Coercion, marks};
use itertools::{Itertools, izip};
use model::{
    Column, Error, Expr, FullName, Result, SqlState, TableColumn, Type, View,
    acl::Privileges,
    functions::{NAME_ENDING, Returns, Signature, Volatility},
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
    scope::{Clause, Field, Scope},
};
use crate::{
    limits::BYTES_PER_WRITTEN_OUT_BYTE,
    lower::{Question, Subquery, passing, tree},
    parse::{Name, Syntax, identifier, parse, stored_name},
};

/// What the parameters of a function stand for.
pub struct Arguments {
    function: String,
    values: Vec<(String, Expr)>,
    /// The collation that all of them have.
    are_in_c: bool,
    /// Whether the body becomes part of the caller's expression, in which the arguments must still be found.
    are_among_callers: bool,
}

impl Arguments {
    fn new(function: &FullName, signature: &Signature, values: impl Iterator<Item = Expr>) -> Self {
        let values = signature.parameters.iter().map(|it| it.name.clone()).zip(values).collect();
        let function = function.name.trim_end_matches(NAME_ENDING).into();
        Self { function, values, are_in_c: false, are_among_callers: false }
    }
}

/// A function, with its arguments in the types of its parameters.
struct Called {
    function: Arc<View>,
    signature: Arc<Signature>,
    args: Vec<Expr>,
    is_in_c: bool,
    /// Its result's columns, as the calling text knows them.
    known_columns: Vec<String>,
}

impl Called {
    /// Where it does not hold, there is no result.
    fn runs(&self) -> Expr {
        let checked = self.args.iter().enumerate().filter(|_| self.signature.is_strict);
        Expr::all(checked.map(|(at, arg)| tree::not(tree::is_null(in_body(arg, at, false)))))
    }
}

/// A constant is taken for no key, and some functions want to see it as it is.
fn in_body(arg: &Expr, position: usize, is_in_c: bool) -> Expr {
    let is_constant = arg.columns().is_empty() && !expression::is_volatile(arg);
    if is_constant { arg.clone() } else { marks::argument(arg.clone(), position, is_in_c) }
}

/// Whether a call has failed for lack of a built-in function that takes its arguments.
pub fn is_no_built_in(error: &Error) -> bool {
    [SqlState::UNDEFINED_FUNCTION, SqlState::FEATURE_NOT_SUPPORTED].contains(&error.state)
}

impl QueryBinder<'_> {
    /// For a call that no user's function takes better than a built-in one would.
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
        let Some(best) = self.best_function(&name, &args)? else { return Ok(None) };
        let (source, function) = self.resolver.called(&stored_name(name), best)?;
        let Some(signature) = function.properties.signature.clone() else { return Ok(None) };
        // Nothing would keep the function from being dropped.
        refuse(&[(self.is_in_formula, "a function in SQL within a default, a CHECK or a policy")])?;
        self.resolver.need_on_view(&function, Some(Privileges::EXECUTE));
        [&signature.parameters, &function.columns].into_iter().for_each(|all| self.resolver.note_enums(all));
        self.respell_call(written, &function);
        let pass = |(arg, parameter): (Expr, &TableColumn)| self.cast(arg, parameter.ty, Coercion::Implicit);
        let args: Vec<_> = izip!(args, &signature.parameters).map(pass).try_collect()?;
        if !self.is_in_stored_text() {
            marks::check_collations(&args)?;
        }
        let is_in_c = marks::is_in_c(&args, &|it| self.builder.in_c.contains(it));
        Ok(Some(Called { function, signature, args, is_in_c, known_columns: source.columns }))
    }

    fn within_body<T>(
        &mut self,
        call: &Called,
        is_for_each_row: bool,
        bind: impl FnOnce(&mut Self, &ast::Query) -> Result<T>,
    ) -> Result<T> {
        let arguments = Arguments::new(&call.function.name, &call.signature, call.args.iter().cloned());
        let sees_writes = is_for_each_row && call.signature.volatility == Volatility::Volatile;
        let outer = self.own_writes.function.clone();
        self.own_writes.function = outer.clone().or_else(|| sees_writes.then(|| arguments.function.clone()));
        let bound =
            self.within_stored(call.function.clone(), Some(Arguments { are_in_c: call.is_in_c, ..arguments }), bind);
        self.own_writes.function = outer;
        bound
    }

    pub fn value_of_sql_function(&mut self, written: &ast::ObjectName, args: Vec<Expr>) -> Result<Option<Expr>> {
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
        let (value, is_subquery) = self.within_body(&call, true, |binder, body| {
            let Some(expr) = sole_expression(body) else { return Ok((binder.first_value(&call, body)?, true)) };
            binder.arguments.iter_mut().for_each(|it| it.are_among_callers = true);
            let value = binder.within(Scope::default(), Clause::Plain("a function"), |binder| binder.expr(expr))?;
            Ok((binder.cast(value, call.function.columns[0].ty, Coercion::Assignment)?, false))
        })?;
        let is_repeatable = !expression::is_volatile(&value) && !self.has_volatile_operand(&value);
        let (name, is_in_c) = (call.function.name.to_string(), |it: &Column| self.builder.in_c.contains(it));
        let value = marks::called(tree::when(call.runs(), value), &name, &key.1, &is_in_c);
        if (is_subquery || is_repeatable && !self.placeholders(&value).is_empty())
            && matches!(self.block().clause, Clause::Output | Clause::Grouped(_))
        {
            self.block().calls.push((key, value.clone()));
        }
        Ok(Some(value))
    }

    /// A subquery for the first row of the body. It is computed once for each distinct list of arguments.
    fn first_value(&mut self, call: &Called, body: &ast::Query) -> Result<Expr> {
        // What a row's columns go into is the caller's to compute: after its grouping, and where its CASE gets to the call.
        let mut computed = Vec::new();
        for (at, arg) in call.args.iter().enumerate() {
            let is_bare = matches!(arg, Expr::Column(_)) && self.placeholders(arg).is_empty();
            if !is_bare && !self.reads(arg).is_empty() {
                let parameter = self.builder.names.column(self.builder.describe(arg), arg.ty());
                self.arguments.iter_mut().for_each(|it| it.values[at].1 = parameter.into());
                computed.push((parameter, in_body(arg, at, call.is_in_c)));
            }
        }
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
        let subquery = Subquery { plan, question: Question::Value(fields[0].column) };
        Ok(self.defer(call.function.function_name(), Work::Call(computed, subquery)))
    }

    fn rows_of_body(&mut self, call: &Called, body: &ast::Query) -> Result<Rows> {
        // Within a query, each mention would draw anew for each row.
        let is_drawn = |arg: &Expr| {
            self.draws_for(arg)
                || expression::is_volatile(arg)
                || self.has_volatile_operand(arg)
                || self.has_series(arg)
        };
        let what = "a volatile or set-returning argument of a function whose body is a query";
        refuse(&[(call.args.iter().any(is_drawn), what)])?;
        self.reads.calls_query = true;
        let mut rows = self.query(body)?;
        self.as_result(&mut rows, &call.function.columns).map(|()| rows)
    }

    /// The rows of a function that returns some, each column in the collation that PostgreSQL gives it.
    fn rows_of_call(&mut self, call: &Called, is_lateral: bool) -> Result<Rows> {
        let mut rows = self.within_body(call, is_lateral, |binder, body| binder.rows_of_body(call, body))?;
        let source = call.function.returned_source().and_then(|(_, source)| self.resolver.bound_to(source));
        let in_c = match &source {
            Some(named) => named.visible_columns().iter().map(|it| named.properties().in_c.contains(&it.0)).collect(),
            None => vec![call.is_in_c && rows.outputs.len() == 1; rows.outputs.len()],
        };
        for ((_, value), is_c) in izip!(&mut rows.outputs, in_c) {
            let is_c = is_c || value.ty().scalar() == Type::Name;
            *value = marks::in_collation(value.clone(), is_c, &|it| self.builder.in_c.contains(it));
        }
        rows.plan = self.filter(rows.plan, call.runs())?;
        Ok(rows)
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
        let read = call.args.iter().flat_map(|arg| self.reads(arg)).unique().collect_vec();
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
            self.rows_of_call(&call, !read.is_empty())?
        };
        // The alias of a function with one column names that column too.
        let is_scalar = matches!(call.signature.returns, Returns::Value | Returns::SetOfValues);
        if let Some(alias) = alias.as_ref().filter(|_| is_scalar) {
            rows.outputs[0].0 = identifier(&alias.name);
        }
        let is_of_source = call.signature.returns == Returns::RowsOfSource;
        let present = rows.outputs.iter().map(|it| it.0.clone()).collect_vec();
        izip!(&mut rows.outputs, &call.known_columns)
            .filter(|_| is_of_source)
            .for_each(|(now, then)| now.0.clone_from(then));
        let mut relation = self.relation(rows, name, alias)?;
        // It is called again for each row that gives it arguments, even if its body ignores them.
        if !read.is_empty() && self.builder.draws(&relation.plan) {
            let what = "a function with a volatile subquery or WITH query, called for each row of FROM,";
            refuse(&[(self.builder.draws_once(&relation.plan), what)])?;
            relation.plan = tree::filter(relation.plan, passing(&read));
        }
        let Scope { fields, tables } = &mut relation.scope;
        tables[0].is_scalar = fields.len() == 1 && !is_of_source;
        if is_of_source {
            self.note_declared(fields.iter().map(|field| field.column));
            tables[0].row = izip!(present, &*fields).map(|(name, field)| Field { name, ..*field }).collect();
            [fields, &mut tables[0].fields].into_iter().for_each(|fields| fields.truncate(call.known_columns.len()));
        }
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
        let Arguments { function, values, .. } = self.arguments.as_ref().filter(|_| !self.is_in_formula)?;
        let name = match (parts, error.state) {
            ([name], SqlState::UNDEFINED_COLUMN | SqlState::FEATURE_NOT_SUPPORTED) => name,
            ([own, name], SqlState::UNDEFINED_TABLE | SqlState::UNDEFINED_COLUMN) if own == function => name,
            _ => return None,
        };
        self.argument_at(values.iter().position(|(own, _)| own == name)?)
    }

    /// A mention of a parameter in the body that is being bound.
    pub fn argument_at(&self, position: usize) -> Option<Expr> {
        let Arguments { values, are_in_c, are_among_callers, .. } = self.arguments.as_ref()?;
        let (_, value) = values.get(position)?;
        // Two keys of the body's grouping sets stay two, whatever the arguments are.
        if self.may_be_optional_key() {
            return Some(marks::argument(value.clone(), position, *are_in_c));
        }
        let value = if *are_among_callers { in_body(value, position, *are_in_c) } else { value.clone() };
        Some(marks::in_collation(value, *are_in_c, &|it| self.builder.in_c.contains(it)))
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
