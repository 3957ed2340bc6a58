//! Window functions, a partition at a time.
//!
//! An aggregate *slides*: it takes in the rows that enter its frame and retracts those that leave. So a partition
//! costs in proportion to its rows, however wide the frames are.

use weir_expr::{Accumulator, Aggregate, Context, Expr, compare_rows};
use weir_plan::{FrameEdge, Over, WindowCall};
use weir_types::{Error, Lease, Result, Row, SqlState, Value, fuel};

use super::frame::{Partition, Spans};
use super::order::out_of_order;
use super::{Batch, Cursor, Input, Next, Run, give};
use crate::limits::ROW_FUEL;

pub(super) struct Window<'a> {
    over: &'a Over,
    params: Row,
    input: Input<'a>,
    partition: Partition<'a>,
    /// The first row of the next partition.
    held_back: Option<Row>,
    /// The row to give next, and the values that have been computed for it.
    at: usize,
    values: Vec<Value>,
    /// One for each call, if it is an aggregate that has begun.
    slides: Vec<Option<Slide>>,
    lease: Option<Lease>,
}

impl<'a> Window<'a> {
    pub fn new(input: Input<'a>, over: &'a Over, params: Row) -> Self {
        let (held_back, at, values, slides, lease) = Default::default();
        let partition = Partition::new(&over.order[..over.peer_keys]);
        Window { over, params, input, partition, held_back, at, values, slides, lease }
    }

    /// Reads up to the end of the partition, and says whether it has come there.
    fn gather(&mut self, run: &mut Run, most: usize) -> Result<bool> {
        if let Some(first) = self.held_back.take_if(|_| self.at == self.partition.rows.len()) {
            self.partition = Partition::new(&self.over.order[..self.over.peer_keys]);
            (self.at, self.slides, self.lease) = Default::default();
            self.hold(first, run)?;
        }
        while self.held_back.is_none() {
            fuel::count(ROW_FUEL);
            match self.input.next_row(run, run.ahead(most, self.partition.rows.len()))? {
                Next::Pending => return Ok(false),
                Next::End => break,
                Next::Row(row) => {
                    let is_apart = |last: &Row| {
                        self.over.partition.iter().any(|&c| last[c].sql_cmp(&row[c]).is_ne())
                    };
                    match self.partition.rows.last().is_some_and(is_apart) {
                        true => self.held_back = Some(row),
                        false => self.hold(row, run)?,
                    }
                }
            }
        }
        Ok(true)
    }

    fn hold(&mut self, row: Row, run: &Run) -> Result<()> {
        let is_later = |last: &Row| compare_rows(&self.over.order, last, &row).is_gt();
        if self.partition.rows.last().is_some_and(is_later) {
            return Err(out_of_order());
        }
        self.lease.get_or_insert_with(|| run.lease()).hold(std::slice::from_ref(&row))?;
        self.partition.push(row);
        Ok(())
    }

    /// The value of call `nth` for the current row, if that can be computed in this slice.
    fn value(&mut self, nth: usize, run: &mut Run) -> Result<Option<Value>> {
        let (call, partition) = (&self.over.calls[nth], &self.partition);
        let WindowCall::Aggregate(aggregate, frame) = call else {
            return run.compute(|| look_up(call, partition, self.at, &run.context(&self.params)));
        };
        let Some(spans) =
            run.compute(|| partition.frame(frame, self.at, &run.context(&self.params)))?
        else {
            return Ok(None);
        };
        self.slides.resize_with(self.over.calls.len(), || None);
        let slide = self.slides[nth].get_or_insert_with(|| {
            let only_grows = frame.start == FrameEdge::Unbounded
                && !matches!(frame.end, FrameEdge::Offset(_))
                && !(frame.excludes_self || frame.excludes_ties);
            let state = if only_grows {
                aggregate.insert_only_accumulator()
            } else {
                aggregate.accumulator()
            };
            Slide { state, held: Spans::default(), value: None, lease: run.lease() }
        });
        slide.move_to(spans, aggregate, (&partition.rows, &self.params), run)
    }
}

impl Cursor for Window<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next> {
        if run.must_yield() || !self.gather(run, most)? {
            return Ok(Next::Pending);
        }
        if self.at == self.partition.rows.len() {
            return Ok(Next::End);
        }
        while self.values.len() < self.over.calls.len() {
            let Some(value) = self.value(self.values.len(), run)? else { return Ok(Next::Pending) };
            self.values.push(value);
        }
        give(&self.partition.rows[self.at], out);
        self.values.drain(..).for_each(|value| out.push(value));
        self.at += 1;
        Ok(Next::Row(1))
    }

    fn held_bytes(&self) -> usize {
        self.input.held_bytes()
    }
}

/// An aggregate of the rows that are `held`.
struct Slide {
    state: Accumulator,
    held: Spans,
    /// Absent if the rows have changed since it was computed.
    value: Option<Value>,
    lease: Lease,
}

impl Slide {
    /// The aggregate of the `wanted` rows, if it gets there in this slice.
    fn move_to(
        &mut self,
        wanted: Spans,
        aggregate: &Aggregate,
        (rows, params): (&[Row], &Row),
        run: &mut Run,
    ) -> Result<Option<Value>> {
        for (held, wanted) in self.held.iter_mut().zip(wanted) {
            while *held != wanted {
                let (start, end) = (held.start, held.end);
                let (row, diff, then) = match () {
                    () if start == end && start != wanted.start => {
                        *held = wanted.start..wanted.start;
                        continue;
                    }
                    () if start < wanted.start => (start, -1, start + 1..end),
                    () if end > wanted.end => (end - 1, -1, start..end - 1),
                    () if start > wanted.start => (start - 1, 1, start - 1..end),
                    () => (end, 1, start..end + 1),
                };
                // An update stands once it has succeeded, even if it has overdrawn the slice.
                run.compute(|| {
                    self.state.update(aggregate, &rows[row], diff, &run.context(params))?;
                    (*held, self.value) = (then, None);
                    Ok(())
                })?;
                self.lease.resize(self.state.heap_size())?;
                if run.must_yield() {
                    return Ok(None);
                }
            }
        }
        if self.value.is_none() {
            fuel::count(
                self.state.heap_size().min(fuel::SLICE as usize) as u64
                    * u64::from(aggregate.function.is_ordered()),
            );
            self.value = Some(self.state.finish(aggregate)?);
        }
        Ok(self.value.clone())
    }
}

/// The value for the row `at` of a call that is no aggregate.
fn look_up(
    call: &WindowCall,
    partition: &Partition,
    at: usize,
    context: &Context,
) -> Result<Value> {
    let (rows, share) = (&partition.rows, |part: usize, whole: usize| {
        Value::from(part as f64 / whole.max(1) as f64)
    });
    let positive = |count: &Expr, row: &Row, (name, code): (&str, SqlState)| match count
        .eval(row, context)?
        .as_int()
    {
        Some(..=0) => {
            Err(Error::new(code, format!("argument of {name} must be greater than zero")))
        }
        count => Ok(count.map(|count| count as usize)),
    };
    match call {
        WindowCall::Aggregate(..) => unreachable!("an aggregate slides"),
        WindowCall::PercentRank => Ok(share(partition.peers(at).start, rows.len() - 1)),
        WindowCall::CumeDist => Ok(share(partition.peers(at).end, rows.len())),
        WindowCall::Ntile(parts) => {
            let parts = positive(parts, &rows[0], ("ntile", SqlState::INVALID_ARGUMENT_FOR_NTILE))?;
            Ok(parts.map(|parts| part_of(at, rows.len(), parts) as i64 + 1).into())
        }
        WindowCall::Neighbour { value, distance, is_backward, default } => {
            let Some(distance) = distance.eval(&rows[at], context)?.as_int() else {
                return Ok(Value::Null);
            };
            let place =
                at.checked_add_signed(if *is_backward { -distance } else { distance } as isize);
            match place.and_then(|place| rows.get(place)) {
                Some(neighbour) => value.eval(neighbour, context),
                None => default.eval(&rows[at], context),
            }
        }
        WindowCall::Nth { value, nth, is_backward, frame } => {
            let nth =
                positive(nth, &rows[at], ("nth_value", SqlState::INVALID_ARGUMENT_FOR_NTH_VALUE))?;
            let [before, own, after] = partition.frame(frame, at, context)?;
            let mut places = before.chain(own).chain(after);
            let place = nth.and_then(|nth| {
                if *is_backward { places.nth_back(nth - 1) } else { places.nth(nth - 1) }
            });
            place.map_or(Ok(Value::Null), |place| value.eval(&rows[place], context))
        }
    }
}

/// Which of so many `parts` of `count` rows has the row `at`. The first parts take a row each of the remainder.
fn part_of(at: usize, count: usize, parts: usize) -> usize {
    let (size, larger) = (count / parts, count % parts);
    match at.checked_sub(larger * (size + 1)) {
        None => at / (size + 1),
        Some(rest) => larger + rest / size,
    }
}
