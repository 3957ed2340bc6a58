//! Checking a new constraint against the rows that are older than it.

use std::sync::Arc;

use weir_expr::{Aggregate, Comparison, Context, Expr};
use weir_plan::{
    Constraint, ForeignKey, Index, JoinKey, JoinKind, Lookup, Plan, Selection, Table, Target,
};
use weir_types::{Key, Result, Row, ShardId, Value};

use crate::{Transaction, violation};

impl Transaction {
    /// Fails if any row breaks `constraint`. If the snapshot has a unique index, all of its rows must
    /// be in it. `now` is the time that a check sees.
    pub async fn verify(&self, constraint: &Constraint, now: i64) -> Result<()> {
        let table = self.scope.table(constraint.table())?;
        let rows = Plan::Table { id: table.id, width: table.columns.len() };
        let complete =
            |columns: &[usize]| Expr::and(columns.iter().map(|&c| !Expr::Column(c).is_null()));
        let failure = match constraint {
            Constraint::NotNull(_, column) => {
                let offender = self.any(rows.filter(Expr::Column(*column).is_null()), now).await?;
                offender.map(|_| violation::existing_null(table, *column))
            }
            Constraint::Check(_, check) => {
                let offender = self.any(rows.filter(!check.expr.clone()), now).await?;
                offender.map(|_| violation::existing_check(table, check))
            }
            Constraint::ForeignKey(_, key) => {
                let index = self.scope.catalog.index(key.references).expect("it has a referent");
                let parent = self.scope.table(index.table)?;
                let orphans = orphans(rows.filter(complete(&key.columns)), key, parent, index);
                self.any(orphans, now)
                    .await?
                    .map(|row| violation::orphan(table, key, (parent, index), &row))
            }
            Constraint::Unique(index) => {
                let filter =
                    Expr::and(
                        index.predicate().cloned().into_iter().chain(
                            (!index.clauses.equates_nulls).then(|| complete(&index.columns)),
                        ),
                    );
                let stored = self.scope.shared.stored.index(index.id).is_some();
                let key = if stored && self.scope.is_pristine(table) {
                    self.repeated_key(index, filter).await?
                } else {
                    self.any(repeated_keys(rows.filter(filter), index), now).await?
                };
                key.map(|key| {
                    violation::existing_duplicate(table, index, &spread(table, index, &key))
                })
            }
        };
        failure.map_or(Ok(()), Err)
    }

    pub(crate) async fn any(&self, plan: Plan, now: i64) -> Result<Option<Row>> {
        let planned = self.scope.plan(&plan, &[], &Context::at(now)).await?;
        Ok(planned.evaluate().next_batch().await?.and_then(|mut rows| rows.pop()))
    }

    /// Equal keys are neighbours in one shard of the index, so no memory is needed to find them.
    async fn repeated_key(&self, index: &Index, filter: Expr) -> Result<Option<Row>> {
        let snapshot = &*self.scope.shared.snapshot;
        self.scope.shared.reads.lock().table(index.table);
        let project = Some(index.columns.iter().copied().map(Expr::Column).collect());
        let selection =
            Arc::new(Selection { filter: Some(filter), project, ..Selection::default() });
        for shard in (0..snapshot.shard_count()).map(ShardId) {
            let lookup = Lookup {
                index: index.id,
                target: Target::Shard(shard),
                selection: selection.clone(),
            };
            let (mut answers, mut previous) = (self.scope.shared.pager(vec![lookup]), None);
            while let Some(found) = answers.next().await? {
                for row in found.rows {
                    let key = Some(Key::of(row.iter()));
                    if key == previous {
                        return Ok(Some(row));
                    }
                    previous = key;
                }
            }
        }
        Ok(None)
    }
}

/// The keys of `index` that several of `rows` have.
pub(crate) fn repeated_keys(rows: Plan, index: &Index) -> Plan {
    let several = Expr::Column(index.columns.len()).compare(Comparison::Gt, Expr::literal(1_i64));
    rows.aggregate(index.columns.clone(), vec![Aggregate::count_rows()]).filter(several)
}

/// Those of `rows` whose reference by `key` is to no row of `parent`, whose `index` it names.
pub(crate) fn orphans(rows: Plan, key: &ForeignKey, parent: &Table, index: &Index) -> Plan {
    let referents = Plan::Table { id: parent.id, width: parent.columns.len() };
    rows.join(JoinKind::Anti, referents.select(index.columns.iter().copied()), on(key), None)
}

/// Equates the referring columns with the columns of a key, in order.
pub(crate) fn on(key: &ForeignKey) -> Vec<JoinKey> {
    key.columns
        .iter()
        .zip(0..)
        .map(|(&left, right)| JoinKey { left, right, null_safe: false })
        .collect()
}

/// A row of `table` with the values of `key` in the columns of `index`.
pub(crate) fn spread(table: &Table, index: &Index, key: &Row) -> Row {
    let place = |column| index.columns.iter().position(|&c| c == column);
    (0..table.columns.len()).map(|c| place(c).map_or(Value::Null, |at| key[at].clone())).collect()
}
