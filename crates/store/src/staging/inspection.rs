//! A replica's pass over the records of a load: for each slot and shard, it sorts them, checks them, and adds them to a parcel.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;

use parking_lot::Mutex;
use weir_types::ShardId;
use weir_types::fuel::{self, Meter};

use super::Manifest;
use super::checks::{Check, Checks};
use super::compression::decompress;
use super::manifest::{REMOVAL, Slot, chunk_prefix};
use super::shipment::CHUNK_BYTES;
use crate::backfill::Effort;
use crate::engine::{Engine, EngineError, Parcel, Snapshot};
use crate::sorter::{Sorter, Sorters};

/// A few milliseconds' work, counting a record for so many of its bytes as well.
const RECORDS_AT_ONCE: usize = 16 << 10;
const BYTES_PER_RECORD: usize = 128;

pub struct Inspection {
    pub number: u64,
    pub(super) manifest: Arc<Manifest>,
    /// The shards whose tables are whole here, so that records can be checked against them.
    pub(super) checked: BTreeSet<ShardId>,
    pub(super) checks: Arc<Mutex<Checks>>,
    engine: Arc<dyn Engine>,
    sorters: Sorters,
    parcel: Box<dyn Parcel>,
    /// How many chunks each shard has yet to show.
    missing: BTreeMap<ShardId, u64>,
    /// How many that [have rows](Slot::has_rows) each has shown.
    table_chunks: BTreeMap<ShardId, u64>,
    /// Slots of shards, in the order of the keys that they become, and how far the first has come.
    left: VecDeque<(usize, ShardId)>,
    current: Option<Part>,
    /// A part of this size gets files of its own.
    file_bytes: u64,
}

/// One slot of one shard.
struct Part {
    disk: Box<dyn Snapshot>,
    /// The key of the next chunk, until all have been read.
    unread: Option<Vec<u8>>,
    records: Sorter,
    check: Option<Check>,
    /// The last key put in the parcel.
    packed: Vec<u8>,
}

/// The rows of a load, ready to be added to their table.
pub struct Packed {
    pub parcel: Box<dyn Parcel>,
    /// The shards of which it has only some.
    pub short: Vec<ShardId>,
    /// How many chunks that [have rows](Slot::has_rows) it has of each shard, if any.
    pub table_chunks: BTreeMap<ShardId, u64>,
}

impl Inspection {
    /// `expected` has the shards that are here, in order, each with the number of its chunks.
    pub fn new(
        manifest: Arc<Manifest>,
        (engine, sorters): (&Arc<dyn Engine>, &Sorters),
        expected: Vec<(ShardId, u64)>,
        checked: BTreeSet<ShardId>,
    ) -> Self {
        let in_use = || expected.iter().filter(|(_, chunks)| *chunks > 0);
        let of_slot = |slot| in_use().map(move |&(shard, _)| (slot, shard));
        Self {
            number: 0,
            left: (0..manifest.slots.len()).flat_map(of_slot).collect(),
            missing: expected.into_iter().collect(),
            table_chunks: BTreeMap::new(),
            checks: Arc::new(Mutex::new(Checks::new(manifest.clone(), engine.clone()))),
            engine: engine.clone(),
            sorters: sorters.clone(),
            parcel: engine.parcel(),
            current: None,
            file_bytes: u64::MAX,
            manifest,
            checked,
        }
    }

    /// At most about how much it has to read, before it has begun.
    pub fn bytes(&self) -> u64 {
        self.missing.values().sum::<u64>() * CHUNK_BYTES as u64
    }

    /// Deals its shards, before it has begun, to inspections that can advance side by side. Every check is of one shard alone.
    pub fn split(self, Effort { threads, file_bytes }: Effort) -> Vec<Inspection> {
        let expected = Vec::from_iter(self.missing.clone());
        if threads.min(expected.len()) <= 1 {
            return vec![Inspection { file_bytes, ..self }];
        }
        let share = |expected: &[(ShardId, u64)]| {
            let (manifest, engine) = (self.manifest.clone(), (&self.engine, &self.sorters));
            let share = Inspection::new(manifest, engine, expected.to_vec(), self.checked.clone());
            Inspection { number: self.number, checks: self.checks.clone(), file_bytes, ..share }
        };
        expected.chunks(expected.len().div_ceil(threads)).map(share).collect()
    }

    /// Undoes a split, once neither has more to do.
    pub fn join(mut self, mut other: Inspection) -> Result<Inspection, EngineError> {
        self.missing.append(&mut other.missing);
        self.table_chunks.append(&mut other.table_chunks);
        self.parcel.append(other.parcel).map(|()| self)
    }

    /// Goes a little further, and says whether there is more to do.
    pub fn advance(&mut self) -> Result<bool, EngineError> {
        let manifest = self.manifest.clone();
        let mut room = RECORDS_AT_ONCE.min(self.engine.snapshot().rows_per_page());
        while let Some(&(slot, shard)) = self.left.front() {
            let slot = &manifest.slots[slot];
            let mut part = self.current.take().unwrap_or_else(|| self.begin(slot, shard));
            self.read(&mut part, (slot, shard), &mut room)?;
            if !self.pack(&mut part, slot, &mut room)? {
                self.current = Some(part);
                return Ok(true);
            }
            if part.records.bytes() >= self.file_bytes {
                self.parcel.seal()?;
            }
            if let Some(mut check) = part.check {
                check.flush(&self.checks)?;
                let waiting = self.checks.lock().end(check);
                let disk = &*self.engine.snapshot();
                waiting
                    .into_iter()
                    .try_for_each(|key| self.checks.lock().threaten(slot, key, disk))?;
            }
            self.left.pop_front();
        }
        self.parcel.seal().map(|()| false)
    }

    /// The shards that lack records, once there is no more to do.
    pub fn short(&self) -> Vec<ShardId> {
        self.missing.iter().filter(|(_, missing)| **missing > 0).map(|(&shard, _)| shard).collect()
    }

    pub fn packed(self) -> Packed {
        Packed { short: self.short(), parcel: self.parcel, table_chunks: self.table_chunks }
    }

    fn begin(&self, slot: &Slot, shard: ShardId) -> Part {
        let check = (slot.rule.is_some() && self.checked.contains(&shard))
            .then(|| self.checks.lock().begin(slot, shard));
        Part {
            disk: self.engine.snapshot(),
            unread: Some(chunk_prefix(
                self.manifest.load,
                self.manifest.bucket(shard),
                slot.number,
            )),
            records: self.sorters.sorter(),
            check,
            packed: Vec::new(),
        }
    }

    /// Gives the sorter the next chunks, if there are any.
    fn read(
        &mut self,
        part: &mut Part,
        (slot, shard): (&Slot, ShardId),
        room: &mut usize,
    ) -> Result<(), EngineError> {
        let Some(from) = part.unread.take() else { return Ok(()) };
        let missing = self.missing.get_mut(&shard).expect("the shard is here");
        let (prefix, mut outcome) =
            (chunk_prefix(self.manifest.load, self.manifest.bucket(shard), slot.number), Ok(()));
        part.disk.scan(&prefix, &from, &mut |key, chunk| {
            if *room == 0 {
                part.unread = Some(key.to_vec());
                return ControlFlow::Break(());
            }
            let Ok(chunk) = decompress(chunk).map_err(|damage| outcome = Err(damage)) else {
                return ControlFlow::Break(());
            };
            *room = room.saturating_sub(1 + chunk.len() / BYTES_PER_RECORD);
            *missing = missing.checked_sub(1).expect("no chunk was made that was not counted");
            *self.table_chunks.entry(shard).or_default() += u64::from(slot.has_rows());
            if !slot.is_reference() || part.check.is_some() {
                outcome =
                    part.records.add((slot.layout.index, self.manifest.bucket(shard)), &chunk);
            }
            if outcome.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        outcome
    }

    /// Checks and packs the next records, and says whether those were the last.
    fn pack(
        &mut self,
        part: &mut Part,
        slot: &Slot,
        room: &mut usize,
    ) -> Result<bool, EngineError> {
        let has_own_files = part.records.bytes() >= self.file_bytes;
        let meter = Meter::start();
        while part.unread.is_none() && *room > 0 && meter.spent() < fuel::PAGE {
            let Some((key, value)) = part.records.next()? else { return Ok(true) };
            *room = room.saturating_sub(1 + value.len() / BYTES_PER_RECORD);
            if let Some(check) = part.check.as_mut().filter(|_| value != REMOVAL) {
                check.record((key, value), (slot, &*part.disk), &self.checks)?;
            }
            // Two rows with one primary key fail the load, at the replicas that check it.
            if !slot.is_reference() && part.packed != key {
                if part.packed.is_empty() && has_own_files {
                    self.parcel.seal()?;
                }
                key.clone_into(&mut part.packed);
                if value == REMOVAL {
                    self.parcel.delete(key)?
                } else {
                    self.parcel.put(key, value)?
                }
            }
        }
        Ok(false)
    }
}
