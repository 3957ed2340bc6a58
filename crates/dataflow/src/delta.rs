//! Changes to a bag of rows.
//!
//! Rows, failures and holes are all signed counts, so updates add up in any order, and the contents
//! of a cell are just an update from nothing.

use serde::{Deserialize, Serialize};
use weir_types::{Error, HashMap, Key, Result, Row};

use crate::map::{BLOCK_OVERHEAD, Weigh};

/// Rows and failed expressions, each with how many times it was added or, if negative, retracted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    /// The rows.
    pub rows: Vec<(Row, i64)>,
    /// The failures. An answer is an error for as long as it has any.
    pub errors: Vec<(Error, i64)>,
}

impl Delta {
    /// Whether there are no entries. Entries may cancel out until [`Delta::consolidate`] is called.
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.errors.is_empty()
    }

    /// Adds the entries of `other`.
    pub fn add(&mut self, other: Delta) {
        if self.is_empty() {
            *self = other;
        } else {
            self.rows.extend(other.rows);
            self.errors.extend(other.errors);
        }
    }

    /// Sorts the entries, sums the equal ones, and drops those that come to nothing.
    pub fn consolidate(&mut self) {
        consolidate(&mut self.rows);
        consolidate(&mut self.errors);
    }

    /// What undoes it.
    pub(crate) fn negated(mut self) -> Delta {
        self.rows.iter_mut().for_each(|(_, diff)| *diff = -*diff);
        self.errors.iter_mut().for_each(|(_, diff)| *diff = -*diff);
        self
    }

    /// Adds the outcome of computing a row.
    pub fn push(&mut self, outcome: Result<Row>, diff: i64) {
        match outcome {
            Ok(row) => self.rows.push((row, diff)),
            Err(error) => self.errors.push((error, diff)),
        }
    }

    fn len(&self) -> usize {
        self.rows.len() + self.errors.len()
    }

    fn entries_weight(&self) -> usize {
        let rows = self.rows.iter().map(|(row, _)| row.weight());
        rows.chain(self.errors.iter().map(|(error, _)| error.weight())).sum()
    }
}

fn consolidate<T: Ord>(entries: &mut Vec<(T, i64)>) {
    entries.sort_unstable_by(|a, b| a.0.cmp(&b.0));
    entries.dedup_by(|next, kept| {
        let same = next.0 == kept.0;
        if same {
            kept.1 += next.1;
        }
        same
    });
    entries.retain(|(_, diff)| *diff != 0);
}

/// What one operator tells the next about one key.
#[derive(Clone, Debug, Default)]
pub(crate) struct Update {
    pub delta: Delta,
    /// The change in the number of inputs that are still waiting for the store.
    pub holes: i64,
}

/// Updates to several keys of one operator.
pub(crate) type Batch = HashMap<Key, Update>;

impl Update {
    pub fn is_empty(&self) -> bool {
        self.holes == 0 && self.delta.is_empty()
    }

    pub fn add(&mut self, other: Update) {
        self.delta.add(other.delta);
        self.holes += other.holes;
    }

    /// Takes away `other`, rows and all.
    pub fn subtract(&mut self, other: Update) {
        self.inherit(&other, -1);
        self.delta.rows.extend(other.delta.rows.into_iter().map(|(row, diff)| (row, -diff)));
    }

    /// Takes out the rows. What remains passes through every operator untouched.
    pub fn take_rows(&mut self) -> Vec<(Row, i64)> {
        std::mem::take(&mut self.delta.rows)
    }

    /// Adds `sign` times the failures and holes of `other`, but not its rows.
    pub fn inherit(&mut self, other: &Update, sign: i64) {
        let errors = other.delta.errors.iter();
        self.delta.errors.extend(errors.map(|(error, diff)| (error.clone(), diff * sign)));
        self.holes += other.holes * sign;
    }
}

impl From<Delta> for Update {
    fn from(delta: Delta) -> Update {
        Update { delta, holes: 0 }
    }
}

/// Deltas kept for later. It stays within a constant factor of the size of their sum.
#[derive(Debug, Default)]
pub(crate) struct Backlog {
    delta: Delta,
    entries_weight: usize,
    consolidated_len: usize,
}

impl Backlog {
    pub fn len(&self) -> usize {
        self.delta.len()
    }

    pub fn add(&mut self, delta: Delta) {
        self.entries_weight += delta.entries_weight();
        self.delta.add(delta);
        if self.len() > 2 * self.consolidated_len + 16 {
            self.delta.consolidate();
            self.consolidated_len = self.len();
            self.entries_weight = self.delta.entries_weight();
        }
    }

    /// The sum of everything added since the last call.
    pub fn take(&mut self) -> Delta {
        let mut delta = std::mem::take(self).delta;
        delta.consolidate();
        delta
    }
}

impl Weigh for Backlog {
    fn weight(&self) -> usize {
        match self.delta.rows.capacity() + self.delta.errors.capacity() {
            0 => 0,
            slots => slots * size_of::<(Row, i64)>() + BLOCK_OVERHEAD + self.entries_weight,
        }
    }
}
