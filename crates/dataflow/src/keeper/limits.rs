//! The sizes and bounds of keeping heavy keys. A *cost* is a count of rows read.

use std::time::Duration;

/// A key that costs more is heavy. That is a few milliseconds, and many times what asking a keeper takes.
pub const MAX_LIGHT_COST: u64 = 8 << 10;
/// The same in tests that force the rarer ways on small tables.
pub const CHURNED_LIGHT_COST: u64 = 40;
/// A key that has cost this many times as much is copied to a second keeper at once.
pub const BACKUP_FACTOR: u64 = 2;
/// A head of this size has about as many rows as an upquery would give it.
pub const FULL_HEAD_BYTES: usize = 96 << 10;
/// The most keys that are remembered to be heavy.
pub const MAX_KNOWN_KEYS: usize = 32 << 10;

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

/// A pass is considered once so many keys of a ranking have been cold within this time, and again whenever its sample may cost twice as much.
pub const LEAST_COLD_KEYS: u64 = 4;
pub const COLD_SPELL: Duration = Duration::from_secs(10);
/// A key that has taken this long asks for a pass again, and so on at each doubling.
pub const LONG_FLIGHT: Duration = Duration::from_secs(1);
/// After a pass there is no other for so long.
pub const PASS_REST: Duration = Duration::from_secs(60);
/// The sample of one shard may cost this many times what each cold key must have. Or else the whole pass may cost so
/// many times what those keys are thought to.
pub const SAMPLE_FACTOR: u64 = 4;
pub const PASS_FACTOR: u64 = 8;
/// A pass is made if the cold long keys have one part in so many of all rows. It is for at most so many keys.
pub const LEAST_LONG_SHARE: u64 = 4;
pub const MAX_PASS_KEYS: usize = 16 << 10;
/// Each worker sends twice its part of a head, and so many rows more.
pub const SPARE_SHARE_ROWS: usize = 8;
/// The most rows that the leader of a pass is sent. The more workers there are, the fewer keys that is, and each of
/// the others is computed at its own keeper.
pub const MAX_PASS_ROWS: usize = 2 << 20;
/// How long a worker has for its share, after which the leader of the pass scans that itself.
pub const SHARE_PATIENCE: Duration = Duration::from_secs(600);

const _: () = assert!(3 * POLL.as_millis() < CALL_PATIENCE.as_millis(), "a keeper may wait twice");
