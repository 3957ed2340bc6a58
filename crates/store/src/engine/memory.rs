//! An engine for the simulator. It keeps exactly the promise of [`Engine`] and no more: a crash
//! loses every write since the last flush.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use imbl::OrdMap;
use parking_lot::Mutex;

use super::{Batch, Engine, EngineError, Parcel, Snapshot, Visitor, Write};

type Map = OrdMap<Arc<[u8]>, Arc<[u8]>>;

/// A simulated disk. Clones are handles to the same one.
#[derive(Clone, Default)]
pub struct MemoryEngine(Arc<Mutex<Disk>>);

#[derive(Default)]
struct Disk {
    written: Map,
    flushed: Map,
    /// Shared with the snapshots, since damage reaches those already taken.
    corrupt: Arc<AtomicBool>,
    rows_per_page: Option<usize>,
}

impl MemoryEngine {
    /// Loses what has not been flushed.
    pub fn crash(&self) {
        let mut disk = self.0.lock();
        disk.written = disk.flushed.clone();
    }

    /// Another disk that holds what has been flushed to this one, as a backup would.
    pub fn copy_of_disk(&self) -> Self {
        let flushed = self.0.lock().flushed.clone();
        Self(Arc::new(Mutex::new(Disk { written: flushed.clone(), flushed, ..Disk::default() })))
    }

    /// Sets [`Snapshot::rows_per_page`], or takes the limit away.
    pub fn limit_pages(&self, rows: Option<usize>) {
        self.0.lock().rows_per_page = rows;
    }

    /// Makes every read of a row fail its checksum, until the disk is wiped.
    pub fn corrupt(&self) {
        self.0.lock().corrupt.store(true, Ordering::Relaxed);
    }
}

impl Engine for MemoryEngine {
    fn write(&self, batch: &Batch) -> Result<(), EngineError> {
        let map = &mut self.0.lock().written;
        for write in batch.iter() {
            match write {
                Write::Put(key, value) => drop(map.insert(key.into(), value.into())),
                Write::Delete(key) => drop(map.remove(key)),
                Write::DeletePrefix(prefix) => {
                    let doomed: Vec<_> =
                        range(map, prefix, prefix).map(|(k, _)| k.clone()).collect();
                    doomed.iter().for_each(|key| drop(map.remove(key)));
                }
            }
        }
        Ok(())
    }

    fn parcel(&self) -> Box<dyn Parcel> {
        Box::new(MemoryParcel { engine: self.clone(), rows: Batch::default() })
    }

    fn is_congested(&self) -> bool {
        false
    }

    fn snapshot(&self) -> Box<dyn Snapshot> {
        let disk = self.0.lock();
        let (map, corrupt) = (disk.written.clone(), disk.corrupt.clone());
        Box::new(MemorySnapshot { map, corrupt, rows_per_page: disk.rows_per_page })
    }

    fn flush(&self) -> Result<(), EngineError> {
        let mut disk = self.0.lock();
        disk.flushed = disk.written.clone();
        Ok(())
    }

    fn wipe(&self) -> Result<(), EngineError> {
        let mut disk = self.0.lock();
        *disk = Disk { rows_per_page: disk.rows_per_page, ..Disk::default() };
        Ok(())
    }
}

struct MemoryParcel {
    engine: MemoryEngine,
    rows: Batch,
}

impl Parcel for MemoryParcel {
    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), EngineError> {
        self.rows.push(Write::Put(key, value));
        Ok(())
    }

    fn seal(&mut self) -> Result<(), EngineError> {
        Ok(())
    }

    fn deliver(self: Box<Self>, batch: &Batch) -> Result<(), EngineError> {
        self.engine.write(&self.rows.iter().chain(batch.iter()).collect())
    }
}

struct MemorySnapshot {
    map: Map,
    corrupt: Arc<AtomicBool>,
    rows_per_page: Option<usize>,
}

impl MemorySnapshot {
    fn verify(&self, key: &[u8]) -> Result<(), EngineError> {
        if self.corrupt.load(Ordering::Relaxed) && !crate::keys::is_record(key) {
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
