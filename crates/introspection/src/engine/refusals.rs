//! What DataFusion would accept, and must not be given: it would answer wrongly, or create a table.

use std::ops::ControlFlow;

use model::{Error, Result};
use sqlparser::ast::{
    Expr, JoinConstraint, JoinOperator, Query, Select, SetExpr, SetOperator, SetQuantifier, Visit, Visitor,
};

pub fn check(query: &Query) -> Result<()> {
    match query.visit(&mut Finder) {
        ControlFlow::Break(what) => Err(Error::unsupported(format_args!("{what} in a query on the catalog"))),
        ControlFlow::Continue(()) => Ok(()),
    }
}

struct Finder;

fn refuse_if(found: bool, what: &'static str) -> ControlFlow<&'static str> {
    if found { ControlFlow::Break(what) } else { ControlFlow::Continue(()) }
}

impl Visitor for Finder {
    type Break = &'static str;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Self::Break> {
        refuse_if(counts_duplicates(&query.body), "EXCEPT ALL or INTERSECT ALL")
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<Self::Break> {
        refuse_if(select.into.is_some(), "SELECT INTO")?;
        let merges_keys = select.from.iter().flat_map(|from| &from.joins).any(|join| {
            matches!(join.join_operator, JoinOperator::FullOuter(JoinConstraint::Using(_) | JoinConstraint::Natural))
        });
        refuse_if(merges_keys, "FULL JOIN without ON")
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<Self::Break> {
        refuse_if(matches!(expr, Expr::SimilarTo { .. }), "SIMILAR TO")
    }
}

fn counts_duplicates(body: &SetExpr) -> bool {
    let SetExpr::SetOperation { left, op, set_quantifier, right } = body else { return false };
    *op != SetOperator::Union && *set_quantifier == SetQuantifier::All
        || counts_duplicates(left)
        || counts_duplicates(right)
}
