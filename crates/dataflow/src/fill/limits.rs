//! The bounds on short keys, and on the portions of long upqueries.

use std::time::Duration;

/// The reader of a cheaper key rests on its few rows even if it makes a cell of it. Its answer is then true from further back.
pub const LEAST_COST_TO_REST_ON_CELL: u64 = 32;

/// How many portions of each kind a worker computes at once, for each of its cores. They also wait for disks and for other workers.
pub const PORTIONS_PER_CORE: usize = 4;
/// A portion gives way after so many slices, and is then charged for about the round of rows that it holds.
pub const SLICES_PER_TURN: usize = 32;
pub const SUSPENDED_PORTION_BYTES: usize = 1 << 20;
/// How often the worker of a portion is pinged, how long it has to answer, and how long it has for the portion.
pub const PING_INTERVAL: Duration = Duration::from_millis(500);
pub const PING_PATIENCE: Duration = Duration::from_millis(1500);
pub const PORTION_PATIENCE: Duration = Duration::from_secs(600);
/// For how long work stays urgent after its last sign of a reader. Those come with each ping.
pub const URGENCY: Duration = PING_INTERVAL.saturating_mul(2);
/// The rows in a portion in tests, and the most bytes that come back for one: usually, and at times.
pub const CHURNED_PORTION_ROWS: usize = 4;
pub const CHURNED_REDUCED_BYTES: [usize; 2] = [64 << 10, 1];
