//! The race for the catalog. Only one declaration succeeds on each of its versions, and the others are made again.

use tokio::sync::MutexGuard;
use tokio::time::Instant;
use weir_cluster::{Command, CommitRequest, LockHolder};
use weir_log::Refusal;
use weir_txn::contention::{Contention, Retry};
use weir_txn::interrupt::Guard;
use weir_types::{Position, Result, SqlState};

use crate::Migrations;

/// One try in the race for the catalog, by a change that locks the catalog if it keeps losing.
pub(crate) struct Race<'a> {
    began: Instant,
    /// It ends with the log's verdict, and so before any wait for another transaction.
    turn: Option<MutexGuard<'a, ()>>,
    contention: &'a mut Contention,
    guard: &'a Guard,
}

impl<'a> Race<'a> {
    pub fn new(contention: &'a mut Contention, guard: &'a Guard) -> Self {
        Race { began: Instant::now(), turn: None, contention, guard }
    }

    /// The same after the tries of this worker's other changes, unless those may be losing to its own locks.
    pub async fn in_turn(
        migrations: &'a Migrations,
        contention: &'a mut Contention,
        guard: &'a Guard,
    ) -> Result<Self> {
        let turn = match contention.has_read_locks() {
            true => guard.check().map(|()| None)?,
            false => guard.run(async { Ok(Some(migrations.0.turn.lock().await)) }).await?,
        };
        Ok(Race { turn, ..Race::new(contention, guard) })
    }

    /// The row locks and advisory locks that the change is made under, if there are any.
    pub fn locks(&self) -> Option<LockHolder> {
        self.contention.lasting_locks()
    }

    /// Submits `command` ahead of all else in `commit_request`. Gives the position where they took effect,
    /// or `None` if they lost and had none.
    pub async fn run(
        self,
        migrations: &Migrations,
        command: Command,
        mut commit_request: CommitRequest,
    ) -> Result<Option<Position>> {
        // This is the last point at which a statement that is stopped is sure to have no effect.
        self.guard.check()?;
        commit_request.commands.insert(0, command);
        let (stream, run) = (&migrations.0.stream, (self.began.elapsed(), Retry::Ours));
        let Race { turn, contention, guard, .. } = self;
        let stop = guard.stop_for(&commit_request);
        let submit = |commit_request| async move {
            let _turn = turn;
            stream.submit_until(commit_request, stop).await
        };
        match contention.contend(commit_request, run, (stream, guard), submit).await {
            Ok(position) => Ok(Some(position)),
            Err(Refusal::Conflict { .. }) => Ok(None),
            Err(Refusal::Rejected(lost)) if lost.code == SqlState::SERIALIZATION_FAILURE => {
                Ok(None)
            }
            Err(refusal) => Err(refusal.into()),
        }
    }
}

impl Migrations {
    /// A single try in a [`Race`].
    pub(crate) async fn race(
        &self,
        command: Command,
        commit_request: CommitRequest,
    ) -> Result<Option<Position>> {
        Race::new(&mut Contention::default(), &Guard::default())
            .run(self, command, commit_request)
            .await
    }

    pub(crate) fn empty_commit_request(&self, snapshot: Position) -> CommitRequest {
        CommitRequest::new(self.0.stream.next_id(), snapshot)
    }
}
