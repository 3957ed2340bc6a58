//! Runs the statement of a [`SkippingCursor`]: once for `DECLARE`, and once for each `FETCH`, always as it was first bound.

use std::sync::Arc;

use weir_exec::SkippingCursor;
use weir_plan::Catalog;
use weir_txn::outcome::{Outcome, Rows};
use weir_txn::statement::{Binding, Prepared};
use weir_txn::whereabouts::has_successions;
use weir_types::{Error, Result, SqlState, TableId, Type, Value};

use crate::{Company, Input, Session};

/// A binding has an enum's labels written in, so it could not read a row that has been given a newer one.
fn locks_an_enum(binding: &Binding) -> bool {
    let targets = binding.statement.locking_queries().flat_map(|query| &query.targets);
    let tables = targets.filter_map(|target| binding.catalog.table(target.table));
    let mut columns = tables.flat_map(|table| &table.columns);
    columns.any(|column| column.ty.any_scalar(&|ty| matches!(ty, Type::Enum(_) | Type::Label(_))))
}

/// Whether a plan that was made for `table` in one of `catalogs` can read it in the other.
fn has_same_columns(table: TableId, catalogs: [&Catalog; 2]) -> bool {
    let [old, new] = catalogs.map(|catalog| {
        let columns = catalog.table(table)?.columns.iter();
        Some(Vec::from_iter(columns.map(|column| (&column.ty, column.dropped))))
    });
    old == new
}

impl Session {
    /// Starts the `query` of a cursor in a transaction. If that can lock its rows as they are fetched, it has none yet.
    pub(crate) async fn start_cursor(
        &mut self,
        query: &Prepared,
        params: &[Value],
    ) -> Result<(Rows, Option<SkippingCursor>)> {
        let binding = self.whole_binding(query).await?;
        if !binding.statement.gives_locked_rows() || locks_an_enum(&binding) {
            return Ok((self.query(query, params, false, Company::Alone).await?, None));
        }
        self.ensure_snapshot().await?;
        if has_successions(self.data().workspace.step()) {
            self.data().workspace.transaction.begin_fetch(None, 0);
        }
        let rows = self.query(query, params, false, Company::Alone).await;
        let cursor = self.data().workspace.transaction.end_fetch();
        Ok((rows?, cursor))
    }

    /// Up to `count` more rows of `cursor`, and what is left of it.
    pub(crate) async fn fetch_skipping(
        &mut self,
        (binding, params): (Arc<Binding>, &[Value]),
        cursor: SkippingCursor,
        count: usize,
    ) -> Result<(Rows, Option<SkippingCursor>)> {
        self.ensure_snapshot().await?;
        let mut targets = binding.statement.locking_queries().flat_map(|query| &query.targets);
        if !targets.all(|it| has_same_columns(it.table, [&binding.catalog, &self.catalog()])) {
            let message = "the cursor's table has been altered since it was declared";
            return Err(Error::new(SqlState::OBJECT_IN_USE, message));
        }
        drop(targets);
        if !self.is_read_committed() {
            self.begin_skipping().await?;
        }
        self.data().workspace.transaction.begin_fetch(Some(cursor), count);
        let input = Input::Params(params.into());
        let outcome = self.run_and_lock((None, binding), &input, true).await;
        let rest = self.data().workspace.transaction.end_fetch();
        self.note_locks(false).await;
        let Outcome::Rows(rows) = outcome? else { unreachable!("a query has rows") };
        Ok((rows, rest))
    }
}
