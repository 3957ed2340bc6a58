//! Typed calls between nodes, over a few [connections](crate::links) for each peer.
//!
//! A request is delivered at most once: nothing here retries. A connection is opened by the first
//! call that needs it, so a node is connected only to the peers that it has business with.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Poll, ready};
use std::{io, time::Duration};

use futures::future::{MaybeDone, maybe_done};
use futures::{Stream, stream};
use serde::{Serialize, de::DeserializeOwned};
use tokio::sync::{mpsc, watch};
use weir_format::{Version, Versioned};
use weir_types::decode;

use crate::caller::Caller;
use crate::calls::{Patience, Terms};
use crate::frame::{self, Addressee, GREETING, Header};
use crate::pacer::Load;
use crate::release::{self, NewestFormat};
use crate::{
    Address, Begun, Call, Host, Parts, connection::Connection, links::Lane, outbox::Outbox,
    server::Server,
};

/// The most that large frames add to a call's time. The largest takes this long at about 400 KiB a second.
pub const MAX_TRANSIT: Duration = Duration::from_secs(600);

pub const UNREADABLE: &str = "the reply was unreadable";

/// A message that one node sends to another, and the reply that it gets.
pub trait Request: Serialize + DeserializeOwned + Send + 'static {
    /// Names the request on the wire, such as `"store.lookup"`.
    const METHOD: &'static str;
    /// Whether it is small, and its delay would be taken for a failure. Such requests have a
    /// connection of their own, where they never wait behind a large frame.
    const CONTROL: bool = false;
    /// Whether whichever node of the cluster gets it may answer, in any epoch. That is for callers which
    /// know a node only by a name that an operator gave them, and which do not count the answers.
    const ANY_NODE: bool = false;
    /// What comes back.
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    /// Whether it is of a kind that is soon answered, and is often one of many. Those between two nodes, and their
    /// replies, have one connection to themselves, and leave in batches when a node is busy.
    fn is_quick(&self) -> bool {
        false
    }
}

pub fn method_id<R: Request>() -> u32 {
    const { const_crc32::crc32(R::METHOD.as_bytes()) }
}

/// A [`Request`] without its type, so that all of them can be fuzzed alike.
#[derive(Clone, Copy)]
pub struct Method {
    /// Its [`Request::METHOD`].
    pub name: &'static str,
    /// Its number in a frame.
    pub id: u32,
    /// Whether some bytes decode as the request.
    pub is_request: fn(&[u8]) -> bool,
    /// Whether they decode as the reply.
    pub is_reply: fn(&[u8]) -> bool,
}

impl Method {
    pub(crate) fn of<R: Request>() -> Self {
        Self {
            name: R::METHOD,
            id: method_id::<R>(),
            is_request: |bytes| decode::<Versioned<R>>(bytes).is_ok(),
            is_reply: |bytes| decode::<Versioned<R::Reply>>(bytes).is_ok(),
        }
    }
}

/// Why a call has no reply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    /// The request never left this node.
    #[error("could not reach the node: {0}")]
    Unsent(String),
    /// Likewise, because no process listens at the address.
    #[error("could not reach the node: connection refused")]
    NotListening,
    /// The peer did not act on the request.
    #[error("the node refused: {0}")]
    Refused(String),
    /// The connection failed after the request may have left.
    #[error("lost the connection: {0}")]
    Lost(String),
    /// The reply did not come in time.
    #[error("the node did not answer in time")]
    TimedOut,
}

impl CallError {
    /// Whether a reply came whole, in a format that this build does not know.
    pub fn is_unreadable(&self) -> bool {
        matches!(self, CallError::Lost(reason) if reason.starts_with(UNREADABLE))
    }

    /// Whether the peer runs a release that is too old to share a cluster with this one.
    pub fn is_of_old_release(&self) -> bool {
        matches!(self, CallError::Refused(reason) if reason == release::TOO_OLD)
    }

    /// Whether the peer may have acted on the request, or may yet.
    pub fn may_have_arrived(&self) -> bool {
        matches!(self, Self::Lost(_) | Self::TimedOut)
    }
}

/// A node's side of all its calls. Clones share the connections.
#[derive(Clone)]
pub struct Endpoint(Arc<Shared>);

struct Shared {
    host: Host,
    server: Arc<Server>,
    /// The uptime until which its epoch is known to be the latest.
    proved_until_micros: AtomicU64,
    withholds_format: watch::Sender<bool>,
}

impl Endpoint {
    /// Listens on `listen`, as the node that others know by `advertise`.
    pub async fn bind(host: Host, listen: &Address, advertise: Address) -> io::Result<Self> {
        let listener = host.listen(listen).await?;
        let endpoint = Self::new(host, advertise);
        let is_withheld = endpoint.0.withholds_format.subscribe();
        endpoint.serve(move |NewestFormat| {
            let mut is_withheld = is_withheld.clone();
            async move {
                let _ = is_withheld.wait_for(|is| !is).await;
                Version::NEWEST.0
            }
        });
        tokio::spawn(endpoint.0.server.clone().listen(listener, endpoint.host().clone()));
        Ok(endpoint)
    }

    /// An endpoint that only makes calls, as the command line does.
    pub fn client(host: Host) -> Self {
        Self::new(host, Address::default())
    }

    fn new(host: Host, address: Address) -> Self {
        let server = Arc::new(Server::new(&host, address));
        let (proved_until_micros, withholds_format) = Default::default();
        Self(Arc::new(Shared { host, server, proved_until_micros, withholds_format }))
    }

    /// The address by which others know this node.
    pub fn address(&self) -> &Address {
        self.0.server.address()
    }

    /// Gives a worker the [id](Address::id) that its folder has. Call it once, before anything is served under that.
    pub fn take_id(&self, id: &str) {
        self.0.server.identified.set(self.address().with_id(id)).expect("it has no id yet");
    }

    /// Sets whether [`NewestFormat`] waits for its answer, which keeps the cluster's format from being raised.
    pub fn withhold_format(&self, is_withheld: bool) {
        self.0.withholds_format.send_replace(is_withheld);
    }

    /// The machine that this endpoint is on.
    pub fn host(&self) -> &Host {
        &self.0.host
    }

    /// From now on, calls to and from members of any other cluster are refused.
    pub fn join_cluster(&self, id: u64) {
        self.0.server.cluster.store(id, Ordering::Relaxed);
    }

    /// Whether it has refused a call from a member of another cluster this lately.
    pub fn has_refused_stranger_within(&self, age: Duration) -> bool {
        self.0.server.stranger_refused.lock().is_some_and(|at| at.elapsed() < age)
    }

    /// From now on, calls to and from nodes in any other epoch are refused, and those under way fail.
    /// Nodes in different epochs may mean different things by one position of the log.
    pub fn enter_epoch(&self, epoch: u64) {
        self.0.server.epoch.set(epoch);
    }

    /// From now on, calls from this node are refused by those in any other term of its epoch, except while it is
    /// [proved](Self::prove_epoch). An epoch that has ended may hold two histories, but a term holds only one.
    pub fn enter_term(&self, term: u64) {
        self.0.server.term.set(term);
    }

    /// Says that no later epoch can have begun before this node's `uptime`.
    pub fn prove_epoch(&self, uptime: Duration) {
        self.0.proved_until_micros.fetch_max(uptime.as_micros() as u64, Ordering::Relaxed);
    }

    fn addressee(&self, peer: &Address, is_for_any: bool) -> Addressee {
        let Shared { host, server, proved_until_micros, .. } = &*self.0;
        let cluster = server.cluster.load(Ordering::Relaxed);
        if is_for_any {
            return Addressee { cluster, ..Addressee::default() };
        }
        let proved_until = Duration::from_micros(proved_until_micros.load(Ordering::Relaxed));
        let term = server.term.get().filter(|_| host.uptime() >= proved_until);
        Addressee { cluster, node: Some(peer.checksum()), epoch: server.epoch.get(), term }
    }

    /// From now on, large requests take turns to arrive, so that together they hold at most `bytes` meanwhile.
    pub fn limit_arriving(&self, bytes: u64) {
        self.0.server.limit_arriving(bytes);
    }

    /// Answers every request of type `R` with `handle`. Until its first wait, a handler runs on the
    /// task that reads its connection, so it should do nothing slow before then.
    pub fn serve<R: Request, F>(&self, handle: impl Fn(R) -> F + Send + Sync + 'static)
    where
        F: Future<Output = R::Reply> + Send + 'static,
    {
        self.0.server.add(false, move |request, _| Begun::run(handle(request)));
    }

    /// Like [`serve`](Self::serve), for requests that come in numbers and mostly need no wait. Those that have arrived
    /// together are answered together, in any order, and by several threads if they are many.
    pub fn serve_promptly<R: Request>(
        &self,
        handle: impl Fn(R) -> Begun<R::Reply> + Send + Sync + 'static,
    ) {
        self.0.server.add(true, move |request, _| handle(request));
    }

    /// Like [`serve`](Self::serve), but `handle` may send replies before its last. Nothing holds those back, so it must
    /// bound their bytes. Nor are they checked for their epoch.
    pub fn serve_in_parts<R: Request, F>(
        &self,
        handle: impl Fn(R, Parts<R>) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = R::Reply> + Send + 'static,
    {
        const { assert!(R::ANY_NODE, "its parts may be of any epoch") };
        self.0
            .server
            .add(false, move |request, origin| Begun::run(handle(request, Parts::of(origin))));
    }

    /// From now on, replies are sent once the tasks that are ready have run, so that those which one event causes
    /// share a write. It is for a node whose tasks are all short.
    pub fn gather_replies(&self) {
        self.0.server.gathers.store(true, Ordering::Relaxed);
    }

    /// Fits its [pace of sends](crate::pacer) to the share of the time that it is `busy`, and to how many `peers` it has.
    pub fn note_load(&self, busy: f32, peers: usize) {
        let threads = tokio::runtime::Handle::current().metrics().num_workers();
        let round_trip = self.0.server.lookout.round_trip();
        self.0.server.pacer.adapt(Load { busy, threads, peers, round_trip });
    }

    /// How long a finished reply to a client may wait for those behind it, so that they share a packet.
    pub fn reply_hold(&self) -> Duration {
        self.0.server.pacer.reply_hold()
    }

    /// What it serves.
    pub fn methods(&self) -> Vec<Method> {
        self.0.server.methods()
    }

    /// Sends `request` to `peer` and waits for the reply. Dropping the future abandons the call.
    ///
    /// The `timeout` does not run while a large frame is on its way, be it this call's or one that it is behind.
    /// On a slow link such a frame would otherwise be sent again and again, and never be waited for.
    pub async fn call<R: Request>(
        &self,
        peer: &Address,
        request: R,
        timeout: Duration,
    ) -> Result<R::Reply, CallError> {
        let call = self.send(peer, &request, timeout);
        drop(request);
        call.await
    }

    /// Like [`call`](Self::call), but the request is on its way before anything is awaited.
    pub fn send<R: Request>(&self, peer: &Address, request: &R, timeout: Duration) -> Call<R> {
        self.send_on(peer, request, Terms { timeout, patience: None, parts: None })
    }

    /// Like [`send`](Self::send), for a quick request that could be answered elsewhere. The call
    /// [says when it is slow](Call::reply_or_slow), so its caller needs no timer. Few calls of a node are ever
    /// [told so](crate::hedging), unless their peer is silent.
    pub fn ask<R: Request>(
        &self,
        peer: &Address,
        request: &R,
        patience: Patience,
        timeout: Duration,
    ) -> Call<R> {
        self.send_on(peer, request, Terms { timeout, patience: Some(patience), parts: None })
    }

    /// How long this node gives an ordinary call before that is slow.
    pub fn hedge_delay(&self) -> Duration {
        self.0.server.lookout.delay()
    }

    /// How long a peer may say nothing, not even to a ping, before this node turns to others. It is no longer than that.
    pub fn silence_delay(&self) -> Duration {
        self.0.server.lookout.silence()
    }

    /// Like [`call`](Self::call), for a request that is [served in parts](Self::serve_in_parts). Gives those in order, and
    /// then the last reply or the error.
    pub fn call_in_parts<R: Request>(
        &self,
        peer: &Address,
        request: R,
        timeout: Duration,
    ) -> impl Stream<Item = Result<R::Reply, CallError>> {
        let (sender, mut parts) = mpsc::unbounded_channel();
        let call =
            self.send_on(peer, &request, Terms { timeout, patience: None, parts: Some(sender) });
        let (caller, mut last) = (call.caller.clone(), Box::pin(maybe_done(call)));
        stream::poll_fn(move |context| {
            if let MaybeDone::Future(_) = *last {
                let _ = last.as_mut().poll(context);
            }
            // The parts end when the call does, which holds their sender.
            Poll::Ready(match ready!(parts.poll_recv(context)) {
                Some(body) => Some(caller.decode::<R>(&body)),
                None if matches!(*last, MaybeDone::Future(_)) => return Poll::Pending,
                None => last.as_mut().take_output(),
            })
        })
    }

    fn send_on<R: Request>(&self, peer: &Address, request: &R, terms: Terms) -> Call<R> {
        let (server, lane) = (&self.0.server, Lane::of(request));
        let caller = server.links.to(peer, lane, || self.dial(peer, lane));
        Call::begin(caller, self.addressee(peer, R::ANY_NODE), request, terms, &server.lookout)
    }

    /// Whether a large reply from `peer` is arriving just now, which any other must wait for.
    pub fn is_receiving_bulk(&self, peer: &Address) -> bool {
        self.0.server.links.is_receiving_bulk(peer)
    }

    fn dial(&self, peer: &Address, lane: Lane) -> Arc<Caller> {
        let (host, server, outbox) =
            (self.0.host.clone(), self.0.server.clone(), Outbox::default());
        let (seeking, is_serving) =
            (Header::Seeking { node: peer.checksum() }, lane == Lane::Quick);
        outbox.push(GREETING.to_vec().into());
        if is_serving {
            let offer = (server.cluster.load(Ordering::Relaxed), self.address());
            outbox.push(frame::encode(&seeking, &offer));
            outbox.pace(&server.pacer);
        } else {
            outbox.push(frame::encode(&seeking, &()));
        }
        outbox.push(release::question());
        let caller = server.caller(outbox, true);
        let (dialling, peer) = (caller.clone(), peer.clone());
        tokio::spawn(async move {
            Connection { caller: &dialling, server: &server, is_serving }.dial(&host, &peer).await
        });
        caller
    }
}
