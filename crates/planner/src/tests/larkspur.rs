//! Larkspur's plans at its real size, 400 nodes and 69 TB, from statistics alone.

use std::{collections::HashMap, sync::Arc};

use arrow::array::RecordBatch;
use expression::Environment;
use itertools::Itertools;
use model::{
    ColumnStats, TableColumn, TableId, TableStats, Type, Value,
    plan::{Hold, Measurement, Nodes, Operator, Profile, Route, Sink, Source, Stage},
    schema_of,
};
use sql::{MemorySchema, Parameters, Statement};

use super::context;
use crate::{Context, Goal, JoinStrategy, Planner};

pub const WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../workloads/larkspur");

pub struct Warehouse {
    pub schema: MemorySchema,
    pub context: Context,
}

impl Warehouse {
    fn real() -> Self {
        Self::new(400, 25_000.0, 1000.0, 4 << 30)
    }

    pub fn new(nodes: u32, fact_growth: f64, dimension_growth: f64, memory_bytes: u64) -> Self {
        let definitions = std::fs::read_to_string(format!("{WORKLOAD}/schema.sql")).unwrap();
        let schema = MemorySchema::new(&definitions, &Environment::default()).unwrap();
        let stats = stats(&schema, |mark| match mark {
            "f" => fact_growth,
            "d" => dimension_growth,
            _ => 1.0,
        });
        Self { schema, context: context(nodes, stats, memory_bytes) }
    }

    /// At 69 GB, with a sample of orders in which ids rise with dates, and amounts with neither.
    pub fn sampled() -> Self {
        let mut warehouse = Self::new(400, 25.0, 1.0, 32 << 20);
        let table = warehouse.schema.tables["orders"].clone();
        let column = |column: &TableColumn| {
            let value = |row: i64| match column.name.as_str() {
                "order_id" => Value::Int(row * 60_000),
                "order_date" => Value::Int(19_723 + row * 1096 / 1000),
                "total_amount" => Value::Numeric((row * 617 % 1000 * 90).into()),
                _ => Value::Null,
            };
            Value::to_array(column.ty, &(0..1000).map(value).collect_vec())
        };
        let schema = schema_of(table.columns.iter().map(|it| it.ty));
        let sample = RecordBatch::try_new(schema, table.columns.iter().map(column).collect()).unwrap();
        Arc::make_mut(warehouse.context.stats.get_mut(&table.id).unwrap()).sample = Some(sample);
        warehouse
    }

    pub fn planner(&self, text: &str) -> Planner {
        let (query, goal) = self.bind(text);
        Planner::new(query, goal, self.context.clone()).unwrap()
    }

    pub fn bind(&self, text: &str) -> (model::logical::Query, Goal) {
        let bound = sql::bind(&sql::parse(text).unwrap()[0], &self.schema, &Environment::default(), Parameters::NONE);
        match bound.unwrap().statement {
            Statement::Query { query, .. } => (query, Goal::Answer),
            Statement::Write(write) => (write.query, Goal::Write(write.table)),
            other => panic!("{other:?} needs no plan"),
        }
    }

    pub fn explain(&self, text: &str) -> String {
        self.planner(text).explain(&|node| node.to_string()).join("\n")
    }

    fn table(&self, name: &str) -> TableId {
        self.schema.tables[name].id
    }

    /// The tables whose rows a stage sends for a join, each with the route.
    fn moved(&self, stage: &Stage) -> Vec<(String, Route)> {
        let mut moved = vec![];
        for job in &stage.jobs {
            job.plan.walk(&mut |join| {
                for input in join.inputs.iter().filter(|_| matches!(join.operator, Operator::Join(_))) {
                    let Operator::Exchange(exchange) = &input.operator else { continue };
                    input.walk(&mut |below| match &below.operator {
                        Operator::Scan(scan) => {
                            let table = self
                                .schema
                                .tables
                                .values()
                                .find(|table| scan.source == Source::Table(table.id))
                                .unwrap();
                            moved.push((table.name.clone(), exchange.route.clone()));
                        }
                        Operator::Held { .. } => moved.push(("held".into(), exchange.route.clone())),
                        _ => {}
                    });
                }
            });
        }
        moved
    }

    /// The only stage of a plan that trusts its estimates.
    fn static_stage(mut self, text: &str) -> (Self, Stage) {
        self.context.settings.adaptive = false;
        let stage = self.planner(text).next_stage().unwrap().unwrap();
        (self, stage)
    }
}

fn stats(schema: &MemorySchema, growth: impl Fn(&str) -> f64) -> HashMap<TableId, Arc<TableStats>> {
    let mut tables: Vec<(&model::Table, TableStats)> = vec![];
    let number = |text: &str| text.parse::<f64>().unwrap();
    for line in include_str!("larkspur.stats").lines().filter(|line| !line.starts_with('#')) {
        match line.split_whitespace().collect_vec()[..] {
            [name, rows, mark] => {
                let rows = (number(rows) * growth(mark)) as u64;
                tables.push((&schema.tables[name], TableStats { rows, ..Default::default() }));
            }
            [_, distinct, mark, null_share, width_bytes, commonest, least, greatest] => {
                let (table, stats) = tables.last_mut().unwrap();
                let ty = table.columns[stats.columns.len()].ty;
                let value = |number: f64| match ty {
                    Type::Numeric(_) => Value::Numeric(number as i128),
                    _ => Value::Int(number as i64),
                };
                let stretch = if ty == Type::Timestamp { 1.0 } else { growth(mark) };
                let is_key = matches!(ty, Type::Integer | Type::BigInt) && number(commonest) > 0.0;
                stats.columns.push(ColumnStats {
                    null_share: number(null_share),
                    width_bytes: number(width_bytes),
                    range: (least != "-").then(|| (value(number(least)), value(number(greatest) * stretch))),
                    distinct: number(distinct) * growth(mark),
                    // Which value is the commonest is not recorded.
                    frequent: is_key.then(|| (Value::Int(-1), number(commonest))).into_iter().collect(),
                });
            }
            _ => panic!("cannot read {line}"),
        }
    }
    tables.into_iter().map(|(table, stats)| (table.id, Arc::new(stats))).collect()
}

/// Each query's name and text, in order.
fn queries() -> Vec<(String, String)> {
    let paths = std::fs::read_dir(format!("{WORKLOAD}/queries")).unwrap().map(|entry| entry.unwrap().path()).sorted();
    paths
        .map(|path| (path.file_stem().unwrap().to_str().unwrap().into(), std::fs::read_to_string(path).unwrap()))
        .collect()
}

fn query(number: usize) -> String {
    queries().remove(number - 1).1
}

/// Reports that the one result that `stage` holds has this many rows, and that its samples are too short to tell much.
fn report(planner: &mut Planner, stage: &Stage, rows: u64, complete: bool) {
    let holds = stage.jobs.iter().map(|job| if let Sink::Hold(hold) = &job.sink { hold } else { panic!("not held") });
    assert!(holds.clone().filter(|hold| !hold.is_sample).count() <= 1);
    let measurement = |hold: &Hold| Measurement {
        id: hold.id,
        complete: complete && !hold.is_sample,
        rows: if hold.is_sample { 1 } else { rows },
        memory_bytes: rows * 100,
        wire_bytes: rows * 40,
        busiest_node_rows: rows / 400,
        sketched: vec![],
        inline: None,
    };
    planner.ran(holds.map(measurement).collect(), Profile::default());
}

#[test]
fn golden_plans() {
    let warehouse = Warehouse::real();
    for (name, text) in queries() {
        insta::with_settings!({ prepend_module_to_snapshot => false, omit_expression => true }, {
            insta::assert_snapshot!(name, warehouse.explain(&text));
        });
    }
}

#[test]
fn every_query_is_valid_under_every_strategy() {
    for strategy in [JoinStrategy::Auto, JoinStrategy::Broadcast, JoinStrategy::Shuffle] {
        let mut warehouse = Warehouse::new(16, 1.0, 1.0, 32 << 20);
        (warehouse.context.settings.join_strategy, warehouse.context.settings.adaptive) = (strategy, false);
        for (name, text) in queries() {
            let stage = warehouse.planner(&text).next_stage().unwrap().unwrap();
            let is_forbidden = |route: &Route| match strategy {
                JoinStrategy::Auto | JoinStrategy::Lookup => false,
                JoinStrategy::Shuffle => *route == Route::Broadcast,
                // Only query 21 has a full join, for which no broadcast is legal.
                JoinStrategy::Broadcast => matches!(route, Route::ToShards(_)) && !name.starts_with("21"),
            };
            assert!(!warehouse.moved(&stage).iter().any(|(_, route)| is_forbidden(route)), "{name}, {strategy:?}");
        }
    }
}

#[test]
fn colocated_facts_stay_where_they_are() {
    let (warehouse, stage) = Warehouse::real().static_stage(&query(1));
    assert_eq!(warehouse.moved(&stage), []);
}

#[test]
fn returns_go_to_their_orders() {
    let (warehouse, stage) = Warehouse::real().static_stage(&query(7));
    let moved = warehouse.moved(&stage);
    assert!(moved.iter().any(|(table, route)| table == "returns" && matches!(route, Route::ToShards(_))));
    assert!(!moved.iter().any(|(table, _)| table == "orders" || table == "line_items"));
}

#[test]
fn orders_are_reshuffled_at_most_once_for_four_joins_on_the_customer() {
    let (warehouse, stage) = Warehouse::real().static_stage(&query(20));
    assert!(warehouse.moved(&stage).iter().filter(|(table, _)| table == "orders").count() <= 1);
}

const RICH_BUYERS: &str = "SELECT o.order_id, c.notes FROM orders o JOIN customers c ON c.customer_id = o.customer_id
    WHERE c.credit_limit > 19990";

#[test]
fn a_broadcast_waits_for_its_measurement_and_is_called_off_by_it() {
    let warehouse = Warehouse::real();
    let after = |rows, complete| {
        let mut planner = warehouse.planner(RICH_BUYERS);
        let first = planner.next_stage().unwrap().unwrap();
        assert_eq!(warehouse.moved(&first), []);
        report(&mut planner, &first, rows, complete);
        let mut next = planner.next_stage().unwrap().unwrap();
        if matches!(&next.jobs[0].sink, Sink::Hold(hold) if hold.is_sample) {
            report(&mut planner, &next, 0, false);
            next = planner.next_stage().unwrap().unwrap();
        }
        warehouse.moved(&next)
    };
    assert!(after(100_000, true).contains(&("held".into(), Route::Broadcast)));
    for moved in [after(250_000_000, true), after(100_000_000, false)] {
        assert!(moved.iter().any(|(table, route)| table == "orders" && *route != Route::Broadcast), "{moved:?}");
        assert!(!moved.iter().any(|(_, route)| *route == Route::Broadcast), "{moved:?}");
    }
}

#[test]
fn a_shuffle_is_called_off_when_little_survives() {
    let mut warehouse = Warehouse::real();
    warehouse.context.settings.estimate_scale = 1e6;
    assert!(!warehouse.explain(RICH_BUYERS).contains("Broadcast"));
    let mut planner = warehouse.planner(RICH_BUYERS);
    let first = planner.next_stage().unwrap().unwrap();
    report(&mut planner, &first, 1000, true);
    assert!(warehouse.moved(&planner.next_stage().unwrap().unwrap()).contains(&("held".into(), Route::Broadcast)));
}

fn nodes_in(stage: &Stage) -> usize {
    let mut fragments = stage.jobs.iter().map(|job| &job.nodes).collect_vec();
    for job in &stage.jobs {
        job.plan.walk(&mut |plan| {
            if let Operator::Exchange(exchange) = &plan.operator {
                fragments.push(&exchange.senders);
            }
        });
    }
    let listed =
        |nodes: &Nodes| if let Nodes::Listed(nodes) = nodes { nodes.clone() } else { panic!("all nodes take part") };
    fragments.into_iter().flat_map(listed).unique().count()
}

#[test]
fn one_order_is_heard_of_by_a_handful_of_nodes() {
    let mut planner = Warehouse::real().planner(&query(18));
    while let Some(stage) = planner.next_stage().unwrap() {
        assert!(nodes_in(&stage) <= 6);
        let measure = |job: &model::plan::Job| {
            let Sink::Hold(hold) = &job.sink else { return None };
            let value = |ty: Type, row: i64| match ty {
                Type::Numeric(_) => Value::Numeric(100),
                Type::Text => Value::Text("text".into()),
                _ => Value::Int(row),
            };
            let rows = (1..=2).map(|row| job.plan.columns.iter().map(|it| value(it.ty, row)).collect()).collect();
            let (id, inline) = (hold.id, Some(rows));
            Some(Measurement {
                id,
                complete: true,
                rows: 2,
                memory_bytes: 99,
                wire_bytes: 30,
                busiest_node_rows: 2,
                sketched: vec![],
                inline,
            })
        };
        planner.ran(stage.jobs.iter().filter_map(measure).collect(), Profile::default());
    }
}

#[test]
fn one_row_is_written_by_one_owner() {
    let (_, stage) = Warehouse::real().static_stage("INSERT INTO brands VALUES (7, 'seven', true)");
    assert!(matches!(&stage.jobs[0].nodes, Nodes::Listed(nodes) if nodes.len() == 1));
}

#[test]
fn a_condition_that_can_fail_raises_its_own_error_only_above_the_join() {
    use model::{Expr, Function, OnError};
    let text = "SELECT 1 FROM brands b JOIN stores s ON s.store_id = b.brand_id WHERE 100 / s.region_id > 1 AND s.region_id < 9";
    for (without, expected) in
        [("none", [vec![OnError::Restart], vec![]]), ("early_filters", [vec![OnError::Keep], vec![OnError::Raise]])]
    {
        let mut warehouse = Warehouse::real();
        warehouse.context.settings.without = without.parse().unwrap();
        let (_, stage) = warehouse.static_stage(text);
        let mut marks = [vec![], vec![]];
        stage.jobs[0].plan.walk(&mut |plan| {
            let (condition, marks) = match &plan.operator {
                Operator::Scan(scan) => (&scan.filter, &mut marks[0]),
                Operator::Filter(condition) if matches!(plan.inputs[0].operator, Operator::Join(_)) => {
                    (condition, &mut marks[1])
                }
                _ => return,
            };
            let unmarked = condition.replace(&mut |part| {
                let Expr::Call { function: Function::Tried(on_error), ty, .. } = part else { return None };
                marks.push(*on_error);
                Some(Expr::Literal(model::Value::Null, *ty))
            });
            assert!(!expression::can_fail(&unmarked));
        });
        assert_eq!(marks, expected);
    }
}

/// Each side that reduces another is read twice, so a plan that is walked as a tree can double with every join.
#[test]
fn a_chain_of_forty_reductions_is_planned() {
    let joins = (1..40).map(|at| format!(" JOIN customers c{at} ON c{at}.email = c{}.email", at - 1)).join("");
    let text = format!("SELECT count(*) FROM customers c0{joins} WHERE c0.region_id = 1");
    let mut planner = Warehouse::new(3, 1.0, 1.0, 32 << 20).planner(&text);
    assert!(planner.next_stage().unwrap().is_some() && planner.rows_per_node() > 0.0);
}

#[test]
fn rows_that_a_runtime_filter_drops_are_known_to_be_cheap() {
    let dropped_share = |join: &str, until: &str| {
        let orders = format!("(SELECT * FROM orders WHERE order_date BETWEEN '2025-01-01' AND '{until}') o");
        let text = format!("SELECT max(l.quantity + o.store_id) FROM line_items l {join} {orders} USING (order_id)");
        let mut planner = Warehouse::new(16, 4.0, 1.0, 1 << 30).planner(&text);
        planner.next_stage().unwrap();
        planner.dropped_rows_per_node() / planner.rows_per_node()
    };
    let of_three_weeks = dropped_share("JOIN", "2025-01-21");
    assert!((0.6..0.9).contains(&of_three_weeks), "{of_three_weeks}");
    assert_eq!([dropped_share("JOIN", "2026-12-31"), dropped_share("LEFT JOIN", "2025-01-21")], [0.0; 2]);
}

#[test]
fn a_large_shuffle_uses_most_nodes() {
    let (_, stage) = Warehouse::new(400, 25.0, 1.0, 32 << 20).static_stage(&query(8));
    let shuffles =
        stage.exchanges().into_iter().filter(|it| matches!(it.0.route, Route::Spread(_) | Route::ToShards(_)));
    let most = shuffles.map(|it| if let Nodes::Listed(nodes) = &it.0.receivers { nodes.len() } else { 400 }).max();
    assert!(most > Some(200), "{most:?}");
}

/// One customer has 8% of the orders. After a join with them, its email is as common as its id.
#[test]
fn a_row_that_meets_a_hot_key_is_hot_in_all_of_its_columns() {
    let side = "SELECT c.email FROM orders o JOIN customers c USING (customer_id) LIMIT 1000000000";
    let text = format!("SELECT a.email FROM ({side}) a JOIN ({side}) b USING (email)");
    let mut planner = Warehouse::new(1, 1.0, 1.0, 32 << 20).planner(&text);
    planner.next_stage().unwrap();
    assert!(planner.rows_per_node() > (0.07 * 2.4e6_f64).powi(2), "{}", planner.rows_per_node());
}

#[test]
fn on_400_nodes_a_million_keys_travel_rather_than_the_largest_fact() {
    let warehouse = Warehouse::new(400, 25.0, 1.0, 32 << 20);
    let plan = warehouse.explain(&query(16));
    assert!(plan.contains("key_buckets"), "{plan}");
}

#[test]
fn the_side_whose_keys_lie_close_together_is_built_on_though_it_is_the_larger() {
    let text = "SELECT sum(l.unit_price) FROM orders o JOIN line_items l USING (order_id)
                WHERE o.order_date >= DATE '2026-07-01' AND l.warehouse_id < 10";
    assert!(Warehouse::new(400, 25.0, 1.0, 32 << 20).explain(text).contains("(colocated, builds second) on o."));
    let plan = Warehouse::sampled().explain(text);
    assert!(plan.contains("(colocated, builds first) on o."), "{plan}");
}

#[test]
fn a_threshold_stands_only_if_it_leaves_all_rows_of_the_limit() {
    let scans_after = |rows| {
        let mut planner = Warehouse::sampled().planner("SELECT * FROM orders ORDER BY order_id DESC LIMIT 100");
        let trial = planner.next_stage().unwrap().unwrap();
        report(&mut planner, &trial, rows, true);
        let mut filters = vec![];
        planner.next_stage().unwrap().unwrap().jobs[0].plan.walk(&mut |plan| {
            filters.extend(if let Operator::Scan(scan) = &plan.operator { Some(scan.filter.clone()) } else { None });
        });
        filters
    };
    assert_eq!((scans_after(100), scans_after(99)), (vec![], vec![model::Expr::TRUE]));
}

#[test]
fn hot_keys_multiply_only_if_they_are_the_same_key() {
    let rows_per_node = |hot_reviewer| {
        let mut warehouse = Warehouse::new(1, 1.0, 1.0, 32 << 20);
        let reviews = Arc::make_mut(warehouse.context.stats.get_mut(&warehouse.table("reviews")).unwrap());
        reviews.columns[1].frequent = vec![(Value::Int(hot_reviewer), 0.1)];
        let mut planner = warehouse.planner("SELECT 1 FROM orders JOIN reviews USING (customer_id)");
        planner.next_stage().unwrap();
        planner.rows_per_node()
    };
    assert!(rows_per_node(-1) > 1e9 && rows_per_node(7) < 1e8);
}

#[test]
fn twenty_tables_are_planned_in_every_shape() {
    type Partners = fn(usize) -> Vec<usize>;
    let shapes: [(&str, Partners); 4] = [
        ("chain", |at| vec![at - 1]),
        ("star", |_| vec![0]),
        ("clique", |at| (0..at).collect()),
        ("product", |_| vec![]),
    ];
    let keys = ["order_id", "customer_id", "store_id", "employee_id", "promotion_id", "device_id", "address_id"];
    for (shape, partners) in shapes {
        let join = |at: usize| {
            let on = partners(at)
                .into_iter()
                .map(|it| format!(" AND t{it}.{} = t{at}.{}", keys[at % 7], keys[(it + 3) % 7]));
            format!(" JOIN orders t{at} ON true{}", on.collect::<String>())
        };
        let text =
            format!("SELECT t0.status, count(*) FROM orders t0{} GROUP BY 1", (1..20).map(join).collect::<String>());
        let warehouse = Warehouse::real();
        let started = std::time::Instant::now();
        assert!(warehouse.planner(&text).next_stage().unwrap().is_some());
        println!("{shape}: {:?}", started.elapsed());
    }
}
