//! An exchange whose receivers read for themselves the shards that they have a replica of, and are sent only the
//! others.
//!
//! Its input is a scan of a table with filters and maps, so it can be run on any shard by any holder. To the `exchange` crate it
//! is an ordinary one whose rows name their receivers.

use std::{collections::BTreeMap, sync::Arc};

use arrow::array::Int64Array;
use futures::{StreamExt, TryStreamExt, stream};
use model::{
    Batches, Column, ColumnId, Error, NodeId, Result, SplitId, Type,
    plan::{Exceptions, Exchange, Operator, Plan, Route, Scan, Source},
};

use crate::{
    participant::Participant,
    pipeline::{Pipelines, with_column, without_last_columns},
};

const RECEIVER: Column = Column { id: ColumnId(u32::MAX), ty: Type::BigInt };

/// The exchange that is really run, and its columns.
pub fn addressed(exchange: &Exchange, input: &Plan) -> (Exchange, Vec<Column>) {
    let exchange = Exchange { route: Route::ToNode(RECEIVER), exceptions: Exceptions::default(), ..exchange.clone() };
    (exchange, [&input.columns[..], &[RECEIVER]].concat())
}

/// The shards that `owners` answer for in the scan at the bottom of `input`.
pub fn shards_below(participant: &Participant, input: &Plan, owners: &[NodeId]) -> Result<Vec<SplitId>> {
    match (&input.operator, &input.inputs[..]) {
        (Operator::Scan(scan @ Scan { source: Source::Table(_), .. }), _) => {
            Ok(scan.splits_of(owners, &participant.assignment))
        }
        (Operator::Filter(_) | Operator::Map(_), [below]) => shards_below(participant, below, owners),
        _ => Err(Error::internal("only a table can be read from a replica")),
    }
}

/// Each of `shards` with the nodes that may read it in this attempt.
fn holders(participant: &Participant, mut shards: Vec<SplitId>) -> Vec<(SplitId, Vec<NodeId>)> {
    shards.sort_unstable();
    let all =
        participant.snapshot.shard_map().shards.iter().filter(|shard| shards.binary_search(&shard.id.into()).is_ok());
    let is_usable = |node: &NodeId| !participant.terms.avoided.contains(node);
    all.map(|shard| (shard.id.into(), shard.replicas.iter().map(|replica| replica.node).filter(is_usable).collect()))
        .collect()
}

impl Pipelines<'_> {
    /// The rows of this node's own shards, once for each receiver that has no replica of them.
    pub fn for_those_without_replicas(&mut self, exchange: &Exchange, input: &Plan) -> Result<Vec<Batches>> {
        let participant = self.participant;
        let receivers = exchange.receivers.resolve(&participant.assignment);
        let mut groups = BTreeMap::<Vec<NodeId>, Vec<SplitId>>::new();
        for (shard, holders) in holders(participant, shards_below(participant, input, &[participant.me()])?) {
            let lacking = receivers.iter().copied().filter(|node| !holders.contains(node)).collect();
            groups.entry(lacking).or_default().push(shard);
        }
        self.coverage.fragments += 1;
        let mut parts = Vec::new();
        for (lacking, shards) in groups.into_iter().filter(|(lacking, _)| !lacking.is_empty()) {
            lacking.iter().for_each(|_| self.coverage.add_scan(&shards));
            let for_each_receiver = move |batch: arrow::array::RecordBatch| {
                let address = move |node: NodeId| {
                    with_column(&batch, Arc::new(Int64Array::from_value(node.0.into(), batch.num_rows())))
                };
                stream::iter(lacking.clone()).map(address)
            };
            parts.push(self.on_shards(input, shards, &[])?.map_ok(for_each_receiver).try_flatten());
        }
        Ok(self.share(stream::iter(parts).flatten().boxed()))
    }

    /// All rows of the exchange: those of the shards that this node has a replica of, and those that it is sent.
    pub fn with_own_replicas(&mut self, exchange: &Exchange, input: &Plan) -> Result<Vec<Batches>> {
        let participant = self.participant;
        let all = shards_below(participant, input, exchange.senders.resolve(&participant.assignment))?;
        let here = holders(participant, all).into_iter().filter(|(_, holders)| holders.contains(&participant.me()));
        let here: Vec<_> = here.map(|(shard, _)| shard).collect();
        self.coverage.add_scan(&here);
        let (addressed, columns) = addressed(exchange, input);
        let sent = participant.exchanges.receive(&addressed, &columns).map(|batch| without_last_columns(&batch?, 1));
        let read = self.on_shards(input, here, &[])?;
        Ok(self.share(stream::select(read, sent).boxed()))
    }
}
