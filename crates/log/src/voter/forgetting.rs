//! How an operator's word that a worker is gone for good reaches the log.
//!
//! Every voter is told. One that is recovering waits no longer for that worker. Each then passes the word on to whoever leads,
//! until the log has it, so it outlasts an election. The leader drops it as soon as the worker reports.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use weir_net::{Address, Request};

use super::Shared;
use crate::protocol::HOLD;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How often a voter tells a leader. A worker that is not forgotten by then has returned, or the format has yet to be raised.
const ATTEMPTS: u32 = 50;
/// How long the operator's command waits for the log to have it, if there is a leader.
const REPLY_WAIT: Duration = Duration::from_millis(1500);

/// Tells a voter that a silent worker's disk is gone for good.
#[derive(Serialize, Deserialize)]
pub struct Forget(pub Address);

impl Request for Forget {
    const METHOD: &'static str = "log.forget";
    const ANY_NODE: bool = true;
    type Reply = ();
}

/// Likewise, from another voter. Only a leader heeds it.
#[derive(Serialize, Deserialize)]
struct PassOnForget(Address);

impl Request for PassOnForget {
    const METHOD: &'static str = "log.pass_on_forget";
    type Reply = ();
}

impl Shared {
    pub(super) fn serve_forgetting(self: &Arc<Self>) {
        self.serve(|voter, Forget(worker)| async move {
            voter.recovery.lock().forget(worker.clone());
            let (leads, passing_on) =
                (voter.leadership().is_some(), tokio::spawn(voter.pass_on_forget(worker)));
            if leads {
                let _ = timeout(REPLY_WAIT, passing_on).await;
            }
        });
        self.serve(|voter, PassOnForget(worker)| async move {
            voter.leadership().inspect(|leadership| leadership.forget(worker));
        });
    }

    async fn pass_on_forget(self: Arc<Self>, worker: Address) {
        for _ in 0..ATTEMPTS {
            let leader = self.find_leader().await;
            let applied = self.member().map(|member| member.ledger.applied());
            if applied.is_some_and(|it| it.state.placement.has_forgotten(&worker)) {
                return;
            }
            match leader {
                Ok(leadership) => leadership.forget(worker.clone()),
                Err(leader) => {
                    _ = self.endpoint.call(&leader, PassOnForget(worker.clone()), HOLD).await
                }
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}
