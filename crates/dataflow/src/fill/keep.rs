//! Makes a cell of rows that were fetched at a position which the follower may have passed.
//!
//! If the key is sure not to have changed since, the cell goes straight in. Otherwise its [hole](Hole) is opened. A table's key
//! takes the changes that it has missed from the entries. One of a materialization that has missed any stays a hole, or is computed
//! again where the hole begins. Its reader gets its rows either way.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use weir_log::Step;
use weir_plan::{Prefix, Range};
use weir_planted::Bug;
use weir_types::{Key, Position};

use super::Filler;
use crate::asker::Had;
use crate::cells::{Cell, CellId, Dependency, Followed, Hole, Interest, Version};
use crate::flows::{Effort, Replayer};
use crate::keys::Part;
use crate::limits::{LEAST_ALLOWANCE, MAX_BRIDGED_STEPS};

impl Filler {
    /// Makes a cell of the first rows of `range`, as they are at `step`. Computing them has had this `cost`.
    pub fn keep(
        self: &Arc<Self>,
        range: &Range,
        prefix: Prefix,
        step: &Step,
        cost: u64,
    ) -> Version {
        let admit = |id| Some((self.admission.admit(&id, step, cost)?, id));
        let admitted = CellId::of(range).map(admit);
        // To watch a key that is not admitted would be to follow it after all.
        if let Some(None) = admitted {
            return Version { prefix, since: step.position, dependency: None };
        }
        let kept = admitted.flatten().and_then(|(followed, id)| {
            let fitting = self.cells.fitting(prefix.clone(), range.rows, &followed)?;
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
            .cells
            .cache
            .section(&id)
            .get(&id)
            .and_then(|cell| cell.interest.followed.is_live().then(|| cell.read(at, 0)));
        let version = known.unwrap_or_else(|| {
            Some(self.install((self.admission.admit(&id, step, 0)?, id), (nothing(), 0), at, 0))
        });
        version.unwrap_or_else(|| Version { prefix: nothing(), since: at, dependency: None })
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
        let (id, cell) = match self.cells.insert_if_unchanged(id, cell, &fetched, at) {
            Ok(dependency) => return Version { dependency, ..fetched },
            Err(refused) => *refused,
        };
        let (followed, prefix) = (&cell.interest.followed, cell.head.whole().0);
        let is_near =
            self.cells.now().0.0.saturating_sub(at.0) <= MAX_BRIDGED_STEPS || id.part == Part::Any;
        let permit = followed.operator.as_ref().map(|it| it.bridges.clone().try_acquire_owned());
        let is_open = || followed.holes.is_open(&id.key);
        let is_computed = followed.operator.is_some() && id.part != Part::Any;
        // It may have been fetched only because its cell has no version so old.
        let has_rival =
            || self.cells.cache.section(&id).peek(&id).is_some_and(|it| it.does_for(&cell));
        if !is_near && cost < LEAST_ALLOWANCE
            || matches!(permit, Some(Err(_)))
            || is_computed && (is_open() || has_rival())
        {
            return Version { dependency: None, ..fetched };
        }
        let (filler, hole) = (self.clone(), Hole::open(&self.cells, followed.clone(), id, wanted));
        let mut filling: BoxFuture<_> = Box::pin(async move {
            let _permit = permit;
            if filler.bridge(&hole, at).await {
                return hole.fill(&filler.cells, prefix, at, cost);
            } else if is_computed && hole.is_worth_computing_again(at, cost) {
                Box::pin(filler.fill_afresh(hole)).await;
            } else if hole.id.part == Part::Any {
                // With no rows, it can begin anywhere.
                let start = hole.start();
                hole.fill(&filler.cells, prefix, start, cost);
            }
            // No version is the one that was fetched.
            None
        });
        let dependency = (&mut filling).now_or_never().unwrap_or_else(|| {
            tokio::spawn(filling);
            None
        });
        Version { dependency, ..fetched }
    }

    /// Has a `hole` start `at` an earlier position, if that takes no flow. Says whether it does.
    async fn bridge(self: &Arc<Self>, hole: &Hole, at: Position) -> bool {
        let replayer = Replayer::new(self);
        let attempt = async || replayer.replay_into(hole, at, Effort::WITHOUT_FLOW).await.is_some();
        let Some(operator) = &hole.interest.followed.operator else { return attempt().await };
        // What the batch at hand has tested is known only once that has ended.
        let start = hole.start();
        let has_ended = self.cells.now().0 >= start && operator.frontier.get() >= Some(start);
        attempt().await
            || !has_ended && {
                self.cells.reach_unhurried(start).await;
                operator.reach(start).await;
                attempt().await
            }
    }

    /// Computes the key of a `hole` at a position from which that has all changes, and makes a cell of that.
    async fn fill_afresh(self: &Arc<Self>, hole: Hole) -> Option<Dependency> {
        let range = hole.id.range(hole.wanted);
        let step = self.cells.reach_unhurried(hole.start()).await;
        hole.interest.followed.is_live().then_some(())?;
        let least_rows = range.rows / 2 + 1;
        match self.compute(&step, &[(range, least_rows)]).await.ok()?.pop()? {
            Had::Upquery(prefix, cost) => hole.fill(&self.cells, prefix, step.position, cost),
            _ => None,
        }
    }
}
