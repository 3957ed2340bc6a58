//! Stops a stream that has no leader before a load, until its store says that the load's rows can be had.
//!
//! It is the stream that stops, and not the store alone. The voters go on from a worker's head, and a head
//! beyond the position that they choose has diverged.

use std::sync::{Arc, OnceLock};

use futures::future::BoxFuture;
use weir_cluster::{Absorption, Command};
use weir_types::Position;

use super::Step;
use super::window::Slot;

/// Tells whether the step that follows the head, and absorbs this load, may be taken from a peer.
pub type LoadTest = Box<dyn Fn(Arc<Step>, Absorption) -> BoxFuture<'static, bool> + Send + Sync>;

#[derive(Default)]
pub(super) struct LoadGuard {
    test: OnceLock<LoadTest>,
    /// The last load that it has stopped before.
    stopped_before: parking_lot::Mutex<Option<Position>>,
}

impl LoadGuard {
    pub fn set(&self, test: LoadTest) {
        assert!(self.test.set(test).is_ok(), "a stream has one store");
    }

    /// Cuts `slots`, which follow the head, before the first load that may not be taken yet.
    pub async fn cut(&self, slots: &mut Vec<Slot>) {
        let Some(test) = self.test.get() else { return };
        // The entries before a load are taken in any case.
        if let Some(later) = slots.iter().skip(1).position(|slot| load_of(slot).is_some()) {
            slots.truncate(1 + later);
        }
        if let Some((step, load)) = slots.first().and_then(load_of)
            && !test(step.clone(), load.clone()).await
        {
            if self.stopped_before.lock().replace(step.position) != Some(step.position) {
                tracing::warn!(
                    "stopping before the staged write at position {}, until there is a leader, \
                     or every shard has a replica with its rows",
                    step.position
                );
            }
            slots.clear();
        }
    }
}

fn load_of(Slot { step, .. }: &Slot) -> Option<(&Arc<Step>, &Absorption)> {
    step.entry.commands.iter().find_map(|command| match command {
        Command::Absorb(load) => Some((step, load)),
        _ => None,
    })
}
