//! The PostgreSQL wire protocol, version 3.0, on top of a worker's sessions.
//!
//! Each connection is one future. Whatever a client sends, the worst that follows is an error and the
//! end of that client's connection. What statements mean is for [`weir_session::Session`] to know.
//!
//! A read of a view is answered from its messages whole, and each batch of input costs one write. A
//! connection looks ahead in a pipeline, so that waits overlap. An implicit transaction that conflicts is run
//! again: replies that were held back are replaced, and those that were sent must come out the same.

// Proving that a connection's future is `Send` goes through every layer of a statement.
#![recursion_limit = "256"]

mod backend;
mod connection;
mod copy;
mod dispatch;
mod ending;
mod extended;
mod frontend;
mod hit;
mod implicit;
mod interval;
mod lag;
mod login;
mod notification;
mod pipeline;
mod reply;
mod rerun;
mod results;
mod simple;
mod startup;
mod statement;
mod task_pool;
mod tentative;
mod unready;
mod whole_block;
mod wire;

pub use copy::CopyReader;
pub use unready::turn_away;

use std::time::Duration;

use prometheus_client::metrics::gauge::Gauge;
use weir_net::{Listener, PendingConnections};
use weir_session::Worker;

use crate::connection::Connection;
use crate::startup::Arrival;
use crate::task_pool::TaskPool;
use crate::wire::Wire;

/// How many sessions a worker serves at once, unless it is told otherwise.
pub const MAX_CONNECTIONS: usize = 1 << 14;
/// How long to leave the listener alone after it fails, which is mostly for want of descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Serves SQL clients on `listener`, until the worker's sessions have been drained.
pub async fn serve(listener: Box<dyn Listener>, worker: Worker, max_connections: usize) {
    let open: Gauge = worker.host().metric("connections", "Open SQL connections");
    let unproven = PendingConnections::new(worker.host().max_pending());
    let mut tasks = TaskPool::new(worker.threads(), worker.host().waits().clone());
    loop {
        let accepted = tokio::select! {
            biased;
            () = worker.sessions().until_drained() => return,
            accepted = listener.accept_from() => accepted,
        };
        match accepted {
            Ok((socket, client)) => {
                let pending = unproven.admit().await;
                let (worker, open, crowd) = (worker.clone(), open.clone(), tasks.crowd.clone());
                open.inc();
                let blocking = worker.blocking_pool().clone();
                tasks.spawn(Box::pin(blocking.movable(
                    None,
                    Box::pin(async move {
                        let wire = Wire::new(socket, worker.buffer_budget().lease());
                        let arrival = Arrival { pending, client, max_connections };
                        Connection::serve(wire, worker, arrival, crowd).await;
                        open.dec();
                    }),
                )));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a SQL connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}
