//! Pushes predicates into and through a join, and finds its keys.
//!
//! Joins stay in the order written, unless that pairs inputs that nothing connects while a later
//! input would connect them.

use weir_expr::{Comparison, Expr};
use weir_plan::{JoinKey, JoinKind, Plan};

use super::facts::{as_restriction, restriction};
use super::pushdown::{self, Movable, reads_only, split};
use crate::algebra::{conjunction, distinct, extend, filter};

/// What `key` says of `left ++ right`.
pub(crate) fn key_condition(key: &JoinKey, left_width: usize) -> Expr {
    let (left, right) = (Expr::Column(key.left), Expr::Column(left_width + key.right));
    if key.null_safe { left.not_distinct(right) } else { left.equals(right) }
}

fn conditions(on: &[JoinKey], residual: Option<Expr>, left_width: usize) -> Vec<Expr> {
    let keys = on.iter().map(|key| key_condition(key, left_width));
    keys.chain(residual.into_iter().flat_map(Expr::into_conjuncts)).collect()
}

/// The rows of `join` that pass all of `predicates`, none of which is volatile.
pub(super) fn push(join: Plan, mut predicates: Vec<Expr>, movable: Movable) -> Plan {
    if let Some(order) = better_order(&join, &predicates) {
        return pushdown::push(reorder(join, &order), predicates, movable);
    }
    let Plan::Join { mut kind, left, mut right, on, residual } = join else {
        unreachable!("the caller matched a join")
    };
    let width = left.width();
    let is_left = |expr: &Expr| !expr.is_volatile() && reads_only(expr, |c| c < width);
    let is_right = |expr: &Expr| !expr.is_volatile() && reads_only(expr, |c| c >= width);
    if kind == JoinKind::Left
        && predicates.iter().any(|p| p.is_null_rejecting(&|c| c >= width))
        && (matches!(movable, Movable::All) || !right.can_fail_on_a_row())
    {
        kind = JoinKind::Inner;
    }
    let mut conditions = conditions(&on, residual, width);
    if kind == JoinKind::Inner {
        conditions.append(&mut predicates);
    }
    let (mut to_left, above) = split(predicates, is_left);
    let drops_unmatched = matches!(kind, JoinKind::Inner | JoinKind::Semi);
    to_left.extend(conditions.extract_if(.., |c| drops_unmatched && is_left(c)));
    let to_right = conditions.extract_if(.., |condition| is_right(condition));
    let mut to_right: Vec<Expr> = to_right.map(|c| c.map_columns(|c| c - width)).collect();

    let keys = Keys::extract(&mut conditions, width);
    if drops_unmatched {
        for (left_column, right_column) in keys.column_pairs() {
            let own = to_right.iter().filter_map(|test| as_restriction(test, right_column));
            let known = own.chain(restriction(&right, right_column)).take(1);
            to_left.extend(known.map(|test| test.map_columns(|_| left_column)));
        }
    }
    // A subquery must not fail for an outer row that is not wanted.
    if keys.null_safe.contains(&true) && right.operators().flat_map(Plan::exprs).any(Expr::can_fail)
    {
        let (taken, matched): (Vec<_>, Vec<_>) = keys.column_pairs().unzip();
        let mut tests = to_left.clone();
        Expr::keep_leakproof(&mut tests);
        if !tests.is_empty() && !taken.is_empty() {
            let domain = |outer: Plan| distinct(outer.select(taken.clone()));
            let (all, wanted) = (domain(*left.clone()), domain(filter(*left.clone(), tests)));
            narrow(&mut right, &matched, (&all, &wanted));
        }
    }
    let left = pushdown::push(*left, to_left, movable);
    for (left_column, right_column) in keys.column_pairs() {
        to_right.extend(restriction(&left, left_column).map(|t| t.map_columns(|_| right_column)));
    }
    let right = pushdown::push(*right, to_right, movable);
    filter(keys.join(kind, left, right, conditions), above)
}

/// Puts the `wanted` rows of a subquery's domain in the place of `all`, wherever those become the `columns`
/// of `plan`. Rows that have wanted values in those columns stay as they were.
fn narrow(plan: &mut Plan, columns: &[usize], (all, wanted): (&Plan, &Plan)) {
    if columns.iter().copied().eq(0..plan.width()) && plan == all {
        return *plan = wanted.clone();
    }
    let into = |input: &mut Plan, origin: &dyn Fn(usize) -> Option<usize>| {
        if let Some(columns) = columns.iter().map(|&c| origin(c)).collect::<Option<Vec<_>>>() {
            narrow(input, &columns, (all, wanted));
        }
    };
    match plan {
        Plan::Filter { input, .. } => into(input, &Some),
        Plan::Project { input, exprs } => into(input, &|c| exprs[c].as_column()),
        Plan::Aggregate { input, group, .. } => into(input, &|c| group.get(c).copied()),
        Plan::TopK { input, top } => into(input, &|c| top.partition.contains(&c).then_some(c)),
        Plan::Union(inputs) => inputs.iter_mut().for_each(|input| into(input, &Some)),
        Plan::Join { left, right, on, .. } => {
            let width = left.width();
            into(left, &|c| (c < width).then_some(c));
            into(right, &|c| Some(on.iter().find(|key| key.left == c)?.right));
        }
        _ => {}
    }
}

/// The equalities between the two sides of a join, each side's expression over that side alone.
#[derive(Default)]
struct Keys {
    left: Vec<Expr>,
    right: Vec<Expr>,
    null_safe: Vec<bool>,
}

impl Keys {
    /// Takes the equalities out of `conditions`.
    fn extract(conditions: &mut Vec<Expr>, width: usize) -> Keys {
        let mut keys = Keys::default();
        let mut seen = weir_types::HashSet::default();
        let is_left = |expr: &Expr| reads_only(expr, |c| c < width);
        let is_right = |expr: &Expr| reads_only(expr, |c| c >= width);
        conditions.retain(|condition| {
            let Some((a, b, null_safe)) = equality(condition) else { return true };
            let (left, right) = if is_left(a) { (a, b) } else { (b, a) };
            if !is_left(left) || !is_right(right) {
                return true;
            }
            if seen.insert((left.clone(), right.clone(), null_safe)) {
                keys.left.push(left.clone());
                keys.right.push(right.map_columns(|column| column - width));
                keys.null_safe.push(null_safe);
            }
            false
        });
        keys
    }

    fn column_pairs(&self) -> impl Iterator<Item = (usize, usize)> {
        self.left.iter().zip(&self.right).filter_map(|(a, b)| a.as_column().zip(b.as_column()))
    }

    /// The join on these keys. Those that are not columns are computed below it and dropped above.
    fn join(self, kind: JoinKind, left: Plan, right: Plan, residual: Vec<Expr>) -> Plan {
        let (left_width, right_width) = (left.width(), right.width());
        let (left, left_keys) = extend(left, self.left);
        let (right, right_keys) = extend(right, self.right);
        let on = left_keys.into_iter().zip(right_keys).zip(self.null_safe);
        let on = on.map(|((left, right), null_safe)| JoinKey { left, right, null_safe }).collect();
        let added = left.width() - left_width;
        let place = |column| if column < left_width { column } else { column + added };
        let residual = conjunction(residual).map(|residual| residual.map_columns(place));
        let width = left_width + if kind.keeps_right() { right_width } else { 0 };
        let joined = left.join(kind, right, on, residual);
        if joined.width() == width { joined } else { joined.select((0..width).map(place)) }
    }
}

/// The sides of an equality that could be a key, and whether NULL equals NULL under it.
fn equality(condition: &Expr) -> Option<(&Expr, &Expr, bool)> {
    let (a, b, null_safe) = match condition {
        Expr::Compare(Comparison::Eq, a, b) => (a, b, false),
        Expr::NotDistinct(a, b) => (a, b, true),
        _ => return None,
    };
    let usable = !a.is_constant() && !b.is_constant() && !condition.is_volatile();
    usable.then_some((a, b, null_safe))
}

/// For a chain of inner joins, an order of its inputs in which each is, where possible, equated to an
/// earlier one. `None` if the written order is that already.
fn better_order(mut join: &Plan, predicates: &[Expr]) -> Option<Vec<usize>> {
    let mut starts = Vec::new();
    let mut all = Vec::new();
    while let Plan::Join { kind: JoinKind::Inner, left, on, residual, .. } = join {
        starts.insert(0, left.width());
        all.extend(conditions(on, residual.clone(), starts[0]));
        join = left;
    }
    let count = starts.len() + 1;
    let input_of = |expr: &Expr| {
        let mut inputs = expr.columns().into_iter().map(|c| starts.partition_point(|&s| s <= c));
        let first = inputs.next()?;
        inputs.all(|input| input == first).then_some(first)
    };
    let mut neighbours = vec![Vec::new(); count];
    for (a, b, _) in all.iter().chain(predicates).filter_map(equality) {
        if let Some((a, b)) = input_of(a).zip(input_of(b)) {
            neighbours[a].push(b);
            neighbours[b].push(a);
        }
    }
    let mut reachable = vec![false; count];
    let mut waiting: Vec<usize> = (0..count).collect();
    let mut order = Vec::new();
    while !waiting.is_empty() {
        let next = waiting.remove(waiting.iter().position(|&i| reachable[i]).unwrap_or(0));
        neighbours[next].iter().for_each(|&input| reachable[input] = true);
        order.push(next);
    }
    (!order.is_sorted()).then_some(order)
}

/// The same rows and columns as a chain of inner joins, with its inputs joined in `order`.
fn reorder(mut join: Plan, order: &[usize]) -> Plan {
    let mut inputs = Vec::new();
    let mut all = Vec::new();
    let width = join.width();
    while let Plan::Join { kind: JoinKind::Inner, left, right, on, residual } = join {
        all.extend(conditions(&on, residual, left.width()));
        inputs.insert(0, Some((left.width(), *right)));
        join = *left;
    }
    inputs.insert(0, Some((0, join)));
    let mut places = vec![0; width];
    let mut next = 0..;
    let inputs = order.iter().map(|&index| {
        let (start, input) = inputs[index].take().expect("an order names each input once");
        places[start..][..input.width()].iter_mut().zip(&mut next).for_each(|(p, n)| *p = n);
        input
    });
    let joined = inputs.reduce(|left, right| left.join(JoinKind::Inner, right, Vec::new(), None));
    filter(joined.expect("a chain has inputs").select(places), all)
}
