//! The general way to unnest, after Neumann and Kemper, "Unnesting Arbitrary Queries" (BTW 2015).
//!
//! The *domain* is the distinct values that the outer columns take. The subquery is computed for all of them at
//! once: the domain is joined in at the bottom, and its columns keep the values' rows apart in every operator above.

use std::{cell::RefCell, collections::HashMap};

use itertools::izip;
use model::{
    AggregateCall, Column, Expr, Function, Result, Type,
    logical::{JoinKind, Logical, WindowFunction},
};

use super::{Builder, Columns, bigint, nulls, pull::Pulled, sharing::Call, tree};

struct Domain {
    /// To be copied for each use.
    rows: Logical,
    /// The columns of `rows` that stand for `outer`.
    columns: Vec<Column>,
    outer: Vec<Column>,
    never_null: Vec<bool>,
    /// The templates that have been computed over it, so that all their readers get the same rows.
    computed: RefCell<HashMap<Call, Computed>>,
}

#[derive(Clone)]
struct Computed {
    /// To be copied for each use.
    rows: Logical,
    /// The columns of `rows` that stand for the template's own.
    columns: tree::Renaming,
    keys: Vec<Column>,
}

impl Domain {
    /// A volatile function gives each outer row its own result, so it depends on the row as an outer column does.
    fn affects(&self, plan: &Logical) -> bool {
        let outer: Columns = self.outer.iter().copied().collect();
        tree::any_expr(plan, &|expr| tree::reads(expr, &outer) || expression::is_volatile(expr))
    }

    fn read_from(&self, expr: &Expr, columns: &[Column]) -> Expr {
        tree::renamed(expr, &self.outer.iter().copied().zip(columns.iter().copied()).collect())
    }

    fn same(&self, left: &[Column], right: &[Column]) -> Vec<Expr> {
        izip!(left, right, &self.never_null).map(|(a, b, never_null)| tree::same(*a, *b, *never_null)).collect()
    }
}

impl Builder {
    /// Also gives the columns of the result that stand for the outer ones.
    pub(super) fn over_domain(
        &mut self,
        left: &mut Logical,
        plan: Logical,
        mut outer: Vec<Column>,
    ) -> Result<(Pulled, Vec<Column>)> {
        if tree::is_volatile(&plan) {
            outer.push(self.number(left, WindowFunction::RowNumber, Vec::new(), Vec::new()));
        }
        // The subquery can tell 0.0 from -0.0, so the domain must too.
        let spelled = outer.iter().filter(|column| column.ty.has_equal_spellings());
        let spellings: Vec<_> = spelled.map(|&column| spelling(column)).collect();
        outer.extend(self.compute(left, spellings));
        self.make_rereadable(left)?;
        let known = self.never_null(left);
        let (copy, renaming) = self.copy(left)?;
        let columns: Vec<_> = outer.iter().map(|column| renaming[column]).collect();
        let rows = self.share(tree::distinct(copy, columns.clone()), columns.clone(), false)?;
        let never_null = outer.iter().map(|column| known.contains(column)).collect();
        let domain = Domain { rows, columns, outer, never_null, computed: RefCell::default() };
        let (plan, keys) = self.push(plan, &domain)?;
        Ok((Pulled { plan, conditions: domain.same(&domain.outer, &keys), exprs: Vec::new() }, keys))
    }

    fn read_domain(&mut self, domain: &Domain) -> Result<(Logical, Vec<Column>)> {
        let (rows, renaming) = self.copy(&domain.rows)?;
        Ok((rows, domain.columns.iter().map(|column| renaming[column]).collect()))
    }

    /// The rows of `plan` for every value of the domain, and the columns that say for which.
    fn push(&mut self, plan: Logical, domain: &Domain) -> Result<(Logical, Vec<Column>)> {
        if let Some(call) = self.as_call(&plan).filter(|_| domain.affects(&plan)) {
            return self.push_call(&plan, call, domain);
        }
        Ok(match plan {
            Logical::Filter { input, condition } if domain.affects(&plan) => {
                let (input, keys) = self.push(*input, domain)?;
                (tree::filter(input, [domain.read_from(&condition, &keys)]), keys)
            }
            Logical::Map { input, exprs } if domain.affects(&plan) => {
                let (input, keys) = self.push(*input, domain)?;
                let exprs = exprs.iter().map(|(column, expr)| (*column, domain.read_from(expr, &keys))).collect();
                (tree::map(input, exprs), keys)
            }
            Logical::Join { kind, left, right, on } if domain.affects(&plan) => {
                self.push_join(kind, *left, *right, &on, domain)?
            }
            Logical::Aggregate { input, keys: own, mut calls } if domain.affects(&plan) => {
                let (input, keys) = self.push(*input, domain)?;
                if !own.is_empty() {
                    return Ok((tree::aggregate(input, [keys.clone(), own].concat(), calls), keys));
                }
                let counts = self.zero_for_no_group(&mut calls);
                let (all, all_keys) = self.read_domain(domain)?;
                let on = domain.same(&all_keys, &keys);
                (tree::map(tree::join(JoinKind::Left, all, tree::aggregate(input, keys, calls), on), counts), all_keys)
            }
            Logical::Unnest { input, unnest } if domain.affects(&plan) => {
                let (input, keys) = self.push(*input, domain)?;
                (Logical::Unnest { input: Box::new(input), unnest }, keys)
            }
            Logical::Window { input, mut window } if domain.affects(&plan) => {
                let (input, keys) = self.push(*input, domain)?;
                window.partition.extend(&keys);
                (Logical::Window { input: Box::new(input), window }, keys)
            }
            Logical::Limit { input, order, offset, count } if domain.affects(&plan) => {
                let (input, keys) = self.push(*input, domain)?;
                (self.limit_each(input, keys.clone(), order, offset, count), keys)
            }
            Logical::Union { inputs, columns } if domain.affects(&plan) => {
                let keys: Vec<_> = domain.outer.iter().map(|column| self.twin(*column)).collect();
                let inputs = inputs.into_iter().map(|(input, from)| {
                    let (input, keys) = self.push(input, domain)?;
                    Ok((input, [from, keys].concat()))
                });
                let inputs = inputs.collect::<Result<_>>()?;
                (Logical::Union { inputs, columns: [columns, keys.clone()].concat() }, keys)
            }
            independent => {
                let (all, keys) = self.read_domain(domain)?;
                (tree::join(JoinKind::Inner, all, independent, []), keys)
            }
        })
    }

    fn push_call(&mut self, plan: &Logical, call: Call, domain: &Domain) -> Result<(Logical, Vec<Column>)> {
        let Logical::Shared { columns: read, .. } = plan.inputs()[0] else { unreachable!("a call reads its template") };
        let known = domain.computed.borrow().get(&call).cloned();
        let computed = match known {
            Some(computed) => computed,
            None => {
                let (expanded, columns) = self.expand(&call)?;
                let (pushed, keys) = self.push(expanded, domain)?;
                let kept = read.iter().map(|(source, _)| columns[source]).chain(keys.iter().copied()).collect();
                let computed = Computed { rows: self.share(pushed, kept, false)?, columns, keys };
                domain.computed.borrow_mut().insert(call, computed.clone());
                computed
            }
        };
        let (mut rows, copied) = self.copy(&computed.rows)?;
        let as_read = read.iter().map(|(source, column)| (copied[&computed.columns[source]], *column));
        tree::rename(&mut rows, &as_read.collect());
        Ok((rows, computed.keys.iter().map(|key| copied[key]).collect()))
    }

    fn push_join(
        &mut self,
        kind: JoinKind,
        left: Logical,
        right: Logical,
        on: &Expr,
        domain: &Domain,
    ) -> Result<(Logical, Vec<Column>)> {
        // A side whose unmatched rows are kept must keep them once for each value, so it needs the domain too.
        if kind != JoinKind::Full && !domain.affects(&right) {
            let (left, keys) = self.push(left, domain)?;
            return Ok((tree::join(kind, left, right, [domain.read_from(on, &keys)]), keys));
        }
        let (right, right_keys) = self.push(right, domain)?;
        let mut on = vec![domain.read_from(on, &right_keys)];
        if kind == JoinKind::Inner && !domain.affects(&left) {
            return Ok((tree::join(kind, left, right, on), right_keys));
        }
        let (left, mut keys) = self.push(left, domain)?;
        on.extend(domain.same(&keys, &right_keys));
        let mut plan = tree::join(kind, left, right, on);
        if kind == JoinKind::Full {
            keys = self.compute(&mut plan, izip!(keys, right_keys).map(|(a, b)| tree::or_else(a.into(), b.into())));
        }
        Ok((plan, keys))
    }

    /// A left join pads a missing group with NULLs, but the count of no rows is zero. Gives the counts among `calls`
    /// new outputs, and returns the expressions that make the old ones from them.
    pub(super) fn zero_for_no_group(&mut self, calls: &mut [AggregateCall]) -> Vec<(Column, Expr)> {
        let counts = calls.iter_mut().filter(|call| nulls::is_count(call.function)).map(|call| {
            let padded = self.twin(call.output);
            (std::mem::replace(&mut call.output, padded), tree::or_else(padded.into(), bigint(0)))
        });
        counts.collect()
    }
}

/// A text that differs for equal values which are written differently. A cast would drop the padding of a `bpchar`.
fn spelling(column: Column) -> Expr {
    match column.ty.is_padded() {
        true => expression::with_padding(column.into()),
        false => Expr::call(Function::Cast, [column.into()], Type::Text),
    }
}
