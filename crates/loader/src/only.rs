//! `restore --only`: some tables of a backup, perhaps into the cluster that has all the rest.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use model::FullName;

use crate::{
    definitions::{anything_made_by, leave_out_unfilled, name_in},
    manifest::Manifest,
};

/// Keeps these tables with their partitions and grants, and the schemas, types and sequences that they name.
pub fn keep(manifest: &mut Manifest, names: &[String]) -> Result<()> {
    let names = names.iter().map(|name| name_in(name)).collect::<Result<BTreeSet<_>>>()?;
    leave_out_unfilled(&mut manifest.tables, &manifest.views);
    manifest.tables.retain(|table| names.contains(&table.full_name()));
    for name in &names {
        ensure!(manifest.tables.iter().any(|table| table.full_name() == *name), "the backup has no table {name}");
    }
    manifest.views.retain(|view| sql::partition_of(view).is_some_and(|(parent, _)| names.contains(&parent)));
    manifest.broken_views.clear();
    let tables = &manifest.tables;
    let is_named = |name: FullName| tables.iter().any(|table| has_word(&table.statement, &name.name));
    manifest.types_and_sequences.retain(|statement| made_name(statement).is_some_and(is_named));
    let schemas = BTreeSet::from_iter(manifest.statements().filter_map(|it| Some(sql::quote(&made_name(it)?.schema))));
    // A schema that exists keeps its comment, its owner and its grants.
    manifest.schemas = schemas.iter().map(|name| format!("CREATE SCHEMA IF NOT EXISTS {name}")).collect();
    forget_rights_of_others(manifest);
    Ok(())
}

/// A type or a sequence that the cluster still has is used as it is.
pub fn leave_out_present(manifest: &mut Manifest, present: &[(String, FullName)]) {
    let is_present = |name: FullName| present.iter().any(|(kind, it)| kind != "schema" && *it == name);
    manifest.types_and_sequences.retain(|statement| !made_name(statement).is_some_and(is_present));
    forget_rights_of_others(manifest);
}

/// No role is made: one that the cluster lacks may have been dropped on purpose.
fn forget_rights_of_others(manifest: &mut Manifest) {
    let kept = BTreeSet::from_iter(manifest.statements().filter_map(|it| anything_made_by(it)).map(String::from));
    if let Some(rights) = &mut manifest.rights {
        rights.forget_roles();
        rights.objects.retain(|it| kept.contains(&it.relation));
    }
}

fn made_name(statement: &str) -> Option<FullName> {
    name_in(anything_made_by(statement)?).ok()
}

/// A default or a check has a name as its author wrote it, in any case.
fn has_word(text: &str, word: &str) -> bool {
    let (text, word) = (text.to_lowercase(), word.to_lowercase());
    let is_letter = |letter: char| letter.is_alphanumeric() || letter == '_';
    [word.replace('"', "\"\""), word.replace('\'', "''")].iter().any(|word| {
        let mut found = text.match_indices(word);
        found.any(|(at, _)| !text[..at].ends_with(is_letter) && !text[at + word.len()..].starts_with(is_letter))
    })
}
