//! Does work that cannot pause, and turns out to be long, on a thread that serves no client.
//!
//! The work is first [attempted](fuel::attempt) in place, on a slice of fuel. If that is not enough, its task
//! asks to be polled once on another thread, and does the work there. It is the whole task that moves, so the
//! work may borrow what it likes, and a task that is waiting for a thread can be cancelled as at any other wait.
//! A statement that has already run for long does [all the rest](once_long) of its work in that way.
//!
//! This module is only the conversation between the work and whatever polls its task, with [`Requests::poll`].
//! A task that nothing can move, as in a test of the executor, does the work in place.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::mem::replace;
use std::pin::Pin;
use std::sync::{Arc, Mutex, Weak};
use std::task::{Context, Poll, Wake, Waker};

use crate::fuel::{self, Meter};

/// Where the running task is being polled.
#[derive(Clone, Copy)]
enum Place {
    /// Where nothing can move it.
    Fixed,
    /// On a thread that serves clients, which it has had since this meter was started.
    Serving(Meter),
    Blocking(Meter),
}

thread_local! {
    static PLACE: Cell<Place> = const { Cell::new(Place::Fixed) };
    /// The requests that have been made in the present poll.
    static REQUESTS: RefCell<Vec<Weak<Waker>>> = const { RefCell::new(Vec::new()) };
}

/// Does `work` in place if it takes at most a slice of fuel, and otherwise does it again, on the blocking pool.
pub async fn if_long<T>(mut work: impl FnMut() -> T) -> T {
    if let Some(result) = fuel::attempt(fuel::SLICE, &mut work) {
        return result;
    }
    run(work).await
}

/// Does `work` on the blocking pool if it is expected to take more than a slice of `fuel`. It is done only once.
pub async fn if_over<T>(fuel: u64, work: impl FnOnce() -> T) -> T {
    fuel::count(fuel);
    if fuel > fuel::SLICE { run(work).await } else { work() }
}

/// Does `work` on the blocking pool.
pub async fn run<T>(work: impl FnOnce() -> T) -> T {
    let mut request = None;
    poll_fn(|context| {
        let Place::Serving(_) = PLACE.get() else { return Poll::Ready(()) };
        let request = request.insert(Arc::new(context.waker().clone()));
        REQUESTS.with_borrow_mut(|requests| requests.push(Arc::downgrade(request)));
        Poll::Pending
    })
    .await;
    let result = work();
    // A task that asked for the thread gives it back before it does anything else.
    poll_fn(|context| {
        let Some(_) = request.take() else { return Poll::Ready(()) };
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
    result
}

/// Awaits `statement`, in place until it has spent [`fuel::LONG`], and from then on in the blocking pool. By that time it may hold
/// so much that to grow a hash table, pack its rows or free them takes long, and none of those can pause.
pub async fn once_long<F: Future>(mut statement: Pin<&mut F>) -> F::Output {
    let mut spent = 0;
    let in_place = poll_fn(|context| {
        if spent >= fuel::LONG {
            return Poll::Ready(None);
        }
        let (meter, poll) = (Meter::start(), statement.as_mut().poll(context));
        spent += meter.spent();
        poll.map(Some)
    });
    if let Some(result) = in_place.await {
        return result;
    }
    loop {
        // It has a thread only while it computes, and not while it waits.
        let alarm = Arc::new(Alarm::default());
        let waker = Waker::from(alarm.clone());
        let poll = run(|| statement.as_mut().poll(&mut Context::from_waker(&waker)));
        if let Poll::Ready(result) = poll.await {
            return result;
        }
        poll_fn(|context| alarm.poll(context)).await;
    }
}

/// Whether a statement that is run on the blocking pool has been woken, and else whom to tell.
#[derive(Default)]
struct Alarm(Mutex<(bool, Option<Waker>)>);

impl Alarm {
    fn poll(&self, context: &Context) -> Poll<()> {
        let (has_rung, waker) = &mut *self.0.lock().expect("nothing panics with it");
        *waker = (!*has_rung).then(|| context.waker().clone());
        if *has_rung { Poll::Ready(()) } else { Poll::Pending }
    }
}

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        let (_, waker) =
            replace(&mut *self.0.lock().expect("nothing panics with it"), (true, None));
        waker.into_iter().for_each(Waker::wake);
    }
}

/// Whether the running task has spent a slice of fuel since it last let others run.
pub fn is_slice_spent() -> bool {
    matches!(PLACE.get(), Place::Serving(meter) | Place::Blocking(meter) if meter.spent() >= fuel::SLICE)
}

/// The parts of one task that are waiting to be polled on the blocking pool. A request lapses when its future is dropped.
#[derive(Default)]
pub struct Requests(Vec<Weak<Waker>>);

impl Requests {
    /// Polls the task on a thread that serves clients, and gathers the requests that it makes.
    #[inline]
    pub fn poll<T>(&mut self, poll: impl FnOnce() -> Poll<T>) -> Poll<T> {
        // A task within another, as a fill is at first, shares the slice of that one and not its requests.
        let meter = if let Place::Serving(meter) = PLACE.get() { meter } else { Meter::start() };
        let (_restore, others) = (Restore(PLACE.replace(Place::Serving(meter))), count_requests());
        let outcome = poll();
        if count_requests() > others || !self.is_empty() {
            REQUESTS.with_borrow_mut(|requests| self.0.extend(requests.drain(others..)));
            self.0.retain(|request| request.strong_count() > 0);
        }
        outcome
    }

    /// Whether the task has no need of another thread.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Polls the task on a thread that it may keep for long.
    pub fn poll_blocking<T>(self, poll: impl FnOnce() -> Poll<T>) -> Poll<T> {
        // A set of futures polls only those that have been woken.
        self.0.iter().filter_map(Weak::upgrade).for_each(|waker| waker.wake_by_ref());
        let _restore = Restore(PLACE.replace(Place::Blocking(Meter::start())));
        poll()
    }
}

#[inline]
fn count_requests() -> usize {
    REQUESTS.with_borrow(Vec::len)
}

/// Puts the place back as it was, even after a panic.
struct Restore(Place);

impl Drop for Restore {
    #[inline]
    fn drop(&mut self) {
        PLACE.set(self.0);
    }
}
