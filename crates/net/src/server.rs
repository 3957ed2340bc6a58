//! The answering side of a node's connections.
//!
//! Requests start in the order they arrive and finish in any order. A handler runs to its end even
//! if its caller has gone, unless that turns out to be of another cluster.

use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::{collections::BTreeMap, io, task::Poll, time::Duration};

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
    caller::Caller, connection::Connection, links::Links, outbox::Outbox, pacer::Pacer,
    parts::Origin, traffic::Traffic,
};

/// How often to reassure a caller whose ping may be stuck behind a long frame.
pub const PONG_INTERVAL: Duration = Duration::from_millis(500);
/// A request of up to this size is read without waiting for room.
const SMALL_FRAME_BYTES: u32 = 256 << 10;
/// Accepting fails when the process is out of file descriptors; trying again at once would spin.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);

/// Takes a call's number, its connection's outbox and its encoded request, and gives the frame that answers it.
type Handler = Arc<
    dyn Fn((u64, &Arc<Outbox>), &Bytes) -> postcard::Result<BoxFuture<'static, Pieces>>
        + Send
        + Sync,
>;

pub struct Server {
    pub traffic: Traffic,
    pub links: Links,
    pub pacer: Arc<Pacer>,
    handlers: RwLock<BTreeMap<u32, (Method, Handler)>>,
    /// Zero until this node has joined a cluster.
    pub cluster: Arc<AtomicU64>,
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

/// A node's epoch or term, if it has one. Clones are the same.
#[derive(Clone, Default)]
pub struct Period(Arc<AtomicU64>);

impl Period {
    pub fn get(&self) -> Option<u64> {
        self.0.load(Ordering::SeqCst).checked_sub(1)
    }

    pub fn set(&self, period: u64) {
        self.0.store(period + 1, Ordering::SeqCst);
    }

    fn differs_from(&self, theirs: u64) -> bool {
        self.get().is_some_and(|ours| ours != theirs)
    }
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
    pub fn new(traffic: Traffic, location: Address) -> Self {
        Self {
            traffic,
            links: Links::default(),
            pacer: Arc::default(),
            handlers: RwLock::default(),
            cluster: Arc::default(),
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

    pub fn add<R: Request, F>(&self, handle: impl Fn(R, Origin) -> F + Send + Sync + 'static)
    where
        F: Future<Output = R::Reply> + Send + 'static,
    {
        let traffic = Arc::new(self.traffic.clone());
        let handler: Handler = Arc::new(move |(call, outbox), body| {
            traffic.received::<R>(body.len());
            let origin = Origin { call, outbox, traffic: &traffic };
            let (reply, traffic) =
                (handle(decode::<Versioned<R>>(body)?.value, origin), traffic.clone());
            let answer = move |reply| {
                let frame = reply_frame(call, &reply);
                traffic.sent::<R>(frame::body_bytes(&frame));
                frame
            };
            Ok(reply.map(answer).boxed())
        });
        let method = Method::of::<R>();
        let earlier = self.handlers.write().insert(method.id, (method, handler));
        assert!(earlier.is_none(), "{} is served twice", R::METHOD);
    }

    pub fn methods(&self) -> Vec<Method> {
        self.handlers.read().values().map(|(method, _)| *method).collect()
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
        &self,
        socket: Box<dyn Socket>,
        tls: Option<Tls>,
        pending: Pending,
    ) -> io::Result<CallError> {
        let socket = pending.run(greet(socket, tls)).await.ok_or(io::ErrorKind::TimedOut)??;
        drop(pending);
        let caller = Caller::new(Outbox::new(self.gathers.load(Ordering::Relaxed)), false);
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

    pub fn start(
        &self,
        (call, outbox): (u64, &Arc<Outbox>),
        method: u32,
        Addressee { cluster, node, epoch, term }: Addressee,
        body: &Bytes,
    ) -> BoxFuture<'static, Pieces> {
        let refuse = |reason: &str| std::future::ready(refusal_frame(call, reason)).boxed();
        let ours = self.cluster.load(Ordering::Relaxed);
        if let Some(reason) = mismatch(ours, cluster) {
            *self.stranger_refused.lock() = Some(Instant::now());
            return refuse(&reason);
        }
        if node.is_some_and(|node| node != self.address().checksum()) {
            return refuse(&format!("that address leads to another node, {:?}", self.address()));
        }
        let periods = [(&self.epoch, epoch), (&self.term, term)];
        let periods = periods.map(|(ours, theirs)| theirs.map(|theirs| (ours, theirs)));
        if periods.iter().flatten().any(|(ours, theirs)| ours.differs_from(*theirs)) {
            return refuse("it is in another epoch or term of the log");
        }
        let Some((_, handler)) = self.handlers.read().get(&method).cloned() else {
            return refuse("it does not serve that request yet");
        };
        let mut reply = handler((call, outbox), body)
            .unwrap_or_else(|error| refuse(&format!("it could not decode the request: {error}")));
        for (ours, theirs) in periods.into_iter().flatten() {
            // A request may wait for a position, and this node may get there by another history.
            let ours = ours.clone();
            let void =
                move |frame| if ours.differs_from(theirs) { void_frame(call) } else { frame };
            reply = reply.map(void).boxed();
        }
        if ours == cluster || cluster == 0 {
            return reply;
        }
        // This node is blank, and may join some other cluster while the request waits.
        let ours = self.cluster.clone();
        let stranger = move || mismatch(ours.load(Ordering::Relaxed), cluster);
        let checked = std::future::poll_fn(move |context| {
            let reply =
                if stranger().is_none() { reply.poll_unpin(context) } else { Poll::Pending };
            stranger().map_or(reply, |reason| Poll::Ready(refusal_frame(call, &reason)))
        });
        checked.boxed()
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

fn mismatch(ours: u64, theirs: u64) -> Option<String> {
    (ours != 0 && theirs != 0 && ours != theirs).then(|| {
        format!("it belongs to cluster {ours:016x}, and the caller to cluster {theirs:016x}")
    })
}

fn reply_frame(call: u64, reply: &impl serde::Serialize) -> Pieces {
    let frame = frame::encode(&Header::Reply { call }, &Versioned::for_peer(reply));
    if frame.len() > MAX_FRAME_BYTES { void_frame(call) } else { frame }
}

/// An empty body fails to decode, so the caller learns that the request may have had its effect.
fn void_frame(call: u64) -> Pieces {
    frame::encode(&Header::Reply { call }, &())
}

fn refusal_frame(call: u64, reason: &str) -> Pieces {
    frame::encode(&Header::Refused { call }, &reason)
}
