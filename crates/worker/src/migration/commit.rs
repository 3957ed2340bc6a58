//! Getting a schema change into the log, along with the reads and writes of its transaction.
//!
//! The statements are applied afresh to the latest catalog on every attempt, so a change fails only
//! if it no longer makes sense there, or if something that its transaction read has changed.

use weir_cluster::{Command, MigrationId, Submission};
use weir_exec::Transaction;
use weir_log::Refusal;
use weir_plan::{ObjectId, Read};
use weir_sql::ddl::Ddl;
use weir_types::{Change, Error, Notice, Position, Result, SequenceId, SqlState};

use super::footprint::{self, Footprint};
use super::phases::{Checks, Phases};
use super::{Draft, Migrations, concurrent_change, cut_off};
use crate::interrupt::Guard;

/// How often a change may lose the race for the catalog before it gives up.
pub(super) const MAX_ATTEMPTS: usize = 1000;

/// All that is to appear at one position.
pub(super) struct Proposal {
    statements: Vec<Ddl>,
    /// What must not have changed since `snapshot`.
    reads: Vec<Read>,
    snapshot: Position,
    writes: Option<Writes>,
}

/// Rows and sequence values, named by the ids of the draft that they were written against.
struct Writes {
    draft: Draft,
    changes: Vec<Change>,
    draws: Vec<(SequenceId, u64)>,
}

/// How an attempt to declare a change ended, unless it failed.
enum Attempt {
    /// It is complete at this position.
    Done(Position),
    /// It became a migration at this position, which the cluster will see through.
    Declared(Position),
    /// It became a migration at this position, which is to be published along with the writes.
    Held(Position, Hold),
    /// It must wait for this migration.
    Blocked(MigrationId),
    /// Another change got there first.
    Overtaken,
}

impl Proposal {
    pub fn alone(ddl: Ddl) -> Proposal {
        Proposal { statements: vec![ddl], reads: Vec::new(), snapshot: Position(0), writes: None }
    }

    /// For commands that are no statement, if `reads` are as they were at `snapshot`.
    pub fn of_reads(reads: Vec<Read>, snapshot: Position) -> Proposal {
        Proposal { statements: Vec::new(), reads, snapshot, writes: None }
    }

    pub fn reads(&self) -> &[Read] {
        &self.reads
    }

    /// A transaction that has written rows checks its new constraints itself, so as to see them.
    pub async fn of(draft: Draft, transaction: Transaction) -> Result<Proposal> {
        let (statements, snapshot) = (draft.statements().to_vec(), draft.origin().position);
        let draws = transaction.private_draws();
        let has_written = transaction.has_writes() || !draws.is_empty();
        for constraint in draft.constraints().iter().filter(|_| has_written) {
            transaction.verify(constraint, draft.origin().entry.time).await?;
        }
        let (reads, changes) = transaction.finish();
        let writes = has_written.then_some(Writes { draft, changes, draws });
        Ok(Proposal { statements, reads, snapshot, writes })
    }
}

impl Writes {
    /// The same writes against `draft`, in which the objects that they create may have other ids.
    fn translated(&self, draft: &Draft) -> Result<(Vec<Command>, Vec<Change>)> {
        let translate = |id: ObjectId| {
            let ours = self.draft.catalog().object(id)?;
            let theirs = draft.catalog().named(ours.name())?.id();
            let is_new = self.draft.base().object(id).is_none();
            (if is_new { draft.base().object(theirs).is_none() } else { theirs == id })
                .then_some(theirs)
        };
        let reserve = |&(id, to)| match translate(ObjectId::Sequence(id)) {
            Some(ObjectId::Sequence(sequence)) => Some(Command::Reserve { sequence, from: 0, to }),
            _ => None,
        };
        let change = |change: &Change| match translate(ObjectId::Table(change.table)) {
            Some(ObjectId::Table(table)) => Some(Change { table, ..change.clone() }),
            _ => None,
        };
        // An `IF NOT EXISTS` may now add a constraint that was never checked.
        let constrained = |draft: &Draft| -> Vec<_> {
            let table = |id| draft.catalog().table(id).map(|table| table.name.clone());
            draft.constraints().iter().map(|constraint| table(constraint.table())).collect()
        };
        let commands: Option<_> = self.draws.iter().map(reserve).collect();
        let translated = commands.zip(self.changes.iter().map(change).collect());
        translated
            .filter(|_| constrained(draft) == constrained(&self.draft))
            .ok_or_else(concurrent_change)
    }
}

impl Migrations {
    /// Returns once every connection sees the change, and its new views can be read.
    pub(super) async fn carry_out(
        &self,
        mut proposal: Proposal,
        guard: &Guard,
    ) -> Result<(Position, Vec<Notice>)> {
        for _ in 0..MAX_ATTEMPTS {
            let turn = self.0.turn.lock().await;
            let (mut draft, mut notices) = (Draft::new(&self.latest().await?), Vec::new());
            for ddl in &proposal.statements {
                notices.extend(draft.stage(ddl)?);
            }
            self.advance(&mut proposal, draft.origin().position).await?;
            let attempt = self.attempt(&proposal, &draft).await?;
            drop(turn);
            let position = match attempt {
                Attempt::Done(position) => position,
                Attempt::Declared(position) => {
                    self.outcome(draft.migration_id(), position, guard).await?
                }
                Attempt::Held(position, hold) => {
                    proposal.snapshot = position;
                    self.publish(proposal, &draft, hold, guard).await?
                }
                Attempt::Blocked(id) => {
                    guard.run(async { self.end_of(id).await.map_err(harmless) }).await?;
                    continue;
                }
                Attempt::Overtaken => continue,
            };
            self.announce(&draft, position, guard).await;
            return Ok((position, notices));
        }
        Err(concurrent_change())
    }

    /// Moves the proposal's snapshot up to the committed `position`, if its reads hold there.
    ///
    /// The log cannot tell a table that a submission creates from one that was dropped after its
    /// snapshot, so it refuses such writes unless the snapshot has the latest catalog.
    pub(super) async fn advance(&self, proposal: &mut Proposal, position: Position) -> Result<()> {
        if !proposal.reads.is_empty() {
            self.0
                .stream
                .submit(self.submission(proposal, Vec::new(), Vec::new()))
                .await
                .map_err(harmless)?;
        }
        proposal.snapshot = position;
        Ok(())
    }

    async fn attempt(&self, proposal: &Proposal, draft: &Draft) -> Result<Attempt> {
        let writes = proposal.writes.as_ref().map(|writes| writes.translated(draft)).transpose()?;
        let checks = if writes.is_some() { Checks::InTransaction } else { Checks::Online };
        let (draws, changes) = writes.unwrap_or_default();
        let mut phases = Phases::of(draft, checks)?;
        let blocker = Footprint::blocker(draft, &phases);
        if let Some(id) = blocker.or_else(|| footprint::unheeded(draft, &changes)) {
            return Ok(Attempt::Blocked(id));
        }
        let attempt = match &mut phases.migration {
            None if phases.edits.is_empty() && changes.is_empty() => {
                Some(Attempt::Done(draft.origin().position))
            }
            None => {
                let commands = [vec![phases.declaration(draft)], draws].concat();
                self.race(proposal, commands, changes).await?.map(Attempt::Done)
            }
            Some(_) if checks == Checks::Online => {
                let commands = vec![phases.declaration(draft)];
                self.race(proposal, commands, Vec::new()).await?.map(Attempt::Declared)
            }
            Some(migration) => {
                migration.holder = Some(self.0.endpoint.address().clone());
                let hold = Hold::new(self, draft.migration_id());
                let declared =
                    self.race(proposal, vec![phases.declaration(draft)], Vec::new()).await;
                declared.map_err(harmless)?.map(|position| Attempt::Held(position, hold))
            }
        };
        Ok(attempt.unwrap_or(Attempt::Overtaken))
    }

    /// Commits the writes together with the publication, once the backfill is done.
    async fn publish(
        &self,
        mut proposal: Proposal,
        draft: &Draft,
        hold: Hold,
        guard: &Guard,
    ) -> Result<Position> {
        let writes =
            proposal.writes.take().expect("only writes make a transaction hold a migration");
        let (draws, changes) = writes.translated(draft)?;
        let commands = [vec![Command::Publish(hold.id)], draws].concat();
        self.reach(proposal.snapshot).await.map_err(harmless)?;
        let prepared = self
            .until(|step| step.state.migrations.get(&hold.id).is_none_or(|m| m.is_backfilled()));
        guard.run(prepared).await.map_err(harmless)?;
        for _ in 0..MAX_ATTEMPTS {
            let step = self.latest().await?;
            if !step.state.migrations.contains_key(&hold.id) {
                return Err(step
                    .state
                    .abort_reason(hold.id)
                    .cloned()
                    .unwrap_or_else(concurrent_change));
            }
            self.advance(&mut proposal, step.position).await?;
            if let Some(position) = self.race(&proposal, commands.clone(), changes.clone()).await? {
                return Ok(position);
            }
        }
        Err(concurrent_change())
    }

    /// Where the commands and changes took effect, or `None` if they lost a race and had none.
    pub(super) async fn race(
        &self,
        proposal: &Proposal,
        commands: Vec<Command>,
        changes: Vec<Change>,
    ) -> Result<Option<Position>> {
        match self.0.stream.submit(self.submission(proposal, commands, changes)).await {
            Ok(position) => Ok(Some(position)),
            Err(Refusal::Conflict { .. }) => Ok(None),
            Err(Refusal::Rejected(lost)) if lost.code == SqlState::SERIALIZATION_FAILURE => {
                Ok(None)
            }
            Err(refusal) => Err(refusal.into()),
        }
    }

    pub(super) fn submission(
        &self,
        proposal: &Proposal,
        commands: Vec<Command>,
        changes: Vec<Change>,
    ) -> Submission {
        let empty = Submission::new(self.0.stream.next_id(), proposal.snapshot);
        Submission { reads: proposal.reads.clone(), commands, changes, ..empty }
    }

    /// A position at which the migration declared at `declared` has been published.
    async fn outcome(
        &self,
        id: MigrationId,
        declared: Position,
        guard: &Guard,
    ) -> Result<Position> {
        self.reach(declared).await?;
        let step = match guard.run(self.end_of(id)).await {
            // If the publication wins the race with this, the statement has succeeded after all.
            Err(stop) if stop.code == SqlState::QUERY_CANCELED => {
                self.abort(id, stop).await?;
                self.end_of(id).await?
            }
            step => step?,
        };
        step.state.abort_reason(id).cloned().map_or(Ok(step.position), Err)
    }

    /// Waits for what has been committed at `position` to be readable everywhere. Without its wait
    /// for new whole views it is only slow to read at first, so `guard` may cut that short.
    pub(super) async fn announce(&self, draft: &Draft, position: Position, guard: &Guard) {
        self.0.stream.everywhere(position).await;
        let built = async {
            self.reach(position).await?;
            for reader in draft.new_readers() {
                self.0.views.built(reader.id).await;
            }
            Ok(())
        };
        let _ = guard.run(built).await;
    }
}

/// The error for a step that leaves nothing that SQL can see, even if its own outcome is unknown.
pub(super) fn harmless(error: impl Into<Error>) -> Error {
    let error = error.into();
    if error.code == SqlState::STATEMENT_COMPLETION_UNKNOWN { cut_off() } else { error }
}

/// Keeps a migration from being taken for abandoned.
pub(super) struct Hold {
    migrations: Migrations,
    pub id: MigrationId,
}

impl Hold {
    pub fn new(migrations: &Migrations, id: MigrationId) -> Hold {
        migrations.0.held.lock().push(id);
        Hold { migrations: migrations.clone(), id }
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let mut held = self.migrations.0.held.lock();
        let at = held.iter().position(|id| *id == self.id).expect("it was pushed");
        held.swap_remove(at);
    }
}
