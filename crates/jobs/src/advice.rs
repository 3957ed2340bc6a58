//! Builds, in the background, what wasteful reads need.
//!
//! The views say which *index advice* is next. Each is a migration, and takes its turn among the worker's others.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::sleep;
use weir_log::Step;
use weir_txn::interrupt::Guard;
use weir_txn::schema::draft::Draft;
use weir_types::{Error, SqlState};
use weir_views::Views;

use crate::Migrations;

/// How many reads a worker learns at once. A few builds that end soon are of more use than many that end
/// together.
const MAX_LEARNING: usize = 2;
/// The pause after one has failed, as it does if it is cancelled.
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// How often a worker looks for advice that need not wait for those.
const PREVIEW_EVERY: Duration = Duration::from_secs(1);

impl Migrations {
    /// Starts to follow the index advice of `views`.
    pub fn learn_from(&self, views: &Views) {
        (0..MAX_LEARNING).for_each(|_| _ = self.spawn(self.clone().learn(views.clone())));
        _ = self.spawn(self.clone().learn_out_of_turn(views.clone()));
    }

    /// A backfill may take minutes. Advice that puts nothing on disk, as a ranking's does, does not wait for it.
    async fn learn_out_of_turn(self, views: Views) {
        let waits = Error::new(SqlState::OBJECT_IN_USE, "it waits for its turn");
        loop {
            let is_full = self.0.learning.load(Relaxed) >= MAX_LEARNING;
            let Some(advice) = is_full.then(|| views.preview_advice()).flatten() else {
                sleep(PREVIEW_EVERY).await;
                continue;
            };
            let stage = |draft: &mut Draft, _: &Step| {
                let is_quick = draft.learn(advice.0, &advice.1)?
                    && !draft.work().0.iter().any(|index| draft.catalog().is_on_disk(index));
                is_quick.then(Vec::new).ok_or_else(|| waits.clone())
            };
            // If this fails, the advice still has its turn.
            if let Ok((at, _)) = self.run_alone(stage, None, &Guard::default()).await {
                self.prepare_learned(at);
            }
        }
    }

    async fn learn(self, views: Views) {
        let nothing = Error::new(SqlState::DUPLICATE_OBJECT, "there is nothing to build");
        loop {
            let advice = views.take_advice().await;
            let stage = |draft: &mut Draft, _: &Step| {
                draft.learn(advice.0, &advice.1)?.then(Vec::new).ok_or_else(|| nothing.clone())
            };
            self.0.learning.fetch_add(1, Relaxed);
            let outcome = self.run_alone(stage, None, &Guard::default()).await;
            self.0.learning.fetch_sub(1, Relaxed);
            match outcome {
                Ok((at, _)) => {
                    self.prepare_learned(at);
                    views.release_advice(&advice);
                }
                // To plan it again would only find that out again.
                Err(error) if error == nothing => {}
                Err(error) => {
                    tracing::debug!(%error, "a view has not been provided for a wasteful read");
                    sleep(RETRY_AFTER).await;
                    views.release_advice(&advice);
                }
            }
        }
    }
}
