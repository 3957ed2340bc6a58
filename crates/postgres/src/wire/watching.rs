//! What is done for a client while its statement runs: finished replies are sent, and its leaving is noticed.

use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use futures::future::maybe_done;
use tokio::io::AsyncReadExt;
use tokio::task::unconstrained;
use tokio::time::{Instant, timeout_at};
use weir_session::Interrupt;
use weir_types::Result;

use super::{EARLY_BYTES, KEPT_BYTES, READ_BYTES, Wire};

/// How long a statement runs before its socket is watched, in case the client has left.
pub(crate) const UNWATCHED: Duration = Duration::from_secs(1);

impl Wire {
    /// Awaits `work`, first sending the finished replies if it turns out not to be instant.
    pub(crate) async fn meanwhile<T>(
        &mut self,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let mut work = pin!(work);
        if self.reply_bytes > 0 {
            if let Poll::Ready(result) = futures::poll!(&mut work) {
                return result;
            }
            // The work goes on while a slow client is written to, since others may depend on it.
            let (result, flushed) = futures::join!(work, self.flush_replies());
            return flushed.and(result);
        }
        work.await
    }

    /// Like [`meanwhile`](Self::meanwhile), for a statement that is cancelled if it runs for long and
    /// its client leaves. Also says whether more input has arrived.
    pub(crate) async fn watching<T>(
        &mut self,
        work: impl Future<Output = Result<T>>,
        interrupt: &Interrupt,
    ) -> (Result<T>, bool) {
        self.watching_within(work, interrupt, KEPT_BYTES).await
    }

    /// Likewise, but stops watching once it holds `most_input` bytes of input.
    pub(crate) async fn watching_within<T>(
        &mut self,
        work: impl Future<Output = Result<T>>,
        interrupt: &Interrupt,
        most_input: usize,
    ) -> (Result<T>, bool) {
        let (mut work, known) = (pin!(maybe_done(work)), self.input.len());
        if futures::poll!(&mut work).is_pending() {
            let unwatched = Instant::now() + UNWATCHED;
            // The work goes on while a slow client is written to, since others may depend on it.
            let flushed = {
                let mut flush = pin!(self.flush_replies());
                tokio::select! {
                    biased;
                    flushed = &mut flush => flushed,
                    () = &mut work => flush.await,
                }
            };
            if timeout_at(unwatched, &mut work).await.is_err() {
                let has_left = flushed.is_err()
                    || tokio::select! {
                        biased;
                        () = &mut work => false,
                        // The work may use up the task's turn every time.
                        () = unconstrained(self.departure(most_input)) => true,
                    };
                if has_left {
                    interrupt.cancel();
                }
                // A write that has gone to the log must be seen through, so the work is never just dropped.
                work.as_mut().await;
            }
        }
        (work.take_output().expect("it has ended"), self.input.len() > known)
    }

    /// Waits until the client has left, which can be seen only by reading all that it sent before.
    async fn departure(&mut self, most_input: usize) {
        while !self.broken {
            if self.input.len()
                >= if self.cramped { most_input.min(EARLY_BYTES) } else { most_input }
            {
                return std::future::pending().await;
            }
            self.reserve_input(READ_BYTES);
            if !matches!(self.socket.read_buf(&mut self.input).await, Ok(1..)) {
                self.lose();
            }
        }
    }
}
