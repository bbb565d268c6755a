//! What a finished build side can tell the scan under the probe side.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
};

use arrow::{
    array::{Array, ArrayRef, RecordBatch},
    buffer::BooleanBuffer,
    compute::concat,
};
use model::{
    Column, Comparison, Expr, Function, Type, Value,
    form::{as_dictionary, flatten},
};

use super::{codes::KeyRanges, shape::Shape, table::Table};
use crate::batch::canonical_arrays;

/// A longer list costs the scan more than it would cost the join to refuse the rows.
const MOST_LISTED_KEYS: usize = 64;

/// Of the lists of all keys together. Each worker's scan makes several copies of them, which nobody reserves.
const MOST_LISTED_BYTES: usize = 64 << 10;

/// A build side of up to this many rows hands its keys over, for a scan to look them up. They may take this much together.
const MOST_LOOKED_UP_KEYS: usize = 32 << 10;
const MOST_LOOKED_UP_BYTES: usize = 512 << 10;

/// Conditions that every probe row of any use meets. A scan below may prune and filter by them, or ignore them.
#[derive(Clone, Default)]
pub struct ProbeFilter {
    conditions: Arc<OnceLock<Vec<Expr>>>,
    runtime_filter: Arc<OnceLock<(Vec<Column>, RuntimeFilter)>>,
    keys: Arc<OnceLock<Vec<Keys>>>,
    /// For each key column that can still be told here: a column that hashes as it does. None at the join itself.
    stand_ins: Option<Vec<(Column, Column)>>,
    prefers_keys: bool,
    /// If the probe side has no use for more keys than these.
    most_keys: Option<usize>,
}

/// Values that a column must hash as. They may be of a wider type than the column.
#[derive(Clone)]
pub struct Keys {
    pub column: Column,
    pub ty: Type,
    pub values: ArrayRef,
}

/// From the key columns of some probe rows to a bit for each, which is set if it may have a match.
pub type RuntimeFilter = Arc<dyn Fn(&[ArrayRef]) -> BooleanBuffer + Send + Sync>;

impl ProbeFilter {
    /// For a join whose probe side has these key columns.
    pub fn on(key: impl IntoIterator<Item = Column>) -> Self {
        Self { stand_ins: Some(key.into_iter().map(|column| (column, column)).collect()), ..Self::default() }
    }

    /// For a probe side with so few rows that compiling conditions would cost more than they save. It then gets none, if
    /// it gets the keys.
    pub fn preferring_keys(self, prefers_keys: bool) -> Self {
        Self { prefers_keys, ..self }
    }

    /// For a probe side that would ignore more keys. Those are then not copied for it.
    pub fn with_most_keys(self, most_keys: Option<usize>) -> Self {
        Self { most_keys, ..self }
    }

    /// That of a join on another node, which has sent its `keys`.
    pub fn of_keys(keys: Keys) -> Self {
        let filter = Self::on([keys.column]);
        Self { keys: Arc::new(vec![keys].into()), prefers_keys: true, ..filter }
    }

    /// The same filter below an operator. `source` gives the column of its input that hashes as one that it delivers.
    pub fn below(&self, source: impl Fn(Column) -> Option<Column>) -> Option<Self> {
        let stand_ins = self.stand_ins.iter().flatten().filter_map(|&(key, above)| Some((key, source(above)?)));
        let stand_ins = Some(Vec::from_iter(stand_ins)).filter(|stand_ins| !stand_ins.is_empty())?;
        Some(Self { stand_ins: Some(stand_ins), ..self.clone() })
    }

    /// Some columns, each with its value in every row of the build side. A probe row is of use only if it hashes as one of
    /// those rows does in all of them. There are none in the cases that have no conditions, nor if the build side is large.
    pub fn keys(&self) -> Vec<Keys> {
        let keys = self.keys.get().into_iter().flatten();
        keys.filter_map(|keys| Some(Keys { column: self.stand_in(keys.column)?, ..keys.clone() })).collect()
    }

    /// Whether a scan that gets no runtime filter should drop rows by the keys instead.
    pub fn prefers_keys(&self) -> bool {
        self.prefers_keys
    }

    fn has_only_keys(&self) -> bool {
        let are_few = |keys: &Keys| keys.values.len() <= MOST_LISTED_KEYS;
        self.prefers_keys && self.keys.get().and_then(|keys| keys.first()).is_some_and(are_few)
    }

    fn stand_in(&self, key: Column) -> Option<Column> {
        self.stand_ins.as_ref().map_or(Some(key), |all| all.iter().find(|it| it.0 == key).map(|it| it.1))
    }

    /// The columns that have the very values of `keys` here, be it under other names.
    fn copies_of(&self, keys: &[Column]) -> Option<Vec<Column>> {
        keys.iter().map(|&key| self.stand_in(key).filter(|copy| copy.ty == key.ty)).collect()
    }

    /// Each reads one column of the probe side. There are none until the build side has been read, and none for a join
    /// that delivers probe rows without a match.
    pub fn conditions(&self) -> Vec<Expr> {
        let renamed = |condition: &Expr| {
            let [copy] = self.copies_of(&condition.columns())?[..] else { return None };
            Some(condition.replace(&mut |part| matches!(part, Expr::Column(_)).then(|| copy.into())))
        };
        self.conditions.get().into_iter().flatten().filter_map(renamed).collect()
    }

    /// The probe side's key columns, and a cheap test that few rows without a match pass. There is none in the cases
    /// that have no conditions, nor if the build side has spilled.
    pub fn runtime_filter(&self) -> Option<(Vec<Column>, RuntimeFilter)> {
        let (key, filter) = self.runtime_filter.get()?;
        Some((self.copies_of(key)?, filter.clone()))
    }

    /// `table` has all of the build side. The runtime filter does not keep it alive.
    pub(super) fn publish_runtime_filter(&self, shape: &Shape, table: &Arc<Table>) {
        if shape.probe.role.delivers_unmatched() || shape.probe.keys.is_empty() || self.has_only_keys() {
            return;
        }
        let (columns, table) = (shape.probe.keys.iter().map(|&at| shape.probe.columns[at]), Arc::downgrade(table));
        let runtime_filter = move |keys: &[ArrayRef]| match table.upgrade() {
            // Each entry of a dictionary is tested once. A NULL passes, and is left to the join.
            Some(table)
                if let [key] = keys
                    && let Some((codes, entries)) =
                        as_dictionary(key).filter(|it| (1..it.0.len()).contains(&it.1.len())) =>
            {
                let passed = model::take_bits(&table.possible_matches(&canonical_arrays([entries])), codes.values());
                codes.nulls().map_or(passed.clone(), |valid| &passed | &!valid.inner())
            }
            Some(table) => table.possible_matches(&canonical_arrays(keys)),
            None => BooleanBuffer::new_set(keys[0].len()),
        };
        self.runtime_filter.get_or_init(|| (columns.collect(), Arc::new(runtime_filter)));
    }

    /// `batches` are all of the build side, if that is in memory.
    pub(super) fn publish(&self, shape: &Shape, ranges: &KeyRanges, batches: Option<&Vec<RecordBatch>>) {
        if shape.probe.role.delivers_unmatched() {
            return;
        }
        self.keys.get_or_init(|| batches.map(|batches| keys_of(shape, batches, self.most_keys)).unwrap_or_default());
        if self.has_only_keys() {
            return;
        }
        let few =
            batches.filter(|batches| batches.iter().map(RecordBatch::num_rows).sum::<usize>() <= MOST_LISTED_KEYS);
        let (mut conditions, mut left_bytes) = (Vec::new(), MOST_LISTED_BYTES);
        for key in (0..shape.nulls_match.len()).filter(|&key| !shape.nulls_match[key]) {
            let column = shape.probe.columns[shape.probe.keys[key]];
            let literal = |value| Expr::Literal(value, column.ty);
            if let Some((least, greatest)) = ranges.bounds[key].filter(|_| column.ty != Type::Boolean) {
                conditions.push(Expr::from(column).compare(Comparison::GreaterOrEqual, literal(Value::Int(least))));
                conditions.push(Expr::from(column).compare(Comparison::LessOrEqual, literal(Value::Int(greatest))));
            }
            let arrays = few.into_iter().flatten().map(|batch| batch.column(shape.build.keys[key]));
            let bytes = arrays.clone().map(|array| expression::values_bytes(array) + array.len() * size_of::<Expr>());
            let Some(left) = left_bytes.checked_sub(bytes.sum()) else { continue };
            left_bytes = left;
            let mut values: BTreeSet<_> =
                arrays.flat_map(|array| (0..array.len()).map(|row| Value::from_array(array, row))).collect();
            values.remove(&Value::Null);
            if !values.is_empty() {
                let args: Vec<_> = [column.into()].into_iter().chain(values.into_iter().map(literal)).collect();
                conditions.push(Expr::call(Function::In, args, Type::Boolean));
            }
        }
        self.conditions.get_or_init(|| conditions);
    }
}

fn keys_of(shape: &Shape, batches: &[RecordBatch], most_keys: Option<usize>) -> Vec<Keys> {
    let is_small = batches.iter().map(RecordBatch::num_rows).sum::<usize>() <= most_keys.unwrap_or(MOST_LOOKED_UP_KEYS);
    let mut left_bytes = MOST_LOOKED_UP_BYTES;
    let values = |key: usize| {
        let mut arrays = Vec::new();
        for batch in batches {
            arrays.push(flatten(batch.column(shape.build.keys[key])));
            left_bytes = left_bytes.checked_sub(arrays.last()?.to_data().get_slice_memory_size().ok()?)?;
        }
        let values = concat(&Vec::from_iter(arrays.iter().map(AsRef::as_ref))).ok()?;
        let column = shape.probe.columns[shape.probe.keys[key]];
        Some(Keys { column, ty: column.ty, values })
    };
    (0..shape.nulls_match.len()).filter(|&key| is_small && !shape.nulls_match[key]).filter_map(values).collect()
}
