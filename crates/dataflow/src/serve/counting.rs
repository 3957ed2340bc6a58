//! Has replicas find the long lists of some indexes, in idle time.
//!
//! Each worker takes the next shard that it has a replica of, as soon as it has a core free. So none waits for another, and one
//! that is slow leaves its shards to their other replicas.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use weir_cluster::WorkerId;
use weir_log::Step;
use weir_net::Request;
use weir_store::{ListSearch, LongLists};
use weir_types::{IndexId, Key, Position};

use super::limits::{COUNTING_PATIENCE, COUNTING_SLICE};
use crate::fill::Filler;

/// Asks a replica for some long lists. It counts for a while from `resume` on.
#[derive(Clone, Serialize, Deserialize)]
pub struct FindLongLists {
    pub at: Position,
    pub search: ListSearch,
    pub resume: Option<Bytes>,
}

impl Request for FindLongLists {
    const METHOD: &'static str = "owner.find_long_lists";
    type Reply = Option<LongLists>;
}

/// A replica's side of [`FindLongLists`].
pub async fn count_lists(filler: Arc<Filler>, request: FindLongLists) -> Option<LongLists> {
    let FindLongLists { at, search, resume } = request;
    let (mut found, began) = (LongLists { lists: Vec::new(), resume }, Instant::now());
    loop {
        let LongLists { lists, resume } =
            filler.shards.long_lists(at, search, found.resume).await?;
        found.lists.extend(lists);
        found.resume = resume;
        if found.resume.is_none() || began.elapsed() >= COUNTING_SLICE {
            return Some(found);
        }
    }
}

/// The lists of an index whose keys have so many columns, and that have at least so many rows.
#[derive(Clone, Copy)]
pub struct ListKind {
    pub index: IndexId,
    pub columns: usize,
    pub least_rows: u64,
}

pub struct Counting<'a> {
    filler: &'a Filler,
    step: &'a Step,
    /// Those of one kind are together, so that its dearest keys are soon all known.
    unsent: Mutex<VecDeque<FindLongLists>>,
}

impl<'a> Counting<'a> {
    /// For some `kinds` of lists, whose indexes are those of `step`.
    pub fn new(filler: &'a Filler, step: &'a Step, kinds: Vec<ListKind>) -> Counting<'a> {
        let requests = |ListKind { index, columns, least_rows }| {
            step.state.placement.shards().map(move |(shard, _)| {
                let search = ListSearch { index, shard, columns, least_rows };
                FindLongLists { at: step.position, search, resume: None }
            })
        };
        Counting {
            filler,
            step,
            unsent: Mutex::new(kinds.into_iter().flat_map(requests).collect()),
        }
    }

    /// The long lists, as they are found. Each shard of a whole index comes as a list of its own.
    pub fn lists(&self) -> impl Stream<Item = (ListKind, Vec<(Key, u64)>)> {
        let workers = self.step.state.placement.up_workers();
        let lanes = (0..self.filler.shards.cores()).flat_map(|_| workers);
        let lane = |&worker| {
            stream::unfold((), move |()| async move { Some((self.ask(worker).await?, ())) }).boxed()
        };
        stream::select_all(Vec::from_iter(lanes.map(lane)))
    }

    /// Has `worker` count some more, unless there is nothing left for it, or it fails.
    async fn ask(&self, worker: WorkerId) -> Option<(ListKind, Vec<(Key, u64)>)> {
        let placement = &self.step.state.placement;
        let request = {
            let mut unsent = self.unsent.lock();
            let is_held = |it: &FindLongLists| {
                placement.live_replicas(it.search.shard).any(|replica| replica == worker)
            };
            let nth = unsent.iter().position(is_held)?;
            unsent.remove(nth)?
        };
        let (endpoint, address) = (&self.filler.peers.endpoint, placement.address(worker));
        let Ok(Some(LongLists { lists, resume })) =
            endpoint.call(address, request.clone(), COUNTING_PATIENCE).await
        else {
            self.unsent.lock().push_front(request);
            return None;
        };
        let ListSearch { index, columns, least_rows, .. } = request.search;
        if resume.is_some() {
            self.unsent.lock().push_front(FindLongLists { resume, ..request });
        }
        Some((ListKind { index, columns, least_rows }, lists))
    }
}
