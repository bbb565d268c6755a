//! `shardline.memory`: what each node holds, against its budget.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use memory::Governor;
use model::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use transport::{Service, Transport};

/// Questions and answers are a few bytes each.
const NODES_ASKED_AT_ONCE: usize = 128;

/// A node that takes longer is left out. The view is for looking at a cluster in trouble, too.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Vitals {
    /// Both are known only where the kernel reports what a process holds.
    pub budget_bytes: Option<u64>,
    pub resident_bytes: Option<u64>,
    pub pool_bytes: u64,
    pub reserved_bytes: u64,
    pub spill_bytes: u64,
}

impl Vitals {
    pub(crate) fn of(governor: &Governor) -> Self {
        let (resident, budget) = governor.resident_and_budget_bytes().unzip();
        Self {
            budget_bytes: budget.map(|bytes| bytes as u64),
            resident_bytes: resident.map(|bytes| bytes as u64),
            pool_bytes: governor.pool_bytes() as u64,
            reserved_bytes: governor.used_bytes() as u64,
            spill_bytes: governor.spill_bytes(),
        }
    }

    pub(crate) fn serve(transport: &Transport, governor: Arc<Governor>) {
        transport.serve_calls(Service::Vitals, move |_, (): ()| std::future::ready(Ok(Self::of(&governor))));
    }

    /// Of those of `nodes` that answer.
    pub(crate) async fn gather(transport: &Transport, nodes: Vec<NodeId>) -> Vec<(NodeId, Self)> {
        let ask = |node| async move {
            Some((node, timeout(ANSWER_TIMEOUT, transport.call(node, Service::Vitals, &())).await.ok()?.ok()?))
        };
        let answers: Vec<_> = stream::iter(nodes).map(ask).buffer_unordered(NODES_ASKED_AT_ONCE).collect().await;
        answers.into_iter().flatten().collect()
    }
}
