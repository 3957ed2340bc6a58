//! One call that is under way. It has no task and no timer: its [connection](crate::caller) ends it.

use std::marker::PhantomData;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::oneshot;
use tokio::time::Instant;
use weir_format::Versioned;

use crate::caller::{Caller, Outcome, PartSender};
use crate::frame::{self, Addressee, Header, MAX_FRAME_BYTES};
use crate::{CallError, Endpoint, Request, endpoint::method_id};

/// A longer timeout is as good as none.
const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

/// The reply to a request that has been [sent](Endpoint::send). Dropping it abandons the call.
pub struct Call<'a, R> {
    endpoint: &'a Endpoint,
    caller: Arc<Caller>,
    epoch: Option<u64>,
    /// Its number and its outcome, or why it was not sent.
    sent: Result<(u64, oneshot::Receiver<Outcome>), CallError>,
    has_ended: bool,
    request: PhantomData<fn(R)>,
}

impl<'a, R: Request> Call<'a, R> {
    pub(crate) fn begin(
        (endpoint, caller): (&'a Endpoint, Arc<Caller>),
        to: Addressee,
        (request, parts): (&R, Option<PartSender>),
        timeout: Duration,
    ) -> Self {
        let send = |(call, outcome)| {
            let header = Header::Request { call, method: method_id::<R>(), to };
            let frame = frame::encode(&header, &Versioned::for_peer(request));
            if frame.len() > MAX_FRAME_BYTES {
                caller.abandon(call);
                return Err(CallError::Unsent("the request is too large".into()));
            }
            endpoint.host().traffic().sent::<R>(frame::body_bytes(&frame));
            caller.outbox.push(frame);
            Ok((call, outcome))
        };
        let sent = caller.open(parts, Instant::now() + timeout.min(MAX_TIMEOUT)).and_then(send);
        Call { endpoint, caller, epoch: to.epoch, sent, has_ended: false, request: PhantomData }
    }
}

impl<R: Request> Future for Call<'_, R> {
    type Output = Result<R::Reply, CallError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        let (_, outcome) = self.sent.as_mut().map_err(|error| error.clone())?;
        let outcome = ready!(outcome.poll_unpin(context));
        self.has_ended = true;
        let body = outcome.map_err(|_| CallError::Lost("the node is stopping".into()))??;
        if self.epoch.is_some() && self.epoch != self.endpoint.epoch() {
            return Poll::Ready(Err(CallError::Lost("this node has entered another epoch".into())));
        }
        Poll::Ready(self.endpoint.decode::<R>(&body))
    }
}

impl<R> Drop for Call<'_, R> {
    fn drop(&mut self) {
        if let (Ok((call, _)), false) = (&self.sent, self.has_ended) {
            self.caller.abandon(*call);
        }
    }
}
