//! A change that would fail open transactions waits for them to end, and keeps its place among loads.
//!
//! Its gateway, or for a lone statement the worker that does the cluster's jobs, asks every worker for its [writers](weir_txn::schema::writers), in rounds. In a *closed* round the
//! workers stop newcomers, and the change goes ahead as soon as none of them has a transaction in its way.
//! If some outlast that round, an *open* one follows, which stops nobody and lasts until those have ended.
//! So an idle transaction delays only the change. Each closed round is twice as long as the last, so that
//! transactions which overlap cannot starve it.
//!
//! Latecomers are waited for only in the first [`LATECOMER_PATIENCE`], and after that at the start of each closed round.
//!
//! A worker that does not answer in time is not waited for. Its transactions are refused at their commit.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep};
use weir_cluster::{Command, Migration, MigrationId, SubmissionId, Waiting, WorkerId};
use weir_net::Request;
use weir_plan::Edit;
use weir_txn::follow::concurrent_change;
use weir_txn::follow::harmless;
use weir_txn::interrupt::Guard;
use weir_txn::schema::draft::Draft;
use weir_txn::schema::footprint::reshapes;
use weir_txn::schema::phases::difference;
use weir_txn::schema::writers::Change;
use weir_txn::schema::writers::{FIRST_ROUND, LATECOMER_PATIENCE};
use weir_types::{Position, Result, SqlState};

use crate::commit::Hold;
use crate::{Migrations, progress};

/// How often the workers are asked in a closed round, and in an open one.
const CLOSED_POLL: Duration = Duration::from_millis(10);
pub(crate) const OPEN_POLL: Duration = Duration::from_millis(50);
/// How long a gate stays closed after each request. That is the time in which a change must be published.
const GATE_LEASE: Duration = Duration::from_secs(3);
/// How long a worker that is up may take to answer, about a [severe](Change::is_severe) change of a table, and about
/// any other change. A view must be replaced promptly even if workers are cut off.
pub(crate) const SEVERE_PATIENCE: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_millis(800);
/// And one that is marked down. It may be stopping or catching up, and have open transactions all the same.
const PATIENCE_IF_DOWN: Duration = Duration::from_millis(100);

/// Asks a worker which of its transactions are in the way of a change.
#[derive(Clone, Serialize, Deserialize)]
struct FindWriters {
    gate: SubmissionId,
    /// Counts up among the requests for a gate, which need not be served in order.
    turn: u64,
    change: Change,
    closed_for: Option<Duration>,
    /// What the worker must have seen first. Whoever it lets through a gate then knows what became of the change.
    after: Position,
}

impl Request for FindWriters {
    const METHOD: &'static str = "migration.writers";
    type Reply = Option<RangeInclusive<u64>>;
}

enum Round {
    /// The workers have not been asked, or have been told to open their gates.
    None,
    Closed {
        until: Instant,
    },
    /// For each worker, the last of its transactions that outlasted the closed round.
    Open(BTreeMap<WorkerId, u64>),
}

/// One statement's wait. It should be [ended](Self::end), whatever becomes of the statement.
pub(crate) struct Wait {
    migrations: Migrations,
    gate: SubmissionId,
    round: Round,
    closed_for: Duration,
    /// Until when it waits for latecomers.
    patient_until: Option<Instant>,
    /// What `weir_migrations` shows of it, and whether new loads queue behind that.
    notice: Option<Hold>,
    stops_loads: bool,
    /// The migration that stands for the statement instead, if the cluster has taken that over.
    predecessor: Option<MigrationId>,
    /// The running migration whose publication is waiting.
    publication: Option<MigrationId>,
    /// When it began to be in the way of something, for `lock_timeout`.
    since: Option<Instant>,
    /// The change, if it has had to wait for writers.
    awaited: Option<Change>,
    /// Whether some worker that is up did not answer when it was last asked.
    has_silent_worker: bool,
}

impl Wait {
    pub fn new(migrations: &Migrations, gate: SubmissionId) -> Wait {
        Wait {
            gate,
            migrations: migrations.clone(),
            round: Round::None,
            closed_for: FIRST_ROUND,
            patient_until: None,
            notice: None,
            stops_loads: false,
            predecessor: None,
            publication: None,
            since: None,
            awaited: None,
            has_silent_worker: false,
        }
    }

    /// The same, for the statement that is waiting as the migration `id`.
    pub fn in_place_of(mut self, id: MigrationId) -> Wait {
        self.predecessor = Some(id);
        self
    }

    /// Notes that it is the publication of the migration `id` that waits from now on.
    pub fn before_publishing(&mut self, id: MigrationId) {
        self.publication = Some(id);
    }

    pub fn predecessor(&self) -> Option<MigrationId> {
        self.predecessor
    }

    /// Whether `change` would fail no open transaction. If so, that stays true for a moment.
    pub async fn is_clear(&mut self, change: &Change) -> bool {
        if change.is_harmless() {
            return true;
        }
        let until = match &self.round {
            Round::None => self.begin_round(change),
            Round::Closed { until } => *until,
            Round::Open(outlasted) => {
                let outlasted = outlasted.clone();
                let found = self.ask(change, None).await;
                let remains = |(worker, found): (&WorkerId, &RangeInclusive<u64>)| {
                    outlasted.get(worker).is_some_and(|last| found.start() <= last)
                };
                if found.iter().any(remains) {
                    return false;
                }
                self.closed_for *= if change.is_severe() { 2 } else { 1 };
                self.begin_round(change)
            }
        };
        let lease = change.is_severe().then_some(GATE_LEASE);
        self.round = lease.map_or(Round::None, |_| Round::Closed { until });
        let found = self.ask(change, lease).await;
        if !found.is_empty() && (lease.is_none() || Instant::now() >= until) {
            self.round = Round::Open(found.iter().map(|(&at, found)| (at, *found.end())).collect());
            self.ask(change, None).await;
        }
        found.is_empty()
    }

    /// When a closed round ends that begins now.
    fn begin_round(&mut self, change: &Change) -> Instant {
        let now = Instant::now();
        if change.heeds_stranded() {
            // Short transactions are outlasted in any round, though an idle one has used up the patience.
            let until = self.patient_until.get_or_insert(now + LATECOMER_PATIENCE);
            *until = (*until).max(now + FIRST_ROUND);
        }
        now + self.closed_for
    }

    /// Waits until `change`, which is that of `draft`, is clear, or for `at_most`.
    pub async fn for_writers(
        &mut self,
        (draft, change): (&Draft, &Change),
        at_most: Duration,
        guard: &Guard,
    ) -> Result<()> {
        let (since, until) =
            (*self.since.get_or_insert_with(Instant::now), Instant::now() + at_most);
        self.awaited = Some(change.clone());
        let waiting = async {
            while Instant::now() < until {
                let is_open = matches!(self.round, Round::Open(_));
                if is_open {
                    self.give_notice(draft, false).await?;
                }
                sleep(if is_open { OPEN_POLL } else { CLOSED_POLL }).await;
                if self.is_clear(change).await {
                    break;
                }
            }
            Ok(())
        };
        guard.wait(since, waiting).await
    }

    /// Awaits the `end` of a running migration that is in the way of `draft`.
    pub async fn for_migration(
        &mut self,
        draft: &Draft,
        end: impl Future<Output = Result<()>>,
        guard: &Guard,
    ) -> Result<()> {
        let since = *self.since.get_or_insert_with(Instant::now);
        let awaits_load = awaits_load(draft);
        self.open().await;
        let mut end = std::pin::pin!(end);
        let waiting = async {
            loop {
                if awaits_load {
                    self.give_notice(draft, true).await?;
                }
                tokio::select! {
                    biased;
                    ended = &mut end => return ended,
                    () = sleep(OPEN_POLL) => {}
                }
            }
        };
        guard.wait(since, waiting).await
    }

    /// Declares that `draft` is waiting.
    async fn give_notice(&mut self, draft: &Draft, stops_loads: bool) -> Result<()> {
        let publication = self.publication;
        let waiting = || Waiting { publication, ..waiting(draft, stops_loads) };
        let Some(id) = self.predecessor else { return self.show(waiting, stops_loads).await };
        // It is shown already, but may have come to wait for loads, or ceased to.
        let (migrations, step) = (&self.migrations, self.migrations.0.stream.head());
        let shown = step.state.migrations.get(&id).and_then(|it| it.migration.waits.as_ref());
        if let Some(shown) = shown.filter(|shown| shown.tables.is_empty() == stops_loads) {
            let waits = Some(Waiting { statement: shown.statement.clone(), ..waiting() });
            let migration = Some(Migration { waits, succeeds: Some(id), ..Migration::default() });
            let base = step.state.catalog.version();
            let declaration = Command::Declare { base, edits: Vec::new(), migration };
            migrations.race(declaration, migrations.empty_submission(step.position)).await?;
        }
        Ok(())
    }

    /// Declares what is `waiting`, unless that stands. Fails if it has been cancelled by that name.
    pub async fn show(&mut self, waiting: impl Fn() -> Waiting, stops_loads: bool) -> Result<()> {
        let migrations = &self.migrations;
        match self.notice.as_ref().map(|hold| hold.check(&migrations.0.stream.head())) {
            Some(Ok(())) if stops_loads == self.stops_loads => return Ok(()),
            Some(Err(error)) if error.code == SqlState::QUERY_CANCELED => return Err(error),
            // One that is dropped is abandoned. So is one whose worker is marked down for a moment.
            _ => self.notice = None,
        }
        let (holder, waits) = (Some(migrations.0.endpoint.address().clone()), Some(waiting()));
        let migration = Some(Migration { holder, waits, ..Migration::default() });
        let step = migrations.latest().await?;
        let base = step.state.catalog.version();
        let hold = Hold::new(migrations, MigrationId::declared_on(base));
        let declaration = Command::Declare { base, edits: Vec::new(), migration };
        let declared = migrations.race(declaration, migrations.empty_submission(step.position));
        if let Some(position) = declared.await.map_err(harmless)? {
            migrations.reach(position).await.map_err(harmless)?;
            (self.notice, self.stops_loads) = (Some(hold), stops_loads);
        }
        Ok(())
    }

    /// Lets through whoever has been stopped, before a wait for something else.
    async fn open(&mut self) {
        if let Round::Closed { .. } = std::mem::replace(&mut self.round, Round::None) {
            self.ask(&Change::default(), None).await;
        }
    }

    /// Lets everyone go on. The change has been declared or published at `position`, if at all.
    pub async fn end(&mut self, position: Option<Position>) {
        if let Round::Closed { .. } = self.round {
            let request = self.request(Change::default(), None, position.unwrap_or_default());
            // A silent worker has delayed the change once, which is enough.
            if self.has_silent_worker {
                self.migrations.open_gates_later(request);
            } else {
                self.migrations.find_writers(request).await;
            }
            self.round = Round::None;
        }
        self.withdraw_notice().await;
    }

    /// The same, for a transaction that has lost, as to the writers that it waited for. Newcomers stay
    /// stopped while it is run again, or it would wait for those in turn, and lose to them.
    pub async fn end_until_rerun(&mut self, time: Duration) {
        match (&self.round, self.awaited.take()) {
            (Round::Closed { .. }, Some(change)) => {
                self.ask(&change, Some(time)).await;
                self.round = Round::None;
                self.withdraw_notice().await;
            }
            _ => self.end(None).await,
        }
    }

    async fn withdraw_notice(&mut self) {
        // If this fails, it is abandoned a moment later.
        if let Some(hold) = self.notice.take()
            && self.migrations.abort(hold.id, concurrent_change()).await.is_ok()
        {
            let _ = self.migrations.latest().await;
        }
    }

    async fn ask(
        &mut self,
        change: &Change,
        closed_for: Option<Duration>,
    ) -> BTreeMap<WorkerId, RangeInclusive<u64>> {
        let mut change = change.clone();
        change.migration = self.publication;
        // Whoever waits for a migration that has been declared does not say so.
        change.in_transaction &=
            self.publication.is_some() || self.migrations.0.writers.is_awaited(self.gate);
        change.is_patient = self.patient_until.is_some_and(|until| Instant::now() < until);
        let placement = self.migrations.0.stream.head().state.placement.clone();
        let request = self.request(change, closed_for, Position::default());
        let replies = self.migrations.find_writers(request).await;
        self.has_silent_worker = placement.up_workers().iter().any(|it| !replies.contains_key(it));
        replies.into_iter().filter_map(|(worker, found)| Some((worker, found?))).collect()
    }

    fn request(
        &self,
        change: Change,
        closed_for: Option<Duration>,
        after: Position,
    ) -> FindWriters {
        let turn = self.migrations.0.stream.next_id().sequence;
        FindWriters { gate: self.gate, turn, change, closed_for, after }
    }
}

/// A job is dropped as soon as its worker sees that it is done.
impl Drop for Wait {
    fn drop(&mut self) {
        if let Round::Closed { .. } = self.round {
            let after = self.migrations.0.stream.head().position;
            self.migrations.open_gates_later(self.request(Change::default(), None, after));
        }
    }
}

/// Whether a running load is in the way of `draft`.
pub(crate) fn awaits_load(draft: &Draft) -> bool {
    let (edits, mut loads) = (edits_of(draft), draft.origin().state.loads());
    loads.any(|(_, table)| reshapes(&edits, draft.base(), table))
}

/// What is shown of `draft` while it waits.
pub fn waiting(draft: &Draft, stops_loads: bool) -> Waiting {
    let (edits, base) = (edits_of(draft), draft.base());
    let tables = base.tables().map(|table| table.id);
    Waiting {
        objects: progress::subjects(&edits).join(", "),
        tables: tables.filter(|&it| stops_loads && reshapes(&edits, base, it)).collect(),
        ..Waiting::default()
    }
}

fn edits_of(draft: &Draft) -> Vec<Edit> {
    difference(draft.base(), draft.catalog())
}

impl Migrations {
    pub(crate) fn serve_writers(&self) {
        let this = self.clone();
        self.0.endpoint.serve(move |FindWriters { gate, turn, change, closed_for, after }| {
            let this = this.clone();
            async move {
                let _ = this.reach(after).await;
                this.0.writers.catch_up(&this.0.stream.head(), &this.0.pins);
                this.0.writers.survey((gate, turn), change, closed_for)
            }
        });
    }

    fn open_gates_later(&self, request: FindWriters) {
        if let Ok(runtime) = Handle::try_current() {
            let this = self.clone();
            runtime.spawn(async move { this.find_writers(request).await });
        }
    }

    async fn find_writers(
        &self,
        request: FindWriters,
    ) -> BTreeMap<WorkerId, Option<RangeInclusive<u64>>> {
        let patience = if request.change.is_only_of_views() { PATIENCE } else { SEVERE_PATIENCE };
        self.ask_workers(&request, patience).await.collect()
    }

    /// The replies of the workers that are up and answer within `patience`, and of the others within [`PATIENCE_IF_DOWN`].
    pub(crate) async fn ask_workers<R: Request + Clone>(
        &self,
        request: &R,
        patience: Duration,
    ) -> impl Iterator<Item = (WorkerId, R::Reply)> + use<R> {
        let placement = self.0.stream.head().state.placement.clone();
        let ask = async |worker: WorkerId| {
            let patience = if placement.is_up(worker) { patience } else { PATIENCE_IF_DOWN };
            let call = self.0.endpoint.call(placement.address(worker), request.clone(), patience);
            Some((worker, call.await.ok()?))
        };
        join_all(placement.workers.keys().copied().map(ask)).await.into_iter().flatten()
    }
}
