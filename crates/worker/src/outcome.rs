//! What a statement gives back. Rows of a view are lent from its memory, never copied.

use std::ops::Range;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::BoxStream;
use smallvec::SmallVec;
use weir_plan::{CopyFormat, OutputColumn};
use weir_types::{Budget, Lease, Result, Row, Value};

/// The result of a statement that has succeeded so far.
pub enum Outcome {
    /// There was no statement.
    Empty,
    /// It returns no rows.
    Done(Tag),
    /// It returns rows.
    Rows(Rows),
    /// It returns rows by COPY.
    CopyOut(Box<CopyOut>),
}

impl Outcome {
    pub(crate) fn done(verb: &'static str) -> Outcome {
        Outcome::Done(Tag { verb, count: None })
    }
}

/// A command tag, such as `UPDATE 3`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tag {
    /// All but the count.
    pub verb: &'static str,
    /// How many rows, for the commands that say.
    pub count: Option<u64>,
}

impl Tag {
    /// A tag with a count.
    pub fn counted(verb: &'static str, count: u64) -> Tag {
        Tag { verb, count: Some(count) }
    }
}

/// The result of `COPY ... TO STDOUT`.
pub struct CopyOut {
    /// How to write the rows.
    pub format: CopyFormat,
    /// Their columns.
    pub columns: Vec<OutputColumn>,
    /// The rows.
    pub rows: Rows,
}

/// For each column of a result, where a stored row has it. Empty means in the same place.
pub(crate) type Picks = SmallVec<[u16; 12]>;

/// A cursor over a result. Some rows are at hand; [`Session::fetch`](crate::Session::fetch) gets more.
pub struct Rows {
    at_hand: Arc<[Row]>,
    unread: Range<usize>,
    picks: Picks,
    rest: Option<BoxStream<'static, Result<Vec<Row>>>>,
    /// The tag, unless it is SELECT's.
    tag: Option<Tag>,
    holdings: Option<Box<Holdings>>,
}

/// What a result keeps alive that the leases of its query do not cover.
#[derive(Default)]
struct Holdings {
    /// The view's answer that it is computed from.
    source: Arc<[Row]>,
    plan_bytes: usize,
    /// For all that and the rows at hand, once it has been left open.
    lease: Option<Lease>,
}

fn weight(rows: &[Row]) -> usize {
    rows.iter().map(|row| size_of::<Row>() + row.heap_size()).sum()
}

/// One row of a result.
#[derive(Clone, Copy)]
pub struct ResultRow<'a> {
    values: &'a [Value],
    picks: &'a [u16],
}

impl<'a> ResultRow<'a> {
    /// The value of one of the result's columns.
    pub fn get(self, column: usize) -> &'a Value {
        &self.values[self.picks.get(column).map_or(column, |&pick| pick.into())]
    }
}

impl Rows {
    /// The result of a SELECT that is all at hand.
    pub fn selected(rows: impl Into<Arc<[Row]>>) -> Rows {
        let rows = rows.into();
        Rows::lent(0..rows.len(), rows, Picks::new())
    }

    /// Some columns of a stretch of rows.
    pub(crate) fn lent(unread: Range<usize>, at_hand: Arc<[Row]>, picks: Picks) -> Rows {
        Rows { at_hand, unread, picks, rest: None, tag: None, holdings: None }
    }

    pub(crate) fn streamed(batches: BoxStream<'static, Result<Vec<Row>>>) -> Rows {
        Rows { rest: Some(batches), ..Rows::selected([]) }
    }

    pub(crate) fn tagged(self, tag: Tag) -> Rows {
        Rows { tag: Some(tag), ..self }
    }

    pub(crate) fn computed_from(mut self, answer: Arc<[Row]>) -> Rows {
        self.holdings.get_or_insert_default().source = answer;
        self
    }

    pub(crate) fn planned_with(mut self, plan_bytes: usize) -> Rows {
        self.holdings.get_or_insert_default().plan_bytes = plan_bytes;
        self
    }

    /// Charges `budget` for all that it holds and `more` bytes, from now on. A view's answer counts in
    /// full, since the view may let go of it at any time.
    pub(crate) fn charge(&mut self, budget: &Budget, more: usize) -> Result<()> {
        let holdings = self.holdings.get_or_insert_default();
        if holdings.lease.is_some() {
            return Ok(());
        }
        let mut bytes = more + holdings.plan_bytes + weight(&holdings.source);
        if self.rest.is_none() {
            // One page must not keep a whole long answer alive.
            self.at_hand = self.at_hand[self.unread.clone()].into();
            self.unread = 0..self.at_hand.len();
            bytes += weight(&self.at_hand);
        }
        holdings.lease = Some(budget.charge(bytes)?);
        Ok(())
    }

    /// The bytes of a whole answer that nothing else holds or counts.
    pub fn uncounted_bytes(&self) -> usize {
        let is_counted = self.rest.is_some()
            || self.holdings.as_ref().is_some_and(|holdings| holdings.lease.is_some())
            || Arc::strong_count(&self.at_hand) > 1;
        if is_counted { 0 } else { weight(&self.at_hand) }
    }

    /// The next of the rows at hand.
    pub fn next_row(&mut self) -> Option<ResultRow<'_>> {
        Some(ResultRow { values: &self.at_hand[self.unread.next()?], picks: &self.picks })
    }

    /// Whether every row has been read.
    pub fn is_finished(&self) -> bool {
        self.unread.is_empty() && self.rest.is_none()
    }

    /// The command tag, once `count` rows have been sent.
    pub fn tag(&self, count: u64) -> Tag {
        self.tag.unwrap_or(Tag::counted("SELECT", count))
    }

    /// Replaces the rows at hand with the next batch, which may be empty.
    pub(crate) async fn fetch(&mut self) -> Result<()> {
        let Some(rest) = &mut self.rest else { return Ok(()) };
        // The query's lease on the last batch ends when it is asked for the next.
        (self.unread, self.at_hand) = (0..0, Arc::default());
        match rest.next().await.transpose()? {
            Some(batch) => (self.unread, self.at_hand) = (0..batch.len(), batch.into()),
            None => self.rest = None,
        }
        Ok(())
    }
}
