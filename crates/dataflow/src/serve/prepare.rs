//! Finds the keys of a new view that would keep their first readers waiting, and has their owners compute them.
//!
//! A key's cost is guessed from the length of the list that it starts from. Each shard's replica counts its lists in idle time, and
//! reports the long ones. A key that is missed, or a worker that fails meanwhile, costs only that key's first read its time.

use std::cmp::Reverse;
use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use weir_exec::KeysRead;
use weir_expr::Expr;
use weir_log::Step;
use weir_net::Request;
use weir_plan::{Given, Lookup, Range, Reduce, Route, Selection, Target};
use weir_store::Priority;
use weir_types::{IndexId, Key, Position, ShardId, Value};

use super::limits::{
    COUNTING_PATIENCE, COUNTING_SLICE, LEAST_PREPARED_FACTOR, MAX_PREPARED_KEYS,
    PREPARED_AT_ONCE_PER_WORKER,
};
use crate::fill::Filler;
use crate::limits::LOOKUP_COST;
use crate::owners::FORMAT;

/// Asks a replica for the lists of one shard of an index that have at least so many rows. It counts for a while from `resume` on.
#[derive(Clone, Serialize, Deserialize)]
pub struct FindLongLists {
    pub at: Position,
    pub index: IndexId,
    pub shard: ShardId,
    /// How many of the index's columns make a list's key.
    pub columns: usize,
    pub least_rows: u64,
    pub resume: Option<Bytes>,
}

/// Their keys, each with at least half of those rows, and where to go on.
#[derive(Serialize, Deserialize)]
pub struct LongLists {
    pub lists: Vec<(Key, u64)>,
    pub resume: Option<Bytes>,
}

impl Request for FindLongLists {
    const METHOD: &'static str = "owner.find_long_lists";
    type Reply = Option<LongLists>;
}

/// How far the preparing of some views has come.
#[derive(Default)]
pub struct Preparation {
    /// How many heavy keys have been found, and how many of those are ready.
    pub keys_found: AtomicU64,
    /// See there.
    pub keys_ready: AtomicU64,
}

/// A replica's side of [`FindLongLists`].
pub async fn count_lists(filler: Arc<Filler>, request: FindLongLists) -> Option<LongLists> {
    let FindLongLists { at, index, shard, columns, least_rows, mut resume } = request;
    filler.peers.step_for_peer(at).await?;
    // Any recent position will do, so none has to be kept for the whole scan.
    let (step, began) = (filler.peers.stream.head().outline(), Instant::now());
    let key = step.state.catalog.index(index)?.columns.get(..columns)?;
    let selection = Selection {
        filter: None,
        project: Some(key.iter().copied().map(Expr::Column).collect()),
        reduce: Reduce::Aggregate { group: (0..columns).collect(), aggregates: Vec::new() },
    };
    let lookup = Lookup { index, target: Target::Shard(shard), selection: Arc::new(selection) };
    // A list may go on from one page to the next.
    let mut lists = BTreeMap::<Key, u64>::new();
    loop {
        let page =
            filler.shards.pages(step.position, vec![(lookup.clone(), resume)], Priority::Backfill);
        let page = page.await.ok()?.pop()?;
        let least = least_rows.min(page.scanned) / 2;
        for group in page.found.groups.iter().filter(|group| group.rows as u64 >= least) {
            *lists.entry(Key::of(group.columns.iter())).or_default() += group.rows as u64;
        }
        // Of a whole index it is enough to know that it is long.
        let is_enough = columns == 0 && lists.values().any(|&rows| rows >= least_rows);
        resume = page.resume.filter(|_| !is_enough);
        if resume.is_none() || began.elapsed() >= COUNTING_SLICE {
            lists.retain(|_, rows| *rows >= least_rows / 2);
            return Some(LongLists { lists: lists.into_iter().collect(), resume });
        }
    }
}

impl Filler {
    /// Returns once the heaviest of the keys that are `read` have been computed, or could not be. The indexes are those of `step`.
    pub async fn prepare(
        self: &Arc<Self>,
        step: &Arc<Step>,
        read: &[KeysRead],
        progress: &Preparation,
    ) {
        if step.state.format < FORMAT {
            return;
        }
        let (mut counted, mut heavy) = (BTreeMap::new(), Vec::new());
        for keys in read {
            let Some(index) = step.state.catalog.index(keys.index) else { continue };
            let route =
                Route::new(&step.state.catalog, index.table, &index.columns[..keys.key.len()]);
            let (driver, is_whole) = (route.driver(), keys.key.iter().all(Option::is_some));
            let columns = driver.access.key.len();
            // Each row of the list takes a lookup in each of the other indexes.
            let row_cost = 1 + (LOOKUP_COST + 1) * (route.leaves(false).len() as u64 - 1);
            let least_rows = LEAST_PREPARED_FACTOR * self.tuning.max_light_cost() / row_cost;
            let list = (driver.access.index, columns, least_rows);
            if columns == 0 && !is_whole {
                continue;
            } else if let Entry::Vacant(uncounted) = counted.entry(list) {
                uncounted.insert(self.long_lists(step, list).await);
            }
            let mut ranges = Vec::new();
            for (list, rows) in &counted[&list] {
                let mut key = keys.key.clone();
                for (given, value) in driver.access.key.iter().zip(list.values()) {
                    if let Given::Pin(pin) = given {
                        key[driver.outer_pin(*pin)].get_or_insert(value);
                    }
                }
                // The list may be one that the view's own constants rule out.
                let key = key
                    .into_iter()
                    .collect::<Option<Vec<Value>>>()
                    .filter(|it| driver.key_for(it) == *list);
                let range = |key| Range {
                    reverse: keys.reverse,
                    ..Range::head(keys.index, Key::of(key), keys.rows)
                };
                ranges.extend(key.map(|key| (rows * row_cost, range(key))));
            }
            ranges.truncate(MAX_PREPARED_KEYS);
            progress.keys_found.fetch_add(ranges.len() as u64, Relaxed);
            heavy.extend(ranges);
        }
        // A count that rankings need costs less than they do.
        heavy.sort_by_key(|(cost, _)| *cost);
        let compute = |(_, range): (u64, Range)| async move {
            Box::pin(self.owners.make_ready(self, &range)).await;
            progress.keys_ready.fetch_add(1, Relaxed);
        };
        stream::iter(heavy).for_each_concurrent(Self::at_once(step), compute).await;
    }

    fn at_once(step: &Step) -> usize {
        PREPARED_AT_ONCE_PER_WORKER * step.state.placement.up_workers().len().max(1)
    }

    /// The lists of an index whose keys have so many columns and that have at least so many rows, the longest first.
    async fn long_lists(
        &self,
        step: &Step,
        (index, columns, least_rows): (IndexId, usize, u64),
    ) -> Vec<(Key, u64)> {
        let placement = &step.state.placement;
        let in_shard =
            if columns == 0 { least_rows / u64::from(placement.shard_count()) } else { least_rows };
        let of_shard = |shard| async move {
            let mut request = FindLongLists {
                at: step.position,
                index,
                shard,
                columns,
                least_rows: in_shard,
                resume: None,
            };
            let mut lists = Vec::new();
            while let Some(replica) = placement.shard_home(shard) {
                request.at = self.cells.now().0.max(step.position);
                let call = self.peers.endpoint.call(
                    placement.address(replica),
                    request.clone(),
                    COUNTING_PATIENCE,
                );
                let Ok(Some(found)) = call.await else { break };
                lists.extend(found.lists);
                request.resume = found.resume;
                if request.resume.is_none() {
                    break;
                }
            }
            lists
        };
        let shards = Vec::from_iter(placement.shards().map(|(shard, _)| shard));
        let found =
            stream::iter(shards).map(of_shard).buffer_unordered(Self::at_once(step)).concat().await;
        let mut sums = BTreeMap::<Key, u64>::new();
        found.into_iter().for_each(|(key, rows)| *sums.entry(key).or_default() += rows);
        let mut lists = Vec::from_iter(sums.into_iter().filter(|(_, rows)| *rows >= least_rows));
        lists.sort_by_key(|(_, rows)| Reverse(*rows));
        lists
    }
}
