//! Runs the graphs of a worker, and serves reads of views.
//!
//! A graph does no I/O. This crate gives it the stream, carries its upqueries to the store, and
//! decides which worker holds what: [`keyed`] views by the home of each key, [`whole`] views in
//! partitions beside their shards.
//!
//! A read names a *floor*, and its [`Answer`] is true at some position at or after that floor.
//! Freshness and session guarantees are the caller's choice of floor: nothing here proves either,
//! so any worker's copy of anything is as good as any other's.

mod census;
mod context;
mod copies;
mod keyed;
mod metrics;
mod paging;
mod upqueries;
mod usage;
mod whole;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
pub use weir_dataflow::Answer;
use weir_log::Stream;
use weir_net::{Endpoint, Host};
use weir_plan::Flow;
use weir_store::{Scratch, Shards};
use weir_types::{Budget, Error, Key, Memory, Position, ReaderId, Row, SqlState};

pub use crate::paging::{Paging, Portion};
pub use crate::usage::{Condition, Meter, Sampler, Usage};
pub use crate::whole::Build;
use crate::{context::Context, copies::Copies, keyed::Keyed, metrics::Metrics, whole::Whole};

/// The threads' own copies of hot answers may take one part in this many of what the keys may.
const COPIES_SHARE: usize = 16;

/// How much of a worker the views may use.
#[derive(Clone)]
pub struct Config {
    /// The bytes of evictable state to hold at most.
    pub view_memory: usize,
    /// The size of the stream's window.
    pub window_bytes: usize,
    /// How many graphs to divide the keys among. One per thread is enough.
    pub lanes: usize,
    /// The pool in which evictable state has whatever room is left.
    pub pool: Memory,
    /// For the store's replies, on their way into a graph.
    pub replies: Budget,
    /// For the state of whole views.
    pub whole_views: Budget,
    /// The bytes of rows that a graph may make in one step, before it gives up and drops its state.
    pub fuse_bytes: usize,
    /// For the part of that which grows with the tables.
    pub scratch: Scratch,
}

/// Why a read has no answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadError {
    /// The view is not keeping up. Compute the answer once from a snapshot instead.
    Lagging,
    /// The view, or some key that was being filled, is too large to hold. Do likewise.
    TooLarge,
    /// The reader is no longer in the catalog. Bind the statement again.
    Gone,
    /// The answer is more than the read's [`Portion`] has room for. Ask again with no limit.
    Bulky,
    /// The view has more misses than can be filled.
    Shed,
    /// There is no answer to be had for now.
    Unavailable(Error),
}

impl ReadError {
    fn unavailable(why: &str) -> Self {
        Self::Unavailable(refusal(why))
    }

    /// What to tell the client, unless the answer may be computed from a snapshot instead.
    pub fn refusal(self) -> Option<Error> {
        match self {
            Self::Lagging | Self::TooLarge | Self::Gone | Self::Bulky => None,
            Self::Shed => Some(refusal("too many of its keys are waiting to be filled")),
            Self::Unavailable(error) => Some(error),
        }
    }
}

fn refusal(why: &str) -> Error {
    Error::new(SqlState::CANNOT_CONNECT_NOW, format!("cannot read the view now: {why}"))
        .with_hint("Retry, on another worker if you can.")
}

/// The views of one worker. Clones share everything.
#[derive(Clone)]
pub struct Views {
    context: Arc<Context>,
    keyed: Arc<Keyed>,
    whole: Arc<Whole>,
    copies: Arc<Copies>,
}

impl Views {
    /// Starts following `stream`, and answering other workers.
    pub fn start(
        host: Host,
        endpoint: Endpoint,
        stream: Stream,
        shards: Shards,
        config: Config,
    ) -> Views {
        let metrics = Arc::new(Metrics::register(&host));
        let context = Context { host, endpoint, stream, shards, metrics, config };
        let whole = Whole::start(context.clone());
        let copies = context.config.pool.budget(context.config.view_memory / COPIES_SHARE);
        Views {
            keyed: Keyed::start(context.clone(), whole.clone()),
            whole,
            copies: Arc::new(Copies::new(copies, context.config.lanes)),
            context: Arc::new(context),
        }
    }

    /// The answer for `key`, if this worker has it at hand.
    pub fn try_read(&self, reader: ReaderId, key: &Key, floor: Position) -> Option<Answer> {
        let read = || match key.is_empty() {
            true => self.whole.try_read(reader, floor),
            false => self.keyed.try_read(reader, key, floor),
        };
        let answer = match self.context.config.lanes {
            1 => read(),
            _ => self.copies.read((reader, key), (floor, self.keyed.position()), read),
        }?;
        self.context.metrics.hits.inc();
        Some(answer)
    }

    /// The rows of `keys`, one key after another, all at one position, or at least their `portion`.
    pub async fn read(
        &self,
        reader: ReaderId,
        keys: Vec<Key>,
        portion: Portion,
        floor: Position,
    ) -> Result<Answer, ReadError> {
        let head = self.context.stream.head();
        match head.state.catalog.reader(reader).map(|(_, reader)| &reader.flow) {
            None => Err(ReadError::Gone),
            Some(_) if keys.is_empty() => Ok(Answer {
                rows: Ok([].into()),
                since: Position(0),
                upto: floor.max(head.position),
            }),
            Some(Flow::Keyed(_)) => self.keyed.read(reader, keys, portion, floor).await,
            // Boxed, or every read of a keyed view would carry its size.
            Some(Flow::Whole { .. }) => {
                Box::pin(self.whole.read(reader, keys, portion, floor)).await
            }
        }
    }

    /// Fills the keyed reader `new`, on every worker, with the keys that `old` holds there. Its
    /// indexes must be complete, though its view need not be published.
    pub async fn warm(&self, old: ReaderId, new: ReaderId) {
        self.keyed.warm_everywhere(old, new).await;
    }

    /// Where sessions tell of their reads.
    pub fn meter(&self) -> &Meter {
        &self.context.metrics.meter
    }

    /// How far the first build of a whole view has come, if it scans rows on this worker.
    pub fn build(&self, reader: ReaderId) -> Option<Build> {
        self.whole.build(reader)
    }

    /// Waits until `reader` can be read, or has left the catalog. Only a whole view takes time.
    pub async fn built(&self, reader: ReaderId) {
        self.whole.built(reader).await;
    }
}

/// Several answers as one, if there is a position at which all are true.
fn combine(mut answers: Vec<Answer>) -> Option<Answer> {
    if answers.len() == 1 {
        return answers.pop();
    }
    let since = answers.iter().map(|answer| answer.since).max()?;
    let upto = answers.iter().map(|answer| answer.upto).min()?;
    (since <= upto).then(|| {
        let parts: Result<Vec<Arc<[Row]>>, Error> =
            answers.into_iter().map(|answer| answer.rows).collect();
        Answer { rows: parts.map(|parts| parts.concat().into()), since, upto }
    })
}

#[cfg(test)]
mod tests {
    use weir_types::Value;

    use super::*;

    fn answer(rows: &[i64], since: u64, upto: u64) -> Answer {
        let rows = rows.iter().map(|&n| Row::from_iter([Value::Int(n)])).collect();
        Answer { rows: Ok(rows), since: Position(since), upto: Position(upto) }
    }

    #[test]
    fn answers_combine_only_where_their_intervals_meet() {
        assert_eq!(
            combine(vec![answer(&[1], 2, 9), answer(&[2, 3], 5, 12)]),
            Some(answer(&[1, 2, 3], 5, 9))
        );
        assert_eq!(combine(vec![answer(&[1], 2, 4), answer(&[2], 5, 12)]), None);
    }
}
