//! One file as rows of some columns, whatever its format. All of this blocks.
//!
//! A file is opened once and cut into `Piece`s, in order. Any thread can then decode a piece into `Rows`, whose columns
//! are converted when they are asked for.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Context, Result, anyhow, ensure};
use arrow::{
    array::{ArrayRef, AsArray, BooleanArray, UInt32Array, new_null_array},
    compute::{FilterBuilder, FilterPredicate, take},
};
use indicatif::ProgressBar;
use model::{
    Error, TableColumn, Type,
    files::{OtherColumns, Shape},
};

use crate::{
    File, Format, ReadOptions,
    csv::{
        Block, CsvFile,
        convert::CsvConverter,
        json_lines::{self, JsonConverter},
        totals::Totals,
    },
    errors::for_sql,
    exact, explained, folders,
    matching::{self, Origin},
    own_mark::OwnMark,
    parquet::{Group, GroupReader, ParquetColumn, ParquetFile},
    spelling::{Date, DateOrder},
    table::columns::Wanted,
    table_formats,
    untyped::Untyped,
    values::Target,
};

/// A block of lines with its fields, and what a node reads ahead of it.
const LINES_BYTES: usize = 4 << 20;

pub struct OpenFile {
    pub name: Arc<str>,
    shape: Arc<Shape>,
    /// One for each column of `shape`.
    origins: Vec<Origin>,
    /// The positions in `shape` of the columns that may be asked for.
    wanted: Vec<usize>,
    decoder: Decoder,
    /// Each with its place among the arrays of `Rows`.
    untyped: Vec<(usize, Untyped)>,
}

enum Decoder {
    Csv(Box<CsvConverter>),
    Json(Box<JsonConverter>),
    /// `columns` has the file's own positions, in order.
    Parquet {
        file: Arc<ParquetFile>,
        columns: Vec<(usize, ParquetColumn)>,
        coerces: bool,
    },
}

pub enum Piece {
    Lines(Block),
    Group(Group),
}

pub type Pieces = Box<dyn Iterator<Item = Result<Piece>> + Send>;
pub type Decoded = Box<dyn Iterator<Item = Result<Rows>> + Send>;

/// About one batch.
pub struct Rows {
    file: Arc<OpenFile>,
    /// The wanted columns that the file has, in its order.
    arrays: Vec<ArrayRef>,
    pub span: Span,
    /// What their reader holds until it has given its last rows.
    pub(crate) held_bytes: usize,
}

/// Where some rows are in their file.
#[derive(Clone)]
pub struct Span {
    file: Arc<str>,
    /// A line of CSV or a row of Parquet, and the number of the first.
    unit: &'static str,
    first: u64,
    pub rows: usize,
    /// Not if a value spans lines.
    is_exact: bool,
}

impl OpenFile {
    /// None if the file has neither rows nor columns.
    pub fn open(
        (file, format): &(File, Format),
        shape: Arc<Shape>,
        wanted: Vec<usize>,
        options: &ReadOptions,
        progress: ProgressBar,
    ) -> Result<Option<(Arc<Self>, Pieces)>> {
        let source = Arc::new(Source { file: (file.clone(), *format), shape: shape.clone(), options: options.clone() });
        let opened = match format {
            Format::Csv => open_csv(&source, &wanted, progress)?,
            Format::Json => open_json(&source, &wanted, progress)?,
            Format::Parquet => Some(open_parquet(&source, &wanted)?),
        };
        let name = file.location.to_string().into();
        let Some((origins, decoder, pieces)) = opened else { return Ok(None) };
        let own = |at: &usize| if let Origin::File(own) = origins[*at] { Some(own) } else { None };
        let read = BTreeSet::from_iter(wanted.iter().filter_map(own));
        let untyped = |at: &usize| {
            let place = read.iter().position(|&it| Some(it) == own(at))?;
            Some((place, Untyped::new(&source.file, options, &shape.columns[*at])))
        };
        let untyped = options.untyped.iter().filter_map(untyped).collect();
        Ok(Some((Arc::new(Self { name, shape, origins, wanted, decoder, untyped }), pieces)))
    }

    /// A Parquet file of an Iceberg or Delta Lake table.
    pub(crate) fn of_table(
        file: File,
        columns: Wanted,
        wanted: Vec<usize>,
        options: &ReadOptions,
    ) -> Result<(Arc<Self>, Pieces)> {
        let (name, file): (Arc<str>, _) = (file.location.to_string().into(), Arc::new(ParquetFile::of_table(file)?));
        let matched = columns.matched(&file, &wanted, options.conversion()?);
        let (shape, (origins, columns)) = (columns.shape, matched.with_context(|| format!("cannot read {name}"))?);
        let pieces = Box::new(file.groups().into_iter().map(|group| Ok(Piece::Group(group))));
        let decoder = Decoder::Parquet { file, columns, coerces: options.coerce };
        Ok((Arc::new(Self { name, shape, origins, wanted, decoder, untyped: Vec::new() }), pieces))
    }

    pub(crate) fn footer_bytes(&self) -> usize {
        if let Decoder::Parquet { file, .. } = &self.decoder { file.memory_bytes() } else { 0 }
    }

    /// Whether its pieces are blocks of lines.
    pub fn has_lines(&self) -> bool {
        !matches!(self.decoder, Decoder::Parquet { .. })
    }

    /// Whether neither the file nor its folders have the column at this position.
    pub fn lacks(&self, position: usize) -> bool {
        matches!(self.origins[position], Origin::Absent)
    }

    pub(crate) fn has_own(&self, position: usize) -> bool {
        matches!(self.origins[position], Origin::File(_))
    }

    pub(crate) fn is_in_folder(&self, position: usize) -> bool {
        matches!(self.origins[position], Origin::Folder(_))
    }

    /// The footer, and the file's own position of a wanted column with its conversion.
    pub(crate) fn stored(&self, position: usize) -> Option<(&ParquetFile, usize, &ParquetColumn)> {
        let (Origin::File(own), Decoder::Parquet { file, columns, .. }) = (&self.origins[position], &self.decoder)
        else {
            return None;
        };
        Some((file, *own, &columns[columns.binary_search_by_key(own, |it| it.0).ok()?].1))
    }

    fn rows(self: Arc<Self>, arrays: Vec<ArrayRef>, span: Span, held_bytes: usize) -> Result<Rows> {
        self.untyped.iter().try_for_each(|(at, column)| column.check(&arrays[*at]))?;
        Ok(Rows { file: self, arrays, span, held_bytes })
    }

    fn of_lines(self: Arc<Self>, (arrays, lines): (Vec<ArrayRef>, Vec<u64>)) -> Decoded {
        let (first, rows) = (lines.first().copied().unwrap_or(0), lines.len());
        let is_exact = lines.last().is_none_or(|last| last + 1 == first + rows as u64);
        let span = Span { file: self.name.clone(), unit: "line", first, rows, is_exact };
        Box::new(std::iter::once(self.rows(arrays, span, LINES_BYTES)))
    }

    /// A row group is fetched about `buffer_bytes` at a time.
    pub fn decode(self: Arc<Self>, piece: Piece, buffer_bytes: usize) -> Result<Decoded> {
        let unread = |name: &str| format!("cannot read {name}");
        match (piece, &self.decoder) {
            (Piece::Lines(block), Decoder::Csv(converter)) => Ok(self.clone().of_lines(converter.convert(block)?)),
            (Piece::Lines(block), Decoder::Json(converter)) => Ok(self.clone().of_lines(converter.convert(block)?)),
            (Piece::Group(group), Decoder::Parquet { file, columns, coerces }) => {
                let own: Vec<_> = columns.iter().map(|it| it.0).collect();
                let lossy = (!coerces).then(|| file.column_with_nanoseconds(group.index, &own, buffer_bytes));
                if let Some(at) = lossy.transpose().with_context(|| unread(&self.name))?.flatten() {
                    let TableColumn { name, ty, .. } = &file.columns[at];
                    return Err(within(&self.name, formats::in_column(exact::lost_nanoseconds(*ty), name)));
                }
                let most_rows = most_rows(&self.shape, &self.wanted);
                let mut batches = GroupReader::new(file.clone(), group.index, own, most_rows, buffer_bytes);
                let (mut first, end) = (group.first_row + 1, group.first_row + 1 + group.rows);
                let mut next = move || {
                    let batch = batches.next_batch().with_context(|| unread(&self.name))?;
                    let rows = batch.as_ref().map_or(0, |batch| batch.num_rows());
                    let span = Span { file: self.name.clone(), unit: "row", first, rows, is_exact: true };
                    first += rows as u64;
                    let is_sound = if batch.is_some() { first <= end } else { first == end };
                    ensure!(
                        is_sound,
                        "{} is damaged: a row group has not the {} rows that it should",
                        self.name,
                        group.rows
                    );
                    let held_bytes = batches.held_bytes();
                    batch.map(|batch| self.clone().rows(batch.into_parts().1, span, held_bytes)).transpose()
                };
                Ok(Box::new(std::iter::from_fn(move || next().transpose())))
            }
            _ => Err(Error::internal("a piece is of another format than its file").into()),
        }
    }
}

impl Rows {
    /// A wanted column, of its type and in any form. With `picked`, only those rows are converted.
    pub fn column(&self, position: usize, picked: Option<&FilterPredicate>) -> model::Result<ArrayRef> {
        let (file, rows) = (&*self.file, picked.map_or(self.span.rows, FilterPredicate::count));
        let own = match &file.origins[position] {
            Origin::Absent => return Ok(new_null_array(&file.shape.columns[position].ty.arrow(), rows)),
            Origin::Folder(value) => return Ok(take(value, &UInt32Array::from_value(0, rows), None)?),
            Origin::File(own) => own,
        };
        let pick = |at: Result<usize, usize>| {
            let at = at.map_err(|_| Error::internal("a column of a file was not read"))?;
            Ok::<_, Error>((at, picked.map_or(Ok(self.arrays[at].clone()), |it| it.filter(&self.arrays[at]))?))
        };
        match &file.decoder {
            Decoder::Csv(converter) => Ok(pick(converter.columns.binary_search_by_key(own, |it| it.0))?.1),
            Decoder::Json(converter) => Ok(pick(converter.columns.binary_search_by_key(own, |it| it.0))?.1),
            Decoder::Parquet { columns, .. } => {
                let (at, array) = pick(columns.binary_search_by_key(own, |it| it.0))?;
                columns[at].1.convert(&array)
            }
        }
    }

    pub(crate) fn filtered(self, kept: &BooleanArray) -> Result<Self> {
        let kept = FilterBuilder::new(kept).optimize().build();
        let arrays = self.arrays.iter().map(|array| kept.filter(array)).collect::<Result<_, _>>()?;
        Ok(Self { arrays, span: Span { rows: kept.count(), is_exact: false, ..self.span }, ..self })
    }

    pub fn type_of(&self, position: usize) -> model::Type {
        self.file.shape.columns[position].ty
    }

    /// All wanted columns, flat.
    pub fn columns(&self) -> Result<Vec<ArrayRef>> {
        self.converted().map_err(|error| self.first_bad_row().unwrap_or_else(|| within(&self.span.of_row(0), error)))
    }

    /// The error of the first row that cannot be converted, with its place.
    pub(crate) fn first_bad_row(&self) -> Option<anyhow::Error> {
        (0..self.span.rows).find_map(|row| {
            let arrays = self.arrays.iter().map(|array| array.slice(row, 1)).collect();
            let alone =
                Self { file: self.file.clone(), arrays, span: Span { rows: 1, ..self.span.clone() }, held_bytes: 0 };
            Some(within(&self.span.of_row(row as u64), alone.converted().err()?))
        })
    }

    fn converted(&self) -> model::Result<Vec<ArrayRef>> {
        let arrays =
            self.file.wanted.iter().map(|&position| self.column(position, None).map(|it| model::form::flatten(&it)));
        let arrays = arrays.collect::<Result<Vec<_>, _>>()?;
        expression::check_row_lengths(&arrays).map(|()| arrays)
    }
}

impl Span {
    /// Those of the rows of a Parquet file, counted from zero.
    pub(crate) fn positions(&self) -> std::ops::Range<u64> {
        self.first - 1..self.first - 1 + self.rows as u64
    }

    /// The place of one of its rows, counted from zero.
    pub fn of_row(&self, row: u64) -> String {
        let later = if self.is_exact { "" } else { " or a little later" };
        format!("{}, {} {}{later}", self.file, self.unit, self.first + row)
    }
}

fn within(place: &str, error: Error) -> anyhow::Error {
    let place = error.context.iter().fold(place.to_owned(), |place, column| format!("{place}, {column}"));
    explained(error.with_context(place))
}

/// What it takes to open a file, and to open it again.
struct Source {
    file: (File, Format),
    shape: Arc<Shape>,
    options: ReadOptions,
}

impl Source {
    /// The file's own positions of the wanted columns, in order, each with the column that it becomes.
    fn targets(self: &Arc<Self>, origins: &[Origin], wanted: &[usize]) -> Result<Vec<(usize, Target)>> {
        let conversion = self.options.conversion_to(&self.shape)?;
        let target = |&at: &usize| {
            let (Origin::File(own), source) = (&origins[at], self.clone()) else { return None };
            let find_order = Box::new(move || source.shown_order(at).map_err(for_sql));
            Some((*own, Target::new(self.shape.columns[at].clone(), conversion, find_order)))
        };
        let mut columns: Vec<_> = wanted.iter().filter_map(target).collect();
        columns.sort_by_key(|it| it.0);
        columns.dedup_by_key(|it| it.0);
        Ok(columns)
    }

    /// Reads a column as text, as far as its first date that shows the order of day and month.
    fn shown_order(&self, position: usize) -> Result<Option<DateOrder>> {
        let mut shape = Shape::clone(&self.shape);
        let is_array = shape.columns[position].ty.is_array();
        shape.columns[position].ty = if is_array { Type::TEXTS } else { Type::Text };
        let opened = OpenFile::open(&self.file, shape.into(), vec![position], &self.options, ProgressBar::hidden())?;
        let Some((file, pieces)) = opened else { return Ok(None) };
        for piece in pieces {
            for rows in file.clone().decode(piece?, model::BATCH_BYTES)? {
                crate::blocking::check()?;
                let texts = rows?.columns()?.remove(0);
                let texts = if is_array { expression::array::to_elements(&texts, Type::Text).0 } else { texts };
                let shown = |text: &str| Date::needing_order(text.as_bytes())?.shown_order();
                if let Some(order) = texts.as_string::<i32>().iter().flatten().find_map(shown) {
                    return Ok(Some(order));
                }
            }
        }
        Ok(None)
    }
}

/// Of a batch. A column takes its full width even if the file has nothing for it.
fn most_rows(shape: &Shape, wanted: &[usize]) -> usize {
    let padding_bytes = |ty: Type| if let Some(Type::Char(length)) = ty.element() { length as usize } else { 0 };
    let types = wanted.iter().map(|&at| shape.columns[at].ty);
    let row_bytes: usize = types.map(|ty| memory::least_value_bytes(ty) + padding_bytes(ty)).sum();
    (model::BATCH_BYTES / row_bytes.max(1)).clamp(1, model::BATCH_ROWS)
}

type Opened = (Vec<Origin>, Decoder, Pieces);

fn open_parquet(source: &Arc<Source>, wanted: &[usize]) -> Result<Opened> {
    let Source { file: (file, _), shape, options } = &**source;
    let (parquet, conversion) = (ParquetFile::open(file.clone())?, options.conversion_to(shape)?);
    if !options.plain_files && parquet.may_belong_to_table() {
        return table_formats::refuse_by_footer(&file.location);
    }
    let names: Vec<_> = parquet.columns.iter().map(|column| column.name.clone()).collect();
    let origins = matching::by_name(file, &names, shape, conversion)?;
    let column = |(own, to): (usize, Target)| {
        let column = ParquetColumn::new(parquet.stored(own)?, parquet.columns[own].ty, to);
        Ok((own, column.map_err(|error| within(&file.location.shown, error))?))
    };
    let columns = source.targets(&origins, wanted)?.into_iter().map(column).collect::<Result<_>>()?;
    let pieces = Box::new(parquet.groups().into_iter().map(|group| Ok(Piece::Group(group))));
    Ok((origins, Decoder::Parquet { file: Arc::new(parquet), columns, coerces: options.coerce }, pieces))
}

fn open_csv(source: &Arc<Source>, wanted: &[usize], progress: ProgressBar) -> Result<Option<Opened>> {
    let Source { file: (file, _), shape, options } = &**source;
    let in_file = shape.columns.len() - shape.from_folders.len();
    let (reading, conversion) = (options.reading.for_columns(in_file), options.conversion_to(shape)?);
    let Some(CsvFile { mut layout, mut blocks }) = CsvFile::open(file, &reading, progress)? else { return Ok(None) };
    blocks.most_lines = most_rows(shape, wanted);
    let (width, origins) = if reading.dialect.no_header {
        layout.names.resize(in_file, String::new());
        (in_file, matching::by_position(file, shape, conversion)?)
    } else {
        let (width, is_ours) = (layout.names.len(), |name: &String| shape.columns.iter().any(|it| it.name == *name));
        // These fields must then be empty. Where other columns are ignored, so are they.
        let named = if shape.others == OtherColumns::Ignored { width } else { layout.named };
        while layout.names.len() > named && layout.names.pop_if(|last| !is_ours(last)).is_some() {}
        let doubt = layout.doubt.as_ref().or(layout.may_be_headless.as_ref());
        let doubted = |error| if let Some(doubt) = doubt { anyhow!("{error}: {doubt}") } else { error };
        (width, matching::by_name(file, &layout.names, shape, conversion).map_err(doubted)?)
    };
    // Or a file with a title, or without a header, would give rows of NULLs.
    let has_any = origins.iter().any(|origin| matches!(origin, Origin::File(_)));
    ensure!(has_any || in_file == 0, "the header of {} names none of the columns", file.location);
    for (origin, column) in origins.iter().zip(&shape.columns) {
        if let Origin::File(own) = origin {
            layout.names[*own].clone_from(&column.name);
        }
    }
    let (columns, totals) = (source.targets(&origins, wanted)?, Totals::new(file, &reading, layout.quotes_are_rare));
    let converter = CsvConverter {
        file_name: file.location.to_string(),
        points: crate::csv::points::Points::of(file, &reading),
        reading,
        names: layout.names,
        columns,
        width,
        totals,
        mark: OwnMark::of(file),
    };
    Ok(Some((origins, Decoder::Csv(Box::new(converter)), Box::new(blocks.map(|block| block.map(Piece::Lines))))))
}

/// An object may leave any key out. So the file is taken to have every column, but for those that have a default or a folder
/// and are in none of its first lines.
fn open_json(source: &Arc<Source>, wanted: &[usize], progress: ProgressBar) -> Result<Option<Opened>> {
    let Source { file: (file, _), shape, options } = &**source;
    let (mut blocks, conversion) = (json_lines::open(file, &options.reading, progress)?, options.conversion_to(shape)?);
    blocks.most_lines = most_rows(shape, &Vec::from_iter(0..shape.columns.len()));
    let Some(first) = blocks.next().transpose()? else { return Ok(None) };
    let (seen, folders) = (json_lines::survey(&first)?, folders::values(file)?);
    let mut seen = BTreeSet::from_iter(seen.into_iter().map(|(key, _)| key.to_lowercase()));
    let (mut names, mut left_out) = (Vec::new(), Vec::new());
    for (at, TableColumn { name, .. }) in shape.columns.iter().enumerate() {
        let lower = name.to_lowercase();
        let has_other_origin = shape.defaulted.contains(&at) || folders.iter().any(|folder| folder.column == lower);
        if seen.remove(&lower) || !has_other_origin { names.push(name.clone()) } else { left_out.push(lower) }
    }
    names.extend(seen);
    let origins = matching::by_name(file, &names, shape, conversion)?;
    let columns = source.targets(&origins, wanted)?;
    let places = || names.iter().enumerate().map(|(own, name)| (name, columns.iter().position(|it| it.0 == own)));
    let keys =
        places().map(|(name, at)| (name.to_lowercase(), at)).chain(places().map(|(name, at)| (name.clone(), at)));
    let converter = JsonConverter {
        file_name: file.location.to_string(),
        keys: keys.collect(),
        refused: (shape.others == OtherColumns::Ignored).then_some(left_out),
        columns,
    };
    let pieces = std::iter::once(Ok(first)).chain(blocks).map(|block| block.map(Piece::Lines));
    Ok(Some((origins, Decoder::Json(Box::new(converter)), Box::new(pieces))))
}
