//! A node's epoch or term, which its calls and its replies are checked against.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// It has none at first. Clones are the same.
#[derive(Clone, Default)]
pub struct Period(Arc<AtomicU64>);

impl Period {
    pub fn get(&self) -> Option<u64> {
        self.0.load(Ordering::SeqCst).checked_sub(1)
    }

    pub fn set(&self, period: u64) {
        self.0.store(period + 1, Ordering::SeqCst);
    }

    /// Whether both this node and another have one, and they differ.
    pub fn differs_from(&self, theirs: Option<u64>) -> bool {
        self.get().zip(theirs).is_some_and(|(ours, theirs)| ours != theirs)
    }
}
