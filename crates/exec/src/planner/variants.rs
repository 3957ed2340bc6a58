//! Other blocks with the same rows, which are tried when a block as written reads far more than it gives.
//!
//! Each has one more source to start from, or is split in two.

use std::borrow::Cow;

use itertools::Itertools;
use weir_expr::Expr;
use weir_plan::{JoinKind, Plan};
use weir_types::Result;

use super::block::{Block, Test, members};
use super::estimate::{PAGE_ROWS, Planned, Want};
use super::facts::{equality, list_of_rows, lists, where_true};
use super::seek::whole_reads;
use super::{Planner, sorted, union};
use crate::limits::{MAX_BLOCK_JOINS, MAX_BRANCHES, MAX_VARIANTS};
use crate::step::{Access, Limit, Step};

impl Planner<'_> {
    pub(super) fn best_variant(&mut self, mut block: Block, want: &Want) -> Result<Planned> {
        let mut best = self.arrange(&block, want)?;
        if self.filters_sequence
            && matches!(&block.sources[..], [only] if !matches!(*only.plan, Plan::Table { .. }))
        {
            return Ok(best);
        }
        let sampled = self.samples.map(|_| block.clone());
        for _ in 0..MAX_VARIANTS {
            let (mut chosen, mut crossed) = (None, None);
            if best.is_single && best.is_keyed()
                || self.tries_left == 0
                || block.sources.len() > MAX_BLOCK_JOINS
            {
                return Ok(best);
            }
            let is_sorted = want.rows.is_some() && best.ordered < want.order.len();
            let ranked = is_sorted.then(|| self.with_materialized_firsts(&block)).flatten();
            let listed = from_lists(&block)?;
            let lists = listed.len();
            let variants = [
                listed,
                from_subqueries(&block),
                self.with_rankings(ranked.as_ref().unwrap_or(&block), want, &best)?,
            ];
            for (nth, variant) in variants.into_iter().flatten().take(MAX_VARIANTS).enumerate() {
                let mut planned = self.arrange(&variant, want)?;
                // A list that leads to no index would only multiply the rows.
                if nth < lists
                    && !planned.is_keyed()
                    && whole_reads(&planned.step) >= whole_reads(&best.step).max(1)
                {
                    continue;
                }
                // The rows are the same, and the least guess has seen every key.
                best.rows = best.rows.min(planned.rows);
                planned.rows = best.rows;
                if planned.effort(want) < 0.9 * best.effort(want) {
                    (best, chosen) = (planned, Some(variant));
                } else if nth < lists && lengthens_key(&planned, &best) {
                    crossed = Some(planned);
                }
            }
            let Some(chosen) = chosen else {
                // Guesses cannot tell whether each pair of two lists costs less than all the rows of one.
                let Some(crossed) = crossed.filter(|_| self.may_race(&block)) else { break };
                return Ok(best.wrap(|step| Step::race(vec![crossed.step, *step])));
            };
            block = chosen;
        }
        self.with_splits(&block, sampled, want, best)
    }

    /// The `best` plan for `block`, unless its branches are better read apart. If there are samples, that was `sampled` at first.
    fn with_splits(
        &mut self,
        block: &Block,
        mut sampled: Option<Block>,
        want: &Want,
        mut best: Planned,
    ) -> Result<Planned> {
        let is_repeatable = !block.sources.iter().any(|source| self.is_volatile(&source.plan));
        let is_poor = best.effort(want) > PAGE_ROWS.powi(4) || !best.is_keyed();
        let (mut rival, mut has_split) = (None, false);
        for Split { replaced, branches } in splits(block, want) {
            // A walk under a limit only seems cheaper than the branches that have been found.
            let is_settled = replaced.is_none() && best.is_keyed() && has_split && self.is_ad_hoc();
            if is_settled || !is_poor || !is_repeatable || self.tries_left == 0 {
                continue;
            }
            let branches = branches.into_iter().map(|test| with_test(block, replaced, test));
            let Some(branches) = branches.collect::<Option<Vec<_>>>() else { continue };
            let planned = branches.iter().map(|branch| {
                let guessed = self.arrange(branch, want)?;
                self.by_samples([branch, branch], want, guessed)
            });
            let planned = planned.collect::<Result<_>>()?;
            let planned = union(planned, want);
            best.rows = best.rows.min(planned.rows);
            if planned.is_keyed() && planned.effort(want) < 0.5 * best.effort(want) {
                (best, sampled, rival, has_split) = (planned, None, None, true);
                continue;
            }
            if planned.effort(want) < 0.5 * best.effort(want) {
                (best, sampled) = (planned, None);
            }
            if replaced.is_some() && rival.is_none() && !best.is_keyed() {
                rival = self.by_ranges(block, &branches)?;
            }
        }
        let best = match sampled {
            Some(written) => self.by_samples([&written, block], want, best)?,
            None => best,
        };
        let Some(rival) = rival else { return Ok(best) };
        let order = want.order.iter().copied().take(best.ordered).collect();
        let rival = sorted(rival, Limit { order, ..Limit::default() }).step;
        Ok(best.wrap(|step| Step::race([step.plans(), &[rival]].concat())))
    }

    /// The union of the `branches` of `block`, if each begins with a list or a range. A range is guessed to be long, so
    /// that can only be a rival.
    fn by_ranges(&mut self, block: &Block, branches: &[Block]) -> Result<Option<Planned>> {
        if !(self.may_race(block) && self.is_ad_hoc()) {
            return Ok(None);
        }
        let planned = branches.iter().map(|branch| self.arrange(branch, &Want::default()));
        let planned = union(planned.collect::<Result<_>>()?, &Want::default());
        // Ranges of one index, as a keyset has, are read as one already.
        let is_spread = !planned.step.accesses().iter().map(|it| it.index).all_equal();
        Ok((is_spread && planned.step.starts().is_some()).then_some(planned))
    }
}

/// Whether `variant` reads a table's index by more of its columns than the `best` plan does, and keeps its order.
fn lengthens_key(variant: &Planned, best: &Planned) -> bool {
    let usual = best.step.accesses();
    let is_longer = |access: &&Access| {
        let is_shorter = |it: &&Access| {
            it.index == access.index && (1..access.key.len()).contains(&it.key.len())
        };
        !access.is_virtual && usual.iter().any(is_shorter)
    };
    variant.is_keyed()
        && variant.ordered >= best.ordered
        && variant.step.accesses().iter().any(is_longer)
}

/// Tests that might each be served by another index.
struct Split {
    /// The place of the block's test that they stand for, if they do.
    replaced: Option<usize>,
    /// Each of the block's rows passes exactly one.
    branches: Vec<Expr>,
}

/// `block` with `test` in place of the one that is `replaced`.
fn with_test<'p>(block: &Block<'p>, replaced: Option<usize>, test: Expr) -> Option<Block<'p>> {
    let mut branch = block.clone();
    replaced.into_iter().for_each(|at| _ = branch.tests.remove(at));
    branch.add_leakproof(test)?;
    branch.settle();
    Some(branch)
}

/// For a test like `id IN (1, 2, 3)`, the block with that list as a source.
fn from_lists<'p>(block: &Block<'p>) -> Result<Vec<Block<'p>>> {
    let mut variants = Vec::new();
    let tests = block.tests.iter().filter(|test| test.owner.is_none());
    let of_test = |test: &Test| {
        let single = lists(&test.expr).into_iter().map(|(column, list)| (vec![column], list));
        single.chain(list_of_rows(&test.expr))
    };
    for (columns, list) in tests.flat_map(of_test).take(MAX_VARIANTS) {
        let column = columns[0];
        let is_listed = block.sources.iter().any(|source| *source.plan == list);
        let is_inner = |&it: &usize| block.sources[block.source_of(it)].kind == JoinKind::Inner;
        let is_fixed = |&it: &usize| block.is_fixed(&Expr::Column(it));
        if columns.iter().all(is_inner) && !is_listed && !columns.iter().all(is_fixed) {
            let mut variant = block.clone();
            // The join does all that a plain `IN` would, since NULL then matches nothing.
            let is_same = |test: &mut Test| {
                test.owner.is_none()
                    && matches!(test.expr, Expr::Any(..))
                    && lists(&test.expr) == [(column, list.clone())]
            };
            let null_safe = variant.tests.extract_if(.., is_same).count() == 0;
            let added = 1 << variant.sources.len();
            // That test may be what hides a row, so any that could tell of it waits for the list.
            for test in variant.tests.iter_mut().filter(|test| !(null_safe || test.is_leakproof)) {
                test.after |=
                    if test.after >> block.source_of(column) & 1 == 1 { added } else { 0 };
            }
            for (item, column) in variant.add_source(Cow::Owned(list), JoinKind::Inner).zip(columns)
            {
                let test = equality(Expr::Column(column), Expr::Column(item), null_safe);
                variant.add_test(test, 0, None)?;
            }
            variant.settle();
            variants.push(variant);
        }
    }
    Ok(variants)
}

/// For a test like `author IN (SELECT ...)`, the block with an inner join to that subquery's distinct values.
pub(super) fn from_subqueries<'p>(block: &Block<'p>) -> Vec<Block<'p>> {
    let variant = |nth: usize| {
        let (source, matched) = (&block.sources[nth], block.matched_columns(nth)?);
        let place =
            |column| matched.iter().position(|&c| c == column).map_or(Expr::NULL, Expr::Column);
        let exprs = (0..source.columns.len()).map(place).collect();
        let distinct = source.plan.clone().into_owned().aggregate(matched.clone(), Vec::new());
        let mut variant = block.clone();
        variant.sources[nth].plan = Cow::Owned(distinct.project(exprs));
        variant.make_inner(nth);
        variant.settle();
        Some(variant)
    };
    members(block.all())
        .filter(|&nth| block.sources[nth].kind == JoinKind::Semi)
        .filter_map(variant)
        .collect()
}

fn splits(block: &Block, want: &Want) -> Vec<Split> {
    let tests = block
        .tests
        .iter()
        .enumerate()
        .filter(|(_, test)| test.owner.is_none() && test.is_leakproof);
    let branches = tests.filter_map(|(place, test)| match &test.expr {
        Expr::Or(branches) if branches.len() <= MAX_BRANCHES => {
            let only = |at: usize| {
                let earlier =
                    branches[..at].iter().map(|branch| !where_true(branch.clone()).is_true());
                Expr::and(earlier.chain([branches[at].clone()]))
            };
            Some(Split { replaced: Some(place), branches: (0..branches.len()).map(only).collect() })
        }
        _ => None,
    });
    // No index can start with a column in the order `DESC NULLS LAST`.
    let first = block.order.iter().find(|(expr, _)| !block.is_fixed(expr) && want.rows.is_some());
    let unusual =
        first.filter(|(expr, key)| expr.as_column().is_some() && key.descending != key.nulls_first);
    let by_null = unusual.map(|(expr, _)| vec![!expr.clone().is_null(), expr.clone().is_null()]);
    branches
        .take(MAX_VARIANTS)
        .chain(by_null.map(|branches| Split { replaced: None, branches }))
        .collect()
}
