//! Room for pages that have large rows, while they are on their way to this worker.
//!
//! Nobody knows a page's size before it is read, and hundreds of clients may ask at once. So a replica withholds one
//! that has a large row, and says how large it is. The asker waits for that much room, and asks again.

use tokio::sync::{Semaphore, SemaphorePermit};

/// A row is large if it takes this part of the memory for reads, and at least so many bytes.
const LARGE_DIVISOR: usize = 128;
const MIN_LARGE_BYTES: usize = 256 << 10;
/// A page is held as it came, decoded, and unpacked, before its reader has a lease for it.
const COPIES: usize = 3;
/// The part of the memory for reads that those copies may take.
const ROOM_DIVISOR: usize = 2;

pub struct LargePages {
    /// A page with no larger row than this needs no room.
    pub max_row_bytes: usize,
    room_bytes: u32,
    free_bytes: Semaphore,
}

impl LargePages {
    /// For a worker whose reads may take `memory_bytes`.
    pub fn within(memory_bytes: usize) -> Self {
        let room_bytes = u32::try_from(memory_bytes / ROOM_DIVISOR).unwrap_or(u32::MAX);
        let max_row_bytes = (memory_bytes / LARGE_DIVISOR).max(MIN_LARGE_BYTES);
        Self { max_row_bytes, room_bytes, free_bytes: Semaphore::new(room_bytes as usize) }
    }

    /// Waits in line for room for a page. One that is larger than all the room comes alone.
    pub async fn room_for(&self, page_bytes: usize) -> SemaphorePermit<'_> {
        let bytes = (COPIES * page_bytes).min(self.room_bytes as usize);
        self.free_bytes.acquire_many(bytes as u32).await.expect("the semaphore is never closed")
    }
}
