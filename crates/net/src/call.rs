//! One call that is under way. It is a slot in the [table](crate::calls) of its connection, which ends it.

use std::future::poll_fn;
use std::marker::PhantomData;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::time::Instant;
use weir_format::Versioned;

use crate::calls::{News, Slow, Terms};
use crate::frame::{self, Addressee, Header, MAX_FRAME_BYTES};
use crate::{CallError, Request, caller::Caller, endpoint::method_id, lookout::Lookout};

/// The reply to a request that has been [sent](crate::Endpoint::send). Dropping it abandons the call.
pub struct Call<R> {
    pub(crate) caller: Arc<Caller>,
    epoch: Option<u64>,
    /// Its number, or why it was not sent.
    number: Result<u64, CallError>,
    sent: Instant,
    /// Present once it has ended.
    took: Option<Duration>,
    slow: Option<Slow>,
    request: PhantomData<fn(R)>,
}

impl<R: Request> Call<R> {
    pub(crate) fn begin(
        caller: Arc<Caller>,
        to: Addressee,
        request: &R,
        terms: Terms,
        lookout: &Arc<Lookout>,
    ) -> Self {
        let sent = Instant::now();
        let number = caller.open(terms, sent).and_then(|opened| {
            if opened.needs_review {
                lookout.watch(caller.clone());
            }
            let header = Header::Request { call: opened.number, method: method_id::<R>(), to };
            let (frame, body_bytes) =
                frame::encode_measured(&header, &Versioned::for_peer(request));
            if frame.len() > MAX_FRAME_BYTES {
                caller.abandon(opened.number);
                return Err(CallError::Unsent("the request is too large".into()));
            }
            caller.traffic.sent::<R>(body_bytes);
            caller.outbox.push(frame);
            Ok(opened.number)
        });
        Call { caller, epoch: to.epoch, number, sent, took: None, slow: None, request: PhantomData }
    }

    /// The reply, or `None` once if the call has proved [slow](crate::Endpoint::ask). The caller may then ask elsewhere,
    /// and go on waiting. Safe to cancel.
    pub async fn reply_or_slow(&mut self) -> Result<Option<R::Reply>, CallError> {
        poll_fn(|context| self.poll_reply_or_slow(context)).await
    }

    /// Polls for that.
    pub fn poll_reply_or_slow(
        &mut self,
        context: &mut Context,
    ) -> Poll<Result<Option<R::Reply>, CallError>> {
        assert!(self.took.is_none(), "a call ends once");
        let body = match ready!(self.caller.poll(self.number.clone()?, context.waker())) {
            News::Slow(slow) => {
                self.slow = Some(slow);
                return Poll::Ready(Ok(None));
            }
            News::Ended(outcome, took) => {
                self.took = Some(took);
                outcome?
            }
        };
        if self.epoch.is_some() && self.epoch != self.caller.epoch.get() {
            return Poll::Ready(Err(CallError::Lost("this node has entered another epoch".into())));
        }
        Poll::Ready(self.caller.decode::<R>(&body).map(Some))
    }

    /// Why it has been slow, if it has.
    pub fn slow(&self) -> Option<Slow> {
        self.slow
    }

    /// When it was made.
    pub fn sent(&self) -> Instant {
        self.sent
    }

    /// How long its reply took to come, however late that was asked for. Until then, how long it has waited.
    pub fn took(&self) -> Duration {
        self.took.unwrap_or_else(|| self.sent.elapsed())
    }
}

impl<R: Request> Future for Call<R> {
    type Output = Result<R::Reply, CallError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        loop {
            if let Some(outcome) = ready!(self.poll_reply_or_slow(context)).transpose() {
                return Poll::Ready(outcome);
            }
        }
    }
}

impl<R> Drop for Call<R> {
    fn drop(&mut self) {
        if let (Ok(number), None) = (&self.number, self.took) {
            self.caller.abandon(*number);
        }
    }
}
