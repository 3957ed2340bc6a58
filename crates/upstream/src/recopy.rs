//! Copies some tables while the applier goes on with the others: new ones, those that it has lost track of, and from
//! time to time those that have stopped.
//!
//! They are copied from a temporary slot, and a second applier brings them up to date from that. The first then pauses
//! until the second is ahead of it, and takes the tables over from the second's position.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use weir_cluster::{SubscriptionCommand, Unreadable, UnreadableTables, UpstreamPosition, abridged};
use weir_log::Step;
use weir_txn::follow::{self, in_doubt};
use weir_types::{Result, SqlState};

use crate::apply::{Applier, Feed, Scope, Tables};
use crate::limits::{PAUSES_PER_FAILED_COPY, STOPPED_PAUSE};
use crate::slot::{self, Lifetime};
use crate::snapshot::Snapshot;
use crate::term::{self, Term};
use crate::{copy, is_passing};

type Names = BTreeSet<Arc<str>>;

/// Runs one such copy at a time.
pub struct Recopies {
    term: Term,
    task: JoinSet<Result<Applier>>,
    /// The tables of the one that is running, and when it began.
    running: Option<(Names, Instant)>,
    /// When the last one ended that left some table unfinished, and how long it had taken.
    failed: Option<(Instant, Duration)>,
    /// How long after that the stopped tables are tried again.
    pause: Duration,
    /// Weir's schema and the upstream's, when they were last seen. A change of either may be what a stopped table needs.
    schemas: (u64, Option<String>),
}

fn is_stopped(state: &Unreadable) -> bool {
    matches!(state, Unreadable::Stopped(_))
}

fn is_catching_up(state: &Unreadable) -> bool {
    matches!(state, Unreadable::CatchingUp { .. })
}

impl Recopies {
    pub fn new(term: &Term) -> Recopies {
        let (task, running, failed, schemas) = Default::default();
        Recopies { term: term.clone(), task, running, failed, pause: STOPPED_PAUSE.0, schemas }
    }

    /// Between two rounds of the subscription's `applier`, hands it the tables of a copy that has ended, or begins one that is due.
    pub async fn attend(&mut self, applier: &mut Applier) -> Result<()> {
        let version = self.term.gateway.stream().head().state.catalog.version();
        if let Some(ended) = self.task.try_join_next() {
            self.schemas.0 = version;
            return self.hand_over(ended.map_err(|_| in_doubt())?, applier).await;
        } else if self.running.is_some() || applier.tables.unreadable.values().all(is_catching_up) {
            return Ok(());
        }
        let schemas = (version, applier.digest.clone());
        if self.schemas != schemas {
            // The applier looks again too, at the tables that it could not drop.
            (self.schemas, self.pause, applier.digest) = (schemas, STOPPED_PAUSE.0, None);
        }
        let (rested, cost) =
            self.failed.map_or((Duration::MAX, Duration::ZERO), |(at, cost)| (at.elapsed(), cost));
        let mut names = applier
            .copyable(|state| *state == Unreadable::Copying && rested >= STOPPED_PAUSE.0 / 4);
        if names.is_empty() && rested >= self.pause.max(cost * PAUSES_PER_FAILED_COPY) {
            names = applier.copyable(is_stopped);
        }
        if !names.is_empty() {
            tracing::info!(tables = ?names, "copying from a temporary slot");
            applier.tables.scope = Scope::AllBut(names.clone());
            self.term.spawn(&mut self.task, copy_and_catch_up(self.term.clone(), names.clone()));
            self.running = Some((names, Instant::now()));
        }
        Ok(())
    }

    async fn hand_over(&mut self, second: Result<Applier>, applier: &mut Applier) -> Result<()> {
        let (names, began) = self.running.take().expect("its task was running");
        let target = applier.position;
        let all = |state: Unreadable| {
            UnreadableTables::from_iter(names.iter().map(|name| (name.clone(), state.clone())))
        };
        let outcomes = match async { overtake(second?, target).await }.await {
            Ok(mut second) => {
                applier.note_write(Some(second.last_write));
                let (from, until) = (second.position.lsn, second.position.lsn);
                let mut outcomes = all(Unreadable::CatchingUp { from, until, rewritten_by: None });
                outcomes.append(&mut second.tables.unreadable);
                outcomes
            }
            Err(error) if error.code == SqlState::STATEMENT_COMPLETION_UNKNOWN => {
                return Err(error);
            }
            Err(error) if is_passing(&error) => {
                term::submit(&self.term.gateway, self.term.id, SubscriptionCommand::Fail(error))
                    .await?;
                all(Unreadable::Copying)
            }
            Err(error) => all(Unreadable::Stopped(abridged(&error))),
        };
        if !outcomes.values().all(is_catching_up) {
            self.failed = Some((Instant::now(), began.elapsed()));
            self.pause = (2 * self.pause).min(STOPPED_PAUSE.1);
        }
        applier.tables.adopt(outcomes);
        applier.digest = None;
        Ok(())
    }
}

async fn copy_and_catch_up(term: Term, names: Names) -> Result<Applier> {
    // No table may be touched before the log lists it as unreadable.
    let is_listed = |step: &Step| {
        let subscription = step.state.subscriptions.get(term.id);
        let is_idle = |state: &Unreadable| !is_catching_up(state);
        subscription
            .is_none_or(|it| names.iter().all(|name| it.unreadable.get(name).is_some_and(is_idle)))
    };
    term.gateway.latest().await?;
    follow::until(term.gateway.stream(), is_listed).await?;
    let mut replication = term.connect_for_replication().await?;
    let new = slot::create(&term, &mut replication, Lifetime::Connection).await?;
    let snapshot = Snapshot::take_over(&term, &new, &mut replication).await?;
    let shapes = snapshot.shapes().await?;
    let mut unreadable =
        UnreadableTables::from_iter(names.iter().map(|name| (name.clone(), Unreadable::Copying)));
    unreadable.extend(copy::copy(&term, snapshot, shapes, &unreadable).await?);

    let position = UpstreamPosition { lsn: new.start, changes: 0 };
    let feed = Feed::start(&term, replication, &new.name, position).await?;
    let mut second =
        Applier::new(&term, feed, position, Tables::new(Scope::Only(names), unreadable)).await?;
    run_until(&mut second, Applier::has_caught_up).await.map(|()| second)
}

/// Takes an applier to the end of a transaction at or after `target`, where none of its tables is still catching up.
async fn overtake(mut second: Applier, target: UpstreamPosition) -> Result<Applier> {
    let is_ahead = |it: &Applier| {
        it.position >= target
            && it.position.changes == 0
            && !it.tables.unreadable.values().any(is_catching_up)
    };
    run_until(&mut second, is_ahead).await.map(|()| second)
}

async fn run_until(applier: &mut Applier, is_done: impl Fn(&Applier) -> bool) -> Result<()> {
    while !is_done(applier) {
        sleep(applier.intervals().0).await;
        applier.round(Vec::new()).await?;
    }
    Ok(())
}
