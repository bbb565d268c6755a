//! The bound of a new partition: its values, and whether it overlaps another.

use std::{cmp::Ordering, collections::HashMap};

use expression::Coercion;
use itertools::{Itertools, izip};
use model::{
    Expr, Result, SqlState, Table, TableColumn, Type, Value, interrupt,
    partitions::{PartitionBound, PartitionEnd, PartitionStrategy},
};

use super::{DefinitionBinder, fail};
use crate::{
    bind::{
        query::{Clause, Scope, names_in},
        resolve::{NULL, bound_text, first_values, scheme_of},
    },
    parse::expr_in,
};

impl DefinitionBinder<'_, '_> {
    /// The bound of a new partition, as it is to be stored.
    pub fn new_bound(&mut self, parent: &Table, name: &str, written: &PartitionBound) -> Result<PartitionBound> {
        let scheme = scheme_of(parent)?;
        let key = scheme.columns.iter().map(|&at| &parent.columns[at]).collect_vec();
        let bound = match (written, scheme.strategy) {
            (PartitionBound::Default, _) => PartitionBound::Default,
            (PartitionBound::List(values), PartitionStrategy::List) => {
                PartitionBound::List(values.iter().map(|value| self.literal_of(value, key[0])).try_collect()?)
            }
            (PartitionBound::Range { from, to }, PartitionStrategy::Range)
                if [from.len(), to.len()] == [key.len(); 2] =>
            {
                let (from, to) = (self.partition_ends(from, &key)?, self.partition_ends(to, &key)?);
                if !self.precedes(&from, &to, &key)? {
                    let message = format!("empty range bound specified for partition \"{name}\"");
                    return fail(SqlState::INVALID_OBJECT_DEFINITION, message);
                }
                PartitionBound::Range { from, to }
            }
            _ => return fail(SqlState::INVALID_TABLE_DEFINITION, "the bound does not suit the partition key"),
        };
        let values = first_values(scheme.bounds.iter().chain([&bound]), key[0].ty);
        for other in scheme.bounds.iter().filter(|other| values.iter().all(|it| may_overlap(&bound, other, it))) {
            if self.overlap(&bound, other, &key)? {
                let message = format!("partition \"{name}\" would overlap the one that is {}", bound_text(other));
                return fail(SqlState::INVALID_OBJECT_DEFINITION, message);
            }
        }
        Ok(bound)
    }

    fn bound_value(&mut self, sql: &str, column: &TableColumn) -> Result<Expr> {
        interrupt::poll();
        let (syntax, place) = (expr_in(sql)?, "a partition bound");
        names_in(&syntax, "partition bound")?;
        let value = self
            .queries
            .within(Scope::default(), Clause::Plain(place), |binder| binder.expr_for(&syntax, column.ty))?;
        let value = self.queries.assign(value, column)?;
        Ok(Expr::Literal(self.queries.constant(value, place)?, column.ty))
    }

    fn literal_of(&mut self, sql: &str, column: &TableColumn) -> Result<String> {
        let value = self.bound_value(sql, column)?;
        let text = self.queries.cast(value, Type::Text, Coercion::Explicit)?;
        Ok(match self.queries.constant(text, "a partition bound")? {
            Value::Text(text) => format!("'{}'", text.replace('\'', "''")),
            _ => NULL.into(),
        })
    }

    fn partition_ends(&mut self, written: &[PartitionEnd], key: &[&TableColumn]) -> Result<Vec<PartitionEnd>> {
        if !written.iter().skip_while(|end| matches!(end, PartitionEnd::Value(_))).all_equal() {
            return fail(SqlState::DATATYPE_MISMATCH, "every bound after MINVALUE or MAXVALUE must be the same");
        }
        let bind = |(end, column): (&PartitionEnd, &&TableColumn)| match end {
            PartitionEnd::Value(sql) => match self.literal_of(sql, column)? {
                literal if literal != NULL => Ok(PartitionEnd::Value(literal)),
                _ => fail(SqlState::INVALID_OBJECT_DEFINITION, "cannot specify NULL in range bound"),
            },
            infinite => Ok(infinite.clone()),
        };
        izip!(written, key).map(bind).collect()
    }

    fn holds(&mut self, left: &str, operator: &str, right: &str, column: &TableColumn) -> Result<bool> {
        let operands = vec![self.bound_value(left, column)?, self.bound_value(right, column)?];
        let comparison = self.queries.call(operator, operands)?;
        Ok(self.queries.constant(comparison, "a partition bound")? == Value::Boolean(true))
    }

    fn precedes(&mut self, left: &[PartitionEnd], right: &[PartitionEnd], key: &[&TableColumn]) -> Result<bool> {
        for (left, right, column) in izip!(left, right, key) {
            let (PartitionEnd::Value(left), PartitionEnd::Value(right)) = (left, right) else {
                return Ok(left.cmp(right) == Ordering::Less);
            };
            if !self.holds(left, "=", right, column)? {
                return self.holds(left, "<", right, column);
            }
        }
        Ok(false)
    }

    fn overlap(&mut self, one: &PartitionBound, other: &PartitionBound, key: &[&TableColumn]) -> Result<bool> {
        match (one, other) {
            (PartitionBound::Range { from, to }, PartitionBound::Range { from: other_from, to: other_to }) => {
                Ok(self.precedes(from, other_to, key)? && self.precedes(other_from, to, key)?)
            }
            (PartitionBound::List(ours), PartitionBound::List(theirs)) => {
                let are_equal =
                    |(own, other): (&String, &String)| Ok(own == other || self.holds(own, "=", other, key[0])?);
                ours.iter().cartesian_product(theirs).map(are_equal).process_results(|mut all| all.any(|it| it))
            }
            _ => Ok(one == other),
        }
    }
}

/// Goes by the key's first column alone, and so is quick. `values` are the bounds' `first_values`.
fn may_overlap(one: &PartitionBound, other: &PartitionBound, values: &HashMap<&str, Value>) -> bool {
    let place = |ends: &[PartitionEnd]| (ends[0] == PartitionEnd::Max, ends[0].literal().map(|it| &values[it]));
    match (one, other) {
        (PartitionBound::Range { from, to }, PartitionBound::Range { from: other_from, to: other_to }) => {
            place(from) <= place(other_to) && place(other_from) <= place(to)
        }
        (PartitionBound::List(ours), PartitionBound::List(theirs)) => {
            interrupt::poll();
            ours.iter().any(|own| theirs.iter().any(|it| values.get(&**own) == values.get(&**it)))
        }
        _ => one == other,
    }
}
