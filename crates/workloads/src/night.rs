//! A parcel carrier's warehouse, as tools fill and query it: keys that are texts, UUIDs or sparse numbers, wide rows in no
//! order, a feed of changes, and a dimension with its history.
//!
//! One account sends a tenth of the parcels, and 3% have none. Of the parcels, 4% were never scanned.

use std::fmt::{Display, Result, Write, from_fn};

use chrono::{NaiveDateTime, NaiveTime, TimeDelta};
use itertools::Itertools;

use crate::{
    Query, Statement, Workload,
    dice::{DAYS, Dice, day, nullable, row},
    larkspur::heading,
};

/// With its scans, charges and changes, a parcel takes about a kilobyte.
const PARCELS_PER_GB: f64 = 850_000.0;
const TICKS_PER_CHUNK: u64 = 4096;

const DEPOTS: u64 = 900;
const VERSIONS_PER_ACCOUNT: u64 = 4;
const SECONDS_PER_DAY: u64 = 86_400;

/// A prime, larger than any number of rows. Multiplying by it puts a table's rows in another order.
const SHUFFLING_PRIME: u128 = 1_000_000_000_039;

const COUNTRIES: [&str; 10] = ["DE", "DE", "DE", "FR", "FR", "NL", "PL", "ES", "IT", "SE"];

pub struct Night {
    seed: u64,
    parcels: u64,
    accounts: u64,
}

/// A table, its ticks, and what writes the rows of one tick, counted from one.
type Recipe = (&'static str, u64, fn(&Night, u64, &mut String) -> Result);

impl Night {
    /// `gb` is the size of all tables as CSV.
    pub fn new(gb: f64, seed: u64) -> Self {
        let parcels = (gb * PARCELS_PER_GB).max(1000.0) as u64;
        Self { seed, parcels, accounts: parcels / 40 }
    }

    fn recipes(&self) -> [Recipe; 7] {
        [
            ("parcels", self.parcels, |night, tick, csv| night.parcel(tick, 0, csv).and(writeln!(csv))),
            ("scans", 4 * self.parcels, Self::scan),
            ("charges", 3 * self.parcels / 2, Self::charge),
            ("parcel_feed", self.parcels / 4, Self::change),
            ("claims", self.parcels / 30, Self::claim),
            ("account_history", self.accounts * VERSIONS_PER_ACCOUNT, Self::account_version),
            ("depots", DEPOTS, Self::depot),
        ]
    }

    /// Each `kind` of thing has choices of its own.
    fn dice(&self, kind: u64, row: u64) -> Dice {
        Dice { seed: self.seed.wrapping_mul(16).wrapping_add(kind), row }
    }

    fn parcel_id(&self, parcel: u64) -> impl Display {
        uuid(self.dice(0, parcel), 0)
    }

    fn tracking(&self, parcel: u64) -> impl Display {
        from_fn(move |f| write!(f, "PX{:013}EU", shuffled(parcel, 10_000_000_000_000 - 29)))
    }

    fn account(&self, account: u64) -> impl Display {
        from_fn(move |f| write!(f, "ACC-{:010X}", shuffled(account, 1 << 40)))
    }

    /// In seconds since the first day.
    fn booked(&self, parcel: u64) -> u64 {
        self.dice(0, parcel).uniform(1, DAYS * SECONDS_PER_DAY)
    }

    /// Without the end of its line. A later `version` differs in its status and in a few more columns.
    fn parcel(&self, parcel: u64, version: u64, csv: &mut String) -> Result {
        let (d, booked) = (self.dice(0, parcel), self.booked(parcel));
        let changed = if version == 0 { d } else { self.dice(1, version) };
        let account = if d.unit(2) < 0.1 { 1 } else { d.uneven(3, self.accounts) };
        let (sender, recipient) = (self.dice(2, account), self.dice(3, d.uneven(4, self.parcels / 3)));
        let status = changed.pick(5, &["delivered", "delivered", "delivered", "in transit", "returned", "cancelled"]);
        let status = if changed.unit(6) < 0.01 { "lost" } else { status };
        let delivered = (status == "delivered").then(|| time(booked + changed.uniform(7, 6 * SECONDS_PER_DAY)));
        let address = |d: Dice| {
            from_fn(move |f| {
                write!(f, "{} {},{} street {},", d.word(0), d.word(1), d.phrase(2), d.uniform(5, 200))?;
                write!(f, "{}{}ton,{:05},{}", d.word(6), d.word(7), d.uniform(8, 99_999), d.pick(9, &COUNTRIES))
            })
        };
        let email = from_fn(|f| write!(f, "{}.{}@{}.example", recipient.word(0), recipient.row, recipient.word(10)));
        let fields: [&dyn Display; 32] = [
            &self.parcel_id(parcel),
            &self.tracking(parcel),
            &shuffled(parcel, 1 << 53),
            &d.sometimes(8, 0.97, self.account(account)),
            &time(booked),
            &day(booked / SECONDS_PER_DAY + d.uniform(9, 5)),
            &nullable(delivered),
            &status,
            &d.pick(10, &["Standard", "Standard", "Standard", "Express", "Economy", "Freight"]),
            &d.pick(11, &["api", "api", "api", "api", "web", "web", "shop", "kiosk"]),
            &depot(sender.zipf(11, DEPOTS)),
            &depot(recipient.uneven(11, DEPOTS)),
            &address(sender),
            &recipient.digest(12),
            &address(recipient),
            &recipient.sometimes(13, 0.8, email),
            &d.sometimes(12, 0.7, format!("PO-{:X}", d.bits(13) >> 24)),
            &d.phrase(14),
            &d.pick(17, &["box", "box", "envelope", "tube", "pallet"]),
            &d.sometimes(18, 0.98, (30_000.0 * d.unit(19).powi(3)) as u64 + 20),
            &d.uniform(20, 1200),
            &d.uniform(21, 600),
            &d.uniform(22, 600),
            &d.sometimes(23, 0.4, d.money(24, 2000)),
            &d.money(25, 60),
            &changed.sometimes(26, 0.2, changed.money(27, 15)),
            &d.pick(28, &["EUR", "EUR", "EUR", "PLN", "SEK"]),
            &(d.unit(29) < 0.15),
            &d.sometimes(30, 0.9, d.unit(31) < 0.3),
            &d.sometimes(32, 0.05, format!("SAVE{}", d.zipf(33, 500))),
            &changed.sometimes(34, 0.15, format!("{} {}", changed.phrase(35), changed.phrase(38))),
            &time(DAYS * SECONDS_PER_DAY + version),
        ];
        write!(csv, "{}", fields.iter().format(","))
    }

    /// A tenth are of new parcels, and some parcels change several times.
    fn change(&self, tick: u64, csv: &mut String) -> Result {
        let d = self.dice(4, tick);
        self.parcel(d.uniform(0, self.parcels + self.parcels / 9), tick, csv)?;
        row!(csv, "", shuffled(tick, 1 << 50), if d.unit(1) < 0.03 { "delete" } else { "upsert" })
    }

    fn scan(&self, tick: u64, csv: &mut String) -> Result {
        let d = self.dice(5, tick);
        let (parcel, device) = (d.uniform(0, self.parcels / 50 * 49), self.dice(6, d.uneven(1, 20 * DEPOTS)));
        row!(
            csv,
            shuffled(tick, 1 << 56),
            self.tracking(parcel),
            time(self.booked(parcel) + d.uniform(2, 4 * SECONDS_PER_DAY)),
            d.pick(3, &["sorted", "sorted", "sorted", "loaded", "unloaded", "collected", "handed over"]),
            d.sometimes(4, 0.95, depot(device.zipf(1, DEPOTS))),
            uuid(device, 0),
            d.sometimes(5, 0.4, format_args!("{}.{}", device.word(2), device.row)),
            d.sometimes(6, 0.05, d.phrase(7)),
        )
    }

    /// Nearly every parcel has one charge, and some have more.
    fn charge(&self, tick: u64, csv: &mut String) -> Result {
        let d = self.dice(7, tick);
        let is_first = tick <= self.parcels && d.unit(1) < 0.95;
        let parcel = if is_first { 1 + shuffled(tick, self.parcels) } else { d.uniform(2, self.parcels) };
        let charged = self.booked(parcel) / SECONDS_PER_DAY + d.uniform(3, 10);
        row!(
            csv,
            uuid(d, 0),
            format_args!("INV/{}/{:05}", charged / 30, self.dice(0, parcel).uneven(3, self.accounts / 8)),
            self.parcel_id(parcel),
            if is_first { "carriage" } else { d.pick(4, &["fuel", "customs", "redelivery"]) },
            d.money(5, if is_first { 60 } else { 9 }),
            day(charged),
            d.sometimes(6, 0.9, day(charged + d.uniform(7, 45))),
        )
    }

    fn claim(&self, tick: u64, csv: &mut String) -> Result {
        let d = self.dice(8, tick);
        let parcel = d.uniform(0, self.parcels);
        row!(
            csv,
            d.digest(1),
            self.tracking(parcel),
            day(self.booked(parcel) / SECONDS_PER_DAY + d.uniform(2, 30)),
            d.pick(3, &["late", "late", "damaged", "missing"]),
            d.money(4, 500),
            d.sometimes(5, 0.6, d.money(6, 200)),
            format_args!("{} {} {}", d.phrase(7), d.phrase(10), d.phrase(13)),
        )
    }

    fn account_version(&self, tick: u64, csv: &mut String) -> Result {
        let (account, version) = (1 + tick % self.accounts, (tick - 1) / self.accounts);
        let (d, lasting) = (self.dice(9, tick), self.dice(2, account));
        let span = DAYS * SECONDS_PER_DAY / VERSIONS_PER_ACCOUNT;
        let start = |version: u64| time((version * span).saturating_sub(lasting.uniform(20 + version, span - 1)));
        row!(
            csv,
            d.digest(0),
            self.account(account),
            start(version),
            nullable((version + 1 < VERSIONS_PER_ACCOUNT).then(|| start(version + 1))),
            lasting.phrase(30),
            d.pick(1, &["basic", "basic", "silver", "gold", "key account"]),
            lasting.sometimes(33, 0.9, lasting.word(34)),
            format_args!("{} {}", d.word(2), d.word(3)),
            format_args!("0.{:02}", d.uniform(4, 30)),
        )
    }

    fn depot(&self, tick: u64, csv: &mut String) -> Result {
        let d = self.dice(10, tick);
        row!(csv, depot(tick), d.phrase(0), d.word(3), d.pick(4, &COUNTRIES), d.unit(5) < 0.05)
    }
}

impl Workload for Night {
    fn schema(&self) -> &str {
        include_str!("../night/schema.sql")
    }

    fn tables(&self) -> Vec<(&'static str, u64)> {
        self.recipes().map(|(table, ticks, _)| (table, ticks.div_ceil(TICKS_PER_CHUNK))).into()
    }

    fn chunk(&self, table: &str, chunk: u64) -> Vec<u8> {
        let (_, ticks, write) = self.recipes().into_iter().find(|it| it.0 == table).expect("one of its tables");
        let mut csv = String::new();
        for tick in chunk * TICKS_PER_CHUNK + 1..=ticks.min((chunk + 1) * TICKS_PER_CHUNK) {
            write(self, tick, &mut csv).expect("a string takes any text");
        }
        csv.into()
    }

    fn queries(&self, variant: u64) -> Vec<Query> {
        let d = self.dice(11, variant);
        let blanks = [
            ("{day}", day(DAYS - 400 + d.uniform(0, 60)).to_string()),
            ("{digit}", d.uniform(1, 9).to_string()),
            ("{account}", self.account(1 + d.uniform(2, self.accounts - 1)).to_string()),
            ("{tracking}", self.tracking(d.uniform(3, self.parcels)).to_string()),
        ];
        let query = |text: &str| {
            let (name, weight) = heading(text);
            let sql = blanks.iter().fold(text.to_owned(), |sql, (blank, value)| sql.replace(blank, value));
            let class = if weight > 10 { "short" } else { ["heavy", "medium"][usize::from(weight > 3)] };
            Query { name: name.into(), sql, class, weight }
        };
        include_str!("../night/queries.sql").split("\n\n").map(query).collect()
    }

    fn statements(&self) -> Vec<Statement> {
        let statement = |sql: &'static str| {
            let (name, rest) = sql.trim_start_matches("-- ").split_once(", into ").expect("a heading");
            Statement { name, table: rest.split_once('.').expect("a table").0, sql }
        };
        include_str!("../night/statements.sql").split("\n\n").map(statement).collect()
    }
}

/// Different numbers below `modulus` give different results, far apart.
fn shuffled(number: u64, modulus: u64) -> u64 {
    (u128::from(number) * SHUFFLING_PRIME * SHUFFLING_PRIME % u128::from(modulus)) as u64
}

fn uuid(d: Dice, salt: u64) -> impl Display {
    let (high, low) = (d.bits(salt), Dice { seed: !d.seed, ..d }.bits(salt));
    let [a, b, c, d, e] = [high >> 32, high >> 16 & 0xffff, high & 0xfff, low >> 52, low & 0xffff_ffff_ffff];
    from_fn(move |f| write!(f, "{a:08x}-{b:04x}-4{c:03x}-a{d:03x}-{e:012x}"))
}

fn depot(number: u64) -> impl Display {
    from_fn(move |f| write!(f, "DEP-{:04X}", shuffled(number, 1 << 16)))
}

fn time(seconds: u64) -> NaiveDateTime {
    day(0).and_time(NaiveTime::MIN) + TimeDelta::seconds(seconds as i64)
}
