//! Runs a [`Step`] as a tree of cursors, each of which gives its next row when it is asked.
//!
//! Nothing is read until it is needed, so a limit at the top stops the work at the bottom. Cursors do no
//! I/O and never wait. One that lacks rows leaves a request with the [`Run`] and says
//! [`Pending`](Next::Pending), as does one whose slice of fuel is spent. Its parent may go on to other
//! inputs, so that their requests share a round trip. The [`Evaluation`] then makes the requests, or
//! lets other tasks run, and asks again.
//!
//! A cursor gives a row by pushing its values on a stack that its caller lends it. So a join adds columns
//! where the row lies, a filter pops it, and only a step that must hold a row allocates one.

mod aggregate;
mod evaluation;
mod frame;
mod hash_join;
mod join;
mod merge;
mod pushdown;
mod recursion;
mod scan;
mod siblings;
mod sort;
mod window;

use weir_expr::Expr;
use weir_plan::TableFunction;
use weir_types::{Error, Lease, Result, Row, Value};

pub(crate) use self::evaluation::{Evaluation, Run, Ticket};
use crate::limits::BATCH_ROWS;
use crate::step::Step;

/// What a cursor has to say. After [`End`](Next::End) or an error it is not asked again.
pub(crate) enum Next<T = ()> {
    Row(T),
    End,
    /// It must be asked again, once the run's requests are answered and a new slice has begun.
    Pending,
}

pub(crate) trait Cursor: Send {
    /// Pushes the values of the next row on `out`. If it says anything else, `out` is as it was. After an
    /// error there may be values on it that mean nothing.
    fn next(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<Next>;

    /// The next row, for a step that is to hold it.
    fn next_row(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<Next<Row>> {
        let start = out.len();
        Ok(match self.next(run, out).inspect_err(|_| out.truncate(start))? {
            Next::Row(()) => Next::Row(out.drain(start..).collect()),
            Next::End => Next::End,
            Next::Pending => Next::Pending,
        })
    }

    /// Takes back the row that it last gave, or else returns it.
    fn take_back(&mut self, row: Row) -> Option<Row> {
        Some(row)
    }
}

pub(crate) type BoxCursor<'a> = Box<dyn Cursor + 'a>;

/// Pushes the next row of a cursor on `out`, and gives the place where it starts. If there is none, the
/// caller returns what the cursor said instead.
macro_rules! pull {
    ($cursor:expr, $run:expr, $out:expr) => {{
        let start = $out.len();
        match $cursor.next($run, $out)? {
            Next::Row(()) => start,
            other => return Ok(other),
        }
    }};
}
use pull;

/// A cursor at the start of `step`. It does no work until it is asked for a row.
pub(crate) fn open<'a>(step: &'a Step, params: &Row) -> BoxCursor<'a> {
    let own = || params.clone();
    match step {
        Step::Scan(scan) => Box::new(scan::ScanCursor::new(scan, own())),
        Step::Pushdown(pushdown) => Box::new(pushdown::PushdownCursor::new(pushdown, None, own())),
        Step::System(table) => Box::new(System { table: table.clone(), ticket: None, rows: None }),
        Step::Values(rows) => Box::new(Values { rows: rows.iter(), params: own() }),
        Step::Filter { input, tests } => {
            Box::new(Filter { input: open(input, params), tests, params: own() })
        }
        Step::Project { input, exprs } if exprs.iter().any(draws) => Box::new(Drawing {
            input: Some(open(input, params)),
            exprs,
            // Rows that are gathered are computed before this step has drawn for the earlier ones.
            batch_rows: if step.all().any(reads_last_draw) { 1 } else { BATCH_ROWS },
            params: own(),
            rows: Default::default(),
            is_stocked: false,
            lease: None,
        }),
        Step::Project { input, exprs } => {
            Box::new(Project { input: open(input, params), exprs, params: own(), lease: None })
        }
        Step::Join(join) => join::open(join, params),
        Step::Aggregate(grouping) => Box::new(aggregate::Groups::new(grouping, params)),
        Step::Sort(sort) => Box::new(sort::Sorter::new(sort, params)),
        Step::Limit { input, limit } => {
            Box::new(sort::Limiter::new(open(input, params), limit, own()))
        }
        Step::Union { inputs, order } if order.is_empty() => {
            Box::new(Chain { inputs: inputs.iter(), current: None, params: own() })
        }
        Step::Union { inputs, order } => {
            let mut merge = merge::Merge::new(order);
            inputs.iter().for_each(|input| merge.add(open(input, params)));
            Box::new(merge)
        }
        Step::FlatMap { input, function } => {
            Box::new(FlatMap { input: open(input, params), function, params: own(), current: None })
        }
        Step::Window { input, over } => {
            Box::new(window::Window::new(open(input, params), over, own()))
        }
        Step::Recursive(recursive) => Box::new(recursion::Recursion::new(recursive, params)),
        &Step::WorkingTable { param, width } => {
            Box::new(recursion::WorkingTable::new(params[param].clone(), width))
        }
        Step::Fallback { eager, lazy } => {
            Box::new(Fallback { input: open(eager, params), lazy: Some(lazy), params: own() })
        }
    }
}

fn draws(expr: &Expr) -> bool {
    !matches!(expr, Expr::Column(_) | Expr::Literal(_)) && expr.draws()
}

fn reads_last_draw(step: &Step) -> bool {
    match step {
        Step::Values(rows) => rows.iter().flatten().any(Expr::reads_last_draw),
        Step::Project { exprs, .. } | Step::Filter { tests: exprs, .. } => {
            exprs.iter().any(Expr::reads_last_draw)
        }
        _ => false,
    }
}

/// Has `input` give `row` again, which has proved too costly to [compute](Run::compute) in this slice.
#[cold]
fn put_back(input: &mut BoxCursor, row: Row) -> Next {
    if let Some(row) = input.take_back(row) {
        let rest = Some(std::mem::replace(input, Box::new(PutBack { row: None, rest: None })));
        *input = Box::new(PutBack { row: Some(row), rest });
    }
    Next::Pending
}

/// A row that was put back, and then the rest of its cursor's.
struct PutBack<'a> {
    row: Option<Row>,
    rest: Option<BoxCursor<'a>>,
}

impl Cursor for PutBack<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<Next> {
        match self.row.take() {
            Some(row) => Ok(give(&row, out)),
            None => self.rest.as_mut().map_or(Ok(Next::End), |rest| rest.next(run, out)),
        }
    }

    fn take_back(&mut self, row: Row) -> Option<Row> {
        assert!(self.row.replace(row).is_none(), "only the last row can be put back");
        None
    }
}

/// Gives a row that a step has held.
fn give(row: &[Value], out: &mut Vec<Value>) -> Next {
    out.extend_from_slice(row);
    Next::Row(())
}

struct System {
    table: weir_plan::SystemRead,
    ticket: Option<Ticket<Vec<Row>>>,
    rows: Option<std::vec::IntoIter<Row>>,
}

impl Cursor for System {
    fn next(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<Next> {
        if self.rows.is_none() {
            let ticket =
                self.ticket.get_or_insert_with(|| run.request_system_rows(self.table.clone()));
            self.rows = ticket.get().cloned().map(Vec::into_iter);
        }
        match &mut self.rows {
            Some(rows) if !run.must_yield() => {
                Ok(rows.next().map_or(Next::End, |row| give(&row, out)))
            }
            _ => Ok(Next::Pending),
        }
    }
}

struct Values<'a> {
    rows: std::slice::Iter<'a, Vec<Expr>>,
    params: Row,
}

impl Cursor for Values<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<Next> {
        let Some(exprs) = self.rows.as_slice().first() else { return Ok(Next::End) };
        if run.must_yield() || exprs.iter().any(draws) && !run.has_stock(exprs, 1, self.rows.len())
        {
            return Ok(Next::Pending);
        }
        let next = run.evaluate((exprs, &self.params), &[], out)?;
        if let Next::Row(()) = next {
            self.rows.next();
        }
        Ok(next)
    }
}

struct Filter<'a> {
    input: BoxCursor<'a>,
    tests: &'a [Expr],
    params: Row,
}

impl Cursor for Filter<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<Next> {
        loop {
            let start = pull!(self.input, run, out);
            match run.passes(self.tests, &out[start..], &self.params)? {
                Some(true) => return Ok(Next::Row(())),
                Some(false) => out.truncate(start),
                None => return Ok(put_back(&mut self.input, out.drain(start..).collect())),
            }
        }
    }
}

struct Project<'a> {
    input: BoxCursor<'a>,
    exprs: &'a [Expr],
    params: Row,
    /// For the last row, if that was large: a short row can make a very long one.
    lease: Option<Lease>,
}

impl Cursor for Project<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<Next> {
        self.lease = None;
        let start = pull!(self.input, run, out);
        let Some(lease) = run.project(self.exprs, &self.params, (out, start))? else {
            return Ok(put_back(&mut self.input, out.drain(start..).collect()));
        };
        self.lease = lease;
        Ok(Next::Row(()))
    }
}

/// A projection that draws from sequences. It gathers rows, so as to draw for many at once.
struct Drawing<'a> {
    input: Option<BoxCursor<'a>>,
    exprs: &'a [Expr],
    params: Row,
    batch_rows: usize,
    rows: std::collections::VecDeque<Row>,
    /// Whether the rows are being given out, rather than gathered.
    is_stocked: bool,
    lease: Option<Lease>,
}

impl Cursor for Drawing<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<Next> {
        if self.rows.is_empty() {
            (self.is_stocked, self.lease) = (false, Some(run.lease()));
        }
        while !self.is_stocked
            && self.rows.len() < self.batch_rows
            && let Some(input) = &mut self.input
        {
            match input.next_row(run, out)? {
                Next::Row(row) => {
                    self.lease.as_mut().expect("set above").hold(std::slice::from_ref(&row))?;
                    self.rows.push_back(row);
                }
                Next::End => self.input = None,
                Next::Pending => return Ok(Next::Pending),
            }
        }
        self.is_stocked = true;
        if self.rows.is_empty() {
            return Ok(Next::End);
        }
        if run.must_yield() || !run.has_stock(self.exprs, 1, self.rows.len()) {
            return Ok(Next::Pending);
        }
        let next = run.evaluate((self.exprs, &self.params), &self.rows[0], out)?;
        self.rows.pop_front_if(|_| matches!(next, Next::Row(())));
        Ok(next)
    }
}

/// The rows of one input after another.
struct Chain<'a> {
    inputs: std::slice::Iter<'a, Step>,
    current: Option<BoxCursor<'a>>,
    params: Row,
}

impl Cursor for Chain<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<Next> {
        loop {
            match self.current.as_mut().map_or(Ok(Next::End), |current| current.next(run, out))? {
                Next::End => match self.inputs.next() {
                    Some(input) => self.current = Some(open(input, &self.params)),
                    None => return Ok(Next::End),
                },
                other => return Ok(other),
            }
        }
    }
}

struct Fallback<'a> {
    input: BoxCursor<'a>,
    /// Absent once it is the input, or a row has been given.
    lazy: Option<&'a Step>,
    params: Row,
}

impl Cursor for Fallback<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<Next> {
        let start = out.len();
        let said = self.input.next(run, out);
        // The classes of cardinality violations and of data exceptions.
        let is_of_data = |error: &Error| matches!(&error.code.as_str()[..2], "21" | "22");
        match &said {
            Err(error) if let Some(lazy) = self.lazy.take().filter(|_| is_of_data(error)) => {
                out.truncate(start);
                self.input = open(lazy, &self.params);
                return self.input.next(run, out);
            }
            Ok(Next::Row(())) => self.lazy = None,
            _ => {}
        }
        said
    }
}

type Yielded = Box<dyn Iterator<Item = Vec<Value>> + Send>;

struct FlatMap<'a> {
    input: BoxCursor<'a>,
    function: &'a TableFunction,
    params: Row,
    /// An input row, and what the function has yet to yield for it.
    current: Option<(Row, Yielded)>,
}

impl Cursor for FlatMap<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<Next> {
        loop {
            if run.must_yield() {
                return Ok(Next::Pending);
            }
            if let Some((row, added)) = &mut self.current
                && let Some(values) = added.next()
            {
                out.extend(row.iter().cloned().chain(values));
                return Ok(Next::Row(()));
            }
            self.current = None;
            let start = pull!(self.input, run, out);
            let row = Row::from_iter(out.drain(start..));
            let Some(added) =
                run.compute(|| self.function.rows(&row, &run.context(&self.params)))?
            else {
                return Ok(put_back(&mut self.input, row));
            };
            self.current = Some((row, Box::new(added)));
        }
    }
}
