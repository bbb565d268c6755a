//! The maps from text to text that `functions.txt` looks things up in.

use std::fmt::Display;

use expression::quote_ident;
use itertools::Itertools;
use model::{Error, FullName, Result, temporary};

use super::{
    Directory,
    built_in::{FUNCTIONS, TYPES},
    directory::Described,
};

/// The names of types that are in neither `pg_type` nor the output of `format_type`.
const TYPE_ALIASES: [(&str, &str); 5] =
    [("int", "int4"), ("decimal", "numeric"), ("dec", "numeric"), ("char", "bpchar"), ("float", "float8")];

/// The maps in whose keys the first number is the OID of the relation that the value is about.
const BY_RELATION: [&str; 9] = [
    "view",
    "index",
    "bytes",
    "description",
    "table grants",
    "last value",
    "serial sequence",
    "partition key",
    "partition condition",
];

impl Directory<'_> {
    /// Gives `take` each key with its value, or only the value of `wanted`.
    pub fn map(&self, map: &str, wanted: Option<&str>, take: impl FnMut(&str, &str) -> Result<()>) -> Result<()> {
        let only = wanted.filter(|_| BY_RELATION.contains(&map));
        let only = only.and_then(|key| key.split(' ').find_map(|word| word.parse().ok()));
        self.narrowed(only, || self.entries(map, wanted, take))
    }

    fn entries(&self, map: &str, wanted: Option<&str>, mut take: impl FnMut(&str, &str) -> Result<()>) -> Result<()> {
        let is_wanted = |key: &str| wanted.is_none_or(|wanted| wanted == key);
        let mut add = |key: &dyn Display, value: &dyn Display| match key.to_string() {
            key if is_wanted(&key) => take(&key, &value.to_string()),
            _ => Ok(()),
        };
        let (oid, last_part) = (wanted.and_then(|it| it.parse().ok()), wanted.map(|it| it.rsplit(['.', '"']).next()));
        let with_oid = || self.all_relations().filter(|(_, own)| oid.is_none_or(|oid: u32| oid == *own));
        let functions = || FUNCTIONS.iter().zip(1_u32..);
        if let Some(added) = self.map_of_parts(map, &mut add) {
            return added;
        }
        if ["type oid", "type name", "type is visible"].contains(&map) {
            self.map_enums(map, &mut add)?;
        }
        if map.starts_with("function ") {
            self.map_functions(map, oid.filter(|_| map != "function oid"), &mut add)?;
        }
        match map {
            "type is visible" | "function is visible" | "function definition" => Ok(()),
            "relation oid" => self.all_relations().try_for_each(|(name, oid)| {
                if last_part.flatten().is_some_and(|end| !name.name.ends_with(end)) {
                    return Ok(());
                }
                let is_temporary = self.schema.temporary_schema() == Some(&name.schema);
                let alias = is_temporary.then(|| qualified(&FullName::new(temporary::ALIAS, &name.name)));
                let alone = self.is_visible(name).then(|| quote_ident(&name.name).into());
                [Some(qualified(name)), alias, alone].iter().flatten().try_for_each(|key| add(key, &oid))
            }),
            "relation name" => with_oid().try_for_each(|(name, oid)| match self.is_visible(name) {
                true => add(&oid, &quote_ident(&name.name)),
                false => add(&oid, &qualified(name)),
            }),
            "is visible" => with_oid().try_for_each(|(name, oid)| add(&oid, &self.is_visible(name))),
            "type oid" => TYPES.values().try_for_each(|ty| {
                let (name, brackets) = ty.name.strip_prefix('_').map_or((&*ty.name, ""), |element| (element, "[]"));
                let aliases = TYPE_ALIASES
                    .iter()
                    .filter(|it| it.1 == name)
                    .map(|it| it.0)
                    .chain((name != "char").then_some(name));
                let names = aliases.map(|name| format!("{name}{brackets}")).chain([ty.sql_name.clone()]);
                names.chain((name != ty.name).then(|| ty.name.clone())).try_for_each(|name| add(&name, &ty.oid))
            }),
            "type name" => TYPES.values().try_for_each(|ty| add(&ty.oid, &ty.sql_name)),
            "schema oid" => self.schemas.iter().try_for_each(|(name, oid)| {
                let alias = (self.schema.temporary_schema() == Some(name)).then_some(temporary::ALIAS);
                [&**name].into_iter().chain(alias).try_for_each(|name| add(&quote_ident(name), oid))
            }),
            "schema name" => self.schemas.iter().try_for_each(|(name, oid)| add(oid, name)),
            "role oid" => self.roles.iter().try_for_each(|(oid, role)| add(&quote_ident(&role.name), oid)),
            "role name" => self.roles.iter().try_for_each(|(oid, role)| add(oid, &role.name)),
            "function oid" => functions().unique_by(|it| &it.0.name).try_for_each(|(it, oid)| add(&it.name, &oid)),
            "function name" => functions().try_for_each(|(it, oid)| add(&oid, &it.name)),
            "function result" => functions().try_for_each(|(it, oid)| add(&oid, &TYPES[&it.result].sql_name)),
            "function arguments" => functions()
                .try_for_each(|(it, oid)| add(&oid, &it.parameters.iter().map(|ty| &TYPES[ty].sql_name).join(", "))),
            "search path" => {
                add(&true, &array_text(self.lookup_path()))?;
                add(
                    &false,
                    &array_text(
                        self.environment.search_path.iter().map(String::as_str).filter(|it| *it != temporary::ALIAS),
                    ),
                )
            }
            "setting" => self.settings().try_for_each(|(name, value)| add(&name.to_lowercase(), value)),
            "description" => {
                self.schema_comments().try_for_each(|(oid, text)| add(&format!("pg_namespace {oid} 0"), &text))?;
                self.each_relation(|relation| {
                    let mut texts = relation.properties.comments.iter();
                    texts.try_for_each(|(at, text)| {
                        add(&format!("pg_class {} {}", relation.oid, at.map_or(0, |at| at + 1)), &text)
                    })
                })
            }
            "condition" => self.each_relation(|Described { oid, table, .. }| {
                let Some(table) = table else { return Ok(()) };
                let mut checks = table.properties.checks.iter();
                checks.try_for_each(|(name, it)| {
                    add(&self.names.constraints[&(oid, name.clone())], &self.condition_text(it, table))
                })
            }),
            "view" => self.each_relation(|it| match it.view.filter(|_| is_wanted(&it.oid.to_string())) {
                Some(view) => {
                    let view = &crate::bind::portable_view(view, self.schema, &self.environment);
                    let mut text = crate::definition(view, self.schema, &self.environment).unwrap_or(view.sql.clone());
                    // The columns of a materialized view are renamed only in its table.
                    if it.columns.iter().zip(&view.columns).any(|(now, written)| now.name != written.name) {
                        let names = it.columns.iter().map(|column| quote_ident(&column.name)).join(", ");
                        text = format!("SELECT * FROM ({text}\n) AS {} ({names})", quote_ident(&it.name.name));
                    }
                    // pg_dump cuts off the last character, and must not find itself within a comment.
                    let may_end_in_comment = text.lines().last().is_some_and(|line| line.contains("--"));
                    add(&it.oid, &format!("{text}{};", if may_end_in_comment { "\n" } else { "" }))
                }
                None => Ok(()),
            }),
            "bytes" => {
                let mut all_bytes = 0;
                self.each_relation(|Described { oid, table, .. }| {
                    let bytes = table.map_or(0, |table| self.schema.size(table.id).1);
                    all_bytes += bytes;
                    add(&oid, &bytes)
                })?;
                add(&"all", &all_bytes)
            }
            _ => self
                .map_of_rights(map, is_wanted, add)
                .ok_or_else(|| Error::internal(format!("the catalog has no map {map}")))?,
        }
    }
}

pub(super) fn qualified(name: &FullName) -> String {
    format!("{}.{}", quote_ident(&name.schema), quote_ident(&name.name))
}

pub fn array_text(names: impl Iterator<Item = impl AsRef<str>>) -> String {
    format!(
        "{{{}}}",
        names.map(|name| format!("\"{}\"", name.as_ref().replace('\\', "\\\\").replace('"', "\\\""))).join(",")
    )
}
