//! The bytes between two nodes. Nothing that fails its checksum is ever acted on.
//!
//! A caller opens with [`GREETING`]. After that each side sends frames:
//!
//! ```text
//! length: u32 | !length: u32 | crc32 of the rest: u32 | Header | body     (the last two in postcard)
//! ```
//!
//! The length is checked by itself, since the wait for a frame that is falsely long might never end.

use std::{io, time::Duration};

use bytes::{Buf, Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::Instant;
use weir_types::shared::Pieces;

/// The protocol's name, and the version of its frames. Nodes that differ in it cannot share a cluster, so
/// requests and replies change by [versions](weir_format::Versioned) of their own.
pub const GREETING: &[u8; 8] = b"weir/017";

/// No request or reply may be longer than this.
pub const MAX_FRAME_BYTES: usize = 256 << 20;

const PREFIX_BYTES: usize = 12;
/// Most frames are encoded without growing their buffers past this.
const USUAL_FRAME_BYTES: usize = 512;
/// A buffer for reading has room for so much, and is replaced once it has less than the least.
const READ_BYTES: usize = 16 << 10;
const LEAST_READ_BYTES: usize = 4 << 10;
/// The time that a longer frame takes to arrive says more of the link than of the peer.
const BULKY_BYTES: u32 = 1 << 20;
/// A frame's length is believed once one part in this many of it has arrived.
const BELIEF_DIVISOR: usize = 16;

/// What a frame is. `call` pairs a reply with its request.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Header {
    /// The caller is not served at all, and the body says why. This variant stays first, so that
    /// nodes of every version can read it.
    Unwelcome,
    /// The body is a request.
    Request { call: u64, method: u32, to: Addressee },
    /// The body is the reply.
    Reply { call: u64 },
    /// The request was not acted on, and the body says why.
    Refused { call: u64 },
    /// Asks for a sign of life.
    Ping,
    /// A sign of life. The body, if any, is the [transit](Frames::take_transit) since the last that had one.
    Pong,
    /// The checksum of the name by which the caller has connected. The body, if any, is its own cluster and address,
    /// with which it offers to [share](crate::links) the connection.
    Seeking { node: u32 },
    /// That is not this node's name.
    Elsewhere,
    /// The body is a reply, and more follow.
    Part { call: u64 },
}

/// Whom a request is for. A name may lead to another node than it did, so a node checks this before it acts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Addressee {
    /// Zero until the caller has joined one.
    pub cluster: u64,
    /// A checksum of the node's address, unless [any will do](crate::Request::ANY_NODE).
    pub node: Option<u32>,
    /// The caller's [epoch](crate::Endpoint::enter_epoch), if it has one and that matters.
    pub epoch: Option<u64>,
    /// The caller's [term](crate::Endpoint::enter_term), unless its epoch is enough.
    pub term: Option<u64>,
}

/// Encodes one frame.
pub fn encode(header: &Header, body: &impl Serialize) -> Pieces {
    encode_measured(header, body).0
}

/// Likewise, and gives the size of its body.
pub fn encode_measured(header: &Header, body: &impl Serialize) -> (Pieces, usize) {
    let mut head = Vec::with_capacity(USUAL_FRAME_BYTES);
    head.resize(PREFIX_BYTES, 0);
    let head = postcard::to_extend(header, head).expect("a header can be encoded");
    let (head_bytes, mut checksum) = (head.len(), crc32fast::Hasher::new());
    let mut frame = Pieces::encode(head, body);
    frame.after(PREFIX_BYTES).for_each(|stretch| checksum.update(stretch));
    let length = u32::try_from(frame.len() - PREFIX_BYTES).unwrap_or(u32::MAX);
    let words = [length, !length, checksum.finalize()];
    frame.head()[..PREFIX_BYTES].copy_from_slice(words.map(u32::to_le_bytes).as_flattened());
    let body_bytes = frame.len() - head_bytes;
    (frame, body_bytes)
}

/// Cuts a byte stream into frames. Its buffer is in proportion to what has arrived, whatever a
/// length field claims.
#[derive(Default)]
pub struct Frames {
    buffer: BytesMut,
    transit: Duration,
}

impl Frames {
    /// Waits for more bytes. Safe to cancel.
    pub async fn fill(&mut self, socket: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
        // A buffer that doubled all the way would be held twice over while it did.
        let (arrived, length) = (self.buffer.len(), self.awaited_bytes().unwrap_or(0) as usize);
        let is_believed = arrived >= READ_BYTES && arrived >= length / BELIEF_DIVISOR;
        let awaited = if is_believed { length.saturating_sub(arrived) } else { 0 };
        if self.buffer.capacity() - arrived < LEAST_READ_BYTES + awaited {
            self.buffer.reserve(READ_BYTES + awaited);
        }
        let began = self.awaits_bulk().then(Instant::now);
        let read = socket.read_buf(&mut self.buffer).await?;
        self.transit += began.map_or(Duration::ZERO, |began| began.elapsed());
        match read {
            0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the connection was closed")),
            _ => Ok(()),
        }
    }

    /// The time since the last call that was spent waiting for the rest of large frames.
    pub fn take_transit(&mut self) -> Duration {
        std::mem::take(&mut self.transit)
    }

    /// The next frame, if all of it has arrived.
    pub fn next(&mut self) -> io::Result<Option<(Header, Bytes)>> {
        let Some(mut prefix) = self.buffer.get(..PREFIX_BYTES) else { return Ok(None) };
        let [length, inverse, checksum] = std::array::from_fn(|_| prefix.get_u32_le());
        if length != !inverse {
            return Err(damaged("a frame's length is damaged"));
        }
        let length = length as usize;
        if length > MAX_FRAME_BYTES {
            return Err(damaged("a frame is too long"));
        }
        if self.buffer.len() < PREFIX_BYTES + length {
            return Ok(None);
        }
        self.buffer.advance(PREFIX_BYTES);
        let content = self.buffer.split_to(length).freeze();
        if length > READ_BYTES {
            // Let the large allocation go with the frame.
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        if crc32fast::hash(&content) != checksum {
            return Err(damaged("a frame failed its checksum"));
        }
        let (header, body) =
            postcard::take_from_bytes(&content).map_err(|_| damaged("a frame has no header"))?;
        Ok(Some((header, content.slice_ref(body))))
    }

    /// The length of the frame that [`next`](Self::next) has just found to be incomplete, if it is known.
    pub fn awaited_bytes(&self) -> Option<u32> {
        self.buffer.get(..PREFIX_BYTES).map(|mut prefix| prefix.get_u32_le())
    }

    /// Whether that frame is a large one.
    pub fn awaits_bulk(&self) -> bool {
        self.awaited_bytes().is_some_and(|bytes| bytes > BULKY_BYTES)
    }

    /// Whether part of a frame has arrived.
    pub fn is_mid_frame(&self) -> bool {
        !self.buffer.is_empty()
    }
}

/// The error that ends a connection whose bytes make no sense.
pub fn damaged(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_appears_once_its_last_byte_has_arrived() {
        let mut frames = Frames::default();
        for byte in encode(&Header::Reply { call: 7 }, &"answer").to_vec() {
            assert!(frames.next().unwrap().is_none());
            frames.buffer.extend([byte]);
        }
        let (header, body) = frames.next().unwrap().unwrap();
        assert_eq!(
            (header, postcard::from_bytes(&body)),
            (Header::Reply { call: 7 }, Ok("answer"))
        );
    }

    #[test]
    fn any_flipped_bit_is_noticed_without_more_bytes() {
        let frame = encode(&Header::Reply { call: 7 }, &"answer").to_vec();
        for bit in 0..frame.len() * 8 {
            let mut frames = Frames { buffer: BytesMut::from(&frame[..]), ..Frames::default() };
            frames.buffer[bit / 8] ^= 1 << (bit % 8);
            assert!(frames.next().is_err(), "bit {bit}");
        }
    }
}
