//! COPY. On the way in, the connection's task cuts the bytes into chunks of whole lines, other tasks parse the chunks,
//! and the batches go to the coordinator in their order. So the first bad line is the one that is named.

mod out;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use arrow::array::RecordBatch;
use expression::TimeZone;
use formats::{Chunk, Cutter, Lines, Parser, Tuples, chunk_rows};
use futures::FutureExt;
use model::{BATCH_BYTES, Error, Result, SqlState};
pub use out::send;
use pgwire::messages::{PgWireFrontendMessage as Request, copy::CopyInResponse};
use session::{ClientMemory, CopyIn, Grant};
use sql::CopyFormat;
use tokio::{
    task::JoinHandle,
    time::{Instant, timeout},
};

use super::{PostgresFrontend, wire::Wire};

/// Beyond so many parsers, the one task that reads the socket and finds the line ends cannot keep them fed.
const PARSER_LIMIT: usize = 8;

/// A chunk that is being parsed: its text, and the batch that it becomes.
const CHUNK_BYTES: usize = 3 * BATCH_BYTES;

/// A client that has kept us waiting for this long in all hands in what it has sent, and lets another have its place.
const SLOW_CLIENT: Duration = Duration::from_secs(1);

/// Pushes all of the client's rows into `copy`. Gives its place on the node, which it needs until they are written.
pub async fn receive(
    wire: &mut Wire,
    copy: &mut CopyIn,
    time_zone: TimeZone,
    frontend: &PostgresFrontend,
    user: &str,
) -> Result<Grant> {
    let (binary, has_blocks) = (copy.options.format.is_binary(), copy.options.format == CopyFormat::Columns);
    formats::check_types(&copy.options, copy.columns.iter().map(|column| column.ty))?;
    wire.send(CopyInResponse::new(binary.into(), copy.columns.len() as i16, vec![binary.into(); copy.columns.len()]))?;
    wire.flush().await?;

    // A client that has yet to send anything takes nobody's place.
    let (mut request, mut place) = await_rows(wire, frontend, user).await?;
    let mut patience = SLOW_CLIENT;

    let mut memory = wire.memory().account().reservation();
    memory.resize(CHUNK_BYTES);
    let mut parsers = 1;
    while parsers < frontend.threads.min(PARSER_LIMIT) && memory.try_grow(CHUNK_BYTES) {
        parsers += 1;
    }
    let most_rows = if has_blocks { 1 } else { chunk_rows(&copy.columns) };
    let mut lines: Box<dyn Cutter> = match binary {
        true => Box::new(Tuples::new(&copy.table.name, copy.columns.len()).with_most_rows(most_rows)),
        false => Box::new(Lines::new(&copy.options).with_most_rows(most_rows)),
    };
    let (table, columns, options) = (copy.table.name.clone(), copy.columns.clone(), copy.options.clone());
    let parser = Arc::new(Parser { origin: format!("COPY {table}"), table, columns, options, time_zone });
    let mut load = Load { copy, parser, memory: wire.memory().clone(), parsing: VecDeque::new() };
    let mut room = frontend.engine.limiter().for_long_lines(user);
    loop {
        match request {
            Request::CopyData(piece) => {
                if !room.fits(lines.unfinished_bytes()) {
                    load.end_round(lines.cut_short()).await?;
                    memory.resize(lines.unfinished_bytes());
                    wire.while_connected(room.wait().map(Ok)).await?;
                    memory.resize(parsers * CHUNK_BYTES);
                }
                lines.push(&piece.data);
                let mut ends_turn = false;
                while let Some(chunk) = load.after_earlier_errors(lines.next_chunk()).await? {
                    load.deliver_down_to(parsers.saturating_sub(weight_of(&chunk))).await?;
                    load.parse(chunk);
                    load.deliver_down_to(parsers - 1).await?;
                    ends_turn = room.end_line();
                }
                if ends_turn {
                    load.end_round(lines.cut_short()).await?;
                    room.leave();
                }
            }
            Request::CopyDone(_) => break,
            Request::CopyFail(fail) => {
                return Err(Error::new(SqlState::QUERY_CANCELED, format!("COPY from stdin failed: {}", fail.message)));
            }
            // A client may send these behind its Execute, before it knows that the statement is a COPY.
            Request::Flush(_) | Request::Sync(_) => {}
            _ => return Err(wire.violation("unexpected message type during COPY from stdin")),
        }
        request = loop {
            let asked = Instant::now();
            if !patience.is_zero()
                && let Ok(request) = timeout(patience, wire.receive_rows()).await
            {
                patience = patience.saturating_sub(asked.elapsed());
                break request?;
            }
            patience = SLOW_CLIENT;
            if frontend.engine.limiter().is_full_of_copies() || room.is_wanted() {
                if room.is_held() {
                    load.end_round(lines.cut_short()).await?;
                    room.leave();
                } else {
                    load.hand_in(lines.cut_short()).await?;
                    load.copy.drain().await;
                }
                drop(place);
                memory.resize(0);
                wire.shrink_input();
                let _line = wire.memory().hold(lines.unfinished_bytes(), "the unfinished line of a COPY")?;
                (request, place) = await_rows(wire, frontend, user).await?;
                memory.resize(parsers * CHUNK_BYTES);
                break request;
            }
        };
    }
    let last = load.after_earlier_errors(lines.finish()).await?;
    if room.is_held() {
        load.end_round(last).await?
    } else {
        load.hand_in(last).await?
    }
    Ok(place)
}

async fn await_rows(wire: &mut Wire, frontend: &PostgresFrontend, user: &str) -> Result<(Request, Grant)> {
    loop {
        match wire.receive().await? {
            Request::Flush(_) | Request::Sync(_) => {}
            request => return Ok((request, wire.while_connected(frontend.engine.limiter().for_copy(user)).await?)),
        }
    }
}

struct Load<'a> {
    copy: &'a mut CopyIn,
    parser: Arc<Parser>,
    memory: ClientMemory,
    /// Each with the weight of its chunk.
    parsing: VecDeque<(JoinHandle<Result<Parsed>>, usize)>,
}

/// How many times `CHUNK_BYTES` it takes. A long line is a chunk of its own, and leaves room for fewer others.
fn weight_of(chunk: &Chunk) -> usize {
    ((chunk.bytes.len() + BATCH_BYTES / 2) / BATCH_BYTES).max(1)
}

/// With the chunk and its next line, if one batch did not hold it all.
type Parsed = (RecordBatch, Option<(Chunk, usize)>);

impl Load<'_> {
    fn parse(&mut self, chunk: Chunk) {
        if !chunk.lines.is_empty() {
            self.parsing.push_back(self.start_parsing(chunk, 0));
        }
    }

    fn start_parsing(&self, chunk: Chunk, first: usize) -> (JoinHandle<Result<Parsed>>, usize) {
        // One line may be larger than all that is reserved.
        let (parser, watch, weight) = (self.parser.clone(), self.memory.watch_with(|_| Ok(())), weight_of(&chunk));
        let task = memory::spawn(watch, async move {
            let batch = memory::interruptible(|| parser.parse_some(&chunk, first))??;
            let next = first + batch.num_rows().max(1);
            Ok((batch, (next < chunk.lines.len()).then_some((chunk, next))))
        });
        (task, weight)
    }

    async fn hand_in(&mut self, chunk: Chunk) -> Result<()> {
        self.parse(chunk);
        self.deliver_down_to(0).await
    }

    /// Waits until these lines and all before them are written, and so take no memory and no ticket.
    async fn end_round(&mut self, chunk: Chunk) -> Result<()> {
        self.hand_in(chunk).await?;
        self.copy.end_round().await;
        Ok(())
    }

    /// So the error does not depend on how many chunks are parsed at once.
    async fn after_earlier_errors<T>(&mut self, cut: Result<T>) -> Result<T> {
        if cut.is_err() {
            self.deliver_down_to(0).await?;
        }
        cut
    }

    async fn deliver_down_to(&mut self, weight: usize) -> Result<()> {
        while self.parsing.iter().map(|it| it.1).sum::<usize>() > weight
            && let Some((oldest, _)) = self.parsing.pop_front()
        {
            let (batch, rest) = oldest.await.map_err(Error::internal)??;
            if let Some((chunk, next)) = rest {
                self.parsing.push_front(self.start_parsing(chunk, next));
            }
            self.copy.push(batch).await?;
        }
        Ok(())
    }
}
