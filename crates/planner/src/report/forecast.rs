//! What a query is expected to move with its tables laid out as they are, and which other keys might move less.

use std::collections::{BTreeSet, HashMap};

use itertools::Itertools;
use model::{
    Column, TableId,
    plan::{Operator, Route, Scan, Source},
};

use crate::{
    prepare::conditions::hashes_as,
    report::hindsight,
    search::candidate::{Candidate, Step},
};

/// About what a small plan and its report take. It is what a lookup by key saves on each node that it spares.
const CONTROL_BYTES_PER_NODE: f64 = 200.0;

pub struct Forecast {
    pub wire_bytes: f64,
    /// Of its answer.
    pub rows: f64,
    /// The positions of a table's columns that the query joins or groups by.
    pub keys: BTreeSet<(TableId, Vec<usize>)>,
}

impl Forecast {
    pub(crate) fn of(plan: &Candidate) -> Self {
        let (mut stored, mut copies) = (HashMap::new(), HashMap::new());
        let (mut wanted, mut nodes) = (Vec::<Vec<Column>>::new(), 1.0);
        plan.walk(&mut |it| {
            nodes = it.nodes().max(nodes);
            match &it.step {
                Step::Source(operator, _) | Step::Local(operator) => match &**operator {
                    Operator::Scan(Scan { source: Source::Table(table), columns, .. }) => {
                        stored.extend(columns.iter().map(|it| (it.1, (*table, it.0))))
                    }
                    Operator::Map(exprs) => {
                        copies.extend(exprs.iter().filter_map(|it| Some((it.0, hashes_as(&it.1)?))))
                    }
                    _ => {}
                },
                Step::Join(join, ..) => {
                    wanted.push(join.keys.iter().map(|key| key.left).collect());
                    wanted.push(join.keys.iter().map(|key| key.right).collect());
                }
                Step::Exchange(Route::ToShards(key) | Route::Spread(key), ..) => wanted.push(key.clone()),
                _ => {}
            }
        });
        let origin = |column: &Column| stored.get(column).or_else(|| stored.get(copies.get(column)?)).copied();
        let mut keys = BTreeSet::new();
        for key in wanted {
            let parts = key.iter().filter_map(origin).unique().collect_vec();
            keys.extend(parts.iter().map(|&(table, position)| (table, vec![position])));
            if let Ok(table) = parts.iter().map(|it| it.0).all_equal_value() {
                keys.insert((table, parts.iter().map(|it| it.1).collect()));
            }
        }
        Self { wire_bytes: hindsight::expected_bytes(plan) + nodes * CONTROL_BYTES_PER_NODE, rows: plan.rows(), keys }
    }
}
