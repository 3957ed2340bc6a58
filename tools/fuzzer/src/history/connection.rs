//! A client for simple queries and `COPY`, on a blocking socket.
//!
//! The `postgres` crate will not do: it loses its place in the protocol when a `COPY` is refused at its start.

use std::fmt;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use anyhow::{Context, Result, bail, ensure};
use bytes::BytesMut;
use itertools::Itertools;
use postgres::fallible_iterator::FallibleIterator;
use postgres_protocol::message::backend::{DataRowBody, ErrorResponseBody, Message};
use postgres_protocol::message::frontend;

use crate::pair::Row;

/// What a server said to one statement.
#[derive(Clone, Debug)]
pub enum Reply {
    Done { columns: Vec<String>, rows: Vec<Row>, count: u64 },
    Failed { code: String, message: String },
}

impl Reply {
    pub const DONE: Reply = Reply::Done { columns: Vec::new(), rows: Vec::new(), count: 0 };

    pub fn code(&self) -> Option<&str> {
        match self {
            Reply::Done { .. } => None,
            Reply::Failed { code, .. } => Some(code),
        }
    }

    pub fn rows(&self) -> &[Row] {
        match self {
            Reply::Done { rows, .. } => rows,
            Reply::Failed { .. } => &[],
        }
    }
}

impl fmt::Display for Reply {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Reply::Done { columns, count, .. } if columns.is_empty() => write!(f, "done, {count}"),
            Reply::Done { columns, rows, count } => {
                let rows = rows.iter().sorted().take(12).map(show).join("  ");
                write!(f, "{count} rows of {}: {rows}", columns.join("|"))
            }
            Reply::Failed { code, message } => write!(f, "{code} {message}"),
        }
    }
}

pub fn show(row: &Row) -> String {
    row.iter().map(|value| value.as_deref().unwrap_or("NULL")).join("|")
}

pub struct Connection {
    socket: TcpStream,
    input: BytesMut,
    /// The message that cancels this connection's statement, if it is sent on another.
    pub cancel_request: BytesMut,
}

impl Connection {
    pub fn open(address: SocketAddr, user: &str) -> Result<Connection> {
        let socket = TcpStream::connect(address)?;
        socket.set_nodelay(true)?;
        let mut connection =
            Connection { socket, input: BytesMut::new(), cancel_request: BytesMut::new() };
        connection
            .send(|out| frontend::startup_message([("user", user), ("database", "weir")], out))?;
        let reply = connection.reply("")?;
        ensure!(reply.code().is_none(), "{user} cannot connect: {reply}");
        Ok(connection)
    }

    /// Runs one statement of a script. An error means that the connection is lost.
    pub fn execute(&mut self, sql: &str) -> Result<Reply> {
        self.send(|out| frontend::query(sql, out))?;
        self.reply(sql).with_context(|| sql.to_owned())
    }

    /// Runs statements that must succeed.
    pub fn must(&mut self, sql: &str) -> Result<Reply> {
        let reply = self.execute(sql)?;
        ensure!(reply.code().is_none(), "{sql}: {reply}");
        Ok(reply)
    }

    fn send(&mut self, encode: impl FnOnce(&mut BytesMut) -> std::io::Result<()>) -> Result<()> {
        let mut output = BytesMut::new();
        encode(&mut output)?;
        Ok(self.socket.write_all(&output)?)
    }

    fn receive(&mut self) -> Result<Message> {
        loop {
            if let Some(message) = Message::parse(&mut self.input)? {
                return Ok(message);
            }
            let mut buffer = [0; 1 << 14];
            match self.socket.read(&mut buffer)? {
                0 => bail!("the connection was closed"),
                length => self.input.extend_from_slice(&buffer[..length]),
            }
        }
    }

    /// Reads until the server is ready again.
    fn reply(&mut self, sql: &str) -> Result<Reply> {
        let (mut columns, mut rows, mut count, mut failure) = (Vec::new(), Vec::new(), 0, None);
        loop {
            match self.receive()? {
                Message::BackendKeyData(key) => {
                    frontend::cancel_request(
                        key.process_id(),
                        key.secret_key(),
                        &mut self.cancel_request,
                    );
                }
                Message::RowDescription(row) => {
                    columns = row.fields().map(|field| Ok(field.name().to_owned())).collect()?;
                }
                Message::DataRow(row) => rows.push(text_of(&row)?),
                Message::CommandComplete(done) => {
                    count =
                        done.tag()?.rsplit(' ').next().and_then(|n| n.parse().ok()).unwrap_or(0);
                }
                Message::CopyInResponse(_) => {
                    let lines =
                        sql.split_once(" -- ").context("no rows")?.1.replace(';', "\n") + "\n";
                    self.send(|out| {
                        frontend::CopyData::new(lines.as_bytes())?.write(out);
                        frontend::copy_done(out);
                        Ok(())
                    })?;
                }
                Message::ErrorResponse(error) => failure = Some(failure_of(&error)?),
                Message::ReadyForQuery(_) => {
                    return Ok(failure.unwrap_or(Reply::Done { columns, rows, count }));
                }
                _ => {}
            }
        }
    }
}

fn text_of(row: &DataRowBody) -> Result<Row> {
    let text = |range| String::from_utf8_lossy(&row.buffer()[range]).into_owned();
    Ok(row.ranges().map(|range| Ok(range.map(text))).collect()?)
}

fn failure_of(error: &ErrorResponseBody) -> Result<Reply> {
    let field = |tag| -> Result<String> {
        let field =
            error.fields().find(|field| Ok(field.type_() == tag))?.context("no such field")?;
        Ok(String::from_utf8_lossy(field.value_bytes()).into_owned())
    };
    Ok(Reply::Failed { code: field(b'C')?, message: field(b'M')? })
}
