//! Which keys have proved heavy, and which workers keep each.
//!
//! Workers need not agree on either. A wrong entry costs a needless request or a needless attempt, and never an answer.

use std::hash::BuildHasher;
use std::sync::Arc;

use parking_lot::Mutex;
use weir_cluster::{Placement, WorkerId};
use weir_log::Step;
use weir_plan::Range;
use weir_types::{FixedState, HashMap};

use super::limits::MAX_KNOWN_KEYS;
use crate::admission::Admission;
use crate::cells::CellId;
use crate::peers::Peers;
use crate::tuning::Tuning;
use crate::upquery::Upqueries;

pub struct Directory {
    /// The keys that have proved heavy, by their hashes.
    known: Mutex<HashMap<u64, Known>>,
    upqueries: Arc<Upqueries>,
    admission: Arc<Admission>,
    peers: Peers,
    tuning: Tuning,
}

#[derive(Clone, Copy, Default)]
pub struct Known {
    /// What computing it has cost, if that has been heard. A copy's cell has only the price of asking again.
    pub cost: u64,
    /// The last workers that took it from here, and so may still have a copy.
    pub takers: [Option<WorkerId>; 2],
}

impl Directory {
    pub fn new(
        upqueries: Arc<Upqueries>,
        admission: Arc<Admission>,
        peers: Peers,
        tuning: Tuning,
    ) -> Directory {
        Directory { known: Mutex::default(), upqueries, admission, peers, tuning }
    }

    /// Notes that a key is heavy, with its cost if that is known, and who is taking a copy of it.
    pub fn note(&self, range: &Range, cost: Option<u64>, taker: Option<WorkerId>) {
        let mut known = self.known.lock();
        if known.len() >= MAX_KNOWN_KEYS {
            let mut costs = Vec::from_iter(known.values().map(|it| it.cost));
            let median = *costs.select_nth_unstable(MAX_KNOWN_KEYS / 2).1;
            known.retain(|_, it| it.cost > median);
        }
        let known = known.entry(hash_of(range)).or_default();
        known.cost = cost.unwrap_or(known.cost);
        if taker.is_some() && !known.takers.contains(&taker) {
            known.takers = [taker, known.takers[0]];
        }
    }

    pub fn known(&self, range: &Range) -> Known {
        self.known.lock().get(&hash_of(range)).copied().unwrap_or_default()
    }

    /// Notes that a key has cost too much to be finished here.
    pub fn note_heavy(&self, range: &Range) {
        if range.bounds.is_none() {
            self.note(range, None, None);
        }
    }

    /// Notes what a key has cost, and who is taking a copy of it.
    pub fn note_cost(&self, range: &Range, cost: u64, taker: Option<WorkerId>) {
        match cost > self.tuning.max_light_cost() {
            true => self.note(range, Some(cost), taker),
            false => _ = self.known.lock().remove(&hash_of(range)),
        }
    }

    /// Whether a key has proved heavy before, so that there is no need to try it.
    pub fn is_known_heavy(&self, range: &Range) -> bool {
        let known = self.known.lock();
        !known.is_empty() && known.contains_key(&hash_of(range))
    }

    /// The keepers of a key at `step` that are up in `placement`, the first of them first. One value may be heavy
    /// in many indexes, so each index has them in an order of its own.
    pub fn keepers_of(&self, range: &Range, step: &Step, placement: &Placement) -> Vec<WorkerId> {
        let replicas = placement.homes(&self.upqueries.first_key(&step.state.catalog, range));
        let crew = CellId::of(range).and_then(|id| self.admission.crews.crew(&id, step, placement));
        let mut keepers = crew.unwrap_or_else(|| replicas.clone());
        let rank = |keeper: &WorkerId| FixedState::default().hash_one((hash_of(range), keeper));
        keepers.sort_by_key(|keeper| (!replicas.contains(keeper), rank(keeper)));
        keepers.truncate(placement.replication());
        keepers
    }

    /// Whether `range` is a head of a materialization that can be read at `step`. Only a member may look at its key.
    pub fn can_keep(&self, range: &Range, step: &Step) -> bool {
        let catalog = &step.state.catalog;
        self.peers.me(&step.state.placement).is_some()
            && range.bounds.is_none()
            && catalog.index(range.index).is_some_and(|it| it.ready && !catalog.is_on_disk(it))
    }
}

fn hash_of(range: &Range) -> u64 {
    FixedState::default().hash_one((range.index, &range.key, range.reverse))
}
