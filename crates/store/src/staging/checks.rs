//! Checks the records of a load against the tables, and later writes against the records.
//!
//! A *ruled key* is the engine's key of a record, up to the end of the columns that its slot's rule is about. Each slot
//! of each shard is checked on a snapshot of its own, and leaves a sorted list of its ruled keys. A write that comes
//! before that snapshot is in it, one that comes during the check waits for the list, and any other is looked up there.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use weir_types::{Key, ShardId};

use super::manifest::Slot;
use super::{Breach, Manifest};
use crate::engine::{Engine, EngineError, Snapshot};
use crate::spill::{Block, Spill};
use crate::{chunks, keys};

const BLOCK_BYTES: usize = 8 << 10;
/// The most writes that may wait for one list. The inspection then fails, and is begun again.
const MAX_WAITING: usize = 1 << 18;
/// How many stored keys are read at once, and how many records are then looked up singly if that was in vain.
const KEYS_AHEAD: usize = 64;
const SINGLE_LOOKUPS: usize = 1024;

/// The blocks of the ruled keys of one slot and shard, each with its first.
type List = Vec<(Vec<u8>, Block)>;

/// What an inspection shares with the writer.
pub struct Checks {
    manifest: Arc<Manifest>,
    spill: Spill,
    lists: BTreeMap<(u16, ShardId), List>,
    /// The slots of shards that are being checked, each with the keys that have been written there meanwhile.
    current: BTreeMap<(u16, ShardId), Vec<Key>>,
    pub breaches: BTreeMap<ShardId, Breach>,
}

impl Checks {
    pub fn new(manifest: Arc<Manifest>, engine: Arc<dyn Engine>) -> Checks {
        let (lists, current, breaches) = Default::default();
        Checks { manifest, spill: Spill::new(engine), lists, current, breaches }
    }

    /// Its snapshot must be taken after this.
    pub fn begin(&mut self, slot: &Slot, shard: ShardId) -> Check {
        let (part, (previous, block, ahead)) = ((slot.number, shard), Default::default());
        self.current.insert(part, Vec::new());
        Check { part, is_edit: self.manifest.is_edit, previous, block, ahead }
    }

    /// Adds a chunk of the next ruled keys to the list of `part`.
    fn list(&mut self, part: (u16, ShardId), block: &[u8]) -> Result<(), EngineError> {
        let Some((first, _)) = chunks::entries(block).next() else { return Ok(()) };
        self.lists.entry(part).or_default().push((first.to_vec(), self.spill.write(block)?));
        Ok(())
    }

    /// Ends a check, and gives the keys that have waited for it.
    pub fn end(&mut self, check: Check) -> Vec<Key> {
        self.current.remove(&check.part).expect("it has begun")
    }

    /// Checks a `key` that a write has added to a unique index, or taken from one that is referred to. `disk` has the write.
    pub fn threaten(
        &mut self,
        slot: &Slot,
        key: Key,
        disk: &dyn Snapshot,
    ) -> Result<(), EngineError> {
        let shard = key.shard(self.manifest.shard_count);
        if let Some(waiting) = self.current.get_mut(&(slot.number, shard)) {
            waiting.push(key);
            let too_many = || EngineError::Failed("too many writes came during a check".into());
            return if waiting.len() <= MAX_WAITING { Ok(()) } else { Err(too_many()) };
        }
        let ruled = keys::key_prefix(slot.layout.index, self.manifest.bucket(shard), &key);
        if self.has(slot, &ruled)? && self.objects(slot, &ruled, is_stored(disk, slot, &ruled)?)? {
            self.breaches.extend(slot.breach_by(&key).map(|breach| (shard, breach)));
        }
        Ok(())
    }

    /// Whether a record of `slot` has this ruled key.
    fn has(&self, slot: &Slot, ruled: &[u8]) -> Result<bool, EngineError> {
        let Some(list) = self.lists.get(&(slot.number, keys::part_of(ruled).1.shard())) else {
            return Ok(false);
        };
        let (wanted, mut block) = (&ruled[keys::HEADER..], Vec::new());
        if let Some(at) = list.partition_point(|(first, _)| &first[..] <= wanted).checked_sub(1) {
            self.spill.read(list[at].1, &mut block)?;
        }
        Ok(chunks::entries(&block).any(|(key, _)| key == wanted))
    }

    /// Whether a record of `slot` breaks its rule, given whether the index has its ruled key.
    fn objects(&self, slot: &Slot, ruled: &[u8], is_stored: bool) -> Result<bool, EngineError> {
        Ok(match self.manifest.referent_of(slot) {
            _ if !slot.is_reference() => is_stored,
            Some(own) if !is_stored => !self.has(own, ruled)?,
            _ => !is_stored,
        })
    }
}

/// Whether the index of `slot` has a row with this ruled key that its rule is about.
fn is_stored(disk: &dyn Snapshot, slot: &Slot, ruled: &[u8]) -> Result<bool, EngineError> {
    if slot.ruled.len() == slot.layout.columns.len() {
        return Ok(disk.get(ruled)?.is_some_and(|value| slot.covers_entry(ruled, &value)));
    }
    let mut is_found = false;
    disk.scan(ruled, ruled, &mut |key, value| {
        is_found = slot.covers_entry(key, value);
        if is_found { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    Ok(is_found)
}

/// The check of one slot of one shard, which is given its records in order.
pub struct Check {
    part: (u16, ShardId),
    /// Whether it is of an edit, whose records are compared only with each other.
    is_edit: bool,
    /// The last ruled key, and the block of the list that it is in.
    previous: Vec<u8>,
    block: Vec<u8>,
    ahead: Ahead,
}

/// The next keys of the index. So records that are past its end, or as dense as its rows, need no lookups.
#[derive(Default)]
struct Ahead {
    /// Those that the rule is about, the last first.
    keys: Vec<Vec<u8>>,
    /// Whether the shard has no more.
    is_all: bool,
    /// How many records they have served, and how many are now to do without.
    served: usize,
    single_lookups: usize,
}

impl Check {
    /// Checks the next record. `checks` is locked only now and then.
    #[inline]
    pub fn record(
        &mut self,
        (key, value): (&[u8], &[u8]),
        (slot, disk): (&Slot, &dyn Snapshot),
        checks: &parking_lot::Mutex<Checks>,
    ) -> Result<(), EngineError> {
        let columns = keys::leading(&key[keys::COLUMNS_AT..], slot.ruled.len(), slot.equates_nulls);
        let Some(columns) = columns.filter(|_| slot.covers_entry(key, value)) else {
            return Ok(());
        };
        let ruled = &key[..keys::COLUMNS_AT + columns.len()];
        let objects = if self.previous == ruled {
            !slot.is_reference()
        } else if self.is_edit {
            ruled.clone_into(&mut self.previous);
            false
        } else {
            ruled.clone_into(&mut self.previous);
            chunks::push(&mut self.block, &ruled[keys::HEADER..], &[]);
            if self.block.len() >= BLOCK_BYTES {
                self.flush(checks)?;
            }
            let is_stored = self.ahead.has(disk, slot, ruled)?;
            is_stored != slot.is_reference() && checks.lock().objects(slot, ruled, is_stored)?
        };
        if let Some(rule) = slot.rule.filter(|_| objects) {
            let breach = || Breach { rule, row: slot.row_of(key, value) };
            checks.lock().breaches.entry(keys::part_of(key).1.shard()).or_insert_with(breach);
        }
        Ok(())
    }

    /// Adds to the list the keys that it holds.
    pub fn flush(&mut self, checks: &parking_lot::Mutex<Checks>) -> Result<(), EngineError> {
        checks.lock().list(self.part, &self.block).map(|()| self.block.clear())
    }
}

impl Ahead {
    /// Like [`is_stored`], for ruled keys that ascend.
    #[inline]
    fn has(&mut self, disk: &dyn Snapshot, slot: &Slot, ruled: &[u8]) -> Result<bool, EngineError> {
        while self.keys.pop_if(|key| &key[..] < ruled).is_some() {}
        if self.keys.is_empty() && !self.is_all {
            if (1..KEYS_AHEAD / 8).contains(&std::mem::take(&mut self.served)) {
                self.single_lookups = SINGLE_LOOKUPS;
            }
            if let Some(left) = self.single_lookups.checked_sub(1) {
                self.single_lookups = left;
                return is_stored(disk, slot, ruled);
            }
            self.read(disk, slot, ruled)?;
            if self.keys.is_empty() && !self.is_all {
                self.single_lookups = SINGLE_LOOKUPS;
                return is_stored(disk, slot, ruled);
            }
        }
        self.served += 1;
        Ok(self.keys.last().is_some_and(|key| key.starts_with(ruled)))
    }

    fn read(&mut self, disk: &dyn Snapshot, slot: &Slot, from: &[u8]) -> Result<(), EngineError> {
        let mut room = KEYS_AHEAD.min(disk.rows_per_page());
        disk.scan(&from[..keys::HEADER], from, &mut |key, value| {
            self.keys.extend(slot.covers_entry(key, value).then(|| key.to_vec()));
            room -= 1;
            if room == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        })?;
        self.is_all = room > 0;
        self.keys.reverse();
        Ok(())
    }
}
