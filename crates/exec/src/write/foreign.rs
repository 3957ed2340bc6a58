//! Foreign keys. When a statement ends, every reference has its referent or is [suspect](crate::deferral).
//!
//! Both sides read what they rely on, the referent's presence or the referrers' absence, so of two
//! transactions that would leave an orphan between them, the log refuses one.

use std::collections::VecDeque;
use std::sync::Arc;

use weir_expr::{CastContext, Context, Expr, Resolver};
use weir_plan::{
    Column, ForeignKey, Index, JoinKind, Plan, Premise, ReferentialAction, Table, Top,
};
use weir_types::{Error, HashMap, Key, Result, Row, SqlState, Value};

use super::writer::{Edit, Writer};
use crate::constraint::on;
use crate::violation;

/// Rounds of actions before a statement is taken to be going round in circles.
const MAX_ROUNDS: usize = 100_000;

/// A foreign key, with both of its ends.
pub(crate) struct Reference {
    child: Arc<Table>,
    key: ForeignKey,
    parent: Arc<Table>,
    index: Arc<Index>,
}

/// Keys that rows of a parent have given up: each with its old row, and its new one if it has one.
type Lost = HashMap<Key, (Row, Option<Row>)>;

/// Foreign keys that have lost referents, and have yet to act on the rows that referred to them.
pub(crate) type Broken = VecDeque<(Reference, Lost)>;

impl Writer<'_> {
    /// Checks the references that stored `edits` make, and acts on those that they break.
    pub async fn settle(&mut self, table: &Arc<Table>, edits: &[Edit]) -> Result<()> {
        self.check_referents(table, edits)?;
        let broken = self.broken_by(table, edits);
        if self.transaction.before_chain.is_some() {
            // The actions wait for the chain's end, so that they also reach the rows of its later writes.
            self.transaction.broken_in_chain.extend(broken);
            return Ok(());
        }
        self.act(broken.into()).await
    }

    /// Takes the actions of the `broken` keys, and then of those that these break.
    pub async fn act(&mut self, mut broken: Broken) -> Result<()> {
        let mut unresolved = Vec::new();
        for _ in 0..MAX_ROUNDS {
            let Some((reference, lost)) = broken.pop_front() else {
                return self.check_unreferenced(unresolved).await;
            };
            let (edits, left) = self.actions(&reference, &lost).await?;
            if !edits.is_empty() {
                self.transaction.rely_on([Premise::Referrers(reference.parent.id)]);
            }
            let edits = self.store(&reference.child, edits).await?;
            self.check_referents(&reference.child, &edits)?;
            broken.extend(self.broken_by(&reference.child, &edits));
            if left {
                unresolved.push((reference, lost));
            }
        }
        Err(Error::new(SqlState::STATEMENT_TOO_COMPLEX, "foreign key actions cascade too deeply"))
    }

    fn check_referents(&mut self, table: &Table, edits: &[Edit]) -> Result<()> {
        let catalog = self.transaction.scope.catalog.clone();
        for key in &table.foreign_keys {
            let index = catalog.index(key.references).expect("a foreign key has a referent");
            for edit in edits {
                if let (Some(wanted), Some(row)) = (edit.gains(&key.columns), &edit.new)
                    && self.holder(index, &wanted).is_none()
                {
                    if !self.transaction.defers(key) {
                        let parent = self.transaction.scope.table(index.table)?;
                        return Err(violation::orphan(table, key, parent, row));
                    }
                    self.transaction.suspect((table.id, key), wanted, None)?;
                }
            }
        }
        Ok(())
    }

    fn broken_by(&self, parent: &Arc<Table>, edits: &[Edit]) -> Vec<(Reference, Lost)> {
        let catalog = &self.transaction.scope.catalog;
        let mut broken = Vec::new();
        for index in catalog.indexes_of(parent.id).iter().filter(|index| index.unique) {
            let loss =
                |e: &Edit| Some((e.disturbs(&index.columns)?, (e.old.clone()?, e.new.clone())));
            if edits.iter().all(|edit| edit.disturbs(&index.columns).is_none()) {
                continue;
            }
            for (child, key) in catalog.foreign_keys().filter(|(_, key)| key.references == index.id)
            {
                let (child, key) = (child.clone(), key.clone());
                let reference =
                    Reference { child, key, parent: parent.clone(), index: index.clone() };
                broken.push((reference, edits.iter().filter_map(loss).collect()));
            }
        }
        broken
    }

    /// The edits that the foreign key calls for, and whether they may leave any referrer as it is.
    async fn actions(&mut self, reference: &Reference, lost: &Lost) -> Result<(Vec<Edit>, bool)> {
        let Reference { child, key, parent, index } = reference;
        let waits = |action| action == ReferentialAction::NoAction;
        if waits(key.on_delete) && waits(key.on_update) {
            return Ok((Vec::new(), true));
        }
        let (mut edits, mut left) = (Vec::new(), false);
        for row in self.read(&referrers(reference, lost)).await? {
            let (old, new) = &lost[&row.key(&key.columns)];
            let values = match (if new.is_some() { key.on_update } else { key.on_delete }, new) {
                (ReferentialAction::NoAction, _) => {
                    left = true;
                    continue;
                }
                (ReferentialAction::Restrict, _) => return Err(still_referenced(reference, old)),
                (ReferentialAction::Cascade, None) => {
                    edits.push(Edit::delete(row));
                    continue;
                }
                (ReferentialAction::Cascade, Some(new)) => {
                    let assign = |(&from, &to): (&usize, &usize)| {
                        assigned(&new[from], &parent.columns[from], &child.columns[to])
                    };
                    let values: Row = index
                        .columns
                        .iter()
                        .zip(&key.columns)
                        .map(assign)
                        .collect::<Result<_>>()?;
                    // Rounding can lead back to the key that the parent has just given up.
                    left |= Key::of(values.iter()) == row.key(&key.columns);
                    values
                }
                (ReferentialAction::SetNull, _) => vec![Value::Null; key.columns.len()].into(),
                (ReferentialAction::SetDefault, _) => {
                    // PostgreSQL would compute it in the writer's zone, which is not known here.
                    let mut written =
                        key.columns.iter().flat_map(|&c| &child.columns[c].default_definition);
                    if written.any(|definition| definition.uses_zone) {
                        return Err(Error::unsupported(
                            "SET DEFAULT to a value that depends on the time zone",
                        ));
                    }
                    left = true;
                    self.transaction
                        .rely_on(key.columns.iter().map(|&c| Premise::Default(child.id, c)));
                    let default =
                        |&c: &usize| child.columns[c].default.clone().unwrap_or(Expr::NULL);
                    let defaults: Vec<Expr> = key.columns.iter().map(default).collect();
                    self.compute(&defaults, &[Row::default()]).await?.remove(0)
                }
            };
            let mut changed = row.to_vec();
            key.columns
                .iter()
                .zip(values.iter())
                .for_each(|(&c, value)| changed[c] = value.clone());
            edits.push(Edit::new(child, Some(row), changed.into()));
        }
        Ok((edits, left))
    }

    /// A key may still be referred to if some other row has taken it meanwhile.
    async fn check_unreferenced(&mut self, unresolved: Vec<(Reference, Lost)>) -> Result<()> {
        for (reference, mut lost) in unresolved {
            if self.transaction.defers(&reference.key) {
                // What `SET DEFAULT` leaves behind is checked at once, as in PostgreSQL.
                let ForeignKey { on_update, on_delete, .. } = reference.key;
                let waits = |_: &Key, (_, new): &mut (Row, Option<Row>)| {
                    new.as_ref().map_or(on_delete, |_| on_update) != ReferentialAction::SetDefault
                };
                for (values, (old, _)) in lost.extract_if(waits) {
                    self.transaction.suspect(
                        (reference.child.id, &reference.key),
                        values,
                        Some(old),
                    )?;
                }
                if lost.is_empty() {
                    continue;
                }
            }
            let scope = &self.transaction.scope;
            lost.retain(|key, _| {
                scope.overlay.rows(&scope.catalog, &reference.index, key).next().is_none()
            });
            let first = Top { limit: Some(Expr::literal(1_i64)), ..Default::default() };
            if let Some(row) = self.read(&referrers(&reference, &lost).top_k(first)).await?.first()
            {
                return Err(still_referenced(
                    &reference,
                    &lost[&row.key(&reference.key.columns)].0,
                ));
            }
        }
        Ok(())
    }
}

/// A `value` of one column, as another would store it: rounded, or refused if it does not fit.
fn assigned(value: &Value, from: &Column, to: &Column) -> Result<Value> {
    let value = (Expr::Literal(value.clone()), from.ty.clone());
    let value = Resolver::default().cast(value, &to.ty, CastContext::Assignment)?;
    to.rounded(value).eval(&[], &Context::default())
}

/// The rows of the child that refer to a `lost` key.
fn referrers(Reference { child, key, index, .. }: &Reference, lost: &Lost) -> Plan {
    let literals = |(old, _): &(Row, _)| {
        index.columns.iter().map(|&c| Expr::Literal(old[c].clone())).collect()
    };
    let keys =
        Plan::Constant { rows: lost.values().map(literals).collect(), width: key.columns.len() };
    let rows = Plan::Table { id: child.id, width: child.columns.len() };
    rows.join(JoinKind::Semi, keys, on(key), None)
}

fn still_referenced(Reference { child, key, parent, index }: &Reference, row: &Row) -> Error {
    violation::still_referenced((parent, index), (child, key), row)
}
