//! Applies the changes to one key.
//!
//! Its open holes gather them, and its cell takes them, under the lock that keeps a hole from being filled meanwhile. So each
//! change reaches the key's cell exactly once. A key with neither drops them.

use std::sync::Arc;

use weir_planted::Bug;
use weir_types::Position;

use super::Cells;
use super::cell::CellId;
use super::live::Followed;
use crate::keys::Patch;

/// What some entries mean for one cell: its patches, and what they and its other rows have cost.
pub struct Visit<'d> {
    pub followed: &'d Arc<Followed>,
    pub id: CellId,
    pub patches: &'d [Patch],
    pub cost: u64,
}

/// What has become of the cell.
pub enum Visited {
    /// Nothing that calls for more, or there is none.
    Done,
    /// It should be computed again before it becomes too short. Its readers want so many rows.
    Short(usize),
    /// It has been dropped, with this loss unless its reads had paid for it.
    Dropped(Option<u64>),
}

impl Cells {
    /// Patches one cell, and counts it in `patched`. It keeps its versions at the `pinned` positions.
    pub(crate) fn visit(&self, visit: &Visit, pinned: &[Position], patched: &mut u64) -> Visited {
        let &Visit { followed, ref id, patches, cost } = visit;
        let mut holes = followed.holes.lock().filter(|_| !patches.is_empty());
        if let Some(holes) = holes.as_mut().filter(|_| !Bug::GatherNothing.is_planted()) {
            holes.gather(patches);
        }
        let mut section = self.cache.section(id);
        let loss = {
            // It may be of an operator that has replaced this one, or that this has replaced.
            let cell =
                section.peek_mut(id).filter(|it| Arc::ptr_eq(&it.interest.followed, followed));
            let Some(mut cell) = cell else { return Visited::Done };
            *patched += u64::from(!patches.is_empty());
            let churns = patches
                .first()
                .is_some_and(|it| self.tuning.churns(it.at, cell.interest.digest.0, 8));
            if cell.pays(cost) && cell.apply(patches, pinned) && !churns {
                let shortage = cell.head.take_shortage().then(|| cell.head.wanted());
                return shortage.map_or(Visited::Done, Visited::Short);
            }
            cell.loss().filter(|_| !churns)
        };
        section.remove(id);
        Visited::Dropped(loss)
    }
}
