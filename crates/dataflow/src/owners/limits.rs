//! The sizes and bounds of keeping heavy keys. A *cost* is a count of rows read.

use std::time::Duration;

/// A key that costs more is heavy. That is a few milliseconds, and many times what asking a keeper takes.
pub const MAX_LIGHT_COST: u64 = 8 << 10;
/// The same in tests that force the rarer ways on small tables.
pub const CHURNED_LIGHT_COST: u64 = 40;
/// A key that has cost this many times as much is copied to a second keeper at once.
pub const BACKUP_FACTOR: u64 = 2;
/// A fill spends at most this on the changes to a heavy key from before it asked. It would rather begin again.
pub const FILL_BRIDGE_ALLOWANCE: u64 = 4 << 10;
/// A crew has the root of the number of workers, and at least so many. The second is for tests.
pub const LEAST_CREW: usize = 3;
pub const CHURNED_CREW: usize = 2;
/// A head of this size has about as many rows as an upquery would give it.
pub const FULL_HEAD_BYTES: usize = 96 << 10;
/// The most keys that are remembered to be heavy. Then the cheaper half are forgotten.
pub const MAX_KNOWN_KEYS: usize = 32 << 10;

/// Keys that usually cost this much are recalled from their homes, which hold those that do. It takes more where many
/// shards are local.
pub const LEAST_MEDIUM_COST: u64 = 64;
/// What a recall costs both workers, and what doing without a copy of a heavy key is taken to, since its keepers may lose it.
pub const RECALL_COST: u64 = 192;
pub const COPY_COST: u64 = 512;
/// The most recalls that a home answers at once, and the most rows that it sends for one, in bytes.
pub const MAX_RECALLS: usize = 1024;
pub const MAX_RECALLED_BYTES: usize = 256 << 10;
/// How long a home waits for its cells to reach the asker's position, before it does without: if it has none of the keys, and if it has.
pub const CELLS_PATIENCE: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(150)];
/// A recall may take a few round trips, so it is not hedged before this. A home that loses is passed over for so long.
pub const LEAST_HEDGE_DELAY: Duration = Duration::from_millis(30);
pub const SUSPICION: Duration = Duration::from_millis(500);

/// How many portions of each kind a worker computes at once, for each of its cores. They also wait for disks and for other workers.
pub const PORTIONS_PER_CORE: usize = 4;
/// A portion gives way after so many slices, and is then charged for about the round of rows that it holds.
pub const SLICES_PER_TURN: usize = 32;
pub const SUSPENDED_PORTION_BYTES: usize = 1 << 20;
/// How often the worker of a portion is pinged, how long it has to answer, and how long it has for the portion.
pub const PING_INTERVAL: Duration = Duration::from_millis(500);
pub const PING_PATIENCE: Duration = Duration::from_millis(1500);
pub const PORTION_PATIENCE: Duration = Duration::from_secs(600);
/// The rows in a portion in tests, and the most bytes that come back for one: usually, and at times.
pub const CHURNED_PORTION_ROWS: usize = 4;
pub const CHURNED_REDUCED_BYTES: [usize; 2] = [64 << 10, 1];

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
/// One reply has the cells of at most so many slots of the donor's cache, and about so many bytes of rows.
pub const MAX_DONATED_SLOTS: u32 = 1024;
pub const MAX_DONATED_BYTES: usize = 128 << 10;

/// How long a keeper holds a request before it says that it is still at work, and how long its caller waits.
pub const POLL: Duration = Duration::from_millis(200);
pub const CALL_PATIENCE: Duration = Duration::from_millis(750);
/// How long a keeper waits for an operator that is behind, before it gives what that has.
pub const OPERATOR_PATIENCE: Duration = Duration::from_millis(20);
/// How long a worker waits to reach the position of a head or of a pass.
pub const POSITION_PATIENCE: Duration = Duration::from_secs(2);

/// The most keys that a keeper has been asked for and lacks, and how many of one index it computes at once.
pub const MAX_FLIGHTS: usize = 16 << 10;
pub const COMPUTED_AT_ONCE: usize = 4;
/// About what each of those holds while it waits for its turn.
pub const FLIGHT_BYTES: usize = 4 << 10;
/// A flight that nobody has asked for in this time is given up, unless it is one of so many. Those are for readers that retry.
pub const ASKER_PATIENCE: Duration = Duration::from_millis(1500);
pub const MAX_UNASKED_FLIGHTS: usize = COMPUTED_AT_ONCE;
/// A computation that others have crowded out of memory is tried so often, with this pause in between.
pub const CROWDED_ATTEMPTS: u32 = 40;
pub const CROWDED_PAUSE: Duration = Duration::from_millis(250);

const _: () = assert!(3 * POLL.as_millis() < CALL_PATIENCE.as_millis(), "a keeper may wait twice");
