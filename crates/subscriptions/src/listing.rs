//! Lists the tables that a subscription follows, and decides which of them are to be copied.

use catalog::{
    Snapshot,
    subscription::{Lsn, SubscribedTable, Subscription, SubscriptionAlteration},
};
use model::{ClusterVersion, Result, TableId};

use crate::{drift, relations, source::Connection};

/// For a new subscription.
pub async fn first(
    ours: &Snapshot,
    source: &mut Connection,
    publications: &[String],
    copies_data: bool,
) -> Result<Vec<SubscribedTable>> {
    let mut tables = list(ours, source, (publications, &[]), copies_data).await?;
    if ours.cluster_version() < ClusterVersion::V10 {
        tables.iter_mut().for_each(|table| table.baseline = None);
    }
    Ok(tables)
}

pub async fn refresh(
    ours: &Snapshot,
    source: &mut Connection,
    old: &Subscription,
    copies_data: bool,
    at: Lsn,
) -> Result<SubscriptionAlteration> {
    let mut tables = list(ours, source, (&old.publications, &old.tables), copies_data).await?;
    // The older form cannot have a table copied again. The newer one is then refused until the upgrade is complete.
    let is_undone =
        |new: &SubscribedTable| !new.is_copied && old.tables.iter().any(|it| it.oid == new.oid && it.is_copied);
    if ours.cluster_version() < ClusterVersion::V10 && !tables.iter().any(is_undone) {
        tables.iter_mut().for_each(|table| table.baseline = None);
        return Ok(SubscriptionAlteration::Refresh { tables, at });
    }
    let due = old.tables.iter().filter(|table| !table.is_copied).map(|table| table.oid).collect();
    Ok(SubscriptionAlteration::Relist { tables, at, due })
}

/// The published tables, each of which must be here too. `copies_data` concerns only those that are not among the `known`.
async fn list(
    ours: &Snapshot,
    source: &mut Connection,
    (publications, known): (&[String], &[SubscribedTable]),
    copies_data: bool,
) -> Result<Vec<SubscribedTable>> {
    let mut tables = Vec::from_iter(source.published(publications).await?.into_iter().map(|it| it.table));
    let look = source.look(publications, tables.iter()).await?;
    let locals: Vec<_> = known.iter().map(|table| local_of(table, ours)).collect::<Result<_>>()?;
    for table in &mut tables {
        relations::check_columns(&table.name, &table.columns, &relations::local_columns(ours, &table.name)?)?;
        let baseline = drift::first_baseline(table, &look, ours)?;
        let (is_copied, has_old_rows) = match known.iter().zip(&locals).find(|(old, _)| old.oid == table.oid) {
            None => (!copies_data, baseline.local.is_some() && locals.contains(&baseline.local)),
            Some((old, _)) if !old.is_copied => (false, old.baseline.is_some()),
            Some((old, local)) => {
                let has_diverged = drift::of(old, &look, source, ours).await?.iter().any(|it| it.lasts);
                (!has_diverged && local.is_none_or(|local| Some(local) == baseline.local), true)
            }
        };
        table.baseline = if is_copied { Some(baseline) } else { has_old_rows.then(Box::default) };
        table.is_copied = is_copied;
    }
    Ok(tables)
}

/// Our table that has its rows, if that is known.
fn local_of(table: &SubscribedTable, ours: &Snapshot) -> Result<Option<TableId>> {
    match table.baseline.as_ref().map(|baseline| baseline.local) {
        Some(Some(local)) => Ok(Some(local)),
        None if !table.is_copied => Ok(None),
        _ => relations::local_id(ours, &table.name),
    }
}
