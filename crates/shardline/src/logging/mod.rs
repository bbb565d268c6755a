//! A node's log, which goes to standard error.

mod writer;

use std::{
    io::{self, IsTerminal},
    sync::OnceLock,
    time::{Duration, Instant},
};

use clap::{Args, ValueEnum};
use tracing_subscriber::EnvFilter;

/// A node that ends waits this long for a log that is behind. Its last lines say why it ended.
const LAST_LINES_WAIT: Duration = Duration::from_secs(5);

/// It leaves a second of the four that a stop may take beyond its grace.
const WAIT_AFTER_GRACE: Duration = Duration::from_secs(3);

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
pub struct Flush {
    log: writer::Log,
    stop: OnceLock<(Instant, Duration)>,
}

impl Flush {
    /// A stop is promised to end soon after its grace, even if the log's disk hangs.
    pub fn note_stop(&self, grace: Duration) {
        self.stop.get_or_init(|| (Instant::now(), grace.saturating_add(WAIT_AFTER_GRACE)));
    }

    fn patience(&self) -> Duration {
        self.stop
            .get()
            .map_or(LAST_LINES_WAIT, |(began, limit)| LAST_LINES_WAIT.min(limit.saturating_sub(began.elapsed())))
    }
}

impl Drop for Flush {
    fn drop(&mut self) {
        self.log.flush(self.patience());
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
        Ok(Flush { log: writer, stop: OnceLock::new() })
    }
}

fn filter(text: &str) -> anyhow::Result<String> {
    Ok(EnvFilter::try_new(text).map(|_| text.into())?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_that_is_behind_holds_up_no_stop_beyond_its_promise() {
        let flush = Flush { log: writer::Log::start(io::sink()).unwrap(), stop: OnceLock::new() };
        assert_eq!(flush.patience(), LAST_LINES_WAIT);
        flush.note_stop(Duration::ZERO);
        assert!(flush.patience() < Duration::from_secs(4));
    }
}
