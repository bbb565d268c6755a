//! Kept results (`model::kept`) on one node: storing, reading and mending them.
//!
//! Rows become frames on the node that computes them, which keeps each frame and sends it to its shard's owner. So a
//! shuffle that is kept sends about the bytes of one that is not. Frames travel as the rows of an ordinary exchange, whose
//! counts prove that none was lost.

mod frames;
mod index;
mod lease;
mod read;
mod store;

use std::sync::Arc;

use futures::TryStreamExt;
pub use lease::Leases;
pub(crate) use lease::serve;
use model::{
    Batches, Column, ColumnId, ExchangeId, Result,
    kept::{Frames, LayerId, Place},
    plan::{self, Exchange, Job, Nodes, Operator, Plan, Route},
};
pub(crate) use read::read;
pub(crate) use store::Stores;

use self::{frames::Copy, store::Layer};
use crate::{hold::HeldPart, participant::Participant, report::Report, sink::Sink};

/// How many operators come before those of its plan in the job that `keeping` gives.
pub const OPERATORS_ABOVE: usize = 2;

/// The job that stores the rows of `plan`, which runs on `nodes`.
pub fn keeping(plan: Plan, nodes: Nodes, layer: LayerId, place: Place) -> Job {
    storing(Frames::Deal { layer, place }, vec![plan], nodes, layer)
}

/// The job that makes one layer of the `earlier` ones, with two copies of each frame on the present owners.
pub fn mending(earlier: Vec<LayerId>, sources: Vec<model::NodeId>, layer: LayerId) -> Job {
    storing(Frames::Mend { layer, earlier, sources: sources.clone() }, Vec::new(), Nodes::Listed(sources), layer)
}

fn storing(frames: Frames, inputs: Vec<Plan>, senders: Nodes, layer: LayerId) -> Job {
    let columns = Vec::from_iter((0..).zip(Copy::TYPES).map(|(at, ty)| Column { id: ColumnId(u32::MAX - at), ty }));
    let (route, receivers) = (Route::ToNode(columns[0]), Nodes::Owners);
    let exchange = Exchange { id: ExchangeId(0), route, exceptions: Default::default(), senders, receivers };
    let copies = Plan { operator: Operator::Frames(frames), inputs, columns: columns.clone() };
    let plan = Plan { operator: Operator::Exchange(exchange), inputs: vec![copies], columns };
    Job { plan, nodes: Nodes::Owners, sink: plan::Sink::Keep(layer) }
}

/// The sink that stores the frames which other nodes send. It reports the rows of all frames of this node's own shards.
pub(crate) struct Keep {
    id: LayerId,
    layer: Arc<Layer>,
}

impl Keep {
    pub fn new(participant: &Participant, id: LayerId) -> Result<Self> {
        Ok(Self { id, layer: store::of(participant)?.open(id, participant) })
    }
}

impl Sink for Keep {
    fn most_workers(&self) -> usize {
        1
    }

    async fn drain(&self, _: usize, mut copies: Batches) -> Result<Report> {
        while let Some(batch) = copies.try_next().await? {
            Copy::all_in(&batch).try_for_each(|copy| self.layer.append(copy.label, copy.frame))?;
            memory::yield_if_due().await;
        }
        Ok(Report::default())
    }

    /// The exchange has ended, so this node has also added the frames that it made itself.
    fn finish(self, mut report: Report) -> Result<Report> {
        self.layer.finish()?;
        let store::Totals { rows, bytes, .. } = self.layer.owned();
        report.holds.insert(self.id.counted_as(), HeldPart::counted(rows, bytes));
        Ok(report)
    }
}
