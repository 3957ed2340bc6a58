//! Implicit transactions: several statements in one Query, or before one Sync.
//!
//! A client that never said BEGIN does not expect 40001, so a batch that conflicts is run again
//! from its start. Replies still in the buffer are replaced by the new ones. Those that have been
//! sent must come out the same, or the batch fails after all, with no effect and 57P03.

use std::sync::Arc;

use bytes::BytesMut;
use weir_types::{Error, Result, SqlState, Value};
use weir_worker::{Company, Input, Lease, Outcome, Prepared, Repetition, Session};

use crate::backend::{Output, Signal};
use crate::connection::{Connection, Request};
use crate::frontend::Formats;
use crate::wire::Wire;

/// A batch is not run again if remembering it takes over one part in this many of what statements have.
const TRANSCRIPT_SHARE: usize = 4;
/// The most that one reply may have grown to, when its statement is run again.
const REPLY_BYTES: usize = 8 << 20;

/// The statements of the open implicit transaction, and what was answered.
#[derive(Default)]
pub(crate) struct Transcript {
    steps: Vec<Step>,
    /// For the steps, once there is one.
    lease: Option<Lease>,
    /// The rows of the `COPY` that is running, and their memory.
    copied: Option<(Input, Lease)>,
    repeats: u32,
    /// Whether something has happened that cannot be repeated.
    incomplete: bool,
}

struct Step {
    statement: Arc<Prepared>,
    input: Input,
    formats: Formats,
    /// Where the reply starts, among all the bytes of the connection.
    start: usize,
    reply: BytesMut,
}

impl Transcript {
    pub(crate) fn clear(&mut self) {
        if self.lease.is_some() || self.copied.is_some() || self.repeats > 0 {
            *self = Transcript::default();
        }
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
        whole: bool,
    ) {
        let repetition = request.statement.repetition();
        let (input, input_bytes) = match self.copied.take() {
            Some((rows, lease)) => (Some(rows), lease.used()),
            // Its rows were staged in the cluster, and are not here to be sent again.
            None if request.statement.copy_in().is_some() => (None, 0),
            None => {
                let bytes = request.params.iter().map(|v| size_of::<Value>() + v.heap_size());
                (Some(Input::Params(request.params.into())), bytes.sum())
            }
        };
        let lease = self.lease.get_or_insert_with(|| session.lease());
        let bytes = lease.used() + size_of::<Step>() + input_bytes + (wire.written() - start);
        self.incomplete = self.incomplete
            || !whole
            || input.is_none()
            || repetition == Repetition::Impossible
            || start < wire.sent()
            || bytes > lease.limit() / TRANSCRIPT_SHARE
            || lease.resize(bytes).is_err();
        match input {
            _ if self.incomplete => (self.steps, *lease) = (Vec::new(), session.lease()),
            Some(input) if repetition == Repetition::Due => self.steps.push(Step {
                statement: request.statement.clone(),
                input,
                formats: request.formats.clone(),
                start,
                reply: wire.output.0[start - wire.sent()..].into(),
            }),
            _ => {}
        }
    }
}

impl Connection {
    pub(crate) async fn commit_implicit(&mut self) -> Result<()> {
        while let Err(error) = self.wire.meanwhile(self.session.commit_implicit()).await {
            self.start_over(error).await?;
        }
        self.transcript.clear();
        Ok(())
    }

    /// If `error` is the conflict of an implicit transaction, brings a new one to the same point.
    pub(crate) async fn start_over(&mut self, mut error: Error) -> Result<()> {
        while error.code == SqlState::SERIALIZATION_FAILURE
            && !self.session.in_block()
            && !self.transcript.incomplete
        {
            self.transcript.repeats += 1;
            self.wire.meanwhile(self.session.give_way(self.transcript.repeats)).await?;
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
                (Ok(reply), _) if reply == step.reply => {}
                (Ok(reply), Some(offset)) => {
                    let output = &mut self.wire.output.0;
                    let later = output.split_off(offset + step.reply.len());
                    output.truncate(offset);
                    output.extend_from_slice(&reply);
                    output.extend_from_slice(&later);
                    let growth = reply.len() as isize - step.reply.len() as isize;
                    step.reply = reply;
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

    async fn rerun(&mut self, index: usize) -> Result<BytesMut> {
        let Step { statement, input, formats, .. } = &self.transcript.steps[index];
        let mut reply = Output::default();
        match self.session.execute(statement, input, Company::Batch).await? {
            Outcome::Empty => reply.signal(Signal::EmptyQuery),
            Outcome::Done(tag) => reply.complete(tag),
            Outcome::Rows(mut rows) => {
                let columns = statement.columns().expect("it has returned rows");
                let mut count = 0;
                while !rows.is_finished() {
                    if reply.0.len() > REPLY_BYTES {
                        let message = "could not repeat a batch whose results have grown";
                        return Err(Error::new(SqlState::SERIALIZATION_FAILURE, message));
                    } else if reply.row(&mut rows, columns, formats, self.session.zone()) {
                        count += 1;
                    } else {
                        self.session.fetch(&mut rows).await?;
                    }
                }
                reply.complete(rows.tag(count));
            }
            Outcome::CopyOut(_) => unreachable!("COPY TO is not repeated"),
        }
        // They were given the first time.
        self.session.take_notices();
        Ok(reply.0)
    }
}
