//! Runs a statement, by sending it the way of its kind.

use std::sync::Arc;

use tokio::time::Instant;
use weir_expr::Context;
use weir_sql::{Arguments, Statement};
use weir_types::{Error, Result, blocking, fuel};

use crate::shortcut::{keeps_proofs, only_reads};
use crate::{Company, CopyOut, Input, Lease, Outcome, Prepared, Session, pace};

/// About what the simplest statement costs, unless its answer is cached.
const STATEMENT_FUEL: u64 = 8192;

impl Session {
    /// Runs a statement.
    pub async fn execute(
        &mut self,
        statement: &Arc<Prepared>,
        input: &Input,
        company: Company,
    ) -> Result<Outcome> {
        let began = Instant::now();
        let mut outcome = self.run(statement, input, company).await;
        if !keeps_proofs(&statement.binding.lock()) {
            self.proofs.end_turn();
        }
        self.note_standby();
        self.note_run(statement, began, outcome.as_mut().ok());
        outcome
    }

    pub(crate) async fn run(
        &mut self,
        statement: &Arc<Prepared>,
        input: &Input,
        company: Company,
    ) -> Result<Outcome> {
        self.check_not_failed(&statement.source)?;
        if self.has_shortcuts() {
            Box::pin(self.leave_shortcuts(statement)).await?;
        }
        if self.outgrows_batch(&statement.binding.lock()) {
            self.leave_batch();
        }
        // A script or a pipeline of statements that never wait must not keep the thread either.
        pace(STATEMENT_FUEL).await;
        (self.locks.is_used, self.locks.contention.role) = (true, Some(self.role()));
        self.start_clock();
        // The catalog can change what a statement does, but not what kind it is. So this binding tells
        // the kind, and whatever depends on a catalog or a zone must come from the one that runs.
        let binding = statement.last_binding();
        self.note_draws(binding.effects);
        if binding.whole().is_none_or(|it| it.view_read.is_none()) || self.transaction.is_some() {
            // Any that are left were bound and not run, and must not go on for as long as this does.
            self.ahead.clear();
        }
        if !only_reads(&binding) || company == Company::Batch {
            self.promote_batch();
            let has_rows_to_delete = || binding.statement.writes() && self.deletes_rows_at_commit();
            if company != Company::Alone || has_rows_to_delete() {
                self.open_implicit();
            }
        }
        if statement.may_change_what_queries_give() {
            Box::pin(self.start_portals_before(statement)).await?;
            self.start_clock();
        }
        self.admit_role(&binding).await?;
        self.check_runs_in_past(&binding.statement)?;
        Ok(match &binding.statement {
            // No migration can change the past.
            Statement::Lock { .. } if self.past().is_some() => Outcome::done("LOCK TABLE"),
            Statement::Query { locking, .. } => {
                Outcome::Rows(self.query(statement, input.params(), *locking, company).await?)
            }
            Statement::CopyOut { .. } => {
                let rows = self.query(statement, input.params(), false, company).await?;
                let ran = statement.last_binding();
                let Statement::CopyOut { query, format, .. } = &ran.statement else {
                    unreachable!()
                };
                let (format, columns) = (format.clone(), query.columns.clone());
                Outcome::CopyOut(Box::new(CopyOut { format, columns, rows }))
            }
            Statement::Truncate(_) if self.transaction.is_none() => {
                Box::pin(self.truncate(statement)).await?
            }
            Statement::Insert(_)
            | Statement::Update(_)
            | Statement::Delete(_)
            | Statement::Chain { .. }
            | Statement::Truncate(_)
            | Statement::CopyIn(_) => Box::pin(self.write(statement, input)).await?,
            Statement::Lock { .. } => Box::pin(self.lock_explicitly(statement)).await?,
            Statement::Ddl(_) => Box::pin(self.change_schema(statement, input)).await?,
            Statement::Execute { name, arguments } => {
                Box::pin(self.execute_named(statement, name, arguments, input)).await?
            }
            Statement::Declare { name, query, hold } => {
                Box::pin(self.declare((name, *hold), query, statement, input.params())).await?
            }
            Statement::Fetch { name, count, returns_rows } => {
                // It was bound before there was such a cursor.
                if *returns_rows && statement.columns().is_none() {
                    return self.portal(name).and(Err(Prepared::outdated()));
                }
                Box::pin(self.advance(name, *count, statement)).await?
            }
            Statement::Perform { .. } => Box::pin(self.perform(statement, input.params())).await?,
            Statement::Explain(..) => {
                Outcome::Rows(Box::pin(self.explain(statement, input.params())).await?)
            }
            // Its names are looked up by the path and the schema of today.
            Statement::SetConstraints { .. } => {
                let binding = self.current_binding(statement).await?;
                self.control(&binding.statement).await?
            }
            other => self.control(other).await?,
        })
    }

    /// `EXECUTE`.
    async fn execute_named(
        &mut self,
        statement: &Prepared,
        name: &str,
        arguments: &Arguments,
        input: &Input,
    ) -> Result<Outcome> {
        let target = self.statement(name)?.clone();
        let binding = target.last_binding();
        if matches!(binding.statement, Statement::Execute { .. } | Statement::CopyIn(_)) {
            return Err(Error::unsupported("EXECUTE of EXECUTE or COPY"));
        }
        if target.columns() != statement.columns() {
            return Err(Prepared::outdated());
        }
        let (params, _lease) = self.evaluate_arguments(arguments, &target, input.params()).await?;
        self.execute(&target, &Input::Params(params[..].into()), Company::Alone).await
    }

    /// The parameters that the `arguments` of an `EXECUTE` give its `target`. They may use its `own`.
    pub(crate) async fn evaluate_arguments(
        &mut self,
        arguments: &Arguments,
        target: &Prepared,
        own: &[weir_types::Value],
    ) -> Result<(weir_types::Row, Lease)> {
        // They may call functions, and must get the definitions that the statement itself will.
        if !target.params().is_empty() {
            self.await_news_for_read().await?;
            if self.transaction.is_some() {
                Box::pin(self.renew_schema(&target.last_binding())).await?;
            }
        }
        let (catalog, is_iso) = (self.catalog(), self.has_iso_intervals());
        let (arguments, styles) =
            arguments.bind(target.params(), &catalog, self.zone(), self.path(), is_iso)?;
        self.check_styles(&target.last_binding(), styles)?;
        // Only a transaction gives the arguments and the statement the same `now()`.
        if arguments.iter().any(|argument| argument.uses_now()) {
            self.open_implicit();
        }
        let context = Context::new(own, self.now());
        let (budget, compute) = (self.budget(), || weir_expr::evaluate(&arguments, &[], &context));
        let (params, mut lease) = blocking::if_long(|| fuel::on_lease(budget, compute)).await?;
        let params = params?;
        lease.resize(params.heap_size())?;
        Ok((params, lease))
    }
}

/// Thousands of statements may be running, and each is counted at a fixed size. And a future is copied whole on its
/// way to the heap, so every read would pay for the largest kind of statement.
#[test]
fn a_running_statement_is_small() {
    fn size_of_future<'a, F>(
        _: impl FnOnce(&'a mut Session, &'a Arc<Prepared>, &'a Input, Company) -> F,
    ) -> usize {
        size_of::<F>()
    }
    let bytes = size_of_future(Session::execute);
    assert!(bytes <= 5 << 10, "{bytes}");
}
