//! What ALTER TABLE does to the sequences that belong to its columns.

use std::sync::Arc;

use model::{
    Error, FullName, Result, SequenceId, SqlState, Table, TableId,
    acl::{Acl, AclItem, Kind, Privileges},
    dependencies::{Mention, Needed},
};

use super::{DefinitionBinder, alter::Altering, sequences::named_sequence};

impl DefinitionBinder<'_, '_> {
    /// A serial column gets another default, or none. Its sequence goes on as a named one that the column owns.
    pub fn release_sequence(&mut self, Altering { old, new, released, .. }: &mut Altering, at: usize) -> Result<()> {
        let (name, counter) = (new.sequence_name(at), old.properties.sequences.get(&at).and_then(|it| it.counter));
        let sequence = new.properties.sequences.remove(&at);
        new.properties.sequence_names.remove(&at);
        let (Some(sequence), Some(counter)) = (sequence, counter) else { return Ok(()) };
        if !self.schema.records_needs() {
            // Some voter would drop the counter, and a copy of it would repeat what others draw until the commit.
            let message = "another default for a serial column needs cluster version 4";
            return Err(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, message).with_hint("Finish the upgrade first."));
        }
        let mut named = named_sequence(FullName::new(&new.schema, &name), new.columns[at].ty);
        (named.id, named.origin) = (counter.heir(), counter.heir());
        named.properties.sequences.insert(0, sequence);
        named.properties.acl = new.properties.acl.as_deref().map(acl_of_sequence);
        new.properties.owned_sequences.insert(named.origin, at);
        // An earlier release may have let another sequence have its name.
        self.index_name(new, Some(name), &[], "").map_err(|error| error.with_hint("Rename one of the two."))?;
        self.released_sequences.push(named.full_name());
        released.push((at, named));
        Ok(())
    }

    /// For a table that has got its first serial or identity column. Default privileges on sequences say who may set it.
    pub fn grant_by_default_on_sequences(&self, table: &mut Table) {
        let mut acl = Acl::clone(&table.properties.acl());
        let of_sequence = self.acl_of_new(Kind::Sequence, Some(&table.schema), Some(acl.owner)).unwrap_or_default();
        let may_set = |it: &&AclItem| it.grantee != of_sequence.owner && it.privileges.contains(Privileges::UPDATE);
        let mut setters = of_sequence.grants.iter().flatten().filter(may_set).peekable();
        if table.properties.is_of_table() && self.schema.records_needs() && setters.peek().is_some() {
            let mut grants = acl.items(Kind::Table).into_owned();
            setters.for_each(|it| AclItem { privileges: Privileges::SET_SEQUENCES, ..*it }.add_to(&mut grants));
            acl.grants = Some(grants);
            table.properties.acl = Some(acl.into());
        }
    }

    /// After the last action, since any of them may have made a default that names a released sequence.
    pub fn settle_sequences(&self, Altering { old, new, released, dependents, .. }: &mut Altering) -> Result<()> {
        released.retain(|(_, named)| new.properties.owned_sequences.contains_key(&named.origin));
        for (position, named) in released.drain(..) {
            let before = SequenceId { origin: old.origin, position };
            redirect(new, before, named.origin);
            for other in self.schema.tables_mentioning(Mention::Other(old.origin)) {
                if other.needs().any(|needed| needed == Needed::Sequence(before)) {
                    let other = dependents.altering(other);
                    redirect(other, before, named.origin);
                    self.record_needs(other);
                }
            }
            dependents.released.push(named);
        }
        let moved = new.properties.owned_sequences.keys().filter(|_| new.schema != old.schema);
        for sequence in moved.filter_map(|&origin| self.schema.table_by_origin(origin)) {
            let moved = dependents.altering(sequence.clone());
            moved.schema.clone_from(&new.schema);
            self.check_new_place(&sequence, moved)?;
        }
        Ok(())
    }
}

fn redirect(table: &mut Table, before: SequenceId, origin: TableId) {
    let drawing = table.properties.drawn_from.values_mut().filter(|id| **id == before);
    drawing.for_each(|id| *id = SequenceId { origin, position: 0 });
}

/// It lets everybody do with the sequence what the grants on its table did.
fn acl_of_sequence(table: &Acl) -> Arc<Acl> {
    let item = |item: &AclItem| {
        let usage = Privileges::USAGE.only_if(item.privileges.contains(Privileges::INSERT));
        let sets = item.grantee == table.owner || item.privileges.contains(Privileges::SET_SEQUENCES);
        let privileges = usage | Privileges::UPDATE.only_if(sets) | item.privileges & Privileges::SELECT;
        AclItem { grantee: item.grantee, grantor: table.owner, privileges }
    };
    let grants = table.grants.as_ref().map(|of_table| {
        let mut grants = Vec::new();
        of_table.iter().map(item).filter(|it| !it.privileges.is_empty()).for_each(|it| it.add_to(&mut grants));
        grants
    });
    Arc::new(Acl { grants, ..Acl::owned_by(table.owner) })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_serial_column_keeps_its_default_until_an_upgrade_has_ended() {
        let environment = expression::Environment::default();
        let mut schema = crate::MemorySchema::new("CREATE TABLE t (id serial)", &environment).unwrap();
        let sequences = &mut Arc::make_mut(schema.tables.get_mut("t").unwrap()).properties.sequences;
        sequences.get_mut(&0).unwrap().counter = Some(model::CounterId(2));
        let alter = &crate::parse("ALTER TABLE t ALTER id DROP DEFAULT").unwrap()[0];
        let bound = crate::bind(alter, &schema, &environment, crate::Parameters::NONE);
        assert_eq!(bound.err().map(|error| error.state), Some(SqlState::NOT_IN_PREREQUISITE_STATE));
    }
}
