//! A worker's one budget of processor time for bulk work. See `journal/one-budget.md`.
//!
//! With no clients there is no limit. Beside clients, all kinds of [`Work`] share a rate that follows the machine's idle
//! time ([`Load`]). Each kind also has a floor, so that it ends on a saturated worker, and no kind starves another.
//!
//! Work comes in pieces of a few milliseconds. A piece waits before it begins, while it holds no lock, and is charged the
//! processor time that its thread then takes. Nothing is learned from clients' delays, so no overload can pass for usual.
//!
//! While the machine has idle time, pieces that take no lock run on *idle threads*, which the system stops as soon as any
//! other wants their core. Those get next to nothing on a busy machine, so otherwise ordinary threads do the work.

mod ledger;
mod load;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};

use self::ledger::{Booking, Ledger};
pub use self::load::Load;
use crate::Host;
use crate::host::thread_time;
use crate::threads::{Job, Pool};

/// The runtime's timers are no finer than this. A shorter wait is added to the next piece's.
const LEAST_WAIT: Duration = Duration::from_millis(1);

/// A kind of bulk work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// Reading a table for a new index.
    Scan,
    /// Sorting its entries, and writing them to files.
    Packing,
    /// Reading for a heavy key that no reader waits for, or for a migration's checks.
    Lookup,
    /// Storing the rows of a staged `COPY`, or of a table that a migration fills.
    Load,
    /// Reading, sorting and writing a shard that is copied, repaired or divided.
    Copy,
    /// The engine's compactions.
    Compaction,
    /// Loading a shard of an index into memory.
    Segment,
}

impl Work {
    const ALL: [Work; 7] = [
        Work::Scan,
        Work::Packing,
        Work::Lookup,
        Work::Load,
        Work::Copy,
        Work::Compaction,
        Work::Segment,
    ];

    /// The part of the worker's threads that it gets however busy the machine is. A backfill is two kinds. A copy gets
    /// the most, since its shard may be short of a replica, and so do segments, which make reads cheaper.
    pub fn floor(self) -> f32 {
        match self {
            Work::Scan | Work::Packing => 1.0 / 32.0,
            Work::Lookup | Work::Load | Work::Compaction => 1.0 / 16.0,
            Work::Copy | Work::Segment => 1.0 / 8.0,
        }
    }
}

/// The budget. Clones share it.
#[derive(Clone)]
pub struct Bulk(Arc<Shared>);

struct Shared {
    /// Simulated work takes no time, so it never waits.
    is_real: bool,
    threads: usize,
    has_clients: AtomicBool,
    load: Mutex<Load>,
    ledger: Mutex<Ledger>,
    idle_threads: OnceLock<Pool>,
    ordinary_threads: Pool,
    spent_micros: [Counter; Work::ALL.len()],
    waited_micros: [Counter; Work::ALL.len()],
    share_percent: Gauge,
    idle_percent: Gauge,
}

/// The right to do one piece of work.
pub struct Turn {
    bulk: Bulk,
    work: Work,
    booking: Option<Booking>,
}

impl Bulk {
    pub(crate) fn new(host: &Host) -> Bulk {
        let threads = tokio::runtime::Handle::current().metrics().num_workers();
        let by_kind = |name, help| {
            let family: Family<[(&str, String); 1], Counter> = host.metric(name, help);
            let label = |work| [("kind", format!("{work:?}").to_lowercase())];
            Work::ALL.map(|work| family.get_or_create(&label(work)).clone())
        };
        let bulk = Bulk(Arc::new(Shared {
            is_real: host.has_threads(),
            threads,
            has_clients: AtomicBool::new(false),
            load: Mutex::new(Load::NONE),
            ledger: Mutex::new(Ledger::new(threads, Instant::now())),
            idle_threads: OnceLock::new(),
            // One more may be waiting for the disk.
            ordinary_threads: Pool::ordinary(threads + 1),
            spent_micros: by_kind("bulk_microseconds", "Processor time of bulk work"),
            waited_micros: by_kind(
                "bulk_waited_microseconds",
                "How long pieces of bulk work have waited for their budget",
            ),
            share_percent: host.metric(
                "backfill_share_percent",
                "The part of the worker's threads that all bulk work may use, besides its floors",
            ),
            idle_percent: host
                .metric("machine_idle_percent", "The idle part of the worker's cores or quota"),
        }));
        bulk.publish();
        bulk
    }

    /// Lets it have threads that run only on a core with nothing else to do. `start_thread` makes one.
    pub fn use_idle_threads(&self, start_thread: fn(Job)) {
        self.0.idle_threads.get_or_init(|| Pool::new(self.0.threads + 1, start_thread));
    }

    /// Whether any client could be kept waiting.
    pub fn has_clients(&self) -> bool {
        self.0.has_clients.load(Relaxed)
    }

    /// Tells it that.
    pub fn set_has_clients(&self, has_clients: bool) {
        self.0.has_clients.store(has_clients, Relaxed);
        self.publish();
    }

    /// Tells it how busy the last [interval](Load::INTERVAL) was.
    pub fn observe(&self, load: Load) {
        self.0.load.lock().follow(load);
        self.publish();
    }

    /// The part of the worker's threads that it may use now, up to 1.
    pub fn share(&self) -> f32 {
        if self.has_clients() { self.0.load.lock().share().min(1.0) } else { 1.0 }
    }

    fn publish(&self) {
        let load = *self.0.load.lock();
        self.0.ledger.lock().set_share(load.share());
        self.0.share_percent.set((self.share() * 100.0) as i64);
        self.0.idle_percent.set((load.idle * 100.0) as i64);
    }

    /// Gives `work` at least this `share` of the threads until the next call, if that is above its usual floor. It is for
    /// work whose delay would cost clients more than its processor time. The share may be infinite.
    pub fn set_floor(&self, work: Work, share: f32) {
        self.0.ledger.lock().set_floor(work, share, Instant::now());
    }

    /// Books a piece whose cost is known, or else like that of the last ones. Gives how long it is to wait.
    fn book(&self, work: Work, cost: Option<Duration>) -> (Turn, Duration) {
        let is_limited = self.0.is_real && self.has_clients();
        let booking = is_limited.then(|| self.0.ledger.lock().book(work, cost, Instant::now()));
        let wait = booking.as_ref().map(|it| it.wait).filter(|&wait| wait >= LEAST_WAIT);
        (Turn { bulk: self.clone(), work, booking }, wait.unwrap_or_default())
    }

    /// Waits until a piece of `work` may begin.
    pub async fn turn(&self, work: Work) -> Turn {
        self.wait(self.book(work, None)).await
    }

    async fn wait(&self, (turn, wait): (Turn, Duration)) -> Turn {
        if !wait.is_zero() {
            self.0.waited_micros[turn.work as usize].inc_by(wait.as_micros() as u64);
            tokio::time::sleep(wait).await;
        }
        turn
    }

    /// Waits until `work` has paid for what it has done so far.
    pub async fn rest(&self, work: Work) {
        self.wait(self.book(work, Some(Duration::ZERO))).await;
    }

    /// Has `work` pay for the time that `future` takes in its task. That is to [rest](Self::rest) where it holds no lock.
    pub async fn pay_for<T>(&self, work: Work, future: impl Future<Output = T>) -> T {
        let mut future = std::pin::pin!(future);
        std::future::poll_fn(|context| self.turn_now(work).spend(|| future.as_mut().poll(context)))
            .await
    }

    /// A turn for a piece that cannot wait. The next ones wait for it instead.
    pub fn turn_now(&self, work: Work) -> Turn {
        self.book(work, Some(Duration::ZERO)).0
    }

    /// Pays for a piece that the calling thread has done, and blocks until it may do another.
    pub fn pay(&self, work: Work, cost: Duration) {
        let (turn, wait) = self.book(work, Some(cost));
        turn.settle(cost);
        self.0.waited_micros[work as usize].inc_by(wait.as_micros() as u64);
        std::thread::sleep(wait);
    }

    pub(crate) async fn run<T: Send + 'static>(
        &self,
        work: Work,
        piece: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let turn = self.turn(work).await;
        let is_idle = |_: &_| self.has_clients() && self.0.load.lock().has_idle_time();
        let pool = self.0.idle_threads.get().filter(is_idle).unwrap_or(&self.0.ordinary_threads);
        // An idle thread must not take the ledger's lock.
        let (result, cost) = pool.run(move || timed(piece)).await;
        turn.settle(cost);
        result
    }
}

impl Turn {
    /// Does the piece on the calling thread, and pays for it.
    pub fn spend<T>(self, piece: impl FnOnce() -> T) -> T {
        if !self.bulk.0.is_real {
            return piece();
        }
        let (result, cost) = timed(piece);
        self.settle(cost);
        result
    }

    /// Pays for a piece that was done elsewhere. A turn that is only dropped pays what the last pieces did.
    pub fn settle(self, cost: Duration) {
        self.bulk.0.spent_micros[self.work as usize].inc_by(cost.as_micros() as u64);
        if let Some(booking) = self.booking {
            self.bulk.0.ledger.lock().settle(booking, cost, Instant::now());
        }
    }
}

fn timed<T>(piece: impl FnOnce() -> T) -> (T, Duration) {
    let before = thread_time();
    (piece(), thread_time() - before)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn saturate(bulk: &Bulk) {
        (0..100).for_each(|_| bulk.observe(Load { idle: 0.0, serving: 1.0 }));
    }

    #[tokio::test]
    async fn work_waits_only_beside_clients() {
        let bulk = Host::real().bulk().clone();
        saturate(&bulk);
        let last_wait = || {
            let book = |_| bulk.book(Work::Scan, Some(Duration::from_secs(1))).1;
            Vec::from_iter((0..1000).map(book))[999]
        };
        assert_eq!((bulk.share(), last_wait()), (1.0, Duration::ZERO));
        bulk.set_has_clients(true);
        assert!(bulk.share() == 0.0 && !last_wait().is_zero());
    }

    #[tokio::test]
    async fn work_goes_on_where_idle_threads_never_run() {
        let host = Host::real();
        host.bulk().use_idle_threads(std::mem::forget);
        host.in_bulk(Work::Copy, || ()).await;
        host.bulk().set_has_clients(true);
        saturate(host.bulk());
        host.in_bulk(Work::Copy, || ()).await;
    }
}
