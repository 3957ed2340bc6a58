//! Other workers' keys: one that is costly to compute is computed once, for the whole cluster.
//!
//! A worker computes a light key itself. One that takes several lookups is [recalled](recall) from its home. One that passes
//! [`MAX_LIGHT_COST`](crate::limits::MAX_LIGHT_COST) is *heavy*, and is [asked](heavy) of its *keepers*: the replicas of the list that it starts from, or some of its operator's crew. The
//! first that answers computes it in one [flight], which can outlive its askers, and with the help of all workers if it is
//! long. It keeps the key as a cell of its own, and has the next keeper copy that.
//!
//! A head always travels with the position at which it is true, and whoever gets it takes it to the position that it
//! wants. So workers need not agree on what is heavy, or on who keeps it. A keeper that is lost, behind or mistaken
//! costs time and nothing else: in the end the asker computes the key itself.

mod directory;
mod flight;
mod heavy;
mod limits;
mod messages;
mod moving;
mod recall;

use std::sync::Arc;

use weir_cluster::WorkerId;
use weir_log::Step;
use weir_net::Host;
use weir_plan::Range;
use weir_store::Shards;
use weir_types::Memory;

pub use self::directory::Directory;
pub use self::flight::{Computes, Parts};
use self::flight::{Flights, Keeper};
pub use self::limits::{CALL_PATIENCE, LEAST_MEDIUM_COST};
pub use self::messages::{Recall, Recalled};
use self::recall::Recalls;
use crate::admission::Admission;
use crate::cells::Cells;
use crate::peers::Peers;
use crate::upquery::Upquerier;

/// All that the filler knows of other workers' keys: where each is to be had, and how to ask for it.
pub struct Owners {
    pub directory: Arc<Directory>,
    pub recalls: Recalls,
    pub keeper: Arc<Keeper>,
    cells: Arc<Cells>,
    admission: Arc<Admission>,
    peers: Peers,
    shards: Shards,
}

/// Where a range that no cell has is to be computed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    /// Unless it costs more than this.
    Here(Option<u64>),
    Home(WorkerId),
    Keepers,
}

impl Owners {
    /// Its in-flight fills may take `flight_bytes` of `pool`.
    pub fn new(host: &Host, parts: Parts, pool: &Memory, flight_bytes: usize) -> Owners {
        let Parts { cells, admission, upqueries, peers, .. } = &parts;
        let directory = Arc::new(Directory::new(
            upqueries.clone(),
            admission.clone(),
            peers.clone(),
            cells.tuning,
        ));
        let recalls = Recalls::new(host, admission.clone(), peers.clone(), cells.tuning);
        let flights = Flights::within(pool, flight_bytes);
        let keeper = Arc::new(Keeper::new(host, &parts, directory.clone(), flights));
        let Parts { cells, admission, peers, shards, .. } = parts;
        Owners { directory, recalls, keeper, cells, admission, peers, shards }
    }

    /// Where to get a `range` that no cell here will do for. Another worker's cell will, if it has `least_rows`.
    pub fn place(
        &self,
        range: &Range,
        least_rows: usize,
        step: &Step,
        upquerier: &Upquerier,
    ) -> Place {
        let tuning = self.cells.tuning;
        // A range with bounds is no key that anyone could keep.
        if range.bounds.is_some() {
            return Place::Here(None);
        } else if self.directory.is_known_heavy(range)
            || tuning.churns(step.position, range.key.digest().0, 8)
        {
            return Place::Keepers;
        }
        // A home sends no reserve.
        let home = (least_rows <= range.rows / 2 + 1)
            .then(|| self.recalls.home_of(range, step, upquerier));
        home.flatten().map_or(Place::Here(Some(tuning.max_light_cost())), Place::Home)
    }

    /// Whether a key is better asked of another worker than computed here.
    pub fn is_kept_elsewhere(&self, range: &Range, step: &Step, upquerier: &Upquerier) -> bool {
        range.bounds.is_none() && self.directory.is_known_heavy(range)
            || self.recalls.home_of(range, step, upquerier).is_some()
    }
}
