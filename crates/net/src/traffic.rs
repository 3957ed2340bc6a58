//! What a node exchanges with others, counted by kind. Each request and reply is counted once at each
//! end, by the size of its body: framing adds about 25 bytes, and TLS and TCP add more.

use std::sync::{Arc, OnceLock};

use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};
use prometheus_client::registry::Registry;

use crate::{Request, endpoint::method_id};

/// Well above the number of kinds of request.
const SLOTS: usize = 128;

type Labels = [(&'static str, &'static str); 2];

/// One node's counts. Clones share them.
#[derive(Clone)]
pub struct Traffic {
    /// A hash table of the counters below, which is read with no lock.
    kinds: Arc<[OnceLock<Kind>; SLOTS]>,
    messages: Family<Labels, Counter>,
    bytes: Family<Labels, Counter>,
    /// Batches of frames handed to a socket. Each is at least one packet.
    pub writes: Counter,
    connections: Gauge,
}

/// The counters of one kind of request: of messages and of bytes, each way.
struct Kind {
    method: u32,
    sent: (Counter, Counter),
    received: (Counter, Counter),
}

/// Keeps a connection counted as open.
pub struct Open(Gauge);

impl Drop for Open {
    fn drop(&mut self) {
        self.0.dec();
    }
}

impl Traffic {
    pub fn register(registry: &mut Registry) -> Traffic {
        let (messages, bytes, writes, connections) = Default::default();
        let kinds = Arc::new([const { OnceLock::new() }; SLOTS]);
        let traffic = Traffic { kinds, messages, bytes, writes, connections };
        let Traffic { messages, bytes, writes, connections, .. } = traffic.clone();
        registry.register("net_messages", "Requests and replies between nodes", messages);
        registry.register("net_bytes", "The size of those messages", bytes);
        registry.register("net_writes", "Batches of messages sent", writes);
        registry.register("net_connections", "Connections to and from other nodes", connections);
        traffic
    }

    pub fn sent<R: Request>(&self, bytes: usize) {
        count(&self.kind::<R>().sent, bytes);
    }

    pub fn received<R: Request>(&self, bytes: usize) {
        count(&self.kind::<R>().received, bytes);
    }

    pub fn open(&self) -> Open {
        self.connections.inc();
        Open(self.connections.clone())
    }

    fn kind<R: Request>(&self) -> &Kind {
        self.find(method_id::<R>(), R::METHOD)
    }

    fn find(&self, method: u32, name: &'static str) -> &Kind {
        let counters = |direction| {
            let labels = [("method", name), ("direction", direction)];
            let messages = self.messages.get_or_create(&labels).clone();
            (messages, self.bytes.get_or_create(&labels).clone())
        };
        let new = || Kind { method, sent: counters("out"), received: counters("in") };
        let slots = (0..SLOTS).map(|probe| &self.kinds[(method as usize + probe) % SLOTS]);
        let found = slots.map(|slot| slot.get_or_init(new)).find(|kind| kind.method == method);
        found.expect("there are more slots than kinds of request")
    }
}

fn count((messages, all_bytes): &(Counter, Counter), bytes: usize) {
    messages.inc();
    all_bytes.inc_by(bytes as u64);
}
