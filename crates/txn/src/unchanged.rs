//! Shows from the stream's window that a transaction's reads still hold, which spares a refresh its trip through the log.
//!
//! A worker has every committed change of the last moments. This looks only for the plain case, in which none of them
//! comes near a read. Any other is for the leader to judge.

use weir_log::{Step, Stream};
use weir_plan::{Catalog, ChangedRows, Read};
use weir_types::{PackedRow, Position};

/// Beyond so many comparisons of digests, or entries, the leader's tokens are the cheaper way.
const MAX_COMPARISONS: usize = 1 << 14;
const MAX_ENTRIES: u64 = 1 << 10;

/// Whether it is sure that nothing in `reads` was written after `from` and up to `to`.
pub(crate) fn is_unchanged(reads: &[Read], (from, to): (&Step, &Step), stream: &Stream) -> bool {
    let catalog = &from.state.catalog;
    // Every bulk load and `TRUNCATE` makes a new catalog.
    if catalog.version() != to.state.catalog.version()
        || to.position.0.saturating_sub(from.position.0) > MAX_ENTRIES
    {
        return false;
    }
    let is_base = |id: &_| catalog.table(*id).is_some_and(|table| table.derivation.is_none());
    let tables = reads.iter().map(|read| read.table(catalog).filter(is_base));
    let Some(tables) = tables.collect::<Option<Vec<_>>>() else { return false };
    let mut comparisons = 0;
    let mut spares_reads = |step: &Step| {
        step.entry.changes.by_table(catalog, |table| tables.contains(&table)).all(|rows| {
            let mut reads = reads.iter().zip(&tables).filter(|(_, table)| **table == rows.table.id);
            reads.all(|(read, _)| {
                comparisons += rows.numbers().len();
                comparisons <= MAX_COMPARISONS && !may_alter(rows, read, catalog)
            })
        })
    };
    let mut positions = (from.position.0 + 1..=to.position.0).map(Position);
    // The window's first step may have lost its changes, so the one before them must be there afterwards.
    reads.is_empty()
        || positions.all(|at| stream.at(at).is_some_and(|step| spares_reads(&step)))
            && stream.at(from.position).is_some()
}

fn may_alter(rows: ChangedRows, read: &Read, catalog: &Catalog) -> bool {
    let (index, key) = match read {
        Read::Schema(_) => return false,
        Read::Key(index, key) | Read::Presence(index, key) | Read::Range(index, key, _)
            if !key.is_empty() =>
        {
            (catalog.index(*index).expect("it has a table"), key)
        }
        _ => return true,
    };
    let columns = &index.columns[..key.columns().count()];
    let has_key = |row: &Option<PackedRow>| {
        let missing = |column: usize| rows.table.columns[column].missing.clone();
        row.as_ref().is_some_and(|row| row.key_or(columns, missing) == *key)
    };
    let (digest, digests) = (key.digest(), rows.digests(columns[0]));
    rows.changes(rows.numbers().filter(|&number| digests[number] == digest)).any(|change| {
        let (before, after) = (has_key(&change.before), has_key(&change.after));
        if matches!(read, Read::Presence(..)) { before && !after } else { before || after }
    })
}
