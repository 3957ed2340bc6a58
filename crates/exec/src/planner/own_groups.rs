//! Tells a row which group to look in, when it is joined to the `min` or `max` of its own primary key.
//!
//! In `id IN (SELECT max(id) FROM results GROUP BY job)`, only the group of the row's own job can have its `id`.

use weir_expr::Expr;
use weir_plan::{Groups, JoinKey, JoinKind, Plan};

use super::Planner;
use super::materialize::{Mapped, columns};

impl Planner<'_> {
    /// Adds the groups' keys to each such join in `plan`.
    pub(super) fn join_own_groups(&self, plan: &mut Plan) {
        plan.children_mut().into_iter().for_each(|input| self.join_own_groups(input));
        if let Some(joined) = self.with_own_groups(plan) {
            *plan = joined;
        }
    }

    fn with_own_groups(&self, plan: &Plan) -> Option<Plan> {
        let Plan::Join { kind, left, right, on, residual: None } = plan else { return None };
        let (grouped, given) = match &**right {
            Plan::Project { input, exprs } => (&**input, exprs.clone()),
            other => (other, columns(0..other.width())),
        };
        let (Plan::Aggregate { input, group, aggregates }, [key]) = (grouped, &on[..]) else {
            return None;
        };
        (!group.is_empty() && !key.null_safe && !self.is_volatile(plan)).then_some(())?;
        let extreme = aggregates.get(given[key.right].as_column()?.checked_sub(group.len())?)?;
        let (ours, theirs) = (Mapped::of(left)?, Mapped::of(input)?);
        let table = self.catalog.table(ours.table).filter(|it| it.id == theirs.table)?;
        let primary = self.catalog.primary_key(table);
        let id = ours.columns[key.left].as_column().filter(|&id| primary.columns[..] == [id])?;
        let argument = extreme.args.first().filter(|_| Groups::is_extreme(extreme))?;
        let is_own = theirs.columns[argument.as_column()?] == Expr::Column(id);
        let keys = Vec::from_iter(group.iter().map(|&column| theirs.columns[column].clone()));
        let is_plain = keys.iter().all(|it| it.as_column().is_some());
        (is_own && is_plain && !self.catalog.may_be_broken(primary)).then_some(())?;

        let (widths, count) = ((left.width(), right.width()), keys.len());
        // The left side may be a view's, which reads the table as it was before it had the groups' columns.
        let whole = Plan::Table { id: table.id, width: table.columns.len() };
        let rows = ours.tests.into_iter().fold(whole, Plan::filter);
        let left = rows.project([ours.columns, keys].concat());
        let right = grouped.clone().project([given, columns(0..count)].concat());
        let same = |nth| JoinKey { left: widths.0 + nth, right: widths.1 + nth, null_safe: true };
        let on = (0..count).map(same).chain(on.iter().cloned()).collect();
        let of_right = (widths.0 + count..).take(widths.1);
        let kept = (0..widths.0).chain(of_right.filter(|_| JoinKind::keeps_right(*kind)));
        Some(left.join(*kind, right, on, None).select(kept))
    }
}
