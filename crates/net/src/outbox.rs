//! Frames waiting for one socket. Whatever gathers while the writer is busy or asleep leaves in a
//! single write, so batches grow with the load and an idle link adds no delay.
//!
//! [Quick](crate::Request::is_quick) requests also gather while the last that were sent have had no reply, as in Nagle's
//! algorithm. A busy link then carries one batch for each round trip, and both ends make that many system calls.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{io, time::Duration};

use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use weir_types::shared::Pieces;

use crate::traffic::Traffic;

/// Beyond this, a caller is turned away and a server stops reading requests.
const FULL_BYTES: usize = 16 << 20;

/// The longest that quick requests wait for the reply to earlier ones.
const MAX_HOLD: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Outbox {
    waiting: Mutex<Waiting>,
    filled: Notify,
    emptied: Notify,
    gathers: bool,
}

#[derive(Default)]
struct Waiting {
    frames: Pieces,
    /// Whether any of them is a quick request, and whether any is not.
    has_quick: bool,
    has_other: bool,
    /// Whether quick requests have left since the last reply came.
    is_owed: bool,
}

impl Waiting {
    fn is_held(&self) -> bool {
        self.is_owed && self.has_quick && !self.has_other
    }

    fn take(&mut self) -> Pieces {
        let is_owed = self.is_owed || self.has_quick;
        std::mem::replace(self, Waiting { is_owed, ..Waiting::default() }).frames
    }
}

impl Outbox {
    /// One that `gathers` lets all other tasks that are ready run before each write.
    pub fn new(gathers: bool) -> Outbox {
        Outbox { gathers, ..Outbox::default() }
    }

    pub fn push(&self, frame: Pieces) {
        self.push_as(frame, false);
    }

    pub fn push_as(&self, frame: Pieces, is_quick: bool) {
        let mut waiting = self.waiting.lock();
        if waiting.frames.is_empty() || waiting.is_held() && !is_quick {
            self.filled.notify_one();
        }
        (waiting.has_quick, waiting.has_other) =
            (waiting.has_quick || is_quick, waiting.has_other || !is_quick);
        if waiting.frames.is_empty() {
            waiting.frames = frame;
        } else {
            waiting.frames.append(frame);
        }
    }

    /// Lets go the quick requests that have gathered.
    pub fn note_reply(&self) {
        let mut waiting = self.waiting.lock();
        if waiting.is_held() {
            self.filled.notify_one();
        }
        waiting.is_owed = false;
    }

    /// Lets go of what will never be sent.
    pub fn clear(&self) {
        *self.waiting.lock() = Waiting::default();
    }

    pub fn is_full(&self) -> bool {
        self.waiting.lock().frames.len() >= FULL_BYTES
    }

    /// Waits for frames that may leave, and takes them.
    async fn next_batch(&self) -> Pieces {
        while self.waiting.lock().frames.is_empty() {
            self.filled.notified().await;
        }
        if self.gathers {
            tokio::task::yield_now().await;
        }
        let is_held = || self.waiting.lock().is_held();
        let released = async {
            while is_held() {
                self.filled.notified().await;
            }
        };
        if is_held() {
            let _ = tokio::time::timeout(MAX_HOLD, released).await;
        }
        self.waiting.lock().take()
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
            let batch = self.next_batch().await;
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
                    let is_sharing = batch.is_sharing() || self.waiting.lock().frames.is_sharing();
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

#[tokio::test(start_paused = true)]
async fn quick_requests_gather_until_a_reply_another_frame_or_the_limit() {
    use futures::FutureExt;
    let outbox = Outbox::default();
    let push = |is_quick| outbox.push_as(vec![0].into(), is_quick);
    let sent = || outbox.next_batch().now_or_never().map(|batch| batch.len());
    push(true);
    assert_eq!(sent(), Some(1), "an idle link adds no delay");
    (0..3).for_each(|_| push(true));
    assert_eq!(sent(), None);
    outbox.note_reply();
    assert_eq!(sent(), Some(3));
    [true, false].into_iter().for_each(push);
    assert_eq!(sent(), Some(2));
    push(true);
    assert_eq!(sent(), None);
    assert_eq!(outbox.next_batch().await.len(), 1);
}
