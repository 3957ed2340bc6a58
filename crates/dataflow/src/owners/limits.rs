//! The sizes and bounds of keeping heavy keys. A *cost* is a count of rows read.

use std::time::Duration;

/// A key that has cost this many times as much is copied to a second keeper at once.
pub const BACKUP_FACTOR: u64 = 2;
/// A fill spends at most this on the changes to a heavy key from before it asked. It would rather begin again.
pub const FILL_BRIDGE_ALLOWANCE: u64 = 4 << 10;
/// A head of this size has about as many rows as an upquery would give it.
pub const FULL_HEAD_BYTES: usize = 96 << 10;
/// The most keys that are remembered to be heavy. Then the cheaper half are forgotten.
pub const MAX_KNOWN_KEYS: usize = 32 << 10;

/// Keys that usually cost this much are recalled from their homes, which hold those that do. It takes more where many
/// shards are local.
pub const LEAST_MEDIUM_COST: u64 = 64;
/// A recall may take a few round trips, so it is not hedged before this. A home that loses is passed over for so long.
pub const LEAST_HEDGE_DELAY: Duration = Duration::from_millis(30);
pub const SUSPICION: Duration = Duration::from_millis(500);

/// How long a keeper holds a request before it says that it is still at work, and how long its caller waits.
pub const POLL: Duration = Duration::from_millis(200);
pub const CALL_PATIENCE: Duration = Duration::from_millis(750);
/// How long a keeper waits for an operator that is behind, before it gives what that has.
pub const OPERATOR_PATIENCE: Duration = Duration::from_millis(20);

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
