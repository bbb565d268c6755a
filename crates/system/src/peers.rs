//! What one node asks of the others when a view in the schema `shardline` is read, or a query is canceled.

use std::{collections::BTreeSet, time::Duration};

use catalog::{Member, Snapshot};
use futures::{Stream, StreamExt, stream};
use memory::Governor;
use model::{ClusterVersion, Error, Expr, NodeId, QueryId, Result, ShardId, SqlState};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::timeout;
use transport::{Service, Transport};

use crate::{
    Viewer, audit,
    ended::Ended,
    entry::{Entry, EntryOfNode, EntryWithKeptWork},
    listing::{Part, Wanted},
    open_transactions, sessions,
    views::only_query,
};

/// What all answers to one question may take together, however many nodes there are.
const ANSWERS_BYTES: usize = 2 << 20;

/// The rows of a view may take this part of the node's pool, if that is more, but no more than the second.
const POOL_DIVISOR: usize = 64;
const MOST_VIEW_BYTES: usize = 16 << 20;

pub const NODES_ASKED_AT_ONCE: usize = 128;

/// A node that takes longer is left out. The views are for looking at a cluster in trouble, too.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// The same for a search, which reads files.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(6);

#[derive(Serialize, Deserialize)]
pub enum Question {
    /// This and `Ended` are asked below cluster version 6. Their answers do not say whether they are whole.
    Entries(Selection),
    Fingerprints {
        viewer: Viewer,
        limit_bytes: usize,
    },
    RowsIn(Vec<ShardId>),
    Vitals,
    Cancel {
        id: QueryId,
        viewer: Viewer,
    },
    Transactions {
        limit_bytes: usize,
    },
    Ended(Search),
    Savings,
    Queries(Request),
    History(Request),
    /// It takes the place of `Queries` from cluster version 7 on.
    QueriesWithKeptWork(Request),
    /// This and `Signal` are asked from cluster version 8 on.
    Sessions(Request),
    Signal {
        pids: BTreeSet<i32>,
        terminates: bool,
        viewer: Viewer,
    },
    /// Asked only if there are subscriptions, which need cluster version 8.
    Following,
    /// Asked from cluster version 9 on.
    Audit(Request),
    /// Asked from cluster version 10 on, for a statement that does not read the column `query`.
    SessionsWithoutTexts(Request),
}

/// Asks for a node's `Part` of a list of statements.
#[derive(Clone, Serialize, Deserialize)]
pub struct Request {
    pub viewer: Viewer,
    pub wanted: Wanted,
    pub with_profiles: bool,
    pub limit_bytes: usize,
}

#[derive(Serialize, Deserialize)]
pub struct Selection {
    pub viewer: Viewer,
    pub only: Option<QueryId>,
    pub with_profiles: bool,
    pub limit_bytes: usize,
}

#[derive(Serialize, Deserialize)]
pub struct Search {
    pub viewer: Viewer,
    pub condition: Expr,
    pub with_profiles: bool,
    pub limit_bytes: usize,
}

/// What the rows of one view may take in one statement.
pub fn view_bytes(governor: &Governor) -> usize {
    (governor.pool_bytes() / POOL_DIVISOR).clamp(ANSWERS_BYTES, MOST_VIEW_BYTES)
}

/// Each node's part of what the answers may take.
pub fn share_bytes(nodes: usize) -> usize {
    ANSWERS_BYTES / nodes.max(1)
}

pub struct Peers(pub Transport);

impl Peers {
    pub async fn ask<Answer: DeserializeOwned>(&self, node: NodeId, question: Question) -> Result<Answer> {
        let patience = match question {
            Question::Ended(_) | Question::History(_) | Question::Audit(_) => SEARCH_TIMEOUT,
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

    pub async fn queries(&self, nodes: &[NodeId], request: Request, version: ClusterVersion) -> Result<Vec<Entry>> {
        if version < ClusterVersion::V6 {
            let (Request { viewer, with_profiles, .. }, only) = (request.clone(), only_query(&request.wanted));
            let selection = || Selection { viewer, only, with_profiles, limit_bytes: share_bytes(nodes.len()) };
            return Ok(self.gather(nodes, || Question::Entries(selection())).await);
        }
        if version >= ClusterVersion::V7 {
            let entries: Vec<EntryWithKeptWork> =
                self.statements(("queries", nodes), request, Question::QueriesWithKeptWork).await?;
            return Ok(entries.into_iter().map(Entry::from).collect());
        }
        let entries: Vec<EntryOfNode> = self.statements(("queries", nodes), request, Question::Queries).await?;
        Ok(entries.into_iter().map(|it| it.0).collect())
    }

    pub async fn history(&self, nodes: &[NodeId], request: Request, version: ClusterVersion) -> Result<Vec<Ended>> {
        if version < ClusterVersion::V6 {
            let (Request { viewer, wanted, with_profiles, .. }, limit_bytes) = (request, share_bytes(nodes.len()));
            let search = || Search { viewer, condition: wanted.condition.clone(), with_profiles, limit_bytes };
            return Ok(self.gather(nodes, || Question::Ended(search())).await);
        }
        self.statements(("history", nodes), request, Question::History).await
    }

    /// Fails unless every member that may have wanted rows answers. Those that are `down` are not waited for.
    pub async fn audit(&self, snapshot: &Snapshot, down: &[NodeId], request: Request) -> Result<Vec<audit::Event>> {
        if snapshot.cluster_version() < ClusterVersion::V9 {
            return Err(Error::unsupported("reading shardline.audit before all nodes are upgraded"));
        }
        let is_asked =
            |it: &&Member| request.viewer.is_admin && audit::Event::is_node_wanted(&request.wanted, &it.name);
        let nodes = Vec::from_iter(snapshot.members().iter().filter(is_asked).map(|it| it.id));
        let lacking = |node| {
            let name = snapshot.member(node).map_or("", |it| &it.name);
            let message = format!("the audit record is incomplete, because node {name} does not answer");
            Error::new(SqlState::NODE_UNAVAILABLE, message)
                .with_hint(format!("Add WHERE node <> '{name}' to read the other nodes' part."))
        };
        nodes.iter().find(|node| down.contains(node)).map_or(Ok(()), |&node| Err(lacking(node)))?;
        let ask = |node, limit_bytes| {
            let answer = self.ask::<Result<Part<_>>>(node, Question::Audit(Request { limit_bytes, ..request.clone() }));
            async move { answer.await.map_err(|_| lacking(node))?.map(Some) }
        };
        request.wanted.gather((audit::VIEW, &nodes), request.limit_bytes, ask).await
    }

    pub async fn sessions(&self, nodes: &[NodeId], request: Request, with_texts: bool) -> Result<Vec<sessions::Entry>> {
        let question = if with_texts { Question::Sessions } else { Question::SessionsWithoutTexts };
        self.statements((sessions::VIEW, nodes), request, question).await
    }

    /// Leaves out the nodes that do not answer. An error of the condition is the statement's.
    async fn statements<Item: DeserializeOwned>(
        &self,
        view: (&str, &[NodeId]),
        request: Request,
        question: fn(Request) -> Question,
    ) -> Result<Vec<Item>> {
        let ask = |node, limit_bytes| {
            let answer = self.ask::<Result<Part<Item>>>(node, question(Request { limit_bytes, ..request.clone() }));
            async { answer.await.ok().transpose() }
        };
        request.wanted.gather(view, request.limit_bytes, ask).await
    }

    pub async fn transactions(&self, nodes: &[NodeId], limit_bytes: usize) -> Result<Vec<open_transactions::Entry>> {
        let ask = |node, limit_bytes| async move {
            // One more than fits shows that there are more.
            let question = Question::Transactions { limit_bytes: limit_bytes + open_transactions::ENTRY_BYTES };
            Ok(self
                .ask(node, question)
                .await
                .ok()
                .map(|all| Part::of(all, open_transactions::ENTRY_BYTES, limit_bytes)))
        };
        Wanted::all().gather(("transactions", nodes), limit_bytes, ask).await
    }

    /// The items of those nodes that answer.
    pub async fn gather<Item: DeserializeOwned>(&self, nodes: &[NodeId], question: impl Fn() -> Question) -> Vec<Item> {
        let answers = self.ask_all::<Vec<Item>>(nodes.iter().map(|&node| (node, question())).collect());
        answers.collect::<Vec<_>>().await.into_iter().flatten().flatten().collect()
    }
}
