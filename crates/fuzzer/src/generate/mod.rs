//! Random queries that have exactly one right answer.
//!
//! A `LIMIT` comes with an order over all columns, and no float or numeric is turned into text or divided where that
//! would show which of some equal values was chosen. Sizes are estimated along the way, to keep joins from exploding.

mod expr;
mod from;
mod identities;
mod models;
mod order;
mod scales;
mod searches;
mod select;
mod sets;
mod subquery;
mod warehouse;

use std::cell::{Cell, RefCell};

use crate::{dice::Dice, values::Kind};

const MAX_TABLES: usize = 8;

/// No join or subquery is expected to consider more pairs of rows than this.
const MAX_PAIRS: f64 = 20_000.0;

pub struct Query {
    pub sql: String,
    /// Whether its `ORDER BY` decides the place of every row.
    pub ordered: bool,
    /// Whether some row may raise an error, which then depends on the order of evaluation. Any other query must succeed.
    pub may_fail: bool,
    /// Whether one numeric may stand for others that equal it, as the key of a group or a maximum does. Which is open.
    pub chooses: bool,
}

#[derive(Clone)]
pub struct Relation {
    pub sql: String,
    pub columns: Vec<Column>,
    pub rows: f64,
}

impl Relation {
    fn is_view(&self) -> bool {
        self.sql.contains("_v")
    }

    /// As `Query::chooses`, if it is a view.
    fn chooses(&self) -> bool {
        self.is_view() && self.columns.iter().any(|column| column.kind == Kind::Numeric)
    }
}

/// A column, or an expression that can be used like one.
#[derive(Clone)]
pub struct Column {
    pub sql: String,
    pub kind: Kind,
    /// Stays the same while the query shrinks, as names do not.
    pub identity: u64,
    /// The chance that two rows have the same value.
    pub collisions: f64,
    /// Its place in its table's distribution key.
    pub key_part: Option<usize>,
    /// Only a plain column can be named in a subquery.
    pub plain: bool,
}

impl Column {
    pub fn new(sql: String, kind: Kind, identity: u64) -> Self {
        Self { sql, kind, identity, collisions: 0.5, key_part: None, plain: true }
    }
}

/// What an expression can name.
#[derive(Clone, Default)]
struct Scope {
    columns: Vec<Column>,
    outer: Vec<Column>,
    /// How often the expression is evaluated.
    rows: f64,
    /// How many more levels of subqueries may follow.
    depth: usize,
}

struct Generator<'a> {
    dice: &'a Dice,
    relations: &'a [Relation],
    /// The `WITH` queries in scope.
    named: RefCell<Vec<Relation>>,
    tables: Cell<usize>,
    aliases: Cell<usize>,
    allow_errors: bool,
    may_fail: Cell<bool>,
    chooses: Cell<bool>,
}

pub fn query(dice: &Dice, relations: &[Relation]) -> Query {
    let generator = Generator::new(dice, relations, dice.chance(8));
    let chooses =
        |sql: &str| generator.chooses.get() || relations.iter().any(|it| it.chooses() && sql.contains(&it.sql));
    if let Some(sql) = dice.chance(8).then(|| generator.warehouse_query()).flatten() {
        return Query { chooses: chooses(&sql), sql, ordered: false, may_fail: false };
    }
    let scope = Scope { rows: 1.0, depth: dice.weighted(&[(25, 0), (45, 1), (22, 2), (8, 3)]), ..Scope::default() };
    let (relation, ordered) = match dice.chance(6) {
        true => generator.over_sorted_subquery(&scope),
        false => generator.query(&scope, None, true),
    };
    if let Some(sql) = dice.maybe(4, || generator.identity_query()).flatten() {
        return Query { sql, ordered: false, may_fail: false, chooses: false };
    }
    if let Some(sql) = dice.maybe(15, || generator.scales_query()).flatten() {
        return Query { sql, ordered: false, may_fail: false, chooses: false };
    }
    if let Some(sql) = dice.maybe(15, || generator.search_query()).flatten() {
        return Query { sql, ordered: false, may_fail: false, chooses: true };
    }
    if let Some(sql) = dice.maybe(7, || generator.model_query()).flatten() {
        return Query { sql, ordered: false, may_fail: false, chooses: false };
    }
    Query { chooses: chooses(&relation.sql), sql: relation.sql, ordered, may_fail: generator.may_fail.get() }
}

pub fn view(dice: &Dice, relations: &[Relation]) -> Relation {
    let generator = Generator::new(dice, relations, false);
    generator.tables.set(MAX_TABLES - 2);
    generator.query(&Scope { rows: 1.0, ..Scope::default() }, None, false).0
}

/// Chooses some rows of a table that is called `r`.
pub fn rows_of(dice: &Dice, table: &Relation) -> String {
    let columns = table.columns.iter().map(|it| Column { sql: format!("r.{}", it.sql), ..it.clone() }).collect();
    Generator::new(dice, &[], false).fill("{bool} AND {bool}", &Scope { columns, ..Scope::default() }, Kind::Bool, 0)
}

impl<'a> Generator<'a> {
    fn new(dice: &'a Dice, relations: &'a [Relation], allow_errors: bool) -> Self {
        let (named, tables, aliases, may_fail, chooses) = Default::default();
        Self { dice, relations, named, tables, aliases, allow_errors, may_fail, chooses }
    }

    fn alias(&self, letter: char) -> String {
        format!("{letter}{}", self.aliases.replace(self.aliases.get() + 1))
    }

    /// Notes that of rows which are equal in these columns, only some may be taken, or in any order.
    fn choose_among(&self, columns: &[Column]) {
        self.chooses.set(self.chooses.get() || columns.iter().any(|column| column.kind == Kind::Numeric));
    }

    fn has_room(&self) -> bool {
        self.tables.get() < MAX_TABLES
    }

    /// Distribution keys are favoured, because the plans that use them are the ones that can go wrong.
    fn column<'c>(&self, columns: &'c [Column], fits: impl Fn(&Column) -> bool) -> Option<&'c Column> {
        let key = |column: &&Column| (column.identity, if column.key_part.is_some() { 3 } else { 1 });
        self.dice.stable(columns.iter().filter(|column| fits(column)), key)
    }

    fn any_column(&self, columns: &[Column]) -> Column {
        self.column(columns, |_| true).expect("every relation has a column").clone()
    }
}

impl Scope {
    /// The surroundings of a subquery that stands in an expression here.
    fn inside(&self) -> Scope {
        let outer = self.columns.iter().filter(|column| column.plain).chain(&self.outer).cloned().collect();
        Scope { columns: vec![], outer, rows: self.rows, depth: self.depth.saturating_sub(1) }
    }

    /// The surroundings of a subquery that names nothing from here.
    fn apart(&self) -> Scope {
        Scope { rows: 1.0, depth: self.depth.saturating_sub(1), ..Scope::default() }
    }

    fn with(&self, columns: Vec<Column>, rows: f64) -> Scope {
        Scope { columns, outer: self.outer.clone(), rows: self.rows * rows.max(1.0), depth: self.depth }
    }

    /// Only its own columns, and no subqueries.
    fn bare(&self) -> Scope {
        Scope { columns: self.columns.clone(), rows: self.rows, ..Scope::default() }
    }
}
