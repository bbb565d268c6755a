//! Roles, owners and grants, written back as the statements that an admin's restore runs.

use itertools::Itertools;
use model::{
    Properties, TableColumn,
    acl::{Acl, AclItem, Privileges},
    role::{Attribute, Role, RoleId, Roles},
};

use crate::{
    quote,
    rights::{DATABASE, is_reserved},
};

/// Without its password, which may be appended.
pub fn role_definition(role: &Role) -> String {
    let options = [
        (!role.has(Attribute::NoLogin), " LOGIN"),
        (role.has(Attribute::NoInherit), " NOINHERIT"),
        (role.has(Attribute::CreateRole), " CREATEROLE"),
        (role.has(Attribute::CreateDb), " CREATEDB"),
        (role.has(Attribute::BypassRls), " BYPASSRLS"),
    ];
    let options = String::from_iter(options.into_iter().filter_map(|(holds, word)| holds.then_some(word)));
    format!("CREATE ROLE {}{options} RIGHTS {}", quote(&role.name), role.right)
}

/// Its memberships and settings, for when all roles exist.
pub fn role_additions(role: &Role, roles: &Roles) -> String {
    let name = name_of(role);
    let memberships = role.memberships().filter_map(|(granted, has_option)| {
        let option = if has_option { " WITH ADMIN OPTION" } else { "" };
        Some(format!("GRANT {} TO {name}{option}", name_of(roles.get(granted)?)))
    });
    let settings = role.settings().map(|(setting, value)| {
        let listed = crate::names_in_list(value).ok().filter(|names| setting == "search_path" && !names.is_empty());
        let values =
            listed.unwrap_or(vec![value.into()]).iter().map(|it| format!("'{}'", it.replace('\'', "''"))).join(", ");
        format!("ALTER ROLE {name} SET {} TO {values}", quote(setting))
    });
    memberships.chain(settings).join(";\n")
}

/// `name` is SQL already.
pub fn relation_rights(name: &str, properties: &Properties, columns: &[TableColumn], roles: &Roles) -> String {
    let altered = if properties.signature.is_some() { "FUNCTION" } else { "TABLE" };
    let (mut acl, kind) = (Acl::clone(&properties.acl()), if properties.is_sequence { "SEQUENCE" } else { altered });
    // Earlier releases stored a table's privileges for a sequence too.
    for item in acl.grants.iter_mut().flatten().filter(|_| properties.is_sequence) {
        item.privileges = item.privileges & model::acl::Kind::Sequence.privileges().with_options();
    }
    let acl = &acl;
    let owner = format!("ALTER {altered} {name} OWNER TO {}", role_text(roles, acl.owner));
    let object = format!("{kind} {name}");
    let of_column = |(&at, items): (&usize, &Vec<AclItem>)| {
        grants_of(items, &format!(" ({})", quote(&columns[at].name)), &object, roles)
    };
    [owner].into_iter().chain(grants(&object, acl, roles)).chain(acl.columns.iter().flat_map(of_column)).join(";\n")
}

/// The grants on the sequences of the table's own columns.
pub fn sequence_grants(table: &model::Table, roles: &Roles) -> Vec<String> {
    let Some(&at) = table.properties.sequences.keys().next() else { return Vec::new() };
    let (name, acl) = (crate::script::column_name(table, at), table.properties.acl());
    let items = acl.grants.iter().flatten().filter(|it| it.privileges.contains(Privileges::SET_SEQUENCES));
    items.map(|it| format!("GRANT UPDATE ON SEQUENCE {name} TO {}", role_text(roles, it.grantee))).collect()
}

/// A policy whose roles have all been dropped, by a race, holds for nobody.
pub fn policies(table: &model::Table, roles: &Roles) -> Vec<String> {
    let statement = |(name, policy): (&String, &model::policy::Policy)| {
        let exists = |id: &&RoleId| **id == model::role::EVERYBODY || roles.get(**id).is_some();
        let to = policy.roles.iter().filter(exists).map(|&id| role_text(roles, id)).join(", ");
        let kind = if policy.is_permissive { "PERMISSIVE" } else { "RESTRICTIVE" };
        let clause = |(words, check): (&str, &Option<model::CheckConstraint>)| {
            check
                .as_ref()
                .map(|it| format!(" {words} {}{}", it.condition.sql, crate::script::clock_text(&it.condition)))
        };
        let clauses = String::from_iter(
            [("USING", &policy.using), ("WITH CHECK", &policy.with_check)].into_iter().filter_map(clause),
        );
        let (name, table, command) = (quote(name), crate::quote_full_name(&table.full_name()), policy.command_name());
        (!to.is_empty()).then(|| format!("CREATE POLICY {name} ON {table} AS {kind} FOR {command} TO {to}{clauses}"))
    };
    table.policies().filter_map(statement).collect()
}

/// Those of a schema, or else of the database.
pub fn container_rights(schema: Option<&str>, acl: &Acl, roles: &Roles) -> String {
    // What was never changed must not undo what the other cluster has granted.
    if *acl == Acl::unrecorded(schema) && schema.is_none_or(|name| name == model::PUBLIC) {
        return String::new();
    }
    let object = schema.map_or(format!("DATABASE {DATABASE}"), |name| format!("SCHEMA {}", quote(name)));
    let owner = schema.map(|_| format!("ALTER {object} OWNER TO {}", role_text(roles, acl.owner)));
    let place = schema.map(|_| format!(" IN {object}")).unwrap_or_default();
    let defaults = acl.defaults.iter().flat_map(|defaults| {
        let start = format!("ALTER DEFAULT PRIVILEGES FOR ROLE {}{place}", role_text(roles, defaults.creator));
        let listed = Acl { grants: Some(defaults.grants.clone()), ..Acl::owned_by(defaults.creator) };
        grants(&format!("{}S", defaults.kind.name().to_uppercase()), &listed, roles)
            .into_iter()
            .map(move |it| format!("{start} {it}"))
    });
    owner.into_iter().chain(grants(&object, acl, roles)).chain(defaults).join(";\n")
}

fn grants(object: &str, acl: &Acl, roles: &Roles) -> Vec<String> {
    let Some(items) = &acl.grants else { return Vec::new() };
    let revoke = format!("REVOKE ALL ON {object} FROM PUBLIC, {}", role_text(roles, acl.owner));
    [vec![revoke], grants_of(items, "", object, roles)].concat()
}

/// `column` follows the name of each privilege.
fn grants_of(items: &[AclItem], column: &str, object: &str, roles: &Roles) -> Vec<String> {
    let mut statements = Vec::new();
    for (AclItem { grantee, grantor, privileges }, option) in items.iter().cartesian_product(["", " WITH GRANT OPTION"])
    {
        let names =
            privileges.each().filter(|it| it.2 != option.is_empty()).map(|it| format!("{}{column}", it.0)).join(", ");
        let [grantee, grantor] = [grantee, grantor].map(|&id| role_text(roles, id));
        let grant = format!("GRANT {names} ON {object} TO {grantee}{option} GRANTED BY {grantor}");
        statements.extend((!names.is_empty()).then_some(grant));
    }
    statements
}

fn role_text(roles: &Roles, id: RoleId) -> String {
    match roles.get(id) {
        Some(role) => name_of(role),
        None if id == model::role::EVERYBODY => "PUBLIC".into(),
        None => quote(&format!("dropped role {id}")),
    }
}

fn name_of(role: &Role) -> String {
    let mark = if is_reserved(&role.name) && !role.is_built_in() { "CREATED ROLE " } else { "" };
    format!("{mark}{}", quote(&role.name))
}
