//! Which of a shard's replicas are its *homes*: those that are asked for its keys, and so have it in memory.
//!
//! A shard with one home is in memory once. But a worker is the home of only a few, and one more or less would be a fifth of
//! its load. So some shards have two or three homes, which share their keys. All this goes by the replicas alone, and not by
//! who is up, so a failure moves only the keys of the worker that has failed.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use crate::{Replica, WorkerId};

/// A shard's load, which two or three homes divide evenly.
const WHOLE: i64 = 6;
/// What each further home counts for, against the sum of the squares of the workers' loads. Half a shard moves
/// to a worker that has a whole one less.
const PRICE_OF_SHARING: i64 = 10;
const MOST_HOMES: usize = 3;

/// For each shard, a bit for each of its replicas that is a home. It is worked out when first needed.
#[derive(Clone, Debug, Default)]
pub struct Homes(OnceLock<Arc<[u8]>>);

/// It follows from the rest of a placement.
impl PartialEq for Homes {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Homes {}

impl Homes {
    /// Whether `worker` is a home of the `nth` of `shards`.
    pub fn has(&self, shards: &[Arc<[Replica]>], nth: usize, worker: WorkerId) -> bool {
        let all = self.0.get_or_init(|| balanced(shards).into());
        all.get(nth).is_some_and(|&bits| chosen(&shards[nth], bits).any(|home| home == worker))
    }
}

/// The replicas that could be homes: those that serve, and first those that are staying.
fn candidates(replicas: &[Replica]) -> impl Iterator<Item = WorkerId> {
    let serving =
        move |leaving| replicas.iter().filter(move |it| it.serving && it.leaving == leaving);
    serving(false).chain(serving(true)).map(|replica| replica.worker).take(MOST_HOMES)
}

fn chosen(replicas: &[Replica], bits: u8) -> impl Iterator<Item = WorkerId> {
    candidates(replicas).enumerate().filter(move |(nth, _)| bits >> nth & 1 == 1).map(|it| it.1)
}

/// Starts with each shard's first replica, and changes one shard's homes at a time for as long as that evens the loads.
fn balanced(shards: &[Arc<[Replica]>]) -> Vec<u8> {
    let (mut all, mut loads) = (vec![1_u8; shards.len()], BTreeMap::<WorkerId, i64>::new());
    let share = |bits: u8| WHOLE / i64::from(bits.count_ones());
    let add = |loads: &mut BTreeMap<_, _>, replicas, bits, sign: i64| {
        chosen(replicas, bits)
            .for_each(|home| *loads.entry(home).or_default() += sign * share(bits));
    };
    shards.iter().for_each(|replicas| add(&mut loads, replicas, 1, 1));
    // Each change lowers the cost of the whole, so this ends.
    let mut has_changed = true;
    while std::mem::take(&mut has_changed) {
        for (replicas, bits) in shards.iter().zip(&mut all) {
            add(&mut loads, replicas, *bits, -1);
            let cost = |&bits: &u8| {
                let rise = |home| share(bits) * (2 * loads.get(&home).unwrap_or(&0) + share(bits));
                chosen(replicas, bits).map(|home| rise(home) + PRICE_OF_SHARING).sum::<i64>()
            };
            let choices = std::iter::once(*bits).chain(1..1 << candidates(replicas).count());
            let best = choices.min_by_key(cost).expect("it may stay as it is");
            has_changed |= std::mem::replace(bits, best) != best;
            add(&mut loads, replicas, best, 1);
        }
    }
    all
}
