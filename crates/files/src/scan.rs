//! A node's splits of a `FileSet`, as one stream for each worker.
//!
//! The splits of a Parquet file are runs of its row groups. Those of a CSV file take its blocks of lines in turn: only a
//! reader that starts at the top can tell a line's end from one in quotes, so each of them cuts the whole file, and
//! converts its own blocks (journal 1421).

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use anyhow::{Result, ensure};
use arrow::array::RecordBatch;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use lake::vector::Positions;
use memory::{Account, Reservation};
use model::{
    BATCH_BYTES, Batches, Error, SplitId, SqlState,
    files::{DeclaredLocation, FileSet, OtherColumns, Shape},
    lake::LakeTable,
};
use parking_lot::Mutex;
use storage::{Extremes, Groups, ScanRequest};

use crate::{
    File, Format, Location, OpenFile, Piece, ReadOptions, blocking,
    csv::{NeedsWindow, WINDOW_BYTES, is_named_zstandard},
    errors::for_sql,
    matching,
    reader::{Decoded, Pieces},
    room::{Kind, Turns, on_spare_thread},
    table::{
        self,
        columns::Wanted,
        deletes::{self, Deletes, Subject},
    },
};

/// All readers of a scan aim at this part of the statement's memory.
const SHARE_DIVISOR: usize = 3;

/// What a reader is expected to hold: a page of each column, and the batches of one step.
const COLUMN_BYTES: usize = 1 << 20;
const READER_BYTES: usize = 2 << 20;

/// A smaller share of a file is not worth another worker.
const WORKER_BYTES: u64 = 256 << 10;

/// A reader hands its rows over once it has this much, since that wakes another thread.
const STEP_BYTES: usize = 2 * BATCH_BYTES;

/// It also does once it has any, and has decoded this many batches, since a LIMIT may be waiting for them.
const STEP_BATCHES: usize = 16;

/// `splits` are in order.
pub fn scan(
    set: Arc<FileSet>,
    location: Arc<DeclaredLocation>,
    splits: &[SplitId],
    request: ScanRequest,
    most_workers: usize,
    account: &Account,
) -> model::Result<(Vec<Batches>, Arc<Groups>)> {
    let (wanted, share_bytes) = (request.positions(), account.share_bytes() / SHARE_DIVISOR);
    let reader_bytes = READER_BYTES + wanted.len() * COLUMN_BYTES;
    let workers = (share_bytes / reader_bytes).clamp(1, most_workers);
    let jobs = jobs(&set, splits, workers);
    let (workers, progress) = (workers.min(jobs.len()), Arc::new(Groups::new(jobs.len())));
    let mut options = ReadOptions::parse(&set.options).map_err(for_sql)?;
    if set.shape.others == OtherColumns::Unforeseen && !options.coerce {
        options.untyped.clone_from(&set.left_out);
    }
    let scan = Arc::new(Scan {
        needs_windows: jobs.iter().any(|job| is_named_zstandard(&set.files[job.file].path)).into(),
        options,
        shape: Arc::new(set.shape.clone()),
        set,
        location,
        request,
        wanted,
        buffer_bytes: share_bytes / 2 / workers.max(1),
        all_jobs: jobs.len(),
        queue: Mutex::new(Queue { jobs, workers }),
        progress: progress.clone(),
        deletes: Deletes::default(),
    });
    let stream = |_| {
        let (scan, memory) = (scan.clone(), account.reservation());
        let (turns, piece_bytes) = (Turns::of(Kind::Reader), reader_bytes);
        let worker = Worker {
            scan,
            has_ended: false,
            is_short: false,
            job: None,
            decoded: None,
            deleted: Arc::default(),
            memory,
            turns,
            window: None,
            piece_bytes,
        };
        stream::try_unfold(worker, Worker::next).map_ok(|batches| stream::iter(batches).map(Ok)).try_flatten().boxed()
    };
    Ok(((0..workers).map(stream).collect(), progress))
}

/// Each file is listed once for each worker that could help with it.
fn jobs(set: &FileSet, mut splits: &[SplitId], workers: usize) -> VecDeque<Arc<Job>> {
    let (mut jobs, mut first) = (VecDeque::new(), 0);
    for (file, listed) in set.files.iter().enumerate() {
        let (own, later) = splits.split_at(splits.partition_point(|split| split.0 < first + listed.splits));
        if !own.is_empty() {
            // Helpers would only wait for the worker that opens such a file.
            let has_keys = set.table().is_some_and(|table| !table.files[file].equality_deletes.is_empty());
            let own_bytes = if has_keys { 0 } else { listed.bytes / u64::from(listed.splits) * own.len() as u64 };
            let job = Job { file, splits: own.iter().map(|split| split.0 - first).collect(), state: Mutex::default() };
            jobs.extend(std::iter::repeat_n(Arc::new(job), ((own_bytes / WORKER_BYTES) as usize).clamp(1, workers)));
        }
        (splits, first) = (later, first + listed.splits);
    }
    jobs
}

struct Scan {
    set: Arc<FileSet>,
    location: Arc<DeclaredLocation>,
    shape: Arc<Shape>,
    options: ReadOptions,
    request: ScanRequest,
    wanted: Vec<usize>,
    /// For each worker.
    buffer_bytes: usize,
    /// Some file's decoder has one, so each worker takes its turn for that.
    needs_windows: AtomicBool,
    queue: Mutex<Queue>,
    all_jobs: usize,
    progress: Arc<Groups>,
    deletes: Deletes,
}

struct Queue {
    jobs: VecDeque<Arc<Job>>,
    /// Those that have not ended.
    workers: usize,
}

/// This node's splits of one file, counted within it.
struct Job {
    file: usize,
    splits: Vec<u32>,
    state: Mutex<State>,
}

#[derive(Default)]
enum State {
    #[default]
    Unopened,
    Open(Box<Open>),
    Ended,
    /// Every worker must hear of it, or one that comes later would take it for the end of the file.
    Failed(Error),
}

struct Open {
    file: Arc<OpenFile>,
    pieces: std::iter::Enumerate<Pieces>,
    deleted: Arc<Positions>,
    /// For its footer, or for what is read ahead and its decoder.
    _memory: Reservation,
}

/// A piece, with its file and the deleted rows of that.
type Next = (Arc<OpenFile>, Arc<Positions>, Piece);

struct Worker {
    scan: Arc<Scan>,
    has_ended: bool,
    /// It has been refused memory.
    is_short: bool,
    job: Option<Arc<Job>>,
    decoded: Option<Decoded>,
    /// Those of the file that it is reading.
    deleted: Arc<Positions>,
    memory: Reservation,
    turns: Turns,
    /// Its turn to have a file open whose decoder has a window.
    window: Option<Turns>,
    /// What its last piece took, and so what the next is expected to.
    piece_bytes: usize,
}

impl Worker {
    async fn next(mut self) -> model::Result<Option<(Vec<RecordBatch>, Self)>> {
        if self.has_ended {
            return Ok(None);
        } else if self.decoded.is_none() {
            self.memory.resize(0);
            if self.window.is_none() && self.scan.needs_windows.load(Relaxed) {
                // Those that have a window may be waiting for this turn.
                self.turns = Turns::of(Kind::Reader);
                self.window.insert(Turns::of(Kind::Window)).next(WINDOW_BYTES).await;
            }
            self.turns.next(self.piece_bytes).await;
        }
        on_spare_thread(move || Ok(Some((self.step()?, self)))).await
    }

    /// Some rows of one piece.
    fn step(&mut self) -> Result<Vec<RecordBatch>> {
        if self.decoded.is_none() {
            let piece = match self.next_piece() {
                Err(error) if error.is::<NeedsWindow>() => {
                    self.scan.needs_windows.store(true, Relaxed);
                    return Ok(Vec::new());
                }
                piece => piece?,
            };
            if let Some((file, deleted, piece)) = piece {
                (self.decoded, self.deleted) = (Some(file.decode(piece, self.scan.buffer_bytes)?), deleted);
            }
            self.has_ended = self.decoded.is_none();
        }
        let (mut batches, mut bytes, mut seen) = (Vec::new(), 0, 0);
        while bytes < STEP_BYTES && (batches.is_empty() || seen < STEP_BATCHES) {
            blocking::check()?;
            let Some(mut rows) = self.decoded.as_mut().and_then(Iterator::next).transpose()? else {
                self.decoded = None;
                break;
            };
            if !self.deleted.is_empty()
                && let Some(live) = deletes::live_rows(&self.deleted, rows.span.positions())
            {
                rows = rows.filtered(&live)?;
            }
            let selected = self.scan.request.select(rows.span.rows, |position, picked| rows.column(position, picked));
            let checked = selected.and_then(|batch| {
                batch.iter().try_for_each(|batch| expression::check_row_lengths(batch.columns())).map(|()| batch)
            });
            let batch = checked.map_err(|error| rows.first_bad_row().unwrap_or_else(|| crate::explained(error)))?;
            bytes += batch.as_ref().map_or(0, memory::batch_bytes);
            batches.extend(batch);
            seen += 1;
            self.piece_bytes = rows.held_bytes + READER_BYTES;
            if !self.memory.try_resize(self.piece_bytes) {
                self.is_short = true;
                self.memory.resize(self.piece_bytes);
            }
        }
        Ok(batches)
    }

    fn next_piece(&mut self) -> Result<Option<Next>> {
        loop {
            let mut queue = self.scan.queue.lock();
            // When memory is short, all but the last leave the rest to the others.
            if self.is_short && queue.workers > 1 {
                self.job.take().into_iter().for_each(|job| queue.jobs.push_front(job));
            } else if self.job.is_none() {
                self.scan.progress.set_taken(self.scan.all_jobs.saturating_sub(queue.jobs.len()));
                self.job = queue.jobs.pop_front();
            }
            let Some(job) = &self.job else {
                queue.workers -= 1;
                return Ok(None);
            };
            drop(queue);
            match self.scan.next_piece(job, self.memory.account(), self.window.is_some())? {
                Some(piece) => return Ok(Some(piece)),
                None => self.job = None,
            }
        }
    }
}

impl Scan {
    /// The next piece of the job that could hold a row that is wanted.
    fn next_piece(&self, job: &Job, account: &Account, has_window: bool) -> Result<Option<Next>> {
        let mut state = job.state.lock();
        // This stays if the thread unwinds.
        let open = match std::mem::replace(&mut *state, State::Failed(Error::internal("a file's reader has stopped"))) {
            State::Unopened => match self.open(job, account, &self.options.with_window(has_window)) {
                Err(error) if error.is::<NeedsWindow>() => {
                    *state = State::Unopened;
                    return Err(error);
                }
                open => open,
            },
            State::Open(open) => Ok(Some(open)),
            State::Ended => Ok(None),
            State::Failed(error) => Err(crate::explained(error)),
        };
        let next = open.and_then(|open| {
            let Some(mut open) = open else { return Ok(None) };
            Ok(self.advance(job, &mut open)?.map(|piece| (open, piece)))
        });
        let outcome;
        (*state, outcome) = match next.map_err(for_sql) {
            Ok(Some((open, piece))) => {
                let next = (open.file.clone(), open.deleted.clone(), piece);
                (State::Open(open), Ok(Some(next)))
            }
            Ok(None) => (State::Ended, Ok(None)),
            Err(error) => (State::Failed(error.clone()), Err(crate::explained(error))),
        };
        outcome
    }

    fn advance(&self, job: &Job, Open { file, pieces, .. }: &mut Open) -> Result<Option<Piece>> {
        for (number, piece) in pieces {
            blocking::check()?;
            let piece = piece?;
            if self.is_wanted(job, file, number, &piece) {
                return Ok(Some(piece));
            }
        }
        Ok(None)
    }

    fn is_wanted(&self, job: &Job, file: &OpenFile, number: usize, piece: &Piece) -> bool {
        let splits = self.set.files[job.file].splits as usize;
        let is_ours = |split: usize| job.splits.binary_search(&(split as u32)).is_ok();
        match piece {
            Piece::Lines(_) => is_ours(number % splits),
            Piece::Group(group) => {
                is_ours(number * splits.min(group.of) / group.of)
                    && self.request.may_match_extremes(|position| extremes(file, group.index, position))
            }
        }
    }

    /// None if the table's log or the file's footer rules it out.
    fn open_of_table(&self, table: &LakeTable, job: &Job, account: &Account) -> Result<Option<Box<Open>>> {
        let about = &table.files[job.file];
        if !table::may_match(&self.request, &self.shape, table, about) {
            return Ok(None);
        }
        let root = Location::declared(&self.location, 0)?;
        let (stored, columns) =
            (File::listed(&root, &self.set.files[job.file])?, Wanted::of(table, job.file, &self.shape));
        let (file, pieces) = OpenFile::of_table(stored.clone(), columns, self.wanted.clone(), &self.options)?;
        let pieces = pieces.collect::<Result<Vec<_>>>()?;
        let groups = Vec::from_iter((0..pieces.len()).filter(|&at| self.is_wanted(job, &file, at, &pieces[at])));
        if groups.is_empty() {
            return Ok(None);
        }
        let deleted =
            self.deletes.positions(table, &Subject { root: &root, file: &stored, about, groups: &groups }, account)?;
        let (mut memory, pieces): (_, Pieces) = (account.reservation(), Box::new(pieces.into_iter().map(Ok)));
        memory.resize(file.footer_bytes() + deleted.serialized_size());
        Ok(Some(Box::new(Open { file, pieces: pieces.enumerate(), deleted: Arc::new(deleted), _memory: memory })))
    }

    /// None if the file is empty, or its folders rule it out.
    fn open(&self, job: &Job, account: &Account, options: &ReadOptions) -> Result<Option<Box<Open>>> {
        if let Some(table) = self.set.table() {
            return self.open_of_table(table, job, account);
        }
        let listed = &self.set.files[job.file];
        let file = File::listed(&Location::declared(&self.location, 0)?, listed)?;
        let known = matching::known_unopened(&file, &self.shape, self.options.conversion_to(&self.shape)?)?;
        let value = |position| known.iter().find(|it| it.0 == position).map(|it| it.1.clone());
        let format = self.options.format_of(&file.location.shown)?;
        let file = (file, format);
        if !self.request.may_match_constants(value) && !self.overrides_folders(&file, options)? {
            return Ok(None);
        }
        let stream_bytes = file.0.read_ahead_bytes() + if options.reading.lacks_window { 0 } else { WINDOW_BYTES };
        let opened = OpenFile::open(&file, self.shape.clone(), self.wanted.clone(), options, ProgressBar::hidden())?;
        let Some((file, pieces)) = opened else { return Ok(None) };
        for position in &self.shape.defaulted {
            ensure!(
                file.lacks(*position) == self.set.left_out.contains(position),
                "the column \"{}\" has a default, and only some of the files have it: see {}\nLoad the two kinds of \
                 file with a COPY each.",
                self.shape.columns[*position].name,
                file.name
            );
        }
        let (mut memory, footer) = (account.reservation(), self.wanted.iter().find_map(|&it| file.stored(it)));
        memory.resize(if file.has_lines() { stream_bytes } else { footer.map_or(0, |(file, ..)| file.memory_bytes()) });
        Ok(Some(Box::new(Open { file, pieces: pieces.enumerate(), deleted: Arc::default(), _memory: memory })))
    }

    /// Whether the file has a column that others get from their folders. One that is archived, damaged or still being
    /// written is left to its folders. Any other failure of the store says nothing about the file.
    fn overrides_folders(&self, file: &(File, Format), options: &ReadOptions) -> Result<bool> {
        let Shape { columns, from_folders, .. } = &*self.shape;
        let columns = Vec::from_iter(from_folders.iter().map(|&at| columns[at].clone()));
        let (all, others) = (0..columns.len(), OtherColumns::Ignored);
        let shape = Arc::new(Shape { columns, defaulted: Vec::new(), from_folders: all.clone().collect(), others });
        let opened = match OpenFile::open(file, shape, Vec::new(), options, ProgressBar::hidden()) {
            Err(error) if error.is::<NeedsWindow>() => return Err(error),
            Err(error) if error.chain().any(is_bad_compression) => return Ok(false),
            opened => opened.map_err(for_sql),
        };
        match opened {
            Ok(opened) => Ok(opened.is_some_and(|(file, _)| all.into_iter().any(|at| file.has_own(at)))),
            Err(error) if error.state == SqlState::BAD_COPY_FORMAT || is_beyond_reach(&error) => Ok(false),
            Err(error) => Err(crate::explained(error)),
        }
    }
}

/// A store's own errors have other kinds.
fn is_bad_compression(cause: &(dyn std::error::Error + 'static)) -> bool {
    use std::io::ErrorKind::{InvalidData, InvalidInput, UnexpectedEof};
    cause
        .downcast_ref::<std::io::Error>()
        .is_some_and(|it| matches!(it.kind(), UnexpectedEof | InvalidData | InvalidInput))
}

/// Stores tell these apart only in their texts.
fn is_beyond_reach(error: &model::Error) -> bool {
    let signs = ["InvalidObjectState", "NoSuchKey", "No such file", crate::local::CHANGED];
    let said = [&error.message[..], error.hint.as_deref().unwrap_or_default()].concat();
    error.state == SqlState::FILE_UNAVAILABLE && signs.iter().any(|sign| said.contains(sign))
}

fn extremes(file: &OpenFile, group: usize, position: usize) -> Extremes {
    match file.stored(position) {
        Some((parquet, own, column)) => parquet.extremes(group, own, column),
        None => Extremes { has_values: !file.lacks(position), ..Extremes::UNKNOWN },
    }
}
