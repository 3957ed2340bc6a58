//! One connection to a worker. Every call ends in bounded time, and every failure is sorted into
//! "had no effect" or "may have had one". Those that only a fault excuses are noted as [`Mishaps`].

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, TryStreamExt};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout};
use tokio_postgres::types::Type;
use tokio_postgres::{NoTls, SimpleQueryMessage};

use crate::causes::Mishaps;
use crate::history::{Consistency, Session};
use crate::model::{Reply, Rows};
use crate::report::Kind;
use crate::sql::Sql;

/// The default of `weir.max_staleness`.
pub const DEFAULT_STALENESS: Duration = Duration::from_secs(1);
/// Stands for a NULL or a value of the wrong type, which no query of the workload may give.
const NOT_A_NUMBER: i64 = i64::MIN;
/// How often a connection that has timed out asks whether its worker is ready again.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Each round has statements of its own, and a worker has room for only so many that are prepared.
const MAX_PREPARED: usize = 64;

/// The way to a cluster's SQL ports.
pub trait Connect {
    /// A socket.
    type Stream: AsyncRead + AsyncWrite + Unpin + Send + 'static;

    /// The workers that belong to the cluster now, whether up or not. Never empty.
    fn workers(&self) -> Vec<usize>;

    /// Opens a socket to one of them.
    fn connect(&self, worker: usize) -> impl Future<Output = io::Result<Self::Stream>>;

    /// The time for which the cluster is known to have been healthy, with no fault, if none has come since.
    /// Nothing may be refused in that time.
    fn calm(&self) -> Option<Range<Instant>> {
        None
    }
}

/// Why a statement has no reply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    /// `40001`: no effect. It holds the error's message and detail.
    Conflict(String),
    /// `40P01`: no effect.
    Deadlock,
    /// `57P03`: no effect. It holds the error's message.
    Refused(String),
    /// `40003`, a lost connection or a timeout.
    Unknown,
    /// `42P01`.
    NoSuchView,
    /// Any other error.
    Other(String),
}

pub type Outcome = Result<Reply, Failure>;

fn sort_error(error: &tokio_postgres::Error) -> Outcome {
    let Some(error) = error.as_db_error() else { return Err(Failure::Unknown) };
    match error.code().code() {
        "23505" => Ok(Reply::Duplicate),
        "23514" => Ok(Reply::Overdrawn),
        "40001" => {
            Err(Failure::Conflict(format!("{}. {}", error.message(), error.detail().unwrap_or(""))))
        }
        "40P01" => Err(Failure::Deadlock),
        "57P03" => Err(Failure::Refused(error.message().to_owned())),
        "40003" | "57P01" => Err(Failure::Unknown),
        "42P01" => Err(Failure::NoSuchView),
        code => Err(Failure::Other(format!("{code} {}", error.message()))),
    }
}

/// A client, whose socket is closed at once when it is dropped.
struct Link {
    client: tokio_postgres::Client,
    socket: AbortHandle,
}

impl Drop for Link {
    fn drop(&mut self) {
        self.socket.abort();
    }
}

pub struct Connection {
    pub session: Session,
    link: Arc<Link>,
    prepared: BTreeMap<String, tokio_postgres::Statement>,
    timeout: Duration,
    mishaps: Mishaps,
    /// When the last statement that had a reply was sent. A fault since then may show only now.
    last_sound: Cell<Instant>,
    /// Whether it is to stay open after a timeout, until the reply comes. The others hang up.
    lingers: Cell<bool>,
}

impl Connection {
    /// Connects, and sets what differs from the defaults.
    pub async fn open(
        to: &impl Connect,
        session: Session,
        patience: Duration,
        mishaps: Mishaps,
    ) -> Option<Connection> {
        let began = Instant::now();
        let handshake = async {
            let stream = to.connect(session.worker).await?;
            let mut config = tokio_postgres::Config::new();
            let login = config.user("weir").dbname("weir").connect_raw(stream, NoTls);
            login.await.map_err(io::Error::other)
        };
        let refused = |error: &io::Error| {
            let detail = format!("no connection to worker {}: {error:?}", session.worker);
            mishaps.note(began, Kind::NoCause, detail);
        };
        let (client, socket) =
            timeout(patience, handshake).await.ok()?.inspect_err(refused).ok()?;
        let connection = Connection {
            session,
            link: Arc::new(Link { client, socket: tokio::spawn(socket).abort_handle() }),
            prepared: BTreeMap::new(),
            timeout: patience,
            mishaps,
            last_sound: Cell::new(began),
            lingers: Cell::new(!session.id.is_multiple_of(3)),
        };
        if session.consistency != Consistency::Auto {
            let level = format!("{:?}", session.consistency).to_lowercase();
            connection.command(&format!("SET weir.consistency = '{level}'")).await.ok()?;
        }
        if session.max_staleness != DEFAULT_STALENESS {
            let ms = session.max_staleness.as_millis();
            connection.command(&format!("SET weir.max_staleness = '{ms}ms'")).await.ok()?;
        }
        Some(connection)
    }

    /// Prepares a statement, for [`Connection::send`] to use from then on.
    pub async fn prepare(&mut self, sql: &Sql) -> Result<(), Failure> {
        if !self.prepared.contains_key(&sql.text) {
            if self.prepared.len() == MAX_PREPARED {
                // That closes them.
                self.prepared.clear();
            }
            let types = vec![Type::INT8; sql.parameters.len()];
            let prepare = self.link.client.prepare_typed(&sql.text, &types);
            let statement = self.watched(&sql.text, prepare).await?;
            let statement =
                statement.map_err(|error| sort_error(&error).err().unwrap_or(Failure::Unknown))?;
            self.prepared.insert(sql.text.clone(), statement);
        }
        Ok(())
    }

    /// Sends a statement when first polled, so several can be pipelined.
    pub async fn send(&self, sql: &Sql) -> Outcome {
        match self.prepared.get(&sql.text) {
            Some(statement) => {
                self.bounded(&sql.text, self.execute(statement, &sql.parameters)).await
            }
            None => self.command(&sql.with_literals()).await,
        }
    }

    /// Sends text by the simple protocol.
    pub async fn command(&self, text: &str) -> Outcome {
        self.bounded(text, async {
            let (mut rows, mut described) = (Rows::new(), false);
            for message in self.link.client.simple_query(text).await? {
                match message {
                    SimpleQueryMessage::RowDescription(_) => described = true,
                    SimpleQueryMessage::Row(row) => {
                        let value = |column| row.get(column).and_then(|text| text.parse().ok());
                        rows.push(
                            (0..row.len()).map(|c| value(c).unwrap_or(NOT_A_NUMBER)).collect(),
                        );
                    }
                    SimpleQueryMessage::CommandComplete(count) if !described => {
                        rows.push(vec![count as i64]);
                    }
                    _ => {}
                }
            }
            Ok(rows)
        })
        .await
    }

    /// Sends a `COPY ... FROM STDIN` and its lines.
    pub async fn copy(&self, text: &str, lines: String) -> Outcome {
        self.bounded(text, async {
            let mut sink = pin!(self.link.client.copy_in(text).await?);
            sink.feed(Bytes::from(lines)).await?;
            Ok(vec![vec![sink.finish().await? as i64]])
        })
        .await
    }

    async fn execute(
        &self,
        statement: &tokio_postgres::Statement,
        parameters: &[i64],
    ) -> Result<Rows, tokio_postgres::Error> {
        let mut stream = pin!(self.link.client.query_raw(statement, parameters).await?);
        let mut rows = Rows::new();
        while let Some(row) = stream.try_next().await? {
            rows.push((0..row.len()).map(|c| row.try_get(c).unwrap_or(NOT_A_NUMBER)).collect());
        }
        if statement.columns().is_empty() {
            rows.push(vec![stream.rows_affected().map_or(NOT_A_NUMBER, |count| count as i64)]);
        }
        Ok(rows)
    }

    async fn bounded(
        &self,
        text: &str,
        call: impl Future<Output = Result<Rows, tokio_postgres::Error>>,
    ) -> Outcome {
        match self.watched(text, call).await? {
            Ok(mut rows) => {
                rows.sort();
                Ok(Reply::Rows(rows))
            }
            Err(error) => sort_error(&error),
        }
    }

    /// Waits for `call` until the timeout, and notes what needs a fault.
    async fn watched<T>(
        &self,
        text: &str,
        call: impl Future<Output = Result<T, tokio_postgres::Error>>,
    ) -> Result<Result<T, tokio_postgres::Error>, Failure> {
        let (sent, worker) = (Instant::now(), self.session.worker);
        let Ok(outcome) = timeout(self.timeout, call).await else {
            // A statement may be slow without a fault. But it must end.
            if self.lingers.take() {
                self.mishaps.follow(worker, text, tokio::spawn(await_reply(self.link.clone())));
            }
            return Err(Failure::Unknown);
        };
        let detail = |error: &tokio_postgres::Error| match error.as_db_error() {
            Some(e) => {
                format!("{} {:?} on worker {worker} for {text}", e.code().code(), e.message())
            }
            None => format!("{error:?} on worker {worker} for {text}"),
        };
        let since = self.last_sound.get();
        match outcome.as_ref().map_err(|error| (error, sort_error(error))) {
            Err((error, Err(Failure::Refused(_)))) => {
                self.mishaps.note_refusal(since, detail(error))
            }
            Err((error, Err(Failure::Unknown))) => {
                self.mishaps.note(since, Kind::NoCause, detail(error));
            }
            _ => self.last_sound.set(sent),
        }
        Ok(outcome)
    }
}

/// Ends once the worker has answered all that it was sent, or has closed the connection.
async fn await_reply(link: Arc<Link>) {
    // A machine that has lost power resets a connection only when it is spoken to.
    while timeout(PROBE_INTERVAL, link.client.batch_execute("")).await.is_err() {}
}
