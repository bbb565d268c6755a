//! Every pair of writes and schema changes, in every order of their steps, with a third commit among them.
//!
//! A model runs the transactions that committed one after the other. In some order it must end as the cluster did, and
//! each must then empty, drop, rename or replace exactly what it saw in its snapshot. As in PostgreSQL, CASCADE may
//! find that another has dropped a view for it. The transactions are chosen so that no write skew can come of them,
//! which snapshot isolation would allow.

use std::{cell::RefCell, collections::BTreeMap};

use Step::*;
use futures::future::join_all;
use tokio_postgres::SimpleQueryMessage;

use crate::harness::{Client, Cluster, patiently, refusal};

/// Each works in schemas of its own.
const WORKERS: usize = 32;

const SETUP: &[Step] = &[Create("t"), Fill("t"), Create("archive"), View("v", "t", 0), View("w", "v", 0)];

const TRANSACTIONS: &[&[Step]] = &[
    &[Insert("t")],
    &[Update("t", 1)],
    &[Delete("t", 1)],
    &[Duplicate("t", 4)],
    &[Truncate("t")],
    &[Append("t", "archive"), Truncate("t")],
    &[Drop("TABLE", "t")],
    &[Create("new"), Append("t", "new"), Drop("TABLE", "t"), Rename("new", "t")],
    &[Rename("t", "old"), Create("t")],
    &[SetSchema("t")],
    &[Widen("t")],
    &[Redistribute("t")],
    &[View("r", "w", 0)],
    &[View("v", "archive", 7)],
    &[Drop("VIEW", "w")],
    &[Drop("VIEW", "w"), Reshaped("w", "v")],
];

/// These begin with a key on `t`.
const WITH_A_KEY: &[&[Step]] = &[
    &[Insert("t")],
    &[Upsert("t")],
    &[Merge("t")],
    &[Update("t", 1)],
    &[Duplicate("t", 4)],
    &[Truncate("t")],
    &[Truncate("t"), Insert("t")],
    &[Widen("t")],
    &[Redistribute("t")],
    &[DropKey("t"), Insert("t"), AddKey("t")],
];

/// Here `t` begins as a partition of `WHOLE`, and the one for all new rows.
const WITH_A_PARTITION: &[&[Step]] = &[
    &[Insert("t")],
    &[Insert(WHOLE)],
    &[Update(WHOLE, 1)],
    &[Delete("t", 1)],
    &[Duplicate(WHOLE, 4)],
    &[Truncate("t"), Insert("t")],
    &[Append("t", "archive"), Truncate("t")],
    &[Truncate(WHOLE)],
    &[Drop("TABLE", "t")],
    &[Rename("t", "old"), Create("t")],
    &[SetSchema("t")],
    &[Detach("t"), Rename("t", "old"), Partition("t")],
    &[Widen(WHOLE)],
    &[Redistribute(WHOLE)],
    &[View("v", "t", 0)],
];

/// Its row lies among those of the others, so their commits have to compare deletion vectors.
const THIRD: &[Step] = &[Update("t", 2)];

/// `A` and `B` run their statements, `a` and `b` commit, `s` only takes the second's snapshot, and `3` is the third commit.
/// The pairs come both ways round, so `a` is always first.
const ORDERS: [&str; 5] = ["ABab", "sAaBb", "BA3ab", "ABa3b", "sAa3Bb"];

const NAMES: [&str; 8] = [WHOLE, "t", "archive", "old", MOVED, "v", "w", "r"];
const WHOLE: &str = "whole";
const MOVED: &str = "moved";

type Name = &'static str;

#[derive(Clone, Copy, Debug)]
enum Step {
    Create(Name),
    /// Makes `WHOLE`, with a partition that stays empty.
    Partitioned,
    Partition(Name),
    Detach(Name),
    Fill(Name),
    Insert(Name),
    /// As `Insert`, unless the row is there.
    Upsert(Name),
    /// As `Insert`, and deletes the first row.
    Merge(Name),
    AddKey(Name),
    DropKey(Name),
    Update(Name, i32),
    Delete(Name, i32),
    Duplicate(Name, i32),
    Append(Name, Name),
    Truncate(Name),
    Drop(&'static str, Name),
    Rename(Name, Name),
    SetSchema(Name),
    Widen(Name),
    Redistribute(Name),
    /// Makes or replaces a view that adds a number to the rows of its source.
    View(Name, Name, i32),
    /// Makes a view whose column has another name.
    Reshaped(Name, Name),
}

#[derive(Clone, Debug, PartialEq)]
enum Relation {
    Table(Vec<i32>),
    View { source: Name, added: i32, is_reshaped: bool },
}

#[derive(Clone, Default)]
struct Model(
    BTreeMap<Name, Relation>,
    /// The table that has a key.
    Option<Name>,
    /// The partition that has the rows of `WHOLE`.
    Option<Name>,
);

/// All that a transaction has emptied, dropped, renamed or replaced.
struct Taken {
    by_name: Vec<Relation>,
    by_cascade: BTreeMap<Name, Relation>,
}

#[tokio::test]
async fn any_two_transactions_end_as_one_after_the_other_would_or_one_is_refused() {
    race_all_pairs(Cluster::on_files_with(1, "--memory 512MiB --threads 4").await, SETUP, TRANSACTIONS).await;
}

#[tokio::test]
async fn the_same_holds_for_inlined_rows() {
    race_all_pairs(Cluster::start_with(1, "--memory 512MiB --threads 4").await, SETUP, TRANSACTIONS).await;
}

#[tokio::test]
async fn the_same_holds_under_a_key() {
    let (setup, options) = ([SETUP, &[AddKey("t")]].concat(), "--memory 512MiB --threads 4");
    race_all_pairs(Cluster::start_with(1, options).await, &setup, WITH_A_KEY).await;
    race_all_pairs(Cluster::on_files_with(1, options).await, &setup, WITH_A_KEY).await;
}

#[tokio::test]
async fn the_same_holds_for_a_partition() {
    let setup = [Partitioned, Partition("t"), Fill("t"), Create("archive")];
    race_all_pairs(Cluster::start_with(1, "--memory 512MiB --threads 4").await, &setup, WITH_A_PARTITION).await;
}

async fn race_all_pairs(cluster: Cluster, setup: &[Step], transactions: &[&[Step]]) {
    let pairs = transactions.iter().flat_map(|a| transactions.iter().map(move |b| (*a, *b)));
    let races = RefCell::new(pairs.flat_map(|(a, b)| ORDERS.map(|order| (a, b, order))));
    let work = async |worker: usize| {
        let (schema, mut clients, mut wrong) = (format!("s{worker}"), Vec::new(), Vec::new());
        for _ in 0..3 {
            clients.push(cluster.connect(1).await);
            clients.last().unwrap().run(&format!("SET search_path = {schema}")).await;
        }
        let next = || races.borrow_mut().next();
        while let Some((a, b, order)) = next() {
            let outcome = race(&clients, &schema, setup, [a, b, THIRD], order).await;
            wrong.extend(outcome.err().map(|what| format!("{a:?} and {b:?} in the order {order}: {what}")));
        }
        wrong
    };
    let wrong = join_all((0..WORKERS).map(work)).await.concat();
    assert!(wrong.is_empty(), "{} races went wrong:\n{}", wrong.len(), wrong.join("\n"));
}

async fn race(
    clients: &[Client],
    schema: &str,
    setup: &[Step],
    transactions: [&[Step]; 3],
    order: &str,
) -> Result<(), String> {
    let text = |steps: &[Step]| steps.iter().map(|step| step.sql(schema) + ";").collect::<String>();
    let schemas =
        format!("DROP SCHEMA IF EXISTS {schema}, {schema}_2 CASCADE; CREATE SCHEMA {schema}; CREATE SCHEMA {schema}_2");
    clients[2].run(&format!("{schemas}; {}", text(setup))).await;
    let mut start = Model::default();
    start.run(setup).unwrap();

    let (mut committed, mut so_far) = (Vec::new(), start.clone());
    for step in order.chars() {
        let at = "AaBbs3".find(step).map(|at| [0, 0, 1, 1, 1, 2][at]).unwrap();
        let (client, steps) = (&clients[at], transactions[at]);
        let commit = match step {
            's' | 'A' | 'B' => {
                client.run(&format!("BEGIN; {}", if step == 's' { "SELECT 1".into() } else { text(steps) })).await;
                continue;
            }
            '3' => text(steps),
            _ => "COMMIT".into(),
        };
        let outcome = patiently(client.simple_query(&commit)).await;
        let snapshot = if step == '3' { so_far.clone() } else { start.clone() };
        if outcome.is_ok() {
            committed.push((steps, snapshot.clone().run(steps)));
            so_far.run(steps);
            continue;
        }
        // Any other error must be one that the statements would get if they were run now.
        let state = refusal(outcome).code().code().to_owned();
        if committed.is_empty() || state != "40001" && so_far.clone().run(steps).is_some() {
            clients[1].run("ROLLBACK").await;
            return Err(format!("{step} failed with {state}"));
        }
    }

    let mut found = Vec::new();
    for name in NAMES {
        let name = if name == MOVED { format!("{schema}_2.t") } else { name.into() };
        found.push(match patiently(clients[2].simple_query(&format!("SELECT * FROM {name} ORDER BY 1"))).await {
            Ok(messages) => Some(messages.iter().filter_map(first_value).collect::<Vec<_>>()),
            failure => match refusal(failure) {
                error if error.code().code() == "42P01" => None,
                error => return Err(format!("{name} cannot be read: {}", error.message())),
            },
        });
    }
    let explains = |order: &[usize; 3]| {
        let mut model = start.clone();
        let mut serial = order.iter().filter_map(|&at| committed.get(at));
        serial.all(|(steps, seen)| seen.as_ref().is_some_and(|seen| model.repeats(steps, seen)))
            && NAMES.map(|name| model.rows(name))[..] == found
    };
    let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    orders.iter().any(explains).then_some(()).ok_or_else(|| format!("{} commits left {found:?}", committed.len()))
}

fn first_value(message: &SimpleQueryMessage) -> Option<i32> {
    if let SimpleQueryMessage::Row(row) = message { row.get(0)?.parse().ok() } else { None }
}

impl Step {
    fn sql(self, schema: &str) -> String {
        match self {
            // With one key for all rows, they share a segment.
            Create(table) => format!("CREATE TABLE {table} (id integer, k integer) DISTRIBUTED BY (k)"),
            Partitioned => format!(
                "CREATE TABLE {WHOLE} (id integer, k integer) PARTITION BY LIST (k) DISTRIBUTED BY (k);
                 CREATE TABLE unused PARTITION OF {WHOLE} FOR VALUES IN (1)"
            ),
            Partition(table) => format!("CREATE TABLE {table} PARTITION OF {WHOLE} FOR VALUES IN (NULL)"),
            Detach(table) => format!("ALTER TABLE {WHOLE} DETACH PARTITION {table}"),
            Fill(table) => format!("INSERT INTO {table} (id) VALUES (1), (2), (3), (4)"),
            Insert(table) => format!("INSERT INTO {table} (id) VALUES (50)"),
            Upsert(table) => format!("INSERT INTO {table} (id) VALUES (50) ON CONFLICT DO NOTHING"),
            Merge(table) => format!(
                "MERGE INTO {table} USING (VALUES (1), (50)) s (n) ON id = n AND n = 1
                 WHEN MATCHED THEN DELETE WHEN NOT MATCHED AND n = 50 THEN INSERT VALUES (n)"
            ),
            AddKey(table) => format!("ALTER TABLE {table} ADD CONSTRAINT once UNIQUE NULLS NOT DISTINCT (id, k)"),
            DropKey(table) => format!("ALTER TABLE {table} DROP CONSTRAINT once"),
            Update(table, id) => format!("UPDATE {table} SET id = id + 10 WHERE id IN ({id}, {id} + 2)"),
            Delete(table, id) => format!("DELETE FROM {table} WHERE id = {id}"),
            Duplicate(table, id) => format!("INSERT INTO {table} (id) SELECT 60 FROM {table} WHERE id % 10 = {id}"),
            Append(from, to) => format!("INSERT INTO {to} (id) SELECT id FROM {from}"),
            Truncate(table) => format!("TRUNCATE {table}"),
            Drop(kind, name) => format!("DROP {kind} {name} CASCADE"),
            Rename(old, new) => format!("ALTER TABLE {old} RENAME TO {new}"),
            SetSchema(table) => format!("ALTER TABLE {table} SET SCHEMA {schema}_2"),
            Widen(table) => format!("ALTER TABLE {table} ADD IF NOT EXISTS more text"),
            Redistribute(table) => format!("ALTER TABLE {table} SET DISTRIBUTED REPLICATED"),
            View(name, source, added) => {
                format!("CREATE OR REPLACE VIEW {name} AS SELECT id + {added} AS id FROM {source}")
            }
            Reshaped(name, source) => format!("CREATE VIEW {name} AS SELECT id AS other FROM {source}"),
        }
    }
}

impl Model {
    /// Runs the steps. Says whether they take just what they had seen, less the dependent views that no longer exist.
    fn repeats(&mut self, steps: &[Step], seen: &Taken) -> bool {
        let mut dependents = seen.by_cascade.clone();
        dependents.retain(|name, _| self.0.contains_key(name));
        self.run(steps).is_some_and(|taken| taken.by_name == seen.by_name && taken.by_cascade == dependents)
    }

    /// Gives None if one of the steps fails.
    fn run(&mut self, steps: &[Step]) -> Option<Taken> {
        let (mut taken, mut by_cascade) = (Vec::new(), BTreeMap::new());
        for &step in steps {
            match step {
                Create(name) => self.add(name, Relation::Table(Vec::new()))?,
                Partitioned => self.add(WHOLE, Relation::Table(Vec::new()))?,
                Partition(name) => self.2 = self.run(&[Create(name)]).map(|_| Some(name))?,
                Detach(name) => {
                    self.2.take_if(|it| *it == name)?;
                    taken.push(self.0[name].clone());
                }
                Fill(name) => self.table(name)?.extend(1..=4),
                Upsert(name) if self.table(name)?.contains(&50) => {}
                Insert(name) | Upsert(name) => self.table(name)?.push(50),
                Merge(name) => _ = self.run(&[Delete(name, 1), Insert(name)])?,
                AddKey(name) => self.1 = Some(name),
                DropKey(_) => self.1 = None,
                Update(name, id) => {
                    self.table(name)?.iter_mut().filter(|row| [id, id + 2].contains(row)).for_each(|row| *row += 10)
                }
                Delete(name, id) => self.table(name)?.retain(|row| *row != id),
                Duplicate(name, id) => {
                    let copies = self.rows(name)?.into_iter().filter(|row| row % 10 == id).map(|_| 60);
                    self.table(name)?.extend(copies);
                }
                Append(from, to) => {
                    let rows = self.rows(from)?;
                    self.table(to)?.extend(rows);
                }
                Truncate(name) => taken.push(Relation::Table(std::mem::take(self.table(name)?))),
                Drop(_, name) => {
                    taken.push(self.0.remove(name)?);
                    self.2.take_if(|it| *it == name);
                    while let Some(&orphan) = self.0.keys().find(|name| self.rows(name).is_none()) {
                        by_cascade.extend(self.0.remove_entry(orphan));
                    }
                }
                Rename(old, new) => taken.push(self.rename(old, new)?),
                SetSchema(name) => taken.push(self.rename(name, MOVED)?),
                Widen(name) | Redistribute(name) => _ = self.table(name)?,
                View(name, source, added) => {
                    let has_id = !matches!(self.0.get(source)?, Relation::View { is_reshaped: true, .. });
                    taken.extend(
                        self.0.insert(name, has_id.then_some(Relation::View { source, added, is_reshaped: false })?),
                    );
                }
                Reshaped(name, source) => {
                    self.0.get(source)?;
                    self.add(name, Relation::View { source, added: 0, is_reshaped: true })?;
                }
            }
            if let Some(keyed) = self.1
                && self.rows(keyed)?.windows(2).any(|pair| pair[0] == pair[1])
            {
                return None;
            }
        }
        Some(Taken { by_name: taken, by_cascade })
    }

    fn add(&mut self, name: Name, relation: Relation) -> Option<()> {
        self.0.insert(name, relation).is_none().then_some(())
    }

    /// Views follow their table.
    fn rename(&mut self, old: Name, new: Name) -> Option<Relation> {
        let table = self.0.remove(old)?;
        self.add(new, table.clone())?;
        self.2 = self.2.map(|it| if it == old { new } else { it });
        for relation in self.0.values_mut() {
            match relation {
                Relation::View { source, .. } if *source == old => *source = new,
                _ => {}
            }
        }
        Some(table)
    }

    fn holder(&self, name: Name) -> Name {
        self.2.filter(|_| name == WHOLE).unwrap_or(name)
    }

    fn table(&mut self, name: Name) -> Option<&mut Vec<i32>> {
        let name = self.holder(name);
        if let Relation::Table(rows) = self.0.get_mut(name)? { Some(rows) } else { None }
    }

    /// In order.
    fn rows(&self, name: Name) -> Option<Vec<i32>> {
        let mut rows = match self.0.get(self.holder(name))? {
            Relation::Table(rows) => rows.clone(),
            Relation::View { source, added, .. } => self.rows(source)?.iter().map(|row| row + added).collect(),
        };
        rows.sort_unstable();
        Some(rows)
    }
}
