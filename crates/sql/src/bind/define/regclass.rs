//! A constant such as `'t'::regclass` goes on meaning the relation that it meant when its definition was made.

use std::{collections::BTreeMap, sync::Arc};

use model::{
    Error, Formula, FullName, Properties, Result, Table, View, dependencies::Reference, temporary::is_temporary,
};

use super::DefinitionBinder;
use crate::{
    Alteration, Statement,
    bind::constants::{self, Text, query_in},
    parse::{Name, ViewDefinition},
};

/// The new names of relations, by their old ones.
type Renames = BTreeMap<FullName, FullName>;

impl DefinitionBinder<'_, '_> {
    /// The definition with each constant as it is stored. None if that changes nothing.
    pub fn with_qualified_constants(&self, definition: &ViewDefinition) -> Result<Option<ViewDefinition>> {
        let text = self.qualified(Text::Query(&definition.text), None)?;
        if self.schema.is_being_restored() || text == definition.text {
            return Ok(None);
        }
        Ok(Some(ViewDefinition { query: query_in(&text)?, text, ..definition.clone() }))
    }

    /// The text that is stored for a formula of `table`, and one that can be bound now. Those differ if it names what does not
    /// exist yet: its own new table, or what a restore makes later.
    pub fn stored_and_tested(&self, table: &Table, written: &Formula) -> Result<(String, Formula)> {
        let (text, is_restored) = (Text::Formula(&written.sql, &table.schema), self.schema.is_being_restored());
        let stored = if is_restored { written.sql.clone() } else { self.qualified(text, Some(table))? };
        let is_to_come = |name: &FullName| !self.exists(name) && (is_restored || table.relation_names().contains(name));
        let stand_in = |name: &FullName| is_to_come(name).then(|| FullName::new("pg_catalog", "pg_class"));
        let sql = Text::Formula(&stored, &table.schema).renamed(stand_in);
        Ok((stored, Formula { sql, ..written.clone() }))
    }

    fn exists(&self, name: &FullName) -> bool {
        self.resolver().find(name).is_some_and(|it| it.properties().labels.is_none())
            || self.resolver().tables_with_part(name).next().is_some()
    }

    /// `own` is the table that is to have the text.
    fn qualified(&self, text: Text, own: Option<&Table>) -> Result<String> {
        let mut names_temporary = false;
        let is_known = |name: &FullName| own.is_some_and(|it| it.relation_names().contains(name)) || self.exists(name);
        let qualified = text.respelled(|name: &Name| {
            let schemas = self.resolver().schemas_for(name).into_iter();
            let full = schemas.map(|schema| FullName::new(schema, &name.name)).find(is_known)?;
            names_temporary |= is_temporary(&full.schema);
            (full.schema != "pg_catalog").then_some(full)
        });
        match names_temporary && own.is_none_or(|table| !is_temporary(&table.schema)) {
            true => Err(Error::unsupported("a permanent definition that names a temporary relation")),
            false => Ok(qualified),
        }
    }

    /// Gives the new names to the constants of the tables that an ALTER TABLE changes, and adds the other tables that have one.
    pub fn follow_within(&self, alteration: &mut Alteration) -> Renames {
        let Alteration { old, new, dependents, .. } = alteration;
        // The sequences that its columns own move with it.
        let of_others = dependents.tables.values().flat_map(|(old, new)| renames_in(old, new));
        let renames = Renames::from_iter(renames_in(old, new).into_iter().chain(of_others));
        for other in self.tables_naming(&renames).filter(|other| other.origin != old.origin) {
            let other = dependents.altering(other);
            rename_in(&mut other.properties, &other.schema, &renames);
        }
        rename_in(&mut new.properties, &new.schema, &renames);
        renames
    }

    /// The step that gives a view's new name to the constants of tables.
    pub fn tables_following(&self, renames: &Renames) -> Option<Statement> {
        let tables = Vec::from_iter(self.tables_naming(renames).map(|old| {
            let mut new = Table::clone(&old);
            rename_in(&mut new.properties, &old.schema, renames);
            (old, new)
        }));
        (!tables.is_empty()).then_some(Statement::Annotate { tag: "", tables })
    }

    fn tables_naming(&self, renames: &Renames) -> impl Iterator<Item = Arc<Table>> {
        let tables = (!renames.is_empty()).then(|| self.schema.tables_with_constants()).into_iter().flatten();
        tables.filter(|table| constants::in_table(table).iter().any(|name| renames.contains_key(name)))
    }

    /// The steps that give the new names to the constants of the views that keep their own.
    pub fn views_following(&self, renames: &Renames) -> Vec<Statement> {
        let views =
            self.schema.views_referring((!renames.is_empty()).then_some(Reference::Constant).into_iter().collect());
        let others = views.filter(|view| !renames.contains_key(&view.name));
        others.filter_map(|old| view_following(old, renames)).collect()
    }
}

/// The step that changes the view, if it names one of these relations.
pub fn view_following(old: Arc<View>, renames: &Renames) -> Option<Statement> {
    let is_due = constants::in_view(&old).iter().any(|name| renames.contains_key(name));
    is_due.then(|| Statement::AnnotateView { new: Arc::new(renamed_in_view(&old, renames)), old })
}

pub fn renamed_in_view(old: &View, renames: &Renames) -> View {
    let mut new = old.clone();
    match old.properties.partition_bound {
        Some(_) => rename_in(&mut new.properties, &old.name.schema, renames),
        None => new.sql = Text::Query(&old.sql).renamed(|name| renames.get(name).cloned()),
    }
    new
}

fn rename_in(properties: &mut Properties, schema: &str, renames: &Renames) {
    for formula in properties.formulas_mut().filter(|_| !renames.is_empty()) {
        formula.sql = Text::Formula(&formula.sql, schema).renamed(|name| renames.get(name).cloned());
    }
}

/// The table, its keys, its index hints and its columns' sequences are all relations.
fn renames_in(old: &Table, new: &Table) -> Renames {
    let (before, after) = (&old.properties, &new.properties);
    let sequences = before.sequences.keys().filter(|at| after.sequences.contains_key(at));
    let sequences = sequences.map(|&at| (old.sequence_name(at), new.sequence_name(at)));
    let keys = before.keys.iter().filter_map(|(name, key)| {
        let has_its_place = |(other, it): &(&String, _)| *it == key && !before.keys.contains_key(*other);
        let (now, _) = after.keys.get_key_value(name).or_else(|| after.keys.iter().find(has_its_place))?;
        Some((name.clone(), now.clone()))
    });
    let own = before.labels.is_none().then(|| (old.name.clone(), new.name.clone()));
    let hints = before.indexes.keys().map(|name| (name.clone(), name.clone()));
    let all = own.into_iter().chain(sequences).chain(keys).chain(hints);
    all.map(|(was, is)| (FullName::new(&old.schema, &was), FullName::new(&new.schema, &is)))
        .filter(|(was, is)| was != is)
        .collect()
}
