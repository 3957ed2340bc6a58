//! Finds the long lists of one shard of an index, by comparing keys. Only the first row of a long list is decoded.

use std::ops::ControlFlow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_types::{IndexId, Key, ShardId};

use crate::history::Version;
use crate::keys::{self, COLUMNS_AT};
use crate::read::ReadError;

/// A page ends with the first list that ends after so many rows.
const PAGE_ROWS: u64 = 32 << 10;
/// A list is counted up to so many times the least that is long, and the rest of it is skipped.
const COUNTED_FACTOR: u64 = 32;

/// Which lists are sought.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ListSearch {
    /// The index that has them.
    pub index: IndexId,
    /// The shard of it.
    pub shard: ShardId,
    /// How many of the index's columns make a list's key. With none, the shard is one list, which is given however short it is.
    pub columns: usize,
    /// The fewest rows of a long list.
    pub least_rows: u64,
}

/// Some long lists.
#[derive(Default, Serialize, Deserialize)]
pub struct LongLists {
    /// The key of each, and how many of its rows were counted.
    pub lists: Vec<(Key, u64)>,
    /// Where to go on, unless those were the last. It is good on any replica.
    pub resume: Option<Bytes>,
}

impl Version {
    pub fn long_lists(
        &self,
        ListSearch { index, shard, columns, least_rows }: ListSearch,
        resume: Option<&[u8]>,
    ) -> Result<LongLists, ReadError> {
        let layout = self.schema.index(index).ok_or(ReadError::NoSuchIndex(index))?;
        if !self.holds(shard) || self.falls_short(layout.index, shard) {
            return Err(ReadError::NotHeld);
        }
        let key_columns = layout.columns.get(..columns).ok_or(ReadError::NoSuchIndex(index))?;
        let prefix = keys::shard_prefix(layout.index, self.bucket(shard));
        // The records of failures come before all rows.
        let from = [&prefix[..], resume.unwrap_or(&[1])].concat();
        let most_rows = least_rows.saturating_mul(if columns == 0 { 1 } else { COUNTED_FACTOR });
        let page_rows = PAGE_ROWS.min(self.rows.rows_per_page() as u64);
        let (mut found, mut list, mut rows, mut scanned) = (LongLists::default(), Vec::new(), 0, 0);
        self.rows.scan_once(&prefix, &from, &mut |key, value| {
            let rest = &key[keys::HEADER..];
            if rows == 0 || !rest.starts_with(&list) {
                if scanned >= page_rows {
                    found.resume = Some(Bytes::copy_from_slice(rest));
                    return ControlFlow::Break(());
                }
                let stored = keys::leading(&key[COLUMNS_AT..], columns, true).unwrap_or_default();
                list.clear();
                list.extend_from_slice(&rest[..stored.len() + usize::from(columns > 0)]);
                rows = 0;
            }
            (rows, scanned) = (rows + 1, scanned + 1);
            let first_long = if columns == 0 { 1 } else { least_rows.max(1) };
            if rows == first_long {
                let row = layout.table.unpack(layout.row(key, value, &mut Vec::new()));
                found.lists.push((row.key(key_columns), rows));
            } else if let Some((_, counted)) = found.lists.last_mut().filter(|_| rows > first_long)
            {
                *counted = rows;
            }
            if rows < most_rows {
                return ControlFlow::Continue(());
            }
            found.resume = (columns > 0).then(|| keys::past(&list).into());
            ControlFlow::Break(())
        })?;
        Ok(found)
    }
}

#[test]
fn exactly_the_long_lists_are_found_and_the_longest_are_not_read_to_their_ends() {
    use std::sync::Arc;

    use weir_types::{PackedRow, Value};

    use crate::engine::{Batch, Write};
    use crate::layout::{Entry, Schema};
    use crate::testing::ordered::{indexes, state};
    use crate::{Engine, MemoryEngine};

    const LEAST: u64 = 5;
    let name = |nth: u64| match nth {
        0 => Value::Null,
        _ => Value::Text(format!("{}{nth}", "x".repeat(nth as usize % 3 * 150)).as_str().into()),
    };
    let length = |nth: u64| if nth.is_multiple_of(50) { 1000 } else { nth % 9 };
    let (engine, state) = (MemoryEngine::default(), state());
    let (schema, mut batch, mut entry) = (Schema::of(&state), Batch::default(), Entry::default());
    // Its second column is in descending order.
    let layout = schema.index(indexes()[3].id).unwrap();
    for (nth, id) in (0..9000).flat_map(|nth| (0..length(nth)).map(move |_| nth)).zip(0..) {
        let row = PackedRow::pack(&[Value::Int(id), name(nth), Value::Int(7)]);
        layout.locate(row.as_bytes(), 1, &mut entry);
        layout.encode(row.as_bytes(), &mut entry);
        batch.push(Write::Put(&entry.key, &entry.value));
    }
    engine.write(&batch).unwrap();
    let version = Version {
        rows: engine.snapshot(),
        schema: Arc::new(schema),
        shard_count: 1,
        placement: state.placement.clone(),
        shards: [ShardId(0)].into(),
        debts: Arc::default(),
        backfilling: Vec::new(),
        is_dividing: false,
    };
    let lists = |columns| {
        let search =
            ListSearch { index: indexes()[3].id, shard: ShardId(0), columns, least_rows: LEAST };
        let mut found = version.long_lists(search, None).unwrap();
        while let Some(resume) = found.resume {
            let more = version.long_lists(search, Some(&resume)).unwrap();
            found.lists.extend(more.lists);
            found.resume = more.resume;
        }
        found.lists.sort();
        found.lists
    };
    assert_eq!(lists(0), [(Key::EMPTY, LEAST)]);
    for columns in [1, 2] {
        let list = |nth| {
            let key = Key::of(&[name(nth), Value::Int(7)][..columns]);
            (key, length(nth).min(COUNTED_FACTOR * LEAST))
        };
        let mut expected = Vec::from_iter((0..9000).filter(|&it| length(it) >= LEAST).map(list));
        expected.sort();
        assert_eq!(lists(columns), expected);
    }
}
