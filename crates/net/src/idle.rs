//! Gives background work the time that clients leave, and a floor so that it ends. See `journal/idle-time.md`.
//!
//! **Work that holds no lock** runs on *idle threads*, which the system stops as soon as any other wants their core.
//! Where every core is busy they get next to nothing, and without privileges they can never be raised again. So they get
//! work only while a probe has just found time for them. Otherwise ordinary threads do it, and rest for as much of the
//! time as this node's tasks are busy. A node that is idle on a busy machine therefore does not rest.
//!
//! **Work that takes the locks of reads** stays in its task, and begins a slice only when no other task is ready. Where
//! cores are scarce it also leaves gaps for the idle threads, which would otherwise never run.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, sleep_until};
use weir_types::fuel;

use crate::Host;
use crate::threads::{Job, Pool};

/// However busy a node is, background work may have one part in this many of each thread.
const FLOOR: u32 = 8;
/// The processor time of a probe. It must outlast the first two ticks, which even a thread that is to starve may get.
const PROBE: Duration = Duration::from_millis(10);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// How long the result of a probe holds, from its start: until the next has had time to succeed.
const PROBE_HOLDS: Duration = PROBE_INTERVAL.saturating_add(PROBE.saturating_mul(2 * FLOOR));
/// How busy the tasks are is measured over at least this long.
const LOAD_PERIOD: Duration = Duration::from_millis(100);
/// The runtime's timers are no finer than this.
const LEAST_REST: Duration = Duration::from_millis(1);
/// A task that yields and is back so soon has waited for no other, or for one hit.
const EMPTY_ROUND: Duration = Duration::from_micros(25);

pub(crate) struct IdleTime {
    start_thread: Option<fn(Job)>,
    idle: Option<Pool>,
    ordinary: Pool,
    /// For the pieces that ordinary threads have been given, and those that are resting before that.
    places: Semaphore,
    supply: Mutex<Supply>,
    /// Each piece and each probe that idle threads have been given has a clone.
    at_idle_threads: Arc<()>,
    /// Are held by the tasks that have the next turns. There is one for each thread.
    next_turns: Semaphore,
    idle_micros: Counter,
    ordinary_micros: Counter,
}

/// Decides where the next piece runs, and when.
struct Supply {
    /// How many threads run the node's tasks.
    threads: u32,
    /// Until when idle threads may be given work.
    has_idle_time_until: Instant,
    /// When the next probe may start. There is none while one is running.
    next_probe: Option<Instant>,
    probe_fails_at: Instant,
    /// Whether the last probe had to wait for a core.
    are_cores_scarce: bool,
    /// The work since the last probe. A little is not worth one.
    unprobed: Duration,
    /// When ordinary threads may begin their next piece.
    rests_until: Instant,
    /// The part of the time that tasks left in the last period, and when that ended, with their busy time by then.
    spare: f32,
    measured: (Instant, Duration),
}

impl Supply {
    fn new(threads: u32, now: Instant, busy: Duration) -> Supply {
        Supply {
            threads,
            has_idle_time_until: now,
            next_probe: Some(now),
            probe_fails_at: now,
            are_cores_scarce: true,
            unprobed: Duration::ZERO,
            rests_until: now,
            spare: 1.0,
            measured: (now, busy),
        }
    }

    /// Takes note of a piece that has `cost` so much, and says whether to start a probe.
    fn calls_for_probe(&mut self, now: Instant, cost: Duration) -> bool {
        self.unprobed += cost;
        let is_due = self.unprobed >= PROBE && self.next_probe.is_some_and(|it| it <= now);
        if is_due {
            (self.unprobed, self.next_probe) = (Duration::ZERO, None);
            self.probe_fails_at = now + PROBE * FLOOR;
        }
        is_due
    }

    fn note_probe(&mut self, began: Instant, ended: Instant) {
        let has_idle_time = ended - began <= PROBE * FLOOR;
        self.has_idle_time_until = if has_idle_time { began + PROBE_HOLDS } else { began };
        self.next_probe = Some(began + PROBE_INTERVAL);
        self.are_cores_scarce = ended - began > PROBE * 3 / 2;
    }

    /// Whether idle threads that have work need a core to be left to them. A probe that is past hope does not.
    fn wants_gap(&self, now: Instant) -> bool {
        self.are_cores_scarce && now < self.has_idle_time_until.max(self.probe_fails_at)
    }

    /// Has ordinary threads rest for a piece that one has run since `began`. The tasks have been `busy` for so long in all.
    fn charge(&mut self, (began, now): (Instant, Instant), cost: Duration, busy: Duration) {
        let (since, busy_before) = self.measured;
        if now - since >= LOAD_PERIOD {
            self.spare = 1.0 - busy.saturating_sub(busy_before).div_duration_f32(now - since);
            self.measured = (now, busy);
        }
        let cores = self.spare.max(1.0 / FLOOR as f32) * self.threads as f32;
        self.rests_until = self.rests_until.max(began) + cost.div_f32(cores);
    }
}

impl IdleTime {
    pub fn new(host: &Host, start_thread: Option<fn(Job)>) -> Arc<IdleTime> {
        let threads = tokio::runtime::Handle::current().metrics().num_workers();
        // One more may be waiting for the disk.
        let at_once = threads + 1;
        Arc::new(IdleTime {
            start_thread,
            idle: start_thread.map(|start| Pool::new(at_once, start)),
            ordinary: Pool::ordinary(at_once),
            places: Semaphore::new(at_once),
            supply: Mutex::new(Supply::new(threads as u32, Instant::now(), host.busy_time())),
            at_idle_threads: Arc::default(),
            next_turns: Semaphore::new(threads),
            idle_micros: host.metric(
                "background_idle_microseconds",
                "Processor time of background work on cores that had nothing else to do",
            ),
            ordinary_micros: host.metric(
                "background_ordinary_microseconds",
                "Processor time of background work that was short, or found no idle core",
            ),
        })
    }

    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        host: &Host,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let timed = move || {
            let before = thread_time();
            (work(), thread_time() - before)
        };
        let has_idle_time = Instant::now() < self.supply.lock().has_idle_time_until;
        let (result, cost) = match self.idle.as_ref().filter(|_| has_idle_time) {
            Some(idle) => {
                let _counted = self.at_idle_threads.clone();
                let (result, cost) = idle.run(timed).await;
                self.idle_micros.inc_by(cost.as_micros() as u64);
                (result, cost)
            }
            None => {
                let _place = self.places.acquire().await;
                let rests_until = self.supply.lock().rests_until;
                if rests_until > Instant::now() + LEAST_REST {
                    sleep_until(rests_until).await;
                }
                let began = Instant::now();
                let (result, cost) = self.ordinary.run(timed).await;
                self.ordinary_micros.inc_by(cost.as_micros() as u64);
                self.supply.lock().charge((began, Instant::now()), cost, host.busy_time());
                (result, cost)
            }
        };
        if let Some(start_thread) = self.start_thread
            && self.supply.lock().calls_for_probe(Instant::now(), cost)
        {
            tokio::spawn(self.clone().probe(start_thread));
        }
        result
    }

    async fn probe(self: Arc<Self>, start_thread: fn(Job)) {
        let spin = || {
            let until = thread_time() + PROBE;
            while thread_time() < until {}
            Instant::now()
        };
        let (began, _counted) = (Instant::now(), self.at_idle_threads.clone());
        let ended = Pool::new(1, start_thread).run(spin).await;
        self.supply.lock().note_probe(began, ended);
    }

    pub async fn turn(&self) {
        let _is_next = self.next_turns.acquire().await;
        let due = Instant::now() + Duration::from_nanos(fuel::SLICE) * FLOOR;
        if Arc::strong_count(&self.at_idle_threads) > 1
            && self.supply.lock().wants_gap(Instant::now())
        {
            sleep(LEAST_REST).await;
        }
        loop {
            // The runtime comes back to a task that yields only once it has looked at its sockets.
            let began = Instant::now();
            tokio::task::yield_now().await;
            let now = Instant::now();
            if now - began <= EMPTY_ROUND || now >= due {
                return;
            }
        }
    }
}

/// The processor time that the calling thread has had.
pub(crate) fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use super::*;

    const PIECE: Duration = Duration::from_millis(2);

    #[test]
    fn idle_threads_get_work_only_while_a_probe_has_found_time() {
        let start = Instant::now();
        let mut supply = Supply::new(1, start, Duration::ZERO);
        let pieces = (1..).find(|_| supply.calls_for_probe(start, PIECE));
        assert_eq!((pieces, supply.has_idle_time_until), (Some(5), start));
        assert!(!supply.calls_for_probe(start + 9 * PROBE_INTERVAL, PROBE), "one is running");

        supply.note_probe(start, start + 3 * PROBE);
        let next = start + PROBE_INTERVAL;
        assert!(!supply.calls_for_probe(next - PIECE, PIECE));
        assert!(supply.calls_for_probe(next, PIECE));
        // If that one never ends, the first lapses by itself.
        assert!(
            (next + FLOOR * PROBE..next + PROBE_INTERVAL).contains(&supply.has_idle_time_until)
        );
        supply.note_probe(next, next + (FLOOR + 1) * PROBE);
        assert!(supply.has_idle_time_until <= next);
    }

    #[test]
    fn ordinary_threads_take_what_the_tasks_leave_and_at_least_the_floor() {
        let percent_beside = |load: f32| {
            let start = Instant::now();
            let (mut supply, mut now) = (Supply::new(1, start, Duration::ZERO), start);
            for _ in 0..10_000 {
                let began = now.max(supply.rests_until);
                now = began + PIECE;
                supply.charge((began, now), PIECE, (now - start).mul_f32(load));
            }
            ((PIECE * 10_000).div_duration_f32(now - start) * 100.0).round() as u32
        };
        assert_eq!([0.0, 0.7, 1.0].map(percent_beside), [100, 30, 13]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_turn_comes_when_no_other_task_is_ready_or_else_at_the_floor() {
        let (host, slice) = (Host::real(), Duration::from_nanos(fuel::SLICE));
        for (busy_rounds, expected) in [(0, 1), (3, 4), (1000, FLOOR)] {
            let (mut turn, mut rounds) = (std::pin::pin!(host.idle_turn()), 0);
            while turn.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
                rounds += 1;
                tokio::time::advance(slice * u32::from(rounds <= busy_rounds)).await;
            }
            assert_eq!(rounds, expected);
        }
    }

    #[tokio::test]
    async fn work_goes_on_where_idle_threads_never_run() {
        let host = Host::real();
        host.use_idle_threads(std::mem::forget);
        for _ in 0..4 {
            let spin = || {
                let until = thread_time() + PROBE;
                while thread_time() < until {}
            };
            host.when_idle(spin).await;
        }
    }
}
