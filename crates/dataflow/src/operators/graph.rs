//! The graph of the operators that are live, with all that is beneath them.
//!
//! What an operator does depends only on the catalog, and is worked out once, when it is first needed. Which of them
//! have cells changes all the time, and so is kept apart.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use smallvec::SmallVec;
use weir_plan::{Catalog, Derivation, Table};
use weir_types::{IndexId, PackedRows, Packer, TableId};

use super::table::Picker;
use super::{groups, join, pairs};
use crate::shape::Shape;

/// The operators of one catalog, and their tables. A materialization is younger than its sources, so changes flow
/// in the order of their numbers.
pub struct Nodes {
    pub catalog: Arc<Catalog>,
    tables: Vec<TableId>,
    nodes: Box<[OnceLock<Box<Node>>]>,
}

pub(super) struct Node {
    pub table: Arc<Table>,
    /// The columns of its primary key.
    pub primary: Vec<usize>,
    /// The nodes that it reads: one for groups, and one for each part of a join.
    pub sources: SmallVec<[usize; 4]>,
    /// The tables that its rows come from in the end.
    pub tables: Vec<usize>,
    /// Unpacks the columns that are read of it.
    pub picker: Picker,
    pub kind: Kind,
}

pub(super) enum Kind {
    Table,
    Groups(groups::Plan),
    Join(join::Plan),
    Pairs(pairs::Plan),
}

/// How to get some columns of an operator's row, with fewer lookups than all would take. A sketch may be given
/// for a row that is not there.
pub(super) enum Sketch {
    /// They are all in its primary key.
    Key,
    /// These columns of a join, and these parts.
    Parts(Vec<bool>, Vec<bool>),
    Whole,
}

/// How to get the digest of one column of an operator's row, without making the row if that can be helped.
pub(super) enum Digester {
    /// It is this column of the primary key.
    Key(usize),
    /// It is a column of the row that has the same primary key in the node with this number.
    Column(usize, usize, Sketch),
}

/// How the changes of one node reach its cells.
pub struct Output {
    number: usize,
    pub(super) shapes: SmallVec<[Arc<Shape>; 2]>,
    /// What tells whether a row is in a cell of each shape, unless that takes the whole row.
    pub(super) digests: Option<Vec<Digester>>,
    /// What tells which cell that is.
    pub(super) keys: Sketch,
    /// For groups, what tells as much of a row of their source.
    pub(super) early: Option<groups::EarlyTest>,
}

/// What is asked of one node.
#[derive(Clone, Default)]
pub(super) struct Use {
    pub output: Option<Arc<Output>>,
    pub consumers: SmallVec<[u32; 4]>,
    /// Whether any of them asks it which rows have changed. Groups read a table's changes for themselves.
    pub is_consumed: bool,
    pub is_window: bool,
    /// Whether its changes may take lookups: those of its own cells, or for a table, those of any above it.
    pub takes_lookups: bool,
}

pub struct Graph {
    pub nodes: Arc<Nodes>,
    pub(super) uses: Vec<Use>,
    /// The groups that have a window of time.
    pub(super) windows: Vec<usize>,
}

impl Nodes {
    /// Those of all the materializations of `catalog`.
    pub fn new(catalog: &Arc<Catalog>) -> Nodes {
        let sources = |table: &Arc<Table>| table.derivation.as_ref().map(|it| it.sources());
        let stored = || catalog.stored_tables();
        Nodes::of(catalog, stored().filter_map(sources).flatten().chain(stored().map(|it| it.id)))
    }

    fn of(catalog: &Arc<Catalog>, tables: impl Iterator<Item = TableId>) -> Nodes {
        let tables = Vec::from_iter(BTreeSet::from_iter(tables));
        let nodes = tables.iter().map(|_| OnceLock::new()).collect();
        Nodes { catalog: catalog.clone(), tables, nodes }
    }

    pub(super) fn number_of(&self, table: TableId) -> Option<usize> {
        self.tables.binary_search(&table).ok()
    }

    pub(super) fn table(&self, number: usize) -> TableId {
        self.tables[number]
    }

    #[inline]
    pub(super) fn get(&self, number: usize) -> &Node {
        self.nodes[number].get_or_init(|| Box::new(self.plan(self.tables[number])))
    }

    fn plan(&self, id: TableId) -> Node {
        let catalog = &self.catalog;
        let table = catalog.table(id).expect("it is beneath a materialization").clone();
        let (derivation, primary) =
            (table.derivation.as_deref(), &catalog.primary_key(&table).columns);
        let sources = derivation.into_iter().flat_map(Derivation::sources);
        let sources = SmallVec::from_iter(sources.map(|id| self.number_of(id).expect("a source")));
        let picker = if derivation.is_some() {
            Picker::new(&table, 0..table.columns.len())
        } else {
            let above = catalog.derived_from(id).iter().filter(|&&id| self.number_of(id).is_some());
            let above = above.filter_map(|&id| catalog.table(id)?.derivation.as_deref());
            let read = above.flat_map(|it| it.columns_of(id));
            Picker::new(&table, read.chain(primary.iter().copied()))
        };
        let kind = match derivation {
            None => Kind::Table,
            Some(of @ Derivation::Groups(_)) => {
                Kind::Groups(groups::Plan::new(of, self.get(sources[0]), self))
            }
            Some(Derivation::Join(join)) => {
                Kind::Join(join::Plan::new(join, (id, primary.len()), &sources, self))
            }
            Some(Derivation::Pairs(pairs)) => Kind::Pairs(pairs::Plan::new(pairs, &sources, self)),
        };
        let beneath = sources.iter().flat_map(|&source| self.get(source).tables.iter().copied());
        let own = self.number_of(id).filter(|_| sources.is_empty());
        let tables = Vec::from_iter(BTreeSet::from_iter(beneath.chain(own)));
        Node { primary: primary.clone(), table, sources, tables, picker, kind }
    }

    /// Some `rows` of `index`, with only the columns that any of the operators reads.
    pub fn narrowed(&self, index: IndexId, rows: &PackedRows) -> PackedRows {
        let table = self.catalog.index(index).and_then(|index| self.number_of(index.table));
        let Some(node) = table.map(|it| self.get(it)).filter(|it| it.sources.is_empty()) else {
            return rows.clone();
        };
        let (mut packer, mut row) = (Packer::with_capacity(rows.heap_size()), Vec::new());
        for packed in rows.iter() {
            node.picker.unpack(packed, &mut row);
            packer.pack(&row);
        }
        packer.finish()
    }

    /// Those for some `columns` of a node, if they spare a lookup.
    pub(super) fn digesters(&self, number: usize, columns: &[usize]) -> Option<Vec<Digester>> {
        let is_shorter = match self.get(number).sketch(columns) {
            Sketch::Key => true,
            Sketch::Parts(_, parts) => parts.contains(&false),
            Sketch::Whole => false,
        };
        is_shorter.then(|| columns.iter().map(|&column| self.digester(number, column)).collect())
    }

    fn digester(&self, number: usize, column: usize) -> Digester {
        let node = self.get(number);
        match node.table.derivation.as_deref() {
            Some(_) if column < node.primary.len() => Digester::Key(column),
            Some(Derivation::Join(join))
                if let Some(column) =
                    join.parts[0].columns.get(column).and_then(|it| it.as_column()) =>
            {
                self.digester(node.sources[0], column)
            }
            _ => Digester::Column(number, column, node.sketch(&[column])),
        }
    }

    /// The output for some `shapes` of one table.
    pub fn output(&self, shapes: impl IntoIterator<Item = Arc<Shape>>) -> Arc<Output> {
        let shapes = SmallVec::<[Arc<Shape>; 2]>::from_iter(shapes);
        let number = self.number_of(shapes[0].table).expect("it is one of these");
        let (node, firsts) = (self.get(number), shapes.iter().map(|shape| shape.first_column()));
        let digests = firsts.collect::<Option<Vec<_>>>().and_then(|it| self.digesters(number, &it));
        let keys = node.sketch(&Vec::from_iter(shapes.iter().flat_map(|it| it.key_columns())));
        let groups = node.table.derivation.as_deref().and_then(Derivation::as_groups);
        let early =
            groups.and_then(|it| groups::EarlyTest::of(it, (self, node.sources[0]), &shapes));
        Arc::new(Output { number, shapes, digests, keys, early })
    }
}

impl Graph {
    /// The graph that keeps the cells of `shapes`, whose tables are all in `catalog`.
    pub fn new(catalog: &Arc<Catalog>, shapes: impl IntoIterator<Item = Arc<Shape>>) -> Graph {
        let mut tables = BTreeMap::<TableId, Vec<Arc<Shape>>>::new();
        shapes.into_iter().for_each(|shape| tables.entry(shape.table).or_default().push(shape));
        let nodes = Arc::new(Nodes::of(catalog, tables.keys().flat_map(|&id| catalog.beneath(id))));
        Graph::over(nodes.clone(), tables.into_values().map(|shapes| nodes.output(shapes)))
    }

    /// The graph with these `outputs` of `nodes`.
    pub fn over(nodes: Arc<Nodes>, outputs: impl Iterator<Item = Arc<Output>>) -> Graph {
        let (mut uses, mut windows) = (vec![Use::default(); nodes.tables.len()], Vec::new());
        for output in outputs {
            let number = output.number;
            uses[number].output = Some(output);
        }
        for number in (0..uses.len()).rev() {
            if uses[number].output.is_none() && uses[number].consumers.is_empty() {
                continue;
            }
            let node = nodes.get(number);
            for &source in &node.sources {
                uses[source].consumers.push(number as u32);
                uses[source].is_consumed |= !matches!(
                    (&node.kind, &nodes.get(source).kind),
                    (Kind::Groups(_), Kind::Table)
                );
            }
            if let Kind::Groups(groups::Plan { timelines: Some(timelines), .. }) = &node.kind {
                for &(above, nth) in timelines.iter().flat_map(|timeline| &timeline.path) {
                    uses[nodes.get(above).sources[nth]].is_consumed = true;
                }
            }
            uses[number].is_window = node.table.derivation.iter().any(|it| it.window().is_some());
            windows.extend(uses[number].is_window.then_some(number));
        }
        for number in 0..uses.len() {
            let Some(output) = &uses[number].output else { continue };
            if output.shapes.iter().any(|shape| shape.is_dear) {
                uses[number].takes_lookups = true;
                nodes.get(number).tables.iter().for_each(|&table| uses[table].takes_lookups = true);
            }
        }
        Graph { nodes, uses, windows }
    }

    /// Sorts operators so that those over the same tables come together.
    pub fn kinship(&self, table: TableId) -> &[usize] {
        &self.node(self.nodes.number_of(table).expect("it is an output")).tables
    }

    /// Whether following the changes of `table` may take lookups. Most groups of a table take none.
    pub fn takes_lookups(&self, table: TableId) -> bool {
        self.nodes.number_of(table).is_some_and(|number| self.uses[number].takes_lookups)
    }

    #[inline]
    pub(super) fn node(&self, number: usize) -> &Node {
        self.nodes.get(number)
    }

    /// The shapes of a node's cells.
    pub(super) fn shapes(&self, number: usize) -> &[Arc<Shape>] {
        self.uses[number].output.as_ref().map_or(&[], |output| &output.shapes)
    }

    /// The test that drops a change before some groups have counted it, if only their own cells could want it.
    pub(super) fn early_test(&self, number: usize) -> Option<&groups::EarlyTest> {
        let Use { output, is_consumed, .. } = &self.uses[number];
        output.as_ref().filter(|_| !is_consumed)?.early.as_ref()
    }
}

impl Node {
    pub fn derivation(&self) -> &Derivation {
        self.table.derivation.as_deref().expect("it is an operator")
    }

    /// The way to get these `columns` of its rows.
    pub fn sketch(&self, columns: &[usize]) -> Sketch {
        match self.table.derivation.as_deref() {
            None => Sketch::Whole,
            Some(_) if columns.iter().all(|&column| column < self.primary.len()) => Sketch::Key,
            Some(Derivation::Groups(_) | Derivation::Pairs(_)) => Sketch::Whole,
            Some(Derivation::Join(join)) => join::sketch(join, columns),
        }
    }
}
