//! Runs any number of connections on a bounded number of tasks.
//!
//! The runtime serves its tasks in turn. Were each of ten thousand busy connections a task, the stream
//! and the proofs of freshness would wait behind all of them at every step, until no read could be
//! served. So connections share tasks, each of which runs one of its connections in each
//! turn. While there are few connections, each has a task to itself.
//!
//! A [`Crowd`] of connections that only hit sends its replies together.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use slab::Slab;
use thread_local::ThreadLocal;
use weir_net::{Stage, Timing, Waits};
use weir_types::fuel::Meter;

/// Enough that their replies from other workers still come in batches.
const TASKS_PER_THREAD: usize = 64;

/// A reply waits for other connections if at least so many are ready, and so many turns in a row have been light.
const LEAST_CROWD: usize = 8;
const LEAST_LIGHT_TURNS: u8 = 8;
/// The most fuel that a light turn spends.
const LIGHT_FUEL: u64 = 1 << 10;

type Work = BoxFuture<'static, ()>;

pub(crate) struct TaskPool {
    tasks: Vec<Arc<SharedTask>>,
    limit: usize,
    pub crowd: Arc<Crowd>,
}

/// The connections that are waiting for a turn.
pub(crate) struct Crowd {
    ready: AtomicUsize,
    waits: Waits,
    /// How many of each thread's latest turns have been light.
    light_turns: ThreadLocal<LightTurns>,
}

#[derive(Default)]
#[repr(align(128))]
struct LightTurns(Cell<u8>);

impl Crowd {
    /// Lets the other ready connections make their replies before the caller sends its own, if they will be quick.
    ///
    /// Sending is most of the cost of a hit. Replies that go one after another find the kernel's code in the
    /// processor's cache and their clients awake, and the hits before them find ours there.
    pub(crate) async fn gather(&self) {
        let mut waits = self.ready.load(Ordering::Relaxed) >= LEAST_CROWD
            && self.light_turns.get().is_some_and(|turns| turns.0.get() >= LEAST_LIGHT_TURNS);
        std::future::poll_fn(|context| {
            if !std::mem::take(&mut waits) {
                return Poll::Ready(());
            }
            context.waker().wake_by_ref();
            Poll::Pending
        })
        .await;
    }

    fn note_turn(&self, fuel: u64) {
        let LightTurns(turns) = self.light_turns.get_or_default();
        turns.set(if fuel <= LIGHT_FUEL { turns.get().saturating_add(1) } else { 0 });
    }
}

struct SharedTask {
    /// Has each connection once at most.
    queue: Mutex<VecDeque<Turn>>,
    waker: AtomicWaker,
    connections: AtomicUsize,
    crowd: Arc<Crowd>,
}

enum Turn {
    First(Work),
    Next(usize, Timing),
}

/// Wakes one connection.
struct Slot {
    task: Arc<SharedTask>,
    number: usize,
    is_queued: AtomicBool,
}

impl TaskPool {
    pub(crate) fn new(threads: usize, waits: Waits) -> TaskPool {
        let crowd =
            Arc::new(Crowd { ready: AtomicUsize::new(0), waits, light_turns: ThreadLocal::new() });
        TaskPool { tasks: Vec::new(), limit: threads * TASKS_PER_THREAD, crowd }
    }

    /// Runs `work` to its end, on the emptiest task.
    pub(crate) fn spawn(&mut self, work: Work) {
        let connections = |task: &&Arc<SharedTask>| task.connections.load(Ordering::Relaxed);
        let emptiest = self.tasks.iter().min_by_key(connections);
        let task = match emptiest.filter(|b| connections(b) == 0 || self.tasks.len() == self.limit)
        {
            Some(task) => task,
            None => {
                let (queue, waker, connections) = Default::default();
                let task = SharedTask { queue, waker, connections, crowd: self.crowd.clone() };
                let task = self.tasks.push_mut(Arc::new(task));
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
        self.crowd.ready.fetch_add(1, Ordering::Relaxed);
        self.queue.lock().push_back(turn);
        self.waker.wake();
    }

    async fn run(self: Arc<Self>) {
        let mut slots: Slab<(Work, Arc<Slot>, Waker)> = Slab::new();
        // One that has only let other tasks go ahead takes a second turn before the rest of this queue.
        let mut second_turn = None;
        std::future::poll_fn(|context| {
            self.waker.register(context.waker());
            let (mut queue, is_second) = (self.queue.lock(), second_turn.is_some());
            let Some(turn) = second_turn.take().or_else(|| queue.pop_front()) else {
                return Poll::Pending;
            };
            if !queue.is_empty() {
                context.waker().wake_by_ref();
            }
            drop(queue);
            self.crowd.ready.fetch_sub(1, Ordering::Relaxed);
            let number = match turn {
                Turn::Next(number, _ended) => number,
                Turn::First(work) => {
                    let (task, number) = (self.clone(), slots.vacant_key());
                    let slot = Arc::new(Slot { task, number, is_queued: AtomicBool::new(false) });
                    slots.insert((work, slot.clone(), slot.into()))
                }
            };
            // A slot's last holder may have been woken after it had left.
            let Some((work, slot, waker)) = slots.get_mut(number) else { return Poll::Pending };
            slot.is_queued.swap(false, Ordering::AcqRel);
            let meter = Meter::start();
            if work.as_mut().poll(&mut Context::from_waker(waker)).is_ready() {
                drop(slots.remove(number));
                self.connections.fetch_sub(1, Ordering::Relaxed);
            } else if !is_second && slot.is_queued.load(Ordering::Relaxed) {
                let is_own =
                    |turn: &mut Turn| matches!(turn, Turn::Next(other, _) if *other == number);
                second_turn = self.queue.lock().pop_back_if(is_own);
            }
            self.crowd.note_turn(meter.spent());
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
            self.task.enqueue(Turn::Next(self.number, self.task.crowd.waits.begin(Stage::Thread)));
        }
    }
}

#[tokio::test]
async fn busy_connections_all_get_turns_and_delay_another_task_by_one_turn_each() {
    const CONNECTIONS: usize = 100 * TASKS_PER_THREAD;
    const TURNS_EACH: usize = 3;
    let (mut tasks, turns) = (TaskPool::new(1, Waits::default()), Arc::new(AtomicUsize::new(0)));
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

#[tokio::test]
async fn replies_go_together_only_while_turns_are_light_and_never_wait_for_a_whole_queue() {
    for (fuel, expected) in [(0, LEAST_CROWD..=TASKS_PER_THREAD), (2 * LIGHT_FUEL, 1..=1)] {
        let (mut tasks, unsent) =
            (TaskPool::new(1, Waits::default()), Arc::new(AtomicUsize::new(0)));
        let (send, mut sent) = tokio::sync::mpsc::unbounded_channel();
        for _ in 0..10 * TASKS_PER_THREAD {
            let (crowd, unsent, send) = (tasks.crowd.clone(), unsent.clone(), send.clone());
            tasks.spawn(Box::pin(async move {
                weir_types::fuel::count(fuel);
                unsent.fetch_add(1, Ordering::Relaxed);
                crowd.gather().await;
                send.send(unsent.fetch_sub(1, Ordering::Relaxed)).unwrap();
            }));
        }
        drop(send);
        let mut most = 0;
        while let Some(waiting) = sent.recv().await {
            most = most.max(waiting);
        }
        assert!(expected.contains(&most), "{most} replies waited");
        assert_eq!(tasks.crowd.ready.load(Ordering::Relaxed), 0);
    }
}
