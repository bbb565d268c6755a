//! Cutting an order into ranges, one for each of some nodes.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use async_stream::try_stream;
use futures::{FutureExt, TryStreamExt};
use memory::Reservation;
use model::{
    Batches, Result,
    plan::{Plan, Ranges},
};

use super::Order;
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
                let keys = order.keys(&batch)?;
                let homes = keys.iter().map(|key| nodes[bounds.count_before(key.data()).min(nodes.len() - 1)]);
                let homes: ArrayRef = Arc::new(Int64Array::from_iter_values(homes));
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
    _reservation: Reservation,
}

impl Bounds {
    async fn read(mut rows: Batches, order: Order, mut reservation: Reservation) -> Result<Arc<Self>> {
        let mut keys = Vec::new();
        while let Some(batch) = rows.try_next().await? {
            let more = order.keys(&batch)?;
            reservation.resize(reservation.bytes() + more.size());
            keys.extend(more.iter().map(|key| key.data().to_vec()));
        }
        keys.sort_unstable();
        let prefixes = keys.iter().map(|key| prefix(key)).collect();
        Ok(Arc::new(Self { keys, prefixes, _reservation: reservation }))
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

/// The first bytes, followed by zeros if there are too few. A key with a smaller prefix is the smaller.
#[inline]
fn prefix(key: &[u8]) -> u128 {
    match key.first_chunk() {
        Some(&whole) => u128::from_be_bytes(whole),
        None => {
            key.iter().fold(0, |word, &byte| word << 8 | u128::from(byte)).unbounded_shl(8 * (16 - key.len() as u32))
        }
    }
}
