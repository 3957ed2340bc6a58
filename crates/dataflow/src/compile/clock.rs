//! Restates common tests of the time as the one kind that a view can keep: a conjunct that compares
//! a function of the row with a function of the clock.

use weir_expr::{Expr, Function};
use weir_plan::Plan;
use weir_types::{Interval, Value};

/// Each `OR` that is split doubles the plan below it, so that must be small.
const MAX_OPERATORS_TO_COPY: usize = 200;

/// Rewrites the filter at the top of `plan`, if there is one.
pub(super) fn restate(plan: &mut Plan) {
    let Plan::Filter { input, predicate } = plan else { return };
    if !predicate.uses_now() {
        return;
    }
    predicate.visit_mut(&mut |expr| {
        if let Some(restated) = age_as_time(expr) {
            *expr = restated;
        }
    });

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
