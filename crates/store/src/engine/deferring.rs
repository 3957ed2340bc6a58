//! An engine that goes on taking batches while a parcel is being delivered.
//!
//! A delivery flushes and syncs many files, and the engine beneath takes no write meanwhile. So the batches that follow it
//! are held in memory, where snapshots see them, and are written afterwards in their order. The disk thus gets the very
//! sequence that it would have got if the writer had waited, and a crash leaves a prefix of that. Only the parcel's own
//! rows are seen late: by the snapshots that are taken after [`DeferringEngine::catch_up`].
//!
//! Whoever needs the disk to be level does the delivery itself, unless it is under way. So none is lost with its task.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;

use super::overlay::Overlay;
use super::{Batch, BulkLimits, Engine, EngineError, Parcel, Scratch, Snapshot, Space};

/// About what a write takes in the overlay, besides its key and its value.
const WRITE_BYTES: usize = 256;

/// It is given the disk as that was when it was deferred.
type Delivery = Box<dyn FnOnce(&dyn Snapshot) + Send>;

pub struct DeferringEngine {
    engine: Arc<dyn Engine>,
    held: Mutex<Option<Held>>,
    /// Locked by whoever is catching up.
    catching_up: Mutex<()>,
}

struct Held {
    delivery: Option<Delivery>,
    overlay: Arc<Overlay>,
    unwritten: VecDeque<Batch>,
    bytes: usize,
    /// Why a batch was not written. None after it may be.
    failure: Option<EngineError>,
}

impl DeferringEngine {
    pub fn new(engine: Arc<dyn Engine>) -> Arc<Self> {
        Arc::new(Self { engine, held: Mutex::default(), catching_up: Mutex::default() })
    }

    /// Puts `delivery` after the batches so far, and before all later ones. Only the writer may call it.
    pub fn defer(&self, delivery: Delivery) -> Result<(), EngineError> {
        self.catch_up()?;
        let (delivery, overlay) = (Some(delivery), Overlay::over(self.engine.snapshot()));
        let unwritten = VecDeque::new();
        *self.held.lock() = Some(Held { delivery, overlay, unwritten, bytes: 0, failure: None });
        Ok(())
    }

    /// Blocks until any delivery has been made, and all batches have been written. A parcel that is not deferred must wait for this.
    pub fn catch_up(&self) -> Result<(), EngineError> {
        let _turn = self.catching_up.lock();
        loop {
            let mut guard = self.held.lock();
            let Some(held) = &mut *guard else { return Ok(()) };
            held.failure.clone().map_or(Ok(()), Err)?;
            if let Some(delivery) = held.delivery.take() {
                let overlay = held.overlay.clone();
                drop(guard);
                delivery(&*overlay.base);
            } else if let Some(batch) = held.unwritten.pop_front() {
                drop(guard);
                let failure = self.engine.write(&batch).err();
                self.held.lock().as_mut().expect("only this ends it").failure = failure;
            } else {
                let _ended = guard.take();
                drop(guard);
                return Ok(());
            }
        }
    }

    /// Catches up, before the store is replaced. What could not be written goes with it.
    fn replace(
        &self,
        replace: impl FnOnce() -> Result<(), EngineError>,
    ) -> Result<(), EngineError> {
        let _ = self.catch_up();
        let _turn = self.catching_up.lock();
        replace().map(|()| *self.held.lock() = None)
    }

    /// Beyond this the writer waits after all.
    fn most_held_bytes(&self) -> usize {
        self.engine.bulk_limits().memory_bytes
    }
}

impl Engine for DeferringEngine {
    fn write(&self, batch: &Batch) -> Result<(), EngineError> {
        let mut guard = self.held.lock();
        let Some(held) = &mut *guard else {
            drop(guard);
            return self.engine.write(batch);
        };
        held.bytes += 2 * batch.bytes() + WRITE_BYTES * batch.len();
        if held.failure.is_some() || held.bytes > self.most_held_bytes() {
            drop(guard);
            return self.catch_up().and_then(|()| self.engine.write(batch));
        }
        held.overlay.write(batch);
        held.unwritten.push_back(batch.clone());
        Ok(())
    }

    fn snapshot(&self) -> Box<dyn Snapshot> {
        // A delivery that is deferred meanwhile has yet to be seen, so it does no harm if this does see it.
        let overlaid = self.held.lock().as_ref().map(|held| held.overlay.snapshot());
        overlaid.unwrap_or_else(|| self.engine.snapshot())
    }

    fn is_congested(&self) -> bool {
        self.held.lock().is_some() || self.engine.is_congested()
    }

    fn tend(&self) {
        self.engine.tend();
        if !self.catching_up.is_locked() {
            // The next write or flush reports a failure.
            let _ = self.catch_up();
        }
    }

    fn flush(&self) -> Result<(), EngineError> {
        self.catch_up().and_then(|()| self.engine.flush())
    }

    fn checkpoint(&self, name: u64) -> Result<(), EngineError> {
        self.catch_up().and_then(|()| self.engine.checkpoint(name))
    }

    fn begin_successor(&self) -> Result<(), EngineError> {
        self.catch_up().and_then(|()| self.engine.begin_successor())
    }

    fn write_successor(&self, batch: &Batch) -> Result<(), EngineError> {
        self.catch_up().and_then(|()| self.engine.write_successor(batch))
    }

    fn promote_successor(&self) -> Result<(), EngineError> {
        self.catch_up().and_then(|()| self.engine.promote_successor())
    }

    fn confirm_wipe(&self) -> Result<(), EngineError> {
        self.catch_up().and_then(|()| self.engine.confirm_wipe())
    }

    fn wipe(&self) -> Result<(), EngineError> {
        self.replace(|| self.engine.wipe())
    }

    fn wipe_provisionally(&self) -> Result<(), EngineError> {
        self.replace(|| self.engine.wipe_provisionally())
    }

    fn max_batch_bytes(&self) -> usize {
        self.engine.max_batch_bytes()
    }

    fn parcel(&self) -> Box<dyn Parcel> {
        self.engine.parcel()
    }

    fn bulk_limits(&self) -> BulkLimits {
        self.engine.bulk_limits()
    }

    fn scratch(&self) -> Result<Box<dyn Scratch>, EngineError> {
        self.engine.scratch()
    }

    fn is_backlogged(&self) -> bool {
        self.engine.is_backlogged()
    }

    fn is_full(&self) -> bool {
        self.engine.is_full()
    }

    fn space(&self) -> Space {
        self.engine.space()
    }

    fn room_if_emptied(&self) -> Option<u64> {
        self.engine.room_if_emptied()
    }

    fn wait_for_space(&self, waits: bool) {
        self.engine.wait_for_space(waits)
    }

    fn has_room_for(&self, prefixes: &[&[u8]]) -> bool {
        self.engine.has_room_for(prefixes)
    }

    fn sizes(&self, prefixes: &[&[u8]]) -> Vec<u64> {
        self.engine.sizes(prefixes)
    }

    fn stored_bytes(&self) -> u64 {
        self.engine.stored_bytes()
    }

    fn pause_after(&self, error: EngineError) -> Result<(), EngineError> {
        self.engine.pause_after(error)
    }

    fn take_damage(&self) -> Option<EngineError> {
        self.engine.take_damage()
    }

    fn warm(&self) -> bool {
        self.engine.warm()
    }

    fn probe_disk(&self) -> Result<(), EngineError> {
        self.engine.probe_disk()
    }

    fn reclaim(&self) {
        self.engine.reclaim()
    }

    fn scrub(&self, from: &[u8], bytes: usize) -> Result<Option<Vec<u8>>, EngineError> {
        self.engine.scrub(from, bytes)
    }

    fn checkpoints(&self) -> Result<Vec<u64>, EngineError> {
        self.engine.checkpoints()
    }

    fn remove_checkpoint(&self, name: u64) -> Result<(), EngineError> {
        self.engine.remove_checkpoint(name)
    }

    fn abandon_successor(&self) {
        self.engine.abandon_successor()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;
    use crate::MemoryEngine;
    use crate::engine::Write;

    fn put(key: &[u8], value: &[u8]) -> Batch {
        Batch::from_iter([Write::Put(key, value)])
    }

    fn values(disk: &dyn Snapshot) -> [Option<Vec<u8>>; 2] {
        [b"a", b"b"].map(|key| disk.get(key).unwrap())
    }

    /// An engine with a delivery of `a` and `b`, which first calls `wait`.
    fn delivering(
        wait: impl FnOnce() + Send + 'static,
    ) -> (Arc<MemoryEngine>, Arc<DeferringEngine>) {
        let disk = Arc::new(MemoryEngine::default());
        let engine = DeferringEngine::new(disk.clone());
        let mut parcel = engine.parcel();
        [b"a", b"b"].iter().for_each(|key| parcel.put(*key, b"bulk").unwrap());
        let deliver = move |_: &dyn Snapshot| {
            wait();
            let _ = parcel.deliver(&Batch::default());
        };
        engine.defer(Box::new(deliver)).unwrap();
        (disk, engine)
    }

    #[test]
    fn a_write_passes_a_delivery_that_is_under_way_and_lies_over_it() {
        let ((has_begun, begun), (may_end, end)) = (mpsc::channel(), mpsc::channel());
        let (disk, engine) =
            delivering(move || has_begun.send(()).map(|()| end.recv().unwrap()).unwrap());
        std::thread::scope(|scope| {
            scope.spawn(|| engine.catch_up().unwrap());
            begun.recv().unwrap();
            engine.write(&put(b"a", b"new")).unwrap();
            assert_eq!(values(&*engine.snapshot()), [Some(b"new".into()), None]);
            may_end.send(()).unwrap();
        });
        assert_eq!(values(&*disk.snapshot()), [Some(b"new".into()), Some(b"bulk".into())]);
    }

    #[test]
    fn a_flush_has_the_batches_that_were_held() {
        let (disk, engine) = delivering(|| ());
        engine.write(&put(b"a", b"new")).unwrap();
        engine.flush().unwrap();
        disk.crash();
        assert_eq!(values(&*disk.snapshot()), [Some(b"new".into()), Some(b"bulk".into())]);
    }

    #[test]
    fn nothing_is_written_after_a_held_batch_has_failed() {
        let (disk, engine) = delivering(|| ());
        engine.write(&put(b"a", b"new")).unwrap();
        disk.fail_writes();
        assert!(engine.catch_up().is_err());
        disk.allow_writes();
        assert!(engine.write(&put(b"b", b"new")).is_err() && engine.flush().is_err());
        assert_eq!(values(&*engine.snapshot()), [Some(b"new".into()), None]);
        engine.wipe().unwrap();
        engine.write(&put(b"b", b"new")).unwrap();
        assert_eq!(values(&*engine.snapshot()), [None, Some(b"new".into())]);
    }
}
