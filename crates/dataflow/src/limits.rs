//! The sizes and bounds of cells and operators.

use std::time::Duration;

use weir_types::fuel;

/// A cache is divided into sections of at least this size, each with a lock, and into at most so many.
pub const MIN_SECTION_BYTES: usize = 1 << 20;
pub const MAX_SECTIONS: usize = 64;
/// What an entry takes in its cache's tables, apart from what it points to.
pub const ENTRY_BYTES: usize = 200;

/// A larger head is not cached.
pub const MAX_HEAD_BYTES: usize = 256 << 10;
/// What fetching a head again costs beyond its rows, if it is in one shard, and if it is merged from all.
pub const MISS_COST: u64 = 128;
pub const MERGED_MISS_COST: u64 = 2048 * PATCH_COST;
/// A head that was fetched further behind the cache than this is not worth bringing up to date.
pub const MAX_BRIDGED_STEPS: u64 = 512;
/// How often a cell is spared from eviction after a hit has relied on it. That is as for one that is read.
pub const REPRIEVES: u8 = 2;
/// A cell that has cost this much is also spared for its own sake.
pub const LEAST_SPARED_COST: u64 = 2048;
/// What looking for one cell costs, to read it or to apply a change.
pub const CELL_FUEL: u64 = 512;
/// How many cells are prefetched together, and what reading one of those costs.
pub const PREFETCHED_CELLS: usize = 32;
pub const PREFETCHED_CELL_FUEL: u64 = 96;
/// What finding a resident key costs, and decoding each of its rows.
pub const RESIDENT_KEY_FUEL: u64 = 128;
pub const RESIDENT_ROW_FUEL: u64 = 32;
/// A resident list earns a cell once so many of its rows have been decoded so many times, among about so many such lists.
pub const LONG_LIST_ROWS: usize = 16;
pub const HOT_LIST_READS: u16 = 8;
pub const TALLIED_LISTS: usize = 16 << 10;
/// How much of a head is prefetched before it is patched.
pub const PREFETCHED_HEAD_BYTES: usize = 1024;
/// After it has yielded, patching goes on for as long as it waited, up to so much fuel.
pub const MAX_PATCHING_FUEL: u64 = 16 * fuel::SLICE;
/// It goes on so many times as long while the cells are further than this behind the stream, by the log's clock.
pub const HURRIED_SHARE: u64 = 4;
pub const HURRYING_LAG_MICROS: i64 = 150_000;
/// How long the cells wait for the segments to take a batch. Only a bulk write takes longer, and reads of cells go on meanwhile.
pub const SEGMENTS_WAIT: Duration = Duration::from_millis(100);

/// What testing a changed row against the filter costs, for one shape.
pub const FILTER_FUEL: u64 = 16;
/// How many of a table's changed rows are patched in together.
pub const PATCHED_ROWS: usize = 2048;
/// A cell keeps one more of its recent versions for each so much that it has cost, within so many positions.
pub const COST_PER_PAST: u64 = 32;
pub const MAX_PAST_POSITIONS: u64 = 512;
/// They take so many bytes for each unit of its cost, but at most one part in so many of the cache, within these bounds.
pub const PAST_BYTES_PER_COST: usize = 32;
pub const PAST_SHARE: usize = 1024;
pub const LEAST_PAST_BYTES: usize = 64 << 10;
pub const MAX_PAST_BYTES: usize = 2 << 20;
/// The most older positions whose versions a cell keeps.
pub const MAX_PINS: usize = 32;
/// The trail is kept through a batch of so many entries. The rest of a longer one is patched in as one change.
pub const TRAILED_BATCH: u64 = 4;

/// The filter has a byte for so many of the cache, and so about three counters for each of the smallest cells.
pub const CACHE_BYTES_PER_FILTER_BYTE: usize = 64;
pub const LEAST_FILTER_BYTES: usize = 64 << 10;
pub const MAX_FILTER_BYTES: usize = 512 << 20;
/// One part in so many is for the shapes whose changes take lookups.
pub const DEAR_FILTER_SHARE: usize = 8;

/// Upqueries and following are both reckoned in rows read, each of which takes about this much fuel.
pub const COST_FUEL: u64 = 512;
/// An operator finds less of what it needs in the processor's cache than an upquery does.
pub const FOLLOWING_FUEL: u64 = 2 * COST_FUEL;
/// So many changed rows can be passed on for the cost of one, and so many tested at a gate.
pub const CHANGES_PER_COST: u64 = 4;
pub const TESTS_PER_COST: u64 = 32;
/// What working out a row's patch costs, what applying it does, and a lookup.
pub const ROW_COST: u64 = 2;
pub const PATCH_COST: u64 = 6;
pub const LOOKUP_COST: u64 = 16;
/// What an operator spends before the next has its turn, and how many such turns may pass before lookups are sent.
pub const SLICE_COST: u64 = fuel::SLICE / COST_FUEL / 4;
pub const SLICES_PER_ROUND: u32 = 32;
/// The most changed rows of a table that one task takes.
pub const ROWS_PER_TASK: usize = 512;
/// Likewise for an operator's, whose lookups are prefetched together.
pub const CHANGES_PER_TASK: usize = PREFETCHED_CELLS;
/// So many changed rows are tested before a flow begins, so that it need not visit the operators which want none. That takes about a millisecond.
pub const MAX_SIEVED_ROWS: usize = 4096;
/// A gate tests a row in at most so many ways, and a flow remembers so many tests in all.
pub const MAX_GATE_WAYS: usize = 16;
pub const MAX_NOTED_TESTS: usize = 128 << 10;
/// A row whose expressions take more than this is not followed: its keys become holes.
pub const MAX_FOLLOWED_ROW_FUEL: u64 = fuel::SLICE;
/// One batch of entries may cost an operator this much more than all its cells did.
pub const LEAST_ALLOWANCE: u64 = 64 << 10;
/// A flow may hold one part in so many of the cache's size, within these bounds.
pub const FLOW_SHARE: usize = 8;
pub const LEAST_FLOW_BYTES: usize = 4 << 20;
pub const MAX_FLOW_BYTES: usize = 1 << 30;
/// The follower's flows, with those that it has left behind, may together hold so many times that. All other flows
/// together may hold it once, and so may all open holes.
pub const FOLLOWED_FLOWS: usize = 4;
/// About what a private flow holds besides its rows.
pub const PRIVATE_FLOW_BYTES: usize = 16 << 10;
/// The upqueries for a flow's lookups may cost so many times what the flow itself may.
pub const LOOKUP_ALLOWANCE_FACTOR: u64 = 4;
/// One call waits for so many heavy keys at once, and holds about so much for each.
pub const HEAVY_KEYS_AT_ONCE: usize = 64;
pub const HEAVY_KEY_BYTES: usize = 4 << 10;
/// When a flow is full, an operator that has taken less than one part in so many of it may still go on.
pub const SPARED_FLOW_SHARE: usize = 256;

/// How many rows of a list of referrers are asked for at first, how many are cached, and how many make a later page.
pub const FIRST_LIST_ROWS: usize = 64;
pub const KEPT_LIST_ROWS: usize = 1024;
pub const LIST_PAGE_ROWS: usize = 4096;
/// The most lookups that a flow makes at once, how often it tries them, and how much longer it waits each time.
pub const LOOKUP_BATCH: usize = 512;
pub const LOOKUP_ATTEMPTS: u32 = 10;
pub const LOOKUP_PAUSE: Duration = Duration::from_millis(50);
/// Upqueries that each read one list begin with as many at once as the least allowance covers. Each upquery that proves light makes room for so many more.
pub const TRIED_LISTS: usize =
    (LOOKUP_ALLOWANCE_FACTOR * LEAST_ALLOWANCE / MAX_LIGHT_COST) as usize;
pub const LOOKUP_BATCH_GROWTH: usize = 15;
/// A flow for one key or one write has a client waiting, and little to lose.
pub const PRIVATE_LOOKUP_ATTEMPTS: u32 = 3;
/// A ranking of counts takes differences while its reserve spans at least so much, and those save lookups of about this cost each.
pub const LEAST_COUNT_GAP: i64 = 4;
pub const GROUP_LOOKUP_COST: u64 = 512;
/// It has at most so many bounds on the groups that it does not list. So many rankings are remembered to have needed lookups.
pub const MAX_BOUNDS: usize = 1024;
pub const FLAT_RANKINGS: usize = 256;
/// So many of a group's rows stand in for it, where only its difference matters.
pub const STAND_IN_ROWS: usize = 4;
/// The most groups that become cells because one flow has looked them up.
pub const MAX_LEARNED_ROWS: usize = 4096;

/// A window reads the rows that will cross its edges so far ahead, or so many of them. That asks every shard.
pub const LOOKAHEAD_MICROS: i64 = 3_600_000_000;
pub const STRETCH_ROWS: usize = 1024;
/// Rather than take in more changed rows than this at once, it reads them again.
pub const MAX_STRETCH_CHANGES: usize = 32 << 10;
/// For how many edges they are kept, and in how much memory.
pub const MAX_STRETCHES: usize = 256;
pub const MAX_UPCOMING_BYTES: usize = 8 << 20;

/// With fewer workers, their own lookups cost no more than a gateway's: see `journal/far-keys.md`.
pub const LEAST_SCOUTED_WORKERS: usize = 3;
/// The most hops in a path, and the most tries in a search for one. A hop to a list is taken to cost as much as so many to a row.
pub const MAX_HOPS: usize = 4;
pub const MAX_WAY_SEARCHES: usize = 1024;
pub const LIST_HOP_COST: usize = MAX_HOPS + 1;
/// A path is asked for again after so long, and lapses after so long. A worker looks for those that are due this often.
pub const WANT_RENEWAL_MICROS: u64 = 2_000_000;
pub const WANT_LAPSE_MICROS: u64 = 3 * WANT_RENEWAL_MICROS;
pub const WANT_REVIEW_MICROS: u64 = 100_000;
pub const MAX_WANTED_PATHS: usize = 4096;
/// A hop through more rows than this, or from or to a longer value, is unknown. So is a path that passes more values.
pub const MAX_HOP_ROWS: usize = FIRST_LIST_ROWS;
pub const MAX_HOP_VALUE_BYTES: usize = 128;
pub const MAX_FAR_KEYS: usize = 256;
/// A write's paths are followed unless it has more rows than this, by so many lookups for each row.
pub const MAX_SCOUTED_ROWS: usize = 1024;
pub const SCOUTED_VALUES_PER_ROW: usize = 8;
/// That holds the write up for as long as so many usual lookups take, within these bounds.
pub const USUAL_LOOKUPS_WAITED: u32 = 8;
pub const LOOKUP_WAIT: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(500)];
/// A write's hints take at most so many bytes, and so many more for each of its rows.
pub const MAX_HINT_BYTES: usize = 512;
pub const HINT_BYTES_PER_ROW: usize = 256;
/// One change to a row on a path is remembered for so many bytes of the cache, within these bounds. Each takes 64. At 50,000 writes
/// a second, the most last for a few seconds. The third is for tests.
pub const CACHE_BYTES_PER_LINK_CHANGE: usize = 4 << 10;
pub const LEAST_LINK_CHANGES: usize = 4 << 10;
pub const MAX_LINK_CHANGES: usize = 128 << 10;
pub const CHURNED_LINK_CHANGES: usize = 64;
/// They are in so many chains, which fit the processor's cache. A note is widened by looking at so many of one.
pub const LINK_CHAINS: usize = 4 << 10;
pub const MAX_WIDENING_CHANGES: usize = 64;
/// The most notes that one flow takes in.
pub const MAX_FLOW_LINKS: usize = 8 * MAX_SIEVED_ROWS;

/// The operators get another thread for each so much that a millisecond of the log costs them. The second is for tests.
pub const LANE_COST: u64 = 768;
pub const CHURNED_LANE_COST: u64 = 1;
pub const CHURNED_LANES: usize = 3;
/// They are divided again after so many batches, or once those have cost so much.
pub const PLANNED_BATCHES: u64 = 32;
pub const PLANNED_COST: u64 = 256 << 10;

/// The other cells wait for an operator for as long as so many usual batches take. These are the bounds of that if someone
/// waits for them, and if not.
pub const USUAL_BATCHES_WAITED: u32 = 3;
pub const AWAITED_OPERATOR_WAIT: [Duration; 2] =
    [Duration::from_millis(4), Duration::from_millis(40)];
pub const OPERATOR_WAIT: [Duration; 2] = [Duration::from_millis(25), Duration::from_millis(100)];
/// A cell that has cost this much is *dear*: it has a version at every position, and a snapshot may move it to another by lookups.
/// Any other, such as a copy, is fetched again.
pub const LEAST_DEAR_COST: u64 = 1024;
/// The same in tests that force the rarer ways on small tables.
pub const CHURNED_DEAR_COST: u64 = 64;
/// A group that a flow has looked up, and whose changes it may have dropped, becomes a cell if it has cost this much.
pub const LEAST_LEARNED_COST: u64 = 256;
/// A new cell looks for the changes that it has missed among so many entries, and takes so many.
pub const BRIDGE_ALLOWANCE: u64 = 4 << 10;
/// The tests of recent flows take one part in so many of the cache's size, within these bounds.
pub const TESTED_SHARE: usize = 256;
pub const LEAST_TESTED_BYTES: usize = 32 << 10;
pub const MAX_TESTED_BYTES: usize = 16 << 20;
/// A private flow runs through so many entries that it could skip, rather than end there.
pub const MAX_SKIPPED_GAP: u64 = 1;
/// So many flows for one key wait for their lookups together.
pub const PRIVATE_FLOWS_AT_ONCE: usize = 32;
/// So many keys of each shape are remembered to have missed becoming cells.
pub const MISSED_KEYS: usize = 16;
/// The most new cells of an operator that may be waiting for their holes at once.
pub const MAX_BRIDGES: usize = 64;

/// What it costs to begin to follow a shape and to stop, apart from its cells. The graph of operators is made again for each.
pub const SHAPE_COST: u64 = 1024;
/// A key has paid for being followed once it has been read after so many changes. With reads at random, a key that is worth
/// following averages 1.7 or more.
pub const PAYING_READS: u8 = 2;
/// One that is read after every batch is dropped once its reads have saved less than so many in a row have cost.
pub const MAX_DEFAULTS: u8 = 8;
/// So many upqueries are made for a key's changes before it is known what one costs, or as many as it could afford light ones.
pub const TRIED_UPQUERIES: u64 = 2;
/// One key or shape is remembered to have been followed in vain for so many bytes of the cache, and at least so many are.
pub const CACHE_BYTES_PER_BACKOFF: usize = 8 << 10;
pub const LEAST_BACKOFFS: usize = 4096;
/// What it then owes grows at most so often.
pub const MAX_BACKOFFS: u8 = 3;
/// A pass over all cells is followed by a rest of this long for each, and of at least so long.
pub const SWEEP_INTERVAL_PER_CELL: Duration = Duration::from_micros(50);
pub const LEAST_SWEEP_INTERVAL: Duration = Duration::from_millis(100);

/// A key that costs more is heavy. That is a few milliseconds, and many times what asking an owner takes.
pub const MAX_LIGHT_COST: u64 = 8 << 10;
/// The same in tests that force the rarer ways on small tables.
pub const CHURNED_LIGHT_COST: u64 = 40;
/// What asking an owner costs both workers, and what doing without a copy of a heavy key is taken to, since it has only two owners.
pub const COPY_COST: u64 = 192;
pub const HEAVY_COPY_COST: u64 = 512;
/// How often a long computation looks whether its tables have been replaced.
pub const BASIS_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How long a worker waits to reach the position of a head or of a pass.
pub const POSITION_PATIENCE: Duration = Duration::from_secs(2);

const _: () = assert!(MAX_HEAD_BYTES <= MIN_SECTION_BYTES / 2);
const _: () = assert!(MISS_COST < MERGED_MISS_COST);
