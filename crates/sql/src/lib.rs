//! SQL text to statements and logical queries, with PostgreSQL 15's meaning.
//!
//! `parse` reads text, `bind` resolves names, and `lower` says subqueries, DISTINCT and grouping sets with plain joins
//! and aggregates. The types of functions and operators belong to the `expression` crate. This one never knows where
//! rows live, how many there are, or how a query runs.

mod bind;
mod function_script;
mod limits;
mod lower;
mod parse;
mod pg_catalog;
pub mod rights;
mod rights_script;
mod schema;
mod script;
mod statement;
#[cfg(test)]
mod tests;

pub use bind::ReplicatedChanges;
pub use bind::constants;
pub use bind::{AGGREGATES, WINDOW_FUNCTIONS, bind, column_name, definition, partition_condition, signed_number};
pub use bind::{any_change_within, follow_recipe};
pub use limits::STACK_BYTES;
pub use lower::tree::columns_read;
pub use parse::{ConnectionString, NewSubscription, SubscriptionCommand, SubscriptionVerb};
pub use parse::{
    GroupCommand, MAX_NAME_BYTES, Parsed, PreparedAt, controls_transaction, declared_type, defaulted_columns,
    has_begin, identifier, is_untyped, memory_needed, names_in_list, parse, partition_of, quote_name, sql_type,
    statements_in,
};
pub use parse::{Signal, asks_for_role};
pub use pg_catalog::KeptNames;
pub use rights_script::{role_additions, role_definition};
pub use schema::{MemorySchema, Schema, Surroundings, SystemTable};
pub use script::{
    check_restorable, create_table, create_view, declaration, distribution_text, foreign_key_statements,
    index_definition, quote, quote_full_name, schema_definition, table_definition, view_definition,
};
pub use statement::{
    Alteration, Bound, Cloning, CopyFormat, CopyOptions, Declaration, Dependents, Draw, ForceQuote, Isolation, KeyUse,
    LocationCommand, Motion, OldRows, OnCommit, Parameters, Part, Premises, SessionCommand, Statement, Step,
    TransactionModes, Write,
};
pub use statement::{Apart, Call, DerivedCommand, NewDerived, Rounds};

/// The one view of `pg_catalog` whose columns and rows only a node knows.
pub const ACTIVITY_VIEW: &str = "pg_stat_activity";
