use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::Instant,
};

use catalog::Snapshot;
use memory::Account;
use model::{
    Batches, Error, HeldId, NodeId, Result,
    plan::{Measurement, Nodes, Operator, OperatorProfile, Profile, Sink, Stage},
};
use shards::Written;
use statistics::Collector;

use crate::{
    Answer, Executor, Progress, Terms,
    branch::Branch,
    local_replicas,
    message::{Orders, Up},
    participant::Participant,
    report::{Coverage, Report},
};

/// One try at a query, seen from its coordinator: the root of every stage's tree. Dropping it ends it on every node.
pub struct Attempt {
    participant: Arc<Participant>,
    held: HashMap<HeldId, Nodes>,
    /// Held results that the next stage tells its nodes to drop.
    freed: Vec<HeldId>,
    /// Their open channels keep the held results alive on the other nodes.
    past_stages: Vec<Branch>,
}

/// A stage that is proved complete.
pub struct Finished {
    pub measurements: Vec<Measurement>,
    pub profile: Profile,
    pub nodes: usize,
    /// Rows, plans and reports.
    pub wire_bytes: u64,
    /// The nodes that the others had to wait for.
    pub late: BTreeSet<NodeId>,
    pub answer: Option<Answer>,
    pub written: Written,
    pub statistics: Option<Collector>,
}

impl Executor {
    /// `snapshot` is the one that `terms` describe.
    pub fn attempt(&self, terms: Terms, snapshot: Arc<Snapshot>, account: Account) -> Result<Attempt> {
        let participant = Participant::new(&self.0, terms, snapshot, account, None)?;
        Ok(Attempt { participant, held: HashMap::new(), freed: Vec::new(), past_stages: Vec::new() })
    }
}

impl Attempt {
    /// The rows for `Operator::Input`.
    pub fn set_input(&mut self, input: Option<Batches>) {
        *self.participant.input.lock() = input;
    }

    /// No later stage may read these. A node that takes part in none keeps them until the attempt ends.
    pub fn free(&mut self, ids: Vec<HeldId>) {
        self.freed.extend(ids.into_iter().filter(|id| self.held.remove(id).is_some()));
    }

    pub fn progress(&self) -> Progress {
        self.participant.progress.clone()
    }

    pub async fn run(&mut self, stage: &Stage) -> Result<Finished> {
        let started = Instant::now();
        let mut held = self.held_read_by(stage)?;
        held.extend(self.freed.drain(..).map(|id| (id, Nodes::Listed(Vec::new()))));
        let orders =
            Orders { terms: self.participant.terms.clone(), stage: memory::interruptible(|| stage.clone())?, held };
        let (others, expected) = self.survey(stage)?;
        let packed = if others.is_empty() { Default::default() } else { orders.pack()? };

        self.participant.progress.clear();
        let mut sent_to = HashMap::new();
        let mut branch = Branch::start(self.participant.clone(), Arc::new(orders), packed, &others).await?;
        let report = loop {
            match branch.next().await? {
                Up::Sent(exchange, sent) => {
                    let rows: Vec<_> = branch.nodes().iter().map(|&node| sent.of(node)).collect();
                    branch.expect(exchange, &rows).await?;
                    sent_to.insert(exchange, sent);
                }
                Up::Done(report) => break *report,
                Up::Failed(error) => return Err(error),
            }
        };
        self.past_stages.push(branch);
        if report.coverage != expected {
            let detail = format!("Expected {expected:?}, and got {:?}.", report.coverage);
            return Err(Error::internal("a stage did not read every split exactly once").with_detail(detail));
        }

        let Report {
            mut holds,
            written,
            statistics,
            operators: metered,
            exchange_bytes,
            control_bytes,
            spilled_bytes,
            late,
            ..
        } = report;
        let (mut measurements, mut operators) = (Vec::new(), Vec::<OperatorProfile>::new());
        for job in &stage.jobs {
            if let Sink::Hold(hold) = &job.sink {
                let part = holds.remove(&hold.id).ok_or_else(|| Error::internal("a held result was not measured"))?;
                measurements.push(part.measurement(hold));
                self.held.insert(hold.id, job.nodes.clone());
            }
            job.plan.walk(&mut |plan| {
                let mut profile = metered.get(operators.len()).copied().unwrap_or_default();
                if let Operator::Exchange(exchange) = &plan.operator {
                    profile.wire_bytes = exchange_bytes.get(&exchange.id).copied().unwrap_or(0);
                    // The counts that end its streams tell its rows, with no meter.
                    if let Some(sent) = sent_to.get(&exchange.id).filter(|_| metered.is_empty()) {
                        let receivers = exchange.receivers.resolve(&self.participant.assignment);
                        profile.rows = receivers.iter().map(|&node| sent.of(node)).sum();
                    }
                }
                operators.push(profile);
            });
        }
        Ok(Finished {
            measurements,
            profile: Profile { operators, control_bytes, spilled_bytes, elapsed: started.elapsed() },
            nodes: others.len() + 1,
            wire_bytes: control_bytes + exchange_bytes.values().sum::<u64>(),
            late,
            answer: self.participant.answer.lock().take(),
            written,
            statistics,
        })
    }

    /// The other nodes that the stage needs, and what they and this one must cover between them.
    fn survey(&self, stage: &Stage) -> Result<(Vec<NodeId>, Coverage)> {
        let (mut others, mut expected) = (Vec::new(), Coverage::default());
        for (plan, nodes) in stage.fragments() {
            let nodes = nodes.resolve(&self.participant.assignment);
            if nodes.is_empty() || !nodes.is_sorted_by(|a, b| a < b) {
                return Err(Error::internal(format!("a fragment is to run on the nodes {nodes:?}")));
            }
            others.extend(nodes.iter().filter(|&&node| node != self.participant.me()));
            expected.fragments += nodes.len() as u64;
            plan.walk_fragment(&mut |plan| {
                if let Operator::Scan(scan) = &plan.operator {
                    expected.add_scan(&scan.splits_of(nodes, &self.participant.assignment));
                }
            });
        }
        // Each receiver must get every shard once, whether it reads it or is sent it. One has been counted above.
        let assignment = &self.participant.assignment;
        for (exchange, input) in stage.exchanges().into_iter().filter(|it| it.0.exceptions.holders_read) {
            let shards = local_replicas::shards_below(&self.participant, input, exchange.senders.resolve(assignment))?;
            (1..exchange.receivers.resolve(assignment).len()).for_each(|_| expected.add_scan(&shards));
        }
        others.sort_unstable();
        others.dedup();
        Ok((others, expected))
    }

    fn held_read_by(&self, stage: &Stage) -> Result<Vec<(HeldId, Nodes)>> {
        let mut read = Vec::new();
        for job in &stage.jobs {
            job.plan.walk(&mut |plan| match plan.operator {
                Operator::Held { id, .. } if !read.contains(&id) => read.push(id),
                _ => {}
            });
        }
        let made_on =
            |id| self.held.get(&id).cloned().ok_or_else(|| Error::internal(format!("result {id} was never held")));
        read.into_iter().map(|id| Ok((id, made_on(id)?))).collect()
    }
}
