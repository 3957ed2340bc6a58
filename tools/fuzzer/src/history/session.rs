//! A connection with a thread of its own, so that others can go on while its statement waits.

use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};

use super::connection::Connection;
use super::record::is_refused;
use super::reply::{Reply, show};
use super::script::{Kind, Manner, locks_rows};
use crate::pair::Row;

/// A statement and its reply. It took effect, if it did, between the two times.
#[derive(Clone, Debug)]
pub struct Exchange {
    pub sql: String,
    pub manner: Manner,
    /// If it had been prepared earlier, since when its columns may have changed.
    pub prepared_since: Option<Instant>,
    pub reply: Reply,
    pub sent: Instant,
    pub answered: Instant,
}

impl Exchange {
    pub fn kind(&self) -> Kind {
        Kind::of(&self.sql)
    }

    /// Whether it is a query that succeeded, and left neither a cursor nor a row lock.
    pub fn is_plain_query(&self) -> bool {
        self.sql.starts_with("SELECT") && !locks_rows(&self.sql) && self.reply.code().is_none()
    }

    /// Whether its reply shows if its role had the privileges for it.
    pub fn needs_privileges(&self) -> bool {
        matches!(self.kind(), Kind::Read | Kind::Write)
            && !is_refused(self)
            && self.reply.code() != Some("25P02")
    }
}

/// Where a session stands, by the replies that it has had.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Status {
    #[default]
    Idle,
    InBlock,
    Failed,
}

impl Status {
    pub fn after(self, exchange: &Exchange) -> Status {
        match (self, exchange.kind(), exchange.reply.code()) {
            (_, Kind::Commit | Kind::Rollback, _) => Status::Idle,
            (Status::Idle, Kind::Begin, None) => Status::InBlock,
            (Status::Idle, ..) => Status::Idle,
            (_, _, Some(_)) => Status::Failed,
            (_, _, None) => Status::InBlock,
        }
    }
}

pub struct Session {
    statements: Sender<(String, Manner, Instant)>,
    exchanges: Receiver<Result<Exchange>>,
    address: SocketAddr,
    cancel_request: Vec<u8>,
    pub pid: String,
    /// The statement that has not been answered yet.
    pub running: Option<String>,
    pub status: Status,
}

impl Session {
    /// Its reads are strict, so that each has a place in the order of real time.
    pub fn connect(address: SocketAddr, user: &str) -> Result<Session> {
        let mut connection = Connection::open(address, user)?;
        connection.must("SET weir.consistency = strict")?;
        let cancel_request = connection.cancel_request.to_vec();
        let pid = show(&connection.must("SELECT pg_backend_pid()")?.rows()[0]);
        let (statements, to_run) = channel::<(String, Manner, Instant)>();
        let (answers, exchanges) = channel();
        std::thread::spawn(move || {
            for (sql, manner, sent) in to_run {
                let reply = connection.execute(&sql, manner);
                let (answered, prepared_since) = (Instant::now(), connection.prepared_since);
                let exchange =
                    |reply| Exchange { sql, manner, prepared_since, reply, sent, answered };
                // Nobody listens once the history has been given up.
                let _ = answers.send(reply.map(exchange));
            }
        });
        Ok(Session {
            statements,
            exchanges,
            address,
            cancel_request,
            pid,
            running: None,
            status: Status::Idle,
        })
    }

    pub fn send(&mut self, sql: &str, manner: Manner) -> Result<()> {
        assert!(self.running.is_none(), "a session runs one statement at a time");
        self.running = Some(sql.to_owned());
        Ok(self.statements.send((sql.to_owned(), manner, Instant::now()))?)
    }

    /// The reply to the running statement, if there is one and it comes within `wait`.
    pub fn receive(&mut self, wait: Duration) -> Result<Option<Exchange>> {
        if self.running.is_none() {
            return Ok(None);
        }
        let exchange = match self.exchanges.recv_timeout(wait) {
            Err(RecvTimeoutError::Timeout) => return Ok(None),
            received => received??,
        };
        (self.running, self.status) = (None, self.status.after(&exchange));
        Ok(Some(exchange))
    }

    /// Runs a statement that nothing should hold up.
    pub fn ask(&mut self, sql: &str) -> Result<Exchange> {
        self.send(sql, Manner::Simple)?;
        self.receive(weir_harness::PATIENCE / 2)?.with_context(|| format!("stuck in {sql}"))
    }

    /// The rows of a statement that must succeed, once the cluster is available.
    pub fn must(&mut self, sql: &str) -> Result<Vec<Row>> {
        let started = Instant::now();
        loop {
            match self.ask(sql)?.reply {
                Reply::Done { rows, .. } => return Ok(rows),
                busy if busy.code() == Some("57P03")
                    && started.elapsed() < weir_harness::PATIENCE => {}
                failed => bail!("{sql}: {failed}"),
            }
        }
    }

    pub fn interrupt(&self) -> Result<()> {
        Ok(TcpStream::connect(self.address)?.write_all(&self.cancel_request)?)
    }
}
