//! The sizes and bounds of owning keys. A *cost* is a count of rows read.

use std::time::Duration;

/// How many workers hold a heavy key for the cluster.
pub const OWNERS: usize = 2;
/// What following its unread heavy keys may cost a worker in a second, for each core. That is about a twentieth of its time.
pub const UNREAD_UPKEEP_PER_CORE: u64 = 1_000_000_000 / crate::limits::FOLLOWING_FUEL / 20;
pub const PAYING_INTERVAL: Duration = Duration::from_secs(1);
/// They may take one part in so many of its cache, be so many, and stay unread for so long.
pub const HOLDINGS_SHARE: usize = 8;
pub const MAX_HOLDINGS: usize = 4096;
pub const MAX_UNREAD_MICROS: i64 = 24 * 3600 * 1_000_000;
/// How often they are written to disk, and offered to their other owners. The second is for tests.
pub const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);
pub const CHURNED_CHECKPOINT_INTERVAL: Duration = Duration::from_millis(500);
pub const MAX_CHECKPOINT_BYTES: usize = 32 << 20;
pub const KEYS_PER_OFFER: usize = 64;
/// So many keys of one shape are read for a checkpoint without a pause.
pub const KEYS_PER_BATCH: usize = 128;
/// How long a worker that has started waits for the others, before it restores its checkpoint without them, and how often it tries.
pub const PEERS_PATIENCE: Duration = Duration::from_secs(5);
pub const RESTORE_ATTEMPTS: u32 = 4;

/// How long a fill waits for either owner of a heavy key to reach its position, before it takes the key there itself.
pub const LAG_PATIENCE: Duration = Duration::from_secs(2);
/// A head of this size has about as many rows as an upquery would give it.
pub const FULL_HEAD_BYTES: usize = 96 << 10;
/// The most keys that are remembered to be heavy. Then the cheaper half are forgotten.
pub const MAX_KNOWN_KEYS: usize = 32 << 10;

/// Keys that usually cost this much are asked of their homes, which hold those that do. It takes more where many
/// shards are local.
pub const LEAST_MEDIUM_COST: u64 = 64;
/// A home may need a few round trips, so it has this much longer than a lookup. A home that loses is passed over for so long.
pub const HEDGE_SLACK: Duration = Duration::from_millis(20);
pub const SUSPICION: Duration = Duration::from_millis(500);
/// One that is answering other calls has so many times as long. Its asker would only do the same work, with more round trips.
pub const WELL_HOME_FACTOR: u32 = 8;

/// How long an owner holds a request before it says that it is still at work, and how long its caller waits.
pub const POLL: Duration = Duration::from_millis(200);
pub const CALL_PATIENCE: Duration = Duration::from_millis(750);
/// How long an owner waits for an operator that is behind, before it gives what that has.
pub const OPERATOR_PATIENCE: Duration = Duration::from_millis(20);

/// The most keys that an owner has been asked for and lacks, and how many of one index it computes at once.
pub const MAX_FLIGHTS: usize = 16 << 10;
pub const COMPUTED_AT_ONCE: usize = 4;
/// A key's first [trial](super::turns) lasts this long, and each further one so many times as long.
pub const FIRST_TRIAL: Duration = Duration::from_secs(1);
pub const TRIAL_GROWTH: u32 = 8;
/// A key that changes while it is computed is tried as a light one after this long, and after so many times what the last try took.
pub const RECHECK_INTERVAL: Duration = Duration::from_secs(2);
pub const RECHECK_REST: u32 = 16;
/// About what each flight holds while it waits for its turn.
pub const FLIGHT_BYTES: usize = 4 << 10;
/// A flight that nobody has asked for in this time is given up, unless it is one of so many. Those are for readers that retry.
pub const ASKER_PATIENCE: Duration = Duration::from_millis(1500);
pub const MAX_UNASKED_FLIGHTS: usize = COMPUTED_AT_ONCE;
/// A computation that others have crowded out of memory is tried so often, with this pause in between.
pub const CROWDED_ATTEMPTS: u32 = 40;
pub const CROWDED_PAUSE: Duration = Duration::from_millis(250);

const _: () = assert!(3 * POLL.as_millis() < CALL_PATIENCE.as_millis(), "an owner may wait twice");
