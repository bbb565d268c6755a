use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use arrow::{array::ArrayRef, buffer::BooleanBuffer, datatypes::SchemaRef};
use expression::Compiled;
use model::{Column, Error, Expr, Result, Type, schema_of};

use crate::{
    index::Bounds,
    prune::{Holds, Test},
};

/// A runtime filter that keeps more than one row in this many costs more than it saves, since its join tests the rows
/// again.
const USEFUL_ONE_IN: usize = 3;

/// After such a batch the filter is skipped for this many times the batch's rows. Then it is tried again, since later
/// rows may be different.
const BACKOFF_TIMES: usize = 32;

/// What a scan wants of every row group.
pub struct ScanRequest {
    /// The position in the table and the type of each column that is read. The rest refer to these by their index.
    pub(crate) columns: Vec<(usize, Type)>,
    pub(crate) conditions: Vec<Condition>,
    pub(crate) delivered: Vec<usize>,
    pub(crate) schema: SchemaRef,
    pub(crate) takes_any_form: bool,
}

/// Given the keys of some rows, which may have any form, it marks those that may be of use. A scan is free to deliver others too.
pub type RuntimeFilter = Arc<dyn Fn(&[ArrayRef]) -> BooleanBuffer + Send + Sync>;

pub(crate) struct Condition {
    pub check: Check,
    pub test: Test,
    pub inputs: Vec<usize>,
    pub schema: SchemaRef,
    /// It must run once for each row that the conditions before it kept, and for no other value.
    pub guarded: bool,
    pub reads_strings: bool,
}

pub(crate) enum Check {
    Expr(Compiled),
    RuntimeFilter(RuntimeFilter, Backoff),
    Ids(Arc<crate::IdFilter>),
}

/// For how many more rows a runtime filter is skipped.
#[derive(Default)]
pub(crate) struct Backoff(AtomicUsize);

impl ScanRequest {
    /// `read` has the stored position of each column that is delivered or that the filter reads.
    /// The filter must not read the rows' ids. Each runtime filter comes with its key's columns.
    pub fn new(
        read: &[(usize, Column)],
        filter: &Expr,
        delivered: &[Column],
        runtime_filters: Vec<(Vec<Column>, RuntimeFilter)>,
    ) -> Result<Self> {
        let find = |column: Column| read.iter().position(|(_, listed)| listed.id == column.id);
        let indexes = |columns: &[Column]| {
            let unlisted = || Error::internal("a scan uses a column that it does not list");
            columns.iter().map(|&column| find(column).ok_or_else(unlisted)).collect::<Result<Vec<_>>>()
        };
        let condition = |check, test, columns: &[Column], guarded| {
            Result::<_>::Ok(Condition {
                check,
                test,
                inputs: indexes(columns)?,
                schema: schema_of(columns.iter().map(|column| column.ty)),
                guarded,
                reads_strings: columns.iter().any(|c| c.ty.physical().varies_in_length()),
            })
        };
        let mut conditions = Vec::new();
        for expr in filter.clone().conjuncts() {
            let test = Test::new(&expr, &|column| find(column).map(|at| read[at].0));
            let (columns, guarded) = (expr.columns(), expression::can_fail(&expr) || expression::is_volatile(&expr));
            conditions.push(condition(Check::Expr(Compiled::new(&expr, &columns)?), test, &columns, guarded)?);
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
            delivered: indexes(delivered)?,
            schema: schema_of(delivered.iter().map(|column| column.ty)),
            takes_any_form: false,
        })
    }

    /// Lets the scan deliver dictionaries and narrow decimals as they are stored.
    pub fn in_any_form(self) -> Self {
        Self { takes_any_form: true, ..self }
    }

    /// Whether rows within these bounds could pass the filter.
    pub(crate) fn may_match<'a>(&self, bounds_of: impl Fn(usize) -> &'a Bounds) -> bool {
        self.conditions.iter().all(|condition| condition.test.holds(&bounds_of) != Holds::Never)
    }
}

impl Backoff {
    /// Whether these rows pass unseen.
    pub fn lasts(&self, rows: usize) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(rows)).is_ok()
    }

    pub fn judge(&self, seen_rows: usize, kept_rows: usize) {
        self.0.store(if kept_rows * USEFUL_ONE_IN > seen_rows { seen_rows * BACKOFF_TIMES } else { 0 }, Relaxed);
    }
}
