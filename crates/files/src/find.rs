//! Fixes the files of a statement: lists them, finds their columns, estimates their rows and divides them into splits.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use indicatif::ProgressBar;
use model::{
    ClusterVersion, ColumnStats, Error, SqlState, TableColumn, TableStats,
    files::{DeclaredLocation, FileRequest, FileSet, FoundFiles, ListedFile, OtherColumns, Shape},
};
use tokio::sync::Semaphore;

use crate::{
    File, Format, Inference, LISTING, Location, OpenFile, Piece, ReadOptions, Warn,
    blocking::{blocking, blocking_on, own_runtime, wait},
    csv::{NeedsWindow, WINDOW_BYTES, is_named_zstandard},
    errors::for_sql,
    new_table::{folder_columns, settled},
    parquet::Estimator,
    room::{Kind, Turns},
    sources, table,
};

/// This many files are opened, from the first to the last, to stand for all.
const SAMPLED_FILES: usize = 4;

/// The types of CSV are those of this many blocks at the top of each sampled file.
const SAMPLED_BLOCKS: usize = 8;

/// If a column has no value in the sample, further files are read for its type, as many as take a few seconds.
const MOST_SEARCHED_FILES: usize = 128;
const MOST_SEARCHED_BYTES: u64 = 64 << 20;

/// About what a file takes while it is being listed.
pub(crate) const LISTED_FILE_BYTES: usize = 1024;

/// Large files are divided into about this many splits together, which evens out the work of hundreds of nodes.
pub(crate) const SPLITS: u64 = 1 << 14;

/// Each reader of a CSV file passes over all of it, at about ten times the speed of converting it.
const CSV_SPLIT_BYTES: u64 = 8 << 20;
const MOST_CSV_SPLITS: u64 = 8;

/// Each statement that looks for its files takes a few threads meanwhile.
static SEARCHES: Semaphore = Semaphore::const_new(16);

/// `earlier` is what the statement has found so far. `pool_bytes` is the node's memory for work. `warn` is None if the client cannot be warned.
pub async fn find(
    location: Arc<DeclaredLocation>,
    mut request: FileRequest,
    earlier: &[(FileRequest, Arc<FoundFiles>)],
    version: ClusterVersion,
    pool_bytes: usize,
    warn: Option<Warn>,
) -> model::Result<FoundFiles> {
    let is_table = request.paths.iter().any(|path| table::format_of(path, &request.options).is_some());
    if is_table {
        table::check_version(version)?;
    }
    ReadOptions::respell(&mut request.options);
    let heads = Vec::from_iter(earlier.iter().filter_map(|it| it.1.table.as_ref()?.0.clone()));
    let names_the_same = |(other, found): &&(FileRequest, Arc<FoundFiles>)| {
        let [ours, theirs] = [&request, other].map(|it| it.paths.iter().map(|path| path.trim_end_matches('/')));
        let [own, given] = [&request, other].map(|it| it.options.get("format").map(|it| it.to_lowercase()));
        ours.eq(theirs) && own == given && found.set.location == location.name
    };
    let listed = earlier.iter().find(names_the_same).map(|it| it.1.set.clone());
    let turn = SEARCHES.acquire().await.map_err(Error::internal)?;
    let search = blocking_on(own_runtime()?, move || {
        let _turn = turn;
        match is_table {
            true => table::find(&location, request, &heads, pool_bytes),
            false => search(&location, (request, listed.as_deref()), pool_bytes / LISTED_FILE_BYTES, warn),
        }
    });
    search.await.map_err(for_sql)
}

/// `earlier` has the files, if the statement has listed the same paths before.
fn search(
    location: &DeclaredLocation,
    (request, earlier): (FileRequest, Option<&FileSet>),
    most_files: usize,
    warn: Option<Warn>,
) -> Result<FoundFiles> {
    let options = ReadOptions::parse(&request.options)?;
    let files = Location::declared(location, most_files).and_then(|root| {
        let again = |listed| {
            File::listed(&root, listed).and_then(|it| Ok((it.clone(), options.format_of(&it.location.shown)?)))
        };
        match earlier {
            Some(earlier) => earlier.files.iter().map(again).collect(),
            None => wait(sources::list(&request.paths, |path| root.named(location, path), &options, warn.clone())),
        }
    });
    if let Some(expected) = request.options.get(LISTING)
        && !files.as_ref().is_ok_and(|files| sources::digest(files) == *expected)
    {
        bail!(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, "the node does not see the files that the client does"));
    }
    let files = files?;
    let sample = sample(&files, SAMPLED_FILES);
    let (shape, untyped) = match request.shape {
        Some(shape) => (shape, Vec::new()),
        None => own_shape(&files, &sample, &options, warn.unwrap_or(Arc::new(|_| ())))?,
    };
    let (mut shape, all) = (Arc::new(shape), |shape: &Shape| Vec::from_iter(0..shape.columns.len()));
    let look = async |file: &(File, Format)| {
        let open = |options| {
            let (file, shape) = (file.clone(), shape.clone());
            blocking(move || Look::at(&file, shape.clone(), all(&shape), &options))
        };
        in_turn(std::slice::from_ref(file), &options, open).await
    };
    let looks: Vec<_> = wait(try_join_all(sample.iter().map(look)))?.into_iter().flatten().collect();
    let in_no_file = |at: &usize| !looks.is_empty() && looks.iter().all(|look| look.file.lacks(*at));
    if shape.others == OtherColumns::Ignored {
        if let Some(at) = all(&shape).into_iter().find(in_no_file) {
            let message = format!("{} has no column \"{}\"", looks[0].file.name, shape.columns[at].name);
            bail!(Error::new(SqlState::UNDEFINED_COLUMN, message));
        }
        let in_folders = |at: &usize| !looks.is_empty() && looks.iter().all(|look| look.file.is_in_folder(*at));
        Arc::make_mut(&mut shape).from_folders = all(&shape).into_iter().filter(in_folders).collect();
    }

    let all_bytes: u64 = files.iter().map(|(file, _)| file.bytes).sum();
    let stats = statistics(&looks, &shape.columns, all_bytes, files.len());
    let group_bytes = looks.iter().filter_map(|look| look.bytes.checked_div(look.groups)).max().unwrap_or(all_bytes);
    let split_bytes = group_bytes.max(all_bytes / SPLITS).max(1);
    let listed = |(file, format): (File, Format)| {
        let splits = match format {
            Format::Parquet => (file.bytes + split_bytes / 2) / split_bytes,
            Format::Csv | Format::Json => (file.bytes / CSV_SPLIT_BYTES).min(MOST_CSV_SPLITS),
        };
        let (place, below_bytes) = (&file.location.shown, file.below.len() as u32);
        let path =
            location.below(place).with_context(|| format!("the name of {place:?} cannot be read by nodes"))?.into();
        let tag = file.tag.with_context(|| format!("{place} has no ETag, so a change of it would go unnoticed"))?;
        Ok(ListedFile { path, below_bytes, bytes: file.bytes, tag, splits: splits.max(1) as u32 })
    };
    let more = if request.paths.len() > 1 { ", .." } else { "" };
    let name = format!("'{}'{more} ({} file{})", request.paths[0], files.len(), if files.len() > 1 { "s" } else { "" });
    let set = FileSet {
        location: location.name.clone(),
        files: files.into_iter().map(listed).collect::<Result<Box<[_]>>>()?.into(),
        options: request.options,
        left_out: shape.defaulted.iter().copied().filter(in_no_file).chain(untyped).collect(),
        shape: Shape::clone(&shape),
        estimated_rows: stats.rows,
        rotation: xxhash_rust::xxh3::xxh3_64(name.as_bytes()) as u16,
    };
    Ok(FoundFiles { name, set: Arc::new(set), stats, table: None })
}

/// Looks into the files, one at a time, once there is memory for that.
async fn in_turn<T, Looking: Future<Output = Result<T>>>(
    files: &[(File, Format)],
    options: &ReadOptions,
    look: impl Fn(ReadOptions) -> Looking,
) -> Result<T> {
    let attempt = async |has_window| {
        let _turn = turn_to_look(files, has_window).await;
        look(options.with_window(has_window)).await
    };
    match attempt(files.iter().any(|(file, _)| is_named_zstandard(&file.location.shown))).await {
        Err(error) if error.is::<NeedsWindow>() => attempt(true).await,
        outcome => outcome,
    }
}

async fn turn_to_look(files: &[(File, Format)], has_window: bool) -> Turns {
    /// A thread and a footer. A text also needs two copies of its first block, or of a line as long as any may be.
    const LEAST_BYTES: usize = 512 << 10;
    const TEXT_COPIES: usize = 2;
    let bytes = |(file, format): &(File, Format)| {
        let name = &file.location.shown;
        let text_bytes = if has_window || Format::is_compressed(name) { usize::MAX } else { file.bytes as usize };
        let line_bytes = TEXT_COPIES * text_bytes.min(expression::value_limit_bytes());
        if *format == Format::Parquet { 0 } else { file.read_ahead_bytes() + line_bytes }
    };
    let mut turns = Turns::of(Kind::Look);
    turns.next(LEAST_BYTES + usize::from(has_window) * WINDOW_BYTES + files.iter().map(bytes).max().unwrap_or(0)).await;
    turns
}

fn sample(files: &[(File, Format)], most_files: usize) -> Vec<(File, Format)> {
    let filled: Vec<_> = files.iter().filter(|(file, _)| file.bytes > 0).collect();
    let count = filled.len().min(most_files);
    (0..count).map(|at| filled[at * (filled.len() - 1) / (count - 1).max(1)].clone()).collect()
}

/// The columns of the sampled files, and then those that only folders have. With them come the positions of those that are
/// `Untyped`.
fn own_shape(
    files: &[(File, Format)],
    sampled: &[(File, Format)],
    options: &ReadOptions,
    warn: Warn,
) -> Result<(Shape, Vec<usize>)> {
    let infer = |inference: Inference, files: &[(File, Format)]| {
        let look = |options| {
            let inference = Inference { options, ..inference.clone() };
            async move { inference.stored_columns(files).await }
        };
        wait(in_turn(files, options, look))
    };
    let mut found = infer(Inference { most_blocks: SAMPLED_BLOCKS, warn, ..Inference::quiet(options) }, sampled)?;
    if found.iter().any(|(_, it)| !it.has_values) {
        let text_bytes = |files: &[(File, Format)]| {
            files.iter().filter(|it| it.1 != Format::Parquet).map(|it| it.0.bytes).sum::<u64>()
        };
        let mut samples =
            (0..=MOST_SEARCHED_FILES.ilog2()).map(|halvings| sample(files, MOST_SEARCHED_FILES >> halvings));
        let searched = samples.find(|files| text_bytes(files) <= MOST_SEARCHED_BYTES).unwrap_or_default();
        // A file that cannot be read fails the scan, unless the query rules it out.
        let further = infer(Inference::quiet(options), &searched).unwrap_or_default();
        for (name, known) in found.iter_mut().filter(|(_, it)| !it.has_values) {
            *known = further.iter().find(|other| other.0 == *name).map_or(*known, |other| other.1);
        }
    }
    let untyped = (0..found.len()).filter(|&at| !found[at].1.has_values).collect();
    let mut columns = settled(found);
    let stored = columns.len();
    columns.extend(folder_columns(files, &columns)?);
    ensure!(!columns.is_empty(), "the files have no columns");
    let from_folders = (stored..columns.len()).collect();
    Ok((Shape { columns, defaulted: Vec::new(), from_folders, others: OtherColumns::Unforeseen }, untyped))
}

/// What opening a file shows.
struct Look {
    file: Arc<OpenFile>,
    bytes: u64,
    rows: f64,
    groups: u64,
}

impl Look {
    fn at(file: &(File, Format), shape: Arc<Shape>, all: Vec<usize>, options: &ReadOptions) -> Result<Option<Self>> {
        /// What gzip and Zstandard usually make of CSV.
        const COMPRESSION: f64 = 4.0;
        let Some((open, pieces)) = OpenFile::open(file, shape, all, options, ProgressBar::hidden())? else {
            return Ok(None);
        };
        let mut look = Self { bytes: file.0.bytes, rows: 0.0, groups: 0, file: open };
        for piece in pieces {
            match piece? {
                Piece::Group(group) => (look.rows, look.groups) = (look.rows + group.rows as f64, look.groups + 1),
                Piece::Lines(block) => {
                    let growth = if Format::is_compressed(&look.file.name) { COMPRESSION } else { 1.0 };
                    look.rows = look.bytes as f64 * growth / block.bytes_per_line();
                    break;
                }
            }
        }
        Ok(Some(look))
    }
}

fn statistics(looks: &[Look], columns: &[TableColumn], all_bytes: u64, files: usize) -> TableStats {
    let (seen_rows, seen_bytes) = looks.iter().fold((0.0, 0), |(rows, bytes), it| (rows + it.rows, bytes + it.bytes));
    let rows = seen_rows * all_bytes as f64 / seen_bytes.max(1) as f64;
    let of_column = |(at, column): (usize, &TableColumn)| {
        let mut estimator = Estimator::default();
        looks.iter().filter_map(|look| look.file.stored(at)).for_each(|(file, own, to)| estimator.add(file, own, to));
        let stats = estimator.finish(column.ty, rows);
        let is_in_folders = looks.iter().all(|look| look.file.is_in_folder(at));
        ColumnStats { distinct: if is_in_folders { files as f64 } else { stats.distinct }, ..stats }
    };
    // CSV tells nothing of its columns.
    let has_footers = looks.iter().any(|look| look.groups > 0);
    let columns = columns.iter().enumerate().filter(|_| has_footers).map(of_column).collect();
    TableStats { rows: rows.round() as u64, columns, sample: None }
}
