//! Finds the [rules](Rule) that an earlier release has let some rows break, after an upgrade and before a restore finishes.
//!
//! No new write breaks one. So what holds at one position holds for good, and the search needs no lock.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use weir_expr::Expr;
use weir_log::Step;
use weir_plan::{Catalog, Check, Constraint, Table};
use weir_sql::ddl::{Rule, mark_broken};
use weir_txn::interrupt::Guard;
use weir_txn::schema::draft::{Draft, Request};
use weir_types::{Result, TableId};

use crate::Migrations;
use crate::check::{Background, passes};

const POLL: Duration = Duration::from_millis(200);

/// Marks the `broken` rules in `draft`, whose others have been found to hold.
pub(crate) fn mark(draft: &mut Draft, broken: &[Rule]) -> Result<()> {
    draft.mend(mark_broken(draft.catalog(), broken, weir_exec::advise)?);
    Ok(())
}

impl Migrations {
    /// Marks those of `table`, whose indexes must agree with its rows.
    pub(crate) async fn mark_broken_rules(&self, table: TableId) -> Result<()> {
        let step = self.latest().await?.outline();
        let catalog = &step.state.catalog;
        let Some(table) = catalog.table(table) else { return Ok(()) };
        let broken = self.broken_rules(table, catalog, &step).await?;
        if !broken.is_empty() {
            let stage = |draft: &mut Draft, _: &Step| mark(draft, &broken).map(|()| Vec::new());
            self.run_alone(stage, None, &Guard::default()).await?;
        }
        Ok(())
    }

    /// Those that the loaded rows break, if `request` finishes the restore of a backup that does not vouch for them.
    pub(crate) async fn broken_by_backup(
        &self,
        request: &Request,
        guard: &Guard,
    ) -> Result<Option<Vec<Rule>>> {
        let ddl = &request.ddl;
        if !ddl.is_restore()
            || !guard.run_blocking(|| Ok(ddl.finishes_unverified_restore())).await?
        {
            return Ok(None);
        }
        let step = self.latest().await?.outline();
        request.authorize(&step.state.catalog)?;
        let (mut draft, mut broken) = (Draft::new(&step), Vec::new());
        guard.run_blocking(|| draft.stage(ddl, 0)).await?;
        for table in draft.catalog().tables() {
            let search = async {
                loop {
                    let step = self.latest().await?.outline();
                    if step.state.catalog.indexes_of(table.id) != draft.base().indexes_of(table.id)
                    {
                        return Err(weir_sql::ddl::superseded());
                    }
                    match self.broken_rules(table, draft.catalog(), &step).await {
                        Err(error) if passes(&error) => sleep(POLL).await,
                        outcome => return outcome,
                    }
                }
            };
            broken.extend(guard.run(search).await?);
        }
        Ok(Some(broken))
    }

    /// The rules that `table` has in `catalog`, and that its rows at `step` break.
    async fn broken_rules(
        &self,
        table: &Table,
        catalog: &Catalog,
        step: &Arc<Step>,
    ) -> Result<Vec<Rule>> {
        let (rules, mut broken) = (Rule::all_of(table, catalog), Vec::new());
        if rules.is_empty() {
            return Ok(broken);
        }
        let doubting = Arc::new(doubting(table.id, &step.state.catalog));
        let test = async |constraint: Constraint| {
            let rows =
                Background { migrations: self.clone(), step: step.clone(), id: None, part: None };
            let search = rows.verify(&constraint, doubting.clone());
            match self.0.shards.keep_during(step.position, search).await {
                Err(error) if passes(&error) => Err(error),
                outcome => Ok(outcome.err()),
            }
        };
        let check = |condition| Constraint::Check(table.id, Check::of(condition));
        // One scan nearly always shows that every row meets all of these.
        let conditions = Vec::from_iter(rules.iter().filter_map(|rule| rule.condition(table)));
        let are_met = conditions.is_empty() || test(check(Expr::and(conditions))).await?.is_none();
        for rule in rules {
            let failure = match (rule.condition(table), &rule) {
                (Some(condition), _) if !are_met => {
                    // A costly check may need more memory than there is here. No plan or restore relies on one.
                    test(check(condition))
                        .await?
                        .filter(|error| is_about_rows(error) || !is_check(&rule))
                }
                (None, Rule::Constraint(constraint)) => test(constraint.clone()).await?,
                _ => None,
            };
            let Some(error) = failure else { continue };
            let (rule_name, example) = (rule.name(table), error.detail.as_deref());
            tracing::warn!(
                table = table.name,
                rule = rule_name,
                example,
                "some rows break a rule of their table"
            );
            broken.push(rule);
        }
        Ok(broken)
    }
}

fn is_check(rule: &Rule) -> bool {
    matches!(rule, Rule::Constraint(Constraint::Check(..)))
}

fn is_about_rows(error: &weir_types::Error) -> bool {
    matches!(&error.code.as_str()[..2], "22" | "23")
}

/// `catalog`, in which the planner takes nothing about the columns of a table for granted.
fn doubting(table: TableId, catalog: &Catalog) -> Catalog {
    let mut doubting = catalog.clone();
    let Some(mut table) = catalog.table(table).map(|it| Table::clone(it)) else { return doubting };
    let key = &catalog.primary_key(&table).columns;
    for (number, column) in table.columns.iter_mut().enumerate() {
        (column.not_null, column.generated) = (key.contains(&number), None);
    }
    doubting.apply(&[table.into()]);
    doubting
}
