//! The portions that a worker may compute at once: of lists, which are short, and of shards.
//!
//! Those of one materialization are taken in order, so that of many cold keys the first is soon done. The materializations
//! take turns, and a long portion gives way now and then, so neither many keys nor costly ones keep another view waiting, and a costly
//! key does not hold up the others of its own.
//! [Urgent](super::background) portions have places of their own.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use weir_types::Budget;

use super::limits::{PORTIONS_PER_CORE, SLICES_PER_TURN, SUSPENDED_PORTION_BYTES};
use crate::tasks::Semaphores;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Kind {
    /// A number for its materialization.
    pub number: u64,
    /// Whether the portion is of a shard.
    pub is_scan: bool,
    pub is_urgent: bool,
}

pub struct Turns {
    count: usize,
    places: [Arc<Semaphore>; 4],
    /// Only the first of each queue waits for a place.
    queues: Semaphores<Kind>,
    /// No more for one key are begun than there are places.
    begun: Semaphores<(Kind, u64)>,
}

/// What a portion holds from its beginning.
pub struct Turn {
    kind: Kind,
    slices: usize,
    place: Option<OwnedSemaphorePermit>,
    _begun: OwnedSemaphorePermit,
}

impl Turns {
    pub fn new(cores: usize) -> Turns {
        let (count, (queues, begun)) = (PORTIONS_PER_CORE * cores, Default::default());
        Turns { count, places: [(); 4].map(|()| Arc::new(Semaphore::new(count))), queues, begun }
    }

    /// Waits to begin a portion for the key with some digest.
    pub async fn take(&self, kind: Kind, key: u64) -> Turn {
        let _begun = self.begun.acquire((kind, key), self.count).await;
        Turn { kind, slices: 0, place: self.place(kind).await, _begun }
    }

    async fn place(&self, kind: Kind) -> Option<OwnedSemaphorePermit> {
        let _first = self.queues.acquire(kind, 1).await;
        self.places[2 * usize::from(kind.is_urgent) + usize::from(kind.is_scan)]
            .clone()
            .acquire_owned()
            .await
            .ok()
    }

    /// Counts a slice of a portion, unless its `turn` has ended. After many it queues again, unless half of `budget` is in use.
    pub async fn give_way(
        &self,
        turn: &Mutex<Option<Turn>>,
        budget: &Budget,
        is_urgent: impl Fn() -> bool,
    ) {
        let leave = |turn: &mut Turn| {
            turn.slices += 1;
            turn.slices.is_multiple_of(SLICES_PER_TURN).then_some(())?;
            (budget.available() >= budget.limit() / 2).then_some(())?;
            let lease = budget.charge(SUSPENDED_PORTION_BYTES).ok()?;
            turn.place.take().map(|_| (turn.kind, lease))
        };
        let Some((kind, _lease)) = turn.lock().as_mut().and_then(leave) else { return };
        let place = self.place(Kind { is_urgent: is_urgent(), ..kind }).await;
        if let Some(turn) = &mut *turn.lock() {
            turn.place = place;
        }
    }
}

#[tokio::test]
async fn a_short_portion_is_done_before_any_long_one_of_another_materialization_or_key() {
    for (number, key) in [(1, 0), (0, 1)] {
        let (turns, budget, order) = (Turns::new(1), Budget::new(1 << 30), Mutex::new(Vec::new()));
        let compute = async |(number, key, slices): (u64, u64, usize)| {
            let kind = Kind { number, is_scan: false, is_urgent: false };
            let turn = Mutex::new(Some(turns.take(kind, key).await));
            for _ in 0..slices {
                turns.give_way(&turn, &budget, || false).await;
                tokio::task::yield_now().await;
            }
            order.lock().push(slices);
        };
        let portions = [(0, 0, 3 * SLICES_PER_TURN); 20].into_iter().chain([(number, key, 1)]);
        futures::future::join_all(portions.map(compute)).await;
        assert_eq!(order.lock()[0], 1);
    }
}
