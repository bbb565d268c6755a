//! An aggregation and the joins below it, free of the order and the nesting in which the query wrote them.

use std::sync::Arc;

use expression::is_volatile;
use itertools::Itertools;
use model::{
    Aggregate, AggregateCall, Column, Comparison, Expr, Function, Table, TableId,
    derived::Measure,
    logical::{JoinKind, Logical, Source},
};

use crate::prepare::conditions::{checks_rows, equality, is_movable, is_worth_substituting, substitute};

/// Matching and proposing take time that grows faster than the number of leaves.
const MOST_LEAVES: usize = 32;

/// Its expressions read only its leaves' columns.
pub struct Block<'a> {
    pub leaves: Vec<Leaf<'a>>,
    /// In the order in which the query applies them.
    pub conditions: Vec<Expr>,
    pub keys: Vec<(Column, Expr)>,
    pub calls: Vec<(Column, Measure)>,
    pub equalities: Equalities,
}

pub struct Leaf<'a> {
    pub node: &'a Logical,
    /// If it is the right side of a join other than an inner one. Such joins can wait until all inner ones are made.
    pub attachment: Option<(JoinKind, Vec<Expr>)>,
    /// Its tables, in the order of their ids, if a definition can have it. Only an attached one may have several.
    pub scans: Vec<TableScan<'a>>,
    /// Those of its attachment and those within it, in terms of those tables.
    pub conditions: Vec<Expr>,
}

impl<'a> Block<'a> {
    pub fn of(node: &'a Logical) -> Option<Self> {
        let Logical::Aggregate { input, keys, calls } = node else { return None };
        let mut parts = Parts::default();
        parts.add(input)?;
        let measure = |call: &AggregateCall| {
            let is_known = matches!(call.function, Aggregate::Count | Aggregate::Sum | Aggregate::Min | Aggregate::Max);
            (is_known && call.order.is_empty()).then_some(())?;
            let argument = match call.args[..] {
                [] => None,
                [argument] => Some(parts.spelled_out(&argument.into())?),
                _ => return None,
            };
            Some((call.output, Measure { function: call.function, argument, ty: call.output.ty }))
        };
        let calls = calls.iter().map(measure).collect::<Option<_>>()?;
        let keys =
            keys.iter().unique().map(|&key| Some((key, parts.spelled_out(&key.into())?))).collect::<Option<_>>()?;
        let Parts { leaves, conditions, .. } = parts;
        let equalities = Equalities::new(&conditions, &unpadded(&leaves));
        Some(Self { leaves, conditions, keys, calls, equalities })
    }

    pub fn columns_of(&self, leaves: &[usize]) -> Vec<Column> {
        leaves.iter().flat_map(|&at| self.leaves[at].node.columns()).collect()
    }

    /// "No" is always safe.
    pub fn is_never_null(&self, expr: &Expr) -> bool {
        match expr {
            Expr::Literal(value, _) => *value != model::Value::Null,
            Expr::Column(column) => {
                self.leaves.iter().filter(|it| it.attachment.is_none()).flat_map(|it| &it.scans).any(
                    |(table, columns)| columns.iter().any(|&(at, own)| own == *column && table.columns[at].not_null),
                )
            }
            Expr::Call { function: Function::Cast, args, ty } => {
                args[0].ty().widens_to(*ty) && self.is_never_null(&args[0])
            }
            Expr::Call { function, args, .. } => {
                matches!(function, Function::Add | Function::Subtract | Function::Multiply | Function::Negate)
                    && args.iter().all(|arg| self.is_never_null(arg))
            }
        }
    }
}

/// The columns of the leaves of inner joins.
pub fn unpadded(leaves: &[Leaf]) -> Vec<Column> {
    leaves.iter().filter(|it| it.attachment.is_none()).flat_map(|it| it.node.columns()).collect()
}

type TableScan<'a> = (&'a Arc<Table>, &'a [(usize, Column)]);

impl Leaf<'_> {
    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.scans.iter().map(|it| it.0.id)
    }

    pub fn kind(&self) -> JoinKind {
        self.attachment.as_ref().map_or(JoinKind::Inner, |it| it.0)
    }

    pub fn on(&self) -> &[Expr] {
        self.attachment.as_ref().map_or(&[], |it| &it.1)
    }
}

/// One that reads row ids is the target of a write, and is left alone.
pub fn table_scan(node: &Logical) -> Option<TableScan<'_>> {
    let Logical::Scan { source: Source::Table(table), columns, .. } = node else { return None };
    columns.iter().all(|it| it.0 < table.columns.len()).then_some((table, columns))
}

#[derive(Default)]
struct Parts<'a> {
    leaves: Vec<Leaf<'a>>,
    conditions: Vec<Expr>,
    computed: Vec<(Column, Expr)>,
}

impl<'a> Parts<'a> {
    fn add(&mut self, node: &'a Logical) -> Option<()> {
        model::interrupt::poll();
        // A volatile expression runs once for each row, and a subquery's check must see exactly the rows that it did.
        let is_plain = |expr: &Expr| !is_volatile(expr) && !checks_rows(expr);
        match node {
            Logical::Filter { input, condition } if is_plain(condition) => {
                self.add(input)?;
                self.conditions.extend(self.conjuncts(condition)?);
            }
            Logical::Map { input, exprs } if exprs.iter().all(|it| is_plain(&it.1)) => {
                self.add(input)?;
                for (column, expr) in exprs {
                    self.computed.push((*column, self.spelled_out(expr)?));
                }
            }
            Logical::Join { kind: JoinKind::Inner, left, right, on } if is_plain(on) => {
                self.add(left)?;
                self.add(right)?;
                self.conditions.extend(self.conjuncts(on)?);
            }
            Logical::Join { kind, left, right, on } if *kind != JoinKind::Full && is_plain(on) => {
                self.add(left)?;
                let on = self.conjuncts(on)?;
                let (scans, conditions) = Self::attached_tables(*kind, right, &on).unwrap_or_default();
                self.leaves.push(Leaf { node: right, attachment: Some((*kind, on)), scans, conditions });
            }
            _ => {
                let scans = table_scan(node).into_iter().collect();
                self.leaves.push(Leaf { node, attachment: None, scans, conditions: vec![] })
            }
        }
        (self.leaves.len() <= MOST_LEAVES).then_some(())
    }

    /// If the right side of a join is an inner join of tables: those, and all conditions for a match.
    fn attached_tables(kind: JoinKind, right: &'a Logical, on: &[Expr]) -> Option<(Vec<TableScan<'a>>, Vec<Expr>)> {
        let mut side = Self::default();
        side.add(right)?;
        // A left join pads what its side has computed, even a constant.
        let can_be_stored =
            matches!(kind, JoinKind::Semi | JoinKind::Anti) || kind == JoinKind::Left && side.computed.is_empty();
        (can_be_stored && side.conditions.iter().chain(side.computed.iter().map(|it| &it.1)).all(is_movable))
            .then_some(())?;
        let scans = side.leaves.iter().map(|it| table_scan(it.node).filter(|_| it.attachment.is_none()));
        let scans = scans.collect::<Option<Vec<_>>>()?.into_iter().sorted_by_key(|it| it.0.id).collect();
        Some((scans, [side.conjuncts(&Expr::all(on.to_vec()))?, side.conditions].concat()))
    }

    /// Without the hints that normalizing adds, which are always true.
    fn conjuncts(&self, condition: &Expr) -> Option<Vec<Expr>> {
        let mut all = self.spelled_out(condition)?.conjuncts();
        all.retain(|it| !matches!(it, Expr::Call { function: Function::Later, .. }));
        Some(all)
    }

    fn spelled_out(&self, expr: &Expr) -> Option<Expr> {
        is_worth_substituting(expr, &self.computed).then(|| substitute(expr, &self.computed))
    }
}

/// Classes of columns that have the very same value in every row that passes, so that any can stand for another.
#[derive(PartialEq)]
pub struct Equalities {
    /// Each is in the order of its ids, and so are their first members.
    pub classes: Vec<Vec<Column>>,
}

impl Equalities {
    /// Only the columns of `among` take part. Nor do those whose equal values can differ, as 1.0 and 1.00 do.
    pub fn new(conditions: &[Expr], among: &[Column]) -> Self {
        let mut classes: Vec<Vec<Column>> = vec![];
        let is_exact = |[a, b]: &[Column; 2]| a != b && a.ty == b.ty && !a.ty.has_equal_spellings();
        for pair in conditions.iter().filter_map(equated).filter(is_exact) {
            if pair.iter().all(|it| among.contains(it)) {
                let met = classes.extract_if(.., |class| pair.iter().any(|it| class.contains(it)));
                let class = met.flatten().chain(pair).sorted_by_key(|it| it.id).dedup().collect();
                classes.push(class);
            }
        }
        classes.sort_by_key(|class| class[0].id);
        Self { classes }
    }

    /// With the first of each class in place of the others, and the sides of each comparison in a fixed order.
    pub fn spelling(&self, expr: &Expr) -> Expr {
        match expr {
            Expr::Literal(..) => expr.clone(),
            Expr::Column(column) => {
                self.classes.iter().find(|it| it.contains(column)).map_or(*column, |it| it[0]).into()
            }
            Expr::Call { function, args, ty } => {
                let args = args.iter().map(|arg| self.spelling(arg)).collect_vec();
                let rank =
                    |side: &Expr, comparison| (matches!(side, Expr::Literal(..)), model::encode(&(side, comparison)));
                match *function {
                    Function::Compare(it) if rank(&args[1], it.mirrored()) < rank(&args[0], it) => {
                        Expr::call(Function::Compare(it.mirrored()), args.into_iter().rev().collect_vec(), *ty)
                    }
                    _ => Expr::call(*function, args, *ty),
                }
            }
        }
    }

    /// Whether the condition says no more than that two members of a class are equal.
    pub fn imply(&self, condition: &Expr) -> bool {
        equated(condition).is_some_and(|pair| self.classes.iter().any(|class| pair.iter().all(|it| class.contains(it))))
    }

    pub fn conditions(&self) -> impl Iterator<Item = Expr> {
        self.classes.iter().flat_map(|class| all_equal(class))
    }
}

pub fn all_equal(columns: &[Column]) -> Vec<Expr> {
    columns.iter().tuple_windows().map(|(&a, &b)| Expr::from(a).compare(Comparison::Equal, b.into())).collect()
}

fn equated(condition: &Expr) -> Option<[Column; 2]> {
    let (&Expr::Column(a), &Expr::Column(b), false) = equality(condition)? else { return None };
    Some([a, b])
}
