//! JOIN, with ON, USING or NATURAL.

use expression::Coercion;
use itertools::Itertools;
use model::{
    Error, Expr, Result, SqlState, Type,
    logical::{JoinKind, Logical},
};
use sqlparser::ast::{self, JoinConstraint};

use super::{
    QueryBinder, fail,
    from::Relation,
    row_order::RowOrder,
    scope::{self, Clause, Field, Scope},
    stored_types::declared_type,
};
use crate::{
    lower::{Scale, tree},
    parse::Name,
};

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Inner,
    Left,
    Right,
    Full,
}

/// A column of USING: its name, and its value on each side in their common type.
type Common = (String, [Expr; 2]);

impl QueryBinder<'_> {
    pub fn joins(&mut self, item: &ast::TableWithJoins, to_left: &Scope) -> Result<Relation> {
        // A table that no ON follows may have taken the ASOF of the next join for its alias.
        let before = |binder: &Self, factor, next: Option<&ast::Join>, others: &Scope| {
            next.map_or(Ok(None), |next| binder.before_asof(factor, next, others))
        };
        let mut bare = before(self, &item.relation, item.joins.first(), to_left)?;
        let mut left = self.table_factor(bare.as_ref().unwrap_or(&item.relation), to_left)?;
        for (at, join) in item.joins.iter().enumerate() {
            let (kind, constraint) = kind_of(join).ok_or_else(|| Error::unsupported(join))?;
            // See `new_words`.
            let is_asof = join.global || bare.is_some();
            super::refuse(&[(is_asof && matches!(kind, Kind::Right | Kind::Full), "ASOF with a RIGHT or FULL JOIN")])?;
            let mut visible = to_left.clone();
            visible.append(left.scope.clone())?;
            let next = item.joins.get(at + 1).filter(|_| matches!(constraint, None | Some(JoinConstraint::Natural)));
            bare = before(self, &join.relation, next, &visible)?;
            let right = self.table_factor(bare.as_ref().unwrap_or(&join.relation), &visible)?;
            left = self.join(kind, is_asof, left, right, constraint)?;
        }
        Ok(left)
    }

    fn join(
        &mut self,
        kind: Kind,
        is_asof: bool,
        left: Relation,
        mut right: Relation,
        constraint: Option<&JoinConstraint>,
    ) -> Result<Relation> {
        let mut scope = left.scope.clone();
        scope.append(right.scope.clone())?;
        let (mut on, mut names) = (Vec::new(), Vec::new());
        match constraint {
            None => {}
            Some(JoinConstraint::On(condition)) => {
                let bind =
                    |binder: &mut Self| binder.condition(condition, "JOIN/ON").map(expression::marks::without_bodies);
                on.push(self.within(scope.clone(), Clause::Plain("JOIN conditions"), bind)?);
            }
            Some(JoinConstraint::Using(columns)) => {
                names = columns.iter().map(|column| Ok(Name::new(column)?.to_string())).collect::<Result<_>>()?;
            }
            Some(JoinConstraint::Natural) => {
                names = left.scope.fields.iter().map(|field| field.name.clone()).unique().collect();
                names.retain(|name| right.scope.fields.iter().any(|field| field.name == *name));
            }
            Some(JoinConstraint::None) => {
                return Err(Error::new(SqlState::SYNTAX_ERROR, "a JOIN needs ON or USING after its right side")
                    .with_hint("Put parentheses around a join that is the right side of another."));
            }
        }
        let common = self.using(&names, [&left.scope, &right.scope], &mut on)?;
        if is_asof {
            self.require_version_9("ASOF JOIN")?;
            // The last column of a USING is the time.
            if let (Some((_, [ours, theirs])), Some(last)) = (common.last(), on.last_mut()) {
                *last = self.call(">=", vec![ours.clone(), theirs.clone()])?;
            }
            self.keep_nearest(&left.plan, &mut right, &mut on)?;
        }
        // As in PostgreSQL, a side that needs no cast is preferred. It shows where equal values print differently.
        let shows_right = |(_, [ours, theirs]): &Common| match ours.ty() {
            Type::LongNumeric => !self.is_plain_numeric(ours) && self.is_plain_numeric(theirs),
            _ => !matches!(ours, Expr::Column(_)) && matches!(theirs, Expr::Column(_)),
        };
        let shows_right = common.iter().map(shows_right).collect_vec();
        let (left_items, right_items) = scope.tables.split_at_mut(left.scope.tables.len());
        for (items, plan, padded_by) in [(left_items, &left.plan, Kind::Right), (right_items, &right.plan, Kind::Left)]
        {
            if kind == padded_by || kind == Kind::Full {
                self.note_padded(items, plan, if kind == Kind::Full { &[] } else { &on });
            }
        }
        let mut plan = self.join_plans(kind, left.plan, right.plan, Expr::all(on))?;
        let merged = common.iter().zip(shows_right).map(|((_, [left, right]), shows_right)| match kind {
            Kind::Inner if shows_right && !is_asof => right.clone(),
            Kind::Inner | Kind::Left => left.clone(),
            Kind::Right => right.clone(),
            Kind::Full => tree::or_else(left.clone(), right.clone()),
        });
        let sources: Vec<_> = merged.collect();
        let mut merged = self.builder.compute(&mut plan, sources);
        // A merged numeric has a declared scale only if both sides declare it, and so neither was cast.
        for (column, (_, sides)) in merged.iter_mut().zip(&common).filter(|(column, _)| column.ty.is_numeric()) {
            let is_declared = sides.iter().all(|side| self.scale_of(side) == Some(Scale::Declared));
            // The side's own column can still be named, and keeps what it declares.
            if !is_declared && self.scale_of(&(*column).into()).is_some() {
                let own = std::mem::replace(column, self.builder.twin(*column));
                plan = tree::map(plan, vec![(*column, own.into())]);
            }
            self.builder.note_scale(*column, is_declared.then_some(Scale::Declared));
        }
        scope.fields.retain(|field| !names.contains(&field.name));
        scope.fields.splice(..0, names.into_iter().zip(merged).map(|(name, column)| Field { name, column }));
        let order = match kind {
            Kind::Inner | Kind::Left => left.order.joined(right.order),
            Kind::Right => right.order.joined(left.order),
            Kind::Full => RowOrder::default(),
        };
        Ok(Relation { plan, scope, order })
    }

    /// Whether the column that `key` reads is a numeric with no declared scale to PostgreSQL, as a computed one is.
    fn is_plain_numeric(&self, key: &Expr) -> bool {
        key.columns().into_iter().any(|it| declared_type(it.ty, self.scale_of(&it.into())) == Type::LongNumeric)
    }

    /// Adds the equalities of a USING to `on`.
    fn using(&mut self, names: &[String], sides: [&Scope; 2], on: &mut Vec<Expr>) -> Result<Vec<Common>> {
        if let Some(name) = names.iter().duplicates().next() {
            return fail(
                SqlState::DUPLICATE_COLUMN,
                format!("column name \"{name}\" appears more than once in USING clause"),
            );
        }
        let mut common = Vec::new();
        for name in names {
            let find = |scope: &Scope, side: &str| match scope::find(&scope.fields, name)? {
                Some(column) => Ok(Expr::from(column)),
                None => {
                    let message = format!("column \"{name}\" specified in USING clause does not exist in {side} table");
                    fail(SqlState::UNDEFINED_COLUMN, message)
                }
            };
            let (left, right) = (find(sides[0], "left")?, find(sides[1], "right")?);
            self.note_use([&left, &right].into_iter().flat_map(Expr::columns));
            let ty = expression::common_type(&[left.ty(), right.ty()])?;
            on.push(self.call("=", vec![left.clone(), right.clone()])?);
            let values = [self.cast(left, ty, Coercion::Implicit)?, self.cast(right, ty, Coercion::Implicit)?];
            common.push((name.clone(), values));
        }
        Ok(common)
    }

    pub fn join_plans(&mut self, kind: Kind, mut left: Logical, mut right: Logical, on: Expr) -> Result<Logical> {
        if matches!(kind, Kind::Right | Kind::Full) {
            let delivered = tree::delivered(&left);
            if tree::any_expr(&right, &|expr| tree::reads(expr, &delivered)) {
                let message = "the combining JOIN type must be INNER or LEFT for a LATERAL reference";
                return fail(SqlState::INVALID_COLUMN_REFERENCE, message);
            }
        }
        if kind == Kind::Right {
            std::mem::swap(&mut left, &mut right);
        }
        let (with_subqueries, mut on): (Vec<_>, Vec<_>) =
            on.conjuncts().into_iter().partition(|part| !self.placeholders(part).is_empty());
        if kind == Kind::Inner {
            let joined = self.builder.lateral(JoinKind::Inner, left, right, Expr::all(on))?;
            return self.filter(joined, Expr::all(with_subqueries));
        }
        // An outer join cannot filter afterwards. A subquery that reads one side only is evaluated on that side.
        let (plain, mut for_each_pair) = (on.clone(), Vec::new());
        let is_volatile = with_subqueries.iter().any(|part| self.has_volatile_operand(part));
        for mut part in with_subqueries {
            if self.has_volatile_operand(&part) {
                for_each_pair.push(part);
                continue;
            }
            let sides = |binder: &Self, expr: &Expr, plans: [&Logical; 2]| {
                let read = binder.reads(expr);
                plans.map(|side| side.columns().iter().any(|column| read.contains(column)))
            };
            if kind != Kind::Full && !sides(self, &part, [&left, &right])[0] {
                self.guard_on_side(&mut right, &mut part, &plain)?;
                right = self.filter(right, part)?;
                continue;
            }
            self.guard_on_side(&mut left, &mut part, &plain)?;
            self.guard_on_side(&mut right, &mut part, &plain)?;
            for placeholder in self.placeholders(&part) {
                part = match sides(self, &placeholder.into(), [&left, &right]) {
                    [true, true] => part,
                    [false, true] => self.resolve_one(&mut right, part, placeholder, false)?,
                    [_, false] => self.resolve_one(&mut left, part, placeholder, false)?,
                };
            }
            (if self.placeholders(&part).is_empty() { &mut on } else { &mut for_each_pair }).push(part);
        }
        if kind == Kind::Full {
            super::refuse(&[
                (is_volatile, "a volatile operand that is compared twice, in the ON of a FULL JOIN,"),
                (!for_each_pair.is_empty(), "a subquery that reads both sides of a FULL JOIN, in its ON,"),
            ])?;
            return Ok(tree::join(JoinKind::Full, left, right, on));
        }
        // One that reads both makes the whole condition part of the right side, which is then lateral.
        if !for_each_pair.is_empty() {
            right = tree::filter(right, std::mem::take(&mut on));
            right = self.filter(right, Expr::all(for_each_pair))?;
            let preserved = tree::delivered(&left);
            super::refuse(&[(
                is_volatile && !tree::any_expr(&right, &|expr| tree::reads(expr, &preserved)),
                "a volatile operand that is compared twice, in an ON that ignores the preserved side of its join,",
            )])?;
        }
        self.builder.lateral(JoinKind::Left, left, right, Expr::all(on))
    }
}

/// None for the joins of other dialects.
pub fn kind_of(join: &ast::Join) -> Option<(Kind, Option<&JoinConstraint>)> {
    use ast::JoinOperator::*;
    Some(match &join.join_operator {
        CrossJoin(JoinConstraint::None) => (Kind::Inner, None),
        Join(constraint) | Inner(constraint) => (Kind::Inner, Some(constraint)),
        Left(constraint) | LeftOuter(constraint) => (Kind::Left, Some(constraint)),
        Right(constraint) | RightOuter(constraint) => (Kind::Right, Some(constraint)),
        FullOuter(constraint) => (Kind::Full, Some(constraint)),
        _ => return None,
    })
}
