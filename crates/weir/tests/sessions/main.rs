//! What one connection can observe of a real cluster: the protocol, transactions and their promises.

mod activity;
mod admission;
mod bindings;
mod client;
mod commits;
mod crowding;
mod differences;
mod drivers;
mod effects;
mod guarantees;
mod harm;
mod homes;
mod locks;
mod malformed;
mod names;
mod notifications;
mod pipelines;
mod pools;
mod privileges;
mod progress;
mod random_ddl;
mod ranges;
mod reruns;
mod sequences;
mod serializability;
mod sharing;
mod shortcuts;
mod temporary;
mod transactions;
mod transcripts;
mod unnamed;
mod watches;
mod whole_blocks;

use weir_harness::{Cluster, Options};

/// The least cluster in which a client can meet another worker's writes.
fn cluster() -> Cluster {
    let options = Options { voters: 1, workers: 2, ..Options::new(env!("CARGO_BIN_EXE_weir")) };
    Cluster::start(options).unwrap()
}
