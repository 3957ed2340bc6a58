//! Gives all the keys of a view that is seldom read, and dear to follow, a few homes: its operator's *team*.
//!
//! An operator over a join or a window costs a worker some work for every write beneath it, as soon as it holds one key.
//! With its keys spread, every worker pays that, and few save enough by it to keep the operator. A team pays it once,
//! for the reads of the whole cluster. See `journal/a-home-for-each-key.md`.
//!
//! Each gateway decides by its own counts. A smaller team is the start of a larger one, so little is lost if they disagree.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use weir_cluster::{Placement, WorkerId};
use weir_exec::Program;
use weir_log::Stream;
use weir_plan::Derivation;
use weir_types::{Position, TableId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::limits::*;

/// The teams of the operators that statements here read.
#[derive(Default)]
pub struct Teams(Mutex<BTreeMap<TableId, Arc<Team>>>);

pub struct Team {
    pub operator: TableId,
    /// The tables whose writes it follows.
    beneath: BTreeSet<TableId>,
    is_windowed: bool,
    /// The misses since the last review, and how many of those may go to it. A view that turns hot must not wait for the next.
    misses: AtomicU32,
    quota: AtomicU32,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    demand: Demand,
    /// The workers in the order in which they join it, and the version of the placement that those are from.
    order: (Vec<WorkerId>, u64),
}

/// Moving averages over reviews, and what follows from them.
#[derive(Default)]
struct Demand {
    /// The operator's misses here, and how many forwarded reads would cost as much as following it does.
    misses: f64,
    worth: f64,
    /// How many of those misses one member should take.
    each: f64,
    /// How many members it has. With none, each key has its own home.
    size: usize,
    /// For how many more reviews it has none, since it has proved too busy.
    rest: u32,
}

impl Demand {
    /// Takes in the figures of one more review. Gives the quota for the next.
    fn review(&mut self, (misses, worth, each): (f64, f64, f64), max_size: usize) -> u32 {
        for (average, latest) in
            [(&mut self.misses, misses), (&mut self.worth, worth), (&mut self.each, each)]
        {
            *average += (latest - *average) / AVERAGED_REVIEWS;
        }
        // Its members' caches are lost with each change, so it changes only for a clear reason.
        let most = self.worth.min(self.each * max_size as f64);
        let needed = ((self.misses / self.each).ceil() as usize).min(max_size).next_power_of_two();
        self.rest = self.rest.saturating_sub(1);
        match self.size {
            0 if self.rest > 0 || 2.0 * self.misses >= most => {}
            1.. if self.misses > most => (self.size, self.rest) = (0, RESTED_REVIEWS),
            size if needed > size || 4 * needed <= size => self.size = needed,
            _ => {}
        }
        if self.size == 0 { 0 } else { (4.0 * most) as u32 + LEAST_QUOTA }
    }
}

impl Teams {
    /// That of the last operator beneath `program` that is dear to follow, if any is.
    pub fn of(&self, program: &Program) -> Option<Arc<Team>> {
        let catalog = program.catalog();
        let is_dear =
            |id: &TableId| match catalog.table(*id).and_then(|it| it.derivation.as_deref()) {
                Some(Derivation::Groups(groups)) => groups.window.is_some(),
                Some(Derivation::Join(join)) => join.parts.len() > 1,
                other => other.is_some(),
            };
        let operator = program.materializations().into_iter().rfind(is_dear)?;
        let new = || {
            let (beneath, is_windowed) = (catalog.beneath(operator), catalog.is_windowed(operator));
            let (misses, quota, state) = Default::default();
            Arc::new(Team { operator, beneath, is_windowed, misses, quota, state })
        };
        Some(self.0.lock().entry(operator).or_insert_with(new).clone())
    }

    /// Sizes each team by the stream `since` the last review, in which time this gateway has had so many `reads`.
    pub fn review(&self, stream: &Stream, since: Position, reads: u64) {
        self.0.lock().retain(|_, team| Arc::strong_count(team) > 1);
        let (teams, head) = (Vec::from_iter(self.0.lock().values().cloned()), stream.head());
        if teams.is_empty() || reads < LEAST_REVIEWED_READS {
            return teams.iter().for_each(|team| team.misses.store(0, Relaxed));
        }
        let (written, placement) =
            (rows_written(stream, since, head.position), &head.state.placement);
        let workers = placement.up_workers().len().max(2);
        let each = reads as f64 * MEMBER_SHARE / workers as f64;
        let max_size = 1 << (workers / 2).min(MAX_TEAM_SIZE).ilog2();
        for team in teams {
            let rows: usize = team.beneath.iter().filter_map(|table| written.get(table)).sum();
            // A window also asks every shard for the rows that are about to leave it.
            let worth =
                rows as f64 / ROWS_PER_FORWARD + f64::from(team.is_windowed) * workers as f64;
            let (misses, state) = (team.misses.swap(0, Relaxed).into(), &mut *team.state.lock());
            let quota = state.demand.review((misses, worth, each), max_size);
            if quota > 0 && state.order.1 != placement.version {
                state.order = (order_of(team.operator, placement), placement.version);
            }
            team.quota.store(quota, Relaxed);
        }
    }
}

impl Team {
    /// Counts a miss, and says whether it is to go to the team.
    pub fn takes_miss(&self) -> bool {
        self.misses.fetch_add(1, Relaxed) < self.quota.load(Relaxed)
    }

    /// The member for a key with this `hash`, and then those who stand in for it.
    pub fn homes(&self, hash: u64, placement: &Placement) -> Vec<WorkerId> {
        let state = self.state.lock();
        let size = state.demand.size.max(1);
        let homes = state.order.0.iter().copied().skip(hash as usize % size).step_by(size);
        homes.filter(|&worker| placement.is_up(worker)).take(3).collect()
    }
}

/// Rendezvous hashing, so that a worker that comes or goes changes few teams.
fn order_of(operator: TableId, placement: &Placement) -> Vec<WorkerId> {
    let mut workers = Vec::from_iter(placement.workers.keys().copied());
    workers
        .sort_by_cached_key(|worker| xxh3_64_with_seed(&operator.0.to_le_bytes(), worker.0.into()));
    workers.into_iter().take(4 * MAX_TEAM_SIZE).collect()
}

/// About how many rows of each table have changed after one position and up to another.
fn rows_written(stream: &Stream, since: Position, upto: Position) -> BTreeMap<TableId, usize> {
    let (stride, mut rows) =
        (upto.0.saturating_sub(since.0) as usize / SAMPLED_ENTRIES + 1, BTreeMap::new());
    for step in (since.0 + 1..=upto.0).step_by(stride).filter_map(|at| stream.at(Position(at))) {
        for changed in step.entry.changes.by_table(&step.state.catalog, |_| true) {
            *rows.entry(changed.table.id).or_default() += stride * changed.numbers().len();
        }
    }
    rows
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The size after so many reviews with these misses and this worth, if a member should take ten.
    fn size(demand: &mut Demand, reviews: u32, misses: u32, worth: u32) -> usize {
        (0..reviews).for_each(|_| _ = demand.review((misses.into(), worth.into(), 10.0), 8));
        demand.size
    }

    #[test]
    fn a_team_is_for_a_view_that_is_written_more_than_it_is_read() {
        let of = |(misses, worth)| size(&mut Demand::default(), 50, misses, worth);
        assert_eq!([(5, 100), (15, 100), (35, 100)].map(of), [1, 2, 4]);
        assert_eq!([(5, 0), (5, 6), (500, 10_000)].map(of), [0; 3]);
    }

    #[test]
    fn a_team_outlasts_small_changes_and_is_slow_to_return_once_it_was_too_busy() {
        let demand = &mut Demand::default();
        assert_eq!([15, 9, 15, 500].map(|misses| size(demand, 50, misses, 100)), [2, 2, 2, 0]);
        assert_eq!([60, RESTED_REVIEWS].map(|reviews| size(demand, reviews, 5, 100)), [0, 1]);
    }
}
