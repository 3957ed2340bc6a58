//! Implicit transactions: several statements in one Query, or before one Sync.
//!
//! A client that never said BEGIN does not expect 40001, so a batch that conflicts is run again
//! from its start. Replies still in the buffer are replaced by the new ones. Those that have been
//! sent must come out the same, or the conflict is reported after all.

use std::sync::Arc;

use bytes::BytesMut;
use weir_types::{Error, Result, SqlState};
use weir_worker::{Company, Input, Outcome, Prepared};

use crate::backend::{Output, Signal};
use crate::connection::{Connection, Request};
use crate::extended::Params;
use crate::frontend::Formats;
use crate::wire::Wire;

/// The most that is remembered of a batch. A longer one is not run again.
const TRANSCRIPT_BYTES: usize = 8 << 20;
/// How often a batch is run again.
const MAX_REPEATS: u32 = 200;

/// The statements of the open implicit transaction, and what was answered.
#[derive(Default)]
pub(crate) struct Transcript {
    steps: Vec<Step>,
    bytes: usize,
    repeats: u32,
    /// Whether something has happened that cannot be repeated.
    incomplete: bool,
}

struct Step {
    statement: Arc<Prepared>,
    params: Params,
    formats: Formats,
    /// Where the reply starts, among all the bytes of the connection.
    start: usize,
    reply: BytesMut,
}

impl Transcript {
    pub(crate) fn clear(&mut self) {
        if self.bytes > 0 || self.repeats > 0 {
            *self = Transcript::default();
        }
    }

    /// Notes a request whose reply, `whole` or not, is the output since `start`.
    pub(crate) fn record(&mut self, request: Request, wire: &Wire, start: usize, whole: bool) {
        let params_bytes: usize = request.params.iter().map(|value| value.heap_size()).sum();
        self.bytes += size_of::<Step>() + params_bytes + (wire.written() - start);
        self.incomplete |= !whole
            || !request.statement.is_repeatable()
            || start < wire.sent()
            || self.bytes > TRANSCRIPT_BYTES;
        if !self.incomplete {
            self.steps.push(Step {
                statement: request.statement.clone(),
                params: request.params.into(),
                formats: request.formats.clone(),
                start,
                reply: wire.output.0[start - wire.sent()..].into(),
            });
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
            && self.transcript.repeats < MAX_REPEATS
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
        let Step { statement, params, formats, .. } = &self.transcript.steps[index];
        let input = Input::Params(params.as_slice().into());
        let mut reply = Output::default();
        match self.session.execute(statement, &input, Company::Batch).await? {
            Outcome::Empty => reply.signal(Signal::EmptyQuery),
            Outcome::Done(tag) => reply.complete(tag),
            Outcome::Rows(mut rows) => {
                let columns = statement.columns().expect("it has returned rows");
                let mut count = 0;
                while !rows.is_finished() {
                    if reply.0.len() > TRANSCRIPT_BYTES {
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
            Outcome::CopyOut(_) => unreachable!("COPY is not repeatable"),
        }
        // They were given the first time.
        self.session.take_notices();
        Ok(reply.0)
    }
}
