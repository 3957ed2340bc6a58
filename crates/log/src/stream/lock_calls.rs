//! Carries a worker's calls about locks to the leader.
//!
//! One call at a time has its operations, so those that come meanwhile form the next batch. A second polls for
//! outcomes. Both go straight to the leader once that has answered, and otherwise up the tree. A worker with no
//! locks sends nothing.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use weir_net::Address;

use super::Shared;
use crate::protocol::{CallLocks, LockAnswer};

const RETRY_PAUSE: Duration = Duration::from_millis(15);
/// How often a call that is under way looks whether there has been an election.
const ELECTION_POLL: Duration = Duration::from_millis(25);

impl Shared {
    pub(super) fn start_lock_calls(self: &Arc<Self>) {
        let shared = self.clone();
        self.endpoint.serve(move |request: CallLocks| {
            let shared = shared.clone();
            async move { shared.call_locks(None, request).await }
        });
        for is_poll in [false, true] {
            tokio::spawn(self.clone().keep_calling(is_poll));
        }
    }

    async fn keep_calling(self: Arc<Self>, is_poll: bool) {
        let (lease, mut leader) = (&self.locks, None);
        let wake = if is_poll { &lease.to_poll } else { &lease.to_send };
        loop {
            let format = self.window.head().state.format;
            let Some(call) =
                lease.next_call((self.endpoint.address(), self.origin), is_poll, format)
            else {
                wake.notified().await;
                continue;
            };
            let sent = call.sent + call.operations.len() as u64;
            let receipt = (call.lease.sequence, sent, Instant::now());
            let is_current = self.window.head().stamp().term <= lease.stamp().term;
            let known = leader.take().filter(|(_, term)| is_current && *term == lease.stamp().term);
            let call = self.call_locks(known.map(|(address, _)| address), CallLocks(call));
            match timeout(lease.expire(), call).await.ok().flatten() {
                Some((address, reply)) => {
                    let term = reply.stamp.term;
                    leader = lease.accept(receipt, reply).then_some((address, term));
                }
                None => leader = None,
            }
            if leader.is_none() {
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    /// Calls the `leader`, or else the parent. Gives up as soon as the stream shows another leader.
    async fn call_locks(&self, leader: Option<Address>, request: CallLocks) -> LockAnswer {
        let (patience, term) = (request.timeout(), self.window.head().stamp().term);
        let call = async |peer: Address| self.endpoint.call(&peer, request, patience).await.ok()?;
        let answer = async {
            match leader {
                Some(leader) => call(leader).await,
                None => self.with_parent(call).await?,
            }
        };
        let election = async {
            while self.window.head().stamp().term == term {
                sleep(ELECTION_POLL).await;
            }
        };
        tokio::select! {
            biased;
            answer = answer => answer,
            () = election => None,
        }
    }
}
