//! A pipelined PostgreSQL connection that never blocks, and does as little per request as it can.
//!
//! Each request is Bind, Execute and Sync, so each is its own transaction and ends in ReadyForQuery. A
//! reply is handed over whole, as a slice of the receive buffer.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::time::Instant;

use bytes::{Buf, BytesMut};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use postgres_protocol::IsNull;
use postgres_protocol::message::frontend;
use smallvec::SmallVec;

use crate::check::Cell;

/// A tag and a length.
const HEADER: usize = 5;

/// A statement, which each connection prepares when it first needs it.
#[derive(Clone, Copy)]
pub(crate) struct Statement<'a> {
    /// Small, and different for each statement that a connection is sent.
    pub id: usize,
    pub sql: &'a str,
}

/// The cells of all rows, or an error.
pub(crate) type Reply<'a> = Result<&'a [Cell<'a>], Refusal>;

/// An ErrorResponse.
#[derive(Debug)]
pub(crate) struct Refusal {
    pub code: String,
    pub message: String,
}

/// A connection, and the requests `T` that it has not answered yet.
pub(crate) struct Connection<T> {
    /// Which of the servers it leads to.
    pub server: usize,
    socket: TcpStream,
    ready: bool,
    prepared: Vec<bool>,
    output: BytesMut,
    input: BytesMut,
    /// How much of `input` is whole messages of a reply that has not ended.
    scanned: usize,
    /// Each with its statement's id, if it prepares that too.
    pending: VecDeque<(T, Option<usize>)>,
    /// Since when the server has owed an answer and sent nothing.
    silent_since: Instant,
}

impl<T> Connection<T> {
    pub(crate) fn open(
        servers: &[SocketAddr],
        server: usize,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let mut socket = TcpStream::connect(servers[server])?;
        socket.set_nodelay(true)?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        let mut output = BytesMut::new();
        frontend::startup_message([("user", "weir"), ("database", "weir")], &mut output)?;
        Ok(Connection {
            server,
            socket,
            ready: false,
            prepared: Vec::new(),
            output,
            input: BytesMut::new(),
            scanned: 0,
            pending: VecDeque::new(),
            silent_since: Instant::now(),
        })
    }

    /// How many requests are unanswered, or `None` until it can take any.
    pub(crate) fn depth(&self) -> Option<usize> {
        self.ready.then_some(self.pending.len())
    }

    pub(crate) fn silent_since(&self) -> Option<Instant> {
        (self.depth() != Some(0)).then_some(self.silent_since)
    }

    /// Queues a request, to go out with the next [`Connection::flush`].
    pub(crate) fn send<'a>(
        &mut self,
        request: T,
        statement: Statement,
        parameters: impl Iterator<Item = Option<&'a str>>,
        now: Instant,
    ) {
        const ENCODES: &str = "a short message without NUL bytes can be encoded";
        let mut digits = itoa::Buffer::new();
        let (name, out) = (digits.format(statement.id), &mut self.output);
        if self.prepared.len() <= statement.id {
            self.prepared.resize(statement.id + 1, false);
        }
        let prepares = !std::mem::replace(&mut self.prepared[statement.id], true);
        if prepares {
            frontend::close(b'S', name, out).expect(ENCODES);
            frontend::parse(name, statement.sql, [], out).expect(ENCODES);
        }
        let write = |text: Option<&str>, out: &mut BytesMut| {
            out.extend_from_slice(text.unwrap_or_default().as_bytes());
            Ok(if text.is_some() { IsNull::No } else { IsNull::Yes })
        };
        frontend::bind("", name, [], parameters, write, [], out).ok().expect(ENCODES);
        frontend::execute("", 0, out).expect(ENCODES);
        frontend::sync(out);
        if self.pending.is_empty() {
            self.silent_since = now;
        }
        self.pending.push_back((request, prepares.then_some(statement.id)));
    }

    pub(crate) fn flush(&mut self) -> io::Result<()> {
        while !self.output.is_empty() {
            match self.socket.write(&self.output) {
                Ok(written) => self.output.advance(written),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Reads what has arrived, and calls `answered` with each request, its reply and the time.
    pub(crate) fn receive(
        &mut self,
        buffer: &mut [u8],
        mut answered: impl FnMut(T, Reply, Instant),
    ) -> io::Result<()> {
        loop {
            let read = match self.socket.read(buffer) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                read => read?,
            };
            self.input.extend_from_slice(&buffer[..read]);
            self.silent_since = Instant::now();
            while let Some((tag, body)) = message(&self.input[self.scanned..]) {
                self.scanned += HEADER + body.len();
                if tag == b'Z' {
                    self.finish_reply(&mut answered)?;
                }
            }
            // A short read has emptied the socket; asking again would cost a system call.
            if read < buffer.len() {
                return Ok(());
            }
        }
    }

    fn finish_reply(&mut self, answered: &mut impl FnMut(T, Reply, Instant)) -> io::Result<()> {
        if std::mem::replace(&mut self.ready, true) {
            let (request, prepares) = self.pending.pop_front().ok_or(ErrorKind::InvalidData)?;
            let mut cells = SmallVec::new();
            let outcome = decode(&self.input[..self.scanned], &mut cells);
            if let (Some(statement), Err(_)) = (prepares, &outcome) {
                self.prepared[statement] = false;
            }
            let reply = outcome.map(|()| &cells[..]);
            answered(request, reply, self.silent_since);
        }
        self.input.advance(std::mem::take(&mut self.scanned));
        Ok(())
    }

    /// Closes the connection, and gives back what it had not answered.
    pub(crate) fn abandon(self) -> impl Iterator<Item = T> {
        self.pending.into_iter().map(|(request, _)| request)
    }
}

/// The tag and body of the first message, if all of it is there.
fn message(bytes: &[u8]) -> Option<(u8, &[u8])> {
    let (&[tag, length @ ..], rest) = bytes.split_first_chunk::<HEADER>()?;
    Some((tag, rest.get(..(u32::from_be_bytes(length) as usize).saturating_sub(4))?))
}

type Cells<'a> = SmallVec<[Cell<'a>; 96]>;

fn decode<'a>(mut reply: &'a [u8], cells: &mut Cells<'a>) -> Result<(), Refusal> {
    while let Some((tag, body)) = message(reply) {
        reply = &reply[HEADER + body.len()..];
        if tag == b'D' && decode_row(body, cells).is_none() {
            return Err(Refusal { code: "08P01".to_owned(), message: "garbled row".to_owned() });
        }
        if tag == b'E' {
            let field = |tag| {
                let text = body.split(|&byte| byte == 0).find_map(|f| f.strip_prefix(&[tag]));
                String::from_utf8_lossy(text.unwrap_or_default()).into_owned()
            };
            return Err(Refusal { code: field(b'C'), message: field(b'M') });
        }
    }
    Ok(())
}

fn decode_row<'a>(body: &'a [u8], cells: &mut Cells<'a>) -> Option<()> {
    let mut rest = body.get(2..)?;
    while let Some((length, after)) = rest.split_first_chunk() {
        let length = usize::try_from(i32::from_be_bytes(*length)).ok();
        let (cell, after) = after.split_at_checked(length.unwrap_or(0))?;
        cells.push(length.map(|_| cell));
        rest = after;
    }
    Some(())
}
