//! The graph of the operators that are live, with all that is beneath them.
//!
//! Which operators have cells changes all the time, and with it the [gates](super::gate). What each does is in [`Nodes`].

use std::collections::{BTreeMap, BTreeSet};
use std::slice::from_ref;
use std::sync::Arc;

use smallvec::SmallVec;
use weir_log::Step;
use weir_plan::{Catalog, ChangedRows};
use weir_planted::Bug;
use weir_types::{TableId, prefetch_all};

use super::boundary::Kept;
use super::columns::Sketch;
use super::gate::{Branch, Gate, Tests, distinct};
use super::nodes::{GroupsPlan, Kind, Node, Nodes};
use super::paths::Way;
use crate::far::{Hop, Links, Path};
use crate::keys::Shape;
use crate::limits::{CHANGES_PER_COST, ROW_COST, TESTS_PER_COST};

/// How the changes of one node reach its cells.
pub struct Output {
    number: usize,
    pub(super) shapes: SmallVec<[Arc<Shape>; 2]>,
    /// Both are absent if one of those has all rows under one key.
    tests: Option<Tests>,
    pub(super) gate: Option<Gate>,
    /// What tells which cells a row is in.
    pub(super) keys: Sketch,
}

impl Output {
    /// That for some `shapes` of one table of `nodes`.
    pub fn new(nodes: &Nodes, shapes: impl IntoIterator<Item = Arc<Shape>>) -> Arc<Output> {
        let shapes = SmallVec::<[Arc<Shape>; 2]>::from_iter(shapes);
        let number = nodes.number_of(shapes[0].table).expect("it is one of these");
        let test =
            |it: &Arc<Shape>| Some((Way { column: it.first_column()?, hops: None }, it.probe));
        let tests: Option<Tests> = shapes.iter().map(test).collect();
        let gate = tests.as_ref().map(|tests| nodes.gate(number, tests));
        let columns = Vec::from_iter(shapes.iter().flat_map(|it| it.key_columns()));
        Arc::new(Output { number, shapes, tests, gate, keys: nodes.get(number).sketch(&columns) })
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
    /// The number of its first source among all the graph's inputs. The others follow it.
    pub first_input: u32,
    /// Whether any node asks it for rows.
    pub is_consumed: bool,
    pub is_table: bool,
    pub is_window: bool,
    /// Whether the changes of its own cells may take lookups.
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

/// Where the changed rows of one table go.
#[derive(Default)]
pub(super) struct Outlets {
    /// The consumers that have no gate for them, and those that have one.
    pub open: SmallVec<[u32; 4]>,
    pub gated: Vec<u32>,
    /// The tests of all those gates.
    pub branches: Box<[Branch]>,
}

pub struct Graph {
    pub nodes: Arc<Nodes>,
    pub(super) uses: Vec<Use>,
    /// Those of each table.
    pub(super) outlets: Vec<Outlets>,
    /// The node that each input is of.
    pub(super) inputs: Vec<u32>,
    /// The paths that its gates go by.
    pub paths: Vec<Path>,
    /// Their hops, in order.
    hops: Vec<Hop>,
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
            outlets: (0..nodes.count()).map(|_| Outlets::default()).collect(),
            inputs: Vec::new(),
            paths: Vec::new(),
            hops: Vec::new(),
            demands: vec![Some(Tests::new()); nodes.count()],
            windows: Vec::new(),
            nodes: nodes.clone(),
        };
        for output in outputs {
            let number = output.number;
            graph.uses[number].takes_lookups = output.shapes.iter().any(|shape| shape.is_dear);
            graph.demands[number].clone_from(&output.tests);
            graph.uses[number].output = Some(output);
        }
        let mut gated = Vec::new();
        for number in (0..nodes.count()).rev() {
            if graph.uses[number].output.is_some() || !graph.uses[number].consumers.is_empty() {
                graph.connect(&nodes, number, &mut gated);
            }
        }
        gated.sort_by_key(|&(table, ..)| table);
        for inputs in gated.chunk_by(|a, b| a.0 == b.0) {
            let tests = inputs.iter().flat_map(|(_, input, tests)| {
                tests.iter().map(move |(way, probe)| (way, *input, *probe))
            });
            graph.outlets[inputs[0].0].branches = Branch::all(tests.collect());
        }
        graph.paths = graph.find_paths();
        graph.hops.extend(graph.paths.iter().flat_map(|path| &path.hops));
        graph.hops.sort_unstable();
        graph.hops.dedup();
        graph
    }

    /// The part of it that keeps the cells of those `tables` which are its outputs. No change passes its gates for the sake of others.
    pub fn part_for(&self, tables: impl Iterator<Item = TableId>) -> Graph {
        let output = |table| self.uses[self.nodes.number_of(table)?].output.clone();
        Graph::over(self.nodes.clone(), tables.filter_map(output))
    }

    /// The paths whose notes any gate needs, in order. A gate above a source that wants every change still needs those of
    /// the tables beneath that.
    fn find_paths(&self) -> Vec<Path> {
        let (mut unvisited, mut seen, mut paths) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for (number, uses) in self.uses.iter().enumerate() {
            for (nth, gate) in uses.gates.iter().enumerate() {
                let ways = gate.iter().flat_map(|gate| &gate.branches).map(|branch| &branch.way);
                let far = ways.filter(|way| way.hops.as_ref().is_some_and(|it| !it.is_empty()));
                unvisited.extend(far.map(|way| (self.node(number).sources[nth], way.clone())));
            }
        }
        while let Some((number, way)) = unvisited.pop() {
            let sources = &self.node(number).sources;
            if sources.is_empty() {
                paths.extend(way.path_from(self.nodes.table(number)));
            } else if seen.insert((number, way.clone())) {
                let lower = |(nth, &source)| Some((source, self.nodes.lower(number, nth, &way)?));
                unvisited.extend(sources.iter().enumerate().filter_map(lower));
            }
        }
        Vec::from_iter(paths)
    }

    /// Tells the sources of a node what it asks of them, once all its consumers have told it. Adds the tests of its gates at tables
    /// to `gated`, each with the numbers of the table and the input.
    fn connect(&mut self, nodes: &Nodes, number: usize, gated: &mut Vec<(usize, u32, Tests)>) {
        let (node, mut gates, mut needs) = (nodes.get(number), Vec::new(), SmallVec::new());
        self.demands[number] = self.demands[number].take().and_then(distinct);
        self.uses[number].first_input = self.inputs.len() as u32;
        for (nth, &source) in node.sources.iter().enumerate() {
            let lower = |(way, probe): &_| Some((nodes.lower(number, nth, way)?, *probe));
            let tests: Option<Tests> =
                self.demands[number].as_ref().and_then(|it| it.iter().map(lower).collect());
            gates.push(tests.as_ref().map(|tests| nodes.gate(source, tests)));
            let is_table = matches!(nodes.get(source).kind, Kind::Table);
            match tests {
                Some(tests) if is_table => {
                    self.outlets[source].gated.push(number as u32);
                    gated.push((source, self.inputs.len() as u32, tests));
                }
                None if is_table => self.outlets[source].open.push(number as u32),
                _ if self.uses[source].output.is_some()
                    && Bug::GateGroupsByOwnCells.is_planted() => {}
                Some(tests) => _ = self.demands[source].as_mut().map(|all| all.extend(tests)),
                None => self.demands[source] = None,
            }
            self.inputs.push(number as u32);
            self.uses[source].consumers.push(number as u32);
            needs.extend((!is_table || !node.kind.is_groups()).then_some(source as u32));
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
            let is_gated = self.outlets[number].open.is_empty();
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

    /// The far keys of the entries of all `steps` but the first, if any gate goes by those.
    pub(super) fn links(&self, steps: &[Arc<Step>], kept: &dyn Kept) -> Links {
        if self.paths.is_empty() { Links::default() } else { kept.links(steps, &self.hops) }
    }

    /// The changed rows of each of its tables in a `step`, with the table's number.
    pub(super) fn changed_tables<'s>(
        &'s self,
        step: &'s Step,
    ) -> impl Iterator<Item = (usize, ChangedRows<'s>)> {
        let number_of = |table| self.nodes.number_of(table).filter(|&it| self.uses[it].is_table);
        let changed =
            step.entry.changes.by_table(&step.state.catalog, move |it| number_of(it).is_some());
        changed.filter_map(move |rows| Some((number_of(rows.table.id)?, rows)))
    }

    /// Sorts operators so that those over the same tables come together.
    pub fn kinship(&self, table: TableId) -> &[usize] {
        &self.node(self.nodes.number_of(table).expect("it is an output")).tables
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
