//! Routes: how an upquery gets from a key of a materialization to the indexes on disk.
//!
//! A route finds the rows of a table at which some expressions, its *pins*, have given values. It carries each pin
//! down through the derivations for as far as that is a copy of something below. Every route is right, whatever
//! indexes there are: what no index can look up is tested. So a route says which indexes it [needs](Need) in order
//! to be cheap, and the advisor makes those.

mod access;
mod computed;
mod early;
mod origin;
mod pairs;
mod referrers;

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use weir_expr::{Expr, SortKey};
use weir_types::{IndexId, Key, TableId, Value};

pub use self::access::{Access, Given, Need};
use self::access::{IDENTIFIER, selectivity};
pub use self::origin::Origin;
pub(crate) use self::origin::alternatives;
pub use self::pairs::Pairing;
use crate::{Catalog, Derivation, Groups, Index, Reduce, RowOrder, Selection, StoredJoin, Table};

/// A way to find rows. It is followed for many *probes* at once, each of which has a value for every pin.
#[derive(Debug, Serialize, Deserialize)]
pub struct Route {
    /// The table, which may be a materialization.
    pub table: Arc<Table>,
    /// Expressions over its row. NULL matches NULL.
    pub pins: Vec<Expr>,
    /// What is made of the rows that are found.
    pub selection: Arc<Selection>,
    /// Whether the selection's filter reads the window time.
    pub is_timed: bool,
    /// How they are found.
    pub way: Way,
}

/// How a [`Route`] finds its rows.
#[derive(Debug, Serialize, Deserialize)]
pub enum Way {
    /// They are in an index on disk, whose replicas apply the selection.
    Index(Access),
    /// They are the groups that this route makes of the source.
    Groups(Carried),
    /// They are the root's rows, each with its partners.
    Join(Box<Joining>),
    /// A partner has the pins. Its rows are found first, and then the join's rows that refer to each.
    Referrers(Box<Referring>),
    /// No pin leads to an index, and the groups may be too many to hold. They are found one anchor at a time.
    Each(Anchor),
    /// They are the rows of one side of a many-to-many join, each with its list in the other.
    Pairs(Box<Pairing>),
    /// Two routes find them, and each probe takes the one that starts from the shorter list.
    Either([Arc<Route>; 2]),
}

/// A route to a source.
#[derive(Debug, Serialize, Deserialize)]
pub struct Carried {
    /// For each of its pins, which of the outer route's that is.
    pub places: Vec<usize>,
    /// The route.
    pub route: Arc<Route>,
}

/// See [`Way::Join`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Joining {
    /// Gives what is kept of the root.
    pub root: Carried,
    /// The partners that must be looked up, each with a route by its primary key. Those of one round need only
    /// the columns of earlier rounds.
    pub rounds: Vec<Vec<(usize, Arc<Route>)>>,
    /// The other partners, whose columns follow the pins' values in a probe.
    pub known: Vec<usize>,
}

/// See [`Way::Referrers`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Referring {
    /// Gives the partner's primary key, and then what is kept of it.
    pub partner: Carried,
    /// Which part that is.
    pub nth: usize,
    /// The outer pins that are not the partner's.
    pub others: Vec<usize>,
    /// Its probes have the partner's key, those other pins, the partners known so far, and this partner.
    pub then: Arc<Route>,
    /// For a probe that has only NULL for the partner, as do the rows that lack one. It has the outer pins, and
    /// is absent if the selection drops those rows.
    pub otherwise: Option<Arc<Route>>,
}

/// A column of a materialization's primary key whose values are, apart from NULL, among those of the first column
/// of an index on disk. So the shards of that index divide the materialization's rows.
#[derive(Debug, Serialize, Deserialize)]
pub struct Anchor {
    /// The column.
    pub column: usize,
    /// Has no pins, and makes a group of each value.
    pub values: Arc<Route>,
    /// Its pins are the column, and then the outer ones.
    pub then: Arc<Route>,
}

/// A way to find a key's rows in order, so that the first few cost no more than themselves: an index on disk has
/// the values of the next column in that order.
#[derive(Debug)]
pub struct Walk {
    /// The index, and its key, from the outer pins.
    pub access: Access,
    /// Its order, in which that column follows the key.
    pub order: RowOrder,
    /// Its pins are the outer ones, and then that column.
    pub then: Arc<Route>,
}

/// The index that a route reads first.
pub struct Driver<'r> {
    /// The route to its table.
    pub route: &'r Route,
    /// How it is read.
    pub access: &'r Access,
    /// For each pin of that route, which of the outermost that is.
    places: Vec<usize>,
    /// Whether every row that is found comes from one of its rows, as opposed to referring to one.
    pub is_root: bool,
}

impl Route {
    /// For the whole rows of `table` that have given values in `columns`. The most selective should come first.
    pub fn new(catalog: &Catalog, table: TableId, columns: &[usize]) -> Arc<Route> {
        let pins = columns.iter().copied().map(Expr::Column).collect();
        Router(catalog).route(table, pins, Arc::default())
    }

    /// The index that it reads first.
    pub fn driver(&self) -> Driver<'_> {
        let (carried, is_root) = match &self.way {
            Way::Index(access) => {
                let places = (0..self.pins.len()).collect();
                return Driver { route: self, access, places, is_root: true };
            }
            Way::Each(anchor) => return anchor.values.driver(),
            Way::Groups(source) => (source, true),
            Way::Join(joining) => (&joining.root, true),
            Way::Referrers(referring) => (&referring.partner, false),
            Way::Pairs(pairing) => (&pairing.first, false),
            Way::Either([usual, _]) => return usual.driver(),
        };
        let mut driver = carried.route.driver();
        driver.places.iter_mut().for_each(|place| *place = carried.places[*place]);
        Driver { is_root: is_root && driver.is_root, ..driver }
    }

    /// Each route within it that reads an index, the driver's first. One that only NULL can take is left out
    /// unless it `is_for_nulls` too.
    pub fn leaves(&self, is_for_nulls: bool) -> Vec<&Route> {
        let inner: Vec<&Arc<Route>> = match &self.way {
            Way::Index(_) => return vec![self],
            Way::Groups(source) => vec![&source.route],
            Way::Join(joining) => {
                let partners = joining.rounds.iter().flatten().map(|(_, route)| route);
                [&joining.root.route].into_iter().chain(partners).collect()
            }
            Way::Referrers(referring) => {
                let otherwise = referring.otherwise.iter().filter(|_| is_for_nulls);
                [&referring.partner.route, &referring.then].into_iter().chain(otherwise).collect()
            }
            Way::Each(anchor) => vec![&anchor.values, &anchor.then],
            Way::Pairs(pairing) => vec![&pairing.first.route, &pairing.second.route],
            Way::Either(routes) => routes.iter().collect(),
        };
        inner.into_iter().flat_map(|route| route.leaves(is_for_nulls)).collect()
    }

    /// Every index that an upquery of a key with so many `columns` of `index` may read.
    pub fn indexes_beneath(index: &Index, columns: usize, catalog: &Catalog) -> BTreeSet<IndexId> {
        let route = Route::new(catalog, index.table, &index.columns[..columns]);
        let next = RowOrder::of(index, catalog).columns.get(columns).copied();
        let walk = next.and_then(|next| route.walk(next, catalog));
        let anchor = (columns == 0).then(|| route.anchor(catalog)).flatten();
        let of_anchor = anchor.iter().flat_map(|anchor| [&anchor.values, &anchor.then]);
        let routes = of_anchor.chain(walk.iter().map(|walk| &walk.then)).chain([&route]);
        let leaves = routes.flat_map(|route| route.leaves(true));
        let walked = walk.iter().map(|walk| walk.access.index);
        leaves.map(|leaf| leaf.driver().access.index).chain(walked).collect()
    }

    /// The indexes that would let it look up all that it otherwise tests.
    pub fn needs(&self, catalog: &Catalog) -> Vec<Need> {
        self.leaves(false).into_iter().filter_map(|leaf| Need::of(leaf, catalog)).collect()
    }

    /// A way to find its rows in the order of `next`, if there is one.
    pub fn walk(&self, next: SortKey, catalog: &Catalog) -> Option<Walk> {
        (next == SortKey::ascending(next.column)).then_some(())?;
        let pins = self.pins.iter().cloned().chain([Expr::Column(next.column)]).collect();
        let then = Router(catalog).route(self.table.id, pins, self.selection.clone());
        let Driver { route, access, places, is_root: true } = then.driver() else { return None };
        let walked = places.iter().position(|&place| place == self.pins.len())?;
        access.key.contains(&Given::Pin(walked)).then_some(())?;
        let access = Access::in_order_of(route, walked, catalog)?;
        let outer = |given: &Given| match given {
            Given::Pin(pin) => Given::Pin(places[*pin]),
            literal @ Given::Literal(_) => literal.clone(),
        };
        let key = Vec::from_iter(access.key.iter().map(outer));
        let access = Access { index: access.index, key, untested: Vec::new(), sorted_by: None };
        (access.pins_in_key() >= self.driver().access.pins_in_key()).then_some(())?;
        let order = RowOrder::of(catalog.index(access.index)?, catalog);
        Some(Walk { access, order, then })
    }

    /// The anchor of its table, if that has one.
    pub fn anchor(&self, catalog: &Catalog) -> Option<Anchor> {
        Router(catalog).anchor(&self.table, &self.pins, &self.selection)
    }
}

impl Driver<'_> {
    /// The pin of the outermost route whose value says which shard it reads, if any does.
    pub fn sharding_pin(&self) -> Option<usize> {
        let Given::Pin(pin) = self.access.key.first()? else { return None };
        Some(self.places[*pin])
    }

    /// Which pin of the outermost route one of its own is.
    pub fn outer_pin(&self, pin: usize) -> usize {
        self.places[pin]
    }

    /// The key that it reads for a probe of the outermost route.
    pub fn key_for(&self, values: &[Value]) -> Key {
        self.access.key_for(&Vec::from_iter(self.places.iter().map(|&at| values[at].clone())))
    }
}

#[derive(Clone, Copy)]
struct Router<'c>(&'c Catalog);

impl Router<'_> {
    fn table(self, id: TableId) -> Arc<Table> {
        self.0.table(id).expect("a source exists").clone()
    }

    fn route(self, table: TableId, pins: Vec<Expr>, selection: Arc<Selection>) -> Arc<Route> {
        let table = self.table(table);
        let way = match (Access::on_disk(self.0, &table, &pins, &selection), &table.derivation) {
            (Some(access), _) => {
                let computed =
                    computed::through_projection(self.0, (&table, &access), &pins, &selection);
                let Some(computed) = computed.filter(|_| table.derivation.is_none()) else {
                    return finished(table, pins, selection, Way::Index(access));
                };
                return computed;
            }
            (None, derivation) => match derivation.as_deref().expect("a table is on disk") {
                Derivation::Groups(groups) => self.groups(&table, groups, &pins, &selection),
                Derivation::Join(join) => {
                    return self.join_from_either((&table, join), pins, selection);
                }
                Derivation::Pairs(pairs) => return self.pairs((&table, pairs), pins, selection),
            },
        };
        finished(table, pins, selection, way)
    }

    /// A route to `source`, with each of the `pins` that can be `carried` to it.
    fn carry(
        self,
        source: TableId,
        pins: &[Expr],
        carried: impl Fn(&Expr) -> Option<Expr>,
        selection: Selection,
    ) -> Carried {
        let carried = pins.iter().enumerate().filter_map(|(at, pin)| Some((at, carried(pin)?)));
        let (places, pins) = carried.unzip();
        Carried { places, route: self.route(source, pins, Arc::new(selection)) }
    }

    fn groups(
        self,
        table: &Table,
        groups: &Groups,
        pins: &[Expr],
        selection: &Arc<Selection>,
    ) -> Way {
        let source = self.carry(groups.source, pins, |pin| groups.carried(pin), groups.selection());
        let leads = |pin: &Expr| selectivity(self.0, table, pin) > 0;
        if !matches!(source.route.way, Way::Index(_))
            && !pins.iter().any(leads)
            && let Some(anchor) = self.anchor(table, pins, selection)
        {
            return Way::Each(anchor);
        }
        Way::Groups(source)
    }

    fn anchor(self, table: &Table, pins: &[Expr], selection: &Arc<Selection>) -> Option<Anchor> {
        self.0.primary_key(table).columns.iter().find_map(|&column| {
            let pin = Expr::Column(column);
            (selectivity(self.0, table, &pin) > 0).then_some(())?;
            let alone = self.route(table.id, vec![pin.clone()], Arc::default());
            let Driver { route: leaf, access, .. } = alone.driver();
            let &Given::Pin(first) = access.key.first()? else { return None };
            let distinct = Selection {
                filter: leaf.selection.filter.clone(),
                project: Some(vec![leaf.pins[first].clone()]),
                reduce: Reduce::Aggregate { group: vec![0], aggregates: Vec::new() },
            };
            let (key, untested, sorted_by) = (Vec::new(), Vec::new(), Some(vec![0]));
            let way = Way::Index(Access { index: access.index, key, untested, sorted_by });
            let values = finished(leaf.table.clone(), Vec::new(), Arc::new(distinct), way);
            let then = self.route(table.id, [&[pin], pins].concat(), selection.clone());
            Some(Anchor { column, values, then })
        })
    }

    /// If two parts have pins, either may be read first. No index is made for the sake of that choice.
    fn join_from_either(
        self,
        (table, join): (&Arc<Table>, &StoredJoin),
        pins: Vec<Expr>,
        selection: Arc<Selection>,
    ) -> Arc<Route> {
        let from = |nth| self.join_from(nth, (table, join), pins.clone(), selection.clone(), &[]);
        let first = self.first_part(table, join, &pins);
        // Only a group is sought by two values that may each be common. A ranking's further pins are mostly its filters.
        if !matches!(selection.reduce, Reduce::Aggregate { .. }) {
            return from(first);
        }
        let leading = pins.iter().filter(|pin| selectivity(self.0, table, pin) > 0);
        let parts = leading.filter_map(|pin| Some(join.carried(pin)?.0));
        let is_keyed = |leaf: &&Route| {
            let index = self.0.index(leaf.driver().access.index).expect("it was just chosen");
            Need::of(leaf, self.0).is_some_and(|need| need.met_by(index, self.0).is_some())
        };
        // A probe for NULL must not come to scan the root for the rows that lack a partner.
        let is_cheap = |other: &Arc<Route>| other.leaves(true).iter().all(is_keyed);
        match parts.filter(|&nth| nth != first).map(from).find(is_cheap) {
            Some(other) => self.either(from(first), other),
            None => from(first),
        }
    }

    /// Only the `leading` pins may decide which part is read first. The parts that are `known` come with the probes.
    fn join(
        self,
        (table, join): (&Arc<Table>, &StoredJoin),
        (pins, leading): (Vec<Expr>, usize),
        selection: Arc<Selection>,
        known: &[usize],
    ) -> Arc<Route> {
        let first = self.first_part(table, join, &pins[..leading]);
        self.join_from(first, (table, join), pins, selection, known)
    }

    fn join_from(
        self,
        first: usize,
        (table, join): (&Arc<Table>, &StoredJoin),
        pins: Vec<Expr>,
        selection: Arc<Selection>,
        known: &[usize],
    ) -> Arc<Route> {
        let way = match first {
            0 => Way::Join(Box::new(self.joining(join, (&pins, &selection), known))),
            nth => {
                let part = &join.parts[nth];
                let primary = &self.0.primary_key(&self.table(part.table)).columns;
                let project = primary.iter().copied().map(Expr::Column).chain(part.columns.clone());
                let kept = kept(join.filter_of_first(nth, &selection), project.collect());
                let partner = self.carry(part.table, &pins, |pin| join.carried_to(nth, pin), kept);
                let others =
                    Vec::from_iter((0..pins.len()).filter(|it| !partner.places.contains(it)));
                let key = part.key.iter().copied().map(Expr::Column);
                let inner = key.chain(others.iter().map(|&at| pins[at].clone())).collect();
                let (inner, all_known) = ((inner, part.key.len()), [known, &[nth]].concat());
                let then = self.join((table, join), inner, selection.clone(), &all_known);
                let marker = Expr::Column(join.start_of(nth));
                let mut tests = selection.filter.iter().flat_map(Expr::conjuncts);
                let otherwise = (!tests.any(|test| *test == marker))
                    .then(|| self.join((table, join), (pins.clone(), 0), selection.clone(), known));
                Way::Referrers(Box::new(Referring { partner, nth, others, then, otherwise }))
            }
        };
        finished(table.clone(), pins, selection, way)
    }

    /// The part that has the most selective of `pins`. Of identifiers the root's is taken, which saves a round.
    fn first_part(self, table: &Table, join: &StoredJoin, pins: &[Expr]) -> usize {
        let key_columns = self.0.primary_key(table).columns.len();
        if (0..key_columns).all(|column| pins.contains(&Expr::Column(column))) {
            return 0;
        }
        let weighed = pins.iter().filter_map(|pin| {
            let (nth, _) = join.carried(pin)?;
            let weight = selectivity(self.0, table, pin);
            (weight > 0).then_some(((weight, weight == IDENTIFIER && nth == 0), nth))
        });
        // The last of equals is taken.
        weighed.rev().max_by_key(|(weight, _)| *weight).map_or(0, |(_, nth)| nth)
    }

    fn joining(
        self,
        join: &StoredJoin,
        (pins, selection): (&[Expr], &Selection),
        known: &[usize],
    ) -> Joining {
        let first = kept(join.filter_of_first(0, selection), join.parts[0].columns.clone());
        let root = self.carry(join.parts[0].table, pins, |pin| join.carried_to(0, pin), first);
        // A partner that must be computed waits for those on disk that may drop its row.
        let is_computed = |nth: usize| self.0.is_virtual(join.parts[nth].table);
        let soonest = join.depths(known, |_| 0);
        let sieves = (1..join.parts.len()).filter(|&it| !is_computed(it));
        let sieves = sieves.filter(|&it| join.is_selective(it, selection));
        let sifted = sieves.map(|nth| soonest[nth]).max().unwrap_or(0);
        let depths = join.depths(known, |nth| if is_computed(nth) { sifted } else { 0 });
        let mut rounds = vec![Vec::new(); depths.iter().copied().max().unwrap_or(0)];
        for (nth, part) in join.parts.iter().enumerate().filter(|(nth, _)| depths[*nth] > 0) {
            let primary = self.0.primary_key(&self.table(part.table)).columns.iter();
            let pins = primary.copied().map(Expr::Column).collect();
            let kept = Arc::new(kept(part.filter.clone(), part.columns.clone()));
            rounds[depths[nth] - 1].push((nth, self.route(part.table, pins, kept)));
        }
        rounds.retain(|round| !round.is_empty());
        Joining { root, rounds, known: known.to_vec() }
    }
}

fn kept(filter: Option<Expr>, project: Vec<Expr>) -> Selection {
    Selection { filter, project: Some(project), reduce: Reduce::Rows }
}

fn finished(table: Arc<Table>, pins: Vec<Expr>, selection: Arc<Selection>, way: Way) -> Arc<Route> {
    let is_timed = selection.filter.as_ref().is_some_and(Expr::uses_now);
    Arc::new(Route { table, pins, selection, is_timed, way })
}

impl Groups {
    /// `pin` as an expression over the source's row, if it is a column of the key that is not constant.
    fn carried(&self, pin: &Expr) -> Option<Expr> {
        self.key.get(pin.as_column()?).filter(|expr| !expr.is_constant()).cloned()
    }
}

impl StoredJoin {
    /// The part that has `column`. It is past the last for a computed one.
    pub fn part_of(&self, column: usize) -> usize {
        let ends = (1..=self.parts.len()).map(|nth| self.start_of(nth));
        ends.take_while(|&end| end <= column).count()
    }

    /// How many rounds come before each part's columns are there, if each partner `waits` for at least so many.
    fn depths(&self, known: &[usize], waits: impl Fn(usize) -> usize) -> Vec<usize> {
        let mut depths = vec![0];
        for (nth, part) in self.parts.iter().enumerate().skip(1) {
            let before = part.key.iter().map(|&it| depths[self.part_of(it)]);
            let depth = 1 + before.fold(waits(nth), usize::max);
            depths.push(if known.contains(&nth) { 0 } else { depth });
        }
        depths
    }

    /// A part whose row alone decides `pin`, and the expression over that row. A partner that is missing gives NULL.
    fn carried(&self, pin: &Expr) -> Option<(usize, Expr)> {
        let width = self.start_of(self.parts.len());
        let pin = pin.replace_columns(|column| match column.checked_sub(width) {
            Some(nth) => self.computed[nth].clone(),
            None => Expr::Column(column),
        });
        let (nth, carried) = match self.part_of(*pin.columns().last()?) {
            0 => (0, pin.substitute(&self.parts[0].columns)),
            nth => (nth, self.parts[nth].columns[pin.as_column()? - self.start_of(nth)].clone()),
        };
        (!carried.is_constant()).then_some((nth, carried))
    }

    fn carried_to(&self, nth: usize, pin: &Expr) -> Option<Expr> {
        self.carried(pin).filter(|(part, _)| *part == nth).map(|(_, pin)| pin)
    }
}
