//! `shardline` with what only tests need: the command `fuzz`, gates, and the trace of long steps.
//!
//! Both programs link the same compiled crates, so the tests run the code that is released (journal 1820).

mod fuzz;
mod gates;
mod hostile;

use std::{env, process::ExitCode};

use anyhow::{Error, Result};
use clap::Parser;
use shardline::Size;

fn main() -> ExitCode {
    shardline::exit_code(run)
}

fn run() -> Result<()> {
    let command = env::args_os().nth(1).unwrap_or_default();
    if command == "fuzz" {
        return fuzz::run(fuzz::Arguments::parse_from(env::args_os().skip(1)));
    }
    if command == "node" {
        gates::install();
        trace_steps()?;
    }
    shardline::run()
}

/// Finds the steps that can break the budget (journal 590). Off because its backtraces are the likely cause of two
/// breaches, at 67 and 68 of 64 MiB (journal 606). Its cost in time was not measured. Turn it on only to hunt a breach.
fn trace_steps() -> Result<()> {
    if let Some(size) = env::var("SHARDLINE_TRACE_STEPS").ok().filter(|size| !size.is_empty()) {
        memory::trace_steps_over(size.parse::<Size>().map_err(Error::msg)?.0);
    }
    Ok(())
}
