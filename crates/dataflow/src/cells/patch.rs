//! Patches one cell.

use std::sync::Arc;

use weir_planted::Bug;
use weir_types::Position;

use super::Cells;
use super::cell::CellId;
use super::live::Followed;
use crate::keys::Patch;

/// The part of that which is for one cell: its patches, and what they and its other rows have cost.
pub struct Visit<'d> {
    pub followed: &'d Arc<Followed>,
    pub id: CellId,
    pub patches: &'d [Patch],
    pub cost: u64,
}

impl Cells {
    /// Gives how many rows its readers want, if the cell should be computed again before it becomes too short.
    pub(crate) fn visit(
        &self,
        visit: &Visit,
        pinned: &[Position],
        patched: &mut u64,
    ) -> Option<usize> {
        let &Visit { followed, ref id, patches, cost } = visit;
        let mut holes = followed.holes.lock().filter(|_| !patches.is_empty());
        if let Some(holes) = holes.as_mut().filter(|_| !Bug::GatherNothing.is_planted()) {
            holes.gather(patches);
        }
        let mut section = self.cache.section(id);
        {
            let mut cell = section.peek_mut(id)?;
            // It may be of an operator that has replaced this one, or that this has replaced.
            Arc::ptr_eq(&cell.interest.followed, followed).then_some(())?;
            *patched += u64::from(!patches.is_empty());
            let churns = patches
                .first()
                .is_some_and(|it| self.tuning.churns(it.at, cell.interest.digest.0, 8));
            if cell.apply(patches, pinned) && cell.pays(cost) && !churns {
                return cell.head.take_shortage().then(|| cell.head.wanted());
            }
        }
        section.remove(id);
        None
    }
}
