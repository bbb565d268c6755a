//! Writing to a socket. The I/O thread does it, unless the thread that queued the frames offers to.
//!
//! Waking the I/O thread costs about as much as the write itself (journal 1360).

use std::{
    cell::{Cell, RefCell},
    future::poll_fn,
    io,
    pin::pin,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use tokio::net::TcpStream;

use crate::{
    connection::{Connection, Output},
    socket::unless_blocked,
    tls::Seal,
};

/// One poll writes to this many sockets itself, which covers a node's parent and children in a tree.
const MOST_OWN_WRITES: usize = 40;

thread_local! {
    /// Within `writing_here`: the connections for which this poll has queued frames.
    static QUEUED: RefCell<Option<Vec<Weak<Writer>>>> = const { RefCell::new(None) };
    static MAY_WRITE: Cell<bool> = const { Cell::new(true) };
}

/// After each poll of `work`, the polling thread writes what that poll has queued, with one write for each socket.
/// So the polls must be short.
pub async fn writing_here<T>(work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    poll_fn(|context| {
        let is_outermost = MAY_WRITE.get() && QUEUED.with_borrow(Option::is_none);
        let _flush = is_outermost.then(|| {
            QUEUED.set(Some(Vec::new()));
            FlushOnDrop
        });
        work.as_mut().poll(context)
    })
    .await
}

/// For a thread of low priority. If it lost its core in the middle of a write, all frames for that peer would wait for it.
pub fn never_write_on_this_thread() {
    MAY_WRITE.set(false);
}

struct FlushOnDrop;

impl Drop for FlushOnDrop {
    fn drop(&mut self) {
        QUEUED.take().iter().flatten().filter_map(Weak::upgrade).for_each(|writer| writer.write_or_hand_over());
    }
}

/// Says whether this thread will write to that socket when its poll ends.
pub(crate) fn promise_write(writer: &Weak<Writer>) -> bool {
    let promise = |queued: &RefCell<Option<Vec<_>>>| match &mut *queued.borrow_mut() {
        Some(queued) if queued.iter().any(|known| writer.ptr_eq(known)) => true,
        Some(queued) if queued.len() < MOST_OWN_WRITES && writer.strong_count() > 0 => {
            queued.push(writer.clone());
            true
        }
        _ => false,
    };
    QUEUED.try_with(promise).unwrap_or(false)
}

pub(crate) struct Writer {
    pub stream: Arc<TcpStream>,
    /// The socket's reader uses it too.
    pub seal: Option<Mutex<Seal>>,
    connection: Arc<Connection>,
    /// Nobody waits for this lock. Whoever holds it looks for more frames after letting go.
    unwritten: Mutex<Unwritten>,
}

#[derive(Default)]
struct Unwritten {
    /// Encrypted bytes stay here until they are written, so they count as unsent like any others.
    output: Output,
    written_bytes: usize,
    /// Kept for the I/O thread, which ends the connection.
    error: Option<io::Error>,
}

impl Writer {
    /// `unsent` is the end of the handshake, which goes in front of the first frames.
    pub fn new(
        stream: TcpStream,
        seal: Option<Seal>,
        unsent: Vec<u8>,
        connection: Arc<Connection>,
    ) -> io::Result<Arc<Self>> {
        let writer =
            Self { stream: stream.into(), seal: seal.map(Mutex::new), connection, unwritten: Mutex::default() };
        let mut unwritten = writer.unwritten.lock();
        unwritten.output.bytes = unsent;
        writer.fill(&mut unwritten.output)?;
        drop(unwritten);
        Ok(Arc::new(writer))
    }

    /// Whether something is to be written that no other thread has taken on.
    pub fn has_work(&self) -> bool {
        let has_rest = self.unwritten.try_lock().map(|it| !it.output.bytes.is_empty() || it.error.is_some());
        has_rest.is_some_and(|has_rest| has_rest || self.connection.state.lock().has_output())
    }

    /// One write, for the I/O thread.
    pub fn write(&self) -> io::Result<()> {
        self.unwritten.try_lock().map_or(Ok(()), |mut unwritten| self.write_some(&mut unwritten))
    }

    /// One write, for any other thread. What is left goes to the I/O thread.
    fn write_or_hand_over(&self) {
        let has_written_all = self.unwritten.try_lock().is_some_and(|mut unwritten| {
            unwritten.error = self.write_some(&mut unwritten).err();
            unwritten.error.is_none() && unwritten.output.bytes.is_empty()
        });
        if !has_written_all || self.connection.state.lock().has_output() {
            self.connection.changed.notify_one();
        }
    }

    fn write_some(&self, unwritten: &mut Unwritten) -> io::Result<()> {
        unwritten.error.take().map_or(Ok(()), Err)?;
        if unwritten.output.bytes.is_empty() {
            self.fill(&mut unwritten.output)?;
        }
        let rest = &unwritten.output.bytes[unwritten.written_bytes..];
        if !rest.is_empty() {
            unwritten.written_bytes += unless_blocked(self.stream.try_write(rest))?.unwrap_or(0);
        }
        if unwritten.written_bytes == unwritten.output.bytes.len() {
            *unwritten = Unwritten::default();
        }
        Ok(())
    }

    fn fill(&self, output: &mut Output) -> io::Result<()> {
        self.connection.fill(output);
        match &self.seal {
            Some(seal) if !output.bytes.is_empty() => seal.lock().encrypt(&mut output.bytes),
            _ => Ok(()),
        }
    }
}
