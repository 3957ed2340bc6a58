//! Values that are encoded once, and checked once where they are used.
//!
//! Relays and disks handle only the bytes. The checksum travels with them, so damage anywhere
//! between the author and the reader is found.

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use weir_net::Host;

/// Work on fewer bytes than this is quicker than handing it to another thread is worth.
const INLINE_BYTES: usize = 256 << 10;

/// An encoded value and its checksum. Cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Encoded {
    checksum: u32,
    bytes: Bytes,
}

impl Encoded {
    pub fn of(value: &impl Serialize) -> Self {
        let bytes = postcard::to_stdvec(value).expect("our types can all be encoded");
        Self { checksum: crc32fast::hash(&bytes), bytes: bytes.into() }
    }

    /// The value, unless it was damaged.
    pub fn decode<T: DeserializeOwned>(&self) -> Option<T> {
        let intact = crc32fast::hash(&self.bytes) == self.checksum;
        intact.then(|| weir_types::decode(&self.bytes).ok())?
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
    }
}

/// Runs `work` on `bytes` of input, elsewhere if it is long enough to hold up heartbeats.
pub async fn process<T: Send + 'static>(
    host: &Host,
    bytes: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if bytes < INLINE_BYTES { work() } else { host.blocking(work).await }
}
