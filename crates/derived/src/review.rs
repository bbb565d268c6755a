//! What the planner would build for a shape of query, and whether a table that exists does as well.

use catalog::Snapshot;
use coordinator::Coordinator;
use model::{
    Result, TableId,
    derived::{Available, Definition, Demand},
};
use planner::derived::Proposal;

use crate::{shapes::Candidate, writes::Writes};

/// What building costs, in core-seconds: for each unit of its plan's cost, and each byte that is stored (journal 1781).
const COST_SECONDS: f64 = 100e-9;
const BYTE_SECONDS: f64 = 50e-9;

/// A guess at what one base table's changes cost a reader: on each node, and for each row of the tables that they are joined with.
const CHANGES_NODE_SECONDS: f64 = 2e-3;
const JOINED_ROW_SECONDS: f64 = 10e-9;

/// A table that covers a shape makes another needless, unless that would be so many times smaller.
const SMALLER_TIMES: u64 = 16;

/// A table of so few rows is read in no time.
const FEW_ROWS: u64 = 1 << 16;

/// A build is abandoned if it has so many times its estimated rows, and is no small share of its base tables either.
const OVER_ESTIMATE_TIMES: u64 = 4;
const SMALL_ONE_IN: u64 = 20;

pub enum Review {
    ServedBy(TableId),
    /// The best comes first.
    Options(Vec<Proposed>),
}

pub struct Proposed {
    pub candidate: Candidate,
    pub definition: Definition,
    pub bytes: u64,
    pub most_rows: u64,
}

/// `samples` are of one shape. Their tables' statistics must have been fetched.
pub fn review(
    node: &Coordinator,
    snapshot: &Snapshot,
    existing: &[Available],
    writes: &Writes,
    samples: &[Demand],
) -> Result<Review> {
    let are_current = samples.iter().all(|sample| sample.definition.fits(|id| snapshot.table_by_id(id)));
    let Some(bases) = crate::jobs::bases(snapshot, &samples[0].definition).filter(|_| are_current) else {
        return Ok(Review::Options(Vec::new()));
    };
    let context = node.context(snapshot, &samples[0].definition.bases())?;
    let mut options = Vec::new();
    for Proposal { definition, rows, bytes, saved_share, build_cost } in
        planner::derived::propose(samples, &bases, &context)
    {
        let does_as_well = |it: &&Available| {
            let is_alike = match definition.is_copy() {
                true => !it.definition.is_copy() || arrangement(&it.definition) == arrangement(&definition),
                false => snapshot.rows(it.table.id) <= (SMALLER_TIMES * rows).max(FEW_ROWS),
            };
            let is_within = it.definition.bases().iter().all(|id| bases.iter().any(|base| base.id == *id));
            let covers = |sample| planner::derived::covers(&it.definition, sample, &bases);
            *it.definition == definition || is_alike && is_within && samples.iter().all(covers)
        };
        match existing.iter().find(does_as_well) {
            Some(table) if options.is_empty() => return Ok(Review::ServedBy(table.table.id)),
            Some(_) => break,
            None => {}
        }
        let base_rows: u64 = definition.relations.iter().map(|relation| snapshot.rows(relation.table)).sum();
        let lag_seconds = |table| {
            let joined_rows = base_rows - snapshot.rows(table);
            let seconds =
                snapshot.members().len() as f64 * CHANGES_NODE_SECONDS + joined_rows as f64 * JOINED_ROW_SECONDS;
            // A point plan reads no changes, so a lookup never gains from a copy that lags.
            let serves_lookups = definition.is_copy() && !definition.order.is_empty();
            writes.lag_share(table) * if serves_lookups { f64::MAX } else { seconds }
        };
        let candidate = Candidate {
            digest: xxhash_rust::xxh3::xxh3_64(&model::encode(&definition)),
            saved_share,
            lag_seconds: definition.relations.iter().map(|relation| lag_seconds(relation.table)).sum(),
            lag_share: definition.relations.iter().map(|it| writes.lag_share(it.table)).fold(0.0, f64::max),
            build_seconds: build_cost * COST_SECONDS + bytes as f64 * BYTE_SECONDS,
        };
        let most_rows = (OVER_ESTIMATE_TIMES * rows).max(base_rows / SMALL_ONE_IN);
        options.push(Proposed { candidate, definition, bytes, most_rows });
    }
    Ok(Review::Options(options))
}

/// What a copy is distributed and sorted by, which is all that it gains.
fn arrangement(definition: &Definition) -> [Vec<&model::Expr>; 2] {
    let key = if let model::derived::Layout::Hashed(key) = &definition.layout { &key[..] } else { &[] };
    [key, &definition.order].map(|positions| positions.iter().map(|&at| &definition.keys[at]).collect())
}
