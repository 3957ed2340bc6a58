//! Who owns a key, and which keys have proved heavy.
//!
//! A key's owner is the home of the list that it starts from, and a heavy key also has that list's next replica. A whole view
//! starts from no one list, and a window costs as much to follow for one key as for all. So whole keys and the heavy keys of
//! windows go by their operator, as if that were their list.
//!
//! Workers need not agree. A wrong guess costs a needless request or a needless attempt, and never an answer.

use std::hash::BuildHasher;
use std::sync::Arc;

use parking_lot::Mutex;
use weir_cluster::{Placement, WorkerId};
use weir_log::Step;
use weir_plan::Range;
use weir_types::{FixedState, HashMap, Key, Value};

use super::limits::{MAX_KNOWN_KEYS, OWNERS};
use crate::peers::Peers;
use crate::tuning::Tuning;
use crate::upquery::Upqueries;

pub struct Directory {
    /// The keys that have proved heavy, by their hashes, with what computing each has cost if that has been heard.
    /// A copy's cell has only the price of asking again.
    known: Mutex<HashMap<u64, u64>>,
    upqueries: Arc<Upqueries>,
    peers: Peers,
    tuning: Tuning,
}

impl Directory {
    pub fn new(upqueries: Arc<Upqueries>, peers: Peers, tuning: Tuning) -> Directory {
        Directory { known: Mutex::default(), upqueries, peers, tuning }
    }

    /// Notes that a key is heavy, with its cost if that is known.
    fn note(&self, range: &Range, cost: Option<u64>) {
        let mut known = self.known.lock();
        if known.len() >= MAX_KNOWN_KEYS {
            let mut costs = Vec::from_iter(known.values().copied());
            let median = *costs.select_nth_unstable(MAX_KNOWN_KEYS / 2).1;
            known.retain(|_, cost| *cost > median);
        }
        let known = known.entry(hash_of(range)).or_default();
        *known = cost.unwrap_or(*known);
    }

    /// What computing a heavy key has cost, or nothing if that is not known.
    pub fn known_cost(&self, range: &Range) -> u64 {
        self.known.lock().get(&hash_of(range)).copied().unwrap_or(0)
    }

    /// Notes that a key has cost too much to be finished here.
    pub fn note_heavy(&self, range: &Range) {
        if range.bounds.is_none() {
            self.note(range, None);
        }
    }

    /// Notes what a key has cost.
    pub fn note_cost(&self, range: &Range, cost: u64) {
        match cost > self.tuning.max_light_cost() {
            true => self.note(range, Some(cost)),
            false => _ = self.known.lock().remove(&hash_of(range)),
        }
    }

    /// Whether a key has proved heavy before, so that there is no need to try it.
    pub fn is_known_heavy(&self, range: &Range) -> bool {
        let known = self.known.lock();
        !known.is_empty() && known.contains_key(&hash_of(range))
    }

    /// The key whose homes own `range`.
    fn owning_key(&self, range: &Range, step: &Step, is_heavy: bool) -> Key {
        let catalog = &step.state.catalog;
        let table = catalog.index(range.index).expect("a range is of an index").table;
        match range.key.is_empty() || is_heavy && catalog.is_windowed(table) {
            true => Key::of([Value::Int(table.0.into())]),
            false => self.upqueries.first_key(catalog, range),
        }
    }

    /// The [owners](OWNERS) of a heavy key at `step`, among the workers that are up in `placement`, and then who would stand in.
    pub fn owners_of(&self, range: &Range, step: &Step, placement: &Placement) -> Vec<WorkerId> {
        placement.homes(&self.owning_key(range, step, true))
    }

    /// The replicas that could own a heavy key but are called down, if they are so many that all its owners may be among them.
    pub fn missing_owners(&self, range: &Range, step: &Step) -> Vec<WorkerId> {
        let placement = &step.state.placement;
        let shard = self.owning_key(range, step, true).shard(placement.shard_count());
        let serving = placement.replicas(shard).iter().filter(|replica| replica.serving);
        let down = Vec::from_iter(serving.map(|it| it.worker).filter(|&it| !placement.is_up(it)));
        if down.len() >= OWNERS { down } else { Vec::new() }
    }

    /// Whether this worker is one of the owners of a heavy key.
    pub fn is_owner(&self, range: &Range, step: &Step, placement: &Placement) -> bool {
        let me = self.peers.me(placement);
        self.owners_of(range, step, placement).iter().take(OWNERS).any(|&it| Some(it) == me)
    }

    /// The owner of a light key for worker `me`, and then who would stand in.
    pub fn homes_near(&self, me: WorkerId, range: &Range, step: &Step) -> Vec<WorkerId> {
        let placement = &step.state.placement;
        let mut homes = placement.homes(&self.owning_key(range, step, false));
        // Where there are few zones, each has a replica and may be far from the others.
        let is_near =
            |worker: &WorkerId| placement.workers[worker].zone == placement.workers[&me].zone;
        let near = || placement.up_workers().iter().filter(|it| is_near(it)).count();
        if homes.iter().position(is_near).is_some_and(|nth| nth > 0)
            && near() * (placement.replication() + 1) > placement.up_workers().len()
        {
            homes.retain(is_near);
        }
        homes
    }

    /// Whether `range` is a head of a materialization that can be read at `step`. Only a member may look at its key.
    pub fn can_own(&self, range: &Range, step: &Step) -> bool {
        let catalog = &step.state.catalog;
        self.peers.me(&step.state.placement).is_some()
            && range.bounds.is_none()
            && catalog.index(range.index).is_some_and(|it| it.ready && !catalog.is_on_disk(it))
    }
}

fn hash_of(range: &Range) -> u64 {
    FixedState::default().hash_one((range.index, &range.key, range.reverse))
}
