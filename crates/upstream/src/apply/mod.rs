//! Applies a slot's changes, in rounds. A round probes the upstream, follows any change of its schema, and commits one batch.
//!
//! A transaction is applied only after a probe has seen it as committed. So whatever it did to the schema, of which
//! the stream says nothing, is known by then. A probe is also a *goal*: once the applier has passed the end of the log
//! that it found, the tables have all that was committed before it began. Both freshness and strict reads rest on that.

mod batch;
mod feed;
mod generated;
mod horizon;
mod layout;
mod names;
mod overlay;
mod probe;
mod schema;
mod tables;
mod unpublished;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use weir_cluster::{
    ApplierCommand, FORMAT_AFTER_0_3, Lsn, UnreadableTables, UpstreamCommit, UpstreamPosition,
};
use weir_log::Refusal;
use weir_txn::follow;
use weir_txn::writes::is_transient;
use weir_types::{Change, Error, Lease, Position, Result, SqlState};

use self::batch::Batch;
use self::feed::Event;
pub use self::feed::{EmptyCommits, Feed, UNDECODABLE};
pub use self::generated::check_confirmable;
use self::horizon::Horizon;
use self::probe::{Probe, Prober};
pub use self::tables::{Scope, Tables};
use self::unpublished::Unpublished;
use crate::limits::{
    ARRIVAL_WAIT, BATCHES_HELD, FLUSH_WAIT, HEARTBEAT_INTERVAL, LOOKAHEAD_ROWS, MAX_GOALS,
    RETRY_PAUSE, ROUND_INTERVAL, ROUNDS_PER_PROBE, batch_bytes,
};
use crate::term::Term;
use crate::{Waiter, history, upgrade};

/// The code of an error which says that a table's rows may differ from the upstream's. A copy mends that.
const DIVERGED: SqlState = SqlState::INTERNAL_ERROR;

fn diverged(reason: &str) -> Error {
    Error::new(DIVERGED, reason)
}

/// The applier of a subscription, or one that brings some tables that have been copied again up to that one.
pub struct Applier {
    term: Term,
    feed: Feed,
    prober: Prober,
    pub tables: Tables,
    /// The published tables that can be followed, as far as their definitions tell.
    pub published: BTreeSet<Arc<str>>,
    /// Their shapes as they were last seen. One that has stopped gets another copy as soon as that changes.
    seen: Option<BTreeSet<Arc<str>>>,
    /// The digest of the schema that the tables have been made to match.
    pub digest: Option<String>,
    /// The cluster's format when they were. A later one may have more [marks](crate::marks).
    format: u32,
    /// All before this is in the log, though the log may not say so yet.
    pub position: UpstreamPosition,
    pub as_of: Option<i64>,
    /// The last commit that its tables may have rows from.
    pub last_write: UpstreamCommit,
    /// See [`Subscription::replayed`](weir_cluster::Subscription::replayed).
    replayed: Option<Lsn>,
    goals: VecDeque<Goal>,
    horizon: Option<Horizon>,
    unpublished: Vec<Unpublished>,
    recorded: Recorded,
    lookahead: usize,
    _lease: Lease,
}

/// The end of the upstream's log at some time, and those who wait for it to be reached.
struct Goal {
    end: Lsn,
    time: i64,
    set: Instant,
    waiters: Vec<Waiter>,
}

/// What the log has been told.
struct Recorded {
    position: UpstreamPosition,
    /// `None` before the applier's first commit.
    unreadable: Option<UnreadableTables>,
    at: Instant,
    /// The last entry that changed anything which a reader can see.
    changed: Position,
}

impl Applier {
    /// `feed` must start at `position`.
    pub async fn new(
        term: &Term,
        feed: Feed,
        position: UpstreamPosition,
        tables: Tables,
    ) -> Result<Applier> {
        let (grant, changed) =
            (term.gateway.shares().migrations.grant(), term.gateway.latest().await?.position);
        Ok(Applier {
            term: term.clone(),
            feed,
            prober: Prober::connect(term).await?,
            tables,
            published: BTreeSet::new(),
            seen: None,
            digest: None,
            format: 0,
            position,
            as_of: None,
            last_write: history::last_write_before(position.lsn),
            replayed: None,
            goals: VecDeque::new(),
            horizon: None,
            unpublished: Vec::new(),
            recorded: Recorded { position, unreadable: None, at: Instant::now(), changed },
            lookahead: LOOKAHEAD_ROWS.0,
            _lease: grant.charge_in_turn(BATCHES_HELD * batch_bytes(&term.gateway)).await?,
        })
    }

    /// Whether it has reached all but the latest of its goals.
    pub fn has_caught_up(&self) -> bool {
        self.as_of.is_some() && self.goals.len() <= 1
    }

    /// How long after the start of one round the next is due: if a strict read is waiting, and otherwise. Probes
    /// so take at most half of one of the upstream's cores, and usually far less.
    pub fn intervals(&self) -> (Duration, Duration) {
        let usual = (self.prober.cost * ROUNDS_PER_PROBE).clamp(ROUND_INTERVAL.0, ROUND_INTERVAL.1);
        let urgent = usual.min(self.prober.cost * 2);
        (
            urgent,
            if self.feed.is_full() || self.goals.iter().any(|it| !it.waiters.is_empty()) {
                urgent
            } else {
                usual
            },
        )
    }

    /// Waits until a round would have something to do. Safe to cancel.
    pub async fn until_needed(&mut self) -> Result<()> {
        if self.goals.iter().any(|goal| !goal.waiters.is_empty()) || self.digest.is_none() {
            return Ok(());
        }
        let heartbeat = HEARTBEAT_INTERVAL.saturating_sub(self.recorded.at.elapsed());
        let wait = if self.goals.is_empty() { heartbeat } else { heartbeat.min(FLUSH_WAIT) };
        timeout(wait, self.feed.read_until(Feed::has_changes)).await.unwrap_or(Ok(()))
    }

    /// Makes one round. `waiters` are answered once all that the upstream has committed by now is in the log.
    pub async fn round(&mut self, waiters: Vec<Waiter>) -> Result<()> {
        self.feed.read_arrived()?;
        let mut probe = self.follow_schema().await?;
        // A partition that has just been published must be seen to be empty before its first rows come.
        if self.watch_unpublished().await? {
            probe = self.follow_schema().await?;
            self.watch_unpublished().await?;
        }
        self.goals.iter_mut().for_each(|goal| goal.waiters.retain(|it| !it.is_closed()));
        if self.goals.len() >= MAX_GOALS {
            self.goals.pop_back_if(|goal| goal.waiters.is_empty());
        }
        let goal = Goal { end: probe.end, time: probe.time, set: Instant::now(), waiters };
        let is_overdue = |it: &Goal| {
            it.end > probe.flushed && (!it.waiters.is_empty() || it.set.elapsed() >= FLUSH_WAIT)
        };
        if self.goals.iter().any(is_overdue) {
            self.prober.commit_nothing().await?;
        }
        self.goals.push_back(goal);
        if self.goals.iter().any(|goal| !goal.waiters.is_empty()) {
            let arrival = self.feed.read_until(|feed| feed.reached >= probe.end);
            timeout(ARRIVAL_WAIT, arrival).await.unwrap_or(Ok(()))?;
        }
        self.feed.read_arrived()?;
        match self.apply_batch(&probe).await {
            Err(error) if is_transient(&error) => sleep(RETRY_PAUSE).await,
            outcome => outcome?,
        }
        self.feed.confirm(self.recorded.position.lsn).await
    }

    /// How many of the events can be applied: whole transactions that `probe` covers, or the start of a very large one.
    fn applicable(&self, probe: &Probe) -> usize {
        let covers =
            |xid| probe.visible.covers(xid) && self.horizon.iter().all(|it| it.visible.covers(xid));
        let is_covered = |event: &&Event| !matches!(event, Event::Change(it) if !covers(it.xid));
        let covered = self.feed.events.iter().take_while(is_covered).count();
        match self
            .feed
            .events
            .range(..covered)
            .rposition(|event| matches!(event, Event::Reached(..)))
        {
            Some(last) => last + 1,
            None if self.feed.is_full() || self.position.changes > 0 => covered,
            None => 0,
        }
    }

    /// After a transient error nothing has been consumed, and the next round tries again.
    async fn apply_batch(&mut self, probe: &Probe) -> Result<()> {
        let (gateway, count) = (&self.term.gateway, self.applicable(probe));
        // The stream has no trace of DDL, so the position must not pass any that the probe has not seen.
        let within = Lsn(self.position.lsn.0 + self.position.changes.min(1));
        self.feed.stop_short(count, probe.end.max(within));
        let step = follow::reach(gateway.stream(), self.recorded.changed).await?.outline();
        self.term.check(&step)?;
        self.tables.refresh(&step.state.catalog, self.term.id, self.position.lsn)?;
        let batch = Batch::new(gateway, &step, &mut self.tables, &mut self.lookahead);
        let (changes, progress) = batch
            .fill(
                &self.feed.events.make_contiguous()[..count],
                self.position,
                &mut self.prober.connection,
            )
            .await?;

        // A worker of release 0.3 serves unverified rows as soon as they are fresh.
        let is_proved = step.state.format.0 >= FORMAT_AFTER_0_3
            || !upgrade::pending(&step.state, self.term.id).any(|it| self.tables.is_followed(it));
        let is_reached = |goal: &&Goal| is_proved && goal.end <= progress.position.lsn;
        let reached = self.goals.iter().take_while(is_reached).count();
        let by_goal = reached.checked_sub(1).map(|last| self.goals[last].time);
        // The cluster's clock may have been set back.
        let as_of = self.as_of.filter(|&time| time <= probe.time).max(by_goal);
        self.note_write(
            self.feed.last_write(progress.events + usize::from(progress.meets_truncate)),
        );
        let earlier = self.replayed.replace(progress.position.lsn.min(probe.settled));
        let committed = self.commit(changes, (progress.position, as_of), step.position).await;
        committed.inspect_err(|_| self.replayed = earlier)?;
        self.feed.consume(progress.events);
        for waiter in self.goals.drain(..reached).flat_map(|goal| goal.waiters) {
            let _ = waiter.send(self.recorded.changed);
        }
        if progress.meets_truncate { self.truncate().await } else { Ok(()) }
    }

    /// Takes note that its tables are to have rows from `commit`.
    pub fn note_write(&mut self, commit: Option<UpstreamCommit>) {
        self.last_write =
            commit.filter(|it| it.lsn > self.last_write.lsn).unwrap_or(self.last_write);
    }

    /// Has the log list the tables that have just become unreadable.
    async fn commit_unreadable(&mut self) -> Result<()> {
        self.commit(
            Vec::new(),
            (self.position, self.as_of),
            self.term.gateway.stream().head().position,
        )
        .await
    }

    fn advance(
        &self,
        (to, as_of): (UpstreamPosition, Option<i64>),
        unreadable: Option<&UnreadableTables>,
    ) -> ApplierCommand {
        let (from, last_commit) = (self.recorded.position, self.feed.last_commit(to));
        ApplierCommand::Advance {
            from,
            to,
            last_commit,
            as_of,
            unreadable: unreadable.cloned().map(Arc::new),
            last_write: self.term.has_format_5().then_some(self.last_write),
            replayed: self.replayed.filter(|_| self.term.has_format_5()),
        }
    }

    /// Commits `changes`, which were made at `snapshot` and lead `to` a position. If there are none, and no table's
    /// state changes, the log is told only now and then.
    async fn commit(
        &mut self,
        changes: Vec<Change>,
        (to, as_of): (UpstreamPosition, Option<i64>),
        snapshot: Position,
    ) -> Result<()> {
        // No table is shown while its schema is in doubt.
        let is_settled = self.digest.as_ref() == Some(&self.prober.digest);
        let unreadable = if is_settled {
            self.tables.unreadable_at(to.lsn)
        } else {
            self.tables.unreadable.clone()
        };
        let is_news = self.recorded.unreadable.as_ref() != Some(&unreadable);
        let is_visible = is_news || !changes.is_empty();
        if is_visible || self.recorded.at.elapsed() >= HEARTBEAT_INTERVAL {
            let command = match self.tables.scope {
                // Its tables are listed as being copied until it hands them over.
                Scope::Only(_) => ApplierCommand::Fence,
                Scope::AllBut(_) => self.advance((to, as_of), is_news.then_some(&unreadable)),
            };
            let committed = self.term.commit(command, changes, snapshot).await.map_err(retried)?;
            self.feed.forget_commits(to);
            let changed = if is_visible { committed } else { self.recorded.changed };
            self.recorded = Recorded {
                position: to,
                unreadable: Some(unreadable.clone()),
                at: Instant::now(),
                changed,
            };
        }
        (self.position, self.as_of, self.tables.unreadable) = (to, as_of, unreadable);
        Ok(())
    }
}

/// The error for a refusal. It is transient if a migration or a lock was in the way.
fn retried(refusal: Refusal) -> Error {
    match refusal {
        Refusal::Conflict { .. } | Refusal::Locked(_) => Refusal::Unavailable.into(),
        other => other.into(),
    }
}
