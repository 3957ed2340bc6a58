//! The commit of a transaction that has changed the schema.
//!
//! Its statements were bound when they ran. What they made of the catalog is merged with what others have made of it
//! since, and the transaction fails if the two meet. Its writes are [prepared](weir_txn::commit) like any others.
//!
//! A change takes effect where it is published, so that is where its transaction's reads must hold
//! and its rows are written. The gateway [holds](Hold) such a migration, and publishes it itself.

use std::sync::Arc;

use tokio::time::sleep;
use weir_cluster::Command;
use weir_log::Step;
use weir_plan::Catalog;
use weir_txn::commit::{Committing, REFRESH_INTERVAL};
use weir_txn::contention::Contention;
use weir_txn::follow::{MAX_ATTEMPTS, concurrent_change, harmless};
use weir_txn::interrupt::Guard;
use weir_txn::relation_locks::RelationLocks;
use weir_txn::schema::draft::Draft;
use weir_types::{Error, Position, Result, SqlState};

use super::{Attempt, Hold, Race, commit_request_of};
use crate::Migrations;
use crate::wait::{Wait, unless};

impl Migrations {
    /// Commits a transaction that has made `staged` of the catalog. Returns once every connection sees it.
    /// If its migration steps back, that is added to `spares`.
    pub(crate) async fn run_transaction(
        &self,
        staged: &Draft,
        transaction: &mut Committing,
        (locks, contention, spares): (&mut RelationLocks, &mut Contention, &mut Vec<Hold>),
        guard: &Guard,
    ) -> Result<Position> {
        transaction.will_publish(staged, guard);
        let mut wait = Wait::new(self, locks);
        let ended = async {
            let (attempt, draft) = self
                .declare_transaction(staged, transaction, (&mut wait, contention), guard)
                .await?;
            let Attempt::Held(at, hold) = attempt else { return Ok((attempt, draft)) };
            let published =
                self.publish(transaction, (&draft, at, &hold), (&mut wait, contention), guard);
            let published = published.await;
            if let Err(error) = &published {
                // One that has read the schema is staged again only if that is as it was.
                let keeps_work = error.code == SqlState::DEADLOCK_DETECTED
                    && draft.origin().state.can_resume_migrations()
                    && !transaction.has_seen_schema()
                    && !staged.has_skipped();
                if keeps_work && self.step_back(hold.id).await.is_ok() {
                    spares.push(hold);
                } else if error.code != SqlState::STATEMENT_COMPLETION_UNKNOWN {
                    // If this fails, the migration is abandoned a moment later.
                    let _ = self.abort(hold.id, error.clone()).await;
                }
            }
            Ok::<_, Error>((Attempt::Done(published?), draft))
        };
        let ended = ended.await;
        // After a deadlock it may be staged again.
        if !ended.as_ref().is_err_and(|error| error.code == SqlState::DEADLOCK_DETECTED) {
            wait.locks.release();
        }
        wait.end().await;
        let (attempt, draft) = ended?;
        let position = match attempt {
            Attempt::Done(position) => position,
            Attempt::Declared(at) => self.outcome(draft.migration_id(), at, guard).await?,
            _ => unreachable!("it has got into the log"),
        };
        self.announce(position).await?;
        Ok(position)
    }

    /// Makes attempts until one gets into the log.
    async fn declare_transaction(
        &self,
        staged: &Draft,
        transaction: &mut Committing,
        (wait, contention): (&mut Wait<'_>, &mut Contention),
        guard: &Guard,
    ) -> Result<(Attempt, Draft)> {
        let (mut attempts, statements) = (0..MAX_ATTEMPTS, staged.statements().unwrap_or_default());
        while !attempts.is_empty() {
            let race = Race::in_turn(self, contention, guard).await?;
            let step = self.latest().await?;
            let draft = staged.merged_into(&step)?;
            transaction.refresh(&step, draft.catalog().clone()).await?;
            let attempt =
                self.attempt((&draft, &statements), Some(transaction), wait, race).await?;
            if let Attempt::Blocked(_) | Attempt::Unlocked(_) | Attempt::HeldBack = attempt {
                // The commits that it waits for may be held back by its read locks.
                contention.release();
            }
            let conflict = self
                .keep_fresh(transaction, |step| Ok(staged.merged_into(step)?.catalog().clone()));
            match attempt {
                Attempt::Blocked(id) => {
                    unless(wait.for_migration(&draft, id, guard), conflict).await?
                }
                Attempt::HeldBack => unless(self.make_way_for_split(guard), conflict).await?,
                Attempt::Unlocked(wanted) => {
                    unless(wait.for_locks(&draft, &wanted, guard), conflict).await?;
                }
                Attempt::Overtaken => _ = attempts.next(),
                attempt => return Ok((attempt, draft)),
            }
        }
        Err(concurrent_change())
    }

    /// Refreshes a transaction that is waiting, so that a conflict ends the wait early and a long wait makes none of its
    /// own. `catalog_at` gives what it would make of a step's catalog. Ends only with an error.
    async fn keep_fresh(
        &self,
        transaction: &mut Committing,
        catalog_at: impl Fn(&Arc<Step>) -> Result<Arc<Catalog>>,
    ) -> Error {
        loop {
            sleep(REFRESH_INTERVAL).await;
            let step = self.0.stream.head();
            match async { transaction.refresh(&step, catalog_at(&step)?).await }.await {
                Err(error) if error.code != SqlState::CANNOT_CONNECT_NOW => return error,
                _ => {}
            }
        }
    }

    /// Does the work of a migration that was `declared`, and commits `transaction` with its publication.
    async fn publish(
        &self,
        transaction: &mut Committing,
        (draft, declared, hold): (&Draft, Position, &Hold),
        (wait, contention): (&mut Wait<'_>, &mut Contention),
        guard: &Guard,
    ) -> Result<Position> {
        self.reach(declared).await.map_err(harmless)?;
        wait.before_publishing(hold.id);
        let wanted = draft.locks_to_publish();
        let prepared = async {
            let is_backfilled =
                |step: &Step| step.state.migrations.get(&hold.id).is_none_or(|m| m.is_backfilled());
            self.until(is_backfilled).await?;
            self.prepare(hold.id).await?;
            if !wait.holds(&wanted)? {
                hold.check(&self.0.stream.head())?;
                contention.release();
            }
            wait.for_locks(draft, &wanted, guard).await?;
            self.0.gateway.check_bounds_of(draft).await
        };
        let work = unless(prepared, self.keep_fresh(transaction, |step| hold.catalog_at(step)));
        guard.run(work).await.map_err(harmless)?;
        for _ in 0..MAX_ATTEMPTS {
            guard.check()?;
            let race = Race::new(contention, guard);
            let step = self.latest().await?;
            if !wait.holds(&wanted)? {
                hold.check(&step)?;
                wait.for_locks(draft, &wanted, guard).await?;
                continue;
            }
            transaction.refresh(&step, hold.catalog_at(&step)?).await?;
            let mut commit_request = commit_request_of(transaction, Some(hold.id)).await?;
            wait.locks.end_with(&mut commit_request)?;
            // An empty declaration has it refused unless the catalog is still the one that was checked.
            let base = step.state.catalog.version();
            commit_request.commands.insert(0, Command::Publish(hold.id));
            let unchanged = Command::Declare { base, edits: Vec::new(), migration: None };
            if let Some(position) = race.run(self, unchanged, commit_request).await? {
                return Ok(position);
            }
        }
        Err(concurrent_change())
    }
}
