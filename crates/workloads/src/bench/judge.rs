//! Decides whether answers were right, given that loads were going on.

use std::{collections::BTreeMap, fmt, ops::RangeInclusive, sync::Arc, time::Duration};

use anyhow::Result;
use tokio_postgres::SimpleQueryMessage;

use crate::{Answer, Oracle, Query, Rows, Workload, client::rows_of};

/// What came back for one query.
pub struct Reply {
    pub query: Arc<Query>,
    /// The numbers of additions that it may have seen: from those acknowledged before it was sent, to those begun
    /// before it ended.
    pub additions: RangeInclusive<u64>,
    pub messages: Result<Vec<SimpleQueryMessage>>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Verdict {
    Right,
    Wrong(String),
    /// The cluster does not take this SQL.
    Refused(String),
    Failed(String),
}

impl Verdict {
    pub fn of_error(error: &anyhow::Error) -> Self {
        // These classes are "feature not supported" and "syntax error or access rule violation".
        match error.downcast_ref().and_then(tokio_postgres::Error::code).and_then(|state| state.code().get(..2)) {
            Some("0A" | "42") => Self::Refused(format!("{error:#}")),
            _ => Self::Failed(format!("{error:#}")),
        }
    }

    /// Whoever did not get the right answer waits for ever.
    pub fn seconds(&self, wait: Duration) -> f64 {
        if *self == Self::Right { wait.as_secs_f64() } else { f64::INFINITY }
    }
}

/// An answer is right if it is the oracle's for one of the snapshots that it may have seen.
pub fn judge(oracle: &mut Oracle, workload: &dyn Workload, replies: &[Reply]) -> Result<Vec<Verdict>> {
    let kept = replies.iter().map(|reply| {
        let rows = reply.messages.as_ref().map(|messages| move || rows_of(messages));
        (&*reply.query.sql, reply.additions.clone(), rows.map_err(Verdict::of_error))
    });
    verdicts(kept.collect(), |additions, sql| {
        oracle.advance_to(workload, additions)?;
        oracle.answer(sql)
    })
}

/// `answer` is asked about snapshots in their order, and once at most about each query in each.
fn verdicts(
    replies: Vec<(&str, RangeInclusive<u64>, Result<impl Fn() -> Rows, Verdict>)>,
    mut answer: impl FnMut(u64, &str) -> Result<Answer>,
) -> Result<Vec<Verdict>> {
    let (mut verdicts, mut questions) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (at, (sql, additions, rows)) in replies.iter().enumerate() {
        match rows {
            Ok(rows) => {
                verdicts.push(Verdict::Wrong("no snapshot could be seen".into()));
                additions.clone().for_each(|seen| questions.entry((seen, *sql)).or_default().push((at, rows)));
            }
            Err(verdict) => verdicts.push(verdict.clone()),
        }
    }
    for ((additions, sql), mut open) in questions {
        open.retain(|&(at, _)| verdicts[at] != Verdict::Right);
        if open.is_empty() {
            continue;
        }
        let answer = answer(additions, sql)?;
        for (at, rows) in open {
            verdicts[at] =
                answer.check(&rows()).map_or_else(|why| Verdict::Wrong(why.to_string()), |()| Verdict::Right);
        }
    }
    Ok(verdicts)
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Right => f.write_str("right"),
            Self::Wrong(difference) => write!(f, "WRONG: {difference}"),
            Self::Refused(error) => write!(f, "refused: {error}"),
            Self::Failed(error) => write!(f, "failed: {error}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_must_come_from_a_snapshot_that_it_could_see() {
        let reply = |additions, seen: u64| ("count", additions, Ok(move || vec![vec![Some(seen.to_string())]]));
        let replies = vec![reply(1..=2, 0), reply(1..=2, 1), reply(1..=2, 2), reply(1..=2, 3), reply(0..=0, 0)];
        let counted = |additions, _: &str| Ok(Answer::parse(&format!(r#"[["{additions}"]]"#), true));
        let right: Vec<_> = verdicts(replies, counted).unwrap().iter().map(|found| *found == Verdict::Right).collect();
        assert_eq!(right, [false, true, true, false, true]);
    }
}
