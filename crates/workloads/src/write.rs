use anyhow::Result;
use itertools::Itertools;

/// One statement that changes a table.
pub enum Write {
    Insert {
        table: &'static str,
        csv: Vec<u8>,
    },
    /// An UPDATE or a DELETE, which means the same to the oracle.
    Sql(String),
}

impl Write {
    /// As an application would send it, with the rows in VALUES. An empty field is NULL.
    pub fn to_sql(&self) -> Result<String> {
        let (table, csv) = match self {
            Self::Insert { table, csv } => (table, csv),
            Self::Sql(sql) => return Ok(sql.clone()),
        };
        let rows = csv::ReaderBuilder::new().has_headers(false).from_reader(&csv[..]).into_records();
        let rows: Vec<_> = rows.map_ok(|row| format!("({})", row.iter().map(literal).join(", "))).try_collect()?;
        Ok(format!("INSERT INTO {table} VALUES {}", rows.join(", ")))
    }
}

fn literal(field: &str) -> String {
    match field {
        "" => "NULL".into(),
        _ if field.bytes().all(|byte| byte.is_ascii_digit() || byte == b'.') => field.into(),
        _ => format!("'{}'", field.replace('\'', "''")),
    }
}
