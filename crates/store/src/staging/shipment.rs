//! A gateway's side of a bulk load: it makes the records, sends them, and finds out who has them all.
//!
//! Records leave in *flights*, each cut into one message for each worker. One flight
//! is on its way while the next is filled. A replica that misses a flight gets it from its peers later.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};
use weir_cluster::{Absorption, ClusterState, MigrationId, Placement, WorkerId};
use weir_format::Version as Format;
use weir_log::Stream;
use weir_net::{Endpoint, Host, Request};
use weir_types::{Change, Error, HashSet, PackedRow, Result, Row, ShardId, SqlState};
use xxhash_rust::xxh3::xxh3_128;

use super::compression::compress;
use super::manifest::REMOVAL;
use super::{Breach, Finding, Inspect, Manifest, Records, Stage, Unstaged};
use crate::layout::{Entry, Schema};
use crate::store::Replica;
use crate::{chunks, keys};

/// A chunk ends once it has this much. The engine holds each whole, as it does any value.
pub const CHUNK_BYTES: usize = 64 << 10;
/// About what it takes to remember a key that has been referred to.
const REFERRED_BYTES: usize = 32;
/// How long a load goes on while some shard lacks a majority of its replicas.
const PATIENCE: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// A replica keeps a flight waiting for as long as it is busy with clients or with its disk.
const STAGE_TIMEOUT: Duration = Duration::from_secs(120);
const INSPECT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a worker that was waited for in vain is done without, if there are enough others.
const SHUNNING: Duration = Duration::from_secs(10);
/// Once a majority has done a step, the rest are waited for this long, and as long again as the step
/// or the load has taken. A replica that is left out has much to copy, but one whose disk has hung
/// would never end.
const STRAGGLING: Duration = Duration::from_secs(10);
/// How long a straggler is then done without, if there are enough others: for the rest of any load.
const LEFT_OUT: Duration = Duration::from_secs(24 * 60 * 60);

/// The rows of one load, on their way to the shards.
pub struct Shipment {
    manifest: Arc<Manifest>,
    carrier: Arc<Carrier>,
    flight_bytes: usize,
    /// The open chunk of each shard of each slot, those that have ended, and the size of them all.
    open: Vec<Vec<u8>>,
    ended: Vec<(ShardId, (u16, u64), Vec<u8>)>,
    boarding_bytes: usize,
    /// Hashes of the keys that the boarding records refer to. One record for each is enough.
    referred: HashSet<(u16, u128)>,
    flying: JoinSet<Result<()>>,
    lines: u64,
    /// How many chunks have been made for each shard, and how many of those have rows of the table.
    chunks: Vec<u64>,
    table_chunks: Vec<u64>,
    attempt: u32,
    began: Instant,
}

struct Carrier {
    host: Host,
    endpoint: Endpoint,
    stream: Stream,
    load: MigrationId,
    shunned_until: Mutex<BTreeMap<WorkerId, Instant>>,
}

impl Shipment {
    pub(crate) fn new(
        replica: &Replica,
        state: &ClusterState,
        load: MigrationId,
        flight_bytes: usize,
    ) -> Self {
        let manifest = Manifest::of(state, &Schema::of(state), load).expect("the load is running");
        let manifest = Arc::new(manifest);
        Self {
            carrier: Arc::new(Carrier {
                host: replica.host.clone(),
                endpoint: replica.endpoint.clone(),
                stream: replica.stream.clone(),
                load,
                shunned_until: Mutex::default(),
            }),
            chunks: vec![0; manifest.shard_count.into()],
            table_chunks: vec![0; manifest.shard_count.into()],
            open: vec![Vec::new(); manifest.slots.len() * usize::from(manifest.shard_count)],
            ended: Vec::new(),
            boarding_bytes: 0,
            referred: HashSet::default(),
            flying: JoinSet::new(),
            lines: 0,
            attempt: 0,
            began: Instant::now(),
            manifest,
            flight_bytes,
        }
    }

    /// How many rows it has been given.
    pub fn rows(&self) -> u64 {
        self.lines
    }

    /// Takes rows that have all of the table's columns. It waits if the replicas are behind.
    pub async fn add(&mut self, rows: &[Row]) -> Result<()> {
        let (width, mut packed) = (self.manifest.table.published_width(), Vec::new());
        let mut entry = Entry::default();
        for row in rows {
            packed.clear();
            PackedRow::append(&row[..width], &mut packed);
            // Each record holds the whole row, so those of one wide row may not fit in one message.
            for slot in 0..self.manifest.slots.len() {
                self.board_row(slot, (row, &packed), &mut entry);
                if self.boarding_bytes >= self.flight_bytes {
                    self.take_off().await?;
                }
            }
            self.lines += 1;
        }
        Ok(())
    }

    /// Takes changes of the table's rows, of which no two are of one primary key. It waits if the replicas are behind.
    pub async fn edit(&mut self, changes: &[Change]) -> Result<()> {
        let (manifest, mut entries) = (self.manifest.clone(), <[Entry; 2]>::default());
        for Change { before, after, .. } in changes {
            let sides = [before, after].map(|row| row.as_ref().map(PackedRow::as_bytes));
            for (nth, slot) in manifest.slots.iter().enumerate() {
                slot.layout.edit(sides, manifest.shard_count, &mut entries, |entry, is_put| {
                    self.board(nth, entry, if is_put { &entry.value } else { REMOVAL });
                });
                if self.boarding_bytes >= self.flight_bytes {
                    self.take_off().await?;
                }
            }
            self.lines += 1;
        }
        Ok(())
    }

    /// Sends all that it holds, and from now on about `flight_bytes` at a time.
    pub async fn resize_flights(&mut self, flight_bytes: usize) -> Result<()> {
        self.flight_bytes = flight_bytes;
        self.take_off().await?;
        self.land().await
    }

    /// Sends the last of the rows.
    pub async fn finish(&mut self) -> Result<()> {
        self.take_off().await?;
        self.land().await?;
        // A replica that is left out of the inspection has to copy all its shards again.
        self.carrier.shunned_until.lock().clear();
        Ok(())
    }

    /// Waits until a majority of each shard's replicas have every record durably, and have checked
    /// them against every write that this worker had seen at the call.
    pub async fn inspect(&mut self) -> Result<Result<Absorption, Breach>> {
        let (mut deadline, mut stragglers_due) = (None, None);
        loop {
            let head = self.carrier.stream.head();
            let (placement, load) = (&head.state.placement, self.carrier.check(&head.state)?);
            let ask = async |worker| {
                let (chunks, attempt) = (self.chunks.clone(), self.attempt);
                let inspect = Inspect { load, at: head.position, chunks, attempt };
                (worker, self.carrier.call(placement, worker, inspect, INSPECT_TIMEOUT).await)
            };
            let (mut vouched, mut pending) = (BTreeSet::new(), Vec::new());
            for (worker, finding) in join_all(placement.up_workers().iter().copied().map(ask)).await
            {
                match finding {
                    Some(Finding::Broken(breach)) => return Ok(Err(breach)),
                    Some(Finding::Pending) => pending.push(worker),
                    Some(Finding::Vouched(shards)) => {
                        vouched.extend(shards.into_iter().map(|shard| (shard, worker)));
                    }
                    None => {}
                }
            }
            let is_enough =
                placement.shards().all(|(shard, _)| has_majority(placement, shard, &vouched));
            if !pending.is_empty() {
                let due = || Instant::now() + STRAGGLING + self.began.elapsed();
                if is_enough && *stragglers_due.get_or_insert_with(due) <= Instant::now() {
                    pending.into_iter().for_each(|worker| self.carrier.shun(worker, LEFT_OUT));
                }
                continue;
            }
            if is_enough {
                return Ok(Ok(self.absorption(&head.state, &vouched)));
            }
            self.attempt += 1;
            self.carrier.pause(*deadline.get_or_insert(Instant::now() + PATIENCE)).await?;
        }
    }

    fn absorption(&self, state: &ClusterState, vouched: &Receipts) -> Absorption {
        let placement = &state.placement;
        let replicas = placement
            .shards()
            .flat_map(|(shard, replicas)| replicas.iter().map(move |r| (shard, r.worker)));
        let doubted = replicas.filter(|replica| !vouched.contains(replica));
        let doubted: BTreeSet<WorkerId> = doubted.map(|(_, worker)| worker).collect();
        Absorption {
            id: self.manifest.load,
            chunks: self.chunks.clone(),
            placement: placement.version,
            doubted: doubted.into_iter().collect(),
            table_chunks: if state.format >= Format(4) {
                self.table_chunks.clone()
            } else {
                vec![]
            },
        }
    }

    /// Makes the record of the current line for the `nth` slot, if it needs one.
    fn board_row(&mut self, nth: usize, (row, packed): (&Row, &[u8]), entry: &mut Entry) {
        let (slot, count) = (&self.manifest.slots[nth], self.manifest.shard_count);
        if !slot.locate((row, packed), count, entry) {
            return;
        }
        if slot.is_reference() {
            if !self.referred.insert((slot.number, xxh3_128(&entry.key))) {
                return;
            }
            self.boarding_bytes += REFERRED_BYTES;
        }
        slot.encode(packed, entry);
        self.board(nth, entry, &entry.value);
    }

    /// Adds a record with the key of `entry` to the `nth` slot.
    fn board(&mut self, nth: usize, entry: &Entry, value: &[u8]) {
        for shard in entry.shards() {
            let place = nth * self.chunks.len() + usize::from(shard.0);
            let chunk = &mut self.open[place];
            self.boarding_bytes -= chunk.len();
            chunks::push(chunk, &entry.key[keys::HEADER..], value);
            self.boarding_bytes += chunk.len();
            if chunk.len() >= CHUNK_BYTES {
                self.end_chunk(place);
            }
        }
    }

    fn end_chunk(&mut self, place: usize) {
        let (count, chunk) = (self.chunks.len(), std::mem::take(&mut self.open[place]));
        let (slot, shard) = (place / count, place % count);
        if !chunk.is_empty() {
            self.ended.push((ShardId(shard as u16), (slot as u16, self.chunks[shard]), chunk));
            self.chunks[shard] += 1;
            self.table_chunks[shard] += u64::from(self.manifest.slots[slot].has_rows());
        }
    }

    async fn take_off(&mut self) -> Result<()> {
        (0..self.open.len()).for_each(|place| self.end_chunk(place));
        let (ended, carrier) = (std::mem::take(&mut self.ended).into_iter(), self.carrier.clone());
        let pack =
            move || ended.map(|(shard, label, chunk)| (shard, label, compress(chunk))).collect();
        self.boarding_bytes = 0;
        self.referred.clear();
        self.land().await?;
        self.flying.spawn(async move { carrier.deliver(carrier.host.blocking(pack).await).await });
        Ok(())
    }

    async fn land(&mut self) -> Result<()> {
        self.flying.join_next().await.map_or(Ok(()), |landed| landed.unwrap_or(Err(unavailable())))
    }
}

/// The replicas that have confirmed something.
type Receipts = BTreeSet<(ShardId, WorkerId)>;

/// Whether enough replicas have confirmed to outlast any failure that the shard itself would.
fn has_majority(placement: &Placement, shard: ShardId, receipts: &Receipts) -> bool {
    let confirmed =
        placement.replicas(shard).iter().filter(|r| receipts.contains(&(shard, r.worker)));
    confirmed.count() >= placement.majority(shard)
}

impl Carrier {
    /// Gives a flight to every replica that is up, or at least to a majority of each shard's.
    async fn deliver(&self, records: Records) -> Result<()> {
        let (mut receipts, mut deadline) = (Receipts::new(), None);
        loop {
            let head = self.stream.head();
            let (placement, load) = (&head.state.placement, self.check(&head.state)?);
            let mut due: BTreeMap<WorkerId, Vec<ShardId>> = BTreeMap::new();
            for shard in records.shards() {
                let workers = placement.replicas(shard).iter().map(|replica| replica.worker);
                for worker in workers.filter(|&worker| !receipts.contains(&(shard, worker))) {
                    due.entry(worker).or_default().push(shard);
                }
            }
            let mut awaited = BTreeSet::from_iter(due.keys().copied());
            let send = async |(worker, shards): (WorkerId, Vec<ShardId>)| {
                let stage =
                    Stage { load, not_before: head.position, records: records.only(&shards) };
                (worker, shards, self.call(placement, worker, stage, STAGE_TIMEOUT).await)
            };
            let mut replies = FuturesUnordered::from_iter(due.into_iter().map(send));
            let (sent, mut stragglers_due, mut full) = (Instant::now(), None, Vec::new());
            let mut lacking = Vec::from_iter(records.shards());
            loop {
                lacking.retain(|&shard| !has_majority(placement, shard, &receipts));
                let reply = if lacking.is_empty() {
                    let due = || Instant::now() + STRAGGLING + sent.elapsed();
                    let due = *stragglers_due.get_or_insert_with(due);
                    timeout_at(due, replies.next()).await.ok().flatten()
                } else {
                    replies.next().await
                };
                let Some((worker, shards, stored)) = reply else { break };
                awaited.remove(&worker);
                match stored {
                    Some(Ok(())) => {
                        receipts.extend(shards.into_iter().map(|shard| (shard, worker)))
                    }
                    Some(Err(Unstaged::NoRoom)) => full.push(worker),
                    Some(Err(Unstaged::Unwanted)) | None => {}
                }
            }
            if lacking.is_empty() {
                awaited.into_iter().for_each(|worker| self.shun(worker, LEFT_OUT));
                return Ok(());
            }
            // Waiting may bring back a replica that is down, but it makes no room.
            let has_no_room = |&shard: &ShardId| {
                let others = placement.replicas(shard).iter().filter(|r| !full.contains(&r.worker));
                others.count() < placement.majority(shard)
            };
            if let Some(&worker) = full.first().filter(|_| lacking.iter().any(has_no_room)) {
                return Err(no_room(placement, worker));
            }
            self.pause(*deadline.get_or_insert(Instant::now() + PATIENCE)).await?;
        }
    }

    /// A worker's reply, unless it is shunned, cannot be reached, or is or goes down.
    async fn call<R: Request>(
        &self,
        placement: &Placement,
        worker: WorkerId,
        request: R,
        timeout: Duration,
    ) -> Option<R::Reply> {
        if self.shunned_until.lock().get(&worker).is_some_and(|until| Instant::now() < *until) {
            return None;
        }
        let sent = Instant::now();
        let down = async {
            while self.stream.head().state.placement.is_up(worker) {
                sleep(RETRY_AFTER).await;
            }
        };
        let reply = tokio::select! {
            biased;
            () = down => return None,
            reply = self.endpoint.call(placement.address(worker), request, timeout) => reply,
        };
        if reply.is_err() && sent.elapsed() > RETRY_AFTER {
            self.shun(worker, SHUNNING);
        }
        reply.ok()
    }

    fn shun(&self, worker: WorkerId, duration: Duration) {
        self.shunned_until.lock().insert(worker, Instant::now() + duration);
    }

    /// Waits before asking everybody again.
    async fn pause(&self, deadline: Instant) -> Result<()> {
        sleep(RETRY_AFTER).await;
        self.shunned_until.lock().clear();
        if Instant::now() < deadline { Ok(()) } else { Err(unavailable()) }
    }

    /// The load, unless it has been aborted.
    fn check(&self, state: &ClusterState) -> Result<MigrationId> {
        match state.migrations.contains_key(&self.load) {
            true => Ok(self.load),
            false => Err(state.abort_reason(self.load).cloned().unwrap_or_else(unavailable)),
        }
    }
}

fn no_room(placement: &Placement, worker: WorkerId) -> Error {
    let address = placement.address(worker);
    Error::new(SqlState::DISK_FULL, "the workers' disks have no room for the rows of a COPY")
        .with_detail(format!("Worker {address} is one of those that have too little."))
        .with_hint("Nothing was loaded. Until it ends, a load takes twice the room of its rows.")
}

fn unavailable() -> Error {
    Error::new(SqlState::CANNOT_CONNECT_NOW, "too few replicas of a shard have the rows of a COPY")
        .with_hint("The cluster is recovering. Nothing was loaded; try again.")
}
