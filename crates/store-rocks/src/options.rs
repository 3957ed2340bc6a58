//! How RocksDB is set up, for a node's memory and its disk.

use rust_rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, DB, DBCompressionType, LogLevel, Options,
    SliceTransform, SstPartitionerFactory,
};
use rustix::process::{Resource, getrlimit};
use weir_store::engine::through_first_column;

use crate::MIB;
use crate::direct::Limits;

/// RocksDB's format of files, and its name for the part of a key that filters know. [Direct](crate::direct) reads know no others.
pub const FORMAT_VERSION: u32 = 7;
pub const FILTERED_PREFIX: &str = "weir.first-column";

/// One being written, one being flushed, and one so that a slow flush does not stop writes.
pub const MEMTABLES: u64 = 3;

/// The size of the first sorted level. Every fourth flush may have all of it rewritten, however little
/// the flushes held, so it is small. See `journal/compaction.md`.
const BASE_LEVEL_BYTES: u64 = 32 * MIB;
/// The size of its files, which doubles with each level from the second below it. A file moves down
/// without being rewritten if it overlaps nothing there, and a small one often does not.
const BASE_FILE_BYTES: u64 = 8 * MIB;

/// A lookup costs the same as with half of this, and the files and their indexes are smaller. See `journal/cold-reads.md`.
pub const BLOCK_BYTES: u64 = 8 << 10;

/// A store of this size may search harder for matches, since its disk and the kernel's cache are then dearer than the time
/// to write a file. That takes twice as long, for an eighth fewer bytes, which are read as quickly. See `journal/cold-reads.md`.
const LARGE_STORE_BYTES: u64 = 1024 * MIB;
const DENSE_LEVEL: i32 = 4;

/// Sizes that are smaller on a small disk, so that a compaction fits in its reserve. See [`crate::tombstones`].
#[derive(Clone, Copy)]
pub struct Sizes {
    /// What a large node takes from its cache to sort rows in bulk.
    pub more_sorting_bytes: u64,
    pub memtable_bytes: u64,
    pub base_level_bytes: u64,
    pub file_bytes: u64,
    /// The most in a parcel's file, and about the most that a file may overlap when the disk is full. A parcel's file
    /// has its index and filter in memory until it is finished. But too many in level 0 would slow writes.
    pub step_bytes: u64,
    /// RocksDB's cache of blocks, and what [direct](crate::direct) reads may keep.
    cache_bytes: u64,
    pub direct: Limits,
}

impl Sizes {
    pub fn new(memory_bytes: u64, reserve: u64) -> Self {
        let more_sorting_bytes = (memory_bytes.saturating_sub(512 * MIB) / 16).min(256 * MIB);
        let memtable_bytes = memtable_bytes(memory_bytes).min(reserve / 8);
        let for_reads =
            memory_bytes.saturating_sub(MEMTABLES * memtable_bytes + more_sorting_bytes);
        let cache_bytes = (for_reads / 3).max(MIB);
        Self {
            more_sorting_bytes,
            memtable_bytes,
            cache_bytes,
            direct: Limits {
                bytes: 2 * cache_bytes as usize,
                files: open_files(memory_bytes) as usize,
            },
            base_level_bytes: BASE_LEVEL_BYTES.min(reserve / 4),
            file_bytes: BASE_FILE_BYTES.min(reserve / 16),
            step_bytes: reserve / 4,
        }
    }
}

pub fn memtable_bytes(memory_bytes: u64) -> u64 {
    (memory_bytes / 2 / MEMTABLES).clamp(MIB, 64 * MIB)
}

pub fn options(memory_bytes: u64, sizes: Sizes) -> Options {
    let Sizes { memtable_bytes, cache_bytes, .. } = sizes;

    // Filters and indexes are partitioned and cached, or memory would grow with the data.
    let mut table = BlockBasedOptions::default();
    table.set_block_cache(&Cache::new_hyper_clock_cache(cache_bytes as usize, 0));
    table.set_format_version(FORMAT_VERSION as i32);
    table.set_block_size(BLOCK_BYTES as usize);
    table.set_block_restart_interval(32);
    table.set_bloom_filter(10.0, false);
    // Filters know only first columns. Those of whole keys were four times as large, and did not stay in the cache.
    table.set_whole_key_filtering(false);
    table.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    // Neighbours with a long common start would else each repeat it, and the index grow with the rows.
    table.set_index_block_restart_interval(16);
    table.set_partition_filters(true);
    table.set_cache_index_and_filter_blocks(true);
    table.set_pin_top_level_index_and_filter(true);
    table.set_pin_l0_filter_and_index_blocks_in_cache(true);

    let mut options = Options::default();
    options.create_if_missing(true);
    // To close is to crash. A flush would wait for compactions, and on a full disk those may fail for ever.
    options.set_avoid_flush_during_shutdown(true);
    options.set_block_based_table_factory(&table);
    options.set_prefix_extractor(SliceTransform::create(
        FILTERED_PREFIX,
        |key| through_first_column(key).unwrap_or(key),
        Some(|key| through_first_column(key).is_some()),
    ));
    options.set_memtable_prefix_bloom_ratio(0.05);
    options.set_memtable_whole_key_filtering(true);
    options.set_write_buffer_size(memtable_bytes as usize);
    options.set_max_write_buffer_number(MEMTABLES as i32);
    options.set_max_bytes_for_level_base(sizes.base_level_bytes);
    options.set_target_file_size_base(sizes.file_bytes);
    // The first is RocksDB's own choice. It merges this much of level 0 into one file, which has to fit in the reserve.
    options.set_max_compaction_bytes((25 * sizes.file_bytes).min(2 * sizes.step_bytes));
    // Files double up to four times, if the largest would still fit in a step.
    options.set_target_file_size_multiplier(if 16 * sizes.file_bytes <= sizes.step_bytes {
        2
    } else {
        1
    });
    // That is left to `obsolete`.
    options.set_bottommost_file_compaction_delay(u32::MAX);
    // Rows, records and staged loads differ in their first byte. A file that had both the newest index and the records
    // would overlap every later index, whose files would then be written again to pass it.
    options.set_sst_partitioner_factory(&SstPartitionerFactory::fixed_prefix(1));
    options.set_compression_type(DBCompressionType::Lz4);
    options.set_compaction_readahead_size(256 << 10);
    options.set_bytes_per_sync(MIB);
    options.set_max_background_jobs(if memory_bytes >= 1024 * MIB { 4 } else { 2 });
    options.set_max_open_files(open_files(memory_bytes));
    options.set_max_file_opening_threads(1);
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(2);
    options.set_stats_dump_period_sec(0);
    options
}

/// Whether parcels and the last level are to be compressed densely. Clients need the time more, unless the store has a third of its room.
pub fn is_dense(stored_bytes: u64, free_bytes: u64, has_clients: bool) -> bool {
    stored_bytes >= LARGE_STORE_BYTES && (!has_clients || free_bytes < 2 * stored_bytes)
}

/// The `usual` options for a parcel's files.
pub fn for_parcel(usual: &Options, is_dense: bool) -> Options {
    let mut options = usual.clone();
    if is_dense {
        options.set_compression_type(DBCompressionType::Lz4hc);
        // The window, the strategy and the dictionary are RocksDB's defaults.
        options.set_compression_options(-14, DENSE_LEVEL, 0, 0);
    }
    options
}

/// Has compactions into the last level compress as [parcels](for_parcel) do. It takes effect even if the disk refuses
/// RocksDB's record of its options.
pub fn compress_last_level(db: &DB, is_dense: bool) {
    let _ = db.set_options(&[
        ("bottommost_compression", if is_dense { "kLZ4HCCompression" } else { "kLZ4Compression" }),
        ("bottommost_compression_opts", &format!("{{level={DENSE_LEVEL};enabled={is_dense}}}")),
    ]);
}

/// A read of a file that is not open is several times dearer. An open one takes some memory, and a
/// descriptor that a client could have had. RocksDB and direct reads may each keep so many.
fn open_files(memory_bytes: u64) -> i32 {
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (memory_bytes / (128 << 10)).clamp(512, 1 << 16).min(descriptors / 8) as i32
}

#[test]
fn a_large_store_writes_smaller_files_while_it_has_no_clients() {
    use rand::{Rng, SeedableRng};
    let (folder, mut random) = (tempfile::tempdir().unwrap(), rand::rngs::StdRng::seed_from_u64(0));
    let words = (0..20_000).map(|_| format!("word{} ", random.random_range(0..50)));
    let (text, usual) =
        (String::from_iter(words), options(64 * MIB, Sizes::new(64 * MIB, 64 * MIB)));
    let [quick, dense] = [true, false].map(|has_clients| {
        let is_dense = is_dense(LARGE_STORE_BYTES, u64::MAX, has_clients);
        let (path, options) = (folder.path().join("file"), for_parcel(&usual, is_dense));
        let mut file = rust_rocksdb::SstFileWriter::create(&options);
        file.open(path).and_then(|()| file.put([1], &text)).and_then(|()| file.finish()).unwrap();

        let db = DB::open(&usual, folder.path().join(is_dense.to_string())).unwrap();
        [true, is_dense].into_iter().for_each(|is_dense| compress_last_level(&db, is_dense));
        db.put([1], &text).unwrap();
        let mut always = rust_rocksdb::CompactOptions::default();
        always.set_bottommost_level_compaction(rust_rocksdb::BottommostLevelCompaction::Force);
        db.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &always);
        [file.file_size(), db.live_files().unwrap()[0].size as u64]
    });
    assert!(
        dense.iter().zip(quick).all(|(&dense, quick)| dense < quick / 10 * 9),
        "{dense:?}, {quick:?}"
    );
    assert!(is_dense(LARGE_STORE_BYTES, 0, true) && !is_dense(MIB, 0, false));
}
