//! Finds the slow calls of all a node's links, with one timer. That runs only while some call has a [patience](crate::Patience).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{Hedging, caller::Caller};

/// No call is slow sooner.
const LEAST_HEDGE_DELAY: Duration = Duration::from_millis(15);
const REVIEWS_PER_DELAY: u32 = 4;
/// The round trip goes by about so many calls, or by the last two reviews if those have had more.
const AVERAGED_TRIPS: u32 = 256;

pub struct Lookout {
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
}

impl Default for Lookout {
    fn default() -> Self {
        let state =
            State { links: Vec::new(), hedging: Hedging::new(LEAST_HEDGE_DELAY), log_trip: 0.0 };
        Lookout {
            state: Mutex::new(state),
            delay_micros: AtomicU64::new(LEAST_HEDGE_DELAY.as_micros() as u64),
        }
    }
}

impl Lookout {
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
        let (State { links, hedging, log_trip }, now) = (&mut *self.state.lock(), Instant::now());
        let (mut answered, mut took, mut log_took) = (0, Duration::ZERO, 0.0);
        links.retain(|link| {
            let review = link.review(hedging, now);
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
