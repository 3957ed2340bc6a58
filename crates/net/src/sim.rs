//! A [`Host`] inside a turmoil simulation. Addresses are `name:port`, with turmoil's host names.

use std::ops::{Deref, DerefMut};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{collections::BTreeMap, io, net::Ipv4Addr, pin::Pin, sync::Arc, time::Duration};

use async_trait::async_trait;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio::runtime::Handle;
use tokio::time::Instant;
use turmoil::net::{TcpListener, TcpStream};

use crate::{Address, Host, Listener, Machine, Socket};

/// The simulated wall clock starts on 2027-01-01.
const START_MICROS: i64 = 1_798_761_600_000_000;

/// A host for the turmoil node that calls this. Its random numbers follow from `seed` and the
/// simulated time, so a restarted node does not repeat those of its earlier life.
pub fn host(seed: u64) -> Host {
    skewed_host(seed, 0)
}

/// Like [`host`], with a wall clock that is wrong by `skew_micros`.
pub fn skewed_host(seed: u64, skew_micros: i64) -> Host {
    host_of(SimulatedMachine { skew_micros, ..SimulatedMachine::default() }, seed)
}

/// Like [`host`], but blocking work waits for `delay_ms` before it begins, and again after it ends.
/// A change of the delay also affects the work that is waiting.
pub fn slow_host(seed: u64, delay_ms: Arc<AtomicU64>) -> Host {
    host_of(SimulatedMachine { delay_ms, ..SimulatedMachine::default() }, seed)
}

/// Like [`host`], but each connection that it makes carries about `bytes_per_second` each way.
pub fn narrow_host(seed: u64, bytes_per_second: usize) -> Host {
    let bytes_per_second = Some(bytes_per_second);
    host_of(SimulatedMachine { bytes_per_second, ..SimulatedMachine::default() }, seed)
}

/// The near end of a link to `far` that is no faster than that.
fn narrow(far: Box<dyn Socket>, bytes_per_second: usize) -> DuplexStream {
    const STEPS_PER_SECOND: u32 = 100;
    async fn pass(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin, step: usize) {
        let (mut buffer, mut passed) = (vec![0; step], 0);
        while let Ok(length @ 1..) = from.read(&mut buffer).await
            && to.write_all(&buffer[..length]).await.is_ok()
        {
            passed += length;
            if passed >= step {
                passed -= step;
                tokio::time::sleep(Duration::from_secs(1) / STEPS_PER_SECOND).await;
            }
        }
        let _ = to.shutdown().await;
    }
    let step = bytes_per_second / STEPS_PER_SECOND as usize;
    let ((near, middle), far) = (tokio::io::duplex(step), tokio::io::split(far));
    let middle = tokio::io::split(middle);
    tokio::spawn(pass(middle.0, far.1, step));
    tokio::spawn(pass(far.0, middle.1, step));
    near
}

fn host_of(machine: SimulatedMachine, seed: u64) -> Host {
    let life = elapsed_micros() as u64;
    let machine =
        SimulatedMachine { born: Some((Duration::from_micros(life), Instant::now())), ..machine };
    // Turmoil drops a node's local tasks after all the others.
    let closing = CloseInOrder(machine.sockets.clone());
    tokio::task::spawn_local(async move {
        let _closing = closing;
        std::future::pending::<()>().await
    });
    Host::seeded(machine, seed ^ life.rotate_left(32))
}

fn elapsed_micros() -> i64 {
    turmoil::sim_elapsed().expect("called inside a simulation").as_micros() as i64
}

#[derive(Default)]
struct SimulatedMachine {
    delay_ms: Arc<AtomicU64>,
    skew_micros: i64,
    /// The machine's uptime when this process started, and that moment.
    born: Option<(Duration, Instant)>,
    bytes_per_second: Option<usize>,
    sockets: Arc<Sockets>,
}

/// Has a node that crashes close its sockets in the order of their opening.
///
/// Tokio drops its tasks in an order that depends on their numbers, which all runtimes of the process draw from one
/// counter. Each closing sends a message with a random delay, so a run would else depend on the tests beside it.
#[derive(Default)]
struct Sockets {
    opened: AtomicU64,
    orphans: Mutex<BTreeMap<u64, TcpStream>>,
}

impl Sockets {
    fn adopt(self: &Arc<Self>, stream: TcpStream) -> Box<dyn Socket> {
        let number = self.opened.fetch_add(1, Relaxed);
        Box::new(Pin::new(Numbered { number, stream: Some(stream), sockets: self.clone() }))
    }
}

struct CloseInOrder(Arc<Sockets>);

impl Drop for CloseInOrder {
    fn drop(&mut self) {
        self.0.orphans.lock().clear();
    }
}

struct Numbered {
    number: u64,
    stream: Option<TcpStream>,
    sockets: Arc<Sockets>,
}

impl Deref for Numbered {
    type Target = TcpStream;

    fn deref(&self) -> &TcpStream {
        self.stream.as_ref().expect("it is open until it is dropped")
    }
}

impl DerefMut for Numbered {
    fn deref_mut(&mut self) -> &mut TcpStream {
        self.stream.as_mut().expect("it is open until it is dropped")
    }
}

impl Drop for Numbered {
    fn drop(&mut self) {
        // Only a runtime that is ending cancels a task as it is spawned.
        if Handle::try_current().is_ok_and(|runtime| runtime.spawn(async {}).is_finished()) {
            self.sockets.orphans.lock().extend(self.stream.take().map(|it| (self.number, it)));
        }
    }
}

#[async_trait]
impl Machine for SimulatedMachine {
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        let port = address.as_str().rsplit(':').next().and_then(|port| port.parse::<u16>().ok());
        let port = port.ok_or(io::ErrorKind::InvalidInput)?;
        let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, port)).await?;
        Ok(Box::new(SimulatedListener(listener, self.sockets.clone())))
    }

    async fn connect(&self, address: &Address) -> io::Result<Box<dyn Socket>> {
        let socket = self.sockets.adopt(TcpStream::connect(address.as_str()).await?);
        Ok(match self.bytes_per_second {
            Some(rate) => Box::new(narrow(socket, rate)),
            None => socket,
        })
    }

    fn wall_clock_micros(&self) -> i64 {
        START_MICROS + elapsed_micros() + self.skew_micros
    }

    fn uptime(&self) -> Option<Duration> {
        self.born.map(|(uptime, at)| uptime + at.elapsed())
    }

    fn has_threads(&self) -> bool {
        false
    }

    async fn mimic_thread(&self) {
        let began = tokio::time::Instant::now();
        while began.elapsed() < Duration::from_millis(self.delay_ms.load(Relaxed)) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

struct SimulatedListener(TcpListener, Arc<Sockets>);

#[async_trait]
impl Listener for SimulatedListener {
    async fn accept(&self) -> io::Result<Box<dyn Socket>> {
        Ok(self.1.adopt(self.0.accept().await?.0))
    }
}
