//! A replica's side of bulk loads. It works at the pace of a backfill, and a gateway waits for it.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, timeout_at};
use weir_cluster::MigrationId;
use weir_net::Work;

use super::manifest::chunk_label;
use super::{Finding, Gather, Inspect, Inspection, Records, Stage, Unstaged};
use crate::Bucket;
use crate::engine::EngineError;
use crate::store::Replica;
use crate::writer::Writer;
use crate::{Backfills, keys, repair};

/// How long a question is held, in the hope of a better answer than "ask again".
const HOLD: Duration = Duration::from_millis(500);
/// How long records wait for the follower to reach the placement that they were sent by.
const PATIENCE: Duration = Duration::from_secs(3);
const GATHER_TIMEOUT: Duration = Duration::from_secs(5);
/// About the most that is written at once, or sent to a peer.
const PAGE_BYTES: usize = 512 << 10;

pub struct Depot {
    replica: Arc<Replica>,
    pace: Backfills,
    /// Held while records are stored, so that loads take the writer one at a time.
    turn: Mutex<()>,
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
        Stage { load, not_before, records }: Stage,
    ) -> Result<(), Unstaged> {
        let _ = self.replica.history.wait_for(not_before, PATIENCE).await;
        self.store(load, records).await
    }

    async fn store(&self, load: MigrationId, mut records: Records) -> Result<(), Unstaged> {
        self.bytes_staged.inc_by(records.bytes() as u64);
        let _turn = self.turn.lock().await;
        while !records.is_empty() {
            let first = records.take_first(PAGE_BYTES);
            self.pace
                .write(Work::Load, move |writer: &mut Writer| writer.stage(load, &first))
                .await?;
        }
        Ok(())
    }

    async fn page(self: Arc<Self>, gather: Gather) -> Option<(Records, Option<Bytes>)> {
        let (Gather { load, bucket, from }, disk) = (gather, self.replica.engine.snapshot());
        let read = move || {
            let prefix = &keys::shard_prefix(keys::staging(load), bucket)[..];
            let (mut chunks, mut bytes, mut resume) = (Vec::new(), 0, None);
            let scanned = disk.scan(prefix, prefix.max(&from), &mut |key, chunk| {
                if chunks.len() == disk.rows_per_page() || bytes >= PAGE_BYTES {
                    resume = Some(Bytes::copy_from_slice(key));
                    return ControlFlow::Break(());
                }
                bytes += chunk.len();
                chunks.push((bucket.shard(), chunk_label(key), chunk.to_vec()));
                ControlFlow::Continue(())
            });
            scanned.ok().map(|()| (chunks.into_iter().collect(), resume))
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
        let Inspect { load, at, ref chunks, attempt } = **request;
        let mut writer = self.replica.writer.lock().await;
        let held = writer.holdings().all().len();
        let (inspections, position) = writer.inspections();
        let must_divide =
            |load| writer.undivided(&load).next().is_some() && writer.unsound_since().is_none();
        if position < at || writer.manifest(load).is_some_and(must_divide) {
            return Finding::Pending;
        }
        if let Some(finding) = inspections.finding(load, attempt, held) {
            return finding;
        }
        let Some(inspection) = writer.inspect(load, chunks, attempt) else {
            return Finding::Vouched(Vec::new());
        };
        tokio::spawn(self.clone().inspect(inspection, request.clone()));
        Finding::Pending
    }

    async fn inspect(self: Arc<Self>, first: Inspection, request: Arc<Inspect>) {
        let mut number = first.number;
        let passes = async {
            let Some(pass) = self.pass(first).await? else { return Ok(None) };
            let short = Vec::from_iter(pass.short().into_iter().map(|it| pass.manifest.bucket(it)));
            if short.is_empty() {
                return Ok(Some(pass));
            }
            drop(pass);
            for bucket in short {
                self.gather(request.load, bucket).await;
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
        is_wanted.then(|| writer.inspect(request.load, &request.chunks, request.attempt))?
    }

    /// Takes an inspection to its end, unless it is voided on the way.
    async fn pass(&self, inspection: Inspection) -> Result<Option<Inspection>, EngineError> {
        let effort = self.pace.effort(inspection.bytes());
        let shares =
            join_all(inspection.split(effort).into_iter().map(|it| self.pass_over_share(it))).await;
        let shares: Result<Option<Vec<_>>, _> = shares.into_iter().collect();
        let Some(mut shares) = shares? else { return Ok(None) };
        let first = shares.remove(0);
        shares.into_iter().try_fold(first, Inspection::join).map(Some)
    }

    async fn pass_over_share(
        &self,
        mut inspection: Inspection,
    ) -> Result<Option<Inspection>, EngineError> {
        let number = inspection.number;
        loop {
            let turn = self.replica.host.bulk().turn(Work::Load).await;
            let step = move || (turn.spend(|| inspection.advance()), inspection);
            let more;
            (more, inspection) = self.replica.host.blocking(step).await;
            if !self.replica.writer.lock().await.inspections().0.is_wanted(number) {
                return Ok(None);
            }
            if !more? {
                return Ok(Some(inspection));
            }
        }
    }

    /// Adds to a shard's records all that its other replicas have.
    async fn gather(&self, load: MigrationId, bucket: Bucket) {
        for peer in repair::peers(&self.replica, bucket.shard()) {
            let mut next = Some(Bytes::new());
            while let Some(from) = next.take() {
                let page = self.replica.endpoint.call(
                    &peer,
                    Gather { load, bucket, from },
                    GATHER_TIMEOUT,
                );
                if let Ok(Some((records, resume))) = page.await
                    && self.store(load, records).await.is_ok()
                {
                    next = resume;
                }
            }
        }
    }
}
