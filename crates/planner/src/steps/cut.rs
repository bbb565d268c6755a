//! Where a stage is cut.
//!
//! Keeping a shuffle costs little, since its rows are encoded and sent anyway. So every large one ends a step. Any other
//! result is kept only if it is small beside the work that made it, or if the planner has asked to hold it.

use std::collections::{BTreeMap, HashMap};

use itertools::Itertools;
use model::{
    Column, Error, HeldId, Result,
    kept::{Kept, Place},
    plan::{Exceptions, Hold, Hot, Job, Nodes, Operator, Plan, Route, Sink, Source, Stage},
};

use super::{
    Cutter, End, Held, Step, Waves,
    tree::{Node, Planter, Size},
};
use crate::{
    Planner,
    validate::{hot_keys_of, is_stable, pads_copies},
};

/// Writing a row to its replicas, as against handling it in an operator.
pub const WRITTEN_ROW: f64 = 3.0;

/// A result that need not move by key is kept if its step handles this many times its rows.
const WORK_PER_KEPT_ROW: f64 = 8.0;

/// A lookup join can be cut only if each shard asks for its keys, instead of each node. So a key may be asked for more
/// often, and each time passes this many operators. That may add this share to the stage's work.
const WORK_PER_LOOKUP: f64 = 6.0;
const MOST_ADDED_BY_LOOKUPS: f64 = 0.1;

/// A row in a hash table, as against one that passes an operator.
const BUILT_ROW: f64 = 2.0;

pub fn steps(cutter: &mut Cutter, planner: &Planner, stage: &Stage, live: &[HeldId]) -> Result<Vec<Step>> {
    let mut cutting = Cutting {
        cutter,
        planner,
        steps: Vec::new(),
        moved: BTreeMap::new(),
        pieces: HashMap::new(),
        padded: Vec::new(),
    };
    live.iter().try_for_each(|&id| cutting.adopt(id))?;
    let mut sizes = Vec::new();
    planner.job_plans().for_each(|plan| Size::list(planner, plan, &mut sizes));
    let replicated = cutting.cutter.held.iter().filter(|it| it.1.expected.is_none()).map(|it| *it.0).collect();
    let mut planter = Planter { planner, sizes: sizes.into_iter().enumerate(), replicated };
    for job in &stage.jobs {
        let is_on_owners = match &job.sink {
            Sink::Hold(hold) => hold.is_sample,
            Sink::Write => planner.validator().writes_by_shard(),
            _ => false,
        };
        let nodes = if is_on_owners { Nodes::Owners } else { planter.portable(&job.plan, &job.nodes) };
        cutting.job(job, planter.tree(&job.plan, &nodes), nodes)?;
    }
    Ok(cutting.steps)
}

struct Cutting<'a> {
    cutter: &'a mut Cutter,
    planner: &'a Planner,
    steps: Vec<Step>,
    /// Held results that this stage has had to keep again, where the planner expects them.
    moved: BTreeMap<HeldId, Kept>,
    /// The columns of the job that name nodes, each with the number of operators that make it.
    pieces: HashMap<Column, usize>,
    /// The numbers of the exchanges below joins that pad copied rows.
    padded: Vec<usize>,
}

/// What the operators above a node make of its rows.
#[derive(Clone, Copy, Default)]
struct Above {
    /// The one just above takes no more than this many.
    top: Option<u64>,
    /// A limit may stop it early, so it must not be computed beforehand.
    may_stop: bool,
}

impl Above {
    fn through(self, operator: &Operator) -> Self {
        match *operator {
            Operator::Exchange(_) => self,
            Operator::Limit { offset, count: Some(count) } => {
                Self { top: Some(count.saturating_add(offset)), may_stop: true }
            }
            Operator::Sort { count, .. } => Self { top: count, may_stop: false },
            Operator::Aggregate(ref it) if !it.partial => Self::default(),
            Operator::Window(_) => Self::default(),
            _ => Self { top: None, ..self },
        }
    }
}

impl Cutting<'_> {
    /// Keeps a result that was held before the statement turned out to be long.
    fn adopt(&mut self, id: HeldId) -> Result<()> {
        if self.cutter.held.contains_key(&id) {
            return Ok(());
        }
        let (columns, expected, mut holders) = self.planner.validator().held_as(id)?;
        holders.truncate(if expected.is_some() { usize::MAX } else { 1 });
        let kept = self.result(&columns, expected.clone().unwrap_or(Place::Anywhere), None);
        let operator = Operator::Held { id, positions: (0..columns.len()).collect() };
        let (plan, end) = (Plan { operator, inputs: Vec::new(), columns }, End::Adopt(kept.clone()));
        let nodes = Nodes::Listed(holders);
        self.steps.push(Step { plan, nodes, end, origins: Vec::new(), payer: 0, rows: 0.0, waves: None });
        self.cutter.held.insert(id, Held { kept, expected });
        Ok(())
    }

    fn job(&mut self, job: &Job, mut top: Node, nodes: Nodes) -> Result<()> {
        self.read_kept(&mut top, false)?;
        if self.can_stamp_shards(&top) {
            self.stamp_shards(&mut top);
        }
        self.pieces = self.pieces_in(&top);
        top.walk(&mut |node| {
            if pads_copies(&node.operator, node.inputs.first().and_then(|left| hot_keys_of(&left.operator))) {
                self.padded.extend(node.inputs.iter().map(|input| input.number));
            }
        });
        match &job.sink {
            Sink::Hold(hold) if !hold.is_sample => self.hold(hold, top, nodes),
            sink => {
                let payer = top.number;
                self.step(top, nodes, End::Sink(sink.clone()), Above::default(), payer);
                Ok(())
            }
        }
    }

    fn hold(&mut self, hold: &Hold, mut top: Node, mut nodes: Nodes) -> Result<()> {
        let (columns, expected, _) = self.planner.validator().held_as(hold.id)?;
        let payer = top.number;
        if let Some(broadcast) = top.exchange().filter(|_| expected.is_none()) {
            nodes = broadcast.senders.clone();
            top = top.inputs.remove(0);
        }
        // If the plan stands, this saves the next stage its shuffle.
        let next_key = self.planner.next_key(hold.id).and_then(|key| by_key(&columns, key, false));
        let kept = self.result(&columns, next_key.or(expected.clone()).unwrap_or(Place::Anywhere), None);
        let mut measured = Node::scan(kept.clone(), columns.into_iter().enumerate().collect(), &top);
        (measured.is_counted, measured.size) = (false, Size::default());
        self.step(top, nodes, End::Keep(kept.clone(), Some(hold.clone())), Above::default(), payer);
        self.step(measured, Nodes::Owners, End::Measure(hold.clone()), Above::default(), payer);
        self.cutter.held.insert(hold.id, Held { kept, expected });
        Ok(())
    }

    /// Puts scans of kept results in the place of held ones. `is_moved` if an exchange reads `node`.
    fn read_kept(&mut self, node: &mut Node, is_moved: bool) -> Result<()> {
        model::interrupt::poll();
        if let Operator::Held { id, positions } = &node.operator {
            let held = self.cutter.held.get(id).cloned().ok_or_else(|| Error::internal("a held result is not kept"))?;
            let kept = match held.expected.filter(|it| !is_moved && *it != Place::Anywhere && *it != held.kept.place) {
                Some(expected) => self.move_back(*id, held.kept, expected, node)?,
                None => held.kept,
            };
            *node = Node::scan(kept, positions.iter().copied().zip(node.columns.clone()).collect(), node);
        }
        let is_moved = node.exchange().is_some();
        node.inputs.iter_mut().try_for_each(|input| self.read_kept(input, is_moved))?;
        if let Some((key, &Exceptions { nulls_stay, hot: Hot::None, .. })) = node.shuffle()
            && let Some((kept, columns)) = node.inputs[0].kept()
            && is_placed_by(kept, columns, key, nulls_stay)
        {
            node.operator = Operator::Map(Vec::new());
        }
        Ok(())
    }

    fn move_back(&mut self, id: HeldId, kept: Kept, expected: Place, reader: &Node) -> Result<Kept> {
        if !self.moved.contains_key(&id) {
            let (columns, ..) = self.planner.validator().held_as(id)?;
            let moved = self.result(&columns, expected, None);
            let all = Node { is_counted: false, ..Node::scan(kept, columns.into_iter().enumerate().collect(), reader) };
            self.step(all, Nodes::Owners, End::Keep(moved.clone(), None), Above::default(), reader.number);
            self.moved.insert(id, moved);
        }
        Ok(self.moved[&id].clone())
    }

    fn is_lookup_stamp(&self, node: &Node) -> bool {
        matches!(node.operator, Operator::Stamp(stamp) if self.planner.lookup_stamps().contains(&stamp))
    }

    /// Whether the lookup joins of a job are to note each row's shard, and not its node.
    fn can_stamp_shards(&self, top: &Node) -> bool {
        let assignment = &self.planner.context.assignment;
        let (shards, owners) = (assignment.shards().len() as f64, assignment.owners().len() as f64);
        let (mut can, mut added_rows) = (true, 0.0);
        let mut unvisited = vec![(top, Above::default())];
        while let Some((node, above)) = unvisited.pop() {
            if self.is_lookup_stamp(node) {
                can &= matches!(&node.inputs[0].operator, Operator::Scan(scan)
                    if self.planner.validator().is_divided(&scan.source) && !matches!(scan.source, Source::Files(_)));
            }
            if let Some(exchange) = node.exchange().filter(|it| matches!(it.route, Route::ToNode(_))) {
                can &= !above.may_stop && exchange.receivers == Nodes::Owners && self.has_room_for(node);
            }
            if matches!(node.operator, Operator::Aggregate(_)) && self.is_lookup_stamp(&node.inputs[0]) {
                added_rows += node.inputs[0].size.rows.min(node.size.rows * shards / owners) - node.size.rows;
            }
            unvisited.extend(node.inputs.iter().map(|input| (input, above.through(&node.operator))));
        }
        let is_cheap = added_rows / owners * WORK_PER_LOOKUP <= MOST_ADDED_BY_LOOKUPS * top.work();
        can && (is_cheap || self.cutter.step_rows == 0.0) && top.work() >= self.cutter.step_rows
    }

    fn stamp_shards(&self, node: &mut Node) {
        if let (&Operator::Stamp(stamp), true) = (&node.operator, self.is_lookup_stamp(node)) {
            node.operator = Operator::ShardStamp(stamp);
        }
        node.inputs.iter_mut().for_each(|input| self.stamp_shards(input));
    }

    fn pieces_in(&self, top: &Node) -> HashMap<Column, usize> {
        let mut made = Vec::new();
        top.walk(&mut |node| match &node.operator {
            Operator::Stamp(stamp) => made.push(*stamp),
            Operator::Ranges(ranges) => made.push(ranges.output),
            _ => {}
        });
        made.into_iter().counts()
    }

    /// Whether its rows mean something only on the nodes that made them. What is derived from a window's pieces does so
    /// until it has met the rows that were cut in the same way.
    fn is_tied_to_nodes(&self, node: &Node) -> bool {
        let is_open = |(column, count): (Column, usize)| {
            !self.planner.lookup_stamps().contains(&column) && self.pieces.get(&column) != Some(&count)
        };
        node.operator == Operator::Pack
            || node.columns.iter().any(|column| self.pieces.contains_key(column))
            || self.pieces_in(node).into_iter().any(is_open)
    }

    fn has_room_for(&self, node: &Node) -> bool {
        node.size.bytes / self.planner.context.assignment.owners().len() as f64 <= self.cutter.room_bytes
    }

    /// Where the rows of an exchange would be kept, if a scan can take its place.
    fn place_of(&self, node: &Node) -> Option<Place> {
        let exchange = node.exchange()?;
        let place = match exchange.route {
            Route::ToNode(stamp) => Place::ByStamp(node.columns.iter().position(|&it| it == stamp)?),
            _ => {
                let (key, Exceptions { nulls_stay, hot, .. }) = node.shuffle()?;
                match by_key(&node.columns, key, *nulls_stay)? {
                    _ if self.padded.contains(&node.number) => return None,
                    Place::ByKey(parts) if *hot != Hot::None => Place::ByKeyUnlessHot(parts, hot.clone()),
                    place => place,
                }
            }
        };
        // One node would have to store a copy of all of them.
        let is_from_one = exchange.senders != Nodes::Owners && node.size.work > self.cutter.step_rows.max(1e5);
        let is_by_shard = matches!(place, Place::ByStamp(_)) && self.pieces.keys().all(|it| !node.columns.contains(it));
        let can_be_kept = !is_from_one && self.has_room_for(node) && !self.is_tied_to_nodes(&node.inputs[0]);
        (is_by_shard || can_be_kept).then_some(place)
    }

    /// Adds the steps that end with the rows of `top`.
    fn step(&mut self, mut top: Node, nodes: Nodes, end: End, above: Above, payer: usize) {
        let (can_be_divided, sink_work) = match &end {
            End::Sink(Sink::Write) => (true, WRITTEN_ROW * top.size.work),
            End::Keep(..) => (true, top.size.work),
            _ => (false, 0.0),
        };
        let (mut own_work, mut is_local) = (sink_work, true);
        let driven_nodes = top.exchange().filter(|_| top.is_first_hop()).map_or(&nodes, |hop| &hop.senders).clone();
        let driven = if top.is_first_hop() { &mut top.inputs[0] } else { &mut top };
        driven.walk_fragment(&mut |node| {
            own_work += node.size.work;
            is_local &= node.exchange().is_none_or(|it| it.route == Route::Broadcast) || self.place_of(node).is_some();
        });
        let is_long = own_work >= 2.0 * self.cutter.step_rows;
        let wants_waves = can_be_divided && is_local && is_long && driven_nodes == Nodes::Owners;
        self.cut_below(driven, above, wants_waves);

        let validator = self.planner.validator();
        let drivers = |node: &'_ Node| {
            let mut sources = Vec::new();
            let start = if node.is_first_hop() { &node.inputs[0] } else { node };
            start.walk_fragment(&mut |it| match &it.operator {
                Operator::Scan(scan) if validator.is_divided(&scan.source) => sources.push(scan.source.clone()),
                _ => {}
            });
            sources
        };
        let is_repeated = |node: &Node| wants_waves && drivers(node).is_empty();
        let (mut repeated_rows, mut unvisited) = (0.0, vec![&top]);
        while let Some(node) = unvisited.pop() {
            if is_repeated(node) { repeated_rows += BUILT_ROW * node.work() } else { unvisited.extend(&node.inputs) }
        }
        let waves = drivers(&top).pop().filter(|_| wants_waves).map(|source| Waves { source, repeated_rows });
        let (rows, mut origins) = (top.work() + sink_work, Vec::new());
        let plan = top.into_plan(&is_repeated, &mut origins);
        let mut step = Step { plan, nodes, end, origins, payer, rows, waves };
        if !validator.adds_up_by_waves(&step) {
            step.waves = None;
        }
        self.steps.push(step);
    }

    /// `wants_waves` is about the fragment that `node` is in. It then reads nothing but scans and stable broadcasts.
    fn cut_below(&mut self, node: &mut Node, above: Above, wants_waves: bool) {
        model::interrupt::poll();
        let Some(exchange) = node.exchange().cloned() else {
            let above = above.through(&node.operator);
            return node.inputs.iter_mut().for_each(|input| self.cut_below(input, above, wants_waves));
        };
        let (input, owners) = (&node.inputs[0], self.planner.context.assignment.owners().len() as f64);
        let is_worth_a_step = input.work() >= self.cutter.step_rows;
        let is_wanted = |place: &Place| is_worth_a_step || wants_waves || matches!(place, Place::ByStamp(_));
        if let Some(place) = self.place_of(node).filter(|place| !above.may_stop && is_wanted(place)) {
            let input = node.inputs.remove(0);
            *node = self.keep(input, exchange.senders, place, above, node);
            return;
        }
        let is_small = WORK_PER_KEPT_ROW * input.size.rows / owners <= input.work() || self.cutter.step_rows == 0.0;
        let mut is_unstable = false;
        input.walk(&mut |it| is_unstable |= !is_stable(&it.operator));
        let can_be_kept = !above.may_stop
            && input.kept().is_none()
            && !node.is_first_hop()
            && self.has_room_for(input)
            && !self.is_tied_to_nodes(input);
        if can_be_kept && (is_worth_a_step && is_small || wants_waves && is_unstable) {
            let input = node.inputs.remove(0);
            let scan = self.keep(input, exchange.senders, Place::Anywhere, above, node);
            node.inputs.push(Node { is_counted: false, size: Size::default(), ..scan });
            if let Operator::Exchange(exchange) = &mut node.operator {
                (exchange.senders, exchange.exceptions.holders_read) = (Nodes::Owners, false);
            }
        } else {
            self.cut_below(&mut node.inputs[0], above, false);
        }
    }

    /// Adds the steps that keep the rows of `input`, and gives the scan of them that takes the place of `like`.
    fn keep(&mut self, input: Node, nodes: Nodes, place: Place, above: Above, like: &Node) -> Node {
        let kept = self.result(&input.columns, place, above.top);
        let scan = Node::scan(kept.clone(), input.columns.iter().copied().enumerate().collect(), like);
        self.step(input, nodes, End::Keep(kept, None), above, like.number);
        scan
    }

    fn result(&mut self, columns: &[Column], place: Place, top: Option<u64>) -> Kept {
        self.cutter.results += 1;
        Kept { id: self.cutter.results, types: columns.iter().map(|it| it.ty).collect(), place, top, layers: vec![] }
    }
}

fn by_key(columns: &[Column], key: &[Column], nulls_stay: bool) -> Option<Place> {
    let part = |column| Some(vec![(columns.iter().position(|it| it == column)?, !nulls_stay)]);
    key.iter().map(part).collect::<Option<_>>().map(Place::ByKey)
}

/// Whether a shuffle of these `columns` of `kept` would move no row.
fn is_placed_by(kept: &Kept, columns: &[(usize, Column)], key: &[Column], nulls_stay: bool) -> bool {
    let Place::ByKey(parts) = &kept.place else { return false };
    let has = |(part, column): (&Vec<(usize, bool)>, &Column)| {
        part.iter().any(|&(at, nulls)| (nulls || nulls_stay) && columns.contains(&(at, *column)))
    };
    parts.len() == key.len() && parts.iter().zip(key).all(has)
}
