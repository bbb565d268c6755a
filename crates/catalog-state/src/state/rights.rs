//! The checks of a commit that changes owners, grants or roles.

use std::{collections::BTreeSet, io, sync::Arc};

use model::{
    ClusterVersion, Error, Properties, Right, SqlState,
    acl::Acl,
    role::{EVERYBODY, RoleId, Roles},
    temporary::is_temporary,
};

use super::{
    Fault,
    draft::Draft,
    objects::{Kind, NEWEST, Object, ObjectKey, Objects, Overlay},
    rows::{ReadRows, Rows},
};
use crate::{
    change::{conflict, dropped_meanwhile},
    records::{Key, Records},
};

/// All roles' memberships and settings together, encoded. Every node keeps them in memory, at several times this.
const MAX_ATTRIBUTE_BYTES: usize = 512 << 10;

impl<R: ReadRows> Objects<'_, R> {
    /// That of a schema, or else of the database.
    pub fn acl(&self, schema: Option<&str>) -> io::Result<Arc<Acl>> {
        Ok(match self.get(&ObjectKey::Acl(schema.map(String::from)))? {
            Some(Object::Acl(acl)) => acl,
            _ => Arc::new(Acl::unrecorded(schema)),
        })
    }
}

pub(super) fn set_acl(
    rows: &Rows,
    draft: &mut Overlay,
    schema: Option<String>,
    old: &Acl,
    new: Arc<Acl>,
) -> Result<(), Fault> {
    let objects = draft.over(rows, NEWEST);
    if let Some(name) = &schema
        && !objects.has_schema(name)?
    {
        return Err(dropped_meanwhile("schema", name).into());
    }
    // Tools repeat one GRANT from many connections at once.
    if ![old, &new].contains(&&*objects.acl(schema.as_deref())?) {
        return Err(conflict("the same privileges were changed by another statement").into());
    }
    draft.put(ObjectKey::Acl(schema), Object::Acl(new));
    Ok(())
}

/// For a schema that is dropped.
pub(super) fn forget_acl(rows: &Rows, draft: &mut Overlay, schema: &str) -> io::Result<()> {
    let key = ObjectKey::Acl(Some(schema.into()));
    if draft.over(rows, NEWEST).get(&key)?.is_some() {
        draft.remove(key);
    }
    Ok(())
}

/// As the user was before this commit, which may itself demote or drop them.
pub(super) fn check_user(base: &Records, name: &str, id: RoleId, right: Right) -> Result<(), Error> {
    match Draft::default().user(base, name.into()).filter(|user| user.id == id) {
        Some(user) => user.right.check_covers(right, name),
        None => Err(Error::new(SqlState::INVALID_AUTHORIZATION, format!("user \"{name}\" was dropped"))),
    }
}

/// Every owner and grantee must exist, and no role may be its own member. The writer has checked this on its snapshot, so
/// only a race makes it fail. The roles that a piece of a stage names may come with the stage's last commit.
pub(super) fn check_roles(rows: &Rows, base: &Records, draft: &Draft, is_piece: bool) -> Result<(), Fault> {
    let changed = Vec::from_iter(draft.keys().filter_map(|key| match key {
        Key::User(name) => Some((Draft::default().user(base, name.clone()).cloned(), draft.user(base, name.clone()))),
        _ => None,
    }));
    let spares_all_temporary = draft.cluster_version(base) >= Some(&ClusterVersion::V10);
    let counts = |key: &ObjectKey, object: &Object| !(spares_all_temporary && is_in_temporary_schema(key, object));
    let written =
        draft.objects.changes().filter_map(|(key, object)| acl_of(object.as_ref().filter(|it| counts(key, it))?));
    let written = written.filter(|_| !is_piece);
    let mut named = BTreeSet::from_iter(written.flat_map(Acl::roles));
    let heeds_policies = draft.cluster_version(base) >= Some(&ClusterVersion::V5) && !is_piece;
    for (_, object) in draft.objects.changes().filter(|_| heeds_policies) {
        // Only newly named roles count. Those of older policies, and of a detached partition's, may be gone already.
        if let Some(Object::Table(new)) = object
            && new.properties.row_security.is_some()
            && !is_temporary(&new.schema)
        {
            let unchanged = Overlay::default();
            let before = unchanged.over(rows, NEWEST);
            let (table, partition) = (before.table_by_origin(new.origin)?, before.view(&new.full_name())?);
            let old = table.as_ref().map(|it| &it.properties).or(partition.as_ref().map(|it| &it.properties));
            named.extend(&policy_roles(&new.properties) - &old.map(policy_roles).unwrap_or_default());
        }
    }
    if draft.cluster_version(base) >= Some(&ClusterVersion::V10) && !is_piece {
        named.extend(published_roles(rows, &draft.objects)?);
    }
    let ended = changed.iter().filter_map(|(old, new)| old.as_ref().filter(|old| new.is_none_or(|it| it.id != old.id)));
    let dropped = BTreeSet::from_iter(ended.map(|user| user.id));
    for kind in [Kind::Table, Kind::View, Kind::Acl].into_iter().filter(|_| !dropped.is_empty()) {
        for found in draft.objects.over(rows, NEWEST).all(kind) {
            let (key, object) = found?;
            if !counts(&key, &object) {
                continue;
            }
            named.extend(acl_of(&object).into_iter().flat_map(Acl::roles).filter(|id| dropped.contains(id)));
            let table = object.into_table().filter(|it| heeds_policies && !is_temporary(&it.schema));
            named.extend(table.iter().flat_map(|it| &policy_roles(&it.properties) & &dropped));
        }
    }
    let with_attributes = Vec::from_iter(changed.iter().filter_map(|it| it.1).filter(|it| !it.attributes.is_empty()));
    if named.is_empty() && with_attributes.is_empty() {
        return Ok(());
    }
    let roles = Roles::new(draft.users(base).map(|user| user.role.clone()));
    if named.iter().any(|&id| roles.get(id).is_none()) {
        return Err(conflict("a role was dropped while another statement gave it an object or a privilege").into());
    }
    if with_attributes.iter().any(|user| user.memberships().any(|(role, _)| roles.containing(role).contains(&user.id)))
    {
        return Err(conflict("another statement has granted roles that would now be members of each other").into());
    }
    if roles.all().iter().map(|role| model::encoded_len(&role.attributes)).sum::<usize>() > MAX_ATTRIBUTE_BYTES {
        let message = format!("the memberships and settings of all roles may take {} KiB", MAX_ATTRIBUTE_BYTES >> 10);
        return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).into());
    }
    Ok(())
}

/// Those that the pieces of a stage have named, if this commit shows them.
fn published_roles(rows: &Rows, draft: &Overlay) -> io::Result<BTreeSet<RoleId>> {
    let (objects, mut named) = (draft.over(rows, NEWEST), BTreeSet::new());
    for (key, _) in draft.changes().filter(|(_, mark)| mark.is_none()) {
        match key {
            ObjectKey::Staged(schema, None) => named.extend(objects.acl(Some(schema))?.roles()),
            ObjectKey::Staged(schema, Some(name)) => {
                let name = model::FullName::new(schema, name);
                let (id, view) = (objects.table_id(&ObjectKey::TableName(name.clone()))?, objects.view(&name)?);
                let table = id.map(|id| objects.table(id)).transpose()?.flatten();
                named.extend(table.iter().flat_map(|it| policy_roles(&it.properties)));
                let all = table.iter().map(|it| &it.properties).chain(view.iter().map(|it| &it.properties));
                named.extend(all.filter_map(|it| it.acl.as_deref()).flat_map(Acl::roles));
            }
            _ => {}
        }
    }
    Ok(named)
}

fn policy_roles(properties: &Properties) -> BTreeSet<RoleId> {
    let policies = properties.row_security.iter().flat_map(|it| it.policies.values());
    policies.flat_map(|policy| policy.roles.iter().copied()).filter(|&id| id != EVERYBODY).collect()
}

/// Whoever drops a role cannot see or change these, so any user could keep any role with a grant on one.
fn is_in_temporary_schema(key: &ObjectKey, object: &Object) -> bool {
    match (key, object) {
        (_, Object::View(view)) => is_temporary(&view.name.schema),
        (ObjectKey::Acl(Some(schema)), _) => is_temporary(schema),
        _ => false,
    }
}

/// Temporary tables keep no role from being dropped, since they go with its sessions.
fn acl_of(object: &Object) -> Option<&Acl> {
    match object {
        Object::Table(table) if !is_temporary(&table.schema) => table.properties.acl.as_deref(),
        Object::View(view) => view.properties.acl.as_deref(),
        Object::Acl(acl) => Some(acl),
        _ => None,
    }
}
