//! `MERGE`, as a [chain](super::chain) of ordinary writes.
//!
//! The first step joins the source to the target, once, and gives each row the number of the `WHEN` clause that it meets.
//! The main step counts those rows, and fails if two have the same target. Then each clause is a write of its own rows:
//! the deletes first and the inserts last, so that a key which is given up can be taken.

use pg_query::protobuf::{CmdType, JoinType, MergeMatchKind, MergeStmt, MergeWhenClause};
use weir_expr::Expr;
use weir_plan::{Delete, Insert, Numbering, ObjectId, Plan, Table, Top, Update};
use weir_types::{Error, Result, SqlState, Type};

use super::Binder;
use super::deferred::Stage;
use super::from::Source;
use super::order::Order;
use super::query::Rows;
use super::scope::Scope;
use crate::algebra::columns;
use crate::ast::{self, bail, cast, refuse};
use crate::{ChainKind, Statement};

fn is_matched(clause: &MergeWhenClause) -> bool {
    clause.match_kind() == MergeMatchKind::MergeWhenMatched
}

/// The `WHEN` clauses of `merge`, if all can be reached.
fn clauses_of(merge: &MergeStmt) -> Result<Vec<&MergeWhenClause>> {
    let (mut clauses, mut is_closed) = (Vec::new(), [false; 2]);
    for clause in &merge.merge_when_clauses {
        let clause: &MergeWhenClause = cast!(clause, MergeWhenClause);
        refuse(
            clause.match_kind() == MergeMatchKind::MergeWhenNotMatchedBySource,
            "WHEN NOT MATCHED BY SOURCE",
        )?;
        if std::mem::replace(
            &mut is_closed[usize::from(is_matched(clause))],
            clause.condition.is_none(),
        ) {
            bail!(
                SYNTAX_ERROR,
                "unreachable WHEN clause specified after unconditional WHEN clause"
            );
        }
        clauses.push(clause);
    }
    Ok(clauses)
}

impl Binder<'_> {
    pub(super) fn merge(&mut self, merge: &MergeStmt) -> Result<Statement> {
        refuse(merge.returning_clause.is_some(), "RETURNING in MERGE")?;
        self.is_outermost = true;
        let main = self.with(&merge.with_clause, |binder| binder.merge_steps(merge))?;
        let (steps, main) = self.scheduled(main)?;
        let acts = |clause: &&MergeWhenClause| clause.command_type() != CmdType::CmdNothing;
        let writes = clauses_of(merge)?.into_iter().filter(acts).count();
        Ok(Statement::Chain { steps, main, kind: ChainKind::Merge { writes } })
    }

    /// Adds all the steps but the main one, which it gives.
    fn merge_steps(&mut self, merge: &MergeStmt) -> Result<Statement> {
        let (clauses, relation) = (clauses_of(merge)?, merge.relation.as_ref());
        let table = self.target(relation, None)?;
        self.uses.insert(ObjectId::Table(table.id));
        let target = self.table_item(table, relation.ok_or_else(ast::malformed)?)?;
        let kind = if clauses.iter().all(|it| is_matched(it)) {
            JoinType::JoinInner
        } else {
            JoinType::JoinRight
        };
        let (source, on) =
            (ast::required(&merge.source_relation)?, ast::required(&merge.join_condition)?);
        let ((candidates, scopes), reads) = self.reading(|binder| {
            let (joined, of_source) = binder.merge_join(kind, target, source, on)?;
            let scopes = [of_source, joined.scope.clone()];
            Ok((binder.candidates(joined, &clauses, &scopes)?, scopes))
        })?;
        let first = self.steps.len();
        let rows = self.add_step(candidates, reads).expect("a query has rows");

        // The writes of a chain run from the last to the first.
        for command in [CmdType::CmdInsert, CmdType::CmdUpdate, CmdType::CmdDelete] {
            for (number, clause) in
                clauses.iter().enumerate().rev().filter(|(_, it)| it.command_type() == command)
            {
                let is_own =
                    Expr::Column(rows.columns.len() - 1).equals(Expr::literal(number as i64));
                let own = Stage::ordered(
                    self.budget.copy(&rows.plan)?.filter(is_own),
                    rows.order.clone(),
                );
                let scope = scopes[usize::from(is_matched(clause))].clone();
                let (write, reads) = self.reading(|binder| {
                    binder.within(scope, |binder| binder.merge_action(table, clause, own))
                })?;
                self.reading(|binder| Ok(binder.add_step(write, [vec![first], reads].concat())))?;
            }
        }
        let plan = once_each(rows.plan, &self.catalog.primary_key(table).columns);
        self.step_of(plan.select([]), Order::default(), Vec::new())
    }

    /// The rows of `joined` that some clause acts on, each followed by the number of that clause. The `scopes` are those
    /// of a row that is not matched, and of one that is.
    fn candidates(
        &mut self,
        joined: Source,
        clauses: &[&MergeWhenClause],
        scopes: &[Scope; 2],
    ) -> Result<Statement> {
        let (width, known) = (joined.plan.width(), joined.scope.types());
        let is_absent = Expr::Column(joined.scope.relations[0].key[0]).is_null();
        let mut branches = [Vec::new(), Vec::new()];
        for (number, clause) in (0_i64..).zip(clauses) {
            let side = usize::from(is_matched(clause));
            let condition = match &clause.condition {
                Some(node) => {
                    self.within(scopes[side].clone(), |binder| binder.condition(node, "WHEN"))?
                }
                None => Expr::TRUE,
            };
            self.require_per_row(&condition, "MERGE WHEN conditions")?;
            let acts = clause.command_type() != CmdType::CmdNothing;
            branches[side].push((condition, if acts { Expr::literal(number) } else { Expr::NULL }));
        }
        let [unmatched, matched] = branches.map(|branches| match branches.is_empty() {
            true => Expr::NULL,
            false => Expr::Case { branches, otherwise: Box::new(Expr::NULL) },
        });
        let mut stage = Stage::ordered(joined.plan, joined.order);
        let mut row = columns(0..width);
        row.push(self.realize(&mut stage, Expr::when(is_absent, unmatched, matched))?);
        let order = stage.order.through(&mut row);
        let plan = stage.plan.project(row).filter(!Expr::Column(width).is_null());
        // A column that has no name is only passed on, so any type will do for it.
        let types = (0..=width).map(|it| known.get(&it).cloned().unwrap_or(Type::Int8));
        self.step_of(plan, order, types.collect())
    }

    fn step_of(&mut self, plan: Plan, order: Order, types: Vec<Type>) -> Result<Statement> {
        let query =
            self.finish(Rows { order, ..Rows::new(plan, types.into_iter().map(|ty| ("", ty))) })?;
        Ok(Statement::Query { query, shared: Vec::new(), locking: false })
    }

    /// The write that `clause` makes of the rows of `stage`, which start with the target's.
    fn merge_action(
        &mut self,
        table: &Table,
        clause: &MergeWhenClause,
        mut stage: Stage,
    ) -> Result<Statement> {
        let old = columns(0..table.columns.len());
        let row = match clause.command_type() {
            CmdType::CmdInsert => self.merged_row(table, clause)?,
            CmdType::CmdUpdate => [old, self.assignments(table, &clause.target_list)?].concat(),
            _ => old,
        };
        row.iter().try_for_each(|expr| self.require_per_row(expr, "MERGE"))?;
        let row = self.realize_all(&mut stage, row)?;
        let source = self.optimize(self.in_order(stage.plan, &stage.order)?.project(row))?;
        let (table, returning) = (table.id, None);
        Ok(match clause.command_type() {
            CmdType::CmdInsert => {
                Statement::Insert(Insert { table, source, on_conflict: None, returning })
            }
            CmdType::CmdUpdate => Statement::Update(Update {
                table,
                source,
                returning,
                filled: None,
                copied: Vec::new(),
            }),
            _ => Statement::Delete(Delete { table, source, returning }),
        })
    }
}

/// The rows of `plan`, which fails if two have the same `key`, unless that is NULL.
fn once_each(plan: Plan, key: &[usize]) -> Plan {
    let error = Error::new(
        SqlState::CARDINALITY_VIOLATION,
        "MERGE command cannot affect row a second time",
    )
    .with_hint("Let at most one row of the source match each row of the target.");
    let is_first = Expr::Column(plan.width()).equals(Expr::literal(1_i64));
    let is_fine = Expr::or([is_first, Expr::Column(key[0]).is_null()]);
    let top =
        Top { partition: key.to_vec(), numbering: Some(Numbering::RowNumber), ..Top::default() };
    plan.top_k(top).filter(Expr::when(is_fine, Expr::TRUE, Expr::Fail(error)))
}
