//! The routes of one version of the catalog. Each is worked out once, when it is first taken.

use std::hash::Hash;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::RwLock;
use weir_plan::{Anchor, Catalog, Derivation, Prefix, Range, Route, RowOrder, Walk, Way};
use weir_types::{HashMap, IndexId, Key, TableId, Value};

use super::in_place::Shortcut;
use super::limits::{AVERAGED_KEYS, GUESSED_COST, MAX_AVERAGED_COST};
use super::outcome::Outcome;

pub(super) struct Routes {
    pub catalog: Arc<Catalog>,
    heads: Memo<(IndexId, usize), Arc<Heads>>,
    shortcuts: Memo<(IndexId, usize), Option<Arc<Shortcut>>>,
    routes: Memo<(TableId, Vec<usize>), Arc<Route>>,
    anchors: Memo<TableId, Option<Arc<Anchor>>>,
}

struct Memo<K, V>(RwLock<HashMap<K, V>>);

impl<K: Eq + Hash, V: Clone> Memo<K, V> {
    fn new() -> Self {
        Memo(RwLock::default())
    }

    fn get(&self, key: K, make: impl FnOnce() -> V) -> V {
        let known = self.0.read().get(&key).cloned();
        known.unwrap_or_else(|| {
            let made = make();
            self.0.write().entry(key).or_insert(made).clone()
        })
    }
}

impl Routes {
    pub fn new(catalog: Arc<Catalog>) -> Routes {
        let (heads, shortcuts) = (Memo::new(), Memo::new());
        Routes { catalog, heads, shortcuts, routes: Memo::new(), anchors: Memo::new() }
    }

    pub fn heads(&self, range: &Range) -> Arc<Heads> {
        self.heads_of(range.index, range.key.columns().count())
    }

    fn heads_of(&self, index: IndexId, columns: usize) -> Arc<Heads> {
        self.heads.get((index, columns), || Arc::new(Heads::new(&self.catalog, index, columns)))
    }

    /// That of keys with so many `columns` of any `index`, unless it is on disk.
    pub fn shortcut(&self, index: IndexId, columns: usize) -> Option<Arc<Shortcut>> {
        self.shortcuts.get((index, columns), || {
            self.catalog.index(index).filter(|it| it.ready && !self.catalog.is_on_disk(it))?;
            self.heads_of(index, columns).shortcut.clone()
        })
    }

    pub fn route(&self, table: TableId, columns: &[usize]) -> Arc<Route> {
        self.routes.get((table, columns.to_vec()), || {
            Route::from_shorter_list(&self.catalog, table, columns)
        })
    }

    pub fn anchor(&self, table: TableId) -> Option<Arc<Anchor>> {
        self.anchors.get(table, || self.route(table, &[]).anchor(&self.catalog).map(Arc::new))
    }

    /// The key that the upquery of `range` looks up first. If it reads every shard, one that stands for the range.
    pub fn first_key(&self, range: &Range) -> Key {
        let key = self.heads(range).route.driver().key_for(&range.key.values());
        let name = || Key::of([Value::Int(i64::from(range.index.0) ^ range.key.digest().0 as i64)]);
        if key.is_empty() { name() } else { key }
    }
}

/// How the keys of one length of one index are computed.
pub(super) struct Heads {
    pub route: Arc<Route>,
    pub order: RowOrder,
    /// Whether a key has one row at most.
    pub is_single: bool,
    /// Whether a head has all its key's rows if they fit. It is of groups of a join, and a change to one that it lacked would
    /// take an upquery for that group.
    pub keeps_all: bool,
    pub walk: Option<Walk>,
    pub shortcut: Option<Arc<Shortcut>>,
    /// A moving sum of what its keys have cost. Absent if a key is one lookup, which brings one row.
    pub costs: Option<AtomicU64>,
}

impl Heads {
    pub fn new(catalog: &Catalog, index: IndexId, columns: usize) -> Heads {
        let index = catalog.index(index).expect("a range is of an index");
        let route = Route::new(catalog, index.table, &index.columns[..columns]);
        let order = RowOrder::of(index, catalog);
        let walk = order.columns.get(columns).and_then(|&next| route.walk(next, catalog));
        let (is_single, is_one_list) =
            (columns == order.columns.len(), route.leaves(false).len() == 1);
        let is_short = is_one_list || is_single && matches!(route.way, Way::Join(_));
        let guess = if is_short { 0 } else { GUESSED_COST * AVERAGED_KEYS };
        let costs = (!is_single || !is_one_list).then(|| guess.into());
        let derivation = catalog.table(index.table).and_then(|it| it.derivation.as_deref());
        let keeps_all = derivation.and_then(Derivation::as_groups).is_some_and(|groups| {
            catalog.is_virtual(groups.source)
                && index.columns.iter().any(|&it| it >= groups.key.len())
        });
        let shortcut =
            Shortcut::of((&route, catalog), (!is_single).then(|| order.clone()), keeps_all);
        Heads { route, keeps_all, is_single, order, walk, shortcut, costs }
    }

    /// What its keys have lately cost, or nothing if no other worker could give one for less.
    pub fn usual_cost(&self) -> u64 {
        self.costs.as_ref().map_or(0, |sum| sum.load(Relaxed) / AVERAGED_KEYS)
    }

    /// Threads may lose each other's counts.
    pub fn note_cost(&self, outcome: &Outcome<Prefix>) {
        let cost = if let Outcome::Done { cost, .. } = outcome { *cost } else { u64::MAX };
        if let Some(sum) = &self.costs {
            let old = sum.load(Relaxed);
            sum.store(old - old / AVERAGED_KEYS + cost.min(MAX_AVERAGED_COST), Relaxed);
        }
    }
}
