//! The names of the schemas that hold temporary tables. A session has at most one, and sees no other's.

/// What a session calls its own temporary schema. The schema's real name is this, `_` and a number.
pub const ALIAS: &str = "pg_temp";

/// No user may create a schema whose name begins with `pg_`.
pub fn is_temporary(schema: &str) -> bool {
    schema.strip_prefix(ALIAS).is_some_and(|rest| rest.is_empty() || rest.starts_with('_'))
}

/// The schema that `written` means in a session whose temporary schema is `own`.
pub fn resolve<'a>(written: &'a str, own: Option<&'a str>) -> &'a str {
    own.filter(|_| written == ALIAS).unwrap_or(written)
}

/// Where a name without a schema is looked for. As in PostgreSQL, the temporary schema and then `pg_catalog` come first,
/// unless the path gives them another place.
pub fn lookup_path<'a>(search_path: &'a [String], own: Option<&'a str>) -> impl Iterator<Item = &'a str> {
    let listed = move || search_path.iter().map(String::as_str);
    own.into_iter().chain(["pg_catalog"]).filter(move |implied| listed().all(|it| it != *implied)).chain(listed())
}
