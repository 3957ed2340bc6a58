//! The thresholds that tests change, and the failures that they ask for.

use std::hash::BuildHasher;

use weir_types::{FixedState, Position};

use crate::limits::{CHURNED_DEAR_COST, CHURNED_LIGHT_COST, LEAST_DEAR_COST, MAX_LIGHT_COST};

/// What tests change, in order to force the rarer ways of keeping keys on all of them.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// A larger head is not cached.
    pub max_head_bytes: usize,
    /// Whether keys and operators are evicted, operators left behind and lookups failed, all at random.
    pub is_churned: bool,
}

impl Tuning {
    /// Whether a test wants something to go wrong `at` a position, which it does about once in `odds` times.
    #[inline]
    pub(crate) fn churns(&self, at: Position, what: u64, odds: u64) -> bool {
        self.is_churned
            && (FixedState::default().hash_one((at, what, odds)) >> 20).is_multiple_of(odds)
    }

    /// Whether a key that has cost so much is worth lookups, in order to move it to another position.
    pub(crate) fn is_dear(&self, cost: u64) -> bool {
        cost >= if self.is_churned { CHURNED_DEAR_COST } else { LEAST_DEAR_COST }
    }

    /// Whether a heavy key that has cost so much is held by two owners, also while nobody reads it.
    pub(crate) fn is_worth_two_owners(&self, cost: u64) -> bool {
        cost > 2 * self.max_light_cost()
    }

    /// The most that a key may cost before it is left to its owners.
    pub(crate) fn max_light_cost(&self) -> u64 {
        if self.is_churned { CHURNED_LIGHT_COST } else { MAX_LIGHT_COST }
    }
}
