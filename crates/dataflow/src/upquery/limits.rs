//! The sizes and bounds of upqueries. A *cost* is a count of rows read.

/// What a lookup costs besides its rows.
pub const LOOKUP_COST: u64 = 16;
/// A key that has cost this much is walked in order instead, if it can be.
pub const MAX_COST_BEFORE_WALK: u64 = 1024;
/// A walk that could be a scatter instead is given up at this cost, in all and for each row that is wanted.
pub const LEAST_WALKED_COST: u64 = 128 << 10;
pub const WALKED_COST_PER_ROW: u64 = 32;
/// Beneath a key that has no limit, a row is asked of its owners once it has cost so many times what a light key may.
pub const KEPT_ROW_FACTOR: u64 = 16;
/// A transaction computes a key itself up to this cost, so that it records just what it has read.
pub const MAX_COST_IN_TRANSACTION: u64 = 16 << 10;
/// After more writes than this, it does so rather than amend a kept key by all of them.
pub const FEW_WRITES: usize = 64;

/// A key is computed in place if it costs up to this, and has no wider row. So many go together, and may cost so much in all.
pub const MAX_IN_PLACE_COST: u64 = 512;
pub const MAX_IN_PLACE_ROW_BYTES: usize = 1024;
pub const IN_PLACE_KEYS: usize = 32;
pub const MAX_IN_PLACE_BATCH_COST: u64 = 2 * MAX_IN_PLACE_COST;
/// It cannot pause, so it takes no further batch once it has spent this. Nor may the expressions of one step spend more.
pub const IN_PLACE_FUEL: u64 = weir_types::fuel::SLICE / 4;
pub const IN_PLACE_ROW_FUEL: u64 = 64;
/// After so many attempts in a row have given no key, one is made only for each so many that could be.
pub const VAIN_ATTEMPTS: u8 = 16;
pub const RESTED_ATTEMPTS: u8 = 8;

/// How many rows are joined, or looked for, together.
pub const BATCH_ROWS: usize = 1024;
/// A batch also ends once the bytes of its rows and the fuel of their expressions come to this.
pub const BATCH_WEIGHT: u64 = weir_types::fuel::SLICE * 3 / 4;
/// The most lookups in a round, and how many shards a scan asks at first.
pub const MAX_LOOKUPS: usize = 1024;
pub const FIRST_SHARDS: usize = 8;
/// A round that brings more than this is followed by a smaller one.
pub const ROUND_BYTES: usize = 1 << 20;

/// A longer resident list is read as the store reads one, a page at a time.
pub const LENT_ROWS: usize = 64;
/// A partner of up to so many bytes is copied for each row that refers to it. A wider one is shared.
pub const MAX_COPIED_PARTNER_BYTES: usize = 256;

/// So many lookups are put in the order of the store.
pub const LEAST_SORTED_LOOKUPS: usize = 16;

/// A list is scattered if it has more rows than this, in all and for each worker. A portion is dearer than a few lookups.
pub const LEAST_SCATTERED_ROWS: usize = 2048;
pub const SCATTERED_ROWS_PER_WORKER: usize = 64;
/// The most rows in a portion, the fewest in one that is worth halving, and the bounds on its most bytes.
pub const PORTION_ROWS: usize = 2048;
pub const LEAST_HALVED_ROWS: usize = 4;
pub const LEAST_PORTION_BYTES: usize = 4 << 10;
pub const MAX_PORTION_BYTES: usize = MAX_HEAD_BYTES;
/// About what a route takes.
pub const ROUTE_BYTES: usize = 8 << 10;
/// The portions that are away may be so many for each worker, and their results one part in so many of the memory.
pub const PORTIONS_PER_WORKER: usize = 6;
pub const SCATTER_SHARE: usize = 16;
/// The groups of a portion may take one part in so many of the memory, within these bounds.
pub const REDUCED_SHARE: usize = 512;
pub const LEAST_REDUCED_BYTES: usize = 1 << 20;
pub const MAX_REDUCED_BYTES: usize = 4 << 20;

/// The usual cost of a kind of key is an average over about so many, each of which counts for at most so much.
pub const AVERAGED_KEYS: u64 = 32;
pub const MAX_AVERAGED_COST: u64 = 1024;
/// Until it is known, a key that joins a list is taken to cost this.
pub const GUESSED_COST: u64 = 128;

/// What handling a row costs, apart from its expressions, and how many are handled between two pauses. With cold
/// caches a row takes several times its fuel.
pub const ROW_FUEL: u64 = 256;
pub const SLICE_ROWS: usize = (weir_types::fuel::SLICE / ROW_FUEL) as usize / 4;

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
/// The first rows of a ranking in which a `min` or a `max` is looked for, and how many if none of those counts.
pub const EXTREME_ROWS: [usize; 2] = [16, 1024];
/// Routes are kept for so many versions of the catalog.
pub const MAX_CATALOGS: usize = 4;

/// The most that a test of a join's row may cost, if it is made between two rounds of partners.
pub(super) const EARLY_TEST_FUEL: u64 = 1 << 10;
