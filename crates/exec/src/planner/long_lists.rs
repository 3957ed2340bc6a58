//! Has a test search a long list of constants by halves.
//!
//! The search is spelled as nested `CASE`s, so replicas can make it too, and it needs no state.

use weir_expr::{Comparison, Expr};
use weir_types::{Value, fuel};

/// A list is cut into pieces of at most so many items.
const PIECE_ITEMS: usize = 32;
const SORTED_ITEM_FUEL: u64 = 128;

/// The items of `list`, if it is worth that.
pub(super) fn as_long_list(list: &Value) -> Option<&[Value]> {
    list.as_array().filter(|items| items.len() > 2 * PIECE_ITEMS)
}

/// The same `tests`, for a step that only evaluates them.
pub(super) fn halved(mut tests: Vec<Expr>) -> Vec<Expr> {
    for test in &mut tests {
        test.visit_mut(&mut |node| {
            if let Some(search) = as_search(node) {
                *node = search;
            }
        });
    }
    tests
}

fn as_search(test: &Expr) -> Option<Expr> {
    let Expr::Any(Comparison::Eq, value, list) = test else { return None };
    let items = as_long_list(list.as_literal()?)?;
    let is_scalar = |it: &Value| !matches!(it, Value::Array(_) | Value::Record(_) | Value::Json(_));
    (value.as_column().is_some() && items.iter().all(is_scalar)).then_some(())?;
    fuel::foresee(SORTED_ITEM_FUEL * items.len() as u64).ok()?;
    let mut sorted = Vec::from_iter(items.iter().filter(|it| !it.is_null()).cloned());
    sorted.sort_unstable_by(Value::sql_cmp);
    // Equal items must not fall into two pieces.
    sorted.dedup_by(|a, b| a.sql_cmp(b).is_eq());
    Some(search(value, &sorted, items.iter().any(Value::is_null)))
}

/// A NULL `value` comes to the last piece, which gives NULL as the list would.
fn search(value: &Expr, sorted: &[Value], has_null: bool) -> Expr {
    if sorted.len() <= PIECE_ITEMS {
        let items = Vec::from_iter(sorted.iter().cloned().chain(has_null.then_some(Value::Null)));
        return Expr::Any(Comparison::Eq, Box::new(value.clone()), Box::new(Expr::literal(items)));
    }
    let (low, high) = sorted.split_at(sorted.len() / 2);
    let is_low = value.clone().compare(Comparison::Lt, Expr::Literal(high[0].clone()));
    Expr::when(is_low, search(value, low, has_null), search(value, high, has_null))
}
