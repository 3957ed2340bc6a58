//! Replies that come before a call's last. A caller that would ask again after each is spared those requests.

use std::marker::PhantomData;
use std::sync::{Arc, Weak};

use weir_format::Versioned;

use crate::frame::{self, Header};
use crate::{Request, outbox::Outbox, traffic::Traffic};

/// Where a request came from.
#[derive(Clone, Copy)]
pub(crate) struct Origin<'a> {
    pub call: u64,
    pub outbox: &'a Weak<Outbox>,
    pub traffic: &'a Arc<Traffic>,
}

/// The way to the caller of one request.
pub struct Parts<R> {
    call: u64,
    outbox: Weak<Outbox>,
    traffic: Arc<Traffic>,
    request: PhantomData<fn(R)>,
}

impl<R: Request> Parts<R> {
    pub(crate) fn of(Origin { call, outbox, traffic }: Origin) -> Self {
        Self { call, outbox: outbox.clone(), traffic: traffic.clone(), request: PhantomData }
    }

    /// Sends a reply. Says whether the connection is still there.
    pub fn send(&self, reply: &R::Reply) -> bool {
        let Some(outbox) = self.outbox.upgrade() else { return false };
        let (frame, body_bytes) =
            frame::encode_measured(&Header::Part { call: self.call }, &Versioned::for_peer(reply));
        self.traffic.sent::<R>(body_bytes);
        outbox.push(frame);
        true
    }
}
