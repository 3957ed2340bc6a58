//! Finds the tests whose form a statement's parameters decide, such as `$1 IS NULL OR id = $1`.
//!
//! A plan for any parameters can take no key from those. It suits only the runs in which they pass every row.

use weir_expr::{Context, Expr};
use weir_plan::{Catalog, Plan, Sieve};
use weir_types::{Value, fuel};

use super::Compiled;
use super::facts::has_params;
use super::long_lists::as_long_list;
use super::query::tables_of;
use super::seek::whole_reads;
use crate::caveat::tests_of;
use crate::limits::CHEAP_FUEL;
use crate::step::Step;

/// Those of a statement.
#[derive(Clone, Default)]
pub(crate) struct Switches {
    /// For each, what is true of the parameters if it passes every row.
    when_off: Vec<Expr>,
    /// The lists that rows are tested against. A [long one](super::long_lists) is better written into a plan.
    lists: Vec<Expr>,
    /// The values that sparse indexes of its tables are for. Only a plan that has one written in can read such an index.
    sieved: Vec<Value>,
}

impl Switches {
    /// Those of `plan` that could shorten what its `compiled` plan reads.
    pub fn of(plan: &Plan, compiled: &Compiled, catalog: &Catalog) -> Switches {
        let general = &compiled.step;
        let is_list = |step: &Step| {
            step.access().is_some() && !matches!(step, Step::Scan(it) if it.is_single)
        };
        let (scans, reads_view) =
            (whole_reads(general) > 0, plan.operators().any(|it| matches!(it, Plan::View { .. })));
        // A read of a view that is planned for each run is not cached.
        if !(scans || !reads_view && general.all().any(is_list)) {
            return Switches::default();
        }
        let conditions = plan.operators().filter_map(|operator| match operator {
            Plan::Filter { predicate, .. } => Some(predicate),
            Plan::Join { residual, .. } => residual.as_ref(),
            _ => None,
        });
        let tests = conditions.flat_map(Expr::conjuncts).filter(|test| !test.is_constant());
        let switch = |test: &Expr| match test {
            Expr::Call(..) => {
                (scans && !reads_view && has_open_pattern(test)).then_some(Expr::FALSE)
            }
            _ => switch_of(test),
        };
        let mut lists = Vec::new();
        for test in general.all().filter(|_| !reads_view).flat_map(tests_of) {
            test.visit(&mut |node| {
                if let Expr::Any(_, _, list) = node
                    && let Expr::Param(number) = **list
                {
                    let constant =
                        number.checked_sub(compiled.params).map(|it| compiled.constants.get(it));
                    lists.extend(constant.map_or(Some(&**list), |it| Some(&it?.expr)).cloned());
                }
            });
        }
        let indexes = tables_of(plan).into_iter().flat_map(|table| catalog.indexes_of(table));
        let sieves = indexes.filter(|_| !reads_view).filter_map(|index| index.sieve());
        let sieved = sieves.flat_map(Sieve::values).cloned().collect();
        Switches { when_off: tests.filter_map(switch).collect(), lists, sieved }
    }

    pub fn may_give_keys(&self) -> bool {
        !self.when_off.is_empty()
    }

    /// Whether the general plan is as good as any for these parameters.
    pub fn are_off(&self, params: &[Value]) -> bool {
        let value =
            |it: &Expr| fuel::attempt(CHEAP_FUEL, || it.eval(&[], &Context::new(params, 0)))?.ok();
        self.when_off.iter().all(|it| value(it).is_some_and(|it| it.is_true()))
            && !self.sieved.iter().any(|it| params.contains(it))
            && self.lists.iter().filter_map(value).all(|it| as_long_list(&it).is_none())
    }
}

fn is_given(expr: &Expr) -> bool {
    expr.is_constant() && has_params(expr) && !expr.uses_now()
}

fn switch_of(test: &Expr) -> Option<Expr> {
    match test {
        Expr::Or(branches) if branches.iter().any(is_given) => {
            Some(Expr::or(branches.iter().filter(|it| is_given(it)).cloned()))
        }
        Expr::Or(branches) => {
            branches.iter().flat_map(Expr::conjuncts).any(is_given).then_some(Expr::FALSE)
        }
        Expr::Case { branches, .. } => {
            branches.iter().any(|(when, _)| is_given(when)).then_some(Expr::FALSE)
        }
        Expr::Compare(_, a, b) => [a, b].into_iter().find_map(|side| match &**side {
            Expr::Coalesce(all) if is_given(&all[0]) && !side.is_constant() => {
                Some(all[0].clone().is_null())
            }
            Expr::Case { .. } if !side.is_constant() => switch_of(side),
            _ => None,
        }),
        _ => None,
    }
}

/// Whether `test` might give a [prefix](super::prefix) once its pattern is known.
fn has_open_pattern(test: &Expr) -> bool {
    let Expr::Call(function, args) = test else { return false };
    super::prefix::reader_of(function.name()).is_some()
        && matches!(&args[..], [Expr::Column(_), pattern] if is_given(pattern))
}
