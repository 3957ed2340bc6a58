//! A [`LogDisk`] in memory, with a real disk's ways of failing.
//!
//! An append takes simulated time. If its task is dropped meanwhile, as in a crash, it is lost or
//! torn: some prefix stays, perhaps followed by zeros.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use weir_types::Position;

use super::LogDisk;
use crate::{FolderMark, MarkFiles};

/// Small, so that a short simulation closes and removes many segments.
const SEGMENT_BYTES: u64 = 8 << 10;
const SYNC_MS: Range<u64> = 1..5;

/// A disk that outlives the node on it. Clones are the same disk.
#[derive(Clone)]
pub struct SimulatedDisk(Arc<Mutex<Contents>>);

struct Contents {
    segments: BTreeMap<u64, Vec<u8>>,
    watermarks: [Vec<u8>; 2],
    marks: MarkFiles,
    set_aside: Vec<Position>,
    random: StdRng,
    fault: Option<io::ErrorKind>,
    delay: Duration,
    is_hung: bool,
    capacity: Option<usize>,
    fails_next_sync: bool,
    /// Bytes of a segment that can be read, but which a power loss would turn to zeros.
    only_cached: Option<(u64, Range<usize>)>,
}

impl Contents {
    fn free(&self) -> Option<usize> {
        Some(self.capacity?.saturating_sub(self.segments.values().map(Vec::len).sum()))
    }
}

impl SimulatedDisk {
    /// An empty disk, whose delays and tears follow from `seed`.
    pub fn new(seed: u64) -> Self {
        Self::sound(BTreeMap::new(), Default::default(), StdRng::seed_from_u64(seed))
    }

    fn sound(segments: BTreeMap<u64, Vec<u8>>, watermarks: [Vec<u8>; 2], random: StdRng) -> Self {
        let (fault, delay, is_hung, capacity, fails_next_sync, only_cached) = Default::default();
        let contents = Contents {
            segments,
            watermarks,
            marks: MarkFiles::simulated(),
            set_aside: Vec::new(),
            random,
            fault,
            delay,
            is_hung,
            capacity,
            fails_next_sync,
            only_cached,
        };
        Self(Arc::new(Mutex::new(contents)))
    }

    /// Another disk, holding what this one would after a crash now. It passes for the original, as a snapshot of a volume does.
    pub fn copy(&self) -> Self {
        let contents = self.0.lock();
        let mut segments = contents.segments.clone();
        if let Some((segment, range)) = contents.only_cached.clone()
            && let Some(lost) = segments.get_mut(&segment).and_then(|file| file.get_mut(range))
        {
            lost.fill(0);
        }
        let copy = Self::sound(segments, contents.watermarks.clone(), contents.random.clone());
        copy.0.lock().marks = contents.marks.duplicate(false);
        copy
    }

    /// Likewise, but copied file by file, which shows.
    pub fn copy_of_files(&self) -> Self {
        let copy = self.copy();
        copy.0.lock().marks = self.0.lock().marks.duplicate(true);
        copy
    }

    /// Goes back to what an earlier [`copy`](Self::copy) holds.
    pub fn restore(&self, copy: &Self) {
        let segments = copy.0.lock().segments.clone();
        let watermarks = copy.0.lock().watermarks.clone();
        let marks = copy.0.lock().marks.duplicate(false);
        let contents = &mut *self.0.lock();
        (contents.segments, contents.watermarks, contents.marks) = (segments, watermarks, marks);
    }

    /// Loses everything.
    pub fn wipe(&self) {
        let contents = &mut *self.0.lock();
        (contents.segments, contents.watermarks) = Default::default();
        contents.marks = MarkFiles::simulated();
    }

    /// Makes appends fail with this kind of error, or work again.
    pub fn set_fault(&self, fault: Option<io::ErrorKind>) {
        self.0.lock().fault = fault;
    }

    /// Has the next append fail as an fsync does on Linux, which leaves the pages readable and never writes them.
    pub fn fail_next_sync(&self) {
        self.0.lock().fails_next_sync = true;
    }

    /// Makes each append or rewrite take this much longer.
    pub fn set_delay(&self, delay: Duration) {
        self.0.lock().delay = delay;
    }

    /// Keeps every append from ending, or lets them end.
    pub fn set_hung(&self, is_hung: bool) {
        self.0.lock().is_hung = is_hung;
    }

    /// Makes it full at this many bytes.
    pub fn set_capacity(&self, bytes: usize) {
        self.0.lock().capacity = Some(bytes);
    }

    /// Where each log has ended that was [set aside](LogDisk::set_aside).
    pub fn logs_set_aside(&self) -> Vec<Position> {
        self.0.lock().set_aside.clone()
    }

    /// The space in use.
    pub fn bytes(&self) -> usize {
        self.0.lock().segments.values().map(Vec::len).sum()
    }
}

#[async_trait]
impl LogDisk for SimulatedDisk {
    fn segment_bytes(&self) -> u64 {
        SEGMENT_BYTES
    }

    fn mark(&self) -> FolderMark {
        let contents = self.0.lock();
        let mark = FolderMark::open_in(contents.marks.clone(), !contents.segments.is_empty());
        mark.expect("simulated files do not fail")
    }

    async fn list(&self) -> io::Result<Vec<(u64, u64)>> {
        let contents = self.0.lock();
        Ok(contents.segments.iter().map(|(&number, file)| (number, file.len() as u64)).collect())
    }

    async fn read(&self, segment: u64, range: Range<u64>) -> io::Result<Vec<u8>> {
        let contents = self.0.lock();
        let file = contents.segments.get(&segment).ok_or(io::ErrorKind::NotFound)?;
        let bytes = file.get(range.start as usize..range.end as usize);
        Ok(bytes.ok_or(io::ErrorKind::UnexpectedEof)?.to_vec())
    }

    async fn append(&self, segment: u64, end: u64, pieces: Vec<Bytes>) -> io::Result<()> {
        let bytes = pieces.concat();
        let delay = {
            let contents = &mut *self.0.lock();
            if let Some(fault) = contents.fault {
                return Err(fault.into());
            }
            if contents.free().is_some_and(|free| free < bytes.len()) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            let file = contents.segments.entry(segment).or_default();
            assert_eq!(file.len() as u64, end, "an append goes at the end of its segment");
            file.extend_from_slice(&bytes[..contents.random.random_range(0..=bytes.len())]);
            if contents.random.random() {
                file.resize(end as usize + bytes.len(), 0);
            }
            contents.delay + Duration::from_millis(contents.random.random_range(SYNC_MS))
        };
        tokio::time::sleep(delay).await;
        while self.0.lock().is_hung {
            tokio::time::sleep(Duration::from_millis(SYNC_MS.end)).await;
        }
        let mut contents = self.0.lock();
        let file = contents.segments.get_mut(&segment).ok_or(io::ErrorKind::NotFound)?;
        file.truncate(end as usize);
        file.extend_from_slice(&bytes);
        if std::mem::take(&mut contents.fails_next_sync) {
            contents.only_cached = Some((segment, end as usize..end as usize + bytes.len()));
            return Err(io::Error::other("fsync failed"));
        }
        Ok(())
    }

    async fn space(&self) -> Option<(u64, u64)> {
        let contents = self.0.lock();
        Some((contents.free()? as u64, contents.capacity? as u64))
    }

    async fn rewrite(&self, segment: u64, offset: u64, bytes: Bytes) -> io::Result<()> {
        let delay = self.0.lock().delay;
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let (contents, start) = (&mut *self.0.lock(), offset as usize);
        assert!(
            contents.segments[&segment][start..].starts_with(&bytes),
            "a rewrite changes nothing"
        );
        contents.only_cached.take_if(|(cached, range)| {
            *cached == segment && start <= range.start && range.end <= start + bytes.len()
        });
        Ok(())
    }

    async fn cut(&self, segment: u64, length: u64) -> io::Result<()> {
        let mut contents = self.0.lock();
        let file = contents.segments.get_mut(&segment).ok_or(io::ErrorKind::NotFound)?;
        file.truncate(length as usize);
        Ok(())
    }

    async fn remove(&self, segment: u64) -> io::Result<()> {
        self.0.lock().segments.remove(&segment);
        Ok(())
    }

    async fn set_aside(&self, end: Position) -> io::Result<()> {
        let contents = &mut *self.0.lock();
        (contents.segments, contents.watermarks) = Default::default();
        contents.set_aside.push(end);
        Ok(())
    }

    async fn watermarks(&self) -> io::Result<[Vec<u8>; 2]> {
        Ok(self.0.lock().watermarks.clone())
    }

    async fn set_watermark(&self, slot: usize, bytes: Vec<u8>) -> io::Result<()> {
        self.0.lock().watermarks[slot] = bytes;
        Ok(())
    }
}
