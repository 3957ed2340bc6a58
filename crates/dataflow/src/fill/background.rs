//! Keeps long computations from crowding out reads.
//!
//! Heavy keys and portions run here. They read cells, so they stay on the threads that serve clients, in [idle time](Host::idle_turn).

use std::sync::Arc;

use parking_lot::Mutex;
use weir_net::Host;
use weir_types::Budget;

use super::turns::{Turn, Turns};
use crate::tasks::BlockingPool;

pub struct Background {
    pub turns: Turns,
    /// For the costly rows of portions.
    pub blocking: Arc<BlockingPool>,
    host: Host,
}

impl Background {
    pub fn new(host: &Host, cores: usize, blocking: Arc<BlockingPool>) -> Background {
        Background { turns: Turns::new(cores), blocking, host: host.clone() }
    }

    /// Lets other tasks run, between two slices of a heavy computation. One that is a portion has a `turn`.
    pub async fn pause(&self, turn: &Mutex<Option<Turn>>, budget: &Budget) {
        self.turns.give_way(turn, budget).await;
        self.host.idle_turn().await;
    }
}
