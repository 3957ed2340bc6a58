//! TCP between simulated machines, and the true time.
//!
//! A connection delivers its bytes in order or not at all. A cut link holds them, as retransmission
//! would, and delivers them late if it heals before either end gives up. A process that dies closes
//! its connections; a machine that loses power says nothing until it is back and is spoken to.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::{fmt, io, ops::Range, time::Duration};

use async_trait::async_trait;
use bytes::{Buf, BytesMut};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;
use weir_net::{Address, Listener, Socket};
use xxhash_rust::xxh3::Xxh3;

/// The true time, in milliseconds since the simulation began.
pub type Millis = u64;

const RETRANSMIT_AFTER: Range<Millis> = 20..300;
const LOSS_PERCENT: u32 = 30;

/// Names a machine.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Name {
    Voter(usize),
    Worker(usize),
    /// Where the clients and the operator are.
    Outside,
}

impl Name {
    /// Where other nodes reach it, unless it has moved.
    pub fn address(self) -> Address {
        self.location(0)
    }

    /// One of the locations that only this machine takes at first.
    pub fn location(self, port: u16) -> Address {
        format!("{self}:{}", 7000 + port).into()
    }

    /// Where SQL clients reach it.
    pub fn sql_address(self) -> Address {
        format!("{self}:5432").into()
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Name::Voter(number) => write!(f, "voter{number}"),
            Name::Worker(number) => write!(f, "worker{number}"),
            Name::Outside => write!(f, "outside"),
        }
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// All the links. Clones are the same network.
#[derive(Clone)]
pub struct Network(Arc<Mutex<Wires>>);

struct Wires {
    now: Millis,
    random: StdRng,
    max_latency: Millis,
    ports: BTreeMap<Address, Port>,
    /// The two directions of a connection differ in the last bit of their numbers.
    pipes: BTreeMap<u64, Pipe>,
    next_pipe: u64,
    arrivals: BTreeSet<(Millis, u64)>,
    /// A link is in here once for each fault that cuts it.
    cuts: Vec<(Name, Name)>,
    unpowered: BTreeSet<Name>,
    deaf: BTreeSet<Name>,
    confined: BTreeSet<Name>,
    congestion: BTreeMap<Name, Millis>,
    lossy: BTreeSet<Name>,
    garbling: BTreeSet<Name>,
    seen_outside: Xxh3,
}

struct Port {
    owner: Name,
    /// Absent once the process that listened has gone.
    backlog: Option<mpsc::UnboundedSender<Stream>>,
}

impl Port {
    fn backlog(&self) -> Option<mpsc::UnboundedSender<Stream>> {
        self.backlog.clone().filter(|it| !it.is_closed())
    }
}

/// One direction of a connection. It lasts as long as its reader.
struct Pipe {
    from: Name,
    to: Name,
    in_flight: VecDeque<(Millis, Packet)>,
    arrived: BytesMut,
    ended: bool,
    reader: Option<Waker>,
}

enum Packet {
    Data(Vec<u8>),
    End,
}

impl Network {
    pub fn new(seed: u64, max_latency: Millis) -> Self {
        Self(Arc::new(Mutex::new(Wires {
            now: 0,
            random: StdRng::seed_from_u64(seed),
            max_latency,
            ports: BTreeMap::new(),
            pipes: BTreeMap::new(),
            next_pipe: 0,
            arrivals: BTreeSet::new(),
            cuts: Vec::new(),
            unpowered: BTreeSet::new(),
            deaf: BTreeSet::new(),
            confined: BTreeSet::new(),
            congestion: BTreeMap::new(),
            lossy: BTreeSet::new(),
            garbling: BTreeSet::new(),
            seen_outside: Xxh3::new(),
        })))
    }

    pub fn now(&self) -> Millis {
        self.0.lock().now
    }

    /// Sums up every byte that has reached a client, and when.
    pub fn digest(&self) -> u64 {
        self.0.lock().seen_outside.digest()
    }

    /// Lets a millisecond pass, and returns the new time.
    pub fn tick(&self) -> Millis {
        let wires = &mut *self.0.lock();
        wires.now += 1;
        while wires.arrivals.first().is_some_and(|&(at, _)| at <= wires.now) {
            let (_, pipe) = wires.arrivals.pop_first().expect("there is a first");
            wires.deliver(pipe);
        }
        wires.now
    }

    /// Has `address` lead to the machine `owner` from now on.
    pub fn assign(&self, owner: Name, address: &Address) {
        self.0.lock().ports.insert(address.location(), Port { owner, backlog: None });
    }

    /// Fails if the address leads to another machine, or something listens there.
    pub fn listen(&self, owner: Name, address: &Address) -> io::Result<Box<dyn Listener>> {
        let (ports, (backlog, accepted)) = (&mut self.0.lock().ports, mpsc::unbounded_channel());
        match ports.get(&address.location()) {
            Some(port) if port.owner != owner => Err(io::ErrorKind::AddrNotAvailable.into()),
            Some(port) if port.backlog().is_some() => Err(io::ErrorKind::AddrInUse.into()),
            _ => {
                ports.insert(address.location(), Port { owner, backlog: Some(backlog) });
                Ok(Box::new(Backlog(accepted.into())))
            }
        }
    }

    /// Waits without limit for a machine that cannot be reached, as a real attempt nearly does.
    pub async fn connect(&self, from: Name, address: &Address) -> io::Result<Box<dyn Socket>> {
        loop {
            let round_trip = 2 * self.0.lock().latency(from, from);
            tokio::time::sleep(Duration::from_millis(round_trip)).await;
            if let Some(outcome) = self.shake_hands(from, address).transpose() {
                return Ok(Box::new(outcome?));
            }
            tokio::time::sleep(Duration::from_millis(RETRANSMIT_AFTER.end)).await;
        }
    }

    fn shake_hands(&self, from: Name, address: &Address) -> io::Result<Option<Stream>> {
        let mut wires = self.0.lock();
        let port = wires.ports.get(address).ok_or(io::ErrorKind::ConnectionRefused)?;
        let to = port.owner;
        let is_barred = wires.deaf.contains(&to) || (wires.confined.contains(&from) && from != to);
        if wires.is_cut(from, to) || wires.is_cut(to, from) || is_barred {
            return Ok(None);
        }
        let backlog = port.backlog().ok_or(io::ErrorKind::ConnectionRefused)?;
        let (ours, theirs) = (wires.open(to, from), wires.open(from, to));
        drop(wires);
        let _ = backlog.send(Stream { network: self.clone(), incoming: theirs });
        Ok(Some(Stream { network: self.clone(), incoming: ours }))
    }

    /// Closes all that a process had open.
    pub fn kill(&self, name: Name) {
        let wires = &mut *self.0.lock();
        let ports = wires.ports.values_mut().filter(|port| port.owner == name);
        ports.for_each(|port| port.backlog = None);
        for pipe in wires.pipes_where(|pipe| pipe.to == name) {
            wires.close(pipe);
        }
    }

    /// Makes a machine vanish, with what it had not yet got across.
    pub fn power_off(&self, name: Name) {
        let wires = &mut *self.0.lock();
        wires.unpowered.insert(name);
        wires.pipes.retain(|_, pipe| pipe.to != name);
        let outgoing = wires.pipes.values_mut().filter(|pipe| pipe.from == name);
        outgoing.for_each(|pipe| pipe.in_flight.clear());
    }

    /// From now on no connection can be made to a machine, though it can make its own.
    pub fn deafen(&self, name: Name) {
        self.0.lock().deaf.insert(name);
        self.reset(name);
    }

    /// From now on a machine can make no connection, though others can connect to it.
    pub fn confine(&self, name: Name) {
        self.0.lock().confined.insert(name);
        self.reset(name);
    }

    /// Undoes [`deafen`](Self::deafen) and [`confine`](Self::confine).
    pub fn let_connect(&self, name: Name) {
        let wires = &mut *self.0.lock();
        wires.deaf.remove(&name);
        wires.confined.remove(&name);
    }

    pub fn power_on(&self, name: Name) {
        self.0.lock().unpowered.remove(&name);
    }

    /// Ends a machine's connections, losing what is on its way in either direction.
    pub fn reset(&self, name: Name) {
        let wires = &mut *self.0.lock();
        for number in wires.pipes_where(|pipe| pipe.from == name || pipe.to == name) {
            wires.pipes.entry(number).and_modify(|pipe| pipe.in_flight.clear());
            wires.send(number, Packet::End);
        }
    }

    /// Stops what one machine sends to another, until a matching [`mend`](Self::mend).
    pub fn cut(&self, link: (Name, Name)) {
        self.0.lock().cuts.push(link);
    }

    pub fn mend(&self, link: (Name, Name)) {
        let cuts = &mut self.0.lock().cuts;
        cuts.swap_remove(cuts.iter().position(|cut| *cut == link).expect("the link was cut"));
    }

    pub fn mend_all(&self) {
        self.0.lock().cuts.clear();
    }

    /// Delays each packet to or from a machine by up to `extra` more.
    pub fn congest(&self, name: Name, extra: Millis) {
        self.0.lock().congestion.insert(name, extra);
    }

    /// Sets whether [some](LOSS_PERCENT) of the packets that a machine sends are lost, and so come only when they are sent again.
    pub fn set_lossy(&self, name: Name, is_lossy: bool) {
        let lossy = &mut self.0.lock().lossy;
        _ = if is_lossy { lossy.insert(name) } else { lossy.remove(&name) };
    }

    /// Flips a bit in the next packet that a node sends to another.
    pub fn garble(&self, name: Name) {
        self.0.lock().garbling.insert(name);
    }
}

impl Wires {
    fn pipes_where(&self, wanted: impl Fn(&Pipe) -> bool) -> Vec<u64> {
        self.pipes.iter().filter(|(_, pipe)| wanted(pipe)).map(|(&number, _)| number).collect()
    }

    fn is_cut(&self, from: Name, to: Name) -> bool {
        self.cuts.contains(&(from, to)) || [from, to].iter().any(|end| self.unpowered.contains(end))
    }

    fn latency(&mut self, from: Name, to: Name) -> Millis {
        let extra = self.congestion.get(&from).max(self.congestion.get(&to));
        self.random.random_range(1..=self.max_latency + extra.unwrap_or(&0))
    }

    fn open(&mut self, from: Name, to: Name) -> u64 {
        let (in_flight, arrived) = Default::default();
        let pipe = Pipe { from, to, in_flight, arrived, ended: false, reader: None };
        self.pipes.insert(self.next_pipe, pipe);
        self.next_pipe += 1;
        self.next_pipe - 1
    }

    fn close(&mut self, incoming: u64) {
        if self.pipes.remove(&incoming).is_some() {
            self.send(incoming ^ 1, Packet::End);
        }
    }

    fn send(&mut self, number: u64, mut packet: Packet) {
        let Some(&Pipe { from, to, .. }) = self.pipes.get(&number) else {
            // Nobody reads this any more, which the other machine will say once it can.
            if self.pipes.contains_key(&(number ^ 1)) {
                self.send(number ^ 1, Packet::End);
            }
            return;
        };
        if let Packet::Data(bytes) = &mut packet
            && to != Name::Outside
            && self.garbling.remove(&from)
        {
            let at = self.random.random_range(0..bytes.len());
            bytes[at] ^= 1 << self.random.random_range(0..8);
        }
        let mut due = self.now + self.latency(from, to);
        if self.lossy.contains(&from) && self.random.random_ratio(LOSS_PERCENT, 100) {
            due += self.random.random_range(RETRANSMIT_AFTER);
        }
        let in_flight = &mut self.pipes.get_mut(&number).expect("it was just seen").in_flight;
        if in_flight.is_empty() {
            self.arrivals.insert((due, number));
        }
        in_flight.push_back((due, packet));
    }

    fn deliver(&mut self, number: u64) {
        let Some(&Pipe { from, to, .. }) = self.pipes.get(&number) else { return };
        if self.is_cut(from, to) {
            self.arrivals.insert((self.now + self.random.random_range(RETRANSMIT_AFTER), number));
            return;
        }
        let pipe = self.pipes.get_mut(&number).expect("it was just seen");
        while let Some((_, packet)) = pipe.in_flight.pop_front_if(|(due, _)| *due <= self.now) {
            match packet {
                Packet::Data(bytes) if !pipe.ended => {
                    if to == Name::Outside {
                        self.seen_outside.update(&self.now.to_le_bytes());
                        self.seen_outside.update(&bytes);
                    }
                    pipe.arrived.extend_from_slice(&bytes);
                }
                _ => pipe.ended = true,
            }
        }
        self.arrivals.extend(pipe.in_flight.front().map(|&(due, _)| (due, number)));
        if let Some(reader) = pipe.reader.take() {
            reader.wake();
        }
    }
}

struct Backlog(tokio::sync::Mutex<mpsc::UnboundedReceiver<Stream>>);

#[async_trait]
impl Listener for Backlog {
    async fn accept(&self) -> io::Result<Box<dyn Socket>> {
        let stream = self.0.lock().await.recv().await;
        Ok(Box::new(stream.ok_or(io::ErrorKind::NotConnected)?))
    }
}

/// One end of a connection.
struct Stream {
    network: Network,
    incoming: u64,
}

impl AsyncRead for Stream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let mut wires = self.network.0.lock();
        let pipe = wires.pipes.get_mut(&self.incoming).ok_or(io::ErrorKind::ConnectionReset)?;
        if pipe.arrived.is_empty() && !pipe.ended {
            pipe.reader = Some(context.waker().clone());
            return Poll::Pending;
        }
        let length = pipe.arrived.len().min(buffer.remaining());
        buffer.put_slice(&pipe.arrived[..length]);
        pipe.arrived.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        if !bytes.is_empty() {
            self.network.0.lock().send(self.incoming ^ 1, Packet::Data(bytes.to_vec()));
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.network.0.lock().send(self.incoming ^ 1, Packet::End);
        Poll::Ready(Ok(()))
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.network.0.lock().close(self.incoming);
    }
}
