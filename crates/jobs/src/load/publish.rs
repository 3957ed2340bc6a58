//! The end of a load. It takes its turn among the table's loads, waits for the table's writers, checks its rows once
//! more, and gives the table new indexes that have them.

use tokio::time::{Instant, sleep};
use weir_cluster::{Command, CommitRequest};
use weir_log::{Refusal, Step};
use weir_plan::{ObjectId, Read};
use weir_sql::ddl::OldRows;
use weir_txn::activity::LockWait;
use weir_txn::contention::{Contention, Retry};
use weir_txn::follow::{MAX_ATTEMPTS, concurrent_change, cut_off, harmless};
use weir_txn::interrupt::Guard;
use weir_txn::relation_locks::{Awaited, Holdings, RelationLocks};
use weir_txn::schema::phases::Phases;
use weir_txn::workspace::Observed;
use weir_types::{Position, Result, SqlState};

use super::{Load, REPORT_INTERVAL};
use crate::renewal::Renewal;
use crate::wait::unless;

impl Load {
    /// Makes the staged rows the table's, if all that its transaction has read is as it was.
    pub async fn commit(
        mut self,
        guard: Guard,
        mut observed: Observed,
        mut locks: RelationLocks,
    ) -> Result<Position> {
        // A cursor reads as it is fetched from, and so may have gone on since the load began.
        if observed.reads != self.observed.reads {
            observed.relations.extend(self.observed.relations.iter());
            self.observed = observed;
        } else {
            self.observed.notifications = observed.notifications;
        }
        let migrations = self.hold.migrations.clone();
        migrations
            .detached(async move {
                guard.run(self.take_turn(&locks)).await.map_err(harmless)?;
                let position = self.publish(&mut locks, &guard).await?;
                drop(locks);
                self.hold.migrations.announce(position).await?;
                Ok(position)
            })
            .await
    }

    /// Waits until no other load into the table is being published.
    async fn take_turn(&mut self, locks: &RelationLocks) -> Result<()> {
        let (migrations, id) = (self.hold.migrations.clone(), self.hold.id);
        loop {
            let head = self.worker.stream().head();
            self.hold.check(&head)?;
            if let Some(rival) = head.state.closing_rival(id) {
                let ended = migrations.until(|step| step.state.closing_rival(id) != Some(rival));
                locks.wait(Awaited::Migration(rival), ended).await?;
            } else if self.report(true).await? {
                return Ok(());
            }
            migrations.latest().await?;
        }
    }

    async fn publish(&mut self, locks: &mut RelationLocks, guard: &Guard) -> Result<Position> {
        let migrations = self.hold.migrations.clone();
        // The first inspection takes long, and its outcome is seldom new enough to be submitted.
        guard.run(self.inspect()).await?;
        let mut contention =
            self.observed.locker.clone().map_or_else(Contention::default, Contention::new);
        let unlocked = locks.savepoint();
        for _ in 0..MAX_ATTEMPTS {
            let renewal = self.clear_way((locks, &unlocked), &mut contention, guard);
            let Renewal { draft, edits, .. } = renewal.await?;
            let (started, at) = (Instant::now(), self.worker.stream().head());
            if self.copy.is_none() && Load::blocker_of_edit(self.table, &at).is_some() {
                return Err(concurrent_change());
            }
            self.hold.migrations.advance(&mut self.observed, at.position).await?;
            let absorption = Command::Absorb(guard.run(self.inspect()).await?);
            let renewal = Phases { edits: edits.clone(), migration: None }.declaration(&draft);
            locks.check_held()?;
            let commands = vec![renewal, absorption];
            let relations = self.observed.relations.clone();
            let mut commit_request =
                CommitRequest { commands, relations, ..migrations.validation(&self.observed) };
            commit_request
                .reads
                .extend(self.checked_against(draft.base()).into_iter().map(Read::Table));
            commit_request.notifications.clone_from(&self.observed.notifications);
            locks.end_with(&mut commit_request)?;
            let run = started.elapsed();
            match self
                .worker
                .contend(commit_request, (run, Retry::Ours), &mut contention, guard)
                .await
            {
                Ok(position) => return Ok(position),
                Err(Refusal::Conflict { .. }) => {}
                Err(Refusal::Rejected(lost)) if lost.code == SqlState::SERIALIZATION_FAILURE => {
                    migrations.latest().await?;
                }
                Err(refusal) => return Err(refusal.into()),
            }
        }
        Err(cut_off())
    }

    /// Waits for the table's writers, and for the migrations and loads that are in the way. Gives the table's renewal.
    /// While it waits for the latter, it may go back to its `unlocked` holdings.
    async fn clear_way(
        &mut self,
        (locks, unlocked): (&mut RelationLocks, &Holdings),
        contention: &mut Contention,
        guard: &Guard,
    ) -> Result<Renewal> {
        let (migrations, id) = (self.hold.migrations.clone(), locks.id());
        let used = self.observed.relations.clone();
        let is_free =
            |step: &Step| !step.state.locks.others(id).any(|it| used.conflicts_with(&it.held));
        loop {
            self.lock_out_writers(locks, guard).await?;
            // A table can be dropped only once its loads have been aborted.
            let renewal = migrations.renewal(&[self.table], OldRows::Kept).await?;
            let renewal = renewal.ok_or_else(concurrent_change)?;
            if renewal.blocker.is_none() && is_free(renewal.draft.origin()) {
                return Ok(renewal);
            }
            contention.release();
            // Loads of a parent would otherwise starve it. Those that wait only for older tables form no cycle.
            let own = ObjectId::Table(self.table);
            let mut others = renewal.draft.origin().state.locks.others(id);
            if renewal.blocker.is_some()
                || others
                    .any(|it| used.conflicts_with(&it.held) && it.held.ids().any(|it| it >= own))
            {
                locks.roll_back(unlocked);
            }
            let wait = async {
                match renewal.blocker {
                    Some(id) => locks.outlast(id).await,
                    None => locks
                        .wait(Awaited::Weak(used.clone()), migrations.until(is_free))
                        .await
                        .map(drop),
                }
            };
            guard.wait(Instant::now(), wait).await.map_err(harmless)?;
        }
    }

    /// Meanwhile it can be cancelled, and keeps its transaction's reads within the log's memory.
    async fn lock_out_writers(&mut self, locks: &mut RelationLocks, guard: &Guard) -> Result<()> {
        let _waiting = guard.activity.waiting(LockWait::Relation);
        let locked = locks.lock_for_load(self.table, self.hold.id);
        let failure = async {
            loop {
                sleep(REPORT_INTERVAL).await;
                guard.interrupt.end_if_abandoned();
                let is_held = self.hold.check(&self.worker.stream().head());
                match is_held.and(self.confirm_reads().await) {
                    Err(error) if error.code != SqlState::CANNOT_CONNECT_NOW => return error,
                    _ => {}
                }
            }
        };
        guard.wait(Instant::now(), unless(locked, failure)).await
    }
}
