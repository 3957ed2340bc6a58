//! Finds the slow calls of all a node's links, with one timer. That runs only while some call has a [patience](crate::Patience).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{Hedging, Stage, Waits, caller::Caller};

/// No call is slow sooner.
const LEAST_HEDGE_DELAY: Duration = Duration::from_millis(15);
const REVIEWS_PER_DELAY: u32 = 4;
/// The round trip goes by about so many calls, or by the last two reviews if those have had more.
const AVERAGED_TRIPS: u32 = 256;
/// While it has calls, a node times one of its links this often.
const PING_INTERVAL: Duration = Duration::from_millis(50);

pub struct Lookout {
    waits: Waits,
    state: Mutex<State>,
    /// A copy of the delay of its hedging.
    delay_micros: AtomicU64,
}

struct State {
    /// The links that are due a review. The task ends when there are none.
    links: Vec<Arc<Caller>>,
    /// It is the node's, so that a slow link is slow beside the others, and all share one budget.
    hedging: Hedging,
    /// A moving average of the logarithms of calls' microseconds. A few costly calls hardly move it.
    log_trip: f32,
    /// When it last timed a link, and how often it has.
    timed: Instant,
    timings: usize,
}

impl Lookout {
    pub fn new(waits: Waits) -> Self {
        let (hedging, timed) = (Hedging::new(LEAST_HEDGE_DELAY), Instant::now());
        let state = State { links: Vec::new(), hedging, log_trip: 0.0, timed, timings: 0 };
        Lookout {
            waits,
            state: Mutex::new(state),
            delay_micros: AtomicU64::new(LEAST_HEDGE_DELAY.as_micros() as u64),
        }
    }

    /// How long an ordinary call may take before it is slow.
    pub fn delay(&self) -> Duration {
        Duration::from_micros(self.delay_micros.load(Relaxed))
    }

    /// How long a typical call takes.
    pub fn round_trip(&self) -> Duration {
        Duration::from_micros(self.state.lock().log_trip.exp() as u64)
    }

    /// Reviews `link` until that needs no more.
    pub fn watch(self: &Arc<Self>, link: Arc<Caller>) {
        let links = &mut self.state.lock().links;
        if links.is_empty() {
            let lookout = self.clone();
            tokio::spawn(async move {
                loop {
                    sleep(lookout.delay() / REVIEWS_PER_DELAY).await;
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
        let (State { links, hedging, log_trip, timed, timings }, now) =
            (&mut *self.state.lock(), Instant::now());
        let to_be_timed = (now - *timed >= PING_INTERVAL).then(|| {
            (*timed, *timings) = (now, timings.wrapping_add(1));
            Arc::as_ptr(&links[*timings % links.len()])
        });
        let (mut answered, mut took, mut log_took) = (0, Duration::ZERO, 0.0);
        links.retain(|link| {
            let review = link.review(hedging, now, Some(Arc::as_ptr(link)) == to_be_timed);
            review.ping_took.inspect(|took| self.waits.note(Stage::Ping, || *took));
            (answered, took) = (answered + review.answered, took + review.took);
            log_took += review.log_took;
            review.is_due_again
        });
        hedging.answered_all(answered, took);
        *log_trip +=
            (log_took - *log_trip * answered as f32) / AVERAGED_TRIPS.max(2 * answered) as f32;
        self.delay_micros.store(hedging.delay().as_micros() as u64, Relaxed);
        !links.is_empty()
    }
}
