//! What a `*` of a select list stands for, after its EXCLUDE and REPLACE.

use itertools::Itertools;
use model::{Expr, Result, SqlState};
use sqlparser::ast;

use super::{
    QueryBinder, fail, refuse,
    scope::{self, Field},
};
use crate::parse::identifier;

impl QueryBinder<'_> {
    pub fn star(
        &mut self,
        mut fields: Vec<Field>,
        options: &ast::WildcardAdditionalOptions,
    ) -> Result<Vec<(String, Expr)>> {
        let ast::WildcardAdditionalOptions {
            wildcard_token: _,
            opt_ilike,
            opt_exclude,
            opt_except,
            opt_replace,
            opt_rename,
            opt_alias,
        } = options;
        let has_other = opt_ilike.is_some() || opt_except.is_some() || opt_rename.is_some() || opt_alias.is_some();
        refuse(&[(has_other, "another dialect's clause after *")])?;
        if opt_exclude.is_some() || opt_replace.is_some() {
            self.require_version_9("EXCLUDE or REPLACE after *")?;
            // The text names them, so a view depends on those that it leaves out too.
            fields.iter().for_each(|field| self.note_aliased(field.column));
            self.note_implied_columns();
        }
        let excluded = match opt_exclude {
            None => &[][..],
            Some(ast::ExcludeSelectItem::Single(name)) => std::slice::from_ref(name),
            Some(ast::ExcludeSelectItem::Multiple(names)) => names,
        };
        for written in excluded {
            let parts = written.0.iter().filter_map(|part| part.as_ident()).map(identifier).collect_vec();
            let (column, before) = ((parts.len() > 1).then(|| self.column(&parts)).transpose()?, fields.len());
            fields.retain(|field| column.map_or(field.name != parts[0], |column| field.column != column));
            if fields.len() == before {
                return not_among_columns(&parts.join("."), "EXCLUDE");
            } else if fields.is_empty() {
                return fail(SqlState::SYNTAX_ERROR, "EXCLUDE leaves no column");
            }
        }
        let mut outputs = fields.iter().map(|field| (field.name.clone(), field.column.into())).collect_vec();
        let replaced = opt_replace.iter().flat_map(|it| &it.items).map(|it| (identifier(&it.column_name), &it.expr));
        if let Some(name) = replaced.clone().map(|it| it.0).duplicates().next() {
            return fail(SqlState::DUPLICATE_COLUMN, format!("column \"{name}\" appears more than once in REPLACE"));
        }
        for (name, value) in replaced {
            scope::find(&fields, &name)?;
            let Some(at) = fields.iter().position(|field| field.name == name) else {
                return not_among_columns(&name, "REPLACE");
            };
            outputs[at].1 = self.expr(value)?;
        }
        Ok(outputs)
    }
}

fn not_among_columns<T>(name: &str, clause: &str) -> Result<T> {
    fail(SqlState::UNDEFINED_COLUMN, format!("column \"{name}\" in {clause} is not among those of the *"))
}
