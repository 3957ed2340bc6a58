//! Sends a transaction in one of the ways that drivers do, and records what came back.

use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use itertools::Itertools;

use super::generate::{Role, Statement, Transaction};
use crate::Dice;
use crate::history::connection::{Connection, Ending};
use crate::history::reply::{Reply, show};

/// A client pauses for up to so long, which lets cached answers grow old and pieces arrive apart.
const MAX_PAUSE_MICROS: usize = 8000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Way {
    /// Each statement waits for the reply to the last, in a block.
    Steps,
    /// All at once, before one Sync.
    Pipeline,
    /// Likewise, but with pauses between the statements.
    Pieces,
    /// Before one Sync, but some replies are asked for on the way.
    Flushes,
    /// As one simple query.
    Script,
}

/// A transaction, with `BEGIN` and `COMMIT` among its statements if it is a block, and what has come of it.
pub struct Record {
    pub transaction: Transaction,
    pub way: Way,
    pub is_block: bool,
    /// When each statement was about to be sent.
    pub sent: Vec<Instant>,
    /// Up to the first error. That of a commit at the Sync follows those of the statements.
    pub replies: Vec<Reply>,
    /// The letter by which the server said where the session stood.
    pub status: u8,
    pub ended: Instant,
}

impl Record {
    pub fn error(&self) -> Option<&str> {
        self.replies.last().and_then(Reply::code)
    }

    pub fn label(&self) -> String {
        format!("{:?}{}", self.way, if self.is_block { " in a block" } else { "" })
    }

    /// Takes replies until it has `count`, or an error. With no `count`, it goes on until the server is ready.
    fn receive(&mut self, connection: &mut Connection, count: Option<usize>) -> Result<()> {
        while count.is_none_or(|count| self.replies.len() < count && self.error().is_none()) {
            match connection.next_reply()? {
                Ok(reply) => self.replies.push(reply),
                Err(status) => {
                    self.status = status;
                    break;
                }
            }
        }
        Ok(())
    }
}

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{}, which left the status {}:", self.label(), char::from(self.status))?;
        let texts = self.transaction.statements.iter().map(|it| &it.sql[..]).chain(["(Sync)"]);
        for (sql, reply) in texts.zip(&self.replies) {
            match reply {
                Reply::Done { rows, .. } => {
                    writeln!(f, "  {sql}  => {}", rows.iter().map(show).join(" "))
                }
                failed => writeln!(f, "  {sql}  => {failed}"),
            }?;
        }
        Ok(())
    }
}

fn pause(dice: &Dice) {
    std::thread::sleep(Duration::from_micros(dice.below(MAX_PAUSE_MICROS) as u64));
}

pub fn send(
    connection: &mut Connection,
    mut transaction: Transaction,
    dice: &Dice,
) -> Result<Record> {
    let way = dice.pick(&[
        Way::Steps,
        Way::Pipeline,
        Way::Pipeline,
        Way::Pieces,
        Way::Flushes,
        Way::Script,
    ]);
    let is_block = way == Way::Steps || dice.one_in(3);
    // A session that has just had an answer can be given the same again, though it has been outdated meanwhile.
    if let Statement { sql, role: Role::Read { is_of_view: true, .. } } = &transaction.statements[0]
    {
        connection.send_piece([&sql[..]], Ending::Sync)?;
        while connection.next_reply()?.is_ok() {}
    }
    if is_block {
        let [begin, commit] =
            ["BEGIN", "COMMIT"].map(|sql| Statement { sql: sql.into(), role: Role::Other });
        transaction.statements.insert(0, begin);
        transaction.statements.push(commit);
    }
    let texts = Vec::from_iter(transaction.statements.iter().map(|it| it.sql.clone()));
    pause(dice);
    let (sent, replies, ended) = (Vec::new(), Vec::new(), Instant::now());
    let mut record = Record { transaction, way, is_block, sent, replies, status: b'?', ended };
    if let Way::Pipeline | Way::Script = way {
        record.sent = vec![Instant::now(); texts.len()];
        match way {
            Way::Script => connection.send(&texts.join("; "))?,
            _ => connection.send_piece(texts.iter().map(|it| &it[..]), Ending::Sync)?,
        }
        record.receive(connection, None)?;
    } else {
        send_apart(connection, &mut record, &texts, dice)?;
    }
    record.ended = Instant::now();
    if record.status != b'I' {
        connection.must("ROLLBACK")?;
    }
    ensure!(record.error() != Some("40003"), "the outcome is unknown of {record}");
    Ok(record)
}

fn send_apart(
    connection: &mut Connection,
    record: &mut Record,
    texts: &[String],
    dice: &Dice,
) -> Result<()> {
    for (nth, sql) in texts.iter().enumerate() {
        let ending = match record.way {
            _ if nth + 1 == texts.len() => Ending::Sync,
            Way::Steps => Ending::Sync,
            Way::Flushes if dice.one_in(2) => Ending::Flush,
            _ => Ending::Nothing,
        };
        record.sent.push(Instant::now());
        connection.send_piece([&sql[..]], ending)?;
        match ending {
            Ending::Nothing if record.way == Way::Pieces => pause(dice),
            Ending::Nothing => {}
            Ending::Flush => record.receive(connection, Some(nth + 1))?,
            Ending::Sync => record.receive(connection, None)?,
        }
        if record.error().is_some() {
            if ending == Ending::Flush {
                connection.send_piece([], Ending::Sync)?;
                record.receive(connection, None)?;
            }
            break;
        }
    }
    Ok(())
}
