//! A join's access paths, compiled for one choice of its build side.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch},
    buffer::BooleanBuffer,
    compute::concat,
};
use expression::{AccessPath, Compiled, Link, canonical};
use model::{Column, Comparison, Expr, Function, Result, Type, plan::Nearest};

use super::index::bytes_per_row;
use crate::{
    batch::{position, schema_for},
    cells::nulls_of,
    join::{
        index::in_batches,
        shape::{Input, Layout, Role, Source},
    },
};

pub struct Paths {
    pub each: Vec<Path>,
    pub build: Values,
    pub probe: Values,
    /// What the tests read of each pair.
    pub tested: Layout,
    pub nearest: Option<Nearest>,
    /// A probe row needs no second match.
    pub one_match_will_do: bool,
}

/// Its numbers are positions among the `Values` of one side.
pub struct Path {
    pub build: PathSide,
    pub probe: PathSide,
    /// How the `compared` values of the two sides must compare.
    pub comparisons: Vec<Comparison>,
    /// The rows with one key are sorted by this, so its limits are found by binary search.
    pub sorted: Option<Axis>,
    /// A tree of maximums passes over the rows that are below this one's limits.
    pub second: Option<Axis>,
    /// A build row needs no second match, so it leaves the index after its first.
    pub drops_matched: bool,
    /// Whether a pair matches, and lies on this path and on no earlier one.
    pub test: Compiled,
}

#[derive(Default)]
pub struct PathSide {
    pub keys: Vec<usize>,
    filters: Vec<usize>,
    /// Those of its keys and bounds that no NULL can pass.
    pub compared: Vec<usize>,
}

/// A value of the build rows, and how it must compare with values of the probe row.
pub struct Axis {
    pub value: usize,
    /// Whether the index takes greater values for lesser ones. The comparisons have been mirrored to suit.
    pub is_reversed: bool,
    pub nulls_are_greatest: bool,
    pub limits: Vec<(Comparison, usize)>,
}

/// All that the paths compute from the rows of one side.
pub struct Values {
    pub columns: Vec<Column>,
    pub exprs: Vec<(Expr, Compiled)>,
}

impl Paths {
    /// `equal_keys` are the join's own.
    pub fn new(
        [build, probe]: [&Input; 2],
        equal_keys: &Expr,
        residual: &Expr,
        nearest: Option<Nearest>,
    ) -> Result<Option<Arc<Self>>> {
        let found = expression::access_paths(residual, &|column| build.columns.contains(&column));
        if found.is_empty() {
            return Ok(None);
        }
        // Keys come first: an index compares only their hashes, and they may guard the rest against errors.
        let matches = Expr::all([equal_keys.clone(), residual.clone()]);
        let tested = matches.columns();
        let source = |&column: &Column| {
            (position(&build.columns, column).map(Source::Build))
                .or_else(|_| position(&probe.columns, column).map(Source::Probe))
        };
        let values = |side: &Input| Values { columns: side.columns.clone(), exprs: Vec::new() };
        let mut paths = Self {
            each: Vec::new(),
            build: values(build),
            probe: values(probe),
            tested: Layout { sources: tested.iter().map(source).collect::<Result<_>>()?, schema: schema_for(&tested) },
            nearest: nearest.filter(|it| build.columns.contains(&it.order.column)),
            one_match_will_do: build.role == Role::Silent,
        };
        let counts_pairs = build.role != Role::Silent && probe.role != Role::Silent;
        for (at, path) in found.iter().enumerate() {
            let fails = |earlier: &AccessPath| {
                let holds =
                    Expr::call(Function::Coalesce, [Expr::all(earlier.arm.clone()), Expr::FALSE], Type::Boolean);
                Expr::call(Function::Not, [holds], Type::Boolean)
            };
            let is_first = path.arm.iter().cloned().chain(found[..at].iter().map(fails)).filter(|_| counts_pairs);
            let test = Expr::all([matches.clone()].into_iter().chain(is_first));
            paths.add(path, [build, probe], Compiled::new(&test, &tested)?)?;
        }
        Ok(Some(Arc::new(paths)))
    }

    fn add(&mut self, path: &AccessPath, [build, probe]: [&Input; 2], test: Compiled) -> Result<()> {
        let bounds = &path.bounds;
        let is_two_sided =
            |a: &&Link| bounds.iter().any(|b| a.build == b.build && a.is_lower_bound() != b.is_lower_bound());
        let first = bounds.iter().find(is_two_sided).or(bounds.first());
        // A search goes from the greatest value down, so it starts with the rows that are nearest to an upper bound.
        let sorted = match self.nearest {
            Some(Nearest { order, .. }) => Some((order.column.into(), !order.descending, order.nulls_first)),
            None => first.map(|link| (link.build.clone(), link.is_lower_bound(), false)),
        };
        let others = bounds.iter().filter(|link| sorted.as_ref().is_some_and(|it| it.0 != link.build));
        // Two bounds in opposite directions are likely to be the ends of an interval.
        let second = others.min_by_key(|link| sorted.as_ref().is_some_and(|it| it.1 == link.is_lower_bound()));
        let second = second.map(|link| (link.build.clone(), !link.is_lower_bound(), false));
        let mut axis = |(value, is_reversed, nulls_are_greatest): (Expr, bool, bool)| -> Result<Axis> {
            let limit = |link: &Link| {
                let comparison = if is_reversed { link.comparison.mirrored() } else { link.comparison };
                Ok((comparison, self.probe.position(&link.probe)?))
            };
            let limits = bounds.iter().filter(|link| link.build == value).map(limit).collect::<Result<_>>()?;
            Ok(Axis { value: self.build.position(&value)?, is_reversed, nulls_are_greatest, limits })
        };
        let (sorted, second) = (sorted.map(&mut axis).transpose()?, second.map(&mut axis).transpose()?);
        self.each.push(Path {
            build: self.build.side_of(path, build, &path.build_filters, |link| &link.build)?,
            probe: self.probe.side_of(path, probe, &path.probe_filters, |link| &link.probe)?,
            comparisons: strict_links(path).map(|link| link.comparison).collect(),
            sorted,
            second,
            drops_matched: probe.role == Role::Silent,
            test,
        });
        Ok(())
    }

    /// The most that the indexes take for these build rows.
    pub fn index_bytes(&self, batch: &RecordBatch) -> usize {
        // If this fails now it fails later too, and then no index is made.
        let Ok(values) = self.build.evaluate(batch) else { return 0 };
        let of_path =
            |path: &Path| path.build.passing(&values, batch.num_rows()).count_set_bits() * bytes_per_row(path);
        // The table may hold texts as a dictionary, though they came flat.
        let is_held = |array: &ArrayRef| {
            array.as_string_opt::<i32>().is_none() && batch.columns().iter().any(|column| Arc::ptr_eq(column, array))
        };
        let new = values.iter().filter(|array| !is_held(array));
        // Values are computed in pieces, which are then put together.
        2 * new.map(|array| array.get_buffer_memory_size()).sum::<usize>()
            + self.each.iter().map(of_path).sum::<usize>()
    }
}

fn strict_links(path: &AccessPath) -> impl Iterator<Item = &Link> {
    path.keys.iter().chain(&path.bounds).filter(|link| link.comparison != Comparison::NotDistinct)
}

impl PathSide {
    /// The rows that may have a pair on the path.
    pub fn passing(&self, values: &[ArrayRef], rows: usize) -> BooleanBuffer {
        let valid = self.compared.iter().chain(&self.filters).filter_map(|&at| Some(nulls_of(&values[at])?.inner()));
        let all = valid.chain(self.filters.iter().map(|&at| values[at].as_boolean().values()));
        all.fold(BooleanBuffer::new_set(rows), |passing, more| &passing & more)
    }
}

impl Values {
    /// Each in its canonical form.
    pub fn evaluate(&self, batch: &RecordBatch) -> Result<Vec<ArrayRef>> {
        let in_pieces = |(expr, compiled): &(Expr, Compiled)| {
            if matches!(expr, Expr::Column(_)) || batch.num_rows() <= model::BATCH_ROWS {
                return Ok(canonical(&compiled.evaluate(batch)?));
            }
            let piece = |rows: std::ops::Range<usize>| {
                memory::check()?;
                Ok(canonical(&compiled.evaluate(&batch.slice(rows.start, rows.len()))?))
            };
            let pieces = in_batches(batch.num_rows()).map(piece).collect::<Result<Vec<_>>>()?;
            Ok(concat(&pieces.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)
        };
        self.exprs.iter().map(in_pieces).collect()
    }

    fn position(&mut self, expr: &Expr) -> Result<usize> {
        if let Some(at) = self.exprs.iter().position(|(known, _)| known == expr) {
            return Ok(at);
        }
        self.exprs.push((expr.clone(), Compiled::new(expr, &self.columns)?));
        Ok(self.exprs.len() - 1)
    }

    fn side_of(
        &mut self,
        path: &AccessPath,
        input: &Input,
        filters: &[Expr],
        value_of: fn(&Link) -> &Expr,
    ) -> Result<PathSide> {
        let own_keys: Vec<Expr> = input.keys.iter().map(|&at| input.columns[at].into()).collect();
        let mut positions = |exprs: Vec<&Expr>| exprs.into_iter().map(|it| self.position(it)).collect::<Result<_>>();
        Ok(PathSide {
            keys: positions(own_keys.iter().chain(path.keys.iter().map(value_of)).collect())?,
            filters: positions(filters.iter().collect())?,
            compared: positions(strict_links(path).map(value_of).collect())?,
        })
    }
}
