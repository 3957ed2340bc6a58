//! One client's connection: the loop over its messages, and the simple query protocol.
//!
//! Messages are handled one at a time and answered in order. An error aborts the transaction; if
//! it came from the extended protocol, everything up to the next Sync is then dropped.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use pgwire::messages::startup::{BackendKeyData, ParameterStatus, SecretKey};
use weir_session::{
    Company, Formats, Input, Outcome, Portal, Prepared, Registration, Rows, Session, Source,
    TransactionStatus, Worker, pace,
};
use weir_types::{CACHE_LINE, Error, Lease, Result, SqlState, Value, aside, prefetch};

use crate::backend::Signal;
use crate::copy::Copied;
use crate::ending::{is_termination, terminated};
use crate::extended::{Header, Unconfirmed};
use crate::frontend::{Message, violation};
use crate::hit::{Hit, Miss};
use crate::implicit::Transcript;
use crate::interval;
use crate::reply::Reply;
use crate::startup::{self, Arrival, Purpose};
use crate::task_pool::Crowd;
use crate::tentative::Tentative;
use crate::wire::{Delivery, Wire};

/// How often migrations may change the columns of a statement that its client has not prepared, while it runs.
pub(crate) const MAX_REBINDS: u32 = 32;
/// About what an idle connection takes: its task, its session, and small buffers.
const CONNECTION_BYTES: usize = 12 << 10;
/// One that waits for a full worker reads no further once it holds this much input. There may be thousands.
const WAITING_INPUT_BYTES: usize = 1 << 10;

pub(crate) struct Connection {
    pub wire: Wire,
    pub session: Session,
    pub tentative: Option<Box<Tentative>>,
    pub unconfirmed: Option<Unconfirmed>,
    pub transcript: Transcript,
    /// The results of the next Executes, whose writes are done already.
    pub written_ahead: VecDeque<Result<Outcome>>,
    /// Whether messages are being dropped until a Sync.
    skipping: bool,
    /// Whether the session is to end, now that its last batch has been answered.
    is_ending: bool,
    /// Whether `pg_stat_activity` shows it as idle.
    pub is_idle: bool,
    /// How many reads were ahead when the input was last searched for more.
    pub last_ahead: usize,
    crowd: Arc<Crowd>,
}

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

/// If `message` sets a statement going, the text that must be parsed for that.
fn text_to_run<'a>(message: &Message<'a>) -> Option<&'a str> {
    match *message {
        Message::Query(text) | Message::Parse { text, .. } => Some(text),
        Message::Bind(_) | Message::Execute { .. } => Some(""),
        _ => None,
    }
}

fn no_room() -> Error {
    Error::new(SqlState::TOO_MANY_CONNECTIONS, "too many clients already")
        .with_detail("Connections and prepared statements have taken their share of this worker.")
        .with_hint("Use fewer connections, or raise --memory.")
}

impl Connection {
    /// Talks to a client until it leaves.
    pub(crate) async fn serve(wire: Wire, worker: Worker, arrival: Arrival, crowd: Arc<Crowd>) {
        let mut connection = Connection {
            wire,
            session: Session::new(worker.clone()),
            tentative: None,
            unconfirmed: None,
            transcript: Transcript::default(),
            written_ahead: VecDeque::new(),
            skipping: false,
            is_ending: false,
            is_idle: true,
            last_ahead: 0,
            crowd,
        };
        connection.wire.attach(&connection.session);
        // A worker that stops waits for the registration to end, so that outlasts the last message.
        let mut registration = None;
        let outcome = match Box::pin(connection.open(&worker, arrival)).await {
            Ok(Some(opened)) => {
                registration.replace(opened);
                connection.converse().await
            }
            other => other.map(drop),
        };
        if let Err(error) = outcome {
            let is_ended = is_termination(&error, connection.session.interrupt());
            connection.wire.output.fatal(&if is_ended { terminated() } else { error });
        }
        // Its locks go first, so that whoever learns of its end finds them free.
        drop(connection.session);
        // If the client has gone there is nobody left to tell.
        let _ = connection.wire.flush().await;
    }

    /// Lets the client log in, unless it has only come to cancel a statement. Gives what its session must hold.
    async fn open(
        &mut self,
        worker: &Worker,
        arrival: Arrival,
    ) -> Result<Option<(Registration, Lease)>> {
        let Arrival { pending, client, max_connections } = arrival;
        let greeting = startup::greet(&mut self.wire, worker, &mut self.session, &pending);
        let purpose = pending.run(greeting).await;
        drop(pending);
        if let Purpose::Cancel { pid, secret } =
            purpose.ok_or_else(|| violation("startup timed out"))??
        {
            worker.sessions().cancel(pid, secret);
            return Ok(None);
        }
        let footprint = worker.session_budget().charge(CONNECTION_BYTES).map_err(|_| no_room())?;
        let registration = self.session.register(client, max_connections).await?;
        self.wire.heed(self.session.interrupt().clone());
        self.wire
            .output
            .message(BackendKeyData::new(registration.pid, SecretKey::I32(registration.secret)));
        self.ready();
        Ok(Some((registration, footprint)))
    }

    async fn converse(&mut self) -> Result<()> {
        'input: loop {
            if self.is_ending {
                return Err(terminated());
            }
            let is_clear = !self.skipping && self.tentative.is_none() && self.unconfirmed.is_none();
            let mut hit = if is_clear { self.take_hit(None) } else { Err(Miss::Other) };
            // A read may wait for a proof, and then for its fill.
            for _ in 0..2 {
                let awaited = match hit {
                    Err(Miss::Waiting(bytes)) => self.await_read(bytes).await,
                    Err(Miss::Unproved) => self.await_proof().await,
                    _ => break,
                };
                self.is_idle = false;
                let stopped = match awaited {
                    Err(error) if self.is_fatal(&error) => return Err(error),
                    awaited => awaited.err(),
                };
                hit = self.take_hit(stopped.as_ref());
                // A change of the schema may have made its messages unknown to that path.
                if let (Err(_), Some(error)) = (&hit, stopped) {
                    let first = self.wire.take_frame()?.expect("the read has arrived");
                    self.refuse(Header::of(&first), error);
                    continue 'input;
                }
            }
            if let Ok(hit) = hit {
                if let Hit::Begun(remainder) = hit {
                    Box::pin(self.send_remainder(*remainder)).await?;
                }
                if self.wire.is_full() && !self.holds_back() {
                    self.flush().await?;
                }
                continue;
            }
            let Some(frame) = self.wire.take_frame()? else {
                self.await_input(is_clear).await?;
                continue;
            };
            let result = match Message::decode(&frame) {
                Ok(Message::Terminate) => return Ok(()),
                _ if self.skipping && frame[0] != b'S' => continue,
                Ok(message) => aside::once_long(pin!(self.handle(message, &frame))).await,
                Err(error) => Err(error),
            };
            pace(0).await;
            match result {
                Ok(()) if self.wire.is_full() && !self.holds_back() => self.flush().await?,
                Ok(()) => {}
                Err(error) if self.is_fatal(&error) => return Err(error),
                Err(error) => self.refuse(Header::of(&frame), error),
            }
        }
    }

    /// Sends what is due and waits for more input. It `is_clear` if no messages are being skipped or put off. An error
    /// ends the connection.
    async fn await_input(&mut self, is_clear: bool) -> Result<()> {
        self.session.rest();
        self.session.show_idle();
        self.is_idle = true;
        self.transcript.rest(&self.session);
        self.wire.leave_room();
        let is_listening = is_clear && self.session.takes_deliveries();
        if is_listening {
            self.deliver()?;
        }
        // A reply that has not been sent can still be replaced, if its batch must be run again or its portal cannot start.
        if self.session.in_batch() || self.unconfirmed.is_some() {
            self.session.await_client(self.wire.flush_replies()).await?;
        } else {
            self.crowd.gather().await;
            self.flush().await?;
        }
        if is_listening && self.wire.input.is_empty() {
            return Box::pin(self.await_input_or_delivery()).await;
        }
        let header = Header::of(&self.wire.input);
        let received = match self.session.idle_limit() {
            None => self.receive().await,
            Some(limit) => Box::pin(self.receive_within(limit)).await?,
        };
        match received {
            Ok(()) => self.session.interrupt().reset(),
            Err(error) if self.is_fatal(&error) => return Err(error),
            // The frame was too large, but would have been ignored in any case.
            Err(_) if self.skipping || header.tag == b'd' => {}
            Err(error) => self.refuse(header, error),
        }
        Ok(())
    }

    pub(crate) fn is_fatal(&self, error: &Error) -> bool {
        self.wire.is_broken() || is_termination(error, self.session.interrupt())
    }

    async fn flush(&mut self) -> Result<()> {
        self.session.await_client(self.wire.flush()).await
    }

    /// Waits for more input. The session must hear of it, because reads are fresh as of sending.
    pub(crate) async fn receive(&mut self) -> Result<()> {
        self.wire.admit(self.session.admission_queue()).await?;
        let known = self.wire.input.len();
        // One of many connections has left the processor's cache by its next turn. It comes back while its socket is read.
        let start = std::ptr::from_ref(self).addr();
        {
            let mut receive = pin!(self.wire.receive());
            poll_fn(|context| {
                (start..start + size_of::<Self>()).step_by(CACHE_LINE).for_each(prefetch);
                receive.as_mut().poll(context)
            })
            .await?;
        }
        // A long message comes in many reads, none of which need wait.
        if self.wire.large_frame().is_some() {
            pace((self.wire.input.len() - known) as u64).await;
        }
        self.session.input_arrived();
        Ok(())
    }

    /// The outer error is for a client that has left its transaction idle, and ends the connection.
    async fn receive_within(&mut self, limit: Duration) -> Result<Result<()>> {
        tokio::time::timeout(limit, self.receive()).await.map_err(|_| {
            let message = "terminating connection due to idle-in-transaction timeout";
            Error::new(SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT, message)
        })
    }

    async fn handle(&mut self, message: Message<'_>, frame: &[u8]) -> Result<()> {
        if let Some(text) = self.text_of(&message) {
            self.session.show_running(text);
            self.is_idle = false;
        }
        // Writes that are done already must not be refused.
        if let Some(text) = text_to_run(&message).filter(|_| self.written_ahead.is_empty())
            && !self.session.try_start_running(text)
            && !self.is_one_of(&["COMMIT", "END", "ROLLBACK", "ABORT"], &message)
        {
            Box::pin(self.await_turn(text)).await?;
        }
        // Others may be waiting for a commit, so it goes on once its wait has ended, for whatever reason.
        if self.commits_changes(&message) && !self.session.try_start_running("") {
            _ = Box::pin(self.await_turn("")).await;
        }
        if self.session.is_unnamed_shelved() && self.needs_unnamed(&message) {
            Box::pin(self.wire.meanwhile(self.session.restore_unnamed())).await?;
            self.wire.note_trees(self.session.parsing_room());
        }
        if self.unconfirmed.is_some()
            && let Err(error) = self.confirm_bind(&message).await
        {
            if matches!(message, Message::Sync) || self.wire.is_broken() {
                return Err(error);
            }
            // It is the Bind that has failed, so even a simple query is skipped.
            self.fail(b'B', error);
            return Ok(());
        }
        if self.puts_off(&message)? {
            return Ok(());
        }
        match message {
            Message::Bind(bind) => self.bind(&bind, frame).await,
            Message::Execute { portal, max_rows } => self.execute(portal, max_rows).await,
            Message::Sync => self.sync().await,
            Message::Describe(target) => self.describe(target),
            Message::Query(text) => Box::pin(self.query(text)).await,
            Message::Parse { name, text, type_oids } => {
                Box::pin(self.parse(name, text, &type_oids)).await
            }
            Message::Close(target) => {
                self.close(target);
                Ok(())
            }
            Message::Flush => {
                self.start_portals().await?;
                // The Sync will send it all, once it is final.
                if self.session.in_batch() && self.is_sync_next() {
                    return Ok(());
                }
                self.lock_before_reply().await?;
                self.flush().await
            }
            Message::FunctionCall => Err(Error::unsupported("the function call protocol")),
            // What is left of a COPY that has failed.
            Message::CopyData(_) | Message::CopyDone | Message::CopyFail(_) => Ok(()),
            Message::Terminate => unreachable!("the loop has ended"),
        }
    }

    /// Waits until the worker has room to run `text`, or the client has left.
    async fn await_turn(&mut self, text: &str) -> Result<()> {
        let interrupt = self.session.interrupt().clone();
        let turn = self.session.start_running(text);
        let watched = self.wire.watching_within(turn, &interrupt, WAITING_INPUT_BYTES).await;
        self.after_watch(watched)
    }

    /// Whether `message` commits a transaction that has changed something, and does nothing else.
    fn commits_changes(&self, message: &Message) -> bool {
        self.session.has_changed_anything()
            && match message {
                Message::Sync => self.session.in_implicit_transaction(),
                Message::Query(_) | Message::Execute { .. } => {
                    self.is_one_of(&["COMMIT", "END"], message)
                }
                _ => false,
            }
    }

    /// The text of the statement that `message` parses, binds or runs.
    fn text_of<'a>(&'a self, message: &Message<'a>) -> Option<&'a str> {
        match message {
            Message::Bind(bind) => Some(self.session.statement(bind.statement).ok()?.text()),
            Message::Execute { portal, .. } => {
                Some(self.session.portal(portal).ok()?.statement.text())
            }
            other => text_to_run(other),
        }
    }

    /// Whether `message` is part of a statement that is just one of these `words`.
    fn is_one_of(&self, words: &[&str], message: &Message) -> bool {
        let text = self.text_of(message).unwrap_or_default();
        let word = text.trim_matches(|c: char| c == ';' || c.is_ascii_whitespace());
        words.iter().any(|other| word.eq_ignore_ascii_case(other))
    }

    /// Like [`fail`](Self::fail), for a message that may have been refused before it was looked at. What it was
    /// to replace is closed all the same, so that no later message can run that in its place.
    fn refuse(&mut self, Header { tag, is_unnamed }: Header, error: Error) {
        self.fail(tag, error);
        if tag == b'Q' || tag == b'P' && is_unnamed {
            self.session.close_statement("");
        }
        if tag == b'Q' || tag == b'B' && is_unnamed {
            self.session.close_portal("");
        }
    }

    /// Reports the failure of the message with this tag.
    pub(crate) fn fail(&mut self, tag: u8, error: Error) {
        // What came before it had succeeded. If that cannot be said any more, the error will do.
        _ = self.end_tentative();
        self.unconfirmed = None;
        let error = self.session.abort(error);
        self.transcript.clear();
        self.send_notices();
        self.wire.output.error(&error);
        match tag {
            b'Q' | b'S' | b'F' => self.ready(),
            _ => self.skipping = true,
        }
    }

    /// Ends a reply, and with it any implicit transaction.
    async fn sync(&mut self) -> Result<()> {
        if self.session.in_implicit_transaction() {
            Box::pin(self.commit_implicit()).await?;
        }
        self.start_portals().await?;
        self.ready();
        Ok(())
    }

    /// The client is about to learn that its portals are open, so they must see no write that comes later.
    pub(crate) async fn start_portals(&mut self) -> Result<()> {
        if !self.session.in_block() {
            return Ok(());
        }
        Box::pin(self.wire.meanwhile(self.session.start_portals())).await
    }

    pub(crate) fn ready(&mut self) {
        self.skipping = false;
        self.session.end_batch();
        self.transcript.clear();
        self.send_notices();
        for (name, value) in self.session.take_reports() {
            self.wire.output.message(ParameterStatus::new(name.to_owned(), value));
        }
        if self.session.takes_deliveries() {
            // An error comes again once the connection is idle.
            _ = self.deliver();
        }
        self.wire.ready(self.session.status());
        // Writes that are done already are answered first.
        self.is_ending = self.written_ahead.is_empty() && self.session.must_end();
    }

    pub(crate) fn send_notices(&mut self) {
        for notice in self.session.take_notices() {
            self.wire.output.notice(notice);
        }
    }

    async fn query(&mut self, text: &str) -> Result<()> {
        self.session.close_statement("");
        self.session.close_portal("");
        if let Some((statement, params)) = self.session.parse_read(text).await
            && self.try_query(&statement, &params, Company::Alone).await?
        {
            return self.sync().await;
        }
        let script = self.wire.meanwhile(self.session.parse(text, &[])).await?;
        self.wire.note_trees(self.session.parsing_room());
        let company = if script.len() == 1 { Company::Alone } else { Company::Batch };
        for source in script.iter() {
            self.query_one(source, company).await?;
        }
        self.sync().await
    }

    async fn query_one(&mut self, source: &Arc<Source>, company: Company) -> Result<()> {
        // The client has not been told the columns yet, so they are free to change.
        for _ in 0..MAX_REBINDS {
            let statement = self.wire.meanwhile(self.session.bind(source)).await?;
            if !statement.params().is_empty() {
                return Err(Error::new(SqlState::UNDEFINED_PARAMETER, "there is no parameter $1"));
            }
            if self.try_query(&statement, &[], company).await? {
                return Ok(());
            }
        }
        Err(Prepared::outdated())
    }

    /// Runs and answers one statement of a simple query, unless it is outdated. Says whether it did.
    async fn try_query(
        &mut self,
        statement: &Arc<Prepared>,
        params: &[Value],
        company: Company,
    ) -> Result<bool> {
        let request = Request::simple(statement, params);
        let ran = match self.session.try_execute(statement, params, company) {
            Some(rows) => Ran::Done(Outcome::Rows(rows)),
            None if statement.is_copy_in() => {
                Box::pin(self.run_copy(request, Some(company))).await?
            }
            None => self.run(request, company).await?,
        };
        let Ran::Done(outcome) = ran else { return Ok(false) };
        self.reply(request, outcome, None).await.map(|_| true)
    }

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
        let copying = self.wire.meanwhile(self.session.begin_copy(request.statement)).await?;
        let was_idle = self.session.status() == TransactionStatus::Idle;
        let copied = Box::pin(self.copy_in(&copying, &mut lease)).await?;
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
            let implicit = self.session.in_batch()
                || ((company != Company::Alone || statement.defers_its_effect())
                    && !self.session.in_block());
            if implicit {
                self.transcript.begin(&mut self.session);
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

    /// Sends an outcome. If that takes more than `max_rows`, returns the rest of them.
    pub(crate) async fn reply(
        &mut self,
        request: Request<'_>,
        outcome: Outcome,
        max_rows: Option<usize>,
    ) -> Result<Option<Rows>> {
        let mut reply = Reply::new(&self.wire);
        let rest = self.write_reply(request, outcome, max_rows, &mut reply).await?;
        self.record(request, &mut reply, (rest.is_some(), max_rows));
        Ok(rest)
    }

    /// Notes a reply that has been written, in case its batch is run again. Its `extent` is whether it has left rows
    /// unsent, and the most that it might send.
    pub(crate) fn record(
        &mut self,
        request: Request,
        reply: &mut Reply,
        extent: (bool, Option<usize>),
    ) {
        if self.session.in_batch() {
            let reply = (reply.start, reply.digest(&self.wire));
            self.transcript.record(request, &self.session, reply, extent);
        } else {
            self.transcript.clear();
        }
    }

    /// Likewise, but makes no record of it.
    pub(crate) async fn write_reply(
        &mut self,
        request: Request<'_>,
        outcome: Outcome,
        max_rows: Option<usize>,
        reply: &mut Reply,
    ) -> Result<Option<Rows>> {
        // They are part of the reply, since another run may have others.
        self.send_notices();
        if request.describes && matches!(outcome, Outcome::Rows(_)) {
            self.wire.output.describe_rows(request.statement.columns(), request.formats);
        }
        let mut rest = None;
        match outcome {
            Outcome::Empty => self.wire.output.signal(Signal::EmptyQuery),
            Outcome::Done(tag) => self.wire.output.complete(tag),
            Outcome::Rows(mut rows) => {
                let is_finished = self.send_rows(request, &mut rows, max_rows, reply).await?;
                rest = (!is_finished).then_some(rows);
            }
            Outcome::CopyOut(copy) => Box::pin(self.copy_out(*copy, reply)).await?,
        }
        Ok(rest)
    }

    /// Gets the next batch of a query, which ends if its client leaves.
    pub(crate) async fn fetch(&mut self, rows: &mut Rows) -> Result<()> {
        let interrupt = self.session.interrupt().clone();
        let watched = self.wire.watching(self.session.fetch(rows), &interrupt).await;
        self.after_watch(watched)
    }

    pub(crate) fn after_watch<T>(&mut self, (result, has_input): (Result<T>, bool)) -> Result<T> {
        if has_input {
            self.session.input_arrived_early();
        }
        result
    }

    /// Says whether `max_rows` was enough for all.
    pub(crate) async fn send_rows(
        &mut self,
        request: Request<'_>,
        rows: &mut Rows,
        max_rows: Option<usize>,
        reply: &mut Reply,
    ) -> Result<bool> {
        let columns = request.statement.columns().expect("it has returned rows");
        let (mut count, mut delivery) = (0, Delivery::of(rows, self.session.budget()));
        // The description of very many columns must not pass for a row that has been admitted.
        if self.wire.is_full() && self.must_send(reply)? {
            Box::pin(self.flush()).await?;
        }
        let is_iso = interval::is_restyled(&self.session, columns);
        while Some(count) != max_rows {
            let (output, formats, zone) =
                (&mut self.wire.output, request.formats, self.session.zone());
            if !is_iso
                && rows.offer_packed(|row| output.short_packed_row(row, columns, formats, zone))
            {
                count += 1;
            } else if let Some(row) = rows.next_row() {
                let as_text = |column| formats.get(column) == weir_session::Format::Text;
                let restyled =
                    is_iso.then(|| interval::with_iso_intervals(&row[..columns.len()], as_text));
                let row = restyled.as_deref().unwrap_or(row);
                let fuel = delivery.admit(row, columns, &mut self.session).await?;
                let zone = self.session.zone();
                aside::if_over(fuel, || output.row(row, columns, formats, zone)).await;
                count += 1;
            } else if rows.is_finished() {
                output.complete(rows.tag(count as u64));
                return Ok(true);
            } else {
                delivery.leave_room();
                Box::pin(self.fetch(rows)).await?;
                continue;
            }
            if self.wire.is_full() && self.must_send(reply)? {
                let budget = self.session.budget().clone();
                let part = self.wire.flush_part(rows, &mut delivery, &budget);
                Box::pin(self.session.await_client(part)).await?;
            }
        }
        self.wire.output.signal(Signal::PortalSuspended);
        Ok(false)
    }
}
