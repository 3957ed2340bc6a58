//! The memory of one feed or merger, out of what all whole views share.

use weir_types::{Budget, Lease, ReaderId};

use crate::{context::Context, metrics::Share};

/// What needs less than one part in this many is not to blame when the budget runs out.
const BLAMELESS_SHARE: usize = 8;
/// Each may take one part in this many of what the others leave, for state that it could do without.
const CACHE_SHARE: usize = 64;
/// One run of changes may take one part in this many, however full the process is just then. To do
/// without costs a scan of every shard, during which the view cannot be read.
const WORK_SHARE: usize = 6;

/// The most that a feed sends unasked, and that each queue on its way holds.
pub fn note_bytes(context: &Context) -> usize {
    (context.config.whole_views.limit() / 64).min(8 << 20)
}

/// A view needs more memory than it can have.
pub struct Oversized;

pub struct Footprint {
    budget: Budget,
    lease: Lease,
    view_memory: usize,
    gauge: Share,
}

impl Footprint {
    pub fn new(context: &Context, reader: ReaderId) -> Self {
        let budget = context.config.whole_views.clone();
        let (view_memory, gauge) =
            (context.config.view_memory, context.metrics.whole_share(reader));
        Self { lease: budget.lease(), budget, view_memory, gauge }
    }

    pub fn set(&mut self, bytes: usize) -> Result<(), Oversized> {
        self.gauge.set(bytes);
        let fits =
            self.lease.resize(bytes).is_ok() || bytes <= self.budget.limit() / BLAMELESS_SHARE;
        fits.then_some(()).ok_or(Oversized)
    }

    pub fn room_for_cache(&self) -> usize {
        ((self.budget.available() + self.lease.used()) / CACHE_SHARE).min(self.view_memory)
    }

    /// What it may take for a moment.
    pub fn room_for_work(&self) -> usize {
        (self.budget.available() / 2).max(self.budget.limit() / WORK_SHARE)
    }
}
