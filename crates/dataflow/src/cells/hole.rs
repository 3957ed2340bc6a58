//! Turns a hole into a cell, without missing a change.
//!
//! A head is fetched at a position that the follower has passed by the time that it comes, and the changes to its
//! key in between have been dropped. Usually the [filter](crate::keys::Filter) can tell that there were none. Otherwise
//! the hole is *opened*: from then on it gathers its key's changes, and the earlier ones are *bridged*, from the
//! entries in between. Where it would take operators to tell them, the key is computed again at a position from which the
//! hole has all changes. A slow computation opens its hole first, so it may take any time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use weir_plan::Prefix;
use weir_planted::Bug;
use weir_types::{Digest, Position};

use super::Cells;
use super::backlog::Backlog;
use super::cell::{Cell, CellId, Interest};
use super::head::{Effect, Head, Retention, Version};
use super::live::Followed;
use super::version::Dependency;
use crate::cache::hash_of;
use crate::keys::{Patch, Shape};
use crate::limits::{LEAST_SPARED_COST, MAX_HEAD_BYTES};

/// A key that has no cell yet, but whose changes are being gathered.
pub struct Hole {
    pub(crate) interest: Interest,
    pub(crate) id: CellId,
    pub(crate) wanted: usize,
    pub(crate) backlog: Arc<Backlog>,
    awaited: Option<Arc<AtomicU64>>,
    unpriced: Option<Arc<()>>,
}

impl Hole {
    pub(crate) fn open(cells: &Cells, followed: Arc<Followed>, id: CellId, wanted: usize) -> Hole {
        let interest = Interest::new(followed, &id.key);
        let begin = || (cells.live.read().begun.position, cells.backlog_budget.lease());
        let backlog = interest.followed.holes.open(&id.key, begin);
        Hole { interest, id, wanted, backlog, awaited: None, unpriced: None }
    }

    /// The position after which it has all the changes.
    pub(crate) fn start(&self) -> Position {
        self.backlog.changes.lock().start()
    }

    /// Whether its key may have changed since it was opened.
    pub(crate) fn may_have_changed(&self) -> bool {
        let is_unchanged =
            self.backlog.changes.lock().parts().is_some_and(|[_, new]| new.is_empty());
        !is_unchanged || !self.interest.followed.is_live()
    }

    /// Whether the changes to its key can be worked out without its own rows.
    pub(crate) fn is_of_groups(&self) -> bool {
        self.interest.followed.shape.groups().is_some()
    }

    /// Whether its key, which was computed `at` too early a position, is dear, is the first of its shape, or is asked for time and again.
    pub(crate) fn is_worth_computing_again(&self, at: Position, cost: u64) -> bool {
        let (followed, digest) = (&self.interest.followed, Digest(hash_of(&self.id)));
        cost >= LEAST_SPARED_COST || at < followed.since || followed.holes.has_missed_again(digest)
    }

    /// Whether its key has lately lost a `min` or a `max` by a difference. Its holes are then told the next.
    pub(crate) fn is_told_extremes(&self) -> bool {
        self.interest.followed.holes.was_spoiled(self.interest.digest)
    }

    /// Keeps its operator from being evicted for what it costs while a slow computation has saved nothing yet.
    pub(crate) fn awaited(mut self) -> Hole {
        if let Some(operator) = &self.interest.followed.operator {
            if !operator.is_awaited() {
                operator.awaited.store(0, Relaxed);
            }
            self.awaited = Some(operator.awaited.clone());
            self.unpriced = Some(operator.unpriced.clone());
        }
        self
    }

    /// Lets its operator spend as much on the changes to an [awaited](Self::awaited) key as computing that is known to `cost`.
    pub(crate) fn worth(mut self, cost: u64) -> Hole {
        self.unpriced.take_if(|_| cost > 0);
        self.awaited.as_ref().map(|most| most.fetch_max(cost, Relaxed));
        self
    }

    /// Takes its key's first rows back `from` one position `to` an earlier, once it has the changes in between.
    pub(crate) async fn rewind(
        &self,
        cells: &Cells,
        prefix: &Prefix,
        from: Position,
        to: Position,
    ) -> Option<Prefix> {
        (self.start() <= to).then_some(())?;
        let followed = &self.interest.followed;
        cells.reach(from).await;
        followed.operator.as_ref()?.reach(from).await;
        followed.is_live().then_some(())?;
        let undone = {
            let changes = self.backlog.changes.lock();
            let undone = changes.parts()?.into_iter().flatten().rev();
            let undone = undone.filter(|it| to < it.at && it.at <= from).cloned();
            Vec::from_iter(undone.map(|it| Patch { delta: it.delta.inverse(), ..it }))
        };
        cells.patched(&followed.shape, (prefix.clone(), self.wanted), &undone)
    }

    /// Makes a cell of its key's first rows, as they are `at` a position from the one on that it was opened for.
    /// Computing them has had this `cost`. Gives the version that they are, unless that has ended.
    pub fn fill(
        self,
        cells: &Cells,
        prefix: Prefix,
        at: Position,
        cost: u64,
    ) -> Option<Dependency> {
        assert!(at >= self.start(), "it has the changes since");
        let followed = &self.interest.followed;
        let interest = Interest::new(followed.clone(), &self.id.key);
        let prefix = cells.fitting(prefix, self.wanted, followed)?;
        let mut cell = Cell::new(interest, (prefix, self.wanted), at, cost);
        if let Some(ranking) = followed.shape.ranking().filter(|_| cell.head.depth() < usize::MAX)
            && let Some(is_steep) = cell.head.prefers_difference(ranking, 1, cost)
        {
            cells.flat_rankings.note(self.id.index, !is_steep);
        }
        let (fetched, pinned) = (cell.head.first(), cells.pinned());
        let _open = followed.holes.lock();
        let changes = self.backlog.changes.lock();
        let [bridged, gathered] = changes.parts()?;
        let is_bridged = Bug::SkipBridge.is_planted() || cell.apply(bridged, &pinned);
        cell.through = at.max(changes.seam());
        (is_bridged && cell.apply(gathered, &pinned)).then_some(())?;
        cells.insert(self.id.clone(), cell, &fetched, |_| true).ok()?
    }
}

impl Drop for Hole {
    fn drop(&mut self) {
        self.interest.followed.holes.close(&self.id.key, &self.backlog);
    }
}

impl Cells {
    /// `prefix`, unless the part of it that readers would see is too large for a cell.
    pub(crate) fn fitting(
        &self,
        prefix: Prefix,
        wanted: usize,
        followed: &Followed,
    ) -> Option<Prefix> {
        let shown = match followed.operator {
            Some(_) => prefix.rows.iter().take(wanted).map(<[u8]>::len).sum(),
            None => prefix.rows.heap_size(),
        };
        (shown <= self.tuning.max_head_bytes.min(MAX_HEAD_BYTES)).then_some(prefix)
    }

    /// Whether the follower has looked for every change to a key after `position`, and is sure to have dropped none.
    pub(crate) fn is_unchanged(
        &self,
        followed: &Followed,
        digest: Digest,
        position: Position,
    ) -> bool {
        // An operator that has dropped any of a flow's changes to a key cannot work out its later ones either.
        let settled = followed.operator.as_ref().map_or(position, |operator| {
            position.min(self.now().0).min(operator.frontier.get().unwrap_or_default())
        });
        followed.since <= position
            && !followed.filter.may_have_changed(followed.shape.probe, digest, settled)
    }

    /// Puts a `cell` in the cache, unless its key may have changed after `at`, where it was `fetched`. Then it gives the cell back.
    pub(crate) fn insert_if_unchanged(
        &self,
        id: CellId,
        cell: Cell,
        fetched: &Version,
        at: Position,
    ) -> Result<Option<Dependency>, Box<(CellId, Cell)>> {
        // Any later change will find it in its section, whose lock is held meanwhile.
        let is_unchanged = |Interest { followed, digest }: &Interest| {
            self.is_unchanged(followed, *digest, at) && !self.tuning.churns(at, digest.0, 2)
        };
        self.insert(id, cell, fetched, is_unchanged)
    }

    /// Puts `cell` in the cache if it `is_current`, and otherwise gives it back. It began as the `fetched` version,
    /// for which this gives a dependency.
    fn insert(
        &self,
        id: CellId,
        mut cell: Cell,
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

        // Up to a position that the cache has yet to reach, the other's rows may change and change back.
        let is_as_fetched = fetched.dependency == Some(cell.head.version.dependency)
            && fetched.since <= self.now().0;
        let inherited = section.peek_mut(&id).filter(|_| is_as_fetched).and_then(|mut other| {
            cell.head.succeed(&mut other.head).then_some(cell.head.version.dependency)
        });
        section.insert(id, cell);
        Ok(inherited.or(fetched.dependency))
    }

    /// A head of which so many rows are `wanted`, after some `patches`.
    pub(crate) fn patched(
        &self,
        shape: &Shape,
        (prefix, wanted): (Prefix, usize),
        patches: &[Patch],
    ) -> Option<Prefix> {
        // Only rows in reserve can be let go for the sake of differences.
        let wanted = if shape.ranking().is_some() && !prefix.is_complete { 1 } else { wanted };
        let at = Position(0);
        let mut head =
            Head::new(self.versions.begin(None), prefix, at, wanted).with_reserve(&shape.rank);
        for together in patches.chunk_by(|a, b| a.at == b.at) {
            let deltas = together.iter().map(|patch| &patch.delta);
            (head.apply(shape, deltas, (at..=at, Retention::default())) != Effect::Lost)
                .then_some(())?;
        }
        Some(head.whole().0)
    }
}
