//! A function in SQL is stored as a view that has a signature. The view's query is its body, and the columns are its result.

use serde::{Deserialize, Serialize};

use crate::{FullName, TableColumn, View, ViewSource};

/// It ends the stored name of a function, which so does not take the name from a table.
pub const NAME_ENDING: &str = "()";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature {
    /// One that only has a number has the empty name.
    pub parameters: Vec<TableColumn>,
    pub returns: Returns,
    /// As it was declared. The body itself is planned, so this says only whether it should see its caller's writes.
    pub volatility: Volatility,
    /// Whether a NULL argument gives NULL, or no rows.
    pub is_strict: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Returns {
    Value,
    SetOfValues,
    Table,
    /// The rows of the table or view that is the function's first source, with the columns that this has at each call.
    /// Since cluster version 10.
    RowsOfSource,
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

    /// The relation whose rows it returns, with its name as that was written.
    pub fn returned_source(&self) -> Option<(&FullName, &ViewSource)> {
        let returns = self.properties.signature.as_ref()?.returns;
        self.sources_as_written().next().filter(|_| returns == Returns::RowsOfSource)
    }

    /// As a call has it.
    pub fn function_name(&self) -> &str {
        self.name.name.strip_suffix(NAME_ENDING).unwrap_or(&self.name.name)
    }
}
