//! The cluster that a seed draws.

use std::{num::NonZero, time::Duration};

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use weir_cluster::Setting;
use weir_net::Address;
use weir_worker::Keeping;

use crate::network::{Millis, Name};

#[derive(Clone, Debug)]
pub struct Shape {
    pub voters: usize,
    /// With more than eight, the tree has relays.
    pub workers: usize,
    pub zones: usize,
    /// How many threads each worker is told that it has.
    pub lanes: usize,
    /// Mostly so little that keys are evicted all the time.
    pub view_memory_bytes: u64,
    pub keeping: Keeping,
    /// Sometimes so little that the leader forgets what it needs to check a write.
    pub voter_memory_bytes: u64,
    /// Sometimes so little that the stream's window is a second or two long.
    pub worker_memory_bytes: u64,
    /// Mostly so few that every scan, copy and backfill takes several pages.
    pub rows_per_page: Option<usize>,
    /// In rows a second. Sometimes so low that a backfill outlasts several faults.
    pub backfill_rate: u32,
    /// How long the faults last. The log is first truncated after about twenty seconds.
    pub storm: Millis,
    pub give_up_after_s: u64,
    pub max_latency: Millis,
    pub max_blocking: Millis,
}

impl Shape {
    pub fn draw(random: &mut StdRng) -> Self {
        Self {
            voters: one_of(random, &[3, 3, 5]),
            workers: one_of(random, &[3, 3, 4, 4, 5, 6, 7, 9, 10, 11, 12]),
            zones: one_of(random, &[1, 2, 3, 3, 4]),
            keeping: Keeping::Usual,
            lanes: random.random_range(1..=3),
            view_memory_bytes: one_of(random, &[1, 8 << 10, 32 << 10, 64 << 10, 16 << 20]),
            voter_memory_bytes: one_of(random, &[256 << 10, 64 << 20, 64 << 20]),
            give_up_after_s: one_of(random, &[2, 4, 8, 20]),
            max_latency: one_of(random, &[1, 2, 5, 12]),
            max_blocking: one_of(random, &[0, 0, 1, 4]),
            worker_memory_bytes: one_of(random, &[2 << 20, 64 << 20]),
            rows_per_page: one_of(random, &[Some(1), Some(3), None]),
            storm: one_of(random, &[25_000, 25_000, 25_000, 60_000]),
            backfill_rate: one_of(random, &[20, 100, 1_000_000]),
        }
    }

    /// A cluster that is short of nothing, on a fast network.
    pub fn plain(workers: usize, zones: usize) -> Self {
        Self {
            voters: 3,
            workers,
            zones,
            lanes: 1,
            keeping: Keeping::Usual,
            view_memory_bytes: 16 << 20,
            voter_memory_bytes: 64 << 20,
            worker_memory_bytes: 64 << 20,
            rows_per_page: None,
            backfill_rate: 1_000_000,
            storm: 0,
            give_up_after_s: 4,
            max_latency: 2,
            max_blocking: 0,
        }
    }

    pub fn settings(&self) -> Vec<Setting> {
        vec![
            Setting::GiveUpAfter(Duration::from_secs(self.give_up_after_s)),
            Setting::MaxBackfillRate(NonZero::new(self.backfill_rate)),
        ]
    }

    pub fn voter_addresses(&self) -> Vec<Address> {
        (0..self.voters).map(|number| Name::Voter(number).address()).collect()
    }

    pub fn zone_of(&self, name: Name) -> usize {
        match name {
            Name::Voter(number) | Name::Worker(number) => number % self.zones,
            Name::Outside => self.zones,
        }
    }
}

pub fn one_of<T: Clone>(random: &mut StdRng, choices: &[T]) -> T {
    choices.choose(random).expect("there are choices").clone()
}
