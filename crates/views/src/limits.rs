//! The sizes and bounds of serving views.

use std::time::Duration;

use weir_types::fuel;

/// Answers have one part in this many of the caches' room, and cells the rest. A lost answer is computed from
/// memory, and a lost cell is fetched.
pub const ANSWERS_SHARE: usize = 3;
/// Together they are sure of this many parts of the room for caches, beside the store's nine.
pub const CACHE_PARTS: usize = 3;
/// A worker that starts fills at most one part in this many of its room for cells with another's.
pub const COPIED_CELLS_SHARE: usize = 2;
/// How often the caches look how much room they have, if nothing tells them sooner.
pub const RESIZE_INTERVAL: Duration = Duration::from_millis(250);
/// After they have had to shrink, they do not grow for this long. A growing cache takes whatever comes for
/// hot, so one that kept growing and shrinking would let a scan push out what really is.
pub const REGROWTH_DELAY: Duration = Duration::from_secs(10);

/// The most answers that are looked at, to tell how many each view has.
pub const MAX_ANSWERS_COUNTED: usize = 32 << 10;

/// A larger answer is not cached, but streamed to each of its readers.
pub const MAX_ANSWER_BYTES: usize = 4 << 20;
/// An answer that rests on more cells than this depends on their whole tables instead.
pub const MAX_DEPENDENCIES: usize = 4096;
/// An answer that is out of date, but fresh enough for a read, is not computed again until it is this
/// many times as old as it took to compute. So no key takes more than that share of a core.
pub const GRACE_FACTOR: u64 = 128;
/// What a round trip to the store counts for in that, and each row or shard that it brings, in nanoseconds.
pub const FETCH_FUEL: u64 = 20_000;
pub const FETCHED_ROW_FUEL: u64 = 500;
/// One whose grace is longer than this is computed again in the background when it is this old, so
/// that its readers need not wait.
pub const REFRESH_MICROS: i64 = 400_000;
/// That is given up if nobody has read the answer for this long.
pub const MAX_UNREAD_REFRESH: Duration = Duration::from_secs(3);

/// A query that scans a table is cached only if it has been seen to give no more than this.
pub const MAX_SCANNED_ANSWER_BYTES: usize = 256 << 10;
/// The queries that no view serves have the turns of so many views.
pub const UNSERVED_READERS: u32 = 8;

/// A wasteful read is learned once one miss of it costs more than this, or its misses have more than this
/// share of the fuel of all fills.
pub const MAX_UNLEARNED_FUEL: u64 = 4 * fuel::SLICE;
pub const MAX_UNLEARNED_PERCENT: u64 = 3;
/// A read is given what one write can change many keys of only if its mean miss takes so many rows. That mean begins with
/// so many misses of no rows, so that one unusual key does not decide it.
pub const LEAST_MEAN_ROWS_TO_FAN_OUT: usize = 1024;
pub const PRESUMED_SHORT_MISSES: usize = 16;
/// A fill under a limit or an aggregate is learned from before its end, once it has read so many rows. Fewer are enough
/// if it has begun to page through a key of a materialization.
pub const LONG_FILL_ROWS: usize = 32 << 10;
pub const LONG_PAGING_FILL_ROWS: usize = 1024;
/// What has been wasted counts for half once fills have spent so much more.
pub const WASTE_HALF_LIFE: u64 = 2000 * fuel::SLICE;
/// The most pieces of advice that a worker keeps waiting, and the most that it remembers having taken.
pub const MAX_QUEUED_ADVICE: usize = 1024;

/// The fuel of a round of fills on one thread. A hit waits for about that long.
pub const ROUND_FUEL: u64 = fuel::SLICE / 4;
/// A fill of up to the first of these costs little more than its wait would. So while its view has no queue, it may
/// take a round beyond its fuel, by up to the second.
pub const MAX_OVERDRAWING_FUEL: u64 = ROUND_FUEL / 3;
pub const OVERDRAFT_FUEL: u64 = 3 * ROUND_FUEL;
/// What a fill costs apart from its rows.
pub const FILL_FUEL: u64 = 3_000;
/// A fill that has [begun again](crate::restart) so often may insist on its position, if fewer than so many others do.
pub const RESTARTS_BEFORE_INSISTING: u32 = 3;
pub const MAX_INSISTENT_FILLS: usize = 2;
/// Otherwise it goes on trying for so long.
pub const RESTART_PATIENCE: Duration = Duration::from_secs(20);
/// One that is crowded out of memory even in its turn pauses for so long.
pub const CROWDED_PAUSE: Duration = Duration::from_millis(150);
/// How many fills may have outlasted their first turn, in all and for one view.
pub const MAX_FLIGHTS: usize = 1024;
pub const MAX_FLIGHTS_PER_VIEW: usize = 256;
/// A read that has waited this long for its turn is refused: if it joined a short queue, and otherwise.
pub const SHORT_QUEUE: usize = 256;
pub const MAX_SHORT_QUEUE_AGE: Duration = Duration::from_secs(10);
pub const MAX_QUEUE_AGE: Duration = Duration::from_secs(1);
/// A view is in a storm once its queue has been longer than this, which is four full pipelines, for so long.
pub const LONG_QUEUE: usize = 1024;
pub const MAX_STANDING: Duration = Duration::from_millis(500);
/// Pipelined reads are then refused if they would wait longer than this, until none has been for so long.
pub const STORM_QUEUE_AGE: Duration = Duration::from_millis(5);
pub const STORM_LULL: Duration = Duration::from_millis(250);
/// Their wait is reckoned from how fast the queue was served in the last such period. A shorter queue than this takes all.
pub const STORM_DRAIN_PERIOD: Duration = Duration::from_millis(40);
pub const LEAST_STORM_QUEUE: usize = 32;
/// A worker is overloaded once its queues have together been long, and a newcomer's wait over the first, for the second.
pub const OVERLOAD_WAIT: Duration = Duration::from_secs(1);
pub const OVERLOAD_STANDING: Duration = Duration::from_millis(1500);
/// They are then cut to what it serves in this time, but to no fewer than so many for a view, until none is refused for so long.
pub const OVERLOAD_QUEUE_AGE: Duration = Duration::from_millis(400);
pub const LEAST_OVERLOAD_QUEUE: usize = 4;
pub const OVERLOAD_LULL: Duration = Duration::from_secs(1);
/// They are looked at this often.
pub const OVERLOAD_PERIOD: Duration = Duration::from_millis(200);
/// A view has a crowd once most of its misses have gone unanswered in so many periods in a row. Each lasts at least so long,
/// and has at least so many misses. With none for two periods the crowd has left.
pub const CROWD_PERIODS: u32 = 3;
pub const CROWD_PERIOD: Duration = Duration::from_secs(1);
pub const LEAST_CROWD_MISSES: usize = 4;
/// It may then have as many fills as it answers in a period, and at least so many more than there are threads.
pub const SPARE_FLIGHTS: usize = 2;
/// The [reach](crate::reach), if there is any, is within these. The most is about a second, after which an answer is stale.
pub const LEAST_REACH: u64 = 12;
pub const MAX_REACH: u64 = 96;
/// It grows while more than one read is beyond it for so many misses. Each has about ten others made again.
pub const MISSES_PER_LATE_FILL: u64 = 256;
/// How long a read waits for the cache to reach its floor.
pub const MAX_LAG: Duration = Duration::from_secs(5);

const _: () =
    assert!(2 * MAX_FLIGHTS_PER_VIEW <= MAX_FLIGHTS, "one slow view must leave room for others");
const _: () = assert!(FILL_FUEL < ROUND_FUEL && ROUND_FUEL < fuel::SLICE, "a slice always waits");

/// A view is failing once its reads have failed for so long, with no longer gap than this.
pub const FAILING_AFTER: Duration = Duration::from_secs(3);
pub const FAILURE_GAP: Duration = Duration::from_secs(1);
/// A read that is given up after so long has failed.
pub const LONG_WAIT: Duration = Duration::from_millis(90);
