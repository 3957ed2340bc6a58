//! Lends a reader the short keys of materializations that have no cell, by computing them from the rows at hand.
//!
//! Most keys are read once, or change before they are read again. Such a key costs no cell, no operator and no request: its reader rests
//! on the rows beneath it. One that is soon computed again becomes a cell, for its later readers.

use smallvec::SmallVec;
use weir_log::Step;
use weir_plan::{Heads, Lent, Prefix, Range};
use weir_types::IndexId;

use super::Filler;
use super::limits::MAX_UNKEPT_COST;
use crate::at_hand::Ground;
use crate::cells::{Cell, CellId, Interest};

impl Filler {
    /// Shows `take` each of the `open` ones of `heads` that it can compute at `step`. It tells `rest_on` all that it has read.
    pub fn compute_in_place(
        &self,
        step: &Step,
        (heads, open): (Heads, impl Iterator<Item = usize>),
        mut rest_on: impl FnMut(IndexId, Ground),
        mut take: impl FnMut(usize, Prefix),
    ) {
        let catalog = &step.state.catalog;
        let Some(shortcut) = self.upqueries.shortcut(catalog, heads) else { return };
        let wanted = SmallVec::<[_; 4]>::from_iter(open.map(|nth| (nth, heads.range(nth))));
        let ranges = SmallVec::<[&Range; 8]>::from_iter(wanted.iter().map(|(_, range)| range));
        let mut lend = |heads: Heads, take: &mut dyn FnMut(usize, Lent)| {
            self.at_hand.lend(heads, step.position, |nth, head, ground| {
                rest_on(heads.index, ground);
                take(nth, head);
            })
        };
        let most = MAX_UNKEPT_COST.min(self.tuning.max_light_cost());
        shortcut.compute((&mut lend, &self.budget), &ranges, most, &mut |at, prefix, cost| {
            self.metrics.keys_in_place.inc();
            self.keep_if_repeated(ranges[at], &prefix, step, cost);
            take(wanted[at].0, prefix);
        });
    }

    /// A key that may have changed since `step` stays a hole: to compute it again costs less than to replay its changes.
    fn keep_if_repeated(&self, range: &Range, prefix: &Prefix, step: &Step, cost: u64) {
        if let Some(id) = CellId::of(range).filter(|id| self.admission.has_come_again(id))
            && let Some(followed) = self.admission.admit(&id, step, cost)
            && let Some(prefix) = self.cells.fitting(prefix.clone(), range.rows, &followed)
        {
            let interest = Interest::new(followed, &id.key);
            let cell = Cell::new(interest, (prefix, range.rows), step.position, cost);
            let fetched = cell.head.first();
            _ = self.cells.insert_if_unchanged(id, cell, &fetched, step.position);
        }
    }
}
