//! Notices that a client has given up on a call whose reply was already on its way.
//!
//! `h2` says nothing of a reset once its stream has ended, so the heads of the frames are read here too. A client resets a
//! call before it makes the next, so a later call on the same connection finds the mark set. The first frame also shows
//! whether a proxy has opened the connection, whose resets say nothing of its clients.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicBool, Ordering::SeqCst},
};

/// What a client sends before its first frame.
const PREFACE_BYTES: usize = 24;

/// Three bytes of length, the type, the flags, and four bytes of the stream's id.
const HEAD_BYTES: usize = 9;
const RST_STREAM: u8 = 3;

/// The first frame holds settings, each with two bytes of name and four of value. Few are defined.
const SETTING_BYTES: usize = 6;
const OPENING_BYTES: usize = PREFACE_BYTES + HEAD_BYTES + 16 * SETTING_BYTES;

/// A setting of gRPC's own, which only its library for C++ and Python sends.
const GRPC_BINARY_METADATA: [u8; 2] = [0xfe, 0x03];

/// Of one call.
#[derive(Clone, Default)]
pub struct Reset(Arc<AtomicBool>);

impl Reset {
    pub fn has_come(&self) -> bool {
        self.0.load(SeqCst)
    }
}

/// Of one connection.
pub struct Resets {
    watched: Vec<(u32, Weak<AtomicBool>)>,
    bytes_to_skip: usize,
    head: Vec<u8>,
    opening: Vec<u8>,
}

impl Resets {
    pub fn new() -> Self {
        Self { watched: Vec::new(), bytes_to_skip: PREFACE_BYTES, head: Vec::new(), opening: Vec::new() }
    }

    /// Whether the first settings are those of a gRPC client. Go's, which the ADBC driver uses, sends none, while proxies
    /// at least turn pushes off. Any other client is taken for a proxy, which is always safe.
    pub fn is_direct(&self) -> bool {
        let Some([l0, l1, l2, _, _, _, _, _, _, rest @ ..]) = self.opening.get(PREFACE_BYTES..) else { return false };
        let count = u32::from_be_bytes([0, *l0, *l1, *l2]) as usize / SETTING_BYTES;
        count == 0 || rest.chunks(SETTING_BYTES).take(count).any(|setting| setting.starts_with(&GRPC_BINARY_METADATA))
    }

    pub fn watch(&mut self, stream: u32) -> Reset {
        let reset = Reset::default();
        self.watched.retain(|(_, mark)| mark.strong_count() > 0);
        self.watched.push((stream, Arc::downgrade(&reset.0)));
        reset
    }

    /// Takes all that the client sends, in order.
    pub fn scan(&mut self, mut bytes: &[u8]) {
        self.opening.extend(bytes.iter().take(OPENING_BYTES - self.opening.len()));
        while !bytes.is_empty() {
            let skipped = self.bytes_to_skip.min(bytes.len());
            self.bytes_to_skip -= skipped;
            let (head, rest) = bytes[skipped..].split_at((HEAD_BYTES - self.head.len()).min(bytes.len() - skipped));
            self.head.extend_from_slice(head);
            bytes = rest;
            if let [l0, l1, l2, kind, _, s0, s1, s2, s3] = self.head[..] {
                let stream = u32::from_be_bytes([s0 & 0x7f, s1, s2, s3]);
                let marks = self.watched.iter().filter(|(own, _)| kind == RST_STREAM && *own == stream);
                marks.filter_map(|(_, mark)| mark.upgrade()).for_each(|mark| mark.store(true, SeqCst));
                self.bytes_to_skip = u32::from_be_bytes([0, l0, l1, l2]) as usize;
                self.head.clear();
            }
        }
    }
}
