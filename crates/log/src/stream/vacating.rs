//! How a worker that has moved to another address of its machine shows that its former life has ended: it listens there for a moment.
//!
//! Otherwise its folder might be a copy, whose original [still answers roll calls](weir_cluster::NewsQuorum). A refused connection
//! would show less, since a firewall that cuts the original off can refuse one too.

use std::{sync::Arc, time::Duration};

use futures::future::try_join;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use weir_net::Address;

use super::Shared;

/// How often it looks at the placement, and how often while its former address counts. Changes of the schema may be waiting then.
const INTERVAL: Duration = Duration::from_millis(250);
const URGENT_INTERVAL: Duration = Duration::from_millis(25);
/// For a connection within one machine.
const ECHO_TIMEOUT: Duration = Duration::from_millis(500);

impl Shared {
    pub(super) async fn watch_former_address(self: Arc<Self>) {
        let (me, mut checked) = (self.endpoint.address(), None);
        loop {
            let state = self.window.head().state.clone();
            let former = state.former_addresses().find(|it| it.id() == me.id()).cloned();
            let (version, is_member) =
                (state.placement.version, state.placement.worker_at(me).is_some());
            drop(state);
            let mut pause = INTERVAL;
            if let Some(former) = former.filter(|_| is_member)
                && (checked == Some(version) || self.can_take(&former).await)
            {
                self.news.lock().own.vacated = Some((former, version));
                (checked, pause) = (Some(version), URGENT_INTERVAL);
            }
            sleep(pause).await;
        }
    }

    /// Whether it can listen at `address`, and a connection to there then leads to itself. Some machines let any address be bound.
    async fn can_take(&self, address: &Address) -> bool {
        let Ok(listener) = self.host.listen(address).await else { return false };
        let token = self.host.random();
        let send = async {
            let mut socket = self.host.connect(address).await?;
            socket.write_u64(token).await.map(|()| socket)
        };
        // Other nodes may still call that address.
        let receive = async {
            while listener.accept().await?.read_u64().await.ok() != Some(token) {}
            Ok(())
        };
        timeout(ECHO_TIMEOUT, try_join(send, receive)).await.is_ok_and(|echo| echo.is_ok())
    }
}
