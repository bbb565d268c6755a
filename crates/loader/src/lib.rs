//! Rows between files and a cluster: `shardline load`, `export`, `backup` and `restore`.
//!
//! It is an ordinary client, which speaks SQL and binary COPY. Where the nodes can reach the files themselves, it
//! leaves the work to them (`on_nodes`). It never knows where rows live.

mod address;
mod backup;
mod connection;
mod definitions;
mod export;
mod increments;
mod load;
mod manifest;
mod on_nodes;
mod only;
mod output;
mod partitions;
mod restore;
mod rights;
mod rows;
mod saved_rows;
mod send;
mod skew;

use std::{io::Write, time::Duration};

pub use backup::Backup;
pub use export::Export;
use files::explained;
use indicatif::{ProgressBar, ProgressStyle};
pub use load::Load;
pub use manifest::FORMAT as BACKUP_FORMAT;
pub use restore::Restore;

/// It is drawn on standard error, and only if that is a terminal.
fn progress_bar(what: String, template: &str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    let bar = ProgressBar::new(length).with_style(style).with_message(what);
    bar.enable_steady_tick(Duration::from_millis(250));
    bar.with_finish(indicatif::ProgressFinish::AndClear)
}

fn byte_bar(what: String, bytes: u64) -> ProgressBar {
    progress_bar(what, "{msg} {bar:30} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} left", bytes)
}

fn row_bar(what: String, rows: Option<u64>) -> ProgressBar {
    match rows {
        Some(rows) => progress_bar(what, "{msg} {bar:30} {human_pos} of {human_len} rows, {eta} left", rows),
        None => progress_bar(what, "{msg} {spinner} {human_pos} rows, {elapsed}", 0),
    }
}

/// Prints a line about work that is saved. Unlike `println!` it cannot fail the command, which would then be run again.
fn report(mut out: impl Write, line: std::fmt::Arguments) {
    writeln!(out, "{line}").ok();
}

/// Gives up at Ctrl-C, so that the caller can tidy up.
async fn interruptible<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::select! {
        outcome = work => outcome,
        Ok(()) = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
    }
}

fn warn(warning: &str) {
    report(std::io::stderr(), format_args!("warning: {warning}"));
}

/// One node takes and gives no more than this many threads can convert.
fn default_jobs() -> u16 {
    std::thread::available_parallelism().map_or(1, |cores| cores.get().min(16) as u16)
}
