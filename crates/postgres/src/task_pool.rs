//! Runs any number of connections on a bounded number of tasks.
//!
//! The runtime serves its tasks in turn. Were each of ten thousand busy connections a task, the stream
//! and the proofs of freshness would wait behind all of them at every step, until no read could be
//! served. So connections share tasks, each of which runs one of its connections in each
//! turn. While there are few connections, each has a task to itself.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use slab::Slab;

/// Enough that their replies from other workers still come in batches.
const TASKS_PER_THREAD: usize = 64;

type Work = BoxFuture<'static, ()>;

pub(crate) struct TaskPool {
    tasks: Vec<Arc<SharedTask>>,
    limit: usize,
}

#[derive(Default)]
struct SharedTask {
    /// Has each connection once at most.
    queue: Mutex<VecDeque<Turn>>,
    waker: AtomicWaker,
    connections: AtomicUsize,
}

enum Turn {
    First(Work),
    Next(usize),
}

/// Wakes one connection.
struct Slot {
    task: Arc<SharedTask>,
    number: usize,
    is_queued: AtomicBool,
}

impl TaskPool {
    pub(crate) fn new(threads: usize) -> TaskPool {
        TaskPool { tasks: Vec::new(), limit: threads * TASKS_PER_THREAD }
    }

    /// Runs `work` to its end, on the emptiest task.
    pub(crate) fn spawn(&mut self, work: Work) {
        let connections = |task: &&Arc<SharedTask>| task.connections.load(Ordering::Relaxed);
        let emptiest = self.tasks.iter().min_by_key(connections);
        let task = match emptiest.filter(|b| connections(b) == 0 || self.tasks.len() == self.limit)
        {
            Some(task) => task,
            None => {
                let task = self.tasks.push_mut(Arc::default());
                tokio::spawn(task.clone().run());
                task
            }
        };
        task.connections.fetch_add(1, Ordering::Relaxed);
        task.enqueue(Turn::First(work));
    }
}

impl SharedTask {
    fn enqueue(&self, turn: Turn) {
        self.queue.lock().push_back(turn);
        self.waker.wake();
    }

    async fn run(self: Arc<Self>) {
        let mut slots: Slab<(Work, Arc<Slot>, Waker)> = Slab::new();
        std::future::poll_fn(|context| {
            self.waker.register(context.waker());
            let mut queue = self.queue.lock();
            let Some(turn) = queue.pop_front() else { return Poll::Pending };
            if !queue.is_empty() {
                context.waker().wake_by_ref();
            }
            drop(queue);
            let number = match turn {
                Turn::Next(number) => number,
                Turn::First(work) => {
                    let (task, number) = (self.clone(), slots.vacant_key());
                    let slot = Arc::new(Slot { task, number, is_queued: AtomicBool::new(false) });
                    slots.insert((work, slot.clone(), slot.into()))
                }
            };
            // A slot's last holder may have been woken after it had left.
            let Some((work, slot, waker)) = slots.get_mut(number) else { return Poll::Pending };
            slot.is_queued.swap(false, Ordering::AcqRel);
            if work.as_mut().poll(&mut Context::from_waker(waker)).is_ready() {
                drop(slots.remove(number));
                self.connections.fetch_sub(1, Ordering::Relaxed);
            }
            Poll::Pending
        })
        .await
    }
}

impl Wake for Slot {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_queued.swap(true, Ordering::AcqRel) {
            self.task.enqueue(Turn::Next(self.number));
        }
    }
}

#[tokio::test]
async fn busy_connections_all_get_turns_and_delay_another_task_by_one_turn_each() {
    const CONNECTIONS: usize = 100 * TASKS_PER_THREAD;
    const TURNS_EACH: usize = 3;
    let (mut tasks, turns) = (TaskPool::new(1), Arc::new(AtomicUsize::new(0)));
    for _ in 0..CONNECTIONS {
        let turns = turns.clone();
        tasks.spawn(Box::pin(async move {
            for _ in 0..TURNS_EACH {
                turns.fetch_add(1, Ordering::Relaxed);
                tokio::task::yield_now().await;
            }
        }));
    }
    let mut seen = 0;
    while seen < CONNECTIONS * TURNS_EACH {
        tokio::spawn(async {}).await.unwrap();
        let now = turns.load(Ordering::Relaxed);
        assert!(now - seen <= 4 * TASKS_PER_THREAD, "waited for {} turns", now - seen);
        seen = now;
    }
}
