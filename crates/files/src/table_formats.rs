//! Tables of Delta Lake, Iceberg and Hudi, which look like folders of Parquet files and must not be loaded as such.
//!
//! Their logs say which files count. The folder also holds the files that updates and deletes have replaced, so loading
//! all of them would bring back old rows without any error.

use std::collections::HashSet;

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt};

use crate::{Location, Warn};

/// A folder of this name may be something else, and large. Every commit of a table leaves a file that we recognise.
const FILES_EXAMINED: usize = 1000;

pub const LOG_FOLDERS: [&str; 4] = [
    TableFormat::Delta.log_folder(),
    TableFormat::Iceberg.log_folder(),
    TableFormat::Hudi.log_folder(),
    TableFormat::SparkStream.log_folder(),
];

const IF_PLAIN: &str = "If you know that all of these files are current, say --plain-files.";

const READ_DELTA: &str = "\
from deltalake import DeltaTable, QueryBuilder
rows = QueryBuilder().register('t', DeltaTable('FOLDER')).execute('SELECT * FROM t')";

const READ_ICEBERG: &str = "\
from pyiceberg.catalog import load_catalog
rows = load_catalog('CATALOG').load_table('SCHEMA.TABLE').scan().to_arrow_batch_reader()";

#[derive(Clone, Copy, Debug, PartialEq)]
enum TableFormat {
    Delta,
    Iceberg,
    Hudi,
    /// What Spark's structured streaming writes.
    SparkStream,
}

impl TableFormat {
    const ALL: [Self; 4] = [Self::Delta, Self::Iceberg, Self::Hudi, Self::SparkStream];

    /// The folder, directly in the table's own, that holds its log.
    const fn log_folder(self) -> &'static str {
        match self {
            Self::Delta => "_delta_log",
            Self::Iceberg => "metadata",
            Self::Hudi => ".hoodie",
            Self::SparkStream => "_spark_metadata",
        }
    }

    /// Whether a file of this name in such a folder shows that it is a log. Anybody may call a folder `metadata`.
    fn is_log_file(self, name: &str) -> bool {
        let is_numbered = name.trim_start_matches('v').starts_with(|first: char| first.is_ascii_digit());
        self != Self::Iceberg
            || is_numbered && name.trim_end_matches(".gz").ends_with(".metadata.json")
            || name.starts_with("snap-") && name.ends_with(".avro")
    }

    fn refuse(self, table: &Location) -> Result<()> {
        let (name, how) = match self {
            Self::Delta => ("a Delta Lake", python("deltalake", &READ_DELTA.replace("FOLDER", &table.address()))),
            Self::Iceberg => ("an Iceberg", python("pyiceberg", READ_ICEBERG)),
            Self::Hudi => ("a Hudi", " Spark, for example, can read the table and write it.".into()),
            Self::SparkStream => bail!(
                "{table} is the output of a Spark stream. Its files also hold the rows of attempts that were repeated, so \
                 they cannot be loaded as they are.\nHave Spark read it and write plain Parquet, and load that."
            ),
        };
        let in_sql = match self {
            Self::Delta => "In a location, SQL reads it with read_delta, and loads it with COPY .. (FORMAT delta). ",
            Self::Iceberg => {
                "In a location, SQL reads it with read_iceberg, and loads it with COPY .. (FORMAT iceberg). "
            }
            Self::Hudi | Self::SparkStream => "",
        };
        bail!(
            "{table} is {name} table. Its files also hold rows that have been updated or deleted, so they cannot be \
             loaded as they are.\n{in_sql}You can write its current rows as plain Parquet, and load that.{how}"
        )
    }
}

/// A table may keep its files anywhere, far from its log.
pub fn refuse_by_footer<T>(file: &Location) -> Result<T> {
    bail!(
        "{file} is written as a part of a table, such as one of Iceberg or Hudi, whose files also hold rows that have \
         been updated or deleted.\n{IF_PLAIN} Otherwise write the table's current rows as plain Parquet, and load that. \
         For Iceberg:{}",
        python("pyiceberg", READ_ICEBERG)
    )
}

/// Commands for a shell that write to `rows.parquet` what `read` makes.
fn python(package: &str, read: &str) -> String {
    format!(
        "

pip install {package} pyarrow
python3 - <<'END'
import pyarrow, pyarrow.parquet
{read}
rows = pyarrow.RecordBatchReader.from_stream(rows)
schema = pyarrow.schema(field.remove_metadata() for field in rows.schema)
with pyarrow.parquet.ParquetWriter('rows.parquet', schema) as file:
    for batch in rows:
        file.write(batch.cast(schema))
END"
    )
}

/// Refuses `folder` if one of the paths below it belongs to the log of a table. `is_read` says whether any file is
/// wanted whose path starts so.
pub fn check_listed<'a>(
    folder: &Location,
    paths: impl Iterator<Item = &'a str>,
    is_read: impl Fn(&str) -> bool,
) -> Result<()> {
    let mut seen = HashSet::new();
    paths.filter_map(table_of).filter(|(table, _)| seen.insert(*table)).try_for_each(|(table, format)| match table {
        "" => format.refuse(folder),
        _ if is_read(&format!("{table}/")) => format.refuse(&folder.join(table)?),
        _ => Ok(()),
    })
}

/// The table to whose log a path belongs. Those in hidden folders do not count, since their files are not loaded.
fn table_of(path: &str) -> Option<(&str, TableFormat)> {
    let (name, mut start) = (path.rsplit('/').next()?, 0);
    for folder in path[..path.len() - name.len()].split_terminator('/') {
        let is_log = |format: &TableFormat| format.log_folder() == folder && format.is_log_file(name);
        if let Some(format) = TableFormat::ALL.into_iter().find(is_log) {
            return Some((path[..start].trim_end_matches('/'), format));
        } else if folder.starts_with(['_', '.']) {
            break;
        }
        start += folder.len() + 1;
    }
    None
}

/// What is known of the folders above a load's sources.
pub struct Ancestors {
    warn: Warn,
    /// So that many files of one folder cost no more than one.
    checked: HashSet<String>,
    /// Those in which we may not look for a log. Rights to a bucket are often given for one folder only.
    unlisted: Vec<String>,
}

impl Ancestors {
    pub fn new(warn: Warn) -> Self {
        Self { warn, checked: HashSet::new(), unlisted: Vec::new() }
    }

    /// Refuses a file or a folder that is a part of a table, such as a partition, or what a shell made of `table/*.parquet`.
    pub async fn check(&mut self, source: &Location) -> Result<()> {
        // A node does not look above its location.
        if let Some(fence) = source.fence.as_ref().filter(|_| self.unlisted.is_empty()) {
            self.unlisted.extend(fence.url.match_indices('/').map(|(at, _)| fence.url[..at].into()));
        }
        for station in source.stations() {
            self.check_folders_above(&station).await?;
        }
        Ok(())
    }

    async fn check_folders_above(&mut self, source: &Location) -> Result<()> {
        for folder in std::iter::successors(source.parent(), Location::parent) {
            if !self.checked.insert(folder.address()) {
                break;
            }
            let mut is_hidden = false;
            for format in TableFormat::ALL {
                let names = folder.join(format.log_folder())?.file_names().take(FILES_EXAMINED);
                match names.try_any(|name| std::future::ready(format.is_log_file(&name))).await {
                    Ok(true) => return format.refuse(&folder),
                    Ok(false) => {}
                    Err(error) if is_forbidden(&error) => is_hidden = true,
                    Err(error) => {
                        return Err(error).with_context(|| format!("cannot tell whether {folder} is a table"));
                    }
                }
            }
            if is_hidden {
                (self.warn)(&format!(
                    "you may not list {folder}, so only its files can tell whether it is a table with a log."
                ));
                self.unlisted.push(folder.address());
            }
        }
        Ok(())
    }

    /// Refuses a Parquet file that may belong to a Delta table whose log we may not list. Its footer would not tell.
    pub fn check_unlisted(&self, file: &Location) -> Result<()> {
        let may_hold = |folder: &&String| file.address().strip_prefix(&format!("{folder}/")).is_some_and(fits_delta);
        let Some(folder) = self.unlisted.iter().find(may_hold) else { return Ok(()) };
        bail!(
            "{file} is named like a file of a Delta Lake table, and you may not list {folder} to see whether that is one. \
             Such files also hold rows that have been updated or deleted.\n{IF_PLAIN}"
        )
    }
}

/// Delta Lake puts a UUID in each file's name, and keeps it in the folders of partitions or in one of two random letters.
fn fits_delta(path: &str) -> bool {
    let (folders, name) = path.rsplit_once('/').unwrap_or(("", path));
    let fits =
        |(at, byte): (usize, &u8)| if [8, 13, 18, 23].contains(&at) { *byte == b'-' } else { byte.is_ascii_hexdigit() };
    name.as_bytes().windows(36).any(|bytes| bytes.iter().enumerate().all(fits))
        && (folders.len() <= 2 || folders.split('/').all(|folder| folder.contains('=')))
}

/// The library gives all errors of a listing one kind, so only their text tells.
pub fn is_forbidden(error: &anyhow::Error) -> bool {
    let text = format!("{error:#}");
    text.contains("403 Forbidden") || text.contains("Permission denied")
}

#[cfg(test)]
mod tests {
    use super::{TableFormat::*, *};

    #[test]
    fn a_log_is_told_from_other_files() {
        let cases = [
            ("_delta_log/00000000000000000000.json", Some(("", Delta))),
            ("lake/sales/_delta_log/_commits/1.json", Some(("lake/sales", Delta))),
            ("sales/metadata/00001-4f2a.metadata.json", Some(("sales", Iceberg))),
            ("metadata/v2.gz.metadata.json", Some(("", Iceberg))),
            ("metadata/snap-77-0-4f2a.avro", Some(("", Iceberg))),
            ("sales/.hoodie/hoodie.properties", Some(("sales", Hudi))),
            ("metadata/columns.csv", None),
            ("metadata/sales.metadata.json", None),
            ("_trash/sales/_delta_log/0.json", None),
            ("_delta_log", None),
        ];
        for (path, expected) in cases {
            assert_eq!(table_of(path), expected, "{path}");
        }
    }
}
