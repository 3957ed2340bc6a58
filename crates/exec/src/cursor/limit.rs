//! Keeps the first rows of each partition, and numbers them.

use weir_expr::{Context, Expr};
use weir_plan::Numbering;
use weir_types::{Error, Key, Result, Row, SqlState, Value, fuel};

use super::batch::{Batch, Rows};
use super::order::{Abbreviation, abbreviate, check_order, sort_key};
use super::{Cursor, Input, Next, Run, row};
use crate::limits::{PASSED_ROW_FUEL, PULLED_ROWS};
use crate::step::Limit;

impl Limit {
    pub(crate) fn offset(&self, context: &Context) -> Result<usize> {
        let code = SqlState::INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE;
        Ok(count(&self.offset, ("OFFSET", code), context)?.unwrap_or(0))
    }

    /// How many rows of a partition are skipped or kept, apart from ties, if not all.
    pub(crate) fn end(&self, context: &Context) -> Result<Option<usize>> {
        let (offset, code) = (self.offset(context)?, SqlState::INVALID_ROW_COUNT_IN_LIMIT_CLAUSE);
        let count = count(&self.count, ("LIMIT", code), context)?;
        Ok(count.map(|count| if count == 0 { 0 } else { count.saturating_add(offset) }))
    }
}

fn count(
    expr: &Option<Expr>,
    (clause, code): (&str, SqlState),
    context: &Context,
) -> Result<Option<usize>> {
    let Some(expr) = expr else { return Ok(None) };
    let count = expr.eval(&[], context)?.as_int().map(usize::try_from).transpose();
    count.map_err(|_| Error::new(code, format!("{clause} must not be negative")))
}

pub(super) struct Limiter<'a> {
    input: Input<'a>,
    limit: &'a Limit,
    params: Row,
    /// The offset and the end, once they have been computed.
    edges: Option<(usize, usize)>,
    /// The row number, rank and dense rank of the last row that was skipped or kept.
    numbers: [usize; 3],
    /// That row's partition and its place in the order, if partitions or ties matter.
    previous: Option<(Key, Key)>,
    /// Whether a row has come that is past the end of the only partition.
    is_past_end: bool,
    /// The place in the order of the last row of that partition.
    last: Abbreviation,
}

impl<'a> Limiter<'a> {
    pub fn new(input: Input<'a>, limit: &'a Limit, params: Row) -> Self {
        let (edges, numbers, previous, is_past_end, last) = Default::default();
        Limiter { input, limit, params, edges, numbers, previous, is_past_end, last }
    }

    /// Checks that `rows` of the only partition come in order.
    fn check(&mut self, out: &Batch, rows: Rows) -> Result<()> {
        (0..rows.count).try_for_each(|nth| {
            let next = abbreviate(&self.limit.order, out.row(rows, nth).columns());
            check_order(&std::mem::replace(&mut self.last, next), &next)
        })
    }

    /// How much of the limit its partition has used.
    fn taken(&self) -> usize {
        self.numbers[if self.limit.numbering == Some(Numbering::DenseRank) { 2 } else { 0 }]
    }

    /// Keeps those of `rows` that are past the `offset`, when only their count matters.
    fn count(&mut self, out: &mut Batch, rows: Rows, offset: usize) -> usize {
        let first = self.numbers[0];
        self.numbers[0] += rows.count;
        let skipped = offset.saturating_sub(first).min(rows.count);
        if self.limit.numbering.is_none() {
            out.remove(rows.start..rows.at(skipped));
        } else {
            for nth in skipped..rows.count {
                out.repeat(rows.at(nth), rows.width);
                out.push(Value::Int((first + nth + 1) as i64));
            }
            out.remove(rows.start..rows.end());
        }
        rows.count - skipped
    }

    /// Keeps those of `rows` that are within the edges of their partitions.
    fn rank(&mut self, out: &mut Batch, rows: Rows, (offset, end): (usize, usize)) -> usize {
        let (Limit { partition, order, with_ties, numbering, .. }, mut kept) = (self.limit, 0);
        let ranks = matches!(numbering, Some(Numbering::Rank | Numbering::DenseRank));
        let order = if ranks || *with_ties { &order[..] } else { &[] };
        for nth in 0..rows.count {
            let row = out.row(rows, nth);
            let keys =
                (row.key(partition.iter().copied()), sort_key(order, row.columns(), usize::MAX));
            fuel::count(PASSED_ROW_FUEL + keys.0.heap_size() as u64);
            if self.previous.take_if(|previous| previous.0 != keys.0).is_some() {
                self.numbers = [0; 3];
            }
            let is_tied = self.previous.as_ref().is_some_and(|previous| previous.1 == keys.1);
            if self.taken() >= end && !(*with_ties && is_tied) {
                self.is_past_end = partition.is_empty();
                continue;
            }
            let [number, rank, dense_rank] = &mut self.numbers;
            *number += 1;
            if !is_tied {
                (*rank, *dense_rank) = (*number, *dense_rank + 1);
            }
            self.previous = Some(keys);
            if *number > offset {
                out.repeat(rows.at(nth), rows.width);
                match numbering {
                    Some(Numbering::RowNumber) => out.push(Value::Int(*number as i64)),
                    Some(Numbering::Rank) => out.push(Value::Int(*rank as i64)),
                    Some(Numbering::DenseRank) => out.push(Value::Int(*dense_rank as i64)),
                    None => {}
                }
                kept += 1;
            }
        }
        out.remove(rows.start..rows.end());
        kept
    }
}

impl Cursor for Limiter<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Batch, most: usize) -> Result<Next> {
        let Limit { partition, order, with_ties, numbering, .. } = self.limit;
        if self.edges.is_none() {
            let context = run.context(&self.params);
            self.edges = run.compute(|| {
                Ok((self.limit.offset(&context)?, self.limit.end(&context)?.unwrap_or(usize::MAX)))
            })?;
        }
        let Some((offset, end)) = self.edges else { return Ok(Next::Pending) };
        let stops_at_end = partition.is_empty() && !with_ties;
        loop {
            // This is what spares the input from being read any further.
            if end == 0 || self.is_past_end || stops_at_end && self.numbers[0] >= end {
                return Ok(Next::End);
            }
            let wanted = match partition.is_empty() {
                true => {
                    let skipped = offset.saturating_sub(self.numbers[0]);
                    let left = end.saturating_sub(self.taken()).max(1);
                    most.saturating_add(skipped).min(left).min(PULLED_ROWS)
                }
                false => most,
            };
            let mark = out.mark();
            let rows = row!(self.input.pull(run, out, wanted));
            if partition.is_empty() && !order.is_empty() {
                self.check(out, rows)?;
            }
            let kept = match numbering {
                None | Some(Numbering::RowNumber) if stops_at_end => self.count(out, rows, offset),
                _ => self.rank(out, rows, (offset, end)),
            };
            if kept > 0 {
                return Ok(Next::Row(kept));
            }
            out.truncate(mark);
        }
    }

    fn held_bytes(&self) -> usize {
        let keys = self.previous.iter().map(|keys| keys.0.heap_size() + keys.1.heap_size());
        self.input.held_bytes() + keys.sum::<usize>()
    }
}
