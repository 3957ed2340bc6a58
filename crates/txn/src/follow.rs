//! Waits for the log to come to some state of its migrations, and the errors with which those end.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use weir_cluster::MigrationId;
use weir_log::{Refusal, Step, Stream};
use weir_types::{Error, Position, Result, SqlState};

/// How often a change may lose the race for the catalog before it gives up.
pub const MAX_ATTEMPTS: usize = 1000;

/// Even an idle log moves many times a second, so a worker that hears nothing for this long is cut
/// off.
const STREAM_PATIENCE: Duration = Duration::from_secs(30);

/// The first step from now on that is `done`.
pub async fn until(stream: &Stream, done: impl Fn(&Step) -> bool) -> Result<Arc<Step>> {
    let mut step = stream.head();
    while !done(&step) {
        step = reach(stream, step.position.next()).await?;
    }
    Ok(step)
}

/// The latest step, once that is at or after `position`.
pub async fn reach(stream: &Stream, position: Position) -> Result<Arc<Step>> {
    timeout(STREAM_PATIENCE, stream.wait_for(position)).await.map_err(|_| in_doubt())
}

/// A step that covers everything acknowledged before the call.
pub async fn latest(stream: &Stream) -> Result<Arc<Step>> {
    reach(stream, stream.latest().await?).await.map_err(|_| cut_off())
}

/// The first step from now on at which a migration is over.
pub async fn end_of(stream: &Stream, id: MigrationId) -> Result<Arc<Step>> {
    until(stream, |step| !step.state.migrations.contains_key(&id)).await
}

/// Waits until a migration that is in the way of something not yet done has ended, or has stepped back.
pub async fn outlast(stream: &Stream, id: MigrationId) -> Result<()> {
    let has_left = |step: &Step| {
        step.state.migrations.get(&id).is_none_or(|it| it.migration.is_out_of_the_way())
    };
    until(stream, has_left).await.map(drop).map_err(harmless)
}

/// The error for a step that leaves nothing that SQL can see, even if its own outcome is unknown.
pub fn harmless(error: impl Into<Error>) -> Error {
    let error = error.into();
    if error.code == SqlState::STATEMENT_COMPLETION_UNKNOWN { cut_off() } else { error }
}

/// The error for a schema change whose outcome is unknown.
pub fn in_doubt() -> Error {
    let message = "lost contact with the log: the schema change may or may not take effect";
    Error::new(SqlState::STATEMENT_COMPLETION_UNKNOWN, message)
}

/// The error for a statement that could not reach the log, and had no effect.
pub fn cut_off() -> Error {
    Refusal::Unavailable.into()
}

/// The error for a transaction that lost to a migration.
pub fn concurrent_change() -> Error {
    let message = "could not serialize access due to a concurrent schema change";
    Error::new(SqlState::SERIALIZATION_FAILURE, message)
        .with_hint("The transaction might succeed if retried.")
}
