//! An engine for the simulator. It keeps exactly the promise of [`Engine`] and no more: a crash
//! loses every write since the last flush.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use imbl::OrdMap;
use parking_lot::Mutex;

use super::{
    Batch, BulkLimits, Engine, EngineError, Parcel, Scratch, Snapshot, Space, Visitor, Write,
};

type Map = OrdMap<Arc<[u8]>, Arc<[u8]>>;

/// A simulated disk. Clones are handles to the same one.
#[derive(Clone, Default)]
pub struct MemoryEngine(Arc<Mutex<Disk>>);

#[derive(Default)]
struct Disk {
    written: Map,
    flushed: Map,
    successor: Option<Map>,
    checkpoints: BTreeMap<u64, Map>,
    /// Shared with the snapshots, since damage reaches those already taken.
    damage: Arc<Mutex<Damage>>,
    /// After a provisional wipe, `flushed` is still the old store, and this is its damage.
    old_damage: Option<Arc<Mutex<Damage>>>,
    rows_per_page: Option<usize>,
    gathered_bytes: u64,
    room: Room,
}

/// What a simulated disk has room for.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Room {
    /// Anything.
    #[default]
    Ample,
    /// More rows, and a second copy of a quarter of those that it has.
    Little,
    /// More rows, but no second copy of those that it has.
    Tight,
    /// Likewise, and no more shards either.
    Cramped,
    /// Only what its reserve is for.
    Reserve,
    /// Nothing, until the store is replaced. There would then be so many bytes.
    UsedUp(u64),
}

/// The rows that fail their checksums.
#[derive(Default)]
struct Damage {
    everywhere: bool,
    keys: BTreeSet<Vec<u8>>,
    fails_writes: bool,
    /// Whether the engine has met it in its own work, and has yet to tell.
    is_met: bool,
}

impl Damage {
    fn check_write(&self) -> Result<(), EngineError> {
        match self.fails_writes {
            true => Err(EngineError::Corrupt("a simulated failure to write".into())),
            false => Ok(()),
        }
    }
}

impl MemoryEngine {
    /// Loses what has not been flushed.
    pub fn crash(&self) {
        let mut disk = self.0.lock();
        (disk.written, disk.successor) = (disk.flushed.clone(), None);
        if let Some(damage) = disk.old_damage.take() {
            disk.damage = damage;
        }
    }

    /// Another disk that holds what has been flushed to this one, as a backup would.
    pub fn copy_of_disk(&self) -> Self {
        Self::holding(self.0.lock().flushed.clone())
    }

    /// Another disk that holds one of its checkpoints.
    pub fn copy_of_checkpoint(&self, name: u64) -> Self {
        Self::holding(self.0.lock().checkpoints[&name].clone())
    }

    fn holding(flushed: Map) -> Self {
        Self(Arc::new(Mutex::new(Disk { written: flushed.clone(), flushed, ..Disk::default() })))
    }

    /// Sets [`Snapshot::rows_per_page`], or takes the limit away.
    pub fn limit_pages(&self, rows: Option<usize>) {
        self.0.lock().rows_per_page = rows;
    }

    /// Sets [`BulkLimits::gathered_bytes`]. At first each page is stored as it comes.
    pub fn gather(&self, bytes: u64) {
        self.0.lock().gathered_bytes = bytes;
    }

    /// Makes every read of a row fail its checksum, until the store is replaced.
    pub fn corrupt(&self) {
        self.0.lock().damage.lock().everywhere = true;
    }

    /// Likewise for one key.
    pub fn corrupt_key(&self, key: &[u8]) {
        self.0.lock().damage.lock().keys.insert(key.to_vec());
    }

    /// Has the engine find damage by itself, as a compaction would.
    pub fn report_damage(&self) {
        self.0.lock().damage.lock().is_met = true;
    }

    /// Makes every write fail, until the store is replaced. So it falls out of step with the log.
    pub fn fail_writes(&self) {
        self.0.lock().damage.lock().fails_writes = true;
    }

    /// Ends that fault. A store that has fallen out of step stays so.
    pub fn allow_writes(&self) {
        let disk = self.0.lock();
        disk.old_damage.iter().chain([&disk.damage]).for_each(|it| it.lock().fails_writes = false);
    }

    /// Sets how full the disk says that it is.
    pub fn set_room(&self, room: Room) {
        self.0.lock().room = room;
    }
}

impl Engine for MemoryEngine {
    fn write(&self, batch: &Batch) -> Result<(), EngineError> {
        let disk = &mut *self.0.lock();
        disk.damage.lock().check_write()?;
        disk.successor.iter_mut().chain([&mut disk.written]).for_each(|map| apply(batch, map));
        Ok(())
    }

    fn max_batch_bytes(&self) -> usize {
        // A simulation that turns small pages also sends a few rows by parcel.
        self.0.lock().rows_per_page.map_or(usize::MAX, |rows| rows * 128)
    }

    fn parcel(&self) -> Box<dyn Parcel> {
        Box::new(MemoryParcel { engine: self.clone(), last: Vec::new(), rows: Batch::default() })
    }

    fn bulk_limits(&self) -> BulkLimits {
        let Disk { rows_per_page, gathered_bytes, .. } = *self.0.lock();
        let memory_bytes = rows_per_page.map_or(16 << 10, |rows| rows.min(16) << 10);
        let batched_bytes = memory_bytes as u64 / 8;
        BulkLimits {
            memory_bytes,
            gathered_bytes,
            batched_bytes,
            threads: 3,
            file_bytes: batched_bytes,
        }
    }

    fn scratch(&self) -> Result<Box<dyn Scratch>, EngineError> {
        Ok(Box::new(Vec::new()))
    }

    fn is_congested(&self) -> bool {
        false
    }

    fn take_damage(&self) -> Option<EngineError> {
        let is_met = std::mem::take(&mut self.0.lock().damage.lock().is_met);
        is_met.then(|| EngineError::Corrupt("a simulated checksum mismatch".into()))
    }

    fn snapshot(&self) -> Box<dyn Snapshot> {
        let disk = self.0.lock();
        let (map, damage) = (disk.written.clone(), disk.damage.clone());
        Box::new(MemorySnapshot { map, damage, rows_per_page: disk.rows_per_page })
    }

    fn flush(&self) -> Result<(), EngineError> {
        let mut disk = self.0.lock();
        if disk.old_damage.is_none() {
            disk.flushed = disk.written.clone();
        }
        Ok(())
    }

    fn probe_disk(&self) -> Result<(), EngineError> {
        let disk = self.0.lock();
        disk.old_damage.as_ref().unwrap_or(&disk.damage).lock().check_write()
    }

    fn space(&self) -> Space {
        let (for_rows, for_shards) = match self.0.lock().room {
            Room::Reserve | Room::UsedUp(_) => (0, 0),
            Room::Cramped => (u64::MAX, 0),
            Room::Ample | Room::Little | Room::Tight => (u64::MAX, u64::MAX),
        };
        Space { for_rows, for_shards, for_deletes: u64::MAX, disk: None }
    }

    fn room_if_emptied(&self) -> Option<u64> {
        if let Room::UsedUp(bytes) = self.0.lock().room { Some(bytes) } else { None }
    }

    fn has_room_for(&self, prefixes: &[&[u8]]) -> bool {
        let Disk { room, written, .. } = &*self.0.lock();
        let rows = || prefixes.iter().flat_map(|prefix| range(written, prefix, prefix)).count();
        match room {
            Room::Ample => true,
            Room::Little => rows() <= written.len() / 4,
            Room::Tight | Room::Cramped => prefixes.is_empty(),
            Room::Reserve | Room::UsedUp(_) => false,
        }
    }

    fn checkpoint(&self, name: u64) -> Result<(), EngineError> {
        let disk = &mut *self.0.lock();
        disk.damage.lock().check_write()?;
        disk.checkpoints.entry(name).or_insert_with(|| disk.written.clone());
        Ok(())
    }

    fn checkpoints(&self) -> Result<Vec<u64>, EngineError> {
        Ok(self.0.lock().checkpoints.keys().copied().collect())
    }

    fn remove_checkpoint(&self, name: u64) -> Result<(), EngineError> {
        self.0.lock().checkpoints.remove(&name);
        Ok(())
    }

    fn begin_successor(&self) -> Result<(), EngineError> {
        self.0.lock().successor = Some(Map::new());
        Ok(())
    }

    fn write_successor(&self, batch: &Batch) -> Result<(), EngineError> {
        apply(batch, self.0.lock().successor.as_mut().ok_or_else(EngineError::no_successor)?);
        Ok(())
    }

    fn promote_successor(&self) -> Result<(), EngineError> {
        let mut disk = self.0.lock();
        let successor = disk.successor.take().ok_or_else(EngineError::no_successor)?;
        (disk.written, disk.flushed, disk.damage) = (successor.clone(), successor, Arc::default());
        disk.old_damage = None;
        if let Room::UsedUp(_) = disk.room {
            disk.room = Room::Tight;
        }
        Ok(())
    }

    fn abandon_successor(&self) {
        self.0.lock().successor = None;
    }

    fn wipe_provisionally(&self) -> Result<(), EngineError> {
        let disk = &mut *self.0.lock();
        disk.written = Map::new();
        disk.old_damage.get_or_insert(std::mem::take(&mut disk.damage));
        Ok(())
    }

    fn confirm_wipe(&self) -> Result<(), EngineError> {
        self.0.lock().old_damage = None;
        self.flush()
    }
}

fn apply(batch: &Batch, map: &mut Map) {
    for write in batch.iter() {
        match write {
            Write::Put(key, value) => drop(map.insert(key.into(), value.into())),
            Write::Delete(key) => drop(map.remove(key)),
            Write::DeletePrefix(prefix) => {
                let doomed: Vec<_> = range(map, prefix, prefix).map(|(k, _)| k.clone()).collect();
                doomed.iter().for_each(|key| drop(map.remove(key)));
            }
        }
    }
}

impl Scratch for Vec<u8> {
    fn write_at(&mut self, bytes: &[u8], offset: u64) -> std::io::Result<()> {
        self.truncate(offset as usize);
        self.extend_from_slice(bytes);
        Ok(())
    }

    fn read_at(&self, bytes: &mut [u8], offset: u64) -> std::io::Result<()> {
        bytes.copy_from_slice(&self[offset as usize..][..bytes.len()]);
        Ok(())
    }
}

struct MemoryParcel {
    engine: MemoryEngine,
    /// The last key of the open layer.
    last: Vec<u8>,
    rows: Batch,
}

impl MemoryParcel {
    fn pass(&mut self, key: &[u8]) {
        let last = std::mem::replace(&mut self.last, key.to_vec());
        assert!(*last < *key, "{key:?} is not after {last:?}");
    }
}

impl Parcel for MemoryParcel {
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), EngineError> {
        self.pass(key);
        self.rows.push(Write::Put(key, value));
        Ok(())
    }

    fn delete(&mut self, key: &[u8]) -> Result<(), EngineError> {
        self.pass(key);
        self.rows.push(Write::Delete(key));
        Ok(())
    }

    fn seal(&mut self) -> Result<(), EngineError> {
        self.last.clear();
        Ok(())
    }

    fn append(&mut self, later: Box<dyn Parcel>) -> Result<(), EngineError> {
        let later: Box<Self> = (later as Box<dyn Any>).downcast().expect("it is of this engine");
        later.rows.iter().for_each(|write| self.rows.push(write));
        self.seal()
    }

    fn deliver(self: Box<Self>, batch: &Batch) -> Result<(), EngineError> {
        self.engine.write(&self.rows.iter().chain(batch.iter()).collect())
    }
}

struct MemorySnapshot {
    map: Map,
    damage: Arc<Mutex<Damage>>,
    rows_per_page: Option<usize>,
}

impl MemorySnapshot {
    fn verify(&self, key: &[u8]) -> Result<(), EngineError> {
        let damage = self.damage.lock();
        if (damage.everywhere || damage.keys.contains(key)) && !crate::keys::is_record(key) {
            return Err(EngineError::Corrupt("a simulated checksum mismatch".into()));
        }
        Ok(())
    }
}

impl Snapshot for MemorySnapshot {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, EngineError> {
        self.map.get(key).map(|value| self.verify(key).map(|()| value.to_vec())).transpose()
    }

    fn scan(&self, prefix: &[u8], from: &[u8], visit: Visitor) -> Result<(), EngineError> {
        for (key, value) in range(&self.map, prefix, from) {
            self.verify(key)?;
            if visit(key, value).is_break() {
                break;
            }
        }
        Ok(())
    }

    fn scan_between(
        &self,
        (start, end): (&[u8], &[u8]),
        reverse: bool,
        visit: Visitor,
    ) -> Result<(), EngineError> {
        let mut rows = self.map.range(Arc::<[u8]>::from(start)..Arc::from(end.max(start)));
        while let Some((key, value)) = if reverse { rows.next_back() } else { rows.next() } {
            self.verify(key)?;
            if visit(key, value).is_break() {
                break;
            }
        }
        Ok(())
    }

    fn rows_per_page(&self) -> usize {
        self.rows_per_page.unwrap_or(usize::MAX)
    }
}

fn range<'a>(
    map: &'a Map,
    prefix: &'a [u8],
    from: &[u8],
) -> impl Iterator<Item = (&'a Arc<[u8]>, &'a Arc<[u8]>)> {
    map.range(Arc::<[u8]>::from(from)..).take_while(move |(key, _)| key.starts_with(prefix))
}
