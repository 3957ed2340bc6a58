//! What each operator does. That depends only on the catalog, and is worked out once, when it is first needed.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicU8;
use std::sync::{Arc, OnceLock};

use smallvec::SmallVec;
use weir_expr::Expr;
use weir_plan::{Catalog, Derivation, Table};
use weir_planted::Bug;
use weir_types::{IndexId, PackedRows, Packer, TableId};

use super::gate::{Digester, Gate, Tests};
use super::table::{Columns, Picker};
use super::{groups, join, pairs};

/// The operators of one catalog, and their tables. A materialization is younger than its sources, so changes flow
/// in the order of their numbers.
pub struct Nodes {
    pub catalog: Arc<Catalog>,
    tables: Vec<TableId>,
    nodes: Box<[OnceLock<Box<Node>>]>,
    /// For each, in how many rehearsals in a row it has needed only rows that an earlier operator had looked up.
    pub(super) idle_rehearsals: Box<[AtomicU8]>,
}

pub(super) struct Node {
    pub table: Arc<Table>,
    /// Its primary key, and the columns of that.
    pub primary_index: IndexId,
    pub primary: SmallVec<[usize; 2]>,
    /// The nodes that it reads: one for groups, and one for each part of a join.
    pub sources: SmallVec<[usize; 4]>,
    /// The tables that its rows come from in the end.
    pub tables: Vec<usize>,
    /// Unpacks the columns that are read of it.
    pub picker: Picker,
    pub kind: Kind,
}

#[expect(clippy::large_enum_variant, reason = "a box would cost each change a miss of the cache")]
pub(super) enum Kind {
    Table,
    Groups(groups::Plan),
    Join(join::Plan),
    Pairs(pairs::Plan),
}

impl Kind {
    pub fn is_groups(&self) -> bool {
        matches!(self, Kind::Groups(_))
    }
}

/// How to get some columns of an operator's row, with fewer lookups than all would take. A sketch may be given
/// for a row that is not there.
pub(super) enum Sketch {
    /// They are all in its primary key.
    Key,
    /// These columns of a table.
    Columns(Columns),
    /// These columns of a join, and these parts.
    Parts(Vec<bool>, Vec<bool>),
    Whole,
}

impl Nodes {
    /// Those of all the materializations of `catalog`.
    pub fn new(catalog: &Arc<Catalog>) -> Nodes {
        let sources = |table: &Arc<Table>| table.derivation.as_ref().map(|it| it.sources());
        let stored = || catalog.stored_tables();
        Nodes::of(catalog, stored().filter_map(sources).flatten().chain(stored().map(|it| it.id)))
    }

    pub(super) fn of(catalog: &Arc<Catalog>, tables: impl Iterator<Item = TableId>) -> Nodes {
        let tables = Vec::from_iter(BTreeSet::from_iter(tables));
        let nodes = tables.iter().map(|_| OnceLock::new()).collect();
        let idle_rehearsals = tables.iter().map(|_| 0.into()).collect();
        Nodes { catalog: catalog.clone(), tables, nodes, idle_rehearsals }
    }

    pub(super) fn count(&self) -> usize {
        self.tables.len()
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
        Node {
            primary_index: table.primary,
            primary: primary[..].into(),
            table,
            sources,
            tables,
            picker,
            kind,
        }
    }

    /// Some `rows` of `index`, with only the columns that any of the operators reads.
    pub fn narrowed(&self, index: IndexId, rows: &PackedRows) -> PackedRows {
        let table = self.catalog.index(index).and_then(|index| self.number_of(index.table));
        let Some(node) = table.map(|it| self.get(it)).filter(|it| it.sources.is_empty()) else {
            return rows.clone();
        };
        let (mut packer, mut row) = (Packer::with_capacity(rows.heap_size()), Vec::new());
        for packed in rows.iter() {
            row.clear();
            node.picker.append(packed, &mut row);
            packer.pack(&row);
        }
        packer.finish()
    }

    /// The gate that makes some `tests` of the rows of a node.
    pub(super) fn gate(&self, number: usize, tests: Tests) -> Gate {
        let columns = || tests.iter().map(|&(_, column)| column);
        let spares_lookup = match self.get(number).sketch(&Vec::from_iter(columns())) {
            Sketch::Key => true,
            Sketch::Parts(_, parts) => parts.contains(&false),
            Sketch::Columns(_) | Sketch::Whole => false,
        };
        let digesters =
            spares_lookup.then(|| columns().map(|it| self.digester(number, it)).collect());
        Gate { tests, digesters }
    }

    /// The column of source `nth` that a `column` of a node's row is equal to, in any row that bears on that one.
    pub(super) fn lower(&self, number: usize, nth: usize, column: usize) -> Option<usize> {
        let node = self.get(number);
        match node.derivation() {
            Derivation::Groups(groups) => groups.key.get(column)?.as_column(),
            Derivation::Join(join) if nth == 0 => join.parts[0].columns.get(column)?.as_column(),
            Derivation::Join(join) => {
                let place = join.parts[nth].key.iter().position(|&it| it == column);
                let place = place.or(Bug::GatePartnerByAnyKey.is_planted().then_some(0));
                Some(self.get(node.sources[nth]).primary[place?])
            }
            Derivation::Pairs(pairs) => {
                let (side, carried) = pairs.carried(&Expr::Column(column))?;
                if side == nth {
                    return carried.as_column();
                }
                let [theirs, ours] = [side, nth].map(|it| pairs.sides[it].joined_columns());
                Some(ours[theirs.iter().position(|&it| Some(it) == carried.as_column())?])
            }
        }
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
}

impl Node {
    pub fn derivation(&self) -> &Derivation {
        self.table.derivation.as_deref().expect("it is an operator")
    }

    /// The way to get these `columns` of its rows.
    pub fn sketch(&self, columns: &[usize]) -> Sketch {
        match self.table.derivation.as_deref() {
            None => Sketch::Columns(Columns::of(columns.iter().copied())),
            Some(_) if columns.iter().all(|&column| column < self.primary.len()) => Sketch::Key,
            Some(Derivation::Groups(_) | Derivation::Pairs(_)) => Sketch::Whole,
            Some(Derivation::Join(join)) => join::sketch(join, columns),
        }
    }
}
