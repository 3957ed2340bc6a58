//! Keepers: a key that is dear to compute is computed once, for the whole cluster.
//!
//! A worker computes a light key itself. One that takes several lookups is [recalled](medium) from its home. One that passes
//! [`MAX_LIGHT_COST`] is *heavy*, and is [asked](ask) of its *keepers*: the replicas of the list that it starts from, or some of its operator's [crew]. The
//! first that answers computes it in one [flight], which can outlive its askers, and with the [help] of all workers if it is
//! long. It keeps the key as a cell of its own, and has the next keeper copy that.
//!
//! A head always travels with the position at which it is true, and whoever gets it takes it to the position that it
//! wants. So workers need not agree on what is heavy, or on who keeps it. A keeper that is lost, behind or mistaken
//! costs time and nothing else: in the end the asker computes the key itself.

mod flight;
mod heavy;
mod limits;
mod messages;
mod moving;
mod recall;

use std::hash::BuildHasher;
use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use weir_cluster::{Placement, WorkerId};
use weir_log::Step;
use weir_net::Host;
use weir_plan::Range;
use weir_types::{Budget, FixedState, HashMap, Memory};

use self::flight::Flights;
pub use self::heavy::SharedReply;
use self::limits::MAX_KNOWN_KEYS;
pub use self::limits::{CALL_PATIENCE, LEAST_MEDIUM_COST};
pub use self::messages::{Recall, Recalled};
use self::messages::{Reply, Seek};
use self::recall::Recalls;
use crate::cells::CellId;
use crate::fill::{Filler, Source, Turn, Turns};
use crate::tasks::BlockingPool;
use crate::upquery::Upquerier;

/// What a worker has, in order to ask for heavy keys and to keep them.
pub struct Keeper {
    /// The keys that have proved heavy, by their hashes.
    known: Mutex<HashMap<u64, Known>>,
    flights: Flights,
    pub recalls: Recalls,
    pub helping: Turns,
    /// For the costly rows of heavy keys.
    pub blocking: Arc<BlockingPool>,
    /// Taken after each slice of a heavy computation, so that all of those together have one slice in a round of tasks.
    turn: tokio::sync::Mutex<()>,
    computed: Counter,
    copied: Counter,
    backed_up: Counter,
    pub portions: Counter,
    recalled: Counter,
    recalls_hedged: Counter,
    pub donated: Counter,
}

#[derive(Clone, Copy, Default)]
pub struct Known {
    /// What computing it has cost, if that has been heard. A copy's cell has only the price of asking again.
    pub cost: u64,
    /// The last workers that took it from here, and so may still have a copy.
    takers: [Option<WorkerId>; 2],
}

impl Keeper {
    pub fn new(
        host: &Host,
        cores: usize,
        blocking: Arc<BlockingPool>,
        (pool, flight_bytes): (&Memory, usize),
    ) -> Keeper {
        let counter = |name, help| host.metric(name, help);
        Keeper {
            known: Mutex::default(),
            flights: Flights::within(pool, flight_bytes),
            recalls: Recalls::default(),
            helping: Turns::new(cores),
            blocking,
            portions: counter(
                "upquery_portions",
                "Portions of long upqueries that it has computed",
            ),
            recalled: counter("keys_recalled", "Keys that it has had from their homes"),
            recalls_hedged: counter("recalls_hedged", "Times that a home was slow, or passed over"),
            donated: counter("view_cells_copied", "Filler that it had from another as it started"),
            turn: tokio::sync::Mutex::default(),
            computed: counter("heavy_keys_computed", "Heavy keys that this worker has computed"),
            copied: counter("heavy_keys_copied", "Heavy keys that it has had from another worker"),
            backed_up: counter(
                "heavy_keys_backed_up",
                "Heavy keys that it has copied as their second keeper",
            ),
        }
    }

    /// Lets other tasks run, between two slices of a heavy computation. One that is a portion has a `turn`.
    pub async fn pause(&self, turn: &Mutex<Option<Turn>>, budget: &Budget) {
        self.helping.give_way(turn, budget).await;
        let _turn = self.turn.lock().await;
        tokio::task::yield_now().await;
    }

    /// Notes that a key is heavy, with its cost if that is known, and who is taking a copy of it.
    fn note(&self, range: &Range, cost: Option<u64>, taker: Option<WorkerId>) {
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

    pub(crate) fn known(&self, range: &Range) -> Known {
        self.known.lock().get(&hash_of(range)).copied().unwrap_or_default()
    }
}

fn hash_of(range: &Range) -> u64 {
    FixedState::default().hash_one((range.index, &range.key, range.reverse))
}

impl Filler {
    /// The keepers of a key at `step` that are up in `placement`, the first of them first. One value may be heavy
    /// in many indexes, so each index has them in an order of its own.
    pub(crate) fn keepers_of(
        self: &Arc<Self>,
        range: &Range,
        step: &Arc<Step>,
        placement: &Placement,
    ) -> Vec<WorkerId> {
        let replicas = placement.homes(&Source::light(self, step).upquerier().first_key(range));
        let crew = CellId::of(range).and_then(|id| self.admission.crews.crew(&id, step, placement));
        let mut keepers = crew.unwrap_or_else(|| replicas.clone());
        let rank = |keeper: &WorkerId| FixedState::default().hash_one((hash_of(range), keeper));
        keepers.sort_by_key(|keeper| (!replicas.contains(keeper), rank(keeper)));
        keepers.truncate(placement.replication());
        keepers
    }

    /// Notes that a key has cost too much to be finished here.
    pub(crate) fn note_heavy(&self, range: &Range) {
        if range.bounds.is_none() {
            self.keeper.note(range, None, None);
        }
    }

    /// Notes what a key has cost, and who is taking a copy of it.
    pub(crate) fn note_cost(&self, range: &Range, cost: u64, taker: Option<WorkerId>) {
        match cost > self.tuning.max_light_cost() {
            true => self.keeper.note(range, Some(cost), taker),
            false => _ = self.keeper.known.lock().remove(&hash_of(range)),
        }
    }

    /// Whether a key is better asked of another worker than computed here.
    pub(crate) fn is_kept_elsewhere(
        &self,
        range: &Range,
        step: &Step,
        upquerier: &Upquerier,
    ) -> bool {
        range.bounds.is_none() && self.is_known_heavy(range)
            || self.home_of(range, step, upquerier).is_some()
    }

    /// Whether a key has proved heavy before, so that there is no need to try it.
    pub(crate) fn is_known_heavy(&self, range: &Range) -> bool {
        let known = self.keeper.known.lock();
        !known.is_empty() && known.contains_key(&hash_of(range))
    }

    /// Asks a worker, which may be this one. One that cannot be reached has nothing.
    async fn seek(self: &Arc<Self>, worker: WorkerId, placement: &Placement, seek: Seek) -> Reply {
        let (endpoint, address) = (&self.peers.endpoint, placement.address(worker));
        if address == endpoint.address() {
            return self.clone().answer(seek).await;
        }
        let reply = endpoint.call(address, seek, CALL_PATIENCE).await.unwrap_or(Reply::Absent);
        self.keeper.copied.inc_by(matches!(reply, Reply::Head(_)).into());
        reply
    }
}
