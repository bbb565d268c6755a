//! What the page is told. Each answer is a fixed statement on the `shardline` views, run with the user's own rights.

use std::{fmt::Write, sync::Arc, time::Duration};

use arrow::{
    array::{ArrayRef, RecordBatch},
    datatypes::DataType,
    util::display::{ArrayFormatter, FormatOptions},
};
use bytes::Bytes;
use futures::TryStreamExt;
use model::{Error, Result, SqlState, Type};
use serde_json::Value;
use session::{Held, Outcome, Session, SessionThreads};
use tokio::sync::Semaphore;

/// However many consoles are open on a node, they run this many statements at a time.
const STATEMENTS: usize = 2;

/// Longer than it takes to find a node silent or to elect a leader. After that, saying so is the better answer.
const PATIENCE: Duration = Duration::from_secs(10);

/// Room for 1,000 nodes, or for the list of queries with the longest texts.
const ANSWER_BYTES: usize = 2 << 20;

/// Further words of a filter are ignored.
const FILTER_WORDS: usize = 24;

/// The id is text, because JavaScript would round it.
const QUERY_COLUMNS: &str = "id::text AS id, node, username, state, seconds, queued_seconds,
    extract(epoch FROM started_at)::double precision AS started_at, attempts, nodes, bytes_moved, bytes_spilled, error, query";

/// The views withhold the text of a statement from all but its user and admins. The console leaves such rows out.
/// A user's name would not do as the test, since a new user can take the name of a dropped one.
const IS_VISIBLE: &str = "query <> '<insufficient privilege>'";

pub fn view(name: &str) -> Option<String> {
    Some(match name {
        "nodes" => "SELECT n.*, budget_bytes, resident_bytes, reserved_bytes, spill_bytes
            FROM shardline.nodes n LEFT JOIN shardline.memory m ON m.id = n.id ORDER BY length(n.node), n.node"
            .into(),
        "replicas" => "SELECT ready, count(*) AS shards, count(*) FILTER (WHERE is_damaged) AS damaged
            FROM (SELECT count(*) FILTER (WHERE state IN ('ready', 'repairing')) AS ready,
                bool_or(state = 'damaged') AS is_damaged FROM shardline.shards GROUP BY shard) s
            GROUP BY ready"
            .into(),
        "moves" => "SELECT kind, to_node, count(*) AS tasks, sum(bytes_done)::bigint AS bytes_done,
            sum(bytes_total)::bigint AS bytes_total FROM shardline.moves GROUP BY kind, to_node ORDER BY 5 DESC, 1, 2"
            .into(),
        "tables" => "SELECT * FROM shardline.tables ORDER BY bytes DESC, name LIMIT 500".into(),
        "advice" => "SELECT * FROM shardline.advice ORDER BY bytes_saved DESC LIMIT 10".into(),
        _ => return None,
    })
}

/// A statement, and the texts that are its parameters.
pub type Request = (String, Vec<String>);

fn columns_of(view: &str) -> Option<String> {
    match view {
        "queries" => Some(format!("{QUERY_COLUMNS}, waiting_for, stage, progress, waves, repeated_seconds")),
        "history" => Some(QUERY_COLUMNS.into()),
        _ => None,
    }
}

/// The visible statements in `shardline.queries` or `shardline.history` that have every word of `filter`.
pub fn statements(view: &str, filter: &str) -> Option<Request> {
    let words: Vec<_> = filter.split_whitespace().take(FILTER_WORDS).map(String::from).collect();
    let has_word =
        |number| format!("strpos(lower(concat_ws(' ', query, username, node, state, id)), lower(${number})) > 0");
    let condition = (1..=words.len()).map(has_word).chain([IS_VISIBLE.into()]).collect::<Vec<_>>().join(" AND ");
    let statement = format!(
        "SELECT {} FROM shardline.{view} q WHERE {condition}
        ORDER BY state = 'running' DESC, state = 'queued' DESC, q.started_at DESC LIMIT 200",
        columns_of(view)?
    );
    Some((statement, words))
}

pub fn statement(view: &str, id: i64) -> Option<String> {
    Some(format!("SELECT {}, profile FROM shardline.{view} q WHERE q.id = {id} AND {IS_VISIBLE}", columns_of(view)?))
}

pub struct Reader {
    turns: Semaphore,
}

/// Counts against the node's budget until the client has taken it.
struct Json {
    text: String,
    memory: Held,
}

impl Reader {
    pub fn new() -> Self {
        Self { turns: Semaphore::new(STATEMENTS) }
    }

    /// The statement's rows as a JSON array of objects.
    pub async fn read(
        self: Arc<Self>,
        mut session: Session,
        (statement, texts): Request,
        threads: &SessionThreads,
    ) -> Result<Bytes> {
        let engine = session.engine().clone();
        let work = threads.run(&engine, session.login(), |canceller| async move {
            session.set_canceller(canceller);
            let _turn = self.turns.acquire().await;
            let mut json = Json { text: "[".into(), memory: session.memory().nothing() };
            let parameters = Vec::from_iter(texts.into_iter().map(|text| (model::Value::Text(text), Type::Text)));
            if let Outcome::Rows { columns, mut batches } =
                session.execute(&sql::parse(&statement)?[0], &parameters).await?
            {
                while let Some(batch) = batches.try_next().await? {
                    json.add(&columns, &batch)?;
                }
            }
            json.text.push(']');
            Ok(Bytes::from_owner(json))
        });
        tokio::time::timeout(PATIENCE, work).await.map_err(|_| {
            let message =
                "No answer in ten seconds. Most of the catalog's voters may be down, or out of this node's reach.";
            Error::new(SqlState::NODE_UNAVAILABLE, message)
        })?
    }
}

impl Json {
    fn add(&mut self, columns: &[(String, Type)], batch: &RecordBatch) -> Result<()> {
        let options = FormatOptions::default();
        let shown = |(array, &(_, ty)): (&ArrayRef, &(String, Type))| match ty {
            Type::LongNumeric => expression::to_text(array, ty, Default::default()),
            _ => array.clone(),
        };
        let arrays: Vec<_> = batch.columns().iter().zip(columns).map(shown).collect();
        let formatters = arrays.iter().map(|column| ArrayFormatter::try_new(column, &options));
        let formatters = formatters.collect::<Result<Vec<_>, _>>()?;
        for row in 0..batch.num_rows() {
            let cells = batch.columns().iter().zip(&formatters).map(|(column, formatter)| {
                let text = formatter.value(row).to_string();
                match column.data_type() {
                    _ if column.is_null(row) => Value::Null,
                    // JSON has no word for an infinity.
                    ty if ty.is_numeric() || matches!(ty, DataType::Boolean | DataType::LargeBinary) => {
                        text.parse().unwrap_or(Value::Null)
                    }
                    _ => Value::String(text),
                }
            });
            let object = Value::from_iter(columns.iter().map(|(name, _)| name.clone()).zip(cells));
            let comma = if self.text.len() > 1 { "," } else { "" };
            write!(self.text, "{comma}{object}").map_err(Error::internal)?;
            if self.text.len() > ANSWER_BYTES {
                return Err(Error::new(SqlState::OUT_OF_MEMORY, "This node has no memory for so large an answer."));
            }
            self.memory.resize(self.text.len(), "so large an answer")?;
        }
        Ok(())
    }
}

impl AsRef<[u8]> for Json {
    fn as_ref(&self) -> &[u8] {
        self.text.as_bytes()
    }
}
