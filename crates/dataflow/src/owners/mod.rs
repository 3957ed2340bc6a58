//! Other workers' keys: one that is costly to compute is computed once, for the whole cluster.
//!
//! A worker computes a cheap key itself. For one that takes several lookups it asks the key's [owner](directory), at [exactly](exact) its
//! own position. One that passes [`MAX_LIGHT_COST`](crate::limits::MAX_LIGHT_COST) is [*heavy*](heavy), and has two owners. The first
//! that answers computes it in one [flight](getting), which can outlive its askers, and with the help of all workers if it is
//! long. Both then [hold](holdings) it, and write it to a [checkpoint]. Any other worker keeps a copy only while that pays.
//!
//! A head always travels with the position at which it is true, and whoever gets it takes it to the position that it
//! wants. So workers need not agree on what is heavy, or on who owns it. An owner that is lost, behind or mistaken
//! costs time and nothing else: in the end the asker computes the key itself.

mod checkpoint;
mod copying;
mod custody;
mod directory;
mod exact;
mod flights;
mod getting;
mod heavy;
mod holdings;
mod limits;
mod messages;
mod moving;
mod owner;
mod restore;
mod saved;
mod turns;

use std::sync::Arc;

use weir_cluster::WorkerId;
use weir_log::Step;
use weir_net::Host;
use weir_plan::Range;
use weir_store::Shards;
use weir_types::Memory;

pub use self::directory::Directory;
use self::exact::ExactFetches;
use self::flights::Flights;
pub use self::limits::{CALL_PATIENCE, LEAST_MEDIUM_COST};
pub use self::messages::{FORMAT, GetKeys, Head, Purpose, Reply, Seek};
use self::owner::Owner;
pub use self::owner::{Computes, Parts};
use crate::admission::Admission;
use crate::cells::Cells;
use crate::peers::Peers;
use crate::upquery::Upquerier;

/// All that the filler knows of other workers' keys: where each is to be had, and how to ask for it.
pub struct Owners {
    pub directory: Arc<Directory>,
    pub exact: ExactFetches,
    pub owner: Arc<Owner>,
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
    Heavy,
}

impl Owners {
    /// Its in-flight fills may take `flight_bytes` of `pool`.
    pub fn new(host: &Host, parts: Parts, pool: &Memory, flight_bytes: usize) -> Owners {
        let Parts { cells, upqueries, peers, .. } = &parts;
        let directory = Arc::new(Directory::new(upqueries.clone(), peers.clone(), cells.tuning));
        let exact = ExactFetches::new(host, parts.admission.clone(), peers.clone(), cells.tuning);
        let flights = Flights::within(pool, flight_bytes);
        let owner = Arc::new(Owner::new(host, &parts, directory.clone(), flights));
        let Parts { cells, admission, peers, shards, .. } = parts;
        Owners { directory, exact, owner, cells, admission, peers, shards }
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
            return Place::Heavy;
        }
        // A home sends no reserve.
        let home = (least_rows <= range.rows / 2 + 1)
            .then(|| self.exact.owner_of(range, step, upquerier, &self.directory));
        home.flatten().map_or(Place::Here(Some(tuning.max_light_cost())), Place::Home)
    }

    /// Whether a key is better asked of another worker than computed here.
    pub fn is_kept_elsewhere(&self, range: &Range, step: &Step, upquerier: &Upquerier) -> bool {
        self.directory.is_known_heavy(range)
            || self.exact.owner_of(range, step, upquerier, &self.directory).is_some()
    }
}
