//! Implicit transactions: several statements in one Query, or before one Sync.
//!
//! A client that never said BEGIN does not expect 40001, so a batch that conflicts is [run again](crate::rerun)
//! from its start. Replies still in the buffer are replaced by the new ones, so they are held back for as long as
//! they can be. Those that have been sent must come out the same, or the batch fails after all, with no effect and
//! 40001. To spare it that, a batch locks its rows before it sends what its client asks for.
//!
//! A read cannot know that no write will follow, so even hits are recorded, and that must be cheap:
//! a reply is remembered by its length and a hash.

use std::sync::{Arc, Weak};

use tokio::time::Instant;
use weir_session::{Formats, Input, Lease, Params, Prepared, Recording, Repetition, Session};
use weir_types::{Error, Result, SqlState, Value};

use crate::connection::Connection;
use crate::reply::Digest;
use crate::statement::Request;
use crate::wire::Wire;

/// A batch is not run again if remembering it takes over one part in this many of what statements have.
pub(crate) const TRANSCRIPT_SHARE: usize = 4;

/// A transcript takes memory in pieces of this size, and the first is free, so most take none.
const PIECE_BYTES: usize = 16 << 10;

/// The most that a batch's first statement counts for. A larger one has waited until the worker had room for it.
const MAX_FIRST_BYTES: usize = 1 << 20;

/// The statements of the open implicit transaction, and what was answered.
#[derive(Default)]
pub(crate) struct Transcript {
    pub steps: Vec<Step>,
    pub mentions: Vec<Mention>,
    /// How many steps came before the last statement that no rollback undoes. Its reply cannot be taken back.
    pub lasting_after: usize,
    /// Where the answer to the last Parse of the unnamed statement starts.
    pub unnamed_from: Option<usize>,
    /// The memory that those take, and the lease for all but its first piece.
    bytes: usize,
    lease: Option<Lease>,
    /// The unnamed statements that `bytes` includes, since the steps keep them alive.
    counted: weir_types::HashSet<usize>,
    /// Whether the statement of the first step has been [counted](Self::rest).
    has_counted_first: bool,
    /// The session's draws, from before the first statement that could make any.
    recording: Option<Recording>,
    /// Whether a step is an `EXECUTE`, and so goes by the name of a prepared statement.
    uses_names: bool,
    /// Whether a step has left a portal with more rows, which another run would not renew.
    has_suspended: bool,
    /// The rows of the `COPY` that is running, and their memory.
    copied: Option<(Input, Lease)>,
    /// Where the last reply to a statement starts.
    last_start: Option<usize>,
    /// Until when the batch may [lock](Session::lock_before_reply) the rows that it has only read, once it has.
    locks_until: Option<Instant>,
    repeats: u32,
    /// Whether something has happened that cannot be repeated.
    incomplete: bool,
}

pub(crate) struct Step {
    pub statement: Arc<Prepared>,
    pub params: Params,
    /// The lines of a `COPY`.
    pub lines: Option<Input>,
    pub formats: Formats,
    /// Whether the reply has the description of its rows, so that its columns may change with it.
    pub describes: bool,
    /// The most rows that were asked for.
    pub max_rows: Option<usize>,
    /// Where the reply starts, among all the bytes of the connection.
    pub start: usize,
    pub reply: Digest,
}

/// An answer that is about a statement, and does not run it.
pub(crate) struct Mention {
    pub statement: Weak<Prepared>,
    pub start: usize,
    pub told: Told,
}

pub(crate) enum Told {
    /// That it is kept under this name.
    Parsed(String),
    /// Its columns, in so many bytes.
    Described { formats: Formats, length: usize },
    /// That it is no longer kept under this name. It lives on here, in case the Close is taken back.
    Closed(String, Arc<Prepared>),
}

impl Transcript {
    pub(crate) fn clear(&mut self) {
        if self.bytes > 0 || self.recording.is_some() || self.copied.is_some() || self.repeats > 0 {
            *self = Transcript::default();
        }
    }

    /// To be called before running any statement of a batch that is not a hit.
    pub(crate) fn begin(&mut self, session: &mut Session) {
        self.recording.get_or_insert_with(|| session.record_batch());
    }

    /// To be called before a wait for the client, when the session may have let go of the first step's statement.
    pub(crate) fn rest(&mut self, session: &Session) {
        if let Some(first) = self.steps.first()
            && !std::mem::replace(&mut self.has_counted_first, true)
        {
            self.bytes += session.bytes_to_keep(&first.statement).min(MAX_FIRST_BYTES);
            self.is_kept(session);
        }
    }

    /// How often the batch has been run again.
    pub(crate) fn repeats(&self) -> u32 {
        self.repeats
    }

    /// Whether it is complete, and all its replies can still be replaced.
    pub(crate) fn is_unsent(&self, wire: &Wire) -> bool {
        !self.incomplete && self.steps.first().is_none_or(|step| step.start >= wire.sent())
    }

    /// A prepared statement has been closed, so its name may come to mean another.
    fn note_close(&mut self) {
        self.incomplete |= self.uses_names;
    }

    /// Keeps the rows of a `COPY` until it is [recorded](Self::record).
    pub(crate) fn keep_copied(&mut self, rows: Input, lease: Lease) {
        self.copied = Some((rows, lease));
    }

    /// Notes a request whose `reply` begins at `start`.
    pub(crate) fn record(
        &mut self,
        request: Request,
        session: &Session,
        (start, reply): (usize, Digest),
        (is_suspended, max_rows): (bool, Option<usize>),
    ) {
        let Request { statement, params, formats, describes } = request;
        let repetition = if session.in_reads() {
            // It is a plain query, and a hit has no time to ask.
            Repetition::Due
        } else if let Some(name) = statement.executes() {
            self.uses_names = true;
            // What it ran is missing only if that was a `DEALLOCATE` of itself.
            session.statement(&name).map_or(Repetition::Impossible, |ran| ran.repetition())
        } else {
            statement.repetition()
        };
        let (lines, lines_lease) = self.copied.take().unzip();
        self.bytes += size_of::<Step>()
            + lines_lease.map_or(0, |lease| lease.used())
            + params.iter().map(|value| size_of::<Value>() + value.heap_size()).sum::<usize>();
        // The first is still the session's own unnamed statement, or was a moment ago.
        let is_new = |last: &Step| !Arc::ptr_eq(&last.statement, statement);
        if statement.uncounted_bytes() > 0
            && self.steps.last().is_some_and(is_new)
            && self.counted.insert(statement.identity())
        {
            self.bytes += statement.uncounted_bytes();
        }
        if repetition == Repetition::Closes {
            self.note_close();
        }
        if repetition != Repetition::Due {
            self.lasting_after = self.steps.len();
        }
        self.last_start = Some(start);
        self.has_suspended |= is_suspended;
        self.incomplete |= repetition == Repetition::Impossible
            // Its rows were staged in the cluster, and are not here to be sent again.
            || (lines.is_none() && statement.columns().is_none() && statement.is_copy_in());
        if self.is_kept(session) && repetition == Repetition::Due {
            let (statement, formats) = (statement.clone(), formats.clone());
            self.steps.push(Step {
                statement,
                params: params.into(),
                lines,
                formats,
                describes,
                max_rows,
                start,
                reply,
            });
        }
    }

    fn mention(&mut self, statement: &Arc<Prepared>, start: usize, told: Told, session: &Session) {
        let own = match &told {
            Told::Parsed(name) => size_of::<Prepared>() + name.len(),
            Told::Described { formats, .. } => formats.mixed.len(),
            Told::Closed(name, statement) => name.len() + statement.uncounted_bytes(),
        };
        self.bytes += size_of::<Mention>() + own;
        if self.is_kept(session) {
            self.mentions.push(Mention { statement: Arc::downgrade(statement), start, told });
        }
    }

    /// Whether a client that has been `sent` so many bytes knows nothing yet of the statement of `step`.
    pub(crate) fn is_untold(&self, step: &Step, sent: usize) -> bool {
        let earlier = &self.mentions[..self.mentions.partition_point(|it| it.start <= step.start)];
        let mut unsent = earlier.iter().rev().take_while(|it| it.start >= sent);
        let is_its_parse = |it: &Mention| {
            matches!(it.told, Told::Parsed(_))
                && it.statement.as_ptr() == Arc::as_ptr(&step.statement)
        };
        step.start >= sent && (step.describes || unsent.any(is_its_parse))
    }

    /// Follows a change of the output, which has `moved` its places and added `growth` to its length.
    pub(crate) fn shift(
        &mut self,
        moved: impl Fn(usize) -> usize,
        growth: usize,
        session: &Session,
    ) {
        let steps = self.steps.iter_mut().map(|step| &mut step.start);
        let mentions = self.mentions.iter_mut().map(|mention| &mut mention.start);
        let others = self.last_start.iter_mut().chain(&mut self.unnamed_from);
        steps.chain(mentions).chain(others).for_each(|start| *start = moved(*start));
        self.bytes += growth;
        self.incomplete |= !self.has_room(session);
    }

    /// The error for a batch that would fare no better if it were run yet again.
    pub(crate) fn give_up(&mut self, kind: &str) -> Error {
        self.incomplete = true;
        Error::new(SqlState::SERIALIZATION_FAILURE, format!("could not repeat a batch {kind}"))
    }

    /// Whether it is still of use and has room. If not, it lets go of its memory.
    fn is_kept(&mut self, session: &Session) -> bool {
        self.incomplete = self.incomplete || !self.has_room(session);
        if self.incomplete {
            (self.steps, self.mentions, self.lease) = Default::default();
        }
        !self.incomplete
    }

    fn has_room(&mut self, session: &Session) -> bool {
        let bytes = self.bytes + self.recording.as_ref().map_or(0, Recording::bytes);
        let needed = bytes - bytes % PIECE_BYTES;
        if needed == self.lease.as_ref().map_or(0, Lease::used) {
            return true;
        }
        let lease = self.lease.get_or_insert_with(|| session.lease());
        needed <= lease.limit() / TRANSCRIPT_SHARE && lease.resize(needed).is_ok()
    }
}

impl Connection {
    /// Notes that the client is about to be told of the statement that is kept as `name`, and knows nothing of it yet.
    pub(crate) fn note_parsed(&mut self, name: &str) {
        if name.is_empty() && self.session.in_batch() {
            self.transcript.unnamed_from = Some(self.wire.written());
        }
        if let Ok(statement) = self.session.statement(name)
            && !self.session.in_block()
            && (statement.columns().is_some() || !name.is_empty())
        {
            let told = Told::Parsed(name.to_owned());
            self.transcript.mention(statement, self.wire.written(), told, &self.session);
        }
    }

    /// Notes that the client is about to be told that the statement which is kept as `name` is closed.
    pub(crate) fn note_closed(&mut self, name: &str) {
        self.transcript.note_close();
        if let Ok(statement) = self.session.statement(name)
            && self.session.in_batch()
        {
            let told = Told::Closed(name.to_owned(), statement.clone());
            self.transcript.mention(statement, self.wire.written(), told, &self.session);
        }
    }

    /// Says what rows a statement returns. Until that is sent, another run of the batch may revise it.
    pub(crate) fn describe_rows(&mut self, statement: &Arc<Prepared>, formats: &Formats) {
        let start = self.wire.written();
        self.wire.output.describe_rows(statement.columns(), formats);
        if !self.session.in_block() && statement.columns().is_some() {
            let (formats, length) = (formats.clone(), self.wire.written() - start);
            let told = Told::Described { formats, length };
            self.transcript.mention(statement, start, told, &self.session);
        }
    }

    /// Makes room in an output that is full, if it has replies which may yet be replaced and memory allows.
    pub(crate) fn holds_back(&mut self) -> bool {
        let may_conflict = self.session.in_implicit_transaction()
            || (self.session.in_reads() && !self.is_sync_next());
        may_conflict && self.can_repeat(true) && self.wire.hold_more(self.session.budget())
    }

    /// To be called before the client is sent the replies so far, because it is waiting for them.
    pub(crate) async fn lock_before_reply(&mut self) -> Result<()> {
        let has_news = self.transcript.last_start.is_some_and(|start| start >= self.wire.sent());
        while has_news && self.session.in_batch() {
            self.note_unseen();
            let lock = self.session.lock_before_reply(&mut self.transcript.locks_until);
            let Err(conflict) = Box::pin(self.wire.meanwhile(lock)).await else { break };
            // Another run could differ in what has been sent, and a batch that only reads must never fail.
            let has_seen =
                self.transcript.steps.first().is_some_and(|it| it.start < self.wire.sent());
            let stays = has_seen && !self.session.has_written() || !self.can_repeat(false);
            // Then it is for the commit to judge, which may find a way.
            if conflict.code == SqlState::SERIALIZATION_FAILURE && stays {
                break;
            }
            Box::pin(self.start_over(conflict, false)).await?;
        }
        Ok(())
    }

    pub(crate) async fn commit_implicit(&mut self) -> Result<()> {
        loop {
            let outcome = self.wire.meanwhile(std::pin::pin!(self.session.commit_implicit())).await;
            match outcome {
                Ok(()) => break,
                Err(error) => self.start_over(error, true).await?,
            }
        }
        self.transcript.clear();
        Ok(())
    }

    /// Tells the session whether it could have its batch run again without the client knowing.
    pub(crate) fn note_unseen(&mut self) {
        self.session.note_unseen(self.transcript.is_unsent(&self.wire) && self.can_repeat(false));
    }

    pub(crate) fn can_repeat(&self, has_ended: bool) -> bool {
        !self.session.in_block()
            && !self.transcript.incomplete
            && self.session.can_run_again()
            && (has_ended || !self.transcript.has_suspended)
    }

    /// Whether `error` says only that the batch has lost to a rival. So does a deadlock, if the client has seen nothing.
    pub(crate) fn is_conflict(&self, error: &Error) -> bool {
        error.code == SqlState::SERIALIZATION_FAILURE
            || error.code == SqlState::DEADLOCK_DETECTED
                && self.transcript.is_unsent(&self.wire)
                && self.session.can_outlive_deadlock()
    }

    /// If `error` is the conflict of an implicit transaction, brings a new one to the same point. If the batch
    /// `has_ended`, so have its portals. An error from here ends it, though only a part may have been run again.
    pub(crate) async fn start_over(&mut self, mut error: Error, has_ended: bool) -> Result<()> {
        while self.is_conflict(&error) && self.can_repeat(has_ended) {
            if error.code == SqlState::DEADLOCK_DETECTED {
                self.session.leave_deadlock();
            }
            self.transcript.repeats += 1;
            let Transcript { repeats, recording, steps, .. } = &mut self.transcript;
            let recording = recording.get_or_insert_with(|| self.session.record_batch());
            let has_seen = steps.first().is_some_and(|step| step.start < self.wire.sent());
            self.wire.meanwhile(self.session.give_way(*repeats, recording, has_seen)).await?;
            match Box::pin(self.repeat(has_ended)).await {
                Ok(true) => return Ok(()),
                Ok(false) => break,
                Err(next) => error = next,
            }
        }
        Err(error)
    }
}
