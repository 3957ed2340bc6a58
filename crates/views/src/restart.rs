//! Begins a fill again, when that is cheaper for everyone than to go on.
//!
//! A heavy key comes from its owner at a later position than a fill that has waited for it. To compute it again at each such
//! fill's own position would multiply a storm by its readers. So they begin again where the key is a cell, and only a few that
//! have done so in vain may *insist* on their position.
//!
//! A fill that others crowd out of memory begins again too. Those of one view then go one at a time, or none might ever finish.

use std::sync::{Arc, Weak};

use tokio::sync::{Mutex, OwnedMutexGuard, Semaphore};
use weir_types::{HashMap, ReaderId};

use crate::limits::MAX_INSISTENT_FILLS;

/// For what a fill is given up, so that it can begin again.
#[derive(Clone, Copy, PartialEq)]
pub enum Restart {
    /// What it has advised has been learned.
    ForPlan,
    /// That, or a heavy key has become a cell only at a later position.
    ForPlanOrKey,
}

/// The turns of the fills that have begun again.
pub struct Restarts {
    pub insistent: Semaphore,
    crowded_out: parking_lot::Mutex<HashMap<ReaderId, Weak<Mutex<()>>>>,
}

impl Restarts {
    pub fn new() -> Restarts {
        Restarts { insistent: Semaphore::new(MAX_INSISTENT_FILLS), crowded_out: Default::default() }
    }

    /// Waits behind the other fills of `view` that have been crowded out.
    pub async fn turn_at_memory(&self, view: ReaderId) -> OwnedMutexGuard<()> {
        let line = {
            let mut lines = self.crowded_out.lock();
            lines.retain(|_, line| line.strong_count() > 0);
            let line = lines.get(&view).and_then(Weak::upgrade).unwrap_or_default();
            lines.insert(view, Arc::downgrade(&line));
            line
        };
        line.lock_owned().await
    }
}
