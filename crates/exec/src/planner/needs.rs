//! Advises the indexes that materializations need: those at the ends of their upqueries' routes, and those by which a
//! follower finds what a change touches.
//!
//! Every index costs each write of its table, so one is made only if none will do, and in an order that serves as
//! many of the other needs as it can.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
use weir_expr::{Expr, SortKey};
use weir_plan::{Catalog, Derivation, Driver, Groups, Need, Origin, Route, StoredJoin};
use weir_types::{IndexId, TableId};

use super::Planner;
use super::held::Uses;
use crate::step::{Access, Step};

impl Planner<'_> {
    /// Adds to `uses` the indexes for the `steps` that read materializations, and for following all the `tables` beneath those.
    pub(super) fn provide_for_upqueries(
        &mut self,
        steps: &[Step],
        tables: &BTreeSet<TableId>,
        uses: &mut Uses,
    ) {
        let accesses = steps.iter().flat_map(Step::all).filter_map(Step::access);
        let mut read = BTreeSet::from_iter(accesses.map(|it| (it.index, leading_values(it))));
        let rankings = tables.iter().flat_map(|&table| rankings_of(table, &self.catalog)).collect();
        read.extend(self.meet(rankings, uses));
        let lists = tables.iter().flat_map(|&table| lists_of_referrers(table, &self.catalog));
        self.meet(lists.collect(), uses);
        // An expression gets a computed index first, which the routes then take.
        for (route, is_read) in self.routes(&read, tables) {
            for leaf in route.leaves(false) {
                let is_wanted = is_read || route.needs(&self.catalog).is_empty();
                if let Some((projection, key)) =
                    leaf.wanted_projection(&self.catalog).filter(|_| is_wanted)
                {
                    self.add_computed_index(projection, &key);
                }
            }
        }
        let routes = self.routes(&read, tables).into_iter();
        let of_windows = tables.iter().flat_map(|&table| needs_of_window(table, &self.catalog));
        let needs =
            routes.flat_map(|(route, _)| route.needs(&self.catalog)).chain(of_windows).collect();
        self.meet(needs, uses);
    }

    /// Those of the keys that are `read`, each an index and a length, and then those that followers take.
    fn routes(
        &self,
        read: &BTreeSet<(IndexId, usize)>,
        tables: &BTreeSet<TableId>,
    ) -> Vec<(Arc<Route>, bool)> {
        let of_reads =
            read.iter().filter_map(|&(index, key)| route_of_read(index, key, &self.catalog));
        let of_followers =
            tables.iter().flat_map(|&table| routes_of_follower(table, &self.catalog));
        of_reads
            .map(|route| (route, true))
            .chain(of_followers.map(|route| (route, false)))
            .collect()
    }

    fn add_computed_index(&mut self, projection: StoredJoin, key: &[usize]) {
        let table = self.find_or_add_join(projection).expect("there is an advisor");
        if !self.catalog.indexes_of(table).iter().any(|index| index.leads_with(key)) {
            self.add_index(table, &key.iter().copied().map(SortKey::ascending).collect_vec());
        }
    }

    /// An index for each need, with how many of its columns will be given.
    fn meet(&mut self, mut needs: Vec<Need>, uses: &mut Uses) -> Vec<(IndexId, usize)> {
        needs.sort_by_key(|need| Reverse(need.key.len() + usize::from(need.next.is_some())));
        let find = |need: &Need, this: &Self| {
            let (indexes, columns) =
                (this.catalog.indexes_of(need.table).iter(), need.columns(&this.catalog));
            let fitting =
                indexes.filter_map(|it| Some((it.id, need.met_by(it, &this.catalog)?.key.len())));
            fitting.min_by_key(|(id, _)| {
                this.advisor.as_ref().is_some_and(|it| it.would_widen(*id, &columns))
            })
        };
        let mut met = Vec::new();
        for need in &needs {
            if find(need, self).is_none() {
                let is_served = |other: &&Need| {
                    other.table == need.table
                        && other.key.iter().all(|column| need.key.contains(column))
                        && find(other, self).is_none()
                };
                let served = needs.iter().filter(is_served).collect_vec();
                let users =
                    |column: &usize| served.iter().filter(|it| it.key.contains(column)).count();
                let key = need.key.iter().copied().sorted_by_key(|column| Reverse(users(column)));
                let suffix = need.suffix.iter().copied().filter(|_| need.next.is_none());
                let columns = key.chain(need.next).chain(suffix).unique().map(SortKey::ascending);
                self.add_index(need.table, &columns.collect_vec());
            }
            let found = find(need, self);
            met.extend(found.inspect(|(index, _)| uses.add(*index, need.columns(&self.catalog))));
        }
        met
    }
}

/// How many columns of its key an upquery should be able to look up. The constants that end a key are the view's own
/// tests. The rows under the rest can be put to those, with no index of their own.
fn leading_values(access: &Access) -> usize {
    let last = access.key.iter().rposition(|(value, _)| value.as_literal().is_none());
    last.map_or(access.key.len(), |last| last + 1)
}

/// That of a key with so many columns of `index`, if that is of a materialization.
fn route_of_read(index: IndexId, key: usize, catalog: &Catalog) -> Option<Arc<Route>> {
    let index = catalog.index(index).filter(|index| !catalog.is_on_disk(index))?;
    let route = Route::new(catalog, index.table, &index.columns[..key.max(1)]);
    // The first rows of all can be walked to, if they are in the order of a column of the root.
    let can_walk = |driver: Driver| {
        driver.is_root && driver.route.pins.iter().all(|it| it.as_column().is_some())
    };
    (key > 0 || can_walk(route.driver())).then_some(route)
}

/// The orders of the source in which the next `min` or `max` of a group is found.
fn rankings_of(table: TableId, catalog: &Catalog) -> Vec<Need> {
    let Some(Derivation::Groups(groups)) = derivation_of(table, catalog) else { return Vec::new() };
    let extremes = groups.aggregates.iter().positions(Groups::is_extreme);
    extremes.map(|nth| groups.need_of_extreme(nth, catalog)).collect()
}

/// The indexes of groups in which a join finds the rows that refer to a partner. They take no room, and let a follower
/// keep such lists, where it would otherwise compute the join's rows for each change.
fn lists_of_referrers(table: TableId, catalog: &Catalog) -> Vec<Need> {
    let Some(Derivation::Join(join)) = derivation_of(table, catalog) else { return Vec::new() };
    let (root, partners) = join.parts.split_first().expect("it has a root");
    let Some(Derivation::Groups(groups)) = derivation_of(root.table, catalog) else {
        return Vec::new();
    };
    let source = catalog.table(root.table).expect("a source exists");
    let need = |key: &[usize]| {
        let is_grouped = |pin: &&Expr| pin.as_column().is_some_and(|it| it < groups.key.len());
        let pins = key.iter().map(|&column| root.columns.get(column).filter(is_grouped).cloned());
        let need =
            Need::new(catalog, source, pins.collect::<Option<_>>()?, &Default::default(), None);
        (need.key.len() == key.len()).then_some(need)
    };
    partners.iter().filter_map(|partner| need(&partner.key)).collect()
}

/// For a group's old row, the rows that cross the edge of a window, and the rows that refer to a partner.
fn routes_of_follower(table: TableId, catalog: &Catalog) -> Vec<Arc<Route>> {
    match derivation_of(table, catalog) {
        None => Vec::new(),
        Some(Derivation::Groups(groups)) => {
            let old = Route::new(catalog, table, &(0..groups.key.len()).collect_vec());
            let origins = groups.origins_of_window(catalog).unwrap_or_default();
            origins.iter().map(|origin| origin.route(catalog)).chain([old]).collect()
        }
        Some(Derivation::Join(join)) => {
            join.parts[1..].iter().map(|part| Route::new(catalog, table, &part.key)).collect()
        }
        Some(Derivation::Pairs(pairs)) => pairs
            .sides
            .iter()
            .map(|it| Route::new(catalog, it.table, &it.joined_columns()))
            .collect(),
    }
}

/// The orders in which rows cross the edge of a window: those of the tables that its values come from, or else that
/// of its source.
fn needs_of_window(table: TableId, catalog: &Catalog) -> Vec<Need> {
    let Some(Derivation::Groups(groups @ Groups { window: Some(window), .. })) =
        derivation_of(table, catalog)
    else {
        return Vec::new();
    };
    let source = catalog.table(groups.source).expect("a source exists");
    let origins = groups.origins_of_window(catalog).filter(|_| source.derivation.is_some());
    let needs = |origins: Vec<Origin>| origins.iter().map(|origin| origin.need(catalog)).collect();
    origins.and_then(needs).unwrap_or_else(|| {
        vec![Need::new(catalog, source, Vec::new(), &groups.selection(), Some(window.column))]
    })
}

fn derivation_of(table: TableId, catalog: &Catalog) -> Option<&Derivation> {
    catalog.table(table)?.derivation.as_deref()
}
