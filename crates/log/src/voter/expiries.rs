//! When the commit requests expire that are in entries which have yet to commit.
//!
//! Once its request has expired, a client may be told that the outcome is unknown, and look for its write. The entry can
//! still commit. So from then on the leader's proofs say so, and the client's strict read waits for the outcome.

use std::collections::BTreeMap;

use weir_types::Position;

/// For each such entry, the cluster's time at which its first request expires.
#[derive(Default)]
pub struct Expiries(BTreeMap<Position, i64>);

impl Expiries {
    /// Notes the entry at `position`, which admits no request that has expired by `now`.
    pub fn add(&mut self, position: Position, times: impl Iterator<Item = i64>, now: i64) {
        self.0.extend(times.filter(|&time| time >= now).min().map(|time| (position, time)));
    }

    /// The last entry after `committed` with a request that has expired by `now`.
    pub fn last_overdue(&mut self, committed: Position, now: i64) -> Option<Position> {
        self.0.retain(|&position, _| position > committed);
        self.0.iter().rev().find(|(_, time)| **time <= now).map(|(&position, _)| position)
    }
}
