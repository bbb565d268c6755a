use std::{
    os::unix::process::ExitStatusExt,
    process::Stdio,
    sync::{Arc, Weak},
    time::Duration,
};

use arrow::array::{RecordBatch, RecordBatchOptions};
use memory::{Governor, Loan, Spool, TheNode};
use model::{Batches, Error, Result, SqlState, Type, Value, schema_of};
use nix::sys::signal::Signal;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    process::{Child, ChildStdin, ChildStdout, Command},
    sync::Mutex,
    time::{Instant, sleep, timeout},
};

use crate::{
    Inventory, SUBCOMMAND,
    message::{Parameters, Question, REPLY_LIMIT_BYTES, RUN_LIMIT_SECONDS, Reply, framed, out_of_memory},
};

/// The clerk's memory is this part of the pool, but at least what DataFusion needs to start and plan, and no more
/// than a catalog of a million columns needs.
const POOL_PERCENT: usize = 25;
const ALLOWANCE_BYTES: (usize, usize) = (24 << 20, 256 << 20);

/// A tool asks its questions in a burst. After it, queries have better use for the memory.
const LINGER: Duration = Duration::from_secs(3);

/// A client that has waited this long for its turn is better off with an error, since another node may be free.
const PATIENCE: Duration = Duration::from_secs(60);

/// Memory comes back from running queries batch by batch, and nobody announces it.
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// Freed pages must go back to the kernel at once, since its limit counts what is mapped.
const ALLOCATOR_OPTIONS: &str = "narenas:1,retain:false,dirty_decay_ms:0,background_thread:false";

/// A node's way to ask about the catalog. It answers one statement at a time, and holds nothing while it is idle.
pub struct Clerk {
    governor: Arc<Governor>,
    process: Arc<Mutex<Option<Process>>>,
}

pub struct Answer {
    pub parameters: Vec<Type>,
    pub columns: Vec<(String, Type)>,
    pub batches: Batches,
}

/// Dropping it kills it.
struct Process {
    child: Child,
    questions: ChildStdin,
    replies: ChildStdout,
    last_used: Instant,
    /// The task that ends an idle process watches this, so that it does not outlive its process.
    alive: Arc<()>,
    _memory: Loan,
}

impl Clerk {
    pub fn new(governor: Arc<Governor>) -> Self {
        Self { governor, process: Arc::default() }
    }

    /// Dropping the call stops the work. `inventory` is called only in the statement's turn, so that those who wait
    /// hold none. It is told how many bytes the inventory may take.
    pub async fn ask(
        &self,
        text: &str,
        parameters: sql::Parameters<'_>,
        inventory: impl FnOnce(usize) -> Result<Inventory>,
    ) -> Result<Answer> {
        let mut turn = timeout(PATIENCE, self.process.lock()).await.map_err(|_| busy())?;
        let parameters = match parameters {
            sql::Parameters::Declared(types) => Parameters::Declared(types.to_vec()),
            sql::Parameters::Values(values) => Parameters::Values(values.to_vec()),
        };
        // The clerk holds it twice, as a message and decoded, so a larger one would be of no use.
        let inventory = inventory(self.allowance_bytes() / 2)?;
        let question = framed(&Question { text: text.into(), parameters, inventory })?;
        let running =
            turn.take().and_then(|mut process| matches!(process.child.try_wait(), Ok(None)).then_some(process));
        let mut process = match running {
            Some(process) => process,
            None => timeout(PATIENCE, self.start()).await.map_err(|_| busy())??,
        };
        let answer = process.ask(question, Spool::new(&self.governor.account())).await?;
        process.last_used = Instant::now();
        *turn = Some(process);
        answer
    }

    fn allowance_bytes(&self) -> usize {
        (self.governor.pool_bytes() / 100 * POOL_PERCENT).clamp(ALLOWANCE_BYTES.0, ALLOWANCE_BYTES.1)
    }

    async fn start(&self) -> Result<Process> {
        let bytes = self.allowance_bytes();
        if bytes > self.governor.pool_bytes() {
            return Err(Error::new(
                SqlState::OUT_OF_MEMORY,
                "this node has too little memory for queries on the catalog",
            )
            .with_hint("Give it at least 64MiB."));
        }
        let mut memory = Loan::request(&self.governor, bytes);
        while !memory.try_grant() {
            sleep(LOOK_EVERY).await;
        }
        // On Linux this is the running program, even if an upgrade has replaced its file.
        let program = if cfg!(target_os = "linux") { "/proc/self/exe".into() } else { std::env::current_exe()? };
        let mut command = Command::new(program);
        command.arg0("shardline").args([SUBCOMMAND, &bytes.to_string()]).current_dir("/");
        command.env_clear().env("_RJEM_MALLOC_CONF", ALLOCATOR_OPTIONS);
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).kill_on_drop(true).spawn()?;
        let (questions, replies) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        let process =
            Process { child, questions, replies, last_used: Instant::now(), alive: Arc::new(()), _memory: memory };
        memory::spawn(TheNode, end_when_idle(self.process.clone(), Arc::downgrade(&process.alive)));
        Ok(process)
    }
}

async fn end_when_idle(process: Arc<Mutex<Option<Process>>>, alive: Weak<()>) {
    while alive.strong_count() > 0 {
        sleep(LINGER / 4).await;
        if let Ok(mut process) = process.try_lock() {
            process.take_if(|process| process.last_used.elapsed() >= LINGER);
        }
    }
}

impl Process {
    /// After the outer error the process is of no more use. The inner one is only the statement's.
    async fn ask(&mut self, question: Vec<u8>, mut spool: Spool) -> Result<Result<Answer>> {
        if self.questions.write_all(&question).await.is_err() {
            return Err(self.cause_of_death().await);
        }
        drop(question);
        let (mut parameters, mut columns) = Default::default();
        loop {
            let Some(reply) = self.reply().await else { return Err(self.cause_of_death().await) };
            match reply {
                Reply::Shape { parameters: taken, columns: given } => (parameters, columns) = (taken, given),
                Reply::Rows(rows) => spool.push(batch(&columns, &rows)?)?,
                Reply::End(end) => {
                    return Ok(end.map(|()| Answer { parameters, columns, batches: spool.finish().read() }));
                }
            }
        }
    }

    async fn reply(&mut self) -> Option<Reply> {
        let length = self.replies.read_u32().await.ok().filter(|&length| length as usize <= REPLY_LIMIT_BYTES)?;
        let mut bytes = vec![0; length as usize];
        self.replies.read_exact(&mut bytes).await.ok()?;
        postcard::from_bytes(&bytes).ok()
    }

    async fn cause_of_death(&mut self) -> Error {
        let status = timeout(LINGER, self.child.wait()).await.ok().and_then(|status| status.ok());
        match status.and_then(|status| Signal::try_from(status.signal()?).ok()) {
            Some(Signal::SIGALRM) => Error::new(
                SqlState::PROGRAM_LIMIT_EXCEEDED,
                format!("a query on the catalog may run for at most {RUN_LIMIT_SECONDS} seconds"),
            ),
            Some(Signal::SIGABRT | Signal::SIGSEGV) => out_of_memory(),
            _ => Error::internal(format!("the process that answers queries on the catalog ended: {status:?}")),
        }
    }
}

fn batch(columns: &[(String, Type)], rows: &[Vec<Value>]) -> Result<RecordBatch> {
    let types = columns.iter().map(|(_, ty)| *ty);
    let arrays = types.clone().enumerate().map(|(at, ty)| Value::to_array(ty, rows.iter().map(|row| &row[at])));
    let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
    Ok(RecordBatch::try_new_with_options(schema_of(types), arrays.collect(), &options)?)
}

fn busy() -> Error {
    Error::new(SqlState::OUT_OF_MEMORY, "this node has no room for another query on the catalog just now")
        .with_hint("Try again later, or connect to another node.")
}
