//! The filler: gets the rows that the cache lacks, at exactly the position that is asked for.
//!
//! [`fetch`] reads a table's rows from the store. It asks the [owners](crate::owners) where a materialization's key is to be had, and
//! computes it by an upquery if that is here. [`keep`] then makes a cell of the rows, if they are [admitted](crate::admission).
//!
//! An upquery reads the keys beneath its own through a [`source`], and a flow gets its rows through [`lookups`]. Both come back
//! to `fetch`, one level further down the graph.

mod background;
mod fetch;
mod in_place;
mod keep;
mod limits;
mod lookups;
mod metrics;
mod portions;
mod source;
mod turns;
mod unfollowed;

use std::sync::Arc;

use weir_store::Shards;
use weir_types::Budget;

pub use self::background::Background;
pub use self::metrics::Metrics;
pub use self::portions::Hurry;
pub use self::source::Source;
use crate::admission::Admission;
use crate::at_hand::AtHand;
use crate::cells::Cells;
use crate::flows::Flows;
use crate::owners::Owners;
use crate::peers::Peers;
use crate::tuning::Tuning;
use crate::upquery::Upqueries;

/// Fills one worker's holes.
pub struct Filler {
    pub(crate) cells: Arc<Cells>,
    /// What need not be filled.
    pub at_hand: Arc<AtHand>,
    /// What it counts.
    pub metrics: Metrics,
    /// The routes of upqueries.
    pub upqueries: Arc<Upqueries>,
    pub(crate) admission: Arc<Admission>,
    pub(crate) flows: Flows,
    pub(crate) owners: Owners,
    pub(crate) background: Background,
    pub(crate) peers: Peers,
    pub(crate) shards: Shards,
    /// For the rows of upqueries.
    pub(crate) budget: Budget,
    pub(crate) tuning: Tuning,
}

impl Filler {
    /// Writes this worker's heavy keys to disk now, as before it stops.
    pub async fn write_checkpoint(&self) {
        self.owners.owner.write_checkpoint().await;
    }
}
