//! Work on encoded values, which goes to another thread if they are large.

pub use weir_commit::Encoded;
use weir_net::Host;

/// Work on fewer bytes than this is quicker than handing it to another thread is worth.
const INLINE_BYTES: usize = 256 << 10;

/// Runs `work` on `bytes` of input, elsewhere if it is long enough to hold up heartbeats.
pub async fn process<T: Send + 'static>(
    host: &Host,
    bytes: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if bytes < INLINE_BYTES { work() } else { host.blocking(work).await }
}
