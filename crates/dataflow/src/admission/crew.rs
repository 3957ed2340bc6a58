//! An operator with a [toll](crate::admission) costs as much for one key as for all. So in a large cluster a few workers, its
//! *crew*, follow it for the rest: they keep its heavy keys, and any other that is wanted again where it is not held.
//!
//! Any other worker follows it only while that is cheaper than recalling those keys. Workers need not agree on a crew.

use std::sync::Arc;

use weir_cluster::{Placement, WorkerId};
use weir_log::Step;
use weir_types::{Key, Value};

use super::toll::Tolls;
use crate::cells::{CellId, Cells};
use crate::limits::{CHURNED_CREW, LEAST_CREW};
use crate::peers::Peers;
use crate::tuning::Tuning;

pub struct Crews {
    pub(super) cells: Arc<Cells>,
    pub(super) tolls: Arc<Tolls>,
    pub(super) peers: Peers,
    pub(super) tuning: Tuning,
}

impl Crews {
    /// The crew for cells like that with this `id`, among the workers that are up in `placement`, if they have one.
    pub fn crew(&self, id: &CellId, step: &Step, placement: &Placement) -> Option<Vec<WorkerId>> {
        let (catalog, workers) = (&step.state.catalog, placement.workers.len());
        // Following costs in proportion to its size, and each member's share of the recalls falls with that.
        let size =
            if self.tuning.is_churned { CHURNED_CREW } else { workers.isqrt().max(LEAST_CREW) };
        let index =
            catalog.index(id.index).filter(|it| workers >= 2 * size && !catalog.is_on_disk(it))?;
        (!self.tolls.ungated(index, id.key.is_empty(), catalog).is_empty()).then_some(())?;
        let (mut crew, name) =
            (placement.up_workers().to_vec(), Key::of([Value::Int(index.table.0.into())]));
        crew.sort_by_cached_key(|worker| worker.affinity(&name));
        crew.truncate(size);
        Some(crew)
    }

    /// Whether this worker is in that crew, if there is one.
    pub fn is_in_crew(&self, id: &CellId, step: &Step) -> Option<bool> {
        let placement = &step.state.placement;
        let (crew, me) = (self.crew(id, step, placement)?, self.peers.me(placement));
        Some(me.is_some_and(|me| crew.contains(&me)))
    }

    /// The members from which a key is to be recalled, best first, if it has been had here before and cannot be held.
    pub fn crew_for_recall(&self, id: &CellId, step: &Step) -> Option<Vec<WorkerId>> {
        (!self.cells.is_followed(id) && self.tolls.has_seen(id)).then_some(())?;
        let mut crew = self.crew(id, step, &step.state.placement)?;
        crew.sort_by_cached_key(|member| member.affinity(&id.key));
        Some(crew)
    }
}
