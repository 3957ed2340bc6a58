//! Tests of rows, which unpack only the columns that they read.

use std::cmp::Ordering;

use smallvec::SmallVec;
use weir_expr::Expr;
use weir_types::{Error, Result, Row, Value, fuel};

use super::batch::{Batch, Datum, Rows, Tuple};
use super::{BoxCursor, Cursor, Input, Next, Run, row};
use crate::limits::PASSED_ROW_FUEL;

/// The columns that some expressions read.
#[derive(Default)]
pub(super) struct Operands {
    /// In ascending order.
    columns: SmallVec<[u32; 4]>,
    pub is_volatile: bool,
}

impl Operands {
    /// Also tells `run` if any of them is volatile.
    pub fn of<'e>(exprs: impl IntoIterator<Item = &'e Expr>, run: &mut Run) -> Operands {
        let mut operands = Operands::default();
        for expr in exprs {
            expr.visit(&mut |node| match node {
                Expr::Column(column) => operands.columns.push(*column as u32),
                Expr::Call(function, _) => operands.is_volatile |= function.is_volatile(),
                Expr::NextValue(_) => operands.is_volatile = true,
                _ => {}
            });
        }
        run.is_volatile |= operands.is_volatile;
        if operands.columns.len() > 1 { operands.with([]) } else { operands }
    }

    /// The same, and these `columns` too.
    pub fn with(mut self, columns: impl IntoIterator<Item = usize>) -> Operands {
        self.columns.extend(columns.into_iter().map(|column| column as u32));
        self.columns.sort_unstable();
        self.columns.dedup();
        self
    }

    /// Puts them in their places in `values`.
    #[inline]
    pub fn unpack(&self, row: Tuple, values: &mut Vec<Value>) {
        if let Some(&last) = self.columns.last().filter(|&&last| last as usize >= values.len()) {
            values.resize(last as usize + 1, Value::Null);
        }
        for &column in &self.columns {
            match row.get(column as usize) {
                Datum::Packed(value) => value.unpack_into(&mut values[column as usize]),
                Datum::Unpacked(value) => values[column as usize].clone_from(value),
            }
        }
    }

    /// Takes them out again, since they may be large.
    #[inline]
    pub fn clear(&self, values: &mut [Value]) {
        self.columns.iter().for_each(|&column| values[column as usize] = Value::Null);
    }

    /// How many rows to ask for, when `most` are wanted. A volatile expression may depend on what another has
    /// just done to the same row, as `currval` does.
    #[inline]
    pub fn batch(&self, most: usize) -> usize {
        if self.is_volatile { 1 } else { most }
    }
}

/// Some tests, each of which sees only the rows that have passed those before it.
pub(super) struct Tests<'a> {
    exprs: &'a [Expr],
    pub operands: Operands,
}

/// Whether `test` holds, if it is of NULLs or numbers in a way that cannot fail and needs nothing unpacked.
#[inline]
fn look(test: &Expr, row: Tuple, params: &[Value]) -> Option<bool> {
    fn operand<'v>(expr: &'v Expr, row: Tuple<'v>, params: &'v [Value]) -> Option<Datum<'v>> {
        match expr {
            Expr::Column(column) => Some(row.get(*column)),
            Expr::Param(number) => params.get(*number).map(Datum::Unpacked),
            _ => expr.as_literal().map(Datum::Unpacked),
        }
    }
    fuel::count(PASSED_ROW_FUEL / 2);
    match test {
        Expr::IsNull(expr) => Some(operand(expr, row, params)?.is_null()),
        Expr::Not(test) if let Expr::IsNull(expr) = &**test => {
            Some(!operand(expr, row, params)?.is_null())
        }
        Expr::Compare(_, a, b) | Expr::NotDistinct(a, b) => {
            let (a, b) = (operand(a, row, params)?, operand(b, row, params)?);
            let order = || Some(a.as_number()?.cmp(&b.as_number()?));
            match (test, a.is_null() || b.is_null()) {
                (Expr::Compare(..), true) => Some(false),
                (Expr::Compare(comparison, ..), false) => {
                    order().map(|order| comparison.holds(order))
                }
                (_, true) => Some(a.is_null() && b.is_null()),
                (_, false) => order().map(Ordering::is_eq),
            }
        }
        _ => None,
    }
}

/// How far a cursor has come through some rows.
#[derive(Default)]
pub(super) struct Progress {
    /// How many it has dealt with, and how many of those it has kept.
    pub done: usize,
    pub kept: usize,
    /// The error of the next one.
    pub failure: Option<Error>,
}

impl<'a> Tests<'a> {
    pub fn new(exprs: &'a [Expr], run: &mut Run) -> Self {
        Tests { exprs, operands: Operands::of(exprs, run) }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.exprs.is_empty()
    }

    /// Whether `row` passes, if that can be [computed](Run::compute).
    #[inline]
    pub fn pass(&self, row: Tuple, params: &[Value], run: &mut Run) -> Result<Option<bool>> {
        // The first test that takes more than a look sends the row to the general way, from the start.
        let mut looks = self.exprs.iter().map(|test| look(test, row, params));
        match looks.find(|verdict| *verdict != Some(true)) {
            None => return Ok(Some(true)),
            Some(Some(_)) => return Ok(Some(false)),
            Some(None) => {}
        }
        run.compute_on(&self.operands, row, |run, row| {
            let context = run.context(params);
            for test in self.exprs {
                if !test.holds(row, &context)? {
                    return Ok(false);
                }
            }
            Ok(true)
        })
    }

    /// Moves those of `rows` that pass to their start. The rows that it does not get to stay as they are.
    pub fn sift(&self, out: &mut Batch, rows: Rows, params: &[Value], run: &mut Run) -> Progress {
        if self.is_empty() {
            return Progress { done: rows.count, kept: rows.count, failure: None };
        }
        let mut at = Progress::default();
        while at.done < rows.count && (at.done == 0 || !run.is_spent()) {
            match self.pass(out.row(rows, at.done), params, run) {
                Ok(Some(true)) => {
                    out.move_row(rows, at.done, at.kept);
                    at.kept += 1;
                }
                Ok(Some(false)) => {}
                other => return Progress { failure: other.err(), ..at },
            }
            at.done += 1;
        }
        at
    }
}

pub(super) fn open<'a>(
    input: Input<'a>,
    tests: &'a [Expr],
    params: Row,
    run: &mut Run,
) -> BoxCursor<'a> {
    Box::new(Filter { input, tests: Tests::new(tests, run), params })
}

struct Filter<'a> {
    input: Input<'a>,
    tests: Tests<'a>,
    params: Row,
}

impl Cursor for Filter<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next> {
        loop {
            let mark = out.mark();
            let rows = row!(self.input.pull(run, out, self.tests.operands.batch(most)));
            let Progress { done, kept, failure } = self.tests.sift(out, rows, &self.params, run);
            self.input.take_back((out, rows.after(done)), failure);
            if kept > 0 {
                out.fields.truncate(rows.at(kept));
                return Ok(Next::Row(kept));
            }
            out.truncate(mark);
        }
    }

    fn held_bytes(&self) -> usize {
        self.input.held_bytes()
    }
}
