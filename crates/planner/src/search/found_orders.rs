//! The join orders that earlier searches of one attempt have found.
//!
//! Each stage is followed by a search of the whole query, but tells nothing new of most of its graphs, such as those of
//! subqueries that run later, or of the rival plans of a top-N. For those, only the orders that won before are priced again.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
};

use itertools::Itertools;

use crate::{
    Settings,
    prepare::graph::Set,
    search::candidate::{Choices, Sides, Step},
};

#[derive(Clone, Default)]
pub struct FoundOrders(Arc<Mutex<Vec<Found>>>);

struct Found {
    given: Given,
    joins: Vec<Sides>,
    /// Of each of those joins. A set takes its estimate from the first pair that makes it, which may not be among them.
    rows: HashMap<Set, f64>,
}

/// What a search of one graph started from.
#[derive(PartialEq)]
pub struct Given {
    pub graph: usize,
    /// Each with its rows.
    pub units: Vec<(Set, f64)>,
    /// How many samples had been taken. They tell of hot keys.
    pub samples: usize,
    pub settings: Settings,
}

impl FoundOrders {
    pub fn get(&self, given: &Given) -> (Vec<Sides>, HashMap<Set, f64>) {
        let all = self.0.lock().expect("nothing panics under this lock");
        all.iter().find(|it| it.given == *given).map(|it| (it.joins.clone(), it.rows.clone())).unwrap_or_default()
    }

    pub fn note(&self, given: Given, choices: &Choices, rows_of: impl Fn(Set) -> f64) {
        let mut joins = vec![];
        for plan in choices.iter() {
            plan.walk(&mut |it| joins.extend(if let Step::Join(_, _, sides) = it.step { sides } else { None }));
        }
        let joins = joins.into_iter().filter(|it| it.graph == given.graph).unique().collect_vec();
        let rows = joins.iter().map(|it| it.left | it.right).map(|set| (set, rows_of(set))).collect();
        self.0.lock().expect("nothing panics under this lock").push(Found { given, joins, rows });
    }
}
