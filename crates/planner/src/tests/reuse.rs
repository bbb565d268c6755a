//! What is proposed for Larkspur's queries at 69 GB on 400 nodes, and when their plans read it.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    FullName, Table, TableId, TableStats,
    derived::{Available, Changed, Definition, Lag},
};

use super::larkspur::{WORKLOAD, Warehouse};
use crate::derived::{Proposal, demands, describe, propose};

impl Warehouse {
    fn bases(&self) -> Vec<Arc<Table>> {
        self.schema.tables.values().cloned().collect()
    }

    /// For each part of a query whose dates vary.
    fn proposals(&self, text: &str) -> Vec<Vec<Proposal>> {
        let [first, second] = [text, &text.replace("1'\n", "2'\n").replace("-01'", "-02'")]
            .map(|text| demands(&self.bind(text).0, &self.context.stats));
        first.into_iter().zip(second).map(|(a, b)| propose(&[a, b], &self.bases(), &self.context)).collect()
    }

    fn add(&mut self, definition: Definition, rows: u64, changed: &[(&str, u64, u64)]) {
        let id = TableId(1000 + self.context.derived.len() as u32);
        let table = definition.table(id, FullName::public(&format!("derived_{id}"))).into();
        let of = |&(name, added, deleted)| Changed { table: self.schema.tables[name as &str].id, added, deleted };
        let lag = Lag { changed: changed.iter().map(of).collect(), ..Lag::default() };
        self.context.stats.insert(id, TableStats { rows, ..Default::default() }.into());
        self.context.derived.push(Available { definition: definition.into(), table, lag });
    }
}

fn published(number: &str) -> String {
    let paths = std::fs::read_dir(format!("{WORKLOAD}/queries")).unwrap().map(|it| it.unwrap());
    let path = paths.filter(|it| it.file_name().to_string_lossy().starts_with(number)).exactly_one().ok().unwrap();
    std::fs::read_to_string(path.path()).unwrap()
}

/// With the best proposal for the query, which lags by these changes.
fn prepared_for(text: &str, changed: &[(&str, u64, u64)]) -> Warehouse {
    let mut warehouse = Warehouse::sampled();
    let best = warehouse.proposals(text).remove(0).remove(0);
    warehouse.add(best.definition, best.rows, changed);
    warehouse
}

#[test]
fn a_small_rollup_that_is_up_to_date_answers_other_literals_from_one_shard() {
    for number in ["02", "04", "07", "12", "15", "16", "20"] {
        let text = published(number);
        let plan = prepared_for(&text, &[]).explain(&text.replace("-01'", "-17'"));
        let scans = plan.lines().filter(|line| line.contains("Scan ")).collect_vec();
        assert!(matches!(scans[..], [only] if only.contains("derived_1000") && only.contains(" 1 of ")), "{plan}");
        assert!(!plan.contains("400 ->") && plan.ends_with("Derived table derived_1000: up to date"), "{plan}");
    }
}

#[test]
fn a_literal_that_varies_becomes_a_key_and_a_costly_one_that_does_not_stays_a_condition() {
    let text = "SELECT status, sum(total_amount) FILTER (WHERE order_date > DATE '2026-01-01')
                FROM orders WHERE customer_id > 100 GROUP BY status";
    let warehouse = Warehouse::sampled();
    assert_eq!(
        describe(&warehouse.proposals(text)[0][0].definition, &warehouse.bases()),
        "SELECT orders.order_date, orders.status, count(*), sum(orders.total_amount) FROM orders \
         WHERE orders.customer_id > 100 GROUP BY 1, 2"
    );
}

#[test]
fn a_large_rollup_is_distributed_by_the_key_of_the_join_above_it_and_stays_so_with_its_difference() {
    let text = published("09");
    for changed in [&[][..], &[("orders", 100, 10)]] {
        let plan = prepared_for(&text, changed).explain(&text);
        let join = plan.lines().find(|line| line.contains("Join") && line.contains("c.customer_id")).unwrap();
        assert!(join.contains("colocated") && plan.contains("Scan derived_1000"), "{plan}");
    }
}

#[test]
fn so_is_one_that_would_fit_a_few_shards_if_that_is_cheaper() {
    let best = Warehouse::new(24, 0.55, 1.0, 64 << 20).proposals(&published("09")).remove(0).remove(0);
    assert_eq!(best.definition.layout, model::derived::Layout::Hashed(vec![0]));
}

#[test]
fn a_difference_is_read_only_while_that_is_cheaper_than_the_base_tables() {
    let text = published("03");
    let plan = prepared_for(&text, &[("orders", 2000, 30)]).explain(&text);
    assert!(plan.ends_with("with the rows changed since, at most 2.0K added to and 30 deleted from orders"), "{plan}");
    let all_changed = prepared_for(&text, &[("orders", 60_000_000, 60_000_000)]);
    assert!(all_changed.planner(&text).derived_used().is_empty());
}

#[test]
fn an_extreme_is_not_read_after_a_delete_but_the_sums_beside_it_are() {
    let text = "SELECT status, max(total_amount), count(*) FROM orders GROUP BY status";
    let reads =
        |asked, deleted| !prepared_for(text, &[("orders", 10, deleted)]).planner(asked).derived_used().is_empty();
    assert_eq!([reads(text, 0), reads(text, 1), reads("SELECT count(*) FROM orders", 1)], [true, false, true]);
}

#[test]
fn nothing_is_proposed_that_depends_on_chance_or_on_the_order_of_floats() {
    for text in [
        "SELECT status, count(*) FROM orders WHERE random() < 0.5 GROUP BY status",
        "SELECT status, sum((random() * store_id)::int) FROM orders GROUP BY status",
        "SELECT status, sum(total_amount::float8) FROM orders GROUP BY status",
        "SELECT status, string_agg(status, ',') FROM orders GROUP BY status",
    ] {
        assert!(Warehouse::sampled().proposals(text).is_empty(), "{text}");
    }
}

#[test]
fn a_copy_is_proposed_for_a_shuffle_a_broadcast_and_a_lookup_and_spares_them() {
    for (text, spared) in [
        ("SELECT customer_id, sum(total_amount::float8) FROM orders GROUP BY 1 ORDER BY 2 LIMIT 10", "Shuffle"),
        (
            "SELECT e.role, sum(o.total_amount::float8) FROM orders o JOIN employees e USING (employee_id) GROUP BY 1",
            "Broadcast",
        ),
        ("SELECT refund FROM returns WHERE order_id = 7", "400 ->"),
    ] {
        let mut warehouse = Warehouse::sampled();
        assert!(warehouse.explain(text).contains(spared), "{}", warehouse.explain(text));
        let mut planner = warehouse.planner(text);
        planner.next_stage().unwrap();
        let demand = planner.wanted_copies().pop().unwrap_or_else(|| panic!("{}", warehouse.explain(text)));
        let copy = propose(&[demand], &warehouse.bases(), &warehouse.context).remove(0);
        warehouse.add(copy.definition, copy.rows, &[]);
        assert!(!warehouse.explain(text).contains(spared), "{}", warehouse.explain(text));
    }
}

#[test]
fn the_few_rows_that_a_change_affects_reduce_the_side_that_they_are_tested_against() {
    let plan = Warehouse::sampled().explain(
        "SELECT * FROM (VALUES (1, 2), (3, 4)) v (customer, product) WHERE EXISTS (
             SELECT FROM orders JOIN line_items USING (order_id) WHERE customer_id = customer AND product_id = product)",
    );
    assert!(plan.contains("reduction"), "{plan}");
}
