//! Materializes an aggregate of a many-to-many join, such as the products that are bought together.
//!
//! Two of the joined tables are replaced by their [`Pairs`]. If each pair refers to one row of every other table, the
//! aggregate is then like any other. One write can change as many groups as its row has partners, so pairs are made
//! only for a read whose usual miss is very long.

use std::collections::BTreeSet;

use itertools::Itertools;
use weir_expr::{Aggregate, Expr};
use weir_plan::{Derivation, JoinKind, PairSide, Pairs, Plan, is_system_table};

use super::{Rewrite, is_all_materialized, is_storable, place};
use crate::limits::{MAX_JOINS_BELOW_AGGREGATE, MAX_VARIANTS};
use crate::planner::Planner;
use crate::planner::block::{Block, members};
use crate::planner::facts::renumbered;

impl<'a> Planner<'a> {
    /// A plan for this aggregate that is all materialized, if `rewrite` gives one over some pairs. Each side of those
    /// must give one of the columns that are `read`, since otherwise it had better be aggregated first.
    pub(super) fn by_pairs(
        &mut self,
        (input, group, aggregates): (&Plan, &[usize], &[Aggregate]),
        read: &[usize],
        rewrite: Rewrite<'a>,
    ) -> Option<Plan> {
        let is_fit = self.uses_materialized && self.may_fan_out() && !aggregates.is_empty();
        (is_fit && self.may_copy(input, 2)).then_some(())?;
        let mut block = Block::of(input, &[], &[], &self.catalog).ok()??;
        let is_plain = block.tests.iter().all(|test| test.is_leakproof);
        (is_plain && block.sources.len() <= MAX_JOINS_BELOW_AGGREGATE).then_some(())?;
        let given = BTreeSet::from_iter(read.iter().flat_map(|&at| block.outputs[at].columns()));
        let used = group.iter().copied().chain(aggregates.iter().flat_map(Aggregate::columns));
        block.keep_outputs(&used.collect_vec());
        let has_all = |nth: usize| {
            given.iter().all(|&column| block.equals(column).any(|it| block.source_of(it) == nth))
        };
        (!members(block.all()).any(has_all)).then_some(())?;
        let candidates = members(block.all()).collect_vec().into_iter().tuple_combinations();
        let candidates =
            candidates.filter_map(|(a, b)| Some(([a, b], self.pairs(&block, [a, b])?)));
        candidates.take(MAX_VARIANTS).collect_vec().into_iter().find_map(|(paired, pairs)| {
            let derivation = Derivation::Pairs(pairs.clone());
            let found = self
                .find_materialized(pairs.sides[0].table, |it| (*it == derivation).then_some(()));
            let id = found.map(|(id, ())| id).or_else(|| self.add_materialized(derivation))?;
            let input = with_pairs(&block, paired, (&pairs, self.materialized_rows(id)))?;
            rewrite(self, &input, group, aggregates).filter(is_all_materialized)
        })
    }

    /// The pairs of two sources, if they are tables that are joined, but on the primary key of neither.
    fn pairs(&self, block: &Block, paired: [usize; 2]) -> Option<Pairs> {
        let links = block.classes.iter().filter(|class| !class.null_safe).filter_map(|class| {
            let own = |nth| class.columns.iter().copied().find(|&it| block.source_of(it) == nth);
            Some([own(paired[0])?, own(paired[1])?])
        });
        let links = Some(links.collect_vec()).filter(|links| !links.is_empty())?;
        let named = block.columns_named();
        let side = |side: usize| {
            let (nth, source) = (paired[side], &block.sources[paired[side]]);
            let (&Plan::Table { id, .. }, JoinKind::Inner) = (&*source.plan, source.kind) else {
                return None;
            };
            let table = self.catalog.table(id).filter(|it| it.derivation.is_none());
            let primary =
                &self.catalog.primary_key(table.filter(|_| !is_system_table(id))?).columns;
            let (start, mut columns) = (source.columns.start, primary.clone());
            let on = links.iter().map(|link| place(&mut columns, link[side] - start)).collect_vec();
            (0..primary.len()).any(|at| !on.contains(&at)).then_some(())?;
            named.range(source.columns.clone()).for_each(|it| _ = place(&mut columns, it - start));
            let own =
                block.tests.iter().filter(|test| test.owner.is_none() && test.after == 1 << nth);
            let own = own.map(|test| test.expr.map_columns(|it| it - start)).filter(is_storable);
            let filter = Some(own.collect_vec()).filter(|it| !it.is_empty()).map(Expr::and);
            Some(PairSide { table: id, filter, columns, key_columns: primary.len(), on })
        };
        Some(Pairs { sides: [side(0)?, side(1)?] })
    }
}

/// The rows of `block`, with the `rows` of `pairs` in place of the sources that are `paired`.
fn with_pairs(block: &Block, paired: [usize; 2], (pairs, rows): (&Pairs, Plan)) -> Option<Plan> {
    let of_block = |(nth, at): (usize, usize)| {
        block.sources[paired[nth]].columns.start + pairs.sides[nth].columns[at]
    };
    let (mut joined, mut layout) = (rows, pairs.layout().map(of_block).collect_vec());
    let placed = |expr: &Expr, layout: &[usize]| {
        renumbered(expr, |column| layout.iter().position(|&known| known == column))
    };
    for nth in members(block.all()).filter(|nth| !paired.contains(nth)) {
        let source = &block.sources[nth];
        layout.extend(source.columns.clone());
        let conditions = block.conditions(nth).map(|test| placed(&test.expr, &layout));
        let conditions = conditions.collect::<Option<Vec<_>>>()?;
        let residual = (!conditions.is_empty()).then(|| Expr::and(conditions));
        joined = joined.join(source.kind, Plan::clone(&source.plan), Vec::new(), residual);
        layout.truncate(joined.width());
    }
    let tests = block.filters().map(|test| placed(&test, &layout));
    let joined = joined.filter(Expr::and(tests.collect::<Option<Vec<_>>>()?));
    Some(joined.project(block.outputs.iter().map(|it| placed(it, &layout)).collect::<Option<_>>()?))
}
