//! Whole views: kept in full, in partitions beside the shards that feed them.
//!
//! ```text
//!   partition   two replicas of each shard keep its share of the view, already reduced,
//!       |       and say at which positions it was exact
//!    courier    their bulletins go up the fan-out tree
//!       |
//!    merger     two workers each pick, by way of an exchange, a position at which some copy of
//!       |       every shard was exact, and compute the rest of the view there
//!     shelf     small results come down the tree to every gateway; the rest are read at a merger
//! ```
//!
//! Every stage runs twice and the next takes whichever copy is ahead, so one crash goes unseen.
//! Each view has graphs and a position of its own, so a slow one holds back no other.
//!
//! A view whose feeds or mergers would not fit in memory is *oversized*. For a while nobody keeps it,
//! and each read is computed from the tables. Then it is tried again.

mod bulletin;
mod courier;
mod exchange;
mod footprint;
mod merger;
mod partition;
mod roles;
mod shares;
mod shelf;
mod turns;

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use weir_cluster::Placement;
use weir_net::{Address, Promptness};
use weir_plan::Flow;
use weir_types::{Key, Position, ReaderId};

use self::{merger::ReadMerged, roles::Roles, shelf::Shelf};
use crate::{Answer, Condition, Paging, ReadError, context::Context};

/// How many workers merge.
const COPIES: usize = 2;

/// How long a read waits for one source before it tries the next as well.
const HEDGE: Duration = Duration::from_millis(20);
/// After this long, a read may be computed from the tables instead.
const PATIENCE: Duration = Duration::from_secs(2);
/// That means scanning them, so only one read in each such interval does.
const RECOMPUTE_INTERVAL: Duration = Duration::from_millis(250);
const DEADLINE: Duration = Duration::from_secs(20);

pub struct Whole {
    context: Context,
    shelf: Arc<Shelf>,
    last_recomputed: Mutex<Instant>,
    promptness: Promptness<Address>,
}

/// The workers that merge: the top of the tree, which changes only when one of them goes down.
fn mergers(placement: &Placement) -> impl Iterator<Item = &Address> {
    placement.up_workers().iter().take(COPIES).map(|&worker| placement.address(worker))
}

/// The worker above this one in the tree.
fn parent(context: &Context, placement: &Placement) -> Option<Address> {
    let me = placement.worker_at(context.endpoint.address())?;
    Some(placement.address(placement.parent(me)?).clone())
}

impl Whole {
    pub fn start(context: Context) -> Arc<Self> {
        let shelf = Shelf::start(context.clone());
        Roles::start(context.clone(), shelf.clone());
        Arc::new(Self {
            context,
            shelf,
            last_recomputed: Mutex::new(Instant::now()),
            promptness: Promptness::default(),
        })
    }

    pub fn try_read(&self, reader: ReaderId, floor: Position) -> Option<Answer> {
        self.shelf.read(reader, floor)
    }

    pub async fn read(
        &self,
        reader: ReaderId,
        keys: Vec<Key>,
        paging: Option<Paging>,
        floor: Position,
    ) -> Result<Answer, ReadError> {
        let arrived = Instant::now();
        while self.exists(reader) {
            if self.shelf.is_oversized(reader) {
                return Err(ReadError::TooLarge);
            }
            if arrived.elapsed() > PATIENCE && self.may_recompute() {
                return Err(ReadError::Lagging);
            }
            if arrived.elapsed() > DEADLINE {
                return Err(ReadError::unavailable(
                    "it is being rebuilt, or is far behind the log",
                ));
            }
            tokio::select! {
                biased;
                answer = self.shelf.wait(reader, floor) => {
                    self.context.metrics.hits.inc();
                    return Ok(answer);
                }
                answer = self.ask_mergers(reader, &keys, &paging, floor) => if let Some(answer) = answer {
                    return Ok(answer);
                },
            }
        }
        Err(ReadError::Gone)
    }

    /// Asks each merger in turn, without giving up on the earlier ones.
    async fn ask_mergers(
        &self,
        reader: ReaderId,
        keys: &[Key],
        paging: &Option<Paging>,
        floor: Position,
    ) -> Option<Answer> {
        if self.shelf.is_stocked(reader) {
            sleep(HEDGE).await;
        }
        let mut mergers: Vec<Address> = mergers(&self.context.placement()).cloned().collect();
        if self.context.host.random().is_multiple_of(2) {
            mergers.reverse();
        }
        mergers.sort_by_cached_key(|merger| self.promptness.shuns(merger));
        self.context.metrics.forwards.inc();
        let ask = |merger: &Address| {
            let request = ReadMerged { reader, keys: keys.to_vec(), paging: paging.clone(), floor };
            let stopwatch = self.promptness.time(merger.clone());
            let (endpoint, merger) = (self.context.endpoint.clone(), merger.clone());
            async move {
                let reply = endpoint.call(&merger, request, DEADLINE).await.ok().flatten();
                stopwatch.stop(reply.is_some());
                reply
            }
        };
        for shunned in mergers.iter().skip(1).filter(|merger| self.promptness.is_due(merger)) {
            tokio::spawn(ask(shunned));
        }
        let mut asks = FuturesUnordered::new();
        for merger in &mergers {
            asks.push(ask(merger));
            if let Ok(Some(Some(answer))) = timeout(HEDGE, asks.next()).await {
                return Some(answer);
            }
        }
        while let Some(reply) = asks.next().await {
            if reply.is_some() {
                return reply;
            }
        }
        sleep(HEDGE).await;
        None
    }

    fn may_recompute(&self) -> bool {
        let mut last = self.last_recomputed.lock();
        let may = last.elapsed() > RECOMPUTE_INTERVAL;
        if may {
            *last = Instant::now();
        }
        may
    }

    /// How far the view has come on this worker, or else why it is not being kept.
    pub fn reached(&self, reader: ReaderId) -> Result<Position, Condition> {
        if self.shelf.is_oversized(reader) {
            return Err(Condition::Oversized);
        }
        self.shelf.reached(reader).ok_or(Condition::Building)
    }

    /// Waits until every view that is built can be read at `position`.
    pub async fn reach(&self, position: Position) {
        self.shelf.reach(position).await;
    }

    pub async fn built(&self, reader: ReaderId) {
        while self.exists(reader) && !self.shelf.knows(reader) {
            let _ = timeout(HEDGE * 10, self.shelf.changed()).await;
        }
    }

    /// Whether `reader` is in the catalog, and whole.
    fn exists(&self, reader: ReaderId) -> bool {
        let head = self.context.stream.head();
        head.state
            .catalog
            .reader(reader)
            .is_some_and(|(_, reader)| matches!(reader.flow, Flow::Whole { .. }))
    }
}
