//! What clients sent and got back, and whether that keeps the promises.
//!
//! Each write puts the same numbered rows into two tables, in one transaction, and each read joins the tables. So a read
//! shows a set of writes, and shows as well whether any is there only in part or twice.

use std::{collections::BTreeSet, time::Duration};

use model::{Error, SqlState, Value};

use crate::cluster::{Cluster, Reply};

/// Enough for a write to span shards.
const ROWS_PER_WRITE: i64 = 3;

const READ: &str =
    "SELECT coalesce(a.w, b.w), count(*), count(a.w), count(b.w) FROM a FULL JOIN b ON a.k = b.k GROUP BY 1";

#[derive(Default)]
pub struct History {
    pub operations: Vec<Operation>,
}

pub struct Operation {
    pub machine: usize,
    /// A write's number is its position in the history.
    pub is_write: bool,
    pub sent: Duration,
    pub reply: Reply,
}

impl History {
    pub fn start(cluster: &mut Cluster) -> Self {
        let create = |name| format!("CREATE TABLE {name} (w bigint, k bigint) DISTRIBUTED BY (k);");
        cluster.execute(1, &(create("a") + &create("b"))).unwrap();
        Self::default()
    }

    pub fn write(&mut self, cluster: &mut Cluster, machine: usize) -> Reply {
        self.write_after(cluster, machine, "")
    }

    /// Also replaces a third of all rows by themselves, which no read may notice.
    pub fn rewrite(&mut self, cluster: &mut Cluster, machine: usize) -> Reply {
        self.write_after(cluster, machine, &format!("UPDATE a SET k = k WHERE w % 3 = {};", self.operations.len() % 3))
    }

    fn write_after(&mut self, cluster: &mut Cluster, machine: usize, first: &str) -> Reply {
        let number = self.operations.len() as i64;
        let rows: Vec<_> = (0..ROWS_PER_WRITE).map(|row| format!("({number}, {})", number * 100 + row)).collect();
        let rows = rows.join(", ");
        self.send(
            cluster,
            machine,
            &format!("BEGIN; {first} INSERT INTO a VALUES {rows}; INSERT INTO b VALUES {rows}; COMMIT"),
        )
    }

    pub fn read(&mut self, cluster: &mut Cluster, machine: usize) -> Reply {
        self.send(cluster, machine, READ)
    }

    fn send(&mut self, cluster: &mut Cluster, machine: usize, text: &str) -> Reply {
        let reply = cluster.submit(machine, text);
        self.operations.push(Operation { machine, is_write: text != READ, sent: cluster.now(), reply: reply.clone() });
        reply
    }

    /// Panics unless there is one order of all operations that agrees with real time and explains every read.
    pub fn check(&self) {
        let mut reads = Vec::new();
        for operation in &self.operations {
            match operation.reply.get() {
                Some((_, Err(error))) => assert!(is_expected(error), "{operation} failed with {error:?}"),
                Some((_, Ok(rows))) if !operation.is_write => {
                    reads.push((operation, self.writes_seen(operation, rows)))
                }
                _ => {}
            }
        }
        for (read, seen) in &reads {
            let latest_sent = seen.iter().map(|&number| self.operations[number].sent).fold(read.sent, Duration::max);
            for (number, write) in self.operations.iter().enumerate().filter(|(_, write)| write.is_write) {
                match write.reply.get() {
                    Some((ended, Ok(_))) if *ended < latest_sent => {
                        assert!(seen.contains(&number), "{read} lacks the acknowledged {write}")
                    }
                    Some((_, Err(error))) if error.state != SqlState::COMPLETION_UNKNOWN => {
                        assert!(!seen.contains(&number), "{read} shows {write}, which failed with {error:?}")
                    }
                    _ => {}
                }
            }
            for (other, also_seen) in &reads {
                let may_be_later = other.reply.get().unwrap().0 >= read.sent;
                let is_in_order = also_seen.is_subset(seen) || may_be_later && seen.is_subset(also_seen);
                assert!(is_in_order, "{read} lacks a write that {other} showed");
            }
        }
    }

    fn writes_seen(&self, read: &Operation, rows: &[Vec<Value>]) -> BTreeSet<usize> {
        let mut seen = BTreeSet::new();
        for row in rows {
            let [Value::Int(number), counts @ ..] = &row[..] else { panic!("{read} gave {row:?}") };
            let is_whole = counts.iter().all(|count| *count == Value::Int(ROWS_PER_WRITE));
            assert!(is_whole && seen.insert(*number as usize), "{read} shows a write in part or twice: {row:?}");
        }
        seen
    }
}

/// No more than one disk ever forgets, so "no sound copy" is not among them: a needed file would have been dropped.
fn is_expected(error: &Error) -> bool {
    use SqlState as S;
    [S::NODE_UNAVAILABLE, S::COMPLETION_UNKNOWN, S::SERIALIZATION_FAILURE, S::SNAPSHOT_TOO_OLD].contains(&error.state)
}

impl std::fmt::Display for Operation {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let kind = if self.is_write { "write" } else { "read" };
        write!(f, "{kind} sent to n{} at {:.4}", self.machine, self.sent.as_secs_f64())
    }
}
