//! How this worker reaches the others, and finds itself among them. Every call of this crate goes through here.

use std::sync::Arc;

use tokio::time::timeout;
use weir_cluster::{Placement, WorkerId};
use weir_log::{Step, Stream};
use weir_net::Endpoint;
use weir_types::Position;

use crate::limits::POSITION_PATIENCE;

#[derive(Clone)]
pub struct Peers {
    pub endpoint: Endpoint,
    pub stream: Stream,
}

impl Peers {
    /// This worker, if it is a member.
    pub fn me(&self, placement: &Placement) -> Option<WorkerId> {
        placement.worker_at(self.endpoint.address())
    }

    /// The step at which another worker asks for something, unless that is too far from this one's.
    pub async fn step_for_peer(&self, at: Position) -> Option<Arc<Step>> {
        timeout(POSITION_PATIENCE, self.stream.wait_for(at)).await.ok()?;
        let step = self.stream.at(at)?.outline();
        self.me(&step.state.placement).map(|_| step)
    }
}
