//! Locks on tables, views and sequences, by which transactions and migrations wait for each other.
//!
//! Reads and writes take *weak* locks. Those never conflict with each other, so each is only an entry in its
//! own worker's [table], and costs no message. Migrations, `TRUNCATE` and `LOCK` take *strong* locks, which
//! are in the log, and are granted once every worker has been [drained](drain) of the weak ones in their way.
//!
//! A drain only spares transactions a failure. If it misses one, as when a worker is silent for a whole [`LEASE`], the grant
//! makes that one's weak locks [lapse](ClusterState::have_lapsed), and the leader refuses its commit. The leader also refuses
//! a commit if a relation that it used has changed.
//!
//! A strong lock is *firm* if something rests on it: its client asked for it, or it stands in for reads that are not
//! validated. A firm lock is never given up to break a deadlock, and a transaction that has lost one cannot commit.

mod copies;
mod deadlock;
mod drain;
mod graph;
mod lines;
mod rounds;
mod status;
mod table;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use weir_cluster::{
    ClusterState, Command, CommitRequest, CommitRequestId, LockRequest, MigrationId, WeakLocks,
};
use weir_plan::{LockMode, ObjectId, Relations};
use weir_planted::Bug;
use weir_types::{Error, Result, SqlState, TableId};

pub(crate) use self::deadlock::until_session_is_victim;
pub use self::drain::Patience;
use self::lines::Event;
pub use self::rounds::FIRST_ROUND;
pub use self::status::{RelationLock, blockers, list};
pub(crate) use self::table::serve;
pub use self::table::{Awaited, LockTable};
use crate::Gateway;
use crate::follow::{self, harmless};

/// How long a worker keeps its locks once it is silent, or marked down.
pub const LEASE: Duration = weir_cluster::RELATION_LEASE;
/// How long a transaction waits before it looks for a deadlock, and then between its looks.
const DEADLOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the end of a transaction waits for the log to take back its strong locks.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);

/// The locks of one transaction after another. Dropping it releases them.
pub struct RelationLocks {
    gateway: Gateway,
    pid: i32,
    id: CommitRequestId,
    /// Whether the worker's table has an entry for `id`.
    is_listed: bool,
    weak: Relations,
    /// See [`end_statement`](Self::end_statement).
    relied_on: Relations,
    /// The last state in which it has looked at its weak locks, and whether they had lapsed by then.
    seen: Option<Arc<ClusterState>>,
    has_lapsed: bool,
    /// Whether its client has said `LOCK`.
    pub is_explicit: bool,
    strong: StrongHoldings,
    /// See [`rely_on_locks`](Self::rely_on_locks).
    relies_on_locks: bool,
    /// See [`only_copy`](Self::only_copy).
    only_copies: bool,
    /// The running migration that it is about to publish.
    publishes: Option<MigrationId>,
    /// The last transaction that held locks.
    previous: Option<CommitRequestId>,
}

/// The strong locks that a transaction has been granted.
#[derive(Clone, Default)]
struct StrongHoldings {
    relations: Relations,
    /// Whether any of them is firm.
    is_firm: bool,
}

/// The locks that a transaction had at a savepoint.
#[derive(Clone)]
pub struct Holdings {
    weak: Relations,
    strong: StrongHoldings,
}

impl RelationLocks {
    /// No locks yet, for the session that clients know as `pid`. Weir's own jobs have 0.
    pub fn new(gateway: &Gateway, pid: i32) -> RelationLocks {
        let (id, (weak, strong, publishes, previous)) =
            (gateway.stream().next_id(), Default::default());
        RelationLocks {
            gateway: gateway.clone(),
            pid,
            id,
            is_listed: false,
            weak,
            strong,
            relied_on: Relations::default(),
            seen: None,
            has_lapsed: false,
            is_explicit: false,
            relies_on_locks: false,
            only_copies: false,
            publishes,
            previous,
        }
    }

    /// Says whether its statements' reads go unvalidated, as at `READ COMMITTED`. The locks by which it keeps out
    /// writers are then firm.
    pub fn rely_on_locks(&mut self, relies: bool) {
        self.relies_on_locks = relies;
    }

    /// Hands the locks over for the commit, and leaves none. No statement will rely on those that the commit adds.
    pub fn take(&mut self) -> RelationLocks {
        self.relies_on_locks = false;
        std::mem::replace(self, RelationLocks::new(&self.gateway, self.pid))
    }

    /// What others know the transaction by. It changes with each [release](Self::release).
    pub fn id(&self) -> CommitRequestId {
        self.id
    }

    /// What clients know its session by.
    pub fn pid(&self) -> i32 {
        self.pid
    }

    /// Whether it holds no lock.
    pub fn is_empty(&self) -> bool {
        self.weak.is_empty() && self.strong.relations.is_empty()
    }

    /// The weak locks that it holds.
    pub fn weak(&self) -> &Relations {
        &self.weak
    }

    /// The strong locks that it holds.
    pub fn strong(&self) -> &Relations {
        &self.strong.relations
    }

    /// Takes the weak locks `wanted` if that needs no wait, and says whether it has.
    pub fn try_share(&mut self, wanted: &Relations) -> bool {
        if self.only_copies {
            self.stop_only_copying();
        }
        if self.weak.covers(wanted) {
            return true;
        }
        let mut state = None;
        let is_granted = self.table().try_share((self.id, self.pid), wanted, || {
            let head = self.table().informed_head(self.gateway.stream())?;
            Some((head.position, state.insert(head.state.clone()).locks.clone()))
        });
        if let Some(state) = state.filter(|_| is_granted) {
            self.note_lapses(&state);
            self.is_listed = true;
            self.weak.extend(wanted.iter());
        }
        is_granted
    }

    /// Takes the weak locks `wanted`. Safe to cancel.
    pub async fn share(&mut self, wanted: &Relations) -> Result<()> {
        while !self.try_share(wanted) {
            if self.table().informed_head(self.gateway.stream()).is_none() {
                self.gateway.latest().await?;
            }
            let (id, held) = (self.id, &self.weak);
            let free = follow::until(self.gateway.stream(), |step| {
                table::may_share((id, held), wanted, &step.state.locks)
            });
            let (owner, held) = (self.has_request().then_some(id), held.iter().collect());
            let event = Event::Shareable { wanted: wanted.iter().collect(), held, owner };
            let free = self.table().lines.until(event, free);
            self.wait(Awaited::Weak(wanted.clone()), free).await.map_err(harmless)?;
        }
        Ok(())
    }

    /// Notes that a statement has ended, and relies on all its weak locks from now on. Until then a load that the statement
    /// waits for may pass those, since it will be run again.
    pub fn end_statement(&mut self) {
        if self.relied_on == self.weak {
            return;
        }
        self.table().set_relied_on(self.id, &self.weak);
        let state = self.gateway.stream().head().state.clone();
        self.note_lapses(&state);
        // Its wait may have ended before that load has.
        let is_passing =
            |it: &LockRequest| it.load_spares.is_some() && self.weak.conflicts_with(&it.held);
        let is_passed = state.locks.others_on(self.id, &self.weak).any(|(_, it)| is_passing(it));
        self.has_lapsed |= !self.only_copies && is_passed;
        self.relied_on.clone_from(&self.weak);
    }

    /// Waits for the end of a running migration. Safe to cancel.
    pub async fn outlast(&self, id: MigrationId) -> Result<()> {
        let ended = follow::outlast(self.gateway.stream(), id);
        self.wait(Awaited::Migration(id), self.table().lines.until(Event::EndOf(id), ended)).await
    }

    /// Awaits `work`, which waits for others. Fails with `40P01` if that closes a cycle of waits, and this
    /// is the transaction to give way.
    pub async fn wait<T>(
        &self,
        awaited: Awaited,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let head = self.gateway.stream().head().position;
        let _visit = (!self.is_listed).then(|| self.table().visit((self.id, self.pid), head));
        let is_for_migration = matches!(awaited, Awaited::Migration(_));
        let _waiting = self.table().wait(self.id, awaited);
        self.gateway.metrics().relation_lock_waits.inc();
        tokio::select! {
            biased;
            result = work => result,
            error = Box::pin(deadlock::until_victim(&self.gateway, self.id, is_for_migration)) => Err(error),
        }
    }

    /// Notes that its strong locks are for the publication of a running migration.
    pub fn will_publish(&mut self, id: MigrationId) {
        self.publishes = Some(id);
    }

    /// Takes that note back, and says whether there was one.
    pub fn stop_publishing(&mut self) -> bool {
        self.publishes.take().is_some()
    }

    /// Takes note if the cluster has taken its locks away, as it does when their worker is silent. That fails the
    /// transaction if strong ones were firm, or if its client has asked for any. Otherwise it can go on until its commit.
    pub fn check_held(&mut self) -> Result<()> {
        if !self.weak.is_empty() {
            self.note_lapses(&self.gateway.stream().head().state);
        }
        let has_lost_strong = !self.strong.relations.is_empty() && !self.has_request();
        if has_lost_strong && self.strong.is_firm || self.has_lapsed && self.is_explicit {
            return Err(lost());
        } else if has_lost_strong {
            self.keep_strong(&StrongHoldings::default());
        }
        Ok(())
    }

    /// Finds out whether its weak locks have lapsed by `state`. Those that it takes next count from there.
    fn note_lapses(&mut self, state: &Arc<ClusterState>) {
        if self.seen.as_ref().is_some_and(|seen| Arc::ptr_eq(seen, state))
            || Bug::SkipCheckOfRelations.is_planted()
        {
            return;
        }
        self.has_lapsed |= self.as_last_seen().is_some_and(|weak| state.have_lapsed(&weak));
        self.seen = Some(state.clone());
    }

    fn as_last_seen(&self) -> Option<WeakLocks> {
        Some(self.as_of(&self.weak, self.seen.as_ref()?))
    }

    fn as_of(&self, weak: &Relations, state: &ClusterState) -> WeakLocks {
        WeakLocks {
            owner: self.id,
            pid: self.pid,
            only_copies: self.only_copies,
            relations: weak.existing_in(&state.catalog),
            relied_on: self.relied_on.clone(),
            grants_seen: state.grant_count(),
        }
    }

    /// Whether another transaction has had a lock in the way of `weak` at any time since the `earlier` state.
    pub fn were_excluded_since(&self, weak: &Relations, earlier: &ClusterState) -> bool {
        earlier.locks.others_on(self.id, weak).any(|(_, it)| weak.conflicts_with(&it.held))
            || self.gateway.stream().head().state.have_lapsed(&self.as_of(weak, earlier))
    }

    /// Whether another transaction has been given a lock in the way of its weak ones.
    pub fn has_lapsed(&self) -> bool {
        self.has_lapsed
    }

    /// Has `commit_request` end its locks, and be refused unless it still has them.
    pub fn end_with(&mut self, commit_request: &mut CommitRequest) -> Result<()> {
        // What a migration is about to publish rests on its strong locks, even if they are not firm.
        commit_request.commands.extend(self.unlock());
        self.check_held()?;
        if self.has_lapsed {
            return Err(lost());
        }
        self.name_weak_locks(commit_request);
        Ok(())
    }

    /// Has `commit_request`, which takes effect before the transaction ends, be refused unless that still has the locks
    /// which its client relies on.
    pub fn go_on_with(&mut self, commit_request: &mut CommitRequest) -> Result<()> {
        let state = self.gateway.stream().head().state.clone();
        self.check_held()?;
        if self.has_lapsed {
            return Err(lost());
        }
        self.name_weak_locks(commit_request);
        // The log takes no request that holds anything once the last one has gone.
        let request = state.locks.of(self.id).filter(|_| self.strong.is_firm);
        commit_request.commands.extend(request.map(|last| {
            let (turn, held) = (drain::turn_of(commit_request.id), self.strong().clone());
            Command::Lock(table::at_rest(last, turn, held))
        }));
        Ok(())
    }

    fn name_weak_locks(&self, commit_request: &mut CommitRequest) {
        commit_request.weak_locks = self.as_last_seen();
    }

    /// The command by which a commit ends its strong locks, and shows that it still had them.
    pub fn unlock(&self) -> Option<Command> {
        let has_any = !self.strong.relations.is_empty() || self.is_listed && self.has_request();
        has_any.then_some(Command::Unlock(self.id))
    }

    /// Its locks, for a savepoint.
    pub fn savepoint(&self) -> Holdings {
        Holdings { weak: self.weak.clone(), strong: self.strong.clone() }
    }

    /// Gives up the strong locks that it has taken since `savepoint`.
    pub fn roll_back(&mut self, savepoint: &Holdings) {
        self.keep_strong(&savepoint.strong);
    }

    /// Likewise for the weak ones, which it gives. Its workspace must stop relying on them.
    pub fn roll_back_weak(&mut self, savepoint: &Holdings) -> Relations {
        let released = self.weak.without(&savepoint.weak);
        self.keep_weak(self.weak.without(&released));
        released
    }

    fn keep_strong(&mut self, savepoint: &StrongHoldings) {
        let kept = self.strong.relations.intersection(&savepoint.relations);
        if kept != self.strong.relations {
            self.table().set_strong(self.id, &kept);
        }
        self.strong = StrongHoldings { relations: kept, is_firm: savepoint.is_firm };
    }

    /// Keeps only a reader's lock on each of its relations. The transaction must have written no rows.
    pub fn stop_writing(&mut self) {
        self.keep_weak(self.weak.ids().map(|id| (id, LockMode::AccessShare)).collect());
    }

    /// Trades its writer's lock on `table` for a reader's. The transaction must have written no rows.
    pub fn stop_writing_to(&mut self, table: TableId) {
        let weaken = |(id, mode)| match mode {
            LockMode::RowExclusive if id == ObjectId::Table(table) => (id, LockMode::AccessShare),
            _ => (id, mode),
        };
        self.keep_weak(self.weak.iter().map(weaken).collect());
    }

    fn keep_weak(&mut self, kept: Relations) {
        if kept != self.weak {
            self.relied_on = self.relied_on.intersection(&kept);
            self.table().set_relied_on(self.id, &self.relied_on);
            self.table().set_weak(self.id, &kept);
            self.weak = kept;
        }
    }

    /// Releases every lock. Other workers learn a moment later that the strong ones are free.
    pub fn release(&mut self) {
        (self.seen, self.has_lapsed, self.is_explicit) = (None, false, false);
        if std::mem::take(&mut self.is_listed) {
            self.table().remove(self.id);
            (self.weak, self.relied_on, self.strong, self.publishes, self.only_copies) =
                Default::default();
            self.previous = Some(std::mem::replace(&mut self.id, self.gateway.stream().next_id()));
        }
    }

    /// Gives the log a moment to take back the strong locks that it has last released.
    pub async fn until_released(&mut self) {
        let Some(id) = self.previous.take() else { return };
        let stream = self.gateway.stream();
        if stream.head().state.locks.of(id).is_some() {
            let released = follow::until(stream, |step| step.state.locks.of(id).is_none());
            let _ = Box::pin(timeout(RELEASE_TIMEOUT, released)).await;
        }
    }

    fn has_request(&self) -> bool {
        self.gateway.stream().head().state.locks.of(self.id).is_some()
    }

    fn table(&self) -> &LockTable {
        self.gateway.lock_table()
    }
}

fn lost() -> Error {
    let message = "the transaction lost its locks while its worker was down";
    Error::new(SqlState::SERIALIZATION_FAILURE, message)
}

impl Drop for RelationLocks {
    fn drop(&mut self) {
        self.release();
    }
}
