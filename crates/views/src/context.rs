//! The rest of the worker, as the views see it.

use std::sync::Arc;

use weir_cluster::{Placement, WorkerId};
use weir_log::Stream;
use weir_net::{Endpoint, Host};
use weir_store::Shards;
use weir_types::ShardId;

use crate::{Config, metrics::Metrics};

#[derive(Clone)]
pub struct Context {
    pub host: Host,
    pub endpoint: Endpoint,
    pub stream: Stream,
    pub shards: Shards,
    pub metrics: Arc<Metrics>,
    pub config: Config,
}

impl Context {
    /// The newest placement that this worker knows.
    pub fn placement(&self) -> Arc<Placement> {
        self.stream.head().state.placement.clone()
    }

    /// Whether `worker` is this one.
    pub fn is_me(&self, placement: &Placement, worker: WorkerId) -> bool {
        placement.address(worker) == self.endpoint.address()
    }

    /// Whether this worker is a live replica of `shard`.
    pub fn has(&self, placement: &Placement, shard: ShardId) -> bool {
        placement.live_replicas(shard).any(|worker| self.is_me(placement, worker))
    }

    /// Runs `work`, away from the threads that serve reads if it is `heavy`.
    pub async fn compute<T: Send + 'static>(
        &self,
        heavy: bool,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if heavy { self.host.blocking(work).await } else { work() }
    }
}
