use arrow::array::{RecordBatch, RecordBatchOptions};
use expression::{ColumnBuilder, TimeZone};
use model::{BATCH_BYTES, BATCH_ROWS, Error, Result, SqlState, TableColumn, Type, schema_of};
use sql::{CopyFormat, CopyOptions};

use crate::{
    blocks,
    fields::{Field, Fields, bad_format, is_null},
    lines::Chunk,
    tuples::next_field,
};

/// An error quotes this much of the line or value, as PostgreSQL does.
const QUOTED_BYTES: usize = 100;

/// Turns the lines of one COPY into batches.
pub struct Parser {
    /// What an error says before the line's number.
    pub origin: String,
    pub table: String,
    pub columns: Vec<TableColumn>,
    pub options: CopyOptions,
    pub time_zone: TimeZone,
}

impl Parser {
    pub fn parse(&self, chunk: &Chunk) -> Result<RecordBatch> {
        self.parse_until(chunk, 0, |_| Ok(false))
    }

    /// The rows from the chunk's line `first` on that make one batch, which is at least one. That is all of them, unless
    /// numerics such as `1e4000`, or the padded members of arrays, take far more room than their fields.
    pub fn parse_some(&self, chunk: &Chunk, first: usize) -> Result<RecordBatch> {
        let has_numerics = self.columns.iter().any(|column| column.ty == Type::LongNumeric);
        let may_swell =
            has_numerics || self.columns.iter().any(|column| matches!(column.ty, Type::Jsonb | Type::Array(_)));
        let mut bytes = 0;
        self.parse_until(chunk, first, |builders| {
            if may_swell {
                let before = std::mem::replace(&mut bytes, builders.iter().map(ColumnBuilder::swollen_bytes).sum());
                if has_numerics {
                    expression::within_limit(bytes - before)?;
                }
            }
            Ok(bytes > BATCH_BYTES)
        })
    }

    /// `is_full` is asked after each row.
    fn parse_until(
        &self,
        chunk: &Chunk,
        first: usize,
        is_full: impl FnMut(&[ColumnBuilder]) -> Result<bool>,
    ) -> Result<RecordBatch> {
        let mut builders: Vec<_> =
            self.columns.iter().map(|column| ColumnBuilder::new(column.ty, self.time_zone)).collect();
        let end = match self.options.format {
            CopyFormat::Columns if first < chunk.lines.len() => return self.read_block(chunk),
            CopyFormat::Binary | CopyFormat::Columns => self.read_tuples(chunk, first, &mut builders, is_full)?,
            CopyFormat::Text | CopyFormat::Csv => self.read_lines(chunk, first, &mut builders, is_full)?,
        };
        let schema = schema_of(self.columns.iter().map(|column| column.ty));
        let arrays = builders.iter_mut().map(ColumnBuilder::finish).collect();
        let rows = RecordBatchOptions::new().with_row_count(Some(end - first));
        Ok(RecordBatch::try_new_with_options(schema, arrays, &rows)?)
    }

    /// Gives the position of the first line that is left, as does `read_tuples`.
    fn read_lines(
        &self,
        chunk: &Chunk,
        first: usize,
        builders: &mut [ColumnBuilder],
        mut is_full: impl FnMut(&[ColumnBuilder]) -> Result<bool>,
    ) -> Result<usize> {
        let mut fields = Fields::new(&self.options);
        let CopyOptions { null, force_null, force_not_null, .. } = &self.options;
        let forced = |column: &TableColumn| (force_null.contains(&column.name), force_not_null.contains(&column.name));
        let forced: Vec<_> = self.columns.iter().map(forced).collect();
        for (at, range) in chunk.lines.iter().enumerate().skip(first) {
            let line = &chunk.bytes[range.clone()];
            let place = || format!("{}, line {}", self.origin, chunk.line_number(range.start));
            let in_line = |error: Error| error.with_context(format!("{}: {}", place(), quote(line)));
            fields.start(line);
            for ((column, builder), &(to_null, from_null)) in self.columns.iter().zip(&mut *builders).zip(&forced) {
                let name = &column.name;
                let field = match fields.take().map_err(in_line)? {
                    Some(Field::Text(text)) if to_null && is_null(text, &self.options) => Some(Field::Null),
                    Some(Field::Null) if from_null => Some(Field::Text(null.as_bytes())),
                    field => field,
                };
                match field {
                    Some(Field::Text(text)) => builder.append_text(text).map_err(|error| {
                        let error = error.with_context(format!("{}, column {name}: {}", place(), quote(text)));
                        match chunk.line_number(range.start) == 1 && text.eq_ignore_ascii_case(name.as_bytes()) {
                            true => error.with_hint("If the first line names the columns, say HEADER."),
                            false => error,
                        }
                    })?,
                    Some(Field::Null) => self.append_null(column, builder).map_err(in_line)?,
                    None => return Err(in_line(bad_format(format!("missing data for column \"{name}\"")))),
                }
            }
            if fields.take().map_err(in_line)?.is_some() {
                return Err(in_line(bad_format("extra data after last expected column")));
            }
            if is_full(builders).map_err(in_line)? {
                return Ok(at + 1);
            }
        }
        Ok(chunk.lines.len())
    }

    fn read_tuples(
        &self,
        chunk: &Chunk,
        first: usize,
        builders: &mut [ColumnBuilder],
        mut is_full: impl FnMut(&[ColumnBuilder]) -> Result<bool>,
    ) -> Result<usize> {
        for (at, range) in chunk.lines.iter().enumerate().skip(first) {
            let line = chunk.lines_before + 1 + at;
            let mut row = &chunk.bytes[range.clone()];
            for (column, builder) in self.columns.iter().zip(&mut *builders) {
                let appended = match next_field(&mut row) {
                    Some(field) => builder.append_binary(field),
                    None => self.append_null(column, builder),
                };
                let place = || format!("{}, line {line}, column {}", self.origin, column.name);
                appended.map_err(|error| error.with_context(place()))?;
            }
            if is_full(builders).map_err(|error| error.with_context(format!("{}, line {line}", self.origin)))? {
                return Ok(at + 1);
            }
        }
        Ok(chunk.lines.len())
    }

    /// A chunk has one block.
    fn read_block(&self, chunk: &Chunk) -> Result<RecordBatch> {
        let [block] = &chunk.lines[..] else { return Err(Error::internal("a chunk has several blocks")) };
        let (mut block, types) = (&chunk.bytes[block.clone()], || self.columns.iter().map(|column| column.ty));
        let most_rows = most_rows(types());
        let mut read = |column: &TableColumn| {
            let array = blocks::read_column(next_field(&mut block).unwrap_or_default(), column.ty, most_rows)?;
            if array.null_count() > 0 {
                self.append_null(column, &mut ColumnBuilder::new(column.ty, self.time_zone))?;
            }
            Ok(array)
        };
        let place = |name: &str| format!("{}, line {}, column {name}", self.origin, chunk.lines_before + 1);
        let arrays = self.columns.iter().map(|it| read(it).map_err(|error: Error| error.with_context(place(&it.name))));
        RecordBatch::try_new(schema_of(types()), arrays.collect::<Result<_>>()?).map_err(|_| blocks::malformed())
    }

    /// The writer checks NOT NULL too, but no longer knows the line.
    fn append_null(&self, column: &TableColumn, builder: &mut ColumnBuilder) -> Result<()> {
        if column.not_null {
            let (name, table) = (&column.name, &self.table);
            let message =
                format!("null value in column \"{name}\" of relation \"{table}\" violates not-null constraint");
            return Err(Error::new(SqlState::NOT_NULL_VIOLATION, message));
        }
        builder.append_null();
        Ok(())
    }
}

/// The most rows of a chunk. The bytes of its text do not bound its batch, since an empty field takes its type's full width.
pub fn chunk_rows(columns: &[TableColumn]) -> usize {
    most_rows(columns.iter().map(|column| column.ty))
}

pub(crate) fn most_rows(types: impl Iterator<Item = Type>) -> usize {
    let width_bytes = |ty: Type| ty.arrow().primitive_width().unwrap_or(size_of::<i128>());
    (BATCH_BYTES / types.map(width_bytes).sum::<usize>().max(1)).clamp(1, BATCH_ROWS)
}

fn quote(bytes: &[u8]) -> String {
    let (shown, more) = if bytes.len() > QUOTED_BYTES { (&bytes[..QUOTED_BYTES], "...") } else { (bytes, "") };
    format!("\"{}{more}\"", String::from_utf8_lossy(shown))
}
