//! Whether the key of a table that `load --create` has made spreads its rows.

use anyhow::Result;
use indicatif::HumanCount;
use model::FullName;

use crate::connection::{Connection, literal};

/// Below this, the fullest shard is near enough to the mean that the rows need not be counted by key.
const SUSPECT_SKEW: f64 = 1.5;

/// One value is worth a warning if it has all rows, or at least this many and this part of them.
const LEAST_ROWS: u64 = 1000;
const LEAST_PERCENT: u64 = 10;

/// `key` is as written in SQL, and the table has `rows` rows.
pub async fn warning(connection: &Connection, table: &FullName, key: &str, rows: u64) -> Result<Option<String>> {
    let (schema, name, table) = (literal(&table.schema), literal(&table.name), sql::quote_full_name(table));
    let skew = format!("SELECT shard_skew FROM shardline.tables WHERE schema = {schema} AND name = {name}");
    if rows < 2 || connection.value(&skew).await?.parse().is_ok_and(|skew: f64| skew < SUSPECT_SKEW) {
        return Ok(None);
    }
    let commonest = format!("SELECT count(*) FROM {table} GROUP BY {key} ORDER BY 1 DESC LIMIT 1");
    let commonest: u64 = connection.value(&commonest).await?.parse()?;
    let is_skewed = commonest == rows || commonest >= LEAST_ROWS && commonest * 100 >= rows * LEAST_PERCENT;
    Ok(is_skewed.then(|| {
        format!(
            "{} of the {} rows have the same value of the distribution key ({key}), and so lie in one shard. Choose a \
             key with many values:\n  ALTER TABLE {table} SET DISTRIBUTED BY (...)",
            HumanCount(commonest),
            HumanCount(rows)
        )
    }))
}
