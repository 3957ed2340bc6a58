//! Runs bound statements on the store as of one step of the log, and keeps what they add up to.

mod store_at;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use futures::FutureExt;
use parking_lot::Mutex;
use weir_cluster::CommitRequest;
use weir_exec::{LockedRows, RowStream, Snapshot, Transaction, Written};
use weir_expr::Context;
use weir_log::{Refusal, Step};
use weir_plan::{Catalog, ObjectId, Read, Redo, Relations};
use weir_sql::{ChainKind, Statement};
use weir_types::fuel::{self, Meter};
use weir_types::{Error, IndexId, Lease, Position, Result, SqlState, panics};

use self::store_at::{StoreAt, shown_for};
use crate::Gateway;
use crate::grant::MemoryGrant;
use crate::input::Input;
use crate::locks::{LockMark, Locker};
use crate::outcome::{LockedSource, Outcome, Rows, Tag};
use crate::pins::Pin;
use crate::prefetch::Prefetcher;
use crate::statement::Binding;
use crate::whereabouts::has_successions;
use crate::writes::{Job, verb};

/// What a workspace is for, which decides how soon a busy shard gets to it.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// A query.
    Reading,
    /// A transaction that may write.
    Writing,
}

/// A transaction of the executor's, and the step that it reads.
pub struct Workspace {
    /// What has been read and written.
    pub transaction: Transaction,
    snapshot: Arc<StoreAt>,
    /// What its statements have used.
    relations: Mutex<Relations>,
    /// Whose locks its commit requests come with.
    pub locker: Option<Locker>,
    locked: Locked,
    /// Where a write to its reads was found, which keeps it at its snapshot.
    pub(crate) overwritten: OnceLock<Position>,
    /// Whether a statement has asked about the schema. The leader must not redo an update by that old answer.
    has_read_catalog: AtomicBool,
}

/// What a transaction at `READ COMMITTED` relies on in place of its reads.
struct Locked {
    /// The rows and keys that it has locked, by statement, with where it read them.
    reads: Vec<(LockMark, (Position, Vec<Read>))>,
    /// The snapshots of the statements that could not lock all their keys.
    unlocked: BTreeMap<Position, Pin>,
    /// The primary indexes of the tables in which its constraints have looked.
    indexes: BTreeSet<IndexId>,
    lease: Lease,
}

impl Workspace {
    /// A workspace whose rows are charged to `grant`.
    pub fn within(grant: MemoryGrant, worker: &Gateway, step: Arc<Step>, purpose: Purpose) -> Self {
        let (catalog, budget) = (step.state.catalog.clone(), grant.budget().clone());
        let snapshot = StoreAt::new(worker, step, purpose, grant);
        let locked = Locked {
            reads: Vec::new(),
            unlocked: BTreeMap::new(),
            indexes: BTreeSet::new(),
            lease: budget.lease(),
        };
        let transaction = Transaction::new(snapshot.clone(), catalog, budget);
        let (relations, overwritten, has_read_catalog) = Default::default();
        Workspace {
            transaction,
            snapshot,
            relations,
            locker: None,
            locked,
            overwritten,
            has_read_catalog,
        }
    }

    /// Moves on to `catalog`, and to a later `step`, up to which nothing that was read has changed but
    /// the rows of `redos`. After an error the transaction must not commit.
    pub async fn move_to(
        &mut self,
        step: Arc<Step>,
        catalog: Arc<Catalog>,
        redos: Vec<Redo>,
    ) -> Result<()> {
        self.transaction.make_room_in(&catalog)?;
        let at = step.position;
        let (StoreAt { worker, purpose, grant, .. }, stored) =
            (&*self.snapshot, step.state.catalog.clone());
        let shown = self.shown();
        self.overwritten.take();
        self.snapshot = StoreAt::new(worker, step, *purpose, grant.clone());
        self.snapshot.has_shown_schema.store(shown.is_some(), Ordering::Relaxed);
        let has_locks = self.locker.as_ref().is_some_and(Locker::is_in_transaction);
        self.snapshot.follows_a_grant.store(has_locks, Ordering::Relaxed);
        if let Some(shown) = shown {
            self.snapshot.stand_in.get_or_init(|| (catalog.clone(), shown));
        }
        self.transaction.move_to(self.snapshot.clone(), stored, catalog);
        match self.transaction.redo(redos).await? {
            true => Ok(()),
            false => Err(Refusal::Conflict { at }.into()),
        }
    }

    /// The catalog that the system tables have shown it. As in PostgreSQL, they go on showing that after a refresh.
    pub(crate) fn shown(&self) -> Option<Arc<Catalog>> {
        let catalog = self.transaction.catalog();
        match self.snapshot.stand_in.get() {
            Some((moved, shown)) => Some(shown_for(catalog, moved, shown)),
            None => self.snapshot.has_shown_schema.load(Ordering::Relaxed).then(|| catalog.clone()),
        }
    }

    /// Has a new workspace's scans see only some `shards`, and keeps its snapshot however long they take.
    pub fn keep_for_backup(&self, shards: Vec<weir_types::ShardId>) {
        self.snapshot.share.set(shards).expect("it is new");
        self.snapshot.pin.keep_for_backup();
    }

    /// Has the system tables show the catalog of its next snapshot, whatever they have shown so far.
    pub fn show_latest_schema(&self) {
        self.snapshot.has_shown_schema.store(false, Ordering::Relaxed);
    }

    /// Has its commit check that `of_locks` have not changed since its present snapshot. What its constraints have
    /// `looked_up` is kept by those locks from everything but a bulk load.
    pub fn rely_on_locks(&mut self, of_locks: Vec<Read>, looked_up: &[Read]) -> Result<()> {
        let Step { position, state, .. } = &*self.snapshot.step;
        let key_bytes = |read: &Read| match read {
            Read::Key(_, key) | Read::Presence(_, key) => key.heap_size(),
            _ => 0,
        };
        let bytes = of_locks.iter().map(|read| 2 * size_of::<Read>() + key_bytes(read)).sum();
        self.locked.lease.grow(bytes)?;
        if self.locker.as_ref().is_some_and(Locker::take_unlocked_keys) {
            self.locked.unlocked.insert(*position, self.snapshot.worker.pins().pin(*position));
        }
        let mark = self.locker.as_ref().map(Locker::mark).unwrap_or_default();
        self.locked.reads.extend((!of_locks.is_empty()).then_some((mark, (*position, of_locks))));
        let tables =
            looked_up.iter().filter_map(|it| state.catalog.table(it.table(&state.catalog)?));
        self.locked.indexes.extend(tables.map(|table| table.primary));
        Ok(())
    }

    /// [Rereads](crate::reread) the keys that went without locks. If they are as they were, the leader need check them only from now on.
    pub(crate) async fn reread_unlocked_keys(&mut self) {
        let (worker, Locked { reads, unlocked, .. }) = (&self.snapshot.worker, &mut self.locked);
        for (_, (position, reads)) in reads.iter_mut().filter(|it| unlocked.contains_key(&it.1.0)) {
            *position = Box::pin(worker.reread_keys(reads, *position)).await;
        }
    }

    /// Stops relying on the locks that were taken since `mark`, whose statements have been undone.
    pub fn forget_locks_since(&mut self, mark: LockMark) {
        self.locked.reads.retain(|(taken, _)| *taken <= mark);
    }

    /// Notes that it has used `relations`.
    pub fn uses(&self, relations: &Relations) {
        self.relations.lock().extend(relations.iter());
    }

    /// Stops relying on the locks that it has `released`, whose statements have been undone.
    pub fn stop_using(&mut self, released: &Relations) {
        let used = std::mem::take(self.relations.get_mut());
        let (left, catalog) = (used.without(released), &self.snapshot.step.state.catalog);
        self.locked.indexes.retain(|&index| {
            let table = catalog.index(index).map(|index| ObjectId::Table(index.table));
            table.is_none_or(|table| left.names(table) || !used.names(table))
        });
        *self.relations.get_mut() = left;
    }

    /// Notes that it runs `binding`, unless that uses a followed table which is unreadable at its snapshot.
    fn admit(&self, binding: &Binding) -> Result<()> {
        self.uses(&binding.relations);
        self.has_read_catalog.fetch_or(binding.reads_catalog, Ordering::Relaxed);
        binding.followed.as_ref().map_or(Ok(()), |tables| tables.check_snapshot(self.step()))
    }

    /// The relations that it has used, but for those that it has made itself.
    pub fn relations(&self) -> Relations {
        let (catalog, own) = (&self.step().state.catalog, self.transaction.catalog());
        // The copy of a table whose rewrite it has rolled back goes soon after, by nobody else's doing.
        let is_given_up = |id: ObjectId| {
            matches!(id, ObjectId::Table(table) if catalog.table(table).is_some_and(|it| it.is_shadow))
                && own.object(id).is_none()
        };
        let existing = self.relations.lock().existing_in(catalog);
        match Arc::ptr_eq(catalog, own) {
            true => existing,
            false => existing.iter().filter(|&(id, _)| !is_given_up(id)).collect(),
        }
    }

    /// The worker that it runs on.
    pub fn worker(&self) -> &Gateway {
        &self.snapshot.worker
    }

    /// The step of its snapshot.
    pub fn step(&self) -> &Arc<Step> {
        &self.snapshot.step
    }

    /// Computes a query, in its turn if memory is short.
    pub async fn query(&self, binding: &Binding, context: &Context<'_>) -> Result<RowStream> {
        let (Statement::Query { query, shared, .. } | Statement::CopyOut { query, shared, .. }) =
            &binding.statement
        else {
            unreachable!("{:?} is not a query", binding.statement)
        };
        self.admit(binding)?;
        let program = binding.view_read.as_ref().map(|read| &read.program);
        let planned = match shared.is_empty() {
            true if program.is_some() => self.transaction.plan(query, program, context).await?,
            true => self.transaction.plan_cached(query, binding.plans.as_deref(), context).await?,
            false => Box::pin(self.transaction.plan_after(shared, query, context)).await?,
        };
        self.transaction.note_open(&planned);
        let rows = self.snapshot.grant.stream(move || planned.clone().run());
        Ok(match &binding.view_read {
            Some(read) => read.observe(context.params, rows),
            None => rows,
        })
    }

    /// Runs a write statement. If it fails, it has changed nothing.
    pub async fn write(&mut self, binding: &Binding, input: &Input, now: i64) -> Result<Outcome> {
        // Its task may be running the writes of other sessions too, which a panic must spare.
        let write = std::pin::pin!(self.try_write(binding, input, now));
        let outcome = panics::contain_task(panics::is_executors, write).await;
        outcome.unwrap_or_else(|| Err(panics::internal_error()))
    }

    async fn try_write(&mut self, binding: &Binding, input: &Input, now: i64) -> Result<Outcome> {
        let (statement, context) = (&binding.statement, &Context::new(input.params(), now));
        self.admit(binding)?;
        let transaction = &mut self.transaction;
        transaction.keep_plans_in(binding.plans.clone());
        let mut locked = Vec::new();
        let written = match (statement, input) {
            (Statement::Chain { steps, main, kind }, _) => {
                Box::pin(run_chain(transaction, steps, (*main, *kind), &mut locked, context))
                    .await?
            }
            (Statement::CopyIn(copy), Input::Rows(_, lines)) => {
                transaction.copy(copy, lines, context).await?
            }
            (Statement::Truncate(tables), _) => {
                transaction.truncate(tables).await?;
                return Ok(Outcome::done(verb(statement)));
            }
            (write, _) => run_write(transaction, write, context).await?,
        };
        let tag = Tag::counted(verb(statement), written.count);
        Ok(match statement.columns() {
            // PostgreSQL too runs a write to its end before it gives a row.
            Some(_) if statement.writes() => {
                Outcome::Rows(Rows::selected(written.rows).tagged(tag))
            }
            Some(_) => {
                let source =
                    LockedSource { queries: locked, is_result: statement.gives_locked_rows() };
                Outcome::Rows(Rows::selected(written.rows).tagged(tag).computed_from(source))
            }
            None => Outcome::Done(tag),
        })
    }

    /// Fetches at once the rows that some writes are likely to start with, if it can.
    pub(crate) async fn prefetch(&self, writes: &[&Job], now: i64) {
        use Statement::{Delete, Insert, Update};
        let (store, catalog) = (&*self.snapshot, &self.step().state.catalog);
        let prefetcher = Prefetcher::new(store.shard_count());
        for Job { binding, input, .. } in writes {
            if Arc::ptr_eq(&binding.catalog, catalog)
                && let write @ (Insert(_) | Update(_) | Delete(_)) = &binding.statement
            {
                crate::pace(0).await;
                // Each has a transaction of its own, so that it does not pause for what the others have spent.
                let mut transaction = Transaction::new(
                    prefetcher.clone(),
                    catalog.clone(),
                    store.grant.budget().clone(),
                );
                transaction.keep_plans_in(binding.plans.clone());
                // One that pauses for breath is too large to run twice.
                let context = Context::new(input.params(), now);
                let meter = Meter::start();
                drop(run_write(&mut transaction, write, &context).now_or_never());
                if meter.spent() > fuel::SLICE {
                    break;
                }
            }
        }
        if let Ok(prefetched) = prefetcher.fetch(store, store.grant.budget().lease()).await {
            store.prefetched.get_or_init(|| prefetched);
        }
    }

    /// What has been read so far, and at which position.
    pub fn observed(&self) -> Observed {
        let (reads, step) = (self.transaction.reads_to_validate(), self.step());
        Observed {
            notifications: Vec::new(),
            locker: self.locker.clone(),
            reads,
            relations: self.relations(),
            catalog: step.state.catalog.clone(),
            snapshot: step.position,
        }
    }

    /// Asks the log only whether the rows that have been read so far are still current.
    pub fn validation(&self) -> CommitRequest {
        let reads = self.transaction.reads_to_validate();
        let holder = self.locker.as_ref().and_then(|locker| locker.ticket(false).holder);
        CommitRequest { reads, reads_any_schema: true, holder, ..self.snapshot.commit_request() }
    }

    /// The same, but for the rows of `redos`, which can be redone if they have changed.
    pub fn validation_besides(&self, redos: &[Redo]) -> CommitRequest {
        let (mut validation, catalog) = (self.validation(), &self.step().state.catalog);
        let read = |it: &Redo| Some(Read::Key(catalog.table(it.table)?.primary, it.key.clone()));
        let amended = BTreeSet::from_iter(redos.iter().filter_map(read));
        validation.reads.retain(|read| !amended.contains(read));
        validation
    }

    /// Asks the log to commit the writes.
    pub fn commit_request(&self) -> CommitRequest {
        let may_redo = !self.has_read_catalog.load(Ordering::Relaxed);
        let redos = if may_redo { self.transaction.redos() } else { Vec::new() };
        let (reads, changes) = self.transaction.finish();
        let relations = self.relations();
        let (earlier_reads, indexes) = (
            self.locked.reads.iter().map(|(_, reads)| reads.clone()).collect(),
            self.locked.indexes.iter().copied().collect(),
        );
        CommitRequest {
            reads,
            changes,
            redos,
            relations,
            earlier_reads,
            indexes,
            unchanged: self.transaction.locks_without_changes(),
            successions: match has_successions(&self.worker().stream().head()) {
                true => self.transaction.successions().collect(),
                false => Vec::new(),
            },
            ..self.snapshot.commit_request()
        }
    }
}

/// What a transaction has read, and a position up to which none of it has changed.
pub struct Observed {
    /// What has been read.
    pub reads: Vec<Read>,
    /// Whose locks it has.
    pub locker: Option<Locker>,
    /// The relations that its statements used.
    pub relations: Relations,
    /// The catalog that they were bound to.
    pub catalog: Arc<Catalog>,
    /// The position at which the reads are known to hold.
    pub snapshot: Position,
    /// What its commit is to send to listeners.
    pub notifications: Vec<weir_cluster::Notification>,
}

async fn run_write(
    transaction: &mut Transaction,
    write: &Statement,
    context: &Context<'_>,
) -> Result<Written> {
    match write {
        Statement::Insert(insert) => transaction.insert(insert, context).await,
        Statement::Update(update) => transaction.update(update, context).await,
        Statement::Delete(delete) => transaction.delete(delete, context).await,
        other => unreachable!("{other:?} is not a write, or lacks its input"),
    }
}

/// Runs the steps of a [`Statement::Chain`], and gives what the main one comes to. It adds to the rows that are `locked`.
async fn run_chain(
    transaction: &mut Transaction,
    steps: &[Statement],
    (main, kind): (usize, ChainKind),
    locked: &mut Vec<LockedRows>,
    context: &Context<'_>,
) -> Result<Written> {
    let (mut chain, mut params) = (transaction.chain(), context.params.to_vec());
    let (mut outcome, mut counts) = (Written::default(), Vec::new());
    for (number, step) in steps.iter().enumerate() {
        let context = &Context::new(&params, context.now);
        let written = match step {
            Statement::Query { query, .. } => chain.collect(query, context).await?,
            Statement::LockRows(query) => {
                let (written, rows) = chain.lock_rows(query, context).await?;
                locked.push(rows);
                written
            }
            write => run_write(&mut chain, write, context).await?,
        };
        params.extend(weir_exec::arrays_of(&written.rows, step.columns().map_or(0, <[_]>::len)));
        counts.extend(step.columns().is_none().then_some(written.count));
        if number == main {
            outcome = written;
        }
    }
    // A chain passes over the rows that it has written already, but a `MERGE` has counted them.
    if matches!(kind, ChainKind::Merge { writes } if counts[..writes].iter().sum::<u64>() < outcome.count)
    {
        let message = "MERGE command cannot affect a row that its WITH clause has written";
        return Err(Error::new(SqlState::CARDINALITY_VIOLATION, message));
    }
    chain.end(context).await.map(|()| outcome)
}
