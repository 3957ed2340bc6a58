//! What the clients of one round sent and got back, and the order that the promises impose on it.

use std::fmt;
use std::time::Duration;

use crate::connection::DEFAULT_STALENESS;
use crate::model::{Query, Reply, Source, Statement};

/// A value of `weir.consistency`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Consistency {
    Auto,
    Bounded,
    Session,
    Strict,
}

/// A connection, and what it was promised.
#[derive(Clone, Copy, Debug)]
pub struct Session {
    pub id: u64,
    pub worker: usize,
    pub consistency: Consistency,
    pub max_staleness: Duration,
}

/// A statement or a transaction that took effect, or may have. Those known to have had none, and
/// reads that failed, are left out: the search then has nothing to explain a trace of them with.
#[derive(Clone, Debug)]
pub struct Event {
    pub session: Session,
    /// Taken before the first byte was sent.
    pub sent: Duration,
    /// Taken after the last byte came. A write without it may commit at any later time, or never.
    pub answered: Option<Duration>,
    /// The statements, each with its reply if one came.
    pub steps: Vec<(Statement, Option<Reply>)>,
}

impl Event {
    pub fn writes(&self) -> bool {
        self.steps.iter().any(|(statement, _)| statement.writes())
    }

    /// What its session's level comes to for this event. A transaction reads as of its first statement.
    fn consistency(&self) -> Consistency {
        let reads_tables = matches!(
            self.steps.first(),
            Some((Statement::Select(Query { source: Source::OneOff, .. }), _))
        );
        match self.session.consistency {
            Consistency::Auto
                if reads_tables && self.session.max_staleness <= DEFAULT_STALENESS =>
            {
                Consistency::Strict
            }
            Consistency::Auto => Consistency::Session,
            level => level,
        }
    }

    /// Whether this event's place in the log is at or before that of one which was sent later.
    pub fn precedes(&self, later: &Event) -> bool {
        let Some(answered) = self.answered else { return false };
        let same_connection = self.session.id == later.session.id;
        if later.writes() || later.consistency() == Consistency::Strict {
            return same_connection || answered < later.sent;
        }
        let overdue = answered.saturating_add(later.session.max_staleness) < later.sent;
        self.writes() && overdue || same_connection && later.consistency() == Consistency::Session
    }
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Session { id, worker, consistency, max_staleness } = self.session;
        write!(f, "{:.4?}..{:.4?} ", self.sent, self.answered)?;
        write!(f, "#{id} on worker {worker} ({consistency:?}, {max_staleness:?}):")?;
        self.steps
            .iter()
            .try_for_each(|(statement, reply)| write!(f, " {statement:?} -> {reply:?};"))
    }
}

/// The events of a round. Those of one connection are in the order in which it sent them.
#[derive(Clone, Debug)]
pub struct History {
    pub round: i64,
    pub events: Vec<Event>,
}

impl History {
    /// Whether some write of unknown outcome may still change the round's rows.
    pub fn is_in_doubt(&self) -> bool {
        self.events.iter().any(|event| event.answered.is_none())
    }
}
