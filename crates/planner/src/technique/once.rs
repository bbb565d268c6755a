//! A table that is joined in several roles is broadcast once, and every node holds it for all of them.

use std::sync::Arc;

use itertools::Itertools;
use model::{
    Expr, TableId, logical,
    plan::{Operator, Source},
};

use crate::{
    Technique,
    costing::cost::STAGE_BYTES,
    prepare::tree::Scan,
    search::{
        Search,
        candidate::{Candidate, Origin, Step},
        partitioning::Partitioning,
    },
};

/// Columns of a whole table that several scans deliver.
pub struct Twin {
    table: TableId,
    positions: Vec<usize>,
    scans: usize,
}

pub fn twins<'a>(scans: impl IntoIterator<Item = &'a Scan>) -> Vec<Twin> {
    let whole = scans.into_iter().filter(|scan| scan.filter.is_empty());
    let read = |scan: &Scan| match &scan.source {
        logical::Source::Table(table) => Some((table.id, scan.columns.iter().map(|it| it.0).collect_vec())),
        logical::Source::Files(_) | logical::Source::Changes(..) => None,
    };
    let all = whole.filter_map(read).sorted();
    let repeated = all.dedup_with_count().filter(|it| it.0 > 1);
    repeated.map(|(scans, (table, positions))| Twin { table, positions, scans }).collect()
}

/// Whether a plan counts on sharing a broadcast with a role that turned out to need none.
pub fn shares_in_vain(plan: &Candidate) -> bool {
    let mut shared = vec![];
    plan.walk(&mut |it| match it.step {
        Step::Checkpoint(checkpoint) if matches!(checkpoint.origin, Origin::Twin(_)) => shared.push(checkpoint.origin),
        _ => {}
    });
    shared.into_iter().counts().values().any(|&roles| roles == 1)
}

impl Search<'_> {
    /// As `broadcast`, at a share of its price if the input is a twin.
    pub fn broadcast_once(&self, input: &Arc<Candidate>, receivers: f64) -> Arc<Candidate> {
        let plain = self.broadcast(input, receivers);
        let Step::Source(operator, name) = &input.step else { return plain };
        let Operator::Scan(scan) = &**operator else { return plain };
        let is_it = |twin: &Twin| {
            scan.source == Source::Table(twin.table) && scan.columns.iter().map(|it| &it.0).eq(&twin.positions)
        };
        let is_whole = scan.filter == Expr::TRUE && scan.columns.iter().map(|it| it.1).eq(input.estimate.delivered());
        let Some(at) = self.twins.iter().position(is_it).filter(|_| is_whole) else { return plain };
        if let Some(held) = self.knowledge.held(Origin::Twin(at)) {
            let Step::Source(operator, _) = &held.candidate.step else { return plain };
            let read =
                Candidate::source(Operator::clone(operator), name, input.estimate.clone(), Partitioning::REPLICATED);
            return Arc::new(read);
        }
        let cost = (plain.cost + STAGE_BYTES * receivers) / self.twins[at].scans as f64;
        if cost >= self.sparing_holders(plain.clone(), receivers).cost
            || receivers < self.owners.len() as f64
            || !self.uses(Technique::BroadcastOnce)
        {
            return plain;
        }
        let plain = plain.using(Technique::BroadcastOnce);
        self.checkpoint(&plain, Origin::Twin(at), input.rows(), false, cost - plain.cost)
    }
}
