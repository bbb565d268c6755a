//! What each of Flight's methods does, and which command or action a request holds.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use arrow::datatypes::Schema;
use arrow_flight::{
    Action, FlightDescriptor, FlightInfo, PutResult, SchemaResult, Ticket,
    sql::{
        ActionBeginTransactionResult, ActionClosePreparedStatementRequest, ActionEndTransactionRequest, Any, Command,
        DoPutPreparedStatementResult, DoPutUpdateResult, EndTransaction, ProstMessageExt, SqlInfo,
    },
};
use bytes::Bytes;
use model::{Error, Result, SqlState};
use prost::Message;
use session::{Canceller, ClientMemory, Held, TransactionStatus};
use tokio::time::Instant;

use crate::{
    FlightFrontend,
    answer::{Answer, schema_bytes},
    clients::{Client, Turn, handle},
    epochs::Origin,
    grpc::{Incoming, Outgoing, PREFIX_BYTES, frame, violation},
    resets::Reset,
    statements::Ran,
    upload::Upload,
};

const SERVICE: &str = "/arrow.flight.protocol.FlightService/";

/// A statement is held as it came and as text, before the node has found room to parse it.
const STATEMENT_BYTES: usize = 256 << 10;
const REQUEST_COPIES: usize = 2;

/// The other commands hold lists, which take many times their size once decoded.
const COMMAND_BYTES: usize = 16 << 10;

/// The actions that begin and end a transaction are shorter than this, with gRPC's prefix.
const TRANSACTION_ACTION_BYTES: usize = 256;

/// `CloseSessionResult { status: CLOSED }`, for which `arrow_flight` has no type.
const SESSION_CLOSED: &[u8] = &[8, 1];

/// One call of one client.
#[derive(Clone, Copy)]
pub struct Call<'a> {
    pub frontend: &'a FlightFrontend,
    pub client: &'a Arc<Client>,
    /// Canceled when the client resets the call, or leaves.
    pub canceller: &'a Canceller,
    /// When the listener saw it. Its first statement's timeout counts from then.
    pub arrived: Instant,
    /// For how long the client waits for its reply.
    pub timeout: Option<Duration>,
    /// Its `user-agent` is the ADBC driver's.
    pub is_adbc: bool,
    /// What came with its token.
    pub epoch: Option<u64>,
    pub origin: Origin,
    pub reset: &'a Reset,
    /// What its reply will offer, if it has brought no token. Other clients may then be using the same session.
    pub offered_token: Option<&'a str>,
}

impl<'a> Call<'a> {
    /// From when the client may have stopped waiting for the reply. Its clock started before the call arrived.
    pub fn doubtful_from(self) -> Option<Instant> {
        self.arrived.checked_add(self.timeout? / 2)
    }

    /// A node that is stopping only lets open transactions go on.
    pub async fn turn(self, transaction: Option<&[u8]>) -> Result<Turn<'a>> {
        let mut turn = self.client.turn(transaction, self.offered_token.is_none()).await?;
        if transaction.is_some() {
            self.client.state.lock().epochs.note_heard();
        } else if let Err(error) = self.check_joining(turn.transaction_status()) {
            turn.pass();
            return Err(error);
        }
        turn.set_canceller(self.canceller.clone());
        self.client.presence.lock().canceller = Some(self.canceller.clone());
        turn.set_arrival(Some(self.arrived));
        let is_new =
            turn.transaction_status() == TransactionStatus::Idle || self.client.state.lock().is_transaction_late;
        if self.frontend.stopping.is_cancelled() && is_new { Err(stopping()) } else { Ok(turn) }
    }
}

pub fn stopping() -> Error {
    Error::new(SqlState::ADMIN_SHUTDOWN, "this node is stopping")
        .with_hint("Connect to another node: any of them runs any query.")
}

#[derive(Default)]
pub struct Reply {
    message: Option<Bytes>,
    answer: Option<Answer>,
    /// What a client that has had all of it is to present with its token.
    pub epoch: Option<u64>,
}

impl Reply {
    fn of(message: &impl Message) -> Self {
        Self { message: Some(frame(message)), ..Self::default() }
    }

    pub fn has_rows(&self) -> bool {
        self.answer.is_some()
    }

    pub async fn send(self, outgoing: &mut Outgoing, frontend: &FlightFrontend, user: &str) -> Result<()> {
        outgoing.send(self.message.unwrap_or_default()).await?;
        match self.answer {
            Some(answer) => answer.send(outgoing, frontend, user).await,
            None => Ok(()),
        }
    }
}

/// A `FlightDescriptor` without its path, which Flight SQL does not use and which could be made to swell.
#[derive(Message)]
struct Descriptor {
    #[prost(bytes = "bytes", tag = "2")]
    command: Bytes,
}

/// `SetSessionOptionsRequest`, for which `arrow_flight` has no type.
#[derive(Message)]
struct SessionOptions {
    #[prost(btree_map = "string, message", tag = "1")]
    options: BTreeMap<String, OptionValue>,
}

#[derive(Message, PartialEq)]
struct OptionValue {
    #[prost(string, tag = "1")]
    text: String,
}

pub fn method(path: &str) -> &str {
    path.strip_prefix(SERVICE).unwrap_or(path)
}

pub async fn reply(call: Call<'_>, path: &str, incoming: &mut Incoming) -> Result<Reply> {
    match method(path) {
        "Handshake" => incoming.drain().await.map(|()| Reply::default()),
        "GetFlightInfo" => {
            let descriptor = request(call, incoming).await?;
            let info = flight_info(call, command(&descriptor)?).await?;
            Ok(Reply::of(&info.with_descriptor(FlightDescriptor::new_cmd(decode::<Descriptor>(&descriptor)?.command))))
        }
        "GetSchema" => {
            let schema = match command(&request(call, incoming).await?)? {
                Command::CommandStatementQuery(query) => call.schema(&query.query).await?,
                Command::CommandPreparedStatementQuery(query) => {
                    call.schema(&call.prepared(&query.prepared_statement_handle)?.text).await?
                }
                other => Schema::clone(&call.metadata(other).await?.schema()),
            };
            Ok(Reply::of(&SchemaResult { schema: schema_bytes(&schema)? }))
        }
        "DoGet" => {
            let Ticket { ticket } = decode(&request(call, incoming).await?)?;
            call.client.login.require(call.frontend.engine.authenticator(), session::Right::None)?;
            let answer = Some(Answer::claim(call.client, &ticket)?);
            let mut state = call.client.state.lock();
            let is_first = state.abilities_ticket == Some(ticket) && state.epochs.current() == 0;
            Ok(Reply { answer, epoch: is_first.then(|| state.epochs.tell(call)), ..Reply::default() })
        }
        "DoPut" => Ok(Reply::of(&PutResult { app_metadata: put(call, incoming).await?.into() })),
        "DoAction" => act(call, decode(&request(call, incoming).await?)?).await,
        method => Err(Error::unsupported(format!("the method {method}"))),
    }
}

/// The statement runs here, and not when its rows are fetched: drivers take this call's success to mean "done".
async fn flight_info(call: Call<'_>, command: Command) -> Result<FlightInfo> {
    let transactions = SqlInfo::FlightSqlServerTransaction as u32;
    let asks_abilities =
        matches!(&command, Command::CommandGetSqlInfo(request) if request.info.contains(&transactions));
    let ran = match command {
        Command::CommandStatementQuery(query) => call.run(&query.query, query.transaction_id.as_deref()).await?,
        Command::CommandPreparedStatementQuery(query) => call.run_prepared(&query.prepared_statement_handle).await?,
        other => Ran::Rows(Answer::of_batch(call.metadata(other).await?).make_room(call.client)?),
    };
    match ran {
        Ran::Rows(offer) => {
            let info = offer.keep(call.client);
            if asks_abilities {
                call.client.state.lock().abilities_ticket = info.endpoint[0].ticket.clone().map(|it| it.ticket);
            }
            Ok(info)
        }
        Ran::Changed(rows) => Ok(FlightInfo::new().try_with_schema(&Schema::empty())?.with_total_records(rows)),
    }
}

async fn put(call: Call<'_>, incoming: &mut Incoming) -> Result<Vec<u8>> {
    let (descriptor, mut upload) = Upload::open(incoming, &call.client.memory).await?;
    let record_count = match command(&descriptor)? {
        Command::CommandStatementUpdate(update) => {
            upload.no_rows().await?;
            call.run(&update.query, update.transaction_id.as_deref()).await?.changed()
        }
        Command::CommandPreparedStatementUpdate(update) => {
            call.run_for_each_row(&update.prepared_statement_handle, &mut upload).await?
        }
        Command::CommandStatementIngest(ingest) => call.ingest(&ingest, &mut upload).await?,
        Command::CommandPreparedStatementQuery(query) => {
            call.bind(&query.prepared_statement_handle, &mut upload).await?;
            let prepared_statement_handle = Some(query.prepared_statement_handle);
            return Ok(DoPutPreparedStatementResult { prepared_statement_handle }.encode_to_vec());
        }
        other => return Err(Error::unsupported(format!("DoPut of {}", other.type_url()))),
    };
    Ok(DoPutUpdateResult { record_count }.encode_to_vec())
}

async fn act(call: Call<'_>, action: Action) -> Result<Reply> {
    let reply = |body: Vec<u8>| Reply::of(&arrow_flight::Result::new(body));
    let mut epoch = None;
    let body = || decode::<Any>(&action.body).map(|any| any.value);
    let result = match action.r#type.as_str() {
        "CreatePreparedStatement" => call.prepare(decode(&body()?)?).await?.as_any(),
        "ClosePreparedStatement" => {
            let request: ActionClosePreparedStatementRequest = decode(&body()?)?;
            call.client.state.lock().prepared.remove(&handle(&request.prepared_statement_handle));
            return Ok(Reply::default());
        }
        "BeginTransaction" => {
            let (transaction_id, begun) = call.begin().await?;
            epoch = Some(begun);
            ActionBeginTransactionResult { transaction_id }.as_any()
        }
        "EndTransaction" => {
            let request: ActionEndTransactionRequest = decode(&body()?)?;
            return match request.action() {
                EndTransaction::Unspecified => Err(violation("a transaction ends with a commit or a rollback")),
                end => {
                    let epoch = call.end(&request.transaction_id, end == EndTransaction::Commit).await?;
                    Ok(Reply { epoch, ..Reply::default() })
                }
            };
        }
        "SetSessionOptions" if action.body.len() <= COMMAND_BYTES => {
            for (name, value) in decode::<SessionOptions>(&action.body)?.options {
                match name.as_str() {
                    "catalog" => session::check_database(&value.text, &call.client.user)?,
                    _ => return Err(Error::unsupported(format!("the session option {name}")).with_hint("Use SET.")),
                }
            }
            return Ok(reply(Vec::new()));
        }
        "CloseSession" => {
            call.frontend.clients.close(call.client);
            // Which undoes its transaction.
            drop(call.client.wait_for_turn().await);
            return Ok(reply(SESSION_CLOSED.into()));
        }
        other => return Err(Error::unsupported(format!("the action {other}"))),
    };
    Ok(Reply { epoch, ..reply(result.encode_to_vec()) })
}

/// Whether an action may be a commit that is sent again, or the second half of a driver's commit. It stays unread.
pub async fn may_follow_commit(incoming: &mut Incoming) -> bool {
    let start = incoming.peek(TRANSACTION_ACTION_BYTES).await;
    let message = start.get(PREFIX_BYTES..).filter(|_| start.len() < TRANSACTION_ACTION_BYTES);
    let Some(action) = message.and_then(|message| Action::decode(message).ok()) else { return false };
    let end = || decode::<ActionEndTransactionRequest>(&decode::<Any>(&action.body)?.value);
    match action.r#type.as_str() {
        "BeginTransaction" => true,
        "EndTransaction" => end().is_ok_and(|request| request.action() == EndTransaction::Commit),
        _ => false,
    }
}

/// The only message of a call.
async fn request(call: Call<'_>, incoming: &mut Incoming) -> Result<Bytes> {
    let (message, _room) =
        incoming.next(&call.client.memory).await?.ok_or_else(|| violation("a request is missing"))?;
    let message = small_copy(&message, &call.client.memory)?;
    incoming.drain().await.map(|()| message)
}

/// A request that may be kept without its message's room.
pub fn small_copy(request: &[u8], memory: &ClientMemory) -> Result<Bytes> {
    if request.len() > STATEMENT_BYTES {
        let message = format!("a Flight request may have {STATEMENT_BYTES} bytes");
        return Err(Error::new(SqlState::STATEMENT_TOO_COMPLEX, message).with_hint("Load many rows by bulk ingest."));
    }
    let memory = (request.len() > COMMAND_BYTES).then(|| memory.hold(REQUEST_COPIES * request.len(), "this request"));
    Ok(Bytes::from_owner(Kept { bytes: request.into(), _memory: memory.transpose()? }))
}

struct Kept {
    bytes: Vec<u8>,
    _memory: Option<Held>,
}

impl AsRef<[u8]> for Kept {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn command(descriptor: &Bytes) -> Result<Command> {
    let any: Any = decode(&decode::<Descriptor>(descriptor)?.command)?;
    let is_statement =
        ["CommandStatementQuery", "CommandStatementUpdate"].iter().any(|end| any.type_url.ends_with(end));
    if !is_statement && any.value.len() > COMMAND_BYTES {
        return Err(violation(format!("a command may have {COMMAND_BYTES} bytes")));
    }
    Command::try_from(any).map_err(violation)
}

fn decode<T: Message + Default>(bytes: &Bytes) -> Result<T> {
    T::decode(bytes.clone()).map_err(violation)
}
