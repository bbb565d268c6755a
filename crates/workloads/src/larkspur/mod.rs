//! Larkspur Retail's warehouse: five facts on three different keys, and two dozen dimensions.
//!
//! One reseller places 8% of the orders, 4% have no customer, and products follow a Zipf law.

mod ad_hoc;
mod harder;
mod literals;
mod live;
mod queries;
mod tables;

use std::ops::RangeInclusive;

pub use ad_hoc::AD_HOC;
pub use harder::{Fresh, Harder};
pub use literals::fill;
pub use queries::heading;

use crate::{Query, Workload, Write};

/// An order is a kilobyte, and all other rows are far narrower.
const TICKS_PER_CHUNK: u64 = 4096;

const ORDERS_PER_GB: f64 = 870_000.0;

/// An addition a minute adds 2% of the orders an hour.
const ADDITION_ONE_IN: u64 = 3000;

pub struct Larkspur {
    seed: u64,
    orders: u64,
    customers: u64,
    addresses: u64,
    products: u64,
    zips: u64,
    employees: u64,
    promotions: u64,
    suppliers: u64,
    devices: u64,
    brands: u64,
    stores: u64,
}

impl Larkspur {
    /// `gb` is the size of orders and line items as CSV. From 1 GB up the dimensions keep their size.
    pub fn new(gb: f64, seed: u64) -> Self {
        let dimension = |rows: u32| (f64::from(rows) * gb.min(1.0)).max(200.0) as u64;
        Self {
            seed,
            orders: (gb * ORDERS_PER_GB).max(1.0) as u64,
            customers: dimension(260_000),
            addresses: dimension(400_000),
            products: dimension(120_000),
            zips: dimension(40_000),
            employees: dimension(60_000),
            promotions: dimension(20_000),
            suppliers: dimension(10_000),
            devices: dimension(8_000),
            brands: dimension(5_000),
            stores: dimension(3_000),
        }
    }

    fn orders_per_addition(&self) -> u64 {
        self.orders.div_ceil(ADDITION_ONE_IN)
    }

    fn orders_added(&self, number: u64) -> RangeInclusive<u64> {
        let before = self.orders + number * self.orders_per_addition();
        before + 1..=before + self.orders_per_addition()
    }

    fn returns(&self) -> u64 {
        self.orders / 6
    }

    fn csv(&self, table: &str, ticks: impl FnOnce(u64) -> RangeInclusive<u64>) -> Vec<u8> {
        let (_, all, write) = self.recipes().into_iter().find(|recipe| recipe.0 == table).expect("a table of Larkspur");
        let mut csv = String::new();
        ticks(all).try_for_each(|tick| write(self, tick, &mut csv)).expect("a string takes any text");
        csv.into_bytes()
    }
}

impl Workload for Larkspur {
    fn schema(&self) -> &str {
        include_str!("../../larkspur/schema.sql")
    }

    fn tables(&self) -> Vec<(&'static str, u64)> {
        self.recipes().into_iter().map(|(table, ticks, _)| (table, ticks.div_ceil(TICKS_PER_CHUNK))).collect()
    }

    fn chunk(&self, table: &str, chunk: u64) -> Vec<u8> {
        self.csv(table, |all| chunk * TICKS_PER_CHUNK + 1..=all.min((chunk + 1) * TICKS_PER_CHUNK))
    }

    fn addition(&self, number: u64) -> Vec<Write> {
        let new = |table| Write::Insert { table, csv: self.csv(table, |_| self.orders_added(number)) };
        vec![new("orders"), new("line_items")]
    }

    fn count_additions(&self) -> String {
        format!("SELECT count(*) / {} FROM orders WHERE order_id > {}", self.orders_per_addition(), self.orders)
    }

    fn queries(&self, variant: u64) -> Vec<Query> {
        queries::all(self, variant)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn csv(larkspur: &Larkspur, table: &str) -> String {
        let (_, chunks) = larkspur.tables().into_iter().find(|(name, _)| *name == table).unwrap();
        String::from_utf8((0..chunks).flat_map(|chunk| larkspur.chunk(table, chunk)).collect()).unwrap()
    }

    #[test]
    fn the_data_has_its_size_and_its_skew() {
        let larkspur = Larkspur::new(0.05, 1);
        let (orders, lines) = (csv(&larkspur, "orders"), csv(&larkspur, "line_items"));
        assert!((45e6..55e6).contains(&((orders.len() + lines.len()) as f64)), "{} + {}", orders.len(), lines.len());
        let share =
            |customer| orders.lines().filter(|line| line.split(',').nth(1) == Some(customer)).count() as f64 / 43_500.0;
        assert!((0.075..0.085).contains(&share("42")) && (0.035..0.045).contains(&share("")));
        assert!((2.95..3.05).contains(&(lines.lines().count() as f64 / 43_500.0)));
    }

    #[test]
    fn the_seed_decides_the_data() {
        let returns = |seed| csv(&Larkspur::new(0.01, seed), "returns");
        assert_eq!(returns(1), returns(1));
        assert_ne!(returns(1), returns(2));
    }

    #[test]
    fn variants_change_literals() {
        let larkspur = Larkspur::new(0.1, 1);
        let changed = larkspur.queries(0).iter().zip(larkspur.queries(1)).filter(|(a, b)| a.sql != b.sql).count();
        assert!(changed >= 20, "only {changed} queries vary");
    }
}
