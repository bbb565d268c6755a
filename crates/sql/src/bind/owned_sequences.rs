//! What ALTER TABLE does to the sequences that belong to its columns.

use std::sync::Arc;

use model::{
    FullName, Result, SequenceId, Table, TableId,
    acl::{Acl, AclItem, Privileges},
    dependencies::{Mention, Needed},
};

use super::{Binder, alter::Altering, sequences::named_sequence};

impl Binder<'_> {
    /// A serial column gets another default, or none. Its sequence goes on as a named one that the column owns.
    pub fn release_sequence(&self, Altering { old, new, released, .. }: &mut Altering, at: usize) {
        let (name, counter) = (new.sequence_name(at), old.properties.sequences.get(&at).and_then(|it| it.counter));
        let sequence = new.properties.sequences.remove(&at);
        new.properties.sequence_names.remove(&at);
        // An older cluster has no named sequences.
        let (Some(mut sequence), Some(counter), true) = (sequence, counter, self.schema.records_owners()) else {
            return;
        };
        if !self.schema.records_needs() && sequence.counter.is_some() {
            // Some voter would still drop the counter with its column's sequence.
            sequence.restart(Some(sequence.value(self.schema.drawn(counter))));
        }
        let mut named = named_sequence(FullName::new(&new.schema, &name), new.columns[at].ty);
        (named.id, named.origin) = (counter.heir(), counter.heir());
        named.properties.sequences.insert(0, sequence);
        named.properties.acl = new.properties.acl.as_deref().map(acl_of_sequence);
        new.properties.owned_sequences.insert(named.origin, at);
        released.push((at, named));
    }

    /// After the last action, since any of them may have made a default that names a released sequence.
    pub fn settle_sequences(&self, Altering { old, new, released, dependents, .. }: &mut Altering) -> Result<()> {
        released.retain(|(_, named)| new.properties.owned_sequences.contains_key(&named.origin));
        for (position, named) in released.drain(..) {
            let before = SequenceId { origin: old.origin, position };
            // An earlier release may have let another sequence have its name.
            self.index_name(new, Some(named.name.clone()), &[], "")
                .map_err(|it| it.with_hint("Rename one of the two."))?;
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
        let privileges = usage | item.privileges & (Privileges::SELECT | Privileges::UPDATE);
        AclItem { grantee: item.grantee, grantor: table.owner, privileges }
    };
    let grants = table.grants.as_ref().map(|of_table| {
        let mut grants = Vec::new();
        of_table.iter().map(item).filter(|it| !it.privileges.is_empty()).for_each(|it| it.add_to(&mut grants));
        grants
    });
    Arc::new(Acl { grants, ..Acl::owned_by(table.owner) })
}
