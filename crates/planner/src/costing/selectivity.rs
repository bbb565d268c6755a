//! The share of rows that conditions keep: from a table's sample where there is one, and from rules otherwise.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, RecordBatchOptions};
use expression::Compiled;
use itertools::Itertools;
use model::{Column, ColumnStats, Comparison, Expr, Function, OnError, TableStats, Value, schema_of};

use crate::{
    costing::{
        estimate::{ColumnEstimate, Estimate},
        span::Span,
    },
    prepare::conditions::{Restriction, equality, hashes_as, number, restriction},
};

/// A table of which not even the row count is known: large enough that nothing is staked on its being small.
const UNKNOWN_TABLE_ROWS: f64 = 1e6;

/// What a condition keeps when nothing can be told of it.
const UNKNOWN_SHARE: f64 = 1.0 / 3.0;

/// With fewer hits in the sample than this, the sample gives only a bound.
const TRUSTED_HITS: f64 = 8.0;

/// An estimate that is off by less than this factor tips only choices that are close.
const SMALL_ERROR: f64 = 1.5;

/// Rows that were picked for being close in one column are close in another if they take up less than this share of its
/// span. By chance, `TRUSTED_HITS` rows do so about once in 10,000 times.
const CLOSE_SHARE: f64 = 0.25;

/// Each is held against every column, so no more than this many columns' restrictions are.
const MAX_WITNESSES: usize = 4;

/// The estimate for a filtered scan. The sample sees what rules cannot: that country and language go together.
pub fn scan(stats: Option<&TableStats>, columns: &[(usize, Column)], filter: &[Expr], scale: f64) -> Estimate {
    let rows = stats.map_or(UNKNOWN_TABLE_ROWS, |stats| stats.rows as f64);
    let stats_of = |column: Column| stats?.columns.get(columns.iter().find(|it| it.1 == column)?.0);
    let estimate = |&(_, column): &(usize, Column)| match stats_of(column) {
        Some(stats) => ColumnEstimate::from_stats(column, stats, rows),
        None => ColumnEstimate::guess(column, rows),
    };
    let most_rows = if stats.is_some_and(|stats| !stats.columns.is_empty()) { rows } else { f64::INFINITY };
    let table = Estimate { rows, most_rows, columns: columns.iter().map(estimate).collect() }.read_anew();
    if filter.is_empty() {
        return table;
    }
    let rules = Rules { input: &table, stats_of: &stats_of };
    let by_rules = rules.all(filter);
    let Some((sample, passed)) = stats.and_then(|stats| try_on_sample(stats, columns, filter)) else {
        return rules.apply(filter, (by_rules * scale).min(1.0));
    };
    let (hits, tried) = (passed.len() as f64, sample.num_rows() as f64);
    let share = match hits >= TRUSTED_HITS || tried >= rows {
        true if tried < rows && may_be_chance(by_rules * tried, hits, tried) => by_rules,
        true => hits / tried,
        false => by_rules.clamp(hits / 2.0 / tried, (hits + 1.0) / tried),
    };
    let mut result = rules.apply(filter, (share * scale).min(1.0));
    narrow_spans(&mut result, &sample, passed, filter);
    result
}

/// Rules have no noise, so they stand unless the sample is two standard deviations away. One sample in twenty is, by chance.
/// So where rules would be only a little wrong, it takes four: the same data should get the same plan.
fn may_be_chance(expected: f64, hits: f64, tried: f64) -> bool {
    let deviations = if expected.max(hits) < SMALL_ERROR * expected.min(hits) { 4.0 } else { 2.0 };
    (expected - hits).abs() < deviations * (hits * (1.0 - hits / tried)).sqrt()
}

/// The sample also sees that recent orders have high ids, and that the days of one year have keys in a row.
fn narrow_spans(scan: &mut Estimate, sample: &RecordBatch, passed: Vec<usize>, filter: &[Expr]) {
    let is_trusted = passed.len() as f64 >= TRUSTED_HITS;
    let restrictions = filter.iter().filter_map(restriction).collect_vec();
    let witnesses = match is_trusted {
        true => vec![passed],
        false => scan
            .columns
            .iter()
            .zip(sample.columns())
            .filter_map(|(it, values)| nearly_passing(it.column, values, filter))
            .take(MAX_WITNESSES)
            .collect(),
    };
    for (it, values) in Arc::make_mut(&mut scan.columns).iter_mut().zip(sample.columns()) {
        for rows in witnesses.iter().filter(|_| it.range_bits.is_some()) {
            let rows = || rows.iter().copied().filter(is_valid(values));
            let ends = match integers(values) {
                Some(integers) => rows().minmax_by_key(|&row| integers(row)),
                None => rows().minmax_by_key(|&row| Value::from_array(values, row)),
            };
            let ends = ends.into_option().map(|ends| <[_; 2]>::from(ends).map(|row| Value::from_array(values, row)));
            if let Some([least, greatest]) = ends.filter(|[least, greatest]| least != greatest) {
                let span = Span::between(&least, &greatest).widened(rows().count() as f64);
                if is_trusted || it.domain_span.share_within(span) < CLOSE_SHARE {
                    it.span = it.span.within(span);
                }
            }
        }
        // A restriction of its own has narrowed its domain too.
        if restrictions.iter().any(|own| hashes_as(own.subject) == Some(it.column)) {
            it.domain_span = it.span;
        }
    }
}

/// The rows of the sample that pass the restrictions on one column of integers, dates or timestamps. If those are too
/// few to be trusted, the nearest others make up the number.
fn nearly_passing(column: Column, values: &ArrayRef, filter: &[Expr]) -> Option<Vec<usize>> {
    let (low, high) = Some(bounds(filter, column)).filter(|&it| it != (i64::MIN, i64::MAX))?;
    let integers = integers(values).filter(|_| values.data_type().primitive_width() <= Some(size_of::<i64>()))?;
    let distance = |row| {
        let value = integers(row) as i64;
        (low.saturating_sub(value).max(value.saturating_sub(high)).max(0), row)
    };
    let mut rows = Vec::with_capacity(values.len());
    rows.extend((0..values.len()).filter(is_valid(values)).map(distance));
    let last = Some(TRUSTED_HITS as usize - 1).filter(|&last| last < rows.len())?;
    let furthest = rows.select_nth_unstable(last).1.0;
    Some(rows.into_iter().filter(|it| it.0 <= furthest).map(|it| it.1).collect())
}

fn is_valid(values: &ArrayRef) -> impl Fn(&usize) -> bool {
    let nulls = values.nulls();
    move |&row| nulls.is_none_or(|nulls| nulls.is_valid(row))
}

/// The stored number of each row, if the values are ordered as those are. It is many times as fast as `Value::from_array`.
fn integers(values: &ArrayRef) -> Option<impl Fn(usize) -> i128 + use<>> {
    use arrow::datatypes::DataType::*;
    let is_integer = matches!(values.data_type(), Int16 | Int32 | Int64 | Date32 | Timestamp(..) | Decimal128(..));
    let (width, data) = (values.data_type().primitive_width().filter(|_| is_integer)?, values.to_data());
    let bytes = data.buffers()[0].slice(data.offset() * width);
    Some(move |row: usize| match width {
        2 => bytes.typed_data::<i16>()[row].into(),
        4 => bytes.typed_data::<i32>()[row].into(),
        8 => bytes.typed_data::<i64>()[row].into(),
        _ => bytes.typed_data::<i128>()[row],
    })
}

pub fn filter(input: &Estimate, conditions: &[Expr]) -> Estimate {
    let rules = Rules { input, stats_of: &|_| None };
    rules.apply(conditions, rules.all(conditions))
}

pub fn share(input: &Estimate, conditions: &[Expr]) -> f64 {
    Rules { input, stats_of: &|_| None }.all(conditions)
}

/// These columns of the table's sample, and those of its rows that pass.
pub fn try_on_sample(
    stats: &TableStats,
    columns: &[(usize, Column)],
    filter: &[Expr],
) -> Option<(RecordBatch, Vec<usize>)> {
    let sample = stats.sample.as_ref().filter(|sample| sample.num_rows() > 0)?;
    let arrays = columns.iter().map(|&(position, _)| sample.columns().get(position).cloned()).collect::<Option<_>>()?;
    let columns = columns.iter().map(|&(_, column)| column).collect_vec();
    let options = RecordBatchOptions::new().with_row_count(Some(sample.num_rows()));
    let batch = RecordBatch::try_new_with_options(schema_of(columns.iter().map(|it| it.ty)), arrays, &options).ok()?;
    let passed = Compiled::new(&Expr::all(filter.to_vec()), &columns).ok()?.select(&batch).ok()?;
    Some((batch, passed.iter().positions(|passes| passes == Some(true)).collect()))
}

struct Rules<'a> {
    input: &'a Estimate,
    stats_of: &'a dyn Fn(Column) -> Option<&'a ColumnStats>,
}

impl Rules<'_> {
    /// The input after conditions that keep `share` of it. Those on one column also narrow that column's domain.
    fn apply(&self, conditions: &[Expr], share: f64) -> Estimate {
        let mut result = self.input.filtered(share);
        for it in Arc::make_mut(&mut result.columns) {
            let own = conditions.iter().filter(|condition| condition.columns() == [it.column]).cloned().collect_vec();
            let restrictions = own.iter().filter_map(restriction).collect_vec();
            it.domain = match conditions
                .iter()
                .filter_map(|condition| listed_values(condition, it.column))
                .map(|it| it.len())
                .min()
            {
                Some(listed) => it.domain.min(listed as f64),
                None if !restrictions.iter().any(|it| hashes_as(it.subject).is_some()) => continue,
                None => it.domain * self.all(&own),
            }
            .max(1.0);
            it.distinct = it.distinct.min(it.domain);
            it.null_share = 0.0;
        }
        result
    }

    /// Conditions count as independent, except the two ends of a range.
    fn all(&self, conditions: &[Expr]) -> f64 {
        let mut ranges: Vec<(Column, f64, f64)> = vec![];
        let mut share = 1.0;
        for condition in conditions {
            match restriction(condition).and_then(|restriction| self.range(&restriction)) {
                Some((column, from, to)) => match ranges.iter_mut().find(|range| range.0 == column) {
                    Some(range) => *range = (column, range.1.max(from), range.2.min(to)),
                    None => ranges.push((column, from, to)),
                },
                None => share *= self.one(condition),
            }
        }
        let within = |&(column, from, to): &(Column, f64, f64)| {
            let it = self.input.of(column);
            (to - from).max(1.0 / it.distinct) * (1.0 - it.null_share)
        };
        share * ranges.iter().map(within).product::<f64>()
    }

    /// The part of a column's range that an inequality keeps, with the whole running from 0 to 1.
    fn range(&self, restriction: &Restriction) -> Option<(Column, f64, f64)> {
        let &Expr::Column(column) = restriction.subject else { return None };
        let (low, high) = (self.stats_of)(column)?.range.as_ref()?;
        let (low, high, value) = (number(low)?, number(high)?, number(restriction.values.first()?)?);
        let at = Some((value - low) / (high - low)).filter(|at| !at.is_nan())?.clamp(0.0, 1.0);
        match restriction.comparison {
            Comparison::Less | Comparison::LessOrEqual => Some((column, 0.0, at)),
            Comparison::Greater | Comparison::GreaterOrEqual => Some((column, at, 1.0)),
            _ => None,
        }
    }

    fn one(&self, condition: &Expr) -> f64 {
        if let Some(Restriction { subject, comparison, values }) = restriction(condition)
            && let Some(column) = hashes_as(subject)
        {
            let equal = values.iter().map(|value| self.share_of(column, value)).sum::<f64>().min(1.0);
            return match comparison {
                Comparison::Equal | Comparison::NotDistinct => equal,
                Comparison::NotEqual => 1.0 - equal,
                _ => UNKNOWN_SHARE,
            };
        }
        if let Some((a, b, _)) = equality(condition) {
            return 1.0 / self.input.groups(&a.columns()).max(self.input.groups(&b.columns())).clamp(1.0, 200.0);
        }
        match condition {
            Expr::Call { function: Function::And, args, .. } => self.all(args),
            Expr::Call { function: Function::Or, args, .. } => {
                1.0 - args.iter().map(|arg| 1.0 - self.all(std::slice::from_ref(arg))).product::<f64>()
            }
            Expr::Call { function: Function::Later | Function::Tried(OnError::Raise), .. } => 1.0,
            Expr::Call { function: Function::Tried(_), args, .. } => self.all(args),
            Expr::Call { function: Function::Not, args, .. } => 1.0 - self.all(args),
            Expr::Call { function: Function::Compare(Comparison::NotEqual), .. } => 0.9,
            Expr::Call { function: Function::IsNull, args, .. } => {
                match hashes_as(&args[0]).map(|it| self.input.of(it)) {
                    Some(it) if !it.guessed => it.null_share,
                    _ => 0.05,
                }
            }
            Expr::Column(column) => self.share_of(*column, &Value::Boolean(true)),
            _ => UNKNOWN_SHARE,
        }
    }

    fn share_of(&self, column: Column, value: &Value) -> f64 {
        let it = self.input.of(column);
        let frequent = (self.stats_of)(column).map_or(&[][..], |stats| &stats.frequent);
        match frequent.iter().find(|(frequent, _)| frequent == value) {
            Some(&(_, share)) => share,
            // A column of which nothing is known may as well be a status as a key.
            None if it.guessed => 1.0 / it.distinct.min(200.0),
            None => {
                let rest = 1.0 - it.null_share - frequent.iter().map(|it| it.1).sum::<f64>();
                rest.max(0.0) / (it.distinct - frequent.len() as f64).max(1.0)
            }
        }
    }
}

/// The only values of `column` that a row which passes can have, if the condition lists them.
fn listed_values(condition: &Expr, column: Column) -> Option<Vec<&Value>> {
    let Expr::Call { function, args, .. } = condition else { return None };
    let of_args = args.iter().map(|arg| listed_values(arg, column));
    match function {
        Function::Or => Some(of_args.collect::<Option<Vec<_>>>()?.concat()),
        Function::And => of_args.flatten().min_by_key(Vec::len),
        _ if args.iter().take(2).any(|arg| hashes_as(arg) == Some(column)) => {
            restriction(condition).filter(|it| it.comparison == Comparison::Equal).map(|it| it.values)
        }
        _ => None,
    }
}

/// The least and the greatest value of a column of integers, dates or timestamps that a row which passes can have.
fn bounds(conditions: &[Expr], column: Column) -> (i64, i64) {
    let of_one = |condition: &Expr| match condition {
        Expr::Call { function: Function::And, args, .. } => Some(bounds(args, column)),
        Expr::Call { function: Function::Or, args, .. } => {
            let arms = args.iter().map(|arm| bounds(std::slice::from_ref(arm), column));
            arms.reduce(|a, b| (a.0.min(b.0), a.1.max(b.1)))
        }
        Expr::Call { args, .. } if args.iter().take(2).any(|arg| *arg == Expr::Column(column)) => {
            let Restriction { comparison, values, .. } = restriction(condition)?;
            let (&Value::Int(least), &Value::Int(greatest)) = values.into_iter().minmax().into_option()? else {
                return None;
            };
            match comparison {
                Comparison::Equal => Some((least, greatest)),
                Comparison::Greater | Comparison::GreaterOrEqual => Some((least, i64::MAX)),
                Comparison::Less | Comparison::LessOrEqual => Some((i64::MIN, greatest)),
                _ => None,
            }
        }
        _ => None,
    };
    conditions.iter().filter_map(of_one).fold((i64::MIN, i64::MAX), |a, b| (a.0.max(b.0), a.1.min(b.1)))
}

#[cfg(test)]
mod tests {
    use super::may_be_chance;

    #[test]
    fn a_sample_must_be_surer_to_make_a_small_correction() {
        assert!(may_be_chance(70.0, 92.0, 1000.0));
        assert!(!may_be_chance(1.0, 9.0, 1000.0) && !may_be_chance(500.0, 600.0, 1000.0));
    }
}
