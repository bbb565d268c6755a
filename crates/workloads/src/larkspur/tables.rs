//! The rows of every table, as CSV.

use std::fmt::{Result, Write};

use chrono::{Datelike, Days};

use super::Larkspur;
use crate::dice::{DAYS, Dice, day, hundredths, nullable, row};

pub const RESELLER: u64 = 42;
const LATE_DAYS: u64 = 60;
const WAREHOUSES: u64 = 200;
const CAMPAIGNS: u64 = 500;
const CATEGORIES: u64 = 600;
const CURRENCIES: u64 = 150;
/// The rows of each of the other small dimensions, such as regions and channels.
const LABELS: u64 = 120;

/// A table, its ticks, and what writes the rows of tick `i`, counted from one. Most ticks are one row.
pub type Recipe = (&'static str, u64, fn(&Larkspur, u64, &mut String) -> Result);

impl Larkspur {
    /// The largest come first, so that a load starts with them.
    pub(super) fn recipes(&self) -> [Recipe; 29] {
        [
            ("orders", self.orders, Self::order),
            ("line_items", self.orders, Self::line_items),
            ("web_sessions", self.orders, Self::web_session),
            ("reviews", self.orders / 5, Self::review),
            ("returns", self.returns(), Self::order_return),
            ("customers", self.customers, Self::customer),
            ("loyalty_accounts", self.customers, Self::loyalty_account),
            ("addresses", self.addresses, Self::address),
            ("zip_codes", self.zips, Self::zip_code),
            ("products", self.products, Self::product),
            ("product_suppliers", self.products, Self::product_suppliers),
            ("inventory", self.products, Self::inventory),
            ("suppliers", self.suppliers, Self::supplier),
            ("brands", self.brands, Self::brand),
            ("stores", self.stores, Self::store),
            ("employees", self.employees, Self::employee),
            ("promotions", self.promotions, Self::promotion),
            ("calendar", 1200, Self::calendar_day),
            ("categories", CATEGORIES, Self::category),
            ("warehouses", WAREHOUSES, Self::warehouse),
            ("devices", self.devices, |this, i, csv| this.label("device", i, csv)),
            ("campaigns", CAMPAIGNS, |this, i, csv| this.label("campaign", i, csv)),
            ("departments", LABELS, |this, i, csv| this.label("department", i, csv)),
            ("regions", LABELS, |this, i, csv| this.label("region", i, csv)),
            ("channels", LABELS, |this, i, csv| this.label("channel", i, csv)),
            ("payment_methods", LABELS, |this, i, csv| this.label("payment", i, csv)),
            ("carriers", LABELS, |this, i, csv| this.label("carrier", i, csv)),
            ("currencies", CURRENCIES, |this, i, csv| this.label("currency", i, csv)),
            ("return_reasons", LABELS, |this, i, csv| this.label("reason", i, csv)),
        ]
    }

    pub(super) fn dice(&self, row: u64) -> Dice {
        Dice { seed: self.seed, row }
    }

    /// Orders that are added later fall in the last weeks, where they change most queries' answers.
    fn order_day(&self, order: u64) -> u64 {
        if order > self.orders { DAYS - 1 - order % LATE_DAYS } else { (order - 1) * DAYS / self.orders }
    }

    pub(super) fn buyer(&self, order: u64) -> Option<u64> {
        match self.dice(order).unit(1) {
            ..0.04 => None,
            ..0.12 => Some(RESELLER),
            _ => Some(self.dice(order).uneven(2, self.customers)),
        }
    }

    fn lines(&self, order: u64) -> u64 {
        self.dice(order).uniform(3, 5)
    }

    fn product_on(&self, order: u64, line: u64) -> u64 {
        self.dice(order * 8 + line).zipf(4, self.products)
    }

    fn list_price(&self, product: u64) -> impl std::fmt::Display {
        self.dice(product).money(80, 300)
    }

    fn order(&self, i: u64, csv: &mut String) -> Result {
        let d = self.dice(i);
        let event =
            format!(r#"{{""step"":""{}"",""page"":""/shop/{}/{}"",""ok"":true}},"#, d.word(33), d.word(34), d.word(35));
        self.order_with(i, &format!(r#"""events"":[{}{{""step"":""paid""}}]"#, event.repeat(12)), csv)
    }

    /// `attribute` is a member of a JSON object, with its quotes doubled for CSV.
    pub(super) fn order_with(&self, i: u64, attribute: &str, csv: &mut String) -> Result {
        let (d, date) = (self.dice(i), day(self.order_day(i)));
        let second = d.uniform(21, 86_399);
        let (system, version, build, app) = (d.word(28), d.uniform(29, 18), d.uniform(30, 140), d.uniform(31, 9));
        row!(
            csv,
            i,
            nullable(self.buyer(i)),
            d.uneven(10, self.stores),
            d.sometimes(11, 0.6, d.uniform(12, self.employees)),
            d.zipf(13, LABELS),
            d.sometimes(14, 0.3, d.zipf(15, self.promotions)),
            d.zipf(16, LABELS),
            d.zipf(17, LABELS),
            d.zipf(18, self.devices),
            d.zipf(19, CURRENCIES),
            d.uneven(20, self.addresses),
            date,
            format_args!("{date} {:02}:{:02}:{:02}", second / 3600, second / 60 % 60, second % 60),
            d.pick(22, &["delivered", "delivered", "delivered", "delivered", "shipped", "open", "cancelled"]),
            d.money(23, 900),
            d.sometimes(24, 0.1, d.phrase(25)),
            format_args!("Mozilla/5.0 ({system} OS {version}; rv:{build}.0) LarkspurShop/7.{app} Mobile"),
            format_args!(r#""{{""cart"":""{:016X}"",{attribute}}}""#, d.bits(32)),
        )
    }

    fn line_items(&self, order: u64, csv: &mut String) -> Result {
        (1..=self.lines(order)).try_for_each(|line| {
            let (d, product) = (self.dice(order * 5 + line), self.product_on(order, line));
            row!(
                csv,
                order,
                line,
                product,
                1 + (product + d.uniform(40, 4)) % WAREHOUSES,
                d.uniform(41, 6),
                self.list_price(product),
                hundredths((d.uniform(42, 6) - 1) * 5),
                day(self.order_day(order) + d.uniform(43, 9)),
                d.pick(44, &["ground", "ground", "express", "pickup"]),
            )
        })
    }

    fn order_return(&self, i: u64, csv: &mut String) -> Result {
        self.return_of(i, (i - 1) * 6 + self.dice(i).uniform(50, 6), csv)
    }

    pub(super) fn return_of(&self, i: u64, order: u64, csv: &mut String) -> Result {
        let d = self.dice(i);
        let date = day(self.order_day(order) + 9 + d.uniform(54, 30));
        row!(csv, i, order, d.uniform(51, self.lines(order)), d.zipf(52, LABELS), d.money(53, 300), date)
    }

    /// Half of the sessions belong to the buyer of the order with the same number.
    fn web_session(&self, i: u64, csv: &mut String) -> Result {
        let d = self.dice(i);
        let buyer = self.buyer(i).filter(|&buyer| buyer != RESELLER && d.unit(61) < 0.5);
        let customer = buyer.unwrap_or_else(|| d.uneven(62, self.customers));
        row!(csv, i, customer, d.sometimes(63, 0.4, d.zipf(64, CAMPAIGNS)), day(self.order_day(i)), d.uniform(65, 40))
    }

    fn review(&self, i: u64, csv: &mut String) -> Result {
        let d = self.dice(i);
        let order = (i - 1) * 5 + d.uniform(70, 5);
        let customer = self.buyer(order).unwrap_or_else(|| d.uniform(71, self.customers));
        let product = if d.unit(72) < 0.7 { self.product_on(order, 1) } else { d.uniform(73, self.products) };
        row!(csv, i, customer, product, d.uniform(74, 5), day(self.order_day(order) + 10))
    }

    /// The country decides language, time zone and phone prefix: four filters that select as one.
    fn customer(&self, i: u64, csv: &mut String) -> Result {
        let d = self.dice(i);
        let nation = if d.unit(5) < 0.2 { 1 } else { 1 + d.uniform(6, 39) };
        row!(
            csv,
            i,
            format_args!("{} {} {i}", d.word(90), d.word(91)),
            format_args!("{}{i}@{}.example", d.word(90), d.word(92)),
            d.pick(93, &["consumer", "consumer", "family", "student", "business", "trade"]),
            format_args!("country {nation},lang {nation},zone {nation},+{nation}"),
            d.uniform(94, LABELS),
            d.any_day(95) - Days::new(DAYS),
            d.money(96, 20_000),
            format_args!("{} {}", d.phrase(97), d.digest(100)),
        )
    }

    fn loyalty_account(&self, i: u64, csv: &mut String) -> Result {
        let d = self.dice(i);
        if d.unit(110) >= 0.6 {
            return Ok(());
        }
        let tier = d.pick(111, &["basic", "basic", "basic", "silver", "silver", "gold"]);
        row!(csv, i, tier, d.uniform(112, 50_000), format_args!("{:X}", d.bits(113)))
    }

    fn address(&self, i: u64, csv: &mut String) -> Result {
        let d = self.dice(i);
        writeln!(csv, "{i},{} {} road,{:05}", d.uniform(120, 9999), d.phrase(121), d.uneven(124, self.zips))
    }

    fn zip_code(&self, i: u64, csv: &mut String) -> Result {
        let d = self.dice(i);
        let income = 20_000 + d.uniform(133, 130_000);
        writeln!(csv, "{i:05},{}{},{},{income}", d.word(130), d.word(131), d.uniform(132, LABELS))
    }

    fn product(&self, i: u64, csv: &mut String) -> Result {
        let d = self.dice(i);
        row!(
            csv,
            i,
            format_args!("{} {i}", d.phrase(81)),
            d.uneven(84, self.brands),
            d.uniform(85, CATEGORIES),
            d.word(86),
            self.list_price(i),
            format_args!("\"{}, {}, {}, {}\"", d.phrase(140), d.phrase(143), d.phrase(146), d.digest(149)),
        )
    }

    fn product_suppliers(&self, product: u64, csv: &mut String) -> Result {
        let first = self.dice(product).uniform(150, self.suppliers);
        (0..3).try_for_each(|n| {
            row!(csv, product, 1 + (first + n * 7) % self.suppliers, self.dice(product * 3 + n).money(151, 150))
        })
    }

    fn inventory(&self, product: u64, csv: &mut String) -> Result {
        (1..=4).try_for_each(|n| {
            row!(csv, product, 1 + (product + n) % WAREHOUSES, self.dice(product * 4 + n).uniform(160, 500) - 1)
        })
    }

    fn supplier(&self, i: u64, csv: &mut String) -> Result {
        let d = self.dice(i);
        writeln!(csv, "{i},{} ltd {i},{},{}", d.phrase(170), d.uniform(173, LABELS), d.uniform(174, 5))
    }

    fn brand(&self, i: u64, csv: &mut String) -> Result {
        writeln!(csv, "{i},{} {i},{}", self.dice(i).phrase(180), self.dice(i).unit(183) < 0.05)
    }

    fn store(&self, i: u64, csv: &mut String) -> Result {
        let d = self.dice(i);
        let format = d.pick(194, &["mall", "street", "outlet", "online"]);
        writeln!(csv, "{i},Larkspur {} {i},{},{format}", d.phrase(190), d.uniform(193, LABELS))
    }

    fn employee(&self, i: u64, csv: &mut String) -> Result {
        let d = self.dice(i);
        let role = d.pick(202, &["clerk", "clerk", "advisor", "manager"]);
        writeln!(csv, "{i},{} {} {i},{role},{}", d.word(200), d.word(201), d.any_day(203) - Days::new(1500))
    }

    fn promotion(&self, i: u64, csv: &mut String) -> Result {
        writeln!(csv, "{i},{} {i},{},{}", self.dice(i).phrase(210), self.dice(i).uniform(213, CAMPAIGNS), kind(i))
    }

    fn calendar_day(&self, i: u64, csv: &mut String) -> Result {
        let date = day(i - 1);
        row!(csv, date, date.year(), date.quarter(), date.month(), date.weekday().number_from_monday() > 5)
    }

    fn category(&self, i: u64, csv: &mut String) -> Result {
        writeln!(csv, "{i},{} {i},{}", self.dice(i).phrase(220), self.dice(i).uniform(223, LABELS))
    }

    fn warehouse(&self, i: u64, csv: &mut String) -> Result {
        writeln!(csv, "{i},{} depot {i},{}", self.dice(i).phrase(230), self.dice(i).uniform(233, LABELS))
    }

    fn label(&self, name: &str, i: u64, csv: &mut String) -> Result {
        writeln!(csv, "{i},{name} {i} {},{}", self.dice(i).phrase(10), kind(i))
    }
}

fn kind(i: u64) -> &'static str {
    ["alpha", "beta", "gamma", "delta", "omega"][i as usize % 5]
}
