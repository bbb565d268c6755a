//! The query as the search sees it: only the columns that are read, and joins gathered into graphs.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use expression::is_volatile;
use itertools::Itertools;
use model::{
    AggregateCall, Column, Expr, SortKey, TableId, TableStats, Value,
    logical::{Bound, JoinKind, Logical, Names, Series, Source, Unnest, Window},
    plan::Changes,
};

use crate::{
    Settings, Technique,
    costing::{estimate::Estimate, selectivity},
    prepare::{
        conditions::{is_movable, is_not_null, is_worth_substituting, substitute},
        early_limit::limit_early,
        graph::Graph,
        late,
        nearest::Firsts,
        normalize::push,
        windows::Windowing,
    },
    stages::turns::count_sides,
};

pub struct LogicalNode {
    pub kind: Kind,
    /// Exactly what the operators above it read.
    pub columns: Vec<Column>,
}

/// As in `Logical`, except where it says otherwise.
pub enum Kind {
    Scan(Scan),
    /// With the column of the shared result that each delivered column is.
    Shared(usize, Vec<Column>),
    Values(Vec<Vec<Value>>),
    Series(Series),
    Input(Vec<Column>),
    Filter(Box<LogicalNode>, Expr),
    Map(Box<LogicalNode>, Vec<(Column, Expr)>),
    Joins(Graph),
    Aggregate(Box<LogicalNode>, Arc<Grouping>),
    Window(Box<LogicalNode>, Box<Windowing>),
    Unnest(Box<LogicalNode>, Unnest),
    Limit(Limit),
    Barrier(Box<LogicalNode>),
    Turns(Turns),
    /// Each input comes with the columns that become the delivered ones.
    Union(Vec<(LogicalNode, Vec<Column>)>),
}

impl LogicalNode {
    /// Whether the keys that a join wants can spare it work: its rows come from groups, or from partitions of a window.
    pub fn takes_keys(&self) -> bool {
        match &self.kind {
            Kind::Filter(input, _) | Kind::Map(input, _) | Kind::Barrier(input) => input.takes_keys(),
            Kind::Union(inputs) => matches!(&inputs[..], [(input, _)] if input.takes_keys()),
            Kind::Window(_, windowing) => !windowing.window.partition.is_empty(),
            kind => matches!(kind, Kind::Aggregate(..)),
        }
    }

    pub fn scans(&self) -> Vec<&Scan> {
        match &self.kind {
            Kind::Scan(scan) => vec![scan],
            _ => self.inputs().into_iter().flat_map(Self::scans).collect(),
        }
    }

    /// Without those of trials, which stand for the same items of the query again.
    pub fn inputs(&self) -> Vec<&Self> {
        match &self.kind {
            Kind::Scan(_) | Kind::Shared(..) | Kind::Values(_) | Kind::Series(_) | Kind::Input(_) => vec![],
            Kind::Filter(input, _)
            | Kind::Map(input, _)
            | Kind::Aggregate(input, _)
            | Kind::Window(input, ..)
            | Kind::Barrier(input)
            | Kind::Unnest(input, _) => vec![input],
            Kind::Limit(limit) => limit.inputs.iter().collect(),
            Kind::Turns(limit) => limit.turns.iter().map(|turn| &turn.node).collect(),
            Kind::Joins(graph) => graph.relations.iter().map(|relation| &relation.node).collect(),
            Kind::Union(inputs) => inputs.iter().map(|(input, _)| input).collect(),
        }
    }
}

pub struct Limit {
    /// Ways to compute its input, any one of which will do.
    pub inputs: Vec<LogicalNode>,
    /// The same for those rows of its input that pass a threshold, with a number that no other trial has.
    pub trial: Option<(usize, Vec<LogicalNode>)>,
    pub order: Vec<SortKey>,
    pub offset: u64,
    pub count: Option<u64>,
}

/// A LIMIT with no order over the sides of a UNION ALL.
pub struct Turns {
    pub id: usize,
    pub turns: Vec<Turn>,
    pub offset: u64,
    pub count: Option<u64>,
}

/// Sides that run together. If they are several, `order` puts one after the other.
pub struct Turn {
    pub node: LogicalNode,
    pub order: Vec<SortKey>,
}

pub struct Scan {
    pub source: Source,
    pub alias: String,
    /// Those that are delivered or that the filter reads.
    pub columns: Vec<(usize, Column)>,
    pub filter: Vec<Expr>,
    /// The query's own conditions, and the share of their rows that a trial's threshold keeps.
    pub without_threshold: (Expr, f64),
    /// Made once, because it runs the filter on the table's sample.
    pub estimate: Estimate,
}

/// An aggregation together with the expressions that feed it, so that a part of it can be done below joins.
#[derive(Clone)]
pub struct Grouping {
    pub exprs: Vec<(Column, Expr)>,
    pub keys: Vec<Column>,
    pub calls: Vec<AggregateCall>,
    /// The outputs of the calls that have no part below joins. They are minimums and maximums, which do not care how
    /// often a value comes. Until then their arguments are kept like keys.
    pub deferred: Vec<Column>,
}

impl Grouping {
    pub fn arguments(&self) -> Vec<Column> {
        let of = |call: &AggregateCall| {
            call.args.iter().copied().chain(call.order.iter().map(|key| key.column)).collect_vec()
        };
        self.calls.iter().flat_map(of).unique().collect()
    }

    /// The expressions that compute any of `columns`.
    pub fn exprs_for(&self, columns: &[Column]) -> Vec<(Column, Expr)> {
        self.exprs.iter().filter(|(column, _)| columns.contains(column)).cloned().collect()
    }

    /// The columns of the input that `columns` are made from.
    pub fn sources(&self, columns: &[Column]) -> Vec<Column> {
        columns.iter().flat_map(|&column| substitute(&column.into(), &self.exprs).columns()).unique().collect()
    }

    /// The calls that combine partial results, if all have one. A partial result is kept in the final one's column.
    pub fn merges(&self) -> Option<Vec<AggregateCall>> {
        let merge = |call: &AggregateCall| {
            Some(AggregateCall { function: call.function.merge()?, args: vec![call.output], ..call.clone() })
        };
        self.calls.iter().map(merge).collect()
    }
}

/// Turns normalized `Logical`s into `LogicalNode`s, readers before the shared results that they read.
pub struct Lowering<'a> {
    pub names: &'a mut Names,
    pub stats: &'a HashMap<TableId, Arc<TableStats>>,
    pub settings: Settings,
    pub owners: f64,
    /// For each shared result that has a reader.
    pub shared: HashMap<usize, Readers>,
    /// The shared results that have a reader to which repeated rows matter.
    pub counted_shared: HashSet<usize>,
    /// How many graphs and trials have been given a number.
    pub numbered: usize,
    /// A trial doubles what is below it, so there is none below another.
    pub may_try: bool,
    /// That of the trial which is being lowered, with the share of its scan's rows that it keeps.
    pub threshold: Option<(Expr, f64)>,
}

/// What is wanted of a shared result, in terms of its own columns.
#[derive(Default)]
pub struct Readers {
    pub columns: Vec<Column>,
    /// The condition of each reader. A row that meets none need not be computed.
    pub filters: Vec<Expr>,
}

impl Lowering<'_> {
    /// Of the `wanted` columns, the node delivers those that `logical` has.
    pub fn lower(&mut self, logical: Logical, wanted: &[Column]) -> LogicalNode {
        let mut columns = logical.columns();
        columns.retain(|column| wanted.contains(column));
        let and = |more: Vec<Column>| columns.iter().copied().chain(more).collect_vec();
        let kind = match logical {
            Logical::Scan { .. } => self.scan(logical, vec![], &columns),
            Logical::Shared { index, columns: pairs } => {
                let sources = pairs.iter().filter(|(_, own)| columns.contains(own)).map(|pair| pair.0).collect_vec();
                let readers = self.shared.entry(index).or_default();
                readers.columns.extend(&sources);
                readers.filters.push(Expr::TRUE);
                Kind::Shared(index, sources)
            }
            Logical::Values { columns: all, rows } => {
                let narrow = |row: Vec<Value>| row.into_iter().zip(&all).filter(|(_, it)| columns.contains(it));
                Kind::Values(rows.into_iter().map(|row| narrow(row).map(|(value, _)| value).collect()).collect())
            }
            Logical::Series(series) => Kind::Series(series),
            Logical::Input { columns } => Kind::Input(columns),
            Logical::Filter { input, condition } => return self.filter(*input, condition.conjuncts(), columns),
            Logical::Map { input, mut exprs } => {
                exprs.retain(|(column, _)| columns.contains(column));
                let input = self.lower(*input, &and(exprs.iter().flat_map(|(_, expr)| expr.columns()).collect()));
                if exprs.is_empty() {
                    return input;
                }
                Kind::Map(Box::new(input), exprs)
            }
            Logical::Join { kind: JoinKind::Mark(mark), left, .. } if !columns.contains(&mark) => {
                return self.lower(*left, wanted);
            }
            Logical::Join { .. } if let Some(firsts) = Firsts::of_anti_join(&logical) => {
                let mut lower =
                    |this: &mut Self, left, wanted: &[Column]| this.lower_firsts(left, wanted, Some(firsts.clone()));
                Kind::Joins(self.pair(logical, &columns, None, &mut lower))
            }
            Logical::Join { .. } => Kind::Joins(self.graph(logical, &columns)),
            Logical::Aggregate { input, keys, mut calls } => {
                calls.retain(|call| columns.contains(&call.output));
                self.aggregate(*input, Grouping { exprs: vec![], keys, calls, deferred: vec![] })
            }
            Logical::Window { input, window } => return self.window(*input, window, &[], columns),
            Logical::Unnest { input, mut unnest } => {
                let first = unnest.sets.first().copied();
                unnest.sets.retain(|(_, member)| !unnest.is_regular || columns.contains(member));
                unnest.sets.extend(first.filter(|_| unnest.sets.is_empty()));
                Kind::Unnest(Box::new(self.lower(*input, &and(unnest.reads()))), unnest)
            }
            Logical::Limit { input, .. } if logical.is_barrier() => {
                Kind::Barrier(Box::new(self.lower(*input, &columns)))
            }
            Logical::Limit { input, order, offset, count } if order.is_empty() && count_sides(&input) > 1 => {
                Kind::Turns(self.turns(*input, offset, count, &columns))
            }
            Logical::Limit { input, order, offset, count } => {
                let limit = Limit { inputs: vec![], trial: None, order, offset, count };
                Kind::Limit(self.limit(*input, limit, &columns))
            }
            Logical::Union { inputs, columns: all } => {
                let lower = |(input, own): (Logical, Vec<Column>)| {
                    let own =
                        own.into_iter().zip(&all).filter(|(_, it)| columns.contains(it)).map(|it| it.0).collect_vec();
                    (self.lower(input, &own), own)
                };
                Kind::Union(inputs.into_iter().map(lower).collect())
            }
        };
        LogicalNode { kind, columns }
    }

    /// `conditions` will be applied to its result.
    fn window(&mut self, input: Logical, mut window: Window, conditions: &[Expr], columns: Vec<Column>) -> LogicalNode {
        window.calls.retain(|call| columns.contains(&call.output));
        if window.calls.is_empty() {
            return self.lower(input, &columns);
        }
        let firsts = Firsts::of_ranks(&window, conditions);
        let windowing = self.windowing(&input, window, firsts.as_ref(), &columns);
        let input = self.lower_firsts(input, &[columns.clone(), window_reads(&windowing.window)].concat(), firsts);
        LogicalNode { kind: Kind::Window(Box::new(input), Box::new(windowing)), columns }
    }

    /// Gives `limit` its inputs.
    fn limit(&mut self, mut input: Logical, mut limit: Limit, columns: &[Column]) -> Limit {
        let (order, first) = (&limit.order, limit.count.map(|count| count.saturating_add(limit.offset)));
        let wanted = columns.iter().copied().chain(order.iter().map(|key| key.column)).collect_vec();
        if first.is_some_and(|first| limit_early(&mut input, order, first)) {
            return Limit { inputs: vec![self.lower(input, &wanted)], ..limit };
        }
        // The copy that `late` makes reads nothing but its keys, and so is not copied in its turn.
        let is_wide = columns.iter().any(|column| order.iter().all(|key| key.column != *column));
        let ways = |this: &mut Self, input: Logical| {
            let late = first
                .filter(|_| is_wide && this.settings.uses(Technique::LateColumns))
                .and_then(|first| late::keys_first(&input, order, first, this.names));
            [input].into_iter().chain(late).map(|input| this.lower(input, &wanted)).collect()
        };
        let may_try = self.may_try;
        let threshold = order.first().zip(first).filter(|_| may_try);
        if let Some((threshold, kept_share)) = threshold.and_then(|(&key, first)| self.threshold(&input, key, first)) {
            (self.numbered, self.may_try) = (self.numbered + 1, false);
            self.threshold = Some((threshold.clone(), kept_share));
            limit.trial = Some((self.numbered, ways(self, push(input.clone(), vec![threshold]))));
            self.threshold = None;
        }
        limit.inputs = ways(self, input);
        self.may_try = may_try;
        limit
    }

    /// A condition that can fail, or is volatile, gets an operator of its own, so that it sees only the rows that
    /// passed those before it.
    fn filter(&mut self, input: Logical, mut conditions: Vec<Expr>, columns: Vec<Column>) -> LogicalNode {
        let (input, now) = match conditions.iter().rposition(|condition| !is_movable(condition)) {
            Some(last) => {
                let now = conditions.remove(last);
                (Logical::Filter { input: Box::new(input), condition: Expr::all(conditions) }, now)
            }
            None if conditions.is_empty() => return self.lower(input, &columns),
            None => match input {
                Logical::Scan { .. } => return LogicalNode { kind: self.scan(input, conditions, &columns), columns },
                _ => (input, Expr::all(conditions)),
            },
        };
        if is_movable(&now) && Graph::can_hold(&input) {
            let filter = Logical::Filter { input: Box::new(input), condition: now };
            return LogicalNode { kind: Kind::Joins(self.graph(filter, &columns)), columns };
        }
        let (mut wanted, read) = (input.columns(), now.columns());
        wanted.retain(|column| columns.contains(column) || read.contains(column));
        let input = match input {
            Logical::Window { input, window } => self.window(*input, window, &now.clone().conjuncts(), wanted),
            other => self.lower(other, &wanted),
        };
        if let Kind::Shared(index, sources) = &input.kind
            && is_movable(&now)
            && let Some(filter) = self.shared.get_mut(index).and_then(|readers| readers.filters.last_mut())
        {
            let renames = input.columns.iter().zip(sources).map(|(&own, &source)| (own, source.into())).collect_vec();
            *filter = substitute(&now, &renames);
        }
        LogicalNode { kind: Kind::Filter(Box::new(input), now), columns }
    }

    /// What `node` delivers, if it is a scan with or without a filter.
    pub fn estimate_scan(&self, node: &Logical) -> Option<Estimate> {
        let (scan, filter) = match node {
            Logical::Filter { input, condition } if is_movable(condition) => (&**input, condition.clone().conjuncts()),
            other => (other, vec![]),
        };
        match matches!(scan, Logical::Scan { .. }).then(|| self.scan(scan.clone(), filter, &scan.columns()))? {
            Kind::Scan(scan) => Some(scan.estimate),
            _ => None,
        }
    }

    fn scan(&self, scan: Logical, mut filter: Vec<Expr>, delivered: &[Column]) -> Kind {
        let Logical::Scan { mut source, alias, mut columns } = scan else { unreachable!("the caller has matched it") };
        let never_null = columns.iter().filter(|(at, _)| source.is_never_null(*at));
        let always_true = never_null.map(|&(_, column)| is_not_null(column)).collect_vec();
        filter.retain(|condition| !always_true.contains(condition));
        let read = filter.iter().flat_map(Expr::columns).collect_vec();
        columns.retain(|(_, column)| delivered.contains(column) || read.contains(column));
        if let Source::Files(files) = &mut source
            && let Some((_, prune)) = files.table
        {
            *files = Arc::new(prune(files, &columns, &filter));
            filter.extend(files.set.files.is_empty().then_some(Expr::FALSE));
        }
        let stats = match &source {
            // The whole table may have changed. If little has, that is measured before it is moved.
            Source::Table(table) | Source::Changes(table, _) => self.stats.get(&table.id).map(Arc::as_ref),
            Source::Files(files) => Some(&files.stats),
        };
        let estimate_for = |filter: &[Expr]| {
            let whole = selectivity::scan(stats, &columns, filter, self.settings.estimate_scale);
            let Source::Changes(_, Changes { most_rows: Some(rows), .. }) = source else { return whole };
            // Changed rows are mostly recent, as are those that queries ask for. So the filter is taken to keep them all.
            Estimate { most_rows: rows as f64, ..whole.resized(whole.rows.min(rows as f64)) }
        };
        let (mut estimate, mut own, mut kept_share) = (estimate_for(&filter), filter.clone(), 1.0);
        // A threshold was chosen by its rank, so its share is known even if the rest of the filter is misjudged.
        if let Some((threshold, share)) = self.threshold.as_ref().filter(|it| filter.contains(&it.0)) {
            own.retain(|condition| condition != threshold);
            let (whole, key) = (estimate_for(&own), threshold.columns());
            (estimate, kept_share) = (estimate.resized(whole.rows * share), *share);
            // It keeps all rows of a value or none, so a grouping by that column has as few groups.
            for it in Arc::make_mut(&mut estimate.columns).iter_mut().filter(|it| key.contains(&it.column)) {
                it.domain = (whole.of(it.column).domain * share).max(1.0);
                it.distinct = it.distinct.min(it.domain);
            }
        }
        let without_threshold = (Expr::all(own), kept_share);
        Kind::Scan(Scan { source, alias, columns, filter, without_threshold, estimate })
    }

    fn aggregate(&mut self, mut input: Logical, mut grouping: Grouping) -> Kind {
        if grouping.keys.is_empty() && grouping.calls.is_empty() {
            return Kind::Values(vec![vec![]]);
        }
        let reads = [grouping.keys.clone(), grouping.arguments()].concat();
        loop {
            match input {
                Logical::Map { input: below, exprs }
                    if !exprs.iter().any(|(_, expr)| is_volatile(expr))
                        && grouping.exprs.iter().all(|(_, expr)| is_worth_substituting(expr, &exprs)) =>
                {
                    grouping.exprs.iter_mut().for_each(|(_, expr)| *expr = substitute(expr, &exprs));
                    grouping.exprs.extend(exprs.into_iter().filter(|(column, _)| reads.contains(column)));
                    input = *below;
                }
                _ => break,
            }
        }
        let firsts = Firsts::of_extreme(&grouping.keys, &grouping.calls).and_then(|it| it.below(&grouping.exprs));
        let mut input = self.lower_firsts(input, &grouping.sources(&reads), firsts);
        if let Kind::Joins(graph) = &mut input.kind {
            grouping.deferred = graph.extremes_of_others(&grouping);
            let mut early = grouping.clone();
            let deferred = early.calls.extract_if(.., |call| grouping.deferred.contains(&call.output));
            early.keys.extend(deferred.flat_map(|call| call.args));
            graph.offer(&Arc::new(early));
        }
        Kind::Aggregate(Box::new(input), Arc::new(grouping))
    }
}

pub fn window_reads(window: &Window) -> Vec<Column> {
    let mut columns = window.partition.clone();
    columns.extend(window.order.iter().map(|key| key.column));
    for call in &window.calls {
        columns.extend(&call.args);
        for bound in [call.frame.start, call.frame.end] {
            if let Bound::Range { key, limit } = bound {
                columns.extend([key, limit]);
            }
        }
    }
    columns
}
