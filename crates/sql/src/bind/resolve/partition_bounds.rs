//! The text of a partition's bound, and of the condition that it stands for.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use model::{
    Result, SqlState, Table,
    partitions::{PartitionBound, PartitionEnd, PartitionScheme},
};

use super::fail;
use crate::quote;

pub const NULL: &str = "NULL";

pub fn scheme_of(table: &Table) -> Result<&PartitionScheme> {
    match &table.properties.partitioned {
        Some(scheme) => Ok(scheme),
        None => fail(SqlState::INVALID_OBJECT_DEFINITION, format!("table \"{}\" is not partitioned", table.name)),
    }
}

/// The text of `QueryBinder::is_within`. It is never NULL.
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

pub fn any_of(parent: &Table, bounds: &[PartitionBound]) -> Result<String> {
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
