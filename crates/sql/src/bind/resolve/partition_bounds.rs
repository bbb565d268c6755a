//! The text of a partition's bound, and of the condition that it stands for.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use expression::{ColumnBuilder, TimeZone};
use itertools::Itertools;
use model::{
    Physical, Result, SqlState, Table, Type, Value,
    partitions::{PartitionBound, PartitionEnd, PartitionScheme},
};

use super::fail;
use crate::{pg_catalog::array_text, quote};

pub const NULL: &str = "NULL";

/// Up to so many ranges are tested one by one, which lets a scan pass over row groups.
const MOST_TESTED_RANGES: usize = 16;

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

/// As `condition`. Where there are many ranges with gaps between them, it searches their ends instead of testing each.
/// The builds before cluster version 7 lack that function, so it is for plans only, and never stored.
pub fn quick_condition(parent: &Table, bound: Option<&PartitionBound>) -> Result<String> {
    let scheme = scheme_of(parent)?;
    let (None | Some(PartitionBound::Default), &[at]) = (bound, &scheme.columns[..]) else {
        return condition(parent, bound);
    };
    let (runs, key) = (merged(&scheme.bounds), &parent.columns[at]);
    let Some(values) = (runs.len() > MOST_TESTED_RANGES).then(|| first_values(&runs, key.ty)).flatten() else {
        return condition(parent, bound);
    };
    let ends = runs.iter().flat_map(|run| match run {
        PartitionBound::Range { from, to } => [from.first(), to.first()],
        _ => [None; 2],
    });
    let starts_within = ends.clone().flatten().contains(&PartitionEnd::Min);
    let thresholds = ends.flatten().filter_map(PartitionEnd::literal).sorted_by_cached_key(|it| &values[it]);
    let (column, listed) = (quote(&key.name), array_text(thresholds.map(unquoted)).replace('\'', "''"));
    let is_in_any =
        format!("{column} IS NOT NULL AND width_bucket({column}, '{listed}') % 2 = {}", u8::from(!starts_within));
    Ok(if bound.is_some() { format!("NOT ({is_in_any})") } else { is_in_any })
}

/// The values that the bounds have for the key's first column, by their literals. None unless those of this type can be read
/// without the catalog, and sort as `Value`s do.
pub fn first_values<'a>(
    bounds: impl IntoIterator<Item = &'a PartitionBound>,
    ty: Type,
) -> Option<HashMap<&'a str, Value>> {
    if matches!(ty, Type::Enum(_))
        || matches!(ty.physical(), Physical::KeyedBytes | Physical::Interval | Physical::Bytes)
    {
        return None;
    }
    let (mut literals, mut column) = (Vec::new(), ColumnBuilder::new(ty, TimeZone::default()));
    for bound in bounds {
        match bound {
            PartitionBound::Default => {}
            PartitionBound::List(values) => literals.extend(values.iter().map(String::as_str).filter(|it| *it != NULL)),
            PartitionBound::Range { from, to } => literals.extend([from, to].iter().filter_map(|it| it[0].literal())),
        }
    }
    literals.iter().try_for_each(|literal| column.append_text(unquoted(literal).as_bytes())).ok()?;
    let values = column.finish();
    Some(literals.into_iter().enumerate().map(|(at, literal)| (literal, Value::from_array(&values, at))).collect())
}

fn unquoted(literal: &str) -> String {
    literal[1..literal.len() - 1].replace("''", "'")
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
