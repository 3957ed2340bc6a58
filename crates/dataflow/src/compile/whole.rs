//! Cuts a whole view into partitions, which run beside the shards, and a merge.
//!
//! As much as can be is done in the partitions, and what they send is reduced first. Any plan can be
//! cut: at worst each table is a partition of its own, and everything else is done in the merge.
//! A few merged rows that are joined to a table look their partners up, as a keyed view's do.

use std::sync::Arc;

use weir_expr::{Aggregate, Expr, SortKey};
use weir_plan::{
    Cut, Join, JoinKey, JoinKind, KeyPart, Leaf, LeafKey, Numbering, Operator, Plan, Reduce,
};

use super::build;
use super::rewrite::{Stages, extremes_as_first_rows};
use super::trace::{By, Partner, Tracer};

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

/// Whether the number of rows of `plan` is set by the query, and by how many partners those have,
/// rather than by the size of a table.
fn is_few(plan: &Plan) -> bool {
    match plan {
        Plan::Table { .. } | Plan::View { .. } => false,
        Plan::Aggregate { group, .. } if group.is_empty() => true,
        Plan::TopK { top, .. } if top.partition.is_empty() && top.limit.is_some() => true,
        Plan::Join { kind, left, right, on, .. } if !on.is_empty() || !kind.keeps_right() => {
            is_few(left) || *kind == JoinKind::Inner && is_few(right)
        }
        _ => plan.children().into_iter().all(is_few),
    }
}

fn is_one_row(plan: &Plan) -> bool {
    match plan {
        Plan::Project { input, .. } => is_one_row(input),
        _ => matches!(plan, Plan::Aggregate { group, .. } if group.is_empty()),
    }
}

/// An operator that gives all its rows for the empty key, and how many columns they have.
type Side = (Arc<Operator>, usize);

fn join_all(
    kind: JoinKind,
    (left, left_width): Side,
    (right, right_width): Side,
    on: &[JoinKey],
    residual: Option<Expr>,
) -> Arc<Operator> {
    let matches = on.iter().map(|key| key.right).enumerate().collect();
    Arc::new(Operator::Join(Join {
        kind,
        left,
        right: build::narrow(right, on.len(), Vec::new(), matches),
        partner: on.iter().map(|key| KeyPart::Column(key.left)).collect(),
        not_null: on.iter().filter(|key| !key.null_safe).map(|key| key.left).collect(),
        residual,
        left_width,
        right_width,
    }))
}

/// Operators whose rows add up to those of `rows`.
fn branches(rows: Arc<Operator>) -> Vec<Arc<Operator>> {
    match &*rows {
        Operator::Union(inputs) => inputs.iter().cloned().flat_map(branches).collect(),
        Operator::Map { input, filter, project } => match branches(input.clone()) {
            only if only.len() == 1 => vec![rows],
            several => {
                let map = |input| build::map(input, filter.clone(), project.clone());
                several.into_iter().map(map).collect()
            }
        },
        _ => vec![rows],
    }
}

struct Cutter<'a, 'b> {
    tracer: &'a mut Tracer<'b>,
    partitions: Vec<Arc<Operator>>,
}

impl Cutter<'_, '_> {
    fn all(&mut self, plan: &Plan) -> Arc<Operator> {
        if let Some(partition) = self.partitioned(plan, false) {
            return self.exchange_branches(partition, |rows| rows);
        }
        if let Some(operator) = self.test_distinct_values(plan).or_else(|| self.rank_distinct(plan))
        {
            return operator;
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
                    Some(rows) => self.exchange_branches(rows, |rows| {
                        build::top_k(rows, top.partition.clone(), first.clone(), catalog)
                    }),
                    None => self.all(input),
                };
                build::top_k(candidates, top.partition.clone(), cut, catalog)
            }
            Plan::Join { kind, left, right, on, residual } => {
                let cheap =
                    self.look_up_partners(plan).or_else(|| self.exchange_by_new_index(plan));
                cheap.unwrap_or_else(|| {
                    let (left, right) = (self.side(left), self.side(right));
                    join_all(*kind, left, right, on, residual.clone())
                })
            }
        }
    }

    fn side(&mut self, plan: &Plan) -> Side {
        (self.all(plan), plan.width())
    }

    /// Rows that are compared with one value, such as an average, which may change far more often
    /// than any row's fate. Each change is then tried on their distinct values, and not on them all.
    fn test_distinct_values(&mut self, plan: &Plan) -> Option<Arc<Operator>> {
        let Plan::Project { input, exprs } = plan else { return None };
        let Plan::Join { kind: JoinKind::Inner, left, right, on, residual } = &**input else {
            return None;
        };
        let Some(Expr::Compare(comparison, a, b)) = residual else { return None };
        let width = left.width();
        let is_left = |expr: &Expr| expr.columns().iter().all(|&column| column < width);
        let (value, comparison, bound) =
            if is_left(a) { (a, *comparison, b) } else { (b, comparison.flipped(), a) };
        let is_apart = is_left(value) && bound.columns().iter().all(|&column| column >= width);
        (on.is_empty() && is_apart && exprs.iter().all(is_left) && is_one_row(right))
            .then_some(())?;

        let valued = build::columns(width).into_iter().chain([Expr::clone(value)]).collect();
        let rows = build::project(self.all(left), width, valued);
        let test =
            Expr::Column(0).compare(comparison, bound.map_columns(|column| column - width + 1));
        let values = (build::aggregate(rows.clone(), &[width], &[]), 1);
        let passing = (join_all(JoinKind::Semi, values, self.side(right), &[], Some(test)), 1);
        let on = [JoinKey { left: width, right: 0, null_safe: true }];
        let kept = join_all(JoinKind::Semi, (rows, width + 1), passing, &on, None);
        Some(build::project(kept, width + 1, exprs.clone()))
    }

    /// `dense_rank` over all rows, as a rank of their distinct values. Those seldom change, and a
    /// change to a ranking costs a walk of it.
    fn rank_distinct(&mut self, plan: &Plan) -> Option<Arc<Operator>> {
        let Plan::TopK { input, top } = plan else { return None };
        let cut @ Cut { offset: 0, limit: None, numbering: Some(Numbering::DenseRank), .. } =
            build::cut(top)
        else {
            return None;
        };
        let sorted = Vec::from_iter(cut.order.iter().map(|key| key.column));
        (top.partition.is_empty() && !sorted.is_empty()).then_some(())?;
        let (rows, width) = self.side(input);
        let order = cut.order.iter().zip(0..).map(|(&key, column)| SortKey { column, ..key });
        let cut = Cut { order: order.collect(), ..cut };
        let values = build::aggregate(rows.clone(), &sorted, &[]);
        let ranks = (build::top_k(values, Vec::new(), cut, self.tracer.catalog), sorted.len() + 1);
        let on =
            sorted.iter().zip(0..).map(|(&left, right)| JoinKey { left, right, null_safe: true });
        let ranked = join_all(JoinKind::Inner, (rows, width), ranks, &Vec::from_iter(on), None);
        let columns = (0..width).chain([width + sorted.len()]).map(Expr::Column).collect();
        Some(build::project(ranked, width + sorted.len() + 1, columns))
    }

    /// A join of a few merged rows with partners that each looks up, and which are never all sent.
    fn look_up_partners(&mut self, join: &Plan) -> Option<Arc<Operator>> {
        let Plan::Join { kind, left, right, on, residual } = join else { return None };
        if !is_few(left) && is_few(right) && *kind == JoinKind::Inner {
            let (left_width, right_width) = (left.width(), right.width());
            let place = |c: usize| c.checked_sub(left_width).unwrap_or(c + right_width);
            let on = on.iter().map(|&key| JoinKey { left: key.right, right: key.left, ..key });
            let residual = residual.as_ref().map(|test| test.map_columns(place));
            let swapped = Plan::clone(right).join(*kind, Plan::clone(left), on.collect(), residual);
            let columns = (0..join.width()).map(|column| Expr::Column(place(column))).collect();
            return Some(build::project(self.look_up_partners(&swapped)?, join.width(), columns));
        }
        let partner = Partner {
            left_width: left.width(),
            parts: on.iter().map(|key| (key.right, KeyPart::Column(key.left))).collect(),
            not_null: on.iter().filter(|key| !key.null_safe).map(|key| key.left).collect(),
        };
        (is_few(left) && !on.is_empty()).then_some(())?;
        // Cutting the left side makes partitions, so that waits until the right is known to trace.
        let placeholder = Arc::new(Operator::Constant(Vec::new()));
        let mut joined = self.tracer.join(*kind, placeholder, right, partner, residual.clone())?;
        *Arc::make_mut(&mut joined).inputs_mut()[0] = self.all(left);
        Some(joined)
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
        let rows = self.partitioned(input, true)?;
        let partial =
            self.exchange_branches(rows, |rows| build::aggregate(rows, group, &stages.partial));
        let (merge, finish) = stages.second(group.len());
        let merged = build::aggregate(partial, &Vec::from_iter(0..group.len()), &merge);
        Some(build::project(merged, group.len() + merge.len(), finish))
    }

    fn exchange_by_new_index(&mut self, plan: &Plan) -> Option<Arc<Operator>> {
        let partition = self.partitioned(plan, true)?;
        Some(self.exchange(partition))
    }

    fn partitioned(&mut self, plan: &Plan, may_index: bool) -> Option<Arc<Operator>> {
        self.tracer.trace(plan, &By::Shard { column: None, may_index })
    }

    /// The exchange of `rows`, reduced. Each branch of a union is reduced and sent by itself, since a
    /// partition can be kept without its rows only if one table drives it.
    fn exchange_branches(
        &mut self,
        rows: Arc<Operator>,
        reduce: impl Fn(Arc<Operator>) -> Arc<Operator>,
    ) -> Arc<Operator> {
        let exchanges = branches(rows).into_iter().map(|rows| self.exchange(reduce(rows)));
        match <[_; 1]>::try_from(Vec::from_iter(exchanges)) {
            Ok([only]) => only,
            Err(several) => Arc::new(Operator::Union(several)),
        }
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
