//! How a worker that stops cleanly *resigns* as a [go-between](super::recovery::go_betweens), so that a voter which reboots with it can use its token.
//!
//! It asks the voters which tokens they have issued. It resigns for one if it has run since that was issued, and has had no visit from
//! its voter since. From then on it says that it has only just started, as any later life would. The witness keeps that with the token.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use weir_cluster::ClusterState;
use weir_net::{Address, Endpoint, Request};

use super::Shared;
use super::farewell::CALL_TIMEOUT;
use super::recovery::go_betweens;
use super::recovery::witnesses::{VisitWorker, Visits};
use crate::clock::DRIFT_DIVISOR;
use crate::freshness::Moment;

/// Asks a voter for the tokens that it has issued: each with its voter, and its age.
#[derive(Serialize, Deserialize)]
struct AskTokens;

impl Request for AskTokens {
    const METHOD: &'static str = "log.tokens";
    const ANY_NODE: bool = true;
    const CONTROL: bool = true;
    type Reply = Vec<(Address, u64, Duration)>;
}

/// Tells a witness that a worker has resigned.
#[derive(Serialize, Deserialize)]
struct Resign {
    worker: Address,
    token: u64,
}

impl Request for Resign {
    const METHOD: &'static str = "log.resign";
    const ANY_NODE: bool = true;
    const CONTROL: bool = true;
    type Reply = ();
}

/// Asks a witness which workers have resigned for this token.
#[derive(Serialize, Deserialize)]
struct AskResigned(u64);

impl Request for AskResigned {
    const METHOD: &'static str = "log.resigned";
    const ANY_NODE: bool = true;
    const CONTROL: bool = true;
    type Reply = BTreeSet<Address>;
}

/// The visits that a worker has had from voters, for as long as its process runs.
pub struct GoBetween {
    endpoint: Endpoint,
    started: Duration,
    /// With whether it has resigned.
    visits: Mutex<(Visits, bool)>,
}

impl GoBetween {
    pub fn serve(endpoint: &Endpoint) -> Arc<Self> {
        let started = endpoint.host().uptime();
        let visits = Mutex::new((Visits::new(started), false));
        let this = Arc::new(Self { endpoint: endpoint.clone(), started, visits });
        let visited = this.clone();
        endpoint.serve(move |VisitWorker(visitor)| {
            let Self { endpoint, started, visits } = &*visited;
            let ((visits, has_resigned), now) = (&mut *visits.lock(), endpoint.host().uptime());
            visits.note(visitor, now);
            let started = if *has_resigned { now } else { *started };
            std::future::ready(visits.testify(endpoint.address().clone(), started, now))
        });
        this
    }

    /// For a worker that is about to stop in this `state`. There is nothing to do once the log has marked it down.
    pub async fn resign(&self, state: &ClusterState) {
        let me = self.endpoint.address();
        if go_betweens::of(state).any(|it| it == me) {
            join_all(state.voters.seats().iter().map(|witness| self.resign_to(witness))).await;
        }
    }

    async fn resign_to(&self, witness: &Address) {
        let (endpoint, asked) = (&self.endpoint, Moment::now(self.endpoint.host()));
        let tokens = endpoint.call(witness, AskTokens, CALL_TIMEOUT).await.unwrap_or_default();
        for (voter, token, age) in tokens {
            let may_resign = {
                let ((visits, has_resigned), now) =
                    (&mut *self.visits.lock(), Moment::now(endpoint.host()));
                let window = age + asked.age(now);
                let testimony =
                    visits.testify(endpoint.address().clone(), self.started, now.uptime);
                let may_resign =
                    testimony.has_run_unvisited_by(&voter, window + window / DRIFT_DIVISOR);
                *has_resigned |= may_resign;
                may_resign
            };
            if may_resign {
                let worker = endpoint.address().clone();
                let _ = endpoint.call(witness, Resign { worker, token }, CALL_TIMEOUT).await;
            }
        }
    }
}

impl Shared {
    pub(super) fn serve_resignations(self: &Arc<Self>) {
        self.serve(|witness, AskTokens| async move {
            witness.tokens.lock().list(Moment::now(&witness.host))
        });
        self.serve(|witness, Resign { worker, token }| async move {
            if let Some(resigned) = witness.tokens.lock().resigned(token) {
                resigned.insert(worker);
            }
        });
        self.serve(|witness, AskResigned(token)| async move {
            witness.tokens.lock().resigned(token).cloned().unwrap_or_default()
        });
    }

    /// The workers that have resigned for the farewell on its disk, as far as the witness says.
    pub(super) async fn resigned_workers(&self) -> BTreeSet<Address> {
        let farewell = self.storage.contents().farewell.clone();
        let Some(farewell) = farewell else { return BTreeSet::new() };
        let question = AskResigned(farewell.token);
        self.endpoint.call(&farewell.witness, question, CALL_TIMEOUT).await.unwrap_or_default()
    }
}
