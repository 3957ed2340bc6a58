//! Finds the last rows of each partition when they are spelled as the rows for which there is no later one.

use weir_expr::{Comparison, Expr, SortKey};
use weir_plan::{JoinKind, Plan, Top};

use super::Mapped;
use crate::planner::Planner;

impl Planner<'_> {
    /// An anti join of a table to its own later rows, as a limit with ties.
    pub(in crate::planner) fn as_last_rows(&mut self, plan: &Plan) -> Option<Plan> {
        let Plan::Join { kind: JoinKind::Anti, left, right, on, residual } = plan else {
            return None;
        };
        let Expr::Compare(comparison, a, b) = residual.as_ref()? else { return None };
        let (a, b, width) = (a.as_column()?, b.as_column()?, left.width());
        let descending = match if a > b { *comparison } else { comparison.flipped() } {
            Comparison::Gt => true,
            Comparison::Lt => false,
            _ => return None,
        };
        let (ours, later) = (Mapped::of(left)?, Mapped::of(right)?);
        let table = self.catalog.table(ours.table).filter(|table| table.id == later.table)?;
        later.tests.iter().all(|it| ours.tests.contains(it) && !it.can_fail()).then_some(())?;
        // A row with a NULL has no later one, wherever it would be sorted.
        let shared = |left: usize, right: usize, null_safe: bool| {
            let column = ours.columns.get(left)?.as_column()?;
            (later.columns[right].as_column()? == column
                && (null_safe || table.columns[column].not_null))
                .then_some(column)
        };
        let column = shared(a.min(b), a.max(b).checked_sub(width)?, false)?;
        let top = Top {
            partition: on
                .iter()
                .map(|it| shared(it.left, it.right, it.null_safe))
                .collect::<Option<_>>()?,
            order: vec![SortKey { column, descending, nulls_first: descending }],
            limit: Some(Expr::literal(1_i64)),
            with_ties: true,
            ..Top::default()
        };
        let rows = left.operators().last()?.clone();
        let last = later.tests.iter().cloned().fold(rows, Plan::filter).top_k(top);
        let further = ours.tests.into_iter().filter(|test| !later.tests.contains(test));
        Some(further.fold(last, Plan::filter).project(ours.columns))
    }
}
