//! Implicit transactions: several statements in one Query, or before one Sync.
//!
//! A client that never said BEGIN does not expect 40001, so a batch that conflicts is run again
//! from its start. Replies still in the buffer are replaced by the new ones. Those that have been
//! sent must come out the same, or the batch fails after all, with no effect and 57P03.
//!
//! A read cannot know that no write will follow, so even hits are recorded, and that must be cheap:
//! a reply is remembered by its length and a hash.

use std::sync::Arc;

use bytes::BytesMut;
use weir_types::{Error, Result, SqlState, Value};
use weir_worker::{
    Formats, Input, Lease, Outcome, Params, Prepared, Repetition, SavedValues, Session,
};
use xxhash_rust::xxh3::xxh3_128;

use crate::backend::{Output, Signal};
use crate::connection::{Connection, Request};
use crate::wire::{Delivery, Wire};

/// A batch is not run again if remembering it takes over one part in this many of what statements have.
const TRANSCRIPT_SHARE: usize = 4;
/// The most that one reply may have grown to, when its statement is run again.
const REPLY_BYTES: usize = 8 << 20;

/// A transcript takes memory in pieces of this size, and the first is free, so most take none.
const PIECE_BYTES: usize = 16 << 10;

/// The statements of the open implicit transaction, and what was answered.
#[derive(Default)]
pub(crate) struct Transcript {
    steps: Vec<Step>,
    /// The memory that the steps take, and the lease for all but its first piece.
    bytes: usize,
    lease: Option<Lease>,
    /// The unnamed statements that `bytes` includes, since the steps keep them alive.
    counted: weir_types::HashSet<usize>,
    /// The session's `currval`s, from before the first statement that could change them.
    values: Option<SavedValues>,
    /// Whether a step is an `EXECUTE`, and so goes by the name of a prepared statement.
    uses_names: bool,
    /// The rows of the `COPY` that is running, and their memory.
    copied: Option<(Input, Lease)>,
    repeats: u32,
    /// Whether something has happened that cannot be repeated.
    incomplete: bool,
}

struct Step {
    statement: Arc<Prepared>,
    params: Params,
    /// The lines of a `COPY`.
    lines: Option<Input>,
    formats: Formats,
    /// Whether the reply has the description of its rows, so that its columns may change with it.
    describes: bool,
    /// The most rows that were asked for, which were more than there were.
    max_rows: Option<usize>,
    /// Where the reply starts, among all the bytes of the connection.
    start: usize,
    reply: Digest,
}

/// Tells whether two replies are the same.
#[derive(Clone, Copy, PartialEq)]
struct Digest {
    length: usize,
    hash: u128,
}

impl Digest {
    fn of(reply: &[u8]) -> Digest {
        Digest { length: reply.len(), hash: xxh3_128(reply) }
    }
}

impl Transcript {
    pub(crate) fn clear(&mut self) {
        if self.bytes > 0 || self.values.is_some() || self.copied.is_some() || self.repeats > 0 {
            *self = Transcript::default();
        }
    }

    /// To be called before running any statement of a batch that is not a hit.
    pub(crate) fn begin(&mut self, session: &Session) {
        self.values.get_or_insert_with(|| session.save_values());
    }

    /// How often the batch has been run again.
    pub(crate) fn repeats(&self) -> u32 {
        self.repeats
    }

    /// Whether it is complete, and all its replies can still be replaced.
    fn is_unsent(&self, wire: &Wire) -> bool {
        !self.incomplete && self.steps.first().is_some_and(|step| step.start >= wire.sent())
    }

    /// A prepared statement has been closed, so its name may come to mean another.
    pub(crate) fn note_close(&mut self) {
        self.incomplete |= self.uses_names;
    }

    /// Keeps the rows of a `COPY` until it is [recorded](Self::record).
    pub(crate) fn keep_copied(&mut self, rows: Input, lease: Lease) {
        self.copied = Some((rows, lease));
    }

    /// Notes a request whose reply, `whole` or not, is the output since `start`.
    pub(crate) fn record(
        &mut self,
        request: Request,
        session: &Session,
        (wire, start): (&Wire, usize),
        (whole, max_rows): (bool, Option<usize>),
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
        self.incomplete = self.incomplete
            || !whole
            || repetition == Repetition::Impossible
            || start < wire.sent()
            // Its rows were staged in the cluster, and are not here to be sent again.
            || (lines.is_none() && statement.columns().is_none() && statement.is_copy_in())
            || !self.has_room(session);
        if self.incomplete {
            (self.steps, self.lease) = (Vec::new(), None);
        } else if repetition == Repetition::Due {
            let (statement, formats) = (statement.clone(), formats.clone());
            let reply = Digest::of(&wire.output.0[start - wire.sent()..]);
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

    /// The error for a batch that would fare no better if it were run yet again.
    fn give_up(&mut self, kind: &str) -> Error {
        self.incomplete = true;
        Error::new(SqlState::SERIALIZATION_FAILURE, format!("could not repeat a batch {kind}"))
    }

    fn has_room(&mut self, session: &Session) -> bool {
        let needed = self.bytes - self.bytes % PIECE_BYTES;
        if needed == self.lease.as_ref().map_or(0, Lease::used) {
            return true;
        }
        let lease = self.lease.get_or_insert_with(|| session.lease());
        needed <= lease.limit() / TRANSCRIPT_SHARE && lease.resize(needed).is_ok()
    }
}

impl Connection {
    pub(crate) async fn commit_implicit(&mut self) -> Result<()> {
        loop {
            if self.transcript.is_unsent(&self.wire) && self.session.has_run_in_order() {
                self.session.note_unseen();
            }
            match self.wire.meanwhile(self.session.commit_implicit()).await {
                Ok(()) => break,
                Err(error) => self.start_over(error).await?,
            }
        }
        self.transcript.clear();
        Ok(())
    }

    /// If `error` is the conflict of an implicit transaction, brings a new one to the same point.
    /// An error from here ends the batch, of which only a part may have been run again.
    pub(crate) async fn start_over(&mut self, mut error: Error) -> Result<()> {
        while error.code == SqlState::SERIALIZATION_FAILURE
            && !self.session.in_block()
            && !self.transcript.incomplete
            && self.session.has_run_in_order()
        {
            self.transcript.repeats += 1;
            let Transcript { repeats, values, .. } = &mut self.transcript;
            let values = values.get_or_insert_with(|| self.session.save_values());
            self.wire.meanwhile(self.session.give_way(*repeats, values)).await?;
            match self.repeat().await {
                Ok(true) => return Ok(()),
                Ok(false) => break,
                Err(next) => error = next,
            }
        }
        Err(error)
    }

    /// Runs the transcript again, and says whether the client's view of it could be kept true.
    async fn repeat(&mut self) -> Result<bool> {
        for index in 0..self.transcript.steps.len() {
            let reply = self.rerun(index).await;
            let step = &mut self.transcript.steps[index];
            let unsent = step.start.checked_sub(self.wire.sent());
            match (reply, unsent) {
                (Ok(reply), _) if Digest::of(&reply) == step.reply => {}
                (Ok(reply), Some(offset)) => {
                    let output = &mut self.wire.output.0;
                    let later = output.split_off(offset + step.reply.length);
                    output.truncate(offset);
                    output.extend_from_slice(&reply);
                    output.extend_from_slice(&later);
                    let growth = reply.len() as isize - step.reply.length as isize;
                    step.reply = Digest::of(&reply);
                    for step in &mut self.transcript.steps[index + 1..] {
                        step.start = step.start.strict_add_signed(growth);
                    }
                }
                (Err(error), _) if error.code == SqlState::SERIALIZATION_FAILURE => {
                    return Err(error);
                }
                (Err(error), Some(offset)) => {
                    self.wire.output.0.truncate(offset);
                    return Err(error);
                }
                (_, None) => return Ok(false),
            }
        }
        Ok(true)
    }

    async fn run_step(&mut self, index: usize) -> Result<Outcome> {
        let Step { statement, params, lines, formats, describes, .. } =
            &mut self.transcript.steps[index];
        let input = &lines.clone().unwrap_or_else(|| Input::Params(params.as_slice().into()));
        let is_outdated = |result: &Result<_>| result.as_ref().err() == Some(&Prepared::outdated());
        let mut result = self.session.repeat(statement, input).await;
        // The transaction has a snapshot by now, so the columns can change only once.
        if is_outdated(&result) && *describes && formats.count.is_none() {
            *statement = self.session.bind_again(statement).await?;
            result = self.session.repeat(statement, input).await;
        }
        if is_outdated(&result) {
            return Err(self.transcript.give_up("whose columns have changed"));
        }
        result
    }

    async fn rerun(&mut self, index: usize) -> Result<BytesMut> {
        let outcome = self.run_step(index).await?;
        let Step { statement, formats, describes, max_rows, .. } = &self.transcript.steps[index];
        let mut reply = Output::default();
        match outcome {
            Outcome::Empty => reply.signal(Signal::EmptyQuery),
            Outcome::Done(tag) => reply.complete(tag),
            Outcome::Rows(mut rows) => {
                let columns = statement.columns().expect("it has returned rows");
                if *describes {
                    reply.describe_rows(Some(columns), formats);
                }
                let (mut count, mut delivery) = (0, Delivery::default());
                while !rows.is_finished() {
                    if let Some(row) = rows.next_row() {
                        if reply.0.len() > REPLY_BYTES || *max_rows == Some(count as usize) {
                            return Err(self.transcript.give_up("whose results have grown"));
                        }
                        delivery.admit(row, columns, &mut self.session).await?;
                        reply.row(row, columns, formats, self.session.zone());
                        count += 1;
                    } else {
                        self.session.fetch(&mut rows).await?;
                    }
                }
                reply.complete(rows.tag(count));
            }
            Outcome::CopyOut(_) => return Err(Error::unsupported("running COPY TO again")),
        }
        // They were given the first time.
        self.session.take_notices();
        Ok(reply.0)
    }
}
