//! Keeps what a client sends from piling up inside `h2`.
//!
//! The window bounds the bytes of a call's DATA frames. But `h2` queues each as a slice of a read buffer, so a frame of one
//! byte can keep 16 KiB alive. So `h2` may read only a little at a time, and after each read the frames are copied out,
//! whatever their calls are waiting for.
//!
//! Each call has a window of its own. The limit on connections allows for one, and the rest is counted as it arrives.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker, ready},
};

use bytes::Bytes;
use h2::RecvStream;
use model::{Error, Result};
use parking_lot::Mutex;
use session::{ClientMemory, Held};
use tokio::io::{AsyncRead, ReadBuf};

use crate::{grpc::lost, resets::Resets};

/// What a client may send ahead of our reading, on each call. We queue as much for each call.
pub const WINDOW_BYTES: usize = 128 << 10;

/// What `h2` reads between two copyings. It keeps the room that it once needed for so many bytes of tiny frames.
const STEP_BYTES: usize = 8 << 10;

/// All that is read of a connection before somebody logs in on it. A call may send its window's worth along with its password.
const OPENING_BYTES: usize = 192 << 10;

pub struct Intake {
    /// What the socket may still give. At none it waits, and nothing but `poll` makes it go on.
    allowance: Arc<AtomicUsize>,
    allowed_bytes: usize,
    bodies: Vec<Weak<Mutex<Body>>>,
    /// For what the bodies hold beyond one window.
    held: Option<Held>,
}

/// The reading half of a connection.
pub struct Rationed<R> {
    socket: R,
    resets: Arc<Mutex<Resets>>,
    allowance: Arc<AtomicUsize>,
}

/// What has arrived for one call, and has not been taken. It is within the window, which opens only as it is taken.
pub struct Body {
    stream: RecvStream,
    bytes: Vec<u8>,
    end: Option<Result<()>>,
    reader: Option<Waker>,
}

impl Intake {
    pub fn new<R>(socket: R, resets: Arc<Mutex<Resets>>) -> (Self, Rationed<R>) {
        let allowance = Arc::new(AtomicUsize::new(STEP_BYTES));
        let intake = Self { allowance: allowance.clone(), allowed_bytes: STEP_BYTES, bodies: Vec::new(), held: None };
        (intake, Rationed { socket, resets, allowance })
    }

    pub fn add(&mut self, stream: RecvStream) -> Arc<Mutex<Body>> {
        let body = Arc::new(Mutex::new(Body { stream, bytes: Vec::new(), end: None, reader: None }));
        self.bodies.push(Arc::downgrade(&body));
        body
    }

    /// Polls the connection, through `accept`, for as long as there is more to read. It has `memory` once somebody has logged in.
    pub fn poll<T>(&mut self, memory: Option<&ClientMemory>, mut accept: impl FnMut() -> Poll<T>) -> Poll<T> {
        loop {
            let accepted = accept();
            self.bodies.retain(|body| body.upgrade().map(|body| body.lock().copy_frames()).is_some());
            if let Some(memory) = memory {
                self.count_bodies(memory);
            }
            let may_go_on = memory.is_some() || self.allowed_bytes < OPENING_BYTES;
            if accepted.is_ready() || self.allowance.load(Relaxed) > 0 || !may_go_on {
                return accepted;
            }
            self.allowance.store(STEP_BYTES, Relaxed);
            self.allowed_bytes = self.allowed_bytes.saturating_add(STEP_BYTES);
        }
    }

    /// Without room, the calls that hold most fail. To stop reading would stop the calls that they are waiting for too.
    fn count_bodies(&mut self, memory: &ClientMemory) {
        let held = self.held.get_or_insert_with(|| memory.nothing());
        let bodies = || self.bodies.iter().filter_map(Weak::upgrade);
        let size = |body: &Arc<Mutex<Body>>| body.lock().bytes.capacity();
        loop {
            let bytes = bodies().map(|body| size(&body)).sum::<usize>().saturating_sub(WINDOW_BYTES);
            if bytes == held.bytes() {
                return;
            }
            if let Err(error) = held.resize(bytes, "what the waiting calls of this connection have sent")
                && let Some(largest) = bodies().max_by_key(size)
            {
                largest.lock().fail(error);
            }
        }
    }
}

impl Body {
    fn copy_frames(&mut self) {
        while let Poll::Ready(frame) = self.stream.poll_data(&mut Context::from_waker(Waker::noop())) {
            match frame {
                // The client of a call that has failed may go on to the end of its window.
                Some(Ok(_)) if self.end.is_some() => {}
                _ if self.end.is_some() => return,
                Some(Ok(frame)) => {
                    // Doubling from any other size would overshoot the window.
                    let capacity = (self.bytes.len() + frame.len()).next_power_of_two();
                    self.bytes.reserve_exact(capacity - self.bytes.len());
                    self.bytes.extend_from_slice(&frame);
                }
                Some(Err(error)) => self.end = Some(Err(lost(error))),
                None if self.stream.is_end_stream() => self.end = Some(Ok(())),
                None => self.end = Some(Err(lost("the call was cut off"))),
            }
            self.reader.take().into_iter().for_each(Waker::wake);
        }
    }

    fn fail(&mut self, error: Error) {
        (self.bytes, self.end) = (Vec::new(), Some(Err(error)));
        self.reader.take().into_iter().for_each(Waker::wake);
    }

    /// None only if the client has said that it is done. A call that was reset or cut off is an error.
    pub fn poll_take(&mut self, context: &Context, most_bytes: usize) -> Poll<Result<Option<Bytes>>> {
        if !self.bytes.is_empty() {
            self.stream.flow_control().release_capacity(self.bytes.len().min(most_bytes)).map_err(lost)?;
            let taken = if self.bytes.len() > most_bytes {
                self.bytes.drain(..most_bytes).collect()
            } else {
                std::mem::take(&mut self.bytes)
            };
            return Poll::Ready(Ok(Some(taken.into())));
        }
        self.reader = Some(context.waker().clone());
        self.end.clone().map_or(Poll::Pending, |end| Poll::Ready(end.map(|()| None)))
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for Rationed<R> {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let allowance = self.allowance.load(Relaxed);
        if allowance == 0 {
            return Poll::Pending;
        }
        let mut part = ReadBuf::new(buffer.initialize_unfilled_to(allowance.min(buffer.remaining())));
        ready!(Pin::new(&mut self.socket).poll_read(context, &mut part))?;
        self.resets.lock().scan(part.filled());
        let bytes = part.filled().len();
        buffer.advance(bytes);
        self.allowance.store(allowance - bytes, Relaxed);
        Poll::Ready(Ok(()))
    }
}
