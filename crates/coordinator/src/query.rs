use std::{
    collections::{BTreeSet, HashMap},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use catalog::{Catalog, Slot};
use executor::{Attempt, Finished, Terms};
use futures::FutureExt;
use memory::Account;
use model::{
    Assignment, AttemptId, Batches, Distribution, Error, Expr, NodeId, QueryId, Result, SqlState, Table, TableId,
    logical::{Logical, Names, Query},
    plan::{Job, Nodes, Operator, Plan, Scan, Sink, Stage},
};
use planner::{Context, Goal, Planner};
use shards::Written;
use tokio::time::Instant;

use crate::{admission::Turn, replay::Replay, statement::Scope, transaction::View};

/// For this long after a failure we go on trying other copies. A node that restarts is back well within it, and
/// the client hears of a lasting failure in under 30 seconds.
const PATIENCE: Duration = Duration::from_secs(16);

/// An attempt that began within our patience may overrun it by this much while those that failed us stay silent.
const GRACE: Duration = Duration::from_secs(4);

/// When every copy of some shard has failed us, we wait this long before one of them gets another chance.
const PAUSE: Duration = Duration::from_millis(500);

/// An older attempt notices a silent node as soon as anybody, and has done too much to start again on hearsay.
const YOUNG_FOR: Duration = Duration::from_secs(4);
const DOUBTS_EVERY: Duration = Duration::from_millis(200);

/// A statement that waits longer for its turn lets go of its plan, since hundreds may be waiting.
const PLAN_KEPT: Duration = Duration::from_millis(20);

/// Runs one statement's plans on the cluster, and runs them again on other copies when a node fails.
pub struct Run {
    pub scope: Scope,
    pub view: View,
    /// Whether to profile every operator and fill in `explanation`.
    pub explain: bool,
    pub explanation: Vec<String>,
    pub totals: Totals,
    pub turn: Turn,
    id: QueryId,
    account: Account,
}

/// Over all stages that ended.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Totals {
    pub attempts: u8,
    /// The most that took part in one stage.
    pub nodes: usize,
    pub wire_bytes: u64,
    pub spilled_bytes: u64,
}

/// The nodes that attempts avoid, and when to give up.
#[derive(Default)]
struct Retries {
    /// The latest to fail is last.
    avoided: Vec<NodeId>,
    /// All that were ever avoided, even if we could not do without them.
    considered: Vec<NodeId>,
    give_up: Option<Instant>,
    /// Names a shard whose copies have all failed.
    no_copy: Option<Error>,
}

impl Run {
    pub fn new(scope: Scope, view: View, lent: Option<Slot>, id: QueryId) -> Self {
        let account = scope.node.governor.account_within(scope.memory_kib);
        Self {
            scope,
            view,
            explain: false,
            explanation: Vec::new(),
            totals: Totals::default(),
            turn: Turn::new(lent),
            id,
            account,
        }
    }

    pub async fn answer(&mut self, query: Query) -> Result<Batches> {
        let answer = self.query(query, Goal::Answer, None).await?.answer;
        Ok(answer.ok_or_else(|| Error::internal("the last stage gave no answer"))?.read())
    }

    /// Makes the rows durable. Nobody sees them before the transaction commits.
    pub async fn write(&mut self, query: Query, table: Arc<Table>, input: Option<Batches>) -> Result<Written> {
        Ok(self.query(query, Goal::Write(table), input).await?.written)
    }

    pub fn plan_only(&mut self, (query, goal): (Query, Goal)) -> Result<()> {
        let assignment = Assignment::new(self.view.snapshot.shard_map(), self.view.down())?;
        self.explanation =
            self.scope.watched(|| Ok(self.explained(&self.planner(query, goal, Arc::new(assignment))?)))?;
        Ok(())
    }

    pub async fn analyze(&mut self, table: &Table) -> Result<()> {
        let mut names = Names::default();
        let columns: Vec<_> = table.columns.iter().map(|column| names.column(&column.name, column.ty)).collect();
        let scan = Scan {
            table: table.id,
            columns: columns.iter().copied().enumerate().collect(),
            filter: Expr::TRUE,
            shards: None,
        };
        let nodes = match table.distribution {
            Distribution::Hashed(_) => Nodes::Owners,
            Distribution::Replicated => Nodes::Listed(vec![self.scope.node.catalog.me()]),
        };
        let plan = Plan { operator: Operator::Scan(scan), inputs: Vec::new(), columns };
        let stage = Stage { jobs: vec![Job { plan, nodes, sink: Sink::Analyze }] };

        self.turn.wait(&self.scope.node, f64::INFINITY, false).await?;
        let mut retries = self.retries();
        let statistics = loop {
            let finished = async { self.start_attempt(&retries.avoided, None, &[table.id])?.run(&stage).await }.await;
            match finished {
                Ok(finished) => break finished.statistics,
                Err(error) => self.prepare_retry(&mut retries, error).await?,
            }
        };
        let statistics = statistics.ok_or_else(|| Error::internal("no node reported statistics"))?;
        self.scope.node.shards.publish_statistics(table.id, statistics).await
    }

    async fn query(&mut self, query: Query, goal: Goal, input: Option<Batches>) -> Result<Finished> {
        let mut retries = self.retries();
        if let Some(replay) = input.map(|input| Replay::new(input, &self.account)) {
            loop {
                let (planner, stage) = self.plan(&query, &goal, &retries.avoided)?;
                match self.attempt(planner, stage, &query, &goal, Some(replay.read()), &retries.avoided).await {
                    Err(error) if replay.is_whole() => self.prepare_retry(&mut retries, error).await?,
                    outcome => return outcome,
                }
            }
        }
        loop {
            let attempted = async {
                let planned = self.plan(&query, &goal, &retries.avoided)?;
                let (wanted_back, planned) = {
                    let mut turn = pin!(self.turn.wait(&self.scope.node, planned.0.rows_per_node(), false));
                    match tokio::time::timeout(PLAN_KEPT, &mut turn).await {
                        Ok(slot) => (slot?.wanted_back(), Some(planned)),
                        Err(_) => {
                            drop(planned);
                            (turn.await?.wanted_back(), None)
                        }
                    }
                };
                let plan_again = || self.plan(&query, &goal, &retries.avoided);
                let (planner, stage) = planned.map_or_else(plan_again, Ok)?;
                let catalog = self.scope.node.catalog.clone();
                let doubt = new_doubt(catalog.clone(), retries.considered.clone());
                tokio::select! {
                    finished = self.attempt(planner, stage, &query, &goal, None, &retries.avoided) => finished.map(Some),
                    () = wanted_back => Ok(None),
                    Some(node) = doubt => Err(Error::unreachable(node, "it has stopped answering")),
                    Some(node) = retries.hopeless(catalog) => Err(Error::unreachable(node, "it still does not answer")),
                }
            };
            match attempted.await {
                Ok(Some(finished)) => return Ok(finished),
                Ok(None) => self.turn.give_way(),
                Err(error) => self.prepare_retry(&mut retries, error).await?,
            }
        }
    }

    /// With the first stage.
    fn plan(&self, query: &Query, goal: &Goal, avoided: &[NodeId]) -> Result<(Planner, Option<Stage>)> {
        let assignment = Assignment::new(self.view.snapshot.shard_map(), avoided)?;
        self.scope.watched(|| {
            let mut planner = self.planner(query.clone(), goal.clone(), Arc::new(assignment))?;
            let stage = planner.next_stage()?;
            Ok((planner, stage))
        })
    }

    /// Measure, then move: after every stage the planner hears what it found, and plans the rest again.
    async fn attempt(
        &mut self,
        mut planner: Planner,
        mut next: Option<Stage>,
        query: &Query,
        goal: &Goal,
        input: Option<Batches>,
        avoided: &[NodeId],
    ) -> Result<Finished> {
        let target = if let Goal::Write(table) = goal { Some(&**table) } else { None };
        let mut attempt = self.start_attempt(avoided, target, &tables_read(query))?;
        attempt.set_input(input);
        let (mut last, mut late) = (None, BTreeSet::new());
        while let Some(stage) = next {
            let mut finished = attempt.run(&stage).await?;
            self.totals.nodes = self.totals.nodes.max(finished.nodes);
            self.totals.wire_bytes += finished.wire_bytes;
            self.totals.spilled_bytes += finished.profile.spilled_bytes;
            late.append(&mut finished.late);
            planner.ran(std::mem::take(&mut finished.measurements), std::mem::take(&mut finished.profile));
            (last, next) = (Some(finished), self.scope.watched(|| planner.next_stage())?);
        }
        // A write goes at the pace of its client and of other nodes' disks.
        if !late.is_empty() && target.is_none() {
            self.scope.node.catalog.complain_of(late.into_iter().collect());
        }
        if self.explain {
            self.explanation = self.explained(&planner);
        }
        last.ok_or_else(|| Error::internal("a plan has no stage"))
    }

    fn explained(&self, planner: &Planner) -> Vec<String> {
        planner.explain(&|node| self.view.snapshot.member(node).map_or(node.to_string(), |it| it.name.clone()))
    }

    fn start_attempt(&mut self, avoided: &[NodeId], target: Option<&Table>, read: &[TableId]) -> Result<Attempt> {
        self.totals.attempts = self.totals.attempts.wrapping_add(1);
        let terms = Terms {
            id: AttemptId { query: self.id, number: self.totals.attempts },
            version: self.view.snapshot.version(),
            uncommitted: self.view.uncommitted_in(read),
            avoided: avoided.to_vec(),
            write: target.cloned().zip(self.view.intent),
            profile: self.explain,
            memory_kib: self.scope.memory_kib,
        };
        self.scope.node.executor.attempt(terms, self.view.snapshot.clone(), self.account.clone())
    }

    fn planner(&self, query: Query, goal: Goal, assignment: Arc<Assignment>) -> Result<Planner> {
        let node = &self.scope.node;
        let stats = |table| (table, node.shards.table_stats(&self.view.snapshot, table));
        let context = Context {
            assignment,
            coordinator: node.catalog.me(),
            stats: tables_read(&query).into_iter().map(stats).collect::<HashMap<_, _>>(),
            settings: self.scope.settings,
            memory_bytes: self.account.share_bytes() as u64,
            seed: self.id.0,
        };
        Planner::new(query, goal, context)
    }

    fn retries(&self) -> Retries {
        let mut retries = Retries::default();
        self.view.slow().iter().for_each(|&node| retries.avoid(node));
        let doubted = self.scope.node.catalog.doubted();
        doubted.iter().flat_map(|&node| self.neighbours(node)).for_each(|node| retries.avoid(node));
        doubted.iter().chain(self.view.down()).for_each(|&node| retries.avoid(node));
        self.make_do(&mut retries.avoided);
        retries
    }

    /// Gives the error back, unless another attempt may do better.
    async fn prepare_retry(&self, retries: &mut Retries, error: Error) -> Result<()> {
        let Some(culprit) = error.culprit else { return Err(error) };
        tracing::warn!(query = %self.id, %error, "an attempt failed");
        let neighbours = self.neighbours(culprit);
        self.scope.node.catalog.suspect([&neighbours[..], &[culprit]].concat());
        let failed_before = retries.avoided.contains(&culprit);
        if failed_before {
            retries.avoided.clear();
        }
        retries.avoid(culprit);
        let no_copy = self.make_do(&mut retries.avoided);
        let with_neighbours = [&retries.avoided[..], &neighbours].concat();
        if Assignment::new(self.view.snapshot.shard_map(), &with_neighbours).is_ok() {
            // They are not yet known to have failed, so they are the first to get another chance.
            retries.considered.extend(&neighbours);
            retries.avoided.splice(..0, neighbours);
        }
        let pauses = failed_before || no_copy.is_some();
        // A copy that answers, but has no sound file, is another matter than one that cannot be reached.
        retries.no_copy = no_copy.or(retries.no_copy.take()).filter(|_| error.state == SqlState::NODE_UNAVAILABLE);
        if Instant::now() >= *retries.give_up.get_or_insert(Instant::now() + PATIENCE) {
            return Err(retries.no_copy.take().map_or(error.clone(), |no_copy| no_copy.with_detail(&error.message)));
        }
        if pauses {
            tokio::time::sleep(PAUSE).await;
        }
        Ok(())
    }

    /// The other nodes of `node`'s failure domain, if the cluster can do without that domain. A machine takes all of its
    /// nodes with it, and finding that out for each in turn would cost an attempt for each.
    fn neighbours(&self, node: NodeId) -> Vec<NodeId> {
        let snapshot = &self.view.snapshot;
        let domain = snapshot.member(node).map(|member| &member.domain);
        let mut nodes: Vec<_> =
            snapshot.members().iter().filter(|other| Some(&other.domain) == domain).map(|other| other.id).collect();
        let can_be_spared = Assignment::new(snapshot.shard_map(), &nodes).is_ok();
        nodes.retain(|&other| can_be_spared && other != node);
        nodes
    }

    /// Nodes that were down may be back. If we cannot do without them all, those that failed longest ago get another
    /// chance, and the error names the shard that needs them.
    fn make_do(&self, avoided: &mut Vec<NodeId>) -> Option<Error> {
        let mut no_copy = None;
        while !avoided.is_empty()
            && let Err(error) = Assignment::new(self.view.snapshot.shard_map(), avoided)
        {
            no_copy.get_or_insert(error);
            let shards = &self.view.snapshot.shard_map().shards;
            let cut_off = shards.iter().find(|shard| shard.copies.iter().all(|copy| avoided.contains(&copy.node)));
            let helps = |node: &NodeId| cut_off.is_some_and(|shard| shard.copies.iter().any(|copy| copy.node == *node));
            avoided.remove(avoided.iter().position(helps).unwrap_or(0));
        }
        no_copy
    }
}

impl Retries {
    /// A node that is still silent when our patience is long over, if a shard had no copy left. An attempt can take many
    /// seconds to fail by itself, and the client is promised its error in time.
    async fn hopeless(&self, catalog: Catalog) -> Option<NodeId> {
        tokio::time::sleep_until(self.give_up.filter(|_| self.no_copy.is_some())? + GRACE).await;
        catalog.doubted().into_iter().find(|node| self.considered.contains(node))
    }

    fn avoid(&mut self, node: NodeId) {
        self.avoided.retain(|&other| other != node);
        self.avoided.push(node);
        self.considered.push(node);
    }
}

/// A node that somebody finds silent while an attempt is young. The attempt would need seconds more to find out itself.
fn new_doubt(catalog: Catalog, considered: Vec<NodeId>) -> impl Future<Output = Option<NodeId>> {
    let watch = async move {
        loop {
            tokio::time::sleep(DOUBTS_EVERY).await;
            if let Some(node) = catalog.doubted().into_iter().find(|node| !considered.contains(node)) {
                return node;
            }
        }
    };
    tokio::time::timeout(YOUNG_FOR, watch).map(Result::ok)
}

fn tables_read(query: &Query) -> Vec<TableId> {
    let mut tables = Vec::new();
    let mut unvisited: Vec<_> = query.shared.iter().chain([&query.root]).collect();
    while let Some(logical) = unvisited.pop() {
        match logical {
            Logical::Scan { table, .. } if !tables.contains(&table.id) => tables.push(table.id),
            _ => unvisited.extend(logical.inputs()),
        }
    }
    tables
}
