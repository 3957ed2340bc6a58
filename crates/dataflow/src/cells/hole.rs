//! Turns a hole into a cell, without missing a change.
//!
//! A head is fetched at a position that the follower has passed by the time that it comes, and the changes to its
//! key in between have been dropped. Usually the [filter](crate::filter) can tell that there were none. Otherwise
//! the hole is *opened*: from then on it gathers its key's changes, and the earlier ones are *bridged*, by a
//! private flow of the entries in between. If that would cost more than the key did, the key is computed again at a
//! position from which the hole has all changes. A slow computation opens its hole first, so it may take any time.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use weir_log::Step;
use weir_plan::{Prefix, Range};
use weir_planted::Bug;
use weir_types::{Digest, Key, Position};

use super::Cells;
use super::backlog::Backlog;
use super::cell::{Cell, CellId, Interest};
use super::head::Version;
use super::live::Followed;
use super::version::Dependency;
use crate::cache::hash_of;
use crate::fill::Had;
use crate::flows::Effort;
use crate::keys::{Part, Patch};
use crate::limits::{
    LEAST_ALLOWANCE, LEAST_BRIDGE_ALLOWANCE, LEAST_SPARED_COST, MAX_BRIDGED_STEPS, MAX_HEAD_BYTES,
    ONLY_BRIDGE_ALLOWANCE,
};

/// A key that has no cell yet, but whose changes are being gathered.
pub struct Hole {
    cells: Arc<Cells>,
    interest: Interest,
    id: CellId,
    wanted: usize,
    backlog: Arc<Backlog>,
    awaited: Option<Arc<()>>,
}

impl Hole {
    fn open(cells: &Arc<Cells>, followed: Arc<Followed>, id: CellId, wanted: usize) -> Hole {
        let interest = Interest::new(followed, &id.key);
        let begin = || (cells.live.read().begun.position, cells.backlog_budget.lease());
        let backlog = interest.followed.holes.open(&id.key, begin);
        Hole { cells: cells.clone(), interest, id, wanted, backlog, awaited: None }
    }

    /// Gets the changes after `position` that it lacks, if that can be done with this `effort`.
    pub(crate) async fn bridge(&self, position: Position, effort: Effort) -> Option<()> {
        let (Interest { followed, digest }, backlog) = (&self.interest, &self.backlog);
        if self.start() <= position {
            return Some(());
        }
        // To wait for a lock may yield even if that is free.
        let mut failure = match backlog.flow_turn.try_lock() {
            Ok(turn) => turn,
            Err(_) => backlog.flow_turn.lock().await,
        };
        let start = self.start();
        // Whatever the follower has yet to test, it will find this hole for.
        let is_unchanged = || self.cells.is_unchanged(followed, *digest, position);
        if start <= position || is_unchanged() && backlog.changes.lock().gather_from(position) {
            return Some(());
        }
        failure.is_none_or(|(at, cost)| position > at || effort.cost > cost).then_some(())?;
        let span = (position, start);
        let patches = self.cells.changes_of(&followed.shape, &self.id.key, span, effort).await;
        let bridged = patches.and_then(|it| backlog.changes.lock().bridge_from(position, it));
        if bridged.is_none() {
            *failure = Some((position, effort.cost));
        }
        bridged
    }

    /// Whether its key is dear, or is asked for time and again.
    fn is_worth_computing_again(&self, cost: u64) -> bool {
        let digest = Digest(hash_of(&self.id));
        cost >= LEAST_SPARED_COST || self.interest.followed.holes.has_missed_again(digest)
    }

    /// Computes its key where it needs no bridge, and makes a cell of that.
    async fn fill_afresh(self) -> Option<Dependency> {
        let (cells, range) = (self.cells.clone(), self.id.range(self.wanted));
        let step = cells.reach_unhurried(self.start()).await;
        self.interest.followed.is_live().then_some(())?;
        let least_rows = range.rows / 2 + 1;
        match cells.compute(&step, &[(range, least_rows)]).await.ok()?.pop()? {
            Had::Upquery(prefix, cost) => self.fill(prefix, step.position, cost),
            _ => None,
        }
    }

    /// The position after which it has all the changes.
    pub(crate) fn start(&self) -> Position {
        self.backlog.changes.lock().start()
    }

    /// What it shares with the other holes of its key.
    pub(crate) fn backlog(&self) -> &Backlog {
        &self.backlog
    }

    /// Whether the changes to its key can be worked out without its own rows.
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
        (self.start() <= to).then_some(())?;
        let followed = &self.interest.followed;
        self.cells.reach(from).await;
        followed.operator.as_ref()?.reach(from).await;
        followed.is_live().then_some(())?;
        let undone = {
            let changes = self.backlog.changes.lock();
            let undone = changes.parts()?.into_iter().flatten().rev();
            let undone = undone.filter(|it| to < it.at && it.at <= from).cloned();
            Vec::from_iter(undone.map(|it| Patch { delta: it.delta.inverse(), ..it }))
        };
        self.cells.patched(&followed.shape, (prefix.clone(), self.wanted), &undone)
    }

    /// Makes a cell of its key's first rows, as they are `at` a position from the one on that it was opened for.
    /// Computing them has had this `cost`. Gives the version that they are, unless that has ended.
    pub fn fill(self, prefix: Prefix, at: Position, cost: u64) -> Option<Dependency> {
        assert!(at >= self.start(), "it has the changes since");
        let followed = &self.interest.followed;
        let interest = Interest::new(followed.clone(), &self.id.key);
        let prefix = self.cells.fitting(prefix, self.wanted, followed)?;
        let mut cell = Cell::new(interest, (prefix, self.wanted), at, cost);
        let (fetched, pinned) = (cell.head.first(), self.cells.pinned());
        let _open = followed.holes.lock();
        let changes = self.backlog.changes.lock();
        let [bridged, gathered] = changes.parts()?;
        let is_bridged = Bug::SkipBridge.is_planted() || cell.apply(bridged, &pinned);
        cell.through = at.max(changes.seam());
        (is_bridged && cell.apply(gathered, &pinned)).then_some(())?;
        self.cells.insert(self.id.clone(), cell, &fetched, |_| true).ok()?
    }
}

impl Drop for Hole {
    fn drop(&mut self) {
        self.interest.followed.holes.close(&self.id.key, &self.backlog);
    }
}

impl Cells {
    /// Begins to gather the changes to the key of `range`, which is about to be computed. If that is to be before the hole's
    /// [start](Hole::start), it needs a [bridge](Hole::bridge).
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
        let is_open = || followed.holes.is_open(&id.key);
        let is_computed = followed.operator.is_some() && id.part != Part::Any;
        // It may have been fetched only because its cell has no version so old.
        let has_rival = || self.cache.section(&id).peek(&id).is_some_and(|it| it.does_for(&cell));
        if !is_near && cost < LEAST_ALLOWANCE
            || matches!(permit, Some(Err(_)))
            || is_computed && (is_open() || has_rival())
        {
            return Version { dependency: None, ..fetched };
        }
        let hole = Hole::open(self, followed.clone(), id, wanted);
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
