//! The graph of the operators that are live, with all that is beneath them.
//!
//! Which operators have cells changes all the time, and with it the [gates](super::gate). What each does is in [`Nodes`].

use std::collections::BTreeMap;
use std::slice::from_ref;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use smallvec::SmallVec;
use weir_log::Step;
use weir_plan::Catalog;
use weir_planted::Bug;
use weir_types::{TableId, prefetch_all};

use super::columns::Sketch;
use super::gate::{Gate, Tests, union};
use super::nodes::{GroupsPlan, Kind, Node, Nodes};
use crate::keys::{Probe, Shape};
use crate::limits::{CHANGES_PER_COST, MAX_IDLE_REHEARSALS, ROW_COST, TESTS_PER_COST};

/// How the changes of one node reach its cells.
pub struct Output {
    number: usize,
    pub(super) shapes: SmallVec<[Arc<Shape>; 2]>,
    /// Absent if one of those has all rows under one key.
    pub(super) gate: Option<Gate>,
    /// What tells which cells a row is in.
    pub(super) keys: Sketch,
}

impl Output {
    /// That for some `shapes` of one table of `nodes`.
    pub fn new(nodes: &Nodes, shapes: impl IntoIterator<Item = Arc<Shape>>) -> Arc<Output> {
        let shapes = SmallVec::<[Arc<Shape>; 2]>::from_iter(shapes);
        let number = nodes.number_of(shapes[0].table).expect("it is one of these");
        let tests = shapes.iter().map(|shape| Some((shape.probe, shape.first_column()?)));
        let gate = tests.collect::<Option<_>>().map(|tests| nodes.gate(number, tests));
        let columns = Vec::from_iter(shapes.iter().flat_map(|it| it.key_columns()));
        Arc::new(Output { number, shapes, gate, keys: nodes.get(number).sketch(&columns) })
    }
}

/// What is asked of one node.
#[derive(Default)]
pub(super) struct Use {
    pub output: Option<Arc<Output>>,
    pub consumers: SmallVec<[u32; 4]>,
    /// The nodes that it asks for rows. Groups of a table need only the entries.
    pub needs: SmallVec<[u32; 4]>,
    /// The gate for the changes of each source.
    gates: Box<[Option<Gate>]>,
    /// Whether any node asks it for rows.
    pub is_consumed: bool,
    pub is_table: bool,
    pub is_window: bool,
    /// Whether its changes may take lookups: those of its own cells, or for a table, those of any above it.
    takes_lookups: bool,
}

impl Use {
    #[inline]
    pub fn gate(&self, nth: usize) -> Option<&Gate> {
        self.gates.get(nth)?.as_ref()
    }

    /// Whether its rows are likely to be wanted, and not just their differences.
    pub fn is_looked_up(&self) -> bool {
        self.is_consumed || self.takes_lookups
    }
}

pub struct Graph {
    pub nodes: Arc<Nodes>,
    pub(super) uses: Vec<Use>,
    /// For each table, its consumers and the tests of their gates, side by side.
    pub(super) outlets: Vec<Vec<(u32, Option<Tests>)>>,
    /// For each node, the tests of its own columns that any wanted row passes, unless all rows are wanted.
    pub(super) demands: Vec<Option<Tests>>,
    /// The groups that have a window of time.
    pub(super) windows: Vec<usize>,
}

impl Graph {
    /// The graph that keeps the cells of `shapes`, whose tables are all in `catalog`.
    pub fn new(catalog: &Arc<Catalog>, shapes: impl IntoIterator<Item = Arc<Shape>>) -> Graph {
        let mut tables = BTreeMap::<TableId, Vec<Arc<Shape>>>::new();
        shapes.into_iter().for_each(|shape| tables.entry(shape.table).or_default().push(shape));
        let nodes = Arc::new(Nodes::of(catalog, tables.keys().flat_map(|&id| catalog.beneath(id))));
        Graph::over(nodes.clone(), tables.into_values().map(|shapes| Output::new(&nodes, shapes)))
    }

    /// The graph with these `outputs` of `nodes`.
    pub fn over(nodes: Arc<Nodes>, outputs: impl Iterator<Item = Arc<Output>>) -> Graph {
        let mut graph = Graph {
            uses: (0..nodes.count()).map(|_| Use::default()).collect(),
            outlets: vec![Vec::new(); nodes.count()],
            demands: vec![Some(Tests::new()); nodes.count()],
            windows: Vec::new(),
            nodes: nodes.clone(),
        };
        for output in outputs {
            let number = output.number;
            if output.shapes.iter().any(|shape| shape.is_dear) {
                let takers = nodes.get(number).tables.iter().chain([&number]);
                takers.for_each(|&it| graph.uses[it].takes_lookups = true);
            }
            graph.demands[number] = output.gate.as_ref().map(|gate| gate.tests.clone());
            graph.uses[number].output = Some(output);
        }
        for number in (0..nodes.count()).rev() {
            if graph.uses[number].output.is_some() || !graph.uses[number].consumers.is_empty() {
                graph.connect(&nodes, number);
            }
        }
        graph
    }

    /// Tells the sources of a node what it asks of them, once all its consumers have told it.
    fn connect(&mut self, nodes: &Nodes, number: usize) {
        let (node, mut gates, mut needs) = (nodes.get(number), Vec::new(), SmallVec::new());
        for (nth, &source) in node.sources.iter().enumerate() {
            let lower = |&(probe, column)| Some((probe, nodes.lower(number, nth, column)?));
            let tests: Option<Tests> =
                self.demands[number].as_ref().and_then(|it| it.iter().map(lower).collect());
            let is_table = matches!(nodes.get(source).kind, Kind::Table);
            if is_table {
                self.outlets[source].push((number as u32, tests.clone()));
            } else if self.uses[source].output.is_none() || !Bug::GateGroupsByOwnCells.is_planted()
            {
                self.demands[source] = union(self.demands[source].take(), tests.as_ref());
            }
            self.uses[source].consumers.push(number as u32);
            needs.extend((!is_table || !node.kind.is_groups()).then_some(source as u32));
            gates.push(tests.map(|tests| nodes.gate(source, tests)));
        }
        if let Kind::Groups(GroupsPlan { timelines: Some(timelines), .. }) = &node.kind {
            let paths = timelines.iter().flat_map(|timeline| &timeline.path);
            needs.extend(paths.map(|&(above, nth)| nodes.get(above).sources[nth] as u32));
        }
        needs.iter().for_each(|&it: &u32| self.uses[it as usize].is_consumed = true);
        let uses = &mut self.uses[number];
        (uses.needs, uses.gates, uses.is_table) = (needs, gates.into(), node.sources.is_empty());
        uses.is_window = node.table.derivation.iter().any(|it| it.window().is_some());
        self.windows.extend(uses.is_window.then_some(number));
    }

    /// Starts to load the plans of some nodes. An operator has few rows in most batches, and would otherwise spend longer
    /// on following pointers than on those.
    pub(super) fn prefetch(&self, numbers: &[usize]) {
        for &number in numbers {
            prefetch_all(from_ref(self.node(number)));
            prefetch_all(&self.uses[number].gates);
            self.uses[number].output.as_deref().inspect(|&it| prefetch_all(from_ref(it)));
        }
        for &number in numbers {
            match &self.node(number).kind {
                Kind::Groups(plan) => prefetch_all(&plan.linear),
                Kind::Join(plan) => prefetch_all(&plan.parts),
                Kind::Table | Kind::Pairs(_) => {}
            }
            self.shapes(number).iter().for_each(|shape| prefetch_all(from_ref(&**shape)));
        }
    }

    /// About the least that a flow of the entries of some `steps` would cost.
    pub fn least_cost(&self, steps: &[Arc<Step>]) -> u64 {
        let tests = |(table, changes): (TableId, usize)| {
            let number = self.nodes.number_of(table)?;
            let is_gated = self.outlets[number].iter().all(|(_, tests)| tests.is_some());
            let each = match (is_gated, self.uses[number].is_consumed) {
                (true, false) => 1,
                (true, true) => TESTS_PER_COST / CHANGES_PER_COST,
                (false, _) => TESTS_PER_COST * ROW_COST,
            };
            Some(each * changes as u64)
        };
        let counts = steps.iter().flat_map(|step| step.entry.changes.counts());
        steps.len() as u64 + counts.filter_map(tests).sum::<u64>() / TESTS_PER_COST
    }

    /// The tables that have a consumer with no gate.
    pub fn ungated(&self) -> impl Iterator<Item = TableId> {
        let is_open =
            |&number: &usize| self.outlets[number].iter().any(|(_, tests)| tests.is_none());
        (0..self.outlets.len()).filter(is_open).map(|number| self.nodes.table(number))
    }

    /// The tests that gates make of the changed rows of tables: a table, a probe and a column.
    pub fn tests(&self) -> impl Iterator<Item = (TableId, Probe, usize)> {
        self.outlets.iter().enumerate().flat_map(move |(number, outlets)| {
            let tests = outlets.iter().flat_map(|(_, tests)| tests).flatten();
            tests.map(move |&(probe, column)| (self.nodes.table(number), probe, column))
        })
    }

    /// Sorts operators so that those over the same tables come together.
    pub fn kinship(&self, table: TableId) -> &[usize] {
        &self.node(self.nodes.number_of(table).expect("it is an output")).tables
    }

    /// Whether following the changes of `table` may take lookups. Most groups of a table take none.
    pub fn takes_lookups(&self, table: TableId) -> bool {
        self.nodes.number_of(table).is_some_and(|number| self.uses[number].takes_lookups)
    }

    /// Whether rehearsing an operator has lately found a lookup that the others had not.
    pub fn adds_hints(&self, table: TableId) -> bool {
        let idle = |number: usize| self.nodes.idle_rehearsals[number].load(Relaxed);
        self.nodes
            .number_of(table)
            .is_some_and(|it| self.uses[it].takes_lookups && idle(it) < MAX_IDLE_REHEARSALS)
    }

    #[inline]
    pub(super) fn node(&self, number: usize) -> &Node {
        self.nodes.get(number)
    }

    /// The shapes of a node's cells.
    pub(super) fn shapes(&self, number: usize) -> &[Arc<Shape>] {
        self.uses[number].output.as_ref().map_or(&[], |output| &output.shapes)
    }
}
