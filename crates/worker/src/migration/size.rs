//! Whether every node could take in a submission, in its memory and without holding up the log.

use weir_cluster::{ClusterState, Placement};
use weir_exec::{Consequences, submitted_bytes};
use weir_log::{SubmissionSize, check_row_size};
use weir_plan::{Catalog, Read, Table};
use weir_types::{Change, Error, Json, Numeric, PackedRow, Result, Row, SqlState, Value, aside};

/// A number that takes more than this is long: about 5,000 digits, which is as far as PostgreSQL's indexes go.
const SHORT_NUMBER_BYTES: usize = 2 << 10;
/// A long number is quick to make a key of, unless it has more digits than this after its point.
const SHORT_FRACTION_DIGITS: u16 = 1000;
/// A key spells a fraction in decimal, which takes milliseconds for the longest. The leader and each replica do that
/// for each index, while all other writes wait. So many bytes of such numbers take them a fraction of a second.
const MAX_SPELLED_BYTES: usize = 2 << 20;
/// A row that takes less memory than this fits in any transaction.
const SMALL_ROW_BYTES: usize = 1 << 20;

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

/// Fails if a change makes a row too large for some worker. One that was so already may stay as large.
pub(super) fn check_rows(
    changes: &[Change],
    catalog: &Catalog,
    placement: &Placement,
) -> Result<()> {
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

/// Fails if a row that bypasses the log is too large for some worker, or to go through the log, as it must to be deleted.
pub(super) fn check_staged(row: &Row, table: &Table, placement: &Placement) -> Result<()> {
    if row.heap_size() < SMALL_ROW_BYTES {
        return Ok(());
    }
    let bytes = own_bytes(row, table);
    check_row_size(bytes, placement)?;
    // Each column also has a tag and a length.
    let bytes = bytes + 8 * row.len();
    SubmissionSize { bytes, rows: 1, reads: 0 }.check(placement).map_err(|error| {
        Error::new(error.code, "a row is too large for a transaction to delete")
            .with_detail(error.detail.clone().unwrap_or_default())
            .with_hint("Use shorter values, or raise the smallest --memory.")
    })
}

/// Whether these changes and reads may go to the log with their `consequences` for stored tables.
pub(super) async fn fits(
    changes: &[Change],
    reads: &[Read],
    consequences: &Consequences,
    state: &ClusterState,
) -> bool {
    let derived = &consequences.derived;
    let bytes = submitted_bytes(changes, reads) + consequences.bytes();
    let size = SubmissionSize {
        // The rest is for its amendments and commands.
        bytes: bytes / 15 * 16,
        rows: changes.len() + derived.changes.len(),
        reads: reads.len() + consequences.reads.len() + derived.facts.len(),
    };
    size.check(&state.placement).is_ok()
        && check_rows(&derived.changes, &state.catalog, &state.placement).is_ok()
        && check_keys(changes, &derived.changes, &state.catalog).await.is_ok()
}

/// Fails if the keys of these changes would take too long to make. Any one row can be deleted, though
/// it may have been given indexes since it was written.
pub(super) async fn check_keys(
    changes: &[Change],
    derived: &[Change],
    catalog: &Catalog,
) -> Result<()> {
    let long_rows = || {
        let rows = changes.iter().chain(derived).flat_map(|change| {
            change.before.iter().chain(&change.after).map(move |row| (change, row))
        });
        rows.filter(|(_, row)| row.as_bytes().len() > SHORT_NUMBER_BYTES)
    };
    let spelled = || {
        let (mut total, mut largest_deleted) = (0, 0);
        for (change, row) in long_rows() {
            let columns = catalog.indexes_of(change.table).iter().flat_map(|it| &it.columns);
            let values = columns.filter_map(|&column| row.get(column));
            let bytes = values.map(|value| spelled_bytes(&value)).sum::<usize>();
            total += bytes;
            if change.after.is_none() {
                largest_deleted = bytes.max(largest_deleted);
            }
        }
        total - largest_deleted
    };
    let fuel = long_rows().map(|(_, row)| row.as_bytes().len() as u64).sum();
    let bytes = aside::if_over(fuel, spelled).await;
    if bytes <= MAX_SPELLED_BYTES {
        return Ok(());
    }
    let (size, limit) = (bytes.div_ceil(1 << 20), MAX_SPELLED_BYTES >> 20);
    Err(Error::new(SqlState::PROGRAM_LIMIT_EXCEEDED, "the transaction indexes too many long numbers")
        .with_detail(format!(
            "Its keys have {size} MiB of numbers of about 5,000 digits or more with over 1,000 after the point, and the limit is {limit} MiB."
        ))
        .with_hint("Split it into several transactions."))
}

/// The size of the long numbers with long fractions in `value`.
fn spelled_bytes(value: &Value) -> usize {
    fn of_number(number: &Numeric) -> usize {
        let is_slow =
            number.heap_size() > SHORT_NUMBER_BYTES && number.scale() > SHORT_FRACTION_DIGITS;
        if is_slow { number.heap_size() } else { 0 }
    }
    fn of_json(json: &Json) -> usize {
        match json {
            Json::Number(number) => of_number(number),
            Json::Array(elements) => elements.iter().map(of_json).sum(),
            Json::Object(members) => members.iter().map(|(_, member)| of_json(member)).sum(),
            Json::Null | Json::String(_) | Json::Bool(_) => 0,
        }
    }
    match value {
        Value::Numeric(number) => of_number(number),
        Value::Json(json) => of_json(json),
        Value::Array(elements) => elements.iter().map(spelled_bytes).sum(),
        _ => 0,
    }
}
