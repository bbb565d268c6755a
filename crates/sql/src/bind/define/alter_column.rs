//! What ALTER TABLE can do to one column.

use expression::Coercion;
use model::{
    CheckConstraint, Distribution, Error, FullName, Generated, KeyKind, Result, Sequence, SqlState, Table, TableColumn,
    Type, UniqueKey, dependencies::Reference,
};
use sqlparser::ast;

use super::{DefinitionBinder, alter::Altering, cascade::Removal, fail};
use crate::{
    bind::{
        describe::uses_column,
        query::{Clause, is_mismatch, names_in, scope_of},
    },
    parse::ColumnChange,
};

impl DefinitionBinder<'_, '_> {
    /// Segments find columns by position, so the column stays, hidden. New rows have NULL in it.
    pub fn drop_column(&self, altering: &mut Altering, at: usize) {
        let table = &mut altering.new;
        altering.values.remove(&at);
        let (column, properties) = (&mut table.columns[at], &mut table.properties);
        (column.name, column.not_null) = (format!("........pg.dropped.{}........", at + 1), false);
        properties.hidden.insert(at);
        if let Some(acl) = &mut properties.acl {
            std::sync::Arc::make_mut(acl).columns.remove(&at);
        }
        properties.comments.remove(&Some(at));
        properties.in_c.remove(&at);
        properties.defaults.remove(&at);
        properties.missing_values.remove(&at);
        properties.sequences.remove(&at);
        properties.drawn_from.remove(&at);
        properties.owned_sequences.retain(|_, owner| *owner != at);
        properties.cluster_by.retain(|&key| key != at);
        properties.checks.retain(|_, check| !check.columns.contains(&at));
        properties.keys.retain(|_, key| !key.columns.contains(&at));
        properties.foreign_keys.retain(|_, key| !key.columns.contains(&at));
        properties.indexes.retain(|_, index| index.keys.iter().all(|(key, _)| *key != at));
        if matches!(&table.distribution, Distribution::Hashed(key) if key.contains(&at)) {
            // As in Greenplum, it ends up distributed randomly, unless the statement gives it another key.
            table.distribution = Distribution::Hashed(Vec::new());
        }
    }

    pub fn alter_column(&mut self, altering: &mut Altering, at: usize, change: &ColumnChange) -> Result<()> {
        let table = &mut altering.new;
        let sequence = table.properties.sequences.get(&at).cloned();
        let is_identity = sequence.as_ref().is_some_and(|it| it.generated != Generated::Serial);
        let refuse = |state, table: &Table, what| {
            fail(state, format!("column \"{}\" of relation \"{}\" {what}", table.columns[at].name, table.name))
        };
        let unfit = |table: &Table, what| refuse(SqlState::NOT_IN_PREREQUISITE_STATE, table, what);
        let is_in_primary_key = |key: &UniqueKey| key.kind == KeyKind::Primary && key.columns.contains(&at);
        match (change, sequence) {
            (ColumnChange::Default(_) | ColumnChange::NotNull(false), _) if is_identity => {
                refuse(SqlState::SYNTAX_ERROR, table, "is an identity column")
            }
            (ColumnChange::Default(default), _) => {
                self.release_sequence(altering, at)?;
                let table = &mut altering.new;
                table.properties.defaults.remove(&at);
                table.properties.drawn_from.remove(&at);
                default.iter().try_for_each(|default| self.set_default(table, at, default))
            }
            (ColumnChange::NotNull(false), _) if table.properties.keys.values().any(is_in_primary_key) => {
                refuse(SqlState::INVALID_TABLE_DEFINITION, table, "is in a primary key")
            }
            (ColumnChange::NotNull(not_null), _) => {
                table.columns[at].not_null = *not_null;
                Ok(())
            }
            (ColumnChange::Type { ty, using }, _) => {
                self.retype(altering, at, self.queries.type_written(ty)?, using.as_deref())
            }
            (ColumnChange::AddIdentity(_), _) if !table.columns[at].not_null => {
                unfit(table, "must be declared NOT NULL before identity can be added")
            }
            (ColumnChange::AddIdentity(_), _) if is_identity => unfit(table, "is already an identity column"),
            (ColumnChange::AddIdentity(_), _) if table.properties.fills(at) => {
                unfit(table, "already has a default value")
            }
            (ColumnChange::AddIdentity(definition), _) => self.add_sequence(table, at, definition),
            (ColumnChange::DropIdentity { if_exists }, _) if is_identity || *if_exists => {
                let (before, what) = (table.clone(), format!("sequence {}", table.sequence_name(at)));
                table.properties.sequences.retain(|own, _| *own != at || !is_identity);
                self.cascade_from(before, altering, Removal { what, ..Removal::default() })
            }
            (&ColumnChange::Generated(generated), Some(sequence)) if is_identity => {
                table.properties.sequences.insert(at, Sequence { generated, ..sequence });
                Ok(())
            }
            // Backups say this of a serial column too.
            (ColumnChange::Restart(first), Some(mut sequence)) => {
                sequence.restart(*first);
                self.set_sequence(table, at, sequence)
            }
            (ColumnChange::DropIdentity { .. } | ColumnChange::Generated(_) | ColumnChange::Restart(_), _) => {
                unfit(table, "is not an identity column")
            }
        }
    }

    fn retype(&mut self, altering: &mut Altering, at: usize, ty: Type, using: Option<&ast::Expr>) -> Result<()> {
        let Altering { old, new, row, .. } = altering;
        let TableColumn { name, ty: old_type, .. } = &old.columns[at];
        if new.columns[at].ty != *old_type {
            return fail(SqlState::FEATURE_NOT_SUPPORTED, format!("cannot alter type of column \"{name}\" twice"));
        }
        let automatically = |what: String| {
            move |error: Error| match is_mismatch(&error) {
                true => {
                    Error::new(SqlState::DATATYPE_MISMATCH, format!("{what} cannot be cast automatically to type {ty}"))
                }
                false => error,
            }
        };
        using.map(|using| names_in(using, "transform expression")).transpose()?;
        let value =
            self.queries.within(scope_of(old, None, row), Clause::Plain("transform expressions"), |binder| {
                using.map_or(Ok(row[at].into()), |using| binder.expr_for(using, ty))
            })?;
        let value =
            self.queries.cast(value, ty, Coercion::Assignment).map_err(automatically(format!("column \"{name}\"")));
        let value = value.map_err(|error| error.with_hint("Say with USING how to compute the new values."))?;
        if let Some(view) = self.views_using(old, at)?.first() {
            let message = "cannot alter type of a column used by a view or rule";
            return Err(
                Error::new(SqlState::FEATURE_NOT_SUPPORTED, message).with_detail(format!("{view} depends on it."))
            );
        }
        // PostgreSQL would keep the old type of such a value. The stored text would be read as one of the new type.
        let has_quoted =
            |check: &CheckConstraint| check.columns.contains(&at) && check.condition.sql.contains(['\'', '$']);
        if !reads_literals_alike(*old_type, ty) && new.properties.checks.values().any(has_quoted) {
            return Err(Error::unsupported("this change of type under a CHECK that has a quoted value")
                .with_hint("Drop the constraint and add it again, in the same statement."));
        }
        new.columns[at].ty = ty;
        new.properties.in_c.remove(&at);
        if let Some(default) = new.properties.defaults.remove(&at) {
            self.queries.draws.is_copy = true;
            self.set_default(new, at, &default).map_err(automatically(format!("default for column \"{name}\"")))?;
        }
        if let Some(sequence) = new.properties.sequences.get(&at) {
            self.set_sequence(new, at, sequence.clone())?;
        }
        let is_widened = old_type.is_narrower_than(ty) && self.schema.reads_old_rows_anew();
        altering.rewrites |= using.is_some() || !(is_widened || keeps_stored_values(*old_type, ty));
        altering.values.insert(at, value);
        Ok(())
    }

    pub fn views_using(&self, table: &Table, position: usize) -> Result<Vec<FullName>> {
        let mut names = Vec::new();
        self.check_partitions_can_follow(table, position)?;
        let readers = self.schema.views_referring([Reference::Id(table.origin)].into());
        for view in readers.filter(|view| view.parent().is_none()) {
            names.extend(uses_column(&view, table, position, self.queries).then(|| view.name.clone()));
        }
        Ok(names)
    }
}

/// Whether every value of `old` is one of `new`, with the same stored form and the same hash.
fn keeps_stored_values(old: Type, new: Type) -> bool {
    match (old, new) {
        (Type::Varchar(Some(old)), Type::Varchar(Some(new))) => old <= new,
        (Type::Text | Type::Varchar(_), Type::Text | Type::Varchar(None)) => true,
        _ => old == new,
    }
}

fn reads_literals_alike(old: Type, new: Type) -> bool {
    let is_exact = |ty: Type| ty.is_numeric() || matches!(ty, Type::SmallInt | Type::Integer | Type::BigInt);
    let is_text = |ty| matches!(ty, Type::Text | Type::Varchar(_));
    old == new || is_exact(old) && is_exact(new) || is_text(old) && is_text(new)
}
