//! Keeps long computations from crowding out reads, unless reads are waiting for them.
//!
//! Heavy keys and portions run here. They read cells, so they stay on the threads that serve clients, in [idle time](Host::idle_turn).
//! But a reader that waits for a heavy key holds up its whole connection. So while any does, all work on that key is
//! *urgent*, at the key's owner and at its helpers: each thread runs a slice of it in every round of its tasks. The other keys of its
//! materialization are not, so those that are being prepared or restored take no time from it, or from other views.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use weir_net::Host;
use weir_types::{Budget, Digest, HashMap, TableId};

use super::limits::URGENCY;
use super::turns::{Turn, Turns};
use crate::tasks::BlockingPool;

/// A heavy key of a materialization.
#[derive(Clone, Copy)]
pub struct Job {
    pub table: TableId,
    pub key: Digest,
}

pub struct Background {
    pub turns: Turns,
    /// For the costly rows of portions.
    pub blocking: Arc<BlockingPool>,
    /// The keys that are urgent, or else all those of a materialization, each with until when.
    urgent: Mutex<HashMap<(TableId, Option<u64>), Instant>>,
    /// Are held by the tasks that have the next urgent slices.
    next_slices: Semaphore,
    host: Host,
}

impl Background {
    pub fn new(host: &Host, cores: usize, blocking: Arc<BlockingPool>) -> Background {
        let (turns, next_slices) = (Turns::new(cores), Semaphore::new(cores));
        Background { turns, blocking, urgent: Mutex::default(), next_slices, host: host.clone() }
    }

    /// Notes that somebody waits just now for a `key` of `table`, or for one that is not known.
    pub fn hurry(&self, table: TableId, key: Option<Digest>) {
        let (mut urgent, now) = (self.urgent.lock(), Instant::now());
        if urgent.insert((table, key.map(|it| it.0)), now + URGENCY).is_none()
            && urgent.len().is_power_of_two()
        {
            urgent.retain(|_, until| *until > now);
        }
    }

    pub fn is_urgent(&self, Job { table, key }: Job) -> bool {
        let (urgent, now) = (self.urgent.lock(), Instant::now());
        [Some(key.0), None].iter().any(|&key| urgent.get(&(table, key)).is_some_and(|it| *it > now))
    }

    /// Lets other tasks run, between two slices of a `job`. One that is a portion has a `turn`.
    pub async fn pause(&self, job: Job, turn: &Mutex<Option<Turn>>, budget: &Budget) {
        self.turns.give_way(turn, budget, || self.is_urgent(job)).await;
        if !self.is_urgent(job) {
            return self.host.idle_turn().await;
        }
        let _is_next = self.next_slices.acquire().await;
        tokio::task::yield_now().await;
    }
}
