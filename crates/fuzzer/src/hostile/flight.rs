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
    /// Sends the data into a new table, and never ends the stream.
    Ingest(Vec<FlightData>),
    Handshake(Vec<u8>),
}

pub fn script(values: &Values) -> (String, attack::Script) {
    let (dice, bytes) = (values.dice, values.message_bytes());
    let (title, call) = match dice.below(10) {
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
        5 => (format!("a handshake of {bytes} bytes"), Call::Handshake(vec![0; bytes])),
        _ => {
            let (title, data) = data(values);
            match dice.chance(50) {
                true => (format!("parameters of {title}"), Call::Bind(data)),
                false => (format!("an ingest of {title}"), Call::Ingest(data)),
            }
        }
    };
    let streams = dice.pick(&[1, 1, 20]);
    (format!("{title}, on {streams} streams"), attack::Script::Flight(Script { call: call.into(), streams }))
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
    let fields = |retype: fn(&DataType) -> DataType| {
        let field = |(at, array): (usize, &ArrayRef)| Field::new(format!("c{at}"), retype(array.data_type()), true);
        Schema::new(arrays.iter().enumerate().map(field).collect::<Vec<_>>())
    };
    let declared = fields(|ty| if *ty == DataType::BinaryView { DataType::Utf8View } else { ty.clone() });
    let batch = RecordBatch::try_new(fields(DataType::clone).into(), arrays).expect("the schema was made for them");
    let (encoder, options) = (IpcDataGenerator::default(), IpcWriteOptions::default());
    let mut dictionaries = DictionaryTracker::new(false);
    let schema = encoder.schema_to_bytes_with_dictionary_tracker(&declared, &mut dictionaries, &options);
    let encoded = encoder.encode(&batch, &mut dictionaries, &options, &mut Default::default());
    let (dictionaries, rows_message) = encoded.expect("every array has an IPC form");
    let data = [schema].into_iter().chain(dictionaries).chain([rows_message]).map(FlightData::from).collect();
    (format!("{title} (rows {rows}, bytes {bytes}, columns {columns})"), data)
}

impl Script {
    pub fn bytes(&self) -> usize {
        self.streams
            * match &*self.call {
                Call::Fetch(command) => command.value.len(),
                Call::Prepare(sql) => sql.len(),
                Call::Bind(data) | Call::Ingest(data) => data.iter().map(Message::encoded_len).sum(),
                Call::Handshake(payload) => payload.len(),
            }
    }

    /// Gives the gRPC codes of the calls that failed. An internal error of the node's is given as its SQLSTATE.
    pub async fn run(&self, address: SocketAddr, reads: bool) -> Result<client::Errors> {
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
            Self::Ingest(data) => {
                let options = TableDefinitionOptions {
                    if_not_exist: TableNotExistOption::Create.into(),
                    if_exists: TableExistsOption::Append.into(),
                };
                let (table, table_definition_options) = ("ingested".into(), Some(options));
                let ingest = CommandStatementIngest { table, table_definition_options, ..<_>::default() };
                let data = addressed(data, &ingest.as_any()).chain(stream::pending());
                client.do_put(logged_in(data)).await?.into_inner().message().await.map(drop)
            }
            Self::Handshake(payload) => {
                let request = HandshakeRequest { protocol_version: 0, payload: payload.clone().into() };
                client.handshake(logged_in(stream::iter([request]))).await.map(drop)
            }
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
