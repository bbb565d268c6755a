//! A window needs the rows of a partition together, but the partitions in no order. So a wide key, such as a text or a
//! UUID, is hashed once and gives way to its number. The sort then compares only integers (journal 2881).

use std::sync::Arc;

use arrow::array::{ArrayRef, Int32Array};
use futures::StreamExt;
use model::{
    Batches, Column, ColumnId, Result, Type, interrupt,
    logical::{Bound, Window},
};

use super::shares::Size;
use crate::{
    aggregate::{Keys, MOST_GROUPS, MOVING_BYTES_PER_GROUP, SCRATCH_BYTES_PER_ROW},
    batch::{Projection, positions},
    limits::Limits,
    workers::{merge, spread},
};

/// The table of keys may take this part of the memory that is spare. The sort needs the rest.
const SPARE_DIVISOR: usize = 4;

/// A window, and its input's columns, with the number in the place of the partition.
pub struct Numbered {
    pub window: Window,
    pub columns: Vec<Column>,
    /// Chooses the output among those and the results.
    pub delivered: Projection,
    partition: Vec<(usize, Type)>,
    projection: Projection,
}

impl Numbered {
    /// None if the partition is one integer already. `output` is wanted of the window.
    pub fn new(window: &Window, columns: &[Column], output: &[Column]) -> Result<Option<Self>> {
        if matches!(window.partition[..], [key] if key.ty.physical().is_integer()) {
            return Ok(None);
        }
        let all = columns.iter().chain(window.calls.iter().map(|call| &call.output));
        let number = Column { id: ColumnId(all.map(|it| it.id.0 + 1).max().unwrap_or(0)), ty: Type::Integer };
        let mut read = Vec::from_iter(window.order.iter().map(|key| key.column).chain(output.iter().copied()));
        for call in &window.calls {
            read.extend(&call.args);
            for bound in [call.frame.start, call.frame.end] {
                read.extend(if let Bound::Range { key, limit } = bound { vec![key, limit] } else { vec![] });
            }
        }
        let is_read = |column: &&Column| read.iter().any(|it| it.id == column.id);
        let kept = Vec::from_iter(columns.iter().filter(is_read).copied().chain([number]));
        let types = window.partition.iter().map(|key| key.ty);
        Ok(Some(Self {
            window: Window { partition: vec![number], ..window.clone() },
            partition: positions(columns, &window.partition)?.into_iter().zip(types).collect(),
            projection: Projection::new(&[columns, &[number]].concat(), &kept)?,
            delivered: super::projection_to(output, &kept, window)?,
            columns: kept,
        }))
    }

    /// The rows with their numbers. They are given back as they are unless there is room for each to have a key of its own.
    pub fn try_number(
        self: &Arc<Self>,
        input: Vec<Batches>,
        size: Size,
        limits: &Limits,
    ) -> Result<Vec<Batches>, Vec<Batches>> {
        let (mut keys, mut budget, this) = (Keys::new(&self.partition), limits.budget(1), self.clone());
        let group_bytes =
            keys.group_bytes() + MOVING_BYTES_PER_GROUP + (2 * self.partition.len() + 2) * size_of::<u64>();
        let bytes = size.rows * group_bytes + 3 * size.bytes + size.rows.min(limits.batch_rows) * SCRATCH_BYTES_PER_ROW;
        if size.rows > MOST_GROUPS || bytes > limits.account.spare_bytes() / SPARE_DIVISOR || !budget.try_resize(bytes)
        {
            return Err(input);
        }
        let mut capacity = 0;
        let number = move |batch: Result<arrow::array::RecordBatch>| {
            let (batch, _held_until_dropped) = (batch?, &budget);
            let partition = Vec::from_iter(this.partition.iter().map(|&(at, _)| batch.column(at).clone()));
            let numbers = interrupt::watched(memory::check, || {
                if keys.groups() + batch.num_rows() > capacity {
                    capacity = (keys.groups() + batch.num_rows()).max(size.rows.min(2 * capacity));
                    keys.grow(capacity);
                }
                Ok(keys.groups_of(&partition, batch.num_rows(), false))
            })?;
            let numbers: ArrayRef = Arc::new(Int32Array::from(vectors::map(&numbers, u32::cast_signed)));
            this.projection.pick(&[batch.columns(), &[numbers]].concat(), batch.num_rows())
        };
        Ok(spread(vec![merge(input).map(number).boxed()], limits.workers))
    }
}
