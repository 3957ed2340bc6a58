//! Tells whether reads of files are waiting for the disk, or are being served by the kernel's cache.
//!
//! The second kind costs less than a hop to another thread, so a serving thread does it. RocksDB cannot be
//! asked beforehand which it will be, so all go to other threads once the waits of those just before have cost more than their hops would.

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// A read that takes less has not been to a disk.
const SLOW_READ: Duration = Duration::from_micros(100);
/// A thread asks the kernel whether it has been to one once its slow reads have taken so long. That costs a fiftieth as much.
const ASK_AFTER: Duration = Duration::from_millis(2);
/// A read that takes longer has waited for a file system that keeps no account, or else for a busy processor.
/// Sending reads to other threads would only make that busier, so it takes two in close succession.
const STALLED_READ: Duration = Duration::from_millis(10);
const SUCCESSION: Duration = Duration::from_millis(50);
/// How long a wait for the disk is remembered.
const MEMORY: Duration = Duration::from_secs(1);
/// Longer than an attempt.
const MISS_MEMORY: Duration = Duration::from_millis(5);
/// What it costs to send a read to another thread.
const HOP_MICROS: u64 = 10;
/// By how much the waits must have outweighed the hops, and the most that they can. A serving thread is held up
/// for about the first of these before its reads go elsewhere.
const EXCESS_MICROS: (u64, u64) = (2_000, 20_000);

pub struct DiskWatch {
    origin: Instant,
    /// In microseconds since then.
    busy_until: AtomicU64,
    stalled_until: AtomicU64,
    last_stall: AtomicU64,
    missed_until: AtomicU64,
    /// The recent waits for the disk, less a hop for each read, in microseconds.
    excess: AtomicU64,
}

thread_local! {
    /// The time of this thread's slow reads since it last asked, and how many bytes it had then had from disks.
    static ASKED: Cell<(Duration, u64)> = const { Cell::new((Duration::ZERO, 0)) };
}

impl Default for DiskWatch {
    fn default() -> Self {
        let (busy_until, stalled_until, last_stall, missed_until, excess) = Default::default();
        Self { origin: Instant::now(), busy_until, stalled_until, last_stall, missed_until, excess }
    }
}

impl DiskWatch {
    /// Whether reads have lately waited for the disk so much that a serving thread should make none.
    pub fn is_waiting(&self) -> bool {
        self.is_waiting_at(Instant::now())
    }

    /// Notes that an attempt has given up at a block that the kernel did not have.
    pub fn note_miss(&self) {
        self.missed_until.store(self.micros(Instant::now() + MISS_MEMORY), Relaxed);
    }

    /// Whether an attempt that has just given up may have done so for the disk.
    pub fn ends_attempts(&self) -> bool {
        let now = Instant::now();
        self.micros(now) < self.missed_until.load(Relaxed) || self.is_waiting_at(now)
    }

    fn is_waiting_at(&self, now: Instant) -> bool {
        let is_costly = self.excess.load(Relaxed) >= EXCESS_MICROS.0;
        self.micros(now)
            < (if is_costly { &self.busy_until } else { &self.stalled_until }).load(Relaxed)
    }

    /// Runs a read of a few blocks.
    pub fn time<T>(&self, read: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = read();
        self.note((start, Instant::now()), bytes_from_disks);
        result
    }

    fn note(
        &self,
        (start, end): (Instant, Instant),
        bytes_from_disks: impl FnOnce() -> Option<u64>,
    ) {
        if end - start < SLOW_READ {
            let _ = self.excess.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(HOP_MICROS));
            return;
        }
        let is_second_stall = end - start > STALLED_READ
            && self.micros(start) < self.last_stall.swap(self.micros(end + SUCCESSION), Relaxed);
        let has_read_disk = || {
            let (slow, before) = ASKED.get();
            ASKED.set((slow + (end - start), before));
            ASKED.get().0 >= ASK_AFTER && {
                let bytes = bytes_from_disks().unwrap_or(before);
                ASKED.set((Duration::ZERO, bytes));
                bytes > before
            }
        };
        if is_second_stall || has_read_disk() {
            self.busy_until.fetch_max(self.micros(end + MEMORY), Relaxed);
        }
        if is_second_stall {
            self.stalled_until.fetch_max(self.micros(end + MEMORY), Relaxed);
        }
        if self.micros(end) < self.busy_until.load(Relaxed) {
            let waited = (end - start).as_micros() as u64;
            let add = |excess| Some(EXCESS_MICROS.1.min(excess + waited));
            let _ = self.excess.fetch_update(Relaxed, Relaxed, add);
        }
    }

    fn micros(&self, at: Instant) -> u64 {
        (at - self.origin).as_micros() as u64
    }
}

fn bytes_from_disks() -> Option<u64> {
    let account = std::fs::read_to_string("/proc/thread-self/io").ok()?;
    account.lines().find_map(|line| line.strip_prefix("read_bytes: "))?.parse().ok()
}

#[test]
fn reads_go_elsewhere_if_many_wait_for_the_disk_or_two_stall() {
    let is_busy_after = |reads: &[(u64, u64, u64)]| {
        let watch = DiskWatch::default();
        ASKED.set((Duration::ZERO, 0));
        for &(start_micros, end_micros, bytes) in reads {
            let at = |micros| watch.origin + Duration::from_micros(micros);
            watch.note((at(start_micros), at(end_micros)), || Some(bytes));
        }
        watch.is_waiting_at(watch.origin + Duration::from_micros(reads[reads.len() - 1].1))
    };
    let one_in = |reads: u64| {
        let micros = |nth: u64| if nth.is_multiple_of(reads) { 200 } else { 10 };
        Vec::from_iter((0..1000).map(|nth| (300 * nth, 300 * nth + micros(nth), 1 + nth / reads)))
    };
    assert!(is_busy_after(&one_in(5)) && !is_busy_after(&one_in(50)));
    assert!(is_busy_after(&[(0, 5000, 4096)]));
    assert!(!is_busy_after(&[(0, 20, 4096), (100, 5000, 0)]));
    assert!(!is_busy_after(&[(0, 20_000, 0), (100_000, 120_000, 0)]));
    assert!(is_busy_after(&[(0, 20_000, 0), (30_000, 50_000, 0)]));
}
