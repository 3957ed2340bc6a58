//! Frames waiting for one socket. Whatever gathers while the writer is busy or asleep leaves in a
//! single write, so batches grow with the load and an idle link adds no delay.

use std::io;

use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

use crate::traffic::Traffic;

/// Beyond this, a caller is turned away and a server stops reading requests.
const FULL_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct Outbox {
    waiting: Mutex<Vec<u8>>,
    filled: Notify,
    emptied: Notify,
}

impl Outbox {
    pub fn push(&self, frame: Vec<u8>) {
        let mut waiting = self.waiting.lock();
        if waiting.is_empty() {
            *waiting = frame;
            self.filled.notify_one();
        } else {
            waiting.extend_from_slice(&frame);
        }
    }

    pub fn is_full(&self) -> bool {
        self.waiting.lock().len() >= FULL_BYTES
    }

    /// Waits until the outbox is not full. Only one task may wait.
    pub async fn room(&self) {
        while self.is_full() {
            self.emptied.notified().await;
        }
    }

    /// Writes frames until the socket fails.
    pub async fn drain(&self, mut socket: impl AsyncWrite + Unpin, traffic: &Traffic) -> io::Error {
        let _open = traffic.open();
        loop {
            self.filled.notified().await;
            let batch = std::mem::take(&mut *self.waiting.lock());
            self.emptied.notify_one();
            traffic.writes.inc();
            // TLS holds back what the network did not take at once.
            let sent = async {
                socket.write_all(&batch).await?;
                socket.flush().await
            };
            if let Err(error) = sent.await {
                return error;
            }
        }
    }
}
