//! A pipelined connection that never blocks, and does as little per request as it can.
//!
//! To a database, a request is a Bind and an Execute for each statement and then one Sync, so it is one
//! transaction and ends in ReadyForQuery. A reply is handed over as a slice of the receive buffer: whole,
//! unless it is large and its first rows are [taken](Connection::take_rows) while it arrives.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Instant;

use bytes::{Buf, BytesMut};
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use postgres_protocol::IsNull;
use postgres_protocol::message::frontend;
use smallvec::SmallVec;

use crate::check::Cell;
use crate::login::{Handshake, Login};
use crate::redis;

/// A tag and a length.
const HEADER: usize = 5;
/// A connection does not keep the buffer that a larger reply has taken. There are thousands, and a reply may have a gigabyte.
const LARGE_REPLY_BYTES: usize = 1 << 20;
const ENCODES: &str = "a short message without NUL bytes can be encoded";

/// A statement, which each connection prepares when it first needs it.
#[derive(Clone, Copy)]
pub(crate) struct Statement<'a> {
    /// Small, and different for each statement that a connection is sent.
    pub id: usize,
    pub sql: &'a str,
}

/// What a server speaks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Protocol<'a> {
    /// With command-line options for the server, if any.
    Postgres(&'a Login, Option<&'a str>),
    Redis,
}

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
    /// There is none with Redis.
    handshake: Option<Box<Handshake>>,
    ready: bool,
    prepared: Vec<bool>,
    output: BytesMut,
    input: BytesMut,
    /// How much of `input` is whole messages of a reply that has not ended.
    scanned: usize,
    /// Where the last of those messages starts.
    last_message: usize,
    /// Whether the request being queued prepares a statement.
    prepares: bool,
    /// Each with whether it prepares a statement too.
    pending: VecDeque<(T, bool)>,
    /// Since when the server has owed an answer and sent nothing.
    silent_since: Instant,
}

impl<T> Connection<T> {
    pub(crate) fn open(
        servers: &[SocketAddr],
        server: usize,
        protocol: Protocol,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let mut socket = TcpStream::connect(servers[server])?;
        socket.set_nodelay(true)?;
        registry.register(&mut socket, token, Interest::READABLE | Interest::WRITABLE)?;
        let mut output = BytesMut::new();
        let handshake = match protocol {
            Protocol::Postgres(login, options) => {
                Some(Box::new(Handshake::start(login, options, &mut output)?))
            }
            Protocol::Redis => {
                redis::write_command(&[b"PING"], &mut output);
                None
            }
        };
        Ok(Connection {
            server,
            socket,
            handshake,
            prepares: false,
            ready: false,
            prepared: Vec::new(),
            output,
            input: BytesMut::new(),
            scanned: 0,
            last_message: 0,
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

    /// Adds a statement to the request that the next [`Connection::finish`] ends.
    pub(crate) fn execute<'a>(
        &mut self,
        statement: Statement,
        parameters: impl Iterator<Item = Option<&'a str>>,
    ) {
        let mut digits = itoa::Buffer::new();
        let (name, out) = (digits.format(statement.id), &mut self.output);
        if self.prepared.len() <= statement.id {
            self.prepared.resize(statement.id + 1, false);
        }
        if !std::mem::replace(&mut self.prepared[statement.id], true) {
            self.prepares = true;
            frontend::close(b'S', name, out).expect(ENCODES);
            frontend::parse(name, statement.sql, [], out).expect(ENCODES);
        }
        let write = |text: Option<&str>, out: &mut BytesMut| {
            out.extend_from_slice(text.unwrap_or_default().as_bytes());
            Ok(if text.is_some() { IsNull::No } else { IsNull::Yes })
        };
        frontend::bind("", name, [], parameters, write, [], out).ok().expect(ENCODES);
        frontend::execute("", 0, out).expect(ENCODES);
    }

    /// Makes a Redis command the request that the next [`Connection::finish`] ends.
    pub(crate) fn command(&mut self, words: &[&[u8]]) {
        redis::write_command(words, &mut self.output);
    }

    /// Ends a request, which goes out with the next [`Connection::flush`].
    pub(crate) fn finish(&mut self, request: T, now: Instant) {
        if self.handshake.is_some() {
            frontend::sync(&mut self.output);
        }
        if self.pending.is_empty() {
            self.silent_since = now;
        }
        self.pending.push_back((request, std::mem::take(&mut self.prepares)));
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
        mut answered: impl FnMut(T, &[u8], Instant),
    ) -> io::Result<()> {
        loop {
            let read = match self.socket.read(buffer) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                read => read?,
            };
            self.input.extend_from_slice(&buffer[..read]);
            self.silent_since = Instant::now();
            while let Some(reply) = self.next_reply() {
                if std::mem::replace(&mut self.ready, true) {
                    let (request, prepares) =
                        self.pending.pop_front().ok_or(ErrorKind::InvalidData)?;
                    let reply = &self.input[reply];
                    if prepares && refusal(reply).is_some() {
                        self.prepared.clear();
                    }
                    answered(request, reply, self.silent_since);
                }
                let length = std::mem::take(&mut self.scanned);
                self.input.advance(length);
                if length > LARGE_REPLY_BYTES {
                    self.input = BytesMut::from(&self.input[..]);
                }
            }
            // A short read has emptied the socket; asking again would cost a system call.
            if read < buffer.len() {
                return Ok(());
            }
        }
    }

    /// If much of a reply has arrived, calls `take` with its request and those rows, and lets them go.
    /// The last one stays as the first of the rest, so that their order can be checked.
    pub(crate) fn take_rows<R>(&mut self, take: impl FnOnce(&mut T, &[u8]) -> R) -> Option<R> {
        if self.scanned <= LARGE_REPLY_BYTES || self.input[self.last_message] != b'D' {
            return None;
        }
        let taken = take(&mut self.pending.front_mut()?.0, &self.input[..self.scanned]);
        self.input = BytesMut::from(&self.input[self.last_message..]);
        self.scanned -= std::mem::take(&mut self.last_message);
        Some(taken)
    }

    /// Scans to the end of the first reply, if all of it is there, and says where its content is.
    fn next_reply(&mut self) -> Option<Range<usize>> {
        let Some(handshake) = &mut self.handshake else {
            let (length, value) = redis::first_reply(&self.input)?;
            self.scanned = length;
            return Some(length - 2 - value.len()..length - 2);
        };
        loop {
            let (tag, body) = message(&self.input[self.scanned..])?;
            self.last_message = self.scanned;
            self.scanned += HEADER + body.len();
            // A connection whose login fails never becomes ready, and is given up as silent.
            if tag == b'R' {
                handshake.answer(body, &mut self.output).ok()?;
            } else if tag == b'Z' {
                return Some(0..self.scanned);
            }
        }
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

/// The cells of all rows, one row after another.
pub(crate) type Cells<'a> = SmallVec<[Cell<'a>; 160]>;

pub(crate) fn decode<'a>(mut reply: &'a [u8], cells: &mut Cells<'a>) -> Result<(), Refusal> {
    while let Some((tag, body)) = message(reply) {
        reply = &reply[HEADER + body.len()..];
        if tag == b'D' && decode_row(body, cells).is_none() {
            return Err(Refusal { code: "08P01".to_owned(), message: "garbled row".to_owned() });
        }
        if tag == b'E' {
            return Err(decode_error(body));
        }
    }
    Ok(())
}

/// The error in a reply, if it has one. Its rows are skipped.
pub(crate) fn refusal(mut reply: &[u8]) -> Option<Refusal> {
    loop {
        let (tag, body) = message(reply)?;
        if tag == b'E' {
            return Some(decode_error(body));
        }
        reply = &reply[HEADER + body.len()..];
    }
}

fn decode_error(body: &[u8]) -> Refusal {
    let field = |tag| {
        let text = body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(&[tag]));
        String::from_utf8_lossy(text.unwrap_or_default()).into_owned()
    };
    Refusal { code: field(b'C'), message: field(b'M') }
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

#[test]
fn a_large_reply_is_taken_in_pieces_that_overlap_by_one_row() {
    const ROWS: u32 = 1_000_000;
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (servers, poll) = ([listener.local_addr().unwrap()], mio::Poll::new().unwrap());
    let login = Login::default();
    let protocol = Protocol::Postgres(&login, None);
    let mut open = Connection::open(&servers, 0, protocol, poll.registry(), Token(0)).unwrap();
    open.finish(Vec::new(), Instant::now());
    let mut server = listener.accept().unwrap().0;

    let ready = *b"Z\0\0\0\x05I";
    let row =
        |n: u32| [*b"D\0\0\0\x0e\0\x01\0\0\0\x04"].concat().into_iter().chain(n.to_be_bytes());
    let sent = Vec::from_iter(ready.into_iter().chain((0..ROWS).flat_map(row)).chain(ready));
    let add = |numbers: &mut Vec<u32>, piece: &[u8]| {
        assert!(piece.len() < 2 * LARGE_REPLY_BYTES);
        let (mut cells, repeated) = (Cells::new(), numbers.pop());
        decode(piece, &mut cells).unwrap();
        let number = |cell: &Cell| u32::from_be_bytes(cell.unwrap().try_into().unwrap());
        assert_eq!(number(&cells[0]), repeated.unwrap_or(0));
        numbers.extend(cells.iter().map(number));
    };
    let (mut packets, mut answer) = (sent.chunks(4000), None);
    while answer.is_none() {
        server.write_all(packets.next().unwrap_or_default()).unwrap();
        let answered = |mut numbers, reply: &[u8], _| {
            add(&mut numbers, reply);
            answer = Some(numbers);
        };
        open.receive(&mut [0; 8000], answered).unwrap();
        open.take_rows(add);
    }
    assert!(answer.unwrap().into_iter().eq(0..ROWS));
}
