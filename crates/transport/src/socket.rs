//! The tasks on the I/O thread that move bytes between connections and their sockets.

use std::{
    cell::RefCell,
    io::{self, ErrorKind},
    net::SocketAddr,
    sync::{Arc, Weak},
};

use memory::TheNode;
use parking_lot::Mutex;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::{
    io::{AsyncReadExt, Interest},
    net::{TcpListener, TcpSocket, TcpStream},
    time::timeout,
};

use crate::{
    Lobby, Secret, WIRE,
    connection::{Connection, Output},
    frame::Hello,
    node::TransportNode,
    proof::Proven,
    tls::{RECORD_BYTES, Seal},
    version::OtherVersion,
    writer::Writer,
};

/// Every node of a large cluster may dial in the same millisecond, and a dropped attempt waits a second.
const LISTEN_BACKLOG: i32 = 4096;

/// Sockets that are being asked to prove who they are.
const MAX_GREETINGS: usize = 2048;
const GREETINGS_DESCRIPTORS_DIVISOR: usize = 4;

/// Data that the kernel may hold unsent for a socket. The rest waits with us, where control frames can pass it.
#[cfg(target_os = "linux")]
const KERNEL_UNSENT_BYTES: u32 = 32 << 10;

const READ_BYTES: usize = 128 << 10;

thread_local! {
    /// All sockets read into one buffer, so that an idle one has none.
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]);
    static CIPHER_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BYTES]);
}

pub fn listen(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(LISTEN_BACKLOG)?;
    Ok(socket.into())
}

pub async fn accept_all(listener: std::net::TcpListener, node: Weak<TransportNode>) -> io::Result<()> {
    let listener = TcpListener::from_std(listener)?;
    let mut lobby = Lobby::new(MAX_GREETINGS, GREETINGS_DESCRIPTORS_DIVISOR, timeouts::HANDSHAKE);
    loop {
        let ((stream, _, place), node) = (lobby.next(&listener).await, node.clone());
        memory::spawn(TheNode, async move {
            let Some((connection, proven)) = Box::pin(place.hold_for(greet(stream, node))).await.flatten() else {
                return;
            };
            let Err(error) = pump(proven, &connection, false).await;
            connection.break_off(error);
        });
    }
}

async fn greet(mut stream: TcpStream, node: Weak<TransportNode>) -> Option<(Arc<Connection>, Proven)> {
    tune(SockRef::from(&stream)).ok()?;
    let secret = node.upgrade()?.secret.clone();
    let (hello, proven) = match secret {
        Some(secret) => {
            secret.accept(stream).await.inspect_err(|error| tracing::debug!(%error, "a caller was refused")).ok()?
        }
        None => {
            let mut bytes = [0; Hello::BYTES];
            stream.read_exact(&mut bytes).await.ok()?;
            let hello = Hello::read(&bytes)?;
            // No tag vouches for it, and one damaged bit could make the dialer pass for another node.
            if hello.version == WIRE.oldest && stream.read_u32_le().await.ok()? != crc32fast::hash(&bytes) {
                return None;
            }
            (hello, Proven { stream, seal: None, unsent: Vec::new() })
        }
    };
    if hello.version != WIRE.oldest {
        OtherVersion(hello.version).refuse(proven).await.ok();
        return None;
    }
    Some((node.upgrade()?.admit(hello)?, proven))
}

pub async fn dial(address: SocketAddr, hello: Hello, connection: Arc<Connection>, secret: Option<Arc<Secret>>) {
    let dialing = async {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        // Or the port that the kernel picks for us could keep a node on this machine from listening on it.
        socket.set_reuseaddr(true)?;
        tune(SockRef::from(&socket))?;
        let stream = tokio::select! {
            biased;
            stream = timeout(timeouts::UNACKNOWLEDGED_LIMIT, socket.connect(address)) => stream??,
            // The kernel would go on trying, and all dials of the last seconds would get through together when a cut heals.
            () = connection.until_unwanted() => return Ok(()),
        };
        let proven = match secret {
            Some(secret) => Box::pin(while_wanted(&connection, secret.dial(stream, address, hello))).await?,
            None => {
                let mut unsent = Vec::new();
                hello.write(&mut unsent);
                unsent.extend(crc32fast::hash(&unsent).to_le_bytes());
                Proven { stream, seal: None, unsent }
            }
        };
        pump(proven, &connection, hello.to == crate::UNIDENTIFIED).await.map(drop::<std::convert::Infallible>)
    };
    let dialed: io::Result<()> = dialing.await;
    let Err(error) = dialed else { return connection.fail("nobody waits for it any longer") };
    if let Some(version) = error.get_ref().and_then(|error| error.downcast_ref::<OtherVersion>()) {
        version.log(address);
    }
    connection.break_off(error);
}

/// A peer that is silent in the handshake is given up like any other, by the connection's ticks. The clock only ends a
/// handshake that nobody waits for, and so it blames nobody.
async fn while_wanted(
    connection: &Connection,
    handshake: impl Future<Output = io::Result<Proven>>,
) -> io::Result<Proven> {
    tokio::select! {
        biased;
        proven = handshake => proven,
        _ = timeout(timeouts::UNACKNOWLEDGED_LIMIT, connection.until_unwanted()) => Err(io::Error::other("it has not proven who it is")),
    }
}

fn tune(socket: SockRef) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    #[cfg(target_os = "linux")]
    {
        socket.set_tcp_user_timeout(Some(timeouts::UNACKNOWLEDGED_LIMIT))?;
        // These two only save bytes and time, so a kernel without them will do. With acknowledgments held back, the
        // last packet of TCP's own handshake carries our first frames.
        let _ = socket.set_tcp_notsent_lowat(KERNEL_UNSENT_BYTES);
        let _ = socket.set_tcp_quickack(false);
    }
    Ok(())
}

/// Reads and writes until the connection ends. A `single_use` one ends once its only channel is dropped.
async fn pump(
    Proven { stream, seal, unsent }: Proven,
    connection: &Arc<Connection>,
    single_use: bool,
) -> io::Result<std::convert::Infallible> {
    let writer = Writer::new(stream, seal, unsent, connection.clone())?;
    let Writer { stream, seal, .. } = &*writer;
    connection.state.lock().carrier = Some(Arc::<TcpStream>::downgrade(stream));
    // A single-use connection must know when its last bytes are out, so only this task writes to it.
    if !single_use {
        connection.state.lock().writer = Arc::downgrade(&writer);
    }
    let mut partial_frame = Vec::new();
    if let Some(seal) = seal {
        // The first frames may have been read with the end of the handshake.
        take_in(connection, &mut partial_frame, |room| seal.lock().decrypt(&[], room))?;
    }
    while connection.state.lock().failure.is_none() {
        let writing = writer.has_work();
        if single_use && !writing && connection.is_unused() {
            break;
        }
        let interest = if writing { Interest::READABLE | Interest::WRITABLE } else { Interest::READABLE };
        tokio::select! {
            ready = stream.ready(interest) => {
                let ready = ready?;
                if ready.is_readable() {
                    take_in(connection, &mut partial_frame, |room| read(stream, seal.as_ref(), room))?;
                }
                if writing && ready.is_writable() {
                    writer.write()?;
                }
            }
            () = connection.changed.notified() => {}
        }
        // A socket that is always ready must not keep the thread from the others, even if nothing can be written to it.
        tokio::task::coop::consume_budget().await;
    }
    Err(io::Error::other("the connection is closed"))
}

/// Hands the connection what `read` brings, behind the start of a frame that was left over.
fn take_in(
    connection: &Arc<Connection>,
    partial: &mut Vec<u8>,
    read: impl FnOnce(&mut [u8]) -> io::Result<usize>,
) -> io::Result<()> {
    READ_BUFFER.with_borrow_mut(|buffer| {
        let count = read(&mut buffer[partial.len()..])?;
        if count > 0 {
            buffer[..partial.len()].copy_from_slice(partial);
            let input = &buffer[..partial.len() + count];
            let explain = |violation| {
                OtherVersion::in_refusal(input).map_or_else(|| io::Error::other(violation), io::Error::other)
            };
            *partial = connection.receive(input).map_err(explain)?.to_vec();
        }
        Ok(())
    })
}

/// Zero means that there is nothing yet.
fn read(stream: &TcpStream, seal: Option<&Mutex<Seal>>, room: &mut [u8]) -> io::Result<usize> {
    let Some(seal) = seal else { return read_socket(stream, room) };
    CIPHER_BUFFER.with_borrow_mut(|cipher| {
        let count = read_socket(stream, &mut cipher[..room.len() - RECORD_BYTES])?;
        seal.lock().decrypt(&cipher[..count], room)
    })
}

/// A read that leaves room has emptied the socket. Telling tokio so saves the second read that would find nothing.
fn read_socket(stream: &TcpStream, room: &mut [u8]) -> io::Result<usize> {
    let mut count = 0;
    unless_blocked(stream.try_io(Interest::READABLE, || {
        count = io::Read::read(&mut &*SockRef::from(stream), room)?;
        match count {
            0 => Err(io::Error::other("it closed the connection")),
            _ if count < room.len() => Err(ErrorKind::WouldBlock.into()),
            _ => Ok(count),
        }
    }))?;
    Ok(count)
}

pub fn unless_blocked(result: io::Result<usize>) -> io::Result<Option<usize>> {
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
