//! A function in SQL is stored as a view that has a signature. The view's query is its body, and the columns are its result.

use serde::{Deserialize, Serialize};

use crate::{TableColumn, View};

/// It ends the stored name of a function, which so does not take the name from a table.
pub const NAME_ENDING: &str = "()";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature {
    /// One that only has a number has the empty name.
    pub parameters: Vec<TableColumn>,
    pub returns: Returns,
    /// As it was declared. Nothing relies on it, since the body itself is planned.
    pub volatility: Volatility,
    /// Whether a NULL argument gives NULL, or no rows.
    pub is_strict: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Returns {
    Value,
    SetOfValues,
    Table,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Volatility {
    Immutable,
    Stable,
    Volatile,
}

impl Volatility {
    pub const ALL: [Self; 3] = [Self::Immutable, Self::Stable, Self::Volatile];

    pub fn name(self) -> &'static str {
        match self {
            Self::Immutable => "IMMUTABLE",
            Self::Stable => "STABLE",
            Self::Volatile => "VOLATILE",
        }
    }
}

impl View {
    pub fn is_function(&self) -> bool {
        self.properties.signature.is_some()
    }

    /// As a call has it.
    pub fn function_name(&self) -> &str {
        self.name.name.strip_suffix(NAME_ENDING).unwrap_or(&self.name.name)
    }
}
