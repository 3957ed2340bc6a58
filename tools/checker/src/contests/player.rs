//! A client of a contest. It excuses no error that the contest does not expect, unless there has been a fault.

use std::time::Duration;

use futures::future::join_all;
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep};

use crate::client::Run;
use crate::connection::{Connect, Connection, Failure};
use crate::model::{Reply, Rows};
use crate::report::Kind;

pub const READ_COMMITTED: &str = "BEGIN ISOLATION LEVEL READ COMMITTED";
pub const SERIALIZABLE: &str = "BEGIN ISOLATION LEVEL SERIALIZABLE";
pub const LEVELS: [&str; 2] = [READ_COMMITTED, SERIALIZABLE];

/// No statement may wait this long in a calm cluster. A worker that died just before keeps its locks for 10 s.
const LONGEST_WAIT: Duration = Duration::from_secs(20);

/// Why a transaction has not committed, as far as its client knows.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Stop {
    /// `23505` or `23503`.
    Barred,
    /// `40001`.
    Conflict,
    /// `40P01`.
    Deadlock,
    /// `57P03`, or there was no connection.
    Refused,
    /// It may have committed, or may yet.
    Unknown,
}

pub type Ending<T = ()> = Result<T, Stop>;

pub fn may_have_committed<T>(ending: &Ending<T>) -> bool {
    matches!(ending, Ok(_) | Err(Stop::Unknown))
}

/// Whether a transaction that ended so can have left its mark, or not have.
pub fn explains<T>(ending: &Ending<T>, is_there: bool) -> bool {
    if is_there { may_have_committed(ending) } else { ending.is_err() }
}

/// Where contests are held, and at what pace.
pub struct Arena<'a, C> {
    pub run: &'a Run<C>,
    pub pause: Duration,
}

impl<C> Clone for Arena<'_, C> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<C> Copy for Arena<'_, C> {}

impl<'a, C: Connect> Arena<'a, C> {
    pub fn choose<T: Copy>(self, choices: &[T]) -> T {
        *choices.choose(&mut self.run.fork_rng()).expect("there are choices")
    }

    /// A new connection to any worker, with the default settings.
    pub async fn player(self) -> Ending<Player<'a, C>> {
        let since = Instant::now();
        let connection = self.run.connect_by_default(LONGEST_WAIT).await.ok_or(Stop::Refused)?;
        Ok(Player { arena: self, connection, since })
    }

    /// As many of `count` players as can connect.
    pub async fn players(self, count: usize) -> Vec<Player<'a, C>> {
        join_all((0..count).map(|_| self.player())).await.into_iter().flatten().collect()
    }

    /// Sends one statement on a new connection.
    pub async fn send(self, text: &str) -> Ending<Rows> {
        self.player().await?.send(text).await
    }
}

/// Dropping it closes its connection, which must release its locks.
pub struct Player<'a, C> {
    arena: Arena<'a, C>,
    connection: Connection,
    since: Instant,
}

impl<C: Connect> Player<'_, C> {
    pub async fn send(&self, text: &str) -> Ending<Rows> {
        self.attempt(text, None).await
    }

    /// Sends a statement which rivals may make end in the `expected` way.
    pub async fn attempt(&self, text: &str, expected: Option<Stop>) -> Ending<Rows> {
        let (run, sent) = (self.arena.run, Instant::now());
        let outcome = self.connection.command(text).await;
        let stop = match outcome {
            Ok(Reply::Rows(rows)) => {
                if text == "COMMIT" {
                    run.count(|counts| &mut counts.contested);
                }
                return Ok(rows);
            }
            Ok(Reply::Duplicate) => Some(Stop::Barred),
            Err(Failure::Other(ref error)) if error.starts_with("23503") => Some(Stop::Barred),
            Err(Failure::Deadlock) => Some(Stop::Deadlock),
            Err(Failure::Conflict(_)) => Some(Stop::Conflict),
            Err(Failure::Refused(_)) => return Err(Stop::Refused),
            Err(Failure::Unknown) if sent.elapsed() < LONGEST_WAIT => return Err(Stop::Unknown),
            Err(Failure::Unknown) => Some(Stop::Unknown),
            _ => None,
        };
        let (worker, took) = (self.connection.session.worker, sent.elapsed());
        let detail = format!("{outcome:?} after {took:.1?} on worker {worker} for {text}");
        match stop {
            Some(_) if stop == expected => {}
            Some(Stop::Conflict) => run.mishaps.note(self.since, Kind::NoCause, detail),
            Some(Stop::Unknown) => run.mishaps.note(sent, Kind::NoCause, detail),
            _ => run.violated(Kind::UnexpectedError, detail),
        }
        Err(stop.unwrap_or(Stop::Unknown))
    }

    /// Does nothing for a while, and now and then for longer than an election takes.
    pub async fn dawdle(&self) {
        let longest = self.arena.choose(&[0.0, 2.0, 2.0, 5.0, 5.0, 5.0, 10.0, 30.0]);
        sleep(self.arena.pause.mul_f64(longest * self.arena.run.fork_rng().random::<f64>())).await;
    }

    /// Holds its locks for a while, and commits.
    pub async fn commit(&self) -> Ending {
        self.dawdle().await;
        self.send("COMMIT").await.map(drop)
    }
}
