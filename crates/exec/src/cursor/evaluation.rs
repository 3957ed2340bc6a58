//! Drives a tree of cursors: runs it for a slice of fuel, makes the requests that it left, and repeats.
//!
//! A row's expressions cannot pause. If they need more than a slice, the cursor keeps the row and says that it is
//! pending. The next slice is then run [aside], where no row is too costly.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use weir_expr::{Context, Expr, evaluate_into};
use weir_plan::{Lookup, Prefix, Range};
use weir_types::fuel::{self, Meter};
use weir_types::{HashMap, Lease, Result, Row, SequenceId, Value, aside};

use super::siblings::Siblings;
use super::{BoxCursor, Next, open};
use crate::limits::{
    BATCH_ROWS, LEAST_BATCH_BYTES, MAX_BATCH_BYTES, REQUEST_FUEL, ROW_FUEL, TYPICAL_COLUMNS,
    UNCHARGED_BYTES,
};
use crate::scope::Scope;
use crate::step::Step;
use crate::{Page, effects};

/// Where the answer to a request will be, by the time that the next slice begins.
pub(crate) type Ticket<T> = Arc<OnceLock<T>>;

/// Some lookups, each with where to resume it.
type Round = Vec<(Lookup, Option<Bytes>)>;

/// What the cursors of one evaluation share.
pub(crate) struct Run<'a> {
    pub scope: &'a Scope,
    now: i64,
    /// The fuel of this slice: what was spent before its last round of requests, and since.
    spent: u64,
    meter: Meter,
    /// Whether this slice is being run aside, and whether the next must be.
    is_aside: bool,
    is_stuck: Cell<bool>,
    /// Whether a row is waiting for a [call](crate::lock_calls).
    is_calling: Cell<bool>,
    /// Equal ranges are asked for once.
    ranges: HashMap<Range, Ticket<Prefix>>,
    rounds: Vec<(Round, Ticket<Vec<Page>>)>,
    system_tables: Vec<(weir_plan::SystemRead, Ticket<Vec<Row>>)>,
    draws: BTreeMap<SequenceId, usize>,
    pub(super) siblings: Vec<Siblings>,
    /// Where a projection builds its row. It is empty at all other times.
    projected: Vec<Value>,
}

impl Run<'_> {
    /// Counts the handling of one row, and says whether the slice is spent. Every loop that can give or
    /// drop rows without asking its input must call this.
    pub fn must_yield(&self) -> bool {
        fuel::count(ROW_FUEL);
        self.is_spent()
    }

    /// Whether the slice is spent. Otherwise a cursor that is pending waits for a request.
    pub fn is_spent(&self) -> bool {
        self.spent + self.meter.spent() >= fuel::SLICE
            || self.is_stuck.get()
            || self.is_calling.get()
    }

    pub fn context<'c>(&'c self, params: &'c [Value]) -> Context<'c> {
        Context { params, now: self.now, effects: Some(self.scope) }
    }

    /// A share of the statement's memory, empty at first.
    pub fn lease(&self) -> Lease {
        self.scope.shared.budget.lease()
    }

    /// A lease for `bytes`, unless they are too few to matter.
    pub fn charge(&self, bytes: usize) -> Result<Option<Lease>> {
        (bytes > UNCHARGED_BYTES).then(|| self.scope.shared.budget.charge(bytes)).transpose()
    }

    /// Runs `work` on the fuel of one row. Gives nothing if it is too costly for this thread, and the slice is
    /// then spent. The cursor must say that it is pending, and do the same again when it is next asked.
    #[inline]
    pub fn compute<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<Option<T>> {
        let outcome = match self.is_aside {
            true => Some(fuel::for_row(work)),
            false => self.scope.shared.attempt(|| fuel::attempt(fuel::SLICE, work)),
        };
        if outcome.is_none() {
            self.is_stuck.set(true);
        }
        if self.scope.lock_calls.as_ref().is_some_and(|calls| calls.must_wait(outcome.is_some())) {
            self.scope.shared.stock.lock().put_back();
            self.is_calling.set(true);
            return Ok(None);
        }
        outcome.transpose()
    }

    /// Whether `row` passes each of `tests` in turn, if that can be [computed](Self::compute).
    pub fn passes(&self, tests: &[Expr], row: &[Value], params: &[Value]) -> Result<Option<bool>> {
        if tests.is_empty() {
            return Ok(Some(true));
        }
        let context = self.context(params);
        self.compute(|| {
            for test in tests {
                if !test.holds(row, &context)? {
                    return Ok(false);
                }
            }
            Ok(true)
        })
    }

    /// Pushes on `out` what `exprs` make of `row`, if that can be [computed](Self::compute).
    pub fn evaluate(
        &self,
        (exprs, params): (&[Expr], &[Value]),
        row: &[Value],
        out: &mut Vec<Value>,
    ) -> Result<Next> {
        let start = out.len();
        if self.compute(|| evaluate_into(exprs, row, &self.context(params), out))?.is_none() {
            out.truncate(start);
            return Ok(Next::Pending);
        }
        Ok(Next::Row(()))
    }

    /// Replaces the row at `start` of `out` with what `exprs` make of it, if that can be [computed](Self::compute).
    /// Gives a lease for the new row if it is large.
    pub fn project(
        &mut self,
        exprs: &[Expr],
        params: &[Value],
        (out, start): (&mut Vec<Value>, usize),
    ) -> Result<Option<Option<Lease>>> {
        let (meter, mut row) = (Meter::start(), std::mem::take(&mut self.projected));
        if let Next::Pending = self.evaluate((exprs, params), &out[start..], &mut row)? {
            return Ok(None);
        }
        // Values that are only passed on have their own lease. A byte that is new has cost fuel.
        let new_bytes = match meter.spent() as usize {
            spent @ ..=UNCHARGED_BYTES => spent,
            spent => fuel::release().map(|()| spent.min(row.iter().map(Value::heap_size).sum()))?,
        };
        out.truncate(start);
        out.append(&mut row);
        self.projected = row;
        self.charge(new_bytes).map(Some)
    }

    pub fn request_range(&mut self, range: Range) -> Ticket<Prefix> {
        self.ranges.entry(range).or_default().clone()
    }

    pub fn request_pages(&mut self, round: Round) -> Ticket<Vec<Page>> {
        self.rounds.push_mut((round, Ticket::default())).1.clone()
    }

    pub fn request_system_rows(&mut self, table: weir_plan::SystemRead) -> Ticket<Vec<Row>> {
        self.system_tables.push_mut((table, Ticket::default())).1.clone()
    }

    /// Whether there are enough draws in stock to evaluate `exprs` for `rows` rows. If not, asks for
    /// enough for `expected` rows.
    pub fn has_stock(&mut self, exprs: &[Expr], rows: usize, expected: usize) -> bool {
        let (wanted, mut has_stock) = (effects::draws_of(exprs, self.scope), true);
        for (sequence, each) in wanted {
            if self.scope.in_stock(sequence) < each * rows {
                *self.draws.entry(sequence).or_default() += each * expected;
                has_stock = false;
            }
        }
        has_stock
    }

    fn has_requests(&self) -> bool {
        !(self.ranges.is_empty()
            && self.rounds.is_empty()
            && self.system_tables.is_empty()
            && self.draws.is_empty())
    }

    /// Says how many bytes of rows have come.
    async fn make_requests(&mut self) -> Result<usize> {
        let mut bytes = 0;
        let (snapshot, catalog) = (&self.scope.shared.snapshot, &self.scope.catalog);
        if !self.ranges.is_empty() {
            let (ranges, tickets): (Vec<_>, Vec<_>) = self.ranges.drain().unzip();
            let answers = snapshot.ranges(ranges).await?;
            bytes += answers.iter().map(|answer| answer.rows.heap_size()).sum::<usize>();
            tickets.iter().zip(answers).for_each(|(ticket, answer)| _ = ticket.set(answer));
        }
        if !self.rounds.is_empty() {
            let all = self.rounds.iter().flat_map(|(round, _)| round.iter().cloned()).collect();
            let mut pages = snapshot.pages(all).await?.into_iter();
            bytes += pages.as_slice().iter().map(|page| page.found.heap_size()).sum::<usize>();
            for (round, ticket) in self.rounds.drain(..) {
                let _ = ticket.set(pages.by_ref().take(round.len()).collect());
            }
        }
        for (table, ticket) in std::mem::take(&mut self.system_tables) {
            let _ = ticket.set(snapshot.system_rows(&table, catalog).await?);
        }
        for (sequence, count) in std::mem::take(&mut self.draws) {
            self.scope.stock_up(sequence, count).await?;
        }
        Ok(bytes)
    }
}

/// A step that is being run.
pub(crate) struct Evaluation<'a> {
    /// Absent once it has ended.
    cursor: Option<BoxCursor<'a>>,
    run: Run<'a>,
    /// The values of the row that is being made.
    stack: Vec<Value>,
    /// For the rows of the latest batch but its last, which the cursors cover, if its reader may keep it for long.
    batch: Option<Lease>,
}

impl<'a> Evaluation<'a> {
    pub fn new(step: &'a Step, scope: &'a Scope, params: &Row, now: i64) -> Evaluation<'a> {
        let (meter, (ranges, rounds, system_tables, draws, siblings, projected)) =
            (Meter::start(), Default::default());
        let run = Run {
            scope,
            now,
            spent: 0,
            meter,
            is_aside: false,
            is_stuck: Cell::new(false),
            is_calling: Cell::new(false),
            ranges,
            rounds,
            system_tables,
            draws,
            siblings,
            projected,
        };
        let (cursor, stack) = (Some(open(step, params)), Vec::with_capacity(TYPICAL_COLUMNS));
        Evaluation { cursor, run, stack, batch: None }
    }

    /// Has it count each batch until the next is asked for, and make them short if there is little room.
    pub fn counting_batches(self) -> Self {
        Evaluation { batch: Some(self.run.lease()), ..self }
    }

    /// Some more rows, unless there are none.
    pub async fn next_batch(&mut self) -> Result<Option<Vec<Row>>> {
        let mut rows = Vec::new();
        while rows.is_empty() && self.advance(|row| rows.push(row.drain(..).collect())).await? {}
        Ok(Some(rows).filter(|rows| !rows.is_empty()))
    }

    /// Runs one slice, and hands each of its rows to `take`. Says `false` if it had ended before.
    pub async fn advance(&mut self, take: impl FnMut(&mut Vec<Value>)) -> Result<bool> {
        let shared = &self.run.scope.shared;
        if self.cursor.is_none() {
            return Ok(false);
        }
        self.batch.iter_mut().for_each(|lease| lease.resize(0).expect("a lease can shrink"));
        if let Some(calls) =
            self.run.scope.lock_calls.as_ref().filter(|_| self.run.is_calling.take())
        {
            Box::pin(calls.make()).await?;
        }
        // What comes is counted while this waits for its turn. In the slice, the cursors take it over.
        let mut arrived = None;
        if self.run.has_requests() {
            // They may all be answered from this worker's disk, with no wait that would let others run.
            self.run.spent += REQUEST_FUEL * (self.run.ranges.len() + self.run.rounds.len()) as u64;
            let bytes = Box::pin(self.run.make_requests()).await?;
            arrived = self.run.charge(bytes)?;
        }
        // A slice that is run aside must be a whole one, or it could end before it came to the costly row.
        let is_aside = self.run.is_stuck.take();
        if self.run.spent >= fuel::SLICE || is_aside {
            shared.snapshot.pause().await?;
            self.run.spent = 0;
        }
        self.run.is_aside = is_aside;
        let slice = || {
            drop(arrived);
            fuel::on_lease(&shared.budget, || self.slice(take))
        };
        let (outcome, _) = if is_aside { aside::run(slice).await? } else { slice()? };
        outcome.map(|()| true)
    }

    /// All its rows, whose memory goes on `lease`.
    pub async fn collect(mut self, lease: &mut Lease) -> Result<Vec<Row>> {
        let mut rows = Vec::new();
        while let Some(batch) = self.next_batch().await? {
            lease.hold(&batch)?;
            if rows.is_empty() { rows = batch } else { rows.extend(batch) }
        }
        Ok(rows)
    }

    /// Whether another row may follow the one on the stack.
    fn may_add_to_batch(&mut self) -> bool {
        let Some(lease) = &mut self.batch else { return true };
        let values = self.stack.iter().map(|value| size_of::<Value>() + value.heap_size());
        let (budget, bytes) =
            (&self.run.scope.shared.budget, 2 * size_of::<Row>() + values.sum::<usize>());
        // A long batch only saves time, so it leaves half the budget to what cannot be done without.
        let is_plentiful =
            || budget.leased() < budget.limit() / 2 && budget.available() > MAX_BATCH_BYTES;
        let total = lease.used() + bytes;
        (total <= LEAST_BATCH_BYTES || total <= MAX_BATCH_BYTES && is_plentiful())
            && lease.resize(total).is_ok()
    }

    fn slice(&mut self, mut take: impl FnMut(&mut Vec<Value>)) -> Result<()> {
        let (mut cursor, mut rows) = (self.cursor.take().expect("it has not ended"), 0);
        self.run.meter = Meter::start();
        // Rows that took much fuel may be large, so a batch ends with the slice.
        let mut has_room = true;
        while has_room && rows < BATCH_ROWS && (rows == 0 || !self.run.is_spent()) {
            match cursor.next(&mut self.run, &mut self.stack)? {
                Next::Row(()) => {
                    has_room = self.may_add_to_batch();
                    take(&mut self.stack);
                }
                Next::End => return Ok(()),
                Next::Pending => {
                    assert!(self.run.is_spent() || self.run.has_requests(), "it waits for nothing");
                    assert!(self.stack.is_empty(), "a cursor has left part of a row");
                    break;
                }
            }
            self.stack.clear();
            rows += 1;
        }
        self.run.spent += if rows == BATCH_ROWS { fuel::SLICE } else { self.run.meter.spent() };
        self.cursor = Some(cursor);
        Ok(())
    }
}
