//! What a node must know to write data files for an Iceberg table, and the rows that wait there for their partition's file.

use std::collections::HashMap;

use anyhow::{Context, Result};
use arrow::{
    array::{ArrayRef, RecordBatch, UInt32Array},
    compute::{interleave_record_batch, take_record_batch},
};
use formats::{Cast, in_column};
use lake::iceberg::{Target, Transform};
use model::{
    BATCH_BYTES, BATCH_ROWS, Error, SqlState, TableColumn, Type, Value,
    files::FileOptions,
    form::flatten,
    lake::{FieldKind, LakeField},
};

/// No statement can give this option. The coordinator adds it to an `Export`.
const LAYOUT: &str = "iceberg layout";

/// What it takes to remember where a row is, in a list that doubles, and what a partition takes besides.
const ROW_BYTES: usize = 16;
const PARTITION_BYTES: usize = 512;

pub struct Layout {
    /// For each column, its field id and that of a list's items.
    pub ids: Vec<(i32, Option<i32>)>,
    /// Each with the position of its source.
    pub partitions: Vec<(usize, Transform)>,
    /// The query has given the table its types. The scale of a computed numeric was then a guess, which may round no value.
    pub is_new: bool,
}

impl Layout {
    pub fn options(target: &Target, is_new: bool) -> FileOptions {
        let ids = |it: &LakeField| (it.id, if let FieldKind::List(item) = &it.kind { Some(item.id) } else { None });
        let partitions =
            target.partitions.iter().filter_map(|(source, transform)| Some(((*source)?, transform.to_string())));
        let layout =
            serde_json::json!([Vec::from_iter(target.fields.iter().map(ids)), Vec::from_iter(partitions), is_new]);
        FileOptions::from([(LAYOUT.into(), layout.to_string())])
    }

    pub fn is_in(options: &FileOptions) -> bool {
        options.contains_key(LAYOUT)
    }

    /// None for any other export.
    pub fn of(options: &FileOptions) -> Result<Option<Self>> {
        let Some(text) = options.get(LAYOUT) else { return Ok(None) };
        let (ids, partitions, is_new): (_, Vec<(usize, String)>, _) = serde_json::from_str(text)?;
        Ok(Some(Self {
            ids,
            is_new,
            partitions: partitions.into_iter().map(|it| (it.0, Transform::parse(&it.1))).collect(),
        }))
    }
}

/// From the type in which a query has a column to the table's, as in an INSERT.
pub struct Conversion {
    cast: Option<Cast>,
    keeps_digits: bool,
    to: TableColumn,
}

/// Fails unless an INSERT would take each of the `given` columns. A literal without a type is `Unknown`.
pub fn check_types(given: &[TableColumn], columns: &[TableColumn]) -> model::Result<()> {
    for (TableColumn { ty: from, not_null, .. }, to) in given.iter().zip(columns) {
        // Nodes do not know the session's time zone.
        let has_zone = |ty: Type| ty.scalar().unrounded() == Type::TimestampTz;
        let fits = match from {
            Type::Unknown => !(*not_null && has_zone(to.ty)),
            _ if has_zone(*from) != has_zone(to.ty) => false,
            _ => from.scalar() != Type::Text || to.ty.is_string() || from.is_array() && to.ty.scalar().is_string(),
        };
        if !fits {
            let message = format!("column \"{}\" is of type {} but expression is of type {from}", to.name, to.ty);
            return Err(Error::new(SqlState::DATATYPE_MISMATCH, message).with_hint("Cast it in the query."));
        }
    }
    Ok(())
}

/// A text is read as the column's type, since literals come as texts.
pub fn conversions(
    types: impl Iterator<Item = Type>,
    columns: &[TableColumn],
    is_new: bool,
) -> model::Result<Vec<Conversion>> {
    let conversion = |(from, to): (Type, &TableColumn)| {
        let cast = (from != to.ty).then(|| Cast::new(from, to, &Default::default())).transpose()?;
        Ok(Conversion { cast, keeps_digits: is_new && from == Type::LongNumeric, to: to.clone() })
    };
    types.zip(columns).map(conversion).collect()
}

impl Conversion {
    /// The result is flat.
    pub fn apply(&self, array: &ArrayRef) -> model::Result<ArrayRef> {
        let array = flatten(array);
        if self.to.not_null && array.null_count() > 0 {
            return Err(in_column(crate::exact::unexpected_null(), &self.to.name));
        } else if self.keeps_digits {
            return expression::as_numeric(&array, self.to.ty);
        }
        self.cast.as_ref().map_or(Ok(array.clone()), |cast| cast.apply(&array).map(|it| flatten(&it)))
    }
}

/// Rows stay in their batches, since an encoder for each partition would take megabytes.
#[derive(Default)]
pub struct Waiting {
    batches: Vec<RecordBatch>,
    /// By the partition's encoded values, the batch and the row of each. Iceberg tells -0.0 from 0.0, as `Value` does not.
    rows: HashMap<Vec<u8>, Vec<(u32, u32)>>,
    row_count: usize,
    pub bytes: usize,
}

impl Waiting {
    /// The batch is flat.
    pub fn add(&mut self, batch: &RecordBatch, layout: &Layout, columns: &[TableColumn]) -> Result<()> {
        let (mut values, mut last) = (Vec::new(), Vec::new());
        let mut rows: Option<&mut Vec<_>> = None;
        for row in 0..batch.num_rows() {
            values.clear();
            for &(at, transform) in &layout.partitions {
                values.push(transform.apply(Value::from_array(batch.column(at), row), columns[at].ty)?);
            }
            if rows.is_none() || values != last || values.iter().any(|it| matches!(it, Value::Float(_))) {
                let key = model::encode(&values).to_vec();
                self.bytes += if self.rows.contains_key(&key) { 0 } else { PARTITION_BYTES + key.len() };
                rows = Some(self.rows.entry(key).or_default());
                std::mem::swap(&mut values, &mut last);
            }
            rows.as_mut().context("a row has no partition")?.push((self.batches.len() as u32, row as u32));
        }
        // A slice would keep all of its batch.
        let own = take_record_batch(batch, &UInt32Array::from_iter_values(0..batch.num_rows() as u32))?;
        (self.row_count, self.bytes) =
            (self.row_count + own.num_rows(), self.bytes + memory::batch_bytes(&own) + ROW_BYTES * own.num_rows());
        self.batches.push(own);
        Ok(())
    }

    /// The batches of each partition.
    pub fn partitions(&self) -> impl Iterator<Item = impl Iterator<Item = Result<RecordBatch>>> {
        let step = (BATCH_BYTES * self.row_count / self.bytes.max(1)).clamp(1, BATCH_ROWS);
        let gathered = |rows: &[(u32, u32)]| {
            let runs = Vec::from_iter(rows.chunk_by(|one, next| one.0 == next.0));
            let batches = Vec::from_iter(runs.iter().map(|run| &self.batches[run[0].0 as usize]));
            let places = runs.iter().enumerate().flat_map(|(at, run)| run.iter().map(move |it| (at, it.1 as usize)));
            let batch = interleave_record_batch(&batches, &Vec::from_iter(places))?;
            Ok(memory::check_room_for(&batch).map(|()| batch)?)
        };
        self.rows.values().map(move |rows| rows.chunks(step).map(gathered))
    }
}
