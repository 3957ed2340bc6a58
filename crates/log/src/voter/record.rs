//! The format of the log on disk.
//!
//! A segment is a header that names the format, then records: a length, a checksum and a body.
//! No byte is ever changed. Even taking entries back is a record.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use weir_format::Versioned;
use weir_types::shared::{self, Pieces};

use super::farewell::Farewell;
use super::types::{Checkpoint, LogId, RaftEntry, Vote};

/// The last byte is the version of this framing. Each record has a [version](Versioned) of its own.
pub const HEADER: &[u8; 8] = b"weirlogD";
const PREFIX_BYTES: usize = 8;

#[derive(Serialize, Deserialize)]
pub enum Record {
    Entry(RaftEntry),
    Vote(Vote),
    /// The entries from this index on are taken back.
    Truncate(u64),
    /// The state that the log starts from, or is about to.
    Base(Checkpoint),
    /// The entries up to this one are dropped.
    Purge(LogId),
    /// All before it was durable when it was written. It holds its own offset, so that it can be found
    /// beyond damage, where the bounds of records are lost.
    Synced([u8; 8]),
    /// The voter has stopped on purpose, or has since taken part again.
    Farewell(Option<Farewell>),
}

impl Record {
    pub fn encode(&self) -> Pieces {
        seal(self)
    }

    /// The record that `bytes` start with, and its length. `None` if it is torn or damaged.
    pub fn decode(bytes: &Bytes) -> io::Result<Option<(Self, usize)>> {
        unseal(bytes)
    }
}

/// `value`, after its length and its checksum.
pub fn seal(value: &impl Serialize) -> Pieces {
    let (mut bytes, mut checksum) =
        (Pieces::encode(vec![0; PREFIX_BYTES], &Versioned::of(value)), crc32fast::Hasher::new());
    bytes.after(PREFIX_BYTES).for_each(|stretch| checksum.update(stretch));
    let length =
        u32::try_from(bytes.len() - PREFIX_BYTES).expect("a commit request's size is limited");
    let words = [length, checksum.finalize()].map(u32::to_le_bytes);
    bytes.head()[..PREFIX_BYTES].copy_from_slice(words.as_flattened());
    bytes
}

/// The inverse, with the length of the whole.
pub fn unseal<T: DeserializeOwned>(bytes: &Bytes) -> io::Result<Option<(T, usize)>> {
    let intact_body = || {
        let (length, rest) = bytes.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
        // Zeros, as a crash leaves them, would pass for an empty record.
        (!body.is_empty() && crc32fast::hash(body).to_le_bytes() == *checksum).then_some(body)
    };
    let Some(body) = intact_body() else { return Ok(None) };
    let record: Versioned<T> =
        shared::decode(&bytes.slice_ref(body)).map_err(|_| unknown_format())?;
    Ok(Some((record.value, PREFIX_BYTES + body.len())))
}

/// Whether the bytes of a segment at `offset` were once durable, so that no crash can have torn them.
pub fn was_synced(segment: &[u8], offset: usize) -> bool {
    let mark = |at: usize| Record::Synced((at as u64).to_le_bytes()).encode().to_vec();
    let length = mark(0).len();
    let mut later = segment.windows(length).enumerate().skip(offset + 1);
    later.any(|(at, bytes)| bytes.ends_with(&(at as u64).to_le_bytes()) && bytes == mark(at))
}

/// Whether a segment's header is whole, as opposed to torn.
pub fn check_header(segment: &[u8]) -> io::Result<bool> {
    let could_be_ours =
        segment.iter().zip(HEADER).all(|(&found, &ours)| found == ours || found == 0);
    if could_be_ours { Ok(segment.starts_with(HEADER)) } else { Err(unknown_format()) }
}

fn unknown_format() -> io::Error {
    let message = "the log is in a format that this version of Weir does not know";
    io::Error::new(io::ErrorKind::InvalidData, message)
}

pub fn irreplaceable(segment: u64, offset: u64) -> io::Error {
    let message = format!(
        "segment {segment} of the log is damaged at byte {offset}, and no other voter is known to \
         have the writes that follow; restore the file, or give them up by cutting it to that length"
    );
    io::Error::new(io::ErrorKind::InvalidData, message)
}

pub fn damaged(segment: u64) -> io::Error {
    let message = format!(
        "segment {segment} of the log is damaged or missing; \
         start this voter on an empty directory, and it will copy the log from the others"
    );
    io::Error::new(io::ErrorKind::InvalidData, message)
}
