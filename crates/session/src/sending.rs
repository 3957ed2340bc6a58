//! Room for what is on its way to the client, which may be slow to take it.
//!
//! A cached answer stays in memory until it has been sent, though the cache has let go of it. So a large one needs
//! room. A read that finds none lets go of its answer, waits its turn, and asks again. If its turn is long in coming,
//! it is run as a one-off query instead.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use weir_txn::interrupt::Guard;
use weir_txn::memory::{Admission, AdmissionQueue};
use weir_txn::outcome::UNCOUNTED_REPLY_BYTES;
use weir_types::Result;
use weir_views::Answer;

use super::Session;

/// How long a read waits for room for its answer. Clients that read nothing can hold it up for no longer.
const ROOM_PATIENCE: Duration = Duration::from_secs(3);

/// Shows the room of a session's latest answer, for as long as its rows have that. Clones show the same.
#[derive(Clone, Default)]
pub struct AnswerRoom(Arc<Mutex<Weak<Admission>>>);

impl AnswerRoom {
    /// The room, if any is held.
    pub fn get(&self) -> Option<Arc<Admission>> {
        self.0.lock().upgrade()
    }
}

/// An answer of this many bytes has no room.
pub(super) struct NoRoom(usize);

impl Session {
    /// The room that its answers take. A statement may take it while earlier replies are still being sent.
    pub fn answer_room(&self) -> AnswerRoom {
        self.answer_room.clone()
    }

    /// What a row of `bytes` must pass before it is encoded.
    pub fn reply_queue(&self, bytes: usize) -> &AdmissionQueue {
        self.worker.shares().queue_for_row(bytes)
    }

    /// Waits for room to encode a row of `bytes`, unless the statement is stopped first.
    pub fn await_reply_room(
        &self,
        bytes: usize,
    ) -> impl Future<Output = Result<Admission>> + use<> {
        self.worker.metrics().rows_withheld.inc();
        let (guard, queue) = (self.fresh_guard(), self.reply_queue(bytes).clone());
        async move { guard.run(queue.enter(bytes)).await }
    }

    /// Neither a hit nor parsing starts the clock, so the session's deadline may be that of an earlier statement.
    pub(super) fn fresh_guard(&self) -> Guard {
        let deadline = self.settings.current.statement_timeout.map(|limit| Instant::now() + limit);
        Guard { deadline, ..self.guard.clone() }
    }

    /// Waits until a commit may go on, although the worker has had no room for it.
    pub async fn pace_late_commit(&mut self) {
        let stream = self.worker.stream();
        let next_entry = async { stream.wait_for(stream.head().position.next()).await };
        self.worker.shares().running.pace_late_commit(next_entry).await;
    }

    /// The room that `answer` needs, if any. That is what has been `awaited` for it, if it is enough.
    #[inline]
    pub(super) fn room_for(
        &self,
        answer: &Answer,
        awaited: Option<Admission>,
    ) -> Result<Option<Arc<Admission>>, NoRoom> {
        let bytes = answer.rows.as_ref().map_or(0, |rows| rows.heap_size());
        if bytes <= UNCOUNTED_REPLY_BYTES {
            return Ok(None);
        }
        let awaited = awaited.filter(|room| room.bytes() >= bytes);
        let room =
            awaited.or_else(|| self.worker.shares().queue_for_answer(bytes).try_enter(bytes));
        let room = Arc::new(room.ok_or(NoRoom(bytes))?);
        *self.answer_room.0.lock() = Arc::downgrade(&room);
        Ok(Some(room))
    }

    /// Waits for room for an answer that had none, and for it to have grown a little meanwhile.
    pub(super) async fn await_room(&mut self, NoRoom(bytes): NoRoom) -> Option<Admission> {
        self.worker.metrics().answers_withheld.inc();
        let grown = (bytes + bytes / 8).min(weir_views::MAX_ANSWER_BYTES).max(bytes);
        let entry = self.worker.shares().queue_for_answer(bytes).enter(grown);
        Box::pin(timeout(ROOM_PATIENCE, entry)).await.ok()?.ok()
    }
}
