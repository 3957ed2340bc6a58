//! The answering side of a node's connections.
//!
//! Requests start in the order they arrive, unless they are served promptly, and finish in any order.
//! A handler runs to its end even
//! if its caller has gone, unless that turns out to be of another cluster.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Context, Poll};
use std::{collections::BTreeMap, future::poll_fn, io, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::{Mutex, RwLock};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};
use weir_format::Versioned;
use weir_types::shared::{Pieces, decode};

use crate::frame::{self, Addressee, Frames, GREETING, Header, MAX_FRAME_BYTES};
use crate::{
    Address, CallError, Host, Listener, Method, Pending, PendingConnections, Request, Socket, Tls,
    answering::Arrived, caller::Caller, connection::Connection, links::Links, lookout::Lookout,
    outbox::Outbox, pacer::Pacer, parts::Origin, period::Period, traffic::Traffic,
};

/// How often to reassure a caller whose ping may be stuck behind a long frame.
pub const PONG_INTERVAL: Duration = Duration::from_millis(500);
/// A request of up to this size is read without waiting for room.
const SMALL_FRAME_BYTES: u32 = 256 << 10;
/// Accepting fails when the process is out of file descriptors; trying again at once would spin.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);

/// What has become of a request when its handler returns.
pub enum Begun<T> {
    /// Its reply.
    Done(T),
    /// It has to wait, which it does in a task of its own.
    Waiting(BoxFuture<'static, T>),
}

impl<T> Begun<T> {
    /// Runs `work` until it has to wait.
    pub fn run(work: impl Future<Output = T> + Send + 'static) -> Self {
        let mut work = work.boxed();
        (&mut work).now_or_never().map_or(Begun::Waiting(work), Begun::Done)
    }
}

/// Takes a call's number, its connection's outbox and its encoded request, and gives the frame that answers it.
type Handle = dyn Fn(u64, &Weak<Outbox>, &Bytes) -> postcard::Result<Begun<Pieces>> + Send + Sync;

/// What answers one kind of request.
pub struct Handler {
    method: Method,
    /// See [`Endpoint::serve_promptly`](crate::Endpoint::serve_promptly).
    pub is_prompt: bool,
    handle: Box<Handle>,
}

pub struct Server {
    pub traffic: Traffic,
    pub links: Links,
    pub pacer: Arc<Pacer>,
    pub lookout: Arc<Lookout>,
    handlers: RwLock<BTreeMap<u32, Arc<Handler>>>,
    /// Zero until this node has joined a cluster.
    pub cluster: AtomicU64,
    /// When it last refused a node of another.
    pub stranger_refused: Mutex<Option<Instant>>,
    pub epoch: Period,
    pub term: Period,
    /// See [`Endpoint::gather_replies`](crate::Endpoint::gather_replies).
    pub gathers: AtomicBool,
    location: Address,
    /// Set once a worker knows its id.
    pub identified: OnceLock<Address>,
    /// The bytes that large requests may take while they arrive: those that are free, and all.
    arriving: OnceLock<(Semaphore, u32)>,
}

/// Handlers usually hold the endpoint that holds them. Breaking that cycle when the runtime ends
/// lets a simulated crash free the node.
struct DropHandlers(Arc<Server>);

impl Drop for DropHandlers {
    fn drop(&mut self) {
        let handlers = std::mem::take(&mut *self.0.handlers.write());
        drop(handlers);
    }
}

impl Server {
    pub fn new(host: &Host, location: Address) -> Self {
        Self {
            traffic: host.traffic().clone(),
            links: Links::default(),
            pacer: Arc::new(Pacer::new(host.waits().clone())),
            lookout: Arc::new(Lookout::new(host.waits().clone())),
            handlers: RwLock::default(),
            cluster: AtomicU64::new(0),
            stranger_refused: Mutex::default(),
            epoch: Period::default(),
            term: Period::default(),
            gathers: AtomicBool::new(false),
            location,
            identified: OnceLock::new(),
            arriving: OnceLock::new(),
        }
    }

    pub fn address(&self) -> &Address {
        self.identified.get().unwrap_or(&self.location)
    }

    pub fn limit_arriving(&self, bytes: u64) {
        let bytes = u32::try_from(bytes).unwrap_or(u32::MAX);
        self.arriving.get_or_init(|| (Semaphore::new(bytes as usize), bytes));
    }

    /// Waits for room for the rest of a frame, if it needs any. One that is larger than all the room arrives alone.
    pub async fn room_for(&self, frames: &Frames, outbox: &Outbox) -> Option<SemaphorePermit<'_>> {
        let bytes = frames.awaited_bytes().filter(|&bytes| bytes > SMALL_FRAME_BYTES)?;
        let (free, all) = self.arriving.get()?;
        let mut room = pin!(free.acquire_many(bytes.min(*all)));
        loop {
            match timeout(PONG_INTERVAL, &mut room).await {
                Ok(room) => return Some(room.expect("the semaphore is never closed")),
                Err(_) => outbox.push(frame::encode(&Header::Pong, &())),
            }
        }
    }

    pub fn add<R: Request>(
        &self,
        is_prompt: bool,
        handle: impl Fn(R, Origin) -> Begun<R::Reply> + Send + Sync + 'static,
    ) {
        let traffic = Arc::new(self.traffic.clone());
        let handle: Box<Handle> = Box::new(move |call, outbox, body| {
            traffic.received::<R>(body.len());
            let origin = Origin { call, outbox, traffic: &traffic };
            Ok(match handle(decode::<Versioned<R>>(body)?.value, origin) {
                Begun::Done(reply) => Begun::Done(reply_frame::<R>(call, &reply, &traffic)),
                Begun::Waiting(reply) => {
                    let traffic = traffic.clone();
                    Begun::Waiting(
                        reply.map(move |it| reply_frame::<R>(call, &it, &traffic)).boxed(),
                    )
                }
            })
        });
        let method = Method::of::<R>();
        let handler = Arc::new(Handler { method, is_prompt, handle });
        let earlier = self.handlers.write().insert(method.id, handler);
        assert!(earlier.is_none(), "{} is served twice", R::METHOD);
    }

    pub fn handler(&self, method: u32) -> Option<Arc<Handler>> {
        self.handlers.read().get(&method).cloned()
    }

    pub fn methods(&self) -> Vec<Method> {
        self.handlers.read().values().map(|handler| handler.method).collect()
    }

    /// The calling side of a new connection.
    pub fn caller(&self, outbox: Outbox, has_dialled: bool) -> Arc<Caller> {
        Caller::new(outbox, has_dialled, self.traffic.clone(), self.epoch.clone())
    }

    pub async fn listen(self: Arc<Self>, listener: Box<dyn Listener>, host: Host) {
        let _handlers = DropHandlers(self.clone());
        let unproven = PendingConnections::new(host.max_pending().div_ceil(4));
        loop {
            match listener.accept().await {
                Ok(socket) => {
                    let pending = unproven.admit().await;
                    let (server, tls) = (self.clone(), host.tls().cloned());
                    tokio::spawn(async move {
                        let ended = server.converse(socket, tls, pending).await;
                        tracing::debug!(?ended, "a caller's connection ended");
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "could not accept a connection");
                    sleep(ACCEPT_BACKOFF).await;
                }
            }
        }
    }

    async fn converse(
        self: &Arc<Self>,
        socket: Box<dyn Socket>,
        tls: Option<Tls>,
        pending: Pending,
    ) -> io::Result<CallError> {
        let socket = pending.run(greet(socket, tls)).await.ok_or(io::ErrorKind::TimedOut)??;
        drop(pending);
        let caller = self.caller(Outbox::new(self.gathers.load(Ordering::Relaxed)), false);
        Ok(Connection { caller: &caller, server: self, is_serving: true }.carry(socket).await)
    }

    /// Shares the connection of `caller`, if the `body` of its first frame is an offer from a member of this cluster.
    pub fn consider_offer(&self, body: &[u8], caller: &Arc<Caller>) {
        if let Ok((cluster @ 1.., peer)) = postcard::from_bytes::<(u64, Address)>(body)
            && cluster == self.cluster.load(Ordering::Relaxed)
        {
            caller.outbox.pace(&self.pacer);
            self.links.adopt((self.address(), &peer), caller);
        }
    }

    /// Gives a request to its handler, unless it must be refused. One that has to wait is to be [finished](Self::finish).
    pub fn start(
        &self,
        &Arrived { call, to, ref body, .. }: &Arrived,
        handler: Option<&Handler>,
        outbox: &Weak<Outbox>,
    ) -> Begun<Pieces> {
        let refuse = |reason: &str| Begun::Done(refusal_frame(call, reason));
        if let Some(reason) = self.as_stranger(to) {
            *self.stranger_refused.lock() = Some(Instant::now());
            return refuse(&reason);
        }
        if to.node.is_some_and(|node| node != self.address().checksum()) {
            return refuse(&format!("that address leads to another node, {:?}", self.address()));
        }
        if self.is_in_another_period(to) {
            return refuse("it is in another epoch or term of the log");
        }
        match handler.map(|handler| (handler.handle)(call, outbox, body)) {
            None => refuse("it does not serve that request yet"),
            Some(Err(error)) => refuse(&format!("it could not decode the request: {error}")),
            Some(Ok(Begun::Done(frame))) => Begun::Done(self.objection(call, to).unwrap_or(frame)),
            Some(Ok(waiting)) => waiting,
        }
    }

    /// The frame that answers a request which has had to wait.
    pub async fn finish(
        &self,
        call: u64,
        to: Addressee,
        mut frame: BoxFuture<'_, Pieces>,
    ) -> Pieces {
        // A blank node may join some other cluster while the request waits.
        let unless_strange = |context: &mut Context| match self.as_stranger(to) {
            Some(_) => Poll::Ready(void_frame(call)),
            None => frame.poll_unpin(context),
        };
        let frame = poll_fn(unless_strange).await;
        self.objection(call, to).unwrap_or(frame)
    }

    /// The frame to send in place of a reply, if this node is no longer what its request was for.
    fn objection(&self, call: u64, to: Addressee) -> Option<Pieces> {
        let refusal = self.as_stranger(to).map(|reason| refusal_frame(call, &reason));
        // A request may wait for a position, and this node may get there by another history.
        refusal.or_else(|| self.is_in_another_period(to).then(|| void_frame(call)))
    }

    /// What to tell the caller, if it is of another cluster.
    fn as_stranger(&self, to: Addressee) -> Option<String> {
        let (ours, theirs) = (self.cluster.load(Ordering::Relaxed), to.cluster);
        (ours != 0 && theirs != 0 && ours != theirs).then(|| {
            format!("it belongs to cluster {ours:016x}, and the caller to cluster {theirs:016x}")
        })
    }

    fn is_in_another_period(&self, to: Addressee) -> bool {
        self.epoch.differs_from(to.epoch) || self.term.differs_from(to.term)
    }
}

/// Has the caller show its certificate, if one is needed, and that it speaks this protocol.
async fn greet(mut socket: Box<dyn Socket>, tls: Option<Tls>) -> io::Result<Box<dyn Socket>> {
    if let Some(tls) = tls {
        socket = tls.admit(socket).await?;
    }
    let mut greeting = [0; GREETING.len()];
    socket.read_exact(&mut greeting).await?;
    if greeting == *GREETING {
        return Ok(socket);
    }
    let (ours, theirs) = (GREETING.escape_ascii(), greeting.escape_ascii());
    let reason = format!("this port speaks {ours} between nodes, not \"{theirs}\"");
    tracing::warn!("refused a connection: {reason}");
    socket.write_all(&frame::encode(&Header::Unwelcome, &reason).to_vec()).await?;
    socket.flush().await?;
    Err(frame::damaged(&reason))
}

fn reply_frame<R: Request>(call: u64, reply: &R::Reply, traffic: &Traffic) -> Pieces {
    let (frame, body_bytes) =
        frame::encode_measured(&Header::Reply { call }, &Versioned::for_peer(reply));
    if frame.len() > MAX_FRAME_BYTES {
        return void_frame(call);
    }
    traffic.sent::<R>(body_bytes);
    frame
}

/// An empty body fails to decode, so the caller learns that the request may have had its effect.
fn void_frame(call: u64) -> Pieces {
    frame::encode(&Header::Reply { call }, &())
}

fn refusal_frame(call: u64, reason: &str) -> Pieces {
    frame::encode(&Header::Refused { call }, &reason)
}
