//! The end of a session that its client has not asked for: `pg_terminate_backend`, or a worker that stops.
//!
//! No statement is dropped halfway. It is cancelled as by a cancel request, or else answered, and every wait for
//! the client fails as if that had left. The last message is `57P01`.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use weir_net::Socket;
use weir_session::{Ending, Interrupt};
use weir_types::{Error, SqlState};

pub(crate) fn terminated() -> Error {
    Error::new(SqlState::ADMIN_SHUTDOWN, "terminating connection due to administrator command")
}

/// Whether `error` comes of nothing but the session's being ended.
pub(crate) fn is_termination(error: &Error, interrupt: &Interrupt) -> bool {
    match error.code {
        SqlState::QUERY_CANCELED | SqlState::CONNECTION_FAILURE => {
            interrupt.is_ending(Ending::AfterReplies)
        }
        _ => false,
    }
}

/// A socket that fails rather than wait, once its session is ending.
pub(crate) struct EndingSocket {
    pub socket: Box<dyn Socket>,
    pub interrupt: Interrupt,
}

impl EndingSocket {
    fn unless<T>(
        &self,
        ending: Ending,
        poll: Poll<io::Result<T>>,
        context: &Context,
    ) -> Poll<io::Result<T>> {
        // A task that has used up its turn is told to wait for a socket that is ready, and is woken at once.
        if poll.is_pending() && tokio::task::coop::has_budget_remaining() {
            self.interrupt.wake_at_end(context.waker());
            if self.interrupt.is_ending(ending) {
                return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
            }
        }
        poll
    }
}

impl AsyncRead for EndingSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.socket).poll_read(context, buffer);
        self.unless(Ending::AfterReplies, poll, context)
    }
}

impl AsyncWrite for EndingSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.socket).poll_write(context, bytes);
        self.unless(Ending::Now, poll, context)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut self.socket).poll_flush(context);
        self.unless(Ending::Now, poll, context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
