//! The grammar of PRIMARY KEY, UNIQUE and FOREIGN KEY.

use model::{KeyKind, Result, foreign_keys::KeyAction};

use super::{Name, reader::Reader};

#[derive(Clone, Debug)]
pub struct KeyDefinition {
    pub name: Option<String>,
    pub kind: KeyKind,
    pub columns: Vec<String>,
    pub nulls_distinct: bool,
    pub is_enforced: bool,
}

#[derive(Debug)]
pub struct ForeignKeyDefinition {
    pub name: Option<String>,
    pub columns: Vec<String>,
    pub table: Name,
    pub referenced: Option<Vec<String>>,
    pub on_delete: Option<KeyAction>,
    pub on_update: Option<KeyAction>,
    /// Whether it lacks NOT ENFORCED, so that its author may expect checks.
    pub expects_checks: bool,
    pub says_not_valid: bool,
}

/// What a TRUNCATE does about tables that reference those which it names.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Referencing {
    Restrict,
    Cascade,
    /// They keep their rows.
    NotEnforced,
}

impl Reader<'_> {
    pub fn referencing(&mut self) -> Referencing {
        match self.eat_any(&["cascade", "not enforced", "restrict"]) {
            Some("cascade") => Referencing::Cascade,
            Some("not enforced") => Referencing::NotEnforced,
            _ => Referencing::Restrict,
        }
    }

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

    /// As `key`. One that is NOT ENFORCED has no actions either.
    pub fn foreign_key(&mut self, name: Option<String>, column: Option<&str>) -> Result<Option<ForeignKeyDefinition>> {
        let columns = match column {
            Some(column) if self.eat("references") => vec![column.into()],
            None if self.eat("foreign key") => {
                let columns = self.in_parentheses(Self::word)?;
                self.expect("references").map(|()| columns)?
            }
            _ => return Ok(None),
        };
        let (table, referenced, mut actions) = (self.name()?, self.column_names()?, [None; 2]);
        self.eat_any(&["match full", "match simple"]);
        while let Some(event) = self.eat_any(&["on delete", "on update"]) {
            let action = KeyAction::ALL.into_iter().find(|action| self.eat(action.name()));
            if action.is_none() && self.eat_any(&["no action", "restrict"]).is_none() {
                return Err(self.unexpected());
            }
            actions[usize::from(event == "on update")] = action;
            self.column_names()?;
        }
        // These say when rows are checked.
        const TIMES: &[&str] =
            &["deferrable", "not deferrable", "initially deferred", "initially immediate", "not valid"];
        let mut says_not_valid = false;
        while let Some(words) = self.eat_any(TIMES) {
            says_not_valid |= words == "not valid";
        }
        let expects_checks = self.is_enforced();
        let [on_delete, on_update] = actions.map(|action| action.filter(|_| expects_checks));
        Ok(Some(ForeignKeyDefinition {
            name,
            columns,
            table,
            referenced,
            on_delete,
            on_update,
            expects_checks,
            says_not_valid,
        }))
    }

    pub fn nulls_distinct(&mut self) -> bool {
        self.eat_any(&["nulls distinct", "nulls not distinct"]) != Some("nulls not distinct")
    }

    pub fn is_enforced(&mut self) -> bool {
        self.eat_any(&["enforced", "not enforced"]) != Some("not enforced")
    }
}
