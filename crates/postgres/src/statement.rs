//! Runs one statement of either protocol, and runs its implicit transaction again if that conflicts.

use std::pin::pin;
use std::sync::Arc;

use weir_session::{Company, Formats, Input, Outcome, Portal, Prepared, TransactionStatus};
use weir_types::{Result, Value};

use crate::connection::Connection;
use crate::copy::Copied;

/// How often migrations may change the columns of a statement that its client has not prepared, while it runs.
pub(crate) const MAX_REBINDS: u32 = 32;

/// A statement to run, with all that shapes its reply.
#[derive(Clone, Copy)]
pub(crate) struct Request<'a> {
    pub statement: &'a Arc<Prepared>,
    pub params: &'a [Value],
    pub formats: &'a Formats,
    /// Whether the reply starts by describing its rows, so that the client knows nothing of them before.
    pub describes: bool,
}

impl<'a> Request<'a> {
    pub(crate) fn of(portal: &'a Portal) -> Request<'a> {
        let Portal { statement, params, formats, .. } = portal;
        Request { statement, params, formats, describes: false }
    }

    pub(crate) fn simple(statement: &'a Arc<Prepared>, params: &'a [Value]) -> Request<'a> {
        Request { statement, params, formats: const { &Formats::TEXT }, describes: true }
    }
}

/// What came of a statement that has not failed. An error always ends its batch, so this is the only way
/// to another try: one from an earlier statement that was run again cannot be taken for this one's.
pub(crate) enum Ran {
    Done(Outcome),
    /// The catalog has changed its columns or its parameters. It had no effect, and its transaction goes on.
    Outdated,
}

impl Ran {
    /// The outcome of a statement that its client has prepared.
    pub(crate) fn or_outdated(self) -> Result<Outcome> {
        match self {
            Ran::Done(outcome) => Ok(outcome),
            Ran::Outdated => Err(Prepared::outdated()),
        }
    }
}

impl Connection {
    /// Runs a statement that may have to wait.
    pub(crate) async fn run(&mut self, request: Request<'_>, company: Company) -> Result<Ran> {
        self.run_with(request.statement, &Input::Params(request.params.into()), company).await
    }

    /// Runs a `COPY ... FROM STDIN`. A Sync means nothing until its last row has come, so only then can
    /// the company of an Execute be told.
    pub(crate) async fn run_copy(
        &mut self,
        request: Request<'_>,
        company: Option<Company>,
    ) -> Result<Ran> {
        // The request for its rows takes all earlier replies along.
        self.lock_before_reply().await?;
        let mut lease = self.session.lease();
        let begun = self.session.begin_copy(request.statement);
        let (mut copying, is_unqueued) = self.wire.meanwhile(begun).await?;
        let was_idle = self.session.status() == TransactionStatus::Idle;
        let copied = Box::pin(self.copy_in((&mut copying, is_unqueued), &mut lease)).await?;
        let company = match company {
            Some(company) => company,
            None => self.company().await?,
        };
        let batch = match copied {
            Copied::Held(batch) => batch,
            Copied::Staged(load) => {
                let commits = company == Company::Alone && was_idle;
                return Box::pin(self.session.end_load(*load, commits)).await.map(Ran::Done);
            }
        };
        // Its rows cannot be asked for again.
        let input = Input::Rows(copying.clone(), batch.rows.clone());
        let outcome = match self.run_with(request.statement, &input, company).await {
            Ok(ran) => ran.or_outdated()?,
            Err(error) => return Err(Box::pin(batch.blame(copying.plan(), error)).await),
        };
        if self.session.in_implicit_transaction() {
            self.transcript.keep_copied(input, lease);
        }
        Ok(Ran::Done(outcome))
    }

    async fn run_with(
        &mut self,
        statement: &Arc<Prepared>,
        input: &Input,
        company: Company,
    ) -> Result<Ran> {
        let outcome = loop {
            if self.session.interrupt().end_if_abandoned() {
                self.session.interrupt().check()?;
            }
            let implicit = self.session.in_batch()
                || ((company != Company::Alone || statement.defers_its_effect())
                    && !self.session.in_block());
            if implicit {
                self.transcript.begin(&mut self.session);
                self.note_unseen();
            }
            let interrupt = statement.is_abandonable().then(|| self.session.interrupt().clone());
            let watched = {
                // Whoever takes a future by value makes room for it twice.
                let work = pin!(self.session.execute(statement, input, company));
                match &interrupt {
                    Some(interrupt) => self.wire.watching(work, interrupt).await,
                    None => (self.wire.meanwhile(work).await, false),
                }
            };
            let result = self.after_watch(watched);
            match result {
                Err(error) if error == Prepared::outdated() => return Ok(Ran::Outdated),
                Err(error) if implicit => Box::pin(self.start_over(error, false)).await?,
                result => break result?,
            }
        };
        Ok(Ran::Done(outcome))
    }
}
