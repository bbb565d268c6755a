use std::{collections::BTreeSet, path::Path, sync::Arc};

use catalog::{Catalog, Replication, Snapshot};
use coordinator::View;
use futures::StreamExt;
use memory::Governor;
use model::{ClusterVersion, Error, Expr, QueryId, Result, SqlState, Value};
use scheduler::RequestLimiter;
use sql::Signal;
use tokio::sync::watch;
use transport::{Service, Transport};

use crate::{
    Following, History, OpenTransactions, Savings, Sessions, Viewer, Vitals,
    entry::{EntryOfNode, EntryWithKeptWork},
    history::{coordinator_of, not_running},
    listing::{Chooser, Listed, Part, Wanted},
    peers::{Peers, Question, Request, Search, Selection},
    replication::LatestReport,
    skew,
};

/// What one node records of its own statements, and its means to ask the others for theirs.
pub struct System {
    pub history: Arc<History>,
    pub transactions: Arc<OpenTransactions>,
    pub sessions: Arc<Sessions>,
    /// The adviser keeps it current, on the catalog's leader.
    pub savings: watch::Sender<Vec<Savings>>,
    /// Likewise for those who apply the changes of subscriptions.
    pub following: watch::Sender<Vec<Following>>,
    pub(crate) peers: Peers,
    pub(crate) limiter: Arc<RequestLimiter>,
    pub(crate) kept_names: sql::KeptNames,
    catalog: Catalog,
    replication: LatestReport,
}

impl System {
    /// From now on it answers other nodes' questions.
    pub fn start(
        transport: Transport,
        catalog: Catalog,
        governor: Arc<Governor>,
        limiter: Arc<RequestLimiter>,
    ) -> Self {
        let (history, transactions) = (History::new(catalog.me()), Arc::<OpenTransactions>::default());
        let following = watch::Sender::default();
        let (savings, sessions) = (watch::Sender::default(), Arc::<Sessions>::default());
        serve(
            &transport,
            (history.clone(), transactions.clone(), sessions.clone()),
            catalog.clone(),
            governor,
            (savings.subscribe(), following.subscribe()),
        );
        Self {
            history,
            transactions,
            sessions,
            savings,
            following,
            peers: Peers(transport),
            limiter,
            kept_names: Default::default(),
            catalog,
            replication: LatestReport::default(),
        }
    }

    /// From now on, statements that end are also written to files in `dir`.
    pub fn keep_history_in(&self, dir: &Path) {
        self.history.archive.start(dir, self.catalog.clone());
    }

    /// None unless this node leads the catalog, so that a cluster reports its figures once.
    pub async fn replication(&self) -> Option<Arc<Replication>> {
        self.replication.get(&self.catalog).await
    }

    pub fn transport(&self) -> &Transport {
        &self.peers.0
    }

    /// Cancels a statement of any node.
    pub async fn cancel(&self, snapshot: &Snapshot, id: QueryId, viewer: Viewer) -> Result<()> {
        let coordinator = snapshot.member(coordinator_of(id)).ok_or_else(|| not_running(id))?;
        self.peers.ask(coordinator.id, Question::Cancel { id, viewer }).await
    }

    /// Sends a signal to sessions of any nodes, and gives those that exist.
    pub async fn signal(
        &self,
        view: &View,
        pids: BTreeSet<i32>,
        signal: Signal,
        viewer: Viewer,
    ) -> Result<BTreeSet<i32>> {
        check_lists_sessions(&view.snapshot)?;
        let nodes = view.snapshot.members().iter().map(|member| member.id).filter(|node| !view.down().contains(node));
        let question = || Question::Signal { pids: pids.clone(), terminates: signal == Signal::Terminate, viewer };
        let mut answers = self.peers.ask_all::<Vec<(i32, bool)>>(nodes.map(|node| (node, question())).collect());
        let (mut found, mut silence) = (Vec::new(), Ok(()));
        while let Some(answer) = answers.next().await {
            silence = answer.map(|own| found.extend(own)).and(silence);
        }
        if found.iter().any(|&(_, was_allowed)| !was_allowed) {
            return Err(Error::new(
                SqlState::INSUFFICIENT_PRIVILEGE,
                "permission denied to signal another user's session",
            ));
        }
        let found = BTreeSet::from_iter(found.into_iter().map(|it| it.0));
        // A session that was not found may be that of a node which did not answer.
        if found.len() < pids.len() { silence.map(|()| found) } else { Ok(found) }
    }
}

pub(crate) fn check_lists_sessions(snapshot: &Snapshot) -> Result<()> {
    match snapshot.cluster_version() >= ClusterVersion::V8 {
        true => Ok(()),
        false => Err(Error::unsupported("listing or signalling sessions before cluster version 8")),
    }
}

fn serve(
    transport: &Transport,
    (history, transactions, sessions): (Arc<History>, Arc<OpenTransactions>, Arc<Sessions>),
    catalog: Catalog,
    governor: Arc<Governor>,
    of_leader: (watch::Receiver<Vec<Savings>>, watch::Receiver<Vec<Following>>),
) {
    transport.serve_calls(Service::History, move |_, question| {
        let (history, transactions, catalog, governor) =
            (history.clone(), transactions.clone(), catalog.clone(), governor.clone());
        let ((savings, following), sessions) = (of_leader.clone(), sessions.clone());
        async move {
            match question {
                Question::History(request) => Ok(model::encode(&history.archive.search(request, &governor).await)),
                Question::Audit(request) => {
                    let name = catalog.latest().member(catalog.me()).map(|me| me.name.clone()).unwrap_or_default();
                    Ok(model::encode(&history.archive.search_events(request, name, &governor).await))
                }
                Question::Queries(request) => Ok(model::encode(&queries(&history, &catalog, &governor, request).await)),
                Question::QueriesWithKeptWork(request) => {
                    let part = queries(&history, &catalog, &governor, request).await;
                    Ok(model::encode(&part.map(|part| part.map(EntryWithKeptWork::from))))
                }
                Question::Ended(Search { viewer, condition, with_profiles, limit_bytes }) => {
                    let wanted = Wanted { condition, ..Wanted::all() };
                    let found =
                        history.archive.search(Request { viewer, wanted, with_profiles, limit_bytes }, &governor);
                    Ok(model::encode(&found.await?.into_items()))
                }
                Question::Entries(Selection { viewer, only, with_profiles, limit_bytes }) => {
                    let (entries, mut bytes) = (history.entries(viewer, with_profiles).into_iter(), 0);
                    let entries =
                        entries.filter(|it| only.is_none_or(|id| id == it.id)).map(|it| EntryOfNode(it, Value::Null));
                    let fitting = entries.take_while(|entry| {
                        bytes += entry.bytes();
                        bytes <= limit_bytes
                    });
                    Ok(model::encode(&Vec::from_iter(fitting.map(|it| it.0))))
                }
                Question::Fingerprints { viewer, limit_bytes } => {
                    Ok(model::encode(&history.fingerprints.latest(viewer, limit_bytes)))
                }
                Question::RowsIn(shards) => Ok(model::encode(&skew::rows_in(&catalog, &shards))),
                Question::Savings => Ok(model::encode(&*savings.borrow())),
                Question::Following => Ok(model::encode(&*following.borrow())),
                Question::Vitals => Ok(model::encode(&vec![(catalog.me(), Vitals::of(&governor))])),
                Question::Transactions { limit_bytes } => {
                    Ok(model::encode(&transactions.entries(&catalog, limit_bytes)))
                }
                Question::Sessions(request) => {
                    Ok(model::encode(&choose(sessions.entries(request.viewer, true), &governor, request).await))
                }
                Question::SessionsWithoutTexts(request) => {
                    Ok(model::encode(&choose(sessions.entries(request.viewer, false), &governor, request).await))
                }
                Question::Signal { pids, terminates, viewer } => {
                    let signal = if terminates { Signal::Terminate } else { Signal::Cancel };
                    Ok(model::encode(&sessions.signal(&pids, signal, viewer)))
                }
                Question::Cancel { id, viewer } => history.cancel(id, viewer).map(|()| model::encode(&())),
            }
        }
    });
}

/// This node's part of `shardline.queries`.
async fn queries(
    history: &History,
    catalog: &Catalog,
    governor: &Arc<Governor>,
    request: Request,
) -> Result<Part<EntryOfNode>> {
    let name = catalog.latest().member(catalog.me()).map_or(Value::Null, |me| Value::Text(me.name.clone()));
    let entries = history.entries(request.viewer, request.with_profiles).into_iter();
    choose(Vec::from_iter(entries.map(|entry| EntryOfNode(entry, name.clone()))), governor, request).await
}

async fn choose<Item: Listed + Send + 'static>(
    entries: Vec<Item>,
    governor: &Arc<Governor>,
    request: Request,
) -> Result<Part<Item>> {
    let has_expressions =
        !entries.is_empty() && (request.wanted.condition != Expr::TRUE || !request.wanted.order.is_empty());
    let choose = move || {
        let mut chooser = Chooser::new(&request.wanted, request.limit_bytes);
        chooser.offer(entries).map(|()| chooser.finish())
    };
    if !has_expressions {
        return choose();
    }
    // A user's expressions may take any time, and must not hold a thread that answers other nodes.
    let watch = governor.account().watch();
    let _stop = watch.stop_on_drop();
    memory::spawn_blocking(watch, choose).await.map_err(Error::internal)?
}
