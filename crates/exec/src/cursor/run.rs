//! What the cursors of one evaluation share: its fuel, its memory, its requests, and the transaction if it has one.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use weir_expr::{Context, Expr};
use weir_plan::{Heads, Lent, Lookup, Prefix, Range, SystemRead};
use weir_types::fuel::{self, Meter};
use weir_types::{Budget, HashMap, Key, Lease, Result, Row, SequenceId, TableId, Value};

use super::Operands;
use super::batch::{Batch, Tuple};
use super::siblings::Siblings;
use crate::limits::{
    LEAST_LOOKAHEAD_BYTES, LEAST_PULLED_BYTES, LOOKAHEAD_BYTES, PULLED_BYTES, PULLED_ROWS,
    REQUEST_FUEL, ROW_FUEL, STORE_LOOKUP_FUEL, TYPICAL_PROBE_BYTES, UNCHARGED_BYTES,
};
use crate::scope::Scope;
use crate::step::Access;
use crate::{Page, Snapshot, effects};

/// Where the answer to a request will be, by the time that the next slice begins.
pub(crate) type Ticket<T> = Arc<OnceLock<T>>;

/// Some lookups, each with where to resume it.
type Round = Vec<(Lookup, Option<Bytes>)>;

#[derive(Default)]
struct Requests {
    /// Equal ranges are asked for once.
    ranges: HashMap<Range, Ticket<Prefix>>,
    rounds: Vec<(Round, Ticket<Vec<Page>>)>,
    system_tables: Vec<(SystemRead, Ticket<Vec<Row>>)>,
    draws: BTreeMap<SequenceId, usize>,
}

pub(crate) struct Run<'a> {
    pub snapshot: &'a dyn Snapshot,
    pub budget: &'a Budget,
    /// Absent for a [program](crate::Program), which has no writes to see, no reads to record and no effects.
    pub scope: Option<&'a Scope>,
    now: i64,
    /// The fuel of this slice: what was spent before its last round of requests, and since.
    pub(super) spent: u64,
    pub(super) meter: Meter,
    /// The fuel of all before that meter, and what the store's work counts as.
    pub(super) earlier_work: u64,
    /// Whether this slice is being run on the blocking pool, and whether the next must be.
    pub(super) is_blocking: bool,
    pub(super) is_stuck: Cell<bool>,
    /// Whether a row is waiting for a [call](crate::calls).
    pub(super) is_calling: Cell<bool>,
    /// Whether any cursor has a volatile expression, whose effects would show if rows were read ahead.
    pub(super) is_volatile: bool,
    requests: Option<Box<Requests>>,
    pub(super) siblings: Vec<Siblings>,
    /// The bytes that cursors have taken from the cache in this slice.
    pub(super) taken_in: usize,
    /// The size at which a batch is full.
    pub(super) pulled_bytes: usize,
    /// About what the answers to ranges have lately had.
    range_bytes: usize,
    /// Where an expression's operands are unpacked, and where a row is computed. Neither keeps a value for long.
    operands: Vec<Value>,
    pub(super) computed: Vec<Value>,
}

impl<'a> Run<'a> {
    #[inline]
    pub(super) fn new(
        (snapshot, budget): (&'a dyn Snapshot, &'a Budget),
        scope: Option<&'a Scope>,
        now: i64,
    ) -> Self {
        Run {
            snapshot,
            budget,
            scope,
            now,
            spent: 0,
            meter: Meter::start(),
            earlier_work: 0,
            is_blocking: false,
            is_stuck: Cell::new(false),
            is_calling: Cell::new(false),
            is_volatile: false,
            requests: None,
            siblings: Vec::new(),
            taken_in: 0,
            pulled_bytes: PULLED_BYTES,
            range_bytes: TYPICAL_PROBE_BYTES,
            operands: Vec::new(),
            computed: Vec::new(),
        }
    }

    /// Counts the handling of one row, and says whether the slice is spent. Every loop that can give or
    /// drop rows without pulling more from its input must call this.
    #[inline]
    pub fn must_yield(&self) -> bool {
        self.must_yield_after(ROW_FUEL)
    }

    #[inline]
    pub fn must_yield_after(&self, fuel: u64) -> bool {
        fuel::count(fuel);
        self.is_spent()
    }

    /// Whether the slice is spent. Otherwise a cursor that is pending waits for a request.
    #[inline]
    pub fn is_spent(&self) -> bool {
        self.spent + self.meter.spent() >= fuel::SLICE
            || self.is_stuck.get()
            || self.is_calling.get()
    }

    /// Likewise, between two slices.
    #[inline]
    pub(super) fn is_spent_already(&self) -> bool {
        self.spent >= fuel::SLICE || self.is_stuck.get() || self.is_calling.get()
    }

    /// All that the evaluation has cost so far, here and at the store. It may be asked only within a slice.
    pub(super) fn work(&self) -> u64 {
        self.earlier_work + self.meter.spent()
    }

    /// Runs `cursors` as if the slice had only so much `fuel` left, and says whether they have spent that.
    pub(super) fn for_turn<T>(
        &mut self,
        fuel: u64,
        cursors: impl FnOnce(&mut Self) -> T,
    ) -> (T, bool) {
        let left = fuel::SLICE.saturating_sub(self.spent + self.meter.spent());
        let withheld = if self.is_blocking { 0 } else { left.saturating_sub(fuel) };
        self.spent += withheld;
        let outcome = (cursors(self), self.is_spent());
        self.spent -= withheld;
        outcome
    }

    /// Whether a cursor that has given a row should leave it at that.
    #[inline]
    pub(super) fn is_full(&self, batch: &Batch) -> bool {
        batch.size() >= self.pulled_bytes
    }

    /// Has batches be short if there is little room.
    pub(super) fn size_batches(&mut self) {
        let is_plentiful = self.is_plentiful(LOOKAHEAD_BYTES);
        self.pulled_bytes = if is_plentiful { PULLED_BYTES } else { LEAST_PULLED_BYTES };
    }

    /// How many rows to pull when so many are `needed`, and so many have been `used` already. At most a third of
    /// all that are pulled are then wasted.
    #[inline]
    pub fn ahead(&self, needed: usize, used: usize) -> usize {
        if self.is_volatile { 1 } else { needed.max(used / 2).min(PULLED_ROWS) }
    }

    /// How many ranges a join can afford to ask for together, and the bytes that its waiting rows may take.
    pub fn lookahead(&self) -> (usize, usize) {
        let room = if self.is_plentiful(LOOKAHEAD_BYTES) {
            LOOKAHEAD_BYTES
        } else {
            LEAST_LOOKAHEAD_BYTES
        };
        ((room / self.range_bytes).max(1), room)
    }

    /// Whether there are `bytes` for what only saves time. That leaves half the budget to what cannot be done without.
    pub fn is_plentiful(&self, bytes: usize) -> bool {
        self.budget.leased() < self.budget.limit() / 2 && self.budget.available() > bytes
    }

    #[inline]
    pub fn context<'c>(&'c self, params: &'c [Value]) -> Context<'c> {
        Context { params, now: self.now, effects: self.scope.map(|scope| scope as _) }
    }

    /// A share of the statement's memory, empty at first.
    pub fn lease(&self) -> Lease {
        self.budget.lease()
    }

    /// A lease for `bytes`, unless they are too few to matter.
    pub fn charge(&self, bytes: usize) -> Result<Option<Lease>> {
        (bytes > UNCHARGED_BYTES).then(|| self.budget.charge(bytes)).transpose()
    }

    /// Notes that a cursor has kept `bytes` that were at hand.
    #[inline]
    pub fn take_in(&mut self, bytes: usize) {
        self.taken_in += bytes;
    }

    /// Runs `work` on the fuel of one row. Gives nothing if it is too costly for this thread, and the slice is
    /// then spent. The cursor must say that it is pending, and do the same again when it is next asked.
    #[inline]
    pub fn compute<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<Option<T>> {
        let attempt = || {
            let outcome = match self.is_blocking {
                true => Some(fuel::for_row(work)),
                false => fuel::attempt(fuel::SLICE, work),
            };
            if outcome.is_none() {
                self.is_stuck.set(true);
            }
            outcome
        };
        let Some(scope) = self.scope else { return attempt().transpose() };
        // Another cursor's row must not take the draws or the answers of one that is waiting.
        if self.is_calling.get() {
            return Ok(None);
        }
        let (outcome, must_wait) = scope.attempt_row(attempt);
        self.is_calling.set(must_wait);
        outcome.transpose()
    }

    /// Likewise, for `work` on the `operands` of `row`, which it finds in their places.
    #[inline]
    pub(super) fn compute_on<T>(
        &mut self,
        operands: &Operands,
        row: Tuple,
        work: impl FnOnce(&Run, &[Value]) -> Result<T>,
    ) -> Result<Option<T>> {
        self.with_operands(operands, row, |run, values| run.compute(|| work(run, values)))
    }

    #[inline]
    pub(super) fn with_operands<T>(
        &mut self,
        operands: &Operands,
        row: Tuple,
        work: impl FnOnce(&Run, &[Value]) -> T,
    ) -> T {
        operands.unpack(row, &mut self.operands);
        let outcome = work(self, &self.operands);
        operands.clear(&mut self.operands);
        outcome
    }

    /// Whether the snapshot's rows of `table` are all that there is to it.
    #[inline]
    pub fn is_untouched(&self, table: TableId) -> bool {
        self.scope.is_none_or(|scope| scope.is_stored(table) && !scope.overlay.touches(table))
    }

    /// See [`Scope::record_read`].
    #[inline]
    pub fn record_read(&self, access: &Access, key: &Key) -> bool {
        self.scope.is_none_or(|scope| scope.record_read(access, key))
    }

    /// Its transaction, if that [records ranges](Scope::records_ranges).
    #[inline]
    pub fn range_recorder(&self) -> Option<&'a Scope> {
        self.scope.filter(|scope| scope.records_ranges())
    }

    /// The first rows of `range`, for a cursor to keep, if they can be had without waiting.
    #[inline]
    pub fn at_hand(&mut self, range: &Range) -> Option<Prefix> {
        self.snapshot.at_hand(range).inspect(|head| self.take_in(head.rows.heap_size()))
    }

    /// See [`Snapshot::lend`].
    #[inline]
    pub fn lend(&self, heads: Heads, take: &mut dyn FnMut(usize, Lent)) {
        if !heads.keys.is_empty() {
            self.snapshot.lend(heads, take);
        }
    }

    fn requests(&mut self) -> &mut Requests {
        self.requests.get_or_insert_default()
    }

    pub fn request_range(&mut self, range: Range) -> Ticket<Prefix> {
        self.earlier_work += STORE_LOOKUP_FUEL;
        self.requests().ranges.entry(range).or_default().clone()
    }

    pub fn request_pages(&mut self, round: Round) -> Ticket<Vec<Page>> {
        self.earlier_work += STORE_LOOKUP_FUEL * round.len() as u64;
        self.requests().rounds.push_mut((round, Ticket::default())).1.clone()
    }

    pub fn request_system_rows(&mut self, table: SystemRead) -> Ticket<Vec<Row>> {
        self.requests().system_tables.push_mut((table, Ticket::default())).1.clone()
    }

    /// Whether there are enough draws in stock to evaluate `exprs` for `rows` rows. If not, asks for
    /// enough for `expected` rows.
    pub fn has_stock(&mut self, exprs: &[Expr], rows: usize, expected: usize) -> bool {
        let (Some(scope), mut has_stock) = (self.scope, true) else { return true };
        for (sequence, each) in effects::draws_of(exprs, scope, false) {
            if scope.in_stock(sequence) < each * rows {
                // A cursor may be asked again before its request is made.
                let wanted = self.requests().draws.entry(sequence).or_default();
                *wanted = (each * expected).max(*wanted);
                has_stock = false;
            }
        }
        has_stock
    }

    #[inline]
    pub(super) fn has_requests(&self) -> bool {
        self.requests.is_some()
    }

    /// Says how many bytes of rows have come.
    pub(super) async fn make_requests(&mut self) -> Result<usize> {
        let Requests { ranges, rounds, system_tables, draws } =
            *self.requests.take().unwrap_or_default();
        // They may all be answered from this worker's disk, with no wait that would let others run.
        self.spent += REQUEST_FUEL * (ranges.len() + rounds.len()) as u64;
        let mut bytes = 0;
        if !ranges.is_empty() {
            // Those of one index have much in common, which is then found once.
            let mut ranges = Vec::from_iter(ranges);
            ranges.sort_unstable_by_key(|(range, _)| range.index);
            let (ranges, tickets): (Vec<_>, Vec<_>) = ranges.into_iter().unzip();
            let answers = self.snapshot.ranges(ranges).await?;
            bytes += answers.iter().map(|answer| answer.rows.heap_size()).sum::<usize>();
            self.range_bytes = (bytes / tickets.len()).max(self.range_bytes / 2).max(1);
            tickets.iter().zip(answers).for_each(|(ticket, answer)| _ = ticket.set(answer));
        }
        if !rounds.is_empty() {
            let all = rounds.iter().flat_map(|(round, _)| round.iter().cloned()).collect();
            let mut pages = self.snapshot.pages(all).await?.into_iter();
            bytes += pages.as_slice().iter().map(|page| page.found.heap_size()).sum::<usize>();
            for (round, ticket) in rounds {
                let _ = ticket.set(pages.by_ref().take(round.len()).collect());
            }
        }
        let scope = || self.scope.expect("a program reads no system table and no sequence");
        for (table, ticket) in system_tables {
            let table = SystemRead { own_sequences: scope().own_sequences(), ..table };
            let rows = self.snapshot.system_rows(&table, &scope().catalog).await?;
            bytes += super::system::bytes_of(&rows);
            let _ = ticket.set(rows);
        }
        for (sequence, count) in draws {
            scope().stock_up(sequence, count).await?;
        }
        Ok(bytes)
    }
}
