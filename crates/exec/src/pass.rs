//! Measures what is wrong with one shard of a stored table, by one scan of it and one of its source.
//!
//! Both are read at one snapshot, and merged. A group's error is the sum of its source's rows less its
//! stored row, so it may be corrected in parts. The merge is therefore only a saving: it leaves a right
//! row alone, and corrects a wrong one once. If the source is not in the order of the groups, and they
//! do not all fit in memory, they are corrected in parts.

use std::collections::BTreeMap;
use std::sync::Arc;

use weir_derive::is_same_group;
use weir_expr::Expr;
use weir_plan::{Derivation, Group, Groups, Index, Lookup, Reduce, Selection, Table, Target};
use weir_types::{Change, IndexId, Key, PackedRow, Result, Row, ShardId, TableId, Value};

use crate::Transaction;
use crate::limits::{MERGE_BYTES, MERGE_PAGES};
use crate::scope::{Pager, Shared};
use crate::slices::pace;
use weir_plan::in_turn;

/// Where a key is in a shard: see [`Key::stored_order`].
type Place = (u8, Key);

/// A row of the stored table, and the group that it should stand for. Of a join, only the key is kept.
type Both = (Option<Row>, Option<Group>);

/// A pass over one shard of a stored table. Its snapshot must stay readable until it ends.
pub struct Pass {
    shared: Arc<Shared>,
    table: Arc<Table>,
    /// How many columns the table's primary key has.
    key_columns: usize,
    stored: Scan,
    source: Scan,
    /// The shard whose groups are wanted, if the source is read for those of others too.
    only: Option<ShardId>,
    /// What has been read and not yet given out, and about how much memory that takes.
    unmerged: BTreeMap<Place, Both>,
    bytes: usize,
    max_bytes: usize,
}

struct Scan {
    pages: Pager,
    /// By how many columns of the stored table's key its rows are in order.
    ordered_by: usize,
    /// No row before this is still to come.
    reached: Place,
}

impl Scan {
    /// How far it has come, unless it has ended.
    fn frontier(&self) -> Option<&Place> {
        (!self.pages.is_done()).then_some(&self.reached)
    }
}

impl Transaction {
    /// Begins a pass over one shard of a stored table, at this snapshot. The indexes that are `backfilled`
    /// may be used, though they are not ready.
    pub fn pass(&self, (id, shard): (TableId, ShardId), backfilled: &[IndexId]) -> Result<Pass> {
        let (shared, catalog) = (self.scope.shared.clone(), &self.scope.catalog);
        let table = self.scope.table(id)?.clone();
        let derivation = table.derivation.as_deref().expect("it is a stored table");
        let source = self.scope.table(derivation.sources()[0])?;
        let key_columns = catalog.primary_key(&table).columns.len();
        let scan = |index, shards: &[ShardId], selection: Selection, ordered_by| {
            let selection = Arc::new(selection);
            let lookup = |&shard| Lookup {
                index,
                target: Target::Shard(shard),
                selection: selection.clone(),
            };
            let pages = shared.pager(shards.iter().map(lookup).collect()).at_once(MERGE_PAGES);
            Scan { pages, ordered_by, reached: Place::default() }
        };
        let mut only = None;
        let (stored, source) = match derivation {
            Derivation::Join(_) => {
                let keys = |of: &Table| {
                    let columns = catalog.primary_key(of).columns.iter().copied();
                    let project = Some(columns.map(Expr::Column).collect());
                    let selection = Selection { project, ..Selection::default() };
                    scan(of.primary, &[shard], selection, key_columns)
                };
                (keys(&table), keys(source))
            }
            Derivation::Groups(groups) => {
                let counting = counting(groups, shared.snapshot.window_time())?;
                let first = groups.key[0].as_column();
                let is_fit = |index: &&Arc<Index>| {
                    Some(index.columns[0]) == first
                        && (index.ready || backfilled.contains(&index.id))
                };
                let stored =
                    |shards| scan(table.primary, shards, Selection::default(), key_columns);
                let all = Vec::from_iter((0..shared.snapshot.shard_count()).map(ShardId));
                let own = [shard];
                match catalog.indexes_of(source.id).iter().find(is_fit) {
                    Some(index) => (stored(&own), scan(index.id, &own, counting, 1)),
                    // The index has gone. Other passes may have had it, so each keeps to its own shard.
                    None if first.is_some() => {
                        only = Some(shard);
                        (stored(&own), scan(source.primary, &all, counting, 0))
                    }
                    // A group may have rows in any shard of the source, so the first pass takes them all.
                    None => {
                        let shards = if shard == ShardId(0) { &all[..] } else { &[] };
                        let stored = Scan { ordered_by: 0, ..stored(shards) };
                        (stored, scan(source.primary, shards, counting, 0))
                    }
                }
            }
        };
        let (unmerged, bytes, max_bytes) = (BTreeMap::new(), 0, MERGE_BYTES);
        Ok(Pass { shared, table, key_columns, stored, source, only, unmerged, bytes, max_bytes })
    }
}

impl Pass {
    /// The same, keeping about so much in memory.
    #[must_use]
    pub fn within(self, max_bytes: usize) -> Pass {
        Pass { max_bytes, ..self }
    }

    /// Some more of the rows that may be wrong, as [`weir_plan::Corrections`] has them, unless the pass has
    /// ended. No key comes twice in one list. After an error, another pass must begin.
    pub async fn next(&mut self) -> Result<Option<Vec<Change>>> {
        let mut lease = self.shared.budget.lease();
        let merged = loop {
            lease.resize(self.bytes)?;
            // The scan that is behind goes on. Whatever is before it is complete.
            let (is_source, frontier) = match (self.stored.frontier(), self.source.frontier()) {
                (None, None) if self.unmerged.is_empty() => return Ok(None),
                (None, None) => break std::mem::take(&mut self.unmerged),
                (Some(stored), Some(source)) => (source < stored, source.min(stored)),
                (Some(stored), None) => (false, stored),
                (None, Some(source)) => (true, source),
            };
            let has_complete = self.unmerged.keys().next().is_some_and(|first| first < frontier);
            if has_complete && self.bytes > self.max_bytes / 4 {
                let rest = self.unmerged.split_off(frontier);
                break std::mem::replace(&mut self.unmerged, rest);
            }
            if self.bytes > self.max_bytes {
                break std::mem::take(&mut self.unmerged);
            }
            self.read(is_source).await?;
        };
        self.bytes = self.unmerged.values().map(size_of_both).sum();
        let mut wrong = Vec::new();
        for (at, both) in merged.into_values().enumerate() {
            wrong.extend(self.error(both)?);
            pace(at).await;
        }
        Ok(Some(wrong))
    }

    /// Takes in the next pages of one scan.
    async fn read(&mut self, is_source: bool) -> Result<()> {
        let scan = if is_source { &mut self.source } else { &mut self.stored };
        let found = scan.pages.next().await?.expect("it has not ended");
        let place = |values: &[Value]| {
            let key = Key::of(values);
            (key.stored_order().0, key)
        };
        if let Some(last) = found.rows.last().or(found.groups.last().map(|group| &group.columns)) {
            scan.reached = place(&last[..scan.ordered_by]);
        }
        for row in found.rows {
            let both = self.unmerged.entry(place(&row[..self.key_columns])).or_insert_with(|| {
                let both = (Some(row.clone()), None);
                self.bytes += size_of_both(&both);
                both
            });
            both.0 = Some(row);
        }
        let shard_count = self.shared.snapshot.shard_count();
        for (at, group) in found.groups.into_iter().enumerate() {
            let place = place(&group.columns);
            if self.only.is_some_and(|shard| shard != place.1.shard(shard_count)) {
                continue;
            }
            match &mut self.unmerged.entry(place).or_default().1 {
                Some(known) => known.merge(group),
                unknown => {
                    self.bytes += size_of::<(Place, Both)>() + 2 * group.heap_size();
                    *unknown = Some(group);
                }
            }
            pace(at).await;
        }
        Ok(())
    }

    /// The correction of one row, unless it is sure to be right.
    fn error(&self, (found, right): Both) -> Result<Option<Change>> {
        let right = match self.table.derivation.as_deref() {
            Some(Derivation::Groups(groups)) => {
                let extremes = groups.aggregates.iter().filter(|a| Groups::is_extreme(a)).count();
                let row = |group| groups.row(&group, vec![Value::Null; extremes]);
                let right = right.map(row).transpose()?;
                // A `min` or a `max` is looked up when its row is corrected.
                if let (0, Some(found), Some(right)) = (extremes, &found, &right)
                    && is_same_group(groups, found, right)
                {
                    return Ok(None);
                }
                right
            }
            _ => None,
        };
        let [before, after] = [found, right].map(|row| row.as_deref().map(PackedRow::pack));
        Ok(Some(Change { table: self.table.id, before, after }))
    }
}

/// The values of a key are held twice: in the row, and in its place.
fn size_of_both((row, group): &Both) -> usize {
    let held = row.iter().map(Row::heap_size).chain(group.iter().map(Group::heap_size));
    size_of::<(Place, Both)>() + 2 * held.sum::<usize>()
}

/// Has the store fold rows of the source into `groups`, with their linear aggregates, at this window `time`.
fn counting(groups: &Groups, time: i64) -> Result<Selection> {
    let linear = groups.accumulated();
    let mut read = Vec::from_iter(linear.iter().flat_map(|aggregate| aggregate.columns()));
    read.sort_unstable();
    read.dedup();
    let project = groups.key.iter().cloned().chain(read.iter().copied().map(Expr::Column));
    let moved = |column| groups.key.len() + read.partition_point(|&known| known < column);
    let aggregates = linear.iter().map(|aggregate| aggregate.map_columns(moved)).collect();
    let reduce = Reduce::Aggregate { group: (0..groups.key.len()).collect(), aggregates };
    let within = groups
        .window
        .as_ref()
        .map(|w| w.edges_at(time).map(|at| w.test(at.into_iter().map(Expr::Literal))));
    let filter = in_turn(within.transpose()?.into_iter().chain(groups.filter.clone()).collect());
    Ok(Selection { filter, project: Some(project.collect()), reduce })
}
