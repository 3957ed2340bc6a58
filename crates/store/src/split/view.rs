//! Shows a store that has parents yet to divide as it will be afterwards.
//!
//! A read of an heir's bucket goes to the parent's, passes over the other heirs' rows, and gives the keys that the rest will
//! have. So no reader knows of splits, and a cursor means the same on every replica.

use std::ops::ControlFlow;
use std::sync::Arc;

use weir_planted::Bug;
use weir_types::IndexId;

use super::Inheritance;
use crate::engine::{EngineError, Snapshot, Stop, Visitor};
use crate::layout::Schema;
use crate::{Bucket, keys};

/// After so many rows of one list of another heir, the rest of it is passed by a seek. It may have millions.
const ROWS_BEFORE_SEEK: usize = 16;

struct View {
    disk: Box<dyn Snapshot>,
    inheritance: Arc<Inheritance>,
    schema: Arc<Schema>,
}

impl Inheritance {
    /// `disk` and `schema` must be of the moment that this is.
    pub fn view(
        self: &Arc<Self>,
        disk: Box<dyn Snapshot>,
        schema: &Arc<Schema>,
    ) -> Box<dyn Snapshot> {
        if self.is_empty() {
            return disk;
        }
        Box::new(View { disk, inheritance: self.clone(), schema: schema.clone() })
    }
}

impl View {
    /// The bucket of `key` and its parent, if it has one.
    fn buckets(&self, key: &[u8]) -> Option<(Bucket, Bucket)> {
        let (index, heir) = keys::part_of(key.get(..keys::HEADER)?);
        Some((heir, self.inheritance.parent(index, heir.shard())?))
    }

    /// Passes on the rows of `heir` that a `scan` of its parent finds. It may stop within a long list of another heir,
    /// and then gives the start of that list's keys.
    fn sift(
        &self,
        (index, heir): (IndexId, Bucket),
        visit: Visitor,
        scan: impl FnOnce(Visitor) -> Result<(), EngineError>,
    ) -> Result<Option<Vec<u8>>, EngineError> {
        let (mut own_key, mut other_list, mut passed) = (Vec::new(), Vec::new(), 0);
        let spreads_nulls = self.schema.spreads_nulls(index);
        scan(&mut |key, value| {
            let list = keys::sharded_by(key, spreads_nulls)
                .filter(|(_, it)| it.shard(heir.count()) != heir.shard());
            let Some((list, _)) = list.filter(|_| !Bug::InheritBothHalves.is_planted()) else {
                key.clone_into(&mut own_key);
                keys::set_bucket(&mut own_key, heir);
                return visit(&own_key, value);
            };
            passed = if list == other_list { passed + 1 } else { 0 };
            list.clone_into(&mut other_list);
            if passed < ROWS_BEFORE_SEEK {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        })?;
        Ok((passed == ROWS_BEFORE_SEEK).then_some(other_list))
    }
}

impl Snapshot for View {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, EngineError> {
        match self.buckets(key) {
            Some((_, parent)) => self.disk.get(&keys::in_bucket(key, parent)),
            None => self.disk.get(key),
        }
    }

    fn scan(&self, prefix: &[u8], from: &[u8], visit: Visitor) -> Result<(), EngineError> {
        self.scan_page(prefix, from, &mut { u64::MAX }, visit).map(drop)
    }

    fn scan_page(&self, prefix: &[u8], from: &[u8], skip_bytes: &mut u64, visit: Visitor) -> Stop {
        let Some((heir, parent)) = self.buckets(prefix) else {
            return self.disk.scan_page(prefix, from, skip_bytes, visit);
        };
        let (prefix, mut from) = (keys::in_bucket(prefix, parent), keys::in_bucket(from, parent));
        let mut stop = None;
        while let Some(list) = self.sift((keys::index_of(&prefix), heir), visit, |it| {
            self.disk.scan_page(&prefix, &from, skip_bytes, it).map(|key| stop = key)
        })? {
            from = keys::past(&list);
        }
        Ok(stop.map(|key| keys::in_bucket(&key, heir)))
    }

    fn scan_page_between(
        &self,
        span: (&[u8], &[u8]),
        reverse: bool,
        skip_bytes: &mut u64,
        visit: Visitor,
    ) -> Stop {
        match self.buckets(span.0) {
            None => self.disk.scan_page_between(span, reverse, skip_bytes, visit),
            // It could stop after only other heirs' rows, and then would get no further the next time.
            Some(_) => self.scan_between(span, reverse, visit).map(|()| None),
        }
    }

    fn scan_between(
        &self,
        (start, end): (&[u8], &[u8]),
        reverse: bool,
        visit: Visitor,
    ) -> Result<(), EngineError> {
        let Some((heir, parent)) = self.buckets(start) else {
            return self.disk.scan_between((start, end), reverse, visit);
        };
        assert_eq!(keys::part_of(start), keys::part_of(end), "a read is of one shard");
        let (mut start, mut end) = (keys::in_bucket(start, parent), keys::in_bucket(end, parent));
        while let Some(list) = self.sift((keys::index_of(&start), heir), visit, |it| {
            self.disk.scan_between((&start, &end), reverse, it)
        })? {
            if reverse { end = list } else { start = keys::past(&list) }
        }
        Ok(())
    }

    fn waits_for_disk(&self) -> bool {
        self.disk.waits_for_disk()
    }

    fn rows_per_page(&self) -> usize {
        self.disk.rows_per_page()
    }
}

#[cfg(test)]
mod tests {
    use weir_types::{Key, ShardId, Value};

    use super::*;
    use crate::engine::{Batch, Write};
    use crate::{Engine, MemoryEngine};

    const INDEX: IndexId = IndexId(7);

    /// Lists of up to 60 rows under short and long first columns, among so many shards.
    fn stored(count: u16) -> Box<dyn Snapshot> {
        let (engine, mut batch) = (MemoryEngine::default(), Batch::default());
        for list in 0..60 {
            let first = [Value::Int(list), Value::text(format!("{list}").repeat(2000))];
            for key in
                (0..list).flat_map(|row| first.clone().map(|it| Key::of([it, Value::Int(row)])))
            {
                batch.push(Write::Put(
                    &keys::key_prefix(INDEX, Bucket::of(key.shard(count), count), &key),
                    b"row",
                ));
            }
        }
        engine.write(&batch).unwrap();
        engine.snapshot()
    }

    fn keys_of(scan: impl FnOnce(Visitor) -> Result<(), EngineError>) -> Vec<Vec<u8>> {
        let mut found = Vec::new();
        let mut keep = |key: &[u8], _: &[u8]| {
            found.push(key.to_vec());
            ControlFlow::Continue(())
        };
        scan(&mut keep).unwrap();
        found
    }

    #[test]
    fn an_heir_reads_as_it_will_once_its_parent_is_divided() {
        let mut inheritance = Inheritance::default();
        (0..4).for_each(|heir| inheritance.insert(INDEX, ShardId(heir), Bucket::of(ShardId(0), 1)));
        let (view, divided) = (Arc::new(inheritance).view(stored(1), &Arc::default()), stored(4));
        for heir in 0..4 {
            let start = keys::shard_prefix(INDEX, Bucket::of(ShardId(heir), 4));
            let end = keys::past_part(&start);
            let expected = keys_of(|it| divided.scan(&start, &start, it));
            assert!(expected.len() > 300);
            assert!(keys_of(|it| view.scan(&start, &start, it)) == expected);
            assert!(keys_of(|it| view.scan_between((&start, &end), false, it)) == expected);
            assert!(
                keys_of(|it| view.scan_between((&start, &end), true, it))
                    .iter()
                    .rev()
                    .eq(&expected)
            );
            assert!(expected.iter().all(|key| view.get(key).unwrap().is_some()));
        }
    }
}
