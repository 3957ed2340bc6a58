//! Frames waiting for one socket. Whatever gathers while the writer is busy or asleep leaves in a
//! single write, so batches grow with the load and an idle link adds no delay.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{io, time::Duration};

use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use weir_types::shared::Pieces;

use crate::traffic::Traffic;

/// Beyond this, a caller is turned away and a server stops reading requests.
const FULL_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct Outbox {
    waiting: Mutex<Pieces>,
    filled: Notify,
    emptied: Notify,
}

impl Outbox {
    pub fn push(&self, frame: Pieces) {
        let mut waiting = self.waiting.lock();
        if waiting.is_empty() {
            *waiting = frame;
            self.filled.notify_one();
        } else {
            waiting.append(frame);
        }
    }

    /// Lets go of what will never be sent.
    pub fn clear(&self) {
        *self.waiting.lock() = Pieces::default();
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

    /// Writes frames until the socket fails, or takes nothing for `max_stall` while they keep alive memory that
    /// others may be waiting for.
    pub async fn drain(
        &self,
        mut socket: impl AsyncWrite + Unpin,
        traffic: &Traffic,
        max_stall: Option<Duration>,
    ) -> io::Error {
        let _open = traffic.open();
        loop {
            self.filled.notified().await;
            let batch = std::mem::take(&mut *self.waiting.lock());
            self.emptied.notify_one();
            traffic.writes.inc();
            let has_moved = AtomicBool::new(false);
            let sent = async {
                for mut stretch in batch.after(0) {
                    while !stretch.is_empty() {
                        if socket.write_buf(&mut stretch).await? == 0 {
                            return Err(io::ErrorKind::WriteZero.into());
                        }
                        has_moved.store(true, Relaxed);
                    }
                }
                // TLS holds back what the network did not take at once.
                socket.flush().await
            };
            let stalled = async {
                loop {
                    tokio::time::sleep(max_stall?).await;
                    let is_sharing = batch.is_sharing() || self.waiting.lock().is_sharing();
                    if !has_moved.swap(false, Relaxed) && is_sharing {
                        return Some(io::Error::new(
                            io::ErrorKind::TimedOut,
                            "the peer reads nothing",
                        ));
                    }
                }
            };
            tokio::select! {
                biased;
                sent = sent => if let Err(error) = sent { return error },
                Some(error) = stalled => return error,
            }
        }
    }
}
