//! The grammar of PRIMARY KEY, UNIQUE and FOREIGN KEY.

use model::{Error, KeyKind, Result};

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
        self.eat("include").then(|| self.in_parentheses(Self::word)).transpose()?;
        if self.eat("with") {
            self.storage_parameters()?;
        }
        while self.eat_any(&["not deferrable", "initially immediate"]).is_some() {}
        self.refuse(&["using index", "deferrable", "initially deferred"], place)?;
        Ok(Some(KeyDefinition { name, kind, columns, nulls_distinct, is_enforced: self.is_enforced() }))
    }

    /// Reads one, if it comes next. It must be NOT ENFORCED, and is then only a remark.
    pub fn foreign_key(&mut self, is_of_column: bool) -> Result<bool> {
        if !self.eat(if is_of_column { "references" } else { "foreign key" }) {
            return Ok(false);
        } else if !is_of_column {
            self.in_parentheses(Self::word)?;
            self.expect("references")?;
        }
        self.name()?;
        #[rustfmt::skip]
        const CLAUSES: &[&str] = &[
            "match full", "match simple", "on delete", "on update", "no action", "restrict", "cascade", "set null",
            "set default", "deferrable", "not deferrable", "initially deferred", "initially immediate", "not valid",
        ];
        while self.column_names()?.is_some() || self.eat_any(CLAUSES).is_some() {}
        if self.is_enforced() {
            return Err(
                Error::unsupported("enforcing a foreign key").with_hint("Leave it out, or mark it NOT ENFORCED.")
            );
        }
        Ok(true)
    }

    pub fn nulls_distinct(&mut self) -> bool {
        self.eat_any(&["nulls distinct", "nulls not distinct"]) != Some("nulls not distinct")
    }

    pub fn is_enforced(&mut self) -> bool {
        self.eat_any(&["enforced", "not enforced"]) != Some("not enforced")
    }
}
