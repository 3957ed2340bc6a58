//! What clients are told by a worker that cannot start yet.

use bytes::BufMut;
use weir_net::{Host, Listener, PendingConnections, Tls};
use weir_types::{Budget, Error, Result, SqlState};

use crate::frontend::Fields;
use crate::startup::{GSS, PACKET_BYTES, SSL, packet};
use crate::wire::Wire;

/// Answers every client on `listener` with `57P03`, until it is dropped.
pub async fn turn_away<T>(listener: &dyn Listener, host: &Host) -> T {
    let unproven = PendingConnections::new(host.max_pending());
    let buffers = Budget::new(host.max_pending() * 2 * PACKET_BYTES);
    loop {
        let Ok(socket) = listener.accept().await else {
            tokio::time::sleep(crate::ACCEPT_PAUSE).await;
            continue;
        };
        let (pending, tls) = (unproven.admit().await, host.tls().cloned());
        let wire = Wire::new(socket, buffers.lease());
        tokio::spawn(async move { pending.run(refuse(wire, tls)).await });
    }
}

async fn refuse(mut wire: Wire, mut tls: Option<Tls>) -> Result<()> {
    loop {
        match Fields(&packet(&mut wire).await?[4..]).i32()? {
            SSL if let Some(tls) = tls.take() => _ = wire.encrypt(&tls).await?,
            SSL | GSS => {
                wire.output.0.put_u8(b'N');
                wire.flush().await?;
            }
            _ => break,
        }
    }
    let error = Error::new(SqlState::CANNOT_CONNECT_NOW, "the database system is starting up");
    wire.output.fatal(
        &error.with_hint("This worker has an empty folder, and is waiting for the log's leader."),
    );
    wire.flush().await
}
