//! Tells whether a change of the schema could change a query's plan.
//!
//! Every step of every migration makes a new catalog, and nearly all of those leave nearly all plans alone.
//! To plan a site's few hundred statements again each time would hold up all of its readers at once.

use std::cell::RefCell;
use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use itertools::{EitherOrBoth, Itertools};
use weir_plan::{Catalog, Index, Object, Plan, Table};
use weir_types::{TableId, ViewId};

use crate::step::Access;

/// The relations that a plan was made from.
pub(crate) struct Basis {
    views: BTreeSet<ViewId>,
    /// The tables that the query and those views name, and all that the plan reads.
    tables: BTreeSet<TableId>,
}

impl Basis {
    /// That of the steps that compute `plan` in `catalog`, by these `accesses`.
    pub fn of(plan: &Plan, accesses: &[&Access], catalog: &Catalog) -> Basis {
        let tables = accesses.iter().flat_map(|access| catalog.beneath(access.table)).collect();
        let (mut basis, mut unvisited) = (Basis { views: BTreeSet::new(), tables }, vec![plan]);
        while let Some(plan) = unvisited.pop() {
            for operator in plan.operators() {
                match *operator {
                    Plan::Table { id, .. } => _ = basis.tables.insert(id),
                    Plan::View { id, .. } if basis.views.insert(id) => {
                        unvisited.extend(catalog.view(id).map(|view| &view.query.plan));
                    }
                    _ => {}
                }
            }
        }
        basis
    }

    /// Whether the plan, which is right for `old`, is as right and as good for `new`.
    pub fn holds(&self, old: &Arc<Catalog>, new: &Arc<Catalog>) -> bool {
        let is_same_view = |&id: &ViewId| {
            old.view(id).zip(new.view(id)).is_some_and(|(old, new)| Arc::ptr_eq(old, new))
        };
        let is_of_use = |sources: &Vec<TableId>| sources.iter().all(|id| self.tables.contains(id));
        self.views.iter().all(is_same_view) && !changed(old, new).iter().any(is_of_use)
    }
}

/// What the planner can see of a table, if anything.
fn readable(id: TableId, catalog: &Catalog) -> Option<(&Arc<Table>, Vec<&Arc<Index>>)> {
    let ready = catalog.indexes_of(id).iter().filter(|index| index.ready).collect_vec();
    (!ready.is_empty()).then_some((catalog.table(id)?, ready))
}

/// For each table that the planner would see differently, the tables of SQL beneath it in either catalog. Hundreds of
/// plans ask about the same two catalogs in a row.
fn changed(old: &Arc<Catalog>, new: &Arc<Catalog>) -> Arc<[Vec<TableId>]> {
    type Comparison = ([Weak<Catalog>; 2], Arc<[Vec<TableId>]>);
    thread_local!(static LAST: RefCell<Comparison> = RefCell::default());
    let sources = |id: TableId, catalog: &Catalog| {
        Vec::from_iter(catalog.beneath(id).into_iter().filter(|&id| !catalog.is_virtual(id)))
    };
    LAST.with_borrow_mut(|(compared, changed)| {
        if compared.each_ref().map(Weak::as_ptr) != [old, new].map(Arc::as_ptr) {
            let tables = touched(old, new).into_iter();
            let tables = tables.filter(|&id| readable(id, old) != readable(id, new));
            *changed = tables.flat_map(|id| [sources(id, old), sources(id, new)]).collect();
            *compared = [old, new].map(Arc::downgrade);
        }
        changed.clone()
    })
}

/// The tables whose definitions or indexes may differ.
fn touched(old: &Catalog, new: &Catalog) -> BTreeSet<TableId> {
    // Most objects are shared, which can be told without reading them.
    let by_id = |a: &&Object, b: &&Object| match a.is_shared_with(b) {
        true => Ordering::Equal,
        false => a.id().cmp(&b.id()),
    };
    let pairs = old.objects().merge_join_by(new.objects(), by_id);
    let edited =
        pairs.filter(|pair| !matches!(pair, EitherOrBoth::Both(a, b) if a.is_shared_with(b)));
    BTreeSet::from_iter(edited.filter_map(|pair| match pair.into_left() {
        Object::Table(table) => Some(table.id),
        Object::Index(index) => Some(index.table),
        Object::View(_)
        | Object::Sequence(_)
        | Object::Enum(_)
        | Object::Routine(_)
        | Object::Domain(_) => None,
    }))
}
