//! A total without a label: a last row that has nothing in its first column, and only the sums of the other rows after that (journal 2392).

use super::totals::{Sum, add, is_total};

/// What is known of the rows so far that have numbers.
#[derive(Default)]
pub struct Ends {
    /// Their rows count only numbers other than zero.
    sums: Vec<Sum>,
    blanks: Vec<u64>,
    rows: u64,
    last: Option<End>,
}

/// A row that begins with a blank, and has only numbers and blanks.
#[derive(Clone)]
struct End {
    line: u64,
    amounts: Vec<Option<Sum>>,
}

pub struct Unlabelled {
    pub line: u64,
    /// The other rows add up to twice as much, so they include subtotals.
    pub has_subtotals: bool,
}

impl Ends {
    pub fn new(width: usize) -> Self {
        Self { sums: vec![Sum::default(); width], blanks: vec![0; width], ..Self::default() }
    }

    pub fn add(&mut self, line: u64, amounts: &[Option<Sum>], is_blank: impl Fn(usize) -> bool) {
        if amounts.iter().all(Option::is_none) {
            return;
        }
        add(amounts.iter().map(|amount| amount.filter(|it| it.value != 0.0)), &mut self.sums);
        self.blanks.iter_mut().enumerate().for_each(|(at, count)| *count += u64::from(is_blank(at)));
        let has_no_text = amounts.iter().enumerate().all(|(at, amount)| amount.is_some() || is_blank(at));
        self.last = (has_no_text && is_blank(0)).then(|| End { line, amounts: amounts.into() });
        self.rows += 1;
    }

    pub fn finish(self) -> Option<Unlabelled> {
        let found = |has_subtotals| {
            let end = self.last.as_ref().filter(|end| self.is_total(end, has_subtotals))?;
            Some(Unlabelled { line: end.line, has_subtotals })
        };
        found(false).or_else(|| found(true))
    }

    /// With no label to go by, it must lack what the rows of data have, and all of its numbers must add up.
    fn is_total(&self, End { amounts, .. }: &End, has_subtotals: bool) -> bool {
        let has_other_gaps = |at: usize| self.sums[at].rows == 0 && (3..=self.rows / 2).contains(&self.blanks[at]);
        let stands_out = if has_subtotals { (0..amounts.len()).any(has_other_gaps) } else { self.blanks[0] == 1 };
        let adds_up = |(total, all): (Sum, &Sum)| {
            let value = (all.value - total.value) / if has_subtotals { 2.0 } else { 1.0 };
            // Rows that are numbered 1, 2, 3 add up by chance.
            let least_rows = if total.value == 3.0 { 3 } else { 2 };
            is_total(total, &Sum { value, rows: all.rows.saturating_sub(1), ..*all }, least_rows)
        };
        let numbers =
            amounts.iter().zip(&self.sums).filter_map(|(it, all)| Some((it.filter(|it| it.value != 0.0)?, all)));
        stands_out && numbers.clone().next().is_some() && numbers.into_iter().all(adds_up)
    }
}
