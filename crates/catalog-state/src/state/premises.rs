//! Whether what a transaction counted on is still so at its commit.

use model::{
    Properties, Table, TableId, Version, View,
    dependencies::{Mention, Reference, may_name_relations},
    temporary::is_temporary,
};

use super::{
    Fault,
    objects::{self, Kind, NEWEST, Object, ObjectKey, Overlay},
    rows::{ReadRows, Rows, Space},
};
use crate::{
    DERIVED_SCHEMA, Premise,
    change::conflict,
    records::{Key, Records},
};

/// A table that is gone passes: whichever change needs it fails, and says why.
pub(super) fn check(rows: &Rows, premise: &Premise, since: Version) -> Result<(), Fault> {
    let table = |id| {
        let name = objects::last_known(rows, id)?.map_or_else(|| id.to_string(), |it| it.full_name().to_string());
        Ok::<_, Fault>(format!("table \"{name}\""))
    };
    let key = match premise {
        Premise::NotWritten(id) if Overlay::default().over(rows, NEWEST).written(*id)? > since => {
            return Err(conflict(&format!("{} was written to by another statement", table(*id)?)).into());
        }
        Premise::NotWritten(_) => return Ok(()),
        Premise::StillDropped(state) => return super::dropped::check_still_dropped(rows, *state, since),
        Premise::NothingBroughtBack(role) => return super::dropped::check_nothing_brought_back(rows, *role, since),
        Premise::ReadableLater(id) => return super::clones::check_readable_later(rows, *id, since),
        Premise::NotTruncated(id) => ObjectKey::Size(*id),
        Premise::NotRenamed(id) => ObjectKey::Table(*id),
        Premise::SameView(name) => ObjectKey::View(name.clone()),
        Premise::SameSchema(name) => ObjectKey::Schema(name.clone()),
        Premise::SameColumns(origin) => return check_columns(rows, *origin, since),
        Premise::SameReaders(origin) => {
            return check_views(rows, since, |view| view.sources.iter().any(|it| it.table == Some(*origin)));
        }
        Premise::NoViewQuotes(texts) => {
            return check_views(rows, since, |view| texts.iter().any(|text| view.sql.contains(text)));
        }
        Premise::NothingQuotes(texts) => return check_constants(rows, texts, since),
        Premise::NotDropped(origin) if Overlay::default().over(rows, NEWEST).table_by_origin(*origin)?.is_none() => {
            return Err(conflict("a type or a sequence that is used here was dropped by another statement").into());
        }
        Premise::NotDropped(_) => return Ok(()),
        Premise::SameUsers(origins) => return check_users(rows, origins, since),
        Premise::SameActions(id) => return check_actions(rows, *id, since),
        Premise::SameDefinitions => return check_definitions(rows, since),
        // Users are not among the rows: see `rights::check_user`.
        Premise::UserHas(..) => return Ok(()),
    };
    let Some((.., now)) = objects::entry(rows, &key, NEWEST)?.filter(|(_, made, _)| *made > since) else {
        return Ok(());
    };
    let broken = match (premise, now) {
        (Premise::NotTruncated(id), Some(Object::Size(size))) if size.truncated > since => {
            format!("{} was truncated", table(*id)?)
        }
        (Premise::NotWritten(_) | Premise::NotTruncated(_), _) | (Premise::NotRenamed(_), None) => return Ok(()),
        (Premise::NotRenamed(id), Some(now)) => {
            let then = objects::entry(rows, &key, since)?.and_then(|(.., object)| object?.into_table());
            match now.into_table().zip(then) {
                Some((now, then)) if now.takes_writes_for(&then) => return Ok(()),
                Some((now, then)) if has_same_names(&now, &then) => format!("{} was altered", table(*id)?),
                _ => format!("{} or one of its columns was renamed", table(*id)?),
            }
        }
        (Premise::SameView(name), _) => format!("view \"{name}\" was made, replaced or dropped"),
        (Premise::SameSchema(name), _) => format!("schema \"{name}\" was dropped or made anew"),
        (
            Premise::SameColumns(_)
            | Premise::StillDropped(_)
            | Premise::NothingBroughtBack(_)
            | Premise::ReadableLater(_)
            | Premise::SameReaders(_)
            | Premise::NotDropped(_)
            | Premise::SameUsers(_)
            | Premise::SameActions(_)
            | Premise::UserHas(..)
            | Premise::NoViewQuotes(_)
            | Premise::NothingQuotes(_)
            | Premise::SameDefinitions,
            _,
        ) => {
            unreachable!("these have no one key")
        }
    };
    Err(conflict(&format!("{broken} by another statement")).into())
}

fn has_same_names(now: &Table, then: &Table) -> bool {
    now.is_called(&then.full_name())
        && now.visible().all(|(at, column)| then.columns.get(at).is_none_or(|old| old.name == column.name))
}

/// It reads the list of what has changed since, and not the whole catalog.
fn check_definitions(rows: &Rows, since: Version) -> Result<(), Fault> {
    let unchanged = Overlay::default();
    let is_listed = |schema: &str| !is_temporary(schema) && schema != DERIVED_SCHEMA;
    for changed in rows.scan(Space::ObjectChange.key([]), &Space::ObjectChange.key([since.0 + 1]))? {
        let (_, (key, version)): (_, (ObjectKey, Version)) = changed?;
        let is_seen = match &key {
            ObjectKey::Table(id) => {
                let is_past = |version| unchanged.over(rows, version).is_past(*id);
                objects::last_known(rows, *id)?.is_some_and(|it| is_listed(&it.schema))
                    && !is_past(version)?
                    && !is_past(Version(version.0 - 1))?
            }
            ObjectKey::View(name) => is_listed(&name.schema),
            ObjectKey::Schema(name) | ObjectKey::SchemaComment(name) | ObjectKey::Acl(Some(name)) => is_listed(name),
            other => matches!(other, ObjectKey::Acl(None) | ObjectKey::Stage(_)),
        };
        if is_seen {
            return Err(conflict("a definition was changed by another statement since the catalog was read").into());
        }
    }
    Ok(())
}

/// The rest of `Premise::SameDefinitions`.
pub(super) fn check_roles(rows: &Rows, records: &Records, since: Version) -> Result<(), Fault> {
    match records.after(since).any(|(key, _)| matches!(key, Key::User(_))) || has_role_changed(rows, since)? {
        true => Err(conflict("a role was changed by another statement since the catalog was read").into()),
        false => Ok(()),
    }
}

/// One that existed then.
pub(super) fn has_role_changed(rows: &Rows, since: Version) -> std::io::Result<bool> {
    super::ended::seen_at(rows, since).map(|ended| ended.keys().any(|key| matches!(key, Key::User(_))))
}

fn check_actions(rows: &Rows, id: TableId, since: Version) -> Result<(), Fault> {
    let unchanged = Overlay::default();
    let (now, then) = (unchanged.over(rows, NEWEST), unchanged.over(rows, since));
    let Some(table) = now.table(id)? else { return Ok(()) };
    let others = (table.properties.acting_references > 0).then(|| now.mentioning(&Mention::Other(table.origin)));
    let own = (!table.properties.foreign_keys.is_empty()).then_some(table.origin);
    for origin in others.transpose()?.into_iter().flatten().chain(own) {
        let [before, after] = [then.table_by_origin(origin)?, now.table_by_origin(origin)?]
            .map(|owner| Vec::from_iter(owner.iter().flat_map(|it| it.properties.foreign_keys.values().cloned())));
        if after.iter().any(|key| key.acts() && key.table.unwrap_or(origin) == table.origin && !before.contains(key)) {
            return Err(
                conflict(&format!("a foreign key with an action has come to reference \"{}\"", table.name)).into()
            );
        }
    }
    Ok(())
}

fn check_columns(rows: &Rows, origin: TableId, since: Version) -> Result<(), Fault> {
    let at = |version| Overlay::default().over(rows, version).table_by_origin(origin);
    match at(NEWEST)? {
        Some(now) if at(since)?.is_none_or(|then| !now.keeps_columns_of(&then)) => {
            let name = now.full_name();
            Err(conflict(&format!("a column of table \"{name}\" was dropped or retyped by another statement")).into())
        }
        _ => Ok(()),
    }
}

fn check_views(rows: &Rows, since: Version, is_meant: impl Fn(&View) -> bool) -> Result<(), Fault> {
    for found in Overlay::default().over(rows, NEWEST).all(Kind::View) {
        if let Some(view) = found?.1.into_view().filter(|view| is_meant(view)) {
            check(rows, &Premise::SameView(view.name.clone()), since)?;
        }
    }
    Ok(())
}

fn check_constants(rows: &Rows, texts: &[String], since: Version) -> Result<(), Fault> {
    let is_quoted = |sql: &str| may_name_relations(sql) && texts.iter().any(|text| sql.contains(text));
    let quoting = |properties: &Properties| {
        Vec::from_iter(properties.formulas().map(|(_, it)| it.sql.clone()).filter(|sql| is_quoted(sql)))
    };
    let unchanged = Overlay::default();
    let (now, then) = (unchanged.over(rows, NEWEST), unchanged.over(rows, since));
    for origin in now.with_constants()? {
        let Some(table) = now.table_by_origin(origin)? else { continue };
        let before = then.table_by_origin(origin)?.map(|old| quoting(&old.properties)).unwrap_or_default();
        let after = quoting(&table.properties);
        if !after.is_empty() && after != before {
            let message = format!("table \"{}\" has come to name what is renamed or dropped", table.full_name());
            return Err(conflict(&message).into());
        }
    }
    for name in now.referring(&[Reference::Constant].into())? {
        if now.view(&name)?.is_some_and(|view| is_quoted(&view.sql) || !quoting(&view.properties).is_empty()) {
            check(rows, &Premise::SameView(name), since)?;
        }
    }
    Ok(())
}

/// `Premise::SameReaders` from cluster version 7 on, by the index. It also covers the views that read the table's partitions.
pub(super) fn check_readers(rows: &Rows, origin: TableId, since: Version) -> Result<(), Fault> {
    let (unchanged, mut partitions) = (Overlay::default(), std::collections::BTreeSet::new());
    let objects = unchanged.over(rows, NEWEST);
    let readers = objects.referring(&[Reference::Id(origin)].into())?;
    for name in &readers {
        partitions.extend(objects.view(name)?.filter(|view| view.parent().is_some()).map(|view| view.reference()));
    }
    let mut all = readers.into_iter().chain(objects.referring(&partitions)?);
    all.try_for_each(|name| check(rows, &Premise::SameView(name), since))
}

/// From cluster version 4 on, a view that reads a partition counts as a reader of its parent.
pub(super) fn check_for_partitions(rows: &Rows, premise: &Premise, since: Version) -> Result<(), Fault> {
    let (&Premise::SameReaders(origin), unchanged) = (premise, Overlay::default()) else { return Ok(()) };
    let objects = unchanged.over(rows, NEWEST);
    for found in objects.all(Kind::View) {
        let Some(view) = found?.1.into_view() else { continue };
        for source in &view.sources {
            if objects.view_read_by(source)?.is_some_and(|read| read.parent() == Some(origin)) {
                check(rows, &Premise::SameView(view.name.clone()), since)?;
            }
        }
    }
    Ok(())
}

/// `origins` is sorted.
fn check_users(rows: &Rows, origins: &[TableId], since: Version) -> Result<(), Fault> {
    let is_meant = |origin: &TableId| origins.binary_search(origin).is_ok();
    for found in Overlay::default().over(rows, NEWEST).all(Kind::Table) {
        let Some(now) = found?.1.into_table().filter(|it| it.uses().any(|(_, used)| is_meant(&used))) else { continue };
        if Overlay::default().over(rows, NEWEST).is_past(now.id)? {
            continue;
        }
        let then = Overlay::default().over(rows, since).table_by_origin(now.origin)?;
        let known = Vec::from_iter(then.iter().flat_map(|then| then.uses()));
        if now.uses().any(|used| is_meant(&used.1) && !known.contains(&used)) {
            return Err(conflict(&format!("table \"{}\" has come to use what is dropped", now.full_name())).into());
        }
    }
    for found in Overlay::default().over(rows, NEWEST).all(Kind::View) {
        if let Some(view) = found?.1.into_view()
            && view.columns.iter().filter_map(|column| column.enum_origin()).any(|used| is_meant(&used))
        {
            check(rows, &Premise::SameView(view.name.clone()), since)?;
        }
    }
    Ok(())
}
