//! Values that are encoded once, and checked once where they are used.
//!
//! Relays and disks handle only the bytes. The checksum travels with them, so damage anywhere
//! between the author and the reader is found.

use bytes::Bytes;
use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use weir_format::Versioned;
use weir_types::shared;

/// An encoded value and its checksum. Cheap to clone.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Encoded {
    checksum: u32,
    #[serde(with = "shared")]
    bytes: Bytes,
}

impl Encoded {
    /// Encodes `value`.
    pub fn of(value: &impl Serialize) -> Self {
        let value = &Versioned::of(value);
        // A buffer that grew would be held twice over while it did.
        let bytes = postcard::serialize_with_flavor(value, Size::default())
            .and_then(|size| postcard::to_extend(value, Vec::with_capacity(size)))
            .expect("our types can all be encoded");
        Self { checksum: crc32fast::hash(&bytes), bytes: bytes.into() }
    }

    /// The value, unless it was damaged. Its long rows share this memory.
    pub fn decode<T: DeserializeOwned>(&self) -> Option<T> {
        let intact = crc32fast::hash(&self.bytes) == self.checksum;
        intact.then(|| shared::decode(&self.bytes).ok())?.map(|read: Versioned<T>| read.value)
    }

    /// Has `guard` last for as long as these bytes are held, by a clone or by a message on its way.
    pub fn keep_alive(&mut self, guard: impl Send + 'static) {
        struct Guarded<T>(Bytes, T);
        impl<T> AsRef<[u8]> for Guarded<T> {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        self.bytes = Bytes::from_owner(Guarded(std::mem::take(&mut self.bytes), guard));
    }

    /// Its length in bytes.
    pub fn size(&self) -> usize {
        self.bytes.len()
    }
}
