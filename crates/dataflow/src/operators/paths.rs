//! Lowers a test of a node's column to one of its sources, through hops where no column of that source is equal.
//!
//! The law: if a row of the source bears on a row of the node at some position, then that row's column is NULL, or the
//! hops lead to it there from the source's row. [Far keys](crate::far) rest on this.
//!
//! A way goes from part to part by the columns on which they are joined, and within a part by hops through the tables beneath
//! it. It crosses only equalities that no NULL meets, so a NULL on the way means that the part at its end is missing. It only goes
//! from a part to an earlier one by which that is found, which must be there if the later is. No way goes through an
//! aggregate or an expression.

use std::cell::Cell;

use smallvec::SmallVec;
use weir_expr::Expr;
use weir_plan::Derivation;
use weir_planted::Bug;
use weir_types::TableId;

use super::nodes::{FarWay, Node, Nodes};
use crate::far::{Hop, Hops, Path};
use crate::limits::{LIST_HOP_COST, MAX_HOPS, MAX_WAY_SEARCHES};
use crate::planted;

/// How a row tells the first columns of the keys that it may reach.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Way {
    pub column: usize,
    /// Absent if the key has that column's value. Otherwise it has NULL, or a value that these lead to from that.
    pub hops: Option<Hops>,
}

impl Way {
    /// What gateways must follow for it from the rows of a `table`, if anything.
    pub fn path_from(&self, table: TableId) -> Option<Path> {
        let hops = self.hops.as_ref().filter(|hops| !hops.is_empty())?.to_vec();
        Some(Path { table, column: self.column.try_into().ok()?, hops })
    }
}

/// The number of one of a node's sources, and a column of that.
type Place = (usize, usize);

impl Nodes {
    /// The way for the rows of source `nth` that leads wherever a `way` for the node's own rows does.
    pub(super) fn lower(&self, number: usize, nth: usize, way: &Way) -> Option<Way> {
        if let Some(column) = self.equal_column(number, nth, way.column) {
            return Some(Way { column, hops: way.hops.clone() });
        }
        let search = || {
            let (search, node) =
                (Search { nodes: self, left: MAX_WAY_SEARCHES.into() }, self.get(number));
            search.between(node, (nth, None), place_of(node, way.column)?)
        };
        let mut known = self.far_ways.lock();
        let (column, mut hops) =
            known.entry([number, nth, way.column]).or_insert_with(search).clone()?;
        hops.extend(way.hops.iter().flatten().copied());
        (hops.len() <= MAX_HOPS).then_some(Way { column, hops: Some(hops) })
    }

    /// The column of source `nth` that a `column` of a node's row is equal to, in any row that bears on that one.
    fn equal_column(&self, number: usize, nth: usize, column: usize) -> Option<usize> {
        let node = self.get(number);
        match node.derivation() {
            Derivation::Join(join) if nth > 0 => {
                let place = join.parts[nth].key.iter().position(|&it| it == column);
                let place = place.or(Bug::GatePartnerByAnyKey.is_planted().then_some(0));
                Some(self.get(node.sources[nth]).primary[place?])
            }
            Derivation::Groups(_) | Derivation::Join(_) => {
                place_of(node, column).filter(|(of, _)| *of == 0).map(|(_, column)| column)
            }
            Derivation::Pairs(pairs) => {
                let (side, carried) = place_of(node, column)?;
                if side == nth {
                    return Some(carried);
                }
                let [theirs, ours] = [side, nth].map(|it| pairs.sides[it].joined_columns());
                Some(ours[theirs.iter().position(|&it| it == carried)?])
            }
        }
    }
}

/// Where a `column` of a node's row is copied from, unless it is computed.
fn place_of(node: &Node, column: usize) -> Option<Place> {
    let (nth, expr) = match node.derivation() {
        Derivation::Groups(groups) => (0, groups.key.get(column)?.clone()),
        Derivation::Join(join) => {
            let parts = join.parts.iter().enumerate();
            let mut all =
                parts.flat_map(|(nth, part)| part.columns.iter().map(move |it| (nth, it)));
            all.nth(column).map(|(nth, expr)| (nth, expr.clone()))?
        }
        Derivation::Pairs(pairs) => pairs.carried(&Expr::Column(column))?,
    };
    Some((nth, expr.as_column()?))
}

/// A search for the cheapest way, which gives up after so many tries.
struct Search<'a> {
    nodes: &'a Nodes,
    left: Cell<usize>,
}

impl Search<'_> {
    /// The hops from one column of a node's row to another, where neither is NULL.
    fn within(&self, node: &Node, from: usize, to: usize) -> Option<Hops> {
        if from == to {
            return Some(Hops::new());
        }
        if node.table.derivation.is_some() {
            let (nth, column) = place_of(node, from)?;
            return Some(self.between(node, (nth, Some(column)), place_of(node, to)?)?.1);
        }
        let hop = |from: usize, to: usize| {
            let (from, to) = (from.try_into().ok()?, to.try_into().ok()?);
            Some(Hop { table: node.table.id, from, to })
                .filter(|it| it.index(&self.nodes.catalog).is_some())
        };
        match (hop(from, to), &node.primary[..]) {
            (Some(hop), _) => Some(Hops::from_elem(hop, 1)),
            (None, &[id]) => Some([hop(from, id)?, hop(id, to)?].into()),
            (None, _) => None,
        }
    }

    /// The column to start from in one source of a node, and the hops from there `to` a place. That column may be `given`.
    fn between(
        &self,
        node: &Node,
        (nth, given): (usize, Option<usize>),
        to: Place,
    ) -> Option<FarWay> {
        self.left.set(self.left.get().checked_sub(1)?);
        let later = nth.max(to.0);
        let source = self.nodes.get(node.sources[later]);
        if nth == to.0 {
            let column = given.unwrap_or(to.1);
            return Some((column, self.within(source, column, to.1)?));
        }
        let by = |(own, earlier): (usize, Place)| {
            let (column, mut first, then) = if later == nth {
                let column = given.unwrap_or(own);
                let (_, then) = self.between(node, (earlier.0, Some(earlier.1)), to)?;
                (column, self.within(source, column, own)?, then)
            } else {
                let (column, first) = self.between(node, (nth, given), earlier)?;
                (column, first, self.within(source, own, to.1)?)
            };
            first.extend(then);
            (first.len() <= MAX_HOPS).then_some((column, first))
        };
        let cost = |hop: &Hop| if hop.is_single(&self.nodes.catalog) { 1 } else { LIST_HOP_COST };
        let ways = self.equalities(node, later).into_iter().filter_map(by);
        ways.min_by_key(|(_, hops)| hops.iter().map(cost).sum::<usize>())
    }

    /// The columns by which source `nth` is found, each with the earlier one that it is equal to. NULL meets none of these.
    fn equalities(&self, node: &Node, nth: usize) -> SmallVec<[(usize, Place); 2]> {
        match node.derivation() {
            Derivation::Groups(_) => SmallVec::new(),
            Derivation::Join(join) => {
                let (part, source) = (&join.parts[nth], self.nodes.get(node.sources[nth]));
                let is_strict = |&(&own, &earlier): &(&usize, &usize)| {
                    !part.null_safe
                        || self.is_never_null(source, own)
                        || self.is_never_null(node, earlier)
                        || planted::has(Bug::HopFromNull)
                };
                let pairs = source.primary.iter().zip(&part.key).filter(is_strict);
                pairs.filter_map(|(&own, &earlier)| Some((own, place_of(node, earlier)?))).collect()
            }
            Derivation::Pairs(pairs) => {
                let [first, second] = pairs.sides.each_ref().map(|side| side.joined_columns());
                second.into_iter().zip(first).map(|(own, earlier)| (own, (0, earlier))).collect()
            }
        }
    }

    fn is_never_null(&self, node: &Node, column: usize) -> bool {
        let Some(derivation) = node.table.derivation.as_deref() else {
            return node.table.columns[column].not_null;
        };
        place_of(node, column).is_some_and(|(nth, column)| {
            let may_be_missing = nth > 0 && matches!(derivation, Derivation::Join(_));
            !may_be_missing && self.is_never_null(self.nodes.get(node.sources[nth]), column)
        })
    }
}
