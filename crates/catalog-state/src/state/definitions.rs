//! The checks of a commit that creates or drops schemas, tables and views.

use std::{collections::BTreeSet, sync::Arc};

use model::{ClusterVersion, Error, FullName, Table, View, ViewSource, dependencies::Reference};

use super::{
    Fault,
    objects::{Kind, NEWEST, Object, ObjectKey, Objects, Overlay},
    rows::Rows,
};
use crate::change::{conflict, dropped_meanwhile, name_taken, no_such_schema, schema_taken};

pub(super) fn create_schema(rows: &Rows, draft: &mut Overlay, name: String) -> Result<(), Fault> {
    if draft.over(rows, NEWEST).has_schema(&name)? {
        return Err(schema_taken(&name).into());
    }
    draft.put(ObjectKey::Schema(name), Object::Schema);
    Ok(())
}

pub(super) fn drop_schema(rows: &Rows, draft: &mut Overlay, name: String) -> Result<(), Fault> {
    let objects = draft.over(rows, NEWEST);
    if !objects.has_schema(&name)? {
        return Err(dropped_meanwhile("schema", name).into());
    }
    // The empty name sorts first in its schema.
    let least = FullName::new(&name, "");
    let mut is_used = objects.is_taken(&least, false)?;
    for (kind, key) in [(Kind::TableName, ObjectKey::TableName(least.clone())), (Kind::View, ObjectKey::View(least))] {
        let next = objects.next(kind, Some(&key))?;
        is_used |= matches!(next, Some((ObjectKey::TableName(it) | ObjectKey::View(it), _)) if it.schema == name);
    }
    if is_used {
        return Err(conflict(&format!("another statement has put something in schema \"{name}\"")).into());
    }
    if objects.get(&ObjectKey::SchemaComment(name.clone()))?.is_some() {
        draft.comment_on_schema(name.clone(), None);
    }
    super::rights::forget_acl(rows, draft, &name)?;
    draft.remove(ObjectKey::Schema(name));
    Ok(())
}

pub(super) fn comment_on_schema(
    rows: &Rows,
    draft: &mut Overlay,
    name: String,
    text: Option<String>,
) -> Result<(), Fault> {
    if !draft.over(rows, NEWEST).has_schema(&name)? {
        return Err(dropped_meanwhile("schema", name).into());
    }
    draft.comment_on_schema(name, text);
    Ok(())
}

pub(super) fn create_table(rows: &Rows, draft: &mut Overlay, table: Arc<Table>) -> Result<(), Fault> {
    let objects = draft.over(rows, NEWEST);
    claim_name(&objects, &table.full_name(), false)?;
    if objects.table(table.id)?.is_some() {
        return Err(Error::internal(format!("table id {} is taken", table.id)).into());
    }
    draft.create_table(table);
    Ok(())
}

pub(super) fn claim_name(objects: &Objects<Rows>, name: &FullName, replace_view: bool) -> Result<(), Fault> {
    if !objects.has_schema(&name.schema)? {
        return Err(no_such_schema(&name.schema).into());
    }
    if objects.is_taken(name, replace_view)? { Err(name_taken(name).into()) } else { Ok(()) }
}

pub(super) fn lacks_source(objects: &Objects<Rows>, view: &View) -> Result<bool, Fault> {
    for source in &view.sources {
        let exists = match source.table {
            Some(id) => objects.table_id(&ObjectKey::TableOrigin(id))?.is_some() || objects.view_by_id(id)?.is_some(),
            None => source.name.is_system() || objects.view(&source.name)?.is_some(),
        };
        if !exists {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The table and the view of a materialized view come and go together. Only a race makes it fail.
fn check_materialized(objects: &Objects<Rows>, name: &FullName) -> Result<(), Fault> {
    let table = objects.table_id(&ObjectKey::TableName(name.clone()))?.map_or(Ok(None), |id| objects.table(id))?;
    if table.is_some_and(|it| it.properties.materialized.is_some())
        != objects.view(name)?.is_some_and(|it| !it.is_plain())
    {
        return Err(dropped_meanwhile("materialized view", name).into());
    }
    Ok(())
}

/// Every view must have what it reads. The writer has checked this on its snapshot, so only a race makes it fail.
pub(super) fn check_views(
    rows: &Rows,
    draft: &Overlay,
    dropped_views: &BTreeSet<FullName>,
    version: ClusterVersion,
) -> Result<(), Fault> {
    let objects = draft.over(rows, NEWEST);
    for (key, _) in draft.changes() {
        if let ObjectKey::TableName(name) | ObjectKey::View(name) = key {
            check_materialized(&objects, name)?;
        }
    }
    let check = |view: &View| {
        let is_the_writers = draft.has(&ObjectKey::View(view.name.clone()));
        // The writer has dropped all readers that it saw. This one means the old view, and not a new one of its name.
        let is_stale = |source: &ViewSource| source.table.is_none() && dropped_views.contains(&source.name);
        if !is_the_writers && view.sources.iter().any(is_stale) || lacks_source(&objects, view)? {
            return Err(conflict(&format!("view \"{}\" would be left without what it reads", view.name)).into());
        }
        Ok(())
    };
    if version >= ClusterVersion::V7 {
        let (unchanged, mut gone) = (Overlay::default(), BTreeSet::new());
        for name in dropped_views {
            gone.extend(unchanged.over(rows, NEWEST).view(name)?.map(|view| view.reference()));
        }
        gone.extend(draft.changes().filter_map(|change| match change {
            (ObjectKey::TableOrigin(origin), None) => Some(Reference::Id(*origin)),
            _ => None,
        }));
        return objects
            .referring(&gone)?
            .iter()
            .try_for_each(|name| objects.view(name)?.map_or(Ok(()), |it| check(&it)));
    }
    if !dropped_views.is_empty() || draft.changes().any(|change| matches!(change, (ObjectKey::TableOrigin(_), None))) {
        return objects.all(Kind::View).try_for_each(|found| found?.1.into_view().map_or(Ok(()), |view| check(&view)));
    }
    draft.changes().try_for_each(|(_, object)| if let Some(Object::View(view)) = object { check(view) } else { Ok(()) })
}
