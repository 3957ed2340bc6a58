//! Runs any number of connections on a bounded number of tasks.
//!
//! The runtime serves its tasks in turn. Were each of ten thousand busy connections a task, the stream
//! and the proofs of freshness would wait behind all of them at every step, until no read could be
//! served. So connections share *benches*: a bench is one task, and runs one of its connections in each
//! turn. While there are few connections, each has a bench to itself.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use slab::Slab;

/// Enough that their replies from other workers still come in batches.
const BENCHES_PER_THREAD: usize = 64;

type Work = BoxFuture<'static, ()>;

pub(crate) struct Benches {
    benches: Vec<Arc<Bench>>,
    limit: usize,
}

#[derive(Default)]
struct Bench {
    /// Has each connection once at most.
    queue: Mutex<VecDeque<Turn>>,
    task: AtomicWaker,
    seated: AtomicUsize,
}

enum Turn {
    First(Work),
    Next(usize),
}

/// Wakes one connection.
struct Seat {
    bench: Arc<Bench>,
    number: usize,
    is_queued: AtomicBool,
}

impl Benches {
    pub(crate) fn new(threads: usize) -> Benches {
        Benches { benches: Vec::new(), limit: threads * BENCHES_PER_THREAD }
    }

    /// Runs `work` to its end, on the emptiest bench.
    pub(crate) fn seat(&mut self, work: Work) {
        let seated = |bench: &&Arc<Bench>| bench.seated.load(Ordering::Relaxed);
        let emptiest = self.benches.iter().min_by_key(seated);
        let bench = match emptiest.filter(|b| seated(b) == 0 || self.benches.len() == self.limit) {
            Some(bench) => bench,
            None => {
                let bench = self.benches.push_mut(Arc::default());
                tokio::spawn(bench.clone().run());
                bench
            }
        };
        bench.seated.fetch_add(1, Ordering::Relaxed);
        bench.enqueue(Turn::First(work));
    }
}

impl Bench {
    fn enqueue(&self, turn: Turn) {
        self.queue.lock().push_back(turn);
        self.task.wake();
    }

    async fn run(self: Arc<Self>) {
        let mut seats: Slab<(Work, Arc<Seat>, Waker)> = Slab::new();
        std::future::poll_fn(|context| {
            self.task.register(context.waker());
            let mut queue = self.queue.lock();
            let Some(turn) = queue.pop_front() else { return Poll::Pending };
            if !queue.is_empty() {
                context.waker().wake_by_ref();
            }
            drop(queue);
            let number = match turn {
                Turn::Next(number) => number,
                Turn::First(work) => {
                    let (bench, number) = (self.clone(), seats.vacant_key());
                    let seat = Arc::new(Seat { bench, number, is_queued: AtomicBool::new(false) });
                    seats.insert((work, seat.clone(), seat.into()))
                }
            };
            // A seat's last holder may have been woken after it had left.
            let Some((work, seat, waker)) = seats.get_mut(number) else { return Poll::Pending };
            seat.is_queued.swap(false, Ordering::AcqRel);
            if work.as_mut().poll(&mut Context::from_waker(waker)).is_ready() {
                drop(seats.remove(number));
                self.seated.fetch_sub(1, Ordering::Relaxed);
            }
            Poll::Pending
        })
        .await
    }
}

impl Wake for Seat {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_queued.swap(true, Ordering::AcqRel) {
            self.bench.enqueue(Turn::Next(self.number));
        }
    }
}

#[tokio::test]
async fn busy_connections_all_get_turns_and_delay_another_task_by_one_turn_a_bench() {
    const CONNECTIONS: usize = 100 * BENCHES_PER_THREAD;
    const TURNS_EACH: usize = 3;
    let (mut benches, turns) = (Benches::new(1), Arc::new(AtomicUsize::new(0)));
    for _ in 0..CONNECTIONS {
        let turns = turns.clone();
        benches.seat(Box::pin(async move {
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
        assert!(now - seen <= 4 * BENCHES_PER_THREAD, "waited for {} turns", now - seen);
        seen = now;
    }
}
