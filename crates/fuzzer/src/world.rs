//! The tables, rows and views of one seed.

use std::collections::{HashMap, HashSet};

use itertools::Itertools;

use crate::{
    dice::{Dice, mix},
    generate::{self, Column, Relation},
    values::{Kind, Type},
};

/// Small worlds have the empty shards and the lone rows. Only in large ones is it worth the planner's while to
/// measure, to reduce and to aggregate early.
const SMALL_ROWS: [usize; 13] = [0, 1, 3, 6, 10, 10, 16, 16, 25, 25, 40, 60, 90];
const LARGE_ROWS: [usize; 14] = [0, 4, 25, 60, 120, 250, 400, 900, 900, 1400, 2000, 3000, 4000, 6000];

/// Now and then a table fills several batches on each node. Its rows can still be numbered by a smallint.
const HUGE_ROWS: usize = 32_000;

/// Keeps a statement within Shardline's limit on its length.
const MAX_INSERT_ROWS: usize = 2000;

#[derive(Clone)]
pub struct World {
    pub seed: u64,
    /// Starts every name, so that many worlds can share a cluster.
    pub prefix: String,
    pub tables: Vec<Table>,
    /// Names and definitions. A view reads only tables.
    pub views: Vec<(String, String)>,
    /// The tables and the views, as queries see them.
    pub relations: Vec<Relation>,
}

#[derive(Clone)]
pub struct Table {
    pub name: String,
    /// Names and types.
    pub columns: Vec<(String, String)>,
    /// Literals.
    pub rows: Vec<Vec<String>>,
    /// The columns of the distribution key. A table without any is replicated.
    pub key: Vec<String>,
    pub commits: usize,
    /// DELETE and UPDATE statements, with `@` for the table.
    pub changes: Vec<String>,
    pub analyzed: bool,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let (dice, prefix) = (Dice::new(seed, u64::MAX, HashSet::new()), format!("w{seed}_"));
        let choices: &[usize] = if dice.chance(50) { &LARGE_ROWS } else { &SMALL_ROWS };
        let mut sizes = (0..4 + dice.below(4)).map(|_| dice.pick(choices)).collect_vec();
        sizes.extend(dice.maybe(4, || HUGE_ROWS));
        // Keys meet only if several tables have columns of one kind.
        let key_kind = dice.weighted(&Kind::WEIGHTED);
        let (tables, mut relations): (Vec<_>, Vec<_>) =
            (0..sizes.len()).map(|at| table(&dice, format!("{prefix}t{at}"), sizes[at], &sizes, key_kind)).unzip();
        let (mut views, definitions) = (vec![], dice.some(2, 60, || generate::view(&dice, &relations)));
        for view in definitions {
            let name = format!("{prefix}v{}", views.len());
            views.push((name.clone(), view.sql.clone()));
            relations.push(Relation { sql: name, ..view });
        }
        Self { seed, prefix, tables, views, relations }
    }

    /// The statements that make this world. Only Shardline is told how to distribute and sort it.
    pub fn statements(&self, distributed: bool) -> Vec<String> {
        let mut statements = vec![];
        for Table { name, columns, rows, key, commits, changes, analyzed } in &self.tables {
            let mut layout = match (distributed, key.is_empty()) {
                (false, _) => String::new(),
                (true, true) => " DISTRIBUTED REPLICATED".into(),
                (true, false) => format!(" DISTRIBUTED BY ({})", key.join(", ")),
            };
            // It takes no dice, so that a seed keeps its tables and queries.
            let draw = mix(self.seed ^ statements.len() as u64) as usize;
            if distributed && draw.is_multiple_of(2) {
                let keys = columns.iter().cycle().skip(draw / 2 % columns.len()).take(1 + draw / 64 % 2);
                layout += &format!(" CLUSTER BY ({})", keys.map(|(name, _)| name).unique().join(", "));
            }
            let definitions = columns.iter().map(|(name, declared)| format!("{name} {declared}")).join(", ");
            statements.push(format!("CREATE TABLE {name} ({definitions}){layout}"));
            for commit in rows.chunks(rows.len().div_ceil(*commits).clamp(1, MAX_INSERT_ROWS)) {
                let values = commit.iter().map(|row| format!("({})", row.join(", "))).join(", ");
                statements.push(format!("INSERT INTO {name} VALUES {values}"));
            }
            statements.extend(changes.iter().map(|change| change.replace('@', name)));
            if *analyzed || !distributed {
                statements.push(format!("ANALYZE {name}"));
            }
        }
        statements.extend(self.views.iter().map(|(name, sql)| format!("CREATE VIEW {name} AS {sql}")));
        statements
    }

    /// PostgreSQL runs many correlated subqueries once for each row, which takes too long without these.
    pub fn indexes(&self) -> Vec<String> {
        let large = self.tables.iter().filter(|table| table.rows.len() > 100);
        large
            .flat_map(|it| it.columns.iter().map(|(name, _)| format!("CREATE INDEX ON {} ({name})", it.name)))
            .collect()
    }

    pub fn drop_statement(&self) -> String {
        format!("DROP TABLE IF EXISTS {} CASCADE", self.tables.iter().map(|table| &table.name).join(", "))
    }
}

fn table(dice: &Dice, name: String, rows: usize, sizes: &[usize], key_kind: Kind) -> (Table, Relation) {
    let names = &["a", "b", "c", "d", "e", "f", "g"][..3 + dice.below(5)];
    let keys: [(u64, &[&str]); 8] = [
        (30, &["a"]),
        (20, &["b"]),
        (5, &["c"]),
        (10, &["a", "b"]),
        (5, &["b", "a"]),
        (10, &["b", "c"]),
        (4, &["a", "b", "c"]),
        (16, &[]),
    ];
    let key = dice.weighted(&keys);
    let (mut definitions, mut columns, mut data) = (vec![], vec![], vec![]);
    for (at, &name) in names.iter().enumerate() {
        let kind = match at {
            0..3 => dice.weighted(&[(60, Kind::Int), (40, key_kind)]),
            _ => dice.weighted(&Kind::WEIGHTED),
        };
        let of = dice.pick(&kind.types());
        let values = match at {
            0 if dice.chance(80) => (0..rows).map(|row| Some(kind.nth(row))).collect(),
            3.. if of.name == "text" && dice.chance(60) => (0..rows).map(|_| Some(wide_text(dice))).collect(),
            _ => skewed(dice, of, rows, sizes),
        };
        // Equal values of a plain numeric may have different scales.
        let values: Vec<_> = match of.name == "numeric" && dice.chance(70) {
            true => values.into_iter().map(|value| value.map(|value| with_zeros(dice, value))).collect(),
            false => values,
        };
        let not_null = if values.iter().all(Option::is_some) && dice.chance(50) { " NOT NULL" } else { "" };
        definitions.push((name.to_string(), format!("{}{not_null}", of.name)));
        let counts: HashMap<_, _> = values.iter().flatten().counts();
        let collisions = counts.values().map(|&count| (count as f64 / rows as f64).powi(2)).sum();
        let key_part = key.iter().position(|&part| part == name);
        columns.push(Column { collisions, key_part, ..Column::new(name.into(), kind, dice.address()) });
        data.push(values);
    }
    let literal = |value: &Option<String>| value.as_ref().map_or("NULL".into(), |value| format!("'{value}'"));
    let relation = Relation { sql: name.clone(), columns, rows: rows as f64 };
    let changes = dice.some(2, 15, || {
        let (column, rows) = (dice.pick(&relation.columns), generate::rows_of(dice, &relation));
        match dice.chance(40) && column.collisions > 0.01 {
            true => format!("UPDATE @ r SET {} = '{}' WHERE {rows}", column.sql, column.kind.nth(2)),
            false => format!("DELETE FROM @ r WHERE {rows}"),
        }
    });
    let table = Table {
        name,
        changes,
        columns: definitions,
        rows: (0..rows).map(|row| data.iter().map(|values| literal(&values[row])).collect()).collect(),
        key: key.iter().map(|part| part.to_string()).collect(),
        commits: 1 + dice.below(3),
        analyzed: dice.chance(50),
    };
    (table, relation)
}

/// Refers to the rows of some table, or to a few categories, and perhaps has one hot value.
fn skewed(dice: &Dice, of: &Type, rows: usize, sizes: &[usize]) -> Vec<Option<String>> {
    let distinct = dice.weighted(&[(3, dice.pick(sizes).max(2)), (1, dice.pick(&[1, 3, 8, 30]))]);
    let nulls = dice.weighted(&[(40, 0), (30, 3), (20, 20), (8, 60), (2, 100)]);
    let (edges, edge_share) = (of.edges(), dice.pick(&[0, 2, if rows < 100 { 30 } else { 5 }]));
    let (hot, hot_share) = (dice.below(distinct.min(4)), dice.pick(&[0, 0, 0, 20, 70]));
    let ascending = dice.chance(15);
    let value = |row: usize| match () {
        _ if dice.chance(edge_share) => dice.pick(&edges).to_string(),
        _ if dice.chance(hot_share) => of.kind.nth(hot),
        _ if ascending => of.kind.nth(row * distinct / rows),
        _ => of.kind.nth(dice.below(distinct)),
    };
    (0..rows).map(|row| (!dice.chance(nulls)).then(|| value(row))).collect()
}

fn with_zeros(dice: &Dice, number: String) -> String {
    if number.contains(['.', 'e']) { number } else { number + dice.pick(&["", "", ".0", ".000"]) }
}

/// Does not compress, so that it is worth not sending.
fn wide_text(dice: &Dice) -> String {
    let start = dice.address();
    (0..2 + dice.below(12) as u64).map(|word| format!("{:x}", mix(start ^ word))).join(" ")
}
