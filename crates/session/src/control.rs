//! The statements that act on the session rather than on data, with PostgreSQL's tags and warnings.

use weir_cluster::MigrationId;
use weir_sql::{Statement, TransactionModes};
use weir_txn::outcome::Outcome;
use weir_txn::statement::Source;
use weir_types::{Error, Notice, Result, SqlState};

use super::Session;
use crate::transaction::whole_block::WholeBlock;

impl Session {
    pub(super) async fn control(&mut self, statement: &Statement) -> Result<Outcome> {
        let (verb, result) = match statement {
            Statement::Empty => return Ok(Outcome::Empty),
            Statement::Show(name) => return self.show(name.as_deref()).map(Outcome::Rows),
            Statement::Commit { chain } => return self.end(true, *chain).await,
            Statement::Rollback { chain } => return self.end(false, *chain).await,
            Statement::Begin(modes) => ("BEGIN", self.begin(*modes)),
            Statement::StartTransaction(modes) => ("START TRANSACTION", self.begin(*modes)),
            Statement::Savepoint(name) => ("SAVEPOINT", self.savepoint(name)),
            Statement::Release(name) => ("RELEASE", self.release(name)),
            Statement::RollbackTo(name) => ("ROLLBACK", self.roll_back_to(name)),
            Statement::SetTransaction(modes) => ("SET", self.set_modes(*modes)),
            Statement::SetSessionCharacteristics(modes) => ("SET", self.set_default_modes(*modes)),
            Statement::SetConstraints { names, deferred } => {
                ("SET CONSTRAINTS", Box::pin(self.set_constraints(names, *deferred)).await)
            }
            Statement::Set { name, value, local } => {
                ("SET", self.set(name, value.as_deref(), *local))
            }
            Statement::AlterSystem { name, value } => {
                ("ALTER SYSTEM", self.alter_system(name, value.as_deref()).await)
            }
            Statement::CancelMigration(id) => {
                self.check_writable("CALL")?;
                ("CALL", Box::pin(self.worker.migrations().cancel(MigrationId(*id))).await)
            }
            Statement::Subscription(it) => (it.tag(), Box::pin(self.change_subscription(it)).await),
            Statement::Reset(Some(name)) => ("RESET", self.set(name, None, false)),
            Statement::Reset(None) => {
                self.settings.reset_all();
                ("RESET", Ok(()))
            }
            Statement::Listen(channel) => ("LISTEN", Box::pin(self.listen(channel)).await),
            Statement::Unlisten(channel) => ("UNLISTEN", self.unlisten(channel.as_deref())),
            Statement::Notify { channel, payload } => {
                ("NOTIFY", self.notify(Some(channel), payload))
            }
            Statement::DiscardAll => ("DISCARD ALL", Box::pin(self.discard_all()).await),
            Statement::DiscardTemporary => {
                ("DISCARD TEMP", Box::pin(self.discard_temporary()).await)
            }
            Statement::DiscardSequences => {
                self.last_values.clear();
                ("DISCARD SEQUENCES", Ok(()))
            }
            Statement::Nothing(verb @ "VACUUM") => (*verb, self.refuse_in_block(verb)),
            Statement::Nothing(verb) => (*verb, Ok(())),
            Statement::Close(Some(name)) => ("CLOSE CURSOR", self.close_cursor(Some(name))),
            Statement::Close(None) => ("CLOSE CURSOR ALL", self.close_cursor(None)),
            Statement::Prepare { name, statement, params } => {
                ("PREPARE", self.keep(name, &Source::new(statement.clone(), params.clone())).await)
            }
            Statement::Deallocate(Some(name)) => {
                self.statement(name)?;
                self.close_statement(name);
                ("DEALLOCATE", Ok(()))
            }
            Statement::Deallocate(None) => {
                self.close_statements();
                ("DEALLOCATE ALL", Ok(()))
            }
            other => unreachable!("{other:?} acts on data"),
        };
        self.locks.locker.flush().await;
        result.map(|()| Outcome::done(verb))
    }

    /// Weir could run `what` in a block, but a script that did so would fail on PostgreSQL.
    pub(super) fn refuse_in_block(&self, what: &str) -> Result<()> {
        if self.in_block() {
            let message = format!("{what} cannot run inside a transaction block");
            return Err(Error::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        Ok(())
    }

    /// Statements that came earlier in the same batch become part of the block.
    fn begin(&mut self, modes: TransactionModes) -> Result<()> {
        if self.in_block() {
            let message = "there is already a transaction in progress";
            self.notices.push(Notice::warning(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        if self.whole_block == Some(WholeBlock::Expected) {
            self.whole_block = Some(WholeBlock::Begun);
        }
        self.open_implicit().explicit = self.whole_block.is_none();
        self.set_modes(modes)
    }

    async fn end(&mut self, commit: bool, chain: bool) -> Result<Outcome> {
        if chain {
            self.block(if commit { "COMMIT AND CHAIN" } else { "ROLLBACK AND CHAIN" })?;
        } else if let Some(block) = &mut self.whole_block {
            *block = WholeBlock::Committing;
        } else if !self.in_block() {
            let message = "there is no transaction in progress";
            self.notices.push(Notice::warning(SqlState::NO_ACTIVE_SQL_TRANSACTION, message));
        }
        let open = self.transaction.as_ref();
        let commit = commit && !open.is_some_and(|open| open.failed);
        let modes = TransactionModes {
            isolation: open.map(|open| open.isolation),
            read_only: open.map(|open| open.read_only),
        };
        let held = if commit { Box::pin(self.set_held_aside()).await } else { Ok(Vec::new()) };
        let held = held.inspect_err(|_| self.roll_back())?;
        // How they were used is not forgotten yet: it says whether a batch that conflicts can be run again.
        self.portals.close_from(0);
        if commit {
            self.commit().await?;
        } else {
            super::pace(self.fuel_to_end()).await;
            self.roll_back();
            self.relation_locks.release();
        }
        self.whole_block = None;
        self.portals.take_back(held);
        self.relation_locks.until_released().await;
        self.portals.end_transaction();
        self.locks.locker.flush().await;
        if chain {
            self.begin(modes)?;
        }
        Ok(Outcome::done(if commit { "COMMIT" } else { "ROLLBACK" }))
    }

    pub(super) fn set_modes(&mut self, modes: TransactionModes) -> Result<()> {
        match &mut self.transaction {
            Some(open) => {
                open.set_isolation(modes.isolation.unwrap_or(open.isolation))?;
                open.set_read_only(modes.read_only.unwrap_or(open.read_only))?;
            }
            None => self.warn_outside_block("SET TRANSACTION"),
        }
        Ok(())
    }

    /// The floor stays: a pooled connection's next user loses nothing by it.
    async fn discard_all(&mut self) -> Result<()> {
        if self.transaction.is_some() {
            let message = "DISCARD ALL cannot run inside a transaction block";
            return Err(Error::new(SqlState::ACTIVE_SQL_TRANSACTION, message));
        }
        self.close_statements();
        self.portals.close_all();
        self.listening = None;
        self.last_values.clear();
        self.set(crate::settings::USER, None, false)?;
        self.locks.locker.rewind(&Default::default());
        self.settings.reset_all();
        let discarded = self.discard_temporary().await;
        // Even if they are left to be swept, a pooled connection's next user must not find them.
        self.settings.set_temporary(None);
        discarded
    }

    pub(super) fn warn_outside_block(&mut self, what: &str) {
        let error = outside_block(what);
        self.notices.push(Notice::warning(error.code, error.message.clone()));
    }
}

pub(super) fn outside_block(what: &str) -> Error {
    let message = format!("{what} can only be used in transaction blocks");
    Error::new(SqlState::NO_ACTIVE_SQL_TRANSACTION, message)
}
