//! The crate's sizes and durations.

use std::time::Duration;

use weir_txn::Gateway;

/// How often each worker looks whether it has become an applier.
pub const DRIVER_INTERVAL: Duration = Duration::from_millis(200);
/// The pause before an applier that has failed starts again. It doubles up to the second.
pub const RESTART_PAUSE: (Duration, Duration) =
    (Duration::from_millis(100), Duration::from_secs(2));
/// The pause before a small step is tried again.
pub const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// An idle applier proves its tables fresh this often.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// The least and the most time between a busy applier's rounds, unless a strict read is waiting.
pub const ROUND_INTERVAL: (Duration, Duration) =
    (Duration::from_millis(5), Duration::from_millis(40));
/// Within those, rounds are so many times as far apart as a probe of the upstream takes.
pub const ROUNDS_PER_PROBE: u32 = 8;
/// How long a round waits for the changes that its probe has shown to exist.
pub const ARRIVAL_WAIT: Duration = Duration::from_millis(1);
/// The upstream sends only what it has flushed. It is made to flush if it has not done so in this time.
pub const FLUSH_WAIT: Duration = Duration::from_millis(10);
/// The most probes that an applier which is behind remembers, besides those that reads wait for.
pub const MAX_GOALS: usize = 512;
/// The most calls that wait for an applier. Each worker makes one at a time.
pub const MAX_WAITERS: usize = 4096;

/// How often the upstream's indexes and new tables are looked for.
pub const INDEX_INTERVAL: Duration = Duration::from_millis(500);
/// The longest pause before a managed publication is tried again with a table that was in use.
pub const MAX_MEND_PAUSE: Duration = Duration::from_secs(8);
/// The pause after Weir has queued for such a table in vain, and so has stalled its users. It doubles up to the second.
pub const QUEUE_PAUSE: (Duration, Duration) = (Duration::from_secs(15), Duration::from_secs(900));
/// How often a copy tells the log how far it has come.
pub const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);
/// The pause before stopped tables are tried again. It doubles up to the second.
pub const STOPPED_PAUSE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(60));
/// That pause is also at least so many times as long as the last try took.
pub const PAUSES_PER_FAILED_COPY: u32 = 4;
/// The least time between two copies of all tables for slots that have failed. It doubles up to the second.
pub const NEW_SLOT_PAUSE: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(600));

/// The pause before the tables of release 0.2 are compared with the upstream's. It doubles up to the second while that fails.
pub const PROOF_PAUSE: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(4));
/// The most shapes of that release which one entry completes.
pub const SHAPES_PER_ENTRY: usize = 64;

/// How often a copy looks whether any session of the upstream is waiting for it.
pub const WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// How long a query of a copy may keep such a session waiting.
pub const MAX_OBSTRUCTION: Duration = Duration::from_secs(1);
/// How long a copy that begins no query may keep its snapshot from such a session.
pub const MAX_STALL: Duration = Duration::from_secs(30);
/// How long Weir waits for a table that the upstream has locked, before it leaves that table for later.
pub const LOCK_WAIT: Duration = Duration::from_secs(2);

/// How often a new slot that waits for the upstream's transactions looks which that is.
pub const SLOT_WAIT_REPORTED: Duration = Duration::from_secs(2);
/// How often an applier makes a new connection, to see whether its host's name still stands for the same server.
pub const REDIAL_INTERVAL: Duration = Duration::from_secs(2);

/// How long the upstream may take to let a connection in.
pub const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);
/// How long it may take over a probe, or leave the replication stream silent although it is asked for a reply.
pub const PROBE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long it may be silent otherwise. A new slot waits for all open transactions.
pub const SILENCE_TIMEOUT: Duration = Duration::from_secs(600);
/// How often it is told how far its slot may be advanced.
pub const CONFIRM_INTERVAL: Duration = Duration::from_millis(250);

/// How long a read waits for an applier that has reported a failure, for one that makes no progress, and for any.
pub const READ_WAITS: [Duration; 3] =
    [Duration::from_secs(1), Duration::from_secs(10), Duration::from_secs(30)];

/// A larger table is staged at the shards, and a smaller one goes through the log.
pub const MIN_STAGED_BYTES: u64 = 8 << 20;
/// The fewest and the most of the upstream's pages that one query of a copy reads.
pub const RANGE_PAGES: (u64, u64) = (256, 8192);
/// About what it costs to read and apply a byte of the upstream's text.
pub const BYTE_FUEL: u64 = 8;
/// What a change takes in memory, besides its rows.
pub const CHANGE_BYTES: usize = 128;
/// The fewest and the most rows that are looked up together.
pub const LOOKAHEAD_ROWS: (usize, usize) = (4, 2048);
/// In one commit, the search for a table's rows that have no key passes over at most so many [batches](batch_bytes).
pub const SEARCHED_BATCHES: usize = 2;
/// An applier or a copy holds about so many [batches](batch_bytes) at once, in one form or another.
pub const BATCHES_HELD: usize = 8;

/// About the most that one commit of an applier holds.
pub fn batch_bytes(gateway: &Gateway) -> usize {
    (gateway.budget().limit() / 64).clamp(128 << 10, 4 << 20)
}

/// The longest message that is read from the upstream. The text of a `bytea` is twice as long as its value.
pub fn message_bytes(gateway: &Gateway) -> usize {
    (gateway.budget().limit() / 3).clamp(4 << 20, 160 << 20)
}

/// How many connections a copy reads through.
pub fn copy_connections(gateway: &Gateway) -> usize {
    (2 * gateway.threads()).min(8)
}
