//! Tells whether reads of files are waiting for the disk, or are being served by the kernel's cache.
//!
//! The second kind costs less than a hop to another thread, so a serving thread does it. The first kind must never
//! be done there. A read cannot be asked beforehand which it will be, so each is judged by those just before it.

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// A read that takes less has not been to a disk.
const SLOW_READ: Duration = Duration::from_micros(100);
/// How often a thread asks the kernel whether it has been to one.
const ASK_INTERVAL: Duration = Duration::from_millis(5);
/// A read that takes longer has waited for a file system that keeps no account, or else for a busy processor.
/// Sending reads to other threads would only make that busier, so it takes two in close succession.
const STALLED_READ: Duration = Duration::from_millis(10);
const SUCCESSION: Duration = Duration::from_millis(50);
/// How long a wait for the disk is remembered.
const MEMORY: Duration = Duration::from_secs(1);

pub struct DiskWatch {
    origin: Instant,
    /// In microseconds since then.
    busy_until: AtomicU64,
    last_stall: AtomicU64,
}

thread_local! {
    /// When this thread last asked, and how many bytes it had then had from disks.
    static ASKED: Cell<(Option<Instant>, u64)> = const { Cell::new((None, 0)) };
}

impl Default for DiskWatch {
    fn default() -> Self {
        Self { origin: Instant::now(), busy_until: 0.into(), last_stall: 0.into() }
    }
}

impl DiskWatch {
    /// Whether a read has lately waited for the disk.
    pub fn is_waiting(&self) -> bool {
        self.micros(Instant::now()) < self.busy_until.load(Relaxed)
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
            return;
        }
        let is_second_stall = end - start > STALLED_READ
            && self.micros(start) < self.last_stall.swap(self.micros(end + SUCCESSION), Relaxed);
        let has_read_disk = || {
            let (asked, before) = ASKED.get();
            asked.is_none_or(|asked| end - asked >= ASK_INTERVAL) && {
                let bytes = bytes_from_disks().unwrap_or(before);
                ASKED.set((Some(end), bytes));
                bytes > before
            }
        };
        if is_second_stall || has_read_disk() {
            self.busy_until.fetch_max(self.micros(end + MEMORY), Relaxed);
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
fn a_slow_read_counts_if_it_read_the_disk_or_is_the_second_stall() {
    let is_busy_after = |reads: &[(u64, u64, u64)]| {
        let watch = DiskWatch::default();
        ASKED.set((None, 0));
        for &(start_micros, end_micros, bytes) in reads {
            let at = |micros| watch.origin + Duration::from_micros(micros);
            watch.note((at(start_micros), at(end_micros)), || Some(bytes));
        }
        watch.busy_until.load(Relaxed) > 0
    };
    assert!(is_busy_after(&[(0, 200, 4096)]));
    assert!(!is_busy_after(&[(0, 20, 4096), (100, 5000, 0)]));
    assert!(!is_busy_after(&[(0, 20_000, 0), (100_000, 120_000, 0)]));
    assert!(is_busy_after(&[(0, 20_000, 0), (30_000, 50_000, 0)]));
}
