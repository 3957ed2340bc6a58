//! Other forms of a plan, which cost more for each row but need not compute all rows to give the first.
//!
//! One is used if only a page is wanted, and indexes then give that in order.

use itertools::Itertools;
use weir_expr::{Comparison, Expr, SortKey};
use weir_plan::{JoinKey, JoinKind, Numbering, Plan, Top};
use weir_types::Result;

use super::Planner;
use super::estimate::{KEY_ROWS, Planned, Want};
use super::facts::{is_never_null, is_unique, renumbered};
use super::stored::{columns, without_padding};
use crate::caveat::sorts_for_limit;
use crate::limits::{
    MAX_JOINED_BRANCHES, MAX_NEIGHBOUR_DISTANCE, MAX_OPERATORS_TRIED, MAX_REPEATED_OPERATORS,
};

/// Gives another form of a projection: of this input, with these expressions.
type Rule<'a> = fn(&mut Planner<'a>, &Plan, &[Expr]) -> Option<Plan>;

impl<'a> Planner<'a> {
    /// Plans a whole statement, in the form that suits the number of rows that it wants.
    pub(super) fn in_best_form(&mut self, mut plan: Plan, want: &Want) -> Result<Planned> {
        let mut best = self.plan(&plan, Vec::new(), want)?;
        if !self.reads_views || self.has_volatile {
            return Ok(best);
        }
        let is_cut = |plan: &Plan| matches!(plan, Plan::TopK { top, .. } if top.limit.is_some() && top.partition.is_empty());
        let has_limit = plan.operators().any(is_cut);
        let sorts = |planned: &Planned| planned.step.all().any(sorts_for_limit);
        let rules: [(Rule<'a>, bool); 2] =
            [(Self::with_neighbours_looked_up, true), (Self::with_branches_joined, sorts(&best))];
        for (rule, _) in rules.into_iter().filter(|(_, may_help)| *may_help) {
            if !self.rewrite(&mut plan, rule) {
                continue;
            }
            self.tries_left = MAX_OPERATORS_TRIED;
            let other = self.plan(&plan, Vec::new(), want)?;
            // An aggregate has a single row too, but wants all of its input.
            let is_lookup = other.is_single && other.cost < KEY_ROWS;
            if (has_limit || is_lookup) && !sorts(&other) {
                best = other;
            }
        }
        Ok(best)
    }

    /// Applies `rule` wherever it can be, from the leaves up. Says whether it could be anywhere.
    fn rewrite(&mut self, plan: &mut Plan, rule: Rule<'a>) -> bool {
        let mut has_changed = false;
        for input in plan.children_mut() {
            has_changed |= self.rewrite(input, rule);
        }
        let Plan::Project { input, exprs } = plan else { return has_changed };
        let Some(other) = rule(self, input, exprs) else { return has_changed };
        *plan = other;
        true
    }

    /// `lag` and `lead` are bound as a `join` of numbered rows to themselves. In this form, each row looks
    /// its neighbour up as the nearest row on one side of it, and none is numbered.
    fn with_neighbours_looked_up(&mut self, join: &Plan, outputs: &[Expr]) -> Option<Plan> {
        let Plan::Join { kind: JoinKind::Left, left, right, on, residual: None } = join else {
            return None;
        };
        let ((numbered, of_left), (copy, of_right)) = (projected(left), projected(right));
        let Plan::TopK { input: rows, top } = numbered else { return None };
        let keeps_all = top.limit.is_none() && top.offset.is_none();
        (top.numbering == Some(Numbering::RowNumber) && keeps_all && numbered == copy)
            .then_some(())?;

        // It must be joined on the partition, and on the number less some distance.
        let (width, number) = (rows.width(), Expr::Column(rows.width()));
        let (numbers, others): (Vec<&JoinKey>, Vec<_>) =
            on.iter().partition(|key| of_left[key.left] == number);
        let same = |key: &&JoinKey| {
            of_left[key.left]
                .as_column()
                .filter(|_| key.null_safe && of_left[key.left] == of_right[key.right])
        };
        let partition = others.iter().map(same).collect::<Option<Vec<_>>>()?;
        partition.iter().sorted().dedup().eq(top.partition.iter().sorted().dedup()).then_some(())?;
        let [by_number] = numbers[..] else { return None };
        let shifted = &of_right[by_number.right];
        let distance = shifted.children().last()?.as_literal()?.as_int()?;
        (1..=MAX_NEIGHBOUR_DISTANCE).contains(&distance.unsigned_abs()).then_some(())?;
        (*shifted == number.minus(Expr::literal(distance))).then_some(())?;

        // The keys of the order that tell a row from the others. A NULL in one would leave a scan without bounds.
        let key_of = |order: &[SortKey]| {
            top.partition.iter().copied().chain(order.iter().map(|key| key.column)).collect_vec()
        };
        let tells = |order: &[SortKey]| is_unique(rows, &key_of(order), &self.catalog);
        // A longer start of the order tells no less, so the shortest can be found by bisection.
        let orders = (1..=top.order.len()).map(|count| &top.order[..count]).collect_vec();
        let order = *orders
            .get(orders.partition_point(|order| !tells(order)))
            .filter(|order| tells(order))?;
        order.iter().all(|key| is_never_null(rows, key.column, &self.catalog)).then_some(())?;
        let key = key_of(order);

        let values = of_right.iter().flat_map(Expr::columns).filter(|&column| column < width);
        let read = key.iter().copied().chain(values).collect_vec();
        let plain =
            without_padding(rows, &read, &|right, key| is_unique(right, key, &self.catalog));
        (plain.operators().count() <= MAX_REPEATED_OPERATORS).then_some(())?;
        // A pair is the key of a row, and then a row that is beyond it.
        let outwards = order.iter().map(|by| SortKey {
            column: key.len() + by.column,
            descending: by.descending != (distance < 0),
            nulls_first: by.descending != (distance < 0),
        });
        let outwards = outwards.collect_vec();
        let same = |(left, &right): (usize, &usize)| JoinKey { left, right, null_safe: true };
        let on = top.partition.iter().enumerate().map(same).collect();
        let test = is_beyond(&outwards, top.partition.len());
        let pairs =
            plain.clone().select(key.iter().copied()).join(JoinKind::Inner, plain, on, Some(test));
        let skipped = distance.abs() - 1;
        let nearest = pairs.top_k(Top {
            partition: (0..key.len()).collect(),
            order: outwards,
            offset: (skipped > 0).then(|| Expr::literal(skipped)),
            limit: Some(Expr::literal(1_i64)),
            ..Top::default()
        });
        let on =
            key.iter().enumerate().map(|(right, &left)| JoinKey { left, right, null_safe: true });
        let joined = Plan::clone(rows).join(JoinKind::Left, nearest, on.collect(), None);

        // The numbers are gone, so they may be read only to see whether there is a neighbour.
        let (start, marker) = (width + key.len(), Expr::Column(left.width() + by_number.right));
        let own = of_left.iter().map(|expr| expr.as_column().filter(|&c| c < width));
        let theirs =
            of_right.iter().map(|expr| Some(start + expr.as_column().filter(|&c| c < width)?));
        let places = own.chain(theirs).chain([Some(start + order[0].column)]).collect_vec();
        let output = |expr: &Expr| {
            let mut expr = expr.clone();
            expr.visit_mut(&mut |node| {
                if matches!(node, Expr::IsNull(tested) if **tested == marker) {
                    *node = Expr::Column(places.len() - 1).is_null();
                }
            });
            renumbered(&expr, |column| places[column])
        };
        Some(joined.project(outputs.iter().map(output).collect::<Option<_>>()?))
    }

    /// An `aggregate` of a union whose branches are grouped already. In this form, each group comes from the
    /// first branch that has it, joined to the later ones. Those joins are stored, and their indexes merged.
    fn with_branches_joined(&mut self, aggregate: &Plan, outputs: &[Expr]) -> Option<Plan> {
        let Plan::Aggregate { input, group, aggregates } = aggregate else { return None };
        let Plan::Union(branches) = &**input else { return None };
        let is_grouped = |branch| is_unique(branch, group, &self.catalog);
        let is_fit = self.uses_stored
            && !group.is_empty()
            && branches.len() <= MAX_JOINED_BRANCHES
            && input.operators().count() <= MAX_REPEATED_OPERATORS;
        (is_fit && branches.iter().all(is_grouped)).then_some(())?;
        let on =
            group.iter().map(|&c| JoinKey { left: c, right: c, null_safe: true }).collect_vec();
        let from = |nth: usize| {
            let mut joined = branches[nth].clone();
            for (other, branch) in branches.iter().enumerate().filter(|&(other, _)| other != nth) {
                let kind = if other < nth { JoinKind::Anti } else { JoinKind::Left };
                joined = joined.join(kind, branch.clone(), on.clone(), None);
            }
            let mut values = columns(group.iter().copied());
            for aggregate in aggregates {
                // It passes over NULLs, and so over the branches that lack the group.
                let [Expr::Column(column)] = aggregate.args[..] else { return None };
                let parts = columns((column..joined.width()).step_by(input.width()));
                values.push(aggregate.of_values(parts)?);
            }
            let rows =
                joined.project(outputs.iter().map(|expr| expr.substitute(&values)).collect());
            // Earlier branches may have nearly all of this one's groups, so only those that are left are kept.
            self.stored_whole(&rows)
        };
        (0..branches.len()).map(from).collect::<Option<_>>().map(Plan::Union)
    }
}

/// The input of `plan` and its expressions, if it is a projection. Otherwise itself and its columns.
fn projected(plan: &Plan) -> (&Plan, Vec<Expr>) {
    match plan {
        Plan::Project { input, exprs } => (input, exprs.clone()),
        _ => (plan, columns(0..plan.width())),
    }
}

/// Whether a row comes later in `order` than the values in its columns from `first` on. None is NULL.
fn is_beyond(order: &[SortKey], first: usize) -> Expr {
    let (key, others) = order.split_first().expect("an order has a key");
    let (value, edge) = (Expr::Column(key.column), Expr::Column(first));
    let comparison = if key.descending { Comparison::Lt } else { Comparison::Gt };
    let beyond = value.clone().compare(comparison, edge.clone());
    match others {
        [] => beyond,
        _ => Expr::or([beyond, Expr::and([value.equals(edge), is_beyond(others, first + 1)])]),
    }
}
