//! What the stream has said of each table, and whether its changes are taken.

use std::{collections::BTreeMap, sync::Arc};

use catalog::subscription::Lsn;
use model::{Error, Result, SqlState};

use super::{Applier, watch::Stop};
use crate::{
    drift::{self, Drift},
    identity::{Identities, Partitions},
    relations,
    source::{Look, pgoutput::Relation},
};

#[derive(Default)]
pub struct Described {
    tables: BTreeMap<u32, Table>,
    /// That of the latest description, until a change comes.
    latest: Option<u32>,
}

struct Table {
    relation: Relation,
    partitions: Partitions,
    /// Once it has been found fit.
    taken: Option<Arc<Taken>>,
}

pub struct Taken {
    /// Under the name of our table.
    pub relation: Arc<Relation>,
    pub identities: Identities,
}

impl Described {
    /// Says whether it differs from an earlier description.
    pub fn describe(&mut self, relation: Relation) -> bool {
        self.latest = Some(relation.oid);
        let Some(old) = self.tables.get_mut(&relation.oid) else {
            self.tables.insert(relation.oid, Table { relation, partitions: Partitions::default(), taken: None });
            return false;
        };
        let differs = old.relation != relation;
        // Only then are all partitions described again.
        if old.relation.columns != relation.columns {
            old.partitions = Partitions::default();
        }
        (old.relation, old.taken) = (relation, None);
        differs
    }

    /// For each change: with its table, unless it is a TRUNCATE. A description of another table just before is that of the row's
    /// partition, whose oid it gives.
    pub fn note_change(&mut self, oid: Option<u32>) -> Option<u32> {
        let (latest, oid) = self.latest.take().zip(oid).filter(|(latest, oid)| latest != oid)?;
        let partition = self.tables[&latest].relation.clone();
        if let Some(root) = self.tables.get_mut(&oid) {
            root.partitions.add(&root.relation, &partition);
            root.taken = None;
        }
        Some(latest)
    }

    /// The source's keys or publications have changed.
    pub fn forget_identities(&mut self) {
        self.tables.values_mut().for_each(|table| table.taken = None);
    }
}

impl Applier {
    /// The next attempt halts before this transaction.
    pub(super) fn suspect(&mut self, drift: Drift, commit: Lsn) -> Error {
        self.suspected.insert(Stop { drift, end: commit }).drift.error.clone()
    }

    pub(super) fn check_partition(&mut self, (oid, partition): (u32, u32), commit: Lsn, look: &Look) -> Result<()> {
        let known = self.subscription.tables.iter().find(|table| table.oid == oid);
        let drift = known.and_then(|known| drift::of_written_partition(known, partition, commit, look));
        drift.map_or(Ok(()), |drift| Err(self.suspect(drift, commit)))
    }

    /// None if the subscription does not follow the table.
    pub(super) fn take_table(
        &mut self,
        described: &mut Described,
        (oid, commit): (u32, Lsn),
        look: &Look,
    ) -> Result<Option<Arc<Taken>>> {
        let Table { relation, partitions, taken } = described.tables.get_mut(&oid).ok_or_else(out_of_order)?;
        if taken.is_some() {
            return Ok(taken.clone());
        }
        // What came before an admin last listed the tables is neither compared with that list, nor does it change it.
        let (is_after_refresh, tables) = (commit >= self.subscription.refreshed_at, &mut self.subscription.tables);
        let known = match tables.iter().position(|table| table.oid == oid) {
            Some(at) if tables[at].is_copied => &mut tables[at],
            None if is_after_refresh && tables.iter().any(|table| table.name == relation.name) => {
                return Err(relations::replaced(&relation.name));
            }
            _ => return Ok(None),
        };
        if let Err(message) = relations::check_order(known, relation) {
            return Err(self.suspect(Drift::lasting(oid, message, None), commit));
        }
        let (snapshot, local) =
            (self.node.coordinator.catalog.latest(), known.baseline.as_ref().and_then(|it| it.local));
        let is_renamed = !is_after_refresh && relations::local_id(&snapshot, &known.name)? == local;
        let name = if is_renamed { &known.name } else { &relation.name }.clone();
        let ours = relations::local_columns(&snapshot, &name)?;
        if local.is_some() && relations::local_id(&snapshot, &name)? != local {
            return Err(if name == known.name { relations::replaced_here(&name) } else { relations::replaced(&name) });
        }
        relations::check_columns(&name, &relation.columns, &ours)?;
        if is_after_refresh && (&known.name, &known.columns) != (&relation.name, &relation.columns) {
            relations::check_followed(known, relation, &ours)?;
            (known.name, known.columns) = (relation.name.clone(), relation.columns.clone());
            self.has_changed_tables = true;
        }
        let mut identities = Identities::new(relation, partitions, look.tables.get(&oid));
        let relation = Arc::new(Relation { name, ..relation.clone() });
        if look.leaves_out_updates {
            identities.delete_by_own_key(&relation, &snapshot)?;
        }
        *taken = Some(Arc::new(Taken { relation, identities }));
        Ok(taken.clone())
    }
}

pub fn out_of_order() -> Error {
    Error::new(SqlState::PROTOCOL_VIOLATION, "the source has sent a message out of order")
}
