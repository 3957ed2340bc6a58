//! The waits of one change of the schema: for its [locks](weir_txn::relation_locks), and for running migrations.
//!
//! A wait that lasts is declared as a migration with no edits, its *notice*. `weir_migrations` shows that, an operator
//! can cancel it, and if it is for a load, each new `COPY` into the table queues behind it.

use tokio::time::{Instant, sleep};
use weir_cluster::{Command, Migration, MigrationId, Waiting};
use weir_plan::{Edit, Relations};
use weir_txn::activity::LockWait;
use weir_txn::follow::harmless;
use weir_txn::interrupt::{Guard, canceled};
use weir_txn::relation_locks::{FIRST_ROUND, Patience, RelationLocks};
use weir_txn::schema::draft::Draft;
use weir_txn::schema::footprint::reshapes;
use weir_txn::schema::phases::difference;
use weir_types::{Error, Result, SqlState};

use crate::commit::Hold;
use crate::{Migrations, progress};

/// How often a notice is looked at, to see whether it has been cancelled.
const NOTICE_POLL: std::time::Duration = std::time::Duration::from_millis(50);

/// One statement's waits. It should be [ended](Self::end), whatever becomes of the statement.
pub(crate) struct Wait<'a> {
    pub locks: &'a mut RelationLocks,
    notice: Notice,
    /// When it first had to wait, for `lock_timeout`.
    since: Option<Instant>,
}

struct Notice {
    migrations: Migrations,
    pid: i32,
    hold: Option<Hold>,
    stops_loads: bool,
    /// The migration that stands for the statement instead, if the cluster has taken that over.
    predecessor: Option<MigrationId>,
    /// The running migration whose publication is waiting.
    publication: Option<MigrationId>,
}

impl<'a> Wait<'a> {
    pub fn new(migrations: &Migrations, locks: &'a mut RelationLocks) -> Wait<'a> {
        let (hold, stops_loads, predecessor, publication) = Default::default();
        let migrations = migrations.clone();
        let notice =
            Notice { migrations, pid: locks.pid(), hold, stops_loads, predecessor, publication };
        Wait { locks, notice, since: None }
    }

    /// The same, for the statement that is waiting as the migration `id`.
    pub fn in_place_of(mut self, id: Option<MigrationId>) -> Self {
        self.notice.predecessor = id;
        self
    }

    /// Notes that it is the publication of the migration `id` that waits from now on.
    pub fn before_publishing(&mut self, id: MigrationId) {
        (self.notice.publication, self.since) = (Some(id), None);
        self.locks.will_publish(id);
    }

    pub fn predecessor(&self) -> Option<MigrationId> {
        self.notice.predecessor
    }

    /// Whether it holds the strong locks `wanted`.
    pub fn holds(&mut self, wanted: &Relations) -> Result<bool> {
        self.locks.check_held()?;
        Ok(self.locks.strong().covers(wanted))
    }

    /// Takes the strong locks `wanted`, for `draft`. Safe to cancel.
    pub async fn for_locks(
        &mut self,
        draft: &Draft,
        wanted: &Relations,
        guard: &Guard,
    ) -> Result<()> {
        let since = *self.since.get_or_insert_with(Instant::now);
        let _waiting = guard.activity.waiting(LockWait::Relation);
        let locked = self.locks.lock(wanted, false, Patience::Unlimited);
        guard.wait(since, unless(locked, self.notice.keep_up(draft, false))).await
    }

    /// Awaits the end of a running migration that is in the way of `draft`. One of Weir's own gives way to a user's.
    pub async fn for_migration(
        &mut self,
        draft: &Draft,
        id: MigrationId,
        guard: &Guard,
    ) -> Result<()> {
        let since = *self.since.get_or_insert_with(Instant::now);
        let _waiting = guard.activity.waiting(LockWait::Relation);
        let migrations = &self.notice.migrations;
        let other = Draft::publication(&migrations.0.stream.head(), id);
        if other.is_some_and(|other| other.is_learned()) && !draft.is_learned() {
            migrations.abort(id, canceled("a change of the schema")).await.map_err(harmless)?;
        }
        let shown = self.notice.keep_up(draft, awaits_load(draft));
        guard.wait(since, unless(self.locks.outlast(id), shown)).await
    }

    /// Withdraws its notice. The locks stay.
    pub async fn end(self) {
        if let Some(hold) = self.notice.hold {
            hold.withdraw().await;
        }
    }
}

/// The outcome of `work`, unless `failure` comes first.
pub(crate) async fn unless<T>(
    work: impl Future<Output = Result<T>>,
    failure: impl Future<Output = Error>,
) -> Result<T> {
    tokio::select! {
        biased;
        outcome = work => outcome,
        error = failure => Err(error),
    }
}

impl Notice {
    /// Shows that `draft` is waiting, once it has for a while. Ends only with an error.
    async fn keep_up(&mut self, draft: &Draft, stops_loads: bool) -> Error {
        if !stops_loads && self.hold.is_none() {
            sleep(FIRST_ROUND).await;
        }
        loop {
            match self.give_notice(draft, stops_loads).await {
                Ok(()) => sleep(NOTICE_POLL).await,
                Err(error) => return error,
            }
        }
    }

    /// Declares that `draft` is waiting.
    async fn give_notice(&mut self, draft: &Draft, stops_loads: bool) -> Result<()> {
        let publication = self.publication;
        let waiting = || Waiting { publication, ..waiting(draft, stops_loads) };
        let Some(id) = self.predecessor else { return self.show(waiting, stops_loads).await };
        // It is shown already, but may have come to wait for loads.
        let (migrations, step) = (&self.migrations, self.migrations.0.stream.head());
        let shown = step.state.migrations.get(&id).and_then(|it| it.migration.waits.as_ref());
        if let Some(shown) = shown.filter(|shown| stops_loads && shown.tables.is_empty()) {
            let waits = Some(Waiting { statement: shown.statement.clone(), ..waiting() });
            let migration = Some(Migration {
                waits,
                pid: step.state.migrations[&id].migration.pid,
                succeeds: Some(id),
                ..Migration::default()
            });
            let base = step.state.catalog.version();
            let declaration = Command::Declare { base, edits: Vec::new(), migration };
            migrations.race(declaration, migrations.empty_commit_request(step.position)).await?;
        }
        Ok(())
    }

    /// Declares what is `waiting`, unless that stands. Fails if it has been cancelled by that name.
    async fn show(&mut self, waiting: impl Fn() -> Waiting, stops_loads: bool) -> Result<()> {
        let migrations = &self.migrations;
        match self.hold.as_ref().map(|hold| hold.check(&migrations.0.stream.head())) {
            Some(Ok(())) if self.stops_loads || !stops_loads => return Ok(()),
            Some(Err(error)) if error.code == SqlState::QUERY_CANCELED => return Err(error),
            // One that is dropped is abandoned. So is one whose worker is marked down for a moment.
            _ => self.hold = None,
        }
        let (holder, waits) = (Some(migrations.0.endpoint.address().clone()), Some(waiting()));
        let migration = Some(Migration { holder, waits, pid: self.pid, ..Migration::default() });
        let step = migrations.latest().await?;
        let base = step.state.catalog.version();
        let hold = Hold::new(migrations, MigrationId::declared_on(base));
        let declaration = Command::Declare { base, edits: Vec::new(), migration };
        let declared = migrations.race(declaration, migrations.empty_commit_request(step.position));
        if let Some(position) = declared.await.map_err(harmless)? {
            migrations.reach(position).await.map_err(harmless)?;
            (self.hold, self.stops_loads) = (Some(hold), stops_loads);
        }
        Ok(())
    }
}

/// Whether a running load is in the way of `draft`.
pub(crate) fn awaits_load(draft: &Draft) -> bool {
    let (edits, mut loads) = (edits_of(draft), draft.origin().state.loads());
    loads.any(|(_, table)| reshapes(&edits, draft.base(), table))
}

/// What is shown of `draft` while it waits.
pub(crate) fn waiting(draft: &Draft, stops_loads: bool) -> Waiting {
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
