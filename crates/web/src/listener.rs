//! Connections, within limits that no client can stretch.

use std::{collections::VecDeque, convert::Infallible, net::IpAddr, sync::Arc, time::Duration};

use axum::Router;
use hyper::{
    Request,
    body::Incoming,
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use memory::TheNode;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::oneshot,
    task::JoinHandle,
    time::{sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, rustls::ServerConfig};

/// One more ends the oldest of the address that has most, so connections that merely sit there cannot keep a health check out.
const CONNECTIONS: usize = 64;

/// And at most this part of the process's descriptors.
const CONNECTIONS_DESCRIPTORS_DIVISOR: usize = 32;

/// For a request's line and headers. No request has a body, and none is ever read.
const HEAD_BYTES: usize = 16 << 10;

/// A client that sends more counts as gone, since the end of its stream could hide behind that.
const MOST_SENT_BYTES: usize = 2 * HEAD_BYTES;

/// A client that counts as gone is still given an answer that is ready this soon, such as a refusal.
const LAST_WORD: Duration = Duration::from_millis(100);

/// How long a connection may be idle, or take over its request.
const HEAD_WAIT: Duration = Duration::from_secs(10);

/// A connection carries one request, and ends after this long whatever it is doing.
const CONNECTION_LIFE: Duration = Duration::from_secs(30);

/// The first byte of every TLS connection.
const TLS_HANDSHAKE: u8 = 0x16;

pub async fn accept_all(listener: TcpListener, tls: Option<Arc<ServerConfig>>, routes: Router) -> Infallible {
    let mut open = VecDeque::new();
    let most = CONNECTIONS.min(transport::share_of_descriptors(CONNECTIONS_DESCRIPTORS_DIVISOR));
    loop {
        let (socket, from) = transport::accept(&listener).await;
        make_room(&mut open, most).await;
        let (stay, evicted) = oneshot::channel();
        let served = timeout(CONNECTION_LIFE, greet(socket, from, tls.clone(), routes.clone()));
        let task = memory::spawn(TheNode, async {
            // A connection that is evicted before it has run still gets one turn, which is enough for a health check.
            tokio::select! {
                biased;
                _ = served => {}
                _ = evicted => {}
            }
        });
        open.push_back(Connection { host: transport::host_of(from), stay, task });
    }
}

struct Connection {
    host: IpAddr,
    /// Dropping it ends the task.
    stay: oneshot::Sender<Infallible>,
    task: JoinHandle<()>,
}

async fn make_room(open: &mut VecDeque<Connection>, most: usize) {
    open.retain(|connection| !connection.task.is_finished());
    let crowd = |at: &usize| open.iter().filter(|other| other.host == open[*at].host).count();
    if open.len() == most
        && let Some(oldest) = (0..most).rev().max_by_key(crowd).and_then(|at| open.remove(at))
    {
        drop(oldest.stay);
        let _ = oldest.task.await;
    }
}

/// With a certificate, only this machine may do without TLS.
async fn greet(socket: TcpStream, from: IpAddr, tls: Option<Arc<ServerConfig>>, routes: Router) -> Option<()> {
    let Some(tls) = tls else { return answer(socket, from, routes).await };
    let mut first = [0];
    timeout(HEAD_WAIT, socket.peek(&mut first)).await.ok()?.ok()?;
    if first == [TLS_HANDSHAKE] {
        answer(timeout(HEAD_WAIT, TlsAcceptor::from(tls).accept(socket)).await.ok()?.ok()?, from, routes).await
    } else if from.to_canonical().is_loopback() {
        answer(socket, from, routes).await
    } else {
        answer(socket, from, routes.layer(axum::Extension(crate::routes::LacksTls))).await
    }
}

async fn answer(socket: impl AsyncRead + AsyncWrite + Unpin, from: IpAddr, routes: Router) -> Option<()> {
    let mut http = http1::Builder::new();
    http.keep_alive(false).max_buf_size(HEAD_BYTES).timer(TokioTimer::new()).header_read_timeout(HEAD_WAIT);
    let routes = TowerToHyperService::new(routes);
    let with_address = service_fn(|mut request: Request<Incoming>| {
        request.extensions_mut().insert(from);
        routes.call(request)
    });
    // hyper stops reading once it has a request, and would not see the end of a stream that has more before it.
    let ((mut reader, writer), (head, mut for_head)) = (tokio::io::split(socket), tokio::io::duplex(MOST_SENT_BYTES));
    let until_gone = async {
        tokio::io::copy(&mut (&mut reader).take(MOST_SENT_BYTES as u64), &mut for_head).await.ok();
        sleep(LAST_WORD).await;
    };
    // The copy goes first, so that a request which has arrived is read and answered in one turn.
    tokio::select! {
        biased;
        () = until_gone => None,
        served = http.serve_connection(TokioIo::new(tokio::io::join(head, writer)), with_address) => served.ok(),
    }
}
