//! A client for simple queries, the extended protocol and `COPY`, on a blocking socket.
//!
//! The `postgres` crate will not do: it loses its place in the protocol when a `COPY` is refused at its start.

mod piecemeal;

use std::collections::{BTreeMap, VecDeque};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Instant;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::{BufMut, BytesMut};
use itertools::Itertools;
use postgres::fallible_iterator::FallibleIterator;
use postgres_protocol::IsNull;
use postgres_protocol::message::backend::{DataRowBody, ErrorResponseBody, Message};
use postgres_protocol::message::frontend;

pub use self::piecemeal::Ending;
use super::reply::Reply;
use super::script::{BATCH, Kind, Manner};
use crate::pair::Row;

/// The name, type and type modifier of each column of a result.
type Columns = Vec<(String, u32, i32)>;

/// A named statement.
#[derive(Clone)]
struct Prepared {
    name: String,
    columns: Columns,
    /// When the transaction began in which it was described.
    since: Instant,
}

/// What has come of the messages that were sent.
#[derive(Default)]
struct Progress<'a> {
    /// The statement, which has the rows of a `COPY FROM`.
    sql: &'a str,
    /// For each statement that has not ended, the columns that the client knows already.
    known: VecDeque<Option<Columns>>,
    /// How many rows were last asked of the unnamed portal, if it is read in pages.
    page: Option<i32>,
    /// Whether a Sync has yet to be sent.
    is_open: bool,
    awaits_close: bool,
    columns: Option<Columns>,
    rows: Vec<Row>,
    /// The statements that have ended.
    results: Vec<(Columns, Reply)>,
    failure: Option<Reply>,
}

pub struct Connection {
    socket: TcpStream,
    input: BytesMut,
    output: BytesMut,
    /// The message that cancels this connection's statement, if it is sent on another.
    pub cancel_request: BytesMut,
    /// By their texts.
    prepared: BTreeMap<String, Prepared>,
    names: usize,
    /// When the open transaction began.
    began: Option<Instant>,
    /// If the last statement had been prepared earlier, since when its columns may have changed.
    pub prepared_since: Option<Instant>,
}

impl Connection {
    pub fn open(address: SocketAddr, user: &str) -> Result<Connection> {
        let socket = TcpStream::connect(address)?;
        socket.set_nodelay(true)?;
        let (input, output, cancel_request, prepared) = Default::default();
        let mut connection = Connection {
            socket,
            input,
            output,
            cancel_request,
            prepared,
            names: 0,
            began: None,
            prepared_since: None,
        };
        frontend::startup_message([("user", user), ("database", "weir")], &mut connection.output)?;
        if let Some(failure) = connection.exchange(Progress::default())?.failure {
            bail!("{user} cannot connect: {failure}");
        }
        Ok(connection)
    }

    /// Runs one step of a script. An error means that the connection is lost.
    pub fn execute(&mut self, sql: &str, manner: Manner) -> Result<Reply> {
        self.began.get_or_insert_with(Instant::now);
        self.prepared_since = None;
        let done = match manner {
            Manner::Simple => self.query(sql),
            Manner::Extended | Manner::Prepared => self.pipeline(sql, manner == Manner::Prepared),
            Manner::Portal => self.use_portal(sql),
        };
        let done = done.with_context(|| sql.to_owned())?;
        let mut replies = done.results.into_iter().map(|(_, reply)| reply);
        Ok(done.failure.unwrap_or_else(|| match sql.contains(BATCH) {
            true => Reply::of_batch(sql, replies),
            false => replies.next().unwrap_or(Reply::DONE),
        }))
    }

    /// Runs any text as a simple query, and gives its last reply.
    pub fn simple(&mut self, sql: &str) -> Result<Reply> {
        self.send(sql)?;
        self.last_reply(sql)
    }

    /// The first half of [`simple`](Self::simple), which does not wait.
    pub fn send(&mut self, sql: &str) -> Result<()> {
        frontend::query(sql, &mut self.output)?;
        self.socket.write_all(&self.output.split()).with_context(|| sql.to_owned())
    }

    /// The second half.
    pub fn last_reply(&mut self, sql: &str) -> Result<Reply> {
        let done = self.exchange(Progress { sql, ..Progress::default() });
        let mut done = done.with_context(|| sql.to_owned())?;
        Ok(done.failure.or(done.results.pop().map(|(_, reply)| reply)).unwrap_or(Reply::DONE))
    }

    /// Runs statements that must succeed.
    pub fn must(&mut self, sql: &str) -> Result<Reply> {
        let reply = self.simple(sql)?;
        ensure!(reply.code().is_none(), "{sql}: {reply}");
        Ok(reply)
    }

    fn query<'a>(&mut self, sql: &'a str) -> Result<Progress<'a>> {
        frontend::query(sql, &mut self.output)?;
        self.exchange(Progress { sql, ..Progress::default() })
    }

    /// Sends all the statements of `sql` before one Sync. With `are_named`, it keeps them as a driver does.
    fn pipeline<'a>(&mut self, sql: &'a str, are_named: bool) -> Result<Progress<'a>> {
        let began = self.began.expect("a statement has begun");
        let (mut progress, mut used) = (Progress { sql, ..Progress::default() }, Vec::new());
        for (text, values) in sql.split(BATCH).map(with_parameters) {
            let known = self.prepared.get(&text).filter(|_| are_named).cloned();
            progress.known.push_back(known.as_ref().map(|it| it.columns.clone()));
            self.names += 1;
            let name = if are_named { format!("s{}", self.names) } else { String::new() };
            let statement = known.unwrap_or(Prepared { name, columns: Vec::new(), since: began });
            if progress.known.back() == Some(&None) {
                frontend::parse(&statement.name, &text, [], &mut self.output)?;
                if are_named {
                    frontend::describe(b'S', &statement.name, &mut self.output)?;
                }
            } else if !statement.columns.is_empty() {
                self.prepared_since =
                    self.prepared_since.into_iter().chain([statement.since]).min();
            }
            self.bind("", &statement.name, &values)?;
            if !are_named {
                frontend::describe(b'P', "", &mut self.output)?;
            }
            frontend::execute("", 0, &mut self.output)?;
            used.push((text, statement));
        }
        frontend::sync(&mut self.output);
        let done = self.exchange(progress)?;
        if done.failure.as_ref().is_some_and(Reply::is_outdated) {
            used.iter().for_each(|(text, _)| _ = self.prepared.remove(text));
            // If its columns are the same after all, they must have changed while it ran.
            if let ([(text, statement)], None) = (&used[..], self.began)
                && self.describe(text)?.as_ref() == Some(&statement.columns)
            {
                self.prepared_since = self.prepared_since.and(Some(began));
            }
        } else if are_named {
            for ((text, statement), (columns, _)) in used.into_iter().zip(&done.results) {
                // The columns of a `COPY TO` come with its rows.
                let columns = if text.starts_with("COPY") { Vec::new() } else { columns.clone() };
                self.prepared.entry(text).or_insert(Prepared { columns, ..statement });
            }
        }
        Ok(done)
    }

    fn describe(&mut self, text: &str) -> Result<Option<Columns>> {
        frontend::parse("", text, [], &mut self.output)?;
        frontend::describe(b'S', "", &mut self.output)?;
        frontend::sync(&mut self.output);
        Ok(self.exchange(Progress::default())?.columns)
    }

    /// Does by the protocol's messages what `DECLARE` and `FETCH` say. Anything else is read in pages.
    fn use_portal<'a>(&mut self, sql: &'a str) -> Result<Progress<'a>> {
        let mut progress = Progress { sql, ..Progress::default() };
        match sql.splitn(5, ' ').collect_vec()[..] {
            ["DECLARE", name, "CURSOR", "FOR", query] => self.open_portal(name, query)?,
            ["FETCH", rows, "FROM", name] => {
                frontend::describe(b'P', name, &mut self.output)?;
                frontend::execute(name, rows.parse().unwrap_or(0), &mut self.output)?;
            }
            _ => {
                self.open_portal("", sql)?;
                frontend::describe(b'P', "", &mut self.output)?;
                frontend::execute("", 1, &mut self.output)?;
                (progress.page, progress.is_open) = (Some(1), true);
            }
        }
        match progress.is_open {
            true => frontend::flush(&mut self.output),
            false => frontend::sync(&mut self.output),
        }
        let mut done = self.exchange(progress)?;
        // The tag counts only the last page.
        if let Some((_, Reply::Done { columns, rows, count })) = done.results.first_mut()
            && !columns.is_empty()
        {
            *count = rows.len() as u64;
        }
        Ok(done)
    }

    fn open_portal(&mut self, name: &str, sql: &str) -> Result<()> {
        let (text, values) = with_parameters(sql);
        frontend::parse("", &text, [], &mut self.output)?;
        self.bind(name, "", &values)
    }

    fn bind(&mut self, portal: &str, statement: &str, values: &[String]) -> Result<()> {
        let write = |value: &String, out: &mut BytesMut| {
            out.put_slice(value.as_bytes());
            Ok(IsNull::No)
        };
        frontend::bind(portal, statement, [], values, write, [], &mut self.output)
            .map_err(|_| anyhow!("the values cannot be sent"))
    }

    /// Sends the rows of a `COPY FROM`.
    fn load(&mut self, progress: &mut Progress) -> Result<()> {
        let (_, lines) = progress.sql.split_once(" -- ").context("no rows")?;
        let lines = lines.replace(';', "\n") + "\n";
        frontend::CopyData::new(lines.as_bytes())?.write(&mut self.output);
        frontend::copy_done(&mut self.output);
        // The Sync that came before the rows is ignored, unless the `COPY` had failed by then. So
        // only the answer to some other message tells which ReadyForQuery is the last.
        progress.awaits_close = !progress.known.is_empty();
        if progress.awaits_close {
            frontend::sync(&mut self.output);
            frontend::close(b'S', "", &mut self.output)?;
            frontend::sync(&mut self.output);
        }
        Ok(())
    }

    fn close(&mut self, progress: &mut Progress) {
        if std::mem::take(&mut progress.is_open) {
            frontend::sync(&mut self.output);
        }
    }

    fn receive(&mut self) -> Result<Message> {
        self.socket.write_all(&self.output.split())?;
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

    /// Sends what has been written, and reads until the server is ready again.
    fn exchange<'a>(&mut self, mut progress: Progress<'a>) -> Result<Progress<'a>> {
        loop {
            match self.receive()? {
                Message::BackendKeyData(key) => {
                    let (id, secret) = (key.process_id(), key.secret_key());
                    frontend::cancel_request(id, secret, &mut self.cancel_request);
                }
                Message::RowDescription(row) => {
                    let columns = (row.fields())
                        .map(|it| Ok((it.name().to_owned(), it.type_oid(), it.type_modifier())));
                    progress.columns = Some(columns.collect()?);
                }
                Message::DataRow(row) => progress.rows.push(text_of(&row)?),
                Message::CopyData(line) => {
                    progress.take_line(&String::from_utf8_lossy(line.data()))
                }
                Message::PortalSuspended => match &mut progress.page {
                    Some(rows) => {
                        *rows *= 2;
                        frontend::execute("", *rows, &mut self.output)?;
                        frontend::flush(&mut self.output);
                    }
                    None => progress.end_statement(0),
                },
                Message::CommandComplete(done) => {
                    let count = done.tag()?.rsplit(' ').next().and_then(|n| n.parse().ok());
                    progress.end_statement(count.unwrap_or(0));
                    self.close(&mut progress);
                }
                Message::CopyInResponse(_) => self.load(&mut progress)?,
                Message::CloseComplete => progress.awaits_close = false,
                Message::ErrorResponse(error) => {
                    progress.failure = Some(failure_of(&error)?);
                    self.close(&mut progress);
                }
                Message::ReadyForQuery(ready) if !progress.awaits_close => {
                    self.began.take_if(|_| ready.status() == b'I');
                    return Ok(progress);
                }
                _ => {}
            }
        }
    }
}

impl Progress<'_> {
    /// A `COPY TO` gives CSV with a header, and no value that needs quotes.
    fn take_line(&mut self, line: &str) {
        let fields = line.trim_end_matches('\n').split(',').map(str::to_owned);
        match self.columns {
            None => self.columns = Some(fields.map(|name| (name, 0, 0)).collect()),
            Some(_) => {
                self.rows.push(fields.map(|it| Some(it).filter(|it| !it.is_empty())).collect())
            }
        }
    }

    fn end_statement(&mut self, count: u64) {
        let known = self.known.pop_front().flatten();
        let described = self.columns.take().or(known).unwrap_or_default();
        let columns = described.iter().map(|(name, ..)| name.clone()).collect();
        let rows = std::mem::take(&mut self.rows);
        self.results.push((described, Reply::Done { columns, rows, count }));
    }
}

/// A read or a write with parameters for the constants that it compares or inserts, and their values.
/// A large number stays, since a parameter would have the type of its column, and might not fit.
fn with_parameters(sql: &str) -> (String, Vec<String>) {
    if !matches!(Kind::of(sql), Kind::Read | Kind::Write) || sql.starts_with("COPY") {
        return (sql.to_owned(), Vec::new());
    }
    let (mut values, mut previous, mut is_listed) = (Vec::new(), "", false);
    let mut words = sql.split(' ').map(|word| {
        is_listed = matches!(previous, "VALUES" | "IN") || (is_listed && previous.ends_with(','));
        let is_compared = matches!(std::mem::replace(&mut previous, word), "=" | ">" | "<=" | "<>");
        let constant = word.trim_matches(['(', ')', ',']);
        let is_small = constant.starts_with('\'') || constant.parse::<i8>().is_ok();
        if !is_small || !(is_listed || is_compared) {
            return word.to_owned();
        }
        values.push(constant.trim_matches('\'').to_owned());
        word.replace(constant, &format!("${}", values.len()))
    });
    (words.join(" "), values)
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

#[test]
fn only_constants_whose_type_cannot_matter_become_parameters() {
    let sql = "INSERT INTO t0 (id, s1) VALUES (100000, 'x'), (-1, NULL) ON CONFLICT (id) \
               DO UPDATE SET i1 = i1 + 1 WHERE i2 IN (2, 3) AND n1 = 1.5 AND i3 <> 4";
    let text = "INSERT INTO t0 (id, s1) VALUES (100000, $1), ($2, NULL) ON CONFLICT (id) \
                DO UPDATE SET i1 = i1 + 1 WHERE i2 IN ($3, $4) AND n1 = 1.5 AND i3 <> $5";
    assert_eq!(
        with_parameters(sql),
        (text.into(), ["x", "-1", "2", "3", "4"].map(Into::into).into())
    );
}
