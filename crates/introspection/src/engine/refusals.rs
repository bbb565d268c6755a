//! What DataFusion would accept, and must not be given: it would answer wrongly, or create a table.

use std::ops::ControlFlow;

use datafusion::{
    arrow::datatypes::DataType,
    common::{
        DFSchema, DataFusionError,
        tree_node::{TreeNode, TreeNodeRecursion},
    },
    error::Result,
    logical_expr::{self, ExprSchemable, LogicalPlan, utils::merge_schema},
};
use model::{Error, SqlState};
use sqlparser::ast::{
    Distinct, DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause,
    FunctionArguments, GroupByExpr, JoinConstraint, JoinOperator, NamedWindowDefinition, NamedWindowExpr, OrderByKind,
    Query, Select, SelectItem, SetExpr, SetOperator, SetQuantifier, TableFactor, TableWithJoins, UnaryOperator, Value,
    Visit, Visitor, WindowSpec, WindowType, visit_expressions,
};

use super::{
    output::raise,
    syntax::{last_part, unnested},
};

pub fn check_syntax(query: &Query) -> Result<()> {
    query.visit(&mut Finder).break_value().map_or(Ok(()), refuse)
}

/// DataFusion would sort or group by a constant that is no position. This must come before parameters become constants.
pub fn check_constant_keys(query: &Query) -> model::Result<()> {
    query.visit(&mut ConstantKeys).break_value().map_or(Ok(()), Err)
}

struct ConstantKeys;

impl Visitor for ConstantKeys {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Error> {
        match query.order_by.as_ref().map(|order| &order.kind) {
            Some(OrderByKind::Expressions(keys)) => keys.iter().try_for_each(|key| check_key(&key.expr, "ORDER BY")),
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Error> {
        match &select.group_by {
            GroupByExpr::Expressions(keys, _) => keys.iter().try_for_each(|key| check_key(key, "GROUP BY")),
            GroupByExpr::All(_) => ControlFlow::Break(Error::unsupported("GROUP BY ALL")),
        }
    }
}

fn check_key(key: &Expr, clause: &str) -> ControlFlow<Error> {
    let is_literal = matches!(unnested(key), Expr::Value(it) if !matches!(it.value, Value::Placeholder(_)));
    ControlFlow::Break(match sql::signed_number(key).map(|digits| digits.parse::<i32>()) {
        None if !is_literal => return ControlFlow::Continue(()),
        Some(Ok(1..)) if is_literal => return ControlFlow::Continue(()),
        Some(Ok(1..)) => Error::unsupported("a position with signs in a query on the catalog"),
        Some(Ok(at)) => {
            Error::new(SqlState::INVALID_COLUMN_REFERENCE, format!("{clause} position {at} is not in select list"))
        }
        _ => Error::new(SqlState::SYNTAX_ERROR, format!("non-integer constant in {clause}")),
    })
}

/// Where PostgreSQL reads a text as another type, DataFusion turns the other into text, or into an array of one item.
pub fn check_types(plan: &LogicalPlan) -> Result<()> {
    plan.apply_with_subqueries(|node| {
        if let LogicalPlan::Union(union) = node {
            for at in 0..union.schema.fields().len() {
                let types = || union.inputs.iter().map(|input| input.schema().field(at).data_type());
                if types().any(DataType::is_string) && types().any(|ty| !ty.is_string() && !ty.is_null()) {
                    return refuse("a UNION of text and another type");
                }
            }
        }
        if let LogicalPlan::Aggregate(aggregate) = node
            && aggregate.aggr_expr.iter().any(|call| call.contains_outer() && !call.any_column_refs())
        {
            return refuse("an aggregate of an outer query's columns");
        }
        // DataFusion believes that a group's keys still decide all other columns after `unnest` has repeated its row.
        let is_grouping = |it: &LogicalPlan| match it {
            LogicalPlan::Aggregate(aggregate) => !aggregate.group_expr.is_empty(),
            other => matches!(other, LogicalPlan::Distinct(_)),
        };
        let unnests_groups =
            |it: &LogicalPlan| Ok(matches!(it, LogicalPlan::Unnest(_)) && it.exists(|it| Ok(is_grouping(it)))?);
        let has_keys = is_grouping(node) || matches!(node, LogicalPlan::Sort(_) | LogicalPlan::Window(_));
        if has_keys && node.exists(unnests_groups)? {
            return refuse("sorting or grouping what unnest or generate_series has made of groups");
        }
        let schema = merge_schema(&node.inputs());
        node.apply_expressions(|expr| {
            expr.apply(|expr| match expr {
                logical_expr::Expr::Cast(cast) if cast.expr.get_type(&schema)?.is_string() => {
                    refuse("a cast from text to an array")
                }
                logical_expr::Expr::AggregateFunction(call) => {
                    check_joined(call.func.name(), &call.params.args, &schema)
                }
                logical_expr::Expr::WindowFunction(call) => check_joined(call.fun.name(), &call.params.args, &schema),
                _ => Ok(TreeNodeRecursion::Continue),
            })
        })
    })
    .map(drop)
}

/// DataFusion's `string_agg` would turn a number or a boolean into text.
fn check_joined(function: &str, args: &[logical_expr::Expr], schema: &DFSchema) -> Result<TreeNodeRecursion> {
    let is_no_text =
        |arg: &logical_expr::Expr| arg.get_type(schema).is_ok_and(|ty| ty.is_numeric() || ty == DataType::Boolean);
    if function == "string_agg" && args.iter().any(is_no_text) {
        return Err(raise(Error::new(SqlState::UNDEFINED_FUNCTION, "function string_agg takes only text")));
    }
    Ok(TreeNodeRecursion::Continue)
}

pub fn refuse<T>(what: &str) -> Result<T> {
    Err(DataFusionError::NotImplemented(what.into()))
}

const INHERITED_WINDOW: &str = "a window that builds on a named one";

struct Finder;

fn refuse_if(found: bool, what: &'static str) -> ControlFlow<&'static str> {
    if found { ControlFlow::Break(what) } else { ControlFlow::Continue(()) }
}

impl Visitor for Finder {
    type Break = &'static str;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Self::Break> {
        refuse_if(has_distinct_beside_other_order(query), "an aggregate with DISTINCT beside one with another order")?;
        refuse_if(counts_duplicates(&query.body), "EXCEPT ALL or INTERSECT ALL")?;
        refuse_if(sorts_by_hidden_column(query), "ORDER BY an expression of a name that the SELECT gives anew")
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Self::Break> {
        refuse_if(select.into.is_some(), "SELECT INTO")?;
        let is_positional = matches!(&select.distinct, Some(Distinct::On(keys)) if keys.iter().any(is_number));
        refuse_if(is_positional, "a position in DISTINCT ON")?;
        let builds_on_another = |NamedWindowDefinition(_, window): &NamedWindowDefinition| {
            !matches!(window, NamedWindowExpr::WindowSpec(WindowSpec { window_name: None, .. }))
        };
        refuse_if(select.named_window.iter().any(builds_on_another), INHERITED_WINDOW)?;
        let has_star = select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_)));
        select.from.iter().try_for_each(|from| check_joins(from, has_star))
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Self::Break> {
        match expr {
            Expr::GroupingSets(sets) | Expr::Cube(sets) | Expr::Rollup(sets) => {
                refuse_if(sets.iter().flatten().any(has_position), "a position within grouping sets")
            }
            Expr::Function(function) if !function.within_group.is_empty() => ControlFlow::Break("WITHIN GROUP"),
            Expr::Function(function) => check_window_call(function),
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<Self::Break> {
        match factor {
            TableFactor::Table { sample, .. } => refuse_if(sample.is_some(), "TABLESAMPLE"),
            TableFactor::Derived { lateral, sample, .. } => {
                refuse_if(sample.is_some(), "TABLESAMPLE")?;
                refuse_if(*lateral, "LATERAL")
            }
            _ => ControlFlow::Continue(()),
        }
    }
}

/// DataFusion does not merge the keys of USING. It takes the left side's, and leaves them where they stand.
fn check_joins(from: &TableWithJoins, has_star: bool) -> ControlFlow<&'static str> {
    use JoinOperator::*;
    let merges = |constraint: &JoinConstraint| matches!(constraint, JoinConstraint::Using(_) | JoinConstraint::Natural);
    for join in &from.joins {
        match &join.join_operator {
            Right(on) | RightOuter(on) | FullOuter(on) => refuse_if(merges(on), "RIGHT or FULL JOIN without ON")?,
            Join(on) | Inner(on) | Left(on) | LeftOuter(on) => {
                refuse_if(has_star && merges(on), "SELECT * of a join without ON")?
            }
            _ => {}
        }
    }
    from.joins.iter().map(|join| &join.relation).chain([&from.relation]).try_for_each(|factor| match factor {
        // Under an alias, `alias.*` would have the keys twice.
        TableFactor::NestedJoin { table_with_joins, alias } => {
            check_joins(table_with_joins, has_star || alias.is_some())
        }
        _ => ControlFlow::Continue(()),
    })
}

fn has_position(key: &Expr) -> bool {
    match unnested(key) {
        Expr::Tuple(keys) => keys.iter().any(has_position),
        key => is_number(key),
    }
}

fn is_number(expr: &Expr) -> bool {
    match unnested(expr) {
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => is_number(expr),
        Expr::Value(value) => matches!(value.value, Value::Number(..)),
        _ => false,
    }
}

/// DataFusion drops what a window inherits, and takes a count that is NULL or not a constant for its default.
fn check_window_call(function: &Function) -> ControlFlow<&'static str> {
    let inherits = matches!(function.over, Some(WindowType::WindowSpec(WindowSpec { window_name: Some(_), .. })));
    refuse_if(inherits, INHERITED_WINDOW)?;
    let FunctionArguments::List(list) = &function.args else { return ControlFlow::Continue(()) };
    let is_distinct = list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
    refuse_if(is_distinct && function.over.is_some(), "DISTINCT in a window function")?;
    // It would read this constant as a position among the arguments.
    let sorts_by_number = |clause: &FunctionArgumentClause| matches!(clause, FunctionArgumentClause::OrderBy(keys) if keys.iter().any(|key| is_number(&key.expr)));
    refuse_if(list.clauses.iter().any(sorts_by_number), "a number in the ORDER BY of an aggregate")?;
    let count = match last_part(&function.name).as_str() {
        "lag" | "lead" | "nth_value" => list.args.get(1),
        "ntile" => list.args.first(),
        _ => None,
    };
    let is_plain = |arg: &FunctionArg| matches!(arg, FunctionArg::Unnamed(FunctionArgExpr::Expr(it)) if is_number(it));
    let is_positive = |arg: &FunctionArg| arg.to_string().parse::<i32>().is_ok_and(|count| count > 0);
    let is_nth = last_part(&function.name) == "nth_value";
    refuse_if(is_nth && !count.is_some_and(is_positive), "anything but a positive number as the count of nth_value")?;
    refuse_if(count.is_some_and(|count| !is_plain(count)), "anything but a number as the count of a window function")
}

/// DataFusion sorts once for all aggregates, and one with DISTINCT then loses its own order.
fn has_distinct_beside_other_order(query: &Query) -> bool {
    let (mut orders, mut has_distinct) = (Vec::new(), false);
    let _ = visit_expressions(query, |expr| {
        if let Expr::Function(Function { args: FunctionArguments::List(list), .. }) = expr
            && !list.clauses.is_empty()
        {
            has_distinct |= list.duplicate_treatment == Some(DuplicateTreatment::Distinct);
            orders.push(list.clauses.clone());
        }
        ControlFlow::<()>::Continue(())
    });
    has_distinct && orders.iter().any(|order| *order != orders[0])
}

fn counts_duplicates(body: &SetExpr) -> bool {
    let SetExpr::SetOperation { left, op, set_quantifier, right } = body else { return false };
    *op != SetOperator::Union && *set_quantifier == SetQuantifier::All
        || counts_duplicates(left)
        || counts_duplicates(right)
}

/// In `SELECT -n AS n .. ORDER BY n + 1` the last `n` is the table's. DataFusion takes it for the SELECT's.
fn sorts_by_hidden_column(query: &Query) -> bool {
    let (SetExpr::Select(select), Some(order)) = (&*query.body, &query.order_by) else { return false };
    let OrderByKind::Expressions(keys) = &order.kind else { return false };
    let is_given_anew = |name: String| {
        select.projection.iter().any(|item| match item {
            SelectItem::ExprWithAlias { expr, alias } if sql::identifier(alias) == name => {
                !matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_)) || sql::column_name(expr) != name
            }
            _ => false,
        })
    };
    keys.iter().filter(|key| !matches!(key.expr, Expr::Identifier(_))).any(|key| {
        let found = visit_expressions(&key.expr, |expr| match expr {
            Expr::Identifier(name) if is_given_anew(sql::identifier(name)) => ControlFlow::Break(()),
            _ => ControlFlow::Continue(()),
        });
        found.is_break()
    })
}
