//! Grouping, of rows or of the partial groups that the store has made. Groups come out in the order
//! in which they were first seen.

use futures::TryStreamExt;
use weir_expr::{Accumulator, Aggregate};
use weir_plan::{Group, Reduce};
use weir_types::{HashMap, Key, Lease, Result, Row, fuel};

use super::{Batches, Probe, batches, scan};
use crate::scope::Scope;
use crate::step::Step;

struct Groups {
    groups: Vec<Group>,
    by_key: HashMap<Key, usize>,
    lease: Lease,
}

impl Groups {
    fn add(&mut self, key: Key, group: Group) -> Result<usize> {
        let state = size_of_val(&*group.accumulators) + heap_size(&group);
        let entry = 2 * size_of::<(Group, Key, usize)>() + key.heap_size();
        self.lease.grow(entry + group.columns.heap_size() + state)?;
        self.by_key.insert(key, self.groups.len());
        self.groups.push(group);
        Ok(self.groups.len() - 1)
    }

    fn merge(&mut self, group: Group) -> Result<()> {
        let key = group.key();
        match self.by_key.get(&key) {
            Some(&at) => self.groups[at].merge(group),
            None => drop(self.add(key, group)?),
        }
        Ok(())
    }

    fn update(
        &mut self,
        by: &[usize],
        calls: &[Aggregate],
        row: &Row,
        scope: &Scope,
    ) -> Result<()> {
        let key = row.key(by);
        let at = match self.by_key.get(&key) {
            Some(&at) => at,
            None => self.add(key, empty(by.iter().map(|&c| row[c].clone()).collect(), calls))?,
        };
        let group = &mut self.groups[at];
        let before = heap_size(group);
        for (accumulator, call) in group.accumulators.iter_mut().zip(calls) {
            accumulator.update(call, row, 1, &scope.context())?;
        }
        self.lease.grow(heap_size(group).saturating_sub(before))
    }
}

fn empty(columns: Row, aggregates: &[Aggregate]) -> Group {
    let accumulators = aggregates.iter().map(Aggregate::insert_only_accumulator).collect();
    Group { accumulators, ..Group::new(columns, &[]) }
}

fn heap_size(group: &Group) -> usize {
    group.accumulators.iter().map(Accumulator::heap_size).sum()
}

pub(super) async fn run<'a>(
    input: &'a Step,
    by: &'a [usize],
    aggregates: &'a [Aggregate],
    scope: &'a Scope,
    probe: Probe,
) -> Result<Batches<'a>> {
    let lease = scope.shared.budget.lease();
    let mut all = Groups { groups: Vec::new(), by_key: HashMap::default(), lease };
    match input {
        Step::Scan(scan)
            if scan
                .selection
                .as_ref()
                .is_some_and(|s| matches!(s.reduce, Reduce::Aggregate { .. })) =>
        {
            let mut answers = scan::found(scan, scope, &probe);
            while let Some(found) = answers.try_next().await? {
                found.groups.into_iter().try_for_each(|group| all.merge(group))?;
            }
        }
        _ => {
            let mut input = super::run(input, scope, probe);
            while let Some(rows) = input.try_next().await? {
                scope
                    .shared
                    .for_each(rows, |row| fuel::for_row(|| all.update(by, aggregates, &row, scope)))
                    .await?;
            }
        }
    }
    let Groups { mut groups, lease, .. } = all;
    if by.is_empty() && groups.is_empty() {
        groups.push(empty(Row::default(), aggregates));
    }
    Ok(batches(lease.guard(groups.into_iter().map(|group| group.finish(aggregates))), scope))
}
