//! Scales for a client or a file whose decimals have one for each column.
//!
//! The binder chooses a scale from the query. Very large or very small quotients do not fit it, and get one from their values.

use arrow::array::AsArray;
use futures::TryStreamExt;
use model::{Batches, Column, Result, Type, long_numeric::Parts};

/// `batches` are an answer with the columns `output`. Changes each of `types` that is too narrow for it, if any scale will do.
pub async fn fit(batches: impl FnOnce() -> Batches, output: &[Column], types: Vec<&mut Type>) -> Result<()> {
    let is_converted = |(at, ty): &(usize, &mut Type)| output[*at].ty == Type::LongNumeric && **ty != Type::LongNumeric;
    let mut needs =
        Vec::from_iter(types.into_iter().enumerate().filter(is_converted).map(|(at, ty)| (at, ty, Digits::default())));
    if needs.is_empty() {
        return Ok(());
    }
    let mut batches = batches();
    while let Some(batch) = batches.try_next().await? {
        for (at, _, digits) in &mut needs {
            model::form::flatten(batch.column(*at)).as_binary::<i64>().iter().flatten().for_each(|it| digits.hold(it));
        }
        tokio::task::consume_budget().await;
    }
    for (_, ty, Digits { whole, places }) in needs {
        if let Type::Numeric(decimal) = ty
            && whole + places <= decimal.precision.into()
        {
            decimal.scale = decimal.scale.clamp(places as u8, decimal.precision - whole as u8);
        }
    }
    Ok(())
}

/// The most that any value has before and after its point.
#[derive(Default)]
struct Digits {
    whole: usize,
    places: usize,
}

impl Digits {
    fn hold(&mut self, value: &[u8]) {
        let parts = Parts::of(value);
        let digits = parts.unscaled().map_or(u128::MAX, i128::unsigned_abs).checked_ilog10().map_or(0, |it| it + 1);
        self.whole = self.whole.max((digits as usize).saturating_sub(parts.places()));
        self.places = self.places.max(parts.places());
    }
}
