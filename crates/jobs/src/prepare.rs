//! The last step of making views, or of learning a read: the heavy keys are computed, so that no first reader waits for one.
//!
//! The views have been published by then, and are right without it. So it is this worker's alone, and may stop at any point.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use futures::FutureExt;
use parking_lot::Mutex;
use weir_exec::keys_read;
use weir_plan::Reader;
use weir_txn::interrupt::Guard;
use weir_types::{Notice, Position, Result};
use weir_views::Preparation;

use crate::{MigrationFacts, Migrations};

/// The preparing of the views that were published `at` a position. It is listed for as long as its statement has it.
struct Preparing {
    at: Position,
    views: String,
    progress: Preparation,
}

/// Those of one worker. Clones share them.
#[derive(Clone, Default)]
pub struct Preparations(Arc<Mutex<Vec<Weak<Preparing>>>>);

impl Migrations {
    /// Waits until the views that were published `at` a position answer at once. Gives a notice if `guard` has stopped it.
    pub async fn prepare_views(&self, at: Position, guard: &Guard) -> Option<Notice> {
        let prepared = Box::pin(self.prepare_all(at, guard)).await;
        prepared.err().map(|error| {
            Notice::new(format!(
                "the change is complete, but the first reads of its largest keys may be slow: {}",
                error.message
            ))
        })
    }

    /// Has the same done in the background, for a read that was learned `at` a position.
    pub(crate) fn prepare_learned(&self, at: Position) {
        let migrations = self.clone();
        _ = self.spawn(async move { migrations.prepare_views(at, &Guard::default()).await });
    }

    async fn prepare_all(&self, at: Position, guard: &Guard) -> Result<()> {
        let steps = [at.0.saturating_sub(1), at.0]
            .map(|it| Some(self.0.stream.at(Position(it))?.outline()));
        let [Some(before), Some(step)] = steps else { return Ok(()) };
        let (old, catalog) = (&before.state.catalog, &step.state.catalog);
        let mut readers = Vec::new();
        for view in
            catalog.views().filter(|view| old.view(view.id).is_none_or(|it| !Arc::ptr_eq(it, view)))
        {
            let is_new =
                |it: &&Reader| old.reader(it.id).is_none_or(|(_, old)| old.learned != it.learned);
            readers.extend(view.readers.iter().filter(is_new).map(|it| (view, it)));
        }
        if readers.is_empty() {
            return Ok(());
        }
        let mut read = Vec::new();
        for (view, reader) in &readers {
            let known = match old.reader(reader.id) {
                Some((view, reader)) => guard.run_blocking(|| keys_read(view, reader, old)).await?,
                None => Vec::new(),
            };
            for keys in guard.run_blocking(|| keys_read(view, reader, catalog)).await? {
                read.extend((!known.contains(&keys) && !read.contains(&keys)).then_some(keys));
            }
        }
        let mut names = Vec::from_iter(readers.iter().map(|(view, _)| &*view.name));
        names.dedup();
        let preparing =
            Arc::new(Preparing { at, views: names.join(", "), progress: Preparation::default() });
        self.0.preparations.add(&preparing);
        let prepare = self.0.gateway.views().prepare(&step, &read, &preparing.progress);
        guard.run(Box::pin(prepare).map(Ok)).await
    }
}

impl Preparations {
    fn add(&self, preparing: &Arc<Preparing>) {
        let mut all = self.0.lock();
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(preparing));
    }

    /// How far each has come. Their counts are of keys.
    pub fn progress(&self) -> Vec<MigrationFacts> {
        let facts = |it: Arc<Preparing>| MigrationFacts {
            id: it.at.0,
            objects: it.views.clone(),
            phase: "preparing".to_owned(),
            rows_done: Some(it.progress.keys_ready.load(Relaxed)),
            rows_expected: Some(it.progress.keys_found.load(Relaxed)),
            rows_per_second: None,
            seconds_left: None,
        };
        self.0.lock().iter().filter_map(Weak::upgrade).map(facts).collect()
    }
}
