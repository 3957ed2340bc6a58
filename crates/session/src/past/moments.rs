//! The moments of the past that a worker keeps readable.
//!
//! A *moment* is a multiple of ten seconds on the log's clock, and stands for the last entry before it. So all workers keep the
//! same positions without a message. Each has its own store hold a snapshot there, and keeps the cluster's state beside that.
//! Both are in memory, and a restart loses them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::time::{sleep, timeout};
use weir_cluster::Entry;
use weir_log::{Step, Stream};
use weir_txn::Gateway;
use weir_types::Position;

const SECOND: i64 = 1_000_000;
const INTERVAL: i64 = 10 * SECOND;
/// Each moment keeps a version of every row that has been written since the last. So of older ones only whole minutes stay.
const RECENT: i64 = 120 * SECOND;
/// The most by which a moment is earlier than the time that was asked for.
pub const MINUTE: i64 = 60 * SECOND;
/// The store keeps a position for longer than this after it was last asked to.
const RENEWAL: Duration = Duration::from_secs(2);
/// There is no history on a disk with less room than this, or than one part in so many of the store.
const LEAST_ROOM_BYTES: u64 = 1 << 30;
const LEAST_ROOM_SHARE: u64 = 4;

#[derive(Default)]
pub struct Moments(Mutex<BTreeMap<i64, Arc<Step>>>);

impl Moments {
    pub fn start(gateway: &Gateway) -> Arc<Moments> {
        let moments = Arc::<Moments>::default();
        tokio::spawn(moments.clone().keep(gateway.clone()));
        moments
    }

    /// The latest that is no later than `time`, and within a minute of it.
    pub fn at(&self, time: i64) -> Option<(i64, Arc<Step>)> {
        let moments = self.0.lock();
        let (&moment, step) = moments.range(time.saturating_sub(MINUTE)..=time).next_back()?;
        Some((moment, step.clone()))
    }

    pub fn earliest(&self) -> Option<i64> {
        self.0.lock().keys().next().copied()
    }

    async fn keep(self: Arc<Self>, gateway: Gateway) {
        let kept: Gauge =
            gateway.host().metric("history_seconds", "How far back weir.as_of can read here");
        let (stream, mut last) = (gateway.stream(), i64::MIN);
        loop {
            let head = stream.head();
            let moment = head.entry.time - head.entry.time.rem_euclid(INTERVAL);
            if std::mem::replace(&mut last, moment) < moment {
                self.0.lock().extend(step_before(stream, moment).map(|step| (moment, step)));
            }
            self.thin(&gateway, &head);
            let positions = Vec::from_iter(self.0.lock().values().map(|it| it.position));
            positions.into_iter().for_each(|it| gateway.shards().keep_here(it));
            kept.set(self.earliest().map_or(0, |it| (head.entry.time - it) / SECOND));
            let next = head.position.next();
            drop(head);
            // A busy stream soon forgets its entries, so it is watched as the next moment comes.
            match u64::try_from(moment + INTERVAL - gateway.now()) {
                Ok(micros @ 1..) => sleep(RENEWAL.min(Duration::from_micros(micros))).await,
                _ => drop(timeout(RENEWAL, stream.wait_for(next)).await),
            }
        }
    }

    /// Lets go of those that are too old, and of those that the disk or the memory cannot afford.
    fn thin(&self, gateway: &Gateway, head: &Step) {
        let (history, stream) =
            (super::history(&head.state.catalog).as_micros() as i64, gateway.stream());
        let needed = LEAST_ROOM_BYTES.max(gateway.shards().stored_bytes() / LEAST_ROOM_SHARE);
        let is_wanted = history > 0 && stream.reported_room().for_rows >= needed;
        let mut moments = self.0.lock();
        moments.retain(|&moment, step| {
            let is_kept = is_wanted && is_due(moment, head.entry.time - moment, history);
            is_kept && !head.state.lineage.rules_out(step.stamp())
        });
        // A moment takes next to no memory, unless it has a catalog of its own.
        if gateway.memory().is_overdrawn()
            && let Some(oldest) = moments.first_entry()
            && oldest.get().state.catalog.version() != head.state.catalog.version()
        {
            oldest.remove();
        }
    }
}

/// Whether a `moment` of this `age` is kept, so that each time within the `history` has one at most a minute before it.
fn is_due(moment: i64, age: i64, history: i64) -> bool {
    if moment % MINUTE == 0 { age < history + MINUTE } else { age < RECENT.min(history + INTERVAL) }
}

/// The last step before `time`, without its changes, if the stream still has it.
fn step_before(stream: &Stream, time: i64) -> Option<Arc<Step>> {
    let first_after = stream.first_where(Position(0), |step| step.entry.time >= time)?;
    let step =
        stream.at(Position(first_after.0.checked_sub(1)?)).filter(|it| it.entry.time < time)?;
    let entry = Entry { time: step.entry.time, ..Entry::default() };
    Some(Arc::new(Step { position: step.position, entry, state: step.state.clone() }))
}

#[test]
fn every_time_within_the_history_has_a_moment_and_those_are_few() {
    for (history, most) in [(5, 3), (90, 12), (900, 27), (3600, 72)] {
        for now in (7200..7260).map(|it| it * SECOND) {
            let all = (0..=now).step_by(INTERVAL as usize);
            let kept = Vec::from_iter(all.filter(|&it| is_due(it, now - it, history * SECOND)));
            for time in (0..=history).map(|ago| now - ago * SECOND) {
                assert!(
                    kept.iter().any(|&it| it <= time && time - it <= MINUTE),
                    "{history}, {time}"
                );
            }
            assert!(kept.len() <= most, "{history}: {}", kept.len());
        }
    }
}
