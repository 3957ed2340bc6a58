//! How much of its machine a node may use, and how its memory is divided.

use std::cell::Cell;
use std::fs::File;
use std::num::NonZeroUsize;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::{ByteSize, GIB, MIB};
use prometheus_client::metrics::gauge::Gauge;
use weir_types::Headroom;

use crate::allocator;

const LEAST_MEMORY: u64 = 128 * MIB;
/// With no more than this, the program's own code is enough of it to matter.
#[cfg(target_os = "linux")]
const SMALL_MEMORY: u64 = 4 * LEAST_MEMORY;
/// The program itself, its stacks, and what the allocator holds on to.
/// Leases and caches go by the measured size, so they make up the difference.
const FIXED_OVERHEAD: u64 = 32 * MIB;
/// What the two engines take to flush and compact, whatever they are given. The store's caches pay.
const ENGINE_BUFFERS: u64 = 8 * MIB;
/// An engine seldom needs its whole part of the memory beyond this, so caches may have half of that too. The measured size decides.
const LARGE_MEMORY: u64 = 4 * GIB;
/// What can be allocated between two looks at the resident size, and before caches have shrunk.
const BURST_BYTES: u64 = 24 * MIB;
/// Caches stop growing an eighth of the memory before the target, or this much. It is for the engine's memtables
/// and compactions, which come and go.
const MAX_SLACK_BYTES: u64 = 320 * MIB;
/// A process has room to spare while its caches could still grow by this much, and by one part in this many of
/// its memory. Only then does it take huge pages, and keep free ones for its next allocations.
const SPARE_BYTES: u64 = 96 * MIB;
const SPARE_SHARE: u64 = 64;
/// The SQL port has one unproven connection for this much memory. Each holds 20 to 50 KiB.
const MEMORY_PER_PENDING: u64 = 128 << 10;
/// The descriptors that sessions cannot take, unless that is over half of them.
const RESERVED_FILES: u64 = 3072;
const LOOK_INTERVAL: Duration = Duration::from_millis(10);
const EXPORT_INTERVAL: Duration = Duration::from_secs(2);

/// How many looks have found the process above its target.
static EXCESSES: AtomicU64 = AtomicU64::new(0);

/// The flags that `up` and `node` share.
#[derive(Clone, Copy, clap::Args)]
pub struct Limits {
    /// The most memory that a node uses, at least 128MiB [default: 2GiB, or 1GiB under `up`, but less if a container's limit demands it]
    #[arg(long, value_name = "SIZE")]
    pub memory: Option<ByteSize>,
    /// How much of that may go to the caches of views [default: all that nothing else needs]
    #[arg(long, value_name = "SIZE")]
    pub view_memory: Option<ByteSize>,
    /// Threads that run a worker's tasks [default: its share of the cores, up to 8]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
}

/// A node's memory, in bytes.
#[derive(Debug, PartialEq, Eq)]
pub struct Memory {
    /// What its resident size must stay within.
    pub total: u64,
    /// All that is not overhead.
    pub usable: u64,
    /// Of that, a worker's storage engine.
    pub engine: u64,
    /// Of that, what a worker's cells always have.
    pub rows: u64,
    /// Of that, all else that a worker does. In a large one it overlaps the engine's.
    pub work: u64,
    /// Of that, the most for a worker's cached answers and further cells.
    pub views: u64,
}

/// `usual`, or less if so many `nodes` would not then fit within `limit`. An eighth of that is left to the kernel,
/// which charges its sockets and its dirty pages to the same account.
fn default_total(usual: u64, nodes: u64, limit: Option<u64>) -> u64 {
    limit.map_or(usual, |limit| (limit / 8 * 7 / nodes).clamp(LEAST_MEMORY, usual))
}

impl Limits {
    /// The memory of each of so many `nodes` in this container, who get the `usual` if they can.
    pub fn total(&self, usual: u64, nodes: u64) -> u64 {
        let default = || default_total(usual, nodes, crate::container::memory_limit());
        self.memory.map_or_else(default, |size| size.as_u64())
    }

    pub fn memory(&self) -> Result<Memory> {
        let total = self.total(2 * GIB, 1);
        ensure!(total >= LEAST_MEMORY, "--memory must be at least 128MiB");
        let usable = total - FIXED_OVERHEAD;
        let views = self.view_memory.map_or(usable, |size| size.as_u64().min(usable));
        let store = usable / 4 - ENGINE_BUFFERS;
        Ok(Memory {
            total,
            usable,
            engine: store / 4 * 3,
            rows: store / 4,
            work: usable - usable / 4 + usable.saturating_sub(LARGE_MEMORY) / 32 * 3,
            views,
        })
    }

    /// The threads for each node, where `workers` share this machine. Voters are mostly idle, and take no share.
    pub fn threads(&self, workers: usize) -> usize {
        let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        self.threads.map_or((cores / workers).clamp(1, 8), NonZeroUsize::get)
    }
}

/// How many connections a node takes, such that it has descriptors left for its files and its peers.
#[derive(Debug, PartialEq, Eq)]
pub struct Connections {
    /// On the SQL port, those that have yet to prove who they are.
    pub pending: usize,
    /// Those of SQL clients that have logged in.
    pub sessions: usize,
}

impl Connections {
    /// For a node that may open `files` files.
    pub fn within(files: u64, memory: &Memory) -> Connections {
        let pending = (files / 8).min(memory.total / MEMORY_PER_PENDING).max(1);
        let sessions = files - (files / 2).min(RESERVED_FILES);
        Connections {
            pending: pending as usize,
            sessions: sessions.try_into().unwrap_or(usize::MAX),
        }
    }
}

/// Tells `pool`, for ever, how far the process's resident size is from where it should be.
///
/// That is short of `total` by enough for what can be allocated before a cache has had its turn.
pub fn watch_resident_size(total: u64, pool: weir_types::Memory) -> Result<()> {
    let target = (total - BURST_BYTES - total / 16) as isize;
    let margin = (BURST_BYTES / 2 + (total - LEAST_MEMORY) / 32) as isize;
    let slack = (total / 8).min(MAX_SLACK_BYTES) as isize;
    let statm = File::open("/proc/self/statm")?;
    let spare = slack + (SPARE_BYTES + total / SPARE_SHARE) as isize;
    // A large process stops its caches a little sooner, and so keeps its huge pages.
    let slack_for_growth = if total > LARGE_MEMORY { spare + BURST_BYTES as isize } else { slack };
    let (mut had_spare, mut reserve) = (false, allocator::Reserve::default());
    #[cfg(target_os = "linux")]
    let code_in_pieces = std::sync::Once::new();
    let mut headroom = move || {
        let mut headroom = target - resident_bytes(&statm)?;
        // It is put off while there is no need, since the kernel does it for one process of a program at a time.
        #[cfg(target_os = "linux")]
        if total <= SMALL_MEMORY && headroom < slack + 3 * BURST_BYTES as isize {
            code_in_pieces.call_once(crate::code::map_in_pieces);
        }
        if headroom < spare {
            allocator::return_free_pages();
            headroom = target - resident_bytes(&statm)?;
        }
        if std::mem::replace(&mut had_spare, headroom >= spare) != had_spare {
            allocator::allow_huge_pages(had_spare);
        }
        reserve.look((target - headroom) as usize, headroom >= spare + BURST_BYTES as isize);
        Some(headroom)
    };
    std::thread::Builder::new().name("memory".to_owned()).spawn(move || {
        while let Some(headroom) = headroom() {
            // A full cache keeps the process on either side of its target, but close to it.
            if headroom < -target / 100 {
                EXCESSES.fetch_add(1, Ordering::Relaxed);
                tidy_thread();
            }
            // Most excesses pass by themselves within a few looks, and what is evicted is gone.
            let for_caches = headroom.max(headroom / 4);
            pool.observe(Headroom {
                for_growth: headroom - slack_for_growth,
                for_caches,
                for_leases: headroom + margin,
                for_floor: headroom + margin + BURST_BYTES as isize / 2,
                for_process: headroom + total as isize - target,
            });
            // An idle node with room to spare should not wake a hundred times a second.
            let bursts = (headroom / BURST_BYTES as isize).clamp(1, 10);
            std::thread::sleep(LOOK_INTERVAL * bursts as u32);
        }
        tracing::warn!("cannot read the resident size; going by estimates alone");
    })?;
    Ok(())
}

/// Keeps the metrics of the process's memory, and of the disk that has its `folder`, for ever.
pub async fn export(host: weir_net::Host, folder: std::path::PathBuf, limit: u64) {
    let gauges = [
        ("memory_limit_bytes", "What --memory allows this node"),
        ("memory_resident_bytes", "The resident size of its process"),
        ("disk_size_bytes", "The size of the file system that has its folder"),
        ("disk_free_bytes", "What is free there"),
    ];
    let gauges: [Gauge; 4] = gauges.map(|(name, help)| host.metric(name, help));
    loop {
        let folder = folder.clone();
        let measure = move || {
            let resident = File::open("/proc/self/statm").ok().and_then(|it| resident_bytes(&it));
            let disk = rustix::fs::statvfs(&folder).ok();
            let [size, free] =
                disk.map_or([0; 2], |it| [it.f_blocks, it.f_bavail].map(|n| n * it.f_frsize));
            [limit, resident.unwrap_or(0) as u64, size, free]
        };
        for (gauge, value) in gauges.iter().zip(host.blocking(measure).await) {
            gauge.set(value as i64);
        }
        tokio::time::sleep(EXPORT_INTERVAL).await;
    }
}

/// Returns the freed blocks that the calling thread keeps, if the process has been too large since it last did.
///
/// The allocator does so by itself only while a thread allocates, and no thread can for another.
pub fn tidy_thread() {
    thread_local!(static SEEN: Cell<u64> = const { Cell::new(0) });
    let excesses = EXCESSES.load(Ordering::Relaxed);
    if SEEN.replace(excesses) != excesses {
        allocator::flush_thread_cache();
    }
}

fn resident_bytes(statm: &File) -> Option<isize> {
    let mut bytes = [0; 128];
    let length = statm.read_at(&mut bytes, 0).ok()?;
    let text = str::from_utf8(&bytes[..length]).ok()?;
    let pages: isize = text.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as isize)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn memory(total: &str, views: &str) -> Result<Memory> {
        Limits { memory: total.parse().ok(), view_memory: views.parse().ok(), threads: None }
            .memory()
    }

    #[test]
    fn the_default_fits_a_containers_limit() {
        let limits = [None, Some(64 * GIB), Some(512 * MIB), Some(64 * MIB)];
        assert_eq!(
            limits.map(|limit| default_total(2 * GIB, 1, limit) / MIB),
            [2048, 2048, 448, 128]
        );
        assert_eq!(default_total(GIB, 4, Some(GIB)), 224 * MIB);
    }

    #[test]
    fn views_get_what_is_asked_as_long_as_it_fits() {
        assert_eq!(memory("128MiB", "64KiB").unwrap().views, 64 << 10);
        assert_eq!(memory("128MiB", "1GiB").unwrap().views, 96 * MIB);
        assert!(memory("100MiB", "64KiB").is_err());
    }
}
