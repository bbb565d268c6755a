//! UNDROP: the table that was last dropped under a name, whole, or an error.

use std::sync::Arc;

use model::{
    Counter, Error, FullName, Properties, Result, SqlState, Table, View,
    acl::Acl,
    dependencies::{Dependent, Needed},
    history::{KeptPartition, PastNotes},
    interrupt,
    role::{EVERYBODY, RoleId},
};

use super::{DefinitionBinder, formulas::free_name, partitions::view_like};
use crate::{Cloning, Statement, bind::resolve::Then, parse::Name};

const TAG: &str = "UNDROP TABLE";

impl DefinitionBinder<'_, '_> {
    pub fn undrop(&mut self, name: &Name) -> Result<Statement> {
        let last = self.resolver().last_dropped(name)?;
        let Then { stored, definition, .. } = self.resolver().state_of_dropped(&last, &last)?;
        let notes = self.schema.past_notes(last.id).unwrap_or_default();
        check_whole(&definition, &notes)?;
        self.check_place(&last.name)?;
        self.queries.note_whole_read(&definition);
        let mut table = self.defined_like(&definition, last.name.clone(), definition.origin)?;
        if !self.has_role(definition.properties.acl().owner) {
            self.resolver().check_unrestricted(&definition, "bringing back")?;
        }
        let (owner, kept) = (table.properties.acl.clone(), &definition.properties);
        table.properties = Properties {
            acl: kept.acl.clone(),
            row_security: kept.row_security.clone(),
            partitioned: kept.partitioned.clone(),
            foreign_keys: kept.foreign_keys.clone(),
            to_primary_key: kept.to_primary_key.clone(),
            needs: kept.needs.clone(),
            ..table.properties
        };
        self.drop_missing_roles(&mut table.properties, owner);
        self.drop_dangling_foreign_keys(&mut table);
        self.record_needs(&mut table);
        let sequences = self.sequences_of_dropped(&mut table, &definition, &notes)?;
        let partitions =
            notes.partitions.iter().map(|it| self.partition_of_dropped(&table, it)).collect::<Result<_>>()?;
        let recounts = self.recounted(None, &table);
        let cloning = Cloning { source: stored, table, must_not_change: false, sequences, partitions };
        Ok(Statement::Steps { tag: TAG, steps: [vec![Statement::Clone(cloning.into())], recounts].concat() })
    }

    fn check_place(&self, name: &FullName) -> Result<()> {
        self.resolver().check_schema(&name.schema)?;
        self.resolver().need_to_create_in(&name.schema);
        if self.is_occupied(name) {
            return Err(Error::new(SqlState::DUPLICATE_TABLE, format!("relation \"{name}\" already exists"))
                .with_hint("Rename it first."));
        }
        Ok(())
    }

    fn is_occupied(&self, name: &FullName) -> bool {
        self.resolver().find(name).is_some() || self.resolver().names_a_part(name)
    }

    fn has_role(&self, role: RoleId) -> bool {
        role == EVERYBODY || self.schema.roles().is_none_or(|all| all.get(role).is_some())
    }

    /// Roles may have been dropped since. If the owner has, none of its grants stay, and `instead` holds.
    fn drop_missing_roles(&self, properties: &mut Properties, instead: Option<Arc<Acl>>) {
        match &mut properties.acl {
            Some(acl) if !self.has_role(acl.owner) => properties.acl = instead,
            Some(acl) => Arc::make_mut(acl).retain(|it| self.has_role(it.grantee) && self.has_role(it.grantor)),
            None => {}
        }
        if let Some(security) = &mut properties.row_security {
            Arc::make_mut(security).policies.retain(|_, policy| {
                policy.roles.retain(|&role| self.has_role(role));
                !policy.roles.is_empty()
            });
        }
    }

    /// Those whose referenced table or key has gone, as a CASCADE would have taken them.
    fn drop_dangling_foreign_keys(&self, table: &mut Table) {
        let is_there = |needed: &Needed| {
            needed.origin() == table.origin
                || self.schema.table_by_origin(needed.origin()).is_some_and(|other| needed.is_in(&other))
        };
        let dangling = Vec::from_iter(table.dependencies().filter(|(_, needed)| !is_there(needed)));
        for (dependent, _) in dangling {
            if let Dependent::ForeignKey(name) = dependent {
                table.properties.foreign_keys.remove(&name);
                table.properties.to_primary_key.remove(&name);
            }
        }
    }

    /// The named sequences that went with the table. This gives `table` back the defaults that draw from them.
    fn sequences_of_dropped(
        &mut self,
        table: &mut Table,
        kept: &Table,
        notes: &PastNotes,
    ) -> Result<Vec<(Table, Counter)>> {
        let mut sequences = notes.sequences.clone();
        // Another table that drew from it may have brought it back.
        sequences.retain(|(sequence, _)| self.schema.table_by_origin(sequence.origin).is_none());
        // Its kept copy is renewed only when that drop commits.
        if sequences.iter().any(|(sequence, _)| self.schema.is_committed(sequence.origin)) {
            return Err(Error::unsupported("bringing back a sequence that has changed since the transaction began")
                .with_hint("Roll back, or commit first."));
        }
        let is_owned = |sequence: &Table| kept.properties.owned_sequences.contains_key(&sequence.origin);
        sequences.retain(|(sequence, _)| is_owned(sequence) || self.resolver().check_schema(&sequence.schema).is_ok());
        for (sequence, _) in &mut sequences {
            let owning = kept.properties.owned_sequences.get(&sequence.origin).copied();
            if owning.is_some() {
                sequence.schema.clone_from(&table.schema);
                let old = self.index_name(table, Some(sequence.name.clone()), &[], "");
                sequence.name = old.or_else(|_| self.index_name(table, None, owning.as_slice(), "seq"))?;
            } else {
                let is_taken = |name: &str| {
                    let name = FullName::new(&sequence.schema, name);
                    self.is_occupied(&name) || self.released_sequences.contains(&name) || table.is_called(&name)
                };
                if is_taken(&sequence.name) {
                    sequence.name = free_name(&sequence.name, "", "seq", is_taken);
                }
            }
            self.check_place(&sequence.full_name())?;
            self.released_sequences.push(sequence.full_name());
            sequence.properties.sequences.values_mut().for_each(|it| it.counter = None);
            self.drop_missing_roles(&mut sequence.properties, only_owner_of(table));
            table.properties.owned_sequences.extend(owning.map(|at| (sequence.origin, at)));
            for (&at, &id) in kept.properties.drawn_from.iter().filter(|(_, id)| id.origin == sequence.origin) {
                table.properties.drawn_from.insert(at, id);
                table.properties.defaults.extend(kept.properties.defaults.get(&at).map(|it| (at, it.clone())));
                table.properties.needs.insert(Needed::Sequence(id));
            }
        }
        Ok(sequences)
    }

    fn partition_of_dropped(&self, parent: &Table, kept: &KeptPartition) -> Result<Arc<View>> {
        interrupt::poll();
        let mut kept = kept.clone();
        // The parent may have taken its name in the transaction that dropped both.
        if parent.is_called(&kept.name) {
            let is_taken = |name: &str| self.is_occupied(&FullName::new(&parent.schema, name));
            kept.name.name = free_name(&parent.name, "", "part", is_taken);
        }
        self.check_place(&kept.name)?;
        self.drop_missing_roles(&mut kept.properties, only_owner_of(parent));
        view_like(parent, kept)
    }
}

fn only_owner_of(table: &Table) -> Option<Arc<Acl>> {
    table.properties.acl.as_ref().map(|acl| Acl::owned_by(acl.owner).into())
}

/// Before cluster version 10, a drop kept no partitions.
fn check_whole(table: &Table, notes: &PastNotes) -> Result<()> {
    let bounds = table.properties.partitioned.as_ref().map_or(0, |scheme| scheme.bounds.len());
    if bounds == notes.partitions.len() {
        return Ok(());
    }
    let message = format!("table \"{}\" was dropped before its partitions were kept", table.name);
    Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("CREATE TABLE .. CLONE .. FOR SYSTEM_TIME AS OF gives its rows. See shardline.past_states."))
}
