//! Random queries give the same rows through derived tables, whatever has changed since those were built or kept up.

use std::{collections::BTreeMap, sync::Arc};

use itertools::Itertools;
use model::{
    Expr, FullName, Table, TableId, TableStats, Value,
    derived::{Available, Changed, Definition, Lag, Layout},
    logical::{JoinKind, Query},
    plan::ChangedRows,
};
use rand::prelude::*;

use super::{
    random::{Generator, cluster, compare, value},
    simulator::{Row, Simulator},
};
use crate::derived::{
    block::Block,
    build,
    choose::{at, normalized, places},
    consolidate,
    copy::Selection,
    covers, demands, propose, upkeep,
};

#[test]
fn derived_tables_change_no_answer_however_far_they_lag() {
    let queries = std::env::var("PLANNER_QUERIES").map_or(700, |count| count.parse().unwrap());
    let mut seen = BTreeMap::new();
    (0..queries).for_each(|seed| check(seed, &mut seen));
    println!("{seen:?}");
    for feature in
        ["copy", "rollup", "join", "left join", "semi join", "anti join", "attached join", "self join", "extreme"]
    {
        assert!(seen.contains_key(&format!("{feature}, behind")), "{feature} is not tried: {seen:?}");
    }
}

#[test]
fn what_is_proposed_for_a_demand_covers_it() {
    let mut proposed = 0;
    for seed in 0..500 {
        let (mut rng, context, simulator) = cluster(seed);
        let (query, _) = Generator::new(&mut rng, &simulator).query();
        let bases = simulator.tables.values().map(|it| it.0.clone()).collect_vec();
        for demand in demands(&query, &context.stats) {
            assert!(covers(&demand.definition, &demand, &bases), "seed {seed}: {demand:?}");
            for proposal in propose(std::slice::from_ref(&demand), &bases, &context) {
                assert!(covers(&proposal.definition, &demand, &bases), "seed {seed}: {proposal:?}\n{demand:?}");
                proposed += 1;
            }
        }
    }
    assert!(proposed > 50, "{proposed}");
}

fn check(seed: u64, seen: &mut BTreeMap<String, usize>) {
    let (mut rng, mut context, simulator) = cluster(seed);
    let mut generator = Generator::new(&mut rng, &simulator);
    generator.suits_rollups = true;
    let (query, expected) = generator.query();
    let definitions = definitions(&query, &mut rng);
    let mut history = History::leading_to(simulator, &mut rng);
    for (id, definition) in (100..).map(TableId).zip(definitions) {
        let table = Arc::new(definition.table(id, FullName::public(&format!("d{id}"))));
        let lag = history.keep(&definition, &table, &mut rng);
        context.stats.insert(id, TableStats { rows: 1 << rng.random_range(0..24), ..Default::default() }.into());
        context.derived.push(Available { definition: definition.into(), table, lag });
    }
    context.settings.prefers_derived = rng.random_bool(0.8);
    let planner = compare((seed, rng), context, history.simulator, (query, expected), &mut BTreeMap::new());
    for Available { definition, lag, .. } in planner.derived_used() {
        let Definition { relations, measures, .. } = &**definition;
        let features = [
            (if definition.is_copy() { "copy" } else { "rollup" }, true),
            ("join", relations.len() > 1),
            ("left join", relations.iter().any(|it| it.kind() == JoinKind::Left)),
            ("semi join", relations.iter().any(|it| it.kind() == JoinKind::Semi)),
            ("anti join", relations.iter().any(|it| it.kind() == JoinKind::Anti)),
            ("attached join", definition.sides().len() < relations.len()),
            ("self join", relations.len() > definition.bases().len()),
            ("extreme", measures.iter().any(|it| !it.is_subtractable())),
        ];
        let state = if relations.iter().any(|it| lag.of(it.table).rows() > 0) { "behind" } else { "fresh" };
        features.iter().filter(|it| it.1).for_each(|it| *seen.entry(format!("{}, {state}", it.0)).or_default() += 1);
    }
}

/// For random parts of the query. Some are then spoiled, and must match only if they still serve.
fn definitions(query: &Query, rng: &mut StdRng) -> Vec<Definition> {
    let (query, mut all) = (normalized(query), vec![]);
    for block in places(&query, false).iter().filter_map(|path| Block::of(at(&query, path))) {
        let (salt, wanted) = (rng.random::<u64>(), rng.random::<u64>() | rng.random::<u64>());
        let Some(first) = block.largest(&|table| salt >> table.0 & 3) else { continue };
        let is_fixed = |expr: &Expr| matches!(expr, Expr::Column(_)) || salt >> (model::encoded_len(expr) % 60) & 3 > 0;
        let leaves = block.joined_with(first, &|at| wanted >> at & 1 == 1);
        all.extend(block.demand(&leaves, &is_fixed).map(|it| it.definition));
    }
    let scans = places(&query, true).into_iter().filter(|_| rng.random_bool(0.15));
    all.extend(scans.filter_map(|path| Some(Selection::of(at(&query, &path), &query)?.definition())));
    for it in &mut all {
        match rng.random_range(0..24) {
            0 => drop(it.conditions.pop()),
            1 => drop(it.keys.pop()),
            2 => it.measures.truncate(2),
            3 => it.relations.iter_mut().flat_map(|it| &mut it.attachment).for_each(|it| it.0 = JoinKind::Left),
            4 => it.relations.iter_mut().flat_map(|it| &mut it.attachment).for_each(|it| drop(it.1.pop())),
            5 if let [a, b, ..] = &it.keys[..]
                && a.ty() == b.ty() =>
            {
                it.conditions.push(a.clone().compare(model::Comparison::Equal, b.clone()))
            }
            // Its conditions are left to the reader.
            6..9 => it.keys.extend(it.conditions.pop().iter().flat_map(Expr::columns).map(Expr::from)),
            _ => {}
        }
        it.layout = match (rng.random_range(0..4), it.keys.len()) {
            (0, _) => Layout::Replicated,
            (1, _) | (_, 0) => Layout::Parts(rng.random_range(1..4)),
            (_, keys) => Layout::Hashed(vec![rng.random_range(0..keys)]),
        };
        it.order.clear();
    }
    all.retain(|it| it.relations.len() <= 3);
    all
}

/// Versions of the base tables, of which the last is the one that the query reads.
struct History {
    simulator: Simulator,
    bases: Vec<Arc<Table>>,
    /// For each base table.
    versions: Vec<[Vec<Row>; 4]>,
    ids: i64,
}

impl History {
    fn leading_to(simulator: Simulator, rng: &mut StdRng) -> Self {
        let bases = simulator.tables.values().map(|it| it.0.clone()).sorted_by_key(|it| it.id).collect_vec();
        let (mut history, most_deleted) = (Self { simulator, bases, versions: vec![], ids: 0 }, rng.random_range(0..4));
        for table in history.bases.clone() {
            let mut rows = history.with_ids(history.simulator.tables[&table.id].1.clone());
            let mut versions = [(); 4].map(|()| {
                let later = rows.clone();
                if rng.random_bool(0.6) {
                    rows.retain(|_| rng.random_bool(0.8));
                    // Most deleted rows were updated, so that their groups live on.
                    let deleted = (0..rng.random_range(0..=most_deleted)).map(|_| {
                        let successor = later.choose(rng);
                        let earlier = |at: usize| match successor.map(|row| &row[at]) {
                            Some(same) if *same != Value::Null && rng.random_bool(0.7) => same.clone(),
                            _ => value(rng),
                        };
                        (0..table.columns.len()).map(earlier).collect()
                    });
                    rows.extend(history.with_ids(deleted.collect()));
                }
                later
            });
            versions.reverse();
            history.versions.push(versions);
        }
        history.move_to(3);
        history
    }

    /// Builds it at the first version, and keeps it up through all but the last.
    fn keep(&mut self, definition: &Definition, table: &Arc<Table>, rng: &mut StdRng) -> Lag {
        for version in 0..3 {
            let lag = self.move_to(version);
            match upkeep(definition, &self.bases, table, &lag).filter(|_| version > 0) {
                Some(query) => self.write(table, &query, true),
                None => self.write(table, &build(definition, &self.bases, table), false),
            }
            if rng.random_bool(0.2) {
                self.write(table, &consolidate(definition, table), false);
            }
        }
        self.move_to(3)
    }

    /// Gives the changes since the version before.
    fn move_to(&mut self, version: usize) -> Lag {
        let mut changed = vec![];
        for (table, versions) in self.bases.iter().zip(&self.versions) {
            self.simulator.tables.insert(table.id, (table.clone(), versions[version].clone()));
            self.simulator.earlier.insert(table.id, versions[version.saturating_sub(1)].clone());
            let count = |rows| self.simulator.changes(table.id, rows).len() as u64;
            changed.push(Changed {
                table: table.id,
                added: count(ChangedRows::Added),
                deleted: count(ChangedRows::Deleted),
            });
        }
        Lag { changed, ..Lag::default() }
    }

    fn write(&mut self, table: &Arc<Table>, query: &Query, keeps_rows: bool) {
        let mut rows = if keeps_rows { self.simulator.tables[&table.id].1.clone() } else { vec![] };
        for mut row in self.simulator.logical(&normalized(query).root, &[]).project(&query.output).rows {
            match &row.split_off(table.columns.len())[..] {
                [id @ .., Value::Boolean(false)] => rows.retain(|old| !old.ends_with(id)),
                _ => rows.extend(self.with_ids(vec![row])),
            }
        }
        self.simulator.tables.insert(table.id, (table.clone(), rows));
    }

    fn with_ids(&mut self, mut rows: Vec<Row>) -> Vec<Row> {
        for row in &mut rows {
            self.ids += 1;
            row.extend([self.ids / 8, self.ids % 8].map(Value::Int));
        }
        rows
    }
}
