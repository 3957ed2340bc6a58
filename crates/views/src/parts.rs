//! The state of one worker's views. The files that use it are [reads](crate::read), [fills](crate::fill) and [forwards](crate::forward).

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use weir_dataflow::{Cache, Cells, Filler};
use weir_store::Shards;
use weir_types::{HashMap, Position};

use crate::advice::AdviceQueue;
use crate::answers::{Cached, Name};
use crate::config::Config;
use crate::failures::Failures;
use crate::grounds::Witnesses;
use crate::guest_plans::GuestPlans;
use crate::home::Homes;
use crate::metrics::Metrics;
use crate::outcome::Outcome;
use crate::restart::Restarts;
use crate::scheduler::Scheduler;

/// The views of one worker. Clones share everything.
#[derive(Clone)]
pub struct Views(pub(crate) Arc<Parts>);

impl Views {
    /// What tells whether an answer is still true.
    #[inline]
    pub(crate) fn witnesses(&self) -> Witnesses<'_> {
        Witnesses { versions: &self.0.cells.versions, segments: self.0.shards.segments() }
    }
}

pub struct Parts {
    pub cells: Arc<Cells>,
    pub filler: Arc<Filler>,
    pub answers: Cache<Name, Cached>,
    pub homes: Homes,
    pub guest_plans: GuestPlans,
    /// The fills that have had to wait.
    pub flights: Mutex<HashMap<Name, Departure>>,
    pub scheduler: Arc<Scheduler>,
    pub restarts: Restarts,
    pub advice: Mutex<AdviceQueue>,
    pub has_advice: Notify,
    pub failures: Failures,
    pub shards: Shards,
    pub metrics: Arc<Metrics>,
    pub config: Config,
}

/// Where a fill that is under way will send its outcome, and about the position that it is filling at.
pub struct Departure(pub watch::Sender<Option<Outcome>>, pub Position);
