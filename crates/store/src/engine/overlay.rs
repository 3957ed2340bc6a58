//! Batches that are held in memory, and read as if they had been written over a snapshot.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;

use super::{Batch, EngineError, Snapshot, Stop, Visitor, Write};

/// It only grows, and keeps every version of a key. So a snapshot of it is a count of writes.
pub(super) struct Overlay {
    pub base: Box<dyn Snapshot>,
    writes: RwLock<Writes>,
}

/// Each write has its number.
#[derive(Default)]
struct Writes {
    count: u64,
    versions: BTreeMap<Bytes, Vec<(u64, Option<Bytes>)>>,
    deleted_prefixes: Vec<(u64, Bytes)>,
}

impl Overlay {
    pub fn over(base: Box<dyn Snapshot>) -> Arc<Overlay> {
        Arc::new(Overlay { base, writes: RwLock::default() })
    }

    pub fn write(&self, batch: &Batch) {
        let Writes { count, versions, deleted_prefixes } = &mut *self.writes.write();
        for write in batch.iter() {
            *count += 1;
            let (key, value) = match write {
                Write::Put(key, value) => (key, Some(Bytes::copy_from_slice(value))),
                Write::Delete(key) => (key, None),
                Write::DeletePrefix(prefix) => {
                    deleted_prefixes.push((*count, Bytes::copy_from_slice(prefix)));
                    continue;
                }
            };
            versions.entry(Bytes::copy_from_slice(key)).or_default().push((*count, value));
        }
    }

    pub fn snapshot(self: &Arc<Self>) -> Box<dyn Snapshot> {
        Box::new(Overlaid { overlay: self.clone(), count: self.writes.read().count })
    }
}

/// The base with the first `count` writes.
struct Overlaid {
    overlay: Arc<Overlay>,
    count: u64,
}

/// The keys between two bounds.
type Span<'a> = (Bound<&'a [u8]>, Bound<&'a [u8]>);

impl Overlaid {
    /// The value of `key`, which has these `versions`, or `None` if it is as the base has it.
    fn written(
        &self,
        (key, versions): (&[u8], &[(u64, Option<Bytes>)]),
        writes: &Writes,
    ) -> Option<Option<Bytes>> {
        let last = versions[..versions.partition_point(|it| it.0 <= self.count)].last();
        let since = last.map_or(0, |it| it.0);
        let mut deleted = writes.deleted_prefixes.iter();
        match deleted
            .any(|(at, prefix)| (since..=self.count).contains(at) && key.starts_with(prefix))
        {
            true => Some(None),
            false => last.map(|it| it.1.clone()),
        }
    }

    /// The first key of `span` that has been written, in order or the reverse, and its value.
    fn first_in(&self, span: Span, reverse: bool) -> Option<(Bytes, Option<Bytes>)> {
        let writes = self.overlay.writes.read();
        let mut found = writes.versions.range::<[u8], _>(span).filter_map(|(key, versions)| {
            Some((key.clone(), self.written((key, versions), &writes)?))
        });
        if reverse { found.next_back() } else { found.next() }
    }

    /// Visits the keys of `span`. `scan` visits those that the base has.
    fn merge(
        &self,
        (span, reverse): (Span, bool),
        visit: Visitor,
        scan: impl FnOnce(Visitor) -> Result<(), EngineError>,
    ) -> Result<(), EngineError> {
        let deleted = self.overlay.writes.read().deleted_prefixes.clone();
        let (mut next, mut flow) = (self.first_in(span, reverse), ControlFlow::Continue(()));
        // Visits the written keys up to one of the base, and then that unless it is among them.
        let mut pass = |stored: Option<(&[u8], &[u8])>| {
            let is_due = |key: &[u8]| {
                stored.is_none_or(|(end, _)| if reverse { key >= end } else { key <= end })
            };
            let mut is_replaced = false;
            while let Some((key, value)) = next.take_if(|(key, _)| is_due(key)) {
                is_replaced = stored.is_some_and(|it| it.0 == key);
                value.map_or(ControlFlow::Continue(()), |value| visit(&key, &value))?;
                let past = Bound::Excluded(&key[..]);
                next =
                    self.first_in(if reverse { (span.0, past) } else { (past, span.1) }, reverse);
            }
            let is_deleted = |key: &[u8]| {
                deleted.iter().any(|(at, prefix)| *at <= self.count && key.starts_with(prefix))
            };
            match stored.filter(|(key, _)| !is_replaced && !is_deleted(key)) {
                Some((key, value)) => visit(key, value),
                None => ControlFlow::Continue(()),
            }
        };
        scan(&mut |key, value| {
            flow = pass(Some((key, value)));
            flow
        })?;
        if flow.is_continue() {
            let _ = pass(None);
        }
        Ok(())
    }

    /// Likewise for the keys that start with `prefix` and are at least `from`.
    fn merge_prefix(
        &self,
        (prefix, from): (&[u8], &[u8]),
        visit: Visitor,
        scan: impl FnOnce(Visitor) -> Result<(), EngineError>,
    ) -> Result<(), EngineError> {
        let end = prefix.iter().rposition(|&byte| byte < u8::MAX);
        let end = end.map(|last| [&prefix[..last], &[prefix[last] + 1]].concat());
        let end = end.as_deref().map_or(Bound::Unbounded, Bound::Excluded);
        self.merge(((Bound::Included(from), end), false), visit, scan)
    }
}

impl Snapshot for Overlaid {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, EngineError> {
        let written = {
            let writes = self.overlay.writes.read();
            self.written((key, writes.versions.get(key).map_or(&[], |it| it)), &writes)
        };
        written.map_or_else(|| self.overlay.base.get(key), |value| Ok(value.map(|it| it.to_vec())))
    }

    fn scan(&self, prefix: &[u8], from: &[u8], visit: Visitor) -> Result<(), EngineError> {
        self.merge_prefix((prefix, from), visit, |it| self.overlay.base.scan(prefix, from, it))
    }

    fn scan_once(&self, prefix: &[u8], from: &[u8], visit: Visitor) -> Result<(), EngineError> {
        self.merge_prefix((prefix, from), visit, |it| self.overlay.base.scan_once(prefix, from, it))
    }

    fn scan_between(
        &self,
        (start, end): (&[u8], &[u8]),
        reverse: bool,
        visit: Visitor,
    ) -> Result<(), EngineError> {
        if start >= end {
            return Ok(());
        }
        let span = (Bound::Included(start), Bound::Excluded(end));
        self.merge((span, reverse), visit, |it| {
            self.overlay.base.scan_between((start, end), reverse, it)
        })
    }

    fn scan_page(&self, prefix: &[u8], from: &[u8], skip_bytes: &mut u64, visit: Visitor) -> Stop {
        let (stop, mut has_ended) = (OnceCell::<Vec<u8>>::new(), false);
        // The written keys from where the base has stopped are for the next page.
        let mut before_stop = |key: &[u8], value: &[u8]| {
            if stop.get().is_some_and(|stop| key >= &stop[..]) {
                return ControlFlow::Break(());
            }
            let flow = visit(key, value);
            has_ended = flow.is_break();
            flow
        };
        self.merge_prefix((prefix, from), &mut before_stop, |it| {
            if let Some(key) = self.overlay.base.scan_page(prefix, from, skip_bytes, it)? {
                stop.get_or_init(|| key);
            }
            Ok(())
        })?;
        Ok(stop.into_inner().filter(|_| !has_ended))
    }

    fn waits_for_disk(&self) -> bool {
        self.overlay.base.waits_for_disk()
    }

    fn rows_per_page(&self) -> usize {
        self.overlay.base.rows_per_page()
    }
}

#[test]
fn it_reads_as_an_engine_that_has_taken_the_batches() {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::{Engine, MemoryEngine};

    fn key(random: &mut StdRng, length: usize) -> Vec<u8> {
        (0..length).map(|_| [0, 1, 2, u8::MAX][random.random_range(0..4)]).collect()
    }
    fn batch(random: &mut StdRng) -> Batch {
        let mut batch = Batch::default();
        for _ in 0..8 {
            let (key, value) = (key(random, 3), key(random, 2));
            batch.push(match random.random_range(0..20) {
                0 => Write::DeletePrefix(&key[..2]),
                1..7 => Write::Delete(&key),
                _ => Write::Put(&key, &value),
            });
        }
        batch
    }
    for seed in 0..50 {
        let (random, engine) = (&mut StdRng::seed_from_u64(seed), MemoryEngine::default());
        (0..6).for_each(|_| engine.write(&batch(random)).unwrap());
        let (overlay, mut pairs) = (Overlay::over(engine.snapshot()), Vec::new());
        for batch in Vec::from_iter((0..6).map(|_| batch(random))) {
            overlay.write(&batch);
            engine.write(&batch).unwrap();
            pairs.push([overlay.snapshot(), engine.snapshot()]);
        }
        for pair in pairs.iter().cycle().take(120) {
            let (from, end) = (key(random, 3), key(random, 3));
            let (length, most) = (random.random_range(0..3), random.random_range(1..30));
            let [ours, expected] = pair.each_ref().map(|disk| {
                let scans = [0, 1, 2].map(|kind| {
                    let mut found = Vec::new();
                    let mut keep = |key: &[u8], value: &[u8]| {
                        found.push([key, value].concat());
                        if found.len() < most {
                            ControlFlow::Continue(())
                        } else {
                            ControlFlow::Break(())
                        }
                    };
                    let span = (from.as_slice().min(&end), from.as_slice().max(&end));
                    match kind {
                        0 => disk.scan(&from[..length], &from, &mut keep),
                        _ => disk.scan_between(span, kind == 2, &mut keep),
                    }
                    .map(|()| found)
                });
                (disk.get(&from), scans)
            });
            assert_eq!(ours, expected, "seed {seed}");
        }
    }
}
