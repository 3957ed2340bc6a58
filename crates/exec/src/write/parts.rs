//! An `UPDATE` or a `DELETE` of more rows than a transaction can hold, a part at a time.
//!
//! Each part is run as a transaction of its own on the statement's snapshot, with every constraint, and its changes are
//! handed on. That comes to the same as the whole statement as long as parts do not meet: no foreign key acts or refers
//! to a key that changes within the table, and no row takes a unique key that an old row has. Two new rows with one
//! key are the caller's to find.

use std::sync::Arc;

use futures::TryStreamExt;
use weir_expr::Context;
use weir_plan::{Plan, Table, is_unique};
use weir_types::{Change, Error, HashSet, Key, Lease, Result, Row, SqlState, TableId};

use super::foreign::references_to;
use super::writer::{Edit, Writer};
use crate::{RowStream, Transaction, Written};

const TOO_MANY_ROWS: &str = "the statement changes too many rows to hold";

/// The error of a statement that has passed its [limit](Transaction::limit_targets).
pub(super) fn too_many_rows() -> Error {
    Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, TOO_MANY_ROWS)
}

/// Whether `error` is that.
pub fn is_too_many_rows(error: &Error) -> bool {
    error.message == TOO_MANY_ROWS
}

/// The rest of such a statement.
pub struct Parts {
    table: Arc<Table>,
    is_update: bool,
    rows: RowStream,
    /// The primary keys so far, if a join may give one twice.
    seen: Option<(HashSet<Key>, Lease)>,
    count: u64,
}

/// What comes next of it.
pub enum Part {
    /// Some changes.
    Changes(Vec<Change>),
    /// It has changed so many rows in all.
    End(u64),
    /// It cannot be run in parts.
    Entangled,
}

impl Transaction {
    /// Has each later `UPDATE` or `DELETE` fail if it finds more than so many rows.
    pub fn limit_targets(&mut self, rows: Option<usize>) {
        self.max_targets = rows;
    }

    /// Begins a statement that updates or deletes the rows of `table` that `source` gives. It must have written nothing.
    pub async fn parts(
        &self,
        (table, source, is_update): (TableId, &Plan, bool),
        context: &Context<'_>,
    ) -> Result<Parts> {
        let (scope, table) = (&self.source(), self.scope.table(table)?.clone());
        let is_distinct =
            is_unique(source, &scope.catalog.primary_key(&table).columns, &scope.catalog);
        let seen = (!is_distinct).then(|| (HashSet::default(), scope.shared.budget.lease()));
        let rows = Arc::new(scope.plan(source, &[], context).await?).run();
        Ok(Parts { table, is_update, rows, seen, count: 0 })
    }
}

impl Parts {
    /// Runs the next part. The tables that its constraints go by count as read by `whole`.
    pub async fn next(&mut self, whole: &Transaction, context: &Context<'_>) -> Result<Part> {
        let Some(mut rows) = self.rows.try_next().await? else { return Ok(Part::End(self.count)) };
        let (table, catalog) = (&self.table, &whole.scope.catalog);
        if let Some((seen, lease)) = &mut self.seen {
            let (primary, mut bytes) = (&catalog.primary_key(table).columns, 0);
            rows.retain(|row| {
                let key = row.key(primary);
                bytes += 3 * size_of::<Key>() + key.heap_size();
                seen.insert(key)
            });
            lease.grow(bytes)?;
        }
        self.count += rows.len() as u64;
        let (mut part, width) = (whole.blank(), table.columns.len());
        let mut writer = Writer::new(&mut part, context);
        if self.is_update {
            writer.generate(table, &mut rows, width).await?;
        }
        let edit = |row: &Row| match self.is_update {
            true => Edit::new(table, Some(row[..width].into()), row[width..][..width].into()),
            false => Edit::delete(row[..width].into()),
        };
        let edits = Vec::from_iter(rows.iter().map(edit));
        let referred = table.foreign_keys.iter().filter_map(|key| catalog.index(key.references));
        let own = referred.filter(|index| index.table == table.id);
        // Each of two parts could leave a duplicate's referrers to the other's row.
        let broken = references_to(catalog, table).into_iter().map(|it| it.index);
        let broken = broken.filter(|index| catalog.may_be_broken(index));
        if own
            .map(|index| &**index)
            .chain(broken)
            .any(|index| edits.iter().any(|edit| edit.disturbs(&index.columns).is_some()))
        {
            return Ok(Part::Entangled);
        }
        match writer.apply(table, edits).await {
            // Another part may give the key up.
            Err(error) if error.code == SqlState::UNIQUE_VIOLATION => return Ok(Part::Entangled),
            applied => applied?,
        }
        writer.keep(Written::default());
        if part.duplicates.may_exist || part.tables_written().any(|written| written != table.id) {
            return Ok(Part::Entangled);
        }
        part.tables().into_iter().for_each(|read| whole.assume_read(read));
        Ok(Part::Changes(part.scope.overlay.changes(catalog)))
    }
}
