//! What a worker gives its views.

use std::sync::Arc;

use weir_dataflow::BlockingPool;
use weir_types::{Budget, Memory};

use crate::keeping::Keeping;

/// How much of a worker the views may use.
pub struct Config {
    /// The most that the caches may take of `pool`, where they have whatever room is left.
    pub view_memory: usize,
    /// That pool.
    pub pool: Memory,
    /// What cells have besides.
    pub cell_bytes: usize,
    /// How keys are kept.
    pub keeping: Keeping,
    /// How many threads run the worker's tasks.
    pub threads: usize,
    /// Where fills compute their costly rows.
    pub blocking: Arc<BlockingPool>,
    /// For the rows of answers that are being computed.
    pub fills: Budget,
    /// Where heavy keys are checkpointed.
    pub checkpoints: Arc<dyn weir_log::LogDisk>,
}
