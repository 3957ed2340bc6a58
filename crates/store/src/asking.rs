//! One request of a [call](crate::fetch), to another worker or to this one's own store.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use weir_cluster::WorkerId;
use weir_net::{Address, Call, Stopwatch};
use weir_types::Position;

use crate::Priority;
use crate::client::Shared;
use crate::large_pages::Allowance;
use crate::messages::{Answers, Ask, Question, RequestId, Run, Withdraw};

const TIMEOUT: Duration = Duration::from_secs(10);

/// What a replica will answer. `None` means that it could not be reached.
pub enum Reply<'a> {
    Local(BoxFuture<'static, Answers>),
    Remote(Remote<'a>),
}

pub struct Remote<'a> {
    shared: &'a Shared,
    call: Call<'a, Ask>,
    stopwatch: Option<Stopwatch<WorkerId>>,
    /// Whom to tell not to bother, if it is dropped unanswered.
    withdrawal: Option<(Address, RequestId)>,
}

impl Shared {
    /// Sends `questions` to a worker.
    pub fn ask(
        &self,
        (worker, address): (WorkerId, &Address),
        (at, priority): (Position, Priority),
        questions: impl Iterator<Item = Question>,
        allowance: Allowance,
    ) -> Reply<'_> {
        if address == self.endpoint.address() {
            let answers = self.local.clone().answer(at, priority, questions.collect(), allowance);
            return Reply::Local(answers.boxed());
        }
        self.remote_requests.inc();
        // To withdraw a quick request would be about as much work as to answer it.
        let id =
            (priority > Priority::Miss).then(|| RequestId(self.next_request.fetch_add(1, Relaxed)));
        let ask = Ask { id, at, priority, runs: Run::pack(questions), allowance };
        Reply::Remote(Remote {
            shared: self,
            stopwatch: self.routing.time(worker, priority),
            call: self.endpoint.send(address, &ask, TIMEOUT),
            withdrawal: id.map(|id| (address.clone(), id)),
        })
    }

    /// Sends a question to a worker only to time its answer.
    pub fn probe(
        self: Arc<Self>,
        (worker, address): (WorkerId, Address),
        when: (Position, Priority),
        question: Question,
    ) {
        let (questions, nothing) = ([question].into_iter(), Allowance::NOTHING);
        let mut probe =
            async move { self.ask((worker, &address), when, questions, nothing).await }.boxed();
        // It is timed from now, so that the next call does not probe as well.
        if (&mut probe).now_or_never().is_none() {
            tokio::spawn(probe);
        }
    }
}

impl Reply<'_> {
    /// Whether its time counts towards its worker's promptness.
    pub fn is_timed(&self) -> bool {
        matches!(self, Reply::Remote(Remote { stopwatch: Some(_), .. }))
    }
}

impl Future for Reply<'_> {
    type Output = Option<Answers>;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Answers>> {
        let remote = match self.get_mut() {
            Reply::Local(answers) => return answers.poll_unpin(context).map(Some),
            Reply::Remote(remote) => remote,
        };
        let answers = ready!(remote.call.poll_unpin(context)).ok();
        remote.withdrawal.take_if(|_| answers.is_some());
        if let Some(stopwatch) = remote.stopwatch.take() {
            stopwatch.stop(answers.is_some());
        }
        Poll::Ready(answers)
    }
}

impl Drop for Remote<'_> {
    fn drop(&mut self) {
        // There is no runtime if the node is stopping.
        if let Some((address, id)) = self.withdrawal.take()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let endpoint = self.shared.endpoint.clone();
            runtime.spawn(async move { endpoint.call(&address, Withdraw(id), TIMEOUT).await });
        }
    }
}
