//! Keys and sequences as PostgreSQL shows them. There each key has an index and each identity or serial column a sequence, and
//! both are relations of their own. Here they are *parts* of their table.

use std::fmt::Display;

use expression::{oids, quote_ident};
use itertools::Itertools;
use model::{
    FullName, Generated, IndexHint, KeyKind, Properties, Result, Table, UniqueKey,
    acl::{Acl, AclItem, Kind, Privileges},
};

use super::{
    Directory,
    directory::{Described, hashed_oid, oid_of_origin},
    maps::qualified,
    rows::{NO_VALUE, PG_CLASS, Rows},
};
use crate::{
    bind::{FoundSequence, default_as_written_now},
    script::{key_definition, unique_index_definition},
};

pub(super) const PG_ATTRDEF: u32 = 2604;
pub(super) const PG_CONSTRAINT: u32 = 2606;

/// The names of a table's parts.
pub(super) fn part_names(table: &Table) -> Vec<String> {
    let sequences = table.properties.sequences.keys().filter(|_| !table.properties.is_sequence);
    let indexes = table.properties.enforced_keys().map(|(name, _)| name.clone());
    let indexes = indexes.chain(shown_hints(&table.properties).map(|(name, _)| name.clone()));
    indexes.chain(sequences.map(|&at| table.sequence_name(at))).collect()
}

/// Those that are shown as indexes. dbt refreshes a materialized view only if it finds all of that view's indexes.
pub(super) fn shown_hints(properties: &Properties) -> impl Iterator<Item = (&String, &IndexHint)> {
    properties.indexes.iter().filter(|_| properties.materialized.is_some())
}

/// The index of a key, or a hint.
struct Index<'a> {
    columns: Vec<usize>,
    key: Option<&'a UniqueKey>,
    definition: &'a dyn Fn() -> String,
}

/// Those that are constraints.
pub(super) fn constraint_keys(properties: &Properties) -> impl Iterator<Item = (&String, &UniqueKey)> {
    properties.keys.iter().filter(|(_, key)| key.kind != KeyKind::Index)
}

impl Directory<'_> {
    /// As `each_relation`, and then for the parts of tables.
    pub(super) fn each_relation_or_part(&self, mut visit: impl FnMut(Described) -> Result<()>) -> Result<()> {
        self.each_relation(|relation| if relation.kind == 'S' { Ok(()) } else { visit(relation) })?;
        self.each_index(|table, name, index, oid| {
            let acl = Some(Acl::owned_by(table.properties.acl().owner).into());
            let (name, properties) = (
                &FullName::new(&table.schema, name),
                &Properties { acl, partition_bound: table.properties.partition_bound.clone(), ..Properties::default() },
            );
            let columns = &index.columns.iter().map(|&at| table.columns[at].clone()).collect_vec();
            let kind = if table.properties.partitioned.is_some() { 'I' } else { 'i' };
            visit(Described { oid, name, columns, properties, table: None, view: None, kind })
        })?;
        self.each_sequence(|found, name, oid| {
            let own = &found.table.properties;
            let acl = if own.is_sequence {
                own.acl.clone()
            } else {
                Some(acl_of_columns_sequence(own, found.position).into())
            };
            let (columns, properties) =
                (&found.as_relation(self.schema).columns, &Properties { acl, ..Properties::default() });
            visit(Described { oid, name, columns, properties, table: None, view: None, kind: 'S' })
        })
    }

    /// A key that is not enforced has none, or tools would rely on it.
    fn each_index(&self, mut visit: impl FnMut(&Table, &String, Index, u32) -> Result<()>) -> Result<()> {
        let has_keys = self.names.partitions.values().any(|keys| !keys.is_empty());
        let partitions = has_keys.then(|| self.all_partitions()).into_iter().flatten();
        self.tables_with_parts().chain(partitions.map(|it| it.0.into())).try_for_each(|table| {
            for (name, key) in table.properties.enforced_keys() {
                let (columns, definition) = (key.columns.clone(), &|| index_definition(&table, name, key));
                visit(&table, name, Index { columns, key: Some(key), definition }, self.part_oid(&table, name))?;
            }
            shown_hints(&table.properties).try_for_each(|(name, hint)| {
                let columns = hint.keys.iter().map(|key| key.0).collect();
                let definition = &|| {
                    crate::index_definition(name, hint, &table.full_name(), &table.columns, |it| quote_ident(it).into())
                };
                visit(&table, name, Index { columns, key: None, definition }, self.part_oid(&table, name))
            })
        })
    }

    fn each_sequence(&self, mut visit: impl FnMut(&FoundSequence, &FullName, u32) -> Result<()>) -> Result<()> {
        self.tables_with_parts().try_for_each(|table| {
            table.properties.sequences.keys().try_for_each(|&position| {
                let name = FullName::new(&table.schema, &table.sequence_name(position));
                visit(&FoundSequence { table: table.clone(), position }, &name, self.part_oid(&table, &name.name))
            })
        })
    }

    fn tables_with_parts(&self) -> impl Iterator<Item = std::sync::Arc<Table>> {
        let all = || self.names.with_parts.iter().filter_map(|&it| self.schema.table_by_origin(it));
        self.wanted(all, |it| self.table_of(it))
    }

    pub(super) fn part_oid(&self, table: &Table, name: &str) -> u32 {
        let oid = oid_of_origin(table.origin);
        if table.properties.is_sequence { oid } else { self.names.parts.get(&(oid, name.into())).copied().unwrap_or(0) }
    }

    /// None for any other table.
    pub(super) fn fill_with_parts(&self, table: &str, rows: &mut Rows) -> Option<Result<()>> {
        Some(match table {
            "pg_index" => self.each_index(|table, _, Index { columns, key, .. }, oid| {
                let (count, is_primary) = (columns.len(), key.is_some_and(|key| key.kind == KeyKind::Primary));
                let (table, zeros) = (oid_of_origin(table.origin), format!("{{{}}}", vec!["0"; count].join(",")));
                rows.add(&[
                    &oid,
                    &table,
                    &count,
                    &count,
                    &key.is_some(),
                    &key.is_some_and(|key| !key.nulls_distinct),
                    &is_primary,
                    &numbers(&columns),
                    &zeros,
                    &zeros,
                    &zeros,
                ])
            }),
            "pg_sequence" => self.each_sequence(|FoundSequence { table, position }, _, oid| {
                let (sequence, ty) = (&table.properties.sequences[position], table.columns[*position].ty);
                let (min, max) = sequence.limits(ty);
                rows.add(&[&oid, &oids::oid(ty), &sequence.start, &sequence.increment, &max, &min])
            }),
            _ => return None,
        })
    }

    pub(super) fn key_constraints(&self, table: &Table, schema: u32, rows: &mut Rows) -> Result<()> {
        let relation = oid_of_origin(table.origin);
        constraint_keys(&table.properties).try_for_each(|(name, key)| {
            let (oid, kind) = (
                self.names.constraints[&(relation, name.clone())],
                if key.kind == KeyKind::Primary { 'p' } else { 'u' },
            );
            let index = self.part_oid(table, name);
            rows.add(&[
                &oid,
                name,
                &schema,
                &kind,
                &key.is_enforced,
                &relation,
                &index,
                &0,
                &' ',
                &' ',
                &' ',
                &true,
                &numbers(&key.columns),
                &NO_VALUE,
                &"",
            ])
        })
    }

    /// For `pg_indexes`, which has all hints already.
    pub(super) fn index_definitions(&self, rows: &mut Rows) -> Result<()> {
        self.each_index(|table, name, index, _| {
            index.key.map_or(Ok(()), |_| rows.add(&[&table.schema, &table.name, name, &(index.definition)()]))
        })
    }

    /// For `pg_depend`: the column that owns each sequence, and the constraint that each index serves.
    pub(super) fn part_dependencies(&self, table: &Table, rows: &mut Rows) -> Result<()> {
        let (relation, properties) = (oid_of_origin(table.origin), &table.properties);
        for (&at, sequence) in properties.sequences.iter().filter(|_| !properties.is_sequence) {
            let (oid, is_serial) =
                (self.part_oid(table, &table.sequence_name(at)), sequence.generated == Generated::Serial);
            rows.add(&[&PG_CLASS, &oid, &PG_CLASS, &relation, &(at + 1), &if is_serial { 'a' } else { 'i' }])?;
            if is_serial {
                rows.add(&[&PG_ATTRDEF, &default_oid(relation, at), &PG_CLASS, &oid, &0, &'n'])?;
            }
        }
        for (&origin, at) in properties.owned_sequences.iter().filter(|it| self.schema.table_by_origin(*it.0).is_some())
        {
            rows.add(&[&PG_CLASS, &oid_of_origin(origin), &PG_CLASS, &relation, &(at + 1), &'a'])?;
        }
        for (&at, found) in
            properties.drawn_from.iter().filter_map(|(at, &id)| Some((at, FoundSequence::by_id(self.schema, id)?)))
        {
            let sequence = self.part_oid(&found.table, &found.table.sequence_name(found.position));
            rows.add(&[&PG_ATTRDEF, &default_oid(relation, at), &PG_CLASS, &sequence, &0, &'n'])?;
        }
        constraint_keys(properties).filter(|(_, key)| key.is_enforced).try_for_each(|(name, _)| {
            rows.add(&[
                &PG_CLASS,
                &self.part_oid(table, name),
                &PG_CONSTRAINT,
                &self.names.constraints[&(relation, name.clone())],
                &0,
                &'i',
            ])
        })
    }

    /// With its schema, unless the search path finds it.
    pub(super) fn spelled(&self, name: &FullName) -> String {
        if self.is_visible(name) { quote_ident(&name.name).into() } else { qualified(name) }
    }

    /// For `pg_attrdef`.
    pub(super) fn defaults(&self, table: &Table, rows: &mut Rows) -> Result<()> {
        let spell = |name: &FullName| self.spelled(name);
        let oid = oid_of_origin(table.origin);
        for at in (0..table.columns.len()).filter(|_| !table.properties.is_sequence) {
            let serial = table.properties.sequences.get(&at).filter(|it| it.generated == Generated::Serial).map(|_| {
                let name = spell(&FullName::new(&table.schema, &table.sequence_name(at)));
                format!("nextval('{}'::regclass)", name.replace('\'', "''"))
            });
            let default = default_as_written_now(table, at, self.schema, spell);
            if let Some(text) = serial.or_else(|| Some(self.formula_text(&default?, table.columns[at].ty, table))) {
                rows.add(&[&default_oid(oid, at), &oid, &(at + 1), &text])?;
            }
        }
        Ok(())
    }

    /// None for any other map.
    pub(super) fn map_of_parts(
        &self,
        map: &str,
        add: &mut dyn FnMut(&dyn Display, &dyn Display) -> Result<()>,
    ) -> Option<Result<()>> {
        Some(match map {
            "key" => self.each_relation(|Described { oid, columns, properties, table, .. }| {
                table.iter().try_for_each(|table| {
                    self.references(table).try_for_each(|it| add(&it.oid, &self.foreign_key_definition(table, &it)))
                })?;
                constraint_keys(properties).try_for_each(|(name, key)| {
                    add(
                        &self.names.constraints[&(oid, name.clone())],
                        &key_definition(key, columns, |name| quote_ident(name).into()),
                    )
                })
            }),
            "index" => self.each_index(|table, _, index, oid| {
                let columns = index.columns.iter().map(|&at| quote_ident(&table.columns[at].name).into());
                let mut texts = [(index.definition)()].into_iter().chain(columns).enumerate();
                texts.try_for_each(|(number, text)| add(&format!("{oid} {number}"), &text))
            }),
            "partition ancestors" => self.partition_kin(true, add),
            "partition tree" => self.partition_kin(false, add),
            "partition condition" => self.all_partitions().try_for_each(|(table, parent)| {
                let condition = crate::partition_condition(&parent, table.properties.partition_bound.as_deref())?;
                add(&oid_of_origin(table.origin), &condition)
            }),
            "partition key" => self.partition_keys(add),
            "last value" => self.each_sequence(|found, _, oid| match found.state(self.schema) {
                (value, true) if self.may_see_count_of(&found.table) => add(&oid, &value),
                _ => Ok(()),
            }),
            "serial sequence" => self.tables_with_parts().try_for_each(|table| {
                let own = table
                    .properties
                    .sequences
                    .keys()
                    .map(|&at| (FullName::new(&table.schema, &table.sequence_name(at)), at));
                let owned = table.properties.owned_sequences.iter();
                let owned =
                    owned.filter_map(|(&origin, &at)| Some((self.schema.table_by_origin(origin)?.full_name(), at)));
                own.chain(owned).try_for_each(|(name, at)| {
                    add(&format!("{} {}", oid_of_origin(table.origin), table.columns[at].name), &qualified(&name))
                })
            }),
            _ => return None,
        })
    }
}

fn index_definition(table: &Table, name: &str, key: &UniqueKey) -> String {
    let mut text =
        unique_index_definition(name, key, &table.full_name(), &table.columns, |name| quote_ident(name).into());
    if table.properties.partitioned.is_some() {
        text.insert_str(format!("CREATE UNIQUE INDEX {} ON ", quote_ident(name)).len(), "ONLY ");
    }
    text
}

/// In PostgreSQL, whoever inserts into a table with a serial column needs USAGE on its sequence. A dump must grant that.
fn acl_of_columns_sequence(table: &Properties, position: usize) -> Acl {
    let (of_table, owner) = (table.acl(), table.acl().owner);
    let mut acl = Acl::owned_by(owner);
    let is_serial = table.sequences[&position].generated == Generated::Serial;
    for &AclItem { grantee, privileges: held, .. } in of_table.items(Kind::Table).iter() {
        let privileges = Privileges::USAGE.only_if(is_serial && held.contains(Privileges::INSERT))
            | Privileges::UPDATE.only_if(held.contains(Privileges::SET_SEQUENCES));
        if grantee != owner && !privileges.is_empty() {
            let grants = acl.grants.get_or_insert_with(|| Kind::Sequence.first_grants(owner));
            AclItem { grantee, grantor: owner, privileges }.add_to(grants);
        }
    }
    acl
}

pub(super) fn default_oid(table: u32, position: usize) -> u32 {
    hashed_oid(&format!("{table}.{position}"))
}

/// As an array of `attnum`s.
pub(super) fn numbers(positions: &[usize]) -> String {
    format!("{{{}}}", positions.iter().map(|at| at + 1).join(","))
}
