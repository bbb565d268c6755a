//! SELECT INTO, which is another way to write CREATE TABLE AS.

use model::Result;
use sqlparser::ast::{SelectInto, SetExpr};

use super::{Chain, Contents, Distributed, Existing, Layout, Lifetime, Name, Syntax};

/// An INTO anywhere but in the first SELECT stays where it is, and is refused by the binder.
pub fn as_create_table(syntax: Syntax) -> Result<Syntax> {
    let mut query = match syntax {
        Syntax::Query(query) => query,
        Syntax::Chain(chain) => {
            return Ok(Syntax::Chain(Box::new(Chain { last: as_create_table(chain.last)?, ..*chain })));
        }
        other => return Ok(other),
    };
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
