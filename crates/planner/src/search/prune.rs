//! The shards that can hold rows with given keys.

use arrow::array::ArrayRef;
use itertools::Itertools;
use model::{Assignment, Column, Comparison, Expr, NodeId, ShardId, Type, Value, hash::key_hashes};

use crate::prepare::conditions::{hashes_as, restriction};

/// More keys than this are spread over nearly all shards anyway.
const MAX_KEYS: usize = 4096;

/// The shards, with their owners, in which rows that pass `filter` can be, if it fixes every column of `key`.
pub fn shards(assignment: &Assignment, key: &[Column], filter: &[Expr]) -> Option<Vec<(ShardId, NodeId)>> {
    let restrictions = filter.iter().filter_map(restriction).collect_vec();
    let listed = |&column: &Column| {
        let lists = restrictions
            .iter()
            .filter(|it| it.comparison == Comparison::Equal && hashes_as(it.subject) == Some(column));
        lists.min_by_key(|it| it.values.len())
    };
    let lists = key.iter().map(listed).collect::<Option<Vec<_>>>().filter(|lists| !lists.is_empty())?;
    lists
        .iter()
        .try_fold(1, |keys: usize, list| keys.checked_mul(list.values.len()).filter(|&keys| keys <= MAX_KEYS))?;
    let keys = lists.iter().map(|list| list.values.iter().copied()).multi_cartesian_product().collect_vec();
    Some(homes(assignment, &lists.iter().map(|list| list.subject.ty()).collect_vec(), &keys))
}

/// The owners of literal `rows` with these `columns`, once they are shuffled by `key`.
pub fn owners_of_rows(assignment: &Assignment, columns: &[Column], rows: &[Vec<Value>], key: &[Column]) -> Vec<NodeId> {
    let positions = key.iter().filter_map(|part| columns.iter().position(|column| column == part)).collect_vec();
    let keys = rows.iter().map(|row| positions.iter().map(|&at| &row[at]).collect()).collect_vec();
    owners(&homes(assignment, &key.iter().map(|column| column.ty).collect_vec(), &keys))
}

pub fn owners(shards: &[(ShardId, NodeId)]) -> Vec<NodeId> {
    shards.iter().map(|&(_, owner)| owner).sorted().dedup().collect()
}

fn homes(assignment: &Assignment, types: &[Type], keys: &[Vec<&Value>]) -> Vec<(ShardId, NodeId)> {
    let array = |(part, &ty): (usize, &Type)| Value::to_array(ty, keys.iter().map(|key| key[part]));
    let arrays: Vec<ArrayRef> = types.iter().enumerate().map(array).collect();
    let hashes = key_hashes(&arrays, keys.len());
    hashes.into_iter().map(|hash| assignment.shards()[assignment.position_of(hash)]).sorted().dedup().collect()
}
