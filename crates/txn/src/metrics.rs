//! What a worker counts about its sessions.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize};
use weir_net::Host;
use weir_types::{Error, SqlState};

use crate::latency::Latencies;

/// Some seconds of one worker, or of several added up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Period {
    /// How many workers it speaks for.
    pub workers: u32,
    /// The times of queries.
    pub reads: Latencies,
    /// The times of write statements.
    pub writes: Latencies,
    /// The errors that clients were given.
    pub errors: u64,
    /// Those of them that were the cluster's fault.
    pub refusals: u64,
    /// The sum of the parts of the time that each worker's threads had work.
    pub busy: f64,
    /// The largest of those parts.
    pub busiest: f64,
    /// The room for rows on the fullest disk.
    pub least_room_bytes: u64,
}

impl Period {
    /// Adds the same period of other workers.
    pub fn add(&mut self, other: &Period) {
        self.reads.add(&other.reads);
        self.writes.add(&other.writes);
        (self.errors, self.refusals) = (self.errors + other.errors, self.refusals + other.refusals);
        (self.workers, self.busy) = (self.workers + other.workers, self.busy + other.busy);
        self.busiest = self.busiest.max(other.busiest);
        self.least_room_bytes = self.least_room_bytes.min(other.least_room_bytes);
    }
}

/// A worker's counters.
pub struct Metrics {
    /// Queries of tables and views.
    pub reads: Counter,
    /// Queries computed from a snapshot.
    pub one_off_reads: Counter,
    /// Cached answers that had to wait for room to be sent.
    pub answers_withheld: Counter,
    /// Long rows that had to wait for room to be sent.
    pub rows_withheld: Counter,
    /// Unnamed statements of which only the text was kept.
    pub statements_shelved: Counter,
    /// Write statements committed.
    pub writes: Counter,
    /// Waits for a lock on a relation, or for a migration of one.
    pub relation_lock_waits: Counter,
    pub(crate) combined_writes: Counter,
    /// Commit requests refused because their reads were stale.
    pub conflicts: Counter,
    /// Statements that were run again because rows which they locked had changed.
    pub statements_repeated: Counter,
    /// Errors that clients were given.
    pub errors: Counter,
    /// Those that were `57P03`.
    pub refusals: Counter,
    /// Those that were `40003`.
    pub unknown_outcomes: Counter,
    /// Its latest periods, by their numbers.
    pub history: Mutex<BTreeMap<i64, Period>>,
}

impl Metrics {
    pub(crate) fn new(host: &Host) -> Metrics {
        Metrics {
            reads: host.metric("reads", "Queries of tables and views"),
            one_off_reads: host.metric("one_off_reads", "Queries computed from a snapshot"),
            answers_withheld: host
                .metric("answers_withheld", "Cached answers that had to wait for room to be sent"),
            rows_withheld: host
                .metric("rows_withheld", "Long rows that had to wait for room to be sent"),
            statements_shelved: host
                .metric("statements_shelved", "Unnamed statements of which only the text was kept"),
            writes: host.metric("writes", "Write statements committed"),
            relation_lock_waits: host
                .metric("relation_lock_waits", "Waits for a lock on a table or a view"),
            combined_writes: host
                .metric("combined_writes", "Writes that waited for a row and shared a commit"),
            statements_repeated: host.metric(
                "statements_repeated",
                "Statements run again because rows that they locked had changed",
            ),
            conflicts: host
                .metric("conflicts", "Commit requests refused because their reads were stale"),
            history: Mutex::default(),
            errors: host.metric("errors", "Errors that clients were given"),
            refusals: host.metric("refusals", "Statements refused with 57P03"),
            unknown_outcomes: host.metric("unknown_outcomes", "Statements that ended in 40003"),
        }
    }

    /// Counts an error that a client is given.
    pub fn count_error(&self, error: &Error) {
        self.errors.inc();
        match error.code {
            SqlState::CANNOT_CONNECT_NOW => self.refusals.inc(),
            SqlState::STATEMENT_COMPLETION_UNKNOWN => self.unknown_outcomes.inc(),
            _ => return,
        };
    }
}
