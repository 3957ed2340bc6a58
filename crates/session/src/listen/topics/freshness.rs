//! A watch is fresh or ended. Its silence says that nothing has changed, so it ends when a read of its query would be refused.
//!
//! A read needs a proof that meets its bound, cells that have reached that proof, and upstreams that meet the bound too. This
//! asks the same for all topics, a few times a second, and waits as long as a read would. A topic whose own computation
//! keeps failing is [ended by its task](Topics::note_failure).

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, interval};
use weir_txn::followed::FollowedTables;
use weir_types::{Error, HashMap, HashSet, Position, Result};
use weir_upstream::Freshness;

use super::{Arming, Topic, Topics};
use crate::listen::limits::{LEAST_PATIENCE, PROOF_POLL, RETRY_AFTER};

/// What topics must have in common to share a check.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Group {
    /// Their sessions' own staleness bound.
    bound: Option<Duration>,
    /// The address of their shape, if that reads followed tables.
    follower: Option<usize>,
}

impl Group {
    fn of(topic: &Topic) -> Group {
        let follower = topic.follows.then(|| Arc::as_ptr(&topic.shape).addr());
        Group { bound: topic.shape.max_staleness, follower }
    }
}

impl Topics {
    pub(super) async fn check_freshness(self: Arc<Self>) {
        let (mut polls, mut checks) = (interval(PROOF_POLL), FuturesUnordered::new());
        polls.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        let mut under_way = HashSet::default();
        loop {
            tokio::select! {
                biased;
                Some(group) = checks.next() => { under_way.remove(&group); }
                _ = polls.tick() => {
                    for (group, followed) in self.groups() {
                        if under_way.insert(group) {
                            checks.push(self.clone().check(group, followed));
                        }
                    }
                }
            }
        }
    }

    /// The groups that have topics, each with its followed tables. On the way, it wakes the topics that rest on an
    /// operator which has been left behind, where a read would compute its answer again.
    fn groups(self: &Arc<Self>) -> HashMap<Group, Option<Arc<FollowedTables>>> {
        let (stream, versions) = (self.gateway.stream(), self.gateway.views().versions());
        let (mut groups, mut behind) = (HashMap::default(), Vec::new());
        let tables = &mut *self.tables.lock();
        for (&id, topic) in &mut tables.topics {
            let group = Group::of(topic);
            let (floor, _) = *groups.entry(group).or_insert_with(|| {
                let floor = stream.required(self.bound(group.bound)).unwrap_or_default();
                (floor, topic.shape.followed())
            });
            let is_behind = |it: &Arming| versions.true_upto(&it.dependencies, floor) < Some(floor);
            if topic.arming.as_ref().is_some_and(is_behind) {
                topic.floor = topic.floor.max(floor);
                behind.push(id);
            }
        }
        for id in behind.into_iter().filter(|&id| tables.disarm(id)) {
            tokio::spawn(self.clone().refresh(id));
        }
        groups.into_iter().map(|(group, (_, followed))| (group, followed)).collect()
    }

    fn bound(&self, own: Option<Duration>) -> Duration {
        own.unwrap_or_else(|| self.gateway.stream().head().state.settings.max_staleness)
    }

    /// Ends the topics of `group` if a read of theirs would be refused now.
    async fn check(self: Arc<Self>, group: Group, followed: Option<Arc<FollowedTables>>) -> Group {
        // A watch that begins during the wait has had a check of its own.
        let newest = self.tables.lock().count;
        if let Err(error) = self.await_floor(self.bound(group.bound), followed.as_deref()).await {
            self.end_where(|id, topic| id <= newest && Group::of(topic) == group, &error).await;
        }
        group
    }

    async fn await_floor(&self, bound: Duration, followed: Option<&FollowedTables>) -> Result<()> {
        let bound_micros = bound.as_micros().try_into().unwrap_or(i64::MAX);
        let freshness = Freshness::AsOf(self.gateway.now().saturating_sub(bound_micros));
        let mut floor: Position = self.gateway.await_proof(bound).await?;
        if let Some(tables) = followed {
            for id in Vec::from_iter(tables.subscriptions()) {
                floor = self.upstreams.await_readable((tables, id), floor, freshness).await?;
            }
        }
        self.gateway.views().await_cells(floor).await
    }

    async fn end_where(&self, test: impl Fn(u64, &Topic) -> bool, error: &Error) {
        let ids = Vec::from_iter(
            self.tables.lock().topics.iter().filter(|(id, it)| test(**id, it)).map(|(&id, _)| id),
        );
        for id in ids {
            self.tables.lock().end(id, self.gateway.stream().head().position, error);
            tokio::task::consume_budget().await;
        }
    }

    /// Has a topic that could not be computed try again. If that was for a `refusal`, and it has been refused for longer
    /// than its bound, it ends instead. So do those of its shape that have waited as long behind it.
    pub(super) async fn note_failure(&self, id: u64, refusal: Option<Error>) -> Option<()> {
        let now = Instant::now();
        let (shape, since) = {
            let mut tables = self.tables.lock();
            let topic = tables.topics.get_mut(&id).filter(|it| !it.has_ended())?;
            topic.not_before = now + RETRY_AFTER;
            topic.refused_since = refusal.as_ref().map(|_| topic.refused_since.unwrap_or(now));
            (topic.shape.clone(), topic.refused_since)
        };
        let patience = self.bound(shape.max_staleness).max(LEAST_PATIENCE);
        let Some((error, since)) = refusal.zip(since).filter(|it| now - it.1 >= patience) else {
            return Some(());
        };
        let is_stale = |topic: &Topic| topic.arming.is_none() && topic.woken <= since;
        self.end_where(|_, it| Arc::ptr_eq(&it.shape, &shape) && is_stale(it), &error).await;
        None
    }
}
