//! The queries of a transaction that may yet read, such as those of its cursors.
//!
//! A query records its reads as it goes, and stays on the snapshot that it began with. So what it reads after a refresh,
//! or after the commit, is checked by nothing. Until it ends, it therefore counts as having read all its tables.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use weir_plan::{Catalog, LockMode, ObjectId, Plan, Read, Relations};
use weir_types::TableId;

use crate::{Planned, Transaction};

#[derive(Default)]
pub(crate) struct OpenQueries(Mutex<Vec<Weak<Planned>>>);

impl OpenQueries {
    fn unfinished(&self) -> Vec<Arc<Planned>> {
        let queries = self.0.lock();
        queries.iter().filter_map(Weak::upgrade).filter(|it| !it.has_ended.load(Relaxed)).collect()
    }
}

/// The tables that these `operators` read, by themselves or through views.
pub(crate) fn tables_beneath<'p>(
    operators: impl Iterator<Item = &'p Plan>,
    catalog: &Catalog,
) -> Vec<TableId> {
    let mut all = Relations::default();
    for operator in operators {
        let id = match *operator {
            Plan::Table { id, .. } => ObjectId::Table(id),
            Plan::View { id, .. } => ObjectId::View(id),
            _ => continue,
        };
        all.add_with_beneath(id, LockMode::AccessShare, catalog);
    }
    all.iter()
        .filter_map(|(id, _)| if let ObjectId::Table(id) = id { Some(id) } else { None })
        .collect()
}

impl Transaction {
    /// Notes a query whose rows are computed only as they are fetched.
    pub fn note_open(&self, query: &Arc<Planned>) {
        let mut queries = self.open_queries.0.lock();
        queries.retain(|it| it.strong_count() > 0);
        queries.push(Arc::downgrade(query));
    }

    /// Whether such a query has more to compute.
    pub fn has_unfinished_query(&self) -> bool {
        !self.open_queries.unfinished().is_empty()
    }

    /// All that must be unchanged for it to move to a later snapshot, or to commit.
    pub fn reads_to_validate(&self) -> Vec<Read> {
        let mut tables = BTreeSet::new();
        for query in self.open_queries.unfinished().iter().filter(|it| it.scope.records_any()) {
            let catalog = &query.scope.shared.stored;
            let accesses = query.compiled.step.accesses();
            let called =
                tables_beneath(query.scope.subplans.iter().flat_map(|it| it.operators()), catalog);
            let beneath =
                accesses.iter().flat_map(|access| catalog.beneath(access.table)).chain(called);
            tables.extend(
                beneath.filter(|&id| catalog.table(id).is_some_and(|it| it.derivation.is_none())),
            );
        }
        [self.reads(), self.searches(), tables.into_iter().map(Read::Table).collect()].concat()
    }
}
