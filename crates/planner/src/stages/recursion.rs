//! A recursive query is planned in *parts*, each by a planner of its own that starts from what the earlier ones held.
//!
//! A part is one round of a recursion, a merge of earlier rounds, a count of what a round gives a LIMIT, or a shared result that
//! comes before a recursion. The last part is the rest of the query. So each round is planned for the number of rows that it really starts from.

use std::collections::BTreeMap;

use itertools::{Itertools, izip};
use model::{
    Column, Error, Expr, HeldId, Result, SqlState, Type, Value,
    logical::{Logical, Names, Query, Recursion},
    plan::Measurement,
};

use crate::{
    Context, Goal, Planner,
    search::candidate::Origin,
    stages::{
        enough::{Lack, lacks},
        held::{Held, Pending},
        starts::restrict_starts,
    },
};

/// Each round is at least a stage, and an attempt keeps a little of each of its stages until it ends.
const MAX_ROUNDS: i64 = 10_000;

/// Leaves the last part enough ids for its own held results.
const MAX_HOLDS: u16 = 60_000;

/// So many pieces with equally many rounds become one. No plan then reads more than a few dozen.
const MERGED_PIECES: usize = 8;

pub struct Parts {
    query: Query,
    goal: Goal,
    context: Context,
    /// The rows of the shared results that have been computed, or begun.
    pieces: BTreeMap<usize, Vec<Piece>>,
    /// For each shared result, the columns in which parts deliver it.
    columns: Vec<Vec<Column>>,
    current: Part,
    /// Of the current recursion. The first is 0.
    round: i64,
    /// Of the current recursion's readers, unless one needs all of its rows.
    lacks: Option<Vec<Lack>>,
    /// The index that the current part's planner has for its result.
    target: usize,
    /// How many rows that result has, once it is held.
    rows: Option<u64>,
    /// The highest id of a result that an earlier part has held.
    earlier_holds: u16,
    /// Results of earlier parts that nothing reads any more.
    pub retired: Vec<HeldId>,
    /// A line of EXPLAIN for each recursion that has ended.
    ended: Vec<String>,
}

/// The first two have the index of the shared result that they add to.
#[derive(Clone, Copy)]
enum Part {
    Compute(usize),
    Merge(usize),
    /// For the one of `lacks` at this position.
    Count(usize),
    Rest,
}

#[derive(Clone)]
struct Piece {
    held: Held,
    columns: Vec<Column>,
    rounds: usize,
    rows: u64,
}

impl Parts {
    pub fn first_planner(mut query: Query, goal: Goal, context: Context) -> Result<Planner> {
        let (pieces, round, lacks, target, rows, earlier_holds, retired, ended) = Default::default();
        restrict_starts(&mut query);
        let current = Part::Compute(0);
        let columns = query.shared.iter().map(|plan| twins(&plan.columns(), &mut query.names)).collect();
        Self {
            query,
            goal,
            context,
            pieces,
            columns,
            current,
            round,
            lacks,
            target,
            rows,
            earlier_holds,
            retired,
            ended,
        }
        .planner()
    }

    /// Hears of a stage that has run.
    pub fn note(&mut self, holds: &[Pending], measurements: &[Measurement]) {
        let own = holds.iter().find(|it| !self.is_at_rest() && it.checkpoint.origin == Origin::Shared(self.target));
        self.rows = own.and_then(|own| measurements.iter().find(|it| it.id == own.hold.id)).map(|it| it.rows);
    }

    pub fn is_at_rest(&self) -> bool {
        matches!(self.current, Part::Rest)
    }

    /// What EXPLAIN says above the current part's plan.
    pub fn explain(&self) -> Vec<String> {
        let waiting = self.query.recursions[self.ended.len()..].iter();
        let waiting = waiting.map(|it| format!("Recursive query {}: planned round by round, after this", it.name));
        self.ended.iter().cloned().chain(waiting).collect()
    }

    /// Takes in the result of the current part, and chooses the next.
    fn advance(&mut self, held: Held, rows: u64) -> Result<Part> {
        let index = match self.current {
            Part::Compute(index) | Part::Merge(index) => index,
            Part::Count(at) => {
                self.lacks.iter_mut().for_each(|lacks| lacks[at].rows = lacks[at].rows.saturating_sub(rows));
                return self.after_round(at + 1);
            }
            Part::Rest => return Ok(Part::Rest),
        };
        let piece = Piece { held, columns: self.columns[index].clone(), rounds: 1, rows };
        if let Part::Merge(_) = self.current {
            let pieces = self.pieces.entry(index).or_default();
            let rounds = pieces.drain(pieces.len() - MERGED_PIECES..).map(|it| it.rounds).sum();
            pieces.push(Piece { rounds, ..piece });
            return Ok(Part::Compute(index));
        }
        let Some(recursion) = self.query.recursions.iter().find(|it| [it.latest, it.all].contains(&index)) else {
            self.pieces.insert(index, vec![piece]);
            return Ok(Part::Compute(index + 1));
        };
        let is_empty = piece.rows == 0;
        self.pieces.insert(recursion.latest, vec![piece.clone()]);
        let all = self.pieces.entry(recursion.all).or_default();
        all.extend((!is_empty || all.is_empty()).then_some(piece));
        if is_empty {
            return Ok(self.end_recursion());
        }
        if self.round == 0 {
            self.lacks = lacks(&self.query, recursion);
        }
        for lack in self.lacks.iter_mut().flatten().filter(|it| it.added.is_none()) {
            lack.rows = lack.rows.saturating_sub(rows);
        }
        self.round += 1;
        self.after_round(0)
    }

    /// So many of `lacks` have heard of the latest round.
    fn after_round(&mut self, counted: usize) -> Result<Part> {
        if let Some(lacks) = &self.lacks {
            if let Some(at) = (counted..lacks.len()).find(|&at| lacks[at].rows > 0 && lacks[at].added.is_some()) {
                return Ok(Part::Count(at));
            } else if lacks.iter().all(|it| it.rows == 0) {
                return Ok(self.end_recursion());
            }
        }
        let recursion = &self.query.recursions[self.ended.len()];
        let (name, all) = (&recursion.name, &self.pieces[&recursion.all]);
        if self.round > MAX_ROUNDS || self.earlier_holds > MAX_HOLDS {
            let message = format!("recursive query \"{name}\" has not ended after {} rounds", self.round - 1);
            let hint = "End it by a condition in its recursive term.";
            return Err(Error::new(SqlState::STATEMENT_TOO_COMPLEX, message).with_hint(hint));
        }
        let merges = all.last_chunk::<MERGED_PIECES>().is_some_and(|last| last.iter().map(|it| it.rounds).all_equal());
        Ok(if merges { Part::Merge(recursion.all) } else { Part::Compute(recursion.all) })
    }

    fn end_recursion(&mut self) -> Part {
        let Recursion { name, all, .. } = &self.query.recursions[self.ended.len()];
        let (rounds, rows) = (std::mem::take(&mut self.round), self.pieces[all].iter().map(|it| it.rows).sum::<u64>());
        self.ended.push(format!("Recursive query {name}: {rows} rows in {rounds} rounds"));
        if self.ended.len() == self.query.recursions.len() { Part::Rest } else { Part::Compute(all + 1) }
    }

    /// The current part as a query without recursions, whose first shared results stand for the pieces.
    fn planner(mut self) -> Result<Planner> {
        let Query { mut shared, recursions, mut root, mut output, mut order, mut names } = self.query.clone();
        shared.iter_mut().chain([&mut root]).for_each(|plan| self.redirect(plan, &mut names));
        let result = match self.current {
            Part::Compute(index) => {
                let (plan, mut own) = (shared[index].clone(), shared[index].columns());
                if recursions.iter().any(|it| [it.latest, it.all].contains(&index)) {
                    let number = names.column("round", Type::BigInt);
                    *own.last_mut().expect("a round has a number") = number;
                    let exprs = vec![(number, Expr::Literal(Value::Int(self.round), Type::BigInt))];
                    Some((self.columns[index].clone(), vec![(Logical::Map { input: Box::new(plan), exprs }, own)]))
                } else {
                    Some((self.columns[index].clone(), vec![(plan, own)]))
                }
            }
            Part::Merge(index) => {
                let mut readers = self.readers(index, &self.query.shared[index].columns(), &mut names);
                Some((self.columns[index].clone(), readers.split_off(readers.len() - MERGED_PIECES)))
            }
            Part::Count(at) => self.lacks.as_ref().and_then(|lacks| {
                let (mut plan, round) = lacks[at].added.clone()?;
                self.redirect(&mut plan, &mut names);
                let limit =
                    Logical::Limit { input: Box::new(plan), order: vec![], offset: 0, count: Some(lacks[at].rows) };
                Some((twins(&[round], &mut names), vec![(limit, vec![round])]))
            }),
            Part::Rest => None,
        };
        let pieces = self.pieces.values().flatten();
        shared.splice(..0, pieces.clone().map(|piece| Logical::Input { columns: piece.columns.clone() }));
        let mut goal = self.goal.clone();
        if let Some((columns, inputs)) = result {
            (output, order, goal) = (twins(&columns, &mut names), vec![], Goal::Answer);
            root = Logical::Shared { index: shared.len(), columns: izip!(columns.clone(), output.clone()).collect() };
            self.target = shared.len();
            shared.push(Logical::Union { inputs, columns });
        }
        let query = Query { shared, recursions: vec![], root, output, order, names };
        let mut planner = Planner::new(query, goal, self.context.clone())?;
        pieces.enumerate().for_each(|(index, piece)| planner.knowledge.inherit(index, piece.held.clone()));
        planner.knowledge.holds = self.earlier_holds;
        planner.parts = Some(Box::new(self));
        Ok(planner)
    }

    /// Makes `plan` read pieces where there are any, and the other shared results at their places behind the pieces.
    fn redirect(&self, plan: &mut Logical, names: &mut Names) {
        match plan {
            Logical::Shared { index, columns } if self.pieces.contains_key(index) => {
                let (sources, columns): (Vec<_>, Vec<_>) = columns.iter().copied().unzip();
                let inputs = self.readers(*index, &sources, names);
                *plan = match &inputs[..] {
                    [(Logical::Shared { index, columns: read }, _)] => {
                        Logical::Shared { index: *index, columns: read.iter().map(|it| it.0).zip(columns).collect() }
                    }
                    _ => Logical::Union { inputs, columns },
                };
            }
            Logical::Shared { index, .. } => *index += self.pieces.values().map(Vec::len).sum::<usize>(),
            _ => plan.inputs_mut().into_iter().for_each(|input| self.redirect(input, names)),
        }
    }

    /// For each piece of a shared result, a plan that reads these of the result's columns, and what they become.
    fn readers(&self, index: usize, sources: &[Column], names: &mut Names) -> Vec<(Logical, Vec<Column>)> {
        let all = self.query.shared[index].columns();
        let positions = sources.iter().filter_map(|source| all.iter().position(|it| it == source)).collect_vec();
        let first: usize = self.pieces.range(..index).map(|(_, pieces)| pieces.len()).sum();
        let reader = |(index, piece): (usize, &Piece)| {
            let own = twins(sources, names);
            let columns = positions.iter().map(|&at| piece.columns[at]).zip(own.clone()).collect();
            (Logical::Shared { index, columns }, own)
        };
        izip!(first.., &self.pieces[&index]).map(reader).collect()
    }

    fn held_ids(&self) -> Vec<HeldId> {
        self.pieces.values().flatten().map(|piece| piece.held.id).collect()
    }
}

impl Planner {
    /// Becomes the planner of the next part, if its own is done.
    pub(super) fn turn_to_next_part(&mut self) -> Result<()> {
        let Some(mut parts) = self.parts.take_if(|parts| parts.rows.is_some()) else { return Ok(()) };
        let (index, rows) = (parts.target, parts.rows.take().unwrap_or(0));
        let held = self.knowledge.held(Origin::Shared(index)).ok_or_else(|| Error::internal("a round was not held"))?;
        let mut retired = parts.held_ids();
        retired.extend((parts.earlier_holds + 1..=self.knowledge.holds).map(HeldId));
        parts.earlier_holds = self.knowledge.holds;
        parts.current = parts.advance(held.clone(), rows)?;
        let kept = parts.held_ids();
        parts.retired = retired.into_iter().filter(|id| !kept.contains(id)).collect();
        let mut next = parts.planner()?;
        next.validator.inherit(&self.validator, &kept);
        *self = next;
        Ok(())
    }
}

fn twins(columns: &[Column], names: &mut Names) -> Vec<Column> {
    columns.iter().map(|&it| names.column(names.of(it).to_owned(), it.ty)).collect()
}
