//! Frames waiting for one socket. Whatever gathers while the writer is busy or asleep leaves in a
//! single write, so batches grow with the load and an idle link adds no delay.
//!
//! A [paced](crate::pacer) outbox also lets the tasks that are ready run first, so that its replies and its node's own
//! requests leave together, and waits for its next turn.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::{io, time::Duration};

use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use weir_types::shared::Pieces;

use crate::{Stage, Timing, pacer::Pacer, traffic::Traffic};

/// Beyond this, a caller is turned away and a server stops reading requests.
const FULL_BYTES: usize = 16 << 20;

/// A batch of this size gains nothing by waiting for more.
const FULL_BATCH_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Outbox {
    queue: Mutex<Queue>,
    filled: Notify,
    emptied: Notify,
    gathers: bool,
    is_closed: AtomicBool,
    /// It is written only under the lock of the queue.
    is_full: AtomicBool,
    pacer: OnceLock<Arc<Pacer>>,
}

#[derive(Default)]
struct Queue {
    frames: Pieces,
    /// Whether one of them must not wait for the link's turn.
    is_urgent: bool,
    _waiting: Timing,
}

impl Queue {
    fn may_wait(&self) -> bool {
        !self.is_urgent && self.frames.len() < FULL_BATCH_BYTES
    }
}

impl Outbox {
    /// One that `gathers` lets all other tasks that are ready run before each write.
    pub fn new(gathers: bool) -> Outbox {
        Outbox { gathers, ..Outbox::default() }
    }

    /// From now on its writes count against the node's budget.
    pub fn pace(&self, pacer: &Arc<Pacer>) {
        self.pacer.get_or_init(|| pacer.clone());
    }

    pub fn push(&self, frame: Pieces) {
        self.add(frame, false);
    }

    /// Like [`push`](Self::push), but all that is queued leaves without waiting for its turn.
    pub fn push_urgently(&self, frame: Pieces) {
        self.add(frame, true);
    }

    #[inline]
    fn add(&self, frame: Pieces, is_urgent: bool) {
        let mut queue = self.queue.lock();
        if self.is_closed.load(Relaxed) || frame.is_empty() {
            return;
        }
        let was_empty = queue.frames.is_empty();
        if let Some(pacer) = self.pacer.get().filter(|_| was_empty) {
            queue._waiting = pacer.waits.begin(Stage::Gap);
        }
        queue.frames.append(frame);
        queue.is_urgent |= is_urgent;
        self.is_full.store(queue.frames.len() >= FULL_BYTES, Relaxed);
        drop(queue);
        if was_empty || is_urgent {
            self.filled.notify_one();
        }
    }

    /// Lets go of what will never be sent, now and from now on.
    pub fn close(&self) {
        self.is_closed.store(true, Relaxed);
        self.take();
    }

    fn take(&self) -> Pieces {
        let queue = &mut *self.queue.lock();
        self.is_full.store(false, Relaxed);
        std::mem::take(queue).frames
    }

    pub fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }

    /// Waits for frames, and takes them once the next write is `due`.
    async fn next_batch(&self, due: &mut Option<Instant>) -> Pieces {
        while self.queue.lock().frames.is_empty() {
            self.filled.notified().await;
        }
        if let Some(due) = due.filter(|&due| due > Instant::now())
            && self.queue.lock().may_wait()
        {
            self.await_turn(due).await;
        } else if self.gathers || self.pacer.get().is_some() {
            tokio::task::yield_now().await;
        }
        *due = self.pacer.get().map(|pacer| pacer.spend(Instant::now()));
        self.take()
    }

    async fn await_turn(&self, due: Instant) {
        while timeout_at(due, self.filled.notified()).await.is_ok() {
            if !self.queue.lock().may_wait() {
                return;
            }
        }
        self.pacer.get().inspect(|pacer| pacer.waits.note(Stage::Timer, || due.elapsed()));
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
        let (_open, mut due) = (traffic.open(), None);
        loop {
            let batch = self.next_batch(&mut due).await;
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
                    let is_sharing = batch.is_sharing() || self.queue.lock().frames.is_sharing();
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
