//! A client of PostgreSQL's protocol: simple queries, and the replication stream, which stock drivers lack.
//!
//! No message makes it hold more than a set number of bytes. A longer one is cut, and the rest is skipped.

mod certificate;
mod login;
mod options;
mod primary;
mod server;
mod tls;

use bytes::{Buf, Bytes, BytesMut};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;
use weir_net::Socket;
use weir_types::{Error, Result, SqlState};

pub use self::options::ConnectionOptions;
pub use self::primary::{Choice, History};
pub use self::server::Server;
use crate::limits::SILENCE_TIMEOUT;

const HEADER_BYTES: usize = 5;
const READ_BYTES: usize = 64 << 10;
/// What is kept of a message that is too long. It is enough to tell which table it is about.
const CUT_BYTES: usize = 64;

pub const DATA_ROW: u8 = b'D';
pub const READY: u8 = b'Z';
pub const COPY_BOTH: u8 = b'W';
pub const COPY_DATA: u8 = b'd';
const ROW_DESCRIPTION: u8 = b'T';
const ERROR: u8 = b'E';
/// Notices, the values of settings, and the key for cancelling.
const IGNORED: &[u8] = b"NSK";

/// A message from the server.
pub struct Message {
    pub tag: u8,
    pub body: Bytes,
    /// Whether `body` is only its start.
    pub is_cut: bool,
}

/// A connection that has logged in.
pub struct Connection {
    socket: Box<dyn Socket>,
    input: BytesMut,
    max_message_bytes: usize,
    /// What is yet to come of a message that was cut.
    skipped_bytes: usize,
}

impl Connection {
    fn new(socket: Box<dyn Socket>, max_message_bytes: usize) -> Connection {
        Connection { socket, input: BytesMut::new(), max_message_bytes, skipped_bytes: 0 }
    }

    /// Sends what `write` puts in a buffer.
    pub async fn send(
        &mut self,
        write: impl FnOnce(&mut BytesMut) -> std::io::Result<()>,
    ) -> Result<()> {
        let mut output = BytesMut::new();
        write(&mut output).map_err(lost)?;
        self.socket.write_all(&output).await.map_err(lost)?;
        self.socket.flush().await.map_err(lost)
    }

    /// The next message, or the server's error. Safe to cancel.
    pub async fn receive(&mut self) -> Result<Message> {
        loop {
            match self.take_message()? {
                Some(Message { tag: ERROR, body, .. }) => return Err(server_error(&body)),
                Some(message) if IGNORED.contains(&message.tag) => {}
                Some(message) => return Ok(message),
                None => {
                    if self.input.capacity() - self.input.len() < READ_BYTES / 4 {
                        self.input.reserve(READ_BYTES);
                    }
                    let read = timeout(SILENCE_TIMEOUT, self.socket.read_buf(&mut self.input));
                    if read.await.map_err(lost)?.map_err(lost)? == 0 {
                        return Err(lost("the server has closed it"));
                    }
                }
            }
        }
    }

    fn take_message(&mut self) -> Result<Option<Message>> {
        let skipped = self.skipped_bytes.min(self.input.len());
        self.input.advance(skipped);
        self.skipped_bytes -= skipped;
        let Some(&[tag, ref length @ ..]) = self.input.first_chunk::<HEADER_BYTES>() else {
            return Ok(None);
        };
        let length = (u32::from_be_bytes(*length) as usize).checked_sub(4).ok_or_else(malformed)?;
        let is_cut = length > self.max_message_bytes;
        let kept = if is_cut { CUT_BYTES } else { length };
        if self.input.len() < HEADER_BYTES + kept {
            self.input.reserve(HEADER_BYTES + kept - self.input.len());
            return Ok(None);
        }
        self.input.advance(HEADER_BYTES);
        self.skipped_bytes = length - kept;
        Ok(Some(Message { tag, body: self.input.split_to(kept).freeze(), is_cut }))
    }

    /// Sends some statements, whose replies are left to be received.
    pub async fn start(&mut self, sql: &str) -> Result<()> {
        self.send(|output| frontend::query(sql, output)).await
    }

    /// The rows of some statements, with NULL as empty text.
    pub async fn query(&mut self, sql: &str) -> Result<Vec<Vec<String>>> {
        self.start(sql).await?;
        let mut rows = Ok(Vec::new());
        loop {
            match (self.receive().await, &mut rows) {
                (Ok(Message { tag: READY, .. }), _) => return rows,
                (Ok(message @ Message { tag: DATA_ROW, .. }), Ok(rows)) => {
                    let text =
                        |it: Option<_>| String::from_utf8_lossy(it.unwrap_or_default()).into();
                    rows.push(message.fields()?.map(|it| it.map(text)).collect::<Result<_>>()?);
                }
                (Ok(_), _) => {}
                (Err(error), Ok(_)) if error.code != SqlState::CONNECTION_FAILURE => {
                    rows = Err(error)
                }
                (Err(error), _) => return Err(error),
            }
        }
    }

    /// All the values that some statements give, of which there must be `N`.
    pub async fn values<const N: usize>(&mut self, sql: &str) -> Result<[String; N]> {
        self.query(sql).await?.concat().try_into().map_err(|_| malformed())
    }
}

impl Message {
    /// The table and the column that each value comes from, if this describes the rows of a query.
    pub fn origins(&self) -> Result<Vec<(u32, i16)>> {
        /// A type, its size, its modifier and a format.
        const TYPE_BYTES: usize = 12;
        let mut rest = &self.body[..];
        let count = rest.try_get_u16().ok().filter(|_| self.tag == ROW_DESCRIPTION);
        let origin = |_| {
            let name_bytes = rest.iter().position(|&byte| byte == 0)?;
            rest.advance(name_bytes + 1);
            let origin = (rest.try_get_u32().ok()?, rest.try_get_i16().ok()?);
            rest.split_off(..TYPE_BYTES).map(|_| origin)
        };
        count.and_then(|count| (0..count).map(origin).collect()).ok_or_else(malformed)
    }

    /// The values of a row of a query.
    pub fn fields(&self) -> Result<impl Iterator<Item = Result<Option<&[u8]>>>> {
        if self.is_cut {
            return Err(too_long());
        }
        let mut rest = &self.body[..];
        let count = rest.try_get_u16().map_err(|_| malformed())?;
        Ok((0..count).map(move |_| {
            let length = rest.try_get_i32().map_err(|_| malformed())?;
            let Ok(length) = usize::try_from(length) else { return Ok(None) };
            rest.split_off(..length).map(Some).ok_or_else(malformed)
        }))
    }
}

/// The error for a row that was cut.
pub fn too_long() -> Error {
    Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "a row is too large")
        .with_hint("Give the workers more --memory, or leave its column out of the publication.")
}

/// The error for a connection that is of no more use.
pub fn lost(cause: impl std::fmt::Display) -> Error {
    Error::new(
        SqlState::CONNECTION_FAILURE,
        format!("lost the connection to the upstream: {cause}"),
    )
}

/// The error for what no PostgreSQL sends.
pub fn malformed() -> Error {
    lost("it sent a malformed message")
}

/// A number that the server has sent as text.
pub fn number<T: std::str::FromStr>(text: &str) -> Result<T> {
    text.parse().map_err(|_| malformed())
}

/// Only the codes that this crate acts on are kept. Others, such as `40001`, would mislead Weir's own clients.
fn server_error(body: &[u8]) -> Error {
    let field = |tag: u8| {
        let text = body.split(|&byte| byte == 0).find_map(|field| field.strip_prefix(&[tag]))?;
        Some(String::from_utf8_lossy(text).into_owned())
    };
    let code = match field(b'C').unwrap_or_default().as_str() {
        _ if field(b'V').as_deref() != Some("ERROR") => SqlState::CONNECTION_FAILURE,
        "42501" => SqlState::INSUFFICIENT_PRIVILEGE,
        "42704" => SqlState::UNDEFINED_OBJECT,
        "42710" => SqlState::DUPLICATE_OBJECT,
        "55006" => SqlState::OBJECT_IN_USE,
        "55P03" => SqlState::LOCK_NOT_AVAILABLE,
        "57014" => SqlState::QUERY_CANCELED,
        _ => SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE,
    };
    let mut error =
        Error::new(code, format!("the upstream says: {}", field(b'M').unwrap_or_default()));
    (error.detail, error.hint) = (field(b'D'), field(b'H'));
    error
}

#[tokio::test]
async fn a_message_that_is_too_long_is_cut_and_the_next_is_whole() {
    let (ours, mut theirs) = tokio::io::duplex(100);
    tokio::spawn(async move {
        for length in [100_000, 3] {
            let header = [&[DATA_ROW][..], &(length as u32 + 4).to_be_bytes()].concat();
            theirs.write_all(&[header, vec![7; length]].concat()).await.unwrap();
        }
    });
    let mut connection = Connection::new(Box::new(ours), 1000);
    for expected in [(true, CUT_BYTES), (false, 3)] {
        let message = connection.receive().await.unwrap();
        assert_eq!((message.is_cut, message.body.len()), expected);
    }
    assert!(connection.receive().await.is_err_and(|it| it.code == SqlState::CONNECTION_FAILURE));
}
