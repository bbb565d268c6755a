//! The tasks on the I/O thread that move bytes between connections and their sockets.

use std::{
    cell::RefCell,
    io::{self, ErrorKind},
    net::SocketAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use socket2::{Domain, SockRef, Socket, Type};
use tokio::{
    io::{AsyncReadExt, Interest},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::Semaphore,
    time::{sleep, timeout},
};

use crate::{
    connection::{Connection, Output},
    frame::Hello,
    node::Node,
};

/// Every node of a large cluster may dial in the same millisecond, and a dropped attempt waits a second.
const LISTEN_BACKLOG: i32 = 4096;

/// Sockets that have not yet said who they are. Strangers cannot take more of our files than this.
const MAX_GREETINGS: usize = 2048;

/// Long, because a dialer that is merely stalled is better waited for than hung up on.
const HELLO_TIMEOUT: Duration = Duration::from_secs(10);

/// After an error such as running out of files, accepting again at once would spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Data that the kernel may hold unsent for a socket. The rest waits with us, where control frames can pass it.
#[cfg(target_os = "linux")]
const KERNEL_UNSENT_BYTES: u32 = 32 << 10;

/// The kernel ends a connection whose bytes go unacknowledged for this long. That finds a cut that only posts
/// cross, without a single ping. It is long because a crowded link, too, leaves bytes unacknowledged for seconds.
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(15);

const READ_BYTES: usize = 128 << 10;

thread_local! {
    /// All sockets read into one buffer, so that an idle one has none.
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]);
}

pub fn listen(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(socket.into())
}

pub async fn accept_all(listener: std::net::TcpListener, node: Weak<Node>) -> io::Result<()> {
    let listener = TcpListener::from_std(listener)?;
    let greetings = Arc::new(Semaphore::new(MAX_GREETINGS));
    while let Ok(greeting) = greetings.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((mut stream, _)) => {
                let node = node.clone();
                tokio::spawn(async move {
                    let Some(connection) = greet(&mut stream, node).await else { return };
                    drop(greeting);
                    let Err(error) = pump(&stream, &connection, Output::default(), false).await;
                    connection.break_off(error);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_PAUSE).await;
            }
        }
    }
    Ok(())
}

async fn greet(stream: &mut TcpStream, node: Weak<Node>) -> Option<Arc<Connection>> {
    tune(SockRef::from(&*stream)).ok()?;
    let mut hello = [0; Hello::BYTES];
    timeout(HELLO_TIMEOUT, stream.read_exact(&mut hello)).await.ok()?.ok()?;
    node.upgrade()?.admit(Hello::read(&hello)?)
}

pub async fn dial(address: SocketAddr, hello: Hello, connection: Arc<Connection>) {
    let dialing = async {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        // Or the port that the kernel picks for us could keep a node on this machine from listening on it.
        socket.set_reuseaddr(true)?;
        tune(SockRef::from(&socket))?;
        let stream = timeout(UNACKNOWLEDGED_TIMEOUT, socket.connect(address)).await??;
        let mut output = Output::default();
        hello.write(&mut output.bytes);
        pump(&stream, &connection, output, hello.to == crate::UNIDENTIFIED).await
    };
    let Err(error) = dialing.await;
    connection.break_off(error);
}

fn tune(socket: SockRef) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    #[cfg(target_os = "linux")]
    {
        socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
        // These two only save bytes and time, so a kernel without them will do. With acknowledgments held back, the
        // last packet of TCP's own handshake carries our first frames.
        let _ = socket.set_tcp_notsent_lowat(KERNEL_UNSENT_BYTES);
        let _ = socket.set_tcp_quickack(false);
    }
    Ok(())
}

/// Reads and writes until the connection ends. A `single_use` one ends once its only channel is dropped.
async fn pump(
    stream: &TcpStream,
    connection: &Arc<Connection>,
    mut output: Output,
    single_use: bool,
) -> io::Result<std::convert::Infallible> {
    let mut partial_frame = Vec::new();
    let mut written = 0;
    let mut alive = connection.fill(&mut output);
    while alive {
        let writing = !output.bytes.is_empty();
        if single_use && !writing && connection.is_unused() {
            break;
        }
        let interest = if writing { Interest::READABLE | Interest::WRITABLE } else { Interest::READABLE };
        tokio::select! {
            ready = stream.ready(interest) => {
                let ready = ready?;
                if ready.is_readable() {
                    READ_BUFFER.with_borrow_mut(|buffer| read(stream, connection, buffer, &mut partial_frame))?;
                }
                if writing && ready.is_writable() {
                    written += unless_blocked(stream.try_write(&output.bytes[written..]))?.unwrap_or(0);
                }
            }
            () = connection.changed.notified() => {}
        }
        if written == output.bytes.len() {
            (output, written) = (Output::default(), 0);
            // A socket that is always ready must not keep the thread from the others.
            tokio::task::coop::consume_budget().await;
            alive = connection.fill(&mut output);
        } else {
            alive = connection.state.lock().failure.is_none();
        }
    }
    Err(io::Error::other("the connection is closed"))
}

fn read(stream: &TcpStream, connection: &Arc<Connection>, buffer: &mut [u8], partial: &mut Vec<u8>) -> io::Result<()> {
    match unless_blocked(stream.try_read(&mut buffer[partial.len()..]))? {
        None => {}
        Some(0) => return Err(io::Error::other("it closed the connection")),
        Some(count) => {
            buffer[..partial.len()].copy_from_slice(partial);
            *partial = connection.receive(&buffer[..partial.len() + count]).map_err(io::Error::other)?.to_vec();
        }
    }
    Ok(())
}

fn unless_blocked(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => Ok(None),
        other => other.map(Some),
    }
}

/// One direction of a node's connection to itself, which needs no socket.
pub async fn short_circuit(from: Arc<Connection>, to: Arc<Connection>) {
    loop {
        let mut output = Output::default();
        if !from.fill(&mut output) {
            return to.fail("the connection is closed");
        }
        if output.bytes.is_empty() {
            from.changed.notified().await;
        } else if let Err(violation) = to.receive(&output.bytes) {
            from.fail(violation);
        }
        tokio::task::coop::consume_budget().await;
    }
}
