//! Where a scan's rows come from. This is the only file of the executor that reads a `Source`.

use std::sync::Arc;

use model::{
    Batches, Column, Expr, Result, ShardId, SplitId,
    plan::{ChangedRows, Changes, Scan, Source},
};
use operators::{Keys, ProbeFilter};
use shards::ScanRequest;

use crate::participant::Participant;

/// With more keys than this, a join on this node does as well with its runtime filter, and they are not worth sorting.
pub const MOST_LOCAL_KEYS: usize = 2048;

/// The rows of exactly these splits that pass the scan's filter, in at most one stream for each worker.
///
/// The splits count as covered once their fragment has ended. So a split that cannot be read whole must be an error, and
/// never fewer rows. `filters` come from the joins above, and a source is free to ignore them. They are ready only when
/// the future is first polled.
pub fn open(
    participant: &Arc<Participant>,
    scan: &Scan,
    splits: Vec<SplitId>,
    delivered: &[Column],
    filters: &[ProbeFilter],
) -> impl Future<Output = Result<Vec<Batches>>> + use<> {
    let progress = participant.progress.add_scan(match scan.source {
        Source::Table(table) | Source::Changes(table, _) | Source::Whole(table) => participant.snapshot.rows(table),
        Source::Files(ref files) => files.estimated_rows,
        Source::Kept(_) => 0,
    });
    let (participant, scan, delivered, filters) =
        (participant.clone(), scan.clone(), delivered.to_vec(), filters.to_vec());
    async move {
        if let Source::Kept(kept) = &scan.source {
            return crate::kept::read(&participant, kept, &splits, (&scan.columns, &delivered));
        }
        let Participant { node, snapshot, account, .. } = &*participant;
        let request = move |filter| request(&scan.columns, filter, &delivered, &filters).map(ScanRequest::in_any_form);
        let (streams, groups) = match scan.source {
            Source::Table(table) => {
                let shards = splits.into_iter().map(ShardId::from).collect();
                node.shards
                    .scan(snapshot, table, request(scan.filter)?, shards, node.workers_per_operator, account)
                    .await?
            }
            Source::Whole(table) => {
                let shards = snapshot.shard_map().shards.iter().map(|shard| shard.id).collect();
                node.shards
                    .scan(snapshot, table, request(scan.filter)?, shards, node.workers_per_operator, account)
                    .await?
            }
            Source::Changes(table, Changes { rows: ChangedRows::Own(first), .. }) => {
                let request = shards::only_own_rows(request(scan.filter)?, snapshot, table, first);
                let shards = splits.into_iter().map(ShardId::from).collect();
                node.shards.scan(snapshot, table, request, shards, node.workers_per_operator, account).await?
            }
            Source::Changes(table, changes) => {
                let (shards, request) = (splits.into_iter().map(ShardId::from), move || request(scan.filter.clone()));
                let (shards, workers) = (shards.collect(), node.workers_per_operator);
                return node.shards.scan_changes(snapshot, (table, changes), request, shards, workers, account).await;
            }
            Source::Kept(_) => unreachable!("it was read above"),
            Source::Files(files) => {
                let location = snapshot.location(&files.location)?;
                files::scan(files, location, &splits, request(scan.filter)?, node.workers_per_operator, account)?
            }
        };
        progress.get_or_init(|| groups);
        Ok(streams)
    }
}

/// Adds what the joins above know of their build sides' keys to the scan's own filter.
fn request(
    read: &[(usize, Column)],
    filter: Expr,
    delivered: &[Column],
    filters: &[ProbeFilter],
) -> Result<ScanRequest> {
    let are_ours = |columns: &[Column]| columns.iter().all(|column| delivered.contains(column));
    let conditions = filters.iter().flat_map(ProbeFilter::conditions).filter(|it| are_ours(&it.columns()));
    let runtime_filter = |filter: &ProbeFilter| filter.runtime_filter().filter(|(key, _)| are_ours(key));
    let runtime_filters = filters.iter().rev().filter_map(runtime_filter).collect();
    let mut request = ScanRequest::below_joins(read, &filter, delivered, conditions.collect(), runtime_filters)?;
    for filter in filters {
        for Keys { column: key, values, .. } in filter.keys().into_iter().filter(|keys| are_ours(&[keys.column])) {
            let must_drop = filter.prefers_keys() && runtime_filter(filter).is_none();
            if let Some(&(position, _)) = read.iter().find(|(_, column)| *column == key)
                && (values.len() <= MOST_LOCAL_KEYS || must_drop)
            {
                request.among(position, &values, must_drop);
            }
        }
    }
    Ok(request)
}
