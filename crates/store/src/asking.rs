//! One request of a [call](crate::fetch), to another worker or to this one's own store.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use weir_cluster::WorkerId;
use weir_net::{Address, Call, Fate, Patience, Request, Slow, Stage};
use weir_types::Position;

use crate::Priority;
use crate::client::Shared;
use crate::large_pages::Allowance;
use crate::messages::{Answers, Ask, Question, RequestId, Run, Withdraw};

const TIMEOUT: Duration = Duration::from_secs(10);

/// What a replica will answer.
pub enum Reply<'a> {
    Local(BoxFuture<'static, Answers>),
    Remote(Remote<'a>),
}

pub struct Remote<'a> {
    shared: &'a Shared,
    call: Call<Ask>,
    /// Whose promptness it counts towards, if it is quick and has yet to end.
    timed: Option<WorkerId>,
    /// Whom to tell not to bother, if it is dropped unanswered.
    withdrawal: Option<(Address, RequestId)>,
}

/// What there is to tell of a request.
pub enum News {
    /// `None` means that the replica could not be reached.
    Ended(Option<Answers>),
    /// Its link has found it slow.
    Slow,
}

/// How a request is to be made.
#[derive(Clone, Copy)]
pub struct Terms {
    pub at: Position,
    pub priority: Priority,
    pub allowance: Allowance,
    /// How much longer than others it may take, before it is slow.
    pub slack: Duration,
}

impl Shared {
    /// Sends `questions` to a worker.
    pub fn ask(
        &self,
        (worker, address): (WorkerId, &Address),
        questions: impl Iterator<Item = Question>,
        Terms { at, priority, allowance, slack }: Terms,
    ) -> Reply<'_> {
        if address == self.endpoint.address() {
            let answers = self.local.clone().answer(at, priority, questions.collect(), allowance);
            return Reply::Local(answers.boxed());
        }
        self.remote_requests.inc();
        let mut ask = Ask { id: None, at, priority, runs: Run::pack(questions), allowance };
        // To withdraw a quick request would be about as much work as to answer it.
        if ask.is_quick() {
            let call = self.endpoint.ask(address, &ask, Patience { slack, factor: 1 }, TIMEOUT);
            return Reply::Remote(Remote {
                shared: self,
                call,
                timed: Some(worker),
                withdrawal: None,
            });
        }
        let id = *ask.id.insert(RequestId(self.next_request.fetch_add(1, Relaxed)));
        let (call, withdrawal) =
            (self.endpoint.send(address, &ask, TIMEOUT), Some((address.clone(), id)));
        Reply::Remote(Remote { shared: self, call, timed: None, withdrawal })
    }

    /// Sends a question to a worker only to time its answer.
    pub fn probe(
        self: Arc<Self>,
        (worker, address): (WorkerId, Address),
        (at, priority): (Position, Priority),
        question: Question,
    ) {
        let terms = Terms { at, priority, allowance: Allowance::NOTHING, slack: Duration::ZERO };
        tokio::spawn(async move {
            let mut reply = self.ask((worker, &address), [question].into_iter(), terms);
            while let News::Slow = poll_fn(|context| reply.poll_news(context)).await {}
        });
    }
}

impl Reply<'_> {
    /// Whether its link will say if it is slow.
    pub fn is_watched(&self) -> bool {
        matches!(self, Reply::Remote(Remote { timed: Some(_), .. }))
    }

    pub fn poll_news(&mut self, context: &mut Context) -> Poll<News> {
        let remote = match self {
            Reply::Local(answers) => {
                return answers.poll_unpin(context).map(|it| News::Ended(Some(it)));
            }
            Reply::Remote(remote) => remote,
        };
        let Some(answers) = ready!(remote.call.poll_reply_or_slow(context)).transpose() else {
            // One that answers other requests keeps its keys, which no other replica has in memory.
            if remote.call.slow() == Some(Slow::Silent) {
                remote.note(Fate::Failed);
            }
            return Poll::Ready(News::Slow);
        };
        remote.withdrawal.take_if(|_| answers.is_ok());
        remote.note(if answers.is_ok() { Fate::Answered } else { Fate::Failed });
        if remote.timed.take().is_some() {
            remote.shared.endpoint.host().waits().note(Stage::Lookup, || remote.call.took());
        }
        Poll::Ready(News::Ended(answers.ok()))
    }
}

impl Remote<'_> {
    fn note(&self, fate: Fate) {
        if let Some(worker) = self.timed {
            self.shared.routing.promptness.note(worker, self.call.sent(), self.call.took(), fate);
        }
    }
}

impl Drop for Remote<'_> {
    fn drop(&mut self) {
        self.note(Fate::GivenUp);
        // There is no runtime if the node is stopping.
        if let Some((address, id)) = self.withdrawal.take()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let endpoint = self.shared.endpoint.clone();
            runtime.spawn(async move { endpoint.call(&address, Withdraw(id), TIMEOUT).await });
        }
    }
}
