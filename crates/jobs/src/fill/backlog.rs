//! The changes to a table that its copy has yet to repeat. They are read from the stream, which every worker gets whole.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::watch;
use tokio::task::JoinSet;
use weir_log::{Step, Stream};
use weir_plan::{Index, RowOrder};
use weir_types::{Change, Key, Lease, PackedRow, Position};

/// About what a changed row takes here, besides its bytes and its key's.
const ENTRY_BYTES: usize = 2 * size_of::<(Key, NetChange)>();

/// What several changes to one row come to.
pub(super) struct NetChange {
    pub before: Option<PackedRow>,
    pub after: Option<PackedRow>,
}

/// All the changes from the step of the last batch up to that of this one.
pub(super) struct Batch {
    pub step: Arc<Step>,
    /// By the row's key.
    pub changes: BTreeMap<Key, NetChange>,
    /// Their memory.
    pub lease: Lease,
}

/// Gathers changes until it is dropped.
pub(super) struct Backlog {
    /// `None` once it has missed one.
    batch: watch::Sender<Option<Batch>>,
    budget: weir_exec::Budget,
    _follower: JoinSet<()>,
}

impl Backlog {
    /// Follows the table whose primary index is `primary`, from `step` on.
    pub fn follow(
        stream: &Stream,
        step: Arc<Step>,
        primary: Arc<Index>,
        budget: weir_exec::Budget,
    ) -> Backlog {
        let (stream, mut position) = (stream.clone(), step.position);
        let order =
            step.state.catalog.index(primary.id).map(|it| RowOrder::of(it, &step.state.catalog));
        let first = order.is_some().then(|| Batch {
            step,
            changes: BTreeMap::new(),
            lease: budget.lease(),
        });
        let (batch, mut follower) = (watch::Sender::new(first), JoinSet::new());
        let shared = batch.clone();
        follower.spawn(async move {
            while let Some(order) = &order
                && let Ok(steps) = stream.after(position).await
            {
                for step in steps {
                    position = step.position;
                    shared.send_modify(|batch| {
                        _ = batch.take_if(|it| !it.extend(&step, &primary, order))
                    });
                    tokio::task::coop::consume_budget().await;
                }
            }
            shared.send_replace(None);
        });
        Backlog { batch, budget, _follower: follower }
    }

    /// Takes the changes up to `position` or beyond, unless one has been missed.
    pub async fn take(&self, position: Position) -> Option<Batch> {
        let has_reached =
            |batch: &Option<Batch>| batch.as_ref().is_none_or(|it| it.step.position >= position);
        self.batch.subscribe().wait_for(has_reached).await.ok()?;
        let mut taken = None;
        self.batch.send_modify(|batch| {
            taken = batch.take();
            let next = |it: &Batch| Batch {
                step: it.step.clone(),
                changes: BTreeMap::new(),
                lease: self.budget.lease(),
            };
            *batch = taken.as_ref().map(next);
        });
        taken
    }
}

impl Batch {
    /// Adds the changes of the next `step`, and says whether it could.
    fn extend(&mut self, step: &Arc<Step>, primary: &Index, order: &RowOrder) -> bool {
        assert_eq!(step.position, self.step.position.next(), "the stream skipped an entry");
        self.step = step.outline();
        let catalog = &step.state.catalog;
        for rows in step.entry.changes.by_table(catalog, |table| table == primary.table) {
            for Change { before, after, .. } in rows.changes(rows.numbers()) {
                let sides = || before.iter().chain(&after).map(PackedRow::as_bytes);
                let key = order.key(sides().next().expect("a change has a row"));
                let bytes = ENTRY_BYTES + key.heap_size() + sides().map(<[u8]>::len).sum::<usize>();
                if self.lease.grow(bytes).is_err() {
                    return false;
                }
                self.changes.entry(key).or_insert(NetChange { before, after: None }).after = after;
            }
        }
        // `TRUNCATE` and a bulk load change rows that are in no entry, and give the table new indexes.
        catalog.index(primary.id).is_some()
    }
}
