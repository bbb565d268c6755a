//! What every node does: it tells the leader of its statements, runs the jobs that it is sent, and is the keeper while it leads.

use std::{convert::Infallible, sync::Arc, time::Duration};

use coordinator::{Coordinator, Notes, Run, Scope, Transaction};
use memory::TheNode;
use model::{Error, NodeId, Result};
use serde::{Deserialize, Serialize};
use system::{Caller, History, Savings, System};
use timeouts::Deadline;
use tokio::{
    runtime::Handle,
    sync::{mpsc, watch},
    time::{Instant, sleep, timeout},
};
use transport::{Service, Transport};

use crate::{
    jobs::{Done, Job},
    keeper,
};

/// While a table lags, or a rollup is missing, each of its readers costs about as much as the job would. At a low priority
/// such jobs would prolong the very overload that they can end. So together they get the share of one user (journal 1522).
const URGENT_USER: &str = "(upkeep)";

/// A node sends the leader at most one message in this time.
const REPORT_EVERY: Duration = Duration::from_secs(1);

/// Messages that wait for the keeper. Any more are dropped.
const UNREAD_NOTES: usize = 64;

const LONGEST_JOB: Duration = Duration::from_secs(3600);

#[derive(Serialize, Deserialize)]
enum Message {
    Notes(Notes),
    Run(Job),
}

pub struct Node {
    pub coordinator: Arc<Coordinator>,
    pub savings: watch::Sender<Vec<Savings>>,
    transport: Transport,
    history: Arc<History>,
}

/// It goes on for as long as `threads` do, on which it plans.
pub fn start(coordinator: Arc<Coordinator>, system: &System, threads: &Handle) {
    let (transport, history, savings) = (system.transport().clone(), system.history.clone(), system.savings.clone());
    let (node, (heard, unread)) =
        (Arc::new(Node { coordinator, savings, transport, history }), mpsc::channel(UNREAD_NOTES));
    memory::spawn_on(threads, TheNode, node.clone().report());
    memory::spawn_on(threads, TheNode, keeper::keep_when_leading(node.clone(), unread));
    let threads = threads.clone();
    system.transport().serve_calls(Service::Derived, move |_, message| {
        let (node, heard, threads) = (node.clone(), heard.clone(), threads.clone());
        async move {
            match message {
                Message::Notes(notes) => heard.try_send(notes).map(|()| Done::default()).map_err(Error::internal),
                Message::Run(job) => {
                    let work = Deadline::default().within(node.run(job));
                    memory::spawn_on(&threads, TheNode, work).await.map_err(Error::internal)?
                }
            }
        }
    });
}

impl Node {
    /// Notes that do not arrive are not sent again.
    async fn report(self: Arc<Self>) -> Infallible {
        loop {
            let notes = Message::Notes(self.coordinator.reuse.take_notes().await);
            if let Some(leader) = self.coordinator.catalog.leader() {
                let _ =
                    timeout(timeouts::LEASE, self.transport.call::<_, Done>(leader, Service::Derived, &notes)).await;
            }
            sleep(REPORT_EVERY).await;
        }
    }

    pub async fn run_on(&self, worker: NodeId, job: Job) -> Result<Done> {
        let answer = timeout(LONGEST_JOB, self.transport.call(worker, Service::Derived, &Message::Run(job))).await;
        answer.map_err(|_| Error::unreachable(worker, "it has not finished its job"))?
    }

    async fn run(self: Arc<Self>, job: Job) -> Result<Done> {
        let can_wait = matches!(&job, Job::Build { derivation, .. } if derivation.definition.is_copy());
        let user = if can_wait { model::UPKEEP_USER } else { URGENT_USER };
        let scope = Scope::of_upkeep(self.coordinator.clone(), user, Instant::now() + LONGEST_JOB);
        let caller = Caller::of_upkeep(scope, matches!(job, Job::Advance(_)));
        let (scope, mut transaction) = (&caller.scope, Transaction::default());
        let mut record = self.history.begin(&caller, &job.text(&scope.node.catalog.latest()));
        let work = async {
            let (view, ticket) = transaction.view(&scope.node, user, true).await?;
            job.run(&mut Run::new(scope.clone(), view, ticket, record.id()), &mut transaction).await
        };
        let done = match scope.guard(Box::pin(work)).await {
            Ok(done) => Box::pin(transaction.commit(scope)).await.map(|()| done),
            failed => failed,
        };
        record.end(done.as_ref().err());
        done
    }
}
