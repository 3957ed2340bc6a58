//! The limits of notifications and watches.

use std::time::Duration;

/// These two are PostgreSQL's. A watch's payload has no such limit.
pub const MAX_CHANNEL_BYTES: usize = 63;
pub const MAX_PAYLOAD_BYTES: usize = 7999;
/// The longest query that can be watched.
pub const MAX_QUERY_BYTES: usize = 16 << 10;
/// One session's unread notifications may take one part in so many of the memory for sessions.
pub const UNREAD_SHARE: usize = 8;
/// Likewise for those of all sessions together.
pub const ALL_UNREAD_SHARE: usize = 2;
/// So much may be unread even if the memory for sessions is used up, since that is no fault of a prompt listener.
pub const FREE_UNREAD_BYTES: usize = 256 << 10;
/// How much a listener is still sent once it is sure to lose its connection.
pub const LAST_UNREAD_BYTES: usize = 256 << 10;

/// About what each of these takes, besides its texts.
pub const ACTION_BYTES: usize = 256;
pub const POSTED_BYTES: usize = 160;
pub const TUNING_BYTES: usize = 512;
pub const WATCH_BYTES: usize = 1 << 10;
/// About what it costs to carry out an action.
pub const ACTION_FUEL: u64 = 2048;

/// How long a commit waits for its notifications to reach this worker's mailboxes.
pub const DISPATCH_PATIENCE: Duration = Duration::from_secs(1);

/// How many answers of one shape of query are computed at once.
pub const FILLS_FOR_A_SHAPE: usize = 64;
/// After a version has ended, this lets the rest of its entry be applied.
pub const SETTLING: Duration = Duration::from_millis(1);
/// How often the topics look for a new catalog, if no version ends.
pub const CATALOG_POLL: Duration = Duration::from_millis(50);
/// How often they look whether they still meet their staleness bounds. That takes a pass over all of them.
pub const PROOF_POLL: Duration = Duration::from_millis(500);
/// An answer is computed again no sooner than this.
pub const LEAST_INTERVAL: Duration = Duration::from_millis(10);
/// After a computation a topic rests for as long as that took, but for at most half of the usual staleness bound.
pub const LONGEST_REST: Duration = Duration::from_millis(500);
/// A topic goes on trying for at least this long, however small its bound.
pub const LEAST_PATIENCE: Duration = Duration::from_secs(1);
/// How long a topic waits after a fill that the worker could not make.
pub const RETRY_AFTER: Duration = Duration::from_millis(100);
