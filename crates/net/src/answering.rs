//! Answers the requests that come over one connection.
//!
//! A request that needs no wait gets no task. Those that are [served promptly](crate::Endpoint::serve_promptly) and have
//! arrived together are answered together, after the replies that came with them have been handed on, and their own
//! replies leave in one write. If they are many, other threads take shares of them.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use weir_types::HashMap;
use weir_types::shared::Pieces;

use crate::frame::Addressee;
use crate::outbox::Outbox;
use crate::server::{Begun, Handler, Server};

const MAX_REQUESTS_IN_PROGRESS: usize = 16_384;
/// So many requests are about as much work as makes it worth waking another thread.
const SHARE: usize = 16;

/// A request that has arrived.
pub struct Arrived {
    pub call: u64,
    pub method: u32,
    pub to: Addressee,
    pub body: Bytes,
}

/// What a connection's task has, in order to answer.
pub struct Answering {
    desk: Desk,
    /// Those that this connection has used. Looking among them takes no lock.
    handlers: HashMap<u32, Arc<Handler>>,
    put_off: Vec<Arrived>,
    /// A place for each share that may be with another thread.
    helpers: Arc<Semaphore>,
}

/// What any task needs.
#[derive(Clone)]
struct Desk {
    server: Arc<Server>,
    /// A slow request must not keep alive the replies that a connection left unsent when it ended.
    outbox: Weak<Outbox>,
    /// A place for each request that may be waiting.
    places: Arc<Semaphore>,
}

impl Answering {
    pub fn new(server: &Arc<Server>, outbox: &Arc<Outbox>) -> Answering {
        let places = Arc::new(Semaphore::new(MAX_REQUESTS_IN_PROGRESS));
        Answering {
            desk: Desk { server: server.clone(), outbox: Arc::downgrade(outbox), places },
            handlers: HashMap::default(),
            put_off: Vec::new(),
            helpers: Arc::new(Semaphore::new(Handle::current().metrics().num_workers() - 1)),
        }
    }

    /// Starts a request, or puts it off until [`finish`](Self::finish).
    pub async fn take(&mut self, request: Arrived, outbox: &Outbox) {
        if !self.handlers.contains_key(&request.method) {
            self.handlers
                .extend(self.desk.server.handler(request.method).map(|it| (request.method, it)));
        }
        match self.handlers.get(&request.method) {
            Some(handler) if handler.is_prompt => self.put_off.push(request),
            _ => outbox.push(self.desk.answer(&[request], &self.handlers).await),
        }
    }

    /// Answers the requests that have been put off. If it `may_wait`, it adds nothing to an `outbox` that is full.
    pub async fn finish(&mut self, outbox: &Outbox, may_wait: bool) {
        while self.put_off.len() > SHARE
            && let Ok(helper) = self.helpers.clone().try_acquire_owned()
        {
            let share = self.put_off.split_off(self.put_off.len() - SHARE);
            let (desk, handlers) = (self.desk.clone(), self.handlers.clone());
            tokio::spawn(async move {
                desk.send(desk.answer(&share, &handlers).await);
                drop(helper);
            });
        }
        for share in self.put_off.chunks(SHARE) {
            if may_wait {
                outbox.room().await;
            }
            outbox.push(self.desk.answer(share, &self.handlers).await);
        }
        self.put_off.clear();
    }
}

impl Desk {
    /// The frames that answer those of `requests` which need no wait. Each other one gets a task.
    async fn answer(&self, requests: &[Arrived], handlers: &HashMap<u32, Arc<Handler>>) -> Pieces {
        let mut replies = Pieces::default();
        for request in requests {
            let handler = handlers.get(&request.method).map(Arc::as_ref);
            match self.server.start(request, handler, &self.outbox) {
                Begun::Done(frame) => replies.append(frame),
                Begun::Waiting(frame) => {
                    let place = self.places.clone().acquire_owned().await;
                    let (desk, call, to) = (self.clone(), request.call, request.to);
                    tokio::spawn(async move {
                        desk.send(desk.server.finish(call, to, frame).await);
                        drop(place);
                    });
                }
            }
        }
        replies
    }

    fn send(&self, frames: Pieces) {
        if let Some(outbox) = self.outbox.upgrade() {
            outbox.push(frames);
        }
    }
}
