//! Tells an answer whether the cells that it came from have changed.
//!
//! Each version of a cell has a *slot* with a counter, which goes up when the version ends. An answer keeps
//! the slot's number and the count that it saw. So taking a dependency writes nothing, dropping one costs
//! nothing, and a cell knows nothing of its answers. Slots are used again, but no count ever is.
//!
//! A cell that is behind, or is no longer followed, may have a version which should have ended by now. So a slot also names
//! the [`Frontier`] of its cell's shape, and its version is known to last only that far. Every use of a cell or of an answer
//! goes through that test.
//!
//! A watch cannot wait to be read, so it [flags](Versions::flag) its versions, and is told when they end.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU16, AtomicU32, AtomicU64};

use parking_lot::Mutex;
use tokio::sync::Notify;
use weir_types::{Position, prefetch_all};

use crate::limits::REPRIEVES;

/// One version of one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Dependency {
    slot: u32,
    count: u32,
}

#[derive(Default)]
struct Slot {
    count: AtomicU32,
    /// How many more times its cell is to be spared from eviction, because answers have been served from it.
    reprieves: AtomicU8,
    /// [`PRICE`], [`HAS_SERVED`] and [`IS_FLAGGED`].
    marks: AtomicU8,
    /// The number of its frontier, counted from one.
    frontier: AtomicU16,
}

/// The logarithm of what fetching the cell again would cost.
const PRICE: u8 = 0x3f;
/// An answer from the cell has been served at a new position, since it last asked.
const HAS_SERVED: u8 = 0x40;
/// Its end is to be reported.
const IS_FLAGGED: u8 = 0x80;

/// The frontier of what is as far as the other cells, and that of what is no longer followed.
const IN_STEP: u64 = u64::MAX;
const ENDED: u64 = 0;
/// In place of a frontier's number.
const NO_FRONTIER: u16 = 0;

/// The state of a [`Frontier`].
#[derive(Default)]
struct Progress {
    position: AtomicU64,
    /// The number of the frontier that it cannot pass.
    parent: AtomicU16,
    /// What following its cells has cost that none was charged for, less what their reads have saved since.
    unpaid: AtomicU32,
}

impl Progress {
    /// Counts a read of a cell whose slot has these `marks`. Many threads read this, so it is written only if it must be.
    #[inline]
    fn pay(&self, marks: &AtomicU8) {
        if self.unpaid.load(Relaxed) > 0 {
            let price = 1 << (marks.load(Relaxed) & PRICE);
            self.unpaid.update(Relaxed, Relaxed, |unpaid| unpaid.saturating_sub(price));
        }
    }
}

/// All the slots of a worker. There are as many as it has ever had cells at once.
#[derive(Default)]
pub struct Versions {
    slots: boxcar::Vec<Slot>,
    free: Mutex<Vec<Dependency>>,
    frontiers: boxcar::Vec<Progress>,
    free_frontiers: Mutex<Vec<u16>>,
    flagged_ends: Mutex<Vec<Dependency>>,
    has_frontier_ended: AtomicBool,
    has_flagged_end: Notify,
}

/// The position up to which the cells of one shape, or of all the shapes of one operator, have been patched. It must outlast
/// their versions.
pub struct Frontier {
    versions: Arc<Versions>,
    number: u16,
}

/// A version, which lasts until this is dropped.
pub struct Current {
    versions: Arc<Versions>,
    /// What an answer keeps of it.
    pub dependency: Dependency,
    frontier: u16,
}

impl Versions {
    /// Begins a version of a cell whose shape has this `frontier`. Without one nothing follows it, and it is never current.
    pub fn begin(self: &Arc<Self>, frontier: Option<&Frontier>) -> Current {
        self.begin_under(frontier.map_or(NO_FRONTIER, |frontier| frontier.number))
    }

    fn begin_under(self: &Arc<Self>, frontier: u16) -> Current {
        let dependency = self.free.lock().pop().unwrap_or_else(|| {
            let slot =
                self.slots.push(Slot::default()).try_into().expect("memory bounds the cells");
            Dependency { slot, count: 0 }
        });
        self.slots[dependency.slot as usize].frontier.store(frontier, Release);
        Current { versions: self.clone(), dependency, frontier }
    }

    /// A frontier that is in step, unless there are too many. It goes no further than its `parent`, which has none of its own.
    pub fn frontier(self: &Arc<Self>, parent: Option<&Frontier>) -> Option<Frontier> {
        let mut free = self.free_frontiers.lock();
        let fresh = || {
            let number = u16::try_from(self.frontiers.count() + 1).ok()?;
            self.frontiers.push(Progress::default());
            Some(number)
        };
        let frontier = Frontier { versions: self.clone(), number: free.pop().or_else(fresh)? };
        frontier.progress().parent.store(parent.map_or(NO_FRONTIER, |it| it.number), Release);
        frontier.progress().unpaid.store(0, Relaxed);
        frontier.position().store(IN_STEP, Release);
        Some(frontier)
    }

    /// How far the cells under a frontier have come, if the cache has `reached` a position and they are still kept.
    #[inline]
    fn known_upto(&self, frontier: u16, reached: Position) -> Option<Position> {
        let own = self.progress(frontier)?;
        let parent = self.progress(own.parent.load(Acquire));
        let upto = parent.map_or(IN_STEP, |it| it.position.load(Acquire));
        let upto = upto.min(own.position.load(Acquire));
        (upto != ENDED).then(|| reached.min(Position(upto)))
    }

    #[inline]
    fn progress(&self, frontier: u16) -> Option<&Progress> {
        Some(&self.frontiers[usize::from(frontier.checked_sub(1)?)])
    }

    /// The position up to which all these versions are known to last, unless one has ended. It is the one that the
    /// cache has `reached`, or an earlier one if an operator is behind.
    #[inline]
    pub fn true_upto(&self, dependencies: &[Dependency], reached: Position) -> Option<Position> {
        dependencies.iter().try_fold(reached, |upto, it| {
            // An operator ends its versions before it moves its frontier, so that is read first.
            let slot = &self.slots[it.slot as usize];
            let upto = self.known_upto(slot.frontier.load(Acquire), upto);
            upto.filter(|_| slot.count.load(Acquire) == it.count)
        })
    }

    /// Notes that these versions have served. A hit does not read its cells, so they would otherwise seem
    /// cold, and its answer would be lost with the first of them to be evicted.
    pub fn note_use(&self, dependencies: &[Dependency]) {
        for Dependency { slot, .. } in dependencies {
            // Many threads read a hot slot, so it is written only if it must be.
            let Slot { reprieves, marks, frontier, .. } = &self.slots[*slot as usize];
            if reprieves.load(Relaxed) < REPRIEVES {
                reprieves.store(REPRIEVES, Relaxed);
            }
            if marks.load(Relaxed) & HAS_SERVED == 0 {
                marks.fetch_or(HAS_SERVED, Relaxed);
            }
            self.progress(frontier.load(Relaxed)).inspect(|progress| progress.pay(marks));
        }
    }

    /// Has the end of each of these versions [reported](Self::take_flagged_ends). Says whether all still last.
    pub fn flag(&self, dependencies: &[Dependency]) -> bool {
        dependencies.iter().all(|it| {
            // Either this sees the new count, or `end` sees the flag.
            let slot = &self.slots[it.slot as usize];
            slot.marks.fetch_or(IS_FLAGGED, SeqCst);
            slot.count.load(SeqCst) == it.count
        }) && self.true_upto(dependencies, Position(0)).is_some()
    }

    /// The flagged versions that have ended since the last call, and whether all under some frontier have too.
    pub fn take_flagged_ends(&self) -> (Vec<Dependency>, bool) {
        (std::mem::take(&mut self.flagged_ends.lock()), self.has_frontier_ended.swap(false, SeqCst))
    }

    /// Waits until that may have something to tell.
    pub async fn until_flagged_end(&self) {
        self.has_flagged_end.notified().await;
    }

    /// Ends a version, and gives its slot.
    fn end(&self, version: Dependency) -> &Slot {
        let slot = &self.slots[version.slot as usize];
        slot.reprieves.store(0, Relaxed);
        slot.count.store(version.count + 1, SeqCst);
        if slot.marks.load(SeqCst) & IS_FLAGGED != 0 {
            slot.marks.fetch_and(!IS_FLAGGED, Relaxed);
            self.flagged_ends.lock().push(version);
            self.has_flagged_end.notify_one();
        }
        slot
    }
}

impl Frontier {
    fn progress(&self) -> &Progress {
        self.versions.progress(self.number).expect("it has a number")
    }

    fn position(&self) -> &AtomicU64 {
        &self.progress().position
    }

    /// Where it is, unless it has ended. While it is in step, that is after every position.
    pub fn get(&self) -> Option<Position> {
        self.versions.known_upto(self.number, Position(IN_STEP))
    }

    /// Whether it is as far as the other cells.
    pub fn is_in_step(&self) -> bool {
        self.position().load(Acquire) == IN_STEP
    }

    /// Holds it at a position, however far the other cells go.
    pub fn hold(&self, Position(at): Position) {
        let _ = self.position().fetch_update(Release, Relaxed, |old| (old != ENDED).then_some(at));
    }

    /// Lets it go with them again.
    pub fn release(&self) {
        self.hold(Position(IN_STEP));
    }

    /// Adds a `cost` to what the reads of its cells have yet to pay. Gives that sum.
    pub fn charge(&self, cost: u32) -> u32 {
        let add = |unpaid: u32| unpaid.saturating_add(cost);
        add(self.progress().unpaid.update(Relaxed, Relaxed, add))
    }

    /// Ends all the versions under it.
    pub fn end(&self) {
        self.hold(Position(ENDED));
        self.versions.has_frontier_ended.store(true, SeqCst);
        self.versions.has_flagged_end.notify_one();
    }
}

impl Drop for Frontier {
    fn drop(&mut self) {
        self.versions.free_frontiers.lock().push(self.number);
    }
}

impl Current {
    /// How far its cell has come, if the cache has `reached` a position and the cell is still kept.
    #[inline]
    pub fn known_upto(&self, reached: Position) -> Option<Position> {
        self.versions.known_upto(self.frontier, reached)
    }

    /// Whether its cell has come as far as a position that the cache has.
    #[inline]
    pub fn has_reached(&self, at: Position) -> bool {
        self.known_upto(at) == Some(at)
    }

    /// Starts to load its slot.
    pub fn prefetch(&self) {
        prefetch_all(std::slice::from_ref(&self.versions.slots[self.dependency.slot as usize]));
    }

    fn marks(&self) -> &AtomicU8 {
        &self.versions.slots[self.dependency.slot as usize].marks
    }

    /// Notes what fetching its cell again costs.
    pub fn set_price(&self, price: u64) {
        let nearest_power = (price + price / 2).clamp(1, u32::MAX.into()).ilog2() as u8;
        self.marks().update(SeqCst, Relaxed, |marks| marks & !PRICE | nearest_power);
    }

    /// Counts a read of its cell against what the cells of its shape [owe together](Frontier::charge).
    #[inline]
    pub fn pay_shared_cost(&self) {
        if let Some(progress) = self.versions.progress(self.frontier)
            && progress.unpaid.load(Relaxed) > 0
        {
            progress.pay(self.marks());
        }
    }

    /// Whether its cell has saved a fill since it was last asked. One that is watched always has.
    pub fn take_service(&self) -> bool {
        self.marks().fetch_and(!HAS_SERVED, Relaxed) & (HAS_SERVED | IS_FLAGGED) != 0
    }

    /// Ends this version, and begins the next.
    pub fn advance(&mut self) {
        if self.dependency.count >= u32::MAX - 1 {
            let price = 1 << (self.marks().load(Relaxed) & PRICE);
            *self = self.versions.begin_under(self.frontier);
            return self.set_price(price);
        }
        self.versions.end(self.dependency);
        self.dependency.count += 1;
    }

    /// Says whether it has [served](Versions::note_use) lately, which it has less each time that it is asked.
    pub fn take_use(&self) -> bool {
        let reprieves = &self.versions.slots[self.dependency.slot as usize].reprieves;
        reprieves.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok()
    }
}

impl Drop for Current {
    fn drop(&mut self) {
        let next = Dependency { count: self.dependency.count + 1, ..self.dependency };
        self.versions.end(self.dependency).marks.fetch_and(!HAS_SERVED, Relaxed);
        // A slot that has run out of counts is retired.
        if next.count < u32::MAX {
            self.versions.free.lock().push(next);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_that_is_used_again_does_not_revive_an_ended_version() {
        let versions = Arc::new(Versions::default());
        let is_current = |it| versions.true_upto(&[it], Position(9)) == Some(Position(9));
        let frontier = versions.frontier(None);
        let first = versions.begin(frontier.as_ref());
        let old = first.dependency;
        assert!(is_current(old));
        drop(first);
        let second = versions.begin(frontier.as_ref());
        assert_eq!(second.dependency.slot, old.slot);
        assert!(is_current(second.dependency) && !is_current(old));
    }

    #[test]
    fn a_version_is_known_to_last_only_as_far_as_its_operator_has_come() {
        let versions = Arc::new(Versions::default());
        let frontier = versions.frontier(None).unwrap();
        let shapes = [None, Some(&frontier)].map(|parent| versions.frontier(parent));
        let both = shapes.each_ref().map(|shape| versions.begin(shape.as_ref()));
        let upto = || versions.true_upto(&both.each_ref().map(|it| it.dependency), Position(9));
        frontier.hold(Position(7));
        assert!(upto() == Some(Position(7)) && !both[1].has_reached(Position(8)));
        frontier.release();
        assert_eq!(upto(), Some(Position(9)));
        frontier.end();
        frontier.release();
        assert!(upto().is_none() && both[0].has_reached(Position(9)));
    }
}
