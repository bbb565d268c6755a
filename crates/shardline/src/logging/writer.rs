//! Stands between the threads that log and the log, so that no client can fill the disk and no disk can stop a thread.

use std::{
    collections::{HashMap, VecDeque},
    io::{self, Write},
    sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError},
    thread,
    time::{Duration, Instant},
};

use memory::TheNode;
use tracing::{Level, Metadata, callsite::Identifier};
use tracing_subscriber::fmt::MakeWriter;

/// What each place in the code may log, so that a flood of one kind of line hides no other kind. Levels below `info` are not
/// limited: whoever turns them on wants all.
const EACH_PLACE: Allowance = Allowance { burst_bytes: 8 << 10, bytes_per_second: 512 };

/// What all places share beyond that, so that a flood which is logged in many places writes little more than one.
const ALL_PLACES: Allowance = Allowance { burst_bytes: 128 << 10, bytes_per_second: 4 << 10 };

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
    buckets: HashMap<Identifier, Bucket>,
    shared_bucket: Bucket,
    /// By module, since the last report.
    dropped: HashMap<String, u64>,
    report_at: Option<Instant>,
}

impl Log {
    pub fn start(mut sink: impl Write + Send + 'static) -> io::Result<Self> {
        let log = Self::default();
        let ours = log.clone();
        memory::spawn_thread(THREAD_NAME, TheNode, move || ours.write_all(&mut sink))?;
        Ok(log)
    }

    /// Waits until all lines are written, or for as long as `patience` lasts.
    pub fn flush(&self, patience: Duration) {
        let is_behind = |state: &mut State| state.written_lines < state.queued_lines;
        drop(self.0.has_written.wait_timeout_while(self.lock(), patience, is_behind));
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
        self.buckets.entry(place.clone()).or_default().take(bytes, EACH_PLACE)
            || self.shared_bucket.take(bytes, ALL_PLACES)
    }
}

struct Allowance {
    burst_bytes: u32,
    bytes_per_second: u32,
}

/// A token bucket, kept as the time at which it will be full again.
#[derive(Default)]
struct Bucket(Option<Instant>);

impl Bucket {
    fn take(&mut self, bytes: usize, Allowance { burst_bytes, bytes_per_second }: Allowance) -> bool {
        let (now, time_for) = (Instant::now(), |bytes| Duration::from_secs_f64(bytes / f64::from(bytes_per_second)));
        let full_at = self.0.map_or(now, |at| at.max(now)) + time_for(bytes as f64);
        let fits = full_at <= now + time_for(burst_bytes.into());
        if fits {
            self.0 = Some(full_at);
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
    fn a_flush_waits_for_the_lines_that_their_threads_did_not_wait_for() {
        let (mut reader, pipe) = io::pipe().unwrap();
        let log = Log::start(pipe).unwrap();
        for _ in 0..500 {
            log.make_writer().write_all(&[b'x'; 1000]).unwrap();
        }
        log.flush(Duration::from_millis(1));
        assert!(log.lock().queue_bytes > 0);
        thread::scope(|scope| {
            scope.spawn(|| io::Read::read_exact(&mut reader, &mut vec![0; 500_000]));
            log.flush(Duration::from_secs(3600));
            assert_eq!(log.lock().written_lines, 500);
        });
    }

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
