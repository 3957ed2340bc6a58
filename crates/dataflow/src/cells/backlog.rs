//! The changes to a key whose [hole](crate::cells::Hole) is open.
//!
//! All who wait for one key share one *backlog*. So a change is gathered once and a span is bridged once, however many readers
//! there are, and the memory for both is on one lease. A backlog that has no room forgets everything, and its key stays a hole.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use parking_lot::{Mutex, MutexGuard};
use weir_plan::Prefix;
use weir_types::{Digest, HashMap, Key, Lease, Position};

use crate::keys::Patch;
use crate::limits::MISSED_KEYS;

/// The open holes of one shape.
#[derive(Default)]
pub struct Holes {
    count: AtomicUsize,
    open: Mutex<Open>,
    /// The digests of some keys that have lately changed too soon to become cells.
    missed: [AtomicU64; MISSED_KEYS],
    /// And of some that a difference has left without their `min` or `max`.
    spoiled: [AtomicU64; MISSED_KEYS],
}

/// The backlogs of each key, oldest first, each with the number of its holes. Only the last takes more.
#[derive(Default)]
pub struct Open(HashMap<Key, Vec<(Arc<Backlog>, usize)>>);

pub struct Backlog {
    pub changes: Mutex<Changes>,
    /// Held by whoever runs a private flow for the key. It has the last position and allowance for which a bridge has failed.
    pub flow_turn: tokio::sync::Mutex<Option<(Position, u64)>>,
    /// Held by whoever is fetching the key from another worker, so that one reply serves all its readers.
    pub last_fetch: tokio::sync::Mutex<Option<Fetch>>,
}

/// The first rows of a key, as they were fetched `at` a position.
pub struct Fetch {
    /// The rows that were wanted, and the fewest that would have done.
    pub rows: (usize, usize),
    pub prefix: Prefix,
    pub at: Position,
    /// What computing them has cost.
    pub cost: u64,
}

pub struct Changes {
    /// It has all those after this, as far as the key's shape has been followed.
    start: Position,
    /// Those up to here have been bridged, and the later ones are gathered.
    seam: Position,
    /// The bridged and the gathered, unless they have been forgotten. The latter may begin with a few from before the seam.
    patches: Option<[Vec<Patch>; 2]>,
    lease: Lease,
}

impl Holes {
    /// Notes that a key has missed becoming a cell, and says whether it has lately done so before.
    pub fn has_missed_again(&self, Digest(digest): Digest) -> bool {
        self.missed[digest as usize % MISSED_KEYS].swap(digest, Relaxed) == digest
    }

    pub fn note_spoiled(&self, Digest(digest): Digest) {
        self.spoiled[digest as usize % MISSED_KEYS].store(digest, Relaxed);
    }

    pub fn was_spoiled(&self, Digest(digest): Digest) -> bool {
        self.spoiled[digest as usize % MISSED_KEYS].load(Relaxed) == digest
    }

    pub fn are_closed(&self) -> bool {
        self.count.load(SeqCst) == 0
    }

    /// Those that are open, if any are. None is filled while the lock is held, so a patch that is both gathered
    /// and applied meanwhile reaches each cell once.
    pub fn lock(&self) -> Option<MutexGuard<'_, Open>> {
        (!self.are_closed()).then(|| self.open.lock())
    }

    pub fn is_open(&self, key: &Key) -> bool {
        self.lock().is_some_and(|open| open.0.contains_key(key))
    }

    /// Opens a hole. If its key has no backlog to share, `begin` gives a lease, and the last position that the follower has begun.
    pub fn open(&self, key: &Key, begin: impl FnOnce() -> (Position, Lease)) -> Arc<Backlog> {
        self.count.fetch_add(1, SeqCst);
        let mut open = self.open.lock();
        let all = open.0.entry(key.clone()).or_default();
        if !all.last().is_some_and(|(last, _)| last.changes.lock().has_room_to_spare()) {
            let ((start, lease), (flow_turn, last_fetch)) = (begin(), Default::default());
            let changes = Changes { start, seam: start, patches: Some(Default::default()), lease };
            all.push((Arc::new(Backlog { changes: changes.into(), flow_turn, last_fetch }), 0));
        }
        let (backlog, holes) = all.last_mut().expect("there is one");
        *holes += 1;
        backlog.clone()
    }

    pub fn close(&self, key: &Key, backlog: &Arc<Backlog>) {
        let mut open = self.open.lock();
        let all = open.0.get_mut(key).expect("it is open");
        all.retain_mut(|(other, holes)| {
            *holes -= usize::from(Arc::ptr_eq(other, backlog));
            *holes > 0
        });
        if all.is_empty() {
            open.0.remove(key);
        }
        self.count.fetch_sub(1, SeqCst);
    }
}

impl Open {
    /// Gives some `patches` of one key to its holes.
    pub fn gather(&mut self, patches: &[Patch]) {
        for (backlog, _) in self.0.get(&patches[0].key).into_iter().flatten() {
            if let Some([_, gathered]) = backlog.changes.lock().with_room_for(patches) {
                gathered.extend_from_slice(patches);
            }
        }
    }
}

impl Changes {
    pub fn start(&self) -> Position {
        self.start
    }

    /// The position after which they come from the follower.
    pub fn seam(&self) -> Position {
        self.seam
    }

    /// Those up to the seam and those after it, in order, unless they have been forgotten.
    pub fn parts(&self) -> Option<[&[Patch]; 2]> {
        let [bridged, gathered] = self.patches.as_ref()?;
        Some([bridged, &gathered[gathered.partition_point(|it| it.at <= self.seam)..]])
    }

    /// Starts at an earlier `position`, after which the follower has dropped no change. Says whether that could be done.
    pub fn gather_from(&mut self, position: Position) -> bool {
        let is_unbridged = self.start == self.seam;
        if is_unbridged {
            (self.start, self.seam) = (position, position);
        }
        is_unbridged
    }

    /// Starts at an earlier `position`, given the `patches` from there to its present start, unless there is no room for those.
    pub fn bridge_from(&mut self, position: Position, patches: Vec<Patch>) -> Option<()> {
        let [bridged, _] = self.patches.as_mut()?;
        self.lease.grow(Patch::size_of_all(&patches)).ok()?;
        bridged.splice(..0, patches);
        self.start = position;
        Some(())
    }

    fn with_room_for(&mut self, patches: &[Patch]) -> Option<&mut [Vec<Patch>; 2]> {
        if self.patches.is_some() && self.lease.grow(Patch::size_of_all(patches)).is_err() {
            self.patches = None;
            self.lease.resize(0).expect("a lease can always shrink");
        }
        self.patches.as_mut()
    }

    fn has_room_to_spare(&self) -> bool {
        self.patches.is_some() && self.lease.used() < self.lease.limit() / 4
    }
}

#[test]
fn the_holes_of_a_key_gather_each_change_once_and_only_while_there_is_room() {
    let (holes, budget) = (Holes::default(), weir_types::Budget::new(1 << 20));
    let open = || holes.open(&Key::EMPTY, || (Position(0), budget.lease()));
    let patch =
        |at| Patch { key: Key::EMPTY, at: Position(at), delta: crate::keys::Delta::Unknown };
    let gather = |positions: std::ops::Range<u64>| {
        positions.for_each(|at| holes.lock().unwrap().gather(&[patch(at)]))
    };
    let count = |backlog: &Arc<Backlog>| backlog.changes.lock().parts().map(|[_, all]| all.len());
    let mut all = Vec::from_iter((0..100).map(|_| open()));
    gather(1..1001);
    assert!(all.iter().all(|it| count(it) == Some(1000)));
    assert!((1..=1000 * size_of::<Patch>()).contains(&budget.leased()));

    gather(1001..100_000);
    all.push(open());
    assert_eq!((count(&all[0]), count(&all[100]), budget.leased()), (None, Some(0), 0));
    all.iter().for_each(|backlog| holes.close(&Key::EMPTY, backlog));
    assert!(holes.are_closed());
}
