//! Takes patches to their cells.
//!
//! Patching a cell reads six places in memory, and the processor has seldom cached any. So cells are patched a few dozen
//! at a time, of whatever shapes, and all those places are loaded together.

use std::sync::Arc;

use prometheus_client::metrics::counter::Counter;
use smallvec::SmallVec;
use weir_log::Step;
use weir_net::Host;
use weir_plan::Range;
use weir_types::Key;

use crate::asker::Had;
use crate::cache::hash_of;
use crate::cells::{CellId, Cells, Followed, Following, Visit, Visited};
use crate::fill::Filler;
use crate::flows::Mode;
use crate::limits::{COST_FUEL, FILTER_FUEL, PATCH_COST, PATCHED_ROWS, PREFETCHED_CELLS, ROW_COST};
use crate::operators::{Patches, patches_of};
use crate::tasks::Quantum;

/// What some entries mean for the cells of one shape.
pub struct Delivery<'f> {
    pub followed: &'f Arc<Followed>,
    pub patches: Patches,
}

impl Delivery<'_> {
    fn add_visits<'d>(&'d mut self, visits: &mut Vec<Visit<'d>>) {
        let Delivery { followed, patches: Patches { all, charges } } = self;
        all.sort_by(|a, b| (&a.key, a.at).cmp(&(&b.key, b.at)));
        charges.sort_unstable();
        let row_cost = if followed.operator.is_some() { ROW_COST } else { 0 };
        let mut visit = |key: &Key, patches, cost| {
            let id = CellId::in_shape(&followed.shape, key);
            visits.push(Visit { followed, id, patches, cost });
        };
        let (mut patches, mut charges) = (&all[..], &charges[..]);
        while let Some(key) = patches
            .first()
            .map(|it| &it.key)
            .into_iter()
            .chain(charges.first().map(|it| &it.0))
            .min()
        {
            let own = patches.split_off(..patches.iter().take_while(|it| it.key == *key).count());
            let charged = charges.split_off(..charges.iter().take_while(|it| it.0 == *key).count());
            let (own, charged) = (own.unwrap_or_default(), charged.unwrap_or_default());
            visit(
                key,
                own,
                row_cost * own.len() as u64 + charged.iter().map(|it| it.1).sum::<u64>(),
            );
        }
    }
}

pub struct Patcher {
    /// Computes the cells that run short.
    filler: Arc<Filler>,
    cells: Arc<Cells>,
    cells_sought: Counter,
    cells_patched: Counter,
}

impl Patcher {
    pub fn new(host: &Host, filler: Arc<Filler>) -> Patcher {
        Patcher {
            cells: filler.cells.clone(),
            filler,
            cells_sought: host.metric(
                "view_cells_sought",
                "Times that a changed row was tested for a table's cell",
            ),
            cells_patched: host.metric("view_cells_patched", "Times that changes found a cell"),
        }
    }

    /// Patches the cells of the tables that some `steps` change.
    pub async fn patch_tables(
        &self,
        following: &Following,
        steps: &[Arc<Step>],
        quantum: &mut Quantum,
    ) {
        let (mode, mut deliveries, mut held) = (Mode::new(None), Vec::new(), 0);
        let demand = self.filler.flows.demand(&mode);
        let is_followed = |table| following.tables.contains_key(&table);
        for step in steps {
            for rows in
                Vec::from_iter(step.entry.changes.by_table(&step.state.catalog, is_followed))
            {
                let (shapes, count) = (&following.tables[&rows.table.id], rows.numbers().end);
                self.cells_sought.inc_by((shapes.len() * count) as u64);
                for first in (0..count).step_by(PATCHED_ROWS) {
                    let numbers = first..count.min(first + PATCHED_ROWS);
                    for followed in shapes {
                        let (some, mut patches) = ((rows, numbers.clone()), Patches::default());
                        patches_of(&followed.shape, some, step.position, &demand, &mut patches.all);
                        held += patches.rows();
                        deliveries
                            .extend((patches.rows() > 0).then_some(Delivery { followed, patches }));
                        if held >= PATCHED_ROWS {
                            self.deliver(std::mem::take(&mut deliveries), quantum).await;
                            held = 0;
                        }
                    }
                    quantum.spend(FILTER_FUEL * (shapes.len() * numbers.len()) as u64).await;
                }
            }
        }
        self.deliver(deliveries, quantum).await;
    }

    /// Takes patches to their cells and open holes, in order. Each cell gets all that one delivery has for it at once.
    pub async fn deliver(&self, mut deliveries: Vec<Delivery<'_>>, quantum: &mut Quantum) {
        let mut visits = Vec::with_capacity(deliveries.iter().map(|it| it.patches.rows()).sum());
        deliveries.iter_mut().for_each(|delivery| delivery.add_visits(&mut visits));
        for some in visits.chunks(PREFETCHED_CELLS) {
            self.visit_all(some);
            let patches = some.iter().map(|visit| visit.patches.len()).sum::<usize>();
            quantum.spend(COST_FUEL * (PATCH_COST * some.len() as u64 + patches as u64)).await;
        }
    }

    fn visit_all(&self, visits: &[Visit]) {
        let hashes =
            SmallVec::<[_; PREFETCHED_CELLS]>::from_iter(visits.iter().map(|it| hash_of(&it.id)));
        self.cells.cache.prefetch(&hashes);
        let pinned = self.cells.pinned();
        for (visit, &hash) in visits.iter().zip(&hashes).filter(|(it, _)| !it.patches.is_empty()) {
            visit.followed.shape.prefetch();
            self.cells.cache.section_of(hash).peek(&visit.id).inspect(|cell| cell.head.prefetch());
        }
        let mut patched = 0;
        for visit in visits {
            match self.cells.visit(visit, &pinned, &mut patched) {
                Visited::Short(rows) => {
                    _ = tokio::spawn(refill(self.filler.clone(), visit.id.range(rows)))
                }
                Visited::Dropped(loss) if visit.followed.operator.is_some() => {
                    self.filler.admission.note_key_dropped(&visit.id, loss)
                }
                Visited::Dropped(_) | Visited::Done => {}
            }
        }
        self.cells_patched.inc_by(patched);
    }
}

/// Computes a cell again, while its readers go on with the old one.
async fn refill(filler: Arc<Filler>, range: Range) -> Option<()> {
    let hole = filler.admission.open_ahead(&range)?;
    let step = filler.cells.reach_unhurried(hole.start()).await;
    let _pin = step.state.catalog.index(range.index).map(|_| filler.cells.pin(step.position))?;
    let least_rows = filler.cells.latest(&range).map_or(0, |(_, prefix, _)| prefix.rows.len()) + 1;
    let computed = filler.compute(&step, &[(range, least_rows)]).await.ok()?.pop()?;
    let Had::Upquery(prefix, cost) = computed else { return None };
    hole.fill(&filler.cells, prefix, step.position, cost).map(drop)
}
