use std::{
    collections::HashMap,
    fs,
    io::{BufRead, BufReader, Write as _},
    path::Path,
    process::{Child, ChildStdout, Command, Stdio},
    thread,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::{Deserialize, de::DeserializeOwned};
use tempfile::TempDir;

use crate::{Rows, Workload, Write, load::progress_bar};

/// Chunks that are written out and read in at a time: enough to keep all cores busy, and about four gigabytes at most.
const CHUNKS_PER_ROUND: usize = 1024;

/// DuckDB over the same data, in its own tables. It shares no code with us, so it does not share our bugs.
///
/// It runs through Python, because building it from source would add many minutes to every user's first build.
pub struct Oracle {
    python: Child,
    replies: BufReader<ChildStdout>,
    dir: TempDir,
    additions: u64,
}

/// Each table's CREATE statement by its name, and each query with the number of its columns.
type TpcdsTexts = (HashMap<String, String>, Vec<(String, usize)>);

pub struct Answer {
    rows: Vec<Vec<Option<Cell>>>,
    ordered: bool,
}

#[derive(Debug, Deserialize)]
#[serde(untagged)]
enum Cell {
    Float(f64),
    Text(String),
}

impl Oracle {
    /// Loads the workload into the database `kept`, unless that is there already, or else into a temporary one.
    pub fn start(workload: &dyn Workload, kept: Option<&Path>) -> Result<Self> {
        let dir = TempDir::with_prefix("shardline-oracle-")?;
        let path = kept.map_or_else(|| dir.path().join("oracle.duckdb"), Path::to_owned);
        if !path.exists() {
            // A load that was interrupted must not be taken for a whole one.
            let draft = TempDir::new_in(path.parent().context("the oracle's file has no folder")?)?;
            Self::open(&draft.path().join("oracle.duckdb"), TempDir::new_in(dir.path())?)?.load(workload)?;
            fs::rename(draft.path().join("oracle.duckdb"), &path)?;
        }
        let mut oracle = Self::open(&path, dir)?;
        // It is never committed, so a database that is kept has no additions.
        oracle.run("BEGIN")?;
        Ok(oracle)
    }

    pub fn answer(&mut self, sql: &str) -> Result<Answer> {
        Ok(Answer { rows: self.request("rows", sql)?, ordered: is_ordered(sql) })
    }

    /// DuckDB's wait and CPU time for a query that it has just run.
    pub fn seconds(&mut self, sql: &str) -> Result<[f64; 2]> {
        self.request::<[f64; 2]>("seconds", sql)?;
        self.request("seconds", sql)
    }

    /// Runs a statement and a checkpoint, and gives the wait and the CPU time of both.
    pub fn write(&mut self, sql: &str) -> Result<[f64; 2]> {
        self.request("write", sql)
    }

    pub(crate) fn tpcds() -> Result<TpcdsTexts> {
        let texts = Self::open(Path::new(":memory:"), TempDir::new()?)?.request("tpcds", "");
        texts.context("TPC-DS's queries need `pip install duckdb-extension-tpcds`, in the same version as duckdb")
    }

    pub fn apply(&mut self, writes: Vec<Write>) -> Result<()> {
        let file = self.dir.path().join("addition.csv");
        writes.into_iter().try_for_each(|write| match write {
            Write::Insert { table, csv } => {
                fs::write(&file, csv)?;
                self.copy(table, &file)
            }
            Write::Sql(sql) => self.run(&sql),
        })
    }

    /// Takes in the workload's additions until it has the first `count` of them.
    pub fn advance_to(&mut self, workload: &dyn Workload, count: u64) -> Result<()> {
        ensure!(count >= self.additions, "the oracle cannot go back to {count} additions");
        (self.additions..count).try_for_each(|number| self.apply(workload.addition(number)))?;
        self.additions = count;
        Ok(())
    }

    fn open(database: &Path, dir: TempDir) -> Result<Self> {
        const NEEDS: &str = "answers are checked against DuckDB, which needs python3 and `pip install duckdb`";
        let mut python = Command::new("python3");
        python.args(["-c", include_str!("oracle.py")]).arg(database);
        let mut python = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().context(NEEDS)?;
        let replies = BufReader::new(python.stdout.take().context("python has no output")?);
        let mut oracle = Self { python, replies, dir, additions: 0 };
        oracle.run("SELECT 1").context(NEEDS)?;
        Ok(oracle)
    }

    fn load(mut self, workload: &dyn Workload) -> Result<()> {
        for (plain, _) in workload.schema().split(';').filter_map(|statement| statement.split_once("DISTRIBUTED")) {
            self.run(plain)?;
        }
        let progress = progress_bar("loading DuckDB", workload.tables().iter().map(|(_, chunks)| chunks).sum());
        let threads = thread::available_parallelism()?.get();
        for (table, chunks) in workload.tables() {
            for round in (0..chunks).collect::<Vec<_>>().chunks(CHUNKS_PER_ROUND) {
                let files = TempDir::new_in(self.dir.path())?;
                let write = |share: &[u64]| {
                    let mut file = fs::File::create(files.path().join(format!("{:09}", share[0])))?;
                    share.iter().try_for_each(|&chunk| file.write_all(&workload.chunk(table, chunk)))
                };
                thread::scope(|scope| {
                    let shares = round.chunks(round.len().div_ceil(threads));
                    let writers: Vec<_> = shares.map(|share| scope.spawn(|| write(share))).collect();
                    writers.into_iter().try_for_each(|writer| writer.join().expect("a generator panicked"))
                })?;
                self.copy(table, &files.path().join("*"))?;
                progress.inc(round.len() as u64);
            }
        }
        progress.finish_and_clear();
        self.run("CHECKPOINT")
    }

    fn copy(&mut self, table: &str, files: &Path) -> Result<()> {
        let options = "FORMAT csv, AUTO_DETECT false, HEADER false, ALLOW_QUOTED_NULLS false";
        self.run(&format!("COPY {table} FROM '{}' ({options})", files.display()))
    }

    fn run(&mut self, sql: &str) -> Result<()> {
        self.request("run", sql)
    }

    fn request<T: DeserializeOwned>(&mut self, verb: &str, sql: &str) -> Result<T> {
        let request = serde_json::to_string(&(verb, sql))?;
        writeln!(self.python.stdin.as_ref().context("python takes no input")?, "{request}")?;
        let mut reply = String::new();
        ensure!(self.replies.read_line(&mut reply)? > 0, "DuckDB has stopped");
        serde_json::from_str::<Result<T, String>>(&reply)?.map_err(|error| anyhow!("DuckDB: {error}"))
    }
}

impl Drop for Oracle {
    fn drop(&mut self) {
        // Waiting closes its input, which ends it.
        self.python.wait().ok();
    }
}

impl Answer {
    #[cfg(test)]
    pub fn parse(json: &str, ordered: bool) -> Self {
        Self { rows: serde_json::from_str(json).unwrap(), ordered }
    }

    /// Fails, naming the first difference, unless `got` is this answer.
    pub fn check(&self, got: &Rows) -> Result<()> {
        ensure!(got.len() == self.rows.len(), "{} rows instead of {}", got.len(), self.rows.len());
        let (mut got, mut expected): (Vec<_>, Vec<_>) = (got.iter().collect(), self.rows.iter().collect());
        if !self.ordered {
            // Floats differ in their last digits, so only the other columns decide the order.
            let is_exact = |at: usize| !self.rows.iter().any(|row| matches!(row.get(at), Some(Some(Cell::Float(_)))));
            let exact: Vec<_> = (0..self.rows.first().map_or(0, Vec::len)).filter(|&at| is_exact(at)).collect();
            got.sort_by_cached_key(|row| exact.iter().map(|&at| row.get(at)?.as_deref()).collect::<Vec<_>>());
            expected.sort_by_cached_key(|row| exact.iter().map(|&at| row[at].as_ref()?.text()).collect::<Vec<_>>());
        }
        for (got, expected) in got.into_iter().zip(expected) {
            if got.len() != expected.len() || !got.iter().zip(expected).all(same) {
                bail!("{got:?} instead of {expected:?}");
            }
        }
        Ok(())
    }
}

impl Cell {
    fn text(&self) -> Option<&str> {
        if let Self::Text(text) = self { Some(text) } else { None }
    }
}

/// Whether an ORDER BY closes the query. It is then taken to be total.
pub fn is_ordered(sql: &str) -> bool {
    let is_outermost = |(_, rest): (_, &str)| rest.matches('(').count() == rest.matches(')').count();
    sql.to_lowercase().rsplit_once("order by").is_some_and(is_outermost)
}

fn same((got, expected): (&Option<String>, &Option<Cell>)) -> bool {
    match (got, expected) {
        (None, None) => true,
        // DuckDB has one scale for a whole column. In PostgreSQL the 0 of `coalesce(price, 0)` keeps its own.
        (Some(got), Some(Cell::Text(expected))) => got == expected || (got == "0" && expected == "0.00"),
        (Some(got), Some(Cell::Float(expected))) => {
            got.parse::<f64>().is_ok_and(|got| (got - expected).abs() <= 1e-9 * expected.abs().max(1.0))
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_rows_pass() {
        let answer = |ordered| Answer::parse(r#"[["a", 0.1], ["b", null]]"#, ordered);
        let rows = |json| serde_json::from_str::<Rows>(json).unwrap();
        assert!(answer(true).check(&rows(r#"[["a", "0.10000000000001"], ["b", null]]"#)).is_ok());
        assert!(answer(false).check(&rows(r#"[["b", null], ["a", "0.1"]]"#)).is_ok());
        assert!(answer(true).check(&rows(r#"[["b", null], ["a", "0.1"]]"#)).is_err());
        for wrong in [r#"[["a", "0.1"]]"#, r#"[["a", "0.1001"], ["b", null]]"#, r#"[["a", "0.1"], ["a", "0.1"]]"#] {
            assert!(answer(false).check(&rows(wrong)).is_err());
        }
    }
}
