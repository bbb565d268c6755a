//! Syntax to statements: resolves names, checks what may stand where, and builds operators.

mod aggregate;
mod alter;
mod alter_column;
mod annotations;
mod arrays;
mod cascade;
mod changes;
mod column_uses;
mod columns_of;
mod comparison;
mod constant_keys;
mod create_table;
mod decimals;
mod deferred;
mod definition;
mod dependencies;
mod derived;
mod draws;
mod drop;
mod effects;
mod enums;
mod expr;
mod files;
mod foreign_keys;
mod formulas;
mod from;
mod function;
mod grants;
mod group_by;
mod guards;
mod join;
mod json;
mod keys;
mod marks;
mod materialized;
mod merge;
mod missing_partitions;
mod modify;
mod names;
mod naming;
mod ordered_set;
mod origins;
mod owned_sequences;
mod parameters;
mod partition_bounds;
mod partition_writes;
mod partitions;
mod pg_catalog;
mod policies;
mod policy_writes;
mod portable;
mod query;
mod recursion;
mod regclass;
mod relations;
mod restored_rows;
mod rights;
mod row_order;
mod sample;
mod scope;
mod select;
mod sequences;
mod series;
mod set_functions;
mod set_operation;
mod statements;
mod steps;
mod stored_types;
mod temporary;
mod upsert;
mod values;
mod views;
mod window;
mod writes;

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

pub use aggregate::NAMES as AGGREGATES;
pub use definition::definition;
pub use dependencies::grouped_keys;
pub use derived::follow_recipe;
pub use expr::signed_number;
use expression::Environment;
pub use foreign_keys::{action_text, referenced_by};
pub use formulas::{default_as_written_now, free_name};
use model::{
    Column, Error, Expr, FullName, Result, SYSTEM_SCHEMAS, SqlState, View, ViewSource, acl::Privileges,
    dependencies::Needed, logical::Logical,
};
pub use naming::column_name;
pub use partition_bounds::condition as partition_condition;
pub use partition_bounds::{any_change_within, bound_text};
pub use partitions::positions_in_parent;
pub use portable::{portable_formula, portable_view};
pub use regclass::{relation_constant, relations_in_constants};
use row_order::RowOrder;
pub use sequences::Found as FoundSequence;
pub use window::NAMES as WINDOW_FUNCTIONS;

use crate::{
    Bound, Parameters, Parsed, PreparedAt, Schema,
    limits::{on_large_stack, too_complex},
    lower::Builder,
    parse::ListedSource,
};

/// Resolves the names in `parsed`, and types its expressions.
pub fn bind(parsed: &Parsed, schema: &dyn Schema, environment: &Environment, parameters: Parameters) -> Result<Bound> {
    let environment = &mut environment.clone();
    let is_built_in = |name: &str| SYSTEM_SCHEMAS.contains(&name) || name == model::temporary::ALIAS;
    environment
        .search_path
        .retain(|name| schema.has_schema(name) && rights::may_use(schema, name) || is_built_in(name));
    let is_earlier = |at: &PreparedAt| (at.now, at.time_zone) != (environment.now, environment.time_zone);
    if let Some(PreparedAt { now, time_zone }) = parsed.prepared_at().filter(is_earlier) {
        environment.literal_clock = Some(views::clock_at(now, time_zone));
    }
    on_large_stack(|| {
        let mut binder = Binder::new(schema, environment, parameters);
        let mut statement = binder.statement(parsed.syntax());
        // A write that names a column must pass the policies for SELECT too. Only binding it shows whether it does.
        if statement.is_ok() && binder.policed.is_some() && binder.rights.names_written_column {
            binder = Binder::new(schema, environment, parameters);
            binder.rights.names_written_column = true;
            statement = binder.statement(parsed.syntax());
        }
        let mut statement = binder.unless_draws_are_left(statement)?;
        binder.check_populated()?;
        binder.check_complete()?;
        binder.refuse_only(parsed)?;
        binder.needs_of(&mut statement)?;
        binder.check_new_names(&mut statement)?;
        let statement = binder.with_consequences(statement)?;
        Ok(Bound {
            statement,
            parameter_types: binder.parameters.types()?,
            needs: binder.rights.needs.take(),
            partition_uses: binder.partition_uses.take(),
            reads_catalog: binder.catalog.is_read,
        })
    })
}

struct Binder<'a> {
    schema: &'a dyn Schema,
    environment: Environment,
    parameters: parameters::Inference<'a>,
    builder: Builder,
    /// Those of a write that come before the query that is being built.
    steps: Vec<crate::Step>,
    draws: draws::State,
    /// The SELECTs that enclose what is being bound, outermost first.
    blocks: Vec<scope::Block>,
    /// The WITH queries that are visible, outermost first.
    ctes: Vec<(String, Rows)>,
    /// The columns and aggregates that the text has named so far, in its order and as often as it does.
    mentions: Vec<Column>,
    /// The views that are being expanded, outermost first. The last says what names mean.
    open_views: Vec<Arc<View>>,
    /// The view whose definition this is, and what its own text has named so far.
    defined_view: Option<(FullName, Vec<ViewSource>)>,
    /// If a view is being bound for its `definition`.
    respellings: Option<definition::Respellings>,
    /// If a view is being bound to learn whether it depends on a column.
    column_uses: Option<column_uses::ColumnUses>,
    /// The primary keys that the outermost view's own text has relied on in a GROUP BY.
    grouped_keys: BTreeSet<Needed>,
    /// Those of the columns that the statement defines. They hide others of their names, but cannot be drawn from yet.
    new_sequences: Vec<FullName>,
    /// Those that it takes out of serial columns. They keep their names.
    released_sequences: Vec<FullName>,
    /// What its definition says that names in that text mean.
    listed_sources: Vec<ListedSource>,
    /// Only the columns and sources of a view's text are wanted. So no constant is computed, and no view is written out.
    is_outlining: bool,
    next_select_is_of_exists: bool,
    /// Whether a default or a CHECK is being bound.
    is_in_formula: bool,
    catalog: pg_catalog::State<'a>,
    materialized: materialized::State,
    rights: rights::State,
    /// If the statement writes to a table through one of its partitions.
    written_partition: Option<partitions::Partition>,
    partition_uses: std::cell::RefCell<Vec<(model::TableId, model::partitions::PartitionUse)>>,
    /// One that the statement reads, although it misses a partition.
    incomplete_parent: Option<Arc<model::Table>>,
    has_found_partitioned: std::cell::Cell<bool>,
    /// The kind of a write whose plan applies its table's row policies.
    policed: Option<Privileges>,
    /// The text is our own, and moves rows for a change of a definition. It must find all of them, whatever policies hide.
    moves_rows: bool,
    deferred: HashMap<Column, deferred::Deferred>,
    /// What a short text has been written out to: constants, parameters and views.
    written_out_bytes: usize,
}

/// A query, bound.
#[derive(Clone)]
struct Rows {
    plan: Logical,
    /// Columns of `plan`, or literals of unknown type, to which whatever reads the query may still give one.
    outputs: Vec<(String, Expr)>,
    order: RowOrder,
}

impl<'a> Binder<'a> {
    fn new(schema: &'a dyn Schema, environment: &Environment, parameters: Parameters<'a>) -> Self {
        Self {
            schema,
            environment: Environment { enums: Default::default(), ..environment.clone() },
            parameters: parameters::Inference::new(parameters),
            builder: Builder::default(),
            steps: Vec::new(),
            draws: Default::default(),
            blocks: Vec::new(),
            ctes: Vec::new(),
            mentions: Vec::new(),
            open_views: Vec::new(),
            defined_view: None,
            respellings: None,
            column_uses: None,
            grouped_keys: BTreeSet::new(),
            new_sequences: Vec::new(),
            released_sequences: Vec::new(),
            listed_sources: Vec::new(),
            is_outlining: false,
            next_select_is_of_exists: false,
            is_in_formula: false,
            catalog: Default::default(),
            materialized: Default::default(),
            rights: Default::default(),
            written_partition: None,
            partition_uses: Default::default(),
            incomplete_parent: None,
            has_found_partitioned: false.into(),
            policed: None,
            moves_rows: false,
            deferred: HashMap::new(),
            written_out_bytes: 0,
        }
    }

    /// Counts what the statement grows by beyond its text, for which its node has made no room.
    fn write_out(&mut self, bytes: usize) -> Result<()> {
        self.written_out_bytes += bytes;
        if self.written_out_bytes > expression::value_limit_bytes() {
            return Err(too_complex(
                "With its views, parameters and constants written out, it is too long for this node.",
            )
            .with_hint("Put long values or lists into a table, or give the nodes more memory."));
        }
        Ok(())
    }
}

fn fail<T>(state: SqlState, message: impl Into<String>) -> Result<T> {
    Err(Error::new(state, message))
}

/// Fails with the name of the first clause that is present.
fn refuse(clauses: &[(bool, &str)]) -> Result<()> {
    clauses.iter().find(|(present, _)| *present).map_or(Ok(()), |(_, name)| Err(Error::unsupported(name)))
}
