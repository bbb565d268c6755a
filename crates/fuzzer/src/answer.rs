//! Asking a query, and judging one answer by another.

use std::time::Duration;

use anyhow::{Context, Result};
use itertools::{EitherOrBoth, Itertools};
use tokio::sync::{Mutex, MutexGuard};
use tokio_postgres::{Client, NoTls, SimpleQueryMessage, types::Type};

use crate::generate::Query;

/// PostgreSQL has answered within seconds, so a query that takes this long hangs.
const PATIENCE: Duration = Duration::from_secs(120);

pub type Row = Vec<Option<String>>;

#[derive(Clone, Debug)]
pub struct Refusal {
    /// The SQLSTATE, or `lost` or `hung` if the server gave none.
    pub state: String,
    pub message: String,
}

/// What PostgreSQL says.
pub struct Expected {
    pub types: Vec<Type>,
    pub rows: Result<Vec<Row>, Refusal>,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    Same,
    /// With SQLSTATE 0A000.
    Refused(String),
    /// A difference that SQL or docs/sql.md allows.
    Excused(&'static str),
    /// What sort of failure it is, which the shrinker preserves, and its particulars.
    Failed(String, String),
}

/// A connection to Shardline. A query that breaks it does not fail those that follow.
pub struct NodeClient {
    dsn: String,
    settings: String,
    client: Mutex<Client>,
}

impl NodeClient {
    pub async fn connect(dsn: &str, settings: &str) -> Result<Self> {
        let client = connect(dsn).await?;
        // A query that is only abandoned goes on, and may fill the disk with what it spills.
        client.batch_execute(&format!("SET statement_timeout = {}; {settings}", PATIENCE.as_millis() / 2)).await?;
        Ok(Self { dsn: dsn.into(), settings: settings.into(), client: client.into() })
    }

    pub async fn client(&self) -> MutexGuard<'_, Client> {
        let mut client = self.client.lock().await;
        if client.is_closed()
            && let Ok(again) = Self::connect(&self.dsn, &self.settings).await
        {
            *client = again.client.into_inner();
        }
        client
    }
}

pub async fn connect(dsn: &str) -> Result<Client> {
    // An error names the host and not the whole `dsn`, which holds a password.
    let config: tokio_postgres::Config = dsn.parse()?;
    let unreached = || format!("cannot reach {:?}, port {:?}", config.get_hosts(), config.get_ports());
    let (client, connection) = config.connect(NoTls).await.with_context(unreached)?;
    tokio::spawn(connection);
    Ok(client)
}

pub async fn rows(client: &Client, sql: &str) -> Result<Vec<Row>, Refusal> {
    let values = |message| match message {
        SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|at| row.get(at).map(str::to_owned)).collect()),
        _ => None,
    };
    Ok(patiently(client.simple_query(sql)).await?.into_iter().filter_map(values).collect())
}

/// Where `text` and `varchar` meet, Shardline always says `text`.
pub async fn types(client: &Client, sql: &str) -> Result<Vec<Type>, Refusal> {
    let statement = patiently(client.prepare(sql)).await?;
    let types = statement.columns().iter().map(|column| column.type_().clone());
    Ok(types.map(|it| if it == Type::VARCHAR { Type::TEXT } else { it }).collect())
}

async fn patiently<T>(work: impl Future<Output = Result<T, tokio_postgres::Error>>) -> Result<T, Refusal> {
    let refusal = |state: &str, message: &str| Refusal { state: state.into(), message: message.into() };
    let outcome = tokio::time::timeout(PATIENCE, work).await.map_err(|_| refusal("hung", "no answer"))?;
    outcome.map_err(|error| match error.as_db_error() {
        Some(error) => refusal(error.code().code(), error.message()),
        None => refusal("lost", &error.to_string()),
    })
}

impl Refusal {
    /// Raised by a value: an overflow, a division by zero, or a second row of a scalar subquery.
    pub fn is_about_data(&self) -> bool {
        ["22003", "22012", "21000"].contains(&self.state.as_str())
    }
}

impl Expected {
    /// No rows, or the aggregates of no rows.
    pub fn is_blank(&self) -> bool {
        let blank = |row: &Row| row.iter().flatten().all(|value| value == "0");
        self.rows.as_ref().is_ok_and(|rows| rows.len() < 2 && rows.iter().all(blank))
    }

    pub fn judge(&self, query: &Query, actual: Result<Vec<Row>, Refusal>) -> Verdict {
        match (&self.rows, actual) {
            (Ok(expected), Ok(actual)) => match self.compare(expected, &actual, query.ordered, false) {
                Verdict::Failed(..) if query.chooses => match self.compare(expected, &actual, query.ordered, true) {
                    Verdict::Same => Verdict::Excused("another of some equal numerics was chosen"),
                    failed => failed,
                },
                verdict => verdict,
            },
            (_, Err(error)) if error.state == "0A000" => Verdict::Refused(error.message),
            (Err(_), Err(error)) if error.is_about_data() => Verdict::Same,
            (Err(_), Ok(_)) => Verdict::Excused("only PostgreSQL evaluated a row that raises an error"),
            (_, Err(error)) if error.is_about_data() && query.may_fail => {
                Verdict::Excused("only Shardline evaluated a row that raises an error")
            }
            (_, Err(error)) if error.state == "22003" && error.message == "numeric field overflow" => {
                Verdict::Excused("a declared numeric, a sum or a product of such needs more than 38 digits")
            }
            (_, Err(error)) => Verdict::Failed(format!("error {}", error.state), error.message),
        }
    }

    fn compare(&self, expected: &[Row], actual: &[Row], ordered: bool, any_scale: bool) -> Verdict {
        let [mut expected, mut actual] =
            [expected, actual].map(|rows| rows.iter().map(|row| self.by_value(row, any_scale)).collect_vec());
        if expected == actual {
            return Verdict::Same;
        }
        let first = expected.iter().zip(&actual).position(|(expected, actual)| expected != actual).unwrap_or(0);
        expected.sort_unstable();
        actual.sort_unstable();
        if expected == actual {
            return if ordered {
                Verdict::Failed("wrong order".into(), format!("at row {first}"))
            } else {
                Verdict::Same
            };
        }
        let differences = expected.iter().merge_join_by(&actual, Ord::cmp).filter_map(|row| match row {
            EitherOrBoth::Left(row) => Some(format!("missing [{}]", show(row))),
            EitherOrBoth::Right(row) => Some(format!("extra [{}]", show(row))),
            EitherOrBoth::Both(..) => None,
        });
        let details = format!("{} rows for {}: {}", actual.len(), expected.len(), differences.take(4).join(", "));
        Verdict::Failed("wrong rows".into(), details)
    }

    /// Spells equal values alike. Which of them stands for a group is open.
    fn by_value(&self, row: &Row, any_scale: bool) -> Row {
        let spell = |text: &str, of: &Type| match *of {
            Type::NUMERIC if any_scale => without_scale(text).into(),
            Type::FLOAT4 => text.parse().map_or(text.into(), |value: f32| (value + 0.0).to_string()),
            Type::FLOAT8 => text.parse().map_or(text.into(), |value: f64| (value + 0.0).to_string()),
            Type::BPCHAR => text.trim_end_matches(' ').into(),
            Type::INTERVAL => interval_seconds(text).map_or(text.into(), |seconds| seconds.to_string()),
            _ => text.into(),
        };
        row.iter().zip(&self.types).map(|(value, of)| value.as_ref().map(|text| spell(text, of))).collect()
    }
}

pub fn without_scale(numeric: &str) -> &str {
    if numeric.contains('.') { numeric.trim_end_matches('0').trim_end_matches('.') } else { numeric }
}

fn interval_seconds(text: &str) -> Option<i64> {
    let (mut words, mut seconds) = (text.split(' '), 0);
    while let Some(word) = words.next() {
        seconds += match word.trim_start_matches(['+', '-']).split(':').collect_tuple() {
            Some((hours, "00", "00")) => hours.parse::<i64>().ok()? * if word.starts_with('-') { -3600 } else { 3600 },
            _ => {
                let unit = words.next()?;
                let (_, days) =
                    [("year", 360), ("mon", 30), ("day", 1)].into_iter().find(|it| unit.starts_with(it.0))?;
                word.parse::<i64>().ok()? * days * 86_400
            }
        };
    }
    Some(seconds)
}

/// As sqllogictest files have it.
pub fn show(row: &Row) -> String {
    row.iter()
        .map(|value| value.as_deref().map_or("NULL", |text| if text.is_empty() { "(empty)" } else { text }))
        .join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn agree(of: Type, expected: &[&str], actual: &[&str], ordered: bool) -> bool {
        let rows = |values: &[&str]| Ok(values.iter().map(|value| vec![Some(value.to_string())]).collect());
        let query = Query { sql: String::new(), ordered, may_fail: false, chooses: false };
        Expected { types: vec![of], rows: rows(expected) }.judge(&query, rows(actual)) == Verdict::Same
    }

    #[test]
    fn only_spelling_and_open_order_are_forgiven() {
        assert!(agree(Type::NUMERIC, &["10", "1.50"], &["1.50", "10"], false));
        assert!(!agree(Type::NUMERIC, &["1.5"], &["1.50"], false));
        assert!(agree(Type::FLOAT8, &["-0", "NaN"], &["0", "NaN"], true));
        assert!(agree(Type::INTERVAL, &["1 mon", "-1 days +36:00:00"], &["720:00:00", "12:00:00"], true));
        assert!(!agree(Type::NUMERIC, &["10"], &["1"], false));
        assert!(!agree(Type::NUMERIC, &["9007199254740993"], &["9007199254740992"], false));
        assert!(!agree(Type::TEXT, &["a"], &["a "], false));
        assert!(!agree(Type::INT4, &["1", "2"], &["2", "1"], true));
        assert!(!agree(Type::INT4, &["1", "1", "2"], &["1", "2", "2"], false));
    }

    #[test]
    fn an_error_is_excused_only_in_a_query_that_can_raise_it() {
        let judge = |state: &str, may_fail| {
            let error = Refusal { state: state.into(), message: String::new() };
            let query = Query { sql: String::new(), ordered: false, may_fail, chooses: false };
            Expected { types: vec![], rows: Ok(vec![]) }.judge(&query, Err(error))
        };
        assert!(matches!(judge("21000", true), Verdict::Excused(_)));
        assert!(matches!(judge("21000", false), Verdict::Failed(..)));
        assert!(matches!(judge("XX000", true), Verdict::Failed(..)));
    }
}
