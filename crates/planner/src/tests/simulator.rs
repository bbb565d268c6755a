//! Runs a query as it is written, and a stage as its nodes would, both row by row in the plainest way.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use arrow::array::{RecordBatch, RecordBatchOptions};
use expression::Compiled;
use itertools::Itertools;
use model::{
    Aggregate, AggregateCall, Assignment, Column, ColumnId, Comparison, Distribution, ExchangeId, Expr, HeldId, NodeId,
    ShardId, SortKey, SplitId, Table, TableId, Type, Value,
    hash::{key_hashes, range_of},
    logical::{Bound, JoinKind, Logical, Window, WindowFunction},
    plan::{ChangedRows, Exchange, Hot, Operator, Plan, Route, Source},
    schema_of,
};

pub type Row = Vec<Value>;

#[derive(Clone, Debug, Default)]
pub struct Rows {
    pub columns: Vec<Column>,
    pub rows: Vec<Row>,
}

pub struct Simulator {
    pub assignment: Arc<Assignment>,
    pub tables: HashMap<TableId, (Arc<Table>, Vec<Row>)>,
    /// The rows that tables had at an earlier version. All of their rows, then and now, end with their ids.
    pub earlier: HashMap<TableId, Vec<Row>>,
    pub held: HashMap<(HeldId, NodeId), Vec<Row>>,
    pub sent: HashMap<ExchangeId, Vec<(NodeId, Rows)>>,
}

impl Simulator {
    pub fn logical(&self, node: &Logical, shared: &[Rows]) -> Rows {
        let of = |input| self.logical(input, shared);
        match node {
            Logical::Scan { source: model::logical::Source::Table(table), columns, .. } => {
                pick(&self.tables[&table.id].1, columns)
            }
            Logical::Scan { source: model::logical::Source::Changes(table, changes), columns, .. } => {
                pick(&self.changes(table.id, changes.rows), columns)
            }
            Logical::Shared { index, columns } => {
                let (sources, columns): (Vec<_>, Vec<_>) = columns.iter().copied().unzip();
                Rows { columns, rows: shared[*index].project(&sources).rows }
            }
            Logical::Values { columns, rows } => Rows { columns: columns.clone(), rows: rows.clone() },
            Logical::Filter { input, condition } => of(input).filter(condition),
            Logical::Map { input, exprs } => of(input).map(exprs),
            Logical::Join { kind, left, right, on } => of(left).join(*kind, &of(right), on),
            Logical::Aggregate { input, keys, calls } => of(input).aggregate(keys, calls, false),
            Logical::Window { input, window } => of(input).window(window),
            Logical::Limit { input, order, offset, count } => of(input).sort(order).limit(*offset, *count),
            Logical::Union { inputs, columns } => {
                let rows = inputs.iter().flat_map(|(input, own)| of(input).project(own).rows).collect();
                Rows { columns: columns.clone(), rows }
            }
            Logical::Scan { .. } | Logical::Series(_) | Logical::Input { .. } | Logical::Unnest { .. } => {
                unimplemented!()
            }
        }
    }

    pub fn changes(&self, table: TableId, rows: ChangedRows) -> Vec<Row> {
        let (now, then) = (&self.tables[&table].1[..], &self.earlier[&table][..]);
        let (ours, theirs) = match rows {
            ChangedRows::Own(_) => unreachable!("no query here has a transaction"),
            ChangedRows::Added => (now, then),
            ChangedRows::Deleted => (then, now),
            ChangedRows::Earlier => (then, &[][..]),
        };
        ours.iter().filter(|row| !theirs.contains(row)).cloned().collect()
    }

    /// What `plan` delivers on `node`.
    pub fn plan(&mut self, plan: &Plan, node: NodeId) -> Rows {
        let literal = |rows| Rows { columns: plan.columns.clone(), rows };
        let mut input = |at: usize| self.plan(&plan.inputs[at], node);
        let rows = match &plan.operator {
            Operator::Scan(scan) => {
                let (table, rows) = &match scan.source {
                    Source::Table(table) | Source::Whole(table) => self.tables[&table].clone(),
                    Source::Changes(table, changes) => {
                        (self.tables[&table].0.clone(), self.changes(table, changes.rows))
                    }
                    Source::Files(_) | Source::Kept(_) => unimplemented!(),
                };
                let is_read = |(shard, owner)| {
                    matches!(scan.source, Source::Whole(_))
                        || owner == node && scan.splits.as_ref().is_none_or(|it| it.contains(&SplitId::from(shard)))
                };
                // A row that has no id of its own gets its position as one.
                let with_id = |(number, row): (i64, &Row)| [&row[..], &[Value::Int(0), Value::Int(number)]].concat();
                let rows = (0..).zip(rows).filter(|it| self.home(table, it.1).is_none_or(is_read));
                let rows = rows.map(with_id).collect_vec();
                pick(&rows, &scan.columns).filter(&scan.filter)
            }
            Operator::Held { id, positions } => {
                let columns = positions.iter().copied().zip(plan.columns.iter().copied()).collect_vec();
                pick(self.held.get(&(*id, node)).map_or(&[], |rows| rows), &columns)
            }
            Operator::Values(rows) => literal(rows.clone()),
            Operator::Exchange(exchange) => {
                let assignment = self.assignment.clone();
                if !self.sent.contains_key(&exchange.id) {
                    let senders = exchange.senders.resolve(&assignment).iter();
                    let rows = senders.map(|&sender| (sender, self.plan(&plan.inputs[0], sender))).collect();
                    self.sent.insert(exchange.id, rows);
                }
                let parts = self.sent[&exchange.id].iter().map(|it| self.received(exchange, it.0, &it.1, node));
                // No order survives an exchange.
                literal(parts.flat_map(|part| part.rows).rev().collect())
            }
            Operator::Fetch(fetch) => {
                let by_shard = Arc::new(self.assignment.with_a_node_for_each_shard());
                let real = std::mem::replace(&mut self.assignment, by_shard.clone());
                let is_read = |it: &&NodeId| fetch.splits.as_ref().is_none_or(|only| only.contains(&SplitId(it.0)));
                let shards = by_shard.owners().iter().filter(is_read);
                let rows = shards.flat_map(|&shard| self.plan(&plan.inputs[0], shard).rows).rev().collect();
                self.assignment = real;
                literal(rows)
            }
            Operator::Stamp(stamp) => input(0).map(&[(*stamp, Expr::Literal(Value::Int(node.0.into()), stamp.ty))]),
            Operator::Filter(condition) => input(0).filter(condition),
            Operator::Map(exprs) => input(0).map(exprs),
            Operator::Join(join) => {
                let keys = join.keys.iter().map(|key| {
                    let comparison = if key.nulls_match { Comparison::NotDistinct } else { Comparison::Equal };
                    Expr::from(key.left).compare(comparison, key.right.into())
                });
                let (mut sides, on) = ([input(0), input(1)], Expr::all(keys.chain([join.residual.clone()])));
                match copied_side(plan, join.kind) {
                    None => sides[0].join(join.kind, &sides[1], &on),
                    Some((at, exchange)) => {
                        let [copy, matched] =
                            [0, 1].map(|at| Column { id: ColumnId(u32::MAX - at), ty: Type::Boolean });
                        let is_copy = self.copies(exchange, &sides[at], node).into_iter().map(Value::Boolean).collect();
                        sides[at] = sides[at].clone().with(copy, is_copy);
                        sides[1 - at] = sides[1 - at].map(&[(matched, Expr::TRUE)]);
                        let all = sides[0].join(join.kind, &sides[1], &on);
                        all.keep(
                            all.project(&[copy, matched])
                                .rows
                                .iter()
                                .map(|it| *it != [Value::Boolean(true), Value::Null]),
                        )
                    }
                }
            }
            Operator::Aggregate(it) => input(0).aggregate(&it.keys, &it.calls, it.partial),
            Operator::TopOfEach(_) => input(0),
            Operator::FirstOfEach(top) => {
                let (sorted, mut seen) = (input(0).sort(&top.order), BTreeSet::new());
                sorted.keep(sorted.project(&top.partition).rows.into_iter().map(|key| seen.insert(key)))
            }
            Operator::Ranges(it) => {
                let keys = it.order.iter().map(|key| key.column).collect_vec();
                let (rows, bounds) = (input(0), input(1).project(&keys));
                let home = |key: &Row| {
                    let before = bounds.rows.iter().filter(|bound| bounds.compare(&it.order, bound, key).is_lt());
                    Value::Int(it.nodes[before.count().min(it.nodes.len() - 1)].0.into())
                };
                let homes = rows.project(&keys).rows.iter().map(home).collect();
                rows.with(it.output, homes)
            }
            // Each frame has one row.
            Operator::Pack => {
                let pack = |(number, row): (i64, Row)| {
                    vec![Value::Int(i64::from(node.0) << 31 | number), Value::Bytes(model::encode(&row).into())]
                };
                literal((0..).zip(input(0).rows).map(pack).collect())
            }
            Operator::Unpack => {
                let unpack = |row: &Row| match &row[0] {
                    Value::Bytes(frame) => model::decode(frame).unwrap(),
                    other => panic!("{other:?} is no frame"),
                };
                literal(input(0).rows.iter().map(unpack).collect())
            }
            Operator::Window(window) => input(0).window(window),
            Operator::Sort { order, count } => input(0).sort(order).limit(0, *count),
            Operator::Limit { offset, count } => input(0).limit(*offset, *count),
            Operator::Union => literal((0..plan.inputs.len()).flat_map(|at| input(at).rows).collect()),
            Operator::Series(_) | Operator::Input | Operator::Unnest(_) => unimplemented!(),
            Operator::ShardStamp(_) | Operator::Frames(_) => unimplemented!(),
        };
        rows.project(&plan.columns)
    }

    /// Those of a sender's rows that go to `node`.
    fn received(&self, exchange: &Exchange, sender: NodeId, rows: &Rows, node: NodeId) -> Rows {
        let receivers = exchange.receivers.resolve(&self.assignment);
        let key = match &exchange.route {
            Route::Gather | Route::Broadcast => return rows.clone(),
            Route::ToNode(stamp) | Route::ToRange(stamp) => {
                return rows.keep(rows.project(&[*stamp]).rows.iter().map(|row| row[0] == Value::Int(node.0.into())));
            }
            Route::ToShards(key) | Route::Spread(key) => key,
        };
        let stays_on =
            if receivers.contains(&sender) { sender } else { receivers[sender.0 as usize % receivers.len()] };
        let mut seen = BTreeSet::new();
        let goes_here = |(hash, key): (u64, Row)| match &exchange.exceptions.hot {
            _ if exchange.exceptions.nulls_stay && key.contains(&Value::Null) => stays_on == node,
            Hot::Stay(hot) if hot.contains(&hash) && !seen.insert(key) => stays_on == node,
            Hot::Copied(hot) if hot.contains(&hash) => true,
            _ => receivers.binary_search(&self.receiver(exchange, hash)).is_ok_and(|home| {
                receivers[exchange.exceptions.hop.next_node(sender.0 as usize, home, receivers.len())] == node
            }),
        };
        rows.keep(rows.hashes(key).zip(rows.project(key).rows).map(goes_here))
    }

    fn receiver(&self, exchange: &Exchange, hash: u64) -> NodeId {
        let receivers = exchange.receivers.resolve(&self.assignment);
        match exchange.route {
            Route::Spread(_) => receivers[range_of(hash, receivers.len())],
            _ => self.assignment.shards()[self.assignment.position_of(hash)].1,
        }
    }

    /// For each row that `node` has received, whether it is there only as a copy.
    fn copies(&self, exchange: &Exchange, rows: &Rows, node: NodeId) -> Vec<bool> {
        let (Route::ToShards(key) | Route::Spread(key)) = &exchange.route else { panic!("only shuffles copy") };
        let has_stayed = |key: Row| exchange.exceptions.nulls_stay && key.contains(&Value::Null);
        let keys = rows.hashes(key).zip(rows.project(key).rows);
        keys.map(|(hash, key)| self.receiver(exchange, hash) != node && !has_stayed(key)).collect()
    }

    /// The shard of a row of a table, and its owner.
    pub fn home(&self, table: &Table, row: &Row) -> Option<(ShardId, NodeId)> {
        let Distribution::Hashed(key) = &table.distribution else { return None };
        let arrays = key.iter().map(|&at| Value::to_array(table.columns[at].ty, [&row[at]])).collect_vec();
        Some(self.assignment.shards()[self.assignment.position_of(key_hashes(&arrays, 1)[0])])
    }
}

/// The input of an outer join that is both preserved and copied, and its exchange.
pub fn copied_side(join: &Plan, kind: JoinKind) -> Option<(usize, &Exchange)> {
    let is_preserved = |at| kind == JoinKind::Full || kind == JoinKind::Left && at == 0;
    join.inputs.iter().enumerate().find_map(|(at, input)| match &input.operator {
        Operator::Exchange(it) if is_preserved(at) && matches!(it.exceptions.hot, Hot::Copied(_)) => Some((at, it)),
        _ => None,
    })
}

fn pick(rows: &[Row], columns: &[(usize, Column)]) -> Rows {
    let rows = rows.iter().map(|row| columns.iter().map(|it| row[it.0].clone()).collect()).collect();
    Rows { columns: columns.iter().map(|it| it.1).collect(), rows }
}

impl Rows {
    fn position(&self, column: Column) -> usize {
        self.columns.iter().position(|&it| it == column).unwrap()
    }

    pub fn project(&self, columns: &[Column]) -> Self {
        pick(&self.rows, &columns.iter().map(|&column| (self.position(column), column)).collect_vec())
    }

    fn batch(&self) -> RecordBatch {
        let array = |(at, column): (usize, &Column)| Value::to_array(column.ty, self.rows.iter().map(|row| &row[at]));
        let options = RecordBatchOptions::new().with_row_count(Some(self.rows.len()));
        let schema = schema_of(self.columns.iter().map(|column| column.ty));
        RecordBatch::try_new_with_options(schema, self.columns.iter().enumerate().map(array).collect(), &options)
            .unwrap()
    }

    fn hashes(&self, key: &[Column]) -> impl Iterator<Item = u64> {
        key_hashes(self.project(key).batch().columns(), self.rows.len()).into_iter()
    }

    fn evaluate(&self, expr: &Expr) -> Vec<Value> {
        let array = Compiled::new(expr, &self.columns).unwrap().evaluate(&self.batch()).unwrap();
        (0..self.rows.len()).map(|row| Value::from_array(&array, row)).collect()
    }

    fn keep(&self, kept: impl Iterator<Item = bool>) -> Self {
        let rows = self.rows.iter().zip(kept).filter(|it| it.1).map(|it| it.0.clone()).collect();
        Self { columns: self.columns.clone(), rows }
    }

    fn filter(&self, condition: &Expr) -> Self {
        self.keep(self.evaluate(condition).into_iter().map(|value| value == Value::Boolean(true)))
    }

    fn with(mut self, column: Column, values: Vec<Value>) -> Self {
        self.columns.push(column);
        self.rows.iter_mut().zip(values).for_each(|(row, value)| row.push(value));
        self
    }

    fn map(&self, exprs: &[(Column, Expr)]) -> Self {
        exprs.iter().fold(self.clone(), |rows, (column, expr)| rows.with(*column, self.evaluate(expr)))
    }

    fn join(&self, kind: JoinKind, right: &Self, on: &Expr) -> Self {
        let pairs = self.rows.iter().cartesian_product(&right.rows).map(|(a, b)| [&a[..], b].concat());
        let pairs = Self { columns: [&self.columns[..], &right.columns].concat(), rows: pairs.collect() };
        let matches = pairs.evaluate(on).into_iter().map(|value| value == Value::Boolean(true)).collect_vec();
        let (lefts, rights) = (self.rows.len(), right.rows.len());
        let left_found = (0..lefts).map(|a| (0..rights).any(|b| matches[a * rights + b]));
        let right_found = (0..rights).map(|b| (0..lefts).any(|a| matches[a * rights + b]));
        let mut joined = match kind {
            JoinKind::Semi => return self.keep(left_found),
            JoinKind::Anti => return self.keep(left_found.map(|found| !found)),
            JoinKind::Mark(mark) => return self.clone().with(mark, left_found.map(Value::Boolean).collect()),
            _ => pairs.keep(matches.iter().copied()),
        };
        let nulls = |side: &Self| vec![Value::Null; side.columns.len()];
        if kind != JoinKind::Inner {
            joined.rows.extend(
                self.keep(left_found.map(|found| !found)).rows.into_iter().map(|row| [row, nulls(right)].concat()),
            );
        }
        if kind == JoinKind::Full {
            joined.rows.extend(
                right.keep(right_found.map(|found| !found)).rows.into_iter().map(|row| [nulls(self), row].concat()),
            );
        }
        joined
    }

    fn groups(&self, keys: &[Column]) -> BTreeMap<Row, Vec<&Row>> {
        self.project(keys).rows.into_iter().zip(&self.rows).into_group_map().into_iter().collect()
    }

    fn fold(&self, function: Aggregate, args: &[Column], rows: &[&Row]) -> Value {
        let Some(at) = args.first().map(|&arg| self.position(arg)) else { return Value::Int(rows.len() as i64) };
        let values = rows.iter().filter_map(|row| if let Value::Int(value) = row[at] { Some(value) } else { None });
        let result = match function {
            Aggregate::Count => Some(values.count() as i64),
            Aggregate::SumCounts => Some(values.sum()),
            Aggregate::Sum => values.sum1(),
            Aggregate::Min => values.min(),
            Aggregate::Max => values.max(),
            _ => unimplemented!(),
        };
        result.map_or(Value::Null, Value::Int)
    }

    fn aggregate(&self, keys: &[Column], calls: &[AggregateCall], partial: bool) -> Self {
        let mut groups = self.groups(keys);
        if keys.is_empty() && !partial {
            groups.entry(vec![]).or_default();
        }
        let row = |(key, rows): (Row, Vec<&Row>)| {
            key.into_iter().chain(calls.iter().map(|call| self.fold(call.function, &call.args, &rows))).collect()
        };
        let columns = keys.iter().copied().chain(calls.iter().map(|call| call.output)).collect();
        Self { columns, rows: groups.into_iter().map(row).collect() }
    }

    /// Only row numbers, and aggregates over frames of rows that start with their partition.
    fn window(&self, window: &Window) -> Self {
        let sorted = self.clone().sort(&window.order);
        let (groups, keys) = (sorted.groups(&window.partition), sorted.project(&window.partition).rows);
        let place = |at: usize| keys[..at].iter().filter(|key| **key == keys[at]).count() as i64;
        window.calls.iter().fold(sorted.clone(), |rows, call| {
            let result = |at: usize| match (call.function, call.frame.end, &groups[&keys[at]]) {
                (WindowFunction::RowNumber, ..) => Value::Int(place(at) + 1),
                (WindowFunction::Aggregate(function), Bound::Unbounded, all) => sorted.fold(function, &call.args, all),
                (WindowFunction::Aggregate(function), Bound::Rows(last), all) => {
                    sorted.fold(function, &call.args, &all[..(place(at) + last + 1) as usize])
                }
                _ => unimplemented!(),
            };
            rows.with(call.output, (0..keys.len()).map(result).collect())
        })
    }

    pub fn sort(mut self, order: &[SortKey]) -> Self {
        let mut rows = std::mem::take(&mut self.rows);
        rows.sort_by(|a, b| self.compare(order, a, b));
        Self { rows, ..self }
    }

    fn compare(&self, order: &[SortKey], a: &Row, b: &Row) -> Ordering {
        let compare = |key: &SortKey| {
            let [a, b] = [a, b].map(|row| &row[self.position(key.column)]);
            let is_reversed = if *a == Value::Null || *b == Value::Null { !key.nulls_first } else { key.descending };
            if is_reversed { b.cmp(a) } else { a.cmp(b) }
        };
        order.iter().map(compare).find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
    }

    fn limit(self, offset: u64, count: Option<u64>) -> Self {
        let rows = self.rows.into_iter().skip(offset as usize).take(count.map_or(usize::MAX, |count| count as usize));
        Self { columns: self.columns, rows: rows.collect() }
    }
}
