//! Where a voter keeps its log, or a worker its copy of it: numbered files that only grow, until they are removed whole, and two small slots.
//!
//! A change is durable when its call returns. A crash during an append may leave any part of it.

mod files;
mod simulated;

use std::{io, ops::Range};

use async_trait::async_trait;
pub use files::{FileDisk, PARTED_PREFIX, create_durable_directory, parted_name};
pub(crate) use files::{segment_path, segments_in};
pub use simulated::SimulatedDisk;
use weir_types::Position;

/// A voter's disk.
#[async_trait]
pub trait LogDisk: Send + Sync + 'static {
    /// The size at which a segment should be closed, and the next begun.
    fn segment_bytes(&self) -> u64;

    /// Whether this is the disk that the voter last ran with. It is asked once, before anything is written.
    fn mark(&self) -> crate::FolderMark;

    /// Each segment's number and length, in order. One that is not yet to be closed may end in zeros that nobody appended.
    async fn list(&self) -> io::Result<Vec<(u64, u64)>>;

    /// Exactly these bytes of a segment.
    async fn read(&self, segment: u64, range: Range<u64>) -> io::Result<Vec<u8>>;

    /// Writes `pieces` at `end`, where the last append ended, creating the segment if that is zero.
    ///
    /// After [`io::ErrorKind::StorageFull`] the same call may be made again. After any other
    /// error nothing is known about the disk.
    async fn append(&self, segment: u64, end: u64, pieces: Vec<bytes::Bytes>) -> io::Result<()>;

    /// The bytes that are free, and all that the disk has, if that can be told.
    async fn space(&self) -> Option<(u64, u64)>;

    /// Writes again the `bytes` that a segment already shows at `offset`. They may be only in a cache.
    async fn rewrite(&self, segment: u64, offset: u64, bytes: bytes::Bytes) -> io::Result<()>;

    /// Shortens a segment.
    async fn cut(&self, segment: u64, length: u64) -> io::Result<()>;

    /// Removes a segment.
    async fn remove(&self, segment: u64) -> io::Result<()>;

    /// Moves every segment to where an operator will find it, since its entries up to `end` are of a history that has ended.
    async fn set_aside(&self, end: Position) -> io::Result<()>;

    /// What the two slots for watermarks hold. One that has never been written is empty, or zeros.
    async fn watermarks(&self) -> io::Result<[Vec<u8>; 2]>;

    /// Overwrites the start of one of them, which shares no sector with the other or with a segment. It fails as an append does.
    async fn set_watermark(&self, slot: usize, bytes: Vec<u8>) -> io::Result<()>;
}
