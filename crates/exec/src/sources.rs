//! Replaces a transaction's reads of stored tables by reads of the rows that those were derived from.
//!
//! The log cannot tell which writes would have changed a key of a stored join that has been dropped. So each key
//! is computed from the tables of SQL, at the same snapshot. If what that reads is unchanged, the key would be too.

use std::sync::Arc;

use weir_expr::{Context, Expr};
use weir_plan::{Catalog, Derivation, JoinKey, JoinKind, Part, Plan, Read, Upkeep};
use weir_types::{Result, TableId};

use crate::Transaction;
use crate::limits::MAX_TRACED_KEYS;
use crate::scope::Scope;

impl Transaction {
    /// Takes its reads of keys of stored tables to be reads of the rows beneath those keys. It leaves alone a table
    /// for which that cannot be done. After an error, or if it is cancelled, it has only read more.
    pub async fn trace_stored_reads(&self) -> Result<()> {
        let (shared, (mut traced, _)) = (&self.scope.shared, self.stored_tables_read());
        let (catalog, mut plans) = (&shared.stored, Vec::new());
        for read in self.reads() {
            let (index, key) = match read {
                Read::Key(index, key) | Read::Presence(index, key) | Read::Range(index, key, _) => {
                    (index, key)
                }
                Read::Table(table) | Read::Schema(table) => {
                    traced.remove(&table);
                    continue;
                }
            };
            let Some(index) = catalog.index(index).filter(|it| traced.contains(&it.table)) else {
                continue;
            };
            let columns = &index.columns[..key.columns().count()];
            let pin = |(&column, value)| Expr::Column(column).not_distinct(Expr::Literal(value));
            let test = Expr::and(columns.iter().zip(key.values()).map(pin));
            match derived(index.table, columns, catalog).filter(|_| plans.len() < MAX_TRACED_KEYS) {
                Some(rows) => plans.push(rows.filter(test)),
                None => _ = traced.remove(&index.table),
            }
        }
        // The planner must use no stored table, and what was read there had none of the transaction's own writes.
        let mut without = Catalog::clone(catalog);
        catalog.stored_tables().for_each(|table| without.keep_up(table.id, Upkeep::Suspend));
        let scope =
            Scope { catalog: Arc::new(without), overlay: Arc::default(), ..self.scope.clone() };
        for plan in plans {
            let planned = scope.plan(&plan, &[], &Context::default()).await?;
            let mut rows = planned.evaluate();
            while rows.next_batch().await?.is_some() {}
        }
        shared.reads.lock().forget(&traced, catalog);
        Ok(())
    }
}

/// The rows of the table `id`, computed from the tables of SQL. `None` if they go by a window of time, or if one of
/// the `wanted` columns is the state of a group.
fn derived(id: TableId, wanted: &[usize], catalog: &Catalog) -> Option<Plan> {
    let table = catalog.table(id)?;
    let Some(derivation) = table.derivation.as_deref() else {
        return Some(Plan::Table { id, width: table.columns.len() });
    };
    let rows_of = |source, filter: &Option<Expr>| {
        let rows = derived(source, &derivation.columns_of(source), catalog)?;
        Some(filter.iter().cloned().fold(rows, Plan::filter))
    };
    let extend = |rows: Plan, more: &[Expr]| {
        let all = (0..rows.width()).map(Expr::Column).chain(more.iter().cloned()).collect();
        rows.project(all)
    };
    let rows = match derivation {
        Derivation::Groups(groups) if groups.window.is_some() => return None,
        Derivation::Groups(groups) => {
            let source = rows_of(groups.source, &groups.filter)?;
            let group = (source.width()..).take(groups.key.len()).collect();
            extend(source, &groups.key).aggregate(group, groups.aggregates.clone())
        }
        Derivation::Join(join) => {
            let (root, partners) = join.parts.split_first()?;
            let mut rows = rows_of(root.table, &root.filter)?.project(root.columns.clone());
            for Part { table, key, null_safe, filter, columns } in partners {
                let primary = &catalog.primary_key(catalog.table(*table)?).columns;
                let kept = columns.iter().cloned().chain(primary.iter().copied().map(Expr::Column));
                let partner = rows_of(*table, filter)?.project(kept.collect());
                let pairs = key.iter().zip(columns.len()..);
                let on = pairs.map(|(&left, right)| JoinKey { left, right, null_safe: *null_safe });
                let width = rows.width() + columns.len();
                rows = rows.join(JoinKind::Left, partner, on.collect(), None).select(0..width);
            }
            extend(rows, &join.computed)
        }
    };
    wanted.iter().all(|&column| column < rows.width()).then_some(rows)
}
