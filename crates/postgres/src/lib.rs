//! The PostgreSQL wire protocol, version 3.0, on top of a worker's sessions.
//!
//! Each connection is one task. Whatever a client sends, the worst that follows is an error and the
//! end of that client's connection. What statements mean is for [`weir_worker::Session`] to know.

mod backend;
mod cancel;
mod connection;
mod copy;
mod extended;
mod frontend;
mod implicit;
mod pipeline;
mod startup;
mod wire;

use std::time::Duration;

use prometheus_client::metrics::gauge::Gauge;
use weir_net::Listener;
use weir_worker::Worker;

use crate::cancel::Sessions;
use crate::connection::Connection;
use crate::wire::Wire;

/// How long to leave the listener alone after it fails, which is mostly for want of descriptors.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// Serves SQL clients on `listener`, for as long as the future is polled.
pub async fn serve(listener: Box<dyn Listener>, worker: Worker) {
    let sessions = Sessions::default();
    let open: Gauge = worker.host().metric("connections", "Open SQL connections");
    loop {
        match listener.accept().await {
            Ok(socket) => {
                let (worker, sessions, open) = (worker.clone(), sessions.clone(), open.clone());
                tokio::spawn(async move {
                    open.inc();
                    Connection::serve(Wire::new(socket), worker, &sessions).await;
                    open.dec();
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a SQL connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}
