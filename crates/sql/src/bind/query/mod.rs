//! Queries and expressions. It knows nothing of the statements that write or define.

mod aggregate;
mod aliases;
mod arrays;
mod asof_join;
mod cells;
mod changes;
mod clauses;
mod column_rights;
mod column_uses;
mod columns_of;
mod comparison;
mod constant_keys;
pub mod constants;
mod decimals;
mod deferred;
mod draws;
mod expr;
mod files;
mod formulas;
mod from;
mod function;
mod group_by;
mod guards;
mod join;
mod json;
mod locks;
mod marks;
mod naming;
mod newer;
mod one_relation;
mod open;
mod ordered_set;
mod origins;
mod output;
mod overloads;
mod own_writes;
mod parameters;
mod past;
mod pg_catalog;
mod pivot;
mod policies;
mod reads;
mod recursion;
mod respellings;
mod returned;
mod row_order;
mod sample;
mod scope;
mod select;
mod series;
mod set_functions;
mod set_operation;
mod sql_functions;
mod star;
mod steps;
mod stored_types;
mod summaries;
mod types;
mod values;
mod views;
mod window;
mod with_needs;

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

pub use aggregate::NAMES as AGGREGATES;
pub use changes::no_such_bookmark;
pub use column_uses::ColumnUses;
pub use draws::{calls_a_sequence, sequence_name_in};
pub use expr::{is_mismatch, signed_number, string, unnested};
use expression::Environment;
pub use files::shape;
pub use formulas::{IN_CHECK, cannot_use, names_in, scope_of};
pub use function::{built_in, plain_call};
pub use join::Kind;
pub use marks::is_c;
use model::{Column, Expr, Result, Table, Type, dependencies::Needed, logical::Logical};
pub use naming::column_name;
pub use output::rename_outputs;
pub use respellings::{Respelling, Respellings, still_serves};
pub use returned::{Traits, returned_in};
pub use scope::{Clause, Field, Scope};
pub use steps::Returned;
pub use stored_types::declared_type;
pub use values::{IN_VALUES, is_listed, unequal_lengths};
pub use views::{clock_at, literal_clock};
pub use window::NAMES as WINDOW_FUNCTIONS;

use super::{fail, refuse, resolve::Resolver};
use crate::{Parameters, Premises, Schema, Step, limits::too_complex, lower::Builder};

pub struct QueryBinder<'a> {
    pub schema: &'a dyn Schema,
    pub resolver: Resolver<'a>,
    pub environment: Environment,
    parameters: parameters::Inference<'a>,
    pub builder: Builder,
    /// Those that come before the query that is being built.
    pub steps: Vec<Step>,
    pub draws: draws::State,
    /// The SELECTs that enclose what is being bound, outermost first.
    blocks: Vec<scope::Block>,
    /// The WITH queries that are visible, outermost first, each with its number in `with_needs`, if it has one.
    ctes: Vec<(String, Rows, Option<usize>)>,
    with_needs: with_needs::WithNeeds,
    /// The position in `ctes` of each one that the text has named so far.
    pub named_ctes: Vec<usize>,
    /// Those of the function whose body is being bound.
    pub arguments: Option<sql_functions::Arguments>,
    /// The columns and aggregates that the text has named so far, in its order and as often as it does.
    mentions: Vec<Column>,
    /// Tables with the columns that it takes SELECT to name, as for the table that a statement changes.
    unread: Vec<(Arc<Table>, Vec<Column>)>,
    column_rights: column_rights::ColumnRights,
    /// Whether the text has named one of those.
    pub names_written_column: bool,
    pub notes: ViewNotes,
    /// Only the columns and sources of a view's text are wanted. So no constant is computed, and no view is written out.
    pub is_outlining: bool,
    next_select_is_of_exists: bool,
    /// Whether a default or a CHECK is being bound.
    is_in_formula: bool,
    catalog: pg_catalog::State<'a>,
    pub reads: reads::Reads,
    locks: locks::Locks,
    pub own_writes: own_writes::OwnWrites,
    /// For each column of its RETURNING.
    pub returned: Vec<returned::Traits>,
    deferred: HashMap<Column, deferred::Deferred>,
    /// The conditions that have become columns, to guard what is deferred.
    computed_guards: HashMap<Expr, Column>,
    /// What a short text has been written out to: constants, parameters and views.
    written_out_bytes: usize,
}

/// What binding the outermost view's own text has shown of it.
#[derive(Default)]
pub struct ViewNotes {
    /// Only if the caller has asked for them.
    pub respellings: Option<Respellings>,
    /// Only if the caller has asked about a column.
    pub column_uses: Option<ColumnUses>,
    /// The primary keys that it relies on in a GROUP BY.
    pub grouped_keys: BTreeSet<Needed>,
}

/// A query, bound.
#[derive(Clone)]
pub struct Rows {
    pub plan: Logical,
    /// Columns of `plan`, or literals of unknown type, to which whatever reads the query may still give one.
    pub outputs: Vec<(String, Expr)>,
    pub order: row_order::RowOrder,
}

impl<'a> QueryBinder<'a> {
    pub fn new(schema: &'a dyn Schema, environment: &Environment, parameters: Parameters<'a>) -> Self {
        let environment =
            Environment { enums: Default::default(), cluster_version: schema.cluster_version(), ..environment.clone() };
        Self {
            schema,
            resolver: Resolver::new(schema, &environment),
            environment,
            parameters: parameters::Inference::new(parameters),
            builder: Builder::default(),
            steps: Vec::new(),
            draws: Default::default(),
            blocks: Vec::new(),
            ctes: Vec::new(),
            with_needs: Default::default(),
            named_ctes: Vec::new(),
            arguments: None,
            mentions: Vec::new(),
            unread: Vec::new(),
            column_rights: Default::default(),
            names_written_column: false,
            notes: ViewNotes::default(),
            is_outlining: false,
            next_select_is_of_exists: false,
            is_in_formula: false,
            catalog: Default::default(),
            reads: Default::default(),
            locks: Default::default(),
            own_writes: Default::default(),
            returned: Vec::new(),
            deferred: HashMap::new(),
            computed_guards: HashMap::new(),
            written_out_bytes: 0,
        }
    }

    /// A binder for another text, which shares only the schema and the environment. What that needs is not the statement's.
    pub fn apart(&self) -> Self {
        Self::new(self.schema, &self.environment, Parameters::NONE)
    }

    pub fn parameter_types(&self) -> Result<Vec<Type>> {
        self.parameters.types()
    }

    pub fn parameter_types_so_far(&self) -> Vec<Option<Type>> {
        self.parameters.types_so_far()
    }

    pub fn reads_catalog(&self) -> bool {
        self.catalog.is_read
    }

    pub fn premises(&mut self) -> Premises {
        let reads_definitions = self.reads.premises.reads_definitions || self.catalog.is_consulted;
        self.reads.premises.views.extend(self.resolver.missed_functions.take());
        Premises {
            reads_definitions,
            rests_on_names: self.resolver.rests_on_names.get(),
            reads_unversioned: self.reads.reads_as_caller,
            ..std::mem::take(&mut self.reads.premises)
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
