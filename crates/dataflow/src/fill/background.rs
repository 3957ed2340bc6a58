//! Keeps long computations from crowding out reads, unless reads are waiting for them.
//!
//! Heavy keys and portions run here. They read cells, so they stay on the threads that serve clients, in [idle time](Host::idle_turn).
//! But a reader that waits for a heavy key holds up its whole connection. So while any does, all work on that materialization is
//! *urgent*, at the key's owner and at its helpers: each thread runs a slice of it in every round of its tasks.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;
use weir_net::Host;
use weir_types::{Budget, HashMap, TableId};

use super::limits::URGENCY;
use super::turns::{Turn, Turns};
use crate::tasks::BlockingPool;

pub struct Background {
    pub turns: Turns,
    /// For the costly rows of portions.
    pub blocking: Arc<BlockingPool>,
    /// The materializations that are urgent, each with until when.
    urgent: Mutex<HashMap<TableId, Instant>>,
    /// Are held by the tasks that have the next urgent slices.
    next_slices: Semaphore,
    host: Host,
}

impl Background {
    pub fn new(host: &Host, cores: usize, blocking: Arc<BlockingPool>) -> Background {
        let (turns, next_slices) = (Turns::new(cores), Semaphore::new(cores));
        Background { turns, blocking, urgent: Mutex::default(), next_slices, host: host.clone() }
    }

    /// Notes that somebody waits for a key of `table` just now.
    pub fn hurry(&self, table: TableId) {
        let (mut urgent, now) = (self.urgent.lock(), Instant::now());
        if urgent.insert(table, now + URGENCY).is_none() {
            urgent.retain(|_, until| *until > now);
        }
    }

    pub fn is_urgent(&self, table: TableId) -> bool {
        self.urgent.lock().get(&table).is_some_and(|until| *until > Instant::now())
    }

    /// Lets other tasks run, between two slices of a heavy computation of `table`. One that is a portion has a `turn`.
    pub async fn pause(&self, table: TableId, turn: &Mutex<Option<Turn>>, budget: &Budget) {
        self.turns.give_way(turn, budget, || self.is_urgent(table)).await;
        if !self.is_urgent(table) {
            return self.host.idle_turn().await;
        }
        let _is_next = self.next_slices.acquire().await;
        tokio::task::yield_now().await;
    }
}
