//! Roll calls: how a worker without the log learns that it has missed no schema change.
//!
//! A read with a raised staleness bound may miss writes, but never a completed migration. A worker that
//! has no recent proof cannot tell whether the voters are gone, or only out of its reach while a
//! migration completes without it. But that takes half of the workers. So if over half say, after a read was sent,
//! how far they have got, the furthest covers all that any client has been told. If too few do, the read is refused.
//! [`NewsQuorum`](weir_cluster::NewsQuorum) has the argument, whoever has joined or left since the caller was cut off.
//!
//! One worker calls the roll for all, so a round costs two messages for each. That is the first that has not lately failed to.

use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep_until, timeout};
use weir_cluster::{ClusterState, ROLL_LIFETIME};
use weir_net::Address;
use weir_planted::Bug;
use weir_types::Position;

use super::Shared;
use crate::freshness::{Moment, Proof};
use crate::protocol::{CallRoll, Present, Roll};

/// How long a member may take to answer, and a caller waits: for the round under way, and the next.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(400);
const CALL_TIMEOUT: Duration = ANSWER_TIMEOUT.saturating_mul(2);
/// Rounds are at least this far apart. All the requests that come meanwhile share the next.
const ROUND_INTERVAL: Duration = Duration::from_millis(5);
/// A worker that has failed to call the roll is not turned to again for this long.
const SHUNNING: Duration = Duration::from_secs(10);

/// Whom a worker asks to call the roll.
#[derive(Default)]
pub(super) struct Callers {
    /// It is asked until it fails.
    chosen: Option<Address>,
    failed_at: BTreeMap<Address, Instant>,
}

impl Callers {
    fn choose(&mut self, state: &ClusterState) -> Option<Address> {
        let placement = &state.placement;
        if self.chosen.is_none() {
            self.failed_at.retain(|_, at| at.elapsed() < SHUNNING);
            let is_down =
                |it: &Address| !placement.worker_at(it).is_some_and(|it| placement.is_up(it));
            let callees = state.callees().into_iter();
            self.chosen = callees.min_by_key(|it| (self.failed_at.get(it), is_down(it))).cloned();
        }
        self.chosen.clone()
    }

    fn note_failure(&mut self, caller: Address) {
        self.chosen.take_if(|chosen| *chosen == caller);
        self.failed_at.insert(caller, Instant::now());
    }
}

impl Shared {
    /// Waits, without limit, until the head has reached `position`, and says that news through this worker is likely to complete.
    pub(super) async fn until_it_may_make_news(&self, mut position: Position) {
        loop {
            let head = self.window.wait_for(position).await;
            if head.state.may_make_news(self.endpoint.address()) {
                return;
            }
            position = head.position.next();
        }
    }

    /// Waits, without limit, until no roll call can succeed and miss `position`.
    pub(super) async fn until_complete(&self, position: Position) {
        loop {
            let head = self.window.wait_for(position).await;
            let is_complete = match head.state.news_quorum {
                Some(_) => self.proofs.newest().is_some_and(|proof| proof.complete >= position),
                None => head.state.may_make_news(self.endpoint.address()),
            };
            if is_complete || Bug::CompleteNewsUnheard.is_planted() {
                return;
            }
            tokio::select! {
                biased;
                () = self.proofs.next() => {}
                _ = self.window.wait_for(head.position.next()) => {}
            }
        }
    }

    /// A position that covers all the news that had been acknowledged before this call.
    pub(super) async fn call_roll(&self) -> Option<Position> {
        let caller = self.callers.lock().choose(&self.window.head().state)?;
        let news = self.endpoint.call(&caller, CallRoll, CALL_TIMEOUT).await.ok().flatten();
        if news.is_none() {
            self.callers.lock().note_failure(caller);
        }
        news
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
                if let Some(position) = shared.ask_members().await {
                    // A roll call tells of nothing but a position.
                    let (everywhere, time, arrival) = (Position(0), 0, as_of.uptime);
                    shared.rolls.add(Proof {
                        position,
                        as_of,
                        everywhere,
                        complete: everywhere,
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

    async fn ask_members(&self) -> Option<Position> {
        let head = self.window.head();
        let placement = &head.state.placement;
        // A change of members, or a log that has gone back, waits only so long for this side.
        let is_proved = |lifetime: Duration| {
            let proof = self.proofs.required(lifetime).filter(|_| !lifetime.is_zero());
            proof.is_some_and(|proof| proof.position <= head.position)
        };
        (placement.is_placed() && is_proved(ROLL_LIFETIME)).then_some(())?;
        let ask = async |member| (member, self.endpoint.call(member, Roll, ANSWER_TIMEOUT).await);
        let mut answers = FuturesUnordered::from_iter(head.state.callees().into_iter().map(ask));
        let (mut answered, mut furthest) = (BTreeSet::new(), head.position);
        while let Some((member, answer)) = answers.next().await {
            // A later placement may have members that were not asked.
            let Some(answer) = answer.ok().flatten().filter(|it| it.placement <= placement.version)
            else {
                continue;
            };
            answered.insert(member);
            furthest = furthest.max(answer.position);
            if is_proved(head.state.lifetime_of_roll(&answered)) {
                return Some(furthest);
            }
        }
        None
    }
}
