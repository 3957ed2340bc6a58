//! Runs a [`Step`] as a tree of cursors, each of which gives a batch of its next rows when it is asked.
//!
//! A cursor is told the most rows that its reader can use, and reads no more than those take. So a limit at the top
//! stops the work at the bottom, and a page's rows go up together: a join sees all their keys at once, and their
//! partners are loaded from memory, or fetched from the store, at the same time.
//!
//! Cursors do no I/O and never wait. One that lacks rows leaves a request with the [`Run`] and says
//! [`Pending`](Next::Pending), as does one whose slice of fuel is spent. Its parent may go on to other
//! inputs, so that their requests share a round trip. The [`Evaluation`] then makes the requests, or
//! lets other tasks run, and asks again.
//!
//! A cursor gives rows by pushing them on a [`Batch`] that its caller lends it. So a filter or a join works where
//! the rows lie, and only a step that must hold rows has a batch of its own.

mod aggregate;
mod batch;
mod distinct;
mod evaluation;
mod filter;
mod frame;
pub(crate) mod groups;
mod hash_join;
mod input;
mod join;
mod limit;
mod lookup;
mod merge;
mod merge_join;
mod numbers;
mod order;
mod probe;
mod project;
mod pushdown;
mod race;
mod recursion;
mod run;
mod scan;
mod scout;
mod siblings;
mod sort;
mod system;
mod turning;
mod window;

use weir_plan::TableFunction;
use weir_types::{CACHE_LINE, Error, Result, Row, Value};

use self::batch::Batch;
pub(crate) use self::batch::Tuple;
pub(crate) use self::evaluation::Evaluation;
use self::filter::Operands;
use self::input::Input;
pub(crate) use self::run::Run;
use self::run::Ticket;
use crate::step::Step;

/// What a cursor has to say. After [`End`](Next::End) or an error it is not asked again.
pub(crate) enum Next<T = usize> {
    Row(T),
    End,
    /// It must be asked again, once the run's requests are answered and a new slice has begun.
    Pending,
}

impl<T> Next<T> {
    #[inline]
    fn map<U>(self, f: impl FnOnce(T) -> U) -> Next<U> {
        match self {
            Next::Row(rows) => Next::Row(f(rows)),
            Next::End => Next::End,
            Next::Pending => Next::Pending,
        }
    }
}

pub(crate) trait Cursor: Send {
    /// Pushes from one to `most` rows on `out`, and says how many. If it says anything else, `out` is as it was.
    /// After an error there may be fields on it that mean nothing, so a cursor that has a row to give before an
    /// error must give that first. It is asked again at once if it gives fewer than `most`.
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next>;

    /// The bytes that it and its inputs point to, apart from those on leases of their own.
    fn held_bytes(&self) -> usize;
}

pub(crate) type BoxCursor<'a> = Box<dyn Cursor + 'a>;

/// The rows in what an input has said. If there are none, the caller says the same.
macro_rules! row {
    ($said:expr) => {
        match $said? {
            Next::Row(rows) => rows,
            Next::End => return Ok(Next::End),
            Next::Pending => return Ok(Next::Pending),
        }
    };
}
use row;

/// The rows of `step`. No work is done until one is asked for.
fn open<'a>(step: &'a Step, params: &Row, run: &mut Run) -> Input<'a> {
    let own = || params.clone();
    Input::new(match step {
        Step::Scan(scan) if !scan.turns.is_empty() => {
            Box::new(turning::TurningCursor::new(scan, own()))
        }
        Step::Scan(scan) => Box::new(scan::ScanCursor::new(scan, own())),
        Step::Pushdown(pushdown) => Box::new(pushdown::PushdownCursor::new(pushdown, None, own())),
        Step::System(table) => Box::new(system::System::new(table.clone())),
        Step::Values(rows) => project::values(rows, own(), run),
        Step::Filter { input, tests } => filter::open(open(input, params, run), tests, own(), run),
        Step::Project { input, exprs } => project::open((step, input, exprs), params, run),
        Step::Join(join) => join::open(join, params, run),
        Step::Aggregate(grouping) if grouping.is_streamed => {
            Box::new(distinct::Distinct::new(open(&grouping.input, params, run), &grouping.group))
        }
        Step::Aggregate(grouping) => Box::new(aggregate::Aggregation::new(grouping, params, run)),
        Step::Sort(sort) => Box::new(sort::Sorter::new(sort, params, run)),
        Step::Limit { input, limit } => {
            Box::new(limit::Limiter::new(open(input, params, run), limit, own()))
        }
        Step::Union { inputs, order } if order.is_empty() => {
            // Its readers must know that before its inputs are opened.
            run.is_volatile |= run.scope.is_some() && step.has_effect();
            Box::new(Chain { inputs: inputs.iter(), current: Input::default(), params: own() })
        }
        Step::Union { inputs, order } => {
            let mut merge = merge::Merge::new(order, None, inputs.len());
            inputs
                .iter()
                .for_each(|input| merge.add(merge::List::Rows(open(input, params, run), 0)));
            Box::new(merge)
        }
        Step::FlatMap { input, function } => {
            let (input, operands) = (open(input, params, run), Operands::of(&function.args, run));
            Box::new(FlatMap { input, function, operands, params: own(), added: None, seen: 0 })
        }
        Step::Window { input, over } => {
            Box::new(window::Window::new(open(input, params, run), over, own()))
        }
        Step::Recursive(recursive) => {
            run.is_volatile |= run.scope.is_some() && step.has_effect();
            Box::new(recursion::Recursion::new(recursive, params, run))
        }
        &Step::WorkingTable { param, width } => {
            Box::new(recursion::WorkingTable::new(params[param].clone(), width))
        }
        Step::Race(race) => Box::new(race::Racing::new(race, params)),
        Step::Fallback { eager, lazy } => {
            Box::new(Fallback { input: open(eager, params, run), lazy: Some(lazy), params: own() })
        }
    })
}

/// Gives a row that is not in a batch.
fn give(row: &[Value], out: &mut Batch) -> Next {
    row.iter().for_each(|value| out.push(value.clone()));
    Next::Row(1)
}

/// Starts to load `items`.
#[inline]
fn prefetch_all<T>(items: &[T]) {
    let range = items.as_ptr_range();
    let lines = (range.start.addr() & !(CACHE_LINE - 1)..range.end.addr()).step_by(CACHE_LINE);
    lines.for_each(weir_types::prefetch);
}

/// The rows of one input after another.
struct Chain<'a> {
    inputs: std::slice::Iter<'a, Step>,
    current: Input<'a>,
    params: Row,
}

impl Cursor for Chain<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next> {
        loop {
            match self.current.pull(run, out, most)? {
                Next::Row(rows) => return Ok(Next::Row(rows.count)),
                Next::Pending => return Ok(Next::Pending),
                Next::End => match self.inputs.next() {
                    Some(input) => self.current = open(input, &self.params, run),
                    None => return Ok(Next::End),
                },
            }
        }
    }

    fn held_bytes(&self) -> usize {
        self.current.held_bytes()
    }
}

struct Fallback<'a> {
    input: Input<'a>,
    /// Absent once it is the input, or a row has been given.
    lazy: Option<&'a Step>,
    params: Row,
}

impl Cursor for Fallback<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next> {
        let mut said = self.input.pull(run, out, most);
        // The classes of cardinality violations and of data exceptions.
        let is_of_data = |error: &Error| matches!(&error.code.as_str()[..2], "21" | "22");
        if let Some(lazy) = self.lazy.take_if(|_| said.as_ref().is_err_and(is_of_data)) {
            self.input = open(lazy, &self.params, run);
            said = self.input.pull(run, out, most);
        }
        let rows = row!(said);
        self.lazy = None;
        Ok(Next::Row(rows.count))
    }

    fn held_bytes(&self) -> usize {
        self.input.held_bytes()
    }
}

struct FlatMap<'a> {
    input: Input<'a>,
    function: &'a TableFunction,
    operands: Operands,
    params: Row,
    /// What the function has yet to yield for the input's first row.
    added: Option<Box<dyn Iterator<Item = Vec<Value>> + Send>>,
    seen: usize,
}

impl Cursor for FlatMap<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next> {
        while !run.must_yield() {
            let ahead = run.ahead(join::left_rows_for(most), self.seen);
            let row = row!(self.input.peek(run, ahead));
            let Some(added) = &mut self.added else {
                let rows = run.compute_on(&self.operands, row, |run, row| {
                    self.function.rows(row, &run.context(&self.params))
                })?;
                self.added = rows.map(|rows| Box::new(rows) as _);
                continue;
            };
            if let Some(values) = added.next() {
                out.push_tuple(row);
                values.into_iter().for_each(|value| out.push(value));
                return Ok(Next::Row(1));
            }
            self.input.pop();
            (self.added, self.seen) = (None, self.seen + 1);
        }
        Ok(Next::Pending)
    }

    fn held_bytes(&self) -> usize {
        self.input.held_bytes()
    }
}
