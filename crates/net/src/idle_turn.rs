//! Lets background work that takes the locks of reads stay in its task, and begin a slice only when no other task is ready.
//! See `journal/idle-time.md`.

use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::Instant;
use weir_types::fuel;

/// However busy a thread is, such work may have one slice in this many.
const FLOOR: u32 = 8;
/// A task that yields and is back so soon has waited for no other, or for one hit.
const EMPTY_ROUND: Duration = Duration::from_micros(25);

/// Its permits are held by the tasks that have the next turns. There is one for each thread.
pub(crate) struct IdleTurns(Semaphore);

impl IdleTurns {
    pub fn new() -> IdleTurns {
        IdleTurns(Semaphore::new(tokio::runtime::Handle::current().metrics().num_workers()))
    }

    pub async fn next(&self) {
        let _is_next = self.0.acquire().await;
        let due = Instant::now() + Duration::from_nanos(fuel::SLICE) * FLOOR;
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

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_turn_comes_when_no_other_task_is_ready_or_else_at_the_floor() {
    use std::task::{Context, Waker};

    let (host, slice) = (crate::Host::real(), Duration::from_nanos(fuel::SLICE));
    for (busy_rounds, expected) in [(0, 1), (3, 4), (1000, FLOOR)] {
        let (mut turn, mut rounds) = (std::pin::pin!(host.idle_turn()), 0);
        while turn.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
            rounds += 1;
            tokio::time::advance(slice * u32::from(rounds <= busy_rounds)).await;
        }
        assert_eq!(rounds, expected);
    }
}
