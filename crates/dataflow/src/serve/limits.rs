//! The bounds on giving keys, and on copying cells to a worker that starts.

use std::time::Duration;

/// The most requests for an exact position that an owner answers at once, and the most rows that it sends for one, in bytes.
pub const MAX_EXACT_REQUESTS: usize = 1024;
pub const MAX_REPLY_BYTES: usize = 256 << 10;
/// How long a home waits for its cells to reach the asker's position, before it does without if it has none of the keys, and else declines.
pub const CELLS_PATIENCE: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(150)];

/// A new view's key is computed ahead if it seems to cost so many times what a light one may. From files that is about 50 ms.
pub const LEAST_PREPARED_FACTOR: u64 = 8;
/// So many keys of one index are for each worker, and at least so many in all.
pub const PREPARED_KEYS_PER_WORKER: usize = 32;
pub const LEAST_PREPARED_KEYS: usize = 256;
/// For how long a replica counts lists before it replies, and how long it is waited for.
pub const COUNTING_SLICE: Duration = Duration::from_millis(500);
pub const COUNTING_PATIENCE: Duration = Duration::from_secs(10);

/// A worker that starts asks so many others for their count of cells, once it knows them, which it looks for so often.
pub const DONORS_ASKED: usize = 3;
pub const WARMING_POLL: Duration = Duration::from_millis(50);
/// With up to so many workers for each replica of a shard, it also copies the cells that have been read only once.
pub const FEW_WORKERS_PER_REPLICA: usize = 2;
/// Fewer cells than this take no time that a client or an operator should wait for.
pub const LEAST_AWAITED_CELLS: u64 = 32 << 10;
/// How long it waits to reach its donor's position, and for how long it then copies at most.
pub const CATCH_UP_PATIENCE: Duration = Duration::from_secs(60);
pub const MAX_WARMING: Duration = Duration::from_secs(10);
/// If its donor has so many bytes of segments, it is also not ready until it has loaded its own, or for so long.
pub const LEAST_AWAITED_BYTES: usize = 64 << 20;
pub const MAX_LOADING: Duration = Duration::from_secs(20);
/// One reply has the cells of at most so many slots of the donor's cache, and about so many bytes of rows.
pub const MAX_DONATED_SLOTS: u32 = 1024;
pub const MAX_DONATED_BYTES: usize = 128 << 10;
