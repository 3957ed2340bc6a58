//! Keeps work in bulk to its share of the time, by resting after each piece of it.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Backfills;
use crate::writer::Writer;

const MIN_REST: Duration = Duration::from_millis(1);
pub const MAX_REST: Duration = Duration::from_millis(200);
const BACKLOG_POLL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Rest {
    /// Too short yet to be slept.
    owed: Duration,
    /// The part of the time that the work gets, however much clients suffer.
    least_share: f32,
}

impl Backfills {
    /// Does a piece of work that is to yield to clients as a backfill does, and then rests.
    pub async fn gently<T>(&self, work: impl Future<Output = T>) -> T {
        Rest::default().after(self, work).await
    }

    /// Likewise, for work of which there may be very many pieces at once, and whose `cost` is mostly on other
    /// nodes. The pieces that are waiting have equal parts of the share, so a small one is soon done.
    pub async fn gently_among_others<T>(
        &self,
        mut cost: Duration,
        work: impl Future<Output = T>,
    ) -> T {
        let waiting = self.0.turn.clone();
        while self.share() < 1.0 && cost >= MIN_REST / 2 {
            let part = self.share() / (Arc::strong_count(&waiting) - 1) as f32;
            let rest = cost.div_f32(part).min(MAX_REST);
            sleep(rest).await;
            cost = cost.saturating_sub(rest.mul_f32(part));
        }
        // Pieces that began to wait together would otherwise go together.
        let _turn = if self.share() < 1.0 { Some(waiting.lock().await) } else { None };
        work.await
    }
}

impl Rest {
    pub fn with_least(least_share: f32) -> Rest {
        Rest { owed: Duration::ZERO, least_share }
    }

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
        self.owe(pace, start.elapsed()).await;
        result
    }

    /// Rests for work that took so long.
    pub async fn owe(&mut self, pace: &Backfills, work: Duration) {
        self.owed += work.mul_f32(1.0 / pace.share().max(self.least_share) - 1.0).min(MAX_REST);
        if self.owed >= MIN_REST {
            sleep(std::mem::take(&mut self.owed)).await;
        }
    }
}
