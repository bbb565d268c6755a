//! The queries that compute a derived table, and its difference between two versions. Readers and upkeep share them.
//!
//! The difference of a join is a telescoping sum. Its relations move from the earlier version to the later one at a time, and
//! each move is one term: `ΔA ⋈ B(earlier) + A(later) ⋈ ΔB`. So a pair of two new rows counts once, in a self join too.
//!
//! A left, semi or anti join is not linear in its right side, since the first match of a row differs from its others. For such
//! a move, the left rows that match a changed row are joined with both versions, and the earlier result is subtracted.

use std::{cmp::Reverse, sync::Arc};

use itertools::Itertools;
use model::{
    AggregateCall, Column, Comparison, Expr, Function, Table, Type, Value,
    derived::{Changed, Definition, Lag, Layout, Measure},
    logical::{JoinKind, Logical, Names, Query, Source},
    plan::{ChangedRows, Changes},
};

use crate::prepare::conditions::substitute;

/// A result, with its columns in the order that they are stored.
pub type Rows = (Logical, Vec<Column>);

/// What each of a definition's columns is in a query.
pub type Binding = Vec<(Column, Expr)>;

pub struct Algebra<'a> {
    pub definition: &'a Definition,
    pub bases: &'a [Arc<Table>],
    pub names: &'a mut Names,
}

/// One relation of one term.
struct Reading {
    rows: Logical,
    binding: Binding,
}

impl Algebra<'_> {
    /// A rollup as an aggregation of its base tables.
    pub fn rolled_up(&mut self) -> (Rows, Binding) {
        let all = (0..self.definition.relations.len()).map(|at| self.read(at, Source::Table(self.base(at)))).collect();
        let Reading { rows, binding } = self.joined(all, None);
        let inputs = self.computed(rows, self.inputs().map(|it| substitute(it, &binding)).collect());
        (self.grouped(inputs), binding)
    }

    /// The rows to add to a rollup, if its measures allow that.
    pub fn difference(&mut self, lag: &Lag) -> Option<Rows> {
        let Definition { relations, keys, measures, .. } = self.definition;
        let changed = |at: usize| lag.of(relations[at].table);
        // Facts change most. Moving first, they are read at the later version, for which scans have more techniques.
        let moves = (0..relations.len()).filter(|&at| changed(at).rows() > 0);
        let moves = moves.sorted_by_key(|&at| Reverse(changed(at).rows())).collect_vec();
        let sides = self.definition.sides();
        let attached = |at| sides.iter().find(|it| it.contains(&at) && relations[it.start].attachment.is_some());
        let subtracts = moves.iter().any(|&at| changed(at).deleted > 0 || attached(at).is_some());
        if subtracts && !measures.iter().all(Measure::is_subtractable) {
            return None;
        }
        let mut terms = vec![];
        for (done, &moving) in moves.iter().enumerate() {
            let others = |this: &mut Self, earlier: &[usize]| {
                let source = |this: &Self, at| match earlier.contains(&at) {
                    true => this.changes(at, lag, ChangedRows::Earlier),
                    false => Source::Table(this.base(at)),
                };
                (0..relations.len()).map(|at| this.read(at, source(this, at))).collect_vec()
            };
            let with_changes = |this: &mut Self| {
                let (mut all, (changes, is_deleted)) = (others(this, &moves[done..]), this.signed_changes(moving, lag));
                all[moving] = changes;
                (all, is_deleted)
            };
            let Some(side) = attached(moving) else {
                let (all, is_deleted) = with_changes(self);
                terms.push((self.joined(all, None), is_deleted));
                continue;
            };
            for (earlier, is_deleted) in [(&moves[done + 1..], Expr::FALSE), (&moves[done..], Expr::TRUE)] {
                let (all, changes) = (others(self, earlier), product(with_changes(self).0.drain(side.clone())));
                terms.push((self.joined(all, Some((side.start, changes))), is_deleted));
            }
        }
        let inputs = |(Reading { rows, binding }, is_deleted)| {
            self.computed(rows, self.inputs().map(|it| substitute(it, &binding)).chain([is_deleted]).collect())
        };
        let terms = terms.into_iter().map(inputs).collect_vec();
        if terms.is_empty() {
            let columns = self.columns();
            return Some((Logical::Values { columns: columns.clone(), rows: vec![] }, columns));
        }
        let all = self.union(terms);
        self.names.rename(all.1[all.1.len() - 1], "deleted".into());
        let (groups, mut columns) = self.grouped(all);
        let is_deleted = columns.pop().expect("it is the last input");
        let signed = |(at, &column): (usize, &Column)| {
            if at < keys.len() || !subtracts {
                return column.into();
            }
            let negated = Expr::call(Function::Negate, [column.into()], column.ty);
            Expr::call(Function::Case, [is_deleted.into(), negated, column.into()], column.ty)
        };
        Some(self.computed(groups, columns.iter().enumerate().map(signed).collect()))
    }

    /// A copy at the later version, in these `columns`.
    pub fn current_copy(&mut self, stored: &Arc<Table>, lag: &Lag, columns: Vec<Column>) -> Logical {
        let changed = lag.of(self.base(0).id);
        let own = if changed.added > 0 { self.columns() } else { columns.clone() };
        let mut kept = self.stored(stored, own.iter().copied().enumerate().collect());
        if changed.deleted > 0 {
            kept = self.against_deleted(JoinKind::Anti, kept, &own, lag);
        }
        if changed.added == 0 {
            return kept;
        }
        Logical::Union { inputs: vec![(kept, own), self.copied(self.changes(0, lag, ChangedRows::Added))], columns }
    }

    /// A scan of these positions of its table, which names the shards that can have rows.
    pub fn stored(&mut self, stored: &Arc<Table>, mut columns: Vec<(usize, Column)>) -> Logical {
        let (mut conditions, mut widened) = (vec![], vec![]);
        for (at, column) in &mut columns {
            if let Some(narrow) = stored.columns.get(*at).filter(|it| it.ty != column.ty) {
                let read = self.names.column(self.names.of(*column).to_owned(), narrow.ty);
                widened.push((*column, cast(read.into(), column.ty)));
                *column = read;
            }
        }
        if let Layout::Parts(count) = self.definition.layout {
            let part = self.names.column("part", Type::BigInt);
            columns.push((width(self.definition), part));
            let parts = (0..count).map(|number| bigint(first_part(stored) + i64::from(number)));
            conditions.push(Expr::call(
                Function::In,
                Vec::from_iter([part.into()].into_iter().chain(parts)),
                Type::Boolean,
            ));
        }
        columns.sort_by_key(|it| it.0);
        let scan = Logical::Scan { source: Source::Table(stored.clone()), alias: stored.name.clone(), columns };
        map(filter(scan, conditions), widened)
    }

    /// New columns for all that is stored but the part.
    pub fn columns(&mut self) -> Vec<Column> {
        let (labels, definition) = (self.labels(), self.definition);
        let types = definition.keys.iter().map(Expr::ty).chain(definition.measures.iter().map(|it| it.ty));
        let mut columns = labels.into_iter().zip(types).map(|(label, ty)| self.names.column(label, ty)).collect_vec();
        if definition.is_copy() {
            columns.extend(self.row_id());
        }
        columns
    }

    pub fn union(&mut self, mut inputs: Vec<Rows>) -> Rows {
        if inputs.len() == 1 {
            return inputs.remove(0);
        }
        let columns = inputs[0].1.iter().map(|&it| self.twin(it)).collect_vec();
        (Logical::Union { inputs, columns: columns.clone() }, columns)
    }

    pub fn twin(&mut self, column: Column) -> Column {
        self.names.column(self.names.of(column).to_owned(), column.ty)
    }

    /// One row for each group, with its measures in `outputs`.
    pub fn added_up(&self, (input, columns): Rows, outputs: &[Column]) -> Logical {
        let (keys, parts) = columns.split_at(self.definition.keys.len());
        let call = |(measure, &part, &output): (&Measure, &Column, &Column)| {
            let function = measure.function.merge().expect("only such measures are stored");
            AggregateCall { function, args: vec![part], order: vec![], output }
        };
        let calls = itertools::izip!(&self.definition.measures, parts, outputs).map(call).collect();
        Logical::Aggregate { input: Box::new(input), keys: keys.to_vec(), calls }
    }

    /// Added up, and without the groups in which everything has cancelled. An UPDATE can change a sum and not the count.
    pub fn netted(&mut self, rows: Rows) -> Rows {
        let (keys, parts) = rows.1.split_at(self.definition.keys.len());
        let (keys, outputs) = (keys.to_vec(), parts.iter().map(|&it| self.twin(it)).collect_vec());
        let sums = outputs.iter().zip(&self.definition.measures).filter(|it| it.1.is_subtractable());
        let remains = crate::prepare::conditions::any(sums.map(|it| is_not_zero(*it.0)).collect());
        (filter(self.added_up(rows, &outputs), vec![remains]), [keys, outputs].concat())
    }

    pub fn changes_of_copy(&mut self, stored: &Arc<Table>, lag: &Lag) -> Rows {
        let added = self.copied(self.changes(0, lag, ChangedRows::Added));
        let no_id = [(); 2].map(|()| Expr::Literal(Value::Null, Type::BigInt));
        let (columns, id) = (self.columns(), self.row_id());
        let read = columns.iter().copied().enumerate().chain((stored.columns.len()..).zip(id)).collect();
        let all = self.stored(stored, read);
        let deleted = (self.against_deleted(JoinKind::Semi, all, &columns, lag), columns);
        let changes =
            [(added, no_id, Expr::TRUE), (deleted, id.map(Expr::from), Expr::FALSE)].map(|(rows, id, adds)| {
                let (rows, columns) = self.as_stored(rows, stored);
                self.computed(rows, columns.into_iter().map(Expr::from).chain(id).chain([adds]).collect())
            });
        self.union(changes.into())
    }

    /// Joins the stored rows of a copy with those that have been deleted. With its key among the conditions, only those move.
    fn against_deleted(&mut self, kind: JoinKind, stored: Logical, columns: &[Column], lag: &Lag) -> Logical {
        let (deleted, theirs) = self.copied(self.changes(0, lag, ChangedRows::Deleted));
        let same = |at: usize, comparison| Expr::from(columns[at]).compare(comparison, theirs[at].into());
        let mut on = (self.definition.keys.len()..columns.len()).map(|at| same(at, Comparison::Equal)).collect_vec();
        if let Layout::Hashed(key) = &self.definition.layout {
            on.extend(key.iter().map(|&at| same(at, Comparison::NotDistinct)));
        }
        join(kind, stored, deleted, on)
    }

    /// What a copy stores of these rows of its base table.
    pub fn copied(&mut self, source: Source) -> Rows {
        let (mut reading, id) = (self.read(0, source), self.row_id());
        if let Logical::Scan { columns, .. } = &mut reading.rows {
            columns.extend((self.base(0).columns.len()..).zip(id));
        }
        let Reading { rows, binding } = self.joined(vec![reading], None);
        let keys = self.definition.keys.iter().map(|key| substitute(key, &binding));
        self.computed(rows, keys.chain(id.map(Expr::from)).collect())
    }

    /// `affected` names an attached side, and keeps only those left rows that match one of these rows.
    fn joined(&self, relations: Vec<Reading>, mut affected: Option<(usize, Reading)>) -> Reading {
        let bound = |all: &[Expr], binding: &Binding| all.iter().map(|it| substitute(it, binding)).collect_vec();
        let mut relations = relations.into_iter();
        let Reading { mut rows, mut binding } = product(relations.next());
        for side in self.definition.sides().into_iter().skip(1) {
            let (first, next) = (&self.definition.relations[side.start], product(relations.by_ref().take(side.len())));
            if let Some((_, changes)) = affected.take_if(|it| it.0 == side.start) {
                let on = bound(first.on(), &[binding.clone(), changes.binding].concat());
                rows = join(JoinKind::Semi, rows, changes.rows, on);
            }
            binding.extend(next.binding);
            rows = join(first.kind(), rows, next.rows, bound(first.on(), &binding));
        }
        Reading { rows: filter(rows, bound(&self.definition.conditions, &binding)), binding }
    }

    /// The rows that a relation has gained or lost, and whether each was lost.
    fn signed_changes(&mut self, at: usize, lag: &Lag) -> (Reading, Expr) {
        let Changed { added, deleted, .. } = lag.of(self.base(at).id);
        let kinds = [(added, ChangedRows::Added, Expr::FALSE), (deleted, ChangedRows::Deleted, Expr::TRUE)];
        let signed = |(_, kind, is_deleted)| {
            let Reading { rows, binding } = self.read(at, self.changes(at, lag, kind));
            self.computed(rows, binding.into_iter().map(|it| it.1).chain([is_deleted]).collect())
        };
        let inputs = kinds.into_iter().filter(|it| it.0 > 0).map(signed).collect();
        let (rows, mut columns) = self.union(inputs);
        let is_deleted = columns.pop().expect("it was put last");
        let binding = self.columns_of(at).into_iter().zip(columns.into_iter().map(Expr::from)).collect();
        (Reading { rows, binding }, is_deleted.into())
    }

    fn changes(&self, at: usize, lag: &Lag, rows: ChangedRows) -> Source {
        let (table, &Lag { after, through, .. }) = (self.base(at), lag);
        let most_rows = match rows {
            ChangedRows::Added => Some(lag.of(table.id).added),
            ChangedRows::Deleted => Some(lag.of(table.id).deleted),
            ChangedRows::Earlier | ChangedRows::Own(_) => None,
        };
        Source::Changes(table, Changes { after, through, rows, most_rows })
    }

    fn read(&mut self, at: usize, source: Source) -> Reading {
        let (table, alias, defined) = (self.base(at), self.alias(at), self.columns_of(at));
        let named = |defined: Column| {
            let (_, position) = Definition::place(defined);
            let column = self.names.column(format!("{alias}.{}", table.columns[position].name), defined.ty);
            ((position, column), (defined, Expr::from(column)))
        };
        let (columns, binding) = defined.into_iter().map(named).unzip();
        Reading { rows: Logical::Scan { source, alias, columns }, binding }
    }

    /// The keys, and then the measures' arguments.
    fn inputs(&self) -> impl Iterator<Item = &Expr> {
        self.definition.keys.iter().chain(self.definition.measures.iter().flat_map(|it| &it.argument))
    }

    /// Columns beyond `inputs` are further keys, and stay last.
    fn grouped(&mut self, (input, columns): Rows) -> Rows {
        let (keys, rest) = columns.split_at(self.definition.keys.len());
        let (mut rest, outputs) = (rest.iter().copied(), self.columns().split_off(keys.len()));
        let call = |(measure, &output): (&Measure, &Column)| {
            let args = rest.by_ref().take(measure.argument.iter().len()).collect();
            AggregateCall { function: measure.function, args, order: vec![], output }
        };
        let calls = self.definition.measures.iter().zip(&outputs).map(call).collect();
        let more = rest.collect_vec();
        let groups = Logical::Aggregate { input: Box::new(input), keys: [keys, &more].concat(), calls };
        (groups, [keys, &outputs, &more].concat())
    }

    /// With the columns of `stored`.
    pub fn as_stored(&mut self, (rows, columns): Rows, stored: &Table) -> Rows {
        let mut all = columns.iter().zip(&stored.columns).map(|(&ours, its)| cast(ours.into(), its.ty)).collect_vec();
        if let Layout::Parts(count) = self.definition.layout {
            let (keys, mut part) = (&all[..self.definition.keys.len()], bigint(first_part(stored)));
            if count > 1 && !keys.is_empty() {
                part = Expr::call(
                    Function::Add,
                    [part, expression::key_bucket(keys.to_vec(), count.into())],
                    Type::BigInt,
                );
            }
            all.push(part);
        }
        self.computed(rows, all)
    }

    /// Each expression gets a column of its own.
    pub fn computed(&mut self, input: Logical, wanted: Vec<Expr>) -> Rows {
        let (mut exprs, mut columns) = (vec![], vec![]);
        for expr in wanted {
            columns.push(match expr {
                Expr::Column(column) if !columns.contains(&column) => column,
                _ => {
                    let column = self.names.column(expression::display(&expr, self.names), expr.ty());
                    exprs.push((column, expr));
                    column
                }
            });
        }
        (map(input, exprs), columns)
    }

    /// What EXPLAIN calls the keys and the measures.
    pub fn labels(&self) -> Vec<String> {
        let mut scratch = Algebra { names: &mut Names::default(), ..*self };
        let binding = scratch.bound();
        let shown = |expr: &Expr| expression::display(&substitute(expr, &binding), scratch.names);
        let call = |it: &Measure| {
            format!(
                "{}({})",
                format!("{:?}", it.function).to_lowercase(),
                it.argument.as_ref().map_or("*".into(), shown)
            )
        };
        self.definition.keys.iter().map(shown).chain(self.definition.measures.iter().map(call)).collect()
    }

    pub fn bound(&mut self) -> Binding {
        (0..self.definition.relations.len())
            .flat_map(|at| self.read(at, Source::Table(self.base(at))).binding)
            .collect()
    }

    fn columns_of(&self, at: usize) -> Vec<Column> {
        let own = self.definition.exprs().flat_map(Expr::columns).filter(|&it| Definition::place(it).0 == at);
        own.sorted_by_key(|it| it.id).dedup().collect()
    }

    fn row_id(&mut self) -> [Column; 2] {
        ["row_write", "row_number"].map(|name| self.names.column(name, Type::BigInt))
    }

    pub fn base(&self, at: usize) -> Arc<Table> {
        let id = self.definition.relations[at].table;
        self.bases.iter().find(|table| table.id == id).expect("the caller gives every base table").clone()
    }

    pub fn alias(&self, at: usize) -> String {
        let name = &self.base(at).name;
        match (0..at).filter(|&earlier| self.base(earlier).name == *name).count() {
            0 => name.clone(),
            earlier => format!("{name}_{}", earlier + 1),
        }
    }

    pub fn query(self, (root, output): Rows) -> Query {
        Query { shared: vec![], recursions: vec![], root, output, order: vec![], names: std::mem::take(self.names) }
    }
}

fn product(relations: impl IntoIterator<Item = Reading>) -> Reading {
    let both = |a: Reading, b: Reading| Reading {
        rows: join(JoinKind::Inner, a.rows, b.rows, vec![]),
        binding: [a.binding, b.binding].concat(),
    };
    relations.into_iter().reduce(both).expect("a side has a relation")
}

/// The stored columns before the part.
pub fn width(definition: &Definition) -> usize {
    definition.keys.len() + if definition.is_copy() { 2 } else { definition.measures.len() }
}

/// Each table numbers its parts differently, or all small ones would be in the same shard.
fn first_part(stored: &Table) -> i64 {
    i64::from(stored.origin.0) << u8::BITS
}

pub fn bigint(number: i64) -> Expr {
    Expr::Literal(Value::Int(number), Type::BigInt)
}

pub fn cast(expr: Expr, ty: Type) -> Expr {
    if expr.ty() == ty { expr } else { Expr::call(Function::Cast, [expr], ty) }
}

pub fn is_not_zero(sum: Column) -> Expr {
    let zero = if sum.ty == Type::BigInt { Value::Int(0) } else { Value::Numeric(0) };
    Expr::from(sum).compare(Comparison::NotEqual, Expr::Literal(zero, sum.ty))
}

pub fn filter(input: Logical, conditions: Vec<Expr>) -> Logical {
    if conditions.is_empty() {
        input
    } else {
        Logical::Filter { input: Box::new(input), condition: Expr::all(conditions) }
    }
}

pub fn map(input: Logical, exprs: Vec<(Column, Expr)>) -> Logical {
    if exprs.is_empty() { input } else { Logical::Map { input: Box::new(input), exprs } }
}

pub fn join(kind: JoinKind, left: Logical, right: Logical, on: Vec<Expr>) -> Logical {
    Logical::Join { kind, left: Box::new(left), right: Box::new(right), on: Expr::all(on) }
}
