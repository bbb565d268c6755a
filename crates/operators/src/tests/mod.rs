//! Every operator against a naive reference, on random rows: with ample memory, little and none, on one worker
//! and several.

mod aggregate;
mod forms;
mod join;
mod memory_held;
mod search;
mod small;
mod speed;
mod window;

use std::cmp::Ordering;

use arrow::array::RecordBatch;
use expression::Long;
use futures::{StreamExt, TryStreamExt, stream};
use memory::Governor;
use model::{
    Batches, Column, ColumnId, Float, Result, SortKey, Type, Value,
    form::{Form, flatten_stream, map_columns},
    plan::{Operator, Plan},
};
use rand::prelude::*;

use crate::{
    ProbeFilter,
    batch::{new_batch, position, schema_for},
    limits::Limits,
};

type Row = Vec<Value>;

const TYPES: [Type; 14] = [
    Type::Boolean,
    Type::SmallInt,
    Type::Integer,
    Type::BigInt,
    Type::numeric(38, 2),
    Type::Real,
    Type::Double,
    Type::Text,
    Type::Bytea,
    Type::Date,
    Type::TimestampTz,
    Type::Interval,
    Type::Uuid,
    Type::LongNumeric,
];

#[derive(Clone)]
struct Relation {
    columns: Vec<Column>,
    rows: Vec<Row>,
}

/// One random test case.
struct Case {
    rng: StdRng,
    next_id: u32,
}

impl Case {
    fn new(seed: u64) -> Self {
        Self { rng: StdRng::seed_from_u64(seed), next_id: 0 }
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.rng).unwrap().clone()
    }

    fn column(&mut self, ty: Type) -> Column {
        self.next_id += 1;
        Column { id: ColumnId(self.next_id), ty }
    }

    fn types(&mut self, most: usize) -> Vec<Type> {
        (0..self.rng.random_range(0..=most)).map(|_| self.pick(&TYPES)).collect()
    }

    fn order(&mut self, columns: &[Column]) -> Vec<SortKey> {
        let key = |&column| SortKey { column, descending: self.rng.random(), nulls_first: self.rng.random() };
        columns.iter().map(key).collect()
    }

    /// Any choice of `columns`, with repeats, perhaps none.
    fn some_of(&mut self, columns: &[Column]) -> Vec<Column> {
        match self.rng.random_bool(0.7) || columns.is_empty() {
            true => columns.to_vec(),
            false => (0..self.rng.random_range(0..4)).map(|_| self.pick(columns)).collect(),
        }
    }

    fn relation(&mut self, types: &[Type], most_rows: usize) -> Relation {
        let count = self.pick(&[0, 1, 7, most_rows / 4, most_rows, most_rows, most_rows]);
        let mut rows = vec![Vec::new(); count];
        for &ty in types {
            let (values, null_odds, hot_odds) =
                (self.pick(&[2, 9, 300]), self.pick(&[0.0, 0.1]), self.pick(&[0.0, 0.6]));
            let stride = self.pick(&[1, 1, 1, 1 << 20, 1 << 62]);
            for row in &mut rows {
                let number = if self.rng.random_bool(hot_odds) { 0 } else { self.rng.random_range(-1..values) };
                row.push(if self.rng.random_bool(null_odds) { Value::Null } else { self.value(ty, number, stride) });
            }
        }
        Relation { columns: types.iter().map(|&ty| self.column(ty)).collect(), rows }
    }

    /// Equal numbers give equal values, though not always the same bits.
    fn value(&mut self, ty: Type, number: i64, stride: i64) -> Value {
        let sign = self.pick(&[1.0, -1.0]);
        let text =
            || format!("{}{}", "\0é".repeat(number as usize % 7), "x".repeat(number.unsigned_abs() as usize / 7));
        match ty {
            Type::Boolean => Value::Boolean(number % 2 == 0),
            Type::SmallInt => Value::Int(number),
            Type::Integer | Type::Date => Value::Int(number * stride.min(1 << 20)),
            Type::Numeric(_) => Value::Numeric(i128::from(number) * i128::from(stride) * 4),
            Type::Real | Type::Double => Value::Float(Float(match number {
                0 => 0.0_f64.copysign(sign),
                7 => f64::NAN.copysign(sign),
                _ => number as f64 / 2.0,
            })),
            // Some are too long for the words of a key.
            Type::LongNumeric => {
                let (zeros, size) = (self.pick(&[0, 1, 4]), if number % 3 == 0 { 10_i128.pow(27) + 1 } else { 5 });
                Long::new(i128::from(number) * size * 10_i128.pow(zeros), 1 + zeros as usize).to_value().unwrap()
            }
            Type::Text => Value::Text(text()),
            Type::Bytea => Value::Bytes(text().into()),
            Type::Uuid => Value::Bytes((i128::from(number) * i128::from(stride)).to_be_bytes().into()),
            Type::Interval => {
                let months = self.pick(&[0, 1]);
                Value::Interval { months, days: number as i32 - 30 * months, nanos: 0 }
            }
            _ => Value::Int(number.wrapping_mul(stride)),
        }
    }

    /// Slices of any size and in all forms, dealt out at random.
    fn streams(&mut self, relation: &Relation, count: usize) -> Vec<Batches> {
        let (all, mut start) = (relation.batch(), 0);
        let mut streams = vec![Vec::new(); count];
        // Slices of these share their dictionaries.
        let wholes =
            [0, 1].map(|_| map_columns(&all, |array| self.pick(&[Form::Dictionary, Form::Narrow]).example(array)));
        let sharing_odds = self.pick(&[0.0, 0.9]);
        while start < all.num_rows() {
            let rows = self.pick(&[0, 1, 3, 20, 20, 90]).min(all.num_rows() - start);
            let mut forms = Form::ALL.iter().cycle().skip(start % Form::ALL.len());
            let batch = match self.rng.random_bool(sharing_odds) {
                true => wholes[start / 150 % 2].slice(start, rows),
                false => map_columns(&all.slice(start, rows), |array| forms.next().unwrap().example(array)),
            };
            streams[self.rng.random_range(0..count)].push(Ok(batch));
            start += rows;
        }
        streams.into_iter().map(|batches| stream::iter(batches).boxed()).collect()
    }

    /// Runs the operator under every setting, and passes each result to `check`.
    fn run(&mut self, plan: &Plan, inputs: &[&Relation], worker_counts: &[usize], check: impl Fn(Result<Vec<Row>>)) {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(3).build().unwrap();
        for (pool_bytes, &workers) in
            [1 << 30, 40_000, 0].into_iter().flat_map(|pool| worker_counts.iter().map(move |n| (pool, n)))
        {
            let governor = Governor::new(pool_bytes, std::env::temp_dir()).unwrap();
            let (batch_rows, batch_bytes) = (self.pick(&[5, 16, 200]), self.pick(&[600, 1 << 20]));
            let gathered_bytes = self.pick(&[0, 5000, 2 << 20]);
            let limits = Limits {
                account: governor.account(),
                workers,
                batch_rows,
                batch_bytes,
                gathered_bytes,
                floor_bytes: 3000,
            };
            let inputs = inputs.iter().map(|input| self.streams(input, workers)).collect();
            let outputs = start(plan, inputs, &limits);
            let batches: Result<Vec<_>> = runtime.block_on(flatten_stream(crate::merge(outputs)).try_collect());
            let succeeded = batches.is_ok();
            check(batches.map(|batches| {
                assert!(batches.iter().all(|batch| batch.schema() == schema_for(&plan.columns)));
                batches.iter().flat_map(rows_of).collect()
            }));
            if succeeded {
                assert_eq!((governor.used_bytes(), governor.spill_bytes()), (0, 0));
            }
        }
    }

    /// The operator must deliver some choice of the columns of `expected`, in any order of rows.
    fn expect(&mut self, operator: Operator, inputs: &[&Relation], expected: &Relation) {
        let plan = plan(operator, inputs.iter().map(|input| &input.columns[..]), &self.some_of(&expected.columns));
        let expected = sorted(expected.project(&plan.columns));
        self.run(&plan, inputs, &[1, 3], |rows| assert_same(&sorted(rows.unwrap()), &expected, &plan));
    }
}

impl Relation {
    fn batch(&self) -> RecordBatch {
        let array = |(at, column): (usize, &Column)| Value::to_array(column.ty, self.rows.iter().map(|row| &row[at]));
        let arrays = self.columns.iter().enumerate().map(array).collect();
        new_batch(&schema_for(&self.columns), arrays, self.rows.len()).unwrap()
    }

    fn at(&self, column: Column) -> usize {
        position(&self.columns, column).unwrap()
    }

    fn project(&self, columns: &[Column]) -> Vec<Row> {
        self.rows.iter().map(|row| columns.iter().map(|&column| normal(&row[self.at(column)])).collect()).collect()
    }

    fn compare(&self, order: &[SortKey], a: &Row, b: &Row) -> Ordering {
        let by = |key: &SortKey| compare(key, &a[self.at(key.column)], &b[self.at(key.column)]);
        order.iter().map(by).find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
    }

    /// Adds a column that tells all rows apart.
    fn number_rows(&mut self, case: &mut Case) -> Column {
        self.rows.iter_mut().zip(0..).for_each(|(row, number)| row.push(Value::Int(number)));
        self.columns.push(case.column(Type::Integer));
        self.columns[self.columns.len() - 1]
    }
}

fn compare(key: &SortKey, a: &Value, b: &Value) -> Ordering {
    match (*a == Value::Null, *b == Value::Null) {
        (false, false) if key.descending => normal(b).cmp(&normal(a)),
        (false, false) => normal(a).cmp(&normal(b)),
        (a_is_null, b_is_null) if key.nulls_first => b_is_null.cmp(&a_is_null),
        (a_is_null, b_is_null) => a_is_null.cmp(&b_is_null),
    }
}

/// Equal intervals, and equal numerics, become the same value.
fn normal(value: &Value) -> Value {
    match *value {
        Value::Interval { months, days, nanos } => Value::Interval { months: 0, days: days + 30 * months, nanos },
        Value::LongNumeric(ref bytes) => Value::LongNumeric(model::long_numeric::key(bytes).into()),
        _ => value.clone(),
    }
}

fn rows_of(batch: &RecordBatch) -> Vec<Row> {
    let row = |row| batch.columns().iter().map(|array| normal(&Value::from_array(array, row))).collect();
    (0..batch.num_rows()).map(row).collect()
}

fn sorted(mut rows: Vec<Row>) -> Vec<Row> {
    rows.sort();
    rows
}

fn assert_same(actual: &[Row], expected: &[Row], plan: &Plan) {
    let difference = actual.iter().zip(expected).find(|(actual, expected)| actual != expected);
    assert_eq!((actual.len(), difference), (expected.len(), None), "{plan:?}");
}

/// The `inputs` are those of the lowest of a chain of operators.
fn start(plan: &Plan, mut inputs: Vec<Vec<Batches>>, limits: &Limits) -> Vec<Batches> {
    if let Some(below) = plan.inputs.first().filter(|below| below.operator != Operator::Input) {
        inputs = vec![start(below, inputs, limits)];
    }
    crate::run_within(plan, inputs, limits, ProbeFilter::default()).unwrap()
}

fn plan<'a>(operator: Operator, inputs: impl IntoIterator<Item = &'a [Column]>, columns: &[Column]) -> Plan {
    let input = |columns: &[Column]| Plan { operator: Operator::Input, inputs: Vec::new(), columns: columns.to_vec() };
    Plan { operator, inputs: inputs.into_iter().map(input).collect(), columns: columns.to_vec() }
}

/// A case is all made from its seed, so there is nothing to shrink.
fn cases(cases: u32) -> proptest::test_runner::Config {
    proptest::test_runner::Config { cases, max_shrink_iters: 0, failure_persistence: None, ..Default::default() }
}
