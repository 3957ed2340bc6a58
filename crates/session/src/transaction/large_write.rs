//! An `UPDATE` or a `DELETE` that is too large for the log. Its changes are staged at the shards, as a large `COPY`'s
//! rows are, and take effect by one small entry.
//!
//! Its table is locked against other writers meanwhile, so that it need not be run twice. Readers go on, and so do the
//! writers of other tables, unless they have made an autocommit statement that reads those tables fail once. A transaction
//! at `READ COMMITTED` must not fail for them, so it also locks the tables in which its constraints look.

use std::collections::BTreeSet;

use tokio::time::Instant;
use weir_exec::{Part, is_too_many_rows};
use weir_expr::Context;
use weir_jobs::Load;
use weir_log::CommitRequestSize;
use weir_plan::{LockMode, ObjectId, Plan, Read, Relations};
use weir_sql::Statement;
use weir_txn::activity::LockWait;
use weir_txn::grant::is_crowded;
use weir_txn::outcome::{Outcome, Tag};
use weir_txn::relation_locks::Patience;
use weir_txn::statement::Prepared;
use weir_txn::writes::verb;
use weir_types::{Change, Error, Result, SqlState, TableId};

use crate::{Input, Session};

/// An autocommit statement with more rows is staged. As one entry they would hold up every table for a good part of a second.
const MAX_LOGGED_ROWS: usize = 100_000;
/// Fewer rows are seldom too large for the log, and are not measured before the commit.
const MIN_MEASURED_ROWS: u64 = 10_000;

/// How an attempt to stage a statement ended.
enum Staging {
    Done(Outcome),
    /// It cannot be run in parts.
    Impossible,
    /// It has read a table that it must lock first.
    Unlocked,
}

/// Its table, its rows, and whether it is an `UPDATE`, if it is a statement that can be staged.
fn target_of(statement: &Statement) -> Option<(TableId, &Plan, bool)> {
    match statement {
        Statement::Update(it) if it.returning.is_none() => Some((it.table, &it.source, true)),
        Statement::Delete(it) if it.returning.is_none() => Some((it.table, &it.source, false)),
        _ => None,
    }
}

/// The most rows that an autocommit `statement` is to change through the log.
pub(crate) fn max_logged_rows(statement: &Statement) -> Option<usize> {
    target_of(statement).map(|_| MAX_LOGGED_ROWS)
}

fn is_too_large(error: &Error) -> bool {
    is_too_many_rows(error)
        || error.code == SqlState::OUT_OF_MEMORY
        || weir_log::is_too_large(error)
}

/// About how large a commit request of these is.
fn submitted_bytes(changes: &[Change], reads: &[Read]) -> usize {
    const ITEM_BYTES: usize = 16;
    let rows = changes.iter().flat_map(|change| [&change.before, &change.after]).flatten();
    let keys = reads.iter().map(|read| match read {
        Read::Key(_, key) | Read::Presence(_, key) => key.as_bytes().len(),
        Read::Range(_, key, range) => key.as_bytes().len() + range.size(),
        Read::Table(_) | Read::Schema(_) => 0,
    });
    let contents: usize = rows.map(|row| row.as_bytes().len()).chain(keys).sum();
    contents + ITEM_BYTES * (changes.len() + reads.len())
}

impl Session {
    /// The `outcome` of an autocommit statement, unless that has failed for its size and can be staged instead.
    pub(crate) async fn stage_alone_after(
        &mut self,
        outcome: Result<Outcome>,
        (statement, input): (&Prepared, &Input),
    ) -> Result<Outcome> {
        let error = match outcome {
            Err(error)
                if is_too_large(&error)
                    && target_of(&statement.last_binding().statement).is_some() =>
            {
                error
            }
            outcome => return outcome,
        };
        let (mut read, is_patient) = (BTreeSet::new(), self.can_outwait_others(input));
        let mut turn = self.turn_of_autocommit(input);
        loop {
            self.open_implicit();
            let earlier = &Relations::default();
            let run = async {
                let staging =
                    self.stage_write((statement, input), (&mut read, false), earlier).await?;
                let Staging::Done(outcome) = staging else {
                    return Ok(None);
                };
                self.commit().await.map(|()| Some(outcome))
            };
            let outcome = Box::pin(run).await;
            if !matches!(outcome, Ok(Some(_))) {
                self.roll_back();
            }
            match outcome {
                Ok(Some(outcome)) => return Ok(outcome),
                Ok(None) if is_too_many_rows(&error) => {
                    return Box::pin(self.write_with_locks(statement, input)).await;
                }
                Ok(None) => return Err(error),
                Err(lost) if lost.code == SqlState::SERIALIZATION_FAILURE => self.guard.check()?,
                Err(error) if is_patient && is_crowded(&error) => self.guard.check()?,
                Err(error) => Box::pin(self.guard.run(turn.wait_after(error))).await?,
            }
        }
    }

    /// Likewise in a transaction that had changed nothing before. It is also staged if its commit would be refused.
    /// The transaction's `earlier` statements have used those relations.
    pub(crate) async fn stage_after(
        &mut self,
        outcome: Result<Outcome>,
        (statement, input): (&Prepared, &Input),
        earlier: &Relations,
    ) -> Result<Outcome> {
        let Some(error) = self.excess(&statement.last_binding().statement, &outcome) else {
            return outcome;
        };
        self.data().workspace.transaction.undo_writes();
        self.data().replay.give_up();
        let (mut read, locks_all) = (BTreeSet::new(), self.is_read_committed());
        let unlocked = self.relation_locks.savepoint();
        let mut turn = self.grant.turn_to_write();
        // Each turn but the last adds a table, or has more memory.
        loop {
            let staging = self.stage_write((statement, input), (&mut read, locks_all), earlier);
            match Box::pin(staging).await {
                Ok(Staging::Done(outcome)) => return Ok(outcome),
                Ok(Staging::Impossible) => return Err(error),
                // It asks for all of them at once, since a writer of one may go on to another.
                Ok(Staging::Unlocked) => self.relation_locks.roll_back(&unlocked),
                Err(error) => {
                    self.relation_locks.roll_back(&unlocked);
                    Box::pin(self.guard.run(turn.wait_after(error))).await?;
                }
            }
        }
    }

    /// The relations that the open transaction's statements have used. It may have locked more, by preparing others.
    pub(crate) fn relations_used(&self) -> Relations {
        let Some(data) = self.transaction.as_ref().and_then(|open| open.data.as_ref()) else {
            return Relations::default();
        };
        data.workspace.relations().iter().chain(data.view_reads.relations().iter()).collect()
    }

    /// Gives up the locks on the `relations` of the running statement, and what it has read under them, as far as no
    /// `earlier` one has used them. It has written nothing, and its client has seen nothing.
    fn give_up_relations(&mut self, relations: &Relations, earlier: &Relations) {
        let unused = relations.without(earlier);
        self.relation_locks.give_up(&unused);
        if self.executor().is_some() {
            let tables = unused.ids().filter(|&id| !earlier.names(id)).filter_map(|id| match id {
                ObjectId::Table(table) => Some(table),
                _ => None,
            });
            let workspace = &mut self.data().workspace;
            workspace.transaction.forget_reads(&tables.collect());
            workspace.stop_using(&unused);
        }
    }

    /// Why the transaction's first change, which came to `outcome`, is too large for the log, if it is and can be staged.
    pub(super) fn excess(&self, statement: &Statement, outcome: &Result<Outcome>) -> Option<Error> {
        let transaction = self.executor().filter(|_| target_of(statement).is_some())?;
        match outcome {
            Err(error) if is_too_large(error) => Some(error.clone()),
            Ok(Outcome::Done(tag)) if tag.count >= Some(MIN_MEASURED_ROWS) => {
                let (reads, changes) = transaction.finish();
                let successions: usize = transaction.successions().map(|it| it.size()).sum();
                let bytes = submitted_bytes(&changes, &reads) + successions;
                let size = CommitRequestSize { bytes, rows: changes.len(), reads: reads.len() };
                size.check(&self.worker.stream().head().state.placement).err()
            }
            _ => None,
        }
    }

    /// Stages a statement. It locks the tables that an earlier attempt has `read`, and adds its own. If it `locks_all`
    /// that it reads, it stops as soon as it has added one.
    async fn stage_write(
        &mut self,
        (statement, input): (&Prepared, &Input),
        (read, locks_all): (&mut BTreeSet<TableId>, bool),
        earlier: &Relations,
    ) -> Result<Staging> {
        let (guard, since) = (self.guard.clone(), Instant::now());
        let unlocked = self.relation_locks.savepoint();
        let (binding, mut load) = loop {
            let binding = self.binding_of_write(statement, input).await?;
            // A migration that it waits for would have to step back for any lock that it kept.
            self.relation_locks.roll_back(&unlocked);
            self.give_up_relations(&binding.relations, earlier);
            let Some((table, ..)) = target_of(&binding.statement) else {
                return Ok(Staging::Impossible);
            };
            // Two that each kept a writer's lock while they waited for the stronger one would deadlock.
            self.relation_locks.stop_writing_to(table);
            let latest = guard.run(self.worker.latest()).await?;
            if let Some(id) = Load::blocker_of_edit(table, &latest) {
                guard.wait(since, self.relation_locks.outlast(id)).await?;
                continue;
            }
            read.retain(|&other| other != table && latest.state.catalog.table(other).is_some());
            let others = read.iter().map(|&other| (ObjectId::Table(other), LockMode::Share));
            let wanted =
                Relations::from_iter(others.chain([(ObjectId::Table(table), LockMode::Exclusive)]));
            let waiting = guard.activity.waiting(LockWait::Relation);
            guard.wait(since, self.relation_locks.lock(&wanted, true, Patience::Unlimited)).await?;
            drop(waiting);
            if self.pinned_catalog().is_some() && !self.is_read_committed() {
                let step = guard.run(self.worker.latest()).await?;
                self.refresh(step).await?;
            }
            self.ensure_snapshot().await?;
            let binding = self.admit(statement, Some(input)).await?;
            if target_of(&binding.statement).is_none_or(|(bound, ..)| bound != table) {
                continue;
            }
            let mut observed = self.observed().await?;
            observed.relations.extend(binding.relations.iter());
            let (bounds, now) = ((guard.clone(), self.grant.clone()), self.now());
            let migrations = self.worker.migrations();
            if let Some(load) =
                Load::begin(migrations, bounds, (table, None), observed, now).await?
            {
                break (binding, load);
            }
        };
        let target = target_of(&binding.statement).expect("it has been seen to have one");
        let context = &Context::new(input.params(), self.now());
        let workspace = &mut self.data().workspace;
        workspace.uses(&binding.relations);
        let transaction = &workspace.transaction;
        transaction.assume_read(target.0);
        let mut parts = guard.run(transaction.parts(target, context)).await?;
        let count = loop {
            let (part, known) = (guard.run(parts.next(transaction, context)).await?, read.len());
            read.extend(transaction.tables().into_iter().filter(|&other| other != target.0));
            match part {
                Part::Entangled => return Ok(Staging::Impossible),
                _ if locks_all && read.len() > known => return Ok(Staging::Unlocked),
                Part::Changes(changes) => load.edit(&changes).await?,
                Part::End(count) => break count,
            }
        };
        drop(parts);
        load.end().await?;
        if self.in_block() {
            load.check().await?;
        }
        self.keep_load(load);
        Ok(Staging::Done(Outcome::Done(Tag::counted(verb(&binding.statement), count))))
    }
}
