//! The plan of each operator. That depends only on the catalog, and is worked out once, when it is first needed.
//!
//! A plan is made from the plans of its sources, so all kinds are here together. The operators' own files run them.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use smallvec::SmallVec;
use weir_expr::{Aggregate, Expr, SortKey};
use weir_plan::{Catalog, Derivation, Groups, Index, Origin, Pairs, Part, StoredJoin, Table};
use weir_planted::Bug;
use weir_types::{HashMap, IndexId, Key, TableId};

use super::arena::Load;
use super::columns::{Columns, Picker, Sketch};
use super::summed::SummedPart;
use super::visible::visible;
use crate::far::Hops;
use crate::planted;

/// A column, and the hops from there.
pub(super) type FarWay = (usize, Hops);

/// The operators of one catalog, and their tables. A materialization is younger than its sources, so changes flow
/// in the order of their numbers.
pub struct Nodes {
    pub catalog: Arc<Catalog>,
    tables: Vec<TableId>,
    nodes: Box<[OnceLock<Box<Node>>]>,
    /// For a node, one of its sources and one of its columns: the column of that source from which hops lead to it, if any.
    pub(super) far_ways: Mutex<HashMap<[usize; 3], Option<FarWay>>>,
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
    Groups(GroupsPlan),
    Join(JoinPlan),
    Pairs(PairsPlan),
}

impl Kind {
    pub fn is_groups(&self) -> bool {
        matches!(self, Kind::Groups(_))
    }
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
        Nodes { catalog: catalog.clone(), tables, nodes, far_ways: Mutex::default() }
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
                Kind::Groups(GroupsPlan::new(of, self.get(sources[0]), self))
            }
            Some(Derivation::Join(join)) => {
                Kind::Join(JoinPlan::new(join, (id, primary.len()), &sources, self))
            }
            Some(Derivation::Pairs(pairs)) => Kind::Pairs(PairsPlan::new(pairs, &sources, self)),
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
            Some(Derivation::Join(join)) => sketch_of_join(join, columns),
        }
    }
}

pub(super) struct GroupsPlan {
    pub groups: Groups,
    pub key: SmallVec<[Load; 2]>,
    pub linear: Vec<Aggregate>,
    pub picker: Picker,
    /// What tells the group of a source's row.
    pub sketch: Sketch,
    /// Where the rows are found that cross the edges of its window.
    pub timelines: Option<Vec<Timeline>>,
    pub summed_parts: Vec<SummedPart>,
}

impl GroupsPlan {
    pub fn new(derivation: &Derivation, source: &Node, nodes: &Nodes) -> GroupsPlan {
        let groups = derivation.as_groups().expect("it is of groups");
        let of_key = Vec::from_iter(groups.key.iter().flat_map(|expr| expr.columns()));
        // A key's values need not be spelled as its row has them, which an expression might tell.
        let is_plain = groups.key.iter().all(|it| it.as_column().is_some() || it.is_constant());
        let read = derivation.columns_of(groups.source);
        GroupsPlan {
            groups: groups.clone(),
            key: groups.key.iter().map(Load::of).collect(),
            linear: groups.accumulated().into_owned(),
            sketch: if is_plain { source.sketch(&of_key) } else { Sketch::Whole },
            timelines: Timeline::all(groups, &read, nodes),
            summed_parts: SummedPart::all(groups, &nodes.catalog),
            picker: Picker::new(&source.table, read),
        }
    }
}

/// An index in which to find the rows that cross an edge.
pub(super) struct Timeline {
    pub index: IndexId,
    /// The way from the source down to its table: each node, and which of its sources comes next. It is empty if the
    /// index has the source's own rows.
    pub path: Vec<(usize, usize)>,
    pub primary: Vec<usize>,
    pub picker: Picker,
}

impl Timeline {
    /// Those that together have all such rows for `groups`, of whose source some columns are `read`.
    pub fn all(groups: &Groups, read: &[usize], nodes: &Nodes) -> Option<Vec<Timeline>> {
        let (catalog, column) = (&*nodes.catalog, groups.window.as_ref()?.column);
        let of_origin = |origin: Origin| {
            let (need, mut number) = (origin.need(catalog)?, nodes.number_of(groups.source)?);
            let down = |&nth: &usize| {
                let source = nodes.get(number).sources[nth];
                (std::mem::replace(&mut number, source), nth)
            };
            let path = origin.path.iter().map(down).collect();
            Some(Timeline { path, ..Timeline::of((need.table, need.next?), &[], catalog)? })
        };
        let origins =
            groups.origins_of_window(catalog).filter(|_| catalog.is_virtual(groups.source));
        origins
            .and_then(|origins| origins.into_iter().map(of_origin).collect())
            .or_else(|| Some(vec![Timeline::of((groups.source, column), read, catalog)?]))
    }

    fn of(
        (table, column): (TableId, usize),
        read: &[usize],
        catalog: &Catalog,
    ) -> Option<Timeline> {
        let fits = |index: &Index| {
            index.ready
                && !index.is_sparse()
                && index.sort_key(index.columns[0]) == SortKey::ascending(column)
                && read.iter().all(|&column| catalog.holds(index, column))
        };
        let index = catalog.indexes_of(table).iter().find(|index| fits(index))?.id;
        let table = catalog.table(table)?;
        let primary = catalog.primary_key(table).columns.clone();
        let picker = Picker::new(table, read.iter().chain(&primary).copied());
        Some(Timeline { index, path: Vec::new(), primary, picker })
    }
}

pub(super) struct JoinPlan {
    pub parts: Vec<PartPlan>,
    pub computed: SmallVec<[Load; 1]>,
    pub width: usize,
}

/// A [`Part`], in one piece of memory.
pub(super) struct PartPlan {
    /// The number of its node, and what it reads of that.
    pub source: usize,
    pub sketch: Sketch,
    pub key: SmallVec<[usize; 2]>,
    pub null_safe: bool,
    pub filter: Option<Box<Expr>>,
    pub columns: SmallVec<[Load; 4]>,
    /// Where those start.
    pub start: usize,
    /// The parts whose rows give its key. The join's own primary key needs none.
    pub after: Box<[usize]>,
    /// How the rows that refer to it are found, unless that takes an upquery.
    pub link: Option<Link>,
    /// Whether it is worth comparing its old row with its new one, before those rows are looked for.
    pub is_compared: bool,
    /// All that matters of its columns while the join has no cells of its own, if that is less than they are.
    pub visible: Option<Box<[Load]>>,
}

impl JoinPlan {
    /// That for a `join` of these `sources`, which is a `table` whose primary key has so many columns.
    pub fn new(
        join: &StoredJoin,
        (table, primary): (TableId, usize),
        sources: &[usize],
        nodes: &Nodes,
    ) -> JoinPlan {
        let plan = |(nth, part): (usize, &Part)| {
            let given = part.key.iter().filter(|&&column| column >= primary);
            let (source, link) = (nodes.get(sources[nth]), Link::of(join, nth, sources, nodes));
            // A count changes with each of its rows, but whether it is there seldom does.
            let read =
                Vec::from_iter(part.filter.iter().chain(&part.columns).flat_map(Expr::columns));
            let is_steady = read.iter().all(|&column| column < source.primary.len());
            let (is_table, has_list) =
                (matches!(source.kind, Kind::Table), link.as_ref().is_none_or(Link::is_list));
            let is_seen =
                |it: &&Expr| !(it.is_boolean() && Bug::OverlookTestOfPartner.is_planted());
            let visible = visible(join, nth, table, &nodes.catalog);
            PartPlan {
                source: sources[nth],
                sketch: if is_table { source.sketch(&read) } else { Sketch::Whole },
                key: part.key[..].into(),
                null_safe: part.null_safe,
                filter: part.filter.clone().map(Box::new),
                columns: part.columns.iter().map(Load::of).collect(),
                start: join.start_of(nth),
                after: given.map(|&column| part_with(join, column)).collect(),
                link,
                visible: visible.map(|all| all.iter().filter(is_seen).map(Load::of).collect()),
                is_compared: is_table || nth > 0 && is_steady && has_list,
            }
        };
        JoinPlan {
            parts: join.parts.iter().enumerate().map(plan).collect(),
            computed: join.computed.iter().map(Load::of).collect(),
            width: join.start_of(join.parts.len()) + join.computed.len(),
        }
    }
}

/// The number of the part that has a `column` of the join's row.
fn part_with(join: &StoredJoin, column: usize) -> usize {
    (0..join.parts.len()).rfind(|&nth| join.start_of(nth) <= column).expect("the root starts at 0")
}

/// What it takes to work out these `columns` of a join's row.
fn sketch_of_join(join: &StoredJoin, columns: &[usize]) -> Sketch {
    let computed = join.start_of(join.parts.len());
    let mut needed = vec![false; computed + join.computed.len()];
    let (mut parts, mut unvisited) = (vec![false; join.parts.len()], columns.to_vec());
    parts[0] = true;
    while let Some(column) = unvisited.pop() {
        if std::mem::replace(&mut needed[column], true) {
            continue;
        }
        match column.checked_sub(computed) {
            Some(nth) => unvisited.extend(join.computed[nth].columns()),
            None => {
                let nth = part_with(join, column);
                parts[nth] = true;
                unvisited.extend(&join.parts[nth].key);
            }
        }
    }
    Sketch::Parts(needed, parts)
}

/// The way from a partner's row to those of an earlier part.
pub(super) struct Link {
    /// The number of that part.
    pub part: usize,
    /// The columns of the partner's key by which its rows are found.
    pub key: SmallVec<[usize; 2]>,
    /// Whether those are all its columns, in order.
    pub is_whole: bool,
    /// Absent if those are its primary key.
    pub list: Option<Box<LinkList>>,
    /// The columns of the partner's key that are the same for all referrers, and their values.
    pub fixed: Vec<(usize, Key)>,
}

pub(super) struct LinkList {
    pub index: IndexId,
    /// The earlier part's columns that the index starts with, and how to get them.
    pub columns: Vec<usize>,
    pub sketch: Sketch,
    /// The columns that its rows have, if they are a table's.
    pub held: Option<Columns>,
}

impl Link {
    /// The link of part `nth`, unless no index leads from it.
    pub fn of(join: &StoredJoin, nth: usize, sources: &[usize], nodes: &Nodes) -> Option<Link> {
        let key = &join.parts[nth].key;
        let given = |&column: &usize| {
            let part = part_with(join, column);
            (part, &join.parts[part].columns[column - join.start_of(part)])
        };
        let given = Vec::from_iter(key.iter().map(given));
        let fixed = given.iter().enumerate().filter(|(_, (part, _))| *part == 0);
        let fixed = fixed.filter_map(|(at, (_, expr))| Some((at, Key::of([expr.as_literal()?]))));
        // A part of the key may be that of very many rows.
        let is_enough = |places: &Vec<usize>| {
            let is_given = |at| places.contains(&at) || fixed.clone().any(|(it, _)| it == at);
            !places.is_empty() && (0..key.len()).all(is_given)
        };
        let link = |part, places: Vec<usize>, list| Link {
            part,
            is_whole: places.iter().copied().eq(0..key.len()),
            key: places.into(),
            list,
            fixed: fixed.clone().collect(),
        };
        let through = |part: usize| {
            let node = nodes.get(sources[part]);
            let place = |&column: &usize| {
                given.iter().position(|(of, expr)| *of == part && expr.as_column() == Some(column))
            };
            if let Some(key) = node.primary.iter().map(place).collect::<Option<Vec<_>>>() {
                return Some(link(part, key, None));
            }
            let lead = |index: &Index| Vec::from_iter(index.key_columns().iter().map_while(place));
            let indexes =
                nodes.catalog.indexes_of(node.table.id).iter().filter(|index| index.ready);
            let indexes = indexes.filter(|index| !index.is_sparse());
            let index = indexes.rev().max_by_key(|index| lead(index).len())?;
            let key = Some(lead(index)).filter(is_enough)?;
            let columns = index.columns[..key.len()].to_vec();
            let lacks = |it: &usize| {
                !nodes.catalog.holds(index, *it) && !planted::has(Bug::TakeNarrowRowAsWhole)
            };
            let held = matches!(node.kind, Kind::Table)
                .then(|| Columns::without(node.picker.columns.iter().copied().filter(lacks)));
            let list = LinkList { index: index.id, sketch: node.sketch(&columns), columns, held };
            Some(link(part, key, Some(list.into())))
        };
        (0..nth).rev().filter_map(through).max_by_key(|link| (link.list.is_none(), link.key.len()))
    }

    /// Whether following it takes a lookup.
    pub fn is_list(&self) -> bool {
        self.list.is_some()
    }
}

/// For each side, how its rows are listed, unless no index can.
pub(super) struct PairsPlan(pub [Option<SideList>; 2]);

pub(super) struct SideList {
    pub index: IndexId,
    /// Which of the columns that the side is joined on the index starts with.
    pub key: Vec<usize>,
}

impl PairsPlan {
    pub fn new(pairs: &Pairs, sources: &[usize], nodes: &Nodes) -> PairsPlan {
        PairsPlan([0, 1].map(|nth| {
            let (node, joined) = (nodes.get(sources[nth]), pairs.sides[nth].joined_columns());
            let place = |column: &usize| joined.iter().position(|it| it == column);
            let lead = |index: &Index| Vec::from_iter(index.key_columns().iter().map_while(place));
            let indexes = nodes.catalog.indexes_of(node.table.id).iter().filter(|it| it.ready);
            let index = indexes.rev().max_by_key(|index| lead(index).len())?;
            let key = Some(lead(index)).filter(|key| !key.is_empty())?;

            Some(SideList { index: index.id, key })
        }))
    }
}
