//! The grammar of PRIMARY KEY and UNIQUE.

use model::{KeyKind, Result};

use super::reader::Reader;

#[derive(Clone, Debug)]
pub struct KeyDefinition {
    pub name: Option<String>,
    pub kind: KeyKind,
    pub columns: Vec<String>,
    pub nulls_distinct: bool,
    pub is_enforced: bool,
}

impl Reader<'_> {
    /// None if something else comes next. A key that is part of a `column`'s definition lists no columns.
    pub fn key(&mut self, name: Option<String>, column: Option<&str>, place: &str) -> Result<Option<KeyDefinition>> {
        let Some(words) = self.eat_any(&["primary key", "unique"]) else { return Ok(None) };
        let kind = if words == "unique" { KeyKind::Unique } else { KeyKind::Primary };
        let nulls_distinct = kind == KeyKind::Primary || self.nulls_distinct();
        self.refuse(&["using index"], place)?;
        let columns = column.map_or_else(|| self.in_parentheses(Self::word), |name| Ok(vec![name.into()]))?;
        if self.eat("with") {
            self.storage_parameters()?;
        }
        while self.eat_any(&["not deferrable", "initially immediate"]).is_some() {}
        self.refuse(&["include", "using index", "deferrable", "initially deferred"], place)?;
        Ok(Some(KeyDefinition { name, kind, columns, nulls_distinct, is_enforced: self.is_enforced() }))
    }

    pub fn nulls_distinct(&mut self) -> bool {
        self.eat_any(&["nulls distinct", "nulls not distinct"]) != Some("nulls not distinct")
    }

    pub fn is_enforced(&mut self) -> bool {
        self.eat_any(&["enforced", "not enforced"]) != Some("not enforced")
    }
}
