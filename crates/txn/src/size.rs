//! Whether every node could take in a commit request in its memory.

use weir_cluster::Placement;
use weir_log::{CommitRequestSize, check_decoded_row_size, check_row_size};
use weir_plan::{Catalog, RowOrder, Table};
use weir_types::{Change, Error, PackedRow, Result, Row, SqlState, Type, Value};

/// A row that takes less memory than this fits in any transaction.
const SMALL_ROW_BYTES: usize = 1 << 20;
/// A packed byte takes no more than this once it is decoded.
const MAX_DECODED_BYTES: usize = 64;

/// The most that the keys of one commit may take in all indexes. The leader and each replica make every one of them,
/// and cannot pause meanwhile.
const MAX_KEY_BYTES: usize = 256 << 20;

/// Fails if `changes` would give the leader and the stores too much work, by the count of indexes and the length of their keys.
pub(crate) fn check_keys(changes: &[Change], catalog: &Catalog) -> Result<()> {
    let mut bytes = 0;
    for run in changes.chunk_by(|a, b| a.table == b.table) {
        let Some(table) = catalog.table(run[0].table) else { continue };
        let (indexes, rows) = (catalog.indexes_of(table.id), || {
            run.iter().flat_map(|change| [&change.before, &change.after]).flatten()
        });
        // An old row lacks the columns that have been added, and so does any row those that are being added.
        let missing = || table.columns.iter().map(|it| it.missing.heap_size());
        let added: usize = missing().sum();
        let at_most = indexes.len() * rows().map(|it| it.as_bytes().len() + added).sum::<usize>();
        if at_most <= SMALL_ROW_BYTES {
            bytes += at_most;
            continue;
        }
        let mut uses = vec![0; table.columns.len()];
        for index in indexes {
            RowOrder::of(index, catalog).columns.iter().for_each(|by| uses[by.column] += 1);
        }
        for row in rows() {
            let own = PackedRow::columns_of(row.as_bytes()).map(|it| it.size());
            let sizes = own.chain(missing().skip(row.width()));
            bytes += sizes.zip(&uses).map(|(size, uses)| size * uses).sum::<usize>();
        }
    }
    if bytes <= MAX_KEY_BYTES {
        return Ok(());
    }
    let (mebibytes, most) = (bytes >> 20, MAX_KEY_BYTES >> 20);
    Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "the transaction's index keys are too large")
        .with_detail(format!("They take {mebibytes} MiB in all indexes, and the limit is {most}."))
        .with_hint("Write fewer rows at a time, or have fewer indexes on long values."))
}

/// The packed size of a row. The defaults of added columns do not count, so that a row which has grown by them can
/// still be updated and restored.
fn own_bytes(row: &Row, table: &Table) -> usize {
    let own = row.iter().zip(&table.columns).filter(|(value, column)| **value != column.missing);
    let bytes = |(value, _): (&Value, _)| match value {
        Value::Text(text) => text.as_str().len(),
        other => PackedRow::pack(std::slice::from_ref(other)).as_bytes().len(),
    };
    own.map(bytes).sum()
}

/// Like [`own_bytes`], but in memory.
fn own_decoded_bytes(row: &Row, table: &Table) -> usize {
    let own = row.iter().zip(&table.columns).filter(|(value, column)| **value != column.missing);
    own.map(|(value, _)| value.heap_size()).sum()
}

/// Fails if a change makes a row that some worker might lack the memory to restore. One that was so already may stay as large.
pub(crate) fn check_restorable(
    changes: &[Change],
    catalog: &Catalog,
    placement: &Placement,
) -> Result<()> {
    let may_be_large = |row: &&PackedRow| {
        let most = row.as_bytes().len() * MAX_DECODED_BYTES;
        most >= SMALL_ROW_BYTES && check_decoded_row_size(most, placement).is_err()
    };
    let swells = |table: &&Table| {
        table.columns.iter().any(|column| matches!(column.ty, Type::Array(_) | Type::Jsonb))
    };
    for Change { table, before, after } in changes {
        let Some(after) = after.as_ref().filter(may_be_large) else { continue };
        let Some(table) = catalog.table(*table).map(|it| &**it).filter(swells) else { continue };
        let own = |row: &PackedRow| own_decoded_bytes(&row.unpack(), table);
        let bytes = own(after);
        let checked = check_decoded_row_size(bytes, placement);
        if checked.is_err() && before.as_ref().is_none_or(|before| own(before) < bytes) {
            return checked;
        }
    }
    Ok(())
}

/// Fails if a change makes a row too large for some worker. One that was so already may stay as large.
pub fn check_rows(changes: &[Change], catalog: &Catalog, placement: &Placement) -> Result<()> {
    for Change { table, before, after } in changes {
        let is_large = |row: &&PackedRow| {
            let bytes = row.as_bytes().len();
            bytes >= SMALL_ROW_BYTES && check_row_size(bytes, placement).is_err()
        };
        let Some((after, table)) = after.as_ref().filter(is_large).zip(catalog.table(*table))
        else {
            continue;
        };
        let own = |row: &PackedRow| own_bytes(&row.unpack(), table);
        let bytes = own(after);
        if before.as_ref().is_none_or(|before| own(before) < bytes) {
            check_row_size(bytes, placement)?;
        }
    }
    Ok(())
}

/// Fails if changes that bypass the log make a row too large for some worker to hold or to restore.
pub fn check_changed_rows(
    changes: &[Change],
    catalog: &Catalog,
    placement: &Placement,
) -> Result<()> {
    check_rows(changes, catalog, placement)?;
    check_restorable(changes, catalog, placement)
}

/// Fails if a row that bypasses the log is too large for some worker, or to go through the log, as it must to be deleted.
/// A restore takes any row that it has been able to decode.
pub fn check_staged(
    row: &Row,
    (table, is_restored): (&Table, bool),
    placement: &Placement,
) -> Result<()> {
    if row.heap_size() < SMALL_ROW_BYTES {
        return Ok(());
    }
    let bytes = own_bytes(row, table);
    check_row_size(bytes, placement)?;
    if !is_restored {
        check_decoded_row_size(own_decoded_bytes(row, table), placement)?;
    }
    // Each column also has a tag and a length.
    let bytes = bytes + 8 * row.len();
    CommitRequestSize { bytes, rows: 1, reads: 0 }.check(placement).map_err(|error| {
        Error::new(error.code, "a row is too large for a transaction to delete")
            .with_detail(error.detail.clone().unwrap_or_default())
            .with_hint("Use shorter values, or raise the smallest --memory.")
    })
}
