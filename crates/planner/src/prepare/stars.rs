//! A large table that several parts of a query filter by the same dimensions is read and joined with those only once.
//!
//! Reports often compare two figures, such as promoted sales and all sales of one month, and spell out the same joins
//! for each. Their common part becomes a shared result. That is legal since inner joins may be made in any order, and
//! since only conditions that cannot fail and are not volatile take part: all readers would have had the same rows.
//!
//! A dimension that all of them join, each under its own filter, also thins that result out by the OR of those filters.
//! Each reader then joins it as before.

use std::collections::HashSet;

use expression::{can_fail, is_volatile};
use itertools::Itertools;
use model::{
    Column, Expr,
    logical::{JoinKind, Logical},
};

use crate::{
    Context,
    costing::estimate::Estimate,
    prepare::{
        conditions::{any, canonical, equality, reads_only, substitute},
        normalize::push,
        stored::same_rows,
        tree::Lowering,
    },
};

/// Holding a result costs a stage, which takes about as long as scanning this many rows on each node.
pub const LEAST_SCANNED_ROWS: f64 = 100_000.0;

/// The result must be this small a part of its table, or holding and reading it would cost what a scan does.
const MOST_KEPT_SHARE: f64 = 0.05;

/// The common joins alone must leave no more than this. Readers that share less may have no rows to read in common.
const MOST_COMMON_SHARE: f64 = 0.25;

/// Looking for equal parts is quadratic in their number.
const MOST_STARS: usize = 32;

/// A run of inner joins, taken apart.
struct Run {
    leaves: Vec<Logical>,
    conditions: Vec<Expr>,
}

/// A run's largest table, and the filtered tables that it is joined with directly.
struct Star {
    center: Table,
    spokes: Vec<Spoke>,
}

struct Table {
    scan: Logical,
    estimate: Estimate,
}

struct Spoke {
    scan: Logical,
    on: Vec<Expr>,
    /// The part of the center's rows that has a match, and the part of its key's range that the matches lie in.
    share: f64,
    range_share: f64,
}

/// One spoke of each reader, all alike but for their filters.
struct Varied<'a> {
    spokes: Vec<&'a Spoke>,
    /// In the columns of the first.
    filters: Vec<Expr>,
}

impl Lowering<'_> {
    /// Moves the common parts of `root`, which is normalized, to the end of `shared`.
    pub fn share_stars(&mut self, root: &mut Logical, shared: &mut Vec<Logical>, context: &Context) {
        let mut runs = Vec::new();
        find_runs(root, &mut runs);
        if !(2..=MOST_STARS).contains(&runs.len()) || !self.settings.is_free() {
            return;
        }
        let owners = context.assignment.owners().len() as f64;
        let mut stars = runs.into_iter().filter_map(|run| Some((self.star(&Run::of(run), owners)?, run))).collect_vec();
        while let Some((first, run)) = stars.pop() {
            let same_center = |it: &mut (Star, _)| same_rows(&it.0.center.scan, &first.center.scan).is_some();
            let others = stars.extract_if(.., same_center).collect_vec();
            let is_common = |spoke: &&Spoke| others.iter().all(|(star, _)| star.twin_of(&first, spoke).is_some());
            let all = others.iter().map(|it| &it.0).chain([&first]);
            let common = first.common_spokes(&all.clone().collect_vec());
            let varied = first.spokes.iter().filter(|it| !is_common(it));
            let varied =
                varied.filter_map(|spoke| Varied::new(&first, spoke, others.iter().map(|it| &it.0))).collect_vec();
            let common_share: f64 = common.iter().map(|spoke| spoke.share).product();
            let share = common_share * varied.iter().map(Varied::share).product::<f64>();
            // A narrow range of keys may let a scan skip most of its table, so each reader may have read only a little.
            // Those of a varied spoke reach the shared scan too.
            let is_varied = |spoke: &Spoke| varied.iter().flat_map(|it| &it.spokes).any(|&it| std::ptr::eq(it, spoke));
            let scanned = |spokes: &mut dyn Iterator<Item = &Spoke>| {
                spokes.filter(|it| !is_varied(it)).map(|it| it.range_share).fold(1.0, f64::min)
            };
            let apart: f64 = all.map(|star| scanned(&mut star.spokes.iter())).sum();
            let center = &first.center.estimate;
            let fits = center.rows * share * center.row_bytes() < context.memory_bytes as f64 * owners;
            let is_small = share <= MOST_KEPT_SHARE && common_share <= MOST_COMMON_SHARE && fits;
            if !is_small || 1.5 * scanned(&mut common.iter().copied()) >= apart {
                continue;
            }
            let leaves = [&first.center.scan].into_iter().chain(common.iter().map(|it| &it.scan)).cloned().collect();
            let plan = Run { leaves, conditions: common.iter().flat_map(|it| it.on.clone()).collect() }.joined();
            let plan = varied.into_iter().fold(plan, |plan, it| it.thinning(plan));
            // The first reader keeps its columns, so those of the shared result are new.
            let own = plan.columns();
            let columns = own.iter().map(|&it| self.names.column(self.names.of(it).to_owned(), it.ty)).collect_vec();
            let sources = own.iter().copied().zip(columns.iter().copied()).collect_vec();
            first.read_shared(run, (&first, &common), shared.len(), &sources);
            others.into_iter().for_each(|(star, run)| star.read_shared(run, (&first, &common), shared.len(), &sources));
            self.counted_shared.insert(shared.len());
            shared.push(Logical::Union { inputs: vec![(plan, own)], columns });
        }
    }

    fn star(&self, run: &Run, owners: f64) -> Option<Star> {
        let table = |leaf: &Logical| Some(Table { scan: leaf.clone(), estimate: self.estimate_scan(leaf)? });
        let mut tables = run.leaves.iter().filter(|it| is_safe_scan(it)).filter_map(table).collect_vec();
        let center = tables.swap_remove(tables.iter().position_max_by_key(|it| it.estimate.rows as u64)?);
        let spoke = |Table { scan, estimate }| {
            let both = [center.scan.columns(), scan.columns()].concat();
            let on = run.conditions.iter().filter(|it| reads_only(it, &both)).cloned().collect_vec();
            let (&Expr::Column(a), &Expr::Column(b), false) = on.iter().find_map(equality)? else { return None };
            let (key, reference) = if estimate.has(a) { (a, b) } else { (b, a) };
            let (key, reference) = (estimate.of(key), center.estimate.of(reference));
            let share = (estimate.rows / reference.distinct.max(1.0)).min(1.0);
            let is_lookup = share < 1.0 && key.distinct * 2.0 > estimate.rows;
            is_lookup.then(|| Spoke { scan, on, share, range_share: reference.span.share_within(key.span).max(share) })
        };
        let spokes = tables.into_iter().filter_map(spoke).collect();
        (center.estimate.rows > LEAST_SCANNED_ROWS * owners).then_some(Star { center, spokes })
    }
}

impl Star {
    /// Those of its spokes that each have a twin of their own in every reader. A second join with the same rows repeats a
    /// row once more for each further row of its key, so two spokes cannot stand for one.
    fn common_spokes(&self, readers: &[&Star]) -> Vec<&Spoke> {
        let mut taken = HashSet::new();
        let has_own_twins = |spoke: &&Spoke| {
            let twins = readers.iter().map(|star| Some(std::ptr::from_ref(star.twin_of(self, spoke)?.0)));
            let twins = twins.collect::<Option<HashSet<_>>>().filter(|twins| twins.is_disjoint(&taken));
            twins.map(|twins| taken.extend(twins)).is_some()
        };
        self.spokes.iter().filter(has_own_twins).collect()
    }

    /// Its spoke that is the same as this one of `other`, and what each column of that and of its center is there.
    fn twin_of(&self, other: &Star, spoke: &Spoke) -> Option<(&Spoke, Vec<(Column, Expr)>)> {
        self.alike(other, spoke, |it| &it.scan)
    }

    /// The same, if only this `part` of each spoke is compared.
    fn alike(
        &self,
        other: &Star,
        spoke: &Spoke,
        part: fn(&Spoke) -> &Logical,
    ) -> Option<(&Spoke, Vec<(Column, Expr)>)> {
        self.spokes.iter().find_map(|own| {
            let twins =
                [same_rows(&self.center.scan, &other.center.scan)?, same_rows(part(own), part(spoke))?].concat();
            let on: HashSet<_> = own.on.iter().map(|it| canonical(&substitute(it, &twins))).collect();
            let is_whole = twins.len() == self.center.scan.columns().len() + own.scan.columns().len();
            (is_whole && on == spoke.on.iter().map(canonical).collect()).then_some((own, twins))
        })
    }

    /// Makes `run` read the shared result in place of its own center and spokes. `sources` gives the result's column for
    /// each of those of the star that it was made from.
    fn read_shared(
        &self,
        run: &mut Logical,
        (first, common): (&Star, &[&Spoke]),
        index: usize,
        sources: &[(Column, Column)],
    ) {
        let (spokes, twins): (Vec<_>, Vec<_>) = common.iter().filter_map(|spoke| self.twin_of(first, spoke)).unzip();
        let read = |(own, twin): (Column, Expr)| Some((sources.iter().find(|it| twin == it.0.into())?.1, own));
        let columns = twins.into_iter().flatten().filter_map(read).unique_by(|it| it.1).collect();
        let Run { mut leaves, mut conditions } = Run::of(run);
        leaves.retain(|leaf| *leaf != self.center.scan && spokes.iter().all(|spoke| spoke.scan != *leaf));
        leaves.insert(0, Logical::Shared { index, columns });
        conditions.retain(|condition| !spokes.iter().any(|spoke| spoke.on.contains(condition)));
        *run = Run { leaves, conditions }.joined();
    }
}

impl Spoke {
    fn table_and_filter(&self) -> (&Logical, Expr) {
        match &self.scan {
            Logical::Filter { input, condition } => (input, condition.clone()),
            table => (table, Expr::TRUE),
        }
    }
}

impl<'a> Varied<'a> {
    fn new(first: &Star, spoke: &'a Spoke, others: impl Iterator<Item = &'a Star>) -> Option<Self> {
        let mut varied = Self { spokes: vec![spoke], filters: vec![spoke.table_and_filter().1] };
        for star in others {
            let (own, twins) = star.alike(first, spoke, |it| it.table_and_filter().0)?;
            varied.spokes.push(own);
            varied.filters.push(substitute(&own.table_and_filter().1, &twins));
        }
        Some(varied)
    }

    fn share(&self) -> f64 {
        self.spokes.iter().map(|it| it.share).sum::<f64>().min(1.0)
    }

    /// The rows of `plan` for which some reader has a match.
    fn thinning(self, plan: Logical) -> Logical {
        let right = Box::new(push(self.spokes[0].table_and_filter().0.clone(), vec![any(self.filters)]));
        Logical::Join { kind: JoinKind::Semi, left: Box::new(plan), right, on: Expr::all(self.spokes[0].on.clone()) }
    }
}

impl Run {
    fn of(node: &Logical) -> Self {
        match node {
            Logical::Join { left, right, on, .. } if is_safe_join(node) => {
                let (left, right) = (Self::of(left), Self::of(right));
                Self {
                    leaves: left.leaves.into_iter().chain(right.leaves).collect(),
                    conditions: [left.conditions, right.conditions, on.clone().conjuncts()].concat(),
                }
            }
            leaf => Self { leaves: vec![leaf.clone()], conditions: vec![] },
        }
    }

    fn joined(self) -> Logical {
        let cross =
            |a, b| Logical::Join { kind: JoinKind::Inner, left: Box::new(a), right: Box::new(b), on: Expr::TRUE };
        push(self.leaves.into_iter().reduce(cross).expect("a run has a center"), self.conditions)
    }
}

/// The outermost runs of joins that have a table among their leaves.
fn find_runs<'a>(node: &'a mut Logical, runs: &mut Vec<&'a mut Logical>) {
    fn has_table(node: &Logical) -> bool {
        is_safe_join(node) && node.inputs().into_iter().any(|input| is_safe_scan(input) || has_table(input))
    }
    if has_table(node) {
        return runs.push(node);
    }
    // Without an order, a limit may stop its input early, and a shared result is always computed whole.
    if !matches!(node, Logical::Limit { order, .. } if order.is_empty()) {
        node.inputs_mut().into_iter().for_each(|input| find_runs(input, runs));
    }
}

fn is_safe_join(node: &Logical) -> bool {
    matches!(node, Logical::Join { kind: JoinKind::Inner, on, .. } if !can_fail(on) && !is_volatile(on))
}

fn is_safe_scan(node: &Logical) -> bool {
    match node {
        Logical::Filter { input, condition } => !can_fail(condition) && !is_volatile(condition) && is_safe_scan(input),
        other => matches!(other, Logical::Scan { .. }),
    }
}
