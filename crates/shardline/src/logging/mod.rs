//! A node's log, which goes to standard error.

mod writer;

use std::io::{self, IsTerminal};

use clap::{Args, ValueEnum};
use tracing_subscriber::EnvFilter;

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

impl Logging {
    pub fn start(&self) -> io::Result<()> {
        let log = tracing_subscriber::fmt()
            .with_env_filter(EnvFilter::new(&self.log))
            .with_writer(writer::Log::start(io::stderr())?);
        match self.log_format {
            Format::Text => log.with_ansi(io::stderr().is_terminal()).init(),
            Format::Json => log.json().flatten_event(true).with_span_list(false).init(),
        }
        Ok(())
    }
}

fn filter(text: &str) -> anyhow::Result<String> {
    Ok(EnvFilter::try_new(text).map(|_| text.into())?)
}
