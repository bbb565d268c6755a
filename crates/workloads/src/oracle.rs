use std::{
    fs,
    io::{BufRead, BufReader, Write},
    process::{Child, ChildStdout, Command, Stdio},
    thread,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Deserialize;
use tempfile::TempDir;

use crate::{Rows, Workload, load::progress_bar};

/// Chunks that are written out and read in at a time: enough to keep all cores busy, and about a gigabyte at most.
const CHUNKS_PER_ROUND: usize = 256;

/// DuckDB over the same data, in its own tables. It shares no code with us, so it does not share our bugs.
///
/// It runs through Python, because building it from source would add many minutes to every user's first build.
pub struct Oracle {
    python: Child,
    replies: BufReader<ChildStdout>,
    dir: TempDir,
}

#[derive(Debug, Deserialize)]
pub struct Answer {
    pub seconds: f64,
    rows: Vec<Vec<Option<Cell>>>,
    #[serde(skip)]
    ordered: bool,
}

#[derive(Debug, Deserialize)]
#[serde(untagged)]
enum Cell {
    Float(f64),
    Text(String),
}

impl Oracle {
    pub fn start(workload: &dyn Workload) -> Result<Self> {
        const NEEDS: &str = "answers are checked against DuckDB, which needs python3 and `pip install duckdb`";
        let dir = TempDir::with_prefix("shardline-oracle-")?;
        let mut python = Command::new("python3");
        python.args(["-c", include_str!("oracle.py")]).arg(dir.path().join("oracle.duckdb"));
        let mut python = python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().context(NEEDS)?;
        let replies = BufReader::new(python.stdout.take().context("python has no output")?);
        let mut oracle = Self { python, replies, dir };
        oracle.ask("SELECT 1").context(NEEDS)?;
        for statement in workload.schema().split(';') {
            if let Some((plain, _)) = statement.split_once("DISTRIBUTED") {
                oracle.ask(plain)?;
            }
        }
        oracle.load(workload)?;
        Ok(oracle)
    }

    pub fn ask(&mut self, sql: &str) -> Result<Answer> {
        writeln!(self.python.stdin.as_ref().context("python takes no input")?, "{}", serde_json::to_string(sql)?)?;
        let mut reply = String::new();
        ensure!(self.replies.read_line(&mut reply)? > 0, "DuckDB has stopped");
        let answer: Result<Answer, String> = serde_json::from_str(&reply)?;
        // An ORDER BY that closes the query is taken to be total.
        let ordered = sql.to_lowercase().rsplit_once("order by").is_some_and(|(_, rest)| !rest.contains(')'));
        Ok(Answer { ordered, ..answer.map_err(|error| anyhow!("DuckDB: {error}"))? })
    }

    fn load(&mut self, workload: &dyn Workload) -> Result<()> {
        let progress = progress_bar("loading DuckDB", workload.tables().iter().map(|(_, chunks)| chunks).sum());
        let threads = thread::available_parallelism()?.get();
        for (table, chunks) in workload.tables() {
            for round in (0..chunks).collect::<Vec<_>>().chunks(CHUNKS_PER_ROUND) {
                let files = TempDir::new_in(self.dir.path())?;
                let write =
                    |chunk: &u64| fs::write(files.path().join(format!("{chunk:09}")), workload.chunk(table, *chunk));
                thread::scope(|scope| {
                    let shares = round.chunks(round.len().div_ceil(threads));
                    let writers: Vec<_> =
                        shares.map(|share| scope.spawn(|| share.iter().try_for_each(write))).collect();
                    writers.into_iter().try_for_each(|writer| writer.join().expect("a generator panicked"))
                })?;
                let options = "FORMAT csv, AUTO_DETECT false, HEADER false, ALLOW_QUOTED_NULLS false";
                self.ask(&format!("COPY {table} FROM '{}/*' ({options})", files.path().display()))?;
                progress.inc(round.len() as u64);
            }
        }
        progress.finish_and_clear();
        self.ask("CHECKPOINT").map(drop)
    }
}

impl Drop for Oracle {
    fn drop(&mut self) {
        // Waiting closes its input, which ends it.
        self.python.wait().ok();
    }
}

impl Answer {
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

fn same((got, expected): (&Option<String>, &Option<Cell>)) -> bool {
    match (got, expected) {
        (None, None) => true,
        (Some(got), Some(Cell::Text(expected))) => got == expected,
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
        let answer = |ordered| Answer {
            ordered,
            ..serde_json::from_str(r#"{"seconds": 0, "rows": [["a", 0.1], ["b", null]]}"#).unwrap()
        };
        let rows = |json| serde_json::from_str::<Rows>(json).unwrap();
        assert!(answer(true).check(&rows(r#"[["a", "0.10000000000001"], ["b", null]]"#)).is_ok());
        assert!(answer(false).check(&rows(r#"[["b", null], ["a", "0.1"]]"#)).is_ok());
        assert!(answer(true).check(&rows(r#"[["b", null], ["a", "0.1"]]"#)).is_err());
        for wrong in [r#"[["a", "0.1"]]"#, r#"[["a", "0.1001"], ["b", null]]"#, r#"[["a", "0.1"], ["a", "0.1"]]"#] {
            assert!(answer(false).check(&rows(wrong)).is_err());
        }
    }
}
