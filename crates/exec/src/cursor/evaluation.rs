//! Drives a tree of cursors: runs it for a slice of fuel, makes the requests that it left, and repeats.
//!
//! A row's expressions cannot pause. If they need more than a slice, the cursor keeps the row and says that it is
//! pending. The next slice is then run [on the blocking pool](blocking), where no row is too costly.
//!
//! Whenever it waits, one lease covers all that its cursors hold, whether that came from the store or from a cache,
//! which may drop it meanwhile. That is measured between slices, so a fill that ends in its first pays nothing.

use weir_types::fuel::{self, Meter};
use weir_types::{Budget, Error, Lease, Result, Row, blocking, panics};

use super::batch::{Batch, Field, Tuple};
use super::siblings::Siblings;
use super::{Cursor, Input, Next, Run, open};
use crate::Snapshot;
use crate::limits::{
    BATCH_ROWS, LEAST_BATCH_BYTES, MAX_BATCH_BYTES, MEASURED_SHARE, PULLED_ROWS,
    TYPICAL_ANSWER_BYTES, TYPICAL_ANSWER_FIELDS,
};
use crate::scope::Scope;
use crate::step::Step;

/// A step that is being run.
pub(crate) struct Evaluation<'a> {
    input: Input<'a>,
    run: Run<'a>,
    /// For what the cursors hold, and the fuel that they have spent and the bytes that they have received since
    /// that was measured.
    held: Option<Lease>,
    unmeasured: usize,
    /// For the rows of the latest batch but its last, which the cursors cover, if its reader may keep it for long.
    batch: Option<Lease>,
}

impl<'a> Evaluation<'a> {
    /// One in a transaction.
    pub fn new(step: &'a Step, scope: &'a Scope, params: &Row, now: i64) -> Evaluation<'a> {
        let shared = &scope.shared;
        scope.calls.iter().for_each(|calls| calls.clear());
        let mut run = Run::new((&*shared.snapshot, &shared.budget), Some(scope), now);
        run.size_batches();
        Self::of(step, params, run)
    }

    /// One of a step whose rows depend only on the snapshot, the parameters and the time.
    #[inline]
    pub fn pure(
        step: &'a Step,
        (snapshot, budget): (&'a dyn Snapshot, &'a Budget),
        params: &Row,
        now: i64,
    ) -> Evaluation<'a> {
        Self::of(step, params, Run::new((snapshot, budget), None, now))
    }

    #[inline]
    fn of(step: &'a Step, params: &Row, mut run: Run<'a>) -> Evaluation<'a> {
        let batch = Batch::with_capacity(TYPICAL_ANSWER_FIELDS, TYPICAL_ANSWER_BYTES);
        let opened = panics::contain_reader(|| Ok(open(step, params, &mut run)));
        let input = opened.unwrap_or_else(|it| Input::new(Box::new(Failed(it)))).queued_in(batch);
        Evaluation { input, run, held: None, unmeasured: 0, batch: None }
    }

    /// Has it count each batch until the next is asked for, and make them short if there is little room.
    pub fn counting_batches(self) -> Self {
        Evaluation { batch: Some(self.run.lease()), ..self }
    }

    pub fn has_ended(&self) -> bool {
        self.input.has_ended()
    }

    /// The fuel that it has cost so far, here and at the store.
    pub fn work(&self) -> u64 {
        self.run.earlier_work
    }

    /// Some more rows, unless there are none.
    pub async fn next_batch(&mut self) -> Result<Option<Vec<Row>>> {
        let (mut rows, mut lease) = (Vec::new(), self.batch.take());
        lease.iter_mut().for_each(|lease| lease.resize(0).expect("a lease can shrink"));
        while rows.is_empty() && !self.has_ended() {
            self.advance(|row, run| {
                let row = rows.push_mut(row.unpack());
                lease.as_mut().is_none_or(|lease| {
                    let total = lease.used() + Lease::weight(std::slice::from_ref(row));
                    let is_plentiful =
                        || total <= MAX_BATCH_BYTES && run.is_plentiful(MAX_BATCH_BYTES);
                    (total <= LEAST_BATCH_BYTES || is_plentiful()) && lease.resize(total).is_ok()
                })
            })
            .await?;
        }
        self.batch = lease;
        Ok(Some(rows).filter(|rows| !rows.is_empty()))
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

    /// Runs one slice, and hands each of its rows to `take`, which says whether another may follow.
    pub async fn advance(&mut self, take: impl FnMut(Tuple, &Run) -> bool) -> Result<()> {
        if self.run.has_requests() || self.run.is_spent_already() {
            Box::pin(self.wait()).await?;
        }
        let (budget, is_blocking) = (self.run.budget, self.run.is_stuck.take());
        self.run.is_blocking = is_blocking;
        let slice = || fuel::on_lease(budget, || panics::contain_reader(|| self.slice(take)));
        let (outcome, _) =
            if is_blocking { Box::pin(blocking::run(slice)).await? } else { slice()? };
        outcome?;
        if self.has_ended() {
            self.held = None;
            return Ok(());
        }
        self.run.size_batches();
        self.count_held()
    }

    /// Makes the calls and the requests that the cursors are waiting for, and lets others run if that is due.
    async fn wait(&mut self) -> Result<()> {
        if let Some(scope) = self.run.scope.filter(|_| self.run.is_calling.take()) {
            scope.make_call().await?;
        }
        if self.run.has_requests() {
            let bytes = self.run.make_requests().await?;
            self.grow(bytes)?;
        }
        // A slice that is run on the blocking pool must be a whole one, or it could end before it came to the costly row.
        if self.run.spent >= fuel::SLICE || self.run.is_stuck.get() {
            self.run.snapshot.pause().await?;
            self.run.spent = 0;
        }
        Ok(())
    }

    fn grow(&mut self, bytes: usize) -> Result<()> {
        self.unmeasured += bytes;
        self.held.get_or_insert_with(|| self.run.lease()).grow(bytes)
    }

    /// Has the lease cover what the cursors now hold. A merge may have thousands, so they are not measured after
    /// every short slice: in between, all that they have received is taken to be held.
    fn count_held(&mut self) -> Result<()> {
        let taken_in = std::mem::take(&mut self.run.taken_in);
        let lease = self.held.get_or_insert_with(|| self.run.lease());
        if (self.unmeasured + taken_in) * MEASURED_SHARE < lease.used() {
            return self.grow(taken_in);
        }
        self.unmeasured = 0;
        let of_siblings: usize = self.run.siblings.iter().map(Siblings::held_bytes).sum();
        // The batch that every evaluation starts with is free.
        let free = TYPICAL_ANSWER_BYTES + TYPICAL_ANSWER_FIELDS * size_of::<Field>();
        lease.resize((self.input.held_bytes() + of_siblings).saturating_sub(free))
    }

    fn slice(&mut self, mut take: impl FnMut(Tuple, &Run) -> bool) -> Result<()> {
        let (mut rows, mut has_room) = (0, true);
        self.run.meter = Meter::start();
        // Rows that took much fuel may be large, so a batch ends with the slice.
        while has_room && rows < BATCH_ROWS {
            match self.input.peek(&mut self.run, PULLED_ROWS.min(BATCH_ROWS - rows))? {
                Next::Row(row) => has_room = take(row, &self.run),
                Next::End => return Ok(()),
                Next::Pending => {
                    assert!(self.run.is_spent() || self.run.has_requests(), "it waits for nothing");
                    break;
                }
            }
            self.input.pop();
            rows += 1;
        }
        let spent = self.run.meter.spent();
        self.run.spent += if rows == BATCH_ROWS { fuel::SLICE } else { spent };
        self.run.earlier_work += spent;
        self.unmeasured += spent as usize;
        Ok(())
    }
}

/// Stands in for cursors that could not be opened.
struct Failed(Error);

impl Cursor for Failed {
    fn next(&mut self, _: &mut Run, _: &mut Batch, _: usize) -> Result<Next> {
        Err(self.0.clone())
    }

    fn held_bytes(&self) -> usize {
        0
    }
}
