//! Attacks through Arrow Flight SQL, whose arrays can stand for far more than their bytes.

use std::{net::SocketAddr, sync::Arc};

use anyhow::Result;
use arrow::{
    array::*,
    buffer::Buffer,
    datatypes::{DataType, Field, Int32Type, Schema},
    ipc::writer::{DictionaryTracker, IpcDataGenerator, IpcWriteOptions},
};
use arrow_flight::{
    Action, FlightData, FlightDescriptor, HandshakeRequest,
    flight_service_client::FlightServiceClient,
    sql::{
        ActionCreatePreparedStatementRequest, ActionCreatePreparedStatementResult, Any, CommandGetTables,
        CommandPreparedStatementQuery, CommandStatementIngest, CommandStatementQuery, ProstMessageExt,
        TableDefinitionOptions, TableExistsOption, TableNotExistOption,
    },
};
use futures::{StreamExt, future::join_all, stream};
use prost::Message;
use tokio::{io::AsyncWriteExt, net::TcpStream};
use tonic::{Request, Status, transport::Channel};

use super::{attack, client, statements, values::Values};

#[derive(Clone)]
pub struct Script {
    call: Arc<Call>,
    /// How many of the call run at once on each connection.
    streams: usize,
}

enum Call {
    /// GetFlightInfo, and DoGet of its ticket.
    Fetch(Any),
    /// Prepares this again and again, and closes nothing.
    Prepare(String),
    /// Sends the data as a prepared statement's parameters.
    Bind(Vec<FlightData>),
    /// Sends the data into this table, which is made if need be, and never ends the stream.
    Ingest(&'static str, Vec<FlightData>),
    Handshake(Vec<u8>),
    /// Sends these bytes with no login, and then nothing.
    Frames(Vec<u8>),
}

pub fn script(values: &Values) -> (String, attack::Script) {
    let (dice, bytes) = (values.dice, values.message_bytes());
    let (title, call) = match dice.below(11) {
        0..=2 => {
            let statement = if dice.chance(50) { statements::shape(values) } else { statements::call(values) };
            let query = CommandStatementQuery { query: statement.sql, transaction_id: None };
            (statement.title, Call::Fetch(query.as_any()))
        }
        3 => {
            let piece = values.piece();
            let pattern = dice.pick(&["%".into(), piece.repeat(bytes / piece.len())]);
            let title = format!("GetTables with a pattern of {} bytes of {piece:?}", pattern.len());
            let pattern = Some(pattern);
            let tables =
                CommandGetTables { table_name_filter_pattern: pattern, include_schema: true, ..<_>::default() };
            (title, Call::Fetch(tables.as_any()))
        }
        4 => {
            let sql = dice.pick(&["SELECT * FROM wide".into(), format!("SELECT '{}'", "a".repeat(bytes / 32))]);
            (format!("many prepared statements of {} bytes", sql.len()), Call::Prepare(sql))
        }
        5 if dice.chance(70) => frames(values),
        5 => (format!("a handshake of {bytes} bytes"), Call::Handshake(vec![0; bytes])),
        10 => {
            let columns = values.size(1600);
            let column: ArrayRef = Arc::new(Int8Array::from(vec![1; bytes / columns + 1]));
            let title = format!("an ingest of {bytes} bytes that are cast for {columns} columns");
            (title, Call::Ingest("wide", encode(vec![column; columns])))
        }
        _ => {
            let (title, data) = data(values);
            match dice.chance(50) {
                true => (format!("parameters of {title}"), Call::Bind(data)),
                false => (format!("an ingest of {title}"), Call::Ingest("ingested", data)),
            }
        }
    };
    let streams = dice.pick(&[1, 1, 20]);
    (format!("{title}, on {streams} streams"), attack::Script::Flight(Script { call: call.into(), streams }))
}

/// Calls whose wrong passwords wait for each other, and then a few HTTP/2 frames again and again.
fn frames(values: &Values) -> (String, Call) {
    const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    const GUESS: &[u8] = b"\x83\x86\x84\0\x0dauthorization\x0aBasic YTpi";
    const DATA: u8 = 0;
    const HEADERS: u8 = 1;
    const END_HEADERS: u8 = 4;
    const UNKNOWN: u8 = 99;
    let dice = values.dice;
    let frame = |kind: u8, flags: u8, stream: u32, body: &[u8]| {
        [&(body.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), body].concat()
    };
    let calls: Vec<_> = (0..16).map(|at| frame(HEADERS, END_HEADERS, 2 * at + 1, GUESS)).collect();
    // A type, a stream and a length. The others are a priority, a reset, settings, a ping and a window's update.
    let others = [(2, 31, 5), (3, 29, 4), (4, 0, 6), (6, 0, 8), (8, 0, 4), (UNKNOWN, 0, 16 << 10)];
    let kinds = [(DATA, 31, dice.pick(&[0, 1, 1, 200])), dice.pick(&others), (UNKNOWN, 0, dice.pick(&[0, 16 << 10]))];
    let kinds = [&kinds[..], &[(DATA, dice.pick(&[1, 31]), dice.pick(&[1, 4096]))]].concat();
    let round: Vec<_> =
        kinds.iter().flat_map(|&(kind, stream, bytes)| frame(kind, 0, stream, &vec![1; bytes])).collect();
    let times = values.size((16 << 20) / round.len());
    let bytes = [PREFACE, &calls.concat(), &round.repeat(times)].concat();
    (format!("a stranger's HTTP/2 frames {kinds:?}, {times} times"), Call::Frames(bytes))
}

/// A schema and one batch.
fn data(values: &Values) -> (String, Vec<FlightData>) {
    let (rows, bytes, columns) = (values.size(250_000), values.value_bytes(), values.size(20_000));
    let long = StringArray::from(vec!["é".repeat(bytes / 2 + 7)]);
    let (title, arrays): (_, Vec<ArrayRef>) = match values.dice.below(7) {
        0 => {
            // Bytes are not checked for being UTF-8 here. The schema below calls them strings.
            let (value, buffer) = (long.value(0).as_bytes(), Buffer::from(long.value(0).as_bytes()));
            let views = vec![make_view(value, 0, 0); rows];
            ("overlapping views", vec![Arc::new(BinaryViewArray::new(views.into(), vec![buffer], None))])
        }
        1 => {
            let keys = Int32Array::from(vec![0; rows]);
            ("a dictionary", vec![Arc::new(DictionaryArray::new(keys, Arc::new(long)))])
        }
        2 => {
            let runs = RunArray::<Int32Type>::try_new(&vec![rows as i32 * 8000].into(), &long);
            ("one long run", vec![Arc::new(runs.expect("one end for one value"))])
        }
        3 => ("NULLs that take no bytes", vec![Arc::new(NullArray::new(rows * 8000))]),
        4 => {
            let column: ArrayRef = Arc::new(BooleanArray::from(vec![true; rows / columns + 1]));
            ("many columns", vec![column; columns])
        }
        5 => ("one long value", vec![Arc::new(long)]),
        _ => ("many booleans", vec![Arc::new(BooleanArray::from(vec![true; rows * 64]))]),
    };
    (format!("{title} (rows {rows}, bytes {bytes}, columns {columns})"), encode(arrays))
}

/// The columns are named as those of the table `wide`.
fn encode(arrays: Vec<ArrayRef>) -> Vec<FlightData> {
    let fields = |retype: fn(&DataType) -> DataType| {
        let field =
            |(at, array): (usize, &ArrayRef)| Field::new(format!("c{}", at + 1), retype(array.data_type()), true);
        Schema::new(arrays.iter().enumerate().map(field).collect::<Vec<_>>())
    };
    let declared = fields(|ty| if *ty == DataType::BinaryView { DataType::Utf8View } else { ty.clone() });
    let batch = RecordBatch::try_new(fields(DataType::clone).into(), arrays).expect("the schema was made for them");
    let (encoder, options) = (IpcDataGenerator::default(), IpcWriteOptions::default());
    let mut dictionaries = DictionaryTracker::new(false);
    let schema = encoder.schema_to_bytes_with_dictionary_tracker(&declared, &mut dictionaries, &options);
    let encoded = encoder.encode(&batch, &mut dictionaries, &options, &mut Default::default());
    let (dictionaries, rows_message) = encoded.expect("every array has an IPC form");
    [schema].into_iter().chain(dictionaries).chain([rows_message]).map(FlightData::from).collect()
}

impl Script {
    pub fn bytes(&self) -> usize {
        self.streams
            * match &*self.call {
                Call::Fetch(command) => command.value.len(),
                Call::Prepare(sql) => sql.len(),
                Call::Bind(data) | Call::Ingest(_, data) => data.iter().map(Message::encoded_len).sum(),
                Call::Handshake(bytes) | Call::Frames(bytes) => bytes.len(),
            }
    }

    /// Gives the gRPC codes of the calls that failed. An internal error of the node's is given as its SQLSTATE.
    pub async fn run(&self, address: SocketAddr, reads: bool) -> Result<client::Errors> {
        if let Call::Frames(bytes) = &*self.call {
            let mut socket = TcpStream::connect(address).await?;
            // The node may close the connection at any point.
            socket.write_all(bytes).await.ok();
            return std::future::pending().await;
        }
        let channel = Channel::from_shared(format!("http://{address}"))?.connect().await?;
        let client = FlightServiceClient::new(channel).max_decoding_message_size(usize::MAX);
        let outcomes = join_all((0..self.streams).map(|_| self.call.make(client.clone(), reads))).await;
        let named = |status: Status| match status.message().contains("XX000") {
            true => ("XX000".into(), format!("{:.150}", status.message())),
            false => (format!("{:?}", status.code()), format!("{:.150}", status.message())),
        };
        Ok(outcomes.into_iter().filter_map(Result::err).map(named).collect())
    }
}

impl Call {
    async fn make(&self, mut client: FlightServiceClient<Channel>, reads: bool) -> Result<(), Status> {
        match self {
            Self::Fetch(command) => {
                let info = client.get_flight_info(logged_in(descriptor(command))).await?.into_inner();
                let Some(ticket) = info.endpoint.first().and_then(|it| it.ticket.clone()) else { return Ok(()) };
                let mut rows = client.do_get(logged_in(ticket)).await?.into_inner();
                while reads && rows.message().await?.is_some() {}
                if reads { Ok(()) } else { std::future::pending().await }
            }
            Self::Prepare(sql) => loop {
                prepare(&mut client, sql).await?;
            },
            Self::Bind(data) => {
                let prepared_statement_handle = prepare(&mut client, "SELECT $1::text").await?;
                let data = addressed(data, &CommandPreparedStatementQuery { prepared_statement_handle }.as_any());
                client.do_put(logged_in(data)).await?.into_inner().message().await.map(drop)
            }
            Self::Ingest(table, data) => {
                let options = TableDefinitionOptions {
                    if_not_exist: TableNotExistOption::Create.into(),
                    if_exists: TableExistsOption::Append.into(),
                };
                let (table, table_definition_options) = (table.to_string(), Some(options));
                let ingest = CommandStatementIngest { table, table_definition_options, ..<_>::default() };
                let data = addressed(data, &ingest.as_any()).chain(stream::pending());
                client.do_put(logged_in(data)).await?.into_inner().message().await.map(drop)
            }
            Self::Handshake(payload) => {
                let request = HandshakeRequest { protocol_version: 0, payload: payload.clone().into() };
                client.handshake(logged_in(stream::iter([request]))).await.map(drop)
            }
            Self::Frames(_) => unreachable!("they are sent without a client"),
        }
    }
}

async fn prepare(client: &mut FlightServiceClient<Channel>, sql: &str) -> Result<bytes::Bytes, Status> {
    let request = ActionCreatePreparedStatementRequest { query: sql.into(), transaction_id: None };
    let action = Action::new("CreatePreparedStatement", request.as_any().encode_to_vec());
    let reply = client.do_action(logged_in(action)).await?.into_inner().message().await?.unwrap_or_default();
    let prepared =
        Any::decode(reply.body).ok().and_then(|any| any.unpack::<ActionCreatePreparedStatementResult>().ok());
    Ok(prepared.flatten().unwrap_or_default().prepared_statement_handle)
}

fn descriptor(command: &Any) -> FlightDescriptor {
    FlightDescriptor::new_cmd(command.encode_to_vec())
}

fn addressed(data: &[FlightData], command: &Any) -> stream::Iter<std::vec::IntoIter<FlightData>> {
    let mut data = data.to_vec();
    data[0].flight_descriptor = Some(descriptor(command));
    stream::iter(data)
}

fn logged_in<T>(message: T) -> Request<T> {
    let mut request = Request::new(message);
    request.metadata_mut().insert("authorization", client::BASIC_LOGIN.parse().expect("it is ASCII"));
    request
}
