//! Sorting, and the first rows of each partition. Ties break as they do in the dataflow.
//!
//! A partition with a limit holds about twice that many rows, however many pass through it.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use itertools::Itertools;
use weir_expr::{SortKey, compare_rows};
use weir_plan::{Cut, Numbering, total_order};
use weir_types::{Key, Lease, Result, Row, Value};

use super::{Batches, batches, breathe, collect, deferred};
use crate::scope::Scope;

/// The most rows that are sorted without letting other tasks run.
const RUN_ROWS: usize = 4096;

pub(crate) fn sorted<'a>(
    input: Batches<'a>,
    order: &'a [SortKey],
    scope: &'a Scope,
) -> Batches<'a> {
    deferred(async move {
        let mut lease = scope.shared.budget.lease();
        let rows = collect(input, &mut lease).await?;
        Ok(batches(lease.guard(sort(rows, order).await.map(Ok)), scope))
    })
}

/// Sorts short runs now, and merges them as they are read.
async fn sort(mut rows: Vec<Row>, order: &[SortKey]) -> impl Iterator<Item = Row> + Send {
    let mut runs = Vec::new();
    while !rows.is_empty() {
        let mut run = rows.split_off(rows.len().saturating_sub(RUN_ROWS));
        run.sort_unstable_by(|a, b| total_order(order, a, b));
        breathe(run.len()).await;
        runs.push(run);
    }
    runs.into_iter().kmerge_by(move |a: &Row, b: &Row| total_order(order, a, b).is_lt())
}

#[derive(Default)]
struct Partition {
    rows: Vec<Row>,
    /// How many rows were left the last time that the hopeless ones were dropped.
    kept: usize,
}

impl Partition {
    fn prune(&mut self, cut: &Cut, lease: &mut Lease) {
        let Some(end) = end(cut).filter(|&end| self.rows.len() / 2 > end.max(self.kept)) else {
            return;
        };
        self.rows.select_nth_unstable_by(end, |a, b| total_order(&cut.order, a, b));
        let mut rest = self.rows.split_off(end);
        if cut.with_ties {
            let last = self.rows.iter().max_by(|a, b| total_order(&cut.order, a, b)).cloned();
            self.rows.extend(rest.extract_if(.., |row| ties(cut, last.as_ref(), row)));
        }
        lease.release(&rest);
        self.kept = self.rows.len();
    }
}

pub(super) async fn run<'a>(
    mut input: Batches<'a>,
    by: &'a [usize],
    cut: &'a Cut,
    scope: &'a Scope,
) -> Result<Batches<'a>> {
    let mut lease = scope.shared.budget.lease();
    let mut partitions: BTreeMap<Key, Partition> = BTreeMap::new();
    while let Some(rows) = input.try_next().await? {
        lease.hold(&rows)?;
        for row in rows {
            let partition = partitions.entry(row.key(by)).or_default();
            if partition.rows.is_empty() && partition.kept == 0 {
                lease.grow(size_of::<(Key, Partition, [Row; 4])>())?;
            }
            partition.rows.push(row);
            partition.prune(cut, &mut lease);
        }
    }
    let mut sorted = Vec::new();
    for partition in partitions.into_values() {
        sorted.push(sort(partition.rows, &cut.order).await);
        tokio::task::consume_budget().await;
    }
    Ok(batches(lease.guard(sorted.into_iter().flat_map(|rows| apply(cut, rows)).map(Ok)), scope))
}

/// What `cut` keeps of one partition's sorted rows.
fn apply(cut: &Cut, rows: impl Iterator<Item = Row>) -> impl Iterator<Item = Row> {
    let (mut previous, mut rank, mut dense_rank) = (None, 0, 0);
    let kept = rows.enumerate().map_while(move |(at, row)| {
        let tied = ties(cut, previous.as_ref(), &row);
        let nothing = cut.limit == Some(0);
        if nothing || end(cut).is_some_and(|end| at >= end) && !(cut.with_ties && tied) {
            return None;
        }
        if !tied {
            (rank, dense_rank) = (at + 1, dense_rank + 1);
        }
        previous = Some(row.clone());
        let number = match cut.numbering {
            None => return Some(row),
            Some(Numbering::RowNumber) => at + 1,
            Some(Numbering::Rank) => rank,
            Some(Numbering::DenseRank) => dense_rank,
        };
        Some(row.iter().cloned().chain([Value::Int(number as i64)]).collect())
    });
    kept.skip(cut.offset)
}

fn end(cut: &Cut) -> Option<usize> {
    cut.limit.map(|limit| limit.saturating_add(cut.offset))
}

fn ties(cut: &Cut, other: Option<&Row>, row: &Row) -> bool {
    other.is_some_and(|other| compare_rows(&cut.order, other, row).is_eq())
}
