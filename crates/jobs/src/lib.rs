//! Schema changes on a live cluster.
//!
//! A change that needs no work on old rows is one entry in the log. Any other is *declared*, which
//! starts its indexes and constraints where no statement can see them; then backfilled and checked;
//! and then *published* or *aborted* by one more entry. All of its progress is in the
//! log, so it outlives the statement and any worker.
//!
//! What publishing will do is fixed at the declaration. That is safe because a change waits for any
//! running migration whose [`Footprint`] it meets, and for no other. It also [waits](wait) for the locks
//! on the relations that it changes, but takes those only to publish.
//!
//! Each worker's jobs are a function of the cluster's state, so none is ever handed over. `TRUNCATE` and a
//! large `COPY` *renew* a table's indexes, so that its cells, and those of the materializations above it,
//! start afresh.

mod abandoned;
mod advice;
mod backfill;
mod broken;
mod check;
mod clients;
mod commit;
mod conclude;
mod driver;
mod fill;
mod load;
mod prepare;
mod progress;
mod rebind;
mod renewal;
mod restage;
mod split;
mod staging;
mod step_back;
mod verify;
mod wait;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use tokio::task::JoinHandle;
use weir_cluster::{Command, CommitRequest, MigrationId, abridged};
use weir_log::{Step, Stream};
use weir_net::Endpoint;
use weir_store::Shards;
use weir_txn::commit::Committing;
use weir_txn::follow::{self, in_doubt};
use weir_txn::grant::MemoryGrants;
use weir_txn::interrupt::{Guard, canceled};
use weir_txn::locks::Locker;
use weir_txn::outcome::after_effect;
use weir_txn::relation_locks::RelationLocks;
use weir_txn::schema::draft::{Draft, Request};
use weir_types::{Error, Notice, Position, Result, SqlState};
use weir_views::BlockingPool;

pub use self::clients::watch_clients;
pub use self::fill::{Copied, Filled, Filling};
pub use self::load::{Ahead, Load};
pub use self::prepare::Preparations;
pub use self::progress::{MigrationFacts, progress};
pub use self::staging::Provisional;

/// A worker's part in migrations. Clones share everything.
#[derive(Clone)]
pub struct Migrations(Arc<Parts>);

struct Parts {
    gateway: weir_txn::Gateway,
    endpoint: Endpoint,
    stream: Stream,
    shards: Shards,
    grants: MemoryGrants,
    /// The most memory that this worker has for parsing one statement.
    parsing_bytes: usize,
    blocking: Arc<BlockingPool>,
    /// Only one declaration can succeed on each version of the catalog, so a worker's take turns.
    turn: tokio::sync::Mutex<()>,
    /// The migrations that this worker's open transactions will publish.
    held: Mutex<Vec<MigrationId>>,
    /// How many reads are being learned.
    learning: AtomicUsize,
    due_split: split::DueSplit,
    preparations: Preparations,
}

impl Migrations {
    /// Starts doing the share of the worker at `endpoint` in every migration.
    pub fn start(gateway: &weir_txn::Gateway, preparations: Preparations) -> Migrations {
        let shares = gateway.shares();
        let (turn, held, learning, due_split) = Default::default();
        let parts = Parts {
            gateway: gateway.clone(),
            endpoint: gateway.endpoint().clone(),
            stream: gateway.stream().clone(),
            shards: gateway.shards().clone(),
            grants: shares.migrations.clone(),
            parsing_bytes: shares.trees.capacity(),
            blocking: gateway.blocking_pool().clone(),
            turn,
            held,
            learning,
            due_split,
            preparations,
        };
        let migrations = Migrations(Arc::new(parts));
        migrations.serve_checks();
        tokio::spawn(migrations.clone().drive());
        migrations.spawn(migrations.clone().rebuild_abandoned());
        migrations
    }

    fn bulk(&self) -> &weir_net::Bulk {
        self.0.gateway.host().bulk()
    }

    /// Whether wasteful reads are waiting for the indexes that have been learned for them.
    fn are_relieving(&self) -> bool {
        self.0.learning.load(Ordering::Relaxed) > 0
    }

    /// Makes one change, and returns once every connection sees it. It goes on if it is dropped,
    /// and is undone if `guard` stops it in time.
    pub async fn run(&self, request: Request, guard: Guard) -> Result<(Position, Vec<Notice>)> {
        self.run_under(None, request, guard).await
    }

    /// The same under the advisory locks of `locker`. It keeps those until it ends, and has no effect if they are lost.
    pub async fn run_under(
        &self,
        locker: Option<Locker>,
        request: Request,
        guard: Guard,
    ) -> Result<(Position, Vec<Notice>)> {
        let this = self.clone();
        self.detached(async move {
            let (request, doomed) = this.doomed_by(request, &guard).await?;
            let broken = Box::pin(this.broken_by_backup(&request, &guard)).await?;
            let stage = |draft: &mut Draft, step: &Step| {
                request.authorize(&step.state.catalog)?;
                let notices = draft.stage(&request.ddl, this.0.stream.now())?;
                broken.iter().try_for_each(|rules| broken::mark(draft, rules)).map(|()| notices)
            };
            let mut has_cancelled = false;
            let change = async {
                for id in doomed {
                    has_cancelled |= this.abort(id, canceled("a DROP")).await?;
                }
                let (statement, locker) = (request.statement.as_ref(), locker.as_ref());
                this.run_alone(stage, Some(commit::Sender { statement, locker }), &guard).await
            };
            change.await.map_err(|error| if has_cancelled { after_effect(error) } else { error })
        })
        .await
    }

    /// Commits a transaction that has changed the schema. All of it appears at one position.
    pub async fn commit(
        &self,
        mut draft: Draft,
        mut transaction: Committing,
        mut locks: RelationLocks,
        guard: Guard,
    ) -> Result<Position> {
        let this = self.clone();
        self.detached(async move {
            let contention = &mut transaction.contention();
            let (mut steps_back, mut spares) = (0, Vec::new());
            let outcome = loop {
                let listed = Vec::from_iter(spares.iter().map(|hold: &commit::Hold| hold.id));
                let held = (&mut locks, &mut *contention, &mut spares);
                let run = this.run_transaction(&draft, &mut transaction, held, &guard);
                let outcome = Box::pin(this.cancelled_with(listed, &guard, run)).await;
                contention.release();
                let Err(error) = outcome else { break outcome };
                let staged = (&draft, &transaction);
                let again = this.restage_after((error, steps_back), staged, &mut locks, &guard);
                let listed = Vec::from_iter(spares.iter().map(|hold| hold.id));
                match Box::pin(this.cancelled_with(listed, &guard, again)).await {
                    Ok(next) => (draft, steps_back) = (next, steps_back + 1),
                    Err(error) => break Err(error),
                }
            };
            for hold in spares {
                hold.withdraw().await;
            }
            outcome
        })
        .await
    }

    /// A `DROP` of something that a migration is still making cancels that migration, rather than
    /// wait for it. Returns the statement that then remains to be run, and those migrations.
    async fn doomed_by(
        &self,
        request: Request,
        guard: &Guard,
    ) -> Result<(Request, Vec<MigrationId>)> {
        let Some(ddl) = request.ddl.drop_if_exists() else { return Ok((request, Vec::new())) };
        let step = self.latest().await?;
        request.authorize(&step.state.catalog)?;
        let doomed = match step.state.migrations.is_empty() {
            true => Vec::new(),
            false => {
                guard.run_blocking(|| Ok(Draft::new(&step).cancelled_by(&request.ddl))).await?
            }
        };
        Ok((
            if doomed.is_empty() { request } else { Request { ddl, statement: None, ..request } },
            doomed,
        ))
    }

    /// Undoes a running migration, whoever began it.
    pub async fn cancel(&self, id: MigrationId) -> Result<()> {
        if !self.abort(id, canceled("user request")).await? {
            let message = format!("migration {} is not running", id.0);
            return Err(Error::new(SqlState::UNDEFINED_OBJECT, message));
        }
        // It is undone, whether or not this worker gets to see that.
        let _ = self.latest().await;
        Ok(())
    }

    /// Says whether it was this that ended the migration.
    async fn abort(&self, id: MigrationId, reason: Error) -> Result<bool> {
        match self.submit(Command::Abort(id, abridged(&reason))).await {
            Err(error) if error.code == SqlState::SERIALIZATION_FAILURE => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    async fn end_of(&self, id: MigrationId) -> Result<Arc<Step>> {
        follow::end_of(&self.0.stream, id).await
    }

    async fn until(&self, done: impl Fn(&Step) -> bool) -> Result<Arc<Step>> {
        follow::until(&self.0.stream, done).await
    }

    async fn reach(&self, position: Position) -> Result<Arc<Step>> {
        follow::reach(&self.0.stream, position).await
    }

    async fn latest(&self) -> Result<Arc<Step>> {
        follow::latest(&self.0.stream).await
    }

    /// Submits a command that depends on no rows.
    async fn submit(&self, command: Command) -> Result<()> {
        let empty = self.empty_commit_request(self.0.stream.head().position);
        self.0.stream.submit(CommitRequest { commands: vec![command], ..empty }).await?;
        Ok(())
    }

    /// Starts a task that may plan and run statements.
    fn spawn<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        tokio::spawn(self.0.blocking.movable(None, Box::pin(work)))
    }

    /// Runs `work` to its end even if the caller stops waiting.
    async fn detached<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        // If the worker stops meanwhile, there is no telling how far it had come.
        self.spawn(work).await.map_err(|_| in_doubt())?
    }
}
