//! Reads of views, taken from the input whole.
//!
//! A driver sends a read as several messages, and most of its cost would be in keeping a portal between
//! them. Here they are recognised together, in the shapes that drivers use. Nothing is consumed or sent
//! unless the answer is at hand. A read that must wait for it is left in the input, and looked at once more afterwards.
//! All else is left to be handled message by message, errors included, but for those that end a wait:
//! to be of any use, refusing a read must be as cheap as a hit.

use std::sync::Arc;

use weir_session::{Company, Formats, Outcome, Params, Prepared, Rows};
use weir_types::{Error, Result, Value};

use crate::backend::Signal;
use crate::connection::Connection;
use crate::extended::{decode_params, parameter_types, sole_integer};
use crate::frontend::{Bind, Message, frame_length};
use crate::interval::is_restyled;
use crate::reply::Reply;
use crate::statement::Request;

/// Whole frames, about the unnamed statement and the unnamed portal.
const DESCRIBE_STATEMENT: &[u8] = b"D\0\0\0\x06S\0";
const DESCRIBE_PORTAL: &[u8] = b"D\0\0\0\x06P\0";
const EXECUTE_ALL: &[u8] = b"E\0\0\0\x09\0\0\0\0\0";
const SYNC: &[u8] = b"S\0\0\0\x04";

/// A read that has been taken from the input.
pub(crate) enum Hit {
    Answered,
    /// Its rows may have to wait for room, or for the client.
    Begun(Box<Remainder>),
}

/// A read that has been answered up to its rows.
pub(crate) struct Remainder {
    statement: Arc<Prepared>,
    params: Params,
    formats: Formats,
    rows: Result<Rows>,
    /// Whether it ends its batch.
    is_last: bool,
}

/// Why no read was taken.
pub(crate) enum Miss {
    /// The input starts with something else, or with a read that this path cannot answer.
    Other,
    /// It starts with a read that is waiting, whose messages up to its Sync take so many bytes.
    Waiting(usize),
    /// It starts with a strict read, which needs a new proof first.
    Unproved,
}

/// Takes the frame that `input` starts with, if it has this tag and is whole.
#[inline(always)]
fn frame<'a>(input: &mut &'a [u8], tag: u8) -> Option<&'a [u8]> {
    input.first().filter(|&&first| first == tag)?;
    input.split_off(..frame_length(input).ok()??)
}

/// Takes `expected`, if `input` starts with it.
#[inline(always)]
fn skip(input: &mut &[u8], expected: &[u8]) -> bool {
    input.strip_prefix(expected).map(|rest| *input = rest).is_some()
}

/// Whether the next message is a Bind that replaces the unnamed portal, or a Parse ahead of one.
fn replaces_portal(mut input: &[u8]) -> bool {
    frame(&mut input, b'P');
    matches!(input, [b'B', _, _, _, _, 0, ..])
}

impl Connection {
    /// The company of a read whose Execute has just been taken. Unlike a write, a read need not wait to
    /// learn that a Sync follows.
    pub(crate) fn company_of_read(&self) -> Company {
        if self.is_sync_next() { Company::Alone } else { Company::Pipeline }
    }

    /// Whether the end of the batch has arrived, with no statement before it.
    pub(crate) fn is_sync_next(&self) -> bool {
        let mut input = &self.wire.input[..];
        while frame(&mut input, b'H').or_else(|| frame(&mut input, b'C')).is_some() {}
        input.starts_with(SYNC)
    }

    /// Takes the read that the input starts with. If its wait has been `stopped`, that is its error.
    pub(crate) fn take_hit(&mut self, stopped: Option<&Error>) -> Result<Hit, Miss> {
        let hit = match self.wire.input.first() {
            Some(b'B' | b'P') => self.take_extended_hit(stopped),
            Some(b'Q') => self.take_simple_hit(stopped),
            _ => None,
        };
        hit.unwrap_or(Err(Miss::Other))
    }

    /// The rows of a read whose messages take so many `bytes`, or the error that refuses it.
    #[inline(always)]
    fn answer(
        &mut self,
        (statement, params, company): (&Prepared, &[Value], Company),
        bytes: usize,
        stopped: Option<&Error>,
    ) -> Result<Result<Rows>, Miss> {
        if let Some(error) = stopped {
            return Ok(Err(error.clone()));
        }
        if let Some(rows) = self.session.try_execute(statement, params, company) {
            return Ok(Ok(rows));
        }
        if self.session.is_read_waiting() && statement.is_query() {
            self.session.show_running(statement.text());
            return Err(Miss::Waiting(bytes));
        }
        if self.session.lacks_proof(statement) {
            self.session.show_running(statement.text());
            return Err(Miss::Unproved);
        }
        self.session.try_refuse(statement, params, company).map(Err).ok_or(Miss::Other)
    }

    fn take_extended_hit(&mut self, stopped: Option<&Error>) -> Option<Result<Hit, Miss>> {
        let mut rest = &self.wire.input[..];
        let parse = frame(&mut rest, b'P');
        let bind = frame(&mut rest, b'B')?;
        let describes_statement = skip(&mut rest, DESCRIBE_STATEMENT);
        let describes_portal = skip(&mut rest, DESCRIBE_PORTAL);
        skip(&mut rest, EXECUTE_ALL).then_some(())?;
        let bytes = self.wire.input.len() - rest.len();
        // Either way, nobody can tell that there never was a portal.
        let is_last = skip(&mut rest, SYNC);
        (is_last || replaces_portal(rest)).then_some(())?;

        let bind = Bind::of_frame(bind).ok().filter(|bind| bind.portal.is_empty())?;
        if !bind.statement.is_empty() && (parse.is_some() || describes_statement) {
            return None;
        }
        let statement = match parse.map(Message::decode) {
            None => self.session.statement(bind.statement).ok()?.clone(),
            Some(Ok(Message::Parse { name: "", text, type_oids })) => {
                self.session.recall(text, &parameter_types(&type_oids).ok()?)?
            }
            Some(_) => return None,
        };
        let address = Arc::as_ptr(&statement).addr();
        if std::mem::replace(&mut self.last_read, address) != address {
            statement.prefetch();
        }
        statement.columns()?;
        let params: &[Value] = match sole_integer(&bind, &statement) {
            Some(int) => &[Value::Int(int)],
            None => &decode_params(&bind, &statement, &self.session)?.ok()?,
        };
        let company = if is_last { Company::Alone } else { Company::Pipeline };
        let (formats, is_parsed) = (bind.result_formats, parse.is_some());
        let rows = match self.answer((&statement, params, company), bytes, stopped) {
            Ok(rows) => rows,
            Err(miss) => return Some(Err(miss)),
        };

        self.wire.consume(bytes + if is_last { SYNC.len() } else { 0 });
        // One that ends its batch is never run again, and has no time to be noted.
        if is_parsed {
            self.session.keep_unnamed(statement.clone());
            if !is_last {
                self.note_parsed("");
            }
            self.wire.output.signal(Signal::ParseComplete);
        }
        self.wire.output.signal(Signal::BindComplete);
        if describes_statement {
            self.describe_statement(&statement);
        }
        match describes_portal {
            true if is_last => self.wire.output.describe_rows(statement.columns(), &formats),
            true => self.describe_rows(&statement, &formats),
            false => {}
        }
        let request =
            Request { statement: &statement, params, formats: &formats, describes: false };
        Some(Ok(self.conclude(request, rows, is_last)))
    }

    fn take_simple_hit(&mut self, stopped: Option<&Error>) -> Option<Result<Hit, Miss>> {
        let query = frame(&mut &self.wire.input[..], b'Q')?;
        let Ok(Message::Query(text)) = Message::decode(query) else { return None };
        let ((statement, params), bytes) = (self.session.recall_with_literals(text)?, query.len());
        Some(self.answer((&statement, &params, Company::Alone), bytes, stopped).map(|rows| {
            self.session.close_statement("");
            if rows.is_ok() {
                self.wire.output.describe_rows(statement.columns(), &Formats::TEXT);
            }
            self.wire.consume(bytes);
            self.conclude(Request::simple(&statement, &[]), rows, true)
        }))
    }

    /// Ends the reply to a read that has been taken, if its answer is short.
    #[inline(always)]
    fn conclude(&mut self, request: Request, rows: Result<Rows>, is_last: bool) -> Hit {
        let Request { statement, params, formats, .. } = request;
        // Those in the middle of a pipeline are over before anyone could look.
        if std::mem::take(&mut self.is_idle) || self.wire.input.is_empty() {
            self.session.show_running(statement.text());
        }
        // It has taken the place of the unnamed portal.
        self.session.close_portal("");
        let (mut reply, columns) =
            (Reply::new(&self.wire), statement.columns().unwrap_or_default());
        if let Some(answer) = rows.as_ref().ok().and_then(Rows::as_small_answer)
            && !is_restyled(&self.session, columns)
            && !self.wire.is_full()
            && self.wire.output.short_answer(answer, columns, formats, self.session.zone())
        {
            match is_last {
                true => self.ready(),
                false => self.record(request, &mut reply, (false, None)),
            }
            return Hit::Answered;
        }
        let (statement, params, formats) = (statement.clone(), params.into(), formats.clone());
        Hit::Begun(Box::new(Remainder { statement, params, formats, rows, is_last }))
    }

    /// Ends the reply to any other. An error ends the connection.
    pub(crate) async fn send_remainder(&mut self, remainder: Remainder) -> Result<()> {
        let Remainder { statement, params, formats, rows, is_last } = remainder;
        let (statement, params, formats) = (&statement, &params[..], &formats);
        let request = Request { statement, params, formats, describes: false };
        let sent = match rows {
            Ok(mut rows) if is_last => {
                let reply = &mut Reply::new(&self.wire);
                self.send_rows(request, &mut rows, None, reply).await.map(drop)
            }
            Ok(rows) => self.reply(request, Outcome::Rows(rows), None).await.map(drop),
            Err(refusal) => {
                self.session.note_failed_read(statement);
                Err(refusal)
            }
        };
        match sent {
            Ok(()) => {}
            Err(error) if self.is_fatal(&error) => return Err(error),
            Err(error) => self.fail(b'E', error),
        }
        if is_last {
            self.ready();
        }
        Ok(())
    }
}
