//! What a worker follows: the shapes in which it has cells, and the operators that keep them.
//!
//! An operator is *live* from when one of its keys is first kept until its last shape is evicted, with all its cells at once.
//! A later read may bring it back, as a new operator that shares nothing with the old.
//!
//! A shape ceases to be followed only by the end of its frontier, which at once makes its cells unreadable at every position
//! and outdates the answers that rest on them. Freeing those cells is left for later.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use weir_cluster::ClusterState;
use weir_log::Step;
use weir_plan::Catalog;
use weir_planted::Bug;
use weir_types::{HashMap, IndexId, Position, TableId};

use super::backlog::Holes;
use super::pins::Pin;
use super::version::{Current, Frontier, Versions};
use crate::keys::{Family, Filter, Shape, ShapeId};
use crate::limits::{
    BASIS_CHECK_INTERVAL, LEAST_ALLOWANCE, LEAST_PAST_BYTES, MAX_BRIDGES, MAX_DEFAULTS,
    MAX_PAST_BYTES, MERGED_MISS_COST, MISS_COST, PAST_SHARE, PAYING_READS, SHAPE_COST,
};
use crate::operators::{Graph, Nodes, Output};
use crate::planted;

/// A shape whose changes the follower looks for.
pub struct Followed {
    pub shape: Arc<Shape>,
    /// Absent for a table's.
    pub operator: Option<Arc<Operator>>,
    /// Every change after this is looked for.
    pub since: Position,
    pub holes: Holes,
    pub filter: Arc<Filter>,
    versions: Arc<Versions>,
    /// The most that the past versions of one cell may take.
    pub past_bytes: usize,
    /// What fetching all its cells again would cost, and all that they have been charged together. Both are only for an operator's.
    price_of_cells: AtomicU64,
    shared_cost: AtomicU64,
    /// How many batches in a row have each cost more than all its cells.
    dear_batches: AtomicU64,
    /// What it has cost since it has been followed only for the sake of open holes.
    overdraft: AtomicU64,
    /// How far its cells have come. That is no further than its operator.
    frontier: Frontier,
}

impl Followed {
    /// A shape of a table that no follower looks for.
    #[cfg(test)]
    pub fn alone(shape: Shape) -> Arc<Followed> {
        let (operator, since, holes, price_of_cells, shared_cost) = Default::default();
        let versions = Arc::<Versions>::default();
        let frontier = versions.frontier(None).expect("it is the first");
        let (shape, filter) = (Arc::new(shape), Arc::new(Filter::new(0)));
        let past_bytes = LEAST_PAST_BYTES;
        Arc::new(Followed {
            shape,
            operator,
            since,
            holes,
            filter,
            versions,
            past_bytes,
            price_of_cells,
            shared_cost,
            dear_batches: 0.into(),
            overdraft: 0.into(),
            frontier,
        })
    }

    /// What fetching one of its cells again would cost, if computing that has had this `cost`.
    pub fn price(&self, cost: u64) -> u64 {
        let is_merged = self.shape.columns == 0 && self.operator.is_none();
        cost + if is_merged { MERGED_MISS_COST } else { MISS_COST }
    }

    /// Counts a cell of its operator, which has had this `cost`.
    pub(super) fn add_cell(&self, cost: u64) {
        self.price_of_cells.fetch_add(self.price(cost), Relaxed);
        self.operator.as_ref().map(|it| it.worth.fetch_add(cost, Relaxed));
    }

    pub(super) fn remove_cell(&self, cost: u64) {
        self.price_of_cells.fetch_sub(self.price(cost), Relaxed);
        self.operator.as_ref().map(|it| it.worth.fetch_sub(cost, Relaxed));
    }

    /// What it would cost to drop it, and then follow it again with the same cells.
    fn price_of_all(&self) -> u64 {
        (SHAPE_COST + self.price_of_cells.load(Relaxed)).min((u32::MAX / 2).into())
    }

    /// Counts a `cost` of following it that no key has been charged for. Says whether it is still worth following. A few large writes
    /// never decide that: their cost cannot be saved any more, and says little of those to come.
    pub fn pays(&self, cost: u64) -> bool {
        let price = self.price_of_all();
        self.shared_cost.fetch_add(cost, Relaxed);
        let dear = if cost > price { self.dear_batches.load(Relaxed) + 1 } else { 0 };
        self.dear_batches.store(dear, Relaxed);
        let most = if dear > MAX_DEFAULTS.into() { (u32::MAX / 2).into() } else { price };
        let owed = self.unpaid() + cost.min(price);
        self.frontier.charge(cost.min(most) as u32);
        if owed <= price {
            self.overdraft.store(0, Relaxed);
            return true;
        }
        let awaited = self.operator.as_ref().filter(|it| it.is_awaited());
        awaited.is_some_and(|it| self.overdraft.fetch_add(cost, Relaxed) <= it.worth_of_holes())
    }

    /// What it has cost for the sake of open holes, if it still has some.
    pub fn loss_on_holes(&self) -> Option<u64> {
        self.operator.as_ref().filter(|it| it.is_awaited()).map(|_| self.overdraft.load(Relaxed))
    }

    /// What of that its reads have yet to pay.
    pub fn unpaid(&self) -> u64 {
        self.frontier.charge(0).into()
    }

    /// What following it has lost if it is dropped now, unless its reads have paid for most of that.
    pub fn loss(&self) -> Option<u64> {
        let unpaid = self.unpaid();
        (self.shared_cost.load(Relaxed) < u64::from(PAYING_READS + 1) * unpaid).then_some(unpaid)
    }

    /// Whether its changes are still looked for.
    pub fn is_live(&self) -> bool {
        self.frontier.get().is_some()
    }

    /// Begins the first version of one of its cells, which has had this `cost`.
    pub fn begin_version(&self, cost: u64) -> Current {
        let version = self.versions.begin(Some(&self.frontier));
        version.set_price(self.price(cost));
        version
    }
}

/// The operator of one materialization, at one worker.
pub struct Operator {
    pub table: TableId,
    basis: Basis,
    /// How far its cells have come.
    pub frontier: Frontier,
    /// While it is behind, what keeps its position readable.
    pub pin: Mutex<Option<Arc<Pin>>>,
    /// Whether it is still at work on entries that the other cells have had.
    pub is_busy: AtomicBool,
    /// Tells that its frontier has moved.
    pub moved: Notify,
    /// What computing all its cells has cost.
    pub worth: AtomicU64,
    /// What following has cost it since the [lanes](crate::follow) were last divided.
    pub recent_cost: AtomicU64,
    /// Bounds the new cells that wait for lookups in order to catch up.
    pub bridges: Arc<Semaphore>,
    /// Each hole that is open for a slow computation has a clone. It holds the highest known cost of those.
    pub awaited: Arc<AtomicU64>,
    /// Those whose cost is not known have a clone of this too.
    pub unpriced: Arc<()>,
}

/// The primary indexes of all that a table's rows come from. `TRUNCATE` and a bulk load replace one, and change
/// rows that no entry tells of. Each is with whether its table is unverified, since what was computed until then may be wrong.
#[derive(PartialEq)]
pub struct Basis(Vec<Option<(IndexId, bool)>>);

impl Basis {
    pub fn of(table: TableId, state: &ClusterState) -> Basis {
        let ClusterState { catalog, unverified_tables, .. } = state;
        let primary = |id| Some((catalog.table(id)?.primary, unverified_tables.contains(&id)));
        Basis(catalog.beneath(table).into_iter().map(primary).collect())
    }

    /// Whether any may differ between two states.
    pub fn may_differ(a: &ClusterState, b: &ClusterState) -> bool {
        !Arc::ptr_eq(&a.catalog, &b.catalog) || a.unverified_tables != b.unverified_tables
    }

    /// Returns soon after that of `table` at the `latest` step has come to differ from what it is in `state`.
    pub async fn until_replaced(
        table: TableId,
        state: &ClusterState,
        latest: impl Fn() -> Arc<Step>,
    ) {
        let is_same = |new: &ClusterState| {
            !Basis::may_differ(state, new)
                || new.catalog.table(table).is_some()
                    && Basis::of(table, state) == Basis::of(table, new)
        };
        loop {
            tokio::time::sleep(BASIS_CHECK_INTERVAL).await;
            if !is_same(&latest().state) {
                return;
            }
        }
    }
}

impl Operator {
    /// Whether one of its keys is being computed slowly, and so has had no time to save anything.
    pub fn is_awaited(&self) -> bool {
        Arc::strong_count(&self.awaited) > 1
    }

    /// What computing the dearest of those keys is known to cost.
    pub fn awaited_cost(&self) -> u64 {
        if self.is_awaited() { self.awaited.load(Relaxed) } else { 0 }
    }

    /// What may be spent on following those keys, rather than have each reader compute its own.
    fn worth_of_holes(&self) -> u64 {
        let holes = Arc::strong_count(&self.awaited) as u64 - 1;
        match Arc::strong_count(&self.unpriced) {
            1 => self.awaited_cost().saturating_mul(holes).saturating_add(LEAST_ALLOWANCE),
            _ => u64::MAX,
        }
    }

    /// Waits until its cells have reached `position`, or it has been evicted.
    pub async fn reach(&self, position: Position) {
        loop {
            let moved = self.moved.notified();
            if self.frontier.get().is_none_or(|frontier| frontier >= position) {
                return;
            }
            moved.await;
        }
    }
}

/// All that is followed, as the follower needs it.
pub struct Following {
    pub tables: HashMap<TableId, Vec<Arc<Followed>>>,
    pub operators: HashMap<TableId, (Arc<Operator>, Vec<Arc<Followed>>)>,
    /// The columns of each table by which its changed rows are tested for its own cells.
    pub tested: HashMap<TableId, BTreeSet<(usize, Family)>>,
    /// Absent if there are no operators.
    graph: Option<Arc<Graph>>,
}

impl Following {
    /// The graph of its operators, for lookups where the cells were when it was given.
    pub fn graph(&self) -> Option<&Arc<Graph>> {
        self.graph.as_ref()
    }

    /// One that has just some `wanted` operators, for lookups under `catalog`.
    pub fn graph_for(&self, catalog: &Arc<Catalog>, wanted: &[Arc<Operator>]) -> Arc<Graph> {
        if let Some(graph) = self.graph().filter(|graph| Arc::ptr_eq(&graph.nodes.catalog, catalog))
        {
            return Arc::new(graph.part_for(wanted.iter().map(|operator| operator.table)));
        }
        let shapes = wanted.iter().flat_map(|operator| &self.operators[&operator.table].1);
        Arc::new(Graph::new(catalog, shapes.map(|followed| followed.shape.clone())))
    }
}

pub struct Live {
    /// The last step that the follower has begun to apply. What is added now is followed from the next.
    pub begun: Arc<Step>,
    shapes: HashMap<ShapeId, Arc<Followed>>,
    pub operators: BTreeMap<TableId, Arc<Operator>>,
    following: Option<Arc<Following>>,
    /// What of its graph outlasts a change to other operators.
    nodes: Option<Arc<Nodes>>,
    outputs: HashMap<TableId, Arc<Output>>,
    /// The graphs for one shape each, of the latest catalog.
    private: Mutex<HashMap<ShapeId, Arc<Graph>>>,
    filter: Arc<Filter>,
    versions: Arc<Versions>,
    past_bytes: usize,
}

impl Live {
    /// Nothing yet, for a cache of so many `bytes`.
    pub fn new(
        begun: Arc<Step>,
        filter: Arc<Filter>,
        versions: Arc<Versions>,
        bytes: usize,
    ) -> Live {
        let (shapes, operators, following, nodes, outputs, private) = Default::default();
        Live {
            begun,
            shapes,
            operators,
            following,
            nodes,
            outputs,
            private,
            filter,
            versions,
            past_bytes: (bytes / PAST_SHARE).clamp(LEAST_PAST_BYTES, MAX_PAST_BYTES),
        }
    }

    pub fn shape(&self, id: ShapeId) -> Option<Arc<Followed>> {
        self.shapes.get(&id).cloned()
    }

    /// The graph for the private flows of one `shape`, with lookups under `catalog`.
    pub fn private_graph(&self, shape: &Arc<Shape>, catalog: &Arc<Catalog>) -> Arc<Graph> {
        let new = || Arc::new(Graph::new(catalog, [shape.clone()]));
        if !Arc::ptr_eq(catalog, &self.begun.state.catalog) {
            return new();
        }
        self.private.lock().entry(shape.id()).or_insert_with(new).clone()
    }

    /// Has a shape followed, if it can be. An index that is not ready gains rows without any change.
    pub fn add(&mut self, id @ (index, columns, part): ShapeId) -> Option<Arc<Followed>> {
        if let Some(known) = self.shape(id) {
            return Some(known);
        }
        let catalog = self.begun.state.catalog.clone();
        let index = catalog.index(index).filter(|index| index.ready)?;
        let operator = match catalog.is_virtual(index.table) {
            true => Some(self.operator(index.table)?),
            false => None,
        };
        let frontier = self.versions.frontier(operator.as_ref().map(|it| &it.frontier))?;
        if let Some(operator) = &operator {
            self.operators.insert(index.table, operator.clone());
        }
        let followed = Arc::new(Followed {
            shape: Arc::new(Shape::new(index, columns, part, &catalog)),
            operator,
            since: self.begun.position,
            holes: Holes::default(),
            filter: self.filter.clone(),
            versions: self.versions.clone(),
            past_bytes: self.past_bytes,
            price_of_cells: 0.into(),
            shared_cost: 0.into(),
            dear_batches: 0.into(),
            overdraft: 0.into(),
            frontier,
        });
        self.shapes.insert(id, followed.clone());
        self.outputs.remove(&index.table);
        self.following = None;
        Some(followed)
    }

    /// The live operator of `table`, or else a new one.
    fn operator(&self, table: TableId) -> Option<Arc<Operator>> {
        if let Some(known) = self.operators.get(&table) {
            return Some(known.clone());
        }
        Some(Arc::new(Operator {
            table,
            basis: Basis::of(table, &self.begun.state),
            frontier: self.versions.frontier(None)?,
            pin: Mutex::default(),
            is_busy: false.into(),
            moved: Notify::new(),
            worth: 0.into(),
            recent_cost: 0.into(),
            bridges: Arc::new(Semaphore::new(MAX_BRIDGES)),
            awaited: Arc::default(),
            unpriced: Arc::default(),
        }))
    }

    /// Makes holes of all the keys of a shape. Says whether it was the last of an operator, which then goes too.
    pub fn evict_shape(&mut self, followed: &Arc<Followed>) -> bool {
        self.drop_shapes(|shape| std::ptr::eq(shape, &*followed.shape));
        let is_idle =
            |it: &&Arc<Operator>| self.shapes.values().all(|of| of.shape.table != it.table);
        followed
            .operator
            .as_ref()
            .filter(is_idle)
            .inspect(|operator| self.evict(operator))
            .is_some()
    }

    /// Makes holes of all the keys of an operator.
    pub fn evict(&mut self, operator: &Arc<Operator>) {
        if self.operators.get(&operator.table).is_none_or(|live| !Arc::ptr_eq(live, operator)) {
            return;
        }
        self.operators.remove(&operator.table);
        self.drop_shapes(|shape| shape.table == operator.table);
        operator.frontier.end();
        operator.pin.lock().take();
        operator.moved.notify_waiters();
    }

    fn drop_shapes(&mut self, is_dropped: impl Fn(&Shape) -> bool) {
        for (_, followed) in self.shapes.extract_if(|_, followed| is_dropped(&followed.shape)) {
            if !planted::has(Bug::ReadCellOfDroppedIndex) {
                followed.frontier.end();
            }
            self.outputs.remove(&followed.shape.table);
        }
        self.following = None;
    }

    /// Notes that the follower begins to apply the steps up to `last`. Gives what it is to look for in them, and
    /// whether some of that has just been dropped.
    pub fn begin(&mut self, last: &Arc<Step>) -> (Arc<Following>, bool) {
        let (before, catalog) = (self.begun.state.catalog.clone(), &last.state.catalog);
        let count = self.shapes.len();
        if Basis::may_differ(&self.begun.state, &last.state) {
            let is_renewed = |it: &&Arc<Operator>| it.basis != Basis::of(it.table, &last.state);
            for operator in Vec::from_iter(self.operators.values().filter(is_renewed).cloned()) {
                if !Bug::KeepKeysOverTruncate.is_planted()
                    || catalog.table(operator.table).is_none()
                {
                    self.evict(&operator);
                }
            }
            self.drop_shapes(|shape| catalog.index(shape.index).is_none());
            let is_idle =
                |it: &&Arc<Operator>| self.shapes.values().all(|of| of.shape.table != it.table);
            if self.shapes.len() < count {
                let idle = Vec::from_iter(self.operators.values().filter(is_idle).cloned());
                idle.iter().for_each(|operator| self.evict(operator));
            }
            self.private.get_mut().clear();
        }
        self.begun = last.outline();
        let following = self.following.take().unwrap_or_else(|| Arc::new(self.compile(&before)));
        self.following = Arc::ptr_eq(&before, catalog).then(|| following.clone());
        (following, self.shapes.len() < count)
    }

    /// Forgets everything, and goes on from `step`.
    pub fn restart(&mut self, step: Arc<Step>) {
        self.operators.clone().values().for_each(|operator| self.evict(operator));
        self.drop_shapes(|_| true);
        self.private.get_mut().clear();
        self.begun = step;
    }

    fn compile(&mut self, catalog: &Arc<Catalog>) -> Following {
        let mut tables = HashMap::<_, Vec<_>>::default();
        let empty =
            |(&table, operator): (_, &Arc<Operator>)| (table, (operator.clone(), Vec::new()));
        let mut operators = HashMap::from_iter(self.operators.iter().map(empty));
        for followed in self.shapes.values() {
            match operators.get_mut(&followed.shape.table) {
                Some((_, shapes)) => shapes.push(followed.clone()),
                None => tables.entry(followed.shape.table).or_default().push(followed.clone()),
            }
        }
        if self.nodes.take_if(|nodes| !Arc::ptr_eq(&nodes.catalog, catalog)).is_some() {
            self.outputs.clear();
        }
        let graph = (!operators.is_empty()).then(|| {
            let nodes = self.nodes.get_or_insert_with(|| Arc::new(Nodes::new(catalog)));
            let outputs = operators.iter_mut().map(|(&table, (_, shapes))| {
                // An output has its shapes in this order, whenever it was made.
                shapes.sort_by_key(|it| (it.shape.index, it.shape.columns, it.shape.part as u8));
                let output =
                    || Output::new(nodes, shapes.iter().map(|followed| followed.shape.clone()));
                self.outputs.entry(table).or_insert_with(output).clone()
            });
            Arc::new(Graph::over(nodes.clone(), outputs))
        });
        let mut tested = HashMap::<_, BTreeSet<_>>::default();
        let shapes = tables.values().flatten().map(|followed| &followed.shape);
        let own = shapes.filter_map(|it| Some((it.table, it.probe, it.first_column()?)));
        for (table, probe, column) in own {
            tested.entry(table).or_default().insert((column, probe.family));
        }
        Following { tables, operators, tested, graph }
    }
}

#[test]
fn a_shape_is_given_up_if_its_reads_keep_saving_less_than_each_batch_costs() {
    let batches_kept = |costs: &[u64], reads: usize| {
        let followed = Followed::alone(super::head::tests::shape(crate::keys::Part::First));
        let version = followed.begin_version(0);
        version.set_price(SHAPE_COST);
        let is_kept = |&&cost: &&u64| {
            let pays = followed.pays(cost * SHAPE_COST);
            (0..reads).for_each(|_| version.pay_shared_cost());
            pays
        };
        costs.iter().cycle().take(100).take_while(is_kept).count()
    };
    assert_eq!(batches_kept(&[10], 3), usize::from(MAX_DEFAULTS) + 1);
    assert_eq!([batches_kept(&[10], 10), batches_kept(&[1000, 1000, 1], 1)], [100; 2]);
}
