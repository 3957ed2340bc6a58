//! The operators of materializations, and the graph that they form.
//!
//! An operator holds no rows. Its state is its [cells](crate::cell), and every key without one is a hole. A
//! [`Flow`] takes the changes of some entries through the graph, and gives the patches for the keys that are
//! kept. It does no I/O: what it must look up it asks as a [`Question`], and the answers may come in any order.
//!
//! Each operator can do two things, and its consumers need no more:
//! - *gather* the primary keys of its rows that may have changed, each with the position of the change;
//! - give one *row* as it is at any of the flow's positions, from what it was before them all.
//!
//! So rows are worked out only on demand, and a change to a hole is dropped before it has cost a lookup.

mod difference;
mod flow;
mod groups;
mod join;
mod output;
mod referrers;
mod table;
#[cfg(test)]
mod tests;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use weir_plan::{Catalog, Derivation, Table};
use weir_types::TableId;

pub use self::difference::Difference;
pub use self::flow::{Fact, Finished, Flow, Kept, Question};
use self::table::Picker;
pub use self::table::patches_of;
use crate::shape::Shape;

/// Some materializations and all that is beneath them, sources first.
pub struct Graph {
    pub catalog: Arc<Catalog>,
    nodes: Vec<Node>,
}

struct Node {
    table: Arc<Table>,
    /// The columns of its primary key.
    primary: Vec<usize>,
    /// The nodes that it reads: one for groups, and one for each part of a join.
    sources: Vec<usize>,
    /// Those that its cells have.
    shapes: Vec<Arc<Shape>>,
    /// Unpacks the columns that are read of it.
    picker: Picker,
    /// Whether another operator asks it which rows have changed. Groups read a table's changes for themselves.
    is_consumed: bool,
    /// What tells whether a row is in a cell, unless that takes the whole row.
    digests: Option<Sketch>,
    /// What tells which cell that is.
    keys: Sketch,
    kind: Kind,
}

enum Kind {
    Table,
    Groups(groups::Plan),
    Join(join::Plan),
}

/// How to get some columns of an operator's row, with fewer lookups than all would take. A sketch may be given
/// for a row that is not there.
enum Sketch {
    /// They are all in its primary key.
    Key,
    /// These columns of a join, and these parts.
    Parts(Vec<bool>, Vec<bool>),
    Whole,
}

impl Graph {
    /// The graph that keeps the cells of `shapes`, whose tables are all in `catalog`.
    pub fn new(catalog: &Arc<Catalog>, shapes: impl IntoIterator<Item = Arc<Shape>>) -> Graph {
        let mut outputs = BTreeMap::<TableId, Vec<Arc<Shape>>>::new();
        shapes.into_iter().for_each(|shape| outputs.entry(shape.table).or_default().push(shape));
        // A materialization is younger than its sources, so changes flow in the order of ids.
        let ids = BTreeSet::from_iter(outputs.keys().flat_map(|&id| catalog.beneath(id)));
        let tables = Vec::from_iter(ids.iter().filter_map(|&id| catalog.table(id)));
        let mut graph = Graph { catalog: catalog.clone(), nodes: Vec::with_capacity(tables.len()) };
        for table in &tables {
            let above = catalog.derived_from(table.id).iter().filter(|id| ids.contains(id));
            let above =
                Vec::from_iter(above.filter_map(|&id| catalog.table(id)?.derivation.as_deref()));
            let shapes = outputs.remove(&table.id).unwrap_or_default();
            let node = graph.node(table, shapes, &above);
            graph.nodes.push(node);
        }
        graph
    }

    /// A node for `table`, whose sources have theirs, and which is read by the operators `above`.
    fn node(&self, table: &Arc<Table>, shapes: Vec<Arc<Shape>>, above: &[&Derivation]) -> Node {
        let derivation = table.derivation.as_deref();
        let sources = derivation.into_iter().flat_map(Derivation::sources);
        let sources = sources.map(|id| self.number_of(id).expect("sources come first"));
        let (sources, primary) =
            (Vec::from_iter(sources), self.catalog.primary_key(table).columns.clone());
        let is_read = |above: &&Derivation| derivation.is_some() || above.as_groups().is_none();
        let is_consumed = above.iter().any(is_read);
        let read = above.iter().copied().filter(is_read).flat_map(|it| it.columns_of(table.id));
        let picker = match derivation {
            None => Picker::new(table, read.chain(primary.iter().copied())),
            Some(_) => Picker::new(table, 0..table.columns.len()),
        };
        let kind = match derivation {
            None => Kind::Table,
            Some(Derivation::Groups(_)) => {
                let shapes = (!is_consumed).then_some(&shapes[..]);
                Kind::Groups(groups::Plan::new(table, &self.nodes[sources[0]], shapes, self))
            }
            Some(Derivation::Join(join)) => {
                Kind::Join(join::Plan::new(join, primary.len(), &sources, self))
            }
        };
        let (table, digests, keys) = (table.clone(), None, Sketch::Whole);
        let node =
            Node { table, primary, sources, shapes, picker, is_consumed, digests, keys, kind };
        let firsts = node.shapes.iter().map(|shape| shape.first_column());
        let digests = firsts.collect::<Option<Vec<_>>>().and_then(|it| node.shortcut(&it));
        let keys = node.shapes.iter().flat_map(|shape| shape.key_columns());
        let keys = node.sketch(&Vec::from_iter(keys));
        Node { digests, keys, ..node }
    }

    fn number_of(&self, table: TableId) -> Option<usize> {
        self.nodes.binary_search_by_key(&table, |node| node.table.id).ok()
    }
}

impl Node {
    fn derivation(&self) -> &Derivation {
        self.table.derivation.as_deref().expect("it is an operator")
    }

    /// The way to get these `columns` of its rows.
    fn sketch(&self, columns: &[usize]) -> Sketch {
        match self.table.derivation.as_deref() {
            None => Sketch::Whole,
            Some(_) if columns.iter().all(|&column| column < self.primary.len()) => Sketch::Key,
            Some(Derivation::Groups(_)) => Sketch::Whole,
            Some(Derivation::Join(join)) => join::sketch(join, columns),
        }
    }

    /// The same, if it spares a lookup.
    fn shortcut(&self, columns: &[usize]) -> Option<Sketch> {
        Some(self.sketch(columns)).filter(|sketch| match sketch {
            Sketch::Key => true,
            Sketch::Parts(_, parts) => parts.contains(&false),
            Sketch::Whole => false,
        })
    }
}
