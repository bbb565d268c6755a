//! Plans as text for an analyst: what moves, from where to where, and why the plan changed.

use std::time::Duration;

use itertools::Itertools;
use model::{
    AggregateCall, Column, Expr, NodeId, SortKey,
    logical::{JoinKind, Names},
    plan::{ChangedRows, Changes, Hot, Join, Measurement, Operator, OperatorProfile, Route, Side, Source},
};

use crate::{
    Context, Technique, Techniques,
    report::{finish, hindsight},
    search::{
        candidate::{Candidate, Checkpoint, Origin, Step},
        partitioning::{Partitioning, Place},
    },
    stages::Round,
};

/// A longer expression, such as a list of keys, is cut short.
const MAX_EXPR_CHARS: usize = 160;

/// A join of more tables than this goes by their number.
const MAX_TABLES: usize = 3;

pub struct Explainer<'a> {
    names: &'a Names,
    context: &'a Context,
    node_name: &'a dyn Fn(NodeId) -> String,
    /// Those that have been shown.
    techniques: Techniques,
    lines: Vec<String>,
    /// The shared results that have been shown.
    shown: Vec<Origin>,
    expected_bytes: f64,
    /// Below a fetch, a plan's nodes stand for shards.
    has_fetched: bool,
}

impl<'a> Explainer<'a> {
    pub fn new(
        names: &'a Names,
        context: &'a Context,
        node_name: &'a dyn Fn(NodeId) -> String,
        techniques: Techniques,
    ) -> Self {
        Self {
            names,
            context,
            node_name,
            techniques,
            lines: vec![],
            shown: vec![],
            expected_bytes: 0.0,
            has_fetched: false,
        }
    }

    pub fn expected(mut self, plan: &Candidate) -> Vec<String> {
        self.tree(plan, 0, plan.nodes(), &mut [].iter());
        self.name_techniques();
        self.lines.push(format!("Expected to move {}", bytes(self.expected_bytes)));
        self.lines
    }

    pub fn analyzed(mut self, rounds: &[Round]) -> Vec<String> {
        for (at, round) in rounds.iter().enumerate() {
            let profile = &round.profile;
            let spill = if profile.spilled_bytes > 0 {
                format!(", spilled {}", bytes(profile.spilled_bytes as f64))
            } else {
                String::new()
            };
            let (millis, control) = (profile.elapsed.as_secs_f64() * 1e3, bytes(profile.control_bytes as f64));
            self.lines.push(format!(
                "Stage {}: {millis:.1} ms, CPU {}, {control} of plans and reports{spill}",
                at + 1,
                time(profile.cpu())
            ));
            let mut actual = profile.operators.iter();
            for pending in &round.holds {
                let measurement = round.measurements.iter().find(|it| it.id == pending.hold.id);
                let (expected, found) = (count(pending.candidate.rows()), measurement.map_or("stopped".into(), found));
                self.lines.push(format!("  Hold #{}: expected {expected} rows, {found}", pending.hold.id));
                if let Origin::Trial { .. } = pending.checkpoint.origin {
                    self.techniques = self.techniques.with(Technique::Thresholds);
                }
                self.tree(&pending.candidate, 2, self.holders(&pending.candidate), &mut actual);
            }
            for sample in round.samples.iter().filter(|_| round.stop.is_none()) {
                let rows = round.measurements.iter().find(|it| it.id == sample.hold.id).map_or(0, |it| it.rows);
                let (shards, name) = (sample.shards.len(), tables(&sample.candidate));
                let (expected, found) = (count(sample.candidate.rows()), count(rows as f64 * sample.one_in));
                self.lines.push(format!(
                    "  Sample {shards} shards of {name}: expected {expected} rows in all, found about {found}"
                ));
                self.techniques = self.techniques.with(Technique::Sampling);
            }
            if round.is_last() {
                self.tree(&round.plan, 1, round.plan.nodes(), &mut actual);
            }
            self.lines.extend(profile.finishes.iter().map(|it| finish::line(it, self.node_name)));
            self.lines.extend(self.stop(round).map(|cause| format!("  Stopped: {cause}")));
            if let Some(next) = rounds.get(at + 1) {
                self.changes(round, next);
            }
        }
        let rows: u64 = rounds.iter().flat_map(|round| &round.profile.operators).map(|it| it.wire_bytes).sum();
        let control: u64 = rounds.iter().map(|round| round.profile.control_bytes).sum();
        let [total, rows, control] = [rows + control, rows, control].map(|it| bytes(it as f64));
        self.name_techniques();
        self.lines.push(format!("Moved {total}: {rows} of rows, {control} of plans and reports"));
        self.lines
    }

    fn name_techniques(&mut self) {
        if !self.techniques.is_empty() {
            self.lines.push(format!("Techniques: {}", self.techniques));
        }
    }

    pub fn most_nodes(&self) -> f64 {
        self.context.assignment.owners().len().max(1) as f64
    }

    pub fn holders(&self, held: &Candidate) -> f64 {
        if held.partitioning.is_replicated() { self.context.assignment.owners().len() as f64 } else { held.nodes() }
    }

    /// Why a stage was stopped, if it was.
    pub fn stop(&self, round: &Round) -> Option<String> {
        let Some((step, rows)) = &round.stop.as_ref()?.cause else { return Some("at random".into()) };
        let (title, expected) = (self.title(step, step.nodes()), count(step.rows()));
        Some(format!("{title} was heading for {} rows, and {expected} were expected", count(*rows)))
    }

    /// How the plan for the rest of the query differs after a stage's measurements.
    pub fn change(&self, round: &Round, next: &Round) -> Option<String> {
        let held = round.holds.iter().filter(|_| round.stop.is_none());
        let done = held.flat_map(|pending| self.moves(&pending.candidate)).collect_vec();
        let (before, after) = (self.moves(&round.plan), self.moves(&next.plan));
        let dropped = before.iter().filter(|it| !after.contains(it) && !done.contains(it)).join("; ");
        let added = after.iter().filter(|it| !before.contains(it)).join("; ");
        match (dropped.is_empty(), added.is_empty()) {
            (true, true) => None,
            (true, false) => Some(format!("will also {added}")),
            (false, true) => Some(format!("no need to {dropped}")),
            (false, false) => Some(format!("will {added}, and not {dropped}")),
        }
    }

    fn changes(&mut self, round: &Round, next: &Round) {
        let change = self.change(round, next);
        self.lines.push(format!("  Planned again: {}", change.as_deref().unwrap_or("no change")));
        let (kept, new) = (hindsight::bytes_if_kept(round), hindsight::expected_bytes(&next.plan));
        if change.is_some() && kept > new {
            let bound = if round.measurements.iter().all(|it| it.complete) { "about" } else { "at least" };
            let [saved, kept, new] = [kept - new, kept, new].map(bytes);
            self.lines.push(format!("  This saves {bound} {saved}: the old plan would move {kept}, the new one {new}"));
        }
    }

    /// What a plan moves for its joins.
    fn moves(&self, plan: &Candidate) -> Vec<String> {
        let mut moves = vec![];
        plan.walk(&mut |candidate| {
            if let Some(Technique::Reduction | Technique::PassedKeys) = candidate.technique {
                let [rows, keys] = [0, 1].map(|at| briefly(&tables(&candidate.inputs[at])));
                return moves.push(format!("reduce {rows} by the keys of {keys}"));
            }
            let inputs = candidate.inputs.iter().filter(|_| matches!(candidate.step, Step::Join(..)));
            for input in inputs.filter_map(|it| it.arrival()) {
                moves.extend(match &input.step {
                    Step::Exchange(Route::Gather, ..) => Some(format!("gather {}", briefly(&tables(input)))),
                    Step::Exchange(Route::Broadcast, ..) => Some(format!("broadcast {}", briefly(&tables(input)))),
                    Step::Exchange(Route::ToNode(_), ..) => Some(format!("fetch {}", briefly(&tables(input)))),
                    Step::Exchange(Route::ToShards(key) | Route::Spread(key), exceptions, _) => {
                        let except = if let Hot::Stay(_) = exceptions.hot { " except its hot keys" } else { "" };
                        Some(format!("shuffle {} by {}{except}", briefly(&tables(input)), self.columns(key)))
                    }
                    _ => None,
                });
            }
        });
        moves.into_iter().unique().collect()
    }

    /// Shows a candidate whose fragment runs on `nodes` nodes.
    fn tree(&mut self, plan: &Candidate, depth: usize, nodes: f64, actual: &mut std::slice::Iter<OperatorProfile>) {
        let indent = "  ".repeat(depth);
        let (mut below, mut figures) = (nodes, format!("{} rows", count(plan.rows())));
        self.techniques = plan.technique.into_iter().fold(self.techniques, Techniques::with);
        match &plan.step {
            Step::Checkpoint(checkpoint) => {
                let first = !self.shown.contains(&checkpoint.origin);
                self.shown.push(checkpoint.origin);
                let input = &plan.inputs[0];
                if !first {
                    return self.lines.push(format!("{indent}Read again: {}", briefly(&tables(input))));
                }
                self.lines.push(format!("{indent}{}", self.title(plan, nodes)));
                return self.tree(input, depth + 1, self.holders(input), actual);
            }
            Step::Exchange(.., wire_bytes) => {
                below = plan.inputs[0].nodes();
                self.has_fetched |= plan.is_fetch();
                self.expected_bytes += wire_bytes;
                figures += &format!(", {}", bytes(*wire_bytes));
            }
            _ => {}
        }
        let title = self.title(plan, nodes);
        if let Some(actual) = actual.next() {
            let mut real = format!("{} rows", count(actual.rows as f64));
            if matches!(plan.step, Step::Exchange(..)) {
                real += &format!(", {}", bytes(actual.wire_bytes as f64));
            }
            if nodes > 1.0 && actual.rows > 0 {
                real +=
                    &format!(", most on {}: {}", (self.node_name)(actual.busiest.0), count(actual.busiest.1 as f64));
            }
            real += &format!("; CPU {}", time(actual.cpu));
            if let Some((node, cpu)) = actual.slowest.filter(|_| nodes.max(below) > 1.0) {
                real += &format!(", slowest {} with {}", (self.node_name)(node), time(cpu));
            }
            figures =
                format!("expected {figures}; actual {real}; done at {}", time(Duration::from_micros(actual.micros)));
        }
        // An operator that leaves its rows where they were says nothing new.
        let is_fetched = matches!(plan.step, Step::Exchange(Route::ToNode(_), ..));
        let is_news = !(is_fetched || matches!(plan.step, Step::Local(_))) || plan.inputs.len() > 1;
        let place = if is_news { format!("  [{}]", self.partitioning(&plan.partitioning)) } else { String::new() };
        self.lines.push(format!("{indent}{title}  ({figures}){place}"));
        plan.inputs.iter().for_each(|input| self.tree(input, depth + 1, below, actual));
    }

    /// One step, in a fragment that runs on `nodes` nodes.
    pub fn title(&self, plan: &Candidate, nodes: f64) -> String {
        match &plan.step {
            Step::Checkpoint(Checkpoint { origin: Origin::Turn { .. }, .. }) => {
                "Hold and count, then plan the next side of the UNION ALL if these are too few".into()
            }
            Step::Checkpoint(Checkpoint { origin: Origin::Trial { rows, .. }, .. }) => {
                format!("Try with a threshold, and start again without it unless that finds {rows} rows")
            }
            Step::Checkpoint(_) => "Hold and measure, then plan the rest again".into(),
            Step::Source(operator, name) => self.source(operator, name),
            Step::Local(operator) => self.operator(operator),
            Step::Join(join, build, _) => self.join(plan, join, *build),
            Step::Exchange(..) if plan.is_fetch() => match plan.inputs[0].nodes() {
                1.0 => "Fetch from 1 shard".into(),
                shards => format!("Fetch from up to {shards} shards"),
            },
            Step::Exchange(route, exceptions, _) => {
                let kind = match route {
                    Route::Gather => "Gather".into(),
                    Route::Broadcast => "Broadcast".into(),
                    Route::ToShards(key) => format!("Shuffle to the shards of {}", self.columns(key)),
                    Route::Spread(key) => format!("Shuffle by {}", self.columns(key)),
                    Route::ToNode(_) => "Send to the node that asked".into(),
                    Route::ToRange(_) => "Shuffle by ranges".into(),
                };
                let hot = match &exceptions.hot {
                    Hot::None => String::new(),
                    Hot::Stay(keys) => format!(", {} hot keys stay", keys.len()),
                    Hot::Copied(keys) => format!(", {} hot keys go to all", keys.len()),
                };
                let nulls = if exceptions.nulls_stay { ", NULLs stay" } else { "" };
                let holders = if exceptions.holders_read { ", those with a replica read it themselves" } else { "" };
                format!(
                    "{kind}: {} -> {nodes} {}{hot}{nulls}{holders}",
                    plan.inputs[0].nodes(),
                    if nodes == 1.0 { "node" } else { "nodes" }
                )
            }
        }
    }

    fn source(&self, operator: &Operator, name: &str) -> String {
        match operator {
            Operator::Scan(scan) => {
                let all = scan.source.splits(&self.context.assignment).len();
                let shards = scan.splits.as_ref().map(|shards| format!(", {} of {all} shards", shards.len()));
                let filter = (scan.filter != Expr::TRUE).then(|| format!(" where {}", self.expr(&scan.filter)));
                let rows = match scan.source {
                    Source::Changes(_, Changes { rows: ChangedRows::Added, .. }) => "the added rows of ",
                    Source::Changes(_, Changes { rows: ChangedRows::Own(_), .. }) => "the own rows of ",
                    Source::Changes(_, Changes { rows: ChangedRows::Deleted, .. }) => "the deleted rows of ",
                    Source::Changes(_, Changes { rows: ChangedRows::Earlier, .. }) => "the earlier version of ",
                    Source::Whole(_) => "all of narrow ",
                    Source::Table(_) | Source::Files(_) | Source::Kept(_) => "",
                };
                format!("Scan {rows}{name}{}{}", filter.unwrap_or_default(), shards.unwrap_or_default())
            }
            Operator::Held { id, .. } => format!("Held #{id}: {}", briefly(name)),
            Operator::Series(series) => format!("Series from {} to {}", series.start, series.stop),
            Operator::Input => "Rows from the client".into(),
            _ if name == "values" => "Values".into(),
            _ => format!("Values of {}", briefly(name)),
        }
    }

    fn operator(&self, operator: &Operator) -> String {
        let clause = |word: &str, text: String| if text.is_empty() { text } else { format!(" {word} {text}") };
        match operator {
            Operator::Filter(condition) => format!("Filter {}", self.expr(condition)),
            Operator::Unnest(it) => {
                format!("Unnest {}", it.reads().iter().map(|&set| self.expr(&set.into())).join(", "))
            }
            Operator::Stamp(_) => "Stamp with the node".into(),
            Operator::Map(exprs) if exprs.is_empty() => "Choose columns".into(),
            Operator::Map(exprs) => format!("Compute {}", exprs.iter().map(|(_, expr)| self.expr(expr)).join(", ")),
            Operator::Aggregate(it) => {
                let title = match (it.partial, it.calls.is_empty()) {
                    (true, true) => "Partial distinct",
                    (false, true) => "Distinct",
                    (true, false) => "Partial aggregate",
                    (false, false) => "Aggregate",
                };
                let calls =
                    it.calls.iter().map(|call: &AggregateCall| format!(" {}", self.names.of(call.output))).join(",");
                format!("{title}{calls}{}", clause("by", self.columns(&it.keys)))
            }
            Operator::TopOfEach(it) => {
                let partition = clause("of each", self.columns(&it.partition));
                format!("Partial top {} by {}{partition}", it.count, self.order(&it.order))
            }
            Operator::FirstOfEach(it) => {
                format!("First row{} of each {}", clause("by", self.order(&it.order)), self.columns(&it.partition))
            }
            Operator::Ranges(it) => format!("Cut into {} ranges of {}", it.nodes.len(), self.order(&it.order)),
            Operator::Pack => "Pack into frames".into(),
            Operator::Unpack => "Unpack".into(),
            Operator::Window(it) => {
                let calls = it.calls.iter().map(|call| self.names.of(call.output)).join(", ");
                let partition = clause("partitioned by", self.columns(&it.partition));
                format!("Window {calls}{partition}{}", clause("ordered by", self.order(&it.order)))
            }
            Operator::Sort { order, count: Some(count) } => format!("Top {count} by {}", self.order(order)),
            Operator::Sort { order, count: None } => format!("Sort by {}", self.order(order)),
            Operator::Limit { offset, count } => {
                let offset = if *offset > 0 { format!(" offset {offset}") } else { String::new() };
                format!("Limit {}{offset}", count.map_or("all".into(), |count| count.to_string()))
            }
            _ => "Union all".into(),
        }
    }

    fn join(&self, plan: &Candidate, join: &Join, build: Side) -> String {
        let kind = match join.kind {
            JoinKind::Inner => "Join",
            JoinKind::Left => "Left join",
            JoinKind::Full => "Full join",
            JoinKind::Semi => "Semi join",
            JoinKind::Anti => "Anti join",
            JoinKind::Mark(_) => "Mark join",
        };
        let routes = plan
            .inputs
            .iter()
            .filter_map(|it| if let Step::Exchange(route, ..) = &it.arrival()?.step { Some(route) } else { None });
        let strategy = match routes.collect_vec()[..] {
            _ if plan.inputs[usize::from(build == Side::Left)].is_fetch() => "by key",
            [Route::Broadcast] => "broadcast",
            [Route::ToNode(_)] => "lookup",
            [Route::Gather, ..] => "gathered",
            [_] => "shuffle one side",
            [_, _] => "shuffle both sides",
            _ if plan.inputs.iter().any(|input| input.partitioning.is_replicated()) => "replicated",
            _ => "colocated",
        };
        let keys = join.keys.iter().map(|key| {
            let sign = if key.nulls_match { "is not distinct from" } else { "=" };
            format!("{} {sign} {}", self.names.of(key.left), self.names.of(key.right))
        });
        let on = keys.chain((join.residual != Expr::TRUE).then(|| self.expr(&join.residual))).join(" and ");
        let searches = self.searches(join, &plan.inputs[usize::from(build == Side::Right)]);
        let build = if build == Side::Left { "first" } else { "second" };
        format!("{kind} ({strategy}, builds {build}{searches}) on {}", if on.is_empty() { "true" } else { &on })
    }

    /// What the join indexes the rows of its table by, beside its keys.
    fn searches(&self, join: &Join, table: &Candidate) -> String {
        let paths = expression::access_paths(&join.residual, &|column| table.estimate.has(column));
        let indexed = |path: &expression::AccessPath| {
            path.keys.iter().chain(&path.bounds).map(|link| self.expr(&link.build)).unique().join(" and ")
        };
        let indexed = paths.iter().map(indexed).filter(|it| !it.is_empty()).unique().join(" or ");
        let nearest = join.nearest.map(|it| {
            let ties = if it.with_ties { " with ties" } else { "" };
            format!(", nearest {}{ties} by {}", it.count, self.order(&[it.order]))
        });
        if indexed.is_empty() { indexed } else { format!(", searches {indexed}{}", nearest.unwrap_or_default()) }
    }

    fn partitioning(&self, partitioning: &Partitioning) -> String {
        let nodes = partitioning.nodes().len();
        let few = if self.has_fetched || nodes == self.context.assignment.owners().len() {
            String::new()
        } else {
            format!(", {nodes} nodes")
        };
        let part = |part| {
            let columns = partitioning.key.iter().filter(|it| it.part == part);
            columns
                .map(|it| format!("{}{}", self.names.of(it.column), if it.padded { " unless null" } else { "" }))
                .join(" = ")
        };
        match partitioning.place {
            Place::Anywhere => "replicated".into(),
            _ if nodes == 1 => "single".into(),
            _ if partitioning.key.is_empty() => format!("scattered{few}"),
            _ => format!("hashed on {}{few}", (0..partitioning.parts()).map(part).join(", ")),
        }
    }

    fn expr(&self, expr: &Expr) -> String {
        let text = expression::display(expr, self.names);
        match text.char_indices().nth(MAX_EXPR_CHARS) {
            Some((end, _)) => format!("{} ...", &text[..end]),
            None => text,
        }
    }

    fn columns(&self, columns: &[Column]) -> String {
        columns.iter().map(|&column| self.names.of(column)).join(", ")
    }

    fn order(&self, order: &[SortKey]) -> String {
        order
            .iter()
            .map(|key| format!("{}{}", self.names.of(key.column), if key.descending { " desc" } else { "" }))
            .join(", ")
    }
}

/// The tables that a plan's rows come from, as its name.
pub fn tables(plan: &Candidate) -> String {
    fn collect<'a>(plan: &'a Candidate, names: &mut Vec<&'a str>) {
        match &plan.step {
            Step::Source(_, name) => names.extend(name.split(" + ")),
            Step::Join(join, ..) if join.kind == JoinKind::Semi => collect(&plan.inputs[0], names),
            Step::Exchange(Route::ToNode(_), ..) if let [_, asked] = &plan.inputs[0].inputs[..] => {
                collect(asked, names)
            }
            _ => plan.inputs.iter().for_each(|input| collect(input, names)),
        }
    }
    let mut names = vec![];
    collect(plan, &mut names);
    names.into_iter().sorted().dedup().join(" + ")
}

fn briefly(tables: &str) -> String {
    match tables.split(" + ").count() {
        ..=MAX_TABLES => tables.into(),
        all => format!("the join of {all} tables"),
    }
}

fn found(measurement: &Measurement) -> String {
    let (rows, size) = (count(measurement.rows as f64), bytes(measurement.wire_bytes as f64));
    match measurement.complete {
        true => format!("measured {rows} rows, {size} on the wire"),
        false => format!("gave up after {rows} rows"),
    }
}

pub fn time(time: Duration) -> String {
    format!("{:.1} ms", time.as_secs_f64() * 1e3)
}

pub fn count(rows: f64) -> String {
    scaled(rows, ["", "K", "M", "G", "T"])
}

fn bytes(bytes: f64) -> String {
    scaled(bytes, [" B", " KB", " MB", " GB", " TB"])
}

fn scaled(mut value: f64, units: [&str; 5]) -> String {
    let mut unit = 0;
    while value >= 999.5 && unit + 1 < units.len() {
        (value, unit) = (value / 1e3, unit + 1);
    }
    format!("{value:.*}{}", usize::from(unit > 0 && value < 99.95), units[unit])
}
