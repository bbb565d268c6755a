//! A node's log, which goes to standard error.

mod writer;

use std::{
    io::{self, IsTerminal},
    time::Duration,
};

use clap::{Args, ValueEnum};
use tracing_subscriber::EnvFilter;

/// A node that ends waits this long for a log that is behind. Its last lines say why it ended.
const LAST_LINES_WAIT: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct Logging {
    /// What is logged: a level, or a level for each crate, as in info,catalog=debug
    #[arg(long, value_name = "FILTER", default_value = "info,openraft=off", value_parser = filter)]
    log: String,
    /// With json, each line is one object
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    log_format: Format,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    Text,
    Json,
}

/// Dropping it waits for the lines that have not been written yet.
#[must_use]
pub struct Flush(writer::Log);

impl Drop for Flush {
    fn drop(&mut self) {
        self.0.flush(LAST_LINES_WAIT);
    }
}

impl Logging {
    pub fn start(&self) -> io::Result<Flush> {
        let writer = writer::Log::start(io::stderr())?;
        let log = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(&self.log)).with_writer(writer.clone());
        match self.log_format {
            Format::Text => log.with_ansi(io::stderr().is_terminal()).init(),
            Format::Json => log.json().flatten_event(true).with_span_list(false).init(),
        }
        Ok(Flush(writer))
    }
}

fn filter(text: &str) -> anyhow::Result<String> {
    Ok(EnvFilter::try_new(text).map(|_| text.into())?)
}
