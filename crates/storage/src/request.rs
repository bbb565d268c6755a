use std::{
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use arrow::{array::ArrayRef, buffer::BooleanBuffer, datatypes::SchemaRef};
use expression::Compiled;
use model::{Column, Error, Expr, Result, Type, schema_of};

use crate::{
    index::Bounds,
    keys::{self, Keys},
    missing::MissingValues,
    prune::{Holds, Test},
};

/// A runtime filter that keeps more than one row in this many costs more than it saves, since its join tests the rows
/// again.
const USEFUL_ONE_IN: usize = 3;

/// After such a batch the filter is skipped for this many times the batch's rows. Then it is tried again, since later
/// rows may be different.
const BACKOFF_TIMES: usize = 32;

/// A join's condition that keeps more is skipped. Its figure then falls with each row group, until it is tried again.
const MOST_USEFUL_PERMILLE: usize = 875;
const FORGOTTEN_PERMILLE: usize = 2;

/// What a scan wants of every row group.
pub struct ScanRequest {
    /// The position in the table and the type of each column that is read. The rest refer to these by their index.
    pub(crate) columns: Vec<(usize, Type)>,
    pub(crate) conditions: Vec<Condition>,
    pub(crate) delivered: Vec<usize>,
    pub(crate) schema: SchemaRef,
    /// The shortest list comes first.
    pub(crate) keys: Vec<Keys>,
    /// Whether it may use and fill the caches of indexes and pages. Upkeep reads each file once, and must find its damage.
    pub(crate) may_look_up: bool,
    /// The position of the table's distribution key, if that is one column.
    distribution_key: Option<usize>,
    pub(crate) takes_any_form: bool,
    /// As `within` was given them.
    pub(crate) key_ranges: Option<Vec<(u64, u64)>>,
    pub(crate) missing: MissingValues,
}

/// Given the keys of some rows, which may have any form, it marks those that may be of use. A scan is free to deliver others too.
pub type RuntimeFilter = Arc<dyn Fn(&[ArrayRef]) -> BooleanBuffer + Send + Sync>;

pub(crate) struct Condition {
    pub check: Check,
    pub test: Test,
    /// If it says just that the number which is stored for its one input lies in this range.
    pub stored_range: Option<RangeInclusive<i64>>,
    pub inputs: Vec<usize>,
    pub schema: SchemaRef,
    /// It must run once for each row that the conditions before it kept, and for no other value.
    pub guarded: bool,
    pub reads_strings: bool,
    pub selectivity: Selectivity,
}

/// What a condition kept of the last rows that it saw.
#[derive(Default)]
pub(crate) struct Selectivity {
    kept_permille: AtomicUsize,
    /// A join above drops the same rows.
    is_optional: bool,
}

pub(crate) enum Check {
    Expr(Compiled),
    RuntimeFilter(RuntimeFilter, Backoff),
    Ids(Arc<crate::IdFilter>),
}

/// For how many more rows a runtime filter is skipped.
#[derive(Default)]
pub(crate) struct Backoff {
    left_rows: AtomicUsize,
    /// The rows that pass will cross the network, so it is never skipped.
    is_never: bool,
}

impl ScanRequest {
    /// `read` has the stored position of each column that is delivered or that the filter reads.
    /// If the filter may read the rows' ids, call `testing_each_id`. Each runtime filter comes with its key's columns.
    pub fn new(
        read: &[(usize, Column)],
        filter: &Expr,
        delivered: &[Column],
        runtime_filters: Vec<(Vec<Column>, RuntimeFilter)>,
    ) -> Result<Self> {
        Self::below_joins(read, filter, delivered, Vec::new(), runtime_filters)
    }

    /// As `new`. Rows that fail one of the `join_conditions` are of no use, but may be delivered.
    pub fn below_joins(
        read: &[(usize, Column)],
        filter: &Expr,
        delivered: &[Column],
        join_conditions: Vec<Expr>,
        runtime_filters: Vec<(Vec<Column>, RuntimeFilter)>,
    ) -> Result<Self> {
        let find = |column: Column| read.iter().position(|(_, listed)| listed.id == column.id);
        let indexes = |columns: &[Column]| {
            let unlisted = || Error::internal("a scan uses a column that it does not list");
            columns.iter().map(|&column| find(column).ok_or_else(unlisted)).collect::<Result<Vec<_>>>()
        };
        let condition = |check, test: Test, columns: &[Column], guarded| {
            Result::<_>::Ok(Condition {
                check,
                stored_range: test.stored_range(),
                test,
                inputs: indexes(columns)?,
                schema: schema_of(columns.iter().map(|column| column.ty)),
                guarded,
                reads_strings: columns.iter().any(|c| c.ty.physical().varies_in_length()),
                selectivity: Selectivity::default(),
            })
        };
        let (mut conditions, mut keys) = (Vec::new(), Vec::new());
        let own = filter.clone().conjuncts().into_iter().map(|expr| (expr, false));
        for (expr, is_optional) in own.chain(join_conditions.into_iter().map(|expr| (expr, true))) {
            keys.extend(keys::listed(&expr).and_then(|(column, values)| Some(Keys::new(find(column)?, &values))));
            let test = Test::new(&expr, &|column| find(column).map(|at| read[at].0));
            let (columns, guarded) = (expr.columns(), expression::can_fail(&expr) || expression::is_volatile(&expr));
            let condition = condition(Check::Expr(Compiled::new(&expr, &columns)?), test, &columns, guarded)?;
            conditions
                .push(Condition { selectivity: Selectivity { is_optional, ..condition.selectivity }, ..condition });
        }
        for (key, runtime_filter) in runtime_filters {
            conditions.push(condition(
                Check::RuntimeFilter(runtime_filter, Backoff::default()),
                Test::Constant(Holds::Perhaps),
                &key,
                false,
            )?);
        }
        // Cheap conditions go first. Guarded ones keep their order, since each may be what makes the next one safe.
        conditions.sort_by_key(|condition| (condition.guarded, !condition.guarded && condition.reads_strings));
        Ok(Self {
            columns: read.iter().map(|&(position, column)| (position, column.ty)).collect(),
            conditions,
            keys,
            may_look_up: false,
            distribution_key: None,
            delivered: indexes(delivered)?,
            schema: schema_of(delivered.iter().map(|column| column.ty)),
            takes_any_form: false,
            key_ranges: None,
            missing: MissingValues::default(),
        })
    }

    /// For a table that may have gained columns with defaults. Without it, a column that a segment lacks is NULL.
    pub fn with_missing_values(self, table: &model::Table) -> Self {
        Self { missing: MissingValues::of(table), ..self }
    }

    /// Lets the scan deliver dictionaries and narrow decimals as they are stored.
    pub fn in_any_form(self) -> Self {
        Self { takes_any_form: true, ..self }
    }

    /// Says that only rows whose value in the column at this position hashes as one of `values` are of use. Unless it
    /// `must_drop` the others, it is free to deliver them.
    pub fn among(&mut self, position: usize, values: &ArrayRef, must_drop: bool) {
        let Some(column) = self.columns.iter().position(|&(listed, _)| listed == position) else { return };
        let (keys, ty) = (Keys::new(column, values), self.columns[column].1);
        if must_drop {
            let reads_strings = ty.physical().varies_in_length();
            let after = self.conditions.partition_point(|it| !it.guarded && it.reads_strings <= reads_strings);
            let condition = Condition {
                check: Check::RuntimeFilter(keys.filter(values), Backoff { is_never: true, ..Backoff::default() }),
                test: Test::among(position, ty, values),
                stored_range: ty.arrow().is_integer().then(|| keys.gapless(values)).flatten(),
                inputs: vec![column],
                schema: schema_of([ty]),
                guarded: false,
                reads_strings,
                selectivity: Selectivity::default(),
            };
            self.conditions.insert(after, condition);
        }
        self.keys.push(keys);
    }

    /// Has conditions on the rows' ids run on every row. A loaded segment stores no ids, so its bounds would take them for NULLs.
    pub fn testing_each_id(mut self, table_columns: usize) -> Self {
        let is_id = |&column: &usize| self.columns[column].0 >= table_columns;
        for condition in self.conditions.iter_mut().filter(|condition| condition.inputs.iter().any(is_id)) {
            condition.test = Test::Constant(Holds::Perhaps);
        }
        self.keys.retain(|keys| !is_id(&keys.column));
        self
    }

    /// Makes it a statement's scan of a table with this distribution key.
    pub fn looking_up(mut self, distribution_key: &[usize]) -> Self {
        self.keys.sort_by_key(|keys| (keys.column, keys.hashes.len()));
        self.keys.dedup_by_key(|keys| keys.column);
        self.keys.sort_by_key(|keys| keys.hashes.len());
        let distribution_key = if let &[only] = distribution_key { Some(only) } else { None };
        Self { may_look_up: true, distribution_key, ..self }
    }

    /// Of the files that have a `part_key`, it takes only the rows with key hashes in these ranges, which must not overlap.
    pub fn within(self, mut key_ranges: Vec<(u64, u64)>) -> Self {
        key_ranges.sort_unstable();
        Self { key_ranges: Some(key_ranges), ..self }
    }

    /// The key hashes that the rows it wants are distributed by, in order, if it knows them.
    pub fn distribution_hashes(&self) -> Option<&[u64]> {
        self.keys.iter().find(|keys| self.distributes(keys)).map(|keys| &keys.hashes[..])
    }

    /// The hashes of those keys that can be in a segment with these lowest and highest key hashes.
    pub(crate) fn hashes_in<'a>(&self, keys: &'a Keys, hashes: (u64, u64)) -> &'a [u64] {
        if self.distributes(keys) { keys.within(hashes) } else { &keys.hashes }
    }

    pub(crate) fn position_of(&self, keys: &Keys) -> usize {
        self.columns[keys.column].0
    }

    fn distributes(&self, keys: &Keys) -> bool {
        self.distribution_key == Some(self.position_of(keys))
    }

    /// Whether rows within these bounds could pass the filter.
    pub(crate) fn may_match<'a>(&self, bounds_of: impl Fn(usize) -> &'a Bounds) -> bool {
        self.conditions.iter().all(|condition| condition.test.holds(&bounds_of) != Holds::Never)
    }
}

impl Selectivity {
    pub fn kept_permille(&self) -> usize {
        self.kept_permille.load(Relaxed)
    }

    pub fn note(&self, seen_rows: usize, kept_rows: usize) {
        self.kept_permille.store(1000 * kept_rows / seen_rows, Relaxed);
    }

    /// Whether the next row group does without the condition.
    pub fn skips_group(&self) -> bool {
        let lowered = |kept: usize| (kept > MOST_USEFUL_PERMILLE).then(|| kept - FORGOTTEN_PERMILLE);
        self.is_optional && self.kept_permille.fetch_update(Relaxed, Relaxed, lowered).is_ok()
    }
}

impl Backoff {
    /// Whether these rows pass unseen.
    pub fn lasts(&self, rows: usize) -> bool {
        self.left_rows.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(rows)).is_ok()
    }

    pub fn judge(&self, seen_rows: usize, kept_rows: usize) {
        let is_useless = !self.is_never && kept_rows * USEFUL_ONE_IN > seen_rows;
        self.left_rows.store(if is_useless { seen_rows * BACKOFF_TIMES } else { 0 }, Relaxed);
    }
}
