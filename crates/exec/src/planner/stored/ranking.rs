//! Lets an index serve a key or an order that is not a column of one table: `lower(email)`, or a topic's
//! videos by their number of likes.
//!
//! The stored join has a row for each row of a *root* table, with its key, the values to sort by, and the
//! columns by which it is looked up. Only partners with the root's own primary key take part, so a write
//! changes one stored row. It is added to the block as one more source, joined to the root by that key.
//! No source is taken away, so the block's rows stay the same.

use std::borrow::Cow;

use itertools::Itertools;
use weir_expr::Expr;
use weir_plan::{Derivation, JoinKind, Part, Plan, StoredJoin};
use weir_types::Result;

use super::groups::links;
use super::{Mapped, columns, is_storable, place};
use crate::cursor::in_turn;
use crate::planner::Planner;
use crate::planner::block::{Block, members};
use crate::planner::estimate::{Planned, Want};
use crate::planner::facts::{as_equality, equality, is_known};

/// What a stored join would have to hold for one root.
struct Ranking {
    root: usize,
    /// How many columns its primary key has.
    key_columns: usize,
    /// The sources that are its partners.
    partners: Vec<usize>,
    /// The block's expressions that it is to be sorted or looked up by.
    exprs: Vec<Expr>,
    /// Which of the block's columns each column of its parts is. A partner's marker is none.
    layout: Vec<Option<usize>>,
    /// The block's tests that its root must pass, over the root's own columns.
    tests: Vec<Expr>,
    join: StoredJoin,
}

impl Planner<'_> {
    /// `block` with a stored join added, in each way that might beat its `best` plan so far.
    pub(in crate::planner) fn with_rankings<'p>(
        &mut self,
        block: &Block<'p>,
        want: &Want,
        best: &Planned,
    ) -> Result<Vec<Block<'p>>> {
        let is_unordered = want.rows.is_some() && best.ordered < want.order.len();
        if !(self.reads_views && self.uses_stored) || !is_unordered && best.is_keyed() {
            return Ok(Vec::new());
        }
        let mut variants = Vec::new();
        for root in members(block.all()) {
            let Some(ranking) = self.ranking(block, root, is_unordered) else { continue };
            let (source, wanted) = (ranking.join.parts[0].table, &ranking.join);
            let must_cover = self.advisor.is_some();
            let fits = |derivation: &Derivation| match derivation {
                Derivation::Join(join) if ranking.is_served_by(join, must_cover) => {
                    Some(join.clone())
                }
                _ => None,
            };
            // One that has all the columns by which it could be looked up is better than one that has not.
            let covering = |derivation: &Derivation| {
                fits(derivation).filter(|j| ranking.is_served_by(j, true))
            };
            let found =
                self.find_stored(source, covering).or_else(|| self.find_stored(source, fits));
            let found = found.or_else(|| {
                Some((self.add_stored(Derivation::Join(wanted.clone()))?, wanted.clone()))
            });
            if let Some((id, join)) = found {
                variants.push(ranking.added_to(block, self.stored_rows(id), &join)?);
            }
        }
        Ok(variants)
    }

    /// Source `nth`, if it is one row of a table that has the root's primary key. Also says which column
    /// of the root's key each of its own is, and whether NULL matches there.
    fn partner(
        &self,
        block: &Block,
        (root_key, root_start): (&[usize], usize),
        nth: usize,
    ) -> Option<(Mapped, Vec<usize>, bool)> {
        let in_key = |column: usize| root_key.iter().position(|&c| c + root_start == column);
        let (mapped, start) =
            (Mapped::of(&block.sources[nth].plan)?, block.sources[nth].columns.start);
        let key = &self.catalog.primary_key(self.catalog.table(mapped.table)?).columns;
        let key =
            key.iter().map(|&c| Some(start + mapped.place_of(c)?)).collect::<Option<Vec<_>>>()?;
        let (key, null_safe) = links(block, nth, &key, &in_key)?;
        let is_fit =
            key.iter().unique().count() == root_key.len() && mapped.tests.iter().all(is_storable);
        is_fit.then_some((mapped, key, null_safe))
    }

    fn ranking(&self, block: &Block, root: usize, is_ordered: bool) -> Option<Ranking> {
        let (Plan::Table { id, .. }, JoinKind::Inner) =
            (&*block.sources[root].plan, block.sources[root].kind)
        else {
            return None;
        };
        let (table, own) = (self.catalog.table(*id)?, block.sources[root].columns.clone());
        let root_key = &self.catalog.primary_key(table).columns;
        let partner = |nth: usize| self.partner(block, (root_key, own.start), nth);
        // A partner's copy of a column of the root is read from the root.
        let at_root = |expr: &Expr| {
            expr.map_columns(|c| match expr.as_column() {
                Some(_) => block.equals(c).find(|c| own.contains(c)).unwrap_or(c),
                None => c,
            })
        };
        let is_within = |expr: &Expr| {
            is_storable(expr)
                && members(block.sources_of(expr)).all(|nth| nth == root || partner(nth).is_some())
        };
        let order = block.order.iter().map(|(expr, _)| expr);
        let order = order.filter(|expr| is_ordered && !block.is_fixed(expr));
        let pinned = computed_pins(block).map(|(expr, ..)| expr.clone()).filter(is_within);
        let exprs = pinned.chain(order.map(at_root).take_while(is_within)).unique().collect_vec();
        // There is nothing to gain if the root has it all.
        let is_own = |expr: &Expr| expr.as_column().is_some_and(|column| own.contains(&column));
        if exprs.iter().all(is_own) {
            return None;
        }

        let looked_up = block.classes.iter().flat_map(|class| class.columns.iter().copied());
        let read = exprs
            .iter()
            .flat_map(Expr::columns)
            .chain(looked_up.filter(|c| own.contains(c)))
            .sorted()
            .dedup();
        let (read, mut layout) =
            (read.collect_vec(), root_key.iter().map(|c| Some(c + own.start)).collect_vec());
        read.iter()
            .filter(|c| own.contains(c))
            .for_each(|&column| _ = place(&mut layout, Some(column)));
        let tests = storable_tests(block, root);
        let kept = columns(layout.iter().flatten().map(|c| c - own.start));
        let filter = in_turn(tests.clone());
        let mut parts =
            vec![Part { table: *id, key: Vec::new(), null_safe: false, filter, columns: kept }];
        let partners = read
            .iter()
            .map(|&c| block.source_of(c))
            .filter(|&nth| nth != root)
            .dedup()
            .collect_vec();
        for &nth in &partners {
            let ((mapped, key, null_safe), range) = (partner(nth)?, &block.sources[nth].columns);
            let theirs = read.iter().copied().filter(|column| range.contains(column));
            let kept = theirs.clone().map(|column| mapped.columns[column - range.start].clone());
            let columns = [Expr::TRUE].into_iter().chain(kept).collect_vec();
            columns.iter().all(is_storable).then_some(())?;
            parts.push(Part {
                table: mapped.table,
                key,
                null_safe,
                filter: in_turn(mapped.tests),
                columns,
            });
            layout.extend([None].into_iter().chain(theirs.map(Some)));
        }
        let computed = exprs.iter().filter(|expr| expr.as_column().is_none());
        let computed =
            computed.map(|expr| placed(expr, &layout).expect("its columns are read")).collect();
        Some(Ranking {
            root,
            key_columns: root_key.len(),
            partners,
            exprs,
            layout,
            tests,
            join: StoredJoin { parts, computed },
        })
    }
}

/// The tests of source `root` alone that a stored join can apply, over that source's own columns.
fn storable_tests(block: &Block, root: usize) -> Vec<Expr> {
    let start = block.sources[root].columns.start;
    let own = block.tests.iter().filter(|test| test.owner.is_none() && test.after == 1 << root);
    let storable = own.filter(|test| test.is_leakproof && is_storable(&test.expr));
    storable.map(|test| test.expr.map_columns(|c| c - start)).collect()
}

/// An expression over a block's columns as one over those of a stored join, if that has them all.
fn placed(expr: &Expr, layout: &[Option<usize>]) -> Option<Expr> {
    let place = |column| layout.iter().position(|&known| known == Some(column));
    expr.columns()
        .into_iter()
        .all(|c| place(c).is_some())
        .then(|| expr.map_columns(|c| place(c).expect("it is there")))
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

impl Ranking {
    /// Where the rows of `join` have the value of one of the block's expressions, if they have.
    fn place_in(&self, join: &StoredJoin, expr: &Expr) -> Option<usize> {
        let kept = |(nth, part): (usize, &Part)| {
            let ours =
                self.join.parts[nth].columns.iter().zip(&self.layout[self.join.start_of(nth)..]);
            let column = |theirs: &Expr| *ours.clone().find(|(known, _)| *known == theirs)?.1;
            part.columns.iter().map(column).collect_vec()
        };
        let layout = join.parts.iter().enumerate().flat_map(kept).collect_vec();
        let expr = placed(expr, &layout)?;
        expr.as_column()
            .or_else(|| Some(layout.len() + join.computed.iter().position(|known| *known == expr)?))
    }

    /// Whether `join` can stand in for its own. If it `must_cover` that, it must keep as much of the root.
    fn is_served_by(&self, join: &StoredJoin, must_cover: bool) -> bool {
        let same = |(a, b): (&Part, &Part)| {
            (a.table, &a.key, a.null_safe, &a.filter) == (b.table, &b.key, b.null_safe, &b.filter)
        };
        let (ours, theirs) = (&self.join.parts[0], &join.parts[0]);
        let covers = || {
            ours.filter == theirs.filter && ours.columns.iter().all(|c| theirs.columns.contains(c))
        };
        join.parts.len() == self.join.parts.len()
            && ours.table == theirs.table
            && theirs.filter.iter().flat_map(Expr::conjuncts).all(|test| self.tests.contains(test))
            && self.join.parts.iter().zip(&join.parts).skip(1).all(same)
            && (!must_cover || covers())
            && self.exprs.iter().all(|expr| self.place_in(join, expr).is_some())
    }

    /// `block`, with the `rows` of the stored `join` as one more source.
    fn added_to<'p>(&self, block: &Block<'p>, rows: Plan, join: &StoredJoin) -> Result<Block<'p>> {
        let (mut variant, root) = (block.clone(), &block.sources[self.root].columns);
        let start = variant.add_source(Cow::Owned(rows), JoinKind::Inner).start;
        let stored = |expr: &Expr| {
            let place = match expr.as_column() {
                Some(column) => {
                    block.equals(column).find_map(|same| self.place_in(join, &Expr::Column(same)))
                }
                None => self.place_in(join, expr),
            };
            place.map(|place| Expr::Column(start + place))
        };
        let mut tests = Vec::new();
        for (at, kept) in join.parts[0].columns.iter().enumerate() {
            let Some(column) = kept.as_column().filter(|&c| c < root.len()).map(|c| root.start + c)
            else {
                continue;
            };
            if at < self.key_columns {
                tests.push(equality(Expr::Column(start + at), Expr::Column(column), true));
                continue;
            }
            // Once the two are joined by the key, what is true of the copy is true of the root's own.
            let classes = variant.classes.iter_mut().flat_map(|class| &mut class.columns);
            classes.filter(|member| **member == column).for_each(|member| *member = start + at);
        }
        for (at, &nth) in self.partners.iter().enumerate() {
            let marker = Expr::Column(start + join.start_of(at + 1));
            tests.extend((block.sources[nth].kind == JoinKind::Inner).then_some(marker));
        }
        for (expr, value, null_safe) in computed_pins(block) {
            tests.extend(stored(expr).map(|column| equality(column, value.clone(), null_safe)));
        }
        tests.into_iter().try_for_each(|test| variant.add_test(test, 0, None))?;
        variant.order.iter_mut().for_each(|(expr, _)| *expr = stored(expr).unwrap_or(expr.clone()));
        // What the stored row has need not be looked up in a partner.
        let copied = |column| {
            self.place_in(join, &Expr::Column(column)).map_or(column, |place| start + place)
        };
        variant.outputs.iter_mut().for_each(|output| *output = output.map_columns(copied));
        variant.settle();
        Ok(variant)
    }
}
