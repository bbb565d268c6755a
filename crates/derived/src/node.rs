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
    sync::{Notify, mpsc, watch},
    time::{Instant, sleep, timeout},
};
use transport::{Service, Transport};

use crate::{
    jobs::{Done, Job},
    keeper,
    pace::Pace,
};

/// As `shardline.queries` shows them.
const URGENT_USER: &str = "(upkeep)";
const BACKGROUND_USER: &str = "(background)";

/// A node sends the leader at most one message in this time.
const REPORT_EVERY: Duration = Duration::from_secs(1);

/// Messages that wait for the keeper. Any more are dropped.
const UNREAD_NOTES: usize = 64;

const LONGEST_JOB: Duration = Duration::from_secs(3600);

#[derive(Serialize, Deserialize)]
enum Message {
    Notes(Notes),
    Run(Job, Pace),
    /// The job that runs in the background has become urgent.
    Hurry,
}

pub struct Node {
    pub coordinator: Arc<Coordinator>,
    pub savings: watch::Sender<Vec<Savings>>,
    transport: Transport,
    history: Arc<History>,
    hurried: Notify,
}

/// It goes on for as long as `threads` do, on which it plans.
pub fn start(coordinator: Arc<Coordinator>, system: &System, threads: &Handle) {
    let (transport, history, savings) = (system.transport().clone(), system.history.clone(), system.savings.clone());
    let (node, (heard, unread)) = (
        Arc::new(Node { coordinator, savings, transport, history, hurried: Notify::new() }),
        mpsc::channel(UNREAD_NOTES),
    );
    memory::spawn_on(threads, TheNode, node.clone().report());
    memory::spawn_on(threads, TheNode, keeper::keep_when_leading(node.clone(), unread));
    let threads = threads.clone();
    system.transport().serve_calls(Service::Derived, move |_, message| {
        let (node, heard, threads) = (node.clone(), heard.clone(), threads.clone());
        async move {
            match message {
                Message::Notes(notes) => heard.try_send(notes).map(|()| Done::default()).map_err(Error::internal),
                Message::Hurry => {
                    node.hurried.notify_waiters();
                    Ok(Done::default())
                }
                Message::Run(job, pace) => {
                    let work = node.run(job, pace);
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

    pub async fn run_on(&self, worker: NodeId, job: Job, mut pace: watch::Receiver<Pace>) -> Result<Done> {
        let message = Message::Run(job, *pace.borrow_and_update());
        let hurry = async {
            if pace.changed().await.is_ok() {
                let _ = self.transport.call::<_, Done>(worker, Service::Derived, &Message::Hurry).await;
            }
            std::future::pending().await
        };
        let answer = tokio::select! {
            biased;
            answer = timeout(LONGEST_JOB, self.transport.call(worker, Service::Derived, &message)) => answer,
            never = hurry => never,
        };
        answer.map_err(|_| Error::unreachable(worker, "it has not finished its job"))?
    }

    async fn run(self: Arc<Self>, job: Job, mut pace: Pace) -> Result<Done> {
        loop {
            match Deadline::default().within(self.try_at(job.clone(), pace)).await {
                Some(done) => return done,
                None => pace = Pace::Urgent,
            }
        }
    }

    /// None if it was hurried, and has written nothing.
    async fn try_at(&self, job: Job, pace: Pace) -> Option<Result<Done>> {
        let user = if pace == Pace::Background { model::UPKEEP_USER } else { URGENT_USER };
        let scope = Scope::of_upkeep(self.coordinator.clone(), user, Instant::now() + LONGEST_JOB);
        let mut caller = Caller::of_upkeep(scope, matches!(job, Job::Advance(_)));
        if pace == Pace::Background {
            caller.environment.user = BACKGROUND_USER.into();
        }
        let (scope, mut transaction) = (&caller.scope, Transaction::default());
        let mut record = self.history.begin(&caller, &job.text(&scope.node.catalog.latest()));
        let work = async {
            let (view, ticket) = transaction.view(&scope.node, user, true).await?;
            let mut run = Run::new(scope.clone(), view, ticket, record.id());
            if pace == Pace::Background {
                run.stay_in_background();
            }
            job.run(&mut run, &mut transaction).await
        };
        let worked = tokio::select! {
            biased;
            () = self.hurried.notified(), if pace == Pace::Background => return None,
            worked = scope.guard(Box::pin(work)) => worked,
        };
        let done = match worked {
            Ok(done) => Box::pin(transaction.commit(scope)).await.map(|()| done),
            failed => failed,
        };
        record.end(done.as_ref().err());
        Some(done)
    }
}
