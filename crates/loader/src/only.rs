//! `restore --only`: some tables of a backup, perhaps into the cluster that has all the rest.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use model::{FullName, PUBLIC};

use crate::{
    connection::{Connection, literal},
    definitions::{anything_made_by, forget_rights_of_others, leave_out_unfilled, name_after, name_in},
    manifest::Manifest,
    rights::SavedRights,
};

/// Keeps these tables with their partitions and grants, and the schemas, types and sequences that they name.
/// Gives the roles that it has left out.
pub fn keep(manifest: &mut Manifest, names: &[String]) -> Result<Vec<String>> {
    let names = names.iter().map(|name| name_in(name)).collect::<Result<BTreeSet<_>>>()?;
    leave_out_unfilled(&mut manifest.tables, &manifest.views);
    manifest.tables.retain(|table| names.contains(&table.full_name()));
    for name in &names {
        ensure!(manifest.tables.iter().any(|table| table.full_name() == *name), "the backup has no table {name}");
    }
    manifest.views.retain(|view| sql::partition_of(view).is_some_and(|(parent, _)| names.contains(&parent)));
    manifest.broken_views.clear();
    let relations = BTreeSet::from_iter(names.iter().map(sql::quote_full_name));
    // Policies are among the rights.
    let rights = manifest.rights.iter().flat_map(|it| &it.objects).filter(|it| relations.contains(&it.relation));
    let texts = Vec::from_iter(manifest.tables.iter().map(|it| &it.statement).chain(rights.map(|it| &it.statements)));
    let is_named = |name: FullName| texts.iter().any(|text| has_word(text, &name.name));
    manifest.types_and_sequences.retain(|statement| made_name(statement).is_some_and(is_named));
    let schemas = BTreeSet::from_iter(manifest.statements().filter_map(|it| Some(made_name(it)?.schema)));
    keep_schemas(manifest, |name| name.is_some_and(|it| schemas.contains(it)));
    // No role is made: one that the cluster lacks may have been dropped on purpose.
    let roles = manifest.rights.iter_mut().flat_map(SavedRights::forget_roles).collect();
    forget_rights_of_others(manifest);
    Ok(roles)
}

/// A schema, a type or a sequence that the cluster still has is used as it is.
pub fn leave_out_present(manifest: &mut Manifest, present: &[(String, FullName)]) {
    let is_present = |name: &FullName| present.iter().any(|(kind, it)| kind != "schema" && it == name);
    let is_left_out = |statement: &mut String| made_name(statement).is_some_and(|it| is_present(&it));
    for statement in Vec::from_iter(manifest.types_and_sequences.extract_if(.., is_left_out)) {
        let adoption = format!("ALTER SEQUENCE {} OWNED BY ", anything_made_by(&statement).unwrap_or_default());
        for table in manifest.tables.iter_mut().filter(|table| table.statement.contains(&adoption)) {
            let parts = sql::statements_in(&table.statement).filter(|part| !part.trim_start().starts_with(&adoption));
            table.statement = Vec::from_iter(parts.map(|it| it.trim_end_matches(['\n', ';']))).join(";\n");
        }
    }
    keep_schemas(manifest, |name| {
        name.is_some_and(|it| it != PUBLIC && present.iter().all(|other| other.1.schema != it))
    });
    forget_rights_of_others(manifest);
}

/// Other people's objects depend on the owner and the grants that somebody has given their schema. Nobody has given any to
/// the `public` of a new cluster. Gives what the user should be told.
pub async fn leave_out_schemas_in_use(
    manifest: &mut Manifest,
    present: &[(String, FullName)],
    connection: &Connection,
) -> Result<Vec<String>> {
    let mut in_use = BTreeSet::from_iter(present.iter().filter(|it| it.0 != "schema").map(|it| it.1.schema.as_str()));
    let mut notes = Vec::new();
    for saved in manifest.rights.iter().flat_map(|it| &it.objects) {
        let Some(schema) = saved.schema().filter(|it| in_use.contains(it.as_str())) else { continue };
        let sql = format!("SELECT * FROM shardline.definition_of({}, 'schema rights')", literal(&sql::quote(&schema)));
        let now = connection.value(&sql).await?;
        if now.is_empty() {
            in_use.remove(schema.as_str());
        } else if now != saved.statements {
            notes.push(format!(
                "The schema {schema} is in use, so it keeps its owner and grants. The backup has others."
            ));
        }
    }
    keep_schemas(manifest, |schema| schema.is_none_or(|it| !in_use.contains(it)));
    Ok(notes)
}

pub fn schema_after(start: &str, text: &str) -> Option<String> {
    Some(name_in(name_after(&[start], text)?.trim_end_matches([';', '\n'])).ok()?.name)
}

/// Leaves out the statements and the rights of the other schemas. None stands for the database.
fn keep_schemas(manifest: &mut Manifest, is_kept: impl Fn(Option<&str>) -> bool) {
    let name_of = |statement: &str| schema_after("CREATE SCHEMA IF NOT EXISTS ", statement.split(";\nCOMMENT").next()?);
    manifest.schemas.retain(|statement| name_of(statement).is_none_or(|it| is_kept(Some(&it))));
    if let Some(rights) = &mut manifest.rights {
        rights.objects.retain(|it| !it.relation.is_empty() || is_kept(it.schema().as_deref()));
    }
}

fn made_name(statement: &str) -> Option<FullName> {
    name_in(anything_made_by(statement)?).ok()
}

/// A default or a check has a name as its author wrote it, in any case.
pub fn has_word(text: &str, word: &str) -> bool {
    let (text, word) = (text.to_lowercase(), word.to_lowercase());
    let is_letter = |letter: char| letter.is_alphanumeric() || letter == '_';
    [word.replace('"', "\"\""), word.replace('\'', "''")].iter().any(|word| {
        let mut found = text.match_indices(word);
        found.any(|(at, _)| !text[..at].ends_with(is_letter) && !text[at + word.len()..].starts_with(is_letter))
    })
}
