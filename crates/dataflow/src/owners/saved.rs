//! The keys of the [checkpoint](super::checkpoint) that a worker has started with, and the changes that take them to the present.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::OnceCell;
use weir_log::{LogDisk, Step, Stream};
use weir_plan::{Changes, Range};
use weir_types::{Budget, HashMap, Lease, Position};

use super::checkpoint::{self, SavedKey};
use super::limits::RESTORE_ATTEMPTS;
use crate::cells::CellId;
use crate::flows::{CaughtUp, Effort, Lookups, catch_up};

pub struct SavedKeys {
    pub disk: Arc<dyn LogDisk>,
    max_bytes: usize,
    /// Read when it is first needed, and emptied when it is no longer of use.
    batches: OnceCell<Mutex<HashMap<CellId, Arc<Batch>>>>,
    history: tokio::sync::Mutex<History>,
}

/// Keys of one shape that were saved at one position. They catch up together.
pub struct Batch {
    pub keys: Vec<SavedKey>,
    /// Is set once they have, or could not.
    pub is_done: OnceCell<()>,
}

/// The changes of consecutive entries, which all the keys share. The log soon lets go of them, so this never does.
struct History {
    after: Position,
    entries: Vec<Changes>,
    lease: Lease,
    /// How many times in a row it could not give what was wanted.
    failures: u32,
}

/// Gives the changes of some of the entries that follow a position, unless the log has let go of those.
trait Log {
    fn changes_after(&self, at: Position) -> impl Future<Output = Option<Vec<Changes>>> + Send;
}

impl Log for Stream {
    fn changes_after(&self, at: Position) -> impl Future<Output = Option<Vec<Changes>>> + Send {
        Stream::changes_after(self, at)
    }
}

impl History {
    fn new(budget: &Budget) -> History {
        History { after: Position(0), entries: Vec::new(), lease: budget.lease(), failures: 0 }
    }

    /// The changes after one position and up to another, unless the log has let go of some, or they do not fit. The first call also
    /// takes those since the `oldest` that any other may want.
    async fn between(
        &mut self,
        (oldest, from, to): (Position, Position, Position),
        log: &impl Log,
    ) -> Option<&[Changes]> {
        if self.entries.is_empty() {
            self.after = to;
            let _ = self.reach_back(from, log).await;
            let _ = self.reach_back(oldest, log).await;
        }
        self.failures += 1;
        self.reach_back(from, log).await?;
        let last = Position(self.after.0 + self.entries.len() as u64);
        let later = self.read((last, to), log).await?;
        self.entries.extend(later);
        self.failures = 0;
        self.entries.get((from.0 - self.after.0) as usize..(to.0 - self.after.0) as usize)
    }

    async fn reach_back(&mut self, from: Position, log: &impl Log) -> Option<()> {
        let earlier = self.read((from, self.after), log).await?;
        self.entries.splice(..0, earlier);
        self.after = self.after.min(from);
        Some(())
    }

    /// Reads the changes after one position and up to another, on its lease.
    async fn read(
        &mut self,
        (from, to): (Position, Position),
        log: &impl Log,
    ) -> Option<Vec<Changes>> {
        let (count, mut all) = (to.0.saturating_sub(from.0) as usize, Vec::new());
        let mut bytes = self.lease.used();
        while all.len() < count {
            let mut more = log.changes_after(Position(from.0 + all.len() as u64)).await?;
            more.truncate(count - all.len());
            bytes += more.iter().map(|it| size_of::<Changes>() + it.size()).sum::<usize>();
            (bytes <= self.lease.limit()).then_some(())?;
            all.extend(more);
        }
        self.lease.resize(bytes).ok().map(|()| all)
    }
}

impl SavedKeys {
    /// For a checkpoint of at most so many bytes. The entries since are held on `budget`.
    pub fn new(disk: Arc<dyn LogDisk>, max_bytes: usize, budget: &Budget) -> SavedKeys {
        SavedKeys {
            disk,
            max_bytes,
            batches: OnceCell::new(),
            history: History::new(budget).into(),
        }
    }

    async fn batches(&self) -> &Mutex<HashMap<CellId, Arc<Batch>>> {
        let read = async || {
            let keys = checkpoint::read(&*self.disk, self.max_bytes).await;
            let keys = keys.inspect_err(
                |error| tracing::warn!(%error, "cannot read the checkpoint of heavy keys"),
            );
            let (mut alike, mut batches) = (HashMap::<_, Vec<_>>::default(), HashMap::default());
            for key in keys.into_iter().flatten() {
                if let Some(id) = CellId::of(&key.range) {
                    alike.entry((id.shape(), key.stamp.position)).or_default().push(key);
                }
            }
            for keys in alike.into_values() {
                let batch = Arc::new(Batch { keys, is_done: OnceCell::new() });
                let ids = batch.keys.iter().filter_map(|key| CellId::of(&key.range));
                batches.extend(ids.map(|id| (id, batch.clone())));
            }
            Mutex::new(batches)
        };
        self.batches.get_or_init(read).await
    }

    /// The keys, each with its cost and when it was last read.
    pub async fn list(&self) -> Vec<(Range, u64, i64)> {
        let batches = self.batches().await.lock();
        let is_first = |(id, batch): &(&CellId, &Arc<Batch>)| id.key == batch.keys[0].range.key;
        let keys = batches.iter().filter(is_first).flat_map(|(_, batch)| &batch.keys);
        keys.map(|it| (it.range.clone(), it.cost, it.read_at)).collect()
    }

    pub async fn batch_of(&self, id: &CellId) -> Option<Arc<Batch>> {
        self.batches().await.lock().get(id).cloned()
    }

    /// Lets go of all.
    pub async fn finish(&self) {
        *self.batches().await.lock() = HashMap::default();
        let mut history = self.history.lock().await;
        history.entries = Vec::new();
        history.lease.resize(0).expect("a lease can always shrink");
    }

    /// Some `keys` of one batch as they are at `step`, if the log's entries lead there, and that can be told for less than
    /// computing them has cost.
    pub async fn catch_up(
        &self,
        source: &Arc<impl Lookups>,
        keys: &[&SavedKey],
        step: &Arc<Step>,
    ) -> CaughtUp {
        let catalog = &step.state.catalog;
        let first = keys.first().filter(|key| key.leads_to(step));
        let Some((first, index)) = first.and_then(|it| Some((it, catalog.index(it.range.index)?)))
        else {
            return CaughtUp::default();
        };
        let (beneath, from) = (catalog.beneath(index.table), first.stamp.position);
        let mut history = self.history.lock().await;
        let position = |batch: &Arc<Batch>| batch.keys[0].stamp.position;
        // There is none once all have been let go of.
        let Some(oldest) = self.batches().await.lock().values().map(position).min() else {
            return CaughtUp::default();
        };
        let span = (oldest, from, step.position);
        let Some(entries) = history.between(span, &source.flows().stream).await else {
            let is_worth_retrying = history.failures < RESTORE_ATTEMPTS;
            return CaughtUp { prefixes: Vec::new(), is_worth_retrying };
        };
        let mut undoing = Vec::new();
        for changes in entries {
            undoing.extend(changes.iter().filter(|change| beneath.contains(&change.table)));
            tokio::task::consume_budget().await;
        }
        drop(history);
        let heads = Vec::from_iter(keys.iter().map(|key| (&key.range, &key.prefix)));
        let allowance = keys.iter().map(|key| Effort::for_heavy_key(key.cost).cost).sum::<u64>();
        catch_up(source, step, &heads, (undoing, first.time), allowance).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A log of empty entries, which has let go of those up to a position.
    struct Truncated(u64);

    impl Log for Truncated {
        async fn changes_after(&self, at: Position) -> Option<Vec<Changes>> {
            (at.0 >= self.0).then(|| vec![Changes::default(); 7])
        }
    }

    #[tokio::test]
    async fn the_entries_since_a_checkpoint_outlast_the_logs() {
        let mut history = History::new(&Budget::new(1 << 20));
        let mut count = async |from, to, truncated| {
            let span = (Position(10), Position(from), Position(to));
            history.between(span, &Truncated(truncated)).await.map(<[_]>::len)
        };
        assert_eq!(count(20, 50, 0).await, Some(30));
        assert_eq!(count(10, 60, 50).await, Some(50));
        assert_eq!(count(5, 60, 50).await, None);
        assert_eq!(count(15, 70, 60).await, Some(55));
    }
}
