//! A help desk that serves many tenants. One has 15% of the tickets, and the others follow a Zipf law.
//!
//! Tenants are asked for as often as they have tickets. So one shard has far more than its share of the rows and of the reads.

use std::{fmt::Write as _, ops::RangeInclusive};

use anyhow::{Context, Result};
use itertools::Itertools;
use rand::{Rng, rngs::StdRng};

use crate::{
    Query, Rows, Workload, Write,
    dice::{DAYS, Dice, day, nullable, row},
    larkspur::fill,
    live::{Live, Transaction, by_count, shapes},
};

const TICKETS_PER_GB: f64 = 4_500_000.0;
const KEYS_PER_CHUNK: u64 = 16_384;

const TENANTS: u64 = 4095;
const LARGEST_TENANT: u64 = 7;
const LARGEST_SHARE: f64 = 0.15;
const AGENTS_EACH: u64 = 20;

/// A transaction opens so many tickets.
const TICKETS_EACH: u64 = 3;

pub struct Helpdesk {
    seed: u64,
    tickets: u64,
    contacts: u64,
    products: u64,
}

impl Helpdesk {
    /// `gb` is about the size of tickets and messages as CSV.
    pub fn new(gb: f64, seed: u64) -> Self {
        let tickets = (gb * TICKETS_PER_GB).max(1000.0) as u64;
        Self { seed, tickets, contacts: tickets / 20, products: (tickets / 50).min(100_000) }
    }

    /// Each table, with the number of the keys that its rows are made from.
    fn sizes(&self) -> [(&'static str, u64); 6] {
        let Self { tickets, contacts, products, .. } = *self;
        [
            ("tenants", TENANTS),
            ("agents", TENANTS),
            ("contacts", contacts),
            ("products", products),
            ("tickets", tickets),
            ("messages", tickets),
        ]
    }

    fn dice(&self, row: u64) -> Dice {
        Dice { seed: self.seed, row }
    }

    fn tenant_of(&self, ticket: u64) -> u64 {
        let d = self.dice(ticket);
        if d.unit(0) < LARGEST_SHARE { LARGEST_TENANT } else { d.zipf(1, TENANTS) }
    }

    fn contact_of(&self, ticket: u64) -> u64 {
        self.dice(ticket).uniform(2, self.contacts)
    }

    fn tickets_of(&self, transaction: u64) -> RangeInclusive<u64> {
        self.tickets + transaction * TICKETS_EACH + 1..=self.tickets + (transaction + 1) * TICKETS_EACH
    }

    /// A loaded ticket, and the first of the transaction that it follows.
    fn closed_by(&self, transaction: &Transaction) -> impl Iterator<Item = u64> {
        let fresh = transaction.follows.map(|number| *self.tickets_of(number).start());
        [self.dice(transaction.number).uniform(3, self.tickets)].into_iter().chain(fresh)
    }

    fn csv(&self, table: &str, mut keys: RangeInclusive<u64>, follows: Option<u64>) -> Vec<u8> {
        let mut csv = String::new();
        keys.try_for_each(|key| self.write_rows(table, key, follows, &mut csv)).expect("a string takes any text");
        csv.into_bytes()
    }

    fn write_rows(&self, table: &str, key: u64, follows: Option<u64>, csv: &mut String) -> std::fmt::Result {
        let d = self.dice(key);
        match table {
            "tenants" => row!(csv, key, d.phrase(10), d.pick(13, &["free", "team", "enterprise"]), d.word(14)),
            "agents" => (1..=AGENTS_EACH).try_for_each(|number| {
                let team = d.pick(20 + number, &["billing", "sales", "support", "escalations"]);
                row!(csv, key, number, format_args!("{} {number}", d.word(50 + number)), team)
            }),
            "contacts" => row!(csv, key, format_args!("{}{key}@example.com", d.word(80)), d.word(81), 0),
            "products" => row!(csv, format_args!("PRD-{key:06}"), d.phrase(90), d.word(93)),
            "tickets" => row!(
                csv,
                self.tenant_of(key),
                key,
                d.uniform(100, AGENTS_EACH),
                self.contact_of(key),
                format_args!("PRD-{:06}", d.uneven(101, self.products)),
                if key > self.tickets || d.unit(102) < 0.1 { "open" } else { "closed" },
                day((key - 1).min(self.tickets - 1) * DAYS / self.tickets),
                d.uniform(103, 600),
                format_args!("{} {}", d.phrase(104), d.uniform(107, 99_999)),
                nullable(follows),
            ),
            _ => (1..=d.uniform(110, 4)).try_for_each(|number| {
                let channel = d.pick(120 + number, &["mail", "chat", "phone", "web"]);
                row!(csv, key, number, channel, d.uniform(130 + number, 300), d.digest(140 + number))
            }),
        }
    }
}

impl Workload for Helpdesk {
    fn schema(&self) -> &str {
        include_str!("../helpdesk/schema.sql")
    }

    fn tables(&self) -> Vec<(&'static str, u64)> {
        self.sizes().map(|(table, keys)| (table, keys.div_ceil(KEYS_PER_CHUNK))).into()
    }

    fn chunk(&self, table: &str, chunk: u64) -> Vec<u8> {
        let (_, keys) = self.sizes().into_iter().find(|size| size.0 == table).expect("a table of the help desk");
        self.csv(table, chunk * KEYS_PER_CHUNK + 1..=keys.min((chunk + 1) * KEYS_PER_CHUNK), None)
    }

    fn queries(&self, _variant: u64) -> Vec<Query> {
        Vec::new()
    }
}

impl Live for Helpdesk {
    fn dashboards(&self) -> Vec<Query> {
        shapes(include_str!("../helpdesk/dashboards.sql"))
    }

    fn one_row_dashboard(&self) -> &'static str {
        "ticket_header"
    }

    /// Half of the tickets that are asked for are those of the last 200 transactions.
    fn dashboard(&self, shape: &str, acknowledged: &[u64], random: &mut StdRng) -> String {
        let d = Dice { seed: random.random(), row: 0 };
        let fresh = acknowledged.iter().nth_back(d.uniform(0, 200) as usize - 1).filter(|_| d.unit(1) < 0.5);
        let ticket = fresh.map_or(d.uniform(2, self.tickets), |&number| *self.tickets_of(number).end());
        let last_day = DAYS - d.uniform(3, 730);
        let span = |days: u64| format!("DATE '{}' AND DATE '{}'", day(last_day + 1 - days), day(last_day));
        let keys = [
            ("{tenant}", self.tenant_of(ticket).to_string()),
            ("{ticket}", ticket.to_string()),
            ("{contact}", self.contact_of(ticket).to_string()),
            ("{quarter}", span(91)),
            ("{week}", span(7)),
        ];
        fill(&keys.iter().fold(shape.to_owned(), |sql, (blank, key)| sql.replace(blank, key)), random)
    }

    fn writes(&self, transactions: &[Transaction]) -> Vec<Write> {
        let insert = |table| {
            let rows = |one: &Transaction| self.csv(table, self.tickets_of(one.number), one.follows);
            Write::Insert { table, csv: transactions.iter().map(rows).concat() }
        };
        let mut writes = vec![insert("tickets"), insert("messages")];
        for (times, tickets) in by_count(transactions.iter().flat_map(|one| self.closed_by(one))) {
            let tenants = tickets.iter().map(|&ticket| self.tenant_of(ticket)).unique().join(", ");
            writes.push(Write::Sql(format!(
                "UPDATE tickets SET status = 'closed', minutes = minutes + {times} \
                 WHERE tenant_id IN ({tenants}) AND ticket_id IN ({})",
                tickets.iter().join(", ")
            )));
        }
        let opened = transactions.iter().map(|one| self.contact_of(*self.tickets_of(one.number).start()));
        for (times, contacts) in by_count(opened) {
            writes.push(Write::Sql(format!(
                "UPDATE contacts SET tickets_opened = tickets_opened + {times} WHERE contact_id IN ({})",
                contacts.iter().join(", ")
            )));
        }
        writes
    }

    fn receipts(&self, from: u64, also: &[u64]) -> String {
        let first_ticket = |number| *self.tickets_of(number).start();
        let others = also.iter().map(|&number| format!(" OR ticket_id = {}", first_ticket(number))).join("");
        let (from, remainder) = (first_ticket(from), first_ticket(0) % TICKETS_EACH);
        format!(
            "SELECT ticket_id, follows FROM tickets WHERE (ticket_id >= {from}{others}) AND ticket_id % {TICKETS_EACH} = {remainder}"
        )
    }

    fn read_receipts(&self, rows: &Rows) -> Result<Vec<Transaction>> {
        let read = |row: &[Option<String>]| {
            let [Some(ticket), follows] = row else { return None };
            let number = ticket.parse::<u64>().ok()?.checked_sub(self.tickets + 1)? / TICKETS_EACH;
            Some(Transaction { number, follows: follows.as_deref().map(str::parse).transpose().ok()? })
        };
        rows.iter().map(|row| read(row).with_context(|| format!("no transaction wrote the ticket {row:?}"))).collect()
    }

    fn audit(&self, from: Option<u64>) -> String {
        let ticket = from.map_or(0, |number| *self.tickets_of(number).start());
        format!(
            "SELECT * FROM
             (SELECT count(*) AS tickets, sum(minutes) AS minutes, count(nullif(status, 'closed')) AS unclosed
              FROM tickets WHERE ticket_id >= {ticket}) t,
             (SELECT count(*) AS messages, sum(ticket_id * words) AS words FROM messages WHERE ticket_id >= {ticket}) m,
             (SELECT sum(contact_id::bigint * tickets_opened) AS opened FROM contacts) c"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_tenant_has_about_a_seventh_of_the_tickets_and_most_have_few() {
        let helpdesk = Helpdesk::new(0.02, 1);
        let counts = (1..=helpdesk.tickets).map(|ticket| helpdesk.tenant_of(ticket)).counts();
        let share = |count: usize| count as f64 / helpdesk.tickets as f64;
        assert!((0.145..0.16).contains(&share(counts[&LARGEST_TENANT])));
        assert!(counts.values().filter(|&&count| share(count) < 0.001).count() > 3000);
        assert_eq!(helpdesk.dashboards().iter().map(|shape| shape.weight).sum::<u32>(), 100);
    }
}
