//! Keeps work in bulk to its share of the time, by resting after each piece of it.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Backfills;
use crate::writer::Writer;

pub const MAX_REST: Duration = Duration::from_millis(200);
const BACKLOG_POLL: Duration = Duration::from_millis(10);

/// The rest that is owed, too short yet to be slept.
#[derive(Default)]
pub struct Rest(Duration);

impl Backfills {
    /// Does a piece of work that is to yield to clients as a backfill does, and then rests.
    pub async fn gently<T>(&self, work: impl Future<Output = T>) -> T {
        Rest::default().after(self, work).await
    }

    /// Likewise, for work of which there may be very many pieces at once. While there are clients they go one at
    /// a time, or each would take the whole share.
    pub async fn gently_in_turn<T>(&self, work: impl Future<Output = T>) -> T {
        let _turn = if self.share() < 1.0 { Some(self.0.turn.lock().await) } else { None };
        self.gently(work).await
    }
}

impl Rest {
    /// Does `work` with the writer, once the engine has room for it.
    pub async fn write<T: Send + 'static>(
        &mut self,
        pace: &Backfills,
        work: impl FnOnce(&mut Writer) -> T + Send + 'static,
    ) -> T {
        let replica = &pace.0.replica;
        // A write that the engine stalled would hold up the stream as well.
        while replica.engine.is_backlogged() {
            sleep(BACKLOG_POLL).await;
        }
        self.after(pace, replica.write(work)).await
    }

    pub async fn after<T>(&mut self, pace: &Backfills, work: impl Future<Output = T>) -> T {
        let start = Instant::now();
        let result = work.await;
        self.0 += start.elapsed().mul_f32(1.0 / pace.share() - 1.0).min(MAX_REST);
        if self.0 >= Duration::from_millis(1) {
            sleep(std::mem::take(&mut self.0)).await;
        }
        result
    }
}
