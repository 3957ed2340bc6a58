//! What a statement gives back. A cached answer is lent in its packed form, never copied.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use tokio::time::Instant;
use weir_exec::{LockedRows, Transaction};
use weir_plan::{CopyFormat, OutputColumn};
use weir_types::{Budget, Error, Lease, PackedRow, PackedRows, Result, Row, SqlState, Value};

use crate::memory::Admission;
use crate::statement::LastBinding;

/// An answer that takes no more than this, or a row that takes no more to send, needs no room.
pub const UNCOUNTED_REPLY_BYTES: usize = 8 << 10;
/// A row of up to this size waits its turn for room. A larger one is charged to its statement.
pub const QUEUED_ROW_BYTES: usize = 1 << 20;

/// About what it takes to encode a row, which can be far more than it does to hold: its columns may share
/// one value, or be padded. Fails if the row is too wide to send.
#[inline]
pub fn encoded_bytes(row: &[Value], columns: &[OutputColumn]) -> Result<usize> {
    weir_types::printed_row_size(row.iter().zip(columns.iter().map(|column| &column.ty)))
}

/// The error for a statement that has had some effect, and then failed with `error`. It must not be one
/// that tells the client that there was none.
pub fn after_effect(mut error: Error) -> Error {
    let denies_effect =
        [SqlState::CANNOT_CONNECT_NOW, SqlState::SERIALIZATION_FAILURE, SqlState::SNAPSHOT_TOO_OLD];
    if denies_effect.contains(&error.code) {
        error.code = SqlState::STATEMENT_COMPLETION_UNKNOWN;
        error.hint = Some("Part of the statement has taken effect.".to_owned());
    }
    error
}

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
    /// That of a statement with no rows and no count.
    pub fn done(verb: &'static str) -> Outcome {
        Outcome::Done(Tag { verb, count: None })
    }
}

/// The outcome of a write that commits before it is answered. It holds all that its reply will take, so
/// that nothing can fail between the two.
pub struct Secured(Outcome);

impl Secured {
    /// Fails if there is no room in `budget` to send the rows of `outcome`, which have these `columns`.
    pub fn new(mut outcome: Outcome, columns: &[OutputColumn], budget: &Budget) -> Result<Secured> {
        if let Outcome::Rows(rows) = &mut outcome {
            let (AtHand::Listed(listed, _), None) = (&rows.at_hand, &rows.rest) else {
                unreachable!("a write's rows are all at hand")
            };
            let mut widest = 0;
            for row in listed {
                widest = widest.max(encoded_bytes(row, columns)?);
            }
            let lease = budget.charge(if widest > UNCOUNTED_REPLY_BYTES { widest } else { 0 })?;
            rows.holdings.get_or_insert_default().reply = Some(lease);
        }
        Ok(Secured(outcome))
    }

    /// What the client is told.
    pub fn into_outcome(self) -> Outcome {
        self.0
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

/// A cursor over a result. Some rows are at hand; [`Session::fetch`](crate::Session::fetch) gets more.
pub struct Rows {
    at_hand: AtHand,
    rest: Option<BoxStream<'static, Result<Vec<Row>>>>,
    /// The tag, unless it is SELECT's.
    tag: Option<Tag>,
    holdings: Option<Box<Holdings>>,
}

enum AtHand {
    /// Some rows, and how many of them have been read.
    Listed(Vec<Row>, usize),
    /// A cached answer, where its next row starts, and the last that was read.
    Packed(PackedRows, usize, Vec<Value>),
}

/// What a result keeps alive that the leases of its query do not cover.
#[derive(Default)]
struct Holdings {
    /// For the rows at hand, once it has been left open.
    lease: Option<Lease>,
    /// For encoding its widest row, if it is [`Secured`].
    reply: Option<Lease>,
    /// For a cached answer, unless it has `lease`.
    room: Option<Arc<Admission>>,
    /// The query of the cursor that the rows were fetched from, by whose grants they may be sent.
    cursor: Option<LastBinding>,
    locked: Option<LockedSource>,
}

/// The locked rows that a result was computed from.
pub(crate) struct LockedSource {
    pub queries: Vec<LockedRows>,
    /// Whether there is one query, and the result has a row for each of its rows, in their order.
    pub is_result: bool,
}

fn weight(rows: &[Row]) -> usize {
    rows.iter().map(|row| size_of::<Row>() + row.heap_size()).sum()
}

impl Rows {
    /// The result of a SELECT that is all at hand.
    pub fn selected(rows: impl Into<Vec<Row>>) -> Rows {
        Rows { at_hand: AtHand::Listed(rows.into(), 0), rest: None, tag: None, holdings: None }
    }

    /// A cached answer, with the `room` for it if it needs any.
    pub fn cached(rows: PackedRows, room: Option<Arc<Admission>>) -> Rows {
        let holdings =
            room.map(|room| Box::new(Holdings { room: Some(room), ..Holdings::default() }));
        Rows { at_hand: AtHand::Packed(rows, 0, Vec::new()), rest: None, tag: None, holdings }
    }

    /// Rows that are computed as they are fetched.
    pub fn streamed(batches: BoxStream<'static, Result<Vec<Row>>>) -> Rows {
        Rows { rest: Some(batches), ..Rows::selected([]) }
    }

    /// Whether they are a cached answer.
    pub fn is_cached(&self) -> bool {
        matches!(self.at_hand, AtHand::Packed(..))
    }

    /// All of them, if they are a cached answer that needs no room, and none has been read.
    #[inline]
    pub fn as_small_answer(&self) -> Option<&PackedRows> {
        match self {
            Rows { at_hand: AtHand::Packed(rows, 0, _), tag: None, holdings: None, .. } => {
                Some(rows)
            }
            _ => None,
        }
    }

    /// Calls `done` once they have all been computed or are given up, with how long fetching them has taken.
    pub fn when_done(&mut self, done: impl FnOnce(Duration) + Send + 'static) {
        struct Timer<F: FnOnce(Duration)>(Duration, Option<F>);
        impl<F: FnOnce(Duration)> Drop for Timer<F> {
            fn drop(&mut self) {
                self.1.take().into_iter().for_each(|done| done(self.0));
            }
        }
        let timer = Timer(Duration::ZERO, Some(done));
        let Some(mut rest) = self.rest.take() else { return };
        let (mut timer, mut asked_at) = (timer, None);
        let timed = futures::stream::poll_fn(move |context| {
            let began = *asked_at.get_or_insert_with(Instant::now);
            let (next, timer) = (rest.poll_next_unpin(context), &mut timer);
            let now = Instant::now();
            (timer.0, asked_at) = (timer.0 + (now - began), next.is_pending().then_some(now));
            next
        });
        self.rest = Some(timed.boxed());
    }

    /// Notes the statement of the cursor that these come from.
    pub fn fetched_from(mut self, cursor: LastBinding) -> Rows {
        self.holdings.get_or_insert_default().cursor = Some(cursor);
        self
    }

    /// The statement of the cursor that these come from, if any.
    pub fn cursor(&self) -> Option<LastBinding> {
        self.holdings.as_ref()?.cursor.clone()
    }

    pub(crate) fn computed_from(mut self, locked: LockedSource) -> Rows {
        self.holdings.get_or_insert_default().locked = Some(locked);
        self
    }

    /// Whether a write of their transaction could change those that are still to be read.
    pub fn depend_on_writes(&self) -> bool {
        self.holdings.as_ref().is_some_and(|it| it.locked.is_some())
    }

    /// Makes them final, as they are in PostgreSQL once `EXECUTE` has stored them.
    pub fn ignore_writes(&mut self) {
        self.holdings.iter_mut().for_each(|it| it.locked = None);
    }

    /// Leaves out the locked rows that `transaction` has since changed, for a reader who will now read `count` rows.
    pub fn skip_changed(&mut self, count: usize, transaction: &Transaction) -> Result<()> {
        let Some(holdings) = &mut self.holdings else { return Ok(()) };
        let (Some(locked), AtHand::Listed(rows, read)) = (&holdings.locked, &mut self.at_hand)
        else {
            return Ok(());
        };
        if !locked.is_result {
            if *read == 0 || *read < rows.len() {
                locked.queries.iter().try_for_each(|it| it.check_unchanged(transaction))?;
            }
            return Ok(());
        }
        // Those to be given move to the end of the stretch, so that each later row keeps its place.
        let are_given = locked.queries[0].next(*read, count, transaction)?;
        let (stretch, mut first) = (&mut rows[*read..], are_given.len());
        for at in (0..are_given.len()).rev().filter(|&at| are_given[at]) {
            first -= 1;
            stretch.swap(at, first);
        }
        *read += first;
        Ok(())
    }

    /// Gives them a tag other than `SELECT`.
    pub fn tagged(self, tag: Tag) -> Rows {
        Rows { tag: Some(tag), ..self }
    }

    /// Charges `budget` for all that it holds and `more` bytes, from now on. A cached answer counts in
    /// full, since the cache may let go of it at any time.
    pub fn charge(&mut self, budget: &Budget, more: usize) -> Result<()> {
        let holdings = self.holdings.get_or_insert_default();
        // The portal of a write that has committed lasts only until the Sync, which has arrived.
        if holdings.lease.is_none() && holdings.reply.is_none() {
            let rows = match &self.at_hand {
                AtHand::Listed(..) if self.rest.is_some() => 0,
                AtHand::Listed(rows, _) => weight(rows),
                AtHand::Packed(rows, ..) => rows.heap_size(),
            };
            holdings.lease = Some(budget.charge(more + rows)?);
        }
        self.leave_room();
        Ok(())
    }

    /// Gives up the room of a cached answer, which is now counted in some other way.
    pub fn leave_room(&mut self) {
        self.holdings.iter_mut().for_each(|holdings| holdings.room = None);
    }

    /// The bytes of a whole result that was built on a lease which has ended.
    pub fn listed_bytes(&self) -> usize {
        if matches!(self.at_hand, AtHand::Listed(..)) { self.uncounted_bytes() } else { 0 }
    }

    /// Whether it holds the memory to encode any of its rows already.
    pub fn is_secured(&self) -> bool {
        self.holdings.as_ref().is_some_and(|held| held.reply.is_some())
    }

    /// The bytes of a whole answer that nothing else is sure to hold or count.
    pub fn uncounted_bytes(&self) -> usize {
        match &self.at_hand {
            _ if self.rest.is_some()
                || self.holdings.as_ref().is_some_and(|held| held.lease.is_some()) =>
            {
                0
            }
            AtHand::Listed(rows, _) => weight(rows),
            AtHand::Packed(rows, ..) => rows.heap_size(),
        }
    }

    /// The next of the rows at hand.
    pub fn next_row(&mut self) -> Option<&[Value]> {
        match &mut self.at_hand {
            AtHand::Listed(rows, read) => {
                rows.get(*read).inspect(|_| *read += 1).map(|row| &row[..])
            }
            AtHand::Packed(rows, offset, values) => {
                PackedRow::unpack_into(rows.next_at(offset)?, values);
                Some(values)
            }
        }
    }

    /// Offers the next row as it is packed, if it is of a cached answer. It counts as read if `take` says so.
    #[inline]
    pub fn offer_packed(&mut self, take: impl FnOnce(&[u8]) -> bool) -> bool {
        let AtHand::Packed(rows, offset, _) = &mut self.at_hand else { return false };
        let mut next = *offset;
        let is_taken = rows.next_at(&mut next).is_some_and(take);
        *offset = if is_taken { next } else { *offset };
        is_taken
    }

    /// Whether every row has been read.
    pub fn is_finished(&self) -> bool {
        self.rest.is_none()
            && match &self.at_hand {
                AtHand::Listed(rows, read) => *read == rows.len(),
                AtHand::Packed(rows, offset, _) => rows.next_at(&mut { *offset }).is_none(),
            }
    }

    /// The command tag after a last Execute that sent `count` rows. As in PostgreSQL, earlier ones do not count.
    pub fn tag(&self, count: u64) -> Tag {
        let tag = self.tag.unwrap_or(Tag::counted("SELECT", 0));
        Tag { count: tag.count.and(Some(count)), ..tag }
    }

    /// Replaces the rows at hand with the next batch, which may be empty.
    pub async fn fetch(&mut self) -> Result<()> {
        let Some(rest) = &mut self.rest else { return Ok(()) };
        // The query's lease on the last batch ends when it is asked for the next.
        self.at_hand = AtHand::Listed(Vec::new(), 0);
        match rest.next().await.transpose()? {
            Some(batch) => self.at_hand = AtHand::Listed(batch, 0),
            None => self.rest = None,
        }
        Ok(())
    }
}
