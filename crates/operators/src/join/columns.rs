//! The columns of a join's table: how they are put together, and the small forms in which they leave it.

use std::sync::Arc;

use arrow::{
    array::{
        Array, ArrayData, ArrayRef, AsArray, Capacities, MutableArrayData, NullBufferBuilder, RecordBatch, StringArray,
        make_array, new_empty_array,
    },
    buffer::{Buffer, ScalarBuffer},
    compute::concat,
    datatypes::DataType,
};
use bytes::{Bytes, BytesMut};
use expression::values_bytes;
use memory::Account;
use model::{
    Result, dictionary,
    form::{self, Form, flatten},
    interrupt::watched,
};

use super::shape::Shape;
use crate::{
    batch::{is_sparse_dictionary, new_batch},
    cells::Cells,
    limits::{Budget, is_ample},
    workers::{side_by_side, yield_if_due},
};

/// A column may take gigabytes. So much of it is copied in some tens of milliseconds.
const COPIED_BYTES_PER_CHECK: usize = 64 << 20;

/// Texts get a dictionary of their distinct values if that is no larger than this, and so no larger than any batch.
const MOST_ENTRIES: usize = 2048;
const MOST_ENTRIES_BYTES: usize = 48 << 10;

/// A batch of build rows, with only such forms as a table can use. Its keys are flat.
///
/// With ample memory a table may point into that of an earlier join. That saves copying texts, and keeps all of it alive.
pub fn admitted(shape: &Shape, batch: RecordBatch, account: &Account) -> RecordBatch {
    let mut positions = 0..;
    form::map_columns(&batch, |array| {
        let is_key = positions.next().is_some_and(|at| shape.build.keys.contains(&at));
        let is_useful = match form::as_dictionary(array) {
            Some((_, entries)) => {
                *entries.data_type() == DataType::Utf8 && (!is_sparse_dictionary(array) || is_ample(account))
            }
            None => Form::of(array) == Form::Narrow,
        };
        if is_useful && !is_key { array.clone() } else { flatten(array) }
    })
}

pub fn have_same_entries(left: &ArrayRef, right: &ArrayRef) -> bool {
    form::as_dictionary(left).zip(form::as_dictionary(right)).is_some_and(|(left, right)| Arc::ptr_eq(left.1, right.1))
}

/// One batch of all rows. Each column's pieces are freed before the next column is copied.
pub async fn put_together(
    shape: &Shape,
    batches: Vec<RecordBatch>,
    account: &Account,
    workers: usize,
) -> Result<RecordBatch> {
    let rows = batches.iter().map(RecordBatch::num_rows).sum();
    let mut pieces = vec![Vec::new(); shape.build.columns.len()];
    for batch in batches {
        pieces.iter_mut().zip(batch.columns()).for_each(|(pieces, array)| pieces.push(array.clone()));
    }
    let mut arrays = Vec::new();
    for (at, (pieces, column)) in pieces.into_iter().zip(&shape.build.columns).enumerate() {
        arrays.push(match pieces.is_empty() {
            true => new_empty_array(&column.ty.arrow()),
            false if is_ample(account) && pieces.iter().all(|piece| have_same_entries(piece, &pieces[0])) => {
                let parts = || pieces.iter().filter_map(|piece| form::as_dictionary(piece));
                let codes: Vec<_> = parts().map(|(codes, _)| Arc::new(codes.clone()) as ArrayRef).collect();
                let codes = concat_by(workers, codes).await?.as_primitive().clone();
                form::dictionary(codes, pieces[0].as_any_dictionary().values().clone())
            }
            false => whole_column(pieces, rows, shape.build.keys.contains(&at), workers).await?,
        });
        yield_if_due().await;
    }
    new_batch(&shape.build.schema, arrays, rows)
}

async fn whole_column(mut pieces: Vec<ArrayRef>, rows: usize, is_key: bool, workers: usize) -> Result<ArrayRef> {
    let unite = || Ok(dictionary::unite(&pieces, MOST_ENTRIES.min(rows / 2), MOST_ENTRIES_BYTES));
    if !is_key && let Some(united) = watched(memory::check, unite)? {
        return Ok(united);
    }
    for piece in pieces.iter_mut().filter(|_| !is_key) {
        memory::check()?;
        let Some(narrow) = form::narrowed(piece) else { break };
        *piece = Arc::new(narrow);
    }
    if !pieces.iter().all(|piece| Form::of(piece) == Form::Narrow) {
        for piece in &mut pieces {
            memory::check()?;
            *piece = flatten(piece);
        }
    }
    concat_by(workers, pieces).await
}

/// Several workers share the copying of numbers and texts, and above all its page faults.
async fn concat_by(workers: usize, pieces: Vec<ArrayRef>) -> Result<ArrayRef> {
    let (ty, rows) = (pieces[0].data_type().clone(), pieces.iter().map(|piece| piece.len()).sum());
    if workers <= 1 || !(ty.is_primitive() || ty == DataType::Utf8) {
        return concat_in_steps(&pieces, COPIED_BYTES_PER_CHECK);
    }
    let (mut nulls, mut values, mut end) = (NullBufferBuilder::new(rows), Vec::new(), 0);
    let mut ends = vec![(ScalarBuffer::from(vec![0_i32]).into_inner(), 0)];
    for piece in pieces {
        match piece.nulls() {
            Some(own) => nulls.append_buffer(own),
            None => nulls.append_n_non_nulls(piece.len()),
        }
        match Cells::new(&piece) {
            Cells::Varying { bytes, offsets } => {
                let length = offsets[piece.len()] - offsets[0];
                values.push((bytes.slice_with_length(offsets[0] as usize, length as usize), 0));
                ends.push((offsets.inner().slice(1, piece.len()).into_inner(), end - offsets[0]));
                end += length;
            }
            Cells::Fixed { bytes, .. } => values.push((bytes, 0)),
            Cells::Bits(_) => unreachable!("a boolean is no primitive"),
        }
    }
    let mut buffers = vec![copy_together(workers, values).await?];
    if ty == DataType::Utf8 {
        buffers.insert(0, copy_together(workers, ends).await?);
    }
    let all = ArrayData::builder(ty).len(rows).nulls(nulls.finish()).buffers(buffers).align_buffers(true);
    // SAFETY: these are the rows of valid arrays, in order, and each offset has moved as far as its text.
    #[expect(unsafe_code, reason = "one worker would check what all have copied")]
    Ok(make_array(unsafe { all.build_unchecked() }))
}

/// All parts in one buffer. A part whose number is not zero has 32-bit offsets, to each of which that is added.
async fn copy_together(workers: usize, parts: Vec<(Buffer, i32)>) -> Result<Buffer> {
    let mut rest = BytesMut::zeroed(parts.iter().map(|(part, _)| part.len()).sum());
    let places = parts.into_iter().map(|(part, shift)| (rest.split_to(part.len()), part, shift)).collect();
    let copy = |(mut place, part, shift): (BytesMut, Buffer, i32)| {
        place.copy_from_slice(&part);
        for offset in if shift == 0 { &mut [] } else { place.as_chunks_mut().0 } {
            *offset = (i32::from_ne_bytes(*offset) + shift).to_ne_bytes();
        }
        Ok(place)
    };
    // Neighbours are joined without a copy.
    let mut all = BytesMut::new();
    side_by_side(workers, places, copy).await?.into_iter().for_each(|place| all.unsplit(place));
    Ok(all.freeze().into())
}

/// A column of flat texts as the entries of dictionaries whose codes are rows of the table, if it suits that.
///
/// Such a dictionary may outlive the table, so the table's memory stays reserved until the last one is gone.
pub fn as_entries(column: &ArrayRef, budget: &Arc<Budget>) -> Option<ArrayRef> {
    struct Reserved(Buffer, #[expect(dead_code, reason = "it is only kept")] Arc<Budget>);

    impl AsRef<[u8]> for Reserved {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    let texts = column.as_string_opt::<i32>().filter(|texts| !texts.is_empty() && form::are_even(*texts))?;
    let (offsets, bytes, nulls) = texts.clone().into_parts();
    let bytes = Bytes::from_owner(Reserved(bytes, budget.clone())).into();
    // SAFETY: these are the parts of a valid array.
    #[expect(unsafe_code, reason = "checking them again would read every text")]
    Some(Arc::new(unsafe { StringArray::new_unchecked(offsets, bytes, nulls) }))
}

/// Asks for room before each step, since a copy that has been refused its memory would otherwise be made all the same.
fn concat_in_steps(pieces: &[ArrayRef], step_bytes: usize) -> Result<ArrayRef> {
    let bytes_of = |piece: &ArrayRef| match piece.data_type() {
        DataType::FixedSizeBinary(width) => piece.len() * *width as usize,
        _ => values_bytes(piece),
    };
    let bytes: usize = pieces.iter().map(bytes_of).sum();
    memory::check_room(bytes.min(step_bytes))?;
    if bytes <= step_bytes {
        return Ok(concat(&pieces.iter().map(AsRef::as_ref).collect::<Vec<_>>())?);
    }
    let rows = pieces.iter().map(|piece| piece.len()).sum();
    let capacities = match pieces[0].data_type() {
        DataType::Utf8 | DataType::Binary | DataType::LargeBinary => Capacities::Binary(rows, Some(bytes)),
        _ => Capacities::Array(rows),
    };
    let sources: Vec<_> = pieces.iter().map(|piece| piece.to_data()).collect();
    let (mut all, mut copied_bytes) =
        (MutableArrayData::with_capacities(sources.iter().collect(), false, capacities), 0);
    for (at, piece) in pieces.iter().enumerate() {
        if copied_bytes >= step_bytes {
            memory::check_room(step_bytes)?;
            copied_bytes = 0;
        }
        all.try_extend(at, 0, piece.len())?;
        copied_bytes += bytes_of(piece);
    }
    Ok(make_array(all.freeze()))
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use memory::Governor;
    use model::{Error, SqlState};

    use super::*;
    use crate::buckets::Buckets;

    /// Whether `work` gets to its end, though its statement is canceled once it has begun.
    fn outlasts_a_cancel<T>(work: impl FnOnce() -> Result<T>) -> bool {
        let (mut checks, mut has_ended) = (0, false);
        let watch = Governor::new(1 << 20, std::env::temp_dir()).unwrap().account().watch_with(move |_| {
            checks += 1;
            if checks > 2 { Err(Error::new(SqlState::QUERY_CANCELED, "canceled")) } else { Ok(()) }
        });
        _ = watch.run(|| work().map(|_| has_ended = true));
        has_ended
    }

    #[test]
    fn a_large_table_is_copied_and_made_in_steps_that_can_be_stopped() {
        let numbers: ArrayRef = Arc::new(Int64Array::from_iter((0..99).map(|at| (at % 7 > 0).then_some(at))));
        let texts = StringArray::from_iter((0..99).map(|at| (at % 7 > 0).then(|| "é".repeat(at))));
        for whole in [numbers, Arc::new(texts)] {
            let pieces: Vec<_> = (0..33).map(|at| whole.slice(3 * at, 3)).collect();
            assert_eq!(&concat_in_steps(&pieces, 50).unwrap(), &whole);
            assert!(!outlasts_a_cancel(|| concat_in_steps(&pieces, 50)));
        }
        let buckets = || Ok(Buckets::unlinked(0, Buckets::scattered_over(10_000_000)));
        assert!(!outlasts_a_cancel(|| watched(memory::check, buckets)));
    }
}
