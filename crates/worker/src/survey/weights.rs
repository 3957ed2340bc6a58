//! What each view costs the cluster in writes, memory and disk, and how large each table is.
//!
//! Workers count by index and by materialization. A view is charged for the materializations that it uses, and for the indexes
//! that Weir has made for it. What several views use is divided equally among them, so the figures add up to the whole.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};
use weir_log::{Step, Stream};
use weir_plan::{Catalog, Index, NamespaceId};
use weir_txn::Gateway;
use weir_types::{IndexId, Position, ReaderId, Row, TableId, Value};

use super::readers;
use super::tree::{self, Question};

/// The rates of changes are those of the stream's last entries: so many, or of so long, whichever is less.
const MAX_ENTRIES: usize = 8192;
const MAX_MICROS: i64 = 8_000_000;

/// What one way to read a view costs, over all workers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Costs {
    /// The work that writes do for it, in rows a second: to store its indexes, and to follow its materializations.
    pub write_cost: f64,
    /// The memory of its answers, its cells and its segments.
    pub memory_bytes: u64,
    /// One copy of its indexes, on disk.
    pub index_bytes: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Weights {
    /// The replicas of shards that `stored` covers.
    replicas: u64,
    /// By storage.
    stored: BTreeMap<IndexId, u64>,
    in_memory: BTreeMap<IndexId, u64>,
    following: BTreeMap<TableId, f64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Weigh;

impl Question for Weigh {
    const METHOD: &'static str = "worker.weigh";
    type Answer = Weights;

    async fn answer(self, worker: &Gateway) -> Weights {
        let (sizes, views) = (worker.shards().sizes().await, worker.views());
        let mut weights = Weights { replicas: sizes.shards as u64, ..Weights::default() };
        add(&mut weights.stored, sizes.stored);
        add(&mut weights.in_memory, sizes.resident.into_iter().chain(views.cell_bytes()));
        add(&mut weights.following, views.ledger().rates());
        weights
    }

    fn merge(weights: &mut Weights, other: Weights) {
        weights.replicas += other.replicas;
        add(&mut weights.stored, other.stored);
        add(&mut weights.in_memory, other.in_memory);
        add(&mut weights.following, other.following);
    }
}

fn add<K: Ord, V: AddAssign + Default>(
    sums: &mut BTreeMap<K, V>,
    more: impl IntoIterator<Item = (K, V)>,
) {
    more.into_iter().for_each(|(key, value)| *sums.entry(key).or_default() += value);
}

impl Weights {
    /// One copy of all the shards of `index`, judging by the workers that have answered.
    fn bytes_of(&self, index: &Index, step: &Step) -> f64 {
        let copies = self.replicas as f64 / f64::from(step.state.placement.shard_count());
        self.stored
            .get(&index.storage())
            .filter(|_| copies > 0.0)
            .map_or(0.0, |&it| it as f64 / copies)
    }
}

/// How many rows of each table have been changed in a second, lately.
fn change_rates(stream: &Stream) -> BTreeMap<TableId, f64> {
    let (head, mut counts) = (stream.head(), BTreeMap::new());
    let mut step = head.clone();
    for _ in 0..MAX_ENTRIES {
        let before = step.position.0.checked_sub(1).and_then(|it| stream.at(Position(it)));
        let Some(before) = before.filter(|it| head.entry.time - it.entry.time <= MAX_MICROS) else {
            break;
        };
        add(&mut counts, step.entry.changes.counts().map(|(table, rows)| (table, rows as f64)));
        step = before;
    }
    let seconds = (head.entry.time - step.entry.time).max(1000) as f64 / 1e6;
    counts.values_mut().for_each(|rows| *rows /= seconds);
    counts
}

/// The readers that use each index which is there for the sake of views.
fn users(step: &Step) -> BTreeMap<IndexId, BTreeSet<ReaderId>> {
    let (catalog, mut users) = (&step.state.catalog, BTreeMap::<_, BTreeSet<_>>::new());
    let successors =
        catalog.indexes().flat_map(|it| catalog.replaced_by(it).map(move |old| (old, it)));
    let successors = BTreeMap::from_iter(successors);
    for (_, reader) in readers(step) {
        let used = reader
            .indexes
            .iter()
            .filter_map(|id| successors.get(id).copied().or(catalog.index(*id)));
        for index in used.filter(|it| it.implicit || catalog.is_virtual(it.table)) {
            users.entry(index.id).or_default().insert(reader.id);
        }
    }
    users
}

/// The costs of each reader, without the memory of its answers.
pub(super) async fn of_views(worker: &Gateway, step: &Step) -> BTreeMap<ReaderId, Costs> {
    let (weights, catalog) = (tree::gather(worker, Weigh).await, &step.state.catalog);
    let replication = step.state.placement.replication() as f64;
    let written = change_rates(worker.stream()).into_iter().flat_map(|(table, rate)| {
        catalog.indexes_fed_by(table).map(move |index| (index.id, rate * replication))
    });
    let written = BTreeMap::from_iter(written);
    let (mut all, mut followers) = (BTreeMap::<_, Costs>::new(), BTreeMap::<_, BTreeSet<_>>::new());
    for (id, readers) in users(step) {
        let (index, sharers) = (catalog.index(id).expect("it was found there"), readers.len());
        for &reader in &readers {
            let costs = all.entry(reader).or_default();
            costs.write_cost += written.get(&id).unwrap_or(&0.0) / sharers as f64;
            costs.memory_bytes += weights.in_memory.get(&id).unwrap_or(&0) / sharers as u64;
            costs.index_bytes += weights.bytes_of(index, step) as u64 / sharers as u64;
        }
        followers.entry(index.table).or_default().extend(readers);
    }
    for (table, readers) in followers {
        let share = weights.following.get(&table).unwrap_or(&0.0) / readers.len() as f64;
        readers.into_iter().for_each(|it| all.entry(it).or_default().write_cost += share);
    }
    all
}

/// The rows of `weir_sizes`. A table's rows are in its primary index, so that counts for the table alone.
pub(crate) async fn sizes(worker: &Gateway, step: &Step, catalog: &Catalog) -> Vec<Row> {
    let (weights, mut rows) = (tree::gather(worker, Weigh).await, Vec::new());
    let row = |oid: u32, is_database: bool, [own, indexes]: [i64; 2]| {
        Row::from([oid.into(), is_database.into(), Value::Int(own), Value::Int(indexes)])
    };
    let mut databases = BTreeMap::<NamespaceId, [i64; 2]>::new();
    for table in catalog.tables() {
        let mut totals = [0; 2];
        for index in catalog.indexes_fed_by(table.id) {
            let (bytes, is_secondary) =
                (weights.bytes_of(index, step) as i64, index.id != table.primary);
            totals[usize::from(is_secondary)] += bytes;
            rows.extend(
                (is_secondary && !index.implicit).then(|| row(index.oid(), false, [bytes, 0])),
            );
        }
        rows.push(row(table.oid(), false, totals));
        if let Some(database) =
            catalog.namespaces().get(table.belongs.schema).and_then(|it| it.database)
        {
            let sums = databases.entry(database).or_default();
            *sums = [sums[0] + totals[0], sums[1] + totals[1]];
        }
    }
    rows.extend(databases.into_iter().map(|(id, totals)| row(id.0, true, totals)));
    rows
}
