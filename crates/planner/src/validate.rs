//! Proves that every operator of a finished stage gets the rows that it needs.
//!
//! It works out where rows are from the plan alone, and believes nothing that the search said. A mistake in the
//! search thus becomes an error, and never a wrong answer.

mod steps;

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use expression::is_volatile;
use itertools::Itertools;
use model::{
    Assignment, Column, Distribution, Error, Expr, HeldId, NodeId, Result, Table, TableId,
    kept::Place,
    logical::JoinKind,
    plan::{Exceptions, Exchange, Fetch, Hop, Hot, Job, Join, Operator, Plan, Route, Scan, Side, Sink, Source, Stage},
};

pub use self::steps::{hot_keys_of, is_stable, pads_copies};
use crate::{
    Context, Goal,
    prepare::{conditions::hashes_as, tree::window_reads},
    search::{aggregate::is_repeatable, partitioning::column_of, prune},
};

pub struct Validator {
    assignment: Arc<Assignment>,
    coordinator: NodeId,
    goal: Goal,
    tables: HashMap<TableId, Arc<Table>>,
    /// With the nodes that hold each.
    held: HashMap<HeldId, (Vec<Column>, Rows, Vec<NodeId>)>,
}

/// Where an operator's rows are.
#[derive(Clone, Debug, Default)]
struct Rows {
    /// The nodes that must run it for no row to be missed. `None` if each node that runs it gets every row.
    homes: Option<BTreeSet<NodeId>>,
    key: Vec<Part>,
    /// The nodes that the key spreads rows over. `None` if it follows the shard map.
    spread: Option<Vec<NodeId>>,
    /// The keys whose rows are not where they hash to. Only a join with the opposite exception may read them.
    hot: Hot,
    /// A column that names the node that each row is on.
    stamp: Option<Column>,
}

/// The columns that hash as one part of a key, each with whether its NULLs do too.
type Part = Vec<(Column, bool)>;

impl Rows {
    fn on(nodes: impl IntoIterator<Item = NodeId>, key: &[Column]) -> Self {
        let key = key.iter().map(|&column| vec![(column, true)]).collect();
        Self { homes: Some(nodes.into_iter().collect()), key, ..Self::default() }
    }

    /// Whether `nodes` together get every row exactly once.
    fn counts_once_on(&self, nodes: &[NodeId]) -> bool {
        match &self.homes {
            Some(homes) => homes.iter().all(|home| nodes.binary_search(home).is_ok()),
            None => nodes.len() == 1,
        }
    }

    fn keeps_together(&self, columns: &[Column]) -> bool {
        let told = |part: &Part| part.iter().any(|(column, nulls)| *nulls && columns.contains(column));
        !self.key.is_empty() && self.key.iter().all(told) || self.stamp.is_some_and(|it| columns.contains(&it))
    }

    /// Notes that `copy` hashes as `original`, or, unless `nulls`, is NULL.
    fn equate(&mut self, original: Column, copy: Column, nulls: bool) {
        for part in &mut self.key {
            let copies = part.iter().filter(|it| it.0 == original).map(|it| (copy, it.1 && nulls)).collect_vec();
            part.extend(copies);
        }
    }
}

impl Validator {
    pub fn new<'a>(context: &Context, goal: &Goal, tables: impl IntoIterator<Item = &'a Arc<Table>>) -> Self {
        let tables = tables.into_iter().map(|table| (table.id, table.clone())).collect();
        let (assignment, coordinator) = (context.assignment.clone(), context.coordinator);
        Self { assignment, coordinator, goal: goal.clone(), tables, held: HashMap::new() }
    }

    /// Takes over what the validator of earlier stages has proved of these held results.
    pub fn inherit(&mut self, earlier: &Self, ids: &[HeldId]) {
        self.held.extend(ids.iter().filter_map(|id| Some((*id, earlier.held.get(id)?.clone()))));
    }

    pub fn check(&mut self, stage: &Stage) -> Result<()> {
        let results: Vec<_> = stage.jobs.iter().map(|job| self.job(job)).try_collect()?;
        crate::validate_ranges::check(stage)?;
        for (job, rows) in stage.jobs.iter().zip(results) {
            // No later stage can read a sample, since it is not noted here.
            if let Sink::Hold(hold) = &job.sink
                && !hold.is_sample
            {
                self.held
                    .insert(hold.id, (job.plan.columns.clone(), rows, job.nodes.resolve(&self.assignment).to_vec()));
            }
        }
        Ok(())
    }

    fn job(&self, job: &Job) -> Result<Rows> {
        let nodes = job.nodes.resolve(&self.assignment);
        match (&job.sink, &job.plan.operator) {
            (Sink::Hold(hold), _) if hold.is_sample => return Ok(Rows::default()),
            // Each of these nodes holds all of it.
            (Sink::Hold(_), Operator::Exchange(it)) if it.route == Route::Broadcast => {
                return self.operator(&job.plan, nodes, None);
            }
            _ => {}
        }
        let rows = self.fragment(&job.plan, nodes, None)?;
        match (&job.sink, &self.goal) {
            (Sink::Hold(_), _) => {}
            (Sink::Answer, Goal::Answer) => {
                require(nodes == [self.coordinator], "the answer is not on the coordinator")?
            }
            (Sink::Files(export), Goal::Export(wanted)) if export == wanted => {
                require(!export.is_one_file || nodes.len() == 1, "several nodes write one file")?
            }
            // Such a write makes no file, so its rows need not be with their owners.
            (Sink::Write, Goal::Write(_)) if job.plan.has_fetch() => {
                require(nodes == [self.coordinator], "fetched rows are kept away from the coordinator")?
            }
            (Sink::Write, Goal::Write(table)) => match &table.distribution {
                Distribution::Replicated => require(nodes.len() == 1, "several nodes write a replicated table")?,
                Distribution::Hashed(positions) => {
                    let placed = |(part, &at): (&Vec<_>, &usize)| part.contains(&(job.plan.columns[at], true));
                    let by_key = rows.key.len() == positions.len() && rows.key.iter().zip(positions).all(placed);
                    require(by_key && rows.spread.is_none(), "rows are written away from their shard's owner")?;
                }
            },
            _ => require(false, "the sink is not the statement's")?,
        }
        Ok(if rows.homes.is_none() { Rows::on(nodes.iter().copied(), &[]) } else { rows })
    }

    fn fragment(&self, plan: &Plan, nodes: &[NodeId], wanted: Option<u64>) -> Result<Rows> {
        require(!nodes.is_empty() && nodes.is_sorted_by(|a, b| a < b), "a fragment's nodes are not in order")?;
        let rows = self.operator(plan, nodes, wanted)?;
        require(rows.counts_once_on(nodes) && rows.hot == Hot::None, "a fragment would miss rows or repeat them")?;
        Ok(rows)
    }

    /// `wanted` says that an operator above keeps no more than this many of the rows.
    fn operator(&self, plan: &Plan, nodes: &[NodeId], wanted: Option<u64>) -> Result<Rows> {
        check_columns(plan)?;
        let keeps = match plan.operator {
            Operator::Exchange(ref exchange) => return self.exchange(plan, exchange, nodes, wanted),
            Operator::Fetch(ref fetch) => return self.fetch(plan, fetch, nodes, wanted),
            Operator::Limit { offset, count } => count.map(|count| count.saturating_add(offset)),
            Operator::Sort { count, .. } => count,
            _ => None,
        };
        let inputs: Vec<_> = plan.inputs.iter().map(|input| self.operator(input, nodes, keeps)).try_collect()?;
        let is_join = matches!(plan.operator, Operator::Join(_));
        require(is_join || inputs.iter().all(|it| it.hot == Hot::None), "hot keys are left out of place")?;
        let mut rows = match self.distributed(plan, &inputs, nodes, wanted) {
            Some(rows) => rows,
            // Any operator is right on one node that has all of its input.
            None if nodes.len() == 1 && !inputs.is_empty() && inputs.iter().all(|it| it.counts_once_on(nodes)) => {
                Rows::on([nodes[0]], &[])
            }
            None => return Err(invalid(format!("this operator lacks the rows that it needs: {:?}", plan.operator))),
        };
        rows.key.iter_mut().for_each(|part| part.retain(|it| plan.columns.contains(&it.0)));
        if rows.key.iter().any(Vec::is_empty) {
            rows.key.clear();
        }
        rows.stamp = rows.stamp.filter(|it| plan.columns.contains(it));
        Ok(rows)
    }

    /// The result of running the operator on each node's own rows, if that is the right one.
    fn distributed(&self, plan: &Plan, inputs: &[Rows], nodes: &[NodeId], wanted: Option<u64>) -> Option<Rows> {
        let mut rows = inputs.first().cloned().unwrap_or_default();
        let replicated = rows.homes.is_none();
        let is_right = match &plan.operator {
            Operator::Scan(scan) => return self.scan(scan, wanted),
            Operator::Held { id, positions } => {
                let (columns, held, holders) = self.held.get(id)?;
                if held.homes.is_none() && !nodes.iter().all(|node| holders.contains(node)) {
                    return None;
                }
                let renamed = |&(column, nulls): &(Column, bool)| {
                    let readers = positions.iter().zip(&plan.columns).filter(move |it| columns[*it.0] == column);
                    readers.map(move |it| (*it.1, nulls))
                };
                let key = held.key.iter().map(|part| part.iter().flat_map(renamed).collect()).collect();
                return Some(Rows { key, stamp: None, ..held.clone() });
            }
            Operator::Input => return (nodes == [self.coordinator]).then(|| Rows::on([self.coordinator], &[])),
            Operator::Join(join) => {
                return joined(join, &inputs[0], &inputs[1], &plan.inputs);
            }
            Operator::Union if inputs.iter().all(|input| input.homes.is_none()) => true,
            Operator::Union => {
                let homes = inputs.iter().map(|input| input.homes.clone()).collect::<Option<Vec<_>>>()?;
                let all = || inputs.iter().zip(&plan.inputs);
                let is_alike = inputs.iter().all(|it| it.key.len() == rows.key.len() && it.spread.is_none());
                let part = |part: usize| {
                    let tells =
                        |&at: &usize| all().all(|(rows, plan)| rows.key[part].contains(&(plan.columns[at], true)));
                    (0..plan.columns.len()).filter(tells).map(|at| (plan.columns[at], true)).collect()
                };
                let key = (0..rows.key.len()).filter(|_| is_alike).map(part).collect();
                return Some(Rows { key, ..Rows::on(homes.into_iter().flatten(), &[]) });
            }
            Operator::Values(_) | Operator::Series(_) | Operator::Sort { count: None, .. } => true,
            Operator::Unnest(_) => true,
            Operator::Stamp(stamp) => {
                rows.stamp = Some(*stamp);
                !replicated
            }
            Operator::ShardStamp(stamp) => {
                rows.stamp = Some(*stamp);
                matches!(&plan.inputs[0].operator, Operator::Scan(it) if !matches!(it.source, Source::Files(_)))
                    && !replicated
            }
            Operator::Filter(condition) => !(replicated && is_volatile(condition)),
            Operator::Map(exprs) => {
                for (column, expr) in exprs {
                    hashes_as(expr).inspect(|&original| rows.equate(original, *column, true));
                }
                !(replicated && exprs.iter().any(|(_, expr)| is_volatile(expr)))
            }
            Operator::Aggregate(it) if replicated => !it.partial && is_repeatable(&it.keys, &it.calls),
            Operator::Aggregate(it) => it.partial || rows.keeps_together(&it.keys),
            // Each node may keep other rows of those that it could drop.
            Operator::TopOfEach(_) => !replicated,
            Operator::FirstOfEach(top) => rows.keeps_together(&top.partition),
            // Every node must cut by the same bounds.
            Operator::Ranges(_) => !replicated && inputs[1].homes.is_none(),
            Operator::Pack => !replicated,
            Operator::Unpack | Operator::Frames(_) => false,
            Operator::Window(window) => rows.keeps_together(&window.partition),
            Operator::Sort { count, .. } | Operator::Limit { offset: 0, count } => {
                !replicated && wanted.is_some_and(|wanted| count.is_none_or(|count| count >= wanted))
            }
            Operator::Limit { .. } | Operator::Exchange(_) | Operator::Fetch(_) => false,
        };
        is_right.then_some(rows)
    }

    fn scan(&self, scan: &Scan, wanted: Option<u64>) -> Option<Rows> {
        let table = match &scan.source {
            Source::Table(table) | Source::Changes(table, _) => table,
            Source::Whole(_) => return (scan.splits.is_none() && !is_volatile(&scan.filter)).then(Rows::default),
            Source::Kept(kept) => return self.kept(scan, kept, wanted),
            Source::Files(files) => {
                return scan.splits.is_none().then(|| Rows::on(files.readers(&self.assignment), &[]));
            }
        };
        let positions = match &self.tables.get(table)?.distribution {
            Distribution::Hashed(positions) => positions,
            Distribution::Replicated => return (!is_volatile(&scan.filter)).then(Rows::default),
        };
        let column = |position: &usize| scan.columns.iter().find(|it| it.0 == *position).map(|it| it.1);
        let key = positions.iter().map(column).collect::<Option<Vec<_>>>().unwrap_or_default();
        Some(match &scan.splits {
            None => Rows::on(self.assignment.owners().iter().copied(), &key),
            Some(read) => {
                let needed = prune::shards(&self.assignment, &key, &scan.filter.clone().conjuncts())?;
                needed
                    .iter()
                    .all(|&(shard, _)| read.contains(&shard.into()))
                    .then(|| Rows::on(prune::owners(&needed), &key))?
            }
        })
    }

    /// Whether each of a shard's holders would make the same rows of it.
    fn is_read_from_shards(&self, plan: &Plan) -> bool {
        match &plan.operator {
            Operator::Scan(Scan { source: Source::Table(table), filter, .. }) => {
                let is_hashed = |table: &Arc<Table>| matches!(table.distribution, Distribution::Hashed(_));
                !is_volatile(filter) && self.tables.get(table).is_some_and(is_hashed)
            }
            Operator::Filter(condition) => !is_volatile(condition) && self.is_read_from_shards(&plan.inputs[0]),
            Operator::Map(exprs) => {
                !exprs.iter().any(|(_, expr)| is_volatile(expr)) && self.is_read_from_shards(&plan.inputs[0])
            }
            _ => false,
        }
    }

    /// Its input must be right with each shard on a node of its own, since any replicas may run it.
    fn fetch(&self, plan: &Plan, fetch: &Fetch, nodes: &[NodeId], wanted: Option<u64>) -> Result<Rows> {
        let input = &plan.inputs[0];
        require(nodes == [self.coordinator] && input.columns == plan.columns, "a fetch is out of place")?;
        let mut needs_its_node = false;
        input.walk(&mut |it| {
            use Operator::*;
            needs_its_node |= matches!(it.operator, Exchange(_) | Fetch(_) | Held { .. } | Input | Stamp(_));
        });
        require(!needs_its_node, "a fetch has an input that not every replica can run")?;
        let (assignment, goal) = (Arc::new(self.assignment.with_a_node_for_each_shard()), self.goal.clone());
        let by_shard = Self { assignment, goal, tables: self.tables.clone(), held: HashMap::new(), ..*self };
        let listed = fetch.splits.as_ref().map(|splits| splits.iter().map(|split| NodeId(split.0)).collect_vec());
        let rows = by_shard.fragment(input, listed.as_deref().unwrap_or(by_shard.assignment.owners()), wanted)?;
        let tells = |(ours, part): (&Vec<Column>, &Part)| ours.iter().all(|&it| part.iter().any(|own| own.0 == it));
        let is_routed_right = fetch.key.len() == rows.key.len() && fetch.key.iter().zip(&rows.key).all(tells);
        require(fetch.key.is_empty() || is_routed_right, "a fetch would look for keys in the wrong shards")?;
        Ok(Rows::on([self.coordinator], &[]))
    }

    fn exchange(&self, plan: &Plan, exchange: &Exchange, nodes: &[NodeId], wanted: Option<u64>) -> Result<Rows> {
        let input = &plan.inputs[0];
        require(exchange.receivers.resolve(&self.assignment) == nodes, "an exchange's receivers are not its readers")?;
        require(input.columns == plan.columns, "an exchange changes its columns")?;
        self.fragment(input, exchange.senders.resolve(&self.assignment), wanted)?;
        let mut rows = match (&exchange.route, &input.operator) {
            (Route::Gather, _) => {
                require(nodes.len() == 1, "a gather has several receivers")?;
                Rows::on([nodes[0]], &[])
            }
            (Route::Broadcast, _) => Rows::default(),
            (&Route::ToNode(stamp), _) => {
                Rows { stamp: Some(stamp), ..Rows::on(self.assignment.owners().iter().copied(), &[]) }
            }
            (&Route::ToRange(range), Operator::Ranges(it)) if it.output == range => {
                require(!it.nodes.is_empty() && it.nodes.is_sorted_by(|a, b| a < b), "ranges are not in order")?;
                Rows { stamp: Some(range), ..Rows::on(it.nodes.iter().copied(), &[]) }
            }
            (Route::ToRange(_), _) => return Err(invalid("a shuffle by ranges has no ranges".into())),
            (Route::ToShards(key), Operator::Values(rows)) if exchange.exceptions == Exceptions::default() => {
                Rows::on(prune::owners_of_rows(&self.assignment, &input.columns, rows, key), key)
            }
            (Route::ToShards(key), _) => Rows::on(self.assignment.owners().iter().copied(), key),
            (Route::Spread(key), _) => Rows { spread: Some(nodes.to_vec()), ..Rows::on(nodes.iter().copied(), key) },
        };
        let Exceptions { nulls_stay, hot, holders_read, hop } = &exchange.exceptions;
        require(!rows.key.is_empty() || !nulls_stay && *hot == Hot::None, "exceptions without a key")?;
        let goes_to_all = matches!(exchange.route, Route::Gather | Route::Broadcast);
        require(!holders_read || goes_to_all && self.is_read_from_shards(input), "holders could read other rows")?;
        if let Hot::Stay(hashes) | Hot::Copied(hashes) = hot {
            require(hashes.is_sorted(), "hot keys are not in order")?;
        }
        if let Hop::First { width } = hop {
            let drops_none = matches!(exchange.route, Route::Spread(_)) || nodes == self.assignment.owners();
            let moves_each_once = !rows.key.is_empty() && drops_none && !matches!(hot, Hot::Copied(_));
            require(moves_each_once && *width > 0, "the first hop of a grid could lose or double rows")?;
            return Ok(Rows::on(nodes.iter().copied(), &[]));
        }
        // Rows that stay may be on any receiver.
        rows.homes.iter_mut().filter(|_| *nulls_stay || *hot != Hot::None).for_each(|homes| homes.extend(nodes));
        rows.key.iter_mut().flatten().for_each(|it| it.1 &= !nulls_stay);
        Ok(Rows { hot: hot.clone(), ..rows })
    }
}

fn joined(join: &Join, left: &Rows, right: &Rows, inputs: &[Plan]) -> Option<Rows> {
    let (keeps_left, keeps_right) =
        (!matches!(join.kind, JoinKind::Inner | JoinKind::Semi), join.kind == JoinKind::Full);
    // For its hot keys it is a broadcast join. A copied row is padded only where it hashes to, on the evidence of the
    // few hot rows that go there, so each must match it if any would.
    let key_decides = |hot: &Rows, plan: &Plan, side| {
        let is_hashed = |key| hot.key.iter().flatten().any(|it| it.0 == column_of(key, side));
        let reads_it = join.residual.columns().iter().any(|column| plan.columns.contains(column));
        join.keys.iter().all(is_hashed) && !reads_it && !is_volatile(&join.residual)
    };
    let pads = matches!(join.kind, JoinKind::Left | JoinKind::Full);
    let has_hot_keys = match (&left.hot, &right.hot) {
        (Hot::None, Hot::None) => false,
        (Hot::Stay(ours), Hot::Copied(theirs))
            if ours == theirs && (!keeps_right || key_decides(left, &inputs[0], Side::Left)) =>
        {
            true
        }
        (Hot::Copied(ours), Hot::Stay(theirs))
            if ours == theirs
                && (join.kind == JoinKind::Inner || pads && key_decides(right, &inputs[1], Side::Right)) =>
        {
            true
        }
        _ => return None,
    };
    // Rows that match have the same stamp, and so are on one node.
    if join.keys.iter().any(|key| (Some(key.left), Some(key.right)) == (left.stamp, right.stamp)) && !keeps_right {
        let left_was_fetched = match &inputs[0].operator {
            Operator::Scan(Scan { source: Source::Kept(kept), .. }) => matches!(kept.place, Place::ByStamp(_)),
            other => matches!(other, Operator::Exchange(Exchange { route: Route::ToNode(_), .. })),
        };
        let turned = join.kind == JoinKind::Inner && left_was_fetched;
        let mut rows = if turned { right } else { left }.clone();
        for key in &join.keys {
            let (ours, theirs) = if turned { (key.right, key.left) } else { (key.left, key.right) };
            rows.equate(ours, theirs, !keeps_left);
        }
        return Some(rows);
    }
    let (a, b) = match (&left.homes, &right.homes) {
        (None, None) => return (!is_volatile(&join.residual)).then(Rows::default),
        (Some(_), None) => {
            let mut rows = left.clone();
            join.keys.iter().for_each(|key| rows.equate(key.left, key.right, !keeps_left));
            return (!keeps_right).then_some(rows);
        }
        (None, Some(_)) => {
            let mut rows = right.clone();
            join.keys.iter().for_each(|key| rows.equate(key.right, key.left, true));
            return (join.kind == JoinKind::Inner).then_some(rows);
        }
        (Some(a), Some(b)) => (a, b),
    };
    let meet = |(ours, theirs): (&Part, &Part)| {
        join.keys.iter().any(|key| {
            let has =
                |part: &[(Column, bool)], column| part.iter().any(|it| it.0 == column && (it.1 || !key.nulls_match));
            has(ours, key.left) && has(theirs, key.right)
        })
    };
    let alike = !left.key.is_empty() && left.key.len() == right.key.len() && left.spread == right.spread;
    if !alike || !left.key.iter().zip(&right.key).all(meet) {
        return None;
    }
    let merge = |(ours, theirs): (&Part, &Part)| {
        let ours = ours.iter().map(|it| (it.0, it.1 && !keeps_right));
        ours.chain(theirs.iter().map(|it| (it.0, it.1 && !keeps_left))).collect()
    };
    let homes = match (keeps_left, keeps_right) {
        (true, true) => a | b,
        (true, false) => a.clone(),
        _ => a & b,
    };
    Some(Rows {
        homes: Some(homes),
        key: left.key.iter().zip(&right.key).filter(|_| !has_hot_keys).map(merge).collect(),
        spread: left.spread.clone(),
        ..Rows::default()
    })
}

/// Every column that an operator reads or delivers must be there.
fn check_columns(plan: &Plan) -> Result<()> {
    let given = plan.inputs.iter().flat_map(|input| input.columns.iter().copied()).collect_vec();
    let and = |made: Vec<Column>| [given.clone(), made].concat();
    let (reads, has) = match &plan.operator {
        Operator::Scan(scan) => {
            let all = plan.columns.iter().copied().chain(scan.filter.columns());
            return require(
                all.into_iter().all(|it| scan.columns.iter().any(|own| own.1 == it)),
                "a scan lacks a column",
            );
        }
        Operator::Union => {
            let types = |plan: &Plan| plan.columns.iter().map(|column| column.ty.arrow()).collect_vec();
            return require(plan.inputs.iter().all(|input| types(input) == types(plan)), "a union's inputs differ");
        }
        Operator::Held { .. } | Operator::Values(_) | Operator::Series(_) | Operator::Input => return Ok(()),
        Operator::Pack | Operator::Unpack | Operator::Frames(_) => return Ok(()),
        Operator::Ranges(it) => {
            let has_keys = |input: &Plan| it.order.iter().all(|key| input.columns.contains(&key.column));
            require(plan.inputs.len() == 2 && plan.inputs.iter().all(has_keys), "ranges lack their bounds or a key")?;
            (vec![], [&plan.inputs[0].columns[..], &[it.output]].concat())
        }
        Operator::Exchange(Exchange { route: Route::ToShards(key) | Route::Spread(key), .. }) => {
            (key.clone(), and(vec![]))
        }
        &Operator::Exchange(Exchange { route: Route::ToNode(stamp) | Route::ToRange(stamp), .. }) => {
            (vec![stamp], and(vec![]))
        }
        &(Operator::Stamp(stamp) | Operator::ShardStamp(stamp)) => (vec![], and(vec![stamp])),
        Operator::Exchange(_) | Operator::Fetch(_) | Operator::Limit { .. } => (vec![], and(vec![])),
        Operator::Filter(condition) => (condition.columns(), and(vec![])),
        Operator::Map(exprs) => {
            (exprs.iter().flat_map(|it| Expr::columns(&it.1)).collect(), and(exprs.iter().map(|it| it.0).collect()))
        }
        Operator::Join(join) => {
            let reads = join.keys.iter().flat_map(|key| [key.left, key.right]).chain(join.residual.columns());
            let reads = reads.chain(join.nearest.map(|it| it.order.column)).collect();
            match join.kind {
                JoinKind::Semi | JoinKind::Anti => (reads, plan.inputs[0].columns.clone()),
                JoinKind::Mark(mark) => (reads, [&plan.inputs[0].columns[..], &[mark]].concat()),
                _ => (reads, and(vec![])),
            }
        }
        Operator::Aggregate(it) => (
            it.keys.iter().chain(it.calls.iter().flat_map(|call| &call.args)).copied().collect(),
            it.keys.iter().copied().chain(it.calls.iter().map(|call| call.output)).collect(),
        ),
        Operator::TopOfEach(top) | Operator::FirstOfEach(top) => {
            (top.order.iter().map(|key| key.column).chain(top.partition.clone()).collect(), and(vec![]))
        }
        Operator::Unnest(unnest) => (unnest.reads(), and(unnest.outputs())),
        Operator::Window(window) => (window_reads(window), and(window.calls.iter().map(|call| call.output).collect())),
        Operator::Sort { order, .. } => (order.iter().map(|key| key.column).collect(), and(vec![])),
    };
    let missing = reads.iter().find(|it| !given.contains(it)).or(plan.columns.iter().find(|it| !has.contains(it)));
    missing.map_or(Ok(()), |column| Err(invalid(format!("{column:?} is missing at {:?}", plan.operator))))
}

pub fn require(holds: bool, otherwise: &str) -> Result<()> {
    if holds { Ok(()) } else { Err(invalid(otherwise.into())) }
}

fn invalid(why: String) -> Error {
    Error::internal("the planner made a plan that could give a wrong answer").with_detail(why)
}
