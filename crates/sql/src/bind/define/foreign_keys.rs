//! Foreign keys. No row is checked against one. They are recorded for what else they mean: a statement that PostgreSQL would
//! carry over to the referencing rows must not pass as if they did not exist (journal 1822).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use model::{
    Error, FullName, KeyKind, Result, SqlState, Table, Type,
    acl::Privileges,
    dependencies::{Mention, Needed},
    foreign_keys::ForeignKey,
    temporary::{ALIAS, is_temporary},
};

use super::{
    DefinitionBinder,
    create_table::positions,
    fail,
    formulas::{duplicate_constraint, free_name},
};
use crate::{
    Dependents, Statement,
    bind::resolve::referenced_by,
    parse::{ForeignKeyDefinition, Name, Referencing},
};

impl DefinitionBinder<'_, '_> {
    pub fn add_foreign_key(&self, table: &mut Table, definition: &ForeignKeyDefinition) -> Result<()> {
        let &ForeignKeyDefinition { table: ref written, on_delete, on_update, .. } = definition;
        let other = (!self.names_itself(table, written)).then(|| self.resolver().table(written)).transpose()?;
        let target = other.as_deref().unwrap_or(table);
        if is_temporary(&target.schema) != is_temporary(&table.schema) {
            let message = "a foreign key cannot join a temporary table and a permanent one";
            return fail(SqlState::INVALID_TABLE_DEFINITION, message);
        }
        let primary = target.properties.keys.values().find(|key| key.kind == KeyKind::Primary);
        let referenced = match (&definition.referenced, primary) {
            (Some(names), _) => positions(target, names, "a foreign key")?,
            (None, Some(key)) => key.columns.clone(),
            (None, None) => {
                let message = format!("there is no primary key for referenced table \"{}\"", target.name);
                return fail(SqlState::UNDEFINED_OBJECT, message);
            }
        };
        other.iter().for_each(|other| self.resolver().need_on_columns(other, Privileges::REFERENCES, &referenced));
        let columns = positions(table, &definition.columns, "a foreign key")?;
        if columns.len() != referenced.len() {
            return fail(SqlState::INVALID_FOREIGN_KEY, "a foreign key must have as many columns as it references");
        }
        let is_taken = |name: &str| table.properties.has_constraint(name);
        let name = definition.name.clone();
        let name = name.unwrap_or_else(|| free_name(&table.name, &definition.columns.join("_"), "fkey", is_taken));
        let is_gone = |key| referenced_by(table, key, self.schema).is_none();
        if is_taken(&name) && !table.properties.foreign_keys.get(&name).is_some_and(is_gone) {
            return duplicate_constraint(&name, table);
        }
        let oldest = Needed::Key(target.origin, referenced.clone()).key_in(target).map(|(_, key)| key);
        match definition.referenced.is_none() && oldest != primary && self.schema.records_needs() {
            true => table.properties.to_primary_key.insert(name.clone()),
            false => table.properties.to_primary_key.remove(&name),
        };
        let key = ForeignKey { columns, table: other.map(|other| other.origin), referenced, on_delete, on_update };
        // A backup marks a key to a namesake with NOT VALID if it is surely meant. No earlier release wrote that.
        if self.schema.records_needs() && (definition.says_not_valid || !self.schema.is_being_restored()) {
            table.properties.needs.extend(key.table.map(|origin| Needed::Columns(origin, key.referenced.clone())));
        }
        table.properties.foreign_keys.insert(name, key);
        Ok(())
    }

    /// Before cluster version 4, a new table's reference to itself was bound to a namesake in the search path, if there was one.
    /// Says whether `key` could have come about so. Only a newer key has its referenced columns in `Properties::needs`.
    pub fn may_mean_own_table(&self, owner: &Table, key: &ForeignKey) -> bool {
        let is_old = |&origin: &_| !owner.properties.needs.contains(&Needed::Columns(origin, key.referenced.clone()));
        let Some(other) = key.table.filter(is_old).and_then(|origin| self.schema.table_by_origin(origin)) else {
            return false;
        };
        let keys = &owner.properties.keys;
        let by_names = key.referenced.iter().map(|&at| owner.position(&other.columns[at].name)).collect();
        let mut targets = keys.values().map(|it| Some(it.columns.clone())).chain([by_names]).flatten();
        owner.was_namesake_of(&other)
            && targets.any(|columns| columns.len() == key.columns.len() && columns != key.columns)
    }

    /// For a column that has got a new type in `new`. A foreign key whose types never matched holds nothing up.
    pub fn check_references_still_match(&self, old: &Table, new: &Table, dependents: &Dependents) -> Result<()> {
        let others = Vec::from_iter(self.schema.tables_mentioning(Mention::Other(old.origin)));
        for owner in others.iter().map(|it| dependents.latest(it)).filter(|it| it.origin != old.origin).chain([new]) {
            for (name, key) in &owner.properties.foreign_keys {
                let Some(target) = referenced_by(owner, key, self.schema) else { continue };
                for (&own, &theirs) in key.columns.iter().zip(&key.referenced) {
                    let types = |altered: &Table| {
                        [(owner, own), (&target, theirs)]
                            .map(|(table, at)| if table.origin == old.origin { altered } else { table }.columns[at].ty)
                    };
                    if can_reference(types(old)) && !can_reference(types(new)) {
                        let ([from, to], message) =
                            (types(new), format!("foreign key constraint \"{name}\" cannot be implemented"));
                        return Err(Error::new(SqlState::DATATYPE_MISMATCH, message).with_detail(format!(
                            "Key columns \"{}\" and \"{}\" are of incompatible types: {from} and {to}.",
                            owner.columns[own].name, target.columns[theirs].name
                        )));
                    }
                }
            }
        }
        Ok(())
    }

    /// A table that is being created hides those of its name in later schemas already.
    fn names_itself(&self, table: &Table, written: &Name) -> bool {
        let has_it = |schema: &&str| {
            *schema == table.schema || self.resolver().find(&FullName::new(schema, &table.name)).is_some()
        };
        // A session's first temporary table has no schema yet.
        let is_first =
            table.schema == ALIAS && written.schema.is_none() && !self.resolver().schemas_for(written).contains(&ALIAS);
        written.name == table.name
            && (is_first || self.resolver().schemas_for(written).into_iter().find(has_it) == Some(&table.schema))
    }

    /// What keeps `Properties::acting_references` true when a table's foreign keys change.
    pub fn recounted(&self, altered: Option<(&Table, &Dependents)>, new: &Table) -> Vec<Statement> {
        let mut changes = BTreeMap::<_, i32>::new();
        for (table, sign) in altered.map(|(old, _)| (old, -1)).into_iter().chain([(new, 1)]) {
            let acting = table.properties.foreign_keys.values().filter(|key| key.acts());
            acting.filter_map(|key| key.table).for_each(|origin| *changes.entry(origin).or_default() += sign);
        }
        let recount = |(origin, change)| {
            let old = self.schema.table_by_origin(origin).filter(|_| change != 0)?;
            let mut new = altered.map_or(&*old, |(_, dependents)| dependents.latest(&old)).clone();
            let old = Arc::new(new.clone());
            new.properties.acting_references = old.properties.acting_references.saturating_add_signed(change);
            Some(Statement::Annotate { tag: "", tables: vec![(old, new)] })
        };
        changes.into_iter().filter_map(recount).collect()
    }

    /// For a TRUNCATE, which must empty all tables that reference these too. With CASCADE it adds them.
    pub fn add_referencing(&self, tables: &mut Vec<Arc<Table>>, referencing: Referencing) -> Result<()> {
        if referencing == Referencing::NotEnforced {
            return Ok(());
        }
        let cascade = referencing == Referencing::Cascade;
        let (mut next, mut doubtful) = (0, Vec::new());
        let mut listed = BTreeSet::from_iter(tables.iter().map(|table| table.origin));
        while let Some(table) = tables.get(next).cloned() {
            for other in self.schema.tables_mentioning(Mention::Other(table.origin)) {
                for (name, key) in
                    other.properties.foreign_keys.iter().filter(|it| self.resolver().refers(&other, it.1, &table))
                {
                    if !Needed::Key(table.origin, key.referenced.clone()).is_in(&table) {
                        // An earlier release may have kept it when it was dropped together with its unique key.
                        doubtful.extend(cascade.then(|| (other.clone(), name.clone(), "references no unique key")));
                    } else if cascade && self.may_mean_own_table(&other, key) {
                        doubtful.push((other.clone(), name.clone(), "may have been meant for its own table"));
                    } else if listed.insert(other.origin) {
                        if !cascade {
                            let message = "cannot truncate a table referenced in a foreign key constraint";
                            return Err(Error::new(SqlState::FEATURE_NOT_SUPPORTED, message)
                                .with_detail(format!("Table \"{}\" references \"{}\".", other.name, table.name))
                                .with_hint("Truncate that table at the same time, or use TRUNCATE ... CASCADE."));
                        }
                        tables.push(other.clone());
                    }
                }
            }
            next += 1;
        }
        let Some((other, name, doubt)) = doubtful.iter().find(|it| !listed.contains(&it.0.origin)) else {
            return Ok(());
        };
        Err(Error::unsupported(format!("TRUNCATE .. CASCADE along a foreign key that {doubt}"))
            .with_detail(format!("That is \"{name}\" of table {}.", other.full_name()))
            .with_hint("Name that table too, or drop the constraint and add it as it is meant."))
    }
}

/// As in PostgreSQL: one family of operators compares the two, or the first becomes the second without a cast.
fn can_reference(types: [Type; 2]) -> bool {
    use Type::{BigInt, Date, Double, Integer, Real, SmallInt, Timestamp, TimestampTz};
    let [from, to] = types.map(|ty| ty.unrounded().unmodified());
    let families: [&[Type]; 3] = [&[SmallInt, Integer, BigInt], &[Real, Double], &[Date, Timestamp, TimestampTz]];
    families.iter().any(|family| family.contains(&from) && family.contains(&to))
        || from.is_string() && to.is_string()
        || from.is_numeric() && to.is_numeric()
        || expression::least_coercion(from, to) == Some(expression::Coercion::Implicit)
}
