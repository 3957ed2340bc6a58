//! The operators of a merge whose state is in bags, so that it can be larger than memory.
//!
//! Each turns a delta of its input into a delta of its output, as in a graph. A change costs a read of
//! its own group, or of the first rows of that, however many groups and rows there are.

use std::collections::BTreeMap;

use weir_dataflow::Delta;
use weir_expr::Aggregate;
use weir_plan::{Cut, Group, Operator, filter_project};
use weir_store::{Bag, Counted, EngineError, Scratch};
use weir_types::{Key, Result, Row};

use super::exchange::Pages;
use super::report::read_line;
use super::stored::{item, row_of};

/// A change may read this many of a group's first rows twice.
const MOST_FIRST_ROWS: usize = 1000;

/// The bags of a merge's operators, in the order in which those finish.
pub struct Pipeline(Vec<Bag>);

impl Pipeline {
    /// Whether it can run all of `merge`.
    pub fn can_run(merge: &Operator) -> bool {
        merge.operators().all(|operator| match operator {
            Operator::Exchange(_) | Operator::Map { .. } | Operator::Union(_) => true,
            // An aggregate that cannot be split holds all its values, and is too large to rewrite.
            Operator::Aggregate { group, aggregates, .. } => {
                !group.is_empty() && aggregates.iter().all(|aggregate| aggregate.split().is_some())
            }
            Operator::TopK { cut, .. } => {
                let end = cut.limit.map(|limit| limit.saturating_add(cut.offset));
                !cut.with_ties
                    && cut.numbering.is_none()
                    && end.is_some_and(|end| end <= MOST_FIRST_ROWS)
            }
            _ => false,
        })
    }

    /// How many bags `merge` needs.
    pub fn bags(merge: &Operator) -> usize {
        let has_state = |operator: &&Operator| {
            matches!(operator, Operator::Aggregate { .. } | Operator::TopK { .. })
        };
        merge.operators().filter(has_state).count()
    }

    pub fn new(merge: &Operator, scratch: &Scratch) -> Pipeline {
        Pipeline((0..Pipeline::bags(merge)).map(|_| scratch.bag()).collect())
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(Bag::bytes).sum()
    }

    /// What `lines` change in the rows of `merge`. It is of no more use after an error.
    pub fn run(&mut self, merge: &Operator, lines: &[Counted]) -> Result<Delta, EngineError> {
        let mut paid = BTreeMap::<usize, Delta>::new();
        for (line, diff) in lines {
            let (partition, outcome) = read_line(line);
            paid.entry(partition).or_default().push(outcome, *diff);
        }
        run(merge, &paid, &mut self.0.iter_mut())
    }
}

fn run(
    operator: &Operator,
    paid: &BTreeMap<usize, Delta>,
    bags: &mut std::slice::IterMut<Bag>,
) -> Result<Delta, EngineError> {
    let mut out = Delta::default();
    for input in operator.inputs() {
        out.add(run(input, paid, bags)?);
    }
    // Errors pass through every operator.
    let rows = std::mem::take(&mut out.rows);
    match operator {
        Operator::Exchange(partition) => out = paid.get(partition).cloned().unwrap_or_default(),
        Operator::Map { filter, project, .. } => {
            for (row, diff) in rows {
                let outcome = filter_project(filter.as_ref(), Some(project), &row).transpose();
                outcome.into_iter().for_each(|outcome| out.push(outcome, diff));
            }
        }
        Operator::Aggregate { group, aggregates, .. } => {
            let bag = bags.next().expect("an aggregate has a bag");
            for (key, changes) in split(rows, group) {
                update_group(bag, &key, group, aggregates, changes, &mut out)?;
            }
        }
        Operator::TopK { partition, cut, .. } => {
            let bag = bags.next().expect("a top-k has a bag");
            for (key, changes) in split(rows, partition) {
                first_rows(bag, &key, cut, -1, &mut out)?;
                let item = |row| item(row, partition, &cut.order);
                changes.iter().for_each(|(row, diff)| bag.add(item(row), *diff));
                first_rows(bag, &key, cut, 1, &mut out)?;
            }
            out.consolidate();
        }
        _ => out.rows = rows,
    }
    Ok(out)
}

fn split(rows: Vec<(Row, i64)>, columns: &[usize]) -> BTreeMap<Key, Vec<(Row, i64)>> {
    let mut groups = BTreeMap::<Key, Vec<_>>::new();
    rows.into_iter()
        .for_each(|change| groups.entry(change.0.key(columns)).or_default().push(change));
    groups
}

/// A group is one item of `bag`: its key, and then its accumulators.
fn update_group(
    bag: &mut Bag,
    key: &Key,
    by: &[usize],
    aggregates: &[Aggregate],
    changes: Vec<(Row, i64)>,
    out: &mut Delta,
) -> Result<(), EngineError> {
    let key = key.as_bytes();
    let mut group = match bag.page(key, &[], 0)?.pop() {
        Some((item, _)) => {
            let old: Group = postcard::from_bytes(&item[key.len()..]).expect("it was encoded here");
            bag.add(item, -1);
            out.push(old.finish(aggregates), -1);
            old
        }
        None => Group::new(by.iter().map(|&c| changes[0].0[c].clone()).collect(), aggregates),
    };
    for (row, diff) in changes {
        if let Err(error) = group.update(by, aggregates, &row, diff) {
            out.errors.push((error, diff));
        }
    }
    assert!(group.rows >= 0, "a row was retracted from a group that never had it");
    if group.rows > 0 {
        out.push(group.finish(aggregates), 1);
        let item = postcard::to_extend(&group, key.to_vec()).expect("anything can be encoded");
        bag.add(item.into(), 1);
    }
    Ok(())
}

/// Adds to `out`, `sign` times, the rows of `key` that make the cut.
fn first_rows(
    bag: &Bag,
    key: &Key,
    cut: &Cut,
    sign: i64,
    out: &mut Delta,
) -> Result<(), EngineError> {
    let (start, end) =
        (cut.offset as i64, (cut.offset + cut.limit.expect("it has a limit")) as i64);
    let (mut pages, mut seen) = (Pages::of(key.as_bytes()), 0);
    while seen < end
        && let Some(page) = pages.next(bag)?
    {
        for (item, count) in page {
            let copies = (seen + count).min(end) - seen.max(start);
            out.rows.extend((copies > 0).then(|| (row_of(&item), sign * copies)));
            seen += count;
        }
    }
    Ok(())
}
