//! Looking ahead in a pipeline, so that its statements do not each wait for the one before.
//!
//! When a read has to wait, the reads behind it are started too, as they arrive. Consecutive writes share a round
//! trip to the log. The replies are the same as if each statement had waited for its turn.

use std::{collections::BTreeMap, pin::pin, sync::Arc};

use futures::FutureExt;
use tokio::time::{Instant, sleep_until};
use weir_session::{Company, Input, Params, Prepared};
use weir_types::Result;

use crate::connection::Connection;
use crate::extended::{decode_params, parameter_types};
use crate::frontend::{self, Bind, Message, Target};
use crate::statement::{Ran, Request};
use crate::wire::UNWATCHED;

/// How many of a pipeline's writes may share a commit.
const MAX_WRITES_AHEAD: usize = 256;

impl Connection {
    /// Runs the statement of an Execute that may have to wait.
    pub(crate) async fn start(&mut self, request: Request<'_>) -> Result<Ran> {
        if let Some(result) = self.written_ahead.pop_front() {
            return result.map(Ran::Done);
        }
        if request.statement.is_copy_in() {
            return Box::pin(self.run_copy(request, None)).await;
        }
        if request.statement.is_query() {
            if self.session.reads_ahead() > 0 {
                Box::pin(self.await_read(0)).await?;
            }
            return self.run(request, self.company_of_read()).await;
        }
        let company = self.company().await?;
        if company == Company::Batch {
            self.look_ahead_in_input(request.statement.text());
        }
        let writes = self.lone_writes(request);
        if writes.len() > 1 {
            let work = Box::pin(async { Ok(self.session.write_together(writes).await) });
            self.written_ahead = self.wire.meanwhile(work).await?.into();
        }
        match self.written_ahead.pop_front() {
            Some(result) => result.map(Ran::Done),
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
                && let Some(Ok(params)) = decode_params(&bind, statement, &self.session)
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
    pub(crate) async fn company(&mut self) -> Result<Company> {
        loop {
            let skipped = |message: &Message| matches!(message, Message::Close(_) | Message::Flush);
            match frontend::arrived(&self.wire.input).find(|message| !skipped(message)) {
                Some(Message::Sync) => return Ok(Company::Alone),
                Some(_) => return Ok(Company::Batch),
                None => {}
            }
            let whole = !matches!(frontend::frame_length(&self.wire.input), Ok(None));
            if whole {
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

    /// Waits for the first of the reads that are under way. The input may still start with its messages, which
    /// take so many `bytes`.
    ///
    /// Meanwhile it starts the reads behind it, also as they arrive. Otherwise a pipeline would
    /// move a buffer at a time, each at the pace of its slowest read.
    pub(crate) async fn await_read(&mut self, bytes: usize) -> Result<()> {
        // A search goes over all that have started, so one for each read would be quadratic.
        if self.session.reads_ahead() <= (self.last_ahead / 2).max(1) {
            self.read_ahead(bytes);
        }
        let began = Instant::now();
        if let Some(result) = self.session.await_next_read(began).now_or_never() {
            return result;
        }
        let mut due = self
            .wire
            .hold_replies(began, || self.session.begin_hold())
            .map(|since| since + self.session.reply_hold());
        let mut timer = pin!(sleep_until(due.unwrap_or(began + UNWATCHED)));
        let mut has_rung = timer.deadline() <= began;
        loop {
            if has_rung {
                if due.take().is_none() {
                    break;
                }
                self.session.await_client(self.wire.flush_replies()).await?;
                timer.set(sleep_until(began + UNWATCHED));
            }
            has_rung = tokio::select! {
                biased;
                result = self.session.await_next_read(began) => return result,
                () = tokio::task::unconstrained(&mut timer) => true,
                () = self.wire.receive_early() => {
                    self.session.input_arrived_early();
                    self.read_ahead(bytes);
                    false
                }
            };
        }
        // From here on it ends if its client leaves, and so do those behind it.
        let interrupt = self.session.interrupt().clone();
        let watched =
            Box::pin(self.wire.watching(self.session.await_slow_read(began), &interrupt)).await;
        self.after_watch(watched)
    }

    /// Waits for the proof that a strict read needs. One that is late is left to the longer way, which watches the client.
    pub(crate) async fn await_proof(&mut self) -> Result<()> {
        self.session.await_client(self.wire.flush_replies()).await?;
        tokio::time::timeout(UNWATCHED, self.session.await_proof()).await.unwrap_or(Ok(()))
    }

    /// Starts the reads that have arrived behind the first, which ends at `offset`, so that their waits overlap. This
    /// is only a guess at what will be asked; anything amiss is reported when its turn comes.
    fn read_ahead(&mut self, offset: usize) {
        self.start_reads(offset);
        self.last_ahead = self.session.reads_ahead();
    }

    fn start_reads(&mut self, offset: usize) {
        let mut started = self.session.reads_ahead().saturating_sub(1);
        // The statements that a Parse on the way makes or replaces.
        let mut parsed = BTreeMap::new();
        let mut messages = frontend::arrived(&self.wire.input[offset..]);
        let mut starts_batch = false;
        while let Some(message) = messages.next() {
            match message {
                Message::Parse { name, text, type_oids } => {
                    _ = parsed.insert(name, (text, type_oids))
                }
                Message::Bind(_) if started > 0 => started -= 1,
                Message::Bind(bind) => {
                    let statement = match parsed.get(bind.statement) {
                        Some((text, type_oids)) => {
                            let types = parameter_types(type_oids).ok();
                            types.and_then(|types| self.session.cached(text, &types))
                        }
                        None => self.session.statement(bind.statement).ok().cloned(),
                    };
                    let Some(statement) = statement else { return };
                    let Some(Ok(params)) = decode_params(&bind, &statement, &self.session) else {
                        return;
                    };
                    let is_alone = starts_batch && may_end_batch(messages.clone());
                    if !self.session.read_ahead(&statement, &params, is_alone) {
                        return;
                    }
                }
                Message::Execute { .. } => starts_batch = false,
                Message::Sync => starts_batch = true,
                Message::Describe(_) | Message::Close(_) | Message::Flush => {}
                _ => return,
            }
        }
    }
}

/// Whether no other statement has arrived between a Bind, which `rest` follows, and the next Sync.
fn may_end_batch<'a>(rest: impl Iterator<Item = Message<'a>>) -> bool {
    let mut batch = rest.take_while(|message| !matches!(message, Message::Sync));
    !batch.any(|message| matches!(message, Message::Parse { .. } | Message::Bind(_)))
}
