//! What one node asks of the others when a view in the schema `shardline` is read, or a query is canceled.

use std::{sync::Arc, time::Duration};

use catalog::Catalog;
use futures::{Stream, StreamExt, stream};
use memory::Governor;
use model::{Error, NodeId, QueryId, Result, ShardId};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::timeout;
use transport::{Service, Transport};

use crate::{
    Coordinator, Vitals,
    history::{History, Selection},
    open_transactions::OpenTransactions,
    skew,
};

/// What all answers to one question may take together, however many nodes there are.
const ANSWERS_BYTES: usize = 2 << 20;

const NODES_ASKED_AT_ONCE: usize = 128;

/// A node that takes longer is left out. The views are for looking at a cluster in trouble, too.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
pub enum Question {
    Entries(Selection),
    Habits { limit_bytes: usize },
    RowsIn(Vec<ShardId>),
    Vitals,
    Cancel { id: QueryId, only_of: Option<String> },
    Transactions { limit_bytes: usize },
}

pub fn serve(
    transport: &Transport,
    history: Arc<History>,
    transactions: Arc<OpenTransactions>,
    catalog: Catalog,
    governor: Arc<Governor>,
) {
    transport.serve_calls(Service::History, move |_, question| {
        std::future::ready(match question {
            Question::Entries(selection) => Ok(model::encode(&history.entries(selection))),
            Question::Habits { limit_bytes } => Ok(model::encode(&history.habits.latest(limit_bytes))),
            Question::RowsIn(shards) => Ok(model::encode(&skew::rows_in(&catalog, &shards))),
            Question::Vitals => Ok(model::encode(&vec![(catalog.me(), Vitals::of(&governor))])),
            Question::Transactions { limit_bytes } => Ok(model::encode(&transactions.entries(&catalog, limit_bytes))),
            Question::Cancel { id, only_of } => history.cancel(id, only_of.as_deref()).map(|()| model::encode(&())),
        })
    });
}

/// Each node's part of what the answers may take.
pub fn share_bytes(nodes: usize) -> usize {
    ANSWERS_BYTES / nodes.max(1)
}

impl Coordinator {
    pub(crate) async fn ask<Answer: DeserializeOwned>(&self, node: NodeId, question: Question) -> Result<Answer> {
        let patience = if node == self.catalog.me() { Duration::MAX } else { ANSWER_TIMEOUT };
        let answer = timeout(patience, self.transport.call(node, Service::History, &question)).await;
        let answer: bytes::Bytes = answer.map_err(|_| Error::unreachable(node, "it does not answer"))??;
        model::decode(&answer)
    }

    /// In the order in which they come.
    pub(crate) fn ask_all<Answer: DeserializeOwned>(
        &self,
        questions: Vec<(NodeId, Question)>,
    ) -> impl Stream<Item = Result<Answer>> {
        stream::iter(questions).map(|(node, question)| self.ask(node, question)).buffer_unordered(NODES_ASKED_AT_ONCE)
    }

    /// The items of those nodes that answer.
    pub(crate) async fn gather<Item: DeserializeOwned>(
        &self,
        nodes: &[NodeId],
        question: impl Fn() -> Question,
    ) -> Vec<Item> {
        let answers = self.ask_all::<Vec<Item>>(nodes.iter().map(|&node| (node, question())).collect());
        answers.collect::<Vec<_>>().await.into_iter().flatten().flatten().collect()
    }
}
