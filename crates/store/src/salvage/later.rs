//! What the log says has become of a table's rows since a checkpoint.
//!
//! A store has the rows that were written later, but keeps nothing of one that was deleted, and the checkpoint would bring
//! that back. The log is not cut while a shard lacks rows, so the workers' copies of it usually have every such deletion.

use std::collections::{BTreeMap, BTreeSet};

use weir_cluster::{Command, Entry, MigrationId, Stamp};
use weir_plan::Table;
use weir_types::{HashMap, Position};

use super::{Doubt, Salvage};
use crate::{keys, layout};

/// The deletions from one table, between the first checkpoint and the oldest store.
#[derive(Default)]
pub struct LaterWrites {
    /// The last deletion of each key, from after the index and the bucket.
    deletions: HashMap<Vec<u8>, Position>,
    /// The edits of the table that were begun. The log has none of their rows.
    edits: BTreeSet<MigrationId>,
    /// Where each load or edit took effect.
    ends: BTreeMap<MigrationId, Position>,
    /// The runs of entries that have been read: the last position of each, by its first.
    runs: BTreeMap<Position, Position>,
}

impl LaterWrites {
    /// Takes in the `entry` at some `stamp`, for a `table` of the catalog of `salvage`. Entries may come in any order, and again.
    pub fn add(&mut self, (salvage, table): (&Salvage, &Table), stamp: Stamp, entry: &Entry) {
        let (at, newest) =
            (stamp.position, salvage.newest().expect("the table is from its catalog"));
        let is_wanted = salvage.checkpoints.keys().next().is_some_and(|&first| first < at)
            && at <= salvage.common_position();
        if !is_wanted || !newest.state().lineage.has(stamp) {
            return;
        }
        match self.runs.range_mut(..=at).next_back() {
            Some((_, last)) if at <= last.next() => *last = at.max(*last),
            _ => _ = self.runs.insert(at, at),
        }
        for command in &entry.commands {
            match command {
                Command::Declare { base, migration: Some(it), .. }
                    if it.is_edit && it.loads == Some(table.id) =>
                {
                    self.edits.insert(it.id(*base));
                }
                Command::Absorb(it) => _ = self.ends.insert(it.id, at),
                _ => {}
            }
        }
        let layout = newest.schema.index(table.primary).expect("the schema is the catalog's");
        let (shards, mut place) =
            (newest.state().placement.shard_count(), layout::Entry::default());
        let changes = entry.changes.of(table).into_iter().flat_map(|it| it.changes(it.numbers()));
        for row in changes.filter(|it| it.after.is_none()).filter_map(|it| it.before) {
            if layout.locate(row.as_bytes(), shards, &mut place) {
                let last = self.deletions.entry(place.key[keys::HEADER..].to_vec()).or_default();
                *last = at.max(*last);
            }
        }
    }

    /// Whether the row with this `key` has been deleted after a `checkpoint`.
    pub(super) fn has_deleted(&self, key: &[u8], checkpoint: Position) -> bool {
        self.deletions.get(key).is_some_and(|&at| at > checkpoint)
    }

    /// Why it may not know of every deletion after a `checkpoint` of `salvage`.
    pub(super) fn doubt(&self, salvage: &Salvage, checkpoint: Position) -> Option<Doubt> {
        let extend = |known: Position, (&first, &last)| {
            if known.next() >= first { known.max(last) } else { known }
        };
        if self.runs.iter().fold(checkpoint, extend) < salvage.common_position() {
            return Some(Doubt::LacksLog);
        }
        let mut ends = self.edits.iter().filter_map(|id| self.ends.get(id));
        ends.any(|at| *at > checkpoint && !salvage.checkpoints.contains_key(at))
            .then_some(Doubt::LaterEdit)
    }
}
