use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    convert::Infallible,
    future::pending,
    pin::pin,
    sync::Arc,
    time::Instant,
};

use catalog::Snapshot;
use exchange::CountingTree;
use memory::Account;
use model::{
    Assignment, Batches, Error, ExchangeId, HeldId, NodeId, Result, RunId, SqlState,
    alarm::Alarm,
    plan::{Exchange, Measurement, Nodes, Operator, Plan, Profile, Sink, Stage},
};
use shards::Written;
use statistics::Collector;

use crate::{
    Answer, Executor, Judge, Progress, Terms,
    branch::Branch,
    fragments,
    hold::HeldPart,
    laps, local_replicas,
    local_run::LocalRun,
    message::{Orders, Up},
    meter::Usage,
    participant::Participant,
    report::{Coverage, Report},
    tree::{self, Subtree},
};

/// One try at a query, seen from its coordinator: the root of every stage's tree. Dropping it ends it on every node.
pub struct Attempt {
    participant: Arc<Participant>,
    held: HashMap<HeldId, Nodes>,
    /// Held results that the next stage tells its nodes to drop.
    freed: Vec<HeldId>,
    input: Option<Batches>,
    /// The highest id that an exchange has had.
    last_exchange: ExchangeId,
    /// Their open channels keep the attempt, and so its held results, alive on the other nodes.
    past_runs: Vec<Branch>,
    /// Whether it fails with `STRAGGLER` when one node is far slower than the others, and they could do without it.
    pub leaves_stragglers: bool,
    /// As in `Terms`, for the runs that are yet to begin.
    pub inline_bytes: usize,
}

/// How a run of a stage ended, unless it failed. A failure is an error, and ends the attempt too.
pub enum Ended<Reason> {
    Finished(Box<Finished>),
    /// Every node has discarded the run. Its held results do not exist, its rows in flight are dropped, and no commit will
    /// list its segments. Those of earlier runs stay. Only the profile is left, and its figures are lower bounds.
    Stopped(Reason, Profile),
}

/// A run that is proved complete.
#[derive(Default)]
pub struct Finished {
    pub measurements: Vec<Measurement>,
    pub profile: Profile,
    /// The nodes that the others had to wait for.
    pub late: BTreeSet<NodeId>,
    pub answer: Option<Answer>,
    pub written: Written,
    pub exported: Vec<files::Unnamed>,
    pub statistics: Option<Collector>,
}

impl Executor {
    /// `snapshot` is the one that `terms` describe.
    pub fn attempt(&self, terms: Terms, snapshot: Arc<Snapshot>, account: Account) -> Result<Attempt> {
        let participant = Participant::new(&self.0, terms, snapshot, account, None)?;
        let (held, freed, input, last_exchange, past_runs) = Default::default();
        let inline_bytes = participant.terms.inline_bytes;
        Ok(Attempt {
            participant,
            inline_bytes,
            held,
            freed,
            input,
            last_exchange,
            past_runs,
            leaves_stragglers: false,
        })
    }
}

impl Attempt {
    /// The rows for `Operator::Input`. A run that reads them uses them up, even if it is stopped.
    pub fn set_input(&mut self, input: Option<Batches>) {
        self.input = input;
    }

    /// No later stage may read these. A node that takes part in none keeps them until the attempt ends.
    pub fn free(&mut self, ids: Vec<HeldId>) {
        self.freed.extend(ids.into_iter().filter(|id| self.held.remove(id).is_some()));
    }

    pub fn assignment(&self) -> Arc<Assignment> {
        self.participant.assignment.clone()
    }

    pub fn progress(&self) -> Progress {
        self.participant.progress.clone()
    }

    /// Runs a stage to its end.
    pub async fn run(&mut self, stage: &Stage) -> Result<Finished> {
        let Ended::Finished(finished) = self.run_until(stage, pending::<Infallible>()).await?;
        Ok(*finished)
    }

    /// Runs a stage, and stops it if `stop` is ready first. The attempt can then run any stage, this one too.
    pub async fn run_until<Reason>(
        &mut self,
        stage: &Stage,
        stop: impl Future<Output = Reason>,
    ) -> Result<Ended<Reason>> {
        transport::writing_here(self.lead(stage, stop, None)).await
    }

    /// The same, but `judge` decides whether to stop it, whenever one of its alarms has rung.
    pub async fn run_judged(&mut self, stage: &Stage, judge: &mut dyn Judge) -> Result<Ended<()>> {
        transport::writing_here(self.lead(stage, pending(), Some((judge, ())))).await
    }

    /// A judge comes with the reason that is given for its stop.
    async fn lead<Reason>(
        &mut self,
        stage: &Stage,
        stop: impl Future<Output = Reason>,
        mut judge: Option<(&mut dyn Judge, Reason)>,
    ) -> Result<Ended<Reason>> {
        let started = Instant::now();
        let (others, expected) = self.survey(stage)?;
        let tree = CountingTree { root: self.participant.me(), depth: tree::depth(&others) };
        let alarms = judge.as_ref().map(|(judge, _)| judge.alarms()).unwrap_or_default();
        let orders = Arc::new(self.orders(stage, tree, alarms)?);
        let packed = if others.is_empty() { Default::default() } else { orders.pack()? };
        let reads_input = |_: &mut Batches| stage.operators().iter().any(|plan| plan.operator == Operator::Input);
        let run = LocalRun::new(self.participant.clone(), &orders, self.input.take_if(reads_input));
        // The plan may be large, and is not kept while it runs.
        let (id, exchanges) = (orders.run, exchange_ids(&orders.stage));
        let profile =
            |usage: &Usage| usage.profile(id, &exchanges, others.len() + run.called_nodes() + 1, started.elapsed());

        self.participant.progress.clear();
        let as_sent = |(exchange, input): (&Exchange, _)| (exchange.id, fragments::as_sent(exchange, input));
        let routes: HashMap<_, _> = orders.stage.exchanges().into_iter().map(as_sent).collect();
        let subtree =
            Subtree::start(&self.participant.node, &packed, self.participant.terms.class, &others, true).await?;
        drop(packed);
        let mut branch = Branch::start(run.clone(), orders, subtree);
        let (mut stop, mut reason) = (pin!(stop), None);
        let mut inquiry = None;
        let ended = loop {
            let up = tokio::select! {
                biased;
                given = &mut stop, if reason.is_none() => {
                    reason = Some(given);
                    branch.stop().await?;
                    continue;
                }
                up = branch.next() => up?,
            };
            match up {
                Up::Sent(exchange, sent) => {
                    let (route, columns) = &routes[&exchange];
                    let (totals, deliveries) = self.participant.exchanges.totals(route, columns, sent)?;
                    let rows: Vec<_> = branch.nodes().iter().map(|&node| totals.of(node)).collect();
                    branch.expect(exchange, &rows, &deliveries).await?;
                }
                Up::Done(report) if report.coverage != expected => {
                    let detail = format!("Expected {expected:?}, and got {:?}.", report.coverage);
                    return Err(Error::internal("a stage did not read every split exactly once").with_detail(detail));
                }
                Up::Done(report) => {
                    let Report { holds, written, exported, statistics, usage, late, laps, .. } = *report;
                    let (measurements, answer) = (self.note_holds(stage, holds)?, run.answer.lock().take());
                    let profile = Profile { finishes: laps::finishes(laps), ..profile(&usage) };
                    break Ended::Finished(Box::new(Finished {
                        measurements,
                        profile,
                        late,
                        answer,
                        written,
                        exported,
                        statistics,
                    }));
                }
                Up::Stopped(usage) => {
                    let reason = reason.ok_or_else(|| Error::internal("a run stopped for no reason"))?;
                    break Ended::Stopped(reason, profile(&usage));
                }
                Up::Overrun(overrun) => branch.poll(overrun.operator).await?,
                Up::Readings(readings) => {
                    if judge.as_mut().map_or(Ok(false), |(judge, _)| judge.wants_stop(&readings))? {
                        reason = judge.take().map(|(_, reason)| reason);
                        branch.stop().await?;
                    }
                }
                Up::Slow(suspect)
                    if self.leaves_stragglers
                        && reason.is_none()
                        && self.participant.is_worth_leaving(suspect.node) =>
                {
                    inquiry = Some(branch.inquire(suspect).await?);
                }
                Up::Slow(_) => {}
                Up::Pace(pace) => {
                    if let Some(node) = inquiry.as_mut().and_then(|inquiry| inquiry.hear(pace)) {
                        let message = format!("node {node} is far slower than the others");
                        return Err(Error::new(SqlState::STRAGGLER, message).blaming(node));
                    }
                }
                Up::Failed(error) => return Err(error),
                Up::Timed(..) => return Err(Error::internal("a report was not unpacked")),
            }
        };
        self.past_runs.push(branch);
        Ok(ended)
    }

    /// Rows of a stopped run may still be on their way. Every run has exchanges of its own, so none can take them for its.
    fn orders(&mut self, stage: &Stage, tree: CountingTree, alarms: Vec<Alarm>) -> Result<Orders> {
        let mut held = self.held_read_by(stage)?;
        held.extend(self.freed.drain(..).map(|id| (id, Nodes::Listed(Vec::new()))));
        let mut stage = memory::interruptible(|| stage.clone())?;
        for operator in stage.operators_mut() {
            if let Operator::Exchange(exchange) = operator {
                let too_many = || Error::new(SqlState::STATEMENT_TOO_COMPLEX, "the plan has too many exchanges");
                self.last_exchange.0 = self.last_exchange.0.checked_add(1).ok_or_else(too_many)?;
                exchange.id = self.last_exchange;
            }
        }
        Ok(Orders {
            terms: Terms { inline_bytes: self.inline_bytes, ..self.participant.terms.clone() },
            run: RunId(self.past_runs.len() as u32 + 1),
            tree,
            stage,
            alarms,
            held,
        })
    }

    /// Remembers where a finished stage has held its results, and gives their measurements, or those of its layers.
    fn note_holds(&mut self, stage: &Stage, mut holds: BTreeMap<HeldId, HeldPart>) -> Result<Vec<Measurement>> {
        let mut measurements = Vec::new();
        for job in &stage.jobs {
            let id = match &job.sink {
                Sink::Hold(hold) => {
                    self.held.insert(hold.id, job.nodes.clone());
                    hold.id
                }
                Sink::Keep(layer) => layer.counted_as(),
                _ => continue,
            };
            let part = holds.remove(&id).ok_or_else(|| Error::internal("a held result was not measured"))?;
            measurements.push(part.measurement(id));
        }
        Ok(measurements)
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
        for plan in stage.operators() {
            match plan.operator {
                Operator::Held { id, .. } if !read.contains(&id) => read.push(id),
                _ => {}
            }
        }
        let made_on =
            |id| self.held.get(&id).cloned().ok_or_else(|| Error::internal(format!("result {id} was never held")));
        read.into_iter().map(|id| Ok((id, made_on(id)?))).collect()
    }
}

/// For each operator: its id, if it is an exchange.
fn exchange_ids(stage: &Stage) -> Vec<Option<ExchangeId>> {
    let id = |plan: &Plan| match &plan.operator {
        Operator::Exchange(exchange) => Some(exchange.id),
        Operator::Fetch(fetch) => Some(fetch.id),
        _ => None,
    };
    stage.operators().into_iter().map(id).collect()
}
