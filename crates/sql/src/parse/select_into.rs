//! SELECT INTO, which is another way to write CREATE TABLE AS.

use model::Result;
use sqlparser::ast::{SelectInto, SetExpr};

use super::{Contents, Distributed, Existing, Layout, Lifetime, Name, Syntax};

/// An INTO anywhere but in the first SELECT stays where it is, and is refused by the binder.
pub fn as_create_table(syntax: Syntax) -> Result<Syntax> {
    let Syntax::Query(mut query) = syntax else { return Ok(syntax) };
    let Some(into) = take_into(&mut query.body) else { return Ok(Syntax::Query(query)) };
    Ok(Syntax::CreateTable {
        name: Name::new(&into.name)?,
        existing: Existing::Fail,
        contents: Contents::Query { names: Vec::new(), query, with_data: true },
        layout: Layout { distributed: Distributed::Unsaid, cluster_by: Vec::new(), partition_by: None },
        lifetime: Lifetime { is_temporary: into.temporary, ..Lifetime::default() },
    })
}

fn take_into(body: &mut SetExpr) -> Option<SelectInto> {
    match body {
        SetExpr::Select(select) => select.into.take(),
        SetExpr::Query(query) => take_into(&mut query.body),
        SetExpr::SetOperation { left, .. } => take_into(left),
        _ => None,
    }
}
