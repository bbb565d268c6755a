//! How files are read and written. The command line gives these as flags, and SQL as options of the same names.

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::{Args, ValueEnum};
use expression::TimeZone;
use model::{
    Error, SqlState,
    files::{FileOptions, OtherColumns, Shape},
};

use crate::{
    Format,
    csv::{self, Dialect, Reading},
    exact::Conversion,
    spelling,
};

#[rustfmt::skip]
pub const NAMES: [&str; 16] = [
    "format", "plain_files", "time_zone", "coerce", "delimiter", "null", "header", "encoding", "skip", "quoting",
    "empty_rows", "date_order", "decimal_comma", "totals", "units", "skip_hidden",
];

/// An export repeats it for every NULL of a batch.
const MOST_NULL_BYTES: usize = 64;

/// With this option, a statement fails with 55000 unless its files have this `digest`. `shardline load` gives it, since a
/// path may mean other files to a node than to a client.
pub const LISTING: &str = "listing";

#[derive(Args, Clone, Default)]
pub struct ReadOptions {
    /// [default: by each file's name]
    #[arg(long)]
    pub format: Option<Format>,
    // Overrides signs that can be wrong; there is no gain to measure. Off because the files of such a table, read
    // without its log, give deleted and repeated rows. Turn it on only for files that belong to no table (journal 519).
    /// Load Parquet that is written as the files of Iceberg, Hudi or Delta Lake are, if it is in no table that can be seen
    #[arg(long)]
    pub plain_files: bool,
    // There is no gain to measure. Off because such a file may be data. Turn it on once you know that none is (journal 2202).
    /// Pass over names that start with _ or . without a word
    #[arg(long)]
    pub skip_hidden: bool,
    /// The time zone of timestamps that name none: a name, or an offset such as +02:00, east of Greenwich [default: UTC]
    #[arg(long, value_name = "ZONE", value_parser = spelling::time_zone, allow_hyphen_values = true)]
    pub time_zone: Option<TimeZone>,
    // Loads values that their columns cannot keep; it also spares the checks (journal 1060). Off because a type that
    // --create chose from earlier files would change them without a word. Turn it on when the types are as you want them.
    /// Fit values to their columns as an INSERT does, by rounding them or dropping a time of day, an offset or leading zeros
    #[arg(long)]
    pub coerce: bool,
    #[command(flatten)]
    pub reading: Reading,
    /// The positions of the columns that are `Untyped`.
    #[arg(skip)]
    pub untyped: Vec<usize>,
}

impl ReadOptions {
    pub(crate) fn parse(given: &FileOptions) -> Result<Self> {
        let mut options = Self::default();
        each(given, |name, value| {
            let reading = &mut options.reading;
            match name {
                "format" => options.format = Some(choice(value)?),
                "plain_files" => options.plain_files = switch(value)?,
                "skip_hidden" => options.skip_hidden = switch(value)?,
                "units" => reading.units = Some(choice(value)?),
                "totals" => reading.totals = Some(choice(value)?),
                "time_zone" => options.time_zone = Some(spelling::time_zone(value)?),
                "coerce" => options.coerce = switch(value)?,
                "encoding" => reading.encoding = Some(csv::encoding(value)?),
                "skip" => reading.skip = Some(value.parse()?),
                "quoting" => reading.quoting = Some(choice(value)?),
                "empty_rows" => reading.empty_rows = Some(choice(value)?),
                "date_order" => reading.date_order = Some(choice(value)?),
                "decimal_comma" => {
                    (reading.decimal_comma, reading.decimal_point) = switch(value).map(|is_on| (is_on, !is_on))?
                }
                LISTING => {}
                _ => return reading.dialect.set(name, value),
            }
            Ok(true)
        })?;
        Ok(options)
    }

    /// What `parse` reads back.
    pub fn for_sql(&self) -> FileOptions {
        let Self { format, plain_files, skip_hidden, time_zone, coerce, reading, untyped: _ } = self;
        let on = |is_on: bool| is_on.then(|| "true".to_owned());
        let own = [
            ("format", format.and_then(name_of)),
            ("plain_files", on(*plain_files)),
            ("skip_hidden", on(*skip_hidden)),
            ("units", reading.units.and_then(name_of)),
            ("totals", reading.totals.and_then(name_of)),
            ("time_zone", time_zone.map(|it| it.to_string())),
            ("coerce", on(*coerce)),
            ("encoding", reading.encoding.map(|it| it.name().into())),
            ("skip", reading.skip.map(|it| it.to_string())),
            ("quoting", reading.quoting.and_then(name_of)),
            ("empty_rows", reading.empty_rows.and_then(name_of)),
            ("date_order", reading.date_order.and_then(name_of)),
            (
                "decimal_comma",
                (reading.decimal_comma || reading.decimal_point).then(|| reading.decimal_comma.to_string()),
            ),
        ];
        given(own.into_iter().chain(reading.dialect.for_sql()))
    }

    /// Spells the time zone as SQL does, so that a node of an older release reads the same one.
    pub(crate) fn respell(options: &mut FileOptions) {
        if let Some(name) = options.get_mut("time_zone")
            && let Ok(zone) = spelling::time_zone(name)
        {
            *name = zone.to_string();
        }
    }

    pub(crate) fn with_window(&self, has_window: bool) -> Self {
        let mut options = self.clone();
        options.reading.lacks_window = !has_window;
        options
    }

    pub(crate) fn conversion(&self) -> Result<Conversion> {
        let time_zone = self.time_zone.unwrap_or_default();
        let Reading { date_order, decimal_comma, .. } = self.reading;
        Ok(Conversion { time_zone, coerces: self.coerce, types_are_guessed: false, date_order, decimal_comma })
    }

    pub(crate) fn conversion_to(&self, shape: &Shape) -> Result<Conversion> {
        Ok(Conversion { types_are_guessed: shape.others == OtherColumns::Unforeseen, ..self.conversion()? })
    }

    pub(crate) fn format_of(&self, name: &str) -> Result<Format> {
        let unknown = || format!("cannot tell by its name whether {name} is CSV, Parquet or JSON. Say --format");
        self.format.or_else(|| Format::of(name)).with_context(unknown)
    }
}

#[derive(Args, Clone, Default)]
pub struct WriteOptions {
    /// [default: by the file's name, or parquet]
    #[arg(long)]
    pub format: Option<Format>,
    #[command(flatten)]
    pub dialect: Dialect,
}

impl WriteOptions {
    pub(crate) fn parse(given: &FileOptions) -> Result<Self> {
        let mut options = Self::default();
        each(given, |name, value| match name {
            "format" => choice(value).map(|format| options.format = Some(format)).map(|()| true),
            crate::export::PROBE => Ok(true),
            _ => options.dialect.set(name, value),
        })?;
        Ok(options)
    }

    /// What `parse` reads back.
    pub fn for_sql(&self) -> FileOptions {
        given([("format", self.format.and_then(name_of))].into_iter().chain(self.dialect.for_sql()))
    }

    pub fn format_of(&self, destination: &str) -> Format {
        self.format.or(Format::of(destination)).unwrap_or(Format::Parquet)
    }

    /// Whether the destination is a file, and not a folder.
    pub fn is_one_file(destination: &str) -> Result<bool> {
        ensure!(!Format::is_compressed(destination), "compressed CSV is not supported. Parquet is compressed");
        let is_other =
            [".json", ".jsonl", ".ndjson", ".xlsx", ".txt", ".arrow"].iter().any(|end| destination.ends_with(end));
        ensure!(!is_other, "a file's name must end in .parquet, .csv or .tsv. Any other name would be a folder's");
        Ok(Format::of(destination).is_some())
    }
}

impl Dialect {
    /// Tells whether it has such an option.
    fn set(&mut self, name: &str, value: &str) -> Result<bool> {
        match name {
            "delimiter" => self.delimiter = Some(csv::delimiter(value)?),
            "null" if value.len() > MOST_NULL_BYTES => bail!("it may take {MOST_NULL_BYTES} bytes"),
            "null" => self.null = value.into(),
            "header" => (self.header, self.no_header) = switch(value).map(|is_on| (is_on, !is_on))?,
            _ => return Ok(false),
        }
        Ok(true)
    }

    fn for_sql(&self) -> [(&'static str, Option<String>); 3] {
        [
            ("delimiter", self.delimiter.map(|byte| char::from(byte).into())),
            ("null", Some(self.null.clone()).filter(|text| !text.is_empty())),
            ("header", (self.header || self.no_header).then(|| self.header.to_string())),
        ]
    }
}

/// `set` tells whether it knows the option.
fn each(given: &FileOptions, mut set: impl FnMut(&str, &str) -> Result<bool>) -> Result<()> {
    for (name, value) in given {
        let invalid = |why| Error::new(SqlState::INVALID_PARAMETER_VALUE, format!("invalid option \"{name}\": {why}"));
        if !set(name, value).map_err(invalid)? {
            bail!(Error::new(SqlState::SYNTAX_ERROR, format!("option \"{name}\" not recognized")));
        }
    }
    Ok(())
}

fn given(options: impl Iterator<Item = (&'static str, Option<String>)>) -> FileOptions {
    options.filter_map(|(name, value)| Some((name.into(), value?))).collect()
}

fn choice<T: ValueEnum>(value: &str) -> Result<T> {
    let all = || Vec::from_iter(T::value_variants().iter().cloned().filter_map(name_of)).join(" or ");
    T::from_str(value, true).map_err(|_| anyhow!("it must be {}", all()))
}

fn name_of(value: impl ValueEnum) -> Option<String> {
    value.to_possible_value().map(|it| it.get_name().into())
}

fn switch(value: &str) -> Result<bool> {
    let read = expression::parse_text(value.as_bytes(), model::Type::Boolean, &Default::default());
    Ok(read.map_err(|_| anyhow!("it must be true or false"))? == model::Value::Boolean(true))
}
