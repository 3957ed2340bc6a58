//! The cache of [cells](crate::cell), which follows the stream.
//!
//! Every worker sees every change, so it can keep a cell of any shard with no word from anyone. A change
//! costs one lookup for each way in which its table has been read, and a patch if it finds a cell.
//!
//! A cell is fetched at a position that the cache has passed by the time that it comes. It is given the
//! changes that it has missed from the stream's window, and then takes its place under its section's lock.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};
use std::sync::atomic::{AtomicI64, AtomicU64};

use parking_lot::RwLock;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::watch;
use weir_log::{Step, Stream};
use weir_net::Host;
use weir_plan::{Prefix, Range, RowOrder};
use weir_planted::Bug;
use weir_store::{Priority, Shards};
use weir_types::{Change, HashMap, IndexId, Key, PackedRow, Position, Result, TableId, fuel};

use crate::cache::{Cache, Weigh};
use crate::cell::{Cell, Delta, Part, Version};
use crate::limits::{
    CELL_FUEL, MAX_CATCH_UP_STEPS, MAX_UNREAD_PATCHES, MAX_UNREAD_PATCHES_OF_MERGED,
};
use crate::quantum::Quantum;
use crate::version::Versions;

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct CellId {
    index: IndexId,
    key: Key,
    part: Part,
}

impl CellId {
    /// That of the head which has the first rows of `range`, unless it does not start at its key's first.
    fn of(range: &Range) -> Option<CellId> {
        let part = if range.reverse { Part::Last } else { Part::First };
        range.bounds.is_none().then(|| CellId { index: range.index, key: range.key.clone(), part })
    }
}

impl Weigh for CellId {
    fn heap_size(&self) -> usize {
        self.key.heap_size()
    }
}

/// One way in which a table has been read: the cells that differ only in the values of their keys.
struct Shape {
    index: IndexId,
    columns: usize,
    part: Part,
    table: TableId,
    order: RowOrder,
}

impl Shape {
    /// Each cell that `change` is in, of which there are at most two, with its part of the change.
    fn split<'c>(&self, change: &'c Change) -> impl Iterator<Item = (CellId, Delta<'c>)> {
        let [before, after] =
            [&change.before, &change.after].map(|row| row.as_ref().map(PackedRow::as_bytes));
        let id = |row| CellId {
            index: self.index,
            key: self.order.prefix(row, self.columns),
            part: self.part,
        };
        let parts = match (before.map(id), after.map(id)) {
            (Some(old), Some(new)) if old == new => [Some((old, (before, after))), None],
            (old, new) => [old.map(|id| (id, (before, None))), new.map(|id| (id, (None, after)))],
        };
        parts.into_iter().flatten()
    }

    fn apply(&self, cell: &mut Cell, delta: Delta, at: Position) -> bool {
        let most =
            if self.columns == 0 { MAX_UNREAD_PATCHES_OF_MERGED } else { MAX_UNREAD_PATCHES };
        cell.apply((self.part, &self.order), delta, at, most)
    }
}

/// The cells of one worker.
pub struct Cells {
    /// The cells themselves.
    pub cache: Cache<CellId, Cell>,
    /// Their versions.
    pub versions: Arc<Versions>,
    /// A change is looked for only among these. A shape is here before its first cell is.
    shapes: RwLock<Arc<HashMap<TableId, Vec<Arc<Shape>>>>>,
    /// The position whose changes are being applied, or else were last.
    applying: AtomicU64,
    /// The last step that has been applied in full. Its position and its time can be had without a lock.
    applied: watch::Sender<Arc<Step>>,
    position: AtomicU64,
    time: AtomicI64,
    max_head_bytes: usize,
    stream: Stream,
    shards: Shards,
    /// Counts the lookups in the store for what no cell had.
    pub upqueries: Counter,
    cells_sought: Counter,
}

impl Cells {
    /// A cache that is never given more than `bytes`. It stands still until it is told to [`follow`](Self::follow).
    pub fn new(
        host: &Host,
        stream: Stream,
        shards: Shards,
        (bytes, max_head_bytes): (usize, usize),
    ) -> Cells {
        let head = stream.head();
        let (applying, position, time) =
            (head.position.0.into(), head.position.0.into(), head.entry.time.into());
        let (cache, (versions, shapes), applied) =
            (Cache::new(bytes), Default::default(), watch::Sender::new(head));
        Cells {
            cache,
            versions,
            shapes,
            applying,
            applied,
            position,
            time,
            max_head_bytes,
            stream,
            shards,
            upqueries: host.metric("upqueries", "Lookups in the store for what no cell had"),
            cells_sought: host
                .metric("view_cells_sought", "Times that a change was looked for among the cells"),
        }
    }

    /// The position that it has reached, and about the log's time there.
    pub fn now(&self) -> (Position, i64) {
        (Position(self.position.load(Acquire)), self.time.load(Acquire))
    }

    /// The step that it has reached, once that is at or after `position`.
    pub async fn reach(&self, position: Position) -> Arc<Step> {
        if self.now().0 < position {
            let _ = self.applied.subscribe().wait_for(|step| step.position >= position).await;
        }
        self.applied.borrow().clone()
    }

    /// The first rows of `range` as they are `at` a position, if they are cached.
    pub fn get(&self, range: &Range, at: Position) -> Option<Version> {
        let id = CellId::of(range).filter(|_| at <= self.now().0)?;
        fuel::count(CELL_FUEL);
        self.cache.section(&id).get(&id)?.read(at, range.rows)
    }

    /// The first rows of each range at `step`, from the store. Those that can be are cached.
    pub async fn fetch(&self, step: &Step, ranges: &[Range]) -> Result<Vec<Version>> {
        self.upqueries.inc_by(ranges.len() as u64);
        let at = if Bug::RepeatChangeAfterFill.is_planted() {
            step.position.next()
        } else {
            step.position
        };
        let prefixes = self.shards.ranges((at, &step.state), ranges, Priority::Miss).await?;
        let version = |(range, prefix): (&Range, Prefix)| {
            let cached =
                CellId::of(range).filter(|_| prefix.rows.heap_size() <= self.max_head_bytes);
            let cached = cached.and_then(|id| self.install(id, (prefix.clone(), range.rows), step));
            let dependency =
                cached.unwrap_or_else(|| self.watch(range.index, &range.key, step)).dependency;
            Version { prefix, since: step.position, dependency }
        };
        Ok(ranges.iter().zip(prefixes).map(version).collect())
    }

    /// A version with no rows that lasts from `step` until any row with `key` changes.
    pub fn watch(&self, index: IndexId, key: &Key, step: &Step) -> Version {
        let (id, at) = (CellId { index, key: key.clone(), part: Part::Any }, step.position);
        let nothing = || Prefix { is_complete: true, ..Prefix::default() };
        let known = self.cache.section(&id).get(&id).map(|cell| cell.read(at, 0));
        let version = known.unwrap_or_else(|| self.install(id, (nothing(), 0), step));
        version.unwrap_or_else(|| Version { prefix: nothing(), since: at, dependency: None })
    }

    /// Makes a cell of a `head` that was read at `step` when so many rows were `wanted`, brings that up to
    /// date, and caches it. Gives the version that it had.
    fn install(&self, id: CellId, (head, wanted): (Prefix, usize), step: &Step) -> Option<Version> {
        let shape = self.shape_of(&id, step)?;
        let mut cell = Cell::new(self.versions.begin(), head, step.position, wanted);
        let fetched = cell.read(step.position, 0)?;
        if Bug::SkipChangeAfterFill.is_planted() {
            cell.through = cell.through.next();
        }
        loop {
            let mut section = self.cache.section(&id);
            // The follower skips a cell that has the step already. Any later step will find it here.
            let applying = Position(self.applying.load(SeqCst));
            if cell.through < applying {
                drop(section);
                let is_near =
                    applying.0 - cell.through.0 <= MAX_CATCH_UP_STEPS || id.part == Part::Any;
                if is_near && self.catch_up((&id, &shape), &mut cell, applying) {
                    continue;
                }
                return Some(Version { dependency: None, ..fetched });
            }
            return match section
                .peek(&id)
                .filter(|other| !cell.improves_on(other))
                .map(|other| other.read(step.position, 0))
            {
                // A rival got there first. Its version will do if it covers all that was read.
                Some(other) => {
                    let covers = |other: &Version| {
                        other.prefix.is_complete
                            || other.prefix.rows.len() > fetched.prefix.rows.len()
                    };
                    other.filter(covers)
                }
                None => {
                    section.insert(id, cell);
                    Some(fetched)
                }
            };
        }
    }

    /// Gives `cell` the changes that it lacks, up to `end`. Says whether it could, and is still of use.
    fn catch_up(&self, (id, shape): (&CellId, &Shape), cell: &mut Cell, end: Position) -> bool {
        let digest = (!id.key.is_empty()).then(|| id.key.digest());
        while cell.through < end {
            let Some(step) = self
                .stream
                .at(cell.through.next())
                .filter(|_| self.stream.at(cell.through).is_some())
            else {
                return false;
            };
            for rows in
                step.entry.changes.by_table(&step.state.catalog, |table| table == shape.table)
            {
                let digests = digest.map(|_| rows.digests(shape.order.columns[0].column));
                let near =
                    rows.numbers().filter(|&row| digests.map(|digests| digests[row]) == digest);
                for change in rows.changes(near) {
                    let mut ours = shape.split(&change).filter(|(other, _)| other == id);
                    if !ours.all(|(_, delta)| shape.apply(cell, delta, step.position)) {
                        return false;
                    }
                }
            }
            cell.through = step.position;
        }
        true
    }

    /// The shape of a cell, which the follower is then sure to look for. An index that is not ready has
    /// none, since it gains rows without any change.
    fn shape_of(&self, id: &CellId, step: &Step) -> Option<Arc<Shape>> {
        let (catalog, columns) = (&step.state.catalog, id.key.columns().count());
        let index = catalog.index(id.index).filter(|index| index.ready)?;
        let find = |shapes: &HashMap<TableId, Vec<Arc<Shape>>>| {
            let mut known = shapes.get(&index.table)?.iter();
            known
                .find(|shape| {
                    (shape.index, shape.columns, shape.part) == (id.index, columns, id.part)
                })
                .cloned()
        };
        let known = find(&self.shapes.read());
        known.or_else(|| {
            let mut shapes = self.shapes.write();
            find(&shapes).or_else(|| {
                let order = RowOrder::of(index, catalog);
                let shape = Arc::new(Shape {
                    index: id.index,
                    columns,
                    part: id.part,
                    table: index.table,
                    order,
                });
                Arc::make_mut(&mut shapes).entry(index.table).or_default().push(shape.clone());
                Some(shape)
            })
        })
    }

    /// Applies the stream, for ever.
    pub async fn follow(&self) {
        let mut quantum = Quantum::new();
        loop {
            match self.stream.after(self.now().0).await {
                Ok(steps) => {
                    for step in &steps {
                        self.apply(step, &mut quantum).await;
                    }
                    self.publish(steps.last().expect("there is at least one").outline());
                }
                Err(gap) => {
                    self.applying.store(gap.restart.position.0, SeqCst);
                    self.cache.sections().for_each(|mut section| section.clear());
                    self.publish(gap.restart);
                }
            }
        }
    }

    async fn apply(&self, step: &Step, quantum: &mut Quantum) {
        self.applying.store(step.position.0, SeqCst);
        let (catalog, shapes) = (&step.state.catalog, self.shapes.read().clone());
        let tables = Vec::from_iter(
            step.entry.changes.by_table(catalog, |table| shapes.contains_key(&table)),
        );
        for rows in tables {
            let shapes = &shapes[&rows.table.id];
            for change in rows.changes(rows.numbers()) {
                shapes.iter().for_each(|shape| self.patch(shape, &change, step.position));
                self.cells_sought.inc_by(shapes.len() as u64);
                quantum.spend(CELL_FUEL * shapes.len() as u64).await;
            }
        }
        // No read can be past the end of its index, so the cells of a dropped one may be left to be evicted.
        if step.entry.alters_state() {
            let mut shapes = self.shapes.write();
            let shapes = Arc::make_mut(&mut shapes);
            shapes
                .values_mut()
                .for_each(|known| known.retain(|shape| catalog.index(shape.index).is_some()));
            shapes.retain(|_, known| !known.is_empty());
        }
    }

    fn patch(&self, shape: &Shape, change: &Change, at: Position) {
        for (id, delta) in shape.split(change) {
            let mut section = self.cache.section(&id);
            let is_kept = section
                .peek_mut(&id)
                .is_none_or(|mut cell| cell.through >= at || shape.apply(&mut cell, delta, at));
            if !is_kept {
                section.remove(&id);
            }
        }
    }

    fn publish(&self, step: Arc<Step>) {
        self.stream.report_views(step.position);
        // A position that can be seen without the lock has its step under it.
        self.applied.send_modify(|applied| {
            self.time.store(step.entry.time, Release);
            self.position.store(step.position.0, Release);
            *applied = step;
        });
    }
}
