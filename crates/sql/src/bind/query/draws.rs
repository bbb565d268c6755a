//! `nextval` and its kin, and the defaults of identity and serial columns.
//!
//! Only the coordinator draws from sequences. So a call is bound as a placeholder column, and `QueryBinder::draw` later ends a
//! step below the expressions that have one. A call in any place where that cannot be done is refused.

use std::{ops::ControlFlow, sync::Arc};

use expression::Coercion;
use itertools::{Itertools, izip};
use model::{
    Column, Error, Expr, Function, Result, SequenceId, SortKey, SqlState, Table, Type, Value, acl::Privileges,
    logical::Logical,
};
use sqlparser::ast;

use super::{
    QueryBinder,
    expr::unnested,
    fail,
    function::{Call, plain_call},
    refuse,
};
use crate::{
    Draw, Step,
    bind::resolve::Found,
    lower::{Columns, bigint, tree},
    parse::relation_name,
};

#[derive(Default)]
pub struct State {
    /// The calls that no step has taken yet, each with its placeholder.
    pub pending: Vec<(Column, Draw)>,
    /// Within a stored default: what its `nextval` means, whatever that is called now.
    pub meant: Option<Found>,
    /// Whether that default, or a CHECK, is being defined.
    pub is_defining: bool,
    /// Whether the next one that is defined has a text that was stored before.
    pub is_copy: bool,
    pub used: Used,
}

/// By the whole statement so far, with the writes in its WITH.
#[derive(Clone, Default)]
pub struct Used {
    /// Whether the statement has called `currval` or `lastval`, and for what.
    recalled: Vec<Option<SequenceId>>,
    drawn: Vec<SequenceId>,
}

impl QueryBinder<'_> {
    /// None if the call is of another function.
    pub fn sequence_function(&mut self, call: &Call) -> Result<Option<Expr>> {
        let name = call.name.as_str();
        if !matches!((name, call.args.len()), ("nextval" | "currval", 1) | ("setval", 2 | 3) | ("lastval", 0)) {
            return Ok(None);
        }
        refuse(&[(self.resolver.defined_view.is_some(), &format!("{name} in a view"))])?;
        let found = call.args.first().map(|first| self.sequence_argument(first)).transpose()?;
        let mut rest = Vec::new();
        for (arg, ty) in call.args.iter().skip(1).zip([Type::BigInt, Type::Boolean]) {
            rest.push(self.expr(arg).and_then(|value| self.cast(value, ty, Coercion::Implicit))?);
        }
        let Found { table, position } = match found {
            None => {
                let last = self
                    .environment
                    .last_values
                    .last_sequence()
                    .and_then(|own| Found::by_id(self.schema, self.resolver.present_id(own)));
                last.filter(|it| it.table.properties.is_sequence)
                    .inspect(|it| self.need_for_call("currval", &it.table));
                return self.recall(None, "lastval").map(Some);
            }
            Some(None) => return Ok(Some(tree::null(Type::BigInt))),
            Some(Some(found)) => found,
        };
        let id = SequenceId { origin: table.origin, position };
        self.need_for_call(name, &table);
        if name == "currval" {
            return self
                .recall(Some(id), &format!("currval of sequence \"{}\"", table.sequence_name(position)))
                .map(Some);
        }
        // A subquery may be computed once, or for each row.
        if self.blocks.len() > 1 && self.draws.meant.is_none() {
            return Err(misplaced());
        }
        // Its columns are filled in with the step.
        let sets = (!rest.is_empty()).then_some([0; 2]);
        let placeholder = self.placeholder_for(Some(table), id, sets);
        let Some(value) = rest.first().cloned() else { return Ok(Some(placeholder)) };
        // The arguments stand in the expression until then, so that they follow it through grouping and subqueries.
        let is_called = tree::choose(rest.get(1).cloned().unwrap_or(Expr::TRUE), bigint(1), bigint(0));
        Ok(Some(Expr::call(Function::Coalesce, [placeholder, value, is_called], Type::BigInt)))
    }

    /// The next value of the sequence of a column of the table that is written.
    pub fn own_next_value(&mut self, table: &Table, position: usize) -> Expr {
        self.placeholder_for(None, SequenceId { origin: table.origin, position }, None)
    }

    fn placeholder_for(&mut self, owner: Option<Arc<Table>>, id: SequenceId, sets: Option<[usize; 2]>) -> Expr {
        let (column, session) =
            (self.builder.names.column("nextval()", Type::BigInt), self.environment.last_values.clone());
        self.draws.pending.push((column, Draw { owner, position: id.position, sets, session, only_where: None }));
        self.draws.used.drawn.push(id);
        column.into()
    }

    /// None for a NULL, or a parameter that has no value yet.
    fn sequence_argument(&mut self, arg: &ast::Expr) -> Result<Option<Found>> {
        if self.draws.meant.is_some() {
            return Ok(self.draws.meant.clone());
        }
        // A cast to `regclass` would read the whole catalog.
        let name = self.expr(sequence_name_in(arg))?;
        let name = self.cast(name, Type::Text, Coercion::Explicit)?;
        match self.constant(name, "the name of a sequence")? {
            Value::Text(name) => self.resolver.sequence(&relation_name(&name)?).map(Some),
            _ => Ok(None),
        }
    }

    /// A column's sequence has no privileges of its own, and goes by those on its table. Setting it takes one apart.
    fn need_for_call(&self, function: &str, table: &Table) {
        let acl = table.properties.acl();
        let held =
            self.schema.identity().map(|it| it.actor.privileges(model::acl::Kind::Sequence, &acl)).unwrap_or_default();
        self.resolver.need(
            table,
            match (function, table.properties.is_sequence) {
                ("nextval" | "currval", true) if held.contains(Privileges::USAGE) => Privileges::USAGE,
                ("nextval", false) => Privileges::INSERT,
                ("setval", false) => Privileges::SET_SEQUENCES,
                ("currval", _) => Privileges::SELECT,
                _ => Privileges::UPDATE,
            },
        );
    }

    fn recall(&mut self, sequence: Option<SequenceId>, what: &str) -> Result<Expr> {
        self.draws.used.recalled.retain(|it| *it != sequence);
        self.draws.used.recalled.push(sequence);
        self.draws.used.check()?;
        match self
            .environment
            .last_values
            .of(|own| sequence.is_none_or(|wanted| self.resolver.present_id(own) == wanted))
        {
            None if self.parameters.will_run() => {
                fail(SqlState::NOT_IN_PREREQUISITE_STATE, format!("{what} is not yet defined in this session"))
            }
            value => Ok(Expr::Literal(value.map_or(Value::Null, Value::Int), Type::BigInt)),
        }
    }

    /// Binds a default only to test it, and gives the sequence that it draws from, if any.
    pub fn without_drawing<T>(&mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<(T, Option<Found>)> {
        let (meant, is_copy) = (self.draws.meant.take(), std::mem::take(&mut self.draws.is_copy));
        let inner = State { meant, is_copy, is_defining: true, ..State::default() };
        let outer = std::mem::replace(&mut self.draws, inner);
        let bound = bind(self);
        let State { mut pending, used: Used { recalled, drawn }, .. } = std::mem::replace(&mut self.draws, outer);
        refuse(&[
            (
                !recalled.is_empty() || pending.iter().any(|it| it.1.sets.is_some()),
                "currval, lastval or setval in a definition",
            ),
            (!drawn.iter().all_equal(), "a default that draws from several sequences"),
        ])?;
        let found = pending.pop().and_then(|(_, draw)| Some(Found { table: draw.owner?, position: draw.position }));
        Ok((bound?, found))
    }

    /// Ends a step for the calls in `exprs`, if they have any, and rewrites them for the next query. Of the columns of `plan`,
    /// that one has only those that they read and the `kept` ones.
    pub fn draw<'e>(
        &mut self,
        plan: &mut Logical,
        exprs: impl Iterator<Item = &'e mut Expr>,
        (kept, order): (&[Column], &[SortKey]),
    ) -> Result<()> {
        if self.draws.pending.is_empty() {
            return Ok(());
        }
        let calls: Columns = self.draws.pending.iter().map(|(column, _)| *column).collect();
        let lifted = lift(plan, &calls);
        let (mut drawing, mut plain) = (Vec::new(), Vec::new());
        for expr in exprs {
            let typed = self.typed(written_out(expr, &lifted))?;
            *expr = self.resolve(plan, typed)?;
            (if tree::reads(expr, &calls) { &mut drawing } else { &mut plain }).push(expr);
        }
        let is_lost = |column: &Column| lifted.iter().any(|(own, _)| own == column);
        if !tree::outer_columns(plan).is_empty() || order.iter().map(|key| &key.column).chain(kept).any(is_lost) {
            return Err(misplaced());
        }

        let mut passed = self.builder.compute(plan, plain.iter().map(|expr| Expr::clone(expr)).collect_vec());
        izip!(plain, &passed).for_each(|(expr, &column)| *expr = column.into());
        let (pending, mut inputs) = (std::mem::take(&mut self.draws.pending), Vec::new());
        for (call, draw) in &pending {
            let mut needed = vec![tree::any(drawing.iter().map(|expr| reaches(expr, *call)))];
            if draw.sets.is_some() {
                needed.extend(take_arguments(&mut drawing, *call).ok_or_else(misplaced)?);
            }
            if expression::is_volatile(&needed[0]) || needed.iter().any(|expr| tree::reads(expr, &calls)) {
                return Err(misplaced());
            }
            inputs.push(self.builder.compute(plan, needed));
        }
        passed.extend(drawing.iter().flat_map(|expr| expr.columns()).filter(|column| !calls.contains(column)));

        let Step { query, draws } = self.end_step(plan, [&passed, kept, &inputs.concat()].concat(), order)?;
        let place = |column: Column| query.output.iter().position(|&output| output == column).expect("it is passed");
        *plan = Logical::Input { columns: query.output.iter().copied().chain(pending.iter().map(|it| it.0)).collect() };
        for ((_, draw), input) in izip!(pending, inputs) {
            let sets = draw.sets.map(|_| [place(input[1]), place(input[2])]);
            draws.push(Draw { only_where: Some(place(input[0])), sets, ..draw });
        }
        Ok(())
    }

    /// Has the calls made in the order of the expressions that they stand in. PostgreSQL computes a row column by column.
    pub fn draw_in_order_of<'e>(&mut self, exprs: impl Iterator<Item = &'e Expr>) {
        if self.draws.pending.len() > 1 {
            let read = exprs.map(|expr| self.reads(expr)).collect_vec();
            self.draws.pending.sort_by_cached_key(|(call, _)| read.iter().position(|it| it.contains(call)));
        }
    }

    /// A placeholder in the wrong place may also have caused an internal error.
    pub fn unless_draws_are_left<T>(&self, bound: Result<T>) -> Result<T> {
        let State { pending, used, .. } = &self.draws;
        if !pending.is_empty() && bound.as_ref().err().is_none_or(|error| error.state == SqlState::INTERNAL_ERROR) {
            return Err(misplaced());
        }
        used.check().and(bound)
    }

    /// Whether `expr` needs a value that is still to be drawn.
    pub fn draws_for(&self, expr: &Expr) -> bool {
        !self.draws.pending.is_empty()
            && self.reads(expr).iter().any(|read| self.draws.pending.iter().any(|it| it.0 == *read))
    }
}

impl Used {
    /// What is recalled is a constant, from before the statement.
    fn check(&self) -> Result<()> {
        let is_drawn = |read: &Option<SequenceId>| self.drawn.iter().any(|drawn| read.is_none_or(|it| it == *drawn));
        match self.recalled.iter().any(is_drawn) {
            true => Err(Error::unsupported("currval or lastval in a statement that draws from the same sequence")
                .with_hint("Take the value from RETURNING, or use a second statement.")),
            false => Ok(()),
        }
    }
}

pub fn misplaced() -> Error {
    Error::unsupported("nextval or setval in this place")
        .with_hint("Call it in the outermost select list, in the VALUES of an INSERT, in SET or in a default.")
}

/// Whether it has a call of `nextval` or `setval`.
pub fn calls_a_sequence(expr: &ast::Expr) -> bool {
    let is_call = |part: &ast::Expr| ["nextval", "setval"].iter().any(|name| plain_call(part, name).is_some());
    ast::visit_expressions(expr, |part| if is_call(part) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        .is_break()
}

/// The argument of a `nextval`, without its casts.
pub fn sequence_name_in(arg: &ast::Expr) -> &ast::Expr {
    match unnested(arg) {
        ast::Expr::Cast { expr, data_type: ast::DataType::Regclass | ast::DataType::Text, .. } => {
            sequence_name_in(expr)
        }
        other => other,
    }
}

/// Takes the expressions that read one of the `calls` off the top of `plan`, where a select list has put them.
fn lift(plan: &mut Logical, calls: &Columns) -> Vec<(Column, Expr)> {
    match plan {
        Logical::Map { input, exprs } => {
            let mut lifted = lift(input, calls);
            exprs.iter_mut().for_each(|(_, expr)| *expr = written_out(expr, &lifted));
            // One that is volatile could be computed twice once it is written out.
            lifted.extend(exprs.extract_if(.., |(_, expr)| tree::reads(expr, calls) && !expression::is_volatile(expr)));
            if exprs.is_empty() {
                *plan = tree::take(input);
            }
            lifted
        }
        Logical::Limit { input, order, offset: 0, .. } => {
            let mut below = input.clone();
            let lifted = lift(&mut below, calls);
            let decides = order.iter().any(|key| lifted.iter().any(|(column, _)| *column == key.column));
            if decides {
                return Vec::new();
            }
            *input = below;
            lifted
        }
        _ => Vec::new(),
    }
}

fn written_out(expr: &Expr, lifted: &[(Column, Expr)]) -> Expr {
    expr.replace(&mut |part| lifted.iter().find(|(column, _)| *part == Expr::Column(*column)).map(|it| it.1.clone()))
}

/// The condition under which computing `expr` comes to the `call`. It is never NULL.
fn reaches(expr: &Expr, call: Column) -> Expr {
    let Expr::Call { function, args, .. } = expr else {
        return Expr::Literal(Value::Boolean(*expr == call.into()), Type::Boolean);
    };
    let mut reached = Expr::FALSE;
    for (at, arg) in args.iter().enumerate().rev() {
        let (stops, then) = match function {
            Function::Case if at % 2 == 1 => continue,
            Function::Case if let Some(result) = args.get(at + 1) => (arg.clone(), reaches(result, call)),
            Function::Coalesce => (tree::not(tree::is_null(arg.clone())), Expr::FALSE),
            _ => (Expr::FALSE, reached.clone()),
        };
        let later = if then == reached { reached } else { tree::choose(stops, then, reached) };
        let own = reaches(arg, call);
        reached = if own == Expr::TRUE { own } else { tree::any([own, later]) };
    }
    reached
}

/// Those of a `setval`, which leave the expressions.
fn take_arguments(exprs: &mut [&mut Expr], call: Column) -> Option<[Expr; 2]> {
    let mut found = None;
    for expr in exprs {
        **expr = expr.replace(&mut |part| match part {
            Expr::Call { function: Function::Coalesce, args, .. } if args[0] == call.into() => {
                found = args[1..].to_vec().try_into().ok();
                Some(call.into())
            }
            _ => None,
        });
    }
    found
}
