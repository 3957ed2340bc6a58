//! The routes of one version of the catalog. Each is worked out once, when it is first taken.

use std::hash::Hash;
use std::sync::Arc;

use parking_lot::RwLock;
use weir_plan::{Anchor, Catalog, Range, Route};
use weir_types::{HashMap, IndexId, TableId};

use super::head::Heads;

pub(super) struct Routes {
    pub catalog: Arc<Catalog>,
    heads: Memo<(IndexId, usize), Arc<Heads>>,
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
        Routes { catalog, heads: Memo::new(), routes: Memo::new(), anchors: Memo::new() }
    }

    pub fn heads(&self, range: &Range) -> Arc<Heads> {
        let (index, columns) = (range.index, range.key.columns().count());
        self.heads.get((index, columns), || Arc::new(Heads::new(&self.catalog, index, columns)))
    }

    pub fn route(&self, table: TableId, columns: &[usize]) -> Arc<Route> {
        self.routes.get((table, columns.to_vec()), || Route::new(&self.catalog, table, columns))
    }

    pub fn anchor(&self, table: TableId) -> Option<Arc<Anchor>> {
        self.anchors.get(table, || self.route(table, &[]).anchor(&self.catalog).map(Arc::new))
    }
}
