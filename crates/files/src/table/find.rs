//! Fixes the snapshot of a table that a statement reads, and matches its columns with those that the statement wants.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use lake::{Moment, Snapshot, iceberg::Metadata};
use model::{
    ColumnStats, Error, SqlState, TableColumn, TableStats, Type, Value,
    files::{CATALOG_SCHEME, DeclaredLocation, FileOptions, FileRequest, FileSet, FoundFiles, OtherColumns, Shape},
    lake::{LakeField, LakeHead, LakeTable},
};

use super::{
    prune,
    rest::RestTable,
    store::{Tables, respelled},
};
use crate::{
    File, OpenFile, Piece, ReadOptions,
    find::{LISTED_FILE_BYTES, SPLITS},
    names,
    parquet::Estimator,
};

/// A table's listing may take this part of the node's memory for work. The plan has a copy of what is not pruned.
pub const LISTING_DIVISOR: usize = 2;

/// A log tells neither the widths of values nor how many differ, so the footers of this many files are read.
const SAMPLED_FILES: usize = 2;

/// `iceberg` or `delta`, if a statement means a table. All of a catalog's are Iceberg's.
pub fn format_of(path: &str, options: &FileOptions) -> Option<&'static str> {
    let given = options
        .get("format")
        .and_then(|it| ["iceberg", "delta"].into_iter().find(|name| it.eq_ignore_ascii_case(name)));
    given.or((!options.contains_key("format") && path.starts_with(CATALOG_SCHEME)).then_some("iceberg"))
}

/// `earlier` has the tables that the statement has named so far. This blocks.
pub fn find(
    location: &DeclaredLocation,
    mut request: FileRequest,
    earlier: &[LakeHead],
    pool_bytes: usize,
) -> Result<FoundFiles> {
    let [path] = &request.paths[..] else { bail!(Error::new(SqlState::SYNTAX_ERROR, "a table has one path")) };
    let is_iceberg = format_of(path, &request.options) == Some("iceberg");
    request.options.remove("format");
    let asked = take_moment(&mut request.options, is_iceberg)?;
    if let Some(name) = request.options.keys().find(|name| !["time_zone", "coerce"].contains(&name.as_str())) {
        bail!(Error::new(SqlState::SYNTAX_ERROR, format!("option \"{name}\" not recognized")));
    }
    let store = Tables::new(location, pool_bytes / LISTED_FILE_BYTES)?;
    let (folder, most_bytes) = (path.strip_suffix('/').unwrap_or(path), pool_bytes / LISTING_DIVISOR);
    let (Snapshot { columns, mut listed, mut table, .. }, head) = match is_iceberg {
        true => iceberg(&store, folder, (&asked, earlier), most_bytes)?,
        false => delta(&store, folder, (&asked, earlier), most_bytes)?,
    };
    let shape = request.shape.map_or_else(|| own_shape(&columns), Ok)?;
    table.fields = matched(path, &columns, &shape)?;

    let (options, sampled) = (ReadOptions::parse(&request.options)?, listed.len().min(SAMPLED_FILES));
    let mut sample = Sample::new(&shape);
    for at in (0..sampled).map(|at| (2 * at + 1) * listed.len() / (2 * sampled)) {
        // A file that cannot be read fails the scan, unless the query rules it out.
        sample.add(File::listed(&store.root, &listed[at])?, (&table, at), &options).ok();
        crate::blocking::check()?;
    }
    let all_bytes = listed.iter().fold(0, |sum, file| file.bytes.saturating_add(sum));
    let split_bytes = sample.group_bytes.max(all_bytes / SPLITS).max(1);
    if sample.bytes > 0 {
        listed
            .iter_mut()
            .for_each(|it| it.splits = (it.bytes.saturating_add(split_bytes / 2) / split_bytes).max(1) as u32);
    }

    let (name, stats) = (format!("'{path}' ({})", prune::counted(listed.len())), sample.finish(all_bytes));
    let set = FileSet {
        location: location.name.clone(),
        files: listed,
        options: request.options,
        left_out: shape.defaulted.iter().copied().filter(|&at| table.fields[at].is_none()).collect(),
        shape: Shape { others: OtherColumns::OfTable(Arc::new(table)), defaulted: Vec::new(), ..shape },
        estimated_rows: stats.rows,
        rotation: xxhash_rust::xxh3::xxh3_64(name.as_bytes()) as u16,
    };
    Ok(FoundFiles { name, set: Arc::new(set), stats, table: Some((head, prune::pruned)) })
}

/// Which state is asked for, and the tables that the statement has named before.
type Asked<'a> = (&'a Moment, &'a [LakeHead]);

/// With the table's head, unless the statement has that already, or names a state that cannot change.
type Listed = (Snapshot, Option<LakeHead>);

fn iceberg(store: &Tables, path: &str, (moment, earlier): Asked, most_bytes: usize) -> Result<Listed> {
    let (mut metadata, mut head) = (metadata(store, path)?, None);
    if !Metadata::is_file(path) {
        let location = metadata.get("location")?;
        let folder = location.as_str().filter(|_| store.declared.table_in_catalog(path).is_some()).unwrap_or(path);
        let folder = respelled(folder.trim_end_matches('/'));
        match earlier.iter().find(|it| it.folder == folder) {
            Some(known) => metadata.go_back_to(&known.state)?,
            None => head = Some(LakeHead { folder, state: metadata.head()? }),
        }
    }
    Ok((lake::iceberg::snapshot(store, &metadata, moment, most_bytes)?, head))
}

fn delta(store: &Tables, path: &str, (moment, earlier): Asked, most_bytes: usize) -> Result<Listed> {
    // One folder can have the logs of both formats.
    let folder = format!("{path}/_delta_log");
    let moment = match earlier.iter().find(|it| it.folder == folder) {
        Some(known) if *moment == Moment::Current => &Moment::Number(known.state.parse()?),
        _ => moment,
    };
    let (snapshot, version) = lake::delta::snapshot(store, path, moment, most_bytes)?;
    Ok((snapshot, (*moment == Moment::Current).then(|| LakeHead { folder, state: version.to_string() })))
}

fn metadata(store: &Tables, path: &str) -> Result<Metadata> {
    let Some(name) = store.declared.table_in_catalog(path) else { return Metadata::at(store, path) };
    let message = format!("relation \"{}.{name}\" does not exist", store.declared.name);
    Ok(RestTable::connect(store.declared, name)?
        .load()?
        .ok_or_else(|| Error::new(SqlState::UNDEFINED_TABLE, message))?)
}

fn take_moment(options: &mut FileOptions, is_iceberg: bool) -> Result<Moment> {
    let environment = expression::Environment {
        time_zone: options.get("time_zone").map(|it| expression::TimeZone::parse(it)).transpose()?.unwrap_or_default(),
        ..Default::default()
    };
    let number = |text: String, ty| match expression::parse_text(text.as_bytes(), ty, &environment)? {
        Value::Int(number) => Ok(number),
        _ => Err(Error::internal("an option is no number")),
    };
    let mut moments = Vec::new();
    if let Some(text) = options.remove(if is_iceberg { "snapshot_id" } else { "version" }) {
        moments.push(Moment::Number(number(text, Type::BigInt)?));
    }
    if let Some(text) = options.remove("as_of") {
        let is_relative = !text.trim_start().starts_with(|first: char| first.is_ascii_digit());
        ensure!(!is_relative, Error::new(SqlState::INVALID_PARAMETER_VALUE, "as_of must begin with a date"));
        moments.push(Moment::Time(number(text, Type::TimestampTz)?));
    }
    moments.extend(options.remove("ref").map(Moment::Named));
    ensure!(moments.len() <= 1, Error::new(SqlState::SYNTAX_ERROR, "conflicting or redundant options"));
    Ok(moments.pop().unwrap_or_default())
}

fn type_of(field: &LakeField) -> Result<Type> {
    field.sql_type().map_err(|ty| {
        let error = Error::unsupported(format!("the type {ty} of column \"{}\"", field.name));
        crate::explained(error.with_hint("List the columns that you want, as in AS t (id bigint, name text)."))
    })
}

fn sql_names(fields: &[LakeField]) -> Vec<String> {
    names::distinct(&Vec::from_iter(fields.iter().map(|field| field.name.clone())))
}

fn own_shape(fields: &[LakeField]) -> Result<Shape> {
    let column = |(field, name)| Ok(TableColumn { name, ty: type_of(field)?, not_null: false });
    let columns = fields.iter().zip(sql_names(fields)).map(column).collect::<Result<_>>()?;
    Ok(Shape { columns, defaulted: Vec::new(), from_folders: Vec::new(), others: OtherColumns::Ignored })
}

/// For each column of `shape`, the table's of its name, or else of that name in any case.
fn matched(path: &str, fields: &[LakeField], shape: &Shape) -> Result<Vec<Option<LakeField>>> {
    let (names, mut is_used) = (sql_names(fields), vec![false; fields.len()]);
    let mut matches = Vec::new();
    for (at, TableColumn { name, not_null, .. }) in shape.columns.iter().enumerate() {
        let is_free = |own: &String| shape.columns.iter().all(|column| column.name != *own);
        let in_any_case = || names.iter().position(|own| own.to_lowercase() == name.to_lowercase() && is_free(own));
        let own = names.iter().position(|own| own == name).or_else(in_any_case);
        let may_lack = shape.others != OtherColumns::Ignored && (!not_null || shape.defaulted.contains(&at));
        match own {
            Some(own) if std::mem::replace(&mut is_used[own], true) => {
                bail!("{path} has one column for two: \"{name}\"")
            }
            Some(own) => drop(type_of(&fields[own])?),
            None => {
                ensure!(may_lack, Error::new(SqlState::UNDEFINED_COLUMN, format!("{path} has no column \"{name}\"")))
            }
        }
        matches.push(own.map(|own| fields[own].clone()));
    }
    if let (OtherColumns::NotInTable(table), Some(own)) = (&shape.others, is_used.iter().position(|it| !it)) {
        bail!("{path} has a column \"{}\", and the table {table} has not", names[own]);
    }
    Ok(matches)
}

/// What some footers show.
struct Sample {
    shape: Arc<Shape>,
    columns: Vec<Estimator>,
    rows: u64,
    bytes: u64,
    group_bytes: u64,
}

impl Sample {
    fn new(shape: &Shape) -> Self {
        let columns = shape.columns.iter().map(|_| Estimator::default()).collect();
        Self { shape: Arc::new(shape.clone()), columns, rows: 0, bytes: 0, group_bytes: 0 }
    }

    fn add(&mut self, file: File, (table, at): (&LakeTable, usize), options: &ReadOptions) -> Result<()> {
        let (bytes, all) = (file.bytes, Vec::from_iter(0..self.columns.len()));
        let wanted = super::columns::Wanted::of(table, at, &self.shape);
        let (open, pieces) = OpenFile::of_table(file, wanted, all, options)?;
        let rows = Vec::from_iter(pieces.map(|piece| if let Ok(Piece::Group(group)) = piece { group.rows } else { 0 }));
        for (at, estimator) in self.columns.iter_mut().enumerate() {
            open.stored(at).into_iter().for_each(|(file, own, to)| estimator.add(file, own, to));
        }
        (self.rows, self.bytes) = (rows.iter().fold(self.rows, |sum, it| sum.saturating_add(*it)), self.bytes + bytes);
        self.group_bytes = self.group_bytes.max(bytes / rows.len().max(1) as u64);
        Ok(())
    }

    /// `prune::pruned` makes these exact, as far as the log can.
    fn finish(self, all_bytes: u64) -> TableStats {
        let rows = self.rows as f64 * all_bytes as f64 / self.bytes.max(1) as f64;
        let column = |(estimator, column): (Estimator, &TableColumn)| {
            let (distinct, stats) = (estimator.repeated_values(), estimator.finish(column.ty, rows));
            ColumnStats { distinct: distinct.unwrap_or(f64::MAX), ..stats }
        };
        let columns = self.columns.into_iter().zip(&self.shape.columns).map(column).collect();
        TableStats { rows: rows.round() as u64, columns, sample: None }
    }
}
