//! Columns whose values are in the names of folders, as in `year=2024/`. Hive, Spark, DuckDB and Arrow all write them.

use anyhow::{Context, Result};
use percent_encoding::percent_decode_str;

use crate::File;

const NULL: &str = "__HIVE_DEFAULT_PARTITION__";

pub struct FolderValue {
    /// In lower case.
    pub column: String,
    pub value: Option<String>,
    /// It is the folder that was named, or one below it. Any other may have such a name by chance.
    pub is_named: bool,
}

/// Those on the way to the file as it was written, the nearest first.
pub fn values(file: &File) -> Result<Vec<FolderValue>> {
    in_path(&file.location.shown, file.below.split_terminator('/').count())
}

/// The last `named` folders of the path count as named.
pub fn in_path(path: &str, named: usize) -> Result<Vec<FolderValue>> {
    let decoded = |text| {
        let text = percent_decode_str(text).decode_utf8().with_context(|| format!("cannot read the folders of {path}"));
        text.map(String::from)
    };
    let folders = path.rsplit('/').skip(1).enumerate().filter_map(|(at, folder)| Some((at, folder.split_once('=')?)));
    let value = |(at, (column, value))| {
        let value = (value != NULL).then(|| decoded(value)).transpose()?;
        Ok(FolderValue { column: decoded(column)?.to_lowercase(), value, is_named: at < named })
    };
    // A name that is no text is no column's.
    folders.filter(|(at, (column, _))| *at < named || decoded(column).is_ok()).map(value).collect()
}
