//! Roll calls: how a worker without the log learns that it has missed no schema change.
//!
//! A read with a raised staleness bound may miss writes, but never a completed migration. A worker that
//! has no recent proof cannot tell whether the voters are gone, or only out of its reach while a
//! migration completes without it. But a client is told of that completion by some worker. So if every
//! member says, after a read was sent, how far it has got, the furthest covers all that any client has
//! been told. One member that is silent could be that worker, and then the read is refused.
//!
//! That worker may have joined since the caller was cut off, and so not be asked. So a worker makes no news until it
//! has been *introduced*: a member that serves a shard has heard of its joining. Such a member was there from the start,
//! or copied its shard from one that had heard of it in turn. Either way, every older placement has a member that
//! knows of a later one, and a roll call by that placement fails.
//!
//! The first member calls the roll for all, so a round costs two messages for each worker.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use weir_types::Position;

use super::{ROLL_CALL_RETRY, Shared};
use crate::freshness::{Moment, Proof};
use crate::protocol::{CallRoll, Present, Roll};

/// How long a member may take to answer, and a caller waits: for the round under way, and the next.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(400);
const CALL_TIMEOUT: Duration = ANSWER_TIMEOUT.saturating_mul(2);
/// Rounds are at least this far apart. All the requests that come meanwhile share the next.
const ROUND_INTERVAL: Duration = Duration::from_millis(5);
/// How many members a new worker asks at once whether they have heard of it.
const INTRODUCTIONS_AT_ONCE: usize = 8;

impl Shared {
    /// Waits, without limit, until this worker has been introduced. The log has reached `proved`.
    pub(super) async fn await_introduction(&self, proved: Position) {
        loop {
            let head = self.window.wait_for(proved).await;
            let placement = &head.state.placement;
            let replicas = placement.shards().flat_map(|(_, replicas)| replicas);
            let serving = BTreeSet::from_iter(replicas.filter(|it| it.serving).map(|it| it.worker));
            if serving.is_empty() {
                return;
            }
            if let Some(me) = placement.worker_at(self.endpoint.address()) {
                if serving.contains(&me) || *self.introduced_as.lock() == Some(me) {
                    return;
                }
                let mut members = Vec::from_iter(serving);
                members.sort_by_key(|&member| !placement.is_up(member));
                let ask =
                    |member| self.endpoint.call(placement.address(member), Roll, ANSWER_TIMEOUT);
                let mut answers =
                    stream::iter(members).map(ask).buffer_unordered(INTRODUCTIONS_AT_ONCE);
                while let Some(answer) = answers.next().await {
                    if answer.ok().flatten().is_some_and(|it| it.placement >= placement.version) {
                        *self.introduced_as.lock() = Some(me);
                        return;
                    }
                }
            }
            sleep(ROLL_CALL_RETRY).await;
        }
    }

    /// A position that covers all the news that had been acknowledged before this call.
    pub(super) async fn call_roll(&self) -> Option<Position> {
        let head = self.window.head();
        let first = head.state.placement.workers.values().next()?;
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
                    shared.rolls.add(Proof { position, as_of, everywhere, time, arrival });
                }
                sleep_until(began + ROUND_INTERVAL).await;
            }
        });
    }

    fn present(&self) -> Option<Present> {
        let (told, head) = (self.told.lock().filter(|_| !self.has_parted())?, self.window.head());
        Some(Present { position: told.max(head.position), placement: head.state.placement.version })
    }

    async fn ask_every_member(&self) -> Option<Position> {
        let head = self.window.head();
        let placement = &head.state.placement;
        // Those that are marked down count too: they may have come back on the log's side of a partition.
        let members = placement.workers.values();
        let calls = members.map(|member| self.endpoint.call(&member.address, Roll, ANSWER_TIMEOUT));
        join_all(calls).await.into_iter().try_fold(head.position, |furthest, answer| {
            // A later placement may have members that were not asked.
            let answer = answer.ok()?.filter(|answer| answer.placement <= placement.version)?;
            Some(furthest.max(answer.position))
        })
    }
}
