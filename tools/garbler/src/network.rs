//! A network of pipes within one runtime, which can record what it carries.

use std::{collections::BTreeMap, io, sync::Arc};

use async_trait::async_trait;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, duplex, split};
use tokio::sync::mpsc;
use weir_net::{Address, Host, Listener, Machine, Socket};

const PIPE_BYTES: usize = 64 << 10;
/// 2027-01-01.
const START_MICROS: i64 = 1_798_761_600_000_000;

type Tape = Arc<Mutex<Vec<u8>>>;

/// Clones are the same network.
#[derive(Clone)]
pub struct Network(Arc<Shared>);

struct Shared {
    born: tokio::time::Instant,
    ports: Mutex<BTreeMap<Address, mpsc::UnboundedSender<DuplexStream>>>,
    tapes: Mutex<Option<Vec<[Tape; 2]>>>,
}

impl Network {
    pub fn new() -> Self {
        let born = tokio::time::Instant::now();
        Self(Arc::new(Shared { born, ports: Mutex::default(), tapes: Mutex::default() }))
    }

    pub fn host(&self, seed: u64) -> Host {
        Host::seeded(self.clone(), seed)
    }

    /// Records the connections that are made from now on.
    pub fn record(&self) {
        *self.0.tapes.lock() = Some(Vec::new());
    }

    /// For each connection, what its caller sent and what came back.
    pub fn recorded(&self) -> Vec<[Vec<u8>; 2]> {
        let tapes = self.0.tapes.lock();
        tapes.iter().flatten().map(|both| both.each_ref().map(|tape| tape.lock().clone())).collect()
    }

    pub fn dial(&self, address: &Address) -> io::Result<DuplexStream> {
        let (near, mut far) = duplex(PIPE_BYTES);
        if let Some(tapes) = &mut *self.0.tapes.lock() {
            let (tapped, beyond) = duplex(PIPE_BYTES);
            let (caller, server) = (split(std::mem::replace(&mut far, beyond)), split(tapped));
            let both = [Tape::default(), Tape::default()];
            tokio::spawn(relay(caller.0, server.1, both[0].clone()));
            tokio::spawn(relay(server.0, caller.1, both[1].clone()));
            tapes.push(both);
        }
        let accepted = self.0.ports.lock().get(address).and_then(|port| port.send(far).ok());
        accepted.map(|()| near).ok_or(io::ErrorKind::ConnectionRefused.into())
    }
}

async fn relay(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    tape: Tape,
) -> io::Result<()> {
    let mut bytes = Vec::new();
    while from.read_buf(&mut bytes).await? > 0 {
        to.write_all(&bytes).await?;
        tape.lock().append(&mut bytes);
    }
    to.shutdown().await
}

/// Sends `bytes` in writes of `piece`, ends its half of the connection, and hears the peer out.
pub async fn exchange(
    socket: impl Socket,
    bytes: &[u8],
    piece: usize,
    mut hear: impl FnMut(&[u8]),
) {
    let (mut reader, mut writer) = split(socket);
    let send = async {
        for piece in bytes.chunks(piece) {
            writer.write_all(piece).await?;
            tokio::task::yield_now().await;
        }
        writer.shutdown().await
    };
    let receive = async {
        let mut heard = Vec::with_capacity(4096);
        while let Ok(1..) = reader.read_buf(&mut heard).await {
            hear(&heard);
            heard.clear();
        }
    };
    // The peer may hang up before it has read everything.
    let _: (io::Result<()>, ()) = tokio::join!(send, receive);
}

struct Port(tokio::sync::Mutex<mpsc::UnboundedReceiver<DuplexStream>>);

#[async_trait]
impl Listener for Port {
    async fn accept(&self) -> io::Result<Box<dyn Socket>> {
        Ok(Box::new(self.0.lock().await.recv().await.ok_or(io::ErrorKind::NotConnected)?))
    }
}

#[async_trait]
impl Machine for Network {
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        let (sender, receiver) = mpsc::unbounded_channel();
        self.0.ports.lock().insert(address.clone(), sender);
        Ok(Box::new(Port(receiver.into())))
    }

    async fn connect(&self, address: &Address) -> io::Result<Box<dyn Socket>> {
        Ok(Box::new(self.dial(address)?))
    }

    fn wall_clock_micros(&self) -> i64 {
        START_MICROS + self.0.born.elapsed().as_micros() as i64
    }

    fn has_threads(&self) -> bool {
        false
    }
}
