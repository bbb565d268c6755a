//! A shared result is planned before its readers, and only one of its plans can be held. So that choice looks ahead to the
//! columns by which the readers join and group.

use std::{collections::HashSet, sync::Arc};

use itertools::Itertools;
use model::Column;

use crate::{
    costing::cost::Traffic,
    prepare::tree::{Kind, LogicalNode},
    search::candidate::{Candidate, Choices},
};

/// A reader may want only some rows and columns. So sparing it an exchange is worth this share of a shuffle of the whole.
const SPARED_SHARE: f64 = 0.25;

/// For each reader: the shared result, and those of its columns by which rows meet above the reader.
#[derive(Clone, Default)]
pub struct ReaderKeys(Vec<(usize, Vec<Column>)>);

impl ReaderKeys {
    pub fn of<'a>(nodes: impl IntoIterator<Item = &'a LogicalNode>) -> Self {
        let (mut keys, mut meeting) = (Self::default(), HashSet::new());
        nodes.into_iter().for_each(|node| keys.visit(node, &mut meeting));
        keys
    }

    fn visit(&mut self, node: &LogicalNode, meeting: &mut HashSet<Column>) {
        model::interrupt::poll();
        match &node.kind {
            Kind::Joins(graph) => meeting.extend(graph.classes.iter().flatten().map(|member| member.1)),
            Kind::Aggregate(_, grouping) => meeting.extend(&grouping.keys),
            Kind::Window(_, it) => meeting.extend(&it.window.partition),
            Kind::Shared(index, sources) => {
                let read = node.columns.iter().zip(sources).filter(|(own, _)| meeting.contains(own));
                self.0.push((*index, read.map(|it| *it.1).collect()));
            }
            _ => {}
        }
        node.inputs().into_iter().for_each(|input| self.visit(input, meeting));
    }

    /// The plan of a shared result that is cheapest, less what its partitioning spares the readers.
    pub fn best<'a>(&self, index: usize, choices: &'a Choices, owners: f64) -> &'a Arc<Candidate> {
        let spared = SPARED_SHARE * Traffic::any_shuffle(&choices.best().estimate, owners, owners);
        let readers = self.0.iter().filter(|it| it.0 == index).collect_vec();
        let price = |plan: &Candidate| {
            let serves = plan.nodes() == 1.0 || readers.iter().any(|(_, keys)| plan.partitioning.groups_by(keys));
            plan.score() - if serves { spared } else { 0.0 }
        };
        choices.iter().min_by(|a, b| price(a).total_cmp(&price(b))).expect("every result has a plan")
    }
}
