//! Removes the file in which a worker of release 0.3 kept its latest entries.
//!
//! That release needs it for as long as the cluster can go back to it.

use std::path::PathBuf;
use std::time::Duration;

use weir_log::Stream;

const FILES: [&str; 2] = ["tail", "tail.new"];
/// That of release 0.3.
const LAST_FORMAT: u32 = 3;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Ends once `directory` has no such file. That waits until the format has been raised, and a copy of the log has taken its place.
pub async fn remove(stream: Stream, directory: PathBuf) {
    for path in FILES.map(|name| directory.join(name)).into_iter().filter(|path| path.exists()) {
        while stream.head().state.format.0 <= LAST_FORMAT || !stream.await_copy().await {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
        if let Err(error) = std::fs::remove_file(&path) {
            tracing::warn!(%error, path = %path.display(), "cannot remove a file of release 0.3");
        }
    }
}
