//! Turns a hole into a cell, without missing a change.
//!
//! A head is fetched at a position that the follower has passed by the time that it comes, and the changes to its
//! key in between have been dropped. Usually the [filter](crate::filter) can tell that there were none. Otherwise
//! the hole is *opened*: from then on it gathers its key's changes, and the earlier ones are *bridged*, by a
//! private flow of the entries in between. If that would cost more than the key did, the key is computed again at a
//! position from which the hole has all changes. A slow computation opens its hole first, so it may take any time.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use weir_log::Step;
use weir_plan::{Prefix, Range};
use weir_planted::Bug;
use weir_types::{Digest, HashMap, Key, Position};

use crate::bridge::Effort;
use crate::cache::hash_of;
use crate::cell::{Cell, CellId, Interest};
use crate::cells::Cells;
use crate::head::Version;
use crate::limits::{
    LEAST_ALLOWANCE, LEAST_BRIDGE_ALLOWANCE, LEAST_SPARED_COST, MAX_BRIDGED_STEPS, MAX_HEAD_BYTES,
    MISSED_KEYS, ONLY_BRIDGE_ALLOWANCE,
};
use crate::live::Followed;
use crate::miss::Had;

use crate::shape::{Part, Patch};
use crate::version::Dependency;

/// The open holes of one shape.
#[derive(Default)]
pub struct Holes {
    count: AtomicUsize,
    open: Mutex<Open>,
    /// The digests of some keys that have lately changed too soon to become cells.
    missed: [AtomicU64; MISSED_KEYS],
}

#[derive(Default)]
pub struct Open {
    by_key: HashMap<Key, Vec<Gathered>>,
    next_number: u64,
}

struct Gathered {
    number: u64,
    /// Absent once they have become too many.
    patches: Option<Vec<Patch>>,
    room: usize,
}

impl Holes {
    /// Notes that a key has missed becoming a cell, and says whether it has lately done so before.
    fn has_missed_again(&self, Digest(digest): Digest) -> bool {
        self.missed[digest as usize % MISSED_KEYS].swap(digest, Relaxed) == digest
    }

    pub fn are_closed(&self) -> bool {
        self.count.load(SeqCst) == 0
    }

    /// Those that are open, if any are. None is filled while the lock is held, so a patch that is both gathered
    /// and applied meanwhile reaches each cell once.
    pub fn lock(&self) -> Option<MutexGuard<'_, Open>> {
        (self.count.load(SeqCst) > 0).then(|| self.open.lock())
    }
}

impl Open {
    /// Gives some `patches` of one key to its holes.
    pub fn gather(&mut self, patches: &[Patch]) {
        for gathered in self.by_key.get_mut(&patches[0].key).into_iter().flatten() {
            let bytes = patches.iter().map(|patch| patch.delta.size()).sum();
            match (gathered.room.checked_sub(bytes), &mut gathered.patches) {
                (Some(room), Some(all)) => {
                    gathered.room = room;
                    all.extend_from_slice(patches);
                }
                _ => gathered.patches = None,
            }
        }
    }

    fn close(&mut self, key: &Key, number: u64) -> Option<Gathered> {
        let all = self.by_key.get_mut(key)?;
        let gathered = all.swap_remove(all.iter().position(|it| it.number == number)?);
        if all.is_empty() {
            self.by_key.remove(key);
        }
        Some(gathered)
    }
}

/// A key that has no cell yet, but whose changes are being gathered.
pub struct Hole {
    cells: Arc<Cells>,
    interest: Interest,
    id: CellId,
    wanted: usize,
    number: u64,
    /// It gathers all the changes after this.
    from: Position,
    /// It has those up to there as well, from after this.
    bridged: (Position, Vec<Patch>),
    awaited: Option<Arc<()>>,
}

impl Hole {
    fn open(cells: &Arc<Cells>, followed: Arc<Followed>, id: CellId, wanted: usize) -> Hole {
        let interest = Interest::new(followed, &id.key);
        let Holes { count, open, .. } = &interest.followed.holes;
        count.fetch_add(1, SeqCst);
        let number = {
            let open = &mut *open.lock();
            open.next_number += 1;
            let gathered = Gathered {
                number: open.next_number,
                patches: Some(Vec::new()),
                room: cells.flow_bytes,
            };
            open.by_key.entry(id.key.clone()).or_default().push(gathered);
            open.next_number
        };
        let from = cells.live.read().begun.position;
        Hole {
            cells: cells.clone(),
            interest,
            id,
            wanted,
            number,
            from,
            bridged: (from, Vec::new()),
            awaited: None,
        }
    }

    /// Gets the changes after `position` that it has not gathered, if that can be done with this `effort`.
    async fn bridge(&mut self, position: Position, effort: Effort) -> Option<()> {
        let Interest { followed, digest } = &self.interest;
        if self.cells.is_unchanged(followed, *digest, position) {
            // Whatever the follower has yet to test, it will find this hole for.
            self.from = position.min(self.from);
            self.bridged.0 = self.from;
        } else if position < self.from {
            let (shape, key) = (&followed.shape, &self.id.key);
            let patches = self.cells.changes_of(shape, key, (position, self.from), effort).await?;
            self.bridged = (position, patches);
        }
        Some(())
    }

    /// Whether its key is dear, or is asked for time and again.
    fn is_worth_computing_again(&self, cost: u64) -> bool {
        let digest = Digest(hash_of(&self.id));
        cost >= LEAST_SPARED_COST || self.interest.followed.holes.has_missed_again(digest)
    }

    /// Computes its key where it needs no bridge, and makes a cell of that.
    async fn fill_afresh(self) -> Option<Dependency> {
        let (cells, range) = (self.cells.clone(), self.id.range(self.wanted));
        let step = cells.reach_unhurried(self.from).await;
        self.interest.followed.is_live().then_some(())?;
        let least_rows = range.rows / 2 + 1;
        match cells.compute(&step, &[(range, least_rows)]).await.ok()?.pop()? {
            Had::Upquery(prefix, cost) => self.fill(prefix, step.position, cost),
            _ => None,
        }
    }

    /// The position after which it has all the changes.
    pub(crate) fn start(&self) -> Position {
        self.bridged.0
    }

    /// Whether the changes to its key can be worked out with no lookup.
    pub(crate) fn is_of_groups(&self) -> bool {
        self.interest.followed.shape.groups().is_some()
    }

    /// Keeps its operator from being evicted for what it costs while a slow computation has saved nothing yet.
    fn awaited(mut self) -> Hole {
        self.awaited = self.interest.followed.operator.as_ref().map(|it| it.awaited.clone());
        self
    }

    /// Takes its key's first rows back `from` one position `to` an earlier, once it has the changes in between.
    pub(crate) async fn rewind(
        &self,
        prefix: &Prefix,
        from: Position,
        to: Position,
    ) -> Option<Prefix> {
        assert!(self.start() <= to, "it has the changes since");
        let followed = &self.interest.followed;
        self.cells.reach(from).await;
        followed.operator.as_ref()?.reach(from).await;
        let mut patches = self.bridged.1.clone();
        {
            let open = followed.holes.open.lock();
            let gathered =
                open.by_key.get(&self.id.key)?.iter().find(|it| it.number == self.number)?;
            patches
                .extend(gathered.patches.as_ref()?.iter().filter(|it| it.at > self.from).cloned());
        }
        followed.is_live().then_some(())?;
        let undone = patches.into_iter().rev().filter(|it| to < it.at && it.at <= from);
        let undone = Vec::from_iter(undone.map(|it| Patch { delta: it.delta.inverse(), ..it }));
        self.cells.patched(&followed.shape, (prefix.clone(), self.wanted), &undone)
    }

    /// Makes a cell of its key's first rows, as they are `at` a position from the one on that it was opened for.
    /// Computing them has had this `cost`. Gives the version that they are, unless that has ended.
    pub fn fill(self, prefix: Prefix, at: Position, cost: u64) -> Option<Dependency> {
        assert!(at >= self.bridged.0, "it has the changes since");
        let followed = &self.interest.followed;
        let interest = Interest::new(followed.clone(), &self.id.key);
        let prefix = self.cells.fitting(prefix, self.wanted, followed)?;
        let mut cell = Cell::new(interest, (prefix, self.wanted), at, cost);
        let (fetched, pinned) = (cell.head.first(), self.cells.pinned());
        let is_bridged = Bug::SkipBridge.is_planted() || cell.apply(&self.bridged.1, &pinned);
        cell.through = at.max(self.from);
        let mut open = followed.holes.open.lock();
        let gathered = open.close(&self.id.key, self.number)?.patches?;
        (is_bridged && cell.apply(&gathered, &pinned)).then_some(())?;
        self.cells.insert(self.id.clone(), cell, &fetched, |_| true).ok()?
    }
}

impl Drop for Hole {
    fn drop(&mut self) {
        let Holes { count, open, .. } = &self.interest.followed.holes;
        open.lock().close(&self.id.key, self.number);
        count.fetch_sub(1, SeqCst);
    }
}

impl Cells {
    /// Begins to gather the changes after `step` to the key of `range`, which is about to be computed there.
    pub async fn open(self: &Arc<Self>, range: &Range, step: &Step) -> Option<Hole> {
        let id = CellId::of(range)?;
        let mut hole = Hole::open(self, self.followed(&id, step, u64::MAX)?, id, range.rows);
        hole.bridge(step.position, Effort::ANY).await.map(|()| hole.awaited())
    }

    /// Likewise for a computation that will be at the hole's own [start](Hole::start), or later.
    pub(crate) fn open_ahead(self: &Arc<Self>, range: &Range) -> Option<Hole> {
        let (id, begun) = (CellId::of(range)?, self.live.read().begun.clone());
        Some(Hole::open(self, self.followed(&id, &begun, u64::MAX)?, id, range.rows).awaited())
    }

    /// Makes a cell of the first rows of `range`, as they are at `step`. Computing them has had this `cost`.
    pub fn keep(
        self: &Arc<Self>,
        range: &Range,
        prefix: Prefix,
        step: &Step,
        cost: u64,
    ) -> Version {
        let kept = CellId::of(range).and_then(|id| {
            let followed = self.followed(&id, step, cost)?;
            let fitting = self.fitting(prefix.clone(), range.rows, &followed)?;
            Some(self.install((followed, id), (fitting, range.rows), step.position, cost))
        });
        // The rows that went into the reserve may change within the version.
        let (prefix, dependency) = match kept {
            Some(Version { prefix, dependency, .. }) => (prefix, dependency),
            None => (prefix, self.watch(range.index, &range.key, step).dependency),
        };
        Version { prefix, since: step.position, dependency }
    }

    /// A version with no rows that lasts from `step` until any row with `key` changes.
    pub fn watch(self: &Arc<Self>, index: weir_types::IndexId, key: &Key, step: &Step) -> Version {
        let (id, at) = (CellId { index, key: key.clone(), part: Part::Any }, step.position);
        let nothing = || Prefix { is_complete: true, ..Prefix::default() };
        let known = self
            .cache
            .section(&id)
            .get(&id)
            .and_then(|cell| cell.interest.followed.is_live().then(|| cell.read(at, 0)));
        let version = known.unwrap_or_else(|| {
            Some(self.install((self.followed(&id, step, 0)?, id), (nothing(), 0), at, 0))
        });
        version.unwrap_or_else(|| Version { prefix: nothing(), since: at, dependency: None })
    }

    /// `prefix`, unless the part of it that readers would see is too large for a cell.
    fn fitting(&self, prefix: Prefix, wanted: usize, followed: &Followed) -> Option<Prefix> {
        let shown = match followed.operator {
            Some(_) => prefix.rows.iter().take(wanted).map(<[u8]>::len).sum(),
            None => prefix.rows.heap_size(),
        };
        (shown <= self.tuning.max_head_bytes.min(MAX_HEAD_BYTES)).then_some(prefix)
    }

    /// Whether the follower has looked for every change to a key after `position`, and is sure to have dropped none.
    fn is_unchanged(&self, followed: &Followed, digest: Digest, position: Position) -> bool {
        // An operator that has dropped any of a flow's changes to a key cannot work out its later ones either.
        let settled = followed.operator.as_ref().map_or(position, |operator| {
            position.min(self.now().0).min(operator.frontier.get().unwrap_or_default())
        });
        followed.since <= position
            && !followed.filter.may_have_changed(followed.shape.probe, digest, settled)
    }

    /// Caches a head that was true `at` a position. Gives the version that it had.
    fn install(
        self: &Arc<Self>,
        (followed, id): (Arc<Followed>, CellId),
        (prefix, wanted): (Prefix, usize),
        at: Position,
        cost: u64,
    ) -> Version {
        let mut cell = Cell::new(Interest::new(followed, &id.key), (prefix, wanted), at, cost);
        let fetched = cell.head.first();
        if Bug::SkipChangeAfterFill.is_planted() {
            cell.through = at.next();
        }
        // Any later change will find it in its section, whose lock is held meanwhile.
        let is_unchanged = |Interest { followed, digest }: &Interest| {
            self.is_unchanged(followed, *digest, at) && !self.churns(at, digest.0, 2)
        };
        let (id, cell) = match self.insert(id, cell, &fetched, is_unchanged) {
            Ok(dependency) => return Version { dependency, ..fetched },
            Err(refused) => *refused,
        };
        let (followed, prefix) = (&cell.interest.followed, cell.head.whole().0);
        let is_near =
            self.now().0.0.saturating_sub(at.0) <= MAX_BRIDGED_STEPS || id.part == Part::Any;
        let permit = followed.operator.as_ref().map(|it| it.bridges.clone().try_acquire_owned());
        let is_open = || followed.holes.lock().is_some_and(|it| it.by_key.contains_key(&id.key));
        let is_computed = followed.operator.is_some() && id.part != Part::Any;
        // It may have been fetched only because its cell has no version so old.
        let has_rival = || self.cache.section(&id).peek(&id).is_some_and(|it| it.does_for(&cell));
        if !is_near && cost < LEAST_ALLOWANCE
            || matches!(permit, Some(Err(_)))
            || is_computed && (is_open() || has_rival())
        {
            return Version { dependency: None, ..fetched };
        }
        let mut hole = Hole::open(self, followed.clone(), id, wanted);
        let mut filling: BoxFuture<_> = Box::pin(async move {
            let _permit = permit;
            let least = if is_computed { LEAST_BRIDGE_ALLOWANCE } else { ONLY_BRIDGE_ALLOWANCE };
            let may_look_up = !is_computed || hole.cells.is_dear(cost);
            match hole.bridge(at, Effort { cost: least + cost, may_look_up }).await {
                Some(()) => hole.fill(prefix, at, cost),
                // That version is not the one that was fetched.
                None if is_computed && hole.is_worth_computing_again(cost) => {
                    Box::pin(hole.fill_afresh()).await.and(None)
                }
                None => None,
            }
        });
        let dependency = (&mut filling).now_or_never().unwrap_or_else(|| {
            tokio::spawn(filling);
            None
        });
        Version { dependency, ..fetched }
    }

    /// Puts `cell` in the cache if it `is_current`, and otherwise gives it back. It began as the `fetched` version,
    /// for which this gives a dependency.
    fn insert(
        &self,
        id: CellId,
        cell: Cell,
        fetched: &Version,
        is_current: impl FnOnce(&Interest) -> bool,
    ) -> Result<Option<Dependency>, Box<(CellId, Cell)>> {
        let mut section = self.cache.section(&id);
        if !cell.interest.followed.is_live() {
            return Ok(None);
        }
        // A rival may have got there first. Its version will do if it covers all that was read.
        if let Some(other) = section.peek(&id).filter(|other| !cell.improves_on(other)) {
            let covers = |other: &Version| {
                other.prefix.is_complete || other.prefix.rows.len() > fetched.prefix.rows.len()
            };
            return Ok(other.read(fetched.since, 0).filter(covers).and_then(|it| it.dependency));
        }
        if !is_current(&cell.interest) {
            return Err(Box::new((id, cell)));
        }

        section.insert(id, cell);
        Ok(fetched.dependency)
    }
}
