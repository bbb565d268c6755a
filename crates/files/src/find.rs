//! Fixes the files of a statement: lists them, finds their columns, estimates their rows and divides them into splits.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use indicatif::ProgressBar;
use model::{
    ColumnStats, Error, SqlState, TableColumn, TableStats, Type,
    files::{DeclaredLocation, FileRequest, FileSet, FoundFiles, ListedFile, OtherColumns, Shape},
};
use tokio::sync::Semaphore;

use crate::{
    File, Format, Inference, LISTING, Location, OpenFile, Piece, ReadOptions, Warn,
    blocking::{blocking, blocking_on, own_runtime, wait},
    csv::window_bytes,
    errors::for_sql,
    new_table::{folder_columns, settle_unknown},
    parquet::Estimator,
    room::{Kind, Turns},
    sources,
};

/// This many files are opened, from the first to the last, to stand for all.
const SAMPLED_FILES: usize = 4;

/// The types of CSV are those of this many blocks at the top of each sampled file.
const SAMPLED_BLOCKS: usize = 8;

/// If a column has no value in the sample, all files are read for its type, unless that would take many seconds.
const MOST_SEARCHED_FILES: usize = 128;
const MOST_SEARCHED_BYTES: u64 = 64 << 20;

/// About what a file takes while it is being listed.
const LISTED_FILE_BYTES: usize = 1024;

/// Large files are divided into about this many splits together, which evens out the work of hundreds of nodes.
const SPLITS: u64 = 1 << 14;

/// Each reader of a CSV file passes over all of it, at about ten times the speed of converting it.
const CSV_SPLIT_BYTES: u64 = 8 << 20;
const MOST_CSV_SPLITS: u64 = 8;

/// Each statement that looks for its files takes a few threads meanwhile.
static SEARCHES: Semaphore = Semaphore::const_new(16);

/// `pool_bytes` is the node's memory for work. `warn` is None if the client cannot be warned.
pub async fn find(
    location: Arc<DeclaredLocation>,
    request: FileRequest,
    pool_bytes: usize,
    warn: Option<Warn>,
) -> model::Result<FoundFiles> {
    let turn = SEARCHES.acquire().await.map_err(Error::internal)?;
    let search = blocking_on(own_runtime()?, move || {
        let _turn = turn;
        search(&location, request, pool_bytes / LISTED_FILE_BYTES, warn)
    });
    search.await.map_err(for_sql)
}

fn search(
    location: &DeclaredLocation,
    request: FileRequest,
    most_files: usize,
    warn: Option<Warn>,
) -> Result<FoundFiles> {
    let options = ReadOptions::parse(&request.options)?;
    let files = Location::declared(location, most_files).and_then(|root| {
        wait(sources::list(&request.paths, |path| root.named(location, path), &options, warn.clone()))
    });
    if let Some(expected) = request.options.get(LISTING)
        && !files.as_ref().is_ok_and(|files| sources::digest(files) == *expected)
    {
        bail!(Error::new(SqlState::NOT_IN_PREREQUISITE_STATE, "the node does not see the files that the client does"));
    }
    let files = files?;
    let sample = sample(&files);
    let shape = match request.shape {
        Some(shape) => shape,
        None => own_shape(&files, &sample, &options, warn.unwrap_or(Arc::new(|_| ())))?,
    };
    let (mut shape, all) = (Arc::new(shape), |shape: &Shape| Vec::from_iter(0..shape.columns.len()));
    let look = |file: &(File, Format)| {
        let (file, shape, options) = (file.clone(), shape.clone(), options.clone());
        async move {
            let _turn = turn_to_look(std::slice::from_ref(&file)).await;
            blocking(move || Look::at(&file, shape.clone(), all(&shape), &options)).await
        }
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
        left_out: shape.defaulted.iter().copied().filter(in_no_file).collect(),
        shape: Shape::clone(&shape),
        estimated_rows: stats.rows,
        rotation: xxhash_rust::xxh3::xxh3_64(name.as_bytes()) as u16,
    };
    Ok(FoundFiles { name, set: Arc::new(set), stats })
}

/// Waits until there is memory to open any one of the files.
async fn turn_to_look(files: &[(File, Format)]) -> Turns {
    /// A thread and a footer. A text also needs two copies of its first block, or of a line as long as any may be.
    const LEAST_BYTES: usize = 512 << 10;
    const TEXT_COPIES: usize = 2;
    let bytes = |(file, format): &(File, Format)| {
        let name = &file.location.shown;
        let text_bytes = if Format::is_compressed(name) { usize::MAX } else { file.bytes as usize };
        let line_bytes = TEXT_COPIES * text_bytes.min(expression::value_limit_bytes());
        if *format == Format::Parquet { 0 } else { file.read_ahead_bytes() + window_bytes(name) + line_bytes }
    };
    let mut turns = Turns::of(Kind::Look);
    turns.next(LEAST_BYTES + files.iter().map(bytes).max().unwrap_or(0)).await;
    turns
}

fn sample(files: &[(File, Format)]) -> Vec<(File, Format)> {
    let filled: Vec<_> = files.iter().filter(|(file, _)| file.bytes > 0).collect();
    let count = filled.len().min(SAMPLED_FILES);
    (0..count).map(|at| filled[at * (filled.len() - 1) / (count - 1).max(1)].clone()).collect()
}

/// The columns of the sampled files, and then those that only folders have.
fn own_shape(files: &[(File, Format)], sample: &[(File, Format)], options: &ReadOptions, warn: Warn) -> Result<Shape> {
    let progress = ProgressBar::hidden();
    let inference = Inference { options: options.clone(), jobs: 1, most_blocks: SAMPLED_BLOCKS, progress, warn };
    let infer = |inference: &Inference, files| {
        wait(async {
            let _turn = turn_to_look(files).await;
            inference.stored_columns(files).await
        })
    };
    let (mut columns, mut of_all) = (infer(&inference, sample)?, Vec::new());
    let text_bytes: u64 = files.iter().filter(|it| it.1 != Format::Parquet).map(|it| it.0.bytes).sum();
    if columns.iter().any(|it| it.ty == Type::Unknown)
        && files.len() <= MOST_SEARCHED_FILES
        && text_bytes <= MOST_SEARCHED_BYTES
    {
        // A file that cannot be read fails the scan, unless the query rules it out.
        let thorough = Inference { most_blocks: usize::MAX, warn: Arc::new(|_| ()), ..inference };
        of_all = infer(&thorough, files).unwrap_or_default();
    }
    settle_unknown(&mut columns, &of_all);
    let stored = columns.len();
    columns.extend(folder_columns(files, &columns)?);
    ensure!(!columns.is_empty(), "the files have no columns");
    let from_folders = (stored..columns.len()).collect();
    Ok(Shape { columns, defaulted: Vec::new(), from_folders, others: OtherColumns::Unforeseen })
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
