//! Which views use the same state, for showing to people.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use weir_plan::{Catalog, Flow, Operator, Reader, View};
use weir_types::{HashMap, ReaderId};

use super::shared_roots;

/// The names of some views.
pub(crate) type Sharers = BTreeSet<String>;

pub(crate) struct Users<'a> {
    pub catalog: &'a Catalog,
    roots: BTreeMap<ReaderId, Arc<Operator>>,
    /// The keyed readers that run each operator, and their views.
    operators: HashMap<Arc<Operator>, Vec<(ReaderId, &'a str)>>,
}

impl<'a> Users<'a> {
    pub fn of(catalog: &'a Catalog) -> Users<'a> {
        let (roots, mut operators) = (shared_roots(catalog), HashMap::<_, Vec<_>>::default());
        for (view, reader) in readers(catalog) {
            let mut pending = Vec::from_iter(roots.get(&reader.id));
            while let Some(operator) = pending.pop() {
                operators.entry(operator.clone()).or_default().push((reader.id, &*view.name));
                pending.extend(operator.inputs());
            }
        }
        Users { catalog, roots, operators }
    }

    /// The reader that `flow` belongs to, if it is the catalog's, and what is run for it.
    pub fn as_run(&self, flow: &Flow) -> (Option<ReaderId>, Flow) {
        let reader = readers(self.catalog).find(|(_, reader)| std::ptr::eq(&reader.flow, flow));
        let reader = reader.map(|(_, reader)| reader.id);
        let root = reader.and_then(|reader| self.roots.get(&reader));
        (reader, root.map_or_else(|| flow.clone(), |root| Flow::Keyed(root.clone())))
    }

    /// The views that run a keyed `operator`, for a reader other than `own`.
    pub fn of_operator(&self, operator: &Operator, own: Option<ReaderId>) -> Sharers {
        let users = self.operators.get(operator).into_iter().flatten();
        users.filter(|(id, _)| Some(*id) != own).map(|(_, view)| (*view).to_owned()).collect()
    }

    /// The views that are merged from the same `partitions`, for a reader other than `own`.
    pub fn of_partitions(&self, partitions: &[Arc<Operator>], own: Option<ReaderId>) -> Sharers {
        let others = readers(self.catalog).filter(|(_, reader)| {
            Some(reader.id) != own
                && matches!(&reader.flow, Flow::Whole { partitions: theirs, .. } if theirs == partitions)
        });
        others.map(|(view, _)| view.name.clone()).collect()
    }
}

fn readers(catalog: &Catalog) -> impl Iterator<Item = (&View, &Reader)> {
    catalog.views().flat_map(|view| view.readers.iter().map(move |reader| (&**view, reader)))
}
