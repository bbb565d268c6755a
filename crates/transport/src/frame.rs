//! The bytes on a connection: a hello from the dialer, and then frames both ways.

use bytes::{Buf, BufMut, Bytes};
use model::NodeId;

/// Longer messages are cut up, so that a control frame waits behind at most this much: 10 ms at 25 Mbit/s.
pub const MAX_PAYLOAD_BYTES: usize = 32 << 10;

/// On the wire: a varint of channel and kind, a varint length, a check byte for these two, the payload, and a CRC-32 of
/// all that. TCP's own sum is weak, and a network card may compute it over bytes that it has already damaged.
///
/// The CRC is XORed with the number of frames that went before it in its direction. So a whole frame that is repeated, left
/// out or overtaken fails it too.
///
/// The check byte keeps a reader from waiting for the rest of a frame whose length is damaged.
#[derive(Debug, PartialEq)]
pub struct Frame {
    pub kind: Kind,
    /// Zero for the kinds that belong to no channel.
    pub channel: u64,
    pub payload: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(u8)]
pub enum Kind {
    /// The payload is the service.
    Open,
    /// Nobody serves the service yet.
    Refuse,
    /// A piece of a message, with more to come.
    Part,
    /// A message, or its last piece.
    Message,
    /// `Message` and `Finish` in one, so that they cannot end up in two packets.
    LastMessage,
    /// No more messages will be sent.
    Finish,
    /// No more messages will be read.
    Stop,
    /// The payload is how many bytes of the channel's window were read.
    Window,
    OneWayPart,
    OneWay,
    /// A small one-way message that may pass others, even between their pieces.
    Note,
    Ping,
    Pong,
    /// The payload is the sender's, or the one that has replaced the receiver's, or the sender's lineage.
    Incarnation,
    /// The sender's disk has hung for long, and the receiver is to end the connection. The payload says why.
    Hangup,
}

const KINDS: [Kind; 15] = {
    use Kind::*;
    [
        Open,
        Refuse,
        Part,
        Message,
        LastMessage,
        Finish,
        Stop,
        Window,
        OneWayPart,
        OneWay,
        Note,
        Ping,
        Pong,
        Incarnation,
        Hangup,
    ]
};
const KIND_BITS: u32 = 4;
const _: () = assert!(KINDS.len() < 1 << KIND_BITS, "the last kind is kept for refusing another version");

/// How the peer broke the protocol.
pub type Violation = &'static str;

const DAMAGED: Violation = "a frame from it does not match its checksum";

impl Frame {
    pub fn new(kind: Kind, channel: u64, payload: Bytes) -> Self {
        Self { kind, channel, payload }
    }

    pub fn empty(kind: Kind, channel: u64) -> Self {
        Self::new(kind, channel, Bytes::new())
    }

    /// `written` counts the frames of the connection.
    pub fn write(&self, written: &mut u32, out: &mut Vec<u8>) {
        let start = out.len();
        write_varint(self.channel << KIND_BITS | self.kind as u64, out);
        write_varint(self.payload.len() as u64, out);
        out.push(check_byte(&out[start..]));
        out.extend_from_slice(&self.payload);
        out.put_u32_le(crc32fast::hash(&out[start..]) ^ *written);
        *written = written.wrapping_add(1);
    }

    /// Takes one frame off `input`, or nothing if it is not all there yet. `read` counts those that were taken.
    pub fn read(read: &mut u32, input: &mut &[u8]) -> Result<Option<Self>, Violation> {
        let mut rest = *input;
        let Some(head) = read_varint(&mut rest)? else { return Ok(None) };
        let kind = *KINDS.get(head as usize % (1 << KIND_BITS)).ok_or("it sent a frame of an unknown kind")?;
        let Some(length) = read_varint(&mut rest)? else { return Ok(None) };
        if length > MAX_PAYLOAD_BYTES as u64 {
            return Err("it sent a frame that is too long");
        }
        let before = |rest: &[u8]| &input[..input.len() - rest.len()];
        let expected = check_byte(before(rest));
        match rest.try_get_u8() {
            Ok(found) if found == expected => {}
            Ok(_) => return Err(DAMAGED),
            Err(_) => return Ok(None),
        }
        let Some((payload, mut rest)) = rest.split_at_checked(length as usize) else { return Ok(None) };
        let checked = before(rest);
        let Ok(checksum) = rest.try_get_u32_le() else { return Ok(None) };
        if checksum != crc32fast::hash(checked) ^ *read {
            return Err(DAMAGED);
        }
        (*input, *read) = (rest, read.wrapping_add(1));
        Ok(Some(Self::new(kind, head >> KIND_BITS, Bytes::copy_from_slice(payload))))
    }
}

fn check_byte(head: &[u8]) -> u8 {
    crc32fast::hash(head) as u8
}

fn write_varint(mut value: u64, out: &mut Vec<u8>) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

fn read_varint(input: &mut &[u8]) -> Result<Option<u64>, Violation> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let Ok(byte) = input.try_get_u8() else { return Ok(None) };
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(Some(value));
        }
    }
    Err("it sent a number that is too long")
}

/// Who dials whom. It shares a packet with the first frames and gets no answer: a node that is not meant hangs up.
///
/// Its layout never changes, since builds of all versions must be able to read it: see `version`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hello {
    /// Of the wire format. It has 15 bits: the second byte, and the last byte's upper seven.
    pub version: u16,
    /// The cluster's id, folded. It means nothing if `from` is unidentified.
    pub cluster: u64,
    pub from: NodeId,
    pub to: NodeId,
    pub urgent: bool,
}

const MARK: u8 = 0xd5;

impl Hello {
    pub const BYTES: usize = 19;

    pub fn write(&self, out: &mut Vec<u8>) {
        let [low, high] = self.version.to_le_bytes();
        out.put_slice(&[MARK, low]);
        out.put_u64(self.cluster);
        out.put_u32(self.from.0);
        out.put_u32(self.to.0);
        out.put_u8(high << 1 | u8::from(self.urgent));
    }

    pub fn read(bytes: &[u8; Self::BYTES]) -> Option<Self> {
        let mut rest = bytes.strip_prefix(&[MARK])?;
        let low = rest.get_u8();
        let (cluster, from, to) = (rest.get_u64(), NodeId(rest.get_u32()), NodeId(rest.get_u32()));
        let last = rest.get_u8();
        Some(Self { version: u16::from_le_bytes([low, last >> 1]), cluster, from, to, urgent: last & 1 != 0 })
    }
}

/// A hello and a frame of each kind, for the test that notices when the wire format changes.
#[doc(hidden)]
pub fn sample_frames() -> Vec<u8> {
    let mut bytes = MAX_PAYLOAD_BYTES.to_be_bytes().to_vec();
    Hello { version: 300, cluster: 1, from: NodeId(2), to: NodeId(3), urgent: true }.write(&mut bytes);
    let mut written = 0;
    KINDS.into_iter().for_each(|kind| Frame::new(kind, 1000, vec![7; 200].into()).write(&mut written, &mut bytes));
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_is_read_only_when_all_of_it_is_there() {
        for kind in KINDS {
            let (frame, mut bytes) = (Frame::new(kind, 1000, vec![7; 200].into()), Vec::new());
            frame.write(&mut 0, &mut bytes);
            assert_eq!(bytes.len(), 209);
            (0..bytes.len()).for_each(|cut| assert_eq!(Frame::read(&mut 0, &mut &bytes[..cut]), Ok(None)));
            assert_eq!(Frame::read(&mut 0, &mut &bytes[..]), Ok(Some(frame)));
        }
    }

    #[test]
    fn a_frame_with_any_one_bit_flipped_is_refused() {
        for (kind, channel, length) in [(Kind::Ping, 0, 0), (Kind::Message, 2, 20), (Kind::OneWay, 1000, 200)] {
            let mut sound = Vec::new();
            Frame::new(kind, channel, vec![7; length].into()).write(&mut 0, &mut sound);
            for bit in 0..8 * sound.len() {
                let mut bytes = sound.clone();
                bytes[bit / 8] ^= 1 << (bit % 8);
                assert!(Frame::read(&mut 0, &mut &bytes[..]).is_err(), "bit {bit} of {kind:?}");
            }
        }
    }

    #[test]
    fn garbage_is_refused_before_anything_is_allocated() {
        for garbage in [&[3, 0xff, 0xff, 0xff, 0x7f][..], &[0xff; 11], &[15, 0]] {
            assert!(Frame::read(&mut 0, &mut &*garbage).is_err());
        }
    }
}
