//! Sends the statements of one batch in any number of pieces, and gives each its own reply.

use std::io::Write;

use anyhow::Result;
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;

use super::{Connection, Reply, failure_of, text_of};

/// What is sent after the statements of a piece.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ending {
    /// Nothing, so no reply is waited for.
    Nothing,
    Flush,
    Sync,
}

impl Connection {
    /// Sends `statements` by the extended protocol, and then their `ending`.
    pub fn send_piece<'a>(
        &mut self,
        statements: impl IntoIterator<Item = &'a str>,
        ending: Ending,
    ) -> Result<()> {
        for sql in statements {
            self.open_portal("", sql)?;
            frontend::execute("", 0, &mut self.output)?;
        }
        match ending {
            Ending::Nothing => {}
            Ending::Flush => frontend::flush(&mut self.output),
            Ending::Sync => frontend::sync(&mut self.output),
        }
        Ok(self.socket.write_all(&self.output.split())?)
    }

    /// The next statement's reply. If the server is ready instead, gives the letter of its status.
    pub fn next_reply(&mut self) -> Result<Result<Reply, u8>> {
        let mut rows = Vec::new();
        loop {
            match self.receive()? {
                Message::DataRow(row) => rows.push(text_of(&row)?),
                Message::CommandComplete(_) => {
                    let count = rows.len() as u64;
                    return Ok(Ok(Reply::Done { columns: Vec::new(), rows, count }));
                }
                Message::ErrorResponse(error) => return failure_of(&error).map(Ok),
                Message::ReadyForQuery(ready) => return Ok(Err(ready.status())),
                _ => {}
            }
        }
    }
}
