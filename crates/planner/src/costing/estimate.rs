//! How many rows a result has and what its columns look like, and how operators change that.

use std::{collections::HashMap, sync::Arc};

use itertools::Itertools;
use model::{
    Aggregate, AggregateCall, Column, ColumnId, ColumnStats, Comparison, Expr, Function, Physical, Value,
    logical::JoinKind,
    plan::{JoinKey, Side},
};

use crate::{
    costing::{common::CommonValues, span::Span, values::may_merge_values},
    prepare::conditions::hashes_as,
    search::partitioning::column_of,
};

/// What a text is taken to weigh when nothing is known of it.
const TEXT_BYTES: f64 = 32.0;

/// What is taken to be left of a text after compression, until a held result has shown it.
const TEXT_SHARE: f64 = 0.4;

/// A column follows Zipf's law if its value of this rank is still far commoner than the average one.
const ZIPF_RANK: usize = 4;

/// Zipf's law is taken to leave room for other rows only if it falls short by more than this factor, since shares are sampled.
const ZIPF_SLACK: f64 = 1.5;

/// Months are not evenly spaced, so on the wire they take about what their days would.
const STEP_BITS: f64 = 5.0;

/// Nobody asks for the rows without a match in the belief that there are none. So an anti join keeps this share at least.
const LEAST_UNMATCHED: f64 = 0.05;

/// A join that keeps less than this share of a key's span keeps a stretch of it.
const STRETCH_SHARE: f64 = 0.1;

#[derive(Clone, Debug)]
pub struct Estimate {
    pub rows: f64,
    /// No guess: unless the statistics are stale, the result cannot have more rows. It is infinite where nothing bounds them.
    pub most_rows: f64,
    /// The columns that are delivered, in order.
    pub columns: Arc<[ColumnEstimate]>,
}

#[derive(Clone, Copy, Debug)]
pub struct ColumnEstimate {
    pub column: Column,
    pub distinct: f64,
    /// How many values those are drawn from. A filter on another column thins out the values and leaves this.
    pub domain: f64,
    /// The rows of the table that it comes from, which bound the combinations of that table's columns.
    pub source_rows: f64,
    /// Tells that reading of the table from others, which may have as many rows. It is the id of one of its columns.
    pub source: Option<ColumnId>,
    /// How many of those rows are left. A join that repeats a row adds no values.
    pub carriers: f64,
    pub null_share: f64,
    /// The share of the commonest value.
    pub hot_share: f64,
    /// The column whose commonest values it has, as `CommonValues` knows them.
    pub values_of: ColumnId,
    /// If the value of rank `r` has about `zipf / r` of the rows. Otherwise zero.
    pub zipf: f64,
    pub width_bytes: f64,
    /// For a text, the share of its width that is left on the wire.
    pub compressed_share: f64,
    /// The bits that tell a value from others in its range. Texts have no such range.
    pub range_bits: Option<f64>,
    pub span: Span,
    /// That of its domain. It is wider if a filter on another column has kept only a stretch of the values.
    pub domain_span: Span,
    /// A join has kept only a stretch of another column of its table. So its own values may be a stretch too, of which
    /// `span` knows nothing.
    pub may_be_stretch: bool,
    /// Nothing above rests on statistics.
    pub guessed: bool,
}

impl ColumnEstimate {
    /// A column of which nothing is known is taken for a key.
    pub fn guess(column: Column, rows: f64) -> Self {
        let (width_bytes, range_bits) = match column.ty.physical() {
            Physical::Boolean => (0.125, Some(1.0)),
            Physical::Int16 => (2.0, Some(12.0)),
            Physical::Days => (4.0, Some(12.0)),
            Physical::Int32 => (4.0, Some(20.0)),
            Physical::Float32 => (4.0, Some(32.0)),
            Physical::Int64 => (8.0, Some(24.0)),
            Physical::Timestamp { .. } => (8.0, Some(48.0)),
            Physical::Float64 => (8.0, Some(64.0)),
            Physical::Decimal(_) | Physical::Interval => (16.0, Some(28.0)),
            Physical::KeyedBytes => (20.0, None),
            Physical::Bytes16 => (16.0, Some(128.0)),
            Physical::Utf8 | Physical::Bytes => (TEXT_BYTES, None),
        };
        let source_rows = rows.max(1.0);
        let distinct = source_rows.min(range_bits.map_or(f64::INFINITY, f64::exp2));
        Self {
            column,
            distinct,
            domain: distinct,
            source_rows,
            source: None,
            carriers: source_rows,
            null_share: 0.0,
            hot_share: 0.0,
            values_of: column.id,
            zipf: 0.0,
            width_bytes,
            compressed_share: TEXT_SHARE,
            range_bits,
            span: Span::UNKNOWN,
            domain_span: Span::UNKNOWN,
            may_be_stretch: false,
            guessed: true,
        }
    }

    pub fn from_stats(column: Column, stats: &ColumnStats, rows: f64) -> Self {
        let guess = Self::guess(column, rows);
        let width = match &stats.range {
            Some((Value::Int(low), Value::Int(high))) => Some(*high as f64 - *low as f64),
            Some((Value::Numeric(low), Value::Numeric(high))) => Some(*high as f64 - *low as f64),
            _ => None,
        };
        let distinct = stats.distinct.clamp(1.0, guess.source_rows);
        let span = stats.range.as_ref().map_or(Span::UNKNOWN, |(least, greatest)| Span::between(least, greatest));
        Self {
            distinct,
            domain: distinct,
            null_share: stats.null_share,
            hot_share: stats.frequent.first().map_or(0.0, |commonest| commonest.1),
            zipf: stats
                .frequent
                .get(ZIPF_RANK - 1)
                .filter(|it| it.1 * distinct > 20.0)
                .map_or(0.0, |it| it.1 * ZIPF_RANK as f64),
            width_bytes: stats.width_bytes,
            range_bits: width.map(|width| (width + 1.0).log2()).or(guess.range_bits),
            span,
            domain_span: span,
            guessed: false,
            ..guess
        }
    }

    /// Equal for the columns of one reading of one table.
    pub fn origin(&self) -> (Option<ColumnId>, u64) {
        (self.source, self.source_rows as u64)
    }

    /// After an outer join in which this share of the rows have a match.
    pub fn padded(self, matched_share: f64) -> Self {
        Self { null_share: 1.0 - (1.0 - self.null_share) * matched_share, ..self }
    }

    /// After each of `rows` rows was kept with this chance.
    fn thinned(self, rows: f64, chance: f64) -> Self {
        if chance >= 1.0 {
            return self;
        }
        let repeats = (rows / self.distinct).max(1.0);
        let distinct = (self.distinct * -(repeats * (-chance).ln_1p()).exp_m1()).max(1.0);
        Self { distinct, carriers: self.carriers * chance, ..self }
    }
}

/// How the keys of two sides match.
#[derive(Clone, Copy)]
pub struct Matching {
    /// The share of all pairs of rows that match.
    pub pairs: f64,
    /// The share of the left rows that have a match.
    pub left: f64,
    pub right: f64,
}

impl Matching {
    /// Takes each side's keys as drawn, independently, from the smaller of two nested domains.
    pub fn new(
        left: &Estimate,
        right: &Estimate,
        keys: &[JoinKey],
        residual_share: f64,
        common: &CommonValues,
    ) -> Self {
        let (left, right) = &aligned(left, right, keys);
        let (lefts, rights): (Vec<_>, Vec<_>) = keys.iter().map(|key| (key.left, key.right)).unzip();
        let domain = left.combinations(&lefts, |it| it.domain).max(right.combinations(&rights, |it| it.domain));
        // Columns that are joined together go together, most often as a key of one of the tables.
        let sources = lefts.iter().map(|&it| left.of(it)).chain(rights.iter().map(|&it| right.of(it)));
        let domain = domain.min(sources.map(|it| it.source_rows).fold(1.0, f64::max));
        let domain =
            domain / keys.iter().map(|key| concentration(&left.of(key.left), &right.of(key.right))).fold(1.0, f64::max);
        // A value that is common on both sides meets itself many times.
        let meets = |key: &JoinKey| {
            let (a, b) = (left.of(key.left), right.of(key.right));
            common.meeting_share(&a, &b).max(1.0 / a.domain.max(b.domain))
        };
        let equal = keys.iter().map(meets).product::<f64>().max(1.0 / domain);
        let present = |side: &Estimate, columns: &[Column]| -> f64 {
            let strict = columns.iter().zip(keys).filter(|(_, key)| !key.nulls_match);
            strict.map(|(&column, _)| 1.0 - side.of(column).null_share).product()
        };
        let (left_present, right_present) = (present(left, &lefts), present(right, &rights));
        let finds = |other: &Estimate, columns: &[Column]| {
            let groups = other.groups(columns);
            (groups / domain).min(1.0) * (residual_share * other.rows / groups).min(1.0)
        };
        Self {
            pairs: left_present * right_present * residual_share * equal,
            left: left_present * finds(right, &rights),
            right: right_present * finds(left, &lefts),
        }
    }

    /// For a join that has turned out to deliver this many times the rows.
    pub fn raised(self, kind: JoinKind, factor: f64) -> Self {
        let more = |share: f64| (share * factor).min(1.0);
        match kind {
            JoinKind::Anti if factor > 1.0 => Self { left: 1.0 - more((1.0 - self.left).max(LEAST_UNMATCHED)), ..self },
            _ => Self { pairs: more(self.pairs), left: more(self.left), right: more(self.right) },
        }
    }

    pub fn rows(&self, kind: JoinKind, left_rows: f64, right_rows: f64) -> f64 {
        let matches = left_rows * right_rows * self.pairs;
        let (left_alone, right_alone) = (left_rows * (1.0 - self.left), right_rows * (1.0 - self.right));
        match kind {
            JoinKind::Inner => matches,
            JoinKind::Left => (matches + left_alone).max(left_rows),
            JoinKind::Full => (matches + left_alone + right_alone).max(left_rows).max(right_rows),
            JoinKind::Semi => left_rows * self.left,
            JoinKind::Anti => left_alone.max(left_rows * LEAST_UNMATCHED),
            JoinKind::Mark(_) => left_rows,
        }
    }

    /// Every column that the join has.
    pub fn columns(&self, kind: JoinKind, keys: &[JoinKey], left: &Estimate, right: &Estimate) -> Vec<ColumnEstimate> {
        let (left, right) = &aligned(left, right, keys);
        let trims_left = matches!(kind, JoinKind::Inner | JoinKind::Semi);
        let lefts = left.columns.iter().map(|it| it.thinned(left.rows, if trims_left { self.left } else { 1.0 }));
        let mut columns: Vec<_> = lefts.collect();
        match kind {
            JoinKind::Inner => columns.extend(right.columns.iter().map(|it| it.thinned(right.rows, self.right))),
            JoinKind::Left | JoinKind::Full => columns.extend(right.columns.iter().map(|it| it.padded(self.left))),
            JoinKind::Mark(mark) => columns.push(ColumnEstimate::guess(mark, left.rows)),
            JoinKind::Semi | JoinKind::Anti => {}
        }
        if matches!(kind, JoinKind::Inner | JoinKind::Left | JoinKind::Full) {
            let (lefts, rights) = columns.split_at_mut(left.columns.len());
            let [a, b] = [Side::Left, Side::Right].map(|side| keys.iter().map(|it| column_of(it, side)).collect_vec());
            for (own, share) in
                [(lefts, repeated_share(left, &a, right, &b)), (rights, repeated_share(right, &b, left, &a))]
            {
                own.iter_mut().for_each(|it| it.hot_share = it.hot_share.max(share * (1.0 - it.null_share)));
            }
        }
        for key in keys.iter().filter(|key| trims_left && !key.nulls_match) {
            let (a, b) = (left.of(key.left), right.of(key.right));
            for (own, other) in [(a, b), (b, a)] {
                if own.span.within(other.domain_span).share_within(other.span) < STRETCH_SHARE {
                    let beside = columns.iter_mut().filter(|it| it.origin() == own.origin() && it.column != own.column);
                    beside.for_each(|it| it.may_be_stretch = true);
                }
            }
            for it in columns.iter_mut().filter(|it| it.column == key.left || it.column == key.right) {
                let common = a.distinct * b.distinct * concentration(&a, &b) / a.domain.max(b.domain);
                it.distinct = common.min(a.distinct).min(b.distinct).max(1.0);
                it.domain_span = a.domain_span.within(b.domain_span);
                it.domain = a.domain.min(b.domain);
                let hotter = if a.hot_share >= b.hot_share { a } else { b };
                (it.hot_share, it.values_of) = (hotter.hot_share, hotter.values_of);
                (it.null_share, it.span) = (0.0, a.span.within(b.span));
            }
        }
        columns
    }
}

/// How many times likelier two keys are to be equal for lying in the same stretch of the larger domain. A calendar has
/// two hundred years and the sales five, so one of those five has a fifth of the sales.
fn concentration(a: &ColumnEstimate, b: &ColumnEstimate) -> f64 {
    let (wide, narrow) = if a.domain >= b.domain { (a, b) } else { (b, a) };
    let (kept, all) = (wide.span.share_within(narrow.span), wide.domain_span.share_within(narrow.span));
    // Nobody asks for a stretch that has no facts.
    let kept = if wide.may_be_stretch { 1.0 } else { kept };
    // One stray value stretches a span, so spans never lower an estimate.
    if kept > all && all > 0.0 { (kept / all).min(wide.domain / wide.distinct).max(1.0) } else { 1.0 }
}

/// The combinations that columns of one table have in its rows that are left. Those with the most values come first.
fn likely_combinations(columns: &[&ColumnEstimate]) -> f64 {
    // The texts of a table mostly describe one thing, as a brand, its class and its category do. So each further one
    // counts for less.
    let mut text_power = 2.0;
    let values = columns.iter().map(|it| {
        text_power /= if it.range_bits.is_none() { 2.0 } else { 1.0 };
        (it.distinct + f64::from(it.null_share > 0.0)).powf(if it.range_bits.is_none() { text_power } else { 1.0 })
    });
    let rows = columns.iter().map(|it| it.carriers).fold(columns[0].distinct, f64::max);
    values.product::<f64>().min(rows).max(1.0)
}

/// The columns of one table have no more combinations than it has rows.
fn combinations(columns: impl Iterator<Item = ColumnEstimate>, values: impl Fn(&ColumnEstimate) -> f64) -> f64 {
    let mut tables: Vec<(_, f64)> = vec![];
    for it in columns {
        match tables.iter_mut().find(|(origin, _)| *origin == it.origin()) {
            Some((_, combinations)) => *combinations = (*combinations * values(&it)).min(it.source_rows),
            None => tables.push((it.origin(), values(&it))),
        }
    }
    tables.iter().map(|table| table.1).product::<f64>().max(1.0)
}

/// The share of a join's rows that one row of `ours` is in, by meeting the hot key of `theirs`. Its values are then
/// that common in all of its columns, and a later join on any of them may multiply them again.
fn repeated_share(ours: &Estimate, our_key: &[Column], theirs: &Estimate, their_key: &[Column]) -> f64 {
    let hot_share = their_key.iter().map(|&it| theirs.of(it).hot_share).reduce(|a, b| a * b).unwrap_or(0.0);
    if hot_share == 0.0 { 0.0 } else { hot_share * (ours.groups(our_key) / ours.rows.max(1.0)).min(1.0) }
}

/// Where statistics are silent, a key is taken to refer to the other side's key if that has fewer values.
fn aligned(left: &Estimate, right: &Estimate, keys: &[JoinKey]) -> (Estimate, Estimate) {
    let narrow = |side: &mut Estimate, column: Column, domain: f64| {
        if let Some(at) = side.columns.iter().position(|it| it.column == column && it.guessed && it.domain > domain) {
            let it = &mut Arc::make_mut(&mut side.columns)[at];
            (it.domain, it.distinct) = (domain, it.distinct.min(domain));
        }
    };
    let (mut a, mut b) = (left.clone(), right.clone());
    for key in keys {
        narrow(&mut a, key.left, right.of(key.right).domain);
        narrow(&mut b, key.right, left.of(key.left).domain);
    }
    (a, b)
}

impl Estimate {
    pub fn guess(columns: &[Column], rows: f64, most_rows: f64) -> Self {
        Self { rows, most_rows, columns: columns.iter().map(|&column| ColumnEstimate::guess(column, rows)).collect() }
            .read_anew()
    }

    /// As a reading of its own, whose columns combine freely with those of other readings of the same rows.
    pub fn read_anew(self) -> Self {
        let mut sources = HashMap::new();
        let renamed = |&it: &ColumnEstimate| ColumnEstimate {
            source: Some(*sources.entry(it.origin()).or_insert(it.column.id)),
            ..it
        };
        Self { columns: self.columns.iter().map(renamed).collect(), ..self }
    }

    pub fn of(&self, column: Column) -> ColumnEstimate {
        // Each call searches all columns, and callers make one for each of thousands of keys.
        model::interrupt::poll();
        let known = self.columns.iter().find(|it| it.column == column);
        known.copied().unwrap_or_else(|| ColumnEstimate::guess(column, self.rows))
    }

    pub fn delivered(&self) -> Vec<Column> {
        self.columns.iter().map(|it| it.column).collect()
    }

    pub fn has(&self, column: Column) -> bool {
        self.columns.iter().any(|it| it.column == column)
    }

    pub fn row_bytes(&self) -> f64 {
        self.columns.iter().map(|it| it.width_bytes).sum()
    }

    /// The same rows with these columns, some of which `exprs` may compute.
    pub fn project(&self, columns: &[Column], exprs: &[(Column, Expr)]) -> Self {
        let estimate = |&column: &Column| match exprs.iter().find(|(computed, _)| *computed == column) {
            Some((_, expr)) => self.computed(column, expr),
            None => self.of(column),
        };
        Self { columns: columns.iter().map(estimate).collect(), ..*self }
    }

    fn computed(&self, column: Column, expr: &Expr) -> ColumnEstimate {
        let like_sources = self.like_sources(column, expr);
        match self.most_values(expr).filter(|&most| most < like_sources.distinct) {
            Some(most) => {
                let range_bits = like_sources.range_bits.map(|bits| bits.min(most.log2() + STEP_BITS));
                ColumnEstimate { distinct: most, domain: most, range_bits, zipf: 0.0, ..like_sources }
            }
            None => ColumnEstimate { guessed: like_sources.guessed || may_merge_values(expr), ..like_sources },
        }
    }

    fn like_sources(&self, column: Column, expr: &Expr) -> ColumnEstimate {
        let sources = expr.columns();
        let guess = ColumnEstimate::guess(column, self.rows);
        let distinct = match (expr, &sources[..]) {
            (Expr::Call { function: Function::Modulo, args, .. }, _)
                if let Expr::Literal(Value::Int(divisor), _) = args[1] =>
            {
                (divisor as f64).abs().max(1.0)
            }
            (Expr::Call { function: Function::Compare(Comparison::Equal) | Function::IsNull, .. }, _) => 2.0,
            // A cast or a shift of one column looks much like it.
            (_, &[source]) if hashes_as(expr).is_some() || source.ty == column.ty => {
                let source = self.of(source);
                let values_of = if hashes_as(expr).is_some() { source.values_of } else { column.id };
                let is_alike = source.column.ty == column.ty || column.ty.physical() == Physical::Int64;
                let ColumnEstimate { span, domain_span, .. } = if is_alike { source } else { guess };
                return ColumnEstimate { column, values_of, span, domain_span, ..source };
            }
            (Expr::Call { function: Function::Coalesce, .. }, _) => {
                sources.iter().map(|&source| self.of(source).distinct).fold(1.0, f64::max)
            }
            _ => self.groups(&sources).min(guess.distinct),
        };
        let guessed = sources.iter().any(|&source| self.of(source).guessed);
        let source_bits = sources.iter().map(|&source| self.of(source).range_bits).sum::<Option<f64>>();
        let range_bits = guess.range_bits.map(|bits| source_bits.map_or(bits, |sources| bits.min(sources)));
        ColumnEstimate { distinct, domain: distinct, range_bits, guessed, ..guess }
    }

    /// After a filter that keeps this share of the rows.
    pub fn filtered(&self, share: f64) -> Self {
        let columns = self.columns.iter().map(|it| it.thinned(self.rows, share)).collect();
        Self { rows: (self.rows * share).max(self.rows.min(1.0)), most_rows: self.most_rows, columns }
    }

    /// After it has turned out to have this many rows. More rows bring more values, as far as the domain has them.
    pub fn resized(&self, rows: f64) -> Self {
        let factor = rows / self.rows.max(f64::MIN_POSITIVE);
        if factor <= 1.0 {
            return self.filtered(factor);
        }
        let grown = |&it: &ColumnEstimate| ColumnEstimate {
            distinct: (it.distinct * factor).min(it.domain).min(rows).max(1.0),
            carriers: (it.carriers * factor).min(it.source_rows),
            ..it
        };
        Self { rows, most_rows: self.most_rows.max(rows), columns: self.columns.iter().map(grown).collect() }
    }

    /// The different values that `keys` take together.
    pub fn groups(&self, keys: &[Column]) -> f64 {
        self.groups_of(Vec::from_iter(keys.iter().map(|&key| self.of(key))).iter())
    }

    fn groups_of<'a>(&self, keys: impl Iterator<Item = &'a ColumnEstimate> + Clone) -> f64 {
        model::interrupt::poll();
        let tables = keys.clone().sorted_by_key(|it| (it.origin(), std::cmp::Reverse(it.distinct as u64)));
        let possible = tables.as_slice().chunk_by(|a, b| a.origin() == b.origin()).map(likely_combinations).product();
        let most_of_one = keys.map(|it| it.distinct).fold(1.0, f64::max);
        drawn(possible, self.rows).max(most_of_one.min(self.rows)).max(1.0)
    }

    /// The groups that `nodes` nodes find, each in its own share of the rows, together.
    pub fn partial_groups(&self, keys: &[Column], nodes: f64) -> f64 {
        let (groups, columns) = (self.groups(keys), keys.iter().map(|&key| self.of(key)));
        // The line items of one order have one customer, and are on one node. A dimension's rows are on all.
        let carriers = columns.clone().map(|it| it.carriers).fold(1.0, f64::max);
        let rows = if carriers * 10.0 > self.rows { carriers.min(self.rows) } else { self.rows };
        // The rows of a hot key make one group on each node.
        let rows = rows * (1.0 - columns.clone().map(|it| it.hot_share).product::<f64>());
        // A group is missed by a node only if all of its rows fell elsewhere.
        let uniform = groups * (1.0 - (1.0 - 1.0 / nodes).powf((rows / groups).max(1.0)));
        let skewed = columns.filter(|it| it.zipf > 0.0).map(|it| {
            let others = (groups / it.distinct).max(1.0);
            let sure = (it.zipf * rows / nodes / others).clamp(1.0, it.distinct);
            // Where a few values are common and the rest are not rare, the law accounts for only a part of the rows.
            let even_share = (1.0 - it.null_share - ZIPF_SLACK * it.zipf * (1.0 + it.distinct.ln())).max(0.0);
            others * sure * (1.0 + (it.distinct / sure).ln()) + drawn(groups, even_share * rows / nodes)
        });
        (skewed.fold(uniform, f64::min) * nodes).max(groups).min(self.rows)
    }

    fn combinations(&self, columns: &[Column], values: impl Fn(&ColumnEstimate) -> f64) -> f64 {
        combinations(columns.iter().map(|&column| self.of(column)), values)
    }

    /// The result of grouping into this many rows.
    pub fn grouped(&self, calls: &[AggregateCall], columns: &[Column], rows: f64) -> Self {
        let group_bits = (self.rows / rows.max(1.0)).max(1.0).log2();
        // Each key is compared with all others, so they are looked up only once.
        let is_key = |it: &&Column| calls.iter().all(|call| call.output != **it);
        let keys = Vec::from_iter(columns.iter().filter(is_key).map(|&key| self.of(key)));
        let estimate = |&column: &Column| {
            let Some(call) = calls.iter().find(|call| call.output == column) else {
                let key = self.of(column);
                // A common value stays common if the other keys split its rows into many groups.
                let splits = self.groups_of(keys.iter().filter(|it| it.column != column));
                let left = |share: f64| share.min((drawn(splits, share * self.rows) / rows).max(1.0 / key.distinct));
                let (hot_share, null_share) = (left(key.hot_share), left(key.null_share));
                return ColumnEstimate { hot_share, null_share, zipf: 0.0, ..key };
            };
            let guess = ColumnEstimate::guess(column, rows);
            let range_bits = match (call.function, call.args.first()) {
                (Aggregate::Count, _) => Some(group_bits + 1.0),
                (Aggregate::Sum | Aggregate::SumCounts | Aggregate::Min | Aggregate::Max, Some(&argument)) => {
                    self.of(argument).range_bits.map(|bits| bits + group_bits / 2.0)
                }
                _ => guess.range_bits,
            };
            let mut result = ColumnEstimate { range_bits, guessed: false, source: Some(calls[0].output.id), ..guess };
            // An extreme is one of its argument's values.
            if let (Aggregate::Min | Aggregate::Max, &[argument]) = (call.function, &call.args[..]) {
                let own = self.of(argument);
                (result.distinct, result.domain) = (own.distinct.min(guess.source_rows), own.domain);
                (result.width_bytes, result.compressed_share) = (own.width_bytes, own.compressed_share);
                (result.span, result.domain_span, result.guessed) = (own.span, own.domain_span, own.guessed);
            }
            result
        };
        Self { rows, most_rows: self.most_rows, columns: columns.iter().map(estimate).collect() }
    }
}

/// How many of `values` equally likely values turn up in `draws` draws.
pub fn drawn(values: f64, draws: f64) -> f64 {
    values * -(-draws / values).exp_m1()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hot_value_stays_hot_only_if_another_key_splits_its_rows() {
        let [customer, product] = [1, 2].map(|id| Column { id: ColumnId(id), ty: model::Type::BigInt });
        let hot = ColumnEstimate { hot_share: 0.3, source_rows: 1e6, ..ColumnEstimate::guess(customer, 1e4) };
        let orders = Estimate { rows: 1e6, most_rows: 1e6, columns: [hot, ColumnEstimate::guess(product, 1e6)].into() };
        let share = |keys: &[Column]| orders.grouped(&[], keys, orders.groups(keys)).of(customer).hot_share;
        assert!(share(&[customer]) < 0.001);
        assert!(share(&[customer, product]) > 0.2);
    }
}
