//! What planners ask of an expression, and how they rewrite one.
//!
//! Every question is answered conservatively: "no" may mean "cannot tell".

use std::collections::BTreeSet;

use weir_types::{Type, Value, fuel};

use crate::cast::Method;
use crate::eval::NODE_FUEL;
use crate::function::Slot;
use crate::{Comparison, Context, Expr};

/// The fuel for folding one node of a plan, besides a multiple of its operands' size.
const FOLDING_FUEL: u64 = 1 << 20;
const FOLDING_RATE: u64 = 16;
/// A constant in a plan may have this size, even if its operands were smaller.
const SMALL_CONSTANT_BYTES: usize = 256;

/// The size of all the tests that may be tried on one hidden row.
const MAX_LEAKPROOF_NODES: usize = 1024;
/// The most fuel that they may spend on it, whatever it holds. The rest is for the view's own tests.
const MAX_LEAKPROOF_FUEL: u64 = fuel::ROW / 4 * 3;

/// The operands of an expression, by whichever kind of reference it was given.
macro_rules! operands {
    ($expr:expr, $iter:ident, $($borrow:tt)+) => {
        match $expr {
            Expr::Column(_) | Expr::Literal(_) | Expr::Param(_) | Expr::Now | Expr::NextValue(_) | Expr::Fail(_) => Vec::new(),
            Expr::IsNull(only) | Expr::Not(only) | Expr::Cast(_, only) => vec![$($borrow)+ **only],
            Expr::Compare(_, a, b) | Expr::NotDistinct(a, b) | Expr::Any(_, a, b) => vec![$($borrow)+ **a, $($borrow)+ **b],
            Expr::And(all) | Expr::Or(all) | Expr::Coalesce(all) | Expr::Array(all) | Expr::Call(_, all) => all.$iter().collect(),
            Expr::Case { branches, otherwise } => {
                let branches = branches.$iter().flat_map(|(when, then)| [when, then]);
                branches.chain([$($borrow)+ **otherwise]).collect()
            }
        }
    };
}

impl Expr {
    /// The operands.
    pub fn children(&self) -> std::vec::IntoIter<&Expr> {
        operands!(self, iter, &).into_iter()
    }

    /// The operands, to change.
    pub fn children_mut(&mut self) -> std::vec::IntoIter<&mut Expr> {
        operands!(self, iter_mut, &mut).into_iter()
    }

    /// Visits every node, parents first.
    pub fn visit<'a>(&'a self, f: &mut impl FnMut(&'a Expr)) {
        f(self);
        self.children().for_each(|child| child.visit(f));
    }

    /// Visits every node, children first, so what `f` puts in a node's place is not visited.
    pub fn visit_mut(&mut self, f: &mut impl FnMut(&mut Expr)) {
        self.children_mut().for_each(|child| child.visit_mut(f));
        f(self);
    }

    /// Whether any node passes the test.
    pub fn contains(&self, test: &impl Fn(&Expr) -> bool) -> bool {
        test(self) || self.children().any(|child| child.contains(test))
    }

    /// The columns that it reads.
    pub fn columns(&self) -> BTreeSet<usize> {
        let mut columns = BTreeSet::new();
        self.visit(&mut |expr| columns.extend(expr.as_column()));
        columns
    }

    /// The same expression over renumbered columns.
    #[must_use]
    pub fn map_columns(&self, mut f: impl FnMut(usize) -> usize) -> Self {
        self.replace_columns(|column| Self::Column(f(column)))
    }

    /// The same expression with `columns[i]` for each column `i`.
    #[must_use]
    pub fn substitute(&self, columns: &[Expr]) -> Self {
        self.replace_columns(|column| columns[column].clone())
    }

    /// The same expression with `f(i)` for each column `i`.
    #[must_use]
    pub fn replace_columns(&self, mut f: impl FnMut(usize) -> Expr) -> Self {
        let mut copy = self.clone();
        copy.visit_mut(&mut |expr| {
            if let Self::Column(column) = *expr {
                *expr = f(column);
            }
        });
        copy
    }

    /// The same expression with the context's parameters and time written in, so that it can be
    /// evaluated elsewhere. Its constant parts are computed, on the fuel of one row, and
    /// [kept](fuel::keep) for as long as the statement runs.
    #[must_use]
    pub fn bind(&self, context: &Context) -> Self {
        let mut copy = self.clone();
        let compute = |expr: &Expr| {
            let value = expr.eval(&[], context).ok()?;
            fuel::keep(value.heap_size()).ok().map(|()| value)
        };
        let mut close = |expr: &mut Expr| match *expr {
            Self::Param(_) | Self::Now => {
                *expr = expr.eval(&[], context).map_or_else(Self::Fail, Self::Literal)
            }
            _ => expr.fold_node_by(compute),
        };
        fuel::for_row(|| copy.visit_mut(&mut close));
        copy
    }

    /// Has every call in it know only the cases and classes of ASCII, as under `COLLATE "C"`.
    pub fn restrict_to_ascii(&mut self) {
        self.visit_mut(&mut |expr| {
            if let Self::Call(function, _) = expr {
                *function = function.ascii().unwrap_or(*function);
            }
        });
    }

    /// Computes the constant parts. Those that fail stay, to fail only if they are reached.
    ///
    /// So do those that are costly or large, until the statement [runs](Self::bind). Plans are kept
    /// in caches that count only their text, so a plan must stay in proportion to that.
    pub fn fold(&mut self) {
        self.visit_mut(&mut Self::fold_node);
    }

    /// The same with its constants computed, and with no trace of which casts were written out.
    #[must_use]
    pub fn canonical(mut self) -> Self {
        self.fold();
        self.visit_mut(&mut |expr| {
            if let Self::Cast(cast, _) = expr
                && cast.method == Method::Truncate
                && cast.to == cast.to.base()
            {
                cast.method = Method::Assign;
            }
        });
        self
    }

    pub(crate) fn fold_node(&mut self) {
        self.fold_node_by(|expr| {
            let operands = || expr.children().filter_map(Self::as_literal);
            let allowed = FOLDING_FUEL + FOLDING_RATE * operands().map(Value::fuel).sum::<u64>();
            let value = fuel::attempt(allowed, || expr.eval(&[], &Context::default()))?.ok()?;
            let replaced: usize = operands().map(|v| size_of::<Self>() + v.heap_size()).sum();
            (value.heap_size() <= replaced.max(SMALL_CONSTANT_BYTES)).then_some(value)
        });
    }

    /// Replaces a node whose operands are constants with what `compute` gives for it, if anything.
    fn fold_node_by(&mut self, compute: impl FnOnce(&Expr) -> Option<Value>) {
        match self {
            Self::Column(_)
            | Self::Literal(_)
            | Self::Param(_)
            | Self::Now
            | Self::NextValue(_) => {}
            Self::And(operands) if operands.contains(&Self::FALSE) => *self = Self::FALSE,
            Self::Or(operands) if operands.contains(&Self::TRUE) => *self = Self::TRUE,
            Self::Call(function, _) if function.is_volatile() => {}
            _ => {
                if self.children().all(|child| child.as_literal().is_some())
                    && let Some(value) = compute(self)
                {
                    *self = Self::Literal(value);
                }
            }
        }
    }

    /// Leaves out the operands that constants have made idle, as in `false OR id = 7` or `coalesce(7, id)`.
    pub fn prune(&mut self) {
        self.visit_mut(&mut Self::prune_node);
    }

    fn prune_node(&mut self) {
        match self {
            Self::And(all) => all.retain(|it| *it != Self::TRUE),
            Self::Or(all) => all.retain(|it| *it != Self::FALSE),
            Self::Coalesce(all) => {
                all.retain(|it| *it != Self::NULL);
                let last = all.iter().position(|it| it.as_literal().is_some());
                all.truncate(last.map_or(all.len(), |at| at + 1));
            }
            Self::Case { branches, otherwise } => {
                branches.retain(|(when, _)| *when != Self::FALSE && *when != Self::NULL);
                if let Some(at) = branches.iter().position(|(when, _)| *when == Self::TRUE) {
                    **otherwise = branches.split_off(at).swap_remove(0).1;
                }
            }
            _ => {}
        }
        *self = match self {
            Self::And(all) | Self::Or(all) | Self::Coalesce(all) if all.len() == 1 => all.remove(0),
            Self::Case { branches, otherwise } if branches.is_empty() => {
                std::mem::replace(otherwise, Self::NULL)
            }
            Self::And(all) if all.is_empty() || all.contains(&Self::FALSE) => {
                Self::literal(all.is_empty())
            }
            Self::Or(all) if all.is_empty() || all.contains(&Self::TRUE) => {
                Self::literal(!all.is_empty())
            }
            Self::Coalesce(all) if all.is_empty() => Self::NULL,
            _ => return,
        };
    }

    /// The parts that must all be true.
    pub fn conjuncts(&self) -> Vec<&Expr> {
        match self {
            Self::And(operands) => operands.iter().flat_map(Self::conjuncts).collect(),
            Self::Literal(Value::Bool(true)) => Vec::new(),
            _ => vec![self],
        }
    }

    /// The parts that must all be true.
    pub fn into_conjuncts(self) -> Vec<Expr> {
        match self {
            Self::And(operands) => operands.into_iter().flat_map(Self::into_conjuncts).collect(),
            Self::Literal(Value::Bool(true)) => Vec::new(),
            _ => vec![self],
        }
    }

    /// The column, if it is just that.
    pub fn as_column(&self) -> Option<usize> {
        if let Self::Column(column) = self { Some(*column) } else { None }
    }

    /// The constant, if it is just that.
    pub fn as_literal(&self) -> Option<&Value> {
        if let Self::Literal(value) = self { Some(value) } else { None }
    }

    /// The sides of `a = b`, which is true exactly if they have the same key and it is not NULL.
    pub fn as_equality(&self) -> Option<(&Expr, &Expr)> {
        if let Self::Compare(Comparison::Eq, a, b) = self { Some((a, b)) } else { None }
    }

    /// Whether evaluating it twice may give two answers. Such an expression needs [`Effects`](crate::Effects).
    pub fn is_volatile(&self) -> bool {
        self.contains(&|expr| match expr {
            Self::Call(function, _) => function.is_volatile(),
            _ => matches!(expr, Self::NextValue(_)),
        })
    }

    /// Whether it may draw from a sequence, as any subplan may.
    pub fn draws(&self) -> bool {
        self.contains(&|expr| matches!(expr, Self::NextValue(_)) || expr.as_subplan().is_some())
    }

    /// Whether it takes or frees an advisory lock.
    pub fn calls_locks(&self) -> bool {
        self.contains(&|expr| {
            matches!(expr, Self::Call(function, _) if function.is_volatile() && function.name().contains("advisory"))
        })
    }

    /// Whether evaluating it may do more than give a value: draw from a sequence, or take or free a lock.
    pub fn has_effect(&self) -> bool {
        self.contains(&|expr| match expr {
            Self::Call(function, _) => {
                function.is_volatile()
                    && (function.name().contains("advisory") || expr.as_subplan().is_some())
            }
            _ => matches!(expr, Self::NextValue(_)),
        })
    }

    /// Whether it is or holds a `currval` or a `lastval`, whose value depends on the draws before it.
    pub fn reads_last_draw(&self) -> bool {
        self.contains(&|expr| {
            matches!(expr, Self::Call(function, _) if matches!(function.name(), "current value" | "lastval"))
        })
    }

    /// Whether it may differ for rows whose values are equal, as `date + period` does for `1 mon` and `30 days`.
    pub fn tells_equals_apart(&self) -> bool {
        self.contains(&|expr| match expr {
            Self::Cast(cast, operand) => cast.from.has_spellings() && !operand.is_constant(),
            Self::Call(function, args) => args.iter().enumerate().any(|(at, arg)| {
                let slot = function.signature().param(at);
                !arg.is_constant() && !matches!(slot, Slot::Exactly(ty) if !ty.has_spellings())
            }),
            _ => false,
        })
    }

    /// Whether it reads the time.
    pub fn uses_now(&self) -> bool {
        self.contains(&|expr| matches!(expr, Self::Now))
    }

    /// Whether it reads no column and is not volatile, and so has one value for a whole statement.
    pub fn is_constant(&self) -> bool {
        !self.contains(&|expr| matches!(expr, Self::Column(_))) && !self.is_volatile()
    }

    /// Whether evaluating it may give an error, apart from the limits on a row's size and fuel.
    pub fn can_fail(&self) -> bool {
        self.contains(&|expr| {
            matches!(expr, Self::Fail(_) | Self::NextValue(_) | Self::Cast(..) | Self::Call(..))
        })
    }

    /// Whether no value makes it fail, given the resources. Unlike [`can_fail`](Self::can_fail), this knows the
    /// functions that indexes most often have.
    pub fn takes_any_value(&self) -> bool {
        !self.contains(&|expr| match expr {
            Self::Call(function, _) => match function.name() {
                "lower" | "upper" | "older upper" | "md5" => false,
                "->" | "->>" => *function.signature().param(0) != Slot::Exactly(Type::Jsonb),
                _ => true,
            },
            _ => matches!(expr, Self::Fail(_) | Self::NextValue(_) | Self::Cast(..)),
        })
    }

    /// Leaves in `tests` those that may be tried on a row which their author is not to see, and gives
    /// the others. They cannot fail, and together cannot use up a row's fuel, however large its values.
    pub fn keep_leakproof(tests: &mut Vec<Expr>) -> Vec<Expr> {
        Self::keep_leakproof_after(&[], tests)
    }

    /// Likewise, if some `earlier` tests are tried on that row too.
    pub fn keep_leakproof_after(earlier: &[&Expr], tests: &mut Vec<Expr>) -> Vec<Expr> {
        let add = |(mut nodes, mut fuel): (usize, u64), test: &Expr| {
            test.visit(&mut |node| {
                (nodes, fuel) = (nodes + 1, fuel.saturating_add(node.most_fuel()));
            });
            (nodes, fuel)
        };
        let mut kept = earlier.iter().copied().fold((0, 0), add);
        let is_risky = |test: &mut Expr| {
            let (nodes, fuel) = add(kept, test);
            let is_risky =
                nodes > MAX_LEAKPROOF_NODES || fuel > MAX_LEAKPROOF_FUEL || test.can_fail();
            kept = if is_risky { kept } else { (nodes, fuel) };
            is_risky
        };
        tests.extract_if(.., is_risky).collect()
    }

    /// The most fuel that this one node may spend on any row, or `u64::MAX` if it may also hold too
    /// much. Even a constant one tells of a row if it fails, since the row decides whether it is reached.
    fn most_fuel(&self) -> u64 {
        // A comparison stops at the end of the smaller value, but numbers are first given one scale.
        let against = |constant: &Value| match constant {
            Value::Numeric(_) | Value::Json(_) | Value::Array(_) | Value::Record(_) => None,
            Value::Caseless(text) => Some(NODE_FUEL + 4 * text.len() as u64),
            scalar => Some(NODE_FUEL + scalar.fuel() / 8),
        };
        // An operand that is not simply borrowed is measured.
        let to_hold = |operand: &Expr| match operand {
            Self::Column(_) | Self::Literal(_) => 0,
            _ if operand.is_boolean() => 0,
            _ => fuel::COMPARISON / 2,
        };
        let is_of_row = |expr: &Expr| {
            !expr.contains(&|node| !matches!(node, Self::Column(_) | Self::Coalesce(_)))
        };
        let has_case = |expr: &Expr| expr.contains(&|node| matches!(node, Self::Case { .. }));
        match self {
            Self::Array(_) => u64::MAX,
            Self::IsNull(operand) => to_hold(operand),
            Self::Compare(_, a, _) | Self::NotDistinct(a, _) if a.is_boolean() => NODE_FUEL,
            Self::Compare(_, a, b) | Self::NotDistinct(a, b) => {
                match a.as_literal().or(b.as_literal()).and_then(against) {
                    Some(fuel) => fuel,
                    // The left side is held while a `CASE` on the right compares, and so on down.
                    None if to_hold(a) > 0 && has_case(b) => u64::MAX,
                    None => fuel::COMPARISON + to_hold(a) + to_hold(b),
                }
            }
            // A parameter may turn out to be anything.
            Self::Any(_, value, array) => match (value.as_literal(), array.as_literal()) {
                (Some(value), None) if is_of_row(array) && against(value).is_some() => {
                    3 * fuel::COMPARISON
                }
                (None, Some(list)) if is_of_row(value) => {
                    let list = list.as_array().unwrap_or_default().iter();
                    list.map(|element| against(element).unwrap_or(fuel::COMPARISON)).sum()
                }
                _ => u64::MAX,
            },
            _ => 0,
        }
    }

    /// Whether its form alone shows that it is a boolean.
    pub fn is_boolean(&self) -> bool {
        match self {
            Self::Literal(value) => matches!(value, Value::Bool(_)),
            Self::Case { otherwise, .. } => otherwise.is_boolean(),
            Self::Coalesce(all) => all.iter().any(Self::is_boolean),
            Self::Compare(..) | Self::NotDistinct(..) | Self::Any(..) | Self::IsNull(_) => true,
            Self::Not(_) | Self::And(_) | Self::Or(_) => true,
            _ => false,
        }
    }

    /// Whether it is surely NULL when the columns that pass `null` are.
    pub fn propagates_null(&self, null: &impl Fn(usize) -> bool) -> bool {
        match self {
            Self::Column(column) => null(*column),
            Self::Literal(value) => value.is_null(),
            Self::Any(_, _, array) => array.propagates_null(null),
            Self::Call(function, _) if !function.is_strict() => false,
            Self::Compare(..) | Self::Not(_) | Self::Cast(..) | Self::Call(..) => {
                self.children().any(|child| child.propagates_null(null))
            }
            Self::Coalesce(all) => all.iter().all(|child| child.propagates_null(null)),
            _ => false,
        }
    }

    /// Whether it is surely not true when the columns that pass `null` are NULL.
    pub fn is_null_rejecting(&self, null: &impl Fn(usize) -> bool) -> bool {
        match self {
            Self::And(all) => all.iter().any(|child| child.is_null_rejecting(null)),
            Self::Or(all) => all.iter().all(|child| child.is_null_rejecting(null)),
            Self::Any(_, value, _) if value.propagates_null(null) => true,
            Self::Not(operand) if let Self::IsNull(tested) = &**operand => {
                tested.propagates_null(null)
            }
            _ => self.propagates_null(null),
        }
    }
}
