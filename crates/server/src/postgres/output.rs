//! What is yet to be sent to a client. A client may stop reading at any byte, so no more than a little waits in memory.

use std::{collections::VecDeque, io};

use arrow::buffer::Buffer;
use futures::FutureExt;
use memory::{Extent, SpillFile};
use model::Result;
use session::{ClientMemory, Held};

use super::socket::Socket;

/// Output is sent once it reaches this size, and nothing more is made until the client has taken it.
const FLUSH_BYTES: usize = 16 << 10;

/// Only a long row makes more than this. What the socket does not take of it at once waits on disk.
const WAITING_BYTES: usize = 2 * FLUSH_BYTES;

#[derive(Default)]
pub struct Output {
    /// Whole messages are added here.
    pub buffer: Vec<u8>,
    sent_bytes: usize,
    /// It comes before the buffer.
    backlog: Option<Backlog>,
    /// For a large buffer that the disk had no room for.
    overflow: Option<Held>,
}

struct Backlog {
    file: SpillFile,
    pieces: VecDeque<Extent>,
    /// The rest of the piece before those.
    unsent: Buffer,
}

impl Output {
    pub fn is_full(&self) -> bool {
        self.buffer.len() >= FLUSH_BYTES || self.backlog.is_some()
    }

    pub fn is_large(&self) -> bool {
        self.buffer.len() > WAITING_BYTES || self.backlog.is_some()
    }

    /// Empties a full buffer without waiting: into the socket as far as that goes, and the rest to disk.
    pub fn set_aside(&mut self, socket: &mut Socket, memory: &ClientMemory) -> io::Result<()> {
        if self.buffer.len() < FLUSH_BYTES {
            return Ok(());
        }
        while self.backlog.is_none()
            && self.sent_bytes < self.buffer.len()
            && let Some(written) = socket.write(&self.buffer[self.sent_bytes..]).now_or_never()
        {
            self.sent_bytes += written?;
        }
        if self.sent_bytes == self.buffer.len() && self.backlog.is_none() {
            socket.flush().now_or_never().transpose()?;
        }
        if self.sent_bytes == self.buffer.len() || self.spill(memory).is_ok() {
            self.clear();
            return Ok(());
        }
        let overflow = self.overflow.get_or_insert_with(|| memory.nothing());
        overflow.resize(self.buffer.capacity(), "rows that the client has not read").map_err(io::Error::other)
    }

    /// Between two rows, where an error can be sent.
    pub fn check_quota(&self) -> Result<()> {
        self.backlog.as_ref().map_or(Ok(()), |backlog| backlog.file.check_quota())
    }

    fn spill(&mut self, memory: &ClientMemory) -> Result<()> {
        let backlog = match &mut self.backlog {
            Some(backlog) => backlog,
            none => {
                let file = memory.account().spill_file()?;
                none.insert(Backlog { file, pieces: VecDeque::new(), unsent: Buffer::default() })
            }
        };
        for piece in self.buffer[self.sent_bytes..].chunks(WAITING_BYTES) {
            backlog.pieces.push_back(backlog.file.append_beyond_quota(piece)?);
            self.sent_bytes += piece.len();
        }
        Ok(())
    }

    /// If it is dropped halfway, the next call goes on where it stopped.
    pub async fn write_to(&mut self, socket: &mut Socket) -> io::Result<()> {
        while let Some(Backlog { file, pieces, unsent }) = &mut self.backlog {
            if !unsent.is_empty() {
                let written = socket.write(unsent).await?;
                unsent.advance(written);
            } else if let Some(&piece) = pieces.front() {
                // The rest of a row must reach the client before the error of a statement that was stopped meanwhile.
                *unsent = file.read_even_if_stopped(piece).map_err(io::Error::other)?;
                // Only now, so that nothing is ever sent after a piece that cannot be read.
                pieces.pop_front();
            } else {
                self.backlog = None;
            }
        }
        while self.sent_bytes < self.buffer.len() {
            self.sent_bytes += socket.write(&self.buffer[self.sent_bytes..]).await?;
        }
        self.clear();
        socket.flush().await
    }

    fn clear(&mut self) {
        self.buffer.clear();
        self.buffer.shrink_to(WAITING_BYTES);
        (self.sent_bytes, self.overflow) = (0, None);
    }
}
