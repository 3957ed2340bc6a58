//! A node's way to the outside world, real or simulated.
//!
//! [`Host`] stands for the machine: sockets, the wall clock, randomness and blocking work. Node code
//! that takes these from its `Host`, and its monotonic time from `tokio::time`, runs unchanged in the
//! simulator. [`Endpoint`] makes and answers typed calls between nodes on top of it.
//!
//! This crate knows no message of any protocol: each crate defines its own [`Request`]s.
//!
//! Calls are checksummed and batched, and go under mutual TLS if the host has certificates. A request names
//! its cluster, node and epoch, and no other answers it. Quick requests between two nodes share one
//! connection in both directions, and a `Pacer` bounds how often a node sends on those. One timer finds the
//! calls that are slow, so that their callers can ask another node, and `Promptness` tells them whom to pass over.

mod address;
mod answering;
mod bulk;
mod call;
mod caller;
mod calls;
mod connection;
mod endpoint;
mod expiry;
mod frame;
mod hedging;
mod host;
mod idle_turn;
mod links;
mod lookout;
mod names;
mod outbox;
mod pacer;
mod parts;
mod pending;
mod period;
mod presence;
mod promptness;
mod release;
mod server;
#[cfg(feature = "sim")]
pub mod sim;
mod threads;
mod tls;
mod traffic;
mod waits;

pub use address::Address;
pub use bulk::{Bulk, Load, Turn, Work};
pub use call::Call;
pub use calls::{Patience, Slow};
pub use endpoint::{CallError, Endpoint, MAX_TRANSIT, Method, Request};
pub use expiry::Expiry;
pub use frame::{GREETING, MAX_FRAME_BYTES};
pub use hedging::{Hedging, RetryBudget};
pub use host::{Host, Listener, Machine, Socket, thread_time};
pub use parts::Parts;
pub use pending::{Pending, PendingConnections};
pub use presence::Client;
pub use promptness::{Fate, Promptness};
pub use release::NewestFormat;
pub use server::Begun;
pub use threads::{Job, ThreadGroup};
pub use tls::{Tls, Trust, provider as tls_provider};
pub use waits::{Stage, Timing, Waits};
