//! Roles, owners and grants, as the catalog's rows and as its functions' maps.

use std::fmt::Display;

use itertools::Itertools;
use model::{
    Result, Right, SYSTEM_SCHEMAS,
    acl::{Acl, AclItem, Kind, Privileges},
    role::{Actor, Attribute, EVERYBODY, RoleId},
    temporary::is_temporary,
};

use super::{
    Directory,
    directory::{Described, hashed_oid},
    maps::array_text,
    rows::{NO_VALUE, Rows},
};

impl Directory<'_> {
    pub(super) fn role_oid(&self, id: RoleId) -> u32 {
        self.role_oids.get(&id).copied().unwrap_or_default()
    }

    fn role_name(&self, id: RoleId) -> &str {
        self.roles.get(&self.role_oid(id)).map_or("", |role| &role.name)
    }

    /// As PostgreSQL prints an array of `aclitem`.
    pub(super) fn acl_text(&self, grants: Option<&Vec<AclItem>>) -> String {
        let name = |id| match self.role_name(id) {
            plain if plain.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_') => plain.into(),
            other => crate::quote(other),
        };
        let item = |item: &AclItem| {
            let letters = item.privileges.each().flat_map(|(_, letter, option)| [Some(letter), option.then_some('*')]);
            format!("{}={}/{}", name(item.grantee), String::from_iter(letters.flatten()), name(item.grantor))
        };
        let is_shown = |item: &&AclItem| item.privileges != Privileges::SET_SEQUENCES;
        grants.map_or(NO_VALUE.into(), |all| {
            array_text(all.iter().filter(is_shown).map(item).collect_vec().iter().map(String::as_str))
        })
    }

    /// None if the table is about something else.
    pub(super) fn fill_with_rights(&self, table: &str, rows: &mut Rows) -> Option<Result<()>> {
        Some(match table {
            "pg_roles" => self.roles.iter().try_for_each(|(oid, role)| {
                let is_admin = role.right == Right::Admin;
                let (inherits, logs_in) = (!role.has(Attribute::NoInherit), !role.has(Attribute::NoLogin));
                let (roles, databases) = (is_admin || role.has(Attribute::CreateRole), role.has(Attribute::CreateDb));
                let settings = match role.settings().map(|(name, value)| format!("{name}={value}")).collect_vec() {
                    none if none.is_empty() => NO_VALUE.into(),
                    all => array_text(all.iter().map(String::as_str)),
                };
                let bypasses = role.has(Attribute::BypassRls);
                rows.add(&[&role.name, &is_admin, &inherits, &roles, &databases, &logs_in, &bypasses, &settings, oid])
            }),
            "pg_auth_members" => self.roles.iter().try_for_each(|(oid, role)| {
                let mut granted =
                    role.memberships().filter_map(|(id, option)| Some((self.role_oids.get(&id)?, option)));
                granted.try_for_each(|(granted, option)| rows.add(&[granted, oid, &option]))
            }),
            "pg_default_acl" => {
                let schemas = self.schemas.iter().map(|(name, &oid)| (Some(name.as_str()), oid));
                schemas.chain([(None, 0)]).try_for_each(|(name, oid)| self.default_grants(name, oid, rows))
            }
            "pg_policy" | "pg_policies" => self.each_relation(|it| self.policies(table == "pg_policies", it, rows)),
            "pg_table_grants()" => self.each_relation(|it| self.grant_rows(&it, &it.properties.acl(), None, rows)),
            "pg_column_grants()" => self.each_relation(|it| {
                let mut visible = it.columns.iter().enumerate().filter(|(at, _)| !it.properties.hidden.contains(at));
                let acl = it.properties.acl();
                visible.try_for_each(|(at, column)| self.grant_rows(&it, &acl.of_column(at), Some(&column.name), rows))
            }),
            _ => return None,
        })
    }

    /// The grants on a relation or on one of its columns, as far as they concern the role.
    fn grant_rows(&self, relation: &Described, acl: &Acl, column: Option<&str>, rows: &mut Rows) -> Result<()> {
        let Described { name, properties, .. } = relation;
        let is_shown = |item: &&AclItem| {
            item.grantee == EVERYBODY || [item.grantee, item.grantor].iter().any(|&id| self.actor.has_privileges_of(id))
        };
        for item in acl.items(Kind::Table).iter().filter(|_| properties.materialized.is_none()).filter(is_shown) {
            let grantee = if item.grantee == EVERYBODY { "PUBLIC" } else { self.role_name(item.grantee) };
            let is_owner = self.actor.other(item.grantee).has_privileges_of(acl.owner);
            let valid = column.map_or(Privileges::EVERY, |_| Privileges::OF_COLUMNS.with_options());
            for (privilege, _, option) in (item.privileges & valid).each() {
                let (grantor, grantable) =
                    (self.role_name(item.grantor), if option || is_owner { "YES" } else { "NO" });
                match column {
                    None => rows.add(&[&grantor, &grantee, &name.schema, &name.name, &privilege, &grantable]),
                    Some(it) => rows.add(&[&grantor, &grantee, &name.schema, &name.name, &it, &privilege, &grantable]),
                }?;
            }
        }
        Ok(())
    }

    fn policies(
        &self,
        in_words: bool,
        Described { oid, name: table, table: own, .. }: Described,
        rows: &mut Rows,
    ) -> Result<()> {
        let Some(own) = own else { return Ok(()) };
        own.policies().try_for_each(|(name, policy)| {
            let [using, check] = [&policy.using, &policy.with_check]
                .map(|it| it.as_ref().map_or(NO_VALUE.into(), |it| self.condition_text(it, own)));
            if in_words {
                let roles = array_text(
                    policy.roles.iter().map(|&id| if id == EVERYBODY { "public" } else { self.role_name(id) }).sorted(),
                );
                let kind = if policy.is_permissive { "PERMISSIVE" } else { "RESTRICTIVE" };
                return rows.add(&[
                    &table.schema,
                    &table.name,
                    name,
                    &kind,
                    &roles,
                    &policy.command_name(),
                    &using,
                    &check,
                ]);
            }
            let roles = format!("{{{}}}", policy.roles.iter().map(|&id| self.role_oid(id)).join(","));
            let command = policy.command.and_then(|it| it.each().next()).map_or('*', |(_, letter, _)| letter);
            rows.add(&[
                &hashed_oid(&format!("{oid}.{name}")),
                name,
                &oid,
                &command,
                &policy.is_permissive,
                &roles,
                &using,
                &check,
            ])
        })
    }

    fn default_grants(&self, schema: Option<&str>, schema_oid: u32, rows: &mut Rows) -> Result<()> {
        self.schema.acl(schema).defaults.iter().try_for_each(|defaults| {
            let kind = match defaults.kind {
                Kind::Table => 'r',
                Kind::Schema => 'n',
                Kind::Database => 'd',
                Kind::Sequence => 'S',
                Kind::Function => 'f',
                Kind::Type => 'T',
            };
            let (creator, grants) = (self.role_oid(defaults.creator), self.acl_text(Some(&defaults.grants)));
            rows.add(&[&hashed_oid(&format!("{creator}.{schema_oid}.{kind}")), &creator, &schema_oid, &kind, &grants])
        })
    }

    /// None if the map is about something else. The builtin `holds` says what most of these values mean.
    pub(super) fn map_of_rights(
        &self,
        map: &str,
        is_wanted: impl Fn(&str) -> bool,
        mut add: impl FnMut(&dyn Display, &dyn Display) -> Result<()>,
    ) -> Option<Result<()>> {
        let wanted = self.roles.iter().filter(|(oid, _)| is_wanted(&oid.to_string()));
        let actors = wanted.map(|(&oid, role)| (oid, Actor::new(role.clone(), self.actor.roles.clone())));
        let mut actors = actors.chain([(0, self.actor.other(EVERYBODY))]).inspect(|_| model::interrupt::poll());
        Some(match map {
            "holder" => actors.try_for_each(|(oid, actor)| {
                let own = actor.inherited.iter().map(|&id| (id, Privileges::EVERY));
                add(&oid, &self.bits(actor.on_everything(), own.chain([(EVERYBODY, actor.through_public())])))
            }),
            "member" => actors.try_for_each(|(oid, actor)| {
                let all = [
                    (actor.roles.containing(actor.role.id), Privileges::MEMBER),
                    (actor.inherited.clone(), Privileges::USAGE),
                    (actor.administered(), Privileges::EVERY.options()),
                ];
                let all = all.into_iter().flat_map(|(ids, bits)| ids.into_iter().map(move |id| (id, bits)));
                add(&oid, &self.bits(Privileges::EVERY.only_if(actor.is_admin()), all))
            }),
            "role grants" => self.roles.iter().try_for_each(|(oid, role)| {
                let all = (Privileges::MEMBER | Privileges::USAGE).with_options();
                add(oid, &self.bits(all, [(role.id, all)]))
            }),
            "table grants" => {
                let readable = self.open_grants(Kind::Table, Privileges::SELECT);
                super::RELATIONS.values().try_for_each(|relation| add(&relation.oid, &readable)).and_then(|()| {
                    let kind = |it: &Described| if it.kind == 'S' { Kind::Sequence } else { Kind::Table };
                    self.each_relation_or_part(|it| {
                        // A column with grants is listed by its name and by its number, and `*` stands for any column.
                        let acl = it.properties.acl();
                        for &at in acl.columns.keys() {
                            let grants = self.grants(Kind::Table, &acl.of_column(at));
                            add(&format!("{} {}", it.oid, it.columns[at].name), &grants)?;
                            add(&format!("{} {}", it.oid, at + 1), &grants)?;
                        }
                        if !acl.columns.is_empty() {
                            add(&format!("* {}", it.oid), &self.grants(Kind::Table, &acl.of_any_column()))?;
                        }
                        add(&it.oid, &self.grants(kind(&it), &acl))
                    })
                })
            }
            "schema grants" => self.schemas.iter().try_for_each(|(name, oid)| match name.as_str() {
                name if SYSTEM_SCHEMAS.contains(&name) => add(oid, &self.open_grants(Kind::Schema, Privileges::USAGE)),
                name if is_temporary(name) => add(oid, &self.open_grants(Kind::Schema, Kind::Schema.privileges())),
                name => add(oid, &self.grants(Kind::Schema, &self.schema.acl(Some(name)))),
            }),
            "database grants" => add(&"", &self.grants(Kind::Database, &self.schema.acl(None))),
            // It lists only the exceptions, so that it is empty for those who read everything.
            "is hidden" if self.actor.on_everything().contains(Privileges::SELECT) => Ok(()),
            "is hidden" => self.each_relation_or_part(|it| {
                let (acl, is_hidden) =
                    (it.properties.acl(), |acl: &Acl| self.actor.privileges(Kind::Table, acl).is_empty());
                if is_hidden(&acl.of_any_column()) {
                    return add(&it.oid, &true);
                }
                let mut hidden =
                    (0..it.columns.len()).filter(|&at| !acl.columns.is_empty() && is_hidden(&acl.of_column(at)));
                hidden.try_for_each(|at| add(&format!("{} {}", it.oid, at + 1), &true))
            }),
            _ => return None,
        })
    }

    /// For a named sequence, or for those of a table's columns.
    pub(super) fn may_see_count_of(&self, table: &model::Table) -> bool {
        let held = self.actor.privileges(crate::rights::Secured::of(table).kind(), &table.properties.acl());
        !(held & (Privileges::SELECT | Privileges::USAGE)).is_empty() && !table.restricts(&self.actor)
    }

    fn grants(&self, kind: Kind, acl: &Acl) -> String {
        let grantees = acl.items(kind).iter().map(|it| it.grantee).chain([acl.owner]).unique().collect_vec();
        self.bits(kind.privileges().with_options(), grantees.into_iter().map(|id| (id, acl.held_by(kind, id))))
    }

    fn open_grants(&self, kind: Kind, public: Privileges) -> String {
        self.bits(kind.privileges().with_options(), [(EVERYBODY, public)])
    }

    fn bits(&self, first: Privileges, others: impl IntoIterator<Item = (RoleId, Privileges)>) -> String {
        let others = others.into_iter().map(|(id, bits)| format!(" {}:{}", self.role_oid(id), bits.0));
        format!(":{}{}", first.0, String::from_iter(others))
    }
}
