//! Lends a reader the short keys of materializations that have no cell, by computing them from the rows at hand.
//!
//! Most keys are read once, or change before they are read again. Such a key costs no cell, no operator and no request: its reader rests
//! on the rows beneath it. One that is soon computed again becomes a cell, for its later readers.

use smallvec::SmallVec;
use weir_log::Step;
use weir_plan::{Heads, Lent, Prefix, Range};
use weir_types::IndexId;

use super::Filler;
use super::limits::LEAST_COST_TO_REST_ON_CELL;
use crate::at_hand::Ground;
use crate::cells::{Cell, CellId, Interest, Version};
use crate::limits::COPY_COST;

impl Filler {
    /// Shows `take` each of the `open` ones of `heads` that it can compute at `step`. It tells `rest_on` what those rest on.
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
        let (mut beneath, mut are_all_kept) = (SmallVec::<[_; 32]>::new(), true);
        let mut lend = |heads: Heads, take: &mut dyn FnMut(usize, Lent)| {
            self.at_hand.lend(heads, step.position, |nth, head, ground| {
                beneath.push((heads.index, ground));
                take(nth, head);
            })
        };
        let most = self.tuning.max_light_cost();
        shortcut.compute((&mut lend, &self.budget), &ranges, most, &mut |at, prefix, cost| {
            self.metrics.keys_in_place.inc();
            let kept = self.keep_if_repeated(ranges[at], &prefix, step, cost);
            // A cell outlasts the changes below its head, and is quicker to check than many rows.
            let kept = kept.filter(|_| cost >= LEAST_COST_TO_REST_ON_CELL);
            kept.iter().for_each(|version| rest_on(heads.index, version.ground()));
            are_all_kept &= kept.is_some();
            take(wanted[at].0, kept.map_or(prefix, |version| version.prefix));
        });
        if !are_all_kept {
            beneath.into_iter().for_each(|(index, ground)| rest_on(index, ground));
        }
    }

    /// The version of the key's cell, if it gets one. One that may have changed since `step` stays a hole: to compute it again costs
    /// less than to replay its changes.
    fn keep_if_repeated(
        &self,
        range: &Range,
        prefix: &Prefix,
        step: &Step,
        cost: u64,
    ) -> Option<Version> {
        let id = CellId::of(range).filter(|id| self.admission.has_come_again(id))?;
        // That costs no more than to ask its owner would, so this is its price too.
        let (cost, at) = (cost.min(COPY_COST), step.position);
        let followed = self.admission.admit(&id, step, cost)?;
        let prefix = self.cells.fitting(prefix.clone(), range.rows, &followed)?;
        let cell = Cell::new(Interest::new(followed, &id.key), (prefix, range.rows), at, cost);
        let fetched = cell.head.first();
        let dependency = self.cells.insert_if_unchanged(id, cell, &fetched, at).ok()??;
        Some(Version { dependency: Some(dependency), ..fetched })
    }
}
