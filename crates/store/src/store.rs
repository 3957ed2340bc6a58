//! Puts a worker's store together: the follower, the flusher, the repairs and the server.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use tokio::time::{Instant, sleep, timeout};
use weir_cluster::ClusterState;
use weir_log::{Follower, Step, Stream};
use weir_net::{Endpoint, Host};
use weir_types::Position;

use crate::engine::{DeferringEngine, Engine, EngineError};
use crate::history::History;
use crate::messages::{Ask, CopyPage, Inventory, Keep, Withdraw};
use crate::records::Records;
use crate::repair::Remedy;
use crate::segments::{AskUses, CopyLists};
use crate::server::Server;
use crate::space::Promises;
use crate::staging::Depot;
use crate::writer::{Condition, Writer};
use crate::{Backfills, Residency, Segments, Shards, repair, split};

/// The history's old schemas may take one part in this many of what reads may lease: about a sixteenth of a worker.
const SCHEMAS_SHARE: usize = 4;
const MIN_SCHEMA_BYTES: usize = 4 << 20;

/// A restart replays about this much of the log. Flushing more often would make many small files.
const FLUSH_INTERVAL: Duration = Duration::from_secs(10);

/// How long a worker that is stopping goes on applying entries, before it saves what it has.
const CATCH_UP_WAIT: Duration = Duration::from_secs(1);

/// A disk whose flush has not ended after this long is reported as stalled.
const STALLED_FLUSH: Duration = Duration::from_secs(15);

pub const UPKEEP_INTERVAL: Duration = Duration::from_millis(200);

/// A scrub reads 1 MiB a second, which is a terabyte in under two weeks.
const SCRUB_STEP_BYTES: usize = 256 << 10;
const SCRUB_STEP_INTERVAL: Duration = Duration::from_millis(250);
const SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);

/// Entries with fewer rows than this are applied without a hop to another thread.
const LIGHT_ROWS: usize = 64;
/// Unless they have more bytes than this, which each index repeats.
const LIGHT_BYTES: usize = 64 << 10;

/// A worker's disk, opened but not yet following the log.
pub struct Store {
    engine: Arc<DeferringEngine>,
    records: Option<Records>,
}

impl Store {
    /// Finds out what is on the disk.
    pub fn open(engine: Arc<dyn Engine>) -> Result<Self, EngineError> {
        let records = Records::read(&*engine.snapshot())?;
        Ok(Self { engine: DeferringEngine::new(engine), records })
    }

    pub(crate) fn records(&self) -> Option<&Records> {
        self.records.as_ref()
    }

    /// The position that the disk has reached, and the log's clock and the cluster's state there.
    /// The stream must be started from it.
    pub fn recovered(&self) -> Option<(Position, i64, ClusterState)> {
        let records = self.records.as_ref()?;
        Some((records.reached.position, records.reached.time, ClusterState::clone(&records.state)))
    }

    /// Follows `stream`, which has just been started, and serves peers for the life of the node.
    /// `threads` is how many cores reads may keep busy.
    /// Large values that reads compute are leased from `memory`.
    pub fn start(
        self,
        host: Host,
        endpoint: Endpoint,
        stream: Stream,
        threads: usize,
        (memory, residency): (weir_types::Budget, Residency),
    ) -> Shards {
        let follower = stream.follower();
        let history = Arc::new(History::default());
        let schema_bytes = (memory.limit() / SCHEMAS_SHARE).max(MIN_SCHEMA_BYTES);
        let rows_per_page = self.engine.snapshot().rows_per_page();
        let segments =
            Arc::new(Segments::new(&host, Some(stream.clone()), &stream.head(), rows_per_page));
        let server = Arc::new(Server::new(
            host.clone(),
            (history.clone(), segments.clone()),
            threads,
            memory,
        ));
        let lacks_id = self.records.as_ref().is_some_and(|it| it.worker.is_none());
        endpoint.withhold_format(lacks_id);
        *segments.forecast.saved.lock() =
            self.records.as_ref().map_or_else(Vec::new, |it| it.uses.clone());
        let mut writer = Writer::new(
            self.engine.clone(),
            history.clone(),
            endpoint.address().clone(),
            self.records,
        );
        writer.forecast = segments.forecast.clone();
        stream.report(writer.progress());
        let replica = Arc::new(Replica {
            engine: self.engine,
            history,
            rows_backfilled: host
                .metric("store_rows_backfilled", "Rows of tables covered for new indexes"),
            writer: Arc::new(tokio::sync::Mutex::new(writer)),
            flushing: tokio::sync::Mutex::default(),
            delivering: tokio::sync::Mutex::default(),
            is_stalled: AtomicBool::default(),
            promises: parking_lot::Mutex::default(),
            rows_copied: host.metric("store_rows_copied", "Rows copied here from other replicas"),
            rebuilds: host
                .metric("store_rebuilds", "Times that a stale or damaged store was replaced"),
            host: host.clone(),
            endpoint: endpoint.clone(),
            stream: stream.clone(),
        });
        replica.report_space(replica.history.applied(), replica.engine.space());
        serve(&endpoint, &server, &replica);
        repair::guard_loads(&replica);
        tokio::spawn(replica.clone().follow(follower, segments));
        tokio::spawn(replica.clone().keep_durable(lacks_id));
        tokio::spawn(replica.clone().expire_history(schema_bytes));
        tokio::spawn(replica.clone().reclaim_disk());
        tokio::spawn(replica.clone().watch_space());
        tokio::spawn(replica.clone().escape_full_disk());
        tokio::spawn(replica.clone().tend_engine());
        tokio::spawn(replica.clone().warm_engine());
        tokio::spawn(replica.clone().scrub(server.clone()));
        let backfills = Backfills::start(replica.clone(), server.clone());
        Depot::start(replica.clone(), backfills.clone());
        tokio::spawn(split::run(server.clone(), backfills.clone()));
        tokio::spawn(repair::run(replica, server.clone(), backfills.clone()));
        Shards::new(&host, endpoint, stream, server, backfills, residency)
    }
}

impl Shards {
    /// Makes all that this worker has received durable, before it stops, and has it receive no more. A log that comes back
    /// on an old disk goes on from what the workers have saved.
    pub async fn save(&self) {
        let replica @ Replica { stream, history, .. } = self.backfills().replica();
        stream.halt();
        let applied = history.wait_for(stream.head().position, CATCH_UP_WAIT);
        let _ = join(applied, stream.await_copy()).await;
        replica.flush().await;
    }
}

fn serve(endpoint: &Endpoint, server: &Arc<Server>, replica: &Replica) {
    let (reader, stream) = (server.clone(), replica.stream.clone());
    endpoint.serve_promptly(move |request: Ask| {
        stream.note_asked_about(request.at);
        reader.answer_peer(request)
    });
    let reader = server.clone();
    endpoint.serve(move |Withdraw(id)| {
        reader.withdraw(id);
        std::future::ready(())
    });
    let reader = server.clone();
    endpoint.serve(move |request: CopyPage| reader.clone().copy_page(request));
    let reader = server.clone();
    endpoint.serve(move |request: CopyLists| reader.clone().copy_lists(request));
    let forecast = server.segments.forecast.clone();
    endpoint.serve(move |AskUses| {
        std::future::ready(forecast.latest.lock().as_deref().unwrap_or_default().to_vec())
    });
    let history = server.history.clone();
    endpoint.serve(move |Keep(positions)| {
        positions.into_iter().for_each(|position| history.keep(position));
        std::future::ready(())
    });
    let writer = replica.writer.clone();
    endpoint.serve(move |Inventory| {
        let writer = writer.clone();
        async move { writer.lock().await.stock() }
    });
}

/// What the tasks that write the disk share.
pub struct Replica {
    pub host: Host,
    pub endpoint: Endpoint,
    pub stream: Stream,
    pub writer: Arc<tokio::sync::Mutex<Writer>>,
    /// Held by a flush, and while the store is replaced, so that no flush of the old one is taken for
    /// a flush of the new.
    pub flushing: tokio::sync::Mutex<()>,
    /// Held by the inflow whose parcel is being delivered beside the stream.
    pub delivering: tokio::sync::Mutex<()>,
    /// Whether a flush has taken far too long, and has not ended.
    pub is_stalled: AtomicBool,
    pub promises: parking_lot::Mutex<Promises>,
    pub rows_copied: Counter,
    pub rows_backfilled: Counter,
    pub rebuilds: Counter,
    pub engine: Arc<dyn Engine>,
    pub history: Arc<History>,
}

impl Replica {
    /// Runs `work` on a blocking thread, and reports where it has left the store.
    pub async fn write<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Writer) -> T + Send + 'static,
    ) -> T {
        let mut writer = self.writer.clone().lock_owned().await;
        let (result, writer) = self.host.blocking(move || (work(&mut writer), writer)).await;
        self.stream.report(writer.progress());
        result
    }

    async fn follow(self: Arc<Self>, mut follower: Follower, segments: Arc<Segments>) {
        let applied: Gauge =
            self.host.metric("store_applied_position", "The last position applied");
        loop {
            let steps = match follower.next().await {
                Ok(steps) => steps,
                Err(gap) => {
                    let (restart, segments) = (gap.restart, segments.clone());
                    tracing::info!(to = %restart.position, "the log no longer reaches back to this store");
                    self.write(move |writer| {
                        segments.restart(&restart);
                        writer.skip_to(restart.position, restart.entry.time, &restart.state)
                    })
                    .await;
                    continue;
                }
            };
            let last = steps.last().map_or(applied.get(), |step| step.position.0 as i64);
            // Segments come first, and take a few rows at once. Only a large entry keeps both at work.
            tokio::join!(biased; segments.follow(&steps), self.apply(steps.clone()));
            applied.set(last);
        }
    }

    async fn apply(&self, steps: Vec<Arc<Step>>) {
        let rows: usize = steps.iter().map(|step| step.entry.changes.len()).sum();
        let light = rows + steps.len() <= LIGHT_ROWS
            && steps.iter().map(|step| step.entry.changes.size()).sum::<usize>() <= LIGHT_BYTES
            && !steps.iter().any(|step| step.entry.alters_state())
            && (rows == 0 || !self.engine.is_congested());
        let apply = |writer: &mut Writer, step: Arc<Step>| {
            writer.apply(step.position, &step.entry, &step.state)
        };
        if light {
            let mut writer = self.writer.lock().await;
            steps.into_iter().for_each(|step| apply(&mut writer, step));
            return self.stream.report(writer.progress());
        }
        let mut steps = VecDeque::from(steps);
        while !steps.is_empty() {
            let work = steps.iter().map(|step| step.entry.work(&step.state.catalog));
            self.history.begin_applying(work.sum());
            let apply_readable = move |writer: &mut Writer| {
                while let Some(step) = steps.pop_front_if(|it| writer.check_staged(&it.entry)) {
                    apply(writer, step);
                }
                steps
            };
            steps = self.write(apply_readable).await;
            self.history.end_applying();
            let Some(load) = steps.front().cloned() else { break };
            match repair::await_remedy(self, load.position).await {
                Remedy::Replaced => continue,
                Remedy::CopyShards => self.write(move |writer| apply(writer, load)).await,
                Remedy::FallBehind => {
                    self.write(move |writer| {
                        writer.skip_to(load.position, load.entry.time, &load.state)
                    })
                    .await
                }
            }
            steps.pop_front();
        }
    }

    /// Flushes at intervals, and at once when a shard has arrived, or if an earlier release's store `lacks_id`.
    async fn keep_durable(self: Arc<Self>, lacks_id: bool) {
        let durable: Gauge =
            self.host.metric("store_durable_position", "The last position flushed");
        let mut due = if lacks_id { Instant::now() } else { self.next_flush() };
        loop {
            sleep(UPKEEP_INTERVAL).await;
            // Writes go to memory, so a worker whose disk has hung looks well in every other way.
            let mut flush = pin!(self.flush_if_due(&mut due, &durable));
            if timeout(STALLED_FLUSH, &mut flush).await.is_err() {
                tracing::warn!("a flush of the store has not ended in {STALLED_FLUSH:?}");
                self.note_stalled(true);
                flush.await;
                self.note_stalled(false);
            }
        }
    }

    fn note_stalled(&self, is_stalled: bool) {
        self.is_stalled.store(is_stalled, Ordering::Relaxed);
        self.stream.report_disk_stalled(is_stalled);
    }

    async fn flush_if_due(&self, due: &mut Instant, durable: &Gauge) {
        if Instant::now() < *due && !self.writer.lock().await.holdings().has_unsaved() {
            return;
        }
        *due = self.next_flush();
        // More entries come during the wait, and their copy is synced while the engine writes.
        let is_copied = self.stream.await_copy().await;
        let rest = async { is_copied && self.stream.await_copy().await };
        if let (Some(position), _) = join(self.flush(), rest).await {
            durable.set(position.0 as i64);
        }
    }

    /// Gives the position that it has made durable, if any.
    async fn flush(&self) -> Option<Position> {
        let _flushing = self.flushing.lock().await;
        let (position, engine) = (self.write(Writer::begin_flush).await?, self.engine.clone());
        let flushed = self.host.blocking(move || engine.flush()).await;
        let finish = move |writer: &mut Writer| {
            flushed.inspect_err(|error| writer.suffer(error, Condition::Stale)).ok()?;
            writer.finish_flush(position);
            Some(position)
        };
        // Every flush has the store's id.
        self.write(finish).await.inspect(|_| self.endpoint.withhold_format(false))
    }

    async fn tend_engine(self: Arc<Self>) {
        loop {
            sleep(UPKEEP_INTERVAL).await;
            let engine = self.engine.clone();
            self.host.blocking(move || engine.tend()).await;
        }
    }

    /// It takes at most half of the disk's time.
    async fn warm_engine(self: Arc<Self>) {
        // By then its cache has been given room.
        sleep(UPKEEP_INTERVAL).await;
        loop {
            let (engine, began) = (self.engine.clone(), Instant::now());
            let has_read = self.host.blocking(move || engine.warm()).await;
            sleep(if has_read { began.elapsed() } else { FLUSH_INTERVAL }).await;
        }
    }

    /// Otherwise a dropped index would take its room until enough had been written over it.
    async fn reclaim_disk(self: Arc<Self>) {
        loop {
            sleep(FLUSH_INTERVAL).await;
            let engine = self.engine.clone();
            self.host.blocking(move || engine.reclaim()).await;
        }
    }

    /// Otherwise rot in rows that nobody reads here would be found only when the other replicas
    /// were gone.
    async fn scrub(self: Arc<Self>, server: Arc<Server>) {
        loop {
            let mut next = Some(Vec::new());
            while let Some(from) = next.take() {
                let (engine, again) = (self.engine.clone(), from.clone());
                match self.host.blocking(move || engine.scrub(&from, SCRUB_STEP_BYTES)).await {
                    Ok(rest) => next = rest,
                    Err(damage @ EngineError::Corrupt(_)) => server.note(damage),
                    Err(error) => {
                        server.note(error);
                        next = Some(again);
                    }
                }
                sleep(SCRUB_STEP_INTERVAL).await;
            }
            sleep(SCRUB_INTERVAL).await;
        }
    }

    /// At a random time, or else every replica would compact at once.
    fn next_flush(&self) -> Instant {
        Instant::now() + FLUSH_INTERVAL * (50 + self.host.random() % 100) as u32 / 100
    }

    async fn expire_history(self: Arc<Self>, schema_bytes: usize) {
        let retained: Gauge = self.host.metric("store_snapshots", "Snapshots retained for reads");
        loop {
            sleep(Duration::from_secs(1)).await;
            let expiring = self.history.clone();
            self.host.blocking(move || expiring.expire(schema_bytes)).await;
            retained.set(self.history.len() as i64);
        }
    }
}
