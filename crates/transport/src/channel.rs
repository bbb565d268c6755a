//! Ordered, two-way streams of messages, many to a connection.

use std::{
    collections::VecDeque,
    future::poll_fn,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use bytes::Bytes;
use memory::Throttle;
use model::{Result, SqlState};
use tokio::sync::OwnedSemaphorePermit;

use crate::{
    Service,
    connection::{Connection, SendPermit, State},
    frame::{Frame, Kind, MAX_PAYLOAD_BYTES, Violation},
};

/// What a sender may be ahead of its reader. It fills a 1 Gbit/s link with a round trip of 2 ms.
pub(crate) const WINDOW_BYTES: usize = 256 << 10;

/// What a frame takes of the window beside its payload, so that empty messages are bounded too.
const FRAME_COST_BYTES: usize = 64;

/// A channel to another node. The other end hears of it with the first `send` or `recv`.
pub struct Channel {
    sender: Sender,
    receiver: Receiver,
}

impl Channel {
    pub(crate) fn new(connection: Arc<Connection>, id: u64, service: Service) -> Self {
        let end = Arc::new(End { connection, id, service });
        Self {
            sender: Sender { end: end.clone(), unsent: None },
            receiver: Receiver { end, partial: Vec::new(), room: Vec::new(), read_bytes: 0 },
        }
    }

    /// Puts bytes that the peer ignores in front of whatever is sent next.
    pub(crate) fn pad(&self, padding: Bytes) {
        let connection = &self.sender.end.connection;
        connection.send_control(&mut connection.state.lock(), Frame::new(Kind::Ping, 0, padding));
    }

    /// See [`Transport::pace`](crate::Transport::pace).
    pub async fn pace(&self, throttle: &Arc<Throttle>, bytes: usize) {
        if throttle.admit_bytes(bytes).await {
            self.sender.end.connection.time_round_trip(throttle);
        }
    }

    /// See [`Sender::send`].
    pub async fn send(&mut self, message: Bytes) -> Result<()> {
        self.sender.send(message).await
    }

    /// See [`Receiver::recv`].
    pub async fn recv(&mut self) -> Result<Option<Bytes>> {
        self.receiver.recv().await
    }

    pub fn split(self) -> (Sender, Receiver) {
        (self.sender, self.receiver)
    }
}

/// Dropping it ends the other end's messages with `None`.
pub struct Sender {
    end: Arc<End>,
    /// The rest of a message whose `send` was cancelled. It goes out before the next one.
    unsent: Option<Bytes>,
}

impl Sender {
    /// Queues a message of any size, and waits while the reader is a window behind. Fails if nobody will read it.
    pub async fn send(&mut self, message: Bytes) -> Result<()> {
        self.send_as(Kind::Message, message).await
    }

    /// Sends a message and the end of the messages in one packet.
    pub async fn send_last(mut self, message: Bytes) -> Result<()> {
        self.send_as(Kind::LastMessage, message).await
    }

    /// Dropping either half will cost no packet of its own. The other end hears of it with the next frames for its node,
    /// or within a tick.
    pub fn close_without_hurry(&self) {
        self.end.flow(&mut self.end.connection.state.lock()).closes_without_hurry = true;
    }

    /// Ends once nobody will read what is sent.
    pub async fn closed(&mut self) {
        // No window is ever that wide.
        let _ = poll_fn(|context| self.end.poll_window(context, usize::MAX)).await;
    }

    async fn send_as(&mut self, kind: Kind, message: Bytes) -> Result<()> {
        self.flush(Kind::Message).await?;
        self.unsent = Some(message);
        self.flush(kind).await
    }

    async fn flush(&mut self, last_kind: Kind) -> Result<()> {
        let end = &*self.end;
        while let Some(rest) = &mut self.unsent {
            let length = rest.len().min(MAX_PAYLOAD_BYTES);
            let cost = length + FRAME_COST_BYTES;
            poll_fn(|context| end.poll_window(context, cost)).await?;
            let permit = if end.service.is_bulk() { Some(end.connection.send_permit(cost).await?) } else { None };

            let payload = rest.split_to(length);
            let kind = if rest.is_empty() { last_kind } else { Kind::Part };
            self.unsent.take_if(|rest| rest.is_empty());
            let mut state = end.connection.state.lock();
            let flow = end.flow(&mut state);
            flow.window_bytes -= cost;
            flow.sending &= kind != Kind::LastMessage;
            end.send(&mut state, Frame::new(kind, end.id, payload), permit);
        }
        Ok(())
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        let mut state = self.end.connection.state.lock();
        let flow = self.end.flow(&mut state);
        // An end that only listens must still be announced, by its `recv`.
        if std::mem::take(&mut flow.sending) && flow.announced && !flow.refused {
            self.end.send(&mut state, Frame::empty(Kind::Finish, self.end.id), None);
        }
    }
}

/// Dropping it makes the other end's `send` fail.
pub struct Receiver {
    end: Arc<End>,
    partial: Vec<u8>,
    /// What `partial` takes of the node's limit.
    room: Vec<OwnedSemaphorePermit>,
    /// Read, but not yet given back to the sender's window.
    read_bytes: usize,
}

impl Receiver {
    /// The next message, or `None` once the other end has dropped its sender. Nothing is lost if it is cancelled.
    pub async fn recv(&mut self) -> Result<Option<Bytes>> {
        poll_fn(|context| self.poll_recv(context)).await
    }

    /// Returns once no more messages can come. Those that have come stay unread.
    pub async fn ended(&mut self) {
        let end = &*self.end;
        poll_fn(|context| {
            let mut state = end.connection.state.lock();
            if end.check(&mut state).is_err() || !end.flow(&mut state).receiving {
                return Poll::Ready(());
            }
            end.flow(&mut state).reader = Some(context.waker().clone());
            Poll::Pending
        })
        .await
    }

    fn poll_recv(&mut self, context: &Context) -> Poll<Result<Option<Bytes>>> {
        let end = &*self.end;
        let mut state = end.connection.state.lock();
        if end.announce(&mut state) && !end.flow(&mut state).sending {
            end.send(&mut state, Frame::empty(Kind::Finish, end.id), None);
        }
        while let Some(frame) = end.flow(&mut state).inbox.pop_front() {
            self.read_bytes += frame.payload.len() + FRAME_COST_BYTES;
            if self.read_bytes >= WINDOW_BYTES / 2 {
                let read_bytes = std::mem::take(&mut self.read_bytes);
                end.flow(&mut state).unread_bytes -= read_bytes;
                let payload = Bytes::copy_from_slice(&(read_bytes as u32).to_le_bytes());
                end.connection.send_control(&mut state, Frame::new(Kind::Window, end.id, payload));
            }
            if frame.kind != Kind::Part && self.partial.is_empty() {
                return Poll::Ready(Ok(Some(frame.payload)));
            }
            let cost = frame.payload.len() + FRAME_COST_BYTES;
            let Ok(room) = end.connection.unfinished.clone().try_acquire_many_owned(cost as u32) else {
                const WHY: &str = "it sent a message that this node has no memory for";
                drop(state);
                end.connection.fail(WHY);
                // The rest of it must not be taken for a message of its own.
                let mut state = end.connection.state.lock();
                let flow = end.flow(&mut state);
                (flow.inbox, self.partial, self.room) = Default::default();
                flow.receiving = true;
                return Poll::Ready(Err(end.connection.error(WHY)));
            };
            self.room.push(room);
            self.partial.extend_from_slice(&frame.payload);
            if frame.kind != Kind::Part {
                self.room.clear();
                return Poll::Ready(Ok(Some(std::mem::take(&mut self.partial).into())));
            }
        }
        if !end.flow(&mut state).receiving {
            let cut_short = || Err(end.connection.error("it stopped in the middle of a message"));
            return Poll::Ready(if self.partial.is_empty() { Ok(None) } else { cut_short() });
        }
        end.check(&mut state)?;
        end.flow(&mut state).reader = Some(context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        let mut state = self.end.connection.state.lock();
        let flow = self.end.flow(&mut state);
        flow.inbox = VecDeque::new();
        if std::mem::take(&mut flow.receiving) && flow.announced && !flow.refused {
            self.end.send(&mut state, Frame::empty(Kind::Stop, self.end.id), None);
        }
    }
}

/// What the two halves of a channel share.
struct End {
    connection: Arc<Connection>,
    id: u64,
    service: Service,
}

impl End {
    fn flow<'a>(&self, state: &'a mut State) -> &'a mut Flow {
        state.channels.get_mut(&self.id).expect("a channel's flow lives as long as its end")
    }

    fn check(&self, state: &mut State) -> Result<()> {
        if self.flow(state).refused {
            return Err(self.connection.error(format_args!("it is not ready to serve {:?}", self.service)));
        }
        state.failure.clone().map_or(Ok(()), Err)
    }

    fn poll_window(&self, context: &Context, cost_bytes: usize) -> Poll<Result<()>> {
        let mut state = self.connection.state.lock();
        self.check(&mut state)?;
        let flow = self.flow(&mut state);
        if !flow.sending {
            let message = format!("node {} has closed the channel", self.connection.peer);
            return Poll::Ready(Err(model::Error::new(SqlState::NODE_UNAVAILABLE, message)));
        }
        if flow.window_bytes >= cost_bytes {
            return Poll::Ready(Ok(()));
        }
        flow.writer = Some(context.waker().clone());
        Poll::Pending
    }

    /// Tells the other end of the channel, and says whether that was news.
    fn announce(&self, state: &mut State) -> bool {
        let flow = self.flow(state);
        let (news, receiving) = (!std::mem::replace(&mut flow.announced, true), flow.receiving);
        if news {
            self.send(state, Frame::new(Kind::Open, self.id, vec![self.service as u8].into()), None);
            if !receiving {
                self.send(state, Frame::empty(Kind::Stop, self.id), None);
            }
        }
        news
    }

    /// All of a channel's frames but `Window` take the same queue, which keeps them in order.
    fn send(&self, state: &mut State, frame: Frame, permit: Option<SendPermit>) {
        self.announce(state);
        if self.service.is_bulk() {
            self.connection.send_data(state, frame, permit);
        } else if matches!(frame.kind, Kind::Finish | Kind::Stop) && self.flow(state).closes_without_hurry {
            self.connection.send_unhurried(state, frame);
        } else {
            self.connection.send_control(state, frame);
        }
    }
}

impl Drop for End {
    fn drop(&mut self) {
        let mut state = self.connection.state.lock();
        state.channels.remove(&self.id);
        if state.channels.is_empty() {
            state.channels.shrink_to(1);
            if self.connection.peer == crate::UNIDENTIFIED {
                // A connection to a bare address ends with its channel.
                self.connection.changed.notify_one();
            }
        }
    }
}

/// A channel's state, which its connection keeps.
pub(crate) struct Flow {
    announced: bool,
    refused: bool,
    closes_without_hurry: bool,
    /// Until our sender finishes or their receiver stops.
    sending: bool,
    /// Until their sender finishes or our receiver stops.
    receiving: bool,
    window_bytes: usize,
    /// How much of their window is used, as far as they know.
    unread_bytes: usize,
    inbox: VecDeque<Frame>,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

impl Flow {
    pub fn new(announced: bool) -> Self {
        Self {
            announced,
            refused: false,
            closes_without_hurry: false,
            sending: true,
            receiving: true,
            window_bytes: WINDOW_BYTES,
            unread_bytes: 0,
            inbox: VecDeque::new(),
            reader: None,
            writer: None,
        }
    }

    pub fn receive(&mut self, frame: Frame) -> Result<(), Violation> {
        match frame.kind {
            Kind::Refuse => self.refused = true,
            Kind::Finish => self.receiving = false,
            Kind::Stop => self.sending = false,
            Kind::Window => {
                let bytes = frame.payload[..].try_into().map_err(|_| "it sent a bad window")?;
                self.window_bytes += u32::from_le_bytes(bytes) as usize;
            }
            _ if self.receiving => {
                self.unread_bytes += frame.payload.len() + FRAME_COST_BYTES;
                if self.unread_bytes > WINDOW_BYTES {
                    return Err("it sent more than its window");
                }
                self.receiving = frame.kind != Kind::LastMessage;
                self.inbox.push_back(frame);
            }
            _ => {}
        }
        self.wake();
        Ok(())
    }

    pub fn wake(&mut self) {
        [self.reader.take(), self.writer.take()].into_iter().flatten().for_each(Waker::wake);
    }
}
