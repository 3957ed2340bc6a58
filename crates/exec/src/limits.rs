//! The sizes and bounds of planning and running a query.

use weir_types::fuel;

/// The rows in a batch of results.
pub const BATCH_ROWS: usize = 1024;
/// One that goes to a client ends once it has the first of these sizes, or the second if memory is plentiful.
pub const LEAST_BATCH_BYTES: usize = 8 << 10;
pub const MAX_BATCH_BYTES: usize = 256 << 10;
/// The most rows that one cursor asks of another at once, and the bytes after which it stops asking: if memory is
/// plentiful, and otherwise.
pub const PULLED_ROWS: usize = 256;
pub const PULLED_BYTES: usize = 32 << 10;
pub const LEAST_PULLED_BYTES: usize = 4 << 10;
/// A longer value is unpacked once and then shared, where a shorter one is copied from batch to batch.
pub const MAX_COPIED_BYTES: usize = 4 << 10;
/// The most of a list's rows that a scan prefetches.
pub const MAX_PREFETCHED_BYTES: usize = 4 << 10;
/// The most lines of memory of its own plan that a program prefetches.
pub const MAX_PREFETCHED_PLAN_LINES: usize = 64;
/// What a row costs a cursor, apart from its expressions: if it is held or unpacked, and if it is only passed on.
pub const ROW_FUEL: u64 = 256;
pub const PASSED_ROW_FUEL: u64 = 32;
/// What asking the store for some rows costs.
pub const REQUEST_FUEL: u64 = 8192;
/// What all the cursors of an evaluation, or one computed row, may hold without a lease.
pub const UNCHARGED_BYTES: usize = 16 << 10;
/// Work of up to this much cannot have built more than that.
pub const CHEAP_FUEL: u64 = UNCHARGED_BYTES as u64;
/// What cursors hold is measured again once they have spent or received one part in this many of it.
pub const MEASURED_SHARE: usize = 32;
/// The room that the packing of an answer starts with, and that the batch of its rows does.
pub const TYPICAL_ANSWER_BYTES: usize = 4000;
pub const TYPICAL_ANSWER_FIELDS: usize = 512;

/// How many rows a scan asks for at first, if nothing says how many are wanted.
pub const FIRST_ROWS: usize = 64;
/// If a limit does, it asks for so many more. That leaves a cached head some rows to lose.
pub const SPARE_ROWS: usize = 12;
/// Of a list that it can read on in without waiting, a merge first takes so many times its share of the rows.
pub const MERGED_SHARES: usize = 2;
/// Each time that a scan wants more, it asks for this many times as much.
pub const HEAD_GROWTH: usize = 4;
/// The longest head of a list that a scan asks for, and so that is cached.
pub const MAX_HEAD_ROWS: usize = 1024;
/// Likewise for a list of which any part costs as much as the whole. That is not asked for of a head that is so large already.
pub const MAX_COMPUTED_HEAD_ROWS: usize = 16 << 10;
pub const LARGE_HEAD_BYTES: usize = 96 << 10;
/// The most rows that it asks for at a time after that.
pub const PAGE_ROWS: usize = 4096;

/// A scan that [turns](crate::step::Turn) sorts so many rows that tie. It reads a longer run from its other end.
pub const MAX_SORTED_TIES: usize = 24;

/// After so many lookups of single rows in one list, this many of its first rows are read instead.
pub const MIN_SIBLINGS: usize = 3;
pub const SIBLING_ROWS: usize = 256;

/// How many probes a join starts together at first.
pub const FIRST_LOOKAHEAD: usize = 24;
/// The most joins that look up their partners together. They stop asking for a later one's before an earlier one's
/// have come, once those have ruled out one row in so many.
pub const MAX_SIDES: usize = 8;
pub const SELECTIVE_SHARE: usize = 4;
/// For a batch of at most so many rows, all those joins prefetch before the first looks anything up.
pub const FEW_ROWS: usize = 4;
/// What probes may take, if memory is plentiful and otherwise, and what one is taken to need until some have come.
pub const LOOKAHEAD_BYTES: usize = 2 << 20;
pub const LEAST_LOOKAHEAD_BYTES: usize = 64 << 10;
pub const TYPICAL_PROBE_BYTES: usize = 2 << 10;

/// The most plans in a race, and the fuel of one turn.
pub const MAX_RACED_PLANS: usize = 4;
pub const RACE_TURN_FUEL: u64 = 16 << 10;
/// A favourite that reads a range from every shard has so many turns for that before the others start.
pub const RANGE_TURNS: u64 = 16;
/// What a plan may spend on each row that it gives, before that counts as waste.
pub const RACED_ROW_FUEL: u64 = 1 << 10;
/// The favourite may waste so many times what each of the others does.
pub const FAVOURITE_SHARE: u64 = 3;
/// However badly a plan has lost before, it starts once the favourite has wasted this much.
pub const MAX_HANDICAP_FUEL: u64 = 512 << 10;
/// One that scouts have found to begin with many rows waits for this much at least.
pub const LONG_RIVAL_HANDICAP_FUEL: u64 = 64 << 10;
/// A race is decided once the rows that it has given take so many bytes.
pub const MAX_RACED_BYTES: usize = 256 << 10;
/// A list is short if a scout comes to its end within so many rows: the favourite's, and then a rival's. A range is
/// if it has fewer than so many in each of a few shards.
pub const SCOUTED_ROWS: usize = 32;
pub const SCOUTED_ROWS_OF_RIVAL: usize = 64;
pub const SCOUTED_ROWS_OF_SHARD: usize = 8;
pub const SCOUTED_SHARDS: u16 = 2;
/// What a lookup in the store counts as there, and a row that the store has scanned.
pub const STORE_LOOKUP_FUEL: u64 = 1 << 10;
pub const STORE_ROW_FUEL: u64 = 64;

/// The most rows that are sorted without letting other tasks run.
pub const SORTED_RUN_ROWS: usize = 4096;
/// A sort under a large limit looks at one row in so many, to find those that it can drop.
pub const SAMPLED_RUN_ROWS: usize = 32;

/// The most first rows that the store is asked to keep.
pub const MAX_FIRST_ROWS: usize = 10_000;
/// The most that the constants of an expression may take, if it is left to the store.
pub const MAX_SENT_BYTES: usize = 1 << 20;
/// The pages of a whole table that are asked for at once, before anything is known of their size.
pub const FIRST_SHARDS: usize = 2;
/// A round of pages that brings more than this is followed by a smaller one.
pub const ROUND_BYTES: usize = 1 << 20;
/// The most pages in a round, and the most if each has been a whole shard of under so many bytes.
pub const MAX_PAGES: usize = 128;
pub const MAX_TINY_PAGES: usize = 1024;
/// The store stops making partial groups after a round of so many, if they have fewer rows each than this.
pub const MANY_PARTIAL_GROUPS: usize = 2048;
pub const LEAST_ROWS_PER_PARTIAL_GROUP: usize = 6;
/// A hash table with more keys is taken not to be in the processor's cache, so a batch's are looked up together.
pub const CACHED_TABLE_KEYS: usize = 4096;
/// Groups that take one part in so many of the statements' memory are not split further, since each part costs a pass.
pub const LEAST_GROUPS_SHARE: usize = 8;
pub const TINY_PAGE_BYTES: usize = 256;

/// The most rows that are held back from a reader while a materialization might still prove unfit.
pub const MAX_HELD_BACK_BYTES: usize = 8 << 20;

/// The most tables of a query that are sampled, and so the most sources of a block that samples put in order.
pub const MAX_SAMPLED_TABLES: usize = 12;
/// Guesses will do unless a shard of some table has so many rows.
pub const LEAST_SAMPLED_ROWS: u64 = 48;
/// A column has few values if it has at most so many, each in more rows than a key is guessed to have.
pub const FEW_VALUES: f64 = 64.0;
/// The most rows in a sample, the most shards that they come from, and about the most bytes of a page of the store's.
pub const MAX_SAMPLE_ROWS: usize = 1024;
pub const MAX_SAMPLED_SHARDS: usize = 64;
pub const SAMPLED_PAGE_BYTES: usize = 512 << 10;
/// The most further pages of a shard whose rows are counted.
pub const MAX_COUNTED_PAGES: usize = 3;
/// How many orders of each length are extended, and how many estimates one statement may make.
pub const MAX_ORDERS_KEPT: usize = 48;
pub const MAX_ESTIMATES: usize = 20_000;

/// Comparing ways to join can take exponential time, so it stops after this many operators.
pub const MAX_OPERATORS_TRIED: usize = 5_000;
/// After those, so many subqueries that would scan a table for each row are still planned whole as well.
pub const MAX_RESCUES: usize = 32;
/// An operator with `n` times so many tests counts as `n * n` more.
pub const TESTS_PER_TRY: usize = 16;
/// The most joins that are reordered together, and the most sources that are tried as the first.
pub const MAX_BLOCK_JOINS: usize = 100;
pub const MAX_STARTS_TRIED: usize = 6;
/// Each test of a block is compared with those before it, and planning cannot be cancelled. So many take about a second.
pub const MAX_BLOCK_TESTS: usize = 4096;
/// The most other forms of a block that are tried, and the most branches of an `OR` that are read apart.
pub const MAX_VARIANTS: usize = 4;
/// The most ways in which a query of tables is spelled anew in search of materializations, and the most plans
/// that it keeps of those.
pub const MAX_SPELLINGS_TRIED: usize = 16;
pub const MAX_QUERY_PLANS: usize = 6;
pub const MAX_BRANCHES: usize = 8;
/// The most keys of an order that an index is made for.
pub const MAX_ORDER_COLUMNS: usize = 4;
/// A read is wasteful if it takes so many rows, and this many for each that it has reason to take.
pub const MIN_WASTEFUL_ROWS: usize = 128;
pub const WASTE_FACTOR: usize = 4;
/// So is one that takes this many, if it looks each row up for columns that its index lacks.
pub const MIN_WASTEFUL_LOOKUPS: usize = 16;
/// A query that was expected to stop early has not, if it has read so many rows.
pub const LONG_WALK_ROWS: usize = 32 << 10;
/// A join of tables that was thought to be keyed is planned again, by samples, once it has spent this much.
pub const MAX_GUESSED_FUEL: u64 = 16 * fuel::SLICE;
/// The largest pattern of a read that is learned.
pub const MAX_PATTERN_NODES: usize = 128;
/// An aggregate is moved below each join in two ways, so the search doubles with every one.
pub const MAX_JOINS_BELOW_AGGREGATE: usize = 10;
/// And it is taken apart in several more, so one statement stops after trying to store this many.
pub const MAX_AGGREGATES_TRIED: usize = 2_000;
/// The widths, as powers of two, of the buckets by which a range is counted. The last has all values.
pub const BUCKET_BITS: [u8; 4] = [6, 12, 18, 64];
/// The largest plan that is written out once for each of those.
pub const MAX_REPEATED_OPERATORS: usize = 32;
/// The most operators in all the copies of its input, when an aggregate is taken apart.
pub const MAX_COPIED_OPERATORS: usize = 512;
/// The farthest neighbour that `lag` or `lead` looks up. Each row reads all the rows on the way to it.
pub const MAX_NEIGHBOUR_DISTANCE: u64 = 64;
/// The most calls of one window whose neighbours are looked up. Each takes a join.
pub const MAX_JOINED_WINDOW_CALLS: usize = 8;
/// The most branches of a union that are each joined to all the others, so as to rank its groups.
pub const MAX_JOINED_BRANCHES: usize = 4;
/// The most that planning spends on finding what an aggregate makes of an outer join's padding.
pub const MAX_PADDING_FUEL: u64 = 16 << 10;
/// The largest expression that a materialization may have.
pub const MAX_MATERIALIZED_NODES: usize = 1024;
/// The bounds on a plan with its views written out.
pub const MAX_PLAN_DEPTH: usize = 1000;
pub const MAX_PLAN_OPERATORS: usize = 50_000;
/// The most that an expression may grow by when a projection beneath it is written into it.
pub const MAX_INLINED_NODES: usize = 256;
/// The bytes, or the fuel, of all the constants in a test. It is less than a row may hold or spend.
pub const MAX_TEST_CONSTANTS: u64 = 96 << 20;
/// The share of that for an array or a document that is not known yet, in each comparison that a row has fuel for.
pub const MAX_ARGUMENT_FUEL: u64 = MAX_TEST_CONSTANTS / (fuel::ROW / fuel::COMPARISON);

/// About what the planner spends on trying an operator one way, and on a node of an expression.
pub const PLANNED_OPERATOR_FUEL: u64 = 8192;
pub const PLANNED_NODE_FUEL: u64 = 512;

/// How many draws from sequences, and random numbers, a batch that is run again can be given again.
pub const MAX_RECORDED_DRAWS: usize = 1 << 15;

const _: () = assert!(ROW_FUEL * SORTED_RUN_ROWS as u64 <= fuel::SLICE);
const _: () = assert!(MAX_BLOCK_JOINS + 2 * MAX_VARIANTS + 1 < u128::BITS as usize);
const _: () = assert!(FIRST_ROWS < MAX_HEAD_ROWS && MAX_HEAD_ROWS <= PAGE_ROWS);
const _: () = assert!(MAX_TINY_PAGES * TINY_PAGE_BYTES <= ROUND_BYTES);
