//! Cutting an order into ranges, one for each of some nodes.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use async_stream::try_stream;
use futures::{FutureExt, TryStreamExt};
use memory::Reservation;
use model::{
    Batches, Result,
    plan::{Plan, Ranges},
};

use super::{Order, ordinals::Ordinals};
use crate::{
    batch::{Projection, even_out},
    limits::Limits,
    workers::merge,
};

pub fn run(plan: &Plan, ranges: &Ranges, [rows, bounds]: [Vec<Batches>; 2], limits: &Limits) -> Result<Vec<Batches>> {
    let columns = &plan.inputs[0].columns;
    let order = Arc::new(Order::new(&ranges.order, columns)?);
    let projection = Projection::new(&[&columns[..], &[ranges.output]].concat(), &plan.columns)?;
    let nodes: Arc<[i64]> = ranges.nodes.iter().map(|node| node.0.into()).collect();
    let of_bounds = Order::new(&ranges.order, &plan.inputs[1].columns)?;
    let bounds = Bounds::read(merge(bounds), of_bounds, limits.account.reservation()).boxed().shared();
    let worker = |input| -> Batches {
        let (bounds, order, projection, nodes) = (bounds.clone(), order.clone(), projection.clone(), nodes.clone());
        let mut input = even_out(input, limits);
        Box::pin(try_stream! {
            let bounds = bounds.await?;
            while let Some(batch) = input.try_next().await? {
                let homes = vectors::gather(&nodes, &bounds.counts_before(&batch, &order)?);
                let homes: ArrayRef = Arc::new(Int64Array::from(homes));
                yield projection.pick(&[batch.columns(), &[homes]].concat(), batch.num_rows())?;
            }
        })
    };
    Ok(rows.into_iter().map(worker).collect())
}

struct Bounds {
    /// In order.
    keys: Vec<Vec<u8>>,
    /// Of each key. Comparing these is several times as fast, and mostly enough.
    prefixes: Vec<u128>,
    /// Of their first column, if it has any. Comparing these needs no keys at all.
    ordinals: Vec<u64>,
    _reservation: Reservation,
}

impl Bounds {
    async fn read(mut rows: Batches, order: Order, mut reservation: Reservation) -> Result<Arc<Self>> {
        let (mut keys, mut ordinals) = (Vec::new(), Vec::new());
        while let Some(batch) = rows.try_next().await? {
            let more = order.keys(&batch)?;
            reservation.resize(reservation.bytes() + more.size());
            ordinals.extend(first_ordinals(&batch, &order).unwrap_or_default());
            keys.extend(more.iter().map(|key| key.data().to_vec()));
        }
        keys.sort_unstable();
        ordinals.sort_unstable();
        let prefixes = keys.iter().map(|key| prefix(key)).collect();
        Ok(Arc::new(Self { keys, prefixes, ordinals, _reservation: reservation }))
    }

    /// For each row, how many bounds come strictly before it.
    fn counts_before(&self, batch: &RecordBatch, order: &Order) -> Result<Vec<u32>> {
        let Some(own) = first_ordinals(batch, order).filter(|_| !self.ordinals.is_empty()) else {
            return Ok(order.keys(batch)?.iter().map(|key| self.count_before(key.data()) as u32).collect());
        };
        // A binary search of all rows in step, so that it has no branches.
        let (bounds, mut counts, mut left) =
            (vectors::Clamped::new(&self.ordinals), vec![0; own.len()], self.ordinals.len() as u32);
        while left > 0 {
            let half = left.div_ceil(2);
            let step = move |count: u32, own| if bounds.at(count + half - 1) < own { count + half } else { count };
            vectors::update(&mut counts, &own, step);
            left -= half;
        }
        let tied = vectors::positions(&vectors::bits_where(&counts, &own, move |count, own| bounds.at(count) == own));
        for (&row, key) in tied.iter().zip(&order.keys_of_rows(batch, &tied)?) {
            counts[row as usize] = self.count_before(key.data()) as u32;
        }
        Ok(counts)
    }

    fn count_before(&self, key: &[u8]) -> usize {
        let own = prefix(key);
        let surely = self.prefixes.partition_point(|&bound| bound < own);
        match self.prefixes.get(surely) == Some(&own) {
            true => surely + self.keys[surely..].partition_point(|bound| &bound[..] < key),
            false => surely,
        }
    }
}

fn first_ordinals(batch: &RecordBatch, order: &Order) -> Option<Vec<u64>> {
    let (at, options) = order.columns().next()?;
    let mut ordinals = Ordinals::of(batch.column(at), options)?;
    ordinals.set_nulls(batch.column(at), if options.nulls_first { 0 } else { u64::MAX });
    Some(ordinals.values)
}

/// The first bytes, followed by zeros if there are too few. A key with a smaller prefix is the smaller.
#[inline]
pub fn prefix(key: &[u8]) -> u128 {
    match key.first_chunk() {
        Some(&whole) => u128::from_be_bytes(whole),
        None => {
            key.iter().fold(0, |word, &byte| word << 8 | u128::from(byte)).unbounded_shl(8 * (16 - key.len() as u32))
        }
    }
}
