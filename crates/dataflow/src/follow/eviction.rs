//! The rule of upkeep: following a key never costs more, between two real reads, than computing it again.
//!
//! A key is charged what its own changes cost: for lookups [before they are made](crate::operators), and for patches
//! [as they come](crate::cells::Cell::pays). What no key can be charged for, such as working out that a change reaches none,
//! the keys of a shape owe together. Each read of one pays off its price. Once they owe as much as they all cost, they are all
//! dropped, and with its last shape an operator goes. Heavy keys that are being computed put that off, until the shape has also
//! cost as much as they do.
//!
//! Either way nothing is reckoned but at a change or a read. See `journal/the-rule-of-upkeep.md`.

use std::sync::Arc;

use prometheus_client::metrics::counter::Counter;
use tokio::sync::Notify;
use tokio::time::sleep;
use weir_net::Host;

use crate::admission::Admission;
use crate::cells::{Cells, Followed, Operator};
use crate::limits::{LEAST_SWEEP_INTERVAL, SWEEP_INTERVAL_PER_CELL};

/// Drops the shapes whose keys do not pay for their upkeep.
pub struct Evictor {
    cells: Arc<Cells>,
    admission: Arc<Admission>,
    /// Tells that some cells are no longer followed.
    pub has_dead_cells: Notify,
    pub following_cost: Counter,
    operators_evicted: Counter,
}

impl Evictor {
    pub fn new(host: &Host, cells: Arc<Cells>, admission: Arc<Admission>) -> Evictor {
        Evictor {
            cells,
            admission,
            has_dead_cells: Notify::new(),
            following_cost: host
                .metric("operator_cost", "What following changes has cost operators, in rows"),
            operators_evicted: host
                .metric("operators_evicted", "Times that all the keys of an operator were evicted"),
        }
    }

    /// Has the keys of an operator's `shapes` share a `cost` that none has been charged for.
    pub fn charge(&self, shapes: &[Arc<Followed>], cost: u64) {
        for followed in shapes.iter().filter(|_| cost > 0) {
            if !followed.pays(cost.div_ceil(shapes.len() as u64)) {
                if let Some(loss) = followed.loss_on_holes().filter(|_| followed.is_live()) {
                    self.admission.note_holes(followed.shape.id(), Some(loss));
                }
                self.evict(followed, followed.loss());
            }
        }
    }

    /// Makes holes of all the keys of an operator. If its `shapes` have caused a `loss`, they are not soon followed again.
    pub fn evict_operator(
        &self,
        operator: &Arc<Operator>,
        shapes: &[Arc<Followed>],
        loss: Option<u64>,
    ) {
        tracing::debug!(table = operator.table.0, loss, "an operator is evicted");
        shapes.iter().for_each(|it| self.admission.note_shape_dropped(it.shape.id(), loss));
        self.cells.live.write().evict(operator);
        self.operators_evicted.inc();
        self.has_dead_cells.notify_one();
    }

    fn evict(&self, followed: &Arc<Followed>, loss: Option<u64>) {
        if followed.is_live() {
            tracing::debug!(index = followed.shape.index.0, loss, "a shape is evicted");
            self.admission.note_shape_dropped(followed.shape.id(), loss);
            self.operators_evicted.inc_by(self.cells.live.write().evict_shape(followed).into());
            self.has_dead_cells.notify_one();
        }
    }

    /// Frees the cells that are no longer followed, for ever.
    pub async fn sweep(self: Arc<Self>) {
        loop {
            self.has_dead_cells.notified().await;
            let mut cells = 0;
            for nth in 0..self.cells.cache.sections().count() {
                cells += self.sweep_section(nth);
                tokio::task::yield_now().await;
            }
            sleep(LEAST_SWEEP_INTERVAL.max(SWEEP_INTERVAL_PER_CELL * cells)).await;
        }
    }

    /// Says how many cells are left there.
    fn sweep_section(&self, nth: usize) -> u32 {
        let mut section = self.cells.cache.nth_section(nth).expect("it was counted");
        let dead = section.iter().filter(|(_, cell)| !cell.interest.followed.is_live());
        Vec::from_iter(dead.map(|(id, _)| id.clone())).iter().for_each(|id| _ = section.remove(id));
        section.len() as u32
    }
}

#[cfg(test)]
mod tests {
    use weir_cluster::ClusterState;
    use weir_log::Step;
    use weir_plan::Range;
    use weir_types::{Budget, Key, Position};

    use super::*;
    use crate::limits::{LEAST_ALLOWANCE, MAX_HEAD_BYTES};
    use crate::operators::tests::model;
    use crate::tuning::Tuning;

    /// How many of 100 costly batches are followed for the sake of an open hole whose key has a `known_cost`, and how many of
    /// its readers then compute it for themselves.
    fn follow_hole(known_cost: u64) -> (usize, usize) {
        let mut state = ClusterState::default();
        state.catalog = model::catalog(true);
        let table = state.catalog.stored_tables().filter(|it| it.derivation.is_some()).last();
        let range = Range::head(table.unwrap().primary, Key::EMPTY, 10);
        let step = Step { position: Position(5), entry: Default::default(), state: state.into() };
        let (bytes, tuning) =
            (1 << 20, Tuning { max_head_bytes: MAX_HEAD_BYTES, is_churned: false });
        let cells = Arc::new(Cells::new(step.into(), bytes, Budget::new(bytes), tuning));
        let admission = Arc::new(Admission::new(cells.clone(), bytes));
        let evictor = Evictor::new(&Host::real(), cells, admission.clone());
        let hole = admission.open_ahead(&range).unwrap().worth(known_cost);
        let shapes = [hole.interest.followed.clone()];
        let is_followed = |_: &_| (evictor.charge(&shapes, LEAST_ALLOWANCE), shapes[0].is_live()).1;
        let batches = (0..100).take_while(is_followed).count();
        (batches, (0..100).take_while(|_| admission.backs_off_heavy(&range, known_cost)).count())
    }

    #[tokio::test]
    async fn a_key_that_is_being_computed_is_followed_for_about_what_it_is_known_to_cost() {
        assert_eq!(follow_hole(10 * LEAST_ALLOWANCE), (13, 1));
        assert_eq!(follow_hole(0), (100, 0));
    }
}
