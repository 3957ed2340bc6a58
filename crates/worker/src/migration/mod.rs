//! Schema changes on a live cluster.
//!
//! A change that needs no work on old rows is one entry in the log. Any other is *declared*, which
//! starts its indexes, constraints and readers where SQL cannot see them; then backfilled, checked
//! and built; and then *published* or *aborted* by one more entry. All of its progress is in the
//! log, so it outlives the statement and any worker.
//!
//! What publishing will do is fixed at the declaration. That is safe because a change waits for any
//! running migration whose [`Footprint`] it meets, and for no other.

mod backfill;
mod conclude;
mod draft;
mod driver;
mod footprint;
mod phases;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::time::timeout;
use weir_cluster::{Command, MigrationId, Submission};
use weir_exec::{Budget, Transaction};
use weir_log::{Refusal, Step, Stream};
use weir_net::{Address, Host};
use weir_plan::Read;
use weir_sql::ddl::Ddl;
use weir_store::Shards;
use weir_types::{Error, Notice, Position, Result, SqlState};
use weir_views::Views;

pub(crate) use self::draft::Draft;
use self::footprint::Footprint;
use self::phases::{Checks, Phases};

/// How often a change may lose the race for the catalog before it gives up.
const MAX_ATTEMPTS: usize = 1000;
/// Even an idle log moves many times a second, so a worker that hears nothing for this long is cut
/// off.
const STREAM_PATIENCE: Duration = Duration::from_secs(30);

/// A worker's part in migrations. Clones share everything.
#[derive(Clone)]
pub(crate) struct Migrations(Arc<Parts>);

struct Parts {
    host: Host,
    address: Address,
    stream: Stream,
    shards: Shards,
    views: Views,
    budget: Budget,
    backfilled_rows: Counter,
    /// Only one declaration can succeed on each version of the catalog, so a worker's take turns.
    turn: tokio::sync::Mutex<()>,
    /// The migrations that this worker's open transactions will publish.
    held: Mutex<Vec<MigrationId>>,
}

/// How an attempt to declare a change ended, unless it failed.
enum Attempt {
    /// It is complete at this position.
    Done(Position),
    /// It has become a migration, at this position.
    Declared(MigrationId, Position),
    /// It must wait for this migration.
    Blocked(MigrationId),
    /// Another change got there first.
    Overtaken,
}

impl Migrations {
    /// Starts doing the share of the worker at `address` in every migration.
    pub fn start(
        host: Host,
        address: Address,
        stream: Stream,
        shards: Shards,
        views: Views,
        budget: Budget,
    ) -> Migrations {
        let (turn, held) = Default::default();
        let backfilled_rows = host.metric("backfilled_rows", "Rows scanned into new indexes");
        let parts =
            Parts { host, address, stream, shards, views, budget, backfilled_rows, turn, held };
        let migrations = Migrations(Arc::new(parts));
        tokio::spawn(migrations.clone().drive());
        migrations
    }

    /// Makes one change, and returns once every connection sees it. It goes on if it is dropped.
    pub async fn run(&self, ddl: &Ddl) -> Result<(Position, Vec<Notice>)> {
        let (this, statements) = (self.clone(), vec![ddl.clone()]);
        detached(async move { this.change(&statements, Position(0), &[]).await }).await
    }

    /// Commits a transaction that has changed the schema. All of it appears at one position.
    pub async fn commit(&self, draft: Draft, transaction: Transaction) -> Result<Position> {
        let this = self.clone();
        detached(async move {
            if transaction.has_writes() || !transaction.private_draws().is_empty() {
                let position = this.commit_with_writes(&draft, transaction).await?;
                return Ok(this.announce(&draft, position).await);
            }
            let (reads, _) = transaction.finish();
            Ok(this.change(draft.statements(), draft.origin().position, &reads).await?.0)
        })
        .await
    }

    /// Applies `statements` to the latest catalog, provided that `reads` hold since `snapshot`.
    async fn change(
        &self,
        statements: &[Ddl],
        snapshot: Position,
        reads: &[Read],
    ) -> Result<(Position, Vec<Notice>)> {
        for _ in 0..MAX_ATTEMPTS {
            let turn = self.0.turn.lock().await;
            let mut draft = Draft::new(&self.latest().await?);
            let notices: Vec<_> =
                statements.iter().map(|ddl| draft.stage(ddl)).collect::<Result<_>>()?;
            let attempt = self.attempt(&draft, snapshot, reads).await?;
            drop(turn);
            let position = match attempt {
                Attempt::Done(position) => position,
                Attempt::Declared(id, position) => self.outcome(id, position).await?,
                Attempt::Blocked(id) => {
                    self.end_of(id).await.map_err(|_| cut_off())?;
                    continue;
                }
                Attempt::Overtaken => continue,
            };
            return Ok((self.announce(&draft, position).await, notices.concat()));
        }
        Err(concurrent_change())
    }

    async fn attempt(&self, draft: &Draft, snapshot: Position, reads: &[Read]) -> Result<Attempt> {
        let origin = draft.origin();
        let phases = Phases::of(draft, Checks::Online)?;
        if let Some(id) = Footprint::blocker(draft, &phases) {
            return Ok(Attempt::Blocked(id));
        }
        if phases.is_empty() {
            return Ok(Attempt::Done(origin.position));
        }
        let migrates = phases.migration.is_some();
        let submission = Submission {
            reads: reads.to_vec(),
            commands: vec![phases.declaration(draft)],
            ..Submission::new(self.0.stream.next_id(), snapshot)
        };
        match self.0.stream.submit(submission).await {
            Ok(position) if migrates => Ok(Attempt::Declared(draft.migration_id(), position)),
            Ok(position) => Ok(Attempt::Done(position)),
            Err(Refusal::Rejected(lost)) if lost.code == SqlState::SERIALIZATION_FAILURE => {
                Ok(Attempt::Overtaken)
            }
            Err(refusal) => Err(refusal.into()),
        }
    }

    /// Rows were written against the draft as it is, so it cannot be applied again to a newer
    /// catalog. New constraints are checked in the transaction, where they see its writes.
    async fn commit_with_writes(
        &self,
        draft: &Draft,
        transaction: Transaction,
    ) -> Result<Position> {
        let mut phases = Phases::of(draft, Checks::InTransaction)?;
        for constraint in draft.constraints() {
            transaction.verify(&constraint, draft.origin().entry.time).await?;
        }
        let reserve = |(sequence, to)| Command::Reserve { sequence, from: 0, to };
        let draws: Vec<Command> = transaction.private_draws().into_iter().map(reserve).collect();
        let (reads, changes) = transaction.finish();
        let blocker = Footprint::blocker(draft, &phases);
        if let Some(id) = blocker.or_else(|| footprint::unheeded(draft, &changes)) {
            self.end_of(id).await.map_err(|_| cut_off())?;
            return Err(concurrent_change());
        }
        let submission = |snapshot, commands| Submission {
            reads: reads.clone(),
            commands,
            ..Submission::new(self.0.stream.next_id(), snapshot)
        };
        let (id, snapshot) = (draft.migration_id(), draft.origin().position);
        let Some(migration) = &mut phases.migration else {
            let commands = [vec![phases.declaration(draft)], draws].concat();
            return Ok(self
                .0
                .stream
                .submit(Submission { changes, ..submission(snapshot, commands) })
                .await?);
        };
        // The reads are checked up to the declaration, and again from there to the publication.
        migration.holder = Some(self.0.address.clone());
        let _hold = Hold::new(self, id);
        let declaration = submission(snapshot, vec![phases.declaration(draft)]);
        let declared =
            self.0.stream.submit(declaration).await.map_err(|refusal| match refusal {
                Refusal::Unknown => cut_off(),
                refusal => refusal.into(),
            })?;
        self.prepared(id, declared).await.map_err(|_| cut_off())?;
        let commands = [vec![Command::Publish(id)], draws].concat();
        Ok(self.0.stream.submit(Submission { changes, ..submission(declared, commands) }).await?)
    }

    /// Waits until every connection sees the change, and its new views can be read.
    async fn announce(&self, draft: &Draft, position: Position) -> Position {
        self.0.stream.everywhere(position).await;
        if self.reach(position).await.is_ok() {
            for reader in draft.new_readers() {
                self.0.views.built(reader.id).await;
            }
        }
        position
    }

    /// A position at which the migration declared at `declared` has been published.
    async fn outcome(&self, id: MigrationId, declared: Position) -> Result<Position> {
        self.reach(declared).await?;
        let step = self.end_of(id).await?;
        step.state.abort_reason(id).cloned().map_or(Ok(step.position), Err)
    }

    async fn end_of(&self, id: MigrationId) -> Result<Arc<Step>> {
        self.until(|step| !step.state.migrations.contains_key(&id)).await
    }

    async fn until(&self, done: impl Fn(&Step) -> bool) -> Result<Arc<Step>> {
        let mut step = self.0.stream.head();
        while !done(&step) {
            step = self.reach(step.position.next()).await?;
        }
        Ok(step)
    }

    async fn reach(&self, position: Position) -> Result<Arc<Step>> {
        timeout(STREAM_PATIENCE, self.0.stream.wait_for(position)).await.map_err(|_| {
            let message = "lost contact with the log: the schema change may yet take effect";
            Error::new(SqlState::STATEMENT_COMPLETION_UNKNOWN, message)
        })
    }

    async fn latest(&self) -> Result<Arc<Step>> {
        self.reach(self.0.stream.latest().await?).await.map_err(|_| cut_off())
    }

    /// Submits a command that depends on no rows.
    async fn submit(&self, command: Command) -> Result<()> {
        let empty = Submission::new(self.0.stream.next_id(), self.0.stream.head().position);
        self.0.stream.submit(Submission { commands: vec![command], ..empty }).await?;
        Ok(())
    }
}

/// Keeps a migration from being taken for abandoned.
struct Hold<'a>(&'a Migrations, MigrationId);

impl<'a> Hold<'a> {
    fn new(migrations: &'a Migrations, id: MigrationId) -> Hold<'a> {
        migrations.0.held.lock().push(id);
        Hold(migrations, id)
    }
}

impl Drop for Hold<'_> {
    fn drop(&mut self) {
        let mut held = self.0.0.held.lock();
        let at = held.iter().position(|id| *id == self.1).expect("it was pushed");
        held.swap_remove(at);
    }
}

/// Runs `work` to its end even if the caller stops waiting.
async fn detached<T: Send + 'static>(
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    let stopping = |_| Error::new(SqlState::ADMIN_SHUTDOWN, "the worker is stopping");
    tokio::spawn(work).await.map_err(stopping)?
}

fn cut_off() -> Error {
    Refusal::Unavailable.into()
}

fn concurrent_change() -> Error {
    let message = "could not serialize access due to a concurrent schema change";
    Error::new(SqlState::SERIALIZATION_FAILURE, message)
        .with_hint("The transaction might succeed if retried.")
}
