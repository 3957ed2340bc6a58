//! Finds the rows that leave stored windows when the window time moves, and what follows from that.
//!
//! They are a range of an index on the window's column, which has rows in every shard. All shards are asked in
//! one batch, and none is while the edge stays where it is, as that of `current_date` does all day.

use std::collections::BTreeMap;

use weir_expr::{Comparison, SortKey};
use weir_plan::{Edge, Range, RowOrder, WindowTime};
use weir_types::{Change, IndexId, Key, PackedRow, Result, TableId};

use crate::limits::{MAX_CROSSING_BYTES, MAX_CROSSING_ROWS};
use crate::{Consequences, Transaction};

impl Transaction {
    /// The consequences of moving the window time `to` another. A window is unfit if too many rows cross
    /// an edge of it, and some may be known to be `unfit`. The indexes that are `backfilled` may be used, though
    /// they are not ready.
    pub async fn move_windows(
        &self,
        to: i64,
        mut unfit: Vec<TableId>,
        backfilled: &[IndexId],
    ) -> Result<Consequences> {
        let (catalog, from) = (&self.scope.shared.stored, self.scope.shared.snapshot.window_time());
        assert_ne!(from, to, "a move changes the window time");
        // Windows with the same edge share a read.
        let mut tests = Vec::<((TableId, usize, &Edge), Vec<TableId>)>::new();
        let is_moved = |id| catalog.is_maintained(id) && !unfit.contains(&id);
        for (id, source, window) in catalog.windows().filter(|(id, ..)| is_moved(*id)) {
            for test in window.edges.iter().map(|edge| (source, window.column, edge)) {
                match tests.iter_mut().find(|(known, _)| *known == test) {
                    Some((_, ids)) => ids.push(id),
                    None => tests.push((test, vec![id])),
                }
            }
        }
        // A row is listed once, though it may cross several edges.
        let (mut rows, mut room) = (BTreeMap::new(), MAX_CROSSING_BYTES);
        for (test @ (source, ..), ids) in tests {
            let search = self.crossing(test, (from, to), room, backfilled);
            let Some(found) = search.await? else {
                unfit.extend(ids);
                continue;
            };
            let primary = &catalog.primary_key(self.scope.table(source)?).columns;
            room -= found.iter().map(|row| row.as_bytes().len()).sum::<usize>();
            rows.extend(found.into_iter().map(|row| ((source, row.key(primary)), row)));
        }
        unfit.sort_unstable();
        unfit.dedup();
        let listed = |((table, _), row)| Change { table, before: None, after: Some(row) };
        let time = WindowTime { from, to, crossing: rows.into_iter().map(listed).collect() };
        self.derive((&[], None, time), unfit, backfilled).await
    }

    /// The rows of `source` whose `column` is within `edge` at only one of two times, unless they are too many, take more
    /// than `room`, or cannot be found.
    async fn crossing(
        &self,
        (source, column, edge): (TableId, usize, &Edge),
        (from, to): (i64, i64),
        mut room: usize,
        backfilled: &[IndexId],
    ) -> Result<Option<Vec<PackedRow>>> {
        let catalog = &self.scope.shared.stored;
        // The least sort key of a row that is on the upper side of the edge. NULLs come last, and are never within.
        let start_at = |time| {
            let key = Key::of([edge.at(time).ok().filter(|place| !place.is_null())?]);
            Some(if matches!(edge.comparison, Comparison::Ge | Comparison::Lt) {
                key
            } else {
                key.past()
            })
        };
        let index = catalog.indexes_of(source).iter().find(|index| {
            (index.ready || backfilled.contains(&index.id))
                && index.sort_key(index.columns[0]) == SortKey::ascending(column)
        });
        let (Some(index), Some(a), Some(b)) = (index, start_at(from), start_at(to)) else {
            return Ok(None);
        };
        let (order, mut rows) = (RowOrder::of(index, catalog), Vec::new());
        if a == b {
            return Ok(Some(rows));
        }
        let bounds = Some(Box::new(if a < b { (a, b) } else { (b, a) }));
        let mut range = Range { bounds, ..Range::head(index.id, Key::EMPTY, MAX_CROSSING_ROWS) };
        loop {
            let prefix = self.scope.shared.snapshot.ranges(vec![range.clone()]).await?.remove(0);
            for row in prefix.rows.iter() {
                if row.len() > room || rows.len() == MAX_CROSSING_ROWS {
                    return Ok(None);
                }
                room -= row.len();
                rows.push(PackedRow::from_bytes(row.to_vec()));
            }
            match rows.last() {
                Some(last) if !prefix.is_complete => {
                    range = range.after(&order.key(last.as_bytes()))
                }
                _ => return Ok(Some(rows)),
            }
        }
    }
}
