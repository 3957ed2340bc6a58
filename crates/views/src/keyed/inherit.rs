//! Warms a worker that has just started, with the keys that its peers are using.
//!
//! An empty worker misses on every read, and a cluster that has been restarted in turn would be
//! empty throughout. So before it takes work it asks its peers for the keys that it would hold: those
//! of its shards, and those hot enough to be held away from theirs. Only keys travel, so any reply,
//! or none, is safe.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use weir_cluster::WorkerId;
use weir_log::Warming;
use weir_net::{Address, Request};
use weir_plan::Flow;
use weir_types::{Key, ReaderId};

use super::{Keyed, lane::Lane};

/// Once it has caught up, the worker takes work after this long, however warm it is.
const PATIENCE: Duration = Duration::from_secs(6);
/// The part of that in which it may ask for keys.
const ASKING: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_PEERS: usize = 8;
const MAX_KEYS_IN_A_REPLY: usize = 8192;
const MAX_KEYS: usize = 200_000;
const KEYS_AT_ONCE: usize = 32;

/// Asks for the keys of a reader that are in use, and that `heir` would hold.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Bequest {
    reader: ReaderId,
    heir: WorkerId,
}

impl Request for Bequest {
    const METHOD: &'static str = "views.bequest";
    type Reply = Vec<Key>;
}

/// For each key, how many peers are using it.
type Tally = BTreeMap<(ReaderId, Key), u8>;

impl Keyed {
    pub(super) fn bequeath(&self, Bequest { reader, heir }: Bequest) -> Vec<Key> {
        let placement = self.context.placement();
        let shards: BTreeSet<_> = placement.shards_of(heir).collect();
        let suits = |key: &Key| {
            let shard = key.shard(placement.shard_count());
            shards.contains(&shard) || !self.context.has(&placement, shard)
        };
        let share = MAX_KEYS_IN_A_REPLY / self.lanes.len();
        let keys = |lane: &Arc<Lane>| lane.keys(reader).into_iter().filter(suits).take(share);
        self.lanes.iter().flat_map(keys).collect()
    }

    pub(super) async fn inherit(self: Arc<Self>, _warming: Warming) {
        let stream = &self.context.stream;
        let Ok(latest) = stream.latest().await else { return };
        stream.wait_for(latest).await;
        let inherit = async {
            let tally = self.canvass().await?;
            Some(join_all(self.lanes.iter().map(|lane| self.fill_from(&tally, lane))).await)
        };
        let _ = timeout(PATIENCE, inherit).await;
    }

    /// Asks the workers that share its shards, a reader at a time.
    async fn canvass(&self) -> Option<Tally> {
        let (endpoint, head) = (&self.context.endpoint, self.context.stream.head());
        let placement = &head.state.placement;
        let heir = placement.worker_at(endpoint.address())?;
        let mates = placement.shards_of(heir).flat_map(|shard| placement.live_replicas(shard));
        let mates: BTreeSet<_> = mates.filter(|&mate| mate != heir).collect();
        let mut peers: Vec<&Address> =
            mates.into_iter().take(MAX_PEERS).map(|mate| placement.address(mate)).collect();
        let readers = head.state.catalog.views().flat_map(|view| &view.readers);
        let (mut tally, began) = (Tally::new(), Instant::now());
        for reader in readers.filter(|reader| matches!(reader.flow, Flow::Keyed(_))) {
            if tally.len() >= MAX_KEYS || began.elapsed() > ASKING {
                break;
            }
            let request = Bequest { reader: reader.id, heir };
            let ask =
                async |peer| Some((peer, endpoint.call(peer, request, CALL_TIMEOUT).await.ok()?));
            for (peer, keys) in join_all(peers.drain(..).map(ask)).await.into_iter().flatten() {
                peers.push(peer);
                keys.into_iter().for_each(|key| *tally.entry((reader.id, key)).or_default() += 1);
            }
        }
        Some(tally)
    }

    /// Fills a lane's keys, the most widely used first.
    async fn fill_from(&self, tally: &Tally, lane: &Arc<Lane>) {
        let mut ranks = BTreeMap::<_, Vec<Key>>::new();
        for ((reader, key), &users) in tally {
            if Arc::ptr_eq(self.lane(key), lane) {
                ranks.entry((Reverse(users), *reader)).or_default().push(key.clone());
            }
        }
        for ((_, reader), keys) in ranks {
            for keys in keys.chunks(KEYS_AT_ONCE) {
                lane.fill(reader, keys).await;
            }
        }
    }
}
