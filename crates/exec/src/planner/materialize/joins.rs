//! Materializes a join each of whose rows is one row of some table, with the rows that this refers to.

use itertools::Itertools;
use weir_expr::Expr;
use weir_plan::{Derivation, JoinKind, Part, Plan, StoredJoin, in_turn};
use weir_types::TableId;

use super::{Mapped, columns, is_storable, place};
use crate::planner::Planner;
use crate::planner::block::{Block, members};
use crate::planner::facts::{as_equality, renumbered};

impl Planner<'_> {
    /// The columns of `mapped` that are `read`, from a materialized join that has only a root.
    pub(super) fn materialized_columns(
        &mut self,
        mapped: Mapped,
        read: &[usize],
    ) -> Option<Mapped> {
        let root = self.catalog.table(mapped.table)?;
        let mut kept = columns(self.catalog.primary_key(root).columns.iter().copied());
        let mut outputs = vec![Expr::NULL; mapped.columns.len()];
        for &column in read {
            outputs[column] = Expr::Column(place(&mut kept, mapped.columns[column].clone()));
        }
        let filter = in_turn(mapped.tests);
        kept.iter().chain(&filter).all(is_storable).then_some(())?;
        let part =
            Part { table: mapped.table, key: Vec::new(), null_safe: false, filter, columns: kept };
        let table =
            self.find_or_add_join(StoredJoin { parts: vec![part], computed: Vec::new() })?;
        Some(Mapped { table, tests: Vec::new(), columns: outputs })
    }

    /// A materialization with just the rows of `join`, if that joins the rows of one table to what they refer to.
    pub(in crate::planner) fn materialized_whole(&mut self, join: &Plan) -> Option<Plan> {
        let all = (0..join.width()).collect_vec();
        let joined = self.materialized_join(join, &all)?;
        let passing = self.materialized_columns(joined, &all)?;
        Some(self.materialized_rows(passing.table).project(passing.columns))
    }

    pub(in crate::planner) fn find_or_add_join(&mut self, join: StoredJoin) -> Option<TableId> {
        let found = self.find_join(join.parts[0].table, |known| *known == join);
        found.or_else(|| self.add_materialized(Derivation::Join(join)))
    }

    /// The columns of `join` that are `read`, from a materialized join, if it joins the rows of one table to
    /// what they refer to.
    pub(super) fn materialized_join(&mut self, join: &Plan, read: &[usize]) -> Option<Mapped> {
        self.materialized_joins(join, read).into_iter().next()
    }

    /// Likewise, from each materialized join that will do.
    pub(super) fn materialized_joins(&mut self, join: &Plan, read: &[usize]) -> Vec<Mapped> {
        let Some((join, tests, columns)) = self.join_for(join, read) else { return Vec::new() };
        if self.is_query {
            return self.covering(&join, &tests, &columns);
        }
        Vec::from_iter(self.find_or_add_join(join).map(|table| Mapped { table, tests, columns }))
    }

    fn join_for(&self, join: &Plan, read: &[usize]) -> Option<(StoredJoin, Vec<Expr>, Vec<Expr>)> {
        let mut block = Block::of(join, &[], &[], &self.catalog).ok()??;
        block.keep_outputs(read);
        let sources = block
            .sources
            .iter()
            .map(|source| Mapped::of(&source.plan))
            .collect::<Option<Vec<_>>>()?;
        let mut roots =
            members(block.all()).filter(|&nth| block.sources[nth].kind == JoinKind::Inner);
        roots.find_map(|root| self.join_from(&block, &sources, root))
    }

    /// A materialized join with this `root`, and the block's tests and outputs in terms of its rows.
    fn join_from(
        &self,
        block: &Block,
        sources: &[Mapped],
        root: usize,
    ) -> Option<(StoredJoin, Vec<Expr>, Vec<Expr>)> {
        let key_of = |nth: usize| {
            let table = self.catalog.table(sources[nth].table)?;
            let key = self.catalog.primary_key(table).columns.iter();
            key.map(|&c| Some(block.sources[nth].columns.start + sources[nth].place_of(c)?))
                .collect::<Option<Vec<_>>>()
        };
        let used = block.columns_named();
        // Which of the block's columns each materialized one is. A partner's marker is none.
        let (mut layout, mut parts, mut tests) =
            (Vec::<Option<usize>>::new(), Vec::new(), Vec::new());
        let (root_key, mut left) = (key_of(root)?, block.all());
        while left != 0 {
            let at = |column: usize| {
                layout.iter().position(|known| {
                    known.is_some_and(|known| block.equals(column).contains(&known))
                })
            };
            let link = |nth: usize| Some((nth, links(block, nth, &key_of(nth)?, &at)?));
            let (nth, (key, null_safe)) = if parts.is_empty() {
                (root, Default::default())
            } else {
                members(left).find_map(link)?
            };
            let (source, mapped) = (&block.sources[nth], &sources[nth]);
            // A count that many rows refer to changes them all, with every write beneath it. That is risked
            // only for a read whose misses are very long, and only if the root tells which rows those are.
            let is_materialized = self.catalog.table(mapped.table)?.derivation.is_some();
            let is_shared = nth != root
                && is_materialized
                && !key.iter().copied().sorted().eq(0..root_key.len());
            let is_of_root = |&at: &usize| layout[at].is_some_and(|c| block.source_of(c) == root);
            if is_shared && !(self.may_fan_out() && key.iter().all(is_of_root)) {
                return None;
            }
            let marker = Expr::Column(layout.len());
            tests.extend(match source.kind {
                JoinKind::Inner | JoinKind::Semi if nth != root => Some(marker),
                JoinKind::Anti => Some(marker.is_null()),
                _ => None,
            });
            let mut own =
                if nth == root { root_key.iter().copied().map(Some).collect() } else { vec![None] };
            used.range(source.columns.clone())
                .for_each(|&column| _ = place(&mut own, Some(column)));
            let expr = |c: &Option<usize>| {
                c.map_or(Expr::TRUE, |c| mapped.columns[c - source.columns.start].clone())
            };
            let (columns, filter) =
                (own.iter().map(expr).collect_vec(), in_turn(mapped.tests.clone()));
            columns.iter().chain(&filter).all(is_storable).then_some(())?;
            parts.push(Part { table: mapped.table, key, null_safe, filter, columns });
            layout.extend(own);
            left &= !(1 << nth);
        }
        let placed = |expr: &Expr| renumbered(expr, |c| layout.iter().position(|&k| k == Some(c)));
        for test in block.filters() {
            tests.push(placed(&test)?);
        }
        let outputs = block.outputs.iter().map(placed).collect::<Option<_>>()?;
        Some((StoredJoin { parts, computed: Vec::new() }, tests, outputs))
    }
}

/// Where the primary `key` of source `nth` is found among the columns that `at` places, and whether NULL
/// matches there. If the source is not inner, it must be joined on nothing else.
pub(super) fn links(
    block: &Block,
    nth: usize,
    key: &[usize],
    at: &impl Fn(usize) -> Option<usize>,
) -> Option<(Vec<usize>, bool)> {
    let link = |&column: &usize| match block.sources[nth].kind {
        JoinKind::Inner => {
            Some((block.equals(column).find_map(at)?, block.class_of(column)?.null_safe))
        }
        _ => block.conditions(nth).find_map(|test| {
            let (a, b, null_safe) = as_equality(&test.expr)?;
            let other =
                [(a, b), (b, a)].into_iter().find(|(own, _)| own.as_column() == Some(column))?.1;
            Some((block.equals(other.as_column()?).find_map(at)?, null_safe))
        }),
    };
    let (places, null_safe): (Vec<_>, Vec<_>) = key.iter().map(link).collect::<Option<_>>()?;
    let is_exact = block.sources[nth].kind == JoinKind::Inner
        || block.conditions(nth).count() == key.len() && null_safe.iter().all_equal();
    is_exact.then(|| (places, null_safe.contains(&true)))
}
