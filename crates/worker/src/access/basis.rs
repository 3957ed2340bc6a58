//! What a view's answer rests on.
//!
//! A view gives rows, but not the rows of tables that they were made from, which is what the log must
//! check for a transaction. Running the same query on the tables does not tell: with a `LIMIT` or
//! `random()` it may stop at other rows than the client saw. So the answer is taken to rest on all the
//! view's rows that the query selects, whichever of them it showed.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use weir_expr::Expr;
use weir_plan::{Catalog, Plan, Query};
use weir_types::{Error, Result, TableId};

pub(crate) struct Basis {
    /// Every row of the view that the query could have used.
    selected: Plan,
    over_tables: OnceLock<Result<Query>>,
    /// The tables under the view, and under the views that it reads.
    pub tables: BTreeSet<TableId>,
    /// Whether any of those views has a window of time, and so answers by the log's clock.
    pub has_clock: bool,
}

impl Basis {
    /// For a query that reads the `selected` rows of a view.
    pub(super) fn of(selected: &Plan, catalog: &Catalog) -> Basis {
        let (mut tables, mut has_clock) = (BTreeSet::new(), false);
        let view = selected.operators().last().expect("a plan has a leaf");
        let (mut unvisited, mut seen) = (vec![view], BTreeSet::new());
        while let Some(plan) = unvisited.pop() {
            has_clock |= reads_clock(plan);
            for operator in plan.operators() {
                match operator {
                    Plan::Table { id, .. } => _ = tables.insert(*id),
                    Plan::View { id, .. } if seen.insert(*id) => {
                        unvisited.extend(catalog.view(*id).map(|view| &view.query.plan));
                    }
                    _ => {}
                }
            }
        }
        Basis { selected: selected.clone(), over_tables: OnceLock::new(), tables, has_clock }
    }

    /// A query of the tables that computes those rows, and has no visible column.
    pub(crate) fn query(&self, catalog: &Catalog) -> Result<&Query> {
        let inline = || {
            let plan = weir_sql::inline_views(&self.selected, catalog)?;
            Ok(Query { plan, order: Vec::new(), columns: Vec::new() })
        };
        self.over_tables.get_or_init(inline).as_ref().map_err(Error::clone)
    }
}

/// Whether `plan` itself, apart from the views that it names, uses `now()`.
pub(crate) fn reads_clock(plan: &Plan) -> bool {
    plan.operators().flat_map(Plan::exprs).any(Expr::uses_now)
}
