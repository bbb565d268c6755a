//! The roles, owners and grants in a backup.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::{
    connection::{Connection, literal},
    only::{has_word, schema_after},
};

#[derive(Serialize, Deserialize)]
pub struct SavedRights {
    /// Admins come first, since a cluster with passwords must have one.
    roles: Vec<SavedRole>,
    pub objects: Vec<SavedGrants>,
}

#[derive(Serialize, Deserialize)]
struct SavedRole {
    name: String,
    statement: String,
    later_statements: String,
    /// Empty if it has no password, or if no admin made the backup.
    verifier: String,
}

#[derive(Serialize, Deserialize)]
pub struct SavedGrants {
    /// A table or a view, in its quotes. It is empty for a schema and for the database.
    pub relation: String,
    pub statements: String,
}

impl SavedGrants {
    /// None unless these are a schema's.
    pub fn schema(&self) -> Option<String> {
        schema_after("ALTER SCHEMA ", &self.statements).filter(|_| self.relation.is_empty())
    }
}

impl SavedRights {
    /// With those of the database, and of no other object yet. None for a cluster of an older build.
    pub async fn read(connection: &Connection) -> Result<Option<Self>> {
        if !has_roles(connection).await? {
            return Ok(None);
        }
        let sql = "SELECT name, statement, later_statements, verifier FROM shardline.roles
            ORDER BY rights <> 'admin', name";
        let role = |[name, statement, later_statements, verifier]: [String; 4]| SavedRole {
            name,
            statement,
            later_statements,
            verifier,
        };
        let roles = connection.rows(sql).await?.into_iter().map(role).collect();
        let statements =
            connection.value("SELECT * FROM shardline.definition_of('shardline', 'database rights')").await?;
        Ok(Some(Self { roles, objects: vec![SavedGrants { relation: String::new(), statements }] }))
    }

    pub fn has_passwords(&self) -> bool {
        self.roles.iter().any(|role| !role.verifier.is_empty())
    }

    /// Gives their names.
    pub fn forget_roles(&mut self) -> Vec<String> {
        self.roles.drain(..).map(|role| role.name).collect()
    }

    pub fn check(&self) -> Result<()> {
        let of_roles = self.roles.iter().flat_map(|role| [&role.statement, &role.later_statements]);
        let mut all = of_roles.chain(self.objects.iter().map(|object| &object.statements));
        all.try_for_each(|text| {
            sql::parse(text).map(drop).map_err(crate::explained).with_context(|| cannot_restore(text))
        })
    }

    /// Within the restore's transaction. A role that exists stays as it is. Gives what its user should be told.
    pub async fn restore(&self, connection: &Connection, forgotten: &[String]) -> Result<Vec<String>> {
        let is_admin = "SELECT rolsuper FROM pg_catalog.pg_roles WHERE rolname = current_user";
        if !has_roles(connection).await? || connection.value(is_admin).await? != "t" {
            return Ok(vec!["Roles, owners and grants were left out, since only an admin can restore those.".into()]);
        }
        let present = connection.rows("SELECT name, verifier IS NOT NULL FROM shardline.roles").await?;
        let asks_for_passwords = present.iter().any(|[_, has_password]| has_password == "t");
        let present = BTreeSet::from_iter(present.into_iter().map(|[name, _]| name));
        let new = || self.roles.iter().filter(|role| !present.contains(&role.name));
        for SavedRole { statement, verifier, .. } in new() {
            let password =
                (asks_for_passwords && !verifier.is_empty()).then(|| format!(" PASSWORD {}", literal(verifier)));
            let create = format!("{statement}{}", password.unwrap_or_default());
            connection.run(&create).await.with_context(|| cannot_restore(statement))?;
        }
        let (mut notes, mut later) = (Vec::new(), Vec::from_iter(new().map(|role| &role.later_statements)));
        for grants in &self.objects {
            let is_missing = |role: &&String| !present.contains(*role) && has_word(&grants.statements, role);
            match grants.schema().and_then(|schema| Some((schema, forgotten.iter().find(is_missing)?))) {
                Some((schema, role)) => notes.push(format!(
                    "The schema {schema} is yours, and has no grants, since the cluster lacks the role {role}."
                )),
                None => later.push(&grants.statements),
            }
        }
        for statement in later.into_iter().flat_map(|text| sql::statements_in(text)) {
            connection.rows::<0>(statement).await.with_context(|| cannot_restore(statement))?;
        }
        if self.has_passwords() && !asks_for_passwords {
            notes.push("Passwords were left out, since this cluster asks for none.".into());
        }
        Ok(notes)
    }
}

async fn has_roles(connection: &Connection) -> Result<bool> {
    Ok(connection.value("SELECT count(*) > 0 FROM shardline.columns_of('shardline.roles')").await? == "t")
}

fn cannot_restore(statement: &str) -> String {
    format!("cannot run {statement} (to go on without roles, owners and grants: --without-rights)")
}
