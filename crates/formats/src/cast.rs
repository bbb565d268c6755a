use arrow::array::{Array, ArrayRef, RecordBatch, new_null_array};
use expression::{Coercion, Compiled, Environment};
use model::{Column, ColumnId, Error, Result, TableColumn, Type, schema_of};

/// From the type in which a column comes to the table's, as in an INSERT. Text is read as in a COPY.
pub struct Cast {
    from: Type,
    to: TableColumn,
    /// None for a column of nothing but NULLs.
    compiled: Option<Compiled>,
}

impl Cast {
    pub fn new(from: Type, to: &TableColumn, environment: &Environment) -> Result<Self> {
        let input = Column { id: ColumnId(0), ty: from };
        // An explicit cast would cut a text to its length.
        let read_as = match to.ty {
            ty if from.scalar() != Type::Text || ty.is_string() => from,
            ty if ty.scalar().is_string() => Type::TEXTS,
            ty => ty,
        };
        let compile = || {
            let read = expression::cast(input.into(), read_as, Coercion::Explicit, environment)?;
            Compiled::new(&expression::cast(read, to.ty, Coercion::Assignment, environment)?, &[input])
        };
        let compiled = (from != Type::Unknown).then(compile).transpose().map_err(|error| in_column(error, &to.name))?;
        Ok(Self { from, to: to.clone(), compiled })
    }

    pub fn apply(&self, array: &ArrayRef) -> Result<ArrayRef> {
        let Some(compiled) = &self.compiled else { return Ok(new_null_array(&self.to.ty.arrow(), array.len())) };
        let input = RecordBatch::try_new(schema_of([self.from]), vec![array.clone()])?;
        compiled.evaluate(&input).map_err(|error| in_column(error, &self.to.name))
    }
}

pub fn in_column(error: Error, name: &str) -> Error {
    error.with_context(format!("column \"{name}\""))
}
