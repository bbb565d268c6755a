//! Columns that had no value in the files which gave a query its types.
//!
//! Their types are arbitrary. So a file that has values for one must agree with its type, or those would sort and compute
//! otherwise than if the file had been among the sampled ones (journal 2390).

use std::sync::OnceLock;

use anyhow::Result;
use arrow::array::{ArrayRef, AsArray};
use model::{Error, SqlState, TableColumn, Type};

use crate::{
    File, Format, Inference, ReadOptions,
    blocking::wait,
    csv::infer::{Guess, guess},
    errors::for_sql,
    explained,
};

/// One such column of one file.
pub struct Untyped {
    file: (File, Format),
    options: ReadOptions,
    column: TableColumn,
    agreement: OnceLock<model::Result<()>>,
}

impl Untyped {
    pub fn new(file: &(File, Format), options: &ReadOptions, column: &TableColumn) -> Self {
        Self { file: file.clone(), options: options.clone(), column: column.clone(), agreement: OnceLock::new() }
    }

    /// For any of the file's values. This blocks, and may read the whole file.
    pub fn check(&self, values: &ArrayRef) -> Result<()> {
        if values.logical_null_count() == values.len() {
            return Ok(());
        }
        let is_plainly_text = || {
            self.file.1 == Format::Csv
                && values.as_string::<i32>().iter().flatten().any(|text| guess(text.as_bytes()) == Guess::Text)
        };
        let agree = || if is_plainly_text() { Ok(()) } else { self.compare_types().map_err(for_sql) };
        self.agreement.get_or_init(agree).clone().map_err(explained)
    }

    fn compare_types(&self) -> Result<()> {
        let TableColumn { name, ty, .. } = &self.column;
        let own = wait(Inference::quiet(&self.options).stored_columns(std::slice::from_ref(&self.file)))?;
        let own =
            own.iter().find(|it| it.0 == *name).or(own.iter().find(|it| it.0.to_lowercase() == name.to_lowercase()));
        match own.filter(|(_, own)| own.has_values).map_or(Type::Unknown, |(_, own)| own.ty) {
            own if own == *ty || own == Type::Unknown => Ok(()),
            own => Err(explained(mismatch(own, *ty)).context(format!("{}, column {name}", self.file.0.location))),
        }
    }
}

pub fn mismatch(own: Type, guessed: Type) -> Error {
    Error::new(SqlState::DATATYPE_MISMATCH, format!("it is {own}, but {guessed} in other files"))
        .with_hint("List the columns with their types, as in AS t (id bigint, name text).")
}
