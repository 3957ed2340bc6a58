//! Who keeps a copy of the log, how much of it, and in how much room. It does no I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use weir_cluster::{Placement, Stamp, WorkerId};

use super::Extent;
use crate::voter::types::{Checkpoint, stamp};

pub const COPIES: usize = 3;
/// Each may keep an earlier catalog in memory. The voters' cut is some five of them behind the head.
const MAX_CANDIDATES: usize = 12;

/// A new copy starts near the head, and the voters' cut reaches it in less than this. If the cut stands still,
/// the copy is made again from there.
const BACKFILL_AFTER: Duration = Duration::from_secs(30);

/// A copy grows only while the disk has this many times its size left.
const GROWTH_DIVISOR: u64 = 8;
/// It is removed once the disk has less than this many.
const YIELD_DIVISOR: u64 = 4;

/// The workers that are to keep copies: the oldest members that are up, in as many zones as there are.
///
/// A copy is small, so one whose worker is down is replaced at once. A worker that is full or draining comes last.
pub fn copiers(placement: &Placement) -> Vec<WorkerId> {
    let mut candidates = Vec::from_iter(placement.workers.iter().filter(|(_, member)| member.up));
    let (mut chosen, mut zones) = (Vec::new(), BTreeSet::new());
    while chosen.len() < COPIES
        && let Some(best) = (0..candidates.len()).min_by_key(|&nth| {
            let (_, member) = candidates[nth];
            (member.disk_full, member.draining, zones.contains(&member.zone))
        })
    {
        let (&worker, member) = candidates.remove(best);
        zones.insert(&member.zone);
        chosen.push(worker);
    }
    chosen
}

/// Whether a copy may come to have so many `bytes`, on a disk with this `room`.
pub fn may_grow_to(bytes: u64, room: u64) -> bool {
    bytes <= room / GROWTH_DIVISOR
}

/// How many bytes of entries a copy begins with, when it has had to be dropped for lack of `room`.
pub fn restart_bytes(room: u64) -> usize {
    usize::try_from(room / GROWTH_DIVISOR / 2).unwrap_or(usize::MAX)
}

/// Whether a copy of so many `bytes` must go, to leave `room` for rows.
pub fn must_yield(bytes: u64, room: u64) -> bool {
    bytes > room / YIELD_DIVISOR
}

/// Checkpoints that a worker has in memory anyway, at which its copy can be cut. To fetch the voters' instead is to decode the whole catalog.
#[derive(Default)]
pub struct Candidates(BTreeMap<Stamp, Checkpoint>);

impl Candidates {
    pub fn add(&mut self, checkpoint: Checkpoint) {
        if self.0.len() == MAX_CANDIDATES {
            let middle = *self.0.keys().nth(MAX_CANDIDATES / 2).expect("it is full");
            self.0.remove(&middle);
        }
        self.0.insert(stamp(checkpoint.id), checkpoint);
    }

    /// The one to go by in place of a voter's `cut`: the last up to there, unless that would make the `copy` seem shorter or more useful than it is.
    pub fn choose(&mut self, copy: &Extent, cut: Stamp) -> Option<Checkpoint> {
        let (&at, checkpoint) = self.0.range(..=cut).next_back()?;
        let chosen = (at == cut || (copy.has(at) && copy.has(cut))).then(|| checkpoint.clone());
        self.0 = self.0.split_off(&at);
        chosen
    }
}

/// What to do with a copy, once it is known where the voters' log starts.
#[derive(Debug, PartialEq)]
pub enum Upkeep {
    Keep,
    /// Drop its entries up to there.
    Cut,
    /// It ends before there, so no shard needs it.
    Discard,
    /// Make it again from there.
    Backfill,
}

/// Whether a copy reaches back to the voters' cut.
pub struct Coverage {
    /// When the copy was begun or opened, until it has been seen to reach back.
    short_since: Option<Instant>,
}

impl Coverage {
    pub fn new(now: Instant) -> Self {
        Self { short_since: Some(now) }
    }

    /// Takes in the `cut` of some voter's log, which is of the same history as the `copy`. Voters cut at different times.
    pub fn judge(&mut self, copy: &Extent, cut: Stamp, may_backfill: bool, now: Instant) -> Upkeep {
        if cut > copy.end() {
            return Upkeep::Discard;
        }
        if copy.has(cut) {
            self.short_since = None;
            return if cut == copy.start() { Upkeep::Keep } else { Upkeep::Cut };
        }
        match self.short_since.take_if(|since| may_backfill && now - *since >= BACKFILL_AFTER) {
            Some(_) => Upkeep::Backfill,
            None => Upkeep::Keep,
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_cluster::{Adjustment, ClusterState, Command};

    use super::super::extent::tests::{extent, stamp};
    use super::*;

    #[test]
    fn copies_are_on_workers_that_are_up_in_different_zones() {
        let mut state = ClusterState::default();
        state.apply_command(&Command::Init { id: 1, voters: vec![], workers: 6 });
        let mut after = |adjustments: Vec<Adjustment>| {
            state.apply_command(&Command::Adjust { base: state.placement.version, adjustments });
            Vec::from_iter(copiers(&state.placement).iter().map(|worker| worker.0))
        };
        let join = |n: u32| Adjustment::Join(format!("w{n}").into(), (n / 2).to_string());
        assert!(after((0..6).map(join).collect()).is_empty());
        assert_eq!(after((0..6).map(|n| Adjustment::Up(WorkerId(n))).collect()), [0, 2, 4]);
        assert_eq!(after(vec![Adjustment::Down(WorkerId(2))]), [0, 3, 4]);
        assert_eq!(after(vec![Adjustment::Down(WorkerId(3))]), [0, 4, 1]);
        assert_eq!(after(vec![Adjustment::DiskFull(WorkerId(0), true)]), [1, 4, 5]);
    }

    #[test]
    fn a_copy_is_cut_at_the_workers_own_checkpoints_while_it_has_the_voters_cut() {
        let (copy, mut candidates) = (extent(50, 500, &[]), Candidates::default());
        for position in (40..400).step_by(20) {
            let id = crate::voter::types::log_id(stamp(0, position));
            candidates.add(Checkpoint { id, ..Checkpoint::founding(1, Default::default()) });
        }
        assert_eq!(candidates.0.len(), MAX_CANDIDATES);
        let chosen = [30, 40, 55, 65, 70, 390, 501]
            .map(|cut| candidates.choose(&copy, stamp(0, cut)).map(|it| it.id.index));
        assert_eq!(chosen, [None, Some(40), None, Some(60), Some(60), Some(380), None]);
        assert_eq!(candidates.0.len(), 1);
    }

    #[test]
    fn a_copy_follows_the_cut_and_is_made_again_only_if_that_never_reaches_it() {
        let (copy, began) = (extent(50, 100, &[]), Instant::now());
        let (mut coverage, later) = (Coverage::new(began), began + BACKFILL_AFTER);
        let mut judge = |cut, is_copier, now| coverage.judge(&copy, stamp(0, cut), is_copier, now);
        assert_eq!([judge(10, true, began), judge(10, false, later)], [Upkeep::Keep, Upkeep::Keep]);
        assert_eq!(judge(10, true, later), Upkeep::Backfill);

        let mut coverage = Coverage::new(began);
        let verdicts =
            [50, 100, 10, 101].map(|cut| coverage.judge(&copy, stamp(0, cut), true, later));
        assert_eq!(verdicts, [Upkeep::Keep, Upkeep::Cut, Upkeep::Keep, Upkeep::Discard]);
    }
}
