//! What a statement does besides giving rows and changing them.
//!
//! A session has shortcuts that run statements without their locks, and a statement may take one only if nobody could
//! tell. An effect too many costs a round trip. An effect too few is a wrong answer.

use std::collections::BTreeSet;

use weir_expr::Expr;
use weir_plan::{
    Catalog, ConflictAction, CopyIn, Delete, Insert, LockingQuery, ObjectId, Plan, Relations,
    Update, is_system_table,
};

use crate::Statement;

/// The effects of one statement, including those of its defaults, its subqueries and the views that it reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Effects {
    /// It calls `nextval`.
    pub draws: bool,
    /// It reads a clock that runs during its transaction, as `clock_timestamp()` does.
    pub reads_clock: bool,
    /// It does one of those two only after it has locked a row, so the lock orders the values.
    pub stamps_under_lock: bool,
    /// It takes or frees an advisory lock.
    pub calls_locks: bool,
    /// It frees one.
    pub unlocks: bool,
    /// It locks rows by `FOR UPDATE` or the like.
    pub locks_rows: bool,
    /// It locks rows that were there before it, by such a clause or by changing them.
    pub holds_old_rows: bool,
    /// It reads a system table, which may list locks.
    pub reads_system_table: bool,
}

impl Effects {
    /// Those of `statement`, which uses these `relations`.
    pub(crate) fn of(statement: &Statement, relations: &Relations, catalog: &Catalog) -> Effects {
        let steps = match statement {
            Statement::Chain { steps, .. } => &steps[..],
            other => std::slice::from_ref(other),
        };
        let mut search = Search { catalog, found: Effects::default() };
        steps.iter().for_each(|step| search.step(step));
        // The action of a foreign key may set a default, which is in none of its expressions.
        search.found.draws |=
            statement.writes() && relations.ids().any(|id| matches!(id, ObjectId::Sequence(_)));
        search.found
    }

    /// Whether it matters that it runs only once earlier statements have their locks.
    pub fn depends_on_its_turn(self) -> bool {
        self.draws
            || self.reads_clock
            || self.calls_locks
            || self.locks_rows
            || self.reads_system_table
    }

    /// Whether a second run would leave a trace, even if the first is rolled back.
    pub fn is_lasting(self) -> bool {
        self.draws || self.calls_locks
    }
}

/// Goes through a statement's parts in the order in which PostgreSQL runs them.
struct Search<'a> {
    catalog: &'a Catalog,
    found: Effects,
}

impl Search<'_> {
    fn step(&mut self, step: &Statement) {
        match step {
            Statement::Query { query, shared, .. } | Statement::CopyOut { query, shared, .. } => {
                shared.iter().chain([query]).for_each(|query| self.plan(&query.plan));
            }
            Statement::LockRows(LockingQuery { query, .. }) => {
                self.plan(&query.plan);
                (self.found.locks_rows, self.found.holds_old_rows) = (true, true);
            }
            Statement::Insert(Insert { source, on_conflict, returning, .. }) => {
                self.plan(source);
                if let Some(clause) = on_conflict
                    && let ConflictAction::Update { row, filter } = &clause.action
                {
                    self.found.holds_old_rows = true;
                    row.iter().chain(filter).for_each(|expr| self.expr(expr));
                }
                returning.iter().flat_map(|it| &it.exprs).for_each(|expr| self.expr(expr));
            }
            Statement::Update(Update { source, returning, .. })
            | Statement::Delete(Delete { source, returning, .. }) => {
                self.plan(source);
                self.found.holds_old_rows = true;
                returning.iter().flat_map(|it| &it.exprs).for_each(|expr| self.expr(expr));
            }
            Statement::CopyIn(CopyIn { row, .. }) => row.iter().for_each(|expr| self.expr(expr)),
            Statement::Chain { steps, .. } => steps.iter().for_each(|step| self.step(step)),
            _ => {}
        }
    }

    fn plan(&mut self, plan: &Plan) {
        let (mut plans, mut views) = (vec![plan], BTreeSet::new());
        while let Some(plan) = plans.pop() {
            for operator in plan.operators() {
                match *operator {
                    Plan::Table { id, .. } => self.found.reads_system_table |= is_system_table(id),
                    Plan::View { id, .. } if views.insert(id) => {
                        let view = self.catalog.view(id).filter(|view| !view.materialized);
                        plans.extend(view.map(|view| &view.query.plan));
                    }
                    _ => operator.exprs().into_iter().for_each(|expr| self.expr(expr)),
                }
            }
        }
    }

    fn expr(&mut self, expr: &Expr) {
        expr.visit(&mut |node| {
            let name = match node {
                Expr::Call(function, _) if function.is_volatile() => function.name(),
                Expr::NextValue(_) => "nextval",
                _ => return,
            };
            let draws = name == "nextval";
            let reads_clock = name == "clock_timestamp" || name.starts_with("uuid_generate_v1");
            let found = &mut self.found;
            found.draws |= draws;
            found.reads_clock |= reads_clock;
            found.stamps_under_lock |= found.holds_old_rows && (draws || reads_clock);
            found.calls_locks |= name.contains("advisory");
            found.unlocks |= name.starts_with("pg_advisory_unlock");
        });
    }
}
