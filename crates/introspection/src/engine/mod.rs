//! The clerk's process: it reads questions from its standard input until that is closed.
//!
//! A statement is rewritten into DataFusion's SQL (`rewrite`, `emptiness`, `constructs`), planned against the
//! `directory`'s `relations` and `functions`, relieved of its `subqueries`, and run. DataFusion joins, groups and sorts.
//! What values mean is left to our own `scalars`.

mod arrays;
mod calls;
mod constructs;
mod directory;
mod emptiness;
mod extremes;
mod functions;
mod lateral;
mod library;
mod numerics;
mod output;
mod planning;
mod properties;
mod refusals;
mod relations;
mod rewrite;
mod scalars;
mod sorts;
mod subqueries;
mod syntax;
mod types;
mod values;

use std::{
    io::{self, Read, Write},
    panic::{AssertUnwindSafe, catch_unwind},
};

pub use functions::is_catalog_function;
use futures::TryStreamExt;
use model::{Error, Result, SqlState};
use nix::{
    sys::resource::{Resource, setrlimit},
    unistd::alarm,
};
pub use relations::is_catalog_relation;
pub use syntax::{is_name_type, parts};

use self::{library::Library, planning::Planner};
use crate::message::{Parameters, Question, RUN_LIMIT_SECONDS, Reply, framed};

/// The kernel counts the first thread's stack apart from all other memory.
const STACK_BYTES: u64 = 2 << 20;

/// With its guard pages.
const PARSER_STACK_BYTES: u64 = sql::STACK_BYTES as u64 + (128 << 10);

pub fn serve(memory_bytes: u64) -> Result<()> {
    limit_data(memory_bytes, 0)?;
    for (resource, limit) in
        [(Resource::RLIMIT_STACK, STACK_BYTES), (Resource::RLIMIT_FSIZE, 0), (Resource::RLIMIT_CORE, 0)]
    {
        setrlimit(resource, limit, limit).map_err(io::Error::from)?;
    }
    let library = Library::load().map_err(output::error)?;
    let (mut input, mut output) = (io::stdin().lock(), io::BufWriter::new(io::stdout().lock()));
    let mut length = [0; 4];
    while input.read_exact(&mut length).is_ok() {
        alarm::set(RUN_LIMIT_SECONDS);
        let mut bytes = vec![0; u32::from_be_bytes(length) as usize];
        input.read_exact(&mut bytes)?;
        let question = postcard::from_bytes(&bytes).map_err(Error::internal)?;
        drop(bytes);
        let work = || block_on(answer(&library, question, memory_bytes, &mut output))?;
        let end = catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| Err(output::refusal("DataFusion panicked.")));
        alarm::cancel();
        output.write_all(&framed(&Reply::End(end))?)?;
        output.flush()?;
    }
    Ok(())
}

async fn answer(library: &Library, question: Question, memory_bytes: u64, out: &mut impl Write) -> Result<()> {
    let Question { text, parameters, inventory } = question;
    let parsed = parse(&text, memory_bytes)?;
    let query = parsed.first().and_then(|parsed| parsed.query()).ok_or_else(|| Error::internal("not a query"))?;
    refusals::check_constant_keys(query)?;
    let (query, parameter_types) = rewrite::with_parameters(query.clone(), &parameters)?;
    let plan = Planner::new(library, inventory)?.plan(query).await.map_err(output::error)?;
    let columns = output::columns(&plan.schema());
    out.write_all(&framed(&Reply::Shape { parameters: parameter_types, columns: columns.clone() })?)?;
    if let Parameters::Values(_) = parameters {
        let mut batches =
            datafusion::physical_plan::execute_stream(plan, library.state.task_ctx()).map_err(output::error)?;
        while let Some(batch) = batches.try_next().await.map_err(output::error)? {
            output::write_rows(&batch, &columns, out)?;
        }
    }
    Ok(())
}

/// The parser maps a large stack, of which it touches little. The kernel would count it all.
fn parse(text: &str, memory_bytes: u64) -> Result<Vec<sql::Parsed>> {
    if sql::memory_needed(text) as u64 > memory_bytes / 2 {
        return Err(Error::new(SqlState::STATEMENT_TOO_COMPLEX, "this query on the catalog is too long for this node"));
    }
    limit_data(memory_bytes, PARSER_STACK_BYTES)?;
    let parsed = sql::parse(text);
    limit_data(memory_bytes, 0)?;
    parsed
}

fn limit_data(memory_bytes: u64, extra_bytes: u64) -> io::Result<()> {
    let bytes = memory_bytes.saturating_sub(STACK_BYTES);
    Ok(setrlimit(Resource::RLIMIT_DATA, bytes + extra_bytes, bytes + PARSER_STACK_BYTES)?)
}

/// Whatever tasks the work leaves behind end with it.
fn block_on<T>(work: impl Future<Output = T>) -> io::Result<T> {
    Ok(tokio::runtime::Builder::new_current_thread().build()?.block_on(work))
}
