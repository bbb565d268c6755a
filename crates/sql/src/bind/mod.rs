//! Syntax to statements: resolves names, checks what may stand where, and builds operators.
//!
//! Each folder uses only those before it here, and `statements` gives a statement to one of them.
//!
//! | folder | its type | binds |
//! |---|---|---|
//! | `resolve` | `Resolver` | the names of relations, types and sequences, and notes the privileges that using them takes |
//! | `query` | `QueryBinder` | queries and expressions, also those that are stored as text |
//! | `write` | `WriteBinder` | INSERT, UPDATE, DELETE, MERGE and COPY |
//! | `describe` | | the texts of views and formulas once more, to show them or to learn what they use |
//! | `define` | `DefinitionBinder` | CREATE, ALTER, DROP, GRANT and their kin |

mod chain;
mod define;
mod describe;
mod only;
mod query;
mod resolve;
mod statements;
mod write;

pub use define::{follow_recipe, free_name};
pub use describe::{default_as_written_now, definition, grouped_keys, portable_formula, portable_view};
use expression::Environment;
use model::{
    Error, Result, SYSTEM_SCHEMAS, SqlState,
    history::{Ending, PastState},
};
pub use query::constants;
pub use query::{AGGREGATES, WINDOW_FUNCTIONS, column_name, signed_number};
pub use resolve::{
    Found as FoundSequence, action_text, bound_text, condition as partition_condition, positions_in_parent,
    referenced_by,
};
use statements::StatementBinder;
pub use write::{ReplicatedChanges, any_change_within};

use crate::{Bound, Parameters, Parsed, PreparedAt, Schema, limits::on_large_stack, parse::Syntax};

/// A statement that fits no table of today is tried on so many past states.
const STATES_TRIED: usize = 32;

/// Resolves the names in `parsed`, and types its expressions.
pub fn bind(parsed: &Parsed, schema: &dyn Schema, environment: &Environment, parameters: Parameters) -> Result<Bound> {
    let bound = bind_in(parsed, schema, environment, parameters);
    if bound.is_ok() || !matches!(parameters, Parameters::Declared(_)) || !parsed.is_dated_by_parameter() {
        return bound;
    }
    // The time has yet to come, and may be one at which the tables had other columns.
    let (text, mut states) = (parsed.text().to_lowercase(), schema.past_states());
    states.retain(|state| {
        matches!(state.ended_by, Ending::Alter | Ending::Drop) && text.contains(&state.name.name.to_lowercase())
    });
    let at = |state: &PastState| Environment { described_as_of: Some(state.from), ..environment.clone() };
    states
        .iter()
        .rev()
        .take(STATES_TRIED)
        .find_map(|it| bind_in(parsed, schema, &at(it), parameters).ok())
        .map_or(bound, Ok)
}

fn bind_in(parsed: &Parsed, schema: &dyn Schema, environment: &Environment, parameters: Parameters) -> Result<Bound> {
    let environment = &mut environment.clone();
    let is_built_in = |name: &str| SYSTEM_SCHEMAS.contains(&name) || name == model::temporary::ALIAS;
    let is_absent = |name: &mut String| !is_built_in(name) && !schema.has_schema(name);
    let absent_schemas = environment.search_path.extract_if(.., is_absent).collect();
    environment.search_path.retain(|name| is_built_in(name) || resolve::may_use(schema, name));
    let is_earlier = |at: &PreparedAt| (at.now, at.time_zone) != (environment.now, environment.time_zone);
    if let Some(PreparedAt { now, time_zone }) = parsed.prepared_at().filter(is_earlier) {
        environment.literal_clock = Some(query::clock_at(now, time_zone));
    }
    let mut bound = on_large_stack(|| match parsed.syntax() {
        Syntax::Chain(chain) => chain::bind(parsed, chain, schema, environment, parameters),
        syntax => {
            let (statement, mut queries) =
                StatementBinder::bind((parsed, syntax), schema, environment, parameters, &mut |_| Ok(()))?;
            Ok(Bound {
                statement,
                parameter_types: queries.parameter_types()?,
                needs: queries.resolver.needs.take(),
                partition_uses: queries.resolver.partition_uses.take(),
                reads_catalog: queries.reads_catalog(),
                premises: queries.premises(),
            })
        }
    })?;
    bound.premises.absent_schemas = absent_schemas;
    Ok(bound)
}

fn fail<T>(state: SqlState, message: impl Into<String>) -> Result<T> {
    Err(Error::new(state, message))
}

/// Fails with the name of the first clause that is present.
fn refuse(clauses: &[(bool, &str)]) -> Result<()> {
    clauses.iter().find(|(present, _)| *present).map_or(Ok(()), |(_, name)| Err(Error::unsupported(name)))
}
