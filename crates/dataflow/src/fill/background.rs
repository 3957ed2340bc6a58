//! Keeps long computations from crowding out reads.
//!
//! Heavy keys and portions run here. Together they get one slice of fuel in each round of the worker's tasks.

use std::sync::Arc;

use parking_lot::Mutex;
use weir_types::Budget;

use super::turns::{Turn, Turns};
use crate::tasks::BlockingPool;

pub struct Background {
    pub turns: Turns,
    /// For the costly rows of portions.
    pub blocking: Arc<BlockingPool>,
    /// Taken after each slice, so that all computations together have one slice in a round of tasks.
    slice: tokio::sync::Mutex<()>,
}

impl Background {
    pub fn new(cores: usize, blocking: Arc<BlockingPool>) -> Background {
        Background { turns: Turns::new(cores), blocking, slice: tokio::sync::Mutex::default() }
    }

    /// Lets other tasks run, between two slices of a heavy computation. One that is a portion has a `turn`.
    pub async fn pause(&self, turn: &Mutex<Option<Turn>>, budget: &Budget) {
        self.turns.give_way(turn, budget).await;
        let _slice = self.slice.lock().await;
        tokio::task::yield_now().await;
    }
}
