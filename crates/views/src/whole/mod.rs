//! Whole views: kept in full, in partitions beside the shards that feed them.
//!
//! ```text
//!      desk     hands each worker's feeds the changes that may touch them, and reports for them all
//!      feed     two replicas of each shard keep its share of the view, already reduced
//!       |
//!    courier    reports go up the fan-out tree, a beat at a time
//!       |
//!     intake    a few workers at the top each put them in order, for their part of the views
//!     merger    two of those pick, by way of an exchange, a position at which some copy of every
//!       |       shard was exact, and compute the rest of the view there
//!     shelf     small results and first pages come down the tree; the rest are read at a merger
//! ```
//!
//! Every stage runs twice and the next takes whichever copy is ahead, so one crash goes unseen.
//! Each view has graphs and a position of its own, so a slow one holds back no other.
//!
//! What a feed has told, and a large result, go to the local disk when memory is short. A view whose
//! graphs would not fit even so is *oversized*. For a while nobody keeps it,
//! and each read is computed from the tables. Then it is tried again.

mod build;
mod courier;
mod desk;
mod exchange;
mod feed;
mod footprint;
mod inlets;
mod intake;
mod merged;
mod merger;
mod pipeline;
mod report;
mod roles;
mod shares;
mod shelf;
mod stored;
mod turns;

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use weir_cluster::{FANOUT, Placement};
use weir_net::{Address, Promptness};
use weir_plan::Flow;
use weir_types::{Key, Position, ReaderId};

pub use self::build::Build;
use self::shelf::{MAX_ROWS, Page, Shelf};
use self::{merger::ReadMerged, report::Source, roles::Roles};
use crate::{Answer, Condition, Paging, Portion, ReadError, context::Context};

/// How many workers merge each view.
const COPIES: usize = 2;
/// Pages that are no longer are all ordered at this length, so that they are one.
const SHORTEST_PAGE: usize = 32;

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
    roles: Arc<Roles>,
    last_recomputed: Mutex<Instant>,
    promptness: Promptness<Address>,
}

/// How whole views trade delay for packets, in a cluster of some size.
#[derive(Clone, Copy)]
pub struct Tempo {
    /// How many entries make a beat. A power of two.
    stride: u64,
    /// How long each stage waits for the last of its parts, to send them all together.
    patience: Duration,
    /// How long after an entry a view that is keeping up has its edition there, at most.
    delay: Duration,
}

impl Tempo {
    pub fn of(placement: &Placement) -> Tempo {
        let (stride, patience_ms, delay_ms) = match placement.up_workers().len() {
            count if count <= FANOUT => (1, 2, 100),
            ..=32 => (2, 3, 200),
            _ => (4, 6, 250),
        };
        let [patience, delay] = [patience_ms, delay_ms].map(Duration::from_millis);
        Tempo { stride, patience, delay }
    }
}

/// The workers that merge: some of the top of the tree, which changes only when one goes down.
/// Each of the top calls them all, so they are few.
fn hosts(placement: &Placement) -> impl Iterator<Item = &Address> {
    let top = placement.up_workers().iter().take(host_count(placement));
    top.map(|&worker| placement.address(worker))
}

fn host_count(placement: &Placement) -> usize {
    (placement.workers.len().next_power_of_two() / 2).clamp(COPIES, FANOUT)
}

/// The hosts that merge the views of `source`.
fn mergers(placement: &Placement, source: Source) -> impl Iterator<Item = &Address> {
    let count = host_count(placement) as u64;
    let slots = (0..count).map(move |turn| ((source.0 % count + turn) % count) as usize);
    let hosts = slots.filter_map(|slot| placement.up_workers().get(slot));
    hosts.take(COPIES).map(|&worker| placement.address(worker))
}

impl Whole {
    pub fn start(context: Context) -> Arc<Self> {
        let shelf = Shelf::start(context.clone());
        let roles = Roles::start(context.clone(), shelf.clone());
        Arc::new(Self {
            context,
            shelf,
            roles,
            last_recomputed: Mutex::new(Instant::now()),
            promptness: Promptness::default(),
        })
    }

    pub fn try_read(&self, reader: ReaderId, floor: Position) -> Option<Answer> {
        self.shelf.read((reader, None), floor)
    }

    pub async fn read(
        &self,
        reader: ReaderId,
        keys: Vec<Key>,
        portion: Portion,
        floor: Position,
    ) -> Result<Answer, ReadError> {
        let arrived = Instant::now();
        let page = portion.paging.as_ref().filter(|_| keys == [Key::EMPTY]);
        let page = page.and_then(|paging| self.first_page(reader, paging));
        let request = ReadMerged { reader, keys, portion, page, floor };
        let page = request.page.as_ref();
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
            let title = (reader, page.filter(|page| self.shelf.order(reader, page)));
            let shelved = || self.shelf.read(title, floor).or_else(|| self.try_read(reader, floor));
            tokio::select! {
                biased;
                answer = self.shelf.until(shelved) => {
                    self.context.metrics.hits.inc();
                    return Ok(answer);
                }
                answer = self.ask_mergers(&request) => if let Some(answer) = answer {
                    return answer;
                },
            }
        }
        Err(ReadError::Gone)
    }

    /// A page that has all that `paging` wants of a view with no key, if a short one does.
    fn first_page(&self, reader: ReaderId, paging: &Paging) -> Option<Page> {
        let head = self.context.stream.head();
        let (_, reader) = head.state.catalog.reader(reader)?;
        let (order, rows) =
            paging.excerpt.prefix(reader, &weir_expr::Context::new(&paging.params, 0))?;
        let rows =
            (rows <= MAX_ROWS).then(|| rows.next_power_of_two().clamp(SHORTEST_PAGE, MAX_ROWS))?;
        Some(Page { order, rows })
    }

    /// Asks each merger in turn, without giving up on the earlier ones.
    async fn ask_mergers(&self, request: &ReadMerged) -> Option<Result<Answer, ReadError>> {
        let (reader, page) = (request.reader, request.page.as_ref());
        if self.shelf.is_stocked((reader, None)) || self.shelf.is_stocked((reader, page)) {
            sleep(HEDGE.max(Tempo::of(&self.context.placement()).delay)).await;
        }
        let placement = self.context.placement();
        let source = self.shelf.source(reader).into_iter();
        let mut mergers = Vec::from_iter(source.flat_map(|s| mergers(&placement, s)).cloned());
        if self.context.host.random().is_multiple_of(2) {
            mergers.reverse();
        }
        mergers.sort_by_cached_key(|merger| self.promptness.shuns(merger));
        self.context.metrics.forwards.inc();
        let ask = |merger: &Address| {
            let request = request.clone();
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

    /// Has reads prefer the editions that are true at `position`, where the lanes are.
    pub fn keep_pace(&self, position: Position) {
        self.shelf.keep_pace(position);
    }

    /// Waits until the views that have reached `from` have all passed `position`, and says how far
    /// they have come, if there are any.
    pub async fn pass(&self, from: Position, position: Position) -> Option<Position> {
        let level =
            || Some(self.shelf.level(from)).filter(|level| level.is_none_or(|l| l > position));
        self.shelf.until(level).await
    }

    pub fn build(&self, reader: ReaderId) -> Option<Build> {
        self.roles
            .scanned(self.shelf.source(reader)?)?
            .estimate(self.context.placement().shard_count())
    }

    pub async fn built(&self, reader: ReaderId) {
        while self.exists(reader) && self.shelf.reached(reader).is_none() {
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
