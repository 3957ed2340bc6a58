//! Lets an index serve a key, an order or a test that is not of one table's columns: `lower(email)`, a
//! topic's videos by their number of likes, or a tag's posts by their date.
//!
//! The materialized join has a row for each row of a *root* table, with its key, the values to sort by, and the
//! columns by which it is looked up. Some of those come from *partners*, which are rows that the root's row
//! refers to by their primary keys. It is added to the block as one more source, joined to the root by
//! the root's key. A source stays only if it gives a column that the join lacks.
//!
//! A *thorough* ranking also applies the block's tests, and is looked up by its partners' columns. Whether
//! that is worth its writes depends on the data, so one is made only for a read that has proved wasteful.

use std::borrow::Cow;

use itertools::Itertools;
use weir_expr::Expr;
use weir_plan::{Derivation, Groups, JoinKind, Part, Plan, StoredJoin};
use weir_types::Result;

use super::joins::links;
use super::{Mapped, columns, is_storable, place};
use crate::planner::Planner;
use crate::planner::block::{Block, Class, Sources, Test, members};
use crate::planner::estimate::{Planned, Want};
use crate::planner::facts::{as_equality, as_pin, equality, is_known, is_unique, renumbered};
use weir_plan::in_turn;

/// What a materialized join would have to hold for one root.
struct Ranking {
    root: usize,
    /// How many columns its primary key has.
    key_columns: usize,
    /// The sources that are its partners, and the block's columns that are the primary key of each.
    partners: Vec<usize>,
    primary_keys: Vec<Vec<usize>>,
    /// The block's expressions that it is to be sorted or looked up by.
    exprs: Vec<Expr>,
    /// The partners' columns among those, by which it is looked up.
    partner_keys: Vec<usize>,
    /// The block's tests of partners. Whether a row passes them all is among those too.
    verdict: Vec<Expr>,
    /// Which of the block's columns each column of its parts is. A partner's marker, or a constant, is none.
    layout: Vec<Option<usize>>,
    /// The block's tests that its root must pass, over the root's own columns.
    tests: Vec<Expr>,
    /// Whether it is thorough, and some of those can fail. One without them is better than none.
    has_risky_tests: bool,
    join: StoredJoin,
}

/// A source of which each row of the root meets at most one row.
struct Partner {
    nth: usize,
    mapped: Mapped,
    /// The block's columns that are its primary key.
    primary: Vec<usize>,
    /// What gives that key: columns of the root or of an earlier partner, and constants.
    key: Vec<Expr>,
    null_safe: bool,
}

impl Planner<'_> {
    /// `block` with a materialized join added, in each way that might beat its `best` plan so far.
    pub(in crate::planner) fn with_rankings<'p>(
        &mut self,
        block: &Block<'p>,
        want: &Want,
        best: &Planned,
    ) -> Result<Vec<Block<'p>>> {
        let is_unordered = want.rows.is_some() && best.ordered < want.order.len();
        let mut variants = Vec::new();
        for root in members(block.all() & !block.ranked) {
            let Plan::Table { id: source, .. } = *block.sources[root].plan else { continue };
            let may_have_one = self.advisor.is_some() || self.find_join(source, |_| true).is_some();
            if !(self.reads_views && self.uses_materialized && may_have_one) {
                continue;
            }
            // Without an advisor, either kind may be there.
            let kinds = [
                (true, self.is_thorough()),
                (
                    false,
                    (is_unordered || !best.is_keyed())
                        && !(self.is_thorough() && self.advisor.is_some()),
                ),
            ];
            for (is_thorough, _) in kinds.into_iter().filter(|(_, is_tried)| *is_tried) {
                let is_ordered = is_unordered || is_thorough && want.rows.is_some();
                let Some(ranking) = self.ranking(block, root, is_ordered, is_thorough) else {
                    continue;
                };
                // One that has all the columns by which it could be looked up is better than one that has not.
                let found = self.find_join(source, |join| ranking.is_served_by(join, true));
                let found = found.or_else(|| match self.advisor {
                    Some(_) => self.add_materialized(Derivation::Join(ranking.join.clone())),
                    None if is_thorough && !ranking.has_risky_tests => None,
                    None => self.find_join(source, |join| ranking.is_served_by(join, false)),
                });
                let Some(id) = found else { continue };
                let Some(Derivation::Join(join)) = self.table(id)?.derivation.as_deref() else {
                    continue;
                };
                variants.extend(ranking.added_to(block, self.materialized_rows(id), join));
                break;
            }
        }
        Ok(variants)
    }

    /// The partners of source `root`, each after those that it is found through.
    fn partners(&mut self, block: &Block, root: usize, is_thorough: bool) -> Vec<Partner> {
        let (mut partners, mut reached) = (Vec::new(), vec![root]);
        loop {
            let mut others =
                members(block.all() & !block.ranked).filter(|nth| !reached.contains(nth));
            let Some(next) = others.find_map(|nth| self.partner(block, &reached, nth, is_thorough))
            else {
                return partners;
            };
            reached.push(next.nth);
            partners.push(next);
        }
    }

    /// Source `nth`, if the sources that have been `reached` from the root give its primary key.
    fn partner(
        &mut self,
        block: &Block,
        reached: &[usize],
        nth: usize,
        is_thorough: bool,
    ) -> Option<Partner> {
        let source = &block.sources[nth];
        let mapped = match source.kind.keeps_right() {
            true => Mapped::of(&source.plan)?,
            false => self.distinct_matches(block, nth).filter(|_| is_thorough)?,
        };
        let table = self.catalog.table(mapped.table)?;
        let (primary, start) = (&self.catalog.primary_key(table).columns, source.columns.start);
        let place_of = |&column: &usize| Some(start + mapped.place_of(column)?);
        // Part of its key may be the same for all rows, as the type in a polymorphic association is.
        let constant = |column: &usize| {
            let pinned = mapped.tests.iter().filter_map(as_pin).find(|pin| pin.column == *column);
            let of_class = || block.class_of(place_of(column)?)?.value.clone();
            pinned
                .map(|pin| pin.value)
                .or_else(of_class)
                .filter(|value| value.as_literal().is_some_and(|v| !v.is_null()))
        };
        let linked = primary.iter().filter(|column| constant(column).is_none()).map(place_of);
        let linked = linked.collect::<Option<Vec<_>>>().filter(|linked| !linked.is_empty())?;
        // Of equal columns, the one nearest to the root is used.
        let distance = |column| reached.iter().position(|&at| at == block.source_of(column));
        let nearest = |column| {
            distance(column)?;
            block.equals(column).filter_map(|c| Some((distance(c)?, c))).min().map(|(_, c)| c)
        };
        let (key, null_safe) = links(block, nth, &linked, &nearest)?;
        // A count changes often, so the rows that refer to it must be found without reading materialized rows.
        let is_findable = table.derivation.is_none() || key.iter().all(|&c| distance(c) == Some(0));
        // The latest row of a list changes with each new one, and may be shown to any number of readers,
        // as in an inbox. Ranking each reader's rows by it takes evidence that this is needed.
        let is_latest = matches!(table.derivation.as_deref(), Some(Derivation::Groups(groups)) if groups.aggregates.iter().any(Groups::is_extreme));
        let root = &block.sources[reached[0]];
        let own = key.iter().filter_map(|column| column.checked_sub(root.columns.start));
        let is_shared = !is_unique(&root.plan, &own.collect_vec(), &self.catalog);
        let is_wanted = is_thorough && self.may_fan_out() || !(is_latest && is_shared);
        let mut given = columns(key).into_iter();
        let key =
            primary.iter().filter_map(|column| constant(column).or_else(|| given.next())).collect();
        let primary = primary.iter().filter_map(place_of).collect();
        (is_findable && is_wanted && mapped.tests.iter().all(is_storable)).then_some(Partner {
            nth,
            primary,
            mapped,
            key,
            null_safe,
        })
    }

    /// For the right side of a semi or an anti join, a table with one row for each value that it matches.
    fn distinct_matches(&mut self, block: &Block, nth: usize) -> Option<Mapped> {
        let (plan, matched) = (&block.sources[nth].plan, block.matched_columns(nth)?);
        let Some(materialized) = self.materialized_aggregate(plan, &matched, &[]) else {
            return Mapped::of(plan);
        };
        let place = |c| matched.iter().position(|&m| m == c).map_or(Expr::NULL, Expr::Column);
        Mapped::of(&materialized.project((0..plan.width()).map(place).collect()))
    }

    fn ranking(
        &mut self,
        block: &Block,
        root: usize,
        is_ordered: bool,
        is_thorough: bool,
    ) -> Option<Ranking> {
        let (Plan::Table { id, .. }, JoinKind::Inner) =
            (&*block.sources[root].plan, block.sources[root].kind)
        else {
            return None;
        };
        let mut partners = self.partners(block, root, is_thorough);
        let within: Sources = partners.iter().fold(1 << root, |all, p| all | 1 << p.nth);
        let (table, own) = (self.catalog.table(*id)?, block.sources[root].columns.clone());
        let root_key = &self.catalog.primary_key(table).columns;
        // A partner's copy of a column of the root is read from the root.
        let at_root = |expr: &Expr| {
            expr.map_columns(|c| match expr.as_column() {
                Some(_) => block.equals(c).find(|c| own.contains(c)).unwrap_or(c),
                None => c,
            })
        };
        let is_within = |expr: &Expr| is_storable(expr) && block.sources_of(expr) & !within == 0;
        let order = block.order.iter().map(|(expr, _)| expr);
        let order = order.filter(|expr| is_ordered && !block.is_fixed(expr));
        let pinned = computed_pins(block).map(|(expr, ..)| expr.clone()).filter(is_within);
        let mut exprs = pinned.chain(order.map(at_root).take_while(is_within)).collect_vec();

        let (mut partner_keys, mut verdict) = (Vec::new(), Vec::new());
        if is_thorough {
            partner_keys = leading_columns(block, root, &partners);
            let tests =
                block.tests.iter().filter(|test| is_plain(test) && test.after & !(1 << root) != 0);
            verdict.extend(tests.map(|test| test.expr.clone()).filter(is_within));
            exprs.extend(columns(partner_keys.iter().copied()));
            exprs.extend((!verdict.is_empty()).then(|| passes(&verdict)));
        }
        let exprs = exprs.into_iter().unique().collect_vec();

        let mut read = keep_useful(&mut partners, &exprs, block);
        // There is nothing to gain if the root has it all.
        let mut tests = storable_tests(block, root);
        let has_risky_tests = is_thorough && risky_tests(block, root).next().is_some();
        let filters = is_thorough && !tests.is_empty() || has_risky_tests;
        if partners.is_empty() && exprs.iter().all(|expr| expr.as_column().is_some()) && !filters {
            return None;
        }
        match exprs.iter().any(Expr::can_fail) {
            true => tests.extend(guards(block, root)),
            false => tests.extend(risky_tests(block, root).filter(|_| is_thorough)),
        }

        let looked_up = block.classes.iter().flat_map(|class| class.columns.iter().copied());
        read.extend(looked_up.filter(|c| own.contains(c)));
        let read = read.into_iter().sorted().dedup().collect_vec();
        let mut layout = root_key.iter().map(|c| Some(c + own.start)).collect_vec();
        read.iter()
            .filter(|c| own.contains(c))
            .for_each(|&column| _ = place(&mut layout, Some(column)));
        let mut kept = columns(layout.iter().flatten().map(|c| c - own.start));
        let constants =
            partners.iter().flat_map(|partner| &partner.key).filter(|expr| expr.is_constant());
        constants.for_each(|constant| _ = place(&mut kept, constant.clone()));
        layout.resize(kept.len(), None);
        // A test that is false outweighs one that fails, so their order does not matter.
        let filter = (!tests.is_empty()).then(|| Expr::and(tests.clone()));
        let mut parts =
            vec![Part { table: *id, key: Vec::new(), null_safe: false, filter, columns: kept }];
        for partner in &partners {
            parts.push(partner.part(block, &read, &parts[0], &mut layout)?);
        }
        let mut join = StoredJoin { parts, computed: Vec::new() };
        let computed = exprs.iter().filter(|expr| expr.as_column().is_none());
        let computed = computed.map(|expr| placed(expr, (&join, &layout), &join));
        join.computed = computed.collect::<Option<_>>()?;
        Some(Ranking {
            root,
            key_columns: root_key.len(),
            partners: partners.iter().map(|partner| partner.nth).collect(),
            primary_keys: partners.into_iter().map(|partner| partner.primary).collect(),
            exprs,
            partner_keys,
            verdict,
            layout,
            tests,
            has_risky_tests,
            join,
        })
    }
}

impl Partner {
    /// Its part of a materialized join with this `root`. The columns of it that are `read` are added to `layout`.
    fn part(
        &self,
        block: &Block,
        read: &[usize],
        root: &Part,
        layout: &mut Vec<Option<usize>>,
    ) -> Option<Part> {
        let Partner { nth, mapped, key, null_safe, .. } = self;
        let range = &block.sources[*nth].columns;
        let theirs = read.iter().copied().filter(|column| range.contains(column));
        let kept = theirs.clone().map(|column| mapped.columns[column - range.start].clone());
        let columns = [Expr::TRUE].into_iter().chain(kept).collect_vec();
        columns.iter().all(is_storable).then_some(())?;
        let key = key.iter().map(|expr| match expr.as_column() {
            Some(column) => layout.iter().position(|&known| known == Some(column)),
            None => root.columns.iter().position(|known| known == expr),
        });
        let key = key.collect::<Option<_>>()?;
        layout.extend([None].into_iter().chain(theirs.map(Some)));
        let filter = in_turn(mapped.tests.clone());
        Some(Part { table: mapped.table, key, null_safe: *null_safe, filter, columns })
    }
}

/// Keeps only the partners that give something to `exprs`, and those that they are found through. Gives the columns read.
fn keep_useful(partners: &mut Vec<Partner>, exprs: &[Expr], block: &Block) -> Vec<usize> {
    let mut read = exprs.iter().flat_map(Expr::columns).collect_vec();
    for at in (0..partners.len()).rev() {
        let source = &block.sources[partners[at].nth];
        match !source.kind.keeps_right() || read.iter().any(|c| source.columns.contains(c)) {
            true => read.extend(partners[at].key.iter().flat_map(Expr::columns)),
            false => _ = partners.remove(at),
        }
    }
    read
}

/// The columns of `partners` that lead to the rows of `root`: those that have a value, or get one from
/// some other source.
fn leading_columns(block: &Block, root: usize, partners: &[Partner]) -> Vec<usize> {
    let sources =
        [root].into_iter().chain(partners.iter().map(|partner| partner.nth)).collect_vec();
    let distance = |column| sources.iter().position(|&nth| nth == block.source_of(column));
    let leading = |class: &Class| {
        let is_given =
            class.value.is_some() || class.columns.iter().any(|&c| distance(c).is_none());
        let (steps, nearest) =
            class.columns.iter().filter_map(|&c| Some((distance(c)?, c))).min()?;
        // A constant in its primary key is how the partner itself is found, and must stay its own.
        (is_given && steps > 0 && !partners[steps - 1].primary.contains(&nearest))
            .then_some(nearest)
    };
    block.classes.iter().filter_map(leading).collect()
}

/// Whether `test` filters the block's rows, and may be tried on any row.
fn is_plain(test: &Test) -> bool {
    test.owner.is_none() && test.is_leakproof
}

/// True for the rows that pass all `tests`, and false for the others.
fn passes(tests: &[Expr]) -> Expr {
    Expr::and(tests.iter().cloned()).is_true()
}

/// The tests of source `root` alone that a materialized join can apply, over that source's own columns.
fn storable_tests(block: &Block, root: usize) -> Vec<Expr> {
    let start = block.sources[root].columns.start;
    let own = block.tests.iter().filter(|test| is_plain(test) && test.after == 1 << root);
    let storable = own.filter(|test| is_storable(&test.expr));
    storable.map(|test| test.expr.map_columns(|c| c - start)).collect()
}

/// Likewise for those that can fail. They are made again on the rows that it gives.
fn risky_tests(block: &Block, root: usize) -> impl Iterator<Item = Expr> {
    let start = block.sources[root].columns.start;
    let risky = block.tests.iter().filter(|test| test.owner.is_none() && !test.is_leakproof);
    let own = risky.flat_map(|test| test.expr.conjuncts());
    let own = own.filter(move |it| block.sources_of(it) == 1 << root && is_storable(it));
    own.map(move |test| test.map_columns(|c| c - start))
}

/// The other tests of source `root` alone, which may be all that keeps an expression of its rows from failing.
fn guards(block: &Block, root: usize) -> Vec<Expr> {
    let own = &block.sources[root].columns;
    let pinned = block.classes.iter().filter_map(|class| {
        let column = class.columns.iter().find(|column| own.contains(column))?;
        Some(equality(Expr::Column(*column), class.value.clone()?, class.null_safe))
    });
    let pinned = pinned.filter(is_storable).map(|test| test.map_columns(|c| c - own.start));
    pinned.chain(risky_tests(block, root)).collect()
}

/// An expression over a block's columns as one over those of the parts of `join`, if they have them all.
/// `layout` says which of the block's columns the parts of `own` keep. Two of those may be the same value.
fn placed(
    expr: &Expr,
    (own, layout): (&StoredJoin, &[Option<usize>]),
    join: &StoredJoin,
) -> Option<Expr> {
    let place = |column| {
        let (nth, kept) = kept_by(own).nth(layout.iter().position(|&c| c == Some(column))?)?;
        kept_by(join).position(|theirs| theirs == (nth, kept))
    };
    renumbered(expr, place)
}

/// For each column of the parts of `join`, the number of its part, and what it keeps of that.
fn kept_by(join: &StoredJoin) -> impl Iterator<Item = (usize, &Expr)> {
    let parts = join.parts.iter().enumerate();
    parts.flat_map(|(nth, part)| part.columns.iter().map(move |kept| (nth, kept)))
}

/// The tests that equate a computed value with a known one: each side, and whether NULL matches.
fn computed_pins<'b>(block: &'b Block) -> impl Iterator<Item = (&'b Expr, &'b Expr, bool)> {
    let tests = block.tests.iter().filter(|test| test.owner.is_none());
    let equalities = tests.flat_map(|test| test.expr.conjuncts()).filter_map(as_equality);
    let sides = equalities.flat_map(|(a, b, null_safe)| [(a, b, null_safe), (b, a, null_safe)]);
    sides.filter(|(expr, value, _)| {
        is_known(value) && !is_storable(value) && !expr.is_constant() && expr.as_column().is_none()
    })
}

/// `expr` with each of its parts that is `materialized` in its place, if it then reads no other column.
fn moved(expr: &Expr, materialized: &impl Fn(&Expr) -> Option<Expr>) -> Option<Expr> {
    if expr.is_constant() {
        return Some(expr.clone());
    }
    materialized(expr).or_else(|| {
        let mut expr = expr.as_column().is_none().then(|| expr.clone())?;
        expr.children_mut()
            .try_for_each(|part| moved(part, materialized).map(|new| *part = new))?;
        Some(expr)
    })
}

/// What gives the key of each partner of `join`: the numbers of parts, and what is kept of those.
fn partner_keys(join: &StoredJoin) -> Vec<Vec<(usize, &Expr)>> {
    let all = kept_by(join).collect_vec();
    join.parts.iter().map(|part| part.key.iter().map(|&column| all[column]).collect()).collect()
}

impl Ranking {
    /// Where the rows of `join` have the value of one of the block's expressions, if they have.
    fn place_in(&self, join: &StoredJoin, expr: &Expr) -> Option<usize> {
        let expr = placed(expr, (&self.join, &self.layout), join)?;
        let computed = || join.computed.iter().position(|known| *known == expr);
        expr.as_column().or_else(|| Some(join.start_of(join.parts.len()) + computed()?))
    }

    /// Whether `join` can stand in for its own. If it `must_cover` that, it must keep as much of the root.
    fn is_served_by(&self, join: &StoredJoin, must_cover: bool) -> bool {
        let same = |(a, b): (&Part, &Part)| {
            (a.table, a.null_safe) == (b.table, b.null_safe)
                && super::is_same_filter(&a.filter, &b.filter)
        };
        let (ours, theirs) = (&self.join.parts[0], &join.parts[0]);
        let covers = || {
            ours.filter == theirs.filter && ours.columns.iter().all(|c| theirs.columns.contains(c))
        };
        partner_keys(join) == partner_keys(&self.join)
            && ours.table == theirs.table
            && theirs.filter.iter().flat_map(Expr::conjuncts).all(|test| self.tests.contains(test))
            && self.join.parts.iter().zip(&join.parts).skip(1).all(same)
            && (!must_cover || covers())
            && self.exprs.iter().all(|expr| self.place_in(join, expr).is_some())
    }

    /// `block`, with the `rows` of the materialized `join` as one more source.
    fn added_to<'p>(&self, block: &Block<'p>, rows: Plan, join: &StoredJoin) -> Option<Block<'p>> {
        let (mut variant, root) = (block.clone(), &block.sources[self.root].columns);
        let start = variant.add_source(Cow::Owned(rows), JoinKind::Inner).start;
        variant.ranked |= 1 << self.root | 1 << block.sources.len();
        let copy = |expr: &Expr| self.place_in(join, expr).map(|place| Expr::Column(start + place));
        let materialized = |expr: &Expr| match expr.as_column() {
            Some(column) => block.equals(column).find_map(|same| copy(&Expr::Column(same))),
            None => copy(expr),
        };

        // Once the two are joined by the key, what is true of a copy is true of the original.
        let (mut tests, mut copies) = (Vec::new(), Vec::new());
        for (at, kept) in join.parts[0].columns.iter().enumerate() {
            match kept.as_column().filter(|&c| c < root.len()).map(|c| root.start + c) {
                Some(column) if at < self.key_columns => {
                    tests.push(equality(Expr::Column(start + at), Expr::Column(column), true));
                }
                column => copies.extend(column.map(|column| (column, start + at))),
            }
        }
        for &column in &self.partner_keys {
            copies
                .extend(self.place_in(join, &Expr::Column(column)).map(|at| (column, start + at)));
        }
        for (column, copy) in copies {
            let classes = variant.classes.iter_mut().flat_map(|class| &mut class.columns);
            classes.filter(|member| **member == column).for_each(|member| *member = copy);
        }

        // The tests that the materialized join has applied go, and those that its rows can answer move to it.
        let applied = join.parts[0].filter.iter().flat_map(Expr::conjuncts);
        let applied = applied.map(|test| test.map_columns(|c| c + root.start)).collect_vec();
        variant.tests.retain(|test| {
            if !is_plain(test) {
                return true;
            }
            let is_applied = applied.contains(&test.expr) || self.verdict.contains(&test.expr);
            let moved = moved(&test.expr, &copy).filter(|_| !is_applied);
            let stays = !is_applied && moved.is_none();
            tests.extend(moved);
            stays
        });
        // Those tests may be what hides a row, so any that could tell of it waits for the materialized join.
        let covered: Sources = self.partners.iter().fold(1 << self.root, |all, nth| all | 1 << nth);
        for test in variant.tests.iter_mut().filter(|test| !test.is_leakproof) {
            test.after |= if test.after & covered == 0 { 0 } else { 1 << block.sources.len() };
        }
        if !self.verdict.is_empty() {
            tests.push(copy(&passes(&self.verdict))?);
        }
        for (at, &nth) in self.partners.iter().enumerate() {
            let (marker, kind) =
                (Expr::Column(start + join.start_of(at + 1)), block.sources[nth].kind);
            match kind {
                JoinKind::Inner | JoinKind::Semi => tests.push(marker),
                JoinKind::Anti => tests.push(marker.is_null()),
                JoinKind::Left => {}
            }
            if !kind.keeps_right() {
                variant.leave_out(nth);
            }
        }
        for (expr, value, null_safe) in computed_pins(block) {
            tests.extend(
                materialized(expr).map(|column| equality(column, value.clone(), null_safe)),
            );
        }
        tests.into_iter().try_for_each(|test| variant.add_leakproof(test))?;
        variant
            .order
            .iter_mut()
            .for_each(|(expr, _)| *expr = materialized(expr).unwrap_or(expr.clone()));
        // What the materialized row has need not be looked up in a partner.
        let copied = |column| {
            self.place_in(join, &Expr::Column(column)).map_or(column, |place| start + place)
        };
        variant.outputs.iter_mut().for_each(|output| *output = output.map_columns(copied));
        variant.settle();
        self.leave_out_implied(&mut variant, join);
        Some(variant)
    }

    /// Leaves out the partners and the root from which `block` reads nothing but what its last source has, which is `join`.
    fn leave_out_implied(&self, block: &mut Block, join: &StoredJoin) {
        let partners = self.partners.iter().zip(&self.primary_keys).zip(&join.parts[1..]);
        for ((&nth, key), part) in partners.rev() {
            if block.sources[nth].kind == JoinKind::Left || !part.null_safe {
                block.leave_out_if_unread(nth, key, &[]);
            }
        }
        let (root, start) = (
            &block.sources[self.root].columns,
            block.sources[block.sources.len() - 1].columns.start,
        );
        let copy = |(at, kept): (usize, &Expr)| {
            Some((root.start + kept.as_column().filter(|&it| it < root.len())?, start + at))
        };
        let copies = join.parts[0].columns.iter().enumerate().filter_map(copy).collect_vec();
        let key = copies.iter().filter(|(_, copy)| *copy < start + self.key_columns);
        block.leave_out_if_unread(
            self.root,
            &key.map(|(column, _)| *column).collect_vec(),
            &copies,
        );
    }
}
