//! Measures how much better than the planner's choice another plan would have been. Its README.md has the method.
//!
//! `schema` and `query` draw tables and joins from a seed. Since they made the data, they know every join's true size, and
//! `orders` finds good join orders from that. `contest` runs the chosen plan and its rivals through `runner`, and `report`
//! sums the contests up.
//!
//! It is a PostgreSQL client like any other, and never knows how the planner works.

mod contest;
mod orders;
mod query;
mod report;
mod runner;
mod schema;

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use rand::{SeedableRng, rngs::StdRng};

pub use crate::runner::Runner;
use crate::{contest::Contest, query::Query, schema::Schema};

/// So many queries in a row share a schema. Loading it then takes a few percent of their time.
const QUERIES_PER_SCHEMA: u64 = 20;

pub struct Options {
    pub seed: u64,
    /// Of the largest table.
    pub rows: u64,
    /// A query follows from its number and the two above, so any can be repeated alone.
    pub queries: Range<u64>,
    /// The chosen plan is canceled after so many core-seconds.
    pub limit_seconds: f64,
    /// Whether to print the tables, each query with its plan, and every rival.
    pub is_verbose: bool,
    /// The command line that gives the same cluster and data.
    pub command: String,
}

/// Prints the report. It fails if two plans of a query gave different rows, or one failed for no lack of resources.
pub async fn measure(runner: &Runner, options: &Options) -> Result<()> {
    let mut contests = Vec::new();
    for number in options.queries.clone() {
        let schema = Schema::draw(options.rows, &mut dice(options.seed, "schema", number / QUERIES_PER_SCHEMA));
        if contests.is_empty() || number % QUERIES_PER_SCHEMA == 0 {
            for statement in schema.statements() {
                runner.execute(&statement).await?;
                if options.is_verbose {
                    println!("{statement};");
                }
            }
        }
        let query = Query::draw(&schema, &mut dice(options.seed, "query", number));
        let repeat = format!("{} --only {number}", options.command);
        let contest = Contest::hold(runner, number, &query, options.limit_seconds).await.context(repeat)?;
        if options.is_verbose {
            println!("{}", report::details(&contest, runner).await?);
        }
        println!("{}", report::line(&contest));
        contests.push(contest);
    }
    println!("\n{}", report::summary(&contests, &options.command));
    ensure!(contests.iter().all(|contest| contest.faults().is_empty()), "some plans gave wrong rows or failed");
    Ok(())
}

fn dice(seed: u64, purpose: &str, number: u64) -> StdRng {
    let given = [&seed.to_le_bytes(), &number.to_le_bytes(), purpose.as_bytes()].concat();
    StdRng::from_seed(std::array::from_fn(|at| given.get(at).copied().unwrap_or(0)))
}
