//! Larkspur's mix, changed so that an engine which remembers answers, plans or layouts gains only what it would for users.

use std::collections::HashSet;

use itertools::Itertools;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::{Larkspur, ad_hoc, literals::fill};
use crate::{Draw, Query, Workload, Write};

/// No text is asked twice, a fifth of the shapes never recur, the others change halfway, and loads correct older rows.
pub struct Harder(pub Larkspur);

const AD_HOC_ONE_IN: u32 = 5;

/// The queries of the first half. The second has the others, which weigh the same in each class, give or take one.
const FIRST_HALF: [&str; 10] = ["02", "05", "06", "12", "01", "08", "20", "14", "16", "22"];

/// The lookup of one order has no peer, so both halves have it.
const BOTH_HALVES: &str = "18";

/// A shape has over a thousand texts. In a run that nearly uses them up, one may be asked again.
const MOST_DRAWS: usize = 100;

/// What becomes a blank in the published queries.
const BLANKS: [(&str, &str); 17] = [
    (">= DATE '2026-01-01'", "BETWEEN DATE '{2025-11-17..2026-01-16}' AND DECEMBER"),
    (">= DATE '2026-04-01'", "BETWEEN DATE '{2026-02-15..2026-04-16}' AND DECEMBER"),
    (">= DATE '2026-07-01'", "BETWEEN DATE '{2026-05-17..2026-07-16}' AND DECEMBER"),
    (">= DATE '2026-10-01'", "BETWEEN DATE '{2026-08-17..2026-10-16}' AND DECEMBER"),
    ("<> 'cancelled'", "<> '{cancelled|open|shipped}' AND o.order_date ALL_YEARS"),
    ("'2026-11-01'", "'{2026-10-22..2026-11-11}'"),
    ("'2026-12-01'", "'{2026-11-21..2026-12-11}' AND r.kind <> '{alpha|beta|gamma|delta|omega}'"),
    ("GROUP BY c.segment, c.country", "WHERE o.order_date ALL_YEARS\nGROUP BY c.segment, c.country"),
    ("region_id * 300", "region_id * {285..315} AND o.order_date ALL_YEARS"),
    ("pages > 30", "pages > {28..32} AND o.order_date ALL_YEARS"),
    ("income > 110000", "income > {105000..115000}"),
    ("order_id = 12345", "order_id = {1..ORDERS}"),
    (
        "    GROUP BY p.brand_id",
        "    WHERE p.list_price > {0..50} AND l.ship_date <= DECEMBER\n    GROUP BY p.brand_id",
    ),
    ("stars = 1", "stars = {1..5}"),
    ("'2022-01-01'", "'{2021-09-01..2022-04-30}'"),
    ("'2026-12-21'", "'{2026-12-19..2026-12-23}'"),
    ("'2026-12-28'", "'{2026-12-26..2026-12-30}' AND o.store_id <> {1..200}"),
];

impl Larkspur {
    /// The published queries, with blanks for their literals. Each reads about as much as it did.
    pub(crate) fn analysts_shapes(&self) -> Vec<Query> {
        let orders = self.orders.to_string();
        let words = [
            ("ALL_YEARS", "BETWEEN DATE '{2024-01-01..2024-02-29}' AND DECEMBER"),
            ("DECEMBER", "DATE '{2026-12-01..2026-12-31}'"),
            ("ORDERS", &orders),
        ];
        let blanked = |sql| BLANKS.iter().chain(&words).fold(sql, |sql: String, (from, to)| sql.replace(from, to));
        self.queries(0).into_iter().map(|query| Query { sql: blanked(query.sql), ..query }).collect()
    }
}

impl Workload for Harder {
    fn schema(&self) -> &str {
        self.0.schema()
    }

    fn tables(&self) -> Vec<(&'static str, u64)> {
        self.0.tables()
    }

    fn chunk(&self, table: &str, chunk: u64) -> Vec<u8> {
        self.0.chunk(table, chunk)
    }

    /// For every hundred new orders, ten of the last quarter's are corrected, five have their lines corrected, and two are
    /// deleted. So are a few of any age. Dimensions change in the columns that queries join, filter and group by.
    fn addition(&self, number: u64) -> Vec<Write> {
        let (larkspur, d, new) = (&self.0, self.0.dice(number), self.0.orders_added(number));
        let one_in = |key: &str, count: u64| format!("{key} % {count} = {}", d.bits(count % 256) % count);
        // The newest order stays, since the loads are counted by it.
        let (since, newest) = (larkspur.orders * 11 / 12, new.end());
        let recent = |count| format!("order_id > {since} AND order_id < {newest} AND {}", one_in("order_id", count));
        let [late, purged] = [0..20, 20..25].map(|salts| salts.map(|salt| d.uniform(salt, larkspur.orders)).join(", "));
        let deleted = format!("({}) OR order_id IN ({purged})", recent(12_503));
        let segment = d.pick(30, &["consumer", "family", "student", "business", "trade"]);
        let corrections = [
            format!("UPDATE orders SET status = 'cancelled', total_amount = total_amount + 1 WHERE {}", recent(2503)),
            format!("UPDATE orders SET customer_id = {} WHERE order_id IN ({late})", d.uniform(31, larkspur.customers)),
            format!("UPDATE line_items SET quantity = quantity + 1 WHERE {}", recent(5003)),
            format!("DELETE FROM line_items WHERE {deleted}"),
            format!("DELETE FROM orders WHERE {deleted}"),
            format!("DELETE FROM returns WHERE {deleted}"),
            format!("UPDATE customers SET segment = '{segment}' WHERE {}", one_in("customer_id", 997)),
            format!(
                "UPDATE products SET list_price = list_price + 1, brand_id = {} WHERE {}",
                d.uniform(32, larkspur.brands),
                one_in("product_id", 991)
            ),
            format!("UPDATE stores SET format = 'outlet' WHERE store_id = {}", d.uniform(33, larkspur.stores)),
            format!(
                "UPDATE categories SET department_id = {} WHERE {}",
                d.uniform(34, 100),
                one_in("category_id", 599)
            ),
            format!("DELETE FROM customers WHERE {}", one_in("customer_id", 4999)),
            format!("DELETE FROM loyalty_accounts WHERE {}", one_in("customer_id", 1999)),
        ];
        let sessions = Write::Insert { table: "web_sessions", csv: larkspur.csv("web_sessions", |_| new) };
        larkspur.addition(number).into_iter().chain([sessions]).chain(corrections.map(Write::Sql)).collect()
    }

    fn count_additions(&self) -> String {
        let (orders, each) = (self.0.orders, self.0.orders_per_addition());
        format!("SELECT coalesce(max(order_id) - {orders}, 0) / {each} FROM orders WHERE order_id > {orders}")
    }

    fn queries(&self, variant: u64) -> Vec<Query> {
        let mut fresh = Fresh::new(self.0.dice(variant).bits(0));
        self.0.analysts_shapes().iter().map(|shape| fresh.query(shape)).collect()
    }

    fn draw(&self, seed: u64) -> Option<Draw> {
        let (shapes, mut fresh) = (self.0.analysts_shapes(), Fresh::new(seed));
        Some(Box::new(move |is_first_half| {
            if fresh.random.random_ratio(1, AD_HOC_ONE_IN) {
                let shape = fresh.unseen(ad_hoc::shape);
                return fresh.query(&shape);
            }
            let weight = |shape: &Query| match &shape.name[..2] {
                BOTH_HALVES => shape.weight,
                number if FIRST_HALF.contains(&number) == is_first_half => shape.weight * 2,
                _ => 0,
            };
            fresh.one_of(&shapes, weight)
        }))
    }
}

/// Makes queries whose text it has not made before.
pub struct Fresh {
    random: StdRng,
    seen: HashSet<String>,
}

impl Fresh {
    pub fn new(seed: u64) -> Self {
        Self { random: StdRng::seed_from_u64(seed), seen: HashSet::new() }
    }

    pub fn one_of(&mut self, shapes: &[Query], weight: impl Fn(&Query) -> u32) -> Query {
        let shape = shapes.choose_weighted(&mut self.random, weight).expect("some shape has a weight");
        self.query(shape)
    }

    fn query(&mut self, shape: &Query) -> Query {
        self.unseen(|random| Query { sql: fill(&shape.sql, random), ..shape.clone() })
    }

    fn unseen(&mut self, make: impl Fn(&mut StdRng) -> Query) -> Query {
        let unseen = (0..MOST_DRAWS).map(|_| make(&mut self.random)).find(|query| self.seen.insert(query.sql.clone()));
        unseen.unwrap_or_else(|| make(&mut self.random))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_text_recurs_and_the_shapes_change_halfway() {
        let mut draw = Harder(Larkspur::new(1.0, 1)).draw(1).unwrap();
        let queries: Vec<_> = (0..10_000).map(|at| draw(at < 5000)).collect();
        assert_eq!(queries.iter().duplicates_by(|query| &query.sql).map(|query| &query.name).next(), None);
        assert!((1850..2150).contains(&queries.iter().filter(|query| query.name == "ad_hoc").count()));
        let names = |half: &[Query]| half.iter().map(|query| query.name.clone()).collect::<HashSet<_>>();
        let (first, second) = (names(&queries[..5000]), names(&queries[5000..]));
        assert_eq!(first.intersection(&second).sorted().join(" "), "18_one_order ad_hoc");
        assert_eq!(first.union(&second).count(), 23);
    }
}
