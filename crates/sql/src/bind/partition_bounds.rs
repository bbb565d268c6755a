//! The bounds of declared partitions: their values, whether they overlap, and the conditions that they stand for.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use expression::{Coercion, Environment};
use itertools::{Itertools, izip};
use model::{
    Column, Expr, Formula, Result, SqlState, Table, TableColumn, Type, Value, interrupt,
    logical::{Logical, Query, Source},
    partitions::{PartitionBound, PartitionEnd, PartitionScheme, PartitionStrategy},
    plan::Changes,
};

use super::{
    Binder, fail,
    scope::{Clause, Scope},
};
use crate::{MemorySchema, Parameters, limits::on_large_stack, lower::tree, parse::expr_in, quote};

const NULL: &str = "NULL";

impl Binder<'_> {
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
        for other in &scheme.bounds {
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
        super::formulas::names_in(&syntax, "partition bound")?;
        let value =
            self.within(Scope::default(), Clause::Plain(place), |binder| binder.expr_for(&syntax, column.ty))?;
        let value = self.assign(value, column)?;
        Ok(Expr::Literal(self.constant(value, place)?, column.ty))
    }

    fn literal_of(&mut self, sql: &str, column: &TableColumn) -> Result<String> {
        let value = self.bound_value(sql, column)?;
        let text = self.cast(value, Type::Text, Coercion::Explicit)?;
        Ok(match self.constant(text, "a partition bound")? {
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
        let comparison = self.call(operator, operands)?;
        Ok(self.constant(comparison, "a partition bound")? == Value::Boolean(true))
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

    /// Whether `row` lies within the bound, or without one, in any partition.
    pub fn is_within(&mut self, parent: &Table, bound: Option<&PartitionBound>, row: &[Column]) -> Result<Expr> {
        Ok(self.check(&Formula { sql: condition(parent, bound)?, written: None }, parent, row)?.0)
    }
}

/// A query that has a row if one of these changed rows lies within one of the bounds. `types` are the table's enum types.
pub fn any_change_within(
    table: &Arc<Table>,
    changes: Changes,
    bounds: &[PartitionBound],
    types: impl Iterator<Item = Arc<Table>>,
) -> Result<Query> {
    on_large_stack(|| {
        let schema = MemorySchema::default();
        let mut binder = Binder::new(&schema, &Environment::default(), Parameters::NONE);
        types.for_each(|definition| binder.environment.enums.add(definition));
        let (row, key) = (binder.row_of(table, &table.name), &scheme_of(table)?.columns);
        let is_within = binder.check(&Formula { sql: any_of(table, bounds)?, written: None }, table, &row)?.0;
        let columns = key.iter().sorted().map(|&at| (at, row[at])).collect();
        let scan =
            Logical::Scan { source: Source::Changes(table.clone(), changes), alias: table.name.clone(), columns };
        let input = Box::new(tree::filter(scan, [is_within]));
        let first = Logical::Limit { input, order: Vec::new(), offset: 0, count: Some(1) };
        binder.builder.finish(first, vec![row[key[0]]], Vec::new())
    })
}

pub fn scheme_of(table: &Table) -> Result<&PartitionScheme> {
    match &table.properties.partitioned {
        Some(scheme) => Ok(scheme),
        None => fail(SqlState::INVALID_OBJECT_DEFINITION, format!("table \"{}\" is not partitioned", table.name)),
    }
}

/// The text of `Binder::is_within`. It is never NULL.
pub fn condition(parent: &Table, bound: Option<&PartitionBound>) -> Result<String> {
    let scheme = scheme_of(parent)?;
    let key = scheme.columns.iter().map(|&at| quote(&parent.columns[at].name)).collect_vec();
    let not_null = key.iter().map(|column| format!("{column} IS NOT NULL"));
    Ok(match bound {
        None => any_of(parent, &merged(&scheme.bounds))?,
        Some(PartitionBound::Default) => format!("NOT ({})", condition(parent, None)?),
        Some(PartitionBound::List(values)) => {
            let (column, listed) = (&key[0], values.iter().filter(|value| *value != NULL).join(", "));
            let is_listed = (!listed.is_empty()).then(|| format!("{column} IS NOT NULL AND {column} IN ({listed})"));
            let is_null = values.iter().any(|value| value == NULL).then(|| format!("{column} IS NULL"));
            is_listed.into_iter().chain(is_null).join(" OR ")
        }
        Some(PartitionBound::Range { from, to }) => {
            let compared = |(ends, operators): (&Vec<PartitionEnd>, [&str; 2])| {
                let values = ends.iter().take_while(|end| matches!(end, PartitionEnd::Value(_))).count();
                let (columns, operator) =
                    (key[..values].join(", "), operators[ends.contains(&PartitionEnd::Max) as usize]);
                (values > 0).then(|| format!("({columns}) {operator} ({})", ends_text(&ends[..values])))
            };
            not_null.chain([(from, [">=", ">"]), (to, ["<", "<="])].into_iter().filter_map(compared)).join(" AND ")
        }
    })
}

fn any_of(parent: &Table, bounds: &[PartitionBound]) -> Result<String> {
    let each: Vec<_> = bounds.iter().map(|it| condition(parent, Some(it))).try_collect()?;
    Ok(each.into_iter().tree_reduce(|left, right| format!("({left} OR {right})")).unwrap_or("false".into()))
}

/// One list for all lists, and one range for ranges that adjoin, so that a write tests few conditions.
fn merged(bounds: &[PartitionBound]) -> Vec<PartitionBound> {
    let (mut values, mut ranges) = (Vec::new(), BTreeMap::new());
    for bound in bounds {
        match bound {
            PartitionBound::Default => {}
            PartitionBound::List(own) => values.extend_from_slice(own),
            PartitionBound::Range { from, to } => drop(ranges.insert(from, to)),
        }
    }
    let ends = BTreeSet::from_iter(ranges.values());
    let runs = ranges.keys().filter(|from| !ends.contains(from)).map(|&from| {
        let to = std::iter::successors(Some(from), |end| ranges.get(end).copied()).last().unwrap_or(from);
        PartitionBound::Range { from: from.clone(), to: to.clone() }
    });
    runs.chain((!values.is_empty()).then_some(PartitionBound::List(values))).collect()
}

/// As CREATE TABLE has it.
pub fn bound_text(bound: &PartitionBound) -> String {
    match bound {
        PartitionBound::Default => "DEFAULT".into(),
        PartitionBound::List(values) => format!("FOR VALUES IN ({})", values.join(", ")),
        PartitionBound::Range { from, to } => format!("FOR VALUES FROM ({}) TO ({})", ends_text(from), ends_text(to)),
    }
}

fn ends_text(ends: &[PartitionEnd]) -> String {
    let mut texts = ends.iter().map(|end| match end {
        PartitionEnd::Min => "MINVALUE",
        PartitionEnd::Value(literal) => literal,
        PartitionEnd::Max => "MAXVALUE",
    });
    texts.join(", ")
}
