//! Warms a worker that has just come up, by making it the home of its keys a few at a time.
//!
//! Its caches are empty, and those of the replicas that have stood in for it are warm. If it had all its keys at once,
//! it would have to fetch for every read of them, just as it is catching up.

use std::collections::BTreeMap;

use parking_lot::RwLock;
use weir_cluster::WorkerId;

use super::limits::WARMING_REVIEWS;

/// For each worker that is up, for how many reviews it has been. Those that were there at the first count as warm.
#[derive(Default)]
pub struct Newcomers(RwLock<BTreeMap<WorkerId, u64>>);

impl Newcomers {
    pub fn review(&self, up: &[WorkerId]) {
        let older = |ages: &BTreeMap<WorkerId, u64>| {
            let first = if ages.is_empty() { WARMING_REVIEWS } else { 0 };
            up.iter()
                .map(|worker| (*worker, ages.get(worker).map_or(first, |age| age + 1)))
                .collect()
        };
        let ages = older(&self.0.read());
        *self.0.write() = ages;
    }

    /// Whether `worker` is yet to be the home of the key with this `hash`.
    pub fn is_spared(&self, worker: WorkerId, hash: u64) -> bool {
        self.0.read().get(&worker).is_none_or(|&age| age <= (hash >> 32) % WARMING_REVIEWS)
    }
}

#[test]
fn a_worker_that_returns_gets_its_keys_little_by_little() {
    let (newcomers, both) = (Newcomers::default(), [WorkerId(1), WorkerId(2)]);
    let keys = |worker| {
        (0..WARMING_REVIEWS).filter(|key| !newcomers.is_spared(worker, key << 32)).count() as u64
    };
    [&both[..], &both[..1]].into_iter().for_each(|up| newcomers.review(up));
    for review in 0..2 * WARMING_REVIEWS {
        newcomers.review(&both);
        assert_eq!(both.map(keys), [WARMING_REVIEWS, review.min(WARMING_REVIEWS)]);
    }
}
