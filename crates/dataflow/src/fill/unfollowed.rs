//! Computes keys that would not be [admitted](crate::admission), through the reader's own snapshot.
//!
//! The answer then depends on the cells beneath the key, and no operator has to follow it.

use std::collections::BTreeMap;

use weir_exec::Sources;
use weir_log::Step;
use weir_plan::{Prefix, Range, unfit};
use weir_types::Result;

use super::Filler;
use crate::cells::CellId;
use crate::limits::MISS_COST;
use crate::upquery::Outcome;

impl Filler {
    /// For each range whose shape must back off, its first rows, by an upquery of
    /// the `snapshot` at `step`. Its key stays a hole, so it is for the snapshot to note what those rows depend on. Any other
    /// should be [fetched](Self::fetch), as should one that is heavy, that would pay all that is owed, or that its home has.
    pub async fn compute_unfollowed(
        &self,
        step: &Step,
        Sources { snapshot, budget, .. }: Sources<'_>,
        ranges: &[Range],
    ) -> Result<Vec<Option<Prefix>>> {
        let (catalog, mut owing) = (&step.state.catalog, BTreeMap::<_, Vec<usize>>::new());
        for (nth, range) in ranges.iter().enumerate() {
            if catalog.index(range.index).is_some_and(|index| !catalog.is_on_disk(index))
                && let Some(id) = CellId::of(range)
                && let Some(most) = self.most_unfollowed(&id)
                && !self.owners.is_kept_elsewhere(
                    range,
                    step,
                    &self.upqueries.over(catalog, snapshot, budget),
                )
            {
                owing.entry((id.shape(), most)).or_default().push(nth);
            }
        }
        let mut prefixes = vec![None; ranges.len()];
        for ((shape, most), places) in owing {
            let ranges = Vec::from_iter(places.iter().map(|&nth| ranges[nth].clone()));
            let upquerier = self.upqueries.over(catalog, snapshot, budget);
            let outcomes = Box::pin(upquerier.heads(&ranges, Some(most))).await?;
            for ((nth, range), outcome) in places.into_iter().zip(&ranges).zip(outcomes) {
                match outcome {
                    Outcome::Done { value, cost } => {
                        self.admission.pay(shape, cost);
                        prefixes[nth] = Some(value);
                    }
                    Outcome::Heavy if most < self.tuning.max_light_cost() => {
                        _ = self.admission.pay(shape, most)
                    }
                    Outcome::Heavy => self.owners.directory.note_heavy(range),
                    Outcome::Failed => return Err(unfit()),
                }
            }
        }
        Ok(prefixes)
    }

    /// The most that a range of a materialization may cost and yet stay a hole, unless it is to become a cell anyway.
    fn most_unfollowed(&self, id: &CellId) -> Option<u64> {
        let owed = self.admission.owed(id.shape());
        (owed > MISS_COST && !self.cells.is_followed(id))
            .then(|| self.tuning.max_light_cost().min(owed - MISS_COST))
    }
}
