//! The machine under a node. Everything that would stop a simulator seed from replaying comes from here.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};
use std::{io, net::SocketAddr};

use async_trait::async_trait;
use parking_lot::Mutex;
use prometheus_client::registry::{Metric, Registry};
use rand::{RngCore, SeedableRng, rngs::StdRng};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::Instant;

use crate::idle_turn::IdleTurns;
use crate::presence::{Client, Pulse};
use crate::{Address, Bulk, Tls, Waits, Work, names::Names, traffic::Traffic};

/// Enough for every client of a dead worker to reconnect at once.
const LISTEN_BACKLOG: u32 = 4096;
const MAX_PENDING: usize = 4096;

/// A peer that has been silent this long is probed, at this interval. One whose machine has died is thus
/// noticed within about two minutes, and loses its transaction and whatever else it held.
const KEEPALIVE_IDLE: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);

static AFTER_BLOCKING: OnceLock<fn()> = OnceLock::new();

/// A connected, reliable byte stream.
pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// A bound port.
#[async_trait]
pub trait Listener: Send + Sync {
    /// Waits for the next connection.
    async fn accept(&self) -> io::Result<Box<dyn Socket>>;

    /// Likewise, and gives its client, if the network is a real one.
    async fn accept_from(&self) -> io::Result<(Box<dyn Socket>, Option<Client>)> {
        Ok((self.accept().await?, None))
    }
}

/// What differs between a real machine and a simulated one.
#[async_trait]
pub trait Machine: Send + Sync {
    /// Binds a port.
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>>;
    /// Opens a connection.
    async fn connect(&self, address: &Address) -> io::Result<Box<dyn Socket>>;
    /// Waits until connections to `address` need not wait for its name to be looked up.
    async fn look_up(&self, _address: &Address) {}
    /// Microseconds since 1970, by a clock that may be wrong and may jump.
    fn wall_clock_micros(&self) -> i64;
    /// The time since it was started, if that differs from what timers go by. They stand still while a machine
    /// is suspended.
    fn uptime(&self) -> Option<Duration> {
        None
    }
    /// Whether blocking work may go to another thread.
    fn has_threads(&self) -> bool;
    /// Without threads: lets other tasks run, as they would during a hop to or from one.
    async fn mimic_thread(&self) {}
    /// How long the threads that run tasks have had work, on average. Simulated work takes no time.
    fn busy_time(&self) -> Duration {
        Duration::ZERO
    }
}

/// One life of one node on its machine. Clones share everything.
#[derive(Clone)]
pub struct Host(Arc<Shared>);

struct Shared {
    machine: Box<dyn Machine>,
    /// When its uptime was first asked for, if the machine keeps none.
    started: OnceLock<Instant>,
    random: Mutex<StdRng>,
    metrics: Mutex<Registry>,
    traffic: Traffic,
    waits: Waits,
    tls: Option<Tls>,
    max_pending: OnceLock<usize>,
    bulk: OnceLock<Bulk>,
    idle_turns: OnceLock<IdleTurns>,
}

impl Host {
    /// The machine that this process runs on.
    pub fn real() -> Self {
        Self::new(RealMachine::default(), StdRng::from_os_rng(), None)
    }

    /// The same, for a member of a cluster that has certificates.
    pub fn secured(tls: Tls) -> Self {
        Self::new(RealMachine::default(), StdRng::from_os_rng(), Some(tls))
    }

    /// A host whose random numbers follow from `seed`. Each life of a node needs a seed of its own.
    pub fn seeded(machine: impl Machine + 'static, seed: u64) -> Self {
        Self::new(machine, StdRng::seed_from_u64(seed), None)
    }

    fn new(machine: impl Machine + 'static, random: StdRng, tls: Option<Tls>) -> Self {
        let mut metrics = Registry::with_prefix("weir");
        Self(Arc::new(Shared {
            machine: Box::new(machine),
            started: OnceLock::new(),
            random: Mutex::new(random),
            traffic: Traffic::register(&mut metrics),
            waits: Waits::register(&mut metrics),
            metrics: Mutex::new(metrics),
            tls,
            max_pending: OnceLock::new(),
            bulk: OnceLock::new(),
            idle_turns: OnceLock::new(),
        }))
    }

    /// Its certificates. If it has any, every port must be guarded.
    pub fn tls(&self) -> Option<&Tls> {
        self.0.tls.as_ref()
    }

    /// Lowers [`max_pending`](Self::max_pending) to `connections`. To be called before any port is bound.
    pub fn limit_pending(&self, connections: usize) {
        self.0.max_pending.set(connections.min(MAX_PENDING)).expect("it is set once");
    }

    /// How many connections the SQL port may have that have yet to prove who they are. Clients come in
    /// crowds, and the other ports take a fraction of this.
    pub fn max_pending(&self) -> usize {
        self.0.max_pending.get().copied().unwrap_or(MAX_PENDING)
    }

    pub(crate) fn traffic(&self) -> &Traffic {
        &self.0.traffic
    }

    /// Where its reads wait.
    #[inline]
    pub fn waits(&self) -> &Waits {
        &self.0.waits
    }

    /// Binds a port.
    pub async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        self.0.machine.listen(address).await
    }

    /// Opens a connection.
    pub async fn connect(&self, address: &Address) -> io::Result<Box<dyn Socket>> {
        if address.is_displaced() {
            return Err(io::Error::other("another node has its address"));
        }
        self.0.machine.connect(&address.location()).await
    }

    /// Looks a name up ahead of a call, for a caller that will not try again. This may take long.
    pub async fn look_up(&self, address: &Address) {
        self.0.machine.look_up(&address.location()).await;
    }

    /// Microseconds since 1970. No promise may depend on this clock being right.
    pub fn wall_clock_micros(&self) -> i64 {
        self.0.machine.wall_clock_micros()
    }

    /// The time since some moment in the past. It never jumps, and unlike an [`Instant`] it counts the time for
    /// which the machine was suspended. So this is the clock for whatever is safe only while it is recent.
    pub fn uptime(&self) -> Duration {
        let Shared { machine, started, .. } = &*self.0;
        machine.uptime().unwrap_or_else(|| started.get_or_init(Instant::now).elapsed())
    }

    /// How long the threads that run this node's tasks have had work, on average.
    pub fn busy_time(&self) -> Duration {
        self.0.machine.busy_time()
    }

    /// The processor time that the calling thread has had. Simulated work takes none.
    pub fn thread_time(&self) -> Duration {
        if self.has_threads() { thread_time() } else { Duration::ZERO }
    }

    /// A random number.
    pub fn random(&self) -> u64 {
        self.0.random.lock().next_u64()
    }

    /// Has each thread of this process call `tidy` when it has done a piece of [blocking](Self::blocking) work.
    pub fn after_blocking(tidy: fn()) {
        AFTER_BLOCKING.set(tidy).expect("it is set once");
    }

    /// Whether [blocking](Self::blocking) work has threads of its own, and so may sleep. A simulation has none.
    pub fn has_threads(&self) -> bool {
        self.0.machine.has_threads()
    }

    /// Runs `work` where it holds up no other task.
    pub async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if !self.has_threads() {
            self.0.machine.mimic_thread().await;
            let result = work();
            self.0.machine.mimic_thread().await;
            return result;
        }
        let work = move || {
            let result = work();
            tidy_thread();
            result
        };
        match tokio::task::spawn_blocking(work).await {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down, and is about to drop this task too.
            Err(_) => std::future::pending().await,
        }
    }

    /// The budget that all bulk work draws on.
    pub fn bulk(&self) -> &Bulk {
        self.0.bulk.get_or_init(|| Bulk::new(self))
    }

    /// Like [`blocking`](Self::blocking), for a `piece` of bulk `work`, once its [budget](Bulk) allows.
    ///
    /// A piece should take a few milliseconds. It may be stopped for long at any point, so it must hold no lock
    /// that a read or the stream takes.
    pub async fn in_bulk<T: Send + 'static>(
        &self,
        work: Work,
        piece: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        match self.has_threads() {
            true => self.bulk().run(work, piece).await,
            false => self.blocking(piece).await,
        }
    }

    /// Waits until the caller's thread has no other task to run, or background work is due its floor. To be called
    /// before each slice of background work that runs in a task, as it must if it takes the locks of reads.
    pub async fn idle_turn(&self) {
        self.0.idle_turns.get_or_init(IdleTurns::new).next().await;
    }

    /// Registers a new metric as `weir_{name}`; a counter also gets `_total`.
    pub fn metric<M: Metric + Clone + Default>(&self, name: &str, help: &str) -> M {
        self.register(name, help, M::default())
    }

    /// Like [`Host::metric`], for one that has no default, such as a histogram.
    pub fn register<M: Metric + Clone>(&self, name: &str, help: &str, metric: M) -> M {
        self.0.metrics.lock().register(name, help, metric.clone());
        metric
    }

    /// Every metric, in Prometheus's text format.
    pub fn metrics_text(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.0.metrics.lock())
            .expect("writing to a string cannot fail");
        text
    }
}

#[derive(Default)]
struct RealMachine {
    names: Names,
}

impl RealMachine {
    async fn resolve(&self, address: &Address) -> io::Result<Vec<SocketAddr>> {
        if let Ok(literal) = address.as_str().parse() {
            return Ok(vec![literal]);
        }
        let name = address.to_string();
        self.names
            .resolve(address, async { Ok(tokio::net::lookup_host(name).await?.collect()) })
            .await
    }
}

#[async_trait]
impl Machine for RealMachine {
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        let resolved = tokio::net::lookup_host(address.as_str()).await?.next();
        let resolved = resolved.ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = if resolved.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        socket.set_reuseaddr(true)?;
        socket.bind(resolved)?;
        Ok(Box::new(RealListener { tcp: socket.listen(LISTEN_BACKLOG)?, pulse: OnceLock::new() }))
    }

    async fn connect(&self, address: &Address) -> io::Result<Box<dyn Socket>> {
        Ok(Box::new(without_delay(TcpStream::connect(&self.resolve(address).await?[..]).await?)?))
    }

    async fn look_up(&self, address: &Address) {
        let _ = self.resolve(address).await;
    }

    fn wall_clock_micros(&self) -> i64 {
        SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as i64)
    }

    #[cfg(target_os = "linux")]
    fn uptime(&self) -> Option<Duration> {
        rustix::time::clock_gettime(rustix::time::ClockId::Boottime).try_into().ok()
    }

    fn has_threads(&self) -> bool {
        true
    }

    fn busy_time(&self) -> Duration {
        let runtime = tokio::runtime::Handle::current().metrics();
        let each = (0..runtime.num_workers()).map(|n| runtime.worker_total_busy_duration(n));
        each.sum::<Duration>() / runtime.num_workers() as u32
    }
}

struct RealListener {
    tcp: TcpListener,
    pulse: OnceLock<Arc<Pulse>>,
}

impl RealListener {
    async fn next(&self) -> io::Result<(TcpStream, SocketAddr)> {
        let (stream, peer) = self.tcp.accept().await?;
        let keepalive =
            TcpKeepalive::new().with_time(KEEPALIVE_IDLE).with_interval(KEEPALIVE_INTERVAL);
        SockRef::from(&stream).set_tcp_keepalive(&keepalive)?;
        Ok((without_delay(stream)?, peer))
    }
}

#[async_trait]
impl Listener for RealListener {
    async fn accept(&self) -> io::Result<Box<dyn Socket>> {
        Ok(Box::new(self.next().await?.0))
    }

    async fn accept_from(&self) -> io::Result<(Box<dyn Socket>, Option<Client>)> {
        let pulse = self.pulse.get_or_init(Pulse::start);
        let (stream, peer) = self.next().await?;
        let (socket, client) = Client::of(stream, peer, pulse.clone());
        Ok((Box::new(socket), Some(client)))
    }
}

/// The processor time that the calling thread has had. Code that may be simulated uses [`Host::thread_time`].
pub fn thread_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

pub(crate) fn tidy_thread() {
    AFTER_BLOCKING.get().inspect(|tidy| tidy());
}

/// Our writes are batched already, so Nagle's algorithm would only add latency.
fn without_delay(stream: TcpStream) -> io::Result<TcpStream> {
    stream.set_nodelay(true)?;
    Ok(stream)
}
