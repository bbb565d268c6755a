//! What one node asks of the others when a view in the schema `shardline` is read, or a query is canceled.

use std::time::Duration;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use model::{Error, NodeId, QueryId, Result, ShardId, SqlState};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::timeout;
use transport::{Service, Transport};

use crate::{Viewer, archive::Search, ended::Ended, history::Selection};

/// What all answers to one question may take together, however many nodes there are.
const ANSWERS_BYTES: usize = 2 << 20;

const NODES_ASKED_AT_ONCE: usize = 128;

/// A node that takes longer is left out. The views are for looking at a cluster in trouble, too.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// The same for a search, which reads files.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(6);

#[derive(Serialize, Deserialize)]
pub enum Question {
    Entries(Selection),
    Fingerprints { viewer: Viewer, limit_bytes: usize },
    RowsIn(Vec<ShardId>),
    Vitals,
    Cancel { id: QueryId, viewer: Viewer },
    Transactions { limit_bytes: usize },
    Ended(Search),
    Savings,
}

/// Each node's part of what the answers may take.
pub fn share_bytes(nodes: usize) -> usize {
    ANSWERS_BYTES / nodes.max(1)
}

pub struct Peers(pub Transport);

impl Peers {
    pub async fn ask<Answer: DeserializeOwned>(&self, node: NodeId, question: Question) -> Result<Answer> {
        let patience = match question {
            Question::Ended(_) => SEARCH_TIMEOUT,
            _ if node == self.0.me() => Duration::MAX,
            _ => ANSWER_TIMEOUT,
        };
        let answer = timeout(patience, self.0.call(node, Service::History, &question)).await;
        let answer: bytes::Bytes = answer.map_err(|_| Error::unreachable(node, "it does not answer"))??;
        model::decode(&answer)
    }

    /// In the order in which they come.
    pub fn ask_all<Answer: DeserializeOwned>(
        &self,
        questions: Vec<(NodeId, Question)>,
    ) -> impl Stream<Item = Result<Answer>> {
        stream::iter(questions).map(|(node, question)| self.ask(node, question)).buffer_unordered(NODES_ASKED_AT_ONCE)
    }

    /// Leaves out the nodes that do not answer. An error of the condition is the statement's.
    pub async fn search(&self, nodes: &[NodeId], search: Search) -> Result<Vec<Ended>> {
        let questions = nodes.iter().map(|&node| (node, Question::Ended(search.clone()))).collect();
        let unless_silent = |answer: Result<Vec<Ended>>| match answer {
            Err(error) if error.state == SqlState::NODE_UNAVAILABLE => Ok(Vec::new()),
            answer => answer,
        };
        self.ask_all(questions).map(unless_silent).try_concat().await
    }

    /// The items of those nodes that answer.
    pub async fn gather<Item: DeserializeOwned>(&self, nodes: &[NodeId], question: impl Fn() -> Question) -> Vec<Item> {
        let answers = self.ask_all::<Vec<Item>>(nodes.iter().map(|&node| (node, question())).collect());
        answers.collect::<Vec<_>>().await.into_iter().flatten().flatten().collect()
    }
}
