//! What a node exchanges with others, counted by kind. Each request and reply is counted once at each
//! end, by the size of its body: framing adds about 25 bytes, and TLS and TCP add more.

use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};
use prometheus_client::registry::Registry;

type Labels = [(&'static str, &'static str); 2];

/// One node's counts. Clones share them.
#[derive(Clone, Default)]
pub struct Traffic {
    messages: Family<Labels, Counter>,
    bytes: Family<Labels, Counter>,
    /// Batches of frames handed to a socket. Each is at least one packet.
    pub writes: Counter,
    connections: Gauge,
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
        let traffic = Traffic::default();
        let Traffic { messages, bytes, writes, connections } = traffic.clone();
        registry.register("net_messages", "Requests and replies between nodes", messages);
        registry.register("net_bytes", "The size of those messages", bytes);
        registry.register("net_writes", "Batches of messages sent", writes);
        registry.register("net_connections", "Connections to and from other nodes", connections);
        traffic
    }

    pub fn sent(&self, method: &'static str, bytes: usize) {
        self.count([("method", method), ("direction", "out")], bytes);
    }

    pub fn received(&self, method: &'static str, bytes: usize) {
        self.count([("method", method), ("direction", "in")], bytes);
    }

    pub fn open(&self) -> Open {
        self.connections.inc();
        Open(self.connections.clone())
    }

    fn count(&self, labels: Labels, bytes: usize) {
        self.messages.get_or_create(&labels).inc();
        self.bytes.get_or_create(&labels).inc_by(bytes as u64);
    }
}
