//! A replica's side of bulk loads. It works at the pace of a backfill, and a gateway waits for it.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, timeout_at};
use weir_cluster::MigrationId;
use weir_types::ShardId;

use super::{Finding, Gather, Inspect, Inspection, Stage, Unstaged};
use crate::backfill::Rest;
use crate::engine::EngineError;
use crate::runs::{Runs, Sorter};
use crate::store::Replica;
use crate::writer::Writer;
use crate::{Backfills, keys, repair};

/// How long a question is held, in the hope of a better answer than "ask again".
const HOLD: Duration = Duration::from_millis(500);
/// How long records wait for the follower to reach the placement that they were sent by.
const PATIENCE: Duration = Duration::from_secs(3);
const GATHER_TIMEOUT: Duration = Duration::from_secs(5);
const GATHER_BYTES: usize = 512 << 10;

pub struct Depot {
    replica: Arc<Replica>,
    pace: Backfills,
    /// Held while records are stored, so that all loads together keep to one share.
    turn: Mutex<Rest>,
    inspected: Notify,
    bytes_staged: Counter,
}

impl Depot {
    pub fn start(replica: Arc<Replica>, pace: Backfills) {
        let bytes_staged =
            replica.host.metric("store_bytes_staged", "Bytes of bulk loads taken in");
        let (turn, inspected) = Default::default();
        let depot = Arc::new(Depot { replica, pace, turn, inspected, bytes_staged });
        let (staging, gathering, inspecting) = (depot.clone(), depot.clone(), depot.clone());
        depot.replica.endpoint.serve(move |stage| staging.clone().stage(stage));
        depot.replica.endpoint.serve(move |gather| gathering.clone().page(gather));
        depot.replica.endpoint.serve(move |inspect| inspecting.clone().answer(inspect));
    }

    async fn stage(
        self: Arc<Self>,
        Stage { load, not_before, runs }: Stage,
    ) -> Result<(), Unstaged> {
        let _ = self.replica.history.wait_for(not_before, PATIENCE).await;
        self.store(load, runs).await
    }

    async fn store(&self, load: MigrationId, mut runs: Runs) -> Result<(), Unstaged> {
        self.bytes_staged.inc_by(runs.bytes() as u64);
        let (mut rest, mut stored) = (self.turn.lock().await, Ok(()));
        while stored.is_ok() && !runs.is_drained() {
            let stage = move |writer: &mut Writer| (writer.stage(load, &mut runs), runs);
            (stored, runs) = rest.write(&self.pace, stage).await;
        }
        stored
    }

    async fn page(self: Arc<Self>, gather: Gather) -> Option<(Runs, Option<Bytes>)> {
        let (Gather { load, shard, from }, disk) = (gather, self.replica.engine.snapshot());
        let read = move || {
            let prefix = &keys::shard_prefix(keys::staging(load), shard)[..];
            let (mut records, mut room, mut resume) =
                (Sorter::default(), disk.rows_per_page(), None);
            let scanned = disk.scan(prefix, prefix.max(&from), &mut |key, row| {
                if room == 0 || records.bytes() >= GATHER_BYTES {
                    resume = Some(Bytes::copy_from_slice(key));
                    return ControlFlow::Break(());
                }
                room -= 1;
                records.push(shard, &[key], row);
                ControlFlow::Continue(())
            });
            scanned.ok().map(|()| (records.sort(), resume))
        };
        self.replica.host.blocking(read).await
    }

    async fn answer(self: Arc<Self>, request: Inspect) -> Finding {
        let (deadline, request) = (Instant::now() + HOLD, Arc::new(request));
        let _ = self.replica.history.wait_for(request.at, HOLD).await;
        loop {
            let inspected = self.inspected.notified();
            match timeout_at(deadline, self.finding(&request)).await {
                Ok(Finding::Pending) if timeout_at(deadline, inspected).await.is_ok() => {}
                finding => return finding.unwrap_or(Finding::Pending),
            }
        }
    }

    async fn finding(self: &Arc<Self>, request: &Arc<Inspect>) -> Finding {
        let Inspect { load, at, ref records, attempt } = **request;
        let mut writer = self.replica.writer.lock().await;
        let held = writer.holdings().all().len();
        let (inspections, position) = writer.inspections();
        if position < at {
            return Finding::Pending;
        }
        if let Some(finding) = inspections.finding(load, attempt, held) {
            return finding;
        }
        let Some(inspection) = writer.inspect(load, records, attempt) else {
            return Finding::Vouched(Vec::new());
        };
        tokio::spawn(self.clone().inspect(inspection, request.clone()));
        Finding::Pending
    }

    async fn inspect(self: Arc<Self>, first: Inspection, request: Arc<Inspect>) {
        let mut number = first.number;
        let passes = async {
            let Some(pass) = self.pass(first).await? else { return Ok(None) };
            let short = pass.short();
            if short.is_empty() {
                return Ok(Some(pass));
            }
            drop(pass);
            for shard in short {
                self.gather(request.load, shard).await;
            }
            let Some(second) = self.begin_again(number, &request).await else { return Ok(None) };
            number = second.number;
            self.pass(second).await
        };
        let outcome = match passes.await {
            Ok(Some(pass)) => {
                let engine = self.replica.engine.clone();
                self.replica.host.blocking(move || engine.flush().map(|()| Some(pass))).await
            }
            other => other,
        };
        self.replica.write(move |writer| writer.end_inspection(number, outcome)).await;
        self.inspected.notify_waiters();
    }

    async fn begin_again(&self, number: u64, request: &Inspect) -> Option<Inspection> {
        let mut writer = self.replica.writer.lock().await;
        let is_wanted = writer.inspections().0.is_wanted(number);
        is_wanted.then(|| writer.inspect(request.load, &request.records, request.attempt))?
    }

    /// Takes an inspection to its end, unless it is voided on the way.
    async fn pass(&self, mut inspection: Inspection) -> Result<Option<Inspection>, EngineError> {
        let (mut rest, number) = (Rest::default(), inspection.number);
        loop {
            let step = self.replica.host.blocking(move || (inspection.advance(), inspection));
            let more;
            (more, inspection) = rest.after(&self.pace, step).await;
            if !self.replica.writer.lock().await.inspections().0.is_wanted(number) {
                return Ok(None);
            }
            if !more? {
                return Ok(Some(inspection));
            }
        }
    }

    /// Adds to a shard's records all that its other replicas have.
    async fn gather(&self, load: MigrationId, shard: ShardId) {
        for peer in repair::peers(&self.replica, shard) {
            let mut next = Some(Bytes::new());
            while let Some(from) = next.take() {
                let page =
                    self.replica.endpoint.call(&peer, Gather { load, shard, from }, GATHER_TIMEOUT);
                if let Ok(Some((runs, resume))) = page.await
                    && self.store(load, runs).await.is_ok()
                {
                    next = resume;
                }
            }
        }
    }
}
