//! One HTTP/2 connection, and a task for each of its calls.

use std::{future::poll_fn, net::IpAddr, sync::Arc, time::Duration};

use bytes::Bytes;
use h2::{Ping, PingPong, server::SendResponse};
use http::{HeaderValue, Request, header::USER_AGENT};
use memory::{Tasks, TheNode};
use model::{Result, Right};
use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    sync::Semaphore,
};
use transport::Place;

use crate::{
    FlightFrontend, answer,
    clients::{self, Attached, Caller},
    epochs,
    grpc::{Incoming, Outgoing, lost, timeout_of},
    intake::{Intake, WINDOW_BYTES},
    resets::{Reset, Resets},
    service::{self, Call},
    status,
};

/// Drivers make one call at a time, beside the answers that they are still reading.
const CALLS_PER_CONNECTION: usize = 16;

/// A call beyond these waits in its client, where nothing would end its wait. So a few may come in and wait here.
const STREAMS_PER_CONNECTION: usize = CALLS_PER_CONNECTION + 4;

/// A call that the client resets no longer counts for HTTP/2, but its task has yet to notice.
const TASKS_PER_CONNECTION: usize = 2 * STREAMS_PER_CONNECTION;

const HEADERS_BYTES: u32 = 4 << 10;

/// A client whose machine has died would otherwise keep its place and its transaction for ever.
const PROBE_AFTER: Duration = Duration::from_secs(60);

/// The start of the ADBC driver's `user-agent`.
const ADBC: &[u8] = b"ADBC Flight SQL Driver";

/// Flight SQL has no header for it, but drivers send these when their URL or their options name a database.
const DATABASE_HEADERS: [&str; 2] = ["database", "catalog"];

/// Marks a call that came through no proxy which ends HTTP/2 itself.
#[derive(Clone)]
struct Direct;

/// The first byte of a TLS connection.
const TLS_HANDSHAKE: u8 = 22;

/// `place` is the connection's until somebody logs in on it.
pub async fn serve(frontend: Arc<FlightFrontend>, socket: TcpStream, from: IpAddr, place: Place) -> Result<()> {
    // Dropping it undoes the sessions' transactions.
    let attached = Arc::new(Attached::new(from));
    let engine = frontend.engine.clone();
    let welcome = async {
        place.hold_for(attached.logged_in.notified()).await?;
        loop {
            engine.until_void(&attached.login()?).await;
            attached.login()?.require(engine.authenticator(), Right::None).ok()?;
        }
    };
    tokio::select! {
        None::<()> = welcome => Err(lost("nobody is logged in")),
        ended = secure(frontend, socket, &attached) => ended,
    }
}

async fn secure(frontend: Arc<FlightFrontend>, socket: TcpStream, attached: &Arc<Attached>) -> Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_AFTER))?;
    let Some(tls) = frontend.tls.clone() else { return converse(frontend, socket, attached).await };
    let mut first = [0];
    socket.peek(&mut first).await?;
    if first != [TLS_HANDSHAKE] && socket.peer_addr()?.ip().to_canonical().is_loopback() {
        return converse(frontend, socket, attached).await;
    }
    let socket = Box::pin(tls.accept(socket)).await?;
    Box::pin(converse(frontend, socket, attached)).await
}

async fn converse(
    frontend: Arc<FlightFrontend>,
    socket: impl AsyncRead + AsyncWrite + Unpin,
    attached: &Arc<Attached>,
) -> Result<()> {
    let (reader, writer) = tokio::io::split(socket);
    let resets = Arc::new(parking_lot::Mutex::new(Resets::new()));
    let (mut intake, reader) = Intake::new(reader, resets.clone());
    let handshake = h2::server::Builder::new()
        .initial_window_size(WINDOW_BYTES as u32)
        // Calls that wait must not use it up: they may be waiting for one that is in the middle of a message.
        .initial_connection_window_size((TASKS_PER_CONNECTION * WINDOW_BYTES) as u32)
        .max_concurrent_streams(STREAMS_PER_CONNECTION as u32)
        .max_send_buffer_size(WINDOW_BYTES)
        .max_header_list_size(HEADERS_BYTES)
        // An honest client may send many small frames, and with the intake none of them waits in `h2`.
        .data_frame_budget(usize::MAX)
        .handshake(tokio::io::join(reader, writer));
    let mut connection = handshake.await.map_err(lost)?;
    let (mut calls, places) = (Tasks::default(), Arc::new(Semaphore::new(CALLS_PER_CONNECTION)));
    let pings = Arc::new(tokio::sync::Mutex::new(connection.ping_pong()));
    loop {
        tokio::select! {
            accepted = poll_fn(|context| intake.poll(attached.memory(), || connection.poll_accept(context))) => {
                let Some((request, mut response)) = accepted.transpose().map_err(lost)? else { return Ok(()) };
                if calls.len() < TASKS_PER_CONNECTION {
                    let mut request = request.map(|stream| Incoming::new(intake.add(stream)));
                    if resets.lock().is_direct() {
                        request.extensions_mut().insert(Direct);
                    }
                    let (places, pings) = (places.clone(), pings.clone());
                    let reset = resets.lock().watch(response.stream_id().as_u32());
                    calls.spawn(TheNode, call(frontend.clone(), attached.clone(), places, pings, request, response, reset));
                } else {
                    response.send_reset(h2::Reason::REFUSED_STREAM);
                }
                while calls.try_join_next().is_some() {}
            }
            Some(_) = calls.join_next() => {}
        }
    }
}

async fn call(
    frontend: Arc<FlightFrontend>,
    attached: Arc<Attached>,
    places: Arc<Semaphore>,
    pings: Arc<tokio::sync::Mutex<Option<PingPong>>>,
    request: Request<Incoming>,
    mut response: SendResponse<Bytes>,
    reset: Reset,
) {
    let ((head, mut incoming), arrived) = (request.into_parts(), tokio::time::Instant::now());
    let (mut token, mut login, mut busy, mut follows_commit) = (None, None, None, false);
    let method = service::method(head.uri.path());
    let is_adbc = head.headers.get(USER_AGENT).is_some_and(|agent| agent.as_bytes().starts_with(ADBC));
    let origin = attached.origin(head.extensions.get::<Direct>().is_some());
    let (credentials, epoch) = epochs::credentials(&head.headers);
    // An action that is not served may have been the one that begins a transaction.
    let note_unserved = || {
        if let Some(client) = attached.client_of(credentials.as_ref()).filter(|_| method == "DoAction") {
            client.state.lock().doubt_ending();
        }
    };
    let work = async {
        let found = frontend.clients.find(&frontend, &attached, credentials.as_ref(), method == "Handshake");
        let found = found.await;
        follows_commit = method == "DoGet" && answer::follows_commit(&mut incoming).await;
        let is_gone = found.as_ref().is_err_and(|error| error.message == clients::gone().message);
        if is_gone && method == "DoAction" && service::may_follow_commit(&mut incoming).await {
            return Err(status::commit_forgotten(&clients::gone()));
        }
        let Caller { client, token: offered } = found?;
        busy = Some(client.busy());
        for name in DATABASE_HEADERS.iter().flat_map(|&header| head.headers.get_all(header)).filter(|it| !it.is_empty())
        {
            session::check_database(&String::from_utf8_lossy(name.as_bytes()), &client.user)?;
        }
        token = offered.as_ref().and_then(|token| HeaderValue::try_from(format!("Bearer {token}")).ok());
        let timeout = timeout_of(&head.headers);
        // A driver's commit is two actions: it ends one transaction, and begins the next.
        let place = frontend.limits.for_call(&client.user, places).await.inspect_err(|_| {
            follows_commit |= method == "DoAction" && client.state.lock().has_just_committed();
            note_unserved();
        })?;
        let (threads, engine, frontend, method) =
            (&frontend.session_threads, &frontend.engine, frontend.clone(), head.uri.clone());
        let reset = reset.clone();
        let reply = threads.run(engine, login.insert(client.login.clone()).clone(), |canceller| async move {
            let call = Call {
                frontend: &frontend,
                client: &client,
                canceller: &canceller,
                arrived,
                timeout,
                is_adbc,
                epoch,
                origin,
                reset: &reset,
                offered_token: offered.as_deref(),
            };
            // Boxed, so that a call that waits for its place holds no room for a running statement.
            Ok((Box::pin(service::reply(call, method.path(), &mut incoming)).await?, place))
        });
        reply.await
    };
    let outcome = tokio::select! {
        biased;
        _ = poll_fn(|context| response.poll_reset(context)) => return note_unserved(),
        outcome = work => outcome,
    };
    let (outcome, place) = outcome.map_or_else(|error| (Err(error), None), |(reply, place)| (Ok(reply), Some(place)));
    let token = token.filter(|_| outcome.is_ok());
    let Ok(mut outgoing) = Outgoing::start(response, token.as_ref(), place, frontend.limits.account.clone()) else {
        return;
    };
    let has_rows = outcome.as_ref().is_ok_and(service::Reply::has_rows);
    let (threads, engine) = (frontend.session_threads.clone(), frontend.engine.clone());
    let user = login.as_ref().map(|login| login.name().to_owned()).unwrap_or_default();
    let new_epoch = outcome.as_ref().ok().and_then(|reply| reply.epoch);
    let renewed = new_epoch.and_then(|epoch| epochs::with_epoch(token.as_ref().or(credentials.as_ref())?, epoch));
    let send = async move {
        let sent = match outcome {
            Ok(reply) => reply.send(&mut outgoing, &frontend, &user).await,
            Err(error) => Err(error),
        };
        let sent = sent.map_err(|error| frontend.engine.with_node_names(&error));
        outgoing
            .finish(sent.map_err(|error| if follows_commit { status::after_commit(&error) } else { error }), renewed);
        Ok(())
    };
    // After a panic the call has no trailers, which the client takes for an error.
    match login.filter(|_| has_rows) {
        Some(login) => threads.run(&engine, login, |_| send).await.ok(),
        None => send.await.ok(),
    };
    drop(busy);
    // The driver may drop its new token. Pings then show that it had the reply in time, unless a proxy answers them.
    let told = new_epoch.filter(|_| is_adbc && origin.is_direct);
    if let Some((epoch, client)) = told.zip(attached.client_of(credentials.as_ref())) {
        let is_in_time =
            || !reset.has_come() && timeout_of(&head.headers).is_none_or(|timeout| arrived.elapsed() < timeout / 2);
        let mut pings = pings.lock().await;
        // Quick commits must not pile up here.
        let is_unheard = client.state.lock().epochs.is_unheard(epoch);
        if is_unheard && has_read_all(&mut pings).await && is_in_time() {
            let epochs = &mut client.state.lock().epochs;
            if epochs.is_unheard(epoch) {
                epochs.note_heard();
            }
        }
    }
}

/// Waits until the client has read the short replies that were sent so far. A ping may overtake what is still queued, so
/// it takes two.
async fn has_read_all(pings: &mut Option<PingPong>) -> bool {
    let Some(pings) = pings else { return false };
    pings.ping(Ping::opaque()).await.is_ok() && pings.ping(Ping::opaque()).await.is_ok()
}
