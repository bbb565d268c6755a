//! Derived tables: stored queries over base tables, which the planner reads in their place.
//!
//! A *rollup* holds groups of a join. It is a Z-set: one group may have several rows, whose measures add up, and some of
//! which may be negative. So upkeep only appends, and a reader adds the rows up and drops the groups whose count is zero.
//!
//! A *copy* holds some rows and columns of one table, each with the id of its base row.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    Aggregate, Column, ColumnId, Comparison, Distribution, Expr, FullName, Function, Table, TableColumn, TableId, Type,
    Value, Version, logical::JoinKind,
};

/// What a derived table holds, and where. The planner makes them in one spelling, so that equal ones compare equal.
///
/// Its expressions read the columns that `Definition::column` names.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Definition {
    /// Those of inner joins come first.
    pub relations: Vec<Relation>,
    /// On the result of all joins.
    pub conditions: Vec<Expr>,
    pub keys: Vec<Expr>,
    /// A rollup's first is `count(*)`. A copy has none.
    pub measures: Vec<Measure>,
    pub layout: Layout,
    /// The keys that its rows are sorted by.
    pub order: Vec<usize>,
    /// The sums of numerics that are stored in 18 digits, which take a quarter of the space. One that outgrows them fails upkeep.
    pub narrow: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Relation {
    pub table: TableId,
    /// If it begins the right side of a left, semi or anti join with those before it. That side goes on until the next one
    /// begins, and the conditions among its own tables are here too.
    pub attachment: Option<(JoinKind, Vec<Expr>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Measure {
    pub function: Aggregate,
    pub argument: Option<Expr>,
    pub ty: Type,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Layout {
    /// By these of its keys.
    Hashed(Vec<usize>),
    Replicated,
    /// In at most this many shards, so that a reader wakes few nodes. A last column names each row's part.
    Parts(u8),
}

/// A derived table that one statement may read.
#[derive(Clone, Debug)]
pub struct Available {
    pub definition: Arc<Definition>,
    pub table: Arc<Table>,
    pub lag: Lag,
}

/// What has happened to base tables since the version through which a derived table is complete.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Lag {
    pub after: Version,
    /// The version that the statement reads.
    pub through: Version,
    /// A table that is missing here has not changed.
    pub changed: Vec<Changed>,
}

/// The counts may be too high, but are zero only if there is no such row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Changed {
    pub table: TableId,
    pub added: u64,
    pub deleted: u64,
}

/// One aggregation or scan of a query, as the derived table that would answer exactly that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Demand {
    /// A rollup's layout means nothing.
    pub definition: Definition,
    /// Those of its keys by which the rest of the query joins it.
    pub joined_by: Vec<usize>,
    /// About its part of the query's cost.
    pub share: f64,
}

/// More than any table has.
const COLUMNS_PER_RELATION: usize = 1 << 12;

impl Definition {
    pub const NARROW_DIGITS: u8 = 18;

    /// The column at `position` in the table of `relations[relation]`.
    pub fn column(relation: usize, position: usize, ty: Type) -> Column {
        assert!(position < COLUMNS_PER_RELATION);
        Column { id: ColumnId((relation * COLUMNS_PER_RELATION + position) as u32), ty }
    }

    /// The relation and the position of such a column.
    pub fn place(column: Column) -> (usize, usize) {
        (column.id.0 as usize / COLUMNS_PER_RELATION, column.id.0 as usize % COLUMNS_PER_RELATION)
    }

    pub fn is_copy(&self) -> bool {
        self.measures.is_empty()
    }

    /// In order, and each once.
    pub fn bases(&self) -> Vec<TableId> {
        BTreeSet::from_iter(self.relations.iter().map(|it| it.table)).into_iter().collect()
    }

    /// The relations as they are joined: those of inner joins one by one, and then each attached side as a whole.
    pub fn sides(&self) -> Vec<Range<usize>> {
        let mut sides: Vec<Range<usize>> = vec![];
        for (at, relation) in self.relations.iter().enumerate() {
            match sides.last_mut() {
                Some(last) if relation.attachment.is_none() && self.relations[last.start].attachment.is_some() => {
                    last.end += 1
                }
                _ => sides.push(at..at + 1),
            }
        }
        sides
    }

    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        let joins = self.relations.iter().flat_map(Relation::on);
        joins.chain(&self.conditions).chain(&self.keys).chain(self.measures.iter().flat_map(|it| &it.argument))
    }

    /// Whether all of its base tables still exist, with every column that it reads, and every NOT NULL that it relies on.
    pub fn fits(&self, table: impl Fn(TableId) -> Option<Arc<Table>>) -> bool {
        let Some(tables) = self.relations.iter().map(|it| table(it.table)).collect::<Option<Vec<_>>>() else {
            return false;
        };
        let never_null = self.never_null();
        self.exprs().flat_map(Expr::columns).all(|column| {
            let (relation, position) = Self::place(column);
            let fits = |own: &TableColumn| own.ty == column.ty && (own.not_null || !never_null.contains(&column));
            tables[relation].visible().any(|(at, own)| at == position && fits(own))
        })
    }

    /// The columns that must be NOT NULL. A sum without a count of its own takes every row to have a value, and could not
    /// tell NULL from 0. A column that a condition compares has a value in every row that passes.
    fn never_null(&self) -> Vec<Column> {
        let is_counted =
            |it: &Measure| self.measures.contains(&Measure { argument: it.argument.clone(), ..Measure::ROWS });
        let is_compared = |column: Column| {
            self.conditions.iter().any(|it| {
                matches!(it, Expr::Call { function: Function::Compare(Comparison::Equal), args, .. } if args.contains(&column.into()))
            })
        };
        let sums = self.measures.iter().filter(|it| it.is_subtractable() && !is_counted(it));
        sums.flat_map(|it| &it.argument).flat_map(Expr::columns).filter(|&it| !is_compared(it)).collect()
    }

    /// The table that stores it: the keys, the measures or else the base row's id, and the part if it has any.
    pub fn table(&self, id: TableId, name: FullName) -> Table {
        let keys = self.keys.iter().enumerate().map(|(at, key)| (format!("key_{}", at + 1), key.ty()));
        let stored = |at: usize| match self.measures[at].ty {
            Type::Numeric(sum) if self.narrow.contains(&at) => Type::numeric(Self::NARROW_DIGITS, sum.scale),
            ty => ty,
        };
        let measures = (0..self.measures.len()).map(|at| (format!("measure_{}", at + 1), stored(at)));
        let mut columns = Vec::from_iter(keys.chain(measures));
        if self.is_copy() {
            columns.extend(["base_write", "base_number"].map(|name| (name.into(), Type::BigInt)));
        }
        let distribution = match &self.layout {
            Layout::Hashed(key) => Distribution::Hashed(key.clone()),
            Layout::Replicated => Distribution::Replicated,
            Layout::Parts(_) => {
                columns.push(("part".into(), Type::BigInt));
                Distribution::Hashed(vec![columns.len() - 1])
            }
        };
        let columns = columns.into_iter().map(|(name, ty)| TableColumn { name, ty, not_null: false });
        let mut table = Table::new(id, name, columns.collect(), distribution);
        table.properties.cluster_by.clone_from(&self.order);
        table
    }
}

impl Relation {
    pub fn kind(&self) -> JoinKind {
        self.attachment.as_ref().map_or(JoinKind::Inner, |it| it.0)
    }

    pub fn on(&self) -> &[Expr] {
        self.attachment.as_ref().map_or(&[], |it| &it.1)
    }
}

impl Measure {
    pub const ROWS: Self = Self { function: Aggregate::Count, argument: None, ty: Type::BigInt };

    /// Whether a deleted row can be taken out of it. A sum of long numerics would keep that row's scale.
    pub fn is_subtractable(&self) -> bool {
        matches!((self.function, self.ty), (Aggregate::Count | Aggregate::Sum, Type::BigInt | Type::Numeric(_)))
    }
}

impl Lag {
    pub fn of(&self, table: TableId) -> Changed {
        self.changed.iter().copied().find(|it| it.table == table).unwrap_or(Changed { table, added: 0, deleted: 0 })
    }
}

impl Changed {
    pub fn rows(self) -> u64 {
        self.added + self.deleted
    }
}

impl Demand {
    /// Equal for rollups that differ only in literals, and for all copies that distribute one table alike.
    pub fn shape(&self) -> u64 {
        let Definition { relations, conditions, keys, measures, layout, .. } = &self.definition;
        let tables = Vec::from_iter(relations.iter().map(|it| (it.table, it.kind())));
        if self.definition.is_copy() {
            let key = if let Layout::Hashed(key) = layout { key.iter().map(|&at| &keys[at]).collect() } else { vec![] };
            return xxhash_rust::xxh3::xxh3_64(&crate::encode(&(tables, key)));
        }
        let conditions = conditions.iter().chain(relations.iter().flat_map(Relation::on));
        let read = BTreeSet::from_iter(conditions.map(|it| BTreeSet::from_iter(it.columns().iter().map(|it| it.id))));
        let blank =
            |part: &Expr| matches!(part, Expr::Literal(..)).then_some(Expr::Literal(Value::Null, Type::Unknown));
        let computed = keys.iter().map(|key| (None, key));
        let computed =
            computed.chain(measures.iter().filter_map(|it| Some((Some(it.function), it.argument.as_ref()?))));
        let computed = computed.map(|(function, expr)| crate::encode(&(function, expr.replace(&mut &blank))).to_vec());
        xxhash_rust::xxh3::xxh3_64(&crate::encode(&(tables, read, BTreeSet::from_iter(computed))))
    }
}
