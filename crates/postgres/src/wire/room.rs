//! The room that a client has been let in for, and the pace that it must keep while others wait for that.

use std::io;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::Duration;

use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, timeout};
use weir_net::Socket;
use weir_session::{Admission, AnswerRoom};

/// A client that holds room which others are waiting for must keep up this rate, in bytes a second, and
/// may fall behind it by this long.
pub(super) const LEAST_RATE: f64 = (1 << 20) as f64;
pub(super) const MAX_STALL: Duration = Duration::from_secs(3);
/// How often that is looked at. No one wait counts for more, since it may be this worker that was slow.
const STALL_CHECK: Duration = Duration::from_millis(250);

/// What a client has been let in for, and others may be waiting for.
#[derive(Default)]
pub(super) struct Room {
    /// For a large frame, while it arrives and is handled.
    pub(super) frame: Option<Admission>,
    /// For the syntax trees of a long text, while its session keeps them.
    pub(super) trees: Weak<Admission>,
    /// For the cached answer that it is being sent, or is about to be.
    pub(super) answer: AnswerRoom,
    /// For output that `Wire::lease` has no room for.
    pub(super) reply: Weak<Admission>,
    /// How far the client is behind the least rate.
    pub(super) lag: Duration,
}

impl Room {
    /// Whether any that it holds passes `test`.
    fn any(&self, test: impl Fn(&Admission) -> bool) -> bool {
        let shared = [self.trees.upgrade(), self.answer.get(), self.reply.upgrade()];
        self.frame.iter().chain(shared.iter().flatten().map(Arc::as_ref)).any(test)
    }

    /// Awaits a `transfer` of some bytes, unless the client is too slow for what others are waiting for.
    pub(super) async fn pace(
        &mut self,
        transfer: impl Future<Output = io::Result<usize>>,
    ) -> Option<io::Result<usize>> {
        let mut transfer = pin!(transfer);
        loop {
            let began = Instant::now();
            let result = if self.lag < MAX_STALL || !self.any(Admission::is_wanted) {
                timeout(STALL_CHECK, &mut transfer).await
            } else if let Poll::Ready(result) = futures::poll!(&mut transfer) {
                // What takes no wait keeps nobody waiting. A client that was slow to send is still answered.
                Ok(result)
            } else {
                return None;
            };
            let bytes = if let Ok(Ok(bytes)) = result { bytes } else { 0 };
            let earned = Duration::from_secs_f64(bytes as f64 / LEAST_RATE);
            // A client that holds no room may be as slow as it likes.
            let lag = match self.any(|_| true) {
                true => self.lag + began.elapsed().min(STALL_CHECK),
                false => Duration::ZERO,
            };
            self.lag = lag.saturating_sub(earned).min(MAX_STALL);
            if let Ok(result) = result {
                return Some(result);
            }
        }
    }
}

/// Writes to a client that may hold `room` until it has taken its reply.
pub(super) async fn write_paced(
    socket: &mut Box<dyn Socket>,
    mut output: &[u8],
    room: &mut Room,
) -> io::Result<()> {
    while !output.is_empty() {
        match room.pace(socket.write(output)).await.ok_or(io::ErrorKind::TimedOut)?? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            bytes => output = &output[bytes..],
        }
    }
    let flush = async { socket.flush().await.map(|()| 0) };
    room.pace(flush).await.ok_or(io::ErrorKind::TimedOut)?.map(drop)
}
