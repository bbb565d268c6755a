//! Everything about values, with PostgreSQL 15's meaning in the locale C.UTF-8.
//!
//! - `typing` turns names and arguments into a `model::Expr` in which every cast is explicit.
//! - `facts`, `fold` and `display` tell the planner about an expression.
//! - `run` evaluates one over Arrow batches, and `builtins` lists the functions.
//! - `array` and `json` have the bytes of arrays and documents.
//! - `formats` reads and writes PostgreSQL's text and binary formats, and `oids` has its numbers for our types.
//!
//! It never knows SQL's syntax, tables, or where an expression runs.
//!
//! One invariant is shared with every crate that makes arrays: a `Type::Numeric` never has more digits than its
//! precision. Arithmetic skips its overflow checks on the strength of that.

mod access_paths;
pub mod array;
mod builtins;
mod calendar;
mod comoments;
mod decimal;
mod display;
mod environment;
mod facts;
mod fold;
mod formats;
mod infinity;
mod json;
mod limit;
mod long;
pub mod marks;
mod moments;
pub mod oids;
mod places;
mod run;
mod sketches;
mod spelling;
#[cfg(test)]
mod tests;
mod transcendental;
mod typing;
mod unicode;
mod zone;

pub use access_paths::{AccessPath, Link, access_paths};
pub use builtins::{
    Constraint, call_since, checked, function_signatures, function_since, key_bucket, key_range, plain_functions,
    quote_ident, random, signatures, spelling_since,
};
pub use comoments::CoMoments;
pub use decimal::Decimal;
pub use display::display;
pub use environment::{Environment, KnownEnums, LastValues, LiteralClock};
pub use facts::{
    TimeGrain, can_fail, can_outgrow, can_swell, is_never_zero, is_strict, is_volatile, keeps_values_apart,
    needs_guard, time_grain,
};
pub use fold::{fold, fold_around_marks};
pub use formats::{
    ColumnBuilder, ColumnWriter, Convention, admit, catalog::named_oid, convention_of, exponent_bytes, iso_offset,
    parse_binary, parse_text,
};
pub use infinity::{allow_infinite_times, own_bound, with_foreign_infinities};
pub use json::write::JsonWriter;
pub use limit::{
    VALUES_PER_BUDGET, check_row_lengths, is_beyond_limit, set_value_limit, text_bytes, value_limit_bytes,
    values_bytes, within_limit,
};
pub use long::Long;
pub use moments::{LongPowerSums, Moments, PowerSums};
pub use places::Places;
pub use run::{
    Compiled, CompiledList, UNFIT_DECIMAL, as_numeric, as_scaled, canonical, compare_in_any_form, evaluate_constant,
    from_text, take, to_text,
};
pub use sketches::{DistinctSketch, QuantileSketch, Sketch};
pub use typing::{
    Coercion, Fit, Gathering, SetColumn, Spread, array_of, average, call, case, cast, catalog_call, coalesce,
    common_type, common_type_of, compare_with_elements, count_from_sketch, elements_of, in_list, interpolate,
    is_paired_statistic, is_set_function, json_object_of_row, json_record_field, keyed_value, least_coercion, midpoint,
    number_literal, pair, paired_statistic, quantile_from_sketch, require_order, retyped, set_call, several_dimensions,
    slice, sortable_letter, sorted_letter, spread, subscript, sum_type, summand_type, try_cast, value_hash,
    value_of_keyed, with_padding,
};
pub use unicode::{UNICODE_VERSION, unicode_tables};
pub use zone::{TimeZone, zone_rules_edition};
