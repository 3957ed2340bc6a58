//! Tells a cursor's [`Whereabouts`] of the log's entries.

use std::sync::{Arc, Weak};
use std::time::Duration;

use weir_exec::Whereabouts;
use weir_format::Version;
use weir_log::{Step, Stream};
use weir_types::{Error, Position, Result, SqlState};

/// An idle cursor is told this often, since the log is trimmed.
const INTERVAL: Duration = Duration::from_secs(1);
/// About what it costs to look at one change.
const CHANGE_FUEL: u64 = 64;

/// Whether the commits after `step` have their [successions](weir_plan::Succession).
pub fn has_successions(step: &Step) -> bool {
    step.state.format >= Version(5)
}

/// Brings `rows` as far as a `snapshot`. The first call says where they were read, and has them kept up from then on.
pub(crate) async fn trace(
    stream: &Stream,
    rows: &Arc<Whereabouts>,
    snapshot: Position,
) -> Result<()> {
    if rows.told().is_none() {
        rows.begin(snapshot);
        tokio::spawn(keep_up(stream.clone(), Arc::downgrade(rows)));
    }
    tell(stream, rows, snapshot).await
}

async fn keep_up(stream: Stream, rows: Weak<Whereabouts>) {
    loop {
        tokio::time::sleep(INTERVAL).await;
        let Some(rows) = rows.upgrade() else { return };
        // The next `FETCH` meets the same error, if that lasts.
        let _ = tell(&stream, &rows, stream.head().position).await;
    }
}

async fn tell(stream: &Stream, rows: &Whereabouts, upto: Position) -> Result<()> {
    while let Some(mut at) = rows.told().filter(|&told| told < upto) {
        for (changes, successions) in stream.successions_after(at).await.ok_or_else(lost_track)? {
            at = at.next();
            rows.tell(at, &changes, &successions)?;
            crate::pace((1 + changes.len() + successions.len()) as u64 * CHANGE_FUEL).await;
        }
    }
    Ok(())
}

fn lost_track() -> Error {
    let message = "could not serialize access, since the cursor has lost track of its rows";
    Error::new(SqlState::SERIALIZATION_FAILURE, message)
        .with_detail("Its worker has missed a part of the log.")
}
