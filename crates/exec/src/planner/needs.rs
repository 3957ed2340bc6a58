//! Advises the indexes that materializations need: those at the ends of their upqueries' routes, and those by which a
//! follower finds what a change touches.
//!
//! Every index costs each write of its table, so one is made only if none will do, and in an order that serves as
//! many of the other needs as it can.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use itertools::Itertools;
use weir_expr::SortKey;
use weir_plan::{Catalog, Derivation, Groups, Need, Route, Selection};
use weir_types::{IndexId, TableId};

use super::Planner;
use crate::step::Step;

impl Planner<'_> {
    /// The indexes for the `steps` that read materializations, and for following all the `tables` beneath those.
    pub(super) fn provide_for_upqueries(
        &mut self,
        steps: &[Step],
        tables: &BTreeSet<TableId>,
    ) -> BTreeSet<IndexId> {
        let accesses = steps.iter().flat_map(Step::all).filter_map(Step::access);
        let mut read = BTreeSet::from_iter(accesses.map(|access| (access.index, access.key.len())));
        let rankings = tables.iter().flat_map(|&table| rankings_of(table, &self.catalog)).collect();
        let mut indexes = BTreeSet::new();
        for (index, key) in self.meet(rankings) {
            indexes.insert(index);
            read.insert((index, key));
        }
        let of_reads =
            read.into_iter().flat_map(|(index, key)| needs_of_read(index, key, &self.catalog));
        let of_followers = tables.iter().flat_map(|&table| needs_of_follower(table, &self.catalog));
        let needs = of_reads.chain(of_followers).collect();
        indexes.extend(self.meet(needs).into_iter().map(|(index, _)| index));
        indexes
    }

    /// An index for each need, with how many of its columns will be given.
    fn meet(&mut self, mut needs: Vec<Need>) -> Vec<(IndexId, usize)> {
        needs.sort_by_key(|need| Reverse(need.key.len() + usize::from(need.next.is_some())));
        let find = |need: &Need, catalog: &Catalog| {
            let mut indexes = catalog.indexes_of(need.table).iter();
            indexes.find_map(|index| Some((index.id, need.met_by(index, catalog)?.key.len())))
        };
        let mut met = Vec::new();
        for need in &needs {
            if find(need, &self.catalog).is_none() {
                let is_served = |other: &&Need| {
                    other.table == need.table
                        && other.key.iter().all(|column| need.key.contains(column))
                        && find(other, &self.catalog).is_none()
                };
                let served = needs.iter().filter(is_served).collect_vec();
                let users =
                    |column: &usize| served.iter().filter(|it| it.key.contains(column)).count();
                let key = need.key.iter().copied().sorted_by_key(|column| Reverse(users(column)));
                let suffix = need.suffix.iter().copied().filter(|_| need.next.is_none());
                let columns = key.chain(need.next).chain(suffix).unique().map(SortKey::ascending);
                self.add_index(need.table, &columns.collect_vec());
            }
            met.extend(find(need, &self.catalog));
        }
        met
    }
}

/// For the upquery of a key with so many columns of `index`, if that is of a materialization.
fn needs_of_read(index: IndexId, key: usize, catalog: &Catalog) -> Vec<Need> {
    let index = catalog.index(index).expect("it was planned with this");
    if catalog.is_on_disk(index) {
        return Vec::new();
    }
    if key > 0 {
        return Route::new(catalog, index.table, &index.columns[..key]).needs(catalog);
    }
    // The first rows of all can be walked to, if they are in the order of a column of the root.
    let by_first = Route::new(catalog, index.table, &index.columns[..1]);
    if by_first.driver().is_root { by_first.needs(catalog) } else { Vec::new() }
}

/// The orders of the source in which the next `min` or `max` of a group is found.
fn rankings_of(table: TableId, catalog: &Catalog) -> Vec<Need> {
    let Some(Derivation::Groups(groups)) = derivation_of(table, catalog) else { return Vec::new() };
    let extremes = groups.aggregates.iter().positions(Groups::is_extreme);
    extremes.map(|nth| groups.need_of_extreme(nth, catalog)).collect()
}

/// For a group's old row, the rows that cross the edge of a window, and the rows that refer to a partner.
fn needs_of_follower(table: TableId, catalog: &Catalog) -> Vec<Need> {
    match derivation_of(table, catalog) {
        None => Vec::new(),
        Some(Derivation::Groups(groups)) => {
            let mut needs =
                Route::new(catalog, table, &(0..groups.key.len()).collect_vec()).needs(catalog);
            if let Some(window) = &groups.window {
                let source = catalog.table(groups.source).expect("a source exists");
                let column = Some(window.column);
                let whole = Selection { filter: None, ..groups.selection() };
                needs.push(Need::new(catalog, source, Vec::new(), &whole, column));
                needs.extend(Route::new(catalog, source.id, &[window.column]).needs(catalog));
            }
            needs
        }
        Some(Derivation::Join(join)) => {
            let referrers =
                join.parts[1..].iter().map(|part| Route::new(catalog, table, &part.key));
            referrers.flat_map(|route| route.needs(catalog)).collect()
        }
    }
}

fn derivation_of(table: TableId, catalog: &Catalog) -> Option<&Derivation> {
    catalog.table(table)?.derivation.as_deref()
}
