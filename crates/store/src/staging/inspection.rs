//! A replica's pass over the records of a load, and its watch on the writes that come afterwards.
//!
//! A breach counts only in a shard that has every record, since a missing one may be the referent.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem::take;
use std::ops::ControlFlow;
use std::sync::Arc;

use weir_cluster::{ClusterState, MigrationId};
use weir_plan::Changes;
use weir_types::{Key, PackedRow, ShardId};

use super::manifest::{HEADER, LINE_BYTES, Slot};
use super::{Breach, Finding, Manifest};
use crate::engine::{Engine, EngineError, Parcel, Snapshot};
use crate::keys;

/// A few milliseconds' work.
const RECORDS_AT_ONCE: usize = 4096;

type Breaches = BTreeMap<ShardId, Breach>;

/// One pass over one snapshot.
pub struct Inspection {
    pub number: u64,
    manifest: Arc<Manifest>,
    disk: Box<dyn Snapshot>,
    parcel: Box<dyn Parcel>,
    /// The shards whose tables are whole here, so that records can be checked against them.
    checked: BTreeSet<ShardId>,
    /// How many records each shard has yet to show.
    missing: BTreeMap<ShardId, u64>,
    /// Slots of shards, in the order of the keys that they become.
    left: VecDeque<(usize, ShardId)>,
    cursor: Cursor,
    breaches: Breaches,
}

/// A place in one slot of one shard.
#[derive(Default)]
struct Cursor {
    resume: Option<Vec<u8>>,
    /// The ruled columns of the last record.
    previous: Option<Key>,
    /// The last key put in the parcel.
    packed: Vec<u8>,
}

/// The rows of a load, ready to be added to their table.
pub struct Packed {
    pub parcel: Box<dyn Parcel>,
    /// The shards of which it has only some.
    pub short: Vec<ShardId>,
}

impl Inspection {
    /// `expected` has the shards that are here, in order, each with the number of its records.
    pub fn new(
        number: u64,
        manifest: Arc<Manifest>,
        engine: &dyn Engine,
        expected: Vec<(ShardId, u64)>,
        checked: BTreeSet<ShardId>,
    ) -> Self {
        let in_use = || expected.iter().filter(|(_, records)| *records > 0);
        let of_slot = |slot| in_use().map(move |&(shard, _)| (slot, shard));
        Self {
            left: (0..manifest.slots.len()).flat_map(of_slot).collect(),
            missing: expected.into_iter().collect(),
            disk: engine.snapshot(),
            parcel: engine.parcel(),
            cursor: Cursor::default(),
            breaches: Breaches::new(),
            number,
            manifest,
            checked,
        }
    }

    /// Goes a little further, and says whether there is more to do.
    pub fn advance(&mut self) -> Result<bool, EngineError> {
        let mut room = RECORDS_AT_ONCE.min(self.disk.rows_per_page());
        while let Some(&(slot, shard)) = self.left.front() {
            self.scan(slot, shard, &mut room)?;
            if self.cursor.resume.is_some() {
                return Ok(true);
            }
            self.left.pop_front();
            self.cursor = Cursor::default();
        }
        self.parcel.seal().map(|()| false)
    }

    /// The shards that lack records, once there is no more to do.
    pub fn short(&self) -> Vec<ShardId> {
        self.missing.iter().filter(|(_, missing)| **missing > 0).map(|(&shard, _)| shard).collect()
    }

    pub fn packed(self) -> Packed {
        Packed { short: self.short(), parcel: self.parcel }
    }

    fn scan(&mut self, slot: usize, shard: ShardId, room: &mut usize) -> Result<(), EngineError> {
        let Self { manifest, disk, parcel, cursor, breaches, .. } = self;
        let (slot, disk) = (&manifest.slots[slot], &**disk);
        let header = manifest.header(slot, shard);
        let stored = keys::shard_prefix(slot.layout.index, shard);
        let rule = slot.rule.filter(|_| self.checked.contains(&shard));
        let missing = self.missing.get_mut(&shard).expect("the shard is here");
        let from = cursor.resume.take().unwrap_or_else(|| header.to_vec());
        let (mut outcome, mut resume) = (Ok(()), None);
        let mut buffer = Vec::new();
        let mut visit = |key: &[u8], value: &[u8]| {
            *missing = missing.checked_sub(1).expect("no record was made that was not counted");
            if let Some(rule) = rule
                && let row = slot.row(&key[1..], value, &mut buffer)
                && slot.covers(row)
                && cursor.offends(manifest, disk, slot, (key, row))?
            {
                let breach = || Breach { rule, row: PackedRow::from_bytes(row.to_vec()) };
                breaches.entry(shard).or_insert_with(breach);
            }
            if slot.is_reference() || cursor.packed.get(stored.len()..) == Some(key) {
                return Ok(());
            }
            cursor.packed.clear();
            cursor.packed.extend(stored.iter().chain(key));
            parcel.put(&cursor.packed, value)
        };
        disk.scan(&header, &from, &mut |record, row| {
            if *room == 0 {
                resume = Some(record.to_vec());
                return ControlFlow::Break(());
            }
            *room -= 1;
            outcome = visit(&record[HEADER..record.len() - LINE_BYTES], row);
            if outcome.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        self.cursor.resume = resume;
        outcome
    }
}

impl Cursor {
    /// Whether the next record, whose key is a length and then columns, breaks the slot's rule.
    fn offends(
        &mut self,
        manifest: &Manifest,
        disk: &dyn Snapshot,
        slot: &Slot,
        (key, row): (&[u8], &[u8]),
    ) -> Result<bool, EngineError> {
        let key = match keys::first_long(&key[1..]) {
            None => Key::from_bytes(&key[1..]),
            Some(_) => slot.key(&PackedRow::from_bytes(row.to_vec()).unpack()),
        };
        let key = key.prefix(slot.ruled);
        if key.has_null() {
            return Ok(false);
        }
        if self.previous.as_ref() == Some(&key) {
            return Ok(!slot.is_reference());
        }
        manifest.objects(disk, slot, self.previous.insert(key))
    }
}

/// What this replica knows of the loads that it has been asked to inspect. Whatever might make an
/// inspection untrue voids it, and the gateway's next question begins another.
#[derive(Default)]
pub struct Inspections {
    loads: BTreeMap<MigrationId, Watch>,
    begun: u64,
}

struct Watch {
    number: u64,
    attempt: u32,
    manifest: Arc<Manifest>,
    checked: BTreeSet<ShardId>,
    breaches: Breaches,
    stage: Stage,
}

enum Stage {
    Passing,
    /// The pass is over, and what it saw is durable.
    Ready(Packed),
    /// The disk had no room for the parcel, say.
    Failed,
}

impl Inspections {
    /// Starts to check writes against the records of a load, and numbers the pass that goes with that.
    pub fn begin(
        &mut self,
        manifest: Arc<Manifest>,
        checked: BTreeSet<ShardId>,
        attempt: u32,
    ) -> u64 {
        self.begun += 1;
        let (number, breaches) = (self.begun, Breaches::new());
        let watch = Watch { number, attempt, manifest, checked, breaches, stage: Stage::Passing };
        self.loads.insert(watch.manifest.load, watch);
        number
    }

    pub fn is_wanted(&self, number: u64) -> bool {
        self.loads.values().any(|watch| watch.number == number)
    }

    /// Ends the pass with this number, which has failed unless it is given.
    pub fn end(&mut self, number: u64, mut pass: Option<Inspection>) {
        if let Some(watch) = self.loads.values_mut().find(|watch| watch.number == number) {
            watch.breaches.extend(pass.iter_mut().flat_map(|pass| take(&mut pass.breaches)));
            watch.stage = pass.map_or(Stage::Failed, |pass| Stage::Ready(pass.packed()));
        }
    }

    /// What to tell a gateway, unless a pass must be begun for it. There are `held` shards here.
    pub(super) fn finding(&self, load: MigrationId, attempt: u32, held: usize) -> Option<Finding> {
        let watch = self.loads.get(&load)?;
        let complete: Vec<ShardId> = match &watch.stage {
            Stage::Passing => return Some(Finding::Pending),
            Stage::Ready(Packed { short, .. }) => {
                watch.checked.iter().copied().filter(|shard| !short.contains(shard)).collect()
            }
            Stage::Failed => Vec::new(),
        };
        if let Some(breach) = complete.iter().find_map(|shard| watch.breaches.get(shard)) {
            return Some(Finding::Broken(breach.clone()));
        }
        (complete.len() == held || attempt <= watch.attempt).then_some(Finding::Vouched(complete))
    }

    /// Checks the changes that have just been written to `engine`.
    pub fn follow(&mut self, changes: &Changes, engine: &dyn Engine) -> Result<(), EngineError> {
        let mut snapshot = None;
        for Watch { manifest, checked, breaches, .. } in self.loads.values_mut() {
            for slot in &manifest.slots {
                for key in changes.iter().filter_map(|change| slot.threat(&change)) {
                    let shard = key.shard(manifest.shard_count);
                    let Some(rule) = slot.rule.filter(|_| checked.contains(&shard)) else {
                        continue;
                    };
                    let disk = &**snapshot.get_or_insert_with(|| engine.snapshot());
                    if let Some(row) = manifest.staged(disk, slot, &key)?
                        && manifest.objects(disk, slot, &key)?
                    {
                        breaches.insert(shard, Breach { rule, row });
                    }
                }
            }
        }
        Ok(())
    }

    /// Gives up the rows of a load that is being added to its table, if they are ready. The checks of
    /// the table's other loads have not seen them.
    pub fn conclude(&mut self, manifest: &Manifest) -> Option<Packed> {
        let watch = self.loads.remove(&manifest.load);
        self.loads.retain(|_, other| other.manifest.table != manifest.table);
        let Stage::Ready(packed) = watch?.stage else { return None };
        Some(packed)
    }

    pub fn forget_ended(&mut self, state: &ClusterState) {
        self.loads.retain(|load, _| state.migrations.contains_key(load));
    }

    pub fn void_all(&mut self) {
        self.loads.clear();
    }
}
