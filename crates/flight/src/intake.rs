//! Keeps what a client sends from piling up inside `h2`.
//!
//! The window bounds the bytes of a call's DATA frames. But `h2` queues each as a slice of a read buffer, so a frame of one
//! byte can keep 16 KiB alive. So `h2` may read only a little at a time, and after each read the frames are copied out,
//! whatever their calls are waiting for.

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
use model::Result;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, ReadBuf};

use crate::grpc::lost;

/// What `h2` reads between two copyings. It keeps the room that it once needed for so many bytes of tiny frames.
const STEP_BYTES: usize = 8 << 10;

/// All that is read of a connection before somebody logs in on it. A call may send its window's worth along with its password.
const OPENING_BYTES: usize = 192 << 10;

pub struct Intake {
    /// What the socket may still give. At none it waits, and nothing but `poll` makes it go on.
    allowance: Arc<AtomicUsize>,
    allowed_bytes: usize,
    bodies: Vec<Weak<Mutex<Body>>>,
}

/// The reading half of a connection.
pub struct Rationed<R> {
    socket: R,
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
    pub fn new<R>(socket: R) -> (Self, Rationed<R>) {
        let allowance = Arc::new(AtomicUsize::new(STEP_BYTES));
        let intake = Self { allowance: allowance.clone(), allowed_bytes: STEP_BYTES, bodies: Vec::new() };
        (intake, Rationed { socket, allowance })
    }

    pub fn add(&mut self, stream: RecvStream) -> Arc<Mutex<Body>> {
        let body = Arc::new(Mutex::new(Body { stream, bytes: Vec::new(), end: None, reader: None }));
        self.bodies.push(Arc::downgrade(&body));
        body
    }

    /// Polls the connection, through `accept`, for as long as there is more to read.
    pub fn poll<T>(&mut self, is_logged_in: bool, mut accept: impl FnMut() -> Poll<T>) -> Poll<T> {
        loop {
            let accepted = accept();
            self.bodies.retain(|body| body.upgrade().map(|body| body.lock().copy_frames()).is_some());
            let may_go_on = is_logged_in || self.allowed_bytes < OPENING_BYTES;
            if accepted.is_ready() || self.allowance.load(Relaxed) > 0 || !may_go_on {
                return accepted;
            }
            self.allowance.store(STEP_BYTES, Relaxed);
            self.allowed_bytes = self.allowed_bytes.saturating_add(STEP_BYTES);
        }
    }
}

impl Body {
    fn copy_frames(&mut self) {
        while self.end.is_none()
            && let Poll::Ready(frame) = self.stream.poll_data(&mut Context::from_waker(Waker::noop()))
        {
            match frame {
                Some(Ok(frame)) => self.bytes.extend_from_slice(&frame),
                Some(Err(error)) => self.end = Some(Err(lost(error))),
                None if self.stream.is_end_stream() => self.end = Some(Ok(())),
                None => self.end = Some(Err(lost("the call was cut off"))),
            }
            self.reader.take().into_iter().for_each(Waker::wake);
        }
    }

    /// None only if the client has said that it is done. A call that was reset or cut off is an error.
    pub fn poll_take(&mut self, context: &Context) -> Poll<Result<Option<Bytes>>> {
        if !self.bytes.is_empty() {
            self.stream.flow_control().release_capacity(self.bytes.len()).map_err(lost)?;
            return Poll::Ready(Ok(Some(std::mem::take(&mut self.bytes).into())));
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
        let bytes = part.filled().len();
        buffer.advance(bytes);
        self.allowance.store(allowance - bytes, Relaxed);
        Poll::Ready(Ok(()))
    }
}
