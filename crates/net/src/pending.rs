//! Bounds the connections of one port that have yet to prove who they are, in number and in time.
//!
//! When the port has as many as it may, a newcomer takes the place of the one that has waited longest,
//! as in a SYN cache. So idle connections cannot shut out a real client.
//! But each has a short grace first, so that a burst of real clients waits in the listener's backlog
//! instead of evicting one another.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until, timeout_at};

/// How long a connection has to prove itself, even on a port with room to spare.
const TIME_LIMIT: Duration = Duration::from_secs(15);
/// The grace is such that a full port still takes this many newcomers a second.
const EVICTIONS_PER_SECOND: u32 = 1024;
/// The grace of a client that has begun to log in. That takes work at both ends, and round trips.
const LOGIN_GRACE: Duration = Duration::from_secs(3);

/// The unproven connections of one port.
pub struct PendingConnections {
    slots: Arc<Semaphore>,
    grace: Duration,
    queue: Arc<Mutex<Queue>>,
}

#[derive(Default)]
struct Queue {
    /// How to evict each connection, by the end of its grace and then its number.
    evictions: BTreeMap<(Instant, u64), Arc<Notify>>,
    admitted: u64,
}

/// The place of one connection. It is dropped once that has proved itself, or has ended.
pub struct Pending {
    queue: Arc<Mutex<Queue>>,
    /// Its key in the queue, and its deadline.
    place: Mutex<((Instant, u64), Instant)>,
    grace: Duration,
    evicted: Arc<Notify>,
    _slot: OwnedSemaphorePermit,
}

impl PendingConnections {
    /// Room for `capacity` of them.
    pub fn new(capacity: usize) -> PendingConnections {
        assert!(capacity > 0, "a port must admit someone");
        let grace = Duration::from_secs(capacity as u64) / EVICTIONS_PER_SECOND;
        PendingConnections {
            slots: Arc::new(Semaphore::new(capacity)),
            grace,
            queue: Arc::default(),
        }
    }

    /// A place for a connection that has just been accepted. The port accepts no other meanwhile.
    pub async fn admit(&self) -> Pending {
        let slot = self.free_slot().await;
        let (now, evicted, mut queue) =
            (Instant::now(), Arc::new(Notify::new()), self.queue.lock());
        queue.admitted += 1;
        let key = (now + self.grace, queue.admitted);
        queue.evictions.insert(key, evicted.clone());
        let (queue, place) = (self.queue.clone(), Mutex::new((key, now + TIME_LIMIT)));
        Pending { queue, place, grace: self.grace, evicted, _slot: slot }
    }

    async fn free_slot(&self) -> OwnedSemaphorePermit {
        let acquire =
            async || self.slots.clone().acquire_owned().await.expect("it is never closed");
        if self.slots.available_permits() > 0 {
            return acquire().await;
        }
        while let Some(graced_until) = self.evict_one() {
            if let Ok(slot) = timeout_at(graced_until, acquire()).await {
                return slot;
            }
        }
        // The slot comes free only when the evicted connection has been closed.
        acquire().await
    }

    /// Evicts the connection whose grace ended first. If none has ended, says when one will.
    fn evict_one(&self) -> Option<Instant> {
        let mut queue = self.queue.lock();
        let first = queue.evictions.first_entry()?;
        let (graced_until, _) = *first.key();
        if graced_until > Instant::now() {
            return Some(graced_until);
        }
        first.remove().notify_one();
        None
    }
}

impl Pending {
    /// Runs `work`, unless the connection is evicted or runs out of time first.
    pub async fn run<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            outcome = work => Some(outcome),
            () = self.ended() => None,
        }
    }

    /// Returns when the connection has to be closed.
    pub async fn ended(&self) {
        loop {
            let deadline = self.place.lock().1;
            if deadline <= Instant::now() {
                return;
            }
            tokio::select! {
                biased;
                () = self.evicted.notified() => return,
                () = sleep_until(deadline) => {}
            }
        }
    }

    /// Notes that the client has begun to log in. Those that have not are evicted first.
    pub fn begin_login(&self) {
        self.requeue(LOGIN_GRACE.max(self.grace));
    }

    /// Treats it as a newcomer again, after a whole request of the kind that anyone may make.
    pub fn renew(&self) {
        self.requeue(self.grace);
        self.place.lock().1 = Instant::now() + TIME_LIMIT;
    }

    fn requeue(&self, grace: Duration) {
        let ((key, _), mut queue) = (&mut *self.place.lock(), self.queue.lock());
        // One that has been evicted stays so, since a newcomer is waiting for its slot.
        if let Some(evicted) = queue.evictions.remove(key) {
            key.0 = Instant::now() + grace;
            queue.evictions.insert(*key, evicted);
        }
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        self.queue.lock().evictions.remove(&self.place.get_mut().0);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_newcomer_replaces_the_oldest_that_is_not_logging_in_once_its_grace_is_over() {
        let (port, start) = (PendingConnections::new(3), Instant::now());
        let (logging_in, oldest, newer) =
            (port.admit().await, port.admit().await, port.admit().await);
        logging_in.begin_login();
        let closed = async move {
            oldest.ended().await;
            start.elapsed()
        };
        let (_newcomer, closed_after) = tokio::join!(port.admit(), closed);
        assert!((port.grace..LOGIN_GRACE).contains(&closed_after), "{closed_after:?}");
        assert!([logging_in, newer].iter().all(|it| it.ended().now_or_never().is_none()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_has_a_limited_time_from_its_last_whole_request() {
        let (pending, start) = (PendingConnections::new(1).admit().await, Instant::now());
        let request_and_silence = async {
            tokio::time::sleep(TIME_LIMIT / 3).await;
            pending.renew();
            std::future::pending::<()>().await
        };
        assert_eq!(pending.run(request_and_silence).await, None);
        assert_eq!(start.elapsed(), TIME_LIMIT / 3 + TIME_LIMIT);
    }
}
