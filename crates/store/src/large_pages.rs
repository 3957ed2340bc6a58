//! Room for pages, while they are on their way to this worker.
//!
//! Nobody knows a page's size before it is read, and hundreds of clients may ask at once. So each request says how much
//! it may bring, which is less the more of them are under way. A replica withholds a reply that is larger, or that has
//! a large row, and says how large it is. The asker waits for that much room, and asks again.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit};

/// A row is large if it takes this part of the memory for reads, and at least so many bytes.
const LARGE_DIVISOR: usize = 128;
const MIN_LARGE_BYTES: usize = 256 << 10;
/// A page is held as it came, decoded, and unpacked, before its reader has a lease for it.
const COPIES: usize = 3;
/// The part of the memory for reads that those copies may take.
const ROOM_DIVISOR: usize = 2;
/// The requests that are under way share this part of the memory for reads, and at least so many bytes.
const SHARED_DIVISOR: usize = 8;
const MIN_SHARED_BYTES: usize = 4 << 20;
/// Any request may bring this much, which is about what the request itself takes.
const MIN_ALLOWED_BYTES: usize = 4 << 10;

/// What a reply may bring.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    /// In any one row.
    pub row_bytes: usize,
    /// In all.
    pub bytes: usize,
}

impl Allowance {
    pub const UNLIMITED: Self = Self { row_bytes: usize::MAX, bytes: usize::MAX };
    /// For a request whose reply is only timed.
    pub const NOTHING: Self = Self { row_bytes: 0, bytes: 0 };
}

/// Counts a request as under way, until it is dropped.
pub struct UnderWay {
    _count: Arc<()>,
}

pub struct LargePages {
    /// A page with no larger row than this needs no room.
    max_row_bytes: usize,
    shared_bytes: usize,
    /// Each request that is under way has a clone.
    under_way: Arc<()>,
    room_bytes: u32,
    free_bytes: Semaphore,
}

impl LargePages {
    /// For a worker whose reads may take `memory_bytes`.
    pub fn within(memory_bytes: usize) -> Self {
        let room_bytes = u32::try_from(memory_bytes / ROOM_DIVISOR).unwrap_or(u32::MAX);
        let max_row_bytes = (memory_bytes / LARGE_DIVISOR).max(MIN_LARGE_BYTES);
        Self {
            max_row_bytes,
            shared_bytes: (memory_bytes / SHARED_DIVISOR).max(MIN_SHARED_BYTES),
            under_way: Arc::default(),
            room_bytes,
            free_bytes: Semaphore::new(room_bytes as usize),
        }
    }

    /// What one more request may bring, if its call has room for a reply of `room_bytes`, or for none.
    ///
    /// The `n`th at once gets one part in `n`. So however many replies of one size there are, they fit together.
    pub fn allow(&self, room_bytes: usize) -> (Allowance, UnderWay) {
        let share_bytes =
            (self.shared_bytes / Arc::strong_count(&self.under_way)).max(MIN_ALLOWED_BYTES);
        let allowance = match room_bytes {
            0 => Allowance { row_bytes: self.max_row_bytes, bytes: share_bytes },
            // The next replica's reply is often a little larger.
            _ => Allowance { row_bytes: usize::MAX, bytes: room_bytes + room_bytes / 4 },
        };
        (allowance, UnderWay { _count: self.under_way.clone() })
    }

    /// Waits in line for room for a page. One that is larger than all the room comes alone.
    pub async fn room_for(&self, page_bytes: usize) -> SemaphorePermit<'_> {
        let bytes = (COPIES * page_bytes).min(self.room_bytes as usize);
        self.free_bytes.acquire_many(bytes as u32).await.expect("the semaphore is never closed")
    }
}

#[test]
fn the_more_requests_are_under_way_the_less_each_may_bring() {
    const PAGE_BYTES: usize = 512 << 10;
    let pages = LargePages::within(32 << 20);
    let crowd = Vec::from_iter((0..2000).map(|_| pages.allow(0)));
    let full = crowd.iter().filter(|(allowance, _)| allowance.bytes >= PAGE_BYTES);
    assert_eq!(full.count(), 8);
    assert!(pages.allow(PAGE_BYTES).0.bytes >= PAGE_BYTES, "one that has room must get its page");
    drop(crowd);
    assert_eq!(pages.allow(0).0.bytes, 4 << 20);
}
