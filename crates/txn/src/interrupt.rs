//! Ways to stop a statement: a cancel request, the end of its session, `statement_timeout` and `lock_timeout`.
//!
//! A statement is stopped only where that is known to leave no effect. A write that has gone to the
//! log is always seen through to its outcome, which may be that the log has let it be withdrawn.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use futures::task::AtomicWaker;
use pin_project_lite::pin_project;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};
use weir_cluster::{Command, CommitRequest};
use weir_net::Client;
use weir_types::{Error, Result, SqlState, blocking, fuel};

use crate::activity::Activity;

/// A statement keeps its place in the reserve through so short a wait for a lock.
const SHORT_WAIT: Duration = Duration::from_millis(100);

/// Cancels a session's statement from outside. Clones share their state.
#[derive(Clone, Default)]
pub struct Interrupt(Arc<Flag>);

#[derive(Default)]
struct Flag {
    raised: AtomicBool,
    changed: Notify,
    /// The most urgent [`Ending`] that has been asked for, or zero.
    ending: AtomicU8,
    /// Whoever waits for the session's client.
    connection: AtomicWaker,
    client: OnceLock<Client>,
}

/// How soon a session is to end.
#[derive(Clone, Copy)]
pub enum Ending {
    /// It waits for no more input.
    AfterReplies = 1,
    /// Nor for its client to take output, and its statements are cancelled.
    Now = 2,
}

impl Interrupt {
    /// Stops the running statement.
    pub fn cancel(&self) {
        self.0.raised.store(true, Ordering::SeqCst);
        self.0.changed.notify_waiters();
    }

    /// Asks for the session to end. That is never taken back.
    pub fn end(&self, ending: Ending) {
        self.0.ending.fetch_max(ending as u8, Ordering::SeqCst);
        self.0.changed.notify_waiters();
        self.0.connection.wake();
    }

    /// Notes whom the session serves.
    pub fn serve(&self, client: Client) {
        assert!(self.0.client.set(client).is_ok(), "a session has one client");
    }

    /// See [`Client::note_input`].
    pub fn note_input(&self) {
        self.0.client.get().inspect(|client| client.note_input());
    }

    /// Ends the session if its client has long gone, and says whether it has. That client may since have found that its
    /// last statement had no effect, and written something newer through another worker.
    pub fn end_if_abandoned(&self) -> bool {
        let is_abandoned = self.0.client.get().is_some_and(Client::is_long_gone);
        if is_abandoned {
            self.end(Ending::Now);
        }
        is_abandoned
    }

    /// Whether the session is to end at least so soon.
    pub fn is_ending(&self, ending: Ending) -> bool {
        self.0.ending.load(Ordering::SeqCst) >= ending as u8
    }

    /// Has `waker` woken when the session is next asked to end, in place of any other.
    pub fn wake_at_end(&self, waker: &Waker) {
        self.0.connection.register(waker);
    }

    /// Whether the two are of one session.
    pub fn is_same(&self, other: &Interrupt) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Forgets a request that found nothing to stop.
    pub fn reset(&self) {
        self.0.raised.store(false, Ordering::Relaxed);
    }

    /// Fails if there is a request to stop, which is thereby used up.
    pub fn check(&self) -> Result<()> {
        if self.0.raised.swap(false, Ordering::SeqCst) || self.is_ending(Ending::Now) {
            Err(canceled("user request"))
        } else {
            Ok(())
        }
    }

    async fn canceled(&self) -> Error {
        loop {
            let changed = self.0.changed.notified();
            match self.check() {
                Ok(()) => changed.await,
                Err(error) => return error,
            }
        }
    }
}

/// All that can stop one statement.
#[derive(Clone, Default)]
pub struct Guard {
    /// Set by a cancel request.
    pub interrupt: Interrupt,
    /// When `statement_timeout` ends it.
    pub deadline: Option<Instant>,
    /// How long it may wait for others.
    pub lock_timeout: Option<Duration>,
    /// Its session's pid, and what that is waiting for.
    pub activity: Activity,
}

impl Guard {
    /// Where the parts of it are that every statement uses.
    #[inline]
    pub fn addresses(&self) -> [usize; 3] {
        let [activity, text] = self.activity.addresses();
        [Arc::as_ptr(&self.interrupt.0).addr(), activity, text]
    }

    /// Fails if the statement should stop.
    pub fn check(&self) -> Result<()> {
        match self.deadline {
            Some(deadline) if Instant::now() >= deadline => Err(canceled("statement timeout")),
            _ => self.interrupt.check(),
        }
    }

    /// Ends when the statement should stop, with its error.
    pub async fn stopped(&self) -> Error {
        let canceled = self.interrupt.canceled();
        match self.deadline {
            Some(deadline) => match self.check() {
                // Few statements have a deadline, and a timer would double the size of this future.
                Ok(()) => Box::pin(tokio::time::timeout_at(deadline, canceled))
                    .await
                    .unwrap_or_else(|_| self::canceled("statement timeout")),
                Err(error) => error,
            },
            None => canceled.await,
        }
    }

    /// Like [`stopped`](Self::stopped), for a write on its way to the log. Each poll also looks whether its client has long gone.
    pub(crate) async fn withdrawn(&self) -> Error {
        let mut stopped = pin!(self.stopped());
        poll_fn(|context| {
            self.interrupt.end_if_abandoned();
            stopped.as_mut().poll(context)
        })
        .await
    }

    /// What withdraws `request`. A migration goes on without its client, unless it has yet to begin and also writes rows.
    pub fn stop_for(&self, request: &CommitRequest) -> impl Future<Output = Error> + use<'_> {
        let has = |is: fn(&Command) -> bool| request.commands.iter().any(is);
        let writes = !request.changes.is_empty() || has(|it| matches!(it, Command::Absorb(_)));
        let goes_on =
            request.base().is_some() && !writes || has(|it| matches!(it, Command::Publish(_)));
        async move { if goes_on { self.stopped().await } else { self.withdrawn().await } }
    }

    /// Leaves a request to cancel, which has just been used up, for somebody else to find.
    pub(crate) fn pass_on_stop(&self) {
        if self.deadline.is_none_or(|deadline| Instant::now() < deadline) {
            self.interrupt.cancel();
        }
    }

    /// Like [`run`](Self::run), for a wait for other clients that has lasted `since` then.
    pub async fn wait<T>(
        &self,
        since: Instant,
        wait: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        tokio::select! {
            biased;
            outcome = self.run(wait) => outcome,
            error = Box::pin(self.until_wait_fails(since)) => Err(error),
        }
    }

    async fn until_wait_fails(&self, since: Instant) -> Error {
        let deadline = self.lock_timeout.map(|limit| since + limit);
        let long = Instant::now() + SHORT_WAIT;
        if deadline.is_none_or(|it| long < it)
            && let Some(place) = self.activity.reserved_place()
        {
            sleep_until(long).await;
            if let Err(error) = place.leave_to_wait() {
                return error;
            }
        }
        match deadline {
            Some(deadline) => sleep_until(deadline).await,
            None => std::future::pending().await,
        }
        Error::new(SqlState::LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout")
    }

    /// Does `work`, which cannot pause, [on the blocking pool](blocking). It is [ended](fuel::until) if the statement should stop.
    pub async fn run_blocking<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let guard = self.clone();
        self.run(blocking::run(|| fuel::until(move || guard.check(), work))).await
    }

    /// Awaits `work`, or drops it if the statement should stop.
    ///
    /// An `async fn` would hold `work` twice, and these nest.
    pub fn run<T>(&self, work: impl Future<Output = Result<T>>) -> impl Future<Output = Result<T>> {
        // No timer fires for a task that has used up its turn, as `work` may do every time.
        Guarded { unchecked: Some(self), work, stopped: tokio::task::unconstrained(self.stopped()) }
    }
}

pin_project! {
    struct Guarded<'a, W, S> {
        unchecked: Option<&'a Guard>,
        #[pin]
        work: W,
        #[pin]
        stopped: S,
    }
}

impl<T, W: Future<Output = Result<T>>, S: Future<Output = Error>> Future for Guarded<'_, W, S> {
    type Output = Result<T>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<T>> {
        let this = self.project();
        this.unchecked.take().map_or(Ok(()), Guard::check)?;
        match this.work.poll(context) {
            Poll::Pending => this.stopped.poll(context).map(Err),
            ready => ready,
        }
    }
}

/// PostgreSQL's error for a statement that `cause` has stopped.
pub fn canceled(cause: &str) -> Error {
    Error::new(SqlState::QUERY_CANCELED, format!("canceling statement due to {cause}"))
}

#[tokio::test]
async fn work_on_the_blocking_pool_learns_of_a_cancel_request_while_it_runs() {
    let guard = Guard::default();
    let work = || {
        assert!(fuel::check_stop().is_ok());
        guard.interrupt.cancel();
        assert!(fuel::check_stop().is_err());
        Ok(())
    };
    assert_eq!(guard.run_blocking(work).await.unwrap_err().code, SqlState::QUERY_CANCELED);
}

#[tokio::test(start_paused = true)]
async fn work_that_always_uses_up_its_turn_times_out() {
    let limit = Duration::from_secs(1);
    let guard = Guard { deadline: Some(Instant::now() + limit), ..Guard::default() };
    tokio::spawn(tokio::time::advance(2 * limit));
    let work = async {
        for _ in 0..100_000 {
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    };
    assert_eq!(guard.run(work).await, Err(canceled("statement timeout")));
}
