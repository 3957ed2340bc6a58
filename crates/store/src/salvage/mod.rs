//! Reads a table from the disks of stopped workers, for an operator, if no replica has all its rows and so no scan is answered.
//!
//! A shard is read from *layers*: stores, checkpoints, what survives of the edit that a checkpoint was made for, and the deletions since.
//! They go from the newest to the first that has every row, and each key has the value of the newest that knows it. So a shard that is whole in
//! a store is read from that alone. For any other, no one disk can tell what its peers have, so every replica's is needed.

mod disk;
mod later;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use weir_cluster::ClusterState;
use weir_net::Address;
use weir_plan::Table;
use weir_types::{IndexId, Position, Row, ShardId};

pub use self::disk::Disk;
use self::disk::Edits;
pub use self::later::LaterWrites;
use crate::engine::EngineError;
use crate::holdings::Holding;
use crate::layout::Layout;
use crate::staging::{Manifest, REMOVAL};
use crate::{Bucket, keys};

/// The disks of some workers of one cluster.
#[derive(Default)]
pub struct Salvage {
    /// Their stores.
    pub stores: Vec<Disk>,
    /// Their checkpoints, by the position that each was made just before.
    pub checkpoints: BTreeMap<Position, Vec<Disk>>,
}

/// Where the rows of one shard of a table are to be read from.
pub struct Sources<'a> {
    layout: &'a Layout,
    shard: Bucket,
    layers: Vec<Layer<'a>>,
    /// Whether these are all the rows that the shard has.
    pub is_whole: bool,
    /// Its replicas that may have more, and whose stores were not given.
    pub unread: Vec<Address>,
    /// The checkpoints that are among the sources.
    pub checkpoints: BTreeSet<Position>,
}

enum Layer<'a> {
    Store(&'a Disk),
    /// The deletions after a checkpoint.
    Deleted(&'a LaterWrites, Position),
    Edit(Edits),
    Checkpoint(&'a Disk),
}

/// Why the rows around a damaged edit cannot be put together key by key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// It both removed and put rows, as a change of keys does. A row may have left one shard, and not have arrived in the other.
    MovesRows,
    /// Several were being staged, and a checkpoint does not say which one was committed.
    SeveralEdits,
    /// The copies of the log lack some entries after it, which may have deleted rows.
    LacksLog,
    /// Another followed it, and nothing tells which rows that has removed.
    LaterEdit,
}

impl Salvage {
    /// The cluster's state on the newest disk, if there is any. Rows are given with the columns that their table has there.
    pub fn state(&self) -> Option<&ClusterState> {
        self.newest().map(Disk::state)
    }

    fn newest(&self) -> Option<&Disk> {
        self.stores.iter().chain(self.checkpoints.values().flatten()).max_by_key(|it| it.position())
    }

    /// The position that every store has reached.
    fn common_position(&self) -> Position {
        self.stores.iter().map(Disk::position).min().unwrap_or_default()
    }

    fn no_sources(&self, table: &Table, shard: ShardId) -> Sources<'_> {
        let newest = self.newest().expect("the table is from its catalog");
        Sources {
            layout: newest.schema.index(table.primary).expect("the schema is the catalog's"),
            shard: Bucket::of(shard, newest.state().placement.shard_count()),
            layers: Vec::new(),
            is_whole: false,
            unread: Vec::new(),
            checkpoints: BTreeSet::new(),
        }
    }

    /// The newest version of each row of `shard` that any of the disks has.
    pub fn present<'a>(
        &'a self,
        (table, shard): (&Table, ShardId),
        later: &'a LaterWrites,
    ) -> Result<Sources<'a>, EngineError> {
        let mut sources = self.no_sources(table, shard);
        let (index, bucket) = (sources.layout.index, sources.shard);
        let stores =
            Vec::from_iter(self.stores.iter().filter(|it| it.holding(index, bucket).is_some()));
        // A store that has applied the entry at a position is newer than the checkpoints before that.
        let mut moments = Vec::from_iter(stores.iter().map(|&it| (it.position(), Some(it))));
        moments.extend(self.checkpoints.keys().map(|&position| (position, None)));
        moments.sort_by_key(|&(position, store)| {
            Reverse((position, store.map(|it| it.has_all(index, bucket))))
        });
        let mut has_seen_loss = false;
        for (position, store) in moments {
            let Some(store) = store else {
                sources.layers.push(Layer::Deleted(later, position));
                match sources.add_given_up(position, &self.checkpoints[&position])? {
                    ControlFlow::Break(()) => break,
                    ControlFlow::Continue(()) => continue,
                }
            };
            sources.layers.push(Layer::Store(store));
            if store.has_all(index, bucket) {
                sources.is_whole = !has_seen_loss;
                break;
            }
            has_seen_loss |= !matches!(store.holding(index, bucket), Some(Holding::Copying(_)));
        }
        if !sources.is_whole {
            let placement = &self.state().expect("the table is from its catalog").placement;
            let replicas = placement.replicas(shard).iter().map(|it| placement.address(it.worker));
            let is_read =
                |replica: &Address| stores.iter().any(|it| it.worker() == Some(replica.id()));
            sources.unread = replicas.filter(|it| !is_read(it)).cloned().collect();
        }
        Ok(sources)
    }

    /// The rows of `shard` in the checkpoints of `position`. If they are to be `edited`, with what those have of the last edit.
    pub fn before(
        &self,
        (table, shard): (&Table, ShardId),
        position: Position,
        edited: bool,
    ) -> Result<Sources<'_>, EngineError> {
        let mut sources = self.no_sources(table, shard);
        sources.add_checkpoints(
            position,
            self.checkpoints.get(&position).map_or(&[], |it| it),
            edited,
        )?;
        Ok(sources)
    }

    /// What is to be doubted of the rows of `table`, if the checkpoints of `position` are among their sources.
    pub fn doubt(
        &self,
        table: &Table,
        position: Position,
        later: &LaterWrites,
    ) -> Result<Option<Doubt>, EngineError> {
        let (index, mut effects) = (self.no_sources(table, ShardId(0)).layout.index, [false; 2]);
        for checkpoint in &self.checkpoints[&position] {
            let Some(edit) = last_edit(checkpoint, index) else { continue };
            if checkpoint.running_edits().len() > 1 {
                return Ok(Some(Doubt::SeveralEdits));
            }
            let [removes, puts] = checkpoint.effects(&edit)?;
            effects = [effects[0] | removes, effects[1] | puts];
        }
        Ok((effects == [true; 2]).then_some(Doubt::MovesRows).or(later.doubt(self, position)))
    }
}

/// The last edit that is being staged for the rows that are stored as `index`.
fn last_edit(disk: &Disk, index: IndexId) -> Option<Manifest> {
    let is_of_index = |edit: &Manifest| edit.indexes().any(|it| it == index);
    disk.running_edits().into_iter().rfind(is_of_index)
}

impl<'a> Sources<'a> {
    /// Adds the `checkpoints` of `position`, if rows of the shard may have been given up there: at an edit, or at a split of
    /// a shard that lacked some. Breaks if nothing older is of use.
    fn add_given_up(
        &mut self,
        position: Position,
        checkpoints: &'a [Disk],
    ) -> Result<ControlFlow<()>, EngineError> {
        let (index, shard) = (self.layout.index, self.shard);
        let was_whole = checkpoints.iter().any(|it| it.has_all(index, shard));
        let has_split = |it: &Disk| it.state().placement.shard_count() < shard.count();
        if checkpoints
            .iter()
            .any(|it| last_edit(it, index).is_some() || has_split(it) && !was_whole)
        {
            let is_only_edit = checkpoints.iter().all(|it| it.running_edits().len() == 1);
            self.add_checkpoints(position, checkpoints, is_only_edit)?;
        }
        Ok(if was_whole { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    }

    fn add_checkpoints(
        &mut self,
        position: Position,
        checkpoints: &'a [Disk],
        edited: bool,
    ) -> Result<(), EngineError> {
        let (index, shard, mut edits) = (self.layout.index, self.shard, Edits::new());
        let mut holders =
            Vec::from_iter(checkpoints.iter().filter(|it| it.holding(index, shard).is_some()));
        for holder in holders.iter().filter(|_| edited) {
            last_edit(holder, index).map_or(Ok(()), |it| holder.gather(&it, shard, &mut edits))?;
        }
        if let Some(&whole) = holders.iter().find(|it| it.has_all(index, shard)) {
            holders = vec![whole];
        }
        if !holders.is_empty() {
            self.checkpoints.insert(position);
            self.layers.push(Layer::Edit(edits));
            self.layers.extend(holders.into_iter().map(Layer::Checkpoint));
        }
        Ok(())
    }

    /// Visits each row, with whether it is only in a checkpoint, and so may have been changed or deleted since.
    pub fn read(
        &self,
        mut visit: impl FnMut(Row, bool) -> ControlFlow<()>,
    ) -> Result<(), EngineError> {
        let Self { layout, shard, layers, .. } = self;
        let (mut key, mut buffer) = (keys::shard_prefix(layout.index, *shard).to_vec(), Vec::new());
        for (nth, layer) in layers.iter().enumerate() {
            let mut outcome = Ok(ControlFlow::Continue(()));
            let mut offer = |rest: &[u8], value: &[u8]| {
                key.splice(keys::HEADER.., rest.iter().copied());
                // A parent's bucket has the rows of its other heirs too.
                let is_own = keys::sharded_by(&key, layout.spreads_nulls)
                    .is_none_or(|(_, it)| it.shard(shard.count()) == shard.shard());
                outcome = self.is_known(&layers[..nth], rest).map(|is_known| {
                    if is_known || !is_own {
                        return ControlFlow::Continue(());
                    }
                    let row = layout.table.unpack(layout.row(&key, value, &mut buffer));
                    visit(row, matches!(layer, Layer::Checkpoint(_)))
                });
                outcome.clone().unwrap_or(ControlFlow::Break(()))
            };
            match layer {
                Layer::Store(disk) | Layer::Checkpoint(disk) => {
                    disk.scan(layout.index, *shard, &mut offer)?
                }
                Layer::Deleted(..) => {}
                Layer::Edit(edits) => {
                    let mut puts = edits.iter().filter(|(_, value)| *value != REMOVAL);
                    _ = puts.try_for_each(|(key, value)| offer(key, value));
                }
            }
            if outcome?.is_break() {
                break;
            }
        }
        Ok(())
    }

    /// Whether one of `layers` has the row with this key, or has removed it.
    fn is_known(&self, layers: &[Layer], key: &[u8]) -> Result<bool, EngineError> {
        for layer in layers {
            if match layer {
                Layer::Store(disk) | Layer::Checkpoint(disk) => {
                    disk.has(self.layout.index, self.shard, key)?
                }
                Layer::Deleted(later, checkpoint) => later.has_deleted(key, *checkpoint),
                Layer::Edit(edits) => edits.contains_key(key),
            } {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
