//! Shares out the room on a worker's disk, and finds a way on when there is none.
//!
//! The leader admits writes by the room that workers report, so a report is a promise for as long as the leader
//! may go by it. Backfills and copies take only what has not been promised.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use prometheus_client::metrics::gauge::Gauge;
use tokio::time::{Instant, sleep};
use weir_cluster::Room;
use weir_types::ShardId;

use crate::engine::{EngineError, Space};
use crate::repair;
use crate::store::{Replica, UPKEEP_INTERVAL};
use crate::writer::Condition;

/// How long it may take until all that was admitted on a report has been applied.
const PROMISE_LIFETIME: Duration = Duration::from_secs(1);
/// With this much room, work in bulk cannot take a part that matters in that time.
const AMPLE_BYTES: u64 = 1 << 30;
/// The least and the most that a store waits for space before it may be emptied. In between it waits for as long
/// as the cluster would for a silent worker, and the log would keep its entries.
const SPACE_WAIT: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(600));

#[derive(Default)]
pub struct Promises {
    recent: VecDeque<(Instant, u64)>,
    /// When work in bulk last asked for room.
    asked_at: Option<Instant>,
    /// When a backfill last found the disk full. It then lets go of its files, and the engine may be holding the
    /// rest of the room for flushes, so no measurement need show it.
    ran_out_at: Option<Instant>,
}

impl Promises {
    /// How much of `room` the stream may count on: half, while there is work in bulk.
    fn promise(&mut self, room: u64, now: Instant) -> u64 {
        let has_run_out = self.ran_out_at.is_some_and(|at| now < at + 2 * PROMISE_LIFETIME);
        let room = if has_run_out && room < AMPLE_BYTES { 0 } else { room };
        let is_shared = self.asked_at.is_some_and(|at| now < at + 2 * PROMISE_LIFETIME);
        let promised = if is_shared && room < AMPLE_BYTES { room / 2 } else { room };
        while self.recent.pop_front_if(|(at, _)| *at + PROMISE_LIFETIME <= now).is_some() {}
        self.recent.push_back((now, promised));
        promised
    }

    /// Whether any of `room` is left for work in bulk.
    fn ask(&mut self, room: u64, now: Instant) -> bool {
        self.asked_at = Some(now);
        // The next try comes while the disk still counts as full, so that failures in a row leave no gap.
        let is_resting = self.ran_out_at.is_some_and(|at| now < at + PROMISE_LIFETIME / 4);
        room >= AMPLE_BYTES
            || !is_resting && self.recent.iter().all(|&(_, promised)| room > promised)
    }
}

impl Replica {
    pub async fn space(&self) -> Space {
        let engine = self.engine.clone();
        self.host.blocking(move || engine.space()).await
    }

    /// Whether the disk has only its reserve left.
    pub async fn is_short_of_room(&self) -> bool {
        self.space().await.for_rows == 0
    }

    pub async fn has_ample_room(&self) -> bool {
        self.space().await.for_rows >= AMPLE_BYTES
    }

    /// Whether a page of a backfill or of a copy may be stored now.
    pub async fn has_spare_room(&self) -> bool {
        let room = self.space().await.for_rows;
        self.promises.lock().ask(room, Instant::now())
    }

    /// Likewise for a page of `shard`. If that is to replace another worker's replica, it leaves room for writes, and the
    /// leader looks for another disk. One that was here before has fitted.
    pub async fn has_room_to_copy(&self, shard: ShardId) -> bool {
        let space = self.space().await;
        let placement = self.stream.head().state.placement.clone();
        let is_new = placement.replicas(shard).iter().any(|it| it.leaving);
        !(is_new && self.is_cramped(space))
            && self.promises.lock().ask(space.for_rows, Instant::now())
    }

    /// A leader of an earlier release looks for another disk only once this one is full.
    fn is_cramped(&self, space: Space) -> bool {
        space.for_shards == 0 && self.stream.head().state.format >= weir_format::Version(5)
    }

    /// If a backfill's `error` is for want of room, the disk is reported as full for a while. That is what ends an
    /// index that cannot fit.
    pub fn note_failed_backfill(&self, error: &EngineError) {
        if matches!(error, EngineError::Full(_)) {
            self.promises.lock().ran_out_at = Some(Instant::now());
        }
    }

    /// Tells the leader of `space`, which was measured no earlier than the position `as_of`.
    pub fn report_space(
        &self,
        as_of: weir_types::Position,
        space @ Space { for_rows, for_deletes, disk, .. }: Space,
    ) {
        let for_rows = self.promises.lock().promise(for_rows, Instant::now());
        let is_cramped = self.is_cramped(space);
        self.stream.report_room(Room { as_of, for_rows, for_deletes, disk, is_cramped });
    }

    /// A task of its own, since on a full disk the writer and the flushes stand still.
    pub async fn watch_space(self: Arc<Self>) {
        let mut had_room = true;
        let [stored, room]: [Gauge; 2] = [
            ("store_disk_bytes", "What the store's files take"),
            ("store_room_bytes", "The room for more rows, above the disk's reserve"),
        ]
        .map(|(name, help)| self.host.metric(name, help));
        loop {
            sleep(UPKEEP_INTERVAL).await;
            let (as_of, space) = (self.history.applied(), self.space().await);
            if std::mem::replace(&mut had_room, space.for_rows > 0) && !had_room {
                tracing::error!("the disk is full; waiting for space");
            }
            self.report_space(as_of, space);
            stored.set(self.engine.stored_bytes() as i64);
            room.set(space.for_rows.try_into().unwrap_or(i64::MAX));
        }
    }

    /// Writes go on while a minority of a shard's replicas have no room. Such a store could never get to the entry
    /// that frees some, so in the end it gives up following, to be emptied and copied anew like any that is stale.
    pub async fn escape_full_disk(self: Arc<Self>) {
        let (mut position, mut since) = (self.history.applied(), Instant::now());
        loop {
            sleep(UPKEEP_INTERVAL).await;
            if position != self.history.applied() {
                (position, since) = (self.history.applied(), Instant::now());
            }
            let patience = self.stream.head().state.settings.give_up_after;
            if since.elapsed() < patience.clamp(SPACE_WAIT.0, SPACE_WAIT.1)
                || !self.engine.is_full()
                || !repair::others_are_ahead(&self, position).await
            {
                continue;
            }
            self.engine.wait_for_space(false);
            if self.writer.lock().await.condition() == Condition::Stale {
                // A flush may be waiting too.
                drop(self.flushing.lock().await);
            }
            self.engine.wait_for_space(true);
        }
    }
}

#[test]
fn work_in_bulk_takes_no_room_that_has_been_promised() {
    let (mut promises, start) = (Promises::default(), Instant::now());
    assert_eq!(promises.promise(100, start), 100);
    assert!(!promises.ask(100, start));
    let later = start + PROMISE_LIFETIME;
    assert_eq!(promises.promise(100, later), 50);
    assert!(promises.ask(51, later) && !promises.ask(50, later));
    assert!(promises.ask(AMPLE_BYTES, later));
    assert_eq!(promises.promise(50, later + 2 * PROMISE_LIFETIME), 50);
}

#[test]
fn a_disk_that_a_backfill_found_full_counts_as_full_for_a_while() {
    let start = Instant::now();
    let mut promises = Promises { ran_out_at: Some(start), ..Promises::default() };
    assert_eq!(promises.promise(100, start), 0);
    assert!(!promises.ask(100, start));
    assert!(promises.ask(100, start + PROMISE_LIFETIME));
    assert_eq!(promises.promise(100, start + PROMISE_LIFETIME), 0);
    assert_eq!(promises.promise(AMPLE_BYTES, start + PROMISE_LIFETIME), AMPLE_BYTES);
    assert_eq!(promises.promise(100, start + 3 * PROMISE_LIFETIME), 100);
}
