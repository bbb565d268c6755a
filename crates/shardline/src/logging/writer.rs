//! Stands between the threads that log and the log, so that no client can fill the disk and no disk can stop a thread.

use std::{
    collections::{HashMap, VecDeque},
    io::{self, Write},
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError},
    thread,
    time::{Duration, Instant},
};

use tracing::{Level, Metadata, callsite::Identifier};
use tracing_subscriber::fmt::MakeWriter;

/// Each place in the code may log this much at once, and from then on `BYTES_PER_SECOND`. A flood of one kind of line
/// thus hides no other kind. Levels below `info` are not limited: whoever turns them on wants all.
const BURST_BYTES: f64 = (128 << 10) as f64;
const BYTES_PER_SECOND: f64 = (4 << 10) as f64;

/// What may wait to be written.
const QUEUE_BYTES: usize = 1 << 20;

/// A thread waits for its line to be written, so that a crash right afterwards does not lose it. Once one has waited this
/// long in vain, none waits until the log moves again. An error may be a node's last word.
const WRITE_WAIT: Duration = Duration::from_millis(100);
const ERROR_WRITE_WAIT: Duration = Duration::from_secs(1);

/// Dropped lines are counted for this long before their number is logged.
const REPORT_AFTER: Duration = Duration::from_secs(2);

const THREAD_NAME: &str = "log";

#[derive(Clone, Default)]
pub struct Log(Arc<Shared>);

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    has_work: Condvar,
    has_written: Condvar,
}

#[derive(Default)]
struct State {
    queue: VecDeque<Vec<u8>>,
    queue_bytes: usize,
    queued_lines: u64,
    written_lines: u64,
    is_stuck: bool,
    /// The bytes that each place had left, and when.
    buckets: HashMap<Identifier, (f64, Instant)>,
    /// By module, since the last report.
    dropped: HashMap<String, u64>,
    report_at: Option<Instant>,
}

impl Log {
    pub fn start(mut sink: impl Write + Send + 'static) -> io::Result<Self> {
        let log = Self::default();
        let ours = log.clone();
        thread::Builder::new().name(THREAD_NAME.into()).spawn(move || ours.write_all(&mut sink))?;
        Ok(log)
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn add(&self, line: &[u8], source: &Source) {
        let mut state = self.lock();
        self.0.has_work.notify_one();
        if state.queue_bytes + line.len() > QUEUE_BYTES || !state.allows(source, line.len()) {
            *state.dropped.entry(source.module.clone()).or_default() += 1;
            state.report_at.get_or_insert_with(|| Instant::now() + REPORT_AFTER);
            return;
        }
        state.queue.push_back(line.into());
        state.queue_bytes += line.len();
        state.queued_lines += 1;
        if !state.is_stuck && thread::current().name() != Some(THREAD_NAME) {
            let (ours, wait) = (state.queued_lines, if source.is_error { ERROR_WRITE_WAIT } else { WRITE_WAIT });
            let waited = self.0.has_written.wait_timeout_while(state, wait, |state| state.written_lines < ours);
            let (mut state, outcome) = waited.unwrap_or_else(PoisonError::into_inner);
            state.is_stuck |= outcome.timed_out();
        }
    }

    fn write_all(&self, sink: &mut impl Write) -> ! {
        loop {
            let mut state = self.lock();
            if state.report_at.take_if(|at| *at <= Instant::now()).is_some() {
                let dropped = std::mem::take(&mut state.dropped);
                drop(state);
                for (of, lines) in dropped {
                    tracing::warn!(lines, of, "lines were dropped from the log, since they came too fast");
                }
            } else if let Some(line) = state.queue.pop_front() {
                drop(state);
                // There is nowhere to say that it failed.
                sink.write_all(&line).ok();
                let mut state = self.lock();
                state.queue_bytes -= line.len();
                (state.written_lines, state.is_stuck) = (state.written_lines + 1, false);
                self.0.has_written.notify_all();
            } else if let Some(at) = state.report_at {
                drop(self.0.has_work.wait_timeout(state, at.saturating_duration_since(Instant::now())));
            } else {
                drop(self.0.has_work.wait(state));
            }
        }
    }
}

impl State {
    fn allows(&mut self, source: &Source, bytes: usize) -> bool {
        let Some(place) = &source.limited_place else { return true };
        let now = Instant::now();
        let (left, at) = self.buckets.entry(place.clone()).or_insert((BURST_BYTES, now));
        (*left, *at) = (BURST_BYTES.min(*left + (now - *at).as_secs_f64() * BYTES_PER_SECOND), now);
        let fits = bytes as f64 <= *left;
        if fits {
            *left -= bytes as f64;
        }
        fits
    }
}

#[derive(Default)]
struct Source {
    module: String,
    limited_place: Option<Identifier>,
    is_error: bool,
}

/// It is given one whole line in one call.
pub struct Line<'a>(&'a Log, Source);

impl<'a> MakeWriter<'a> for Log {
    type Writer = Line<'a>;

    fn make_writer(&'a self) -> Line<'a> {
        Line(self, Source::default())
    }

    fn make_writer_for(&'a self, event: &Metadata<'_>) -> Line<'a> {
        let limited_place = (*event.level() <= Level::INFO).then(|| event.callsite());
        Line(self, Source { module: event.target().into(), limited_place, is_error: *event.level() == Level::ERROR })
    }
}

impl Write for Line<'_> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.0.add(line, &self.1);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_that_hangs_stops_nobody_and_holds_a_bounded_amount() {
        let (_never_read, pipe) = io::pipe().unwrap();
        let log = Log::start(pipe).unwrap();
        for _ in 0..10_000 {
            log.make_writer().write_all(&[b'x'; 1000]).unwrap();
        }
        let state = log.lock();
        assert!(state.queue_bytes <= QUEUE_BYTES);
        assert_eq!(state.queued_lines + state.dropped[""], 10_000);
    }
}
