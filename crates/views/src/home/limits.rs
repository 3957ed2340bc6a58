//! The sizes and bounds of forwarding reads.

use std::time::Duration;

/// To fetch a cell from another worker, hold it and follow it costs about as much as so many forwarded reads. So does
/// computing and holding an answer that its home has already.
pub const FORWARDS_PER_CELL: u32 = 4;
pub const FORWARDS_PER_ANSWER: u32 = 6;
/// About what a forwarded read costs both workers, with its share of their packets.
pub const FORWARD_FUEL: u64 = 40_000;
/// A statement's price begins as if so many of its keys had needed a cell each. Older keys count for half, each time
/// that there have been the most.
pub const PRESUMED_KEYS: u32 = 16;
pub const MAX_PRICED_KEYS: u32 = 512;
/// No fill counts for more cells than this, so that one large key does not set the price of all.
pub const MAX_PRICED_CELLS: u32 = 64;
/// A gateway [ventures](super::policy) to fill a statement's keys while under one such fill in the first number fetches anything.
/// Beyond that, each that does is followed by about the second number of rented misses.
pub const VENTURES_PER_FETCH: i32 = 16;
pub const RENTALS_PER_FETCH: i32 = 128;
/// It remembers so many fetches, since many may be under way before the first has ended, and forgives so many in a row.
pub const REMEMBERED_FETCHES: i32 = 16;
pub const FORGIVEN_FETCHES: i32 = 2;
/// A statement is always left to its home once so many more of its fills have read all shards than have not.
pub const LEAST_SCANS: u8 = 2;
pub const MAX_SCANS: u8 = 8;
/// One that its home would not take is not forwarded for so many misses.
pub const RESTED_MISSES: u32 = 256;

/// The tally remembers one key for so many bytes of the caches, and so about as many keys as those could hold.
pub const CACHE_BYTES_PER_KEY: usize = 2 << 10;
pub const LEAST_TALLIED_KEYS: usize = 64;

/// A larger query, larger parameters or a larger answer stay at the gateway.
pub const MAX_QUERY_BYTES: usize = 16 << 10;
pub const MAX_PARAMS_BYTES: usize = 1 << 10;
pub const MAX_REPLY_BYTES: usize = 64 << 10;
/// How many reads may be away at once, and how many guests may be waiting. In between it goes by the memory for fills.
pub const LEAST_PLACES: usize = 16;
pub const MAX_PLACES: usize = 4096;

/// About what a guest's plan takes. Those may have one part in so many of the caches' room, and always be so many.
pub const PLAN_BYTES: usize = 24 << 10;
pub const PLANS_SHARE: usize = 6;
pub const LEAST_PLANS: usize = 32;
pub const MAX_PLANS: usize = 16 << 10;
/// One that is not used in so many reviews is dropped, and lets go of its catalog.
pub const MAX_UNUSED_REVIEWS: u32 = 60;
pub const REVIEW_INTERVAL: Duration = Duration::from_millis(500);

/// A worker that has come up gets its keys over so many.
pub const WARMING_REVIEWS: u64 = 60;

/// A read of a pipeline is forwarded two entries behind the gateway, unless that is over 30 ms. Entries are at most 10 ms
/// apart under load, and homes have one before the next comes otherwise.
pub const SET_BACK_ENTRIES: u64 = 2;
pub const MAX_SET_BACK_MICROS: i64 = 30_000;
/// A home waits at least so long to reach the floor of a read.
pub const LEAST_LAG_PATIENCE: Duration = Duration::from_millis(15);
/// A read of all shards may take so much longer than others, before it is slow.
pub const SCAN_SLACK: Duration = Duration::from_millis(135);
/// A home that is well gets so many times as long.
pub const WELL_HOME_FACTOR: u32 = 16;
/// How long a home works for a read. It is not told if that has been cancelled.
pub const HOME_PATIENCE: Duration = Duration::from_secs(3);
/// How long a gateway serves its copy of an answer from all shards, to the reads whose floor that meets.
pub const COPY_GRACE_MICROS: i64 = 100_000;

const _: () = assert!(COPY_GRACE_MICROS < crate::limits::REFRESH_MICROS, "a copy is not refreshed");
const _: () = assert!(PLANS_SHARE > crate::limits::ANSWERS_SHARE, "plans take the answers' room");
