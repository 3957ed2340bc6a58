//! One shard's share of a summary: its slices up to a frontier, added up and reduced.

use weir_plan::Found;
use weir_types::Key;

use crate::delta::{Backlog, Delta};
use crate::map::Weigh;
use crate::operators::{Held, Shape};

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
    reduced: Held,
    /// The sum of all that it has put out.
    shown: Backlog,
    /// The part of that which has not been taken.
    fresh: Backlog,
}

impl Share {
    pub fn new(shape: &Shape) -> Share {
        let (shown, fresh) = Default::default();
        let mut share = Share { frontier: Frontier::Start, reduced: Held::Nothing, shown, fresh };
        share.clear(shape);
        share
    }

    /// Takes back all that it has put out, and starts again with no slice.
    pub fn clear(&mut self, shape: &Shape) {
        self.fresh.add(self.shown.take().negated());
        let mut of_nothing = Delta::default();
        self.reduced = shape.load(Found::default(), &mut of_nothing);
        self.frontier = Frontier::Start;
        self.put_out(of_nothing);
    }

    /// Adds changes to its slices, and says whether it still knows enough rows to be right.
    pub fn add(&mut self, shape: &Shape, mut delta: Delta) -> bool {
        delta.consolidate();
        let update = shape.update(&mut self.reduced, delta);
        self.put_out(update.delta);
        update.holes == 0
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
        self.reduced.weight() + self.shown.weight() + self.fresh.weight()
    }
}
