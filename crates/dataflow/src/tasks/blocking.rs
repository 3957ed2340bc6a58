//! The threads of [the blocking pool](weir_types::blocking), and the tasks that can move to them.
//!
//! They serve no client, so a piece of work may keep one for as long as a row takes. Their number is fixed.

use std::mem::replace;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use weir_net::{Host, ThreadGroup};
use weir_types::blocking::Requests;
use weir_types::{HashMap, ReaderId};

/// A worker's threads for work that is long and cannot pause.
pub struct BlockingPool {
    /// One for each thread.
    permits: Arc<Semaphore>,
    /// For each view with work on the blocking pool, the lock that is held by the one of its tasks that is next for a thread.
    next: Mutex<HashMap<Option<ReaderId>, Weak<tokio::sync::Mutex<()>>>>,
    set_aside: Counter,
    group: ThreadGroup,
}

impl BlockingPool {
    /// At most `count` of the host's threads for blocking work.
    pub fn new(host: &Host, count: usize) -> Arc<BlockingPool> {
        Arc::new(BlockingPool {
            permits: Arc::new(Semaphore::new(count)),
            next: Mutex::default(),
            set_aside: host
                .metric("set_aside", "Pieces of work too long for a thread that serves clients"),
            group: ThreadGroup::new(host, count),
        })
    }

    /// Lets `task` do things on the blocking pool, for a `view` or for none. Every task that plans or runs statements needs this.
    pub fn movable<T>(
        self: &Arc<Self>,
        view: Option<ReaderId>,
        task: BoxFuture<'static, T>,
    ) -> Movable<T> {
        let state = State::Here(task, Requests::default(), None);
        Movable { threads: self.clone(), view, state }
    }

    /// Waits for a thread. The views take turns at those too, and all other work counts as one more view.
    fn thread_for(&self, view: Option<ReaderId>) -> BoxFuture<'static, OwnedSemaphorePermit> {
        let (next, threads) = (self.next(view), self.permits.clone());
        Box::pin(async move {
            let _is_next = next.lock().await;
            threads.acquire_owned().await.expect("it is never closed")
        })
    }

    fn next(&self, view: Option<ReaderId>) -> Arc<tokio::sync::Mutex<()>> {
        let mut locks = self.next.lock();
        locks.get(&view).and_then(Weak::upgrade).unwrap_or_else(|| {
            let lock = Arc::default();
            locks.retain(|_, other| other.strong_count() > 0);
            locks.insert(view, Arc::downgrade(&lock));
            lock
        })
    }
}

/// A task that is polled on another thread whenever it asks to do something [on the blocking pool](weir_types::blocking).
pub struct Movable<T> {
    threads: Arc<BlockingPool>,
    /// The view that it works for, if any.
    view: Option<ReaderId>,
    state: State<T>,
}

enum State<T> {
    /// It is polled in place. While it has requests, it also waits for a thread.
    Here(BoxFuture<'static, T>, Requests, Option<BoxFuture<'static, OwnedSemaphorePermit>>),
    /// It will come back from the other thread.
    Blocking(BoxFuture<'static, (Poll<T>, BoxFuture<'static, T>)>),
    Ended,
}

impl<T: Send + 'static> Future for Movable<T> {
    type Output = T;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        let Movable { threads, view, state } = self.get_mut();
        loop {
            match state {
                State::Here(task, requests, thread) => {
                    let outcome = requests.poll(|| task.poll_unpin(context));
                    if outcome.is_ready() || requests.is_empty() {
                        *thread = None;
                        return outcome;
                    }
                    let thread = thread.get_or_insert_with(|| threads.thread_for(*view));
                    let permit = ready!(thread.poll_unpin(context));
                    let State::Here(mut task, requests, _) = replace(state, State::Ended) else {
                        unreachable!("it was matched above")
                    };
                    threads.set_aside.inc();
                    let (group, waker) = (threads.group.clone(), context.waker().clone());
                    let work = move || {
                        let (_permit, context) = (permit, &mut Context::from_waker(&waker));
                        (requests.poll_blocking(|| task.poll_unpin(context)), task)
                    };
                    *state = State::Blocking(Box::pin(async move { group.run(work).await }));
                }
                State::Blocking(step) => match ready!(step.poll_unpin(context)) {
                    (Poll::Ready(result), _) => return Poll::Ready(result),
                    // It may have been woken meanwhile, so it is polled again.
                    (Poll::Pending, task) => *state = State::Here(task, Requests::default(), None),
                },
                State::Ended => unreachable!("it is never left so"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::oneshot;
    use weir_types::{blocking, fuel};

    use super::*;

    const BUSY: ReaderId = ReaderId(1);
    const QUIET: ReaderId = ReaderId(2);

    /// Law 12.
    #[tokio::test]
    async fn views_take_turns_in_the_pool() {
        let (threads, order) =
            (BlockingPool::new(&Host::real(), 1), Arc::new(Mutex::new(Vec::new())));
        let all_threads = threads.permits.clone().acquire_owned().await;
        let fill = |view| {
            let order = order.clone();
            threads.movable(Some(view), blocking::run(move || order.lock().push(view)).boxed())
        };
        let mut fills = futures::future::join_all([BUSY, BUSY, BUSY, QUIET].map(fill));
        assert!(futures::poll!(&mut fills).is_pending());
        drop(all_threads);
        fills.await;
        assert_eq!(*order.lock(), [BUSY, QUIET, BUSY, BUSY]);
    }

    #[tokio::test]
    async fn only_the_work_is_done_on_the_blocking_pool_even_from_within_a_set_of_futures() {
        let (threads, thread) =
            (BlockingPool::new(&Host::real(), 1), || std::thread::current().id());
        let work = move |_| async move { (blocking::run(thread).await, thread()) };
        let task = futures::future::join_all((0..100).map(work));
        for (during, after) in threads.movable(None, task.boxed()).await {
            assert!(during != thread() && after == thread());
        }
    }

    #[tokio::test]
    async fn a_long_statement_goes_on_in_the_blocking_pool_and_has_no_thread_while_it_waits() {
        let (threads, thread) =
            (BlockingPool::new(&Host::real(), 1), || std::thread::current().id());
        let ((ask, asked), (answer, answered)) = (oneshot::channel(), oneshot::channel());
        let statement = async move {
            let first = thread();
            fuel::count(fuel::LONG);
            tokio::task::yield_now().await;
            ask.send(()).unwrap();
            answered.await.unwrap();
            [first, thread()]
        };
        let task = async { blocking::once_long(std::pin::pin!(statement)).await };
        let task = tokio::spawn(threads.movable(None, task.boxed()));
        asked.await.unwrap();
        drop(threads.permits.acquire().await);
        answer.send(()).unwrap();
        assert_eq!(task.await.unwrap().map(|id| id == thread()), [true, false]);
        assert_eq!(threads.set_aside.get(), 2);
    }

    #[tokio::test]
    async fn a_task_that_waits_for_a_thread_can_give_up() {
        let (threads, (cancel, cancelled)) =
            (BlockingPool::new(&Host::real(), 1), oneshot::channel());
        let all_threads = threads.permits.clone().acquire_owned().await;
        let task = async move {
            tokio::select! {
                () = blocking::run(|| unreachable!()) => {}
                _ = cancelled => {}
            }
            std::future::pending::<()>().await;
        };
        let mut task = threads.movable(None, task.boxed());
        assert!(futures::poll!(&mut task).is_pending());
        cancel.send(()).unwrap();
        assert!(futures::poll!(&mut task).is_pending());
        drop(all_threads);
        assert_eq!(threads.permits.available_permits(), 1);
    }
}
