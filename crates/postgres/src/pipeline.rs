//! Looking ahead in a pipeline, so that its statements do not each wait for the one before.
//!
//! When a read has to wait, the reads behind it are started too. Consecutive writes share a round
//! trip to the log. The replies are the same as if each statement had waited for its turn.

use std::sync::Arc;

use weir_types::Result;
use weir_worker::{Company, Input, Outcome, Prepared};

use crate::connection::{Connection, Request};
use crate::extended::{Params, decode_params, parameter_types};
use crate::frontend::{self, Bind, Message, Target};

/// How many of a pipeline's writes may share a commit.
const MAX_WRITES_AHEAD: usize = 256;

impl Connection {
    /// Runs the statement of an Execute that may have to wait.
    pub(crate) async fn start(&mut self, request: Request<'_>) -> Result<Outcome> {
        if let Some(result) = self.written_ahead.pop_front() {
            return result;
        }
        // Reads before a batch's first write stand alone, so that a pipeline of them costs no more
        // under one Sync than under many.
        if request.statement.is_query() {
            self.read_ahead(request);
            return self.run(request, Company::Alone).await;
        }
        let company = self.company(request.statement).await?;
        let writes = self.lone_writes(request);
        if writes.len() > 1 {
            let work = async { Ok(self.session.write_together(writes).await) };
            self.written_ahead = self.wire.meanwhile(work).await?.into();
        }
        match self.written_ahead.pop_front() {
            Some(result) => result,
            None => self.run(request, company).await,
        }
    }

    /// `first` and the writes that directly follow it, each before a Sync of its own.
    ///
    /// These take effect before their turn, so they must be sure to get it. Each has arrived whole,
    /// and nothing between them can fail or change what the next one means.
    fn lone_writes(&self, first: Request) -> Vec<(Arc<Prepared>, Input)> {
        let is_describe =
            |message: &Message| matches!(message, Message::Describe(Target::Portal("")));
        let mut messages = frontend::arrived(&self.wire.input).peekable();
        let mut next = Some((first.statement.clone(), Params::from(first.params)));
        let mut writes = Vec::new();
        while let Some((statement, params)) = next.take()
            && writes.len() < MAX_WRITES_AHEAD
            && self.session.can_write_together(&statement)
            && let Some(Message::Sync) = messages.next()
        {
            writes.push((statement, Input::Params(params.as_slice().into())));
            if let Some(Message::Bind(bind @ Bind { portal: "", .. })) = messages.next()
                && let Ok(statement) = self.session.statement(bind.statement)
                && let Ok(params) = decode_params(&bind, statement, self.session.zone())
            {
                messages.next_if(is_describe);
                if let Some(Message::Execute { portal: "", .. }) = messages.next() {
                    next = Some((statement.clone(), params));
                }
            }
        }
        writes
    }

    /// Finds out whether a statement is the last before a Sync. A client cannot be waiting for a
    /// reply until it has sent a Sync or a Flush, so it is safe to wait for one of those.
    async fn company(&mut self, statement: &Prepared) -> Result<Company> {
        loop {
            let skipped = |message: &Message| matches!(message, Message::Close(_) | Message::Flush);
            match frontend::arrived(&self.wire.input).find(|message| !skipped(message)) {
                Some(Message::Sync) => return Ok(Company::Alone),
                Some(_) => return Ok(Company::Batch),
                None => {}
            }
            let whole = !matches!(frontend::frame_length(&self.wire.input), Ok(None));
            if whole || statement.copy_in().is_some() {
                return Ok(Company::Batch);
            }
            // Whatever is that large is no Sync, and must not wait for room on this statement's time.
            if self.wire.large_frame().is_some() {
                return Ok(Company::Batch);
            }
            self.wire.flush_replies().await?;
            self.receive().await?;
        }
    }

    /// Starts `first` and the reads that have arrived behind it, so that their waits overlap. This
    /// is only a guess at what will be asked; anything amiss is reported when its turn comes.
    fn read_ahead(&mut self, first: Request) {
        let is_bind = |message: Message| matches!(message, Message::Bind(_));
        if self.session.is_reading_ahead()
            || !frontend::arrived(&self.wire.input).any(is_bind)
            || !self.session.read_ahead(first.statement, first.params)
        {
            return;
        }
        // The unnamed statement, if a Parse on the way replaces it.
        let mut unnamed = None;
        for message in frontend::arrived(&self.wire.input) {
            match message {
                Message::Parse { name: "", text, type_oids } => {
                    let types = parameter_types(&type_oids).ok();
                    unnamed = types.and_then(|types| self.session.cached(text, &types));
                    if unnamed.is_none() {
                        return;
                    }
                }
                Message::Bind(bind) => {
                    let statement = match &unnamed {
                        Some(statement) if bind.statement.is_empty() => Ok(statement),
                        _ => self.session.statement(bind.statement),
                    };
                    let Ok(statement) = statement.cloned() else { return };
                    let Ok(params) = decode_params(&bind, &statement, self.session.zone()) else {
                        return;
                    };
                    if !self.session.read_ahead(&statement, &params) {
                        return;
                    }
                }
                Message::Execute { .. } | Message::Describe(_) | Message::Sync | Message::Flush => {
                }
                _ => return,
            }
        }
    }
}
