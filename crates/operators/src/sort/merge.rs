//! Several sorted runs as one.

use std::sync::Arc;

use arrow::{array::RecordBatch, row::Rows};
use async_stream::try_stream;
use futures::StreamExt;
use model::{Batches, Result};

use super::{buffer::interleave_rows, order::Order};
use crate::{batch::Widths, limits::Limits};

pub fn merge(mut runs: Vec<Batches>, order: Arc<Order>, limits: Limits) -> Batches {
    if runs.len() == 1 {
        return runs.remove(0);
    }
    Box::pin(try_stream! {
        // The batches that the next output reads: each cursor's, and those that were finished since the last output.
        let mut batches = Vec::new();
        let mut cursors = Vec::new();
        for run in runs {
            cursors.extend(Cursor::next_batch(run, &order, &mut batches).await?);
        }
        let (mut tournament, mut reservation) = (Tournament::new(&cursors), limits.account.reservation());
        let (mut places, mut bytes) = (Vec::new(), 0);
        while !cursors.is_empty() {
            let winner = tournament.winner();
            let cursor = &mut cursors[winner];
            places.push((cursor.batch, cursor.row));
            bytes += cursor.widths.of(cursor.row);
            cursor.row += 1;
            if cursor.row < cursor.keys.num_rows() {
                tournament.replay(&cursors);
            } else {
                let run = std::mem::replace(&mut cursor.run, crate::workers::empty());
                if let Some(next) = Cursor::next_batch(run, &order, &mut batches).await? {
                    cursors[winner] = next;
                    tournament.replay(&cursors);
                } else {
                    cursors.swap_remove(winner);
                    tournament = Tournament::new(&cursors);
                }
            }

            if places.len() >= limits.batch_rows || bytes >= limits.batch_bytes || cursors.is_empty() {
                let output = interleave_rows(&batches, &places)?;
                reservation.resize(2 * bytes + cursors.iter().map(|cursor| cursor.held_bytes).sum::<usize>());
                batches = cursors.iter().map(|cursor| batches[cursor.batch].clone()).collect();
                cursors.iter_mut().enumerate().for_each(|(at, cursor)| cursor.batch = at);
                places.clear();
                bytes = 0;
                yield output;
            }
        }
    })
}

/// A run's next row.
struct Cursor {
    run: Batches,
    /// Its place among the merge's batches.
    batch: usize,
    row: usize,
    keys: Rows,
    widths: Widths,
    held_bytes: usize,
}

impl Cursor {
    async fn next_batch(mut run: Batches, order: &Order, batches: &mut Vec<RecordBatch>) -> Result<Option<Self>> {
        let Some(batch) = run.next().await.transpose()? else { return Ok(None) };
        let (keys, widths) = (order.keys(&batch)?, Widths::new(batch.columns()));
        let held_bytes = memory::batch_bytes(&batch) + keys.size();
        batches.push(batch);
        Ok(Some(Self { run, batch: batches.len() - 1, row: 0, keys, widths, held_bytes }))
    }

    #[inline]
    fn is_before(&self, other: &Self) -> bool {
        self.keys.row(self.row) < other.keys.row(other.row)
    }
}

/// A tree of matches between cursors. Match `n` is between the winners of `2n` and `2n + 1`, and remembers its loser, so
/// replacing the overall winner takes one comparison on each level. That winner is kept at 0.
struct Tournament(Vec<usize>);

impl Tournament {
    fn new(cursors: &[Cursor]) -> Self {
        let count = cursors.len();
        let (mut winners, mut losers): (Vec<_>, _) = ((0..count).chain(0..count).collect(), vec![0; count]);
        for at in (1..count).rev() {
            let (a, b) = (winners[2 * at], winners[2 * at + 1]);
            (winners[at], losers[at]) = if cursors[b].is_before(&cursors[a]) { (b, a) } else { (a, b) };
        }
        if count > 0 {
            losers[0] = winners[1];
        }
        Self(losers)
    }

    fn winner(&self) -> usize {
        self.0[0]
    }

    /// To be called when the winner has moved on.
    fn replay(&mut self, cursors: &[Cursor]) {
        let mut winner = self.winner();
        let mut at = (winner + cursors.len()) / 2;
        while at > 0 {
            if cursors[self.0[at]].is_before(&cursors[winner]) {
                std::mem::swap(&mut self.0[at], &mut winner);
            }
            at /= 2;
        }
        self.0[0] = winner;
    }
}
