//! What a refresh can learn from the stream's window, which has every committed change of the last moments.
//!
//! If none of those comes near a read, the refresh needs no trip through the log. And a row that one of them has just
//! written needs no trip to the store. Both look only for the plain case, and leave any other to the leader or the store.

use weir_log::{Step, Stream};
use weir_plan::{Catalog, ChangedRows, Index, Prefix, Range, Read};
use weir_types::{Change, Key, PackedRow, Position};

/// Beyond so many comparisons of digests, or entries, the leader's tokens are the cheaper way.
const MAX_COMPARISONS: usize = 1 << 14;
const MAX_ENTRIES: u64 = 1 << 10;
/// A row is looked for in so many entries, each of at most so many changes.
const ENTRIES_SEARCHED: u64 = 3;
const MAX_CHANGES_SEARCHED: usize = 256;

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
    changes_of(rows, index, key).any(|(was_there, now)| match read {
        Read::Presence(..) => was_there && now.is_none(),
        _ => true,
    })
}

/// The row that `range` asks for at `snapshot`, if that is by its primary key and one of the last entries has written it.
pub(crate) fn just_written(range: &Range, snapshot: &Step, stream: &Stream) -> Option<Prefix> {
    let catalog = &snapshot.state.catalog;
    let index = catalog.index(range.index)?;
    let table = catalog.table(index.table).filter(|it| it.derivation.is_none())?;
    let is_whole_key = range.bounds.is_none() && range.key.columns().count() == index.columns.len();
    (table.primary == index.id && is_whole_key).then_some(())?;
    let mut step = stream.at(snapshot.position)?;
    for _ in 0..ENTRIES_SEARCHED {
        // A step has its changes only if the one before it is still there afterwards.
        let earlier = stream.at(Position(step.position.0.checked_sub(1)?))?;
        let changes = &step.entry.changes;
        (!step.entry.alters_state() && changes.len() <= MAX_CHANGES_SEARCHED).then_some(())?;
        let last = changes.of(table).and_then(|rows| changes_of(rows, index, &range.key).last());
        if let Some((_, row)) = last {
            return Some(Prefix {
                rows: [row?.as_bytes()].into_iter().collect(),
                is_complete: true,
            });
        }
        step = earlier;
    }
    None
}

/// Each change that has `key` in `index`, in order: whether its old row has that, and its new row if that does.
fn changes_of(
    rows: ChangedRows,
    index: &Index,
    key: &Key,
) -> impl Iterator<Item = (bool, Option<PackedRow>)> {
    let columns = &index.columns[..key.columns().count()];
    let has_key = move |row: &PackedRow| {
        row.key_or(columns, |column| rows.table.columns[column].missing.clone()) == *key
    };
    let (digest, digests) = (key.digest(), rows.digests(columns[0]));
    rows.changes(rows.numbers().filter(move |&number| digests[number] == digest))
        .map(move |Change { before, after, .. }| {
            (before.filter(has_key).is_some(), after.filter(has_key))
        })
        .filter(|(was_there, now)| *was_there || now.is_some())
}
