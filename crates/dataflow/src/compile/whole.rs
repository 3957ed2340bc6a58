//! Cuts a whole view into partitions, which run beside the shards, and a merge.
//!
//! As much as can be is done in the partitions, and what they send is reduced first. Any plan can be
//! cut: at worst each table is a partition of its own, and everything else is done in the merge.

use std::sync::Arc;

use weir_expr::Aggregate;
use weir_plan::{Cut, Join, KeyPart, Leaf, LeafKey, Operator, Plan, Reduce};

use super::build;
use super::rewrite::{Stages, extremes_as_first_rows};
use super::trace::{By, Tracer};

/// The partitions, and an operator over their exchanges that gives all rows for the empty key.
pub(super) fn cut(plan: &Plan, tracer: &mut Tracer) -> (Vec<Arc<Operator>>, Arc<Operator>) {
    let mut cutter = Cutter { tracer, partitions: Vec::new() };
    let all = cutter.all(plan);
    (cutter.partitions, all)
}

/// All rows of `plan` for the empty key, with its partitions in the same graph as their merge.
///
/// Every graph that serves the view will hold a copy, and scan for it again after evicting it. So
/// this is `None` unless the store can boil each shard down to a few rows, or else `all_are_used`:
/// every key is joined to every row, so that one key costs as much as the part does.
pub(super) fn gather(
    plan: &Plan,
    all_are_used: bool,
    tracer: &mut Tracer,
) -> Option<Arc<Operator>> {
    fn connect(operator: &mut Arc<Operator>, partitions: &[Arc<Operator>]) {
        match Arc::make_mut(operator) {
            Operator::Exchange(index) => {
                *operator = Arc::new(Operator::Gather(partitions[*index].clone()))
            }
            other => other.inputs_mut().into_iter().for_each(|input| connect(input, partitions)),
        }
    }
    let is_small = |operator: &Operator| match operator {
        Operator::Leaf(Leaf { by: LeafKey::Columns(_), .. }) => false,
        Operator::Leaf(leaf) => match &leaf.selection.reduce {
            Reduce::First { .. } => true,
            Reduce::Aggregate { group, .. } => group.is_empty() || all_are_used,
            Reduce::Rows => all_are_used,
        },
        _ => true,
    };
    let (partitions, mut all) = cut(plan, tracer);
    partitions.iter().all(|partition| partition.operators().all(is_small)).then(|| {
        connect(&mut all, &partitions);
        all
    })
}

struct Cutter<'a, 'b> {
    tracer: &'a mut Tracer<'b>,
    partitions: Vec<Arc<Operator>>,
}

impl Cutter<'_, '_> {
    fn all(&mut self, plan: &Plan) -> Arc<Operator> {
        if let Some(partition) = self.partitioned(plan, false) {
            return self.exchange(partition);
        }
        match plan {
            Plan::Table { .. } | Plan::View { .. } => unreachable!("a table has a primary key"),
            Plan::Constant { rows, .. } => build::constant(rows),
            Plan::Filter { input, .. }
            | Plan::Project { input, .. }
            | Plan::FlatMap { input, .. } => build::row_by_row(plan, self.all(input)),
            Plan::Union(inputs) => {
                Arc::new(Operator::Union(inputs.iter().map(|input| self.all(input)).collect()))
            }
            Plan::Aggregate { input, group, aggregates } => self
                .aggregate_in_stages(input, group, aggregates)
                .or_else(|| self.exchange_by_new_index(plan))
                .unwrap_or_else(|| build::aggregate(self.all(input), group, aggregates)),
            Plan::TopK { input, top } => {
                let (cut, catalog) = (build::cut(top), self.tracer.catalog);
                let limit = cut.limit.map(|limit| limit.saturating_add(cut.offset));
                let first = Cut { offset: 0, limit, numbering: None, ..cut.clone() };
                let candidates = match self.partitioned(input, true) {
                    Some(rows) => {
                        self.exchange(build::top_k(rows, top.partition.clone(), first, catalog))
                    }
                    None => self.all(input),
                };
                build::top_k(candidates, top.partition.clone(), cut, catalog)
            }
            Plan::Join { kind, left, right, on, residual } => {
                self.exchange_by_new_index(plan).unwrap_or_else(|| {
                    let matches = on.iter().map(|key| key.right).enumerate().collect();
                    Arc::new(Operator::Join(Join {
                        kind: *kind,
                        left: self.all(left),
                        right: build::narrow(self.all(right), on.len(), Vec::new(), matches),
                        partner: on.iter().map(|key| KeyPart::Column(key.left)).collect(),
                        not_null: on
                            .iter()
                            .filter(|key| !key.null_safe)
                            .map(|key| key.left)
                            .collect(),
                        residual: residual.clone(),
                        left_width: left.width(),
                        right_width: right.width(),
                    }))
                })
            }
        }
    }

    fn aggregate_in_stages(
        &mut self,
        input: &Plan,
        group: &[usize],
        aggregates: &[Aggregate],
    ) -> Option<Arc<Operator>> {
        if group.is_empty()
            && let Some(plan) = extremes_as_first_rows(input, group, aggregates)
        {
            return Some(self.all(&plan));
        }
        let stages = Stages::of(aggregates)?;
        let partial = build::aggregate(self.partitioned(input, true)?, group, &stages.partial);
        let (merge, finish) = stages.second(group.len());
        let merged =
            build::aggregate(self.exchange(partial), &Vec::from_iter(0..group.len()), &merge);
        Some(build::project(merged, group.len() + merge.len(), finish))
    }

    fn exchange_by_new_index(&mut self, plan: &Plan) -> Option<Arc<Operator>> {
        let partition = self.partitioned(plan, true)?;
        Some(self.exchange(partition))
    }

    fn partitioned(&mut self, plan: &Plan, may_index: bool) -> Option<Arc<Operator>> {
        self.tracer.trace(plan, &By::Shard { column: None, may_index })
    }

    fn exchange(&mut self, partition: Arc<Operator>) -> Arc<Operator> {
        let index =
            self.partitions.iter().position(|known| *known == partition).unwrap_or_else(|| {
                self.partitions.push(partition);
                self.partitions.len() - 1
            });
        Arc::new(Operator::Exchange(index))
    }
}
