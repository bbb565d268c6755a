use std::{
    sync::Arc,
    task::{Poll, ready},
};

use arrow::array::RecordBatch;
use futures::{StreamExt, stream};
use model::{Error, Result, Table, TableColumn, logical::Query};
use shards::Written;
use sql::CopyOptions;
use tokio::sync::{Mutex, mpsc};
use tokio_util::task::AbortOnDropHandle;

use crate::{admission::Turn, history::Record, query::Run, tracker::Wait};

/// Lets the next batch be parsed while this one is routed. More would only hold memory.
const QUEUED_BATCHES: usize = 2;

/// A turn ends after this many bytes of rows, which bounds what is kept on disk to try again with, and what a failure wastes.
const TURN_BYTES: usize = 4 << 30;

/// A COPY in progress: an ordinary write whose rows come from the client. Dropping it undoes the COPY.
pub struct CopyIn {
    pub table: Arc<Table>,
    /// The columns that the client sends, in order.
    pub columns: Vec<TableColumn>,
    pub options: CopyOptions,
    rows: mpsc::Sender<RecordBatch>,
    write: Option<AbortOnDropHandle<Result<Written>>>,
}

impl CopyIn {
    pub(crate) fn start(
        mut run: Run,
        mut record: Record,
        table: Arc<Table>,
        columns: Vec<TableColumn>,
        options: CopyOptions,
        query: Query,
    ) -> Self {
        let (rows, received) = mpsc::channel(QUEUED_BATCHES);
        let target = table.clone();
        let write = tokio::spawn(async move {
            let scope = run.scope.clone();
            let written =
                scope.canceller.guard(scope.deadline, write_in_turns(&mut run, query, target, received)).await;
            record.end(written.as_ref().err());
            written
        });
        Self { table, columns, options, rows, write: Some(AbortOnDropHandle::new(write)) }
    }

    pub async fn push(&mut self, batch: RecordBatch) -> Result<()> {
        if self.rows.send(batch).await.is_ok() {
            return Ok(());
        }
        join(self.write.take()).await?;
        Err(Error::internal("a COPY ended before its rows did"))
    }

    /// Waits until no pushed batch is queued. If the write has failed, the next call says so.
    pub async fn drain(&self) {
        drop(self.rows.reserve_many(QUEUED_BATCHES).await);
    }

    pub(crate) async fn finish(self) -> Result<(Arc<Table>, Written)> {
        drop(self.rows);
        Ok((self.table, join(self.write).await?))
    }
}

/// A client may send slowly, or not at all. So a COPY has a turn only once it has rows, and when others wait for it
/// too long, it ends its segments and queues again.
async fn write_in_turns(
    run: &mut Run,
    query: Query,
    table: Arc<Table>,
    received: mpsc::Receiver<RecordBatch>,
) -> Result<Written> {
    let (received, mut written) = (Arc::new(Mutex::new(received)), Written::default());
    run.turn = Turn::new(None);
    loop {
        let first = run.scope.tracker.waiting(Wait::Client, received.lock().await.recv()).await;
        let Some(first) = first else { return Ok(written) };
        let wanted_back = run.turn.wait(&run.scope, 0.0, true).await?.wanted_back();
        let mut rest = received.clone().lock_owned().await;
        let mut bytes = 0;
        let rest = stream::poll_fn(move |context| {
            let next = if bytes < TURN_BYTES { ready!(rest.poll_recv(context)) } else { None };
            bytes += next.as_ref().map_or(0, memory::batch_bytes);
            Poll::Ready(next)
        });
        let rest = rest.take_until(wanted_back);
        let input = stream::iter([first]).chain(rest).map(Ok).boxed();
        written.merge(run.write(query.clone(), table.clone(), Some(input)).await?);
        run.turn.give_way();
    }
}

async fn join(write: Option<AbortOnDropHandle<Result<Written>>>) -> Result<Written> {
    write.ok_or_else(|| Error::internal("the COPY has already failed"))?.await.map_err(Error::internal)?
}
