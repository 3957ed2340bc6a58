//! Sends a listener its notifications. As in PostgreSQL, that is done only between its transactions.

use pgwire::messages::response::NotificationResponse;
use weir_session::{Delivery, pace};
use weir_types::{Result, fuel};

use crate::connection::Connection;

impl Connection {
    /// Writes those that are waiting, until the output is full. An error must end the connection.
    pub(crate) fn deliver(&mut self) -> Result<()> {
        while !self.wire.is_full()
            && let Some(Delivery { pid, channel, payload }) = self.session.next_delivery()?
        {
            fuel::count(1024 + payload.len() as u64);
            self.wire.output.message(NotificationResponse::new(pid, channel.to_string(), payload));
        }
        Ok(())
    }

    /// Waits for either. No message may have begun to arrive, so that any error is the end of the connection.
    pub(crate) async fn await_input_or_delivery(&mut self) -> Result<()> {
        pace(0).await;
        let delivery = self.session.await_delivery();
        tokio::select! {
            biased;
            received = self.receive() => received.map(|()| self.session.interrupt().reset()),
            () = delivery => Ok(()),
        }
    }
}
