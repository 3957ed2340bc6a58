//! A file of a worker's heavy keys, so that they need not be computed again when both their owners have restarted.
//!
//! It can always be thrown away. A key is taken from it only if the file is whole and was written by this release, if its position
//! is in this log's history, and if nothing that defines the key has changed. `TRUNCATE` and a staged load, which change rows that
//! no entry tells of, change that definition too. The entries since are then [caught up with](crate::flows::catch_up) as one change.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use weir_cluster::{ClusterState, Stamp};
use weir_format::Version;
use weir_log::{LogDisk, Step};
use weir_plan::{Prefix, Range};
use weir_planted::Bug;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::planted;

/// One key, as it was at one position.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedKey {
    pub range: Range,
    pub prefix: Prefix,
    pub cost: u64,
    pub read_at: i64,
    /// That position, and the log's time there.
    pub stamp: Stamp,
    pub time: i64,
    definition: u64,
}

impl SavedKey {
    /// A key whose first rows are `prefix` at `step`, unless those cannot be relied on.
    pub fn new(
        range: Range,
        prefix: Prefix,
        step: &Step,
        cost: u64,
        read_at: i64,
    ) -> Option<SavedKey> {
        let (definition, stamp, time) =
            (definition_of(&range, &step.state)?, step.stamp(), step.entry.time);
        Some(SavedKey { range, prefix, cost, read_at, stamp, time, definition })
    }

    /// Whether the log's entries alone lead from its rows to those at `step`.
    pub fn leads_to(&self, step: &Step) -> bool {
        let is_of_this_log =
            self.stamp.position <= step.position && step.state.lineage.has(self.stamp);
        (is_of_this_log || planted::has(Bug::TrustCheckpointOfOtherHistory))
            && (definition_of(&self.range, &step.state) == Some(self.definition)
                || planted::has(Bug::TrustCheckpointOverTruncate))
    }
}

/// A hash of the cluster's id, a range's index, and all the tables beneath that, with their primary indexes. There is none while
/// one of those is unverified.
fn definition_of(range: &Range, state: &ClusterState) -> Option<u64> {
    let index = state.catalog.index(range.index)?;
    let table = |id| state.catalog.table(id).filter(|_| !state.unverified_tables.contains(&id));
    let tables =
        state.catalog.beneath(index.table).into_iter().map(table).collect::<Option<Vec<_>>>()?;
    Some(xxh3_64(&postcard::to_allocvec(&(state.id?, index, tables)).ok()?))
}

/// The length of the keys, and their checksum.
const HEADER_BYTES: usize = 16;

/// Another release may compute or pack a key differently, so its files fail this.
fn checksum(bytes: &[u8]) -> u64 {
    xxh3_64_with_seed(
        bytes,
        xxh3_64_with_seed(env!("CARGO_PKG_VERSION").as_bytes(), Version::NEWEST.0.into()),
    )
}

fn decode(file: &[u8]) -> Option<Vec<SavedKey>> {
    let ([length, sum], _) = file.get(..HEADER_BYTES)?.as_chunks() else { return None };
    let body = file[HEADER_BYTES..].get(..u64::from_le_bytes(*length).try_into().ok()?)?;
    (checksum(body) == u64::from_le_bytes(*sum)).then(|| postcard::from_bytes(body).ok())?
}

/// The keys of the newest whole checkpoint on a `disk` that has at most so many bytes.
pub async fn read(disk: &dyn LogDisk, max_bytes: usize) -> io::Result<Vec<SavedKey>> {
    for (number, length) in disk.list().await?.into_iter().rev() {
        if let Some(keys) = decode(&disk.read(number, 0..length.min(max_bytes as u64)).await?) {
            return Ok(keys);
        }
    }
    Ok(Vec::new())
}

/// The bytes of a checkpoint of some `keys`.
pub fn encode(keys: &[SavedKey]) -> Vec<Bytes> {
    let body = postcard::to_allocvec(keys).expect("rows can be encoded");
    vec![[body.len() as u64, checksum(&body)].map(u64::to_le_bytes).concat().into(), body.into()]
}

/// Writes a checkpoint, if there is one, and only then removes the earlier ones.
pub async fn replace(disk: &dyn LogDisk, checkpoint: Option<Vec<Bytes>>) -> io::Result<()> {
    let earlier = disk.list().await?;
    let number = earlier.last().map_or(0, |(last, _)| last + 1);
    if let Some(pieces) = checkpoint
        && let Err(error) = disk.append(number, 0, pieces).await
    {
        // The disk may be full, and the store needs its room more.
        return disk.remove(number).await.and(Err(error));
    }
    for (number, _) in earlier {
        disk.remove(number).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use weir_log::SimulatedDisk;
    use weir_plan::{Catalog, Edit, Index, ObjectId, Table};
    use weir_types::{IndexId, Key, Position};

    use super::*;
    use crate::operators::tests::model;

    /// A step of a cluster with the model's catalog, and a key of its last materialization there.
    fn saved() -> (Step, SavedKey) {
        let mut state = ClusterState::default();
        (state.id, state.catalog) = (Some(7), model::catalog(true));
        let table =
            state.catalog.stored_tables().filter(|it| it.derivation.is_some()).last().unwrap();
        let range = Range::head(table.primary, Key::EMPTY, 10);
        let step =
            Step { position: Position(5), entry: Default::default(), state: Arc::new(state) };
        let key = SavedKey::new(range, Prefix::default(), &step, 1, 0).unwrap();
        (step, key)
    }

    fn a_key_is_refused_once_entries_alone_do_not_lead_from_it() {
        let leads = |change: &dyn Fn(&mut Step, &mut SavedKey)| {
            let (mut step, mut key) = saved();
            change(&mut step, &mut key);
            key.leads_to(&step)
        };
        let base = |step: &Step, key: &SavedKey| {
            let catalog = &step.state.catalog;
            let mut beneath =
                catalog.beneath(catalog.index(key.range.index).unwrap().table).into_iter();
            catalog.table(beneath.find(|&it| !catalog.is_virtual(it)).unwrap()).unwrap().clone()
        };
        assert!(leads(&|step, _| step.position = Position(9)));
        assert!(!leads(&|step, _| step.position = Position(4)), "another history");
        assert!(!leads(&|_, key| key.stamp.term.number += 1), "another history");
        let truncate = |step: &mut Step, key: &mut SavedKey| {
            let (table, mut catalog) = (base(step, key), Catalog::clone(&step.state.catalog));
            let index =
                Index::new(IndexId(10_000), table.id, catalog.primary_key(&table).columns.clone());
            let renewed = Table { primary: index.id, ..Table::clone(&table) };
            catalog.apply(&[
                Edit::Remove(ObjectId::Index(table.primary)),
                index.into(),
                renewed.into(),
            ]);
            Arc::make_mut(&mut step.state).catalog = Arc::new(catalog);
        };
        assert!(!leads(&truncate), "a truncated table");
        assert!(!leads(&|step, _| Arc::make_mut(&mut step.state).id = Some(8)));
        assert!(!leads(&|step, key| {
            let unverified = Arc::new([base(step, key).id].into());
            Arc::make_mut(&mut step.state).unverified_tables = unverified;
        }));
    }

    #[test]
    fn a_key_is_checked_before_it_is_used() {
        let test = a_key_is_refused_once_entries_alone_do_not_lead_from_it;
        test();
        for (bug, why) in [
            (Bug::TrustCheckpointOfOtherHistory, "history"),
            (Bug::TrustCheckpointOverTruncate, "truncated"),
        ] {
            assert!(planted::failure(bug, test).is_some_and(|it| it.contains(why)), "{bug:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_torn_or_damaged_checkpoint_gives_way_to_the_one_before() {
        let (disk, (_, key)) = (SimulatedDisk::new(0), saved());
        let [first, second] = [1, 2].map(|count| encode(&vec![key.clone(); count]));
        replace(&disk, Some(first)).await.unwrap();
        let second = second.concat();
        for at in 0..second.len() {
            let mut damaged = second.clone();
            damaged[at] ^= 4;
            for file in [damaged, second[..at].to_vec()] {
                disk.append(1, 0, vec![file.into()]).await.unwrap();
                assert_eq!(read(&disk, usize::MAX).await.unwrap().len(), 1);
                disk.remove(1).await.unwrap();
            }
        }
        replace(&disk, Some(vec![second.into()])).await.unwrap();
        assert_eq!(
            (read(&disk, usize::MAX).await.unwrap().len(), disk.list().await.unwrap().len()),
            (2, 1)
        );
    }
}
