//! A result between the call that computes it and the call that fetches it, and then on its way to the client.

use std::{sync::Arc, time::Duration};

use arrow::{
    array::RecordBatch,
    compute::concat_batches,
    datatypes::{Schema, SchemaRef},
    ipc::writer::{DictionaryTracker, IpcDataGenerator, IpcWriteContext, IpcWriteOptions},
};
use arrow_flight::{FlightData, FlightEndpoint, FlightInfo, IpcMessage, SchemaAsIpc, Ticket};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use memory::TheNode;
use model::{Batches, Error, Result, SqlState};
use session::Held;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    FlightFrontend,
    clients::{Client, handle, handle_bytes},
    grpc::{Incoming, Outgoing, frame},
};

/// Drivers fetch an answer at once. With more than this waiting, a session's oldest is dropped.
const ANSWERS_PER_SESSION: usize = 16;

/// So is one that nobody has begun to fetch by now, which frees its spill space.
const TICKET_LIFE: Duration = Duration::from_secs(300);

/// The spool's small pieces are joined up to this size, since clients pay for each batch.
const MESSAGE_BYTES: usize = 192 << 10;

/// A message with a row that makes it larger than this is sent from disk, since the client may stop reading in it.
const HELD_BYTES: usize = MESSAGE_BYTES + (64 << 10);

/// The joined pieces, their IPC form, and the gRPC message.
const ENCODING_COPIES: usize = 3;

/// What a column takes beside its name: its field, and its array in each piece.
const COLUMN_BYTES: usize = 256;

/// gRPC's prefix, the tag and the length of the ticket, its handle, and one byte more.
const DO_GET_BYTES: usize = 5 + 2 + size_of::<u64>() + 1;

pub struct Answer {
    pub schema: SchemaRef,
    pub batches: Batches,
    /// Rows that are in no spool.
    pub own_bytes: usize,
}

/// An answer that waits for its ticket.
pub struct Ticketed {
    answer: Answer,
    _memory: Held,
    _expiry: AbortOnDropHandle<()>,
}

/// An answer for which there is room.
pub struct Offer {
    answer: Answer,
    info: FlightInfo,
    memory: Held,
    /// Its call has committed a write.
    pub follows_commit: bool,
}

impl Offer {
    /// Keeps the answer, and tells the client how to fetch it.
    pub fn keep(self, client: &Arc<Client>) -> FlightInfo {
        let (mut state, client) = (client.state.lock(), Arc::downgrade(client));
        let ticket = state.new_handle();
        let _expiry = AbortOnDropHandle::new(memory::spawn(TheNode, async move {
            tokio::time::sleep(TICKET_LIFE).await;
            client.upgrade().map(|client| client.state.lock().answers.remove(&ticket));
        }));
        state.answers.insert(ticket, Ticketed { answer: self.answer, _memory: self.memory, _expiry });
        if state.answers.len() > ANSWERS_PER_SESSION {
            state.answers.pop_first();
        }
        let ticket = [&handle_bytes(ticket)[..], &[self.follows_commit.into()]].concat();
        self.info.with_endpoint(FlightEndpoint::new().with_ticket(Ticket::new(ticket)))
    }
}

/// Whether a DoGet asks for the answer of a call that committed. The ticket's last byte says so, since the session may be gone.
pub async fn follows_commit(request: &mut Incoming) -> bool {
    request.peek(DO_GET_BYTES).await.get(DO_GET_BYTES - 1) == Some(&1)
}

impl Answer {
    pub fn of_batch(batch: RecordBatch) -> Self {
        let (schema, own_bytes) = (batch.schema(), batch.get_array_memory_size());
        Self { schema, batches: stream::iter([Ok(batch)]).boxed(), own_bytes }
    }

    /// Does all that can fail in offering it, so that this can come before a commit.
    pub fn make_room(self, client: &Client) -> Result<Box<Offer>> {
        let info = FlightInfo::new().try_with_schema(&self.schema)?.with_ordered(true);
        let fields_bytes: usize = self.schema.fields().iter().map(|field| COLUMN_BYTES + field.size()).sum();
        let memory = client.memory.hold(self.own_bytes + fields_bytes, "an answer")?;
        Ok(Box::new(Offer { answer: self, info, memory, follows_commit: false }))
    }

    pub fn claim(client: &Client, ticket: &[u8]) -> Result<Self> {
        let gone = || Error::new(SqlState::UNDEFINED_CURSOR, "the ticket has been used, or has expired");
        let ticket = ticket.split_last().map_or(0, |(_, ticket)| handle(ticket));
        Ok(client.state.lock().answers.remove(&ticket).ok_or_else(gone)?.answer)
    }

    /// No faster than the client takes it.
    pub async fn send(mut self, outgoing: &mut Outgoing, frontend: &FlightFrontend, user: &str) -> Result<()> {
        let (account, mut pass) = (&frontend.limits.account, None);
        outgoing.send(frame(&FlightData::from(SchemaAsIpc::new(&self.schema, &IpcWriteOptions::default())))).await?;
        self.batches = self.batches.fuse().boxed();
        loop {
            if pass.is_none() {
                pass = frontend.engine.limiter().until_admitted(user).await?;
            }
            let Some(message) = account.governor().account().watch().over(self.next_message()).await? else {
                return Ok(());
            };
            if message.len() <= HELD_BYTES {
                outgoing.send(message).await?;
                continue;
            }
            let mut file = account.spill_file()?;
            let pieces = message.chunks(MESSAGE_BYTES).map(|piece| file.append(piece)).collect::<Result<Vec<_>>>()?;
            drop(message);
            for piece in pieces {
                outgoing.send(Bytes::copy_from_slice(&file.read(piece)?)).await?;
            }
        }
    }

    async fn next_message(&mut self) -> Result<Option<Bytes>> {
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        while bytes < MESSAGE_BYTES
            && let Some(piece) = self.batches.try_next().await?
        {
            bytes += memory::batch_bytes(&piece) + COLUMN_BYTES * (piece.num_columns() + 1);
            pieces.push(piece);
        }
        let Some(first) = pieces.first() else { return Ok(None) };
        memory::check_room(ENCODING_COPIES * bytes)?;
        let batch = if pieces.len() == 1 { first.clone() } else { concat_batches(&first.schema(), &pieces)? };
        drop(pieces);
        let (mut dictionaries, mut context) = (DictionaryTracker::new(false), IpcWriteContext::default());
        let (_, encoded) =
            IpcDataGenerator::default().encode(&batch, &mut dictionaries, &IpcWriteOptions::default(), &mut context)?;
        Ok(Some(frame(&FlightData::from(encoded))))
    }
}

pub fn schema_bytes(schema: &Schema) -> Result<Bytes> {
    Ok(IpcMessage::try_from(SchemaAsIpc::new(schema, &IpcWriteOptions::default()))?.0)
}
