//! Which receiver a key belongs to, and which rows of hot keys are elsewhere.

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, RecordBatch, make_comparator},
    buffer::BooleanBuffer,
    datatypes::Int64Type,
};
use model::{
    Assignment, Column, Error, NodeId, Result,
    hash::{key_hashes, range_of},
    plan::{Exceptions, Exchange, Hot, Route},
};

/// The receiver of rows that go nowhere.
pub const DROPPED: u32 = u32::MAX;

pub enum Rule {
    Everyone,
    /// Over this many receivers.
    Spread(usize),
    /// With the receivers.
    ToNode(Vec<NodeId>),
    ToShards {
        assignment: Arc<Assignment>,
        receiver_of_shard: Vec<u32>,
    },
}

impl Rule {
    /// With the positions of the columns that it reads.
    pub fn of(exchange: &Exchange, columns: &[Column], assignment: &Arc<Assignment>) -> Result<(Self, Vec<usize>)> {
        let receivers = exchange.receivers.resolve(assignment);
        let (rule, keys) = match &exchange.route {
            Route::Gather | Route::Broadcast => (Self::Everyone, &[][..]),
            Route::Spread(keys) => (Self::Spread(receivers.len()), &keys[..]),
            Route::ToNode(stamp) | Route::ToRange(stamp) => {
                (Self::ToNode(receivers.to_vec()), std::slice::from_ref(stamp))
            }
            Route::ToShards(keys) => {
                let receiver =
                    |(_, owner): &(_, NodeId)| receivers.binary_search(owner).map_or(DROPPED, |at| at as u32);
                let receiver_of_shard = assignment.shards().iter().map(receiver).collect();
                (Self::ToShards { assignment: assignment.clone(), receiver_of_shard }, &keys[..])
            }
        };
        let position = |key: &Column| {
            let position = columns.iter().position(|column| column.id == key.id);
            position.ok_or_else(|| Error::internal("an exchange's key is not among its columns"))
        };
        Ok((rule, keys.iter().map(position).collect::<Result<_>>()?))
    }

    /// For each row, the position of its receiver and, in a shuffle, its key's hash.
    pub fn homes_of(&self, keys: &[ArrayRef], rows: usize) -> (Vec<u32>, Vec<u64>) {
        if let Self::ToNode(receivers) = self {
            return (positions_among(receivers, keys[0].as_primitive::<Int64Type>().values()), Vec::new());
        }
        let hashes = key_hashes(keys, rows);
        (self.homes(&hashes), hashes)
    }

    fn homes(&self, hashes: &[u64]) -> Vec<u32> {
        match self {
            Self::Spread(receivers) => hashes.iter().map(|&hash| range_of(hash, *receivers) as u32).collect(),
            Self::ToShards { assignment, receiver_of_shard } => {
                hashes.iter().map(|&hash| receiver_of_shard[assignment.position_of(hash)]).collect()
            }
            Self::Everyone | Self::ToNode(_) => vec![DROPPED; hashes.len()],
        }
    }
}

/// Where each of `nodes` is among the `receivers`. With few rows, searching for each costs less than a table of all ids.
fn positions_among(receivers: &[NodeId], nodes: &[i64]) -> Vec<u32> {
    let search = |node: u32| receivers.binary_search(&NodeId(node)).map_or(DROPPED, |at| at as u32);
    let (first, last) = (receivers.first().map_or(0, |it| it.0), receivers.last().map_or(0, |it| it.0));
    if (last - first) as usize >= nodes.len() {
        return nodes.iter().map(|&node| search(node as u32)).collect();
    }
    let table = Vec::from_iter((first..=last).map(search).chain([DROPPED]));
    let table = vectors::Clamped::new(&table);
    vectors::map(nodes, move |node| table.at((node as u32).wrapping_sub(first)))
}

/// The rows of a batch that `Hot::Stay` keeps on their sender. The first with each hash does not stay, nor does one that
/// has only its hash in common with that one, so the node that a key hashes to always learns that it exists.
pub fn staying<'a>(keys: &[ArrayRef], hashes: &'a [u64], hot: &'a [u64]) -> impl Iterator<Item = usize> + use<'a> {
    let comparator =
        |key: &ArrayRef| make_comparator(key, key, Default::default()).expect("every SQL type has an order");
    let (comparators, mut firsts): (Vec<_>, _) = (keys.iter().map(comparator).collect(), vec![None; hot.len()]);
    hot_rows(hashes, hot).filter_map(move |(row, at)| {
        let first = *firsts[at].get_or_insert(row);
        (first != row && comparators.iter().all(|compare| compare(first, row).is_eq())).then_some(row)
    })
}

/// The rows whose hashes are among the `hot` ones, each with that hash's position there.
pub fn hot_rows<'a>(hashes: &'a [u64], hot: &'a [u64]) -> impl Iterator<Item = (usize, usize)> + use<'a> {
    // Two Bloom filters of one word each spare most rows the search.
    let bits = |hash: u64| [1_u64 << (hash % 64), 1 << (hash / 64 % 64)];
    let [first, second] =
        hot.iter().map(|&hash| bits(hash)).fold([0, 0], |all, own| [all[0] | own[0], all[1] | own[1]]);
    let may_be_hot = move |hash, _| (bits(hash)[0] & first != 0) & (bits(hash)[1] & second != 0);
    let rows = vectors::positions(&vectors::bits_where(hashes, hashes, may_be_hot)).into_iter();
    rows.filter_map(|row| Some((row as usize, hot.binary_search(&hashes[row as usize]).ok()?)))
}

/// Tells a receiver which of its rows are here only because `Hot::Copied` sent them everywhere.
pub struct Copies {
    rule: Rule,
    keys: Vec<usize>,
    exceptions: Exceptions,
    /// This node's position among the receivers.
    here: Option<u32>,
}

impl Copies {
    pub(crate) fn new(
        exchange: &Exchange,
        columns: &[Column],
        assignment: &Arc<Assignment>,
        me: NodeId,
    ) -> Result<Self> {
        let (rule, keys) = Rule::of(exchange, columns, assignment)?;
        let here = exchange.receivers.resolve(assignment).binary_search(&me).ok().map(|at| at as u32);
        Ok(Self { rule, keys, exceptions: exchange.exceptions.clone(), here })
    }

    pub fn among(&self, batch: &RecordBatch) -> BooleanBuffer {
        let keys: Vec<_> = self.keys.iter().map(|&key| batch.column(key).clone()).collect();
        let (homes, hashes) = self.rule.homes_of(&keys, batch.num_rows());
        let is_hot = |row: usize| matches!(&self.exceptions.hot, Hot::Copied(hot) if hot.contains(&hashes[row]));
        let has_stayed = |row| self.exceptions.nulls_stay && keys.iter().any(|key| key.is_null(row));
        BooleanBuffer::collect_bool(hashes.len(), |row| {
            Some(homes[row]) != self.here && is_hot(row) && !has_stayed(row)
        })
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int32Array;

    use super::*;

    #[test]
    fn a_node_is_found_among_the_receivers_by_a_search_as_by_a_table() {
        for repeats in [1, 10] {
            let homes = positions_among(&[3, 4, 20].map(NodeId), &[0, 3, 4, 5, 20, 21].repeat(repeats));
            assert_eq!(homes, [DROPPED, 0, 1, DROPPED, 2, DROPPED].repeat(repeats));
        }
    }

    #[test]
    fn a_row_of_every_key_goes_home_even_if_hashes_collide() {
        let keys: ArrayRef = Arc::new(Int32Array::from(vec![1, 1, 2, 3, 1, 3, 4, 4]));
        let stay: Vec<_> = staying(&[keys], &[7, 7, 7, 9, 7, 9, 5, 5], &[7, 9]).collect();
        assert_eq!(stay, [1, 4, 5]);
    }
}
