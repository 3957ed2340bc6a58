//! Which claims the log has made void.

use std::collections::BTreeMap;

use weir_net::Address;
use weir_types::Position;

/// Beyond so many workers, the oldest revocation is taken to be for all.
const MAX_WORKERS: usize = 1024;

/// The last entries that have revoked locks, or may have.
pub(crate) struct Revocations {
    of_all: Position,
    of_each: BTreeMap<Address, Position>,
}

impl Revocations {
    /// With every worker's locks revoked at `position`.
    pub fn of_all(position: Position) -> Revocations {
        Revocations { of_all: position, of_each: BTreeMap::new() }
    }

    pub fn add(&mut self, worker: &Address, position: Position) {
        self.of_each.insert(worker.clone(), position);
        if self.of_each.len() > MAX_WORKERS {
            self.of_all = *self.of_each.values().min().expect("there are many");
            self.of_each.retain(|_, at| *at > self.of_all);
        }
    }

    pub fn last_of(&self, worker: &Address) -> Position {
        self.of_each.get(worker).copied().unwrap_or(self.of_all)
    }
}
