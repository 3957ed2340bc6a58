//! Lifts a query's key out of the rows that it aggregates, so that the aggregate is that of a view for all keys.
//!
//! `count(*) FROM votes JOIN stories ... WHERE author = $1` becomes the count for each author, filtered by `$1`.
//! Only tests that cannot fail are lifted, and the planner carries those down again to whatever is then read.

use itertools::Itertools;
use weir_expr::{Aggregate, Expr};
use weir_plan::{JoinKind, Plan};

use crate::planner::Planner;
use crate::planner::facts::has_params;
use crate::planner::materialize::{columns, is_all_materialized, picks_groups, place};

/// A test of one column against parameters, which has been taken out of a plan.
#[derive(Clone)]
struct Lifted {
    /// It reads column 0.
    test: Expr,
    /// The columns that it may be applied to. They are equal in every row.
    columns: Vec<usize>,
}

impl Lifted {
    fn at(&self, column: usize) -> Expr {
        self.test.map_columns(|_| column)
    }

    fn moved(mut self, place: impl FnMut(usize) -> usize) -> Lifted {
        self.columns = self.columns.into_iter().map(place).collect();
        self
    }
}

impl Planner<'_> {
    /// A plan for a query's aggregate that reads materializations, if there is one.
    pub(in crate::planner) fn materialized_for_query(
        &mut self,
        input: &Plan,
        group: &[usize],
        aggregates: &[Aggregate],
    ) -> Option<Plan> {
        let as_written = self.mostly_materialized(input, group, aggregates);
        if as_written.as_ref().is_some_and(is_all_materialized) {
            return as_written;
        }
        let (rows, lifted) = lift(input);
        if lifted.is_empty() {
            return as_written;
        }
        let is_grouped = |column: &usize| group.contains(column);
        let places = lifted.iter().map(|it| match it.columns.iter().copied().find(is_grouped) {
            Some(column) => vec![column],
            None if picks_groups(&it.test, &[]) => it.columns.clone(),
            None => Vec::new(),
        });
        let mut choices = places.multi_cartesian_product().take(crate::limits::MAX_VARIANTS);
        let for_all_keys = choices.find_map(|tested| {
            let tests = lifted.iter().zip(tested).map(|(it, column)| it.at(column));
            self.of_picked_groups((&rows, group, aggregates), &tests.collect_vec())
        });
        for_all_keys.or(as_written)
    }
}

/// Rows that are those of `plan` once they have passed some tests, and have lost any further columns.
fn lift(plan: &Plan) -> (Plan, Vec<Lifted>) {
    match plan {
        Plan::Filter { input, predicate } => {
            let (input, mut lifted) = lift(input);
            let mut others = Vec::new();
            for test in predicate.conjuncts() {
                match test.columns().into_iter().exactly_one() {
                    Ok(column) if has_params(test) && is_comparison(test) => {
                        let test = test.map_columns(|_| 0);
                        add(&mut lifted, Lifted { test, columns: vec![column] });
                    }
                    _ => others.push(test.clone()),
                }
            }
            (if others.is_empty() { input } else { input.filter(Expr::and(others)) }, lifted)
        }
        Plan::Project { input, exprs } => {
            let (input, lifted) = lift(input);
            let mut exprs = exprs.clone();
            let through = |it: Lifted| it.moved(|column| place(&mut exprs, Expr::Column(column)));
            let lifted = lifted.into_iter().map(through).collect();
            (input.project(exprs), lifted)
        }
        Plan::Join { .. } => lift_from_join(plan),
        _ => (plan.clone(), Vec::new()),
    }
}

/// Whether `test` cannot fail, and says the same of values that are equal.
fn is_comparison(test: &Expr) -> bool {
    !test.can_fail() && !test.tells_equals_apart()
}

/// Adds a test, unless it is a copy of one that the optimizer has carried across a join.
fn add(all: &mut Vec<Lifted>, new: Lifted) {
    let is_copy = |it: &&mut Lifted| {
        it.test == new.test && it.columns.iter().any(|c| new.columns.contains(c))
    };
    match all.iter_mut().find(is_copy) {
        Some(known) => {
            new.columns.into_iter().for_each(|column| _ = place(&mut known.columns, column))
        }
        None => all.push(new),
    }
}

fn lift_from_join(plan: &Plan) -> (Plan, Vec<Lifted>) {
    let Plan::Join { kind, left, right, on, residual } = plan else { unreachable!("it is a join") };
    let ((new_left, of_left), (mut new_right, mut of_right)) = (lift(left), lift(right));
    if *kind != JoinKind::Inner {
        // A test of the right side can only go if its partners on the left must pass it too.
        let is_implied = |it: &Lifted| {
            let keys = on.iter().filter(|key| it.columns.contains(&key.right));
            keys.cartesian_product(&of_left)
                .any(|(key, other)| other.test == it.test && other.columns.contains(&key.left))
        };
        new_right = match of_right.drain(..).all(|it| is_implied(&it)) {
            true if new_right.width() == right.width() => new_right,
            true => new_right.select(0..right.width()),
            false => Plan::clone(right),
        };
    }
    let (width, added) = (left.width(), new_left.width() - left.width());
    let shifted = |column: usize| if column < width { column } else { column + added };
    let residual = residual.as_ref().map(|test| test.map_columns(shifted));
    let start = new_left.width();
    let joined = new_left.join(*kind, new_right, on.clone(), residual);
    let mut lifted = Vec::new();
    for mut it in of_left.into_iter().chain(of_right.into_iter().map(|it| it.moved(|c| c + start)))
    {
        for key in on.iter().filter(|_| *kind == JoinKind::Inner) {
            let pair = [key.left, start + key.right];
            if pair.iter().any(|column| it.columns.contains(column)) {
                pair.into_iter().for_each(|column| _ = place(&mut it.columns, column));
            }
        }
        add(&mut lifted, it);
    }
    if added == 0 {
        return (joined, lifted);
    }
    // The columns that the left side has gained go last.
    let order = (0..width).chain(start..joined.width()).chain(width..start).collect_vec();
    let new_place = |column| order.iter().position(|&old| old == column).expect("all are kept");
    let lifted = lifted.into_iter().map(|it| it.moved(new_place)).collect();
    (joined.project(columns(order)), lifted)
}
