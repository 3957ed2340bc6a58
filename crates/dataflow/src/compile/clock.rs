//! Restates common tests of the time as the one kind that a view can keep: a conjunct that compares
//! a function of the row with a function of the clock.

use weir_expr::{Context, Expr, Function};
use weir_plan::Plan;
use weir_types::{Interval, Value};

use super::admit::as_window;

/// Each test that is restated doubles or triples the plan below it, so that must be small.
const MAX_OPERATORS_TO_COPY: usize = 200;

/// Rewrites the operator at the top of `plan`, if it reads the clock.
pub(super) fn restate(plan: &mut Plan) {
    restate_filter(plan);
    while let Some(test) = inner_test(plan) {
        tabulate(plan, &test);
    }
}

/// A test of the time that an operator's expressions have somewhere other than as a filter's conjunct.
fn inner_test(plan: &mut Plan) -> Option<Expr> {
    let is_per_row =
        matches!(plan, Plan::Filter { .. } | Plan::Project { .. } | Plan::Aggregate { .. });
    if !is_per_row
        || !plan.exprs().into_iter().any(Expr::uses_now)
        || plan.operators().nth(MAX_OPERATORS_TO_COPY).is_some()
    {
        return None;
    }
    plan.exprs_mut().into_iter().for_each(restate_ages);
    let places = match &*plan {
        Plan::Filter { predicate, .. } => {
            predicate.conjuncts().into_iter().filter(|test| as_window(test).is_none()).collect()
        }
        _ => plan.exprs(),
    };
    // A bound that is NULL would leave rows that are neither in the window nor out of it.
    let is_fit = |(_, _, bound): (_, _, &Expr)| {
        bound.eval(&[], &Context::default()).is_ok_and(|v| !v.is_null())
    };
    let mut found = None;
    for place in places {
        place.visit(&mut |expr| {
            found = found.or(as_window(expr).is_some_and(is_fit).then_some(expr))
        });
    }
    found.cloned()
}

/// Has an operator read `test` from a new column: its input becomes the rows that pass, those that
/// fail, and those with no time to compare. As the clock moves, rows go from one to another.
fn tabulate(plan: &mut Plan, test: &Expr) {
    let (value, ..) = as_window(test).expect("a test of the time");
    let width = plan.children()[0].width();
    // A window holds its rows, and is spared the columns that are not passed on.
    let is_read = |column: usize| match &*plan {
        Plan::Project { exprs, .. } => exprs.iter().any(|expr| expr.columns().contains(&column)),
        Plan::Aggregate { group, aggregates, .. } => {
            group.contains(&column) || aggregates.iter().any(|a| a.columns().contains(&column))
        }
        _ => true,
    };
    let kept =
        Vec::from_iter((0..width).map(|c| if is_read(c) { Expr::Column(c) } else { Expr::NULL }));
    let input = plan.children_mut().remove(0);
    let cases = [
        (test.clone(), Expr::TRUE),
        (!test.clone(), Expr::FALSE),
        (value.clone().is_null(), Expr::NULL),
    ];
    let rows = |(case, verdict)| {
        input.clone().filter(case).project([kept.clone(), vec![verdict]].concat())
    };
    *input = Plan::Union(cases.map(rows).into());
    for expr in plan.exprs_mut() {
        expr.visit_mut(&mut |node| {
            if node == test {
                *node = Expr::Column(width);
            }
        });
    }
    if matches!(plan, Plan::Filter { .. }) {
        *plan = plan.clone().select(0..width);
    }
}

fn restate_ages(expr: &mut Expr) {
    expr.visit_mut(&mut |expr| {
        if let Some(restated) = age_as_time(expr) {
            *expr = restated;
        }
    });
}

fn restate_filter(plan: &mut Plan) {
    let Plan::Filter { input, predicate } = plan else { return };
    if !predicate.uses_now() {
        return;
    }
    restate_ages(predicate);

    // `expires IS NULL OR expires > now()` is the rows that pass the first, and those of the rest
    // that pass the second.
    let mut tests = predicate.clone().into_conjuncts();
    let is_choice = |test: &Expr| match test {
        Expr::Or(branches) => branches.iter().filter(|branch| branch.uses_now()).count() == 1,
        _ => false,
    };
    if tests.iter().filter(|test| is_choice(test)).count() == 1
        && input.operators().nth(MAX_OPERATORS_TO_COPY).is_none()
        && let Some(Expr::Or(branches)) = tests.extract_if(.., |test| is_choice(test)).last()
    {
        let (timed, timeless): (Vec<_>, Vec<_>) = branches.into_iter().partition(Expr::uses_now);
        let timeless = Expr::or(timeless);
        let half = |own: Vec<Expr>| input.clone().filter(Expr::and([tests.clone(), own].concat()));
        *plan = Plan::Union(vec![
            half(vec![timeless.clone()]),
            half([vec![!timeless.is_true()], timed].concat()),
        ]);
    }
}

/// `now() - posted < interval` as `posted > now() - interval`.
fn age_as_time(test: &Expr) -> Option<Expr> {
    let Expr::Compare(comparison, a, b) = test else { return None };
    let (age, comparison, limit) = match a.as_literal() {
        Some(limit) => (&**b, comparison.flipped(), limit),
        None => (&**a, *comparison, b.as_literal()?),
    };
    let (Expr::Call(minus, args), Value::Interval(limit)) = (age, limit) else { return None };
    let [now, time] = &args[..] else { return None };
    if Some(*minus) != Function::find("-(timestamptz, timestamptz)") || !now.uses_now() {
        return None;
    }
    // Intervals compare as if a month had thirty days, which subtracting one would not assume.
    let span = Expr::Literal(Value::Interval(Interval::new(0, 0, limit.span()).ok()?));
    let bound = Expr::Call(Function::find("-(timestamptz, interval)")?, vec![now.clone(), span]);
    Some(time.clone().compare(comparison.flipped(), bound))
}
