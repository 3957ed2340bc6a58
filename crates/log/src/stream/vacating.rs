//! How a worker that has moved to another port of its machine shows that its former life has ended: it listens there for a moment.
//!
//! Otherwise its folder might be a copy, whose original [still answers roll calls](weir_cluster::NewsQuorum). A refused connection
//! would show less, since a firewall that cuts the original off can refuse one too.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;
use weir_net::Address;

use super::Shared;

/// How often it looks at the placement, and how often while its former address counts. Changes of the schema may be waiting then.
const INTERVAL: Duration = Duration::from_millis(250);
const URGENT_INTERVAL: Duration = Duration::from_millis(25);

impl Shared {
    pub(super) async fn watch_former_address(self: Arc<Self>) {
        let (me, mut checked) = (self.endpoint.address(), None);
        let is_near = |it: &&Address| it.id() == me.id() && host_of(it) == host_of(me);
        loop {
            let state = self.window.head().state.clone();
            let former = state.former_addresses().find(is_near).cloned();
            let (version, is_member) =
                (state.placement.version, state.placement.worker_at(me).is_some());
            drop(state);
            let mut pause = INTERVAL;
            if let Some(former) = former.filter(|_| is_member)
                && (checked == Some(version) || self.host.listen(&former).await.is_ok())
            {
                self.news.lock().own.vacated = Some((former, version));
                (checked, pause) = (Some(version), URGENT_INTERVAL);
            }
            sleep(pause).await;
        }
    }
}

fn host_of(address: &Address) -> Option<&str> {
    address.as_str().rsplit_once(':').map(|(host, _)| host)
}
