//! Sorting, and keeping the first rows of each partition.
//!
//! A sort under a limit holds about twice that many rows of each partition, however many pass through
//! it. One with a large limit or none sorts short runs as they fill and merges them as they are read, so
//! that it never works for long at a time.

use std::collections::BTreeMap;

use itertools::Itertools;
use weir_expr::{Context, Expr, compare_rows};
use weir_plan::{Numbering, total_order};
use weir_types::{Error, Key, Lease, Result, Row, SqlState, Value, fuel};

use super::{BoxCursor, Cursor, Next, Run, give, open, pull};
use crate::limits::{ROW_FUEL, SAMPLED_RUN_ROWS, SORTED_RUN_ROWS};
use crate::step::{Limit, Sort};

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

pub(super) struct Sorter<'a> {
    sort: &'a Sort,
    params: Row,
    /// Absent once it has ended.
    input: Option<BoxCursor<'a>>,
    /// The limit's end, once that has been computed.
    end: Option<Option<usize>>,
    partitions: BTreeMap<Key, Partition>,
    /// The first row being gathered, if the input is presorted.
    first: Option<Row>,
    /// Rows that are in their final order, and a row that came after them.
    sorted: Option<Box<dyn Iterator<Item = Row> + Send + 'a>>,
    held_back: Option<Row>,
    lease: Option<Lease>,
}

#[derive(Default)]
struct Partition {
    rows: Vec<Row>,
    /// How many rows were left the last time that the hopeless ones were dropped.
    kept: usize,
    sorted_runs: Vec<Vec<Row>>,
}

impl<'a> Sorter<'a> {
    pub fn new(sort: &'a Sort, params: &Row) -> Self {
        let (end, partitions, first, sorted, held_back, lease) = Default::default();
        let (input, params) = (Some(open(&sort.input, params)), params.clone());
        Sorter { sort, params, input, end, partitions, first, sorted, held_back, lease }
    }

    fn add(&mut self, row: Row, run: &Run) -> Result<()> {
        let limit = &self.sort.limit;
        if self.end.is_none() {
            // A limit on dense ranks says nothing of how many rows are kept.
            let counts_rows = limit.numbering != Some(Numbering::DenseRank);
            self.end = Some(limit.end(&run.context(&self.params))?.filter(|_| counts_rows));
        }
        let lease = self.lease.get_or_insert_with(|| run.lease());
        let partition = self.partitions.entry(row.key(&limit.partition)).or_default();
        if partition.rows.capacity() == 0 {
            lease.grow(size_of::<(Key, Partition, [Row; 4])>())?;
        }
        lease.hold(std::slice::from_ref(&row))?;
        partition.rows.push(row);
        match self.end.flatten().filter(|&end| end < SORTED_RUN_ROWS / 2) {
            Some(end) if partition.rows.len() / 2 > end.max(partition.kept) => {
                lease.release(&partition.prune(limit, end));
            }
            None if partition.rows.len() == SORTED_RUN_ROWS => {
                partition.end_run(limit);
                if let Some(end) = self.end.flatten() {
                    partition.prune_runs(limit, end, lease);
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Starts to give out the rows that have been gathered.
    fn finish(&mut self) {
        let limit = &self.sort.limit;
        let merged = move |mut partition: Partition| {
            partition.end_run(limit);
            let runs = partition.sorted_runs.into_iter();
            runs.kmerge_by(move |a: &Row, b: &Row| total_order(&limit.order, a, b).is_lt())
        };
        self.sorted =
            Some(Box::new(std::mem::take(&mut self.partitions).into_values().flat_map(merged)));
    }
}

impl Partition {
    /// Keeps only the first `end` rows and their ties, if those count. Gives the others.
    fn prune(&mut self, limit: &Limit, end: usize) -> Vec<Row> {
        self.rows.select_nth_unstable_by(end, |a, b| total_order(&limit.order, a, b));
        let mut rest = self.rows.split_off(end);
        if limit.with_ties
            && let Some(last) =
                self.rows.iter().max_by(|a, b| total_order(&limit.order, a, b)).cloned()
        {
            self.rows
                .extend(rest.extract_if(.., |row| compare_rows(&limit.order, &last, row).is_eq()));
        }
        self.kept = self.rows.len();
        rest
    }

    /// Once the runs have twice the `end` rows that are wanted, drops most of those that cannot be among them.
    fn prune_runs(&mut self, limit: &Limit, end: usize, lease: &mut Lease) {
        let count = |runs: &[Vec<Row>]| runs.iter().map(Vec::len).sum::<usize>();
        if count(&self.sorted_runs) / 2 <= end.max(self.kept) {
            return;
        }
        // Each sample is the last of so many rows, so at least `end` rows come no later than the bound.
        let pieces = self.sorted_runs.iter().flat_map(|run| run.chunks_exact(SAMPLED_RUN_ROWS));
        let mut samples = pieces.filter_map(<[Row]>::last).collect_vec();
        let nth = end / SAMPLED_RUN_ROWS;
        if nth >= samples.len() {
            return;
        }
        fuel::count(samples.len() as u64 * ROW_FUEL);
        samples.select_nth_unstable_by(nth, |a, b| total_order(&limit.order, a, b));
        let bound = samples[nth].clone();
        let may_be_kept = |row: &Row| match limit.with_ties {
            true => compare_rows(&limit.order, row, &bound).is_le(),
            false => total_order(&limit.order, row, &bound).is_le(),
        };
        for run in &mut self.sorted_runs {
            lease.release(&run.split_off(run.partition_point(may_be_kept)));
            run.shrink_to_fit();
        }
        self.sorted_runs.retain(|run| !run.is_empty());
        self.kept = count(&self.sorted_runs);
    }

    fn end_run(&mut self, limit: &Limit) {
        fuel::count(self.rows.len() as u64 * ROW_FUEL);
        self.rows.sort_unstable_by(|a, b| total_order(&limit.order, a, b));
        self.sorted_runs.push(std::mem::take(&mut self.rows));
    }
}

impl Cursor for Sorter<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<Next> {
        let presorted = &self.sort.limit.order[..self.sort.presorted];
        while !run.must_yield() {
            if let Some(row) = self.sorted.as_mut().and_then(Iterator::next) {
                return Ok(give(&row, out));
            }
            if self.sorted.take().is_some() {
                self.lease = None;
            }
            let next = match (self.held_back.take(), &mut self.input) {
                (Some(row), _) => Next::Row(row),
                (None, Some(input)) => input.next_row(run, out)?,
                (None, None) => return Ok(Next::End),
            };
            match next {
                Next::Pending => break,
                Next::End => {
                    self.input = None;
                    self.finish();
                }
                Next::Row(row) => match self.first.get_or_insert_with(|| row.clone()) {
                    first if compare_rows(presorted, first, &row).is_eq() => self.add(row, run)?,
                    _ => {
                        (self.first, self.held_back) = (None, Some(row));
                        self.finish();
                    }
                },
            }
        }
        Ok(Next::Pending)
    }
}

pub(super) struct Limiter<'a> {
    input: BoxCursor<'a>,
    limit: &'a Limit,
    params: Row,
    /// The offset and the end, once they have been computed.
    edges: Option<(usize, Option<usize>)>,
    /// The row number, rank and dense rank of the last row that was skipped or kept.
    numbers: [usize; 3],
    /// That row, if partitions or ties matter.
    previous: Option<Vec<Value>>,
}

impl<'a> Limiter<'a> {
    pub fn new(input: BoxCursor<'a>, limit: &'a Limit, params: Row) -> Self {
        Limiter { input, limit, params, edges: None, previous: None, numbers: [0; 3] }
    }
}

impl Cursor for Limiter<'_> {
    fn next(&mut self, run: &mut Run, out: &mut Vec<Value>) -> Result<Next> {
        let Limit { partition, order, with_ties, numbering, .. } = self.limit;
        if self.edges.is_none() {
            let context = run.context(&self.params);
            self.edges =
                run.compute(|| Ok((self.limit.offset(&context)?, self.limit.end(&context)?)))?;
        }
        let Some((offset, end)) = self.edges else { return Ok(Next::Pending) };
        let is_full = |seen: usize| end.is_some_and(|end| seen >= end);
        loop {
            // This is what spares the input from being read any further.
            if end == Some(0) || is_full(self.numbers[0]) && partition.is_empty() && !with_ties {
                return Ok(Next::End);
            }
            let start = pull!(self.input, run, out);
            let row = &out[start..];
            let is_apart = |previous: &Vec<Value>| {
                partition.iter().any(|&c| previous[c].sql_cmp(&row[c]).is_ne())
            };
            if self.previous.as_ref().is_some_and(is_apart) {
                (self.previous, self.numbers) = (None, [0; 3]);
            }
            let is_tied =
                self.previous.as_ref().is_some_and(|p| compare_rows(order, p, row).is_eq());
            let [number, rank, dense_rank] = &mut self.numbers;
            let taken =
                if *numbering == Some(Numbering::DenseRank) { *dense_rank } else { *number };
            if is_full(taken) && !(*with_ties && is_tied) {
                out.truncate(start);
                if partition.is_empty() {
                    return Ok(Next::End);
                }
                continue;
            }
            *number += 1;
            if !is_tied {
                (*rank, *dense_rank) = (*number, *dense_rank + 1);
            }
            let ranks = matches!(numbering, Some(Numbering::Rank | Numbering::DenseRank));
            if ranks || *with_ties || !partition.is_empty() {
                row.clone_into(self.previous.get_or_insert_default());
            }
            if *number <= offset {
                out.truncate(start);
                continue;
            }
            out.extend(numbering.map(|numbering| match numbering {
                Numbering::RowNumber => Value::Int(*number as i64),
                Numbering::Rank => Value::Int(*rank as i64),
                Numbering::DenseRank => Value::Int(*dense_rank as i64),
            }));
            return Ok(Next::Row(()));
        }
    }
}
