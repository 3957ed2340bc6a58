//! The sizes and bounds of upqueries. A *cost* is a count of rows read.

/// What a lookup costs besides its rows.
pub const LOOKUP_COST: u64 = 16;
/// A key that has cost this much is walked in order instead, if it can be.
pub const MAX_COST_BEFORE_WALK: u64 = 1024;
/// A transaction computes a key itself up to this cost, so that it records just what it has read.
pub const MAX_COST_IN_TRANSACTION: u64 = 16 << 10;
/// After more writes than this, it does so rather than amend a kept key by all of them.
pub const FEW_WRITES: usize = 64;

/// How many rows are joined, or looked for, together.
pub const BATCH_ROWS: usize = 1024;
/// The most lookups in a round, and how many shards a scan asks at first.
pub const MAX_LOOKUPS: usize = 1024;
pub const FIRST_SHARDS: usize = 8;
/// A round that brings more than this is followed by a smaller one.
pub const ROUND_BYTES: usize = 1 << 20;

/// What handling a row costs, apart from its expressions, and how many are handled between two pauses.
pub const ROW_FUEL: u64 = 256;
pub const SLICE_ROWS: usize = (weir_types::fuel::SLICE / ROW_FUEL) as usize;

/// Groups that take one part in so many of the memory are not split further, since each part costs a pass.
pub const LEAST_GROUPS_SHARE: usize = 8;

/// A head of a key with `n` rows has the root of `n` to spare, up to this.
pub const MAX_SPARE_ROWS: usize = 1024;
pub const MAX_HEAD_BYTES: usize = 128 << 10;
/// A materialization that is read whole is kept as one head if it has no more than this.
pub const MAX_WHOLE_ROWS: usize = 16 << 10;
pub const MAX_WHOLE_BYTES: usize = 192 << 10;
/// A range of so many rows is a page of a long read. Each may cost all of its key, so it is given as many as fit in
/// one part in so many of the memory, up to so many bytes.
pub const LEAST_PAGE_ROWS: usize = 4096;
pub const PAGE_SHARE: usize = 64;
pub const MAX_PAGE_BYTES: usize = 8 << 20;

/// The rows of an index that a walk asks for at a time, at the most.
pub const MAX_WALKED_ROWS: usize = 4096;
/// To tell which of two lists is shorter, so many rows of each are read at first, at a time, and in a round of many lists.
pub const FIRST_RACED_ROWS: usize = 16;
pub const MAX_RACED_ROWS: usize = 4096;
pub const RACED_ROWS_PER_ROUND: usize = 2 * MAX_RACED_ROWS;
/// The first rows of a ranking in which a `min` or a `max` is looked for.
pub const EXTREME_ROWS: usize = 16;
/// The most keys whose rows are counted apart, in a sample.
pub const MAX_COUNTED_KEYS: usize = 128 << 10;
/// Routes are kept for so many versions of the catalog.
pub const MAX_CATALOGS: usize = 4;
