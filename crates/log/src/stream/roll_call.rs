//! Roll calls: how a worker without the log learns that it has missed no schema change.
//!
//! A read with a raised staleness bound may miss writes, but never a completed migration. A worker that
//! has no recent proof cannot tell whether the voters are gone, or only out of its reach while a
//! migration completes without it. But a client is told of that completion by some worker. So if every
//! member that could be that worker says, after a read was sent, how far it has got, the furthest covers
//! all that any client has been told. If one of them is silent, the read is refused.
//!
//! Those members are the placement's roll. [`Attendance`](weir_cluster::Attendance) has the argument that no other can
//! be that worker, whoever has joined or returned since the caller was cut off.
//!
//! The first on the roll calls it for all, so a round costs two messages for each worker.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use tokio::time::{Instant, sleep_until, timeout};
use weir_types::Position;

use super::Shared;
use crate::freshness::{Moment, Proof};
use crate::protocol::{CallRoll, Present, Roll};

/// How long a member may take to answer, and a caller waits: for the round under way, and the next.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(400);
const CALL_TIMEOUT: Duration = ANSWER_TIMEOUT.saturating_mul(2);
/// Rounds are at least this far apart. All the requests that come meanwhile share the next.
const ROUND_INTERVAL: Duration = Duration::from_millis(5);

impl Shared {
    /// Waits, without limit, until the head has reached `position`, and says that this worker is introduced.
    /// No roll call can then succeed and miss that position.
    pub(super) async fn await_introduction(&self, mut position: Position) {
        loop {
            let head = self.window.wait_for(position).await;
            let placement = &head.state.placement;
            let me = placement.worker_at(self.endpoint.address());
            if me.is_some_and(|me| placement.workers[&me].is_introduced()) {
                return;
            }
            position = head.position.next();
        }
    }

    /// A position that covers all the news that had been acknowledged before this call.
    pub(super) async fn call_roll(&self) -> Option<Position> {
        let head = self.window.head();
        let first = head.state.placement.roll().next()?;
        self.endpoint.call(&first.address, CallRoll, CALL_TIMEOUT).await.ok()?
    }

    pub(super) fn serve_roll_calls(self: &Arc<Self>) {
        let shared = self.clone();
        self.endpoint.serve(move |Roll| std::future::ready(shared.present()));
        let shared = self.clone();
        self.endpoint.serve(move |CallRoll| {
            let shared = shared.clone();
            async move {
                let round = timeout(CALL_TIMEOUT, shared.rolls.begun_later(true)).await;
                round.ok().map(|round| round.position)
            }
        });
        let shared = self.clone();
        tokio::spawn(async move {
            loop {
                shared.rolls.demanded().await;
                let (began, as_of) = (Instant::now(), Moment::now(&shared.host));
                if let Some(position) = shared.ask_every_member().await {
                    // A roll call tells of nothing but a position.
                    let (everywhere, time, arrival) = (Position(0), 0, as_of.uptime);
                    shared.rolls.add(Proof {
                        position,
                        as_of,
                        everywhere,
                        time,
                        arrival,
                        is_overdue: false,
                    });
                }
                sleep_until(began + ROUND_INTERVAL).await;
            }
        });
    }

    fn present(&self) -> Option<Present> {
        let (first_proof, head) = ((*self.first_proof.lock())?, self.window.head());
        let present = Present { position: head.position, placement: head.state.placement.version };
        (head.position >= first_proof && !self.has_diverged()).then_some(present)
    }

    async fn ask_every_member(&self) -> Option<Position> {
        let head = self.window.head();
        let placement = &head.state.placement;
        // A member that returns, or a log that has gone back, waits only so long for this side.
        let proof = self.proofs.required(head.state.roll_lifetime())?;
        (placement.is_placed() && proof.position <= head.position).then_some(())?;
        let members = placement.roll();
        let calls = members.map(|member| self.endpoint.call(&member.address, Roll, ANSWER_TIMEOUT));
        join_all(calls).await.into_iter().try_fold(head.position, |furthest, answer| {
            // A later placement may have members that were not asked.
            let answer = answer.ok()?.filter(|answer| answer.placement <= placement.version)?;
            Some(furthest.max(answer.position))
        })
    }
}
