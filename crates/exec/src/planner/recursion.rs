//! Plans a recursion. Its step starts from the working table, and looks the next rows up from there.

use weir_expr::{Expr, SortKey};
use weir_plan::{Plan, Recursion};
use weir_types::{Error, Result};

use super::Planner;
use super::estimate::{LIST_ROWS, MOST, Planned, Want};
use super::facts::carry;
use crate::step::{Recursive, Step};

impl Planner<'_> {
    pub(super) fn recursive(
        &mut self,
        (seed, step, recursion): (&Plan, &Plan, &Recursion),
        tests: Vec<Expr>,
        want: &Want,
    ) -> Result<Planned> {
        let (below, above) = carry(tests, |c| recursion.partition.contains(&c).then_some(c));
        let ordered = usize::from(want.order.first() == Some(&SortKey::ascending(seed.width())));
        let seed = self.plan(seed, below, &Want::default())?;
        self.working_tables.push((recursion.id, self.params));
        let step = self.with_params(1, |this| this.plan(step, Vec::new(), &Want::default()));
        self.working_tables.pop();
        let step = step?;
        let steps = (seed.rows / LIST_ROWS).max(1.0);
        let [rows, cost] =
            [seed.rows + steps * step.rows, seed.cost + steps * step.cost].map(|it| it.min(MOST));
        let recursive =
            Recursive { seed: seed.step, step: step.step, is_distinct: recursion.is_distinct };
        let step = Step::Recursive(Box::new(recursive));
        Ok(Planned { step, rows, cost, startup: seed.startup, ordered, is_single: false }
            .filter(above))
    }

    pub(super) fn working_table(&self, id: usize, width: usize) -> Result<Planned> {
        // The binder makes a statement of its own of a volatile subquery that would be run twice.
        let Some(&(_, param)) = self.working_tables.iter().rfind(|(own, _)| *own == id) else {
            return Err(Error::unsupported("this use of a volatile function in a recursive query"));
        };
        Ok(Planned::leaf(Step::WorkingTable { param, width }, LIST_ROWS))
    }
}
