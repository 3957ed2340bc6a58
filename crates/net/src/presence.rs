//! Tells whether a client has long gone, even if what it sent before has not been read.
//!
//! The kernel says that a peer has hung up, but not when. So each connection keeps a time at which its client was still
//! there. Input that seems to have just come may have lain in the socket while the process was paused, and so that time is
//! never the present one: it is the [`Pulse`]'s, which stays behind a pause until all that waited has been read.

use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep};

/// A client that left more recently may have sent its last statement with no wish for an answer, which PostgreSQL allows.
const GRACE: Duration = Duration::from_secs(3);
const BEAT: Duration = Duration::from_millis(250);
/// How many beats the pulse's time is behind.
const LAG_BEATS: usize = 4;

/// A recent time since which the process has run for a second.
pub(crate) struct Pulse {
    origin: Instant,
    settled_ms: AtomicU64,
}

impl Pulse {
    /// It beats until it is dropped.
    pub fn start() -> Arc<Pulse> {
        let pulse = Arc::new(Pulse { origin: Instant::now(), settled_ms: AtomicU64::new(0) });
        let weak = Arc::downgrade(&pulse);
        tokio::spawn(async move {
            let mut beats_ms = [0; LAG_BEATS];
            for oldest in (0..LAG_BEATS).cycle() {
                sleep(BEAT).await;
                let Some(pulse) = weak.upgrade() else { return };
                pulse.settled_ms.store(beats_ms[oldest], Relaxed);
                beats_ms[oldest] = pulse.now_ms();
            }
        });
        pulse
    }

    fn now_ms(&self) -> u64 {
        self.origin.elapsed().as_millis() as u64
    }
}

struct Shared {
    stream: Mutex<TcpStream>,
    /// When the client was still there, by the pulse.
    seen_ms: AtomicU64,
    pulse: Arc<Pulse>,
}

impl Shared {
    fn note_seen(&self) {
        self.seen_ms.store(self.pulse.settled_ms.load(Relaxed), Relaxed);
    }

    fn has_hung_up(&self) -> bool {
        // Other systems report a half-closed socket as `HUP`, unasked.
        #[cfg(target_os = "linux")]
        let events = PollFlags::RDHUP;
        #[cfg(not(target_os = "linux"))]
        let events = PollFlags::HUP;
        let stream = self.stream.lock();
        poll(&mut [PollFd::new(&*stream, events)], Some(&Timespec::default())) == Ok(1)
    }
}

/// The far end of an accepted connection.
pub struct Client {
    /// Where it connects from.
    pub address: SocketAddr,
    shared: Weak<Shared>,
}

impl Client {
    /// The socket of a connection that has just been accepted, and its client.
    pub(crate) fn of(
        stream: TcpStream,
        address: SocketAddr,
        pulse: Arc<Pulse>,
    ) -> (ClientSocket, Client) {
        let shared = Arc::new(Shared { stream: Mutex::new(stream), seen_ms: 0.into(), pulse });
        shared.note_seen();
        let client = Client { address, shared: Arc::downgrade(&shared) };
        (ClientSocket { shared }, client)
    }

    /// Notes that input has come while it was being waited for. Any other may have lain in the socket for long.
    pub fn note_input(&self) {
        self.shared.upgrade().inspect(|shared| shared.note_seen());
    }

    /// Whether it has closed its connection, and may have done so more than a few seconds ago. Few calls ask the kernel.
    pub fn is_long_gone(&self) -> bool {
        let Some(shared) = self.shared.upgrade() else { return false };
        if shared.pulse.now_ms() < shared.seen_ms.load(Relaxed) + GRACE.as_millis() as u64 {
            return false;
        }
        let has_hung_up = shared.has_hung_up();
        if !has_hung_up {
            shared.note_seen();
        }
        has_hung_up
    }
}

pub(crate) struct ClientSocket {
    shared: Arc<Shared>,
}

impl AsyncRead for ClientSocket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.shared.stream.lock()).poll_read(context, buffer)
    }
}

impl AsyncWrite for ClientSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.shared.stream.lock()).poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.shared.stream.lock()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.shared.stream.lock()).poll_shutdown(context)
    }
}
