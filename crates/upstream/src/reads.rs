//! What a read of followed tables waits for.
//!
//! A strict read asks the applier for a *barrier*: a position that has all which the upstream had committed when it
//! asked. No clock comes into that. The reads that wait at one worker share one call.

use std::collections::btree_map::Entry;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout};
use weir_cluster::{ClusterState, Lsn, Obstacle, Settings, Subscription, Unreadable};
use weir_log::Step;
use weir_net::Request;
use weir_plan::SubscriptionId;
use weir_txn::followed::{FollowedTables, is_fresh};
use weir_types::{Error, Position, Result, SqlState};

use crate::Upstreams;
use crate::driver::applier_at;
use crate::limits::{READ_WAITS, RETRY_PAUSE};

/// Asks a subscription's applier for a barrier. There is none if the applier is not running there.
#[derive(Serialize, Deserialize)]
struct UpstreamBarrier(SubscriptionId);

impl Request for UpstreamBarrier {
    const METHOD: &'static str = "upstream.barrier";
    type Reply = Option<Position>;
}

/// Which of the upstream's commits a read must reflect.
#[derive(Clone, Copy, PartialEq)]
pub enum Freshness {
    /// Those that its floor has.
    Proved,
    /// Those up to this time.
    AsOf(i64),
    /// All.
    Latest,
    /// All, or else those up to this time if the upstream is lost.
    LatestOrAsOf(i64),
    /// All, and also those before this place in its log.
    After(Lsn),
}

/// Whether `step` has all that the upstream of the subscription `id` has committed before `lsn`, or all that it will get.
fn has_reached(step: &Step, id: SubscriptionId, lsn: Lsn) -> bool {
    following(step, id).is_none_or(|it| it.position.lsn >= lsn)
}

/// The subscription, unless it has stopped following.
fn following(step: &Step, id: SubscriptionId) -> Option<&Subscription> {
    step.state.subscriptions.get(id).filter(|it| !it.is_ending)
}

impl Upstreams {
    pub(crate) fn serve_barriers(&self) {
        let this = self.clone();
        self.0.gateway.endpoint().serve(move |UpstreamBarrier(id)| {
            let (waiter, barrier) = oneshot::channel();
            this.0.appliers.lock().get(&id).map(|applier| applier.try_send(waiter));
            async { barrier.await.ok() }
        });
    }

    /// The first position from `floor` on where those of `tables` that belong to the subscription `id` can be read.
    pub async fn await_readable(
        &self,
        (tables, id): (&FollowedTables, SubscriptionId),
        floor: Position,
        freshness: Freshness,
    ) -> Result<Position> {
        let stream = self.0.gateway.stream();
        let is_proved = AtomicBool::new(false);
        let ready = async {
            let floor = floor.max(self.prove(id, freshness).await);
            let mut head = stream.wait_for(floor).await.position;
            is_proved.store(true, Relaxed);
            loop {
                match tables.first_readable(stream, id, floor, None) {
                    Some(position) => return position,
                    None => head = stream.wait_for(head.next()).await.position,
                }
            }
        };
        tokio::select! {
            biased;
            position = ready => Ok(position),
            error = self.until_hopeless(tables, id, &is_proved) => Err(error),
        }
    }

    /// Waits, without limit, for a position that is as fresh as that.
    async fn prove(&self, id: SubscriptionId, freshness: Freshness) -> Position {
        let stream = self.0.gateway.stream();
        let usual_bound = Settings::default().max_staleness.as_micros() as i64;
        let will_do = |head: &Step| match freshness {
            Freshness::AsOf(time) => is_fresh(head, id, time),
            Freshness::LatestOrAsOf(time) if !is_fresh(head, id, stream.now() - usual_bound) => {
                is_fresh(head, id, time)
            }
            _ => following(head, id).is_none(),
        };
        let without_barrier = async {
            loop {
                let head = stream.head();
                if will_do(&head) {
                    return head.position;
                }
                drop(head);
                sleep(RETRY_PAUSE).await;
            }
        };
        let position = tokio::select! {
            biased;
            () = async {}, if freshness == Freshness::Proved => Position(0),
            position = without_barrier => position,
            position = self.barrier(id) => position,
        };
        let Freshness::After(lsn) = freshness else { return position };
        let mut head = stream.wait_for(position).await.position;
        loop {
            match stream.first_where(position, |step| has_reached(step, id, lsn)) {
                Some(reached) => return reached,
                None => head = stream.wait_for(head.next()).await.position,
            }
        }
    }

    /// Ends when a read has waited long enough, with the reason. Until its freshness `is_proved`, a table that has
    /// stopped may have been mended at the upstream.
    async fn until_hopeless(
        &self,
        tables: &FollowedTables,
        id: SubscriptionId,
        is_proved: &AtomicBool,
    ) -> Error {
        let [after_failure, without_progress, in_all] = READ_WAITS;
        let (began, mut progress) = (Instant::now(), (None, Instant::now()));
        loop {
            sleep(RETRY_PAUSE).await;
            let head = self.0.gateway.stream().head();
            let (subscription, unreadable) =
                (head.state.subscriptions.get(id), tables.unreadable_at(&head));
            let position = subscription.map(|it| it.position);
            let is_aside =
                matches!(unreadable, Some((_, Obstacle::Copying | Obstacle::Unverified)));
            if position != progress.0 && !is_aside {
                progress = (position, Instant::now());
            }
            let is_failing = subscription.is_some_and(|it| it.is_failing);
            let patience = if is_failing { after_failure } else { without_progress };
            let is_stopped = matches!(unreadable, Some((_, Obstacle::Stopped(_))))
                && (is_proved.load(Relaxed) || began.elapsed() >= after_failure);
            if is_stopped || progress.1.elapsed() >= patience || began.elapsed() >= in_all {
                return tables.check(&head).err().unwrap_or_else(|| behind(&head.state, id));
            }
        }
    }

    /// Waits, without limit, for a barrier.
    async fn barrier(&self, id: SubscriptionId) -> Position {
        loop {
            let (waiter, barrier) = oneshot::channel();
            match self.0.readers.lock().entry(id) {
                Entry::Occupied(mut waiting) => waiting.get_mut().push(waiter),
                Entry::Vacant(idle) => {
                    idle.insert(vec![waiter]);
                    tokio::spawn(self.clone().ask_for_barriers(id));
                }
            }
            match barrier.await {
                Ok(position) => return position,
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }

    /// Makes one call after another, each for the reads that came before it began, until none is waiting.
    async fn ask_for_barriers(self, id: SubscriptionId) {
        let gateway = &self.0.gateway;
        let applier = || applier_at(&gateway.stream().head()).cloned();
        loop {
            let waiters = match self.0.readers.lock().entry(id) {
                Entry::Occupied(mut waiting) if !waiting.get().is_empty() => {
                    waiting.insert(Vec::new())
                }
                Entry::Occupied(idle) => return drop(idle.remove()),
                Entry::Vacant(_) => unreachable!("only this task removes the entry"),
            };
            let Some(address) = applier() else { continue };
            let moved = async {
                while applier().as_ref() == Some(&address) {
                    sleep(RETRY_PAUSE).await;
                }
            };
            let reply = tokio::select! {
                biased;
                reply = gateway.endpoint().call(&address, UpstreamBarrier(id), READ_WAITS[2]) => reply,
                () = moved => continue,
            };
            if let Ok(Some(position)) = reply {
                waiters.into_iter().for_each(|waiter| _ = waiter.send(position));
            }
        }
    }

    /// Gives the appliers a moment to bring the tables and columns that the upstreams have just been given.
    pub async fn await_new_names(&self) {
        let stream = self.0.gateway.stream();
        let subscriptions = stream.head().state.subscriptions.clone();
        let live = subscriptions.iter().filter(|(_, it)| it.as_of.is_some() && !it.is_failing);
        for id in Vec::from_iter(live.map(|(id, _)| id)) {
            let has_all_tables = |step: &Step| {
                let unreadable =
                    following(step, id).into_iter().flat_map(|it| it.unreadable.iter());
                let mut copied = unreadable.filter(|(_, state)| **state == Unreadable::Copying);
                copied.all(|(name, _)| {
                    step.state.catalog.followed_by(id).any(|(_, mark)| mark.name == *name)
                })
            };
            let brought = async {
                stream.wait_for(self.prove(id, Freshness::Latest).await).await;
                weir_txn::follow::until(stream, has_all_tables).await
            };
            let _ = timeout(READ_WAITS[0], brought).await;
        }
    }
}

fn behind(state: &ClusterState, id: SubscriptionId) -> Error {
    let subscription = state.subscriptions.get(id);
    let name = subscription.map_or("", |it| &it.definition.name);
    let mut error = Error::new(
        SqlState::CANNOT_CONNECT_NOW,
        format!("subscription \"{name}\" is behind its upstream"),
    )
    .with_hint("See weir_subscriptions. A greater weir.max_staleness allows older rows.");
    error.detail = subscription
        .filter(|it| it.is_failing)
        .and_then(|it| Some(it.last_error.as_ref()?.message.clone()));
    error
}
