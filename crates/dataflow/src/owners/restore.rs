//! Takes the keys of the [checkpoint](super::checkpoint) that a worker has started with to the present.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::OnceCell;
use weir_log::{LogDisk, Step, Stream};
use weir_plan::{Changes, Range};
use weir_types::{Budget, HashMap, Lease, Position};

use super::checkpoint::{self, SavedKey};
use super::messages::Head;
use crate::cells::CellId;
use crate::flows::{Effort, Lookups, catch_up};

pub struct Restorer {
    pub disk: Arc<dyn LogDisk>,
    max_bytes: usize,
    /// Read when it is first needed. A key leaves it when it is no longer of use.
    saved: OnceCell<Mutex<HashMap<CellId, SavedKey>>>,
    history: tokio::sync::Mutex<History>,
}

/// The changes of consecutive entries, which all the keys share.
struct History {
    after: Position,
    entries: Vec<Changes>,
    lease: Lease,
}

impl History {
    /// The changes after one position and up to `step`, unless the log has let go of some, or they do not fit.
    async fn between(
        &mut self,
        from: Position,
        step: &Step,
        stream: &Stream,
    ) -> Option<&[Changes]> {
        if self.entries.is_empty() || from < self.after {
            self.clear(from);
        }
        loop {
            let last = Position(self.after.0 + self.entries.len() as u64);
            if last >= step.position {
                return self.entries.get(
                    (from.0 - self.after.0) as usize..(step.position.0 - self.after.0) as usize,
                );
            }
            let more = stream.changes_after(last).await?;
            self.lease.grow(more.iter().map(|it| size_of::<Changes>() + it.size()).sum()).ok()?;
            self.entries.extend(more);
        }
    }

    fn clear(&mut self, after: Position) {
        (self.after, self.entries) = (after, Vec::new());
        self.lease.resize(0).expect("a lease can always shrink");
    }
}

impl Restorer {
    /// For a checkpoint of at most so many bytes. The entries since are held on `budget`.
    pub fn new(disk: Arc<dyn LogDisk>, max_bytes: usize, budget: &Budget) -> Restorer {
        let history = History { after: Position(0), entries: Vec::new(), lease: budget.lease() };
        Restorer { disk, max_bytes, saved: OnceCell::new(), history: history.into() }
    }

    async fn saved(&self) -> &Mutex<HashMap<CellId, SavedKey>> {
        let read = async || {
            let keys = checkpoint::read(&*self.disk, self.max_bytes).await;
            let keys = keys.inspect_err(
                |error| tracing::warn!(%error, "cannot read the checkpoint of heavy keys"),
            );
            Mutex::new(
                keys.into_iter()
                    .flatten()
                    .filter_map(|it| Some((CellId::of(&it.range)?, it)))
                    .collect(),
            )
        };
        self.saved.get_or_init(read).await
    }

    /// The keys that are left, each with its cost and when it was last read.
    pub async fn list(&self) -> Vec<(Range, u64, i64)> {
        self.saved()
            .await
            .lock()
            .values()
            .map(|it| (it.range.clone(), it.cost, it.read_at))
            .collect()
    }

    pub async fn has(&self, id: &CellId) -> bool {
        self.saved().await.lock().contains_key(id)
    }

    /// Lets go of all.
    pub async fn finish(&self) {
        *self.saved().await.lock() = HashMap::default();
        self.history.lock().await.clear(Position(0));
    }

    /// A saved key, if the log's entries lead from it to `step`.
    pub async fn usable(&self, id: &CellId, step: &Step) -> Option<SavedKey> {
        self.saved().await.lock().get(id).filter(|key| key.leads_to(step)).cloned()
    }

    /// Such a `key` as it is at `step`, if that can be told for less than computing it has cost.
    pub async fn restore(
        &self,
        source: &Arc<impl Lookups>,
        key: SavedKey,
        step: &Arc<Step>,
    ) -> Option<Head> {
        let catalog = &step.state.catalog;
        let beneath = catalog.beneath(catalog.index(key.range.index)?.table);
        let mut history = self.history.lock().await;
        let mut undoing = Vec::new();
        let entries = history.between(key.stamp.position, step, &source.flows().stream).await?;
        for changes in entries {
            undoing.extend(changes.iter().filter(|change| beneath.contains(&change.table)));
            tokio::task::consume_budget().await;
        }
        drop(history);
        let allowance = Effort::for_heavy_key(key.cost).cost;
        let prefix =
            catch_up(source, step, (&key.range, key.prefix), (undoing, key.time), allowance)
                .await?;
        Some(Head { prefix, at: step.position, cost: key.cost })
    }
}
