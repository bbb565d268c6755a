//! Random queries over random tables give the same rows when planned as when evaluated as they are written.
//!
//! The tables are tiny, and the statistics and measurements are lies, so that every strategy gets its turn.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use arrow::array::RecordBatch;
use itertools::Itertools;
use model::{
    Aggregate, AggregateCall, Column, ColumnStats, Comparison, Distribution, Expr, Function, NodeId, SortKey, Table,
    TableColumn, TableId, TableStats, Type, Value,
    alarm::Reading,
    logical::{Bound, Frame, JoinKind, Logical, Names, Query, Source, Window, WindowCall, WindowFunction},
    plan::{Hold, Measurement, Operator, Plan, Profile, Route, Sink, Stage},
    schema_of,
};
use rand::prelude::*;

use super::{
    context,
    simulator::{Row, Rows, Simulator, copied_side},
};
use crate::{Context, Goal, JoinStrategy, Planner, Technique, stages::stops::MAX_STOPS};

const TABLES: u32 = 4;
const COLUMNS: usize = 3;

/// Keeps the nested loops of the simulator short.
const MAX_ROWS: usize = 150;

#[test]
fn planned_queries_give_the_rows_of_the_query_as_written() {
    let queries = std::env::var("PLANNER_QUERIES").map_or(6000, |count| count.parse().unwrap());
    let mut seen = BTreeMap::new();
    (0..queries).for_each(|seed| check(seed, false, &mut seen));
    println!("{seen:?}");
    let features = [
        "broadcast",
        "to shards",
        "spread",
        "pruned",
        "held",
        "gave up",
        "stopped",
        "superseded",
        "write",
        "padded copies",
    ]
    .map(String::from);
    for feature in features
        .into_iter()
        .chain(Technique::all().filter(|&it| it != Technique::ReplicaGroups).map(|it| it.to_string()))
    {
        assert!(seen.get(&feature).is_some_and(|&count| count >= 5), "{feature} is hardly tried: {seen:?}");
    }
}

#[test]
fn so_do_queries_that_keep_their_join_order() {
    (0..1500).for_each(|seed| check(seed, true, &mut BTreeMap::new()));
}

#[test]
fn so_do_queries_of_narrow_tables() {
    for seed in 0..2000 {
        let (mut rng, mut context, simulator) = cluster(seed);
        let is_hashed = |id: &TableId| simulator.tables[id].0.distribution != Distribution::Replicated;
        context.narrow = (0..TABLES).map(TableId).filter(|id| is_hashed(id) && rng.random_bool(0.6)).collect();
        let query = Generator::new(&mut rng, &simulator).query();
        compare((seed, rng), context, simulator, query, &mut BTreeMap::new());
    }
}

fn check(seed: u64, keeps_join_order: bool, seen: &mut BTreeMap<String, usize>) {
    let (mut rng, mut context, simulator) = cluster(seed);
    context.settings.keeps_join_order = keeps_join_order;
    let query = Generator::new(&mut rng, &simulator).query();
    compare((seed, rng), context, simulator, query, seen);
}

pub fn cluster(seed: u64) -> (StdRng, Context, Simulator) {
    let mut rng = StdRng::seed_from_u64(seed);
    let tables: HashMap<_, _> = (0..TABLES).map(|id| (TableId(id), table(&mut rng, id))).collect();
    let stats = (0..TABLES).map(TableId).filter_map(|id| Some((id, false_stats(&mut rng, &tables[&id].0)?))).collect();
    let mut context = context(*[1, 2, 3, 5, 20].choose(&mut rng).unwrap(), stats, 1 << 26);
    if seed.is_multiple_of(5) {
        context.assignment = super::assignment(context.assignment.owners().len() as u32, 3);
    }
    context.coordinator = NodeId(rng.random_range(1..4));
    context.seed = rng.random();
    context.replicated_from = context.assignment.owners().last().copied().filter(|_| context.seed.is_multiple_of(8));
    context.settings.adaptive = rng.random_bool(0.7);
    let forced = *[JoinStrategy::Broadcast, JoinStrategy::Shuffle].choose(&mut rng).unwrap();
    context.settings.join_strategy = if rng.random_bool(0.25) { forced } else { JoinStrategy::Auto };
    if seed % 4 == 1 && context.settings.is_free() {
        context.settings.join_strategy = JoinStrategy::Lookup;
    }
    // With its rivals away, even a technique that seldom wins gets its turn.
    if rng.random_bool(0.3) {
        context.settings.without = Technique::all().filter(|_| rng.random_bool(0.3)).collect();
    }
    let assignment = context.assignment.clone();
    (
        rng,
        context,
        Simulator { assignment, tables, earlier: HashMap::new(), held: HashMap::new(), sent: HashMap::new() },
    )
}

/// Runs the query's stages, whose rows must be the `expected` ones.
pub fn compare(
    (seed, mut rng): (u64, StdRng),
    context: Context,
    mut simulator: Simulator,
    (query, mut expected): (Query, Vec<Row>),
    seen: &mut BTreeMap<String, usize>,
) -> Planner {
    let assignment = context.assignment.clone();
    let target = rng.random_bool(0.15).then(|| {
        let columns = query.output.iter().map(|it| TableColumn { name: "c".into(), ty: it.ty, not_null: false });
        let distribution = distribution(&mut rng, query.output.len());
        Arc::new(Table::new(TableId(TABLES), model::FullName::public("target"), columns.collect(), distribution))
    });
    let is_ordered = !query.order.is_empty() && target.is_none();
    let mut planner = Planner::new(query.clone(), target.clone().map_or(Goal::Answer, Goal::Write), context).unwrap();
    let explain = |planner: &Planner| planner.explain(&|node| node.to_string()).join("\n");
    let first_plan = explain(&planner);
    let (mut got, mut stops) = (vec![], 0);
    while let Some(stage) = planner.next_stage().unwrap_or_else(|error| panic!("seed {seed}: {error:?}\n{first_plan}"))
    {
        if !planner.alarms().is_empty() && planner.wants_stop(&false_readings(&mut rng, &stage)) {
            stops += 1;
            assert!(stops <= MAX_STOPS, "seed {seed}");
            *seen.entry("stopped".into()).or_default() += 1;
            planner.stopped(Profile::default());
            continue;
        }
        let mut measurements = vec![];
        for job in &stage.jobs {
            note_features(&job.plan, seen);
            job.plan.walk(&mut |plan| {
                let is_dropped =
                    matches!(plan.operator, Operator::Held { id, .. } if planner.superseded().contains(&id));
                assert!(!is_dropped, "seed {seed}");
            });
            let parts = job
                .nodes
                .resolve(&assignment)
                .iter()
                .map(|&node| (node, simulator.plan(&job.plan, node).rows))
                .collect_vec();
            let all = parts.iter().flat_map(|part| part.1.clone()).collect_vec();
            if let Sink::Hold(hold) = &job.sink {
                let measurement = false_measurement(&mut rng, hold, all, is_limited(&job.plan));
                *seen.entry(if measurement.complete { "held" } else { "gave up" }.into()).or_default() += 1;
                simulator.held.extend(
                    parts.into_iter().filter(|_| measurement.complete).map(|(node, rows)| ((hold.id, node), rows)),
                );
                measurements.push(measurement);
                continue;
            }
            if let Some(target) = &target {
                *seen.entry("write".into()).or_default() += 1;
                let at_home = |(node, rows): &(NodeId, Vec<Row>)| {
                    rows.iter().all(|row| simulator.home(target, row).is_none_or(|it| it.1 == *node))
                };
                assert!(parts.iter().all(at_home), "seed {seed}");
            }
            got = all;
        }
        planner.ran(measurements, Profile::default());
        *seen.entry("superseded".into()).or_default() += planner.superseded().len();
    }
    if !is_ordered {
        got.sort();
        expected.sort();
    }
    let story = explain(&planner);
    assert!(got == expected, "seed {seed}\n{query:?}\n{story}\n{got:?}\n{expected:?}");
    let techniques = story.lines().filter_map(|line| line.strip_prefix("Techniques: "));
    techniques.flat_map(|list| list.split(", ")).for_each(|name| *seen.entry(name.into()).or_default() += 1);
    planner
}

fn note_features(plan: &Plan, seen: &mut BTreeMap<String, usize>) {
    plan.walk(&mut |plan| {
        let feature = match &plan.operator {
            Operator::Exchange(it) if it.route == Route::Broadcast => "broadcast",
            Operator::Exchange(it) if matches!(it.route, Route::ToShards(_)) => "to shards",
            Operator::Exchange(it) if matches!(it.route, Route::Spread(_)) => "spread",
            Operator::Scan(scan) if scan.splits.is_some() => "pruned",
            Operator::Join(join) if copied_side(plan, join.kind).is_some() => "padded copies",
            _ => return,
        };
        *seen.entry(feature.into()).or_default() += 1;
    });
}

fn table(rng: &mut StdRng, id: u32) -> (Arc<Table>, Vec<Row>) {
    let ty = |rng: &mut StdRng| if rng.random_bool(0.8) { Type::BigInt } else { Type::Integer };
    let columns = (0..COLUMNS).map(|at| TableColumn { name: format!("c{at}"), ty: ty(rng), not_null: false }).collect();
    let table =
        Table::new(TableId(id), model::FullName::public(&format!("t{id}")), columns, distribution(rng, COLUMNS));
    let count = if rng.random_bool(0.05) { 0 } else { rng.random_range(4..14) };
    (Arc::new(table), (0..count).map(|_| (0..COLUMNS).map(|_| value(rng)).collect()).collect())
}

fn distribution(rng: &mut StdRng, columns: usize) -> Distribution {
    match rng.random_range(0..8) {
        0 => Distribution::Replicated,
        1 if columns > 1 => Distribution::Hashed(vec![1, 0]),
        _ => Distribution::Hashed(vec![0]),
    }
}

pub fn value(rng: &mut StdRng) -> Value {
    if rng.random_bool(0.12) { Value::Null } else { Value::Int(rng.random_range(0..5)) }
}

fn magnitude(rng: &mut StdRng, most_digits: f64) -> f64 {
    10_f64.powf(rng.random_range(0.0..most_digits))
}

fn false_stats(rng: &mut StdRng, table: &Table) -> Option<Arc<TableStats>> {
    let rows = magnitude(rng, 9.0);
    let column = |_| {
        let null_share = if rng.random_bool(0.3) { 0.1 } else { 0.0 };
        let (distinct, frequent) = (magnitude(rng, 7.0).min(rows), false_frequent(rng));
        ColumnStats { distinct, null_share, frequent, width_bytes: 8.0, ..Default::default() }
    };
    let columns = (0..COLUMNS).map(column).collect();
    let types = table.columns.iter().map(|it| it.ty);
    let drawn = |ty| Value::to_array(ty, &(0..40).map(|_| value(rng)).collect_vec());
    let sample = RecordBatch::try_new(schema_of(types.clone()), types.map(drawn).collect()).ok();
    let sample = sample.filter(|_| rng.random());
    rng.random_bool(0.9).then(|| Arc::new(TableStats { rows: rows as u64, columns, sample }))
}

fn false_frequent(rng: &mut StdRng) -> Vec<(Value, f64)> {
    let count = *[0, 0, 1, 2].choose(rng).unwrap();
    (0..count).map(|rank| (Value::Int(rng.random_range(0..5)), 0.4 / f64::from(rank + 1))).collect()
}

fn false_readings(rng: &mut StdRng, stage: &Stage) -> Vec<Reading> {
    let reading = |_| Reading {
        rows: magnitude(rng, 10.0) as u64,
        nodes: 1,
        ended_nodes: rng.random_bool(0.2).into(),
        scanned_permille: rng.random_range(0..=1000),
    };
    stage.operators().iter().map(reading).collect()
}

/// It may be a trial, whose count decides the answer and so must be true.
fn is_limited(plan: &Plan) -> bool {
    matches!(plan.operator, Operator::Sort { .. } | Operator::Limit { .. })
}

fn false_measurement(rng: &mut StdRng, hold: &Hold, rows: Vec<Row>, must_count: bool) -> Measurement {
    let complete = hold.cap_bytes.is_none() || rng.random_bool(0.85);
    let is_honest = complete && (must_count || rng.random_bool(0.4));
    let count = if is_honest { rows.len() as u64 } else { magnitude(rng, 8.0) as u64 };
    let sketch = |column: &Column| {
        let frequent = if column.ty == Type::Boolean { vec![] } else { false_frequent(rng) };
        ColumnStats { distinct: magnitude(rng, 6.0), frequent, width_bytes: 8.0, ..Default::default() }
    };
    Measurement {
        id: hold.id,
        complete,
        rows: count,
        memory_bytes: count * 16,
        wire_bytes: count * 4,
        busiest_node_rows: count,
        sketched: hold.sketched.iter().map(sketch).collect(),
        inline: (is_honest && rows.len() <= hold.inline_rows as usize).then_some(rows),
    }
}

pub struct Generator<'a> {
    rng: &'a mut StdRng,
    simulator: &'a Simulator,
    names: Names,
    shared: Vec<Rows>,
    /// Makes more aggregations of joins of tables, and gives them CASEs.
    pub suits_rollups: bool,
}

impl<'a> Generator<'a> {
    pub fn new(rng: &'a mut StdRng, simulator: &'a Simulator) -> Self {
        Self { rng, simulator, names: Names::default(), shared: vec![], suits_rollups: false }
    }

    /// With its answer.
    pub fn query(mut self) -> (Query, Vec<Row>) {
        let mut shared = vec![];
        while self.rng.random_bool(0.25) {
            shared.push(self.relation(2));
            self.shared.push(self.simulator.logical(&shared[shared.len() - 1], &self.shared));
        }
        let depth = self.rng.random_range(1..if self.suits_rollups { 4 } else { 5 });
        let mut root = self.relation(depth);
        if self.rng.random_bool(0.4) || self.suits_rollups {
            root = self.aggregate(root);
        }
        if self.rng.random_bool(0.1) {
            // The top rows by one column, with another whose value follows from it, so that ties do not show.
            let key = *root.columns().choose(self.rng).unwrap();
            let copy = self.column(key.ty);
            let input = Box::new(Logical::Map { input: Box::new(root), exprs: vec![(copy, key.into())] });
            let order = vec![SortKey { column: key, descending: self.rng.random(), nulls_first: self.rng.random() }];
            let top = Logical::Limit { input, order, offset: 1, count: Some(4) };
            root = Logical::Union { inputs: vec![(top, vec![copy])], columns: vec![self.column(key.ty)] };
        }
        let output = (0..self.rng.random_range(1..5)).map(|_| *root.columns().choose(self.rng).unwrap()).collect_vec();
        let order = if self.rng.random_bool(0.3) { ascending(&output) } else { vec![] };
        let answer = self.simulator.logical(&root, &self.shared).sort(&order).project(&output).rows;
        (Query { recursions: vec![], shared, root, output, order, names: self.names }, answer)
    }

    fn relation(&mut self, depth: u32) -> Logical {
        loop {
            let relation = if depth == 0 { self.leaf() } else { self.operator(depth - 1) };
            let relation = match self.rng.random_bool(0.2) {
                true => Logical::Filter { condition: self.condition(&relation.columns()), input: Box::new(relation) },
                false => relation,
            };
            let rows = self.simulator.logical(&relation, &self.shared).rows.len();
            if rows <= MAX_ROWS && (rows > 0 || self.rng.random_bool(0.1)) {
                return relation;
            }
        }
    }

    fn leaf(&mut self) -> Logical {
        if !self.shared.is_empty() && self.rng.random_bool(0.4) {
            let index = self.rng.random_range(0..self.shared.len());
            let columns = self.shared[index].columns.clone().into_iter().map(|source| (source, self.column(source.ty)));
            return Logical::Shared { index, columns: columns.collect() };
        }
        if self.rng.random_bool(0.07) {
            let rows = (0..3).map(|_| vec![value(self.rng), value(self.rng)]).collect();
            return Logical::Values { columns: vec![self.column(Type::BigInt), self.column(Type::BigInt)], rows };
        }
        let table = TableId(self.rng.random_range(0..TABLES));
        self.scan(table)
    }

    fn operator(&mut self, depth: u32) -> Logical {
        let left_depth = if self.suits_rollups { self.rng.random_range(0..=depth) } else { depth };
        let input = Box::new(self.relation(left_depth));
        let columns = input.columns();
        match self.rng.random_range(0..if self.suits_rollups { 50 } else { 18 }) {
            0 => self.aggregate(*input),
            1 => Logical::Map { exprs: vec![(self.column(Type::BigInt), self.number(&columns))], input },
            2 => {
                let count = self.rng.random_bool(0.8).then(|| self.rng.random_range(1..9));
                Logical::Limit { input, order: ascending(&columns), offset: self.rng.random_range(0..2), count }
            }
            3 => {
                let frame = Frame { start: Bound::Unbounded, end: Bound::Unbounded };
                let function = WindowFunction::Aggregate(Aggregate::Count);
                let mut calls = vec![WindowCall { function, args: vec![], frame, output: self.column(Type::BigInt) }];
                // Rows that tie in all columns may take each other's numbers.
                let order = if columns.len().is_multiple_of(2) { ascending(&columns) } else { vec![] };
                if !order.is_empty() {
                    let (function, output) = (WindowFunction::RowNumber, self.column(Type::BigInt));
                    calls.push(WindowCall { function, args: vec![], frame, output });
                }
                let window = Window { partition: self.keys(&columns), peer_keys: order.len(), order, calls };
                Logical::Window { input, window }
            }
            4 => {
                let inputs = [*input, self.relation(depth)].map(|input| {
                    let exprs =
                        (0..2).map(|_| (self.column(Type::BigInt), self.number(&input.columns()))).collect_vec();
                    let own = exprs.iter().map(|it| it.0).collect();
                    (Logical::Map { input: Box::new(input), exprs }, own)
                });
                Logical::Union {
                    inputs: inputs.into(),
                    columns: vec![self.column(Type::BigInt), self.column(Type::BigInt)],
                }
            }
            5 => self.join_groups(input),
            6 => self.join_twice(input),
            _ => self.join(input, depth),
        }
    }

    fn scan(&mut self, table: TableId) -> Logical {
        let table = self.simulator.tables[&table].0.clone();
        let columns = table.columns.iter().enumerate().map(|(at, column)| (at, self.column(column.ty))).collect();
        Logical::Scan { alias: table.name.clone(), source: Source::Table(table), columns }
    }

    /// As a correlated subquery with an aggregate does.
    fn join_groups(&mut self, left: Box<Logical>) -> Logical {
        let input = Box::new(self.leaf());
        let (key, output) = (self.column(Type::BigInt), self.column(Type::BigInt));
        let input = Box::new(Logical::Map { exprs: vec![(key, self.number(&input.columns()[1..]))], input });
        let calls = vec![AggregateCall { function: Aggregate::Count, args: vec![], order: vec![], output }];
        let comparison = *[Comparison::Equal, Comparison::Equal, Comparison::NotDistinct].choose(self.rng).unwrap();
        let on = self.number(&left.columns()).compare(comparison, key.into());
        let kind = *[JoinKind::Inner, JoinKind::Left, JoinKind::Anti, JoinKind::Full].choose(self.rng).unwrap();
        Logical::Join { kind, left, right: Box::new(Logical::Aggregate { input, keys: vec![key], calls }), on }
    }

    /// One table in two roles.
    fn join_twice(&mut self, mut left: Box<Logical>) -> Logical {
        let (table, columns) = (TableId(self.rng.random_range(0..TABLES)), left.columns());
        let mut roles = vec![];
        for _ in 0..2 {
            let right = Box::new(self.scan(table));
            roles.push(self.number(&right.columns()[1..2]));
            let on = self.number(&columns).compare(Comparison::Equal, self.number(&right.columns()[..1]));
            let kind = *[JoinKind::Inner, JoinKind::Left].choose(self.rng).unwrap();
            left = Box::new(Logical::Join { kind, left, right, on });
        }
        let sum = Expr::call(Function::Add, roles, Type::BigInt);
        Logical::Map { input: left, exprs: vec![(self.column(Type::BigInt), sum)] }
    }

    fn join(&mut self, left: Box<Logical>, most_depth: u32) -> Logical {
        use JoinKind::*;
        let depth = self.rng.random_range(0..=most_depth.min(2));
        let right = Box::new(self.relation(depth));
        let mark = Mark(self.column(Type::Boolean));
        let kind = *[Inner, Inner, Inner, Inner, Left, Left, Full, Semi, Anti, mark].choose(self.rng).unwrap();
        let mut on = vec![];
        for _ in 0..*[0, 1, 1, 1, 1, 1, 2, 2].choose(self.rng).unwrap() {
            let comparison = if self.rng.random_bool(0.15) { Comparison::NotDistinct } else { Comparison::Equal };
            on.push(self.number(&left.columns()).compare(comparison, self.number(&right.columns())));
        }
        if self.rng.random_bool(0.25) {
            on.push(self.condition(&[left.columns(), right.columns()].concat()));
        }
        Logical::Join { kind, left, right, on: Expr::all(on) }
    }

    fn aggregate(&mut self, input: Logical) -> Logical {
        use Aggregate::*;
        let (keys, mut argument) = (self.keys(&input.columns()), self.column(Type::BigInt));
        let mut exprs = vec![(argument, self.number(&input.columns()))];
        let mut call = |at| {
            if at > 0 && !self.suits_rollups && self.rng.random() {
                argument = self.column(Type::BigInt);
                exprs.push((argument, self.number(&input.columns())));
            }
            let function = *[Count, Sum, Min, Max].choose(self.rng).unwrap();
            let args = if function == Count && self.rng.random() { vec![] } else { vec![argument] };
            AggregateCall { function, args, order: vec![], output: self.column(Type::BigInt) }
        };
        let calls = (0..2 - keys.len() % 3).map(&mut call).collect();
        Logical::Aggregate { input: Box::new(Logical::Map { input: Box::new(input), exprs }), keys, calls }
    }

    fn keys(&mut self, columns: &[Column]) -> Vec<Column> {
        (0..self.rng.random_range(0..3)).map(|_| *columns.choose(self.rng).unwrap()).unique().collect()
    }

    fn condition(&mut self, columns: &[Column]) -> Expr {
        let boolean = |function, args: Vec<Expr>| Expr::call(function, args, Type::Boolean);
        let mark = columns.iter().find(|column| column.ty == Type::Boolean);
        let (number, literal) = (self.number(columns), self.literal());
        match self.rng.random_range(0..12) {
            0 => boolean(Function::IsNull, vec![number]),
            1 | 2 => boolean(Function::Not, vec![self.condition(columns)]),
            3 => boolean(Function::Or, vec![self.condition(columns), self.condition(columns)]),
            4 => boolean(Function::And, vec![self.condition(columns), self.condition(columns)]),
            5 => boolean(Function::In, vec![number, literal, self.literal()]),
            6 => number.compare(Comparison::Equal, self.number(columns)),
            7 => number.compare(Comparison::LessOrEqual, self.number(columns)),
            8 | 9 if let Some(&mark) = mark => mark.into(),
            8 => number.compare(Comparison::Greater, literal),
            _ => number.compare(Comparison::Equal, literal),
        }
    }

    /// Most often a table's first column, which is most often its distribution key.
    fn number(&mut self, columns: &[Column]) -> Expr {
        let numbers = columns.iter().filter(|column| column.ty != Type::Boolean).collect_vec();
        let step = if self.rng.random() { COLUMNS } else { 1 };
        let Some(&&column) = numbers.iter().step_by(step).choose(self.rng) else { return self.literal() };
        let number = match column.ty {
            Type::BigInt => column.into(),
            _ => Expr::call(Function::Cast, [column.into()], Type::BigInt),
        };
        match self.rng.random_range(0..20) {
            0 => Expr::call(Function::Add, [number, self.literal()], Type::BigInt),
            1 => Expr::call(Function::Coalesce, [number, self.number(columns)], Type::BigInt),
            2 | 3 if self.suits_rollups => {
                Expr::call(Function::Case, [self.condition(columns), number, self.literal()], Type::BigInt)
            }
            // The planner cannot tell that it never fails.
            4 => {
                let [one, four] = [1, 4].map(|value| Expr::Literal(Value::Int(value), Type::BigInt));
                let divisor = Expr::call(Function::Add, [number, one], Type::BigInt);
                Expr::call(Function::Divide, [four, divisor], Type::BigInt)
            }
            _ => number,
        }
    }

    fn literal(&mut self) -> Expr {
        Expr::Literal(value(self.rng), Type::BigInt)
    }

    fn column(&mut self, ty: Type) -> Column {
        let name = format!("c{}", self.names.column("", ty).id.0 + 1);
        self.names.column(name, ty)
    }
}

fn ascending(columns: &[Column]) -> Vec<SortKey> {
    columns.iter().map(|&column| SortKey { column, descending: false, nulls_first: true }).collect()
}
