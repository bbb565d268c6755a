//! The sums of many overlapping frames of floats, each in the order of its rows.
//!
//! Each row is added to all the frames that have it. Those additions do not wait for one another, as those of one frame do.

use std::ops::{AddAssign, Neg, Range};

use arrow::{
    array::{Array, ArrayRef, AsArray, PrimitiveArray},
    datatypes::ArrowPrimitiveType,
};

use super::tape::Cursor;

/// Neither end of a frame may lie before that of the frame before it. None if a sum may have overflowed.
///
/// Each goes on from its sum among the `earlier` ones, if those are given.
pub async fn sums<T>(
    terms: &mut Cursor<'_>,
    frames: &[Range<u64>],
    earlier: Option<&ArrayRef>,
) -> model::Result<Option<ArrayRef>>
where
    T: ArrowPrimitiveType<Native: AddAssign + Neg<Output = T::Native> + Into<f64>>,
{
    // Only -0 leaves every first term as it is.
    let (mut sums, mut has_terms) = (vec![-T::Native::default(); frames.len()], vec![false; frames.len()]);
    let (mut open, mut marked, mut magnitude) = (0..0, 0, 0.0);
    for (at, sum) in earlier.into_iter().flat_map(|it| it.as_primitive::<T>().iter().enumerate()) {
        (sums[at], has_terms[at]) = (sum.unwrap_or(sums[at]), sum.is_some());
        magnitude = Some(sums[at].into().abs()).filter(|it| it.is_finite()).unwrap_or(0.0).max(magnitude);
    }
    for row in frames.first().zip(frames.last()).map_or(0..0, |(first, last)| first.start..last.end) {
        if !terms.rows.contains(&row) {
            memory::check()?;
            terms.load(row).await?;
        }
        open.start += frames[open.start..].iter().take_while(|frame| frame.end <= row).count();
        open.end += frames[open.end..].iter().take_while(|frame| frame.start <= row).count();
        let (block, at) = (terms.array.as_primitive::<T>(), terms.index(row));
        if block.is_valid(at) {
            let term = block.value(at);
            sums[open.clone()].iter_mut().for_each(|sum| *sum += term);
            has_terms[open.start.max(marked)..open.end].fill(true);
            marked = open.end;
            magnitude += Some(term.into().abs()).filter(|it| it.is_finite()).unwrap_or(0.0);
        }
    }
    let greatest = if size_of::<T::Native>() == size_of::<f32>() { f32::MAX.into() } else { f64::MAX };
    let sums = PrimitiveArray::<T>::new(sums.into(), Some(has_terms.into()));
    // Rounding at most doubles a term.
    Ok((magnitude < greatest / 4.0).then(|| std::sync::Arc::new(sums) as ArrayRef))
}
