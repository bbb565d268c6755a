//! The rows of the tables that describe the cluster. Each has the columns to which `tables.txt` gives no value, in order.
//!
//! Where PostgreSQL has a syntax tree, we have the expression's text, which `pg_get_expr` gives back as it is.

use std::{collections::BTreeSet, fmt::Display, io::Write};

use expression::{ColumnBuilder, TimeZone, array::from_elements, oids, quote_ident};
use itertools::Itertools;
use model::{Generated, Result, TableColumn, Type, Value};

use super::{
    Directory, built_in,
    directory::{Described, oid_of_origin},
};

const PAGE_BYTES: u64 = 8192;
pub(super) const PG_CLASS: u32 = 1259;
const PG_NAMESPACE: u32 = 2615;
pub(super) const PG_REWRITE: u32 = 2618;
const BTREE: u32 = 403;
const C_COLLATION: &str = "950";

/// The cell for NULL. No text can be this.
pub(super) const NO_VALUE: &str = "\0";

/// A piece ends at this much text, so that it makes a batch of the usual size at most.
const PIECE_BYTES: usize = 64 << 10;

/// What PostgreSQL lists for each table, numbered from -1 down, with the OIDs of their types. No query can read them here.
const SYSTEM_COLUMNS: [(&str, u32); 6] =
    [("ctid", 27), ("xmin", 28), ("cmin", 29), ("xmax", 28), ("cmax", 29), ("tableoid", 26)];

/// A table in pieces, each of which has an array for every column. As rows of `Value`s it would take twenty times as much.
pub struct Rows<'a> {
    pub pieces: Vec<Vec<Value>>,
    pub longest_piece_rows: usize,
    columns: Vec<(ColumnBuilder, Type)>,
    rows: usize,
    /// The texts of the piece that is being made.
    texts: Vec<u8>,
    /// It is told the size of each piece, and may refuse it.
    count: &'a mut dyn FnMut(usize) -> Result<()>,
}

impl Rows<'_> {
    pub(super) fn add(&mut self, cells: &[&dyn Display]) -> Result<()> {
        for ((column, ty), cell) in self.columns.iter_mut().zip_eq(cells) {
            let start = self.texts.len();
            write!(self.texts, "{cell}")?;
            match ty {
                Type::Reg(_) => column.append_binary(&built_in::named_function(&cell.to_string()))?,
                _ if self.texts[start..] == *NO_VALUE.as_bytes() => column.append_null(),
                _ => column.append_text(&self.texts[start..])?,
            }
        }
        self.rows += 1;
        if self.texts.len() < PIECE_BYTES { Ok(()) } else { self.end_piece() }
    }

    fn end_piece(&mut self) -> Result<()> {
        let rows = std::mem::take(&mut self.rows);
        let array = |(column, ty): &mut (ColumnBuilder, Type)| {
            Value::from_array(&from_elements(&column.finish(), *ty, [Some(0..rows)].into_iter()), 0)
        };
        let piece = self.columns.iter_mut().map(array).collect_vec();
        (self.count)(piece.iter().map(expression::text_bytes).sum())?;
        self.texts.clear();
        self.longest_piece_rows = self.longest_piece_rows.max(rows);
        self.pieces.extend((rows > 0).then_some(piece));
        Ok(())
    }
}

/// The column with the OID of the relation that each row is about, in those tables that can be read for one relation.
pub fn relation_column(table: &str) -> Option<&'static str> {
    Some(match table {
        "pg_class" => "oid",
        "pg_attribute" => "attrelid",
        "pg_attrdef" => "adrelid",
        "pg_constraint" => "conrelid",
        "pg_index" => "indrelid",
        "pg_inherits" => "inhrelid",
        "pg_policy" => "polrelid",
        "pg_sequence" => "seqrelid",
        _ => return None,
    })
}

impl Directory<'_> {
    /// `only` is a value of the table's `relation_column`. Then rows with another may be left out.
    pub fn rows<'a>(
        &self,
        (table, only): (&str, Option<u32>),
        types: &[Type],
        count: &'a mut dyn FnMut(usize) -> Result<()>,
    ) -> Result<Rows<'a>> {
        let held_as = |ty| if let Type::Reg(_) = ty { Type::Bytea } else { ty };
        let columns = types.iter().map(|&ty| (ColumnBuilder::new(held_as(ty), TimeZone::default()), ty)).collect();
        let mut rows = Rows { pieces: Vec::new(), longest_piece_rows: 0, columns, rows: 0, texts: Vec::new(), count };
        self.narrowed(only, || self.fill(table, &mut rows))?;
        rows.end_piece().map(|()| rows)
    }

    fn fill(&self, table: &str, rows: &mut Rows) -> Result<()> {
        match table {
            "pg_attrdef" => self.each_relation(|it| it.table.map_or(Ok(()), |table| self.defaults(table, rows))),
            "pg_attribute" => self.each_relation_or_part(|relation| attributes(self, relation, rows)),
            "pg_class" => self.each_relation_or_part(|relation| self.class(relation, rows)),
            "pg_constraint" => self.each_relation(|relation| self.constraints(relation, rows)),
            "pg_cursors" => self.cursors.iter().try_for_each(|(name, with_hold)| rows.add(&[name, with_hold])),
            // A cluster is one database, under whatever name the client asked for.
            "pg_database" => {
                rows.add(&[&self.environment.database, &self.acl_text(self.schema.acl(None).grants.as_ref())])
            }
            "pg_depend" => {
                self.each_relation(|relation| {
                    self.dependencies_by_name(&relation, rows)?;
                    self.dependencies(relation, rows)
                })?;
                self.function_dependencies(rows)?;
                self.partition_dependencies(rows)
            }
            "pg_inherits" => self.inheritance(rows),
            "pg_partitioned_table" => self.partitioned_tables(rows),
            "pg_description" => {
                self.each_relation(|Described { oid, properties, .. }| {
                    let mut comments = properties.comments.iter();
                    comments.try_for_each(|(at, text)| rows.add(&[&oid, &PG_CLASS, &at.map_or(0, |at| at + 1), text]))
                })?;
                self.schema_comments().try_for_each(|(oid, text)| rows.add(&[&oid, &PG_NAMESPACE, &0, &text]))
            }
            // The hints of tables are not in `pg_index` or `pg_class`, where tools would take them for indexes.
            "pg_indexes" => self
                .each_relation(|Described { name: table, columns, properties, .. }| {
                    properties.indexes.iter().try_for_each(|(name, index)| {
                        let definition =
                            crate::index_definition(name, index, table, columns, |name| quote_ident(name).into());
                        rows.add(&[&table.schema, &table.name, name, &definition])
                    })
                })
                .and_then(|()| self.index_definitions(rows)),
            "pg_namespace" => self.schemas.iter().try_for_each(|(name, oid)| {
                let acl = self.schema.acl(Some(name));
                rows.add(&[oid, name, &self.role_oid(acl.owner), &self.acl_text(acl.grants.as_ref())])
            }),
            // To PostgreSQL a view is a rule, which here has the OID of its view.
            "pg_rewrite" => self.each_relation(|it| it.view.map_or(Ok(()), |_| rows.add(&[&it.oid, &it.oid]))),
            "pg_proc" => built_in::fill(table, rows).and_then(|()| self.sql_functions(rows)),
            "pg_enum" => self.enum_labels(rows),
            "pg_type" => built_in::fill(table, rows).and_then(|()| self.enum_types(rows)),
            "pg_settings" => self.settings().try_for_each(|(name, value)| rows.add(&[name, value])),
            _ if let Some(filled) = self.fill_with_parts(table, rows) => filled,
            _ => self.fill_with_rights(table, rows).unwrap_or_else(|| built_in::fill(table, rows)),
        }
    }

    pub(super) fn settings(&self) -> impl Iterator<Item = &(String, String)> {
        // The time zone is among them.
        self.environment.use_zone();
        self.settings.iter()
    }

    pub(super) fn schema_comments(&self) -> impl Iterator<Item = (u32, String)> {
        self.schemas.iter().filter_map(|(name, &oid)| Some((oid, self.schema.schema_comment(name)?)))
    }

    fn schema_oid(&self, relation: &Described) -> u32 {
        self.schemas.get(&relation.name.schema).copied().unwrap_or(0)
    }

    fn class(&self, relation: Described, rows: &mut Rows) -> Result<()> {
        let (schema, Described { oid, name, columns, properties, table, kind, .. }) =
            (self.schema_oid(&relation), relation);
        let (tuples, pages, identity) = match table {
            Some(_) if properties.partition_bound.is_some() => (-1.0, 0, 'd'),
            Some(table) => {
                let (tuples, bytes) = self.schema.size(table.id);
                (tuples as f32, bytes.div_ceil(PAGE_BYTES).min(i32::MAX as u64), 'd')
            }
            None => (-1.0, 0, 'n'),
        };
        let kind = if properties.materialized.is_some() { 'm' } else { kind };
        let is_populated = properties.materialized != Some(model::Materialized::Rows { is_populated: false });
        let persistence = if model::temporary::is_temporary(&name.schema) { 't' } else { 'p' };
        let (checks, acl) = (properties.checks.len(), properties.acl());
        let (owner, grants) = (self.role_oid(acl.owner), self.acl_text(acl.grants.as_ref()));
        rows.add(&[
            &oid,
            &name.name,
            &schema,
            &owner,
            &if matches!(kind, 'i' | 'I') { BTREE } else { 0 },
            &pages,
            &tuples,
            &(properties.enforced_keys().count() + super::keys::shown_hints(properties).count() > 0),
            &persistence,
            &kind,
            &columns.len(),
            &checks,
            // PostgreSQL has triggers for foreign keys, and its tools look for those keys only where it does.
            &table.is_some_and(|table| self.names.with_foreign_keys.contains(&table.origin)),
            &properties.partitioned.as_ref().is_some_and(|scheme| !scheme.bounds.is_empty()),
            &properties.row_security.as_ref().is_some_and(|it| it.is_enabled),
            &properties.row_security.as_ref().is_some_and(|it| it.is_forced),
            &is_populated,
            &identity,
            &properties.partition_bound.is_some(),
            &grants,
            &table.and(properties.partition_bound.as_deref()).map_or(NO_VALUE.into(), crate::bind::bound_text),
        ])
    }

    pub(super) fn formula_text(&self, formula: &model::Formula, ty: Type, table: &model::Table) -> String {
        crate::bind::portable_formula(formula, ty, table, self.schema, &self.environment)
    }

    pub(super) fn condition_text(&self, check: &model::CheckConstraint, table: &model::Table) -> String {
        self.formula_text(&check.condition, Type::Boolean, table)
    }

    fn constraints(&self, relation: Described, rows: &mut Rows) -> Result<()> {
        if let Some(table) = relation.table {
            self.key_constraints(table, self.schema_oid(&relation), rows)?;
            self.foreign_key_constraints(table, self.schema_oid(&relation), rows)?;
        }
        let Some(table) = relation.table else { return Ok(()) };
        table.properties.checks.iter().try_for_each(|(name, check)| {
            let (oid, schema) = (self.names.constraints[&(relation.oid, name.clone())], self.schema_oid(&relation));
            let (numbers, condition) =
                (super::keys::numbers(&check.columns), format!("({})", self.condition_text(check, table)));
            rows.add(&[
                &oid,
                name,
                &schema,
                &'c',
                &true,
                &relation.oid,
                &0,
                &0,
                &' ',
                &' ',
                &' ',
                &false,
                &numbers,
                &NO_VALUE,
                &condition,
            ])
        })
    }

    /// A view's rule is part of the view, and depends on what it reads. Tools learn from this what a CASCADE drops.
    fn dependencies(&self, Described { oid, table, view, .. }: Described, rows: &mut Rows) -> Result<()> {
        table.iter().try_for_each(|table| self.part_dependencies(table, rows))?;
        table.iter().try_for_each(|table| self.constraint_dependencies(table, rows))?;
        let Some(view) = view else { return Ok(()) };
        // From these rows, pg_dump learns to give the view its query only after the keys.
        for needed in crate::bind::grouped_keys(view, self.schema, &self.environment) {
            let table = self.schema.table_by_origin(needed.origin());
            let Some((name, _)) = table.as_ref().and_then(|table| needed.key_in(table)) else { continue };
            let key = self.names.constraints[&(oid_of_origin(needed.origin()), name.clone())];
            rows.add(&[&PG_REWRITE, &oid, &super::keys::PG_CONSTRAINT, &key, &0, &'n'])?;
        }
        // From this row, pg_dump works out the order in which to refresh them.
        if let Some(schema) = self.schemas.get(&view.name.schema).filter(|_| !view.is_plain()) {
            rows.add(&[&PG_CLASS, &oid, &PG_NAMESPACE, schema, &0, &'n'])?;
        }
        let read = view
            .sources
            .iter()
            .filter_map(|it| it.table.map(oid_of_origin).or(self.names.relations.get(&it.name).copied()));
        let all: BTreeSet<_> = read.map(|read| (read, 'n')).chain([(oid, 'i')]).collect();
        all.iter().try_for_each(|(read, kind)| rows.add(&[&PG_REWRITE, &oid, &self.class_of(*read), read, &0, kind]))
    }
}

fn attributes(
    directory: &Directory,
    Described { oid, columns, properties, table, .. }: Described,
    rows: &mut Rows,
) -> Result<()> {
    let system =
        SYSTEM_COLUMNS.into_iter().filter(|_| table.is_some()).zip(1..).map(|((name, ty), n)| (name, ty, -n, None));
    let own = columns.iter().enumerate().map(|(at, it)| (&*it.name, oids::oid(it.ty), at as i16 + 1, Some((at, it))));
    system.chain(own).try_for_each(|(name, ty, number, own): (_, _, _, Option<(usize, &TableColumn)>)| {
        let (at, column) = own.unzip();
        let is_hidden = at.is_some_and(|at| properties.hidden.contains(&at));
        let identity = match at.and_then(|at| properties.sequences.get(&at)).map(|sequence| sequence.generated) {
            Some(Generated::Always) => "a",
            Some(Generated::ByDefault) => "d",
            Some(Generated::Serial) | None => "",
        };
        // PostgreSQL stores an enum's value as it does an integer.
        let is_enum = column.is_some_and(|column| matches!(column.ty, Type::Enum(_)));
        let ty = &built_in::TYPES[&if is_enum { oids::oid(Type::Integer) } else { ty }];
        rows.add(&[
            &oid,
            &name,
            &if is_hidden { 0 } else { column.map_or(ty.oid, |column| super::enums::type_oid(column.ty)) },
            &column.map_or(0, |_| -1),
            &ty.length,
            &number,
            &u8::from(column.is_some_and(|column| column.ty.is_array())),
            &column.map_or(-1, |column| oids::modifier(column.ty)),
            &ty.is_by_value(),
            &ty.alignment,
            &ty.storage,
            &column.is_none_or(|column| column.not_null),
            &(at.is_some_and(|at| properties.fills(at)) && identity.is_empty()),
            &identity,
            &is_hidden,
            &if column.is_some_and(|column| matches!(column.ty.scalar(), Type::Enum(_))) {
                "0"
            } else if at.is_some_and(|at| properties.in_c.contains(&at)) {
                C_COLLATION
            } else {
                ty.collation
            },
            &directory.acl_text(at.zip(properties.acl.as_ref()).and_then(|(at, acl)| acl.columns.get(&at))),
        ])
    })
}
