//! Larkspur as a shop that is open: small transactions, the dashboards' joins, and queries that show what a snapshot holds.

use std::{collections::BTreeSet, ops::RangeInclusive};

use anyhow::{Context, Result};
use itertools::Itertools;
use rand::{Rng, rngs::StdRng};

use super::{Larkspur, literals::fill, tables::RESELLER};
use crate::{
    Query, Rows, Write,
    dice::{DAYS, Dice, day},
    live::{Live, Transaction, by_count, shapes},
};

const ORDERS_EACH: u64 = 10;
const RETURNS_EACH: u64 = 2;

/// A transaction ships this many orders of the one that it follows, and as many of those that were loaded.
const SHIPPED_EACH: usize = 3;

/// A transaction has seven statements, which change about 65 rows of five tables.
impl Live for Larkspur {
    fn dashboards(&self) -> Vec<Query> {
        shapes(include_str!("../../larkspur/dashboards.sql"))
    }

    fn one_row_dashboard(&self) -> &'static str {
        "order_header"
    }

    fn analysts(&self) -> Vec<Query> {
        self.analysts_shapes()
    }

    /// Keys follow a Zipf law, and those asked for most are those with the most rows.
    /// Of orders they are the newest, which come from the last of the `acknowledged` transactions.
    fn dashboard(&self, shape: &str, acknowledged: &[u64], random: &mut StdRng) -> String {
        let d = Dice { seed: random.random(), row: 0 };
        let added = acknowledged.len() as u64 * ORDERS_EACH;
        let age = ((added + self.orders) as f64).powf(d.unit(0)) as u64 - 1;
        let order = match acknowledged.iter().nth_back((age / ORDERS_EACH) as usize) {
            Some(&number) => self.orders_of(number).start() + age % ORDERS_EACH,
            None => self.orders + added - age,
        };
        let last_day = DAYS - d.uniform(1, 365);
        let keys = [
            ("{order}", order.to_string()),
            ("{customer}", d.zipf(2, self.customers).to_string()),
            ("{product}", d.zipf(3, self.products).to_string()),
            ("{store}", d.zipf(4, self.stores).to_string()),
            ("{fiftieth}", format!("DATE '{}' AND DATE '{}'", day(last_day - DAYS / 50), day(last_day))),
        ];
        fill(&keys.iter().fold(shape.to_owned(), |sql, (blank, key)| sql.replace(blank, key)), random)
    }

    fn writes(&self, transactions: &[Transaction]) -> Vec<Write> {
        let insert = |table, rows: &dyn Fn(&Transaction) -> Vec<u8>| Write::Insert {
            table,
            csv: transactions.iter().map(rows).concat(),
        };
        let of_new_orders = |table| insert(table, &|one| self.csv(table, |_| self.orders_of(one.number)));
        let mut writes = vec![
            insert("orders", &|one| self.new_orders(one)),
            of_new_orders("line_items"),
            of_new_orders("web_sessions"),
        ];
        for (times, orders) in by_count(transactions.iter().flat_map(|one| self.shipped(one))) {
            let orders = orders.iter().join(", ");
            let change = format!("status = 'shipped', total_amount = total_amount + {}", times * 5);
            writes.push(Write::Sql(format!("UPDATE orders SET {change} WHERE order_id IN ({orders})")));
        }
        let sold_out =
            transactions.iter().flat_map(|one| self.shipped(one).into_iter().step_by(SHIPPED_EACH)).join(", ");
        writes.push(Write::Sql(format!("DELETE FROM line_items WHERE order_id IN ({sold_out}) AND line_no = 1")));
        writes.push(insert("returns", &|one| self.new_returns(one)));
        for (times, customers) in by_count(transactions.iter().flat_map(|one| self.rewarded(one))) {
            let customers = customers.iter().join(", ");
            let change = format!("points = points + {}", times * 10);
            writes.push(Write::Sql(format!("UPDATE loyalty_accounts SET {change} WHERE customer_id IN ({customers})")));
        }
        writes
    }

    fn receipts(&self, from: u64, also: &[u64]) -> String {
        let first_order = |number| *self.orders_of(number).start();
        let others = also.iter().map(|&number| format!(" OR order_id = {}", first_order(number))).join("");
        let (from, remainder) = (first_order(from), first_order(0) % ORDERS_EACH);
        format!(
            "SELECT order_id, attributes FROM orders WHERE (order_id >= {from}{others}) AND order_id % {ORDERS_EACH} = {remainder}"
        )
    }

    fn read_receipts(&self, rows: &Rows) -> Result<Vec<Transaction>> {
        let read = |row: &[Option<String>]| {
            let [Some(order), Some(attributes)] = row else { return None };
            let number = order.parse::<u64>().ok()?.checked_sub(self.orders + 1)? / ORDERS_EACH;
            let follows = serde_json::from_str::<serde_json::Value>(attributes).ok()?.get("follows")?.as_u64();
            Some(Transaction { number, follows })
        };
        rows.iter().map(|row| read(row).with_context(|| format!("no transaction wrote the order {row:?}"))).collect()
    }

    fn audit(&self, from: Option<u64>) -> String {
        let order = from.map_or(0, |number| *self.orders_of(number).start());
        let first_return = from.map_or(0, |number| self.first_return(number));
        format!(
            "SELECT * FROM
             (SELECT count(*) AS orders, sum(total_amount) AS amount, count(nullif(status, 'shipped')) AS unshipped
              FROM orders WHERE order_id >= {order}) o,
             (SELECT count(*) AS lines, sum(order_id * quantity) AS units FROM line_items WHERE order_id >= {order}) l,
             (SELECT count(*) AS visits, sum(session_id * pages) AS pages FROM web_sessions WHERE session_id >= {order}) w,
             (SELECT count(*) AS returned, sum(refund) AS refunds FROM returns WHERE return_id >= {first_return}) r,
             (SELECT sum(customer_id::bigint * points) AS points FROM loyalty_accounts) a"
        )
    }
}

impl Larkspur {
    fn orders_of(&self, number: u64) -> RangeInclusive<u64> {
        self.orders + number * ORDERS_EACH + 1..=self.orders + (number + 1) * ORDERS_EACH
    }

    fn first_return(&self, number: u64) -> u64 {
        self.returns() + number * RETURNS_EACH + 1
    }

    /// A loaded order is mostly one event, repeated. That would make bytes moved look small beside bytes of text.
    fn new_orders(&self, transaction: &Transaction) -> Vec<u8> {
        let (mut csv, follows) = (String::new(), serde_json::Value::from(transaction.follows));
        for order in self.orders_of(transaction.number) {
            self.order_with(order, &format!(r#"""follows"":{follows}"#), &mut csv).expect("a string takes any text");
        }
        csv.into_bytes()
    }

    fn new_returns(&self, transaction: &Transaction) -> Vec<u8> {
        let (mut csv, orders) = (String::new(), self.shipped(transaction).into_iter().rev().step_by(SHIPPED_EACH));
        for (id, order) in (self.first_return(transaction.number)..).zip(orders.take(RETURNS_EACH as usize)) {
            self.return_of(id, order, &mut csv).expect("a string takes any text");
        }
        csv.into_bytes()
    }

    /// Of the loaded orders any may come up, and the newest most often.
    fn shipped(&self, transaction: &Transaction) -> BTreeSet<u64> {
        let d = self.dice(transaction.number);
        let loaded = (250..).map(|salt| self.orders - (self.orders as f64 * d.unit(salt).powi(2)) as u64);
        let fresh = transaction.follows.into_iter().flat_map(|number| self.orders_of(number));
        loaded.take(SHIPPED_EACH).chain(fresh.take(SHIPPED_EACH)).collect()
    }

    /// The buyers get points, which is where transactions conflict. The reseller, who is in most of them, gets none.
    fn rewarded(&self, transaction: &Transaction) -> BTreeSet<u64> {
        let buyers = self.orders_of(transaction.number).filter_map(|order| self.buyer(order));
        buyers.filter(|&buyer| buyer != RESELLER).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_dashboards_are_as_documented() {
        let larkspur = Larkspur::new(1.0, 1);
        let shapes = larkspur.dashboards();
        let weight = |shapes: &[Query]| shapes.iter().map(|shape| shape.weight).sum::<u32>();
        assert_eq!((shapes.len(), weight(&shapes), weight(&shapes[..6]), weight(&shapes[11..])), (12, 100, 50, 5));
        assert!(shapes.iter().all(|shape| (2..=5).contains(&shape.sql.matches("JOIN").count())));
        assert!(shapes.iter().any(|shape| shape.name == larkspur.one_row_dashboard()));
    }

    #[test]
    fn a_transaction_has_seven_statements() {
        let writes = Larkspur::new(1.0, 1).writes(&[Transaction { number: 9, follows: Some(4) }]);
        let verbs = writes.iter().map(|write| write.to_sql().unwrap()[..6].to_owned()).join(" ");
        assert_eq!(verbs, "INSERT INSERT INSERT UPDATE DELETE INSERT UPDATE");
    }
}
