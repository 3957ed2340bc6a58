//! Evidence that the machine keeps up with some processes.
//!
//! A cluster that is short of processor or disk refuses reads, and is right to. So a test may blame
//! it for a refusal only if it has seen, all the while, that no thread waited long for either.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Result;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_millis(250);
/// In one interval, how long a thread may wait for a core, or the watch's own sleep and sync overrun.
/// A worker's shortest patience is several times this.
const MAX_DELAY: Duration = Duration::from_millis(100);
/// A thread that runs or is ready to for all but this much of an interval has more work than it can do.
const MIN_IDLE: Duration = Duration::from_millis(10);
/// The kernel counts a wait only when it ends, so the last moments are not vouched for.
const LAG: Duration = Duration::from_secs(2);
/// How long a cluster may take to get over being starved, or to miss a node.
const AFTERMATH: Duration = Duration::from_secs(20);

/// Watches some processes, and this one, until it is dropped.
pub struct LoadWatch(Arc<Mutex<Range<Instant>>>);

/// For each thread, how long it has run, and how long it has waited to.
type Times = BTreeMap<PathBuf, [Duration; 2]>;

impl LoadWatch {
    /// Starts to watch `pids`, which are taken not to have been starved before.
    pub fn start(pids: impl IntoIterator<Item = u32>) -> LoadWatch {
        let pids = Vec::from_iter(pids.into_iter().chain([std::process::id()]));
        let seen = Arc::new(Mutex::new(Instant::now()..Instant::now()));
        let weak = Arc::downgrade(&seen);
        // If it cannot look, it vouches for nothing.
        std::thread::spawn(move || watch(&pids, &weak));
        LoadWatch(seen)
    }

    /// The time since they were last starved, as far as it is known. `None` if that was just now.
    pub fn calm(&self) -> Option<Range<Instant>> {
        let Range { start, end } = self.0.lock().expect("the watch does not panic").clone();
        let is_watching = end.elapsed() < LAG;
        (is_watching && start <= end)
            .then(|| start..end.checked_sub(LAG).unwrap_or(start).max(start))
    }

    /// Whether they were certainly not starved at any moment of `time`. It waits until that is known.
    pub fn vouches_for(&self, time: &Range<Instant>) -> bool {
        std::thread::sleep((LAG + 2 * INTERVAL).saturating_sub(time.end.elapsed()));
        self.calm().is_some_and(|calm| calm.start <= time.start && time.end <= calm.end)
    }
}

fn watch(pids: &[u32], seen: &Weak<Mutex<Range<Instant>>>) -> Result<()> {
    let probe: File = tempfile::tempfile()?;
    let (mut before, mut began) = (times(pids)?, Instant::now());
    while let Some(seen) = seen.upgrade() {
        std::thread::sleep(INTERVAL);
        probe.write_all_at(&[0], 0)?;
        probe.sync_data()?;
        let (after, ended) = (times(pids)?, Instant::now());
        let mut seen = seen.lock().expect("nobody panics with it");
        if is_starved(&before, &after, ended - began) {
            seen.start = ended + AFTERMATH;
        }
        (seen.end, before, began) = (ended, after, ended);
    }
    Ok(())
}

fn is_starved(before: &Times, after: &Times, length: Duration) -> bool {
    let is_short = |(thread, now): (&PathBuf, &[Duration; 2])| {
        let then = before.get(thread).copied().unwrap_or_default();
        let [ran, waited] = [0, 1].map(|at| now[at].saturating_sub(then[at]));
        waited > MAX_DELAY || ran + waited + MIN_IDLE > length
    };
    // A kernel that keeps no count shows zeros.
    let is_counted = after.values().any(|[ran, _]| !ran.is_zero());
    !is_counted || length > INTERVAL + MAX_DELAY || after.iter().any(is_short)
}

fn times(pids: &[u32]) -> Result<Times> {
    let mut times = Times::new();
    for pid in pids {
        for thread in fs::read_dir(format!("/proc/{pid}/task"))? {
            let path = thread?.path().join("schedstat");
            // The thread may have ended since.
            let Ok(text) = fs::read_to_string(&path) else { continue };
            let mut fields =
                text.split(' ').map(|ns| Duration::from_nanos(ns.parse().unwrap_or(0)));
            times.insert(path, [(); 2].map(|()| fields.next().unwrap_or_default()));
        }
    }
    Ok(times)
}

#[test]
fn a_thread_that_waits_or_never_rests_is_starved() {
    let times = |ms: [u64; 2]| Times::from([(PathBuf::new(), ms.map(Duration::from_millis))]);
    let starved = |ms, length| is_starved(&times([1, 0]), &times(ms), length);
    assert!(!starved([100, 50], INTERVAL));
    assert!(starved([2, 150], INTERVAL) && starved([250, 0], INTERVAL));
    assert!(starved([2, 0], 2 * INTERVAL) && starved([0, 0], INTERVAL));
}
