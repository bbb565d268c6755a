//! The rows that go with a partition which a backup or a restore leaves out. They are among those of its parent.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::Result;
use model::{FullName, partitions::PartitionBound};

use crate::{definitions, explained, manifest::Manifest};

/// For each parent, the condition that those rows meet.
pub type LeftOutRows = BTreeMap<FullName, String>;

/// Each with its parent.
pub fn all_in(manifest: &Manifest) -> Vec<(FullName, PartitionBound)> {
    manifest.views.iter().filter_map(|statement| sql::partition_of(statement)).collect()
}

/// For a manifest that once had the partitions `before`.
pub fn left_out_rows(before: &[(FullName, PartitionBound)], manifest: &Manifest) -> Result<LeftOutRows> {
    let (kept, mut conditions) = (all_in(manifest), LeftOutRows::new());
    if kept.len() == before.len() {
        return Ok(conditions);
    }
    for mut table in definitions::check(manifest)?.into_iter().map(Arc::unwrap_or_clone) {
        let own = Vec::from_iter(before.iter().filter(|(parent, _)| table.is_called(parent)));
        let Some(scheme) = &mut table.properties.partitioned else { continue };
        // The default partition's condition is made of all others'.
        Arc::make_mut(scheme).bounds = own.iter().map(|(_, bound)| bound.clone()).collect();
        let gone = own.into_iter().filter(|partition| !kept.contains(partition));
        let each = gone.map(|(_, bound)| sql::partition_condition(&table, Some(bound)).map_err(explained));
        let each = each.collect::<Result<Vec<_>>>()?;
        if !each.is_empty() {
            conditions.insert(table.full_name(), each.join(" OR "));
        }
    }
    Ok(conditions)
}
