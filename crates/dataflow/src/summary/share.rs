//! One shard's share of a summary: its slices up to a frontier, added up and reduced.

use weir_plan::Found;
use weir_types::Key;

use super::slicing::Reduction;
use crate::delta::{Backlog, Delta};
use crate::map::{Map, Weigh};
use crate::operators::{Held, Prefix, split_by};

/// How far a shard has been scanned.
#[derive(PartialEq)]
pub(super) enum Frontier {
    Start,
    /// Up to and including this slice, in the store's order.
    After(Key),
    End,
}

impl Frontier {
    pub fn covers(&self, slice: &Key) -> bool {
        match self {
            Frontier::Start => false,
            Frontier::After(last) => slice.stored_order() <= last.stored_order(),
            Frontier::End => true,
        }
    }
}

pub(super) struct Share {
    pub frontier: Frontier,
    groups: Held,
    prefixes: Map<Key, Prefix>,
    /// The sum of all that it has put out, if that is reduced.
    shown: Backlog,
    /// The part of that which has not been taken.
    fresh: Backlog,
}

impl Share {
    pub fn new(reduction: &Reduction) -> Share {
        let (groups, prefixes, shown, fresh) = Default::default();
        let mut share = Share { frontier: Frontier::Start, groups, prefixes, shown, fresh };
        share.clear(reduction);
        share
    }

    /// Takes back all that it has shown, and starts again with no slice.
    pub fn clear(&mut self, reduction: &Reduction) {
        self.fresh.add(self.shown.take().negated());
        (self.frontier, self.prefixes) = (Frontier::Start, Map::Empty);
        if let Reduction::Groups(shape) = reduction {
            let mut of_nothing = Delta::default();
            self.groups = shape.load(Found::default(), &mut of_nothing);
            self.put_out(of_nothing);
        }
    }

    /// Adds changes to its slices, and says whether it still knows enough rows to be right.
    pub fn add(&mut self, reduction: &Reduction, mut delta: Delta) -> bool {
        if delta.rows.iter().any(|(_, diff)| *diff < 0) {
            delta.consolidate();
        }
        let mut is_short = false;
        match reduction {
            Reduction::None => self.fresh.add(delta),
            Reduction::Groups(shape) => {
                let update = shape.update(&mut self.groups, delta);
                self.put_out(update.delta);
            }
            Reduction::First(partition, first) => {
                let rows = std::mem::take(&mut delta.rows);
                for (key, changes) in split_by(rows, |row| row.key(partition)) {
                    self.prefixes.update(&key, |prefix| {
                        first.update(prefix, changes, &mut delta);
                        is_short |= first.is_short(prefix);
                    });
                }
                self.put_out(delta);
            }
        }
        !is_short
    }

    fn put_out(&mut self, mut delta: Delta) {
        delta.consolidate();
        self.shown.add(delta.clone());
        self.fresh.add(delta);
    }

    pub fn take_delta(&mut self) -> Delta {
        self.fresh.take()
    }
}

impl Weigh for Share {
    fn weight(&self) -> usize {
        self.groups.weight() + self.prefixes.weight() + self.shown.weight() + self.fresh.weight()
    }
}
