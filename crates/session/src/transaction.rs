//! Transactions of several statements, explicit or implicit. All are serializable.
//!
//! A transaction reads at one snapshot, taken at its first use of data and holding every write
//! acknowledged by then. If it only reads, that snapshot is its place in the order. If it writes,
//! the log commits it only if nothing that it read has changed since. While the log is lost, a raised staleness
//! bound lets one that starts with a read have a snapshot that is only as fresh as a lone read's.
//!
//! Until it writes, it takes a view's answer whenever that is true at the snapshot. Such an answer
//! does not say which rows it rests on, so the first write [finds out](super::view_reads).
//! A view with a window of time answers by the log's clock, so a transaction computes it by its own.

mod moves;
mod reservation;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::Instant;
use weir_cluster::Submission;
use weir_exec::{Due, Recording};
use weir_expr::Context;
use weir_jobs::{Copied, Load, Provisional};
use weir_log::{Refusal, Step};
use weir_plan::{Catalog, Premise, Read};
use weir_txn::carry::Committing;
use weir_txn::follow::concurrent_change;
use weir_txn::losses::{MAX_IDLE, Retry, are_wide};
use weir_txn::outcome::{Outcome, Rows};
use weir_txn::schema::draft::{Draft, Request};
use weir_txn::schema::drift::Drift;
use weir_txn::schema::writers::{Usage, Writer};
use weir_txn::statement::{Binding, Prepared, Source};
use weir_txn::workspace::{Observed, Purpose, Workspace};
use weir_txn::writes::is_transient;
use weir_types::{Error, Position, Result, SqlState, TableId, Value};

use super::control::outside_block;
use super::view_reads::ViewReads;
use super::{Copying, Input, Session, TransactionStatus};
use crate::settings::Settings;

const MAX_SAVEPOINTS: usize = 4096;
/// About what one takes, with two copies of settings that are too small to have leases.
const SAVEPOINT_BYTES: usize = 3 << 10;
/// The unit of the pause before a batch is run again, and how many of them it can grow to.
const PAUSE: Duration = Duration::from_millis(2);
const MAX_PAUSES: u32 = 50;
/// So many writes of a migration's block, reruns included, are checked at once. Each check costs all its reads so far.
const MAX_CHECKED_WRITES: u64 = 16;

pub(super) struct Transaction {
    /// Whether the client said BEGIN.
    pub explicit: bool,
    pub failed: bool,
    /// What its failed statements relied on. They may have failed before it had a snapshot.
    premises_of_errors: BTreeSet<Premise>,
    pub read_only: bool,
    /// Whether it has run a query that needed no snapshot.
    pub has_queried: bool,
    /// Whether it is a batch that can be run again without its client's noticing.
    is_unseen: bool,
    /// Whether it is a batch that has lost a conflict, and is being run again.
    is_rerun: bool,
    /// The value of `now()`.
    pub began: i64,
    /// What a rollback restores.
    settings: Settings,
    savepoints: Vec<Savepoint>,
    data: Option<Data>,
}

/// What a transaction has once its snapshot is taken.
struct Data {
    workspace: Workspace,
    /// What migrations know of it.
    writer: Writer,
    pinned: Instant,
    /// How long its statements have taken since, without their sleeps and their waits for the client.
    worked: Duration,
    /// The version of the catalog of its first snapshot.
    first_version: u64,
    /// For the tables that it had written when it moved on, the catalog of the first such write.
    written_by: BTreeMap<TableId, Arc<Catalog>>,
    /// The tables that its queries have named, whose rows its client may copy.
    queried: BTreeSet<TableId>,
    /// What its copies have waited for.
    copied: Copied,
    /// The catalogs that it has written by and [moved on](moves) from, if the next had more constraints.
    laxer: Vec<Arc<Catalog>>,
    /// The version of the catalog that it has failed to [move on](moves) to.
    stuck_before: Option<u64>,
    /// The error of the constraint that kept it from that, if PostgreSQL would have given that to one of its statements.
    obstacle: Option<Error>,
    /// Or that of the conflict, if it was another's write of what it has read.
    conflict: Option<Error>,
    /// How far its worker had come when it first wrote rows.
    wrote_at: Position,
    /// What had changed before it first wrote rows. It is a latecomer to that.
    drift_as_reader: Option<Arc<Drift>>,
    /// What its commit gets, because it has gone by a query or a default that it should have moved past.
    left_behind: Option<Error>,
    /// What it gets if it writes, because it has read a view that had gone by then.
    missing_view: Option<Error>,
    /// What a write gets that could not commit, because it has read a table or a column by a name that had gone by then.
    missing_name: Option<Error>,
    /// Whether a move was cut short, after which it can only end.
    is_torn: bool,
    /// The workspace before any write.
    origin: weir_exec::Savepoint,
    /// Changes to the catalog, which take effect at the commit.
    draft: Option<Draft>,
    provisional: Provisional,
    /// The queries that views answered, which are missing from the workspace's reads.
    view_reads: ViewReads,
    /// How many write statements have run, even to no effect.
    writes: u64,
    /// A large `COPY`, after which the transaction can only end.
    load: Option<Box<Load>>,
    /// The tables that such a `COPY` was checked against, as they were later than the snapshot.
    seen_later: Vec<TableId>,
    /// Whether it began as a pipeline of reads, or without the log, and so on a snapshot that may lack acknowledged writes.
    may_be_stale: bool,
    /// While a write is about to be run again: what had been read before its first run.
    reads_before_rerun: Option<Vec<Read>>,
    /// How often it has [asked for precedence](Session::hold_back_rivals) in advance.
    advances: u64,
}

struct Savepoint {
    name: String,
    settings: Settings,
    read_only: bool,
    rows: Option<weir_exec::Savepoint>,
    draft: Option<Draft>,
    loaded: bool,
    missed_a_name: bool,
    _lease: Option<weir_types::Lease>,
}

/// To a transaction's client, a snapshot that is gone means the same as a conflict: run it again.
pub(super) fn expired(mut error: Error) -> Error {
    if error.code == SqlState::SNAPSHOT_TOO_OLD {
        error.code = SqlState::SERIALIZATION_FAILURE;
    }
    error
}

pub(super) fn depends_on_rows(error: &Error) -> bool {
    !is_transient(error) && error.code != SqlState::QUERY_CANCELED
}

impl Data {
    fn new(mut workspace: Workspace, writer: Writer) -> Data {
        workspace.transaction.allow_deferral();
        Data {
            origin: workspace.transaction.savepoint(),
            writer,
            first_version: workspace.step().state.catalog.version(),
            laxer: Vec::new(),
            written_by: BTreeMap::new(),
            queried: BTreeSet::new(),
            copied: Copied::default(),
            stuck_before: None,
            obstacle: None,
            conflict: None,
            wrote_at: Position::default(),
            drift_as_reader: None,
            left_behind: None,
            missing_view: None,
            missing_name: None,
            is_torn: false,
            workspace,
            pinned: Instant::now(),
            worked: Duration::ZERO,
            draft: None,
            provisional: Provisional::default(),
            view_reads: ViewReads::default(),
            writes: 0,
            load: None,
            seen_later: Vec::new(),
            may_be_stale: false,
            reads_before_rerun: None,
            advances: 0,
        }
    }

    fn catalog(&self) -> &Arc<Catalog> {
        self.draft.as_ref().map_or(&self.workspace.step().state.catalog, Draft::catalog)
    }

    /// How long rivals should expect it to take if it is run again.
    fn run(&self, retry: Retry) -> Duration {
        match retry {
            Retry::Ours | Retry::Urgent => self.pinned.elapsed().min(self.worked + MAX_IDLE),
            // Their wait for a client has a bound of its own.
            Retry::Clients => self.pinned.elapsed(),
        }
    }

    fn has_written(&self) -> bool {
        self.writes > 0 || self.draft.is_some() || self.load.is_some()
    }

    /// Adds to the workspace's reads what the views' answers rested on.
    async fn account_for_view_reads(&mut self, now: i64) -> Result<()> {
        self.view_reads.account(&self.workspace, now).await
    }
}

impl Session {
    /// Where the session stands.
    pub fn status(&self) -> TransactionStatus {
        match &self.transaction {
            None => TransactionStatus::Idle,
            Some(open) if open.failed => TransactionStatus::Failed,
            Some(_) => TransactionStatus::Open,
        }
    }

    /// Whether the client has said BEGIN, and not yet COMMIT or ROLLBACK.
    pub fn in_block(&self) -> bool {
        self.transaction.as_ref().is_some_and(|open| open.explicit)
    }

    /// Whether a batch has made reads, and nothing else so far.
    pub fn in_reads(&self) -> bool {
        self.batch.is_some()
    }

    /// Whether there is a transaction for [`commit_implicit`](Self::commit_implicit) to end.
    pub fn in_implicit_transaction(&self) -> bool {
        self.transaction.as_ref().is_some_and(|open| !open.explicit)
    }

    /// Whether a batch is open, of either kind.
    pub fn in_batch(&self) -> bool {
        self.in_reads() || self.in_implicit_transaction()
    }

    /// Commits the transaction that a batch has opened.
    pub async fn commit_implicit(&mut self) -> Result<()> {
        if !self.in_implicit_transaction() {
            return Ok(());
        }
        // The client may have taken its time since the last statement.
        self.start_clock();
        self.commit().await
    }

    /// Notes that the batch which is about to commit could be run again, and that no reply of it has been sent.
    pub fn note_unseen(&mut self) {
        self.transaction.iter_mut().for_each(|open| open.is_unseen = !open.explicit);
    }

    /// Starts a batch afresh after its `conflicts`-th conflict, once its rivals have had a turn.
    /// If its client `has_seen` any of its replies, it has the same time, draws and random numbers as before.
    pub async fn give_way(
        &mut self,
        conflicts: u32,
        recording: &Recording,
        has_seen: bool,
    ) -> Result<()> {
        self.roll_back();
        self.last_values.rewind(recording, has_seen);
        self.losses.check_hope()?;
        // Each run starts the clock anew, so a batch that does not get on is held to the deadline of its first.
        if conflicts == 1 {
            self.first_deadline = self.guard.deadline;
        } else if self.losses.is_overdue() || conflicts > MAX_PAUSES {
            self.guard.deadline = self.first_deadline;
            self.guard.check()?;
        }
        if !self.losses.has_asked() {
            tokio::time::sleep(self.worker.jitter(PAUSE * conflicts.min(MAX_PAUSES))).await;
        }
        let time = self.lost_time.take().filter(|_| has_seen);
        let open = self.open_implicit();
        open.began = time.unwrap_or(open.began);
        open.is_rerun = true;
        self.guard.interrupt.check()
    }

    /// The open transaction, after opening an implicit one if there is none.
    pub(super) fn open_implicit(&mut self) -> &mut Transaction {
        self.transaction.get_or_insert_with(|| {
            Box::new(Transaction {
                explicit: false,
                failed: false,
                premises_of_errors: BTreeSet::new(),
                read_only: self.settings.current.default_read_only(),
                has_queried: false,
                is_unseen: false,
                is_rerun: false,
                began: self.worker.now(),
                settings: self.settings.clone(),
                savepoints: Vec::new(),
                data: None,
            })
        })
    }

    pub(super) fn block(&mut self, what: &str) -> Result<&mut Transaction> {
        self.transaction
            .as_deref_mut()
            .filter(|open| open.explicit)
            .ok_or_else(|| outside_block(what))
    }

    pub(super) fn check_not_failed(&self, source: &Source) -> Result<()> {
        if self.status() == TransactionStatus::Failed && !source.parsed.ends_failed_transaction() {
            let message =
                "current transaction is aborted, commands ignored until end of transaction block";
            return Err(Error::new(SqlState::IN_FAILED_SQL_TRANSACTION, message));
        }
        Ok(())
    }

    pub(super) fn is_read_only(&self) -> bool {
        let default = || self.settings.current.default_read_only();
        self.transaction.as_ref().map_or_else(default, |open| open.read_only)
    }

    pub(super) fn check_writable(&self, verb: &str) -> Result<()> {
        if self.is_read_only() {
            let message = format!(
                "cannot execute {} in a read-only transaction",
                verb.trim_end_matches(" 0")
            );
            return Err(Error::new(SqlState::READ_ONLY_SQL_TRANSACTION, message));
        }
        Ok(())
    }

    /// The catalog of the transaction, once it has a snapshot.
    pub(super) fn pinned_catalog(&self) -> Option<&Arc<Catalog>> {
        Some(self.transaction.as_ref()?.data.as_ref()?.catalog())
    }

    /// The same without its own DDL.
    pub(super) fn snapshot_catalog(&self) -> Option<&Arc<Catalog>> {
        Some(&self.transaction.as_ref()?.data.as_ref()?.workspace.step().state.catalog)
    }

    fn data(&mut self) -> &mut Data {
        let open = self.transaction.as_mut().expect("a transaction is open");
        open.data.as_mut().expect("it has a snapshot")
    }

    /// Counts the time since `began` as work of the transaction, if there is one.
    pub(super) fn note_work(&mut self, began: Instant) {
        if let Some(data) = self.transaction.as_mut().and_then(|open| open.data.as_mut()) {
            data.worked += began.elapsed();
        }
    }

    pub(super) fn has_changed_catalog(&self) -> bool {
        let data = self.transaction.as_ref().and_then(|open| open.data.as_ref());
        data.is_some_and(|data| data.draft.is_some())
    }

    /// The executor's side of the transaction, once it has a snapshot.
    pub(super) fn executor(&self) -> Option<&weir_exec::Transaction> {
        Some(&self.transaction.as_ref()?.data.as_ref()?.workspace.transaction)
    }

    fn new_data(&mut self, workspace: Workspace) -> Data {
        // What an earlier transaction has waited for counts only if this is a rerun with its precedence.
        if !self.losses.has_asked() {
            self.losses.outlasted.clear();
            self.losses.outlasted_earlier.clear();
            self.missed.clear();
        }
        Data::new(workspace, self.worker.migrations().enroll(self.id))
    }

    pub(super) fn pin(&mut self, step: Arc<Step>) {
        self.floor = self.floor.max(step.position);
        let workspace = self.workspace(step, Purpose::Writing);
        let data = self.new_data(workspace);
        self.open_implicit().data = Some(data);
    }

    /// Opens an implicit transaction that began at `now`, and has made some reads already.
    pub(super) fn resume(&mut self, workspace: Workspace, view_reads: ViewReads, now: i64) {
        let data = Data { view_reads, may_be_stale: true, ..self.new_data(workspace) };
        let open = self.open_implicit();
        (open.data, open.began) = (Some(data), now);
    }

    /// Fails if the transaction has read rows that were out of date when it began. Its commit would find
    /// that out too, which is too late for a write that takes effect at once.
    pub(super) async fn confirm_freshness(&mut self) -> Result<()> {
        let data = self.transaction.as_ref().and_then(|open| open.data.as_ref());
        if !data.is_some_and(|data| data.may_be_stale) {
            return Ok(());
        }
        let (guard, now) = (self.guard.clone(), self.now());
        guard.run(self.data().account_for_view_reads(now)).await.map_err(expired)?;
        let validation = self.data().workspace.validation();
        match Box::pin(self.worker.submit(validation)).await {
            Ok(_) => Ok(()),
            Err(refusal) => Err(self.refused(refusal).await),
        }
    }

    /// Takes the transaction's snapshot, if it has none yet.
    pub(super) async fn ensure_snapshot(&mut self) -> Result<()> {
        self.promote_batch();
        if self.pinned_catalog().is_none() {
            let step = self.guard.run(self.worker.latest()).await?;
            self.pin(step);
        }
        if self.data().is_torn {
            return Err(concurrent_change());
        }
        if self.data().load.is_some() {
            return Err(Error::unsupported("a statement after a COPY too large for memory")
                .with_hint("Commit the COPY first."));
        }
        self.confirm_undone_load().await
    }

    /// Likewise for a read that locks nothing, which a raised staleness bound allows while the log is lost.
    pub(super) async fn ensure_snapshot_to_read(&mut self) -> Result<()> {
        self.promote_batch();
        if self.pinned_catalog().is_none() {
            let (worker, floor) = (self.worker.clone(), self.floor_for(Position::default()));
            let without_log = self.fresh_without_log();
            let find = async {
                let (position, may_be_stale) = tokio::select! {
                    biased;
                    latest = worker.stream().latest() => (latest?, false),
                    fresh = without_log => (fresh.max(floor), true),
                };
                Ok((worker.reach(position).await?, may_be_stale))
            };
            let (step, may_be_stale) = self.guard.run(find).await?;
            self.pin(step);
            self.data().may_be_stale = may_be_stale;
        }
        self.ensure_snapshot().await
    }

    /// Notes that the client is about to learn how `load` fits the latest rows.
    pub(super) fn will_check(&mut self, load: &Load) {
        self.data().seen_later = load.checked_against(&self.worker.stream().head().state.catalog);
    }

    /// A transaction that has rolled a load back may go on at its snapshot only if the load's outcome
    /// was true there too. Otherwise it could be refused a duplicate, and then not find the original.
    pub(super) async fn confirm_undone_load(&mut self) -> Result<()> {
        let data = self.transaction.as_ref().and_then(|open| open.data.as_ref());
        let Some(data) = data.filter(|data| data.load.is_none() && !data.seen_later.is_empty())
        else {
            return Ok(());
        };
        data.seen_later.iter().for_each(|&table| data.workspace.transaction.assume_read(table));
        let mut validation = data.workspace.validation();
        validation.reads = data.seen_later.iter().copied().map(Read::Table).collect();
        if let Err(refusal) = Box::pin(self.worker.submit(validation)).await {
            return Err(self.refused(refusal).await);
        }
        self.data().seen_later.clear();
        Ok(())
    }

    /// Whether an open transaction has changed rows or the schema.
    pub fn has_changed_anything(&self) -> bool {
        let data = self.transaction.as_ref().and_then(|open| open.data.as_ref());
        data.is_some_and(|data| data.workspace.transaction.has_writes() || data.draft.is_some())
    }

    /// All that the transaction has read, and where. Opens one if need be.
    pub(super) async fn observed(&mut self) -> Result<Observed> {
        self.ensure_snapshot().await?;
        let (guard, now) = (self.guard.clone(), self.now());
        let data = self.data();
        guard.run(data.account_for_view_reads(now)).await.map_err(expired)?;
        Ok(data.workspace.observed())
    }

    /// Binds a statement of a transaction that has a snapshot, and has migrations know what it uses. If one
    /// has just changed that, the transaction moves on to it, so that it need not fail at its commit.
    pub(super) async fn admit(
        &mut self,
        statement: &Prepared,
        is_first: bool,
    ) -> Result<Arc<Binding>> {
        let (guard, since) = (self.guard.clone(), Instant::now());
        loop {
            let binding = self.current_binding(statement).await?;
            let mut usage = self.with_grants(Usage::of(&binding));
            // A batch that has only read can be run again. But then it is waited for, or it could lose each time.
            let is_rerun = self.transaction.as_ref().is_some_and(|open| open.is_rerun);
            let may_write = self.in_block()
                || is_rerun
                || self.data().has_written()
                || !usage.written.is_empty();
            if !may_write || (self.is_read_only() && !self.data().has_written()) {
                return Ok(binding);
            }
            // Migrations know nothing yet of what it has read as a batch, or while it could not write.
            if !usage.written.is_empty() && self.data().writes == 0 {
                usage.premises.extend(self.data().view_reads.premises());
                usage = self.with_earlier(usage);
            }
            // A gate must know whether the statement would strand it.
            self.drift();
            let is_admitted = guard.wait(since, self.data().writer.admit(&usage).map(Ok)).await?;
            if is_admitted {
                self.hold(&usage);
            }
            let has_moved = match self.is_behind() {
                true if is_first => Box::pin(self.move_to_latest()).await?,
                true => {
                    let columns = (!statement.are_columns_open()).then(|| statement.columns());
                    Box::pin(self.keep_up(&statement.source, &binding, columns)).await?
                }
                false => false,
            };
            if is_admitted && !has_moved {
                if self.is_behind() {
                    Box::pin(self.check_views_remain(&binding)).await?;
                    self.note_staying(&binding);
                }
                return Ok(binding);
            }
        }
    }

    /// Notes which queries and defaults of a statement that has just been admitted are still current.
    fn hold(&mut self, usage: &Usage) {
        let drift = self.drift();
        self.data().writer.hold(usage, drift.as_deref());
    }

    /// Binds a `COPY` whose rows have come. It was admitted when it began, but not for its defaults if it could still
    /// be bound again.
    async fn admit_rows(
        &mut self,
        statement: &Prepared,
        input: &Input,
        begun: &Copying,
    ) -> Result<Arc<Binding>> {
        let (guard, since) = (self.guard.clone(), Instant::now());
        loop {
            let binding = self.binding_of_write(statement, input).await?;
            let mut usage = Usage::of(&binding);
            usage.premises.retain(|premise| matches!(premise, Premise::Default(..)));
            let is_old = |drift: Arc<Drift>| usage.premises.iter().any(|it| drift.supersedes(it));
            // A gate lets it by if its migration is waiting for the `COPY` already.
            let writer = begun.writer().unwrap_or(&self.data().writer);
            if guard.wait(since, writer.admit(&usage).map(Ok)).await? {
                self.data().writer.note(&usage);
                self.hold(&usage);
                if !(self.drift().is_some_and(is_old) && Box::pin(self.move_to_latest()).await?) {
                    return Ok(binding);
                }
            }
        }
    }

    /// Likewise for a write. One that copies a column comes after the writers that it would leave behind.
    async fn admit_write(&mut self, statement: &Prepared) -> Result<Arc<Binding>> {
        let binding = self.admit(statement, false).await?;
        let (worker, guard) = (self.worker.clone(), self.guard.clone());
        let Data { workspace, draft, queried, copied, .. } = self.data();
        // Without DDL, a scan and then a write is an everyday transaction.
        let scanned = queried.iter().copied().filter(|&it| workspace.transaction.has_scanned(it));
        let copy = match draft {
            Some(_) => worker.migrations().copy_by(
                &binding,
                Some((&workspace.step().state.catalog, &Vec::from_iter(scanned))),
            ),
            None => worker.migrations().copy_by(&binding, None),
        };
        let Some(copy) = copy.and_then(|it| it.after(copied)) else { return Ok(binding) };
        // Those that its precedence holds back could not end, and came after it had waited for all the others.
        // But if that wait was an earlier block's, they may be older than this transaction, and must be refused.
        let (losses, tables) = (&self.losses, copy.tables());
        if losses.has_asked_after_loss()
            && tables.is_subset(&(&losses.outlasted | &losses.outlasted_earlier))
        {
            if !tables.is_subset(&losses.outlasted) {
                self.missed.extend(copy.premises());
            }
            return Ok(binding);
        }
        let writer = Some(&self.data().writer);
        let outlast = worker.migrations().outlast_older_writers(&copy, writer, &guard);
        let mut outcome = Box::pin(outlast).await?;
        self.data().copied.add(&copy);
        self.missed.append(&mut outcome.missed);
        self.losses.outlasted.append(&mut outcome.tables);
        if !outcome.has_waited {
            return Ok(binding);
        }
        // Their rows are not in its snapshot.
        let step = guard.run(worker.latest()).await?;
        Box::pin(guard.run(self.move_on(step))).await?;
        self.admit(statement, false).await
    }

    /// `usage`, with the grants that the session's role needs for it, and with the snapshot that says which it has.
    fn with_grants(&self, mut usage: Usage) -> Usage {
        let named = Vec::from_iter(usage.premises.iter().filter_map(|premise| premise.named()));
        usage.premises.extend(named.into_iter().map(|object| Premise::Grants(self.role, object)));
        let data = self.transaction.as_ref().and_then(|open| open.data.as_ref());
        usage.snapshot = data.map(|it| (self.role, it.workspace.step().state.catalog.clone()));
        usage
    }

    /// Has migrations know of `usage`, and of all that the transaction's writes have turned out to use.
    pub(super) fn note_usage(&mut self, usage: Usage) {
        let usage = self.with_earlier(usage);
        self.data().writer.note(&usage);
    }

    /// `usage`, with that of the transaction's statements so far.
    fn with_earlier(&self, mut usage: Usage) -> Usage {
        let open = self.transaction.as_ref().expect("a transaction is open");
        let data = open.data.as_ref().expect("it has a snapshot");
        usage.premises.extend(data.workspace.transaction.premises());
        usage.premises.extend(&open.premises_of_errors);
        usage.written.extend(data.workspace.transaction.tables_written());
        self.with_grants(usage)
    }

    /// The transaction's place among the writers, once it has a snapshot.
    pub(super) fn writer(&self) -> Option<&Writer> {
        Some(&self.transaction.as_ref()?.data.as_ref()?.writer)
    }

    pub(super) fn keep_load(&mut self, load: Load) {
        self.data().load = Some(Box::new(load));
    }

    pub(super) async fn query_in_transaction(
        &mut self,
        statement: &Prepared,
        params: &[Value],
    ) -> Result<Rows> {
        let is_first = self.pinned_catalog().is_none();
        match statement.is_locking() {
            true => self.ensure_snapshot().await?,
            false => self.ensure_snapshot_to_read().await?,
        }
        let binding = self.admit(statement, is_first).await?;
        self.check_only_reads(&binding)?;
        let binding = binding.form(false).clone();
        let context = Context::new(params, self.now());
        let data = self.data();
        data.queried.extend(moves::tables_of(&binding));
        let snapshot = data.workspace.step().position;
        if !data.has_written()
            && !data.view_reads.is_full()
            && let Some(read) = &binding.view_read
            && !read.goes_by_log()
            && let Some((answer, room)) = self.read_view(read, params, snapshot).await?
            && (answer.since <= snapshot || (is_first && self.move_snapshot(answer.since).await?))
        {
            self.data().view_reads.push(&binding, params);
            return answer.rows.map(|rows| Rows::cached(rows, room));
        }
        self.worker.metrics().one_off_reads.inc();
        self.data().workspace.query(&binding, &context).await.map(Rows::streamed)
    }

    /// Moves a snapshot at which nothing has been read on to `position`, if the catalog allows.
    async fn move_snapshot(&mut self, position: Position) -> Result<bool> {
        let Some(step) = self.worker.step_at(position).await? else { return Ok(false) };
        let same_catalog = Arc::ptr_eq(&step.state.catalog, self.data().catalog());
        if same_catalog {
            let open = self.transaction.as_mut().expect("a transaction is open");
            let Data { writer, may_be_stale, .. } = open.data.take().expect("it has a snapshot");
            self.pin(step);
            let data = self.data();
            (data.writer, data.may_be_stale) = (writer, may_be_stale);
        }
        Ok(same_catalog)
    }

    pub(super) async fn write_in_transaction(
        &mut self,
        statement: &Prepared,
        input: &Input,
    ) -> Result<Outcome> {
        self.ensure_snapshot().await?;
        let binding = match input {
            Input::Params(_) => self.admit_write(statement).await?,
            Input::Rows(begun, _) => Box::pin(self.admit_rows(statement, input, begun)).await?,
        };
        let (guard, now) = (self.guard.clone(), self.now());
        let _at_work = self.losses.at_work();
        let (mut turn, began) = (self.grant.turn_to_write(), Instant::now());
        let (last_values, saved) = (self.last_values.clone(), self.last_values.save());
        let data = self.data();
        guard.run(data.account_for_view_reads(now)).await.map_err(expired)?;
        if data.writes == 0 {
            data.wrote_at = data.workspace.worker().stream().head().position;
        }
        data.writes += 1;
        let mut start = self.start_of_migrating_write();
        let data = self.data();
        // A rival that was on its way may defeat the second run too. The first one's reads must not stop a third.
        if let (Some(reads), Some((_, earlier))) = (data.reads_before_rerun.take(), &mut start) {
            earlier.reads = reads;
        }
        let write = async {
            loop {
                last_values.restore(&saved);
                match data.workspace.write(&binding, input, now).await {
                    Err(error) => Box::pin(turn.wait_after(error)).await?,
                    done => return done,
                }
            }
        };
        let result = guard.run(write).await;
        self.note_usage(Usage::of(&binding));
        if result.is_ok() {
            self.hold_back_rivals(began).await;
        }
        if let Some(start) = start.filter(|_| result.is_ok())
            && Box::pin(self.undo_if_lost(start, began)).await?
        {
            drop((result, turn));
            last_values.restore(&saved);
            return Box::pin(self.write_in_transaction(statement, input)).await;
        }
        self.note_work(began);
        self.confirm(result).await
    }

    /// The tools that send migrations do not try again. So a block that has changed the schema and has read much
    /// takes precedence before it has lost. Its latest statement `began` then.
    async fn hold_back_rivals(&mut self, began: Instant) {
        let (role, is_block, data) = (self.role, self.in_block(), self.data());
        let is_migration = is_block && data.draft.is_some() && data.advances < MAX_CHECKED_WRITES;
        // Any role may set its own password.
        if !is_migration || !data.catalog().roles().get(role).is_some_and(|it| it.superuser) {
            return;
        }
        let (reads, worked) = (data.workspace.validation(), data.worked + began.elapsed());
        if are_wide(&reads.reads) {
            data.advances += 1;
            Box::pin(self.losses.ask_in_advance(reads, worked, self.worker.stream())).await;
        }
    }

    /// If the transaction is a block that has changed the schema, and could move on to a later snapshot: its writes
    /// so far, and what confirms its reads.
    fn start_of_migrating_write(&self) -> Option<(weir_exec::Savepoint, Submission)> {
        let open = self.transaction.as_ref()?;
        let Data { workspace, draft, provisional, writes, seen_later, .. } = open.data.as_ref()?;
        let can_move = open.explicit
            && draft.as_ref().is_some_and(|draft| provisional.are_all_kept(draft))
            && *writes <= MAX_CHECKED_WRITES
            && open.savepoints.is_empty()
            && seen_later.is_empty()
            && !workspace.transaction.has_deferred()
            && !workspace.transaction.has_open_query();
        can_move.then(|| (workspace.transaction.savepoint(), workspace.validation()))
    }

    /// If such a block's write has read much, and that has changed already, the block takes the precedence of one
    /// that has lost. The write, of which the client knows nothing yet, is undone, and the block
    /// moves on to a snapshot where it can be run again. Says whether it has.
    async fn undo_if_lost(
        &mut self,
        (savepoint, earlier_reads): (weir_exec::Savepoint, Submission),
        began: Instant,
    ) -> Result<bool> {
        let (worker, guard, role) = (self.worker.clone(), self.guard.clone(), self.role);
        let data = self.data();
        let (validation, worked) = (data.workspace.validation(), data.worked + began.elapsed());
        if !are_wide(&validation.reads)
            || data.workspace.only_reads_some(role)
            || !matches!(worker.submit(validation).await, Err(Refusal::Conflict { .. }))
        {
            return Ok(false);
        }
        let validation = data.workspace.validation();
        // The rest of the block, and its commit, may well take as long again.
        (self.losses.only_reads_some, self.losses.worked) = (false, 2 * worked);
        self.losses.hurry();
        let run = (2 * worked + MAX_IDLE, Retry::Clients);
        let _ = worker.contend(validation, run, &mut self.losses, &guard).await;
        let step = guard.run(worker.latest()).await?;
        let (now, Data { workspace, draft, provisional, is_torn, .. }) = (self.now(), self.data());
        let draft = draft.as_ref().expect("it has changed the schema");
        // The verdict is from after `step`, which is committed.
        if !draft.has_same_origin_at(&step)
            || workspace.transaction.has_open_query()
            || worker.submit(earlier_reads.clone()).await.is_err()
        {
            return Ok(false);
        }
        workspace.transaction.roll_back(&savepoint);
        *is_torn = true;
        workspace.move_to(step.clone(), draft.catalog().clone(), Vec::new()).await?;
        guard.run(provisional.repeat(draft, &workspace.transaction, now)).await?;
        *is_torn = false;
        self.data().reads_before_rerun = Some(earlier_reads.reads);
        self.floor = self.floor.max(step.position);
        Ok(true)
    }

    pub(super) async fn set_constraints(&mut self, names: &[String], deferred: bool) -> Result<()> {
        if self.transaction.is_none() {
            self.warn_outside_block("SET CONSTRAINTS");
            return Ok(());
        }
        self.ensure_snapshot().await?;
        self.data().workspace.transaction.set_constraints(names, deferred)?;
        self.check_references(Due::Now).await
    }

    /// Checks the deferred foreign keys that are `due`.
    async fn check_references(&mut self, due: Due) -> Result<()> {
        let (guard, began) = (self.guard.clone(), Instant::now());
        let result = guard.run(self.data().workspace.transaction.check_references(due)).await;
        self.note_work(began);
        self.confirm(result).await
    }

    /// `result`, unless it is an error that a newer snapshot might not have given.
    async fn confirm<T>(&mut self, result: Result<T>) -> Result<T> {
        match result {
            // A constraint may have been broken only by rows that are gone by now.
            Err(error) if depends_on_rows(&error) => {
                let data = self.data();
                let (validation, run) = (data.workspace.validation(), data.run(Retry::Ours));
                let role = self.role;
                self.losses.only_reads_some = self.data().workspace.only_reads_some(role);
                // A batch is run again until this holds, which on a busy table takes precedence.
                let refusal = match self.in_block() {
                    true => self.worker.submit(validation).await,
                    false => {
                        let (losses, guard) = (&mut self.losses, &self.guard);
                        self.worker.contend(validation, (run, Retry::Ours), losses, guard).await
                    }
                }
                .err();
                let conflict = self.refused(refusal.ok_or_else(|| error.clone())?).await;
                let (is_block, workspace) = (self.in_block(), &self.data().workspace);
                if is_block {
                    workspace.check_tables_remain(&workspace.step().state.catalog)?;
                }
                if workspace.outlive_stored_tables().await {
                    return Box::pin(self.confirm(Err(error))).await;
                }
                Err(conflict)
            }
            result => result.map_err(expired),
        }
    }

    /// Adds a DDL statement to the transaction.
    pub(super) async fn stage(&mut self, request: Request) -> Result<()> {
        self.ensure_snapshot().await?;
        // By an older schema it might only meet the changes that have been made since, and fail at the commit.
        if self.drift().is_some_and(|it| it.is_visible())
            && !self.data().workspace.has_read_schema()
        {
            Box::pin(self.move_to_latest()).await?;
        }
        let (guard, now, began) = (self.guard.clone(), self.now(), Instant::now());
        let (migrations, _at_work) = (self.worker.migrations().clone(), self.losses.at_work());
        let data = self.data();
        guard.run(data.account_for_view_reads(now)).await.map_err(expired)?;
        let draft = data.draft.get_or_insert_with(|| Draft::new(data.workspace.step()));
        let staging = migrations.stage(
            request,
            (draft, &mut data.workspace.transaction),
            &mut data.provisional,
            now,
            &guard,
        );
        let staged = guard.run(staging).await;
        let notices = self.confirm(staged).await?;
        // Any role may set its own password, and must not be able to hold up every change, its own removal too.
        let role = self.role;
        let is_superuser = self.data().catalog().roles().get(role).is_some_and(|it| it.superuser);
        let edited = self.data().draft.as_ref().filter(|_| is_superuser).map(Draft::edited);
        self.note_usage(Usage { edited, ..Usage::default() });
        self.notices.extend(notices);
        self.hold_back_rivals(began).await;
        Ok(())
    }

    /// About what it costs to pack the transaction's writes, or to undo and free them.
    pub(super) fn fuel_to_end(&self) -> u64 {
        // That is about two units for each byte that they take.
        2 * self.executor().map_or(0, weir_exec::Transaction::bytes_copied_on_write) as u64
    }

    pub(super) async fn commit(&mut self) -> Result<()> {
        self.try_commit().await.inspect_err(|_| {
            self.has_lost_block = self.in_block();
            self.roll_back();
        })
    }

    async fn try_commit(&mut self) -> Result<()> {
        let _at_work = self.losses.at_work();
        super::pace(self.fuel_to_end()).await;
        if self.executor().is_some() && self.data().is_torn {
            return Err(concurrent_change());
        }
        if self
            .transaction
            .as_ref()
            .and_then(|open| open.data.as_ref())
            .is_some_and(Data::has_written)
        {
            self.confirm_role().await?;
        }
        if self.executor().is_some_and(weir_exec::Transaction::has_deferred) {
            Box::pin(self.check_references(Due::AtCommit)).await?;
        }
        let data = self.transaction.as_mut().and_then(|open| {
            let data = open.data.take()?;
            data.workspace.transaction.rely_on(open.premises_of_errors.iter().copied());
            Some(data)
        });
        if let Some(Data { provisional, draft, workspace, .. }) = &data {
            provisional.account(draft.as_ref(), &workspace.transaction)?;
        }
        if let Some(data) = data.filter(Data::has_written) {
            let position = self.commit_data(data).await?;
            self.floor = self.floor.max(position);
        }
        self.transaction = None;
        self.losses.end_advance(self.worker.stream());
        self.note_present();
        self.settings.end_transaction();
        self.horizon = None;
        Ok(())
    }

    async fn commit_data(&mut self, mut data: Data) -> Result<Position> {
        data.missing_view.take().map_or(Ok(()), Err)?;
        let has_rows = data.workspace.transaction.has_writes() || data.load.is_some();
        data.left_behind.take().filter(|_| has_rows).map_or(Ok(()), Err)?;
        let guard = self.guard.clone();
        let retry = if self.in_block() { Retry::Clients } else { Retry::Ours };
        // It relies on its role's grants, unless it is a lone load, which cannot be told to try again.
        let is_superuser = data.catalog().roles().get(self.role).is_some_and(|role| role.superuser);
        if !is_superuser && (data.load.is_none() || self.in_block()) {
            let transaction = &data.workspace.transaction;
            let premises = transaction.premises().into_iter();
            let premises = premises.chain(data.load.iter().flat_map(|load| load.premises()));
            let named = Vec::from_iter(premises.filter_map(Premise::named));
            transaction.rely_on(named.into_iter().map(|object| Premise::Grants(self.role, object)));
        }
        let position = if let Some(load) = data.load {
            let known = data.workspace.step().state.catalog.clone();
            load.commit(guard, data.workspace.observed(), (data.writer, known)).await?
        } else {
            let run = data.run(retry);
            self.losses.only_reads_some = data.workspace.only_reads_some(self.role);
            self.losses.worked = data.worked;
            let mut transaction = Committing::new(data.workspace, self.now(), retry);
            // A latecomer commits by what has been superseded, unless it can simply be run again.
            let is_unseen = self.transaction.as_ref().is_some_and(|open| open.is_unseen);
            transaction.held = (!is_unseen).then(|| data.writer.held());
            (transaction.member, transaction.wrote_at) = (data.writer.member, data.wrote_at);
            (transaction.writer, transaction.laxer) = (Some(data.writer), data.laxer);
            (transaction.first_version, transaction.written_by) =
                (data.first_version, data.written_by);
            transaction.missed.clone_from(&self.missed);
            let committed = match data.draft {
                Some(draft) => {
                    // Boxed, or every statement's future would have room for a migration's.
                    let migrations = self.worker.migrations();
                    Box::pin(migrations.commit(draft, transaction, (run, &mut self.losses), guard))
                        .await
                }
                None => transaction.commit(run, &mut self.losses, &guard).await,
            };
            committed.map_err(expired)?
        };
        self.missed.clear();
        self.worker.metrics().writes.inc_by(data.writes);
        Ok(position)
    }

    async fn refused(&mut self, refusal: Refusal) -> Error {
        if let Refusal::Conflict { at } = refusal {
            // A client that tried again at once could get a snapshot from before its rival.
            self.worker.catch_up(at).await;
        }
        expired(refusal.into())
    }

    pub(super) fn roll_back(&mut self) {
        self.end_reads();
        self.losses.end_advance(self.worker.stream());
        if let Some(open) = self.transaction.take() {
            if open.explicit {
                self.losses.outlasted_earlier.append(&mut self.losses.outlasted);
            }
            self.note_present();
            self.lost_time = Some(open.began);
            self.settings = open.settings;
            self.horizon = None;
        }
    }

    pub(super) fn savepoint(&mut self, name: &str) -> Result<()> {
        let settings = self.settings.clone();
        // The first few are free, so that they cannot fail while others have all the memory.
        let is_free = self.block("SAVEPOINT")?.depth() < 8;
        let _lease = (!is_free).then(|| self.budget().charge(SAVEPOINT_BYTES)).transpose()?;
        let open = self.block("SAVEPOINT")?;
        if open.savepoints.len() >= MAX_SAVEPOINTS {
            let message = format!("a transaction can have at most {MAX_SAVEPOINTS} savepoints");
            return Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
        open.savepoints.push(Savepoint {
            name: name.to_owned(),
            _lease,
            settings,
            read_only: open.read_only,
            rows: open.data.as_ref().map(|data| data.workspace.transaction.savepoint()),
            draft: open.data.as_ref().and_then(|data| data.draft.clone()),
            loaded: open.data.as_ref().is_some_and(|data| data.load.is_some()),
            missed_a_name: open.data.as_ref().is_some_and(|data| data.missing_name.is_some()),
        });
        Ok(())
    }

    pub(super) fn release(&mut self, name: &str) -> Result<()> {
        let open = self.block("RELEASE SAVEPOINT")?;
        let depth = open.find_savepoint(name)?;
        // Unlike a setting, `READ ONLY` ends with the savepoint that it was set in.
        open.read_only = open.savepoints[depth].read_only;
        open.savepoints.truncate(depth);
        self.portals.release_to(depth);
        Ok(())
    }

    /// What was read after the savepoint stays read: the client has seen it.
    pub(super) fn roll_back_to(&mut self, name: &str) -> Result<()> {
        let open = self.block("ROLLBACK TO SAVEPOINT")?;
        let index = open.find_savepoint(name)?;
        open.savepoints.truncate(index + 1);
        let savepoint = &open.savepoints[index];
        if let Some(data) = &mut open.data {
            let catalog = data.catalog().clone();
            data.draft = savepoint.draft.as_ref().map(Draft::without_spare_ids);
            // DDL that is undone leaves no edits to show what it relied on.
            if !Arc::ptr_eq(&catalog, data.catalog()) {
                data.workspace.transaction.rely_on([Premise::Everything]);
                // A column that it adds again has the same number, and other older writers.
                data.copied = Copied::default();
            }
            data.load.take_if(|_| !savepoint.loaded);
            // The error that a read was spared would have been rolled back too.
            data.missing_name.take_if(|_| !savepoint.missed_a_name);
            data.workspace.transaction.roll_back(savepoint.rows.as_ref().unwrap_or(&data.origin));
        }
        (open.failed, open.read_only) = (false, savepoint.read_only);
        self.settings = savepoint.settings.clone();
        self.portals.close_from(index + 1);
        Ok(())
    }
}

impl Transaction {
    /// Notes that a statement has failed. After a `ROLLBACK TO` the transaction may yet commit, and
    /// the error has then told the client something about the schema.
    pub(super) fn fail(&mut self, error: &Error) {
        if !self.failed && depends_on_rows(error) {
            let is_violation = error.code.as_str().starts_with("23");
            let premise = if is_violation { Premise::Constraints } else { Premise::Everything };
            self.premises_of_errors.insert(premise);
        }
        if let Some(data) = &self.data {
            let premises = self.premises_of_errors.clone();
            match self.savepoints.is_empty() {
                true => data.writer.withdraw(),
                false => data.writer.note(&Usage { premises, ..Usage::default() }),
            }
        }
        self.failed = true;
    }

    /// As in PostgreSQL, one that has begun its work as read-only stays so. Migrations do not know what it has used.
    pub(super) fn set_read_only(&mut self, read_only: bool) -> Result<()> {
        let refuse = |message| Err(Error::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        if self.read_only && !read_only {
            if !self.savepoints.is_empty() {
                return refuse(
                    "cannot set transaction read-write mode inside a read-only transaction",
                );
            } else if self.data.is_some() || self.has_queried {
                return refuse("transaction read-write mode must be set before any query");
            }
        }
        self.read_only = read_only;
        Ok(())
    }

    /// How many savepoints there are.
    pub(super) fn depth(&self) -> usize {
        self.savepoints.len()
    }

    fn find_savepoint(&self, name: &str) -> Result<usize> {
        self.savepoints.iter().rposition(|savepoint| savepoint.name == name).ok_or_else(|| {
            let message = format!("savepoint \"{name}\" does not exist");
            Error::new(SqlState::INVALID_SAVEPOINT_SPECIFICATION, message)
        })
    }
}
