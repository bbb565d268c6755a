//! The columns that files have, for `load --create` and for a query that lists none.

use std::{
    collections::{HashSet, VecDeque},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use model::{Numeric, TableColumn, Type};

use crate::{
    File, Format, ReadOptions, Warn,
    blocking::{blocking, wait},
    csv::{
        Block, CsvFile,
        infer::{Guess, Survey, guess, survey},
        json_lines,
        totals::{OddRows, Totals},
        units,
    },
    exact::guessed_numeric,
    folders, names,
    own_mark::OwnMark,
    parquet::ParquetFile,
};

/// Each holds some megabytes, and has its blocks judged on all threads.
const FILES_INFERRED_AT_ONCE: usize = 4;

const FOOTERS_AHEAD: usize = 8;

#[derive(Clone)]
pub struct Inference {
    pub options: ReadOptions,
    /// The threads that judge one file of CSV, and how far into it they go.
    pub jobs: usize,
    pub most_blocks: usize,
    pub progress: ProgressBar,
    pub warn: Warn,
}

impl Inference {
    /// One that reads whole files, on one thread and without a word.
    pub(crate) fn quiet(options: &ReadOptions) -> Self {
        let (options, progress) = (options.clone(), ProgressBar::hidden());
        Self { options, jobs: 1, most_blocks: usize::MAX, progress, warn: Arc::new(|_| ()) }
    }

    /// Those of the files, and then those that only their folders have.
    pub async fn columns(&self, files: &[(File, Format)]) -> Result<Vec<TableColumn>> {
        let mut columns = settled(self.stored_columns(files).await?);
        // Columns that go by position are all expected in the file.
        if !self.options.reading.dialect.no_header {
            columns.extend(folder_columns(files, &columns)?);
        }
        Ok(columns)
    }

    pub(crate) async fn stored_columns(&self, files: &[(File, Format)]) -> Result<Vec<(String, Evidence)>> {
        let Some(&(_, format)) = files.first() else { return Ok(Vec::new()) };
        ensure!(files.iter().all(|file| file.1 == format), "--create needs files of one format");
        let files = files.iter().map(|(file, _)| file.clone()).collect();
        match format {
            Format::Csv => self.guessed_columns(files, infer_csv).await,
            Format::Json => self.guessed_columns(files, infer_json).await,
            Format::Parquet => parquet_columns(files).await,
        }
    }

    async fn guessed_columns(
        &self,
        files: Vec<File>,
        infer_file: fn(&File, Self) -> Result<Guesses>,
    ) -> Result<Vec<(String, Evidence)>> {
        let infer = |file| {
            let inference = self.clone();
            blocking(move || infer_file(&file, inference))
        };
        let at_once = FILES_INFERRED_AT_ONCE.min(self.jobs);
        let (mut files, mut columns) = (stream::iter(files).map(infer).buffered(at_once), Vec::new());
        let mut warned_of = HashSet::new();
        while let Some(found) = files.try_next().await? {
            for (name, guess, warning) in found {
                if let Some(warning) = warning.filter(|_| warned_of.insert(name.clone())) {
                    self.progress.suspend(|| (self.warn)(&warning));
                }
                let known = column(&mut columns, name, guess);
                *known = known.and(guess);
            }
        }
        let evidence = |guess: Guess| Evidence { ty: guess.ty(), has_values: guess != Guess::OnlyNulls };
        Ok(columns.into_iter().map(|(name, guess)| (name, evidence(guess))).collect())
    }
}

/// A column of which the files tell nothing is text.
pub fn settled(columns: Vec<(String, Evidence)>) -> Vec<TableColumn> {
    let known = |ty| if ty == Type::Unknown { Type::Text } else { ty };
    columns.into_iter().map(|(name, found)| TableColumn { name, ty: known(found.ty), not_null: false }).collect()
}

/// The columns that folders have and `stored` has not, outermost first. Their types are found as those of CSV are.
pub fn folder_columns(files: &[(File, Format)], stored: &[TableColumn]) -> Result<Vec<TableColumn>> {
    let (mut columns, mut seen) = (Vec::new(), HashSet::new());
    for (file, _) in files {
        for folder in folders::values(file)?.into_iter().rev().filter(|folder| folder.is_named) {
            if seen.insert((folder.column.clone(), folder.value.clone())) {
                let value = folder.value.filter(|text| !matches!(text.as_str(), "" | "NULL"));
                let guess = value.map_or(Guess::OnlyNulls, |text| guess(text.as_bytes()));
                let known = column(&mut columns, folder.column, guess);
                *known = known.and(guess);
            }
        }
    }
    columns.retain(|(name, _)| stored.iter().all(|column| column.name.to_lowercase() != *name));
    Ok(columns.into_iter().map(|(name, guess)| TableColumn { name, ty: guess.ty(), not_null: false }).collect())
}

/// Each column's name, what its values are, and any warning about it.
type Guesses = Vec<(String, Guess, Option<String>)>;

fn infer_json(file: &File, inference: Inference) -> Result<Guesses> {
    let (blocks, mut columns) = (json_lines::open(file, &inference.options.reading, inference.progress)?, Vec::new());
    for block in blocks.take(inference.most_blocks) {
        let block = block?;
        for (name, guess) in json_lines::survey(&block)? {
            let known = column(&mut columns, name.to_lowercase(), guess);
            *known = known.and(guess);
        }
        if columns.is_empty() {
            json_lines::check(&block, file)?;
        }
    }
    Ok(columns.into_iter().map(|(name, guess)| (name, guess, None)).collect())
}

fn infer_csv(file: &File, inference: Inference) -> Result<Guesses> {
    let Inference { options, jobs, most_blocks, progress, .. } = inference;
    let (reading, conversion) = (&options.reading, options.conversion()?);
    let Some(CsvFile { layout, blocks }) = CsvFile::open(file, reading, progress)? else { return Ok(Vec::new()) };
    let (totals, mark) = (Totals::new(file, reading, layout.quotes_are_rare), OwnMark::of(file));
    if let Some(doubt) = layout.doubt
        && !mark.is_there()?
    {
        bail!(doubt);
    }
    if let Some(doubt) = layout.may_be_headless {
        bail!(doubt);
    }
    let (width, mut judging) = (layout.names.len(), VecDeque::new());
    let mut all = vec![Survey::default(); width];
    let mut add = |found: Vec<Survey>| all.iter_mut().zip(found).for_each(|(known, later)| known.add(later));
    let (own_file, own_reading) = (file.clone(), reading.clone());
    let judge = Arc::new(move |block: Block| {
        let (is_first, records) = (block.is_first, totals.data_of(block, &mark)?);
        if is_first {
            units::refuse_unless_told(&records, &own_file, &own_reading, &mark)?;
        }
        Ok(survey(&records, width, &own_reading, conversion))
    });
    for block in blocks.take(most_blocks) {
        let (block, judge) = (block?, judge.clone());
        judging.push_back(blocking(move || judge(block)));
        if judging.len() >= jobs {
            add(wait(judging.pop_front().expect("one was just added"))?);
        }
    }
    for judged in judging {
        add(wait(judged)?);
    }
    while all.len() > layout.named && all.pop_if(|last| last.guess == Guess::OnlyNulls).is_some() {}
    let described = |(name, survey): (String, Survey)| {
        let warning = why_text(file, layout.delimiter, reading.totals, &name, &survey)?;
        Ok((name, survey.guess, warning))
    };
    names::folded(&layout.names).into_iter().zip(all).map(described).collect()
}

/// Explains a column that becomes text although it seems meant as something else. It fails where the cause is all but sure.
fn why_text(
    file: &File,
    delimiter: u8,
    totals: Option<OddRows>,
    name: &str,
    survey: &Survey,
) -> Result<Option<String>> {
    let Some((line, text)) = survey.first_text.as_ref().filter(|_| survey.guess.ty() == Type::Text) else {
        return Ok(None);
    };
    let cause = format!("{}, line {line}: {text:?} makes text of the column {name}", file.location);
    let otherwise = "To load it as text, create the table first";
    ensure!(
        survey.guess != Guess::CommaNumber || delimiter != b';',
        "{cause}. If it is a number with a decimal comma, say --decimal-comma. {otherwise}"
    );
    let is_total = ["total", "totals", "grand total", "sum"].contains(&text.to_lowercase().trim_end_matches(':'));
    ensure!(
        !(is_total && survey.texts == 1 && survey.others > 0) || totals == Some(OddRows::Keep),
        "{cause}. If that is a row of totals, remove it, or sums would count everything twice. {otherwise}"
    );
    let is_mark = |letter| ",()%$€£¥−".contains(letter);
    let is_formatted_number = text.contains(char::is_numeric)
        && text.chars().all(|it| it.is_numeric() || it.is_whitespace() || ".-".contains(it) || is_mark(it))
        && (text.contains(is_mark) || text.trim() != text);
    Ok((is_formatted_number || survey.others >= survey.texts).then_some(cause))
}

/// Names that differ only in case are one column, named in lower case, unless some file has both.
async fn parquet_columns(files: Vec<File>) -> Result<Vec<(String, Evidence)>> {
    let open = |file| blocking(|| ParquetFile::open(file));
    let (mut files, mut spellings) = (stream::iter(files).map(open).buffered(FOOTERS_AHEAD), Vec::new());
    let mut told_apart_by_case = HashSet::new();
    while let Some(parquet) = files.try_next().await? {
        let stored = (0..parquet.columns.len()).map(|own| parquet.stored(own)).collect::<Result<Vec<_>>>()?;
        let ParquetFile { file, columns: found, .. } = parquet;
        let mut in_this_file = HashSet::new();
        for (TableColumn { name, ty, .. }, stored) in found.into_iter().zip(stored) {
            let is_empty = ty == Type::Unknown || stored.seems_all_null || stored.is_list_of_nothing;
            let ty = Evidence { ty, has_values: !is_empty };
            told_apart_by_case.extend(in_this_file.replace(name.to_lowercase()));
            let known = column(&mut spellings, name.clone(), ty);
            let [a, b] = [*known, ty].map(|it| sql::declaration(it.ty));
            let differs =
                || format!("column {name} is {b} in {}, but {a} before. Create the table first", file.location);
            *known = known.and(ty).with_context(differs)?;
        }
    }
    let mut seen = HashSet::new();
    let respelled: HashSet<_> = spellings.iter().filter_map(|(name, _)| seen.replace(name.to_lowercase())).collect();
    let (merged, mut columns) = (&respelled - &told_apart_by_case, Vec::new());
    for (name, ty) in spellings {
        let known = column(&mut columns, merged.get(&name.to_lowercase()).unwrap_or(&name).clone(), ty);
        let [a, b] = [*known, ty].map(|it| sql::declaration(it.ty));
        let differs =
            || format!("column {name} is {b}, but {a} where its name has another case. Create the table first");
        *known = known.and(ty).with_context(differs)?;
    }
    Ok(columns)
}

/// The type that some files give to a column.
#[derive(Clone, Copy)]
pub struct Evidence {
    pub ty: Type,
    pub has_values: bool,
}

impl Evidence {
    /// A file that has only NULLs in the column has no say beside one that has values. None if no type holds those of both.
    fn and(self, other: Self) -> Option<Self> {
        let both = wider(self.ty, other.ty).map(|ty| Self { ty, ..self });
        match (self.has_values, other.has_values) {
            (true, true) => both,
            (true, false) => Some(self),
            (false, true) => Some(other),
            (false, false) => both.or(Some(if other.ty.is_array() { other } else { self })),
        }
    }
}

/// A type for the values of both. A double lacks some bigints, and a load refuses those.
fn wider(a: Type, b: Type) -> Option<Type> {
    let digits = |ty| match ty {
        Type::SmallInt => Some((5, 0)),
        Type::Integer => Some((10, 0)),
        Type::BigInt => Some((19, 0)),
        Type::Numeric(Numeric { precision, scale }) => Some((usize::from(precision - scale), usize::from(scale))),
        _ => None,
    };
    let widened = |wide: Type, narrow: Type| match (wide, narrow) {
        _ if narrow == wide || narrow == Type::Unknown => Some(wide),
        (Type::Numeric(_), _) => {
            let ((whole, places), (other_whole, other_places)) = digits(wide).zip(digits(narrow))?;
            Some(guessed_numeric(whole.max(other_whole), places.max(other_places)).unwrap_or(Type::LongNumeric))
        }
        (Type::Array(wide), Type::Array(narrow)) => wider(wide.ty(), narrow.ty())?.array(),
        (Type::Rounded(kind, places), Type::Rounded(other, fewer)) => (kind == other && places > fewer).then_some(wide),
        (Type::Varchar(Some(most)), Type::Varchar(Some(fewer))) => (most > fewer).then_some(wide),
        (Type::Real | Type::Double, Type::SmallInt | Type::Integer | Type::BigInt) => Some(Type::Double),
        _ => narrow.widens_to(wide).then_some(wide),
    };
    widened(a, b).or(widened(b, a))
}

/// What is known of the column of this name. A new one is added at the end.
fn column<T>(columns: &mut Vec<(String, T)>, name: String, first: T) -> &mut T {
    let at = columns.iter().position(|(known, _)| *known == name).unwrap_or(columns.len());
    if at == columns.len() {
        columns.push((name, first));
    }
    &mut columns[at].1
}
