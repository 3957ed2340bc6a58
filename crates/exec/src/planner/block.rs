//! A tree of joins, filters and projections, flattened so that its inputs can be joined in any order.
//!
//! The inputs are its *sources*, whose columns are numbered one after another. The right side of an
//! outer, semi or anti join is always one source.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;

use itertools::Itertools;
use weir_expr::{Comparison, Expr, SortKey};
use weir_plan::{Catalog, JoinKind, Plan};
use weir_types::{Error, HashSet, Result, SqlState};

use super::check_constants;
use super::facts::{
    as_equality, as_pin, bounds, equality, is_known, nodes, reads_only_sign, shared_equalities,
    where_true,
};
use crate::limits::{MAX_BLOCK_JOINS, MAX_BLOCK_TESTS, MAX_INLINED_NODES};
use crate::step::Bounds;

/// A set of sources, with a bit for each.
pub(super) type Sources = u128;

#[derive(Clone, Default)]
pub(super) struct Block<'p> {
    pub sources: Vec<Source<'p>>,
    /// Those that can fail are in the order in which they were written, innermost first. Of the tests that fall
    /// due together, they are tried last.
    pub tests: Vec<Test>,
    pub classes: Vec<Class>,
    pub outputs: Vec<Expr>,
    /// The wanted order: what each key sorts by, and how.
    pub order: Vec<(Expr, SortKey)>,
    /// The roots of the rankings that have been added, and those rankings.
    pub ranked: Sources,
    joins: usize,
}

#[derive(Clone)]
pub(super) struct Source<'p> {
    pub plan: Cow<'p, Plan>,
    pub columns: Range<usize>,
    /// How it is joined to those before it.
    pub kind: JoinKind,
}

#[derive(Clone)]
pub(super) struct Test {
    pub expr: Expr,
    /// The sources that must have been joined before it is tried. If it can fail, those are all that
    /// it was written above, and so it comes after their tests.
    pub after: Sources,
    /// The source whose rows it matches, if that is not joined by an inner join.
    pub owner: Option<usize>,
    pub is_leakproof: bool,
}

/// Columns of inner sources that are all equal. It stands for the tests that say so.
#[derive(Clone)]
pub(super) struct Class {
    pub columns: Vec<usize>,
    /// What they equal, if that is known.
    pub value: Option<Expr>,
    /// Whether they may all be NULL.
    pub null_safe: bool,
}

/// What is above an operator that is being flattened.
#[derive(Clone, Copy)]
struct Above<'c> {
    catalog: &'c Catalog,
    has_join: bool,
    /// By how much writing projections into it has made an expression grow.
    growth: usize,
}

/// Whether `plan` draws or locks to test the rows of one source. That stays above whichever way is chosen to find them.
pub(super) fn is_filter_with_effect(plan: &Plan) -> bool {
    let Plan::Filter { input, predicate } = plan else { return false };
    predicate.has_effect() && !input.operators().any(|it| matches!(it, Plan::Join { .. }))
}

impl<'p> Block<'p> {
    /// The block for the rows of `plan` that pass `tests`, unless it is a projection or a filter that must stay as it is.
    pub fn of(
        plan: &'p Plan,
        tests: &[Expr],
        order: &[SortKey],
        catalog: &Catalog,
    ) -> Result<Option<Block<'p>>> {
        let (mut block, above) = (Block::default(), Above { catalog, has_join: false, growth: 1 });
        let (outputs, scope) = match plan {
            Plan::Project { input, exprs } => {
                let is_large = |column: usize| nodes(&exprs[column]) > MAX_INLINED_NODES;
                if exprs.iter().any(Expr::is_volatile)
                    || tests.iter().flat_map(Expr::columns).any(is_large)
                {
                    return Ok(None);
                }
                let (below, scope) = block.flatten(input, above)?;
                (exprs.iter().map(|expr| expr.substitute(&below)).collect(), scope)
            }
            _ if is_filter_with_effect(plan) => return Ok(None),
            _ => block.flatten(plan, above)?,
        };
        for test in tests {
            block.add_test(
                block.with_held(test.substitute(&outputs), None, catalog),
                scope,
                None,
            )?;
        }
        block.order = order
            .iter()
            .map(|&key| (block.key_with_held(outputs[key.column].clone(), catalog), key))
            .collect();
        block.outputs = outputs;
        block.settle();
        Ok(Some(block))
    }

    /// Adds the sources and tests of `plan`. Gives its columns, and those sources.
    fn flatten(&mut self, plan: &'p Plan, above: Above) -> Result<(Vec<Expr>, Sources)> {
        match plan {
            _ if is_filter_with_effect(plan) => {}
            Plan::Filter { input, predicate } if !(above.has_join && predicate.is_volatile()) => {
                let (columns, scope) = self.flatten(input, above)?;
                let predicate = self.with_held(predicate.substitute(&columns), None, above.catalog);
                self.add_test(predicate, scope, None)?;
                return Ok((columns, scope));
            }
            Plan::Project { input, exprs } => {
                let growth = above.growth * exprs.iter().map(nodes).max().unwrap_or(1);
                // A join could not use a value as its key if computing that might fail.
                let must_stay =
                    |expr: &Expr| expr.is_volatile() || above.has_join && expr.can_fail();
                if growth <= MAX_INLINED_NODES && !exprs.iter().any(must_stay) {
                    let (below, scope) = self.flatten(input, Above { growth, ..above })?;
                    return Ok((exprs.iter().map(|expr| expr.substitute(&below)).collect(), scope));
                }
            }
            Plan::Join { kind, left, right, on, residual }
                if self.joins < MAX_BLOCK_JOINS
                    && !(above.has_join && residual.as_ref().is_some_and(Expr::is_volatile)) =>
            {
                self.joins += 1;
                let above = Above { has_join: true, ..above };
                let (mut columns, of_left) = self.flatten(left, above)?;
                let ((mut others, of_right), owner) = match kind {
                    JoinKind::Inner => (self.flatten(right, above)?, None),
                    _ => (self.add_leaf(right, *kind), Some(self.sources.len() - 1)),
                };
                let (scope, width) = (of_left | of_right, columns.len());
                for key in on {
                    let (a, b) = (columns[key.left].clone(), others[key.right].clone());
                    let test = self.with_held(equality(a, b, key.null_safe), owner, above.catalog);
                    self.add_test(test, scope, owner)?;
                }
                columns.append(&mut others);
                if let Some(residual) = residual {
                    let test = self.with_held(residual.substitute(&columns), owner, above.catalog);
                    self.add_test(test, scope, owner)?;
                }
                columns.truncate(if kind.keeps_right() { columns.len() } else { width });
                return Ok((columns, scope));
            }
            _ => {}
        }
        Ok(self.add_leaf(plan, JoinKind::Inner))
    }

    fn add_leaf(&mut self, plan: &'p Plan, kind: JoinKind) -> (Vec<Expr>, Sources) {
        let columns = self.add_source(Cow::Borrowed(plan), kind);
        (columns.map(Expr::Column).collect(), 1 << (self.sources.len() - 1))
    }

    /// Adds a source, and gives its columns.
    pub fn add_source(&mut self, plan: Cow<'p, Plan>, kind: JoinKind) -> Range<usize> {
        assert!(self.sources.len() < Sources::BITS as usize);
        let start = self.sources.last().map_or(0, |last| last.columns.end);
        let columns = start..start + plan.width();
        self.sources.push(Source { plan, columns: columns.clone(), kind });
        columns
    }

    /// Adds a condition that was written above the sources in `scope`.
    pub fn add_test(
        &mut self,
        condition: Expr,
        scope: Sources,
        owner: Option<usize>,
    ) -> Result<()> {
        // Tests of one source share each row's fuel, though they may come from many conditions.
        let sources = self.sources_of(&condition);
        let earlier =
            self.tests.iter().filter(|test| test.is_leakproof && test.after & sources != 0);
        let earlier = earlier.map(|test| &test.expr).collect_vec();
        check_constants(earlier.iter().copied().chain([&condition]))?;
        let mut leakproof = condition.into_conjuncts();
        // Each branch of an `OR` may repeat the equality on which two sources are joined.
        let shared = leakproof.iter().flat_map(shared_equalities);
        let shared =
            shared.filter(|it| self.sources_of(it).count_ones() > 1).cloned().collect_vec();
        leakproof.extend(shared);
        let mut risky = Expr::keep_leakproof(&mut leakproof);
        // What may become a key is spared that, or many tests in a view would make its reads scan.
        let pinned = |test: &Expr| as_pin(test).map(|pin| pin.column);
        let equates_columns =
            |test: &Expr| matches!(as_equality(test), Some((Expr::Column(_), Expr::Column(_), _)));
        let is_key = |test: &Expr| match pinned(test) {
            Some(column) => earlier.iter().all(|other| pinned(other) != Some(column)),
            None => equates_columns(test),
        };
        let counted = earlier.iter().copied().filter(|test| !equates_columns(test)).collect_vec();
        let mut others = leakproof.iter().filter(|test| !is_key(test)).cloned().collect();
        let excess = HashSet::from_iter(Expr::keep_leakproof_after(&counted, &mut others));
        risky.extend(leakproof.extract_if(.., |test| excess.contains(test)));
        if self.tests.len() + leakproof.len() > MAX_BLOCK_TESTS {
            return Err(Error::new(SqlState::STATEMENT_TOO_COMPLEX, "statement is too complex")
                .with_hint("Use fewer conditions, or gather their values in a list or an array."));
        }
        for expr in leakproof.into_iter().map(where_true) {
            let after = self.sources_of(&expr);
            self.tests.push(Test { expr, after, owner, is_leakproof: true });
        }
        // These stay one test, because under `AND` a false operand outweighs a failing one.
        if !risky.is_empty() {
            let expr = Expr::and(risky);
            let after = scope | self.sources_of(&expr);
            self.tests.push(Test { expr, after, owner, is_leakproof: false });
        }
        Ok(())
    }

    /// Adds a condition that takes the place of a leakproof test, if all of it is leakproof here too. It may be
    /// what hides a row, and would otherwise be tried only after the tests that could tell of that row.
    pub fn add_leakproof(&mut self, condition: Expr) -> Option<()> {
        let first = self.tests.len();
        self.add_test(condition, 0, None).ok()?;
        self.tests[first..].iter().all(|test| test.is_leakproof).then_some(())
    }

    /// Makes inner joins of the outer ones whose padded rows would be dropped, and gathers the classes.
    ///
    /// A source that can fail stays outer if rows are dropped before it. It could otherwise be read first, and fail on
    /// a row that a view hides.
    pub fn settle(&mut self) {
        for nth in (0..self.sources.len()).rev() {
            let is_padding = |column: usize| self.sources[nth].columns.contains(&column);
            let rejects = |test: &Test| {
                test.owner.is_none()
                    && test.after >> nth & 1 == 1
                    && test.expr.is_null_rejecting(&is_padding)
            };
            let Source { kind, plan, .. } = &self.sources[nth];
            if *kind == JoinKind::Left
                && self.tests.iter().any(rejects)
                && !(plan.can_fail_on_a_row() && self.drops_rows_before(nth))
            {
                self.make_inner(nth);
            }
        }
        for test in std::mem::take(&mut self.tests) {
            let is_inner = |nth: usize| self.sources[nth].kind == JoinKind::Inner;
            let is_plain =
                test.owner.is_none() && test.is_leakproof && members(test.after).all(is_inner);
            if !(is_plain && self.absorb(&test.expr)) {
                self.tests.push(test);
            }
        }
    }

    /// Whether the sources before the `nth` may give fewer rows than their tables hold.
    fn drops_rows_before(&self, nth: usize) -> bool {
        let is_whole = |source: &Source| match source.kind {
            JoinKind::Inner => matches!(*source.plan, Plan::Table { .. }),
            kind => kind == JoinKind::Left,
        };
        !self.sources[..nth].iter().all(is_whole)
            || self.tests.iter().any(|test| test.owner.is_none() && test.after >> nth == 0)
    }

    /// Takes out the tests that read no row, and so say whether any need be read.
    pub fn take_constant_tests(&mut self) -> Vec<Expr> {
        let is_constant =
            |test: &mut Test| test.after == 0 && test.owner.is_none() && test.is_leakproof;
        self.tests.extract_if(.., is_constant).map(|test| test.expr).collect()
    }

    pub fn make_inner(&mut self, nth: usize) {
        self.sources[nth].kind = JoinKind::Inner;
        self.tests.iter_mut().for_each(|test| _ = test.owner.take_if(|owner| *owner == nth));
    }

    /// Makes `test` part of a class if it can be, and says whether it did.
    fn absorb(&mut self, test: &Expr) -> bool {
        let (columns, value, null_safe) = match (as_pin(test), as_equality(test)) {
            (Some(pin), _) => (vec![pin.column], Some(pin.value), pin.null_safe),
            (_, Some((&Expr::Column(a), &Expr::Column(b), safe))) if a != b => {
                (vec![a, b], None, safe)
            }
            _ => return false,
        };
        let meets = |class: &Class| columns.iter().any(|column| class.columns.contains(column));
        let values =
            self.classes.iter().filter(|class| meets(class)).flat_map(|class| &class.value);
        if !values.chain(&value).all_equal() {
            return false;
        }
        let mut merged = Class { columns: columns.clone(), value, null_safe };
        for class in self.classes.extract_if(.., |class| meets(class)) {
            merged.columns.extend(class.columns);
            merged.value = merged.value.or(class.value);
            merged.null_safe &= class.null_safe;
        }
        merged.columns.sort_unstable();
        merged.columns.dedup();
        self.classes.push(merged);
        true
    }

    pub fn source_of(&self, column: usize) -> usize {
        self.sources.partition_point(|source| source.columns.end <= column)
    }

    pub fn sources_of(&self, expr: &Expr) -> Sources {
        let mut sources = 0;
        expr.visit(&mut |node| sources |= node.as_column().map_or(0, |c| 1 << self.source_of(c)));
        sources
    }

    pub fn all(&self) -> Sources {
        (1 << self.sources.len()) - 1
    }

    pub fn class_of(&self, column: usize) -> Option<&Class> {
        self.classes.iter().find(|class| class.columns.contains(&column))
    }

    /// `column`, and the others that equal it.
    pub fn equals(&self, column: usize) -> impl Iterator<Item = usize> {
        let others = self.class_of(column).into_iter().flat_map(|class| &class.columns);
        [column].into_iter().chain(others.copied().filter(move |&other| other != column))
    }

    /// Tests of `column` that follow from the bounds of other sources' columns which equal it, where it lacks its own.
    pub fn bounds_through_class(&self, column: usize) -> Vec<Expr> {
        let tests = self.tests.iter().filter(|test| test.owner.is_none() && test.is_leakproof);
        let of = |column: usize| {
            let own = tests.clone().filter(|test| test.after == 1 << self.source_of(column));
            bounds(own.map(|test| &test.expr), column)
        };
        let Some(theirs) = self.equals(column).skip(1).filter_map(of).reduce(Bounds::or) else {
            return Vec::new();
        };
        let own = of(column).unwrap_or_default();
        let edges = [
            (theirs.least.filter(|_| own.least.is_none()), [Comparison::Gt, Comparison::Ge]),
            (theirs.most.filter(|_| own.most.is_none()), [Comparison::Lt, Comparison::Le]),
        ];
        let test = |(edge, by): (Option<(Expr, bool)>, [Comparison; 2])| {
            let (value, is_included) = edge.filter(|(value, _)| is_known(value))?;
            Some(Expr::Column(column).compare(by[usize::from(is_included)], value))
        };
        edges.into_iter().filter_map(test).collect()
    }

    /// Whether `expr` is the same for all rows.
    pub fn is_fixed(&self, expr: &Expr) -> bool {
        let has_value = |column| self.class_of(column).is_some_and(|class| class.value.is_some());
        expr.as_column().map_or(expr.is_constant(), has_value)
    }

    /// The conditions on which a source that is not inner is joined.
    pub fn conditions(&self, nth: usize) -> impl Iterator<Item = &Test> {
        self.tests.iter().filter(move |test| test.owner == Some(nth))
    }

    /// The columns of source `nth`, counted from its first, if its only conditions equate those with others'.
    pub fn matched_columns(&self, nth: usize) -> Option<Vec<usize>> {
        let (own, mut matched) = (1 << nth, Vec::new());
        for test in self.conditions(nth) {
            let (a, b, _) = as_equality(&test.expr).filter(|_| test.is_leakproof)?;
            let (ours, theirs) = if self.sources_of(a) == own { (a, b) } else { (b, a) };
            let is_apart = self.sources_of(ours) == own && self.sources_of(theirs) & own == 0;
            matched.push(ours.as_column().filter(|_| is_apart)? - self.sources[nth].columns.start);
        }
        (!matched.is_empty()).then(|| matched.into_iter().unique().collect())
    }

    /// Makes source `nth` do nothing, since something else does its work.
    pub fn leave_out(&mut self, nth: usize) {
        let source = &mut self.sources[nth];
        source.plan = Cow::Owned(Plan::Constant { rows: Vec::new(), width: source.columns.len() });
        source.kind = JoinKind::Left;
        self.tests.retain(|test| test.owner != Some(nth));
    }

    /// Leaves out source `nth`, whose join on its `key` is known to drop and repeat no row, unless something reads a
    /// column of it. Those that have `copies` in another source are read from there.
    pub fn leave_out_if_unread(&mut self, nth: usize, key: &[usize], copies: &[(usize, usize)]) {
        let own = self.sources[nth].columns.clone();
        let copy = |column| copies.iter().find(|it| it.0 == column).map_or(column, |it| it.1);
        let tests = self.tests.iter().filter(|test| test.owner != Some(nth)).map(|test| &test.expr);
        let exprs = tests.chain(&self.outputs).chain(self.order.iter().map(|(expr, _)| expr));
        let mut equated = self.classes.iter().flat_map(|class| &class.columns);
        if exprs.flat_map(Expr::columns).any(|column| own.contains(&copy(column)))
            || equated.any(|column| own.contains(column) && !key.contains(column))
        {
            return;
        }
        self.leave_out(nth);
        self.classes.iter_mut().for_each(|class| class.columns.retain(|it| !own.contains(it)));
        self.classes.retain(|class| class.columns.len() + usize::from(class.value.is_some()) > 1);
        for expr in self.outputs.iter_mut().chain(self.order.iter_mut().map(|(expr, _)| expr)) {
            *expr = expr.map_columns(copy);
        }
        for mut test in std::mem::take(&mut self.tests) {
            test.expr = test.expr.map_columns(copy);
            test.after = test.after & !(1 << nth) | self.sources_of(&test.expr);
            self.tests.push(test);
        }
    }

    /// The sources that must be joined before source `nth`.
    pub fn prerequisites(&self, nth: usize) -> Sources {
        self.conditions(nth).fold(0, |all, test| all | test.after) & !(1 << nth)
    }

    /// All that must be true of its joined rows, the equalities of its classes first.
    pub fn filters(&self) -> impl Iterator<Item = Expr> {
        let equalities = self.classes.iter().flat_map(|class| {
            let others =
                class.columns[1..].iter().copied().map(Expr::Column).chain(class.value.clone());
            others.map(|other| equality(Expr::Column(class.columns[0]), other, class.null_safe))
        });
        equalities
            .chain(self.tests.iter().filter(|it| it.owner.is_none()).map(|it| it.expr.clone()))
    }

    /// Has all outputs but those that are `read` give NULL.
    pub fn keep_outputs(&mut self, read: &[usize]) {
        let unread = self.outputs.iter_mut().enumerate().filter(|(at, _)| !read.contains(at));
        unread.for_each(|(_, output)| *output = Expr::NULL);
    }

    /// Whether all that matters of the count in `column` is whether it is above zero, as for an `EXISTS`.
    pub fn reads_only_sign(&self, column: usize) -> bool {
        let exprs = self.outputs.iter().chain(self.order.iter().map(|(expr, _)| expr));
        let mut exprs = exprs.chain(self.tests.iter().map(|test| &test.expr));
        self.class_of(column).is_none() && exprs.all(|expr| reads_only_sign(expr, column))
    }

    /// The columns that anything in it reads.
    pub fn columns_named(&self) -> BTreeSet<usize> {
        let mut named = self.columns_used();
        named.extend(self.tests.iter().flat_map(|test| test.expr.columns()));
        named.extend(self.classes.iter().flat_map(|class| class.columns.iter().copied()));
        named
    }

    /// The columns that are read after their source has been joined, or while it is.
    pub fn columns_used(&self) -> BTreeSet<usize> {
        let spanning = self.tests.iter().filter(|test| {
            let is_inner = |nth: usize| self.sources[nth].kind == JoinKind::Inner;
            test.owner.is_some()
                || test.after.count_ones() > 1
                || !members(test.after).all(is_inner)
        });
        let exprs = self.outputs.iter().chain(self.order.iter().map(|(expr, _)| expr));
        let joined = self.classes.iter().filter(|class| class.value.is_none());
        let read = exprs.chain(spanning.map(|test| &test.expr)).flat_map(Expr::columns);
        read.chain(joined.flat_map(|class| class.columns.iter().copied())).collect()
    }
}

/// The numbers of some sources, in order.
pub(super) fn members(mut sources: Sources) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let nth = (sources != 0).then(|| sources.trailing_zeros() as usize)?;
        sources &= sources - 1;
        Some(nth)
    })
}
