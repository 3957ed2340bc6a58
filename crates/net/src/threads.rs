//! Bounds the threads that one kind of blocking work takes.
//!
//! A limit on how many pieces run at once does not. The runtime starts a thread whenever none is asleep, and on a
//! busy machine many are only waiting for a core. It then uses them all in turn, and each holds memory that is on no lease.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use crate::host::{Host, tidy_thread};

/// How long a thread stays in its group with nothing to do.
const LINGER: Duration = Duration::from_millis(50);

/// Something for a thread to do.
pub type Job = Box<dyn FnOnce() + Send>;

/// Some of a host's threads for blocking work. Clones share them.
#[derive(Clone)]
pub struct ThreadGroup {
    host: Host,
    pool: Pool,
}

impl ThreadGroup {
    /// At most `count` threads.
    pub fn new(host: &Host, count: usize) -> Self {
        Self { host: host.clone(), pool: Pool::ordinary(count) }
    }

    /// Like [`Host::blocking`]. If every thread is taken, the first that is done goes on with `work`.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        match self.host.has_threads() {
            true => self.pool.run(work).await,
            false => self.host.blocking(work).await,
        }
    }
}

/// Real threads, and the jobs that wait for them.
#[derive(Clone)]
pub(crate) struct Pool {
    start_thread: fn(Job),
    queue: Arc<Mutex<Queue>>,
    has_job: Arc<Condvar>,
}

struct Queue {
    /// How many more threads may be taken.
    spare: usize,
    jobs: VecDeque<Job>,
}

impl Pool {
    pub fn new(count: usize, start_thread: fn(Job)) -> Self {
        let queue = Queue { spare: count, jobs: VecDeque::new() };
        Self { start_thread, queue: Arc::new(Mutex::new(queue)), has_job: Arc::default() }
    }

    /// At most `count` of the runtime's threads.
    pub fn ordinary(count: usize) -> Self {
        Self::new(count, |job| drop(tokio::task::spawn_blocking(job)))
    }

    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, receiver) = oneshot::channel();
        self.push(Box::new(move || {
            let outcome = catch_unwind(AssertUnwindSafe(work));
            tidy_thread();
            let _ = sender.send(outcome);
        }));
        let outcome = receiver.await.expect("a job is run, or stays in the queue");
        outcome.unwrap_or_else(|panic| resume_unwind(panic))
    }

    fn push(&self, job: Job) {
        let mut queue = self.queue.lock();
        queue.jobs.push_back(job);
        if self.has_job.notify_one() || queue.spare == 0 {
            return;
        }
        queue.spare -= 1;
        drop(queue);
        let pool = self.clone();
        (self.start_thread)(Box::new(move || {
            while let Some(job) = pool.next_job() {
                job();
            }
        }));
    }

    /// If none comes, the caller's thread leaves the pool.
    fn next_job(&self) -> Option<Job> {
        let mut queue = self.queue.lock();
        self.has_job.wait_while_for(&mut queue, |queue| queue.jobs.is_empty(), LINGER);
        let job = queue.jobs.pop_front();
        queue.spare += usize::from(job.is_none());
        job
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[tokio::test]
    async fn work_waits_for_a_thread_of_its_group_and_a_panic_costs_none() {
        let (group, gate) = (ThreadGroup::new(&Host::real(), 2), Arc::new(Mutex::new(())));
        for _ in 0..3 {
            assert!(AssertUnwindSafe(group.run(|| panic!())).catch_unwind().await.is_err());
        }
        let work = |_| {
            let gate = gate.clone();
            group.run(move || (drop(gate.lock()), std::thread::current().id()).1)
        };
        let mut all = join_all((0..20).map(work));
        {
            let _closed = gate.lock();
            assert!((&mut all).now_or_never().is_none());
        }
        assert!(all.await.into_iter().collect::<HashSet<_>>().len() <= 2);
    }
}
