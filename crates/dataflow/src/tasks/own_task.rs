//! Keeps a long request from holding up the others.

use tokio::task::JoinSet;

/// Does the `work` of a request where it holds up no other. Those from one worker share a task, and so a thread.
pub async fn on_own_task<T: Send + 'static>(
    work: impl Future<Output = Option<T>> + Send + 'static,
) -> Option<T> {
    JoinSet::from_iter([work]).join_next().await?.ok()?
}
