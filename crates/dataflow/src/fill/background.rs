//! Keeps long computations from crowding out reads.
//!
//! Heavy keys and portions run here. They read cells, so they stay on the threads that serve clients, in [idle time](Host::idle_turn).
//! But a reader that waits for a heavy key holds up its whole connection. So while any does at this worker, the work here is *urgent*,
//! and each thread runs a slice of it in every round of its tasks.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use weir_net::Host;
use weir_types::Budget;

use super::turns::{Turn, Turns};
use crate::tasks::BlockingPool;

pub struct Background {
    pub turns: Turns,
    /// For the costly rows of portions.
    pub blocking: Arc<BlockingPool>,
    /// Are held by the tasks that have the next urgent slices.
    next_slices: Semaphore,
    host: Host,
}

impl Background {
    pub fn new(host: &Host, cores: usize, blocking: Arc<BlockingPool>) -> Background {
        let next_slices = Semaphore::new(cores);
        Background { turns: Turns::new(cores), blocking, next_slices, host: host.clone() }
    }

    /// Lets other tasks run, between two slices of a heavy computation. One that is a portion has a `turn`.
    pub async fn pause(&self, turn: &Mutex<Option<Turn>>, budget: &Budget, is_urgent: bool) {
        self.turns.give_way(turn, budget).await;
        if !is_urgent {
            return self.host.idle_turn().await;
        }
        let _is_next = self.next_slices.acquire().await;
        tokio::task::yield_now().await;
    }
}
