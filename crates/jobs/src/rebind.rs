//! Replaces the [outdated] views and defaults after an upgrade, each by a migration of its own.
//!
//! Clients wait for all of them. So a view whose migration fails, or is cancelled, is made unreadable instead.

use std::sync::Arc;

use futures::{StreamExt, stream};
use tokio::time::sleep;
use weir_cluster::{Command, MigrationId};
use weir_log::Step;
use weir_plan::{Edit, ObjectId};
use weir_sql::ddl::{outdated, rebind, refuse};
use weir_txn::follow::concurrent_change;
use weir_txn::interrupt::Guard;
use weir_txn::schema::draft::Draft;
use weir_txn::schema::footprint::Footprint;
use weir_txn::schema::phases::Phases;
use weir_types::{Error, Result};

use crate::Migrations;
use crate::check::passes;
use crate::verify::RETRY_AFTER;

/// How many may be waiting for a backfill or a lock at once.
const MAX_WAITING: usize = 4;

impl Migrations {
    /// Does so for all of them, and records that.
    pub(crate) async fn rebind_outdated(&self) -> Result<()> {
        let step = self.latest().await?.outline();
        let (present, coming) = Guard::default().run_blocking(move || survey(&step)).await?;
        let mut slow = Vec::new();
        for id in present {
            slow.extend(self.rebind(id, false).await.is_err().then_some(id));
        }
        let outcomes = stream::iter(slow).map(|id| self.rebind_or_refuse(id));
        let outcomes: Vec<_> = outcomes.buffer_unordered(MAX_WAITING).collect().await;
        if let Some(error) = outcomes.into_iter().find_map(Result::err) {
            if !is_transient(&error) {
                tracing::warn!(%error, "a view has not been planned again, and will be later");
                sleep(RETRY_AFTER).await;
            }
            return Err(error);
        }
        match coming {
            Some(id) => self.end_of(id).await.and(Err(concurrent_change())),
            None => self.submit(Command::Rebound).await,
        }
    }

    async fn rebind_or_refuse(&self, id: ObjectId) -> Result<()> {
        match (self.rebind(id, true).await, id) {
            (Err(error), ObjectId::View(view)) if !is_transient(&error) => {
                let stage = |draft: &mut Draft, _: &Step| {
                    draft.mend(refuse(draft.base(), view, error.clone(), weir_exec::advise)?);
                    Ok(Vec::new())
                };
                self.run_alone(stage, None, &Guard::default()).await.map(drop)
            }
            (outcome, _) => outcome,
        }
    }

    /// Unless it `may_wait`, it fails if it would take more than one entry, so that the others need not wait behind it.
    async fn rebind(&self, id: ObjectId, may_wait: bool) -> Result<()> {
        let stage = |draft: &mut Draft, _: &Step| {
            draft.mend(rebind(draft.base(), id, weir_exec::advise)?);
            let phases = Phases::of(draft)?;
            let is_quick = phases.migration.is_none()
                && draft.locks_to_publish().is_empty()
                && Footprint::blocker(draft, &phases).is_none();
            (may_wait || is_quick).then(Vec::new).ok_or_else(concurrent_change)
        };
        self.run_alone(stage, None, &Guard::default()).await.map(drop)
    }
}

/// Whether a migration that has failed with `error` has only lost a race, a lock or its contact with the log.
fn is_transient(error: &Error) -> bool {
    passes(error) || matches!(&error.code.as_str()[..2], "40" | "55")
}

/// What is outdated at `step`, and a running migration that will publish something outdated.
fn survey(step: &Arc<Step>) -> Result<(Vec<ObjectId>, Option<MigrationId>)> {
    let mut coming = None;
    for (&id, running) in &step.state.migrations {
        let future = Draft::publication(step, id).expect("it is running");
        let edits = running.migration.publish.iter();
        let put = edits.filter_map(|edit| if let Edit::Put(it) = edit { Some(it) } else { None });
        if !outdated(put, future.catalog())?.is_empty() {
            coming = Some(id);
        }
    }
    let present = Draft::new(step);
    Ok((outdated(present.base().objects(), present.base())?, coming))
}
