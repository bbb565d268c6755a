//! The queries that look for a key which two rows share. They are ordinary queries, so they are planned, spill and survive
//! failures as any other.

use std::sync::Arc;

use arrow::array::ArrayRef;
use model::{
    Aggregate, AggregateCall, Column, Comparison, Expr, Function, Result, RowId, Table, Type, UniqueKey, Value,
    Version,
    logical::{JoinKind, Logical, Names, Query, Source},
    plan::{ChangedRows, Changes},
};
use shards::Written;

/// The keys of up to this many rows are written into the query, and looked up.
const LISTED_ROWS: u64 = 2048;

/// If one row of the table in this many is new, grouping all of them costs less than first finding those with a new key.
const GROUPED_ONE_IN: u64 = 3;

/// Rows that a transaction has added to a table.
pub struct NewRows {
    /// They are all of its rows from this one on.
    first: RowId,
    pub count: u64,
    /// The columns of the table's keys at their positions, if the rows are few and the coordinator has them.
    pub values: Option<Vec<ArrayRef>>,
}

/// Builds a query that delivers the columns of one key.
pub struct KeyQuery<'a> {
    table: &'a Arc<Table>,
    key: &'a UniqueKey,
    names: Names,
}

/// A plan, and its columns of the key.
type Keys = (Logical, Vec<Column>);

impl NewRows {
    pub fn new(table: &Table, Written { rows, kept, .. }: &Written, first: RowId) -> Result<Self> {
        let is_at_hand = *rows <= LISTED_ROWS && *rows == kept.tally().rows;
        Ok(Self { first, count: *rows, values: is_at_hand.then(|| kept.key_columns(table)).transpose()? })
    }

    pub fn as_changes(&self) -> Changes {
        let (after, through) = Default::default();
        Changes { after, through, rows: ChangedRows::Own(self.first), most_rows: Some(self.count) }
    }
}

impl<'a> KeyQuery<'a> {
    pub fn new(table: &'a Arc<Table>, key: &'a UniqueKey) -> Self {
        Self { table, key, names: Names::default() }
    }

    /// All keys of these rows.
    pub fn of(mut self, new: &NewRows) -> Query {
        let keys = self.own(new);
        self.finish(keys)
    }

    /// Any one key of the table that may be among those of these rows.
    pub fn near(mut self, new: &NewRows) -> Query {
        let near = self.scan(Source::Table(self.table.clone()), new.values.as_deref());
        self.one(near)
    }

    /// Any one key that two rows of the table share.
    pub fn doubled(mut self) -> Query {
        let all = self.scan(Source::Table(self.table.clone()), None);
        self.one_doubled(all)
    }

    /// As `doubled`, for a table of so many rows in which only the new ones can be to blame.
    pub fn doubled_by(mut self, new: &NewRows, table_rows: u64) -> Query {
        let mut near = self.scan(Source::Table(self.table.clone()), new.values.as_deref());
        if new.values.is_none() && new.count * GROUPED_ONE_IN < table_rows {
            let own = self.own(new);
            near = self.among(near, own);
        }
        self.one_doubled(near)
    }

    /// Any one key of these rows that others have added between two versions, in about so many rows.
    pub fn added_by_others(mut self, new: &NewRows, (after, through): (Version, Version), rows: u64) -> Query {
        let added = Changes { after, through, rows: ChangedRows::Added, most_rows: Some(rows) };
        let (theirs, own) =
            (self.scan(Source::Changes(self.table.clone(), added), new.values.as_deref()), self.own(new));
        let shared = self.among(theirs, own);
        self.one(shared)
    }

    fn own(&mut self, new: &NewRows) -> Keys {
        self.scan(Source::Changes(self.table.clone(), new.as_changes()), new.values.as_deref())
    }

    /// Leaves out the rows that a NULL sets apart from all others, and those with a value that is not `listed`.
    fn scan(&mut self, source: Source, listed: Option<&[ArrayRef]>) -> Keys {
        let (mut columns, mut conditions) = (Vec::new(), Vec::new());
        for &at in &self.key.columns {
            let defined = &self.table.columns[at];
            let column = self.names.column(&defined.name, defined.ty);
            columns.push((at, column));
            if let Some(listed) = listed {
                conditions.push(is_one_of(column, &listed[at], !self.key.nulls_distinct));
            } else if self.key.nulls_distinct && !defined.not_null {
                conditions.push(Expr::call(Function::Not, [is_null(column)], Type::Boolean));
            }
        }
        let key = columns.iter().map(|&(_, column)| column).collect();
        let input = Box::new(Logical::Scan { source, alias: self.table.name.clone(), columns });
        (Logical::Filter { input, condition: Expr::all(conditions) }, key)
    }

    fn among(&self, (left, key): Keys, (right, others): Keys) -> Keys {
        let comparison = if self.key.nulls_distinct { Comparison::Equal } else { Comparison::NotDistinct };
        let on =
            Expr::all(key.iter().zip(others).map(|(&one, other)| Expr::from(one).compare(comparison, other.into())));
        (Logical::Join { kind: JoinKind::Semi, left: Box::new(left), right: Box::new(right), on }, key)
    }

    fn one_doubled(mut self, (rows, key): Keys) -> Query {
        let output = self.names.column("count(*)", Type::BigInt);
        let calls = vec![AggregateCall { function: Aggregate::Count, args: Vec::new(), order: Vec::new(), output }];
        let input = Box::new(Logical::Aggregate { input: Box::new(rows), keys: key.clone(), calls });
        let condition = Expr::from(output).compare(Comparison::Greater, Expr::Literal(Value::Int(1), Type::BigInt));
        self.one((Logical::Filter { input, condition }, key))
    }

    fn one(self, (rows, key): Keys) -> Query {
        self.finish((Logical::Limit { input: Box::new(rows), order: Vec::new(), offset: 0, count: Some(1) }, key))
    }

    fn finish(self, (root, output): Keys) -> Query {
        Query { shared: Vec::new(), recursions: Vec::new(), root, output, order: Vec::new(), names: self.names }
    }
}

fn is_one_of(column: Column, values: &ArrayRef, nulls_match: bool) -> Expr {
    let mut values = Vec::from_iter((0..values.len()).map(|row| Value::from_array(values, row)));
    values.sort();
    values.dedup();
    let has_null = values.extract_if(.., |value| *value == Value::Null).count() > 0;
    let mut literals = values.into_iter().map(|value| Expr::Literal(value, column.ty));
    let is_listed = match literals.len() {
        0 | 1 => literals.next().map_or(Expr::FALSE, |only| Expr::from(column).compare(Comparison::Equal, only)),
        _ => Expr::call(Function::In, Vec::from_iter([column.into()].into_iter().chain(literals)), Type::Boolean),
    };
    if has_null && nulls_match {
        Expr::call(Function::Or, [is_null(column), is_listed], Type::Boolean)
    } else {
        is_listed
    }
}

fn is_null(column: Column) -> Expr {
    Expr::call(Function::IsNull, [column.into()], Type::Boolean)
}
