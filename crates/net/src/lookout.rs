//! Finds the slow calls of all a node's links, with one timer. That runs only while some call has a [patience](crate::Patience).
//!
//! It also times pings, which wait for no gap and no work. So they tell what the network and the peers' threads take, and
//! how soon a peer that says nothing has stalled, however long calls take.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::calls::Standards;
use crate::{Hedging, Stage, Waits, caller::Caller};

/// No call is slow sooner.
const LEAST_HEDGE_DELAY: Duration = Duration::from_millis(15);
/// A peer is silent after so many round trips. On virtual machines, about one trip in a hundred takes six times the median.
const SILENT_TRIPS: u32 = 8;
const REVIEWS_PER_SILENCE: u32 = 4;
/// While it has calls, a node times one of its links this often. The round trip is the median of so many of the last.
const PING_INTERVAL: Duration = Duration::from_millis(50);
const KEPT_PINGS: usize = 9;

pub struct Lookout {
    waits: Waits,
    state: Mutex<State>,
    /// Copies of the delay of its hedging, and of the round trip.
    delay_micros: AtomicU64,
    trip_micros: AtomicU64,
}

struct State {
    /// The links that are due a review. The task ends when there are none.
    links: Vec<Arc<Caller>>,
    /// It is the node's, so that a slow link is slow beside the others, and all share one budget.
    hedging: Hedging,
    pings: VecDeque<Duration>,
    /// When it last timed a link, and how often it has.
    timed: Instant,
    timings: usize,
}

impl Lookout {
    pub fn new(waits: Waits) -> Self {
        let (hedging, timed) = (Hedging::new(LEAST_HEDGE_DELAY), Instant::now());
        let state = State { links: Vec::new(), hedging, pings: VecDeque::new(), timed, timings: 0 };
        Lookout {
            waits,
            state: Mutex::new(state),
            delay_micros: AtomicU64::new(LEAST_HEDGE_DELAY.as_micros() as u64),
            trip_micros: AtomicU64::new(0),
        }
    }

    /// How long an ordinary call may take before it is slow.
    pub fn delay(&self) -> Duration {
        Duration::from_micros(self.delay_micros.load(Relaxed))
    }

    /// How long a typical ping takes.
    pub fn round_trip(&self) -> Duration {
        Duration::from_micros(self.trip_micros.load(Relaxed))
    }

    /// How long a peer may say nothing before it is silent.
    pub fn silence(&self) -> Duration {
        (self.round_trip() * SILENT_TRIPS).max(LEAST_HEDGE_DELAY).min(self.delay())
    }

    /// Reviews `link` until that needs no more.
    pub fn watch(self: &Arc<Self>, link: Arc<Caller>) {
        let links = &mut self.state.lock().links;
        if links.is_empty() {
            let lookout = self.clone();
            tokio::spawn(async move {
                loop {
                    sleep(lookout.silence() / REVIEWS_PER_SILENCE).await;
                    if !lookout.review() {
                        return;
                    }
                }
            });
        }
        links.push(link);
    }

    /// Says whether any link is left.
    fn review(&self) -> bool {
        let State { links, hedging, pings, timed, timings } = &mut *self.state.lock();
        let (now, silence) = (Instant::now(), self.silence());
        let to_be_timed = (now - *timed >= PING_INTERVAL).then(|| {
            (*timed, *timings) = (now, timings.wrapping_add(1));
            Arc::as_ptr(&links[*timings % links.len()])
        });
        let (mut answered, mut took) = (0, Duration::ZERO);
        links.retain(|link| {
            let is_to_be_timed = Some(Arc::as_ptr(link)) == to_be_timed;
            let review = link.review(Standards { hedging, silence, is_to_be_timed }, now);
            review.ping_took.inspect(|&took| self.note_ping(pings, took));
            (answered, took) = (answered + review.answered, took + review.took);
            review.is_due_again
        });
        hedging.answered_all(answered, took);
        self.delay_micros.store(hedging.delay().as_micros() as u64, Relaxed);
        !links.is_empty()
    }

    fn note_ping(&self, pings: &mut VecDeque<Duration>, took: Duration) {
        self.waits.note(Stage::Ping, || took);
        pings.truncate(KEPT_PINGS - 1);
        pings.push_front(took);
        let mut sorted = Vec::from(pings.clone());
        sorted.sort_unstable();
        self.trip_micros.store(sorted[(sorted.len() - 1) / 2].as_micros() as u64, Relaxed);
    }
}
