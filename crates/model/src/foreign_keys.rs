//! Foreign keys are recorded and never checked, so nothing may rely on one.

use serde::{Deserialize, Serialize};

use crate::TableId;

/// It is gone once the other table is, or one of the columns there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForeignKey {
    pub columns: Vec<usize>,
    /// The origin of the referenced table, unless that is the key's own.
    pub table: Option<TableId>,
    pub referenced: Vec<usize>,
    pub on_delete: Option<KeyAction>,
    pub on_update: Option<KeyAction>,
}

/// What PostgreSQL would do to the referencing rows. Here the statement that calls for it is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyAction {
    Cascade,
    SetNull,
    SetDefault,
}

impl ForeignKey {
    pub fn acts(&self) -> bool {
        self.on_delete.or(self.on_update).is_some()
    }
}

impl crate::Table {
    /// A key keeps its name, such as `staff_pkey`, when its table is renamed.
    pub fn was_namesake_of(&self, other: &Self) -> bool {
        other.name == self.name || self.properties.keys.keys().any(|name| other.properties.keys.contains_key(name))
    }
}

impl KeyAction {
    pub const ALL: [Self; 3] = [Self::Cascade, Self::SetNull, Self::SetDefault];

    pub fn name(self) -> &'static str {
        ["cascade", "set null", "set default"][self as usize]
    }
}
