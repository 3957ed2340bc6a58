//! Which of Weir's tables stands for which of the upstream's.
//!
//! A table stays with the upstream's that it was made for, whatever that is called by now, and so do its views and
//! grants. Only once that is gone does it pass to the next table that has its name.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use weir_plan::{Catalog, ObjectId, SubscriptionId};
use weir_types::Result;

use crate::catalog::Shape;

/// What has to be done for each of a subscription's tables to have the name of the upstream's.
pub struct Pairing {
    /// The shape that a table was last given, and that of its upstream table, if their names differ.
    pub moves: Vec<(Shape, Shape)>,
    /// The tables that stand for none.
    pub orphans: Vec<Shape>,
}

impl Pairing {
    pub fn new(catalog: &Catalog, id: SubscriptionId, upstream: &[Shape]) -> Result<Pairing> {
        let viewed = BTreeSet::from_iter(catalog.views().flat_map(|view| &view.uses));
        let mut local = BTreeMap::new();
        for (table, mark) in catalog.followed_by(id) {
            local.insert(
                mark.name.clone(),
                (Shape::of(mark)?, viewed.contains(&ObjectId::Table(table.id))),
            );
        }
        let names = BTreeSet::from_iter(upstream.iter().map(Shape::name));
        let by_oid = BTreeMap::from_iter(upstream.iter().map(|it| (it.oid, it)));
        let original = |old: &Shape| {
            // Release 0.2 knew a table by its name first.
            let is_renamed = old.is_of_release_0_2() && !names.contains(&old.name());
            by_oid.get(&old.oid).copied().filter(|new| new.is_same_table(old) || is_renamed)
        };
        // A table that was built to replace another, which has been dropped, is to serve that one's views.
        let replaces_viewed = |new: &Shape| {
            local
                .get(&new.name())
                .is_some_and(|(old, has_views)| *has_views && original(old).is_none())
        };
        let (mut moves, mut rest, mut taken) = (Vec::new(), Vec::new(), BTreeSet::new());
        for (name, (old, has_views)) in &local {
            match original(old).filter(|new| *has_views || !replaces_viewed(new)) {
                Some(new) if taken.insert(new.name()) => {
                    moves.extend((new.name() != *name).then(|| (old.clone(), new.clone())))
                }
                _ => rest.push(old.clone()),
            }
        }
        rest.retain(|old| !names.contains(&old.name()) || taken.contains(&old.name()));
        Ok(Pairing { moves, orphans: rest })
    }

    /// The names that the moves take or give up.
    pub fn moving(&self) -> BTreeSet<Arc<str>> {
        self.moves.iter().flat_map(|(old, new)| [old.name(), new.name()]).collect()
    }
}
