//! Rows that are computed by expressions: from an input's rows, or from nothing.

use std::collections::VecDeque;

use weir_expr::{Expr, evaluate_into};
use weir_types::fuel::{self, Meter};
use weir_types::{Lease, Result, Row, Value};

use super::batch::{Batch, Field, Rows};
use super::{BoxCursor, Cursor, Input, Next, Operands, Run, row};
use crate::effects::draws_of;
use crate::limits::{BATCH_ROWS, PASSED_ROW_FUEL, PULLED_ROWS, UNCHARGED_BYTES};
use crate::step::Step;

/// A cursor over `step`, which computes `exprs` for each row of `input`.
pub(super) fn open<'a>(
    (step, input, exprs): (&'a Step, &'a Step, &'a [Expr]),
    params: &Row,
    run: &mut Run,
) -> BoxCursor<'a> {
    let (input, params) = (super::open(input, params, run), params.clone());
    let operands = Operands::of(exprs.iter().filter(|expr| !is_plain(expr)), run);
    if operands.is_volatile && exprs.iter().any(Expr::draws) {
        let batch_rows = if may_gather(step, exprs, run) { BATCH_ROWS } else { 1 };
        let (rows, is_stocked, lease) = Default::default();
        return Box::new(Drawing { input, exprs, params, batch_rows, rows, is_stocked, lease });
    }
    let is_computed = !exprs.iter().all(is_plain);
    Box::new(Project { input, exprs, operands, is_computed, params, lease: None })
}

pub(super) fn values<'a>(rows: &'a [Vec<Expr>], params: Row, run: &mut Run) -> BoxCursor<'a> {
    run.is_volatile = run.is_volatile || rows.iter().flatten().any(Expr::is_volatile);
    Box::new(Values { rows: rows.iter(), params })
}

/// Whether `step` has anything to draw beforehand for `exprs`, and nothing could tell if its input were computed first.
fn may_gather(step: &Step, exprs: &[Expr], run: &Run) -> bool {
    let sees_draws = |expr: &Expr| expr.reads_last_draw() || expr.runs_subplan();
    run.scope.is_some_and(|scope| !draws_of(exprs, scope, false).is_empty())
        && !step.all().flat_map(Step::exprs).any(sees_draws)
        && !step.sees_draws_beneath()
}

/// Whether `expr` only chooses among fields and short constants, so that nothing need be unpacked for it.
#[inline]
fn is_plain(expr: &Expr) -> bool {
    let is_operand = |expr: &Expr| match expr {
        Expr::Literal(Value::Text(text)) => !text.is_heap_allocated(),
        Expr::Literal(value) => matches!(value, Value::Null | Value::Bool(_) | Value::Int(_)),
        _ => matches!(expr, Expr::Column(_)),
    };
    choices(expr).iter().all(is_operand)
}

/// The expressions of which `expr` is the first that is not NULL.
#[inline]
fn choices(expr: &Expr) -> &[Expr] {
    if let Expr::Coalesce(operands) = expr { operands } else { std::slice::from_ref(expr) }
}

/// The value of an expression that [is plain](is_plain), for the row `at` a place of `out`.
fn choose(expr: &Expr, out: &mut Batch, at: usize) -> Field {
    for operand in choices(expr) {
        let field = match operand {
            Expr::Column(column) => out.fields[at + column],
            _ => out.values.add(operand.as_literal().expect("it is plain").clone()),
        };
        if !out.values.get(field).is_null() {
            return field;
        }
    }
    Field::NULL
}

struct Project<'a> {
    input: Input<'a>,
    exprs: &'a [Expr],
    /// Those of the expressions that are not plain, and whether there are any such.
    operands: Operands,
    is_computed: bool,
    params: Row,
    /// For the last row, if that was large: a short row can make a very long one.
    lease: Option<Lease>,
}

impl Project<'_> {
    /// Pushes what the expressions, which are all plain, make of each row. It goes a column at a time.
    fn choose_all(&self, rows: Rows, out: &mut Batch) {
        let made = Rows { start: rows.end(), width: self.exprs.len(), ..rows };
        out.push_nulls(made.width * made.count);
        let (inputs, outputs) = out.fields[rows.start..].split_at_mut(rows.width * rows.count);
        for (at, expr) in self.exprs.iter().enumerate() {
            for (nth, operand) in choices(expr).iter().enumerate() {
                let (column, constant) = match operand {
                    Expr::Column(column) => (Some(*column), Field::NULL),
                    _ => (None, out.values.add(operand.as_literal().expect("it is plain").clone())),
                };
                for (row, output) in outputs.chunks_exact_mut(made.width).enumerate() {
                    if nth == 0 || out.values.get(output[at]).is_null() {
                        output[at] =
                            column.map_or(constant, |column| inputs[row * rows.width + column]);
                    }
                }
            }
        }
    }

    /// Pushes what the expressions make of row `nth`, and says whether that could be [computed](Run::compute).
    fn compute(
        &mut self,
        (rows, nth): (Rows, usize),
        out: &mut Batch,
        run: &mut Run,
    ) -> Result<bool> {
        // Values that are only passed on count against the size of a row too.
        let weight = out.fields[rows.at(nth)..rows.at(nth + 1)].iter().map(|field| field.weight());
        let whole = (out.is_heavy() && weight.sum::<usize>() > UNCHARGED_BYTES)
            .then(|| Operands::of(self.exprs, run));
        let is_computed = |expr: &&Expr| whole.is_some() || !is_plain(expr);
        let (meter, mut values) = (Meter::start(), std::mem::take(&mut run.computed));
        let operands = whole.as_ref().unwrap_or(&self.operands);
        let outcome = run.compute_on(operands, out.row(rows, nth), |run, row| {
            let context = run.context(&self.params);
            evaluate_into(self.exprs.iter().filter(is_computed), row, &context, &mut values)
        });
        if outcome?.is_none() {
            return Ok(false);
        }
        // Values that are only passed on have their own lease. A byte that is new has cost fuel.
        if let spent @ UNCHARGED_BYTES.. = meter.spent() as usize {
            fuel::release()?;
            self.lease = run.charge(spent.min(values.iter().map(Value::heap_size).sum()))?;
        }
        let mut computed = values.drain(..);
        for expr in self.exprs {
            let field = match is_computed(&expr) {
                true => out.values.add(computed.next().expect("one for each")),
                false => choose(expr, out, rows.at(nth)),
            };
            out.fields.push(field);
        }
        drop(computed);
        run.computed = values;
        Ok(true)
    }
}

impl Cursor for Project<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next> {
        self.lease = None;
        let mark = out.mark();
        let rows = row!(self.input.pull(run, out, self.operands.batch(most)));
        let (mut done, mut failure, limit) = (0, None, out.size() + run.pulled_bytes);
        if self.is_computed || out.is_heavy() {
            let may_go_on = |this: &Self, out: &Batch, run: &Run| {
                this.lease.is_none() && out.size() < limit && !run.is_spent()
            };
            while done < rows.count && (done == 0 || may_go_on(self, out, run)) {
                match self.compute((rows, done), out, run) {
                    Ok(true) => done += 1,
                    other => {
                        failure = other.err();
                        break;
                    }
                }
            }
        } else {
            done = rows.count;
            fuel::count(PASSED_ROW_FUEL * done as u64);
            self.choose_all(rows, out);
        }
        if let Some(error) = failure.take_if(|_| done == 0) {
            return Err(error);
        }
        self.input.take_back((out, rows.after(done)), failure);
        if done == 0 {
            out.truncate(mark);
            return Ok(Next::Pending);
        }
        out.remove(rows.start..rows.end());
        Ok(Next::Row(done))
    }

    fn held_bytes(&self) -> usize {
        self.input.held_bytes()
    }
}

/// Gives what `exprs` make of `row`, if that can be [computed](Run::compute).
pub(super) fn evaluate(
    (exprs, params): (&[Expr], &[Value]),
    row: &[Value],
    run: &mut Run,
    out: &mut Batch,
) -> Result<Next> {
    let mut values = std::mem::take(&mut run.computed);
    if run.compute(|| evaluate_into(exprs, row, &run.context(params), &mut values))?.is_none() {
        return Ok(Next::Pending);
    }
    values.drain(..).for_each(|value| out.push(value));
    run.computed = values;
    Ok(Next::Row(1))
}

struct Values<'a> {
    rows: std::slice::Iter<'a, Vec<Expr>>,
    params: Row,
}

impl Cursor for Values<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, _: usize) -> Result<Next> {
        let Some(exprs) = self.rows.as_slice().first() else { return Ok(Next::End) };
        let draws = run.is_volatile && exprs.iter().any(Expr::draws);
        if run.must_yield() || draws && !run.has_stock(exprs, 1, self.rows.len()) {
            return Ok(Next::Pending);
        }
        row!(evaluate((exprs, &self.params), &[], run, out));
        self.rows.next();
        Ok(Next::Row(1))
    }

    fn held_bytes(&self) -> usize {
        0
    }
}

/// A projection that draws from sequences. It gathers rows, so as to draw for many at once.
struct Drawing<'a> {
    input: Input<'a>,
    exprs: &'a [Expr],
    params: Row,
    batch_rows: usize,
    rows: VecDeque<Row>,
    /// Whether the rows are being given out, rather than gathered.
    is_stocked: bool,
    lease: Option<Lease>,
}

impl Cursor for Drawing<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, _: usize) -> Result<Next> {
        if self.rows.is_empty() {
            (self.is_stocked, self.lease) = (false, Some(run.lease()));
        }
        while !self.is_stocked && self.rows.len() < self.batch_rows {
            match self.input.next_row(run, PULLED_ROWS.min(self.batch_rows - self.rows.len()))? {
                Next::Row(row) => {
                    self.lease.as_mut().expect("set above").hold(std::slice::from_ref(&row))?;
                    self.rows.push_back(row);
                }
                Next::End => break,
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
        row!(evaluate((self.exprs, &self.params), &self.rows[0], run, out));
        self.rows.pop_front();
        Ok(Next::Row(1))
    }

    fn held_bytes(&self) -> usize {
        self.input.held_bytes()
    }
}
