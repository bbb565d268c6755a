//! `COPY t TO STDOUT (PART '2/8')`, which lets a client read a table that no single node's spill space could hold.
//!
//! A part is one of so many equal ranges of the key hash. It is the same rows whatever the shards are.

use model::{
    Comparison, Distribution, Error, Expr, Function, Result, ShardMap, Type, Value,
    hash::range_of,
    logical::{Logical, Query, Source},
    plan::{Operator, Stage},
};
use sql::Part;

/// Keeps the part's rows. Only of a plain scan do the answers for the parts add up to the whole.
pub fn filter(query: &mut Query, part: Part) -> Result<()> {
    let mut logical = &mut query.root;
    while let Logical::Map { input, .. } = logical {
        logical = input;
    }
    let Logical::Scan { source: Source::Table(table), columns, .. } = logical else { return Err(refusal()) };
    let Distribution::Hashed(positions) = &table.distribution else { return Err(refusal()) };
    let mut key = Vec::new();
    for &position in positions {
        let read = columns.iter().find(|(at, _)| *at == position).map(|(_, column)| *column);
        let column =
            read.unwrap_or_else(|| query.names.column(&table.columns[position].name, table.columns[position].ty));
        columns.extend(read.is_none().then_some((position, column)));
        key.push(Expr::from(column));
    }
    columns.sort_by_key(|(position, _)| *position);
    let wanted = Expr::Literal(Value::Int(part.number as i64 - 1), Type::BigInt);
    let args = vec![expression::key_range(key, part.count as i64), wanted];
    let condition = Expr::Call { function: Function::Compare(Comparison::Equal), args, ty: Type::Boolean };
    let scan = std::mem::replace(logical, Logical::Input { columns: Vec::new() });
    *logical = Logical::Filter { input: Box::new(scan), condition };
    Ok(())
}

pub fn refusal() -> Error {
    Error::unsupported("PART of anything but a table that has a distribution key")
}

/// Reads only the shards that the part's range touches.
pub fn restrict(stage: &mut Stage, part: Part, map: &ShardMap) {
    let lasts = map.shards.iter().skip(1).map(|next| next.start - 1).chain([u64::MAX]);
    let touches = |first, last| (range_of(first, part.count)..=range_of(last, part.count)).contains(&(part.number - 1));
    let touched = map.shards.iter().zip(lasts).filter(|(shard, last)| touches(shard.start, *last));
    let shards: Vec<_> = touched.map(|(shard, _)| shard.id.into()).collect();
    for operator in stage.operators_mut() {
        if let Operator::Scan(scan) = operator {
            scan.splits = Some(shards.clone());
        }
    }
}
