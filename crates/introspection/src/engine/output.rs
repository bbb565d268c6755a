//! DataFusion's answers and errors as ours.

use std::{io::Write, mem};

use datafusion::{
    arrow::{array::RecordBatch, datatypes::Schema, error::ArrowError},
    common::{DataFusionError, SchemaError},
};
use model::{Error, Result, SqlState, Type, Value};

use super::{
    syntax::UNIQUE_MARK,
    values::{Form, convert, our_type},
};
use crate::message::{REPLY_LIMIT_BYTES, Reply, framed, out_of_memory};

/// Rows are sent once they take this much in the node's memory.
const ROWS_BYTES: usize = 64 << 10;

/// Names, `"char"`s and arrays become text, and OIDs integers.
pub fn columns(schema: &Schema) -> Vec<(String, Type)> {
    let ty = |data_type| our_type(data_type, Form::Printed).filter(|ty| *ty != Type::Unknown).unwrap_or(Type::Text);
    let name = |name: &str| name.split(UNIQUE_MARK).next().unwrap_or(name).to_owned();
    schema.fields().iter().map(|field| (name(field.name()), ty(field.data_type()))).collect()
}

pub fn write_rows(batch: &RecordBatch, columns: &[(String, Type)], out: &mut impl Write) -> Result<()> {
    let arrays = batch.columns().iter().zip(columns).map(|(array, (_, ty))| convert(array, *ty));
    let arrays = arrays.collect::<Result<Vec<_>>>()?;
    let (mut rows, mut bytes) = (Vec::new(), 0);
    for at in 0..batch.num_rows() {
        let row: Vec<_> = arrays.iter().map(|array| Value::from_array(array, at)).collect();
        let text_bytes = |value: &Value| if let Value::Text(text) = value { text.len() } else { 0 };
        bytes += size_of_val(&row[..]) + row.iter().map(text_bytes).sum::<usize>();
        rows.push(row);
        if bytes >= ROWS_BYTES || at + 1 == batch.num_rows() {
            let reply = framed(&Reply::Rows(mem::take(&mut rows)))?;
            if reply.len() > REPLY_LIMIT_BYTES {
                return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "a row from the catalog is too long"));
            }
            out.write_all(&reply)?;
            bytes = 0;
        }
    }
    Ok(())
}

/// Carries an error of ours through DataFusion.
pub fn raise(error: Error) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}

pub fn error(error: DataFusionError) -> Error {
    match error.find_root() {
        DataFusionError::External(ours) => ours.downcast_ref().cloned().unwrap_or_else(|| refusal(ours)),
        DataFusionError::SchemaError(cause, _) => match &**cause {
            SchemaError::FieldNotFound { field, .. } => {
                Error::new(SqlState::UNDEFINED_COLUMN, format!("column \"{}\" does not exist", field.flat_name()))
            }
            other => refusal(other),
        },
        DataFusionError::ArrowError(cause, _) => match &**cause {
            ArrowError::DivideByZero => Error::new(SqlState::DIVISION_BY_ZERO, "division by zero"),
            ArrowError::ArithmeticOverflow(_) => Error::new(SqlState::NUMERIC_OUT_OF_RANGE, "integer out of range"),
            ArrowError::CastError(message) => Error::new(SqlState::INVALID_TEXT, message),
            other => refusal(other),
        },
        other if other.message().contains("memory allocation failed") => out_of_memory(),
        other => refusal(other.message()),
    }
}

pub fn refusal(why: impl ToString) -> Error {
    let first_line: String = why.to_string().chars().take_while(|&c| c != '\n').take(500).collect();
    Error::unsupported("this query on the catalog").with_detail(first_line)
}
