//! Gathers the rows of a view from all nodes within a bound on their bytes: all that a statement can use, or an error.
//!
//! Each node gives its best rows that fit, and describes the first that it left out. A node whose next row is still
//! needed is asked again, with the room that the others have not used.

use std::cmp::Ordering;

use arrow::array::{RecordBatch, RecordBatchOptions};
use expression::Compiled;
use futures::{StreamExt, TryStreamExt, stream};
use model::{Error, Expr, NodeId, Result, SqlState, Value, schema_of};
use serde::{Deserialize, Serialize};

use crate::peers::NODES_ASKED_AT_ONCE;

/// Every round brings a node's next row at least. Only rows that keep arriving could make more rounds necessary.
const MOST_ROUNDS: usize = 16;

/// The rows of a view that a statement can use. The ids of the columns are their positions in the view.
#[derive(Clone, Serialize, Deserialize)]
pub struct Wanted {
    pub condition: Expr,
    pub order: Vec<OrderKey>,
    /// Only so many, which are the first by `order`.
    pub count: Option<usize>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct OrderKey {
    pub expr: Expr,
    pub descending: bool,
    pub nulls_first: bool,
}

/// One node's rows, the best first.
#[derive(Serialize, Deserialize)]
pub struct Part<Item> {
    rows: Vec<(Place, Item)>,
    /// The first row for which there was no room.
    next: Option<Place>,
}

/// A row's values for `Wanted::order`, and the room that it takes.
#[derive(Clone, Serialize, Deserialize)]
struct Place {
    rank: Vec<Value>,
    bytes: usize,
}

/// What becomes a row of a view.
pub trait Listed {
    fn row(&self) -> Vec<Value>;
    fn bytes(&self) -> usize;
}

impl Wanted {
    pub fn all() -> Self {
        Self { condition: Expr::TRUE, order: Vec::new(), count: None }
    }

    /// Whether the conditions that read only the column at this position hold for `item`. "Yes" is always safe.
    pub fn allows(&self, position: usize, item: impl Listed) -> bool {
        let (items, conditions) = ([item], self.condition.clone().conjuncts().into_iter());
        let mut own = conditions.filter(|it| it.columns().iter().all(|column| column.id.0 as usize == position));
        own.all(|it| values_of(&it, &items).ok().is_none_or(|values| values[0] == Value::Boolean(true)))
    }

    fn compare(&self, one: &Place, other: &Place) -> Ordering {
        let by_key = |(key, pair): (&OrderKey, (&Value, &Value))| {
            let is_reversed = match pair {
                (Value::Null, _) | (_, Value::Null) => !key.nulls_first,
                _ => key.descending,
            };
            if is_reversed { pair.1.cmp(pair.0) } else { pair.0.cmp(pair.1) }
        };
        let mut orderings = self.order.iter().zip(one.rank.iter().zip(&other.rank)).map(by_key);
        orderings.find(|it| it.is_ne()).unwrap_or(Ordering::Equal)
    }

    /// The rows of those `nodes` that answer. `ask` is given a limit in bytes, and gives nothing for a silent node.
    pub async fn gather<Item, Asked: Future<Output = Result<Option<Part<Item>>>>>(
        &self,
        (view, nodes): (&str, &[NodeId]),
        limit_bytes: usize,
        ask: impl Fn(NodeId, usize) -> Asked,
    ) -> Result<Vec<Item>> {
        let mut parts = Vec::from_iter(nodes.iter().map(|_| Part::default()));
        let mut asked = Vec::from_iter((0..nodes.len()).map(|at| (at, limit_bytes / nodes.len())));
        for _ in 0..MOST_ROUNDS {
            asked.iter().for_each(|&(at, _)| parts[at] = Part::default());
            let answers = asked.drain(..).map(|(at, bytes)| {
                let answer = ask(nodes[at], bytes);
                async move { Ok::<_, Error>((at, answer.await?.unwrap_or_default())) }
            });
            let answers = stream::iter(Vec::from_iter(answers)).buffer_unordered(NODES_ASKED_AT_ONCE);
            answers.try_collect::<Vec<_>>().await?.into_iter().for_each(|(at, part)| parts[at] = part);

            let last = self.keep_best(&mut parts);
            let is_needed = |next: &&Place| last.as_ref().is_none_or(|last| self.compare(next, last).is_lt());
            let lacking =
                parts.iter().enumerate().filter_map(|(at, it)| Some((at, it.next.as_ref().filter(is_needed)?)));
            let lacking = Vec::from_iter(lacking);
            if lacking.is_empty() {
                return Ok(parts.into_iter().flat_map(Part::into_items).collect());
            }
            let mut free_bytes = limit_bytes.saturating_sub(parts.iter().map(Part::bytes).sum());
            let share_bytes = free_bytes / lacking.len();
            for (at, next) in lacking {
                let more_bytes = share_bytes.max(next.bytes);
                if more_bytes <= free_bytes {
                    free_bytes -= more_bytes;
                    asked.push((at, parts[at].bytes() + more_bytes));
                }
            }
            if asked.is_empty() {
                break;
            }
        }
        let message =
            format!("the statement needs more than {} KiB of the rows of shardline.{view}", limit_bytes >> 10);
        Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message)
            .with_hint("Narrow its WHERE, add ORDER BY and LIMIT, or leave out the column profile."))
    }

    /// Drops the rows that are not among the first `count` of all. If there are that many, it gives the last one's place.
    fn keep_best<Item>(&self, parts: &mut [Part<Item>]) -> Option<Place> {
        let places = parts.iter().enumerate().flat_map(|(at, part)| part.rows.iter().map(move |row| (at, &row.0)));
        let mut places = Vec::from_iter(places);
        places.sort_by(|one, other| self.compare(one.1, other.1));
        let best = places.get(..self.count?)?;
        let (last, mut kept) = (best.last()?.1.clone(), vec![0; parts.len()]);
        best.iter().for_each(|&(at, _)| kept[at] += 1);
        parts.iter_mut().zip(kept).for_each(|(part, rows)| part.cut_at(rows));
        Some(last)
    }
}

impl<Item> Default for Part<Item> {
    fn default() -> Self {
        Self { rows: Vec::new(), next: None }
    }
}

impl<Item> Part<Item> {
    pub fn map<Other>(self, change: impl Fn(Item) -> Other) -> Part<Other> {
        Part { rows: self.rows.into_iter().map(|(place, item)| (place, change(item))).collect(), next: self.next }
    }

    /// For items in no order and of one size, of which the last may be one too many.
    pub fn of(items: Vec<Item>, item_bytes: usize, limit_bytes: usize) -> Self {
        let rows = items.into_iter().map(|item| (Place { rank: Vec::new(), bytes: item_bytes }, item)).collect();
        let mut part = Self { rows, next: None };
        part.cut_to(limit_bytes);
        part
    }

    pub fn into_items(self) -> Vec<Item> {
        self.rows.into_iter().map(|row| row.1).collect()
    }

    fn bytes(&self) -> usize {
        self.rows.iter().map(|row| row.0.bytes).sum()
    }

    fn cut_to(&mut self, limit_bytes: usize) {
        let mut bytes = 0;
        let fitting = self.rows.iter().take_while(|row| {
            bytes += row.0.bytes;
            bytes <= limit_bytes
        });
        self.cut_at(fitting.count());
    }

    fn cut_at(&mut self, rows: usize) {
        self.next = self.rows.drain(rows..).next().map(|row| row.0).or(self.next.take());
    }
}

/// Makes one node's `Part` from its items, which may come in any order.
pub struct Chooser<'a, Item> {
    wanted: &'a Wanted,
    limit_bytes: usize,
    part: Part<Item>,
}

impl<'a, Item: Listed> Chooser<'a, Item> {
    pub fn new(wanted: &'a Wanted, limit_bytes: usize) -> Self {
        Self { wanted, limit_bytes, part: Part::default() }
    }

    pub fn offer(&mut self, items: Vec<Item>) -> Result<()> {
        let wanted = self.wanted;
        let holds = values_of(&wanted.condition, &items)?;
        let items =
            Vec::from_iter(items.into_iter().zip(holds).filter(|it| it.1 == Value::Boolean(true)).map(|it| it.0));
        let keys = wanted.order.iter().map(|key| values_of(&key.expr, &items)).collect::<Result<Vec<_>>>()?;
        for (at, item) in items.into_iter().enumerate() {
            let rank = Vec::from_iter(keys.iter().map(|values| values[at].clone()));
            let place = Place { bytes: item.bytes() + model::encoded_len(&rank), rank };
            if self.part.next.as_ref().is_none_or(|next| wanted.compare(&place, next).is_lt()) {
                self.part.rows.push((place, item));
            }
        }
        self.part.rows.sort_by(|one, other| wanted.compare(&one.0, &other.0));
        if let Some(count) = wanted.count.filter(|&count| count <= self.part.rows.len()) {
            self.part.rows.truncate(count);
            self.part.next = None;
        }
        self.part.cut_to(self.limit_bytes);
        Ok(())
    }

    /// Whether no further item can change the part.
    pub fn is_done(&self) -> bool {
        self.wanted.order.is_empty() && (self.part.next.is_some() || self.wanted.count == Some(self.part.rows.len()))
    }

    pub fn finish(self) -> Part<Item> {
        self.part
    }
}

fn values_of(expr: &Expr, items: &[impl Listed]) -> Result<Vec<Value>> {
    if let Expr::Literal(value, _) = expr {
        return Ok(vec![value.clone(); items.len()]);
    }
    let (columns, rows) = (expr.columns(), Vec::from_iter(items.iter().map(Listed::row)));
    let arrays = columns.iter().map(|it| Value::to_array(it.ty, rows.iter().map(|row| &row[it.id.0 as usize])));
    let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
    let batch =
        RecordBatch::try_new_with_options(schema_of(columns.iter().map(|it| it.ty)), arrays.collect(), &options)?;
    let values = Compiled::new(expr, &columns)?.evaluate(&batch)?;
    Ok((0..rows.len()).map(|row| Value::from_array(&values, row)).collect())
}

#[cfg(test)]
mod tests {
    use model::{Column, ColumnId, Comparison, Type};
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    /// A value, and the room that it takes.
    impl Listed for (i64, usize) {
        fn row(&self) -> Vec<Value> {
            vec![Value::Int(self.0)]
        }

        fn bytes(&self) -> usize {
            self.1
        }
    }

    #[tokio::test]
    async fn a_reading_is_whole_or_fails_and_fails_only_near_its_limit() {
        const LIMIT_BYTES: usize = 20_000;
        let value = Expr::from(Column { id: ColumnId(0), ty: Type::BigInt });
        let mut outcomes = [0; 2];
        for seed in 0..300 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut items = || {
                let count = [0, 3, 40, 300][random.random_range(0..4)];
                Vec::from_iter((0..count).map(|_| (random.random_range(0..500i64), random.random_range(50..300usize))))
            };
            let held = [(); 6].map(|()| items());
            let (below, count) =
                (random.random_range(0..500), random.random_bool(0.5).then(|| random.random_range(1..200)));
            let wanted = Wanted {
                condition: value.clone().compare(Comparison::Less, Expr::Literal(Value::Int(below), Type::BigInt)),
                order: Vec::from_iter(count.map(|_| OrderKey {
                    expr: value.clone(),
                    descending: true,
                    nulls_first: true,
                })),
                count,
            };
            let ask = |node: NodeId, limit_bytes| {
                let mut chooser = Chooser::new(&wanted, limit_bytes);
                held[node.0 as usize].chunks(16).for_each(|items| chooser.offer(items.to_vec()).unwrap());
                std::future::ready(Ok(Some(chooser.finish())))
            };
            let found = wanted.gather(("view", &Vec::from_iter((0..6).map(NodeId))), LIMIT_BYTES, ask).await;

            let mut expected = Vec::from_iter(held.concat().into_iter().filter(|item| item.0 < below));
            expected.sort_by(|one, other| other.cmp(one));
            expected.truncate(count.unwrap_or(usize::MAX));
            outcomes[usize::from(found.is_ok())] += 1;
            match found {
                Ok(mut found) => {
                    found.sort_by(|one, other| other.cmp(one));
                    assert!(found.iter().map(|it| it.0).eq(expected.iter().map(|it| it.0)), "seed {seed}");
                }
                Err(_) => assert!(expected.iter().map(|it| it.1).sum::<usize>() > LIMIT_BYTES * 3 / 4, "seed {seed}"),
            }
        }
        assert!(outcomes.iter().all(|&count| count > 50), "{outcomes:?}");
    }
}
