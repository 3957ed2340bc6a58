//! Hits: reads whose answers are in this worker's memory, taken from the input whole.
//!
//! A driver sends a read as several messages, and most of its cost would be in keeping a portal between
//! them. Here they are recognised together, in the shapes that drivers use. Nothing is consumed or sent
//! unless the answer is at hand, so all else, errors included, is left to be handled message by message.
//! The one exception is a read that has been shed: to be of any use, refusing must be as cheap as a hit.

use std::sync::Arc;

use weir_session::{Company, Formats, Params, Prepared, Rows};
use weir_types::Result;

use crate::backend::Signal;
use crate::connection::Connection;
use crate::extended::{decode_params, parameter_types};
use crate::frontend::{Bind, Message, frame_length};

/// Whole frames, about the unnamed statement and the unnamed portal.
const DESCRIBE_STATEMENT: &[u8] = b"D\0\0\0\x06S\0";
const DESCRIBE_PORTAL: &[u8] = b"D\0\0\0\x06P\0";
const EXECUTE_ALL: &[u8] = b"E\0\0\0\x09\0\0\0\0\0";
const SYNC: &[u8] = b"S\0\0\0\x04";

/// A read that has been answered up to its rows.
pub(crate) struct Hit {
    pub statement: Arc<Prepared>,
    pub params: Params,
    pub formats: Formats,
    pub rows: Result<Rows>,
    /// Whether it ends its batch.
    pub is_last: bool,
}

/// Takes the frame that `input` starts with, if it has this tag and is whole.
fn frame<'a>(input: &mut &'a [u8], tag: u8) -> Option<&'a [u8]> {
    input.first().filter(|&&first| first == tag)?;
    input.split_off(..frame_length(input).ok()??)
}

/// Takes `expected`, if `input` starts with it.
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

    pub(crate) fn take_hit(&mut self) -> Option<Hit> {
        match self.wire.input.first()? {
            b'B' | b'P' => self.take_extended_hit(),
            b'Q' => self.take_simple_hit(),
            _ => None,
        }
    }

    fn take_extended_hit(&mut self) -> Option<Hit> {
        let mut rest = &self.wire.input[..];
        let parse = frame(&mut rest, b'P');
        let bind = frame(&mut rest, b'B')?;
        let describes_statement = skip(&mut rest, DESCRIBE_STATEMENT);
        let describes_portal = skip(&mut rest, DESCRIBE_PORTAL);
        skip(&mut rest, EXECUTE_ALL).then_some(())?;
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
        statement.columns()?;
        let params = decode_params(&bind, &statement, &self.session)?.ok()?;
        let company = if is_last { Company::Alone } else { Company::Pipeline };
        let rows = match self.session.try_execute(&statement, &params, company) {
            Some(rows) => Ok(rows),
            None => Err(self.session.try_refuse(&statement, &params, company)?),
        };

        let (formats, is_parsed) = (bind.result_formats, parse.is_some());
        self.wire.consume(self.wire.input.len() - rest.len());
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
        Some(Hit { statement, params, formats, rows, is_last })
    }

    fn take_simple_hit(&mut self) -> Option<Hit> {
        let query = frame(&mut &self.wire.input[..], b'Q')?;
        let Ok(Message::Query(text)) = Message::decode(query) else { return None };
        let (statement, params) = self.session.recall_with_literals(text)?;
        let rows = self.session.try_execute(&statement, &params, Company::Alone)?;
        self.session.close_statement("");
        self.wire.output.describe_rows(statement.columns(), &Formats::TEXT);
        self.wire.consume(query.len());
        Some(Hit {
            statement,
            params: Params::new(),
            formats: Formats::TEXT,
            rows: Ok(rows),
            is_last: true,
        })
    }
}
