//! The right to write a subscription's tables. The log refuses whatever is submitted here once a later term has begun.
//!
//! After a commit request whose outcome is unknown, the term must be given up. The next claim settles what became of it.

use std::sync::Arc;

use tokio::task::JoinSet;
use weir_cluster::{
    ApplierCommand, Command, CommitRequest, Subscription, SubscriptionCommand,
    SubscriptionDefinition,
};
use weir_jobs::Migrations;
use weir_log::{Refusal, Step};
use weir_plan::{LockMode, ObjectId, SubscriptionId};
use weir_txn::Gateway;
use weir_txn::follow::{self, MAX_ATTEMPTS, concurrent_change, in_doubt};
use weir_txn::interrupt::Guard;
use weir_txn::schema::footprint::Footprint;
use weir_types::{Change, Error, Position, Result, SqlState};

use crate::editor::Editor;
use crate::wire::{Choice, Connection, History, Server};
use crate::{POSTPONED, SettingCheck, Upstreams};

/// Has a connection's queries fail rather than wait behind the upstream's own migrations.
pub const IMPATIENCE: &str = "SET lock_timeout = '100ms'";

/// One applier's term of one subscription.
#[derive(Clone)]
pub struct Term {
    pub gateway: Gateway,
    pub migrations: Migrations,
    pub check_setting: SettingCheck,
    pub id: SubscriptionId,
    pub number: u64,
    pub definition: Arc<SubscriptionDefinition>,
    /// A term keeps to one running server.
    pub choice: Choice,
    /// The history that this must have, if it is yet to be chosen.
    followed: Option<History>,
}

/// Whether a change of the schema may wait for other migrations, and be one itself.
#[derive(Clone, Copy, PartialEq)]
pub enum Haste {
    AtOnce,
    MayWait,
}

/// Submits a command that needs no term.
pub async fn submit(
    gateway: &Gateway,
    id: SubscriptionId,
    command: SubscriptionCommand,
) -> Result<Position> {
    let stream = gateway.stream();
    let empty = CommitRequest::new(stream.next_id(), stream.head().position);
    Ok(stream
        .submit(CommitRequest { commands: vec![Command::Subscription(id, command)], ..empty })
        .await?)
}

/// The error for an applier whose term is over.
pub fn superseded() -> Error {
    Error::new(SqlState::SERIALIZATION_FAILURE, "the subscription has moved on")
}

impl Term {
    /// Begins the next term. Gives a step at which it is the latest, and after which no earlier one commits.
    ///
    /// It is for a cutover if `is_ending`, and otherwise for following. A worker that is behind may have chosen the wrong one.
    pub async fn claim(
        upstreams: &Upstreams,
        id: SubscriptionId,
        is_ending: bool,
    ) -> Result<(Term, Arc<Step>)> {
        let gateway = &upstreams.0.gateway;
        let latest = gateway.latest().await?;
        let subscription = latest
            .state
            .subscriptions
            .get(id)
            .filter(|it| it.is_ending == is_ending && upstreams.applies_at(&latest));
        let subscription = subscription.ok_or_else(superseded)?;
        let term =
            Term { number: subscription.term + 1, ..Term::join(upstreams, id, subscription) };
        let claimed = submit(gateway, id, SubscriptionCommand::Claim(term.number)).await?;
        let step = gateway.reach(claimed).await?.outline();
        term.check(&step).map(|()| (term, step))
    }

    /// Joins the latest term of a `subscription`, to work beside its applier.
    pub fn join(upstreams: &Upstreams, id: SubscriptionId, subscription: &Subscription) -> Term {
        let (gateway, migrations) = (upstreams.0.gateway.clone(), upstreams.0.migrations.clone());
        let (number, definition) = (subscription.term, subscription.definition.clone());
        Term {
            gateway,
            migrations,
            check_setting: upstreams.0.check_setting,
            id,
            number,
            definition,
            choice: Choice::default(),
            followed: subscription.slot.as_ref().map(|it| it.history),
        }
    }

    /// The latest catalog, to read or to try changes on.
    pub async fn editor(&self) -> Result<Editor> {
        Ok(Editor::new(&self.gateway.latest().await?.outline(), &self.definition))
    }

    /// Fails if it is over by `step`.
    pub fn check(&self, step: &Step) -> Result<()> {
        let latest = step.state.subscriptions.get(self.id).map(|it| it.term);
        if latest == Some(self.number) { Ok(()) } else { Err(superseded()) }
    }

    /// Whether the cluster can record what came with format 5.
    pub fn has_format_5(&self) -> bool {
        self.gateway.stream().head().state.format.0 >= 5
    }

    pub fn server(&self) -> Result<Server> {
        let mut server = Server::of(&self.definition)?;
        (server.choice, server.followed) = (self.choice.clone(), self.followed);
        Ok(server)
    }

    /// A new connection to the upstream.
    pub async fn connect(&self) -> Result<Connection> {
        self.server()?.connect(&self.gateway).await
    }

    /// The same, for the commands of logical replication.
    pub async fn connect_for_replication(&self) -> Result<Connection> {
        self.server()?.connect_for_replication(&self.gateway).await
    }

    /// The same, with [`IMPATIENCE`].
    pub async fn connect_impatiently(&self) -> Result<Connection> {
        let mut connection = self.connect().await?;
        connection.query(IMPATIENCE).await.map(|_| connection)
    }

    /// Adds to `tasks` one that may plan and run statements.
    pub fn spawn<T: Send + 'static>(
        &self,
        tasks: &mut JoinSet<T>,
        task: impl Future<Output = T> + Send + 'static,
    ) {
        tasks.spawn(self.gateway.blocking_pool().movable(None, Box::pin(task)));
    }

    fn commit_request(&self, command: ApplierCommand, snapshot: Position) -> CommitRequest {
        let command =
            Command::Subscription(self.id, SubscriptionCommand::InTerm(self.number, command));
        CommitRequest {
            commands: vec![command],
            ..CommitRequest::new(self.gateway.stream().next_id(), snapshot)
        }
    }

    /// Submits `command` alone.
    pub async fn record(&self, command: ApplierCommand) -> Result<Position> {
        Ok(self.commit(command, Vec::new(), self.gateway.stream().head().position).await?)
    }

    /// Submits `command` with other `commands`, which need no term.
    pub async fn submit(&self, command: ApplierCommand, commands: Vec<Command>) -> Result<()> {
        let stream = self.gateway.stream();
        let mut commit_request = self.commit_request(command, stream.head().position);
        commit_request.commands.extend(commands);
        Ok(stream.submit(commit_request).await.map(drop)?)
    }

    /// Submits `command` with `changes`, which were made for the tables as they are defined at `snapshot`. No reads go
    /// with them, since nobody else writes those tables.
    pub async fn commit(
        &self,
        command: ApplierCommand,
        changes: Vec<Change>,
        snapshot: Position,
    ) -> Result<Position, Refusal> {
        let runs = changes.chunk_by(|a, b| a.table == b.table);
        let relations =
            runs.map(|run| (ObjectId::Table(run[0].table), LockMode::RowExclusive)).collect();
        self.gateway
            .stream()
            .submit(CommitRequest { changes, relations, ..self.commit_request(command, snapshot) })
            .await
    }

    /// Makes the change of the schema that `edit` stages, and returns once this worker has seen it take effect.
    ///
    /// It takes no locks, or one idle reader could stop the whole subscription. As on a standby, a transaction that has
    /// used the table reads on at its snapshot, and gets `40001` if it writes.
    pub async fn alter<T>(
        &self,
        haste: Haste,
        edit: impl Fn(&mut Editor) -> Result<T>,
    ) -> Result<T> {
        self.alter_with(ApplierCommand::Fence, haste, edit).await
    }

    /// The same, in one entry with `command`, unless there is nothing to change.
    pub async fn alter_with<T>(
        &self,
        command: ApplierCommand,
        haste: Haste,
        edit: impl Fn(&mut Editor) -> Result<T>,
    ) -> Result<T> {
        let stream = self.gateway.stream();
        for _ in 0..MAX_ATTEMPTS {
            let step = self.gateway.latest().await?;
            self.check(&step)?;
            let mut editor = Editor::new(&step, &self.definition);
            let stage = || Ok((edit(&mut editor)?, editor.phases(&self.gateway)?));
            let (outcome, phases) = Guard::default().run_blocking(stage).await?;
            let (draft, is_migration) = (editor.draft(), phases.migration.is_some());
            let blocker = Footprint::blocker(draft, &phases);
            if phases.result().is_empty() {
                return Ok(outcome);
            } else if haste == Haste::AtOnce && (is_migration || blocker.is_some()) {
                return Err(Error::new(POSTPONED, "it cannot be altered without a wait"));
            } else if let Some(id) = blocker {
                follow::outlast(stream, id).await?;
                continue;
            }
            let mut commit_request = self.commit_request(command.clone(), step.position);
            commit_request.commands.push(phases.declaration(draft));
            match stream.submit(commit_request).await.map_err(Error::from) {
                Ok(position) => drop(follow::reach(stream, position).await?),
                Err(lost) if lost.code == SqlState::SERIALIZATION_FAILURE => continue,
                Err(error) => return Err(error),
            }
            if is_migration {
                let end = follow::end_of(stream, draft.migration_id()).await?;
                end.state
                    .outcome(draft.migration_id())
                    .ok_or_else(in_doubt)?
                    .map_err(Error::clone)?;
            }
            return Ok(outcome);
        }
        Err(concurrent_change())
    }
}
